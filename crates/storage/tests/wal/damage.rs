//! Damage to synced data is reported, and never truncated.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use lanecast_protocol::{LaneId, LogIndex, Term, WalRecord};
use lanecast_storage::disk::{MemoryDisk, SECTOR_BYTES};
use lanecast_storage::{DataDirectory, Wal, WalError};
use proptest::prelude::{ProptestConfig, proptest};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::*;

/// A log of random groups over several segments.
struct WrittenLog {
    disk: MemoryDisk,
    directory: DataDirectory,
    model: Model,
    /// The file and the byte range of each group.
    groups: Vec<(PathBuf, Range<usize>)>,
}

impl WrittenLog {
    fn generate(rng: &mut StdRng) -> WrittenLog {
        let (disk, directory) = create_memory_directory();
        let mut log = OpenLog::open(&directory, SMALL_SEGMENTS).unwrap();
        let (mut model, mut groups) = (Model::default(), Vec::new());
        let (mut sequence, mut offset) = (0, SECTOR_BYTES);
        let get_length =
            |sequence| disk.read_file(&get_segment_path(&directory, sequence)).unwrap().len();
        for _ in 0..rng.random_range(2..20) {
            log.commit_records(&model.generate_group(rng)).unwrap();
            if get_length(sequence) == offset {
                (sequence, offset) = (sequence + 1, SECTOR_BYTES);
            }
            let end_offset = get_length(sequence);
            groups.push((get_segment_path(&directory, sequence), offset..end_offset));
            offset = end_offset;
        }
        WrittenLog { disk, directory, model, groups }
    }

    /// Checks that recovery reports damage at `expected_offset` and leaves the file unchanged.
    fn assert_damage(&self, expected_path: &PathBuf, expected_offset: usize) {
        let bytes = self.disk.read_file(expected_path).unwrap();
        match OpenLog::open(&self.directory, SMALL_SEGMENTS).map(drop) {
            Err(WalError::Damaged { path, offset, .. }) => {
                assert_eq!((&path, offset as usize), (expected_path, expected_offset));
            }
            result => panic!("expected damage at offset={expected_offset}, got {result:?}"),
        }
        assert_eq!(self.disk.read_file(expected_path).unwrap(), bytes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn bit_flip_in_any_group_is_reported(seed: u64, is_last_group: bool, is_in_header: bool) {
        let mut rng = StdRng::seed_from_u64(seed);
        let log = WrittenLog::generate(&mut rng);
        let group = if is_last_group { log.groups.last() } else { log.groups.choose(&mut rng) };
        let (path, range) = group.unwrap();
        let end_offset = if is_in_header { range.start + 24 } else { range.end };
        let offset = rng.random_range(range.start..end_offset);
        log.disk.modify_file(path, |bytes| bytes[offset] ^= 1 << rng.random_range(0..8)).unwrap();
        log.assert_damage(path, range.start);
    }

    #[test]
    fn zeroed_sector_before_the_last_group_is_reported(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let log = WrittenLog::generate(&mut rng);
        let (path, range) = log.groups[..log.groups.len() - 1].choose(&mut rng).unwrap();
        let clear_sector = |bytes: &mut Vec<u8>| {
            let sectors = bytes[range.clone()].chunks_mut(SECTOR_BYTES);
            let mut sectors: Vec<_> = sectors.filter(|sector| *sector != [0; SECTOR_BYTES]).collect();
            sectors.swap_remove(rng.random_range(0..sectors.len())).fill(0);
        };
        log.disk.modify_file(path, clear_sector).unwrap();
        log.assert_damage(path, range.start);
    }

    #[test]
    fn bit_flip_in_a_segment_header_is_reported(seed: u64, offset in 0..SECTOR_BYTES) {
        let mut rng = StdRng::seed_from_u64(seed);
        let log = WrittenLog::generate(&mut rng);
        let (path, _) = log.groups.choose(&mut rng).unwrap();
        log.disk.modify_file(path, |bytes| bytes[offset] ^= 1).unwrap();
        log.assert_damage(path, 0);
    }

    #[test]
    fn reads_after_a_bit_flip_are_right_or_fail(seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let log = WrittenLog::generate(&mut rng);
        let reader = OpenLog::open(&log.directory, SMALL_SEGMENTS).unwrap().reader;
        let (path, range) = log.groups.choose(&mut rng).unwrap();
        log.disk.modify_file(path, |bytes| bytes[rng.random_range(range.clone())] ^= 1).unwrap();
        for (lane, expected) in (0..).map(LaneId).zip(&log.model.logs) {
            match reader.read_entries(lane, LogIndex(1), LogIndex(u64::MAX), usize::MAX) {
                Ok(entries) => assert_eq!(entries, *expected),
                Err(WalError::OutOfRange { .. }) => assert_eq!(*expected, []),
                Err(error) => assert!(matches!(error, WalError::Damaged { .. }), "{error}"),
            }
        }
    }
}

/// Fills segments 0 and 1, and starts segment 2.
fn write_three_segments(directory: &DataDirectory) -> Model {
    let mut log = OpenLog::open(directory, SMALL_SEGMENTS).unwrap();
    let mut model = Model::default();
    for payload_bytes in [13_000, 13_000, 100] {
        let record = model.append_entry(LaneId(0), build_batch(&vec![1; payload_bytes], 1));
        log.commit_records(&[record]).unwrap();
    }
    model
}

#[test]
fn missing_segment_is_reported() {
    for sequence in 0..3 {
        let root = tempfile::tempdir().unwrap();
        let directory = create_real_directory(root.path());
        write_three_segments(&directory);
        let expected = get_segment_path(&directory, sequence);
        fs::remove_file(&expected).unwrap();
        let result = OpenLog::open(&directory, SMALL_SEGMENTS).map(drop);
        assert!(matches!(&result, Err(WalError::Missing { path }) if *path == expected));
    }
}

#[test]
fn missing_or_emptied_log_is_reported() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(root.path());
    let open_log = || OpenLog::open(&directory, SMALL_SEGMENTS).map(drop);
    fs::write(get_segment_path(&directory, 0), b"").unwrap();
    assert!(matches!(open_log(), Err(WalError::Damaged { offset: 0, .. })));
    fs::remove_file(get_segment_path(&directory, 0)).unwrap();
    assert!(matches!(open_log(), Err(WalError::Missing { .. })));
    fs::remove_dir(root.path().join("wal")).unwrap();
    assert!(matches!(open_log(), Err(WalError::Missing { .. })));
}

#[test]
fn truncated_sealed_segment_is_reported() {
    for (sequence, length) in [(0, SECTOR_BYTES), (1, SECTOR_BYTES), (1, 5000)] {
        let (disk, directory) = create_memory_directory();
        write_three_segments(&directory);
        let path = get_segment_path(&directory, sequence);
        disk.modify_file(&path, |bytes| bytes.truncate(length)).unwrap();
        let result = OpenLog::open(&directory, SMALL_SEGMENTS).map(drop);
        assert!(matches!(result, Err(WalError::Damaged { offset: 512, .. })), "{result:?}");
    }
}

#[test]
fn segment_of_another_directory_or_sequence_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let [directory, other] = ["a", "b"].map(|name| create_real_directory(&root.path().join(name)));
    write_three_segments(&directory);
    for (source, expected) in [
        (get_segment_path(&other, 0), "directory_id"),
        (get_segment_path(&directory, 1), "sequence"),
    ] {
        fs::copy(source, get_segment_path(&directory, 0)).unwrap();
        let result = OpenLog::open(&directory, SMALL_SEGMENTS).map(drop);
        assert!(matches!(result, Err(WalError::ForeignSegment { field, .. }) if field == expected));
    }
}

/// Nothing reuses segments, but a file system may expose a deleted file's sectors after a crash.
#[test]
fn old_groups_after_the_end_of_a_segment_are_never_replayed() {
    let write_log = |directory: &DataDirectory, group_count| {
        let mut log = OpenLog::open(directory, SMALL_SEGMENTS).unwrap();
        for _ in 0..group_count {
            // Such a record is valid at any offset, and its group fills one sector.
            log.commit_records(&[WalRecord::Term { lane: LaneId(0), term: Term(7) }]).unwrap();
        }
    };
    let root = tempfile::tempdir().unwrap();
    let [directory, other] = ["a", "b"].map(|name| create_real_directory(&root.path().join(name)));
    write_log(&directory, 30);
    write_log(&other, 40);
    let read_segment = |directory, index| fs::read(get_segment_path(directory, index)).unwrap();
    let (path, segment) = (get_segment_path(&directory, 1), read_segment(&directory, 1));
    let end_offset = segment.len();
    for (name, old_groups) in [
        ("sequence", read_segment(&directory, 0).split_off(end_offset)),
        ("directory_id", read_segment(&other, 1).split_off(end_offset)),
        ("offset", segment[SECTOR_BYTES..].to_vec()),
    ] {
        assert!(old_groups.len() > SECTOR_BYTES, "{name}");
        fs::write(&path, [&segment[..], &old_groups].concat()).unwrap();
        let mut record_count = 0;
        let result = Wal::open_with_options(&directory, SMALL_SEGMENTS, &mut |_| record_count += 1);
        let result = result.map(drop);
        let is_reported =
            matches!(result, Err(WalError::Damaged { offset, .. }) if offset == end_offset as u64);
        assert!(is_reported, "groups of another {name}: {result:?}");
        assert_eq!(record_count, 30, "groups of another {name}");

        // After a lost first sector they count as the rest of a torn group.
        let torn_group = [&[0; SECTOR_BYTES], &old_groups[SECTOR_BYTES..]].concat();
        fs::write(&path, [&segment[..], &torn_group].concat()).unwrap();
        assert_eq!(OpenLog::open(&directory, SMALL_SEGMENTS).unwrap().replayed.len(), 30, "{name}");
        assert_eq!(read_segment(&directory, 1), segment, "{name}");
    }
}
