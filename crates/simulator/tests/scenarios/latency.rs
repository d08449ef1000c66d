//! Latency in virtual time on the nodes and regions of `workloads/peak.toml`: the round offset,
//! lookahead and the idle tick. `--nocapture` prints the figures.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{ClientId, LaneId, NodeId, Settings, Stage, StageHistogram};
use lanecast_simulator::{
    Call, CallId, ClientHandle, ClientSetup, Cluster, Host, NetworkFaults, NodeLimits, Stutter,
    Topology,
};

use crate::support::*;

/// The intervals between two postings of a loaded and of an idle cluster.
const BUSY_INTERVAL: Duration = Duration::from_micros(510);
const IDLE_INTERVAL: Duration = Duration::from_micros(10_100);
const SETTLING_TIME: Duration = Duration::from_millis(1500);
const MEASURED_TIME: Duration = Duration::from_millis(1000);

/// Milliseconds, for the banks of east, central and west.
#[derive(Clone, Copy, Debug)]
struct Latencies {
    ack_p50: [f64; 3],
    ack_p99: [f64; 3],
    result_p99: [f64; 3],
}

struct Bench {
    cluster: Cluster,
    /// One per region, without linger.
    banks: Vec<ClientHandle>,
    interval: Duration,
}

impl Bench {
    /// Gateways are separate processes, so that a fault of a lane node affects only its lanes.
    fn start(interval: Duration) -> Bench {
        Bench::with_replicas(interval, 6)
    }

    fn with_replicas(interval: Duration, replica_count: usize) -> Bench {
        let topology = Topology {
            lane_count: 18,
            lane_node_count: 9,
            replica_count,
            settings: Settings::default(),
            ..Topology::default()
        };
        let mut cluster = Cluster::start(separate_roles(topology), 1);
        let jitter_max = Duration::from_millis(1);
        cluster.set_network_faults(NetworkFaults { jitter_max, ..NetworkFaults::default() });
        let banks = (1..=3).map(ClientId).map(|client_id| {
            let options = ClientOptions { linger: Duration::ZERO, ..ClientOptions::default() };
            cluster.add_client(ClientSetup { client_id, options, ..ClientSetup::default() })
        });
        let mut bench = Bench { banks: banks.collect(), cluster, interval };
        bench.run_load(SETTLING_TIME, &bench.cluster.list_lanes(), |_| {});
        bench
    }

    /// Submits to `lanes` in turn, and calls `after_call` with each call and its region.
    fn run_load(
        &mut self,
        duration: Duration,
        lanes: &[LaneId],
        mut after_call: impl FnMut((usize, CallId)),
    ) {
        for &lane in lanes.iter().cycle().take(duration.div_duration_f64(self.interval) as usize) {
            let region = lane.to_index() % 3;
            after_call((region, self.cluster.submit_transfer(self.banks[region], lane)));
            self.cluster.run_for(self.interval);
        }
    }

    /// Measures the postings of `duration` to `lanes`, which include one of each region.
    fn measure_latencies(&mut self, duration: Duration, lanes: &[LaneId]) -> Latencies {
        let mut calls = Vec::new();
        self.run_load(duration, lanes, |call| calls.push(call));
        self.run_load(Duration::from_millis(400), lanes, |_| {});
        let compute_quantiles = |quantile: f64, get_time: fn(&Call) -> Option<Duration>| {
            [0, 1, 2].map(|region| {
                let calls = calls.iter().filter(|call| call.0 == region);
                let calls = calls.map(|call| self.cluster.get_call(call.1));
                let mut times: Vec<_> = calls
                    .map(|call| get_time(call).expect("the call is answered") - call.start_time)
                    .collect();
                times.sort();
                times[(times.len() as f64 * quantile) as usize].as_micros() as f64 / 1000.0
            })
        };
        let latencies = Latencies {
            ack_p50: compute_quantiles(0.5, |call| call.status_time),
            ack_p99: compute_quantiles(0.99, |call| call.status_time),
            result_p99: compute_quantiles(0.99, |call| call.result_time),
        };
        println!("{latencies:?}");
        latencies
    }

    /// Expects the lanes without `node` to settle within `excess_ms` of their healthy p99 after
    /// `inject_fault`.
    fn assert_isolation(
        &mut self,
        node: NodeId,
        excess_ms: f64,
        inject_fault: impl FnOnce(&mut Self),
    ) {
        let mut lanes = self.cluster.list_lanes();
        lanes.retain(|&lane| !self.cluster.list_members(lane).contains(&node));
        self.assert_unaffected(&lanes, excess_ms, inject_fault);
    }

    fn assert_unaffected(
        &mut self,
        lanes: &[LaneId],
        excess_ms: f64,
        inject_fault: impl FnOnce(&mut Self),
    ) {
        let healthy = self.measure_latencies(MEASURED_TIME, lanes);
        inject_fault(self);
        self.run_load(SETTLING_TIME, lanes, |_| {});
        let degraded = self.measure_latencies(MEASURED_TIME, lanes);
        assert_at_most(degraded.ack_p99, healthy.ack_p99.map(|p99| p99 + excess_ms));
    }

    fn delay_sends(&mut self, node: NodeId, delay: Duration) {
        for host in self.cluster.list_hosts().into_iter().filter(|&host| host != Host::Node(node)) {
            self.cluster.set_link_delay(node, host, delay);
        }
    }
}

#[track_caller]
fn assert_at_most(values_ms: [f64; 3], limits_ms: [f64; 3]) {
    let is_met = values_ms.iter().zip(limits_ms).all(|(&value, limit)| value <= limit);
    assert!(is_met, "values_ms={values_ms:?} exceed limits_ms={limits_ms:?}");
}

#[test]
fn healthy_latency_is_near_one_round_trip_to_the_nearest_region() {
    let mut bench = Bench::start(BUSY_INTERVAL);
    let round_ms = bench.cluster.get_config().settings.round_ms as f64;
    let latencies = bench.measure_latencies(MEASURED_TIME, &bench.cluster.list_lanes());
    assert_at_most(latencies.ack_p50, [32.0, 30.0, 50.0].map(|ms| ms + round_ms / 2.0 + 6.0));
    assert_at_most(latencies.ack_p99, [32.0, 30.0, 50.0].map(|ms| ms + round_ms + 7.0));
    assert_at_most(latencies.result_p99, [50.0 + 2.0 * round_ms + 7.0; 3]);
}

#[test]
fn means_of_the_stages_add_up_to_the_latency() {
    let mut bench = Bench::start(BUSY_INTERVAL);
    for node in bench.cluster.list_nodes() {
        bench.cluster.set_disk_latency(node, Duration::from_millis(4));
    }
    bench.cluster.take_stage_times();
    let latencies = bench.measure_latencies(MEASURED_TIME, &bench.cluster.list_lanes());
    let (times, config) = (bench.cluster.take_stage_times(), bench.cluster.get_config());
    // West closes its rounds early, and the simulated links have about 0.5 ms of jitter each.
    for (region, floor_ms, offset_ms) in [(0, 32.0, 0.0), (1, 30.0, 0.0), (2, 42.0, 8.0)] {
        let compute_mean_ms = |stage| {
            let mut total = StageHistogram::default();
            (times.iter().filter(|(endpoint, _)| config.get_region_index(endpoint.node) == region))
                .filter_map(|(_, times)| times.0.get(&stage))
                .for_each(|histogram| total.add_histogram(histogram));
            total.compute_mean_ms().unwrap_or_else(|| panic!("stage={stage} has no sample"))
        };
        let sum_means_ms =
            |stages: &[Stage]| stages.iter().copied().map(compute_mean_ms).sum::<f64>();
        let assert_near = |actual_ms: f64, expected_ms: f64| {
            assert!(
                (actual_ms - expected_ms).abs() < 3.0,
                "region={region}: {actual_ms} is not {expected_ms}"
            );
        };
        let path = [Stage::GatewayWait, Stage::IdLookup, Stage::SealWait, Stage::SummaryAge];
        assert_near(sum_means_ms(&path) + offset_ms, latencies.ack_p50[region]);
        assert_near(
            sum_means_ms(&[Stage::GatewayWait, Stage::Ordering]),
            latencies.ack_p50[region],
        );
        let commit = [
            Stage::TickDelay,
            Stage::PeerTransit,
            Stage::GroupCommitWait,
            Stage::WalSync,
            Stage::MarkTransit,
        ];
        assert_near(sum_means_ms(&commit) + floor_ms, compute_mean_ms(Stage::RoundAge));
        assert!(compute_mean_ms(Stage::LaneCommitAge) < compute_mean_ms(Stage::RoundAge));
        assert!(compute_mean_ms(Stage::ForwardRoundTrip) > compute_mean_ms(Stage::IdLookup));
        assert!(compute_mean_ms(Stage::ResultWait) < 10.0);
    }
}

#[test]
fn one_replica_per_region_adds_less_than_the_delay_from_the_next_region() {
    let [local, remote] = [6, 3].map(|replica_count| {
        let mut bench = Bench::with_replicas(BUSY_INTERVAL, replica_count);
        bench.measure_latencies(MEASURED_TIME, &bench.cluster.list_lanes()).result_p99
    });
    assert_at_most(remote, [local[0] + 17.0, local[1] + 17.0, local[2] + 25.0]);
}

/// Returns the number of entries that all lanes have committed.
fn count_entries(cluster: &Cluster) -> usize {
    cluster.list_lanes().into_iter().map(|lane| cluster.get_committed_entries(lane).len()).sum()
}

#[test]
fn idle_cluster_appends_fewer_entries_and_bounds_the_latency() {
    let mut bench = Bench::start(IDLE_INTERVAL);
    let (lanes, idle_tick_ms) =
        (bench.cluster.list_lanes(), bench.cluster.get_config().settings.idle_tick_ms);
    let (start_count, start_time) = (count_entries(&bench.cluster), bench.cluster.get_time());
    let latencies = bench.measure_latencies(TIMEOUT, &lanes);
    assert_at_most(latencies.ack_p99, [40.0 + idle_tick_ms as f64 + 6.0; 3]);
    let entry_count = (count_entries(&bench.cluster) - start_count) / lanes.len();
    let interval = (bench.cluster.get_time() - start_time) / entry_count as u32;
    println!("interval={interval:?}");
    assert!(interval > Duration::from_millis(idle_tick_ms) * 3 / 4, "interval={interval:?}");
    // A longer silence between ticks must not start a failover.
    assert!(lanes.iter().all(|&lane| {
        bench.cluster.get_committed_entries(lane).chunk_by(|a, b| a.term == b.term).count() == 1
    }));
}

#[test]
fn burst_is_no_slower_than_idle_traffic_and_ends_the_idle_ticks() {
    let mut bench = Bench::start(IDLE_INTERVAL);
    let lanes = bench.cluster.list_lanes();
    let idle = bench.measure_latencies(3 * MEASURED_TIME, &lanes);
    bench.interval = BUSY_INTERVAL;
    let onset = bench.measure_latencies(Duration::from_millis(200), &lanes);
    let worst_idle_ms = idle.ack_p99.into_iter().fold(0.0, f64::max);
    assert_at_most(onset.ack_p99, [worst_idle_ms + 2.0; 3]);
    let loaded = bench.measure_latencies(MEASURED_TIME, &lanes);
    let healthy = Bench::start(BUSY_INTERVAL).measure_latencies(MEASURED_TIME, &lanes);
    assert_at_most(loaded.ack_p99, healthy.ack_p99.map(|p99| p99 + 1.0));
}

#[test]
fn dead_node_delays_only_its_lanes() {
    for node in [1, 2, 3].map(NodeId) {
        Bench::start(BUSY_INTERVAL)
            .assert_isolation(node, 5.0, |bench| bench.cluster.crash_node(node));
    }
}

#[test]
fn leader_that_slows_gradually_delays_only_its_lanes_and_recovers() {
    for lane in [0, 2].map(LaneId) {
        let mut bench = Bench::start(BUSY_INTERVAL);
        let (leader, lanes) = (bench.cluster.get_leader(lane), bench.cluster.list_lanes());
        let healthy = bench.measure_latencies(MEASURED_TIME, &lanes);
        bench.assert_isolation(leader, 5.0, |bench| {
            for delay_ms in (5..=200).step_by(5) {
                bench.delay_sends(leader, Duration::from_millis(delay_ms));
                bench.run_load(Duration::from_millis(10), &lanes, |_| {});
            }
        });
        assert_ne!(bench.cluster.get_leader(lane), leader);
        bench.delay_sends(leader, Duration::ZERO);
        bench.cluster.wait_until(TIMEOUT, "the lanes return", |cluster| {
            lanes
                .iter()
                .all(|&lane| cluster.find_leader(lane) == Some(cluster.list_members(lane)[0]))
        });
        bench.run_load(SETTLING_TIME, &lanes, |_| {});
        let recovered = bench.measure_latencies(MEASURED_TIME, &lanes);
        assert_at_most(recovered.ack_p99, healthy.ack_p99.map(|p99| p99 + 1.0));
    }
}

#[test]
fn leader_that_slows_suddenly_gets_its_lane_back_only_when_it_is_fast() {
    let mut bench = Bench::start(BUSY_INTERVAL);
    let leader = bench.cluster.get_leader(LANE);
    bench.assert_isolation(leader, 5.0, |bench| {
        bench.delay_sends(leader, Duration::from_millis(200))
    });
    assert_no_election(&mut bench.cluster, &[leader]);
    bench.delay_sends(leader, Duration::ZERO);
    bench.cluster.wait_until(TIMEOUT, "the lane returns", |cluster| {
        cluster.find_leader(LANE) == Some(leader)
    });
}

/// The stops are too short for a failover, and for an absent voter. Without the lookahead, they add 15 ms to the other lanes.
#[test]
fn node_with_recurring_short_stops_delays_only_its_lanes() {
    for node in [1, 2, 3].map(NodeId) {
        let mut bench = Bench::start(BUSY_INTERVAL);
        let election_count = bench.cluster.count_elections();
        let stutter = Some(Stutter { stop_ms: [19, 21], run_ms: [9, 11] });
        bench.assert_isolation(node, 5.0, |bench| {
            bench.cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() })
        });
        assert_eq!(bench.cluster.count_elections(), election_count);
    }
}

#[test]
fn slow_disk_delays_only_its_lanes() {
    let node = NodeId(2);
    Bench::start(BUSY_INTERVAL).assert_isolation(node, 5.0, |bench| {
        bench.cluster.set_disk_latency(node, Duration::from_millis(100));
    });
}

/// Every majority of one lane has a slow member, so no choice of a leader avoids the delay.
#[test]
fn constant_delay_of_two_members_delays_only_their_lanes() {
    for delay_ms in [20, 60, 100] {
        let mut bench = Bench::start(BUSY_INTERVAL);
        let nodes = bench.cluster.list_members(LANE)[..2].to_vec();
        let mut lanes = bench.cluster.list_lanes();
        lanes.retain(|&lane| bench.cluster.list_members(lane).iter().all(|n| !nodes.contains(n)));
        bench.assert_unaffected(&lanes, 16.0, |bench| {
            for &node in &nodes {
                bench.cluster.set_disk_latency(node, Duration::from_millis(delay_ms));
            }
        });
    }
}

#[test]
fn stopped_or_drifting_clock_delays_no_other_lane() {
    for rate in [0.0, 0.5, 0.9, 0.999, 1.001, 1.1, 2.0, 10.0] {
        println!("rate={rate}");
        let node = NodeId(2);
        Bench::start(BUSY_INTERVAL).assert_isolation(node, 1.0, |bench| {
            bench.cluster.set_clock_rate(node, rate);
        });
    }
}
