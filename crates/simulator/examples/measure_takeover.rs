//! Measures what a lane node's failure and return cost, in virtual time, with the topology of
//! `workloads/peak.toml`. Prints a Markdown table; each figure is the worst over the seeds.
//!
//! The simulator has no CPU time and no bandwidth limit, so this is the protocol's share alone.

use std::ops::Range;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use lanecast_protocol::{ClientId, LaneId, NodeId, Role, Round, Settings};
use lanecast_simulator::{ClientSetup, Cluster, Load, Topology};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// The window of `ack_p99_ms` and `recovery_ack_p99_ms` in the reports of `lanecast bench`.
const EVENT_WINDOW: Duration = Duration::from_secs(5);
/// Enough for every gateway to have clients.
const BANK_COUNT: u32 = 24;
/// Enough for a batch in nearly every round, which is the resolution of a delivery gap.
const RATE: f64 = 2000.0;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    /// The node pauses for `--pause-ms`.
    Pause,
    /// The node is killed, and starts again after 6 s.
    Kill,
    /// For 10 s, every 100 ms, a random lane node pauses for up to `--pause-ms`.
    Jitter,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "pause,kill")]
    faults: Vec<Fault>,
    /// The regions of the faulty node: 0 is east, 1 central and 2 west.
    #[arg(long, value_delimiter = ',', default_value = "0,1,2")]
    regions: Vec<u16>,
    #[arg(long, default_value_t = 3)]
    member_count: usize,
    #[arg(long, default_value_t = 300)]
    pause_ms: u64,
    #[arg(long, default_value_t = Settings::default().failure_timeout_ms)]
    failure_timeout_ms: u64,
    /// Each seed selects the next node of the region.
    #[arg(long, default_value_t = 4)]
    seed_count: u64,
}

/// A cluster under load, and the times at which each replica applied something.
struct Run {
    cluster: Cluster,
    apply_times: Vec<(NodeId, Vec<Duration>)>,
    /// The longest time in which no process knew of a new complete round.
    longest_stall: Duration,
    completion: (Round, Duration),
}

impl Run {
    fn start(arguments: &Arguments, seed: u64) -> Run {
        let topology = Topology {
            lane_count: 64,
            member_count: arguments.member_count,
            lane_node_count: if arguments.member_count == 5 { 12 } else { 9 },
            replica_count: 6,
            settings: Settings {
                failure_timeout_ms: arguments.failure_timeout_ms,
                ..Settings::default()
            },
            ..Topology::default()
        };
        let mut cluster = Cluster::start(topology, seed);
        for client_id in (4..=BANK_COUNT).map(ClientId) {
            cluster.add_client(ClientSetup { client_id, ..ClientSetup::default() });
        }
        cluster.start_load(Load {
            rate: RATE,
            retry_ratio: 0.0,
            conflict_ratio: 0.0,
            memo_bytes_max: 0,
        });
        // The seed also moves the fault within its round.
        cluster.run_for(Duration::from_micros(2_000_000 + 1700 * seed));
        let replicas = cluster.list_nodes_with_role(Role::Replica).into_iter();
        let apply_times = replicas.map(|replica| (replica, vec![cluster.get_time()])).collect();
        let completion = (cluster.get_complete_round(), cluster.get_time());
        Run { cluster, apply_times, longest_stall: Duration::ZERO, completion }
    }

    fn run_for(&mut self, duration: Duration) {
        let replicas = self.apply_times.iter().map(|(replica, _)| *replica);
        let mut positions: Vec<_> =
            replicas.map(|replica| self.cluster.get_applied_position(replica)).collect();
        self.cluster.run_until(duration, |cluster| {
            for ((replica, times), position) in self.apply_times.iter_mut().zip(&mut positions) {
                if std::mem::replace(position, cluster.get_applied_position(*replica)) != *position
                {
                    times.push(cluster.get_time());
                }
            }
            self.longest_stall = self.longest_stall.max(cluster.get_time() - self.completion.1);
            if cluster.get_complete_round() > self.completion.0 {
                self.completion = (cluster.get_complete_round(), cluster.get_time());
            }
            false
        });
    }

    /// Injects `fault`, and returns when it ended.
    fn inject_fault(&mut self, fault: Fault, node: NodeId, pause: Duration, seed: u64) -> Duration {
        match fault {
            Fault::Pause => self.pause_node(node, pause),
            Fault::Kill => {
                self.cluster.crash_node(node);
                self.run_for(Duration::from_secs(6));
                self.cluster.start_node(node);
            }
            Fault::Jitter => {
                let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
                let nodes = self.cluster.list_nodes_with_role(Role::Lane);
                for _ in 0..100 {
                    let pause = pause.mul_f64(random.random());
                    self.pause_node(*nodes.choose(&mut random).expect("there are nodes"), pause);
                    self.run_for(Duration::from_millis(100).saturating_sub(pause));
                }
            }
        }
        self.cluster.get_time()
    }

    fn pause_node(&mut self, node: NodeId, duration: Duration) {
        self.cluster.pause_node(node);
        self.run_for(duration);
        self.cluster.resume_node(node);
    }

    /// Returns the longest time that starts in `window` in which some replica applied nothing.
    fn measure_gap(&self, window: Range<Duration>) -> Duration {
        let pairs = self.apply_times.iter().flat_map(|(_, times)| times.windows(2));
        let gaps = pairs.filter(|pair| window.contains(&pair[0])).map(|pair| pair[1] - pair[0]);
        gaps.max().expect("the replicas apply something")
    }

    /// Returns the worst region's quantile of acknowledgement latency, for calls in `window`.
    fn measure_latency(&self, window: Range<Duration>, quantile: f64) -> Duration {
        let mut regions = [const { Vec::new() }; 3];
        for (_, call) in self.cluster.iter_calls().filter(|it| window.contains(&it.1.start_time)) {
            assert!(call.status.is_some_and(|status| status.is_acknowledged()), "{call:?}");
            let latency = call.status_time.expect("the call has a status") - call.start_time;
            regions[self.cluster.get_client_id(call.client).0 as usize % 3].push(latency);
        }
        let quantiles = regions.into_iter().map(|mut latencies| {
            latencies.sort_unstable();
            latencies[((latencies.len() - 1) as f64 * quantile) as usize]
        });
        quantiles.max().expect("there are regions")
    }

    fn count_elections(&self) -> usize {
        let logs = self.cluster.list_lanes().into_iter();
        let logs = logs.map(|lane| self.cluster.get_committed_entries(lane));
        logs.map(|entries| entries.chunk_by(|first, second| first.term == second.term).count())
            .sum()
    }
}

/// Returns the columns of one row.
fn measure_fault(arguments: &Arguments, fault: Fault, region: u16, seed: u64) -> [u128; 7] {
    let mut run = Run::start(arguments, seed);
    let (start, initial_election_count) = (run.cluster.get_time(), run.count_elections());
    let pause = Duration::from_millis(arguments.pause_ms);
    let lane = LaneId(region % 3 + 3 * (seed % 21) as u16);
    let end = run.inject_fault(fault, run.cluster.get_leader(lane), pause, seed);
    run.run_for(EVENT_WINDOW + Duration::from_secs(1));
    [
        run.longest_stall.as_millis(),
        run.measure_gap(start..end + Duration::from_millis(100)).as_millis(),
        run.measure_latency(start..start + EVENT_WINDOW, 0.99).as_millis(),
        run.measure_latency(start..start + EVENT_WINDOW, 1.0).as_millis(),
        run.measure_gap(end + Duration::from_millis(100)..end + EVENT_WINDOW).as_millis(),
        run.measure_latency(end..end + EVENT_WINDOW, 0.99).as_millis(),
        (run.count_elections() - initial_election_count) as u128,
    ]
}

fn main() {
    let arguments = &Arguments::parse();
    println!("| Fault | Stall | Gap | Event p99 | Maximum | Return gap | Return p99 | Elections |");
    println!("|---|---|---|---|---|---|---|---|");
    for &fault in &arguments.faults {
        let measure_worst = move |region| {
            let rows =
                (0..arguments.seed_count).map(|it| measure_fault(arguments, fault, region, it));
            rows.fold([0; 7], |worst, row| {
                std::array::from_fn(|index| row[index].max(worst[index]))
            })
        };
        std::thread::scope(|scope| {
            let spawn = |&region| (region, scope.spawn(move || measure_worst(region)));
            for (region, thread) in arguments.regions.iter().map(spawn).collect::<Vec<_>>() {
                let columns = thread.join().expect("the run passes").map(|it| it.to_string());
                let name = ["east", "central", "west"][usize::from(region) % 3];
                println!("| {fault:?}, {name} | {} |", columns.join(" | "));
            }
        });
    }
}
