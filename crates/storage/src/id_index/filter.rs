//! A split-block Bloom filter per run: a key sets 8 bits in one 64-byte block.
//!
//! A probe touches one cache line. A key's block index rises with the key, which gives two
//! properties that `fastbloom` and `xorf` lack (`journal/id-index.md`): a filter is built from sorted
//! keys as a stream, in constant memory; and it can be *folded* to half its size by a bitwise OR of
//! adjacent blocks, which adds false positives but never a false negative.

use std::collections::BinaryHeap;
use std::sync::Arc;

use lanecast_protocol::{IdKey, prefetch_value};

use super::error::Result;
use super::page::{PAYLOAD_BYTES_MAX, PageReader, PageWriter};
use super::record::compute_bucket;

const BITS_PER_KEY: u64 = 24;
const BLOCK_BYTES: usize = 64;
pub(super) const BLOCK_WORD_COUNT: usize = 8;
pub(super) const BLOCKS_PER_PAGE: u64 = (PAYLOAD_BYTES_MAX / BLOCK_BYTES) as u64;
/// With this many folds, 3 bits per key would remain, so the filter is not loaded at all.
const UNLOADED_FOLD_COUNT: u32 = 3;
/// The bytes that each fold saves per false positive that it adds, relative to the filter's size before
/// it. The false positives rise to 0.4%, 10% and 100%.
const FOLD_GAINS: [u64; 4] = [120, 5, 1, 0];

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Block([u64; BLOCK_WORD_COUNT]);

impl Block {
    /// Returns the bits of `key`, taken from its low 48 bits; the high 64 select the block.
    #[inline]
    pub fn from_key(key: IdKey) -> Block {
        Block(std::array::from_fn(|index| 1 << ((key.0 as u64 >> (6 * index)) & 63)))
    }

    pub fn decode(bytes: &[u8; BLOCK_BYTES]) -> Block {
        let (words, _) = bytes.as_chunks();
        Block(std::array::from_fn(|index| u64::from_le_bytes(words[index])))
    }

    pub fn encode(&self) -> [u8; BLOCK_BYTES] {
        let words = self.0.map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("a block has 8 words")
    }

    #[inline]
    pub fn add_bits(&mut self, bits: &Block) {
        self.0.iter_mut().zip(bits.0).for_each(|(word, bits)| *word |= bits);
    }

    /// Has no branches, so that the cache misses of consecutive probes overlap.
    #[inline]
    pub fn contains_bits(&self, bits: &Block) -> bool {
        bits.is_in_words(&self.0)
    }

    /// Returns whether `words`, the first words of another block, have all bits of these words of `self`.
    #[inline]
    pub fn is_in_words(&self, words: &[u64]) -> bool {
        words.iter().zip(self.0).fold(0, |missing, (word, bits)| missing | (bits & !word)) == 0
    }

    #[inline]
    pub fn get_words(&self, count: usize) -> &[u64] {
        &self.0[..count]
    }
}

/// The size of a filter on disk and in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FilterShape {
    block_count: u64,
    fold_count: u32,
}

impl FilterShape {
    /// Returns the unfolded shape for `key_count` keys, which must not be 0.
    pub fn new(key_count: u64) -> FilterShape {
        let block_count = (key_count * BITS_PER_KEY).div_ceil(8 * BLOCK_BYTES as u64);
        FilterShape { block_count, fold_count: 0 }
    }

    pub fn new_unloaded(key_count: u64) -> FilterShape {
        FilterShape { fold_count: UNLOADED_FOLD_COUNT, ..FilterShape::new(key_count) }
    }

    /// Returns whether the filter has at least 12 bits per key.
    pub fn is_accurate(self) -> bool {
        self.fold_count <= 1
    }

    #[inline]
    pub fn compute_block_index(self, key: IdKey) -> u64 {
        compute_bucket(key, self.block_count) >> self.fold_count
    }

    /// Returns the number of blocks on disk.
    pub fn get_block_count(self) -> u64 {
        self.block_count
    }

    pub fn get_page_count(self) -> u64 {
        self.block_count.div_ceil(BLOCKS_PER_PAGE)
    }

    pub fn get_memory_bytes(self) -> u64 {
        match self.fold_count {
            UNLOADED_FOLD_COUNT => 0,
            _ => self.block_count.div_ceil(1 << self.fold_count) * BLOCK_BYTES as u64,
        }
    }
}

/// Folds `shapes` until they fit in `bytes_max`. Every run is probed equally often, so each fold is the
/// one that saves the most bytes per read that it adds.
pub(super) fn fit_shapes(shapes: &mut [FilterShape], bytes_max: u64) {
    let compute_gain =
        |shape: &FilterShape| shape.get_memory_bytes() * FOLD_GAINS[shape.fold_count as usize];
    let mut by_gain: BinaryHeap<(u64, usize)> = shapes.iter().map(compute_gain).zip(0..).collect();
    let mut total_bytes: u64 = shapes.iter().map(|shape| shape.get_memory_bytes()).sum();
    while total_bytes > bytes_max {
        let (_, index) = by_gain.pop().expect("total_bytes is positive");
        total_bytes -= shapes[index].get_memory_bytes();
        shapes[index].fold_count += 1;
        total_bytes += shapes[index].get_memory_bytes();
        by_gain.push((compute_gain(&shapes[index]), index));
    }
}

/// A filter in memory. Cloning shares the blocks.
#[derive(Clone)]
pub(super) struct Filter {
    shape: FilterShape,
    /// Empty if the filter is not loaded.
    blocks: Arc<[Block]>,
}

impl Filter {
    /// Returns a filter that rejects no key.
    pub fn new_unloaded(key_count: u64) -> Filter {
        Filter { shape: FilterShape::new_unloaded(key_count), blocks: Arc::default() }
    }

    /// Reads the filter's pages from `reader` and folds them to `shape`.
    pub fn load(mut reader: PageReader, shape: FilterShape) -> Result<Filter> {
        let length = shape.get_memory_bytes() as usize / BLOCK_BYTES;
        let mut blocks: Arc<[Block]> = std::iter::repeat_n(Block::default(), length).collect();
        let folded_blocks = Arc::make_mut(&mut blocks);
        let mut block_index = 0;
        while length > 0
            && let Some(payload) = reader.read_payload()?
        {
            for bytes in payload.as_chunks().0 {
                if let Some(block) = folded_blocks.get_mut(block_index >> shape.fold_count) {
                    block.add_bits(&Block::decode(bytes));
                }
                block_index += 1;
            }
        }
        if length > 0 && block_index as u64 != shape.block_count {
            let reason =
                format!("a filter has {block_index} blocks; expected {}", shape.block_count);
            return Err(reader.build_corruption_error(reason));
        }
        Ok(Filter { shape, blocks })
    }

    pub fn get_shape(&self) -> FilterShape {
        self.shape
    }

    /// Returns false only if `key` is absent. `key_bits` is `Block::from_key(key)`.
    #[inline]
    pub fn may_contain(&self, key: IdKey, key_bits: &Block) -> bool {
        self.get_block(key).is_none_or(|block| block.contains_bits(key_bits))
    }

    /// Loads the block of `key` into the CPU cache.
    #[inline]
    pub fn prefetch_block(&self, key: IdKey) {
        if let Some(block) = self.get_block(key) {
            prefetch_value(&block.0[0]);
        }
    }

    #[inline]
    fn get_block(&self, key: IdKey) -> Option<&Block> {
        self.blocks.get(self.shape.compute_block_index(key) as usize)
    }
}

/// Writes an unfolded filter from ascending keys.
pub(super) struct FilterWriter {
    pages: PageWriter,
    block_count: u64,
    block_index: u64,
    block: Block,
}

impl FilterWriter {
    pub fn new(pages: PageWriter, shape: FilterShape) -> FilterWriter {
        let block_count = shape.block_count;
        FilterWriter { pages, block_count, block_index: 0, block: Block::default() }
    }

    #[inline]
    pub fn append_key(&mut self, key: IdKey) -> Result<()> {
        self.advance_to_block(compute_bucket(key, self.block_count))?;
        self.block.add_bits(&Block::from_key(key));
        Ok(())
    }

    pub fn finish_filter(mut self) -> Result<()> {
        self.advance_to_block(self.block_count)?;
        self.pages.finish_pages(0)?;
        Ok(())
    }

    #[inline]
    fn advance_to_block(&mut self, block_index: u64) -> Result<()> {
        while self.block_index < block_index {
            self.pages.append_item(0, &std::mem::take(&mut self.block).encode())?;
            self.block_index += 1;
        }
        Ok(())
    }
}
