//! The changes of a lane's members in the cluster file, and the voter status that members report.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, LaneConfig, LaneId, LogEnd, MemberId, NodeId, OrderPoint, Term, VoterStatus,
};

/// The replacement of one member of a lane by another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberMove {
    pub from: NodeId,
    pub to: NodeId,
}

impl LaneConfig {
    /// Gives `to` the rank of the member `from`. Returns false, and changes nothing, if `from` is
    /// not a member or `to` is one.
    pub fn move_member(&mut self, from: NodeId, to: NodeId) -> bool {
        let is_moved = replace_node(&mut self.members, from, to);
        self.moves.extend(is_moved.then_some(MemberMove { from, to }));
        is_moved
    }

    /// Returns the voters of the lane's empty log. Requires a valid cluster file.
    pub fn list_initial_members(&self) -> Vec<NodeId> {
        self.undo_moves().expect("the moves lead to the members")
    }

    /// Iterates over the present and former members. A node may appear more than once.
    pub fn iter_holders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().copied().chain(self.moves.iter().map(|lane_move| lane_move.from))
    }

    /// Returns the index in `members` that each present or former member has had last. Requires a valid
    /// cluster file.
    pub fn compute_member_ranks(&self) -> BTreeMap<NodeId, usize> {
        let mut ranks = BTreeMap::from_iter(self.list_initial_members().into_iter().zip(0..));
        for lane_move in &self.moves {
            ranks.insert(lane_move.to, ranks[&lane_move.from]);
        }
        ranks
    }

    /// Returns the members before the first move, unless `moves` cannot have led to `members`.
    pub(crate) fn undo_moves(&self) -> Option<Vec<NodeId>> {
        let mut members = self.members.clone();
        let mut moves = self.moves.iter().rev();
        moves
            .all(|lane_move| replace_node(&mut members, lane_move.to, lane_move.from))
            .then_some(members)
    }
}

fn replace_node(nodes: &mut [NodeId], old: NodeId, new: NodeId) -> bool {
    let index = nodes.iter().position(|&node| node == old).filter(|_| !nodes.contains(&new));
    index.inspect(|&index| nodes[index] = new).is_some()
}

/// The duties for which a member is eligible according to its own ID index and cluster file, in
/// ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    CopyingIds,
    /// Its cluster file does not list it as a member of the lane.
    Unlisted,
    /// It can replace a voter, but is not to lead.
    Draining,
    Ready,
}

/// One member's answer to the disk check of a peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberProbeReply {
    pub lane: LaneId,
    pub incarnation: Incarnation,
    /// The status that the member has if it is a voter.
    pub disk_status: VoterStatus,
    pub term: Term,
    pub is_leader: bool,
    /// Whether `term` and `last` are on disk.
    pub is_fully_synced: bool,
    /// The end of the member's log, committed or not.
    pub last: LogEnd,
    /// The last [`crate::Entry::voters`] of that log.
    pub weighted_voters: Vec<MemberId>,
    /// The nodes that vote according to the member's log, or whose removal is not committed.
    pub voter_nodes: BTreeSet<NodeId>,
}

/// A member's view of the voters and the committed log of its lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipStatus {
    pub voter_status: VoterStatus,
    /// As in [`MemberProbeReply`].
    pub voter_nodes: BTreeSet<NodeId>,
    /// The nodes of the log's last [`crate::Entry::voters`]. A majority of this list can elect the log.
    pub weighted_voter_nodes: Vec<NodeId>,
    pub last: LogEnd,
    pub commit: LogEnd,
    /// The latest end of the order that the log states, committed or not.
    pub order_point: OrderPoint,
}
