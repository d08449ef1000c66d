//! Slow consumers, stalls and reconnection storms.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use lanecast_protocol::{Epoch, Position, Request, Role};
use tokio::time::sleep;

use crate::support::*;

pub const LANE_NODES: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];

/// A replica is stopped with its sockets open, and a subscriber reads one byte a second, while
/// 480 MB are ordered. No peer buffers that for them, and the replica catches up afterwards.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn stopped_replica_and_slow_subscriber_do_not_grow_their_peers() {
    const GROWTH_KIB_MAX: u64 = 100 << 10;
    let mut cluster = TestCluster::start().await;
    cluster.change_settings(|settings| settings.log_cache_mib = 16).await;
    let options = LoadOptions { rate: 2000, memo_bytes: 16_000, ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    // Fills the caches of the lane nodes and replicas.
    load.wait_for_acknowledgements(6000).await;
    let usage_before = cluster.read_node_usage();

    cluster.pause_node("replica-east-1").unwrap();
    let credentials = cluster.get_directory().get_client_path("operator");
    let node = cluster.get_config().find_node_by_name("replica-west-1").unwrap();
    let mut subscriber = RawConnection::open(&cluster, &credentials, node, Role::Replica).unwrap();
    let request = postcard::to_vec(&Request::Tail { from: Position(0), epoch: Epoch(0) }).unwrap();
    let request_time = Instant::now();
    subscriber.0.write_all(&encode_frame(&request)).unwrap();
    let expected_count = load.get_acknowledged_count() + 30_000;
    wait_until("480 MB are acknowledged", async || {
        // A subscriber that answers no ping may get only a few empty frames before its tail is closed.
        if let Err(error) = subscriber.0.read_exact(&mut [0]) {
            let log = cluster.read_log(&node.name);
            assert!(log.contains("closing a tail that is not read"), "{error}");
            assert!(request_time.elapsed() >= Duration::from_secs(10), "closed early: {error}");
        }
        sleep(Duration::from_secs(1)).await;
        load.get_acknowledged_count() >= expected_count
    })
    .await;
    cluster.assert_memory_growth(&usage_before, GROWTH_KIB_MAX);

    cluster.resume_node("replica-east-1").unwrap();
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    assert_prompt_answers(&calls);
    cluster.verify_order(&calls).await;
}

/// All lane nodes stall for 2 s at 60,000 postings per second. The backlog and its retries drain
/// while the load continues, and latency returns below the bound.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn backlog_of_a_stall_drains_under_continued_load() {
    const RATE: usize = 60_000;
    let mut cluster = TestCluster::start().await;
    let load = Load::start(&cluster, "load", LoadOptions { rate: RATE, ..LoadOptions::default() });
    load.wait_for_acknowledgements(RATE).await;
    LANE_NODES.iter().for_each(|name| cluster.pause_node(name).unwrap());
    sleep(Duration::from_secs(2)).await;
    LANE_NODES.iter().for_each(|name| cluster.resume_node(name).unwrap());
    let recovered_at = Instant::now() + Duration::from_secs(5);
    load.wait_for_acknowledgements(9 * RATE).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    assert_prompt_answers(calls.iter().filter(|call| call.submitted_at > recovered_at));
    cluster.verify_order(&calls).await;
}

/// 900 banks under load lose all of their connections and reconnect together, and then 900 new
/// clients connect at once and retry everything.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn nine_hundred_banks_reconnect_together() {
    const BANK_COUNT: u32 = 900;
    let mut cluster =
        TestCluster::start_with_options(|options| options.bank_count = BANK_COUNT).await;
    let options = LoadOptions { banks: (1..=BANK_COUNT).collect(), ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(6000).await;
    cluster.kill_nodes(&LANE_NODES).unwrap();
    LANE_NODES.iter().for_each(|name| cluster.restart_node(name).unwrap());
    let recovered_at = Instant::now() + Duration::from_secs(5);
    load.wait_for_acknowledgements(24_000).await;
    let calls = load.finish_calls().await;
    assert_prompt_answers(calls.iter().filter(|call| call.submitted_at > recovered_at));
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}
