//! How a replica that passes no round tells a stalled order from a cut: it asks its peers for their positions.
//!
//! While a majority of the failure domains answers, no other node would serve a tail at their highest position
//! sooner. A domain is a region, or a replica if all are in one region.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, NodeConfig, NodeId, Outbox, Position, ReplicaMessage, Role, Timestamp,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long an answer counts.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Each domain costs two connections.
const PEER_DOMAIN_COUNT_MAX: usize = 8;

/// A failure domain other than the replica's own.
struct Domain {
    /// At least one. The first is asked.
    replicas: Vec<NodeId>,
    answer_expiry: Timestamp,
}

pub(super) struct EndPoll {
    domains: Vec<Domain>,
    /// The highest position that a peer has reported.
    end: Position,
    next_poll: Timestamp,
}

impl EndPoll {
    pub fn new(now: Timestamp, config: &ClusterConfig, node: &NodeConfig) -> EndPoll {
        let mut peers = config.rank_result_sources(node);
        peers.retain(|peer| peer.node != node.id);
        let mut regions = BTreeMap::<&str, Vec<NodeId>>::new();
        for peer in peers.iter().filter_map(|peer| config.find_node(peer.node)) {
            if peer.region != node.region {
                regions.entry(&peer.region).or_default().push(peer.id);
            }
        }
        let mut domains = Vec::from_iter(regions.into_values());
        if domains.is_empty() {
            domains.extend(peers.iter().map(|peer| vec![peer.node]));
        }
        domains.truncate(PEER_DOMAIN_COUNT_MAX);
        let domains = domains.into_iter().map(|replicas| Domain { replicas, answer_expiry: now });
        EndPoll { domains: domains.collect(), end: Position(0), next_poll: now }
    }

    /// Asks one replica of each domain, and another one each time while the domain is silent.
    pub fn send_requests(&mut self, now: Timestamp, state_machine: &str, outbox: &mut Outbox) {
        if now < self.next_poll {
            return;
        }
        self.next_poll = now + POLL_INTERVAL;
        for domain in &mut self.domains {
            if now >= domain.answer_expiry {
                domain.replicas.rotate_left(1);
            }
            let state_machine = state_machine.to_owned();
            outbox.send_message(
                Endpoint { node: domain.replicas[0], role: Role::Replica },
                ReplicaMessage::HashesRequest { state_machine, is_poll: true },
            );
        }
    }

    pub fn record_position(&mut self, now: Timestamp, peer: NodeId, position: Position) {
        self.end = self.end.max(position);
        for domain in &mut self.domains {
            if let Some(index) = domain.replicas.iter().position(|&replica| replica == peer) {
                domain.replicas.swap(0, index);
                domain.answer_expiry = now + ANSWER_TIMEOUT;
            }
        }
    }

    /// Returns the peers' highest position, if the domains that answer are a majority with the replica's own.
    pub fn find_end(&self, now: Timestamp) -> Option<Position> {
        let answer_count = self.domains.iter().filter(|domain| now < domain.answer_expiry).count();
        (2 * answer_count >= self.domains.len()).then_some(self.end)
    }
}
