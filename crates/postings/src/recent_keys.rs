//! A set of the latest keys, for frequent insertions and rare lookups.

use std::collections::VecDeque;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use xxhash_rust::xxh3::xxh3_128;

const KEY_COUNT_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct RecentKeys {
    /// The hashes of the latest `KEY_COUNT_MAX` insertions, oldest first.
    hashes: VecDeque<u128>,
    /// The occurrences of each hash among the first `indexed_count`. Only a lookup extends the index.
    hash_counts: HashMap<u128, u32>,
    indexed_count: usize,
}

impl RecentKeys {
    pub fn insert_key(&mut self, key: &[u8]) {
        if self.hashes.len() == KEY_COUNT_MAX
            && let Some(hash) = self.hashes.pop_front()
            && let Entry::Occupied(count) = self.hash_counts.entry(hash)
        {
            count.replace_entry_with(|_, count| (count > 1).then(|| count - 1));
            self.indexed_count -= 1;
        }
        self.hashes.push_back(xxh3_128(key));
    }

    pub fn contains_key(&mut self, key: &[u8]) -> bool {
        for &hash in self.hashes.range(self.indexed_count..) {
            *self.hash_counts.entry(hash).or_default() += 1;
        }
        self.indexed_count = self.hashes.len();
        self.hash_counts.contains_key(&xxh3_128(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_evicted_with_its_latest_insertion() {
        let mut keys = RecentKeys::default();
        [b"a", b"b", b"a"].iter().for_each(|key| keys.insert_key(*key));
        assert!(keys.contains_key(b"b"));
        (1..KEY_COUNT_MAX).for_each(|_| keys.insert_key(b"c"));
        assert!(keys.contains_key(b"a") && !keys.contains_key(b"b"));
        (0..=KEY_COUNT_MAX).for_each(|_| keys.insert_key(b"d"));
        assert!(keys.contains_key(b"d"));
        assert_eq!((keys.hashes.len(), keys.hash_counts.len()), (KEY_COUNT_MAX, 1));
    }
}
