//! Restarts from intact disks and from old copies.

use lanecast_lane::consensus::Member;
use lanecast_protocol::{LogIndex, Round};

use crate::group::Group;

#[test]
fn single_member_keeps_its_synced_batches_and_leads_a_new_term() {
    let mut group = Group::start(1);
    let first_term = group.members[0].get_term();
    group.append_batch(0, 2);
    group.sync_write(0);
    group.append_batch(0, 3);
    group.restart_node(0);
    assert!(!group.members[0].is_leader());

    group.elect_leader(0, &[0]);
    assert!(group.members[0].get_term() > first_term);
    group.commit_skip(0, 4, &[0]);
    assert_eq!(group.learned_rounds, [2]);
}

/// The follower restarts between its sync and learning of the commit; then the leader crashes, and
/// three leaders follow, none of which commits anything.
#[test]
fn committed_batch_survives_a_follower_restart_and_three_failovers() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.run_among(&[0, 2]);
    group.restart_node(2);
    assert_eq!((group.get_commit_index(0), group.get_commit_index(2)), (2, 0));
    group.restart_node(0);

    for (round, nodes) in [(3, [1, 2]), (4, [0, 1]), (5, [1, 2])] {
        let leader = group.elect_any_leader(&nodes).unwrap();
        assert_eq!(group.get_batch_rounds(leader)[0], 2);
        group.append_batch(leader, round);
        group.run_among(&[leader]);
        group.restart_node(leader);
    }
    let leader = group.elect_any_leader(&[0, 1, 2]).unwrap();
    group.commit_skip(leader, 6, &[0, 1, 2]);
    assert_eq!(group.learned_rounds[0], 2);
}

#[test]
fn sync_of_a_replaced_entry_does_not_confirm_its_replacement() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.elect_leader(1, &[1, 2]);
    group.append_skip(1, 2);
    group.deliver_to(0);
    group.sync_write(0);
    assert_eq!(group.members[0].get_log().get_synced_index(), LogIndex(1));
    assert_eq!(group.members[0].build_mark_report(Round(0)), None);
    group.sync_write(0);
    assert_eq!(group.members[0].get_log().get_synced_index(), LogIndex(2));
}

#[test]
fn required_log_end_keeps_a_rolled_back_member_from_electing_a_shorter_log() {
    let mut group = Group::start(3);
    let old_disk = group.disks[2].clone();
    group.append_batch(0, 2);
    group.run_among(&[0, 2]);
    group.restart_with_disk(2, old_disk);
    group.members[2].raise_required_log_end(group.learner.get_frontier().to_log_end());
    assert_eq!(group.elect_any_leader(&[1, 2]), None);
    assert_eq!(group.elect_any_leader(&[2, 0]), Some(0));
}

#[test]
fn old_copy_keeps_the_promise_of_a_vote_that_is_still_in_flight() {
    let mut group = Group::start(3);
    let copy = group.disks[2].clone();
    group.suspect_leader(&[2]);
    group.sync_write(2);
    let late_vote = group.network.pop_front().unwrap();
    group.restore_copy(2, copy);

    group.append_batch(0, 2);
    group.run_among(&[0, 2]);
    group.suspect_leader(&[1]);
    group.deliver_message(late_vote);
    group.sync_write(1);
    assert!(group.members[1].is_leader());
    assert_eq!(group.learned_rounds, [], "member 1 leads without the batch");
}

/// No peer holds the batch when it answers, yet the copy's forgotten mark goes on to commit it.
#[test]
fn old_copy_does_not_help_to_lose_an_entry_that_is_still_in_flight() {
    let mut group = Group::start(3);
    let copy = group.disks[2].clone();
    group.append_batch(0, 2);
    group.deliver_to(2);
    group.sync_write(2);
    group.restart_node(0);
    group.restore_copy(2, copy);
    group.restart_node(2);
    group.deliver_to(1);
    group.sync_write(1);
    assert_eq!(group.learned_rounds, [2]);

    assert_eq!(group.elect_any_leader(&[0, 2]), None);
    let leader = group.elect_any_leader(&[0, 1, 2]).unwrap();
    group.commit_skip(leader, 3, &[0, 1, 2]);
}

#[test]
fn lane_whose_disks_are_all_copies_elects_nobody() {
    for member_count in [1, 3, 5] {
        let mut group = Group::start(member_count);
        let all_nodes = Vec::from_iter(0..member_count);
        all_nodes.iter().for_each(|&node| group.restore_copy(node, group.disks[node].clone()));
        assert_eq!(group.elect_any_leader(&all_nodes), None);
    }
}

#[test]
fn first_vote_request_waits_for_the_candidates_sync() {
    let mut group = Group::start(3);
    (0..3).for_each(|node| drop(group.wipe_node(node, 0)));
    group.call_member(0, Member::start_pre_vote);
    [1, 2, 0].into_iter().for_each(|node| group.deliver_to(node));
    assert!(group.network.is_empty());
    assert!(group.sync_write(0));
    assert_eq!(group.network.len(), 2);
}

#[test]
fn candidate_adopts_the_required_log_of_a_holder_that_does_not_campaign() {
    let mut group = Group::start(3);
    let candidate_end = group.members[1].get_log().get_last().to_log_end();
    group.append_batch(0, 2);
    group.run_among(&[0]);
    group.network.clear();
    let log_end = group.members[0].get_log().get_last().to_log_end();
    (1..3).for_each(|node| group.members[node].set_peer_log_ends(log_end, candidate_end));
    assert_eq!(group.elect_any_leader(&[1, 2]), None);
    group.elect_leader(1, &[0, 1, 2]);
    assert_eq!(group.get_batch_rounds(1), [2]);
}
