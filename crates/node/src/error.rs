//! The reasons why a node stops.

use lanecast_replica::ReplicaError;
use lanecast_storage::{DataDirectoryError, IdIndexError, WalError};
use lanecast_transport::SetupError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("the cluster file has no node named {0:?}")]
    UnknownNode(String),
    #[error("the credentials of a node with the role lane must include the ID hash key")]
    MissingIdHashKey,
    #[error("thread {0:?} panicked")]
    ThreadPanicked(&'static str),
    #[error("cannot create a thread, runtime or timer")]
    Runtime(#[from] std::io::Error),
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error(transparent)]
    DataDirectory(#[from] DataDirectoryError),
    #[error(transparent)]
    Wal(#[from] WalError),
    #[error(transparent)]
    IdIndex(#[from] IdIndexError),
    #[error(transparent)]
    Replica(#[from] ReplicaError),
}
