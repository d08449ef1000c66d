//! With `history = "discard"`, the lanes keep what no history index has stored.

use lanecast_protocol::{HistoryPolicy, LaneId, LogIndex};

use crate::cluster::FIRST_REPLICA_ID;
use crate::divergence::{Replicas, SECOND};

/// Starts three replicas, of which the first `index_count` have an index.
fn start_replicas(index_count: usize) -> Replicas {
    let mut replicas = Replicas::new(3);
    for (index, cluster) in replicas.clusters.iter_mut().enumerate() {
        cluster.counter.faults.lock().unwrap().lacks_index = index >= index_count;
        cluster.update_config(|config| {
            config.retention.history = HistoryPolicy::Discard;
            let nodes = &mut config.nodes[usize::from(FIRST_REPLICA_ID)..][..index_count];
            nodes.iter_mut().for_each(|node| node.statements = true);
        });
        cluster.set_snapshot_interval(SECOND);
    }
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

fn set_backfill_pending(replicas: &Replicas, index: usize, is_pending: bool) {
    replicas.clusters[index].counter.faults.lock().unwrap().is_backfill_pending = is_pending;
}

#[test]
fn trimming_waits_only_while_no_index_can_store_its_positions() {
    let mut replicas = start_replicas(2);
    for (index, is_pending, is_advancing) in [(0, true, true), (1, true, false), (0, false, true)] {
        set_backfill_pending(&replicas, index, is_pending);
        assert_eq!(is_trim_limit_advancing(&mut replicas), is_advancing);
    }
}

#[test]
fn trimming_waits_for_the_only_statement_replica_until_it_runs_without_an_index() {
    let mut replicas = start_replicas(1);
    replicas.clusters[0].is_replica_paused = true;
    replicas.clusters[1].restart_replica();
    assert!(!is_trim_limit_advancing(&mut replicas));
    replicas.clusters[0].counter.faults.lock().unwrap().lacks_index = true;
    replicas.clusters[0].is_replica_paused = false;
    replicas.clusters[0].restart_replica();
    assert!(is_trim_limit_advancing(&mut replicas));
}

#[test]
fn cursor_at_the_trim_limit_outlasts_a_long_wait_and_a_restart() {
    let mut replicas = start_replicas(1);
    set_backfill_pending(&replicas, 0, true);
    let cluster = &mut replicas.clusters[0];
    let position = cluster.replica.build_status().snapshots.latest.unwrap().position;
    cluster.run_rounds(3 * SECOND);
    let cursors = cluster.replica.get_cursor_table().list_cursors();
    cluster.restart_replica();
    cluster.replica.get_cursor_table().restore_cursors(cursors);
    cluster.run_rounds(1);
    let table = cluster.replica.get_cursor_table();
    let expected = table.find_cursor(position).unwrap().order_point;
    let (_, mut cursor) = table.list_cursors().pop().unwrap();
    for _ in 0..5000 {
        cursor.order_point.round.0 += 1;
        cursor.order_point.position.0 += 1;
        table.record_progress(4 << 20, cursor.order_point.round, || cursor.clone());
    }
    assert_eq!(table.find_cursor(position).unwrap().order_point, expected);
}

#[test]
fn silent_replica_without_statements_blocks_trimming_only_if_a_peer_has_a_newer_cluster_file() {
    let mut replicas = start_replicas(1);
    set_backfill_pending(&replicas, 0, true);
    replicas.clusters[0].counter.faults.lock().unwrap().awaits_only_unlisted_peers = true;
    replicas.clusters[2].is_replica_paused = true;
    assert!(is_trim_limit_advancing(&mut replicas));
    for (index, is_advancing) in [(1, false), (0, true)] {
        replicas.clusters[index].update_config(|config| config.revision += 1);
        assert_eq!(is_trim_limit_advancing(&mut replicas), is_advancing);
    }
}

#[test]
fn pending_gap_blocks_trimming_only_while_the_logs_may_have_a_part_of_it() {
    let mut replicas = start_replicas(1);
    let cluster = &mut replicas.clusters[0];
    let position = cluster.replica.build_status().snapshots.latest.unwrap().position;
    let end = cluster.replica.get_cursor_table().find_cursor(position).unwrap().clone();
    cluster.counter.faults.lock().unwrap().pending_end = Some(end.order_point.position);
    set_backfill_pending(&replicas, 0, true);
    let next_index = end.entries[0].index.next();
    for (first_index, is_advancing) in [(next_index, false), (next_index.next(), true)] {
        let table = replicas.clusters[0].replica.get_cursor_table();
        table.remove_trimmed_cursors(LaneId(0), first_index);
        assert_eq!(is_trim_limit_advancing(&mut replicas), is_advancing);
    }
    let cluster = &mut replicas.clusters[0];
    let cursors = cluster.replica.get_cursor_table().list_cursors();
    cluster.restart_replica();
    let table = cluster.replica.get_cursor_table();
    table.restore_cursors(cursors);
    table.remove_trimmed_cursors(LaneId(0), next_index.next());
    assert!(is_trim_limit_advancing(&mut replicas), "the restart blocks trimming again");
}

#[test]
#[should_panic(expected = "the stopped statement replica blocks trimming")]
fn stopped_statement_replica_does_not_block_trimming_for_a_pending_gap() {
    let mut replicas = start_replicas(2);
    let cluster = &replicas.clusters[0];
    cluster.counter.faults.lock().unwrap().pending_end = Some(cluster.get_applied());
    set_backfill_pending(&replicas, 0, true);
    assert!(is_trim_limit_advancing(&mut replicas));
    replicas.clusters[1].is_replica_paused = true;
    assert!(
        is_trim_limit_advancing(&mut replicas),
        "the stopped statement replica blocks trimming"
    );
}
