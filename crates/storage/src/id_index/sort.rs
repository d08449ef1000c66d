//! Sorts records by key: in linear time if the keys are uniform, and in O(n log n) otherwise.

use std::ops::RangeInclusive;

use lanecast_protocol::{IdKey, IdRecord, PayloadHash, Position};

use super::record::KeyedRecord;

/// A larger bucket means that the keys are not uniform, and insertion sort would be quadratic.
const BUCKET_RECORD_COUNT_MAX: u32 = 32;
const PLACEHOLDER: KeyedRecord = (IdKey(0), IdRecord::new(Position(0), PayloadHash(0), false));

/// A bucket sort with one bucket per record, and its reused memory.
#[derive(Default)]
pub(super) struct RecordSorter {
    /// The size of each bucket, and then the index of its next record.
    bucket_offsets: Vec<u32>,
    records: Vec<KeyedRecord>,
}

impl RecordSorter {
    /// Returns the output of the last `sort_records`.
    #[inline]
    pub fn get_records(&self) -> &[KeyedRecord] {
        &self.records
    }

    /// Sorts the `record_count` elements of `input`, whose keys must be in `keys`.
    pub fn sort_records(
        &mut self,
        input: impl Iterator<Item = KeyedRecord> + Clone,
        record_count: usize,
        keys: RangeInclusive<IdKey>,
    ) {
        let [first_prefix, last_prefix] = [keys.start(), keys.end()].map(|key| get_prefix(*key));
        let scale = ((record_count as u128) << 64) / (u128::from(last_prefix - first_prefix) + 1);
        let compute_bucket =
            |key| ((u128::from(get_prefix(key) - first_prefix) * scale) >> 64) as usize;

        self.bucket_offsets.clear();
        self.bucket_offsets.resize(record_count, 0);
        self.records.resize(record_count, PLACEHOLDER);
        let (offsets, records) = (&mut self.bucket_offsets[..], &mut self.records[..]);
        input.clone().for_each(|(key, _)| offsets[compute_bucket(key)] += 1);
        let (mut end_offset, mut largest_count) = (0, 0);
        for offset in &mut *offsets {
            largest_count = largest_count.max(*offset);
            (*offset, end_offset) = (end_offset, end_offset + *offset);
        }
        assert_eq!(end_offset as usize, record_count, "record_count is not the input's length");
        input.for_each(|record| {
            let offset = &mut offsets[compute_bucket(record.0)];
            records[*offset as usize] = record;
            *offset += 1;
        });
        if largest_count > BUCKET_RECORD_COUNT_MAX {
            records.sort_unstable_by_key(|&(key, _)| key);
        } else {
            sort_by_insertion(records);
        }
    }
}

#[inline]
fn get_prefix(key: IdKey) -> u64 {
    (key.0 >> 64) as u64
}

fn sort_by_insertion(records: &mut [KeyedRecord]) {
    for mut index in 1..records.len() {
        let record = records[index];
        while index > 0 && record.0 < records[index - 1].0 {
            records[index] = records[index - 1];
            index -= 1;
        }
        records[index] = record;
    }
}
