//! The first start from a valid cold backup, with nodes that are lost or late.

use std::sync::Arc;
use std::time::Duration;

use lanecast_storage::GenerationFile;
use lanecast_storage::disk::SystemDisk;
use lanecast_testbed::workload::Topology;

use crate::archive_restore::start_stopped_nodes;
use crate::backup::wait_for_log_line;
use crate::support::*;

const MEMBERS: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];
const SECOND_MEMBERS: [&str; 3] = ["lane-east-2", "lane-central-2", "lane-west-2"];
const PASS_LINE: &str = "backup check finished";

/// Starts 2 lanes on disjoint nodes. [`MEMBERS`] host the first.
async fn start_disjoint_lanes() -> TestCluster {
    let topology = Topology { lane_count: 2, lane_node_count: 6, ..Topology::build_small() };
    TestCluster::start_with_topology(topology).await
}

/// Waits until the logs of both disjoint lanes state a round after the start round of each of their nodes.
async fn wait_until_order_exceeds_start_rounds(cluster: &TestCluster) {
    wait_until("the logs state a round after all start rounds", async || {
        let (mut start_rounds, mut complete_rounds) = (Vec::new(), Vec::new());
        for name in MEMBERS.into_iter().chain(SECOND_MEMBERS) {
            let path = cluster.get_directory().get_node_data_path(name);
            let file = GenerationFile::new(Arc::new(SystemDisk), &path);
            let Some(record) = file.load_start_record().unwrap() else { return false };
            start_rounds.push(Some(record.round));
            let members = cluster.fetch_members(name).await;
            complete_rounds.push(members.first().map(|member| member.membership.order_point.round));
        }
        complete_rounds.iter().min() > start_rounds.iter().max()
    })
    .await;
}

/// Kills [`MEMBERS`] so that the first has uncommitted entries, without an election. Then restores all
/// nodes but `empty_names`, and returns calls that the backup holds.
async fn restore_uneven_backup(cluster: &mut TestCluster, empty_names: &[&str]) -> Vec<Call> {
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    cluster.wait_until_backup_is_redundant().await;
    cluster.kill_nodes(&MEMBERS[1..]).unwrap();
    tokio::time::sleep(Duration::from_millis(150)).await;
    restore_present_data(cluster, empty_names).await;
    calls
}

async fn restore_present_data(cluster: &mut TestCluster, empty_names: &[&str]) {
    let names = list_other_names(cluster, &[]);
    cluster.kill_nodes(&names).unwrap();
    empty_names.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.run_operation("restore --new-epoch").await;
}

fn list_other_names(cluster: &TestCluster, excluded_names: &[&str]) -> Vec<String> {
    let names = cluster.get_config().nodes.iter().map(|node| node.name.clone());
    names.filter(|name| !excluded_names.contains(&name.as_str())).collect()
}

fn start_other_nodes(cluster: &mut TestCluster, excluded_names: &[&str]) {
    for name in list_other_names(cluster, excluded_names) {
        cluster.restart_node(&name).unwrap();
    }
}

async fn assert_order_continues(cluster: &TestCluster, calls: &[Call]) {
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "new", 5)).await);
    cluster.assert_deduplication(calls, &build_client_options()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_lanes_survive_the_loss_of_the_longest_log_before_the_first_election() {
    let mut cluster = TestCluster::start().await;
    let calls = restore_uneven_backup(&mut cluster, &[]).await;
    MEMBERS.iter().for_each(|name| cluster.restart_node(name).unwrap());
    for name in MEMBERS {
        wait_for_log_line(&cluster, name, PASS_LINE).await;
    }
    cluster.kill_node(MEMBERS[0]).unwrap();
    start_other_nodes(&mut cluster, &MEMBERS);
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_node_passes_after_another_lane_has_continued_with_an_empty_member() {
    let (mut cluster, late_name) = (start_disjoint_lanes().await, "lane-west-2");
    cluster.wait_until_backup_is_redundant().await;
    wait_until_order_exceeds_start_rounds(&cluster).await;
    // This member misses an election, and rounds that the late node depends on.
    cluster.kill_node(MEMBERS[0]).unwrap();
    let calls =
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "kept", 5))).await;
    assert_all_acknowledged(&calls);
    let last_position = calls.iter().map(|call| call.status.get_position()).max().flatten();
    wait_until("the late node's log states the end of the order", async || {
        let members = cluster.fetch_members(late_name).await;
        members.iter().any(|member| Some(member.membership.order_point.position) > last_position)
    })
    .await;
    restore_present_data(&mut cluster, &MEMBERS[1..2]).await;
    start_other_nodes(&mut cluster, &[late_name]);
    wait_until("the empty member votes", async || {
        cluster.fetch_members(MEMBERS[1]).await.iter().any(|member| member.is_voter)
    })
    .await;
    cluster.restart_node(late_name).unwrap();
    wait_for_log_line(&cluster, late_name, PASS_LINE).await;
    assert_order_continues(&cluster, &calls).await;
    for name in list_other_names(&cluster, &[]) {
        assert!(!cluster.read_log(&name).contains("not of one backup"), "{name} was refused");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_lanes_pass_after_a_forced_recovery_of_a_restored_lane() {
    let mut cluster = start_disjoint_lanes().await;
    let calls = restore_uneven_backup(&mut cluster, &MEMBERS[1..]).await;
    start_other_nodes(&mut cluster, &MEMBERS[..1]);
    let (command, mut round) = (format!("lane recover {}", MEMBERS[0]), String::new());
    wait_until("the command prints the last round", async || {
        let output = cluster.build_command(&command).output().await.unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let (_, suffix) = text.split_once("--accept-loss-after-round ").unwrap_or_default();
        round = suffix.chars().take_while(char::is_ascii_digit).collect();
        !round.is_empty()
    })
    .await;
    cluster.run_operation(&format!("{command} --accept-loss-after-round {round}")).await;
    start_stopped_nodes(&mut cluster).await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_node_passes_after_the_loss_of_the_member_whose_log_was_continued() {
    let ([first_name, late_name, lost_name], mut cluster) = (MEMBERS, TestCluster::start().await);
    cluster.wait_until_backup_is_redundant().await;
    cluster.kill_node(first_name).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    tokio::time::sleep(Duration::from_millis(600)).await;
    cluster.kill_node(lost_name).unwrap();
    tokio::time::sleep(Duration::from_millis(600)).await;
    restore_present_data(&mut cluster, &[]).await;
    start_other_nodes(&mut cluster, &[late_name]);
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "early", 5)).await);
    // The members exchange their reports every 50 ms.
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.kill_node(lost_name).unwrap();
    cluster.restart_node(late_name).unwrap();
    wait_for_log_line(&cluster, late_name, PASS_LINE).await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_that_missed_the_last_election_passes_without_the_third() {
    let topology = Topology { lane_count: 1, ..Topology::build_small() };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    cluster.wait_until_backup_is_redundant().await;
    cluster.kill_node(MEMBERS[0]).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    restore_present_data(&mut cluster, &[]).await;
    start_other_nodes(&mut cluster, &MEMBERS[2..]);
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_regions_that_stopped_in_turn_starts_without_the_second_region() {
    let mut cluster = start_disjoint_lanes().await;
    cluster.wait_until_backup_is_redundant().await;
    wait_until_order_exceeds_start_rounds(&cluster).await;
    let mut calls = Vec::new();
    let [_, central_names, west_names] =
        [0, 1, 2].map(|index| [MEMBERS[index], SECOND_MEMBERS[index]]);
    for (prefix, names) in [("all", west_names), ("two", central_names)] {
        let postings = BANKS.flat_map(|bank| build_transfers(bank, prefix, 5));
        calls.extend(cluster.submit_postings(postings).await);
        // The logs state the new positions some rounds later.
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.kill_nodes(&names).unwrap();
    }
    assert_all_acknowledged(&calls);
    restore_present_data(&mut cluster, &[]).await;
    start_other_nodes(&mut cluster, &central_names);
    assert_order_continues(&cluster, &calls).await;
}
