//! The archive with slow replicas, wrong answers of the store, damaged blocks and a foreign history.

use lanecast_protocol::LogIndex;
use lanecast_simulator::NodeLimits;

use super::*;

/// Returns the longest time that the archive has needed for a position, during `duration_s`.
pub fn measure_archive_lag(cluster: &mut Cluster, duration_s: u32) -> Duration {
    let (step, mut ends, mut lag) = (Duration::from_millis(250), Vec::new(), Duration::ZERO);
    for _ in 0..4 * duration_s {
        ends.push(get_end(cluster));
        cluster.run_for(step);
        ends.retain(|&end| end > cluster.get_archived_position());
        lag = lag.max(step * ends.len() as u32);
    }
    lag
}

pub fn list_first_indexes(cluster: &Cluster) -> Vec<LogIndex> {
    let get_status = |node| cluster.find_member_status(node, LANE).unwrap();
    get_members(cluster).map(|node| get_status(node).first_index).into()
}

#[track_caller]
pub fn assert_failures(cluster: &Cluster, replicas: &[NodeId], expected: &str) {
    for &replica in replicas {
        let failure = get_archive_status(cluster, replica).failure.unwrap_or_default();
        assert!(failure.contains(expected), "node={replica} has failure={failure:?}");
    }
}

/// Runs until the replica `slow_index` has fallen far behind. Returns the archive's longest lag.
fn measure_lag_with_slow_replica(replica_count: usize, slow_index: usize) -> Duration {
    let mut retention = build_retention(HistoryPolicy::Archive);
    retention.log_retention_s = 60.0;
    let mut cluster =
        Cluster::start(Topology { retention, replica_count, ..Topology::default() }, 1);
    cluster.start_load(Load { rate: 100.0, memo_bytes_max: 20_000, ..Load::default() });
    cluster.run_for(Duration::from_secs(3));
    let slow_replica = cluster.list_nodes_with_role(Role::Replica)[slow_index];
    let limits = NodeLimits { cpu_bytes_per_s: Some(550_000), ..NodeLimits::default() };
    cluster.set_node_limits(slow_replica, limits);
    let start = get_end(&cluster).0;
    let lag = measure_archive_lag(&mut cluster, 30);
    let applied_share = (cluster.get_applied_position(slow_replica).0 - start) * 100
        / (get_end(&cluster).0 - start);
    assert!((20..70).contains(&applied_share), "the slow replica has applied {applied_share}%");
    lag
}

#[test]
fn lagging_replica_does_not_delay_the_archive() {
    let lag = measure_lag_with_slow_replica(3, 2);
    assert!(lag <= Duration::from_millis(2500), "lag={lag:?}");
}

#[test]
fn lagging_writer_is_replaced_as_soon_as_a_dead_one() {
    let lag = measure_lag_with_slow_replica(6, 0);
    assert!(lag <= Duration::from_secs(7), "lag={lag:?}");
}

#[test]
fn writer_with_a_slow_link_to_the_store_is_replaced() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(Duration::from_secs(2));
    let link = ArchiveLink { delay_max: Duration::from_secs(4), failure_ratio: 0.0 };
    cluster.set_archive_link(replicas[0], link);
    cluster.run_for(Duration::from_secs(20));
    let lag = measure_archive_lag(&mut cluster, 5);
    assert!(lag <= Duration::from_millis(2500), "lag={lag:?}");
}

#[test]
fn lost_race_does_not_delay_a_later_failover() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(Duration::from_secs(2));
    cluster.pause_node(replicas[0]);
    cluster.run_for(Duration::from_secs(8));
    cluster.resume_node(replicas[0]);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(list_writers(&cluster, &replicas), replicas[1..2]);
    cluster.crash_node(replicas[1]);
    cluster.wait_until(Duration::from_millis(4500), "rank 0 writes", |cluster| {
        get_archive_status(cluster, replicas[0]).is_writing
    });
}

#[test]
fn append_that_stores_nothing_is_repeated_without_new_uploads() {
    let (mut cluster, _) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(Duration::from_secs(2));
    cluster.set_ignoring_appends(true);
    cluster.run_for(Duration::from_secs(1));
    cluster.stop_load();
    cluster.run_for(Duration::from_secs(2));
    let block_count = cluster.get_written_block_count();
    assert!(cluster.get_archived_position() < get_end(&cluster));
    cluster.set_ignoring_appends(false);
    wait_until_archived(&mut cluster, 2);
    assert_eq!(cluster.get_written_block_count(), block_count);
}

#[test]
fn archive_advances_although_most_requests_fail() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    replicas.iter().for_each(|&node| cluster.set_archive_link(node, UNREACHABLE));
    cluster.run_for(HISTORY_DURATION);
    let link = ArchiveLink { failure_ratio: 0.4, ..ArchiveLink::default() };
    replicas.iter().for_each(|&node| cluster.set_archive_link(node, link));
    wait_until_archived(&mut cluster, 40);
}

#[test]
fn missing_or_damaged_block_stops_trimming_until_it_is_replaced() {
    // The first block is damaged before any replica has read it, and the second one afterwards.
    for (bytes, delay_s, expected) in
        [(None, 0, "missing"), (Some(vec![1]), 3, "do not match its hash")]
    {
        let mut retention = build_retention(HistoryPolicy::Archive);
        retention.log_retention_s = 4.0 * delay_s as f64;
        let topology = Topology { retention, wal_segment_bytes: 16 << 10, ..Topology::default() };
        let mut cluster = Cluster::start(topology, 1);
        let replicas = cluster.list_nodes_with_role(Role::Replica);
        cluster.start_load(Load::default());
        cluster.run_for(Duration::from_secs(4));
        let position = cluster.get_archived_position();
        cluster
            .wait_until(TIMEOUT, "a segment", |cluster| cluster.get_archived_position() > position);
        let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
        cluster.run_for(Duration::from_secs(delay_s));
        let (name, former_bytes) = cluster.damage_archived_block(position, bytes);
        for _ in 0..2 {
            cluster.run_for(Duration::from_secs(20));
            assert_failures(&cluster, &replicas, expected);
            let firsts = list_first_indexes(&cluster);
            assert!(firsts.iter().all(|&first| first <= index), "{expected}: {firsts:?} > {index}");
            replicas.iter().for_each(|&replica| cluster.restart_node(replica));
        }
        cluster.replace_archive_object(&name, Some(former_bytes));
        cluster.wait_until(3 * TIMEOUT, "the lanes trim", |cluster| {
            list_first_indexes(cluster).iter().all(|&first| first > index)
                && replicas.iter().all(|&node| get_archive_status(cluster, node).failure.is_none())
        });
    }
}

#[test]
fn damaged_block_of_trimmed_entries_is_reported() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(HISTORY_DURATION);
    cluster.stop_load();
    let (name, _) = cluster.damage_archived_block(Position(0), None);
    cluster.wait_until(Duration::from_secs(60), "all replicas report it", |cluster| {
        replicas.iter().all(|&node| get_archive_status(cluster, node).failure.is_some())
    });
    assert_failures(&cluster, &replicas, &name);
}

#[test]
fn second_reporter_of_a_region_checks_blocks_when_the_first_is_dead() {
    let retention = build_retention(HistoryPolicy::Archive);
    let topology = Topology {
        retention,
        replica_count: 6,
        wal_segment_bytes: 16 << 10,
        ..Topology::default()
    };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load::default());
    cluster.run_for(Duration::from_secs(3));
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    replicas[1..3].iter().for_each(|&replica| cluster.crash_node(replica));
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    cluster.wait_until(2 * TIMEOUT, "the lanes trim", |cluster| {
        list_first_indexes(cluster).iter().all(|&first| first > index)
    });
}

#[test]
fn archive_of_another_order_is_reported_and_not_continued() {
    // The foreign archive ends before the cluster's order, or after it.
    for (foreign_duration_s, expected) in
        [(1, "not of this cluster's order"), (30, "ends before index")]
    {
        let retention = build_retention(HistoryPolicy::Archive);
        let topology = Topology { retention, wal_segment_bytes: 16 << 10, ..Topology::default() };
        let [mut cluster, mut other] = [1, 2].map(|seed| Cluster::start(topology.clone(), seed));
        let replicas = cluster.list_nodes_with_role(Role::Replica);
        replicas.iter().for_each(|&node| cluster.set_archive_link(node, UNREACHABLE));
        cluster.start_load(Load::default());
        other.start_load(Load::default());
        cluster.run_for(Duration::from_secs(2));
        other.run_for(Duration::from_secs(foreign_duration_s));
        replicas.iter().for_each(|&node| cluster.crash_node(node));
        cluster.run_for(Duration::from_millis(100));
        let foreign_end = other.get_archived_position();
        cluster.take_over_archive(other);
        replicas.iter().for_each(|&node| cluster.start_node(node));
        cluster.run_for(HISTORY_DURATION);
        assert_failures(&cluster, &replicas, expected);
        assert_eq!(cluster.get_archived_position(), foreign_end);
        assert_eq!(list_writers(&cluster, &replicas), []);
        // The oracle checks each frame, so the tail may fail, but not give the foreign order.
        cluster.restart_node(replicas[0]);
        cluster.run_for(Duration::from_secs(1));
        cluster.open_tail(replicas[0], ClientId::OPERATOR, Position(0));
        cluster.run_for(Duration::from_secs(2));
    }
}

#[test]
fn tail_waits_while_the_only_running_member_is_behind_the_archive() {
    let (mut cluster, replicas) = start_loaded_cluster(HistoryPolicy::Archive);
    cluster.run_for(HISTORY_DURATION);
    let members = get_members(&cluster);
    cluster.crash_node(members[0]);
    cluster.run_for(Duration::from_secs(3));
    cluster.stop_load();
    wait_until_archived(&mut cluster, 3);
    members[1..].iter().chain(&replicas).for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_millis(100));
    members[..1].iter().chain(&replicas).for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(7));
    assert_failures(&cluster, &replicas, "ends before index");
    let tail = cluster.open_tail(replicas[0], ClientId(0), Position(0));
    cluster.run_for(Duration::from_secs(1));
    let error = cluster.get_tail(tail).error;
    assert!(!matches!(error, Some(ErrorKind::HistoryUnavailable { .. })), "{error:?}");
    members[1..].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(run_tail(&mut cluster, replicas[0], 0, Position(0)).error, None);
}

#[test]
fn tail_of_an_archive_that_ends_before_the_logs_has_its_rows_and_then_a_position_that_works() {
    // The same seed gives the same order, so `earlier` has a backup of the archive.
    let [(mut cluster, replicas), (mut earlier, _)] =
        [(); 2].map(|()| start_loaded_cluster(HistoryPolicy::Archive));
    earlier.run_for(Duration::from_secs(3));
    cluster.run_for(2 * HISTORY_DURATION);
    cluster.stop_load();
    replicas.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_millis(100));
    cluster.take_over_archive(earlier);
    replicas.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(7));
    assert_failures(&cluster, &replicas, "after the archive's end");
    let TailState { position, error, .. } = run_tail(&mut cluster, replicas[0], 0, Position(0));
    assert!(position > Position(0) && position == cluster.get_archived_position(), "{position}");
    let Some(ErrorKind::HistoryUnavailable { earliest_position }) = error else {
        panic!("{error:?}");
    };
    assert_eq!(run_tail(&mut cluster, replicas[0], 0, earliest_position).error, None);
}
