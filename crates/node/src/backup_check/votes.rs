//! Applies a restored member's election bound to the votes from and for it, and records the lowest of them.

use std::collections::BTreeMap;

use lanecast_node_storage::{LowestVote, RestoredLog};
use lanecast_protocol::{ConsensusMessage, LaneId, LogEnd, LogIndex, Term};

/// No candidate counts a vote that requires this.
const UNREACHABLE_END: LogEnd = LogEnd { term: Term(u64::MAX), index: LogIndex(0) };

#[derive(Default)]
pub struct VoteFilter {
    /// The highest term in which each lane's vote was requested, and the end of that candidate's log.
    requests: BTreeMap<LaneId, (Term, LogEnd)>,
}

impl VoteFilter {
    /// Handles a `message` for the member of `log`, and returns whether `log` has changed.
    pub fn restrict_input(
        &mut self,
        lane: LaneId,
        log: &mut RestoredLog,
        message: &mut ConsensusMessage,
        find_own_end: impl Fn() -> LogEnd,
    ) -> bool {
        match message {
            ConsensusMessage::VoteRequest { term, last, .. } => {
                let request = self.requests.entry(lane).or_default();
                *request = (*term, last.to_log_end()).max(*request);
                false
            }
            ConsensusMessage::Vote { term, required, .. } => {
                restrict_vote(log, *term, required, find_own_end())
            }
            _ => false,
        }
    }

    /// Handles a `message` from the member of `log`, and returns whether `log` has changed.
    pub fn restrict_output(
        &self,
        lane: LaneId,
        log: &mut RestoredLog,
        message: &mut ConsensusMessage,
    ) -> bool {
        let ConsensusMessage::Vote { term, required, .. } = message else { return false };
        let request = self.requests.get(&lane).filter(|request| request.0 == *term);
        // The log for which a vote is pushed is unknown, and must not lower the bounds that remain possible.
        if request.is_none() {
            *required = log.lowest_vote.unwrap_or_default().candidate_end.max(*required);
        }
        restrict_vote(log, *term, required, request.map(|request| request.1).unwrap_or_default())
    }
}

/// Returns whether `message` prepares an election that the bound would invalidate. It must not raise the term.
pub fn is_pre_vote_below_bound(
    log: &RestoredLog,
    message: &ConsensusMessage,
    find_own_end: impl Fn() -> LogEnd,
) -> bool {
    let bound = log.election_bound.end;
    let is_below_bound = match message {
        ConsensusMessage::PreVoteRequest { last, .. } => find_own_end().max(*last) < bound,
        ConsensusMessage::PreVote { .. } => find_own_end() < bound,
        _ => false,
    };
    is_below_bound && log.committed_bound.is_none()
}

/// Makes a vote count only if it satisfies the election bound. Returns whether it has lowered `lowest_vote`.
fn restrict_vote(
    log: &mut RestoredLog,
    term: Term,
    required: &mut LogEnd,
    candidate_end: LogEnd,
) -> bool {
    // The candidate repeats its election in a later term.
    if term <= log.election_bound.term {
        *required = UNREACHABLE_END;
        return false;
    }
    *required = log.election_bound.end.max(*required);
    let candidate_end = candidate_end.max(*required);
    let vote = log.lowest_vote.map_or(LowestVote { term, candidate_end }, |vote| LowestVote {
        term: vote.term.min(term),
        candidate_end: vote.candidate_end.min(candidate_end),
    });
    log.lowest_vote.replace(vote) != Some(vote)
}
