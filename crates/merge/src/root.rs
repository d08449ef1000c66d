//! The root aggregator: turns the marks of all lanes into complete rounds.
//!
//! Members retain their headers after the low watermark, so a new or lagging root starts from there.

use std::time::Duration;

use lanecast_protocol::{
    BatchHeader, Endpoint, LaneId, LaneMessage, LogEnd, MarkReport, MemberId, OrderPoint, Outbox,
    Role, Round, Slot, Timestamp,
};

use crate::summary_log::SummaryLog;
use crate::{CommitLearner, HeaderGap, Merger};

/// The shortest interval between two requests for one lane's missing headers.
const HEADER_REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// A root this far behind the low watermark stops waiting for a lane of which it gets no marks. That
/// bounds the batches of the other lanes that it holds.
const LAG_ROUND_COUNT_MAX: u64 = 1024;

#[derive(Clone, Default)]
struct LaneState {
    learner: CommitLearner,
    /// The highest order point that the lane is known to have committed.
    order_point: OrderPoint,
    next_header_request: Timestamp,
}

pub struct Root {
    lanes: Vec<LaneState>,
    merger: Merger<BatchHeader>,
}

impl Root {
    pub fn new(lane_count: usize) -> Root {
        let merger = Merger::new(lane_count, OrderPoint::default());
        Root { lanes: vec![LaneState::default(); lane_count], merger }
    }

    pub fn handle_report(
        &mut self,
        now: Timestamp,
        source: MemberId,
        report: &MarkReport,
        log: &mut SummaryLog,
        outbox: &mut Outbox,
    ) {
        let lane = report.lane;
        let Some(state) = self.lanes.get_mut(lane.to_index()) else { return };
        state.order_point = state.order_point.max(report.order_point);
        let lag_count = report.low_watermark.round.0.saturating_sub(log.end.round.0);
        if report.low_watermark.round > state.learner.get_closed_round()
            || lag_count > LAG_ROUND_COUNT_MAX
        {
            self.restart_from(report.low_watermark, log);
        }

        let state = &mut self.lanes[lane.to_index()];
        let result = state.learner.handle_report(source, report, |header| {
            self.merger.push_batch(lane, header.round, header.count, header);
        });
        self.merger.close_lane(lane, state.learner.get_closed_round());
        log.frontiers[lane.to_index()] = state.learner.get_frontier().id;
        if let Err(HeaderGap { after_round }) = result
            && now >= state.next_header_request
        {
            state.next_header_request = now + HEADER_REQUEST_INTERVAL;
            let destination = Endpoint { node: source.node, role: Role::Lane };
            outbox.send_message(destination, LaneMessage::MarkRequest { lane, after_round });
        }
    }

    /// Appends the rounds that have become complete to `log`.
    pub fn merge_rounds(&mut self, log: &mut SummaryLog) {
        self.merger.merge_complete_rounds(|merged| {
            let (lane, header, position) = (merged.lane, merged.batch, merged.position);
            log.slots.push_back(Slot { lane, header, position });
        });
        log.end = self.merger.get_order_point();
        log.is_delayed = self.lanes.iter().any(|lane| lane.learner.is_delayed());
    }

    /// Returns the oldest order point that any lane has committed.
    pub fn compute_low_watermark(&self) -> OrderPoint {
        self.lanes.iter().map(|lane| lane.order_point).min().expect("lane_count is positive")
    }

    pub fn get_closed_rounds(&self) -> &[Round] {
        self.merger.get_closed_rounds()
    }

    pub fn list_frontiers(&self) -> Vec<(LaneId, LogEnd)> {
        let frontiers = self.lanes.iter().map(|lane| lane.learner.get_frontier().to_log_end());
        (0..).map(LaneId).zip(frontiers).collect()
    }

    /// Continues from `low_watermark`, because members have discarded headers that this root lacks.
    fn restart_from(&mut self, low_watermark: OrderPoint, log: &mut SummaryLog) {
        self.merger.advance_to(low_watermark);
        self.lanes.iter_mut().for_each(|lane| lane.learner.advance_to(low_watermark.round));
        log.end = self.merger.get_order_point();
        log.raise_low_watermark(low_watermark);
    }
}
