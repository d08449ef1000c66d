//! The background work: schedules, paces and commits flushes and merges.
//!
//! One flush and one merge per level can be in progress. Their steps are interleaved, so a large
//! merge does not delay a flush, and a saturated disk is shared equally among them. Each level
//! receives records at the insert rate, so a job that runs at a multiple of that rate keeps up, and
//! the disk sees a steady stream in place of bursts.
//!
//! A purge counts as the merge of its input's level, so no two jobs replace the same run.
//!
//! A spill is committed only once its output is cached, so lookups never see a lane without its cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{IdHour, LaneId, Timestamp};

use super::cache_loader::CacheLoader;
use super::catalog::{Catalog, LaneRuns};
use super::disk_filter::SpillJob;
use super::error::Result;
use super::job::{FlushJob, Job, MergeJob};
use super::memtable::Memtable;
use super::options::IdIndexOptions;
use super::page::PageFile;
use super::purge::PurgeJob;
use super::run::Run;
use super::salvage::remove_replaced_files;
use super::scrubber::Scrubber;
use super::staging::{ImportJob, Staging};
use super::state::{SharedIndex, State};

/// The speed of each job as a multiple of the insert rate.
const PACING_FACTOR: f64 = 2.0;
/// A spill's speed as a multiple of the other jobs'. For each new record it copies 1.5 blocks of the disk
/// filter, and its rebuilds read 3 records.
const SPILL_PACING_FACTOR: f64 = 4.0;
const SPILL_RECORDS_PER_SECOND_MIN: u32 = 1_000_000;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum JobKind {
    Flush,
    Merge { input_level: u32 },
    Import,
    Spill,
}

struct ScheduledJob {
    job: Box<dyn Job>,
    file_number: u64,
    next_step_time: Timestamp,
}

pub(super) struct Worker {
    shared: Arc<SharedIndex>,
    options: IdIndexOptions,
    /// The same as the shared catalog, which only this thread replaces.
    catalog: Arc<Catalog>,
    jobs: BTreeMap<JobKind, ScheduledJob>,
    /// The spill whose output is written, and is being loaded into the cache.
    finished_spill: Option<(LaneId, ScheduledJob)>,
    cache_loader: CacheLoader,
    next_file_number: u64,
    /// Whether `catalog` or `first_hours` has changed since the last search for due jobs.
    is_search_due: bool,
    /// The first unexpired hour of each lane that has an expiry horizon.
    first_hours: BTreeMap<LaneId, IdHour>,
}

impl Worker {
    pub fn new(shared: Arc<SharedIndex>, next_file_number: u64) -> Result<Worker> {
        let options = shared.options;
        let catalog = shared.lock_state().catalog.clone();
        let mut worker = Worker {
            shared,
            options,
            catalog,
            jobs: BTreeMap::new(),
            finished_spill: None,
            cache_loader: CacheLoader::default(),
            next_file_number,
            is_search_due: true,
            first_hours: BTreeMap::new(),
        };
        worker.plan_filter_cache(&worker.catalog.clone())?;
        Ok(worker)
    }

    /// Runs until the index is dropped or fails. The next open deletes unfinished files.
    pub fn run_until_stopped(mut self) {
        let shared = self.shared.clone();
        let mut scrubber = Scrubber::new(shared.lock_state().clock.read_time());
        loop {
            let state = shared.lock_state();
            if state.is_stopping || state.failure.is_some() {
                return;
            }
            let now = state.clock.read_time();
            // The first batch of a memtable does not wake this thread.
            let timeout = (self.get_due_time(&state))
                .map_or(self.options.memtable_age_max, |time| time.duration_since(now))
                .min(scrubber.due_time.duration_since(now));
            if !timeout.is_zero() {
                shared.wait_for_change(state, timeout);
                continue;
            }
            drop(state);
            let result = match scrubber.due_time <= now {
                true => scrubber.verify_next_pages(&self.catalog, now),
                false => self.run_next_step(),
            };
            if let Err(error) = result {
                shared.record_failure(&error);
            }
        }
    }

    /// Returns the time for the next `run_next_step`, if there is work.
    pub fn get_due_time(&self, state: &State) -> Option<Timestamp> {
        let is_idle = |kind| !self.jobs.contains_key(&kind);
        if self.is_search_due
            || state.filter_cache.has_new_active_lane
            || self.is_spill_cached()
            || !state.new_first_hours.is_empty()
            || is_idle(JobKind::Flush) && state.unflushed_count > 0
            || is_idle(JobKind::Import) && !state.received_gaps.is_empty()
        {
            return Some(Timestamp(0));
        }
        let step_times = self.jobs.values().map(|job| job.next_step_time);
        step_times.chain(self.cache_loader.get_due_time()).chain(self.get_freeze_time(state)).min()
    }

    fn is_spill_cached(&self) -> bool {
        self.finished_spill
            .as_ref()
            .is_some_and(|(lane, _)| self.cache_loader.is_lane_loaded(*lane))
    }

    fn get_freeze_time(&self, state: &State) -> Option<Timestamp> {
        let first_batch_time = state.active.first_batch_time.filter(|_| state.unflushed_count == 0);
        first_batch_time.map(|time| time + self.options.memtable_age_max)
    }

    /// Starts the jobs of one kind that are due or, if there are none, advances the earliest job.
    pub fn run_next_step(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        let mut state = shared.lock_state();
        let now = state.clock.read_time();
        if self.get_freeze_time(&state).is_some_and(|time| time <= now) {
            state.freeze_active();
        }
        if std::mem::take(&mut self.is_search_due) || !state.new_first_hours.is_empty() {
            self.first_hours.append(&mut state.new_first_hours);
            drop(state);
            return self.start_due_jobs();
        }
        if state.filter_cache.has_new_active_lane {
            drop(state);
            return self.plan_filter_cache(&self.catalog.clone());
        }
        if !self.jobs.contains_key(&JobKind::Flush)
            && let Some(memtable) = state.get_oldest_unflushed().cloned()
        {
            drop(state);
            return self.start_flush(memtable);
        }
        if !self.jobs.contains_key(&JobKind::Import)
            && let Some(staging) = state.received_gaps.pop_front()
        {
            drop(state);
            return self.start_import(staging);
        }
        let records_per_second = (PACING_FACTOR * state.insert_records_per_second)
            .max(self.options.write_records_per_second_min.into());
        drop(state);
        if self.is_spill_cached()
            && let Some((_, scheduled)) = self.finished_spill.take()
        {
            return self.commit_job(JobKind::Spill, scheduled);
        }
        let load_time = self.cache_loader.get_due_time();
        match self.jobs.iter().map(|(&kind, job)| (job.next_step_time, kind)).min() {
            Some((time, kind)) if load_time.is_none_or(|load_time| time <= load_time) => {
                self.advance_job(kind, now, records_per_second)
            }
            _ => self.cache_loader.run_step(&shared, now),
        }
    }

    /// Leaves the cache the memory that the filters of `catalog` do not take.
    fn plan_filter_cache(&mut self, catalog: &Catalog) -> Result<()> {
        let lanes = catalog.lanes.iter().zip(0..=u16::MAX);
        let filters = lanes.filter_map(|(lane, id)| Some((LaneId(id), lane.disk_filter.clone()?)));
        let mut filters = BTreeMap::from_iter(filters);
        filters
            .extend(self.finished_spill.as_ref().and_then(|spill| spill.1.job.get_disk_filter()));
        let available_bytes = self.options.filter_bytes_max - catalog.count_filter_bytes();
        self.cache_loader.plan_changes(&self.shared, filters, available_bytes)
    }

    fn start_flush(&mut self, memtable: Arc<Memtable>) -> Result<()> {
        self.start_job(JobKind::Flush, |file| Ok(Box::new(FlushJob::new(memtable, file))))
    }

    fn start_import(&mut self, staging: Staging) -> Result<()> {
        let compute_level = self.build_level_function();
        self.start_job(JobKind::Import, |file| {
            Ok(Box::new(ImportJob::new(staging, file, compute_level)))
        })
    }

    /// Returns the map from the record count of a run, at least 1, to its level.
    fn build_level_function(&self) -> impl Fn(u64) -> u32 + Copy + use<> {
        let options = self.options;
        move |count| options.compute_level(count)
    }

    fn start_due_jobs(&mut self) -> Result<()> {
        let (fan_in, compute_level) = (self.options.merge_fan_in, self.build_level_function());
        while let Some((input_level, lane)) = self.catalog.find_due_merge(fan_in, |input_level| {
            !self.jobs.contains_key(&JobKind::Merge { input_level })
        }) {
            let mut runs = self.catalog.get_runs(lane).to_vec();
            runs.retain(|run| run.descriptor.level == input_level);
            self.start_job(JobKind::Merge { input_level }, |file| {
                Ok(Box::new(MergeJob::new(lane, &runs, file, compute_level)?))
            })?;
        }
        self.start_due_purges()?;
        self.start_due_spill()
    }

    fn start_due_spill(&mut self) -> Result<()> {
        let IdIndexOptions { filter_bytes_max, merge_fan_in, .. } = self.options;
        if !self.jobs.contains_key(&JobKind::Spill)
            && self.finished_spill.is_none()
            && let Some(lane) = self.catalog.find_due_spill(filter_bytes_max, merge_fan_in)
        {
            let runs = self.catalog.lanes[lane.to_index()].clone();
            self.start_job(JobKind::Spill, |file| Ok(Box::new(SpillJob::new(lane, &runs, file)?)))?;
        }
        Ok(())
    }

    fn start_due_purges(&mut self) -> Result<()> {
        while let Some((lane, run, first_hour)) = self.find_due_purge() {
            let compute_level = self.build_level_function();
            self.start_job(JobKind::Merge { input_level: run.descriptor.level }, |file| {
                Ok(Box::new(PurgeJob::new(lane, run, first_hour, file, compute_level)?))
            })?;
        }
        Ok(())
    }

    /// Returns the run that has been due the longest among the levels without a job.
    fn find_due_purge(&self) -> Option<(LaneId, Run, IdHour)> {
        let due_runs = self.catalog.iterate_runs().filter_map(|(lane, run)| {
            let first_hour = *self.first_hours.get(&lane)?;
            let kind = JobKind::Merge { input_level: run.descriptor.level };
            (run.descriptor.purge_hour? < first_hour && !self.jobs.contains_key(&kind))
                .then_some((lane, run, first_hour))
        });
        let (lane, run, first_hour) = due_runs.min_by_key(|due| due.1.descriptor.purge_hour)?;
        Some((lane, run.clone(), first_hour))
    }

    fn start_job(
        &mut self,
        kind: JobKind,
        create_job: impl FnOnce(Arc<PageFile>) -> Result<Box<dyn Job>>,
    ) -> Result<()> {
        let file_number = self.next_file_number;
        self.next_file_number += 1;
        let job = create_job(self.shared.directory.create_run_file(file_number)?)?;
        self.jobs.insert(kind, ScheduledJob { job, file_number, next_step_time: Timestamp(0) });
        Ok(())
    }

    fn advance_job(
        &mut self,
        kind: JobKind,
        now: Timestamp,
        records_per_second: f64,
    ) -> Result<()> {
        let mut scheduled = self.jobs.remove(&kind).expect("kind is a key of jobs");
        let record_count = scheduled.job.run_step()?;
        if record_count == 0 {
            let Some((lane, _)) = scheduled.job.get_disk_filter() else {
                return self.commit_job(kind, scheduled);
            };
            self.finished_spill = Some((lane, scheduled));
            return self.plan_filter_cache(&self.catalog.clone());
        }
        let records_per_second = match kind {
            // Until it ends, its lane admits nothing on this node.
            JobKind::Import => f64::INFINITY,
            JobKind::Spill if self.catalog.lanes.iter().any(LaneRuns::is_spill_urgent) => {
                f64::INFINITY
            }
            JobKind::Spill => {
                (SPILL_PACING_FACTOR * records_per_second).max(SPILL_RECORDS_PER_SECOND_MIN.into())
            }
            JobKind::Flush | JobKind::Merge { .. } => records_per_second,
        };
        let interval = Duration::from_secs_f64(record_count as f64 / records_per_second);
        scheduled.next_step_time = now + interval;
        self.jobs.insert(kind, scheduled);
        Ok(())
    }

    /// Makes the job's output durable, then visible, then deletes the files that it replaces.
    fn commit_job(&mut self, kind: JobKind, scheduled: ScheduledJob) -> Result<()> {
        let ScheduledJob { job, file_number, .. } = scheduled;
        self.is_search_due = true;
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.key_check = self.shared.lock_state().key_check;
        job.finish_output(&mut catalog)?;
        catalog.update_filters(self.options.filter_bytes_max, |run| {
            run.descriptor.file_number == file_number
        })?;
        let manifest = catalog.build_manifest();
        self.shared.directory.write_manifest(&manifest)?;
        self.plan_filter_cache(&catalog)?;

        // The old catalog outlives the lock: freeing filters and closing deleted files is slow.
        let old_catalog = std::mem::replace(&mut self.catalog, Arc::new(catalog));
        let mut state = self.shared.lock_state();
        state.catalog = self.catalog.clone();
        state.unflushed_count -= usize::from(kind == JobKind::Flush);
        state.flush_count += u64::from(kind == JobKind::Flush);
        drop(state);
        self.shared.notify_change();

        // A lookup that is reading must not be left with the last reference.
        while Arc::strong_count(&old_catalog) > 1 {
            std::thread::sleep(RELEASE_POLL_INTERVAL);
        }
        let mut file_numbers = old_catalog.build_manifest().list_file_numbers();
        // The flush of a memtable that has only empty batches leaves its file unused, as does a
        // purge that keeps no record.
        file_numbers.insert(file_number);
        for &number in file_numbers.difference(&manifest.list_file_numbers()) {
            self.shared.directory.remove_run_file(number)?;
        }
        if kind == JobKind::Import {
            self.shared.directory.remove_staging_files(&manifest)?;
        }
        remove_replaced_files(&self.shared, &self.catalog)
    }
}
