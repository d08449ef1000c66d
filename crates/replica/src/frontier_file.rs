//! The file in which a replica keeps each lane's committed frontier, as a recovery peer for lane nodes.
//!
//! It is a [`FieldFile`] with a term and an index per lane. The replica is one recovery peer among
//! several, so a failure to read or write this file does not stop it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, ClusterId, LogEnd, LogIndex, Term};
use lanecast_storage::disk::{Disk, SystemDisk};

use crate::periodic_writer::PeriodicWriter;
use lanecast_replica_core::FieldFile;

const FILE_NAME: &str = "frontiers";
const MAGIC: [u8; 8] = *b"LCFRONTS";
const FORMAT_VERSION: u32 = 1;
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval grows by `WRITE_INTERVAL` per this many replicas in the region, up to the factor below.
/// A lane node asks nine of them, so the newest of its answers stays about as recent.
const REPLICAS_PER_INTERVAL: usize = 4;
const INTERVAL_FACTOR_MAX: usize = 8;

/// Returns the committed entry of each lane that a stopped replica has left in `data_directory`.
pub fn load_stored_frontiers(config: &ClusterConfig, data_directory: &Path) -> Vec<LogEnd> {
    open_frontier_file(config, data_directory).load_frontiers()
}

/// Moves the stored frontiers of a stopped replica to term 0, in which they bar no log of a restored
/// backup from an election. The replica cannot do so itself if its directory records no epoch.
pub fn clear_frontier_terms(config: &ClusterConfig, data_directory: &Path) -> io::Result<()> {
    let file = open_frontier_file(config, data_directory);
    let mut frontiers = file.load_frontiers();
    if frontiers.iter().all(|frontier| frontier.term == Term(0)) {
        return Ok(());
    }
    frontiers.iter_mut().for_each(|frontier| frontier.term = Term(0));
    file.write_frontiers(&frontiers)
}

fn open_frontier_file(config: &ClusterConfig, data_directory: &Path) -> FrontierFile {
    let (directory, lane_count) = (data_directory.join("replica"), config.lanes.len());
    FrontierFile::new(Arc::new(SystemDisk), directory, config.cluster_id, lane_count)
}

pub(crate) struct FrontierFile {
    file: FieldFile,
    lane_count: usize,
}

impl FrontierFile {
    pub fn new(
        disk: Arc<dyn Disk>,
        directory: PathBuf,
        cluster_id: ClusterId,
        lane_count: usize,
    ) -> FrontierFile {
        let path = directory.join(FILE_NAME);
        let file = FieldFile::new(disk, path, MAGIC, FORMAT_VERSION, cluster_id);
        FrontierFile { file, lane_count }
    }

    pub fn check_version(&self) -> io::Result<()> {
        self.file.check_version()
    }

    /// Returns the stored frontiers, or those of empty logs if the file is missing or unusable.
    pub fn load_frontiers(&self) -> Vec<LogEnd> {
        self.read_frontiers().unwrap_or_else(|error| {
            self.file.log_read_error(&error);
            vec![LogEnd::default(); self.lane_count]
        })
    }

    /// `replica_count` is the number of replicas in this one's region.
    pub fn spawn_writer(self, replica_count: usize) -> io::Result<PeriodicWriter<Vec<LogEnd>>> {
        let factor = (replica_count / REPLICAS_PER_INTERVAL).min(INTERVAL_FACTOR_MAX) as f64;
        // Replicas that start together must not write together.
        let interval = WRITE_INTERVAL.mul_f64((factor * rand::random_range(0.75..1.0)).max(1.0));
        PeriodicWriter::spawn(FILE_NAME, interval, move |frontiers: &Vec<_>| {
            self.write_frontiers(frontiers)
        })
    }

    fn read_frontiers(&self) -> io::Result<Vec<LogEnd>> {
        let expected_count = 2 * self.lane_count;
        let fields = self.file.read_fields(expected_count)?;
        if fields.len() != expected_count {
            let message = format!("field_count={}; expected {expected_count}", fields.len());
            return Err(io::Error::other(message));
        }
        let pairs = fields.as_chunks().0.iter();
        Ok(pairs
            .map(|&[term, index]| LogEnd { term: Term(term), index: LogIndex(index) })
            .collect())
    }

    fn write_frontiers(&self, frontiers: &[LogEnd]) -> io::Result<()> {
        self.file.write_fields(frontiers.iter().flat_map(|end| [end.term.0, end.index.0]))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lanecast_storage::disk::MemoryDisk;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    const FRONTIERS: [LogEnd; 1] = [LogEnd { term: Term(2), index: LogIndex(0x0304) }];

    #[test]
    fn frontiers_are_read_back_from_the_pinned_format() {
        let directory = tempfile::tempdir().unwrap();
        let file =
            FrontierFile::new(Arc::new(SystemDisk), directory.path().into(), ClusterId([7; 16]), 1);
        assert_eq!(file.load_frontiers(), [LogEnd::default()]);
        file.write_frontiers(&FRONTIERS).unwrap();
        assert_eq!(file.load_frontiers(), FRONTIERS);
        let bytes = fs::read(directory.path().join(FILE_NAME)).unwrap();
        let record = b"\x02\0\0\0\0\0\0\0\x04\x03\0\0\0\0\0\0";
        let content = [&b"LCFRONTS\x01\0\0\0"[..], &[7; 16], record].concat();
        assert_eq!(bytes, [&content[..], &xxh3_64(&content).to_le_bytes()].concat());
    }

    #[test]
    fn crash_at_any_operation_leaves_the_old_or_the_new_frontiers() {
        let new_frontiers = [LogEnd { term: Term(3), index: LogIndex(0x0400) }];
        let is_write_completed = |operation_count, seed| {
            let (disk, directory) = (MemoryDisk::default(), PathBuf::from("/replica"));
            disk.create_directory(&directory).unwrap();
            let file = FrontierFile::new(Arc::new(disk.clone()), directory, ClusterId([7; 16]), 1);
            file.write_frontiers(&FRONTIERS).unwrap();
            disk.inject_failure(operation_count, io::ErrorKind::Other);
            let is_completed = file.write_frontiers(&new_frontiers).is_ok();
            disk.clear_failure();
            disk.lose_power(&mut StdRng::seed_from_u64(seed));
            let actual = file.read_frontiers().unwrap();
            assert!(
                actual == new_frontiers || (actual == FRONTIERS && !is_completed),
                "{actual:?}"
            );
            file.write_frontiers(&new_frontiers).unwrap();
            assert_eq!(file.load_frontiers(), new_frontiers);
            is_completed
        };
        let count_completions =
            |count| (0..32).filter(|&seed| is_write_completed(count, seed)).count();
        let operation_count = (0..100).find(|&count| count_completions(count) == 32);
        assert!(operation_count > Some(3), "operation_count={operation_count:?}");
    }

    #[test]
    fn damaged_and_foreign_files_are_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |cluster_byte, lane_count| {
            FrontierFile::new(
                Arc::new(SystemDisk),
                directory.path().into(),
                ClusterId([cluster_byte; 16]),
                lane_count,
            )
        };
        open_file(7, 1).write_frontiers(&FRONTIERS).unwrap();
        assert_eq!(open_file(8, 1).load_frontiers(), [LogEnd::default()]);
        assert_eq!(open_file(7, 2).load_frontiers(), [LogEnd::default(); 2]);

        let path = directory.path().join(FILE_NAME);
        let bytes = fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[offset] ^= 1;
            for damaged in [&flipped, &bytes[..offset], &[&bytes, &bytes[offset..]].concat()] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(open_file(7, 1).load_frontiers(), [LogEnd::default()], "{offset}");
            }
        }
    }
}
