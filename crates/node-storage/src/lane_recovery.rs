//! Opens a lane node's data directory and replays it, replacing one that is empty or damaged.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use lanecast_lane::{DirectoryState, DiskProof, IdStore, LaneRecovery, execute_id_commands};
use lanecast_protocol::{ClusterConfig, IdHasher, Incarnation, LaneId, NodeId};
use lanecast_storage::disk::{Disk, SystemDisk};
use lanecast_storage::{
    DataDirectory, GenerationFile, IdIndexOptions, NodeIdentity, StoredGeneration, Wal,
    WalMaintainer, WalOptions, WalReader,
};

use crate::id_index_key::{record_initial_comparisons, verify_index_key};
use crate::id_store::build_system_options;
use crate::restore_nonce::check_no_restore;
use crate::{DiskIdStore, ProofStore, StorageError};

/// The size of each read while the ID index is rebuilt.
pub(crate) const REBUILD_READ_BYTES: usize = 8 << 20;

/// Where and how a lane node stores its data.
pub struct StorageOptions<'a> {
    pub disk: Arc<dyn Disk>,
    pub path: &'a Path,
    pub wal: WalOptions,
    pub id_index: IdIndexOptions,
    pub hasher: IdHasher,
    /// A random number, used if the directory has to be replaced.
    pub new_directory_id: u64,
}

impl<'a> StorageOptions<'a> {
    /// Returns the options for the directory `path` on this machine.
    pub fn for_system_disk(
        path: &'a Path,
        id_hash_key: Option<[u8; 16]>,
    ) -> Result<Self, StorageError> {
        let key = id_hash_key.ok_or(StorageError::MissingIdHashKey)?;
        Ok(StorageOptions {
            disk: Arc::new(SystemDisk),
            path,
            wal: WalOptions::default(),
            id_index: build_system_options(),
            hasher: IdHasher::new(&key),
            new_directory_id: rand::random(),
        })
    }
}

/// A lane node's storage, ready for new work.
pub struct LaneStorage {
    pub directory: DataDirectory,
    pub wal: Wal,
    pub wal_reader: WalReader,
    pub wal_maintainer: WalMaintainer,
    pub id_store: DiskIdStore,
    pub proof_store: ProofStore,
}

impl LaneStorage {
    /// Lets the next process on this machine vote as `incarnation` with the records synced so far. Requires
    /// that the caller has made them safe to vote with.
    pub fn store_disk_proof(&self, incarnation: Incarnation) {
        let count = self.wal.get_record_count();
        let proof = DiskProof { incarnation, record_count_min: count, record_count_max: count };
        self.proof_store.store_proof(Some(proof));
    }
}

/// Replays the write-ahead log into the members, and into the ID store what that lacks.
///
/// If the directory is empty or its log lacks data that it had synced, it is replaced by
/// an empty one, and the node rejoins as a new incarnation that copies its lanes from its peers.
/// `on_replacement` is then called, before the new directory is replayed.
pub fn recover_lanes(
    config: &ClusterConfig,
    node: NodeId,
    options: &StorageOptions<'_>,
    on_replacement: impl FnOnce(),
) -> Result<(LaneStorage, LaneRecovery), StorageError> {
    check_no_restore(&options.disk, options.path)?;
    let identity = NodeIdentity::new(config, node);
    match replay_directory(config, node, options, false) {
        Err(error) if error.is_data_loss() => {
            if let Some((lane, _)) = config.iter_lanes().find(|(_, lane)| lane.members == [node]) {
                return Err(StorageError::OnlyCopyLost { lane, cause: Box::new(error) });
            }
            tracing::warn!(%error, "rejoining as a new incarnation; old files are kept as damaged-*");
            let (disk, directory_id) = (options.disk.clone(), options.new_directory_id);
            DataDirectory::replace_on_disk(disk, options.path, identity, directory_id)?;
            on_replacement();
            replay_directory(config, node, options, true)
        }
        result => result,
    }
}

pub fn replay_directory(
    config: &ClusterConfig,
    node: NodeId,
    options: &StorageOptions<'_>,
    is_replacement: bool,
) -> Result<(LaneStorage, LaneRecovery), StorageError> {
    let identity = NodeIdentity::new(config, node);
    let directory = DataDirectory::open_on_disk(options.disk.clone(), options.path, identity)?;
    let mut id_store =
        DiskIdStore::open(&options.disk, options.path, config.cluster_id, options.id_index)?;
    // The first fingerprint creates the marker, after the manifest is upgraded. An outdated manifest
    // beside a marker therefore comes from a backup without one that was copied over the directory.
    if id_store.0.has_outdated_manifest() {
        directory.invalidate_overwrite_marker()?;
    }
    verify_index_key(config, node, options, &directory, &mut id_store)?;
    let state = DirectoryState { fingerprint: directory.get_fingerprint()?, is_replacement };
    let mut recovery =
        LaneRecovery::new(config, node, state, |lane| id_store.get_indexed_through(lane));
    let mut storage = replay_log(directory, options, id_store, &mut recovery)?;
    // A directory without a token is in no generation yet. If it is an older state of one that is, it
    // joins as a copy.
    let generation_file = GenerationFile::new(options.disk.clone(), options.path);
    if storage.wal.get_record_count() == 0
        && storage.proof_store.load_proof().is_none()
        && generation_file.load_generation()? == StoredGeneration::Missing
    {
        storage.store_disk_proof(recovery.get_incarnation());
    }
    recovery.set_disk_proof(storage.proof_store.load_proof());
    if let Some(fingerprint) = recovery.get_recorded_fingerprint()
        && storage.directory.has_legacy_fingerprint(fingerprint)?
    {
        recovery.accept_recorded_fingerprint();
    }
    for lane in Vec::from_iter(recovery.iter_members().map(|member| member.get_lane())) {
        let has_peers = config.lanes[lane.to_index()].members.len() > 1;
        finish_lane(lane, has_peers, &mut storage, &options.hasher, &mut recovery)?;
    }
    record_initial_comparisons(config, &recovery, &mut storage)?;
    storage.id_store.0.finish_replay()?;
    Ok((storage, recovery))
}

fn replay_log(
    directory: DataDirectory,
    options: &StorageOptions<'_>,
    mut id_store: DiskIdStore,
    recovery: &mut LaneRecovery,
) -> Result<LaneStorage, StorageError> {
    let (mut commands, mut index_result) = (Vec::new(), Ok(()));
    let (mut wal, wal_reader) = Wal::open_with_options(&directory, options.wal, &mut |record| {
        if index_result.is_ok() {
            recovery.restore_record(record, &mut commands);
            index_result =
                execute_id_commands(commands.drain(..), &options.hasher, &mut id_store).map(drop);
        }
    })?;
    index_result?;
    recovery.set_record_count(wal.get_record_count());
    let wal_maintainer = wal.take_maintainer();
    let fingerprint = recovery.get_directory().fingerprint;
    let proof_store = ProofStore::open(&*options.disk, options.path, fingerprint)?;
    Ok(LaneStorage { directory, wal, wal_reader, wal_maintainer, id_store, proof_store })
}

/// Inserts into the ID store the missing IDs of those entries of `lane` that replay has skipped.
fn finish_lane(
    lane: LaneId,
    has_peers: bool,
    LaneStorage { wal_reader, id_store, .. }: &mut LaneStorage,
    hasher: &IdHasher,
    recovery: &mut LaneRecovery,
) -> Result<(), StorageError> {
    let (base, indexed_through) = (wal_reader.get_base(lane), id_store.get_indexed_through(lane));
    let index = base.as_ref().map(|base| base.totals.last_batch_index).unwrap_or_default();
    if indexed_through < index && !has_peers {
        let cause = Box::new(StorageError::IdsLost { lane, index });
        return Err(StorageError::OnlyCopyLost { lane, cause });
    }
    let mut commands = Vec::new();
    let indexes = recovery.finish_lane(lane, base.as_deref(), indexed_through, &mut commands);
    let Some((mut index, last_index)) = indexes.map(RangeInclusive::into_inner) else {
        return Ok(());
    };
    while index <= last_index {
        for entry in wal_reader.read_entries(lane, index, last_index, REBUILD_READ_BYTES)? {
            recovery.restore_ids(&entry, &mut commands);
            index = entry.index.next();
        }
        execute_id_commands(commands.drain(..), hasher, id_store)?;
    }
    execute_id_commands(commands, hasher, id_store)?;
    // Trimming relies on the IDs of the stored checkpoint being durable.
    Ok(id_store.flush_batches()?)
}
