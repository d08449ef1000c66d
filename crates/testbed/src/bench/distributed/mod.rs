//! Drives an existing cluster from several machines. `docs/workloads.md` is the manual.
//!
//! The parts of a run never communicate with each other. They share a start time, and each ends by
//! submitting a marker: once the order has all markers, it has everything that was acknowledged.
//! Each part then compares its own calls with the order, and writes a small report for the merge.

mod calls;
mod merge;
mod order;
mod part;
mod replica;
mod subscriptions;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use lanecast_client::{ClientOptions, Reader};
use lanecast_ledger::Operation;
use lanecast_protocol::{ClusterConfig, Role};
use lanecast_transport::{ClientCredentials, ClusterDirectory};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::verification::find_unexpected_answers;
use super::{OPENING_ID_PREFIX, show_load_progress};
use crate::cluster::{OPERATOR_NAME, ResourceUsage, StatusReader};
use crate::interrupt::StopRequest;
use crate::load::clock::{RunClock, RunTime, convert_from_seconds};
use crate::load::{
    AccountLayout, AttemptLog, LoadGenerator, LoadOutcome, MachineUse, OperatorLog, build_marker,
};
use crate::progress::Progress;
use crate::report::{ClientMeasurements, DueTimeSamples, PartSummary, PathReport, Window};
use crate::workload::Workload;
pub use calls::BankCalls;
use merge::RunIdentity;
pub use merge::{PartReport, merge_parts};
pub use part::Part;
pub use replica::{ReplicaReport, summarize_traces};

/// With the limits of a workload and [`TIMEOUT_S_MAX`], it keeps all calls within a [`RunTime`].
const START_DELAY_S_MAX: f64 = 300.0;
pub const TIMEOUT_S_MAX: u64 = 600;

/// How a part's calls are compared with what the replicas applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckMethod {
    /// The part reads the whole order from a replica.
    Order,
    /// The part sums its answers, and the merge compares all sums with those of each trace.
    Sums,
}

pub struct PartOptions {
    pub workload: Workload,
    pub config: Arc<ClusterConfig>,
    /// Holds the credentials of the operator and of the part's banks.
    pub directory: ClusterDirectory,
    pub part: Part,
    pub check_method: CheckMethod,
    /// The start of the first phase, in seconds since the Unix epoch.
    pub start_at: u64,
    /// How long each step waits for a cluster that makes no progress.
    pub timeout: Duration,
}

/// What the steps of one part share.
struct PartRun<'a> {
    options: &'a PartOptions,
    stop_request: &'a StopRequest,
    operator: ClientCredentials,
    status_reader: StatusReader,
    clock: RunClock,
    phases: Window,
    progress: Progress,
}

/// Runs one part of a workload and checks its calls. An error means that the load could not run;
/// whatever the cluster does afterwards is a violation in the report. From the start of the phases,
/// `stop_request` intercepts a signal, after which the part waits for nothing and reports what it has.
pub async fn run_part(options: &PartOptions, stop_request: &StopRequest) -> Result<PartReport> {
    let PartOptions { workload, config, directory, part, .. } = options;
    validate_workload(workload, config)?;
    let bank_indexes = part.select_banks(workload)?;
    let run = PartRun::new(options, stop_request)?;
    let openings = run.open_accounts().await?;
    run.progress.begin_stage(format!("Connecting {} banks", bank_indexes.len()));
    let (config, directory) = (config.clone(), directory.clone());
    let generator = LoadGenerator::connect_banks(
        workload,
        &bank_indexes,
        config,
        directory,
        run.clock,
        MachineUse::Exclusive,
    )
    .await?;
    let subscribers = run.connect_subscribers(&bank_indexes, &openings).await?;
    let initial_election_count = run.count_elections().await;
    let (outcome, path) =
        tokio::join!(run.run_load(generator), stop_request.run_step(run.measure_path()));
    let (load, drained_at) = outcome?;
    let (election_count, marker) = tokio::join!(run.count_elections(), run.submit_marker());
    let marker = marker?;
    let (subscriber_logs, mut violations) = run.finish_subscriptions(subscribers).await?;
    let check_start = Instant::now();
    let operator_calls = calls::OperatorCalls::new(&openings, &marker, *part, run.phases.start);
    let check = run.check_order(operator_calls, &load.banks).await?;
    violations.extend(check.violations);
    violations.extend(marker.find_failure().map(|text| format!("coverage: the end marker {text}")));
    let logs: Vec<_> = load.banks.iter().map(|log| log as &dyn AttemptLog).collect();
    violations.extend(find_unexpected_answers(&logs));
    let regions = &options.config.regions;
    let clients = ClientMeasurements::measure_part(&load, regions, run.phases.clone(), drained_at);
    violations.extend(clients.describe_unanswered_postings());
    if stop_request.is_set() && !violations.is_empty() {
        violations.insert(0, "coverage: a signal ended the part early".to_owned());
    }
    let subscribers = run.sum_subscriptions(&subscriber_logs, &load.banks);
    let replicas = options.config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    Ok(PartReport {
        run: RunIdentity {
            cluster_id: options.config.cluster_id,
            workload_hash: xxh3_64(format!("{workload:?}").as_bytes()),
            start_at: options.start_at,
            part_count: part.count,
            bank_count: workload.traffic.bank_count,
            check_method: options.check_method,
            replica_shards: replicas.map(|node| (node.name.clone(), node.tail_shard)).collect(),
        },
        summary: PartSummary {
            part: part.number,
            generator_lag_p99_ms: load.generator_lag.compute_quantile_ms(0.99),
            check_duration_s: check_start.elapsed().as_secs_f64(),
            peak_rss_mib: ResourceUsage::read(std::process::id()).peak_rss_kib.div_ceil(1024),
        },
        violations,
        order_record: check.order_record,
        applied_counts: check.applied_counts,
        leader_change_count: election_count.saturating_sub(initial_election_count),
        path: path.unwrap_or_default(),
        real_time: check.real_time,
        due_times: DueTimeSamples::sample_banks(&load.banks, &run.phases, part.count),
        clients,
        subscribers,
    })
}

fn validate_workload(workload: &Workload, config: &ClusterConfig) -> Result<()> {
    ensure!(
        workload.traffic.id_dates.is_none() && workload.prune_interval_s.is_none(),
        "traffic.id_dates and prune_interval_s require a cluster that the benchmark starts itself"
    );
    ensure!(
        workload.events.is_empty(),
        "the workload has {} events, but bench injects no faults into an existing cluster",
        workload.events.len()
    );
    ensure!(
        workload.topology.regions == config.regions,
        "the workload has topology.regions={:?}, but the cluster has regions={:?}",
        workload.topology.regions,
        config.regions
    );
    Ok(())
}

impl<'a> PartRun<'a> {
    fn new(options: &'a PartOptions, stop_request: &'a StopRequest) -> Result<PartRun<'a>> {
        let clock = RunClock::start();
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
        let delay_s = options.start_at as f64 - now_s;
        ensure!(
            (0.0..=START_DELAY_S_MAX).contains(&delay_s),
            "start_at={} is not within {START_DELAY_S_MAX} s after the current time {now_s:.0}",
            options.start_at
        );
        let start = convert_from_seconds(delay_s);
        let operator = ClientCredentials::load(options.directory.get_client_path(OPERATOR_NAME))?;
        Ok(PartRun {
            options,
            stop_request,
            status_reader: StatusReader::new(&options.config, &operator)?,
            operator,
            clock,
            phases: start..start + convert_from_seconds(options.workload.compute_duration_s()),
            progress: Progress::start(format!("Opening the accounts; {delay_s:.0} s to the start")),
        })
    }

    /// Every part submits the same openings, so none depends on another and each is applied once.
    async fn open_accounts(&self) -> Result<OperatorLog> {
        let openings = AccountLayout::new(&self.options.workload.traffic).build_openings();
        let reader = self.open_reader(0)?;
        let head = reader.fetch_head_position().await.context("cannot reach the cluster")?;
        ensure!(
            head.0 <= openings.len() as u64,
            "the order already has {head} transactions; a run needs a new cluster"
        );
        let log = self.submit_operations(OPENING_ID_PREFIX.to_owned(), openings).await?;
        if let Some(failure) = log.find_failure() {
            bail!("cannot open the accounts: {failure}");
        }
        Ok(log)
    }

    /// Returns the log of the end marker, which has no answer if the part is stopped first.
    async fn submit_marker(&self) -> Result<OperatorLog> {
        self.progress.begin_stage("Submitting the end marker".to_owned());
        let id_prefix = self.options.part.get_marker_prefix();
        let submission = self.submit_operations(id_prefix.clone(), vec![build_marker()]);
        let log = self.stop_request.run_step(submission).await;
        log.unwrap_or_else(|| Ok(OperatorLog::new(id_prefix, vec![build_marker()])))
    }

    async fn submit_operations(
        &self,
        id_prefix: String,
        operations: Vec<Operation>,
    ) -> Result<OperatorLog> {
        let (config, options) = (self.options.config.clone(), self.build_client_options(0));
        let log = OperatorLog::new(id_prefix, operations);
        log.submit_calls(config, &self.operator, options, self.clock).await
    }

    /// Returns a reader that prefers the region `region_offset` after the part's own.
    fn open_reader(&self, region_offset: usize) -> Result<Reader> {
        let options = self.build_client_options(region_offset);
        Ok(Reader::new(self.options.config.clone(), &self.operator, options)?)
    }

    fn build_client_options(&self, region_offset: usize) -> ClientOptions {
        let PartOptions { config, part, timeout, .. } = self.options;
        let region_index = (part.get_index() + region_offset) % config.regions.len();
        let gateway_region = Some(config.regions[region_index].clone());
        ClientOptions { deadline: *timeout, gateway_region, ..ClientOptions::default() }
    }

    async fn count_elections(&self) -> u64 {
        self.status_reader.fetch_cluster_status(&[Role::Lane], &[]).await.count_elections()
    }

    /// Only the first part measures, because all would get the same figures.
    async fn measure_path(&self) -> PathReport {
        if self.options.part.get_index() > 0 {
            return PathReport::default();
        }
        self.clock.sleep_until(self.phases.start).await;
        let first_sample = self.status_reader.fetch_path_sample().await;
        self.clock.sleep_until(self.phases.end).await;
        let last_sample = self.status_reader.fetch_path_sample().await;
        last_sample.build_report(&first_sample, &self.options.config)
    }

    /// Returns the time at which every part stops waiting for answers.
    fn get_drain_deadline(&self) -> RunTime {
        let retry_delay_ms = self.options.workload.traffic.retry_delay_ms[1];
        let wait = self.options.timeout + Duration::from_millis(retry_delay_ms.into());
        self.phases.end + convert_from_seconds(wait.as_secs_f64())
    }

    /// Returns `timeout` plus the time for which other parts may still wait for answers.
    fn compute_final_timeout(&self) -> Duration {
        let drain_us = self.get_drain_deadline().saturating_sub(self.clock.read_time());
        Duration::from_micros(drain_us.into()) + self.options.timeout
    }

    /// Runs the phases, and returns the records and the time at which the clients stopped.
    async fn run_load(&self, generator: LoadGenerator) -> Result<(LoadOutcome, RunTime)> {
        generator.start_load(self.phases.start);
        let drain = async {
            self.clock.sleep_until(self.phases.start).await;
            self.stop_request.intercept_next_signal();
            generator.wait_until_drained().await;
            // A part that finishes early must not disturb the others with its check.
            self.clock.sleep_until(self.phases.end).await;
        };
        tokio::select! {
            _ = self.stop_request.run_step(drain) => {}
            () = self.clock.sleep_until(self.get_drain_deadline()) => {}
            never = show_load_progress(&generator, self.clock, &self.phases, &self.progress) => {
                match never {}
            }
        }
        let drained_at = self.clock.read_time();
        Ok((generator.finish_load()?, drained_at))
    }
}
