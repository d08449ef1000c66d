//! `lanecast archive`: writes checkpoints, and prunes the history before one. No node takes part.

mod checkpoint;
pub(crate) mod key_check;
pub(super) mod lane_routes;
mod prune_bound;

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use lanecast_archive::{Archive, ArchiveError, ArchiveStart, PruneOutcome, list_variables};
use lanecast_protocol::{ClusterConfig, Position};
use lanecast_transport::{NodeCredentials, load_cluster_config};

use self::key_check::check_keys;
use self::lane_routes::RouteCheck;
use self::prune_bound::{PruneBound, parse_bound};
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

/// Checks and records what a restore needs to find the IDs of the checkpoints. Returns the end of `archive`.
async fn check_fixed_settings(
    flags: &OperatorFlags,
    config: &ClusterConfig,
    archive: &Archive,
    credentials: Option<&NodeCredentials>,
) -> Result<Position> {
    let head = archive.retry_request(|| archive.read_head(config.cluster_id, None)).await?;
    let Some(head) = head else { return Ok(Position(0)) };
    let mut routes = RouteCheck::new(config, flags.load_registry().ok());
    routes.check_archive(archive, &head).await?;
    check_keys(config, archive, &flags.get_directory(), credentials).await?;
    routes.record_home_regions(archive).await?;
    Ok(head.get_end_position())
}

async fn prune_archive(
    flags: &OperatorFlags,
    before: PruneBound,
    discard_statements: bool,
) -> Result<()> {
    let config = load_cluster_config(&flags.cluster)?;
    let archive = open_archive(&config)?;
    before.check_ambiguity(check_fixed_settings(flags, &config, &archive, None).await?)?;
    let requires_statements = !discard_statements && archive.requires_statements(&config).await?;
    let PruneOutcome { start, removed_object_count } = match archive
        .prune_history(config.cluster_id, requires_statements, |checkpoint| {
            before.is_after(checkpoint)
        })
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
