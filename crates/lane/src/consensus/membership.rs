//! Who votes, and how a member that may have lost data returns.
//!
//! A new incarnation of a node is a learner: it follows the log, and its votes and marks are
//! ignored. Once it has caught up, the leader removes the node's old incarnation from the voters
//! and then adds the new one. Each step changes one voter, takes effect when it is appended, and
//! waits until the previous step and an entry of the leader's own term are committed. Any two
//! majorities that can exist at once therefore intersect.
//!
//! While the number of voters is even, the old incarnation is replaced in a single step, so that a
//! majority of the voters is always a majority of the nodes. Majorities before and after that step
//! still intersect.
//!
//! A leader adds a learner only after it has committed an entry that is newer than the learner's first
//! reply. No earlier incarnation of that node has then won a later term. A deposed leader could otherwise
//! make it a voter in its own log, and it could win that term again.
//!
//! A member moves by the same kind of steps, in the other order: the new node is added as a surplus
//! voter, and then a voter that is not a member is removed. The members only select the steps, so
//! nodes may disagree about them.
//!
//! The addition starts a *joint configuration*: a quorum is a majority of the old voters and a majority
//! of the new ones. The entry states that by listing twice the *common voters*, which belong to both. A
//! majority of that list is exactly such a quorum, and so is every majority of the distinct voters.
//! Three steps may follow, because their quorums intersect all joint ones:
//! - The old or the new voter is removed. A joint quorum holds a majority of those that remain.
//! - The incarnation of one of those two is replaced. All quorums hold a majority of the other voters.
//! - The same voters are listed once each. Only after that may a common voter be removed or replaced:
//!   a majority without it could be disjoint from a joint quorum of common voters.

use lanecast_protocol::{
    LogEnd, LogIndex, MemberId, MemberProbeReply, MembershipStatus, NodeId, Term, VoterStatus,
    WalRecord,
};

use super::{Log, Member, MemberOutput, MemberState};

impl Member {
    /// Returns whether this member is a voter according to its own log.
    pub fn is_voter(&self) -> bool {
        self.log.get_voters().contains(&self.id)
    }

    /// Returns whether this member's node is one of [`Member::get_members`].
    pub fn is_listed(&self) -> bool {
        self.members.contains(&self.id.node)
    }

    /// Returns whether this member has left its lane: it does not vote, and is not to vote again.
    pub fn is_retired(&self) -> bool {
        !self.is_listed() && self.log.iter_possible_voters().all(|voter| voter != self.id)
    }

    /// Returns whether a move has added its new voter, and has yet to remove the old one.
    pub fn has_surplus_voter(&self) -> bool {
        self.log.get_voters().len() > self.members.len()
    }

    /// Returns whether a majority of the voters is as large as a majority of the members. Only a
    /// forced recovery or a restore leaves fewer voters than that. An added voter counts once its addition is
    /// committed: only then is the earlier log on enough disks.
    #[inline]
    pub fn has_enough_voters(&self) -> bool {
        let (_, committed_voters) = self.log.get_membership_at(self.log.get_commit_index());
        self.log.get_voters().len().min(committed_voters.len()) / 2 >= self.members.len() / 2
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.draining_nodes.contains(&node)
    }

    /// Returns the node to which leadership returns, unless it is draining.
    pub fn get_preferred_leader(&self) -> Option<NodeId> {
        Some(self.members[0]).filter(|&node| !self.is_draining(node))
    }

    /// Sets the nodes that are to vote, whose number never changes, and those that are not to lead.
    pub fn set_members(&mut self, members: Vec<NodeId>, draining_nodes: Vec<NodeId>) {
        assert_eq!(members.len(), self.members.len(), "lane={} changes its size", self.lane);
        (self.members, self.draining_nodes) = (members, draining_nodes);
        self.update_followers();
    }

    /// Makes this member a new incarnation in its lane alone, and so a learner. It keeps its log and
    /// its term. `nonce` must be random: the disk may be a copy that lacks an earlier one.
    pub fn renew_identity(&mut self, nonce: u64, output: &mut MemberOutput) {
        self.set_nonce(nonce);
        self.state = MemberState::Waiting { unsent_vote: None };
        (self.is_leader_suspected, self.pre_votes) = (true, None);
        output.messages.clear();
        output.records.push(WalRecord::LaneNonce { lane: self.lane, nonce });
    }

    /// Discards the uncommitted entries, and with them the identity that may have confirmed them.
    /// Requires that all committed entries are taken, synced and trimmed.
    pub fn discard_suffix(&mut self, nonce: u64, output: &mut MemberOutput) {
        self.renew_identity(nonce, output);
        let checkpoint = self.log.build_checkpoint(self.lane);
        self.record_truncation(checkpoint.point.id.index.next(), output);
        self.log = Log::from_checkpoint(checkpoint.clone());
        output.records.push(WalRecord::Checkpoint(checkpoint.into()));
    }

    /// Returns whether `voters`, which are in force at the committed `index`, prove that this node
    /// has been replaced since it last became a voter.
    pub fn is_replaced_by(&self, index: LogIndex, voters: &[MemberId]) -> bool {
        index >= self.log.get_change_index()
            && voters.len() >= self.members.len()
            && voters.iter().all(|voter| voter.node != self.id.node)
    }

    /// `voter_status` is that of the node's disk.
    pub fn build_membership_status(&self, voter_status: VoterStatus) -> MembershipStatus {
        let commit = self.log.get_point(self.log.get_commit_index());
        let weighted_voters = self.log.get_weighted_voters().iter();
        // A log that may have been rolled back cannot show that its member is no voter.
        let may_vote = self.is_voter() || voter_status == VoterStatus::Unproven;
        MembershipStatus {
            voter_status: if may_vote { voter_status } else { VoterStatus::NonVoter },
            voter_nodes: self.log.list_voter_nodes(),
            weighted_voter_nodes: weighted_voters.map(|voter| voter.node).collect(),
            last: self.log.get_last().to_log_end(),
            commit: commit.expect("commit_index is cached").to_log_end(),
            order_point: self.log.find_last_order_point(),
        }
    }

    /// Returns the answer to a peer's disk check. `disk_status` is that of this member's node.
    pub fn build_probe_reply(&self, disk_status: VoterStatus) -> MemberProbeReply {
        MemberProbeReply {
            lane: self.lane,
            incarnation: self.id.incarnation,
            disk_status,
            term: self.term,
            is_leader: self.is_leader(),
            is_fully_synced: self.is_fully_synced(),
            last: self.log.get_last().to_log_end(),
            weighted_voters: self.log.get_weighted_voters().to_vec(),
            voter_nodes: self.log.list_voter_nodes(),
        }
    }

    /// Rejects all terms before `term` from now on, as if this member had voted in it.
    pub fn raise_term(&mut self, term: Term, output: &mut MemberOutput) {
        if term > self.term {
            self.enter_term(term, output);
        }
    }

    /// Returns whether the disk holds at least `term`, and a log without holes that reaches `log_end`.
    pub fn has_synced(&self, term: Term, log_end: LogEnd) -> bool {
        let log = self.get_contiguous_log();
        let synced_point = log.get_point(log.get_synced_index());
        self.synced_term >= term && synced_point.is_some_and(|point| point.to_log_end() >= log_end)
    }

    pub(super) fn set_nonce(&mut self, nonce: u64) {
        self.id.incarnation.0 ^= std::mem::replace(&mut self.nonce, nonce) ^ nonce;
    }

    /// Refuses to help elect a log that does not reach `log_end`, until this member restarts.
    pub fn raise_required_log_end(&mut self, log_end: LogEnd) {
        self.required_log_end = self.required_log_end.max(log_end);
    }

    /// Does the same for the longest log of the peers, in place of any earlier one. A pre-vote needs only
    /// `candidate_end`.
    pub fn set_peer_log_ends(&mut self, log_end: LogEnd, candidate_end: LogEnd) {
        (self.peer_log_end, self.peer_candidate_end) = (log_end, candidate_end);
    }

    /// Returns the least up-to-date log that gets this member's pre-vote.
    pub(super) fn get_pre_vote_end(&self) -> LogEnd {
        let ends = [self.required_log_end, self.peer_candidate_end].into_iter();
        let ends = ends.filter(|&end| !self.is_reached_by_fragment(end));
        ends.fold(self.get_contiguous_log().get_last().to_log_end(), Ord::max)
    }

    /// Returns the least up-to-date log that this member helps to elect.
    pub(super) fn get_required_end(&self) -> LogEnd {
        self.log.get_last().to_log_end().max(self.required_log_end).max(self.peer_log_end)
    }

    /// Returns the weighted voters after the next step that promotes the member on `node`, unless that is
    /// a voter already or no such step is allowed now. `replaced` is as in [`super::NewEntry`].
    pub(super) fn plan_promotion(
        &self,
        node: NodeId,
        replaced: Option<NodeId>,
    ) -> Option<Vec<MemberId>> {
        let follower = self.find_follower(node).filter(|follower| follower.backlog.is_none())?;
        let (learner, voters) = (follower.get_member_id()?, self.log.get_voters());
        if voters.contains(&learner) || !self.members.contains(&node) || !self.can_change_voters() {
            return None;
        } else if self.log.is_common_voter(node) {
            return Some(voters.to_vec());
        }
        let mut new_voters = self.list_voters_without(node);
        let is_addition = new_voters.len() == voters.len();
        if is_addition && self.has_surplus_voter() {
            return None;
        } else if is_addition || voters.len().is_multiple_of(2) {
            if self.log.get_commit_index() <= follower.first_reply_index {
                return None;
            }
            new_voters.push(learner);
        }
        if new_voters.len() <= self.members.len() {
            return Some(new_voters);
        }
        let common_voters = match voters.iter().find(|voter| Some(voter.node) == replaced) {
            Some(old_voter) if is_addition => self.list_voters_without(old_voter.node),
            _ => self.log.get_weighted_voters()[voters.len()..].to_vec(),
        };
        Some([new_voters, common_voters].concat())
    }

    /// Returns the voters after the next step that ends a move away from `node`, if that is allowed now.
    pub(super) fn plan_removal(&self, node: NodeId) -> Option<Vec<MemberId>> {
        let is_unlisted_follower = node != self.id.node && !self.members.contains(&node);
        if !self.has_surplus_voter() || !is_unlisted_follower || !self.can_change_voters() {
            return None;
        } else if self.log.is_common_voter(node) {
            return Some(self.log.get_voters().to_vec());
        }
        Some(self.list_voters_without(node)).filter(|voters| voters.len() == self.members.len())
    }

    /// Returns whether the last change and an entry of this leader's term are committed.
    fn can_change_voters(&self) -> bool {
        self.log.get_point(self.log.get_commit_index()).is_some_and(|commit| {
            commit.term == self.term && commit.id.index >= self.log.get_change_index()
        })
    }

    fn list_voters_without(&self, node: NodeId) -> Vec<MemberId> {
        self.log.get_voters().iter().copied().filter(|voter| voter.node != node).collect()
    }
}
