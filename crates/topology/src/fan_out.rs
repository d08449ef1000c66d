//! The trees down which each lane's entries travel within a region; see `docs/fan-out.md`.
//!
//! The forwarders are divided into *groups*: relays if the region has any, and otherwise replicas.
//! The lanes are divided into *stripes*, each of which has a tree over one group. The first of a tree,
//! its *root*, reads from the lanes' members. Every replica reads each stripe from one forwarder.
//!
//! Each [`TreeKind`] has trees of its own, so a replica waits for no node that must carry more bytes than it does.
//!
//! Invariant: a lane flows either only to higher endpoints or only to lower ones, by its ID alone, so
//! no mix of revisions of the cluster file can form a cycle.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use lanecast_protocol::{
    ClusterConfig, Endpoint, FEED_CONNECTION_COUNT_MAX, LaneConfig, LaneId, NodeConfig, NodeId,
    Role, TailShard,
};

/// In a region without relays, up to this many replicas read from the members.
pub const DIRECT_REPLICA_COUNT_MAX: usize = 3;
/// Each stripe costs a replica one message per round and two sockets.
const GROUP_COUNT_MAX: usize = 16;
/// With fewer groups than this, each has two stripes, in opposite directions. That doubles the machines
/// from which a replica receives: one pair of virtual machines carries 45 to 160 MB/s, however many
/// connections it has.
const SINGLE_STRIPE_GROUP_COUNT: usize = 8;
/// A replica receives the stream over at least this many connections from forwarders. On virtual machines
/// one carries 70 to 90 MB/s.
const CONNECTION_COUNT_MIN: usize = 8;
/// [`TreeKind::Columns`] carries an eighth of the bytes or less, so its cost is in packets and in the machines that
/// a replica waits for. From this many groups on, it has half as many as the other kinds, with one stripe each.
const COLUMN_GROUP_COUNT_MIN: usize = 4;
/// A root of such a tree feeds up to this many forwarders itself, which saves a hop.
const COLUMN_ROOT_ARITY_MAX: usize = 8;
/// The forwarders that a consumer tries after its parent, before the members.
const FALLBACK_COUNT: usize = 2;

/// For each lane, the sources of one consumer in order of preference: forwarders, members, former members.
pub type FeedRoutes = Vec<Vec<Endpoint>>;

/// What a set of trees carries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TreeKind {
    /// All bytes, for full replicas. Only these trees have relays.
    Full,
    /// The whole entries of one shard. Two replicas already form trees, so a member sends one copy.
    Shard(TailShard),
    /// What apply-only replicas need of the other lanes. Those with a shard only receive it.
    Columns { has_ids: bool },
}

impl TreeKind {
    /// Returns the kind from which `node` reads all lanes outside its shard.
    fn of_node(node: &NodeConfig) -> TreeKind {
        match node.apply_only {
            true => TreeKind::Columns { has_ids: node.statements },
            false => TreeKind::Full,
        }
    }

    fn includes_node(self, node: &NodeConfig) -> bool {
        self == TreeKind::of_node(node) || Some(self) == node.tail_shard.map(TreeKind::Shard)
    }

    fn includes_forwarder(self, node: &NodeConfig) -> bool {
        self == node.tail_shard.map_or(TreeKind::of_node(node), TreeKind::Shard) && !node.draining
    }

    fn has_whole_entries(self) -> bool {
        !matches!(self, TreeKind::Columns { .. })
    }

    /// Returns the number of groups, and whether each has two stripes.
    fn count_groups(self, forwarder_count: usize, lane_count: usize) -> (usize, bool) {
        let count = compute_group_count(forwarder_count).min(lane_count);
        if self.has_whole_entries() || count < COLUMN_GROUP_COUNT_MIN {
            return (count, count < SINGLE_STRIPE_GROUP_COUNT);
        }
        ((count / 2).max(COLUMN_GROUP_COUNT_MIN), false)
    }

    fn includes_lane(self, lane: LaneId) -> bool {
        !matches!(self, TreeKind::Shard(shard) if !shard.contains_lane(lane))
    }
}

/// The trees of one kind in one region, which are a function of the cluster file alone.
pub struct FanOutPlan {
    kind: TreeKind,
    /// The members of each lane: nearest first, but draining ones last.
    members: FeedRoutes,
    /// The latest former members of each lane. Until a move ends, they may alone have its entries.
    former_members: FeedRoutes,
    /// The stripe of each lane.
    stripes: Vec<usize>,
    /// The tree of each stripe. They are empty in a region without trees.
    trees: Vec<Tree>,
    replicas: Vec<Endpoint>,
    /// In the plan of a node with a shard: the plan that replaces this one for those lanes.
    shard_plan: Option<(TailShard, Box<FanOutPlan>)>,
    /// In the plan of the first full replica of a region without trees for those: the plans of the region's
    /// shards. It reads each lane from its shard, so that a member sends the whole entry once.
    source_plans: Vec<(TailShard, FanOutPlan)>,
}

struct Tree {
    /// The root, and then the other forwarders by depth.
    forwarders: Vec<Endpoint>,
    is_descending: bool,
    /// The key by which leaves are assigned to each rank. The two trees of a group have the same keys,
    /// so a leaf gets two different parents.
    keys: Vec<u64>,
    /// Whether the group has two forwarders and two trees. Each then feeds all consumers of one stripe,
    /// and is the standby for the other.
    is_pair: bool,
}

/// Returns whether `lane` flows to lower endpoints. Unlike the lowest bit, this divides the lanes of
/// each member, which are often an arithmetic sequence.
pub fn is_lane_descending(lane: LaneId) -> bool {
    lane.0.count_ones() % 2 == 1
}

impl FanOutPlan {
    /// Returns the plan of the full replicas and the relays of `region`.
    pub fn new(config: &ClusterConfig, region: &str) -> FanOutPlan {
        FanOutPlan::for_kind(config, region, TreeKind::Full)
    }

    /// Returns the plan of the region and the kind of `node`.
    pub fn for_node(config: &ClusterConfig, node: &NodeConfig) -> FanOutPlan {
        let build_plan = |kind| FanOutPlan::for_kind(config, &node.region, kind);
        let shard_plan =
            node.tail_shard.map(|shard| (shard, Box::new(build_plan(TreeKind::Shard(shard)))));
        let mut plan = FanOutPlan { shard_plan, ..build_plan(TreeKind::of_node(node)) };
        if plan.kind == TreeKind::Full
            && plan.trees[0].forwarders.is_empty()
            && plan.replicas.first().is_some_and(|first| first.node == node.id)
        {
            let peers = config.nodes.iter().filter(|peer| peer.region == node.region);
            let shards = BTreeSet::from_iter(peers.filter_map(|peer| peer.tail_shard)).into_iter();
            plan.source_plans
                .extend(shards.map(|shard| (shard, build_plan(TreeKind::Shard(shard)))));
        }
        plan
    }

    fn for_kind(config: &ClusterConfig, region: &str, kind: TreeKind) -> FanOutPlan {
        let list_endpoints = |role, is_included: fn(TreeKind, &NodeConfig) -> bool| {
            let nodes = config.nodes.iter().filter(|node| {
                node.region == region && node.roles.contains(&role) && is_included(kind, node)
            });
            let mut endpoints = Vec::from_iter(nodes.map(|node| Endpoint { node: node.id, role }));
            endpoints.sort_unstable();
            endpoints
        };
        let replicas = list_endpoints(Role::Replica, TreeKind::includes_node);
        let mut forwarders = list_endpoints(Role::Relay, TreeKind::includes_forwarder);
        let direct_count_max = match kind {
            TreeKind::Shard(_) => 1,
            TreeKind::Full | TreeKind::Columns { .. } => DIRECT_REPLICA_COUNT_MAX,
        };
        if forwarders.is_empty() && replicas.len() > direct_count_max {
            forwarders = list_endpoints(Role::Replica, TreeKind::includes_forwarder);
        }
        let (group_count, is_mirrored) = kind.count_groups(forwarders.len(), config.lanes.len());
        let mut groups = vec![Vec::new(); group_count];
        let bins = (0..group_count as u64).map(|key| Bin { key, load: 0 }).collect();
        for (&forwarder, group) in forwarders.iter().zip(assign_evenly(&forwarders, bins)) {
            groups[group].push(forwarder);
        }
        let ascending_count = if is_mirrored { group_count } else { group_count / 2 };
        let trees = Vec::from_iter((0..2 * ascending_count).map(|stripe| {
            let is_descending = stripe >= ascending_count;
            let group = &groups
                [if is_descending { group_count + ascending_count - 1 - stripe } else { stripe }];
            let mut forwarders = group.clone();
            if is_descending {
                forwarders.reverse();
            }
            let keys = if is_mirrored { group } else { &forwarders };
            let keys = keys.iter().map(|forwarder| forwarder.node.0.into()).collect();
            Tree { forwarders, is_descending, keys, is_pair: is_mirrored && group.len() == 2 }
        }));

        let (mut members, mut lanes_by_source) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (lane, lane_config) in config.iter_lanes() {
            let mut nodes: Vec<&NodeConfig> =
                lane_config.members.iter().filter_map(|&id| config.find_node(id)).collect();
            nodes.sort_by_key(|node| config.get_round_trip(region, &node.region));
            lanes_by_source[usize::from(is_lane_descending(lane))].push((nodes[0].id, lane));
            nodes.sort_by_key(|node| node.draining);
            members.push(
                nodes.iter().map(|node| Endpoint { node: node.id, role: Role::Lane }).collect(),
            );
        }
        let mut stripes = vec![0; members.len()];
        for (first_stripe, mut lanes) in [0, ascending_count].into_iter().zip(lanes_by_source) {
            lanes.sort_unstable();
            for (rank, (_, lane)) in lanes.iter().enumerate() {
                stripes[lane.to_index()] = first_stripe + rank * ascending_count / lanes.len();
            }
        }
        let former_members =
            config.lanes.iter().map(|lane| list_former_members(config, lane)).collect();
        let (shard_plan, source_plans) = Default::default();
        FanOutPlan {
            kind,
            members,
            former_members,
            stripes,
            trees,
            replicas,
            shard_plan,
            source_plans,
        }
    }

    /// Returns the number of connections over which a forwarder sends to each consumer.
    pub fn count_feed_connections(&self) -> usize {
        let plan = self.shard_plan.as_ref().map_or(self, |(_, plan)| plan);
        let count_min = if plan.kind.has_whole_entries() { CONNECTION_COUNT_MIN } else { 1 };
        count_min.div_ceil(plan.trees.len()).min(FEED_CONNECTION_COUNT_MAX)
    }

    /// Returns routes that have only the present members.
    pub fn build_member_routes(&self) -> FeedRoutes {
        self.members.clone()
    }

    /// Returns the routes of a reader of history, which no forwarder caches.
    pub fn build_history_routes(&self) -> FeedRoutes {
        self.build_routes(&|_, _| Vec::new())
    }

    /// Returns the routes of `forwarder`. They cover all lanes, since a consumer with another
    /// revision of the cluster file may ask for any.
    pub fn build_forwarder_routes(&self, forwarder: Endpoint) -> FeedRoutes {
        self.build_routes(&|plan, Tree { forwarders: group, is_descending, is_pair, .. }| {
            if *is_pair && forwarder.role == Role::Relay {
                // It is asked only once the root has failed a consumer.
                return Vec::new();
            }
            let rank = group.partition_point(|&other| match is_descending {
                true => other > forwarder,
                false => other < forwarder,
            });
            let Some(parent) =
                rank.checked_sub(1).map(|previous_rank| previous_rank / plan.compute_arity(group))
            else {
                return Vec::new();
            };
            // The children of a failed parent form two chains, which adds one consumer to each.
            let fallbacks =
                (0..rank - 1).rev().filter(|&fallback| fallback != parent).take(FALLBACK_COUNT);
            [parent].into_iter().chain(fallbacks).map(|rank| group[rank]).collect()
        })
    }

    /// Returns the routes of the stream that the replica `node` of this region applies.
    pub fn build_replica_routes(&self, node: NodeId) -> FeedRoutes {
        let replica = Endpoint { node, role: Role::Replica };
        let mut routes = self.build_routes(&|plan, tree @ Tree { forwarders: group, .. }| {
            let Some((parent, sibling_index)) = plan.find_parent(tree, replica) else {
                return Vec::new();
            };
            // The children of a failed parent move to different forwarders.
            let others = group[parent + 1..].iter().chain(&group[..parent]);
            let fallbacks =
                others.cycle().skip(sibling_index).take(FALLBACK_COUNT.min(group.len() - 1));
            [&group[parent]].into_iter().chain(fallbacks).copied().collect()
        });
        // Only this stream reads from them, and no forwarder, so they cannot be part of a cycle.
        for (lane, route) in (0..).map(LaneId).zip(&mut routes) {
            let mut plans = self.source_plans.iter();
            if let Some((_, plan)) = plans.find(|(shard, _)| shard.contains_lane(lane)) {
                let forwarders = &plan.trees[plan.stripes[lane.to_index()]].forwarders;
                route.splice(..0, forwarders.iter().copied().take(1 + FALLBACK_COUNT));
            }
        }
        routes
    }

    fn build_routes(
        &self,
        list_parents: &dyn Fn(&FanOutPlan, &Tree) -> Vec<Endpoint>,
    ) -> FeedRoutes {
        let parents = Vec::from_iter(self.trees.iter().map(|tree| list_parents(self, tree)));
        let lanes = self.stripes.iter().zip(&self.members).zip(&self.former_members);
        let mut routes =
            Vec::from_iter(lanes.map(|((&stripe, members), former)| {
                [&parents[stripe][..], members, former].concat()
            }));
        if let Some((shard, plan)) = &self.shard_plan {
            for (lane, route) in (0..).map(LaneId).zip(plan.build_routes(list_parents)) {
                if shard.contains_lane(lane) {
                    routes[lane.to_index()] = route;
                }
            }
        }
        routes
    }

    /// Returns the replicas that read the stripe of `group` from another node or role.
    fn list_leaves(&self, group: &[Endpoint]) -> Vec<Endpoint> {
        self.replicas.iter().copied().filter(|replica| !group.contains(replica)).collect()
    }

    /// Returns the most consumers that a forwarder of the non-empty `group` is given.
    fn compute_arity(&self, group: &[Endpoint]) -> usize {
        let arity = (group.len() - 1 + self.list_leaves(group).len()).div_ceil(group.len()).max(2);
        match self.kind.has_whole_entries() {
            true => arity,
            false => arity.max((group.len() - 1).min(COLUMN_ROOT_ARITY_MAX)),
        }
    }

    /// Returns the rank in `tree` of the parent of `replica`, and the number of earlier leaves
    /// that have that parent. A replica of the group is its own parent.
    fn find_parent(&self, tree: &Tree, replica: Endpoint) -> Option<(usize, usize)> {
        let group = &tree.forwarders;
        if let Some(rank) = group.iter().position(|&forwarder| forwarder == replica) {
            return Some((rank, 0));
        } else if tree.is_pair {
            return Some((0, 0));
        }
        let leaves = self.list_leaves(group);
        let index = leaves.binary_search(&replica).ok().filter(|_| !group.is_empty())?;
        let arity = self.compute_arity(group);
        let bins = tree.keys.iter().enumerate().map(|(rank, &key)| Bin {
            key,
            load: (group.len() - 1).saturating_sub(rank * arity).min(arity),
        });
        let parents = assign_evenly(&leaves, bins.collect());
        let parent = parents[index];
        Some((
            parent,
            parents[..index].iter().filter(|&&earlier_parent| earlier_parent == parent).count(),
        ))
    }
}

/// Returns the former members of `lane` that `config` lists, latest first. They are at most as many as its
/// members, since one that has retired costs a consumer a timeout.
fn list_former_members(config: &ClusterConfig, lane: &LaneConfig) -> Vec<Endpoint> {
    let mut seen_nodes = BTreeSet::from_iter(lane.members.iter().copied());
    let nodes = lane.moves.iter().rev().filter_map(|lane_move| config.find_node(lane_move.from));
    let nodes = nodes.filter(|node| node.roles.contains(&Role::Lane) && seen_nodes.insert(node.id));
    nodes
        .take(lane.members.len())
        .map(|node| Endpoint { node: node.id, role: Role::Lane })
        .collect()
}

/// Returns the peers to which `endpoint` stays connected, so that a failover across regions waits
/// for no handshake: a member's direct consumers in all regions, or such a consumer's members.
pub fn list_standby_peers(config: &ClusterConfig, endpoint: Endpoint) -> BTreeSet<Endpoint> {
    let mut peers = BTreeSet::new();
    let kinds = config.nodes.iter().flat_map(|node| {
        let kinds =
            [TreeKind::of_node(node)].into_iter().chain(node.tail_shard.map(TreeKind::Shard));
        kinds.map(|kind| (&node.region, kind))
    });
    for (region, kind) in BTreeSet::from_iter(kinds) {
        let plan = FanOutPlan::for_kind(config, region, kind);
        let lanes = (0..).map(LaneId).zip(plan.stripes.iter().zip(&plan.members));
        for (_, (&stripe, members)) in lanes.filter(|&(lane, _)| kind.includes_lane(lane)) {
            let consumers = plan.trees[stripe].forwarders.get(..1).unwrap_or(&plan.replicas);
            if members.contains(&endpoint) {
                peers.extend(consumers);
            } else if consumers.contains(&endpoint) {
                peers.extend(members);
            }
        }
    }
    peers
}

/// Returns about the square root, which keeps the trees shallow. It is a power of two, so that few
/// joins change it, and leaves each group two forwarders if there are two.
fn compute_group_count(forwarder_count: usize) -> usize {
    let root = forwarder_count.saturating_sub(1).isqrt() + 1;
    let redundant_count = 1 << (forwarder_count / 2).max(1).ilog2();
    root.next_power_of_two().min(redundant_count).min(GROUP_COUNT_MAX)
}

struct Bin {
    /// Identifies the bin across revisions.
    key: u64,
    load: usize,
}

/// Returns the index of the bin of each of `endpoints`, by rendezvous hashing with bounded loads: no
/// bin is filled beyond the mean rounded up, and one endpoint more or less moves few others.
fn assign_evenly(endpoints: &[Endpoint], mut bins: Vec<Bin>) -> Vec<usize> {
    let total_load = endpoints.len() + bins.iter().map(|bin| bin.load).sum::<usize>();
    let mean_load = total_load / bins.len();
    let excess_load: usize = bins.iter().map(|bin| bin.load.saturating_sub(mean_load)).sum();
    let mut remainder = (total_load % bins.len()).saturating_sub(excess_load);
    let assign_endpoint = |endpoint: &Endpoint| {
        let load_limit = mean_load + usize::from(remainder > 0);
        let (index, bin) = (bins.iter_mut().enumerate().filter(|(_, bin)| bin.load < load_limit))
            .max_by_key(|(_, bin)| {
                xxh3_64_with_seed(&bin.key.to_le_bytes(), endpoint.node.0.into())
            })
            .expect("the limits add up to total_load");
        bin.load += 1;
        remainder -= usize::from(bin.load > mean_load);
        index
    };
    endpoints.iter().map(assign_endpoint).collect()
}
