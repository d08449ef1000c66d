//! Combines what the members of each lane report.

use std::collections::BTreeMap;

use lanecast_protocol::{ClusterConfig, LaneId, LogIndex, MemberStatus, NodeId, RoleStatus, Term};
use serde::Serialize;

use super::collection::Answers;

#[derive(Serialize)]
pub struct LaneReport<'a> {
    pub lane: LaneId,
    pub home_region: &'a str,
    /// The member that says that it leads the highest term that any member reports.
    pub leader: Option<&'a str>,
    is_admitting: bool,
    /// Whether the leader has yet to copy or compare the IDs of trimmed entries, and so admits nothing.
    pub is_waiting_for_ids: bool,
    /// The listed members that have not answered.
    pub absent_members: Vec<&'a str>,
    term: Option<Term>,
    pub member_count: usize,
    pub reachable_member_count: usize,
    pub transaction_count: Option<u64>,
    /// The lowest index that a reachable member retains. It is 1 until all of them have trimmed.
    pub first_index: Option<LogIndex>,
    pub commit_index: Option<LogIndex>,
    /// The expiry horizon in milliseconds since the Unix epoch; 0 if no ID has been expired.
    expiry_horizon_ms: Option<u64>,
    /// The members that have answered.
    #[serde(skip)]
    pub members: BTreeMap<NodeId, &'a MemberStatus>,
}

pub fn build_lane_reports<'a>(
    config: &'a ClusterConfig,
    answers: &'a Answers,
) -> Vec<LaneReport<'a>> {
    let mut members_by_lane = BTreeMap::<LaneId, BTreeMap<NodeId, &MemberStatus>>::new();
    for (endpoint, answer) in answers {
        if let Ok((RoleStatus::Lane(members), _)) = answer {
            for member in members {
                members_by_lane.entry(member.lane).or_default().insert(endpoint.node, member);
            }
        }
    }
    let mut reports = Vec::new();
    for (lane, lane_config) in config.iter_lanes() {
        let members = members_by_lane.remove(&lane).unwrap_or_default();
        let term = members.values().map(|member| member.term).max();
        // A member that is cut off from the leader may have a higher term, which deposes nobody.
        let is_current = |own: &MemberStatus| {
            let count = members.values().filter(|member| member.term == own.term).count();
            Some(own.term) == term || count > lane_config.members.len() / 2
        };
        let leader = (members.iter())
            .filter(|(node, member)| member.leader == Some(**node) && is_current(member))
            .max_by_key(|(_, member)| member.term);
        let term = leader.map(|(_, member)| member.term).or(term);
        reports.push(LaneReport {
            lane,
            home_region: &lane_config.home_region,
            leader: leader.and_then(|(&node, _)| Some(&*config.find_node(node)?.name)),
            is_admitting: leader.is_some_and(|(_, member)| member.is_admitting),
            is_waiting_for_ids: leader.is_some_and(|(_, member)| member.id_copy_percent.is_some()),
            absent_members: (lane_config.members.iter())
                .filter(|node| !members.contains_key(node))
                .filter_map(|&node| Some(&*config.find_node(node)?.name))
                .collect(),
            term,
            member_count: lane_config.members.len(),
            reachable_member_count: members.len(),
            transaction_count: members.values().map(|member| member.transaction_count).max(),
            first_index: members.values().map(|member| member.first_index).min(),
            commit_index: members.values().map(|member| member.commit_index).max(),
            expiry_horizon_ms: members.values().map(|member| member.expiry_horizon.0).max(),
            members,
        });
    }
    reports
}
