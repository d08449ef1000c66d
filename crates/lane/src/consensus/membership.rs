//! Who votes, and how a member that may have lost data returns.
//!
//! A new incarnation of a node is a learner: it follows the log, and its votes and marks are
//! ignored. Once it has caught up, the leader removes the node's old incarnation from the voters
//! and then adds the new one. Each step changes one voter, takes effect when it is appended, and
//! waits until the previous step and an entry of the leader's own term are committed. Any two
//! majorities that can exist at once therefore intersect.

use lanecast_protocol::{LogEnd, MemberId, NodeId, Term, WalRecord};

use super::{Member, MemberOutput};

impl Member {
    /// Returns whether this member is a voter according to its own log.
    pub fn is_voter(&self) -> bool {
        self.log.get_voters().contains(&self.id)
    }

    /// Refuses to help elect a log that does not reach `floor`, until this member restarts.
    pub fn raise_vote_floor(&mut self, floor: LogEnd) {
        self.vote_floor = self.vote_floor.max(floor);
    }

    /// Returns the highest term that anyone has promised to this member or that it has promised, and
    /// the log end that its vote requires.
    pub fn get_voter_state(&self) -> (Term, LogEnd) {
        let held_terms = self.held_votes.iter().map(|vote| vote.term);
        (held_terms.fold(self.term, Term::max), self.get_required_end())
    }

    /// Takes on a peer's [`Member::get_voter_state`], before this member handles any message. After
    /// a call for every peer, this member breaks no promise even if its disk is an old copy: each
    /// term that it voted in, and each entry that it helped to commit, is known to some peer.
    pub fn adopt_voter_state(&mut self, (term, floor): (Term, LogEnd), output: &mut MemberOutput) {
        if term > self.term {
            self.enter_term(term, output);
        }
        if floor > self.log.get_last().to_log_end() {
            self.raise_vote_floor(floor);
            output.records.push(WalRecord::VoteFloor { lane: self.lane, floor });
        }
    }

    /// Returns the least up-to-date log that this member helps to elect.
    pub(super) fn get_required_end(&self) -> LogEnd {
        self.log.get_last().to_log_end().max(self.vote_floor)
    }

    /// Returns the voters after the next step that promotes the follower on `node`, unless that
    /// follower is a voter already or a change is not allowed now.
    pub(super) fn plan_promotion(&self, node: NodeId) -> Option<Vec<MemberId>> {
        let follower = self.get_followers().iter().find(|follower| follower.node == node)?;
        let learner = follower.get_member_id()?;
        let (change_index, voters) = self.log.get_membership_at(self.log.get_last().id.index);
        let commit_index = self.log.get_commit_index();
        let has_committed_in_term = self.log.get_point(commit_index)?.term == self.term;
        if voters.contains(&learner) || change_index > commit_index || !has_committed_in_term {
            return None;
        }
        let mut new_voters: Vec<MemberId> =
            voters.iter().copied().filter(|voter| voter.node != node).collect();
        if new_voters.len() == voters.len() {
            new_voters.push(learner);
        }
        tracing::info!(lane = %self.lane, ?new_voters, "membership change proposed");
        Some(new_voters)
    }
}
