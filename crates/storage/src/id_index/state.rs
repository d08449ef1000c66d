//! What the owner thread and the worker thread share.
//!
//! Every inserted record is in `active`, in an unflushed element of `frozen`, or in `catalog`. No
//! thread holds the lock for I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lanecast_protocol::{IdGap, IdHour, LaneId, LogIndex, Position, Timestamp};

use super::catalog::Catalog;
use super::directory::Directory;
use super::error::{IdIndexError, Result};
use super::filter_cache::FilterCache;
use super::memtable::Memtable;
use super::options::IdIndexOptions;
use super::salvage::DamagedIndex;
use super::staging::Staging;
use super::worker::Worker;

/// One memtable can be flushed while the next absorbs a slow disk. Flushed memtables answer
/// lookups until they are reused, so a prompt retry never reads the disk.
const FROZEN_COUNT: usize = 2;
const POISONED_MESSAGE: &str = "a thread panicked while it held the ID index lock";

pub(super) enum Clock {
    System { start_time: Instant },
    Manual(Timestamp),
}

impl Clock {
    pub fn read_time(&self) -> Timestamp {
        match *self {
            Clock::System { start_time } => Timestamp(0) + start_time.elapsed(),
            Clock::Manual(now) => now,
        }
    }
}

pub(super) struct State {
    pub clock: Clock,
    pub active: Memtable,
    /// Oldest first. The last `unflushed_count` are not in `catalog` yet.
    pub frozen: VecDeque<Arc<Memtable>>,
    pub unflushed_count: usize,
    /// The memtables flushed since the index was opened.
    pub flush_count: u64,
    /// The durable runs.
    pub catalog: Arc<Catalog>,
    pub filter_cache: FilterCache,
    /// What the next manifest states as the check value of the key.
    pub key_check: Option<u64>,
    /// The predecessors of this index that it has not replaced yet, oldest first.
    pub damaged_indexes: Vec<Arc<DamagedIndex>>,
    /// Whether the owner has inserted every lane's log and gaps since the index was opened.
    pub is_replayed: bool,
    /// The fully received gaps that wait for the worker.
    pub received_gaps: VecDeque<Staging>,
    /// The first unexpired hour of each lane, until the worker takes it.
    pub new_first_hours: BTreeMap<LaneId, IdHour>,
    /// The same, for comparisons with a peer.
    pub first_hours: BTreeMap<LaneId, IdHour>,
    /// The insert rate over the lifetime of the last frozen memtable.
    pub insert_records_per_second: f64,
    /// The inserts that had to wait for a flush.
    pub stall_count: u64,
    /// The first I/O error or corruption. It fails every later call.
    pub failure: Option<IdIndexError>,
    pub is_stopping: bool,
}

impl State {
    pub fn check_failure(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        let in_memory = self.iterate_unflushed().find_map(|table| table.indexed_through.get(&lane));
        in_memory.copied().unwrap_or_else(|| self.catalog.get_indexed_through(lane))
    }

    pub fn get_end_position(&self, lane: LaneId) -> Position {
        let in_memory = self.iterate_unflushed().find_map(|table| table.end_positions.get(&lane));
        in_memory.copied().unwrap_or_else(|| self.catalog.get_end_position(lane))
    }

    /// Returns the gaps of `lane`, durable or not, oldest first.
    pub fn list_gaps(&self, lane: LaneId) -> Vec<IdGap> {
        let in_memory = self.iterate_unflushed().flat_map(|table| &table.gaps);
        let gaps = self.catalog.get_gaps(lane).iter().chain(in_memory);
        let mut gaps: Vec<IdGap> = gaps.copied().filter(|gap| gap.lane == lane).collect();
        gaps.sort_by_key(|gap| gap.last_index);
        gaps
    }

    /// Records `gap.to_comparison()` unless it is recorded, and returns whether it is new.
    pub fn record_comparison(&mut self, gap: IdGap) -> bool {
        let is_new = !self.list_gaps(gap.lane).contains(&gap.to_comparison());
        if is_new {
            self.get_active_mut().gaps.push(gap.to_comparison());
        }
        is_new
    }

    /// Returns the memtables whose records are not in `catalog`, newest first.
    pub fn iterate_unflushed(&self) -> impl Iterator<Item = &Memtable> {
        let frozen = self.frozen.iter().rev().take(self.unflushed_count);
        std::iter::once(&self.active).chain(frozen.map(Arc::as_ref))
    }

    /// Returns the memtables that only cache records of `catalog`.
    pub fn iterate_flushed(&self) -> impl Iterator<Item = &Memtable> {
        self.frozen.iter().rev().skip(self.unflushed_count).map(Arc::as_ref)
    }

    pub fn get_oldest_unflushed(&self) -> Option<&Arc<Memtable>> {
        self.frozen.get(FROZEN_COUNT - self.unflushed_count)
    }

    /// Returns the memtable for the next batch or gap, whose age counts from the first such call.
    pub fn get_active_mut(&mut self) -> &mut Memtable {
        self.active.first_batch_time.get_or_insert_with(|| self.clock.read_time());
        &mut self.active
    }

    pub fn can_freeze(&self) -> bool {
        self.unflushed_count < FROZEN_COUNT
    }

    /// Queues `active` for a flush, if it has a batch, and reuses the oldest memtable in its place.
    pub fn freeze_active(&mut self) {
        assert!(self.can_freeze(), "unflushed_count is {}", self.unflushed_count);
        let Some(first_batch_time) = self.active.first_batch_time else { return };
        let age = self.clock.read_time().duration_since(first_batch_time);
        self.insert_records_per_second = self.active.get_record_count() as f64 / age.as_secs_f64();
        let oldest = Arc::get_mut(&mut self.frozen[0]).expect("a flushed memtable is not shared");
        oldest.clear();
        std::mem::swap(oldest, &mut self.active);
        self.frozen.rotate_left(1);
        self.unflushed_count += 1;
    }
}

pub(super) struct SharedIndex {
    pub directory: Directory,
    pub options: IdIndexOptions,
    pub read_count: AtomicU64,
    pub found_record_count: AtomicU64,
    /// The worker, if it has no thread of its own.
    inline_worker: Mutex<Option<Worker>>,
    state: Mutex<State>,
    /// Signals a change of `unflushed_count`, `failure` or `is_stopping`.
    changed: Condvar,
}

impl SharedIndex {
    pub fn new(
        directory: Directory,
        catalog: Arc<Catalog>,
        options: IdIndexOptions,
    ) -> SharedIndex {
        let memtable_capacity = options.memtable_record_count;
        let state = State {
            clock: match options.use_background_thread {
                true => Clock::System { start_time: Instant::now() },
                false => Clock::Manual(Timestamp(0)),
            },
            active: Memtable::new(memtable_capacity),
            frozen: (0..FROZEN_COUNT).map(|_| Arc::new(Memtable::new(memtable_capacity))).collect(),
            unflushed_count: 0,
            flush_count: 0,
            key_check: catalog.key_check,
            catalog,
            filter_cache: FilterCache::new(&options),
            damaged_indexes: Vec::new(),
            is_replayed: false,
            received_gaps: VecDeque::new(),
            new_first_hours: BTreeMap::new(),
            first_hours: BTreeMap::new(),
            insert_records_per_second: 0.0,
            stall_count: 0,
            failure: None,
            is_stopping: false,
        };
        let (state, inline_worker) = (Mutex::new(state), Mutex::default());
        SharedIndex {
            directory,
            options,
            read_count: AtomicU64::new(0),
            found_record_count: AtomicU64::new(0),
            inline_worker,
            state,
            changed: Condvar::new(),
        }
    }

    pub fn lock_inline_worker(&self) -> MutexGuard<'_, Option<Worker>> {
        self.inline_worker.lock().expect(POISONED_MESSAGE)
    }

    /// Runs the worker's next step, due or not. Requires that the worker has no thread.
    pub fn run_inline_step(&self) -> Result<()> {
        self.lock_state().check_failure()?;
        let mut worker = self.lock_inline_worker();
        let result = worker.as_mut().expect("use_background_thread is false").run_next_step();
        result.inspect_err(|error| self.record_failure(error))
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED_MESSAGE)
    }

    pub fn notify_change(&self) {
        self.changed.notify_all();
    }

    pub fn wait_for_change(&self, state: MutexGuard<'_, State>, timeout: Duration) {
        drop(self.changed.wait_timeout(state, timeout).expect(POISONED_MESSAGE));
    }

    /// Waits until `condition` holds or the index has failed.
    pub fn wait_until<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        condition: impl Fn(&State) -> bool,
    ) -> Result<MutexGuard<'a, State>> {
        let must_wait = |state: &mut State| state.failure.is_none() && !condition(state);
        while !self.options.use_background_thread && must_wait(&mut state) {
            drop(state);
            self.run_inline_step()?;
            state = self.lock_state();
        }
        let state = self.changed.wait_while(state, must_wait).expect(POISONED_MESSAGE);
        state.check_failure().map(|()| state)
    }

    /// Blocks until every batch and gap that was inserted before the call is durable.
    pub fn flush_memtables(&self) -> Result<()> {
        let mut state = self.wait_until(self.lock_state(), State::can_freeze)?;
        state.freeze_active();
        self.notify_change();
        let flush_count = state.flush_count + state.unflushed_count as u64;
        self.wait_until(state, |state| state.flush_count >= flush_count).map(drop)
    }

    /// Fails every later call and, if `error` is corruption, the next open.
    pub fn record_failure(&self, error: &IdIndexError) {
        tracing::error!(%error, "ID index failed");
        if let IdIndexError::Corrupt { .. } = error
            && let Err(error) = self.directory.mark_corrupt(&error.to_string())
        {
            tracing::error!(%error, "cannot mark the ID index as corrupt");
        }
        self.lock_state().failure.get_or_insert_with(|| error.clone());
        self.notify_change();
    }
}
