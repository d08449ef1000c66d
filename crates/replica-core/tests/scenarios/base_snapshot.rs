//! With `history = "discard"`, the lanes trim only to a base snapshot, before which two replicas have read back the
//! results and the statements.

use std::io::Read;
use std::path::Path;
use std::sync::mpsc::channel;

use lanecast_protocol::{BackfillRequest, HistoryPolicy, LaneId, LogIndex, OrderPoint, Position};
use lanecast_storage::disk::Disk;

use crate::cluster::{Cluster, FIRST_REPLICA_ID};
use crate::divergence::{Replicas, SECOND};
use crate::result_repair::{check_results, damage_blocks};
use crate::unconfirmed_state::{inject_wrong_result, pause_all_except};

/// Creates `replica_count` replicas, of which the first `index_count` have an index.
fn create_replicas(replica_count: usize, index_count: usize) -> Replicas {
    let mut replicas = Replicas::new(replica_count);
    for (index, cluster) in replicas.clusters.iter_mut().enumerate() {
        cluster.counter.faults.lock().unwrap().lacks_index = index >= index_count;
        cluster.update_config(|config| {
            (config.retention.history, config.retention.log_retention_s) =
                (HistoryPolicy::Discard, 0.0);
            let nodes = &mut config.nodes[usize::from(FIRST_REPLICA_ID)..][..index_count];
            nodes.iter_mut().for_each(|node| node.statements = true);
        });
        cluster.set_snapshot_interval(SECOND);
    }
    replicas
}

fn start_replicas(replica_count: usize, index_count: usize) -> Replicas {
    let mut replicas = create_replicas(replica_count, index_count);
    assert!(is_trim_limit_advancing(&mut replicas));
    replicas
}

fn get_trim_limit(replicas: &Replicas) -> Option<LogIndex> {
    replicas.clusters.iter().filter_map(|cluster| cluster.reported_indexes.first().copied()).max()
}

fn is_trim_limit_advancing(replicas: &mut Replicas) -> bool {
    replicas.run_rounds(3 * SECOND);
    let earlier_limit = get_trim_limit(replicas);
    replicas.run_rounds(3 * SECOND);
    get_trim_limit(replicas) > earlier_limit
}

/// Makes each replica's later scans find that lane 0 is trimmed as far as any report allows.
fn trim_logs(replicas: &mut Replicas) {
    let first_index = get_trim_limit(replicas).unwrap().next();
    for cluster in &mut replicas.clusters {
        cluster.replica.get_cursor_table().remove_trimmed_cursors(LaneId(0), first_index);
    }
}

fn get_base(cluster: &Cluster) -> OrderPoint {
    cluster.replica.build_status().snapshots.base.unwrap()
}

/// Gives the index at `index` a pending gap that ends at `end`, or none.
fn set_pending_end(replicas: &Replicas, index: usize, end: Option<Position>) {
    replicas.clusters[index].counter.faults.lock().unwrap().pending_end = end;
}

const ALL_POSITIONS: Option<Position> = Some(Position(u64::MAX));

#[test]
fn trimming_waits_only_while_fewer_than_two_indexes_verify_their_positions() {
    let mut replicas = start_replicas(4, 3);
    for (index, end, is_advancing) in
        [(0, ALL_POSITIONS, true), (1, ALL_POSITIONS, false), (0, None, true)]
    {
        set_pending_end(&replicas, index, end);
        assert_eq!(is_trim_limit_advancing(&mut replicas), is_advancing);
    }
}

#[test]
fn trimming_waits_for_a_second_copy_of_the_statements_until_no_replica_has_an_index() {
    let mut replicas = create_replicas(3, 1);
    assert!(!is_trim_limit_advancing(&mut replicas));
    replicas.clusters[0].is_replica_paused = true;
    replicas.clusters[1].restart_replica();
    assert!(!is_trim_limit_advancing(&mut replicas));
    assert_eq!(get_trim_limit(&replicas), None);
    replicas.clusters[0].counter.faults.lock().unwrap().lacks_index = true;
    replicas.clusters[0].is_replica_paused = false;
    replicas.clusters[0].restart_replica();
    assert!(is_trim_limit_advancing(&mut replicas));
}

#[test]
fn trimming_waits_for_a_second_copy_of_the_results() {
    assert!(!is_trim_limit_advancing(&mut create_replicas(1, 0)));
    let mut replicas = start_replicas(2, 0);
    for (running, is_advancing) in [(&[0][..], false), (&[0, 1], true)] {
        pause_all_except(&mut replicas, running);
        assert_eq!(is_trim_limit_advancing(&mut replicas), is_advancing);
    }
}

#[test]
fn unconfirmed_snapshot_becomes_no_base() {
    let mut replicas = start_replicas(2, 2);
    let diverged_position = replicas.clusters[0].get_applied();
    inject_wrong_result(&replicas.clusters[0]);
    assert!(!is_trim_limit_advancing(&mut replicas));
    assert!(
        replicas.clusters.iter().all(|cluster| get_base(cluster).position <= diverged_position)
    );
}

#[test]
fn stopped_statement_replica_blocks_trimming_for_a_pending_gap_until_it_returns() {
    let mut replicas = start_replicas(3, 2);
    let end = replicas.clusters[0].get_applied();
    replicas.clusters[1].is_replica_paused = true;
    set_pending_end(&replicas, 0, Some(Position(end.0 + 1)));
    assert!(!is_trim_limit_advancing(&mut replicas));
    assert!(get_base(&replicas.clusters[2]).position <= end);
    replicas.clusters[1].is_replica_paused = false;
    set_pending_end(&replicas, 0, None);
    assert!(is_trim_limit_advancing(&mut replicas));
}

#[test]
fn gap_before_the_base_and_a_stopped_replica_block_no_trimming_even_after_a_restart() {
    for index_count in [2, 3] {
        let mut replicas = start_replicas(3, index_count);
        replicas.clusters[2].is_replica_paused = true;
        let end = get_base(&replicas.clusters[0]).position;
        (0..2).for_each(|index| set_pending_end(&replicas, index, Some(end)));
        assert!(is_trim_limit_advancing(&mut replicas));
        replicas.clusters[..2].iter_mut().for_each(Cluster::restart_replica);
        assert!(is_trim_limit_advancing(&mut replicas), "the restart blocks trimming again");
    }
}

#[test]
fn replica_does_not_advance_its_base_while_only_a_peers_later_cluster_file_lists_statements() {
    let mut replicas = create_replicas(3, 0);
    replicas.clusters[2].is_replica_paused = true;
    assert!(is_trim_limit_advancing(&mut replicas));
    for (revision, has_statements) in [(5, true), (6, false)] {
        replicas.clusters[1].update_config(|config| {
            config.revision = revision;
            config.nodes[usize::from(FIRST_REPLICA_ID) + 2].statements = has_statements;
        });
        replicas.run_rounds(SECOND);
        let earlier_base = get_base(&replicas.clusters[0]);
        replicas.run_rounds(3 * SECOND);
        assert_eq!(get_base(&replicas.clusters[0]) > earlier_base, !has_statements);
    }
}

#[test]
fn later_cluster_file_of_a_running_or_stopped_peer_blocks_no_trimming() {
    for index_count in [0, 2, 3] {
        let mut replicas = start_replicas(3, index_count);
        replicas.clusters[2].update_config(|config| config.revision += 1);
        for is_paused in [false, true] {
            replicas.clusters[2].is_replica_paused = is_paused;
            replicas.run_rounds(SECOND);
            let earlier_base = get_base(&replicas.clusters[0]);
            replicas.run_rounds(3 * SECOND);
            assert!(get_base(&replicas.clusters[0]) > earlier_base, "index_count={index_count}");
        }
    }
}

/// Returns the position of each snapshot that the index can open, after a check of its content.
fn list_open_snapshots(replicas: &mut Replicas, index: usize) -> Vec<Position> {
    let (reply, receiver) = channel();
    replicas.clusters[index].counter.faults.lock().unwrap().backfill_request =
        Some(BackfillRequest::OpenSnapshots { reply });
    replicas.run_rounds(10);
    let snapshots = receiver.try_recv().unwrap().into_iter().map(|(position, _, mut state)| {
        let mut bytes = Vec::new();
        state.read_to_end(&mut bytes).unwrap();
        assert_eq!(bytes, position.0.to_le_bytes());
        position
    });
    snapshots.collect()
}

#[test]
fn base_and_its_cursor_outlast_a_long_wait_and_a_restart() {
    let mut replicas = start_replicas(3, 2);
    (0..2).for_each(|index| set_pending_end(&replicas, index, ALL_POSITIONS));
    assert!(!is_trim_limit_advancing(&mut replicas));
    let cluster = &mut replicas.clusters[0];
    let position = get_base(cluster).position;
    let cursors = cluster.replica.get_cursor_table().list_cursors();
    cluster.restart_replica();
    cluster.replica.get_cursor_table().restore_cursors(cursors);
    replicas.run_rounds(5 * SECOND);
    let positions = list_open_snapshots(&mut replicas, 0);
    assert!(positions.len() <= 4 && positions[0] == position, "{positions:?}");
    let table = replicas.clusters[0].replica.get_cursor_table();
    let expected = table.find_cursor(position).unwrap().order_point;
    let (_, mut cursor) = table.list_cursors().pop().unwrap();
    for _ in 0..5000 {
        cursor.order_point.round.0 += 1;
        cursor.order_point.position.0 += 1;
        table.record_progress(4 << 20, cursor.order_point.round, || cursor.clone());
    }
    assert_eq!(table.find_cursor(position).unwrap().order_point, expected);
}

/// The only replica with statements applies rounds alone, and stops. Its peers then run without it.
#[test]
fn history_after_the_last_snapshot_of_a_stopped_statement_replica_is_not_trimmed() {
    let mut replicas = start_replicas(3, 2);
    pause_all_except(&mut replicas, &[0]);
    replicas.run_rounds(2 * SECOND + 50);
    let snapshot = replicas.clusters[0].replica.build_status().snapshots.latest.unwrap();
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(5 * SECOND);
    assert!(!is_trim_limit_advancing(&mut replicas));
    assert!(replicas.clusters.iter().all(|cluster| get_base(cluster) <= snapshot));
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.clusters[0].restart_replica();
    assert!(is_trim_limit_advancing(&mut replicas));
    assert_eq!(replicas.clusters[0].counter.faults.lock().unwrap().kept_index_end, None);
}

#[test]
fn first_entry_after_the_trim_limit_is_readable_and_older_than_the_retention() {
    let mut replicas = create_replicas(2, 0);
    for cluster in &mut replicas.clusters {
        cluster.update_config(|config| {
            config.retention.log_retention_s =
                (SECOND * 5 / 2 * config.settings.round_ms) as f64 / 1e3;
        });
    }
    replicas.run_rounds(5 * SECOND);
    for _ in 0..20 {
        replicas.run_rounds(SECOND / 4);
        trim_logs(&mut replicas);
        let limit = get_trim_limit(&replicas).unwrap();
        let cluster = (replicas.clusters.iter_mut())
            .find(|cluster| cluster.reported_indexes.first() == Some(&limit))
            .unwrap();
        let base = get_base(cluster);
        let cursor = cluster.replica.get_cursor_table().get_oldest_cursor().unwrap();
        assert_eq!(cursor.entries[0].index, limit, "a retained position has no cursor");
        let round_count = base.round.0 - cursor.order_point.round.0;
        assert!((SECOND * 5 / 2..3 * SECOND).contains(&round_count), "round_count={round_count}");
    }
}

#[test]
fn results_that_all_replicas_lose_after_the_base_are_recomputed_from_it_before_it_advances() {
    let mut replicas = start_replicas(2, 2);
    (0..2).for_each(|index| set_pending_end(&replicas, index, ALL_POSITIONS));
    replicas.run_rounds(5 * SECOND);
    let block_index = replicas.clusters[0].count_result_blocks() as usize - 1;
    replicas.run_rounds(5 * SECOND);
    trim_logs(&mut replicas);
    replicas.clusters.iter().for_each(|cluster| damage_blocks(cluster, &[block_index]));
    (0..2).for_each(|index| set_pending_end(&replicas, index, None));
    let head = replicas.clusters[0].get_applied();
    // No lookup reads the block before the lanes have trimmed its entries.
    for _ in 0..10 * SECOND {
        replicas.run_rounds(1);
        trim_logs(&mut replicas);
    }
    assert!(get_base(&replicas.clusters[0]).position > head);
    assert_eq!(Vec::from_iter(replicas.clusters.iter_mut().map(check_results)), [0, 0]);
}

#[test]
fn damaged_snapshot_becomes_no_base() {
    let mut replicas = start_replicas(2, 2);
    set_pending_end(&replicas, 0, ALL_POSITIONS);
    // The candidate is read back already, and the newest snapshot is the next one.
    replicas.run_rounds(3 * SECOND + SECOND / 2);
    let cluster = &replicas.clusters[0];
    let damaged = cluster.replica.build_status().snapshots.latest.unwrap();
    let path = Path::new("/replica/snapshots").join(format!("{:020}.state", damaged.round.0));
    cluster.disk.modify_file(&path, |bytes| bytes[0] ^= 1).unwrap();
    set_pending_end(&replicas, 0, None);
    for _ in 0..3 * SECOND {
        replicas.run_rounds(1);
        assert_ne!(get_base(&replicas.clusters[0]), damaged);
    }
    assert!(get_base(&replicas.clusters[0]) > damaged);
    let names = replicas.clusters[0].disk.list_directory(path.parent().unwrap()).unwrap();
    assert!(names.len() <= 6, "{names:?}");
}
