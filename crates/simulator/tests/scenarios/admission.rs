//! Overload, stalls and floods in a CPU-limited cluster with default limits and skewed banks.
//!
//! Each of three lane nodes is its region's only gateway, or has two dedicated ones. The CPU time of
//! a lane node follows the bytes that it receives.

use std::ops::Range;
use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{ClientId, NodeId, Role, Settings, Stage, StageHistogram, SubmitStatus};
use lanecast_simulator::{
    Call, CallId, ClientHandle, ClientSetup, Cluster, NodeLimits, Stutter, Topology,
};

use crate::support::*;

const MEMO_BYTES: usize = 4000;
const BANKS_PER_REGION: usize = 8;
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_micros(500);

#[derive(Clone, Copy)]
enum Extra {
    None,
    /// New postings of the last bank, as a share of the capacity.
    Postings(f64),
    /// Its earlier postings again, per second.
    OldIds(f64),
}

struct Scenario {
    cluster: Cluster,
    /// An upper bound on the postings per second, since it counts only their memos.
    capacity: f64,
    /// Each bank, its share of the load, and the fraction of a posting that is due.
    banks: Vec<(ClientHandle, f64, f64)>,
    old_calls: Vec<CallId>,
}

impl Scenario {
    /// A lane node receives each posting once, and those of its region again if it is their gateway.
    fn start(node_bytes_per_s: u64, gateway_count: usize, options: ClientOptions) -> Scenario {
        let topology = Topology {
            lane_node_bytes_per_s: Some(node_bytes_per_s),
            gateway_count,
            replica_count: 1,
            ..Topology::default()
        };
        Scenario::start_topology(topology, options)
    }

    fn start_topology(topology: Topology, options: ClientOptions) -> Scenario {
        let copy_count = if topology.gateway_count == 0 { 4.0 / 3.0 } else { 1.0 };
        let cluster_bytes_per_s =
            topology.lane_node_bytes_per_s.unwrap() as usize * topology.lane_node_count / 3;
        let capacity = cluster_bytes_per_s as f64 / MEMO_BYTES as f64 / copy_count;
        let mut cluster = Cluster::start(topology, 1);
        let options = ClientOptions { memory_bytes_max: usize::MAX, ..options };
        let weight_sum: f64 = (1..=BANKS_PER_REGION).map(|rank| 3.0 / rank as f64).sum();
        let add_bank = |index: usize| {
            let (client_id, options) = (ClientId(1 + index as u32), options.clone());
            let client = cluster.add_client(ClientSetup { client_id, gateway: None, options });
            (client, 1.0 / (1 + index / 3) as f64 / weight_sum, index as f64 / 24.0)
        };
        let banks = (0..3 * BANKS_PER_REGION).map(add_bank).collect();
        cluster.run_for(SECOND);
        Scenario { cluster, capacity, banks, old_calls: Vec::new() }
    }

    fn get_last_bank(&self) -> ClientHandle {
        self.banks.last().unwrap().0
    }

    fn submit_posting(&mut self, client: ClientHandle, memo_bytes: usize) -> CallId {
        let (id, payload) =
            (self.cluster.generate_id(), self.cluster.generate_transfer(client, memo_bytes));
        self.cluster.submit_transaction(client, &id, &payload)
    }

    /// Submits `share` times the capacity and `extra`, open loop. Returns the period.
    fn run_load(&mut self, share: f64, extra: Extra, duration: Duration) -> Range<Duration> {
        let (start_time, step_count) =
            (self.cluster.get_time(), self.capacity * STEP.as_secs_f64());
        let (last_bank, mut extra_count, mut due_count) = (self.get_last_bank(), 0, 0.0);
        while self.cluster.get_time() < start_time + duration {
            for index in 0..self.banks.len() {
                self.banks[index].2 += share * self.banks[index].1 * step_count;
                while self.banks[index].2 >= 1.0 {
                    self.banks[index].2 -= 1.0;
                    self.submit_posting(self.banks[index].0, MEMO_BYTES);
                }
            }
            due_count += match extra {
                Extra::None => 0.0,
                Extra::Postings(share) => share * step_count,
                Extra::OldIds(rate) => rate * STEP.as_secs_f64(),
            };
            while extra_count < due_count as usize {
                extra_count += 1;
                if let Extra::OldIds(_) = extra {
                    let call = self.old_calls[extra_count % self.old_calls.len()];
                    self.cluster.resubmit_call(call, last_bank);
                } else {
                    self.submit_posting(last_bank, MEMO_BYTES);
                }
            }
            self.cluster.run_for(STEP);
        }
        start_time..self.cluster.get_time()
    }

    fn iter_calls(&self, period: &Range<Duration>) -> impl Iterator<Item = &Call> {
        let calls = self.cluster.iter_calls().map(|(_, call)| call);
        calls.filter(move |call| period.contains(&call.start_time))
    }

    /// Returns the p99 of the calls that `select` accepts, all of which must be acknowledged.
    #[track_caller]
    fn compute_p99(&self, period: &Range<Duration>, select: impl Fn(&Call) -> bool) -> Duration {
        let mut latencies = Vec::new();
        for call in self.iter_calls(period).filter(|call| select(call)) {
            assert!(is_acknowledged(call), "status={:?} at {:?}", call.status, call.start_time);
            latencies.push(call.status_time.unwrap() - call.start_time);
        }
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    /// Returns the acknowledgements in each second of `period`, as a share of the capacity.
    fn compute_shares(&self, period: &Range<Duration>) -> Vec<f64> {
        let mut shares = vec![0.0; (period.end - period.start).as_secs() as usize];
        for (_, call) in self.cluster.iter_calls().filter(|(_, call)| is_acknowledged(call)) {
            let elapsed = call.status_time.unwrap().checked_sub(period.start);
            if let Some(share) = elapsed.and_then(|time| shares.get_mut(time.as_secs() as usize)) {
                *share += 1.0 / self.capacity;
            }
        }
        shares
    }

    /// Stops each lane node for up to 20 ms, about ten times per second.
    fn start_jitter(&mut self) {
        let stutter = Some(Stutter { stop_ms: [1, 20], run_ms: [20, 200] });
        for node in self.cluster.list_nodes_with_role(Role::Lane) {
            self.cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() });
        }
    }

    /// Returns the term of each lane's leader, which the jitter may have paused.
    fn list_terms(&self) -> Vec<u64> {
        let get_term = |lane| {
            let nodes = self.cluster.list_members(lane).into_iter();
            let members = nodes.map(|node| self.cluster.find_member(node, lane).unwrap());
            let terms =
                members.filter(|member| member.is_leader()).map(|member| member.get_term().0);
            terms.max().expect("the lane has a leader")
        };
        self.cluster.list_lanes().into_iter().map(get_term).collect()
    }

    /// Runs `extra` beside 40% of the capacity. The others' p99, which includes its start, may rise
    /// by 20%. Returns the period of `extra`.
    #[track_caller]
    fn check_isolation(&mut self, extra: Extra, duration: Duration) -> Range<Duration> {
        let baseline = self.run_load(0.4, Extra::None, 2 * SECOND);
        self.run_load(0.4, Extra::None, SECOND / 5);
        let flood = self.run_load(0.4, extra, duration);
        self.cluster.wait_until_converged(TIMEOUT);
        let last_bank = self.get_last_bank();
        let compute_p99 = |period| self.compute_p99(period, |call| call.client != last_bank);
        let (baseline_p99, p99) = (compute_p99(&baseline), compute_p99(&flood));
        let seconds: Vec<_> = (0..duration.as_secs() as u32)
            .map(|index| flood.start + index * SECOND..flood.start + (index + 1) * SECOND)
            .collect();
        let p99s_ms: Vec<_> =
            seconds.iter().map(|period| compute_p99(period).as_millis()).collect();
        let shares = self.compute_shares(&flood);
        eprintln!("baseline_p99={baseline_p99:?} p99={p99:?} {p99s_ms:?} shares={shares:.2?}");
        assert!(p99 <= baseline_p99.mul_f64(1.2), "baseline_p99={baseline_p99:?} p99={p99:?}");
        flood
    }
}

fn is_acknowledged(call: &Call) -> bool {
    call.status.is_some_and(SubmitStatus::is_acknowledged)
}

fn build_options_without_retries() -> ClientOptions {
    ClientOptions { retry_refusals: false, ..ClientOptions::default() }
}

fn check_tenfold_overload(gateway_count: usize, options: ClientOptions) {
    let mut scenario = Scenario::start(20_000_000, gateway_count, options);
    scenario.run_load(0.5, Extra::None, SECOND);
    let terms = scenario.list_terms();
    let overload = scenario.run_load(10.0, Extra::None, 6 * SECOND);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let shares = scenario.compute_shares(&overload);
    let statuses: Vec<_> = scenario.iter_calls(&overload).map(|call| call.status).collect();
    let unknown_count =
        statuses.iter().filter(|&&status| status == Some(SubmitStatus::Unknown)).count();
    eprintln!("shares={shares:.2?} call_count={} unknown_count={unknown_count}", statuses.len());
    assert!(shares.iter().sum::<f64>() / 6.0 > 0.85, "shares={shares:.2?}");
    assert!(unknown_count < statuses.len() / 1000, "unknown_count={unknown_count}");
    assert_eq!(scenario.list_terms(), terms);
}

#[test]
fn tenfold_overload_keeps_the_throughput_and_the_leaders() {
    check_tenfold_overload(0, build_options_without_retries());
}

#[test]
fn tenfold_overload_by_retrying_clients_keeps_the_throughput_and_the_leaders() {
    check_tenfold_overload(6, ClientOptions { deadline: 4 * SECOND, ..ClientOptions::default() });
}

#[test]
fn latency_is_normal_3_s_after_a_stall_of_2_s_at_half_of_the_capacity() {
    let mut scenario = Scenario::start(100_000_000, 0, ClientOptions::default());
    let baseline = scenario.run_load(0.5, Extra::None, SECOND);
    scenario.run_load(0.5, Extra::None, SECOND / 5);
    let lane_nodes = scenario.cluster.list_nodes_with_role(Role::Lane);
    lane_nodes.iter().for_each(|&node| scenario.cluster.pause_node(node));
    scenario.run_load(0.5, Extra::None, 2 * SECOND);
    lane_nodes.iter().for_each(|&node| scenario.cluster.resume_node(node));
    let drain = scenario.run_load(0.5, Extra::None, 3 * SECOND);
    let after = scenario.run_load(0.5, Extra::None, SECOND / 2);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let [baseline_p99, p99] =
        [baseline, after].map(|period| scenario.compute_p99(&period, |_| true));
    let shares = scenario.compute_shares(&drain);
    eprintln!("baseline_p99={baseline_p99:?} p99={p99:?} shares={shares:.2?}");
    assert!(p99 <= baseline_p99.mul_f64(1.2), "baseline_p99={baseline_p99:?} p99={p99:?}");
}

#[test]
#[ignore = "slow"]
fn flood_beyond_the_capacity_leaves_the_other_banks_their_latency() {
    let mut scenario = Scenario::start(40_000_000, 6, build_options_without_retries());
    let flood = scenario.check_isolation(Extra::Postings(2.0), 20 * SECOND);
    let shares = scenario.compute_shares(&flood);
    assert!(shares.iter().sum::<f64>() / 20.0 >= 0.55, "the flood is starved: shares={shares:.2?}");
}

#[test]
#[ignore = "slow"]
fn flood_of_uncached_old_ids_leaves_the_other_banks_their_latency() {
    let mut scenario = Scenario::start(20_000_000, 6, build_options_without_retries());
    let last_bank = scenario.get_last_bank();
    scenario.old_calls = (0..1000).map(|_| scenario.submit_posting(last_bank, 0)).collect();
    scenario.run_load(0.1, Extra::None, 10 * SECOND);
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_id_read_time(node, Duration::from_micros(50));
    }
    let flood = scenario.check_isolation(Extra::OldIds(40_000.0), 20 * SECOND);
    let answers = scenario.iter_calls(&flood).filter_map(|call| call.status);
    let count = answers.filter(|status| matches!(status, SubmitStatus::Duplicate(_))).count();
    assert!(count >= 20 * 5000, "the flood is starved: duplicate_count={count}");
}

/// The step takes the cluster from 44% to 80% of its capacity.
fn check_twentyfold_step(node_bytes_per_s: u64) {
    let mut scenario = Scenario::start(node_bytes_per_s, 6, build_options_without_retries());
    scenario.run_load(0.42, Extra::Postings(0.019), 2 * SECOND);
    let step = scenario.run_load(0.42, Extra::Postings(0.38), 3 * SECOND);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let last_bank = scenario.get_last_bank();
    let p99 = scenario.compute_p99(&step, |call| call.client == last_bank);
    let others_p99 = scenario.compute_p99(&step, |call| call.client != last_bank);
    eprintln!("p99={p99:?} others_p99={others_p99:?}");
    assert!(p99 <= others_p99.mul_f64(1.1), "p99={p99:?} others_p99={others_p99:?}");
}

#[test]
fn bank_that_steps_up_twentyfold_below_the_capacity_is_not_held_back() {
    check_twentyfold_step(100_000_000);
}

/// The bank needs more than the 4 MiB with which its window starts.
#[test]
#[ignore = "slow"]
fn bank_that_steps_beyond_its_window_below_the_capacity_is_not_held_back() {
    check_twentyfold_step(200_000_000);
}

/// The gateways' links carry a fifth of their load for 0.6 s. Unlike a pause, that looks like an
/// overload. The spare capacity can drain the backlog in 0.4 s.
#[test]
fn backlog_of_a_short_loss_of_capacity_drains_within_a_second() {
    let mut scenario = Scenario::start(100_000_000, 6, ClientOptions::default());
    scenario.start_jitter();
    let baseline = scenario.run_load(0.4, Extra::None, 3 * SECOND);
    let limits = NodeLimits { egress_bytes_per_s: Some(1_300_000), ..NodeLimits::default() };
    let gateways = scenario.cluster.list_nodes_with_role(Role::Gateway);
    gateways.iter().for_each(|&node| scenario.cluster.set_node_limits(node, limits));
    scenario.run_load(0.4, Extra::None, SECOND * 3 / 5);
    gateways.iter().for_each(|&node| scenario.cluster.set_node_limits(node, NodeLimits::default()));
    let periods = [(); 12].map(|()| scenario.run_load(0.4, Extra::None, SECOND / 4));
    scenario.cluster.heal_all();
    scenario.cluster.wait_until_converged(TIMEOUT);
    let baseline_p99 = scenario.compute_p99(&baseline, |_| true);
    let p99s = periods.map(|period| scenario.compute_p99(&period, |_| true));
    eprintln!("baseline_p99={baseline_p99:?} p99s={p99s:.0?}");
    assert!(p99s[4..].iter().all(|&p99| p99 <= 2 * baseline_p99), "p99s={p99s:?}");
}

/// Each node's reports wait behind its appends, so at first each seems to be the only late one.
#[test]
fn lateness_of_all_nodes_at_once_changes_no_leader_and_drains_within_a_second() {
    let mut scenario = Scenario::start(100_000_000, 6, ClientOptions::default());
    scenario.start_jitter();
    let baseline = scenario.run_load(0.4, Extra::None, 3 * SECOND);
    let limits = NodeLimits { cpu_bytes_per_s: Some(8_000_000), ..NodeLimits::default() };
    let terms = scenario.list_terms();
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_node_limits(node, limits);
    }
    scenario.run_load(0.4, Extra::None, SECOND * 3 / 5);
    scenario.start_jitter();
    let periods = [(); 12].map(|()| scenario.run_load(0.4, Extra::None, SECOND / 4));
    scenario.cluster.heal_all();
    scenario.cluster.wait_until_converged(TIMEOUT);
    let baseline_p99 = scenario.compute_p99(&baseline, |_| true);
    let p99s = periods.map(|period| scenario.compute_p99(&period, |_| true));
    eprintln!("baseline_p99={baseline_p99:?} p99s={p99s:.0?}");
    assert!(p99s[4..].iter().all(|&p99| p99 <= 2 * baseline_p99), "p99s={p99s:?}");
    assert_eq!(scenario.list_terms(), terms);
}

/// Adds 200 ms to the round trips between the regions, and runs a light load. If `is_restarted`,
/// no process has measured the shorter ones.
fn check_longer_round_trips(is_restarted: bool) {
    let mut scenario = Scenario::start(100_000_000, 0, ClientOptions::default());
    let nodes = scenario.cluster.list_nodes_with_role(Role::Lane);
    for &source in &nodes {
        for &destination in nodes.iter().filter(|&&node| node != source) {
            scenario.cluster.set_link_delay(source, destination, Duration::from_millis(100));
        }
    }
    if is_restarted {
        nodes.iter().for_each(|&node| scenario.cluster.restart_node(node));
        scenario.cluster.run_for(12 * SECOND);
    }
    scenario.run_load(0.1, Extra::None, 10 * SECOND);
    let period = scenario.run_load(0.1, Extra::None, 2 * SECOND);
    scenario.cluster.run_for(SECOND);
    let p99 = scenario.compute_p99(&period, |_| true);
    assert!(p99 < Duration::from_millis(500), "p99={p99:?}");
}

#[test]
fn round_trips_above_the_configured_ones_do_not_limit_the_throughput() {
    check_longer_round_trips(true);
}

#[test]
fn round_trips_that_rise_under_load_do_not_limit_the_throughput() {
    check_longer_round_trips(false);
}

/// The last bank has 65% of the load, which is 80% of the capacity. The spare capacity can drain the
/// backlog in 4 s.
#[test]
fn backlog_of_a_dominant_bank_drains_after_a_stall() {
    let mut scenario = Scenario::start(60_000_000, 3, ClientOptions::default());
    let run_load = |scenario: &mut Scenario, duration| {
        scenario.run_load(0.28, Extra::Postings(0.52), duration)
    };
    let baseline = run_load(&mut scenario, 3 * SECOND);
    run_load(&mut scenario, SECOND / 5);
    let lane_nodes = scenario.cluster.list_nodes_with_role(Role::Lane);
    lane_nodes.iter().for_each(|&node| scenario.cluster.pause_node(node));
    run_load(&mut scenario, SECOND);
    lane_nodes.iter().for_each(|&node| scenario.cluster.resume_node(node));
    let drain = run_load(&mut scenario, 7 * SECOND);
    let after = run_load(&mut scenario, SECOND / 2);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let [baseline_p99, p99] =
        [baseline, after].map(|period| scenario.compute_p99(&period, |_| true));
    let shares = scenario.compute_shares(&drain);
    eprintln!("baseline_p99={baseline_p99:?} p99={p99:?} shares={shares:.2?}");
    assert!(p99 <= baseline_p99.mul_f64(1.2), "baseline_p99={baseline_p99:?} p99={p99:?}");
}

/// The last bank repeats one old posting for every four new ones. The ID index has spare capacity, and
/// the lane nodes stop for a few milliseconds at a time.
#[test]
#[ignore = "slow"]
fn late_retries_below_the_capacity_do_not_delay_new_postings() {
    let mut scenario = Scenario::start(400_000_000, 0, ClientOptions::default());
    let last_bank = scenario.get_last_bank();
    scenario.old_calls = (0..1000).map(|_| scenario.submit_posting(last_bank, 0)).collect();
    scenario.run_load(0.01, Extra::None, 8 * SECOND);
    let stutter = Some(Stutter { stop_ms: [1, 8], run_ms: [2, 10] });
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_id_read_time(node, Duration::from_micros(50));
        scenario.cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() });
    }
    let mut run_load = |extra, second_count| {
        let start_time = scenario.cluster.get_time();
        for _ in 0..second_count * 500 {
            (0..48).for_each(|_| _ = scenario.submit_posting(last_bank, 200));
            scenario.run_load(0.01, extra, 4 * STEP);
        }
        start_time..scenario.cluster.get_time()
    };
    run_load(Extra::None, 3);
    run_load(Extra::OldIds(6000.0), 4);
    let period = run_load(Extra::OldIds(6000.0), 1);
    scenario.cluster.heal_all();
    scenario.cluster.wait_until_converged(TIMEOUT);
    let p99 = scenario.compute_p99(&period, |_| true);
    assert!(p99 < Duration::from_millis(250), "p99={p99:?}");
}

/// The last bank starts with a backlog of 1 s, and then has 65% of a load of 80% of the capacity.
#[test]
fn backlog_of_a_bank_without_a_usual_rate_drains() {
    let mut scenario = Scenario::start(60_000_000, 3, ClientOptions::default());
    scenario.run_load(0.28, Extra::None, 2 * SECOND);
    scenario.run_load(0.28, Extra::Postings(5.2), SECOND / 10);
    let drain = scenario.run_load(0.28, Extra::Postings(0.52), 7 * SECOND);
    let after = scenario.run_load(0.28, Extra::Postings(0.52), SECOND / 2);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let (p99, shares) = (scenario.compute_p99(&after, |_| true), scenario.compute_shares(&drain));
    eprintln!("p99={p99:?} shares={shares:.2?}");
    assert!(
        p99 < Duration::from_millis(250),
        "the backlog remains: p99={p99:?} shares={shares:.2?}"
    );
}

/// A sync takes 150 to 300 ms, whatever its size.
#[test]
fn slow_syncs_do_not_limit_the_throughput() {
    let mut scenario = Scenario::start(100_000_000, 0, ClientOptions::default());
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_disk_latency(node, Duration::from_millis(300));
    }
    let period = scenario.run_load(0.05, Extra::None, 16 * SECOND);
    let shares = scenario.compute_shares(&period);
    assert!(shares[12..].iter().sum::<f64>() / 4.0 > 0.04, "throttled: shares={shares:.3?}");
}

/// The last bank has 48% of the load, which is 80% of the capacity, and starts with a backlog of 0.5 s.
#[test]
fn backlog_of_a_bank_with_half_of_the_load_drains() {
    let mut scenario = Scenario::start(60_000_000, 3, ClientOptions::default());
    scenario.run_load(0.42, Extra::None, 2 * SECOND);
    scenario.run_load(0.42, Extra::Postings(2.28), SECOND / 10);
    let drain = scenario.run_load(0.42, Extra::Postings(0.38), 5 * SECOND);
    let after = scenario.run_load(0.42, Extra::Postings(0.38), SECOND / 2);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let (p99, shares) = (scenario.compute_p99(&after, |_| true), scenario.compute_shares(&drain));
    eprintln!("p99={p99:?} shares={shares:.2?}");
    assert!(p99 < Duration::from_millis(150), "p99={p99:?} shares={shares:.2?}");
}

/// Returns a cluster of 12 lane nodes, and a quarter of them. The failure timeout exceeds their stops, so that
/// they keep their lanes, as in a fleet that has no better machines.
fn start_fleet() -> (Scenario, Vec<NodeId>) {
    let topology = Topology {
        lane_count: 12,
        lane_node_count: 12,
        lane_node_bytes_per_s: Some(100_000_000),
        gateway_count: 3,
        aggregator_count: 3,
        replica_count: 1,
        settings: Settings { failure_timeout_ms: 400, ..Settings::default() },
        ..Topology::default()
    };
    let scenario = Scenario::start_topology(topology, ClientOptions::default());
    let nodes = scenario.cluster.list_nodes_with_role(Role::Lane).into_iter().step_by(4).collect();
    (scenario, nodes)
}

/// Requires that no bank has waited for a window in `period`, although rounds were at least 100 ms late.
#[track_caller]
fn assert_no_throttling(scenario: &mut Scenario, period: &Range<Duration>) {
    let mut waits = StageHistogram::default();
    for times in scenario.cluster.take_stage_times().values() {
        times.0.get(&Stage::GatewayWait).inspect(|histogram| waits.add_histogram(histogram));
    }
    scenario.cluster.heal_all();
    scenario.cluster.wait_until_converged(TIMEOUT);
    let [largest_p99, smallest_p99] = [&scenario.banks[..3], &scenario.banks[12..]].map(|banks| {
        scenario.compute_p99(period, |call| banks.iter().any(|bank| bank.0 == call.client))
    });
    let wait_p99_ms = waits.estimate_quantile_ms(0.99).unwrap();
    eprintln!("largest_p99={largest_p99:?} smallest_p99={smallest_p99:?} wait_ms={wait_p99_ms:.1}");
    assert!(smallest_p99 > Duration::from_millis(170), "smallest_p99={smallest_p99:?}");
    assert!(largest_p99 < smallest_p99.mul_f64(1.1), "largest_p99={largest_p99:?}");
    assert!(wait_p99_ms <= 11.0, "wait_p99_ms={wait_p99_ms:.1}");
}

/// At a tenth of the capacity, a quarter of the lane nodes are stopped for two thirds of the time.
#[test]
fn rounds_that_stay_late_throttle_no_bank() {
    let (mut scenario, nodes) = start_fleet();
    scenario.run_load(0.1, Extra::None, SECOND);
    let stutter = Some(Stutter { stop_ms: [100, 240], run_ms: [40, 120] });
    for node in nodes {
        scenario.cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() });
    }
    scenario.cluster.take_stage_times();
    let period = scenario.run_load(0.1, Extra::None, 5 * SECOND);
    assert_no_throttling(&mut scenario, &period);
}

/// Once per second, those nodes stop one after another, for 250 ms each and 150 ms apart.
#[test]
fn bursts_of_late_rounds_leave_no_backlog() {
    let (mut scenario, nodes) = start_fleet();
    let start_time = scenario.run_load(0.1, Extra::None, SECOND).end;
    scenario.cluster.take_stage_times();
    for step in 0..80 {
        for (index, &node) in nodes.iter().enumerate() {
            if step % 20 == 3 * index {
                scenario.cluster.pause_node(node);
            } else if step % 20 == 3 * index + 5 {
                scenario.cluster.resume_node(node);
            }
        }
        scenario.run_load(0.1, Extra::None, SECOND / 20);
    }
    let period = start_time..scenario.cluster.get_time();
    assert_no_throttling(&mut scenario, &period);
}

/// Offers 1.5 times the 20 MB per second that `limits` allow. Returns the p99 of the smallest bank, which
/// stays within its share.
fn check_overload_behind_the_leaders(limits: NodeLimits) -> Duration {
    let mut scenario = Scenario::start(200_000_000, 3, build_options_without_retries());
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_node_limits(node, limits);
    }
    scenario.run_load(0.05, Extra::None, SECOND);
    scenario.run_load(0.15, Extra::None, 5 * SECOND);
    let replica = scenario.cluster.list_nodes_with_role(Role::Replica)[0];
    let start_position = scenario.cluster.get_applied_position(replica);
    let overload = scenario.run_load(0.15, Extra::None, 3 * SECOND);
    let applied_count = scenario.cluster.get_applied_position(replica).0 - start_position.0;
    scenario.cluster.wait_until_converged(TIMEOUT);
    let shares = scenario.compute_shares(&overload);
    // The links allow 20 MB per second beside 5 of feeds. Each further byte of a feed displaces half a byte.
    let feed_share = applied_count as f64 / 3.0 / scenario.capacity;
    let displaced_share = limits.egress_bytes_per_s.map_or(0.0, |_| (feed_share - 0.025) / 2.0);
    let share = shares.iter().sum::<f64>() / 3.0 + displaced_share;
    assert!(share > 0.085, "share={share:.3} feed_share={feed_share:.3} shares={shares:.3?}");
    let p99 = scenario.compute_p99(&overload, |call| call.client == scenario.get_last_bank());
    eprintln!("p99={p99:?} share={share:.3} shares={shares:.3?}");
    assert!(scenario.iter_calls(&overload).all(|call| call.status != Some(SubmitStatus::Unknown)));
    p99
}

/// A leader sends a third of the postings to two followers. The replica spreads its feeds over their links.
#[test]
fn overload_of_the_leaders_links_keeps_the_throughput_and_a_short_queue() {
    let limits = NodeLimits { egress_bytes_per_s: Some(15_000_000), ..NodeLimits::default() };
    let p99 = check_overload_behind_the_leaders(limits);
    assert!(p99 < Duration::from_millis(400), "p99={p99:?}");
}

#[test]
fn overload_of_the_disks_keeps_the_throughput_without_timeouts() {
    let limits = NodeLimits { disk_bytes_per_s: Some(20_000_000), ..NodeLimits::default() };
    let p99 = check_overload_behind_the_leaders(limits);
    assert!(p99 < Duration::from_millis(400), "p99={p99:?}");
}

/// The last bank has 65% of a load of half of the capacity, and gets a backlog of 0.5 s. `lead` before that,
/// the round trips between gateways and leaders rise by two rounds, whatever the load.
fn check_backlog_beside_a_forward_delay(lead: Duration, drain_duration: Duration) {
    let mut scenario = Scenario::start(60_000_000, 3, ClientOptions::default());
    let run_load = |scenario: &mut Scenario, duration| {
        scenario.run_load(0.175, Extra::Postings(0.325), duration)
    };
    run_load(&mut scenario, SECOND);
    for gateway in scenario.cluster.list_nodes_with_role(Role::Gateway) {
        for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
            scenario.cluster.set_link_delay(gateway, node, Duration::from_millis(16));
        }
    }
    run_load(&mut scenario, lead);
    scenario.run_load(0.175, Extra::Postings(16.25), SECOND / 100);
    let drain = run_load(&mut scenario, drain_duration);
    let after = run_load(&mut scenario, SECOND / 2);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let (p99, shares) = (scenario.compute_p99(&after, |_| true), scenario.compute_shares(&drain));
    eprintln!("p99={p99:?} shares={shares:.2?}");
    assert!(p99 < Duration::from_millis(150), "p99={p99:?} shares={shares:.2?}");
}

#[test]
fn ambient_forward_delay_does_not_keep_a_backlog() {
    check_backlog_beside_a_forward_delay(2 * SECOND, 2 * SECOND);
}

#[test]
fn forward_delay_that_starts_with_a_backlog_does_not_keep_it() {
    check_backlog_beside_a_forward_delay(Duration::ZERO, 8 * SECOND);
}
