//! Purges drop the records of expired hours, and no others.

use std::ops::Range;

use lanecast_protocol::IdTime;

use super::*;

const LANES: [LaneId; 2] = [LaneId(0), LaneId(1)];
const HOUR_MS: u64 = 3_600_000;
const BATCH_RECORD_COUNT: u64 = 50;

/// Each `kept_period`-th record cannot expire. The others carry the time `number` seconds.
fn generate_timed_record(number: u64, kept_period: u64) -> KeyedRecord {
    let (key, record) = generate_record(number);
    let time = (!number.is_multiple_of(kept_period)).then_some(IdTime(1000 * number));
    (key, IdRecord::new(record.get_position(), PayloadHash::new(!number, time), true))
}

fn insert_records(index: &mut IdIndex, numbers: Range<u64>, kept_period: u64) {
    for first in numbers.step_by(BATCH_RECORD_COUNT as usize) {
        let numbers = first..first + BATCH_RECORD_COUNT;
        let records: Vec<_> =
            numbers.map(|number| generate_timed_record(number, kept_period)).collect();
        for lane in LANES {
            index.insert_batch(lane, LogIndex(first + 1), &records).unwrap();
        }
    }
}

fn complete_purges(index: &mut IdIndex, lane: LaneId, horizon: IdTime) {
    index.expire_records(lane, horizon);
    index.flush_batches().unwrap();
    wait_until("no purge is due", || {
        let state = index.shared.lock_state();
        state.check_failure().unwrap();
        let mut hours = state.catalog.get_runs(lane).iter().map(|run| run.descriptor.purge_hour);
        hours.all(|hour| hour.is_none_or(|hour| hour >= horizon.to_hour()))
    });
    complete_merges(index);
}

/// Requires each of `records` that has not expired to be found. Returns how many others are.
fn count_expired_records(
    index: &mut IdIndex,
    lane: LaneId,
    records: &[KeyedRecord],
    horizon: IdTime,
) -> usize {
    let (keys, mut answers) =
        (records.iter().map(|&record| build_lookup(lane, record)).collect::<Vec<_>>(), vec![]);
    index.look_up(&keys, &mut answers).unwrap();
    let mut expired_count = 0;
    for (&(_, record), answer) in records.iter().zip(answers) {
        let is_expired = record.is_expired(horizon.to_hour());
        assert!(answer == Some(record) || (is_expired && answer.is_none()), "{record:?}");
        expired_count += usize::from(is_expired && answer.is_some());
    }
    expired_count
}

fn measure_disk_bytes(directory: &Path) -> usize {
    read_image(directory).values().map(Vec::len).sum()
}

#[test]
fn rising_horizon_during_inserts_drops_only_expired_records_of_its_lane() {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    for hour in 1..=6 {
        insert_records(&mut index, (hour - 1) * 3600..hour * 3600, 10);
        index.expire_records(LANES[0], IdTime(hour * HOUR_MS - 1));
    }
    let horizon = IdTime(6 * HOUR_MS - 1);
    complete_purges(&mut index, LANES[0], horizon);
    drop(index);

    let mut index = open_index(directory.path(), build_options()).unwrap();
    let records: Vec<_> = (0..6 * 3600).map(|number| generate_timed_record(number, 10)).collect();
    assert_eq!(count_expired_records(&mut index, LANES[1], &records, IdTime(0)), 0);
    let expired_count = count_expired_records(&mut index, LANES[0], &records, horizon);
    let remaining_count = index.scan_lane(LANES[0]).unwrap().1.count();
    assert!(3 * expired_count < remaining_count, "{expired_count} of {remaining_count} expired");
}

#[test]
fn purges_return_disk_space_and_filter_memory() {
    for (kept_period, kept_count) in [(10, 3600), (u64::MAX, 1)] {
        let directory = tempdir().unwrap();
        let options = || IdIndexOptions { memtable_record_count: 4096, ..build_options() };
        let mut index = open_index(directory.path(), options()).unwrap();
        insert_records(&mut index, 0..36_000, kept_period);
        complete_merges(&mut index);
        let filter_bytes = index.get_statistics().filter_bytes;
        drop(index);
        let disk_bytes = measure_disk_bytes(directory.path());

        let mut index = open_index(directory.path(), options()).unwrap();
        LANES.into_iter().for_each(|lane| complete_purges(&mut index, lane, IdTime(10 * HOUR_MS)));
        let statistics = index.get_statistics();
        assert_eq!(statistics.durable_record_count, 2 * kept_count);
        assert!(8 * statistics.filter_bytes < filter_bytes, "{statistics:?}");
        assert_eq!(index.get_indexed_through(LANES[0]), LogIndex(36_001 - BATCH_RECORD_COUNT));
        assert_no_garbage(index, directory.path());
        assert!(6 * measure_disk_bytes(directory.path()) < disk_bytes, "disk_bytes={disk_bytes}");
    }
}

/// The records without `can_expire` are of a client without a policy, or of a release up to 0.3.0.
#[test]
fn purge_keeps_an_old_record_that_cannot_expire() {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    let records = Vec::from_iter((1..=BATCH_RECORD_COUNT).map(|number| {
        let (key, record) = generate_timed_record(number, u64::MAX);
        (key, IdRecord::new(record.get_position(), record.payload_hash, number % 5 != 0))
    }));
    index.insert_batch(LANES[0], LogIndex(1), &records).unwrap();
    complete_purges(&mut index, LANES[0], IdTime(HOUR_MS));
    let mut expected = Vec::from_iter(records.into_iter().filter(|record| !record.1.can_expire()));
    expected.sort_by_key(|record| record.0);
    let actual = index.scan_lane(LANES[0]).unwrap().1.map(|record| record.unwrap());
    assert_eq!(Vec::from_iter(actual), expected);
}
