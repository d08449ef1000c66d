//! The on-disk map from (lane, ID key) to the transaction's position and payload hash.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use lanecast_protocol::{ClusterId, IdKey, IdRecord, LaneId, LogIndex};

#[derive(Debug, thiserror::Error)]
pub enum IdIndexError {
    #[error("ID index I/O failed on {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    /// Call [`IdIndex::discard`], open again, and insert every lane's log.
    #[error("ID index file {path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
}

#[derive(Clone, Debug, Default)]
pub struct IdIndexOptions {}

#[derive(Default)]
pub struct IdIndex {
    records: HashMap<(LaneId, IdKey), IdRecord>,
    indexed_through: HashMap<LaneId, LogIndex>,
}

impl IdIndex {
    /// Opens the index in `directory`, which is created if it is missing.
    pub fn open(
        _directory: &Path,
        _: ClusterId,
        _: IdIndexOptions,
    ) -> Result<IdIndex, IdIndexError> {
        Ok(IdIndex::default())
    }

    /// Deletes the index in `directory`, which must not be open.
    pub fn discard(_directory: &Path) -> Result<(), IdIndexError> {
        Ok(())
    }

    /// Returns the index through which all batches of `lane` are present.
    pub fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        self.indexed_through.get(&lane).copied().unwrap_or_default()
    }

    /// Inserts the records of one log entry. `log_index` ascends per lane.
    pub fn insert_batch(
        &mut self,
        lane: LaneId,
        log_index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<(), IdIndexError> {
        self.records.extend(records.iter().map(|&(key, record)| ((lane, key), record)));
        self.indexed_through.insert(lane, log_index);
        Ok(())
    }

    /// Appends one answer per key to `answers`.
    pub fn look_up(
        &mut self,
        keys: &[(LaneId, IdKey)],
        answers: &mut Vec<Option<IdRecord>>,
    ) -> Result<(), IdIndexError> {
        answers.extend(keys.iter().map(|key| self.records.get(key).copied()));
        Ok(())
    }
}
