//! Members that move to other nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{
    ConsensusMessage, Endpoint, GatewayMessage, HistoryPolicy, LaneCredit, LaneMessage, LogIndex,
    NodeId, NodeMessage, Position, Role,
};
use lanecast_simulator::{Cluster, Delivery, Envelope, Load, RestoreMode, Topology};

use crate::disk_proofs::confirm_waiting_disks;
use crate::drain::measure_longest_stall;
use crate::installation::*;
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// Starts a node in the region of `from`, and makes it the member of [`LANE`] in every file.
fn start_move(cluster: &mut Cluster, from: NodeId) -> NodeId {
    let region = cluster.get_config().find_node(from).unwrap().region.clone();
    let to = cluster.add_node(&region, &[Role::Lane]);
    cluster.start_node(to);
    cluster.move_member(LANE, from, to);
    cluster.distribute_config();
    to
}

#[track_caller]
fn wait_until_moved(cluster: &mut Cluster, from: NodeId) {
    cluster.wait_until(TIMEOUT, "the old member retires", |cluster| {
        cluster.are_moves_complete() && cluster.find_member_status(from, LANE).is_none()
    });
}

fn count_changes(cluster: &Cluster) -> usize {
    cluster.get_committed_entries(LANE).iter().filter(|entry| entry.voters.is_some()).count()
}

#[test]
fn lane_moves_to_three_new_nodes_and_outlives_its_initial_members() {
    for history in [HistoryPolicy::Discard, HistoryPolicy::Keep] {
        let mut cluster = start_cluster(history);
        for from in get_members(&cluster) {
            let to = start_move(&mut cluster, from);
            wait_until_moved(&mut cluster, from);
            let first_index = cluster.find_member_status(to, LANE).unwrap().first_index;
            assert_eq!(first_index == LogIndex(1), history == HistoryPolicy::Keep);
            cluster.remove_node(from);
            cluster.distribute_config();
        }
        assert_eq!(count_changes(&cluster), 6);
        cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
        assert_ids_survive(&mut cluster);
    }
}

#[test]
fn move_of_any_member_stalls_the_order_less_than_a_failover() {
    for rank in 0..3 {
        let mut cluster = start_lanes(HistoryPolicy::Keep, 3);
        let from = get_members(&cluster)[rank];
        start_move(&mut cluster, from);
        let stall = measure_longest_stall(&mut cluster, 2 * SECOND);
        println!("rank={rank} stall={stall:?}");
        assert!(cluster.are_moves_complete() && stall < Duration::from_millis(50), "{cluster}");
        assert_eq!(cluster.get_leader(LANE), get_members(&cluster)[0]);
    }
}

#[test]
fn move_that_overtakes_another_removes_the_voter_of_its_own_region() {
    for (slow_rank, fast_rank) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        println!("slow_rank={slow_rank} fast_rank={fast_rank}");
        let mut cluster = start_cluster(HistoryPolicy::Keep);
        let mut expected = get_members(&cluster);
        let slow_node = start_move(&mut cluster, expected[slow_rank]);
        cluster.pause_node(slow_node);
        expected[fast_rank] = start_move(&mut cluster, expected[fast_rank]);
        cluster.wait_until(TIMEOUT, "a move ends", |cluster| count_changes(cluster) == 2);
        let mut entries = cluster.get_committed_entries(LANE).iter().rev();
        let voters = entries.find_map(|entry| entry.voters.as_ref()).unwrap();
        assert!(voters.iter().all(|voter| expected.contains(&voter.node)), "{voters:?}");
        cluster.resume_node(slow_node);
        wait_until_moved(&mut cluster, expected[slow_rank]);
    }
}

#[test]
fn learner_of_a_move_takes_no_vacancy_of_another_region() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let members @ [from, _, emptied] = get_members(&cluster);
    wait_until_trimmed(&mut cluster, &members);
    let filter = block_chunks(&mut cluster);
    start_move(&mut cluster, from);
    cluster.run_for(SECOND);
    cluster.wipe_disk(emptied);
    cluster.start_node(emptied);
    cluster.wait_until(TIMEOUT, "the vacancy is filled", |cluster| count_changes(cluster) == 2);
    let mut entries = cluster.get_committed_entries(LANE).iter().rev();
    let voters = entries.find_map(|entry| entry.voters.as_ref()).unwrap();
    assert!(voters.iter().all(|voter| members.contains(&voter.node)), "{voters:?}");
    cluster.remove_filter(filter);
    wait_until_moved(&mut cluster, from);
    assert_ids_survive(&mut cluster);
}

#[test]
fn loss_of_a_region_during_a_move_within_it_leaves_a_majority() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, other, _] = get_members(&cluster);
    let to = start_move(&mut cluster, from);
    cluster.wait_until(TIMEOUT, "the new member votes", |cluster| {
        cluster.find_member(other, LANE).is_some_and(|member| member.has_surplus_voter())
    });
    [from, to].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(2 * SECOND);
    assert!(cluster.find_leader(LANE).is_some(), "the two other regions have no leader");
}

#[track_caller]
fn wait_until_leader_has_voters(cluster: &mut Cluster, voter_count: usize) {
    cluster.wait_until(TIMEOUT, "the leader appends the change", |cluster| {
        let leader = cluster.find_leader(LANE).and_then(|leader| cluster.find_member(leader, LANE));
        leader.is_some_and(|member| member.get_log().get_voters().len() == voter_count)
    });
}

/// Moves the member of `moved_rank` within its region. `delay` after the addition, crashes the lane nodes in the
/// region of `lost_rank`.
fn lose_region_in_move(member_count: usize, moved_rank: usize, lost_rank: usize, delay: Duration) {
    println!(
        "member_count={member_count} moved_rank={moved_rank} lost_rank={lost_rank} delay={delay:?}"
    );
    let topology =
        Topology { member_count, lane_node_count: member_count, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let members = cluster.list_members(LANE);
    start_move(&mut cluster, members[moved_rank]);
    wait_until_leader_has_voters(&mut cluster, member_count + 1);
    cluster.run_for(delay);
    let get_region = |node| cluster.get_config().get_region_index(node);
    let mut lost_nodes = cluster.list_nodes_with_role(Role::Lane);
    lost_nodes.retain(|&node| get_region(node) == get_region(members[lost_rank]));
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    assert_continuous_delivery(&mut cluster, SECOND);
    cluster.heal_all();
    wait_until_moved(&mut cluster, members[moved_rank]);
    assert_recovery(&mut cluster);
}

#[test]
fn delivery_continues_after_the_loss_of_any_region_at_any_step_of_a_move() {
    for member_count in [3, 5] {
        for (moved_rank, lost_rank) in [(0, 0), (0, 1), (2, 0), (2, 1), (2, 2)] {
            for delay in [0, 20, 50, 100, 200].map(Duration::from_millis) {
                lose_region_in_move(member_count, moved_rank, lost_rank, delay);
            }
        }
    }
}

/// The emptied member is the only successor that is not draining, so the move must end under a draining one.
/// Returns the old and the new member, and the emptied one.
fn wipe_common_voter_in_move() -> (Cluster, [NodeId; 2], NodeId) {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, draining, emptied] = get_members(&cluster);
    let to = start_move(&mut cluster, from);
    [to, draining].into_iter().for_each(|node| cluster.set_draining(node, true));
    cluster.distribute_config();
    wait_until_leader_has_voters(&mut cluster, 4);
    cluster.wipe_disk(emptied);
    cluster.start_node(emptied);
    (cluster, [from, to], emptied)
}

#[test]
fn loss_of_a_region_after_a_lost_disk_in_the_same_move_leaves_a_majority() {
    let (mut cluster, lost_nodes, emptied) = wipe_common_voter_in_move();
    cluster.wait_until(TIMEOUT, "the emptied member votes", |cluster| {
        let mut entries = cluster.get_committed_entries(LANE).iter().rev();
        let voters = entries.find_map(|entry| entry.voters.as_ref());
        let member = cluster.find_member(emptied, LANE);
        voters.zip(member).is_some_and(|(voters, member)| voters.contains(&member.get_id()))
    });
    lost_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(2 * SECOND);
    assert!(cluster.find_leader(LANE).is_some(), "the two other regions have no leader");
}

#[test]
fn common_voter_is_replaced_only_after_the_joint_configuration_has_ended() {
    let (mut cluster, [from, _], _) = wipe_common_voter_in_move();
    wait_until_moved(&mut cluster, from);
    let entries = cluster.get_committed_entries(LANE).iter();
    let lengths = Vec::from_iter(entries.filter_map(|entry| Some(entry.voters.as_ref()?.len())));
    assert_eq!(lengths, [6, 3, 2, 3]);
    assert_ids_survive(&mut cluster);
}

#[test]
fn common_voters_restart_and_continue_without_the_region_of_a_move() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, second, third] = get_members(&cluster);
    let to = start_move(&mut cluster, from);
    cluster.wait_until(TIMEOUT, "the addition is synced", |cluster| {
        let member = cluster.find_member(second, LANE).unwrap();
        let log = member.get_log();
        member.has_surplus_voter() && log.get_synced_index() >= log.get_change_index()
    });
    [from, to, second, third].into_iter().for_each(|node| cluster.cut_power(node));
    [second, third].into_iter().for_each(|node| cluster.start_node(node));
    assert!(cluster.find_member(second, LANE).unwrap().has_surplus_voter());
    confirm_waiting_disks(&mut cluster, &[second, third]);
    cluster.wait_until(TIMEOUT, "the removal commits", Cluster::are_moves_complete);
    measure_delivery(&mut cluster);
    assert_ids_survive(&mut cluster);
}

#[test]
fn voters_stay_until_the_new_member_has_all_ids() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let members @ [leader, ..] = get_members(&cluster);
    wait_until_trimmed(&mut cluster, &members);
    let filter = block_chunks(&mut cluster);
    start_move(&mut cluster, leader);
    assert_continuous_delivery(&mut cluster, 3 * SECOND);
    assert_eq!((count_changes(&cluster), cluster.get_leader(LANE)), (0, leader));
    cluster.remove_filter(filter);
    wait_until_moved(&mut cluster, leader);
    assert_ids_survive(&mut cluster);
}

#[test]
fn member_of_a_dead_and_unlisted_node_is_replaced() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let [leader, successor, _] = get_members(&cluster);
    cluster.cut_power(leader);
    start_move(&mut cluster, leader);
    cluster.remove_node(leader);
    cluster.distribute_config();
    wait_until_moved(&mut cluster, leader);
    cluster.crash_node(successor);
    measure_delivery(&mut cluster);
    assert_ids_survive(&mut cluster);
}

#[test]
fn move_completes_after_the_leader_loses_power_at_either_step() {
    for (rank, voter_counts) in [(0, &[4][..]), (0, &[4, 3]), (2, &[4]), (2, &[4, 3])] {
        for delay_ms in [0, 20] {
            let mut cluster = start_cluster(HistoryPolicy::Keep);
            let from = get_members(&cluster)[rank];
            start_move(&mut cluster, from);
            for &count in voter_counts {
                wait_until_leader_has_voters(&mut cluster, count);
            }
            let leader = cluster.get_leader(LANE);
            cluster.run_for(Duration::from_millis(delay_ms));
            cluster.cut_power(leader);
            measure_delivery(&mut cluster);
            wait_until_moved(&mut cluster, from);
            assert_ids_survive(&mut cluster);
        }
    }
}

#[test]
fn unfinished_move_is_cancelled_and_a_finished_one_is_reversed() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let [leader, _, from] = get_members(&cluster);
    let dead_node = start_move(&mut cluster, from);
    cluster.cut_power(dead_node);
    cluster.run_for(SECOND);
    cluster.move_member(LANE, dead_node, from);
    cluster.distribute_config();
    cluster.run_for(SECOND);
    assert_eq!(count_changes(&cluster), 0);

    let to = start_move(&mut cluster, from);
    wait_until_moved(&mut cluster, from);
    wait_until_trimmed(&mut cluster, &[leader]);
    cluster.move_member(LANE, to, from);
    cluster.distribute_config();
    wait_until_moved(&mut cluster, to);
    assert_ids_survive(&mut cluster);
}

/// 0.3.0 and 0.4.0 gave the index of a former member a check value without a comparison.
#[test]
fn former_member_with_ids_under_a_wrong_key_compares_them_when_it_returns() {
    for has_key_check in [false, true] {
        let mut cluster = start_cluster(HistoryPolicy::Discard);
        let members @ [former, ..] = get_members(&cluster);
        wait_until_trimmed(&mut cluster, &members);
        let successor = start_move(&mut cluster, former);
        wait_until_moved(&mut cluster, former);
        cluster.wait_for_id_flush();
        cluster.rehash_ids(former, LANE, Position(100), has_key_check);
        cluster.start_node(former);
        cluster.run_for(SECOND);
        cluster.move_member(LANE, successor, former);
        cluster.distribute_config();
        wait_until_moved(&mut cluster, successor);
        assert_ids_survive(&mut cluster);
    }
}

/// The index is as 0.3.0 or 0.4.0 leaves it after the lane has returned to the node.
#[test]
fn member_with_a_check_value_and_ids_under_a_wrong_key_compares_them() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let members @ [member, ..] = get_members(&cluster);
    wait_until_trimmed(&mut cluster, &members);
    cluster.wait_for_id_flush();
    cluster.rehash_ids(member, LANE, Position(100), true);
    assert_ids_survive(&mut cluster);
}

/// Returns a cluster whose stopped members have IDs under a wrong key, and the former member that has the right ones.
fn move_lane_from_the_only_right_key() -> (Cluster, NodeId) {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let members @ [former, ..] = get_members(&cluster);
    wait_until_trimmed(&mut cluster, &members);
    start_move(&mut cluster, former);
    wait_until_moved(&mut cluster, former);
    // The former member then holds only a part of the compared range.
    let members = get_members(&cluster);
    cluster.run_for(SECOND);
    wait_until_trimmed(&mut cluster, &members);
    cluster.wait_for_id_flush();
    members.into_iter().for_each(|member| cluster.rehash_ids(member, LANE, Position(100), false));
    (cluster, former)
}

#[test]
fn comparison_finds_an_id_that_only_a_former_member_has() {
    let (mut cluster, _) = move_lane_from_the_only_right_key();
    get_members(&cluster).into_iter().for_each(|member| cluster.start_node(member));
    cluster.run_for(5 * SECOND);
    assert_ids_survive(&mut cluster);
}

#[test]
#[should_panic(expected = "violation of P3")]
fn comparison_finds_an_id_that_only_an_absent_former_member_has() {
    let (mut cluster, former) = move_lane_from_the_only_right_key();
    cluster.crash_node(former);
    get_members(&cluster).into_iter().for_each(|member| cluster.start_node(member));
    cluster.run_for(15 * SECOND);
    assert_ids_survive(&mut cluster);
}

#[test]
fn node_keeps_trimming_after_it_has_left_a_lane() {
    let mut cluster = start_lanes(HistoryPolicy::Discard, 2);
    let [_, _, from] = get_members(&cluster);
    start_move(&mut cluster, from);
    wait_until_moved(&mut cluster, from);
    assert_segments_are_removed(&mut cluster, from);
    cluster.cut_power(from);
    assert_ids_survive(&mut cluster);
}

#[track_caller]
fn assert_segments_are_removed(cluster: &mut Cluster, node: NodeId) {
    let mut old_files = cluster.list_wal_files(node);
    old_files.retain(|file| file.0.extension().is_some());
    cluster.run_for(4 * SECOND);
    let files = cluster.list_wal_files(node);
    let is_kept =
        |old: &std::path::Path| files.iter().any(|(path, _)| path.file_stem() == old.file_stem());
    assert!(!old_files.is_empty() && !old_files.iter().any(|(path, _)| is_kept(path)), "{files:?}");
}

#[test]
fn node_with_the_old_file_keeps_trimming_after_its_removal_and_can_return() {
    for is_restarted in [false, true] {
        let mut cluster = start_lanes(HistoryPolicy::Discard, 2);
        let [_, _, from] = get_members(&cluster);
        let to = cluster.add_node("central", &[Role::Lane]);
        cluster.start_node(to);
        cluster.distribute_config();
        cluster.move_member(LANE, from, to);
        for node in cluster.list_nodes().into_iter().filter(|&node| node != from) {
            cluster.deliver_config(node);
        }
        cluster.wait_until(TIMEOUT, "the removal commits", Cluster::are_moves_complete);
        if is_restarted {
            cluster.restart_node(from);
        }
        cluster.run_for(3 * SECOND);
        assert_segments_are_removed(&mut cluster, from);
        cluster.move_member(LANE, to, from);
        cluster.distribute_config();
        wait_until_moved(&mut cluster, to);
        assert_ids_survive(&mut cluster);
    }
}

#[test]
fn replicas_read_from_the_old_voters_while_the_new_members_have_no_log() {
    for (crashed_rank, is_restarted) in [(0, false), (1, false), (2, false), (0, true)] {
        let mut cluster = start_cluster(HistoryPolicy::Keep);
        let members = get_members(&cluster);
        let first_new_node = NodeId(cluster.list_nodes().len() as u16 + 1);
        cluster.add_filter(move |envelope| match envelope.message {
            NodeMessage::Lane(LaneMessage::Consensus { .. })
                if envelope.destination.node >= first_new_node =>
            {
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        });
        for from in members.into_iter().filter(|&node| node != members[crashed_rank]) {
            start_move(&mut cluster, from);
        }
        assert_continuous_delivery(&mut cluster, SECOND);
        cluster.crash_node(members[crashed_rank]);
        if is_restarted {
            cluster.restart_node(cluster.list_nodes_with_role(Role::Replica)[0]);
        }
        let time = assert_continuous_delivery(&mut cluster, 5 * SECOND);
        println!("crashed_rank={crashed_rank} time={time:?}");
    }
}

#[test]
fn distant_member_is_replaced_moved_and_leads_under_load() {
    let topology = Topology { rtt_ms: [400, 30, 400], ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.start_load(Load { rate: 2000.0, ..Load::default() });
    let [from, ..] = get_members(&cluster);
    cluster.wipe_disk(from);
    cluster.run_for(2 * SECOND);
    cluster.start_node(from);
    cluster.wait_until(TIMEOUT, "the emptied member votes", |cluster| cluster.is_full_voter(from));
    cluster.wait_until(TIMEOUT, "it leads", |cluster| cluster.find_leader(LANE) == Some(from));
    start_move(&mut cluster, from);
    wait_until_moved(&mut cluster, from);
}

/// The copy and its file know nothing of the lane, and no recovery peer remembers the node.
#[test]
fn copy_from_before_a_join_does_not_get_the_vote_back() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [_, _, from] = get_members(&cluster);
    let to = cluster.add_node("central", &[Role::Lane]);
    cluster.start_node(to);
    cluster.run_for(SECOND);
    let (old_config, copy) = (cluster.get_config().clone(), cluster.take_disk_snapshot(to));
    cluster.move_member(LANE, from, to);
    cluster.distribute_config();
    wait_until_moved(&mut cluster, from);
    let voter = cluster.find_member(to, LANE).unwrap().get_id();

    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.restore_disk(to, &copy, RestoreMode::Copy);
    cluster.restart_with_config(to, &old_config);
    cluster.run_for(SECOND);
    cluster.deliver_config(to);
    cluster.run_for(SECOND);
    assert_ne!(cluster.find_member(to, LANE).unwrap().get_id(), voter);
    cluster.heal_all();
    let mut intact_nodes = cluster.list_members(LANE);
    intact_nodes.retain(|&node| node != to);
    confirm_waiting_disks(&mut cluster, &intact_nodes);
    assert_ids_survive(&mut cluster);
}

#[test]
fn former_member_with_its_old_disk_and_file_leads_nothing() {
    for mode in [RestoreMode::Copy, RestoreMode::InPlace] {
        let mut cluster = start_cluster(HistoryPolicy::Keep);
        let [from, ..] = get_members(&cluster);
        let (old_config, copy) = (cluster.get_config().clone(), cluster.take_disk_snapshot(from));
        start_move(&mut cluster, from);
        wait_until_moved(&mut cluster, from);
        cluster.restore_disk(from, &copy, mode);
        cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
        cluster.heal_all();
        cluster.restart_with_config(from, &old_config);
        assert_no_election(&mut cluster, &[from]);
        measure_delivery(&mut cluster);
        cluster.deliver_config(from);
        wait_until_moved(&mut cluster, from);
        assert_eq!(count_changes(&cluster), 2);
    }
}

#[test]
fn replicas_do_not_wait_for_a_new_member_that_has_no_log() {
    for rank in 0..3 {
        let mut cluster = start_cluster(HistoryPolicy::Keep);
        let usual_time = assert_continuous_delivery(&mut cluster, SECOND);
        let from = get_members(&cluster)[rank];
        let to = start_move(&mut cluster, from);
        cluster.add_filter(move |envelope| match envelope.message {
            NodeMessage::Lane(LaneMessage::Consensus { .. }) if envelope.destination.node == to => {
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        });
        let time = assert_continuous_delivery(&mut cluster, 2 * SECOND);
        println!("rank={rank} time={time:?} usual_time={usual_time:?}");
        assert!(time < usual_time + Duration::from_millis(125));
    }
}

/// Drops the leader's appends from the change to `voter_count` voters on, except those to `holder`.
fn replicate_change_to(cluster: &mut Cluster, voter_count: usize, holder: NodeId) {
    let mut has_sent_change = false;
    cluster.add_filter(move |envelope| {
        if let NodeMessage::Lane(LaneMessage::Consensus { message, .. }) = &envelope.message
            && let ConsensusMessage::Append { entries, .. } = message
        {
            let mut changes = entries.iter().filter_map(|entry| entry.voters.as_ref());
            has_sent_change |=
                changes.any(|voters| BTreeSet::from_iter(voters).len() == voter_count);
            if has_sent_change && envelope.destination.node != holder {
                return Delivery::Drop;
            }
        }
        Delivery::Deliver
    });
}

/// Replaces the credit of `leader`, which would stop the gateways while the lane commits nothing.
fn grant_unlimited_credit(cluster: &mut Cluster, leader: NodeId) {
    let term = cluster.find_member(leader, LANE).unwrap().get_term();
    let credit = LaneCredit { lane: LANE, term, available_bytes: i32::MAX, bytes_per_s: 200 << 20 };
    cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Gateway(GatewayMessage::Credit { lanes }) if lanes[0].term == term => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(SECOND / 10);
    for node in cluster.list_nodes_with_role(Role::Gateway) {
        cluster.inject_message(Envelope {
            source: Endpoint { node: leader, role: Role::Lane },
            destination: Endpoint { node, role: Role::Gateway },
            message: GatewayMessage::Credit { lanes: vec![credit] }.into(),
            generation_id: 0,
        });
    }
}

/// The other two voters need the vote of the removed one, which has the longest log.
#[test]
fn lane_elects_a_leader_when_only_the_removed_voter_holds_its_removal() {
    // 300 such transfers exceed the suffix of one vote.
    for transfer_count in [0, 300] {
        let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
        let [leader, second, from] = get_members(&cluster);
        let to = start_move(&mut cluster, from);
        replicate_change_to(&mut cluster, 3, from);
        cluster.wait_until(TIMEOUT, "the old member has its removal", |cluster| {
            !cluster.find_member(from, LANE).unwrap().is_voter()
        });
        grant_unlimited_credit(&mut cluster, leader);
        for client in cluster.list_clients().into_iter().cycle().take(transfer_count as usize) {
            let id = cluster.generate_id_for_lane(client, LANE);
            let payload = cluster.generate_transfer(client, 32_000);
            cluster.submit_transaction(client, &id, &payload);
        }
        cluster.run_for(SECOND / 2);
        let log = cluster.find_member(from, LANE).unwrap().get_log();
        let counts = log.iter_after(log.get_commit_index()).map(|entry| entry.batch.get_count());
        assert_eq!(counts.sum::<u32>(), transfer_count);
        cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
        cluster.wipe_disk(leader);
        cluster.heal_all();
        confirm_waiting_disks(&mut cluster, &[second, from, to]);
        wait_until_moved(&mut cluster, from);
        assert_recovery(&mut cluster);
    }
}

/// Each copy names the old member as a voter, and no recovery peer remembers either node.
#[test]
fn two_copies_from_before_a_move_finish_their_disk_checks() {
    let topology = Topology { member_count: 5, lane_node_count: 5, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let members = cluster.list_members(LANE);
    let copies = [members[2], members[3]].map(|node| (node, cluster.take_disk_snapshot(node)));
    start_move(&mut cluster, members[4]);
    wait_until_moved(&mut cluster, members[4]);
    // Later entries record on each disk that the removal is committed.
    assert_continuous_delivery(&mut cluster, SECOND);
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    copies.iter().for_each(|(node, copy)| cluster.restore_disk(*node, copy, RestoreMode::Copy));
    // A message in flight would tell a recovery peer that the disks are old.
    cluster.run_for(SECOND);
    // A copy's answer proves nothing, so the three intact members wait for the operator.
    cluster.heal_all();
    let mut intact_nodes = cluster.list_members(LANE);
    intact_nodes.retain(|node| copies.iter().all(|copy| copy.0 != *node));
    confirm_waiting_disks(&mut cluster, &intact_nodes);
    assert_recovery(&mut cluster);
    // The move takes two changes, and so does the replacement of each copy's incarnation.
    assert_eq!(count_changes(&cluster), 6);
}

/// The old member has missed the move, so the three nodes look like a lane that was backed up whole.
#[test]
fn copies_from_before_a_move_elect_nobody_with_the_old_member() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let members @ [first, second, from] = get_members(&cluster);
    let old_config = cluster.get_config().clone();
    let copies = [first, second].map(|node| (node, cluster.take_disk_snapshot(node)));
    cluster.cut_power(from);
    start_move(&mut cluster, from);
    cluster.wait_until(TIMEOUT, "the move commits", Cluster::are_moves_complete);
    measure_delivery(&mut cluster);
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    copies.iter().for_each(|(node, copy)| cluster.restore_disk(*node, copy, RestoreMode::Copy));
    // An empty replica answers, and knows no frontier.
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.wipe_disk(replica);
    cluster.run_for(SECOND);
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    for node in members.into_iter().chain(aggregators).chain([replica]) {
        cluster.restart_with_config(node, &old_config);
    }
    cluster.run_for(2 * SECOND);
    assert_no_election(&mut cluster, &members);
}

/// A move back has added the old member again, which knows only of its removal.
#[test]
fn former_member_keeps_its_identity_while_its_addition_may_commit() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [leader, successor, from] = get_members(&cluster);
    let voter = cluster.find_member(from, LANE).unwrap().get_id();
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Voters { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let to = start_move(&mut cluster, from);
    cluster.wait_until(TIMEOUT, "the removal commits", Cluster::are_moves_complete);
    cluster.wipe_disk(successor);
    replicate_change_to(&mut cluster, 4, to);
    cluster.move_member(LANE, to, from);
    cluster.distribute_config();
    cluster.wait_until(TIMEOUT, "the leader appends the addition", |cluster| {
        cluster.find_member(leader, LANE).unwrap().has_surplus_voter()
    });
    cluster.move_member(LANE, from, to);
    cluster.distribute_config();
    cluster.remove_filter(filter);
    cluster.crash_node(leader);
    // After a restart, the old member asks whether its removal has committed.
    cluster.restart_node(from);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.find_member(from, LANE).unwrap().get_id(), voter);
    assert_recovery(&mut cluster);
}

#[test]
fn move_of_the_leader_ends_although_all_members_are_draining() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, ..] = get_members(&cluster);
    let to = cluster.add_node("east", &[Role::Lane]);
    cluster.move_member(LANE, from, to);
    get_members(&cluster).into_iter().for_each(|node| cluster.set_draining(node, true));
    cluster.start_node(to);
    cluster.distribute_config();
    wait_until_moved(&mut cluster, from);
    let election_count = cluster.count_elections();
    assert_continuous_delivery(&mut cluster, 3 * SECOND);
    assert_eq!(cluster.count_elections(), election_count);
}

/// The disk and its cluster file are from the time between the two moves, so the member waits for no peer.
#[test]
fn member_that_is_rolled_back_to_its_retirement_does_not_get_the_vote_back() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [_, _, node] = get_members(&cluster);
    let other_node = start_move(&mut cluster, node);
    wait_until_moved(&mut cluster, node);
    cluster.run_for(SECOND);
    let (old_config, snapshot) = (cluster.get_config().clone(), cluster.take_disk_snapshot(node));
    cluster.move_member(LANE, other_node, node);
    cluster.distribute_config();
    wait_until_moved(&mut cluster, other_node);
    let voter = cluster.find_member(node, LANE).unwrap().get_id();

    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.restore_disk(node, &snapshot, RestoreMode::InPlace);
    for _ in 0..2 {
        cluster.restart_with_config(node, &old_config);
        cluster.run_for(SECOND);
        assert!(cluster.is_disk_checked(node));
        assert_ne!(cluster.find_member(node, LANE).unwrap().get_id(), voter);
    }
    cluster.heal_all();
    let mut intact_nodes = cluster.list_members(LANE);
    intact_nodes.retain(|&member| member != node);
    confirm_waiting_disks(&mut cluster, &intact_nodes);
    assert_ids_survive(&mut cluster);
}

/// Each new member needs the other's answer for the lane that it has, and joins a lane only after its own check.
#[test]
fn two_new_members_of_each_others_lanes_finish_their_disk_checks_after_a_reboot() {
    let topology = Topology { lane_count: 2, lane_node_count: 6, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let lanes: [_; 2] = cluster.list_lanes().try_into().unwrap();
    let [first, second] = lanes.map(|lane| cluster.list_members(lane));
    assert!(first.iter().all(|node| !second.contains(node)), "{first:?} {second:?}");
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.move_member(lanes[0], first[2], second[1]);
    cluster.move_member(lanes[1], second[2], first[1]);
    cluster.distribute_config();
    cluster.list_nodes().into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_until(TIMEOUT, "both moves end", Cluster::are_moves_complete);
    measure_delivery(&mut cluster);
}

/// An open bug; see `journal/bugs/moves-that-stop-a-lane.md`.
#[test]
#[should_panic(expected = "the intact disks elect no leader")]
fn new_member_of_a_cancelled_move_keeps_its_vote_after_a_reboot() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, emptied, holder] = get_members(&cluster);
    replicate_change_to(&mut cluster, 4, holder);
    let to = start_move(&mut cluster, from);
    cluster.wait_until(TIMEOUT, "the addition arrives", |cluster| {
        cluster.find_member(holder, LANE).unwrap().has_surplus_voter()
    });
    cluster.cut_power(to);
    cluster.wipe_disk(emptied);
    cluster.move_member(LANE, to, from);
    cluster.distribute_config();
    cluster.heal_all();
    cluster.run_for(2 * SECOND);
    cluster.confirm_disk(to);
    let commit_count = cluster.get_committed_entries(LANE).len();
    cluster.run_for(3 * SECOND);
    let has_committed = cluster.get_committed_entries(LANE).len() > commit_count;
    assert!(has_committed, "the intact disks elect no leader");
}

/// An open bug; see `journal/bugs/moves-that-stop-a-lane.md`. The second move ends the joint configuration.
#[test]
#[should_panic(expected = "the two other regions have no leader")]
fn loss_of_a_region_after_a_cancelled_racing_move_leaves_a_majority() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [from, second, third] = get_members(&cluster);
    let to = start_move(&mut cluster, from);
    wait_until_leader_has_voters(&mut cluster, 4);
    cluster.move_member(LANE, second, from);
    cluster.distribute_config();
    let has_plain_voters = |cluster: &Cluster, node| {
        cluster.find_member(node, LANE).unwrap().get_log().get_weighted_voters().len() == 4
    };
    cluster.wait_until(TIMEOUT, "the weights end", |cluster| has_plain_voters(cluster, from));
    cluster.move_member(LANE, from, second);
    cluster.distribute_config();
    cluster.wait_until(TIMEOUT, "that change arrives", |cluster| {
        has_plain_voters(cluster, second) && has_plain_voters(cluster, third)
    });
    [from, to].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(2 * SECOND);
    assert!(cluster.find_leader(LANE).is_some(), "the two other regions have no leader");
}
