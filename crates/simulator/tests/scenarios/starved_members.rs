//! Members whose machines carry the entries of some of their three lanes, but not of all.

use std::time::Duration;

use lanecast_protocol::{Endpoint, LaneId, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{Cluster, Envelope, LinkState, MeasuredRun, NodeLimits, Topology, Tunnel};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LANE_COUNT: usize = 9;
const MEMO_BYTES_MAX: usize = 8000;
/// A `MeasuredRun` submits 2,000 transactions per second.
const LANE_BYTES_PER_S: f64 = 2000.0 * (MEMO_BYTES_MAX / 2) as f64 / LANE_COUNT as f64;
/// With equal shares, the p99 is above 5 s.
const LATENCY_MAX: Duration = Duration::from_millis(500);

fn start_run(has_node_groups: bool) -> MeasuredRun {
    let topology = Topology {
        lane_count: LANE_COUNT,
        lane_node_count: LANE_COUNT,
        has_node_groups,
        has_mixed_splits: false,
        ..Topology::default()
    };
    MeasuredRun::start(separate_roles(topology), MEMO_BYTES_MAX, 1)
}

/// Returns a tunnel that carries the entries of `lane_count` lanes, less its cost per packet.
fn build_tunnel(lane_count: f64) -> Option<Tunnel> {
    let steal_ratio = 0.3;
    Some(Tunnel {
        packet_time: Duration::from_micros(10),
        byte_time: Duration::from_secs_f64((1.0 - steal_ratio) / (lane_count * LANE_BYTES_PER_S)),
        steal_ratio,
        mean_stop_time: Duration::from_millis(5),
    })
}

fn limit_ingress(cluster: &mut Cluster, nodes: &[NodeId], lane_count: f64) {
    let limits = NodeLimits { ingress_tunnel: build_tunnel(lane_count), ..NodeLimits::default() };
    nodes.iter().for_each(|&node| cluster.set_node_limits(node, limits));
}

/// Moves the lanes that `nodes` lead to other members, so that no election affects a measurement.
fn drain_nodes(run: &mut MeasuredRun, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| run.cluster.set_draining(node, true));
    run.cluster.distribute_config();
    run.run_for(SECOND);
}

/// Returns the lanes of `node`, each with the committed entries that it lacks, most first.
fn list_backlogs(cluster: &Cluster, node: NodeId) -> Vec<(u64, LaneId)> {
    let lanes = cluster.list_lanes().into_iter();
    let lanes = lanes.filter(|&lane| cluster.list_members(lane).contains(&node));
    let mut backlogs = Vec::from_iter(lanes.map(|lane| {
        let last_index = cluster.find_member(node, lane).unwrap().get_log().get_last().id.index;
        ((cluster.get_committed_entries(lane).len() as u64).saturating_sub(last_index.0), lane)
    }));
    backlogs.sort_unstable_by(|first, second| second.cmp(first));
    backlogs
}

/// Runs for 8 s, and checks the acknowledgements and the replicas of the fifth to the seventh.
#[track_caller]
fn assert_low_latency(run: &mut MeasuredRun) {
    run.run_for(4 * SECOND);
    let window = run.run_for(3 * SECOND);
    run.run_for(SECOND);
    let latencies =
        [run.measure_latency(window.clone(), 0.99), run.measure_replica_lag(window, 0.99)];
    println!("latencies={latencies:?}");
    assert!(latencies.iter().all(|&latency| latency < LATENCY_MAX), "latencies={latencies:?}");
}

#[test]
fn two_starved_followers_serve_their_common_lane_first_and_catch_up_afterwards() {
    let mut run = start_run(false);
    let followers = &get_members(&run.cluster)[1..];
    limit_ingress(&mut run.cluster, followers, 1.6);
    assert_low_latency(&mut run);

    run.cluster.heal_all();
    run.run_for(6 * SECOND);
    for &node in followers {
        let backlogs = list_backlogs(&run.cluster, node);
        assert!(backlogs[0].0 < 20, "node={node} backlogs={backlogs:?}");
    }
    let messages = record_messages(&mut run.cluster, |envelope| {
        let is_limit = matches!(envelope.message, NodeMessage::Lane(LaneMessage::AppendLimits(_)));
        is_limit.then_some(envelope.source.node)
    });
    run.run_for(SECOND);
    assert_eq!(*messages.borrow(), []);
}

/// Each connection has its own queue here, so the lanes that yield see no delay.
#[test]
fn leader_and_follower_with_too_little_cpu_and_egress_delay_no_lane() {
    let mut run = start_run(false);
    let [leader, _, follower] = get_members(&run.cluster);
    let bytes_per_s = Some((1.6 * LANE_BYTES_PER_S) as u64);
    let limits = NodeLimits {
        cpu_bytes_per_s: bytes_per_s,
        egress_bytes_per_s: bytes_per_s,
        ..NodeLimits::default()
    };
    for node in [leader, follower] {
        run.cluster.set_node_limits(node, limits);
    }
    assert_low_latency(&mut run);
}

#[test]
fn two_starved_followers_of_the_same_three_lanes_divide_them() {
    let mut run = start_run(true);
    let followers = &get_members(&run.cluster)[1..];
    drain_nodes(&mut run, followers);
    limit_ingress(&mut run.cluster, followers, 2.5);
    assert_low_latency(&mut run);
}

/// Lets a follower receive two lanes for `duration`, and then crashes the other follower of the lane in which it
/// lacks most. Returns the longest gap, and the time that this backlog took to append.
fn measure_gap_beside_backlog(duration: Duration) -> (Duration, Duration) {
    let mut run = start_run(false);
    let starved = get_members(&run.cluster)[2];
    limit_ingress(&mut run.cluster, &[starved], 2.0);
    run.run_for(duration);
    let (backlog_count, lane) = list_backlogs(&run.cluster, starved)[0];
    let backlog_time = run.cluster.get_config().get_round_duration() * backlog_count as u32;
    let leader = run.cluster.get_leader(lane);
    let mut members = run.cluster.list_members(lane).into_iter();
    run.cluster.crash_node(members.find(|node| ![starved, leader].contains(node)).unwrap());
    let window = run.run_for(4 * SECOND);
    (run.measure_gap(window), backlog_time)
}

#[test]
fn starved_follower_catches_up_first_in_the_lane_that_has_lost_a_member() {
    let (gap, backlog_time) = measure_gap_beside_backlog(3 * SECOND);
    println!("gap={gap:?} backlog_time={backlog_time:?}");
    assert!(backlog_time > SECOND / 2, "backlog_time={backlog_time:?}");
    // A third of the tunnel would need 1.5 times `backlog_time`, and all of it needs half.
    assert!(gap < backlog_time / 2 + SECOND / 2, "gap={gap:?} backlog_time={backlog_time:?}");
}

#[test]
fn crash_beside_a_member_that_has_long_been_starved_delays_no_delivery() {
    let (gap, _) = measure_gap_beside_backlog(14 * SECOND);
    println!("gap={gap:?}");
    assert!(gap < DELIVERY_TIME_MAX, "the order waited for the backlog: gap={gap:?}");
}

/// The stalled follower still reports, and stays the more advanced one.
#[test]
fn follower_with_a_limit_of_zero_replaces_one_whose_disk_stalls() {
    let mut run = start_run(false);
    let [leader, limited, stalled] = get_members(&run.cluster);
    let [source, destination] = [limited, leader].map(|node| Endpoint { node, role: Role::Lane });
    let message = LaneMessage::AppendLimits(vec![(LANE, 0)]).into();
    run.cluster.inject_message(Envelope { source, destination, message, generation_id: 0 });
    run.run_for(SECOND / 2);
    let backlogs = list_backlogs(&run.cluster, limited);
    assert!(matches!(backlogs[0], (40.., LANE)), "backlogs={backlogs:?}");
    run.cluster.stall_disk(stalled);
    let window = run.run_for(2 * SECOND);
    let gap = run.measure_gap(window);
    // The leader would resign after 0.8 s.
    assert!(gap < Duration::from_millis(800), "gap={gap:?}");
    assert_eq!(run.cluster.get_leader(LANE), leader);
}

#[test]
fn starved_member_leaves_its_readers_to_others_but_feeds_one_that_reaches_no_other() {
    let mut run = start_run(false);
    let starved = get_members(&run.cluster)[2];
    let config = run.cluster.get_config().clone();
    let mut replicas = run.cluster.list_nodes_with_role(Role::Replica).into_iter();
    let is_local =
        |&node: &NodeId| config.get_region_index(node) == config.get_region_index(starved);
    let replica = replicas.find(is_local).unwrap();
    limit_ingress(&mut run.cluster, &[starved], 2.0);
    run.run_for(10 * SECOND);
    let sizes = record_messages(&mut run.cluster, move |envelope| {
        let feed = envelope.message.as_feed().filter(|_| envelope.source.node == starved)?;
        Some(count_entry_bytes(&feed.entries))
    });
    run.run_for(3 * SECOND);
    assert_eq!(sizes.take().iter().sum::<usize>(), 0);

    let (_, lane) = *list_backlogs(&run.cluster, starved).last().unwrap();
    for member in run.cluster.list_members(lane).into_iter().filter(|&node| node != starved) {
        run.cluster.set_link(member, replica, LinkState::Down);
    }
    let gap = measure_gap(&mut run.cluster, &[replica], 4 * SECOND);
    assert!(gap < DELIVERY_TIME_MAX, "gap={gap:?}");
}

#[test]
fn follower_with_a_longer_path_keeps_up_with_all_its_lanes() {
    let mut run = start_run(false);
    let follower = get_members(&run.cluster)[2];
    for host in run.cluster.list_hosts().into_iter().filter(|&host| host != follower.into()) {
        run.cluster.set_link_delay(host, follower, Duration::from_millis(200));
    }
    run.run_for(6 * SECOND);
    let backlogs = list_backlogs(&run.cluster, follower);
    assert!(backlogs[0].0 < 40, "backlogs={backlogs:?}");
}

/// A backlog would gain nothing here, and would prolong the next failover.
#[test]
fn overload_of_all_machines_leaves_no_follower_behind() {
    let mut run = start_run(false);
    let nodes = run.cluster.list_nodes_with_role(Role::Lane);
    limit_ingress(&mut run.cluster, &nodes, 2.0);
    run.run_for(8 * SECOND);
    let backlogs = Vec::from_iter(nodes.iter().map(|&node| list_backlogs(&run.cluster, node)[0].0));
    println!("backlogs={backlogs:?}");
    assert!(backlogs.iter().all(|&count| count < 125), "backlogs={backlogs:?}");
}

/// The limits keep its queue short, which must not pass for a recovery.
#[test]
fn starved_follower_stays_degraded_while_it_limits_its_input() {
    let mut run = start_run(false);
    let starved = get_members(&run.cluster)[2];
    let cpu_bytes_per_s = Some((2.5 * LANE_BYTES_PER_S) as u64);
    run.cluster.set_node_limits(starved, NodeLimits { cpu_bytes_per_s, ..NodeLimits::default() });
    run.run_for(2 * SECOND);
    let flags = record_messages(&mut run.cluster, move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Health(report)) if envelope.source.node == starved => {
            Some(report.is_degraded && report.is_catching_up)
        }
        _ => None,
    });
    run.run_for(8 * SECOND);
    assert_eq!(flags.borrow().iter().min(), Some(&true));
}
