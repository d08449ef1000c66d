//! A restarted member votes only with a proof: its own, its peers' answers, or the operator's statement.

use std::time::Duration;

use lanecast_protocol::{ConsensusMessage, LaneMessage, NodeId, NodeMessage, Role, SubmitStatus};
use lanecast_simulator::{Cluster, Delivery, DiskSnapshot, RareState, RestoreMode, Topology};

use crate::support::*;

fn start_lane(member_count: usize) -> Cluster {
    let (member_count, lane_node_count) = (member_count as _, member_count.max(3) as _);
    let topology = Topology { member_count, lane_node_count, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// The pause lets the messages in flight expire, which would tell the peers each node's record count.
fn cut_all_power(cluster: &mut Cluster) {
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for(Duration::from_secs(1));
}

fn start_all_except(cluster: &mut Cluster, absent_nodes: &[NodeId]) {
    let nodes = cluster.list_nodes().into_iter().filter(|node| !absent_nodes.contains(node));
    nodes.for_each(|node| cluster.start_node(node));
}

/// Requires that `nodes` elect nobody and report the cause, also after a restart of their processes.
#[track_caller]
fn assert_wait_for_proof(cluster: &mut Cluster, nodes: &[NodeId]) {
    for _ in 0..2 {
        assert_no_election(cluster, nodes);
        assert!(nodes.iter().all(|&node| cluster.is_disk_unproven(node)), "{cluster}");
        nodes.iter().for_each(|&node| cluster.restart_node(node));
    }
}

/// Requires that the running `nodes` elect nobody and report the cause, and then confirms their disks.
#[track_caller]
pub fn confirm_waiting_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    assert_no_election(cluster, nodes);
    assert!(nodes.iter().all(|&node| cluster.is_disk_unproven(node)), "{cluster}");
    nodes.iter().for_each(|&node| cluster.confirm_disk(node));
}

#[track_caller]
fn assert_election(cluster: &mut Cluster) {
    cluster.wait_until(Duration::from_secs(3), "a leader is elected", |cluster| {
        cluster.find_leader(LANE).is_some()
    });
}

/// Commits a posting on the leader and `holder` alone, and returns the disk of `holder` from before.
fn commit_without(cluster: &mut Cluster, lagging_nodes: &[NodeId], holder: NodeId) -> DiskSnapshot {
    lagging_nodes.iter().for_each(|&node| cluster.isolate_host(node));
    cluster.run_for(Duration::from_millis(200));
    let snapshot = cluster.take_disk_snapshot(holder);
    let call = cluster.submit_to_lane(LANE);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.find_position(call).is_some());
    snapshot
}

fn crash_replicas(cluster: &mut Cluster) {
    cluster
        .list_nodes_with_role(Role::Replica)
        .into_iter()
        .for_each(|node| cluster.crash_node(node));
}

fn wipe_replicas(cluster: &mut Cluster) {
    cluster
        .list_nodes_with_role(Role::Replica)
        .into_iter()
        .for_each(|node| cluster.wipe_disk(node));
}

/// What the replicas know of a posting that only the leader and one follower hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replicas {
    Intact,
    /// They lose their disks with the power loss.
    Emptied,
    /// They stop this long before the follower's older state.
    StoppedBefore(Duration),
}

/// Cuts all power after such a posting, and starts all nodes but the leader. The other two must wait.
fn lose_power_and_the_leader(replicas: Replicas, is_rolled_back: bool) -> (Cluster, [NodeId; 3]) {
    let mut cluster = start_lane(3);
    let members @ [leader, lagging, holder] = get_members(&cluster);
    if let Replicas::StoppedBefore(duration) = replicas {
        crash_replicas(&mut cluster);
        cluster.run_for(duration);
    }
    let snapshot = commit_without(&mut cluster, &[lagging], holder);
    cut_all_power(&mut cluster);
    if is_rolled_back {
        cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    }
    if replicas == Replicas::Emptied {
        wipe_replicas(&mut cluster);
    }
    cluster.reconnect_host(lagging);
    start_all_except(&mut cluster, &[leader]);
    assert_wait_for_proof(&mut cluster, &[lagging, holder]);
    (cluster, members)
}

#[test]
fn intact_majority_waits_after_a_power_loss_until_its_disks_are_confirmed() {
    for replicas in [Replicas::Intact, Replicas::Emptied] {
        let (mut cluster, [leader, lagging, holder]) = lose_power_and_the_leader(replicas, false);
        cluster.confirm_disk(lagging);
        assert_no_election(&mut cluster, &[lagging, holder]);
        cluster.confirm_disk(holder);
        assert_election(&mut cluster);
        measure_delivery(&mut cluster);

        // The statement has become a proof, which outlives the process but not the machine.
        [lagging, holder].into_iter().for_each(|node| cluster.restart_node(node));
        assert_election(&mut cluster);
        cut_all_power(&mut cluster);
        start_all_except(&mut cluster, &[leader]);
        assert_wait_for_proof(&mut cluster, &[lagging, holder]);
        assert_recovery(&mut cluster);
    }
}

#[test]
fn intact_majority_waits_after_a_power_loss_until_the_third_member_returns() {
    let (mut cluster, [leader, ..]) = lose_power_and_the_leader(Replicas::Intact, false);
    cluster.start_node(leader);
    assert_election(&mut cluster);
    assert_recovery(&mut cluster);
    assert_eq!(cluster.get_coverage().get_count(RareState::OldDiskDetected), 0);
}

#[test]
fn rolled_back_disk_elects_nobody_whatever_the_replicas_know() {
    let durations = [Duration::ZERO, Duration::from_secs(20)].map(Replicas::StoppedBefore);
    for replicas in [Replicas::Intact, Replicas::Emptied].into_iter().chain(durations) {
        let (mut cluster, [_, lagging, holder]) = lose_power_and_the_leader(replicas, true);
        cluster.confirm_disk(lagging);
        assert_no_election(&mut cluster, &[lagging, holder]);
        assert_recovery(&mut cluster);
    }
}

#[test]
fn restarted_processes_continue_without_the_third_member_and_with_empty_replicas() {
    let mut cluster = start_lane(3);
    measure_delivery(&mut cluster);
    let [absent_node, ..] = get_members(&cluster);
    cluster.stop_all_nodes();
    wipe_replicas(&mut cluster);
    start_all_except(&mut cluster, &[absent_node]);
    assert_election(&mut cluster);
    assert_recovery(&mut cluster);
}

#[test]
fn restarted_processes_continue_without_the_third_member_after_a_stall_of_the_order() {
    let topology = Topology { lane_count: 2, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.run_for(Duration::from_secs(1));
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { lane, .. }) if lane != LANE => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(30));
    cluster.stop_all_nodes();
    cluster.remove_filter(filter);
    let [absent_node, ..] = get_members(&cluster);
    start_all_except(&mut cluster, &[absent_node]);
    assert_election(&mut cluster);
}

/// No other process remembers the posting, and the operator's statement is false.
#[test]
fn rollback_without_a_reboot_contradicts_the_proof() {
    let mut cluster = start_lane(3);
    let [leader, lagging, holder] = get_members(&cluster);
    crash_replicas(&mut cluster);
    let snapshot = commit_without(&mut cluster, &[lagging], holder);
    cluster.stop_all_nodes();
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    cluster.reconnect_host(lagging);
    start_all_except(&mut cluster, &[leader]);
    cluster.confirm_disk(holder);
    assert_no_election(&mut cluster, &[lagging, holder]);
    assert_recovery(&mut cluster);
    assert_eq!(cluster.get_coverage().get_count(RareState::OldDiskDetected), 1);
}

/// No member has recorded the commit of the posting, and no replica has stored it. All members return,
/// and the one that holds the posting takes no part in elections.
fn roll_back_the_last_sync() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let members @ [leader, _, holder] = get_members(&cluster);
    cluster
        .list_nodes_with_role(Role::Replica)
        .into_iter()
        .for_each(|node| cluster.pause_node(node));
    let snapshot = cluster.take_disk_snapshot(holder);
    let call = cluster.submit_to_lane(LANE);
    let filter = cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { .. }) if envelope.destination.node != holder => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    let status = cluster.wait_for_status(call, TIMEOUT);
    assert!(matches!(status, SubmitStatus::Ordered(_)), "status={status:?}");
    cut_all_power(&mut cluster);
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    cluster.remove_filter(filter);
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::PreVoteRequest { .. } | ConsensusMessage::Vote { .. },
            ..
        }) if envelope.source.node == leader => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    start_all_except(&mut cluster, &[]);
    (cluster, members)
}

#[test]
fn member_that_lost_its_last_sync_elects_no_shorter_log_than_that_of_a_running_peer() {
    let (mut cluster, [_, lagging, holder]) = roll_back_the_last_sync();
    assert_no_election(&mut cluster, &[lagging, holder]);
    assert_recovery(&mut cluster);
}

#[test]
fn required_log_outlives_its_holder_and_a_restart() {
    let (mut cluster, [leader, lagging, holder]) = roll_back_the_last_sync();
    cluster.wait_until(TIMEOUT, "the disks are checked", |cluster| {
        cluster.is_disk_checked(lagging) && cluster.is_disk_checked(holder)
    });
    cluster.crash_node(leader);
    assert_wait_for_proof(&mut cluster, &[lagging, holder]);
    assert_recovery(&mut cluster);
}

/// With a rollback, the emptied leader had the only remaining copy of the posting.
#[test]
fn answer_of_an_emptied_member_is_no_proof() {
    for is_rolled_back in [true, false] {
        let (mut cluster, [leader, lagging, holder]) =
            lose_power_and_the_leader(Replicas::StoppedBefore(Duration::ZERO), is_rolled_back);
        cluster.wipe_disk(leader);
        cluster.start_node(leader);
        assert_wait_for_proof(&mut cluster, &[lagging, holder]);
        if !is_rolled_back {
            [lagging, holder].into_iter().for_each(|node| cluster.confirm_disk(node));
            assert_recovery(&mut cluster);
        }
    }
}

/// The posting is on two absent members, and was on the rolled-back one.
#[test]
fn rolled_back_member_of_five_waits_for_all_others() {
    let mut cluster = start_lane(5);
    let [leader, other_holder, holder, first, second] = cluster.list_members(LANE)[..] else {
        panic!("expected five members");
    };
    crash_replicas(&mut cluster);
    let snapshot = commit_without(&mut cluster, &[first, second], holder);
    cut_all_power(&mut cluster);
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    cluster.heal_network();
    start_all_except(&mut cluster, &[leader, other_holder]);
    assert_wait_for_proof(&mut cluster, &[holder, first, second]);
    [first, second].into_iter().for_each(|node| cluster.confirm_disk(node));
    assert_no_election(&mut cluster, &[holder, first, second]);

    // Three proven members elect a leader, whose answer is the proof.
    cluster.start_node(other_holder);
    cluster.confirm_disk(other_holder);
    cluster.wait_until(TIMEOUT, "the member votes", |cluster| cluster.is_full_voter(holder));
    assert_recovery(&mut cluster);
}

#[test]
fn only_member_of_a_lane_waits_after_a_reboot_but_not_after_a_restart() {
    let mut cluster = start_lane(1);
    let node = cluster.get_leader(LANE);
    cluster.restart_node(node);
    measure_delivery(&mut cluster);
    cluster.cut_power(node);
    cluster.start_node(node);
    assert_wait_for_proof(&mut cluster, &[node]);
    cluster.confirm_disk(node);
    assert_recovery(&mut cluster);
}

/// The rolled-back log names neither the new voter nor the joint configuration.
#[test]
fn member_that_forgot_a_joint_configuration_waits_for_all_of_its_voters() {
    let mut cluster = start_lane(3);
    let [leader, holder, old_node] = get_members(&cluster);
    let snapshot = cluster.take_disk_snapshot(holder);
    let region = cluster.get_config().regions[0].clone();
    let new_node = cluster.add_node(&region, &[Role::Lane]);
    cluster.move_member(LANE, old_node, new_node);
    cluster.distribute_config();
    cluster.start_node(new_node);
    cluster.wait_until(TIMEOUT, "the configuration is joint", |cluster| {
        let log = cluster.find_member(leader, LANE).unwrap().get_log();
        log.get_membership_at(log.get_synced_index()).1.len() == 6
    });
    cut_all_power(&mut cluster);
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    for absent_node in [old_node, new_node] {
        cluster.stop_all_nodes();
        start_all_except(&mut cluster, &[absent_node]);
        assert_wait_for_proof(&mut cluster, &[leader, holder]);
    }
    assert_recovery(&mut cluster);
    cluster.wait_until(TIMEOUT, "the move completes", Cluster::are_moves_complete);
}

/// A follower pushes its vote to the successor, and forgets it. If it then confirmed the leader's entries
/// in the old term, the late vote would elect a log without them.
#[test]
fn forgotten_vote_that_arrives_late_elects_no_log_without_later_entries() {
    let mut cluster = start_lane(3);
    let [leader, successor, holder] = get_members(&cluster);
    let term = cluster.find_member(holder, LANE).unwrap().get_term();
    // The leader falls silent. No peer learns of the follower's records after its snapshot.
    let filter = cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { message, .. }) => match message {
            ConsensusMessage::Vote { .. } => Delivery::Hold,
            _ => Delivery::Drop,
        },
        _ if envelope.source.node == leader => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_millis(50));
    let snapshot = cluster.take_disk_snapshot(holder);
    cluster.wait_until(TIMEOUT, "the follower votes", |cluster| {
        let member = cluster.find_member(holder, LANE).unwrap();
        member.get_term() > term && member.is_fully_synced()
    });
    cluster.run_for(Duration::from_millis(10));
    cluster.cut_power(holder);
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    cluster.remove_filter(filter);
    cluster.start_node(holder);
    cluster.wait_until(TIMEOUT, "the member votes", |cluster| cluster.is_full_voter(holder));
    assert_eq!(cluster.get_coverage().get_count(RareState::OldDiskDetected), 0);

    // The successor misses a posting, and then suspects the leader.
    let filter = cluster.add_filter(move |envelope| {
        let is_cut = (envelope.source.node, envelope.destination.node) == (leader, successor);
        if is_cut { Delivery::Drop } else { Delivery::Deliver }
    });
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);
    [leader, holder].into_iter().for_each(|node| cluster.pause_node(node));
    cluster.remove_filter(filter);
    cluster.release_held_messages();
    assert_no_election(&mut cluster, &[successor]);
    assert_recovery(&mut cluster);
}

/// Cuts all power while only `holder` has synced the leader's last entries.
fn lose_power_after_entries_that_only_one_member_has(cluster: &mut Cluster, holder: NodeId) {
    let mut others = cluster.list_nodes_with_role(Role::Lane);
    others.retain(|&node| node != holder);
    others.iter().for_each(|&node| cluster.stall_disk(node));
    cluster.run_for(Duration::from_millis(100));
    let get_end = |cluster: &Cluster, node| {
        cluster.find_member(node, LANE).unwrap().get_log().get_last().to_log_end()
    };
    cut_all_power(cluster);
    others.iter().for_each(|&node| cluster.heal_disk(node));
    start_all_except(cluster, &[]);
    assert!(others.iter().all(|&node| get_end(cluster, node) < get_end(cluster, holder)));
}

fn start_move_to_a_new_node(cluster: &mut Cluster, from: NodeId) -> NodeId {
    let region = cluster.get_config().regions[0].clone();
    let new_node = cluster.add_node(&region, &[Role::Lane]);
    cluster.move_member(LANE, from, new_node);
    cluster.distribute_config();
    cluster.start_node(new_node);
    new_node
}

/// The move is cancelled, so that the learner's entries reach nobody.
#[test]
fn longest_log_on_a_learner_delays_no_election_after_a_power_loss() {
    let mut cluster = start_lane(3);
    let [_, _, old_node] = get_members(&cluster);
    let learner = start_move_to_a_new_node(&mut cluster, old_node);
    cluster.wait_until(TIMEOUT, "the learner has entries", |cluster| {
        cluster.find_member_status(learner, LANE).is_some_and(|status| status.commit_index.0 > 0)
    });
    lose_power_after_entries_that_only_one_member_has(&mut cluster, learner);
    assert!(!cluster.find_member(learner, LANE).unwrap().is_voter());
    cluster.wait_until(TIMEOUT, "the disks are checked", |cluster| {
        cluster.list_nodes_with_role(Role::Lane).iter().all(|&node| cluster.is_disk_checked(node))
    });
    cluster.move_member(LANE, learner, old_node);
    cluster.distribute_config();
    assert_election(&mut cluster);
    assert_recovery(&mut cluster);
}

#[test]
fn longest_log_on_a_removed_voter_delays_no_election_after_a_power_loss() {
    let mut cluster = start_lane(5);
    let (leader, old_node) = (cluster.get_leader(LANE), cluster.list_members(LANE)[4]);
    start_move_to_a_new_node(&mut cluster, old_node);
    cluster.wait_until(TIMEOUT, "the joint configuration commits", |cluster| {
        let log = cluster.find_member(leader, LANE).unwrap().get_log();
        log.get_membership_at(log.get_commit_index()).1.len() == 10
    });
    lose_power_after_entries_that_only_one_member_has(&mut cluster, old_node);
    assert!(!cluster.find_member(old_node, LANE).unwrap().is_voter());
    assert!(cluster.find_member(leader, LANE).unwrap().has_surplus_voter());
    assert_election(&mut cluster);
    assert_recovery(&mut cluster);
}

/// The confirmed member would elect the rolled-back one, which lacks more than a vote can carry.
#[test]
fn member_behind_its_required_log_starts_no_campaign() {
    let (mut cluster, [leader, lagging, holder]) =
        lose_power_and_the_leader(Replicas::StoppedBefore(Duration::ZERO), true);
    cluster.confirm_disk(lagging);
    let requests = record_messages(&mut cluster, move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::PreVoteRequest { .. },
            ..
        }) => Some(envelope.source.node),
        _ => None,
    });
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::PreVote { .. },
            ..
        }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.start_node(leader);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.is_disk_checked(holder) && requests.borrow().contains(&leader), "{cluster}");
    assert!(!requests.borrow().contains(&holder));
    cluster.remove_filter(filter);
    assert_election(&mut cluster);
    assert_recovery(&mut cluster);
}
