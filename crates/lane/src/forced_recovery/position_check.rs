//! Recomputes the recent positions from the logs that would remain after a forced recovery.
//!
//! The other lanes keep the positions that they have recorded, and answer retries with them. Those may
//! count the batches of a lost leader, which has deposed the remaining member.

use std::collections::BTreeMap;

use lanecast_merge::{MergedBatch, Merger};
use lanecast_protocol::{LaneBatches, LaneId, LogIndex, NodeId, OrderPoint, Position, Round};

use super::Conflict;
use crate::consensus::{Log, Member};

/// Divided among the members of a node. Their list then has at most 3 MiB.
const LISTED_BATCH_COUNT_MAX: usize = 1 << 17;

pub fn list_lane_batches<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<LaneBatches> {
    let members = Vec::from_iter(members.filter(|member| !member.is_retired()));
    let describe_member = |member: &&Member| {
        let count_max = LISTED_BATCH_COUNT_MAX / members.len();
        describe_batches(member.get_lane(), member.get_log(), count_max, BTreeMap::new())
    };
    members.iter().map(describe_member).collect()
}

/// `positions` has those of the batches that the caller has read from uncached entries.
pub fn describe_batches(
    lane: LaneId,
    log: &Log,
    batch_count_max: usize,
    mut positions: BTreeMap<LogIndex, Position>,
) -> LaneBatches {
    let (last, low_watermark) = (log.get_last(), log.get_totals().low_watermark);
    let progress = log.iter_after(Default::default()).filter_map(|entry| entry.progress.as_ref());
    positions.extend(progress.flat_map(|progress| progress.positions.iter().copied()));
    let mut headers = log.iter_headers(low_watermark.round, last.round);
    let batches = (headers.by_ref().take(batch_count_max))
        .map(|header| (header.round, header.count, positions.get(&header.index).copied()))
        .collect();
    let last_round = headers.next().map_or(last.round, |header| Round(header.round.0 - 1));
    LaneBatches { lane, last: last.to_log_end(), low_watermark, last_round, batches }
}

/// A batch with its node, and the position that its log states.
type RemainingBatch = MergedBatch<(NodeId, Option<Position>)>;

#[derive(Debug, Default)]
pub struct RemainingLogs {
    /// The most up-to-date log of each lane, and its node.
    logs: BTreeMap<LaneId, (NodeId, LaneBatches)>,
    /// The round of the last order point in each log.
    recorded_rounds: BTreeMap<(NodeId, LaneId), Round>,
}

impl RemainingLogs {
    /// Of equally up-to-date logs, the last one is kept.
    pub fn add_logs(&mut self, node: NodeId, logs: Vec<LaneBatches>) {
        for log in logs {
            if self.logs.get(&log.lane).is_none_or(|(_, known)| known.last <= log.last) {
                self.logs.insert(log.lane, (node, log));
            }
        }
    }

    pub fn add_recorded_round(&mut self, node: NodeId, lane: LaneId, round: Round) {
        self.recorded_rounds.insert((node, lane), round);
    }

    fn get_recorded_round(&self, lane: LaneId) -> Round {
        let round = self.logs.get(&lane).and_then(|log| self.recorded_rounds.get(&(log.0, lane)));
        round.copied().unwrap_or_default()
    }

    /// Returns the latest low watermark, and a node that states it.
    fn find_low_watermark(&self) -> Option<(NodeId, OrderPoint)> {
        let watermarks = self.logs.values().map(|(node, log)| (*node, log.low_watermark));
        watermarks.max_by_key(|&(_, watermark)| watermark)
    }

    pub fn find_next_batch_round(&self, lane: LaneId, after_round: Round) -> Option<Round> {
        let mut rounds = self.logs.get(&lane)?.1.batches.iter().map(|batch| batch.0);
        rounds.find(|&round| round > after_round)
    }

    /// Fails if [`RemainingLogs::find_contradiction`] could miss a recorded position that counts other batches
    /// than the log of `lane` has after `committed_round`.
    pub fn check_unproven_rounds(
        &self,
        lane: LaneId,
        committed_round: Round,
    ) -> Result<(), (NodeId, Conflict)> {
        // The recomputation starts at the low watermark, so the log must confirm that.
        if let Some((node, OrderPoint { round, .. })) = self.find_low_watermark()
            && round > committed_round.max(self.get_recorded_round(lane))
        {
            return Err((node, Conflict::MissingOrderPoint { round }));
        }
        let Some(batch_round) = self.find_next_batch_round(lane, committed_round) else {
            return Ok(());
        };
        for (node, log) in self.logs.values() {
            let recorded_round = self.get_recorded_round(log.lane);
            let unknown_batch = log.batches.iter().find(|&&(round, _, position)| {
                position.is_none() && round > committed_round && round <= recorded_round
            });
            if let Some(&(round, ..)) = unknown_batch.filter(|_| batch_round <= recorded_round) {
                return Err((*node, Conflict::UnknownPosition { round }));
            }
        }
        Ok(())
    }

    /// Returns the low watermark, the batches of the complete rounds after it, and their end.
    fn merge_logs(&self, lane_count: usize) -> (OrderPoint, Vec<RemainingBatch>, OrderPoint) {
        let start = self.find_low_watermark().map(|(_, point)| point).unwrap_or_default();
        let mut merger = Merger::new(lane_count, start);
        for (node, log) in self.logs.values().filter(|(_, log)| log.lane.to_index() < lane_count) {
            for &(round, count, position) in &log.batches {
                if round > merger.get_closed_rounds()[log.lane.to_index()] {
                    merger.push_batch(log.lane, round, count, (*node, position));
                }
            }
            merger.close_lane(log.lane, log.last_round);
        }
        let mut batches = Vec::new();
        merger.merge_complete_rounds(|batch| batches.push(batch));
        (start, batches, merger.get_order_point())
    }

    /// Returns the position after `round`, if that is complete and not before the low watermark.
    pub fn find_end_position(&self, lane_count: usize, round: Round) -> Option<Position> {
        find_merged_end(&self.merge_logs(lane_count), round)
    }

    /// Returns the first round after `after_round` and the low watermark for which a log or one of `order_points` has
    /// another position than the merge of these logs, and the node that states it.
    pub fn find_contradiction(
        &self,
        lane_count: usize,
        order_points: &[(NodeId, OrderPoint)],
        after_round: Round,
    ) -> Option<(NodeId, Round)> {
        let merge = self.merge_logs(lane_count);
        let wrong_batches = merge.1.iter().filter_map(|merged| {
            let (node, position) = merged.batch;
            (position? != merged.position).then_some((node, merged.round))
        });
        let wrong_points = order_points.iter().filter_map(|&(node, point)| {
            (find_merged_end(&merge, point.round)? != point.position).then_some((node, point.round))
        });
        wrong_batches
            .chain(wrong_points)
            .filter(|&(_, round)| round > after_round)
            .min_by_key(|&(_, round)| round)
    }
}

fn find_merged_end(
    (start, batches, end): &(OrderPoint, Vec<RemainingBatch>, OrderPoint),
    round: Round,
) -> Option<Position> {
    let next = batches.get(batches.partition_point(|batch| batch.round <= round));
    let position = next.map_or(end.position, |batch| batch.position);
    (start.round..=end.round).contains(&round).then_some(position)
}
