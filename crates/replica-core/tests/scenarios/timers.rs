//! When a replica submits the timer transactions of its state machine.

use lanecast_protocol::{Position, ResultCode, Timestamp};
use lanecast_replica_core::TimerOutcome;

use crate::cluster::{Cluster, Counter, compute_expected_result};
use crate::divergence::SECOND;

/// Returns the submissions in 4 s of a replica whose peers are down. Each gets the next position with `is_successful`.
fn count_submissions(is_successful: bool) -> usize {
    let (mut cluster, mut count) = (Cluster::with_peers(2, 0, 3, Counter::new("counter")), 0);
    for _ in 0..4 * SECOND {
        cluster.run_rounds(1);
        if !cluster.replica.poll_timers(Timestamp(1000 * cluster.now_ms), || 1).is_empty() {
            let position = (cluster.get_head().0..).map(Position).find(|&position| {
                (compute_expected_result(position) == ResultCode::SUCCESS) == is_successful
            });
            cluster
                .replica
                .handle_timer_outcome(TimerOutcome { positions: Vec::from_iter(position) });
            count += 1;
        }
    }
    assert_eq!(cluster.replica.get_released_position(), Position(0));
    count
}

#[test]
fn replica_without_a_peer_backs_off_only_after_rejections() {
    let [success_count, rejection_count] = [true, false].map(count_submissions);
    assert!(success_count >= 80, "success_count={success_count}");
    assert!((5..=8).contains(&rejection_count), "rejection_count={rejection_count}");
}
