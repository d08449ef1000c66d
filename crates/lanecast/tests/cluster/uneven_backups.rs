//! The first start from a valid cold backup, with nodes that are lost or late.

use std::time::Duration;

use lanecast_client::ClientOptions;
use lanecast_testbed::workload::Topology;

use crate::support::*;

const MEMBERS: [&str; 3] = ["lane-east-1", "lane-central-1", "lane-west-1"];
const SECOND_MEMBERS: [&str; 3] = ["lane-east-2", "lane-central-2", "lane-west-2"];

/// Starts 2 lanes on disjoint nodes. [`MEMBERS`] host the first.
async fn start_disjoint_lanes() -> TestCluster {
    let topology = Topology { lane_count: 2, lane_node_count: 6, ..Topology::build_small() };
    TestCluster::start_with_topology(topology).await
}

/// Kills [`MEMBERS`] so that the first has uncommitted entries, without an election. Returns calls that the
/// logs hold.
async fn stop_lane_unevenly(cluster: &mut TestCluster) -> Vec<Call> {
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    cluster.kill_nodes(&MEMBERS[1..]).unwrap();
    tokio::time::sleep(Duration::from_millis(150)).await;
    calls
}

/// Restores all nodes but `empty_names` from their present data. `flags` are added to the command.
async fn restore_present_data(cluster: &mut TestCluster, empty_names: &[&str], flags: &str) {
    let names = list_other_names(cluster, &[]);
    cluster.kill_nodes(&names).unwrap();
    empty_names.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.run_operation(&format!("restore --new-epoch {flags}")).await;
}

/// Restores all nodes but `absent_names`, which stay down.
async fn restore_without_nodes(cluster: &mut TestCluster, absent_names: &[&str], flags: &str) {
    let names = list_other_names(cluster, absent_names).join(" ");
    restore_present_data(cluster, &[], &format!("{names} {flags}")).await;
    start_other_nodes(cluster, absent_names);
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
async fn second_restore_survives_the_loss_of_the_longest_log_before_the_first_election() {
    let mut cluster = TestCluster::start().await;
    let calls = stop_lane_unevenly(&mut cluster).await;
    restore_present_data(&mut cluster, &[], "").await;
    start_other_nodes(&mut cluster, &MEMBERS[..1]);
    restore_without_nodes(&mut cluster, &MEMBERS[..1], "--allow-minority").await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_node_votes_after_another_lane_has_continued_with_an_empty_member() {
    let (mut cluster, late_name) = (start_disjoint_lanes().await, "lane-west-2");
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
    // Another member then has a later log, so the lane does not continue from the late node.
    cluster.kill_node(late_name).unwrap();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "last", 5)).await);
    restore_present_data(&mut cluster, &MEMBERS[1..2], "").await;
    start_other_nodes(&mut cluster, &[late_name]);
    cluster.wait_until_rejoined(MEMBERS[1]).await;
    cluster.restart_node(late_name).unwrap();
    cluster.wait_until_rejoined(late_name).await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lane_with_one_backup_is_restored_only_with_allow_minority() {
    let mut cluster = start_disjoint_lanes().await;
    let calls = stop_lane_unevenly(&mut cluster).await;
    let names = list_other_names(&cluster, &[]);
    cluster.kill_nodes(&names).unwrap();
    MEMBERS[1..].iter().for_each(|name| cluster.wipe_node(name).unwrap());
    cluster.assert_refused_operation("restore --new-epoch", "add --allow-minority").await;
    restore_without_nodes(&mut cluster, &[], "--allow-minority").await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_members_continue_after_the_loss_of_the_member_whose_log_was_continued() {
    let ([lagging_name, late_name, lost_name], mut cluster) = (MEMBERS, TestCluster::start().await);
    cluster.kill_node(lagging_name).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    cluster.kill_node(late_name).unwrap();
    // The remaining leaders append further entries, and the other lanes elect nobody.
    tokio::time::sleep(Duration::from_millis(600)).await;
    restore_present_data(&mut cluster, &[], "").await;
    start_other_nodes(&mut cluster, &[]);
    for name in MEMBERS {
        cluster.wait_until_rejoined(name).await;
    }
    cluster.kill_node(lost_name).unwrap();
    assert_order_continues(&cluster, &calls).await;
}

/// The position would depend on rounds that only one disk has closed. After the loss of that disk, `lane recover`
/// would refuse, and restoring the backup again would lose the posting.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_acknowledges_nothing_while_a_lane_has_one_voter() {
    let mut cluster = start_disjoint_lanes().await;
    restore_without_nodes(&mut cluster, &SECOND_MEMBERS[1..], "--allow-minority").await;
    for name in MEMBERS.into_iter().chain([SECOND_MEMBERS[0]]) {
        cluster.wait_until_rejoined(name).await;
    }
    let options = ClientOptions { deadline: Duration::from_secs(10), ..build_client_options() };
    let calls = cluster.submit_with_options(build_transfers(1, "early", 1), &options).await;
    assert!(
        !calls[0].status.is_acknowledged(),
        "a posting is acknowledged while another lane has one voter"
    );
    cluster.wipe_node(SECOND_MEMBERS[1]).unwrap();
    cluster.restart_node(SECOND_MEMBERS[1]).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "early", 1)).await;
    assert_all_acknowledged(&calls);
    assert_order_continues(&cluster, &calls).await;
}

/// The lanes have only two voters, so the late member cannot replace the lost one by itself.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forced_recovery_keeps_the_order_after_the_loss_of_one_of_two_restored_voters() {
    let ([remaining_name, late_name, lost_name], mut cluster) =
        (MEMBERS, TestCluster::start().await);
    cluster.kill_node(late_name).unwrap();
    let mut calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    restore_present_data(&mut cluster, &[], "").await;
    start_other_nodes(&mut cluster, &[late_name]);
    for name in [remaining_name, lost_name] {
        cluster.wait_until_rejoined(name).await;
    }
    calls.extend(cluster.submit_postings(build_transfers(1, "early", 5)).await);
    assert_all_acknowledged(&calls);
    cluster.wipe_node(lost_name).unwrap();
    cluster.kill_node(remaining_name).unwrap();
    [late_name, lost_name].iter().for_each(|name| cluster.restart_node(name).unwrap());
    let (command, mut round) = (format!("lane recover {remaining_name}"), String::new());
    wait_until("the command prints the last round", async || {
        let output = cluster.build_command(&command).output().await.unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        let (_, suffix) = message.split_once("--accept-loss-after-round ").unwrap_or_default();
        round = suffix.chars().take_while(char::is_ascii_digit).collect();
        !round.is_empty()
    })
    .await;
    cluster.run_operation(&format!("{command} --accept-loss-after-round {round}")).await;
    cluster.restart_node(remaining_name).unwrap();
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn member_that_missed_the_last_election_votes_without_the_third() {
    let topology = Topology { lane_count: 1, ..Topology::build_small() };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    cluster.kill_node(MEMBERS[0]).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    restore_without_nodes(&mut cluster, &MEMBERS[2..], "").await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_regions_that_stopped_in_turn_starts_without_the_second_region() {
    let mut cluster = start_disjoint_lanes().await;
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
    restore_without_nodes(&mut cluster, &central_names, "").await;
    assert_order_continues(&cluster, &calls).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_restore_keeps_a_majority_with_an_early_stopped_and_an_empty_member() {
    /// 10 s, and more than six intervals in which a leader records the order.
    const STOP_DIFFERENCE_ROUND_COUNT: u64 = 1250;
    let mut cluster = TestCluster::start().await;
    cluster.kill_node(MEMBERS[2]).unwrap();
    let calls = cluster.submit_postings(build_transfers(1, "kept", 5)).await;
    assert_all_acknowledged(&calls);
    let fetch_logged_round = async || {
        let members = cluster.fetch_members(MEMBERS[0]).await;
        members.iter().map(|member| member.membership.order_point.round.0).max().unwrap_or(0)
    };
    let last_round = fetch_logged_round().await + STOP_DIFFERENCE_ROUND_COUNT;
    wait_until("the log states last_round", async || fetch_logged_round().await >= last_round)
        .await;
    restore_present_data(&mut cluster, &MEMBERS[1..2], "").await;
    start_other_nodes(&mut cluster, &[]);
    assert_order_continues(&cluster, &calls).await;
}
