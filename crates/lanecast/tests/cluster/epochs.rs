//! Subscribers and exports that resume after a restore of the whole cluster.

use std::fs;
use std::time::Duration;

use lanecast_client::{ClientError, Tail};
use lanecast_ledger::{AccountId, StatementQuery};
use lanecast_protocol::{Epoch, Position, Restore};
use lanecast_setup::ClusterEditor;
use lanecast_testbed::workload::Topology;
use lanecast_transport::load_cluster_config;
use tokio::process::Command;

use crate::http::api::{Api, select_field, validate_line};
use crate::monitoring::wait_until_all_ready;
use crate::support::*;

/// The lane node whose directory is not replaced with its backup.
const LATER_NODE: &str = "lane-west-1";

fn list_node_names(cluster: &TestCluster) -> Vec<String> {
    cluster.get_config().nodes.iter().map(|node| node.name.clone()).collect()
}

async fn start_nodes(cluster: &mut TestCluster) {
    list_node_names(cluster).iter().for_each(|name| cluster.restart_node(name).unwrap());
    wait_until_all_ready(cluster).await;
}

async fn back_up_cluster(cluster: &mut TestCluster) {
    let end = cluster.open_reader(1).fetch_head_position().await.unwrap();
    cluster.wait_until_position_is_logged(end).await;
    wait_until_all_ready(cluster).await;
    copy_directories(cluster).await;
    start_nodes(cluster).await;
}

/// Kills all nodes, and stores their backups.
async fn copy_directories(cluster: &mut TestCluster) {
    let names = list_node_names(cluster);
    cluster.kill_nodes(&names).unwrap();
    for name in names {
        let path = cluster.get_directory().get_node_data_path(&name);
        let backup_path = path.with_extension("backup");
        run_command(Command::new("cp").arg("-r").arg(path).arg(backup_path), 0).await;
    }
}

/// Kills all nodes, and replaces the data of each one that `is_selected` by name with its backup.
async fn extract_backups(cluster: &mut TestCluster, is_selected: impl Fn(&str) -> bool) {
    let names = list_node_names(cluster);
    cluster.kill_nodes(&names).unwrap();
    for name in names.iter().filter(|name| is_selected(name)) {
        let path = cluster.get_directory().get_node_data_path(name);
        fs::remove_dir_all(&path).unwrap();
        let backup_path = path.with_extension("backup");
        run_command(Command::new("cp").arg("-r").arg(backup_path).arg(path), 0).await;
    }
}

async fn restore_cluster(cluster: &mut TestCluster, resume_position: Position) {
    extract_backups(cluster, |_| true).await;
    let (output, _) = run_command(&mut cluster.build_command("restore --new-epoch"), 0).await;
    assert!(output.contains(&format!("below position {resume_position}.")), "{output}");
    start_nodes(cluster).await;
}

fn load_epoch(cluster: &TestCluster) -> Epoch {
    Epoch(load_cluster_config(cluster.get_directory().get_config_path()).unwrap().get_epoch())
}

/// Orders five transfers, and returns the end of the order.
async fn submit_transfers(cluster: &TestCluster, id_prefix: &str) -> Position {
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, id_prefix, 5)).await);
    cluster.open_reader(1).fetch_head_position().await.unwrap()
}

async fn read_ids(tail: &mut Tail, end: Position) -> Result<Vec<String>, ClientError> {
    let mut ids = Vec::new();
    while tail.get_next_position() < end {
        for (_, transaction, _) in tail.receive().await?.iter() {
            ids.push(String::from_utf8_lossy(transaction.id).into());
        }
    }
    Ok(ids)
}

/// Checks that the commands refuse `stale_position`, and accept `resume_position`.
async fn check_commands(
    cluster: &TestCluster,
    stale_position: Position,
    resume_position: Position,
) {
    let expected = format!("the last position that still holds is {};", resume_position.0 - 1);
    for command in ["export", "tail --no-follow", "tail"] {
        let arguments = format!("{command} --client bank-1 --from {stale_position}");
        let (stdout, stderr) = run_command(&mut cluster.build_command(&arguments), 2).await;
        assert!(stderr.contains(&expected) && !stdout.contains("posted"), "{stdout}{stderr}");
    }
    let arguments = format!("export --client bank-1 --from {resume_position}");
    let (_, stderr) = run_command(&mut cluster.build_command(&arguments), 0).await;
    let (_, flags) = stderr.split_once("continue with").unwrap();
    assert!(flags.contains(&format!("--epoch {}", load_epoch(cluster))), "{stderr}");
    run_command(&mut cluster.build_command(&format!("export --client bank-1 {flags}")), 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merged_tail_yields_no_row_of_a_lost_epoch_after_one_of_the_next() {
    let mut cluster = TestCluster::start_with_topology(Topology {
        regions: vec!["east".to_owned()],
        full_replica_count: Some(1),
        tail_shard_count: Some(2),
        ..Topology::build_small()
    })
    .await;
    let resume_position = submit_transfers(&cluster, "kept").await;
    back_up_cluster(&mut cluster).await;
    let reader = cluster.open_reader(1);
    let mut blocked_tail = reader.tail(resume_position);
    // One shard gets the rows that will be lost, and the other has no replica.
    cluster.kill_nodes(&["replica-east-1"]).unwrap();
    let lost_transfers = build_transfers(1, "lost", 50);
    assert_all_acknowledged(&cluster.submit_postings(lost_transfers).await);
    let stale_position = reader.fetch_head_position().await.unwrap();
    let mut live_tail = reader.tail(resume_position);
    assert_eq!(read_ids(&mut live_tail, stale_position).await.unwrap().len(), 50);
    cluster.kill_node("replica-east-3").unwrap();
    let wait = tokio::time::timeout(Duration::from_millis(500), blocked_tail.receive());
    assert!(wait.await.is_err(), "a tail advanced without one of its shards");
    restore_cluster(&mut cluster, resume_position).await;

    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "new", 60)).await);
    let (end, resume_epoch) = (reader.fetch_head_position().await.unwrap(), load_epoch(&cluster));
    let expected = Err(ClientError::Restored { resume_position, resume_epoch });
    assert_eq!(read_ids(&mut live_tail, end).await, expected);
    let ids = read_ids(&mut blocked_tail, end).await.unwrap();
    assert!(ids.len() == 60 && ids.iter().all(|id| id.starts_with("new-")), "{ids:?}");
    assert_eq!(
        (blocked_tail.get_epoch(), reader.fetch_epoch().await),
        (resume_epoch, Ok(resume_epoch))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_learns_of_a_restore_on_every_interface_and_resumes() {
    let mut cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    let resume_position = submit_transfers(&cluster, "kept").await;
    let reader = cluster.open_reader(1);
    assert_eq!(reader.fetch_epoch().await, Ok(Epoch(0)));
    let mut unaffected_tail = reader.tail(Position(0));
    read_ids(&mut unaffected_tail, resume_position).await.unwrap();
    back_up_cluster(&mut cluster).await;
    let stale_position = submit_transfers(&cluster, "lost").await;
    let mut live_tail = reader.tail(resume_position);
    assert_eq!(read_ids(&mut live_tail, stale_position).await.unwrap().len(), 5);
    restore_cluster(&mut cluster, resume_position).await;

    // The end of the order is first below the stored position, then at it, and then above it.
    check_commands(&cluster, stale_position, resume_position).await;
    assert_eq!(submit_transfers(&cluster, "new-a").await, stale_position);
    check_commands(&cluster, stale_position, resume_position).await;
    let end = submit_transfers(&cluster, "new-b").await;
    check_commands(&cluster, stale_position, resume_position).await;

    let epoch = load_epoch(&cluster);
    let expected = Err(ClientError::Restored { resume_position, resume_epoch: epoch });
    assert_eq!(read_ids(&mut reader.tail(stale_position), end).await, expected);
    for _ in 0..2 {
        assert_eq!(read_ids(&mut live_tail, end).await, expected);
        assert_eq!(live_tail.get_epoch(), Epoch(0));
    }
    let ids = read_ids(&mut unaffected_tail, end).await.unwrap();
    assert!(ids.len() == 10 && ids.iter().all(|id| id.starts_with("new-")), "{ids:?}");
    assert_eq!((unaffected_tail.get_epoch(), reader.fetch_epoch().await), (epoch, Ok(epoch)));
    let mut resumed_tail = reader.tail_in_epoch(stale_position, epoch);
    assert_eq!(read_ids(&mut resumed_tail, end).await.unwrap(), ids[5..]);

    let api = Api::open(&cluster, "bank-1");
    for follow in [true, false] {
        let path = format!("stream?from={stale_position}&follow={follow}");
        let error = api.get_json(&path, 412).await;
        assert_eq!(error["resume_position"], resume_position.to_string());
        assert_eq!(error["resume_epoch"], epoch.to_string());
    }
    let line = api.open_stream(&format!("from={resume_position}")).await.read_line().await.unwrap();
    validate_line(&line);
    assert_eq!(line["epoch"], epoch.to_string());
    let lines = api.read_stream(&format!("from={stale_position}&epoch={epoch}&follow=false")).await;
    assert_eq!(select_field(lines, "transaction_id"), serde_json::json!(ids[5..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statement_continues_after_a_restore_only_within_the_kept_positions() {
    let mut cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    // Each account of the bank gets several entries.
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "kept", 2000)).await);
    let mut reader = cluster.open_reader(1);
    let resume_position = reader.fetch_head_position().await.unwrap();
    back_up_cluster(&mut cluster).await;
    let stale_position = submit_transfers(&cluster, "lost").await;
    let whole_query =
        StatementQuery { limit: 1, ..StatementQuery::new(AccountId(ACCOUNTS_PER_CLIENT)) };
    let kept_query = StatementQuery { to: Some(Position(resume_position.0 - 1)), ..whole_query };
    let mut next_queries = Vec::new();
    for query in [whole_query, kept_query] {
        let page = reader.fetch_statement_page(stale_position, &query).await.unwrap();
        next_queries.push(query.build_next_query(&page).unwrap());
    }
    let kept_page = reader.fetch_statement_page(Position(0), &next_queries[1]).await.unwrap();
    let path = format!("statement?account={ACCOUNTS_PER_CLIENT}&limit=1");
    let first_page = Api::open(&cluster, "bank-1").get_json(&path, 200).await;
    restore_cluster(&mut cluster, resume_position).await;

    // The new order is still shorter than the reader's last answer.
    let epoch = load_epoch(&cluster);
    for min_position in [Position(0), stale_position] {
        let page = reader.fetch_statement_page(min_position, &next_queries[1]).await.unwrap();
        assert_eq!((&page.entries, page.epoch), (&kept_page.entries, epoch));
    }
    let list_query = lanecast_ledger::AccountListQuery { from: AccountId(1), ..Default::default() };
    let account_page =
        reader.fetch_account_page_after_head(stale_position, &list_query).await.unwrap();
    assert_eq!(account_page.position, resume_position);
    let read = reader.fetch_account_page(stale_position, &list_query);
    let outcome = tokio::time::timeout(Duration::from_millis(500), read).await;
    assert!(outcome.is_err(), "a page is below min_position={stale_position}: {outcome:?}");
    assert_eq!(submit_transfers(&cluster, "new").await, stale_position);
    let expected = Err(ClientError::Restored { resume_position, resume_epoch: epoch });
    for reader in [&mut reader, &mut cluster.open_reader(1)] {
        assert_eq!(reader.fetch_statement_page(stale_position, &next_queries[0]).await, expected);
        reader.fetch_statement_page(stale_position, &whole_query).await.unwrap();
    }
    let path = format!("statement?{}", first_page["next"].as_str().unwrap());
    let error = Api::open(&cluster, "bank-1").get_json(&path, 412).await;
    assert_eq!(error["resume_position"], resume_position.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_replica_directories_without_an_epoch_bar_no_restored_log() {
    let mut cluster = TestCluster::start().await;
    back_up_cluster(&mut cluster).await;
    submit_transfers(&cluster, "lost").await;
    let members = cluster.fetch_members("lane-east-1").await;
    let mut replica_names = list_node_names(&cluster);
    replica_names.retain(|name| name.starts_with("replica"));
    let paths = replica_names.iter().map(|name| cluster.get_directory().get_node_data_path(name));
    let paths = Vec::from_iter(paths);
    for path in &paths {
        wait_until("the replica stores frontiers from after the backup", async || {
            let frontiers = lanecast_replica::load_stored_frontiers(cluster.get_config(), path);
            (members.iter())
                .all(|member| frontiers[member.lane.to_index()].index >= member.commit_index)
        })
        .await;
    }
    extract_backups(&mut cluster, |name| name.starts_with("lane")).await;
    // Version 0.2.0 writes no such file.
    paths.iter().for_each(|path| fs::remove_file(path.join("replica/standing")).unwrap());
    cluster.run_operation("restore --new-epoch").await;
    start_nodes(&mut cluster).await;
    submit_transfers(&cluster, "new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_a_directory_of_another_generation() {
    let mut cluster = TestCluster::start().await;
    back_up_cluster(&mut cluster).await;
    extract_backups(&mut cluster, |_| true).await;
    cluster.run_operation("restore --new-epoch").await;
    start_nodes(&mut cluster).await;
    let epochs_path = cluster.get_directory().get_node_data_path(LATER_NODE).join("epochs");
    wait_until("the node records the epoch", async || epochs_path.exists()).await;
    extract_backups(&mut cluster, |name| name != LATER_NODE).await;
    cluster.assert_refused_operation("restore --new-epoch", "is of another epoch than").await;
    cluster.run_operation("restore --new-epoch lane-east-1 lane-central-1").await;
    let command = format!("restore apply {LATER_NODE}");
    cluster.assert_refused_operation(&command, "was not planned with this directory").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_a_directory_from_before_a_forced_recovery() {
    let mut cluster = TestCluster::start().await;
    back_up_cluster(&mut cluster).await;
    // The entry that `lane recover` adds.
    let mut editor = ClusterEditor::open(cluster.get_directory().get_config_path()).unwrap();
    let first_position = Position(0);
    let recovery = Restore { epoch: 1, first_position, generation_id: None, archive_segment: None };
    editor.commit_restore(recovery).unwrap();
    drop(editor);
    let epochs_path = cluster.get_directory().get_node_data_path(LATER_NODE).join("epochs");
    wait_until("the node records the epoch", async || epochs_path.exists()).await;
    extract_backups(&mut cluster, |name| name != LATER_NODE).await;
    cluster.assert_refused_operation("restore --new-epoch", "is of another epoch than").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_admits_a_node_that_was_stopped_before_it_recorded_its_epoch() {
    let mut cluster = TestCluster::start().await;
    let names = list_node_names(&cluster);
    cluster.kill_nodes(&names).unwrap();
    cluster.run_operation("restore --new-epoch").await;
    start_nodes(&mut cluster).await;
    let paths = ["lane-east-1", "lane-west-1"]
        .map(|name| cluster.get_directory().get_node_data_path(name).join("epochs"));
    wait_until("the nodes record the epoch", async || paths.iter().all(|path| path.exists())).await;
    cluster.kill_nodes(&names).unwrap();
    // A node writes this file up to 100 ms after it has begun to vote.
    fs::remove_file(&paths[1]).unwrap();
    let output = cluster.run_operation("restore --new-epoch").await;
    assert!(output.contains("lane-west-1 is restored"), "{output}");
}

/// Returns the calls of a backup, and those that only [`LATER_NODE`] has. All nodes are then stopped.
async fn extract_backups_beside_later_directory(cluster: &mut TestCluster) -> [Vec<Call>; 2] {
    let kept_calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    back_up_cluster(cluster).await;
    let later_calls = cluster.submit_postings(build_transfers(1, "later", 5)).await;
    let end = cluster.open_reader(1).fetch_head_position().await.unwrap();
    cluster.wait_until_position_is_logged(end).await;
    extract_backups(cluster, |name| name != LATER_NODE).await;
    assert_all_acknowledged(&later_calls);
    [kept_calls, later_calls]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_directory_that_the_manifest_lacks_gets_no_vote() {
    let mut cluster = TestCluster::start().await;
    let [mut calls, _] = extract_backups_beside_later_directory(&mut cluster).await;
    let mut names = list_node_names(&cluster);
    names.retain(|name| name != LATER_NODE);
    cluster.run_operation(&format!("restore --new-epoch {}", names.join(" "))).await;
    let (apply, start) =
        (format!("restore apply {LATER_NODE}"), format!("node --name {LATER_NODE}"));
    cluster.assert_refused_operation(&start, "from before the last restore").await;
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    calls.extend(cluster.submit_postings(build_transfers(1, "new", 5)).await);
    cluster.assert_refused_operation(&apply, "was not planned with this directory").await;
    cluster.run_operation(&format!("restore inspect {LATER_NODE}")).await;
    cluster.assert_refused_operation(&apply, "was not planned with this directory").await;
    cluster.assert_refused_operation(&start, "was inspected for a restore").await;

    cluster.wipe_node(LATER_NODE).unwrap();
    cluster.restart_node(LATER_NODE).unwrap();
    cluster.wait_until_rejoined(LATER_NODE).await;
    calls.extend(cluster.submit_postings(build_transfers(1, "later", 5)).await);
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
}

/// The other directories would assign its positions again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_directory_in_the_manifest_is_continued_by_every_lane() {
    let mut cluster = TestCluster::start().await;
    let mut calls = extract_backups_beside_later_directory(&mut cluster).await.concat();
    cluster.run_operation("restore --new-epoch").await;
    start_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    calls.extend(cluster.submit_postings(build_transfers(1, "new", 5)).await);
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_directory_is_refused_if_another_lane_lacks_its_order() {
    let topology = Topology { lane_count: 2, lane_node_count: 6, ..Topology::build_small() };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    extract_backups_beside_later_directory(&mut cluster).await;
    cluster.assert_refused_operation("restore --new-epoch", "not of one backup").await;
    assert_eq!(load_epoch(&cluster), Epoch(0));
    cluster.wipe_node(LATER_NODE).unwrap();
    cluster.run_operation("restore --new-epoch").await;
    start_nodes(&mut cluster).await;
    submit_transfers(&cluster, "new").await;
}
