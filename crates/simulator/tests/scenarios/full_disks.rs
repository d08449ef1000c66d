//! Lane nodes whose logs fill their disks, and replicas that hold those logs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_protocol::{
    HistoryPolicy, LaneMessage, LogIndex, NodeId, NodeMessage, ReplicaMessage, Role,
    SnapshotMessage, TransferStatus,
};
use lanecast_replica_core::SnapshotOptions;
use lanecast_simulator::{ArchiveLink, Cluster, Delivery, Load, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load =
    Load { rate: 100.0, retry_ratio: 0.0, conflict_ratio: 0.0, memo_bytes_max: 8000 };
/// About 6 s of `LOAD`.
const WAL_BYTES_MAX: u64 = 3 << 20;

fn build_topology(history: HistoryPolicy) -> Topology {
    let snapshots = SnapshotOptions { chunk_bytes: 3, replay_bytes_min: u64::MAX };
    Topology { snapshots, wal_segment_bytes: 256 << 10, ..build_trimming_topology(history, 1) }
}

fn limit_disks(cluster: &mut Cluster) {
    get_members(cluster).into_iter().for_each(|node| cluster.limit_wal_bytes(node, WAL_BYTES_MAX));
}

fn get_first_index(cluster: &Cluster, node: NodeId) -> LogIndex {
    cluster.find_member(node, LANE).unwrap().get_log().get_first_index()
}

/// Returns a loaded cluster, and a replica behind its trimmed log that gets a chunk every `chunk_interval`.
fn start_download(chunk_interval: Duration) -> (Cluster, NodeId) {
    let mut cluster = Cluster::start(build_topology(HistoryPolicy::Discard), 1);
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.crash_node(replica);
    cluster.start_load(LOAD);
    cluster.run_for(4 * SECOND);
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::Chunk {
            index, ..
        })) => Delivery::Delay(chunk_interval * index as u32),
        _ => Delivery::Deliver,
    });
    cluster.start_node(replica);
    (cluster, replica)
}

#[test]
fn slow_download_fills_no_disk() {
    let (mut cluster, replica) = start_download(SECOND / 2);
    limit_disks(&mut cluster);
    let peers = &cluster.list_nodes_with_role(Role::Replica)[1..];
    let gap = measure_gap(&mut cluster, peers, 15 * SECOND);
    assert!(gap < SECOND / 4, "gap={gap:?}");
    let transfer = cluster.get_snapshot_status(replica).transfer;
    assert!(matches!(transfer, Some(TransferStatus::Downloading { .. })), "{transfer:?}");
    cluster.heal_network();
    cluster.run_for(30 * SECOND);
    assert_recovery(&mut cluster);
}

/// The pause stands for the restore of a large state, which blocks the replica's thread.
#[test]
fn restore_that_takes_longer_than_its_download_needs_one_snapshot() {
    let (mut cluster, replica) = start_download(SECOND / 30);
    cluster.start_load(Load { memo_bytes_max: 100, ..LOAD });
    cluster.wait_until(3 * TIMEOUT, "the restore", |cluster| {
        cluster.get_snapshot_status(replica).transfer_count == 1
    });
    cluster.pause_node(replica);
    cluster.run_for(35 * SECOND);
    cluster.resume_node(replica);
    let head = cluster.get_order().len() as u64;
    cluster.wait_until(TIMEOUT, "the catch-up", |cluster| {
        cluster.get_applied_position(replica).0 > head
    });
    assert_eq!(cluster.get_snapshot_status(replica).transfer_count, 1);
    assert_recovery(&mut cluster);
}

#[test]
fn members_that_restart_on_full_disks_trim_once_the_archive_returns() {
    let faults: [fn(&mut Cluster, NodeId); 2] = [Cluster::crash_node, Cluster::cut_power];
    for (index, stop_node) in faults.into_iter().enumerate() {
        println!("fault_index={index}");
        let mut topology = build_topology(HistoryPolicy::Archive);
        topology.retention.archive_url = Some("memory".to_owned());
        // The members restart before they have flushed the IDs of their last batches.
        topology.id_index.memtable_age_max = 3 * SECOND;
        let mut cluster = Cluster::start(topology, 1);
        let (members, replicas) =
            (get_members(&cluster), cluster.list_nodes_with_role(Role::Replica));
        let link = ArchiveLink { failure_ratio: 1.0, ..ArchiveLink::default() };
        replicas.iter().for_each(|&node| cluster.set_archive_link(node, link));
        limit_disks(&mut cluster);
        cluster.start_load(LOAD);
        cluster.run_for(4 * SECOND);
        let is_stalled = |_| measure_gap(&mut cluster, &replicas, SECOND / 2) > SECOND * 2 / 5;
        assert!((0..20).any(is_stalled), "the disks are not full");
        cluster.stop_load();
        members.into_iter().for_each(|node| stop_node(&mut cluster, node));
        members.into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(SECOND);
        replicas.iter().for_each(|&node| cluster.set_archive_link(node, ArchiveLink::default()));
        cluster.wait_until(3 * TIMEOUT, "all members trim", |cluster| {
            members.iter().all(|&node| get_first_index(cluster, node) > LogIndex(1))
        });
        assert_recovery(&mut cluster);
    }
}

#[test]
fn replica_continues_after_a_sole_member_has_trimmed_past_its_delayed_request() {
    let defaults = build_trimming_topology(HistoryPolicy::Discard, 1);
    let mut cluster = Cluster::start(Topology { member_count: 1, ..defaults }, 1);
    let (member, replica) =
        (cluster.list_members(LANE)[0], cluster.list_nodes_with_role(Role::Replica)[0]);
    cluster.start_load(Load { rate: 50.0, ..Load::default() });
    cluster.run_for(2 * SECOND);
    let first_needed = Rc::new(Cell::new(None));
    let needed = first_needed.clone();
    let filter = cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(message) if envelope.source.node == replica => {
            if let LaneMessage::FeedRequest { cursors, .. } = message {
                needed.set(needed.get().or(cursors.first().map(|cursor| cursor.committed.index)));
            }
            Delivery::Hold
        }
        _ => Delivery::Deliver,
    });
    cluster.wait_until(TIMEOUT, "the trim", |cluster| {
        first_needed.get().is_some_and(|index| get_first_index(cluster, member) > index.next())
    });
    // Nothing more is trimmed, and the cursor's lease expires.
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::RetentionReport { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(SECOND);
    cluster.remove_filter(filter);
    cluster.release_held_messages();
    measure_delivery(&mut cluster);
    assert_eq!(cluster.get_snapshot_status(replica).transfer_count, 0);
    assert_recovery(&mut cluster);
}

/// At the least rate, each snapshot would outlast the interval, and the logs would span three intervals.
#[test]
fn large_snapshots_end_within_half_of_their_interval() {
    let mut topology = Topology { replica_count: 1, ..build_single_lane_topology() };
    topology.retention.snapshot_interval_s = 1.0;
    let mut cluster = Cluster::start(topology, 1);
    let replica = cluster.list_nodes_with_role(Role::Replica)[0];
    open_accounts(&mut cluster, 40);
    cluster.run_for(2 * SECOND);
    let interval_count = cluster.get_config().get_snapshot_round_count();
    for _ in 0..30 {
        cluster.run_for(SECOND / 10);
        let latest = cluster.get_snapshot_status(replica).latest.unwrap();
        let round_count = cluster.get_complete_round().0 - latest.round.0;
        assert!(round_count < interval_count * 3 / 2, "round_count={round_count}");
    }
}
