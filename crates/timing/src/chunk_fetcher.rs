//! Decides when to request which chunks from which donor. It serves the copying of IDs and of snapshots, in
//! each of which any donor gives the same chunk for a key.
//!
//! A request cannot be cancelled, so a timeout repeats only the newest one. If an older chunk arrives first, the
//! link is merely slow, and nothing else is repeated. Otherwise each arrival repeats two more.

use std::time::Duration;

use lanecast_protocol::{NodeId, Timestamp};

use crate::ReplyTimeout;

/// The time from a refusal until the next donor is asked.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);
/// Each chunk adds one, so the window doubles with each round trip.
const INITIAL_WINDOW_COUNT: usize = 4;

/// Keeps a window of requests outstanding at one donor, and continues at the next after a timeout.
pub struct ChunkFetcher<K> {
    donor: Option<NodeId>,
    requested: Vec<K>,
    /// The first keys of `requested` that count as lost, and have not been requested again.
    lost_count: usize,
    /// The most keys in flight.
    window_count: usize,
    timeout: ReplyTimeout,
    deadline: Timestamp,
}

impl<K: Copy + PartialEq> ChunkFetcher<K> {
    /// `donor` is asked first, or else the nearest. A silent one gets at most `timeout_max`, unless the link has
    /// shown that it needs longer.
    pub fn new(now: Timestamp, donor: Option<NodeId>, timeout_max: Duration) -> ChunkFetcher<K> {
        ChunkFetcher {
            donor,
            requested: Vec::new(),
            lost_count: 0,
            window_count: INITIAL_WINDOW_COUNT,
            timeout: ReplyTimeout::new(now, timeout_max),
            deadline: now,
        }
    }

    pub fn get_donor(&self) -> Option<NodeId> {
        self.donor
    }

    pub fn get_requested_keys(&self) -> &[K] {
        &self.requested
    }

    /// Stops waiting for the keys for which `is_needed` does not hold.
    pub fn retain_keys(&mut self, mut is_needed: impl FnMut(&K) -> bool) {
        for index in (0..self.requested.len()).rev() {
            if !is_needed(&self.requested[index]) {
                self.remove_key(index);
            }
        }
    }

    /// Returns the time of the last chunk, or of a later request while none was outstanding.
    pub fn get_progress_time(&self) -> Timestamp {
        self.timeout.get_progress_time()
    }

    /// Returns whether chunks arrive at their recent pace.
    pub fn is_progressing(&self, now: Timestamp) -> bool {
        self.timeout.is_progressing(now)
    }

    /// Takes from `new_keys` until the window is full or `key_count_max` keys are outstanding, and returns the
    /// requests to send, if any. `donors` are nearest first.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        donors: &[NodeId],
        new_keys: impl Iterator<Item = K>,
        key_count_max: usize,
    ) -> Option<(NodeId, &[K])> {
        let index = donors.iter().position(|&donor| Some(donor) == self.donor);
        let is_timed_out = self.requested.len() > self.lost_count && now >= self.deadline;
        let donor = *donors
            .get(index.map_or(0, |index| (index + usize::from(is_timed_out)) % donors.len()))?;
        if is_timed_out {
            self.timeout.record_timeout();
            self.window_count = 1;
        }
        if is_timed_out || index.is_none() {
            (self.donor, self.lost_count) = (Some(donor), self.requested.len());
            self.window_count = self.window_count.min(INITIAL_WINDOW_COUNT);
        }
        let (key_count, sent_count) =
            (self.requested.len(), self.requested.len() - self.lost_count);
        let indexes = if self.lost_count > 0 {
            let end_index = self.lost_count;
            self.lost_count =
                end_index.saturating_sub(self.window_count.saturating_sub(sent_count));
            self.lost_count..end_index
        } else {
            let new_count = self.window_count.min(key_count_max).saturating_sub(key_count);
            self.requested.extend(new_keys.take(new_count));
            key_count..self.requested.len()
        };
        if indexes.is_empty() {
            return None;
        }
        if key_count == 0 {
            self.timeout.record_start(now);
        }
        if sent_count == 0 {
            self.deadline = now + self.timeout.get_duration();
        }
        Some((donor, &self.requested[indexes]))
    }

    /// Does what `poll_requests` does with a window of one, in which `key` replaces any other.
    pub fn poll_request(&mut self, now: Timestamp, donors: &[NodeId], key: K) -> Option<NodeId> {
        self.retain_keys(|&other| other == key);
        self.poll_requests(now, donors, std::iter::once(key), 1).map(|(donor, _)| donor)
    }

    /// Returns whether `key` was outstanding. Any donor may answer, so a slow link still makes progress.
    pub fn accept_chunk(&mut self, now: Timestamp, key: K) -> bool {
        let Some(index) = self.requested.iter().position(|&other| other == key) else {
            self.record_unused_chunk(now);
            return false;
        };
        let is_late = index < self.lost_count;
        if is_late {
            (self.lost_count, self.window_count) = (0, self.requested.len());
        } else {
            self.window_count = self.window_count.saturating_add(1);
        }
        self.remove_key(index);
        self.record_reply(now, is_late);
        true
    }

    /// Takes a duplicate, or a chunk of an earlier transfer. The requested ones may be queued behind it.
    pub fn record_unused_chunk(&mut self, now: Timestamp) {
        if !self.requested.is_empty() {
            self.record_reply(now, true);
        }
    }

    /// Takes the reply of `source` that it lacks a chunk.
    pub fn handle_refusal(&mut self, now: Timestamp, source: NodeId) {
        if self.donor == Some(source) {
            self.deadline = self.deadline.min(now + REFUSAL_DELAY);
        }
    }

    fn record_reply(&mut self, now: Timestamp, is_late: bool) {
        self.timeout.record_reply(now, is_late);
        self.deadline = now + self.timeout.get_duration();
    }

    fn remove_key(&mut self, index: usize) {
        self.requested.remove(index);
        self.lost_count -= usize::from(index < self.lost_count);
    }
}
