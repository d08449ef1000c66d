//! The reasons why a history cannot be checked.

use std::io;
use std::path::{Path, PathBuf};

/// The reason why a history cannot be checked. A broken promise is a finding, not an error.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("cannot read {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path}, line {line}: {reason}")]
    MalformedLine { path: PathBuf, line: u64, reason: String },
    #[error("{path}, block at byte offset {offset}: {reason}")]
    MalformedBlock { path: PathBuf, offset: u64, reason: String },
    #[error("{path}: expected a file name of the form {pattern}")]
    MalformedFileName { path: PathBuf, pattern: String },
}

impl CheckError {
    pub(crate) fn from_io(path: &Path, cause: io::Error) -> CheckError {
        CheckError::Io { path: path.to_owned(), cause }
    }
}
