//! The bytes on disk. A change to a fixture requires a new format version.

use std::io::ErrorKind;
use std::path::Path;

use lanecast_protocol::{
    Batch, CommitTime, Entry, EntryId, LaneCheckpoint, LaneId, LogIndex, LogPoint, Round,
    StoredBatch, Term, WalRecord,
};
use lanecast_storage::WalOptions;
use lanecast_storage::disk::SECTOR_BYTES;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

const IDENTITY_FILE: &str = r#"format_version = 1
cluster_id = "c1c1c1c1c1c1c1c1c1c1c1c1c1c1c1c1"
node_id = 3
layout_hash = "ffffffffffffffff"
directory_id = "00000000000000d1"
checksum = "26a17a2f"
"#;

/// The offsets and the hexadecimal bytes of a segment. All other bytes are zero.
const SEGMENT: [(usize, &[&str]); 3] = [
    (0, &["4c414e452d57414c 04000000 c1c1c1c1c1c1c1c1c1c1c1c1c1c1c1c1 0300 d100000000000000"]),
    (508, &["1cefce95"]),
    (
        512,
        &[
            // The group header and the term.
            "c25c90243a09b1a5 00020000 67000000 31dd5e66 0000 0000",
            "05000000 ee5f4549 00 02 838004",
            // The entry with a batch.
            "2b000000 aad1cec4 01 02 00 01 01 0000000000000000 2a94529b259872ff 00 00 10000000",
            "01000000 02 0700 6964 7061796c6f6164",
            // The stored skip and the implied skip.
            "1b000000 d4c94adc 01 02 00 02 02 4bc0105a94dc191e 0000000000000000 00 00 00000000",
            "02000080",
        ],
    ),
];

/// The parts in which version 1 of `SEGMENT` differs.
const VERSION_1_FIELDS: [(usize, &[&str]); 3] = [
    (8, &["01000000"]),
    (508, &["d697fa32"]),
    (
        512,
        &[
            // The group header and the term.
            "a1c601650e25a762 00020000 67000000 80b2dc8e 0000 0000",
            "05000000 628f45a7 00 02 838004",
            // The entry with a batch.
            "2b000000 3964eacf 01 02 00 01 01 0000000000000000 2a94529b259872ff 00 00 10000000",
            "01000000 02 0700 6964 7061796c6f6164",
            // The stored skip and the implied skip.
            "1b000000 f1d92fe9 01 02 00 02 02 4bc0105a94dc191e 0000000000000000 00 00 00000000",
            "02000080",
        ],
    ),
];

/// The records that version 5 adds.
const FRAGMENT_RECORDS: [&str; 3] = [
    // The start of a fragment.
    "11000000 c6d7fdc2 06 02010700080000000000000000000000",
    // Its entry.
    "2b000000 7ba17c33 07 0201080900000000000000002a94529b259872ff0000100000000100000002070069647061796c6f6164",
    // The end of the fragments.
    "02000000 dbac4e7a 08 02",
];

fn build_segment(parts: &[(usize, &[&str])]) -> Vec<u8> {
    let mut segment = vec![0; 2 * SECTOR_BYTES];
    for &(offset, lines) in parts {
        let bytes = hex::decode(lines.concat().replace(' ', "")).unwrap();
        segment[offset..][..bytes.len()].copy_from_slice(&bytes);
    }
    segment
}

/// Loses power at each operation of the first sync.
#[test]
fn segment_of_version_1_is_read_and_sealed_before_a_compressed_batch() {
    for success_count in 0.. {
        let (disk, directory) = create_memory_directory();
        let old_segment = build_segment(&[&SEGMENT[..], &VERSION_1_FIELDS].concat());
        let old_path = get_segment_path(&directory, 0);
        disk.modify_file(&old_path, |bytes| bytes.clone_from(&old_segment)).unwrap();
        let options = WalOptions { use_background_thread: false, ..WalOptions::default() };
        let mut log = OpenLog::open(&directory, options).unwrap();
        let mut expected = log.replayed.clone();
        assert_eq!(expected.len(), 4);
        let batch = StoredBatch::compress(&build_batch(&[7; 100], 50), usize::MAX).unwrap();
        let entry = Entry::new(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch);
        expected.push(WalRecord::Entry(entry));

        disk.inject_failure(success_count, ErrorKind::Other);
        let is_synced = log.commit_records(&expected[4..]).is_ok();
        drop(log);
        disk.clear_failure();
        disk.lose_power(&mut StdRng::seed_from_u64(success_count as u64));
        let mut log = OpenLog::open(&directory, options).unwrap();
        if !is_synced {
            log.commit_records(&expected[log.replayed.len()..]).unwrap();
        }
        drop(log);
        assert_eq!(OpenLog::open(&directory, options).unwrap().replayed, expected);
        let sealing_group = disk.read_file(&old_path).unwrap().split_off(old_segment.len());
        assert_eq!((sealing_group.len(), &sealing_group[12..16]), (SECTOR_BYTES, &[0; 4][..]));
        assert_eq!(disk.read_file(&get_segment_path(&directory, 1)).unwrap()[8], 4);
        if is_synced {
            return assert!(success_count > 4);
        }
    }
}

/// Loses power at each operation of the sync. The log has prepared a successor of version 4 by then.
#[test]
fn first_fragment_starts_a_segment_of_version_5() {
    let (lane, term) = (LaneId(2), Term(1));
    let point = LogPoint {
        term,
        id: EntryId { index: LogIndex(7), ..EntryId::default() },
        round: Round(8),
    };
    let (voters, voters_index, totals, headers) = Default::default();
    let checkpoint = LaneCheckpoint { lane, point, voters, voters_index, totals, headers };
    let entry = Entry::new(lane, term, point.id, Round(9), None, build_batch(b"payload", 1));
    let records = [
        WalRecord::Term { lane, term },
        WalRecord::FragmentStart(checkpoint.into()),
        WalRecord::FragmentEntry(entry),
        WalRecord::FragmentsEnd { lane },
    ];
    let options =
        WalOptions { segment_bytes: 2000, use_background_thread: false, ..WalOptions::default() };
    for success_count in 0.. {
        let (disk, directory) = create_memory_directory();
        let read_segment =
            |sequence| disk.read_file(&get_segment_path(&directory, sequence)).unwrap();
        let mut log = OpenLog::open(&directory, options).unwrap();
        (0..2).for_each(|_| log.commit_records(&records[..1]).unwrap());
        assert_eq!(read_segment(1)[8], 4);
        disk.inject_failure(success_count, ErrorKind::Other);
        let is_synced = log.commit_records(&records[1..]).is_ok();
        drop(log);
        disk.clear_failure();
        disk.lose_power(&mut StdRng::seed_from_u64(success_count as u64));
        let mut log = OpenLog::open(&directory, options).unwrap();
        assert!(!is_synced || log.replayed.len() == 5);
        log.commit_records(&records[log.replayed.len() - 1..]).unwrap();
        drop(log);
        assert_eq!(OpenLog::open(&directory, options).unwrap().replayed[1..], records);
        let segment = read_segment(1);
        assert_eq!([read_segment(0)[8], segment[8]], [4, 5]);
        if is_synced {
            let expected = FRAGMENT_RECORDS.concat().replace(' ', "");
            assert_eq!(hex::encode(&segment[SECTOR_BYTES + 24..][..expected.len() / 2]), expected);
            return assert!(success_count > 4);
        }
    }
}

#[test]
fn files_match_their_fixtures() {
    let (disk, directory) = create_memory_directory();
    let identity = disk.read_file(&Path::new(DATA_PATH).join("identity.toml")).unwrap();
    assert_eq!(String::from_utf8(identity).unwrap(), IDENTITY_FILE);

    let (mut model, lane) = (Model::default(), LaneId(2));
    let records = [
        WalRecord::Term { lane, term: Term(0x1_0003) },
        model.append_entry(lane, build_batch(b"payload", 1)),
        model.append_entry(lane, Batch::default()),
        model.append_entry(lane, Batch::default()),
    ];
    OpenLog::open(&directory, WalOptions::default()).unwrap().commit_records(&records).unwrap();

    let actual = disk.read_file(&get_segment_path(&directory, 0)).unwrap();
    assert_eq!(hex::encode(actual), hex::encode(build_segment(&SEGMENT)));
    assert_eq!(OpenLog::open(&directory, WalOptions::default()).unwrap().replayed, records);
}

#[test]
fn segment_of_version_2_is_read_and_continued_with_a_timed_batch() {
    assert_segment_is_continued([(8, &["02000000"]), (508, &["3f92b2ac"])]);
}

#[test]
fn segment_of_version_3_is_read_and_continued_in_a_new_segment() {
    assert_segment_is_continued([(8, &["03000000"]), (508, &["986e75d9"])]);
}

fn assert_segment_is_continued(header_fields: [(usize, &[&str]); 2]) {
    let (disk, directory) = create_memory_directory();
    let old_segment = build_segment(&[&SEGMENT[..], &header_fields].concat());
    let old_path = get_segment_path(&directory, 0);
    disk.modify_file(&old_path, |bytes| bytes.clone_from(&old_segment)).unwrap();
    let mut log = OpenLog::open(&directory, WalOptions::default()).unwrap();
    let mut expected = log.replayed.clone();
    assert_eq!(expected.len(), 4);
    let (batch, time) = (build_batch(b"payload", 1).into(), CommitTime::from_unix_ms(0x85));
    let entry =
        Entry::with_time(LaneId(0), Term(1), EntryId::default(), Round(1), None, batch, time);
    expected.push(WalRecord::Entry(entry));
    log.commit_records(&expected[4..]).unwrap();
    drop(log);
    assert_eq!(OpenLog::open(&directory, WalOptions::default()).unwrap().replayed, expected);
    // No progress, the tag of a time, the time, and the length of the batch.
    let segment = hex::encode(disk.read_file(&get_segment_path(&directory, 1)).unwrap());
    assert!(segment.contains(&"00 02 8501 10000000".replace(' ', "")), "{segment}");
}

#[test]
fn idle_tick_of_64_lanes_takes_one_sector() {
    [1, 3, 128].into_iter().for_each(assert_one_sector_per_tick);
}

fn assert_one_sector_per_tick(round_step: u64) {
    let (disk, directory) = create_memory_directory();
    let mut log = OpenLog::open(&directory, WalOptions::default()).unwrap();
    let mut previous_ids = [EntryId::default(); 64];
    let mut lengths = Vec::new();
    for round in (1..100).map(|tick| Round(tick * round_step)) {
        for (lane, previous) in (0..).map(LaneId).zip(&mut previous_ids) {
            let entry = Entry::new(lane, Term(1), *previous, round, None, Batch::default());
            *previous = entry.compute_id();
            log.wal.append(WalRecord::Entry(entry));
        }
        log.wal.sync().unwrap();
        lengths.push(disk.read_file(&get_segment_path(&directory, 0)).unwrap().len());
    }
    // The second tick is the first that shows the step.
    assert!(lengths[1..].windows(2).all(|pair| pair[1] - pair[0] == SECTOR_BYTES), "{lengths:?}");
}
