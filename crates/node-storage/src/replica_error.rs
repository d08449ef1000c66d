//! The reasons why a replica cannot start or continue.

use std::io;
use std::path::{Path, PathBuf};

/// The reason why a replica stopped.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    #[error("the cluster file has no node {0} with the role replica")]
    UnknownReplica(String),
    #[error("another replica process has locked {}", .0.display())]
    Locked(PathBuf),
    #[error("cannot access {}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("the replica loads a checkpoint of the archive at its next start")]
    CheckpointRequested,
    #[error("cannot start the replica's async runtime")]
    Runtime(#[source] io::Error),
    #[error("cannot start a thread of the replica")]
    Thread(#[source] io::Error),
}

impl ReplicaError {
    /// Returns a function that attributes an I/O error to `path`.
    pub fn wrap_file_error(path: &Path) -> impl FnOnce(io::Error) -> ReplicaError {
        move |source| ReplicaError::File { path: path.to_owned(), source }
    }
}
