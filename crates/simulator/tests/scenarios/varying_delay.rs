//! Links whose delay varies, without a bandwidth limit or loss.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{NodeId, Role};
use lanecast_simulator::{Cluster, MeasuredRun, Topology};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const EXTRA_DELAY: Duration = Duration::from_millis(250);
const PHASE_DURATION: Duration = Duration::from_millis(700);

/// Adds `delay` to `links` in the first phase of each of `period_count` periods, and returns that window.
fn alternate_delay(
    run: &mut MeasuredRun,
    links: &[(NodeId, NodeId)],
    delay: Duration,
    period_count: usize,
) -> Range<Duration> {
    let start_time = run.cluster.get_time();
    for phase_delay in [delay, Duration::ZERO].repeat(period_count) {
        for &(source, destination) in links {
            run.cluster.set_link_delay(source, destination, phase_delay);
        }
        run.run_for(PHASE_DURATION);
    }
    start_time..run.cluster.get_time()
}

/// Returns the time of the committed entries that `node` lacks in its worst lane.
fn measure_backlog(cluster: &Cluster, node: NodeId) -> Duration {
    let backlog_counts = cluster.list_lanes().into_iter().filter_map(|lane| {
        let last_index = cluster.find_member(node, lane)?.get_log().get_last().id.index;
        Some((cluster.get_committed_entries(lane).len() as u64).saturating_sub(last_index.0))
    });
    cluster.get_config().get_round_duration() * backlog_counts.max().unwrap() as u32
}

/// Varies the input delay of one member, and returns its backlog.
fn measure_follower_backlog(delay: Duration) -> Duration {
    let mut run = MeasuredRun::start(Topology::default(), 4000, 1);
    let [leader, follower, other] = get_members(&run.cluster);
    alternate_delay(&mut run, &[(leader, follower), (other, follower)], delay, 10);
    measure_backlog(&run.cluster, follower)
}

/// Crashes one member, varies the delay of one direction between the others, and returns the p99 latency.
fn measure_latency_without_member(delay: Duration) -> Duration {
    let mut run = MeasuredRun::start(Topology::default(), 3000, 1);
    let [leader, follower, absent] = get_members(&run.cluster);
    run.cluster.crash_node(absent);
    run.run_for(Duration::from_secs(4));
    let window = alternate_delay(&mut run, &[(leader, follower)], delay, 10);
    run.run_for(Duration::from_secs(5));
    run.measure_latency(window, 0.99)
}

#[test]
fn follower_with_a_varying_input_delay_keeps_up() {
    let control_time = measure_follower_backlog(Duration::ZERO);
    assert!(control_time < EXTRA_DELAY, "control_time={control_time:?}");
    let backlog_time = measure_follower_backlog(EXTRA_DELAY);
    assert!(backlog_time < 4 * EXTRA_DELAY, "the follower has a backlog: time={backlog_time:?}");
}

#[test]
fn varying_delay_beside_an_absent_member_throttles_no_lane() {
    let control_latency = measure_latency_without_member(Duration::ZERO);
    assert!(control_latency < 2 * EXTRA_DELAY, "control_latency={control_latency:?}");
    let latency = measure_latency_without_member(EXTRA_DELAY);
    assert!(latency < DELIVERY_TIME_MAX, "the lanes are throttled: latency={latency:?}");
}

/// All times are in milliseconds.
#[derive(Clone, Copy, Debug)]
enum DelayPattern {
    Square {
        delay_ms: u64,
        high_ms: u64,
        low_ms: u64,
    },
    Triangle {
        delay_ms: u64,
        ramp_ms: u64,
    },
    /// A uniform delay of up to `delay_ms`, drawn again after each `interval_ms`.
    Random {
        delay_ms: u64,
        interval_ms: u64,
    },
}

const PATTERNS: [DelayPattern; 4] = [
    DelayPattern::Square { delay_ms: 120, high_ms: 300, low_ms: 300 },
    DelayPattern::Square { delay_ms: 500, high_ms: 900, low_ms: 900 },
    DelayPattern::Triangle { delay_ms: 300, ramp_ms: 1000 },
    DelayPattern::Random { delay_ms: 300, interval_ms: 100 },
];

/// Adds the delay of `pattern` to `links` for 10 s, and returns that window.
fn vary_delay(
    run: &mut MeasuredRun,
    links: &[(NodeId, NodeId)],
    pattern: DelayPattern,
) -> Range<Duration> {
    const STEP_MS: u64 = 10;
    let start_time = run.cluster.get_time();
    for time_ms in (0..10_000).step_by(STEP_MS as usize) {
        let delay = Duration::from_millis(match pattern {
            DelayPattern::Square { delay_ms, high_ms, low_ms } => {
                delay_ms * u64::from(time_ms % (high_ms + low_ms) < high_ms)
            }
            DelayPattern::Triangle { delay_ms, ramp_ms } => {
                delay_ms * (ramp_ms - (time_ms % (2 * ramp_ms)).abs_diff(ramp_ms)) / ramp_ms
            }
            DelayPattern::Random { delay_ms, interval_ms } => {
                Xoshiro256PlusPlus::seed_from_u64(time_ms / interval_ms).random_range(0..=delay_ms)
            }
        });
        for &(source, destination) in links {
            run.cluster.set_link_delay(source, destination, delay);
        }
        run.run_for(Duration::from_millis(STEP_MS));
    }
    start_time..run.cluster.get_time()
}

/// Their common lane requires one of them, and has no limit there.
fn check_two_followers(patterns: &[DelayPattern]) {
    for &pattern in patterns {
        let topology = Topology { lane_count: 6, lane_node_count: 6, ..Topology::default() };
        let mut run = MeasuredRun::start(topology, 2000, 1);
        let followers = &get_members(&run.cluster)[1..];
        let sources = run.cluster.list_nodes_with_role(Role::Lane).into_iter();
        let links = sources.flat_map(|source| followers.iter().map(move |&node| (source, node)));
        let links = Vec::from_iter(links.filter(|(source, destination)| source != destination));
        vary_delay(&mut run, &links, pattern);
        for &node in followers {
            let backlog_time = measure_backlog(&run.cluster, node);
            assert!(backlog_time < 4 * EXTRA_DELAY, "{pattern:?} backlog_time={backlog_time:?}");
        }
    }
}

#[test]
fn two_followers_keep_up_with_any_periodic_input_delay() {
    check_two_followers(&PATTERNS[..3]);
}

/// An open bug; see `journal/bugs/varying-delay-taken-for-queue.md`, "What remains".
#[test]
#[cfg_attr(not(feature = "no-idle-ticks"), should_panic(expected = "backlog_time="))]
fn two_followers_keep_up_with_a_random_input_delay() {
    check_two_followers(&PATTERNS[3..]);
}

/// Does what [`measure_latency_without_member`] does with `pattern`, for each of `N` periods of 10 s.
fn measure_pattern_latencies<const N: usize>(pattern: DelayPattern) -> [Duration; N] {
    let mut run = MeasuredRun::start(Topology::default(), 3000, 1);
    let [leader, follower, absent] = get_members(&run.cluster);
    run.cluster.crash_node(absent);
    run.run_for(Duration::from_secs(2));
    let windows: [_; N] =
        std::array::from_fn(|_| vary_delay(&mut run, &[(leader, follower)], pattern));
    run.run_for(DELIVERY_TIME_MAX);
    windows.map(|window| run.measure_latency(window, 0.99))
}

#[test]
fn no_periodic_delay_beside_an_absent_member_throttles_a_lane() {
    for &pattern in &PATTERNS[..3] {
        let [latency] = measure_pattern_latencies(pattern);
        assert!(latency < DELIVERY_TIME_MAX, "{pattern:?} latency={latency:?}");
    }
}

/// An open bug; see `journal/bugs/varying-delay-taken-for-queue.md`, "What remains".
#[test]
#[should_panic(expected = "the lanes are throttled at first")]
fn random_delay_beside_an_absent_member_throttles_no_lane() {
    let [first_latency, later_latency] = measure_pattern_latencies(PATTERNS[3]);
    assert!(later_latency < DELIVERY_TIME_MAX, "later_latency={later_latency:?}");
    assert!(
        first_latency < DELIVERY_TIME_MAX,
        "the lanes are throttled at first: latency={first_latency:?}"
    );
}
