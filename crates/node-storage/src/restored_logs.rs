//! The file in which a cold restore records where the logs of a lane node ended.
//!
//! It has the format version and [`RestoredLogs`] in the postcard format, and then their CRC-32C. It is
//! in `wal/`, so a node that replaces a damaged log loses this description of it too.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use lanecast_protocol::{LaneId, LogEnd, Round, Term};
use lanecast_storage::disk::{SystemDisk, is_media_error, read_file, write_file_atomically};
use lanecast_storage::{DataDirectoryError, GenerationFile};
use serde::{Deserialize, Serialize};

use crate::StorageError;

const RELATIVE_PATH: &str = "wal/restored";
const FORMAT_VERSION: u32 = 1;
const FILE_BYTES_MAX: usize = 1 << 20;

/// How far a lane has progressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBound {
    /// The highest term that was voted in.
    pub term: Term,
    pub end: LogEnd,
    /// The last closed round.
    pub round: Round,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredLog {
    /// The end of the member's own log at the restore.
    pub end: LogEnd,
    /// The member helps to elect only a log that reaches this: its own, or a prefix of a peer's.
    pub election_bound: LogBound,
    /// Whether the lane has committed the end of `election_bound` in this generation.
    pub is_committed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredLogs {
    pub generation_id: u64,
    /// The restored generation whose order the logs had before.
    pub source_generation_id: Option<u64>,
    /// Whether the node has yet to compare its logs with those of the other lane nodes.
    pub is_unchecked: bool,
    /// The last round through which the logs or the epoch state positions.
    pub complete_round: Round,
    pub lanes: BTreeMap<LaneId, RestoredLog>,
}

impl RestoredLogs {
    /// Returns `None` unless a cold restore has moved the logs in `data_directory` to `generation_id`.
    pub fn load(data_directory: &Path, generation_id: u64) -> Result<Option<Self>, StorageError> {
        let path = data_directory.join(RELATIVE_PATH);
        let bytes = match read_file(&SystemDisk, &path, FILE_BYTES_MAX) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if is_media_error(&error) => Vec::new(),
            Err(error) => return Err(DataDirectoryError::Io { path, error }.into()),
        };
        let body = (bytes.split_last_chunk())
            .filter(|(body, checksum)| crc32_iscsi(body).to_le_bytes() == **checksum);
        if let Some(Ok((FORMAT_VERSION, logs))) =
            body.map(|(body, _)| postcard::from_bytes::<(u32, Self)>(body))
        {
            return Ok(Some(logs).filter(|logs| logs.generation_id == generation_id));
        }
        // A node that has followed a leader of the generation has passed its check.
        let restores = GenerationFile::new(Arc::new(SystemDisk), data_directory).load_epochs()?;
        match restores.iter().any(|restore| restore.generation_id == Some(generation_id)) {
            true => Ok(None),
            false => Err(StorageError::DamagedRestoreRecord(path)),
        }
    }

    pub fn write_file(&self, data_directory: &Path) -> Result<(), StorageError> {
        let path = data_directory.join(RELATIVE_PATH);
        let mut bytes =
            postcard::to_vec(&(FORMAT_VERSION, self)).expect("the logs are serializable");
        bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
        write_file_atomically(&SystemDisk, &path, &bytes)
            .map_err(|error| DataDirectoryError::Io { path, error }.into())
    }
}
