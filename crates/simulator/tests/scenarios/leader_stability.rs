//! Starved machines and flapping links must change few leaders, and the right ones.

use std::time::Duration;

use lanecast_protocol::{LaneId, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{
    Cluster, Delivery, LinkState, Load, MeasuredRun, NodeLimits, StarvedFleet, Stutter, Topology,
    Tunnel,
};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

fn start_fleet(lane_node_count: usize, seed: u64) -> Cluster {
    let topology = Topology { lane_count: lane_node_count, lane_node_count, ..Topology::default() };
    MeasuredRun::start(topology, 2000, seed).cluster
}

/// Each node shares all its lanes with the same two others, as in clusters that earlier releases created.
fn start_grouped_fleet(memo_bytes_max: usize, seed: u64) -> Cluster {
    let topology = Topology {
        lane_count: 12,
        lane_node_count: 12,
        aggregator_count: 3,
        has_node_groups: true,
        ..Topology::default()
    };
    MeasuredRun::start(topology, memo_bytes_max, seed).cluster
}

/// Gives both directions of a node a queue that all its connections share.
fn build_tunnel_limits(byte_time: Duration) -> NodeLimits {
    let tunnel = Some(Tunnel {
        packet_time: Duration::from_micros(10),
        byte_time,
        steal_ratio: 0.3,
        mean_stop_time: Duration::from_millis(5),
    });
    NodeLimits { ingress_tunnel: tunnel, egress_tunnel: tunnel, ..NodeLimits::default() }
}

fn count_degradations(cluster: &Cluster, node: NodeId) -> u64 {
    let status = cluster.find_member_status(node, LANE).expect("the node is a member");
    status.measurements.node_health.degradation_count
}

/// Gives the input of a node a tunnel without a cost, which `Cluster::stall_tunnel` can stop.
fn build_ingress_limits() -> NodeLimits {
    let tunnel = Tunnel {
        packet_time: Duration::ZERO,
        byte_time: Duration::ZERO,
        steal_ratio: 0.0,
        mean_stop_time: Duration::from_micros(100),
    };
    NodeLimits { ingress_tunnel: Some(tunnel), ..NodeLimits::default() }
}

/// The vote of its transfer would wait behind its appends for seconds.
#[test]
fn leader_behind_a_slow_link_loses_its_lanes_once() {
    for (seed, lane) in (1..=3).zip((0..3).map(LaneId)) {
        let topology = Topology { lane_count: 12, ..Topology::default() };
        let mut run = MeasuredRun::start(topology, 8000, seed);
        let (node, election_count) = (run.cluster.get_leader(lane), run.cluster.count_elections());
        let bytes_per_s = Some(150_000);
        let limits = NodeLimits {
            egress_bytes_per_s: bytes_per_s,
            cpu_bytes_per_s: bytes_per_s,
            ..NodeLimits::default()
        };
        run.cluster.set_node_limits(node, limits);
        let window = run.run_for(5 * SECOND);
        let (gap, count) =
            (run.measure_gap(window), run.cluster.count_elections() - election_count);
        assert!(gap < SECOND && count == 4, "lane={lane} gap={gap:?} election_count={count}");
    }
}

/// One of them finds the leader silent, as does the rest of the leader's region.
#[test]
fn followers_and_observers_whose_input_stalls_depose_no_leader() {
    let mut cluster = start_fleet(18, 1);
    let [leader, _, follower] = get_members(&cluster);
    let region = cluster.get_config().get_region_index(leader);
    let mut nodes = cluster.list_nodes_with_role(Role::Lane);
    nodes.retain(|&node| node != leader && cluster.get_config().get_region_index(node) == region);
    nodes.push(follower);
    nodes.iter().for_each(|&node| cluster.set_node_limits(node, build_ingress_limits()));
    let term = get_term(&cluster, leader);
    for step in 0..10 {
        for (index, &node) in (0..).zip(&nodes) {
            cluster.stall_tunnel(node, true, Duration::from_millis(200 + 10 * step));
            cluster.run_for(Duration::from_millis((step * (index + 1)) % 23));
        }
        cluster.run_for(Duration::from_millis(1000));
    }
    assert_eq!(get_term(&cluster, leader), term);
    assert_eq!(count_degradations(&cluster, leader), 0);
}

/// Once the leader has the lanes of both, nothing else reaches them at each tick.
#[test]
fn lane_settles_on_its_only_member_without_a_late_input() {
    for healthy_index in 0..3 {
        let mut cluster = start_grouped_fleet(2000, 1);
        let mut members = Vec::from(get_members(&cluster));
        let healthy_node = members.remove(healthy_index);
        for (node, delay_ms) in members.into_iter().zip([200, 130]) {
            cluster.add_filter(move |envelope| {
                let is_late = envelope.destination.node == node && envelope.source.node != node;
                if is_late {
                    Delivery::Delay(Duration::from_millis(delay_ms))
                } else {
                    Delivery::Deliver
                }
            });
        }
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_leader(LANE), healthy_node);
        let term = get_term(&cluster, healthy_node);
        cluster.run_for(8 * SECOND);
        assert_eq!(get_term(&cluster, healthy_node), term, "healthy_index={healthy_index}");
        assert_eq!(count_degradations(&cluster, healthy_node), 0, "healthy_index={healthy_index}");
    }
}

/// Each has the capacity for this lane, but not for all of its three. The first successor is one of them.
#[test]
fn lane_passes_at_once_from_a_starved_successor_to_the_healthy_member() {
    let topology =
        Topology { lane_count: 9, lane_node_count: 9, aggregator_count: 3, ..Topology::default() };
    let mut cluster = MeasuredRun::start(topology, 8000, 2).cluster;
    let [leader, successor, follower] = get_members(&cluster);
    let limits = build_tunnel_limits(Duration::from_nanos(490));
    [leader, successor].into_iter().for_each(|node| cluster.set_node_limits(node, limits));
    cluster.wait_until(Duration::from_millis(1200), "the healthy member leads", |cluster| {
        cluster.find_leader(LANE) == Some(follower)
    });
    let term = get_term(&cluster, follower);
    cluster.run_for(5 * SECOND);
    assert_eq!(get_term(&cluster, follower), term);
}

/// An open bug; see `journal/stable-leaders.md`, "What remains".
#[test]
#[should_panic(expected = "the healthy member was degraded")]
fn member_whose_two_leaders_send_slowly_at_once_is_not_degraded() {
    for seed in 1..=20 {
        let mut cluster = start_grouped_fleet(8000, seed);
        let [leader, successor, follower] = get_members(&cluster);
        for node in [leader, follower] {
            cluster.set_node_limits(node, build_tunnel_limits(Duration::from_nanos(450)));
        }
        cluster.run_for(SECOND);
        assert_eq!(count_degradations(&cluster, successor), 0, "the healthy member was degraded");
    }
}

/// Its stops delay every round, but few outlast the failure timeout, and its mean lateness is low.
#[test]
fn lanes_and_banks_leave_a_node_that_stutters_and_no_other() {
    let mut cluster = start_fleet(9, 1);
    let lane = LaneId(2);
    let node = cluster.get_leader(lane);
    for other in cluster.list_nodes_with_role(Role::Lane) {
        let stutter = match other == node {
            true => Stutter { stop_ms: [5, 40], run_ms: [0, 40] },
            false => Stutter { stop_ms: [0, 4], run_ms: [0, 400] },
        };
        cluster
            .set_node_limits(other, NodeLimits { stutter: Some(stutter), ..NodeLimits::default() });
    }
    cluster.run_for(3 * SECOND);
    assert!(!cluster.find_member(node, lane).unwrap().is_leader());
    let sources = record_messages(&mut cluster, |envelope| {
        matches!(envelope.message, NodeMessage::Lane(LaneMessage::Forward { .. }))
            .then_some(envelope.source.node)
    });
    cluster.run_for(2 * SECOND);
    let mut idle_gateways = cluster.list_nodes_with_role(Role::Gateway);
    idle_gateways.retain(|gateway| !sources.borrow().contains(gateway));
    assert_eq!(idle_gateways, [node]);
}

/// Ten cuts of 3 s. With two gateways, a cut also takes a region of its banks from some leader.
#[test]
fn flapping_link_between_regions_moves_few_lanes() {
    for (regions, gateway_count, count_max) in
        [(["east", "central"], 0, 2), (["east", "west"], 2, 8)]
    {
        let mut cluster = Cluster::start(Topology { gateway_count, ..Topology::default() }, 1);
        cluster.start_load(Load { rate: 50.0, conflict_ratio: 0.0, ..Load::default() });
        cluster.run_for(4 * SECOND);
        let election_count = cluster.count_elections();
        let [first_hosts, second_hosts] = regions.map(|name| cluster.list_hosts_in_region(name));
        for state in [LinkState::Down, LinkState::Up].repeat(10) {
            for &first in &first_hosts {
                for &second in &second_hosts {
                    cluster.set_link(first, second, state);
                    cluster.set_link(second, first, state);
                }
            }
            cluster.run_for(3 * SECOND);
        }
        let count = cluster.count_elections() - election_count;
        assert!(count <= count_max, "regions={regions:?} election_count={count}");
    }
}

/// The first 20 s find the starved machines. `measure_jitter` runs the same fleet at full size.
#[test]
fn fleet_with_moving_starvation_changes_few_leaders() {
    let mut fleet = StarvedFleet::start(18, 3, 1.0, 1);
    fleet.run_for(20 * SECOND);
    let election_count = fleet.cluster.count_elections();
    let window = fleet.run_for(60 * SECOND);
    let (gap, count) =
        (fleet.measure_gap(window), fleet.cluster.count_elections() - election_count);
    println!("gap={gap:?} election_count={count}");
    assert!(gap < DELIVERY_TIME_MAX && count <= 15, "gap={gap:?} election_count={count}");
}
