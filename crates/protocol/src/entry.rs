//! Log entries of a lane, and the records of the write-ahead log.

use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    ChainHash, ColumnSelection, CommitTime, IdExpiry, Incarnation, LaneCheckpoint, LaneId,
    LogIndex, MemberId, Message, Position, Round, StoredBatch, Term,
};

/// Identifies an entry and, through the chain hash, the whole log before it. The default value
/// identifies the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EntryId {
    pub index: LogIndex,
    pub hash: ChainHash,
}

/// The term and index of a log's last entry. The greater value is the more up-to-date log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogEnd {
    pub term: Term,
    pub index: LogIndex,
}

/// The fact that the rounds through `round` are complete and hold the positions below `position`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OrderPoint {
    pub round: Round,
    pub position: Position,
}

/// The positions that a leader has learned for earlier entries. It is replicated in the log, so
/// that the ID index is a function of the log alone and positions can be recomputed after a cold
/// start.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// The log is committed through this index.
    pub commit_index: LogIndex,
    /// The log now holds the position of each of its batches through `order_point.round`.
    pub order_point: OrderPoint,
    /// Every lane has committed an order point at or after this one.
    pub low_watermark: OrderPoint,
    /// The first position of each batch between the previous order point and `order_point`.
    pub positions: Vec<(LogIndex, Position)>,
    /// What the operator has just added. No later entry holds an ID that has expired by it.
    pub id_expiry: IdExpiry,
}

/// One log entry: a batch for `round`, or a skip if `batch` is empty. It closes the lane through
/// `round`, which never decreases along the log and increases at every batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "EntryFields<Option<Box<Progress>>, Box<[MemberId]>>")]
pub struct Entry {
    pub lane: LaneId,
    pub term: Term,
    pub index: LogIndex,
    pub round: Round,
    /// The chain hash of the entry at `index - 1`.
    previous_hash: u64,
    /// Covers `progress`, `voters`, `time` and `batch`.
    content_checksum: u64,
    pub progress: Option<Box<Progress>>,
    /// The lane's voters from this entry on. It adds, removes or replaces at most one. A quorum is a majority
    /// of this list, at whose end a joint configuration repeats the voters that are both old and new.
    pub voters: Option<Box<[MemberId]>>,
    /// The leader's estimate of the wall-clock time. Only an entry with a batch has one, so that
    /// idle skips stay equal. A position's commit time is the highest one through its round.
    pub time: Option<CommitTime>,
    pub batch: StoredBatch,
}

/// The encoding of an [`Entry`] without its batch.
#[derive(Serialize, Deserialize)]
struct EntryFields<P, V> {
    lane: LaneId,
    term: Term,
    index: LogIndex,
    round: Round,
    #[serde(with = "postcard::fixint::le")]
    previous_hash: u64,
    #[serde(with = "postcard::fixint::le")]
    content_checksum: u64,
    progress: P,
    extension: Extension<V>,
}

/// `voters` and `time` under one tag. The first two variants are the `Option` of WAL version 2.
#[derive(Serialize, Deserialize)]
enum Extension<V> {
    None,
    Voters(V),
    Time(CommitTime),
    VotersAndTime(V, CommitTime),
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Entry { lane, term, index, round, previous_hash, content_checksum, .. } = *self;
        let (progress, extension) = (&self.progress, self.build_extension());
        EntryFields {
            lane,
            term,
            index,
            round,
            previous_hash,
            content_checksum,
            progress,
            extension,
        }
        .serialize(serializer)
    }
}

impl From<EntryFields<Option<Box<Progress>>, Box<[MemberId]>>> for Entry {
    fn from(fields: EntryFields<Option<Box<Progress>>, Box<[MemberId]>>) -> Entry {
        let (voters, time) = match fields.extension {
            Extension::None => (None, None),
            Extension::Voters(voters) => (Some(voters), None),
            Extension::Time(time) => (None, Some(time)),
            Extension::VotersAndTime(voters, time) => (Some(voters), Some(time)),
        };
        Entry {
            lane: fields.lane,
            term: fields.term,
            index: fields.index,
            round: fields.round,
            previous_hash: fields.previous_hash,
            content_checksum: fields.content_checksum,
            progress: fields.progress,
            voters,
            time,
            batch: StoredBatch::default(),
        }
    }
}

impl Entry {
    /// Creates the entry that follows `previous`.
    pub fn new(
        lane: LaneId,
        term: Term,
        previous: EntryId,
        round: Round,
        progress: Option<Progress>,
        batch: impl Into<StoredBatch>,
    ) -> Entry {
        Entry::with_time(lane, term, previous, round, progress, batch.into(), None)
    }

    /// Does what [`Entry::new`] does, and sets `time` unless `batch` is empty.
    pub fn with_time(
        lane: LaneId,
        term: Term,
        previous: EntryId,
        round: Round,
        progress: Option<Progress>,
        batch: StoredBatch,
        time: Option<CommitTime>,
    ) -> Entry {
        let mut entry = Entry {
            lane,
            term,
            index: previous.index.next(),
            round,
            previous_hash: previous.hash.0,
            content_checksum: 0,
            progress: progress.map(Box::new),
            voters: None,
            time: time.filter(|_| !batch.is_empty()),
            batch,
        };
        entry.content_checksum = entry.compute_content_checksum(entry.batch.compute_hash());
        entry
    }

    /// Turns this entry into a membership change.
    pub fn with_voters(mut self, voters: Vec<MemberId>) -> Entry {
        self.voters = Some(voters.into());
        self.content_checksum = self.compute_content_checksum(self.batch.compute_hash());
        self
    }

    /// Returns this entry's index and chain hash, in constant time.
    pub fn compute_id(&self) -> EntryId {
        let fields = [
            u64::from(self.lane.0),
            self.term.0,
            self.index.0,
            self.round.0,
            self.previous_hash,
            self.content_checksum,
        ];
        let hash = ChainHash(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()));
        EntryId { index: self.index, hash }
    }

    /// Returns the ID of the entry that this one follows.
    pub fn get_previous_id(&self) -> EntryId {
        let index = LogIndex(self.index.0.saturating_sub(1));
        EntryId { index, hash: ChainHash(self.previous_hash) }
    }

    /// Returns whether `progress`, `voters`, `time` and `batch` are the ones that the chain hash covers.
    pub fn has_valid_content(&self) -> bool {
        self.has_valid_columns(ColumnSelection::All)
    }

    /// Like `has_valid_content`, but `batch` needs only the columns of `selection`.
    pub fn has_valid_columns(&self, selection: ColumnSelection) -> bool {
        self.batch.satisfies_selection(selection)
            && self.content_checksum == self.compute_content_checksum(self.batch.compute_hash())
            && self.batch.has_valid_checksum()
    }

    /// Returns this entry for a feed of `selection`. It has the same ID.
    pub fn select_columns(&self, selection: ColumnSelection) -> Entry {
        Entry {
            batch: self.batch.select_columns(selection),
            progress: self.progress.clone(),
            voters: self.voters.clone(),
            ..*self
        }
    }

    /// Returns the size that byte limits count for this entry, in memory or on the wire.
    pub fn estimate_bytes(&self) -> usize {
        let item_count = self.progress.as_ref().map_or(0, |progress| {
            progress.positions.len() + progress.id_expiry.policies.as_slice().len()
        });
        128 + 16 * item_count + self.batch.as_bytes().len()
    }

    fn build_extension(&self) -> Extension<&[MemberId]> {
        match (self.voters.as_deref(), self.time) {
            (None, None) => Extension::None,
            (Some(voters), None) => Extension::Voters(voters),
            (None, Some(time)) => Extension::Time(time),
            (Some(voters), Some(time)) => Extension::VotersAndTime(voters, time),
        }
    }

    fn compute_content_checksum(&self, batch_hash: u64) -> u64 {
        if self.progress.is_none() && self.voters.is_none() && self.time.is_none() {
            return batch_hash;
        }
        let bytes = postcard::to_vec(&(&self.progress, self.build_extension()))
            .expect("serializable fields");
        xxh3_64_with_seed(&bytes, batch_hash)
    }
}

/// One record of a node's write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WalRecord {
    /// The member of `lane` rejects older terms from here on.
    Term { lane: LaneId, term: Term },
    /// Replaces the entries of `entry.lane` from `entry.index` on. It leaves no gap.
    Entry(Entry),
    /// The member of `lane` may have forgotten entries that it confirmed in `term` or earlier. No
    /// node writes this record; one that has it counts as a copy unless its log has a later term.
    ForgottenTerm { lane: LaneId, term: Term },
    /// From here on the node is `incarnation`, and its data directory has this fingerprint.
    Identity { incarnation: Incarnation, directory_fingerprint: u64 },
    /// Discards the lane's whole log, which continues after the checkpoint. The checkpoint's
    /// batches that the ID index lacks become an [`crate::IdGap`], which is copied from a peer.
    Checkpoint(Box<LaneCheckpoint>),
    /// The node hosts `lane`, in which it is from here on its incarnation XOR `nonce`.
    LaneNonce { lane: LaneId, nonce: u64 },
    /// Starts a fragment: a log that continues after the checkpoint, beside the lane's log and its earlier fragments.
    FragmentStart(Box<LaneCheckpoint>),
    /// Does what `Entry` does, in the lane's last fragment. It can only be replayed, not read by its index.
    FragmentEntry(Entry),
    /// Discards the fragments of `lane`.
    FragmentsEnd { lane: LaneId },
}

impl WalRecord {
    /// Returns the entry that the record holds, for the lane's log or for a fragment.
    pub fn as_entry(&self) -> Option<&Entry> {
        let (WalRecord::Entry(entry) | WalRecord::FragmentEntry(entry)) = self else { return None };
        Some(entry)
    }
}

impl Message for WalRecord {
    fn visit_stored_batches(&mut self, visit: &mut dyn FnMut(&mut StoredBatch)) {
        if let WalRecord::Entry(entry) | WalRecord::FragmentEntry(entry) = self {
            visit(&mut entry.batch);
        }
    }
}
