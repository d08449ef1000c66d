//! One crash, and one wrong wall clock besides, stop no write. The oracle checks each commit time.

use std::time::Duration;

use lanecast_protocol::DegradationCause::UnconfirmedClock;
use lanecast_protocol::{NodeId, RoleStatus, check_readiness};
use lanecast_simulator::{Cluster, Load, Topology, WALL_CLOCK_ORIGIN};

use crate::support::*;

const HOUR: Duration = Duration::from_hours(1);
const WRONG_ORIGINS: [Duration; 2] =
    [WALL_CLOCK_ORIGIN.saturating_add(HOUR), WALL_CLOCK_ORIGIN.saturating_sub(HOUR)];
const LANE_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Starts a cluster in which the nodes of each of `machines` share a host, and no client sends its clock.
fn start_cluster(topology: Topology, machines: &[&[u16]]) -> Cluster {
    let mut cluster = Cluster::start(topology, 1);
    cluster.revise_config(|config| {
        for node in &mut config.nodes {
            if let Some(index) = machines.iter().position(|ids| ids.contains(&node.id.0)) {
                node.address = format!("machine-{index}:{}", node.id);
            }
        }
    });
    cluster.distribute_config();
    cluster.start_load(Load::default());
    for client in cluster.list_clients() {
        cluster.set_client_clock_origin(client, None);
    }
    cluster.run_for(Duration::from_secs(3));
    cluster
}

#[test]
fn wrong_clock_and_crash_of_any_two_nodes_keep_the_delivery_bound() {
    for wrong_node in LANE_NODES {
        for crashed_node in LANE_NODES.into_iter().filter(|&node| node != wrong_node) {
            for origin in WRONG_ORIGINS {
                let mut cluster = start_cluster(Topology::default(), &[]);
                cluster.set_wall_clock_origin(wrong_node, origin);
                cluster.run_for(Duration::from_secs(3));
                cluster.crash_node(crashed_node);
                let time = assert_continuous_delivery(&mut cluster, Duration::from_secs(4));
                println!("wrong_node={wrong_node} crashed_node={crashed_node} time={time:?}");
            }
        }
    }
}

#[test]
fn crash_of_the_only_lane_node_of_another_machine_keeps_the_delivery_bound() {
    let mut cluster = start_cluster(Topology::default(), &[&[1, 2]]);
    cluster.crash_node(NodeId(3));
    println!("time={:?}", assert_continuous_delivery(&mut cluster, Duration::from_secs(5)));
}

/// Two of the three lane nodes have that clock.
#[test]
fn wrong_clock_of_a_machine_has_one_vote() {
    for origin in WRONG_ORIGINS {
        let mut cluster = start_cluster(Topology::default(), &[&[1, 2, 4]]);
        cluster.crash_node(NodeId(3));
        cluster.run_for(Duration::from_secs(3));
        [1, 2, 4].into_iter().for_each(|id| cluster.set_wall_clock_origin(NodeId(id), origin));
        assert_continuous_delivery(&mut cluster, Duration::from_secs(4));
        assert_true_times(&cluster);
    }
}

/// The oracle does not check commit times once two lane nodes' clocks have been wrong.
fn assert_true_times(cluster: &Cluster) {
    for (id, call) in cluster.iter_calls() {
        let Some(position) = cluster.find_position(id) else { continue };
        let time_ms = cluster.get_order()[position.0 as usize].time.unwrap().to_unix_ms();
        let now_ms = (WALL_CLOCK_ORIGIN + cluster.get_time()).as_millis() as u64;
        assert!(time_ms <= now_ms + 50, "time_ms={time_ms} {call:?}");
    }
    let last_ms = cluster.get_order().last().unwrap().time.unwrap().to_unix_ms();
    let age = WALL_CLOCK_ORIGIN + cluster.get_time() - Duration::from_millis(last_ms);
    assert!(age < Duration::from_secs(1), "the last commit time has age={age:?}");
}

/// The witnesses of the leader's region answer first.
#[test]
fn wrong_clocks_of_a_region_outvote_no_other_witnesses() {
    for origin in WRONG_ORIGINS {
        let mut cluster = start_cluster(separate_roles(Topology::default()), &[]);
        cluster.crash_node(NodeId(3));
        cluster.run_for(Duration::from_secs(3));
        let config = cluster.get_config().clone();
        for node in config.nodes.iter().filter(|node| node.region == config.regions[0]) {
            cluster.set_wall_clock_origin(node.id, origin);
        }
        assert_continuous_delivery(&mut cluster, Duration::from_secs(4));
    }
}

#[test]
fn wrong_clocks_of_all_witnesses_change_no_time_while_the_lane_nodes_agree() {
    let mut cluster = start_cluster(Topology::default(), &[]);
    (4..=6).for_each(|id| cluster.set_wall_clock_origin(NodeId(id), WRONG_ORIGINS[0]));
    cluster.crash_node(NodeId(3));
    assert_continuous_delivery(&mut cluster, Duration::from_secs(4));
}

#[test]
fn added_lane_node_of_another_machine_stops_nothing_before_its_start() {
    let topology = Topology { lane_node_count: 4, lane_count: 1, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let members = get_members(&cluster);
    let mut lane_nodes = (1..=4).map(NodeId);
    let added_node = lane_nodes.find(|node| !members.contains(node)).unwrap();
    cluster.crash_node(added_node);
    cluster.revise_config(|config| {
        let nodes = config.nodes.iter_mut().filter(|node| node.id != added_node);
        nodes.for_each(|node| node.address = format!("machine:{}", node.id));
    });
    cluster.distribute_config();
    // No process has heard the added node.
    members.into_iter().for_each(|node| cluster.restart_node(node));
    cluster.start_load(Load::default());
    for client in cluster.list_clients() {
        cluster.set_client_clock_origin(client, None);
    }
    cluster.run_for(Duration::from_secs(3));
    assert_continuous_delivery(&mut cluster, Duration::from_secs(3));
}

/// Returns a cluster of two machines, after the crash of the second one's only node.
fn crash_second_machine() -> Cluster {
    let mut cluster = start_cluster(Topology::default(), &[&[1, 2, 4, 5, 6]]);
    cluster.crash_node(NodeId(3));
    cluster.run_for(Duration::from_secs(3));
    cluster
}

#[test]
fn node_that_hears_no_other_machine_is_not_ready() {
    let cluster = crash_second_machine();
    let member = cluster.find_member_status(NodeId(1), LANE).unwrap();
    let degradation = member.measurements.node_health.degradation;
    assert_eq!(degradation.map(|degradation| degradation.cause), Some(UnconfirmedClock));
    let (status, round_duration) =
        (RoleStatus::Lane(vec![member]), cluster.get_config().get_round_duration());
    let reason = check_readiness(&status, &Default::default(), round_duration).unwrap_err();
    assert!(reason.contains("no other machine's wall clock"), "{reason}");
}

/// An open bug: see `journal/clock-witnesses.md`.
#[test]
#[should_panic(expected = "deliver")]
fn sole_remaining_machine_orders_for_clients_without_a_clock() {
    assert_continuous_delivery(&mut crash_second_machine(), Duration::from_secs(3));
}
