//! Statements across loads and prunes, if some checkpoints have none.

use std::path::PathBuf;

use lanecast_testbed::cluster::RestoreMode;
use lanecast_transport::load_cluster_config;

use super::*;
use crate::archive::trim_positions;
use crate::statements::base_snapshot::read_statements as read_statements_from;

const PRUNE: &str = "archive prune --before 999999999";

/// Runs `command` with the current revision, as if no replica had statements yet.
async fn run_without_statements(cluster: &TestCluster, command: &str) {
    let config = load_cluster_config(cluster.get_directory().get_config_path()).unwrap();
    run_with_revision(cluster, command, config.revision).await;
}

/// Runs `command` with a cluster file of `revision` in which no replica has statements.
async fn run_with_revision(cluster: &TestCluster, command: &str, revision: u64) {
    let mut config = (**cluster.get_config()).clone();
    config.revision = revision;
    config.nodes.iter_mut().for_each(|node| node.statements = false);
    let path = cluster.get_directory().get_path().join("without-statements.toml");
    fs::write(&path, config.to_toml()).unwrap();
    run_command(cluster.build_command(command).env("LANECAST_CLUSTER", path), 0).await;
}

fn build_path(cluster: &TestCluster, replica: &str, path: &str) -> PathBuf {
    cluster.get_directory().get_node_data_path(replica).join("replica").join(path)
}

/// Stores all statements, and stops the replicas without their snapshots.
async fn remove_snapshots(cluster: &mut TestCluster) {
    cluster.run_operation("snapshot").await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    for name in REPLICA_NAMES {
        fs::remove_dir_all(build_path(cluster, name, "snapshots")).unwrap();
    }
}

/// Starts the replicas, and waits until each has loaded a checkpoint once more.
async fn start_and_load(cluster: &mut TestCluster) {
    let count_loads = |cluster: &TestCluster| {
        REPLICA_NAMES.map(|name| cluster.read_log(name).matches("loaded a checkpoint").count())
    };
    let old_counts = count_loads(cluster);
    REPLICA_NAMES.iter().for_each(|name| cluster.restart_node(name).unwrap());
    wait_until("each replica has loaded a checkpoint", async || {
        count_loads(cluster).iter().zip(&old_counts).all(|(count, old_count)| count > old_count)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn statements_after_a_loaded_checkpoint_survive_a_prune_before_the_replay() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    write_checkpoint(&cluster).await;
    run_business_day(&cluster, 2).await;
    let end = archive_whole_order(&cluster).await;
    let last_block = crate::archive_restore::find_last_block(&cluster);
    trim_positions(&cluster, "trimmed").await;
    archive_whole_order(&cluster).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    remove_snapshots(&mut cluster).await;

    // Without this block, no replay reaches `end`.
    let block = fs::read(&last_block).unwrap();
    fs::remove_file(&last_block).unwrap();
    start_and_load(&mut cluster).await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    fs::write(last_block, block).unwrap();
    for command in [CHECKPOINT, PRUNE] {
        run_without_statements(&cluster, command).await;
    }
    start_stopped_nodes(&mut cluster).await;
    cluster.wait_until_replicas_agree(end).await;
    for name in REPLICA_NAMES {
        assert_eq!(read_statements(&cluster, name).await, statements, "replica={name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn old_disks_and_checkpoints_each_supply_the_statements_that_the_other_lacks() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    archive_whole_order(&cluster).await;
    cluster.run_operation("snapshot").await;
    REPLICA_NAMES.iter().for_each(|name| cluster.back_up_node(name).unwrap());
    run_without_statements(&cluster, CHECKPOINT).await;
    run_business_day(&cluster, 2).await;
    trim_positions(&cluster, "trimmed").await;
    let end = write_checkpoint(&cluster).await;
    run_without_statements(&cluster, PRUNE).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;

    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    REPLICA_NAMES.iter().for_each(|name| cluster.restore_node(name, RestoreMode::Copy).unwrap());
    start_stopped_nodes(&mut cluster).await;
    cluster.wait_until_replicas_agree(end).await;
    for name in REPLICA_NAMES {
        assert_eq!(read_statements(&cluster, name).await, statements, "replica={name}");
    }
}

/// Without `standing` too, nothing shows that the files are of this order, so only the operator can release them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn replicas_without_a_confirmation_serve_the_checkpoints_and_keep_their_own_files() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    let start = archive_whole_order(&cluster).await;
    run_without_statements(&cluster, CHECKPOINT).await;
    run_business_day(&cluster, 2).await;
    trim_positions(&cluster, "trimmed").await;
    write_checkpoint(&cluster).await;
    run_without_statements(&cluster, PRUNE).await;
    let name = REPLICA_NAMES[0];
    let statements = read_statements(&cluster, name).await;
    let later_statements = read_statements_from(&cluster, name, start).await.unwrap();

    remove_snapshots(&mut cluster).await;
    for name in REPLICA_NAMES {
        fs::remove_file(build_path(&cluster, name, "statements/confirmed")).unwrap();
    }
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(read_statements(&cluster, name).await, statements);

    remove_snapshots(&mut cluster).await;
    for name in REPLICA_NAMES {
        for path in ["statements/confirmed", "standing"] {
            fs::remove_file(build_path(&cluster, name, path)).unwrap();
        }
    }
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(read_statements_from(&cluster, name, start).await, Some(later_statements));
    assert_eq!(read_statements_from(&cluster, name, Position(0)).await, None);

    cluster.kill_node(name).unwrap();
    for path in cluster.list_data_files(name, "replica/statements", ".unconfirmed") {
        fs::rename(&path, path.with_extension("").with_extension("")).unwrap();
    }
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(read_statements(&cluster, name).await, statements);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prune_refuses_history_whose_statements_no_checkpoint_has() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    archive_whole_order(&cluster).await;
    run_without_statements(&cluster, CHECKPOINT).await;
    cluster
        .assert_refused_operation(PRUNE, "checkpoint=0 has no statements of positions 0..")
        .await;

    let manifests = cluster.get_directory().get_path().join("archive/checkpoints/manifests");
    fs::remove_dir_all(manifests).unwrap();
    let end = write_checkpoint(&cluster).await;
    assert!(cluster.run_operation(PRUNE).await.contains(&format!("starts at position {end},")));
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation(NEW_EPOCH).await;
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(read_statements(&cluster, REPLICA_NAMES[1]).await, statements);

    // The restore has raised the revision, and the replicas have recorded that they keep statements in it.
    run_business_day(&cluster, 2).await;
    let end = archive_whole_order(&cluster).await;
    run_with_revision(&cluster, CHECKPOINT, 0).await;
    assert!(cluster.run_operation(PRUNE).await.contains(&format!("starts at position {end},")));

    run_business_day(&cluster, 3).await;
    let end = archive_whole_order(&cluster).await;
    run_without_statements(&cluster, CHECKPOINT).await;
    cluster.assert_refused_operation(PRUNE, "--discard-statements").await;
    for command in [&format!("{PRUNE} --discard-statements"), PRUNE] {
        assert!(cluster.run_operation(command).await.contains(&format!("at position {end},")));
    }
}
