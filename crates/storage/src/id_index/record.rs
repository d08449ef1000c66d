//! A key with its record, and their encoding in a page.

pub(super) use lanecast_protocol::{
    ID_RECORD_BYTES as RECORD_BYTES, decode_id_record as decode_record,
    encode_id_record as encode_record,
};
use lanecast_protocol::{IdKey, IdRecord};

pub(super) type KeyedRecord = (IdKey, IdRecord);

/// Maps `key` uniformly to `0..bucket_count`. The result never decreases as `key` rises.
#[inline]
pub(super) fn compute_bucket(key: IdKey, bucket_count: u64) -> u64 {
    (((key.0 >> 64) * u128::from(bucket_count)) >> 64) as u64
}

/// Returns the digest of a run that holds `records`. The digest of a union is the XOR of the
/// digests of its parts, so a merge knows it before it writes the first page.
pub(super) fn compute_digest(records: &[KeyedRecord]) -> u64 {
    records.iter().fold(0, |digest, (key, record)| digest ^ key.0 as u64 ^ record.get_position().0)
}
