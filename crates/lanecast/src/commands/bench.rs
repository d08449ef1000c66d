//! `lanecast bench`: runs a workload on a local or an existing cluster, or merges partial reports.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use lanecast_testbed::bench::distributed::{
    CheckMethod, Part, PartOptions, ReplicaReport, TIMEOUT_S_MAX, merge_parts, run_part,
    summarize_traces,
};
use lanecast_testbed::bench::{BenchOptions, run_bench};
use lanecast_testbed::interrupt::{Completion, StopRequest, run_with_stop_request};
use lanecast_testbed::plot::{PlotReport, render_timeline};
use lanecast_testbed::report::Report;
use lanecast_testbed::workload::Workload;
use lanecast_transport::{ClusterDirectory, load_cluster_config};
use serde::de::DeserializeOwned;

use crate::memory::prefault_memory;

use super::output_stream::OutputStream;

/// As in a shell, the exit code after a signal is this plus the signal's number.
const SIGNAL_EXIT_CODE_BASE: u8 = 128;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file.
    #[arg(value_name = "FILE", required_unless_present = "merge")]
    workload: Option<PathBuf>,
    /// Write the full report to this JSON file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Plot the latency and throughput over time, with the events, to this SVG file.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Keep the cluster's data in a new subdirectory of DIR, which is removed afterwards
    /// [default: the system's temporary directory].
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Write the history as CSV files into DIR, and check those too.
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Multiply every rate of the workload by X.
    #[arg(long, value_name = "X", default_value_t = 1.0, allow_negative_numbers = true)]
    rate_scale: f64,
    /// Write the log of each process into DIR, and keep it.
    #[arg(long, value_name = "DIR")]
    keep_logs: Option<PathBuf>,
    #[command(flatten)]
    distributed: DistributedFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines")]
struct DistributedFlags {
    /// Drive the running, unused cluster of this cluster file, and write a partial report. The
    /// credentials of the operator and the banks are in clients/ beside it.
    #[arg(long, value_name = "FILE", group = "machine", requires_all = ["start_at", "report"])]
    #[arg(conflicts_with_all = ["dir", "history", "keep_logs", "plot"])]
    cluster: Option<PathBuf>,
    /// Drive the I-th of N shares of the banks. If N is a multiple of the number of regions, part 1
    /// has banks of the first region, part 2 of the second, and so on in rotation.
    #[arg(long, value_name = "I/N", default_value = "1/1", requires = "cluster")]
    part: Part,
    /// Start the load at this Unix time in seconds, which is the same for all parts.
    #[arg(long, value_name = "UNIX_TIME", requires = "machine")]
    start_at: Option<u64>,
    /// Wait this many seconds for a cluster that makes no progress, before and after the load.
    #[arg(long, value_name = "SECONDS", default_value_t = 120, requires = "cluster")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=TIMEOUT_S_MAX))]
    timeout: u64,
    /// Sum the answers instead of reading the whole order. The merge then needs --replicas.
    #[arg(long, requires = "cluster")]
    sums: bool,
    /// After a run, on a replica's machine: write a report of the traces that the replica wrote
    /// with --trace-dir DIR.
    #[arg(long, value_name = "DIR", group = "machine", requires_all = ["start_at", "report"])]
    #[arg(conflicts_with_all = ["dir", "history", "keep_logs", "plot"])]
    traces: Option<PathBuf>,
    /// Merge the partial reports of one run.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    #[arg(conflicts_with_all = ["workload", "machine", "dir", "history", "keep_logs", "rate_scale"])]
    merge: Vec<PathBuf>,
    /// With --merge: the reports that --traces wrote.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "workload")]
    replicas: Vec<PathBuf>,
    /// With --merge: the largest difference between the clocks of two load machines.
    #[arg(long, value_name = "MS", default_value_t = 100, conflicts_with = "workload")]
    clock_skew_ms: u32,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { workload, report: report_path, rate_scale, distributed, .. } = arguments;
    let title = workload.as_deref().and_then(Path::file_name).unwrap_or("Merged report".as_ref());
    let title = title.to_string_lossy().into_owned();
    let workload =
        workload.map(|path| Workload::load(&path)?.scale_rates(rate_scale)).transpose()?;
    let report_path = report_path.as_deref();
    let plot_path = arguments.plot.as_deref();
    report_path.map(|path| prepare_output_path("--report", path)).transpose()?;
    plot_path.map(|path| prepare_output_path("--plot", path)).transpose()?;
    let save_report = |report: &Report| {
        let json = serde_json::to_string_pretty(report)?;
        write_output(report_path, &json)?;
        if plot_path.is_none() {
            return Ok(());
        }
        write_output(plot_path, &render_timeline(&title, PlotReport::from_json("", &json)?)?)
    };
    let Some(workload) = workload else {
        let parts = load_reports(&distributed.merge, "a part")?;
        let replicas = load_reports::<Vec<ReplicaReport>>(&distributed.replicas, "--traces")?;
        let replicas: Vec<_> = replicas.into_iter().flatten().collect();
        let clock_skew = Duration::from_millis(distributed.clock_skew_ms.into());
        let report = merge_parts(parts, &replicas, clock_skew)?;
        return print_summary(&report, save_report(&report));
    };
    if let Some((directory, start_at)) = distributed.traces.zip(distributed.start_at) {
        let replicas = summarize_traces(&directory, &workload, start_at)?;
        write_output(report_path, &serde_json::to_string(&replicas)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    if let Some((cluster, start_at)) = distributed.cluster.zip(distributed.start_at) {
        // Results from replicas on other machines can be seconds late.
        let part_rate = workload.compute_peak_rate() / f64::from(distributed.part.count);
        prefault_client_memory(3.0 * part_rate);
        let options = PartOptions {
            workload,
            config: load_cluster_config(&cluster)?,
            directory: ClusterDirectory::from_config_path(&cluster),
            part: distributed.part,
            check_method: if distributed.sums { CheckMethod::Sums } else { CheckMethod::Order },
            start_at,
            timeout: Duration::from_secs(distributed.timeout),
        };
        let stop_request = &StopRequest::default();
        return run_to_exit_code(stop_request, run_part(&options, stop_request), |part| {
            let saved = write_output(report_path, &serde_json::to_string(&part)?);
            print_summary(&part.build_report(), saved)
        });
    }
    let options = BenchOptions {
        binary: env::current_exe()?,
        workload,
        parent_directory: arguments.dir.unwrap_or_else(env::temp_dir),
        history_directory: arguments.history,
        log_directory: arguments.keep_logs,
    };
    run_and_summarize(&options, save_report)
}

/// Runs the bench, calls `save_report`, prints the summary and returns the exit code.
pub fn run_and_summarize(
    options: &BenchOptions,
    save_report: impl FnOnce(&Report) -> Result<()>,
) -> Result<ExitCode> {
    // The clients hold about 0.4 s of postings.
    prefault_client_memory(0.4 * options.workload.compute_peak_rate());
    run_to_exit_code(&StopRequest::default(), run_bench(options), |report| {
        print_summary(&report, save_report(&report))
    })
}

/// Prepares the memory of `posting_count` unfinished calls.
fn prefault_client_memory(posting_count: f64) {
    prefault_memory(((posting_count * 1000.0) as usize).min(1 << 30));
}

/// `source` names what must have written `paths`, for the error message.
fn load_reports<T: DeserializeOwned>(paths: &[PathBuf], source: &str) -> Result<Vec<T>> {
    let load_report = |path: &PathBuf| {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is not the report of {source}", path.display()))
    };
    paths.iter().map(load_report).collect()
}

/// Runs `future` and passes its output to `finish`, unless a signal arrives first that
/// `stop_request` does not intercept.
fn run_to_exit_code<T>(
    stop_request: &StopRequest,
    future: impl Future<Output = Result<T>>,
    finish: impl FnOnce(T) -> Result<ExitCode>,
) -> Result<ExitCode> {
    match run_with_stop_request(stop_request, future)? {
        Completion::Finished(output) => finish(output),
        Completion::Interrupted { signal_number } => {
            Ok(ExitCode::from(SIGNAL_EXIT_CODE_BASE + signal_number))
        }
    }
}

/// Prints the summary even if the report could not be `saved`, and returns the exit code.
fn print_summary(report: &Report, saved: Result<()>) -> Result<ExitCode> {
    print!("{report}");
    saved?;
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub fn write_output(path: Option<&Path>, text: &str) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    let write_text = |stream: Option<OutputStream>| match stream {
        Some(mut stream) => writeln!(stream, "{text}"),
        None => fs::write(path, format!("{text}\n")),
    };
    OutputStream::open_path(path)
        .and_then(write_text)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the directory of `path`, so that a bad path fails before the run instead of after it.
pub fn prepare_output_path(flag: &str, path: &Path) -> Result<()> {
    ensure!(!path.is_dir(), "{flag} {} is a directory", path.display());
    fs::create_dir_all(path.parent().unwrap_or(path))
        .with_context(|| format!("cannot create the directory of {}", path.display()))
}
