//! What a mock lane node answers.

use lanecast_protocol::*;

/// Returns the status of a member of the only lane.
pub fn build_lane_status(is_voter: bool, closed_round: u64) -> Vec<Response> {
    let member = MemberStatus {
        lane: LaneId(0),
        term: Term(1),
        leader: None,
        is_voter,
        is_admitting: false,
        id_copy_percent: None,
        first_index: LogIndex(1),
        last_index: LogIndex(closed_round),
        commit_index: LogIndex(0),
        closed_round: Round(closed_round),
        transaction_count: 0,
        term_count: 1,
        expiry_horizon: IdTime(0),
        false_suspicion_count: 0,
    };
    vec![Response::Status(RoleStatus::Lane(vec![member]))]
}
