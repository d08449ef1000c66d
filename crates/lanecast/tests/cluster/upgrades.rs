//! Control records, and `lanecast upgrade` with two releases of the `key_value` example.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::{env, io};

use lanecast_archive::{Archive, VerifyOptions, verify_archive};
use lanecast_client::{ClientError, exchange_control_state};
use lanecast_protocol::{
    Batch, ClientId, ControlChange, ControlRecord, ControlState, Endpoint, HistoryPolicy, Position,
    QueryError, Refusal, ResultCode, Role, RuleVersion, StateDigest, StateMachine, SubmitStatus,
};
use lanecast_replica::run_state_machine;
use lanecast_testbed::cluster::bind_to_parent_process;
use lanecast_transport::Connector;
use tokio::process::{Child, Command};

use crate::archive::{REPLICA_NAMES, build_retention};
use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::membership::{lose_majority, recover_lanes};
use crate::monitoring::fetch_page;
use crate::state_machine::key_value::KeyValueStore;
use crate::statements::{check_bank, run_business_day};
use crate::support::*;

const TEST_NAME: &str = "upgrades::key_value_example_changes_its_rules_at_one_position";
const ARGUMENT_VARIABLES: [&str; 3] = ["UPGRADE_DIRECTORY", "UPGRADE_REPLICA", "UPGRADE_RELEASE"];
const LANE_NAMES: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];

/// The example as it was before rule version 2: it has the trait's defaults.
#[derive(Default)]
struct FirstRelease(KeyValueStore);

impl StateMachine for FirstRelease {
    fn get_name(&self) -> &str {
        self.0.get_name()
    }

    fn apply_batch(&mut self, position: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        self.0.apply_batch(position, batch, results);
    }

    fn compute_digest(&self) -> StateDigest {
        self.0.compute_digest()
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        self.0.write_snapshot(output)
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        self.0.restore_snapshot(input)
    }

    fn answer_query(&self, client_id: ClientId, key: &[u8]) -> Result<Vec<u8>, QueryError> {
        self.0.answer_query(client_id, key)
    }
}

/// Each replica is this test's own executable, running this test with `ARGUMENT_VARIABLES` set.
#[test]
fn key_value_example_changes_its_rules_at_one_position() {
    let [Ok(directory), Ok(name), Ok(release)] = ARGUMENT_VARIABLES.map(env::var) else {
        return upgrade_key_value_cluster();
    };
    bind_to_parent_process();
    match &release[..] {
        "1" => run_state_machine(directory, &name, FirstRelease::default()).unwrap(),
        _ => run_state_machine(directory, &name, KeyValueStore::default()).unwrap(),
    }
}

#[derive(Default)]
struct Replicas(BTreeMap<&'static str, Child>);

impl Replicas {
    async fn kill_replica(&mut self, name: &str) {
        if let Some(mut child) = self.0.remove(name) {
            child.kill().await.unwrap();
        }
    }

    /// Replaces the process of the replica `name`, and waits until it answers.
    async fn start_release(&mut self, cluster: &TestCluster, name: &'static str, release: u32) {
        self.kill_replica(name).await;
        let directory = cluster.get_directory().get_path().to_str().unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", TEST_NAME]).stdout(Stdio::null()).kill_on_drop(true);
        command.envs(ARGUMENT_VARIABLES.into_iter().zip([directory, name, &release.to_string()]));
        command.env("LANECAST_PARENT_PID", std::process::id().to_string());
        self.0.insert(name, command.spawn().unwrap());
        wait_for_output(cluster, "upgrade status", &format!("{name} applies")).await;
    }
}

async fn wait_for_output(cluster: &TestCluster, arguments: &str, expected: &str) -> String {
    let mut text = String::new();
    wait_until(&format!("`{arguments}` prints {expected:?}"), async || {
        let output = cluster.build_command(arguments).output().await.unwrap();
        text = String::from_utf8(output.stdout).unwrap();
        text.contains(expected)
    })
    .await;
    text
}

/// Submits `payload` as bank 1, and returns the position and the result.
async fn submit_payload(cluster: &TestCluster, id: &str, payload: &str) -> (Position, u16) {
    let posting = Posting::from_bytes(1, id.as_bytes(), payload.as_bytes());
    let call = cluster.submit_postings([posting]).await.remove(0);
    (call.status.get_position().unwrap(), call.result.unwrap().0)
}

/// Appends `suffix` to the key `a` under version 2, and returns its value.
async fn append_suffix(cluster: &TestCluster, suffix: &str) -> String {
    let (position, _) = submit_payload(cluster, suffix, &format!("a+={suffix}")).await;
    let answer = cluster.open_reader(1).query(Position(position.0 + 1), b"a").await.unwrap();
    String::from_utf8(answer.response).unwrap()
}

#[tokio::main(worker_threads = 2)]
async fn upgrade_key_value_cluster() {
    let mut cluster = TestCluster::start_without_accounts(|options| {
        options.state_machine = Some("key-value".into());
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    let (mut replicas, [east, central, west]) = (Replicas::default(), REPLICA_NAMES);
    for (name, release) in [(east, 2), (central, 2), (west, 1)] {
        replicas.start_release(&cluster, name, release).await;
    }
    submit_payload(&cluster, "set", "a=0").await;
    let output = cluster.run_operation("upgrade finalize").await;
    assert!(output.starts_with("key-value: rule version 1 is active\n"), "{output}");
    replicas.kill_replica(west).await;
    let (_, error) =
        run_command(&mut cluster.build_command("upgrade finalize --timeout 1"), 1).await;
    assert!(error.contains("replica-west-1 does not answer"), "{error}");

    // Until the activation, both releases apply version 1, and a replica may be rolled back.
    for (name, release) in [(west, 2), (east, 1), (east, 2)] {
        replicas.start_release(&cluster, name, release).await;
        assert_eq!(append_suffix(&cluster, &format!("{name}-{release}")).await, "0");
    }
    let old_answer = submit_payload(&cluster, "old", "b+=1").await;
    assert_eq!(old_answer.1, 0);
    assert!(cluster.run_operation("upgrade status").await.contains("finalize` activates 2"));

    // The leader of lane 0.
    cluster.kill_node(LANE_NAMES[0]).unwrap();
    for _ in 0..2 {
        let output = cluster.run_operation("upgrade finalize").await;
        assert_eq!(output.matches("applies 2, supports up to 2\n").count(), 3, "{output}");
    }
    cluster.restart_node(LANE_NAMES[0]).unwrap();
    assert_eq!(append_suffix(&cluster, "1").await, "01");
    assert_eq!(submit_payload(&cluster, "new", "b+=1").await.1, 2);
    assert_eq!(submit_payload(&cluster, "old", "b+=1").await, old_answer);

    replicas.kill_replica(west).await;
    cluster.wipe_node(west).unwrap();
    replicas.start_release(&cluster, west, 1).await;
    let status = wait_for_output(&cluster, "status", "does not support rule_version=2").await;
    assert!(status.contains("HALTED") && !status.to_lowercase().contains("diverged"), "{status}");
    let (_, metrics) = fetch_page(&cluster, west, "/metrics").await.unwrap();
    let mut gauges = metrics.lines().filter(|line| line.starts_with("lanecast_replica_outdated"));
    assert!(gauges.any(|line| line.ends_with(" 1.0")), "{metrics}");
    let (_, error) = run_command(&mut cluster.build_command("upgrade status"), 1).await;
    assert!(error.contains("replica-west-1 lacks rule version 2"), "{error}");
    assert_eq!(append_suffix(&cluster, "2").await, "012");
    replicas.start_release(&cluster, west, 2).await;
    cluster.run_operation("upgrade finalize").await;

    // Each replica restarts from a snapshot after the record.
    cluster.run_operation("snapshot").await;
    for name in REPLICA_NAMES {
        replicas.start_release(&cluster, name, 2).await;
    }
    assert_eq!(append_suffix(&cluster, "3").await, "0123");
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    // The shared waits skip these replicas, which the cluster has not started itself.
    wait_until("all replicas agree at the end, and the archive reaches it", async || {
        let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Replica], &[]).await;
        let states = Vec::from_iter(status.iter_replicas().map(|(_, replica)| {
            let archived = replica.archive.as_ref().and_then(|archive| archive.end);
            (archived.map(|end| end.position), replica.chain_hash, replica.state_digest)
        }));
        states.len() == 3 && states.iter().all(|&state| state == states[0] && state.0 == Some(end))
    })
    .await;
    let transactions = cluster.read_transactions(end).await;
    let records = transactions.iter().filter(|(_, result)| *result == ResultCode::CONTROL_RECORD);
    assert_eq!(records.count(), 1);

    let path = cluster.get_directory().get_path().join("archive");
    let (archive, options) =
        (Archive::open(path.to_str().unwrap(), []).unwrap(), VerifyOptions::default());
    let verification =
        verify_archive(&archive, options, &mut KeyValueStore::default(), |_, _| {}).await;
    assert_eq!(verification.unwrap().position, end);
    let error = verify_archive(&archive, options, &mut FirstRelease::default(), |_, _| {}).await;
    assert!(error.unwrap_err().to_string().contains("does not support rule_version=2"));
}

fn build_record(revision: u64, version: u32) -> ControlRecord {
    let (state_machine, version) = ("other".to_owned(), RuleVersion(version));
    ControlRecord { revision, change: ControlChange::RaiseRuleVersion { state_machine, version } }
}

async fn exchange_state(
    cluster: &TestCluster,
    (client, node_name): (u32, &str),
    proposal: Option<ControlRecord>,
) -> Result<ControlState, ClientError> {
    let connector = Connector::new(cluster.get_config().clone(), &cluster.load_credentials(client));
    let endpoint = Endpoint { node: cluster.get_node_id(node_name), role: Role::Lane };
    exchange_control_state(&connector.unwrap(), endpoint, proposal).await
}

/// Requires that every member has the record before `revision`, and then commits that one.
async fn commit_revision(cluster: &TestCluster, revision: u64) {
    let record = build_record(revision, revision as u32 + 1);
    for (proposal, expected) in [(None, revision - 1), (Some(record), revision)] {
        wait_until(&format!("every member has revision={expected}"), async || {
            let mut revisions = Vec::new();
            for name in LANE_NAMES {
                let state = exchange_state(cluster, (OPERATOR, name), proposal.clone()).await;
                revisions.push(state.map(|state| state.get_revision()));
            }
            revisions.iter().all(|revision| *revision == Ok(expected))
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_operator_commits_records_and_they_change_no_statement() {
    let mut cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    let load = Load::start(&cluster, "load", LoadOptions::default());
    for revision in 1..=5 {
        load.wait_for_acknowledgements(100).await;
        commit_revision(&cluster, revision).await;
    }
    let error = exchange_state(&cluster, (1, LANE_NAMES[0]), Some(build_record(6, 9))).await;
    assert!(error.unwrap_err().to_string().contains("only from the operator"));
    let error = exchange_state(&cluster, (OPERATOR, LANE_NAMES[0]), Some(build_record(6, 6))).await;
    assert!(error.unwrap_err().to_string().contains("does not exceed 6"));
    let batch = build_record(6, 9).to_batch();
    let forged = batch.get_transaction_at(0);
    for client in [1, OPERATOR] {
        let mut session = GatewaySession::open(&cluster, client, LANE_NAMES[0]).await;
        let call = session.submit_attempt(Posting::from_bytes(client, forged.id, forged.payload));
        assert_eq!(call.await.status, SubmitStatus::Refused(Refusal::InvalidId));
    }
    let mut calls = load.finish_calls().await;
    calls.extend(run_business_day(&cluster, 1).await);
    cluster.verify_order(&calls).await;
    check_bank(&cluster, 1).await;
    for (client, expected_count) in [("operator", 5), ("bank-1", 0)] {
        let rows = cluster.run_operation(&format!("export --client {client} --format jsonl")).await;
        assert_eq!(rows.matches(r#""result":"control_record""#).count(), expected_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn control_state_outlasts_a_restore_from_the_archive_and_a_lost_majority() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    commit_revision(&cluster, 1).await;
    let mut calls = cluster.submit_postings(build_transfers(1, "archived", 10)).await;
    archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    commit_revision(&cluster, 2).await;

    calls.extend(lose_majority(&mut cluster, "lost").await);
    cluster.kill_node(LANE_NAMES[0]).unwrap();
    recover_lanes(&mut cluster).await;
    commit_revision(&cluster, 3).await;
    cluster.verify_order(&calls).await;
    archive_whole_order(&cluster).await;
    cluster.run_operation("verify").await;
}
