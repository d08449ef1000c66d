//! Answers a batch of lookups in stages, from the cheapest source to the most expensive.
//!
//! The cost of a lookup is cache misses. Each stage handles the whole batch in a short loop, so
//! that the misses, and the disk reads, of different keys overlap.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use lanecast_protocol::{IdLookup, IdRecord, LaneId};

use super::catalog::Catalog;
use super::error::Result;
use super::filter::Block;
use super::state::{SharedIndex, State};

/// The keys whose table slots and filter blocks are loaded together. These fit in the L1 cache.
const PROBE_KEY_COUNT: usize = 16;

/// A page that may have a key, as far as memory tells.
#[derive(Clone, Copy)]
struct Candidate {
    key_index: usize,
    /// `None` stands for the lane's disk filter.
    run_index: Option<usize>,
    /// Whether the lane's other covered runs must be read if this one lacks the key.
    is_guess: bool,
}

/// The reused memory of the owner thread's lookups.
#[derive(Default)]
pub(super) struct Searcher {
    candidates: Vec<Candidate>,
    /// The file of each lane's covered run that had the last key found. The IDs of a file that is submitted
    /// again or looked up are mostly in one run, so that run is read first.
    recent_file_numbers: BTreeMap<LaneId, u64>,
}

/// Loads into the CPU cache all that the lookups of absent `keys` read.
fn prefetch_keys(state: &State, keys: &[IdLookup]) {
    for memtable in state.iterate_unflushed() {
        keys.iter().for_each(|lookup| memtable.prefetch_key(lookup.key));
    }
    for &IdLookup { lane, key, .. } in keys {
        state.catalog.get_runs(lane).iter().for_each(|run| run.filter.prefetch_block(key));
    }
}

impl Searcher {
    /// Fills `answers`, which has `None` for each element of `keys`. After an error, they are incomplete.
    pub fn find_records(
        &mut self,
        shared: &SharedIndex,
        keys: &[IdLookup],
        answers: &mut [Option<IdRecord>],
    ) -> Result<()> {
        let mut state = shared.lock_state();
        state.check_failure()?;
        self.search_memory(&state, keys, answers);
        self.probe_filter_cache(&mut state, keys);
        if state.filter_cache.has_new_active_lane {
            shared.notify_change();
        }
        let catalog = (!self.candidates.is_empty()).then(|| state.catalog.clone());
        drop(state);
        if let Some(catalog) = catalog {
            while !self.candidates.is_empty() {
                let read_count = self
                    .read_candidates(&catalog, keys, answers)
                    .inspect_err(|error| shared.record_failure(error))?;
                shared.read_count.fetch_add(read_count, Relaxed);
            }
        }
        shared.found_record_count.fetch_add(answers.iter().flatten().count() as u64, Relaxed);
        Ok(())
    }

    fn search_memory(
        &mut self,
        state: &State,
        keys: &[IdLookup],
        answers: &mut [Option<IdRecord>],
    ) {
        self.candidates.clear();
        let chunks = keys.chunks(PROBE_KEY_COUNT).zip(answers.chunks_mut(PROBE_KEY_COUNT));
        for ((keys, answers), first_index) in chunks.zip((0..).step_by(PROBE_KEY_COUNT)) {
            prefetch_keys(state, keys);
            for memtable in state.iterate_unflushed() {
                for (&IdLookup { lane, key, .. }, answer) in keys.iter().zip(&mut *answers) {
                    *answer = answer.or_else(|| memtable.find_record(lane, key));
                }
            }
            self.probe_filters(&state.catalog, keys, first_index);
        }

        self.candidates.retain(|&Candidate { key_index, .. }| {
            let (IdLookup { lane, key, .. }, answer) = (keys[key_index], &mut answers[key_index]);
            let mut memtables = state.iterate_flushed();
            *answer = answer.or_else(|| memtables.find_map(|table| table.find_record(lane, key)));
            answer.is_none()
        });
    }

    /// `first_index` is the index of `keys` in the whole batch.
    fn probe_filters(&mut self, catalog: &Catalog, keys: &[IdLookup], first_index: usize) {
        for (&IdLookup { lane, key, hour }, key_index) in keys.iter().zip(first_index..) {
            let (key_bits, mut needs_disk_filter) = (Block::from_key(key), false);
            for (run_index, run) in catalog.get_runs(lane).iter().enumerate() {
                if run.filter.may_contain(key, &key_bits) && run.hours.contains_hour(hour) {
                    match run.is_covered {
                        true => needs_disk_filter = true,
                        false => self.candidates.push(Candidate {
                            key_index,
                            run_index: Some(run_index),
                            is_guess: false,
                        }),
                    }
                }
            }
            if needs_disk_filter {
                self.candidates.push(Candidate { key_index, run_index: None, is_guess: false });
            }
        }
    }

    /// Removes the candidates of disk filters whose keys the cache rejects.
    fn probe_filter_cache(&mut self, state: &mut State, keys: &[IdLookup]) {
        let State { catalog, filter_cache, .. } = state;
        for candidate in self.candidates.iter().filter(|candidate| candidate.run_index.is_none()) {
            let IdLookup { lane, key, .. } = keys[candidate.key_index];
            filter_cache.record_probe(lane);
            let partition = filter_cache.find_partition(lane, catalog.get_disk_filter(lane), key);
            partition.inspect(|partition| partition.prefetch_key(key));
        }
        self.candidates.retain(|&Candidate { key_index, run_index, .. }| {
            let IdLookup { lane, key, .. } = keys[key_index];
            run_index.is_some()
                || (filter_cache.find_partition(lane, catalog.get_disk_filter(lane), key))
                    .is_none_or(|partition| partition.may_contain(key))
        });
    }

    /// Reads all candidates concurrently, and replaces them with the runs behind the disk filters that
    /// matched and the guesses that failed. Returns the number of reads.
    fn read_candidates(
        &mut self,
        catalog: &Catalog,
        keys: &[IdLookup],
        answers: &mut [Option<IdRecord>],
    ) -> Result<u64> {
        let read_count = self.candidates.len();
        for &Candidate { key_index, run_index, .. } in
            self.candidates.iter().filter(|_| read_count > 1)
        {
            let IdLookup { lane, key, .. } = keys[key_index];
            match run_index {
                Some(run_index) => catalog.get_runs(lane)[run_index].prefetch_record(key),
                None => catalog.get_disk_filter(lane).prefetch_key(key),
            }
        }
        for index in 0..read_count {
            let Candidate { key_index, run_index, is_guess } = self.candidates[index];
            let IdLookup { lane, key, hour } = keys[key_index];
            if answers[key_index].is_some() {
                continue;
            }
            let runs = catalog.get_runs(lane);
            let covered_indexes = (0..runs.len())
                .filter(|&index| runs[index].is_covered && runs[index].hours.contains_hour(hour));
            let build_candidate =
                |index, is_guess| Candidate { key_index, run_index: Some(index), is_guess };
            if let Some(run_index) = run_index {
                let run = &runs[run_index];
                answers[key_index] = run.read_record(key)?;
                if answers[key_index].is_some() && run.is_covered {
                    self.recent_file_numbers.insert(lane, run.descriptor.file_number);
                } else if is_guess {
                    let other_indexes = covered_indexes.filter(|&index| index != run_index);
                    self.candidates
                        .extend(other_indexes.map(|index| build_candidate(index, false)));
                }
            } else if catalog.get_disk_filter(lane).probe_key(key)? {
                let recent_number = self.recent_file_numbers.get(&lane);
                let is_recent =
                    |&index: &usize| Some(&runs[index].descriptor.file_number) == recent_number;
                match covered_indexes.clone().find(is_recent) {
                    Some(index) => self.candidates.push(build_candidate(index, true)),
                    None => self
                        .candidates
                        .extend(covered_indexes.map(|index| build_candidate(index, false))),
                }
            }
        }
        self.candidates.drain(..read_count);
        Ok(read_count as u64)
    }
}
