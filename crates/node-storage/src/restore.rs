//! The data directory of a stopped node, opened to admit it to the generation that a restore starts.

use std::path::Path;
use std::sync::Arc;

use lanecast_lane::LaneRecovery;
use lanecast_lane::consensus::Member;
use lanecast_protocol::{
    BackupTerm, ClusterConfig, EntryId, Generation, LaneId, NodeConfig, OrderPoint, Position,
    Restore, Role, Round, Term, WalRecord,
};
use lanecast_storage::disk::{SystemDisk, sync_tree};
use lanecast_storage::{
    DataDirectory, GenerationFile, GenerationRecord, NodeIdentity, StoredGeneration,
};

use crate::lane_recovery::replay_directory;
use crate::{LaneStorage, RestoredLogs, StorageError, StorageOptions, load_start_round};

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

    /// Returns the epoch after those of `config` and of the directory, which an older `config` lacks.
    pub fn find_unused_epoch(&self, config: &ClusterConfig) -> u64 {
        self.restores.iter().map(|restore| restore.epoch).fold(config.get_epoch(), Ord::max) + 1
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
    generation_id: Option<u64>,
    /// Those of the order in the logs, which is not that of `generation_id` until they pass their check.
    epochs: StoredEpochs,
    has_votes: bool,
    start_round: Option<Round>,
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
        let mut backup = BackupDirectory::new(generation_file, Some(lanes))?;
        if let Some(id) = backup.generation_id
            && let Some(logs) = RestoredLogs::load(path, id)?.filter(|logs| logs.is_unchecked)
        {
            backup.epochs.restored_generation_id = logs.source_generation_id;
        }
        Ok(backup)
    }
}

impl BackupDirectory {
    pub fn new(
        generation_file: GenerationFile,
        lanes: Option<(LaneStorage, LaneRecovery)>,
    ) -> Result<Self, StorageError> {
        let epochs = StoredEpochs::load(&generation_file)?;
        let generation_id = epochs.restored_generation_id;
        let members = lanes.iter().flat_map(|(_, recovery)| recovery.iter_members());
        let start_round = load_start_round(&generation_file, &Vec::from_iter(members))?;
        Ok(Self {
            generation_file,
            generation_id,
            epochs,
            has_votes: true,
            start_round,
            lanes,
            _replica_directory: None,
        })
    }

    pub fn is_in_generation(&self, generation_id: u64) -> bool {
        self.generation_id == Some(generation_id)
    }

    /// Returns the restored generation whose order the logs have, if `config` lists it.
    pub fn find_source_generation_id(&self, config: &ClusterConfig) -> Option<u64> {
        config.filter_listed_generation(self.epochs.restored_generation_id)
    }

    /// Returns the position, at most `end`, below which this backup has the order of the last epoch of `config`.
    pub fn find_first_lost_position(&self, config: &ClusterConfig, end: Position) -> Position {
        self.epochs.find_first_lost_position(config, end)
    }

    /// Returns the latest [`find_replicated_order_point`] of the logs. Only a lane node has logs.
    pub fn find_replicated_order_point(
        &self,
        has_majority: impl Fn(LaneId, Term) -> bool,
    ) -> Option<(OrderPoint, BackupTerm)> {
        let members = self.lanes.as_ref()?.1.iter_members();
        members.map(|member| find_replicated_order_point(member, &has_majority)).max()
    }

    /// Returns whether the log of `lane` has an entry of `term` or of a later one.
    pub fn has_reached_term(&self, lane: LaneId, term: Term) -> bool {
        let mut members = self.lanes.iter().flat_map(|(_, recovery)| recovery.iter_members());
        members.any(|member| member.get_lane() == lane && member.get_log().get_last().term >= term)
    }

    /// Returns the end of the order that the logs state. Only a lane node has logs.
    pub fn find_order_point(&self) -> Option<OrderPoint> {
        let members = self.lanes.as_ref()?.1.iter_members();
        members.map(|member| member.get_log().find_last_order_point()).max()
    }

    /// Returns whether the log of `lane` lacks its committed entry of `entries`, which has one per lane.
    pub fn lacks_entry(&self, lane: LaneId, entries: &[EntryId]) -> bool {
        (self.lanes.as_ref())
            .is_some_and(|(_, recovery)| recovery.list_lanes_without_entry(entries).contains(&lane))
    }

    /// Makes the directory count as a copy once it has joined a generation.
    pub fn withhold_votes(&mut self) {
        self.has_votes = false;
    }

    pub fn load_nonce(&self) -> Result<Option<u64>, StorageError> {
        Ok(self.load_record()?.map(|record| record.nonce))
    }

    /// [`BackupDirectory::join_generation`] removes `nonce`, so a directory that has it has not voted since.
    pub fn store_nonce(&self, nonce: u64) -> Result<(), StorageError> {
        let generation = self.load_record()?.and_then(|record| record.generation);
        Ok(self.generation_file.store_generation(&GenerationRecord { nonce, generation })?)
    }

    fn load_record(&self) -> Result<Option<GenerationRecord>, StorageError> {
        Ok(match self.generation_file.load_generation()? {
            StoredGeneration::Intact(record) => Some(record),
            StoredGeneration::Damaged | StoredGeneration::Missing => None,
        })
    }

    /// Returns the last round that a log of this backup has closed. Only a lane node has logs.
    pub fn find_last_round(&self) -> Option<Round> {
        let members = self.lanes.as_ref()?.1.iter_members();
        members.map(|member| member.get_log().get_last().round).max()
    }

    /// Returns what the node compares with its peers after `restore`. Only a lane node has logs.
    pub fn describe_logs(&self, config: &ClusterConfig, restore: &Restore) -> Option<RestoredLogs> {
        let members = Vec::from_iter(self.lanes.as_ref()?.1.iter_members());
        RestoredLogs::new(
            config,
            restore,
            self.epochs.restored_generation_id,
            &members,
            self.start_round,
        )
    }

    /// Moves the directory to the generation `generation_id`, in which its members vote as they did
    /// in the backup. Returns `false`, and changes nothing, if it is of that generation already: a
    /// copy of it may then lack votes and entries.
    pub fn join_generation(mut self, generation_id: u64) -> Result<bool, StorageError> {
        if self.is_in_generation(generation_id) {
            return Ok(false);
        }
        if let Some((storage, recovery)) = &mut self.lanes {
            let mut record = recovery.build_identity_record();
            if let WalRecord::Identity { directory_fingerprint, .. } = &mut record
                && !self.has_votes
            {
                *directory_fingerprint = !*directory_fingerprint;
            }
            storage.wal.append(record);
            storage.wal.sync()?;
            storage.store_disk_proof(recovery.get_incarnation());
        }
        let generation = Some(Generation::Restored { id: generation_id });
        self.generation_file.store_generation(&GenerationRecord { nonce: 0, generation })?;
        Ok(true)
    }
}

/// Returns the last order point that `member` has logged in a term of which a majority of its lane has an
/// entry: a term with a commit, or one that `has_majority`.
pub fn find_replicated_order_point(
    member: &Member,
    has_majority: impl Fn(LaneId, Term) -> bool,
) -> (OrderPoint, BackupTerm) {
    let (lane, log) = (member.get_lane(), member.get_log());
    let commit = log.get_point(log.get_commit_index()).expect("commit_index is cached");
    let (point, term) = (log.iter_after(commit.id.index).rev())
        .filter_map(|entry| Some((entry.progress.as_ref()?.order_point, entry.term)))
        .find(|&(_, term)| term == commit.term || has_majority(lane, term))
        .unwrap_or((log.get_totals().order_point, commit.term));
    (point, BackupTerm::new(lane, term))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_that_the_cluster_file_lacks_is_not_reused() {
        let first_position = Position(0);
        let restore =
            Restore { epoch: 1, first_position, generation_id: None, archive_segment: None };
        let epochs = StoredEpochs { restored_generation_id: None, restores: vec![restore] };
        assert_eq!(epochs.find_unused_epoch(&ClusterConfig::default()), 2);
    }
}
