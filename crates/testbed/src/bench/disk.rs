//! The disk space of a run, and the directory that holds its data.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::DecimalBytes;
use lanecast_protocol::HistoryPolicy;
use tempfile::TempDir;

use crate::cluster::FULL_TRACE_COUNT;
use crate::workload::Workload;

/// Per posting and lane member: the record header, the ID index entry and its compaction.
const MEMBER_OVERHEAD_BYTES: f64 = 55.0;
/// Per posting and replica: the result, and the record of a full trace.
const RESULT_BYTES: f64 = 2.0;
const TRACE_BYTES: f64 = 16.0;
const HISTORY_ROW_BYTES: f64 = 150.0;
/// Per lane node: the unfilled part of preallocated files.
const LANE_NODE_BYTES: f64 = 128e6;
/// The waits for the ID indexes and for whole segments, before a lane trims.
const TRIM_DELAY_S: f64 = 60.0;
const SAFETY_FACTOR: f64 = 1.05;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Estimates the size of the data directories and traces after running `workload`.
pub fn estimate_data_bytes(workload: &Workload) -> u64 {
    let topology = &workload.topology;
    let [bytes_min, bytes_max] = workload.traffic.payload_bytes;
    let (record_bytes, retention) = (bytes_min.midpoint(bytes_max) as f64, &workload.retention);
    let count = workload.compute_posting_count();
    let count_within = |duration_s: f64| count.min(duration_s * workload.compute_peak_rate());
    let log_count = match retention.history {
        HistoryPolicy::Keep => count,
        _ => count_within(retention.log_retention_s + retention.snapshot_interval_s + TRIM_DELAY_S),
    };
    // A run is purged only once a quarter of it has expired.
    let id_count = (workload.traffic.id_dates).map_or(count, |dates| {
        count_within(2.0 * dates.day_s * f64::from(dates.kept_day_count + 1))
    });
    let archive_count = match workload.prune_interval_s {
        Some(interval_s) => count_within(3.0 * interval_s),
        None if retention.archive_url.is_some() => count,
        None => 0.0,
    };
    let member_bytes = log_count * record_bytes + id_count * MEMBER_OVERHEAD_BYTES;
    let replica_bytes = topology.replica_count as f64 * RESULT_BYTES
        + topology.replica_count.min(FULL_TRACE_COUNT) as f64 * TRACE_BYTES;
    let posting_bytes = topology.member_count as f64 * member_bytes
        + count * replica_bytes
        + archive_count * record_bytes;
    let fixed_bytes = topology.lane_node_count as f64 * LANE_NODE_BYTES;
    (SAFETY_FACTOR * posting_bytes + fixed_bytes) as u64
}

/// Estimates the size of the history files of `workload`.
pub fn estimate_history_bytes(workload: &Workload) -> u64 {
    let traffic = &workload.traffic;
    let attempts_per_posting = 1.0 + traffic.retry_ratio + traffic.conflict_ratio;
    let rows_per_posting = attempts_per_posting + workload.topology.replica_count as f64;
    (workload.compute_posting_count() * rows_per_posting * HISTORY_ROW_BYTES) as u64
}

pub fn measure_free_bytes(path: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(path)
        .with_context(|| format!("cannot read the free space of {}", path.display()))?;
    Ok(statistics.f_bavail * statistics.f_frsize)
}

pub fn require_free_bytes(path: &Path, required_bytes: u64) -> Result<()> {
    let free_bytes = measure_free_bytes(path)?;
    ensure!(
        free_bytes >= required_bytes,
        "the workload needs about {} of disk space, but {} has {} free; \
         use another directory or a lower --rate-scale",
        DecimalBytes(required_bytes),
        path.display(),
        DecimalBytes(free_bytes),
    );
    Ok(())
}

/// Returns whether `path` is in memory, where fsync costs nothing.
pub fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
}

/// A new directory for one run's data. Dropping it removes that directory and the ancestors that
/// were created for it, and nothing else.
pub struct RunDirectory {
    directory: TempDir,
    /// Declared last, so that it is dropped once `directory` is gone.
    _ancestors: CreatedAncestors,
}

/// Directories that did not exist before the run, the deepest first.
struct CreatedAncestors(Vec<PathBuf>);

impl Drop for CreatedAncestors {
    fn drop(&mut self) {
        for path in &self.0 {
            // It fails, as intended, if anything else was put there.
            fs::remove_dir(path).ok();
        }
    }
}

impl RunDirectory {
    pub fn create(parent: &Path) -> Result<RunDirectory> {
        let missing = parent.ancestors().take_while(|path| !path.exists());
        let ancestors = CreatedAncestors(missing.map(Path::to_owned).collect());
        let directory = fs::create_dir_all(parent)
            .and_then(|()| tempfile::Builder::new().prefix("lanecast-bench-").tempdir_in(parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        Ok(RunDirectory { directory, _ancestors: ancestors })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_created_directories_are_removed() {
        let root = tempfile::tempdir().unwrap();
        let run_directory = RunDirectory::create(&root.path().join("first/second")).unwrap();
        fs::write(run_directory.get_path().join("data"), "").unwrap();
        fs::write(root.path().join("first/foreign"), "").unwrap();
        drop(run_directory);
        assert!(root.path().join("first/foreign").exists());
        assert!(!root.path().join("first/second").exists());
    }
}
