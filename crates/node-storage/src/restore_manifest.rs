//! The inventories of a restore's directories, and the one manifest that is planned from them. No I/O.
//!
//! Each file has the format version and its record in the postcard format, and then their CRC-32C.

use std::collections::BTreeMap;

use crc_fast::crc32_iscsi;
use lanecast_lane::{LaneSource, LogInventory, RestorePlan, RestoreRefusal, plan_restore};
use lanecast_protocol::{ClusterConfig, ClusterId, EntryId, NodeId, Position, Restore};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{StorageError, StoredEpochs};

const FORMAT_VERSION: u32 = 1;

/// What `lanecast restore inspect` has found in the directory of one lane node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub cluster_id: ClusterId,
    /// The last epoch in the cluster file at the inspection.
    pub epoch: u64,
    pub node: NodeId,
    /// The result of [`crate::RestoreNonce::store_nonce`].
    pub token: u64,
    /// The node's address, if that is of the inspected machine and no process listens on it.
    pub fenced_address: Option<String>,
    /// `None` for an empty directory.
    pub backup: Option<BackupInventory>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupInventory {
    pub epochs: StoredEpochs,
    pub logs: Vec<LogInventory>,
}

impl BackupInventory {
    /// It omits the logs without entries, which depend on the lane members in the cluster file.
    fn compute_checksum(&self) -> u32 {
        let logs = Vec::from_iter(self.logs.iter().filter(|log| log.get_last().id.index.0 > 0));
        crc32_iscsi(&postcard::to_vec(&(&self.epochs, logs)).expect("an inventory is serializable"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreManifest {
    /// The entry of the cluster file that commits this manifest.
    pub restore: Restore,
    /// Those of the inspected directories. Every other lane node must start empty.
    pub tokens: BTreeMap<NodeId, u64>,
    /// Indexed by lane. It is empty for a restore from the archive.
    pub sources: Vec<LaneSource>,
    /// Those of the inventories that have a backup.
    checksums: BTreeMap<NodeId, u32>,
}

impl RestoreManifest {
    pub fn new(restore: Restore, inventories: &[Inventory], sources: Vec<LaneSource>) -> Self {
        let tokens = inventories.iter().map(|inventory| (inventory.node, inventory.token));
        let checksums = (inventories.iter())
            .filter_map(|item| Some((item.node, item.backup.as_ref()?.compute_checksum())));
        RestoreManifest {
            restore,
            tokens: tokens.collect(),
            sources,
            checksums: checksums.collect(),
        }
    }

    /// Fails unless this manifest was planned with `backup` as the contents of the directory of `node`. Files
    /// that are extracted into an inspected directory leave its token unchanged.
    pub fn check_contents(
        &self,
        node: NodeId,
        backup: Option<&BackupInventory>,
    ) -> Result<(), StorageError> {
        match self.checksums.get(&node).copied() == backup.map(BackupInventory::compute_checksum) {
            true => Ok(()),
            false => Err(StorageError::ChangedBackup(node)),
        }
    }

    pub fn get_generation_id(&self) -> u64 {
        self.restore.generation_id.expect("the restore starts a generation")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupRefusal {
    /// The directories of these nodes are of different generations, or a forced recovery separates them.
    OtherEpoch(NodeId, NodeId),
    Logs(RestoreRefusal),
}

/// Omits the backup of a node without lanes that precedes a forced recovery. A node records one only while it votes.
pub(crate) fn list_current_backups<'a>(
    config: &ClusterConfig,
    inventories: &'a [Inventory],
) -> Vec<(NodeId, &'a BackupInventory)> {
    let backups = inventories.iter().filter_map(|item| Some((item.node, item.backup.as_ref()?)));
    let is_outdated = |node, backup: &BackupInventory| {
        config.lanes.iter().all(|lane| !lane.members.contains(&node))
            && backups.clone().any(|(_, other)| backup.epochs.is_before(&other.epochs))
    };
    backups.clone().filter(|&(node, backup)| !is_outdated(node, backup)).collect()
}

/// Returns the plan for a cold backup, and the first position of the last epoch of `config` that it may lose.
/// `archived_entries` has the archive's last entry of each lane, or is empty.
pub fn plan_backup_restore(
    config: &ClusterConfig,
    inventories: &[Inventory],
    archived_entries: &[EntryId],
) -> Result<(RestorePlan, Position), BackupRefusal> {
    let backups = list_current_backups(config, inventories).into_iter();
    // A node without entries may not have learned its generation.
    let mut used_backups = (backups.clone())
        .filter(|(_, backup)| backup.logs.iter().any(|log| log.get_last().id.index.0 > 0));
    let first = used_backups.next();
    if let Some((first_node, first)) = first
        && let Some((node, _)) =
            used_backups.find(|(_, other)| !other.epochs.is_same(&first.epochs))
    {
        return Err(BackupRefusal::OtherEpoch(first_node, node));
    }
    let logs = Vec::from_iter(backups.flat_map(|(_, backup)| &backup.logs));
    let plan = plan_restore(config, &logs, archived_entries).map_err(BackupRefusal::Logs)?;
    let end = plan.confirmed_end;
    let position = first.map(|(_, backup)| backup.epochs.find_first_lost_position(config, end));
    Ok((plan, position.unwrap_or_default()))
}

pub fn encode_restore_file(record: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_vec(&(FORMAT_VERSION, record)).expect("a record is serializable");
    bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
    bytes
}

/// Returns the record at the start of `bytes`, or `None` if they are damaged or of another format version.
pub fn decode_restore_file<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let body = (crc32_iscsi(body).to_le_bytes() == *checksum).then_some(body)?;
    let ((version, record), _) = postcard::take_from_bytes::<(u32, T)>(body).ok()?;
    (version == FORMAT_VERSION).then_some(record)
}
