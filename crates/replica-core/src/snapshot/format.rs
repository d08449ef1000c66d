//! The two files of a snapshot. Integers are little-endian.
//!
//! ```text
//! ROUND.state    = (data, checksum: u64)...
//! ROUND.manifest = magic: "LCSNAPSH", version: u32, cluster_id: 16 bytes,
//!                  complete_block_count: u64, manifest in the postcard format,
//!                  rule_version: u32 (from version 3), checksum: u64
//! ```
//!
//! Checksums are XXH3-64. That of a chunk is seeded with the round and the chunk's index, so a
//! chunk is valid only at its own offset in a snapshot of its own round.

use std::io::{self, ErrorKind, Read};
use std::ops::{Deref, Range};

use bytes::{Buf, Bytes};
use lanecast_protocol::{ClusterId, Round, RuleVersion, SnapshotManifest};
use lanecast_storage::disk::{DiskFile, check_format_version};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::result_log::BLOCK_RECORD_COUNT;
use crate::result_record::{decode_position, join_fields};

const MAGIC: [u8; 8] = *b"LCSNAPSH";
/// Only a snapshot with a raised rule version needs this version.
const FORMAT_VERSION: u32 = 3;
const BASE_FORMAT_VERSION: u32 = 2;
const CHECKSUM_BYTES: usize = 8;
const CHUNK_BYTES_MAX: u32 = 4 << 20;
/// Keeps every sum and product of a manifest's counts within 64 bits.
const COUNT_MAX: u64 = 1 << 50;
pub(crate) const MANIFEST_FILE_BYTES_MAX: usize = 1 << 20;

/// The content of a manifest file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredSnapshot {
    pub manifest: SnapshotManifest,
    /// The blocks at the start of this replica's result log that are durable.
    pub complete_block_count: u64,
}

pub(crate) fn encode_manifest_file(cluster_id: ClusterId, snapshot: &StoredSnapshot) -> Vec<u8> {
    let raised_version =
        Some(snapshot.manifest.rule_version).filter(|&version| version != RuleVersion::FIRST);
    let format_version = raised_version.map_or(BASE_FORMAT_VERSION, |_| FORMAT_VERSION);
    let mut bytes = build_header(format_version, cluster_id);
    bytes.extend(snapshot.complete_block_count.to_le_bytes());
    postcard::to_extend(&snapshot.manifest, &mut bytes).expect("a manifest is serializable");
    bytes.extend(raised_version.iter().flat_map(|version| version.0.to_le_bytes()));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub(crate) fn decode_manifest_file(
    cluster_id: ClusterId,
    lane_count: usize,
    bytes: &[u8],
) -> io::Result<StoredSnapshot> {
    let (content, _) = (bytes.split_last_chunk())
        .filter(|&(content, checksum)| xxh3_64(content).to_le_bytes() == *checksum)
        .ok_or_else(|| build_error("the manifest has a wrong checksum".to_owned()))?;
    if let Some(&version) = content.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk) {
        check_format_version(u32::from_le_bytes(version), FORMAT_VERSION)?;
    }
    let (content, rule_version) = match content.split_last_chunk() {
        Some((rest, &version)) if rest.starts_with(&build_header(FORMAT_VERSION, cluster_id)) => {
            (rest, RuleVersion(u32::from_le_bytes(version)))
        }
        _ => (content, RuleVersion::FIRST),
    };
    // Version 1 differs from 2 only in that its result log has no times.
    let fields = (1..=FORMAT_VERSION)
        .find_map(|version| content.strip_prefix(&build_header(version, cluster_id)[..]));
    let (&count, fields) = fields.and_then(<[u8]>::split_first_chunk).ok_or_else(|| {
        build_error(format!("expected version={FORMAT_VERSION} and cluster_id={cluster_id}"))
    })?;
    let complete_block_count = u64::from_le_bytes(count);
    let manifest = postcard::from_bytes::<SnapshotManifest>(fields)
        .ok()
        .map(|manifest| SnapshotManifest { rule_version, ..manifest })
        .filter(|manifest| is_valid_manifest(manifest, lane_count))
        .filter(|manifest| complete_block_count <= manifest.result_block_count)
        .ok_or_else(|| build_error(format!("the manifest is invalid for {lane_count} lanes")))?;
    Ok(StoredSnapshot { manifest, complete_block_count })
}

pub(crate) fn is_valid_manifest(manifest: &SnapshotManifest, lane_count: usize) -> bool {
    let SnapshotManifest { order_point, last_result_records, .. } = manifest;
    let positions = last_result_records.iter().map(|&fields| decode_position(&join_fields(fields)));
    let counts = [order_point.round.0, manifest.state_bytes, manifest.result_block_count];
    manifest.entries.len() == lane_count
        && manifest.rule_version >= RuleVersion::FIRST
        && (1..=CHUNK_BYTES_MAX).contains(&manifest.chunk_bytes)
        && counts.iter().all(|&count| count < COUNT_MAX)
        && last_result_records.len() < BLOCK_RECORD_COUNT
        && positions.chain([order_point.position]).is_sorted()
}

pub(crate) fn count_chunks(manifest: &SnapshotManifest) -> u64 {
    manifest.state_bytes.div_ceil(manifest.chunk_bytes.into())
}

/// Returns where the chunk `index` is in the state file. Requires `index < count_chunks(manifest)`.
pub(crate) fn locate_chunk(manifest: &SnapshotManifest, index: u64) -> Range<u64> {
    let chunk_bytes = u64::from(manifest.chunk_bytes);
    let start = index * (chunk_bytes + CHECKSUM_BYTES as u64);
    let data_bytes = chunk_bytes.min(manifest.state_bytes - index * chunk_bytes);
    start..start + data_bytes + CHECKSUM_BYTES as u64
}

/// Returns the stored form of `data`, and its checksum.
pub(crate) fn encode_chunk(round: Round, index: u64, data: &[u8]) -> (Bytes, u64) {
    let checksum = compute_chunk_checksum(round, index, data);
    ([data, &checksum.to_le_bytes()].concat().into(), checksum)
}

/// Returns the checksum of a stored chunk, if it is correct.
pub(crate) fn verify_chunk(round: Round, index: u64, chunk: &[u8]) -> Option<u64> {
    let (data, &checksum) = chunk.split_last_chunk()?;
    Some(compute_chunk_checksum(round, index, data))
        .filter(|expected| expected.to_le_bytes() == checksum)
}

/// Reads and verifies the chunk at `range`. Returns its stored form and its checksum.
pub(crate) fn read_chunk(
    file: &dyn DiskFile,
    round: Round,
    index: u64,
    range: Range<u64>,
) -> io::Result<(Bytes, u64)> {
    let mut chunk = vec![0; (range.end - range.start) as usize];
    file.read_at(&mut chunk, range.start)?;
    let checksum = verify_chunk(round, index, &chunk)
        .ok_or_else(|| build_error(format!("the chunk at index={index} has a wrong checksum")))?;
    Ok((chunk.into(), checksum))
}

/// Yields what the state machine wrote, and verifies each chunk before any of its bytes.
pub(crate) struct StateReader<F> {
    file: F,
    manifest: SnapshotManifest,
    next_index: u64,
    unread: Bytes,
}

impl<F> StateReader<F> {
    pub fn new(file: F, manifest: &SnapshotManifest) -> StateReader<F> {
        StateReader { file, manifest: manifest.clone(), next_index: 0, unread: Bytes::new() }
    }
}

impl<'a, F: Deref<Target = dyn DiskFile + 'a>> Read for StateReader<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (file, manifest, next_index) = (&*self.file, &self.manifest, self.next_index);
        if self.unread.is_empty() && next_index < count_chunks(manifest) {
            let range = locate_chunk(manifest, next_index);
            let (chunk, _) = read_chunk(file, manifest.get_round(), next_index, range)?;
            self.unread = chunk.slice(..chunk.len() - CHECKSUM_BYTES);
            self.next_index += 1;
        }
        let byte_count = buffer.len().min(self.unread.len());
        self.unread.copy_to_slice(&mut buffer[..byte_count]);
        Ok(byte_count)
    }
}

fn compute_chunk_checksum(round: Round, index: u64, data: &[u8]) -> u64 {
    xxh3_64_with_seed(data, xxh3_64([round.0, index].map(u64::to_le_bytes).as_flattened()))
}

fn build_header(version: u32, cluster_id: ClusterId) -> Vec<u8> {
    [&MAGIC[..], &version.to_le_bytes(), &cluster_id.0].concat()
}

fn build_error(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_raised_rule_version_changes_the_manifest_file() {
        let cluster_id = ClusterId([7; 16]);
        let fields = [&b"\x01a\x02\x03\x00"[..], &[0; 64], b"\x00\x00\x04\x05\x06"].concat();
        let manifest: SnapshotManifest = postcard::from_bytes(&fields).unwrap();
        for (version, header, suffix) in
            [(1, b"LCSNAPSH\x02\0\0\0", &b""[..]), (258, b"LCSNAPSH\x03\0\0\0", b"\x02\x01\0\0")]
        {
            let manifest =
                SnapshotManifest { rule_version: RuleVersion(version), ..manifest.clone() };
            let snapshot = StoredSnapshot { manifest, complete_block_count: 0 };
            let bytes = encode_manifest_file(cluster_id, &snapshot);
            let expected = [&header[..], &[7; 16], &[0; 8], &fields, suffix].concat();
            assert_eq!(bytes[..bytes.len() - CHECKSUM_BYTES], expected);
            assert_eq!(decode_manifest_file(cluster_id, 0, &bytes).unwrap(), snapshot);
        }
    }
}
