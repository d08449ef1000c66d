//! The reads and the memory that new IDs cost as the index outgrows the limit of its filters.

use std::ops::Range;

use lanecast_protocol::IdTime;

use super::*;
use crate::disk::MemoryDisk;

const LANE_COUNT: u64 = 2;
const BATCH_RECORD_COUNT: u64 = 500;
const HOUR_RECORD_COUNT: u64 = 10_000;
const HOUR_MS: u64 = 3_600_000;
/// The first of the numbers that no test inserts.
const ABSENT_NUMBER: u64 = 1 << 40;

type ComputeHour = fn(u64) -> Option<u64>;

const NO_HOUR: ComputeHour = |_| None;
const RISING_HOUR: ComputeHour = |number| Some(100 + number / HOUR_RECORD_COUNT);

fn open_inline_index(disk: &MemoryDisk, filter_bytes_max: u64) -> IdIndex {
    let options = IdIndexOptions {
        memtable_record_count: 1000,
        merge_fan_in: 8,
        filter_bytes_max,
        use_background_thread: false,
        ..build_options()
    };
    IdIndex::open_on_disk(Path::new("/index"), CLUSTER_ID, options, Arc::new(disk.clone())).unwrap()
}

fn compute_lane(number: u64) -> LaneId {
    LaneId((number / BATCH_RECORD_COUNT % LANE_COUNT) as u16)
}

fn build_record(number: u64, hour: Option<u64>) -> KeyedRecord {
    let (key, record) = generate_record(number);
    let payload_hash = PayloadHash::new(!number, hour.map(|hour| IdTime(hour * HOUR_MS)));
    (key, IdRecord::new(record.get_position(), payload_hash, hour.is_some()))
}

/// Completes all background work after each batch.
fn insert_records(index: &mut IdIndex, numbers: Range<u64>, compute_hour: ComputeHour) {
    for first in numbers.step_by(BATCH_RECORD_COUNT as usize) {
        let numbers = first..first + BATCH_RECORD_COUNT;
        let records: Vec<_> =
            numbers.map(|number| build_record(number, compute_hour(number))).collect();
        index.insert_batch(compute_lane(first), LogIndex(first + 1), &records).unwrap();
        index.flush_batches().unwrap();
        complete_background_work(index);
    }
}

fn complete_background_work(index: &mut IdIndex) {
    while index.get_background_due_time().is_some() {
        index.run_background_step().unwrap();
        let statistics = index.get_statistics();
        assert!(statistics.filter_bytes <= statistics.filter_bytes_max, "{statistics:?}");
    }
}

/// Returns the reads per lookup of 2,000 absent IDs of `hour`.
fn measure_reads(index: &mut IdIndex, hour: Option<u64>) -> f64 {
    measure_lane_reads(index, hour, compute_lane)
}

fn measure_lane_reads(
    index: &mut IdIndex,
    hour: Option<u64>,
    compute_lane: impl Fn(u64) -> LaneId,
) -> f64 {
    let numbers = ABSENT_NUMBER..ABSENT_NUMBER + 2000;
    let keys: Vec<_> = numbers
        .map(|number| build_lookup(compute_lane(number), build_record(number, hour)))
        .collect();
    let (old_count, mut answers) = (index.get_statistics().read_count, Vec::new());
    index.look_up(&keys, &mut answers).unwrap();
    assert_eq!(answers, vec![None; keys.len()]);
    (index.get_statistics().read_count - old_count) as f64 / keys.len() as f64
}

fn assert_records_are_found(index: &mut IdIndex, numbers: Range<u64>, compute_hour: ComputeHour) {
    for number in numbers.step_by(7) {
        let (record, mut answers) = (build_record(number, compute_hour(number)), Vec::new());
        index.look_up(&[build_lookup(compute_lane(number), record)], &mut answers).unwrap();
        assert_eq!(answers, [Some(record.1)], "number={number}");
    }
}

#[test]
fn random_id_costs_about_one_read_at_any_size() {
    let (disk, filter_bytes_max) = (MemoryDisk::default(), 30_000);
    let mut index = open_inline_index(&disk, filter_bytes_max);
    for first in (0..200_000).step_by(5000) {
        insert_records(&mut index, first..first + 5000, NO_HOUR);
        let (read_count, statistics) = (measure_reads(&mut index, None), index.get_statistics());
        assert!(read_count <= 1.15, "read_count={read_count} {statistics:?}");
        assert!(statistics.filter_bytes <= filter_bytes_max, "{statistics:?}");
    }
    assert_records_are_found(&mut index, 0..200_000, NO_HOUR);

    drop(index);
    let mut index = open_inline_index(&disk, filter_bytes_max);
    assert!((1.0..=1.15).contains(&measure_reads(&mut index, None)));
    assert_eq!(measure_reads(&mut index, Some(100)), 0.0);
    assert_records_are_found(&mut index, 0..200_000, NO_HOUR);
}

#[test]
fn higher_limit_ends_the_reads_of_the_disk_filters() {
    let disk = MemoryDisk::default();
    insert_records(&mut open_inline_index(&disk, 10_000), 0..30_000, NO_HOUR);
    let mut index = open_inline_index(&disk, 1 << 20);
    let first_read_count = measure_reads(&mut index, None);
    assert!(first_read_count < 1.05, "first_read_count={first_read_count}");
    assert_records_are_found(&mut index, 0..30_000, NO_HOUR);
    // Two steps plan the work, and each further one loads a partition.
    let partition_count = index.shared.lock_state().filter_cache.partition_count;
    (0..2 + LANE_COUNT as usize * partition_count)
        .for_each(|_| index.run_background_step().unwrap());
    assert!(measure_reads(&mut index, None) < 0.01);
    complete_background_work(&mut index);
    assert!(measure_reads(&mut index, None) < 0.01);
    let covered_count = index.get_statistics().covered_record_count;
    insert_records(&mut index, 30_000..60_000, NO_HOUR);
    assert!(index.get_statistics().covered_record_count <= covered_count);
    assert!(measure_reads(&mut index, None) < 0.01);
    assert_records_are_found(&mut index, 0..60_000, NO_HOUR);
}

#[test]
fn disk_filter_is_removed_once_it_covers_no_run() {
    let compute_hour: ComputeHour = |number| Some(if number < 30_000 { 100 } else { 200 });
    let disk = MemoryDisk::default();
    insert_records(&mut open_inline_index(&disk, 10_000), 0..30_000, compute_hour);
    let mut index = open_inline_index(&disk, 1 << 20);
    complete_background_work(&mut index);
    let path = index.shared.lock_state().catalog.get_disk_filter(LaneId(0)).file.path.clone();
    assert!(index.shared.lock_state().filter_cache.memory_bytes > 0);
    insert_records(&mut index, 30_000..60_000, compute_hour);
    assert!(index.shared.lock_state().catalog.lanes.iter().all(|lane| lane.disk_filter.is_none()));
    assert_eq!(index.shared.lock_state().filter_cache.memory_bytes, 0);
    assert!(disk.modify_file(&path, |_| {}).is_err(), "path={path:?} still exists");
    assert!(measure_reads(&mut index, compute_hour(30_000)) < 0.01);
    assert_records_are_found(&mut index, 0..60_000, compute_hour);
}

/// The limit is 6 bits per record, where a Bloom filter of all records would pass 6% of the absent keys.
#[test]
fn memory_follows_the_lane_that_is_looked_up() {
    let mut index = open_inline_index(&MemoryDisk::default(), 150_000);
    insert_records(&mut index, 0..200_000, NO_HOUR);
    for (lane, first) in [0, 1, 0].map(LaneId).into_iter().zip((200_000..).step_by(500)) {
        let first_read_count = measure_lane_reads(&mut index, None, |_| lane);
        assert!((0.1..0.6).contains(&first_read_count), "lane {lane}: {first_read_count}");
        complete_background_work(&mut index);
        let read_count = measure_lane_reads(&mut index, None, |_| lane);
        assert!(read_count < 0.07, "lane {lane}: {read_count} {:?}", index.get_statistics());
        assert_records_are_found(&mut index, 0..first, NO_HOUR);
        measure_lane_reads(&mut index, None, |_| lane);
        insert_records(&mut index, first..first + 500, NO_HOUR);
    }
}

/// The cache then holds partitions of the old disk filter, of the new one, or of both.
#[test]
fn each_step_of_a_spill_finds_all_records_and_keeps_the_cache() {
    let mut index = open_inline_index(&MemoryDisk::default(), 60_000);
    insert_records(&mut index, 0..20_000, NO_HOUR);
    let mut spill_count = 0;
    for first in (20_000..40_000).step_by(BATCH_RECORD_COUNT as usize) {
        let end = first + BATCH_RECORD_COUNT;
        let records = Vec::from_iter((first..end).map(|number| build_record(number, None)));
        index.insert_batch(compute_lane(first), LogIndex(first + 1), &records).unwrap();
        index.flush_batches().unwrap();
        while index.get_background_due_time().is_some() {
            let covered_count = index.get_statistics().covered_record_count;
            index.run_background_step().unwrap();
            spill_count += usize::from(index.get_statistics().covered_record_count > covered_count);
            assert_records_are_found(&mut index, end - 8000..end, NO_HOUR);
            let read_count = measure_reads(&mut index, None);
            assert!(read_count < 0.2, "read_count={read_count} {:?}", index.get_statistics());
        }
    }
    assert!(spill_count >= 6, "spill_count={spill_count}");
}

#[test]
fn old_ids_cost_two_reads_each_if_they_are_looked_up_in_their_order() {
    let mut index = open_inline_index(&MemoryDisk::default(), 30_000);
    insert_records(&mut index, 0..100_000, NO_HOUR);
    let runs = index.shared.lock_state().catalog.get_runs(LaneId(0)).to_vec();
    assert!(runs.iter().filter(|run| run.is_covered).count() >= 5);
    assert_records_are_found(&mut index, 0..100_000, NO_HOUR);
    let statistics = index.get_statistics();
    assert!(statistics.read_count < statistics.found_record_count * 22 / 10, "{statistics:?}");
}

#[test]
fn partition_of_an_earlier_disk_filter_is_not_used() {
    let mut index = open_inline_index(&MemoryDisk::default(), 60_000);
    insert_records(&mut index, 0..20_000, NO_HOUR);
    let old_partition = index.shared.lock_state().filter_cache.get_partition(LaneId(0), 0).cloned();
    assert!(old_partition.is_some());
    insert_records(&mut index, 20_000..30_000, NO_HOUR);
    _ = index.shared.lock_state().filter_cache.replace_partition(LaneId(0), 0, old_partition);
    assert_records_are_found(&mut index, 0..30_000, NO_HOUR);
}

/// Each day's IDs need 120,000 bytes of full filters.
#[test]
fn ids_of_earlier_days_take_no_memory_from_those_of_the_current_day() {
    let compute_hour: ComputeHour = |number| Some(100 + 24 * (number / 40_000));
    let mut index = open_inline_index(&MemoryDisk::default(), 100_000);
    for first in (0..320_000).step_by(40_000) {
        insert_records(&mut index, first..first + 40_000, compute_hour);
        let read_count = measure_reads(&mut index, compute_hour(first));
        assert!(read_count < 0.1, "read_count={read_count} {:?}", index.get_statistics());
    }
    assert_records_are_found(&mut index, 0..320_000, compute_hour);
}

#[test]
fn time_ordered_ids_cost_no_reads_and_no_growing_memory() {
    // One ID in 1,000 is from a client whose clock is years ahead.
    let compute_hour: ComputeHour =
        |number| RISING_HOUR(number).map(|hour| hour + 50_000 * u64::from(number % 1000 == 0));
    let mut index = open_inline_index(&MemoryDisk::default(), 1 << 30);
    for first in (0..200_000).step_by(5000) {
        insert_records(&mut index, first..first + 5000, compute_hour);
        assert!(measure_reads(&mut index, RISING_HOUR(first + 5000)) < 0.01);
    }
    // Without retirement, the filters would have 600,000 bytes.
    let statistics = index.get_statistics();
    assert!(statistics.filter_bytes < 4 * 3 * HOUR_RECORD_COUNT, "{statistics:?}");
    assert_eq!(statistics.covered_record_count, 0);
    assert_records_are_found(&mut index, 0..200_000, compute_hour);
}

#[test]
fn retired_run_gets_its_filter_back_when_ids_of_its_hours_return() {
    let mut index = open_inline_index(&MemoryDisk::default(), 1 << 30);
    insert_records(&mut index, 0..70_000, RISING_HOUR);
    assert!(measure_reads(&mut index, RISING_HOUR(0)) >= 1.0);
    insert_records(&mut index, 70_000..70_500, RISING_HOUR);
    assert!(measure_reads(&mut index, RISING_HOUR(0)) < 0.01);
}

#[test]
fn damaged_disk_filter_is_detected() {
    let disk = MemoryDisk::default();
    let mut index = open_inline_index(&disk, 10_000);
    insert_records(&mut index, 0..30_000, NO_HOUR);
    let path = index.shared.lock_state().catalog.get_disk_filter(LaneId(0)).file.path.clone();
    disk.modify_file(&path, |bytes| bytes[0] ^= 1).unwrap();
    let result = index
        .look_up(&[build_lookup(LaneId(0), (IdKey(0), build_record(0, None).1))], &mut Vec::new());
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");
}

#[test]
fn damaged_disk_filter_is_not_cached() {
    let disk = MemoryDisk::default();
    insert_records(&mut open_inline_index(&disk, 10_000), 0..30_000, NO_HOUR);
    let mut index = open_inline_index(&disk, 1 << 20);
    let path = index.shared.lock_state().catalog.get_disk_filter(LaneId(0)).file.path.clone();
    disk.modify_file(&path, |bytes| bytes[0] ^= 1).unwrap();
    let result = (0..100).try_for_each(|_| index.run_background_step());
    assert!(matches!(result, Err(IdIndexError::Corrupt { .. })), "{result:?}");
}
