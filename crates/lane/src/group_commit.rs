//! When a follower's entries are handed to the write-ahead log.
//!
//! Each sync costs several thread wake-ups and a packet to every root aggregator. The entries of one
//! round arrive from several leaders and in several reads, so the first of them wait briefly for
//! those that are about to arrive. Any choice of time is safe.

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, LaneId, Timestamp};

/// An entry waits for at most a round divided by this.
const WAIT_DIVISOR: u32 = 4;

pub struct GroupCommit {
    wait_max: Duration,
    /// When each followed lane last received entries.
    append_times: Vec<(LaneId, Timestamp)>,
    /// Present while entries wait.
    deadline: Option<Timestamp>,
}

impl GroupCommit {
    pub fn new(config: &ClusterConfig) -> GroupCommit {
        let wait_max = config.get_round_duration() / WAIT_DIVISOR;
        GroupCommit { wait_max, append_times: Vec::new(), deadline: None }
    }

    /// Records that the follower of `lane` has entries to write.
    pub fn record_append(&mut self, now: Timestamp, lane: LaneId) {
        self.deadline.get_or_insert(now + self.wait_max);
        match self.append_times.iter_mut().find(|(other_lane, _)| *other_lane == lane) {
            Some((_, append_time)) => *append_time = now,
            None => self.append_times.push((lane, now)),
        }
    }

    /// Returns when the waiting entries must be written, if there are any.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }

    /// Returns whether entries wait, and no lane is expected to receive more before the deadline.
    /// Leaders append once per `tick_interval`.
    pub fn is_write_due(&self, now: Timestamp, tick_interval: Duration) -> bool {
        let Some(deadline) = self.deadline else { return false };
        let is_expected = |&(_, append_time): &(LaneId, Timestamp)| {
            let expected_time = append_time + tick_interval;
            expected_time <= deadline && deadline <= expected_time + 2 * self.wait_max
        };
        now >= deadline || !self.append_times.iter().any(is_expected)
    }

    /// Returns for how long a follower's entries have waited, if the write has any.
    pub fn record_write(&mut self, now: Timestamp) -> Option<Duration> {
        self.deadline.take().map(|deadline| (now + self.wait_max).duration_since(deadline))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_INTERVAL: Duration = Duration::from_millis(8);

    /// Appends to `lane` at `time_us`, and returns whether that causes a write.
    fn append_entry(group: &mut GroupCommit, time_us: u64, lane: u16) -> bool {
        group.record_append(Timestamp(time_us), LaneId(lane));
        let is_due = group.is_write_due(Timestamp(time_us), TICK_INTERVAL);
        is_due.then(|| group.record_write(Timestamp(time_us))).is_some()
    }

    #[test]
    fn entries_wait_only_for_a_lane_that_is_about_to_append() {
        let mut group = GroupCommit::new(&ClusterConfig::default());
        for (time_us, lane) in [(0, 0), (1000, 1), (4000, 2)] {
            assert!(append_entry(&mut group, time_us, lane), "lane={lane}");
        }
        assert!(!append_entry(&mut group, 8000, 0));
        assert!(append_entry(&mut group, 9000, 1));
        assert!(append_entry(&mut group, 12_000, 2));

        // Lane 1 stops, which delays one write by the limit, and no later one.
        assert!(!append_entry(&mut group, 16_000, 0));
        assert_eq!(group.get_deadline(), Some(Timestamp(18_000)));
        assert!(group.is_write_due(Timestamp(18_000), TICK_INTERVAL));
        assert_eq!(group.record_write(Timestamp(18_000)), Some(Duration::from_millis(2)));
        assert!(append_entry(&mut group, 20_000, 2));
        assert!(append_entry(&mut group, 24_000, 0));
    }
}
