//! Indexes with damaged pages repair each other, and never close a gap with a record missing.

use lanecast_protocol::{IdGap, ImportState};

use super::super::page::PAGE_BYTES;
use super::recording_disk::CrashRecorder;
use super::transfer::{LANE, assert_each_record_once, insert_batches};
use super::*;
use crate::disk::{Disk, MemoryDisk};

const PATH: &str = "/index";
const BATCH_SIZE: u64 = 100;
/// Of a run with all ten batches, whose page 0 is its filter.
const PAGE_COUNT: usize = 10;

fn open_inline_index(disk: Arc<dyn Disk>, path: &Path) -> IdIndex {
    let options = IdIndexOptions {
        memtable_record_count: 1000,
        chunk_record_count_max: 300,
        use_background_thread: false,
        ..IdIndexOptions::default()
    };
    IdIndex::open_on_disk(path, CLUSTER_ID, options, disk).unwrap()
}

/// Returns a disk whose index has ten batches, flushed after each of `last_indexes`.
fn write_index(last_indexes: &[u64], batch_size: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let mut index = open_inline_index(Arc::new(disk.clone()), Path::new(PATH));
    for &last_index in last_indexes {
        let first_index = index.get_indexed_through(LANE).0 + 1;
        insert_batches(&mut index, first_index..=last_index, batch_size);
        index.flush_batches().unwrap();
    }
    disk
}

fn damage_page(disk: &MemoryDisk, file_number: usize, page_index: usize) {
    let path = Path::new(PATH).join(format!("{file_number:012}.runs"));
    disk.modify_file(&path, |bytes| bytes[page_index * PAGE_BYTES] ^= 1).unwrap();
}

/// Does what a node does that has found damage, and whose log has none of the ten batches.
fn replace_index(disk: Arc<dyn Disk>, path: &Path, batch_size: u64) -> IdIndex {
    IdIndex::set_aside(path, CLUSTER_ID, disk.clone()).unwrap();
    let mut index = open_inline_index(disk, path);
    index.record_gap(LANE, LogIndex(10), Position(10 * batch_size));
    index.finish_replay().unwrap();
    index
}

fn replace_memory_index(disk: &MemoryDisk, batch_size: u64) -> IdIndex {
    replace_index(Arc::new(disk.clone()), Path::new(PATH), batch_size)
}

/// Imports the first gap of `index` from all `peers`, until it is closed or makes no progress.
fn import_gap(index: &mut IdIndex, peers: &[&IdIndex]) -> ImportState {
    let (gap, mut transfer) = (index.list_gaps(LANE)[0], index.open_transfer());
    let mut state = transfer.import_chunks(gap, &[]).unwrap();
    loop {
        let mut chunks = Vec::new();
        match state {
            ImportState::Receiving { next_key } => {
                let export = |peer: &&IdIndex| peer.open_transfer().export_chunk(gap, next_key);
                chunks.extend(peers.iter().filter_map(|peer| export(peer).unwrap()));
            }
            ImportState::Salvaging { .. } => {}
            ImportState::Indexing => index.run_background_step().unwrap(),
            ImportState::Complete | ImportState::ComparisonRecorded => return state,
        }
        let old_state =
            std::mem::replace(&mut state, transfer.import_chunks(gap, &chunks).unwrap());
        if state == old_state && state != ImportState::Indexing {
            return state;
        }
    }
}

fn list_names(disk: &MemoryDisk) -> BTreeSet<String> {
    disk.list_directory(Path::new(PATH)).unwrap().into_iter().collect()
}

#[test]
fn members_with_different_damaged_pages_repair_each_other() {
    for page_index in 0..PAGE_COUNT {
        let disks = [0, 1, 2].map(|offset| {
            let disk = write_index(&[10], BATCH_SIZE);
            damage_page(&disk, 0, (page_index + offset) % PAGE_COUNT);
            disk
        });
        let mut indexes = disks.each_ref().map(|disk| replace_memory_index(disk, BATCH_SIZE));
        for disk in &disks {
            let [index, first_peer, second_peer] = &mut indexes;
            assert!(list_names(disk).contains("000000000000.runs"));
            assert_eq!(import_gap(index, &[first_peer, second_peer]), ImportState::Complete);
            assert_each_record_once(index, BATCH_SIZE);
            assert_eq!(list_names(disk).len(), 2, "{:?}", list_names(disk));
            indexes.rotate_left(1);
        }
    }
}

/// Each damaged page spans all keys, so only the positions of the runs show that the union is complete.
#[test]
fn members_with_different_damaged_runs_of_one_page_repair_each_other() {
    let [mut index, first_peer, second_peer] = [([4, 7, 10], 0), ([3, 8, 10], 1), ([2, 6, 10], 2)]
        .map(|(last_indexes, file_number)| {
            let disk = write_index(&last_indexes, 1);
            damage_page(&disk, file_number, 1);
            replace_memory_index(&disk, 1)
        });
    let state = import_gap(&mut index, &[&first_peer]);
    assert_eq!(state, ImportState::Receiving { next_key: IdKey(0) });
    assert_eq!(import_gap(&mut index, &[&first_peer, &second_peer]), ImportState::Complete);
    assert_each_record_once(&mut index, 1);
}

#[test]
fn page_that_is_damaged_on_every_member_keeps_the_gap_and_the_files() {
    for page_index in 1..PAGE_COUNT {
        let disks = [(); 2].map(|()| write_index(&[10], BATCH_SIZE));
        disks.iter().for_each(|disk| damage_page(disk, 0, page_index));
        let [mut index, peer] = disks.each_ref().map(|disk| replace_memory_index(disk, BATCH_SIZE));
        let state = import_gap(&mut index, &[&peer]);
        assert!(matches!(state, ImportState::Receiving { .. }), "page_index={page_index}");
        drop(index);

        // The first damaged index also outlasts damage to its successor.
        let mut index = replace_memory_index(&disks[0], BATCH_SIZE);
        let disk = write_index(&[10], BATCH_SIZE);
        damage_page(&disk, 0, 1 + (page_index + 3) % (PAGE_COUNT - 1));
        let peer = replace_memory_index(&disk, BATCH_SIZE);
        assert_eq!(import_gap(&mut index, &[&peer]), ImportState::Complete);
        assert_each_record_once(&mut index, BATCH_SIZE);
        assert_eq!(list_names(&disks[0]).len(), 2, "{:?}", list_names(&disks[0]));
    }
}

/// An open bug: see `journal/bug-id-index-is-never-scrubbed.md`. The peer lacks only the record of
/// position 0, which is on an intact page of `index`. But the only page of its run spans all keys.
#[test]
#[should_panic(expected = "the gap stays open although each record is intact on a member")]
fn members_whose_damaged_key_ranges_overlap_repair_each_other() {
    let (disk, peer_disk) = (write_index(&[10], BATCH_SIZE), MemoryDisk::default());
    let records = Vec::from_iter((0..10 * BATCH_SIZE).map(generate_record));
    let mut peer = open_inline_index(Arc::new(peer_disk.clone()), Path::new(PATH));
    peer.insert_batch(LANE, LogIndex(1), &records[..1]).unwrap();
    peer.flush_batches().unwrap();
    for (log_index, batch) in (2..).zip(records[1..].chunks(111)) {
        peer.insert_batch(LANE, LogIndex(log_index), batch).unwrap();
    }
    peer.flush_batches().unwrap();
    assert_eq!(peer.get_indexed_through(LANE), LogIndex(10));
    drop(peer);
    let key_rank = records.iter().filter(|record| record.0 < records[0].0).count();
    damage_page(&disk, 0, if key_rank < records.len() / 2 { PAGE_COUNT - 1 } else { 1 });
    damage_page(&peer_disk, 0, 1);
    let [mut index, peer] = [&disk, &peer_disk].map(|disk| replace_memory_index(disk, BATCH_SIZE));
    assert_eq!(
        import_gap(&mut index, &[&peer]),
        ImportState::Complete,
        "the gap stays open although each record is intact on a member"
    );
    assert_each_record_once(&mut index, BATCH_SIZE);
}

#[test]
fn crash_at_any_operation_of_a_repair_loses_no_intact_record() {
    let directory = tempdir().unwrap();
    let disk = Arc::new(RecordingDisk::default());
    disk.state.lock().unwrap().recorder = Some(CrashRecorder::new(directory.path()));
    let mut index = open_inline_index(disk.clone(), directory.path());
    insert_batches(&mut index, 1..=10, 1);
    index.flush_batches().unwrap();
    drop(index);
    let take_images = || {
        let mut state = disk.state.lock().unwrap();
        let recorder = state.recorder.as_mut().unwrap();
        recorder.record_crashes();
        std::mem::take(&mut recorder.images)
    };
    take_images();
    let mut index = replace_index(disk.clone(), directory.path(), 1);
    assert_eq!(import_gap(&mut index, &[]), ImportState::Complete);
    drop(index);

    let (mut images, damaged_name) = (take_images(), "000000000001.damaged");
    assert!(images.keys().any(|image| image.contains_key(damaged_name)));
    // The recorder also keeps one half of a rename, which is atomic.
    images.retain(|image, _| image.contains_key("manifest") || image.contains_key(damaged_name));
    for image in images.keys() {
        let directory = write_image(image);
        let mut index = replace_index(Arc::<RecordingDisk>::default(), directory.path(), 1);
        assert_eq!(import_gap(&mut index, &[]), ImportState::Complete);
        assert_each_record_once(&mut index, 1);
    }
}

#[test]
fn records_of_a_donor_that_has_not_compared_them_are_compared_after_the_copy() {
    let comparisons = [IdGap::for_comparison(LANE, LogIndex(10), Position(10))];
    let mut donor = open_inline_index(Arc::new(write_index(&[10], 1)), Path::new(PATH));
    donor.record_comparison(LANE, LogIndex(10), Position(10));
    donor.flush_manifest().unwrap();
    let mut index = open_inline_index(Arc::<MemoryDisk>::default(), Path::new(PATH));
    index.record_gap(LANE, LogIndex(10), Position(10));
    assert_eq!(import_gap(&mut index, &[&donor]), ImportState::ComparisonRecorded);
    assert_eq!(index.list_gaps(LANE), comparisons);

    // The damaged index has no check value of its key.
    let mut index = replace_memory_index(&write_index(&[10], 1), 1);
    index.set_key_check(7);
    assert_eq!(import_gap(&mut index, &[]), ImportState::ComparisonRecorded);
    assert_eq!(index.list_gaps(LANE), comparisons);
}
