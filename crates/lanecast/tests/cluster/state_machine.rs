//! A user's own state machine as the replicas of a real cluster.

#[path = "../../../replica/examples/key_value.rs"]
#[allow(dead_code)]
pub mod key_value;

use std::collections::HashSet;
use std::process::Stdio;
use std::{env, fs};

use lanecast_protocol::{
    Batch, BatchFormat, ClusterConfig, Endpoint, HistoryPolicy, Position, ResultCode, Role,
    StateMachine, WalRecord,
};
use lanecast_replica::run_state_machine;
use lanecast_storage::{DataDirectory, NodeIdentity, Wal};
use lanecast_testbed::cluster::bind_to_parent_process;
use lanecast_transport::Connector;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::archive::{build_retention, trim_first_positions};
use crate::support::*;

const TEST_NAME: &str = "state_machine::key_value_example_runs_as_the_replicas";
const DIRECTORY_VARIABLE: &str = "KEY_VALUE_CLUSTER_DIRECTORY";
const NAME_VARIABLE: &str = "KEY_VALUE_REPLICA_NAME";

/// Cargo does not build another package's example for a test, so each replica is this test's own
/// executable, running this test with `DIRECTORY_VARIABLE` and `NAME_VARIABLE` set.
#[test]
fn key_value_example_runs_as_the_replicas() {
    if let (Ok(directory), Ok(name)) = (env::var(DIRECTORY_VARIABLE), env::var(NAME_VARIABLE)) {
        bind_to_parent_process();
        run_state_machine(directory, &name, key_value::KeyValueStore::default()).unwrap();
    } else {
        use_key_value_cluster();
    }
}

fn spawn_key_value_replica(cluster: &TestCluster, name: &str) -> Child {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", TEST_NAME]).stdout(Stdio::null()).kill_on_drop(true);
    command.env(DIRECTORY_VARIABLE, cluster.get_directory().get_path()).env(NAME_VARIABLE, name);
    command.env("LANECAST_PARENT_PID", std::process::id().to_string()).spawn().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn new_state_machine_starts_from_the_archive_and_joins_the_live_order() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    trim_first_positions(&cluster).await;
    cluster.wipe_node("replica-west-1").unwrap();
    let _replica = spawn_key_value_replica(&cluster, "replica-west-1");
    cluster.submit_postings([Posting::from_bytes(1, b"live", b"color=red")]).await;

    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let transactions = cluster.read_transactions(end).await;
    let batch = Batch::from_iter(transactions.iter().map(|(posting, _)| posting.as_transaction()));
    let mut expected = key_value::KeyValueStore::default();
    expected.apply_batch(Position(0), &batch, &mut Vec::new());
    wait_until("the new state machine has applied the whole order", async || {
        let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Replica], &[]).await;
        status.iter_replicas().any(|(_, replica)| replica.state_digest == expected.compute_digest())
    })
    .await;
}

/// Each payload is large enough to be stored as columns by itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn columns_give_the_ledger_its_results_and_a_second_state_machine_all_bytes() {
    let mut cluster = TestCluster::start().await;
    cluster.wipe_node("replica-west-1").unwrap();
    let _replica = spawn_key_value_replica(&cluster, "replica-west-1");
    let malformed = ResultCode::from(lanecast_ledger::Rejection::MalformedOperation);
    // The last two have more legs than bytes, and an unknown tag.
    let cases = [
        (Posting::build_transfer(1, "text").append_memo(&b"a=b ".repeat(500)), ResultCode::SUCCESS),
        (Posting::build_transfer(1, "random").append_random_memo(2000), ResultCode::SUCCESS),
        (Posting::from_bytes(1, b"truncated", &[3; 2000]), malformed),
        (Posting::from_bytes(1, b"unknown", &[99; 2000]), malformed),
    ];
    let mut calls = Vec::new();
    for (posting, expected) in &cases {
        calls.extend(cluster.submit_postings([posting.clone()]).await);
        assert_eq!(calls.last().unwrap().result, Some(*expected));
    }
    cluster.assert_deduplication(&calls, &build_client_options()).await;

    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let transactions = cluster.read_transactions(end).await;
    assert_eq!(transactions[transactions.len() - cases.len()..], cases);
    let batch = Batch::from_iter(transactions.iter().map(|(posting, _)| posting.as_transaction()));
    let mut expected = key_value::KeyValueStore::default();
    expected.apply_batch(Position(0), &batch, &mut Vec::new());
    wait_until("the second state machine has applied every byte", async || {
        let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Replica], &[]).await;
        status.iter_replicas().any(|(_, replica)| replica.state_digest == expected.compute_digest())
    })
    .await;

    let (config, mut column_batches) = (cluster.get_config().clone(), HashSet::new());
    for node in config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane)) {
        cluster.kill_node(&node.name).unwrap();
        let path = cluster.get_directory().get_node_data_path(&node.name);
        let directory = DataDirectory::open(path, NodeIdentity::new(&config, node.id)).unwrap();
        let mut visit_record = |record| {
            if let WalRecord::Entry(entry) = record
                && entry.batch.get_format() == BatchFormat::Columns
            {
                column_batches.insert(entry.batch);
            }
        };
        Wal::open(&directory, &mut visit_record).unwrap();
    }
    assert_eq!(column_batches.len(), cases.len(), "{column_batches:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_of_the_primary_state_machine_is_refused_and_changes_no_result() {
    let mut cluster = TestCluster::start().await;
    let posting = Posting::from_bytes(1, b"rejected", b"color=red");
    let expected = cluster.submit_postings([posting.clone()]).await[0].result.unwrap();
    assert_ne!(expected, ResultCode::SUCCESS);
    let path = cluster.get_directory().get_config_path();
    let mut config = ClusterConfig { revision: 1, ..ClusterConfig::clone(cluster.get_config()) };
    let original_text = config.to_toml();
    fs::write(&path, &original_text).unwrap();
    cluster.run_operation("node wait").await;

    (config.revision, config.settings.state_machine) = (2, "key-value".into());
    fs::write(&path, config.to_toml()).unwrap();
    wait_until("a running node ignores the file", async || {
        cluster.read_log("lane-east-1").contains("settings.state_machine cannot change")
    })
    .await;

    // Data without the file `state-machine` is that of an earlier release.
    for (name, removed_file) in [
        ("lane-west-1", "adopted-cluster.toml"),
        ("lane-central-1", "state-machine"),
        ("replica-west-1", "state-machine"),
    ] {
        fs::write(&path, config.to_toml()).unwrap();
        cluster.kill_node(name).unwrap();
        fs::remove_file(cluster.get_directory().get_node_data_path(name).join(removed_file))
            .unwrap();
        let (_, error) =
            run_command(&mut cluster.build_command(&format!("node --name {name}")), 2).await;
        assert!(error.contains(r#"this node's data belongs to "ledger""#), "{error}");
        fs::write(&path, &original_text).unwrap();
        cluster.set_node_variable(name, "LANECAST_PREVIOUS_STATE_MACHINE", "ledger").unwrap();
        cluster.restart_node(name).unwrap();
        cluster.wait_until_ready().await.unwrap();
    }

    // The gateways of the bank's region prefer this replica.
    fs::write(&path, config.to_toml()).unwrap();
    cluster.wipe_node("replica-east-1").unwrap();
    let _replica = spawn_key_value_replica(&cluster, "replica-east-1");
    wait_until("the emptied replica is refused", async || {
        let mut names = cluster.get_config().nodes.iter().map(|node| &node.name);
        names.any(|name| cluster.read_log(name).contains("round_ms or settings.state_machine"))
    })
    .await;
    assert_eq!(cluster.submit_postings([posting]).await[0].result, Some(expected));
}

#[tokio::main(worker_threads = 2)]
async fn use_key_value_cluster() {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        (options.http_node_count, options.state_machine) = (1, Some("key-value".into()));
    })
    .await;
    let names = ["replica-east-1", "replica-central-1", "replica-west-1"];
    cluster.kill_nodes(&names).unwrap();
    let replicas = names.map(|name| spawn_key_value_replica(&cluster, name));

    let steps = [(1, "color=red", 0), (2, "color=blue", 0), (3, "color", 2), (3, "=1", 1)];
    for (index, (bank, payload, expected)) in steps.into_iter().enumerate() {
        let posting = Posting::from_bytes(bank, index.to_string().as_bytes(), payload.as_bytes());
        assert_eq!(cluster.submit_postings([posting]).await[0].result, Some(ResultCode(expected)));
    }
    // Each bank reads from the replica of its own region.
    let end = Position(steps.len() as u64);
    assert_eq!(cluster.open_reader(1).query(end, b"color").await.unwrap().response, b"red");
    assert_eq!(cluster.open_reader(2).query(end, b"color").await.unwrap().response, b"blue");
    let error = cluster.open_reader(3).query(end, b"color").await.unwrap_err();
    assert_eq!(error.to_string(), "key \"color\" is not set");
    check_node_services(&cluster, names[0]).await;
    for mut replica in replicas {
        assert_eq!(replica.try_wait().unwrap(), None);
        replica.kill().await.unwrap();
    }
}

/// Requires that the replica `name` runs its role `http`, and adopts the revocation of a bank.
async fn check_node_services(cluster: &TestCluster, name: &str) {
    let config = cluster.get_config().clone();
    let node = config.find_node_by_name(name).unwrap();
    let endpoint = Endpoint { node: node.id, role: Role::Replica };
    let connector = Connector::new(config.clone(), &cluster.load_credentials(1)).unwrap();
    let (mut reader, _writer) = connector.connect(endpoint).await.unwrap();
    cluster.run_operation("certificate revoke --client bank-1").await;
    let read_until_closed = async { while let Ok(Some(_)) = reader.read_message().await {} };
    let is_revoked = timeout(WAIT_TIMEOUT, read_until_closed).await.is_ok();
    let has_http = TcpStream::connect(node.http_address.as_ref().unwrap()).await.is_ok();
    assert!(is_revoked && has_http, "is_revoked={is_revoked}, has_http={has_http}");
}
