//! `lanecast demo`: runs a built-in workload that fits this machine.

use std::path::PathBuf;
use std::process::ExitCode;
use std::{env, thread};

use anyhow::Result;
use indicatif::HumanCount;
use lanecast_testbed::bench::BenchOptions;
use lanecast_testbed::demo::build_demo_workload;
use lanecast_testbed::workload::Workload;

#[derive(clap::Args)]
pub struct Arguments {
    /// Keep the cluster's data in a new subdirectory of the existing directory DIR, which is
    /// removed afterwards [default: the system's temporary directory].
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let parent_directory = arguments.dir.unwrap_or_else(env::temp_dir);
    let workload = build_demo_workload(thread::available_parallelism()?.get(), &parent_directory)?;
    print_introduction(&workload);
    let options = BenchOptions {
        binary: env::current_exe()?,
        workload,
        parent_directory,
        history_directory: None,
        log_directory: None,
    };
    super::bench::run_and_summarize(&options, |_| Ok(()))
}

fn print_introduction(workload: &Workload) {
    let topology = &workload.topology;
    let round_trips = topology.get_round_trips_ms().into_iter();
    let round_trips: Vec<_> =
        round_trips.map(|(pair, rtt_ms)| format!("{pair} {rtt_ms} ms")).collect();
    println!(
        "Cluster     {} lanes on {} lane nodes, and {} replicas: processes with TLS and fsync",
        topology.lane_count, topology.lane_node_count, topology.replica_count
    );
    println!("Regions     emulated round trips: {}", round_trips.join(", "));
    println!(
        "Load        {} banks send {} payments per second for {} s, while a lane leader pauses",
        workload.traffic.bank_count,
        HumanCount(workload.compute_peak_rate() as u64),
        workload.compute_duration_s()
    );
}
