//! Runs a range of seeds in worker processes, so that a panic or a hang fails only its own seed.

mod workers;

use std::ops::Range;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use lanecast_simulator::{Coverage, RareState, RunReport, enable_trace, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A sample of at least this many seeds must reach every rare state.
const COVERAGE_SEED_COUNT_MIN: u64 = 1000;
/// Without a terminal, progress is printed at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// The seeds that show an open bug, and the text that their failure must contain.
const EXPECTED_FAILURES: [(u64, &str); 1] = [(3613, "delivery resumes")];

/// Simulates whole Lanecast clusters under random faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// One seed, or the seeds from A up to but not including B.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// The number of worker processes [default: the number of cores].
    #[arg(long, value_name = "N")]
    jobs: Option<std::num::NonZeroUsize>,
    /// Print what one seed does: `info` for faults and elections, `debug` for every message too.
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "info")]
    trace: Option<String>,
    /// Read seeds from standard input, and write one report per line.
    #[arg(long, hide = true)]
    worker: bool,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let Some((start, end)) = text.split_once("..") else {
        let seed: u64 = text.parse()?;
        return Ok(seed..seed.checked_add(1).context("the seed is too large")?);
    };
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "the range is empty");
    Ok(seeds)
}

#[derive(Default)]
struct Totals {
    failed_seeds: Vec<u64>,
    /// The number of seeds that reached each state.
    seed_counts: Coverage,
    coverage: Coverage,
    virtual_duration: Duration,
    event_count: u64,
    transaction_count: u64,
    /// The longest resumption time, and its seed.
    slowest_resumption: (Duration, u64),
}

impl Totals {
    fn add_report(&mut self, seed: u64, report: &RunReport) {
        for &state in RareState::ALL {
            self.seed_counts.record_if(state, report.coverage.get_count(state) > 0);
        }
        self.coverage += &report.coverage;
        self.virtual_duration += report.virtual_duration;
        self.event_count += report.event_count;
        self.transaction_count += report.transaction_count;
        self.slowest_resumption = self.slowest_resumption.max((report.resumption_time, seed));
    }

    fn print_summary(&self) {
        println!("{:<30}{:>10}{:>12}", "rare state", "seeds", "times");
        for &state in RareState::ALL {
            let seed_count = self.seed_counts.get_count(state);
            let (name, count) = (format!("{state:?}"), self.coverage.get_count(state));
            println!("{name:<30}{seed_count:>10}{count:>12}");
        }
        let Totals { virtual_duration, event_count, transaction_count, .. } = self;
        let (resumption_time, seed) = self.slowest_resumption;
        println!(
            "{virtual_duration:.0?} of virtual time, {event_count} events, {transaction_count} transactions"
        );
        println!("slowest resumption of delivery: {resumption_time:.2?} (seed {seed})");
    }
}

fn run_sample(seeds: Range<u64>, job_count: usize) -> anyhow::Result<ExitCode> {
    let (seed_count, start) = (seeds.end - seeds.start, Instant::now());
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left")?;
    let (progress, mut totals) =
        (ProgressBar::new(seed_count).with_style(style), Totals::default());
    let mut progress_time = start + PROGRESS_INTERVAL;
    workers::run_seeds(seeds, job_count, |seed, outcome| {
        let expected_failure = EXPECTED_FAILURES.iter().find(|failure| failure.0 == seed);
        match outcome {
            Err(cause) if expected_failure.is_some_and(|(_, text)| cause.contains(text)) => {
                progress.suspend(|| println!("seed {seed} shows an open bug: {cause}"));
            }
            Ok(_) if expected_failure.is_some() => {
                progress.suspend(|| println!("seed {seed} passed, but is in EXPECTED_FAILURES"));
                totals.failed_seeds.push(seed);
            }
            Ok(report) => totals.add_report(seed, &report),
            Err(cause) => {
                progress.suspend(|| println!("seed {seed} failed: {cause}"));
                totals.failed_seeds.push(seed);
            }
        }
        progress.inc(1);
        if progress.is_hidden() && Instant::now() >= progress_time {
            progress_time += PROGRESS_INTERVAL;
            eprintln!("{}/{seed_count} seeds", progress.position());
        }
    })?;
    progress.finish_and_clear();
    totals.print_summary();

    let failed_count = totals.failed_seeds.len();
    println!(
        "{seed_count} seeds in {:.1?} on {job_count} jobs; {failed_count} failed",
        start.elapsed()
    );
    totals.failed_seeds.sort_unstable();
    if let Some(seed) = totals.failed_seeds.first() {
        println!("failed seeds: {:?}\nreplay one with --seeds {seed} --trace", totals.failed_seeds);
        return Ok(ExitCode::FAILURE);
    }
    let mut unreached_states = totals.coverage.list_unreached_states();
    // It needs the seeds that open holes, whose own test requires it.
    unreached_states.retain(|&state| state != RareState::RecoveryWithFragments);
    if seed_count >= COVERAGE_SEED_COUNT_MIN && !unreached_states.is_empty() {
        println!("never reached: {unreached_states:?}");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { seeds, jobs, trace, worker } = Arguments::parse();
    if worker {
        workers::serve_seeds()?;
    } else if let Some(filter) = trace {
        ensure!(seeds.end - seeds.start == 1, "--trace needs a single seed, not --seeds {seeds:?}");
        enable_trace(&filter);
        println!("{:?}", run_seed(seeds.start));
    } else {
        return run_sample(seeds, jobs.map_or_else(std::thread::available_parallelism, Ok)?.get());
    }
    Ok(ExitCode::SUCCESS)
}
