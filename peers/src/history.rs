//! Computes the fields that the reports of Lanecast's commit `5af27d9` lack, from its history files.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use lanecast_testbed::load::clock::{NEVER, RunTime, SECOND};
use lanecast_testbed::report::ExternalRun;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::load::{RegionLog, build_outcome};
use crate::network::REGIONS;

#[derive(Deserialize)]
struct AttemptRow {
    client_id: usize,
    transaction_id: String,
    due_us: u64,
    end_us: Option<u64>,
    status: String,
}

fn read_rows<Row: DeserializeOwned>(path: &Path) -> Result<Vec<Row>> {
    let rows = csv::Reader::from_path(path).and_then(|reader| reader.into_deserialize().collect());
    rows.with_context(|| format!("cannot read {}", path.display()))
}

/// Requires a run with the default regions and at least one event, which dates the phases' start.
pub fn complete_report(report_path: &Path, history_directory: &Path) -> Result<()> {
    #[derive(Deserialize)]
    struct EventRow {
        start_us: u64,
    }
    let name = report_path.display();
    let text = fs::read(report_path).with_context(|| format!("cannot read {name}"))?;
    let mut report: Value = serde_json::from_slice(&text)?;
    let events: Vec<EventRow> = read_rows(&history_directory.join("events.csv"))?;
    let (event, at_s) = (events.first().zip(report["events"][0]["at_s"].as_f64()))
        .with_context(|| format!("the run of {name} has no event"))?;
    let origin_us = event.start_us.saturating_sub((at_s * 1e6) as u64);
    let convert_time = |time_us: u64| time_us.saturating_sub(origin_us) as RunTime;

    let mut postings = BTreeMap::new();
    let attempts: Vec<AttemptRow> = read_rows(&history_directory.join("attempts.csv"))?;
    // Client 0 is the operator.
    for row in attempts.into_iter().filter(|row| row.client_id != 0) {
        let is_acknowledged = matches!(row.status.as_str(), "ordered" | "duplicate");
        let answered_at = row.end_us.filter(|_| is_acknowledged).map_or(NEVER, convert_time);
        let times = postings.entry((row.client_id, row.transaction_id)).or_insert((NEVER, NEVER));
        *times = (convert_time(row.due_us).min(times.0), answered_at.min(times.1));
    }
    let mut logs = [0, 1, 2].map(|region_index| RegionLog { region_index, outcomes: Vec::new() });
    for ((client_id, _), &(due_at, answered_at)) in &postings {
        logs[(client_id - 1) % REGIONS.len()].outcomes.push(build_outcome(due_at, answered_at));
    }
    let phases = 0..postings.values().map(|times| times.0 + 1).fold(SECOND, RunTime::max);
    let answer_times = postings.values().map(|times| times.1).filter(|&time| time != NEVER);
    let run = ExternalRun {
        regions: REGIONS.map(String::from).into(),
        drained_at: answer_times.fold(phases.end, RunTime::max),
        phases,
        logs: logs.into(),
        generator_lag: Default::default(),
        events: Vec::new(),
    };
    let figures = run.build_report();
    report["ack_gap"] = json!(figures.ack_gap);
    report["timeline"] = json!(figures.timeline);
    if report["diagnostic_latencies"].is_object() {
        report["diagnostic_latencies"]["timeline"] = report["timeline"].take();
    }
    fs::write(report_path, serde_json::to_string_pretty(&report)?)
        .with_context(|| format!("cannot write {name}"))
}
