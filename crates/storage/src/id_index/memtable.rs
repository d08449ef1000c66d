//! The most recent records of all lanes, in memory.
//!
//! A memtable is allocated at its full capacity and reused, so an insert never rehashes. Only a
//! single batch that exceeds the capacity makes it grow.
//!
//! The first write to a huge page took up to 25 ms in a virtual machine, so an insert must not be
//! that write. The small arrays are written when they are allocated. The records are in a mapping
//! of small pages, which also uses no memory until the node has the load to fill it.

use std::collections::BTreeMap;
use std::ops::Range;

use lanecast_protocol::{IdGap, IdKey, IdRecord, LaneId, LogIndex, Position, Timestamp};
use memmap2::MmapMut;

use super::key_table::KeyTable;
use super::record::{KeyedRecord, RECORD_BYTES, decode_record, encode_record};

pub(super) struct Memtable {
    /// Encoded, in insertion order. Writing sequentially saves a cache miss per insert.
    records: MmapMut,
    /// The lane of each record. Its length is the number of records.
    record_lanes: Vec<LaneId>,
    table: KeyTable,
    /// The last batch of each lane in this memtable.
    pub indexed_through: BTreeMap<LaneId, LogIndex>,
    /// The position after each lane's last record or gap in this memtable.
    pub end_positions: BTreeMap<LaneId, Position>,
    pub gaps: Vec<IdGap>,
    /// When the first batch arrived. That batch may have had no records.
    pub first_batch_time: Option<Timestamp>,
}

fn allocate_records(capacity: usize) -> MmapMut {
    let records = MmapMut::map_anon(capacity * RECORD_BYTES).expect("cannot allocate a memtable");
    // This fails only on kernels without huge pages.
    #[cfg(target_os = "linux")]
    let _ = records.advise(memmap2::Advice::NoHugePage);
    records
}

impl Memtable {
    pub fn new(capacity: usize) -> Memtable {
        let mut memtable = Memtable {
            records: allocate_records(capacity),
            record_lanes: vec![LaneId(1); capacity],
            table: KeyTable::new(capacity),
            indexed_through: BTreeMap::new(),
            end_positions: BTreeMap::new(),
            gaps: Vec::new(),
            first_batch_time: None,
        };
        memtable.record_lanes.clear();
        memtable
    }

    pub fn get_record_count(&self) -> usize {
        self.record_lanes.len()
    }

    /// Requires that `batch` fits in the remaining capacity, or that the memtable has no records.
    pub fn insert_batch(&mut self, lane: LaneId, log_index: LogIndex, batch: &[KeyedRecord]) {
        let first_index = self.get_record_count();
        if first_index == 0 && batch.len() * RECORD_BYTES > self.records.len() {
            self.records = allocate_records(batch.len());
            self.table = KeyTable::new(batch.len());
        }
        batch.iter().for_each(|&(key, _)| self.table.prefetch_slot(key));
        let slots = &mut self.records.as_chunks_mut().0[first_index..][..batch.len()];
        slots.iter_mut().zip(batch).for_each(|(slot, &record)| *slot = encode_record(record));
        self.record_lanes.resize(first_index + batch.len(), lane);
        for (index, &(key, _)) in (first_index..).zip(batch) {
            self.table.insert_key(key, index);
        }
        self.indexed_through.insert(lane, log_index);
        if let Some((_, last)) = batch.last() {
            self.end_positions.insert(lane, Position(last.get_position().0.saturating_add(1)));
        }
    }

    pub fn insert_gap(&mut self, gap: IdGap) {
        self.insert_batch(gap.lane, gap.last_index, &[]);
        self.end_positions.insert(gap.lane, gap.end);
        self.gaps.push(gap);
    }

    /// Loads into the CPU cache what `find_record` reads for an absent `key`.
    #[inline]
    pub fn prefetch_key(&self, key: IdKey) {
        self.table.prefetch_slot(key);
    }

    #[inline]
    pub fn find_record(&self, lane: LaneId, key: IdKey) -> Option<IdRecord> {
        self.table.iterate_candidates(key).find_map(|index| {
            let (stored_key, record) = decode_record(&self.records.as_chunks().0[index]);
            (stored_key == key && self.record_lanes[index] == lane).then_some(record)
        })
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

    pub fn iterate_records(
        &self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = KeyedRecord> + Clone {
        self.records.as_chunks().0[indexes].iter().map(decode_record)
    }

    pub fn clear(&mut self) {
        self.record_lanes.clear();
        self.table.clear();
        self.indexed_through.clear();
        self.end_positions.clear();
        self.gaps.clear();
        self.first_batch_time = None;
    }
}
