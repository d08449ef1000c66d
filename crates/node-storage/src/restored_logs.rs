//! The file in which a cold restore records where the logs of a lane node ended.
//!
//! It has the format version and [`RestoredLogs`] in the postcard format, and then their CRC-32C. It is
//! in `wal/`, so a node that replaces a damaged log loses this description of it too.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use lanecast_lane::consensus::Member;
use lanecast_protocol::{BackupTerm, ClusterConfig, LaneId, LogEnd, Restore, Round, Term};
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

/// The rounds that a member's own log had closed at the restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredRounds {
    pub committed: Round,
    pub last: Round,
}

/// When a directory was last written, as rounds of the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRounds {
    /// The result of [`crate::load_start_round`].
    pub start: Option<Round>,
    /// The last round through which the logs state positions.
    pub complete: Round,
}

/// The lowest term and the shortest log that a member has helped to elect in this generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowestVote {
    pub term: Term,
    pub candidate_end: LogEnd,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredLog {
    /// The end of the member's own log at the restore.
    pub end: LogEnd,
    pub rounds: RestoredRounds,
    /// Each vote of the member in this generation is in a later term, and for a log that reaches this: its
    /// own, or a prefix of a peer's.
    pub election_bound: LogBound,
    pub lowest_vote: Option<LowestVote>,
    /// The longest restored log that the lane is known to have committed in this generation.
    pub committed_bound: Option<LogBound>,
}

impl RestoredLog {
    pub fn new(member: &Member) -> RestoredLog {
        let (term, log) = (member.get_term(), member.get_log());
        let last = log.get_last();
        let end = last.to_log_end();
        let election_bound = LogBound { term, end, round: last.round };
        let commit = log.get_point(log.get_commit_index()).expect("commit_index is cached");
        let rounds = RestoredRounds { committed: commit.round, last: last.round };
        RestoredLog { end, rounds, election_bound, ..RestoredLog::default() }
    }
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
    /// Whether the logs state more of the order than the epoch does.
    pub is_after_epoch: bool,
    /// That of the epoch, if it states one.
    pub backup_term: Option<BackupTerm>,
    pub lanes: BTreeMap<LaneId, RestoredLog>,
    pub run: RunRounds,
}

impl RestoredLogs {
    /// Returns what a node compares with its peers before its `members`, which have the order of
    /// `source_generation_id`, take part in the generation of `restore`. Returns `None` without members.
    pub fn new(
        config: &ClusterConfig,
        restore: &Restore,
        source_generation_id: Option<u64>,
        members: &[&Member],
        start_round: Option<Round>,
    ) -> Option<RestoredLogs> {
        let point = members.iter().map(|member| member.get_log().find_last_order_point()).max()?;
        let source_id = config.filter_listed_generation(source_generation_id);
        let lead = restore.compute_backup_lead(source_id, point.round).unwrap_or(0);
        let epoch_round = Round(point.round.0.saturating_add_signed(-lead));
        Some(RestoredLogs {
            generation_id: restore.generation_id?,
            source_generation_id,
            is_unchecked: true,
            complete_round: point.round.max(epoch_round),
            is_after_epoch: restore.is_after_backup(source_id, point),
            backup_term: restore.find_backup_term(source_id, config.lanes.len()),
            lanes: members
                .iter()
                .map(|member| (member.get_lane(), RestoredLog::new(member)))
                .collect(),
            run: RunRounds { start: start_round, complete: point.round },
        })
    }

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
