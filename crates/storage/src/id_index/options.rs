//! The tuning parameters of the ID index. They may change between two opens of one directory.

use std::time::Duration;

use lanecast_protocol::IdChunk;

/// Merge outputs below this fraction of a memtable, times the fan-in, all have level 1. More levels
/// for small runs would only add filter probes.
const SMALL_RUN_DIVISOR: usize = 32;

/// The tuning parameters of an [`IdIndex`](super::IdIndex).
#[derive(Clone, Copy, Debug)]
pub struct IdIndexOptions {
    /// The capacity of each of the three memtables. A record takes about 43 bytes there.
    pub memtable_record_count: usize,
    /// A memtable is flushed at the latest this long after its first batch.
    pub memtable_age_max: Duration,
    /// The memory limit of the filters, which take 3 bytes per record while they fit.
    /// Beyond that, a growing share of the lookups reads one page of a filter on disk.
    pub filter_bytes_max: u64,
    /// The number of runs of one level that starts a merge, at least 2. A larger value means fewer
    /// bytes written and more filters probed per lookup.
    pub merge_fan_in: usize,
    /// The lower limit of the paced speed of a flush or merge, at least 1.
    pub write_records_per_second_min: u32,
    /// The most records in an exported chunk, from 1 to [`IdChunk::RECORD_COUNT_MAX`].
    pub chunk_record_count_max: usize,
    /// If false, the index uses no thread and no clock, so it is deterministic: the caller calls
    /// `set_time` and `run_background_step`, and a call that waits for a flush runs it itself.
    pub use_background_thread: bool,
}

impl IdIndexOptions {
    /// Returns the level of a merged run of `record_count` records, at least 1.
    pub(super) fn compute_level(&self, record_count: u64) -> u32 {
        let small_count = self.memtable_record_count.div_ceil(SMALL_RUN_DIVISOR) as u64;
        1 + record_count.div_ceil(small_count).ilog(self.merge_fan_in as u64)
    }

    pub(super) fn assert_valid(&self) {
        assert!(self.merge_fan_in >= 2, "merge_fan_in is below 2: {self:?}");
        assert!(self.memtable_record_count > 0, "memtable_record_count is 0: {self:?}");
        assert!(!self.memtable_age_max.is_zero(), "memtable_age_max is 0: {self:?}");
        assert!(self.write_records_per_second_min > 0, "write_records_per_second_min is 0");
        let is_chunk_valid = (1..=IdChunk::RECORD_COUNT_MAX).contains(&self.chunk_record_count_max);
        assert!(is_chunk_valid, "chunk_record_count_max is out of range: {self:?}");
    }
}

impl Default for IdIndexOptions {
    fn default() -> IdIndexOptions {
        IdIndexOptions {
            // Fills a hash table of 2^21 slots to 44%.
            memtable_record_count: 7 << 17,
            memtable_age_max: Duration::from_secs(10),
            filter_bytes_max: 1 << 30,
            merge_fan_in: 16,
            write_records_per_second_min: 100_000,
            chunk_record_count_max: IdChunk::RECORD_COUNT_MAX,
            use_background_thread: true,
        }
    }
}
