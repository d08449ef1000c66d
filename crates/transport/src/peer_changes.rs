//! Completes a starting node's cluster file with the revocations, suspensions and moves of its peers, so
//! that an empty or old data directory and an old file undo none. Their addresses become hints.
//!
//! A process takes these from the answers to its discovery, and from its first link to each peer. It
//! takes nothing later and no other key, so a stolen key of a node cannot change the nodes that already run.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Mutex, MutexGuard};

use lanecast_protocol::{AccessConfig, ClusterConfig, MemberMove, NodeConfig, NodeId, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::NodeView;
use crate::address_hints::AddressHints;

/// The parts of a peer's cluster file that an older file must not undo.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerChanges {
    revision: u64,
    epoch: u64,
    access: AccessConfig,
    /// By lane.
    moves: Vec<Vec<MemberMove>>,
    /// The ID, name, region, address and roles of each node that a member has moved to.
    move_targets: Vec<(NodeId, String, String, String, Vec<Role>)>,
    addresses: BTreeMap<NodeId, String>,
}

impl PeerChanges {
    pub fn new(config: &ClusterConfig) -> PeerChanges {
        let moves = Vec::from_iter(config.lanes.iter().map(|lane| lane.moves.clone()));
        let target_ids = BTreeSet::from_iter(moves.iter().flatten().map(|lane_move| lane_move.to));
        let targets = config.nodes.iter().filter(|node| target_ids.contains(&node.id)).cloned();
        let move_targets = targets
            .map(|node| (node.id, node.name, node.region, node.address, node.roles))
            .collect();
        PeerChanges {
            revision: config.revision,
            epoch: config.get_epoch(),
            access: config.access.clone(),
            moves,
            move_targets,
            addresses: config.nodes.iter().map(|node| (node.id, node.address.clone())).collect(),
        }
    }

    /// Returns a value that differs between two files if one has changes that the other lacks.
    pub fn compute_hash(config: &ClusterConfig) -> u64 {
        let move_count = config.lanes.iter().map(|lane| lane.moves.len() as u64).sum::<u64>();
        // Builds whose hashers differ only exchange their changes needlessly.
        let mut hasher = DefaultHasher::new();
        config.nodes.iter().for_each(|node| (node.id, &node.address).hash(&mut hasher));
        config.access.compute_hash() ^ move_count ^ hasher.finish()
    }

    /// Returns `config` with these changes. It keeps its revision, so the complete file replaces it.
    pub fn complete_config(&self, config: &ClusterConfig) -> ClusterConfig {
        let config = self.complete_moves(config).unwrap_or_else(|| config.clone());
        ClusterConfig { access: config.access.merge_with(&self.access), ..config }
    }

    /// Returns `None` if the result would not be valid.
    fn complete_moves(&self, config: &ClusterConfig) -> Option<ClusterConfig> {
        let mut next = config.clone();
        for (lane, moves) in next.lanes.iter_mut().zip(&self.moves) {
            for &MemberMove { from, to } in moves.strip_prefix(&lane.moves[..]).unwrap_or_default()
            {
                lane.move_member(from, to).then_some(())?;
            }
        }
        for (id, name, region, address, mut roles) in self.move_targets.iter().cloned() {
            let is_member = next.lanes.iter().any(|lane| lane.members.contains(&id));
            if is_member && next.find_node(id).is_none() {
                // No node dials this role, which would need an `http_address`.
                roles.retain(|&role| role != Role::Http);
                next.nodes.push(NodeConfig {
                    id,
                    name,
                    region,
                    address,
                    roles,
                    ..Default::default()
                });
            }
        }
        next.validate().is_ok().then_some(next)
    }
}

/// All views of a process share it.
#[derive(Default)]
pub(crate) struct ChangeExchange(Mutex<ExchangeState>);

#[derive(Default)]
pub(crate) struct ExchangeState {
    /// Whether the process has started with an empty data directory.
    pub is_emptied: bool,
    /// Whether a peer that was not started empty has answered the discovery, and its changes are adopted.
    pub has_peer_answer: bool,
    /// Whether the process has adopted a cluster file after the one that it has started with.
    pub has_reloaded: bool,
    /// They are not used after a reload.
    pub address_hints: AddressHints,
    /// What the reloader has yet to adopt, one element per waiting dial. It then drops the sender.
    pub pending_changes: Vec<(PeerChanges, oneshot::Sender<()>)>,
    /// The peers whose changes the node has.
    pub compared_peers: BTreeSet<NodeId>,
}

impl ChangeExchange {
    pub fn lock_state(&self) -> MutexGuard<'_, ExchangeState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl NodeView {
    /// Returns the hash with which a link asks `peer` for its changes, unless the node already has them.
    pub(crate) fn build_change_request(&self, peer: NodeId) -> Option<u64> {
        let is_compared = self.change_exchange.lock_state().compared_peers.contains(&peer);
        (!is_compared).then(|| PeerChanges::compute_hash(&self.config))
    }

    /// Waits until the node runs with `changes`. Returns whether this view lacks one of them.
    pub(crate) async fn adopt_peer_changes(&self, mut changes: PeerChanges) -> bool {
        let ExchangeState { is_emptied, has_reloaded, .. } = *self.change_exchange.lock_state();
        // No stored file has verified the revision of an emptied node, which may have been raised by hand.
        let is_peer_older =
            changes.revision < self.config.revision && (has_reloaded || !is_emptied);
        // A restore may undo the moves of an earlier epoch.
        if has_reloaded || is_peer_older || changes.epoch < self.config.get_epoch() {
            changes.moves.clear();
            changes.move_targets.clear();
            changes.addresses.clear();
        }
        if is_peer_older {
            changes.access.remove_unrecorded_suspensions();
        }
        if changes.revision > self.config.revision {
            let hints = &mut self.change_exchange.lock_state().address_hints;
            for node in self.config.nodes.iter().filter(|node| node.id != self.node.id) {
                if let Some(address) = changes.addresses.remove(&node.id) {
                    hints.add_hint(node, address);
                }
            }
        }
        self.adopt_changes(changes).await
    }

    /// Waits until the node runs with the entries of the operator's `access`.
    pub(crate) async fn adopt_access(&self, access: AccessConfig) {
        self.adopt_changes(PeerChanges { access, ..PeerChanges::default() }).await;
    }

    async fn adopt_changes(&self, changes: PeerChanges) -> bool {
        if changes.complete_config(&self.config) == *self.config {
            return false;
        }
        let (sender, receiver) = oneshot::channel();
        self.change_exchange.lock_state().pending_changes.push((changes, sender));
        // The only outcome is that the sender is dropped.
        let _ = receiver.await;
        true
    }
}
