//! Measures how fast one apply-only replica applies a backlog of transfers from real feeds.
//!
//! Usage: `measure_apply LANECAST_BINARY DIRECTORY RATE DURATION_S`. It orders that load on 10 million
//! accounts, in batches of the size that a lane has at the peak. Then each of three paused replicas
//! catches up alone. The transactions have 64 bytes, so that the members hold the backlog in memory.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanecast_client::{ClientOptions, Reader};
use lanecast_protocol::{ReplicaStatus, Role};
use lanecast_testbed::cluster::{ClusterOptions, LocalCluster, OPERATOR_NAME, ResourceUsage};
use lanecast_testbed::load::clock::RunClock;
use lanecast_testbed::load::{AccountLayout, LoadGenerator, MachineUse, OperatorLog};
use lanecast_testbed::workload::{Topology, Workload};
use tokio::time::sleep;

const BANK_COUNT: u32 = 900;
/// The rate of one of 66 lanes at 1.5 million transactions per second.
const LANE_RATE: usize = 23_000;
const FULL_REPLICA: &str = "replica-east-1";
const MEASURED_REPLICAS: [&str; 3] = ["replica-east-2", "replica-east-3", "replica-east-4"];
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [binary, directory, rate, duration_s] = arguments.as_slice() else {
        bail!("expected LANECAST_BINARY DIRECTORY RATE DURATION_S");
    };
    let workload = Workload::from_toml(&format!(
        "seed = 1\nphases = [{{ duration_s = {duration_s}, rate = {rate} }}]\n[traffic]\n\
         account_count = 10000000\npayload_bytes = [64, 64]\nwait_for_results = false"
    ))?;
    let directory = tempfile::tempdir_in(directory)?;
    let topology = Topology {
        regions: vec!["east".to_owned()],
        lane_count: rate.parse::<usize>()?.div_ceil(LANE_RATE),
        lane_node_count: 3,
        member_count: 1,
        replica_count: 1 + MEASURED_REPLICAS.len(),
        full_replica_count: Some(1),
        ..Topology::default()
    };
    let mut cluster = LocalCluster::start(&ClusterOptions {
        topology: Some(topology),
        bank_count: BANK_COUNT,
        ..ClusterOptions::new(binary, directory.path())
    })?;
    cluster.wait_until_ready().await?;
    run_load(&cluster, &workload).await?;

    let operator = cluster.load_client_credentials(OPERATOR_NAME)?;
    let reader = Reader::new(cluster.get_config().clone(), &operator, ClientOptions::default())?;
    let end = reader.fetch_head_position().await?.0;
    let mut digests = Vec::new();
    for name in MEASURED_REPLICAS {
        digests.push(measure_catch_up(&cluster, name, end).await?.state_digest);
        // A running peer would offer a snapshot.
        cluster.kill_node(name)?;
    }
    ensure!(digests.iter().all(|digest| *digest == digests[0]), "the replicas differ");
    Ok(())
}

/// Opens the accounts, pauses all replicas, and orders the workload's transfers.
async fn run_load(cluster: &LocalCluster, workload: &Workload) -> Result<()> {
    let (config, clock) = (cluster.get_config().clone(), RunClock::start());
    let operator = cluster.load_client_credentials(OPERATOR_NAME)?;
    let openings = AccountLayout::new(&workload.traffic).build_openings();
    OperatorLog::submit_operations(config.clone(), &operator, clock, "open".into(), openings)
        .await?;
    sleep(Duration::from_secs(2)).await;
    [FULL_REPLICA]
        .iter()
        .chain(&MEASURED_REPLICAS)
        .try_for_each(|name| cluster.pause_node(name))?;
    let (banks, directory) = (Vec::from_iter(0..BANK_COUNT as usize), cluster.get_directory());
    let machine_use = MachineUse::Shared;
    let generator = LoadGenerator::connect_banks(
        workload,
        &banks,
        config,
        directory.clone(),
        clock,
        machine_use,
    )
    .await?;
    generator.start_load(clock.read_time());
    generator.wait_until_drained().await;
    generator.finish_load().map(drop)
}

/// Resumes the replica `name`, and prints its rate until it has applied the positions below `end`.
async fn measure_catch_up(cluster: &LocalCluster, name: &str, end: u64) -> Result<ReplicaStatus> {
    let (config, pid) = (cluster.get_config(), cluster.get_node_pid(name)?);
    let others = config.nodes.iter().filter(|node| node.name != name).map(|node| node.id);
    let others = Vec::from_iter(others);
    let read_times = || anyhow::Ok([read_apply_time(pid)?, ResourceUsage::read(pid).cpu_time]);
    let (initial_times, start) = (read_times()?, Instant::now());
    cluster.resume_node(name)?;
    // The first sample after a tenth of the backlog.
    let mut warm_sample = None;
    loop {
        sleep(POLL_INTERVAL).await;
        ensure!(start.elapsed() < CATCH_UP_TIMEOUT, "{name} has not reached position={end}");
        let status =
            cluster.get_status_reader().fetch_cluster_status(&[Role::Replica], &others).await;
        let Some((_, replica)) = status.iter_replicas().next() else { continue };
        let (position, elapsed) = (replica.applied.position.0, start.elapsed());
        if position >= end {
            let (warm_position, warm_elapsed): (u64, Duration) = warm_sample.unwrap_or_default();
            let times = read_times()?;
            let [thread_ns, process_ns] = [0, 1]
                .map(|index| (times[index] - initial_times[index]).as_nanos() / u128::from(end));
            println!(
                "{name}: {end} transactions in {elapsed:.2?}, {:.2} million/s after the first tenth; \
                 CPU per transaction: {thread_ns} ns on its thread, {process_ns} ns in all",
                (end - warm_position) as f64 / (elapsed - warm_elapsed).as_secs_f64() / 1e6
            );
            return Ok(replica.clone());
        }
        warm_sample = warm_sample.or((position >= end / 10).then_some((position, elapsed)));
    }
}

/// Returns the CPU time of the thread `replica` of the process `pid`.
fn read_apply_time(pid: u32) -> Result<Duration> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task"))?.flatten().map(|task| task.path());
    let mut tasks = tasks.filter(|task| {
        fs::read_to_string(task.join("comm")).is_ok_and(|name| name.trim() == "replica")
    });
    let fields =
        fs::read_to_string(tasks.next().context("no thread is named replica")?.join("schedstat"))?;
    Ok(Duration::from_nanos(fields.split(' ').next().unwrap_or_default().parse()?))
}
