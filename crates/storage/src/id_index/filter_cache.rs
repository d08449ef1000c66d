//! The part of the disk filters that is in memory, so that most new IDs need no read.
//!
//! A key sets one bit in each of the 8 words of its block. The first `width` words of every block are
//! therefore a Bloom filter by themselves, and each word rejects about two thirds of the absent keys
//! that reach it. A lane's keys are divided into *partitions*, each of which has its own width and is
//! replaced as a whole. [`super::cache_loader`] chooses the widths; answers never depend on them.
//!
//! A lane's disk filter has the keys of all runs that are covered when its spill starts, and only a
//! spill covers a run. So a partition of a later file is valid for an earlier one, but not the reverse.

use std::ops::RangeInclusive;
use std::sync::Arc;

use lanecast_protocol::{IdKey, LaneId, prefetch_value};

use super::disk_filter::DiskFilter;
use super::error::Result;
use super::filter::{Block, FilterShape};
use super::options::IdIndexOptions;
use super::record::compute_bucket;

/// A partition is loaded in one step, and takes at most about this share of the memory limit.
const PARTITION_BYTES: u64 = 1 << 20;
const PARTITION_COUNT_MIN: u64 = 4;
const PARTITION_COUNT_MAX: u64 = 4096;

/// The first `width` words of the blocks of a range of keys. Cloning shares them.
#[derive(Clone)]
pub(super) struct Partition {
    /// The disk filter that it was read from.
    pub file_number: u64,
    /// From 1 to 8.
    pub width: usize,
    shape: FilterShape,
    first_block_index: u64,
    words: Arc<[u64]>,
}

impl Partition {
    pub fn load(
        filter: &DiskFilter,
        block_indexes: RangeInclusive<u64>,
        width: usize,
    ) -> Result<Partition> {
        let first_block_index = *block_indexes.start();
        let length = (block_indexes.end() + 1 - first_block_index) as usize * width;
        let mut words: Arc<[u64]> = std::iter::repeat_n(u64::MAX, length).collect();
        let mut slots = Arc::make_mut(&mut words).chunks_exact_mut(width);
        filter.visit_blocks(block_indexes, |block| {
            slots.next().expect("each block has a slot").copy_from_slice(block.get_words(width));
        })?;
        let (file_number, shape) = (filter.descriptor.file_number, filter.descriptor.get_shape());
        Ok(Partition { file_number, width, shape, first_block_index, words })
    }

    /// Requires that `width` is at most `self.width`.
    pub fn narrow_blocks(&self, width: usize) -> Partition {
        let length = self.words.len() / self.width * width;
        let mut words: Arc<[u64]> = std::iter::repeat_n(u64::MAX, length).collect();
        let slots = Arc::make_mut(&mut words).chunks_exact_mut(width);
        for (slot, block) in slots.zip(self.words.chunks_exact(self.width)) {
            slot.copy_from_slice(&block[..width]);
        }
        Partition { width, words, ..*self }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    #[inline]
    fn get_words(&self, key: IdKey) -> &[u64] {
        let index = (self.shape.compute_block_index(key) - self.first_block_index) as usize;
        &self.words[index * self.width..][..self.width]
    }

    /// Loads the words of `key` into the CPU cache.
    #[inline]
    pub fn prefetch_key(&self, key: IdKey) {
        prefetch_value(&self.get_words(key)[0]);
    }

    /// Returns false only if the disk filter lacks `key`, which must be of this partition.
    #[inline]
    pub fn may_contain(&self, key: IdKey) -> bool {
        Block::from_key(key).is_in_words(self.get_words(key))
    }
}

#[derive(Default)]
struct LaneCache {
    /// Empty until the first one is loaded.
    partitions: Vec<Option<Partition>>,
    /// The cache's `probe_count` at the lane's last probe, while the lane is active.
    last_probe_number: Option<u64>,
}

pub(super) struct FilterCache {
    /// Indexed by lane.
    lanes: Vec<LaneCache>,
    pub partition_count: usize,
    pub memory_bytes: u64,
    probe_count: u64,
    /// A lane is *active* from a probe until the other lanes have had this many. Only a leader looks up IDs.
    idle_probe_count: u64,
    /// Whether a lane has become active since the last call of `update_active_lanes`.
    pub has_new_active_lane: bool,
}

impl FilterCache {
    pub fn new(options: &IdIndexOptions) -> FilterCache {
        let partition_count = (options.filter_bytes_max / PARTITION_BYTES)
            .clamp(PARTITION_COUNT_MIN, PARTITION_COUNT_MAX);
        FilterCache {
            lanes: Vec::new(),
            partition_count: partition_count as usize,
            memory_bytes: 0,
            probe_count: 0,
            idle_probe_count: options.memtable_record_count as u64,
            has_new_active_lane: false,
        }
    }

    /// Returns the blocks of the keys of a partition. Adjacent partitions may share one.
    pub fn compute_block_indexes(
        &self,
        shape: FilterShape,
        partition_index: usize,
    ) -> RangeInclusive<u64> {
        let compute_prefix =
            |index: usize| ((index as u128) << 64).div_ceil(self.partition_count as u128);
        let prefixes = [compute_prefix(partition_index), compute_prefix(partition_index + 1) - 1];
        let [first, last] = prefixes.map(|prefix| shape.compute_block_index(IdKey(prefix << 64)));
        first..=last
    }

    #[inline]
    pub fn get_partition(&self, lane: LaneId, partition_index: usize) -> Option<&Partition> {
        self.lanes.get(lane.to_index())?.partitions.get(partition_index)?.as_ref()
    }

    /// Returns the partition that can answer for `key` in place of `filter`, the disk filter of `lane`.
    #[inline]
    pub fn find_partition(
        &self,
        lane: LaneId,
        filter: &DiskFilter,
        key: IdKey,
    ) -> Option<&Partition> {
        self.get_partition(lane, compute_bucket(key, self.partition_count as u64) as usize)
            .filter(|partition| partition.file_number >= filter.descriptor.file_number)
    }

    /// Returns the previous partition, so that the caller can free it without the lock.
    #[must_use]
    pub fn replace_partition(
        &mut self,
        lane: LaneId,
        partition_index: usize,
        partition: Option<Partition>,
    ) -> Option<Partition> {
        self.memory_bytes += partition.as_ref().map_or(0, Partition::get_memory_bytes);
        let partition_count = self.partition_count;
        let partitions = &mut self.get_lane_mut(lane).partitions;
        partitions.resize(partition_count, None);
        let previous = std::mem::replace(&mut partitions[partition_index], partition);
        self.memory_bytes -= previous.as_ref().map_or(0, Partition::get_memory_bytes);
        previous
    }

    /// Returns the lanes that have had a partition.
    pub fn iterate_cached_lanes(&self) -> impl Iterator<Item = LaneId> {
        let lanes = self.lanes.iter().zip(0..=u16::MAX);
        lanes.filter(|(lane, _)| !lane.partitions.is_empty()).map(|(_, id)| LaneId(id))
    }

    /// Counts a lookup that needs the disk filter of `lane`, or a partition of it.
    #[inline]
    pub fn record_probe(&mut self, lane: LaneId) {
        self.probe_count += 1;
        let number = self.probe_count;
        let was_active = self.get_lane_mut(lane).last_probe_number.replace(number).is_some();
        self.has_new_active_lane |= !was_active;
    }

    pub fn update_active_lanes(&mut self) {
        self.has_new_active_lane = false;
        for lane in &mut self.lanes {
            lane.last_probe_number
                .take_if(|number| self.probe_count - *number > self.idle_probe_count);
        }
    }

    pub fn is_active(&self, lane: LaneId) -> bool {
        self.lanes.get(lane.to_index()).is_some_and(|lane| lane.last_probe_number.is_some())
    }

    #[inline]
    fn get_lane_mut(&mut self, lane: LaneId) -> &mut LaneCache {
        if self.lanes.len() <= lane.to_index() {
            self.lanes.resize_with(lane.to_index() + 1, LaneCache::default);
        }
        &mut self.lanes[lane.to_index()]
    }
}
