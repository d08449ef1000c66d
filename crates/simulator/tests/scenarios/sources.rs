//! Replicas whose source is slow, and replicas whose own link is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{FeedCounters, NodeId, NodeMessage, Role};
use lanecast_simulator::{Cluster, Load, NodeLimits, Stutter, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load =
    Load { rate: 1000.0, retry_ratio: 0.0, conflict_ratio: 0.0, memo_bytes_max: 8000 };
/// The size of the stream at `LOAD`.
const STREAM_BYTES_PER_S: u64 = 4_100_000;

fn start_cluster(topology: Topology) -> Cluster {
    let mut topology = separate_roles(topology);
    topology.snapshots.replay_bytes_min = u64::MAX;
    let mut cluster = Cluster::start(topology, 1);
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

/// Returns the most writes of feed messages in one second, from a source and from a consumer to one peer.
fn count_peak_writes(cluster: &mut Cluster) -> [usize; 2] {
    cluster.run_for(2 * SECOND);
    let messages = record_messages(cluster, |envelope| match envelope.message {
        _ if envelope.source == envelope.destination => None,
        NodeMessage::Feed(_) | NodeMessage::FeedHeartbeat { .. } => {
            Some((0, envelope.source, envelope.destination))
        }
        NodeMessage::FeedRequest { .. } => Some((1, envelope.source, envelope.destination)),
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
    let mut cluster =
        start_cluster(Topology { lane_count: 12, replica_count: 12, ..Topology::default() });
    let [feed_count, request_count] = count_peak_writes(&mut cluster);
    assert!(feed_count <= 126 && request_count <= 11);
    cluster.stop_load();
    let [feed_count, request_count] = count_peak_writes(&mut cluster);
    assert!(feed_count <= 2 * 43 && request_count <= 11);
    for replica in cluster.list_nodes_with_role(Role::Replica) {
        assert_eq!(get_counters(&cluster, replica).duplicate_bytes, 0);
    }
}
