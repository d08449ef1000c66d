//! The first start from a valid cold backup, with nodes that are lost or late.

use std::time::Duration;

use lanecast_testbed::workload::Topology;

use crate::archive_restore::start_stopped_nodes;
use crate::backup::wait_for_log_line;
use crate::support::*;

const MEMBERS: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];
const PASS_LINE: &str = "backup check finished";

/// Starts 2 lanes on disjoint nodes. [`MEMBERS`] host the first.
async fn start_disjoint_lanes() -> TestCluster {
    let topology = Topology { lane_count: 2, lane_node_count: 6, ..Topology::build_small() };
    TestCluster::start_with_topology(topology).await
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
    // An election during the backup can make the second lane wait for its third member.
    wait_until("the first lane continues, or the second one waits", async || {
        cluster.fetch_members(MEMBERS[1]).await.iter().any(|member| member.is_voter)
            || MEMBERS.iter().any(|name| cluster.read_log(name).contains("waiting to compare"))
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
