use lanecast_protocol::{ClusterConfig, ForwarderStatus, LaneConfig, NodeConfig, Term, Timestamp};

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
    let plan = replay_node(0, 5).plan_forced_recovery(log_state, Incarnation(7));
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
fn remaining_member_must_hold_each_committed_entry_with_its_term() {
    for (term, index, is_held) in [(1, 5, true), (1, 6, false), (2, 4, false)] {
        let (mut log_state, index) = (ClusterLogState::default(), LogIndex(index));
        log_state.add_frontiers(REPORTER, vec![LogEnd { term: Term(term), index }]);
        let conflict = Conflict::CommittedEntry { index, last_index: LogIndex(5) };
        assert_eq!(plan_recovery(log_state), if is_held { Ok(true) } else { Err(conflict) });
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
        let plan = replay_node(0, 500).plan_forced_recovery(log_state, Incarnation(7));
        assert_eq!(plan.conflicts.first().map(|conflict| conflict.2), expected);
    }
}

#[test]
fn entries_of_the_archive_and_of_summaries_are_compared_by_index_and_hash() {
    let build_id = |count| replay_node(1, count).lanes[0].0.get_log().get_last().id;
    let other_id = EntryId { index: LogIndex(5), ..build_id(4) };
    let plan = replay_node(0, 5).plan_forced_recovery(ClusterLogState::default(), Incarnation(7));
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
        let (complete_rounds, order_points) = (vec![(REPORTER, Round(450))], order_points.to_vec());
        let mut log_state = ClusterLogState { complete_rounds, order_points, ..Default::default() };
        let frontier = LogEnd { term: Term(1), index: LogIndex(commit_index) };
        log_state.add_frontiers(REPORTER, vec![frontier]);
        let plan = replay_node(0, 500).plan_forced_recovery(log_state, Incarnation(7));
        assert_eq!((plan.lanes.len(), plan.confirmed_end), (1, Position(expected)));
    }
}
