//! Commit times under wrong wall clocks. The oracle checks in every run that replicas, tails,
//! lookups and the archive have the same ones, and that they are within the tolerance of the true time.
//!
//! Each scenario runs twice: with the lane nodes' clocks alone, and with witnesses.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::DegradationCause::{self, UnconfirmedClock, WrongClock};
use lanecast_protocol::{ClientId, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{
    ClientHandle, ClientSetup, Cluster, Delivery, LinkState, Load, MeasuredRun, Topology,
    WALL_CLOCK_ORIGIN,
};

use super::HAS_WITNESSES;
use crate::support::*;

const TEN_YEARS: Duration = Duration::from_hours(10 * 365 * 24);
const WRONG_ORIGINS: [Duration; 2] =
    [WALL_CLOCK_ORIGIN.saturating_add(TEN_YEARS), WALL_CLOCK_ORIGIN.saturating_sub(TEN_YEARS)];
/// A batch gets its time before its round is complete, by up to a failover.
const DELAY_MAX_MS: u64 = 500;
/// A peer's reading is assumed to be from the middle of the round trip.
const ERROR_MAX_MS: u64 = 50;

fn start_cluster(topology: Topology, seed: u64) -> Cluster {
    Cluster::start(Topology { has_witnesses: HAS_WITNESSES, ..topology }, seed)
}

fn read_true_unix_ms(cluster: &Cluster) -> u64 {
    (WALL_CLOCK_ORIGIN + cluster.get_time()).as_millis() as u64
}

/// Runs for 5 s, and checks the time of each position that is ordered meanwhile.
fn assert_correct_times(cluster: &mut Cluster) {
    let initial_count = cluster.get_order().len();
    for _ in 0..50 {
        let (start_ms, count) = (read_true_unix_ms(cluster), cluster.get_order().len());
        cluster.run_for(Duration::from_millis(100));
        let expected = start_ms - DELAY_MAX_MS..read_true_unix_ms(cluster) + ERROR_MAX_MS;
        for transaction in &cluster.get_order()[count..] {
            let time = transaction.time;
            assert!(
                time.is_some_and(|time| expected.contains(&time.to_unix_ms())),
                "{time:?}, {expected:?}"
            );
        }
    }
    assert!(cluster.get_order().len() > initial_count + 100, "the order has not advanced");
}

fn find_degradation_cause(cluster: &Cluster, node: NodeId) -> Option<DegradationCause> {
    let health = cluster.find_member_status(node, LANE).unwrap().measurements.node_health;
    health.degradation.map(|degradation| degradation.cause)
}

/// Requires that the leader orders nothing under load for 4 s, closes rounds meanwhile, and reports its clock.
/// After `repair`, delivery must resume within 2 s, with correct times. With witnesses, nothing may wait.
#[track_caller]
fn assert_wait_until_repair(cluster: &mut Cluster, repair: impl FnOnce(&mut Cluster)) {
    let (count, round) = (cluster.get_order().len(), cluster.get_complete_round());
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    if HAS_WITNESSES {
        // Until they expire, samples are late by a forward step of under 2 s.
        assert_continuous_delivery(cluster, Duration::from_secs(2));
        assert_correct_times(cluster);
        assert_ne!(
            find_degradation_cause(cluster, cluster.get_leader(LANE)),
            Some(UnconfirmedClock)
        );
        repair(cluster);
        return assert_correct_times(cluster);
    }
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(cluster.get_order().len(), count, "the order has advanced");
    assert!(cluster.get_complete_round().0 > round.0 + 400, "the leader closes no rounds");
    assert_eq!(find_degradation_cause(cluster, cluster.get_leader(LANE)), Some(UnconfirmedClock));
    let repaired_ms = read_true_unix_ms(cluster);
    repair(cluster);
    measure_delivery(cluster);
    let time_ms = cluster.get_order()[count].time.unwrap().to_unix_ms();
    assert!(time_ms + ERROR_MAX_MS >= repaired_ms, "time_ms={time_ms} repaired_ms={repaired_ms}");
    assert_correct_times(cluster);
}

fn start_loaded_cluster(topology: Topology) -> Cluster {
    let mut cluster = start_cluster(topology, 1);
    cluster.start_load(Load::default());
    cluster.run_for(Duration::from_millis(200));
    cluster
}

#[test]
fn wrong_wall_clock_of_a_leader_changes_no_commit_time() {
    let topologies = [build_single_lane_topology, Topology::default, || Topology {
        member_count: 1,
        ..Topology::default()
    }];
    for (build_topology, origin) in
        topologies.iter().flat_map(|build| WRONG_ORIGINS.map(|origin| (build, origin)))
    {
        let mut cluster = start_loaded_cluster(build_topology());
        let leader = cluster.get_leader(LANE);
        cluster.set_wall_clock_origin(leader, origin);
        assert_correct_times(&mut cluster);
        assert_eq!(find_degradation_cause(&cluster, leader), Some(WrongClock));
        assert!(cluster.get_order().iter().all(|transaction| transaction.time.is_some()));
    }
}

#[test]
fn wrong_wall_clock_changes_no_commit_time_while_only_one_other_node_runs() {
    for origin in WRONG_ORIGINS {
        let mut cluster = start_loaded_cluster(build_single_lane_topology());
        let leader = cluster.get_leader(LANE);
        cluster.set_wall_clock_origin(leader, origin);
        cluster
            .pause_node(get_members(&cluster).into_iter().rfind(|&node| node != leader).unwrap());
        // The paused node's last sample can decide until it expires.
        cluster.run_for(Duration::from_millis(2000 + DELAY_MAX_MS));
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
        assert_correct_times(&mut cluster);
    }
}

#[test]
fn node_that_starts_with_a_wrong_wall_clock_changes_no_commit_time() {
    for (node, origin) in
        (1..=3).map(NodeId).flat_map(|node| WRONG_ORIGINS.map(|origin| (node, origin)))
    {
        let mut cluster = start_loaded_cluster(build_single_lane_topology());
        let members = get_members(&cluster);
        members.into_iter().for_each(|member| cluster.crash_node(member));
        cluster.set_wall_clock_origin(node, origin);
        cluster.run_for(Duration::from_secs(5));
        members.into_iter().for_each(|member| cluster.start_node(member));
        // The batches from before the outage keep their times.
        measure_delivery(&mut cluster);
        assert_correct_times(&mut cluster);
    }
}

#[test]
fn commit_time_stands_still_while_all_wall_clocks_are_behind_it() {
    let mut cluster = start_loaded_cluster(Topology::default());
    let set_all_clocks = |cluster: &mut Cluster, origin| {
        get_members(cluster)
            .into_iter()
            .for_each(|node| cluster.set_wall_clock_origin(node, origin));
        cluster.run_for(Duration::from_secs(2));
    };
    set_all_clocks(&mut cluster, WRONG_ORIGINS[1]);
    let (count, time) = (cluster.get_order().len(), cluster.get_order().last().unwrap().time);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
    assert!(cluster.get_order()[count..].iter().all(|transaction| transaction.time == time));
    set_all_clocks(&mut cluster, WALL_CLOCK_ORIGIN);
    assert_correct_times(&mut cluster);
}

/// To a leader, clocks that are a second behind look like reports that are a second late.
#[test]
fn late_readings_of_the_other_clocks_make_no_commit_time_early() {
    let mut cluster = start_loaded_cluster(build_single_lane_topology());
    let leader = cluster.get_leader(LANE);
    for node in get_members(&cluster).into_iter().filter(|&node| node != leader) {
        cluster.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN - Duration::from_secs(1));
    }
    assert_correct_times(&mut cluster);
}

#[test]
fn monotonic_clock_step_changes_no_commit_time() {
    let mut cluster = start_loaded_cluster(Topology::default());
    cluster.step_clock(cluster.get_leader(LANE), Duration::from_hours(24));
    assert_correct_times(&mut cluster);
}

/// Every call from `first_call_index` on must have a commit time after its submission.
#[track_caller]
fn assert_times_follow_submissions(cluster: &mut Cluster, first_call_index: usize) {
    cluster.stop_load();
    cluster.heal_all();
    cluster.wait_until_converged(3 * TIMEOUT);
    let mut checked_count = 0;
    for (id, call) in cluster.iter_calls().skip(first_call_index) {
        let Some(position) = cluster.find_position(id) else { continue };
        let time_ms = cluster.get_order()[position.0 as usize].time.unwrap().to_unix_ms();
        let submitted_ms = (WALL_CLOCK_ORIGIN + call.start_time).as_millis() as u64;
        assert!(time_ms + ERROR_MAX_MS >= submitted_ms, "time_ms={time_ms} {call:?}");
        checked_count += 1;
    }
    assert!(checked_count >= 3, "checked_count={checked_count}");
}

#[test]
fn pause_of_all_lane_nodes_makes_no_commit_time_early() {
    for (member_count, seed) in
        [1, 3].into_iter().flat_map(|count| (1..=6).map(move |seed| (count, seed)))
    {
        // A leader with followers resigns before it stops waiting for their reports.
        let delay_max_ms = if member_count == 1 { 300 } else { 1500 };
        for follower_delay in [0, 100, delay_max_ms].map(Duration::from_millis) {
            println!("member_count={member_count} seed={seed} follower_delay={follower_delay:?}");
            let topology = separate_roles(Topology { member_count, ..Topology::default() });
            let mut cluster = start_cluster(topology, seed);
            measure_delivery(&mut cluster);
            cluster.run_for(Duration::from_millis(4000 + 5 * seed));
            let (nodes, call_count) = ([1, 2, 3].map(NodeId), cluster.iter_calls().count());
            nodes.into_iter().for_each(|node| cluster.pause_node(node));
            cluster.run_for(Duration::from_millis(300));
            for lane in cluster.list_lanes() {
                cluster.submit_to_lane(lane);
            }
            cluster.run_for(Duration::from_secs(3));
            for node in nodes {
                cluster.resume_node(node);
                cluster.run_for(follower_delay);
            }
            assert_times_follow_submissions(&mut cluster, call_count);
        }
    }
}

#[test]
fn reports_that_are_seconds_late_make_no_commit_time_early() {
    let mut cluster = start_cluster(separate_roles(Topology::default()), 1);
    cluster.start_load(Load {
        rate: 50.0,
        retry_ratio: 0.0,
        conflict_ratio: 0.0,
        ..Load::default()
    });
    let nodes = [1, 2, 3].map(NodeId);
    for delay in (1..=150).map(|step| Duration::from_millis(20 * step)) {
        for (source, destination) in
            nodes.into_iter().flat_map(|source| nodes.map(|node| (source, node)))
        {
            if source != destination {
                cluster.set_link_delay(source, destination, delay);
            }
        }
        cluster.run_for(Duration::from_millis(100));
    }
    cluster.run_for(3 * TIMEOUT);
    assert_times_follow_submissions(&mut cluster, 0);
}

/// At first, the leader cannot tell this from a pause during which the reports waited.
#[test]
fn step_of_both_clocks_of_a_leader_changes_no_commit_time() {
    for step in [10, 86_400].map(Duration::from_secs) {
        let mut cluster = start_loaded_cluster(Topology::default());
        let leader = cluster.get_leader(LANE);
        cluster.step_clock(leader, step);
        cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + step);
        assert_correct_times(&mut cluster);
    }
}

/// Returns a cluster of one lane with one member, that member, and the two other lane nodes.
fn start_sole_member() -> (Cluster, NodeId, Vec<NodeId>) {
    let topology = Topology { member_count: 1, ..build_single_lane_topology() };
    let mut cluster = start_cluster(separate_roles(topology), 1);
    cluster.run_for(Duration::from_secs(1));
    measure_delivery(&mut cluster);
    let (leader, mut others) = (cluster.get_leader(LANE), cluster.list_nodes_with_role(Role::Lane));
    others.retain(|&node| node != leader);
    (cluster, leader, others)
}

#[test]
fn sole_member_that_hears_no_lane_node_gives_no_early_commit_time() {
    let faults: [fn(&mut Cluster, NodeId); 3] =
        [|_, _| {}, Cluster::pause_node, Cluster::crash_node];
    for (fault, recover) in
        faults.into_iter().zip([faults[0], Cluster::resume_node, Cluster::start_node])
    {
        let (mut cluster, leader, others) = start_sole_member();
        let call_count = cluster.iter_calls().count();
        others.into_iter().for_each(|node| cluster.pause_node(node));
        fault(&mut cluster, leader);
        cluster.run_for(Duration::from_secs(3));
        recover(&mut cluster, leader);
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
        assert_times_follow_submissions(&mut cluster, call_count);
    }
}

#[test]
fn wrong_clock_of_a_sole_member_that_hears_no_lane_node_changes_no_commit_time() {
    for origin in WRONG_ORIGINS.map(Some).into_iter().chain([None]) {
        let (mut cluster, leader, others) = start_sole_member();
        others.into_iter().for_each(|node| cluster.pause_node(node));
        cluster.run_for(Duration::from_secs(3));
        match origin {
            Some(origin) => cluster.set_wall_clock_origin(leader, origin),
            None => cluster.step_clock(leader, Duration::from_hours(24)),
        }
        cluster.run_for(Duration::from_secs(2));
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    }
}

/// The other lanes advance, since only the links between lane nodes are cut.
#[test]
fn sole_member_that_starts_without_a_second_clock_admits_nothing() {
    let topology = Topology { member_count: 1, ..Topology::default() };
    let mut cluster = start_cluster(separate_roles(topology), 1);
    measure_delivery(&mut cluster);
    let (leader, call_count) = (cluster.get_leader(LANE), cluster.iter_calls().count());
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Health(_) | LaneMessage::WallClockReply { .. }) => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.crash_node(leader);
    cluster.run_for(Duration::from_secs(1));
    cluster.start_node(leader);
    let calls = [(); 3].map(|()| cluster.submit_to_lane(LANE));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.find_leader(LANE), Some(leader));
    assert_eq!(calls.map(|call| cluster.find_position(call)), [None; 3]);
    cluster.remove_filter(filter);
    assert_times_follow_submissions(&mut cluster, call_count);
}

#[test]
fn wrong_wall_clock_of_one_of_two_nodes_is_not_taken_after_a_pause() {
    for (origin, paused_index) in
        WRONG_ORIGINS.into_iter().flat_map(|origin| [(origin, 0), (origin, 1)])
    {
        let mut cluster = start_loaded_cluster(separate_roles(build_single_lane_topology()));
        let members = get_members(&cluster);
        cluster.set_wall_clock_origin(members[0], origin);
        cluster.crash_node(members[2]);
        cluster.run_for(Duration::from_secs(1));
        cluster.pause_node(members[paused_index]);
        cluster.run_for(Duration::from_secs(3));
        cluster.resume_node(members[paused_index]);
        // The batches from before the pause keep their times.
        cluster.run_for(DELIVERY_TIME_MAX);
        assert_wait_until_repair(&mut cluster, |cluster| {
            cluster.set_wall_clock_origin(members[0], WALL_CLOCK_ORIGIN);
        });
    }
}

/// The pause is longer than the clock's error, so the earlier clock is nearer to the last median.
#[test]
fn long_pause_beside_a_slow_wall_clock_makes_no_commit_time_early() {
    for (slow_index, paused_range) in
        [0, 1].into_iter().flat_map(|index| [0..1, 1..2, 0..2].map(|range| (index, range)))
    {
        println!("slow_index={slow_index} paused_range={paused_range:?}");
        let mut cluster = start_loaded_cluster(separate_roles(build_single_lane_topology()));
        let members = get_members(&cluster);
        let slow_origin = WALL_CLOCK_ORIGIN - Duration::from_secs(10);
        cluster.set_wall_clock_origin(members[slow_index], slow_origin);
        cluster.crash_node(members[2]);
        cluster.run_for(Duration::from_secs(1));
        cluster.stop_load();
        members[paused_range.clone()].iter().for_each(|&node| cluster.pause_node(node));
        cluster.run_for(Duration::from_secs(30));
        members[paused_range].iter().for_each(|&node| cluster.resume_node(node));
        let call_count = cluster.iter_calls().count();
        cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
        cluster.run_for(Duration::from_secs(3));
        assert_times_follow_submissions(&mut cluster, call_count);
    }
}

#[test]
fn suspended_sole_member_that_hears_no_lane_node_gives_no_early_commit_time() {
    let (mut cluster, leader, others) = start_sole_member();
    let call_count = cluster.iter_calls().count();
    others.into_iter().for_each(|node| cluster.pause_node(node));
    cluster.pause_node(leader);
    cluster.set_clock_rate(leader, 0.001);
    cluster.run_for(Duration::from_secs(10));
    cluster.set_clock_rate(leader, 1.0);
    cluster.resume_node(leader);
    assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    assert_times_follow_submissions(&mut cluster, call_count);
}

#[test]
fn step_of_the_only_peers_clock_during_a_pause_makes_no_commit_time_early() {
    for (stepped_index, step_s) in [(0, 5), (1, 5), (0, 20), (1, 20)] {
        for paused_range in [0..1, 1..2, 0..2] {
            println!("stepped_index={stepped_index} step_s={step_s} paused_range={paused_range:?}");
            check_backward_step_during_pause(stepped_index, step_s, paused_range);
        }
    }
}

#[test]
fn step_of_the_only_peers_clock_by_the_length_of_a_pause_makes_no_commit_time_early() {
    (0..2).for_each(|stepped_index| check_backward_step_during_pause(stepped_index, 12, 0..2));
}

/// The members of `paused_range` are paused for 12 s.
fn check_backward_step_during_pause(
    stepped_index: usize,
    step_s: u64,
    paused_range: std::ops::Range<usize>,
) {
    let mut cluster = start_cluster(separate_roles(build_single_lane_topology()), 1);
    let members = get_members(&cluster);
    cluster.crash_node(members[2]);
    cluster.run_for(Duration::from_secs(1));
    members[paused_range.clone()].iter().for_each(|&node| cluster.pause_node(node));
    let origin = WALL_CLOCK_ORIGIN - Duration::from_secs(step_s);
    cluster.set_wall_clock_origin(members[stepped_index], origin);
    cluster.run_for(Duration::from_secs(12));
    members[paused_range].iter().for_each(|&node| cluster.resume_node(node));
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(3));
    assert_times_follow_submissions(&mut cluster, 0);
}

/// Pauses `nodes` for 12 s, during which their monotonic clocks run at `clock_rate` and three calls are
/// submitted. They resume in order, `resume_interval` apart.
fn check_calls_during_pause(
    cluster: &mut Cluster,
    nodes: &[NodeId],
    clock_rate: f64,
    resume_interval: Duration,
) {
    let call_count = cluster.iter_calls().count();
    for &node in nodes {
        cluster.pause_node(node);
        cluster.set_clock_rate(node, clock_rate);
    }
    for duration_ms in [300, 11_600, 100] {
        cluster.run_for(Duration::from_millis(duration_ms));
        cluster.submit_to_lane(LANE);
    }
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    for &node in nodes {
        cluster.set_clock_rate(node, 1.0);
        cluster.resume_node(node);
        cluster.run_for(resume_interval);
    }
    cluster.run_for(Duration::from_secs(2));
    assert_times_follow_submissions(cluster, call_count);
}

/// With nine lane nodes, the two that run do not calibrate their clocks against each other.
#[test]
fn backward_step_by_the_length_of_a_pause_makes_no_commit_time_early_in_any_resume_order() {
    for (lane_node_count, running_count) in [(3, 2), (3, 3), (9, 2)] {
        for (stepped_index, first_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            for interval in [100, 1500].map(Duration::from_millis) {
                println!("lane_node_count={lane_node_count} running_count={running_count}");
                println!(
                    "stepped_index={stepped_index} first_index={first_index} interval={interval:?}"
                );
                let topology = Topology { lane_node_count, ..build_single_lane_topology() };
                let mut cluster = start_cluster(separate_roles(topology), 1);
                let [first, second, third] = get_members(&cluster);
                let mut nodes = [first, third, second][..running_count].to_vec();
                let lane_nodes = cluster.list_nodes_with_role(Role::Lane).into_iter();
                lane_nodes
                    .filter(|node| !nodes.contains(node))
                    .for_each(|node| cluster.crash_node(node));
                cluster.run_for(Duration::from_secs(3));
                nodes.iter().for_each(|&node| cluster.pause_node(node));
                let origin = WALL_CLOCK_ORIGIN - Duration::from_secs(12);
                cluster.set_wall_clock_origin(nodes[stepped_index], origin);
                nodes.swap(0, first_index);
                check_calls_during_pause(&mut cluster, &nodes, 1.0, interval);
            }
        }
    }
}

/// The readings from before the suspension have not aged on the monotonic clock.
#[test]
fn suspended_leader_that_hears_its_peers_gives_no_early_commit_time() {
    for suspended_count in [1, 3] {
        let (mut cluster, leader, mut nodes) = start_sole_member();
        nodes.insert(0, leader);
        check_calls_during_pause(&mut cluster, &nodes[..suspended_count], 0.0, Duration::ZERO);
    }
}

#[test]
fn paused_sole_member_with_a_slow_wall_clock_gives_no_early_commit_time() {
    for time_before_pause in [0, 1].map(Duration::from_secs) {
        let (mut cluster, leader, others) = start_sole_member();
        cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(12));
        cluster.run_for(time_before_pause);
        others.into_iter().for_each(|node| cluster.pause_node(node));
        check_calls_during_pause(&mut cluster, &[leader], 1.0, Duration::ZERO);
    }
}

#[test]
fn suspended_sole_member_waits_for_the_round_clock_of_another_machine() {
    let (mut cluster, leader, others) = start_sole_member();
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    others.into_iter().chain(aggregators).for_each(|node| cluster.pause_node(node));
    check_calls_during_pause(&mut cluster, &[leader], 0.0, Duration::ZERO);
}

#[test]
fn sole_member_that_is_suspended_with_all_aggregators_gives_no_early_commit_time() {
    let (mut cluster, leader, others) = start_sole_member();
    others.into_iter().for_each(|node| cluster.pause_node(node));
    let nodes = [vec![leader], cluster.list_nodes_with_role(Role::Aggregator)].concat();
    check_calls_during_pause(&mut cluster, &nodes, 0.0, Duration::ZERO);
}

#[test]
fn aggregator_that_starts_after_a_suspension_makes_no_commit_time_early() {
    let (mut cluster, leader, others) = start_sole_member();
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    others.iter().chain(&aggregators).for_each(|&node| cluster.crash_node(node));
    cluster.pause_node(leader);
    cluster.set_clock_rate(leader, 0.0);
    cluster.run_for(Duration::from_secs(12));
    cluster.set_clock_rate(leader, 1.0);
    cluster.resume_node(leader);
    aggregators.into_iter().for_each(|node| cluster.start_node(node));
    let call_count = cluster.iter_calls().count();
    check_new_calls(&mut cluster, call_count);
}

/// The stepped aggregators stand for those on the member's machine.
#[test]
fn aggregators_confirm_no_forward_step_of_a_sole_member() {
    for correct_index in 0..3 {
        let (mut cluster, leader, others) = start_sole_member();
        others.into_iter().for_each(|node| cluster.crash_node(node));
        let mut nodes = cluster.list_nodes_with_role(Role::Aggregator);
        nodes[correct_index] = leader;
        let origin = WALL_CLOCK_ORIGIN + Duration::from_secs(3);
        nodes.into_iter().for_each(|node| cluster.set_wall_clock_origin(node, origin));
        cluster.run_for(Duration::from_secs(2));
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    }
}

#[test]
fn stop_of_both_clocks_of_all_aggregators_makes_no_commit_time_early() {
    let (mut cluster, leader, others) = start_sole_member();
    others.into_iter().for_each(|node| cluster.pause_node(node));
    let nodes = [vec![leader], cluster.list_nodes_with_role(Role::Aggregator)].concat();
    let origin = WALL_CLOCK_ORIGIN - Duration::from_secs(12);
    nodes[1..].iter().for_each(|&node| cluster.set_wall_clock_origin(node, origin));
    check_calls_during_pause(&mut cluster, &nodes, 0.0, Duration::ZERO);
}

#[test]
fn stop_of_both_clocks_of_the_only_peer_during_a_pause_makes_no_commit_time_early() {
    check_stopped_clocks_during_pause(separate_roles(build_single_lane_topology()));
}

#[test]
fn stop_of_both_clocks_of_the_only_other_machine_makes_no_commit_time_early() {
    check_stopped_clocks_during_pause(build_single_lane_topology());
}

fn check_stopped_clocks_during_pause(topology: Topology) {
    let mut cluster = start_cluster(topology, 1);
    let [leader, peer, third] = get_members(&cluster);
    cluster.crash_node(third);
    cluster.run_for(Duration::from_secs(3));
    cluster.pause_node(peer);
    cluster.set_clock_rate(peer, 0.0);
    cluster.pause_node(leader);
    cluster.run_for(Duration::from_secs(12));
    cluster.set_clock_rate(peer, 1.0);
    cluster.set_wall_clock_origin(peer, WALL_CLOCK_ORIGIN - Duration::from_secs(12));
    [leader, peer].into_iter().for_each(|node| cluster.resume_node(node));
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(3));
    assert_times_follow_submissions(&mut cluster, 0);
}

/// Submits new transactions for 3 s, and checks the times of all calls from `first_call_index` on.
fn check_new_calls(cluster: &mut Cluster, first_call_index: usize) {
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(3));
    assert_times_follow_submissions(cluster, first_call_index);
}

#[test]
fn pause_beside_a_slightly_slow_wall_clock_makes_no_commit_time_early() {
    for (error_ms, pause_ms) in [(500, 2300), (1500, 1300), (1500, 3000), (1900, 6000)] {
        for (slow_index, paused_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            println!("error_ms={error_ms} slow_index={slow_index} paused_index={paused_index}");
            let mut cluster = start_cluster(build_single_lane_topology(), 1);
            let members = get_members(&cluster);
            let origin = WALL_CLOCK_ORIGIN - Duration::from_millis(error_ms);
            cluster.set_wall_clock_origin(members[slow_index], origin);
            cluster.crash_node(members[2]);
            cluster.run_for(Duration::from_secs(3));
            cluster.pause_node(members[paused_index]);
            cluster.run_for(Duration::from_millis(pause_ms));
            cluster.resume_node(members[paused_index]);
            check_new_calls(&mut cluster, 0);
        }
    }
}

/// Returns a cluster in which the sole member of its lane hears no other machine's clock, and that member.
fn start_isolated_member() -> (Cluster, NodeId) {
    let mut cluster =
        start_cluster(Topology { member_count: 1, ..build_single_lane_topology() }, 1);
    cluster.run_for(Duration::from_secs(1));
    let leader = cluster.get_leader(LANE);
    let others = cluster.list_nodes_with_role(Role::Lane).into_iter();
    others.filter(|&node| node != leader).for_each(|node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(3));
    (cluster, leader)
}

#[test]
fn isolated_member_follows_no_backward_step_after_a_gap() {
    let gaps: [fn(&mut Cluster, NodeId); 2] = [
        |cluster, node| {
            cluster.pause_node(node);
            cluster.run_for(Duration::from_millis(1300));
            cluster.resume_node(node);
        },
        |cluster, node| cluster.step_clock(node, Duration::from_hours(24)),
    ];
    for (inject_gap, delay_ms) in gaps.into_iter().flat_map(|gap| [(gap, 50), (gap, 3000)]) {
        let (mut cluster, leader) = start_isolated_member();
        inject_gap(&mut cluster, leader);
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(3));
        cluster.run_for(Duration::from_secs(2));
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    }
}

/// Pauses an isolated member for `pause_duration` once per element of `origins`, to which its wall clock steps.
fn check_steps_of_isolated_member(origins: &[Duration], pause_duration: Duration) {
    let (mut cluster, leader) = start_isolated_member();
    for &origin in origins {
        cluster.pause_node(leader);
        cluster.set_wall_clock_origin(leader, origin);
        cluster.run_for(pause_duration);
        cluster.resume_node(leader);
        cluster.run_for(Duration::from_secs(2));
    }
    assert_wait_until_repair(&mut cluster, Cluster::heal_all);
}

#[test]
fn isolated_member_follows_no_backward_step_that_exceeds_its_pause() {
    check_steps_of_isolated_member(&[WRONG_ORIGINS[1]], Duration::from_secs(4));
}

#[test]
fn isolated_member_follows_no_backward_step_within_its_pause() {
    let origin = WALL_CLOCK_ORIGIN - Duration::from_secs(3);
    check_steps_of_isolated_member(&[origin], Duration::from_secs(4));
}

#[test]
fn isolated_member_waits_for_a_peer_after_its_wall_clock_is_corrected() {
    for origin in WRONG_ORIGINS {
        check_steps_of_isolated_member(&[origin, WALL_CLOCK_ORIGIN], Duration::ZERO);
    }
}

#[test]
fn isolated_member_waits_while_its_wall_clock_is_ahead() {
    check_steps_of_isolated_member(&[WALL_CLOCK_ORIGIN + Duration::from_secs(12)], Duration::ZERO);
}

/// The member's clocks show the same as in `isolated_member_waits_while_its_wall_clock_is_ahead`.
#[test]
fn suspended_isolated_member_gives_no_early_commit_time() {
    let (mut cluster, leader) = start_isolated_member();
    check_calls_during_pause(&mut cluster, &[leader], 0.0, Duration::ZERO);
}

#[test]
fn restart_with_a_slightly_slow_wall_clock_makes_no_later_commit_time_early() {
    let mut cluster = start_cluster(separate_roles(build_single_lane_topology()), 1);
    measure_delivery(&mut cluster);
    let leader = cluster.get_leader(LANE);
    let compute_origin = |error_ms| WALL_CLOCK_ORIGIN - Duration::from_millis(error_ms);
    cluster.set_wall_clock_origin(leader, compute_origin(1500));
    cluster.crash_node(get_members(&cluster)[2]);
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(leader);
    cluster.start_node(leader);
    for clock_error_ms in [1500, 2500] {
        cluster.set_wall_clock_origin(leader, compute_origin(clock_error_ms));
        cluster.run_for(Duration::from_secs(5));
        if clock_error_ms > 2000 {
            assert_wait_until_repair(&mut cluster, Cluster::heal_all);
        }
        let submitted_ms = read_true_unix_ms(&cluster);
        let call = cluster.submit_to_lane(LANE);
        cluster.wait_until_delivered(call, TIMEOUT);
        let position = cluster.find_position(call).unwrap();
        let time_ms = cluster.get_order()[position.0 as usize].time.unwrap().to_unix_ms();
        let error_ms = submitted_ms.saturating_sub(time_ms);
        assert!(
            error_ms <= ERROR_MAX_MS,
            "the commit time is early: clock_error_ms={clock_error_ms} error_ms={error_ms}"
        );
    }
}

#[test]
fn sole_member_with_a_slightly_slow_wall_clock_continues_the_time_of_its_last_peer() {
    let (mut cluster, leader, others) = start_sole_member();
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_millis(1500));
    [others[0], leader].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.start_node(leader);
    cluster.run_for(Duration::from_secs(5));
    cluster.crash_node(others[1]);
    let call_count = cluster.iter_calls().count();
    check_new_calls(&mut cluster, call_count);
}

#[test]
fn sole_member_that_started_with_a_slow_wall_clock_follows_its_correction() {
    let (mut cluster, leader, others) = start_sole_member();
    others.into_iter().chain([leader]).for_each(|node| cluster.crash_node(node));
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(10));
    cluster.start_node(leader);
    cluster.run_for(Duration::from_secs(5));
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN);
    cluster.run_for(Duration::from_secs(2));
    assert_wait_until_repair(&mut cluster, Cluster::heal_all);
}

/// Returns a sole member that hears no lane node, beside aggregators whose wall clocks have `origin`.
fn start_with_aggregator_origin(origin: Duration) -> (Cluster, NodeId, Vec<NodeId>) {
    let (mut cluster, leader, others) = start_sole_member();
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    aggregators.iter().for_each(|&node| cluster.set_wall_clock_origin(node, origin));
    others.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(4));
    (cluster, leader, aggregators)
}

#[test]
fn aggregator_with_a_constant_clock_error_confirms_no_forward_step() {
    let error = Duration::from_secs(60);
    for origin in [WALL_CLOCK_ORIGIN - error, WALL_CLOCK_ORIGIN + error] {
        let (mut cluster, leader, _) = start_with_aggregator_origin(origin);
        cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_secs(12));
        cluster.run_for(Duration::from_secs(2));
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    }
}

#[test]
fn suspended_aggregator_with_a_constant_clock_error_makes_no_commit_time_early() {
    let (mut cluster, leader, aggregators) =
        start_with_aggregator_origin(WALL_CLOCK_ORIGIN - Duration::from_secs(60));
    let nodes = [vec![leader], aggregators].concat();
    check_calls_during_pause(&mut cluster, &nodes, 0.0, Duration::ZERO);
}

#[test]
fn sole_member_that_started_with_a_slow_wall_clock_follows_a_correction_that_overshoots() {
    let (mut cluster, leader, others) = start_sole_member();
    others.into_iter().chain([leader]).for_each(|node| cluster.crash_node(node));
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(10));
    cluster.start_node(leader);
    for lead_s in [20, 0] {
        cluster.run_for(Duration::from_secs(5));
        cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_secs(lead_s));
    }
    cluster.run_for(Duration::from_secs(2));
    assert_wait_until_repair(&mut cluster, Cluster::heal_all);
}

/// The reports of the other regions arrive after the replies of the leader's own.
#[test]
fn step_of_all_wall_clocks_of_a_region_changes_no_commit_time() {
    for origin in WRONG_ORIGINS {
        let mut cluster =
            start_loaded_cluster(Topology { lane_node_count: 9, ..Topology::default() });
        cluster.run_for(Duration::from_secs(1));
        let config = cluster.get_config().clone();
        let region = &config.find_node(cluster.get_leader(LANE)).unwrap().region;
        for node in config.nodes.iter().filter(|node| node.region == *region) {
            cluster.set_wall_clock_origin(node.id, origin);
        }
        assert_correct_times(&mut cluster);
    }
}

#[test]
fn step_of_any_wall_clock_keeps_the_delivery_bound() {
    for (index, origin) in (0..3).flat_map(|index| WRONG_ORIGINS.map(|origin| (index, origin))) {
        let mut cluster = start_loaded_cluster(Topology::default());
        let node = get_members(&cluster)[index];
        let times = [origin, WALL_CLOCK_ORIGIN].map(|origin| {
            cluster.set_wall_clock_origin(node, origin);
            assert_continuous_delivery(&mut cluster, Duration::from_secs(3))
        });
        println!("index={index} times={times:?}");
        assert_eq!(find_degradation_cause(&cluster, node), None);
    }
}

/// The leader hears only the follower whose clock is wrong. That follower hears two clocks that agree.
#[test]
fn leader_without_a_commit_time_transfers_its_lane() {
    let mut cluster = start_loaded_cluster(separate_roles(build_single_lane_topology()));
    let [leader, follower, third] = get_members(&cluster);
    cluster.set_link(leader, third, LinkState::Down);
    cluster.set_link(third, leader, LinkState::Down);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(3));
    assert_eq!(cluster.get_leader(LANE), leader);
    cluster.set_wall_clock_origin(follower, WRONG_ORIGINS[0]);
    println!("time={:?}", assert_continuous_delivery(&mut cluster, Duration::from_secs(4)));
    let expected_cause = (!HAS_WITNESSES).then_some(UnconfirmedClock);
    assert_eq!(find_degradation_cause(&cluster, leader), expected_cause);
    for _ in 0..2 {
        assert_correct_times(&mut cluster);
        assert_eq!(cluster.get_leader(LANE), if HAS_WITNESSES { leader } else { follower });
    }
}

/// The sole member is paused at each phase between a submission and the closing of its round. An idle tick
/// takes 24 ms.
#[test]
fn batch_that_is_open_when_the_agreement_ends_gets_a_time_after_its_submission() {
    let mut admitted_count = 0;
    for delay_ms in 0..30 {
        let (mut cluster, leader, others) = start_sole_member();
        cluster.run_for(Duration::from_secs(2));
        let call_count = cluster.iter_calls().count();
        let calls = [(); 3].map(|()| cluster.submit_to_lane(LANE));
        cluster.run_for(Duration::from_millis(delay_ms));
        let batch_count =
            cluster.find_member_status(leader, LANE).unwrap().measurements.batch_count;
        others.into_iter().chain([leader]).for_each(|node| cluster.pause_node(node));
        cluster.run_for(Duration::from_secs(3));
        cluster.resume_node(leader);
        cluster.run_for(Duration::from_secs(1));
        let measurements = cluster.find_member_status(leader, LANE).unwrap().measurements;
        if measurements.batch_count > batch_count {
            assert!(calls.iter().any(|&call| cluster.find_position(call).is_some()));
            admitted_count += 1;
        }
        assert_times_follow_submissions(&mut cluster, call_count);
    }
    assert!(admitted_count > 0, "no batch was open at a pause");
}

/// The samples have aged on neither of the leader's clocks, and no peer refutes them.
#[test]
fn stop_of_both_clocks_of_a_leader_makes_no_commit_time_early() {
    let (mut cluster, leader, others) = start_sole_member();
    others.into_iter().for_each(|node| cluster.pause_node(node));
    cluster.pause_node(leader);
    cluster.set_clock_rate(leader, 0.0);
    cluster.run_for(Duration::from_secs(3));
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(3 + 12));
    check_calls_during_pause(&mut cluster, &[leader], 0.0, Duration::ZERO);
}

/// The gateway stops with the leader, and the peer's queued reports echo no stamp that the leader accepts.
#[test]
fn report_without_a_sample_reveals_a_stop_of_both_clocks() {
    let topology = Topology { member_count: 1, lane_node_count: 2, ..build_single_lane_topology() };
    let mut cluster = start_cluster(topology, 1);
    cluster.run_for(Duration::from_secs(1));
    let leader = cluster.get_leader(LANE);
    let options = ClientOptions::default();
    let client =
        cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: Some(leader), options });
    // The peer's last report from the leader has a stamp that is an hour ahead.
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_hours(1));
    cluster.run_for(Duration::from_millis(500));
    let filter = cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Health(_)) if envelope.source.node == leader => {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN);
    cluster.run_for(Duration::from_millis(300));
    cluster.pause_node(leader);
    cluster.set_clock_rate(leader, 0.0);
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN - Duration::from_secs(4));
    cluster.run_for(Duration::from_secs(4));
    cluster.set_clock_rate(leader, 1.0);
    cluster.resume_node(leader);
    let call = cluster.submit_transfer(client, LANE);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.find_position(call).is_some(), HAS_WITNESSES);
    cluster.remove_filter(filter);
    cluster.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN);
    cluster.wait_until_delivered(call, DELIVERY_TIME_MAX);
}

#[test]
fn wrong_wall_clock_of_a_gateway_keeps_the_delivery_bound() {
    for origin in WRONG_ORIGINS {
        let mut cluster = start_loaded_cluster(separate_roles(Topology::default()));
        let gateway = cluster.list_nodes_with_role(Role::Gateway)[0];
        cluster.set_wall_clock_origin(gateway, origin);
        assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
        assert_correct_times(&mut cluster);
    }
}

#[test]
fn healthy_cluster_sends_no_wall_clock_probe() {
    let mut cluster = start_loaded_cluster(Topology { lane_node_count: 9, ..Topology::default() });
    cluster.run_for(Duration::from_secs(1));
    cluster.add_filter(|envelope| {
        assert!(!matches!(
            envelope.message,
            NodeMessage::Lane(LaneMessage::WallClockProbe(_)) | NodeMessage::WitnessProbe(_)
        ));
        Delivery::Deliver
    });
    assert_correct_times(&mut cluster);
    cluster.stop_load();
    cluster.run_for(Duration::from_secs(5));
}

/// Health reports wait behind the appends on a saturated link, and probes do not.
#[test]
fn probes_replace_health_reports_that_are_seconds_late() {
    let (mut cluster, ..) = start_sole_member();
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Health(_)) => Delivery::Delay(Duration::from_millis(1500)),
        _ => Delivery::Deliver,
    });
    cluster.start_load(Load::default());
    assert_continuous_delivery(&mut cluster, Duration::from_secs(8));
}

/// One of two clocks drifts by 70 ms per 100 ms, so no single step exceeds the tolerance.
#[test]
fn diverging_wall_clock_is_followed_only_within_the_tolerance() {
    for (index, is_ahead) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = start_loaded_cluster(separate_roles(build_single_lane_topology()));
        let members = get_members(&cluster);
        cluster.crash_node(members[2]);
        cluster.run_for(Duration::from_secs(3));
        for error in (1..=72).map(|step| Duration::from_millis(70 * step)) {
            let origin =
                if is_ahead { WALL_CLOCK_ORIGIN + error } else { WALL_CLOCK_ORIGIN - error };
            cluster.set_wall_clock_origin(members[index], origin);
            cluster.run_for(Duration::from_millis(100));
            let time_ms = cluster.get_order().last().unwrap().time.unwrap().to_unix_ms();
            let lead_ms = time_ms.saturating_sub(read_true_unix_ms(&cluster));
            let lead_ms_max = if is_ahead { 2000 + ERROR_MAX_MS } else { 0 };
            assert!(lead_ms <= lead_ms_max, "index={index} lead_ms={lead_ms}");
        }
        assert_wait_until_repair(&mut cluster, Cluster::heal_all);
    }
}

/// Stops both clocks of `nodes` for `duration`, as a suspension of their virtual machine does.
fn suspend_machine(cluster: &mut Cluster, nodes: &[NodeId], duration: Duration) {
    for &node in nodes {
        cluster.pause_node(node);
        cluster.set_clock_rate(node, 0.0);
    }
    cluster.run_for(duration);
    for &node in nodes {
        cluster.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN - duration);
        cluster.set_clock_rate(node, 1.0);
        cluster.resume_node(node);
    }
}

/// Returns a cluster of one lane, its leader, and a client of the gateway in the leader's process.
fn start_with_colocated_gateway(member_count: usize) -> (Cluster, NodeId, ClientHandle) {
    let topology = Topology { member_count, ..build_single_lane_topology() };
    let mut cluster = start_cluster(topology, 1);
    let (leader, options) = (cluster.get_leader(LANE), ClientOptions::default());
    let client =
        cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: Some(leader), options });
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_until_delivered(call, TIMEOUT);
    cluster.run_for(Duration::from_secs(1));
    (cluster, leader, client)
}

/// Suspends the machine of `leader`, which loses the other nodes' messages meanwhile and for `loss_duration`
/// afterwards. `client` submits `submission_delay` after the suspension.
fn check_calls_after_suspension(
    (mut cluster, leader, client): (Cluster, NodeId, ClientHandle),
    fault_during_suspension: impl FnOnce(&mut Cluster),
    loss_duration: Duration,
    submission_delay: Duration,
) {
    let call_count = cluster.iter_calls().count();
    let filter = cluster.add_filter(move |envelope| {
        let is_lost = envelope.destination.node == leader && envelope.source.node != leader;
        if is_lost { Delivery::Drop } else { Delivery::Deliver }
    });
    fault_during_suspension(&mut cluster);
    suspend_machine(&mut cluster, &[leader], Duration::from_secs(4));
    cluster.run_for(loss_duration.min(submission_delay));
    if loss_duration <= submission_delay {
        cluster.remove_filter(filter);
        cluster.run_for(submission_delay - loss_duration);
    }
    (0..3).for_each(|_| _ = cluster.submit_transfer(client, LANE));
    if loss_duration > submission_delay {
        cluster.run_for(loss_duration - submission_delay);
        cluster.remove_filter(filter);
    }
    cluster.run_for(Duration::from_secs(3));
    assert_times_follow_submissions(&mut cluster, call_count);
}

/// No election deposes the leader: it is the only member, or one follower has crashed before.
#[test]
fn suspended_machine_of_an_irreplaceable_leader_gives_no_early_commit_time() {
    for member_count in [1, 3] {
        for loss_duration in [0, 20, 300, 3000].map(Duration::from_millis) {
            println!("member_count={member_count} loss_duration={loss_duration:?}");
            let (mut cluster, leader, client) = start_with_colocated_gateway(member_count);
            let lane_nodes = cluster.list_nodes_with_role(Role::Lane);
            cluster.crash_node(lane_nodes.into_iter().rfind(|&node| node != leader).unwrap());
            cluster.run_for(Duration::from_millis(500));
            let setup = (cluster, leader, client);
            check_calls_after_suspension(setup, |_| {}, loss_duration, Duration::ZERO);
        }
    }
}

#[test]
fn suspended_machine_of_a_leader_with_both_followers_gives_no_early_commit_time() {
    let setup = start_with_colocated_gateway(3);
    check_calls_after_suspension(setup, |_| {}, Duration::from_millis(300), Duration::ZERO);
}

fn check_crash_during_suspension(loss_duration: Duration, submission_delay: Duration) {
    let setup = start_with_colocated_gateway(3);
    let follower = get_members(&setup.0)[2];
    let crash_follower = |cluster: &mut Cluster| cluster.crash_node(follower);
    check_calls_after_suspension(setup, crash_follower, loss_duration, submission_delay);
}

/// The leader's clock and its old sample of the crashed follower are two clocks that agree.
#[test]
fn one_later_clock_reveals_the_suspension_of_a_leaders_machine() {
    for submission_delay in [50, 100, 300].map(Duration::from_millis) {
        check_crash_during_suspension(Duration::ZERO, submission_delay);
    }
}

#[test]
fn crash_of_a_follower_during_the_suspension_of_a_leader_gives_no_early_commit_time() {
    check_crash_during_suspension(Duration::from_millis(50), Duration::ZERO);
}

/// The stop is within the tolerance, so the live follower's clock agrees with the early time.
#[test]
fn short_suspension_beside_a_crashed_follower_gives_no_early_commit_time() {
    let (mut cluster, leader, client) = start_with_colocated_gateway(3);
    let call_count = cluster.iter_calls().count();
    let [_, live_follower, crashed_follower] = get_members(&cluster);
    cluster.crash_node(crashed_follower);
    cluster.run_for(Duration::from_millis(300));
    cluster.pause_node(live_follower);
    suspend_machine(&mut cluster, &[leader], Duration::from_millis(1800));
    cluster.resume_node(live_follower);
    (0..3).for_each(|_| _ = cluster.submit_transfer(client, LANE));
    cluster.run_for(Duration::from_secs(3));
    assert_times_follow_submissions(&mut cluster, call_count);
}

#[test]
fn control_record_of_a_suspended_leader_has_no_early_commit_time() {
    let (mut cluster, leader, others) = start_sole_member();
    others.iter().for_each(|&node| cluster.pause_node(node));
    suspend_machine(&mut cluster, &[leader], Duration::from_secs(10));
    let start_ms = read_true_unix_ms(&cluster);
    cluster.propose_rule_version(leader, 1, "ledger", 2);
    cluster.run_for(Duration::from_millis(100));
    others.iter().for_each(|&node| cluster.resume_node(node));
    for _ in 0..30 {
        cluster.run_for(Duration::from_millis(100));
        cluster.propose_rule_version(leader, 1, "ledger", 2);
    }
    let record = cluster.get_order().iter().find(|item| item.id.starts_with(b"control-record"));
    assert!(record.unwrap().time.unwrap().to_unix_ms() + ERROR_MAX_MS >= start_ms);
}

/// The gateway's requests wait for the leader, and each is less than 2 s later than the one before.
#[test]
fn gateway_that_sends_throughout_a_stop_of_both_clocks_reveals_it() {
    let (mut cluster, leader, others) = start_sole_member();
    cluster.start_load(Load { retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_millis(500));
    others.into_iter().for_each(|node| cluster.pause_node(node));
    suspend_machine(&mut cluster, &[leader], Duration::from_millis(2500));
    cluster.run_for(Duration::from_millis(100));
    let count = cluster.get_order().len();
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.get_order().len() > count, HAS_WITNESSES);
}

#[test]
fn suspended_machine_with_a_separate_gateway_gives_no_early_commit_time() {
    let (mut cluster, leader, others) = start_sole_member();
    let gateway = cluster.list_nodes_with_role(Role::Gateway)[0];
    cluster.revise_config(|config| {
        let address = format!("{}:2", config.find_node(leader).unwrap().get_host());
        config.nodes.iter_mut().find(|node| node.id == gateway).unwrap().address = address;
    });
    cluster.distribute_config();
    let client = add_client_at(&mut cluster, gateway, ClientOptions::default());
    cluster.run_for(Duration::from_secs(2));
    let call_count = cluster.iter_calls().count();
    others.into_iter().for_each(|node| cluster.pause_node(node));
    suspend_machine(&mut cluster, &[leader, gateway], Duration::from_secs(4));
    (0..3).for_each(|_| _ = cluster.submit_transfer(client, LANE));
    cluster.run_for(Duration::from_secs(1));
    assert_times_follow_submissions(&mut cluster, call_count);
}

/// A client that sends no clock, or a wrong one, shows no stop. The last is wrong by less than the stop.
#[test]
fn suspension_gives_no_early_commit_time_to_a_client_without_a_correct_clock() {
    let origins = [None, Some(WALL_CLOCK_ORIGIN - Duration::from_secs(3))];
    for origin in WRONG_ORIGINS.map(Some).into_iter().chain(origins) {
        for member_count in [1, 3] {
            println!("origin={origin:?} member_count={member_count}");
            let (mut cluster, leader, client) = start_with_colocated_gateway(member_count);
            cluster.set_client_clock_origin(client, origin);
            let lane_nodes = cluster.list_nodes_with_role(Role::Lane);
            let peer = lane_nodes.into_iter().rfind(|&node| node != leader).unwrap();
            let crash_peer = |cluster: &mut Cluster| cluster.crash_node(peer);
            let (setup, loss_duration) = ((cluster, leader, client), Duration::from_millis(50));
            check_calls_after_suspension(setup, crash_peer, loss_duration, Duration::ZERO);
        }
    }
}

#[test]
fn lane_node_on_the_suspended_machine_confirms_no_time() {
    let (mut cluster, leader, client) = start_with_colocated_gateway(1);
    let mut peers = cluster.list_nodes_with_role(Role::Lane);
    peers.retain(|&node| node != leader);
    cluster.revise_config(|config| {
        let address = format!("{}:2", config.find_node(leader).unwrap().get_host());
        config.nodes.iter_mut().find(|node| node.id == peers[0]).unwrap().address = address;
    });
    cluster.distribute_config();
    cluster.run_for(Duration::from_secs(2));
    cluster.pause_node(peers[1]);
    suspend_machine(&mut cluster, &[leader, peers[0]], Duration::from_secs(4));
    let call = cluster.submit_transfer(client, LANE);
    cluster.run_for(Duration::from_secs(4));
    assert_eq!(cluster.find_position(call).is_some(), HAS_WITNESSES);
    for node in [leader, peers[0]] {
        cluster.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN);
    }
    cluster.resume_node(peers[1]);
    cluster.wait_until_delivered(call, DELIVERY_TIME_MAX);
}

/// Both clients' transactions reach the leader in the same round. The nearest peer is 30 ms away.
#[test]
fn client_without_a_correct_clock_delays_only_its_own_transactions() {
    let slightly_fast_origin = WALL_CLOCK_ORIGIN + Duration::from_millis(1200);
    for origin in WRONG_ORIGINS.map(Some).into_iter().chain([None, Some(slightly_fast_origin)]) {
        let (mut cluster, leader, client) = start_with_colocated_gateway(1);
        let other_client = add_client_at(&mut cluster, leader, ClientOptions::default());
        cluster.set_client_clock_origin(other_client, origin);
        let call = cluster.submit_transfer(other_client, LANE);
        cluster.wait_until_delivered(call, TIMEOUT);
        cluster.run_for(Duration::from_millis(100));
        let [held_call, call] =
            [other_client, client].map(|client| cluster.submit_transfer(client, LANE));
        cluster.run_for(Duration::from_millis(29));
        assert!(cluster.find_position(call).is_some(), "origin={origin:?}");
        assert_eq!(cluster.find_position(held_call), None, "origin={origin:?}");
        cluster.wait_until_delivered(held_call, DELIVERY_TIME_MAX);
    }
}

fn measure_median_latency(crashed_node: Option<NodeId>, has_clocks: bool) -> Duration {
    let mut run = MeasuredRun::start(Topology::default(), 0, 1);
    crashed_node.into_iter().for_each(|node| run.cluster.crash_node(node));
    for client in run.cluster.list_clients().into_iter().filter(|_| !has_clocks) {
        run.cluster.set_client_clock_origin(client, None);
    }
    let load = Load { rate: 2000.0, retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() };
    run.cluster.start_load(load);
    run.run_for(Duration::from_secs(3));
    let window = run.run_for(Duration::from_secs(1));
    run.run_for(Duration::from_secs(1));
    run.measure_latency(window, 0.5)
}

/// The nearest lane node is 30 to 80 ms from each leader.
#[test]
fn clients_clock_saves_the_round_trip_of_the_confirmation() {
    for crashed_node in [None, Some(NodeId(1)), Some(NodeId(2)), Some(NodeId(3))] {
        let [latency, held_latency] =
            [true, false].map(|has_clocks| measure_median_latency(crashed_node, has_clocks));
        println!("crashed_node={crashed_node:?} latency={latency:?} held_latency={held_latency:?}");
        let round_trips = Duration::from_millis(20)..Duration::from_millis(80 + 2 * 8);
        assert!(round_trips.contains(&held_latency.saturating_sub(latency)));
    }
}

/// The other lane nodes are 30 and 80 ms away, and a round lasts up to 24 ms.
#[test]
fn confirmation_of_the_time_takes_one_round_trip_to_the_nearest_lane_node() {
    let (mut cluster, _, client) = start_with_colocated_gateway(1);
    cluster.set_client_clock_origin(client, None);
    for _ in 0..20 {
        let call = cluster.submit_transfer(client, LANE);
        let is_ordered = |cluster: &Cluster| cluster.find_position(call).is_some();
        cluster.wait_until(Duration::from_millis(30 + 2 * 24), "the call is ordered", is_ordered);
        cluster.run_for(Duration::from_millis(7));
    }
}

/// Without the central node, a confirmation takes 80 ms, which the gateways must not take for a queue.
#[test]
fn confirmation_of_the_time_costs_no_throughput() {
    let mut run = MeasuredRun::start(Topology::default(), 0, 1);
    run.cluster.crash_node(NodeId(2));
    for client in run.cluster.list_clients() {
        run.cluster.set_client_clock_origin(client, None);
    }
    let (rate, memo_bytes_max) = (8000.0, 16_000);
    run.cluster.start_load(Load { rate, memo_bytes_max, retry_ratio: 0.0, conflict_ratio: 0.0 });
    run.run_for(Duration::from_secs(5));
    let window = run.run_for(Duration::from_secs(1));
    run.run_for(Duration::from_secs(1));
    let p99 = run.measure_latency(window, 0.99);
    println!("M p99={p99:?}");
    assert!(p99 < Duration::from_millis(400), "p99={p99:?}");
}
