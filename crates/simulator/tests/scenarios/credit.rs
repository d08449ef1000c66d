//! The leaders' credit: what it bounds under overload and timeouts, and whom a lane without it delays.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{
    ClientId, ClientIdentity, LaneId, LaneMessage, NodeMessage, Role, Stage, StageHistogram,
    SubmitStatus,
};
use lanecast_simulator::{
    Call, ClientHandle, ClientSetup, Cluster, Delivery, NodeLimits, Topology,
};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(1);
const DISK_BYTES_PER_S: u64 = 10_000_000;

struct Scenario {
    cluster: Cluster,
    /// They have equal loads. The home region of element `index` is `index % 3`.
    banks: Vec<ClientHandle>,
    memo_bytes: usize,
    call_count: usize,
    /// The record bytes of each forward.
    forwarded_bytes: Rc<RefCell<Vec<usize>>>,
}

impl Scenario {
    fn start(topology: Topology, bank_count: u32, memo_bytes: usize) -> Scenario {
        let mut cluster = Cluster::start(Topology { replica_count: 1, ..topology }, 1);
        let options = ClientOptions { memory_bytes_max: usize::MAX, ..ClientOptions::default() };
        let add_bank = |client_id| {
            cluster.add_client(ClientSetup { client_id, gateway: None, options: options.clone() })
        };
        let banks = (1..=bank_count).map(ClientId).map(add_bank).collect();
        let forwarded_bytes = record_messages(&mut cluster, |envelope| match &envelope.message {
            NodeMessage::Lane(LaneMessage::Forward { batch, .. }) => Some(batch.as_bytes().len()),
            _ => None,
        });
        cluster.run_for(2 * SECOND);
        Scenario { cluster, banks, memo_bytes, call_count: 0, forwarded_bytes }
    }

    /// Each of three lane nodes writes every posting of 12 lanes.
    fn start_with_slow_disks(bank_count: u32, memo_bytes: usize) -> Scenario {
        let topology = Topology { lane_count: 12, ..Topology::default() };
        let mut scenario = Scenario::start(topology, bank_count, memo_bytes);
        for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
            let limits =
                NodeLimits { disk_bytes_per_s: Some(DISK_BYTES_PER_S), ..NodeLimits::default() };
            scenario.cluster.set_node_limits(node, limits);
        }
        scenario
    }

    /// Submits `bytes_per_s` of memos, open loop. Returns the period, and the longest time in which nothing was ordered.
    fn run_load(&mut self, bytes_per_s: u64, duration: Duration) -> (Range<Duration>, Duration) {
        let (start_time, mut due_count) = (self.cluster.get_time(), 0.0);
        let (mut order_length, mut ordered_at, mut gap) = (0, start_time, Duration::ZERO);
        while self.cluster.get_time() < start_time + duration {
            due_count += bytes_per_s as f64 * STEP.as_secs_f64() / self.memo_bytes as f64;
            while due_count >= 1.0 {
                let bank = self.banks[self.call_count % self.banks.len()];
                let id = self.cluster.generate_id();
                let payload = self.cluster.generate_transfer(bank, self.memo_bytes);
                self.cluster.submit_transaction(bank, &id, &payload);
                (due_count, self.call_count) = (due_count - 1.0, self.call_count + 1);
            }
            self.cluster.run_for(STEP);
            gap = gap.max(self.cluster.get_time() - ordered_at);
            if self.cluster.get_order().len() > order_length {
                (order_length, ordered_at) =
                    (self.cluster.get_order().len(), self.cluster.get_time());
            }
        }
        (start_time..self.cluster.get_time(), gap)
    }

    fn iter_acknowledged(&self, period: &Range<Duration>) -> impl Iterator<Item = &Call> {
        self.cluster.iter_calls().map(|(_, call)| call).filter(move |call| {
            call.status.is_some_and(SubmitStatus::is_acknowledged)
                && period.contains(&call.status_time.unwrap())
        })
    }

    /// Returns the acknowledged memo bytes of `period`, relative to what the disks can write.
    fn compute_disk_share(&self, period: &Range<Duration>) -> f64 {
        let byte_count = self.iter_acknowledged(period).count() * self.memo_bytes;
        byte_count as f64 / DISK_BYTES_PER_S as f64 / (period.end - period.start).as_secs_f64()
    }

    /// Returns the p99 of the calls of `period` that `select` accepts. One without a position counts as the longest.
    fn compute_p99(&self, period: &Range<Duration>, select: impl Fn(&Call) -> bool) -> Duration {
        let calls = self.cluster.iter_calls().map(|(_, call)| call);
        let calls = calls.filter(|call| period.contains(&call.start_time) && select(call));
        let mut latencies = Vec::from_iter(calls.map(|call| match call.status {
            Some(status) if status.is_acknowledged() => call.status_time.unwrap() - call.start_time,
            _ => Duration::MAX,
        }));
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    fn take_forwarded_bytes(&self) -> usize {
        self.forwarded_bytes.take().iter().sum()
    }

    fn drop_messages(&mut self, names: &'static [&str]) {
        self.cluster.add_filter(move |envelope| {
            match names.contains(&envelope.message.get_name()) {
                true => Delivery::Drop,
                false => Delivery::Deliver,
            }
        });
    }
}

/// Offers three times the capacity while a lane node restarts, and returns the share of the capacity that is
/// acknowledged, and the forwarded bytes per acknowledged one.
fn run_overload_with_restart(scenario: &mut Scenario) -> (f64, f64) {
    scenario.run_load(DISK_BYTES_PER_S / 3, SECOND);
    scenario.take_forwarded_bytes();
    let (before, initial_gap) = scenario.run_load(3 * DISK_BYTES_PER_S, 2 * SECOND);
    let node = scenario.cluster.get_leader(LaneId(1));
    scenario.cluster.crash_node(node);
    scenario.cluster.start_node(node);
    let (after, gap) = scenario.run_load(3 * DISK_BYTES_PER_S, 8 * SECOND);
    let period = before.start..after.end;
    let acknowledged_bytes = scenario.iter_acknowledged(&period).count() * scenario.memo_bytes;
    let forward_ratio = scenario.take_forwarded_bytes() as f64 / acknowledged_bytes as f64;
    let share = scenario.compute_disk_share(&period);
    eprintln!("share={share:.2} gaps={initial_gap:?},{gap:?} forward_ratio={forward_ratio:.2}");
    assert!(initial_gap.max(gap) < 2 * SECOND, "gaps={initial_gap:?},{gap:?}");
    (share, forward_ratio)
}

#[test]
fn restart_at_three_times_the_capacity_keeps_the_throughput() {
    let (share, forward_ratio) =
        run_overload_with_restart(&mut Scenario::start_with_slow_disks(30, 4000));
    assert!(share >= 0.9 && forward_ratio < 1.1, "share={share:.2} ratio={forward_ratio:.2}");
}

/// Below cluster version 4, neither message is sent.
#[test]
fn restart_at_three_times_the_capacity_keeps_the_throughput_without_credit() {
    let mut scenario = Scenario::start_with_slow_disks(30, 4000);
    scenario.drop_messages(&["Credit", "ForwardQueue"]);
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.restart_node(node);
    }
    scenario.cluster.run_for(4 * SECOND);
    let (share, forward_ratio) = run_overload_with_restart(&mut scenario);
    assert!(share >= 0.85 && forward_ratio < 2.0, "share={share:.2} ratio={forward_ratio:.2}");
}

/// One record of each bank is a second of the disks.
#[test]
fn many_banks_with_large_payloads_take_turns_within_the_credit() {
    let mut scenario = Scenario::start_with_slow_disks(300, 32_000);
    scenario.run_load(2 * DISK_BYTES_PER_S, 4 * SECOND);
    let (period, gap) = scenario.run_load(2 * DISK_BYTES_PER_S, 8 * SECOND);
    let share = scenario.compute_disk_share(&period);
    let mut counts = Vec::from_iter(scenario.banks.iter().step_by(3).map(|&bank| {
        scenario.iter_acknowledged(&period).filter(|call| call.client == bank).count()
    }));
    counts.sort_unstable();
    eprintln!("share={share:.2} gap={gap:?} counts={counts:?}");
    assert!(share >= 0.9 && gap < SECOND / 2, "share={share:.2} gap={gap:?}");
    assert!(2 * counts[0] >= counts[counts.len() / 2], "counts={counts:?}");
}

/// The lane's backlog exceeds a session's credit many times.
#[test]
fn lane_without_credit_delays_no_other_transaction_of_its_banks() {
    let topology = Topology { lane_count: 6, lane_node_count: 6, ..Topology::default() };
    let mut scenario = Scenario::start(topology, 1, 4000);
    scenario.run_load(20_000_000, SECOND);
    let leader = scenario.cluster.get_leader(LANE);
    let filter = scenario.cluster.add_filter(move |envelope| {
        let is_credit = envelope.source.node == leader && envelope.message.get_name() == "Credit";
        if is_credit { Delivery::Drop } else { Delivery::Deliver }
    });
    scenario.run_load(20_000_000, SECOND);
    let (period, _) = scenario.run_load(20_000_000, 3 * SECOND);
    scenario.cluster.remove_filter(filter);
    scenario.cluster.wait_until_converged(TIMEOUT);
    let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".into() };
    let router = scenario.cluster.get_config().build_lane_router(&identity);
    let [blocked_p99, other_p99] = [true, false].map(|is_blocked| {
        scenario.compute_p99(&period, |call| (router.select_lane(&call.id) == LANE) == is_blocked)
    });
    eprintln!("blocked_p99={blocked_p99:?} other_p99={other_p99:?}");
    assert!((2 * SECOND..10 * SECOND).contains(&blocked_p99), "blocked_p99={blocked_p99:?}");
    assert!(other_p99 < Duration::from_millis(150), "other_p99={other_p99:?}");
}

/// Each attempt times out after 1 s, and its client resends it.
#[test]
fn resends_do_not_follow_requests_that_are_still_queued() {
    let mut scenario = Scenario::start(separate_roles(build_single_lane_topology()), 1, 4000);
    scenario.run_load(4_000_000, SECOND);
    let filter = scenario.cluster.add_filter(|envelope| match envelope.message.get_name() {
        "Forward" => Delivery::Hold,
        _ => Delivery::Deliver,
    });
    scenario.run_load(4_000_000, 3 * SECOND);
    scenario.take_forwarded_bytes();
    let (period, _) = scenario.run_load(4_000_000, 4 * SECOND);
    let forwarded_bytes = scenario.take_forwarded_bytes();
    eprintln!("forwarded_bytes={forwarded_bytes}");
    assert!(forwarded_bytes < 4_000_000, "forwarded_bytes={forwarded_bytes}");
    scenario.cluster.remove_filter(filter);
    scenario.cluster.release_held_messages();
    scenario.cluster.wait_until_converged(TIMEOUT);
    assert!(scenario.compute_p99(&period, |_| true) < 10 * SECOND);
}

/// A sync takes 320 to 640 ms, whatever its size.
#[test]
fn very_slow_syncs_hold_back_no_light_load() {
    let mut scenario = Scenario::start(Topology::default(), 3, 1000);
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        scenario.cluster.set_disk_latency(node, Duration::from_millis(640));
    }
    scenario.run_load(600_000, 10 * SECOND);
    let (period, _) = scenario.run_load(600_000, 10 * SECOND);
    scenario.cluster.run_for(4 * SECOND);
    let p99 = scenario.compute_p99(&period, |_| true);
    eprintln!("p99={p99:?}");
    assert!(p99 < 3 * SECOND, "p99={p99:?}");
}

/// The delay of each lane rises by 50 ms, which is no queue, and by 300 ms, which looks like one until a probe.
#[test]
fn longer_round_trips_throttle_no_lane_for_long() {
    for (delay_ms, settling_time) in [(25, Duration::ZERO), (150, 10 * SECOND)] {
        let mut scenario = Scenario::start(Topology::default(), 6, 4000);
        scenario.run_load(12_000_000, SECOND);
        let (nodes, delay) = (get_members(&scenario.cluster), Duration::from_millis(delay_ms));
        for source in nodes {
            for destination in nodes.into_iter().filter(|&node| node != source) {
                scenario.cluster.set_link_delay(source, destination, delay);
            }
        }
        scenario.run_load(12_000_000, settling_time);
        scenario.cluster.take_stage_times();
        scenario.run_load(12_000_000, 3 * SECOND);
        let mut waits = StageHistogram::default();
        for times in scenario.cluster.take_stage_times().values() {
            times.0.get(&Stage::GatewayWait).inspect(|histogram| waits.add_histogram(histogram));
        }
        let wait_p99_ms = waits.estimate_quantile_ms(0.99).unwrap();
        eprintln!("delay_ms={delay_ms} wait_p99_ms={wait_p99_ms:.1}");
        assert!(wait_p99_ms <= 11.0, "delay_ms={delay_ms} wait_p99_ms={wait_p99_ms:.1}");
    }
}

/// Both followers of one lane receive two thirds of its 1.5 MB per second. Each of their other lanes has a majority
/// without them.
#[test]
fn lane_whose_followers_are_too_slow_delays_no_other_region() {
    let topology = Topology { lane_count: 18, lane_node_count: 18, ..Topology::default() };
    let mut scenario = Scenario::start(separate_roles(topology), 18, 8000);
    scenario.run_load(27_000_000, SECOND);
    for node in &get_members(&scenario.cluster)[1..] {
        let limits = NodeLimits { cpu_bytes_per_s: Some(1_000_000), ..NodeLimits::default() };
        scenario.cluster.set_node_limits(*node, limits);
    }
    scenario.run_load(27_000_000, 4 * SECOND);
    let (period, _) = scenario.run_load(27_000_000, 4 * SECOND);
    scenario.run_load(27_000_000, SECOND);
    let east_banks = Vec::from_iter(scenario.banks.iter().step_by(3).copied());
    let p99 = scenario.compute_p99(&period, |call| !east_banks.contains(&call.client));
    eprintln!("p99={p99:?}");
    assert!(p99 <= Duration::from_millis(200), "p99={p99:?}");
}

#[test]
fn pause_before_three_times_the_capacity_of_the_links_causes_no_long_gap() {
    let mut scenario =
        Scenario::start(Topology { lane_count: 12, ..Topology::default() }, 30, 4000);
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        let limits = NodeLimits { egress_bytes_per_s: Some(8_000_000), ..NodeLimits::default() };
        scenario.cluster.set_node_limits(node, limits);
    }
    scenario.run_load(2_000_000, SECOND);
    let node = scenario.cluster.get_leader(LaneId(1));
    scenario.cluster.pause_node(node);
    let (_, pause_gap) = scenario.run_load(24_000_000, 3 * SECOND);
    scenario.cluster.resume_node(node);
    let (_, gap) = scenario.run_load(24_000_000, 8 * SECOND);
    eprintln!("gaps={pause_gap:?},{gap:?}");
    assert!(pause_gap.max(gap) < 2 * SECOND, "gaps={pause_gap:?},{gap:?}");
}

/// Each posting crosses the links to two followers. The replica takes a third of one or two links, and falls behind.
#[test]
fn overload_of_the_links_keeps_them_busy_without_resends() {
    let mut scenario = Scenario::start(separate_roles(Topology::default()), 24, 4000);
    for node in scenario.cluster.list_nodes_with_role(Role::Lane) {
        let limits = NodeLimits { egress_bytes_per_s: Some(15_000_000), ..NodeLimits::default() };
        scenario.cluster.set_node_limits(node, limits);
    }
    scenario.run_load(30_000_000, 3 * SECOND);
    scenario.take_forwarded_bytes();
    let (period, gap) = scenario.run_load(30_000_000, 6 * SECOND);
    let byte_count = scenario.iter_acknowledged(&period).count() * scenario.memo_bytes;
    let forward_ratio = scenario.take_forwarded_bytes() as f64 / byte_count as f64;
    let figures = format!("byte_count={byte_count} gap={gap:?} forward_ratio={forward_ratio:.2}");
    eprintln!("{figures}");
    assert!(byte_count >= 6 * 17_000_000 && gap < SECOND && forward_ratio < 1.2, "{figures}");
}
