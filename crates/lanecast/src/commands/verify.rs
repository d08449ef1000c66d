//! `lanecast verify`: replays an archive into a new ledger, without any node.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use lanecast_archive::{
    Archive, ArchiveError, Verification, VerifyOptions, list_variables, verify_archive,
};
use lanecast_ledger::Ledger;
use lanecast_protocol::{ClusterId, Position};
use lanecast_transport::{ClusterDirectory, load_cluster_config};
use serde::Serialize;

use super::archive_progress::{build_progress_bar, build_reader_runtime};
use super::operator::archive::key_check::find_checkpoint_key_mismatch;
use super::output::{Format, escape_message, ignore_closed_pipe, write_json_line};

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if the archive is invalid, and with 2 if it cannot be read.")]
pub struct Arguments {
    /// A directory or s3://BUCKET/PREFIX [default: the cluster file's archive_url].
    #[arg(required_unless_present = "cluster")]
    archive: Option<String>,
    /// The file of the cluster to which the archive must belong.
    #[arg(long, env = "LANECAST_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Stop after this position. It is an error if the archive ends earlier.
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// Start at the newest checkpoint, instead of the start of the archive.
    #[arg(long)]
    from_checkpoint: bool,
    /// Write every account's final balance to this file, as CSV.
    #[arg(long, value_name = "FILE")]
    balances: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    cluster_id: ClusterId,
    segment_count: u64,
    segment_hash: String,
    start_position: Position,
    position: Position,
    refusal_count: u64,
    sample_count: u64,
    account_count: usize,
    chain_hash: Option<String>,
    state_digest: String,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.cluster.as_ref().map(load_cluster_config).transpose()?;
    let url =
        (arguments.archive).or_else(|| config.as_ref()?.retention.archive_url.clone()).context(
            "the cluster file has no retention.archive_url; give the archive as an argument",
        )?;
    let options = VerifyOptions {
        cluster_id: config.as_ref().map(|config| config.cluster_id),
        end_position: arguments.to.map(|to| Position(to.saturating_add(1))),
        from_checkpoint: arguments.from_checkpoint,
    };
    let mut ledger = Ledger::default();
    let (archive, runtime) = (Archive::open(&url, list_variables())?, build_reader_runtime()?);
    let verification = match runtime.block_on(replay_archive(&archive, options, &mut ledger)) {
        Err(
            error @ (ArchiveError::InvalidSegment { .. }
            | ArchiveError::InvalidCheckpoint { .. }
            | ArchiveError::InvalidRange { .. }
            | ArchiveError::PositionNotArchived { .. }),
        ) => return Ok(report_invalid_archive(&error.to_string())),
        result => result?,
    };
    let directory = arguments.cluster.as_deref().map(ClusterDirectory::from_config_path);
    let operator_files = config.as_deref().zip(directory);
    let mismatch = find_checkpoint_key_mismatch(
        &archive,
        verification.cluster_id,
        verification.position,
        operator_files,
    );
    if let Some(message) = runtime.block_on(mismatch)? {
        return Ok(report_invalid_archive(&message));
    }
    if let Some(path) = arguments.balances {
        write_balances(&ledger, &path).with_context(|| format!("cannot write {path:?}"))?;
    }
    ignore_closed_pipe(print_report(&build_report(verification, &ledger), arguments.format))
}

fn report_invalid_archive(message: &str) -> ExitCode {
    eprintln!("error: {}", escape_message(message));
    ExitCode::FAILURE
}

async fn replay_archive(
    archive: &Archive,
    options: VerifyOptions,
    ledger: &mut Ledger,
) -> Result<Verification, ArchiveError> {
    let bar = build_progress_bar();
    let report_progress = |position: Position, end: Option<Position>| {
        bar.set_length(end.unwrap_or(position).0);
        bar.set_position(position.0);
    };
    verify_archive(archive, options, ledger, report_progress).await
}

fn write_balances(ledger: &Ledger, path: &Path) -> anyhow::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
    writer.write_record([
        "account",
        "owner",
        "balance",
        "overdraft_limit",
        "currency",
        "reserved",
    ])?;
    ledger.iter_balances().try_for_each(|row| {
        writer.serialize((
            row.account,
            row.owner,
            row.balance,
            row.overdraft_limit,
            row.currency,
            row.reserved,
        ))
    })?;
    Ok(writer.flush()?)
}

fn build_report(verification: Verification, ledger: &Ledger) -> Report {
    Report {
        cluster_id: verification.cluster_id,
        segment_count: verification.segment_count,
        segment_hash: hex::encode(verification.segment_hash),
        start_position: verification.start_position,
        position: verification.position,
        refusal_count: verification.refusal_count,
        sample_count: verification.sample_count,
        account_count: ledger.iter_balances().count(),
        chain_hash: verification.chain_hash.map(hex::encode),
        state_digest: hex::encode(verification.state_digest),
    }
}

fn print_report(report: &Report, format: Format) -> anyhow::Result<ExitCode> {
    let mut output = io::stdout().lock();
    match format {
        Format::Jsonl => write_json_line(&mut output, report)?,
        Format::Text => writeln!(
            output,
            "The archive of cluster {} is valid below position {}.\n\
             start_position={} segment_count={} refusal_count={} sample_count={} account_count={}\n\
             segment_hash={}\nchain_hash={}\nstate_digest={}",
            report.cluster_id,
            report.position,
            report.start_position,
            report.segment_count,
            report.refusal_count,
            report.sample_count,
            report.account_count,
            report.segment_hash,
            report.chain_hash.as_deref().unwrap_or("none (the position is inside a batch)"),
            report.state_digest
        )?,
    }
    Ok(ExitCode::SUCCESS)
}
