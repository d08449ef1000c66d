//! Writes a checkpoint's state, results and statements into the directory of a stopped replica.
//!
//! The snapshot's manifest is written after all that it vouches for, so an interrupted load can be repeated.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt};
use lanecast_archive::{Archive, Checkpoint, CheckpointChain, PartKind, Segment};
use lanecast_protocol::{ClusterConfig, NodeConfig, Position, SnapshotManifest};
use lanecast_replica_core::{SnapshotImport, SnapshotStore};
use lanecast_statements::SegmentImport;
use lanecast_storage::disk::SystemDisk;

/// Loads the last checkpoint of `chain`, whose segment is `segment`, into the replica's locked `directory`, in place of
/// its snapshots. Requires that the checkpoint is of the order of the last epoch of `config`. The replica
/// keeps its own statements.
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
    if node.statements {
        let statements =
            SegmentImport::open(Arc::new(SystemDisk), directory.join("statements"), config)?;
        import_statements(archive, chain, node.statement_limit_mib, statements).await?;
    }
    import.commit_snapshot(config.get_epoch(), node.statements)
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

/// Adds the statements of the newest checkpoints that together reach `limit_mib`, or of all, where `import` lacks
/// them. Each checkpoint's statements start with every balance.
async fn import_statements(
    archive: &Archive,
    chain: &CheckpointChain,
    limit_mib: Option<u64>,
    import: SegmentImport,
) -> io::Result<()> {
    let (checkpoints, bytes_max) =
        (chain.as_slice(), limit_mib.unwrap_or(u64::MAX).saturating_mul(1 << 20));
    let (mut first_index, mut byte_count) = (checkpoints.len(), 0);
    while first_index > 0 && byte_count < bytes_max {
        first_index -= 1;
        let parts = checkpoints[first_index].iter_statement_parts();
        byte_count += parts.map(|part| u64::from(part.byte_count)).sum::<u64>();
    }
    let parts = (first_index..checkpoints.len())
        .filter(|&index| !import.covers_positions(&chain.get_added_positions(index)))
        .flat_map(|index| checkpoints[index].iter_statement_parts());
    let parts = Vec::from_iter(parts);
    let mut reads = pin!(archive.read_parts(parts.iter().copied()));
    for file_parts in parts.chunk_by(|first, second| first.kind == second.kind) {
        let mut file_bytes = Vec::new();
        let mut file_reads = reads.as_mut().take(file_parts.len());
        while let Some((_, bytes)) = file_reads.try_next().await.map_err(io::Error::other)? {
            file_bytes.extend_from_slice(&bytes);
        }
        if let PartKind::Statements { file_name } = &file_parts[0].kind {
            import.add_segment(file_name, &file_bytes)?;
        }
    }
    let skipped = checkpoints[..first_index].last();
    import.commit_segments(skipped.map_or(Position(0), |checkpoint| checkpoint.position))
}
