//! A small sample of random runs. The binary runs large ones.

use lanecast_simulator::{Coverage, FIRST_HOLE_SEED, RareState, run_seed};

const SEED_COUNT: u64 = 100;

#[test]
fn sample_passes_and_reaches_common_states() {
    let mut coverage = Coverage::default();
    for seed in 0..SEED_COUNT {
        println!("seed={seed}");
        coverage += &run_seed(seed).coverage;
    }
    for state in [
        RareState::SkipReplacedBatch,
        RareState::AdoptedVoteSuffix,
        RareState::InterruptedMembershipChange,
        RareState::OldDiskDetected,
        RareState::InheritedPendingDuplicate,
        RareState::DiskRead,
        RareState::ClusterRestored,
        RareState::ExpiredRetry,
        RareState::DatedRetryOfUndatedId,
        RareState::DateRequiredStatus,
        RareState::RestartFromSnapshot,
        RareState::ForwardedOperations,
        RareState::ShardFrame,
    ] {
        assert!(coverage.get_count(state) > 0, "{SEED_COUNT} seeds never reach {state:?}");
    }
}

#[test]
fn sample_with_holes_in_logs_passes() {
    let mut coverage = Coverage::default();
    for seed in FIRST_HOLE_SEED..FIRST_HOLE_SEED + SEED_COUNT / 2 {
        println!("seed={seed}");
        coverage += &run_seed(seed).coverage;
    }
    for state in [RareState::BacklogDeferred, RareState::RecoveryWithFragments] {
        assert!(coverage.get_count(state) > 0, "the sample never reaches {state:?}");
    }
}

/// In these seeds, a stream reaches the end of a former member's log, and the members have trimmed
/// the next entry. `run_seed` panics if a tail fails or the cluster does not converge.
#[test]
fn stream_leaves_a_former_member_when_the_members_have_trimmed_the_next_entry() {
    for seed in [446, 795, 1393] {
        println!("seed={seed}");
        run_seed(seed);
    }
}

#[test]
fn seed_replays_exactly() {
    let reports: Vec<_> = (0..8).map(run_seed).collect();
    for (seed, report) in (0..).zip(&reports) {
        assert_eq!(run_seed(seed), *report, "seed={seed}");
    }
    assert!(reports.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}
