//! Benchmarks of a cluster on one or two CPUs or on limited links, at loads relative to its capacity. Their criteria
//! depend on the CPUs' speed staying constant, so they need an idle machine and CI skips them.

use std::fs::File;
use std::ops::Range;
use std::time::{Duration, Instant};

use lanecast_client::ClientOptions;
use lanecast_protocol::{Role, SubmitStatus};
use lanecast_storage::ID_INDEX_DIRECTORY_NAME;
use lanecast_testbed::workload::Topology;
use rustix::fs::{Advice, fadvise};
use tokio::time::sleep;

use crate::capacity::{
    DRAIN_DURATION_MAX, assert_refusals_and_recovery, stall_and_drain, stall_lane_nodes,
    stall_limited_links,
};
use crate::overload::LANE_NODES;
use crate::support::*;

/// The nodes fault in their memory and adapt their timeouts during this time.
const WARM_UP: Duration = Duration::from_secs(15);
/// Large postings let one test process offer several times the capacity of a one-CPU cluster.
const MEMO_BYTES: usize = 4000;
const SECOND: Duration = Duration::from_secs(1);
/// The bank that floods or steps up. It shares its gateway with bank 3.
const LAST_BANK: u32 = 6;

/// Starts a cluster whose nodes share one CPU. No other cluster runs, since it would take a varying
/// share of that CPU.
async fn start_on_one_cpu() -> TestCluster {
    let topology = Topology { replica_count: 6, ..Topology::build_small() };
    let cluster = TestCluster::start_alone(|options| options.topology = Some(topology)).await;
    cluster.restrict_node_cpus(1).unwrap();
    cluster
}

/// Returns the acknowledgements per second of `load` during the next `duration`.
async fn measure_throughput(load: &Load, duration: Duration) -> f64 {
    let (start, initial_count) = (Instant::now(), load.get_acknowledged_count());
    sleep(duration).await;
    (load.get_acknowledged_count() - initial_count) as f64 / start.elapsed().as_secs_f64()
}

/// Returns the postings per second of a closed-loop load, and its calls. Each bank keeps 2 MiB in
/// flight, which saturates one CPU with a queueing delay near the gateways' admission target.
async fn measure_capacity(cluster: &TestCluster) -> (f64, Vec<Call>) {
    let client = ClientOptions { memory_bytes_max: 2 << 20, ..build_client_options() };
    let options =
        LoadOptions { rate: usize::MAX, memo_bytes: MEMO_BYTES, client, ..LoadOptions::default() };
    let load = Load::start(cluster, "calibration", options);
    sleep(WARM_UP).await;
    let capacity = measure_throughput(&load, Duration::from_secs(4)).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    (capacity, calls)
}

/// Returns an open-loop load of `rate` postings per second, which the clients' memory does not limit.
fn build_open_loop_options(rate: f64, client: ClientOptions) -> LoadOptions {
    let client = ClientOptions { memory_bytes_max: 256 << 20, ..client };
    LoadOptions { rate: rate as usize, memo_bytes: MEMO_BYTES, client, ..LoadOptions::default() }
}

/// All lane nodes stall for 2 s at 80% of the measured capacity. The backlog and its retries drain
/// while the load continues, and latency returns below the bound.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "benchmark"]
async fn backlog_of_a_stall_drains_at_80_percent_of_capacity() {
    let mut cluster = start_on_one_cpu().await;
    let (capacity, mut calls) = measure_capacity(&cluster).await;
    let options = build_open_loop_options(0.8 * capacity, build_client_options());
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(capacity as usize).await;
    let recovered_at = stall_and_drain(&mut cluster).await + DRAIN_DURATION_MAX;
    calls.extend(load.finish_calls().await);
    eprintln!("capacity={capacity:.0} statuses={:?}", count_statuses(&calls));
    assert_all_acknowledged(&calls);
    assert_prompt_answers(calls.iter().filter(|call| call.submitted_at > recovered_at));
    cluster.verify_order(&calls).await;
}

/// The banks offer at least three times the measured capacity for 30 s. Half of the capacity is
/// acknowledged in every interval, the excess is promptly refused as `busy`, and a normal load is
/// served promptly afterwards, without a restart.
///
/// If a refusal costs `r` times the CPU of an ordered posting, the acknowledged share of the capacity
/// is `(1 - 3r) / (1 - r)`. Half therefore allows `r = 0.2`. A refused posting is read once, while an
/// ordered one is also sent to two followers and six replicas.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "benchmark"]
async fn overload_is_refused_as_busy_and_ends_without_a_restart() {
    const INTERVAL: Duration = Duration::from_secs(5);
    const INTERVAL_COUNT: u32 = 6;
    let mut cluster = start_on_one_cpu().await;
    let (capacity, calibration_calls) = measure_capacity(&cluster).await;
    let deadline = Duration::from_secs(10);
    let client = ClientOptions { deadline, retry_refusals: false, ..ClientOptions::default() };
    let load = Load::start(&cluster, "overload", build_open_loop_options(3.1 * capacity, client));
    let mut shares = Vec::new();
    for _ in 0..INTERVAL_COUNT {
        shares.push(measure_throughput(&load, INTERVAL).await / capacity);
    }
    let calls = load.finish_calls().await;
    eprintln!("capacity={capacity:.0} shares={shares:.2?} statuses={:?}", count_statuses(&calls));
    let offered_rate = calls.len() as f64 / (INTERVAL_COUNT * INTERVAL).as_secs_f64();
    assert!(offered_rate >= 3.0 * capacity, "offered_rate={offered_rate:.0}");
    assert!(shares.iter().all(|&share| share >= 0.5), "shares={shares:.2?}");
    let acknowledged_count = calls.iter().filter(|call| call.status.is_acknowledged()).count();
    let unknown_count = calls.iter().filter(|call| call.status == SubmitStatus::Unknown).count();
    assert!(acknowledged_count > 2 * unknown_count, "unknown_count={unknown_count}");
    assert_refusals_and_recovery(&mut cluster, calls, calibration_calls).await;
}

/// Starts a cluster whose nodes share two CPUs. Returns it with its capacity: the best two seconds of a
/// closed-loop load with 8 MiB per bank, which waits for the replicas' results.
async fn start_on_two_cpus() -> (TestCluster, f64) {
    let mut cluster = TestCluster::start_alone(|_| {}).await;
    cluster.restrict_node_cpus(2).unwrap();
    let client = ClientOptions { memory_bytes_max: 8 << 20, ..build_client_options() };
    let options =
        LoadOptions { rate: usize::MAX, memo_bytes: MEMO_BYTES, client, ..LoadOptions::default() };
    let (load, mut capacity) = (Load::start(&cluster, "calibration", options), 0.0);
    for _ in 0..4 {
        capacity = measure_throughput(&load, 2 * SECOND).await.max(capacity);
    }
    load.finish_calls().await;
    // The lanes return from any node that the calibration has degraded.
    sleep(4 * SECOND).await;
    cluster.wait_until_ready().await.unwrap();
    eprintln!("capacity={capacity:.0}");
    (cluster, capacity)
}

async fn count_elections(cluster: &TestCluster) -> u64 {
    cluster.get_status_reader().fetch_cluster_status(&[Role::Lane], &[]).await.count_elections()
}

/// Returns the p99 of the acknowledgements of the `calls` that were submitted in `period`.
fn compute_p99(calls: &[Call], period: Range<Instant>) -> Duration {
    let calls = calls.iter().filter(|call| period.contains(&call.submitted_at));
    let mut latencies = Vec::from_iter(calls.map(|call| call.answered_at - call.submitted_at));
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

fn list_p99s_ms(calls: &[Call], start: Instant, second_count: u32) -> Vec<u128> {
    let starts = (0..second_count).map(|index| start + index * SECOND);
    starts.map(|start| compute_p99(calls, start..start + SECOND).as_millis()).collect()
}

fn build_options_without_retries() -> ClientOptions {
    ClientOptions { retry_refusals: false, ..build_client_options() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "benchmark"]
async fn tenfold_overload_keeps_the_throughput_and_the_leaders() {
    const SECOND_COUNT: u32 = 10;
    let (cluster, capacity) = start_on_two_cpus().await;
    let election_count = count_elections(&cluster).await;
    let options = build_open_loop_options(10.2 * capacity, build_options_without_retries());
    let load = Load::start(&cluster, "overload", options);
    let mut shares = Vec::new();
    for _ in 0..SECOND_COUNT {
        shares.push(measure_throughput(&load, SECOND).await / capacity);
    }
    let calls = load.finish_calls().await;
    let election_count = count_elections(&cluster).await - election_count;
    let offered_share = calls.len() as f64 / f64::from(SECOND_COUNT) / capacity;
    let statuses = count_statuses(&calls);
    eprintln!(
        "offered_share={offered_share:.1} shares={shares:.2?} election_count={election_count} {statuses:?}"
    );
    assert!(offered_share >= 10.0, "the load generator is too slow");
    assert!(shares.iter().sum::<f64>() / f64::from(SECOND_COUNT) > 0.85);
    assert!(statuses.get("unknown").is_none_or(|&count| count < calls.len() / 1000));
    assert_eq!(election_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "benchmark"]
async fn latency_is_normal_3_s_after_a_stall_of_2_s_at_half_of_the_capacity() {
    let (mut cluster, capacity) = start_on_two_cpus().await;
    let options = build_open_loop_options(0.5 * capacity, build_client_options());
    let (load, start) = (Load::start(&cluster, "load", options), Instant::now());
    sleep(4 * SECOND).await;
    let resumed_at = stall_lane_nodes(&mut cluster).await;
    sleep(6 * SECOND).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    let baseline_p99 = compute_p99(&calls, start + SECOND..start + 3 * SECOND);
    let p99 = compute_p99(&calls, resumed_at + 3 * SECOND..resumed_at + 5 * SECOND);
    let p99s_ms = list_p99s_ms(&calls, resumed_at, 6);
    eprintln!("baseline_p99={baseline_p99:.0?} p99={p99:.0?} p99s_ms={p99s_ms:?}");
    assert!(p99 <= baseline_p99.mul_f64(1.2));
}

/// Runs the load `options` of [`LAST_BANK`] for 20 s, while the other banks use a fifth of the
/// capacity. Requires that their p99 rises by at most 20%. Returns the calls of that bank.
async fn check_isolation(
    cluster: &TestCluster,
    capacity: f64,
    prefix: &'static str,
    options: LoadOptions,
) -> Vec<Call> {
    const SECOND_COUNT: u32 = 20;
    let others = LoadOptions {
        banks: (1..LAST_BANK).collect(),
        ..build_open_loop_options(0.2 * capacity, build_options_without_retries())
    };
    let load = Load::start(cluster, "others", others);
    sleep(7 * SECOND).await;
    let start = Instant::now();
    let flood = Load::start(cluster, prefix, LoadOptions { banks: vec![LAST_BANK], ..options });
    let flood_rate = measure_throughput(&flood, SECOND_COUNT * SECOND).await;
    let (calls, flood_calls) = tokio::join!(load.finish_calls(), flood.finish_calls());
    assert_all_acknowledged(&calls);
    let baseline_p99 = compute_p99(&calls, start - 5 * SECOND..start);
    let p99 = compute_p99(&calls, start..start + SECOND_COUNT * SECOND);
    let p99s_ms = list_p99s_ms(&calls, start, SECOND_COUNT);
    eprintln!(
        "baseline_p99={baseline_p99:.0?} p99={p99:.0?} flood_rate={flood_rate:.0} p99s_ms={p99s_ms:?}"
    );
    assert!(p99 <= baseline_p99.mul_f64(1.2));
    flood_calls
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "benchmark"]
async fn flood_beyond_the_capacity_leaves_the_other_banks_their_latency() {
    let (cluster, capacity) = start_on_two_cpus().await;
    let options = build_open_loop_options(2.0 * capacity, build_options_without_retries());
    check_isolation(&cluster, capacity, "flood", options).await;
}

/// The IDs have left the memtables, and the files of the index leave the page cache every 10 ms.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "benchmark"]
async fn flood_of_uncached_old_ids_leaves_the_other_banks_their_latency() {
    const RATE: usize = 50_000;
    let (cluster, capacity) = start_on_two_cpus().await;
    let client = build_client_options();
    let options = LoadOptions { banks: vec![LAST_BANK], rate: usize::MAX, memo_bytes: 0, client };
    let load = Load::start(&cluster, "old", options.clone());
    load.wait_for_acknowledgements(21 * RATE).await;
    load.finish_calls().await;
    sleep(10 * SECOND).await;
    let directory = cluster.get_directory();
    let paths =
        LANE_NODES.map(|name| directory.get_node_data_path(name).join(ID_INDEX_DIRECTORY_NAME));
    let eviction = tokio::spawn(async move {
        loop {
            let entries = paths.iter().flat_map(walkdir::WalkDir::new).flatten();
            for file in entries.flat_map(|entry| File::open(entry.path())) {
                fadvise(&file, 0, None, Advice::DontNeed).unwrap();
            }
            sleep(SECOND / 100).await;
        }
    });
    let options = LoadOptions { rate: RATE, client: build_options_without_retries(), ..options };
    let statuses = count_statuses(&check_isolation(&cluster, capacity, "old", options).await);
    assert!(!eviction.is_finished());
    assert!(
        statuses.contains_key("duplicate") && !statuses.contains_key("ordered"),
        "{statuses:?}"
    );
}

/// One bank steps from 2 to 40% of the capacity, beside 20%. Bank 3 has the same gateway.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "benchmark"]
async fn bank_that_steps_up_twentyfold_below_the_capacity_is_not_held_back() {
    let (cluster, capacity) = start_on_two_cpus().await;
    let start_load = |prefix, banks, share| {
        let options = build_open_loop_options(share * capacity, build_options_without_retries());
        Load::start(&cluster, prefix, LoadOptions { banks, ..options })
    };
    let others = start_load("others", (1..LAST_BANK).collect(), 0.2);
    let base = start_load("base", vec![LAST_BANK], 0.02);
    sleep(3 * SECOND).await;
    let (step, start) = (start_load("step", vec![LAST_BANK], 0.38), Instant::now());
    sleep(10 * SECOND).await;
    let (mut other_calls, _, calls) =
        tokio::join!(others.finish_calls(), base.finish_calls(), step.finish_calls());
    assert_all_acknowledged(&calls);
    other_calls.retain(|call| call.posting.client == 3);
    let [p99, neighbor_p99] =
        [&calls, &other_calls].map(|calls| compute_p99(calls, start..start + 10 * SECOND));
    let p99s_ms = list_p99s_ms(&calls, start, 10);
    eprintln!("p99={p99:.0?} neighbor_p99={neighbor_p99:.0?} p99s_ms={p99s_ms:?}");
    assert!(p99 <= neighbor_p99.mul_f64(1.1));
}

/// An open bug in about a third of the runs; see `journal/bug-stall-on-limited-links.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "benchmark"]
async fn backlog_of_a_stall_drains_at_80_percent_of_the_links_capacity() {
    assert_prompt_answers(&stall_limited_links().await);
}
