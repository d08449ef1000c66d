//! A node that has only the role `http`, in a cluster with two shards.

use std::process::Stdio;
use std::time::{Duration, Instant};

use lanecast_protocol::Role;
use lanecast_testbed::cluster::PortReservation;
use lanecast_testbed::workload::Topology;
use tokio::process::Command;

use super::api::*;
use crate::support::*;

async fn wait_for_readiness(cluster: &TestCluster, expected: bool) {
    wait_until(&format!("the node has is_ready={expected}"), async || {
        let output = cluster.build_command("status --json").output().await.unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let nodes = status["nodes"].as_array().unwrap();
        let node = nodes.iter().find(|node| node["name"] == "extra").unwrap();
        node["is_ready"] == expected && (expected || node.to_string().contains("no new round"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "waits for the server's deadline"]
async fn node_keeps_sessions_for_payments_and_reports_that_it_is_cut_off() {
    let mut cluster = TestCluster::start_with_topology(Topology {
        regions: vec!["east".to_owned()],
        lane_count: 2,
        replica_count: 6,
        full_replica_count: Some(2),
        tail_shard_count: Some(2),
        ..Topology::build_small()
    })
    .await;
    let (_ports, addresses) = PortReservation::allocate(2).unwrap();
    let flags = format!("--address {} --http-address {}", addresses[0], addresses[1]);
    cluster.run_operation(&format!("node add extra --region east --roles http {flags}")).await;
    // 64 sessions, of which subscriptions get 32.
    let _node = Command::new("sh")
        .args(["-c", r#"ulimit -n 256 && exec "$0" node --name extra --cluster "$1""#, BINARY])
        .arg(cluster.get_directory().get_config_path())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_for_readiness(&cluster, true).await;

    let banks =
        ["bank-1", "bank-2", "bank-3"].map(|name| Api::with_address(&cluster, name, &addresses[1]));
    let mut subscriptions = Vec::new();
    for index in 0..16 {
        subscriptions.push(banks[index % 2].open_stream("from=0").await);
    }
    let refusal = banks[2].get_json("stream?from=0", 503).await;
    assert!(refusal.to_string().contains("32 replica sessions"), "{refusal}");

    // Every node is ready in its first 2 s.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    wait_for_readiness(&cluster, true).await;
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
    wait_for_readiness(&cluster, false).await;
    // While the replicas reach each other, a stream outlasts the server's deadline of 10 s.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(12) {
        let line = subscriptions[0].read_line().await.unwrap();
        assert_ne!(line["type"], "error", "{line}");
    }
    // The two full replicas still serve tails, but are a minority.
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.apply_only);
    let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
    let last_line = loop {
        let line = subscriptions[0].read_line().await.unwrap();
        if line["type"] == "error" {
            break line;
        }
    };
    assert_eq!(last_line["status"], "unavailable");
}
