//! What lane nodes tell each other in a backup check.
//!
//! It is encoded as a recovery probe, so that the wire version stays that of 0.2.0. The request's nonce is
//! the generation's ID. The reply has its complement, unlike that of a node without the check.

use std::collections::BTreeMap;

use lanecast_node_storage::LogBound;
use lanecast_protocol::{LaneId, LogEnd, LogIndex, RecoveryProbeReply, Round, Term};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LogState {
    /// The member has no restored log. It may have lost one, or may still get one.
    #[default]
    Unrestored,
    /// The log is as it was restored, and the member has no vote.
    NonVoter,
    /// The log is as it was restored.
    Voter,
    /// The log has changed in this generation.
    Continued,
    /// The lane has committed the end of the member's election bound in this generation.
    Committed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberReport {
    pub state: LogState,
    /// The default value if the member was not restored.
    pub election_bound: LogBound,
    /// A voter's shortest log with its committed entries, and the complete rounds that it has closed.
    pub committed_prefix: LogBound,
    /// A voter's shortest log with its committed entries, and an entry of its last term.
    pub term_prefix: LogBound,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeReport {
    /// The round that the node requires of every lane.
    pub complete_round: Round,
    pub members: BTreeMap<LaneId, MemberReport>,
}

/// A member has seven elements of `frontiers`: its state, and the term, round and end of each bound.
pub fn encode_report(report: &NodeReport) -> RecoveryProbeReply {
    let mut frontiers = Vec::new();
    for (&lane, member) in &report.members {
        frontiers.push((lane, LogEnd { term: Term(member.state as u64), index: LogIndex(0) }));
        for LogBound { term, end, round } in
            [member.election_bound, member.committed_prefix, member.term_prefix]
        {
            frontiers.extend([(lane, LogEnd { term, index: LogIndex(round.0) }), (lane, end)]);
        }
    }
    let record_count = report.complete_round.0;
    RecoveryProbeReply { record_count, frontiers, member_terms: Vec::new() }
}

pub fn decode_report(reply: &RecoveryProbeReply) -> NodeReport {
    use LogState::*;
    let members = reply.frontiers.as_chunks::<7>().0.iter().filter_map(|fields| {
        let (lane, code) = fields[0];
        let state = ([Unrestored, NonVoter, Voter, Continued, Committed].into_iter())
            .find(|&state| state as u64 == code.term.0)?;
        let [election_bound, committed_prefix, term_prefix] = [1, 3, 5].map(|offset| {
            let LogEnd { term, index } = fields[offset].1;
            LogBound { term, end: fields[offset + 1].1, round: Round(index.0) }
        });
        Some((lane, MemberReport { state, election_bound, committed_prefix, term_prefix }))
    });
    NodeReport { complete_round: Round(reply.record_count), members: members.collect() }
}
