//! Writing and reading on the real file system.

use std::sync::mpsc;
use std::thread;

use lanecast_protocol::limits::{BATCH_BYTES_MAX, FRAME_BYTES_MAX};
use lanecast_protocol::{
    Batch, ClientId, Entry, EntryId, LaneId, PayloadSplit, Round, StoredBatch, Term, Transaction,
    WalRecord,
};
use lanecast_storage::WalOptions;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

/// The readers load the page that the writer's next direct write extends.
#[test]
fn reads_concurrent_with_the_writer_see_each_synced_entry() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(root.path());
    let options = WalOptions { segment_bytes: 32 << 10, ..WalOptions::default() };
    let mut log = OpenLog::open(&directory, options).unwrap();
    let mut model = Model::default();
    let (sender, receiver) = mpsc::channel();
    let reader = log.reader.clone();
    let reading_thread = thread::spawn(move || {
        for record in receiver {
            let WalRecord::Entry(expected) = record else { unreachable!() };
            let entries = reader.read_entries(expected.lane, expected.index, expected.index, 0);
            assert_eq!(entries.unwrap(), [expected]);
        }
    });
    for round in 0..400 {
        let batch = build_batch(&[round as u8; 200], round % 5);
        let record = model.append_entry(LaneId(round as u16 % 2), batch);
        log.commit_records(std::slice::from_ref(&record)).unwrap();
        sender.send(record).unwrap();
    }
    drop(sender);
    reading_thread.join().unwrap();
    model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(0));
    drop(log);
    assert_eq!(OpenLog::open(&directory, options).unwrap().replayed, model.records);
}

#[test]
fn sync_larger_than_a_group_is_split() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(root.path());
    let options = WalOptions { segment_bytes: 20 << 20, ..WalOptions::default() };
    let batch = build_batch(&[7; 1015], BATCH_BYTES_MAX / 1024);
    let mut model = Model::default();
    let records: Vec<_> =
        (0..9).map(|index| model.append_entry(LaneId(index % 2), batch.clone())).collect();
    OpenLog::open(&directory, options).unwrap().commit_records(&records).unwrap();

    let log = OpenLog::open(&directory, options).unwrap();
    assert_eq!(log.replayed, records);
    model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(0));
}

/// Columns add 3 bytes to each record of 8, so this batch exceeds `BATCH_BYTES_MAX` by the most.
#[test]
fn largest_batch_in_columns_is_written_and_read() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_real_directory(root.path());
    let transaction = Transaction { client_id: ClientId(1), id: b"i", payload: b"" };
    let batch = Batch::from_iter(std::iter::repeat_n(transaction, BATCH_BYTES_MAX / 8));
    let stored = StoredBatch::split(&batch, PayloadSplit(&[]), usize::MAX);
    assert!((BATCH_BYTES_MAX * 11 / 8..FRAME_BYTES_MAX / 2).contains(&stored.as_bytes().len()));
    let mut model = Model::default();
    for lane in (0..LANE_COUNT).map(LaneId) {
        let entry = Entry::new(lane, Term(0), EntryId::default(), Round(1), None, stored.clone());
        model.apply_record(WalRecord::Entry(entry));
    }
    let options = WalOptions::default();
    OpenLog::open(&directory, options).unwrap().commit_records(&model.records).unwrap();

    let log = OpenLog::open(&directory, options).unwrap();
    assert_eq!(log.replayed, model.records);
    model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(0));
}

#[test]
fn long_idle_period_is_read_from_any_index() {
    let (_, directory) = create_memory_directory();
    let mut log = OpenLog::open(&directory, WalOptions::default()).unwrap();
    let mut model = Model::default();
    for _ in 0..3000 {
        log.commit_records(&[model.append_entry(LaneId(0), Batch::default())]).unwrap();
    }
    for seed in 0..50 {
        model.assert_reads_match(&log.reader, &mut StdRng::seed_from_u64(seed));
    }
}

#[test]
fn entry_that_is_corrupt_in_memory_is_not_written() {
    let (_, directory) = create_memory_directory();
    let mut log = OpenLog::open(&directory, SMALL_SEGMENTS).unwrap();
    let record = Model::default().append_entry(LaneId(1), build_batch(b"100", 1));
    let WalRecord::Entry(mut entry) = record else { unreachable!() };
    entry.batch = build_batch(b"900", 1).into();
    let error = log.commit_records(&[WalRecord::Entry(entry)]).unwrap_err().to_string();
    assert!(error.contains("index=1 of lane=1 is corrupt"), "{error}");
    drop(log);
    assert_eq!(OpenLog::open(&directory, SMALL_SEGMENTS).unwrap().replayed, []);
}
