//! Crashes of the whole cluster, and the smallest and largest lane groups.

use std::time::Duration;

use lanecast_client::ClientOptions;
use lanecast_testbed::workload::Topology;

use crate::support::*;

/// Kills every process under load, and ends the clients' calls before anything runs again, so that
/// no automatic retry can replace a lost posting.
async fn crash_all_nodes_under_load(mut cluster: TestCluster) {
    let client = ClientOptions { deadline: Duration::from_secs(1), ..ClientOptions::default() };
    let load = Load::start(&cluster, "load", LoadOptions { client, ..LoadOptions::default() });
    load.wait_for_acknowledgements(2000).await;
    let names: Vec<_> = cluster.get_config().nodes.iter().map(|node| node.name.clone()).collect();
    cluster.kill_nodes(&names).unwrap();
    let mut calls = load.finish_calls().await;
    cluster.restart_all_processes().await;

    let (finished, unfinished): (Vec<_>, Vec<_>) =
        calls.iter().cloned().partition(|call| call.result.is_some());
    assert!(!unfinished.is_empty(), "no call was in flight at the crash");
    cluster.assert_deduplication(&finished, &build_client_options()).await;
    let retries = cluster.submit_postings(unfinished.into_iter().map(|call| call.posting)).await;
    assert_all_acknowledged(&retries);
    calls.extend(retries);
    cluster.verify_order(&calls).await;
}

/// Killing every process under load keeps each acknowledged posting, its position, result and ID.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crash_of_all_nodes_keeps_every_acknowledged_posting() {
    crash_all_nodes_under_load(TestCluster::start().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lanes_of_one_member_order_traffic_and_survive_a_crash() {
    let topology = Topology { member_count: 1, ..Topology::build_small() };
    crash_all_nodes_under_load(TestCluster::start_with_topology(topology).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lanes_of_five_members_order_traffic_without_two_of_them() {
    let small = Topology::build_small();
    let topology = Topology { member_count: 5, lane_node_count: 5, lane_count: 6, ..small };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    let load = Load::start(&cluster, "load", LoadOptions::default());
    load.wait_for_acknowledgements(1000).await;
    cluster.kill_nodes(&["lane-east-1", "lane-central-1"]).unwrap();
    load.wait_for_acknowledgements(2000).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
}
