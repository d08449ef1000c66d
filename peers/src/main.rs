//! Benchmarks other replicated systems through Lanecast's link emulator. See `docs/benchmarks.md`.

mod cluster;
mod etcd;
mod history;
mod load;
mod nats;
mod network;
mod run;
mod tigerbeetle;
mod tigerbeetle_client;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use clap::Parser;
use lanecast_testbed::histogram::INFINITELY_LATE;
use lanecast_testbed::interrupt::{Completion, run_until_interrupted};
use lanecast_testbed::report::Report;

use run::{RunOptions, run_benchmark};

#[derive(Parser)]
enum Command {
    /// Benchmark etcd 3.5.
    Etcd(RunOptions),
    /// Benchmark NATS JetStream 2.10 or later.
    Nats(RunOptions),
    /// Benchmark TigerBeetle 0.17.
    Tigerbeetle {
        #[command(flatten)]
        options: RunOptions,
        /// The libtb_client.so of the server's release.
        #[arg(long, value_name = "FILE")]
        client_library: PathBuf,
    },
    /// Add `timeline` and `ack_gap` to a report of Lanecast's commit `5af27d9`, from its history.
    CompleteReport { report: PathBuf, history_directory: PathBuf },
}

fn main() -> Result<()> {
    let command = Command::parse();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(run::CLIENT_THREAD_COUNT)
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    let run = async {
        let (report, options) = match command {
            Command::Etcd(options) => (run_benchmark(etcd::Etcd, &options, handle).await?, options),
            Command::Nats(options) => (run_benchmark(nats::Nats, &options, handle).await?, options),
            Command::Tigerbeetle { options, client_library } => {
                let system = tigerbeetle::TigerBeetle::new(&client_library)?;
                (run_benchmark(system, &options, handle).await?, options)
            }
            Command::CompleteReport { report, history_directory } => {
                return history::complete_report(&report, &history_directory);
            }
        };
        print_summary(&report);
        fs::write(&options.report, serde_json::to_string_pretty(&report)?)
            .with_context(|| format!("cannot write {}", options.report.display()))
    };
    match run_until_interrupted(run)? {
        Completion::Finished(()) => Ok(()),
        Completion::Interrupted { signal_number } => bail!("stopped by signal {signal_number}"),
    }
}

fn print_summary(report: &Report) {
    let Report { acknowledged_per_s, unanswered_count, schedule_kept, .. } = report;
    println!("{acknowledged_per_s:.0} acknowledged per second, {unanswered_count} unanswered");
    if !schedule_kept {
        println!("The generator was late: the latencies are in diagnostic_latencies.");
    }
    for (region, latencies) in &report.ack_latency_ms {
        if let Some((p50, p99)) = latencies.p50.zip(latencies.p99) {
            let [p50, p99] = [p50, p99]
                .map(|value| if value == INFINITELY_LATE { f64::INFINITY } else { value });
            println!("{region}: p50 {p50:.1} ms, p99 {p99:.1} ms");
        }
    }
    report.events.iter().for_each(|event| println!("{event}"));
}
