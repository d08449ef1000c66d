//! Tails and statements from apply-only replicas, each of which receives only a part of the bytes.

mod restores;

use std::sync::Arc;

use lanecast_client::{Reader, Tail};
use lanecast_protocol::{ClusterConfig, CommitTime, HistoryPolicy, Position, ResultCode};
use lanecast_testbed::workload::Topology;
use serde_json::Value;
use tokio::sync::watch;

use crate::archive::{build_retention, trim_first_positions};
use crate::http::api::{Api, parse_integer};
use crate::statements::{check_bank, run_business_day};
use crate::support::*;

const FULL_REPLICA: &str = "replica-east-1";
/// The two replicas of each shard.
const SHARD_REPLICAS: [[&str; 2]; 2] =
    [["replica-east-2", "replica-east-4"], ["replica-east-3", "replica-east-5"]];
const STATEMENT_REPLICAS: [&str; 2] = ["replica-east-6", "replica-east-7"];

type Row = (Position, Posting, ResultCode, Option<CommitTime>);

fn build_sharded_topology() -> Topology {
    Topology {
        regions: vec!["east".to_owned()],
        lane_count: 4,
        replica_count: 7,
        full_replica_count: Some(1),
        tail_shard_count: Some(2),
        ..Topology::build_small()
    }
}

/// Most of its batches are large enough for columns.
fn start_load(cluster: &TestCluster) -> Load {
    Load::start(cluster, "load", LoadOptions { rate: 1000, memo_bytes: 1000, ..Default::default() })
}

/// Reads until the tail has reached the position that `end` holds.
async fn read_rows(mut tail: Tail, end: watch::Receiver<Position>) -> Vec<Row> {
    let mut rows = Vec::new();
    while tail.get_next_position() < *end.borrow() {
        let batch = tail.receive().await.unwrap();
        rows.extend(batch.iter().map(|(position, row, result)| {
            let posting = Posting::from_bytes(row.client_id.0, row.id, row.payload);
            (position, posting, result, batch.find_time(position))
        }));
    }
    rows
}

async fn read_history(reader: &Reader, end: Position) -> Vec<Row> {
    read_rows(reader.tail(Position(0)), watch::channel(end).1).await
}

/// Returns a reader whose cluster file lacks the kinds, as that of an earlier release does.
fn open_reader_without_kinds(cluster: &TestCluster, client: u32) -> Reader {
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.nodes.iter_mut().for_each(|node| (node.apply_only, node.tail_shard) = (false, None));
    Reader::new(Arc::new(config), &cluster.load_credentials(client), build_client_options())
        .unwrap()
}

async fn export_positions(cluster: &TestCluster, flags: &str) -> Vec<u64> {
    let mut command = cluster.build_command(&format!("export --format jsonl {flags}"));
    let (output, message) = run_command(&mut command, 0).await;
    assert_eq!(message.contains("--shard"), flags.contains("--shard"), "{message}");
    let parse_line = |line| serde_json::from_str::<Value>(line).unwrap()["position"].as_u64();
    output.lines().map(|line| parse_line(line).unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merged_tails_equal_those_of_a_full_replica_across_kills() {
    let mut cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.http_node_count) = (Some(build_sharded_topology()), 1);
    })
    .await;
    let status = cluster.run_operation("status").await;
    assert_eq!(status.matches("replica (shard 2/2)").count(), 2, "{status}");
    let (end_sender, end_receiver) = watch::channel(Position(u64::MAX));
    let clients = [OPERATOR, 1, 2, 3, 4];
    let subscriptions = clients.map(|client| {
        tokio::spawn(read_rows(cluster.open_reader(client).tail(Position(0)), end_receiver.clone()))
    });
    let load = start_load(&cluster);
    load.wait_for_acknowledgements(300).await;
    // The full replica serves the first shard, and one replica the second.
    cluster.kill_nodes(&SHARD_REPLICAS[0]).unwrap();
    cluster.pause_node(SHARD_REPLICAS[1][0]).unwrap();
    load.wait_for_acknowledgements(1200).await;
    // Restarted replicas serve both shards.
    cluster.kill_nodes(&[FULL_REPLICA, SHARD_REPLICAS[1][1]]).unwrap();
    cluster.restart_node(SHARD_REPLICAS[0][1]).unwrap();
    cluster.restart_node(SHARD_REPLICAS[1][0]).unwrap();
    load.wait_for_acknowledgements(500).await;
    let calls = load.finish_calls().await;
    assert_all_acknowledged(&calls);
    let end = Position(cluster.verify_order(&calls).await.transactions.len() as u64);
    end_sender.send_replace(end);
    let mut live_rows = Vec::new();
    for (subscription, client) in subscriptions.into_iter().zip(clients) {
        let rows = subscription.await.unwrap();
        assert!(read_history(&cluster.open_reader(client), end).await == rows, "client={client}");
        live_rows.push(rows);
    }

    let list_positions = |rows: &[Row]| Vec::from_iter(rows.iter().map(|row| row.0.0));
    assert_eq!(export_positions(&cluster, "--client bank-1").await, list_positions(&live_rows[1]));
    let mut parts = Vec::new();
    for shard in ["1/2", "2/2"] {
        parts.push(export_positions(&cluster, &format!("--shard {shard}")).await);
    }
    cluster.restart_node(FULL_REPLICA).unwrap();
    // Only the full replica serves the shards of another count.
    for shard in ["1/3", "2/3", "3/3"] {
        parts.push(export_positions(&cluster, &format!("--shard {shard}")).await);
    }
    assert!(parts.iter().all(|positions| !positions.is_empty()));
    for mut positions in [parts[..2].concat(), parts[2..].concat()] {
        positions.sort_unstable();
        assert_eq!(positions, Vec::from_iter(0..end.0));
    }
    for (rows, client) in live_rows.iter().zip(clients) {
        let expected = read_history(&open_reader_without_kinds(&cluster, client), end).await;
        assert!(*rows == expected, "client={client}");
    }
    let lines = Api::open(&cluster, "bank-2").read_stream("from=0&follow=false").await;
    let rows = lines.iter().filter(|line| line["type"] == "transaction");
    let positions = Vec::from_iter(rows.map(|line| parse_integer(&line["position"])));
    assert_eq!(positions, list_positions(&live_rows[2]));
}

/// Compares the IDs in the statement of account 10 with the order.
async fn check_statement_ids(cluster: &TestCluster, order: &[(Posting, ResultCode)]) {
    let mut command = cluster.build_command("statement 10 --format jsonl");
    let (output, _) = run_command(&mut command, 0).await;
    let entries = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let transfers = Vec::from_iter(entries.filter(|entry| entry["kind"] == "transfer"));
    assert!(transfers.iter().any(|entry| entry["transaction_id"].to_string().contains("load")));
    for entry in transfers {
        let (posting, _) = &order[entry["position"].as_u64().unwrap() as usize];
        assert_eq!(
            entry["transaction_id"].as_str().unwrap().as_bytes(),
            posting.as_transaction().id
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn apply_only_replicas_keep_statements_with_ids_across_a_kill_and_an_empty_disk() {
    let mut cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.http_node_count) = (Some(build_sharded_topology()), 1);
    })
    .await;
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.statements && node.apply_only);
    assert_eq!(Vec::from_iter(nodes.map(|node| &node.name)), STATEMENT_REPLICAS);
    let load = start_load(&cluster);
    load.wait_for_acknowledgements(300).await;
    cluster.restart_node(STATEMENT_REPLICAS[0]).unwrap();
    cluster.wipe_node(STATEMENT_REPLICAS[1]).unwrap();
    cluster.restart_node(STATEMENT_REPLICAS[1]).unwrap();
    load.wait_for_acknowledgements(300).await;
    let mut calls = load.finish_calls().await;
    calls.extend(run_business_day(&cluster, 1).await);
    let order = cluster.verify_order(&calls).await;
    for name in STATEMENT_REPLICAS {
        cluster.kill_node(name).unwrap();
        check_bank(&cluster, 1).await;
        check_statement_ids(&cluster, &order.transactions).await;
        cluster.restart_node(name).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn shards_read_trimmed_positions_from_the_archive() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.topology = Some(build_sharded_topology());
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    let calls = trim_first_positions(&cluster).await;
    cluster.kill_nodes(&[FULL_REPLICA, SHARD_REPLICAS[0][0], SHARD_REPLICAS[1][0]]).unwrap();
    cluster.restart_node(SHARD_REPLICAS[0][1]).unwrap();
    cluster.wipe_node(SHARD_REPLICAS[1][1]).unwrap();
    cluster.restart_node(SHARD_REPLICAS[1][1]).unwrap();
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn discarded_history_ends_a_merged_tail_and_stays_in_the_statements() {
    let mut cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.http_node_count) = (Some(build_sharded_topology()), 1);
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    run_business_day(&cluster, 1).await;
    trim_first_positions(&cluster).await;
    cluster.restart_all_processes().await;
    run_business_day(&cluster, 2).await;
    check_bank(&cluster, 1).await;
    let reader = cluster.open_reader(OPERATOR);
    let (end, mut tail) = (reader.fetch_head_position().await.unwrap(), reader.tail(Position(0)));
    let (mut start, mut positions) = (Position(0), Vec::new());
    while tail.get_next_position() < end {
        match tail.receive().await {
            Ok(batch) => positions.extend(batch.iter().map(|(position, ..)| position.0)),
            Err(lanecast_client::ClientError::HistoryUnavailable { earliest_position, .. }) => {
                assert!(earliest_position > start && earliest_position <= end);
                (start, positions) = (earliest_position, Vec::new());
                tail = reader.tail(start);
            }
            Err(error) => panic!("{error}"),
        }
    }
    assert!(start > Position(0) && positions == Vec::from_iter(start.0..end.0), "start={start}");
}
