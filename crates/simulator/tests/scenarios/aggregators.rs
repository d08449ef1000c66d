//! Two levels of aggregators, and how consumers choose their sources.

use std::time::Duration;

use lanecast_protocol::limits::{MARK_HEADER_COUNT_MAX, SUMMARY_SLOT_COUNT_MAX};
use lanecast_protocol::{AggregatorMessage, LaneId, NodeId, NodeMessage, Role, Settings};
use lanecast_simulator::{Cluster, Delivery, LinkState, Load, Topology};

use crate::support::*;

const MEASURED_TIME: Duration = Duration::from_secs(2);

/// Returns a cluster, its six roots and its three leaves per region.
fn start_two_levels() -> (Cluster, Vec<NodeId>, Vec<NodeId>) {
    let topology = Topology { gateway_count: 3, aggregator_count: 15, ..Topology::default() };
    let cluster = Cluster::start(topology, 1);
    let mut roots = cluster.list_nodes_with_role(Role::Aggregator);
    let leaves = roots.split_off(6);
    (cluster, roots, leaves)
}

#[test]
fn loss_of_any_one_aggregator_costs_at_most_two_rounds() {
    for index in 0..15 {
        let (mut cluster, roots, leaves) = start_two_levels();
        let healthy_time = assert_continuous_delivery(&mut cluster, MEASURED_TIME);
        cluster.cut_power([roots, leaves].concat()[index]);
        let time = assert_continuous_delivery(&mut cluster, MEASURED_TIME);
        let time_max = healthy_time + 2 * cluster.get_config().get_round_duration();
        assert!(time <= time_max, "index={index} time={time:?} time_max={time_max:?}");
    }
}

#[test]
fn latency_settles_while_a_leaf_or_a_root_is_down() {
    for is_leaf in [true, false] {
        let (mut cluster, roots, leaves) = start_two_levels();
        // A leaf sends summaries to the gateway, and a root to that leaf.
        let edges = record_messages(&mut cluster, |envelope| {
            envelope
                .message
                .as_summary()
                .is_some()
                .then_some((envelope.source.node, envelope.destination.node))
        });
        let healthy_time = assert_continuous_delivery(&mut cluster, MEASURED_TIME);
        let find_source = |node| edges.borrow().iter().rfind(|edge| edge.1 == node).unwrap().0;
        let leaf = find_source(cluster.list_nodes_with_role(Role::Gateway)[0]);
        let root = find_source(leaf);
        assert!(leaves.contains(&leaf) && roots.contains(&root), "leaf={leaf} root={root}");
        cluster.cut_power(if is_leaf { leaf } else { root });
        let time = assert_continuous_delivery(&mut cluster, Duration::from_secs(120));
        let time_max = healthy_time + 2 * cluster.get_config().get_round_duration();
        assert!(time <= time_max, "is_leaf={is_leaf} time={time:?} time_max={time_max:?}");
        assert_recovery(&mut cluster);
    }
}

#[test]
fn roots_serve_everyone_without_leaves_and_restarted_leaves_resume() {
    let (mut cluster, _, leaves) = start_two_levels();
    leaves.iter().for_each(|&leaf| cluster.cut_power(leaf));
    assert_continuous_delivery(&mut cluster, 3 * MEASURED_TIME);
    assert_recovery(&mut cluster);
}

#[test]
fn consumers_leave_leaves_that_cannot_send_to_the_roots() {
    let (mut cluster, roots, leaves) = start_two_levels();
    block_links(&mut cluster, &leaves, &roots);
    assert_continuous_delivery(&mut cluster, 3 * MEASURED_TIME);
}

#[test]
fn leaves_alone_carry_all_marks_and_summaries() {
    let (mut cluster, roots, _) = start_two_levels();
    for role in [Role::Lane, Role::Gateway, Role::Replica] {
        let nodes = cluster.list_nodes_with_role(role);
        block_links(&mut cluster, &nodes, &roots);
    }
    assert_continuous_delivery(&mut cluster, 3 * MEASURED_TIME);
}

#[test]
fn every_region_delivers_while_two_regions_are_cut_from_each_other() {
    for (aggregator_count, member_count) in [(6, 3), (15, 3), (6, 5)] {
        for regions in [["east", "central"], ["east", "west"], ["central", "west"]] {
            let topology = Topology {
                gateway_count: 3,
                aggregator_count,
                member_count,
                lane_node_count: member_count,
                ..Topology::default()
            };
            let mut cluster = Cluster::start(topology, 1);
            let [first, second] = regions.map(|region| {
                let nodes = cluster.get_config().nodes.iter().filter(|node| node.region == region);
                Vec::from_iter(nodes.map(|node| node.id))
            });
            block_links(&mut cluster, &first, &second);
            block_links(&mut cluster, &second, &first);
            cluster.run_for(MEASURED_TIME);
            let time = assert_continuous_delivery(&mut cluster, 2 * MEASURED_TIME);
            // Two cut members depose their leader, and the lane's clients then need another gateway.
            let time_max = Duration::from_millis(if member_count == 3 { 200 } else { 1000 });
            assert!(time < time_max, "regions={regions:?} time={time:?}");
        }
    }
}

#[test]
fn gateway_gets_results_while_all_replicas_of_its_region_stall() {
    let mut cluster =
        Cluster::start(separate_roles(Topology { replica_count: 6, ..Topology::default() }), 1);
    let gateways = cluster.list_nodes_with_role(Role::Gateway);
    let client = add_client_at(&mut cluster, gateways[0], Default::default());
    let config = cluster.get_config().clone();
    let (stalled, others): (Vec<_>, Vec<_>) = (config.nodes.iter().map(|node| node.id))
        .filter(|node| !gateways.contains(node))
        .partition(|&node| {
            let node = config.find_node(node).unwrap();
            node.region == "east" && node.roles.contains(&Role::Replica)
        });
    block_links(&mut cluster, &others, &stalled);
    for _ in 0..10 {
        let call = cluster.submit_transfer(client, LANE);
        cluster.wait_for_result(call, Duration::from_millis(1500));
    }
}

#[test]
fn damaged_root_or_leaf_changes_no_position() {
    for is_leaf in [false, true] {
        let (mut cluster, roots, leaves) = start_two_levels();
        cluster.start_load(Load { rate: 500.0, ..Load::default() });
        let node = if is_leaf { leaves[0] } else { roots[0] };
        for damage_ratio in [0.01, 0.1, 1.0] {
            let count = cluster.run_with_damaged_aggregator(node, MEASURED_TIME, damage_ratio);
            assert!(count > 0, "is_leaf={is_leaf} damage_ratio={damage_ratio}");
        }
        assert_recovery(&mut cluster);
    }
}

#[test]
fn only_root_rebuilds_its_damaged_state_and_continues() {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    aggregators[1..].iter().for_each(|&node| cluster.cut_power(node));
    cluster.start_load(Load { rate: 500.0, ..Load::default() });
    for _ in 0..10 {
        assert!(cluster.run_with_damaged_aggregator(aggregators[0], MEASURED_TIME / 4, 0.05) > 0);
        assert_continuous_delivery(&mut cluster, MEASURED_TIME / 4);
    }
    assert_recovery(&mut cluster);
}

/// No second aggregator confirms the first summary of a restarted node, so its checksums must suffice.
#[test]
fn restarted_nodes_serve_while_only_one_aggregator_runs() {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    assert_continuous_delivery(&mut cluster, MEASURED_TIME);
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    aggregators[1..].iter().for_each(|&node| cluster.cut_power(node));
    for role in [Role::Gateway, Role::Lane] {
        for node in cluster.list_nodes_with_role(role) {
            cluster.restart_node(node);
            cluster.run_for(MEASURED_TIME);
            assert_continuous_delivery(&mut cluster, MEASURED_TIME);
        }
    }
    let nodes = [Role::Gateway, Role::Lane].map(|role| cluster.list_nodes_with_role(role));
    nodes.concat().into_iter().chain([aggregators[0]]).for_each(|node| cluster.restart_node(node));
    cluster.run_for(MEASURED_TIME);
    assert_continuous_delivery(&mut cluster, MEASURED_TIME);
}

/// The only member of one lane gets no summaries, so the low watermark stays while the order grows.
#[test]
fn long_stall_of_the_low_watermark_bounds_messages_and_ends_with_a_restart() {
    let settings = Settings { idle_tick_ms: 1, ..Settings::default() };
    let topology = Topology { member_count: 1, replica_count: 1, settings, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let counts = record_messages(&mut cluster, |envelope| match &envelope.message {
        NodeMessage::Aggregator(AggregatorMessage::Marks { reports, .. }) => {
            Some((0, reports.iter().map(|report| report.headers.len()).max()?))
        }
        message => Some((message.as_summary()?.slots.len(), 0)),
    });
    let deprived_node = cluster.get_leader(LANE);
    let filter = cluster.add_filter(move |envelope| {
        let destination = envelope.destination;
        let is_deprived = (destination.node, destination.role) == (deprived_node, Role::Lane);
        match is_deprived && envelope.message.as_summary().is_some() {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    let lanes = [LaneId(1), LaneId(2)];
    for _ in 0..34_000 {
        lanes.iter().for_each(|&lane| _ = cluster.submit_to_lane(lane));
        cluster.run_for(cluster.get_config().get_round_duration());
    }
    for lane in lanes {
        let log = cluster.find_member(cluster.get_leader(lane), lane).unwrap().get_log();
        assert_eq!(log.build_checkpoint(lane).headers.len(), 1 << 15);
    }

    cluster.remove_filter(filter);
    let nodes = cluster.list_nodes_with_role(Role::Lane);
    nodes.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for(Duration::from_secs(5));
    assert_recovery(&mut cluster);
    let counts = counts.take();
    let slot_count = counts.iter().map(|counts| counts.0).max().unwrap();
    assert!(
        (SUMMARY_SLOT_COUNT_MAX - 2..=SUMMARY_SLOT_COUNT_MAX).contains(&slot_count),
        "{slot_count}"
    );
    assert_eq!(counts.iter().map(|counts| counts.1).max(), Some(MARK_HEADER_COUNT_MAX));
}

fn block_links(cluster: &mut Cluster, sources: &[NodeId], destinations: &[NodeId]) {
    for &source in sources {
        destinations
            .iter()
            .for_each(|&destination| cluster.set_link(source, destination, LinkState::Down));
    }
}
