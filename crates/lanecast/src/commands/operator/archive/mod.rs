//! `lanecast archive`: writes checkpoints, and prunes the history before one. No node takes part.

mod checkpoint;

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use lanecast_archive::{
    Archive, ArchiveError, ArchiveStart, Checkpoint, PruneOutcome, list_variables,
};
use lanecast_protocol::{ClusterConfig, CommitTime, Position};
use lanecast_transport::load_cluster_config;

use super::OperatorFlags;
use crate::commands::archive_progress::build_reader_runtime;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a checkpoint at the end of the archive, from which a restore starts.
    Checkpoint(checkpoint::Arguments),
    /// Delete the history before a checkpoint. Tails and exports can no longer read it.
    Prune {
        #[command(flatten)]
        flags: OperatorFlags,
        /// Keep at least the transactions from this position or RFC 3339 commit time on.
        #[arg(long, value_name = "POSITION|TIME", value_parser = parse_bound)]
        before: PruneBound,
        /// Also delete history whose checkpoints have no statements. A restore then lacks those statements.
        #[arg(long)]
        discard_statements: bool,
    },
}

#[derive(Clone, Copy)]
pub enum PruneBound {
    Position(Position),
    Time(Option<CommitTime>),
}

fn parse_bound(text: &str) -> Result<PruneBound> {
    if let Ok(position) = text.parse() {
        return Ok(PruneBound::Position(Position(position)));
    }
    let time = humantime::parse_rfc3339(text)
        .context("expected a position, or a time such as 2026-01-31T00:00:00Z")?;
    let unix_ms = time.duration_since(std::time::UNIX_EPOCH)?.as_millis();
    Ok(PruneBound::Time(CommitTime::from_unix_ms(unix_ms.try_into()?)))
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    build_reader_runtime()?.block_on(async {
        match command {
            Command::Checkpoint(arguments) => checkpoint::write_checkpoints(arguments).await,
            Command::Prune { flags, before, discard_statements } => {
                prune_archive(&flags, before, discard_statements).await
            }
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn open_archive(config: &ClusterConfig) -> Result<Archive> {
    let url = (config.retention.get_archive_url())
        .context("the cluster file does not have retention.history=\"archive\"")?;
    Ok(Archive::open(url, list_variables())?)
}

async fn prune_archive(
    flags: &OperatorFlags,
    before: PruneBound,
    discard_statements: bool,
) -> Result<()> {
    let config = load_cluster_config(&flags.cluster)?;
    let is_eligible = |checkpoint: &Checkpoint| match before {
        PruneBound::Position(position) => checkpoint.position <= position,
        PruneBound::Time(time) => checkpoint.time < time,
    };
    let archive = open_archive(&config)?;
    let requires_statements = !discard_statements && archive.requires_statements(&config).await?;
    let PruneOutcome { start, removed_object_count } = match archive
        .prune_history(config.cluster_id, requires_statements, is_eligible)
        .await
    {
        Err(error @ ArchiveError::StatementsNotArchived { .. }) => bail!(
            "{error}, and a replica keeps statements. Move its manifest and all later ones out of \
                 checkpoints/manifests/, and run `archive checkpoint` with this cluster file. To prune \
                 without those statements, add --discard-statements."
        ),
        outcome => outcome?,
    };
    match start {
        Some(ArchiveStart { number, position, .. }) => println!(
            "The archive starts at position {position}, with checkpoint {number}. Removed \
             {removed_object_count} objects."
        ),
        None => println!("No checkpoint is that early. Removed nothing."),
    }
    Ok(())
}
