//! The archive under faults, and tails across trimmed logs. The simulator checks each segment and
//! each frame of a tail against the global order.

mod faults;
mod policy_change;
mod pruning;
mod workers;

use std::time::Duration;

use lanecast_archive::ArchivedBatch;
use lanecast_protocol::{
    ArchiveStatus, ClientId, ErrorKind, HistoryPolicy, NodeId, Position, RetentionConfig, Role,
    TransferStatus,
};
use lanecast_simulator::{ArchiveLink, Cluster, Load, RareState, TailState, Topology};

use crate::support::*;

/// Longer than a replica keeps batches in memory.
const HISTORY_DURATION: Duration = Duration::from_secs(12);
const UNREACHABLE: ArchiveLink = ArchiveLink { delay_max: Duration::ZERO, failure_ratio: 1.0 };

fn build_retention(history: HistoryPolicy) -> RetentionConfig {
    RetentionConfig {
        history,
        archive_url: Some("memory".to_owned()),
        log_retention_s: 0.0,
        snapshot_interval_s: 0.5,
        checkpoint_interval_s: 0.2,
    }
}

fn start_loaded_cluster(history: HistoryPolicy) -> (Cluster, Vec<NodeId>) {
    let retention = build_retention(history);
    let topology = Topology { retention, wal_segment_bytes: 16 << 10, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load::default());
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    (cluster, replicas)
}

fn get_end(cluster: &Cluster) -> Position {
    Position(cluster.get_order().len() as u64)
}

fn get_archive_status(cluster: &Cluster, replica: NodeId) -> ArchiveStatus {
    *cluster.find_replica(replica).unwrap().build_status().archive.unwrap()
}

fn list_writers(cluster: &Cluster, replicas: &[NodeId]) -> Vec<NodeId> {
    replicas
        .iter()
        .copied()
        .filter(|&replica| get_archive_status(cluster, replica).is_writing)
        .collect()
}

#[track_caller]
fn wait_until_archived(cluster: &mut Cluster, timeout_s: u64) {
    let end = get_end(cluster);
    cluster.wait_until(Duration::from_secs(timeout_s), "the archive holds the order", |cluster| {
        cluster.get_archived_position() >= end
    });
}

/// Runs a tail until it fails or reaches the current end of the order.
fn run_tail(cluster: &mut Cluster, replica: NodeId, client: u32, from: Position) -> TailState {
    let (tail, end) = (cluster.open_tail(replica, ClientId(client), from), get_end(cluster));
    cluster.wait_until(TIMEOUT, "the tail ends", |cluster| {
        cluster.get_tail(tail).position >= end || cluster.get_tail(tail).error.is_some()
    });
    cluster.get_tail(tail).clone()
}

#[test]
fn one_replica_writes_and_another_region_takes_over() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(HISTORY_DURATION);
    wait_until_archived(&mut cluster, 2);
    assert_eq!(list_writers(&cluster, &replicas), replicas[..1]);

    cluster.isolate_region("east");
    cluster.set_archive_link(replicas[0], UNREACHABLE);
    cluster.run_for(Duration::from_secs(2));
    wait_until_archived(&mut cluster, 6);

    cluster.heal_all();
    cluster.run_for(HISTORY_DURATION);
    wait_until_archived(&mut cluster, 2);
    assert_eq!(list_writers(&cluster, &replicas), replicas[1..2]);
}

#[test]
fn unreachable_store_holds_back_only_trimming() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(Duration::from_secs(2));
    replicas.iter().for_each(|&node| cluster.set_archive_link(node, UNREACHABLE));
    cluster.run_for(2 * HISTORY_DURATION);
    let (archived, end) = (cluster.get_archived_position(), get_end(&cluster));
    assert!(archived.0 < end.0 / 4, "archived={archived} end={end}");
    for &node in &replicas {
        cluster.wait_until(Duration::from_millis(200), "apply", |cluster| {
            cluster.get_applied_position(node) >= end
        });
        assert!(get_archive_status(&cluster, node).failure.is_some());
    }
    cluster.heal_all();
    wait_until_archived(&mut cluster, 5);
    cluster.wait_until(Duration::from_secs(2), "no replica reports a failure", |cluster| {
        replicas.iter().all(|&node| get_archive_status(cluster, node).failure.is_none())
    });
}

#[test]
fn replica_that_restored_a_snapshot_continues_the_archive_without_a_gap() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(Duration::from_secs(2));
    replicas.iter().for_each(|&node| cluster.set_archive_link(node, UNREACHABLE));
    cluster.cut_power(replicas[2]);
    cluster.wipe_disk(replicas[2]);
    cluster.run_for(HISTORY_DURATION);
    cluster.start_node(replicas[2]);
    cluster.set_archive_link(replicas[2], ArchiveLink::default());
    wait_until_archived(&mut cluster, 15);
    assert_eq!(
        cluster.find_replica(replicas[2]).unwrap().build_status().snapshots.transfer_count,
        1
    );
    assert_eq!(run_tail(&mut cluster, replicas[2], 0, Position(0)).error, None);
}

#[test]
fn slow_writer_loses_its_race_without_a_fork() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    for _ in 0..4 {
        cluster.run_for(Duration::from_secs(2));
        // The append of this block's segment is the first slow request.
        let block_count = cluster.get_written_block_count();
        cluster.wait_until(TIMEOUT, "a block is written", |cluster| {
            cluster.get_written_block_count() > block_count
        });
        let writer = list_writers(&cluster, &replicas)[0];
        let slow_link = ArchiveLink { delay_max: Duration::from_secs(20), failure_ratio: 0.0 };
        cluster.set_archive_link(writer, slow_link);
        cluster.run_for(Duration::from_secs(40));
        cluster.heal_all();
    }
    wait_until_archived(&mut cluster, 30);
    assert!(cluster.get_coverage().get_count(RareState::ArchiveRaceLost) > 0);
}

#[test]
fn tail_reads_across_the_archive_and_the_log() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(HISTORY_DURATION);
    cluster.restart_node(replicas[1]);
    cluster.run_for(Duration::from_secs(1));
    for &replica in &replicas[..2] {
        for (client, from) in [(0, 0), (1, 0), (2, 333)] {
            let read_count = cluster.get_coverage().get_count(RareState::ArchiveRead);
            assert_eq!(run_tail(&mut cluster, replica, client, Position(from)).error, None);
            assert!(cluster.get_coverage().get_count(RareState::ArchiveRead) > read_count);
        }
    }
    cluster.set_archive_link(replicas[0], UNREACHABLE);
    let TailState { position, error, .. } = run_tail(&mut cluster, replicas[0], 0, Position(0));
    assert_eq!((position, error), (Position(0), Some(ErrorKind::Unavailable)));
}

#[test]
fn replica_behind_discarded_history_does_not_wait_again_for_a_silent_member() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Discard);
    cluster.run_for(Duration::from_secs(2));
    let (replica, lane) = (replicas[0], cluster.list_lanes()[0]);
    cluster.isolate_host(replica);
    cluster.run_for(HISTORY_DURATION);
    cluster.pause_node(cluster.list_members(lane)[2]);
    cluster.reconnect_host(replica);
    cluster.wait_until(Duration::from_millis(1100), "a snapshot is restored", |cluster| {
        cluster.find_replica(replica).unwrap().build_status().snapshots.transfer_count == 1
    });
}

#[test]
fn tail_of_discarded_history_fails_with_a_position_that_works() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Discard);
    cluster.run_for(HISTORY_DURATION);
    cluster.restart_node(replicas[1]);
    cluster.stop_load();
    cluster.run_for(Duration::from_secs(1));
    for &replica in &replicas[..2] {
        let tail = run_tail(&mut cluster, replica, 0, Position(0));
        let Some(ErrorKind::HistoryUnavailable { earliest_position }) = tail.error else {
            panic!("{tail:?}");
        };
        assert_eq!(tail.position, Position(0));
        assert_eq!(run_tail(&mut cluster, replica, 0, earliest_position).error, None);
    }
}

#[test]
fn tail_of_a_damaged_block_fails_with_the_end_of_that_block() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(HISTORY_DURATION);
    cluster.restart_node(replicas[0]);
    cluster.run_for(Duration::from_secs(1));
    cluster.damage_archived_block(Position(0), Some(vec![0; 100]));
    let error = run_tail(&mut cluster, replicas[0], 0, Position(0)).error;
    let Some(ErrorKind::HistoryUnavailable { earliest_position }) = error else {
        panic!("{error:?}");
    };
    assert_eq!(
        run_tail(&mut cluster, replicas[0], 0, Position(earliest_position.0 - 1)).error,
        error
    );
    assert_eq!(run_tail(&mut cluster, replicas[0], 0, earliest_position).error, None);
}

#[test]
fn tail_names_no_earliest_position_while_the_store_is_unreachable() {
    for is_head_known in [true, false] {
        let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
        cluster.run_for(HISTORY_DURATION);
        if !is_head_known {
            cluster.set_archive_link(replicas[0], UNREACHABLE);
        }
        cluster.restart_node(replicas[0]);
        cluster.run_for(Duration::from_secs(1));
        cluster.set_archive_link(replicas[0], UNREACHABLE);
        let error = run_tail(&mut cluster, replicas[0], 0, Position(0)).error;
        assert_eq!(error, Some(ErrorKind::Unavailable), "is_head_known={is_head_known}");
        cluster.set_archive_link(replicas[0], ArchiveLink::default());
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(run_tail(&mut cluster, replicas[0], 0, Position(0)).error, None);
    }
}

#[test]
fn retained_history_is_readable_after_each_replica_was_emptied_in_turn() {
    let mut topology = build_trimming_topology(HistoryPolicy::Discard, 3);
    topology.retention.log_retention_s = 15.0;
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load::default());
    cluster.run_for(2 * HISTORY_DURATION);
    let (position, replicas) = (get_end(&cluster), cluster.list_nodes_with_role(Role::Replica));
    cluster.run_for(Duration::from_secs(1));
    for &replica in &replicas {
        cluster.crash_node(replica);
        cluster.wipe_disk(replica);
        cluster.start_node(replica);
        cluster.run_for(Duration::from_secs(3));
    }
    for &replica in &replicas {
        assert_ne!(run_tail(&mut cluster, replica, 0, Position(0)).error, None);
        assert_eq!(run_tail(&mut cluster, replica, 0, position).error, None);
    }
}

#[test]
fn tail_of_a_restored_replica_reads_the_log_before_its_snapshot() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Keep);
    cluster.run_for(HISTORY_DURATION);
    cluster.restart_node(replicas[0]);
    cluster.run_for(Duration::from_secs(1));
    for from in [0, 333] {
        assert_eq!(run_tail(&mut cluster, replicas[0], 1, Position(from)).error, None);
    }
}

fn is_replaying(cluster: &Cluster, replica: NodeId) -> bool {
    cluster.get_snapshot_status(replica).transfer == Some(TransferStatus::ReplayingArchive)
}

fn wipe_replicas(cluster: &mut Cluster, replicas: &[NodeId]) {
    for &replica in replicas {
        cluster.cut_power(replica);
        cluster.wipe_disk(replica);
    }
    cluster.run_for(Duration::from_secs(1));
    replicas.iter().for_each(|&replica| cluster.start_node(replica));
}

#[test]
fn all_replicas_are_emptied_under_load_and_start_from_the_archive() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    let first_call = cluster.submit_to_lane(LANE);
    for _ in 0..2 {
        cluster.run_for(HISTORY_DURATION);
        wipe_replicas(&mut cluster, &replicas);
        cluster
            .wait_until(TIMEOUT, "a replay starts", |cluster| is_replaying(cluster, replicas[0]));
        let end = get_end(&cluster);
        cluster.wait_until(TIMEOUT, "all replicas are current", |cluster| {
            replicas.iter().all(|&replica| cluster.get_applied_position(replica) > end)
        });
    }
    wait_until_archived(&mut cluster, 10);
    assert_recovery(&mut cluster);
    let retry = cluster.resubmit_call(first_call, cluster.get_call(first_call).client);
    cluster.wait_until_converged(TIMEOUT);
    assert_eq!(
        cluster.get_call(retry).result.unwrap(),
        cluster.get_call(first_call).result.unwrap()
    );
}

#[test]
fn replay_survives_failures_of_the_store_and_resumes_from_its_own_snapshot() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(4 * HISTORY_DURATION);
    let (replica, end) = (replicas[0], get_end(&cluster));
    replicas[1..].iter().for_each(|&peer| cluster.cut_power(peer));
    let link = ArchiveLink { delay_max: Duration::from_millis(900), failure_ratio: 0.2 };
    cluster.set_archive_link(replica, link);
    wipe_replicas(&mut cluster, &[replica]);
    cluster.wait_until(6 * TIMEOUT, "a snapshot is stored", |cluster| {
        cluster.get_snapshot_status(replica).latest.is_some()
    });
    assert!(is_replaying(&cluster, replica));
    cluster.restart_node(replica);
    let start = cluster.get_applied_position(replica);
    assert!(Position(0) < start && start < end, "start={start} end={end}");

    cluster
        .wait_until(6 * TIMEOUT, "the replay continues", |cluster| is_replaying(cluster, replica));
    cluster.set_archive_link(replica, UNREACHABLE);
    cluster.run_for(Duration::from_secs(3));
    assert!(is_replaying(&cluster, replica));
    assert!(get_archive_status(&cluster, replica).failure.is_some());
    cluster.set_archive_link(replica, ArchiveLink::default());
    let end = get_end(&cluster);
    cluster.wait_until(TIMEOUT, "it is current", |cluster| {
        cluster.get_applied_position(replica) > end
    });
    assert_eq!(cluster.get_snapshot_status(replica).transfer_count, 0);
    assert_recovery(&mut cluster);
}

#[test]
fn snapshot_of_a_returning_peer_ends_a_replay_that_is_stuck() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(4 * HISTORY_DURATION);
    let replica = replicas[0];
    replicas[1..].iter().for_each(|&peer| cluster.cut_power(peer));
    wipe_replicas(&mut cluster, &[replica]);
    cluster.wait_until(TIMEOUT, "it applies", |cluster| {
        cluster.get_applied_position(replica) > Position(0)
    });
    cluster.set_archive_link(replica, UNREACHABLE);
    cluster.run_for(Duration::from_secs(2));
    assert!(is_replaying(&cluster, replica));
    cluster.start_node(replicas[1]);
    let end = get_end(&cluster);
    cluster.wait_until(TIMEOUT, "it is current", |cluster| {
        cluster.get_applied_position(replica) > end
    });
    assert_eq!(cluster.get_snapshot_status(replica).transfer_count, 1);
    assert_recovery(&mut cluster);
}

#[test]
fn replica_that_contradicts_the_results_or_the_hashes_of_the_archive_halts() {
    let cases: [(fn(&mut ArchivedBatch), _); 2] = [
        (|archived| archived.results[0].0 ^= 1, "has result="),
        (|archived| archived.entry_hash.0 ^= 1, "has chain_hash="),
    ];
    for (modify_batch, expected) in cases {
        let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
        cluster.run_for(HISTORY_DURATION);
        cluster.modify_replayed_batches(modify_batch);
        replicas[1..].iter().for_each(|&peer| cluster.cut_power(peer));
        wipe_replicas(&mut cluster, &replicas[..1]);
        cluster.run_for(Duration::from_secs(3));
        let status = cluster.find_replica(replicas[0]).unwrap().build_status();
        let reason = status.halt_reason.unwrap();
        assert!(reason.contains("the archive's segment=") && reason.contains(expected), "{reason}");
        assert_eq!(status.snapshots.latest, None);
    }
}
