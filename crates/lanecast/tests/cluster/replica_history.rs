//! Replicas whose stored history is of a discarded order, or is gone.

use lanecast_client::ClientError;
use lanecast_ledger::{AccountId, StatementQuery};
use lanecast_protocol::{HistoryPolicy, Position, Role};
use lanecast_testbed::cluster::RestoreMode;

use crate::archive::{build_retention, trim_first_positions};
use crate::monitoring::wait_until_all_ready;
use crate::support::*;

fn list_node_names(cluster: &TestCluster, role: Role) -> Vec<String> {
    let nodes = cluster.get_config().nodes.iter().filter(|node| node.roles.contains(&role));
    nodes.map(|node| node.name.clone()).collect()
}

/// The operator replaces the lane nodes' directories with the backup, and forgets the replicas'.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_replica_rejects_its_snapshot_from_after_the_backup() {
    let mut cluster = TestCluster::start_with_options(|_| {}).await;
    let [lane_names, replica_names] =
        [Role::Lane, Role::Replica].map(|role| list_node_names(&cluster, role));
    let names = [&lane_names[..], &replica_names].concat();
    let mut calls = cluster.submit_postings(build_transfers(1, "kept", 50)).await;
    cluster.run_operation("snapshot").await;
    lane_names.iter().for_each(|name| cluster.pause_node(name).unwrap());
    lane_names.iter().for_each(|name| cluster.back_up_node(name).unwrap());
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "lost", 100)).await);
    cluster.run_operation("snapshot").await;
    cluster.kill_nodes(&names).unwrap();
    lane_names.iter().for_each(|name| cluster.restore_node(name, RestoreMode::Copy).unwrap());
    cluster.run_operation("restore --new-epoch").await;
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());

    calls.extend(cluster.submit_postings(build_transfers(2, "new", 30)).await);
    wait_until_all_ready(&cluster).await;
    cluster.verify_order(&calls).await;
    for name in replica_names {
        assert_eq!(
            cluster.read_log(&name).matches("not of this epoch's order").count(),
            1,
            "{name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statement_that_no_replica_or_log_has_is_reported_as_gone() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    trim_first_positions(&cluster).await;
    let names = list_node_names(&cluster, Role::Replica);
    cluster.kill_nodes(&names).unwrap();
    for name in &names {
        let directory = cluster.get_directory().get_node_data_path(name).join("replica/statements");
        std::fs::remove_dir_all(directory).unwrap();
        cluster.restart_node(name).unwrap();
    }
    let (mut reader, query) = (cluster.open_reader(OPERATOR), StatementQuery::new(AccountId(10)));
    let head = reader.query_head_position().await.unwrap();
    let outcome = reader.fetch_statement_page(head, &query).await;
    let Err(ClientError::HistoryUnavailable { earliest_position, .. }) = outcome else {
        panic!("{outcome:?}");
    };
    assert!((Position(1)..=head).contains(&earliest_position), "{earliest_position}");
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "later", 5)).await);
    let (head, from) = (reader.query_head_position().await.unwrap(), Some(earliest_position));
    let page = reader.fetch_statement_page(head, &StatementQuery { from, ..query }).await.unwrap();
    assert_eq!((page.start, page.end), (earliest_position, head));
}
