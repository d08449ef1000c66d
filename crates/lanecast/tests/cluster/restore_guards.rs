//! What a restore refuses, whom it excludes from the archive, and which position it states.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use lanecast_archive::{Archive, Segment};
use lanecast_client::fetch_frontiers;
use lanecast_node_storage::{Inventory, decode_restore_file, encode_restore_file};
use lanecast_protocol::{Endpoint, Generation, HistoryPolicy, Position, Restore, Role};
use lanecast_setup::ClusterEditor;
use lanecast_storage::disk::SystemDisk;
use lanecast_storage::{DataDirectory, GenerationFile, GenerationRecord, NodeIdentity};
use lanecast_testbed::cluster::{PortReservation, RestoreMode};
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
const LANE_NAMES: [&str; 3] = [NODE, "lane-central-1", "lane-west-1"];
const REPEAT_REFUSAL: &str = "was not planned with this directory of lane-east-1";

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

/// Plans a restore, and applies it to `NODE` in two attempts. The first fails just before it ends.
async fn interrupt_and_repeat_restore(cluster: &TestCluster, flags: &str) {
    cluster.run_operation(&format!("restore inspect {flags}")).await;
    let start = format!("node --name {NODE}");
    cluster.assert_refused_operation(&start, "was inspected for a restore").await;
    cluster.run_operation(&format!("restore plan {flags}")).await;
    let data_path = cluster.get_directory().get_node_data_path(NODE);
    // A restore from the archive first deletes the node's files, but not those of the nonce.
    let conflicting_path = data_path.join(match flags.is_empty() {
        true => "generation.tmp",
        false => "restore-nonce.applying",
    });
    fs::create_dir(&conflicting_path).unwrap();
    let apply = format!("restore apply {NODE}");
    cluster.assert_refused_operation(&apply, "the restore is incomplete").await;
    cluster.assert_refused_operation(&start, "is incomplete").await;
    fs::remove_dir(conflicting_path).unwrap();
    let output = cluster.run_operation(&apply).await;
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
    let (block_path, spare_path) = (find_last_block(&cluster), spare_path.with_extension("block"));
    fs::rename(&block_path, &spare_path).unwrap();
    let command = "restore --from-archive --new-epoch";
    cluster.assert_refused_operation(command, "the object is missing").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
    fs::rename(&spare_path, &block_path).unwrap();

    wipe_all_nodes(&mut cluster);
    interrupt_and_repeat_restore(&cluster, "--from-archive").await;
    cluster.wipe_node(NODE).unwrap();
    let output = cluster.run_operation("restore apply").await;
    assert!(output.contains("lane-east-1 is not in the manifest"), "{output}");
    assert_eq!(fs::read_dir(cluster.get_directory().get_node_data_path(NODE)).unwrap().count(), 0);
    cluster.run_operation(&format!("restore inspect --from-archive {NODE}")).await;
    cluster.assert_refused_operation("restore apply", REPEAT_REFUSAL).await;
    cluster.wipe_node(NODE).unwrap();
    start_stopped_nodes(&mut cluster).await;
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
    interrupt_and_repeat_restore(&cluster, "").await;
    let restore = load_last_restore(&cluster);
    assert_eq!(read_epoch_state(&cluster).await, (vec![restore], restore.generation_id));
    cluster.run_operation(&format!("verify --to {}", end.0 - 1)).await;

    let unused_path = directory.get_path().join("unused");
    let node = cluster.get_config().find_node_by_name("lane-west-1").unwrap().id;
    DataDirectory::initialize(&unused_path, NodeIdentity::new(cluster.get_config(), node)).unwrap();
    let command = format!("restore inspect lane-west-1 --data-directory {}", unused_path.display());
    cluster.assert_refused_operation(&command, "so that is no backup").await;

    // A copy of an inspected directory has its nonce, and a second extraction has none.
    let copy_path = directory.get_path().join("copy");
    copy_directory(&directory.get_node_data_path("lane-west-1"), &copy_path).await;
    let command = format!("restore apply lane-west-1 --data-directory {}", copy_path.display());
    cluster.assert_refused_operation(&command, "was not planned with this directory").await;
    cluster.run_operation("restore apply").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.restore_node(NODE, RestoreMode::Copy).unwrap();
    cluster.assert_refused_operation(&format!("restore apply {NODE}"), REPEAT_REFUSAL).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_an_archive_with_segments_from_after_the_backup() {
    let mut cluster = start_archiving_cluster().await;
    archive_whole_order(&cluster).await;
    kill_all_nodes(&mut cluster);
    let paths = LANE_NAMES.map(|name| cluster.get_directory().get_node_data_path(name));
    for path in &paths {
        copy_directory(path, &path.with_extension("backup")).await;
    }
    start_stopped_nodes(&mut cluster).await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "later", 1)).await);
    archive_whole_order(&cluster).await;
    kill_all_nodes(&mut cluster);
    LANE_NAMES.iter().for_each(|name| cluster.restore_node(name, RestoreMode::Copy).unwrap());
    cluster
        .assert_refused_operation("restore --new-epoch", "archive is from after the backup")
        .await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_refuses_an_archived_entry_that_differs_from_the_logs() {
    let mut cluster = start_archiving_cluster().await;
    archive_whole_order(&cluster).await;
    kill_all_nodes(&mut cluster);
    let config = load_cluster_config(cluster.get_directory().get_config_path()).unwrap();
    let archive = Archive::open(config.retention.get_archive_url().unwrap(), []).unwrap();
    let head = archive.read_head(config.cluster_id, None).await.unwrap().unwrap();
    let mut contents = head.contents.clone();
    (contents.blocks, contents.sample) = (Vec::new(), None);
    contents.end.order_point.round.0 += 1;
    contents.end.entries[0].hash.0 ^= 1;
    let segment = Segment::new(config.cluster_id, Some(&head), contents);
    archive.append_segment(segment.into()).await.unwrap();
    cluster.assert_refused_operation("restore --new-epoch", "the latest log of lane 0").await;
    assert_eq!(read_epoch_state(&cluster).await, (Vec::new(), None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_states_the_position_of_a_forced_recovery_that_the_backup_precedes() {
    let mut cluster = TestCluster::start().await;
    let directory = cluster.get_directory().clone();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 20)).await);
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    cluster.wait_until_position_is_logged(end).await;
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
        let command = format!("restore inspect {NODE} --data-directory {}", path.display());
        cluster.run_operation(&command).await;
        for name in &LANE_NAMES[1..] {
            cluster.wipe_node(name).unwrap();
            cluster.run_operation(&format!("restore inspect {name}")).await;
        }
        cluster.run_operation("restore plan --allow-minority").await;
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

/// Waits until `NODE` has, in every lane, a committed entry that was created after the kill of `killed_name`.
/// An acknowledgement does not show that, because the killed leader may have closed later rounds.
async fn wait_until_logs_pass_killed_node(cluster: &TestCluster, killed_name: &str) {
    let (killed_node, mut members) = (cluster.get_node_id(killed_name), Vec::new());
    wait_until("other nodes lead all lanes", async || {
        let [own, other] = [NODE, LANE_NAMES[1]].map(|name| cluster.fetch_members(name));
        members = [own.await, other.await].concat();
        members.iter().all(|member| member.leader.is_some_and(|leader| leader != killed_node))
    })
    .await;
    wait_until("each lane commits a later entry", async || {
        cluster.fetch_members(NODE).await.iter().all(|later| {
            let mut earlier = members.iter().filter(|member| member.lane == later.lane);
            earlier.all(|member| member.last_index < later.commit_index)
        })
    })
    .await;
}

/// The last nodes hold and observe what they would in a first restore without the central region.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_cold_restore_of_a_node_reassigns_no_position() {
    let mut cluster = TestCluster::start().await;
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "first", 5)).await);
    wait_until_all_ready(&cluster).await;
    cluster.kill_nodes(&LANE_NAMES[2..]).unwrap();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "second", 5)).await);
    wait_until_logs_pass_killed_node(&cluster, LANE_NAMES[2]).await;
    kill_all_nodes(&mut cluster);
    cluster.wipe_node(LANE_NAMES[1]).unwrap();
    let data_path = cluster.get_directory().get_node_data_path(NODE);
    copy_directory(&data_path, &data_path.with_extension("backup")).await;
    let output = cluster.run_operation("restore --new-epoch").await;
    assert!(output.contains("lane-west-1 has the latest log of 0 of the lanes"), "{output}");
    for name in [NODE, "lane-central-1", "replica-east-1", "replica-central-1"] {
        cluster.restart_node(name).unwrap();
    }
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "central", 1)).await);
    kill_all_nodes(&mut cluster);

    cluster.restore_node(NODE, RestoreMode::Copy).unwrap();
    let (apply, start) = (format!("restore apply {NODE}"), format!("node --name {NODE}"));
    cluster.assert_refused_operation(&apply, REPEAT_REFUSAL).await;
    cluster.assert_refused_operation(&start, "from before the last restore").await;
    cluster.run_operation(&format!("restore inspect {NODE}")).await;
    cluster.assert_refused_operation(&apply, REPEAT_REFUSAL).await;
    cluster.assert_refused_operation(&start, "was inspected for a restore").await;
}

/// Copies the stopped `NODE` and the operator's files, as to another machine. Returns the new cluster file, in
/// which the other lane nodes have addresses at which no process answers.
async fn copy_to_other_machine(cluster: &TestCluster) -> (PathBuf, PortReservation) {
    let directory = cluster.get_directory();
    let other_path = directory.get_path().join("other");
    fs::create_dir_all(other_path.join("nodes")).unwrap();
    let names = ["cluster.toml", "issued-certificates.pem"];
    for path in names.map(PathBuf::from).into_iter().chain([Path::new("nodes").join(NODE)]) {
        copy_directory(&directory.get_path().join(&path), &other_path.join(&path)).await;
    }
    let mut editor = ClusterEditor::open(other_path.join("cluster.toml")).unwrap();
    let (ports, addresses) = PortReservation::allocate(2).unwrap();
    let nodes =
        editor.config.nodes.iter_mut().filter(|node| LANE_NAMES[1..].contains(&&*node.name));
    nodes.zip(addresses).for_each(|(node, address)| node.address = address);
    editor.commit_change().unwrap();
    (other_path.join("cluster.toml"), ports)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_processes_that_reach_a_restored_node_refuse_their_clients() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(NODE).unwrap();
    let (config_path, _ports) = copy_to_other_machine(&cluster).await;
    // The operator wrongly gives a running member a successor.
    let credentials = cluster.get_directory().get_node_credentials_path("lane-west-1");
    let successor = format!("lane-west-1 --credentials {}", credentials.display());
    let (inspect, apply) = (format!("inspect {NODE}"), format!("apply {NODE}"));
    for step in [&inspect, &format!("inspect {successor}"), "plan --allow-minority", &apply] {
        cluster.run_operation(&format!("restore {step} --cluster {}", config_path.display())).await;
    }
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
    Arc::make_mut(&mut config).restores.push(restore);
    let head = archive.read_head(config.cluster_id, None).await.unwrap();
    archive.append_fence(&config, head).await.unwrap();
    for name in crate::archive::REPLICA_NAMES {
        wait_for_log_line(&cluster, name, REFUSAL_LINE).await;
    }
    let (_, message) = run_command(&mut cluster.build_command("export --timeout 2"), 2).await;
    assert!(message.contains("from before the last restore"), "{message}");
}

/// These processes observe what those of a cluster observe that has lost one node, so no epoch may start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_majority_that_reaches_nothing_of_the_restore_prevents_it() {
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(NODE).unwrap();
    let restore = format!("restore --new-epoch --allow-minority {NODE}");
    cluster.assert_refused_operation(&restore, "the cluster still runs").await;
    let (config_path, _ports) = copy_to_other_machine(&cluster).await;
    let restore = format!("{restore} --cluster {}", config_path.display());
    cluster.assert_refused_operation(&restore, "fenced or revoked").await;
    for path in [config_path, cluster.get_directory().get_config_path()] {
        assert_eq!(load_cluster_config(path).unwrap().restores, []);
    }
    cluster.restart_node(NODE).unwrap();
    cluster.wait_until_rejoined(NODE).await;
}

/// 192.0.2.0/24 is reserved for documentation, so no machine has such an address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn inspection_on_another_machine_fences_no_node() {
    let mut cluster = TestCluster::start().await;
    kill_all_nodes(&mut cluster);
    let path = cluster.get_directory().get_config_path();
    let contents = fs::read_to_string(&path).unwrap();
    fs::write(&path, contents.replace("127.0.0.1:", "192.0.2.1:")).unwrap();
    cluster.run_operation("restore inspect").await;
    let inventory_path =
        cluster.get_directory().get_path().join(format!("restore/{NODE}.inventory"));
    let inventory: Inventory = decode_restore_file(&fs::read(inventory_path).unwrap()).unwrap();
    assert_eq!(inventory.fenced_address, None);
    fs::write(&path, contents).unwrap();
    cluster.assert_refused_operation("restore plan", "fenced or revoked").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_and_outdated_restore_files_are_refused() {
    let mut cluster = TestCluster::start().await;
    kill_all_nodes(&mut cluster);
    cluster.assert_refused_operation("restore plan", "has no inventory").await;
    cluster.run_operation("restore inspect").await;
    let directory = cluster.get_directory().get_path().join("restore");
    for (name, step) in [("lane-east-1.inventory", "restore plan"), ("manifest", "restore apply")] {
        let bytes = fs::read(directory.join(name)).unwrap();
        fs::write(directory.join(name), &bytes[..bytes.len() - 1]).unwrap();
        cluster.assert_refused_operation(step, "is damaged").await;
        fs::write(directory.join(name), bytes).unwrap();
        cluster.run_operation(step).await;
    }
    cluster.assert_refused_operation("restore plan", "inspect the node again").await;
    let manifest = fs::read(directory.join("manifest")).unwrap();
    cluster.run_operation("restore --new-epoch").await;
    fs::write(directory.join("manifest"), manifest).unwrap();
    cluster.assert_refused_operation("restore apply", "copy both files").await;
}

/// Version 0.3.0 has left the comparison of the logs to the nodes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unchecked_restore_of_an_earlier_release_starts_only_after_a_manifest() {
    let mut cluster = TestCluster::start().await;
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    kill_all_nodes(&mut cluster);
    let (first_position, generation_id) = (Position(0), Some(7));
    let restore = Restore { epoch: 1, first_position, generation_id, archive_segment: None };
    let mut editor = ClusterEditor::open(cluster.get_directory().get_config_path()).unwrap();
    editor.commit_restore(restore).unwrap();
    drop(editor);
    for name in LANE_NAMES {
        let path = cluster.get_directory().get_node_data_path(name);
        let record =
            GenerationRecord { nonce: 0, generation: Some(Generation::Restored { id: 7 }) };
        GenerationFile::new(Arc::new(SystemDisk), &path).store_generation(&record).unwrap();
        fs::write(path.join("wal/restored"), encode_restore_file(&(7_u64, None::<u64>, true)))
            .unwrap();
        let command = format!("node --name {name}");
        cluster.assert_refused_operation(&command, "has not finished its backup check").await;
    }
    cluster.run_operation("restore --new-epoch").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_member_is_excluded_without_an_inventory() {
    let mut cluster = TestCluster::start().await;
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    cluster.wait_until_position_is_logged(end).await;
    kill_all_nodes(&mut cluster);
    cluster.run_operation(&format!("restore inspect {NODE}")).await;
    cluster.assert_refused_operation("restore plan --allow-minority", "fenced or revoked").await;
    cluster.run_operation("certificate revoke --node lane-west-1").await;
    cluster.run_operation("restore plan --allow-minority").await;
    LANE_NAMES[1..].iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.run_operation("certificate rotate --node lane-west-1").await;
    cluster.run_operation("restore apply").await;
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
}
