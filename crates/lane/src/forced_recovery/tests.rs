use lanecast_protocol::{ClusterConfig, ForwarderStatus, LaneConfig, NodeConfig, Term, Timestamp};

use super::*;
use crate::DirectoryState;
use crate::lane::Lane;

const LANE: LaneId = LaneId(0);
const WITNESS: NodeId = NodeId(9);

fn build_config() -> ClusterConfig {
    let members = Vec::from_iter((0..5).map(NodeId));
    ClusterConfig {
        regions: vec![String::new()],
        nodes: members.iter().map(|&id| NodeConfig { id, ..Default::default() }).collect(),
        lanes: vec![LaneConfig { home_region: String::new(), members, moves: Vec::new() }],
        ..Default::default()
    }
}

/// Replays a founder whose log has `entry_count` uncommitted skips of term 1, one per round.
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

/// Returns the evidence of the voters from node 1 on, with these log lengths.
fn build_peer_evidence(entry_counts: &[u64]) -> ClusterEvidence {
    let mut evidence = ClusterEvidence::default();
    for (node, &entry_count) in (1..).zip(entry_counts) {
        let (member, id_tracker) = replay_node(node, entry_count).lanes.remove(0);
        let lane = Lane::new(&build_config(), member, id_tracker, Timestamp(0));
        let status = lane.get_status(Round(0), Default::default(), Standing::CheckedVoter);
        evidence.add_status(NodeId(node), RoleStatus::Lane(vec![status]));
    }
    evidence
}

/// Returns whether a survivor with 5 entries continues the lane, or the conflict.
fn plan_recovery(evidence: ClusterEvidence) -> Result<bool, Conflict> {
    let plan = replay_node(0, 5).plan_forced_recovery(evidence, Incarnation(7));
    assert_eq!(plan.records.is_empty(), plan.lanes.is_empty());
    plan.conflicts.first().map_or(Ok(!plan.lanes.is_empty()), |conflict| Err(conflict.2))
}

#[test]
fn only_the_latest_log_of_a_minority_continues() {
    assert_eq!(plan_recovery(build_peer_evidence(&[5])), Ok(true));
    assert_eq!(plan_recovery(build_peer_evidence(&[6])), Err(Conflict::LaterLog));
    assert_eq!(plan_recovery(build_peer_evidence(&[4, 4])), Ok(false));
}

#[test]
fn survivor_must_hold_each_committed_entry_with_its_term() {
    for (term, index, is_held) in [(1, 5, true), (1, 6, false), (2, 4, false)] {
        let (mut evidence, index) = (ClusterEvidence::default(), LogIndex(index));
        evidence.add_frontiers(WITNESS, vec![LogEnd { term: Term(term), index }]);
        let conflict = Conflict::CommittedEntry { index, last_index: LogIndex(5) };
        assert_eq!(plan_recovery(evidence), if is_held { Ok(true) } else { Err(conflict) });
    }
}

#[test]
fn survivor_must_have_closed_each_complete_round() {
    let conflict = Conflict::CompleteRound { round: Round(6), closed_round: Round(5) };
    for (round, expected) in [(5, Ok(true)), (6, Err(conflict))] {
        let complete_rounds = vec![(WITNESS, Round(round))];
        assert_eq!(
            plan_recovery(ClusterEvidence { complete_rounds, ..Default::default() }),
            expected
        );
    }
}

#[test]
fn survivor_must_hold_each_entry_that_a_relay_has_committed() {
    let build_id = |count| replay_node(1, count).lanes[0].0.get_log().get_last().id;
    let other_id = EntryId { index: LogIndex(5), ..build_id(4) };
    for (id, is_held) in [(build_id(5), true), (build_id(6), false), (other_id, false)] {
        let mut evidence = ClusterEvidence::default();
        let status = ForwarderStatus { commit_ids: vec![(LANE, id)], ..Default::default() };
        evidence.add_status(WITNESS, RoleStatus::Relay(status));
        let conflict = Conflict::CommittedEntry { index: id.index, last_index: LogIndex(5) };
        assert_eq!(plan_recovery(evidence), if is_held { Ok(true) } else { Err(conflict) });
    }
}
