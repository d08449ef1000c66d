//! The nodes of a new cluster: those of a fleet file, or those that the counts per role describe.

use std::collections::BTreeMap;

use lanecast_protocol::{ConfigError, NodeConfig, NodeId, Role};

use super::InitOptions;

const AGGREGATOR_COUNT_PER_REGION: usize = 2;

/// Returns the nodes with IDs from 1. One without a name is named after its first role and region.
pub(super) fn build_nodes(options: &InitOptions) -> Result<Vec<NodeConfig>, ConfigError> {
    let mut nodes = options.fleet.clone().map_or_else(|| generate_fleet(options), Ok)?;
    let mut counts = BTreeMap::<(Role, String), usize>::new();
    for (node, id) in nodes.iter_mut().zip(1..) {
        let &role = node.roles.first().ok_or_else(|| {
            ConfigError::Invalid(format!("the node with address={:?} has no roles", node.address))
        })?;
        let count = counts.entry((role, node.region.clone())).or_default();
        *count += 1;
        node.id = NodeId(id);
        if node.name.is_empty() {
            node.name = format!("{role}-{}-{count}", node.region);
        }
    }
    Ok(nodes)
}

fn list_role_counts(options: &InitOptions) -> [(Role, usize); 5] {
    [
        (Role::Lane, options.lane_node_count),
        (Role::Replica, options.replica_count),
        (Role::Aggregator, options.aggregator_count),
        (Role::Gateway, options.gateway_count),
        (Role::Relay, options.relay_count),
    ]
}

fn generate_fleet(options: &InitOptions) -> Result<Vec<NodeConfig>, ConfigError> {
    // A single dedicated node adds to the lane nodes, because its crash would stop the cluster.
    let dedicated_count_min = if options.force { 1 } else { 2 };
    let role_counts = list_role_counts(options).into_iter();
    let nodes = role_counts.flat_map(|(role, count)| (0..count).map(move |index| (role, index)));
    let nodes = nodes.zip(list_addresses(options)?).map(|((role, index), address)| {
        let region = options.regions[index % options.regions.len()].clone();
        let mut roles = vec![role];
        if role == Role::Lane {
            roles.extend((options.gateway_count < dedicated_count_min).then_some(Role::Gateway));
            let is_aggregator = options.aggregator_count < dedicated_count_min
                && index / options.regions.len() < AGGREGATOR_COUNT_PER_REGION;
            roles.extend(is_aggregator.then_some(Role::Aggregator));
        }
        NodeConfig { region, address, roles, ..Default::default() }
    });
    Ok(nodes.collect())
}

fn list_addresses(options: &InitOptions) -> Result<Vec<String>, ConfigError> {
    let node_count = list_role_counts(options).iter().map(|(_, count)| count).sum::<usize>();
    let base_port = usize::from(options.base_port);
    match options.addresses.len() {
        0 if base_port == 0 || base_port + node_count > 1 << 16 => Err(ConfigError::Invalid(
            format!("{node_count} ports from base_port={base_port} are not within 1..=65535"),
        )),
        0 => Ok((base_port..).take(node_count).map(|port| format!("127.0.0.1:{port}")).collect()),
        count if count == node_count => Ok(options.addresses.clone()),
        count => Err(ConfigError::Invalid(format!(
            "addresses has {count} elements; expected {node_count}, one per node"
        ))),
    }
}
