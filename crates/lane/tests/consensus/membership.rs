//! Wiped members, their promotion, and the return of removed incarnations.

use lanecast_protocol::{ConsensusMessage, NodeId};

use crate::group::{Disk, Group};

/// Wipes `node` and lets it catch up with leader 0. Returns its previous disk.
fn replace_with_learner(group: &mut Group, node: usize) -> Disk {
    let old_disk = group.wipe_node(node, 7);
    group.call_member(0, |member, output| member.probe_follower(NodeId(node as u16), output));
    group.run_among(&[0, node]);
    old_disk
}

fn promote_learner(group: &mut Group, leader: usize, learner: usize, nodes: &[usize]) {
    // The addition follows the removal, or else any commit after the learner's first reply.
    for _ in 0..2 {
        group.append_promotion(leader, learner);
        group.run_among(nodes);
    }
    assert!(group.members[learner].is_voter());
}

#[test]
fn wiped_member_neither_elects_nor_commits() {
    let mut group = Group::start(3);
    group.append_batch(0, 2);
    group.run_among(&[0, 2]);
    replace_with_learner(&mut group, 2);
    group.append_batch(0, 3);
    group.run_among(&[0, 2]);
    assert_eq!((group.get_commit_index(0), &group.learned_rounds[..]), (2, &[2][..]));
    assert_eq!(group.elect_any_leader(&[1, 2]), None);
}

/// The leader crashes after it has sent the removal or the addition to each subset of the members.
#[test]
fn promotion_completes_after_the_leader_dies_at_any_step() {
    for (member_count, committed_step_count) in [(3, 0), (3, 1), (5, 0), (5, 1)] {
        for holder_set in 0..1 << member_count {
            let mut group = Group::start(member_count);
            let (all_nodes, learner) = (Vec::from_iter(0..member_count), member_count - 1);
            group.append_batch(0, 2);
            group.run_among(&all_nodes);
            replace_with_learner(&mut group, learner);
            for _ in 0..committed_step_count {
                assert!(group.append_promotion(0, learner));
                group.run_among(&all_nodes);
            }
            assert!(group.append_promotion(0, learner));
            for node in (0..member_count).filter(|node| holder_set & (1 << node) != 0) {
                group.deliver_to(node);
                group.sync_write(node);
            }
            group.restart_node(0);

            let leader = (group.elect_any_leader(&all_nodes[1..]))
                .or_else(|| group.elect_any_leader(&all_nodes))
                .unwrap();
            group.commit_skip(leader, 3, &all_nodes);
            promote_learner(&mut group, leader, learner, &all_nodes);
            group.commit_skip(leader, 4, &all_nodes);
            assert_eq!(group.members[leader].get_log().get_voters().len(), member_count);
            assert_eq!(group.learned_rounds, [2]);
        }
    }
}

#[test]
fn second_change_waits_until_the_first_is_committed() {
    let mut group = Group::start(5);
    replace_with_learner(&mut group, 3);
    replace_with_learner(&mut group, 4);
    assert!(group.append_promotion(0, 3));
    assert!(!group.append_promotion(0, 3));
    assert!(!group.append_promotion(0, 4));

    group.run_among(&[0, 1, 2, 3, 4]);
    promote_learner(&mut group, 0, 4, &[0, 1, 2, 3, 4]);
    promote_learner(&mut group, 0, 3, &[0, 1, 2, 3, 4]);
    group.commit_skip(0, 2, &[0, 3, 4]);
}

#[test]
fn new_leader_changes_no_voter_before_it_commits_in_its_term() {
    let mut group = Group::start(3);
    replace_with_learner(&mut group, 2);
    group.elect_leader(1, &[0, 1]);
    group.append_skip(1, 2);
    group.run_among(&[1, 2]);
    assert!(!group.append_promotion(1, 2));

    group.commit_skip(1, 3, &[0, 1, 2]);
    assert!(group.append_promotion(1, 2));
}

/// With four voters, one entry replaces an incarnation. As a voter, node 3 could win its term a second time.
#[test]
fn deposed_leader_does_not_add_the_new_incarnation_of_its_successor() {
    let mut group = Group::start(5);
    replace_with_learner(&mut group, 4);
    assert!(group.append_promotion(0, 4));
    group.run_among(&[0, 1, 2, 3]);
    group.elect_leader(3, &[1, 2, 3]);
    replace_with_learner(&mut group, 3);
    for _ in 0..3 {
        assert!(!group.append_promotion(0, 3));
        group.run_among(&[0, 3]);
    }
}

#[test]
fn removed_incarnation_has_no_influence_when_it_returns() {
    let mut group = Group::start(3);
    let old_disk = replace_with_learner(&mut group, 2);
    promote_learner(&mut group, 0, 2, &[0, 1, 2]);
    group.restart_with_disk(2, old_disk);
    assert!(group.members[2].is_voter(), "its own log lacks its removal");
    assert_eq!(group.elect_any_leader(&[2, 1]), None);

    group.elect_leader(0, &[0, 1]);
    group.commit_skip(0, 2, &[0, 1]);
    let commit_index = group.get_commit_index(0);
    group.append_batch(0, 3);
    group.run_among(&[0, 2]);
    assert_eq!(group.get_batch_rounds(2), [3]);
    assert_eq!((group.get_commit_index(0), group.learned_rounds.len()), (commit_index, 0));
}

/// The copy and the new voter have committed a batch, and the third member lacks even the addition.
#[test]
fn copy_and_one_other_voter_are_not_unanimous() {
    let mut group = Group::start(3);
    replace_with_learner(&mut group, 2);
    assert!(group.append_promotion(0, 2));
    group.run_among(&[0, 1, 2]);
    let copy = group.disks[0].clone();
    promote_learner(&mut group, 0, 2, &[0, 2]);
    group.append_batch(0, 2);
    group.commit_skip(0, 3, &[0, 2]);

    group.restore_copy(0, copy);
    assert_eq!(group.elect_any_leader(&[1, 0]), None);
    group.elect_leader(2, &[0, 1, 2]);
    assert_eq!(group.get_batch_rounds(2), [2]);
}

#[test]
fn non_voter_grants_a_pre_vote_to_a_shorter_log_only_if_its_vote_extends_that_log() {
    for (cache_bytes, is_granted) in [(usize::MAX, true), (0, false)] {
        let mut group = Group::start(3);
        replace_with_learner(&mut group, 2);
        let candidate = group.members[1].clone();
        group.commit_skip(0, 2, &[0, 1, 2]);
        group.members[2].evict_entries(cache_bytes);
        group.suspect_leader(&[2]);

        let (term, last) = (candidate.get_term(), candidate.get_log().get_last().to_log_end());
        let request = ConsensusMessage::PreVoteRequest { term, last };
        group.call_member(2, |member, output| {
            member.handle_message(candidate.get_id(), request, output)
        });
        assert_eq!(!group.network.is_empty(), is_granted, "cache_bytes={cache_bytes}");
    }
}
