//! The errors of the write-ahead log.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use lanecast_protocol::{LaneCheckpoint, LaneId, LogIndex};

/// The reason why the write-ahead log cannot be opened, written or read.
#[derive(Debug, thiserror::Error)]
pub enum WalError {
    #[error("write-ahead log {path} is already open")]
    Locked { path: PathBuf },
    #[error("write-ahead log is incomplete: {path} is missing")]
    Missing { path: PathBuf },
    #[error("write-ahead log is damaged in {path} at offset={offset}: {reason}")]
    Damaged { path: PathBuf, offset: u64, reason: String },
    #[error("segment {path} has {field}={actual}; expected {expected}")]
    ForeignSegment { path: PathBuf, field: &'static str, expected: String, actual: String },
    #[error("cannot {operation} {path}: the disk is full ({error})")]
    OutOfSpace { operation: &'static str, path: PathBuf, error: io::Error },
    #[error("cannot {operation} {path}: {error}")]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    #[error("write-ahead log is unusable after an earlier error: {cause}")]
    Poisoned { cause: String },
    #[error("entry index={index} of lane={lane} leaves a gap after last_index={last_index}")]
    IndexGap { lane: LaneId, index: LogIndex, last_index: LogIndex },
    #[error("entry index={index} of lane={lane} is corrupt in this process's memory")]
    CorruptEntry { lane: LaneId, index: LogIndex },
    #[error("entries {first}..={last} of lane={lane} are not within the synced 1..={last_index}")]
    OutOfRange { lane: LaneId, first: LogIndex, last: LogIndex, last_index: LogIndex },
    #[error("entry index={index} of lane={} is trimmed, through {}", base.lane, base.point.id.index)]
    Trimmed { index: LogIndex, base: Box<LaneCheckpoint> },
}

impl WalError {
    /// Returns whether data that was synced is missing or damaged.
    pub fn is_data_loss(&self) -> bool {
        matches!(self, WalError::Missing { .. } | WalError::Damaged { .. })
    }
}

/// Adds the operation and the path to an I/O error.
pub(super) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, WalError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, WalError> {
        self.map_err(|error| {
            let path = path.to_owned();
            match error.kind() {
                ErrorKind::NotFound => WalError::Missing { path },
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                    WalError::OutOfSpace { operation, path, error }
                }
                _ => WalError::Io { operation, path, error },
            }
        })
    }
}
