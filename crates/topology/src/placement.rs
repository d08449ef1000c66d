//! The initial assignment of lanes to nodes.

use std::collections::BTreeMap;

use lanecast_protocol::{ClusterConfig, ConfigError, LaneConfig, NodeConfig, Role};

/// The lanes that a node or a machine has been given.
#[derive(Clone, Copy, Default)]
struct Load {
    leadership_count: usize,
    membership_count: usize,
}

/// Which nodes of a region a leader prefers as its followers. The rules other than `Any` require at least three
/// regions with equally many nodes.
#[derive(Clone, Copy)]
enum FollowerRule {
    Any,
    /// Those of its own group, which for five members has at least two nodes of each region. Three slow or failed nodes then rarely
    /// share a lane, a node exchanges entries with few others, and a successor's connections already carry a lane,
    /// so they need no TCP slow start. See `journal/starved-machines.md`.
    SameGroup {
        group_count: usize,
    },
    /// The one with which it shares no other leader's lane. Two starved nodes are then needed by one leader only, and
    /// can give it all their capacity. See `journal/append-limits.md`.
    DistinctPairs {
        region_node_count: usize,
    },
}

impl FollowerRule {
    /// `leader` and `follower` are each the index of a node's region and its rank there.
    fn is_preferred(self, leader: (usize, usize), follower: (usize, usize)) -> bool {
        match self {
            FollowerRule::Any => true,
            FollowerRule::SameGroup { group_count } => {
                leader.1 % group_count == follower.1 % group_count
            }
            FollowerRule::DistinctPairs { region_node_count: count } => {
                // The ranks of a lane's members lie on a line, whose slope is the index of the leader's region.
                // With an even `count`, two slopes would meet again after a wrap-around.
                let compute_offset = |region: usize| {
                    let product = leader.0 * region;
                    product + if count.is_multiple_of(2) { product / count } else { 0 }
                };
                (leader.1 + compute_offset(follower.0)) % count
                    == (follower.1 + compute_offset(leader.0)) % count
            }
        }
    }
}

struct Placement<'a> {
    nodes: Vec<&'a NodeConfig>,
    /// For each node, the index of the first node on its machine.
    machines: Vec<usize>,
    /// For each node, the index of its region and its rank there.
    ranks: Vec<(usize, usize)>,
    follower_rule: FollowerRule,
    node_loads: Vec<Load>,
    machine_loads: Vec<Load>,
}

impl<'a> Placement<'a> {
    fn new(nodes: Vec<&'a NodeConfig>, lane_count: usize, member_count: usize) -> Placement<'a> {
        let mut first_indexes = BTreeMap::new();
        let machines = (nodes.iter().enumerate())
            .map(|(index, node)| *first_indexes.entry(node.get_host()).or_insert(index))
            .collect();
        let loads = vec![Load::default(); nodes.len()];
        // The index and the node count of each region.
        let mut regions = BTreeMap::<&String, (usize, usize)>::new();
        let ranks = Vec::from_iter(nodes.iter().map(|node| {
            let next_index = regions.len();
            let (index, count) = regions.entry(&node.region).or_insert((next_index, 0));
            (*index, std::mem::replace(count, *count + 1))
        }));
        let region_node_count = nodes.len() / regions.len();
        let is_uniform =
            regions.len() >= 3 && regions.values().all(|region| region.1 == region_node_count);
        let follower_rule = match member_count {
            5 if is_uniform => {
                FollowerRule::SameGroup { group_count: (region_node_count / 2).max(1) }
            }
            // The several lanes of one leader share their followers, and so their packets.
            3 if is_uniform && lane_count.is_multiple_of(nodes.len()) => {
                FollowerRule::DistinctPairs { region_node_count }
            }
            // With fewer lanes, distinct pairs would put some nodes into three lanes and others into none.
            3 if is_uniform && lane_count < nodes.len() => {
                FollowerRule::SameGroup { group_count: region_node_count }
            }
            _ => FollowerRule::Any,
        };
        let (node_loads, machine_loads) = (loads.clone(), loads);
        Placement { nodes, machines, ranks, follower_rule, node_loads, machine_loads }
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
                    members.first().is_some_and(|&leader| {
                        !self.follower_rule.is_preferred(self.ranks[leader], self.ranks[index])
                    }),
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
/// machines. Five then stay in the leader's group. Three share no other leader's lane, if all nodes lead equally many.
/// Last, the least loaded node on the least loaded machine is chosen.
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

    let mut placement = Placement::new(nodes, lane_count, member_count);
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
    use std::collections::BTreeSet;

    use lanecast_protocol::NodeId;

    use super::*;

    const REGIONS: [&str; 3] = ["east", "central", "west"];

    fn build_config(node_counts: [usize; 3]) -> ClusterConfig {
        let rtt_ms = [("east-central", 30.0), ("central-west", 50.0), ("east-west", 80.0)];
        let node_regions =
            REGIONS.iter().zip(node_counts).flat_map(|(region, count)| vec![region; count]);
        let nodes = (0..).zip(node_regions).map(|(id, &region)| NodeConfig {
            id: NodeId(id),
            region: region.into(),
            address: format!("host-{id}:1"),
            roles: vec![Role::Lane],
            ..Default::default()
        });
        ClusterConfig {
            regions: REGIONS.map(String::from).into(),
            rtt_ms: rtt_ms.map(|(pair, duration_ms)| (pair.to_owned(), duration_ms)).into(),
            nodes: nodes.collect(),
            ..Default::default()
        }
    }

    #[test]
    fn five_members_share_their_lanes_with_few_nodes_and_stay_balanced() {
        for (region_node_count, peer_count_max) in [(4, 5), (6, 5), (11, 8)] {
            let config = build_config([region_node_count; 3]);
            let lanes = place_lanes(&config, 2 * config.nodes.len(), 5).unwrap();
            for node in &config.nodes {
                let own_lanes = lanes.iter().filter(|lane| lane.members.contains(&node.id));
                let members = BTreeSet::from_iter(own_lanes.clone().flat_map(|lane| &lane.members));
                assert!(members.len() <= peer_count_max + 1, "members={members:?}");
                assert_eq!(own_lanes.clone().filter(|lane| lane.members[0] == node.id).count(), 2);
                // Central has two members of each lane, and west two of a third of them.
                let expected = [10, 12, 8][config.get_region_index(node.id)];
                assert!(own_lanes.count().abs_diff(expected) <= 1, "node={}", node.id);
            }
        }
    }

    #[test]
    fn nodes_that_lead_one_lane_each_share_one_lane_at_most() {
        for region_node_count in (3..=16).chain([100]) {
            let config = build_config([region_node_count; 3]);
            let lanes = place_lanes(&config, config.nodes.len(), 3).unwrap();
            for node in &config.nodes {
                let own_lanes = lanes.iter().filter(|lane| lane.members.contains(&node.id));
                let members = BTreeSet::from_iter(own_lanes.clone().flat_map(|lane| &lane.members));
                assert_eq!(
                    (members.len(), own_lanes.clone().count()),
                    (7, 3),
                    "region_node_count={region_node_count} node={}",
                    node.id
                );
                assert_eq!(own_lanes.filter(|lane| lane.members[0] == node.id).count(), 1);
            }
            for lane in lanes {
                let regions = lane.members.iter().map(|&node| config.get_region_index(node));
                assert_eq!(BTreeSet::from_iter(regions).len(), 3);
            }
        }
    }

    #[test]
    fn nodes_that_lead_equally_many_lanes_share_those_of_one_leader_at_most() {
        for (region_node_count, led_count) in [(3, 2), (4, 2), (6, 4)] {
            let config = build_config([region_node_count; 3]);
            let lanes = place_lanes(&config, led_count * config.nodes.len(), 3).unwrap();
            let mut shared_counts = BTreeMap::<_, usize>::new();
            for LaneConfig { members, .. } in &lanes {
                for (first, second) in members.iter().zip(members.iter().cycle().skip(1)) {
                    *shared_counts.entry((first.min(second), first.max(second))).or_default() += 1;
                }
            }
            assert!(shared_counts.values().all(|&count| count == led_count), "{shared_counts:?}");
        }
    }

    #[test]
    fn a_third_as_many_lanes_as_nodes_gives_each_node_one() {
        for lane_count in 1..=8 {
            let config = build_config([lane_count; 3]);
            let lanes = place_lanes(&config, lane_count, 3).unwrap();
            let members = BTreeSet::from_iter(lanes.iter().flat_map(|lane| &lane.members));
            assert_eq!(members.len(), config.nodes.len(), "lane_count={lane_count}");
        }
    }

    #[test]
    fn no_region_gets_a_majority_of_five_members_if_the_fleet_allows_that() {
        let fleets = (0..64).map(|code| [code % 4 + 1, code / 4 % 4 + 1, code / 16 + 1]);
        for counts in fleets.filter(|counts| counts.iter().filter(|&&count| count == 1).count() < 2)
        {
            let config = build_config(counts);
            for lane in place_lanes(&config, 12, 5).unwrap() {
                for region in &config.regions {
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
