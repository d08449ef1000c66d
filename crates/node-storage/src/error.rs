//! The reasons why a node cannot use its data directory.

use std::io::ErrorKind;
use std::path::PathBuf;

use lanecast_protocol::{LaneId, LogIndex, NodeId};
use lanecast_storage::{DataDirectoryError, IdIndexError, WalError};

use crate::ReplicaError;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(transparent)]
    Sync(std::io::Error),
    #[error("the credentials of a node with the role lane must include the ID hash key")]
    MissingIdHashKey,
    #[error(
        "the ID index in {0} was written under another key than the node's id-hash-key; if that \
         file differs from that of the other lane nodes, replace it; otherwise start the node while \
         its lane peers run, or move id-index/ out of the data directory, to rebuild the index"
    )]
    IndexKeyMismatch(PathBuf),
    #[error("this node is the only member of lane {lane}, so no peer can replace its data")]
    OnlyCopyLost {
        lane: LaneId,
        #[source]
        cause: Box<StorageError>,
    },
    #[error("the ID index lacks the IDs of lane {lane} through index={index}, which is trimmed")]
    IdsLost { lane: LaneId, index: LogIndex },
    #[error(
        "the data directory is from before the last restore in the cluster file; run `lanecast \
         restore apply` if it was inspected for that restore or is a replica's, and otherwise empty it"
    )]
    UnrestoredData,
    #[error(
        "the data directory is from a restore with generation_id={generation_id}, which the cluster \
         file does not list; install the current file"
    )]
    UnlistedRestore { generation_id: u64 },
    #[error(
        "data directory {0} was inspected for a restore; run `lanecast restore apply`. To abandon a \
         restore that has no manifest yet, delete all inventories, and then its file restore-nonce"
    )]
    InspectedDirectory(PathBuf),
    #[error(
        "the data directory of node_id={0} has changed since its inspection; extract the backup \
         into empty directories, and only then inspect every node and plan again"
    )]
    ChangedBackup(NodeId),
    #[error(
        "version 0.3.0 has restored data directory {0}, and has not finished its backup check; start \
         the node empty if the cluster orders, and otherwise restore the backup again"
    )]
    UncheckedRestore(PathBuf),
    #[error(
        "the restore of data directory {0} is incomplete; repeat the restore command, or empty it"
    )]
    IncompleteRestore(PathBuf),
    #[error(
        "data directory {0} holds a log or a snapshot, perhaps of transactions that the archive \
         lacks; move it aside"
    )]
    UsedDirectory(PathBuf),
    #[error(
        "the node has never run in data directory {0}, so that is no backup; extract one, or empty it"
    )]
    UnusedBackup(PathBuf),
    #[error("{0} is damaged, so the restored logs cannot be checked; start the node empty")]
    DamagedRestoreRecord(PathBuf),
    #[error(
        "the disk proof of an earlier process can be neither updated nor removed, and would match a \
         later rollback; make its directory writable, or remove the file"
    )]
    StaleProof(#[source] std::io::Error),
    #[error(transparent)]
    DataDirectory(#[from] DataDirectoryError),
    #[error(transparent)]
    Wal(#[from] WalError),
    #[error(transparent)]
    IdIndex(#[from] IdIndexError),
    #[error(transparent)]
    Replica(#[from] ReplicaError),
}

impl StorageError {
    /// Returns whether the node should start again by itself: recovery repairs damaged data, and a
    /// full disk may get space. After any other error, a failed sync included, it stays stopped.
    pub fn is_recoverable(&self) -> bool {
        let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        match self {
            StorageError::Wal(WalError::OutOfSpace { .. })
            | StorageError::DataDirectory(DataDirectoryError::Wal(WalError::OutOfSpace {
                ..
            }))
            | StorageError::Replica(ReplicaError::CheckpointRequested)
            | StorageError::IdIndex(IdIndexError::Corrupt { .. }) => true,
            StorageError::IdIndex(IdIndexError::Io { cause, .. }) => is_full(cause.kind()),
            StorageError::Replica(ReplicaError::File { source, .. }) => is_full(source.kind()),
            StorageError::DataDirectory(DataDirectoryError::Io { error, .. }) => {
                is_full(error.kind())
            }
            _ => self.is_data_loss(),
        }
    }

    /// Returns whether the data directory is empty, or lacks data that it had synced.
    pub(crate) fn is_data_loss(&self) -> bool {
        match self {
            StorageError::Wal(error) => error.is_data_loss(),
            StorageError::DataDirectory(error) => error.is_data_loss(),
            _ => false,
        }
    }
}
