//! Checkpoints, packing and trimming.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use lanecast_protocol::{
    Batch, Entry, EntryId, LaneCheckpoint, LaneId, LogIndex, LogPoint, NodeCheckpoint, Round, Term,
    TrimLimits, WalRecord,
};
use lanecast_storage::disk::{Disk, MemoryDisk, SystemDisk};
use lanecast_storage::{DataDirectory, WalError, WalOptions, WalReader};
use proptest::prelude::{ProptestConfig, proptest};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const OPTIONS: WalOptions = WalOptions { sparse_segment_bytes: 2 << 10, ..SMALL_SEGMENTS };

fn build_lane_checkpoint(lane: LaneId, committed: &[Entry]) -> WalRecord {
    WalRecord::Checkpoint(Box::new(LaneCheckpoint {
        lane,
        point: committed.last().map(LogPoint::from).unwrap_or_default(),
        voters: Box::default(),
        voters_index: LogIndex(0),
        totals: Default::default(),
        headers: Vec::new(),
    }))
}

/// Commits all but the last `uncommitted_count` entries of each lane. Returns the checkpoint, and the
/// records that recovery must replay in place of those that it covers.
fn build_checkpoint(
    model: &mut Model,
    uncommitted_count: usize,
) -> (NodeCheckpoint, Vec<WalRecord>) {
    let (mut records, mut uncommitted_records) = (Vec::new(), Vec::new());
    for (lane, log) in (0..).map(LaneId).zip(&model.logs) {
        let count = &mut model.committed_counts[lane.to_index()];
        *count = log.len().saturating_sub(uncommitted_count).max(*count);
        records.push(build_lane_checkpoint(lane, &log[..*count]));
        uncommitted_records.extend(log[*count..].iter().cloned().map(WalRecord::Entry));
    }
    let replayed = [&records[..], &uncommitted_records].concat();
    (NodeCheckpoint { record_count: model.records.len() as u64, records }, replayed)
}

fn build_limits(last_indexes: [u64; 3], last_round: u64, retained_round_count: u64) -> TrimLimits {
    let last_indexes = last_indexes.map(LogIndex).into();
    TrimLimits {
        last_indexes,
        last_round: Round(last_round),
        retained_round_count,
        retained_unix_ms: 0..0,
    }
}

fn get_first_index(reader: &WalReader, lane: LaneId) -> u64 {
    reader.get_base(lane).map_or(0, |base| base.point.id.index.0) + 1
}

fn list_files(disk: &MemoryDisk, extension: &str) -> Vec<PathBuf> {
    let directory = Path::new(DATA_PATH).join("wal");
    let paths =
        disk.list_directory(&directory).unwrap().into_iter().map(|name| directory.join(name));
    paths.filter(|path| path.extension() == Some(extension.as_ref())).collect()
}

/// Checks that each lane is readable from its first index on, which is within `trim_indexes`.
fn assert_retained_entries(
    model: &Model,
    reader: &WalReader,
    trim_indexes: [u64; 3],
    rng: &mut StdRng,
) {
    for (lane, log) in (0..).map(LaneId).zip(&model.logs) {
        let first = get_first_index(reader, lane);
        assert!(first <= trim_indexes[lane.to_index()] + 1, "lane={lane} first_index={first}");
        let read =
            |index| reader.read_entries(lane, LogIndex(index), LogIndex(u64::MAX), usize::MAX);
        if first > 1 {
            assert!(matches!(read(first - 1), Err(WalError::Trimmed { .. })));
        }
        if first <= log.len() as u64 {
            for index in [rng.random_range(first..=log.len() as u64), first] {
                assert_eq!(read(index).unwrap(), log[index as usize - 1..]);
            }
        }
    }
}

/// Alternates writing and maintenance. Each cycle ends with a failure at a random disk operation of
/// the maintenance, and then with a process crash or a power loss.
fn run_maintenance_cycles(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (disk, directory) = create_memory_directory();
    let (mut model, mut trim_indexes) = (Model::default(), [0; 3]);
    // The checkpoint that is stored and the unconfirmed one, as a record count and what it replays.
    let mut candidates = vec![(0, Vec::new())];
    for _ in 0..12 {
        let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
        candidates
            .retain(|(count, start)| log.replayed == [start, &model.records[*count..]].concat());
        assert!(!candidates.is_empty(), "unexpected replay: {:?}", log.replayed);
        assert_eq!(log.wal.get_record_count(), model.records.len() as u64);
        let mut maintainer = log.wal.take_maintainer();
        let mut result = Ok(());
        while result.is_ok() && rng.random_bool(0.7) {
            disk.clear_failure();
            write_groups(&mut log, &mut model, rng);
            let (checkpoint, replayed) = build_checkpoint(&mut model, rng.random_range(0..20));
            candidates.push((model.records.len(), replayed));
            write_groups(&mut log, &mut model, rng);
            if rng.random_bool(0.3) {
                restart_lane(&mut log, &mut model, &mut trim_indexes, rng);
            }
            let limits = model.committed_counts.map(|count| rng.random_range(0..=2 * count as u64));
            for (lane, trim_index) in trim_indexes.iter_mut().enumerate() {
                *trim_index =
                    limits[lane].min(model.committed_counts[lane] as u64).max(*trim_index);
            }
            if rng.random_bool(0.5) {
                assert_retained_entries(&model, &log.reader, trim_indexes, rng);
            }
            disk.inject_failure(rng.random_range(0..80), ErrorKind::Other);
            result = maintainer.store_checkpoint(checkpoint).and_then(|()| {
                candidates.drain(..candidates.len() - 1);
                maintainer.trim_segments(&build_limits(limits, u64::MAX, 0))
            });
        }
        assert!(matches!(result, Ok(()) | Err(WalError::Io { .. })), "{result:?}");
        disk.clear_failure();
        assert_retained_entries(&model, &log.reader, trim_indexes, rng);
        if rng.random_bool(0.7) {
            disk.lose_power(rng);
        }
    }
}

/// Writes random groups, and runs of nearly empty ones.
fn write_groups(log: &mut OpenLog, model: &mut Model, rng: &mut StdRng) {
    for _ in 0..rng.random_range(0..4) {
        log.commit_records(&model.generate_group(rng)).unwrap();
        for _ in 0..rng.random_range(0..12_u32).saturating_sub(4) {
            let lane = LaneId(rng.random_range(0..LANE_COUNT));
            log.commit_records(&[model.append_entry(lane, Batch::default())]).unwrap();
        }
    }
}

/// Continues a lane from a checkpoint that is before or after the end of its log.
fn restart_lane(
    log: &mut OpenLog,
    model: &mut Model,
    trim_indexes: &mut [u64; 3],
    rng: &mut StdRng,
) {
    let lane = LaneId(rng.random_range(0..LANE_COUNT));
    let (index, record_count) = (lane.to_index(), model.records.len());
    model.logs[index].truncate(model.committed_counts[index]);
    for _ in 0..rng.random_range(1..30) {
        model.append_entry(lane, Batch::default());
    }
    model.records.truncate(record_count);
    model.committed_counts[index] = model.logs[index].len();
    trim_indexes[index] = model.logs[index].len() as u64;
    let record = model.apply_record(build_lane_checkpoint(lane, &model.logs[index]));
    log.commit_records(&[record]).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn crashes_during_maintenance_lose_no_retained_entry(seed: u64) {
        run_maintenance_cycles(seed);
    }
}

/// Writes one entry of lane 0 per group, in rounds from 1, and stores a checkpoint after each.
fn write_cold_log(batches: impl Iterator<Item = Batch>) -> (MemoryDisk, DataDirectory, Model) {
    let (disk, directory) = create_memory_directory();
    let (mut log, mut model) = (OpenLog::open(&directory, OPTIONS).unwrap(), Model::default());
    let mut maintainer = log.wal.take_maintainer();
    for batch in batches {
        log.commit_records(&[model.append_entry(LaneId(0), batch)]).unwrap();
        maintainer.store_checkpoint(build_checkpoint(&mut model, 0).0).unwrap();
    }
    (disk, directory, model)
}

/// Writes 10 cold segments, of which number `n` holds the entry of index and round `n + 1`.
fn write_full_segments() -> (MemoryDisk, DataDirectory, Model) {
    write_cold_log(std::iter::repeat_n(build_batch(&[1; 13_000], 1), 10))
}

fn read_lane(directory: &DataDirectory) -> Result<Vec<Entry>, WalError> {
    let reader = OpenLog::open(directory, OPTIONS)?.reader;
    reader.read_entries(LaneId(0), LogIndex(1), LogIndex(u64::MAX), usize::MAX)
}

#[test]
fn trimming_stops_at_the_lowest_limit() {
    for (last_index, last_round, retained_round_count, expected_count) in
        [(99, 99, 0, 10), (4, 99, 0, 4), (99, 6, 0, 6), (8, 99, 3, 5), (8, 99, 9, 0)]
    {
        let (disk, directory, _) = write_full_segments();
        let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
        let limits = build_limits([last_index, 0, 0], last_round, retained_round_count);
        log.wal.take_maintainer().trim_segments(&limits).unwrap();
        assert_eq!(get_first_index(&log.reader, LaneId(0)), expected_count + 1);
        assert_eq!(list_files(&disk, "wal").len() as u64, 11 - expected_count);
        assert_eq!(list_files(&disk, "index").len() as u64, 10 - expected_count);
    }
}

#[test]
fn removal_of_a_large_file_keeps_the_contents_of_another_link() {
    let root = tempfile::tempdir().unwrap();
    let [path, link] = ["segment", "backup"].map(|name| root.path().join(name));
    std::fs::File::create(&path).unwrap().set_len(9 << 20).unwrap();
    std::fs::hard_link(&path, &link).unwrap();
    SystemDisk.remove_file_gradually(&path).unwrap();
    assert_eq!(link.metadata().unwrap().len(), 9 << 20);
    SystemDisk.remove_file_gradually(&link).unwrap();
    assert_eq!(root.path().read_dir().unwrap().count(), 0);
}

#[test]
fn damaged_trim_point_is_passed_over() {
    let (disk, directory, _) = write_full_segments();
    let path = get_segment_path(&directory, 6).with_extension("checkpoint");
    disk.modify_file(&path, |bytes| bytes[525] ^= 1).unwrap();
    let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
    let mut maintainer = log.wal.take_maintainer();
    for (last_index, expected) in [(6, 6), (7, 8)] {
        maintainer.trim_segments(&build_limits([last_index; 3], 99, 0)).unwrap();
        assert_eq!(get_first_index(&log.reader, LaneId(0)), expected);
    }
    assert_eq!(list_files(&disk, "checkpoint").len(), 3);
}

#[test]
fn files_of_an_interrupted_removal_are_removed_after_a_restart() {
    for success_count in 0..40 {
        let (disk, directory, _) = write_full_segments();
        let limits = build_limits([99; 3], 99, 0);
        let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
        disk.inject_failure(success_count, ErrorKind::Other);
        let _ = log.wal.take_maintainer().trim_segments(&limits);
        drop(log);
        disk.clear_failure();
        disk.lose_power(&mut StdRng::seed_from_u64(success_count as u64));
        let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
        let records = log.replayed.clone();
        let mut maintainer = log.wal.take_maintainer();
        maintainer.store_checkpoint(NodeCheckpoint { record_count: 10, records }).unwrap();
        maintainer.trim_segments(&limits).unwrap();
        assert_eq!(list_files(&disk, "wal"), [get_segment_path(&directory, 10)]);
        assert_eq!(list_files(&disk, "index").len(), 0);
    }
}

#[test]
fn run_of_skips_is_packed_into_constant_space() {
    let (disk, directory) = create_memory_directory();
    let options = WalOptions { sparse_segment_bytes: 256 << 10, ..WalOptions::default() };
    let options = WalOptions { use_background_thread: false, ..options };
    let (mut log, mut model) = (OpenLog::open(&directory, options).unwrap(), Model::default());
    for _ in 0..600 {
        let skips = [0, 1, 2].map(|lane| model.append_entry(LaneId(lane), Batch::default()));
        log.commit_records(&skips).unwrap();
    }
    log.wal.take_maintainer().store_checkpoint(build_checkpoint(&mut model, 0).0).unwrap();
    assert_eq!(list_files(&disk, "wal"), [get_segment_path(&directory, 1)]);
    let packed_bytes = disk.read_file(&list_files(&disk, "pack")[0]).unwrap().len();
    assert!(packed_bytes < 1000, "packed_bytes={packed_bytes}");
    model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(0));
}

/// Such skips are not implied, and fill most of their groups.
#[test]
fn skips_with_irregular_round_steps_are_packed() {
    let (disk, directory) = create_memory_directory();
    let (mut log, mut model) = (OpenLog::open(&directory, OPTIONS).unwrap(), Model::default());
    let mut previous = EntryId::default();
    let skips = (1..=45).map(|index| {
        let round = Round(index * index);
        let entry = Entry::new(LaneId(0), Term(1), previous, round, None, Batch::default());
        previous = entry.compute_id();
        model.apply_record(WalRecord::Entry(entry))
    });
    log.commit_records(&Vec::from_iter(skips)).unwrap();
    log.wal.take_maintainer().store_checkpoint(build_checkpoint(&mut model, 0).0).unwrap();
    assert_eq!(list_files(&disk, "wal"), [get_segment_path(&directory, 1)]);
    model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(0));
}

#[test]
fn damage_that_recovery_skips_fails_a_read_and_then_the_next_recovery() {
    let skips = || write_cold_log(std::iter::repeat_n(Batch::default(), 20));
    for ((disk, directory, model), extension) in [(write_full_segments(), "wal"), (skips(), "pack")]
    {
        let path = get_segment_path(&directory, 1).with_extension(extension);
        let flip_bit = || disk.modify_file(&path, |bytes| bytes[560] ^= 1).unwrap();
        let open_log = || OpenLog::open(&directory, OPTIONS).map(drop);
        flip_bit();
        open_log().unwrap();
        for result in [read_lane(&directory).map(drop), open_log()] {
            assert!(matches!(&result, Err(WalError::Damaged { path: it, .. }) if *it == path));
        }
        flip_bit();
        assert_eq!(read_lane(&directory).unwrap(), model.logs[0]);
        assert_eq!(list_files(&disk, "damaged").len(), 0);
    }
}

#[test]
fn scrub_finds_damage_in_any_skipped_segment() {
    for sequence in 0..=10 {
        let (disk, directory, _) = write_full_segments();
        let path = get_segment_path(&directory, sequence);
        disk.modify_file(&path, |bytes| bytes.iter_mut().skip(9000).for_each(|byte| *byte = 2))
            .unwrap();
        let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
        let mut maintainer = log.wal.take_maintainer();
        let mut steps = std::iter::repeat_with(|| maintainer.scrub_segments(1)).enumerate();
        let (step_index, result) = steps.find(|step| !matches!(step.1, Ok(false))).unwrap();
        // The last segment is empty, so it is not damaged.
        assert_eq!((step_index, result.is_ok()), (sequence, sequence == 10));
        drop(log);
        assert_eq!(OpenLog::open(&directory, OPTIONS).is_ok(), sequence == 10);
    }
}

#[test]
fn damaged_or_missing_index_file_is_rebuilt() {
    let (disk, directory, model) = write_full_segments();
    let paths = list_files(&disk, "index");
    disk.remove_file(&paths[0]).unwrap();
    disk.modify_file(&paths[1], |bytes| bytes[0] ^= 1).unwrap();
    disk.modify_file(&paths[2], |bytes| bytes[522] ^= 1).unwrap();
    disk.modify_file(&paths[3], |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap();
    disk.modify_file(&paths[4], |bytes| bytes.truncate(515)).unwrap();
    assert_eq!(read_lane(&directory).unwrap(), model.logs[0]);
}

#[test]
fn missing_cold_segment_fails_recovery() {
    let (disk, directory, _) = write_full_segments();
    let expected = get_segment_path(&directory, 4);
    disk.remove_file(&expected).unwrap();
    let result = OpenLog::open(&directory, OPTIONS).map(drop);
    assert!(matches!(result, Err(WalError::Missing { path }) if path == expected));
}

#[test]
fn log_that_ends_before_its_checkpoint_is_damaged() {
    let (disk, directory, _) = write_cold_log([Batch::default(), Batch::default()].into_iter());
    disk.modify_file(&get_segment_path(&directory, 0), |bytes| bytes.truncate(1024)).unwrap();
    let result = OpenLog::open(&directory, OPTIONS).map(drop);
    assert!(matches!(result, Err(WalError::Damaged { offset: 1024, .. })), "{result:?}");
}

#[test]
fn damaged_manifest_causes_a_full_replay_unless_the_log_is_trimmed() {
    let (disk, directory, model) = write_full_segments();
    let path = Path::new(DATA_PATH).join("wal/manifest");
    let flip_bit = || disk.modify_file(&path, |bytes| bytes[525] ^= 1).unwrap();
    flip_bit();
    assert_eq!(OpenLog::open(&directory, OPTIONS).unwrap().replayed, model.records);
    flip_bit();
    let mut log = OpenLog::open(&directory, OPTIONS).unwrap();
    log.wal.take_maintainer().trim_segments(&build_limits([1; 3], 99, 0)).unwrap();
    drop(log);
    flip_bit();
    assert!(matches!(OpenLog::open(&directory, OPTIONS).map(drop), Err(WalError::Missing { .. })));
}
