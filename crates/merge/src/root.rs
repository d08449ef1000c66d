//! The root aggregator: turns the marks of all lanes into complete rounds.
//!
//! Members retain their headers after the low watermark, so a new or lagging root starts from there.
//!
//! The checksum of each merged round is the sum of the members' checksums, which the merge does not
//! touch. The marks from which a root infers a commit are verified before each use.

use std::time::Duration;

use lanecast_protocol::{
    BatchHeader, Endpoint, LaneId, LaneMessage, LogEnd, MarkReport, MemberId, OrderChecksum,
    OrderPoint, Outbox, Role, Round, Slot, Timestamp,
};

use crate::summary_log::SummaryLog;
use crate::{CommitLearner, HeaderGap, Merger};

/// The shortest interval between two requests for one lane's missing headers.
const HEADER_REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// A root this far behind the low watermark stops waiting for a lane of which it gets no marks. That
/// bounds the batches of the other lanes that it holds.
const LAG_ROUND_COUNT_MAX: u64 = 1024;

/// The root's state, or a report that it has used, does not match its checksum. The root must be replaced.
#[derive(Debug, PartialEq, Eq)]
pub struct DamagedState;

#[derive(Clone, Default)]
struct LaneState {
    learner: CommitLearner,
    /// The highest order point that the lane is known to have committed.
    order_point: OrderPoint,
    /// Covers `learner` and `order_point`.
    checksum: OrderChecksum,
    next_header_request: Timestamp,
}

impl LaneState {
    fn compute_checksum(&self) -> OrderChecksum {
        self.learner.compute_state_checksum() + OrderChecksum::from_value(self.order_point)
    }

    fn verify_checksum(&self) -> Result<(), DamagedState> {
        if self.checksum == self.compute_checksum() { Ok(()) } else { Err(DamagedState) }
    }
}

pub struct Root {
    lanes: Vec<LaneState>,
    merger: Merger<BatchHeader>,
}

impl Root {
    pub fn new(lane_count: usize) -> Root {
        let merger = Merger::new(lane_count, OrderPoint::default());
        let state = LaneState::default();
        let state = LaneState { checksum: state.compute_checksum(), ..state };
        Root { lanes: vec![state; lane_count], merger }
    }

    pub fn handle_report(
        &mut self,
        now: Timestamp,
        source: MemberId,
        report: &MarkReport,
        log: &mut SummaryLog,
        outbox: &mut Outbox,
    ) -> Result<(), DamagedState> {
        let lane = report.lane;
        let Some(state) = self.lanes.get_mut(lane.to_index()) else { return Ok(()) };
        state.verify_checksum()?;
        let lag_count = report.low_watermark.round.0.saturating_sub(log.get_end().round.0);
        if report.low_watermark.round > state.learner.get_closed_round()
            || lag_count > LAG_ROUND_COUNT_MAX
        {
            self.restart_from(report.low_watermark, log)?;
        }

        let state = &mut self.lanes[lane.to_index()];
        state.order_point = state.order_point.max(report.order_point);
        let result = state.learner.handle_report(source, report, |header| {
            self.merger.push_batch(lane, header.round, header.count, header);
        });
        state.checksum = state.compute_checksum();
        self.merger.close_lane(lane, state.learner.get_closed_round());
        log.set_frontier(lane, state.learner.get_frontier().id);
        if let Err(HeaderGap { after_round }) = result
            && now >= state.next_header_request
        {
            state.next_header_request = now + HEADER_REQUEST_INTERVAL;
            let destination = Endpoint { node: source.node, role: Role::Lane };
            outbox.send_message(destination, LaneMessage::MarkRequest { lane, after_round });
        }
        // The values of `report` are under this root's checksums only from here on.
        let is_intact = report.compute_field_checksum() == report.checksums.fields;
        if is_intact { Ok(()) } else { Err(DamagedState) }
    }

    /// Appends the rounds that have become complete to `log`. If there are any, returns the low watermark:
    /// the oldest order point that any lane has committed.
    pub fn merge_rounds(
        &mut self,
        log: &mut SummaryLog,
    ) -> Result<Option<OrderPoint>, DamagedState> {
        log.is_delayed = self.lanes.iter().any(|lane| lane.learner.is_delayed());
        let mut slots = Vec::new();
        self.merger.merge_complete_rounds(|merged| {
            let (lane, header, position) = (merged.lane, merged.batch, merged.position);
            slots.push(Slot { lane, header, position });
        });
        let (start, end) = (log.get_end(), self.merger.get_order_point());
        if end == start {
            return Ok(None);
        }
        self.lanes.iter().try_for_each(LaneState::verify_checksum)?;
        let learners = self.lanes.iter_mut().map(|lane| &mut lane.learner);
        let checksum = learners.map(|learner| learner.take_checksum(start.round, end.round)).sum();
        log.append_rounds(&slots, end, checksum);
        Ok(self.lanes.iter().map(|lane| lane.order_point).min())
    }

    pub fn get_closed_rounds(&self) -> &[Round] {
        self.merger.get_closed_rounds()
    }

    pub fn list_frontiers(&self) -> Vec<(LaneId, LogEnd)> {
        let frontiers = self.lanes.iter().map(|lane| lane.learner.get_frontier().to_log_end());
        (0..).map(LaneId).zip(frontiers).collect()
    }

    /// Continues from `low_watermark`, because members have discarded headers that this root lacks.
    fn restart_from(
        &mut self,
        low_watermark: OrderPoint,
        log: &mut SummaryLog,
    ) -> Result<(), DamagedState> {
        for lane in &mut self.lanes {
            lane.verify_checksum()?;
            lane.learner.advance_to(low_watermark.round);
            lane.checksum = lane.compute_checksum();
        }
        self.merger.advance_to(low_watermark);
        log.advance_to(low_watermark);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{
        EntryId, Incarnation, LogIndex, LogPoint, NodeId, Position, Summary, Term,
    };

    use super::*;

    const LANE_COUNT: usize = 2;

    fn build_header(round: u64) -> BatchHeader {
        BatchHeader { term: Term(1), index: LogIndex(round), round: Round(round), count: 3 }
    }

    /// Returns the mark at `round` in a log with one batch per round.
    fn build_report(lane: u16, round: u64) -> MarkReport {
        let id = EntryId { index: LogIndex(round), ..EntryId::default() };
        let report = MarkReport {
            lane: LaneId(lane),
            incarnation: Incarnation::default(),
            mark: LogPoint { term: Term(1), id, round: Round(round) },
            commit: LogPoint::default(),
            voters: (0..3).map(|node| MemberId::new_initial_member(NodeId(node))).collect(),
            after_round: Round(0),
            headers: (1..=round).map(build_header).collect(),
            order_point: OrderPoint::default(),
            low_watermark: OrderPoint::default(),
            checksums: Default::default(),
        };
        MarkReport { checksums: report.compute_checksums(), ..report }
    }

    /// Commits lane 0 through round 3, and lane 1 through round 1, whose round 2 gets one mark. Applies `damage`
    /// after the merge of round 1. Returns the next summary, once lane 1 has a second mark of `last_round`.
    fn build_summary_after(last_round: u64, damage: impl Fn(&mut Root)) -> Option<Summary> {
        let (mut root, mut log) = (Root::new(LANE_COUNT), SummaryLog::new(LANE_COUNT));
        let mut handle_marks = |root: &mut Root, marks: &[(u16, u16, u64)]| {
            for &(lane, node, round) in marks {
                let (member, report) =
                    (MemberId::new_initial_member(NodeId(node)), build_report(lane, round));
                root.handle_report(
                    Timestamp(0),
                    member,
                    &report,
                    &mut log,
                    &mut Outbox::default(),
                )?;
            }
            root.merge_rounds(&mut log)
        };
        handle_marks(&mut root, &[(0, 0, 3), (0, 1, 3), (1, 0, 2), (1, 1, 1)]).unwrap();
        damage(&mut root);
        handle_marks(&mut root, &[(1, 1, last_round)]).ok()?;
        Some(log.build_summary(Round(1))).filter(Summary::is_intact)
    }

    /// Replaces the merger by one that starts at `position`, with `batches` of lane 0 through round 3.
    fn replace_merger(root: &mut Root, position: u64, batches: &[BatchHeader]) {
        let start = OrderPoint { round: Round(1), position: Position(position) };
        root.merger = Merger::new(LANE_COUNT, start);
        for &header in batches {
            root.merger.push_batch(LaneId(0), header.round, header.count, header);
        }
        root.merger.close_lane(LaneId(0), Round(3));
    }

    #[test]
    fn damaged_merge_gives_no_intact_summary() {
        let (second, third) = (build_header(2), build_header(3));
        let summary = build_summary_after(2, |root| replace_merger(root, 6, &[second, third]));
        assert_eq!(summary.unwrap().end, OrderPoint { round: Round(2), position: Position(12) });
        for (position, batches) in [
            (7, &[second, third][..]),
            (6, &[third]),
            (6, &[BatchHeader { count: 4, ..second }, third]),
            (6, &[BatchHeader { round: Round(2), ..third }]),
        ] {
            let summary = build_summary_after(2, |root| replace_merger(root, position, batches));
            assert_eq!(summary, None, "position={position} batches={batches:?}");
        }
    }

    #[test]
    fn round_that_a_lane_has_not_committed_gives_no_intact_summary() {
        assert_eq!(build_summary_after(1, |_| {}).unwrap().end.round, Round(1));
        assert_eq!(
            build_summary_after(1, |root| root.merger.close_lane(LaneId(1), Round(2))),
            None
        );
        let add_batch =
            |root: &mut Root| root.merger.push_batch(LaneId(1), Round(2), 3, build_header(2));
        assert_eq!(build_summary_after(1, add_batch), None);
    }

    #[test]
    fn mark_that_no_member_has_sent_commits_nothing() {
        let summary = build_summary_after(1, |root| {
            let (member, merger) = (MemberId::new_initial_member(NodeId(2)), &mut root.merger);
            let emit = |header: BatchHeader| {
                merger.push_batch(LaneId(1), header.round, header.count, header)
            };
            root.lanes[1].learner.handle_report(member, &build_report(1, 2), emit).unwrap();
        });
        assert_eq!(summary, None);
    }

    #[test]
    fn changed_order_point_becomes_no_low_watermark() {
        assert_eq!(build_summary_after(2, |root| root.lanes[0].order_point.position.0 += 1), None);
    }
}
