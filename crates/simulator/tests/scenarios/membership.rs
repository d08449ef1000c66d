//! Members that are replaced by new incarnations while other faults occur.

use std::time::Duration;

use lanecast_protocol::{
    ConsensusMessage, LaneMessage, MemberId, NodeId, NodeMessage, RetentionConfig,
};
use lanecast_simulator::{
    Cluster, Delivery, Envelope, LinkState, Load, RareState, RestoreMode, Topology,
};

use crate::disk_proofs::confirm_waiting_disks;
use crate::support::*;

/// Returns the voters at the last, the synced and the committed index of each member's log.
fn list_memberships(cluster: &Cluster) -> Vec<Vec<MemberId>> {
    let members = cluster.list_members(LANE).into_iter();
    let logs = members.filter_map(|node| Some(cluster.find_member(node, LANE)?.get_log()));
    logs.flat_map(|log| {
        [log.get_last().id.index, log.get_synced_index(), log.get_commit_index()]
            .map(|index| log.get_membership_at(index).1.to_vec())
    })
    .collect()
}

/// Wipes `wiped_count` followers at once. In one run per step, cuts the leader's power after that
/// step: a member appends, syncs or commits a change.
fn interrupt_each_step(member_count: usize, wiped_count: usize) {
    let (mut step_count, mut interruption_count) = (0, 0);
    loop {
        let topology = Topology {
            member_count,
            lane_node_count: member_count,
            ..build_single_lane_topology()
        };
        let mut cluster = Cluster::start(topology, 1);
        let members = cluster.list_members(LANE);
        let wiped: &[NodeId] = &members[member_count - wiped_count..];
        cluster.start_load(Load::default());
        for &node in wiped {
            cluster.wipe_disk(node);
            cluster.start_node(node);
        }
        for _ in 0..step_count {
            let memberships = list_memberships(&cluster);
            if !cluster.run_until(Duration::from_secs(1), |cluster| {
                list_memberships(cluster) != memberships
            }) {
                assert!(wiped.iter().all(|&node| cluster.is_full_voter(node)), "{cluster}");
                assert!(interruption_count > 0, "step_count={step_count}");
                return;
            }
        }
        cluster.cut_power(members[0]);
        cluster.run_for(Duration::from_millis(500));
        cluster.start_node(members[0]);
        // The rebooted leader has no proof while a wiped member's old incarnation is a voter.
        if !cluster.run_until(Duration::from_secs(2), |cluster| cluster.is_disk_checked(members[0]))
        {
            let voters = cluster.find_member(members[0], LANE).unwrap().get_log().get_voters();
            let is_old_voter = |&node| voters.contains(&MemberId::new_initial_member(node));
            assert!(wiped.iter().any(is_old_voter), "{cluster}");
            confirm_waiting_disks(&mut cluster, &members[..1]);
        }
        assert_recovery(&mut cluster);
        let coverage = cluster.get_coverage();
        assert!(coverage.get_count(RareState::MembershipChange) >= wiped_count as u64);
        interruption_count += coverage.get_count(RareState::InterruptedMembershipChange);
        step_count += 1;
    }
}

#[test]
fn replacement_completes_after_the_leader_dies_at_any_step() {
    interrupt_each_step(3, 1);
}

#[test]
fn two_racing_replacements_complete_after_the_leader_dies_at_any_step() {
    interrupt_each_step(5, 2);
}

#[test]
fn removed_incarnation_neither_deposes_nor_elects_a_leader() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [leader, successor, follower] = get_members(&cluster);
    let get_id = |cluster: &Cluster| cluster.find_member(successor, LANE).unwrap().get_id();
    cluster.crash_node(successor);
    let snapshot = cluster.take_disk_snapshot(successor);
    cluster.start_node(successor);
    let removed_id = get_id(&cluster);
    cluster.wipe_disk(successor);
    assert_recovery(&mut cluster);
    let term = get_term(&cluster, leader);

    // Without entries from the leader, the old incarnation does not learn of its removal.
    cluster.set_link(leader, successor, LinkState::Down);
    cluster.restore_disk(successor, &snapshot, RestoreMode::InPlace);
    cluster.start_node(successor);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(3));
    assert_eq!(get_id(&cluster), removed_id);
    assert!(cluster.find_member(successor, LANE).unwrap().is_voter());
    assert_eq!(get_term(&cluster, leader), term);

    cluster.crash_node(leader);
    assert_no_election(&mut cluster, &[successor, follower]);
    assert_recovery(&mut cluster);
}

/// The delayed replies show a learner that has caught up, although its process is gone.
#[test]
fn delayed_replies_of_an_earlier_incarnation_do_not_remove_the_current_one() {
    let topology = Topology { rtt_ms: [2, 4, 5], ..build_single_lane_topology() };
    let mut cluster = Cluster::start(topology, 1);
    let [leader, _, node] = get_members(&cluster);
    cluster.run_for(Duration::from_secs(1));
    let filter = cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Synced { .. },
            ..
        }) if envelope.source.node == node => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_millis(50));
    cluster.wipe_disk(node);
    cluster.remove_filter(filter);
    cluster.start_node(node);
    let promotion_time = cluster.wait_until_converged(TIMEOUT);
    assert!(promotion_time < Duration::from_millis(250), "the replies would be too old to count");

    let id = cluster.find_member(node, LANE).unwrap().get_id();
    cluster.pause_node(node);
    cluster.run_for(Duration::from_millis(10));
    cluster.release_held_messages();
    let is_removed = cluster.run_until(Duration::from_secs(1), |cluster| {
        !cluster.find_member(leader, LANE).unwrap().get_log().get_voters().contains(&id)
    });
    assert!(!is_removed, "{id:?} was removed\n{cluster}");
    assert_recovery(&mut cluster);
}

/// The first restart logs all positions beside an old commit index, which the second one starts from.
#[test]
fn leader_admits_after_it_inherits_a_full_backlog_that_its_id_index_holds() {
    let retention = RetentionConfig { checkpoint_interval_s: 60.0, ..RetentionConfig::default() };
    let topology = Topology { retention, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let drop_summaries = |envelope: &Envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Summary(_)) => Delivery::Drop,
        _ => Delivery::Deliver,
    };
    let filter = cluster.add_filter(drop_summaries);
    let count_batches = |cluster: &Cluster| {
        cluster.get_committed_entries(LANE).iter().filter(|entry| !entry.batch.is_empty()).count()
    };
    while count_batches(&cluster) < 1024 {
        cluster.submit_to_lane(LANE);
        cluster.run_for(Duration::from_millis(16));
        assert!(cluster.get_time() < 6 * TIMEOUT, "the backlog does not fill");
    }
    // The last batch gets its position.
    cluster.run_for(Duration::from_secs(1));
    let members = get_members(&cluster);
    members.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.remove_filter(filter);
    // The insert of a later batch would release the backlog.
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Forward { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(1));
    members.into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_until(TIMEOUT, "a member leads", |cluster| cluster.find_leader(LANE).is_some());
    // No later order point may state a later commit index.
    cluster.add_filter(drop_summaries);
    cluster.run_for(Duration::from_secs(1));
    members.into_iter().for_each(|node| cluster.restart_node(node));
    let log = cluster.find_member(members[0], LANE).unwrap().get_log();
    let batches = log.iter_after(log.get_commit_index()).filter(|entry| !entry.batch.is_empty());
    let counts = (batches.count(), cluster.count_id_records(members[0], LANE));
    assert!(counts.0 == 1024 && counts.1 >= 1024, "counts={counts:?}");
    cluster.wait_until(TIMEOUT, "a member leads", |cluster| cluster.find_leader(LANE).is_some());
    cluster.heal_network();
    measure_delivery(&mut cluster);
    assert_recovery(&mut cluster);
}

/// An open bug; see `journal/bug-second-disk-fault-stops-lane.md`.
#[test]
#[should_panic(expected = "waiting until the lane delivers again")]
fn intact_leader_continues_after_a_second_disk_is_lost_during_a_catch_up() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [_, first, second] = get_members(&cluster);
    cluster.wipe_disk(first);
    cluster.start_node(first);
    measure_delivery(&mut cluster);
    assert!(!cluster.is_full_voter(first));
    cluster.wipe_disk(second);
    cluster.start_node(second);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_until(TIMEOUT, "the lane delivers again", |cluster| cluster.is_delivered(call));
}
