//! Gateways with so many sessions that statuses and results wait to share a frame.

use std::time::Duration;

use lanecast_protocol::Role;
use lanecast_testbed::workload::Topology;
use tokio::time::sleep;

use crate::support::*;

/// Twelve for each region.
const BANK_COUNT: u32 = 36;

async fn start_loaded_cluster(gateway_count: usize) -> (TestCluster, Load) {
    let topology =
        Topology { lane_count: 3, lane_node_count: 3, gateway_count, ..Topology::default() };
    let cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.bank_count) = (Some(topology), BANK_COUNT);
    })
    .await;
    let options = LoadOptions { banks: (1..=BANK_COUNT).collect(), ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(3000).await;
    (cluster, load)
}

fn list_node_names(cluster: &TestCluster, role: Role) -> Vec<String> {
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.roles.contains(&role));
    nodes.map(|node| node.name.clone()).collect()
}

async fn check_answers(mut cluster: TestCluster, load: Load) {
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    assert_prompt_answers(&calls);
    cluster.verify_order(&calls).await;
}

/// The short stops switch the gateways between held statuses and deferred results.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn acknowledgements_continue_while_all_replicas_stop() {
    let (cluster, load) = start_loaded_cluster(0).await;
    let replicas = list_node_names(&cluster, Role::Replica);
    let pause_replicas = || replicas.iter().for_each(|name| cluster.pause_node(name).unwrap());
    let resume_replicas = || replicas.iter().for_each(|name| cluster.resume_node(name).unwrap());
    for stop_ms in (1..=20).cycle().take(60) {
        pause_replicas();
        sleep(Duration::from_millis(stop_ms)).await;
        resume_replicas();
        sleep(Duration::from_millis(20)).await;
    }
    pause_replicas();
    load.wait_for_acknowledgements(1500).await;
    resume_replicas();
    check_answers(cluster, load).await;
}

/// The clients end on gateways that they have never dialed, and then return.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn clients_lose_no_answer_while_all_but_one_gateway_are_killed() {
    let (mut cluster, load) = start_loaded_cluster(6).await;
    let gateways = list_node_names(&cluster, Role::Gateway);
    let (last_name, names) = gateways.split_last().unwrap();
    for name in names {
        cluster.kill_node(name).unwrap();
        load.wait_for_acknowledgements(1500).await;
    }
    cluster.restart_node(&names[0]).unwrap();
    crate::monitoring::wait_for_readiness(&cluster, &names[0], 200, "ok").await;
    cluster.kill_node(last_name).unwrap();
    load.wait_for_acknowledgements(3000).await;
    gateways[1..].iter().for_each(|name| cluster.restart_node(name).unwrap());
    check_answers(cluster, load).await;
}
