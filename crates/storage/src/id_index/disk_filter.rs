//! A lane's disk filter: one Bloom filter in a file for all of its *covered* runs, which then need no
//! filters of their own. A probe that [`super::filter_cache`] cannot answer reads one page, however
//! many runs are covered.
//!
//! A *spill* covers further runs. It copies the filter and adds their keys, so it rewrites at most
//! 3 bytes per covered record, where a merge would rewrite 37. The filter is built with 24 bits per
//! key, and is rebuilt from the records when it would have fewer than 16, or when half of its keys
//! are no longer those of covered runs.

use std::iter::Peekable;
use std::ops::RangeInclusive;
use std::sync::Arc;

use lanecast_protocol::{IdKey, LaneId};
use serde::{Deserialize, Serialize};

use super::catalog::{Catalog, LaneRuns};
use super::error::{IdIndexError, Result};
use super::filter::{BLOCKS_PER_PAGE, Block, FilterShape};
use super::job::{Job, STEP_RECORD_COUNT};
use super::page::{PAGE_BYTES, PageFile, PageReader, PageWriter};
use super::run::{Run, RunDescriptor};
use super::scan::IdScan;

/// What the manifest stores about a disk filter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct DiskFilterDescriptor {
    pub file_number: u64,
    /// Seeds the page checksums.
    digest: u64,
    /// The keys that it was built with, which determine its size.
    initial_key_count: u64,
    /// Includes the keys that have been purged since, and counts a key each time it was added.
    key_count: u64,
}

impl DiskFilterDescriptor {
    /// Returns whether the filter fits in a file of `file_page_count` pages.
    pub fn is_valid(&self, file_page_count: u64) -> bool {
        (1..=file_page_count * PAGE_BYTES as u64).contains(&self.initial_key_count)
            && self.key_count <= 2 * self.initial_key_count
            && self.get_shape().get_page_count() <= file_page_count
    }

    pub fn get_shape(&self) -> FilterShape {
        FilterShape::new(self.initial_key_count)
    }

    pub fn compute_keys_per_block(&self) -> f64 {
        self.key_count as f64 / self.get_shape().get_block_count() as f64
    }
}

#[derive(Clone)]
pub(super) struct DiskFilter {
    pub descriptor: DiskFilterDescriptor,
    pub file: Arc<PageFile>,
}

impl DiskFilter {
    pub fn prefetch_key(&self, key: IdKey) {
        let block_index = self.descriptor.get_shape().compute_block_index(key);
        self.file.prefetch_pages(block_index / BLOCKS_PER_PAGE, 1);
    }

    /// Returns false only if no covered run has `key`.
    pub fn probe_key(&self, key: IdKey) -> Result<bool> {
        let block_index = self.descriptor.get_shape().compute_block_index(key);
        let mut is_found = true;
        self.visit_blocks(block_index..=block_index, |block| {
            is_found = block.contains_bits(&Block::from_key(key));
        })?;
        Ok(is_found)
    }

    /// Reads the blocks with `indexes`, and calls `visit` for each in order.
    pub fn visit_blocks(
        &self,
        indexes: RangeInclusive<u64>,
        mut visit: impl FnMut(&Block),
    ) -> Result<()> {
        let (mut index, end_index) = (*indexes.start(), indexes.end() + 1);
        let page_indexes = index / BLOCKS_PER_PAGE..end_index.div_ceil(BLOCKS_PER_PAGE);
        let mut pages = PageReader::new(self.file.clone(), self.descriptor.digest, page_indexes);
        while let Some(payload) = pages.read_payload()? {
            let offset = index % BLOCKS_PER_PAGE;
            let count = (BLOCKS_PER_PAGE - offset).min(end_index - index);
            let offsets = offset as usize..(offset + count) as usize;
            let Some(blocks) = payload.as_chunks().0.get(offsets) else {
                let reason = format!("block {} is missing", index + count - 1);
                return Err(IdIndexError::from_corruption(&self.file.path, reason));
            };
            blocks.iter().for_each(|bytes| visit(&Block::decode(bytes)));
            index += count;
        }
        Ok(())
    }
}

/// Writes a disk filter that covers the covered runs of a lane and those that can be spilled.
pub(super) struct SpillJob {
    lane: LaneId,
    inputs: Vec<RunDescriptor>,
    scan: Peekable<IdScan>,
    /// The filter that is extended, unless a new one is built.
    old_pages: Option<PageReader>,
    output: DiskFilter,
    /// `None` once all pages are written.
    pages: Option<PageWriter>,
    /// The blocks of the page that is being filled, which starts at `first_block_index`.
    blocks: Vec<Block>,
    first_block_index: u64,
}

impl SpillJob {
    /// Requires that a run of `lane_runs` can be spilled.
    pub fn new(lane: LaneId, lane_runs: &LaneRuns, file: Arc<PageFile>) -> Result<SpillJob> {
        let count_keys = |runs: &[Run]| runs.iter().map(|run| run.descriptor.record_count).sum();
        let mut runs: Vec<_> =
            lane_runs.runs.iter().filter(|run| run.can_spill()).cloned().collect();
        let added_count: u64 = count_keys(&runs);
        let covered_runs =
            Vec::from_iter(lane_runs.runs.iter().filter(|run| run.is_covered).cloned());
        let old_filter =
            lane_runs.disk_filter.as_ref().filter(|DiskFilter { descriptor, .. }| {
                let key_count = descriptor.key_count + added_count;
                2 * key_count <= 3 * descriptor.initial_key_count
                    && key_count <= 2 * (count_keys(&covered_runs) + added_count)
            });
        let mut descriptor = match old_filter {
            Some(DiskFilter { descriptor, .. }) => DiskFilterDescriptor {
                key_count: descriptor.key_count + added_count,
                ..*descriptor
            },
            None => {
                runs.extend(covered_runs);
                let key_count = count_keys(&runs);
                DiskFilterDescriptor {
                    file_number: 0,
                    digest: 0,
                    initial_key_count: key_count,
                    key_count,
                }
            }
        };
        descriptor.file_number = file.number;
        // The rotation keeps the digest apart from those of the inputs and of their merge.
        let digests = runs.iter().map(|run| run.descriptor.digest);
        descriptor.digest =
            digests.fold(descriptor.digest, |left, right| (left ^ right).rotate_left(23));
        let page_indexes = 0..descriptor.get_shape().get_page_count();
        Ok(SpillJob {
            lane,
            inputs: runs.iter().map(|run| run.descriptor).collect(),
            scan: IdScan::new(&runs)?.peekable(),
            old_pages: old_filter
                .map(|old| PageReader::new(old.file.clone(), old.descriptor.digest, page_indexes)),
            pages: Some(PageWriter::new(file.clone(), descriptor.digest, 0)),
            output: DiskFilter { descriptor, file },
            blocks: Vec::new(),
            first_block_index: 0,
        })
    }

    /// Writes the next page, and returns the number of its blocks and new keys.
    fn write_page(&mut self) -> Result<usize> {
        let shape = self.output.descriptor.get_shape();
        let end_index = shape.get_block_count().min(self.first_block_index + BLOCKS_PER_PAGE);
        let block_count = (end_index - self.first_block_index) as usize;
        self.blocks.clear();
        match &mut self.old_pages {
            None => self.blocks.resize(block_count, Block::default()),
            Some(pages) => {
                let payload = pages.read_payload()?.unwrap_or_default();
                self.blocks.extend(payload.as_chunks().0.iter().map(Block::decode));
                if self.blocks.len() != block_count {
                    let reason =
                        format!("a page has {} blocks; expected {block_count}", self.blocks.len());
                    return Err(pages.build_corruption_error(reason));
                }
            }
        }
        let mut key_count = 0;
        let is_later = |key| shape.compute_block_index(key) >= end_index;
        while let Some(record) =
            self.scan.next_if(|record| !matches!(*record, Ok((key, _)) if is_later(key)))
        {
            let (key, _) = record?;
            let index = shape.compute_block_index(key) - self.first_block_index;
            self.blocks[index as usize].add_bits(&Block::from_key(key));
            key_count += 1;
        }
        let pages = self.pages.as_mut().expect("a page remains");
        self.blocks.iter().try_for_each(|block| pages.append_item(0, &block.encode()))?;
        self.first_block_index = end_index;
        Ok(block_count + key_count)
    }
}

impl Job for SpillJob {
    fn run_step(&mut self) -> Result<usize> {
        let (mut item_count, block_count) =
            (0, self.output.descriptor.get_shape().get_block_count());
        while item_count < STEP_RECORD_COUNT && self.first_block_index < block_count {
            item_count += self.write_page()?;
        }
        if let Some(pages) = self.pages.take_if(|_| self.first_block_index == block_count) {
            pages.finish_pages(0)?;
        }
        Ok(item_count)
    }

    fn get_disk_filter(&self) -> Option<(LaneId, DiskFilter)> {
        Some((self.lane, self.output.clone()))
    }

    /// A run that has replaced covered runs meanwhile stays covered: its keys were those of covered runs
    /// at the start, because only one spill runs at a time.
    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()> {
        self.output.file.sync_contents()?;
        let lane = catalog.get_lane_mut(self.lane);
        lane.runs
            .iter_mut()
            .for_each(|run| run.is_covered |= self.inputs.contains(&run.descriptor));
        lane.disk_filter = Some(self.output);
        Ok(())
    }
}
