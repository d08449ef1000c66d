//! Replicas take from the checkpoints what no peer has, and a damaged part costs only what it holds.

use lanecast_archive::{Checkpoint, PartKind};

use super::*;

async fn read_checkpoint(cluster: &TestCluster, number: u64) -> Checkpoint {
    let config = cluster.get_config();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    archive.read_checkpoint(config.cluster_id, number).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_replicas_serve_without_damaged_parts_and_add_them_once_they_are_replaced() {
    let mut cluster = start_cluster().await;
    let mut calls = run_business_day(&cluster, 1).await;
    write_checkpoint(&cluster).await;
    cluster.run_operation("archive prune --before 999999").await;
    calls.extend(run_business_day(&cluster, 2).await);
    let end = write_checkpoint(&cluster).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    let [first, second] = [read_checkpoint(&cluster, 0).await, read_checkpoint(&cluster, 1).await];
    let archive_path = cluster.get_directory().get_path().join("archive");
    let [statement_path, state_path] = [
        first.iter_statement_parts().next(),
        second.parts.iter().find(|part| part.kind == PartKind::State),
    ]
    .map(|part| archive_path.join(part.unwrap().format_name()));
    let [statement_bytes, state_bytes] =
        [&statement_path, &state_path].map(|path| fs::read(path).unwrap());

    wipe_all_nodes(&mut cluster);
    [&statement_path, &state_path].iter().for_each(|path| fs::write(path, "damaged").unwrap());
    let state_name = state_path.file_name().unwrap().to_str().unwrap();
    cluster.assert_refused_operation(NEW_EPOCH, state_name).await;
    fs::write(&state_path, state_bytes).unwrap();
    cluster.run_operation(NEW_EPOCH).await;
    // The replicas fall back to the first checkpoint.
    fs::write(&state_path, "damaged").unwrap();
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(cluster.wait_until_replicas_agree(end).await, end);
    cluster.assert_deduplication(&calls, &build_client_options()).await;

    fs::write(statement_path, statement_bytes).unwrap();
    wait_until("the first replica has all statements", async || {
        let name = REPLICA_NAMES[0];
        crate::statements::base_snapshot::read_statements(&cluster, name, Position(0))
            .await
            .is_some()
    })
    .await;
    assert_eq!(read_statements(&cluster, REPLICA_NAMES[0]).await, statements);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_start_beside_a_damaged_manifest_before_the_newest_one() {
    let mut cluster = start_cluster().await;
    let mut end = Position(0);
    for day in 1..=3 {
        run_business_day(&cluster, day).await;
        end = write_checkpoint(&cluster).await;
        if day == 1 {
            cluster.run_operation("archive prune --before 999999").await;
        }
    }
    wipe_all_nodes(&mut cluster);
    cluster.run_operation(NEW_EPOCH).await;
    let path = cluster.get_directory().get_path().join("archive/checkpoints/manifests");
    let manifests = walkdir::WalkDir::new(path).sort_by_file_name().into_iter().map(Result::unwrap);
    let manifest = manifests.filter(|entry| entry.file_type().is_file()).nth(1).unwrap();
    fs::write(manifest.path(), "damaged").unwrap();
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(cluster.wait_until_replicas_agree(end).await, end);
}
