//! Finds the nodes and regions whose loss stops a cluster although its lanes could continue.

use std::collections::BTreeSet;

use lanecast_protocol::{ClusterConfig, LaneConfig, NodeConfig, Role};

/// Describes each node or region without which every lane has a majority, but no gateway or no
/// aggregator remains, no two replicas, or no full replica beside apply-only ones.
pub fn list_single_points_of_failure(config: &ClusterConfig) -> Vec<String> {
    let mut descriptions = Vec::new();
    for role in [Role::Gateway, Role::Aggregator] {
        let holders = Vec::from_iter(config.nodes.iter().filter(|node| node.roles.contains(&role)));
        let Some(&NodeConfig { id, name, region, .. }) = holders.first() else { continue };
        let is_region_lost = |node: &NodeConfig| node.region == *region;
        if holders.len() == 1 && count_stopped_lanes(config, |node| node.id == *id) == 0 {
            descriptions.push(format!("{name}: is the only node with the role {role}"));
        }
        if holders.iter().all(|node| is_region_lost(node))
            && count_stopped_lanes(config, is_region_lost) == 0
        {
            descriptions.push(format!("region {region}: has all nodes with the role {role}"));
        }
    }
    descriptions.extend(list_result_outages(config));
    let full_replicas = Vec::from_iter(config.nodes.iter().filter(|node| node.is_full_replica()));
    if config.nodes.iter().any(|node| node.apply_only) {
        descriptions.extend(match full_replicas[..] {
            [] => Some("tails and exports: need a full replica, and none remains".to_owned()),
            [NodeConfig { name, .. }] => {
                Some(format!("{name}: is the only full replica, which tails and exports need"))
            }
            _ => None,
        });
    }
    descriptions
}

/// A result needs two running replicas, or the only one. A cluster without replicas gives no results, and
/// one with a lane of one member tolerates no failure anyway.
fn list_result_outages(config: &ClusterConfig) -> Vec<String> {
    let replicas = config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    let replica_count = replicas.clone().count();
    if replica_count == 0 || config.lanes.iter().any(|lane| lane.members.len() == 1) {
        return Vec::new();
    }
    if replica_count < 3 {
        return vec!["results: stop with any one of fewer than 3 replicas".to_owned()];
    }
    let is_needed = |region: &&String| {
        replicas.clone().filter(|node| node.region != **region).count() < 2
            && count_stopped_lanes(config, |node| node.region == **region) == 0
    };
    let regions = config.regions.iter().filter(is_needed);
    regions
        .map(|region| {
            format!(
                "region {region}: results stop with it, since fewer than 2 replicas are elsewhere"
            )
        })
        .collect()
}

/// Describes each region that has a majority of a lane, although three members in three regions
/// would tolerate its loss.
pub(crate) fn list_regional_majorities(config: &ClusterConfig) -> Vec<String> {
    let lane_nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let regions = BTreeSet::from_iter(lane_nodes.map(|node| &node.region));
    if regions.len() < 3 || config.lanes.iter().all(|lane| lane.members.len() == 1) {
        return Vec::new();
    }
    let describe_region = |region: &String| {
        let lane_count = count_stopped_lanes(config, |node| node.region == *region);
        (lane_count > 0).then(|| {
            format!(
                "region {region}: has a majority of the members of {lane_count} lanes; use \
                 member_count=3, or add lane nodes in other regions"
            )
        })
    };
    regions.into_iter().filter_map(describe_region).collect()
}

fn count_stopped_lanes(config: &ClusterConfig, is_lost: impl Fn(&NodeConfig) -> bool) -> usize {
    let lost_ids =
        BTreeSet::from_iter(config.nodes.iter().filter(|node| is_lost(node)).map(|node| node.id));
    let is_stopped = |LaneConfig { members, .. }: &&LaneConfig| {
        2 * members.iter().filter(|id| lost_ids.contains(id)).count() >= members.len()
    };
    config.lanes.iter().filter(is_stopped).count()
}
