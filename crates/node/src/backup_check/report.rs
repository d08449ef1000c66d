//! What lane nodes tell each other in a backup check.
//!
//! It is encoded as a recovery probe, so that the wire version stays that of 0.2.0. The request's nonce is
//! the generation's ID. The reply has its complement, unlike that of a node without the check.

use std::collections::BTreeMap;

use lanecast_node_storage::{LogBound, RestoredRounds, RunRounds};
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
    /// The lane has committed the member's `committed_prefix` in this generation.
    Committed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberReport {
    pub state: LogState,
    pub rounds: RestoredRounds,
    /// The term in which the member's own log ended at the restore.
    pub last_term: Term,
    /// The default value if the member was not restored.
    pub election_bound: LogBound,
    /// The shortest prefix of the restored log with its committed entries, the complete rounds that it has
    /// closed, and the epoch's term. Its `term` is that of the whole restored log.
    pub committed_prefix: LogBound,
}

impl MemberReport {
    /// Returns whether nothing is known of the log that this member's vote depended on at the backup.
    pub fn is_backup_lost(&self) -> bool {
        matches!(self.state, LogState::Unrestored | LogState::NonVoter)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeReport {
    /// The round that the node requires of every lane.
    pub complete_round: Round,
    /// Whether its logs state more of the order than the epoch does.
    pub is_after_epoch: bool,
    pub members: BTreeMap<LaneId, MemberReport>,
    pub run: RunRounds,
}

impl NodeReport {
    pub fn has_reached_term(&self, lane: LaneId, term: Term) -> bool {
        self.members.get(&lane).is_some_and(|member| member.last_term >= term)
    }

    /// Returns whether this directory was written after the last start of `other`, and so is not of an earlier
    /// backup. Returns `None` if `other` records no start round.
    pub fn is_after_start(&self, other: &NodeReport) -> Option<bool> {
        Some(self.run.complete > other.run.start?)
    }
}

/// A member has six elements of `frontiers`: its state and `last_term`, its rounds, and the term, round and end of each bound.
/// A last element has `run`, with lane 1 if that has a start round. The lowest bit of `record_count` is `is_after_epoch`.
pub fn encode_report(report: &NodeReport) -> RecoveryProbeReply {
    let mut frontiers = Vec::new();
    for (&lane, member) in &report.members {
        let index = LogIndex(member.last_term.0);
        frontiers.push((lane, LogEnd { term: Term(member.state as u64), index }));
        let RestoredRounds { committed, last } = member.rounds;
        frontiers.push((lane, LogEnd { term: Term(committed.0), index: LogIndex(last.0) }));
        for LogBound { term, end, round } in [member.election_bound, member.committed_prefix] {
            frontiers.extend([(lane, LogEnd { term, index: LogIndex(round.0) }), (lane, end)]);
        }
    }
    let RunRounds { start, complete } = report.run;
    let run = LogEnd { term: Term(start.unwrap_or_default().0), index: LogIndex(complete.0) };
    frontiers.push((LaneId(start.is_some().into()), run));
    let record_count = report.complete_round.0 << 1 | u64::from(report.is_after_epoch);
    RecoveryProbeReply { record_count, frontiers, member_terms: Vec::new() }
}

pub fn decode_report(reply: &RecoveryProbeReply) -> NodeReport {
    use LogState::*;
    let members = reply.frontiers.as_chunks::<6>().0.iter().filter_map(|fields| {
        let (lane, code) = fields[0];
        let state = ([Unrestored, NonVoter, Voter, Continued, Committed].into_iter())
            .find(|&state| state as u64 == code.term.0)?;
        let [election_bound, committed_prefix] = [2, 4].map(|offset| {
            let LogEnd { term, index } = fields[offset].1;
            LogBound { term, end: fields[offset + 1].1, round: Round(index.0) }
        });
        let LogEnd { term, index } = fields[1].1;
        let rounds = RestoredRounds { committed: Round(term.0), last: Round(index.0) };
        let last_term = Term(code.index.0);
        Some((lane, MemberReport { state, rounds, last_term, election_bound, committed_prefix }))
    });
    let (complete_round, is_after_epoch) =
        (Round(reply.record_count >> 1), reply.record_count & 1 == 1);
    let run = reply.frontiers.last().map(|&(lane, LogEnd { term, index })| RunRounds {
        start: (lane == LaneId(1)).then_some(Round(term.0)),
        complete: Round(index.0),
    });
    NodeReport {
        complete_round,
        is_after_epoch,
        members: members.collect(),
        run: run.unwrap_or_default(),
    }
}
