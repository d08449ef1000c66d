//! Fills a new index with whole runs, from several threads, before it is first opened.
//!
//! The runs have a level above 0, so their positions may interleave. Every lane stays indexed through 0: the caller
//! continues with `insert_batch`, and discards the directory if it is interrupted before that is durable.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use lanecast_protocol::{ClusterId, IdKey, LaneId};

use super::catalog::Catalog;
use super::directory::Directory;
use super::error::Result;
use super::options::IdIndexOptions;
use super::record::{compute_digest, decode_record};
use super::run::RunWriter;
use super::sort::RecordSorter;
use crate::disk::Disk;

pub struct IdIndexLoader {
    directory: Directory,
    options: IdIndexOptions,
    catalog: Mutex<Catalog>,
    next_file_number: AtomicU64,
}

impl IdIndexLoader {
    /// Requires that `path` holds no index with a run.
    pub fn create(
        path: &Path,
        cluster_id: ClusterId,
        options: IdIndexOptions,
        disk: Arc<dyn Disk>,
    ) -> Result<IdIndexLoader> {
        let (directory, manifest) = Directory::open(path, cluster_id, disk)?;
        assert!(manifest.list_file_numbers().is_empty(), "path={path:?} has runs");
        let next_file_number = directory.first_file_number.into();
        Ok(IdIndexLoader { directory, options, catalog: Mutex::default(), next_file_number })
    }

    /// Writes one run of the encoded records in `parts`, which are in any order. It needs as much memory again.
    pub fn write_run(&self, lane: LaneId, parts: &[impl AsRef<[u8]>]) -> Result<()> {
        let input = parts.iter().flat_map(|part| part.as_ref().as_chunks().0).map(decode_record);
        let mut sorter = RecordSorter::default();
        sorter.sort_records(input.clone(), input.count(), IdKey(0)..=IdKey(u128::MAX));
        let records = sorter.get_records();
        if records.is_empty() {
            return Ok(());
        }
        let file = self
            .directory
            .create_run_file(self.next_file_number.fetch_add(1, Ordering::Relaxed))?;
        let (record_count, digest) = (records.len() as u64, compute_digest(records));
        let level = self.options.compute_level(record_count);
        let mut writer = RunWriter::new(file.clone(), 0, record_count, digest, level);
        records.iter().try_for_each(|&record| writer.append_record(record))?;
        let run = writer.finish_run()?;
        file.sync_contents()?;
        let mut catalog = self.catalog.lock().expect("another thread has panicked");
        let lane = catalog.get_lane_mut(lane);
        lane.end_position = lane.end_position.max(run.descriptor.end_position);
        lane.runs.push(run);
        Ok(())
    }

    /// Makes the runs durable, with the check value of the key under which their IDs are hashed.
    pub fn finish_load(self, key_check: u64) -> Result<()> {
        let mut catalog = self.catalog.into_inner().expect("another thread has panicked");
        catalog.key_check = Some(key_check);
        self.directory.write_manifest(&catalog.build_manifest())
    }
}
