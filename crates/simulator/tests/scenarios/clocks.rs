//! Monotonic clocks that drift, stop or jump. The roles never read a wall clock.

use std::time::Duration;

use lanecast_protocol::NodeId;
use lanecast_simulator::{Cluster, Load, Topology};

use crate::support::*;

const DURATION: Duration = Duration::from_secs(4);

/// Applies `fault` to a node that leads one lane and follows two, and is a gateway and an
/// aggregator. Returns the longest delivery times before and after it.
fn apply_clock_fault(fault: impl FnOnce(&mut Cluster, NodeId)) -> (Duration, Duration) {
    let mut cluster = Cluster::start(Topology::default(), 1);
    cluster.start_load(Load::default());
    let healthy_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
    let leader = cluster.get_leader(LANE);
    fault(&mut cluster, leader);
    let delivery_time = assert_continuous_delivery(&mut cluster, DURATION);
    assert_recovery(&mut cluster);
    (healthy_time, delivery_time)
}

#[test]
fn drift_of_a_tenth_adds_at_most_a_few_rounds() {
    for rate in [0.9, 0.999, 1.001, 1.1] {
        let (healthy_time, delivery_time) =
            apply_clock_fault(|cluster, node| cluster.set_clock_rate(node, rate));
        let delivery_time_max = healthy_time + Duration::from_millis(20);
        assert!(delivery_time <= delivery_time_max, "rate={rate} delivery_time={delivery_time:?}");
    }
}

#[test]
fn stopped_slow_or_fast_clock_keeps_the_bound() {
    for rate in [0.0, 0.01, 0.1, 0.5, 2.0, 10.0] {
        println!("rate={rate}");
        apply_clock_fault(|cluster, node| cluster.set_clock_rate(node, rate));
    }
}

#[test]
fn clock_step_of_up_to_a_day_keeps_the_bound() {
    for step in [1, 3600, 86_400].map(Duration::from_secs) {
        println!("step={step:?}");
        apply_clock_fault(|cluster, node| cluster.step_clock(node, step));
    }
}
