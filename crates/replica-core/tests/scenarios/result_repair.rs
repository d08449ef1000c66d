//! Damaged blocks of the result log come back from peers, or are recomputed.

use std::path::Path;

use lanecast_protocol::*;

use crate::cluster::{Cluster, FIRST_REPLICA_ID, GATEWAY, compute_expected_result};
use crate::divergence::{Replicas, SECOND};

pub const BLOCK_BYTES: usize = 4008;

pub fn damage_blocks(cluster: &Cluster, indexes: &[usize]) {
    let flip_bits =
        |bytes: &mut Vec<u8>| indexes.iter().for_each(|index| bytes[index * BLOCK_BYTES + 9] ^= 1);
    cluster.disk.modify_file(Path::new("/replica/results"), flip_bits).unwrap();
}

/// Looks up every applied position, checks the answers, and returns the number of missing blocks.
pub fn check_results(cluster: &mut Cluster) -> u64 {
    let message =
        ReplicaMessage::ResultLookup((0..cluster.get_applied().0).map(Position).collect());
    cluster.deliver_input(Input::Message { source: GATEWAY, message });
    let Some(NodeMessage::Gateway(GatewayMessage::ResultLookupReply { results, .. })) =
        cluster.gateway_messages.pop()
    else {
        panic!("expected ResultLookupReply")
    };
    assert!(
        results.iter().all(|&(position, result, _)| result == compute_expected_result(position))
    );
    let block_count = cluster.replica.build_status().snapshots.missing_result_block_count;
    // The peers' passes are at most 7 rounds of 6 transactions behind.
    let released = cluster.replica.get_released_position();
    assert!(released.0 + 42 >= cluster.get_applied().0, "released={released}");
    assert_eq!(results.len() as u64 == released.0, block_count == 0);
    block_count
}

#[test]
fn block_that_no_replica_has_is_recomputed_from_the_logs() {
    let mut replicas = Replicas::new(2);
    replicas.run_rounds(15 * SECOND);
    replicas.clusters.iter().for_each(|cluster| damage_blocks(cluster, &[1, 5]));
    assert_eq!(check_results(&mut replicas.clusters[0]), 2);
    replicas.run_rounds(5 * SECOND);
    // The donor has repaired the block that it read for its peer, and finds the other one only now.
    assert_eq!(Vec::from_iter(replicas.clusters.iter_mut().map(check_results)), [0, 1]);
    replicas.run_rounds(SECOND);
    assert_eq!(Vec::from_iter(replicas.clusters.iter_mut().map(check_results)), [0, 0]);
}

#[test]
fn lost_block_costs_no_later_one_and_an_empty_replica_gets_no_snapshot_without_it() {
    let mut replicas = Replicas::new(2);
    for cluster in &mut replicas.clusters {
        cluster.counter.faults.lock().unwrap().lacks_initial_state = true;
        cluster.set_snapshot_interval(10 * SECOND);
    }
    replicas.run_rounds(15 * SECOND);
    let count_offered_snapshots = |cluster: &mut Cluster| {
        let source = Endpoint { node: NodeId(FIRST_REPLICA_ID), role: Role::Replica };
        let request = SnapshotMessage::OfferRequest {
            state_machine: "counter".to_owned(),
            selected: None,
            requested_round: None,
            applied_position: Position(0),
        };
        cluster
            .deliver_input(Input::Message { source, message: ReplicaMessage::Snapshot(request) });
        match cluster.peer_messages.pop() {
            Some((_, ReplicaMessage::Snapshot(SnapshotMessage::Offer(offer)))) => {
                offer.manifests.len()
            }
            message => panic!("{message:?}"),
        }
    };
    assert_eq!(count_offered_snapshots(&mut replicas.clusters[1]), 1);
    damage_blocks(&replicas.clusters[0], &[1, 2, 3, 5]);
    damage_blocks(&replicas.clusters[1], &[1]);
    assert_eq!(check_results(&mut replicas.clusters[0]), 4);
    replicas.run_rounds(3 * SECOND);
    assert_eq!(count_offered_snapshots(&mut replicas.clusters[1]), 0);
    assert_eq!(Vec::from_iter(replicas.clusters.iter_mut().map(check_results)), [1, 1]);
}

/// A scan that opens in each pass sends a request in each, and keeps the replica from idling.
#[test]
fn suspended_replica_opens_no_scan_for_its_missing_results() {
    let mut replicas = Replicas::new(2);
    replicas.run_rounds(5 * SECOND);
    damage_blocks(&replicas.clusters[0], &[1]);
    assert_eq!(check_results(&mut replicas.clusters[0]), 1);
    damage_blocks(&replicas.clusters[1], &[1]);
    replicas
        .clusters
        .iter()
        .for_each(|cluster| cluster.counter.faults.lock().unwrap().lacks_initial_state = true);
    replicas.alter_digest(1, 1);
    replicas.run_rounds(3 * SECOND);
    assert!(replicas.clusters[0].replica.is_suspended());
    let expected = replicas.clusters[0].closed_stream_count;
    replicas.run_rounds(20 * SECOND);
    assert_eq!(replicas.clusters[0].closed_stream_count, expected);
}

fn is_ready(cluster: &Cluster) -> bool {
    let status = RoleStatus::Replica(cluster.replica.build_status());
    let round_duration = std::time::Duration::from_millis(crate::cluster::ROUND_MS);
    check_readiness(&status, &ProcessStatus::default(), round_duration).is_ok()
}

/// Returns two replicas that discard history, and cannot recompute results.
fn start_without_replay() -> Replicas {
    let mut replicas = Replicas::new(2);
    replicas.run_rounds(5 * SECOND);
    for cluster in &mut replicas.clusters {
        cluster.update_config(|config| config.retention.history = HistoryPolicy::Discard);
        cluster.counter.faults.lock().unwrap().lacks_initial_state = true;
    }
    replicas
}

#[test]
fn replica_is_ready_without_a_result_block_that_no_source_has() {
    let mut replicas = start_without_replay();
    for cluster in &mut replicas.clusters {
        damage_blocks(cluster, &[1]);
        assert_eq!(check_results(cluster), 1);
    }
    replicas.run_rounds(15 * SECOND);
    assert!(is_ready(&replicas.clusters[0]));
    assert_eq!(replicas.clusters[0].replica.build_status().snapshots.lost_result_block_count, 1);
}

#[test]
fn result_block_is_not_lost_while_a_peer_is_silent_or_briefly_cannot_read_it() {
    for is_peer_silent in [false, true] {
        let mut replicas = start_without_replay();
        replicas.clusters.iter().for_each(|cluster| damage_blocks(cluster, &[1]));
        assert_eq!(check_results(&mut replicas.clusters[0]), 1);
        replicas.clusters[1].is_replica_paused = is_peer_silent;
        for _ in 0..if is_peer_silent { 15 * SECOND } else { 5 * SECOND } {
            replicas.run_rounds(1);
            assert!(!is_ready(&replicas.clusters[0]));
        }
        // The second flip of the bit undoes the first.
        damage_blocks(&replicas.clusters[1], &[1]);
        replicas.clusters[1].is_replica_paused = false;
        replicas.run_rounds(5 * SECOND);
        assert_eq!(check_results(&mut replicas.clusters[0]), 0);
    }
}

#[test]
fn history_without_results_ends_with_an_empty_group_only_while_a_peer_is_silent() {
    for is_peer_silent in [false, true] {
        let mut replicas = Replicas::new(2);
        replicas.run_rounds(5 * SECOND);
        for cluster in &replicas.clusters {
            cluster.counter.faults.lock().unwrap().lacks_initial_state = true;
            damage_blocks(cluster, &[1]);
        }
        replicas.clusters[1].is_replica_paused = is_peer_silent;
        let (groups, receiver) = std::sync::mpsc::sync_channel(1);
        let positions = Position(0)..replicas.clusters[0].get_applied();
        replicas.clusters[0].counter.faults.lock().unwrap().backfill_request =
            Some(BackfillRequest::ReadHistory { positions, groups });
        // The channel is full when the search for the results times out.
        replicas.run_rounds(12 * SECOND);
        let mut last_group = None;
        for _ in 0..SECOND {
            last_group = receiver.try_recv().ok().or(last_group);
            replicas.run_rounds(1);
        }
        assert!(matches!(receiver.try_recv(), Err(std::sync::mpsc::TryRecvError::Disconnected)));
        assert_eq!(last_group.unwrap().is_empty(), is_peer_silent);
    }
}
