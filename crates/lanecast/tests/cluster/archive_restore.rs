//! `lanecast restore --from-archive`, after the loss of every data directory.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use lanecast_client::{ClientError, ClientOptions};
use lanecast_protocol::{ClusterConfig, Epoch, HistoryPolicy, IdTime, Position, Restore};
use lanecast_transport::load_cluster_config;

use crate::archive::{REPLICA_NAMES, build_retention, trim_first_positions, wait_until_archived};
use crate::backup::wait_for_log_line;
use crate::expiry::{self, HORIZON, assert_too_old, build_uuid_transfers};
use crate::monitoring::wait_until_all_ready;
use crate::support::*;

const LANE_NAMES: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];
const NEW_EPOCH: &str = "restore --from-archive --new-epoch";
const INSPECT: &str = "restore inspect --from-archive";
const PLAN: &str = "restore plan --from-archive";

async fn start_cluster() -> TestCluster {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    TestCluster::start_with_options(|options| options.retention = retention).await
}

pub fn find_last_block(cluster: &TestCluster) -> PathBuf {
    let blocks = fs::read_dir(cluster.get_directory().get_path().join("archive/blocks")).unwrap();
    blocks.map(|entry| entry.unwrap().path()).max().unwrap()
}

pub fn wipe_all_nodes(cluster: &mut TestCluster) {
    let names = Vec::from_iter(cluster.get_config().nodes.iter().map(|node| node.name.clone()));
    cluster.kill_nodes(&names).unwrap();
    names.iter().for_each(|name| cluster.wipe_node(name).unwrap());
}

pub async fn start_stopped_nodes(cluster: &mut TestCluster) {
    for node in cluster.list_down_nodes() {
        let name = cluster.get_node_name(node);
        cluster.restart_node(&name).unwrap();
    }
    wait_until_all_ready(cluster).await;
}

pub fn load_last_restore(cluster: &TestCluster) -> Restore {
    *load_cluster_config(cluster.get_directory().get_config_path())
        .unwrap()
        .restores
        .last()
        .unwrap()
}

pub async fn archive_whole_order(cluster: &TestCluster) -> Position {
    let end = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    wait_until_archived(cluster, end).await;
    end
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn cluster_that_is_destroyed_under_load_continues_from_its_archive() {
    let mut cluster = start_cluster().await;
    cluster.run_operation(expiry::POLICY_COMMAND).await;
    let expired_postings = build_uuid_transfers(IdTime(HORIZON.0 - 1), 20);
    assert_all_acknowledged(&cluster.submit_postings(expired_postings.clone()).await);
    cluster.run_operation(expiry::COMMAND).await;
    let mut calls = cluster.submit_postings(build_uuid_transfers(HORIZON, 20)).await;
    calls.extend(trim_first_positions(&cluster).await);
    let archived_end = archive_whole_order(&cluster).await;
    let (transactions, times) =
        (cluster.read_transactions(archived_end).await, cluster.read_commit_times().await);

    // The writer pauses and survives, and so does the disk of one lane node.
    let client = ClientOptions { deadline: Duration::from_secs(5), ..build_client_options() };
    let load = Load::start(&cluster, "doomed", LoadOptions { client, ..LoadOptions::default() });
    wait_until_archived(&cluster, Position(archived_end.0 + 3000)).await;
    let ([writer, other_replicas @ ..], [east, central, west]) = (REPLICA_NAMES, LANE_NAMES);
    cluster.pause_node(writer).unwrap();
    load.wait_for_acknowledgements(500).await;
    let reader = cluster.open_reader(2);
    let mut tail = reader.tail(reader.fetch_head_position().await.unwrap());
    tail.receive().await.unwrap();
    cluster.kill_nodes(&[&other_replicas[..], &LANE_NAMES].concat()).unwrap();
    [&other_replicas[..], &[east, central]]
        .concat()
        .iter()
        .for_each(|name| cluster.wipe_node(name).unwrap());
    calls.extend(load.finish_calls().await);

    // Each node is restored by a command of its own, as on its own machine.
    cluster.assert_refused_operation(&format!("{INSPECT} {west}"), "move it aside").await;
    cluster.run_operation(&format!("{INSPECT} {east}")).await;
    cluster.assert_refused_operation(PLAN, "fenced or revoked").await;
    cluster.run_operation(&format!("{INSPECT} {central}")).await;
    cluster.run_operation(PLAN).await;
    cluster.run_operation(&format!("restore apply {east}")).await;
    cluster.resume_node(writer).unwrap();
    cluster.run_operation(&format!("restore apply {central}")).await;
    cluster.assert_refused_operation(&format!("restore apply {west}"), "empty it").await;
    let command = format!("node --name {west}");
    cluster.assert_refused_operation(&command, "from before the last restore").await;
    cluster.wipe_node(west).unwrap();
    for name in [east, central, west].into_iter().chain(other_replicas) {
        cluster.restart_node(name).unwrap();
    }
    wait_for_log_line(&cluster, writer, "stop the processes from before that restore").await;
    cluster.wipe_node(writer).unwrap();
    start_stopped_nodes(&mut cluster).await;

    let Restore { epoch, first_position, .. } = load_last_restore(&cluster);
    let (kept_calls, lost_calls): (Vec<_>, Vec<_>) = (calls.into_iter())
        .filter(|call| call.status.is_acknowledged())
        .partition(|call| call.status.get_position() < Some(first_position));
    assert!(first_position.0 >= archived_end.0 + 3000 && !lost_calls.is_empty());
    let order = cluster.verify_order(&kept_calls).await.transactions;
    assert_eq!(order.len() as u64, first_position.0);
    assert!(order.starts_with(&transactions));
    let expected =
        ClientError::Restored { resume_position: first_position, resume_epoch: Epoch(epoch) };
    // The tail may still hold frames of the old epoch.
    wait_until("the subscriber is told", async || {
        tail.receive().await.err().inspect(|error| assert_eq!(*error, expected)).is_some()
    })
    .await;

    let kept_calls = Vec::from_iter(kept_calls.into_iter().map(|call| {
        let (_, result) = order[call.status.get_position().unwrap().0 as usize];
        Call { result: Some(result), ..call }
    }));
    cluster.assert_deduplication(&kept_calls, &build_client_options()).await;
    // The lanes of the node that started empty return to it.
    cluster.wait_until_ready().await.unwrap();
    assert_too_old(&cluster, &expired_postings).await;
    let command = "lookup --owner 1 --format jsonl trimmed-0";
    let (output, _) = run_command(&mut cluster.build_command(command), 0).await;
    let call = kept_calls
        .iter()
        .find(|call| call.posting.client == 1 && call.posting.id == b"trimmed-0"[..]);
    assert!(
        output.contains(&format!("\"position\":{}", call.unwrap().status.get_position().unwrap())),
        "{output}"
    );
    let retries =
        cluster.submit_new_postings(lost_calls.into_iter().map(|call| call.posting)).await;
    for call in &retries {
        assert!(call.status.get_position() >= Some(first_position), "{call:?}");
    }
    let new_times = cluster.read_commit_times().await;
    assert!(
        new_times.starts_with(&times) && new_times.is_sorted() && new_times.last() > times.last()
    );

    // The node that started empty has copied the IDs, and passes them on.
    let end = archive_whole_order(&cluster).await;
    cluster.run_operation(&format!("verify --to {}", end.0 - 1)).await;
    for name in [east, central] {
        cluster.wipe_node(name).unwrap();
        let output = cluster.run_operation(&format!("restore apply {name}")).await;
        assert!(output.contains("is not in the manifest, and starts empty"), "{output}");
        start_stopped_nodes(&mut cluster).await;
    }
    let calls = [kept_calls, retries].concat();
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_live_cluster_names_damage_and_can_be_repeated() {
    let mut cluster = start_cluster().await;
    let directory = cluster.get_directory().clone();
    let load = Load::start(&cluster, "first", LoadOptions { rate: 300, ..LoadOptions::default() });
    wait_until_archived(&cluster, Position(500)).await;
    cluster.assert_refused_operation(NEW_EPOCH, "is locked by another process").await;
    let spare_path = directory.get_path().join("spare");
    let command = format!("{NEW_EPOCH} lane-east-1 --data-directory {}", spare_path.display());
    cluster.assert_refused_operation(&command, "a replica still writes it").await;
    let mut calls = load.finish_calls().await;
    archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.assert_refused_operation("restore --from-archive", "add --new-epoch").await;
    let contents = fs::read_to_string(directory.get_config_path()).unwrap();
    let mut config = ClusterConfig::from_toml(&contents).unwrap();
    config.settings.state_machine = "key-value".into();
    fs::write(directory.get_config_path(), config.to_toml()).unwrap();
    cluster.assert_refused_operation(NEW_EPOCH, r#"the results of state_machine="ledger""#).await;
    fs::write(directory.get_config_path(), contents).unwrap();

    // Each failure leaves incomplete directories, in which no node starts.
    let block_path = find_last_block(&cluster);
    let segment_path = directory.get_path().join(format!("archive/segments/{:020}", 1));
    for (path, command) in [(&block_path, NEW_EPOCH), (&segment_path, "restore apply")] {
        if command != NEW_EPOCH {
            cluster.run_operation(INSPECT).await;
            cluster.run_operation(PLAN).await;
        }
        let (bytes, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
        let (_, message) = run_command(&mut cluster.build_command(command), 2).await;
        assert!(message.contains(name) && message.contains("do not match its hash"), "{message}");
        fs::remove_file(path).unwrap();
        cluster.assert_refused_operation(command, "the object is missing").await;
        cluster.assert_refused_operation("node --name lane-east-1", "is incomplete").await;
        fs::write(path, bytes).unwrap();
    }

    let contents = fs::read_to_string(directory.get_config_path()).unwrap();
    let mut config = ClusterConfig::from_toml(&contents).unwrap();
    config.lanes[0].members.reverse();
    fs::write(directory.get_config_path(), config.to_toml()).unwrap();
    cluster.assert_refused_operation("restore apply", "the members of a lane have changed").await;
    fs::write(directory.get_config_path(), contents).unwrap();

    for expected in ["is restored", "was already restored"] {
        let (output, _) = run_command(&mut cluster.build_command("restore apply"), 0).await;
        assert!(
            LANE_NAMES.iter().all(|name| output.contains(&format!("{name} {expected}"))),
            "{output}"
        );
    }
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;

    // The restored cluster survives a restart, and a second loss.
    calls.extend(
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "second", 50))).await,
    );
    cluster.restart_all_processes().await;
    let end = archive_whole_order(&cluster).await;
    wipe_all_nodes(&mut cluster);
    cluster.run_operation(NEW_EPOCH).await;
    assert_eq!(load_last_restore(&cluster).first_position, end);
    start_stopped_nodes(&mut cluster).await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}
