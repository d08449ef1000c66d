//! Loads relative to a cluster's capacity, which a bandwidth limit makes independent of the CPUs.
//!
//! Each lane node receives every posting once: from a bank if it leads the posting's lane, and
//! otherwise from the leader. A posting that a gateway refuses therefore costs a third of an
//! ordered one, and three times the capacity would fill the links with submissions alone.

use std::time::{Duration, Instant};

use lanecast_client::ClientOptions;
use lanecast_protocol::{ProxyScope, Refusal, SubmitStatus};
use lanecast_testbed::link_emulator::Command;
use tokio::time::sleep;

use crate::overload::LANE_NODES;
use crate::support::*;

const NODE_BYTES_PER_S: u64 = 16_000_000;
const MEMO_BYTES: usize = 4000;
/// An upper bound on the postings per second, since it counts only their memos.
const CAPACITY: f64 = NODE_BYTES_PER_S as f64 / MEMO_BYTES as f64;
const INTERVAL: Duration = Duration::from_secs(5);
const STALL_DURATION: Duration = Duration::from_secs(2);
/// Twice the 8 s in which the spare 20% of the capacity drains the backlog of the stall.
pub const DRAIN_DURATION_MAX: Duration = Duration::from_secs(16);

/// Starts a cluster of [`CAPACITY`]. No other cluster runs, since it would compete for the CPUs.
async fn start_throttled_cluster() -> TestCluster {
    let mut cluster =
        TestCluster::start_alone(|options| options.proxy_scope = ProxyScope::All).await;
    for name in LANE_NODES {
        let command = Command::Throttle { node: name.into(), bytes_per_s: NODE_BYTES_PER_S };
        cluster.control_links(&command).unwrap();
    }
    cluster
}

/// Starts an open-loop load of `share` times the capacity, which the clients' memory does not limit.
fn start_load(
    cluster: &TestCluster,
    prefix: &'static str,
    share: f64,
    client: ClientOptions,
) -> Load {
    let client = ClientOptions { memory_bytes_max: 256 << 20, ..client };
    let (rate, memo_bytes) = ((share * CAPACITY) as usize, MEMO_BYTES);
    Load::start(cluster, prefix, LoadOptions { rate, memo_bytes, client, ..LoadOptions::default() })
}

/// Returns the number of `times` in each [`INTERVAL`] from `start`, as a share of the capacity.
fn compute_shares<const N: usize>(
    start: Instant,
    times: impl Iterator<Item = Instant>,
) -> [f64; N] {
    let mut shares = [0.0; N];
    for elapsed in times.filter_map(|time| time.checked_duration_since(start)) {
        if let Some(share) = shares.get_mut(elapsed.div_duration_f64(INTERVAL) as usize) {
            *share += 1.0 / (CAPACITY * INTERVAL.as_secs_f64());
        }
    }
    shares
}

/// Pauses all lane nodes for [`STALL_DURATION`]. Returns the time of their resumption.
pub async fn stall_lane_nodes(cluster: &mut TestCluster) -> Instant {
    LANE_NODES.iter().for_each(|name| cluster.pause_node(name).unwrap());
    sleep(STALL_DURATION).await;
    LANE_NODES.iter().for_each(|name| cluster.resume_node(name).unwrap());
    Instant::now()
}

/// Pauses all lane nodes, and waits until the backlog must have drained. Returns the time of their
/// resumption.
pub async fn stall_and_drain(cluster: &mut TestCluster) -> Instant {
    let resumed_at = stall_lane_nodes(cluster).await;
    sleep(DRAIN_DURATION_MAX + RESUME_BOUND).await;
    resumed_at
}

/// All lane nodes stall for 2 s at 80% of the capacity, and the load continues. Requires that half of the capacity is
/// ordered afterwards, and nothing is lost. Returns the calls that started once the backlog should have drained.
pub async fn stall_limited_links() -> Vec<Call> {
    let mut cluster = start_throttled_cluster().await;
    let load = start_load(&cluster, "load", 0.8, build_client_options());
    load.wait_for_acknowledgements(CAPACITY as usize).await;
    let paused_at = Instant::now();
    let resumed_at = stall_and_drain(&mut cluster).await;
    let calls = load.finish_calls().await;

    let offered = compute_shares::<4>(paused_at, calls.iter().map(|call| call.submitted_at));
    let shares = compute_shares::<3>(resumed_at, calls.iter().map(|call| call.answered_at));
    eprintln!("offered={offered:.2?} shares={shares:.2?}");
    assert!(offered.iter().all(|&share| share >= 0.79), "offered={offered:.2?}");
    assert!(shares.iter().sum::<f64>() / 3.0 >= 0.5, "shares={shares:.2?}");
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
    let recovered_at = resumed_at + DRAIN_DURATION_MAX;
    calls.into_iter().filter(|call| call.submitted_at > recovered_at).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn stall_at_80_percent_of_capacity_loses_nothing_and_causes_no_collapse() {
    assert!(!stall_limited_links().await.is_empty(), "the load has ended early");
}

/// The banks offer at least three times the capacity for 30 s. Half of the capacity is acknowledged
/// in every interval and three quarters overall, the excess is promptly refused as `busy`, and a
/// normal load is served promptly afterwards, without a restart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn overload_is_refused_as_busy_and_ends_without_a_restart() {
    const INTERVAL_COUNT: usize = 6;
    let mut cluster = start_throttled_cluster().await;
    let deadline = Duration::from_secs(10);
    let client = ClientOptions { deadline, retry_refusals: false, ..ClientOptions::default() };
    let (load, start) = (start_load(&cluster, "overload", 3.1, client), Instant::now());
    sleep(INTERVAL * INTERVAL_COUNT as u32).await;
    let calls = load.finish_calls().await;

    let offered =
        compute_shares::<INTERVAL_COUNT>(start, calls.iter().map(|call| call.submitted_at));
    let acknowledged = calls.iter().filter(|call| call.status.is_acknowledged());
    let shares = compute_shares::<INTERVAL_COUNT>(start, acknowledged.map(|call| call.answered_at));
    let statuses = count_statuses(&calls);
    eprintln!("offered={offered:.2?} shares={shares:.2?} statuses={statuses:?}");
    assert!(offered.iter().all(|&share| share >= 3.0), "offered={offered:.2?}");
    assert!(shares.iter().all(|&share| share >= 0.5), "shares={shares:.2?}");
    let mean_share = shares.iter().sum::<f64>() / INTERVAL_COUNT as f64;
    assert!((0.75..=1.0).contains(&mean_share), "shares={shares:.2?}");
    assert!(
        statuses.get("unknown").is_none_or(|&count| count <= calls.len() / 100),
        "{statuses:?}"
    );
    assert_refusals_and_recovery(&mut cluster, calls, Vec::new()).await;
}

/// The nodes share one CPU, and five banks keep 32 MiB of calls each, whatever the speed of that CPU.
/// The excess waits in those banks, so a sixth is served promptly, and no call ends as `unknown`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn overload_of_one_cpu_waits_in_the_banks_that_cause_it() {
    let mut cluster = TestCluster::start_alone(|_| {}).await;
    cluster.restrict_node_cpus(1).unwrap();
    let client = ClientOptions { wait_for_results: false, ..build_client_options() };
    let options =
        LoadOptions { banks: (1..=5).collect(), rate: usize::MAX, memo_bytes: MEMO_BYTES, client };
    let overload = Load::start(&cluster, "overload", options.clone());
    // More than the first windows, which are too large for this cluster.
    overload.wait_for_acknowledgements(15_000).await;
    let light_load =
        Load::start(&cluster, "light", LoadOptions { banks: vec![6], rate: 20, ..options });
    light_load.wait_for_acknowledgements(100).await;
    let (calls, light_calls) = tokio::join!(overload.finish_calls(), light_load.finish_calls());

    let [median, light_median] = [&calls, &light_calls].map(|calls| {
        let mut latencies =
            Vec::from_iter(calls.iter().map(|call| call.answered_at - call.submitted_at));
        latencies.sort();
        latencies[latencies.len() / 2]
    });
    eprintln!("median={median:?} light_median={light_median:?}");
    assert!(light_median < median / 3, "median={median:?} light_median={light_median:?}");
    let calls = [calls, light_calls].concat();
    assert!(calls.iter().all(|call| call.status.is_acknowledged()), "{:?}", count_statuses(&calls));
    cluster.wait_until_ready().await.unwrap();
    cluster.verify_order(&calls).await;
}

/// Panics unless most `calls` of an overload were promptly refused as `busy`, and a normal load is now
/// served promptly. `earlier_calls` are all calls from before the overload.
pub async fn assert_refusals_and_recovery(
    cluster: &mut TestCluster,
    calls: Vec<Call>,
    earlier_calls: Vec<Call>,
) {
    let is_busy = |call: &&Call| call.status == SubmitStatus::Refused(Refusal::Busy);
    assert!(calls.iter().filter(is_busy).count() > calls.len() / 2);
    assert_prompt_answers(calls.iter().filter(is_busy));

    cluster.wait_until_ready().await.unwrap();
    let load = Load::start(cluster, "normal", LoadOptions::default());
    load.wait_for_acknowledgements(6000).await;
    let normal_calls = load.finish_calls().await;
    assert_all_acknowledged(&normal_calls);
    assert_prompt_answers(&normal_calls);
    cluster.verify_order(&[calls, earlier_calls, normal_calls].concat()).await;
}
