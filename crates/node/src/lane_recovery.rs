//! Opens a lane node's data directory and replays it, replacing one that is empty or damaged.

use std::path::Path;
use std::sync::Arc;

use lanecast_lane::{DirectoryState, IdStore, LaneRecovery};
use lanecast_protocol::{ClusterConfig, IdHasher, NodeId};
use lanecast_storage::disk::Disk;
use lanecast_storage::{DataDirectory, NodeIdentity, Wal, WalOptions, WalReader};

use crate::NodeError;

/// Where and how a lane node stores its data.
pub struct StorageOptions<'a> {
    pub disk: Arc<dyn Disk>,
    pub path: &'a Path,
    pub wal: WalOptions,
    pub hasher: IdHasher,
    /// A random number, used if the directory has to be replaced.
    pub new_directory_id: u64,
}

/// A lane node's storage, ready for new work.
pub struct LaneStorage<S> {
    pub directory: DataDirectory,
    pub wal: Wal,
    pub wal_reader: WalReader,
    pub id_store: S,
}

/// Replays the write-ahead log into the members, and into the ID store what that lacks.
///
/// If the directory is empty or its synced data is damaged, it is replaced by an empty one, and the
/// node rejoins as a new incarnation that copies its lanes from its peers. `open_id_store` is then
/// called with `true`, and must return an empty store.
pub fn recover_lanes<S: IdStore>(
    config: &ClusterConfig,
    node: NodeId,
    options: &StorageOptions<'_>,
    mut open_id_store: impl FnMut(bool) -> Result<S, S::Error>,
) -> Result<(LaneStorage<S>, LaneRecovery), NodeError>
where
    NodeError: From<S::Error>,
{
    let identity = NodeIdentity::new(config, node);
    let mut replay_directory = |is_replacement| {
        let directory = DataDirectory::open_on_disk(options.disk.clone(), options.path, identity)?;
        let state = DirectoryState { fingerprint: directory.get_fingerprint()?, is_replacement };
        let mut id_store = open_id_store(is_replacement)?;
        let mut recovery =
            LaneRecovery::new(config, node, state, |lane| id_store.get_indexed_through(lane));
        let (mut commands, mut index_result) = (Vec::new(), Ok(()));
        let (wal, wal_reader) = Wal::open_with_options(&directory, options.wal, &mut |record| {
            if index_result.is_ok() {
                recovery.restore_record(record, &mut commands);
                index_result = (commands.drain(..)).try_for_each(|command| {
                    command.execute(&options.hasher, &mut id_store).map(drop)
                });
            }
        })?;
        index_result?;
        Ok::<_, NodeError>((LaneStorage { directory, wal, wal_reader, id_store }, recovery))
    };
    match replay_directory(false) {
        Err(error) if error.is_data_loss() => {
            if let Some((lane, _)) = config.iter_lanes().find(|(_, lane)| lane.members == [node]) {
                return Err(NodeError::OnlyCopyLost { lane, cause: Box::new(error) });
            }
            tracing::warn!(%error, "rejoining as a new incarnation; old files are kept as damaged-*");
            let (disk, directory_id) = (options.disk.clone(), options.new_directory_id);
            DataDirectory::replace_on_disk(disk, options.path, identity, directory_id)?;
            replay_directory(true)
        }
        result => result,
    }
}
