//! The two files of a replica's snapshot. The module is private, so it is included.

#[path = "../../replica-core/src/snapshot/format.rs"]
mod format;

use std::io::Read;
use std::path::Path;

use format::{
    StateReader, StoredSnapshot, decode_manifest_file, encode_chunk, encode_manifest_file,
};
use lanecast_protocol::{EntryId, OrderPoint, Position, Round, SnapshotManifest};
use lanecast_storage::disk::{Disk, DiskFile, MemoryDisk, OpenMode};
use xxhash_rust::xxh3::xxh3_64;

use crate::input::CONFIG;

const STATE: &[u8] = b"the state";
const ROUND: Round = Round(9);
const CHUNK_BYTES: usize = 4;

pub fn create_file() -> Box<dyn DiskFile> {
    let disk = MemoryDisk::default();
    disk.create_directory(Path::new("/replica")).unwrap();
    disk.open_file(Path::new("/replica/file"), OpenMode::Create).unwrap()
}

/// The input is a manifest file without its checksum. Whatever it states, the state file of [`STATE`]
/// yields a prefix of that state.
pub fn check_files(input: &[u8]) -> bool {
    let bytes = [input, &xxh3_64(input).to_le_bytes()].concat();
    let decode_file = |bytes: &[u8]| decode_manifest_file(CONFIG.cluster_id, 1, bytes).ok();
    let Some(snapshot) = decode_file(&bytes) else { return false };
    let encoded = encode_manifest_file(CONFIG.cluster_id, &snapshot);
    assert!(encoded.len() <= format::MANIFEST_FILE_BYTES_MAX);
    assert_eq!(decode_file(&encoded).as_ref(), Some(&snapshot));

    let chunks =
        STATE.chunks(CHUNK_BYTES).zip(0..).map(|(data, index)| encode_chunk(ROUND, index, data).0);
    let (file, mut state) = (create_file(), Vec::new());
    file.write_at(&Vec::from_iter(chunks.flatten()), 0).unwrap();
    let result = StateReader::new(&*file, &snapshot.manifest).read_to_end(&mut state);
    assert!(STATE.starts_with(&state), "state={state:?}");
    result.is_ok_and(|length| length as u64 == snapshot.manifest.state_bytes)
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let manifest = SnapshotManifest {
        state_machine: "ledger".to_owned(),
        order_point: OrderPoint { round: ROUND, position: Position(5000) },
        entries: vec![EntryId::default()],
        chain_hash: [1; 32],
        state_digest: [2; 32],
        result_block_count: 2,
        last_result_records: vec![(4000, 3), (4001, 1)],
        state_bytes: STATE.len() as u64,
        chunk_bytes: CHUNK_BYTES as u32,
        content_checksum: 7,
        rule_version: Default::default(),
    };
    let bytes = encode_manifest_file(
        CONFIG.cluster_id,
        &StoredSnapshot { manifest, complete_block_count: 1 },
    );
    vec![bytes[..bytes.len() - 8].to_vec()]
}
