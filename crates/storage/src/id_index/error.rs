//! The errors of the ID index.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_protocol::{ClusterId, LaneId, LogIndex};

use crate::disk::is_media_error;

pub(super) type Result<T> = std::result::Result<T, IdIndexError>;

/// Why an operation on the ID index failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum IdIndexError {
    #[error("ID index I/O failed on {path}: {cause}")]
    Io { path: PathBuf, cause: Arc<io::Error> },
    /// Recover by dropping the index, calling [`set_aside`](super::IdIndex::set_aside), opening it
    /// again and inserting every lane's log. Until then, opening it returns this error.
    #[error("ID index file {path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    #[error("ID index file {path} belongs to cluster {actual}, expected cluster {expected}")]
    ClusterMismatch { path: PathBuf, expected: ClusterId, actual: ClusterId },
    #[error("ID index file {path} has format version {actual}, expected version {expected}")]
    UnsupportedVersion { path: PathBuf, expected: u16, actual: u16 },
    #[error("log_index {log_index} of lane {lane} is not above indexed_through {indexed_through}")]
    BatchOutOfOrder { lane: LaneId, log_index: LogIndex, indexed_through: LogIndex },
}

impl IdIndexError {
    pub(super) fn from_corruption(path: &Path, reason: impl Into<String>) -> IdIndexError {
        IdIndexError::Corrupt { path: path.to_owned(), reason: reason.into() }
    }
}

/// Converts an I/O error into an [`IdIndexError`] that names the file.
pub(super) trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
    /// For the result of a read, where data that the device has lost is corruption.
    fn with_read_path(self, path: &Path) -> Result<T>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| IdIndexError::Io { path: path.to_owned(), cause: Arc::new(cause) })
    }

    fn with_read_path(self, path: &Path) -> Result<T> {
        match self {
            Err(error) if is_media_error(&error) => {
                Err(IdIndexError::from_corruption(path, error.to_string()))
            }
            result => result.with_path(path),
        }
    }
}
