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
        while index.get_background_due_time().is_some() {
            index.run_background_step().unwrap();
        }
    }
}

/// Returns the reads per lookup of 2,000 absent IDs of `hour`.
fn measure_reads(index: &mut IdIndex, hour: Option<u64>) -> f64 {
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
fn higher_limit_replaces_the_disk_filters() {
    let disk = MemoryDisk::default();
    insert_records(&mut open_inline_index(&disk, 10_000), 0..30_000, NO_HOUR);
    let mut index = open_inline_index(&disk, 1 << 20);
    assert!(measure_reads(&mut index, None) < 0.01);
    insert_records(&mut index, 30_000..31_000, NO_HOUR);
    assert!(index.shared.lock_state().catalog.lanes.iter().all(|lane| lane.disk_filter.is_none()));
    assert_records_are_found(&mut index, 0..31_000, NO_HOUR);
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
