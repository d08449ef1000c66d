//! Runs a workload on a local cluster, checks the promises and reports.
//!
//! An error means that the run could not be made. Whatever goes wrong in the cluster after the load
//! has started is a violation in the report instead. Dropping the future of [`run_bench`] stops all
//! processes and removes the run's data.

mod convergence;
mod disk;
pub mod distributed;
mod events;
mod history;
mod maintenance;
mod rolling_restart;
mod targets;
mod verification;

use std::cell::RefCell;
use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use lanecast_protocol::{Position, Role};

use crate::cluster::{ClusterOptions, ClusterStatus, LocalCluster, OPERATOR_NAME};
use crate::load::clock::{
    MILLISECOND, RunClock, RunTime, convert_from_seconds, convert_to_seconds,
};
use crate::load::{
    AccountLayout, AttemptLog, LoadGenerator, MachineUse, OperatorLog, Subscribers,
    compute_flood_limit,
};
use crate::progress::Progress;
use crate::report::{Report, ResourceSample, RunRecord, TREND_INTERVAL_S, TrendSample, Window};
use crate::workload::Workload;
use disk::RunDirectory;
pub(crate) use disk::{estimate_data_bytes, measure_free_bytes};
use maintenance::OperatorCommands;

/// The time for the load threads to learn of the start of the first phase.
const START_DELAY: RunTime = 50 * MILLISECOND;
/// How long clients wait for answers after the last event and the longest retry delay.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const OPENING_ID_PREFIX: &str = "open";
const MONITOR_INTERVAL: Duration = Duration::from_millis(200);

pub struct BenchOptions {
    /// The `lanecast` executable.
    pub binary: PathBuf,
    pub workload: Workload,
    /// The run's data goes into a new directory inside this one.
    pub parent_directory: PathBuf,
    pub history_directory: Option<PathBuf>,
    /// Receives the logs of all processes, which are otherwise removed with the data.
    pub log_directory: Option<PathBuf>,
}

/// Runs the workload of `options` from start to report, and shows its progress on stderr.
pub async fn run_bench(options: &BenchOptions) -> Result<Report> {
    let workload = &options.workload;
    let volume_kind = events::select_volume_kind(workload)?;
    let directory = RunDirectory::create(&options.parent_directory)?;
    prepare_disks(options, directory.get_path())?;
    let node_count = workload.topology.count_nodes();
    let progress = Progress::start(format!("Starting {node_count} nodes"));
    let trace_directory = directory.get_path().join("traces");
    let mut cluster = LocalCluster::start(&ClusterOptions {
        topology: Some(workload.topology.clone()),
        bank_count: workload.traffic.bank_count,
        proxy_scope: workload.select_proxy_scope(),
        retention: workload.retention.clone(),
        limit_override: compute_flood_limit(workload),
        seed: workload.seed,
        log_directory: options.log_directory.clone(),
        trace_directory: Some(trace_directory.clone()),
        history_directory: options.history_directory.clone(),
        volume_kind,
        ..ClusterOptions::new(&options.binary, directory.get_path())
    })?;
    cluster.wait_until_ready().await?;
    if let Some(cpu_count) = workload.topology.node_cpu_count {
        cluster.restrict_node_cpus(cpu_count.get())?;
    }

    let clock = RunClock::start();
    progress
        .begin_stage(format!("Opening {} accounts", HumanCount(workload.traffic.account_count)));
    let openings = open_accounts(&mut cluster, workload, clock).await?;
    let config_path = cluster.get_directory().get_config_path().to_owned();
    let commands =
        OperatorCommands { binary: &options.binary, config_path: &config_path, workload };
    commands.set_id_policies().await?;
    events::prepare_backups(workload, &cluster)?;
    progress.begin_stage(format!("Connecting {} banks", workload.traffic.bank_count));
    let (config, layout) = (cluster.get_config().clone(), cluster.get_directory().clone());
    let bank_indexes = Vec::from_iter(0..workload.traffic.bank_count as usize);
    let client_ids = (1..=workload.traffic.subscriber_count).map(lanecast_protocol::ClientId);
    let subscribers =
        Subscribers::connect_banks(client_ids, find_end(&[&openings]), &config, &layout, clock)
            .await?;
    let generator = LoadGenerator::connect_banks(
        workload,
        &bank_indexes,
        config,
        layout,
        clock,
        MachineUse::Shared,
    )
    .await?;
    cluster.wait_until_ready().await?;

    let (run, mut operator_logs) =
        run_load(&commands, cluster, generator, subscribers, clock, &progress).await?;
    operator_logs.insert(0, openings);
    progress.begin_stage("Checking every transaction".to_owned());
    let history_directory = options.history_directory.clone();
    let account_layout = AccountLayout::new(&workload.traffic);
    tokio::task::spawn_blocking(move || {
        verification::verify_run(
            &run,
            &operator_logs,
            account_layout,
            &trace_directory,
            history_directory.as_deref(),
        )
    })
    .await?
}

fn prepare_disks(options: &BenchOptions, data_directory: &Path) -> Result<()> {
    let mut data_bytes = estimate_data_bytes(&options.workload);
    if let Some(history_directory) = &options.history_directory {
        history::prepare_history_directory(history_directory)?;
        let history_bytes = disk::estimate_history_bytes(&options.workload);
        if fs::metadata(history_directory)?.dev() == fs::metadata(data_directory)?.dev() {
            data_bytes += history_bytes;
        } else {
            disk::require_free_bytes(history_directory, history_bytes)?;
        }
    }
    disk::require_free_bytes(&options.parent_directory, data_bytes)?;
    if disk::is_in_memory(data_directory) {
        let name = options.parent_directory.display();
        eprintln!("warning: {name} is a tmpfs, so the latencies will not include a real fsync");
    }
    Ok(())
}

async fn open_accounts(
    cluster: &mut LocalCluster,
    workload: &Workload,
    clock: RunClock,
) -> Result<OperatorLog> {
    let (config, credentials) =
        (cluster.get_config().clone(), cluster.load_client_credentials(OPERATOR_NAME)?);
    let openings = AccountLayout::new(&workload.traffic).build_openings();
    let log = OperatorLog::submit_operations(
        config,
        &credentials,
        clock,
        OPENING_ID_PREFIX.to_owned(),
        openings,
    )
    .await?;
    if let Some(exit) = cluster.poll_unexpected_exit() {
        return Err(exit.into());
    }
    if let Some(failure) = log.find_failure() {
        bail!("cannot open the accounts: {failure}");
    }
    Ok(log)
}

/// Runs the phases and events, drains the clients and replicas, and stops the cluster.
async fn run_load(
    commands: &OperatorCommands<'_>,
    cluster: LocalCluster,
    generator: LoadGenerator,
    subscribers: Subscribers,
    clock: RunClock,
    progress: &Progress,
) -> Result<(RunRecord, Vec<OperatorLog>)> {
    let workload = commands.workload;
    let initial_status = fetch_lane_status(&cluster).await;
    let (config, reader) = (cluster.get_config().clone(), cluster.get_status_reader().clone());
    let cluster = RefCell::new(cluster);
    let load_start = clock.read_time() + START_DELAY;
    let phases = load_start..load_start + convert_from_seconds(workload.compute_duration_s());
    generator.start_load(load_start);
    subscribers.schedule_outage(&workload.traffic, load_start);
    let take_sample = async |time| {
        clock.sleep_until(time).await;
        let sample = ResourceSample::read_cluster(&mut cluster.borrow_mut(), clock)?;
        let (statuses, path) =
            tokio::join!(reader.fetch_full_statuses(&config.nodes), reader.fetch_path_sample());
        let role_loads =
            statuses.into_iter().map(|(endpoint, (_, process))| (endpoint, process.load)).collect();
        anyhow::Ok(ResourceSample { role_loads, path, ..sample })
    };
    let mut trend = Vec::new();
    let sample_trend = async {
        for at_s in (0..=workload.compute_duration_s() as usize).step_by(TREND_INTERVAL_S).skip(1) {
            clock.sleep_until(phases.start + convert_from_seconds(at_s as f64)).await;
            trend.push(TrendSample::read_cluster(&cluster.borrow(), at_s));
        }
    };
    let load = async {
        let events = events::run_events(workload, &cluster, &generator, clock, phases.clone());
        let (events, first_sample, last_sample) = tokio::try_join!(
            async {
                let (mut events, expiry_failures, prune_failures, ()) = tokio::join!(
                    events,
                    commands.expire_ids(clock, &phases),
                    commands.prune_archive(clock, &phases),
                    sample_trend
                );
                events.violations.extend([expiry_failures, prune_failures].concat());
                Ok(events)
            },
            take_sample(phases.start),
            take_sample(phases.end)
        )?;
        let retry_delay = Duration::from_millis(workload.traffic.retry_delay_ms[1].into());
        // Whatever is still open after the timeout is reported as unanswered.
        tokio::time::timeout(retry_delay + DRAIN_TIMEOUT, generator.wait_until_drained())
            .await
            .ok();
        anyhow::Ok((events, [first_sample, last_sample]))
    };
    let (events, samples) = tokio::select! {
        result = load => result?,
        never = show_load_progress(&generator, clock, &phases, progress) => match never {},
    };
    let drained_at = clock.read_time();
    let load = generator.finish_load()?;

    progress.begin_stage("Waiting for the replicas to reach the head".to_owned());
    let mut cluster = cluster.into_inner();
    let mut violations = events.violations;
    violations.extend(list_unexpected_exits(&mut cluster));
    let operator_logs = events.operator_logs.iter().map(|log| log as &dyn AttemptLog);
    let logs = Vec::from_iter(operator_logs.chain(load.banks.iter().map(|log| log as _)));
    let acknowledged_end = find_end(&logs);
    violations.extend(convergence::check_convergence(&cluster, acknowledged_end).await);
    subscribers.wait_for_position(acknowledged_end, DRAIN_TIMEOUT).await;
    let subscribers = subscribers.finish_logs().await?;
    let final_status = fetch_lane_status(&cluster).await;
    let count_since_start = |count: fn(&ClusterStatus) -> u64| {
        count(&final_status).saturating_sub(count(&initial_status))
    };
    violations.extend(list_unexpected_exits(&mut cluster));
    let run = RunRecord {
        clock,
        config: cluster.get_config().clone(),
        phases,
        drained_at,
        load,
        subscribers,
        events: events.records,
        event_leader_change_counts: events.leader_change_counts,
        samples,
        trend,
        leader_change_count: count_since_start(ClusterStatus::count_elections),
        false_suspicion_count: count_since_start(ClusterStatus::count_false_suspicions),
        violations,
    };
    Ok((run, events.operator_logs))
}

/// Returns the position after the last one that an answer in `logs` names.
fn find_end(logs: &[&dyn AttemptLog]) -> Position {
    let records = logs.iter().flat_map(|log| log.get_records());
    let last_position = records.filter_map(|record| record.status.get_position()).max();
    Position(last_position.map_or(0, |position| position.0 + 1))
}

async fn fetch_lane_status(cluster: &LocalCluster) -> ClusterStatus {
    let (reader, down_nodes) = (cluster.get_status_reader(), cluster.list_down_nodes());
    reader.fetch_cluster_status(&[Role::Lane], &down_nodes).await
}

fn list_unexpected_exits(cluster: &mut LocalCluster) -> Vec<String> {
    std::iter::from_fn(|| cluster.poll_unexpected_exit()).map(|exit| exit.to_string()).collect()
}

async fn show_load_progress(
    generator: &LoadGenerator,
    clock: RunClock,
    phases: &Window,
    progress: &Progress,
) -> Infallible {
    let duration_s = convert_to_seconds(phases.end - phases.start);
    progress.begin_stage(format!("Running the load for {duration_s:.0} s"));
    loop {
        tokio::time::sleep(MONITOR_INTERVAL).await;
        let elapsed_s = convert_to_seconds(clock.read_time().saturating_sub(phases.start));
        let stage = if elapsed_s < duration_s { "Running the load" } else { "Draining" };
        let count = HumanCount(generator.get_acknowledged_count());
        progress.update_stage(format!(
            "{stage}: {elapsed_s:.0} of {duration_s:.0} s, {count} postings acknowledged"
        ));
    }
}
