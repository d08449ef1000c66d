//! The data directory of a stopped node, opened to admit it to the generation that a restore starts.

use std::path::Path;
use std::sync::Arc;

use lanecast_lane::LaneRecovery;
use lanecast_protocol::{ClusterConfig, Generation, NodeConfig, Position, Restore, Role, Round};
use lanecast_storage::disk::{SystemDisk, sync_tree};
use lanecast_storage::{
    DataDirectory, GenerationFile, GenerationRecord, NodeIdentity, StoredGeneration,
};

use crate::lane_recovery::replay_directory;
use crate::{LaneStorage, StorageError, StorageOptions};

/// What a data directory records about the epochs that its order has passed through.
pub struct StoredEpochs {
    /// `None` unless the directory is of a generation that a restore has started.
    restored_generation_id: Option<u64>,
    /// Those of the last cluster file with which the node has followed a leader.
    restores: Vec<Restore>,
}

impl StoredEpochs {
    pub fn load(generation_file: &GenerationFile) -> Result<StoredEpochs, StorageError> {
        let restored_generation_id = match generation_file.load_generation()? {
            StoredGeneration::Intact(GenerationRecord {
                generation: Some(Generation::Restored { id }),
                ..
            }) => Some(id),
            _ => None,
        };
        Ok(StoredEpochs { restored_generation_id, restores: generation_file.load_epochs()? })
    }

    /// Returns the position below which the directory's order, which ends at `end`, is that of the last
    /// epoch of `config`.
    pub fn find_first_lost_position(&self, config: &ClusterConfig, end: Position) -> Position {
        let generation_id = self.restores.iter().rev().find_map(|restore| restore.generation_id);
        let restores = match generation_id == self.restored_generation_id {
            true => Some(&self.restores[..]),
            false => config.find_restores_through(self.restored_generation_id),
        };
        restores.map_or(Position(0), |restores| config.find_first_lost_position(restores, end))
    }
}

/// Holds the directory's lock, so the node cannot start meanwhile.
pub struct BackupDirectory {
    generation_file: GenerationFile,
    epochs: StoredEpochs,
    lanes: Option<(LaneStorage, LaneRecovery)>,
    _replica_directory: Option<DataDirectory>,
}

impl BackupDirectory {
    /// Opens the directory at `path`. Unlike a start of the node, it never replaces a damaged one.
    /// Only a lane node needs `id_hash_key`.
    pub fn open(
        config: &ClusterConfig,
        node: &NodeConfig,
        id_hash_key: Option<[u8; 16]>,
        path: &Path,
    ) -> Result<BackupDirectory, StorageError> {
        sync_tree(path).map_err(StorageError::Sync)?;
        let generation_file = GenerationFile::new(Arc::new(SystemDisk), path);
        if !node.roles.contains(&Role::Lane) {
            let directory = DataDirectory::open(path, NodeIdentity::new(config, node.id))?;
            let _replica_directory = Some(directory);
            return Ok(Self { _replica_directory, ..Self::new(generation_file, None)? });
        }
        let options = StorageOptions::for_system_disk(path, id_hash_key)?;
        let lanes = replay_directory(config, node.id, &options, false)?;
        // Its members would vote with empty logs.
        if lanes.1.get_recorded_fingerprint().is_none() && lanes.1.iter_members().next().is_some() {
            return Err(StorageError::UnusedBackup(path.to_owned()));
        }
        BackupDirectory::new(generation_file, Some(lanes))
    }
}

impl BackupDirectory {
    pub fn new(
        generation_file: GenerationFile,
        lanes: Option<(LaneStorage, LaneRecovery)>,
    ) -> Result<Self, StorageError> {
        let epochs = StoredEpochs::load(&generation_file)?;
        Ok(Self { generation_file, epochs, lanes, _replica_directory: None })
    }

    pub fn is_in_generation(&self, generation_id: u64) -> bool {
        self.epochs.restored_generation_id == Some(generation_id)
    }

    /// Returns the position below which this backup has the order of the last epoch of `config`.
    /// Only the directory of a lane node states it.
    pub fn find_first_lost_position(&self, config: &ClusterConfig) -> Option<Position> {
        let members = self.lanes.as_ref()?.1.iter_members();
        let end = members.map(|member| member.get_log().find_last_order_point().position).max()?;
        Some(self.epochs.find_first_lost_position(config, end))
    }

    /// Returns the last round that a log of this backup has closed. Only a lane node has logs.
    pub fn find_last_round(&self) -> Option<Round> {
        let members = self.lanes.as_ref()?.1.iter_members();
        members.map(|member| member.get_log().get_last().round).max()
    }

    /// Moves the directory to the generation `generation_id`, in which its members vote as they did
    /// in the backup. Returns `false`, and changes nothing, if it is of that generation already: a
    /// copy of it may then lack votes and entries.
    pub fn join_generation(mut self, generation_id: u64) -> Result<bool, StorageError> {
        if self.is_in_generation(generation_id) {
            return Ok(false);
        }
        if let Some((storage, recovery)) = &mut self.lanes {
            storage.wal.append(recovery.build_identity_record());
            storage.wal.sync()?;
        }
        let generation = Some(Generation::Restored { id: generation_id });
        self.generation_file.store_generation(&GenerationRecord { nonce: 0, generation })?;
        Ok(true)
    }
}
