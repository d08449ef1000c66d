//! A node that is given the wrong directory or cluster file refuses to run, and names the cause.

use std::cell::OnceCell;
use std::fs;
use std::path::Path;

use lanecast_protocol::ClusterConfig;
use lanecast_transport::ClusterDirectory;
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::unix::pipe;
use tokio::process::Command;

use crate::support::*;

/// Returns the command of the node `name` on `data_directory`, with a port of its own.
fn build_node_command(cluster: &TestCluster, name: &str, data_directory: &Path) -> Command {
    let mut command = cluster.build_command(&format!("node --name {name} --listen 127.0.0.1:0"));
    command.arg("--data-directory").arg(data_directory);
    command
}

async fn assert_refusal(command: &mut Command, cause: &str) {
    let (_, message) = run_command(command, 2).await;
    assert!(message.contains(cause), "expected {cause:?} in {message:?}");
}

/// Data directories are swapped between nodes and between clusters, two processes share one, and a
/// node has another lane count. Each is refused with its cause, and changes no data.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_data_directory_or_lane_count_is_refused_with_the_cause() {
    let mut cluster = TestCluster::start().await;
    let calls =
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "old", 100))).await;
    let directory = ClusterDirectory::new(cluster.get_directory().get_path());
    let other_files = initialize_other_cluster().await;
    let other_directory = ClusterDirectory::new(other_files.path());
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.lanes.pop();
    let other_config_path = directory.get_path().join("fewer-lanes.toml");
    fs::write(&other_config_path, config.to_toml()).unwrap();

    for (name, peer) in [("lane-east-1", "lane-west-1"), ("replica-east-1", "replica-west-1")] {
        let own_data = directory.get_node_data_path(name);
        assert_refusal(&mut build_node_command(&cluster, name, &own_data), "another process").await;

        cluster.kill_nodes(&[name, peer]).unwrap();
        let mut command = build_node_command(&cluster, name, &directory.get_node_data_path(peer));
        let cause = format!("belongs to node_id={}", cluster.get_node_id(peer));
        assert_refusal(&mut command, &cause).await;
        let mut command =
            build_node_command(&cluster, name, &other_directory.get_node_data_path(name));
        assert_refusal(&mut command, "belongs to cluster_id=").await;
        let mut command = build_node_command(&cluster, name, &own_data);
        assert_refusal(command.arg("--cluster").arg(&other_config_path), "the lane count").await;
        [name, peer].iter().for_each(|name| cluster.restart_node(name).unwrap());
    }
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}

/// The exit code 0 keeps systemd from starting the node again once its cluster file has arrived.
#[tokio::test]
async fn unlisted_node_exits_as_removed_only_if_it_has_run() {
    let files = initialize_other_cluster().await;
    let directory = ClusterDirectory::new(files.path());
    let build_command = |arguments: &str, cluster_path: &Path| {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).arg("--cluster").arg(cluster_path);
        command
    };
    let previous_path = files.path().join("previous.toml");
    fs::copy(directory.get_config_path(), &previous_path).unwrap();
    // Without the operator's credentials, the command asks no node.
    fs::remove_dir_all(directory.get_client_path("operator")).unwrap();
    let arguments = "node add new --region west --roles replica --address localhost:1";
    run_command(&mut build_command(arguments, &directory.get_config_path()), 0).await;

    let data_path = directory.get_node_data_path("new");
    fs::create_dir_all(data_path.join("lost+found")).unwrap();
    assert_refusal(&mut build_command("node --name new", &previous_path), "\"new\"").await;
    let identity_path = directory.get_node_data_path("replica-west-1").join("identity.toml");
    fs::copy(identity_path, data_path.join("identity.toml")).unwrap();
    run_command(&mut build_command("node --name new", &previous_path), 0).await;
}

#[tokio::test]
async fn node_exits_with_0_after_sigterm_during_its_start() {
    let files = initialize_other_cluster().await;
    let directory = ClusterDirectory::new(files.path());
    // The node blocks while it reads this pipe.
    let path = directory.get_node_credentials_path("lane-east-1").join("certificate.pem");
    fs::remove_file(&path).unwrap();
    run_command(Command::new("mkfifo").arg(&path), 0).await;
    let mut command = Command::new(BINARY);
    command.args(["node", "--name", "lane-east-1", "--cluster"]).arg(directory.get_config_path());
    let mut child = command.kill_on_drop(true).spawn().unwrap();
    let writer = OnceCell::new();
    wait_until("the node opens the pipe", async || {
        let sender = pipe::OpenOptions::new().open_sender(&path);
        sender.is_ok_and(|sender| writer.set(sender).is_ok())
    })
    .await;
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let status = tokio::time::timeout(WAIT_TIMEOUT, child.wait()).await.unwrap().unwrap();
    assert_eq!(status.code(), Some(0));
}
