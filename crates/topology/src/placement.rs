//! The initial assignment of lanes to nodes.

use std::collections::BTreeMap;

use lanecast_protocol::{ClusterConfig, ConfigError, LaneConfig, NodeConfig, Role};

/// The lanes that a node or a machine has been given.
#[derive(Clone, Copy, Default)]
struct Load {
    leadership_count: usize,
    membership_count: usize,
}

struct Placement<'a> {
    nodes: Vec<&'a NodeConfig>,
    /// For each node, the index of the first node on its machine.
    machines: Vec<usize>,
    node_loads: Vec<Load>,
    machine_loads: Vec<Load>,
}

impl<'a> Placement<'a> {
    fn new(nodes: Vec<&'a NodeConfig>) -> Placement<'a> {
        let mut first_indexes = BTreeMap::new();
        let machines = (nodes.iter().enumerate())
            .map(|(index, node)| *first_indexes.entry(node.get_host()).or_insert(index))
            .collect();
        let loads = vec![Load::default(); nodes.len()];
        Placement { nodes, machines, node_loads: loads.clone(), machine_loads: loads }
    }

    /// Returns the index of the node that follows `members`. `regions` has the intended region of each
    /// member. If that has no node left, one that would not get a majority is preferred.
    fn place_member(&mut self, members: &[usize], regions: &[&str]) -> usize {
        let (is_leader, region) = (members.is_empty(), regions[members.len()]);
        let placed_regions = members.iter().map(|&member| &*self.nodes[member].region);
        let other_regions = placed_regions.chain(regions[members.len() + 1..].iter().copied());
        let gets_majority = |region: &str| {
            other_regions.clone().filter(|&other| other == region).count() >= regions.len() / 2
        };
        let index = ((0..self.nodes.len()).filter(|index| !members.contains(index)))
            .min_by_key(|&index| {
                let machine = self.machines[index];
                let loads = [self.node_loads[index], self.machine_loads[machine]];
                (
                    self.nodes[index].region != region,
                    gets_majority(&self.nodes[index].region),
                    members.iter().filter(|&&member| self.machines[member] == machine).count(),
                    is_leader.then(|| loads.map(|load| load.leadership_count)),
                    loads.map(|load| load.membership_count),
                )
            })
            .expect("there are at least member_count nodes");
        for load in [&mut self.node_loads[index], &mut self.machine_loads[self.machines[index]]] {
            load.leadership_count += usize::from(is_leader);
            load.membership_count += 1;
        }
        index
    }
}

/// Assigns `lane_count` lanes of `member_count` members to the lane nodes of `config`, whose own
/// `lanes` are ignored.
///
/// Home regions rotate over the regions that have lane nodes. Three members are in three regions,
/// with the farthest as first successor: its followers' votes reach it soonest after it notices
/// the failure itself. Five members are two in the home region, two in the nearest (one is the
/// first successor) and one in the next. Within a region, a lane's members avoid each other's
/// machines, and then the least loaded node on the least loaded machine is chosen.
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

    let mut placement = Placement::new(nodes);
    let mut lanes = Vec::with_capacity(lane_count);
    for &home_region in regions.iter().cycle().take(lane_count) {
        let mut by_distance = regions.clone();
        by_distance.sort_by_key(|&region| {
            (region != home_region, config.get_round_trip(home_region, region))
        });
        let mut members = Vec::new();
        let member_regions = Vec::from_iter(
            region_ranks.iter().map(|rank| &**by_distance[rank % by_distance.len()]),
        );
        for _ in 0..member_count {
            members.push(placement.place_member(&members, &member_regions));
        }
        let members = members.into_iter().map(|index| placement.nodes[index].id).collect();
        lanes.push(LaneConfig { home_region: home_region.clone(), members, moves: Vec::new() });
    }
    Ok(lanes)
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::NodeId;

    use super::*;

    #[test]
    fn no_region_gets_a_majority_of_five_members_if_the_fleet_allows_that() {
        let regions = ["east", "central", "west"].map(String::from);
        let rtt_ms = [("east-central", 30.0), ("central-west", 50.0), ("east-west", 80.0)];
        let fleets = (0..64).map(|code| [code % 4 + 1, code / 4 % 4 + 1, code / 16 + 1]);
        for counts in fleets.filter(|counts| counts.iter().filter(|&&count| count == 1).count() < 2)
        {
            let node_regions =
                regions.iter().zip(counts).flat_map(|(region, count)| vec![region; count]);
            let nodes = (0..).zip(node_regions).map(|(id, region)| NodeConfig {
                id: NodeId(id),
                region: region.clone(),
                address: format!("host-{id}:1"),
                roles: vec![Role::Lane],
                ..Default::default()
            });
            let config = ClusterConfig {
                regions: regions.to_vec(),
                rtt_ms: rtt_ms.map(|(pair, duration_ms)| (pair.to_owned(), duration_ms)).into(),
                nodes: nodes.collect(),
                ..Default::default()
            };
            for lane in place_lanes(&config, 12, 5).unwrap() {
                for region in &regions {
                    let is_in_region =
                        |id: &&NodeId| config.nodes[usize::from(id.0)].region == *region;
                    assert!(
                        lane.members.iter().filter(is_in_region).count() <= 2,
                        "counts={counts:?}"
                    );
                }
            }
        }
    }
}
