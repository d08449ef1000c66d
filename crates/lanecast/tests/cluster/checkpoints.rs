//! `lanecast archive checkpoint` and `prune`, and the restores and replicas that start from a checkpoint.

mod damage;
mod faults;
mod statements;

use std::fs;
use std::time::Duration;

use lanecast_archive::Archive;
use lanecast_client::ClientError;
use lanecast_ledger::{AccountId, StatementQuery};
use lanecast_protocol::{HistoryPolicy, IdTime, Position};
use serde_json::Value;

use crate::archive::{REPLICA_NAMES, build_retention};
use crate::archive_restore::{
    archive_whole_order, load_last_restore, start_stopped_nodes, wipe_all_nodes,
};
use crate::backup::wait_for_log_line;
use crate::expiry::{self, HORIZON, assert_too_old, build_uuid_transfers};
use crate::statements::{open_reader_at, read_with_rust, run_business_day};
use crate::support::*;

const CHECKPOINT: &str = "archive checkpoint";
const NEW_EPOCH: &str = "restore --from-archive --new-epoch";

async fn start_cluster() -> TestCluster {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    TestCluster::start_with_options(|options| options.retention = retention).await
}

/// Returns its position.
async fn write_checkpoint(cluster: &TestCluster) -> Position {
    let end = archive_whole_order(cluster).await;
    let output = cluster.run_operation(CHECKPOINT).await;
    assert!(output.contains(&format!("below position {end},")), "{output}");
    end
}

async fn verify_archive(cluster: &TestCluster, flags: &str) -> Value {
    serde_json::from_str(&cluster.run_operation(&format!("verify --format jsonl {flags}")).await)
        .unwrap()
}

/// Returns the statements of some accounts, as `replica` has them.
async fn read_statements(cluster: &TestCluster, replica: &str) -> Vec<(i64, Vec<[i64; 3]>)> {
    let (mut reader, mut statements) = (open_reader_at(cluster, replica), Vec::new());
    for account in [0, 10, 25, 61].map(AccountId) {
        statements.push(read_with_rust(&mut reader, StatementQuery::new(account)).await.unwrap());
    }
    statements
}

/// Starts `command` again and again, and kills it after a growing delay, until it ends by itself.
async fn run_with_kills(cluster: &TestCluster, command: &str) {
    let mut delay = Duration::from_millis(2);
    loop {
        let mut child = cluster.build_command(command).spawn().unwrap();
        if let Ok(status) = tokio::time::timeout(delay, child.wait()).await {
            return assert!(status.unwrap().success(), "command={command:?}");
        }
        child.kill().await.unwrap();
        verify_archive(cluster, "").await;
        delay = delay * 3 / 2;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pruned_archive_restores_ids_results_and_statements() {
    let mut cluster = start_cluster().await;
    cluster.run_operation(expiry::POLICY_COMMAND).await;
    let expired_postings = build_uuid_transfers(IdTime(HORIZON.0 - 1), 20);
    assert_all_acknowledged(&cluster.submit_postings(expired_postings.clone()).await);
    let mut calls = run_business_day(&cluster, 1).await;
    cluster.assert_refused_operation("archive prune --before 999999", "no checkpoint").await;
    write_checkpoint(&cluster).await;
    cluster.run_operation(expiry::COMMAND).await;
    calls.extend(cluster.submit_postings(build_uuid_transfers(HORIZON, 20)).await);

    let load = Load::start(&cluster, "during", LoadOptions { rate: 600, ..LoadOptions::default() });
    load.wait_for_acknowledgements(600).await;
    let archive =
        Archive::open(cluster.get_config().retention.get_archive_url().unwrap(), []).unwrap();
    wait_until("the archive has the horizon", async || {
        let head = archive.read_head(cluster.get_config().cluster_id, None).await.unwrap();
        head.unwrap().contents.id_expiry.horizon == HORIZON
    })
    .await;
    run_with_kills(&cluster, CHECKPOINT).await;
    let output = cluster.run_operation("archive prune --before 2024-01-01T00:00:00Z").await;
    assert!(output.contains("Removed nothing"), "{output}");
    run_with_kills(&cluster, "archive prune --before 999999").await;
    calls.extend(load.finish_calls().await);
    let start = archive.read_archive_start().await.unwrap().unwrap().position;
    assert!(
        !cluster.get_directory().get_path().join(format!("archive/segments/{:020}", 0)).exists()
    );
    calls.extend(run_business_day(&cluster, 2).await);
    let checkpoint_end = write_checkpoint(&cluster).await;
    calls.extend(run_business_day(&cluster, 3).await);
    let end = archive_whole_order(&cluster).await;
    let statements = read_statements(&cluster, REPLICA_NAMES[0]).await;
    let [full, partial] =
        [verify_archive(&cluster, "").await, verify_archive(&cluster, "--from-checkpoint").await];
    assert_eq!([&full["start_position"], &partial["start_position"]], [start.0, checkpoint_end.0]);
    assert_eq!(
        [&full["state_digest"], &full["chain_hash"]],
        [&partial["state_digest"], &partial["chain_hash"]]
    );

    wipe_all_nodes(&mut cluster);
    let command = format!("{NEW_EPOCH} --to-position {}", start.0 - 2);
    cluster.assert_refused_operation(&command, "is pruned below").await;
    let output = cluster.run_operation(NEW_EPOCH).await;
    assert!(output.contains(&format!("at position {checkpoint_end}.")), "{output}");
    start_stopped_nodes(&mut cluster).await;
    assert_eq!(cluster.wait_until_replicas_agree(end).await, end);
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    assert_too_old(&cluster, &expired_postings).await;
    for name in REPLICA_NAMES {
        let log = cluster.read_log(name);
        assert!(log.contains("loaded a checkpoint") && !log.contains("restarting"), "{log}");
        assert_eq!(read_statements(&cluster, name).await, statements, "replica={name}");
    }
    let reader = cluster.open_reader(OPERATOR);
    let mut tail = reader.tail(Position(0));
    let error = loop {
        match tail.receive().await {
            Ok(batch) => assert_eq!(batch.iter().count(), 0),
            Err(error) => break error,
        }
    };
    assert!(
        matches!(error, ClientError::HistoryUnavailable { earliest_position, .. } if earliest_position == start),
        "{error:?}"
    );
    let mut tail = reader.tail(start);
    while tail.get_next_position() < end {
        tail.receive().await.unwrap();
    }

    // Replicas that all lose their disks find the checkpoint by themselves.
    calls.extend(run_business_day(&cluster, 4).await);
    let statements = read_statements(&cluster, REPLICA_NAMES[1]).await;
    cluster.kill_nodes(&REPLICA_NAMES).unwrap();
    REPLICA_NAMES.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    assert_eq!(read_statements(&cluster, REPLICA_NAMES[2]).await, statements);
    let end = write_checkpoint(&cluster).await;
    assert_eq!(cluster.wait_until_replicas_agree(end).await, end);
    assert_eq!(verify_archive(&cluster, "").await["position"], end.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_to_a_position_forgets_exactly_the_later_ids() {
    let mut cluster = start_cluster().await;
    let mut calls = run_business_day(&cluster, 1).await;
    let checkpoint_end = write_checkpoint(&cluster).await;
    calls.extend(
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "cut", 100))).await,
    );
    let end = write_checkpoint(&cluster).await;
    let (order, cut) = (cluster.read_transactions(end).await, Position(checkpoint_end.0 + 277));
    wipe_all_nodes(&mut cluster);
    cluster
        .assert_refused_operation(
            &format!("{NEW_EPOCH} --to-position {end}"),
            "only the positions below",
        )
        .await;
    for command in [
        "restore inspect --from-archive",
        &format!("restore plan --from-archive --to-position {}", cut.0 - 1),
        "restore apply",
    ] {
        cluster.run_operation(command).await;
    }
    assert_eq!(load_last_restore(&cluster).first_position, cut);
    start_stopped_nodes(&mut cluster).await;
    wait_for_log_line(&cluster, REPLICA_NAMES[0], "loaded a checkpoint").await;

    let (mut calls, lost_calls): (Vec<_>, Vec<_>) =
        calls.into_iter().partition(|call| call.status.get_position() < Some(cut));
    assert!(cluster.verify_order(&calls).await.transactions == order[..cut.0 as usize]);
    let retries =
        cluster.submit_new_postings(lost_calls.into_iter().map(|call| call.posting)).await;
    assert_eq!(retries.len() as u64, end.0 - cut.0);
    for call in &retries {
        assert!(call.status.get_position() >= Some(cut), "{call:?}");
    }
    calls.extend(retries);

    // The discarded checkpoint has the same position as the next one.
    assert_eq!(archive_whole_order(&cluster).await, end);
    assert_eq!(
        verify_archive(&cluster, "--from-checkpoint").await["start_position"],
        checkpoint_end.0
    );
    write_checkpoint(&cluster).await;
    wipe_all_nodes(&mut cluster);
    let parts =
        cluster.get_directory().get_path().join(format!("archive/checkpoints/parts/{:020}", 2));
    let path = fs::read_dir(parts).unwrap().next().unwrap().unwrap().path();
    let bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.assert_refused_operation(NEW_EPOCH, path.file_name().unwrap().to_str().unwrap()).await;
    fs::write(path, bytes).unwrap();
    cluster.run_operation(NEW_EPOCH).await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_to_the_last_position_drops_a_later_id_policy() {
    let mut cluster = start_cluster().await;
    run_business_day(&cluster, 1).await;
    let end = archive_whole_order(&cluster).await;
    cluster.run_operation(expiry::POLICY_COMMAND).await;
    let config = cluster.get_config().clone();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    let has_policy = async || {
        let head = archive.read_head(config.cluster_id, None).await.unwrap().unwrap();
        !head.contents.id_expiry.is_empty()
    };
    wait_until("the archive has the policy", async || has_policy().await).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation(&format!("{NEW_EPOCH} --to-position {}", end.0 - 1)).await;
    assert!(!has_policy().await);
}
