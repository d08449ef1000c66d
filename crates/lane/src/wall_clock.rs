//! The wall-clock time that a leader writes into its batches: the median of the lane nodes' clocks,
//! which their health reports carry.
//!
//! Commit times never decrease, so one time that is far ahead would freeze them. No time is therefore
//! taken from one clock alone, unless the cluster has one lane node. Without a time, a batch has the
//! commit time of the batch before it. See `journal/commit-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, CommitTime, NodeId, Role, Timestamp};

/// This also bounds the error that a wrong monotonic clock adds to a reading.
const READING_AGE_MAX: Duration = Duration::from_secs(2);

/// A delayed report makes the median early, so a local clock that is at most this far ahead of it is used.
const LOCAL_LEAD_MAX_MS: u64 = 2000;

/// A wall clock showed `unix_ms` at `time`.
#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    unix_ms: u64,
}

impl Reading {
    fn extrapolate_unix_ms(self, now: Timestamp) -> Option<u64> {
        let age = now.duration_since(self.time);
        (age <= READING_AGE_MAX).then(|| self.unix_ms.saturating_add(age.as_millis() as u64))
    }
}

#[derive(Default)]
pub struct WallClock {
    /// This machine's clock, which the driver sets before each step.
    pub local_unix_ms: u64,
    peer_readings: BTreeMap<NodeId, Reading>,
    estimate: Option<Reading>,
}

impl WallClock {
    /// Returns the time at the last `update_estimate`.
    pub fn get_time(&self) -> Option<CommitTime> {
        CommitTime::from_unix_ms(self.estimate?.unix_ms)
    }

    /// Returns the time at the last `update_estimate`, or this machine's if there was none.
    pub fn get_unix_ms(&self) -> u64 {
        self.estimate.map_or(self.local_unix_ms, |estimate| estimate.unix_ms)
    }

    /// Records that the clock of `peer` showed `unix_ms` about `delay` ago.
    pub fn record_reading(&mut self, now: Timestamp, peer: NodeId, unix_ms: u64, delay: Duration) {
        let unix_ms = unix_ms.saturating_add(delay.as_millis() as u64);
        self.peer_readings.insert(peer, Reading { time: now, unix_ms });
    }

    pub fn update_estimate(&mut self, now: Timestamp, config: &ClusterConfig) {
        self.estimate =
            self.compute_estimate(now, config).map(|unix_ms| Reading { time: now, unix_ms });
    }

    /// Of two middle clocks, it takes the one nearer to the last estimate, or else the earlier one.
    fn compute_estimate(&self, now: Timestamp, config: &ClusterConfig) -> Option<u64> {
        let peer_times =
            self.peer_readings.values().filter_map(|peer| peer.extrapolate_unix_ms(now));
        let mut times: Vec<u64> = peer_times.chain([self.local_unix_ms]).collect();
        let mut lane_nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
        if times.len() == 1 && lane_nodes.nth(1).is_some() {
            return None;
        }
        times.sort_unstable();
        let (lower, upper) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
        let previous = self.estimate.and_then(|estimate| estimate.extrapolate_unix_ms(now));
        let is_upper_nearer =
            previous.is_some_and(|time| time.abs_diff(upper) < time.abs_diff(lower));
        let median = if is_upper_nearer { upper } else { lower };
        let lead_ms = self.local_unix_ms.checked_sub(median);
        Some(median + lead_ms.filter(|&lead_ms| lead_ms <= LOCAL_LEAD_MAX_MS).unwrap_or(0))
    }
}
