//! Measures the acknowledgement latency, in virtual time, of a fleet whose hosts withhold CPU time.
//!
//!     cargo run --release -p lanecast-simulator --example measure_jitter -- --member-count 5
//!
//! [`StarvedFleet`] describes the machines. Each seed runs on its own thread.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use lanecast_protocol::{ElectionCause, Role, Stage, StageHistogram};
use lanecast_simulator::{StarvedFleet, enable_trace};

/// The time from the start of the steal time until the measurement.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 36)]
    lane_node_count: usize,
    #[arg(long, default_value_t = 3)]
    member_count: usize,
    /// Scales the time that the machines' tunnels take per packet and byte.
    #[arg(long, default_value_t = 1.0)]
    cost_factor: f64,
    /// See `StarvedFleet::burst_rate`.
    #[arg(long, default_value_t = 4.0)]
    burst_rate: f64,
    #[arg(long, default_value_t = 30)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    #[arg(long, default_value_t = 4)]
    seed_count: u64,
    /// Also prints each stage, for the regions and for the machines on busy hosts.
    #[arg(long)]
    stages: bool,
    /// Prints the nodes' logs at this level, such as `info`.
    #[arg(long)]
    trace: Option<String>,
}

/// Returns p50 and p99 of each region, the worst p99, that of the median second and the longest gap in milliseconds,
/// and then the number of elections.
fn measure_fleet(arguments: &Arguments, seed: u64) -> [f64; 10] {
    let &Arguments { lane_node_count, member_count, cost_factor, .. } = arguments;
    let mut fleet = StarvedFleet::start(lane_node_count, member_count, cost_factor, seed);
    fleet.burst_rate = arguments.burst_rate;
    fleet.run_for(SETTLING_TIME);
    let initial_counts = fleet.count_elections_by_cause();
    fleet.cluster.take_stage_times();
    let window = fleet.run_for(Duration::from_secs(arguments.duration_s));
    let counts = fleet.count_elections_by_cause().into_iter().zip(initial_counts);
    let counts = Vec::from_iter(counts.map(|(count, initial_count)| count - initial_count));
    let causes = ElectionCause::ALL.iter().zip(&counts).filter(|(_, count)| **count > 0);
    println!("seed={seed} elections={:?}", Vec::from_iter(causes));
    if arguments.stages {
        print_stages(&mut fleet);
    }
    fleet.run_for(Duration::from_secs(1));
    let measure_percentiles = |window| {
        fleet.list_latencies(window).map(|latencies| {
            [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3)
        })
    };
    let find_worst_p99 =
        |[east, central, west]: [[f64; 2]; 3]| east[1].max(central[1]).max(west[1]);
    let starts = (0..arguments.duration_s).map(|second| window.start + Duration::from_secs(second));
    let seconds = starts.map(|start| measure_percentiles(start..start + Duration::from_secs(1)));
    let mut p99s = Vec::from_iter(seconds.map(find_worst_p99));
    p99s.sort_by(f64::total_cmp);
    let regions = measure_percentiles(window.clone());
    let totals = [
        find_worst_p99(regions),
        p99s[p99s.len() / 2],
        fleet.measure_gap(window).as_secs_f64() * 1e3,
        counts.iter().sum::<u64>() as f64,
    ];
    [regions.as_flattened(), &totals].concat().try_into().expect("there are ten figures")
}

fn print_stages(fleet: &mut StarvedFleet) {
    let (mut stages, busy_nodes) =
        (BTreeMap::<Stage, [StageHistogram; 4]>::new(), fleet.list_busy_nodes());
    for (endpoint, times) in fleet.cluster.take_stage_times() {
        let index = match busy_nodes.contains(&endpoint.node) {
            true => 3,
            false => fleet.cluster.get_config().get_region_index(endpoint.node),
        };
        for (stage, histogram) in times.0.into_iter().filter(|_| endpoint.role != Role::Replica) {
            stages.entry(stage).or_default()[index].add_histogram(&histogram);
        }
    }
    for (stage, histograms) in stages {
        let figures_ms = histograms.map(|histogram| {
            let [p90, p99] = [0.9, 0.99].map(|quantile| histogram.estimate_quantile_ms(quantile));
            [histogram.compute_mean_ms(), p90, p99].map(Option::unwrap_or_default)
        });
        println!("{stage}: mean, p90 and p99 of each region, and of busy hosts {figures_ms:.1?}");
    }
}

fn print_row(label: &str, row: [f64; 10]) {
    let (pairs, totals) = row.split_at(6);
    let cells = pairs.chunks(2).map(|pair| format!("{:.0}; {:.0}", pair[0], pair[1]));
    let cells = cells.chain(totals.iter().map(|figure| format!("{figure:.0}")));
    println!("| {label} | {} |", Vec::from_iter(cells).join(" | "));
}

fn main() {
    let arguments = &Arguments::parse();
    if let Some(filter) = &arguments.trace {
        enable_trace(filter);
    }
    let seeds = arguments.first_seed..arguments.first_seed + arguments.seed_count;
    let rows = std::thread::scope(|scope| {
        let threads = seeds.clone().map(|seed| scope.spawn(move || measure_fleet(arguments, seed)));
        let threads = Vec::from_iter(threads).into_iter();
        Vec::from_iter(threads.map(|thread| thread.join().expect("no promise is violated")))
    });
    println!(
        "| Seed | East p50; p99 | Central | West | Worst p99 | Of the median second | Longest gap | Elections |"
    );
    println!("|---|---|---|---|--:|--:|--:|--:|");
    for (seed, &row) in seeds.zip(&rows) {
        print_row(&seed.to_string(), row);
    }
    let compute_mean =
        |index: usize| rows.iter().map(|row| row[index]).sum::<f64>() / rows.len() as f64;
    print_row("Mean", std::array::from_fn(compute_mean));
}
