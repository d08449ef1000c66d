//! Fan-out trees over replicas and over relays: failures of their nodes, joins and leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    Endpoint, Entry, LaneId, LaneMessage, NodeId, NodeMessage, RelayMessage, Role,
};
use lanecast_simulator::{Cluster, Delivery, LinkState, Load, RareState, Topology};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const LANE_COUNT: usize = 4;
const SECOND: Duration = Duration::from_secs(1);
/// The limit on the delivery gap of the other replicas while a forwarder fails.
const GAP_MAX: Duration = Duration::from_millis(150);

/// A source, a consumer and a lane.
type Edge = (Endpoint, Endpoint, LaneId);

/// Starts a cluster under load whose forwarders have `role`, and have two stripes per region.
fn start_cluster(role: Role) -> Cluster {
    let (replica_count, relay_count) = if role == Role::Relay { (12, 18) } else { (21, 0) };
    let mut topology =
        Topology { lane_count: LANE_COUNT, replica_count, relay_count, ..Topology::default() };
    topology.settings.log_cache_mib = 1;
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.start_load(Load {
        rate: 1000.0,
        retry_ratio: 0.0,
        conflict_ratio: 0.0,
        memo_bytes_max: 0,
    });
    cluster.run_for(SECOND);
    cluster
}

/// Runs for half a second, and returns the edges that carried more than one message of a range.
fn sample_edges(cluster: &mut Cluster) -> BTreeSet<Edge> {
    let records = record_messages(cluster, |envelope| match envelope.message.as_feed() {
        Some(feed) if !feed.entries.is_empty() && feed.sent_bytes > 0 => {
            Some((envelope.source, envelope.destination, feed.lane))
        }
        _ => None,
    });
    cluster.run_for(SECOND / 2);
    records.take().into_iter().collect()
}

fn count_member_edges(edges: &BTreeSet<Edge>) -> usize {
    edges.iter().filter(|edge| edge.0.role == Role::Lane).count()
}

/// Panics unless `replicas` apply the present order as soon as the marks of any region can arrive.
#[track_caller]
fn assert_replicas_are_current(cluster: &mut Cluster, replicas: &[NodeId]) {
    let length = cluster.get_order().len() as u64;
    cluster.wait_until(Duration::from_millis(60), "the replicas are current", |cluster| {
        replicas.iter().all(|&replica| cluster.get_applied_position(replica).0 >= length)
    });
}

/// Applies `inject_fault` to the root of a tree and then to a forwarder below it, for 3 s each. The
/// other replicas must stay current, and the trees must return to their shape afterwards.
fn check_forwarder_fault(inject_fault: fn(&mut Cluster, NodeId)) {
    for role in [Role::Replica, Role::Relay] {
        let mut cluster = start_cluster(role);
        let healthy_edges = sample_edges(&mut cluster);
        assert_eq!(count_member_edges(&healthy_edges), 3 * LANE_COUNT);
        assert!(healthy_edges.iter().all(|edge| [Role::Lane, role].contains(&edge.0.role)));
        let is_forwarding = |edge: &&Edge| {
            healthy_edges.iter().any(|&(source, _, lane)| (source, lane) == (edge.1, edge.2))
        };
        let &(root, child, _) = healthy_edges
            .iter()
            .filter(is_forwarding)
            .find(|(source, _, _)| source.role == role)
            .unwrap();
        for node in [root.node, child.node] {
            let mut replicas = cluster.list_nodes_with_role(Role::Replica);
            replicas.retain(|&replica| replica != node);
            inject_fault(&mut cluster, node);
            let gap = measure_gap(&mut cluster, &replicas, 5 * SECOND / 2);
            let mut edges = sample_edges(&mut cluster);
            edges.retain(|edge| edge.1.node != node);
            // Two forwarders may replace the root of a stripe, which has half of the lanes.
            assert!(count_member_edges(&edges) <= 3 * LANE_COUNT + LANE_COUNT / 2, "{edges:?}");
            assert_replicas_are_current(&mut cluster, &replicas);
            cluster.heal_all();
            let return_gap = measure_gap(&mut cluster, &replicas, 5 * SECOND);
            println!("role={role} node={node} gap={gap:?} return_gap={return_gap:?}");
            assert!(gap.max(return_gap) <= GAP_MAX);
            assert_eq!(sample_edges(&mut cluster), healthy_edges);
        }
        assert_recovery(&mut cluster);
    }
}

fn delay_output(cluster: &mut Cluster, node: NodeId) {
    for host in cluster.list_hosts() {
        cluster.set_link_delay(node, host, Duration::from_millis(100));
    }
}

#[test]
fn paused_forwarder_costs_a_brief_switch() {
    check_forwarder_fault(Cluster::pause_node);
}

#[test]
fn dead_forwarder_costs_a_brief_switch() {
    check_forwarder_fault(Cluster::cut_power);
}

#[test]
fn forwarder_that_sends_late_costs_a_brief_switch() {
    check_forwarder_fault(delay_output);
}

#[test]
fn forwarder_that_receives_late_is_left() {
    check_forwarder_fault(|cluster, node| {
        cluster.add_filter(move |envelope| match envelope.message.as_feed() {
            Some(_) if envelope.destination.node == node => {
                Delivery::Delay(Duration::from_millis(100))
            }
            _ => Delivery::Deliver,
        });
    });
}

/// The first two children of a root have no other forwarder to ask.
#[test]
fn only_roots_and_two_of_their_children_ask_the_members_when_one_dies_or_is_slow() {
    for role in [Role::Replica, Role::Relay] {
        for inject_fault in [Cluster::cut_power, delay_output] {
            let mut cluster = start_cluster(role);
            let mut healthy_edges = sample_edges(&mut cluster);
            let requests = record_messages(&mut cluster, |envelope| match &envelope.message {
                NodeMessage::Lane(LaneMessage::FeedRequest { cursors, .. }) => Some(
                    Vec::from_iter(cursors.iter().map(|cursor| (cursor.lane, envelope.source))),
                ),
                _ => None,
            });
            let member = cluster.list_nodes_with_role(Role::Lane)[2];
            inject_fault(&mut cluster, member);
            cluster.run_for(3 * SECOND);
            let mut edges = sample_edges(&mut cluster);
            // The roots try the slow member again from time to time.
            edges.retain(|edge| edge.0.node != member);
            assert_eq!(count_member_edges(&edges), 3 * LANE_COUNT);
            edges.retain(|edge| edge.0.role != Role::Lane);
            healthy_edges.retain(|edge| edge.0.role != Role::Lane);
            assert_eq!(edges, healthy_edges);
            let mut consumer_counts = BTreeMap::<_, usize>::new();
            for (lane, consumer) in BTreeSet::from_iter(requests.take().concat()) {
                let region = cluster.get_config().get_region_index(consumer.node);
                *consumer_counts.entry((lane, region)).or_default() += 1;
            }
            assert!(
                consumer_counts.values().all(|&count| count <= 3),
                "role={role} {consumer_counts:?}"
            );
            assert_recovery(&mut cluster);
        }
    }
}

/// A third of the forwarders stalls at any time, for 40 ms or a multiple, as on a saturated machine.
#[test]
fn stalling_forwarders_send_few_consumers_to_the_members() {
    for role in [Role::Replica, Role::Relay] {
        let mut cluster = start_cluster(role);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let count_entries = |cluster: &Cluster| -> usize {
            cluster.list_lanes().iter().map(|&lane| cluster.get_committed_entries(lane).len()).sum()
        };
        let initial_count = count_entries(&cluster);
        let sent_counts =
            record_messages(&mut cluster, |envelope| match envelope.message.as_feed() {
                Some(feed) if envelope.source.role == Role::Lane => Some(feed.entries.len()),
                _ => None,
            });
        for _ in 0..150 {
            for node in cluster.list_nodes_with_role(role) {
                let set_state = if random.random_ratio(1, 3) {
                    Cluster::pause_node
                } else {
                    Cluster::resume_node
                };
                set_state(&mut cluster, node);
            }
            cluster.run_for(Duration::from_millis(40));
        }
        let sent_count: usize = sent_counts.take().into_iter().sum();
        let copy_count = sent_count as f64 / (3 * (count_entries(&cluster) - initial_count)) as f64;
        println!("role={role} copy_count={copy_count:.2}");
        // A root and the two children that can replace it.
        assert!(copy_count < 3.0, "members sent copy_count={copy_count} per region");
        assert_recovery(&mut cluster);
    }
}

#[test]
fn apply_only_replicas_get_the_hashes_of_each_round_only_while_they_serve_gateways() {
    let topology =
        Topology { replica_count: 24, apply_only_replica_count: 21, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.start_load(Load { rate: 1000.0, ..Load::default() });
    cluster.run_for(3 * SECOND);
    let messages = record_messages(&mut cluster, |envelope| match envelope.message.get_name() {
        "Results" => Some((envelope.source.node, true)),
        "Hashes" => Some((envelope.destination.node, false)),
        _ => None,
    });
    cluster.run_for(SECOND);
    let (messages, mut idle_count) = (messages.take(), 0);
    for replica in cluster.list_nodes_with_role(Role::Replica).split_off(3) {
        let hashes_count = messages.iter().filter(|&&message| message == (replica, false)).count();
        let is_idle = !messages.contains(&(replica, true));
        let expected = if is_idle { 16..=22 } else { 200..=450 };
        assert!(expected.contains(&hashes_count), "replica={replica} hashes_count={hashes_count}");
        idle_count += usize::from(is_idle);
    }
    assert!((6..21).contains(&idle_count), "idle_count={idle_count}");
}

#[test]
fn latency_settles_while_the_only_relay_of_a_region_is_down() {
    let mut cluster =
        Cluster::start(Topology { relay_count: 3, ..build_single_lane_topology() }, 1);
    let healthy_time = assert_continuous_delivery(&mut cluster, 2 * SECOND);
    let relay = cluster.list_nodes_with_role(Role::Relay)[2];
    assert_eq!(cluster.find_forwarder(relay).unwrap().build_status().consumer_count, 1);
    cluster.cut_power(relay);
    assert_continuous_delivery(&mut cluster, 3 * SECOND);
    let settled_time = assert_continuous_delivery(&mut cluster, 120 * SECOND);
    let limit = healthy_time + 2 * cluster.get_config().get_round_duration();
    assert!(settled_time <= limit, "healthy_time={healthy_time:?} settled_time={settled_time:?}");
    assert_recovery(&mut cluster);
}

#[test]
fn stopped_replica_holds_no_memory_in_its_relay_and_catches_up_from_a_member() {
    let mut topology = Topology { relay_count: 3, ..Topology::default() };
    (topology.replica_count, topology.settings.log_cache_mib) = (4, 1);
    let mut cluster = Cluster::start(topology, 1);
    let [replica, relay] =
        [Role::Replica, Role::Relay].map(|role| cluster.list_nodes_with_role(role)[0]);
    cluster.start_load(Load { memo_bytes_max: 8000, ..Load::default() });
    let healthy_edges = sample_edges(&mut cluster);
    cluster.pause_node(replica);
    cluster.run_for(3 * SECOND / 2);
    let sent_entries =
        record_messages(&mut cluster, move |envelope| match envelope.message.as_feed() {
            Some(feed) if envelope.destination.node == replica => {
                feed.entries.first().map(Entry::compute_id)
            }
            _ => None,
        });
    cluster.run_for(3 * SECOND);
    assert_eq!(sent_entries.take(), []);
    let status = cluster.find_forwarder(relay).unwrap().build_status();
    assert_eq!(status.consumer_count, 1);
    assert!((1_900_000..=2 << 20).contains(&status.cached_bytes), "{status:?}");

    cluster.resume_node(replica);
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_coverage().get_count(RareState::ForwarderCacheMiss) > 0);
    assert_eq!(sample_edges(&mut cluster), healthy_edges);
    assert_recovery(&mut cluster);
}

/// Gives the latest revision to five nodes every 100 ms, and lets the trees settle. No replica of
/// `replicas` may stall for as long as a forwarder's timeout.
#[track_caller]
fn distribute_config_gradually(cluster: &mut Cluster, replicas: &[NodeId]) {
    let mut gap = Duration::ZERO;
    for nodes in cluster.list_nodes().rchunks(5) {
        nodes.iter().for_each(|&node| cluster.deliver_config(node));
        gap = gap.max(measure_gap(cluster, replicas, SECOND / 10));
    }
    cluster.distribute_config();
    gap = gap.max(measure_gap(cluster, replicas, 5 * SECOND));
    println!("gap={gap:?}");
    assert!(gap < 2 * cluster.get_config().get_failure_timeout(), "gap={gap:?}");
}

#[test]
fn forwarders_join_drain_and_leave_without_a_stall() {
    for role in [Role::Replica, Role::Relay] {
        let mut cluster = start_cluster(role);
        let old_node = cluster.list_nodes_with_role(role)[0];
        let replicas = cluster.list_nodes_with_role(Role::Replica).split_off(1);
        let is_source = |cluster: &mut Cluster, node| {
            let edges = sample_edges(cluster);
            assert_eq!(count_member_edges(&edges), 3 * LANE_COUNT);
            edges.iter().any(|edge| edge.0.node == node)
        };
        // The eighth replica of a region doubles its stripes.
        let new_node = cluster.add_node("east", &[role]);
        distribute_config_gradually(&mut cluster, &replicas);
        cluster.start_node(new_node);
        distribute_config_gradually(&mut cluster, &replicas);
        assert!(is_source(&mut cluster, new_node));

        cluster.set_draining(old_node, true);
        distribute_config_gradually(&mut cluster, &replicas);
        assert!(!is_source(&mut cluster, old_node));
        cluster.remove_node(old_node);
        distribute_config_gradually(&mut cluster, &replicas);
        assert_recovery(&mut cluster);
    }
}

#[test]
fn replica_behind_all_caches_waits_for_a_silent_member() {
    const MISS_COUNT_MAX: usize = 1000;
    let mut cluster = start_cluster(Role::Relay);
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.pause_node(replica);
    cluster.start_load(Load { memo_bytes_max: 8000, ..Load::default() });
    cluster.run_for(9 * SECOND);
    cluster.stop_load();
    for member in cluster.list_nodes_with_role(Role::Lane) {
        cluster.set_link(member, replica, LinkState::Down);
    }
    let misses = record_messages(&mut cluster, |envelope| {
        matches!(envelope.message.as_relay_message(), Some(RelayMessage::FeedTrimmed { .. }))
            .then_some(())
    });
    cluster.resume_node(replica);
    cluster.run_until(4 * SECOND, |_| misses.borrow().len() > MISS_COUNT_MAX);
    let miss_count = misses.borrow().len();
    assert!((1..=MISS_COUNT_MAX).contains(&miss_count), "miss_count={miss_count}");
    assert_recovery(&mut cluster);
}

#[test]
fn restarted_replicas_behind_relays_catch_up_from_the_only_running_member() {
    for (member_index, restarts_relays) in [(0, false), (1, true), (2, false), (2, true)] {
        let topology = Topology { relay_count: 3, replica_count: 6, ..Topology::default() };
        let mut cluster = Cluster::start(topology, 1);
        cluster.start_load(Load::default());
        cluster.run_for(2 * SECOND);
        cluster.stop_load();
        cluster.wait_until_converged(TIMEOUT);
        let [mut members, relays, replicas] =
            [Role::Lane, Role::Relay, Role::Replica].map(|role| cluster.list_nodes_with_role(role));
        let expected = cluster.get_applied_position(replicas[0]);
        members.remove(member_index);
        members.iter().for_each(|&node| cluster.crash_node(node));
        for &node in relays.iter().filter(|_| restarts_relays).chain(&replicas[1..]) {
            cluster.restart_node(node);
        }
        cluster.run_for(SECOND);
        cluster.wait_until(TIMEOUT, "the replicas catch up", |cluster| {
            replicas.iter().all(|&node| cluster.get_applied_position(node) == expected)
        });
    }
}
