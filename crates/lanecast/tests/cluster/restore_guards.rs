//! What a restore refuses, whom it excludes from the archive, and which position it states.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use lanecast_archive::{Archive, Segment};
use lanecast_client::fetch_frontiers;
use lanecast_protocol::{Endpoint, HistoryPolicy, Position, Restore, Role};
use lanecast_setup::ClusterEditor;
use lanecast_storage::{DataDirectory, NodeIdentity};
use lanecast_testbed::cluster::RestoreMode;
use lanecast_transport::{ClientCredentials, Connector, load_cluster_config};
use tokio::process::Command;

use crate::archive_restore::{
    archive_whole_order, find_last_block, load_last_restore, start_stopped_nodes, wipe_all_nodes,
};
use crate::backup::wait_for_log_line;
use crate::monitoring::wait_until_all_ready;
use crate::support::*;

const NODE: &str = "lane-east-1";
const REFUSAL_LINE: &str = "the cluster was restored; refusing all clients";
const REPEAT_REFUSAL: &str = "lane-east-1 was restored in this epoch before";

/// With the default intervals, an idle order adds no segment.
async fn start_archiving_cluster() -> TestCluster {
    TestCluster::start_with_options(|options| {
        options.retention.history = HistoryPolicy::Archive;
        options.retention.archive_url = Some("archive".to_owned());
    })
    .await
}

/// Returns the epochs of the cluster file, and the `generation_id` of the archive's head.
async fn read_epoch_state(cluster: &TestCluster) -> (Vec<Restore>, Option<u64>) {
    let config = load_cluster_config(cluster.get_directory().get_config_path()).unwrap();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    let head = archive.read_head(config.cluster_id, None).await.unwrap().unwrap();
    (config.restores.clone(), head.contents.generation_id)
}

fn kill_all_nodes(cluster: &mut TestCluster) {
    let names = Vec::from_iter(cluster.get_config().nodes.iter().map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
}

async fn copy_directory(source: &Path, target: &Path) {
    run_command(Command::new("cp").arg("-r").arg(source).arg(target), 0).await;
}

/// Leaves what a new machine has: the cluster file, the credentials and the archive.
fn remove_local_markers(cluster: &TestCluster) {
    fs::remove_dir_all(cluster.get_directory().get_path().join("restored-voters")).unwrap();
}

/// `command` fails after it has created the marker of `NODE` in the archive.
async fn interrupt_and_repeat_restore(cluster: &TestCluster, command: &str) {
    let conflicting_file_path = cluster.get_directory().get_path().join("restored-voters");
    fs::write(&conflicting_file_path, []).unwrap();
    let (_, message) = run_command(&mut cluster.build_command(command), 2).await;
    assert!(message.contains("cannot create"), "{message}");
    fs::remove_file(conflicting_file_path).unwrap();
    let output = cluster.run_operation(&format!("restore {NODE}")).await;
    assert!(output.contains("is restored"), "{output}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_restore_spares_an_idle_cluster_starts_no_epoch_on_damage_and_gives_one_vote() {
    let mut cluster = start_archiving_cluster().await;
    archive_whole_order(&cluster).await;
    let new_epoch = format!("restore --from-archive --new-epoch {NODE}");
    let spare_path = cluster.get_directory().get_path().join("spare");
    let command = format!("{new_epoch} --data-directory {}", spare_path.display());
    cluster.assert_refused_operation(&command, "the cluster still runs").await;

    wipe_all_nodes(&mut cluster);
    let block_path = find_last_block(&cluster);
    fs::rename(&block_path, &spare_path).unwrap();
    cluster.assert_refused_operation(&new_epoch, "the object is missing").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
    fs::rename(&spare_path, &block_path).unwrap();

    interrupt_and_repeat_restore(&cluster, &new_epoch).await;
    cluster.wipe_node(NODE).unwrap();
    remove_local_markers(&cluster);
    cluster.assert_refused_operation("restore", REPEAT_REFUSAL).await;
    cluster.run_operation("restore lane-central-1 lane-west-1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_fences_the_archive_of_a_stopped_cluster_and_gives_one_vote() {
    let mut cluster = start_archiving_cluster().await;
    let (directory, end) = (cluster.get_directory().clone(), archive_whole_order(&cluster).await);
    cluster.back_up_node(NODE).unwrap();
    cluster.kill_node(NODE).unwrap();
    let new_epoch = format!("restore --new-epoch {NODE}");
    cluster.assert_refused_operation(&new_epoch, "the cluster still runs").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));

    kill_all_nodes(&mut cluster);
    interrupt_and_repeat_restore(&cluster, &new_epoch).await;
    let restore = load_last_restore(&cluster);
    assert_eq!(read_epoch_state(&cluster).await, (vec![restore], restore.generation_id));
    cluster.run_operation(&format!("verify --to {}", end.0 - 1)).await;

    let unused_path = directory.get_path().join("unused");
    let node = cluster.get_config().find_node_by_name("lane-west-1").unwrap().id;
    DataDirectory::initialize(&unused_path, NodeIdentity::new(cluster.get_config(), node)).unwrap();
    let command = format!("restore lane-west-1 --data-directory {}", unused_path.display());
    cluster.assert_refused_operation(&command, "so that is no backup").await;

    // Either marker suffices.
    cluster.restore_node(NODE, RestoreMode::Copy).unwrap();
    let (archive_path, moved_path) =
        (directory.get_path().join("archive"), directory.get_path().join("moved"));
    fs::rename(&archive_path, &moved_path).unwrap();
    cluster.assert_refused_operation("restore", REPEAT_REFUSAL).await;
    fs::rename(&moved_path, &archive_path).unwrap();
    remove_local_markers(&cluster);
    cluster.assert_refused_operation("restore", REPEAT_REFUSAL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_an_archive_with_segments_from_after_the_backup() {
    let mut cluster = start_archiving_cluster().await;
    archive_whole_order(&cluster).await;
    cluster.back_up_node(NODE).unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "later", 5)).await);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    crate::archive::wait_until_archived(&cluster, end).await;
    kill_all_nodes(&mut cluster);
    cluster.restore_node(NODE, RestoreMode::Copy).unwrap();
    let command = format!("restore --new-epoch {NODE}");
    cluster.assert_refused_operation(&command, "after the backup's last_round").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_an_archived_entry_that_a_majority_lacks() {
    let mut cluster = start_archiving_cluster().await;
    archive_whole_order(&cluster).await;
    kill_all_nodes(&mut cluster);
    let config = load_cluster_config(cluster.get_directory().get_config_path()).unwrap();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    let head = archive.read_head(config.cluster_id, None).await.unwrap().unwrap();
    let mut contents = head.contents.clone();
    (contents.blocks, contents.sample) = (Vec::new(), None);
    contents.end.order_point.round.0 += 1;
    contents.end.entries[0].index.0 += 1_000_000;
    let segment = Segment::new(config.cluster_id, Some(&head), contents);
    archive.append_segment(segment.into()).await.unwrap();
    cluster.assert_refused_operation("restore --new-epoch", "most members of lane=0 lack").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_states_the_position_of_a_forced_recovery_that_the_backup_precedes() {
    let mut cluster = TestCluster::start().await;
    let directory = cluster.get_directory().clone();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 20)).await);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    wait_until("the log states the end of the order", async || {
        let members = cluster.fetch_members(NODE).await;
        members.iter().any(|member| member.membership.order_point.position == end)
    })
    .await;
    wait_until_all_ready(&cluster).await;
    kill_all_nodes(&mut cluster);
    let (data_path, earlier_path) =
        (directory.get_node_data_path(NODE), directory.get_path().join("earlier"));
    copy_directory(&data_path, &earlier_path).await;

    // The entry that `lane recover` adds.
    let mut editor = ClusterEditor::open(directory.get_config_path()).unwrap();
    let first_position = Position(5);
    let recovery = Restore { epoch: 1, first_position, generation_id: None, archive_segment: None };
    editor.commit_restore(recovery).unwrap();
    drop(editor);
    start_stopped_nodes(&mut cluster).await;
    wait_until("the node records the epoch", async || data_path.join("epochs").exists()).await;
    kill_all_nodes(&mut cluster);

    let recovered_file = fs::read(directory.get_config_path()).unwrap();
    for (path, expected) in [(earlier_path, first_position), (data_path, end)] {
        fs::write(directory.get_config_path(), &recovered_file).unwrap();
        let command = format!("restore --new-epoch {NODE} --data-directory {}", path.display());
        cluster.run_operation(&command).await;
        assert_eq!(load_last_restore(&cluster).first_position, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_raises_the_soft_open_file_limit() {
    let mut cluster = TestCluster::start().await;
    kill_all_nodes(&mut cluster);
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -Sn 12 && exec \"$0\" restore --new-epoch --cluster \"$1\""]);
    command.arg(env!("CARGO_BIN_EXE_lanecast")).arg(cluster.get_directory().get_config_path());
    let (output, _) = run_command(&mut command, 0).await;
    assert_eq!(output.matches("is restored").count(), cluster.get_config().nodes.len(), "{output}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_and_lane_nodes_state_the_entries_of_their_summaries() {
    let cluster = TestCluster::start().await;
    let directory = cluster.get_directory();
    let config = load_cluster_config(directory.get_config_path()).unwrap();
    let credentials = ClientCredentials::load(directory.get_client_path("operator")).unwrap();
    let node = config.find_node_by_name(NODE).unwrap().id;
    let connector = Connector::new(config, &credentials).unwrap();
    let members = cluster.fetch_members(NODE).await;
    for role in [Role::Lane, Role::Gateway] {
        wait_until("the frontiers pass the earlier commits", async || {
            let entries = fetch_frontiers(&connector, Endpoint { node, role }).await.unwrap();
            members.iter().all(|member| entries[member.lane.to_index()].index > member.commit_index)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_counts_nodes_that_refuse_its_certificate_as_running() {
    let mut cluster = start_archiving_cluster().await;
    cluster.kill_node(NODE).unwrap();
    let revision = load_cluster_config(cluster.get_directory().get_config_path()).unwrap().revision;
    cluster.run_operation(&format!("certificate revoke --node {NODE}")).await;
    for name in ["lane-central-1", "lane-west-1"] {
        let path = cluster.get_directory().get_node_data_path(name).join("adopted-cluster.toml");
        let has_revocation =
            || load_cluster_config(&path).is_ok_and(|config| config.revision > revision);
        wait_until("the node adopts the revocation", async || has_revocation()).await;
    }
    let command = format!("restore --new-epoch {NODE}");
    cluster.assert_refused_operation(&command, "the cluster still runs").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_gives_votes_only_to_directories_of_one_age() {
    let mut cluster = TestCluster::start().await;
    let earlier_names = ["lane-central-1", "lane-west-1"];
    earlier_names.iter().for_each(|name| cluster.back_up_node(name).unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    let calls = cluster.submit_postings(build_transfers(1, "later", 5)).await;
    assert_all_acknowledged(&calls);
    wait_until_all_ready(&cluster).await;
    kill_all_nodes(&mut cluster);
    let directory = cluster.get_directory().clone();
    let (data_path, later_path) =
        (directory.get_node_data_path(earlier_names[0]), directory.get_path().join("later"));
    copy_directory(&data_path, &later_path).await;
    earlier_names.iter().for_each(|name| cluster.restore_node(name, RestoreMode::Copy).unwrap());

    // The operator has not replaced the directory of `NODE`.
    cluster.assert_refused_operation("restore --new-epoch", "would have no majority").await;
    cluster.run_operation("restore --new-epoch lane-central-1").await;
    cluster.assert_refused_operation(&format!("restore {NODE}"), "extract the same backup").await;

    // One node was stopped early for the backup.
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(later_path, data_path).unwrap();
    let output = cluster.run_operation("restore --new-epoch").await;
    assert_eq!(output.matches("votes only once it has caught up").count(), 1, "{output}");
    start_stopped_nodes(&mut cluster).await;
    cluster.wait_until_rejoined("lane-west-1").await;
    assert!(cluster.read_log("lane-west-1").contains("origin=Copy"));
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_admits_a_node_that_stopped_early_after_a_restore_of_an_older_backup() {
    let mut cluster = TestCluster::start().await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 5)).await);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let early_node = "lane-west-1";
    wait_until("the log states the end of the order", async || {
        let members = cluster.fetch_members(early_node).await;
        members.iter().any(|member| member.membership.order_point.position == end)
    })
    .await;
    cluster.kill_node(early_node).unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    kill_all_nodes(&mut cluster);

    // The entry that the restore of an older backup adds.
    let (first_position, generation_id) = (Position(0), Some(7));
    let restore = Restore { epoch: 1, first_position, generation_id, archive_segment: None };
    let mut editor = ClusterEditor::open(cluster.get_directory().get_config_path()).unwrap();
    editor.commit_restore(restore).unwrap();
    drop(editor);
    cluster.run_operation("restore --new-epoch").await;
}

/// An open bug: see `journal/bug-early-stop-loses-restored-majority.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the restore leaves one voter of three")]
async fn cold_restore_keeps_a_majority_with_an_early_stopped_and_an_empty_member() {
    /// Exceeds the 841 rounds that `restore` tolerates by two recording intervals.
    const STOP_DIFFERENCE_ROUND_COUNT: u64 = 1250;
    let mut cluster = TestCluster::start().await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 5)).await);
    wait_until_all_ready(&cluster).await;
    cluster.wait_until_backup_is_redundant().await;
    cluster.kill_node("lane-west-1").unwrap();
    let fetch_logged_round = async || {
        let members = cluster.fetch_members(NODE).await;
        members.iter().map(|member| member.membership.order_point.round.0).max().unwrap_or(0)
    };
    let last_round = fetch_logged_round().await + STOP_DIFFERENCE_ROUND_COUNT;
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    wait_until("the log states last_round", async || fetch_logged_round().await >= last_round)
        .await;
    kill_all_nodes(&mut cluster);
    cluster.wipe_node("lane-central-1").unwrap();

    cluster.run_operation(&format!("restore --new-epoch {NODE}")).await;
    let output = cluster.run_operation("restore lane-west-1").await;
    assert!(!output.contains("votes only once"), "the restore leaves one voter of three: {output}");
}

/// An open bug: see `journal/bug-second-restore-of-a-voter.md`. The last nodes hold and observe what
/// they would in a first restore without the central region.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a second restore has reassigned an acknowledged position")]
async fn second_cold_restore_without_any_marker_reassigns_no_position() {
    let mut cluster = TestCluster::start().await;
    let directory = cluster.get_directory().clone();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 5)).await);
    wait_until_all_ready(&cluster).await;
    cluster.wait_until_backup_is_redundant().await;
    kill_all_nodes(&mut cluster);
    let (data_path, backup_path) =
        (directory.get_node_data_path(NODE), directory.get_path().join("backup"));
    copy_directory(&data_path, &backup_path).await;
    cluster.run_operation("restore --new-epoch").await;
    let mut positions = Vec::new();
    for region in ["central", "west"] {
        for name in [NODE.to_owned(), format!("lane-{region}-1"), format!("replica-{region}-1")] {
            cluster.restart_node(&name).unwrap();
        }
        let calls = cluster.submit_postings(build_transfers(1, region, 1)).await;
        positions.push(calls[0].status.get_position());
        kill_all_nodes(&mut cluster);
        fs::remove_dir_all(&data_path).unwrap();
        copy_directory(&backup_path, &data_path).await;
        remove_local_markers(&cluster);
        cluster.run_operation(&format!("restore {NODE}")).await;
    }
    assert!(
        positions[0].is_none() || positions[0] != positions[1],
        "a second restore has reassigned an acknowledged position"
    );
}

/// Restores a copy of the stopped `NODE` with a copy of the cluster file, as on another machine. Returns
/// the path of that file.
async fn restore_elsewhere(cluster: &TestCluster) -> PathBuf {
    let directory = cluster.get_directory();
    let other_path = directory.get_path().join("other");
    fs::create_dir_all(other_path.join("nodes")).unwrap();
    let node_path = Path::new("nodes").join(NODE);
    copy_directory(&directory.get_path().join(&node_path), &other_path.join(&node_path)).await;
    let config_path = other_path.join("cluster.toml");
    fs::copy(directory.get_config_path(), &config_path).unwrap();
    cluster
        .run_operation(&format!("restore --new-epoch --cluster {}", config_path.display()))
        .await;
    config_path
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_processes_that_reach_a_restored_node_refuse_their_clients() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(NODE).unwrap();
    let config_path = restore_elsewhere(&cluster).await;
    let command = format!("node --name {NODE} --cluster {}", config_path.display());
    let _node =
        cluster.build_command(&command).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for name in ["lane-central-1", "lane-west-1"] {
        wait_for_log_line(&cluster, name, REFUSAL_LINE).await;
    }
    let output = cluster.build_command("export --timeout 2").output().await.unwrap();
    assert!(!output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_replica_that_finds_a_later_epoch_in_the_archive_refuses_its_clients() {
    let cluster = start_archiving_cluster().await;
    let mut config = load_cluster_config(cluster.get_directory().get_config_path()).unwrap();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    archive_whole_order(&cluster).await;
    let (first_position, generation_id) = (Position(0), Some(7));
    let restore = Restore { epoch: 9, first_position, generation_id, archive_segment: None };
    std::sync::Arc::make_mut(&mut config).restores.push(restore);
    let head = archive.read_head(config.cluster_id, None).await.unwrap();
    archive.append_fence(&config, head).await.unwrap();
    for name in crate::archive::REPLICA_NAMES {
        wait_for_log_line(&cluster, name, REFUSAL_LINE).await;
    }
    let (_, message) = run_command(&mut cluster.build_command("export --timeout 2"), 2).await;
    assert!(message.contains("from before the last restore"), "{message}");
}

/// These processes observe what those of a cluster observe that has lost one node.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a discarded order has acknowledged a posting")]
async fn earlier_majority_that_reaches_nothing_of_the_restore_acknowledges_nothing() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(NODE).unwrap();
    restore_elsewhere(&cluster).await;
    let calls = cluster.submit_postings(build_transfers(1, "discarded", 1)).await;
    assert!(!calls[0].status.is_acknowledged(), "a discarded order has acknowledged a posting");
}
