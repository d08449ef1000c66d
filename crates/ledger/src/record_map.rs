//! A map of fixed-size records, whose first two words are the key.
//!
//! A clone shares the shards, and the first write to a shared one copies it, so a snapshot begins in
//! constant time. The canonical order is by shard, then by key. Both it and the checksum depend only on
//! the set of records.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::{DefaultHashBuilder, HashTable};
use lanecast_protocol::prefetch_value;

pub(crate) const SHARD_COUNT: usize = 1 << 12;

pub(crate) type RecordKey = [u64; 2];

#[derive(Clone, Default)]
struct Shard<const N: usize> {
    records: HashTable<[u64; N]>,
    /// The wrapping sum of `hash_words` over `records`.
    checksum: u64,
}

#[derive(Clone, Default)]
pub(crate) struct RecordMap<const N: usize> {
    /// Has a random seed, so that no client can choose keys that collide within a shard.
    hasher: DefaultHashBuilder,
    /// Empty before the first insertion.
    shards: Vec<Arc<Shard<N>>>,
    record_count: usize,
    checksum: u64,
    next_verified_index: usize,
}

/// The digest and the snapshot format depend on it.
#[inline]
pub(crate) fn hash_words(words: &[u64]) -> u64 {
    words.iter().fold(0x2d35_8dcc_aa6c_78a5, |hash, word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        (product >> 64) as u64 ^ product as u64
    })
}

#[inline]
pub(crate) fn compute_shard_index(key: RecordKey) -> usize {
    hash_words(&key) as usize % SHARD_COUNT
}

#[inline]
pub(crate) fn get_key<const N: usize>(record: &[u64; N]) -> RecordKey {
    [record[0], record[1]]
}

impl<const N: usize> RecordMap<N> {
    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    #[inline]
    pub fn find_record(&self, key: RecordKey) -> Option<&[u64; N]> {
        let shard = self.shards.get(compute_shard_index(key))?;
        shard.records.find(self.hasher.hash_one(key), |record| get_key(record) == key)
    }

    #[inline]
    pub fn prefetch_shard(&self, key: RecordKey) {
        self.shards
            .get(compute_shard_index(key))
            .into_iter()
            .for_each(|shard| prefetch_value(&shard.checksum));
    }

    /// Starts to load the first record that a search for `key` would compare, without waiting for it.
    #[inline]
    pub fn prefetch_record(&self, key: RecordKey) {
        let Some(shard) = self.shards.get(compute_shard_index(key)) else { return };
        if let Some(record) = shard.records.find(self.hasher.hash_one(key), |_| true) {
            prefetch_value(&record[0]);
            prefetch_value(&record[N - 1]);
        }
    }

    /// Requires that the key of `record` is absent.
    pub fn insert_record(&mut self, record: [u64; N]) {
        if self.shards.is_empty() {
            self.shards = std::iter::repeat_n(Arc::default(), SHARD_COUNT).collect();
        }
        let shard = Arc::make_mut(&mut self.shards[compute_shard_index(get_key(&record))]);
        let hash_key = |record: &[u64; N]| self.hasher.hash_one(get_key(record));
        shard.records.insert_unique(hash_key(&record), record, hash_key);
        let hash = hash_words(&record);
        shard.checksum = shard.checksum.wrapping_add(hash);
        self.checksum = self.checksum.wrapping_add(hash);
        self.record_count += 1;
    }

    /// Inserts `record`, or overwrites the one with its key.
    pub fn replace_record(&mut self, record: [u64; N]) {
        let key = get_key(&record);
        if let Some(shard) = self.shards.get_mut(compute_shard_index(key)).map(Arc::make_mut)
            && let Some(stored) =
                shard.records.find_mut(self.hasher.hash_one(key), |stored| get_key(stored) == key)
        {
            let change = hash_words(&record).wrapping_sub(hash_words(stored));
            *stored = record;
            shard.checksum = shard.checksum.wrapping_add(change);
            self.checksum = self.checksum.wrapping_add(change);
        } else {
            self.insert_record(record);
        }
    }

    pub fn remove_record(&mut self, key: RecordKey) -> Option<[u64; N]> {
        let shard = Arc::make_mut(self.shards.get_mut(compute_shard_index(key))?);
        let is_match = |record: &[u64; N]| get_key(record) == key;
        let (record, _) =
            shard.records.find_entry(self.hasher.hash_one(key), is_match).ok()?.remove();
        let hash = hash_words(&record);
        shard.checksum = shard.checksum.wrapping_sub(hash);
        self.checksum = self.checksum.wrapping_sub(hash);
        self.record_count -= 1;
        Some(record)
    }

    pub fn count_shard_records(&self, index: usize) -> usize {
        self.shards.get(index).map_or(0, |shard| shard.records.len())
    }

    /// Keeps only the `count` records of the shard at `index` with the highest ranks, which must all differ.
    /// Requires that the shard has more, and returns those in an order that must not affect the state.
    pub fn retain_highest<R: Ord>(
        &mut self,
        index: usize,
        count: usize,
        get_rank: impl Fn(&[u64; N]) -> R,
    ) -> Vec<[u64; N]> {
        let mut records = Vec::from_iter(self.iter_shard(index).copied());
        let removed_count = records.len() - count;
        let (removed, ..) = records.select_nth_unstable_by_key(removed_count, get_rank);
        let hash = removed.iter().map(|record| hash_words(record)).fold(0, u64::wrapping_add);
        // Removals would leave markers in the table, which make it grow.
        let shard = Arc::make_mut(&mut self.shards[index]);
        let hash_key = |record: &[u64; N]| self.hasher.hash_one(get_key(record));
        shard.records.clear();
        for record in &records[removed_count..] {
            shard.records.insert_unique(hash_key(record), *record, hash_key);
        }
        shard.checksum = shard.checksum.wrapping_sub(hash);
        self.checksum = self.checksum.wrapping_sub(hash);
        self.record_count -= removed_count;
        records.truncate(removed_count);
        records
    }

    /// The order differs between processes, so it must not affect the state.
    #[expect(clippy::disallowed_methods, reason = "callers sort, sum or only propose")]
    pub fn iter_shard(&self, index: usize) -> impl Iterator<Item = &[u64; N]> {
        self.shards.get(index).into_iter().flat_map(|shard| shard.records.iter())
    }

    /// Returns the records of the shard at `index` in the canonical order, and ends the sharing of that shard.
    /// Only further calls of this method may follow.
    pub fn take_sorted_shard(&mut self, index: usize) -> Vec<[u64; N]> {
        let mut records = Vec::from_iter(self.iter_shard(index).copied());
        records.sort_unstable();
        self.shards.get_mut(index).into_iter().for_each(|shard| *shard = Arc::default());
        records
    }

    /// Checks that the shard at `index` holds what was written to it.
    pub fn verify_shard(&self, index: usize) -> Result<(), String> {
        let actual = self.iter_shard(index).map(|record| hash_words(record));
        let expected = self.shards.get(index).map_or(0, |shard| shard.checksum);
        match actual.fold(0, u64::wrapping_add) == expected {
            true => Ok(()),
            false => Err(format!("the holds or controls of shard={index} fail their checksum")),
        }
    }

    pub fn verify_next_shard(&mut self) -> Result<(), String> {
        self.next_verified_index = (self.next_verified_index + 1) % SHARD_COUNT;
        self.verify_shard(self.next_verified_index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_with_a_flipped_bit_fails_the_checksum_of_its_shard_but_not_of_a_clone() {
        let mut intact = RecordMap::default();
        intact.insert_record([1, 2, 3]);
        let index = compute_shard_index([1, 2]);
        for bit_index in 0..3 * 64 {
            let mut damaged = intact.clone();
            for record in &mut Arc::make_mut(&mut damaged.shards[index]).records {
                record[bit_index / 64] ^= 1 << (bit_index % 64);
            }
            assert!((0..SHARD_COUNT).any(|_| damaged.verify_next_shard().is_err()));
            assert_eq!(intact.verify_shard(index), Ok(()));
        }
    }
}
