//! The ID records that a member lacks, and the chunks in which it copies them from a peer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{IdKey, IdRecord, LaneId, LogIndex, PayloadHash, Position};

pub const ID_RECORD_BYTES: usize = 32;

/// Encodes `key: u128, position: u64, payload_hash: u64`, little-endian.
#[inline]
pub fn encode_id_record((key, record): (IdKey, IdRecord)) -> [u8; ID_RECORD_BYTES] {
    let mut bytes = [0; ID_RECORD_BYTES];
    bytes[..16].copy_from_slice(&key.0.to_le_bytes());
    bytes[16..24].copy_from_slice(&record.position.0.to_le_bytes());
    bytes[24..].copy_from_slice(&record.payload_hash.0.to_le_bytes());
    bytes
}

#[inline]
pub fn decode_id_record(bytes: &[u8; ID_RECORD_BYTES]) -> (IdKey, IdRecord) {
    let (words, _) = bytes.as_chunks();
    let [low, high, position, hash] = std::array::from_fn(|index| u64::from_le_bytes(words[index]));
    let key = IdKey(u128::from(high) << 64 | u128::from(low));
    (key, IdRecord { position: Position(position), payload_hash: PayloadHash(hash) })
}

/// The IDs of the batches with `after_index < index <= last_index`, which an ID index lacks. They are
/// exactly the lane's IDs with `start <= position < end`, so every member derives the same set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdGap {
    pub lane: LaneId,
    pub after_index: LogIndex,
    pub last_index: LogIndex,
    pub start: Position,
    pub end: Position,
}

impl IdGap {
    /// Returns a gap that lacks no batch. The index only compares its IDs below `end`, which are of
    /// the batches through `last_index`, with those of a peer, and adds any that it does not find.
    pub fn for_comparison(lane: LaneId, last_index: LogIndex, end: Position) -> IdGap {
        IdGap { lane, after_index: last_index, last_index, start: Position(0), end }
    }

    pub fn is_comparison(&self) -> bool {
        self.after_index == self.last_index
    }

    pub fn contains(&self, record: IdRecord) -> bool {
        (self.start..self.end).contains(&record.position)
    }

    /// Returns whether an index with the lane's batches through `indexed_through`, except those of
    /// `gaps`, holds all of these IDs.
    pub fn is_held_by(&self, indexed_through: LogIndex, gaps: &[IdGap]) -> bool {
        let after_index = if self.is_comparison() { LogIndex(0) } else { self.after_index };
        let overlaps = |gap: &IdGap| {
            !gap.is_comparison()
                && gap.after_index < self.last_index
                && after_index < gap.last_index
        };
        indexed_through >= self.last_index && !gaps.iter().any(overlaps)
    }

    /// Returns a hash of all fields.
    pub fn compute_digest(&self) -> u64 {
        xxh3_64(&postcard::to_vec(self).expect("a gap is serializable"))
    }
}

/// All records of `gap` with `first_key <= key < next_key`, in key order. A chunk depends on nothing
/// but the lane's log and may lack only expired IDs, so consecutive chunks may come from different members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdChunk {
    pub gap: IdGap,
    pub first_key: IdKey,
    /// `None` in the last chunk.
    pub next_key: Option<IdKey>,
    records: Bytes,
    checksum: u64,
}

impl IdChunk {
    /// The most records in a chunk, which then has 512 KiB.
    pub const RECORD_COUNT_MAX: usize = 16_384;

    pub fn new(
        gap: IdGap,
        first_key: IdKey,
        next_key: Option<IdKey>,
        records: &[(IdKey, IdRecord)],
    ) -> IdChunk {
        let records: Vec<_> = records.iter().copied().map(encode_id_record).collect();
        let records = records.into_flattened().into();
        let chunk = IdChunk { gap, first_key, next_key, records, checksum: 0 };
        IdChunk { checksum: chunk.compute_checksum(), ..chunk }
    }

    /// Returns the records, unless the checksum, their number, their order or their bounds are wrong.
    pub fn decode_records(&self) -> Option<Vec<(IdKey, IdRecord)>> {
        let (records, rest) = self.records.as_chunks();
        if !rest.is_empty()
            || records.len() > IdChunk::RECORD_COUNT_MAX
            || self.checksum != self.compute_checksum()
        {
            return None;
        }
        let records: Vec<_> = records.iter().map(decode_id_record).collect();
        let keys = records.iter().map(|record| record.0).chain(self.next_key);
        let is_valid = keys.clone().is_sorted_by(|left, right| left < right)
            && keys.take(1).all(|key| key >= self.first_key)
            && records.iter().all(|&(_, record)| self.gap.contains(record));
        is_valid.then_some(records)
    }

    fn compute_checksum(&self) -> u64 {
        let keys = postcard::to_vec(&(self.first_key, self.next_key)).expect("serializable keys");
        xxh3_64_with_seed(&self.records, xxh3_64_with_seed(&keys, self.gap.compute_digest()))
    }
}

/// How far a gap has been copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportState {
    /// The records below `next_key` have been received.
    Receiving { next_key: IdKey },
    /// All records have been received, but lookups do not see them yet.
    Indexing,
    /// The gap is durably closed.
    Complete,
}
