//! Links whose delay alternates between two values, without a bandwidth limit or loss.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::NodeId;
use lanecast_simulator::{MeasuredRun, Topology};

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

/// Varies the input delay of one member, and returns the time of the committed entries that it lacks in its worst lane.
fn measure_follower_backlog(delay: Duration) -> Duration {
    let mut run = MeasuredRun::start(Topology::default(), 4000, 1);
    let [leader, follower, other] = get_members(&run.cluster);
    alternate_delay(&mut run, &[(leader, follower), (other, follower)], delay, 10);
    let cluster = &run.cluster;
    let backlog_counts = cluster.list_lanes().into_iter().map(|lane| {
        let last_index = cluster.find_member(follower, lane).unwrap().get_log().get_last().id.index;
        (cluster.get_committed_entries(lane).len() as u64).saturating_sub(last_index.0)
    });
    cluster.get_config().get_round_duration() * backlog_counts.max().unwrap() as u32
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

/// An open bug; see `journal/bug-varying-delay-starves-follower.md`.
#[test]
#[should_panic(expected = "the follower has a backlog")]
fn follower_with_a_varying_input_delay_keeps_up() {
    let control_time = measure_follower_backlog(Duration::ZERO);
    assert!(control_time < EXTRA_DELAY, "control_time={control_time:?}");
    let backlog_time = measure_follower_backlog(EXTRA_DELAY);
    assert!(backlog_time < 4 * EXTRA_DELAY, "the follower has a backlog: time={backlog_time:?}");
}

/// An open bug; see `journal/bug-varying-delay-throttles-lanes.md`.
#[test]
#[should_panic(expected = "the lanes are throttled")]
fn varying_delay_beside_an_absent_member_throttles_no_lane() {
    let control_latency = measure_latency_without_member(Duration::ZERO);
    assert!(control_latency < 2 * EXTRA_DELAY, "control_latency={control_latency:?}");
    let latency = measure_latency_without_member(EXTRA_DELAY);
    assert!(latency < DELIVERY_TIME_MAX, "the lanes are throttled: latency={latency:?}");
}
