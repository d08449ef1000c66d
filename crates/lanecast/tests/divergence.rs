//! A real cluster in which one replica's state is altered.

use std::io;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use lanecast_ledger::{AccountId, Ledger, Operation};
use lanecast_protocol::*;
use lanecast_testbed::cluster::{ClusterOptions, LocalCluster};
use lanecast_testbed::workload::Topology;
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_lanecast");
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The replica that clients in the first region try first.
const ALTERED_REPLICA: &str = "replica-east-1";
const BANK: ClientId = ClientId(1);

/// A ledger that posts a transfer that is not in the order, once `is_triggered` is set.
struct AlteredLedger {
    ledger: Ledger,
    is_triggered: Arc<AtomicBool>,
}

impl StateMachine for AlteredLedger {
    fn get_name(&self) -> &str {
        self.ledger.get_name()
    }

    fn get_highest_rule_version(&self) -> RuleVersion {
        self.ledger.get_highest_rule_version()
    }

    fn set_rule_version(&mut self, version: RuleVersion) {
        self.ledger.set_rule_version(version);
    }

    fn apply_batch(&mut self, position: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        self.ledger.apply_batch(position, batch, results);
    }

    fn compute_digest(&self) -> StateDigest {
        self.ledger.compute_digest()
    }

    fn has_incremental_digest(&self) -> bool {
        self.ledger.has_incremental_digest()
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
        if self.is_triggered.swap(false, Ordering::Relaxed) {
            let mut payload = Vec::new();
            let (debit, credit) = (AccountId(1), AccountId(2));
            Operation::Transfer { debit, credit, amount: 7 }.encode(b"", &mut payload);
            let transaction = Transaction { client_id: BANK, id: b"x", payload: &payload };
            self.ledger.apply_batch(Position(0), &Batch::from_iter([transaction]), &mut Vec::new());
        }
        self.ledger.verify_next_part()
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        self.ledger.write_snapshot(output)
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        self.ledger.restore_snapshot(input)
    }

    fn answer_query(&self, client_id: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        self.ledger.answer_query(client_id, request)
    }
}

fn run_command(cluster: &LocalCluster, arguments: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).current_dir(cluster.get_directory().get_path());
    command.env("LANECAST_CLUSTER", "cluster.toml").env_remove("LANECAST_CLIENT");
    command.output().unwrap()
}

/// Returns the first report of `lanecast status` for which `predicate` holds, and its exit code.
fn wait_for_status(cluster: &LocalCluster, predicate: impl Fn(&Value) -> bool) -> (Value, i32) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let output = run_command(cluster, "status --json");
        let report = serde_json::from_slice(&output.stdout).unwrap();
        if predicate(&report) {
            return (report, output.status.code().unwrap());
        }
        assert!(Instant::now() < deadline, "{report}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn list_halted_nodes(report: &Value) -> Vec<&str> {
    (report["nodes"].as_array().unwrap().iter())
        .filter(|node| node["roles"]["replica"]["halt_reason"].is_string())
        .map(|node| node["name"].as_str().unwrap())
        .collect()
}

/// Starts a cluster with two accounts in `directory`, and alters one of its replicas.
fn start_altered_cluster(directory: &tempfile::TempDir, replica_count: usize) -> LocalCluster {
    let (cluster, is_triggered) = start_cluster(directory, replica_count);
    is_triggered.store(true, Ordering::Relaxed);
    cluster
}

/// Starts a cluster with two accounts in `directory`. The flag alters one replica, which then resets it.
fn start_cluster(
    directory: &tempfile::TempDir,
    replica_count: usize,
) -> (LocalCluster, Arc<AtomicBool>) {
    let topology =
        Topology { lane_count: 3, lane_node_count: 3, replica_count, ..Topology::default() };
    let options = ClusterOptions::new(BINARY, directory.path());
    let mut cluster =
        LocalCluster::start(&ClusterOptions { topology: Some(topology), ..options }).unwrap();
    cluster.kill_node(ALTERED_REPLICA).unwrap();
    let is_triggered = Arc::new(AtomicBool::new(false));
    let ledger = AlteredLedger { ledger: Ledger::default(), is_triggered: is_triggered.clone() };
    let path = directory.path().to_owned();
    std::thread::spawn(move || {
        lanecast_replica::run_state_machine(path, ALTERED_REPLICA, ledger).unwrap();
    });

    let opening = r#"{"transaction_id":"open","operation":"open_accounts","first":1,"count":2,"owner":1,"overdraft_limit":100}"#;
    std::fs::write(directory.path().join("opening.jsonl"), opening).unwrap();
    let output = run_command(&cluster, "submit opening.jsonl");
    assert!(output.status.success(), "{output:?}");
    wait_for_status(&cluster, |report| {
        let mut replicas = report["nodes"].as_array().unwrap()[3..].iter();
        report["is_healthy"] == true
            && replicas.all(|replica| replica["roles"]["replica"]["position"] == 1)
    });
    (cluster, is_triggered)
}

#[test]
fn altered_replica_without_peers_gives_no_balance_or_result() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, is_triggered) = start_cluster(&directory, 3);
    let peers = ["replica-central-1", "replica-west-1"];
    peers.iter().for_each(|peer| cluster.kill_node(peer).unwrap());
    is_triggered.store(true, Ordering::Relaxed);
    wait_for_status(&cluster, |_| !is_triggered.load(Ordering::Relaxed));
    let output = run_command(&cluster, "balance 1 --client bank-1 --timeout 3");
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");

    // Only the altered balance is too low for this transfer.
    let transfer =
        r#"{"transaction_id":"pay","operation":"transfer","debit":1,"credit":2,"amount":100}"#;
    std::fs::write(directory.path().join("transfer.jsonl"), transfer).unwrap();
    for command in ["submit transfer.jsonl", "lookup pay", "tail --from 1 --no-follow"] {
        let output = run_command(&cluster, &format!("{command} --client bank-1 --timeout 3"));
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        println!("{text}");
        assert!(!text.contains("overdraft_limit_exceeded") && !text.contains("Usage"), "{text}");
    }
    let (report, exit_code) = wait_for_status(&cluster, |report| {
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        let replica =
            &nodes.find(|node| node["name"] == ALTERED_REPLICA).unwrap()["roles"]["replica"];
        replica["not_ready_reason"]
            .as_str()
            .is_some_and(|reason| reason.contains("withholds results"))
    });
    assert_eq!((report["has_serving_replica"].as_bool(), exit_code), (Some(false), 1));
    peers.iter().for_each(|peer| cluster.restart_node(peer).unwrap());
    let output = run_command(&cluster, "submit transfer.jsonl --client bank-1");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("duplicate") && text.contains("posted"), "{text}");
}

#[test]
fn two_replicas_that_differ_answer_no_query() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = start_altered_cluster(&directory, 2);
    wait_for_status(&cluster, |report| {
        let mut replicas = report["nodes"].as_array().unwrap()[3..].iter();
        replicas.all(|replica| replica["roles"]["replica"]["differing_peers"][0].is_string())
    });
    let output = run_command(&cluster, "balance 1 --client bank-1 --timeout 2");
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
}

#[test]
fn altered_replica_is_named_and_clients_read_from_the_others() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = start_altered_cluster(&directory, 3);
    let (report, exit_code) =
        wait_for_status(&cluster, |report| !list_halted_nodes(report).is_empty());
    assert_eq!((list_halted_nodes(&report), exit_code), (vec![ALTERED_REPLICA], 1));
    let text = String::from_utf8(run_command(&cluster, "status").stdout).unwrap();
    assert!(text.contains("HALTED at position=1: its hashes at position=1 differ"), "{text}");
    let output = run_command(&cluster, "balance 1 --client bank-1 --format jsonl");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["balance"], 0);
    let data_path = cluster.get_directory().get_node_data_path(ALTERED_REPLICA);
    assert!(data_path.join("replica/frontiers").is_file());
}
