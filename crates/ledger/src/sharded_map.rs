//! A hash map of accounts whose shards grow separately, so that an insertion rehashes only one of them.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use lanecast_protocol::prefetch_value;

use crate::AccountId;

/// A shard of a full ledger has about 524,288 entries.
const SHARD_COUNT: usize = 256;

#[derive(Clone)]
pub(crate) struct ShardedMap<V> {
    hasher: DefaultHashBuilder,
    shards: Vec<HashTable<(AccountId, V)>>,
}

impl<V> Default for ShardedMap<V> {
    fn default() -> Self {
        let shards = (0..SHARD_COUNT).map(|_| HashTable::new()).collect();
        ShardedMap { hasher: DefaultHashBuilder::default(), shards }
    }
}

/// Maps bits 32 to 47 of `hash`, which a table does not use, through `(2x + x²) / 3`. The first shard
/// thus gets twice the entries of the last, and the shards do not all grow at the same total length.
#[inline(always)]
fn compute_shard_index(hash: u64) -> usize {
    let fraction = (hash >> 32) & 0xffff;
    (fraction * (fraction + (2 << 16)) * SHARD_COUNT as u64 / (3 << 32)) as usize
}

impl<V> ShardedMap<V> {
    #[inline]
    pub fn find_value(&self, id: AccountId) -> Option<&V> {
        let hash = self.hasher.hash_one(id);
        let entry = self.shards[compute_shard_index(hash)].find(hash, |entry| entry.0 == id)?;
        Some(&entry.1)
    }

    /// Starts to load the first entry that a search for `id` would compare, without waiting for it.
    #[inline]
    pub fn prefetch_entry(&self, id: AccountId) {
        let hash = self.hasher.hash_one(id);
        if let Some((other, _)) = self.shards[compute_shard_index(hash)].find(hash, |_| true) {
            prefetch_value(other);
        }
    }

    /// Requires that `id` is absent.
    pub fn insert_value(&mut self, id: AccountId, value: V) {
        let hash = self.hasher.hash_one(id);
        let shard = &mut self.shards[compute_shard_index(hash)];
        shard.insert_unique(hash, (id, value), |entry| self.hasher.hash_one(entry.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_of_insertions_rehashes_a_small_part_of_the_map() {
        const BATCH_LENGTH: u64 = 100;
        const ENTRY_COUNT: u64 = 500_000;
        let build_id =
            |index: u64| AccountId(index.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes());
        let mut map = ShardedMap::default();
        for start in (0..ENTRY_COUNT).step_by(BATCH_LENGTH as usize) {
            let capacities = Vec::from_iter(map.shards.iter().map(HashTable::capacity));
            (start..start + BATCH_LENGTH)
                .for_each(|index| map.insert_value(build_id(index), index));
            let grown =
                map.shards.iter().zip(capacities).filter(|(shard, old)| shard.capacity() > *old);
            let rehashed_count: u64 = grown.map(|(_, capacity)| capacity as u64).sum();
            assert!(rehashed_count < ENTRY_COUNT / 10, "rehashed_count={rehashed_count}");
        }
        assert!((0..ENTRY_COUNT).all(|index| map.find_value(build_id(index)) == Some(&index)));
        assert_eq!(map.find_value(build_id(ENTRY_COUNT)), None);
    }
}
