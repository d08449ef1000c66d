//! Benchmarks of a cluster on one CPU, at loads relative to its measured capacity. Their criteria
//! depend on that CPU's speed staying constant, so they need an idle machine and CI skips them.

use std::time::{Duration, Instant};

use lanecast_client::ClientOptions;
use lanecast_protocol::SubmitStatus;
use lanecast_testbed::workload::Topology;
use tokio::time::sleep;

use crate::capacity::{DRAIN_DURATION_MAX, assert_refusals_and_recovery, stall_and_drain};
use crate::support::*;

/// The nodes fault in their memory and adapt their timeouts during this time.
const WARM_UP: Duration = Duration::from_secs(15);
/// Large postings let one test process offer several times the capacity of a one-CPU cluster.
const MEMO_BYTES: usize = 4000;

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
