//! The report of one part, and the checks that need the reports of all parts.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanecast_checker::{OrderSums, RealTimeSummary};
use lanecast_protocol::{ClientId, ClusterId, TailShard};
use serde::{Deserialize, Serialize};

use super::{CheckMethod, ReplicaReport};
use crate::histogram::LatencyHistogram;
use crate::report::{
    ClientMeasurements, DueTimeSamples, PartSummary, PathReport, Percentiles, ReplicaSummary,
    Report, SubscriberSums,
};

/// What all parts of one run have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunIdentity {
    pub cluster_id: ClusterId,
    /// A hash of the parsed workload, after scaling its rates.
    pub workload_hash: u64,
    pub start_at: u64,
    pub part_count: u16,
    pub bank_count: u32,
    pub check_method: CheckMethod,
    /// Each replica by name, with its shard.
    pub replica_shards: BTreeMap<String, Option<TailShard>>,
}

/// The order as one part read it, and the replicas' hashes at its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OrderSummary {
    pub length: u64,
    pub order_digest: u64,
    pub chain_hash: Option<String>,
    pub state_digest: Option<String>,
}

/// What one part knows of the order, for each [`CheckMethod`].
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum OrderRecord {
    Order(OrderSummary),
    Sums(OrderSums),
}

/// The findings and measurements of one part.
#[derive(Serialize, Deserialize)]
pub struct PartReport {
    pub(super) run: RunIdentity,
    pub(super) summary: PartSummary,
    pub(super) violations: Vec<String>,
    pub(super) order_record: OrderRecord,
    /// The checked transactions in the order, by client ID: the part's banks and the operator.
    pub(super) applied_counts: BTreeMap<u32, u64>,
    pub(super) leader_change_count: u64,
    pub(super) path: PathReport,
    pub(super) real_time: RealTimeSummary,
    pub(super) due_times: DueTimeSamples,
    pub(super) clients: ClientMeasurements,
    pub(super) subscribers: SubscriberSums,
}

impl PartReport {
    /// Returns the figures and violations of this part alone.
    pub fn build_report(&self) -> Report {
        let report = Report {
            violations: self.violations.clone(),
            applied_count: self.count_bank_transactions(),
            leader_change_count: self.leader_change_count,
            path: self.path.clone(),
            ..self.clients.build_report()
        };
        report.withhold_invalid_latencies()
    }

    fn count_bank_transactions(&self) -> u64 {
        self.applied_counts.range(ClientId::OPERATOR.0 + 1..).map(|(_, count)| count).sum()
    }
}

/// Merges the reports of one run, whose machines' clocks differed by at most `clock_skew`. A
/// missing part is a violation; a repeated part or one of another run is an error.
pub fn merge_parts(
    mut parts: Vec<PartReport>,
    replicas: &[ReplicaReport],
    clock_skew: Duration,
) -> Result<Report> {
    parts.sort_by_key(|part| part.summary.part);
    let first = parts.first().context("there is no part to merge")?;
    for [previous, part] in parts.array_windows() {
        let (previous_number, number) = (previous.summary.part, part.summary.part);
        ensure!(
            previous.run == part.run,
            "the parts are of different runs: part {previous_number} has {:?}, but part {number} \
             has {:?}",
            previous.run,
            part.run
        );
        ensure!(previous_number != number, "part {number} is given twice");
    }
    let (mut violations, mut real_time) = (Vec::new(), RealTimeSummary::default());
    let mut sums = OrderSums::default();
    for part in &parts {
        let number = part.summary.part;
        violations.extend(part.violations.iter().map(|text| format!("{text} (part {number})")));
        violations.extend(compare_orders(first, part));
        real_time.merge(&part.real_time);
        if let OrderRecord::Sums(part_sums) = &part.order_record {
            sums.merge(part_sums);
        }
    }
    violations.extend(check_coverage(&parts));
    let subscribers =
        parts.iter().fold(SubscriberSums::default(), |sums, part| sums.merge(&part.subscribers));
    violations.extend(subscribers.find_violation());
    violations.extend(check_replicas(&first.run, &sums, replicas)?);
    let real_time_violation = real_time.check_order(clock_skew.as_micros() as u64);
    violations.extend(real_time_violation.as_ref().map(ToString::to_string));
    let applied_count = match &first.order_record {
        OrderRecord::Order(order) => order.length,
        OrderRecord::Sums(_) => sums.count_transactions(),
    };
    let gaps_ms = replicas.iter().map(|replica| replica.summary.delivery_gap.duration_ms);
    let leader_change_count = parts.iter().map(|part| part.leader_change_count).fold(0, u64::max);
    let summaries = parts.iter().map(|part| part.summary.clone()).collect();
    let due_times = DueTimeSamples::merge_parts(parts.iter().map(|part| &part.due_times));
    let mut total_lag = LatencyHistogram::default();
    let replica_summaries = Vec::from_iter(replicas.iter().map(|replica| {
        let (histogram, lag) = replica.apply_times.measure_lag(&due_times);
        total_lag.merge(&histogram);
        ReplicaSummary { lag, ..replica.summary.clone() }
    }));
    let path = first.path.clone();
    let clients = parts.into_iter().map(|part| part.clients).reduce(ClientMeasurements::merge);
    let report = Report {
        violations,
        applied_count,
        leader_change_count,
        path,
        parts: summaries,
        delivery_gap_ms: gaps_ms.reduce(f64::max),
        replica_lag_ms: Percentiles::from(&total_lag),
        subscriber_lag_ms: (subscribers.count_subscribers() > 0)
            .then(|| Percentiles::from(&subscribers.lag)),
        subscriber_delay_ms: (subscribers.count_subscribers() > 0)
            .then(|| subscribers.delays.build_report()),
        replicas: replica_summaries,
        ..clients.expect("there is a first part").build_report()
    };
    Ok(report.withhold_invalid_latencies())
}

/// With [`CheckMethod::Sums`], every replica must have applied exactly `sums`.
fn check_replicas(
    run: &RunIdentity,
    sums: &OrderSums,
    replicas: &[ReplicaReport],
) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    for ReplicaReport { start_at, summary, violations: trace_violations, .. } in replicas {
        ensure!(
            *start_at == run.start_at,
            "the report of {} has start_at={start_at}, but the parts have start_at={}",
            summary.name,
            run.start_at
        );
        violations.extend_from_slice(trace_violations);
    }
    for name in run.replica_shards.keys().filter(|_| run.check_method == CheckMethod::Sums) {
        violations.extend(match replicas.iter().find(|replica| replica.summary.name == *name) {
            Some(replica) => sums
                .compare_with_replica(name, &replica.sums)
                .map(|violation| violation.to_string()),
            None => Some(format!("coverage: the report of {name} is missing")),
        });
    }
    if run.check_method == CheckMethod::Sums && !replicas.is_empty() {
        violations.extend(check_fingerprints(run, sums, replicas));
    }
    Ok(violations)
}

/// Compares the IDs and payloads in the traces of the shards' replicas with `sums`, and checks that those
/// traces or a full replica's cover the whole order.
fn check_fingerprints(
    run: &RunIdentity,
    sums: &OrderSums,
    replicas: &[ReplicaReport],
) -> Vec<String> {
    // `check_replicas` reports the traces that end early.
    let complete = replicas.iter().filter(|replica| {
        !replica.sums.is_after_snapshot()
            && replica.sums.count_transactions() >= sums.count_transactions()
    });
    let mut is_covered = complete.clone().any(|replica| !replica.sums.has_only_results());
    let mut shard_traces = BTreeMap::<TailShard, Vec<(&str, &OrderSums)>>::new();
    for ReplicaReport { summary, shard_sums, .. } in complete {
        let shard = run.replica_shards.get(&summary.name).copied().flatten();
        if let Some((shard, shard_sums)) = shard.zip(shard_sums.as_ref()) {
            shard_traces.entry(shard).or_default().push((summary.name.as_str(), shard_sums));
        }
    }
    let mut violations = Vec::new();
    for first_shard in shard_traces.keys().filter(|shard| shard.index == 0) {
        let shards = TailShard::iter_all(first_shard.count).map(|shard| shard_traces.get(&shard));
        let Some(shards) = shards.collect::<Option<Vec<_>>>() else { continue };
        is_covered = true;
        // Each replica is in at least one set of one replica per shard.
        for rank in 0..shards.iter().map(|traces| traces.len()).fold(0, usize::max) {
            let (mut names, mut applied) = (Vec::new(), OrderSums::default());
            for (name, shard_sums) in shards.iter().map(|traces| traces[rank % traces.len()]) {
                names.push(name);
                applied.merge(shard_sums);
            }
            let violation = sums.compare_with_replica(&names.join(" + "), &applied);
            violations.extend(violation.as_ref().map(ToString::to_string));
        }
    }
    if !is_covered {
        violations.push(
            "coverage: neither a full replica nor a replica of each shard has a trace of the whole order"
                .to_owned(),
        );
    }
    violations
}

fn compare_orders(first: &PartReport, other: &PartReport) -> Option<String> {
    let (OrderRecord::Order(first_order), OrderRecord::Order(other_order)) =
        (&first.order_record, &other.order_record)
    else {
        return None;
    };
    let summary = match (first_order, other_order) {
        (first, other) if first == other => return None,
        (first, other) if first.length == other.length => "P2: two parts read different orders",
        _ => "coverage: two parts read orders of different lengths",
    };
    Some(format!(
        "{summary}: part {} has {first_order:?}, but part {} has {other_order:?}",
        first.summary.part, other.summary.part
    ))
}

/// Checks that each bank, and so each transaction of the order, was checked by exactly one part.
fn check_coverage(parts: &[PartReport]) -> Vec<String> {
    let PartReport { run, order_record, applied_counts, .. } = &parts[0];
    let is_missing = |number: &u16| parts.iter().all(|part| part.summary.part != *number);
    let missing_numbers: Vec<u16> = (1..=run.part_count).filter(is_missing).collect();
    if !missing_numbers.is_empty() {
        return vec![format!("coverage: parts {missing_numbers:?} did not report")];
    }
    let mut violations = Vec::new();
    let count_parts = |client_id| {
        parts.iter().filter(|part| part.applied_counts.contains_key(&client_id)).count()
    };
    if let Some(client_id) = (1..=run.bank_count).find(|&client_id| count_parts(client_id) != 1) {
        let count = count_parts(client_id);
        violations.push(format!("coverage: {count} parts checked bank-{client_id}; expected 1"));
    }
    let bank_transaction_count: u64 = parts.iter().map(PartReport::count_bank_transactions).sum();
    let checked_count =
        bank_transaction_count + applied_counts.get(&ClientId::OPERATOR.0).unwrap_or(&0);
    if let OrderRecord::Order(order) = order_record
        && checked_count != order.length
    {
        violations.push(format!(
            "coverage: the parts checked {checked_count} transactions, but the order has {}",
            order.length
        ));
    }
    if parts.iter().all(|part| part.clients.get_acknowledged_count() == 0) {
        violations.push("coverage: no posting was acknowledged".to_owned());
    }
    violations
}
