//! Decides which committed frontiers a replica stores, and reports to a restarted lane node.
//!
//! That node takes a frontier near the end of its log as a confirmation that it has lost nothing. While
//! its lane is stopped, a replica learns only what the remaining members have, which confirms nothing.
//! The frontier from before the replica's start therefore stands until the lane commits again.

use lanecast_protocol::{LogEnd, LogIndex, Summary};

/// More than the distinct frontiers that the members of a stopped lane can report.
const ADVANCE_COUNT_MIN: u8 = 8;

#[derive(Clone, Default)]
struct LaneWitness {
    stored_frontier: LogEnd,
    summary_index: LogIndex,
    /// The summaries that have raised `summary_index`.
    advance_count: u8,
}

pub(super) struct Witness {
    lanes: Vec<LaneWitness>,
}

impl Witness {
    pub fn new(stored_frontiers: &[LogEnd]) -> Witness {
        let build_lane = |&stored_frontier| LaneWitness { stored_frontier, ..Default::default() };
        Witness { lanes: stored_frontiers.iter().map(build_lane).collect() }
    }

    pub fn handle_summary(&mut self, summary: &Summary) {
        for (lane, frontier) in self.lanes.iter_mut().zip(&summary.frontiers) {
            if frontier.index > lane.summary_index {
                lane.summary_index = frontier.index;
                lane.advance_count = lane.advance_count.saturating_add(1);
            }
        }
    }

    /// Replaces each of `frontiers` whose lane has not been seen to commit by the stored one.
    pub fn filter_frontiers(&self, mut frontiers: Vec<LogEnd>) -> Vec<LogEnd> {
        for (frontier, lane) in frontiers.iter_mut().zip(&self.lanes) {
            if lane.advance_count < ADVANCE_COUNT_MIN {
                *frontier = lane.stored_frontier;
            }
        }
        frontiers
    }
}
