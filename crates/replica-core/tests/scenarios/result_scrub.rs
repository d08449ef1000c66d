//! Damage to old results is found without a lookup, while a peer still has them.

use std::path::Path;

use lanecast_protocol::{ClientId, HistoryPolicy, Request, Response, SessionId};

use crate::cluster::Cluster;
use crate::divergence::{Replicas, SECOND};
use crate::result_repair::{BLOCK_BYTES, damage_blocks};

const RESULT_PATH: &str = "/replica/results";

/// Returns two replicas that cannot recompute results, and whose snapshots cover several blocks.
fn start_replicas(history: HistoryPolicy) -> Replicas {
    let mut replicas = Replicas::new(2);
    for cluster in &mut replicas.clusters {
        cluster.update_config(|config| config.retention.history = history);
        cluster.counter.faults.lock().unwrap().lacks_initial_state = true;
        cluster.set_snapshot_interval(SECOND);
    }
    replicas.run_rounds(20 * SECOND);
    replicas
}

fn read_first_blocks(cluster: &Cluster) -> Vec<u8> {
    cluster.disk.read_file(Path::new(RESULT_PATH)).unwrap()[..4 * BLOCK_BYTES].to_vec()
}

fn count_pending_blocks(cluster: &mut Cluster, session: SessionId, request_id: u64) -> u64 {
    cluster.send_request(session, Request::ScrubResults { request_id });
    match cluster.take_responses(session)[..] {
        [Response::ResultScrub { pending_block_count }] => pending_block_count,
        ref responses => panic!("{responses:?}"),
    }
}

#[test]
fn replica_whose_result_file_is_truncated_starts_with_missing_blocks() {
    let mut replicas = start_replicas(HistoryPolicy::Keep);
    let cluster = &mut replicas.clusters[0];
    let expected = read_first_blocks(cluster);
    cluster.disk.modify_file(Path::new(RESULT_PATH), |bytes| bytes.truncate(5000)).unwrap();
    cluster.restart_replica();
    assert!(cluster.replica.build_status().snapshots.missing_result_block_count >= 3);
    replicas.run_rounds(3 * SECOND);
    assert!(read_first_blocks(&replicas.clusters[0]) == expected);
}

#[test]
fn damage_that_no_lookup_reads_is_repaired_after_a_start() {
    let mut replicas = start_replicas(HistoryPolicy::Discard);
    let expected = read_first_blocks(&replicas.clusters[0]);
    damage_blocks(&replicas.clusters[0], &[0, 1, 2, 3]);
    replicas.clusters[0].restart_replica();
    replicas.run_rounds(3 * SECOND);
    assert!(read_first_blocks(&replicas.clusters[0]) == expected);
}

#[test]
fn requested_scrub_is_pending_until_each_damaged_block_is_repaired() {
    let mut replicas = start_replicas(HistoryPolicy::Discard);
    let expected = read_first_blocks(&replicas.clusters[0]);
    let session = replicas.clusters[0].open_session(900, ClientId::OPERATOR);
    for request_id in [1, 2] {
        damage_blocks(&replicas.clusters[0], &[1, 3]);
        replicas.clusters[1].is_replica_paused = true;
        assert!(count_pending_blocks(&mut replicas.clusters[0], session, request_id) > 4);
        replicas.run_rounds(SECOND);
        assert_eq!(count_pending_blocks(&mut replicas.clusters[0], session, request_id), 2);
        replicas.clusters[1].is_replica_paused = false;
        replicas.run_rounds(3 * SECOND);
        assert_eq!(count_pending_blocks(&mut replicas.clusters[0], session, request_id), 0);
        assert!(read_first_blocks(&replicas.clusters[0]) == expected);
    }
}

#[test]
fn requested_scrub_finds_damage_that_the_page_cache_hides() {
    let mut replicas = start_replicas(HistoryPolicy::Discard);
    let session = replicas.clusters[0].open_session(900, ClientId::OPERATOR);
    let disk = &replicas.clusters[0].disk;
    disk.damage_byte_behind_cache(Path::new(RESULT_PATH), BLOCK_BYTES + 9).unwrap();
    replicas.clusters[1].is_replica_paused = true;
    count_pending_blocks(&mut replicas.clusters[0], session, 1);
    replicas.run_rounds(SECOND);
    assert_eq!(count_pending_blocks(&mut replicas.clusters[0], session, 1), 1);
}
