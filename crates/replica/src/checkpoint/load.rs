//! Writes a checkpoint's state and results into the directory of a stopped replica. The running replica then adds
//! the statements that it lacks.
//!
//! The snapshot's manifest is written after all that it vouches for, so an interrupted load can be repeated.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use futures_util::StreamExt;
use lanecast_archive::{Archive, Checkpoint, PartKind, Segment};
use lanecast_protocol::ClusterConfig;
use lanecast_replica_core::{SnapshotImport, SnapshotStore};
use lanecast_storage::disk::SystemDisk;

/// Loads `checkpoint`, whose segment is `segment`, into the replica's locked `directory`, in place of its snapshots.
/// Requires that it is of the order of the last epoch of `config`. Returns false, and keeps the snapshots and results,
/// if its state is damaged, or the manifest of a predecessor before which a replay can start. The results of any other
/// damaged object are left missing, unless the replica has them.
pub(super) async fn load_checkpoint(
    archive: &Archive,
    config: &ClusterConfig,
    (checkpoint, segment): (Checkpoint, &Segment),
    directory: &Path,
) -> io::Result<bool> {
    let store = SnapshotStore::open(Arc::new(SystemDisk), directory, config, Default::default())?;
    let mut import = SnapshotImport::new(store, config, &checkpoint, segment)?;
    let (chain, failure) = archive.read_checkpoint_suffix(config.cluster_id, checkpoint).await;
    let all_parts = chain.iter().flat_map(|checkpoint| &checkpoint.parts);
    let result_parts = all_parts.filter(|part| part.kind == PartKind::Results);
    if let Some((number, error)) = failure {
        if !error.is_invalid_object() {
            return Err(io::Error::other(error));
        }
        tracing::error!(%error, "skipped a damaged manifest of a checkpoint");
        let start = archive.read_archive_start().await.map_err(io::Error::other)?;
        if start.is_none_or(|start| start.number < number) {
            return Ok(false);
        }
        import.skip_earlier_results(
            result_parts.clone().map(|part| u64::from(part.byte_count)).sum(),
        )?;
    }
    let state_parts = chain.last().expect("it has the checkpoint").iter_state_parts();
    let parts = Vec::from_iter(state_parts.chain(result_parts));
    let mut reads = pin!(archive.read_parts(parts.iter().copied()));
    for part in &parts {
        let is_state = part.kind == PartKind::State;
        match reads.next().await.expect("each part has a read") {
            Ok((_, bytes)) if is_state => import.write_state(&bytes)?,
            Ok((_, bytes)) => import.write_results(&bytes)?,
            Err(error) if error.is_invalid_object() => {
                tracing::error!(%error, "skipped a damaged object of a checkpoint");
                if is_state {
                    return Ok(false);
                }
                import.skip_results(part.byte_count.into())?;
            }
            Err(error) => return Err(io::Error::other(error)),
        }
    }
    import.commit_snapshot(config.get_epoch()).map(|()| true)
}
