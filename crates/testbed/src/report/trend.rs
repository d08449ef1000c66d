//! Memory, disk use, file counts and latency over a long run, which show whether it is level.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use lanecast_protocol::Role;
use serde::Serialize;

use super::Percentiles;
use crate::cluster::{LocalCluster, ResourceUsage};

/// The time between two samples.
pub const TREND_INTERVAL_S: usize = 10;
/// The summary divides the samples into at most this many rows.
const SUMMARY_ROW_COUNT: usize = 9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct DiskUsage {
    /// The allocated size.
    pub bytes: u64,
    pub file_count: u64,
}

impl DiskUsage {
    /// Adds the file `path`, or all files below it. One that a node deletes meanwhile counts as zero.
    pub fn add_path(&mut self, path: &Path) {
        match fs::symlink_metadata(path) {
            Ok(metadata) if metadata.is_dir() => {
                let entries = fs::read_dir(path).into_iter().flatten().flatten();
                entries.for_each(|entry| self.add_path(&entry.path()));
            }
            Ok(metadata) => {
                self.bytes += metadata.blocks() * 512;
                self.file_count += 1;
            }
            Err(_) => {}
        }
    }
}

/// The cluster at the end of one interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TrendSample {
    pub at_s: usize,
    /// The resident memory of the largest process with each role that has a disk.
    pub rss_mib: BTreeMap<Role, u64>,
    /// Summed over the nodes, by the directory in their data directories; and `archive`.
    pub disk: BTreeMap<String, DiskUsage>,
    /// The median of the p99 of the interval's seconds.
    pub ack_p99_ms: Option<f64>,
}

impl TrendSample {
    pub fn read_cluster(cluster: &LocalCluster, at_s: usize) -> TrendSample {
        let (config, mut sample) =
            (cluster.get_config(), TrendSample { at_s, ..Default::default() });
        for node in &config.nodes {
            let rss_kib = cluster.get_node_pid(&node.name).map_or(0, ResourceUsage::read_rss_kib);
            for &role in node.roles.iter().filter(|role| matches!(role, Role::Lane | Role::Replica))
            {
                let rss_mib = sample.rss_mib.entry(role).or_default();
                *rss_mib = rss_kib.div_ceil(1024).max(*rss_mib);
            }
            let entries = fs::read_dir(cluster.get_directory().get_node_data_path(&node.name));
            for entry in
                entries.into_iter().flatten().flatten().filter(|entry| entry.path().is_dir())
            {
                let name = entry.file_name().to_string_lossy().into_owned();
                sample.disk.entry(name).or_default().add_path(&entry.path());
            }
        }
        if let Some(url) = &config.retention.archive_url {
            let path = cluster.get_directory().get_path().join(url);
            sample.disk.entry("archive".to_owned()).or_default().add_path(&path);
        }
        sample
    }

    /// `latencies` has one element per second of the phases.
    pub(super) fn add_latency(mut self, latencies: &[Percentiles]) -> TrendSample {
        let seconds = latencies.iter().take(self.at_s).skip(self.at_s - TREND_INTERVAL_S);
        self.ack_p99_ms = compute_median(seconds.filter_map(|second| second.p99));
        self
    }
}

fn compute_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

/// Displays one row per part of the run, with the highest memory, disk use and file count, and the median p99.
pub(super) struct TrendTable<'a>(pub &'a [TrendSample]);

impl Display for TrendTable<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Some(last) = self.0.last().filter(|_| self.0.len() >= SUMMARY_ROW_COUNT) else {
            return Ok(());
        };
        let mut write_row = |label: &str, cells: Vec<String>| {
            let cells = String::from_iter(cells.iter().map(|cell| format!("{cell:>14}")));
            writeln!(formatter, "{label:12}{cells}")
        };
        let roles = last.rss_mib.keys().map(|role| format!("{role} MiB"));
        let directories = last.disk.keys().map(|name| format!("{name} MB"));
        let header = roles.chain(directories).chain(["files", "ack p99 ms"].map(String::from));
        write_row("Trend", header.collect())?;
        for samples in self.0.chunks(self.0.len().div_ceil(SUMMARY_ROW_COUNT)) {
            let find_max = |get_value: &dyn Fn(&TrendSample) -> Option<u64>| {
                samples.iter().filter_map(get_value).max().unwrap_or(0).to_string()
            };
            let mut cells = Vec::new();
            for role in last.rss_mib.keys() {
                cells.push(find_max(&|sample| sample.rss_mib.get(role).copied()));
            }
            for name in last.disk.keys() {
                cells.push(find_max(&|sample| Some(sample.disk.get(name)?.bytes / 1_000_000)));
            }
            cells.push(find_max(&|sample| {
                Some(sample.disk.values().map(|usage| usage.file_count).sum())
            }));
            let p99 = compute_median(samples.iter().filter_map(|sample| sample.ack_p99_ms));
            cells.push(super::summary::format_figure(p99));
            write_row(&format!("  to {} s", samples[samples.len() - 1].at_s), cells)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_has_the_highest_usage_and_the_median_latency_of_each_part() {
        let p99s =
            (0..180).map(|second| if second % 10 == 0 { 900.0 } else { f64::from(second / 20) });
        let latencies =
            Vec::from_iter(p99s.map(|p99| Percentiles { p99: Some(p99), ..Default::default() }));
        let samples = Vec::from_iter((1..=18).map(|index| {
            let usage = DiskUsage { bytes: (20 - index) * 1_000_000, file_count: index };
            let (rss_mib, disk) =
                ([(Role::Lane, 100 + index)].into(), [("wal".to_owned(), usage)].into());
            TrendSample { at_s: 10 * index as usize, rss_mib, disk, ack_p99_ms: None }
                .add_latency(&latencies)
        }));
        let text = TrendTable(&samples).to_string();
        let rows = Vec::from_iter(
            text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")),
        );
        assert_eq!(rows[0], "Trend lane MiB wal MB files ack p99 ms");
        assert_eq!([&rows[1], &rows[9]], ["to 20 s 102 19 2 0.0", "to 180 s 118 3 18 8.0"]);
    }
}
