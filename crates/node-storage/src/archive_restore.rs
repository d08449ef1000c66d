//! Builds a node's data directory from the archive.
//!
//! A lane node gets an ID index with every archived ID of its lanes, and for each lane a log that is
//! trimmed through the restore's segment. A replica gets no state: it loads a checkpoint and replays the rest when it starts.
//!
//! While a lane node's directory is incomplete it holds a marker. The node then refuses to start, and
//! the next restore discards the files. No directory that has a term or a snapshot is ever changed.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use lanecast_archive::{ArchivedBatch, Checkpoint, Segment};
use lanecast_lane::{IdStore, LaneRecovery};
use lanecast_protocol::{
    ClusterConfig, CommittedTotals, ControlRecord, ControlState, Generation, IdHasher, Incarnation,
    LaneCheckpoint, LaneId, LogIndex, LogPoint, MemberId, NodeConfig, Position, Role, Term,
    WalRecord,
};
use lanecast_storage::disk::{Disk, SystemDisk};
use lanecast_storage::{
    DataDirectory, DataDirectoryError, GenerationFile, GenerationRecord, ID_INDEX_DIRECTORY_NAME,
    IdIndexLoader, NodeIdentity, RESTORE_MARKER_NAME,
};

use crate::lane_recovery::replay_directory;
use crate::{LaneStorage, RestoreNonce, StorageError, StorageOptions};

/// The data directory of a stopped node that a restore from the archive may fill.
pub struct RestoreTarget<'a> {
    config: &'a ClusterConfig,
    node: &'a NodeConfig,
    path: PathBuf,
    id_hash_key: Option<[u8; 16]>,
}

/// A lane node's directory that is being filled.
pub struct LaneRestore<'a> {
    target: RestoreTarget<'a>,
    segment: &'a Segment,
    storage: LaneStorage,
    recovery: LaneRecovery,
    hasher: IdHasher,
    /// The control records of the batches so far.
    control: ControlState,
    /// Its lock excludes another restore.
    _marker: File,
}

impl<'a> RestoreTarget<'a> {
    /// Only a lane node needs `id_hash_key`.
    pub fn new(
        config: &'a ClusterConfig,
        node: &'a NodeConfig,
        id_hash_key: Option<[u8; 16]>,
        path: PathBuf,
    ) -> RestoreTarget<'a> {
        RestoreTarget { config, node, path, id_hash_key }
    }

    pub fn get_node(&self) -> &'a NodeConfig {
        self.node
    }

    /// Fails if the node runs, or if its directory has data that a restore would destroy.
    pub fn check_unused(&self) -> Result<(), StorageError> {
        if self.get_marker_path().exists() {
            return self.lock_marker().map(drop);
        }
        if !self.path.exists() || DataDirectory::list_stored_paths(&self.path)?.is_empty() {
            return Ok(());
        }
        let snapshots = self.path.join("replica/snapshots").read_dir();
        let mut has_data = snapshots.is_ok_and(|mut files| files.next().is_some());
        if self.node.roles.contains(&Role::Lane) {
            let (_, recovery) = self.replay_directory()?;
            has_data |= recovery.iter_members().any(|member| member.get_term() > Term::default());
        } else {
            DataDirectory::open(&self.path, self.get_identity())?;
        }
        if has_data { Err(StorageError::UsedDirectory(self.path.clone())) } else { Ok(()) }
    }

    /// Replaces the files of a node without lanes, to continue after `segment`, which starts a generation.
    pub fn restore_replica(self, segment: &Segment) -> Result<(), StorageError> {
        let _marker = self.clear_directory()?;
        self.finish_directory(segment)
    }

    /// Replaces the files of a lane node, to continue after `segment`, which starts a generation. If the restore starts
    /// at a `checkpoint`, `load_ids` writes its IDs. Returns what remains to be done.
    pub fn begin_restore<E: From<StorageError>>(
        self,
        segment: &'a Segment,
        checkpoint: Option<&Checkpoint>,
        load_ids: impl FnOnce(&IdIndexLoader) -> Result<(), E>,
    ) -> Result<LaneRestore<'a>, E> {
        let marker = self.clear_directory()?;
        let mut options = StorageOptions::for_system_disk(&self.path, self.id_hash_key)?;
        let hasher = options.hasher;
        if let Some(&Checkpoint { number, key_check, .. }) = checkpoint {
            if key_check != hasher.compute_key_check() {
                let message = format!("checkpoint={number} has another id-hash-key than this node");
                return Err(self.add_path(io::Error::other(message)).into());
            }
            let path = self.path.join(ID_INDEX_DIRECTORY_NAME);
            let loader = IdIndexLoader::create(
                &path,
                self.config.cluster_id,
                options.id_index,
                options.disk.clone(),
            )
            .map_err(StorageError::from)?;
            load_ids(&loader)?;
            loader.finish_load(key_check).map_err(StorageError::from)?;
        }
        // No sync of a running log competes for the disk.
        options.id_index.write_records_per_second_min = u32::MAX;
        let (storage, recovery) = replay_directory(self.config, self.node.id, &options, false)?;
        let control = checkpoint.map(|checkpoint| checkpoint.control.clone()).unwrap_or_default();
        Ok(LaneRestore {
            target: self,
            segment,
            storage,
            recovery,
            hasher,
            control,
            _marker: marker,
        })
    }

    /// Returns the locked marker of the directory, which is otherwise as `init` writes it.
    fn clear_directory(&self) -> Result<File, StorageError> {
        self.check_unused()?;
        SystemDisk.create_directory(&self.path).map_err(|error| self.add_path(error))?;
        let marker = self.lock_marker()?;
        let paths = DataDirectory::list_stored_paths(&self.path)?;
        self.remove_paths(&paths).map_err(|error| self.add_path(error))?;
        DataDirectory::initialize(&self.path, self.get_identity())?;
        Ok(marker)
    }

    /// The marker is durable first.
    fn remove_paths(&self, paths: &[PathBuf]) -> io::Result<()> {
        let _lock = SystemDisk.lock_directory(&self.path)?;
        SystemDisk.sync_directory(&self.path)?;
        paths.iter().try_for_each(|path| match path.is_dir() {
            true => fs::remove_dir_all(path),
            false => fs::remove_file(path),
        })
    }

    fn finish_directory(&self, segment: &Segment) -> Result<(), StorageError> {
        let generation = Some(Generation::Restored { id: get_generation_id(segment) });
        self.open_generation_file().store_generation(&GenerationRecord { nonce: 0, generation })?;
        self.open_generation_file().store_state_machine(&segment.contents.state_machine)?;
        (fs::remove_file(self.get_marker_path()))
            .and_then(|()| SystemDisk.sync_directory(&self.path))
            .map_err(|error| self.add_path(error))?;
        RestoreNonce::new(Arc::new(SystemDisk), &self.path).finish_restore()
    }

    fn replay_directory(&self) -> Result<(LaneStorage, LaneRecovery), StorageError> {
        let options = StorageOptions::for_system_disk(&self.path, self.id_hash_key)?;
        replay_directory(self.config, self.node.id, &options, false)
    }

    fn lock_marker(&self) -> Result<File, StorageError> {
        let mut options = File::options();
        let marker = options
            .create(true)
            .write(true)
            .open(self.get_marker_path())
            .map_err(|error| self.add_path(error))?;
        match marker.try_lock() {
            Ok(()) => Ok(marker),
            Err(TryLockError::WouldBlock) => {
                Err(DataDirectoryError::Locked { path: self.path.clone() }.into())
            }
            Err(TryLockError::Error(error)) => Err(self.add_path(error)),
        }
    }

    fn get_identity(&self) -> NodeIdentity {
        NodeIdentity::new(self.config, self.node.id)
    }

    fn get_marker_path(&self) -> PathBuf {
        self.path.join(RESTORE_MARKER_NAME)
    }

    fn open_generation_file(&self) -> GenerationFile {
        GenerationFile::new(Arc::new(SystemDisk), &self.path)
    }

    fn add_path(&self, error: io::Error) -> StorageError {
        DataDirectoryError::Io { path: self.path.clone(), error }.into()
    }
}

impl<'a> LaneRestore<'a> {
    pub fn get_node(&self) -> &'a NodeConfig {
        self.target.node
    }

    /// Adds the unexpired IDs of the next batch to those of `lanes` of which the node is a member, and
    /// keeps its control record for the checkpoint.
    pub fn insert_ids(
        &mut self,
        lanes: &[LaneId],
        archived: &ArchivedBatch,
    ) -> Result<(), StorageError> {
        let RestoreTarget { config, node, .. } = self.target;
        let record = ControlRecord::from_batch(&archived.batch)
            .map_err(|error| self.target.add_path(io::Error::other(error)))?;
        record.into_iter().for_each(|record| self.control.apply_record(record));
        let is_member = |lane: &&LaneId| config.lanes[lane.to_index()].members.contains(&node.id);
        let expiry = &self.segment.contents.id_expiry;
        for &lane in lanes.iter().filter(is_member) {
            let mut records = Vec::with_capacity(archived.results.len());
            let positions = (archived.first_position.0..).map(Position);
            for (transaction, position) in archived.batch.iter().zip(positions) {
                if !expiry.is_expired(transaction) {
                    records.push(self.hasher.build_record(transaction, position, &expiry.policies));
                }
            }
            let index = LogIndex(archived.get_end_position().0);
            self.storage.id_store.insert_batch(lane, index, &records)?;
        }
        Ok(())
    }

    /// Makes the logs and the ID index durable. Requires that every archived batch was inserted.
    ///
    /// The voters are the present members. An initial member that has moved away gets the checkpoint
    /// too, since its empty log would name it as a voter.
    pub fn write_logs(&mut self) -> Result<(), StorageError> {
        let RestoreTarget { config, node, .. } = self.target;
        let LaneStorage { wal, id_store, .. } = &mut self.storage;
        let nonce = get_generation_id(self.segment);
        wal.append(self.recovery.build_identity_record());
        for (lane, lane_config) in config.iter_lanes() {
            let mut checkpoint = build_checkpoint(config, lane, self.segment);
            if lane == LaneId::CONTROL {
                checkpoint.totals.control = self.control.clone();
            }
            if lane_config.members.contains(&node.id) {
                id_store.insert_batch(lane, checkpoint.totals.last_batch_index, &[])?;
                wal.append(WalRecord::LaneNonce { lane, nonce });
            } else if !lane_config.list_initial_members().contains(&node.id) {
                continue;
            }
            wal.append(WalRecord::Checkpoint(checkpoint.into()));
        }
        id_store.flush_batches()?;
        wal.sync()?;
        self.storage.store_disk_proof(self.recovery.get_incarnation());
        Ok(())
    }

    /// Lets the node start, and vote. Requires [`LaneRestore::write_logs`].
    pub fn finish_restore(self) -> Result<(), StorageError> {
        self.target.finish_directory(self.segment)
    }
}

fn get_generation_id(segment: &Segment) -> u64 {
    segment.contents.generation_id.expect("the segment starts a generation")
}

/// Returns the start of the lane's new log. Like an empty log, it has held no election.
fn build_checkpoint(config: &ClusterConfig, lane: LaneId, segment: &Segment) -> LaneCheckpoint {
    let (id, order_point) =
        (segment.contents.end.entries[lane.to_index()], segment.contents.end.order_point);
    let incarnation = Incarnation(get_generation_id(segment));
    let members = config.lanes[lane.to_index()].members.iter();
    LaneCheckpoint {
        lane,
        point: LogPoint { term: Term::default(), id, round: order_point.round },
        voters: members.map(|&node| MemberId { node, incarnation }).collect(),
        voters_index: id.index,
        totals: CommittedTotals {
            order_point,
            low_watermark: order_point,
            last_batch_index: id.index,
            id_expiry: segment.contents.id_expiry.clone(),
            ..CommittedTotals::default()
        },
        headers: Vec::new(),
    }
}
