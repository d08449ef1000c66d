//! A fleet of virtual machines whose hosts withhold CPU time, under load.
//!
//! The constants are fitted to the machines of `journal/starved-machines.md`. One simulated transaction
//! costs a tunnel as much as 500 of theirs, so that the rate stands for 1.5 million per second.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{ClientId, ElectionCause, NodeId, Role, SubmitStatus, count_elections};
use rand::{RngExt, SeedableRng};

use crate::{ClientSetup, Cluster, Load, NodeLimits, Random, Stutter, Topology, Tunnel};

const BANK_COUNT_PER_LANE_NODE: usize = 3;
const RATE_PER_LANE_NODE: f64 = 3000.0 / 36.0;
/// The steal time of each machine varies around its level with this period.
const STEP: Duration = Duration::from_millis(250);
/// The mean numbers of steps for which a machine keeps its level, and its host.
const LEVEL_STEP_COUNT: u32 = 160;
const HOST_STEP_COUNT: u32 = 720;
/// The lengths of bursts have a Pareto distribution between these bounds.
const BURST_DURATIONS: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(500);
const BURST_PARETO_SHAPE: f64 = 1.2;
/// The share of the lane machines that are on busy hosts.
const BUSY_RATIO: f64 = 0.3;
/// The low, the middle and the high range of the share of its time that a machine loses.
const STEAL_RANGES: [Range<f64>; 3] = [0.0..0.16, 0.16..0.42, 0.45..0.62];
/// The probabilities of the middle and of the high range: on an ordinary host, and on a busy one.
const RANGE_PROBABILITIES: [[f64; 2]; 2] = [[0.2, 0.03], [0.35, 0.4]];

struct Machine {
    node: NodeId,
    is_lane_node: bool,
    is_busy: bool,
    steal_level: f64,
    /// The end of the last burst.
    stalled_until: Duration,
}

pub struct StarvedFleet {
    pub cluster: Cluster,
    /// The bursts per second of a machine, divided by the square of the share of its time that it loses. A burst
    /// stops its process or one of its tunnels.
    pub burst_rate: f64,
    machines: Vec<Machine>,
    /// Scales the costs of packets and bytes.
    cost_factor: f64,
    /// Separate from the cluster's, so that a seed gives the same hosts with any product code.
    random: Random,
}

fn draw_steal_level(is_busy: bool, random: &mut Random) -> f64 {
    let ([middle, high], choice) =
        (RANGE_PROBABILITIES[usize::from(is_busy)], random.random::<f64>());
    let index = usize::from(choice < high) + usize::from(choice < high + middle);
    random.random_range(STEAL_RANGES[index].clone())
}

fn draw_burst_duration(random: &mut Random) -> Duration {
    let factor = (1.0 - random.random::<f64>()).powf(-1.0 / BURST_PARETO_SHAPE);
    BURST_DURATIONS.start.mul_f64(factor.min(1e3)).min(BURST_DURATIONS.end)
}

impl StarvedFleet {
    /// Starts `lane_node_count` lane nodes with a gateway and a lane each, and runs the load for 3 s without limits.
    pub fn start(
        lane_node_count: usize,
        member_count: usize,
        cost_factor: f64,
        seed: u64,
    ) -> StarvedFleet {
        let topology = Topology {
            lane_count: lane_node_count,
            lane_node_count,
            member_count,
            aggregator_count: 6,
            has_mixed_splits: false,
            step_duration_max: Duration::from_micros(300),
            ..Topology::default()
        };
        let mut cluster = Cluster::start(topology, seed);
        for client_id in (4..=(BANK_COUNT_PER_LANE_NODE * lane_node_count) as u32).map(ClientId) {
            cluster.add_client(ClientSetup { client_id, ..ClientSetup::default() });
        }
        cluster.start_load(Load {
            rate: RATE_PER_LANE_NODE * lane_node_count as f64,
            retry_ratio: 0.0,
            conflict_ratio: 0.0,
            memo_bytes_max: 0,
        });
        cluster.run_for(Duration::from_secs(3));

        let mut random = Random::seed_from_u64(seed);
        let machines = [Role::Lane, Role::Aggregator].into_iter().flat_map(|role| {
            cluster
                .list_nodes_with_role(role)
                .into_iter()
                .map(move |node| (node, role == Role::Lane))
        });
        let machines = Vec::from_iter(machines.map(|(node, is_lane_node)| {
            let is_busy = is_lane_node && random.random_bool(BUSY_RATIO);
            let steal_level = draw_steal_level(is_busy, &mut random);
            Machine { node, is_lane_node, is_busy, steal_level, stalled_until: Duration::ZERO }
        }));
        StarvedFleet { cluster, burst_rate: 4.0, machines, cost_factor, random }
    }

    /// Runs for `duration`, rounded down to whole steps, and returns that window.
    pub fn run_for(&mut self, duration: Duration) -> Range<Duration> {
        let start_time = self.cluster.get_time();
        for _ in 0..duration.div_duration_f64(STEP) as usize {
            for machine in &mut self.machines {
                if machine.is_lane_node && self.random.random_ratio(1, HOST_STEP_COUNT) {
                    machine.is_busy = self.random.random_bool(BUSY_RATIO);
                }
                if self.random.random_ratio(1, LEVEL_STEP_COUNT) {
                    machine.steal_level = draw_steal_level(machine.is_busy, &mut self.random);
                }
                let steal_ratio =
                    (machine.steal_level * self.random.random_range(0.7..1.3)).max(0.01);
                if self.cluster.get_time() < machine.stalled_until {
                    continue;
                }
                // A lane node's simulated packets also stand for those of its 25 banks and 12 leaders.
                let cost_factor = self.cost_factor * if machine.is_lane_node { 1.0 } else { 0.3 };
                let limits = build_limits(steal_ratio, cost_factor);
                self.cluster.set_node_limits(machine.node, limits);
                let disk_latency = Duration::from_secs_f64(0.001 + 0.009 * steal_ratio);
                self.cluster.set_disk_latency(machine.node, disk_latency);
                let probability = self.burst_rate * steal_ratio.powi(2) * STEP.as_secs_f64();
                if self.random.random_bool(probability.min(1.0)) {
                    let duration = draw_burst_duration(&mut self.random);
                    machine.stalled_until = self.cluster.get_time() + duration;
                    match self.random.random_range(0..3) {
                        0 => self.cluster.stall_process(machine.node, duration),
                        index => self.cluster.stall_tunnel(machine.node, index == 1, duration),
                    }
                }
            }
            self.cluster.run_for(STEP);
        }
        start_time..self.cluster.get_time()
    }

    /// Returns the lane nodes whose hosts are busy.
    pub fn list_busy_nodes(&self) -> Vec<NodeId> {
        self.machines.iter().filter(|machine| machine.is_busy).map(|machine| machine.node).collect()
    }

    /// Returns the elections that the lane nodes have won, in the order of [`ElectionCause::ALL`].
    pub fn count_elections_by_cause(&self) -> [u64; ElectionCause::ALL.len()] {
        let statuses = self.cluster.list_lanes().into_iter().flat_map(|lane| {
            let members = self.cluster.list_members(lane).into_iter();
            members.filter_map(move |node| self.cluster.find_member_status(node, lane))
        });
        let statuses = Vec::from_iter(statuses);
        ElectionCause::ALL.map(|cause| count_elections(&statuses, cause))
    }

    /// Returns the longest time in `window` in which no call was acknowledged.
    pub fn measure_gap(&self, window: Range<Duration>) -> Duration {
        let calls = self.cluster.iter_calls().map(|(_, call)| call);
        let calls = calls.filter(|call| call.status.is_some_and(SubmitStatus::is_acknowledged));
        let times = calls.filter_map(|call| call.status_time).filter(|time| window.contains(time));
        let mut times = Vec::from_iter(times.chain([window.start, window.end]));
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().expect("there are two times")
    }

    /// Returns the sorted acknowledgement latencies of each region's calls in `window`. That of a call
    /// without a status is the time until now.
    pub fn list_latencies(&self, window: Range<Duration>) -> [Vec<Duration>; 3] {
        let (cluster, mut regions) = (&self.cluster, [const { Vec::new() }; 3]);
        for (_, call) in cluster.iter_calls().filter(|(_, call)| window.contains(&call.start_time))
        {
            let latency = call.status_time.unwrap_or(cluster.get_time()) - call.start_time;
            regions[(cluster.get_client_id(call.client).0 as usize - 1) % 3].push(latency);
        }
        regions.iter_mut().for_each(|latencies| latencies.sort_unstable());
        regions
    }
}

/// The roles stop for up to 8 ms at a time. Receiving costs a tunnel half as much again as sending.
fn build_limits(steal_ratio: f64, cost_factor: f64) -> NodeLimits {
    let build_tunnel = |factor: f64| Tunnel {
        packet_time: Duration::from_micros(80).mul_f64(factor * cost_factor),
        byte_time: Duration::from_micros(3).mul_f64(factor * cost_factor),
        steal_ratio,
        mean_stop_time: Duration::from_millis(5),
    };
    let run_ms_max = (8.0 / steal_ratio - 8.0).round() as u64;
    NodeLimits {
        stutter: Some(Stutter { stop_ms: [0, 8], run_ms: [0, run_ms_max] }),
        egress_tunnel: Some(build_tunnel(1.0)),
        ingress_tunnel: Some(build_tunnel(1.5)),
        ..NodeLimits::default()
    }
}
