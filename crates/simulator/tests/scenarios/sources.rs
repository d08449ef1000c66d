//! Replicas whose source is slow, and replicas whose own link is.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::time::Duration;

use lanecast_protocol::{FeedCounters, NodeId, NodeMessage, ReplicaMessage, Role, Settings};
use lanecast_simulator::{Cluster, Delivery, Load, NodeLimits, Stutter, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load =
    Load { rate: 1000.0, retry_ratio: 0.0, conflict_ratio: 0.0, memo_bytes_max: 8000 };
/// The size of the stream at `LOAD`.
const STREAM_BYTES_PER_S: u64 = 4_100_000;

fn start_cluster(topology: Topology) -> Cluster {
    start_cluster_with_seed(topology, 1)
}

fn start_cluster_with_seed(topology: Topology, seed: u64) -> Cluster {
    let mut topology = separate_roles(topology);
    topology.snapshots.replay_bytes_min = u64::MAX;
    let mut cluster = Cluster::start(topology, seed);
    cluster.start_load(LOAD);
    cluster.run_for(SECOND);
    cluster
}

fn get_counters(cluster: &Cluster, replica: NodeId) -> FeedCounters {
    *cluster.find_replica(replica).unwrap().build_status().feeds
}

/// Runs for `duration`. Returns the longest time from a position's commit until `replicas` had it.
fn measure_lag(cluster: &mut Cluster, replicas: &[NodeId], duration: Duration) -> Duration {
    let (mut lengths, mut lag_ms) = (Vec::new(), 0);
    for _ in 0..duration.as_millis() {
        cluster.run_for(Duration::from_millis(1));
        lengths.push(cluster.get_order().len() as u64);
        let applied =
            replicas.iter().map(|&node| cluster.get_applied_position(node).0).min().unwrap();
        lag_ms = lag_ms.max(lengths.len() - lengths.partition_point(|&length| length <= applied));
    }
    Duration::from_millis(lag_ms as u64)
}

/// Applies `inject_fault` to the far follower of the only lane, which no commit waits for. The
/// replicas of its region, with and without trees, must get the lane from another region.
fn check_slow_member(inject_fault: fn(&mut Cluster, NodeId)) {
    for replica_count in [3, 12] {
        let mut cluster = start_cluster(Topology { replica_count, ..build_single_lane_topology() });
        let ([_, member, _], replicas) =
            (get_members(&cluster), cluster.list_nodes_with_role(Role::Replica));
        let healthy_lag = measure_lag(&mut cluster, &replicas, SECOND);
        inject_fault(&mut cluster, member);
        let gap = measure_gap(&mut cluster, &replicas, 2 * SECOND);
        let lag = measure_lag(&mut cluster, &replicas, 5 * SECOND);
        println!(
            "replica_count={replica_count} healthy_lag={healthy_lag:?} gap={gap:?} lag={lag:?}"
        );
        assert!(gap <= Duration::from_millis(125));
        // The other member is 25 ms away.
        assert!(lag <= healthy_lag + Duration::from_millis(25 + 16));
        assert_recovery(&mut cluster);
    }
}

/// The slow members answer each probe before the distant one does.
#[test]
fn backlog_leaves_two_near_members_with_slow_reads_for_a_distant_one() {
    let settings = Settings { log_cache_mib: 0, ..Topology::default().settings };
    let mut cluster = start_cluster(Topology { settings, ..Topology::default() });
    let [_, west, central] = get_members(&cluster);
    let replica = cluster.list_nodes_with_role(Role::Replica)[2];
    cluster.pause_node(replica);
    cluster.run_for(4 * SECOND);
    cluster.stop_load();
    cluster.run_for(SECOND);
    [west, central].into_iter().for_each(|node| cluster.set_disk_latency(node, 4 * SECOND));
    cluster.resume_node(replica);
    let head = cluster.get_order().len() as u64;
    cluster.wait_until(8 * SECOND, "the catch-up", |cluster| {
        cluster.get_applied_position(replica).0 >= head
    });
    assert_recovery(&mut cluster);
}

#[test]
fn replicas_avoid_a_paused_member() {
    check_slow_member(Cluster::pause_node);
}

#[test]
fn replicas_avoid_a_dead_member() {
    check_slow_member(Cluster::cut_power);
}

#[test]
fn replicas_avoid_a_stuttering_member() {
    check_slow_member(|cluster, node| {
        let stutter = Some(Stutter { stop_ms: [20, 120], run_ms: [40, 40] });
        cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() });
    });
}

#[test]
fn replicas_avoid_a_member_that_receives_half_of_its_lanes_bytes() {
    check_slow_member(|cluster, node| {
        let cpu_bytes_per_s = Some(STREAM_BYTES_PER_S / 2);
        cluster.set_node_limits(node, NodeLimits { cpu_bytes_per_s, ..NodeLimits::default() });
    });
}

#[test]
fn replicas_avoid_a_member_that_sends_half_of_its_lanes_bytes() {
    check_slow_member(|cluster, node| {
        let egress_bytes_per_s = Some(STREAM_BYTES_PER_S / 2);
        cluster.set_node_limits(node, NodeLimits { egress_bytes_per_s, ..NodeLimits::default() });
    });
}

/// Returns the size of the transactions that `replica` has applied.
fn count_applied_bytes(cluster: &Cluster, replica: NodeId) -> u64 {
    let round = cluster.find_replica(replica).unwrap().build_status().applied.round;
    let entries =
        cluster.list_lanes().into_iter().flat_map(|lane| cluster.get_committed_entries(lane));
    entries
        .filter(|entry| entry.round <= round)
        .map(|entry| entry.batch.as_bytes().len() as u64)
        .sum()
}

#[test]
fn replicas_apply_what_their_links_carry_if_that_is_half_of_the_stream() {
    check_saturated_links(1);
}

#[test]
#[ignore = "takes 20 minutes of CPU time"]
fn replicas_use_their_saturated_links_with_every_seed() {
    let seeds = Vec::from_iter((501..4500).step_by(100));
    std::thread::scope(|scope| {
        for chunk in seeds.chunks(5) {
            scope.spawn(|| chunk.iter().copied().for_each(check_saturated_links));
        }
    });
}

fn check_saturated_links(seed: u64) {
    const DURATION_S: u32 = 40;
    // At the least ratio, 33 MB of each bank's payloads wait for their results, which the default does not hold.
    let topology = Topology {
        lane_count: 12,
        lane_node_count: 6,
        replica_count: 12,
        client_memory_bytes_max: Some(40 << 20),
        ..Topology::default()
    };
    let mut cluster = start_cluster_with_seed(topology, seed);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    let link_bytes_per_s = STREAM_BYTES_PER_S / 2;
    let (cpu_bytes_per_s, egress_bytes_per_s) = (Some(link_bytes_per_s), Some(link_bytes_per_s));
    for &replica in &replicas {
        cluster.set_node_limits(
            replica,
            NodeLimits { cpu_bytes_per_s, egress_bytes_per_s, ..NodeLimits::default() },
        );
    }
    cluster.run_for(4 * SECOND);
    let config = cluster.get_config().clone();
    let member_feeds =
        record_messages(&mut cluster, move |envelope| match envelope.message.as_feed() {
            Some(feed) if envelope.source.role == Role::Lane => {
                let [source, destination] = [envelope.source, envelope.destination]
                    .map(|end| config.get_region_index(end.node));
                Some((source != destination, count_entry_bytes(&feed.entries)))
            }
            _ => None,
        });
    let initial_bytes =
        Vec::from_iter(replicas.iter().map(|&node| count_applied_bytes(&cluster, node)));
    cluster.run_for(DURATION_S * SECOND);
    let link_bytes = (link_bytes_per_s * u64::from(DURATION_S)) as f64;
    let mut sent_bytes = [0.0; 2];
    member_feeds
        .take()
        .into_iter()
        .for_each(|(is_remote, bytes)| sent_bytes[usize::from(is_remote)] += bytes as f64);
    let [local_copy_count, remote_copy_count] = sent_bytes.map(|bytes| bytes / link_bytes / 3.0);
    println!("local_copy_count={local_copy_count:.2} remote_copy_count={remote_copy_count:.2}");
    for (&replica, initial_bytes) in replicas.iter().zip(initial_bytes) {
        let ratio = (count_applied_bytes(&cluster, replica) - initial_bytes) as f64 / link_bytes;
        println!("replica={replica} ratio={ratio:.2}");
        assert!(
            ratio >= 0.9,
            "replica={replica} ratio={ratio:.2} {:?}",
            get_counters(&cluster, replica)
        );
    }
    assert!(local_copy_count + remote_copy_count < 2.0 && remote_copy_count < 0.5);
}

#[test]
fn replica_keeps_up_through_two_relays_of_which_neither_carries_the_stream() {
    let topology = Topology {
        region_count: 1,
        lane_count: 16,
        replica_count: 1,
        relay_count: 2,
        ..Topology::default()
    };
    let mut cluster = start_cluster(topology);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    for relay in cluster.list_nodes_with_role(Role::Relay) {
        let egress_bytes_per_s = Some(STREAM_BYTES_PER_S * 9 / 10);
        cluster.set_node_limits(relay, NodeLimits { egress_bytes_per_s, ..NodeLimits::default() });
    }
    let member_feeds = record_messages(&mut cluster, |envelope| match envelope.message.as_feed() {
        Some(feed)
            if (envelope.source.role, envelope.destination.role) == (Role::Lane, Role::Replica) =>
        {
            Some(count_entry_bytes(&feed.entries) as u64)
        }
        _ => None,
    });
    let lag = measure_lag(&mut cluster, &replicas, 20 * SECOND);
    let member_bytes: u64 = member_feeds.take().into_iter().sum();
    println!("lag={lag:?} member_bytes={member_bytes} {:?}", get_counters(&cluster, replicas[0]));
    assert!(lag < SECOND && member_bytes < STREAM_BYTES_PER_S);
}

/// One forwarder can send a tenth of what its consumers need, from when they have a backlog.
#[test]
fn replicas_with_a_backlog_catch_up_although_one_forwarder_sends_slowly() {
    for (replica_count, relay_count) in [(4, 0), (7, 0), (4, 4)] {
        let topology = Topology {
            region_count: 1,
            lane_count: 16,
            replica_count,
            relay_count,
            ..Topology::default()
        };
        let role = if relay_count > 0 { Role::Relay } else { Role::Replica };
        for rank in [0, 3] {
            let mut cluster = start_cluster(topology.clone());
            let slow_node = cluster.list_nodes_with_role(role)[rank];
            let mut replicas = cluster.list_nodes_with_role(Role::Replica);
            replicas.retain(|&replica| replica != slow_node);
            replicas.iter().for_each(|&replica| cluster.pause_node(replica));
            cluster.run_for(2 * SECOND);
            let egress_bytes_per_s = Some(STREAM_BYTES_PER_S / 10);
            let limits = NodeLimits { egress_bytes_per_s, ..NodeLimits::default() };
            cluster.set_node_limits(slow_node, limits);
            replicas.iter().for_each(|&replica| cluster.resume_node(replica));
            cluster.run_for(6 * SECOND);
            let lag = measure_lag(&mut cluster, &replicas, 4 * SECOND);
            println!(
                "replica_count={replica_count} relay_count={relay_count} rank={rank} lag={lag:?}"
            );
            assert!(lag < SECOND);
        }
    }
}

/// Returns the most writes of feed messages in one second, from a source and from a consumer to one peer.
fn count_peak_writes(cluster: &mut Cluster) -> [usize; 2] {
    cluster.run_for(2 * SECOND);
    let messages = record_messages(cluster, |envelope| match envelope.message.get_name() {
        _ if envelope.source == envelope.destination => None,
        "Feed" | "FeedHeartbeat" => Some((0, envelope.source, envelope.destination)),
        "FeedRequest" => Some((1, envelope.source, envelope.destination)),
        _ => None,
    });
    let (mut write_counts, mut peak_counts) = (BTreeMap::<_, usize>::new(), [0; 2]);
    for _ in 0..10_000 {
        cluster.run_for(Duration::from_micros(100));
        for key @ (kind, ..) in BTreeSet::from_iter(messages.take()) {
            let count = write_counts.entry(key).or_default();
            *count += 1;
            peak_counts[kind] = peak_counts[kind].max(*count);
        }
    }
    println!("peak_counts={peak_counts:?}");
    peak_counts
}

#[test]
fn healthy_source_costs_one_write_per_round_and_one_request_per_renewal() {
    // The idle bound follows from the default `idle_tick_ms`, which `no-idle-ticks` would override.
    let topology = Topology { settings: Settings::default(), ..Topology::default() };
    let mut cluster = start_cluster(Topology { lane_count: 12, replica_count: 12, ..topology });
    let [feed_count, request_count] = count_peak_writes(&mut cluster);
    assert!(feed_count <= 126 && request_count <= 11);
    cluster.stop_load();
    let [feed_count, request_count] = count_peak_writes(&mut cluster);
    assert!(feed_count <= 43 && request_count <= 11);
    for replica in cluster.list_nodes_with_role(Role::Replica) {
        assert_eq!(get_counters(&cluster, replica).duplicate_bytes, 0);
    }
}

/// The first replica restores a snapshot, while its forwarder still replays for the others.
#[test]
fn restored_replica_does_not_wait_for_a_forwarder_that_is_behind_it() {
    let mut topology = separate_roles(Topology { replica_count: 12, ..Topology::default() });
    topology.snapshots.replay_bytes_min = 0;
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(LOAD);
    cluster.run_for(SECOND);
    let replicas =
        Vec::from_iter(cluster.list_nodes_with_role(Role::Replica).into_iter().step_by(3));
    let (restored, member) = (replicas[0], cluster.list_nodes_with_role(Role::Lane)[0]);
    let others = replicas[1..].to_vec();
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(_))
            if others.contains(&envelope.destination.node) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    replicas.iter().for_each(|&replica| cluster.pause_node(replica));
    cluster.run_for(12 * SECOND);
    let egress_bytes_per_s = Some(5 * STREAM_BYTES_PER_S);
    cluster.set_node_limits(member, NodeLimits { egress_bytes_per_s, ..NodeLimits::default() });
    replicas.iter().for_each(|&replica| cluster.resume_node(replica));
    cluster.wait_until(TIMEOUT, "the restore", |cluster| {
        cluster.get_snapshot_status(restored).transfer_count > 0
    });
    let gap = measure_gap(&mut cluster, &[restored], 3 * SECOND);
    assert!(gap < SECOND / 2, "gap={gap:?}");
    assert_recovery(&mut cluster);
}

/// The replica can process only a quarter more than the stream, so a replay of the outage would take longer than 30 s.
#[test]
fn replica_that_is_10_minutes_behind_reaches_the_head_under_load_with_one_snapshot() {
    let mut topology = separate_roles(build_single_lane_topology());
    topology.snapshots.replay_bytes_min = 0;
    let mut cluster = Cluster::start(topology, 1);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    cluster.crash_node(replicas[0]);
    // A light load for most of the outage saves simulation time.
    for (load, duration_s) in [(Load { rate: 5.0, ..LOAD }, 590), (LOAD, 10)] {
        cluster.start_load(load);
        cluster.run_for(duration_s * SECOND);
    }
    let cpu_bytes_per_s = Some(STREAM_BYTES_PER_S * 5 / 4);
    cluster.set_node_limits(replicas[0], NodeLimits { cpu_bytes_per_s, ..NodeLimits::default() });
    cluster.start_node(replicas[0]);
    let has_reached_head = (0..15).any(|_| {
        let peer_lag = measure_lag(&mut cluster, &replicas[1..], SECOND);
        assert!(peer_lag < SECOND / 4, "peer_lag={peer_lag:?}");
        measure_lag(&mut cluster, &replicas, SECOND) < SECOND / 4
    });
    assert!(has_reached_head, "{:?}", get_counters(&cluster, replicas[0]));
    let lag = measure_lag(&mut cluster, &replicas, 3 * SECOND);
    println!("time={:?} lag={lag:?}", cluster.get_time());
    assert!(lag < SECOND / 4, "lag={lag:?}");
    assert_eq!(cluster.get_snapshot_status(replicas[0]).transfer_count, 1);
    assert_recovery(&mut cluster);
}

/// Runs for `duration`. Returns the 99th percentile, over the milliseconds and `replicas`, of the
/// age of the oldest committed position that a replica has not applied.
fn measure_lag_p99(cluster: &mut Cluster, replicas: &[NodeId], duration: Duration) -> Duration {
    let (mut lengths, mut lags_ms) = (Vec::new(), Vec::new());
    for _ in 0..duration.as_millis() {
        cluster.run_for(Duration::from_millis(1));
        lengths.push(cluster.get_order().len() as u64);
        lags_ms.extend(replicas.iter().map(|&node| {
            let applied = cluster.get_applied_position(node).0;
            lengths.len() - lengths.partition_point(|&length| length <= applied)
        }));
    }
    lags_ms.sort_unstable();
    Duration::from_millis(lags_ms[lags_ms.len() * 99 / 100] as u64)
}

/// Gives `faulty_limits` to every fifth of 40 replicas that forward, and `limits` to the others. For
/// 10 s, those must stay current and receive few bytes twice.
fn check_slow_forwarders(faulty_limits: NodeLimits, limits: NodeLimits) {
    check_slow_forwarders_with_seed(faulty_limits, limits, 1);
}

fn check_slow_forwarders_with_seed(faulty_limits: NodeLimits, limits: NodeLimits, seed: u64) {
    let topology =
        Topology { region_count: 1, lane_count: 16, replica_count: 40, ..Topology::default() };
    let mut cluster = start_cluster_with_seed(topology, seed);
    let mut replicas = cluster.list_nodes_with_role(Role::Replica);
    let faulty_nodes = Vec::from_iter(replicas.iter().copied().step_by(5));
    replicas.retain(|node| !faulty_nodes.contains(node));
    replicas.iter().for_each(|&node| cluster.set_node_limits(node, limits));
    faulty_nodes.into_iter().for_each(|node| cluster.set_node_limits(node, faulty_limits));
    let lag = measure_lag_p99(&mut cluster, &replicas, 10 * SECOND);
    let counters = replicas.iter().map(|&node| get_counters(&cluster, node));
    let counters = counters.fold(FeedCounters::default(), FeedCounters::add_counters);
    println!("lag={lag:?} {counters:?}");
    assert!(lag <= Duration::from_millis(150), "the other replicas have lag={lag:?}");
    assert!(counters.duplicate_bytes < counters.received_bytes / 25, "{counters:?}");
}

/// Returns the limits of a link that carries `percent` of the stream in each direction.
fn build_link_limits(percent: u64) -> NodeLimits {
    let bytes_per_s = Some(STREAM_BYTES_PER_S * percent / 100);
    NodeLimits {
        cpu_bytes_per_s: bytes_per_s,
        egress_bytes_per_s: bytes_per_s,
        ..NodeLimits::default()
    }
}

#[test]
fn forwarders_that_receive_slowly_delay_no_other_replica() {
    let faulty_limits = NodeLimits { egress_bytes_per_s: None, ..build_link_limits(25) };
    check_slow_forwarders(faulty_limits, build_link_limits(300));
}

#[test]
fn stuttering_forwarders_delay_no_other_replica() {
    let stutter = Some(Stutter { stop_ms: [20, 120], run_ms: [40, 200] });
    check_slow_forwarders(NodeLimits { stutter, ..NodeLimits::default() }, build_link_limits(300));
}

#[test]
fn forwarders_that_send_slowly_delay_no_other_replica() {
    let faulty_limits = NodeLimits { cpu_bytes_per_s: None, ..build_link_limits(25) };
    check_slow_forwarders(faulty_limits, NodeLimits::default());
}

/// A known issue: a probe does not show how much a forwarder can send. About one seed in 50 shows it, and the
/// first of those ends the test.
#[test]
#[ignore = "takes 15 s per seed"]
#[should_panic(expected = "the other replicas have lag=")]
fn forwarders_that_send_slowly_delay_no_other_replica_on_limited_links() {
    let faulty_limits = NodeLimits { cpu_bytes_per_s: None, ..build_link_limits(25) };
    for seeds in Vec::from_iter(1..=192).chunks(8) {
        std::thread::scope(|scope| {
            let check_seed = |&seed| {
                scope.spawn(move || {
                    check_slow_forwarders_with_seed(faulty_limits, build_link_limits(300), seed)
                })
            };
            let threads = Vec::from_iter(seeds.iter().map(check_seed));
            let results = Vec::from_iter(threads.into_iter().map(|thread| thread.join()));
            if let Some(error) = results.into_iter().find_map(Result::err) {
                resume_unwind(error);
            }
        });
    }
}
