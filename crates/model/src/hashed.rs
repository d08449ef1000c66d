//! Shared values with a precomputed hash, so that a state is cheap to copy and to fingerprint.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3Default;

pub fn compute_hash(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Compares by its 64-bit hash, as `stateright` compares states.
pub struct Hashed<T> {
    hash: u64,
    value: Arc<T>,
}

impl<T: Hash> Hashed<T> {
    pub fn new(value: T) -> Hashed<T> {
        Hashed { hash: compute_hash(&value), value: Arc::new(value) }
    }

    pub fn get_hash(&self) -> u64 {
        self.hash
    }

    /// Adds this value to `set`, which is sorted by hash. Returns whether it is new.
    pub fn insert_into(&self, set: &mut Vec<Hashed<T>>) -> bool {
        let position = set.binary_search_by_key(&self.hash, Hashed::get_hash);
        position.map_err(|index| set.insert(index, self.clone())).is_err()
    }
}

impl<T> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Hashed { hash: self.hash, value: self.value.clone() }
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Hash for Hashed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

impl<T> PartialEq for Hashed<T> {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl<T: std::fmt::Debug> std::fmt::Debug for Hashed<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.value.fmt(formatter)
    }
}
