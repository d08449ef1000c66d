//! Who votes, and how a member that may have lost data returns.
//!
//! A new incarnation of a node is a learner: it follows the log, and its votes and marks are
//! ignored. Once it has caught up, the leader removes the node's old incarnation from the voters
//! and then adds the new one. Each step changes one voter, takes effect when it is appended, and
//! waits until the previous step and an entry of the leader's own term are committed. Any two
//! majorities that can exist at once therefore intersect.
//!
//! While another node is between its two steps, the old incarnation is replaced in a single step, so
//! that a majority of the voters is always a majority of the nodes. The number of voters is even
//! then, and majorities before and after the step still intersect.

use lanecast_protocol::{LogEnd, MemberId, NodeId, Term, WalRecord};

use super::{Member, MemberOutput};

/// How far a member with a copied disk moves past its peers' terms. A pushed vote is one election
/// ahead of them. A requested vote is further ahead only by elections that a candidate started and
/// then lost in a crash, before any peer had synced them.
const SKIPPED_ELECTION_COUNT: u32 = 1000;

impl Member {
    /// Returns whether this member is a voter according to its own log.
    pub fn is_voter(&self) -> bool {
        self.log.get_voters().contains(&self.id)
    }

    /// Refuses to help elect a log that does not reach `floor`, until this member restarts.
    pub fn raise_vote_floor(&mut self, floor: LogEnd) {
        self.vote_floor = self.vote_floor.max(floor);
    }

    /// Makes a disk that may be an old copy safe to use, before this member handles any message.
    /// `peer_term` is the highest term that all peers have stated since this member started.
    ///
    /// The peers' logs and terms do not bound what this member has promised: its votes, its marks
    /// and the entries that it confirmed may still be in flight. But no entry exists in a term after
    /// `peer_term`, and no vote far after it. If `peer_term` is 0, there has been no vote at all.
    pub fn confirm_copied_disk(&mut self, peer_term: Term, output: &mut MemberOutput) {
        if peer_term == Term::default() {
            return;
        }
        let term = peer_term.max(self.term);
        self.forgotten_term = Some(term);
        output.records.push(WalRecord::ForgottenTerm { lane: self.lane, term });
        let elections = 0..SKIPPED_ELECTION_COUNT;
        self.enter_term(
            elections.fold(term, |term, _| term.advance_to_owner(self.id.node)),
            output,
        );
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
        if new_voters.len() == voters.len() || voters.len() < self.members.len() {
            new_voters.push(learner);
        }
        tracing::info!(lane = %self.lane, ?new_voters, "membership change proposed");
        Some(new_voters)
    }
}
