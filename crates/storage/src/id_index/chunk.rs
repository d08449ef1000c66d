//! The records of a gap in a range of keys, and the union of several sources for one range.

use std::ops::Range;

use lanecast_protocol::{IdChunk, IdGap, IdKey, Position};

use super::error::Result;
use super::record::KeyedRecord;

/// One chunk reads at most this many times the records of a full chunk, however few are in the gap.
const SCAN_FACTOR: usize = 4;

/// A decoded [`IdChunk`], whose fields these are.
pub(super) struct ChunkRecords {
    pub records: Vec<KeyedRecord>,
    pub next_key: Option<IdKey>,
    pub missing_positions: Range<Position>,
    pub needs_comparison: bool,
}

impl ChunkRecords {
    /// Takes at most `count_max` records of `gap` from `first_key` on. `scan` is in key order, and has
    /// all records below `end_key`.
    pub fn collect_records(
        gap: IdGap,
        first_key: IdKey,
        end_key: Option<IdKey>,
        count_max: usize,
        scan: impl Iterator<Item = Result<KeyedRecord>>,
    ) -> Result<ChunkRecords> {
        let (mut records, mut next_key, mut scanned_count) =
            (Vec::<KeyedRecord>::new(), end_key, 0);
        for result in scan {
            let (key, record) = result?;
            if key < first_key {
                continue;
            }
            if end_key.is_some_and(|end_key| key >= end_key) {
                break;
            }
            // A leader with a wrong key has ordered this ID twice. A chunk has only the first position.
            if let Some((_, first)) = records.last_mut().filter(|last| last.0 == key) {
                if gap.contains(record) && record.get_position() < first.get_position() {
                    *first = record;
                }
                continue;
            }
            if records.len() == count_max || scanned_count == SCAN_FACTOR * count_max {
                next_key = Some(key);
                break;
            }
            scanned_count += 1;
            records.extend(gap.contains(record).then_some((key, record)));
        }
        let (missing_positions, needs_comparison) = Default::default();
        Ok(ChunkRecords { records, next_key, missing_positions, needs_comparison })
    }

    /// Returns `None` unless `chunk` is valid, belongs to `gap` and starts at `first_key`.
    pub fn decode_chunk(chunk: &IdChunk, gap: IdGap, first_key: IdKey) -> Option<ChunkRecords> {
        let is_expected = (chunk.gap, chunk.first_key) == (gap, first_key);
        Some(ChunkRecords {
            records: chunk.decode_records().filter(|_| is_expected)?,
            next_key: chunk.next_key,
            missing_positions: chunk.missing_positions.clone(),
            needs_comparison: chunk.needs_comparison,
        })
    }

    pub fn encode_chunk(self, gap: IdGap, first_key: IdKey) -> IdChunk {
        IdChunk::new(gap, first_key, self.next_key, &self.records)
            .with_defects(self.missing_positions, self.needs_comparison)
    }

    pub fn is_complete(&self) -> bool {
        self.missing_positions.is_empty()
    }

    /// Returns the union over the keys that both cover. Requires the same gap and first key.
    pub fn merge_records(self, other: ChunkRecords) -> ChunkRecords {
        let mut next_key = self.next_key.into_iter().chain(other.next_key).min();
        let mut records = [self.records, other.records].concat();
        records.retain(|&(key, _)| next_key.is_none_or(|next_key| key < next_key));
        records.sort_by_key(|&(key, record)| (key, record.get_position()));
        records.dedup_by_key(|record| record.0);
        if let Some(&(key, _)) = records.get(IdChunk::RECORD_COUNT_MAX) {
            records.truncate(IdChunk::RECORD_COUNT_MAX);
            next_key = Some(key);
        }
        ChunkRecords {
            records,
            next_key,
            missing_positions: intersect_positions(self.missing_positions, other.missing_positions),
            needs_comparison: self.needs_comparison || other.needs_comparison,
        }
    }
}

pub(super) fn intersect_positions(
    left: Range<Position>,
    right: Range<Position>,
) -> Range<Position> {
    left.start.max(right.start)..left.end.min(right.end)
}

/// Returns whether an index with `own_gaps` has yet to compare some IDs of `gap` with its peers.
pub(super) fn has_pending_comparison(own_gaps: &[IdGap], gap: IdGap) -> bool {
    own_gaps.iter().any(|own_gap| own_gap.is_comparison() && gap.start < own_gap.end)
}
