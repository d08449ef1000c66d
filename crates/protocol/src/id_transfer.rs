//! The ID records that a member lacks, and the chunks in which it copies them from a peer.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{IdKey, IdRecord, LaneId, LogIndex, PayloadHash, Position};

pub const ID_RECORD_BYTES: usize = 32;

/// Encodes `key: u128, flagged_position: u64, payload_hash: u64`, little-endian.
#[inline]
pub fn encode_id_record((key, record): (IdKey, IdRecord)) -> [u8; ID_RECORD_BYTES] {
    let mut bytes = [0; ID_RECORD_BYTES];
    bytes[..16].copy_from_slice(&key.0.to_le_bytes());
    bytes[16..24].copy_from_slice(&record.flagged_position.to_le_bytes());
    bytes[24..].copy_from_slice(&record.payload_hash.0.to_le_bytes());
    bytes
}

#[inline]
pub fn decode_id_record(bytes: &[u8; ID_RECORD_BYTES]) -> (IdKey, IdRecord) {
    let (words, _) = bytes.as_chunks();
    let [low, high, flagged_position, hash] =
        std::array::from_fn(|index| u64::from_le_bytes(words[index]));
    let key = IdKey(u128::from(high) << 64 | u128::from(low));
    (key, IdRecord { flagged_position, payload_hash: PayloadHash(hash) })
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
    /// the batches through `last_index`, with those of all members, and adds any that it
    /// does not find.
    pub fn for_comparison(lane: LaneId, last_index: LogIndex, end: Position) -> IdGap {
        IdGap { lane, after_index: last_index, last_index, start: Position(0), end }
    }

    /// Returns the comparison of the IDs through this gap's end.
    pub fn to_comparison(&self) -> IdGap {
        IdGap::for_comparison(self.lane, self.last_index, self.end)
    }

    /// An index of 0.3.0 may also have a comparison whose `after_index` is `u64::MAX`.
    pub fn is_comparison(&self) -> bool {
        self.after_index >= self.last_index
    }

    pub fn contains(&self, record: IdRecord) -> bool {
        (self.start..self.end).contains(&record.get_position())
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

/// All records of `gap` with `first_key <= key < next_key`, in key order, except expired IDs and those of
/// `missing_positions`. Consecutive chunks may therefore come from different members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdChunk {
    pub gap: IdGap,
    pub first_key: IdKey,
    /// `None` in the last chunk.
    pub next_key: Option<IdKey>,
    /// The positions whose records may be in a damaged page of the donor. Empty in a complete chunk.
    pub missing_positions: Range<Position>,
    /// Whether the donor may have hashed some IDs under a wrong key, and has not compared them yet.
    pub needs_comparison: bool,
    records: Bytes,
    checksum: u64,
}

impl IdChunk {
    /// The most records in a chunk, which then has 512 KiB.
    pub const RECORD_COUNT_MAX: usize = 16_384;
    pub const RECORD_BYTES_MAX: usize = Self::RECORD_COUNT_MAX * ID_RECORD_BYTES;

    pub fn get_record_bytes(&self) -> usize {
        self.records.len()
    }

    pub fn new(
        gap: IdGap,
        first_key: IdKey,
        next_key: Option<IdKey>,
        records: &[(IdKey, IdRecord)],
    ) -> IdChunk {
        let records: Vec<_> = records.iter().copied().map(encode_id_record).collect();
        let records = records.into_flattened().into();
        let (missing_positions, needs_comparison) = Default::default();
        IdChunk {
            gap,
            first_key,
            next_key,
            missing_positions,
            needs_comparison,
            records,
            checksum: 0,
        }
        .update_checksum()
    }

    /// Returns the chunk with these values of its fields.
    pub fn with_defects(
        self,
        missing_positions: Range<Position>,
        needs_comparison: bool,
    ) -> IdChunk {
        IdChunk { missing_positions, needs_comparison, ..self }.update_checksum()
    }

    /// Returns the part from `first_key` on, unless the chunk lacks that key or has a wrong checksum.
    pub fn skip_to_key(&self, first_key: IdKey) -> Option<IdChunk> {
        if first_key < self.first_key || self.next_key.is_some_and(|next_key| next_key <= first_key)
        {
            return None;
        }
        let (records, _) = self.records.as_chunks();
        let skipped_count = records.partition_point(|bytes| decode_id_record(bytes).0 < first_key);
        let records = self.records.slice(skipped_count * ID_RECORD_BYTES..);
        // The old checksum is verified last, so that it covers the bytes while the new one is computed.
        let part = IdChunk { first_key, records, ..self.clone() }.update_checksum();
        (self.checksum == self.compute_checksum()).then_some(part)
    }

    fn update_checksum(self) -> IdChunk {
        IdChunk { checksum: self.compute_checksum(), ..self }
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
        let fields =
            (self.first_key, self.next_key, &self.missing_positions, self.needs_comparison);
        let fields = postcard::to_vec(&fields).expect("the fields are serializable");
        xxh3_64_with_seed(&self.records, xxh3_64_with_seed(&fields, self.gap.compute_digest()))
    }
}

/// How far a gap has been copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportState {
    /// The records below `next_key` have been received.
    Receiving { next_key: IdKey },
    /// The same, but the node's own damaged index may have the next records: ask for the state again.
    Salvaging { next_key: IdKey },
    /// All records have been received, but lookups do not see them yet.
    Indexing,
    /// The gap is durably closed.
    Complete,
    /// The gap is durably closed, and the index has its [`IdGap::to_comparison`] instead.
    ComparisonRecorded,
}
