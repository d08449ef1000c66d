//! The files of a later release are refused, and not taken for damaged ones.

use std::path::Path;

use lanecast_statements::check_statement_versions;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

fn raise_segment_version(bytes: &mut [u8]) {
    let offset = bytes.len() - 12;
    bytes[offset] = 2;
}

fn raise_metadata_version(bytes: &mut [u8]) {
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    content[8] = 2;
    *checksum = xxh3_64(content).to_le_bytes();
}

#[test]
fn directory_of_a_later_release_is_refused() {
    let order = Order::generate(60, BATCH_COUNT);
    for is_segment in [false, true] {
        let replica = build_peer(&order, 100, 200).0;
        let (disk, last_path) = (replica.disk.clone(), replica.list_files().pop().unwrap());
        drop(replica);
        let check = || check_statement_versions(&disk, Path::new(DIRECTORY), ClusterId([1; 16]));
        check().unwrap();
        match is_segment {
            true => disk.modify_file(&last_path, |bytes| raise_segment_version(bytes)),
            false => disk.modify_file(&Path::new(DIRECTORY).join("confirmed"), |bytes| {
                raise_metadata_version(bytes)
            }),
        }
        .unwrap();
        assert!(check().unwrap_err().to_string().contains("format_version=2"));
    }
}

#[test]
fn unconfirmed_segment_of_a_later_release_is_not_removed() {
    let order = Order::generate(61, BATCH_COUNT);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    replica.apply_until(&order, 100);
    replica.take_snapshot();
    let (disk, last_path) = (replica.disk.clone(), replica.list_files().pop().unwrap());
    drop(replica);
    disk.modify_file(&last_path, |bytes| raise_segment_version(bytes)).unwrap();
    drop(start_replica(&disk, OPTIONS));
    assert!(disk.read_file(&last_path).is_ok());
}
