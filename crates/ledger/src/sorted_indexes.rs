//! The indexes of an array's elements, in the order of their keys.
//!
//! It stores one key per block of indexes, and so takes about 5 bytes per element, where a B-tree of all keys takes 25 to 35.

use std::collections::BTreeMap;
use std::ops::Bound;

/// A full block is divided. An insertion reads the keys of eight of its elements.
const BLOCK_LENGTH_MAX: usize = 256;
/// A block's capacity grows by this many indexes.
const GROWTH_LENGTH: usize = 32;

/// In each method, `get_key` returns the distinct and constant key of the element at an index.
#[derive(Clone)]
pub(crate) struct SortedIndexes<K> {
    /// Each block is under the key of its first element, and none is empty.
    blocks: BTreeMap<K, Vec<u32>>,
}

impl<K> Default for SortedIndexes<K> {
    fn default() -> Self {
        SortedIndexes { blocks: BTreeMap::new() }
    }
}

impl<K: Ord + Copy> SortedIndexes<K> {
    pub fn insert_index(&mut self, index: u32, get_key: impl Fn(u32) -> K) {
        let key = get_key(index);
        if let Some(first) = self.blocks.first_entry().filter(|first| key < *first.key()) {
            let block = first.remove();
            self.blocks.insert(key, block);
        }
        let Some((_, block)) = self.blocks.range_mut(..=key).next_back() else {
            self.blocks.insert(key, vec![index]);
            return;
        };
        // A restore inserts in ascending order.
        let offset = match block.last().is_some_and(|&last| get_key(last) < key) {
            true => block.len(),
            false => block.partition_point(|&other| get_key(other) < key),
        };
        if block.len() == block.capacity() {
            block.reserve_exact(GROWTH_LENGTH);
        }
        block.insert(offset, index);
        if block.len() == BLOCK_LENGTH_MAX {
            let second = block.split_off(BLOCK_LENGTH_MAX / 2);
            *block = block.clone();
            self.blocks.insert(get_key(second[0]), second);
        }
    }

    /// Iterates over the indexes whose keys are at least `start`, in ascending order of the keys.
    pub fn iter_from(&self, start: K, get_key: impl Fn(u32) -> K) -> impl Iterator<Item = u32> {
        let first = self
            .blocks
            .range(..=start)
            .next_back()
            .map(|(_, block)| &block[block.partition_point(|&index| get_key(index) < start)..]);
        let later = self.blocks.range((Bound::Excluded(start), Bound::Unbounded));
        first.into_iter().flatten().chain(later.flat_map(|(_, block)| block)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_order_of_insertions_is_sorted_in_few_bytes() {
        const COUNT: u32 = 20_000;
        let orders: [fn(u32) -> u32; 4] = [
            |index| 2 * index,
            |index| 2 * (COUNT - index),
            |index| index.wrapping_mul(0x9e37_79b9),
            |index| index % 7 * 1_000_000 + index,
        ];
        for get_key in orders {
            let mut sorted = SortedIndexes::default();
            assert_eq!(sorted.iter_from(0, get_key).next(), None);
            (0..COUNT).for_each(|index| sorted.insert_index(index, get_key));
            let mut expected = Vec::from_iter(0..COUNT);
            expected.sort_by_key(|&index| get_key(index));
            assert!(sorted.iter_from(0, get_key).eq(expected.iter().copied()));
            for (rank, &index) in expected.iter().enumerate() {
                for skipped_count in 0..2 {
                    let actual = sorted.iter_from(get_key(index) + skipped_count, get_key);
                    let following = expected[rank + skipped_count as usize..].iter().copied();
                    assert!(actual.take(3).eq(following.take(3)), "rank={rank}");
                }
            }
            let capacity: usize = sorted.blocks.values().map(Vec::capacity).sum();
            assert!(capacity < COUNT as usize * 5 / 4, "capacity={capacity}");
        }
    }
}
