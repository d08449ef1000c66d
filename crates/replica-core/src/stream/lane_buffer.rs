//! The entries that a stream holds for one lane, and the rule that commits them.
//!
//! Invariants:
//! - `uncommitted` is a chain of entries that starts at `committed`. Any part of it may be replaced.
//! - An entry leaves `uncommitted` as committed only when a committed [`EntryId`] equals its own ID or
//!   that of a later entry of the chain. No timeout commits anything.
//! - Each entry counts against the lane's credit until the stream's consumer has passed its round.

use std::collections::VecDeque;

use lanecast_protocol::{ColumnSelection, Entry, EntryId, LaneId, LogEnd, LogIndex, Round};

/// The most frontiers that are remembered until their entries arrive. A lane that is further
/// behind commits through the ID that accompanies each feed message.
const PENDING_FRONTIER_COUNT_MAX: usize = 64;

/// The reason why a feed message cannot extend what a lane holds.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FeedError {
    #[error("sent_bytes={sent_bytes} exceeds received_bytes={received_bytes}")]
    LostMessage { sent_bytes: u64, received_bytes: u64 },
    #[error("the entry at index={0} does not chain to a held entry")]
    BrokenChain(LogIndex),
    #[error("the entry at index={0} has a wrong checksum or lane, or lacks a column")]
    InvalidContent(LogIndex),
}

/// The last committed index of a lane, at which a peer has committed another entry.
pub(super) type EntryConflict = (LaneId, LogIndex);

/// Receives the entries of a [`LaneBuffer`].
pub(crate) trait EntrySink {
    /// Takes a valid entry, which follows a committed or an accepted one and may yet be replaced.
    fn accept_entry(&mut self, _id: EntryId, _entry: &Entry) {}

    /// Takes each committed entry once, in order.
    fn commit_entry(&mut self, id: EntryId, entry: Entry);
}

/// A committed entry whose round the consumer has not passed.
struct UnconsumedEntry {
    id: EntryId,
    round: Round,
    byte_count: usize,
}

pub(crate) struct LaneBuffer {
    lane: LaneId,
    /// What every entry must have.
    columns: ColumnSelection,
    /// The first entry of the last round that the consumer has passed. Later skips of that round may
    /// not have arrived yet, and this ID must be the same on every replica.
    consumed: EntryId,
    consumed_round: Round,
    unconsumed: VecDeque<UnconsumedEntry>,
    unconsumed_bytes: usize,
    committed: EntryId,
    /// The term and index of `committed`, or the default until this buffer commits an entry.
    committed_end: LogEnd,
    uncommitted: VecDeque<(EntryId, Entry)>,
    uncommitted_bytes: usize,
    /// IDs above `committed` that summaries have named as committed, ascending.
    pending_frontiers: VecDeque<EntryId>,
    /// Whether a peer has named another committed entry at the index of `committed`.
    has_conflict: bool,
}

impl LaneBuffer {
    /// Creates an empty buffer for the entries after `start`, which is consumed through `round`.
    pub fn new(lane: LaneId, start: EntryId, round: Round, columns: ColumnSelection) -> LaneBuffer {
        LaneBuffer {
            lane,
            columns,
            consumed: start,
            consumed_round: round,
            unconsumed: VecDeque::new(),
            unconsumed_bytes: 0,
            committed: start,
            committed_end: LogEnd::default(),
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
            pending_frontiers: VecDeque::new(),
            has_conflict: false,
        }
    }

    pub fn get_columns(&self) -> ColumnSelection {
        self.columns
    }

    pub fn get_consumed(&self) -> EntryId {
        self.consumed
    }

    pub fn get_committed(&self) -> EntryId {
        self.committed
    }

    pub fn get_committed_end(&self) -> LogEnd {
        self.committed_end
    }

    pub(super) fn find_conflict(&self) -> Option<EntryConflict> {
        self.has_conflict.then_some((self.lane, self.committed.index))
    }

    /// Returns the highest ID that is known to be committed, whether or not its entry has arrived.
    pub fn get_frontier(&self) -> EntryId {
        self.pending_frontiers.back().copied().unwrap_or(self.committed)
    }

    /// Returns the number of entries that are known to be committed and have not arrived.
    pub fn get_lag_count(&self) -> u64 {
        self.get_frontier().index.0 - self.committed.index.0
    }

    /// Returns the size of the committed entries that wait for the consumer or for other lanes.
    pub fn get_unconsumed_bytes(&self) -> usize {
        self.unconsumed_bytes
    }

    pub fn get_unconsumed_count(&self) -> u64 {
        self.unconsumed.len() as u64
    }

    /// Returns the size of the entries that count against the credit of a range that has reached
    /// `last_index`. What follows in it replaces or repeats the other uncommitted entries.
    pub fn count_held_bytes(&self, last_index: LogIndex) -> usize {
        let later_entries =
            self.uncommitted.iter().rev().take_while(|(id, _)| id.index > last_index);
        let later_bytes: usize = later_entries.map(|(_, entry)| entry.estimate_bytes()).sum();
        self.unconsumed_bytes + self.uncommitted_bytes - later_bytes
    }

    /// Replaces the uncommitted entries from `entry.index` on. Returns false, and changes nothing, if
    /// that index is committed or `entry` is already held.
    pub fn insert_entry(
        &mut self,
        mut entry: Entry,
        sink: &mut impl EntrySink,
    ) -> Result<bool, FeedError> {
        let (id, previous) = (entry.compute_id(), entry.get_previous_id());
        if id.index <= self.committed.index || self.holds_id(id) {
            return Ok(false);
        }
        if !self.holds_id(previous) {
            return Err(FeedError::BrokenChain(id.index));
        }
        entry.batch.add_checksum();
        if entry.lane != self.lane || !entry.has_valid_columns(self.columns) {
            return Err(FeedError::InvalidContent(id.index));
        }
        while let Some((_, replaced)) =
            self.uncommitted.pop_back_if(|(held, _)| held.index >= id.index)
        {
            self.uncommitted_bytes -= replaced.estimate_bytes();
        }
        self.uncommitted_bytes += entry.estimate_bytes();
        sink.accept_entry(id, &entry);
        self.uncommitted.push_back((id, entry));
        Ok(true)
    }

    /// Records that `frontier` is committed, and commits through it now or when it arrives.
    pub fn record_frontier(&mut self, frontier: EntryId, sink: &mut impl EntrySink) {
        if frontier.index > self.get_frontier().index {
            if self.pending_frontiers.len() == PENDING_FRONTIER_COUNT_MAX {
                self.pending_frontiers.pop_front();
            }
            self.pending_frontiers.push_back(frontier);
        }
        self.commit_through(frontier, sink);
    }

    /// Commits through the highest remembered frontier whose entry is now held.
    pub fn commit_pending_frontiers(&mut self, sink: &mut impl EntrySink) {
        if let Some(&frontier) = self.pending_frontiers.iter().rfind(|&&id| self.holds_id(id)) {
            self.commit_through(frontier, sink);
        }
    }

    /// Passes the entries through the committed ID `commit` to `sink`, if `uncommitted` holds that ID.
    pub fn commit_through(&mut self, commit: EntryId, sink: &mut impl EntrySink) {
        if commit.index == self.committed.index {
            self.has_conflict |= commit != self.committed;
            return;
        }
        if !self.holds_id(commit) {
            return;
        }
        while let Some((id, entry)) =
            self.uncommitted.pop_front_if(|(id, _)| id.index <= commit.index)
        {
            let byte_count = entry.estimate_bytes();
            self.uncommitted_bytes -= byte_count;
            self.unconsumed_bytes += byte_count;
            self.committed_end = LogEnd { term: entry.term, index: id.index };
            self.unconsumed.push_back(UnconsumedEntry { id, round: entry.round, byte_count });
            sink.commit_entry(id, entry);
        }
        (self.committed, self.has_conflict) = (commit, false);
        while self.pending_frontiers.pop_front_if(|id| id.index <= commit.index).is_some() {}
    }

    /// Frees the credit of the committed entries through `round`, and returns its size.
    pub fn consume_through(&mut self, round: Round) -> usize {
        let mut freed_bytes = 0;
        while let Some(entry) = self.unconsumed.pop_front_if(|entry| entry.round <= round) {
            freed_bytes += entry.byte_count;
            if entry.round > self.consumed_round {
                (self.consumed, self.consumed_round) = (entry.id, entry.round);
            }
        }
        self.unconsumed_bytes -= freed_bytes;
        freed_bytes
    }

    /// Returns whether `id` is `committed` or the ID of an entry in `uncommitted`.
    fn holds_id(&self, id: EntryId) -> bool {
        match id.index.0.checked_sub(self.committed.index.0 + 1) {
            Some(offset) => self.uncommitted.get(offset as usize).is_some_and(|held| held.0 == id),
            None => id == self.committed,
        }
    }
}
