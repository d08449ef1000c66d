//! The shape of the fan-out trees, and how it changes with the cluster file.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use lanecast_protocol::*;
use lanecast_topology::{FanOutPlan, is_lane_descending, place_lanes};

const LANE_COUNT: usize = 64;

/// Creates one region with three lane nodes.
fn create_config(replica_count: usize, relay_count: usize) -> ClusterConfig {
    let roles = [(Role::Lane, 3), (Role::Replica, replica_count), (Role::Relay, relay_count)];
    let roles = roles.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
    let nodes = roles.zip(1..).map(|(role, id)| NodeConfig {
        id: NodeId(id),
        region: "east".to_owned(),
        roles: vec![role],
        ..Default::default()
    });
    let regions = vec!["east".to_owned()];
    let mut config = ClusterConfig { regions, nodes: nodes.collect(), ..Default::default() };
    config.lanes = place_lanes(&config, LANE_COUNT, 3).unwrap();
    config
}

/// Follows each replica's first choices to a member. Returns every (source, consumer, lane) between
/// two nodes, and the most hops of any path.
fn trace_edges(config: &ClusterConfig) -> (BTreeSet<(Endpoint, Endpoint, usize)>, usize) {
    let plan = FanOutPlan::for_node(config, &config.nodes[3]);
    let (mut edges, mut depth, mut forwarder_routes) = (BTreeSet::new(), 0, BTreeMap::new());
    for replica in config.rank_endpoints(Role::Replica, "east", 0) {
        for (lane, route) in plan.build_replica_routes(replica.node).into_iter().enumerate() {
            let (mut source, mut consumer, mut hop_count) = (route[0], replica, 0);
            loop {
                edges.extend((source != consumer).then_some((source, consumer, lane)));
                hop_count += usize::from(source != consumer);
                if source.role == Role::Lane {
                    break;
                }
                let routes = forwarder_routes
                    .entry(source)
                    .or_insert_with(|| plan.build_forwarder_routes(source));
                (source, consumer) = (routes[lane][0], source);
            }
            depth = depth.max(hop_count);
        }
    }
    (edges, depth)
}

#[test]
fn few_replicas_read_from_the_members() {
    let (edges, depth) = trace_edges(&create_config(3, 0));
    assert_eq!((edges.len(), depth), (3 * LANE_COUNT, 1));
}

#[test]
fn members_send_each_lane_once_and_forwarders_share_the_rest() {
    // The last two values limit the depth, and the lanes that one forwarder sends.
    for (replica_count, relay_count, depth_max, edge_count_max) in [
        (4, 0, 3, LANE_COUNT * 3 / 4),
        (11, 0, 3, LANE_COUNT * 5 / 4),
        (40, 0, 3, LANE_COUNT),
        (320, 0, 4, LANE_COUNT),
        (40, 8, 3, LANE_COUNT * 21 / 4),
        (40, 160, 4, LANE_COUNT * 5 / 16),
    ] {
        let (edges, depth) = trace_edges(&create_config(replica_count, relay_count));
        assert!(depth <= depth_max, "replica_count={replica_count} depth={depth}");
        let (direct, forwarded): (Vec<_>, Vec<_>) =
            edges.into_iter().partition(|edge| edge.0.role == Role::Lane);
        assert_eq!(direct.len(), LANE_COUNT);
        for edges in forwarded.chunk_by(|first, second| first.0 == second.0) {
            assert_eq!(edges[0].0.role == Role::Relay, relay_count > 0);
            assert!(
                edges.len() <= edge_count_max,
                "replica_count={replica_count} edge_count={}",
                edges.len()
            );
        }
    }
}

#[test]
fn apply_only_replicas_have_few_sources_and_one_connection_to_each() {
    for (replica_count, source_count_max, depth_max) in [(8, 4, 3), (31, 4, 3), (320, 8, 4)] {
        let mut config = create_config(replica_count, 0);
        config.nodes[3..].iter_mut().for_each(|node| node.apply_only = true);
        let (edges, depth) = trace_edges(&config);
        assert!(depth <= depth_max, "replica_count={replica_count} depth={depth}");
        for node in &config.nodes[3..] {
            let edges = edges.iter().filter(|edge| edge.1.node == node.id);
            let sources = edges.map(|edge| edge.0).filter(|source| source.role != Role::Lane);
            assert!(BTreeSet::from_iter(sources).len() <= source_count_max, "node={}", node.id);
            assert_eq!(FanOutPlan::for_node(&config, node).count_feed_connections(), 1);
        }
    }
}

#[test]
fn each_lane_flows_in_one_direction_whatever_the_cluster_file() {
    for (config, role) in [
        (create_config(4, 0), Role::Replica),
        (create_config(11, 0), Role::Replica),
        (create_config(40, 0), Role::Replica),
        (create_config(5, 70), Role::Relay),
    ] {
        let plan = FanOutPlan::new(&config, "east");
        for forwarder in config.rank_endpoints(role, "east", 0) {
            for (lane, route) in (0..).map(LaneId).zip(plan.build_forwarder_routes(forwarder)) {
                let expected =
                    if is_lane_descending(lane) { Ordering::Greater } else { Ordering::Less };
                for source in route.into_iter().filter(|source| source.role != Role::Lane) {
                    assert_eq!(source.cmp(&forwarder), expected, "lane={lane} source={source:?}");
                }
            }
        }
    }
}

#[test]
fn no_pair_of_machines_carries_more_than_a_quarter_of_the_stream() {
    for (replica_count, relay_count, lane_count_max) in [
        (4, 0, LANE_COUNT / 4),
        (40, 0, LANE_COUNT / 8),
        (4, 4, LANE_COUNT / 4),
        (4, 8, LANE_COUNT / 8),
    ] {
        let (edges, _) = trace_edges(&create_config(replica_count, relay_count));
        let edges = Vec::from_iter(edges);
        for pair in edges.chunk_by(|first, second| (first.0, first.1) == (second.0, second.1)) {
            assert!(pair.len() <= lane_count_max, "replica_count={replica_count} pair={pair:?}");
        }
    }
}

#[test]
fn removal_of_one_node_changes_few_edges() {
    for config in [create_config(40, 0), create_config(40, 160)] {
        let (edges, _) = trace_edges(&config);
        let count_new_edges = |index| {
            let mut config = config.clone();
            config.nodes.remove(index);
            trace_edges(&config).0.difference(&edges).count()
        };
        let counts = Vec::from_iter((3..config.nodes.len()).step_by(5).map(count_new_edges));
        let mean_percent = 100 * counts.iter().sum::<usize>() / counts.len() / edges.len();
        println!("mean_percent={mean_percent}");
        assert!(mean_percent <= 20, "mean_percent={mean_percent}");
    }
}

#[test]
fn apply_only_replicas_and_the_other_nodes_never_read_from_each_other() {
    for (replica_count, full_count, relay_count) in [(40, 2, 0), (40, 8, 0), (40, 2, 4), (5, 2, 0)]
    {
        let mut config = create_config(replica_count, relay_count);
        let replicas = config.nodes.iter_mut().filter(|node| node.roles == [Role::Replica]);
        replicas.skip(full_count).for_each(|node| node.apply_only = true);
        for node in config.nodes.iter().filter(|node| node.roles == [Role::Replica]) {
            let plan = FanOutPlan::for_node(&config, node);
            let replica_routes = plan.build_replica_routes(node.id);
            if node.apply_only {
                let has_trees = replica_count - full_count > 3;
                assert!(
                    replica_routes.iter().all(|route| (route[0].role != Role::Lane) == has_trees)
                );
            }
            let forwarder_routes =
                plan.build_forwarder_routes(Endpoint { node: node.id, role: Role::Replica });
            for source in [replica_routes, forwarder_routes].concat().concat() {
                let apply_only = config.find_node(source.node).unwrap().apply_only;
                assert!(source.role == Role::Lane || apply_only == node.apply_only, "{source:?}");
            }
        }
    }
}

#[test]
fn a_member_sends_one_copy_to_the_replicas_of_a_shard_and_no_other_apply_only_replica_reads_from_them()
 {
    let mut config = create_config(40, 0);
    let shards = TailShard::iter_all(4).map(Some).cycle().take(8).chain(std::iter::repeat(None));
    for (node, shard) in config.nodes[5..].iter_mut().zip(shards) {
        (node.apply_only, node.tail_shard) = (true, shard);
    }
    config.nodes[20].statements = true;
    let mut whole_copy_counts = [0; LANE_COUNT];
    for node in &config.nodes[5..] {
        let plan = FanOutPlan::for_node(&config, node);
        let forwarder = Endpoint { node: node.id, role: Role::Replica };
        let routes = plan.build_replica_routes(node.id);
        for (lane, forwarded) in (0..).map(LaneId).zip(plan.build_forwarder_routes(forwarder)) {
            let shard = node.tail_shard.filter(|shard| shard.contains_lane(lane));
            let route = &routes[lane.to_index()];
            assert_eq!(route[0].role == Role::Lane, node.statements, "node={}", node.id);
            for source in route.iter().chain(&forwarded).filter(|source| source.role != Role::Lane)
            {
                let source = config.find_node(source.node).unwrap();
                assert!(source.apply_only && !source.statements && source.tail_shard == shard);
            }
            if shard.is_some() {
                assert_eq!(route[0], forwarder);
                whole_copy_counts[lane.to_index()] += usize::from(forwarded[0].role == Role::Lane);
            }
        }
    }
    assert_eq!(whole_copy_counts, [1; LANE_COUNT]);
}

#[test]
fn first_full_replica_reads_each_lane_from_the_root_of_its_shard() {
    let mut config = create_config(12, 0);
    let shards = TailShard::iter_all(4).map(Some).cycle().take(8).chain(std::iter::repeat(None));
    for (node, shard) in config.nodes[5..].iter_mut().zip(shards) {
        (node.apply_only, node.tail_shard) = (true, shard);
    }
    let [first_routes, second_routes] = [&config.nodes[3], &config.nodes[4]]
        .map(|node| FanOutPlan::for_node(&config, node).build_replica_routes(node.id));
    assert!(second_routes.iter().all(|route| route[0].role == Role::Lane));
    for (lane, route) in (0..).map(LaneId).zip(first_routes) {
        assert_eq!(route[2..], second_routes[lane.to_index()]);
        let [root, peer] = [0, 1].map(|rank| config.find_node(route[rank].node).unwrap());
        assert!(root.tail_shard.unwrap().contains_lane(lane) && root.tail_shard == peer.tail_shard);
        let root_routes = FanOutPlan::for_node(&config, root).build_forwarder_routes(route[0]);
        assert_eq!(root_routes[lane.to_index()][0].role, Role::Lane);
    }
}
