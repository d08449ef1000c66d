//! The most recent records of all lanes, in memory.
//!
//! The table is allocated at its full capacity and reused, so an insert never rehashes; the
//! operating system commits its pages as they are used. Only a single batch that exceeds the
//! capacity makes it grow.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use hashbrown::HashTable;
use lanecast_protocol::{IdKey, IdRecord, LaneId, LogIndex};

use super::record::KeyedRecord;

pub(super) struct Memtable {
    /// In insertion order. Writing sequentially saves a cache miss per insert.
    records: Vec<KeyedRecord>,
    /// The lane of each element of `records`.
    record_lanes: Vec<LaneId>,
    /// Indexes into `records`. At most half full: a false tag match costs two cache misses.
    table: HashTable<u32>,
    /// The last batch of each lane in this memtable.
    pub indexed_through: BTreeMap<LaneId, LogIndex>,
    /// When the first batch arrived. That batch may have had no records.
    pub first_batch_time: Option<Instant>,
}

/// The low bits of a key are already a keyed hash.
fn get_hash(key: IdKey) -> u64 {
    key.0 as u64
}

impl Memtable {
    pub fn new(capacity: usize) -> Memtable {
        Memtable {
            records: Vec::with_capacity(capacity),
            record_lanes: Vec::with_capacity(capacity),
            table: HashTable::with_capacity(2 * capacity),
            indexed_through: BTreeMap::new(),
            first_batch_time: None,
        }
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn insert_batch(&mut self, lane: LaneId, log_index: LogIndex, batch: &[KeyedRecord]) {
        let first_index = self.records.len() as u32;
        self.records.extend_from_slice(batch);
        self.record_lanes.resize(self.records.len(), lane);
        for (index, &(key, _)) in (first_index..).zip(batch) {
            let rehash = |&index: &u32| get_hash(self.records[index as usize].0);
            self.table.insert_unique(get_hash(key), index, rehash);
        }
        self.indexed_through.insert(lane, log_index);
        self.first_batch_time.get_or_insert_with(Instant::now);
    }

    #[inline]
    pub fn find_record(&self, lane: LaneId, key: IdKey) -> Option<IdRecord> {
        let is_match = |&index: &u32| {
            self.records[index as usize].0 == key && self.record_lanes[index as usize] == lane
        };
        self.table.find(get_hash(key), is_match).map(|&index| self.records[index as usize].1)
    }

    /// Returns each lane that has records, with the index ranges of its records.
    pub fn group_by_lane(&self) -> BTreeMap<LaneId, Vec<Range<usize>>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut start = 0;
        for lanes in self.record_lanes.chunk_by(|left, right| left == right) {
            groups.entry(lanes[0]).or_default().push(start..start + lanes.len());
            start += lanes.len();
        }
        groups
    }

    pub fn get_records(&self) -> &[KeyedRecord] {
        &self.records
    }

    pub fn clear(&mut self) {
        self.records.clear();
        self.record_lanes.clear();
        self.table.clear();
        self.indexed_through.clear();
        self.first_batch_time = None;
    }
}
