//! Gaps, and their export and import.

use lanecast_protocol::{IdChunk, IdGap, ImportState, Timestamp};

use super::super::scrubber::Scrubber;
use super::recording_disk::CrashRecorder;
use super::*;
use crate::IdTransfer;

pub(super) const LANE: LaneId = LaneId(1);

/// The batch at index `i` holds the positions from `(i - 1) * batch_size`.
pub(super) fn insert_batches(
    index: &mut IdIndex,
    indexes: std::ops::RangeInclusive<u64>,
    batch_size: u64,
) {
    for log_index in indexes {
        let positions = (log_index - 1) * batch_size..log_index * batch_size;
        let records: Vec<_> = positions.map(generate_record).collect();
        index.insert_batch(LANE, LogIndex(log_index), &records).unwrap();
    }
}

fn open_donor(directory: &Path, batch_size: u64) -> IdIndex {
    let mut donor = open_index(directory, build_options()).unwrap();
    insert_batches(&mut donor, 1..=10, batch_size);
    donor.flush_batches().unwrap();
    donor
}

/// Inserts what `index` lacks of the batches 1, 2, 9 and 10, with a gap between them.
fn insert_around_gap(index: &mut IdIndex, batch_size: u64) {
    insert_batches(index, index.get_indexed_through(LANE).0 + 1..=2, batch_size);
    index.record_gap(LANE, LogIndex(8), Position(8 * batch_size));
    insert_batches(index, index.get_indexed_through(LANE).0 + 1..=10, batch_size);
}

fn copy_chunk(donor: &IdIndex, transfer: &mut IdTransfer, gap: IdGap) -> ImportState {
    let state = transfer.import_chunks(gap, &[]).unwrap();
    let ImportState::Receiving { next_key } = state else { return state };
    let chunk = donor.open_transfer().export_chunk(gap, next_key).unwrap().unwrap();
    transfer.import_chunks(gap, &[chunk]).unwrap()
}

fn fill_gaps(donor: &IdIndex, index: &IdIndex) {
    let transfer = std::cell::RefCell::new(index.open_transfer());
    for gap in index.list_gaps(LANE) {
        let copy_next_chunk = || copy_chunk(donor, &mut transfer.borrow_mut(), gap);
        wait_until("the gap is closed", || copy_next_chunk() == ImportState::Complete);
    }
}

pub(super) fn assert_each_record_once(index: &mut IdIndex, batch_size: u64) {
    index.flush_batches().unwrap();
    let mut expected: Vec<_> = (0..10 * batch_size).map(generate_record).collect();
    expected.sort_by_key(|record| record.0);
    let scanned: Vec<_> = index.scan_lane(LANE).unwrap().1.map(Result::unwrap).collect();
    assert!(scanned == expected, "{} of {} records", scanned.len(), expected.len());
    let keys: Vec<_> = expected.iter().map(|&record| build_lookup(LANE, record)).collect();
    let mut answers = Vec::new();
    index.look_up(&keys, &mut answers).unwrap();
    assert!(answers.into_iter().eq(expected.iter().map(|record| Some(record.1))));
}

#[test]
fn import_resumes_after_a_restart_from_another_donor() {
    const BATCH_SIZE: u64 = 10_000;
    let directories = [(); 3].map(|()| tempdir().unwrap());
    let mut index = open_index(directories[0].path(), build_options()).unwrap();
    insert_around_gap(&mut index, BATCH_SIZE);
    let gap = index.list_gaps(LANE)[0];
    let first_donor = open_donor(directories[1].path(), BATCH_SIZE);
    let first_state = copy_chunk(&first_donor, &mut index.open_transfer(), gap);
    copy_chunk(&first_donor, &mut index.open_transfer(), gap);
    drop(index);

    let staging_path = directories[0].path().join("1-8.import");
    let mut bytes = fs::read(&staging_path).unwrap();
    let damaged_offset = bytes.len() * 3 / 4;
    bytes[damaged_offset] ^= 1;
    fs::write(&staging_path, bytes).unwrap();
    let mut index = open_index(directories[0].path(), build_options()).unwrap();
    let states = [first_state, index.open_transfer().import_chunks(gap, &[]).unwrap()];
    let [ImportState::Receiving { next_key: first }, ImportState::Receiving { next_key }] = states
    else {
        panic!("{states:?}");
    };
    assert!(next_key > first, "{states:?}");

    insert_around_gap(&mut index, BATCH_SIZE);
    let mut second_donor = open_donor(directories[2].path(), BATCH_SIZE);
    complete_merges(&mut second_donor);
    fill_gaps(&second_donor, &index);
    assert_each_record_once(&mut index, BATCH_SIZE);
    complete_merges(&mut index);
    assert_no_garbage(index, directories[0].path());
}

#[test]
fn crash_at_any_operation_leaves_a_gap_or_its_records() {
    const BATCH_SIZE: u64 = 50;
    let (directory, donor_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let donor = open_donor(donor_directory.path(), BATCH_SIZE);
    let disk = Arc::new(RecordingDisk::default());
    disk.state.lock().unwrap().recorder = Some(CrashRecorder::new(directory.path()));
    let mut index =
        IdIndex::open_on_disk(directory.path(), CLUSTER_ID, build_options(), disk.clone()).unwrap();
    insert_around_gap(&mut index, BATCH_SIZE);
    fill_gaps(&donor, &index);
    drop(index);

    let mut recorder = disk.state.lock().unwrap().recorder.take().unwrap();
    recorder.record_crashes();
    assert!(recorder.images.keys().any(|image| image.contains_key("1-8.import")));
    for image in recorder.images.keys() {
        let directory = write_image(image);
        let mut index = open_index(directory.path(), build_options()).unwrap();
        insert_around_gap(&mut index, BATCH_SIZE);
        fill_gaps(&donor, &index);
        assert_each_record_once(&mut index, BATCH_SIZE);
    }
}

#[test]
fn only_batches_that_are_present_and_durable_are_exported() {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    insert_around_gap(&mut index, 1);
    let transfer = index.open_transfer();
    let count_records = |after, last| {
        let (after_index, last_index) = (LogIndex(after), LogIndex(last));
        let gap = IdGap {
            lane: LANE,
            after_index,
            last_index,
            start: Position(after),
            end: Position(last),
        };
        Some(transfer.export_chunk(gap, IdKey(0)).unwrap()?.decode_records().unwrap().len())
    };
    assert_eq!(count_records(0, 2), None);
    index.flush_batches().unwrap();
    let counts =
        [(0, 2), (8, 9), (0, 3), (7, 9), (8, 11)].map(|(after, last)| count_records(after, last));
    assert_eq!(counts, [Some(2), Some(1), None, None, None]);
}

#[test]
fn invalid_or_disconnected_chunk_is_ignored() {
    let directory = tempdir().unwrap();
    let mut index = open_index(directory.path(), build_options()).unwrap();
    insert_around_gap(&mut index, 1);
    let (gap, mut transfer) = (index.list_gaps(LANE)[0], index.open_transfer());
    let mut altered = IdChunk::new(gap, IdKey(0), Some(IdKey(9)), &[]);
    altered.next_key = None;
    for chunk in [
        altered,
        IdChunk::new(gap, IdKey(1), None, &[]),
        IdChunk::new(gap, IdKey(0), None, &[generate_record(9)]),
        IdChunk::new(gap, IdKey(0), None, &[generate_record(3); 2]),
        IdChunk::new(IdGap { end: Position(7), ..gap }, IdKey(0), None, &[]),
    ] {
        let state = transfer.import_chunks(gap, std::slice::from_ref(&chunk)).unwrap();
        assert_eq!(state, ImportState::Receiving { next_key: IdKey(0) }, "{chunk:?}");
    }
}

#[test]
fn id_that_was_ordered_twice_is_copied_with_its_first_position() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let mut donor = open_index(directories[0].path(), build_options()).unwrap();
    let (key, first) = generate_record(0);
    for (index, position) in [(1, 0), (2, 1)] {
        let record = IdRecord::new(Position(position), first.payload_hash, first.can_expire());
        donor.insert_batch(LANE, LogIndex(index), &[(key, record)]).unwrap();
        donor.flush_batches().unwrap();
    }
    let mut index = open_index(directories[1].path(), build_options()).unwrap();
    index.record_gap(LANE, LogIndex(2), Position(2));
    let chunk = donor.open_transfer().export_chunk(index.list_gaps(LANE)[0], IdKey(0));
    assert_eq!(chunk.unwrap().unwrap().decode_records(), Some(vec![(key, first)]));
}

/// The keys of batch 5 are those of another hash key.
#[test]
fn comparison_adds_the_ids_that_were_hashed_under_a_wrong_key() {
    const BATCH_SIZE: u64 = 5000;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let mut donor = open_donor(directories[0].path(), BATCH_SIZE);
    let mut index = open_index(directories[1].path(), build_options()).unwrap();
    insert_batches(&mut index, 1..=4, BATCH_SIZE);
    let records = Vec::from_iter((4 * BATCH_SIZE..5 * BATCH_SIZE).map(generate_record));
    let wrong_records =
        Vec::from_iter(records.iter().map(|&(key, record)| (IdKey(!key.0), record)));
    index.insert_batch(LANE, LogIndex(5), &wrong_records).unwrap();
    insert_batches(&mut index, 6..=10, BATCH_SIZE);
    for (index, last_index) in [(&mut index, 8), (&mut donor, 7)] {
        index.flush_batches().unwrap();
        index.record_comparison(LANE, LogIndex(last_index), Position(last_index * BATCH_SIZE));
        index.flush_manifest().unwrap();
    }
    drop(index);

    let mut index = open_index(directories[1].path(), build_options()).unwrap();
    fill_gaps(&donor, &index);
    let (keys, mut answers) =
        (Vec::from_iter(records.iter().map(|&record| build_lookup(LANE, record))), Vec::new());
    index.look_up(&keys, &mut answers).unwrap();
    assert!(answers.into_iter().eq(records.iter().map(|record| Some(record.1))));
    assert_eq!(index.scan_lane(LANE).unwrap().1.count() as u64, 11 * BATCH_SIZE);
}

#[test]
fn comparison_adds_an_id_beyond_its_sample() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let options = IdIndexOptions { chunk_record_count_max: 1, ..build_options() };
    let mut records = Vec::from_iter((0..300).map(generate_record));
    let last_record = *records.iter().max_by_key(|record| record.0).unwrap();
    let [donor, mut index] = [0, 1].map(|directory_index| {
        let mut index = open_index(directories[directory_index].path(), options).unwrap();
        index.insert_batch(LANE, LogIndex(1), &records).unwrap();
        index.flush_batches().unwrap();
        records.retain(|record| *record != last_record);
        index
    });
    index.record_comparison(LANE, LogIndex(1), Position(300));
    let (gap, mut transfer) = (index.list_gaps(LANE)[0], index.open_transfer());
    let states = Vec::from_iter((0..260).map(|_| copy_chunk(&donor, &mut transfer, gap)));
    drop((transfer, index));

    // After a restart, only the chunks after the cursor are repeated.
    let mut index = open_index(directories[1].path(), options).unwrap();
    assert_eq!(copy_chunk(&donor, &mut index.open_transfer(), gap), states[256]);
    fill_gaps(&donor, &index);
    let mut answers = Vec::new();
    index.look_up(&[build_lookup(LANE, last_record)], &mut answers).unwrap();
    assert_eq!(answers, [Some(last_record.1)], "the comparison has missed an ID");
    for record in records {
        index.look_up(&[build_lookup(LANE, record)], &mut answers).unwrap();
        assert_eq!(answers.pop(), Some(Some(record.1)));
    }
}

/// The index is opened again while it waits for the second peer.
#[test]
fn comparison_adds_an_id_that_only_the_second_peer_has() {
    let directories = [(); 3].map(|()| tempdir().unwrap());
    let [mut index, first_peer, second_peer] =
        [(0, 9), (1, 9), (2, 10)].map(|(directory_index, record_count)| {
            let mut index =
                open_index(directories[directory_index].path(), build_options()).unwrap();
            let records = Vec::from_iter((0..record_count).map(generate_record));
            index.insert_batch(LANE, LogIndex(1), &records).unwrap();
            index.flush_batches().unwrap();
            index
        });
    index.record_comparison(LANE, LogIndex(1), Position(10));
    let [gap] = index.list_gaps(LANE)[..] else { panic!("expected one gap") };
    index.flush_manifest().unwrap();
    drop(index);

    let mut index = open_index(directories[0].path(), build_options()).unwrap();
    let chunks = [first_peer, second_peer]
        .map(|peer| peer.open_transfer().export_chunk(gap, IdKey(0)).unwrap().unwrap());
    index.open_transfer().import_chunks(gap, &chunks).unwrap();
    wait_until("the comparison ends", || index.list_gaps(LANE).is_empty());
    let (record, mut answers) = (generate_record(9), Vec::new());
    index.look_up(&[build_lookup(LANE, record)], &mut answers).unwrap();
    assert_eq!(answers, [Some(record.1)], "the comparison has missed an ID");
}

/// Each member that a gap is copied from must have found its own damage before.
#[test]
fn damaged_record_page_is_found_without_a_lookup() {
    let directory = tempdir().unwrap();
    // One run, which no merge reads.
    let index = open_donor(directory.path(), 1);
    let (catalog, mut scrubber) =
        (index.shared.lock_state().catalog.clone(), Scrubber::new(Timestamp(0)));
    while scrubber.due_time < Timestamp(0) + Duration::from_secs(3600) {
        scrubber.verify_next_pages(&catalog, scrubber.due_time).expect("the index is intact");
    }
    drop((catalog, index));
    let mut paths = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|text| text == "runs")).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let last_page_offset = bytes.len() - 4096;
    bytes[last_page_offset] ^= 1;
    fs::write(path, bytes).unwrap();

    // The control: without the thread that scrubs, no work of the index reads the page.
    let options = IdIndexOptions { use_background_thread: false, ..build_options() };
    let mut index = open_index(directory.path(), options).unwrap();
    while index.get_background_due_time().is_some() {
        index.run_background_step().unwrap();
    }
    drop(index);

    let index = open_index(directory.path(), build_options()).unwrap();
    wait_until("the scrub finds the damaged page", || {
        matches!(index.check_failure(), Err(IdIndexError::Corrupt { .. }))
    });
}
