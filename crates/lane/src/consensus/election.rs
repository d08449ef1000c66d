//! Failover and elections.
//!
//! The fast path takes one message: a follower that suspects the leader pushes its vote to the
//! designated successor, which holds it until it also suspects the leader. If that fails, members
//! fall back to a pre-vote round and vote requests at randomized times.
//!
//! No timeout ends an election that only needs more time. A new term needs the pre-votes of a majority,
//! and a member grants one only after it has sent its vote of the current term. A vote that the
//! candidate needs no entries from shares the pre-vote's connection, and so arrives first.

use lanecast_merge::is_majority;
use lanecast_protocol::limits::FRAME_BYTES_MAX;
use lanecast_protocol::{
    CONTROL_VOTE_BYTES_MAX, ConsensusMessage, Entry, LogEnd, LogIndex, LogPoint, MemberId, NodeId,
    Term,
};

use super::{FollowerProgress, LogPart, Member, MemberOutput, MemberState};

/// The most entries in a pushed vote. A leader sends each entry to all followers at once, so their
/// logs end within a few entries of each other.
const PUSHED_SUFFIX_COUNT_MAX: usize = 4;
/// The most entry bytes in a requested vote.
const REQUESTED_SUFFIX_BYTES_MAX: usize = FRAME_BYTES_MAX / 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Vote {
    pub voter: MemberId,
    pub term: Term,
    pub required: LogEnd,
    pub suffix: Vec<Entry>,
}

/// Where the suffix of a vote starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum SuffixStart {
    /// The vote was not requested, so the owner's log is unknown.
    Recent,
    /// The owner needs no entry through this index.
    After(LogIndex),
    /// The same, with the entries of the fragment that starts within a log with this end.
    InFragment(LogIndex, LogEnd),
}

impl Member {
    /// Returns the voter that replaces the leader in a failover: the first in the order of the
    /// members, of those that are not draining and have the lowest `rank_health`.
    pub fn select_failover_successor<R: Ord>(
        &self,
        rank_health: impl Fn(NodeId) -> R,
    ) -> Option<NodeId> {
        let nodes = self.log.get_voters().iter().map(|voter| voter.node);
        nodes.filter(|&node| node != self.term.get_owner()).min_by_key(|&node| {
            let rank = self.members.iter().position(|&member| member == node);
            (self.is_draining(node), rank_health(node), rank.unwrap_or(usize::MAX))
        })
    }

    /// Notes that the leader has timed out, and votes for `successor` if that is another member.
    /// Otherwise this member stays in its term, unless votes have been pushed to it.
    pub fn suspect_leader(&mut self, successor: Option<NodeId>, output: &mut MemberOutput) {
        if !matches!(self.state, MemberState::Follower { .. }) {
            return;
        }
        self.is_leader_suspected = true;
        match successor.filter(|&successor| successor != self.id.node) {
            _ if !self.is_voter() => {}
            Some(successor) => self.push_vote(successor, SuffixStart::Recent, output),
            None => self.use_held_votes(output),
        }
    }

    /// Transfers the leadership to `successor`, by voting for it. The vote carries the last entry,
    /// so a large one follows the appends on their connection.
    pub fn transfer_leadership(&mut self, successor: NodeId, output: &mut MemberOutput) {
        assert!(
            self.is_leader() && successor != self.id.node,
            "lane={} cannot transfer",
            self.lane
        );
        let index = LogIndex(self.log.get_last().id.index.0.saturating_sub(1));
        self.push_vote(successor, SuffixStart::After(index), output);
    }

    /// Does what [`Member::transfer_leadership`] does, with a vote that overtakes the appends. `successor` then
    /// campaigns at once, and needs the other voters unless its log is about as long as this one.
    pub fn abandon_leadership(&mut self, successor: NodeId, output: &mut MemberOutput) {
        assert!(self.is_leader(), "lane={} is not led by this member", self.lane);
        self.push_vote(successor, SuffixStart::Recent, output);
    }

    /// Stops leading without naming a successor.
    pub fn resign_leadership(&mut self) {
        assert!(self.is_leader(), "lane={} is not led by this member", self.lane);
        self.state = MemberState::Waiting { unsent_vote: None };
        self.is_leader_suspected = true;
    }

    /// Returns whether this member neither leads nor hears from a leader.
    pub fn is_leaderless(&self) -> bool {
        self.is_leader_suspected
    }

    /// Asks whether a majority would elect this member. A member that cannot win, such as one that
    /// is partitioned or has a stalled disk, thereby raises no term.
    pub fn start_pre_vote(&mut self, output: &mut MemberOutput) {
        let last = self.log.get_last().to_log_end();
        if self.is_leader_suspected && self.has_fragments() {
            self.broadcast_message(&ConsensusMessage::HoleNotice { last }, output);
        }
        // A campaign that cannot win would keep resetting the timer of the voter with the longer log.
        let is_behind =
            last < self.peer_candidate_end && !self.is_reached_by_fragment(self.peer_candidate_end);
        if !self.is_leader_suspected || !self.is_fully_synced() || !self.is_voter() || is_behind {
            return;
        }
        self.pre_votes = Some(Vec::new());
        let last = self.get_contiguous_log().get_last().to_log_end();
        self.broadcast_message(&ConsensusMessage::PreVoteRequest { term: self.term, last }, output);
        self.handle_pre_vote(self.id, self.term, self.term, output);
    }

    pub(super) fn handle_pre_vote_request(
        &mut self,
        source: NodeId,
        request_term: Term,
        last: LogEnd,
        output: &mut MemberOutput,
    ) {
        // A member whose log holds its own removal cannot campaign, but a candidate that lacks the
        // removal may need its vote. The vote's suffix must extend that candidate's log: campaigns
        // that make no progress would keep resetting the timers of a voter that can win.
        let can_extend_log = !self.is_voter()
            && last < self.log.get_last().to_log_end()
            && self.log.get_point(last.index).is_some_and(|point| point.term == last.term);
        // The same holds for a member with fragments.
        let can_extend_log = can_extend_log && !self.has_fragments()
            || self.find_fragment_from(last).is_some_and(|log| last < log.get_last().to_log_end());
        // The outstanding sync completes the current election, or commits the last leader's entries.
        // A new term would discard that work, and its own sync would be no faster.
        if self.is_leader_suspected
            && self.is_fully_synced()
            && (last >= self.get_pre_vote_end() || can_extend_log)
        {
            let message = ConsensusMessage::PreVote { request_term, term: self.term };
            output.messages.push((source, message));
        }
    }

    pub(super) fn handle_pre_vote(
        &mut self,
        source: MemberId,
        request_term: Term,
        term: Term,
        output: &mut MemberOutput,
    ) {
        let Some(pre_votes) = self.pre_votes.as_mut().filter(|_| request_term == self.term) else {
            return;
        };
        pre_votes.retain(|&(voter, _)| voter != source);
        pre_votes.push((source, term));
        if is_majority(self.log.get_weighted_voters(), |voter| {
            pre_votes.iter().any(|vote| vote.0 == voter)
        }) {
            let highest_term = pre_votes.iter().map(|&(_, term)| term).max().unwrap_or(term);
            self.start_campaign(highest_term.advance_to_owner(self.id.node), "pre_vote", output);
        }
    }

    pub(super) fn handle_newer_term(
        &mut self,
        term: Term,
        has_leader: bool,
        output: &mut MemberOutput,
    ) {
        if term <= self.term {
            return;
        }
        if self.is_leader() && !has_leader {
            self.start_campaign(term.advance_to_owner(self.id.node), "false_suspicion", output);
        } else {
            self.enter_term(term, output);
        }
    }

    pub(super) fn handle_vote_request(
        &mut self,
        source: NodeId,
        term: Term,
        commit_index: LogIndex,
        last: LogPoint,
        output: &mut MemberOutput,
    ) {
        if !self.accept_term(source, term, output)
            || !matches!(self.state, MemberState::Waiting { .. })
        {
            return;
        }
        let fragment = self.find_fragment_from(last.to_log_end());
        let log = fragment.unwrap_or(&self.log);
        let own_end = log.get_last().to_log_end();
        let after_index = if last.to_log_end() >= own_end {
            own_end.index
        } else if log.contains(last.id) {
            last.id.index
        } else {
            commit_index
        };
        let suffix_start = match fragment {
            Some(_) => SuffixStart::InFragment(after_index, last.to_log_end()),
            None if self.has_fragments() => SuffixStart::After(own_end.index),
            None => SuffixStart::After(after_index),
        };
        self.state = MemberState::Waiting { unsent_vote: Some(suffix_start) };
        self.send_vote_if_synced(output);
    }

    pub(super) fn handle_vote(&mut self, vote: Vote, output: &mut MemberOutput) {
        if vote.term == self.term {
            self.count_vote(vote, output);
        } else if vote.term > self.term && self.is_voter() {
            let is_transfer = self.get_leader() == Some(vote.voter.node);
            self.held_votes.retain(|held| held.voter.node != vote.voter.node);
            self.held_votes.push(vote);
            if is_transfer || self.is_leader_suspected {
                self.use_held_votes(output);
            }
        }
    }

    fn push_vote(
        &mut self,
        successor: NodeId,
        suffix_start: SuffixStart,
        output: &mut MemberOutput,
    ) {
        self.enter_term(self.term.advance_to_owner(successor), output);
        self.state = MemberState::Waiting { unsent_vote: Some(suffix_start) };
    }

    /// The log cannot change while the member waits, so the sync of the term covers all of it.
    pub(super) fn send_vote_if_synced(&mut self, output: &mut MemberOutput) {
        let is_synced = self.synced_term == self.term;
        let MemberState::Waiting { unsent_vote } = &mut self.state else { return };
        let Some(suffix_start) = unsent_vote.take_if(|_| is_synced) else { return };
        let (after_index, count_max, bytes_max) = match suffix_start {
            SuffixStart::Recent => (LogIndex(0), PUSHED_SUFFIX_COUNT_MAX, CONTROL_VOTE_BYTES_MAX),
            SuffixStart::After(index) | SuffixStart::InFragment(index, _) => {
                (index, usize::MAX, REQUESTED_SUFFIX_BYTES_MAX)
            }
        };
        let fragment = match suffix_start {
            SuffixStart::InFragment(_, end) => self.find_fragment_from(end),
            SuffixStart::Recent | SuffixStart::After(_) => None,
        };
        let mut byte_count = 0;
        let is_within_limit = |entry: &&Entry| {
            byte_count += entry.estimate_bytes();
            byte_count <= bytes_max
        };
        let entries = fragment.unwrap_or(&self.log).iter_after(after_index);
        let mut suffix: Vec<Entry> = if self.is_voter() && fragment.is_none() {
            entries.rev().take(count_max).take_while(is_within_limit).cloned().collect()
        } else {
            // This member cannot lead, so a suffix above `bytes_max` takes several votes.
            entries.take_while(is_within_limit).cloned().collect()
        };
        suffix.sort_unstable_by_key(|entry| entry.index);
        let required = self.get_required_end();
        let message = ConsensusMessage::Vote { term: self.term, required, suffix };
        output.messages.push((self.term.get_owner(), message));
    }

    /// Campaigns in the highest later term for which a vote was pushed, if there is one.
    fn use_held_votes(&mut self, output: &mut MemberOutput) {
        let votes = std::mem::take(&mut self.held_votes);
        let highest_term = votes.iter().map(|vote| vote.term).max();
        if let Some(term) = highest_term.filter(|&term| term > self.term) {
            self.start_campaign(term, "pushed_vote", output);
            for vote in votes.into_iter().filter(|vote| vote.term == term) {
                self.count_vote(vote, output);
            }
        }
    }

    fn start_campaign(&mut self, term: Term, reason: &str, output: &mut MemberOutput) {
        assert_eq!(
            term.get_owner(),
            self.id.node,
            "lane={} term={term} has another owner",
            self.lane
        );
        tracing::info!(lane = %self.lane, %term, reason, "election started");
        self.enter_term(term, output);
        self.state = MemberState::Candidate { supporters: Vec::new(), has_requested_votes: false };
        self.request_votes(output);
    }

    /// Broadcasts this candidate's request once. It waits for a sync only if the disk holds no term
    /// at all, so that no vote exists in a lane whose other members are all in term 0.
    pub(super) fn request_votes(&mut self, output: &mut MemberOutput) {
        if let MemberState::Candidate { has_requested_votes, .. } = &mut self.state
            && self.synced_term != Term::default()
            && !std::mem::replace(has_requested_votes, true)
        {
            self.broadcast_message(&self.build_vote_request(), output);
        }
    }

    fn build_vote_request(&self) -> ConsensusMessage {
        let log = self.get_contiguous_log();
        let (commit_index, last) = (log.get_commit_index(), log.get_last());
        ConsensusMessage::VoteRequest { term: self.term, commit_index, last }
    }

    fn count_vote(&mut self, vote: Vote, output: &mut MemberOutput) {
        if !matches!(self.state, MemberState::Candidate { .. }) {
            return;
        }
        let suffix_end = vote.suffix.last().map(|last| LogPoint::from(last).to_log_end());
        if suffix_end > Some(self.get_contiguous_log().get_last().to_log_end())
            && self.merge_entries(LogPart::Contiguous, vote.voter.node, vote.suffix, output)
            && suffix_end == Some(self.get_contiguous_log().get_last().to_log_end())
            && suffix_end < Some(vote.required)
        {
            output.messages.push((vote.voter.node, self.build_vote_request()));
        }
        if !self.has_fragments()
            && let MemberState::Candidate { supporters, .. } = &mut self.state
            && self.log.get_last().to_log_end() >= vote.required
            && !supporters.contains(&vote.voter)
        {
            supporters.push(vote.voter);
            self.lead_if_elected();
        }
    }

    /// The voters are those in the log as it is now, adopted entries included.
    pub(super) fn lead_if_elected(&mut self) {
        if let MemberState::Candidate { supporters, .. } = &self.state
            && self.synced_term == self.term
            && self.is_voter()
            && !self.has_fragments()
            && self.log.get_last().to_log_end() >= self.get_required_end()
            && is_majority(self.log.get_weighted_voters(), |voter| {
                voter == self.id || supporters.contains(&voter)
            })
        {
            let next_index = self.log.get_last().id.index.next();
            let followers = self.iter_peers().map(|peer| FollowerProgress::new(peer, next_index));
            self.state = MemberState::Leader { followers: followers.collect() };
            self.is_leader_suspected = false;
            self.pre_votes = None;
        }
    }
}
