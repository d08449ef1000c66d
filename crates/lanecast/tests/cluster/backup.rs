//! The procedures of `docs/recovery.md`, with the commands that it prints.

use std::path::Path;

use lanecast_protocol::{HistoryPolicy, Position, Role};
use tokio::process::Command;

use crate::archive::{build_retention, trim_first_positions, wait_until_archived};
use crate::monitoring::wait_until_all_ready;
use crate::support::*;

const MANUAL: &str = include_str!("../../../../docs/recovery.md");
const BACK_UP: &str = "tar --create";
const RESTORE: &str = "tar --extract";

/// Runs the manual's code block that contains `marker`, for `data_directory`.
async fn run_manual_block(marker: &str, data_directory: &Path) {
    let block = MANUAL.split("```").find(|block| block.contains(marker)).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", block.strip_prefix("sh").unwrap()]);
    command.env("DATA_DIRECTORY", data_directory);
    run_command(command.env("BACKUP_FILE", data_directory.with_extension("tar")), 0).await;
}

fn start_nodes(cluster: &mut TestCluster, names: &[String]) {
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow, and needs tar"]
async fn cold_backup_restores_the_order_up_to_its_position() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    let names: Vec<_> = cluster.get_config().nodes.iter().map(|node| node.name.clone()).collect();
    let directory = cluster.get_directory().clone();
    let mut paths = vec![directory.get_path().join("archive")];
    paths.extend(names.iter().map(|name| directory.get_node_data_path(name)));
    let mut calls = cluster.submit_postings(build_transfers(2, "before-backup", 100)).await;
    calls.extend(trim_first_positions(&cluster).await);
    wait_until_all_ready(&cluster).await;
    let backed_up_order = cluster.verify_order(&calls).await.transactions;
    cluster.wait_until_position_is_logged(Position(backed_up_order.len() as u64)).await;
    cluster.kill_nodes(&names).unwrap();
    for path in &paths {
        run_manual_block(BACK_UP, path).await;
    }
    start_nodes(&mut cluster, &names);
    let lost_postings = build_transfers(1, "after-backup", 100);
    assert_all_acknowledged(&cluster.submit_postings(lost_postings.clone()).await);
    let end = Position(backed_up_order.len() as u64 + 100);
    wait_until_archived(&cluster, end).await;
    wait_until_all_ready(&cluster).await;

    // The last replica is not stopped, and still runs. Without the command, the copies elect
    // nobody.
    let (forgotten_name, other_names) = names.split_last().unwrap();
    // A replica that knows no segment from after the backup may append one to the archive's copy, which
    // the command refuses; see `restore_guards`.
    wait_until("the last replica has read the archive's end", async || {
        let other_nodes = cluster.get_config().nodes.iter().take(other_names.len());
        let skipped_nodes = Vec::from_iter(other_nodes.map(|node| node.id));
        let reader = cluster.get_status_reader();
        let status = reader.fetch_cluster_status(&[Role::Replica], &skipped_nodes).await;
        let mut ends =
            status.iter_replicas().filter_map(|(_, replica)| replica.archive.as_ref()?.end);
        ends.any(|archived| archived.position >= end)
    })
    .await;
    cluster.kill_nodes(other_names).unwrap();
    for path in &paths[..paths.len() - 1] {
        run_manual_block(RESTORE, path).await;
    }
    start_nodes(&mut cluster, other_names);
    wait_for_log_line(&cluster, "lane-east-1", "run `lanecast restore`").await;
    let status = cluster.get_status_reader().fetch_cluster_status(&[Role::Lane], &[]).await;
    assert!(status.errors.is_empty() && status.find_leaders().is_empty());
    cluster.assert_refused_operation("restore --new-epoch", "must be stopped").await;

    // Each node has its own commands, as on its own machine.
    cluster.kill_nodes(other_names).unwrap();
    cluster.assert_refused_operation("restore apply lane-east-1", "lists no restore").await;
    for name in other_names {
        cluster.run_operation(&format!("restore inspect {name}")).await;
    }
    let output = cluster.run_operation("restore plan").await;
    assert!(output.contains(&format!("below position {}.", backed_up_order.len())), "{output}");
    cluster.run_operation("restore apply lane-east-1").await;
    let output = cluster.run_operation(&format!("restore apply {}", other_names.join(" "))).await;
    assert!(output.contains("lane-east-1 was already restored"), "{output}");
    start_nodes(&mut cluster, other_names);
    wait_for_log_line(&cluster, forgotten_name, "belongs to another generation").await;
    cluster.kill_node(forgotten_name).unwrap();
    let command = format!("node --name {forgotten_name}");
    let (_, message) = run_command(&mut cluster.build_command(&command), 2).await;
    assert!(message.contains("from before the last restore"), "{message}");
    run_manual_block(RESTORE, paths.last().unwrap()).await;
    run_command(&mut cluster.build_command(&format!("restore apply {forgotten_name}")), 0).await;
    cluster.restart_node(forgotten_name).unwrap();
    wait_until_all_ready(&cluster).await;
    assert_eq!(cluster.verify_order(&calls).await.transactions, backed_up_order);

    let copied_names = ["lane-east-1", "replica-east-1"];
    for name in copied_names {
        cluster.kill_node(name).unwrap();
        run_manual_block(BACK_UP, &directory.get_node_data_path(name)).await;
        cluster.restart_node(name).unwrap();
    }
    calls.extend(cluster.submit_new_postings(lost_postings).await);

    // Single nodes lose nothing, whether they get their old copy or no data.
    for name in copied_names {
        cluster.wipe_node(name).unwrap();
        std::fs::remove_dir(directory.get_node_data_path(name)).unwrap();
        run_manual_block(RESTORE, &directory.get_node_data_path(name)).await;
        cluster.restart_node(name).unwrap();
    }
    cluster.wipe_node("replica-west-1").unwrap();
    std::fs::remove_dir(directory.get_node_data_path("replica-west-1")).unwrap();
    cluster.restart_node("replica-west-1").unwrap();
    wait_until_all_ready(&cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
    wait_until_archived(&cluster, end).await;
    run_command(&mut cluster.build_command(&format!("verify --to {}", end.0 - 1)), 0).await;
}

pub async fn wait_for_log_line(cluster: &TestCluster, name: &str, text: &str) {
    wait_until(&format!("{name} logs {text:?}"), async || cluster.read_log(name).contains(text))
        .await;
}
