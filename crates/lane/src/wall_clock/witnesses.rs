//! Selects the witnesses of a lane node: the nodes without lanes whose wall clocks it asks for while those
//! of the lane nodes do not suffice.

use std::collections::BTreeSet;

use lanecast_protocol::{ClusterConfig, NodeConfig, Role};

/// It bounds the connections of a lane node.
const REGION_WITNESS_COUNT_MAX: usize = 3;
/// The roles that answer a probe, the least busy one first.
const WITNESS_ROLES: [Role; 3] = [Role::Aggregator, Role::Gateway, Role::Replica];

/// Returns each witness of `node` with the role to ask. Each machine has one vote, so further ones are preferred.
pub fn select_witnesses<'a>(
    config: &'a ClusterConfig,
    node: &NodeConfig,
) -> Vec<(&'a NodeConfig, Role)> {
    let (lane_nodes, others): (Vec<_>, Vec<_>) =
        config.nodes.iter().partition(|peer| peer.roles.contains(&Role::Lane));
    let lane_hosts = BTreeSet::from_iter(lane_nodes.iter().map(|peer| peer.get_host()));
    let mut candidates = Vec::from_iter(others.into_iter().filter_map(|peer| {
        Some((peer, WITNESS_ROLES.iter().position(|role| peer.roles.contains(role))?))
    }));
    candidates
        .sort_by_key(|&(peer, role_index)| (lane_hosts.contains(peer.get_host()), role_index));
    let mut hosts = BTreeSet::from([node.get_host()]);
    let (mut ranked, repeated): (Vec<_>, Vec<_>) =
        candidates.into_iter().partition(|(peer, _)| hosts.insert(peer.get_host()));
    ranked.extend(repeated);
    let witnesses = config.regions.iter().flat_map(|region| {
        ranked.iter().filter(|(peer, _)| peer.region == *region).take(REGION_WITNESS_COUNT_MAX)
    });
    witnesses.map(|&(peer, role_index)| (peer, WITNESS_ROLES[role_index])).collect()
}
