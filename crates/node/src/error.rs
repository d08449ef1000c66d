//! The reasons why a node stops.

use lanecast_node_storage::{ReplicaError, StorageError};
use lanecast_storage::{DataDirectoryError, IdIndexError, WalError};
use lanecast_transport::SetupError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("the cluster file has no node named {0:?}")]
    UnknownNode(String),
    #[error(
        "the cluster file has settings.state_machine={configured:?}, but this node's data belongs to \
         {stored:?}; the key cannot change, because final results would change with it. Set it back, or \
         empty the data directory if the node has never joined the cluster"
    )]
    OtherStateMachine { configured: String, stored: String },
    #[error(
        "this node's data is of an earlier release, which did not record settings.state_machine, and {cause}. \
         Start the node once with LANECAST_PREVIOUS_STATE_MACHINE set to the value with which that release \
         ran, which is \"ledger\" by default"
    )]
    UnknownStateMachine { cause: String },
    #[error("thread {0:?} panicked")]
    ThreadPanicked(&'static str),
    #[error("cannot create a thread, runtime or timer")]
    Runtime(#[from] std::io::Error),
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl NodeError {
    /// Returns whether the node should start again by itself; see [`StorageError::is_recoverable`].
    pub fn is_recoverable(&self) -> bool {
        matches!(self, NodeError::Storage(error) if error.is_recoverable())
    }
}

impl From<DataDirectoryError> for NodeError {
    fn from(error: DataDirectoryError) -> NodeError {
        NodeError::Storage(error.into())
    }
}

impl From<IdIndexError> for NodeError {
    fn from(error: IdIndexError) -> NodeError {
        NodeError::Storage(error.into())
    }
}

impl From<ReplicaError> for NodeError {
    fn from(error: ReplicaError) -> NodeError {
        NodeError::Storage(error.into())
    }
}

impl From<WalError> for NodeError {
    fn from(error: WalError) -> NodeError {
        NodeError::Storage(error.into())
    }
}
