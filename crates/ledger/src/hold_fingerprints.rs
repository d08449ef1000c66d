//! The fingerprints of ended holds. A search has no false negative, and a full shard matches every key.
//!
//! A clone shares the shards, as that of a [`RecordMap`](crate::record_map::RecordMap) does, and a key has the same
//! shard in both.

use std::io::{self, Read};
use std::sync::Arc;

use crate::record_map::{RecordKey, SHARD_COUNT, compute_shard_index, hash_words};

/// A shard that would exceed this is full, and frees its fingerprints.
pub(crate) const FINGERPRINT_COUNT_MAX: usize = 24_576;

struct Shard {
    /// In ascending order. `None` once the shard is full.
    fingerprints: Option<Vec<u32>>,
    /// The wrapping sum of the hashes of `fingerprints`, or 1 once the shard is full.
    checksum: u64,
}

impl Shard {
    fn new(fingerprints: Option<Vec<u32>>) -> Shard {
        Shard { checksum: compute_checksum(fingerprints.as_deref()), fingerprints }
    }
}

#[derive(Clone, Default)]
pub(crate) struct HoldFingerprints {
    /// Empty before the first insertion.
    shards: Vec<Arc<Shard>>,
    checksum: u64,
    next_verified_index: usize,
}

fn compute_fingerprint(key: RecordKey) -> u32 {
    (hash_words(&key) >> 32) as u32
}

fn compute_checksum(fingerprints: Option<&[u32]>) -> u64 {
    fingerprints.map_or(1, |fingerprints| {
        let hashes = fingerprints.iter().map(|&fingerprint| hash_words(&[fingerprint.into()]));
        hashes.fold(0, u64::wrapping_add)
    })
}

impl HoldFingerprints {
    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn may_contain(&self, key: RecordKey) -> bool {
        self.shards.get(compute_shard_index(key)).is_some_and(|shard| {
            (shard.fingerprints.as_ref())
                .is_none_or(|sorted| sorted.binary_search(&compute_fingerprint(key)).is_ok())
        })
    }

    /// Requires that all `keys` are of the shard at `index`.
    pub fn insert_keys(&mut self, index: usize, keys: impl Iterator<Item = RecordKey>) {
        self.allocate_shards();
        let Shard { fingerprints: Some(previous), checksum } = &*self.shards[index] else { return };
        let mut added = Vec::from_iter(keys.map(compute_fingerprint));
        let count = previous.len() + added.len();
        if count > FINGERPRINT_COUNT_MAX {
            return self.replace_shard(index, Shard::new(None));
        }
        added.sort_unstable();
        let (mut merged, mut rest) = (Vec::with_capacity(count), &previous[..]);
        for &fingerprint in &added {
            // A sequential scan gets its memory prefetched, unlike a binary search.
            let skipped = rest.chunks_exact(16).take_while(|chunk| chunk[15] < fingerprint);
            let start = skipped.count() * 16;
            let lower = rest[start..].iter().take(16).filter(|&&other| other < fingerprint);
            merged.extend(rest.split_off(..start + lower.count()).expect("the count is of rest"));
            merged.push(fingerprint);
        }
        merged.extend(rest);
        let checksum = checksum.wrapping_add(compute_checksum(Some(&added)));
        self.replace_shard(index, Shard { fingerprints: Some(merged), checksum });
    }

    fn allocate_shards(&mut self) {
        if self.shards.is_empty() {
            self.shards.resize(SHARD_COUNT, Arc::new(Shard::new(Some(Vec::new()))));
        }
    }

    fn replace_shard(&mut self, index: usize, shard: Shard) {
        let change = shard.checksum.wrapping_sub(self.shards[index].checksum);
        self.checksum = self.checksum.wrapping_add(change.wrapping_mul(2 * index as u64 + 1));
        self.shards[index] = Arc::new(shard);
    }

    pub fn verify_next_shard(&mut self) -> Result<(), String> {
        let index = (self.next_verified_index + 1) % SHARD_COUNT;
        self.next_verified_index = index;
        match self.shards.get(index) {
            Some(shard) if compute_checksum(shard.fingerprints.as_deref()) != shard.checksum => {
                Err(format!("the hold fingerprints of shard={index} fail their checksum"))
            }
            _ => Ok(()),
        }
    }

    /// Appends the last shard to a snapshot, and removes it. Returns whether more remain. Only further calls of this
    /// method may follow.
    pub fn write_last_shard(&mut self, output: &mut Vec<u8>) -> bool {
        if let Some(shard) = self.shards.pop() {
            let count = shard.fingerprints.as_ref().map_or(u32::MAX, |sorted| sorted.len() as u32);
            let words = [&count].into_iter().chain(shard.fingerprints.iter().flatten());
            output.extend(words.flat_map(|word| word.to_le_bytes()));
        }
        !self.shards.is_empty()
    }

    /// Reads what [`HoldFingerprints::write_last_shard`] has written of all shards. Returns `None` if that is invalid.
    pub fn read_shards(input: &mut dyn Read) -> io::Result<Option<HoldFingerprints>> {
        let (mut table, mut words) = (HoldFingerprints::default(), Vec::new());
        table.allocate_shards();
        for index in (0..SHARD_COUNT).rev() {
            let mut count = [0; 4];
            input.read_exact(&mut count)?;
            let count = u32::from_le_bytes(count);
            if count == u32::MAX {
                table.replace_shard(index, Shard::new(None));
                continue;
            }
            if count as usize > FINGERPRINT_COUNT_MAX {
                return Ok(None);
            }
            words.resize(count as usize, [0; 4]);
            input.read_exact(words.as_flattened_mut())?;
            let fingerprints = Vec::from_iter(words.iter().copied().map(u32::from_le_bytes));
            if !fingerprints.is_sorted() {
                return Ok(None);
            }
            table.replace_shard(index, Shard::new(Some(fingerprints)));
        }
        Ok(Some(table))
    }
}
