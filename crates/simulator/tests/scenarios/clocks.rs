//! Monotonic clocks that drift, stop or jump.

use std::time::Duration;

use lanecast_protocol::{AggregatorMessage, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{Cluster, Delivery, Load, Topology};

use crate::support::*;

const DURATION: Duration = Duration::from_secs(4);
/// Two runs differ by up to two rounds through the phases of their timers.
const PHASE_TOLERANCE: Duration = Duration::from_millis(10);

/// Applies `fault` to a node that leads one lane and follows two, and is a gateway and an
/// aggregator. Returns the longest delivery time after it.
fn apply_clock_fault(fault: impl FnOnce(&mut Cluster, NodeId)) -> Duration {
    let mut cluster = Cluster::start(Topology::default(), 1);
    cluster.start_load(Load::default());
    assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
    let leader = cluster.get_leader(LANE);
    fault(&mut cluster, leader);
    let delivery_time = assert_continuous_delivery(&mut cluster, DURATION);
    assert_recovery(&mut cluster);
    delivery_time
}

#[test]
fn drift_of_a_tenth_adds_at_most_a_few_rounds() {
    let healthy_time = apply_clock_fault(|_, _| {});
    for rate in [0.9, 0.999, 1.001, 1.1] {
        let delivery_time = apply_clock_fault(|cluster, node| cluster.set_clock_rate(node, rate));
        let delivery_time_max = healthy_time + Duration::from_millis(20);
        assert!(delivery_time <= delivery_time_max, "rate={rate} delivery_time={delivery_time:?}");
    }
}

/// A node without a running clock has no timers, so the others must do its work as if it were paused.
#[test]
fn stopped_clock_costs_one_failover_and_no_more_than_a_paused_node() {
    let measure_delivery_times = |fault: fn(&mut Cluster, NodeId), member_index: usize| {
        let mut cluster = Cluster::start(Topology::default(), 1);
        cluster.start_load(Load::default());
        let node = get_members(&cluster)[member_index];
        fault(&mut cluster, node);
        let times = [(); 2].map(|()| assert_continuous_delivery(&mut cluster, DURATION));
        assert_recovery(&mut cluster);
        times
    };
    for index in 0..3 {
        let [failover_time, settled_time] =
            measure_delivery_times(|cluster, node| cluster.set_clock_rate(node, 0.0), index);
        let paused_times = measure_delivery_times(Cluster::pause_node, index);
        println!("index={index} times={failover_time:?},{settled_time:?} paused={paused_times:?}");
        assert!(failover_time <= paused_times[0] + PHASE_TOLERANCE);
        assert!(settled_time <= paused_times[1] + PHASE_TOLERANCE);
    }
}

#[test]
fn clock_step_of_up_to_a_day_delays_only_until_the_other_clocks_follow() {
    let healthy_time = apply_clock_fault(|_, _| {});
    for step in [1, 3600, 86_400].map(Duration::from_secs) {
        let delivery_time = apply_clock_fault(|cluster, node| cluster.step_clock(node, step));
        // Each node asks one of the three aggregators every 20 ms; the longest round trip is 80 ms.
        let delivery_time_max = healthy_time + Duration::from_millis(3 * 20 + 80);
        assert!(delivery_time <= delivery_time_max, "step={step:?} time={delivery_time:?}");
    }
}

#[test]
fn stopped_slow_or_fast_clock_keeps_the_bound() {
    for rate in [0.0, 0.01, 0.1, 0.5, 2.0, 10.0] {
        println!("rate={rate}");
        apply_clock_fault(|cluster, node| cluster.set_clock_rate(node, rate));
    }
}

/// Applies `fault` to the node nearest to the client that has only `role`. Returns the longest time
/// from a submission to its result after it.
fn apply_fault_to_role(role: Role, fault: impl FnOnce(&mut Cluster, NodeId)) -> Duration {
    let topology = Topology { relay_count: 3, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
    let node = cluster.list_nodes_with_role(role)[0];
    fault(&mut cluster, node);
    let (end_time, mut longest_time) = (cluster.get_time() + DURATION, Duration::ZERO);
    while cluster.get_time() < end_time {
        let (start_time, call) = (cluster.get_time(), cluster.submit_to_lane(LANE));
        cluster.wait_for_result(call, DELIVERY_TIME_MAX);
        longest_time = longest_time.max(cluster.get_time() - start_time);
    }
    assert_recovery(&mut cluster);
    longest_time
}

#[test]
fn wrong_clock_of_any_other_role_keeps_the_bound_and_a_drift_adds_at_most_a_few_rounds() {
    for role in [Role::Gateway, Role::Aggregator, Role::Relay, Role::Replica] {
        let time_max = apply_fault_to_role(role, |_, _| {}) + Duration::from_millis(20);
        for rate in [0.9, 1.1, 0.0, 0.1, 10.0] {
            let time =
                apply_fault_to_role(role, |cluster, node| cluster.set_clock_rate(node, rate));
            println!("role={role} rate={rate} time={time:?}");
            let is_drift = (0.9..=1.1).contains(&rate);
            assert!(!is_drift || time <= time_max, "time_max={time_max:?}");
        }
        apply_fault_to_role(role, |cluster, node| {
            cluster.step_clock(node, Duration::from_secs(86_400))
        });
    }
}

/// Returns the longest delivery time after `settling_time`, from when no lane may change its term.
fn measure_settled_delivery(cluster: &mut Cluster, settling_time: Duration) -> Duration {
    let list_terms = |cluster: &Cluster| -> Vec<_> {
        let lanes = cluster.list_lanes().into_iter();
        lanes.map(|lane| cluster.get_committed_entries(lane).last().unwrap().term).collect()
    };
    assert_continuous_delivery(cluster, settling_time);
    let (terms, round) = (list_terms(cluster), cluster.get_complete_round());
    let delivery_time = assert_continuous_delivery(cluster, DURATION);
    assert_eq!(list_terms(cluster), terms);
    let round_count = (cluster.get_complete_round().0 - round.0) as u32;
    let round_time = cluster.get_config().get_round_duration() * round_count;
    assert!(round_time <= DURATION.mul_f64(1.05), "round_time={round_time:?}");
    delivery_time
}

/// Calibration takes three probes on the wrong clock; leadership returns 3 s later.
#[test]
fn slow_or_fast_clock_settles_at_the_healthy_latency_and_so_does_its_repair() {
    let start_cluster = || {
        let mut cluster = Cluster::start(Topology::default(), 1);
        cluster.start_load(Load::default());
        cluster
    };
    let healthy_time = measure_settled_delivery(&mut start_cluster(), DURATION);
    for (member_index, rate) in [(0, 0.1), (1, 0.5), (2, 2.0), (0, 10.0), (1, 0.03), (2, 0.3)] {
        let mut cluster = start_cluster();
        let node = get_members(&cluster)[member_index];
        let times = [rate, 1.0].map(|rate| {
            cluster.set_clock_rate(node, rate);
            let settling_time = Duration::from_secs_f64(0.8 / f64::min(rate, 1.0) + 5.0);
            measure_settled_delivery(&mut cluster, settling_time)
        });
        println!("rate={rate} times={times:?} healthy_time={healthy_time:?}");
        assert!(times.iter().all(|&time| time <= healthy_time + PHASE_TOLERANCE));
        assert_recovery(&mut cluster);
    }
}

/// The step survives only in the round of a committed entry.
#[test]
fn successor_continues_from_a_round_that_no_running_clock_has_reached() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let leader = cluster.get_leader(LANE);
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Aggregator(AggregatorMessage::ClockRequest { .. })
        | NodeMessage::Lane(LaneMessage::ClockReply(_))
            if envelope.source.node == leader =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.step_clock(leader, Duration::from_secs(3600));
    cluster.wait_until(TIMEOUT, "a round far ahead is committed", |cluster| {
        let closed_round = cluster.get_committed_entries(LANE).last().unwrap().round;
        closed_round.0 > cluster.get_complete_round().0 + 100_000
    });
    assert_eq!(cluster.get_leader(LANE), leader);
    cluster.crash_node(leader);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
}

#[test]
fn replies_to_an_earlier_process_do_not_move_the_clock() {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    let (node, aggregator) = (NodeId(1), cluster.list_nodes_with_role(Role::Aggregator)[0]);
    cluster.pause_node(aggregator);
    cluster.run_for(Duration::from_millis(200));
    cluster.crash_node(node);
    cluster.run_for(Duration::from_secs(2));
    cluster.start_node(node);
    assert_recovery(&mut cluster);
    let round_count = cluster.get_complete_round().0 as u32;
    let clock_time = cluster.get_config().get_round_duration() * round_count;
    assert!(clock_time < cluster.get_time() + Duration::from_millis(100), "{clock_time:?}");
}

/// Returns by how much the round clock of the order is ahead of the true time, in seconds.
fn measure_round_clock_lead_s(cluster: &Cluster) -> f64 {
    let round_count = cluster.get_complete_round().0 as u32;
    let clock_time = cluster.get_config().get_round_duration() * round_count;
    clock_time.as_secs_f64() - cluster.get_time().as_secs_f64()
}

/// A resumed node answers all queued probes with one reading of its clock.
#[test]
fn peers_that_pause_and_then_crash_change_no_clock_rate() {
    for (first, second) in (1..=5).flat_map(|first| (first + 1..=5).map(move |id| (first, id))) {
        println!("first={first} second={second}");
        let topology = Topology { member_count: 5, lane_node_count: 5, ..Topology::default() };
        let mut cluster = Cluster::start(separate_roles(topology), 1);
        for node in [first, second].map(NodeId) {
            cluster.pause_node(node);
            cluster.run_for(Duration::from_millis(1500));
            cluster.resume_node(node);
            cluster.run_for(Duration::from_millis(100));
            cluster.crash_node(node);
            assert_continuous_delivery(&mut cluster, DURATION);
        }
    }
}

#[test]
fn wrong_clock_of_a_crashed_peer_has_no_vote() {
    let topology = Topology { member_count: 5, lane_node_count: 5, ..Topology::default() };
    for (first, second) in (1..=5).flat_map(|first| (first + 1..=5).map(move |id| (first, id))) {
        println!("first={first} second={second}");
        let mut cluster = Cluster::start(separate_roles(topology.clone()), 1);
        for node in [first, second].map(NodeId) {
            cluster.set_clock_rate(node, 0.0);
            cluster.run_for(Duration::from_secs(2));
            cluster.crash_node(node);
            assert_continuous_delivery(&mut cluster, DURATION);
        }
    }
}

/// A new revision restarts the measurement of round trips, so the first samples span the pause.
#[test]
fn round_trip_across_a_pause_does_not_move_the_clock() {
    for pause in [800, 20_000].map(Duration::from_millis) {
        let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
        let aggregator = cluster.list_nodes_with_role(Role::Aggregator)[0];
        cluster.pause_node(aggregator);
        cluster.run_for(Duration::from_millis(200));
        cluster.revise_config(|_| {});
        cluster.distribute_config();
        cluster.run_for(pause);
        cluster.resume_node(aggregator);
        assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
        let lead_s = measure_round_clock_lead_s(&cluster);
        assert!(lead_s < 0.1, "pause={pause:?} lead_s={lead_s}");
    }
}
