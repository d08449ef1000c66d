//! Holds new entries back until all lanes have reached a new round. No replica can apply that round
//! earlier, and each consumer then costs one write per round.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, LaneId, LogIndex, Round, Timestamp};

use super::FeedLog;

pub(super) struct ReleasedLane {
    /// The last entry that no longer waits for the other lanes.
    pub last_index: LogIndex,
    /// The number of cursors, indexed by `FeedPriority`. Only a root's backlog counts as more than history.
    pub cursor_counts: [usize; 3],
}

pub(super) struct ReleaseSchedule {
    /// The lanes that have cursors.
    pub lanes: BTreeMap<LaneId, ReleasedLane>,
    round_duration: Duration,
    idle_round_count: u64,
    /// The last round of which every lane had an entry at the last release.
    round: Round,
    /// The rounds by which the last release advanced `round`.
    step_round_count: u64,
    /// When the oldest entry that is not released arrived.
    held_since: Option<Timestamp>,
}

impl ReleaseSchedule {
    pub fn new(config: &ClusterConfig) -> ReleaseSchedule {
        ReleaseSchedule {
            lanes: BTreeMap::new(),
            round_duration: config.get_round_duration(),
            idle_round_count: config.get_idle_round_count(),
            round: Round(0),
            step_round_count: 1,
            held_since: None,
        }
    }

    /// Returns the longest that an entry or a consumer waits for a release: one round more than the
    /// usual time between two, which is longer in an idle cluster.
    pub fn get_interval_max(&self) -> Duration {
        self.round_duration * (self.step_round_count.clamp(1, self.idle_round_count) + 1) as u32
    }

    /// Releases the held entries if that is due, and returns whether it has. Passes each lane and
    /// the size of its new entries to `record_release`.
    pub fn poll_release<'a, L: FeedLog + 'a>(
        &mut self,
        now: Timestamp,
        get_log: impl Fn(LaneId) -> &'a L,
        mut record_release: impl FnMut(&ReleasedLane, usize),
    ) -> bool {
        let (mut has_new_entries, mut round) = (false, Round(u64::MAX));
        for (&id, lane) in &self.lanes {
            let log = get_log(id);
            has_new_entries |= log.get_last_index() > lane.last_index;
            round = round.min(log.get_last_round());
        }
        self.held_since = has_new_entries.then(|| self.held_since.unwrap_or(now));
        let Some(held_since) = self.held_since else { return false };
        if round == self.round && now < held_since + self.get_interval_max() {
            return false;
        }
        self.step_round_count = round.0.saturating_sub(self.round.0);
        (self.round, self.held_since) = (round, None);
        for (&id, lane) in &mut self.lanes {
            let log = get_log(id);
            record_release(lane, log.count_bytes_after(lane.last_index));
            lane.last_index = log.get_last_index();
        }
        true
    }
}
