//! Decides when a member whose disk may be an old copy has heard enough of its peers' terms.
//!
//! Every peer must answer, since any of them may be a candidate that holds this member's forgotten
//! vote. A peer that is not a voter may have lost its own term, so its answer bounds nothing. The
//! check therefore ends only when one of these holds:
//!
//! - Every peer has answered as a voter. This starts a new lane, or one whose disks are all copies.
//! - A majority of the members have answered as checked voters, in a term after 0. Every won
//!   election involved one of them. Without this rule, two copies that are not voters would wait
//!   for each other for ever.

use lanecast_protocol::{NodeId, Standing, Term};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CopyCheck {
    /// Each peer, and the highest standing with which it has answered.
    peers: Vec<(NodeId, Option<Standing>)>,
    highest_term: Term,
}

impl CopyCheck {
    /// Creates the check of `node`, which is one of `members`.
    pub fn new(node: NodeId, members: &[NodeId]) -> CopyCheck {
        let peers = members.iter().filter(|&&member| member != node);
        CopyCheck { peers: peers.map(|&peer| (peer, None)).collect(), highest_term: Term(0) }
    }

    /// Requires an answer that `peer` gave after this check was created. Ignored once it has ended.
    pub fn record_answer(&mut self, peer: NodeId, term: Term, standing: Standing) {
        if self.get_peer_term().is_none()
            && let Some((_, known)) = self.peers.iter_mut().find(|known| known.0 == peer)
        {
            *known = Some(standing).max(*known);
            self.highest_term = self.highest_term.max(term);
        }
    }

    /// Returns the argument for [`super::Member::confirm_copied_disk`], once the check has ended.
    pub fn get_peer_term(&self) -> Option<Term> {
        let count_peers = |min| self.peers.iter().filter(|peer| peer.1 >= Some(min)).count();
        let member_count = self.peers.len() + 1;
        let has_checked_majority = count_peers(Standing::NonVoter) == self.peers.len()
            && count_peers(Standing::CheckedVoter) > member_count / 2
            && self.highest_term > Term(0);
        (count_peers(Standing::UncheckedVoter) == self.peers.len() || has_checked_majority)
            .then_some(self.highest_term)
    }

    /// Iterates over the peers that must be asked again: all of them, until the check has ended.
    pub fn iter_awaited_peers(&self) -> impl Iterator<Item = NodeId> {
        let is_waiting = self.get_peer_term().is_none();
        self.peers.iter().filter(move |_| is_waiting).map(|peer| peer.0)
    }

    /// Iterates over the peers that have not answered as voters, until the check has ended.
    pub fn iter_blocking_peers(&self) -> impl Iterator<Item = NodeId> {
        let peers = self.iter_awaited_peers().zip(&self.peers);
        peers.filter(|(_, peer)| peer.1 < Some(Standing::UncheckedVoter)).map(|(node, _)| node)
    }
}

#[cfg(test)]
mod tests {
    use Standing::*;

    use super::*;

    /// Returns whether the check ends after the first peers have answered with `standings`.
    fn is_check_ended(member_count: u16, term: u64, standings: &[Standing]) -> bool {
        let members: Vec<NodeId> = (0..member_count).map(NodeId).collect();
        let mut check = CopyCheck::new(members[0], &members);
        for (&peer, &standing) in members[1..].iter().zip(standings) {
            check.record_answer(peer, Term(term), standing);
        }
        check.get_peer_term().is_some()
    }

    #[test]
    fn check_ends_when_all_peers_are_voters() {
        assert!(is_check_ended(1, 0, &[]));
        assert!(is_check_ended(3, 0, &[UncheckedVoter, UncheckedVoter]));
        assert!(!is_check_ended(3, 7, &[CheckedVoter]));
        assert!(!is_check_ended(3, 7, &[CheckedVoter, NonVoter]));
    }

    #[test]
    fn non_voter_is_excused_only_by_a_checked_majority_after_term_0() {
        assert!(is_check_ended(5, 7, &[CheckedVoter, CheckedVoter, CheckedVoter, NonVoter]));
        assert!(!is_check_ended(5, 7, &[CheckedVoter, CheckedVoter, CheckedVoter]));
        assert!(!is_check_ended(5, 7, &[CheckedVoter, CheckedVoter, UncheckedVoter, NonVoter]));
        assert!(!is_check_ended(5, 0, &[CheckedVoter, CheckedVoter, CheckedVoter, NonVoter]));
    }
}
