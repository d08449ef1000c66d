//! `lanecast plot`: draws several reports into one SVG file.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use lanecast_testbed::plot::{PlotReport, render_event_comparison, render_latency_against_load};

use super::bench::{prepare_output_path, write_output};

#[derive(clap::Args)]
pub struct Arguments {
    kind: PlotKind,
    /// The reports, each with its label in the legend [default label: the file's path].
    #[arg(value_name = "[LABEL=]FILE", required = true)]
    reports: Vec<String>,
    /// The SVG file to write.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The heading of the plot.
    #[arg(long, default_value = "")]
    title: String,
    /// For `event`: the seconds to show before the event starts.
    #[arg(long, value_name = "SECONDS", default_value_t = 0.5)]
    before: f64,
    /// For `event`: the seconds to show after the event starts.
    #[arg(long, value_name = "SECONDS", default_value_t = 1.5)]
    after: f64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PlotKind {
    /// Latency against load. The reports of one label form a line, in the given order.
    Load,
    /// The timelines of the reports, aligned at the first event of each.
    Event,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { kind, reports, output, title, before, after } = arguments;
    let load_report = |argument: &String| {
        let (label, path) = argument.split_once('=').unwrap_or((argument, argument));
        PlotReport::load(label, Path::new(path))
    };
    let reports = reports.iter().map(load_report).collect::<Result<Vec<_>>>()?;
    let svg = match kind {
        PlotKind::Load => render_latency_against_load(&title, &reports)?,
        PlotKind::Event => render_event_comparison(&title, &reports, -before..after)?,
    };
    prepare_output_path("--output", &output)?;
    write_output(Some(&output), &svg)?;
    Ok(ExitCode::SUCCESS)
}
