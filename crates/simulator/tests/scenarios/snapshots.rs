//! Replicas that restart from their own snapshots, and that catch up from their peers'.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use lanecast_protocol::{
    HistoryPolicy, NodeId, NodeMessage, Position, RelayMessage, ReplicaMessage, ResultCode, Role,
    SnapshotMessage, TransferStatus,
};
use lanecast_replica_core::SnapshotOptions;
use lanecast_simulator::{Cluster, Delivery, Envelope, Load, RareState, Topology};

use crate::support::*;

/// With chunks of this size, the state needs more than one window.
const CHUNK_BYTES: u32 = 3;

fn build_topology(snapshot_interval_s: f64) -> Topology {
    let mut topology = build_single_lane_topology();
    topology.retention.snapshot_interval_s = snapshot_interval_s;
    topology.snapshots = SnapshotOptions { chunk_bytes: CHUNK_BYTES, replay_bytes_min: 0 };
    topology
}

/// Returns a loaded cluster whose first replica has been down for `duration_s`, and that replica.
fn start_with_lagging_replica(topology: Topology, duration_s: f64) -> (Cluster, NodeId) {
    let mut cluster = Cluster::start(topology, 1);
    let lagging_replica = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.crash_node(lagging_replica);
    cluster.start_load(Load { rate: 50.0, ..Load::default() });
    cluster.run_for(Duration::from_secs_f64(duration_s));
    (cluster, lagging_replica)
}

/// Drops the log that is sent to `replica`, so that it cannot catch up by replay meanwhile.
fn drop_feeds_until_restored(cluster: &mut Cluster, replica: NodeId) {
    cluster.add_filter(move |envelope| match envelope.message.as_feed() {
        Some(feed) if envelope.destination.node == replica => {
            let is_old = feed.entries.first().is_some_and(|entry| entry.round.0 < 200);
            if is_old { Delivery::Drop } else { Delivery::Deliver }
        }
        _ => Delivery::Deliver,
    });
}

fn find_chunk_index(envelope: &Envelope) -> Option<u64> {
    match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::Chunk {
            index, ..
        })) => Some(index),
        _ => None,
    }
}

fn wait_until_restored(cluster: &mut Cluster, replica: NodeId) {
    cluster.wait_until(TIMEOUT, "the restore", |cluster| {
        cluster.get_snapshot_status(replica).transfer_count > 0
    });
}

#[test]
fn restart_uses_the_newest_intact_snapshot_and_old_ones_are_deleted() {
    let (mut cluster, _) = start_with_lagging_replica(build_topology(0.4), 3.0);
    let replica = cluster.list_nodes_with_role(Role::Replica)[1];
    cluster.wait_until(TIMEOUT, "two snapshots", |cluster| {
        cluster.list_snapshot_files(replica).len() == 4
    });
    let latest = cluster.get_snapshot_status(replica).latest.unwrap().position;
    cluster.restart_node(replica);
    assert_eq!(cluster.get_applied_position(replica), latest);

    // The newest state file, and then the manifest that has become the newest.
    let mut position = latest;
    for file_index in [3, 0] {
        let path = cluster.list_snapshot_files(replica).remove(file_index);
        cluster.crash_node(replica);
        cluster.damage_file(replica, &path, |bytes| bytes[100] ^= 1);
        cluster.start_node(replica);
        assert!(cluster.get_applied_position(replica) < position);
        position = cluster.get_applied_position(replica);
    }
    assert_eq!(position, Position(0));
    assert_recovery(&mut cluster);
}

#[test]
fn replica_chooses_replay_or_a_periodic_or_a_fresh_snapshot_by_cost() {
    for (interval_s, down_s, transfer_count, is_fresh) in
        [(60.0, 1.5, 0, false), (2.0, 6.2, 1, false), (60.0, 6.2, 1, true), (4.0, 7.5, 1, true)]
    {
        let (mut cluster, lagging_replica) =
            start_with_lagging_replica(build_topology(interval_s), down_s);
        let position = Position(cluster.get_order().len() as u64);
        if transfer_count > 0 {
            drop_feeds_until_restored(&mut cluster, lagging_replica);
        }
        cluster.start_node(lagging_replica);
        cluster.wait_until(TIMEOUT, "the catch-up", |cluster| {
            cluster.get_applied_position(lagging_replica) > position
        });
        cluster.run_for(Duration::from_millis(20));
        let status = cluster.get_snapshot_status(lagging_replica);
        let actual = (
            status.transfer_count,
            status.latest.is_some_and(|latest| latest.position >= position),
        );
        assert_eq!(actual, (transfer_count, is_fresh), "interval_s={interval_s} down_s={down_s}");
        assert_recovery(&mut cluster);
    }
}

#[test]
fn peers_that_are_seconds_behind_take_a_fresh_snapshot() {
    let (mut cluster, lagging_replica) = start_with_lagging_replica(build_topology(30.0), 50.0);
    let are_feeds_dropped = Rc::new(Cell::new(true));
    let is_dropped = are_feeds_dropped.clone();
    cluster.add_filter(move |envelope| match envelope.message.as_feed() {
        Some(_) if is_dropped.get() => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    drop_feeds_until_restored(&mut cluster, lagging_replica);
    cluster.run_for(Duration::from_secs(2));
    let head = Position(cluster.get_order().len() as u64);
    cluster.start_node(lagging_replica);
    cluster.run_for(Duration::from_secs(2));
    are_feeds_dropped.set(false);
    wait_until_restored(&mut cluster, lagging_replica);
    let position =
        cluster.get_snapshot_status(lagging_replica).latest.map(|latest| latest.position);
    let applied = cluster.get_applied_position(lagging_replica);
    assert!(applied >= head, "applied={applied} head={head} snapshot={position:?}");
    assert_recovery(&mut cluster);
}

#[test]
fn download_that_is_interrupted_at_any_chunk_continues_from_another_donor() {
    let is_interrupted = |&first_lost_index: &u64| {
        let (mut cluster, lagging_replica) = start_with_lagging_replica(build_topology(3.0), 3.2);
        drop_feeds_until_restored(&mut cluster, lagging_replica);
        let (first_donor, chunks) = (Cell::new(None), Rc::new(RefCell::new(Vec::new())));
        let delivered = chunks.clone();
        cluster.add_filter(move |envelope| {
            let (Some(index), donor) = (find_chunk_index(envelope), envelope.source.node) else {
                return Delivery::Deliver;
            };
            first_donor.set(first_donor.get().or(Some(donor)));
            if first_donor.get() == Some(donor) && index >= first_lost_index {
                return Delivery::Drop;
            }
            delivered.borrow_mut().push((index, donor));
            Delivery::Deliver
        });
        cluster.start_node(lagging_replica);
        wait_until_restored(&mut cluster, lagging_replica);
        assert_recovery(&mut cluster);
        assert_eq!(cluster.get_snapshot_status(lagging_replica).transfer_count, 1);
        let (indexes, _): (BTreeSet<u64>, BTreeSet<NodeId>) =
            chunks.borrow().iter().copied().unzip();
        assert_eq!(indexes.len(), chunks.borrow().len(), "a chunk was sent twice");
        indexes.contains(&first_lost_index)
    };
    assert!((0..).take_while(is_interrupted).count() > 40);
}

/// The chunks that were received are unsynced, so any of their sectors may be lost.
#[test]
fn download_that_loses_power_at_any_chunk_ends_with_one_restore() {
    let is_interrupted = |&chunk_count: &u64| {
        let (mut cluster, lagging_replica) = start_with_lagging_replica(build_topology(3.0), 3.2);
        drop_feeds_until_restored(&mut cluster, lagging_replica);
        let filter = cluster.add_filter(move |envelope| match find_chunk_index(envelope) {
            Some(index) if index >= chunk_count => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        cluster.start_node(lagging_replica);
        let expected_bytes = chunk_count * u64::from(CHUNK_BYTES);
        cluster.wait_until(TIMEOUT, "the chunks arrive", |cluster| {
            let status = cluster.get_snapshot_status(lagging_replica);
            match status.transfer {
                Some(TransferStatus::Downloading { received_bytes, .. }) => {
                    received_bytes == expected_bytes
                }
                _ => status.transfer_count > 0,
            }
        });
        if cluster.get_snapshot_status(lagging_replica).transfer_count > 0 {
            return false;
        }
        cluster.cut_power(lagging_replica);
        cluster.remove_filter(filter);
        cluster.start_node(lagging_replica);
        wait_until_restored(&mut cluster, lagging_replica);
        assert_recovery(&mut cluster);
        let transfer_count = cluster.get_snapshot_status(lagging_replica).transfer_count;
        assert_eq!(transfer_count, 1, "chunk_count={chunk_count}");
        true
    };
    assert!((0..).take_while(is_interrupted).count() > 40);
}

#[test]
fn download_resumes_after_a_restart_and_shows_its_progress() {
    let (mut cluster, lagging_replica) = start_with_lagging_replica(build_topology(6.0), 6.1);
    drop_feeds_until_restored(&mut cluster, lagging_replica);
    let filter = cluster.add_filter(|envelope| match find_chunk_index(envelope) {
        Some(20..) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.start_node(lagging_replica);
    cluster.wait_until(TIMEOUT, "20 chunks", |cluster| {
        matches!(
            cluster.get_snapshot_status(lagging_replica).transfer,
            Some(TransferStatus::Downloading { received_bytes: 60, .. })
        )
    });
    cluster.run_for(Duration::from_millis(30));
    cluster.remove_filter(filter);
    cluster.restart_node(lagging_replica);
    let indexes = record_messages(&mut cluster, find_chunk_index);
    wait_until_restored(&mut cluster, lagging_replica);
    assert_eq!(indexes.borrow().iter().min(), Some(&20));
    assert_eq!(cluster.get_coverage().get_count(RareState::ResumedDownload), 1);
    assert_recovery(&mut cluster);
}

#[test]
fn donor_with_a_damaged_snapshot_drops_it() {
    let (mut cluster, lagging_replica) = start_with_lagging_replica(build_topology(6.0), 6.1);
    let donor = cluster.list_nodes_with_role(Role::Replica)[1];
    let path = cluster.list_snapshot_files(donor).pop().unwrap();
    cluster.damage_file(donor, &path, |bytes| bytes[300] ^= 1);
    drop_feeds_until_restored(&mut cluster, lagging_replica);
    cluster.start_node(lagging_replica);
    wait_until_restored(&mut cluster, lagging_replica);
    assert!(!cluster.list_snapshot_files(donor).contains(&path));
    assert_recovery(&mut cluster);
}

#[test]
fn old_results_come_from_other_replicas_until_they_are_backfilled() {
    let topology =
        Topology { replica_count: 5, region_count: 1, gateway_count: 1, ..build_topology(60.0) };
    let mut cluster = Cluster::start(topology, 1);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    let (lagging_replicas, donor) = (&replicas[..3], replicas[3]);
    lagging_replicas.iter().for_each(|&lagging_replica| cluster.wipe_disk(lagging_replica));
    let client = cluster.get_bank(LANE);
    let calls = Vec::from_iter((0..2000).map(|_| {
        let id = cluster.generate_id();
        cluster.submit_transaction(client, &id, b"malformed")
    }));
    cluster.run_for(Duration::from_secs(5));
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::ResultBlocks {
            ..
        })) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    for &lagging_replica in lagging_replicas {
        drop_feeds_until_restored(&mut cluster, lagging_replica);
        cluster.start_node(lagging_replica);
    }
    lagging_replicas
        .iter()
        .for_each(|&lagging_replica| wait_until_restored(&mut cluster, lagging_replica));
    // It has confirmed the donor's snapshot.
    cluster.crash_node(replicas[4]);
    let assert_old_results = |cluster: &mut Cluster| {
        cluster.restart_node(cluster.list_nodes_with_role(Role::Gateway)[0]);
        for &call in calls.iter().step_by(333) {
            let retry = cluster.resubmit_call(call, client);
            assert_ne!(cluster.wait_for_result(retry, TIMEOUT), ResultCode::SUCCESS);
        }
    };
    assert_old_results(&mut cluster);
    cluster.cut_power(lagging_replicas[0]);
    cluster.start_node(lagging_replicas[0]);
    let count_missing =
        |cluster: &Cluster, node| cluster.get_snapshot_status(node).missing_result_block_count;
    assert!(
        lagging_replicas
            .iter()
            .all(|&lagging_replica| count_missing(&cluster, lagging_replica) == 5)
    );

    cluster.remove_filter(filter);
    cluster.wait_until(TIMEOUT, "the backfill", |cluster| {
        lagging_replicas.iter().all(|&node| count_missing(cluster, node) == 0)
    });
    cluster.crash_node(donor);
    lagging_replicas.iter().for_each(|&lagging_replica| cluster.restart_node(lagging_replica));
    assert_old_results(&mut cluster);
}

/// The download takes many times the retention and the snapshot interval.
#[test]
fn transfer_that_outlasts_log_retention_needs_one_snapshot() {
    let mut topology = Topology { wal_segment_bytes: 16 << 10, ..build_topology(0.2) };
    topology.snapshots.replay_bytes_min = u64::MAX;
    let retention = &mut topology.retention;
    (retention.history, retention.log_retention_s) = (HistoryPolicy::Discard, 0.0);
    retention.checkpoint_interval_s = 0.2;
    let (mut cluster, lagging_replica) = start_with_lagging_replica(topology, 8.0);
    let trimmed_indexes =
        record_messages(&mut cluster, |envelope| match envelope.message.as_relay_message() {
            Some(&RelayMessage::FeedTrimmed { first_index, .. }) => Some(first_index),
            _ => None,
        });
    cluster.add_filter(|envelope| match find_chunk_index(envelope) {
        Some(index) => Delivery::Delay(Duration::from_millis(400 * index)),
        None => Delivery::Deliver,
    });
    cluster.start_node(lagging_replica);
    cluster.run_for(Duration::from_secs(12));
    assert!(!trimmed_indexes.take().is_empty(), "the log was not trimmed");
    assert_eq!(cluster.get_snapshot_status(lagging_replica).transfer_count, 0);
    cluster.run_for(Duration::from_secs(25));
    let donor = cluster.list_nodes_with_role(Role::Replica)[1];
    assert!(
        cluster.get_applied_position(lagging_replica).0 + 10
            > cluster.get_applied_position(donor).0
    );
    assert_eq!(cluster.get_snapshot_status(lagging_replica).transfer_count, 1);

    // The hold and the lease have ended.
    cluster.run_for(Duration::from_secs(12));
    assert!(cluster.list_snapshot_files(donor).len() <= 6);
    assert!(cluster.list_wal_files(get_members(&cluster)[0]).len() < 10);
    assert_recovery(&mut cluster);
}

#[test]
fn replica_behind_the_trimmed_log_takes_a_stored_snapshot_while_the_order_is_stalled() {
    let mut topology = build_trimming_topology(HistoryPolicy::Discard, 1);
    topology.retention.snapshot_interval_s = 6.0;
    let (mut cluster, lagging_replica) = start_with_lagging_replica(topology, 11.0);
    let expected = cluster.get_applied_position(cluster.list_nodes_with_role(Role::Replica)[1]);
    cluster.run_for(Duration::from_millis(200));
    get_members(&cluster)[1..].iter().for_each(|&member| cluster.crash_node(member));
    cluster.start_node(lagging_replica);
    cluster.wait_until(Duration::from_secs(20), "the catch-up", |cluster| {
        cluster.get_applied_position(lagging_replica) >= expected
    });
    assert_eq!(cluster.get_snapshot_status(lagging_replica).transfer_count, 1);
    assert_recovery(&mut cluster);
}
