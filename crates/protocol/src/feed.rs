//! The requests of a feed's consumer and the replies of its source; see `docs/fan-out.md`.

use serde::{Deserialize, Serialize};

use crate::{ColumnSelection, Entry, EntryId, LaneId, LogIndex, NodeId};

/// The most connections over which a forwarder sends to one consumer.
pub const FEED_CONNECTION_COUNT_MAX: usize = 4;

/// The [`FeedCursor::range_id`] of a *probe*: a cursor that the source answers with a [`FeedHolding`],
/// and does not keep.
pub const PROBE_RANGE_ID: u32 = 0;

/// The order in which a source serves its consumers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedPriority {
    /// The root of a tree, or a replica of a region without trees.
    Root,
    /// A replica or forwarder whose first choice is a forwarder.
    Fallback,
    /// A reader of applied history. It gets no heartbeats.
    History,
}

/// A consumer's range in one lane: the entries after `committed` and through `last_index`, as far as its
/// credit reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    pub lane: LaneId,
    pub priority: FeedPriority,
    /// Fixed in the range. A source that lacks these columns answers as if it had trimmed every entry.
    pub columns: ColumnSelection,
    /// A higher value than before starts a new range; a lower one is ignored.
    pub range_id: u32,
    /// The total [`Entry::estimate_bytes`] that the consumer has received in the range.
    pub received_bytes: u64,
    /// The source sends more entries while its total for the range is below this value. 0 revokes the
    /// credit, and is answered behind the entries in flight.
    pub credit_end_bytes: u64,
    /// The last entry that the consumer has committed. The source starts after it when `range_id` is
    /// new to it, which includes after its own restart.
    pub committed: EntryId,
    pub last_index: LogIndex,
    /// The last entry that the consumer knows to be committed.
    pub frontier: EntryId,
}

impl FeedCursor {
    pub fn is_probe(&self) -> bool {
        self.range_id == PROBE_RANGE_ID
    }
}

/// The entries of `lane` that a source can send. They include uncommitted ones only if the source
/// holds the probe's `frontier`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedHolding {
    pub lane: LaneId,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
}

/// Consecutive entries from a member's log. They replace the consumer's uncommitted entries from
/// the first one that differs, and are committed only once a committed ID chains to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntries {
    pub stream_id: u64,
    pub lane: LaneId,
    pub range_id: u32,
    /// Selects the [`crate::Channel`]. It is below [`FEED_CONNECTION_COUNT_MAX`], and fixed in the range.
    pub connection_index: u8,
    /// The source's total for the range before `entries`. If it exceeds the consumer's total, a message
    /// was lost, and the consumer starts a new range.
    pub sent_bytes: u64,
    /// The highest committed entry that the source has sent, or the default ID.
    pub commit: EntryId,
    /// Whether the credit is revoked, so that no entry follows in the range.
    pub is_final: bool,
    /// Whether the source has no entry after these.
    pub is_exhausted: bool,
    /// Each batch is whole, or has the cursor's `columns`.
    pub entries: Vec<Entry>,
}

/// Why a consumer asks another source for a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceChange {
    /// The source has sent nothing within its timeout.
    Silent,
    /// Entries are overdue, and another source holds them.
    Late,
    /// The source no longer holds the next entry, is far from it, or holds a damaged copy.
    Missing,
    /// A source that ranks higher is tried again.
    Preferred,
    /// As `Late`, but the lane has a backlog and first receives the entries in flight.
    Balanced,
}

/// What a replica or a relay has fetched since its process started, without its readers of history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCounters {
    /// Indexed by [`SourceChange`].
    change_counts: [u64; 5],
    pub received_bytes: u64,
    /// The part of `received_bytes` that had arrived before, or is requested again.
    pub duplicate_bytes: u64,
}

impl FeedCounters {
    pub fn record_change(&mut self, cause: SourceChange) {
        self.change_counts[cause as usize] += 1;
    }

    /// Iterates over the name and the count of each [`SourceChange`].
    pub fn iter_changes(&self) -> impl Iterator<Item = (&'static str, u64)> {
        ["silent", "late", "missing", "preferred", "balanced"].into_iter().zip(self.change_counts)
    }

    pub fn add_counters(mut self, other: FeedCounters) -> FeedCounters {
        let count_pairs = self.change_counts.iter_mut().zip(other.change_counts);
        count_pairs.for_each(|(count, other_count)| *count += other_count);
        self.received_bytes += other.received_bytes;
        self.duplicate_bytes += other.duplicate_bytes;
        self
    }
}

/// What a relay or a replica forwards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwarderStatus {
    /// The lanes that a consumer has recently asked for.
    pub lane_count: u32,
    pub consumer_count: u32,
    pub cached_bytes: u64,
    /// The nodes from which those lanes are read.
    pub sources: Vec<NodeId>,
    /// The last entry of each of those lanes that is known to be committed.
    pub commit_ids: Vec<(LaneId, EntryId)>,
    pub feeds: FeedCounters,
}
