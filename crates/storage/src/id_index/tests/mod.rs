//! Fixtures of the ID index tests. Memtables are tiny, so a few hundred records reach several levels.

mod corruption;
mod crash;
mod expiry;
mod filter_budget;
mod format;
mod model;
mod operation;
mod recording_disk;
mod salvage;
mod transfer;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanecast_protocol::{
    ClusterId, IdKey, IdLookup, IdRecord, LaneId, LogIndex, PayloadHash, Position,
};
use tempfile::tempdir;
use xxhash_rust::xxh3::xxh3_128;

use self::model::Model;
use self::recording_disk::{DirectoryImage, RecordingDisk, read_image, write_image};
use super::error::Result;
use super::record::KeyedRecord;
use super::{IdIndex, IdIndexError, IdIndexOptions};

const CLUSTER_ID: ClusterId = ClusterId(*b"0123456789abcdef");

fn build_options() -> IdIndexOptions {
    IdIndexOptions {
        memtable_record_count: 64,
        memtable_age_max: Duration::from_secs(3600),
        merge_fan_in: 3,
        write_records_per_second_min: u32::MAX,
        ..IdIndexOptions::default()
    }
}

/// Opens an index that skips its syncs, which keeps the tests fast.
fn open_index(directory: &Path, options: IdIndexOptions) -> Result<IdIndex> {
    IdIndex::open_on_disk(directory, CLUSTER_ID, options, Arc::<RecordingDisk>::default())
}

fn generate_record(number: u64) -> KeyedRecord {
    let key = IdKey(xxh3_128(&number.to_le_bytes()));
    (key, IdRecord::new(Position(number), PayloadHash(!number), false))
}

fn build_lookup(lane: LaneId, (key, record): KeyedRecord) -> IdLookup {
    IdLookup::new(lane, (key, record.payload_hash))
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Flushes, then waits until no merge or spill is due.
fn complete_merges(index: &mut IdIndex) {
    index.flush_batches().unwrap();
    wait_until("no merge is due", || {
        let state = index.shared.lock_state();
        state.check_failure().unwrap();
        let IdIndexOptions { merge_fan_in, filter_bytes_max, .. } = index.shared.options;
        state.catalog.find_due_merge(merge_fan_in, |_| true).is_none()
            && state.catalog.find_due_spill(filter_bytes_max, merge_fan_in).is_none()
    });
}

/// Requires that the directory holds only the manifest and the run files that `index` uses.
fn assert_no_garbage(index: IdIndex, directory: &Path) {
    let file_numbers = index.shared.lock_state().catalog.build_manifest().list_file_numbers();
    drop(index);
    let mut expected: BTreeSet<_> = file_numbers.iter().map(|n| format!("{n:012}.runs")).collect();
    expected.insert("manifest".to_owned());
    assert_eq!(read_image(directory).into_keys().collect::<BTreeSet<_>>(), expected);
}
