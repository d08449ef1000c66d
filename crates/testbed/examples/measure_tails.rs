//! Measures readers of history on a local cluster of 3 lane nodes and 3 replicas, under steady load.
//!
//! Usage: `measure_tails LANECAST_BINARY DIRECTORY RATE`. After 15 s of load it times one bank's
//! export alone and beside 64 unread tails per replica, and then 900 banks that resume 3 s behind
//! the head and that read from position 0.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use lanecast_client::{ClientOptions, Reader, Tail};
use lanecast_protocol::{Position, Role};
use lanecast_testbed::cluster::{ClusterOptions, LocalCluster, OPERATOR_NAME};
use lanecast_testbed::load::clock::RunClock;
use lanecast_testbed::load::{AccountLayout, LoadGenerator, MachineUse, OperatorLog};
use lanecast_testbed::workload::{Topology, Workload};
use tokio::time::{sleep, timeout};

const BANK_COUNT: u32 = 900;
const EXPORTING_BANK: u32 = 20;
const HISTORY_DURATION: Duration = Duration::from_secs(15);
const RESUME_LAG: Duration = Duration::from_secs(3);
const STEP_TIMEOUT: Duration = Duration::from_secs(20);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [binary, directory, rate] = arguments.as_slice() else {
        bail!("expected LANECAST_BINARY DIRECTORY RATE");
    };
    let phases = format!("seed = 1\nphases = [{{ duration_s = 200, rate = {rate} }}]");
    let workload = Workload::from_toml(&phases)?;
    let directory = tempfile::tempdir_in(directory)?;
    let mut cluster = LocalCluster::start(&ClusterOptions {
        topology: Some(Topology::build_small()),
        bank_count: BANK_COUNT,
        ..ClusterOptions::new(binary, directory.path())
    })?;
    cluster.wait_until_ready().await?;
    let _generator = start_load(&cluster, &workload).await?;
    sleep(HISTORY_DURATION).await;

    let reader = open_reader(&cluster, 1, None)?;
    measure_exports(&cluster, reader.fetch_head_position().await?).await?;
    let resume_position = reader.fetch_head_position().await?;
    sleep(RESUME_LAG).await;
    measure_catch_up(&cluster, resume_position).await?;
    measure_catch_up(&cluster, Position(0)).await
}

async fn start_load(cluster: &LocalCluster, workload: &Workload) -> Result<LoadGenerator> {
    let (config, clock) = (cluster.get_config().clone(), RunClock::start());
    let operator = cluster.load_client_credentials(OPERATOR_NAME)?;
    let openings = AccountLayout::new(&workload.traffic).build_openings();
    OperatorLog::submit_operations(config.clone(), &operator, clock, "open".into(), openings)
        .await?;
    let (banks, directory) = (Vec::from_iter(0..BANK_COUNT as usize), cluster.get_directory());
    let generator = LoadGenerator::connect_banks(
        workload,
        &banks,
        config,
        directory.clone(),
        clock,
        MachineUse::Shared,
    )
    .await?;
    generator.start_load(clock.read_time());
    Ok(generator)
}

fn open_reader(cluster: &LocalCluster, bank: u32, region: Option<&String>) -> Result<Reader> {
    let credentials = cluster.load_client_credentials(&format!("bank-{bank}"))?;
    let options = ClientOptions { gateway_region: region.cloned(), ..ClientOptions::default() };
    Ok(Reader::new(cluster.get_config().clone(), &credentials, options)?)
}

/// Reads through `end`, and returns the number of rows below it.
async fn read_until(tail: &mut Tail, end: Position) -> Result<usize> {
    let mut row_count = 0;
    while tail.get_next_position() < end {
        row_count += tail.receive().await?.iter().filter(|row| row.0 < end).count();
    }
    Ok(row_count)
}

async fn measure_exports(cluster: &LocalCluster, end: Position) -> Result<()> {
    let mut expected_row_count = None;
    let mut time_exports = async |label: &str| {
        let mut durations = Vec::new();
        for _ in 0..3 {
            let start = Instant::now();
            let mut tail = open_reader(cluster, EXPORTING_BANK, None)?.tail(Position(0));
            let Ok(row_count) = timeout(STEP_TIMEOUT, read_until(&mut tail, end)).await else {
                durations.push(format!("over {STEP_TIMEOUT:?}"));
                break;
            };
            let row_count = row_count?;
            ensure!(row_count == *expected_row_count.get_or_insert(row_count), "the rows differ");
            durations.push(format!("{:.2?}", start.elapsed()));
        }
        println!("export of {end} positions, {label}: {}", durations.join(", "));
        anyhow::Ok(())
    };
    let initial_kib = list_peak_rss_kib(cluster);
    time_exports("alone").await?;
    for (label, first_bank, step) in [
        ("large banks unread from position 0", 1, 0),
        ("large banks unread from 64 positions", 1, end.0 / 64),
        ("small banks unread from 64 positions", 801, end.0 / 64),
    ] {
        let mut tails = Vec::new();
        for region in &cluster.get_config().regions {
            for index in 0..64 {
                let reader = open_reader(cluster, first_bank + index % 8, Some(region))?;
                tails.push(reader.tail(Position(u64::from(index) * step)));
            }
        }
        try_join_all(tails.iter_mut().map(Tail::receive)).await?;
        time_exports(label).await?;
    }
    let peaks_kib = list_peak_rss_kib(cluster).into_iter().zip(initial_kib);
    let growth_kib = peaks_kib.map(|(peak_kib, initial_kib)| peak_kib - initial_kib).max();
    println!("largest growth of a replica: {} MiB", growth_kib.context("no replica")? / 1024);
    Ok(())
}

fn list_peak_rss_kib(cluster: &LocalCluster) -> Vec<u64> {
    let nodes = cluster.get_config().nodes.iter().zip(cluster.read_node_usage());
    let replicas = nodes.filter(|(node, _)| node.roles.contains(&Role::Replica));
    replicas.map(|(_, usage)| usage.peak_rss_kib).collect()
}

async fn count_lane_sent_bytes(cluster: &LocalCluster) -> u64 {
    let nodes = &cluster.get_config().nodes;
    let statuses = cluster.get_status_reader().fetch_full_statuses(nodes).await.into_iter();
    let lanes = statuses.filter(|(endpoint, _)| endpoint.role == Role::Lane);
    lanes.map(|(_, (_, process))| process.load.sent_bytes).sum()
}

/// Lets all banks read from `from`, until all have passed a head that is 250 ms old.
async fn measure_catch_up(cluster: &LocalCluster, from: Position) -> Result<()> {
    let readers: Vec<_> =
        (1..=BANK_COUNT).map(|bank| open_reader(cluster, bank, None)).collect::<Result<_>>()?;
    let (initial_bytes, start) = (count_lane_sent_bytes(cluster).await, Instant::now());
    let mut tasks = tokio::task::JoinSet::new();
    let mut positions = Vec::new();
    for reader in &readers {
        let (mut tail, (sender, receiver)) = (reader.tail(from), tokio::sync::watch::channel(from));
        positions.push(receiver);
        tasks.spawn(async move {
            loop {
                match tail.receive().await {
                    Ok(_) => sender.send_replace(tail.get_next_position()),
                    Err(error) => return error,
                };
            }
        });
    }
    let mut current_count = 0;
    while current_count < positions.len() && start.elapsed() < 2 * STEP_TIMEOUT {
        let head = readers[0].fetch_head_position().await?;
        sleep(Duration::from_millis(250)).await;
        current_count = positions.iter().filter(|position| *position.borrow() >= head).count();
        if let Some(error) = tasks.try_join_next() {
            bail!("a tail from position={from} failed: {}", error?);
        }
    }
    let sent_bytes = count_lane_sent_bytes(cluster).await - initial_bytes;
    println!(
        "from position {from}: {current_count} of {BANK_COUNT} banks at the head after {:.1?}; \
         the lane nodes sent {} MB",
        start.elapsed(),
        sent_bytes / 1_000_000
    );
    Ok(())
}
