//! Processes and directories of different generations of one cluster, and copies of directories.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use lanecast_protocol::Role;
use lanecast_storage::{DataDirectory, NodeIdentity};
use lanecast_testbed::workload::Topology;
use walkdir::WalkDir;

use crate::support::*;

const OLD_REPLICA: &str = "replica-west-1";

/// Stops `name`, and gives it the data directory that `init` writes.
fn initialize_node(cluster: &mut TestCluster, name: &str) {
    cluster.wipe_node(name).unwrap();
    let identity = NodeIdentity::new(cluster.get_config(), cluster.get_node_id(name));
    DataDirectory::initialize(cluster.get_directory().get_node_data_path(name), identity).unwrap();
}

/// Returns the names of all nodes but `excluded_name`.
fn list_other_nodes(cluster: &TestCluster, excluded_name: &str) -> Vec<String> {
    let names = cluster.get_config().nodes.iter().map(|node| node.name.clone());
    names.filter(|name| name != excluded_name).collect()
}

/// The pause hides the old process while the new lanes start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn process_of_an_earlier_run_from_the_initial_directories_is_refused() {
    let mut cluster = TestCluster::start().await;
    cluster.pause_node(OLD_REPLICA).unwrap();
    let names = list_other_nodes(&cluster, OLD_REPLICA);
    names.iter().for_each(|name| initialize_node(&mut cluster, name));
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    let mut calls = cluster.open_accounts().await;

    cluster.resume_node(OLD_REPLICA).unwrap();
    wait_until("the old replica is refused", async || {
        cluster.assert_no_unexpected_exit();
        cluster.read_log(OLD_REPLICA).contains("belongs to another generation")
    })
    .await;
    calls.extend(
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "new", 50))).await,
    );
    assert_all_acknowledged(&calls);
    cluster.assert_no_unexpected_exit();
    cluster.wipe_node(OLD_REPLICA).unwrap();
    cluster.restart_node(OLD_REPLICA).unwrap();
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn initial_directories_start_no_lane_while_a_process_of_an_earlier_run_answers() {
    assert_no_lane_starts_beside(TestCluster::start().await, OLD_REPLICA).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn initial_directories_start_no_lane_while_any_gateway_of_an_earlier_run_answers() {
    let topology = Topology { gateway_count: 4, ..Topology::build_small() };
    let cluster = TestCluster::start_with_topology(topology).await;
    assert_no_lane_starts_beside(cluster, "gateway-east-2").await;
}

async fn assert_no_lane_starts_beside(mut cluster: TestCluster, old_name: &str) {
    let names = list_other_nodes(&cluster, old_name);
    names.iter().for_each(|name| initialize_node(&mut cluster, name));
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    wait_until("a lane node refuses to vote", async || {
        cluster.assert_no_unexpected_exit();
        cluster.read_log("lane-east-1").contains("lanecast restore")
    })
    .await;
    let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Lane], &[]).await;
    assert!(status.errors.is_empty() && status.iter_members().all(|(_, member)| !member.is_voter));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_votes_after_chown_chmod_and_a_hard_link_backup() {
    let mut cluster = TestCluster::start().await;
    cluster.wipe_node("lane-west-1").unwrap();
    cluster.kill_node("lane-central-1").unwrap();
    let data_directory = cluster.get_directory().get_node_data_path("lane-central-1");
    let backup_directory = data_directory.with_extension("links");
    for entry in WalkDir::new(&data_directory).into_iter().map(Result::unwrap) {
        let (path, metadata) = (entry.path(), entry.metadata().unwrap());
        chown(path, Some(metadata.uid()), Some(metadata.gid())).unwrap();
        fs::set_permissions(path, metadata.permissions()).unwrap();
        let backup_path = backup_directory.join(path.strip_prefix(&data_directory).unwrap());
        match metadata.is_dir() {
            true => fs::create_dir(backup_path).unwrap(),
            false => fs::hard_link(path, backup_path).unwrap(),
        }
    }
    cluster.restart_node("lane-central-1").unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "after-chown", 50)).await;
    assert_all_acknowledged(&calls);
}
