//! The report of a run, computed from its records. `docs/workloads.md` defines every field.

mod answer_gap;
mod clients;
mod delivery;
mod expected_row;
mod external;
mod flood;
mod latency;
mod replica_lag;
mod resources;
mod role_load;
mod stages;
mod subscriber_delays;
mod subscriber_sums;
mod subscribers;
mod summary;
#[cfg(test)]
mod tests;
mod time_series;
mod trend;
mod unaffected_lanes;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use lanecast_checker::Findings;
use lanecast_protocol::{ClusterConfig, Role};
use serde::{Deserialize, Serialize};

use crate::histogram::{INFINITELY_LATE, LatencyHistogram};
use crate::load::clock::{NEVER, RunClock, RunTime, convert_to_milliseconds, convert_to_seconds};
use crate::load::{BankLog, LoadOutcome, SubscriberLog};
use crate::workload::Action;
pub use answer_gap::AnswerGap;
pub use clients::ClientMeasurements;
use delivery::{Delivery, EventDelivery, OrderTimes};
pub use external::ExternalRun;
pub use flood::FloodReport;
pub use latency::PostingLog;
use latency::{EventWindows, LatencyWindows, RegionLatencies};
pub use replica_lag::{ApplyTimes, DueTimeSamples, ReplicaLag};
pub use resources::{CpuCores, ResourceSample};
pub use role_load::RoleLoadReport;
pub use stages::{PathReport, PathSample};
pub use subscriber_delays::SubscriberDelayReport;
pub use subscriber_sums::SubscriberSums;
pub use subscribers::SubscriberFindings;
pub use time_series::TimeSeries;
pub use trend::{TREND_INTERVAL_S, TrendSample};
use unaffected_lanes::measure_unaffected_p99s;
pub use window::{AffectedBanks, EventRecord, Window};

/// The largest p99 lag of a load generator that has kept its schedule.
pub const GENERATOR_LAG_MS_MAX: f64 = 5.0;

/// Everything that was recorded during a run, apart from the replicas' logs.
pub struct RunRecord {
    pub clock: RunClock,
    pub config: Arc<ClusterConfig>,
    pub phases: Window,
    /// When the clients stopped.
    pub drained_at: RunTime,
    pub load: LoadOutcome,
    pub subscribers: Vec<SubscriberLog>,
    pub events: Vec<EventRecord>,
    /// One element per event.
    pub event_leader_change_counts: Vec<Option<u64>>,
    /// Taken at the start and at the end of the phases.
    pub samples: [ResourceSample; 2],
    /// Without their latencies.
    pub trend: Vec<TrendSample>,
    pub leader_change_count: u64,
    pub false_suspicion_count: u64,
    pub violations: Vec<String>,
}

/// A figure is `None` if it cannot be measured or no posting falls in its window, and
/// [`INFINITELY_LATE`] if it falls on a posting that was never answered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub violations: Vec<String>,
    pub schedule_kept: bool,
    pub submitted_count: u64,
    pub acknowledged_count: u64,
    pub unanswered_count: u64,
    pub acknowledged_per_s: f64,
    pub ack_latency_ms: BTreeMap<String, Percentiles>,
    pub result_latency_ms: BTreeMap<String, Percentiles>,
    pub delivery_gap_ms: Option<f64>,
    pub events: Vec<EventReport>,
    pub replica_lag_ms: Percentiles,
    pub subscriber_lag_ms: Option<Percentiles>,
    pub subscriber_delay_ms: Option<SubscriberDelayReport>,
    pub cpu_cores: Option<CpuCores>,
    pub role_load: BTreeMap<Role, RoleLoadReport>,
    #[serde(flatten)]
    pub path: PathReport,
    pub peak_rss_mib: Option<BTreeMap<String, u64>>,
    pub disk_bytes_per_tx: Option<f64>,
    pub cross_region_bytes_per_tx: Option<f64>,
    pub leader_change_count: u64,
    pub false_suspicion_count: Option<u64>,
    pub missing_result_count: u64,
    pub applied_count: u64,
    pub flood: Option<FloodReport>,
    pub generator_lag_ms: Percentiles,
    pub ack_gap: BTreeMap<String, AnswerGap>,
    pub result_gap: BTreeMap<String, AnswerGap>,
    /// The load generators of a merged report.
    pub parts: Vec<PartSummary>,
    /// The replicas whose traces a merged report includes.
    pub replicas: Vec<ReplicaSummary>,
    pub ack_latency_ms_by_second: Vec<Percentiles>,
    pub acknowledged_count_by_second: Vec<u64>,
    pub timeline: TimeSeries,
    pub trend: Vec<TrendSample>,
    /// Present only if `schedule_kept` is false.
    pub diagnostic_latencies: Option<DiagnosticLatencies>,
}

/// The latencies of a run whose load generator was late. They are not valid measurements.
#[derive(Clone, Debug, Serialize)]
pub struct DiagnosticLatencies {
    pub ack_latency_ms: BTreeMap<String, Percentiles>,
    pub result_latency_ms: BTreeMap<String, Percentiles>,
    pub events: Vec<EventReport>,
    pub replica_lag_ms: Percentiles,
    pub subscriber_lag_ms: Option<Percentiles>,
    pub ack_latency_ms_by_second: Vec<Percentiles>,
    pub timeline: TimeSeries,
    pub trend: Vec<TrendSample>,
}

impl Report {
    /// Moves all latencies into `diagnostic_latencies`, unless the schedule was kept.
    pub fn withhold_invalid_latencies(mut self) -> Report {
        if self.schedule_kept {
            return self;
        }
        self.diagnostic_latencies = Some(DiagnosticLatencies {
            ack_latency_ms: self.ack_latency_ms.clone(),
            result_latency_ms: self.result_latency_ms.clone(),
            events: self.events.clone(),
            replica_lag_ms: std::mem::take(&mut self.replica_lag_ms),
            subscriber_lag_ms: self.subscriber_lag_ms.as_mut().map(std::mem::take),
            ack_latency_ms_by_second: self.ack_latency_ms_by_second.clone(),
            timeline: self.timeline.clone(),
            trend: self.trend.clone(),
        });
        self.trend.iter_mut().for_each(|sample| sample.ack_p99_ms = None);
        self.timeline.ack_p50_ms.fill(None);
        self.timeline.ack_p99_ms.fill(None);
        (self.ack_latency_ms.values_mut().chain(self.result_latency_ms.values_mut()))
            .chain(&mut self.ack_latency_ms_by_second)
            .for_each(|percentiles| *percentiles = Percentiles::default());
        for event in &mut self.events {
            (event.ack_p99_ms, event.ack_max_ms, event.recovery_ack_p99_ms) = (None, None, None);
            (event.settled_ack_p99_ms, event.settled_replica_lag_p99_ms) = (None, None);
            (event.excluded_ack_p99_ms, event.excluded_ack_max_ms) = (None, None);
            event.unaffected_ack_p99_ms.values_mut().for_each(|p99| *p99 = None);
        }
        self
    }
}

/// One load generator of a run on several machines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSummary {
    pub part: u16,
    pub generator_lag_p99_ms: Option<f64>,
    /// Includes the waits for the other parts and for the replicas.
    pub check_duration_s: f64,
    pub peak_rss_mib: u64,
}

/// One replica of a run on several machines, during the phases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSummary {
    pub name: String,
    pub is_apply_only: bool,
    pub applied_per_s: f64,
    /// The longest time in which it applied nothing.
    pub delivery_gap: AnswerGap,
    /// Only the merge knows the due times.
    #[serde(flatten)]
    pub lag: ReplicaLag,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    pub settled_ack_p99_ms: Option<f64>,
    pub settled_replica_lag_p99_ms: Option<f64>,
    pub leader_change_count: Option<u64>,
    pub delivery_gap_ms: f64,
    pub catch_up_s: Option<f64>,
    pub subscriber_catch_up_s: Option<f64>,
    pub duration_ms: f64,
    pub excluded_ack_p99_ms: Option<f64>,
    pub excluded_ack_max_ms: Option<f64>,
    pub unaffected_ack_p99_ms: BTreeMap<String, Option<f64>>,
}

/// Computes the report from the clients' records, the checker's `findings`, and the check of the
/// subscribers if there are any.
pub fn build_report(
    run: &RunRecord,
    findings: &Findings,
    subscribers: Option<&SubscriberFindings>,
) -> Report {
    let banks = &run.load.banks;
    let (banks, flooding_banks) =
        banks.split_at(banks.partition_point(|bank| !bank.generator.is_flooding()));
    let order =
        OrderTimes::new(findings.applied_count, banks.iter().flat_map(BankLog::iter_outcomes));
    let load_window = run.phases.start..run.drained_at;
    let delivery = Delivery::measure_replicas(
        &run.config,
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
        region_count: run.config.regions.len(),
        phases: run.phases.clone(),
        events: event_windows.collect(),
    };
    let clients = ClientMeasurements::measure_load(
        banks,
        &run.load.generator_lag,
        &run.config.regions,
        &windows,
        run.drained_at,
    );
    let latencies = &clients.latencies;
    let acknowledged_in_phases = latencies.acknowledged_in_phases_count as f64;
    let divide_by_postings = |bytes: u64| Some(bytes as f64 / acknowledged_in_phases.max(1.0));
    let [first_sample, last_sample] = &run.samples;
    let checker_violations = findings.violations.iter().map(ToString::to_string);
    let mut report = Report {
        violations: run
            .violations
            .iter()
            .cloned()
            .chain(checker_violations)
            .chain(clients.describe_unanswered_postings())
            .chain(subscribers.into_iter().flat_map(|check| check.violations.clone()))
            .collect(),
        delivery_gap_ms: Some(convert_to_milliseconds(delivery.gap)),
        events: (delivery.events.iter().enumerate())
            .map(|(index, delivery)| EventReport {
                leader_change_count: run.event_leader_change_counts[index],
                unaffected_ack_p99_ms: measure_unaffected_p99s(
                    &run.config,
                    banks,
                    &run.events[index],
                ),
                subscriber_catch_up_s: subscribers
                    .map(|check| check.get_catch_up_s(run.events[index].period.start)),
                ..build_event_report(&run.events, &run.phases, index, delivery, &latencies.regions)
            })
            .collect(),
        replica_lag_ms: Percentiles::from(&delivery.lag),
        subscriber_lag_ms: subscribers.map(|check| Percentiles::from(&check.lag)),
        subscriber_delay_ms: subscribers.map(|check| check.delays.build_report()),
        cpu_cores: Some(last_sample.compute_cpu_cores(first_sample, &run.config.nodes)),
        role_load: role_load::summarize_role_loads(
            &first_sample.role_loads,
            &last_sample.role_loads,
            (last_sample.time - first_sample.time).into(),
        ),
        path: last_sample.path.build_report(&first_sample.path, &run.config),
        peak_rss_mib: Some(last_sample.list_peak_rss_mib(&run.config.nodes)),
        disk_bytes_per_tx: divide_by_postings(
            last_sample.disk_bytes.saturating_sub(first_sample.disk_bytes),
        ),
        cross_region_bytes_per_tx: divide_by_postings(
            last_sample.cross_region_bytes - first_sample.cross_region_bytes,
        ),
        leader_change_count: run.leader_change_count,
        false_suspicion_count: Some(run.false_suspicion_count),
        applied_count: findings.applied_count,
        flood: flooding_banks.first().map(|bank| FloodReport::measure_bank(bank, &run.phases)),
        timeline: TimeSeries::measure_banks(banks, &run.phases),
        ..clients.build_report()
    };
    let add_latency =
        |sample: &TrendSample| sample.clone().add_latency(&report.ack_latency_ms_by_second);
    report.trend = run.trend.iter().map(add_latency).collect();
    report.withhold_invalid_latencies()
}

fn build_event_report(
    events: &[EventRecord],
    phases: &Window,
    event_index: usize,
    delivery: &EventDelivery,
    regions: &[RegionLatencies],
) -> EventReport {
    let event = &events[event_index];
    let (mut onsets, mut recoveries, mut excluded) = (Vec::new(), Vec::new(), Vec::new());
    let mut settled = Vec::new();
    for (region_index, region) in regions.iter().enumerate() {
        if event.banks.contains_region(region_index) {
            excluded.push(&region.onset_acknowledgements[event_index]);
        } else {
            onsets.push(&region.onset_acknowledgements[event_index]);
            settled.push(&region.settled_acknowledgements[event_index]);
            recoveries.push(&region.recovery_acknowledgements[event_index]);
        }
    }
    EventReport {
        action: event.action,
        node: event.subject.clone(),
        at_s: convert_to_seconds(event.period.start.saturating_sub(phases.start)),
        ack_p99_ms: find_worst_quantile(&onsets, 0.99),
        ack_max_ms: find_worst_quantile(&onsets, 1.0),
        recovery_ack_p99_ms: find_worst_quantile(&recoveries, 0.99),
        settled_ack_p99_ms: find_worst_quantile(&settled, 0.99),
        settled_replica_lag_p99_ms: find_worst_quantile(
            &Vec::from_iter(delivery.settled_lags.values()),
            0.99,
        ),
        leader_change_count: None,
        delivery_gap_ms: convert_to_milliseconds(delivery.gap),
        catch_up_s: delivery.caught_up_at.map(|caught_up_at| match caught_up_at {
            NEVER => INFINITELY_LATE,
            _ => convert_to_seconds(caught_up_at - event.period.end),
        }),
        subscriber_catch_up_s: None,
        duration_ms: convert_to_milliseconds(event.period.end - event.period.start),
        excluded_ack_p99_ms: find_worst_quantile(&excluded, 0.99),
        excluded_ack_max_ms: find_worst_quantile(&excluded, 1.0),
        unaffected_ack_p99_ms: BTreeMap::new(),
    }
}

fn find_worst_quantile(histograms: &[&LatencyHistogram], quantile: f64) -> Option<f64> {
    histograms
        .iter()
        .filter_map(|histogram| histogram.compute_quantile_ms(quantile))
        .reduce(f64::max)
}
