//! The keys and values of the ID index.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};
use twox_hash::XxHash3_64;

use crate::{Position, Transaction};

/// The keyed 128-bit hash of a (client, transaction ID) pair. Its bits are uniformly distributed,
/// and clients cannot predict them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdKey(pub u128);

/// Tells a retry (`duplicate`) from a reused ID (`conflict`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadHash(pub u64);

/// What the ID index stores about a transaction whose position is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdRecord {
    pub position: Position,
    pub payload_hash: PayloadHash,
}

/// Hashes transactions under the cluster's secret key, which all lane nodes share.
#[derive(Clone, Copy)]
pub struct IdHasher(SipHasher13);

impl IdHasher {
    pub fn new(secret_key: &[u8; 16]) -> IdHasher {
        IdHasher(SipHasher13::new_with_key(secret_key))
    }

    #[inline]
    pub fn hash_transaction(&self, transaction: Transaction<'_>) -> (IdKey, PayloadHash) {
        let mut hasher = self.0;
        hasher.write(&transaction.client_id.0.to_le_bytes());
        hasher.write(transaction.id);
        let key = hasher.finish128().as_u128();
        // For a payload of 234 bytes this takes 23 ns, and the same function of `xxhash-rust` 40.
        let payload_hash = XxHash3_64::oneshot_with_seed(key as u64, transaction.payload);
        (IdKey(key), PayloadHash(payload_hash))
    }
}
