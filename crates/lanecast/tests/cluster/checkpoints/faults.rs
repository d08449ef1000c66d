//! Checkpoints and a pruned archive with old disks, lost snapshots and repeated restores.

use lanecast_protocol::Epoch;
use lanecast_testbed::cluster::RestoreMode;

use super::*;
use crate::archive::trim_positions;

const PRUNE: &str = "archive prune --before 999999999";

/// Returns the positions and IDs of the order from `start` and below `end`.
async fn read_ids(cluster: &TestCluster, start: Position, end: Position) -> Vec<(u64, Vec<u8>)> {
    let reader = cluster.open_reader(OPERATOR);
    let epoch = reader.fetch_epoch().await.unwrap();
    let (mut tail, mut ids) = (reader.tail_in_epoch(start, epoch), Vec::new());
    while tail.get_next_position() < end {
        let batch = tail.receive().await.unwrap();
        let rows = batch.iter().filter(|&(position, ..)| position < end);
        ids.extend(rows.map(|(position, transaction, _)| (position.0, transaction.id.to_vec())));
    }
    ids
}

/// Restores the positions below `cut`, and checks that exactly the later `calls` are ordered again, in a new epoch.
async fn restore_and_retry(
    cluster: &mut TestCluster,
    calls: Vec<Call>,
    cut: Position,
) -> Vec<Call> {
    wipe_all_nodes(cluster);
    cluster.run_operation(&format!("{NEW_EPOCH} --to-position {}", cut.0 - 1)).await;
    start_stopped_nodes(cluster).await;
    assert_eq!(cluster.wait_until_replicas_agree(cut).await, cut);
    let (mut calls, lost_calls): (Vec<_>, Vec<_>) =
        calls.into_iter().partition(|call| call.status.get_position() < Some(cut));
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    let retries =
        cluster.submit_new_postings(lost_calls.into_iter().map(|call| call.posting)).await;
    assert!(retries.iter().all(|call| call.status.get_position() >= Some(cut)));
    calls.extend(retries);
    calls
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn second_restore_goes_before_the_first_in_a_pruned_archive() {
    let mut cluster = start_cluster().await;
    let mut calls = run_business_day(&cluster, 1).await;
    let start = write_checkpoint(&cluster).await;
    cluster.run_operation(PRUNE).await;
    let load = Load::start(&cluster, "load", LoadOptions { rate: 600, ..LoadOptions::default() });
    load.wait_for_acknowledgements(1500).await;
    calls.extend(load.finish_calls().await);
    let end = write_checkpoint(&cluster).await;
    let [first_cut, second_cut] = [end.0 - 101, start.0 + 101].map(Position);
    let kept_ids = read_ids(&cluster, start, second_cut).await;

    calls = restore_and_retry(&mut cluster, calls, first_cut).await;
    let first_epoch = Epoch(load_last_restore(&cluster).epoch);
    assert_eq!(write_checkpoint(&cluster).await, end);
    calls = restore_and_retry(&mut cluster, calls, second_cut).await;
    let resume_epoch = Epoch(load_last_restore(&cluster).epoch);
    for epoch in [Epoch(0), first_epoch] {
        let mut tail = cluster.open_reader(1).tail_in_epoch(Position(second_cut.0 + 1), epoch);
        let expected = ClientError::Restored { resume_position: second_cut, resume_epoch };
        assert_eq!(tail.receive().await, Err(expected), "epoch={epoch}");
    }
    assert_eq!(archive_whole_order(&cluster).await, end);
    let ids = read_ids(&cluster, start, end).await;
    assert!(ids.starts_with(&kept_ids) && ids.iter().map(|id| id.0).eq(start.0..end.0));
    assert_eq!(verify_archive(&cluster, "").await["position"], end.0);

    // The checkpoints of both lost orders have the position of this one.
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    write_checkpoint(&cluster).await;
    cluster.run_operation(PRUNE).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation(NEW_EPOCH).await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    assert_eq!(read_statements(&cluster, REPLICA_NAMES[1]).await, statements);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn replicas_whose_old_disks_need_pruned_history_load_a_checkpoint_under_load() {
    let mut cluster = start_cluster().await;
    let mut calls = run_business_day(&cluster, 1).await;
    cluster.run_operation("snapshot").await;
    REPLICA_NAMES.iter().for_each(|name| cluster.back_up_node(name).unwrap());
    calls.extend(run_business_day(&cluster, 2).await);
    calls.extend(trim_positions(&cluster, "trimmed").await);
    let end = write_checkpoint(&cluster).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    cluster.run_operation(PRUNE).await;

    let load = Load::start(&cluster, "load", LoadOptions { rate: 300, ..LoadOptions::default() });
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    REPLICA_NAMES.iter().for_each(|name| cluster.restore_node(name, RestoreMode::Copy).unwrap());
    start_stopped_nodes(&mut cluster).await;
    load.wait_for_acknowledgements(300).await;
    calls.extend(load.finish_calls().await);
    assert_all_acknowledged(&calls);
    cluster.wait_until_replicas_agree(end).await;
    assert!(
        REPLICA_NAMES.iter().any(|name| cluster.read_log(name).contains("loaded a checkpoint"))
    );
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    let expected = read_statements(&cluster, REPLICA_NAMES[0]).await;
    assert!(
        expected.iter().zip(&statements).all(|(later, earlier)| later.1.starts_with(&earlier.1))
    );
    for name in &REPLICA_NAMES[1..] {
        assert_eq!(read_statements(&cluster, name).await, expected, "replica={name}");
    }
}

/// The checkpoint is from a time in which the cluster file had no statements, so the replicas have the only copies.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn replicas_without_a_snapshot_keep_the_statements_that_a_checkpoint_lacks() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    archive_whole_order(&cluster).await;
    let mut config = (**cluster.get_config()).clone();
    config.nodes.iter_mut().for_each(|node| node.statements = false);
    let path = cluster.get_directory().get_path().join("without-statements.toml");
    fs::write(&path, config.to_toml()).unwrap();
    for command in [CHECKPOINT, PRUNE] {
        run_command(cluster.build_command(command).env("LANECAST_CLUSTER", &path), 0).await;
    }
    trim_positions(&cluster, "trimmed").await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    cluster.run_operation("snapshot").await;

    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    for name in REPLICA_NAMES {
        let directory = cluster.get_directory().get_node_data_path(name).join("replica/snapshots");
        fs::remove_dir_all(directory).unwrap();
    }
    start_stopped_nodes(&mut cluster).await;
    wait_for_log_line(&cluster, REPLICA_NAMES[0], "loaded a checkpoint").await;
    assert_eq!(read_statements(&cluster, REPLICA_NAMES[0]).await, statements);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn copy_loads_a_checkpoint_to_confirm_its_donor_beside_a_pruned_archive() {
    let mut cluster = start_cluster().await;
    let mut calls = run_business_day(&cluster, 1).await;
    trim_positions(&cluster, "trimmed").await;
    let checkpoint_field = format!("position={} ", write_checkpoint(&cluster).await);
    cluster.run_operation(PRUNE).await;
    calls.extend(run_business_day(&cluster, 2).await);
    archive_whole_order(&cluster).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    REPLICA_NAMES.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    let [donor, copy] = [REPLICA_NAMES[0], REPLICA_NAMES[1]];
    cluster.restart_node(donor).unwrap();
    wait_until("the donor stores a snapshot after the checkpoint's position", async || {
        let log = cluster.read_log(donor);
        let mut lines = log.lines().skip_while(|line| !line.contains("loaded a checkpoint"));
        lines.any(|line| line.contains("stored a snapshot") && !line.contains(&checkpoint_field))
    })
    .await;
    // Its snapshots at that position count as confirmed. They are then unreadable, and all later ones are unconfirmed.
    let snapshots = cluster.get_directory().get_node_data_path(donor).join("replica/snapshots");
    for path in fs::read_dir(snapshots).unwrap().map(|file| file.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "state") {
            fs::write(path, b"").unwrap();
        }
    }

    let archive = cluster.get_directory().get_path().join("archive");
    fs::rename(&archive, archive.with_extension("moved")).unwrap();
    fs::write(&archive, b"").unwrap();
    let count_restores =
        |cluster: &TestCluster| cluster.read_log(copy).matches("restored a peer's").count();
    let earlier_count = count_restores(&cluster);
    cluster.restart_node(copy).unwrap();
    wait_until("the replica is a copy", async || count_restores(&cluster) > earlier_count).await;
    fs::remove_file(&archive).unwrap();
    fs::rename(archive.with_extension("moved"), &archive).unwrap();
    wait_for_log_line(&cluster, copy, "loaded a checkpoint").await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    assert_eq!(read_statements(&cluster, copy).await, statements);
}
