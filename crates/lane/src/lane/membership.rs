//! Follows the cluster file: the members of one lane, and the retirement of a former member.
//!
//! No leader tells a removed voter that its removal has committed, so it asks the members. A
//! retired member stays on its node, receives no entries, and catches up if it is listed again. One
//! whose cluster file still lists it takes the same steps, or it would block its node's checkpoints.
//!
//! A leader may have added a member that does not know it yet. A member therefore discards its
//! identity only once the committed log has passed every index at which such an addition can be.

use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, LaneMessage, LogIndex, MemberId, Outbox, Readiness, Role, Timestamp,
};

use super::Lane;
use crate::consensus::Member;
use crate::host_context::HostContext;
use crate::replication_monitor::{compute_caught_up_lag, estimate_lag};

const VOTERS_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// A listed member that has had no leader for less than this is probably in an election.
const LISTED_REQUEST_DELAY: Duration = Duration::from_secs(2);

/// Returns how long `member` must have had no leader before it asks for the voters.
pub(super) fn get_first_request_delay(member: &Member) -> Duration {
    if member.is_listed() { LISTED_REQUEST_DELAY } else { Duration::ZERO }
}

/// Gives `member` the members and draining nodes of `config`.
pub fn configure_member(member: &mut Member, config: &ClusterConfig) {
    let draining_nodes = config.nodes.iter().filter(|node| node.draining).map(|node| node.id);
    let members = config.lanes[member.get_lane().to_index()].members.clone();
    member.set_members(members, draining_nodes.collect());
}

impl Lane {
    pub fn update_config(&mut self, config: &ClusterConfig) {
        configure_member(&mut self.member, config);
        let node = config.find_node(self.member.get_id().node).expect("the node is listed");
        let lane = &config.lanes[self.member.get_lane().to_index()];
        self.member_ranks = lane.compute_member_ranks();
        let peers = config
            .rank_endpoints_for_node(Role::Lane, node)
            .into_iter()
            .map(|endpoint| endpoint.node);
        let donors = peers
            .filter(|&peer| peer != node.id && lane.iter_holders().any(|holder| holder == peer));
        self.backfill.set_donors(donors.collect(), &lane.members);
    }

    /// Makes the member a learner with an identity that no voter of the lane has had.
    pub fn renew_identity(&mut self, context: &mut HostContext) {
        self.member.renew_identity(context.draw_nonce(), &mut self.output);
    }

    /// Returns whether the member is known to receive no entries, because it has left its lane.
    pub fn is_dormant(&self) -> bool {
        self.is_replaced || self.member.is_retired()
    }

    /// Takes the next step of a member that hears from no leader, and may have been removed.
    pub fn poll_retirement(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let member = &self.member;
        if !member.is_leaderless() {
            self.is_replaced = false;
            self.next_voters_request = now + get_first_request_delay(member);
            return;
        } else if now < self.next_voters_request {
            return;
        }
        self.next_voters_request = now + VOTERS_REQUEST_INTERVAL;
        if !self.is_dormant() || self.is_trimming_blocked() || member.has_fragments() {
            for node in member.iter_peers() {
                let request = LaneMessage::VotersRequest { lane: member.get_lane() };
                outbox.send_message(Endpoint { node, role: Role::Lane }, request);
            }
        }
    }

    /// Returns whether only uncommitted entries remain on disk. They keep their segments, and with
    /// them all later ones, from being removed.
    fn is_trimming_blocked(&self) -> bool {
        let log = self.member.get_log();
        log.get_commit_index() < log.get_first_index().min(log.get_last().id.index)
            && self.member.is_fully_synced()
    }

    /// Returns the reply to [`LaneMessage::VotersRequest`].
    pub fn build_voters_reply(&self) -> LaneMessage {
        let (lane, log) = (self.member.get_lane(), self.member.get_log());
        let commit_index = log.get_commit_index();
        LaneMessage::Voters {
            lane,
            commit_index,
            voters: log.get_membership_at(commit_index).1.to_vec(),
        }
    }

    pub fn handle_voters(
        &mut self,
        commit_index: LogIndex,
        voters: &[MemberId],
        context: &mut HostContext,
    ) {
        let member = &self.member;
        let last_index = member.get_log().get_last().id.index;
        // A leader whose log reaches `commit_index` may find that this member has caught up. Its
        // measurement of the round trip may exceed this node's.
        let may_be_promoted =
            estimate_lag(last_index, commit_index, context.config.get_round_duration())
                <= compute_caught_up_lag(2 * context.get_longest_round_trip(member));
        let has_returned = member.is_listed() && !member.is_leaderless();
        if has_returned || !member.is_replaced_by(commit_index, voters) || may_be_promoted {
            return;
        }
        self.is_replaced = true;
        if member.has_fragments()
            || member.get_log().iter_possible_voters().any(|voter| voter == member.get_id())
        {
            tracing::info!(lane = %member.get_lane(), %commit_index, "member retired");
            self.renew_identity(context);
            // No leader fills its holes any more, and they would delay the node's checkpoints for good.
            self.member.end_fragments(&mut self.output);
        } else if self.is_trimming_blocked() {
            self.member.discard_suffix(context.draw_nonce(), &mut self.output);
        }
    }

    pub(super) fn get_readiness(&self) -> Readiness {
        if !self.has_all_ids() || self.member.has_fragments() {
            Readiness::CopyingIds
        } else if !self.member.is_listed() {
            Readiness::Unlisted
        } else if self.member.is_draining(self.member.get_id().node) {
            Readiness::Draining
        } else {
            Readiness::Ready
        }
    }
}
