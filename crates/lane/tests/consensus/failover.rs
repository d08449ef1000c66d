//! Commits, failovers, and skips that compete with late batches.

use lanecast_lane::consensus::Member;
use lanecast_protocol::{ConsensusMessage, NodeId, Round};

use crate::group::Group;

#[test]
fn batch_commits_exactly_when_a_majority_has_synced_it() {
    for member_count in [1, 3, 5] {
        for synced_count in 0..=member_count {
            let mut group = Group::start(member_count);
            group.append_batch(0, 2);
            group.run_among(&Vec::from_iter(0..synced_count));
            let is_majority = synced_count > member_count / 2;
            assert_eq!(group.get_commit_index(0), 1 + u64::from(is_majority));
            assert_eq!(group.learned_rounds.len(), usize::from(is_majority));
        }
    }
}

#[test]
fn pushed_vote_is_held_until_the_successor_times_out() {
    let mut group = Group::start(3);
    group.suspect_leader(&[2]);
    group.run_among(&[1, 2]);
    assert_eq!(group.members[1].get_leader(), Some(NodeId(0)));

    group.suspect_leader(&[1]);
    assert!(!group.members[1].is_leader(), "its own vote is not synced");
    group.sync_write(1);
    assert!(group.members[1].is_leader());
}

#[test]
fn vote_is_sent_only_after_its_sync() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.deliver_to(2);
    group.network.clear();
    group.suspect_leader(&[2]);
    group.sync_write(2);
    assert!(group.network.is_empty(), "only the batch is synced");
    group.sync_write(2);
    assert_eq!(group.network.len(), 1);
}

/// The leader is paused with a batch on each subset of the members, and each failover message is
/// lost in turn. Once it resumes, all members and the learner have the batch, or all have the skip.
#[test]
fn frozen_leaders_batch_and_the_skip_never_both_commit() {
    for member_count in [3, 5] {
        for holder_set in 0..1 << member_count {
            let mut lost_message_index = 0;
            while run_frozen_leader(member_count, holder_set, lost_message_index) {
                lost_message_index += 1;
            }
        }
    }
}

/// Returns whether the failover had a message with `lost_message_index`.
fn run_frozen_leader(member_count: usize, holder_set: u32, lost_message_index: usize) -> bool {
    let mut group = Group::start(member_count);
    let all_nodes = Vec::from_iter(0..member_count);
    let followers = &all_nodes[1..];
    group.append_batch(0, 2);
    for node in (0..member_count).filter(|node| holder_set & (1 << node) != 0) {
        group.deliver_to(node);
        group.sync_write(node);
    }
    let late_messages = std::mem::take(&mut group.network);

    group.suspect_leader(followers);
    let mut message_count = 0;
    group.run_with_filter(followers, || {
        message_count += 1;
        message_count != lost_message_index + 1
    });
    let successor = group.members[1].is_leader().then_some(1);
    let leader = successor.or_else(|| group.elect_any_leader(followers)).unwrap();
    group.append_skip(leader, 2);
    group.network.extend(late_messages);
    group.commit_skip(leader, 3, &all_nodes);

    if holder_set.count_ones() as usize > member_count / 2 {
        assert_eq!(group.learned_rounds, [2], "holder_set={holder_set:b}");
    } else if holder_set <= 1 {
        assert_eq!(group.learned_rounds, [], "holder_set={holder_set:b}");
    }
    message_count > lost_message_index
}

#[test]
fn successor_that_lacks_more_than_the_pushed_suffix_waits_for_the_requested_vote() {
    let mut group = Group::start(3);
    (2..10).for_each(|round| group.append_batch(0, round));
    group.run_among(&[0, 2]);
    group.suspect_leader(&[1, 2]);
    group.sync_write(2);
    group.deliver_to(1);
    group.sync_write(1);
    assert!(!group.members[1].is_leader());

    group.run_among(&[1, 2]);
    group.commit_skip(1, 10, &[1, 2]);
    assert_eq!(group.learned_rounds, Vec::from_iter(2..10));
}

#[test]
fn falsely_suspected_leader_is_elected_again() {
    let mut group = Group::start(3);
    group.suspect_leader(&[2]);
    group.append_batch(0, 2);
    group.run_among(&[0, 1, 2]);
    group.commit_skip(0, 3, &[0, 1, 2]);
    assert_eq!(group.learned_rounds, [2]);
}

#[test]
fn transfer_carries_the_leaders_unreplicated_batch() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.network.clear();
    group.call_member(0, |member, output| member.transfer_leadership(NodeId(2), output));
    group.run_among(&[0, 2]);
    group.commit_skip(2, 3, &[0, 1, 2]);
    assert_eq!(group.learned_rounds, [2]);
}

#[test]
fn successor_of_an_abandoned_lane_is_elected_without_the_leaders_long_backlog() {
    let mut group = Group::start(3);
    (2..12).for_each(|round| group.append_batch(0, round));
    group.network.clear();
    group.call_member(0, |member, output| member.abandon_leadership(NodeId(2), output));
    // Only the pushed vote overtakes the appends. The leader's later messages wait behind them.
    while group.sync_write(0) {}
    group.deliver_to(2);
    group.run_among(&[1, 2]);
    assert!(group.members[2].is_leader());
    group.commit_skip(2, 12, &[1, 2]);
    assert_eq!(group.learned_rounds, []);
}

#[test]
fn isolated_member_does_not_raise_its_term() {
    let mut group = Group::start(5);
    group.suspect_leader(&[1]);
    let term = group.members[1].get_term();
    group.call_member(1, Member::start_pre_vote);
    group.run_among(&[0, 1, 2, 3, 4]);
    assert_eq!(group.members[1].get_term(), term);
    assert!(group.members[0].is_leader());
}

/// Figure 8 of the Raft paper: a majority holds the batch, and a skip replaces it all the same.
#[test]
fn entry_of_an_earlier_term_is_not_committed_by_counting_its_copies() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.run_among(&[0]);
    group.elect_leader(1, &[1, 2]);
    group.append_skip(1, 2);
    group.run_among(&[1]);

    group.elect_leader(0, &[0, 2]);
    group.call_member(0, |member, output| member.probe_follower(NodeId(2), output));
    group.run_among(&[0, 2]);
    assert_eq!(group.get_batch_rounds(2), [2]);
    assert_eq!((group.get_commit_index(0), group.learner.get_closed_round()), (1, Round(1)));

    group.elect_leader(1, &[1, 2]);
    group.commit_skip(1, 3, &[0, 1, 2]);
    assert_eq!(group.learned_rounds, []);
}

#[test]
fn member_grants_no_pre_vote_before_it_has_sent_its_vote() {
    let mut group = Group::start(3);
    for node in [1, 2] {
        group.call_member(node, |member, output| member.suspect_leader(None, output));
    }
    let run_pre_vote = |group: &mut Group| {
        group.call_member(1, Member::start_pre_vote);
        [2, 1, 2].into_iter().for_each(|node| group.deliver_to(node));
        while group.sync_write(1) {}
        group.members[1].get_term()
    };
    let term = run_pre_vote(&mut group);
    assert_eq!(term.get_owner(), NodeId(1));
    assert_eq!(run_pre_vote(&mut group), term);
    group.run_among(&[1, 2]);
    assert!(group.members[1].is_leader());
}

/// A vote with entries would wait behind the appends of other lanes.
#[test]
fn vote_for_a_longer_log_carries_no_entries() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.deliver_to(2);
    group.append_batch(0, 3);
    group.deliver_to(1);
    group.suspect_leader(&[1, 2]);
    group.run_with_filter(&[1, 2], || false);
    group.call_member(1, Member::start_pre_vote);
    [2, 1, 2].into_iter().for_each(|node| group.deliver_to(node));
    group.sync_write(2);
    let suffixes = group.network.iter().filter_map(|envelope| match &envelope.message {
        ConsensusMessage::Vote { suffix, .. } => Some(suffix.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(suffixes), [0]);
    group.run_among(&[1, 2]);
    assert!(group.members[1].is_leader());
}
