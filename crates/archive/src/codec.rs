//! The fields that segments and blocks share. Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use lanecast_protocol::ClusterId;

use crate::FormatError;

/// Only a segment with ID policies or their horizon needs this version.
pub(crate) const FORMAT_VERSION: u32 = 4;
/// That of all other objects. It has the fields of version 2, but its archives may have fences and nested names.
pub(crate) const BASE_FORMAT_VERSION: u32 = 3;

pub(crate) fn write_header(magic: &str, version: u32, cluster_id: ClusterId, output: &mut Vec<u8>) {
    output.put_slice(magic.as_bytes());
    output.put_u32_le(version);
    output.put_slice(&cluster_id.0);
}

/// Returns the format version and the cluster.
pub(crate) fn read_header(
    magic: &'static str,
    input: &mut Bytes,
) -> Result<(u32, ClusterId), FormatError> {
    if read_slice(input, magic.len())? != magic.as_bytes() {
        return Err(FormatError::WrongMagic(magic));
    }
    match input.try_get_u32_le()? {
        version @ 1..=FORMAT_VERSION => Ok((version, ClusterId(read_array(input)?))),
        version => Err(FormatError::UnknownVersion(version)),
    }
}

/// Returns `object` without its last 32 bytes, which must be the hash of the others.
pub(crate) fn strip_hash(object: &Bytes) -> Result<Bytes, FormatError> {
    let (fields, &hash) = object.split_last_chunk().ok_or(FormatError::Truncated)?;
    (blake3::hash(fields) == hash)
        .then(|| object.slice_ref(fields))
        .ok_or(FormatError::HashMismatch)
}

pub(crate) fn read_slice(input: &mut Bytes, byte_count: usize) -> Result<Bytes, FormatError> {
    (byte_count <= input.len()).then(|| input.split_to(byte_count)).ok_or(FormatError::Truncated)
}

pub(crate) fn read_array<const N: usize>(input: &mut Bytes) -> Result<[u8; N], FormatError> {
    let mut array = [0; N];
    input.try_copy_to_slice(&mut array)?;
    Ok(array)
}

pub(crate) fn check_cluster(actual: ClusterId, expected: ClusterId) -> Result<(), FormatError> {
    (actual == expected).then_some(()).ok_or(FormatError::ForeignCluster { actual, expected })
}

pub(crate) fn check_field(name: &str, actual: u64, expected: u64) -> Result<(), FormatError> {
    let describe_mismatch = || format!("the object has {name}={actual}; expected {expected}");
    (actual == expected).then_some(()).ok_or_else(|| FormatError::InvalidField(describe_mismatch()))
}
