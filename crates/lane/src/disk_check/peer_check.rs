//! Bounds what a member without a [`super::DiskProof`] may have forgotten, from its peers' answers.
//!
//! Every entry that the member helped to commit is in some peer's log, or still on its way to one. The
//! answers therefore count only once no peer can accept such an entry any more, in one of two ways:
//! - A leader answers, and a majority of its voters, without the member, is in its term. Its log holds
//!   every entry that can still commit.
//! - All members answer, and all voters of the longest log do so under their voting incarnations. Each
//!   voter has synced the *fence*, a term above all that they first reported, or lacks a proof too and
//!   so leaves its term before it accepts an entry.
//!
//! The member then helps to elect only logs that reach the longest one, without a timeout. It also moves
//! far past all reported terms, because a vote that it has forgotten may still be in flight.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_merge::is_majority;
use lanecast_protocol::{LogEnd, MemberId, MemberProbeReply, NodeId, Term, VoterStatus};

use crate::consensus::Member;

/// More elections than can have taken place without any trace on the members that answer.
const SKIPPED_ELECTION_COUNT: u32 = 1000;

/// Returns a term of `owner` above all that only lost or forgetful members can have reached after `term`.
pub(crate) fn skip_elections(term: Term, owner: NodeId) -> Term {
    (0..SKIPPED_ELECTION_COUNT).fold(term, |term, _| term.advance_to_owner(owner))
}

/// The latest answer of each peer in one lane. All were given after this process started.
pub type PeerAnswers<'a> = BTreeMap<NodeId, &'a MemberProbeReply>;

/// Returns the term that `member` must enter before it votes without a proof. It is 0 in a lane that has
/// held no election, where no vote exists.
pub fn compute_skipped_term(member: &Member, answers: &PeerAnswers<'_>) -> Term {
    let term = answers.values().map(|answer| answer.term).fold(member.get_term(), Ord::max);
    if term == Term::default() { term } else { skip_elections(term, term.get_owner()) }
}

/// Returns the nodes whose answers `member` needs if its lane has no leader.
pub fn list_required_peers(member: &Member, answers: &PeerAnswers<'_>) -> BTreeSet<NodeId> {
    let voter_nodes = find_longest_log(member, answers).1.iter().map(|voter| voter.node);
    let nodes = member.get_members().iter().copied().chain(voter_nodes);
    nodes.filter(|&node| node != member.get_id().node).collect()
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PeerCheck {
    fence: Option<Term>,
    required_end: Option<LogEnd>,
    candidate_end: LogEnd,
}

impl PeerCheck {
    /// Returns the least up-to-date log that the member may help to elect, once that is known.
    pub fn get_required_end(&self) -> Option<LogEnd> {
        self.required_end
    }

    /// Returns the longest log whose holder could campaign when the required one became known.
    pub fn get_candidate_end(&self) -> LogEnd {
        self.candidate_end
    }

    /// Evaluates `answers`. Returns the peers that have yet to enter the fence, each with that term.
    pub fn evaluate_answers(
        &mut self,
        member: &Member,
        answers: &PeerAnswers<'_>,
    ) -> Vec<(NodeId, Term)> {
        if self.required_end.is_none() {
            self.candidate_end = find_candidate_end(answers);
            self.required_end = find_leader_end(answers);
        }
        if self.required_end.is_some() {
            return Vec::new();
        }
        let (longest_end, voters) = find_longest_log(member, answers);
        let mut voters = Vec::from(voters);
        voters.retain(|voter| voter.node != member.get_id().node);
        let peers = list_required_peers(member, answers);
        // The only member of a lane has no peer that could notice a rollback.
        let is_complete = !peers.is_empty()
            && peers.iter().all(|peer| answers.contains_key(peer))
            && voters.iter().all(|&voter| find_answer(answers, voter).is_some());
        if !is_complete {
            return Vec::new();
        }
        let fence = *self.fence.get_or_insert_with(|| compute_skipped_term(member, answers));
        let is_fenced = |answer: &MemberProbeReply| {
            answer.disk_status == VoterStatus::Unproven
                || (answer.term >= fence && answer.is_fully_synced)
        };
        let mut open_nodes = BTreeSet::from_iter(voters.iter().map(|voter| voter.node));
        open_nodes.retain(|node| !is_fenced(answers[node]));
        self.required_end = open_nodes.is_empty().then_some(longest_end);
        open_nodes.into_iter().map(|node| (node, fence)).collect()
    }
}

/// Returns the answer of `voter`, unless its node has another incarnation or is about to take one.
fn find_answer<'a>(answers: &PeerAnswers<'a>, voter: MemberId) -> Option<&'a MemberProbeReply> {
    answers.get(&voter.node).copied().filter(|answer| {
        answer.incarnation == voter.incarnation && answer.disk_status != VoterStatus::NonVoter
    })
}

/// Returns the end of the most up-to-date log that lists its holder as a voter.
fn find_candidate_end(answers: &PeerAnswers<'_>) -> LogEnd {
    let candidates = answers.iter().filter(|&(&node, answer)| {
        answer.disk_status != VoterStatus::NonVoter
            && answer.weighted_voters.contains(&MemberId { node, incarnation: answer.incarnation })
    });
    candidates.map(|(_, answer)| answer.last).max().unwrap_or_default()
}

/// Returns the end of the log of a leader whose term a majority of its voters has not left.
fn find_leader_end(answers: &PeerAnswers<'_>) -> Option<LogEnd> {
    let has_majority = |leader: &MemberProbeReply| {
        is_majority(&leader.weighted_voters, |voter| {
            find_answer(answers, voter).is_some_and(|answer| {
                (answer.disk_status, answer.term) == (VoterStatus::CheckedVoter, leader.term)
            })
        })
    };
    let leaders = answers.values().filter(|answer| answer.is_leader && has_majority(answer));
    leaders.map(|leader| leader.last).max()
}

/// Returns the end and the weighted voters of the most up-to-date log, including that of `member`.
///
/// A node that is a voter in no log counts only while voters are missing. Otherwise each quorum of the next
/// configuration has two present voters, and an entry that only such a learner holds is not committed.
fn find_longest_log<'a>(member: &'a Member, answers: &PeerAnswers<'a>) -> (LogEnd, &'a [MemberId]) {
    let log = member.get_log();
    let own_log = (log.get_last().to_log_end(), log.get_weighted_voters());
    let find_longest = |is_counted: &dyn Fn(&NodeId) -> bool| {
        let answers = answers.iter().filter(|(node, _)| is_counted(node));
        let logs = answers.map(|(_, answer)| (answer.last, &answer.weighted_voters[..]));
        logs.fold(own_log, |longest, log| if log.0 > longest.0 { log } else { longest })
    };
    let mut voter_nodes = log.list_voter_nodes();
    voter_nodes.extend(answers.values().flat_map(|answer| &answer.voter_nodes));
    let voter_log = find_longest(&|node| voter_nodes.contains(node));
    if voter_log.1.len() >= member.get_members().len() {
        voter_log
    } else {
        find_longest(&|_| true)
    }
}
