//! Restores whose steps are repeated or out of order, or whose lane members have moved.

use std::fs;
use std::path::{Path, PathBuf};

use lanecast_node_storage::{Inventory, decode_restore_file};
use lanecast_protocol::{ClusterConfig, HistoryPolicy};
use lanecast_testbed::workload::Topology;
use lanecast_transport::load_cluster_config;
use tokio::process::Command;

use crate::archive_restore::{archive_whole_order, start_stopped_nodes, wipe_all_nodes};
use crate::support::*;

const FIRST_MEMBERS: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];
const NEW_MEMBERS: [&str; 3] = ["lane-east-2", "lane-central-2", "lane-west-2"];

/// [`FIRST_MEMBERS`] host the only lane, and [`NEW_MEMBERS`] none.
fn build_topology() -> Topology {
    Topology { lane_count: 1, lane_node_count: 6, ..Topology::build_small() }
}

fn kill_all_nodes(cluster: &mut TestCluster) {
    let names = Vec::from_iter(cluster.get_config().nodes.iter().map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
}

fn get_backup_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_directory().get_node_data_path(name).with_extension("copy")
}

/// Copies the contents of `source` into `target`, and leaves its other files.
async fn copy_contents(source: &Path, target: &Path) {
    run_command(Command::new("cp").arg("-rT").arg(source).arg(target), 0).await;
}

/// Returns the calls that the backup of [`FIRST_MEMBERS`] holds. All nodes are then stopped.
async fn back_up_members(cluster: &mut TestCluster) -> Vec<Call> {
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    kill_all_nodes(cluster);
    for name in FIRST_MEMBERS {
        let path = cluster.get_directory().get_node_data_path(name);
        copy_contents(&path, &get_backup_path(cluster, name)).await;
    }
    calls
}

async fn extract_backup(cluster: &TestCluster, name: &str) {
    let path = cluster.get_directory().get_node_data_path(name);
    copy_contents(&get_backup_path(cluster, name), &path).await;
}

async fn move_all_members(cluster: &TestCluster, flags: &str) {
    for (from, to) in FIRST_MEMBERS.into_iter().zip(NEW_MEMBERS) {
        cluster.run_operation(&format!("lane move --from {from} --to {to} {flags}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_that_is_extracted_after_the_inspection_is_refused() {
    let mut cluster = TestCluster::start().await;
    let calls = back_up_members(&mut cluster).await;
    start_stopped_nodes(&mut cluster).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "later", 5)).await);
    kill_all_nodes(&mut cluster);
    cluster.wipe_node(FIRST_MEMBERS[2]).unwrap();
    cluster.run_operation("restore inspect").await;
    for name in FIRST_MEMBERS {
        let path = cluster.get_directory().get_node_data_path(name);
        ["wal", "id-index"].iter().for_each(|name| _ = fs::remove_dir_all(path.join(name)));
        extract_backup(&cluster, name).await;
    }
    cluster.run_operation("restore plan").await;
    for name in FIRST_MEMBERS {
        let command = format!("restore apply {name}");
        cluster.assert_refused_operation(&command, "has changed since its inspection").await;
    }
    cluster.run_operation("restore --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn partly_applied_manifest_survives_a_repetition_of_the_earlier_steps() {
    let mut cluster = TestCluster::start().await;
    let calls = back_up_members(&mut cluster).await;
    for step in ["inspect", "plan", "apply lane-east-1"] {
        cluster.run_operation(&format!("restore {step}")).await;
    }
    cluster.assert_refused_operation("restore --new-epoch", "is of another epoch").await;
    cluster.run_operation("restore inspect lane-west-1").await;
    cluster.run_operation("restore apply").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_directory_of_a_selected_log_is_refused() {
    let mut cluster = TestCluster::start().await;
    back_up_members(&mut cluster).await;
    FIRST_MEMBERS[1..].iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.run_operation("restore inspect").await;
    cluster.run_operation("restore plan --allow-minority").await;
    cluster.wipe_node(FIRST_MEMBERS[0]).unwrap();
    cluster.assert_refused_operation("restore apply", "continue from its log").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_members_of_an_unfinished_move_prevent_a_restore() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.topology = Some(build_topology());
        options.retention.history = HistoryPolicy::Archive;
        options.retention.archive_url = Some("archive".to_owned());
    })
    .await;
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    archive_whole_order(&cluster).await;
    NEW_MEMBERS.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    move_all_members(&cluster, "--force --no-wait").await;
    let command = format!("restore --from-archive --new-epoch {}", NEW_MEMBERS.join(" "));
    cluster.assert_refused_operation(&command, "the cluster still runs").await;
    kill_all_nodes(&mut cluster);
    cluster.assert_refused_operation(&command, "fenced or revoked").await;

    wipe_all_nodes(&mut cluster);
    cluster.run_operation("restore --from-archive --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_from_before_a_move_is_restored_only_once_the_new_members_are_excluded() {
    let mut cluster = TestCluster::start_with_topology(build_topology()).await;
    let mut calls = back_up_members(&mut cluster).await;
    start_stopped_nodes(&mut cluster).await;
    move_all_members(&cluster, "").await;
    for name in FIRST_MEMBERS {
        cluster.wipe_node(name).unwrap();
        extract_backup(&cluster, name).await;
    }

    // These files have the `lanes` of the backup, with and without the new members in `nodes`.
    let directory = cluster.get_directory().clone();
    let current = load_cluster_config(directory.get_config_path()).unwrap();
    let mut config =
        ClusterConfig { lanes: cluster.get_config().lanes.clone(), ..(*current).clone() };
    let path = directory.get_path().join("edited.toml");
    let command =
        format!("restore --new-epoch {} --cluster {}", FIRST_MEMBERS.join(" "), path.display());
    fs::write(&path, config.to_toml()).unwrap();
    cluster.assert_refused_operation(&command, "the cluster still runs").await;
    config.nodes.retain(|node| !NEW_MEMBERS.contains(&node.name.as_str()));
    fs::write(&path, config.to_toml()).unwrap();
    cluster.assert_refused_operation(&command, "fenced or revoked").await;

    kill_all_nodes(&mut cluster);
    NEW_MEMBERS.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.run_operation("restore --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.run_operation("lane wait").await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    calls.extend(cluster.submit_postings(build_transfers(1, "new", 5)).await);
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
}

/// The command has a network namespace without routes, so it sends no packet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn inspection_under_ip_nonlocal_bind_fences_no_foreign_address() {
    let mut cluster = TestCluster::start().await;
    kill_all_nodes(&mut cluster);
    let path = cluster.get_directory().get_config_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("127.0.0.1:", "192.0.2.1:"))
        .unwrap();
    let script = "echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind && \
                  exec \"$0\" restore inspect --cluster \"$1\"";
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-c", script, env!("CARGO_BIN_EXE_lanecast")]).arg(&path);
    run_command(&mut command, 0).await;
    let bytes =
        fs::read(cluster.get_directory().get_path().join("restore/lane-east-1.inventory")).unwrap();
    assert_eq!(decode_restore_file::<Inventory>(&bytes).unwrap().fenced_address, None);
}
