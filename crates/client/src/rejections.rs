//! Distinguishes a rejection of the client from a node that does not match the cluster file.

use std::collections::BTreeSet;

use lanecast_protocol::NodeId;
use lanecast_transport::ConnectError;

/// A failed handshake with one node says nothing about the client's credentials: its address may have
/// been reused, or its trust bundle or clock may be wrong. Only most nodes of a role together do.
#[derive(Clone)]
pub(crate) struct RejectionTracker {
    node_count: usize,
    /// The nodes whose latest dial has failed with a mismatch.
    mismatched_nodes: BTreeSet<NodeId>,
}

impl RejectionTracker {
    pub fn new(node_count: usize) -> RejectionTracker {
        RejectionTracker { node_count, mismatched_nodes: BTreeSet::new() }
    }

    pub fn record_connection(&mut self, node: NodeId) {
        self.mismatched_nodes.remove(&node);
    }

    /// Returns whether the failed dial of `node` is a permanent rejection of the client.
    pub fn record_failure(&mut self, node: NodeId, error: &ConnectError) -> bool {
        let is_revoked = matches!(error, ConnectError::Revoked(_));
        // The operator renews such a certificate, and the client needs no change.
        let is_node_fault = matches!(error, ConnectError::PeerCertificateExpired(_));
        if is_revoked || is_node_fault || !error.is_permanent() {
            self.mismatched_nodes.remove(&node);
            return is_revoked;
        }
        self.mismatched_nodes.insert(node);
        2 * self.mismatched_nodes.len() > self.node_count
    }
}
