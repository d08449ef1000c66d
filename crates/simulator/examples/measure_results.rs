//! Measures, in virtual time, how long results and replicas trail the acknowledgements of a fleet whose
//! hosts withhold CPU time. The pauses are those of `measure_jitter`.
//!
//!     cargo run --release -p lanecast-simulator --example measure_results

use std::time::Duration;

use clap::Parser;
use lanecast_protocol::{FeedCounters, Role};
use lanecast_simulator::{MeasuredRun, NetworkFaults, NodeLimits, Stutter, Topology};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 18)]
    lane_node_count: usize,
    /// One per region is full.
    #[arg(long, default_value_t = 63)]
    replica_count: usize,
    /// The share of the machines that are on busy hosts.
    #[arg(long, default_value_t = 0.25)]
    busy_ratio: f64,
    /// Only the machines of replicas pause.
    #[arg(long)]
    only_replicas: bool,
    #[arg(long, default_value_t = 6)]
    duration_s: u64,
    #[arg(long, default_value_t = 4)]
    seed_count: u64,
}

fn measure_fleet(arguments: &Arguments, seed: u64) -> [f64; 7] {
    let &Arguments { lane_node_count, replica_count, .. } = arguments;
    let topology = Topology {
        lane_count: lane_node_count,
        lane_node_count,
        replica_count,
        apply_only_replica_count: replica_count - 3,
        aggregator_count: 6,
        step_duration_max: Duration::from_micros(300),
        ..Topology::default()
    };
    let mut run = MeasuredRun::start(topology, 0, seed);
    let (cluster, jitter_max) = (&mut run.cluster, Duration::from_millis(3));
    cluster.set_network_faults(NetworkFaults { jitter_max, ..NetworkFaults::default() });
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    for node in if arguments.only_replicas { replicas.clone() } else { cluster.list_nodes() } {
        let busy_ms = random.random_range(22..=90);
        let stutter = Some(match random.random_bool(arguments.busy_ratio) {
            true => Stutter { stop_ms: [0, busy_ms], run_ms: [0, 2 * busy_ms] },
            false => Stutter { stop_ms: [0, 8], run_ms: [0, 600] },
        });
        cluster.set_node_limits(node, NodeLimits { stutter, ..NodeLimits::default() });
    }
    cluster.run_for(Duration::from_secs(5));
    let (start_time, mut samples) = (cluster.get_time(), Vec::new());
    for _ in 0..arguments.duration_s * 250 + 150 {
        cluster.run_for(Duration::from_millis(4));
        let positions = replicas.iter().map(|&replica| cluster.get_applied_position(replica));
        samples.push((cluster.get_time(), Vec::from_iter(positions)));
    }
    let window = start_time..start_time + Duration::from_secs(arguments.duration_s);
    let calls = cluster.iter_calls().map(|(_, call)| call);
    let (mut times, mut lags) = ([const { Vec::new() }; 3], vec![Vec::new(); replicas.len()]);
    for call in calls.filter(|call| window.contains(&call.start_time)) {
        let Some(position) = call.status.and_then(|status| status.get_position()) else { continue };
        let [status_time, result_time] =
            [call.status_time, call.result_time].map(|time| time.unwrap_or(cluster.get_time()));
        times[0].push(status_time - call.start_time);
        times[1].push(result_time - call.start_time);
        times[2].push(result_time.saturating_sub(status_time));
        for (index, lags) in lags.iter_mut().enumerate() {
            let count = samples.partition_point(|sample| sample.1[index] <= position);
            lags.push(samples[count.min(samples.len() - 1)].0 - call.start_time);
        }
    }
    let mean_wait = times[2].iter().sum::<Duration>() / times[2].len() as u32;
    let [ack, result, wait] = times.map(|times| find_percentile(times, 99));
    let lags = lags.into_iter().map(|lags| find_percentile(lags, 99));
    let lag = find_percentile(lags.collect(), 50);
    let statuses = replicas.iter().map(|&node| cluster.find_replica(node).unwrap().build_status());
    let counters = statuses.map(|status| *status.feeds);
    let counters = counters.fold(FeedCounters::default(), FeedCounters::add_counters);
    let duplicate_percent =
        100.0 * counters.duplicate_bytes as f64 / counters.received_bytes as f64;
    let change_count: u64 = counters.iter_changes().map(|(_, count)| count).sum();
    let [ack, result, mean_wait, wait, lag] =
        [ack, result, mean_wait, wait, lag].map(|time| time.as_secs_f64() * 1e3);
    [ack, result, mean_wait, wait, lag, duplicate_percent, change_count as f64]
}

fn find_percentile(mut times: Vec<Duration>, percent: usize) -> Duration {
    times.sort_unstable();
    times[times.len() * percent / 100]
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
    println!(
        "Milliseconds: acknowledgement p99, result p99, mean and p99 of a result's wait, and the \
         median replica's lag p99. Then duplicate bytes in percent, and changes of source."
    );
    rows.iter().zip(1..).for_each(|(row, seed)| println!("seed={seed} {row:.0?}"));
    let compute_mean =
        |index: usize| rows.iter().map(|row| row[index]).sum::<f64>() / rows.len() as f64;
    println!("mean {:.1?}", std::array::from_fn::<_, 7, _>(compute_mean));
}
