//! `lanecast bench`: runs a workload on a local cluster and writes its report.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use lanecast_testbed::bench::{BenchOptions, run_bench};
use lanecast_testbed::interrupt::{Completion, run_until_interrupted};
use lanecast_testbed::report::Report;
use lanecast_testbed::workload::Workload;

/// As in a shell, the exit code after a signal is this plus the signal's number.
const SIGNAL_EXIT_CODE_BASE: u8 = 128;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file.
    #[arg(value_name = "FILE")]
    workload: PathBuf,
    /// Write the full report to this JSON file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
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
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let workload = Workload::load(&arguments.workload)?.scale_rates(arguments.rate_scale)?;
    if let Some(path) = &arguments.report {
        prepare_report_path(path)?;
    }
    let options = BenchOptions {
        binary: env::current_exe()?,
        workload,
        parent_directory: arguments.dir.unwrap_or_else(env::temp_dir),
        history_directory: arguments.history,
        log_directory: arguments.keep_logs,
    };
    run_and_summarize(&options, |report| {
        let Some(path) = &arguments.report else { return Ok(()) };
        fs::write(path, serde_json::to_string_pretty(report)? + "\n")
            .with_context(|| format!("cannot write the report {}", path.display()))
    })
}

/// Runs the bench, calls `save_report`, prints the summary and returns the exit code.
pub fn run_and_summarize(
    options: &BenchOptions,
    save_report: impl FnOnce(&Report) -> Result<()>,
) -> Result<ExitCode> {
    match run_until_interrupted(run_bench(options))? {
        Completion::Finished(report) => {
            let saved = save_report(&report);
            print!("{report}");
            saved?;
            Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
        }
        Completion::Interrupted { signal_number } => {
            Ok(ExitCode::from(SIGNAL_EXIT_CODE_BASE + signal_number))
        }
    }
}

/// Creates the report's directory, so that a bad path fails before the run instead of after it.
fn prepare_report_path(path: &Path) -> Result<()> {
    ensure!(!path.is_dir(), "--report {} is a directory", path.display());
    fs::create_dir_all(path.parent().unwrap_or(path))
        .with_context(|| format!("cannot create the directory of {}", path.display()))
}
