use lanecast_protocol::{
    ArchiveStatus, BatchBuilder, ClientId, ClusterConfig, ForwarderStatus, LaneConfig, MemberId,
    NodeConfig, Progress, ReplicaStatus, Term, Timestamp, Transaction,
};

use super::*;
use crate::DirectoryState;
use crate::lane::Lane;

const LANE: LaneId = LaneId(0);
const REPORTER: NodeId = NodeId(9);

fn build_config() -> ClusterConfig {
    let members = Vec::from_iter((0..5).map(NodeId));
    ClusterConfig {
        regions: vec![String::new()],
        nodes: members.iter().map(|&id| NodeConfig { id, ..Default::default() }).collect(),
        lanes: vec![LaneConfig { home_region: String::new(), members, moves: Vec::new() }],
        ..Default::default()
    }
}

/// Replays an initial member whose log has `entry_count` uncommitted skips of term 1, one per round.
fn replay_node(node: u16, entry_count: u64) -> LaneRecovery {
    let directory = DirectoryState { fingerprint: 1, is_replacement: false };
    let mut recovery = LaneRecovery::new(&build_config(), NodeId(node), directory, |_| LogIndex(0));
    let identity = WalRecord::Identity { incarnation: Incarnation(0), directory_fingerprint: 1 };
    recovery.restore_record(identity, &mut Vec::new());
    recovery.set_disk_proof(Some(crate::DiskProof::default()));
    for round in (1..=entry_count).map(Round) {
        let previous = recovery.lanes[0].0.get_log().get_last().id;
        let entry = Entry::new(LANE, Term(1), previous, round, None, Batch::default());
        recovery.restore_record(WalRecord::Entry(entry), &mut Vec::new());
    }
    recovery
}

/// Returns the log state of the voters from node 1 on, with these log lengths.
fn build_peer_state(entry_counts: &[u64]) -> ClusterLogState {
    let mut log_state = ClusterLogState::default();
    for (node, &entry_count) in (1..).zip(entry_counts) {
        let (member, id_tracker) = replay_node(node, entry_count).lanes.remove(0);
        let lane = Lane::new(&build_config(), member, id_tracker, Timestamp(0));
        let status = lane.get_status(Round(0), Default::default(), VoterStatus::CheckedVoter);
        log_state.add_status(NodeId(node), RoleStatus::Lane(vec![status]));
    }
    log_state
}

/// Returns whether a remaining member with 5 entries continues the lane, or the conflict.
fn plan_recovery(log_state: ClusterLogState) -> Result<bool, Conflict> {
    let plan = replay_node(0, 5).plan_forced_recovery(log_state, 1, Incarnation(7));
    assert_eq!(plan.records.is_empty(), plan.lanes.is_empty());
    plan.conflicts.first().map_or(Ok(!plan.lanes.is_empty()), |conflict| Err(conflict.2))
}

#[test]
fn only_the_latest_log_of_a_minority_continues() {
    assert_eq!(plan_recovery(build_peer_state(&[5])), Ok(true));
    assert_eq!(plan_recovery(build_peer_state(&[6])), Err(Conflict::LaterLog));
    assert_eq!(plan_recovery(build_peer_state(&[4, 4])), Ok(false));
}

#[test]
fn member_that_waits_for_a_disk_proof_completes_no_majority() {
    let mut log_state = build_peer_state(&[4, 4]);
    log_state.members[0].1.membership.voter_status = VoterStatus::Unproven;
    assert_eq!(plan_recovery(log_state), Ok(true));

    let mut recovery = replay_node(0, 5);
    recovery.set_disk_proof(None);
    let plan = recovery.plan_forced_recovery(build_peer_state(&[4, 4]), 1, Incarnation(7));
    assert_eq!((plan.lanes.len(), plan.proven_incarnation), (1, None));
}

#[test]
fn remaining_member_must_hold_each_committed_entry_with_its_term() {
    for (term, index, is_held) in [(1, 5, true), (1, 6, false), (2, 4, false)] {
        let (mut log_state, index) = (ClusterLogState::default(), LogIndex(index));
        log_state.add_frontiers(REPORTER, vec![LogEnd { term: Term(term), index }]);
        let conflict = Conflict::CommittedEntry { index, last_index: LogIndex(5) };
        assert_eq!(plan_recovery(log_state), if is_held { Ok(true) } else { Err(conflict) });
    }
}

#[test]
fn remaining_member_must_hold_each_batch_of_its_id_index() {
    let last_index = LogIndex(5);
    for index in [last_index, last_index.next()] {
        let mut recovery = replay_node(0, last_index.0);
        recovery.lanes[0].1 = crate::id_tracker::IdTracker::new(index);
        let plan = recovery.plan_forced_recovery(ClusterLogState::default(), 1, Incarnation(7));
        let conflict = (LANE, NodeId(0), Conflict::CommittedEntry { index, last_index });
        assert_eq!(plan.conflicts, Vec::from_iter((index > last_index).then_some(conflict)));
    }
}

#[test]
fn remaining_member_must_have_closed_each_complete_round() {
    let conflict = Conflict::CompleteRound { round: Round(6), closed_round: Round(5) };
    for (round, expected) in [(5, Ok(true)), (6, Err(conflict))] {
        let complete_rounds = vec![(REPORTER, Round(round))];
        assert_eq!(
            plan_recovery(ClusterLogState { complete_rounds, ..Default::default() }),
            expected
        );
    }
}

#[test]
fn remaining_member_must_hold_each_entry_that_a_relay_has_committed() {
    let build_id = |count| replay_node(1, count).lanes[0].0.get_log().get_last().id;
    let other_id = EntryId { index: LogIndex(5), ..build_id(4) };
    for (id, is_held) in [(build_id(5), true), (build_id(6), false), (other_id, false)] {
        let mut log_state = ClusterLogState::default();
        let status = ForwarderStatus { commit_ids: vec![(LANE, id)], ..Default::default() };
        log_state.add_status(REPORTER, RoleStatus::Relay(status));
        let conflict = Conflict::CommittedEntry { index: id.index, last_index: LogIndex(5) };
        assert_eq!(plan_recovery(log_state), if is_held { Ok(true) } else { Err(conflict) });
    }
}

#[test]
fn uncommitted_entries_close_no_round_far_beyond_the_commit() {
    let conflict = Conflict::UncommittedRound { round: Round(450), committed_round: Round(10) };
    for (commit_index, expected) in [(10, Some(conflict)), (450, None)] {
        let complete_rounds = vec![(REPORTER, Round(450))];
        let mut log_state = ClusterLogState { complete_rounds, ..Default::default() };
        let frontier = LogEnd { term: Term(1), index: LogIndex(commit_index) };
        log_state.add_frontiers(REPORTER, vec![frontier]);
        let plan = replay_node(0, 500).plan_forced_recovery(log_state, 1, Incarnation(7));
        assert_eq!(plan.conflicts.first().map(|conflict| conflict.2), expected);
    }
}

#[test]
fn entries_of_the_archive_and_of_summaries_are_compared_by_index_and_hash() {
    let build_id = |count| replay_node(1, count).lanes[0].0.get_log().get_last().id;
    let other_id = EntryId { index: LogIndex(5), ..build_id(4) };
    let plan =
        replay_node(0, 5).plan_forced_recovery(ClusterLogState::default(), 1, Incarnation(7));
    for (id, is_held) in [(build_id(5), true), (build_id(6), false), (other_id, false)] {
        assert_eq!(plan.find_missing_entry(&[id]), (!is_held).then_some((LANE, id)));
        let mut log_state = ClusterLogState::default();
        log_state.add_commit_ids(REPORTER, vec![id]);
        assert_eq!(plan_recovery(log_state).is_ok(), is_held);
    }
}

/// The position of round 450 is from the log of another lane, and may count a lost leader's entries.
#[test]
fn positions_of_uncommitted_rounds_are_not_confirmed() {
    let order_points = [(90, 7), (100, 8), (450, 18)]
        .map(|(round, position)| OrderPoint { round: Round(round), position: Position(position) });
    for (commit_index, expected) in [(99, 7), (100, 8), (449, 8), (450, 18)] {
        let complete_rounds = vec![(REPORTER, Round(450))];
        let order_points = order_points.map(|point| (REPORTER, point)).to_vec();
        let mut log_state = ClusterLogState { complete_rounds, order_points, ..Default::default() };
        let frontier = LogEnd { term: Term(1), index: LogIndex(commit_index) };
        log_state.add_frontiers(REPORTER, vec![frontier]);
        let plan = replay_node(0, 500).plan_forced_recovery(log_state, 2, Incarnation(7));
        assert_eq!((plan.lanes.len(), plan.confirmed_end), (1, Position(expected)));
    }
}

/// Appends an entry of `round` with `count` transactions to the log of `recovery`.
fn append_entry(recovery: &mut LaneRecovery, round: u64, count: u32, progress: Option<Progress>) {
    let mut builder = BatchBuilder::default();
    (0..count).for_each(|_| {
        builder.push(Transaction { client_id: ClientId(1), id: b"id", payload: b"" })
    });
    let previous = recovery.lanes[0].0.get_log().get_last().id;
    let entry = Entry::new(LANE, Term(1), previous, Round(round), progress, builder.take_batch());
    recovery.restore_record(WalRecord::Entry(entry), &mut Vec::new());
}

fn build_point(round: u64, position: u64) -> OrderPoint {
    OrderPoint { round: Round(round), position: Position(position) }
}

/// The remaining member has 3 uncommitted transactions in round 10. Lane 1 has 2 in round 20, at
/// `position`, and states `order_point` and `low_watermark`.
fn find_conflict_with_other_lane(
    position: u64,
    order_point: OrderPoint,
    low_watermark: OrderPoint,
) -> Option<Conflict> {
    let (mut recovery, mut other) = (replay_node(0, 5), replay_node(1, 0));
    append_entry(&mut recovery, 10, 3, None);
    append_entry(&mut recovery, 50, 0, None);
    append_entry(&mut other, 20, 2, None);
    for (round, commit_index) in [(50, 1), (51, 2)] {
        let (commit_index, id_expiry) = (LogIndex(commit_index), Default::default());
        let positions = vec![(LogIndex(1), Position(position))];
        let progress = Progress { commit_index, order_point, low_watermark, positions, id_expiry };
        append_entry(&mut other, round, 0, Some(progress));
    }
    let mut logs = list_lane_batches(other.iter_members());
    logs[0].lane = LaneId(1);
    let order_points = vec![(REPORTER, order_point)];
    let mut log_state = ClusterLogState { order_points, ..Default::default() };
    log_state.add_lane_batches(REPORTER, logs);
    let plan = recovery.plan_forced_recovery(log_state, 2, Incarnation(7));
    assert_eq!(plan.lanes.len() + plan.conflicts.len(), 1);
    plan.conflicts.first().map(|conflict| conflict.2)
}

#[test]
fn positions_that_another_lane_has_recorded_must_follow_from_the_remaining_log() {
    let build_conflict = |round| Some(Conflict::ChangedPosition { round: Round(round) });
    let start = OrderPoint::default();
    assert_eq!(find_conflict_with_other_lane(3, build_point(40, 5), start), None);
    // The lost leader has ordered further transactions, before or after those of lane 1.
    assert_eq!(find_conflict_with_other_lane(7, build_point(40, 9), start), build_conflict(20));
    assert_eq!(find_conflict_with_other_lane(3, build_point(40, 9), start), build_conflict(40));
    // It has ordered the same transactions, after those of lane 1.
    assert_eq!(find_conflict_with_other_lane(0, build_point(40, 5), start), build_conflict(20));
    assert_eq!(
        find_conflict_with_other_lane(0, build_point(40, 5), build_point(40, 5)),
        Some(Conflict::MissingOrderPoint { round: Round(40) })
    );
}

#[test]
fn frontiers_from_before_a_restore_neither_bar_nor_confirm_a_log() {
    for index in [4, 6].map(LogIndex) {
        let order_points = vec![(REPORTER, build_point(4, 9))];
        let mut log_state = ClusterLogState { order_points, ..Default::default() };
        log_state.add_frontiers(REPORTER, vec![LogEnd { term: Term(0), index }]);
        let plan = replay_node(0, 5).plan_forced_recovery(log_state, 2, Incarnation(7));
        assert_eq!((plan.lanes.len(), plan.confirmed_end), (1, Position(0)));
    }
}

#[test]
fn remaining_member_must_hold_the_order_that_an_empty_replica_finds_in_its_archive() {
    let cases = [
        (build_point(5, 0), Ok(true)),
        (build_point(5, 10), Err(Conflict::ChangedPosition { round: Round(5) })),
        (
            build_point(6, 10),
            Err(Conflict::CompleteRound { round: Round(6), closed_round: Round(5) }),
        ),
    ];
    for (end, expected) in cases {
        let (end, failure, differing_peers) = (Some(end), None, Vec::new());
        let archive =
            Some(Box::new(ArchiveStatus { end, is_writing: false, failure, differing_peers }));
        let mut log_state = ClusterLogState::default();
        let status = ReplicaStatus { archive, ..Default::default() };
        log_state.add_status(REPORTER, RoleStatus::Replica(status));
        assert_eq!(plan_recovery(log_state), expected);
    }
}

#[test]
fn replay_of_the_plan_leaves_a_recovered_lane() {
    let plan =
        replay_node(0, 5).plan_forced_recovery(ClusterLogState::default(), 1, Incarnation(7));
    let mut recovery = replay_node(0, 5);
    assert!(!recovery.has_recovered_lane());
    plan.records.into_iter().for_each(|record| recovery.restore_record(record, &mut Vec::new()));
    assert!(recovery.has_recovered_lane());
}

/// Nodes 0 to 2 have the addition of a sixth voter, and the empty log of node 3 has the initial five.
#[test]
fn half_of_the_voters_of_a_move_are_no_majority_by_the_log_of_an_emptied_member() {
    let mut log_state = build_peer_state(&[5, 5, 0]);
    let mut recovery = replay_node(0, 5);
    let voters = (0..6).map(|node| MemberId { node: NodeId(node), incarnation: Incarnation(0) });
    let previous = recovery.lanes[0].0.get_log().get_last().id;
    let entry = Entry::new(LANE, Term(1), previous, Round(6), None, Batch::default());
    recovery.restore_record(WalRecord::Entry(entry.with_voters(voters.collect())), &mut Vec::new());
    let status = recovery.lanes[0].0.build_membership_status(VoterStatus::CheckedVoter);
    log_state.members[..2].iter_mut().for_each(|(_, peer)| peer.membership = status.clone());
    log_state.members[2].1.membership.voter_status = VoterStatus::NonVoter;
    assert_eq!(recovery.plan_forced_recovery(log_state, 1, Incarnation(7)).lanes.len(), 1);
}

/// The move from node 4 to node 5 is unfinished, and node 0 has lost its vote. Nodes 1 to 3 can elect a leader.
#[test]
fn quorum_of_a_joint_configuration_prevents_a_recovery() {
    let mut log_state = build_peer_state(&[5, 5, 5]);
    let mut recovery = replay_node(0, 5);
    let voters = (0..6).chain(0..4).map(NodeId).map(MemberId::new_initial_member);
    let previous = recovery.lanes[0].0.get_log().get_last().id;
    let entry = Entry::new(LANE, Term(1), previous, Round(6), None, Batch::default());
    recovery.restore_record(WalRecord::Entry(entry.with_voters(voters.collect())), &mut Vec::new());
    let status = recovery.lanes[0].0.build_membership_status(VoterStatus::CheckedVoter);
    log_state.members.iter_mut().for_each(|(_, peer)| peer.membership = status.clone());
    recovery.lanes[0].0.set_incarnation(Incarnation(3));
    let plan = recovery.plan_forced_recovery(log_state, 1, Incarnation(7));
    assert!(plan.records.is_empty() && plan.conflicts.is_empty(), "{:?}", plan.lanes);
}

/// Lane 1 has recorded the position of its batch in an entry that is no longer cached. The lost leader may have
/// ordered the remaining member's transactions after that batch, which gives the same order point.
#[test]
fn position_that_another_lane_cannot_state_prevents_a_recovery_with_uncommitted_batches() {
    let conflict = Conflict::UnknownPosition { round: Round(20) };
    for (count, expected) in [(3, Some(conflict)), (0, None)] {
        let (mut recovery, mut other) = (replay_node(0, 5), replay_node(1, 0));
        append_entry(&mut recovery, 10, count, None);
        append_entry(&mut recovery, 50, 0, None);
        append_entry(&mut other, 20, 2, None);
        append_entry(&mut other, 50, 0, None);
        let mut logs = list_lane_batches(other.iter_members());
        logs[0].lane = LaneId(1);
        let order_points = vec![(REPORTER, build_point(40, u64::from(count) + 2))];
        let mut log_state = ClusterLogState { order_points, ..Default::default() };
        log_state.add_lane_batches(REPORTER, logs);
        log_state.remaining_logs.add_recorded_round(REPORTER, LaneId(1), Round(40));
        let plan = recovery.plan_forced_recovery(log_state, 2, Incarnation(7));
        assert_eq!(plan.conflicts.first().map(|conflict| conflict.2), expected);
    }
}
