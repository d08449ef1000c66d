//! A key with its record, and their encoding in a page.

use lanecast_protocol::{IdKey, IdRecord, PayloadHash, Position};

pub(super) const RECORD_BYTES: usize = 32;

pub(super) type KeyedRecord = (IdKey, IdRecord);

/// Encodes `key: u128, position: u64, payload_hash: u64`, little-endian.
#[inline]
pub(super) fn encode_record((key, record): KeyedRecord) -> [u8; RECORD_BYTES] {
    let mut bytes = [0; RECORD_BYTES];
    bytes[..16].copy_from_slice(&key.0.to_le_bytes());
    bytes[16..24].copy_from_slice(&record.position.0.to_le_bytes());
    bytes[24..].copy_from_slice(&record.payload_hash.0.to_le_bytes());
    bytes
}

#[inline]
pub(super) fn decode_record(bytes: &[u8; RECORD_BYTES]) -> KeyedRecord {
    let (words, _) = bytes.as_chunks();
    let [low, high, position, hash] = std::array::from_fn(|index| u64::from_le_bytes(words[index]));
    let key = IdKey(u128::from(high) << 64 | u128::from(low));
    (key, IdRecord { position: Position(position), payload_hash: PayloadHash(hash) })
}

/// Maps `key` uniformly to `0..bucket_count`. The result never decreases as `key` rises.
#[inline]
pub(super) fn compute_bucket(key: IdKey, bucket_count: u64) -> u64 {
    (((key.0 >> 64) * u128::from(bucket_count)) >> 64) as u64
}

/// Returns the digest of a run that holds `records`. The digest of a union is the XOR of the
/// digests of its parts, so a merge knows it before it writes the first page.
pub(super) fn compute_digest(records: &[KeyedRecord]) -> u64 {
    records.iter().fold(0, |digest, (key, record)| digest ^ key.0 as u64 ^ record.position.0)
}
