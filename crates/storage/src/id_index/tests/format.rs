//! Byte fixtures. A change here needs a new `FORMAT_VERSION`.

use xxhash_rust::xxh3::xxh3_64;

use super::super::page::PAGE_BYTES;
use super::*;

const RECORD: KeyedRecord = (
    IdKey(0x0f0e0d0c_0b0a0908_07060504_03020100),
    IdRecord::new(Position(0x2221), PayloadHash(0x3231), false),
);

const MANIFEST_1_HEX: &str = "4c43494d 0100 30313233343536373839616263646566 \
    02 00 00 00 00 07 01 00 00 02 01 a1c68898c0a0818307 00 a244 00 a244 00 1dc1cd79708e8d06";
const MANIFEST_2_HEX: &str = "4c43494d 0200 30313233343536373839616263646566 \
    02 00 00 00 00 00 07 01 00 00 02 01 a1c68898c0a0818307 00 a244 00 \
    ffffffff0f ffffffff0f 01 00 01 00 01 00 00 a244 00 00 d1da2407a1076098";

const MANIFEST_3_HEX: &str = "4c43494d 0300 30313233343536373839616263646566 \
    02 00 00 00 00 00 07 01 00 00 02 01 a1c68898c0a0818307 00 a244 00 \
    ffffffff0f ffffffff0f 01 00 01 00 01 00 00 a244 00 00 01 09 6fb50da2691c72b7";

const MANIFEST_4_HEX: &str = "4c43494d 0400 30313233343536373839616263646566 \
    02 00 00 00 00 00 07 01 00 00 02 01 a1c68898c0a0818307 00 a244 00 \
    ffffffff0f ffffffff0f 01 00 01 00 01 00 00 a244 00 00 01 09 76e85847f132e0bb";

#[test]
fn top_bit_of_the_position_marks_a_record_that_can_expire() {
    let record = (RECORD.0, IdRecord::new(RECORD.1.get_position(), RECORD.1.payload_hash, true));
    let bytes = lanecast_protocol::encode_id_record(record);
    assert_eq!(bytes[16..], decode_hex("2122000000000080 3132000000000000"));
    assert_eq!(lanecast_protocol::decode_id_record(&bytes), record);
}

fn build_page(payload_hex: &str, trailer_hex: &str) -> Vec<u8> {
    let mut page = decode_hex(payload_hex);
    page.resize(PAGE_BYTES - 32, 0);
    [page, decode_hex(trailer_hex)].concat()
}

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

fn build_fixture(manifest_hex: &str) -> DirectoryImage {
    let manifest = decode_hex(manifest_hex);
    let filter_page = build_page(
        "0100000000000000 1000000000000000 0000000001000000 0100000000000000 \
         0800000000000000 0000010000000000 0000010000000000 0200000000000000",
        "4c434952 0100 30313233343536373839616263646566 4000 32cc845ea1c53899",
    );
    let record_page = build_page(
        "000102030405060708090a0b0c0d0e0f 2122000000000000 3132000000000000",
        "4c434952 0100 30313233343536373839616263646566 2000 85321af1ea19a9fb",
    );
    let run_file = [filter_page, record_page].concat();
    DirectoryImage::from([("manifest".into(), manifest), ("000000000000.runs".into(), run_file)])
}

#[test]
fn written_files_equal_the_fixture() {
    let directory = tempdir().unwrap();
    let mut index = IdIndex::open(directory.path(), CLUSTER_ID, build_options()).unwrap();
    index.insert_batch(LaneId(1), LogIndex(7), &[RECORD]).unwrap();
    index.set_key_check(9);
    index.flush_batches().unwrap();
    assert_eq!(read_image(directory.path()), build_fixture(MANIFEST_4_HEX));
}

#[test]
fn fixture_of_each_version_is_readable() {
    for (manifest_hex, key_check) in [
        (MANIFEST_1_HEX, None),
        (MANIFEST_2_HEX, None),
        (MANIFEST_3_HEX, Some(9)),
        (MANIFEST_4_HEX, Some(9)),
    ] {
        let directory = write_image(&build_fixture(manifest_hex));
        let mut index = IdIndex::open(directory.path(), CLUSTER_ID, build_options()).unwrap();
        let mut answers = Vec::new();
        index
            .look_up(&[0, 1].map(|lane| build_lookup(LaneId(lane), RECORD)), &mut answers)
            .unwrap();
        assert_eq!(answers, [None, Some(RECORD.1)]);
        assert_eq!(index.get_indexed_through(LaneId(1)), LogIndex(7));
        assert_eq!(index.get_key_check(), key_check);
    }
}

/// A second flush makes the runs of the fixture's lane merge, and their output is spilled.
#[test]
fn layout_of_a_disk_filter_and_its_manifest_is_stable() {
    let directory = write_image(&build_fixture(MANIFEST_1_HEX));
    let options = IdIndexOptions { filter_bytes_max: 0, merge_fan_in: 2, ..build_options() };
    let mut index = open_index(directory.path(), options).unwrap();
    let records: Vec<_> = (0..20_000).map(generate_record).collect();
    index.insert_batch(LaneId(1), LogIndex(8), &records).unwrap();
    complete_merges(&mut index);
    let image = read_image(directory.path());
    let digests = ["manifest", "000000000003.runs"].map(|name| xxh3_64(&image[name]));
    assert_eq!(digests, [7511564129717532627, 98377305950697863]);
}

/// Pins the mapping of keys to filter blocks and home pages, which one record does not exercise.
#[test]
fn layout_of_a_large_run_is_stable() {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    let records: Vec<_> = (0..20_000).map(generate_record).collect();
    index.insert_batch(LaneId(0), LogIndex(1), &records).unwrap();
    index.flush_batches().unwrap();
    assert_eq!(xxh3_64(&read_image(directory.path())["000000000000.runs"]), 3421860008336855249);
}

#[test]
fn later_version_is_refused() {
    let mut image = build_fixture(MANIFEST_2_HEX);
    let manifest = image.get_mut("manifest").unwrap();
    manifest[4] = 5;
    let (content, checksum) = manifest.split_last_chunk_mut().unwrap();
    *checksum = xxh3_64(content).to_le_bytes();
    let result = open_index(write_image(&image).path(), build_options()).map(drop);
    assert!(
        matches!(result, Err(IdIndexError::UnsupportedVersion { actual: 5, .. })),
        "{result:?}"
    );
}
