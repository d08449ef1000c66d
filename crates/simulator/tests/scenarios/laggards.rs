//! Replicas that return after a long absence under load, to a trimmed log and a large state.

use std::time::Duration;

use lanecast_protocol::{HistoryPolicy, Role};
use lanecast_simulator::{Cluster, Load, NodeLimits, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const LOAD: Load =
    Load { rate: 250.0, retry_ratio: 0.0, conflict_ratio: 0.0, memo_bytes_max: 8000 };
/// The size of the stream at `LOAD`.
const STREAM_BYTES_PER_S: u64 = 1_030_000;
/// The state equals 4 s of the stream, as 100 million accounts do at 1.5 million transactions per second.
const ACCOUNT_RANGE_COUNT: u64 = 4;

/// Starts a replica behind a link that carries `link_percent` of the stream. It must reach the head with one
/// snapshot. Returns its highest lag in the next 20 s.
fn measure_return(history: HistoryPolicy, link_percent: u64, seed: u64) -> Duration {
    let mut topology =
        Topology { wal_segment_bytes: 1 << 20, ..build_trimming_topology(history, 3) };
    let retention = &mut topology.retention;
    (retention.log_retention_s, retention.snapshot_interval_s) = (5.0, 5.0);
    retention.checkpoint_interval_s = 0.5;
    retention.archive_url = (history == HistoryPolicy::Archive).then(|| "memory".to_owned());
    topology.snapshots.replay_bytes_min = STREAM_BYTES_PER_S;
    topology.snapshots.chunk_bytes = 16 << 10;
    let mut cluster = Cluster::start(topology, seed);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    open_accounts(&mut cluster, ACCOUNT_RANGE_COUNT);
    cluster.crash_node(replicas[0]);
    cluster.start_load(LOAD);
    cluster.run_for(20 * SECOND + Duration::from_millis(1300 * seed));
    let cpu_bytes_per_s = Some(STREAM_BYTES_PER_S * link_percent / 100);
    cluster.set_node_limits(replicas[0], NodeLimits { cpu_bytes_per_s, ..NodeLimits::default() });
    cluster.start_node(replicas[0]);
    let (start_time, mut peer_gap) = (cluster.get_time(), Duration::ZERO);
    let count_lag = |cluster: &Cluster| {
        cluster.get_order().len() as u64 - cluster.get_applied_position(replicas[0]).0
    };
    while count_lag(&cluster) > LOAD.rate as u64 / 2 {
        peer_gap = peer_gap.max(measure_gap(&mut cluster, &replicas[1..], SECOND));
        assert!(
            cluster.get_time() < start_time + 200 * SECOND,
            "the replica has lag={} positions",
            count_lag(&cluster)
        );
    }
    let duration = cluster.get_time() - start_time;
    println!(
        "history={history:?} link_percent={link_percent} duration={duration:?} peer_gap={peer_gap:?}"
    );
    assert!(peer_gap < SECOND / 4, "peer_gap={peer_gap:?}");
    assert_eq!(cluster.get_snapshot_status(replicas[0]).transfer_count, 1);
    let lags = (0..20).map(|_| {
        cluster.run_for(SECOND);
        count_lag(&cluster)
    });
    let lag = lags.max().unwrap();
    assert_recovery(&mut cluster);
    SECOND.mul_f64(lag as f64 / LOAD.rate)
}

#[test]
fn replica_rejoins_over_a_limited_link_with_discarded_history() {
    measure_return(HistoryPolicy::Discard, 130, 1);
}

#[test]
fn replica_rejoins_over_a_limited_link_with_an_archive() {
    measure_return(HistoryPolicy::Archive, 130, 2);
}

/// A known issue: near the head, its trials take the spare bandwidth. The first seed that shows it ends the test.
#[test]
#[ignore = "takes 10 s per seed"]
#[should_panic(expected = "the replica has lag=")]
fn replica_stays_at_the_head_over_a_link_that_barely_exceeds_the_stream() {
    for seed in 1..=8 {
        let lag = measure_return(HistoryPolicy::Discard, 115, seed);
        assert!(lag <= SECOND, "the replica has lag={lag:?}");
    }
}
