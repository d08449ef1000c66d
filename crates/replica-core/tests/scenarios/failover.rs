//! Which member each lane is read from.

use lanecast_protocol::LaneId;

use crate::cluster::{Cluster, FAR, MIDDLE, NEAR};

const LANE_COUNT: usize = 4;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(LANE_COUNT, 0);
    cluster.run_rounds(100);
    assert_eq!(cluster.count_feeds(), [LANE_COUNT, 0, 0]);
    cluster
}

#[track_caller]
fn assert_no_failover(cluster: &Cluster) {
    assert_eq!(cluster.sources[MIDDLE].range_count + cluster.sources[FAR].range_count, 0);
}

#[test]
fn paused_source_is_left_after_the_failure_timeout_and_used_again_later() {
    let mut cluster = start_cluster();
    cluster.sources[NEAR].is_paused = true;
    // Without new rounds no frontier advances, so only the silence shows the failure.
    cluster.advance_time(40 + 15 + 2);
    assert_eq!(cluster.sources[MIDDLE].count_feeds(), LANE_COUNT);
    cluster.run_rounds(400);
    cluster.wait_until_applied(20);

    cluster.sources[NEAR].is_paused = false;
    cluster.run_rounds(300);
    assert_eq!(cluster.count_feeds(), [LANE_COUNT, 0, 0]);
    cluster.wait_until_applied(1);
    assert_eq!(cluster.sources[MIDDLE].range_count, LANE_COUNT);
}

#[test]
fn last_live_member_is_found() {
    let mut cluster = start_cluster();
    cluster.sources[NEAR].is_paused = true;
    cluster.sources[MIDDLE].is_paused = true;
    cluster.run_rounds(80);
    cluster.wait_until_applied(45);

    cluster.sources[MIDDLE].is_paused = false;
    cluster.run_rounds(600);
    assert_eq!(cluster.count_feeds()[MIDDLE..], [LANE_COUNT, 0]);
}

#[test]
fn source_that_answers_but_lags_is_left_until_it_is_current() {
    for lag_entry_count in [30, usize::MAX] {
        let mut cluster = start_cluster();
        cluster.sources[NEAR].lag_entry_count = lag_entry_count;
        cluster.run_rounds(25);
        assert_eq!(cluster.count_feeds(), [0, LANE_COUNT, 0]);
        cluster.run_rounds(1000);
        assert_eq!(cluster.sources[MIDDLE].range_count, LANE_COUNT);

        cluster.sources[NEAR].lag_entry_count = 0;
        cluster.run_rounds(300);
        assert_eq!(cluster.count_feeds(), [LANE_COUNT, 0, 0]);
    }
}

/// All sources lag, and the lanes try the next one from time to time. Then one source is paused, and
/// its lanes must leave it within `failover_round_count` rounds. Returns the number of samples with a moved lane.
fn check_shared_lag(failover_round_count: u64) -> usize {
    let mut cluster = Cluster::new(3, 0);
    cluster.spread_lanes_over_sources();
    cluster.run_rounds(100);
    let mut moved_count = 0;
    for lag_entry_count in 1..1200 {
        cluster.sources.iter_mut().for_each(|source| source.lag_entry_count = lag_entry_count);
        cluster.run_rounds(3);
        moved_count += usize::from(cluster.count_feeds() != [1, 1, 1]);
    }
    let counters = cluster.replica.build_status().feeds;
    assert!(counters.duplicate_bytes < counters.received_bytes / 16, "{counters:?}");
    assert!(moved_count < 1200 / 4, "moved_count={moved_count}");

    cluster.sources[NEAR].is_paused = true;
    cluster.run_rounds(failover_round_count);
    let feed_count = cluster.count_feeds()[MIDDLE..].iter().sum::<usize>();
    assert_eq!(feed_count, 3, "a lane has no feed from a running source");
    moved_count
}

#[test]
fn lag_that_all_sources_share_causes_no_failover() {
    assert_eq!(check_shared_lag(120), 0, "a lane has left its source");
}

#[test]
fn lag_that_all_sources_share_rarely_moves_a_lane_and_costs_few_bytes() {
    check_shared_lag(120);
}

#[test]
fn paused_source_of_a_backlog_is_left_within_100_ms() {
    check_shared_lag(20);
}

#[test]
fn source_that_lags_from_the_start_is_left() {
    let mut cluster = start_cluster();
    cluster.sources[NEAR].lag_entry_count = 30;
    cluster.run_rounds(100);
    cluster.restart_replica();
    cluster.run_rounds(400);
    assert_eq!(cluster.count_feeds(), [0, LANE_COUNT, 0]);
}

#[test]
fn lanes_without_a_leader_keep_their_source() {
    let mut cluster = start_cluster();
    cluster.advance_time(10_000);
    assert_no_failover(&cluster);
}

#[test]
fn own_pause_is_not_attributed_to_the_source() {
    for offset_ms in 0..25 {
        let mut cluster = start_cluster();
        cluster.advance_time(offset_ms);
        cluster.is_replica_paused = true;
        cluster.run_rounds(60);
        cluster.is_replica_paused = false;
        cluster.run_rounds(60);
        cluster.wait_until_applied(1);
        assert_no_failover(&cluster);
    }
}

#[test]
fn slow_replay_keeps_its_source() {
    let mut cluster = start_cluster();
    cluster.run_rounds(4000);
    cluster.sources[NEAR].entry_rate = 1;
    cluster.restart_replica();
    cluster.run_rounds(1200);
    cluster.wait_until_applied(1);
    assert_no_failover(&cluster);
}

#[test]
fn slow_source_of_a_replay_is_left_although_all_lanes_wait_for_it() {
    // With 128 lanes, each has credit for about 175 large entries. One lane per source has such entries.
    let mut cluster = Cluster::new(128, 0);
    cluster.payload_bytes = 8000;
    for round in 0..1400 {
        // The source delivers in bursts, each of which takes the replica several passes.
        cluster.sources[NEAR].lag_entry_count = 500 + round % 100 + round / 100 * 10;
        if round == 600 {
            cluster.spread_lanes_over_sources();
        }
        cluster.is_idle = false;
        (0..3).for_each(|lane| cluster.commit_entry(LaneId(lane)));
        cluster.is_idle = true;
        cluster.run_rounds(1);
    }
    assert!(cluster.get_head().0 - cluster.get_applied().0 < 100);
}

#[test]
fn replay_returns_to_a_slow_source_only_at_the_head() {
    let mut cluster = Cluster::new(LANE_COUNT, 0);
    cluster.sources[NEAR].lag_entry_count = usize::MAX;
    cluster.run_rounds(3000);
    cluster.sources[MIDDLE].entry_rate = 1;
    cluster.restart_replica();
    cluster.run_rounds(250);
    cluster.sources[NEAR].lag_entry_count = 0;
    cluster.run_rounds(400);
    assert_eq!(cluster.count_feeds(), [0, LANE_COUNT, 0]);
    cluster.run_rounds(800);
    assert_eq!(cluster.count_feeds(), [LANE_COUNT, 0, 0]);
}
