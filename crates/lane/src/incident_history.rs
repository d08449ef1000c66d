//! How often the lane nodes have recently become degraded, which sets how long a lane stays away from one.
//!
//! After a single incident the lane returns soon. Where many nodes become slow in turn, one that has recovered is
//! likely to relapse, and each return would be followed by another change. See `journal/stable-leaders.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{HealthReport, NodeId, Timestamp};

/// The degradations within one such interval are one incident, as when a region was cut off.
const INCIDENT_INTERVAL: Duration = Duration::from_secs(4);
/// An incident counts for this long, and no return waits longer.
const INCIDENT_WINDOW: Duration = Duration::from_secs(300);
/// Each incident beyond this many delays the returns by [`RETURN_DELAY_STEP`].
const TOLERATED_INCIDENT_COUNT: usize = 3;
const RETURN_DELAY_STEP: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct IncidentHistory {
    /// The start of each peer's last degradation. Its own hold-off covers its relapses.
    start_times: BTreeMap<NodeId, Timestamp>,
}

impl IncidentHistory {
    /// Records that `node` has sent `report` after `previous`.
    pub fn record_report(
        &mut self,
        time: Timestamp,
        node: NodeId,
        previous: &HealthReport,
        report: &HealthReport,
    ) {
        if report.is_degraded && !previous.is_degraded {
            self.start_times.insert(node, time);
        }
    }

    /// Returns how long a peer must have been healthy before a lane returns to it.
    pub fn compute_return_delay_ms(&self, time: Timestamp) -> u32 {
        let start_times =
            self.start_times.values().filter(|&&start| time < start + INCIDENT_WINDOW);
        let intervals = start_times.map(|start| start.0 / INCIDENT_INTERVAL.as_micros() as u64);
        let excess_count =
            BTreeSet::from_iter(intervals).len().saturating_sub(TOLERATED_INCIDENT_COUNT);
        (RETURN_DELAY_STEP * excess_count as u32).min(INCIDENT_WINDOW).as_millis() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay at second `time_s`, after each of `degradations`: a node and a second.
    fn compute_delay_s(degradations: impl Iterator<Item = (u16, u64)>, time_s: u64) -> u32 {
        let (mut history, healthy) = (IncidentHistory::default(), HealthReport::default());
        let degraded = HealthReport { is_degraded: true, ..HealthReport::default() };
        for (node, start_s) in degradations {
            history.record_report(
                Timestamp(start_s * 1_000_000),
                NodeId(node),
                &healthy,
                &degraded,
            );
        }
        history.compute_return_delay_ms(Timestamp(time_s * 1_000_000)) / 1000
    }

    #[test]
    fn only_recent_incidents_of_different_nodes_at_different_times_delay_returns() {
        let in_turn = (1..=7).map(|node| (node, 10 * u64::from(node)));
        assert_eq!(
            [70, 325, 400].map(|time_s| compute_delay_s(in_turn.clone(), time_s)),
            [60, 30, 0]
        );
        assert_eq!(compute_delay_s((1..=12).map(|node| (node, 10)), 70), 0);
        assert_eq!(compute_delay_s((1..=7).map(|step| (1, 10 * step)), 70), 0);
    }
}
