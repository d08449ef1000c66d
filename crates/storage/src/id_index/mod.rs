//! The ID index: an on-disk map from (lane, ID key) to a transaction's position and payload hash.
//!
//! It is a log-structured merge tree for uniformly random keys that are never updated.
//! The owner thread inserts into a memtable. A worker thread writes full memtables as immutable
//! sorted runs and merges them by level. A run has a filter in memory while new IDs could be in it
//! and the limit allows, so a lookup of an absent key rarely reads the disk. Beyond the limit, one
//! filter on disk covers a lane's older runs, and as much of it as fits is in memory. `docs/storage.md` has the formats.
//!
//! Invariants:
//! - A batch is visible when `insert_batch` returns, and becomes durable as a whole.
//! - After a crash, a lane holds exactly its batches through `get_indexed_through`. The index has no
//!   log of its own: the caller inserts the later batches again from the lane's log.
//! - The exception is a gap: batches that the lane's log no longer holds. It is recorded in order with
//!   the inserts, and closes in the same manifest write that adds the records copied from a peer.
//! - A record is dropped only if `expire_records` has covered its hour.
//! - The files of a damaged index are deleted only when their batches are durable in its successor.
//! - No answer depends on bytes that failed a checksum.
//! - `insert_batch` does no I/O, and waits only if the disk is two memtables behind.

mod bulk_load;
mod cache_loader;
mod catalog;
mod chunk;
mod directory;
mod disk_filter;
mod error;
mod filter;
mod filter_budget;
mod filter_cache;
mod hours;
mod job;
mod key_table;
mod lookup;
mod manifest;
mod memtable;
mod options;
mod page;
mod purge;
mod record;
mod run;
mod salvage;
mod scan;
mod scrubber;
mod sort;
mod staging;
mod state;
mod statistics;
#[cfg(test)]
mod tests;
mod transfer;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use lanecast_protocol::{
    ClusterId, IdGap, IdKey, IdLookup, IdRecord, IdTime, LaneId, LogIndex, Position, Timestamp,
};

pub use self::bulk_load::IdIndexLoader;
use self::catalog::Catalog;
use self::directory::Directory;
pub use self::error::IdIndexError;
use self::error::{Result, WithPath};
use self::lookup::Searcher;
pub use self::options::IdIndexOptions;
pub use self::scan::IdScan;
use self::state::{Clock, SharedIndex, State};
pub use self::statistics::IdIndexStatistics;
pub use self::transfer::IdTransfer;
use self::worker::Worker;
use crate::disk::{Disk, SystemDisk};

/// The ID index of one node. Dropping it discards the batches that are not durable, as a crash does.
pub struct IdIndex {
    shared: Arc<SharedIndex>,
    worker: Option<JoinHandle<()>>,
    searcher: Searcher,
    has_outdated_manifest: bool,
}

impl IdIndex {
    /// Opens the index in `directory`, or creates an empty one. The caller ensures that no other
    /// `IdIndex` uses `directory`.
    pub fn open(
        directory: &Path,
        cluster_id: ClusterId,
        options: IdIndexOptions,
    ) -> Result<IdIndex> {
        IdIndex::open_on_disk(directory, cluster_id, options, Arc::new(SystemDisk))
    }

    /// Does what [`IdIndex::open`] does, on `disk`.
    pub fn open_on_disk(
        path: &Path,
        cluster_id: ClusterId,
        options: IdIndexOptions,
        disk: Arc<dyn Disk>,
    ) -> Result<IdIndex> {
        options.assert_valid();
        let (directory, manifest) = Directory::open(path, cluster_id, disk)?;
        let next_file_number = (manifest.list_file_numbers().last())
            .map_or(directory.first_file_number, |number| number + 1);
        let damaged_indexes = salvage::load_damaged_indexes(&directory)?;
        let has_outdated_manifest = manifest.is_outdated;
        let mut catalog = Catalog::open(&directory, manifest)?;
        catalog.update_filters(options.filter_bytes_max, |_| true)?;
        let shared = Arc::new(SharedIndex::new(directory, Arc::new(catalog), options));
        shared.lock_state().damaged_indexes = damaged_indexes;
        let (worker, mut thread) = (Worker::new(shared.clone(), next_file_number)?, None);
        if options.use_background_thread {
            let builder = thread::Builder::new().name("id-index".to_owned());
            thread = Some(builder.spawn(move || worker.run_until_stopped()).with_path(path)?);
        } else {
            *shared.lock_inline_worker() = Some(worker);
        }
        Ok(IdIndex { shared, worker: thread, searcher: Searcher::default(), has_outdated_manifest })
    }

    /// Returns whether the manifest had version 1 or 2 when the index was opened.
    pub fn has_outdated_manifest(&self) -> bool {
        self.has_outdated_manifest
    }

    /// Turns the index in `directory`, which must not be open, into a damaged index. The next open finds
    /// an empty one, which fills its gaps and those of peers from the intact pages of the former.
    pub fn set_aside(directory: &Path, cluster_id: ClusterId, disk: Arc<dyn Disk>) -> Result<()> {
        Directory::set_aside_manifest(directory, cluster_id, disk)
    }

    /// States that every lane's log and gaps are inserted, so that damaged indexes can be deleted.
    pub fn finish_replay(&mut self) -> Result<()> {
        let mut state = self.shared.lock_state();
        state.is_replayed = true;
        let has_damaged_index = !state.damaged_indexes.is_empty();
        drop(state);
        if has_damaged_index { self.flush_manifest() } else { Ok(()) }
    }

    /// Sets the clock of an index without a background thread, which starts at 0.
    pub fn set_time(&mut self, now: Timestamp) {
        assert!(self.worker.is_none(), "use_background_thread is true");
        self.shared.lock_state().clock = Clock::Manual(now);
    }

    /// Returns the time for the next `run_background_step`, if that has work. It may have passed.
    pub fn get_background_due_time(&self) -> Option<Timestamp> {
        self.shared.lock_inline_worker().as_ref()?.get_due_time(&self.shared.lock_state())
    }

    /// Does a bounded part of a flush, merge, purge, import, spill or filter load. Requires that there is no background thread.
    pub fn run_background_step(&mut self) -> Result<()> {
        self.shared.run_inline_step()
    }

    /// Returns the check value of the key under which the caller hashes the IDs, if one was set.
    pub fn get_key_check(&self) -> Option<u64> {
        self.shared.lock_state().key_check
    }

    /// `key_check` becomes durable with the next flush.
    pub fn set_key_check(&mut self, key_check: u64) {
        self.shared.lock_state().key_check = Some(key_check);
    }

    /// Does what [`IdIndex::flush_batches`] does, and writes the manifest even without a new batch.
    pub fn flush_manifest(&mut self) -> Result<()> {
        self.shared.lock_state().get_active_mut();
        self.shared.flush_memtables()
    }

    /// Returns the log index through which all batches of `lane` are present or in a gap, or 0.
    pub fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        self.shared.lock_state().get_indexed_through(lane)
    }

    /// Returns the log index through which all batches of `lane` survive a crash, or 0.
    pub fn get_durable_through(&self, lane: LaneId) -> LogIndex {
        self.shared.lock_state().catalog.get_indexed_through(lane)
    }

    /// Inserts the records of the entry at `log_index`, which must be above
    /// `get_indexed_through(lane)`. `records` may be empty; they are in order of position, and their
    /// keys must be new to `lane`.
    pub fn insert_batch(
        &mut self,
        lane: LaneId,
        log_index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<()> {
        let mut state = self.shared.lock_state();
        state.check_failure()?;
        let indexed_through = state.get_indexed_through(lane);
        if log_index <= indexed_through {
            return Err(IdIndexError::BatchOutOfOrder { lane, log_index, indexed_through });
        }
        if state.active.get_record_count() + records.len()
            > self.shared.options.memtable_record_count
        {
            state.stall_count += u64::from(!state.can_freeze());
            state = self.shared.wait_until(state, State::can_freeze)?;
            state.freeze_active();
            self.shared.notify_change();
        }
        state.get_active_mut().insert_batch(lane, log_index, records);
        Ok(())
    }

    /// Appends one answer per element of `keys` to `answers`, or none if it fails.
    pub fn look_up(
        &mut self,
        keys: &[IdLookup],
        answers: &mut Vec<Option<IdRecord>>,
    ) -> Result<()> {
        let first_index = answers.len();
        answers.resize(first_index + keys.len(), None);
        let result = self.searcher.find_records(&self.shared, keys, &mut answers[first_index..]);
        result.inspect_err(|_| answers.truncate(first_index))
    }

    /// Starts to drop the records of `lane` whose expiry hour ends at or before `horizon`.
    /// A lookup may still find them. The horizon is not stored: repeat the call after each open.
    pub fn expire_records(&mut self, lane: LaneId, horizon: IdTime) {
        let mut state = self.shared.lock_state();
        state.new_first_hours.insert(lane, horizon.to_hour());
        state.first_hours.insert(lane, horizon.to_hour());
        drop(state);
        self.shared.notify_change();
    }

    /// Blocks until every inserted batch is durable.
    pub fn flush_batches(&mut self) -> Result<()> {
        self.shared.flush_memtables()
    }

    /// Records the batches of `lane` through `last_index` that are not present as a gap, so that later
    /// ones can be inserted. `end` separates their positions from those of later batches.
    pub fn record_gap(&mut self, lane: LaneId, last_index: LogIndex, end: Position) {
        let mut state = self.shared.lock_state();
        let (after_index, start) = (state.get_indexed_through(lane), state.get_end_position(lane));
        if last_index > after_index {
            state.get_active_mut().insert_gap(IdGap { lane, after_index, last_index, start, end });
        }
    }

    /// Records [`IdGap::for_comparison`], unless `lane` is not durable through `last_index`.
    pub fn record_comparison(&mut self, lane: LaneId, last_index: LogIndex, end: Position) {
        let mut state = self.shared.lock_state();
        if state.catalog.get_indexed_through(lane) >= last_index {
            state.record_comparison(IdGap::for_comparison(lane, last_index, end));
        }
    }

    /// Returns whether [`IdIndex::mark_comparisons`] has been called on this directory.
    pub fn has_marked_comparisons(&self) -> Result<bool> {
        self.shared.directory.has_comparison_marker()
    }

    /// Durably records that the index needs no comparisons besides the recorded ones.
    pub fn mark_comparisons(&mut self) -> Result<()> {
        self.shared.flush_memtables()?;
        self.shared.directory.write_comparison_marker()
    }

    /// Returns the first failure of the background work, which fails every lookup and insert too.
    pub fn check_failure(&self) -> Result<()> {
        self.shared.lock_state().check_failure()
    }

    /// Returns the gaps of `lane`, oldest first. A lookup does not find their IDs.
    pub fn list_gaps(&self, lane: LaneId) -> Vec<IdGap> {
        self.shared.lock_state().list_gaps(lane)
    }

    /// Returns the handle that exports records and fills gaps, from any one thread.
    pub fn open_transfer(&self) -> IdTransfer {
        IdTransfer::new(self.shared.clone())
    }

    /// Returns the log index through which `lane` is durable, and exactly the records of those
    /// batches. The scan can move to another thread.
    pub fn scan_lane(&self, lane: LaneId) -> Result<(LogIndex, IdScan)> {
        let catalog = self.shared.lock_state().catalog.clone();
        Ok((catalog.get_indexed_through(lane), IdScan::new(catalog.get_runs(lane))?))
    }

    pub fn get_statistics(&self) -> IdIndexStatistics {
        IdIndexStatistics::collect(&self.shared)
    }

    /// Returns a function that does what `get_statistics` does, for other threads.
    pub fn share_statistics(&self) -> impl Fn() -> IdIndexStatistics + Send + Sync + use<> {
        let shared = self.shared.clone();
        move || IdIndexStatistics::collect(&shared)
    }
}

impl Drop for IdIndex {
    fn drop(&mut self) {
        self.shared.lock_state().is_stopping = true;
        self.shared.notify_change();
        // The worker holds a reference to `shared`.
        if !thread::panicking() {
            self.shared.lock_inline_worker().take();
        }
        if let Some(worker) = self.worker.take() {
            // The panic hook has already reported a panic of the worker.
            let _ = worker.join();
        }
    }
}
