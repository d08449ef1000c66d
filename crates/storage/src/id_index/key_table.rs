//! The hash table of a memtable: from a key to the indexes of the records that may have it.
//!
//! Its cost is cache misses. A slot holds both a tag and a record index, and probing is linear, so
//! an operation touches one cache line, which the caller can load in advance for a whole batch.

use lanecast_protocol::{IdKey, prefetch_value};

const EMPTY_SLOT: u32 = u32::MAX;

pub(super) struct KeyTable {
    /// A power of two of slots, at most half of them used. The bits of a used slot that are in
    /// `get_index_mask` are a record index, which is never all ones; the others are the key's tag.
    slots: Vec<u32>,
}

impl KeyTable {
    /// Returns a table for record indexes below `capacity`, with all of its memory written.
    pub fn new(capacity: usize) -> KeyTable {
        assert!(capacity <= 1 << 30, "capacity={capacity} exceeds 2^30");
        KeyTable { slots: vec![EMPTY_SLOT; (2 * capacity).next_power_of_two()] }
    }

    #[inline]
    fn get_index_mask(&self) -> usize {
        self.slots.len() - 1
    }

    /// Returns the first slot index and the tag. The low bits of a key are already a keyed hash.
    #[inline]
    fn split_key(&self, key: IdKey) -> (usize, usize) {
        let (hash, mask) = (key.0 as u32 as usize, self.get_index_mask());
        (hash & mask, hash & !mask)
    }

    /// Loads the first slot of `key` into the CPU cache.
    #[inline]
    pub fn prefetch_slot(&self, key: IdKey) {
        prefetch_value(&self.slots[self.split_key(key).0]);
    }

    /// Requires that `record_index` is new to the table and below its capacity.
    #[inline]
    pub fn insert_key(&mut self, key: IdKey, record_index: usize) {
        let (mut slot_index, tag) = self.split_key(key);
        while self.slots[slot_index] != EMPTY_SLOT {
            slot_index = (slot_index + 1) & self.get_index_mask();
        }
        self.slots[slot_index] = (tag | record_index) as u32;
    }

    /// Returns the index of every record with `key`, and rarely one with another key.
    #[inline]
    pub fn iterate_candidates(&self, key: IdKey) -> impl Iterator<Item = usize> {
        let ((first_index, tag), mask) = (self.split_key(key), self.get_index_mask());
        (first_index..)
            .map(move |slot_index| self.slots[slot_index & mask])
            .take_while(|&slot| slot != EMPTY_SLOT)
            .filter(move |&slot| slot as usize & !mask == tag)
            .map(move |slot| slot as usize & mask)
    }

    pub fn clear(&mut self) {
        self.slots.fill(EMPTY_SLOT);
    }
}
