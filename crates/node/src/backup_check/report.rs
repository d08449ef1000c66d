//! What lane nodes tell each other in a backup check.
//!
//! It is encoded as a recovery probe, so that the wire version stays that of 0.2.0. The request's nonce is
//! the generation's ID. The reply has its complement, unlike that of a node without the check.

use std::collections::BTreeMap;

use lanecast_node_storage::LogBound;
use lanecast_protocol::{
    LaneId, LogEnd, LogIndex, MemberProbeReply, RecoveryProbeReply, Round, VoterStatus,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LogState {
    /// The log is empty or as it was restored, and the member has no vote.
    #[default]
    NonVoter,
    /// The log is as it was restored.
    Voter,
    /// The log has changed in this generation.
    Continued,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberReport {
    pub state: LogState,
    /// The default value if the member was not restored.
    pub election_bound: LogBound,
}

pub type NodeReport = BTreeMap<LaneId, MemberReport>;

/// Each element of `frontiers` has, as its index, the round of the same element of `member_terms`.
pub fn encode_report(report: &NodeReport) -> RecoveryProbeReply {
    let members = report.iter().map(|(&lane, member)| {
        let LogBound { term, end: last, round } = member.election_bound;
        let voter_status = match member.state {
            LogState::NonVoter => VoterStatus::NonVoter,
            LogState::Voter => VoterStatus::UncheckedVoter,
            LogState::Continued => VoterStatus::CheckedVoter,
        };
        (
            (lane, LogEnd { index: LogIndex(round.0), ..LogEnd::default() }),
            MemberProbeReply { lane, term, last, voter_status, voter_nodes: Default::default() },
        )
    });
    let (frontiers, member_terms) = members.unzip();
    RecoveryProbeReply { record_count: 0, frontiers, member_terms }
}

pub fn decode_report(reply: &RecoveryProbeReply) -> NodeReport {
    let members = reply.member_terms.iter().zip(&reply.frontiers).map(|(member, (_, frontier))| {
        let state = match member.voter_status {
            VoterStatus::NonVoter => LogState::NonVoter,
            VoterStatus::UncheckedVoter => LogState::Voter,
            VoterStatus::CheckedVoter => LogState::Continued,
        };
        let election_bound =
            LogBound { term: member.term, end: member.last, round: Round(frontier.index.0) };
        (member.lane, MemberReport { state, election_bound })
    });
    members.collect()
}
