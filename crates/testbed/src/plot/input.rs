//! The fields of a report that plots use. Reports of earlier versions have no `timeline`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::report::{Percentiles, TimeSeries};
use crate::workload::Action;

const REPORT_BYTES_MAX: u64 = 64 << 20;

#[derive(Deserialize)]
struct ReportFile {
    schedule_kept: bool,
    acknowledged_per_s: f64,
    events: Vec<PlotEvent>,
    ack_latency_ms: BTreeMap<String, Percentiles>,
    timeline: Option<TimeSeries>,
    diagnostic_latencies: Option<Latencies>,
}

#[derive(Deserialize)]
struct Latencies {
    ack_latency_ms: BTreeMap<String, Percentiles>,
    timeline: Option<TimeSeries>,
}

#[derive(Deserialize)]
pub(super) struct PlotEvent {
    pub action: Action,
    pub node: String,
    pub at_s: f64,
    pub duration_ms: f64,
}

/// A report, and its label in a plot's legend.
pub struct PlotReport {
    pub(super) label: String,
    pub(super) schedule_kept: bool,
    pub(super) acknowledged_per_s: f64,
    /// In the worst region, over the healthy time.
    pub(super) ack_p99_ms: Option<f64>,
    pub(super) events: Vec<PlotEvent>,
    timeline: Option<TimeSeries>,
}

impl PlotReport {
    pub fn load(label: &str, path: &Path) -> Result<PlotReport> {
        let (mut json, name) = (String::new(), path.display());
        let byte_count = File::open(path)
            .and_then(|file| file.take(REPORT_BYTES_MAX + 1).read_to_string(&mut json))
            .with_context(|| format!("cannot read {name}"))?;
        ensure!(byte_count as u64 <= REPORT_BYTES_MAX, "{name} exceeds {REPORT_BYTES_MAX} bytes");
        PlotReport::from_json(label, &json).with_context(|| format!("{name} is not a report"))
    }

    pub fn from_json(label: &str, json: &str) -> Result<PlotReport> {
        let file: ReportFile = serde_json::from_str(json)?;
        let Latencies { ack_latency_ms, timeline } = (file.diagnostic_latencies)
            .unwrap_or(Latencies { ack_latency_ms: file.ack_latency_ms, timeline: file.timeline });
        Ok(PlotReport {
            label: label.to_owned(),
            schedule_kept: file.schedule_kept,
            acknowledged_per_s: file.acknowledged_per_s,
            ack_p99_ms: ack_latency_ms.values().filter_map(|region| region.p99).reduce(f64::max),
            events: file.events,
            timeline,
        })
    }

    pub(super) fn get_timeline(&self) -> Result<&TimeSeries> {
        let label = &self.label;
        let timeline = (self.timeline.as_ref())
            .with_context(|| format!("the report of {label:?} has no timeline"))?;
        let (bin_ms, bin_count) = (timeline.bin_ms, timeline.acknowledged_counts.len());
        ensure!(
            (1.0..=1e6).contains(&bin_ms) && bin_count > 0,
            "the report of {label:?} has {bin_count} bins of timeline.bin_ms={bin_ms}"
        );
        Ok(timeline)
    }
}
