//! Full and apply-only replicas in one cluster, with faults and readers.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use lanecast_client::{ClientError, ClientOptions, Reader};
use lanecast_protocol::{ClusterConfig, HistoryPolicy, Position};
use lanecast_testbed::cluster::PortReservation;
use lanecast_testbed::workload::Topology;

use crate::archive::{build_retention, trim_first_positions, trim_positions, wait_until_archived};
use crate::support::*;

pub const FULL_REPLICAS: [&str; 2] = ["replica-east-1", "replica-east-2"];

/// The four apply-only replicas forward to each other.
pub fn build_mixed_topology() -> Topology {
    Topology {
        regions: vec!["east".to_owned()],
        lane_count: 4,
        replica_count: 6,
        full_replica_count: Some(2),
        ..Topology::build_small()
    }
}

/// Returns the operator's reader with a cluster file that lists only `names` as replicas, and all as full.
fn open_reader_without_kinds(cluster: &TestCluster, names: &[&str]) -> Reader {
    open_reader_with_deadline(cluster, names, WAIT_TIMEOUT)
}

fn open_reader_with_deadline(cluster: &TestCluster, names: &[&str], deadline: Duration) -> Reader {
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.nodes.retain(|node| !node.name.starts_with("replica") || names.contains(&&*node.name));
    config.nodes.iter_mut().for_each(|node| node.apply_only = false);
    let credentials = cluster.load_credentials(OPERATOR);
    Reader::new(
        Arc::new(config),
        &credentials,
        ClientOptions { deadline, ..build_client_options() },
    )
    .unwrap()
}

async fn read_postings(reader: &Reader, end: usize) -> Vec<Posting> {
    let (mut tail, mut postings) = (reader.tail(Position(0)), Vec::new());
    while postings.len() < end {
        postings.extend(tail.receive().await.unwrap().iter().map(|(_, transaction, _)| {
            Posting::from_bytes(transaction.client_id.0, transaction.id, transaction.payload)
        }));
    }
    postings
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn results_need_no_full_replica_and_readers_find_one() {
    let mut cluster = TestCluster::start_with_topology(build_mixed_topology()).await;
    let options = LoadOptions { rate: 1000, memo_bytes: 1000, ..LoadOptions::default() };
    let load = Load::start(&cluster, "load", options);
    load.wait_for_acknowledgements(500).await;

    cluster.pause_node(FULL_REPLICAS[0]).unwrap();
    cluster.kill_nodes(&[FULL_REPLICAS[1], "replica-east-3"]).unwrap();
    let mut calls = cluster.submit_postings(build_transfers(1, "without-full", 200)).await;
    assert!(calls.iter().all(|call| call.result.is_some()));
    let mut reader = cluster.open_reader(OPERATOR);
    let head = reader.fetch_head_position().await.unwrap();
    let query = lanecast_ledger::encode_balance_query(&[]);
    assert!(reader.query(head, &query).await.unwrap().position >= head);

    for name in [FULL_REPLICAS[0], FULL_REPLICAS[1], "replica-east-3"] {
        cluster.restart_node(name).unwrap();
    }
    cluster.kill_node("replica-east-6").unwrap();
    load.wait_for_acknowledgements(500).await;
    cluster.restart_node("replica-east-6").unwrap();
    calls.extend(load.finish_calls().await);
    assert_all_acknowledged(&calls);
    let order = cluster.verify_order(&calls).await;
    let expected = Vec::from_iter(order.transactions.into_iter().map(|(posting, _)| posting));

    // This reader's first choices are apply-only.
    let apply_only_names = ["replica-east-3", "replica-east-4", "replica-east-5"];
    let reader =
        open_reader_without_kinds(&cluster, &[&apply_only_names[..], &FULL_REPLICAS[1..]].concat());
    cluster.kill_node(FULL_REPLICAS[1]).unwrap();
    let mut tail = reader.tail(Position(0));
    let wait = tokio::time::timeout(Duration::from_secs(1), tail.receive());
    assert!(wait.await.is_err(), "a tail ended or advanced without a full replica");
    cluster.restart_node(FULL_REPLICAS[1]).unwrap();
    assert!(read_postings(&reader, expected.len()).await == expected);
    // Refusals of a kind do not end the tail before its deadline.
    let reader = open_reader_with_deadline(&cluster, &apply_only_names, Duration::from_secs(10));
    let error = reader.tail(Position(0)).receive().await.unwrap_err();
    assert!(error.to_string().contains("apply_only = true"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_running_full_replica_is_not_removed() {
    let mut cluster = TestCluster::start_with_topology(build_mixed_topology()).await;
    cluster.kill_node(FULL_REPLICAS[0]).unwrap();
    let arguments = format!("node remove {}", FULL_REPLICAS[1]);
    cluster.assert_refused_operation(&arguments, "need a full replica, and none remains").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_adds_replicas_and_changes_their_kind() {
    let mut cluster = TestCluster::start_with_topology(build_mixed_topology()).await;
    let calls = cluster.submit_postings(build_transfers(1, "early", 200)).await;
    let status = cluster.run_operation("status").await;
    assert_eq!(status.matches("replica (apply-only)").count(), 4, "{status}");

    let path = cluster.get_directory().get_config_path();
    let load_config = || ClusterConfig::from_toml(&fs::read_to_string(&path).unwrap()).unwrap();
    let mut config = load_config();
    config.revision += 1;
    for node in &mut config.nodes {
        node.apply_only &= node.name != "replica-east-3";
    }
    fs::write(&path, config.to_toml()).unwrap();
    cluster.restart_node("replica-east-3").unwrap();
    let order = cluster.verify_order(&calls).await;
    let expected = Vec::from_iter(order.transactions.into_iter().map(|(posting, _)| posting));
    let reader = open_reader_without_kinds(&cluster, &["replica-east-3"]);
    assert!(read_postings(&reader, expected.len()).await == expected);

    let (_ports, addresses) = PortReservation::allocate(4).unwrap();
    let build_arguments = |index: usize, flags: &str| {
        let address = &addresses[index];
        format!("node add new-{index} --region east --roles replica --address {address}{flags}")
    };
    for (index, flags) in ["", " --statements", " --apply-only false"].into_iter().enumerate() {
        cluster.run_operation(&build_arguments(index, flags)).await;
        assert_eq!(load_config().nodes.last().unwrap().apply_only, index < 2, "flags={flags:?}");
    }
    let arguments = build_arguments(3, " --tail-shard 1/2 --apply-only false");
    cluster.assert_refused_operation(&arguments, "requires apply_only = true").await;
    cluster.run_operation(&build_arguments(3, " --tail-shard 1/2")).await;
    assert_eq!(load_config().nodes.last().unwrap().tail_shard, "1/2".parse().ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn archive_and_trimming_continue_without_full_replicas_and_the_first_writer() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.topology = Some(build_mixed_topology());
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    let mut calls = trim_first_positions(&cluster).await;
    let load = Load::start(&cluster, "load", LoadOptions { rate: 1000, ..LoadOptions::default() });
    cluster.kill_nodes(&FULL_REPLICAS).unwrap();
    load.wait_for_acknowledgements(1000).await;
    cluster.kill_node("replica-east-3").unwrap();
    load.wait_for_acknowledgements(1000).await;
    calls.extend(load.finish_calls().await);
    calls.extend(trim_positions(&cluster, "divided").await);
    assert_all_acknowledged(&calls);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    wait_until_archived(&cluster, end).await;

    for name in FULL_REPLICAS.into_iter().chain(["replica-east-3"]) {
        cluster.restart_node(name).unwrap();
    }
    cluster.verify_order(&calls).await;
    cluster.run_operation("verify").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn lanes_discard_history_without_full_replicas() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.topology = Some(Topology { statements: false, ..build_mixed_topology() });
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    cluster.kill_nodes(&FULL_REPLICAS).unwrap();
    let calls = trim_first_positions(&cluster).await;
    assert_all_acknowledged(&calls);
    // They continue from snapshots of apply-only replicas.
    FULL_REPLICAS.iter().for_each(|name| cluster.restart_node(name).unwrap());
    let reader = cluster.open_reader(OPERATOR);
    cluster.wait_until_replicas_agree(reader.fetch_head_position().await.unwrap()).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    let mut tail = reader.tail(Position(0));
    let error = loop {
        match tail.receive().await {
            Ok(_) => assert_eq!(tail.get_next_position(), Position(0)),
            Err(error) => break error,
        }
    };
    assert!(
        matches!(error, ClientError::HistoryUnavailable { earliest_position, .. } if earliest_position.0 < u64::MAX),
        "{error}"
    );
}
