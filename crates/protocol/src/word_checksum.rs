//! A checksum of a few integers, and a value that keeps one while it waits in a queue.

use std::fmt::Debug;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

/// Odd, so that each step is a bijection: a change of any one word changes the checksum.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A checksum of a sequence of 64-bit words. `docs/wire-protocol.md` specifies it for clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WordChecksum(u64);

impl Default for WordChecksum {
    fn default() -> WordChecksum {
        WordChecksum(1)
    }
}

impl WordChecksum {
    #[inline]
    pub fn add_word(&mut self, word: u64) {
        self.0 = (self.0.rotate_left(5) ^ word).wrapping_mul(MULTIPLIER);
    }

    pub(crate) fn to_word(self) -> u64 {
        self.0
    }

    /// Adds the fields of `value`. A derived `Hash` is not portable, so the result must not leave this process.
    #[inline]
    fn from_hash(value: impl Hash) -> WordChecksum {
        let mut hasher = WordHasher(WordChecksum::default());
        value.hash(&mut hasher);
        hasher.0
    }
}

struct WordHasher(WordChecksum);

macro_rules! write_as_word {
    ($($method:ident $type:ty),*) => {$(
        #[inline]
        fn $method(&mut self, value: $type) {
            self.0.add_word(value as u64);
        }
    )*};
}

impl Hasher for WordHasher {
    write_as_word!(write_u8 u8, write_u16 u16, write_u32 u32, write_u64 u64, write_usize usize);

    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u8(byte));
    }

    fn finish(&self) -> u64 {
        self.0.0
    }
}

/// A value with a checksum of itself and of a key, such as the key of the map that holds it.
#[derive(Clone, Copy, Debug)]
pub struct Checked<T> {
    value: T,
    checksum: WordChecksum,
}

impl<T: Copy + Debug + Hash> Checked<T> {
    #[inline]
    pub fn new(value: T) -> Checked<T> {
        Checked::with_key((), value)
    }

    #[inline]
    pub fn with_key(key: impl Hash, value: T) -> Checked<T> {
        Checked { value, checksum: WordChecksum::from_hash((key, value)) }
    }

    /// # Panics
    /// If this process's memory has changed the value.
    #[inline]
    pub fn read_value(&self) -> T {
        self.read_with_key(())
    }

    /// # Panics
    /// If this process's memory has changed the value, or `key` differs from that of `with_key`.
    #[inline]
    pub fn read_with_key(&self, key: impl Hash) -> T {
        let value = self.value;
        if WordChecksum::from_hash((key, value)) != self.checksum {
            self.report_corruption();
        }
        value
    }

    /// For a search, whose outcome the caller then reads with its checksum.
    #[inline]
    pub fn get_unverified(&self) -> &T {
        &self.value
    }

    #[cold]
    fn report_corruption(&self) -> ! {
        panic!("{:?} or its key is corrupt in this process's memory", self.value)
    }
}

impl<T: Copy + Debug + Default + Hash> Default for Checked<T> {
    fn default() -> Checked<T> {
        Checked::new(T::default())
    }
}
