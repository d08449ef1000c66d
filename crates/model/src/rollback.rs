//! Drives the [`PeerCheck`] of a member whose disk was rolled back in place, as its disk check does.

use std::collections::BTreeMap;

use lanecast_lane::consensus::Member;
use lanecast_lane::{PeerAnswers, PeerCheck, compute_skipped_term};
use lanecast_protocol::{ConsensusMessage, MemberProbeReply, NodeId, Term, VoterStatus};

use crate::hashed::Hashed;
use crate::model::Action;
use crate::node::{Envelope, Input};

#[derive(Clone, Default, PartialEq, Hash)]
pub struct RollbackCheck {
    check: PeerCheck,
    answers: BTreeMap<NodeId, MemberProbeReply>,
    fences: BTreeMap<NodeId, Term>,
}

impl RollbackCheck {
    /// Returns the actions of `peer` on `node` that change anything.
    pub fn list_actions(&self, node: NodeId, peer: &Member) -> impl Iterator<Item = Action> {
        let is_new = self.answers.get(&node) != Some(&build_answer(peer));
        let is_open = self.fences.get(&node).is_some_and(|&fence| fence > peer.get_term());
        let actions = [(Action::AnswerProbe(node), is_new), (Action::EnterFence(node), is_open)];
        actions.into_iter().filter_map(|(action, is_enabled)| is_enabled.then_some(action))
    }

    /// Returns the input with which `member` ends its check, if the answer of `peer` completes it.
    pub fn add_answer(&mut self, member: &Member, peer: &Member) -> Option<Input> {
        self.answers.insert(peer.get_id().node, build_answer(peer));
        let answers: PeerAnswers<'_> =
            self.answers.iter().map(|(&node, answer)| (node, answer)).collect();
        self.fences.extend(self.check.evaluate_answers(member, &answers));
        Some(Input::AdoptBound(
            compute_skipped_term(member, &answers),
            self.check.get_required_end()?,
        ))
    }

    pub fn build_fence_input(&self, member: &Member, destination: NodeId) -> Input {
        let message =
            ConsensusMessage::NewerTerm { term: self.fences[&destination], has_leader: false };
        let (sender, trimmed_log) = (member.get_id(), Vec::new());
        Input::Deliver(Hashed::new(Envelope {
            sender,
            destination,
            message,
            trimmed_log,
            has_fragments: false,
        }))
    }
}

fn build_answer(peer: &Member) -> MemberProbeReply {
    peer.build_probe_reply(VoterStatus::CheckedVoter)
}
