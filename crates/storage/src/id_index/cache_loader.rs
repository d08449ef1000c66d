//! Divides the memory that the runs' filters leave among the lanes' disk filters, and changes the
//! [`FilterCache`] towards that plan, one partition per step.
//!
//! Each word goes where it saves the most reads per byte. The lanes that the node leads therefore get
//! most of a small memory, and the others as much as a takeover makes worthwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lanecast_protocol::{LaneId, Timestamp};

use super::disk_filter::DiskFilter;
use super::error::Result;
use super::filter::BLOCK_WORD_COUNT;
use super::filter_cache::{FilterCache, Partition};
use super::state::SharedIndex;

/// A read for an active lane counts as this many for another, which then has two or three words less.
const ACTIVE_LANE_WEIGHT: f64 = 16.0;
/// The plan leaves up to one part in this many of the limit unused, so that few flushes change it.
const SLACK_DIVISOR: u64 = 16;
/// 512 MB/s, which leaves the disk to the write-ahead log and to lookups.
const READ_BLOCKS_PER_SECOND: f64 = 8e6;

/// Gives a partition `width` words per block, and `new_bytes` in all.
struct Change {
    lane: LaneId,
    partition_index: usize,
    width: usize,
    new_bytes: u64,
}

#[derive(Default)]
pub(super) struct CacheLoader {
    /// The newest disk filter of each lane that has one.
    filters: BTreeMap<LaneId, DiskFilter>,
    budget_bytes: u64,
    /// The changes that free memory.
    reductions: VecDeque<Change>,
    /// The others, with those of active lanes first.
    additions: VecDeque<Change>,
    next_step_time: Timestamp,
}

impl CacheLoader {
    /// Replaces the plan, and frees memory until the cache has at most `available_bytes`.
    pub fn plan_changes(
        &mut self,
        shared: &SharedIndex,
        filters: BTreeMap<LaneId, DiskFilter>,
        available_bytes: u64,
    ) -> Result<()> {
        let slack_bytes = shared.options.filter_bytes_max / SLACK_DIVISOR;
        let budgets = available_bytes.saturating_sub(slack_bytes)..=available_bytes;
        if !budgets.contains(&self.budget_bytes) {
            self.budget_bytes = available_bytes.saturating_sub(slack_bytes / 2);
        }
        self.filters = filters;
        let mut state = shared.lock_state();
        state.filter_cache.update_active_lanes();
        self.list_changes(&state.filter_cache);
        drop(state);
        while shared.lock_state().filter_cache.memory_bytes > available_bytes {
            let change = self.reductions.pop_front().expect("the plan fits in available_bytes");
            self.apply_change(shared, change)?;
        }
        Ok(())
    }

    /// Returns the sum of the widths of each lane's partitions.
    fn divide_budget(&self, cache: &FilterCache) -> BTreeMap<LaneId, usize> {
        let mut words = Vec::new();
        for (&lane, filter) in &self.filters {
            let weight = if cache.is_active(lane) { ACTIVE_LANE_WEIGHT } else { 1.0 };
            // A lane's lookups are taken to be proportional to its keys.
            let block_key_count = filter.descriptor.compute_keys_per_block();
            let fill_ratio = 1.0 - (-block_key_count / f64::from(u64::BITS)).exp();
            let mut gain = weight * block_key_count * (1.0 - fill_ratio);
            for _ in 0..BLOCK_WORD_COUNT {
                words.push((gain, lane));
                gain *= fill_ratio;
            }
        }
        words.sort_by(|left, right| right.0.total_cmp(&left.0));
        let (mut free_bytes, mut total_widths) = (self.budget_bytes, BTreeMap::new());
        let partition_count = cache.partition_count as u64;
        for (_, lane) in words {
            let block_count = self.filters[&lane].descriptor.get_shape().get_block_count();
            let word_bytes = (block_count.div_ceil(partition_count) + 1) * size_of::<u64>() as u64;
            let count = partition_count.min(free_bytes / word_bytes);
            free_bytes -= count * word_bytes;
            *total_widths.entry(lane).or_default() += count as usize;
        }
        total_widths
    }

    fn list_changes(&mut self, cache: &FilterCache) {
        let (total_widths, partition_count) = (self.divide_budget(cache), cache.partition_count);
        let lanes = self.filters.keys().copied().chain(cache.iterate_cached_lanes());
        self.reductions.clear();
        self.additions.clear();
        for (_, lane) in BTreeSet::from_iter(lanes.map(|lane| (!cache.is_active(lane), lane))) {
            let descriptor = self.filters.get(&lane).map(|filter| filter.descriptor);
            let total_width = total_widths.get(&lane).copied().unwrap_or(0);
            for partition_index in 0..partition_count {
                let width = (total_width + partition_index) / partition_count;
                let source = descriptor.filter(|_| width > 0);
                let old = cache.get_partition(lane, partition_index);
                if old.map(|old| (old.file_number, old.width))
                    == source.map(|source| (source.file_number, width))
                {
                    continue;
                }
                let block_count = source.map_or(0, |source| {
                    cache.compute_block_indexes(source.get_shape(), partition_index).count()
                });
                let new_bytes = (block_count * width * size_of::<u64>()) as u64;
                let change = Change { lane, partition_index, width, new_bytes };
                match new_bytes < old.map_or(0, Partition::get_memory_bytes) {
                    true => self.reductions.push_back(change),
                    false => self.additions.push_back(change),
                }
            }
        }
    }

    /// Returns the time for the next `run_step`, unless the cache is as planned.
    pub fn get_due_time(&self) -> Option<Timestamp> {
        (!self.reductions.is_empty() || !self.additions.is_empty()).then_some(self.next_step_time)
    }

    /// Returns whether all partitions of `lane` are as planned.
    pub fn is_lane_loaded(&self, lane: LaneId) -> bool {
        !self.reductions.iter().chain(&self.additions).any(|change| change.lane == lane)
    }

    /// Frees memory only as far as the next addition needs it.
    pub fn run_step(&mut self, shared: &SharedIndex, now: Timestamp) -> Result<()> {
        let memory_bytes = shared.lock_state().filter_cache.memory_bytes;
        let addition = self.additions.pop_front_if(|change| {
            memory_bytes + change.new_bytes <= self.budget_bytes || self.reductions.is_empty()
        });
        let Some(change) = addition.or_else(|| self.reductions.pop_front()) else { return Ok(()) };
        let block_count = self.apply_change(shared, change)?;
        self.next_step_time =
            now + Duration::from_secs_f64(block_count as f64 / READ_BLOCKS_PER_SECOND);
        Ok(())
    }

    /// Returns the number of blocks that it has read from the disk.
    fn apply_change(&self, shared: &SharedIndex, change: Change) -> Result<usize> {
        let (Change { lane, partition_index, width, .. }, mut block_count) = (change, 0);
        let mut partition = None;
        if let Some(filter) = self.filters.get(&lane).filter(|_| width > 0) {
            let state = shared.lock_state();
            let (cache, descriptor) = (&state.filter_cache, filter.descriptor);
            let old = cache.get_partition(lane, partition_index).cloned();
            let indexes = cache.compute_block_indexes(descriptor.get_shape(), partition_index);
            drop(state);
            partition = Some(match old {
                Some(old) if old.file_number == descriptor.file_number && old.width >= width => {
                    old.narrow_blocks(width)
                }
                _ => {
                    block_count = indexes.clone().count();
                    Partition::load(filter, indexes, width)?
                }
            });
        }
        let old =
            shared.lock_state().filter_cache.replace_partition(lane, partition_index, partition);
        drop(old);
        Ok(block_count)
    }
}
