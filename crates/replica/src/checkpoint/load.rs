//! Writes a checkpoint's state, results and statements into the directory of a stopped replica.
//!
//! The snapshot's manifest is written after all that it vouches for, so an interrupted load can be repeated, and a
//! replica that starts instead uses none of it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use lanecast_archive::{Archive, Checkpoint, CheckpointChain, Part, PartKind, Segment};
use lanecast_protocol::{ClusterConfig, NodeConfig, Position, SnapshotManifest};
use lanecast_replica_core::{SnapshotImport, SnapshotStore};
use lanecast_statements::confirm_imported_segments;
use lanecast_storage::disk::{Disk, SystemDisk, sync_tree};

/// Loads the last checkpoint of `chain`, whose segment is `segment`, into the replica's locked `directory`, in place of
/// its snapshots. Requires that the checkpoint is of the order of the last epoch of `config`. The replica
/// keeps its statements if the checkpoints lack some.
pub(super) async fn load_checkpoint(
    archive: &Archive,
    config: &ClusterConfig,
    node: &NodeConfig,
    (chain, segment): (&CheckpointChain, &Segment),
    directory: &Path,
) -> io::Result<()> {
    let checkpoint = chain.get_last();
    let store = SnapshotStore::open(Arc::new(SystemDisk), directory, config, Default::default())?;
    let mut import = SnapshotImport::new(store, build_manifest(checkpoint, segment))?;
    let parts = chain.iter_parts(&segment.contents.id_expiry);
    let parts = parts.filter(|part| matches!(part.kind, PartKind::State | PartKind::Results));
    let mut reads = pin!(archive.read_parts(parts));
    while let Some((part, bytes)) = reads.try_next().await.map_err(io::Error::other)? {
        match part.kind {
            PartKind::State => import.write_state(&bytes)?,
            _ => import.write_results(&bytes)?,
        }
    }
    let path = directory.join("statements");
    let replaces_statements = node.statements
        && (chain.as_slice().iter().all(has_statements) || !has_segment_file(&path)?);
    if replaces_statements {
        let (positions, parts) = select_statements(chain, node.statement_limit_mib);
        let temporary_path = path.with_extension("tmp");
        write_statements(archive, parts, &temporary_path).await?;
        let (cluster_id, epoch) = (config.cluster_id, config.get_epoch());
        confirm_imported_segments(&SystemDisk, &temporary_path, cluster_id, epoch, positions)?;
        remove_directory(&path)?;
        fs::rename(temporary_path, path)?;
        SystemDisk.sync_directory(directory)?;
    }
    import.commit_snapshot(config.get_epoch(), replaces_statements)
}

fn build_manifest(checkpoint: &Checkpoint, segment: &Segment) -> SnapshotManifest {
    SnapshotManifest {
        state_machine: checkpoint.state_machine.clone(),
        order_point: segment.contents.end.order_point,
        entries: segment.contents.end.entries.clone(),
        chain_hash: checkpoint.chain_hash,
        state_digest: checkpoint.state_digest,
        result_block_count: checkpoint.result_block_count,
        last_result_records: checkpoint.last_result_records.clone(),
        state_bytes: 0,
        chunk_bytes: 0,
        content_checksum: 0,
        rule_version: checkpoint.rule_version,
    }
}

fn iter_statement_parts(checkpoint: &Checkpoint) -> impl Iterator<Item = &Part> {
    checkpoint.parts.iter().filter(|part| matches!(part.kind, PartKind::Statements { .. }))
}

fn has_statements(checkpoint: &Checkpoint) -> bool {
    iter_statement_parts(checkpoint).next().is_some()
}

/// Quarantined and rejected segments count too. Only the names of segments start with a digit.
fn has_segment_file(directory: &Path) -> io::Result<bool> {
    let names =
        if directory.try_exists()? { SystemDisk.list_directory(directory)? } else { Vec::new() };
    Ok(names.iter().any(|name| name.starts_with(|first: char| first.is_ascii_digit())))
}

/// Returns the positions and the statements of the newest checkpoints that together reach `limit_mib`, or of all.
/// Each checkpoint's statements start with every balance.
fn select_statements(
    chain: &CheckpointChain,
    limit_mib: Option<u64>,
) -> (Range<Position>, Vec<&Part>) {
    let (checkpoints, bytes_max) =
        (chain.as_slice(), limit_mib.unwrap_or(u64::MAX).saturating_mul(1 << 20));
    let (mut first_index, mut byte_count) = (checkpoints.len(), 0);
    while first_index > 0 && byte_count < bytes_max {
        first_index -= 1;
        let parts = iter_statement_parts(&checkpoints[first_index]);
        byte_count += parts.map(|part| u64::from(part.byte_count)).sum::<u64>();
    }
    let start = checkpoints[..first_index].last().map_or(Position(0), |skipped| skipped.position);
    let parts = checkpoints[first_index..].iter().flat_map(iter_statement_parts);
    (start..chain.get_last().position, parts.collect())
}

async fn write_statements(
    archive: &Archive,
    parts: Vec<&Part>,
    directory: &Path,
) -> io::Result<()> {
    remove_directory(directory)?;
    SystemDisk.create_directory(directory)?;
    let mut reads = pin!(archive.read_parts(parts));
    while let Some((part, bytes)) = reads.try_next().await.map_err(io::Error::other)? {
        if let PartKind::Statements { file_name } = &part.kind {
            File::options()
                .create(true)
                .append(true)
                .open(directory.join(file_name))?
                .write_all(&bytes)?;
        }
    }
    sync_tree(directory)
}

fn remove_directory(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_dir_all(path) } else { Ok(()) }
}
