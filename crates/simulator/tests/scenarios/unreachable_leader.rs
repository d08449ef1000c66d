//! A leader that its followers hear, but that is disconnected from the aggregators or the gateways.

use std::time::Duration;

use lanecast_protocol::{NodeId, Role};
use lanecast_simulator::{Cluster, LinkState, Load, Topology};

use crate::support::*;

/// Exceeds the time in which a leader without summaries reaches its limit of pending batches, and
/// the first two hold-offs.
const FAULT_DURATION: Duration = Duration::from_secs(15);
/// A gateway may take its request timeout to repeat what it had sent to the former leader.
const HANDOVER_TIME_MAX: Duration = Duration::from_secs(3);

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    cluster.start_load(Load::default());
    cluster.run_for(Duration::from_secs(4));
    cluster
}

fn cut_links_from_role(cluster: &mut Cluster, role: Role, destination: NodeId) {
    for source in cluster.list_nodes_with_role(role) {
        cluster.set_link(source, destination, LinkState::Down);
    }
}

/// `nodes` must give up their lanes, and get none back while the fault lasts.
#[track_caller]
fn assert_handover(cluster: &mut Cluster, nodes: &[NodeId]) {
    let calls =
        Vec::from_iter(cluster.list_lanes().iter().map(|&lane| cluster.submit_to_lane(lane)));
    cluster.wait_until(DELIVERY_TIME_MAX, "other nodes lead all lanes", |cluster| {
        let mut leaders = cluster.list_lanes().into_iter().map(|lane| cluster.find_leader(lane));
        leaders.all(|leader| leader.is_some_and(|node| !nodes.contains(&node)))
    });
    cluster.wait_until(HANDOVER_TIME_MAX, "each lane delivers", |cluster| {
        calls.iter().all(|&call| cluster.is_delivered(call))
    });
    measure_delivery(cluster);
    let election_count = cluster.count_elections();
    assert_continuous_delivery(cluster, FAULT_DURATION);
    assert_eq!(cluster.count_elections(), election_count);
}

#[test]
fn leader_hands_over_while_a_role_cannot_reach_it_and_gets_its_lane_back() {
    for role in [Role::Aggregator, Role::Gateway] {
        let mut cluster = start_cluster();
        let leader = cluster.get_leader(LANE);
        cut_links_from_role(&mut cluster, role, leader);
        assert_handover(&mut cluster, &[leader]);
        let status = cluster.find_member_status(leader, LANE).unwrap();
        assert!(status.measurements.node_health.degradation.is_some(), "role={role}");
        assert_recovery(&mut cluster);
        cluster.wait_until(TIMEOUT, "the lane returns", |cluster| {
            cluster.find_leader(LANE) == Some(leader)
        });
    }
}

#[test]
fn leader_that_cannot_send_to_a_role_hands_over() {
    for role in [Role::Aggregator, Role::Gateway] {
        let mut cluster = start_cluster();
        let leader = cluster.get_leader(LANE);
        for destination in cluster.list_nodes_with_role(role) {
            cluster.set_link(leader, destination, LinkState::Down);
        }
        // The subscriptions have a lease.
        cluster.run_for(Duration::from_secs(1));
        assert_handover(&mut cluster, &[leader]);
    }
}

/// Two degraded nodes of three make the fleet slow, which prevents other transfers.
#[test]
fn only_connected_member_gets_all_lanes_even_if_it_is_draining() {
    for is_draining in [false, true] {
        let mut cluster = start_cluster();
        let [leader, successor, follower] = get_members(&cluster);
        cluster.set_draining(follower, is_draining);
        cluster.distribute_config();
        cluster.run_for(Duration::from_secs(1));
        cut_links_from_role(&mut cluster, Role::Aggregator, leader);
        cut_links_from_role(&mut cluster, Role::Gateway, successor);
        assert_handover(&mut cluster, &[leader, successor]);
    }
}

/// The only member that reaches the aggregators commits with one that does not.
#[test]
fn order_continues_while_one_member_reaches_the_aggregators() {
    for is_crash in [true, false] {
        let mut cluster = start_cluster();
        let [leader, successor, _] = get_members(&cluster);
        let disconnect_node = |cluster: &mut Cluster, node: NodeId| {
            for aggregator in cluster.list_nodes_with_role(Role::Aggregator) {
                cluster.set_link(node, aggregator, LinkState::Down);
                cluster.set_link(aggregator, node, LinkState::Down);
            }
        };
        disconnect_node(&mut cluster, leader);
        assert_handover(&mut cluster, &[leader]);
        match is_crash {
            true => cluster.crash_node(successor),
            false => disconnect_node(&mut cluster, successor),
        }
        assert_handover(&mut cluster, &[leader, successor]);
        assert_recovery(&mut cluster);
    }
}

#[test]
fn leader_whose_revision_lists_only_removed_aggregators_hands_over() {
    let mut cluster = start_cluster();
    let leader = cluster.get_leader(LANE);
    let old_aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    let deliver_revision = |cluster: &mut Cluster, nodes: Vec<NodeId>| {
        nodes
            .into_iter()
            .filter(|&node| node != leader)
            .for_each(|node| cluster.deliver_config(node));
    };
    for region in cluster.get_config().regions.clone() {
        let node = cluster.add_node(&region, &[Role::Aggregator]);
        cluster.start_node(node);
    }
    let nodes = cluster.list_nodes();
    deliver_revision(&mut cluster, nodes.clone());
    cluster.run_for(Duration::from_secs(1));
    old_aggregators.into_iter().for_each(|node| cluster.remove_node(node));
    deliver_revision(&mut cluster, nodes);
    assert_handover(&mut cluster, &[leader]);
}

#[test]
fn outage_of_all_aggregators_or_gateways_changes_no_leader() {
    for role in [Role::Aggregator, Role::Gateway] {
        let mut cluster = start_cluster();
        let (nodes, election_count) =
            (cluster.list_nodes_with_role(role), cluster.count_elections());
        nodes.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_for(Duration::from_secs(5));
        nodes.iter().for_each(|&node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.count_elections(), election_count, "role={role}");
    }
}
