//! Measures the acknowledgement latency, in virtual time, of a fleet whose hosts withhold CPU time.
//!
//!     cargo run --release -p lanecast-simulator --example measure_jitter -- --gateway-count 15
//!
//! The defaults are fitted to the virtual machines of `journal/fleet-layouts.md`. Packets and bytes cost
//! nothing here, so the figures compare timing rules and member counts, not the load of layouts.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use lanecast_protocol::{ClientId, Role, Settings, StageHistogram};
use lanecast_simulator::{
    ClientSetup, Cluster, Load, NetworkFaults, NodeLimits, Stutter, Topology,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const BANK_COUNT: u32 = 99;
const RATE: f64 = 1500.0;
/// The time from the start of the pauses until the measurement.
const SETTLING_TIME: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 33)]
    lane_node_count: usize,
    #[arg(long, default_value_t = 33)]
    lane_count: usize,
    #[arg(long, default_value_t = 3)]
    member_count: usize,
    #[arg(long, default_value_t = 0)]
    gateway_count: usize,
    #[arg(long, default_value_t = Settings::default().round_ms)]
    round_ms: u64,
    #[arg(long, default_value_t = Settings::default().failure_timeout_ms)]
    failure_timeout_ms: u64,
    /// A sync takes half of this to all of it.
    #[arg(long, default_value_t = 1)]
    disk_ms: u64,
    /// The share of the machines that are on busy hosts.
    #[arg(long, default_value_t = 0.25)]
    busy_ratio: f64,
    /// The longest pause of the worst such machine. Each runs for about twice as long as it pauses.
    #[arg(long, default_value_t = 90)]
    busy_pause_ms: u64,
    /// The longest pause of any other machine, which has one about every 300 ms.
    #[arg(long, default_value_t = 8)]
    pause_ms: u64,
    #[arg(long, default_value_t = 8)]
    duration_s: u64,
    #[arg(long, default_value_t = 4)]
    seed_count: u64,
    /// Also prints the mean of each stage.
    #[arg(long)]
    stages: bool,
}

fn start_fleet(arguments: &Arguments, seed: u64) -> Cluster {
    let &Arguments { round_ms, failure_timeout_ms, .. } = arguments;
    let topology = Topology {
        lane_count: arguments.lane_count,
        lane_node_count: arguments.lane_node_count,
        member_count: arguments.member_count,
        gateway_count: arguments.gateway_count,
        aggregator_count: 6,
        settings: Settings { round_ms, failure_timeout_ms, ..Settings::default() },
        disk_latency: Duration::from_millis(arguments.disk_ms),
        step_duration_max: Duration::from_micros(300),
        ..Topology::default()
    };
    let mut cluster = Cluster::start(topology, seed);
    for client_id in (4..=BANK_COUNT).map(ClientId) {
        cluster.add_client(ClientSetup { client_id, ..ClientSetup::default() });
    }
    let jitter_max = Duration::from_millis(3);
    cluster.set_network_faults(NetworkFaults { jitter_max, ..NetworkFaults::default() });
    cluster.start_load(Load {
        rate: RATE,
        retry_ratio: 0.0,
        conflict_ratio: 0.0,
        memo_bytes_max: 0,
    });
    cluster.run_for(Duration::from_secs(3));

    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    for node in cluster.list_nodes().into_iter().filter(|node| !replicas.contains(node)) {
        let busy_ms = random.random_range(arguments.busy_pause_ms / 4..=arguments.busy_pause_ms);
        let stutter = match random.random_bool(arguments.busy_ratio) {
            true => Stutter { stop_ms: [0, busy_ms], run_ms: [0, 2 * busy_ms] },
            false => Stutter { stop_ms: [0, arguments.pause_ms], run_ms: [0, 600] },
        };
        cluster
            .set_node_limits(node, NodeLimits { stutter: Some(stutter), ..NodeLimits::default() });
    }
    cluster.run_for(SETTLING_TIME);
    cluster
}

/// Returns p50 and p99 of each region in milliseconds, and then the number of elections.
fn measure_fleet(arguments: &Arguments, seed: u64) -> [f64; 7] {
    let mut cluster = start_fleet(arguments, seed);
    let (start_time, election_count) = (cluster.get_time(), cluster.count_elections());
    cluster.take_stage_times();
    cluster.run_for(Duration::from_secs(arguments.duration_s));
    let window = start_time..cluster.get_time();
    if arguments.stages {
        print_stages(&mut cluster);
    }
    cluster.run_for(Duration::from_secs(1));
    let mut regions = [const { Vec::new() }; 3];
    for (_, call) in cluster.iter_calls().filter(|(_, call)| window.contains(&call.start_time)) {
        let latency = call.status_time.map_or(Duration::MAX, |time| time - call.start_time);
        regions[(cluster.get_client_id(call.client).0 as usize - 1) % 3].push(latency);
    }
    regions.iter_mut().for_each(|latencies| latencies.sort_unstable());
    std::array::from_fn(|index| match regions.get(index / 2) {
        Some(latencies) => {
            latencies[latencies.len() * [50, 99][index % 2] / 100].as_secs_f64() * 1e3
        }
        None => (cluster.count_elections() - election_count) as f64,
    })
}

fn print_stages(cluster: &mut Cluster) {
    let mut stages = BTreeMap::<_, [StageHistogram; 3]>::new();
    for (endpoint, times) in cluster.take_stage_times() {
        let region = cluster.get_config().get_region_index(endpoint.node);
        for (stage, histogram) in times.0 {
            stages.entry(stage).or_default()[region].add_histogram(&histogram);
        }
    }
    for (stage, regions) in stages {
        let figures_ms = regions.map(|histogram| {
            [histogram.compute_mean_ms(), histogram.estimate_quantile_ms(0.99)]
                .map(Option::unwrap_or_default)
        });
        println!("{stage}: mean and p99 of each region {figures_ms:.1?}");
    }
}

fn print_row(label: &str, figures: [f64; 7]) {
    let cells = figures.chunks(2).map(|pair| pair.iter().map(|figure| format!("{figure:.0}")));
    let cells = Vec::from_iter(cells.map(|pair| Vec::from_iter(pair).join("; ")));
    println!("| {label} | {} |", cells.join(" | "));
}

fn main() {
    let arguments = &Arguments::parse();
    let rows = std::thread::scope(|scope| {
        let seeds = 1..=arguments.seed_count;
        let threads =
            Vec::from_iter(seeds.map(|seed| scope.spawn(move || measure_fleet(arguments, seed))));
        Vec::from_iter(
            threads.into_iter().map(|thread| thread.join().expect("no promise is violated")),
        )
    });
    println!("| Seed | East p50; p99 | Central | West | Elections |\n|---|---|---|---|--:|");
    for (index, &row) in rows.iter().enumerate() {
        print_row(&(index + 1).to_string(), row);
    }
    let compute_mean =
        |index: usize| rows.iter().map(|row| row[index]).sum::<f64>() / rows.len() as f64;
    print_row("Mean", std::array::from_fn(compute_mean));
}
