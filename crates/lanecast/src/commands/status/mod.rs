//! `lanecast status`: asks every role of every node for its status.

mod collection;
mod lane_report;
mod merge_report;
mod report;
mod role_report;
mod snapshot_report;
#[cfg(test)]
mod tests;
mod text;
mod trim_report;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use lanecast_client::ClientError;
use lanecast_transport::Connector;
use tokio::runtime::Runtime;

use super::client_flags::{IdentityFlags, build_runtime, parse_timeout};
use super::output::{ignore_closed_pipe, write_json_line};

const CLEAR_SCREEN: &[u8] = b"\x1b[H\x1b[2J";

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 1 if a role does not answer or is cut off, the order is stalled, a lane has no leader, no replica serves results, or a replica has halted or differs from a peer."
)]
pub struct Arguments {
    /// Print one JSON object per report, with every node, every lane and whole hashes.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    tables: text::TableFlags,
    /// Print a new report at this interval, until interrupted.
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "2", value_parser = parse_timeout)]
    watch: Option<Duration>,
    /// Wait this long for every role [default: until no answer has arrived for 0.5 s plus four
    /// round trips].
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    timeout: Option<Duration>,
    #[command(flatten)]
    identity: IdentityFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = build_runtime()?;
    loop {
        let start_time = Instant::now();
        match (print_report(&runtime, &arguments), arguments.watch) {
            (Ok(_), Some(interval)) => {
                std::thread::sleep(interval.saturating_sub(start_time.elapsed()));
            }
            (outcome, _) => return ignore_closed_pipe(outcome),
        }
    }
}

/// Reads the cluster file each time, so that `--watch` follows its revisions.
fn print_report(runtime: &Runtime, arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let (config, credentials) = arguments.identity.load_files()?;
    let connector = Connector::new(config.clone(), &credentials)?;
    let (answers, is_file_outdated) =
        runtime.block_on(collection::fetch_answers(&config, &connector, arguments.timeout));
    if answers.values().all(Result::is_err)
        && let Some(Err(rejection)) =
            answers.values().find(|answer| matches!(answer, Err(ClientError::Rejected(_))))
    {
        return Err(rejection.clone().into());
    }
    let (report, mut output) =
        (report::build_report(&config, &answers, is_file_outdated), Vec::new());
    if arguments.json {
        write_json_line(&mut output, &report)?;
    } else {
        if arguments.watch.is_some() {
            output.extend(if io::stdout().is_terminal() { CLEAR_SCREEN } else { b"\n" });
        }
        text::write_text(&mut output, &report, arguments.tables)?;
    }
    io::stdout().write_all(&output)?;
    Ok(if report.is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
