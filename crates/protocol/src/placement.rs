//! The initial assignment of lanes to nodes.

use std::collections::BTreeMap;

use crate::{ClusterConfig, ConfigError, LaneConfig, NodeConfig, NodeId, Role};

/// Assigns `lane_count` lanes of `member_count` members to the lane nodes of `config`, whose own
/// `lanes` are ignored.
///
/// Home regions rotate over the regions that have lane nodes. Three members are in three regions,
/// with the farthest as first successor: its followers' votes reach it soonest after it notices
/// the failure itself. Five members are two in the home region, two in the nearest (one is the
/// first successor) and one in the next. Within a region the least loaded node is chosen.
pub fn place_lanes(
    config: &ClusterConfig,
    lane_count: usize,
    member_count: usize,
) -> Result<Vec<LaneConfig>, ConfigError> {
    let nodes: Vec<&NodeConfig> =
        config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane)).collect();
    // Ranks of each member's region by distance from the home region.
    let region_ranks: &[usize] = match member_count {
        1 => &[0],
        3 => &[0, 2, 1],
        5 => &[0, 1, 0, 1, 2],
        _ => {
            return Err(ConfigError::Invalid(format!(
                "member_count={member_count} is not 1, 3 or 5"
            )));
        }
    };
    if nodes.len() < member_count {
        let node_count = nodes.len();
        return Err(ConfigError::Invalid(format!(
            "member_count={member_count} exceeds lane_node_count={node_count}"
        )));
    }
    let mut regions: Vec<&String> = config.regions.iter().collect();
    regions.retain(|&region| nodes.iter().any(|node| node.region == *region));

    let mut leadership_counts = BTreeMap::<NodeId, usize>::new();
    let mut membership_counts = BTreeMap::<NodeId, usize>::new();
    let mut lanes = Vec::with_capacity(lane_count);
    for &home_region in regions.iter().cycle().take(lane_count) {
        let mut by_distance = regions.clone();
        by_distance.sort_by_key(|&region| {
            (region != home_region, config.get_round_trip(home_region, region))
        });
        let mut members = Vec::<NodeId>::new();
        for &rank in region_ranks {
            let region = by_distance[rank % by_distance.len()];
            let is_leader = members.is_empty();
            let node = (nodes.iter().filter(|node| !members.contains(&node.id)))
                .min_by_key(|node| {
                    let leadership_count = leadership_counts.get(&node.id).filter(|_| is_leader);
                    (node.region != *region, leadership_count, membership_counts.get(&node.id))
                })
                .expect("there are at least member_count nodes");
            *membership_counts.entry(node.id).or_default() += 1;
            members.push(node.id);
        }
        *leadership_counts.entry(members[0]).or_default() += 1;
        lanes.push(LaneConfig { home_region: home_region.clone(), members });
    }
    Ok(lanes)
}
