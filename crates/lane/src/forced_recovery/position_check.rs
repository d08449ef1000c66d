//! Recomputes the recent positions from the logs that would remain after a forced recovery.
//!
//! The other lanes keep the positions that they have recorded, and answer retries with them. Those may
//! count the batches of a lost leader, which has deposed the remaining member.

use std::collections::BTreeMap;

use lanecast_merge::Merger;
use lanecast_protocol::{LaneBatches, LaneId, NodeId, OrderPoint, Round};

use crate::consensus::Member;

/// Divided among the members of a node. Their list then has at most 3 MiB.
const LISTED_BATCH_COUNT_MAX: usize = 1 << 17;

pub fn list_lane_batches<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<LaneBatches> {
    let members = Vec::from_iter(members.filter(|member| !member.is_retired()));
    let describe_member = |member: &&Member| {
        let log = member.get_log();
        let (last, low_watermark) = (log.get_last(), log.get_totals().low_watermark);
        let progress =
            log.iter_after(Default::default()).filter_map(|entry| entry.progress.as_ref());
        let positions: BTreeMap<_, _> =
            progress.flat_map(|progress| progress.positions.iter().copied()).collect();
        let mut headers = log.iter_headers(low_watermark.round, last.round);
        let batches = (headers.by_ref().take(LISTED_BATCH_COUNT_MAX / members.len()))
            .map(|header| (header.round, header.count, positions.get(&header.index).copied()))
            .collect();
        let last_round = headers.next().map_or(last.round, |header| Round(header.round.0 - 1));
        let (lane, last) = (member.get_lane(), last.to_log_end());
        LaneBatches { lane, last, low_watermark, last_round, batches }
    };
    members.iter().map(describe_member).collect()
}

/// The most up-to-date log of each lane, and its node.
#[derive(Debug, Default)]
pub struct RemainingLogs(BTreeMap<LaneId, (NodeId, LaneBatches)>);

impl RemainingLogs {
    pub fn add_logs(&mut self, node: NodeId, logs: Vec<LaneBatches>) {
        for log in logs {
            if self.0.get(&log.lane).is_none_or(|(_, known)| known.last < log.last) {
                self.0.insert(log.lane, (node, log));
            }
        }
    }

    /// Returns the latest low watermark, and a node that states it.
    pub fn find_low_watermark(&self) -> Option<(NodeId, OrderPoint)> {
        let watermarks = self.0.values().map(|(node, log)| (*node, log.low_watermark));
        watermarks.max_by_key(|&(_, watermark)| watermark)
    }

    /// Returns the first round after `after_round` and the low watermark for which a log or one of `order_points` has
    /// another position than the merge of these logs, and the node that states it.
    pub fn find_contradiction(
        &self,
        lane_count: usize,
        order_points: &[(NodeId, OrderPoint)],
        after_round: Round,
    ) -> Option<(NodeId, Round)> {
        let (_, start) = self.find_low_watermark()?;
        let mut merger = Merger::new(lane_count, start);
        for (node, log) in self.0.values().filter(|(_, log)| log.lane.to_index() < lane_count) {
            for &(round, count, position) in &log.batches {
                if round > merger.get_closed_rounds()[log.lane.to_index()] {
                    merger.push_batch(log.lane, round, count, (*node, position));
                }
            }
            merger.close_lane(log.lane, log.last_round);
        }
        let mut batches = Vec::new();
        merger.merge_complete_rounds(|batch| batches.push(batch));
        let end = merger.get_order_point();
        let wrong_batches = batches.iter().filter_map(|merged| {
            let (node, position) = merged.batch;
            (position? != merged.position).then_some((node, merged.round))
        });
        let wrong_points = order_points.iter().filter_map(|&(node, point)| {
            let next = batches.get(batches.partition_point(|batch| batch.round <= point.round));
            let is_wrong = point.position != next.map_or(end.position, |batch| batch.position);
            (is_wrong && (start.round..=end.round).contains(&point.round))
                .then_some((node, point.round))
        });
        wrong_batches
            .chain(wrong_points)
            .filter(|&(_, round)| round > after_round)
            .min_by_key(|&(_, round)| round)
    }
}
