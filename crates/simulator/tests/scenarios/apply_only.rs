//! Replicas that receive only the operations of batches, beside ones that receive every byte.

use std::time::Duration;

use lanecast_protocol::{
    BatchFormat, ClientId, ColumnSelection, Endpoint, EntryId, ErrorKind, FeedCursor, FeedPriority,
    LogIndex, NodeId, NodeMessage, Position, RelayMessage, ReplicaMessage, Role,
};
use lanecast_simulator::{Cluster, Envelope, Load, NodeLimits, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load =
    Load { rate: 1000.0, retry_ratio: 0.0, conflict_ratio: 0.0, memo_bytes_max: 4000 };

/// Starts two full replicas per region, and enough apply-only ones for a tree.
fn start_cluster(log_cache_mib: u64) -> (Cluster, Vec<NodeId>) {
    let mut topology =
        Topology { replica_count: 21, apply_only_replica_count: 15, ..Topology::default() };
    (topology.settings.compression, topology.settings.log_cache_mib) = (false, log_cache_mib);
    topology.has_mixed_splits = false;
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.start_load(LOAD);
    cluster.run_for(SECOND);
    let apply_only = cluster.list_nodes_with_role(Role::Replica).split_off(6);
    (cluster, apply_only)
}

/// Returns the share of the batches' bytes that `replicas` receive during `run`, and whether one of them has
/// forwarded a partial batch to another node.
fn measure_received_share(
    cluster: &mut Cluster,
    replicas: &[NodeId],
    run: impl FnOnce(&mut Cluster),
) -> (f64, bool) {
    let replicas = replicas.to_vec();
    let feeds = record_messages(cluster, move |envelope| {
        let feed = envelope.message.as_feed()?;
        let is_forwarded = replicas.contains(&envelope.source.node);
        replicas.contains(&envelope.destination.node).then(|| (is_forwarded, feed.entries.clone()))
    });
    run(cluster);
    let (mut received_bytes, mut record_bytes, mut has_forwarded) = (0, 0, false);
    for (is_forwarded, entries) in feeds.take() {
        for batch in entries.iter().map(|entry| &entry.batch) {
            received_bytes += batch.as_bytes().len();
            record_bytes += batch.get_record_bytes();
            has_forwarded |= is_forwarded && batch.get_format() == BatchFormat::Partial;
        }
    }
    assert!(record_bytes > 1 << 20, "record_bytes={record_bytes}");
    (received_bytes as f64 / record_bytes as f64, has_forwarded)
}

#[track_caller]
fn assert_equal_hashes(cluster: &mut Cluster) {
    cluster.stop_load();
    cluster.wait_until_converged(TIMEOUT);
    let hashes =
        Vec::from_iter(cluster.list_nodes_with_role(Role::Replica).into_iter().map(|node| {
            let status = cluster.find_replica(node).expect("every replica runs").build_status();
            (status.applied.position, status.chain_hash, status.state_digest, status.halt_reason)
        }));
    assert!(hashes.iter().all(|hash| *hash == hashes[0] && hash.3.is_none()), "{hashes:?}");
}

#[test]
fn apply_only_replicas_receive_and_forward_only_operations() {
    let (mut cluster, apply_only) = start_cluster(16);
    let (share, has_forwarded) =
        measure_received_share(&mut cluster, &apply_only, |cluster| cluster.run_for(SECOND));
    assert!(share < 0.1 && has_forwarded, "share={share} has_forwarded={has_forwarded}");
    let full = &cluster.list_nodes_with_role(Role::Replica)[..6];
    let (share, _) = measure_received_share(&mut cluster, full, |cluster| cluster.run_for(SECOND));
    assert!(share >= 1.0, "share={share}");
    assert_equal_hashes(&mut cluster);
}

#[test]
fn apply_only_replicas_catch_up_on_operations_from_the_disks() {
    let (mut cluster, apply_only) = start_cluster(0);
    apply_only.iter().for_each(|&node| cluster.cut_power(node));
    cluster.run_for(SECOND);
    let (share, _) = measure_received_share(&mut cluster, &apply_only, |cluster| {
        cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
        cluster.run_for(SECOND);
        assert_equal_hashes(cluster);
    });
    assert!(share < 0.1, "share={share}");
}

#[test]
fn apply_only_forwarder_refuses_a_consumer_that_needs_other_columns() {
    const STREAM_ID: u64 = 7;
    let (mut cluster, apply_only) = start_cluster(16);
    let [source, destination] = [cluster.list_nodes_with_role(Role::Replica)[0], apply_only[0]]
        .map(|node| Endpoint { node, role: Role::Replica });
    let replies =
        record_messages(&mut cluster, |envelope| match envelope.message.as_relay_message()? {
            RelayMessage::Feed(feed) if feed.stream_id == STREAM_ID => Some(None),
            &RelayMessage::FeedTrimmed { stream_id: STREAM_ID, first_index, .. } => {
                Some(Some(first_index))
            }
            _ => None,
        });
    for columns in [ColumnSelection::All, ColumnSelection::Operations { split_fingerprint: 1 }] {
        let cursor = FeedCursor {
            lane: LANE,
            priority: FeedPriority::Fallback,
            columns,
            range_id: 1,
            received_bytes: 0,
            credit_end_bytes: u64::MAX,
            committed: cluster.get_committed_entries(LANE).last().unwrap().compute_id(),
            last_index: LogIndex(u64::MAX),
            frontier: EntryId::default(),
        };
        let request = RelayMessage::FeedRequest { stream_id: STREAM_ID, cursors: vec![cursor] };
        let message = NodeMessage::Replica(ReplicaMessage::Relay(request));
        cluster.inject_message(Envelope { source, destination, message, generation_id: 0 });
        cluster.run_for(SECOND / 4);
        assert_eq!(replies.take(), [Some(LogIndex(u64::MAX))]);
    }
}

/// A process keeps its kind until it restarts, while its peers route by the new revision.
#[test]
fn replicas_follow_while_their_kinds_change() {
    let (mut cluster, apply_only) = start_cluster(16);
    cluster
        .revise_config(|config| config.nodes.iter_mut().for_each(|node| node.apply_only = false));
    cluster.distribute_config();
    for &node in &apply_only[..6] {
        cluster.restart_node(node);
        cluster.run_for(SECOND / 2);
    }
    assert_equal_hashes(&mut cluster);
}

/// Starts one full replica, two for each of four shards, and three that only apply.
fn start_sharded_cluster() -> Cluster {
    let mut topology = Topology {
        region_count: 1,
        lane_count: 8,
        replica_count: 12,
        apply_only_replica_count: 11,
        shard_replica_count: 8,
        tail_shard_count: 4,
        has_mixed_splits: false,
        ..Topology::default()
    };
    topology.settings.compression = false;
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    cluster.start_load(LOAD);
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn replicas_of_a_shard_receive_its_bytes_and_serve_it_without_a_full_replica() {
    let mut cluster = start_sharded_cluster();
    let (full_replica, sources) = (cluster.list_full_replicas()[0], cluster.list_shard_replicas());
    cluster.cut_power(full_replica);
    // The restarted replicas read their tails' first positions from the lanes.
    sources[..4].iter().for_each(|&(replica, _)| cluster.restart_node(replica));
    cluster.run_for(SECOND);
    let replicas = Vec::from_iter(sources.iter().map(|&(replica, _)| replica));
    let mut tails = Vec::new();
    let (share, _) = measure_received_share(&mut cluster, &replicas, |cluster| {
        for &(replica, shard) in &sources {
            for client_id in [ClientId::OPERATOR, ClientId(1), ClientId(2), ClientId(3)] {
                tails.push(cluster.open_shard_tail((replica, Some(shard)), client_id, Position(0)));
            }
        }
        cluster.run_for(2 * SECOND);
    });
    assert!((0.25..0.35).contains(&share), "share={share}");
    cluster.start_node(full_replica);
    assert_equal_hashes(&mut cluster);
    cluster.run_for(SECOND / 4);
    for tail in tails.into_iter().map(|tail| cluster.get_tail(tail)) {
        assert_eq!((tail.position.0, tail.error), (cluster.get_order().len() as u64, None));
    }
}

#[test]
fn replica_of_a_shard_refuses_other_tails() {
    let mut cluster = start_sharded_cluster();
    let (replica, own_shard) = cluster.list_shard_replicas()[0];
    let missing = ErrorKind::HistoryUnavailable { earliest_position: Position(u64::MAX) };
    for (shard, expected) in [
        (None, missing),
        ("2/4".parse().ok(), missing),
        ("1/2".parse().ok(), missing),
        (Some(lanecast_protocol::TailShard { count: 0, ..own_shard }), ErrorKind::Invalid),
    ] {
        let tail = cluster.open_shard_tail((replica, shard), ClientId::OPERATOR, Position(0));
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.get_tail(tail).error, Some(expected), "shard={shard:?}");
    }
}

#[test]
fn lagging_replica_ends_the_old_tails_of_its_shard_and_serves_new_ones() {
    let mut cluster = start_sharded_cluster();
    let sources = cluster.list_shard_replicas();
    let open_tail = |cluster: &mut Cluster, (replica, shard)| {
        let from = cluster.get_applied_position(replica);
        (cluster.open_shard_tail((replica, Some(shard)), ClientId::OPERATOR, from), from)
    };
    let [(slow_tail, _), (peer_tail, _)] =
        [0, 4].map(|index| open_tail(&mut cluster, sources[index]));
    cluster.run_for(SECOND);
    // The replica receives about 600 KB/s.
    let limits = NodeLimits { cpu_bytes_per_s: Some(350_000), ..NodeLimits::default() };
    cluster.set_node_limits(sources[0].0, limits);
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.get_tail(slow_tail).error, Some(ErrorKind::Unavailable));
    let peer_tail = cluster.get_tail(peer_tail);
    assert!(
        peer_tail.error.is_none() && peer_tail.position.0 + 200 > cluster.get_order().len() as u64
    );
    let (new_tail, from) = open_tail(&mut cluster, sources[0]);
    cluster.run_for(3 * SECOND);
    let new_tail = cluster.get_tail(new_tail);
    assert!(new_tail.error.is_none() && new_tail.position > from, "{new_tail:?}");
}
