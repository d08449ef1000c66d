//! The operator moves lane members, and recovers lanes that have lost their majority.

use lanecast_archive::Archive;
use lanecast_client::ClientError;
use lanecast_protocol::{Epoch, HistoryPolicy, Position, Refusal, Role, RoleStatus, SubmitStatus};
use lanecast_testbed::cluster::{PortReservation, RestoreMode};
use tokio::process::Child;

use crate::archive::{build_retention, wait_until_archived};
use crate::machines::spawn_node;
use crate::support::*;

async fn add_lane_node(cluster: &TestCluster, name: &str, region: &str, address: &str) -> Child {
    let arguments = format!("node add {name} --region {region} --roles lane --address {address}");
    cluster.run_operation(&arguments).await;
    let process = spawn_node(cluster, name, &format!("--name {name}"));
    cluster.run_operation("node wait").await;
    process
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_move_from_a_running_and_a_dead_node_under_load() {
    let mut cluster = TestCluster::start().await;
    let (_ports, addresses) = PortReservation::allocate(2).unwrap();
    let load = Load::start(&cluster, "load", LoadOptions { rate: 500, ..LoadOptions::default() });
    let _east = add_lane_node(&cluster, "new-east", "east", &addresses[0]).await;
    let _west = add_lane_node(&cluster, "new-west", "west", &addresses[1]).await;
    for (arguments, cause) in [
        ("--from lane-east-1 --to lane-west-1", "already a member of lane 0"),
        ("--from lane-east-1 --to replica-east-1", "does not have the role lane"),
        ("--from lane-east-1 --to new-east --lanes 12", "outside 0..12"),
        ("--from lane-east-1 --to new-west", "would not survive the loss of region west"),
        ("--from new-west --to new-east", "not a member of any lane"),
    ] {
        cluster.assert_refused_operation(&format!("lane move {arguments}"), cause).await;
    }
    cluster.run_operation("lane move --from lane-east-1 --to new-east --lanes 0,1").await;
    cluster.run_operation("lane move --from new-east --to lane-east-1 --force").await;
    cluster.run_operation("lane move --from lane-east-1 --to new-east --force").await;
    wait_until("all members retire", async || {
        cluster.fetch_members("lane-east-1").await.is_empty()
    })
    .await;
    cluster.run_operation("node wait").await;
    cluster.kill_node("lane-west-1").unwrap();
    load.wait_for_acknowledgements(200).await;
    cluster.run_operation("lane move --from lane-west-1 --to new-west").await;
    cluster.run_operation("node remove lane-west-1").await;
    // From here on, the two new nodes are the only majority.
    cluster.kill_node("lane-central-1").unwrap();
    load.wait_for_acknowledgements(200).await;

    let calls = load.finish_calls().await;
    assert_prompt_answers(&calls);
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
}

const REMAINING_MEMBER: &str = "lane-east-1";
const LOST_NODES: [&str; 2] = ["lane-west-1", "lane-central-1"];
const RECOVER: &str = "lane recover lane-east-1";

/// Restarts `name` and waits until it answers.
async fn start_node(cluster: &mut TestCluster, name: &str) {
    cluster.restart_node(name).unwrap();
    wait_until("the node answers", async || !cluster.fetch_members(name).await.is_empty()).await;
}

/// Empties the directories of two members in turn, with transfers before each.
pub async fn lose_majority(cluster: &mut TestCluster, prefix: &str) -> Vec<Call> {
    let mut calls = Vec::new();
    for name in LOST_NODES {
        let postings =
            BANKS.flat_map(|bank| build_transfers(bank, &format!("{prefix}-{name}"), 50));
        calls.extend(cluster.submit_postings(postings).await);
        cluster.wipe_node(name).unwrap();
    }
    calls
}

/// Follows the runbook, and returns the printed plan.
pub async fn recover_lanes(cluster: &mut TestCluster) -> String {
    for name in LOST_NODES {
        start_node(cluster, name).await;
    }
    let command = format!("{RECOVER} --accept-loss-after-round");
    let (plan, message) = run_command(&mut cluster.build_command(&format!("{command} 1")), 2).await;
    assert!(
        plan.matches("can continue after index").count() == 12 && plan.contains("May be lost"),
        "{plan}"
    );
    let round = message.split_whitespace().last().unwrap();
    cluster.run_operation(&format!("{command} {round}")).await;
    assert_only_voter_admits_nothing(cluster).await;
    cluster.run_operation("lane wait").await;
    plan
}

/// Starts the remaining member before the other members.
async fn assert_only_voter_admits_nothing(cluster: &mut TestCluster) {
    LOST_NODES.iter().for_each(|name| cluster.kill_node(name).unwrap());
    start_node(cluster, REMAINING_MEMBER).await;
    let node = cluster.get_node_id(REMAINING_MEMBER);
    wait_until("the member leads every lane, and its gateway knows that", async || {
        let (members, reader) = (cluster.fetch_members(REMAINING_MEMBER).await, cluster.get_status_reader());
        let status = reader.fetch_cluster_status(&[Role::Gateway], &cluster.list_down_nodes()).await;
        members.iter().filter(|member| member.leader == Some(node)).count() == 12
            && status.answers.iter().any(|(endpoint, status)| {
                matches!(status, RoleStatus::Gateway(gateway) if endpoint.node == node && gateway.leaderless_lane_count == 0)
            })
    })
    .await;
    let mut session = GatewaySession::open(cluster, 1, REMAINING_MEMBER).await;
    let call = session.submit_attempt(Posting::build_transfer(1, "one-disk")).await;
    // The order does not advance, so the gateway may refuse before the lane does.
    let is_refused =
        matches!(call.status, SubmitStatus::Refused(Refusal::Unavailable | Refusal::Stalled));
    assert!(is_refused, "{call:?}");
    LOST_NODES.iter().for_each(|name| cluster.restart_node(name).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remaining_member_continues_its_lanes_unless_it_lacks_a_committed_entry() {
    let mut cluster = TestCluster::start().await;
    cluster.assert_refused_operation(RECOVER, "is locked by another process").await;
    cluster.kill_node(REMAINING_MEMBER).unwrap();
    cluster.assert_refused_operation(RECOVER, "has a majority of its voters").await;
    cluster.restart_node(REMAINING_MEMBER).unwrap();
    cluster.run_operation("lane wait").await;

    let mut calls = lose_majority(&mut cluster, "first").await;
    cluster.kill_node(REMAINING_MEMBER).unwrap();
    cluster.assert_refused_operation(RECOVER, "remove these nodes first").await;
    let last_position = calls.iter().filter_map(|call| call.status.get_position()).max().unwrap();
    let resume_position = Position(last_position.0 + 1);
    // This subscriber has read further, from a replica that is lost.
    let mut stale_tail = cluster.open_reader(OPERATOR).tail(Position(resume_position.0 + 5));
    recover_lanes(&mut cluster).await;
    let expected = ClientError::Restored { resume_position, resume_epoch: Epoch(1) };
    assert_eq!(stale_tail.receive().await, Err(expected));

    calls.extend(lose_majority(&mut cluster, "copy").await);
    cluster.kill_node(REMAINING_MEMBER).unwrap();
    // A new modification time of the identity file makes the directory count as a copy.
    let path = cluster.get_directory().get_node_data_path(REMAINING_MEMBER).join("identity.toml");
    std::fs::write(&path, std::fs::read(&path).unwrap()).unwrap();
    assert!(recover_lanes(&mut cluster).await.contains("The data directory is a copy"));
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    calls.extend(
        cluster.submit_postings(BANKS.flat_map(|bank| build_transfers(bank, "new", 50))).await,
    );
    assert_all_acknowledged(&calls);
    cluster.verify_order(&calls).await;

    cluster.back_up_node(REMAINING_MEMBER).unwrap();
    assert_all_acknowledged(&lose_majority(&mut cluster, "second").await);
    cluster.restore_node(REMAINING_MEMBER, RestoreMode::Copy).unwrap();
    for name in LOST_NODES {
        start_node(&mut cluster, name).await;
    }
    let (plan, _) = run_command(&mut cluster.build_command(RECOVER), 2).await;
    assert_eq!(plan.matches("cannot continue from lane-east-1: replica-").count(), 12, "{plan}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remaining_member_does_not_continue_behind_the_archive() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    cluster.kill_node(REMAINING_MEMBER).unwrap();
    assert_all_acknowledged(&cluster.submit_postings(build_transfers(1, "archived", 10)).await);
    let head = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    wait_until_archived(&cluster, head).await;
    let names = cluster.get_config().nodes.iter().map(|node| node.name.clone());
    let names: Vec<_> = names.filter(|name| name != REMAINING_MEMBER).collect();
    names.iter().for_each(|name| cluster.wipe_node(name).unwrap());
    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    let mut message = String::new();
    wait_until("the other nodes answer", async || {
        message = run_command(&mut cluster.build_command(RECOVER), 2).await.1;
        !message.contains("these nodes first")
    })
    .await;
    assert!(message.contains("the archive holds the order through round"), "{message}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recovery_fences_an_archive_that_no_replica_fences() {
    let retention = build_retention(HistoryPolicy::Archive, "archive");
    let mut cluster =
        TestCluster::start_with_options(|options| options.retention = retention).await;
    lose_majority(&mut cluster, "first").await;
    cluster.kill_node(REMAINING_MEMBER).unwrap();
    for name in LOST_NODES {
        start_node(&mut cluster, name).await;
    }
    let path = cluster.get_directory().get_path().join("other-archive");
    std::fs::create_dir(&path).unwrap();
    let command = format!("{RECOVER} --archive {}", path.display());
    let (_, message) = run_command(&mut cluster.build_command(&command), 2).await;
    let round = message.split_whitespace().last().unwrap();
    cluster.run_operation(&format!("{command} --accept-loss-after-round {round}")).await;
    let archive = Archive::open(path.to_str().unwrap(), []).unwrap();
    let head = archive.read_head(cluster.get_config().cluster_id, None).await.unwrap().unwrap();
    assert_eq!(head.contents.generation_id, Some(1));
    assert!(head.check_generation(cluster.get_config()).is_err());
}
