//! The data directory of a stopped node, opened to inspect it or to apply a restore manifest.

use std::collections::BTreeMap;

use lanecast_lane::consensus::Member;
use lanecast_lane::{IdStore, LaneRecovery, LogInventory};
use lanecast_protocol::{
    ClusterConfig, Generation, Incarnation, LogIndex, NodeId, Position, Restore, WalRecord,
};
use lanecast_storage::{GenerationFile, GenerationRecord, StoredGeneration};
use serde::{Deserialize, Serialize};

use crate::lane_recovery::{REBUILD_READ_BYTES, replay_directory};
use crate::{
    BackupInventory, LaneStorage, RestoreManifest, RestoreNonce, StorageError, StorageOptions,
    UncheckedRestore,
};

/// What a data directory records about the epochs that its order has passed through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredEpochs {
    generation: Generation,
    /// Those of the last cluster file with which the node has followed a leader.
    restores: Vec<Restore>,
}

impl StoredEpochs {
    pub fn load(generation_file: &GenerationFile) -> Result<StoredEpochs, StorageError> {
        let generation = match generation_file.load_generation()? {
            StoredGeneration::Intact(record) => record.generation,
            StoredGeneration::Damaged | StoredGeneration::Missing => None,
        };
        let generation = generation.unwrap_or(Generation::UNRECORDED);
        Ok(StoredEpochs { generation, restores: generation_file.load_epochs()? })
    }

    /// Returns `None` unless the directory is of a generation that a restore has started.
    pub fn get_restored_generation_id(&self) -> Option<u64> {
        match self.generation {
            Generation::Restored { id } => Some(id),
            Generation::Initial { .. } => None,
        }
    }

    /// Returns whether the node has followed a leader of its generation, or that is the first one.
    fn is_generation_recorded(&self) -> bool {
        let generation_id = self.restores.iter().rev().find_map(|restore| restore.generation_id);
        generation_id == self.get_restored_generation_id()
    }

    pub(crate) fn find_unrecorded_generation_id(&self) -> Option<u64> {
        self.get_restored_generation_id().filter(|_| !self.is_generation_recorded())
    }

    /// Iterates over the forced recoveries within the directory's generation, from the last one.
    fn iter_recoveries(&self) -> impl Iterator<Item = &Restore> {
        let restores = self.restores.iter().rev().filter(|_| self.is_generation_recorded());
        restores.take_while(|restore| restore.generation_id.is_none())
    }

    /// Returns whether both directories are of one epoch, so that their committed entries agree.
    pub(crate) fn is_same(&self, other: &StoredEpochs) -> bool {
        self.generation == other.generation && self.iter_recoveries().eq(other.iter_recoveries())
    }

    /// Returns whether `other` has all of this directory's forced recoveries, and a later one.
    pub(crate) fn is_before(&self, other: &StoredEpochs) -> bool {
        let [own, others] = [self, other].map(|epochs| Vec::from_iter(epochs.iter_recoveries()));
        self.generation == other.generation && own.len() < others.len() && others.ends_with(&own)
    }

    /// Returns the epoch after those of `config` and of the directory, which an older `config` lacks.
    pub fn find_unused_epoch(&self, config: &ClusterConfig) -> u64 {
        self.restores.iter().map(|restore| restore.epoch).fold(config.get_epoch(), Ord::max) + 1
    }

    /// Returns the position below which the directory's order, which ends at `end`, is that of the last
    /// epoch of `config`.
    pub fn find_first_lost_position(&self, config: &ClusterConfig, end: Position) -> Position {
        let restores = match self.is_generation_recorded() {
            true => Some(&self.restores[..]),
            false => config.find_restores_through(self.get_restored_generation_id()),
        };
        restores.map_or(Position(0), |restores| config.find_first_lost_position(restores, end))
    }
}

/// Moves the directory of `file` to the generation that `manifest` starts.
pub fn join_generation(
    file: &GenerationFile,
    manifest: &RestoreManifest,
) -> Result<(), StorageError> {
    let generation = Some(Generation::Restored { id: manifest.get_generation_id() });
    Ok(file.store_generation(&GenerationRecord { nonce: 0, generation })?)
}

/// The directory of a lane node. It holds the lock, so the node cannot start meanwhile.
pub struct BackupDirectory<'a> {
    node: NodeId,
    options: &'a StorageOptions<'a>,
    storage: LaneStorage,
    recovery: LaneRecovery,
}

impl<'a> BackupDirectory<'a> {
    /// Unlike a start of the node, it never replaces a damaged directory.
    pub fn open(
        config: &ClusterConfig,
        node: NodeId,
        options: &'a StorageOptions<'a>,
    ) -> Result<BackupDirectory<'a>, StorageError> {
        let (storage, recovery) = replay_directory(config, node, options, false)?;
        if recovery.get_recorded_fingerprint().is_none() && recovery.iter_members().next().is_some()
        {
            return Err(StorageError::UnusedBackup(options.path.to_owned()));
        }
        Ok(BackupDirectory { node, options, storage, recovery })
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.recovery.iter_members()
    }

    fn open_generation_file(&self) -> GenerationFile {
        GenerationFile::new(self.options.disk.clone(), self.options.path)
    }

    pub fn build_inventory(&self) -> Result<BackupInventory, StorageError> {
        let (file, StorageOptions { disk, path, .. }) = (self.open_generation_file(), self.options);
        let mut epochs = StoredEpochs::load(&file)?;
        if let Some(restore) = UncheckedRestore::find(&**disk, path, &file)? {
            let generation = restore.source_generation_id.map(|id| Generation::Restored { id });
            epochs.generation = generation.unwrap_or(Generation::UNRECORDED);
        }
        let logs = self.recovery.iter_members().map(|member| {
            let indexed_through = self.storage.id_store.get_indexed_through(member.get_lane());
            Ok(LogInventory::new(member, indexed_through, self.read_positions(member)?))
        });
        Ok(BackupInventory { epochs, logs: logs.collect::<Result<_, StorageError>>()? })
    }

    /// Returns the positions that the stored entries state for the batches after the low watermark.
    fn read_positions(
        &self,
        member: &Member,
    ) -> Result<BTreeMap<LogIndex, Position>, StorageError> {
        let (log, mut positions) = (member.get_contiguous_log(), BTreeMap::new());
        let mut headers =
            log.iter_headers(log.get_totals().low_watermark.round, log.get_last().round);
        let Some(header) = headers.next() else { return Ok(positions) };
        let (mut index, last_index) =
            (header.index.max(log.get_first_index()), log.get_commit_index());
        while index <= last_index {
            let reader = &self.storage.wal_reader;
            for entry in
                reader.read_entries(member.get_lane(), index, last_index, REBUILD_READ_BYTES)?
            {
                index = entry.index.next();
                positions
                    .extend(entry.progress.into_iter().flat_map(|progress| progress.positions));
            }
        }
        Ok(positions)
    }

    /// Makes the node the only voter of the lanes that `manifest` continues from it, and a learner in its others.
    /// Requires that `manifest` has the directory's token. It can be repeated after an interruption.
    /// Returns the appended records.
    pub fn apply_manifest(
        mut self,
        manifest: &RestoreManifest,
        new_incarnation: Incarnation,
    ) -> Result<Vec<WalRecord>, StorageError> {
        let (file, StorageOptions { disk, path, .. }) = (self.open_generation_file(), self.options);
        let nonce = RestoreNonce::new(disk.clone(), path);
        if !nonce.is_partly_applied()? {
            manifest.check_contents(self.node, Some(&self.build_inventory()?))?;
        }
        let records = self.recovery.build_restore_records(&manifest.sources, new_incarnation);
        nonce.apply_manifest(|| {
            records.iter().for_each(|record| self.storage.wal.append(record.clone()));
            self.storage.wal.sync()?;
            self.storage.store_disk_proof(new_incarnation);
            join_generation(&file, manifest)?;
            UncheckedRestore::remove_file(&**disk, path)
        })?;
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_that_the_cluster_file_lacks_is_not_reused() {
        let first_position = Position(0);
        let restore =
            Restore { epoch: 1, first_position, generation_id: None, archive_segment: None };
        let epochs = StoredEpochs { generation: Generation::UNRECORDED, restores: vec![restore] };
        assert_eq!(epochs.find_unused_epoch(&ClusterConfig::default()), 2);
    }

    #[test]
    fn only_a_node_without_lanes_may_precede_a_forced_recovery() {
        use lanecast_protocol::{LaneConfig, NodeId};
        let recovery = Restore {
            epoch: 1,
            first_position: Position(5),
            generation_id: None,
            archive_segment: None,
        };
        let lanes = vec![LaneConfig {
            home_region: "east".into(),
            members: [1, 2].map(NodeId).into(),
            moves: Vec::new(),
        }];
        let config = ClusterConfig { lanes, ..Default::default() };
        let list_nodes = |has_recovery: [bool; 3]| {
            let inventories =
                Vec::from_iter((1..).map(NodeId).zip(has_recovery).map(|(node, has_recovery)| {
                    let restores = Vec::from_iter(has_recovery.then_some(recovery));
                    let epochs = StoredEpochs { generation: Generation::UNRECORDED, restores };
                    let backup = Some(crate::BackupInventory { epochs, logs: Vec::new() });
                    let cluster_id = config.cluster_id;
                    crate::Inventory {
                        cluster_id,
                        epoch: 1,
                        node,
                        token: 0,
                        fenced_address: None,
                        backup,
                    }
                }));
            let backups = crate::restore_manifest::list_current_backups(&config, &inventories);
            Vec::from_iter(backups.iter().map(|(node, _)| node.0))
        };
        assert_eq!(list_nodes([true, true, false]), [1, 2]);
        for has_recovery in [[true, false, true], [false, false, true], [false; 3]] {
            assert_eq!(list_nodes(has_recovery), [1, 2, 3]);
        }
    }
}
