//! The counters and sizes of the ID index.

use std::sync::atomic::Ordering::Relaxed;

use super::state::SharedIndex;

/// The counters, since it was opened, and the sizes of an [`IdIndex`](super::IdIndex).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IdIndexStatistics {
    pub durable_record_count: u64,
    /// The records that a disk filter covers.
    pub covered_record_count: u64,
    /// The records that need no filter, because new IDs have other hours.
    pub retired_record_count: u64,
    pub run_count: u64,
    /// The memory that the filters use.
    pub filter_bytes: u64,
    /// The part of `filter_bytes` that caches disk filters.
    pub cached_filter_bytes: u64,
    pub filter_bytes_max: u64,
    /// The searches of a run's file or of a disk filter, nearly all of which read one page.
    pub read_count: u64,
    /// The keys that lookups have found.
    pub found_record_count: u64,
    /// The inserts that waited for the disk.
    pub stall_count: u64,
}

impl IdIndexStatistics {
    pub(super) fn collect(shared: &SharedIndex) -> IdIndexStatistics {
        let state = shared.lock_state();
        let mut statistics = IdIndexStatistics {
            filter_bytes: state.catalog.count_filter_bytes() + state.filter_cache.memory_bytes,
            cached_filter_bytes: state.filter_cache.memory_bytes,
            filter_bytes_max: shared.options.filter_bytes_max,
            read_count: shared.read_count.load(Relaxed),
            found_record_count: shared.found_record_count.load(Relaxed),
            stall_count: state.stall_count,
            ..IdIndexStatistics::default()
        };
        for (_, run) in state.catalog.iterate_runs() {
            let record_count = run.descriptor.record_count;
            statistics.durable_record_count += record_count;
            statistics.covered_record_count += record_count * u64::from(run.is_covered);
            statistics.retired_record_count += record_count * u64::from(run.is_retired);
            statistics.run_count += 1;
        }
        statistics
    }
}
