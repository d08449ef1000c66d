//! Checks each commit time against virtual time, while the wall clocks are within the fault model.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{CommitTime, NodeId, Position};

use crate::{WALL_CLOCK_ORIGIN, trace};

/// The error that a wrong wall clock can cause. A wrong monotonic clock can make a time as late.
const ERROR_MAX_MS: u64 = 2000;

/// Returns what a correct wall clock shows.
pub(super) fn read_true_unix_ms() -> u64 {
    (WALL_CLOCK_ORIGIN + Duration::from_micros(trace::get_time().0)).as_millis() as u64
}

/// The lane nodes whose wall clocks have ever been wrong.
#[derive(Clone, Default)]
pub(crate) struct WrongClocks {
    nodes: BTreeSet<NodeId>,
    is_outside_fault_model: bool,
}

impl WrongClocks {
    /// The check ends with the second wrong clock, since a leader may hear only those two.
    pub fn record_node(&mut self, node: NodeId, lane_node_count: usize) {
        self.nodes.insert(node);
        self.is_outside_fault_model |= self.nodes.len() >= lane_node_count.min(2);
    }

    /// Checks `position`, whose round has just become complete, and whose ID was first submitted at
    /// `submitted_ms`.
    pub(super) fn check_time(
        &self,
        position: Position,
        time: Option<CommitTime>,
        submitted_ms: u64,
    ) {
        let wall_error_ms = if self.nodes.is_empty() { 0 } else { ERROR_MAX_MS };
        let expected =
            submitted_ms - wall_error_ms..=read_true_unix_ms() + wall_error_ms + ERROR_MAX_MS;
        require!(
            self.is_outside_fault_model
                || time.is_some_and(|time| expected.contains(&time.to_unix_ms())),
            "commit times",
            "position={position} has time={time:?}; expected unix_ms={expected:?}"
        );
    }
}
