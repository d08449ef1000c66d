//! The report of a run, computed from its records. `docs/workloads.md` defines every field.

mod delivery;
mod latency;
mod resources;
mod summary;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;

use lanecast_checker::Findings;
use lanecast_protocol::NodeConfig;
use serde::Serialize;

use crate::histogram::{INFINITELY_LATE, LatencyHistogram};
use crate::load::clock::{NEVER, RunClock, RunTime, convert_to_milliseconds, convert_to_seconds};
use crate::load::{BankLog, LoadOutcome};
use crate::workload::Action;
use delivery::{Delivery, EventDelivery, OrderTimes};
use latency::{BankLatencies, EventWindows, LatencyWindows, RegionLatencies};
pub use resources::{CpuCores, ResourceSample};
pub use window::{AffectedBanks, EventRecord, Window};

/// The largest p99 lag of a load generator that has kept its schedule.
pub const GENERATOR_LAG_MS_MAX: f64 = 5.0;

/// Everything that was recorded during a run, apart from the replicas' logs.
pub struct RunRecord {
    pub clock: RunClock,
    pub regions: Vec<String>,
    pub nodes: Vec<NodeConfig>,
    pub phases: Window,
    /// When the clients stopped.
    pub drained_at: RunTime,
    pub load: LoadOutcome,
    pub events: Vec<EventRecord>,
    /// Taken at the start and at the end of the phases.
    pub samples: [ResourceSample; 2],
    pub leader_change_count: u64,
    pub violations: Vec<String>,
}

/// A figure is `None` if no posting falls in its window, and [`INFINITELY_LATE`] if it falls on a
/// posting that was never answered.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub violations: Vec<String>,
    pub schedule_kept: bool,
    pub submitted_count: u64,
    pub acknowledged_count: u64,
    pub unanswered_count: u64,
    pub acknowledged_per_s: f64,
    pub ack_latency_ms: BTreeMap<String, Percentiles>,
    pub result_latency_ms: BTreeMap<String, Percentiles>,
    pub delivery_gap_ms: f64,
    pub events: Vec<EventReport>,
    pub replica_lag_ms: Percentiles,
    pub cpu_cores: CpuCores,
    pub peak_rss_mib: BTreeMap<String, u64>,
    pub disk_bytes_per_tx: f64,
    pub cross_region_bytes_per_tx: f64,
    pub leader_change_count: u64,
    pub missing_result_count: u64,
    pub applied_count: u64,
    pub generator_lag_ms: Percentiles,
    pub ack_latency_ms_by_second: Vec<Percentiles>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl From<&LatencyHistogram> for Percentiles {
    fn from(histogram: &LatencyHistogram) -> Percentiles {
        let quantiles = [0.5, 0.99, 0.999, 1.0];
        let [p50, p99, p999, max] =
            quantiles.map(|quantile| histogram.compute_quantile_ms(quantile));
        Percentiles { p50, p99, p999, max }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct EventReport {
    pub action: Action,
    pub node: String,
    pub at_s: f64,
    pub ack_p99_ms: Option<f64>,
    pub ack_max_ms: Option<f64>,
    pub recovery_ack_p99_ms: Option<f64>,
    pub delivery_gap_ms: f64,
    pub catch_up_s: Option<f64>,
    pub duration_ms: f64,
    pub excluded_ack_p99_ms: Option<f64>,
    pub excluded_ack_max_ms: Option<f64>,
}

/// Computes the report from the clients' records and the checker's `findings`.
pub fn build_report(run: &RunRecord, findings: &Findings) -> Report {
    let banks = &run.load.banks;
    let order =
        OrderTimes::new(findings.applied_count, banks.iter().flat_map(BankLog::compute_outcomes));
    let load_window = run.phases.start..run.drained_at;
    let delivery = Delivery::measure_replicas(
        &findings.timelines,
        &order,
        &run.events,
        &load_window,
        run.clock,
    );
    let event_windows = run.events.iter().zip(&delivery.events).map(|(event, delivery)| {
        EventWindows::new(event, event.get_recovery_window(delivery.caught_up_at))
    });
    let windows = LatencyWindows {
        region_count: run.regions.len(),
        phases: run.phases.clone(),
        events: event_windows.collect(),
    };
    let latencies = BankLatencies::measure_banks(banks, &windows);

    let tabulate_regions = |select: fn(&RegionLatencies) -> &LatencyHistogram| {
        let percentiles = latencies.regions.iter().map(|region| select(region).into());
        run.regions.iter().cloned().zip(percentiles).collect()
    };
    let acknowledged_in_phases = latencies.acknowledged_in_phases_count as f64;
    let divide_by_postings = |bytes: u64| bytes as f64 / acknowledged_in_phases.max(1.0);
    let [first_sample, last_sample] = &run.samples;
    let generator_lag_ms = Percentiles::from(&run.load.generator_lag);
    let checker_violations = findings.violations.iter().map(ToString::to_string);
    Report {
        violations: run.violations.iter().cloned().chain(checker_violations).collect(),
        schedule_kept: generator_lag_ms.p99.is_none_or(|lag_ms| lag_ms <= GENERATOR_LAG_MS_MAX),
        submitted_count: latencies.submitted_count,
        acknowledged_count: latencies.acknowledged_count,
        unanswered_count: latencies.submitted_count - latencies.acknowledged_count,
        acknowledged_per_s: acknowledged_in_phases
            / convert_to_seconds(run.phases.end - run.phases.start),
        ack_latency_ms: tabulate_regions(|region| &region.healthy_acknowledgements),
        result_latency_ms: tabulate_regions(|region| &region.healthy_results),
        delivery_gap_ms: convert_to_milliseconds(delivery.gap),
        events: (delivery.events.iter().enumerate())
            .map(|(index, &delivery)| build_event_report(run, index, delivery, &latencies.regions))
            .collect(),
        replica_lag_ms: Percentiles::from(&delivery.lag),
        cpu_cores: last_sample.compute_cpu_cores(first_sample, &run.nodes),
        peak_rss_mib: last_sample.list_peak_rss_mib(&run.nodes),
        disk_bytes_per_tx: divide_by_postings(
            last_sample.disk_bytes.saturating_sub(first_sample.disk_bytes),
        ),
        cross_region_bytes_per_tx: divide_by_postings(
            last_sample.cross_region_bytes - first_sample.cross_region_bytes,
        ),
        leader_change_count: run.leader_change_count,
        missing_result_count: latencies.missing_result_count,
        applied_count: findings.applied_count,
        generator_lag_ms,
        ack_latency_ms_by_second: latencies.seconds.iter().map(Percentiles::from).collect(),
    }
}

fn build_event_report(
    run: &RunRecord,
    event_index: usize,
    delivery: EventDelivery,
    regions: &[RegionLatencies],
) -> EventReport {
    let event = &run.events[event_index];
    let (mut onsets, mut recoveries, mut excluded) = (Vec::new(), Vec::new(), Vec::new());
    for (region_index, region) in regions.iter().enumerate() {
        if event.banks.contains_region(region_index) {
            excluded.push(&region.onset_acknowledgements[event_index]);
        } else {
            onsets.push(&region.onset_acknowledgements[event_index]);
            recoveries.push(&region.recovery_acknowledgements[event_index]);
        }
    }
    EventReport {
        action: event.action,
        node: event.subject.clone(),
        at_s: convert_to_seconds(event.period.start.saturating_sub(run.phases.start)),
        ack_p99_ms: find_worst_quantile(&onsets, 0.99),
        ack_max_ms: find_worst_quantile(&onsets, 1.0),
        recovery_ack_p99_ms: find_worst_quantile(&recoveries, 0.99),
        delivery_gap_ms: convert_to_milliseconds(delivery.gap),
        catch_up_s: delivery.caught_up_at.map(|caught_up_at| match caught_up_at {
            NEVER => INFINITELY_LATE,
            _ => convert_to_seconds(caught_up_at - event.period.end),
        }),
        duration_ms: convert_to_milliseconds(event.period.end - event.period.start),
        excluded_ack_p99_ms: find_worst_quantile(&excluded, 0.99),
        excluded_ack_max_ms: find_worst_quantile(&excluded, 1.0),
    }
}

fn find_worst_quantile(histograms: &[&LatencyHistogram], quantile: f64) -> Option<f64> {
    histograms
        .iter()
        .filter_map(|histogram| histogram.compute_quantile_ms(quantile))
        .reduce(f64::max)
}
