//! Decides when to request which chunks from which donor. It serves the copying of IDs, snapshots and
//! results, in each of which any donor gives the same chunk for a key.

use std::time::Duration;

use lanecast_protocol::{NodeId, Timestamp};

const TIMEOUT_MIN: Duration = Duration::from_millis(500);
/// The time from a refusal until the next donor is asked.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);

/// Keeps a window of requests outstanding at one donor, and repeats them at the next after a timeout.
pub struct ChunkFetcher<K> {
    donor: Option<NodeId>,
    requested: Vec<K>,
    /// Doubles while no chunk arrives, and is otherwise twice the recent time between two chunks.
    timeout: Duration,
    timeout_max: Duration,
    deadline: Timestamp,
    progress_time: Timestamp,
}

impl<K: Copy + PartialEq> ChunkFetcher<K> {
    /// `donor` is asked first, or else the nearest. Requires that `timeout_max` is at least 500 ms.
    pub fn new(now: Timestamp, donor: Option<NodeId>, timeout_max: Duration) -> ChunkFetcher<K> {
        let (requested, timeout) = (Vec::new(), TIMEOUT_MIN);
        ChunkFetcher { donor, requested, timeout, timeout_max, deadline: now, progress_time: now }
    }

    pub fn get_donor(&self) -> Option<NodeId> {
        self.donor
    }

    pub fn get_requested_keys(&self) -> &[K] {
        &self.requested
    }

    /// Stops waiting for the keys for which `is_needed` does not hold.
    pub fn retain_keys(&mut self, is_needed: impl FnMut(&K) -> bool) {
        self.requested.retain(is_needed);
    }

    /// Returns the time of the last chunk, or of `new`.
    pub fn get_progress_time(&self) -> Timestamp {
        self.progress_time
    }

    /// Takes from `new_keys` until `window_count` keys are outstanding, and returns the requests to
    /// send, if any. `donors` are nearest first.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        donors: &[NodeId],
        new_keys: impl Iterator<Item = K>,
        window_count: usize,
    ) -> Option<(NodeId, &[K])> {
        let index = donors.iter().position(|&donor| Some(donor) == self.donor);
        let is_timed_out = !self.requested.is_empty() && now >= self.deadline;
        let donor = *donors
            .get(index.map_or(0, |index| (index + usize::from(is_timed_out)) % donors.len()))?;
        if is_timed_out {
            self.timeout = self.timeout_max.min(2 * self.timeout);
        }
        let first_index = if is_timed_out || index.is_none() { 0 } else { self.requested.len() };
        if first_index == 0 {
            (self.donor, self.deadline) = (Some(donor), now + self.timeout);
        }
        self.requested.extend(new_keys.take(window_count.saturating_sub(self.requested.len())));
        (first_index < self.requested.len()).then(|| (donor, &self.requested[first_index..]))
    }

    /// Does what `poll_requests` does with a window of one, in which `key` replaces any other.
    pub fn poll_request(&mut self, now: Timestamp, donors: &[NodeId], key: K) -> Option<NodeId> {
        self.retain_keys(|&other| other == key);
        self.poll_requests(now, donors, std::iter::once(key), 1).map(|(donor, _)| donor)
    }

    /// Returns whether `key` was outstanding. Any donor may answer, so a slow link still makes progress.
    pub fn accept_chunk(&mut self, now: Timestamp, key: K) -> bool {
        let Some(index) = self.requested.iter().position(|&other| other == key) else {
            return false;
        };
        self.requested.remove(index);
        let interval = now.duration_since(std::mem::replace(&mut self.progress_time, now));
        self.timeout =
            (self.timeout * 7 / 8).max(2 * interval).clamp(TIMEOUT_MIN, self.timeout_max);
        self.deadline = now + self.timeout;
        true
    }

    /// Takes the reply of `source` that it lacks a chunk.
    pub fn handle_refusal(&mut self, now: Timestamp, source: NodeId) {
        if self.donor == Some(source) {
            self.deadline = self.deadline.min(now + REFUSAL_DELAY);
        }
    }
}
