//! A user's own state machine as the replicas of a real cluster.

#[path = "../../../replica/examples/key_value.rs"]
#[allow(dead_code)]
mod key_value;

use std::env;
use std::process::Stdio;

use lanecast_protocol::{Position, ResultCode};
use lanecast_replica::run_state_machine;
use lanecast_testbed::cluster::bind_to_parent_process;
use tokio::process::Command;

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

#[tokio::main(worker_threads = 2)]
async fn use_key_value_cluster() {
    let mut cluster = TestCluster::start_without_accounts(|_| {}).await;
    cluster.change_settings(|settings| settings.state_machine = "key-value".into()).await;
    let names = ["replica-east-1", "replica-central-1", "replica-west-1"];
    cluster.kill_nodes(&names).unwrap();
    let replicas = names.map(|name| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", TEST_NAME]).stdout(Stdio::null()).kill_on_drop(true);
        command
            .env(DIRECTORY_VARIABLE, cluster.get_directory().get_path())
            .env(NAME_VARIABLE, name);
        command.env("LANECAST_PARENT_PID", std::process::id().to_string()).spawn().unwrap()
    });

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
    for mut replica in replicas {
        assert_eq!(replica.try_wait().unwrap(), None);
        replica.kill().await.unwrap();
    }
}
