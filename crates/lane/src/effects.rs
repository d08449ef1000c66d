//! The effects that a [`crate::LaneHost`] returns to its caller, and their completions.

use lanecast_merge::StreamKey;
use lanecast_protocol::{
    Entry, IdChunk, IdGap, ImportState, LaneCheckpoint, LaneId, LogIndex, NodeId, Outbox,
    Timestamp, WalRecord,
};

use crate::consensus::SyncToken;
use crate::id_command::AdmissionLookupReply;
use crate::id_query::ClientLookup;
use crate::{IdCommand, Maintenance, TransferCommand};

#[derive(Debug, Default)]
pub struct Effects {
    pub outbox: Outbox,
    pub wal_write: WalWrite,
    /// Execute these in order, and return their completions in the same order.
    pub id_commands: Vec<IdCommand>,
    pub disk_reads: Vec<DiskRead>,
    pub transfer_commands: Vec<TransferCommand>,
    /// At most one is outstanding.
    pub maintenance: Option<Maintenance>,
}

/// Append and sync `records`, then return `tokens` in [`Completion::Synced`]. Writes complete in
/// order.
#[derive(Debug, Default)]
pub struct WalWrite {
    pub records: Vec<WalRecord>,
    pub tokens: Vec<WriteToken>,
}

#[derive(Clone, Copy, Debug)]
pub struct WriteToken {
    /// Absent for a record of the node itself.
    pub(crate) lane_write: Option<LaneWrite>,
    /// The number of records in the write-ahead log once this write is synced.
    pub(crate) record_count: u64,
    pub(crate) queued_at: Timestamp,
    /// When the record was handed to the write-ahead log.
    pub(crate) submitted_at: Timestamp,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LaneWrite {
    pub lane: LaneId,
    pub token: SyncToken,
    pub byte_count: usize,
}

/// Read committed entries from `first_index`, until `last_index` or `bytes_max`.
#[derive(Clone, Copy, Debug)]
pub struct DiskRead {
    pub lane: LaneId,
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub bytes_max: usize,
    pub(crate) consumer: Consumer,
    /// Whether the followers' budget is charged for the read.
    pub(crate) is_paced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consumer {
    Follower(NodeId),
    /// The hole of a follower.
    Backlog(NodeId),
    Feed(StreamKey),
}

#[derive(Debug)]
pub enum Completion {
    Synced(Vec<WriteToken>),
    Read {
        read: DiskRead,
        entries: Vec<Entry>,
    },
    /// The first entry of `read` is trimmed. The log starts after `base`.
    ReadTrimmed {
        read: DiskRead,
        base: Box<LaneCheckpoint>,
    },
    /// The write-ahead log has started or stopped waiting for free space.
    DiskSpace {
        is_full: bool,
    },
    /// The result of [`IdCommand::Expire`].
    Expired,
    /// The write-ahead log no longer holds the entries of `lane` below `first_index`.
    Trimmed {
        lane: LaneId,
        first_index: LogIndex,
    },
    Maintained {
        is_scrubbed: bool,
        /// Whether the write-ahead log will soon wait for free space, unless it is trimmed.
        is_space_low: bool,
    },
    /// The result of [`IdCommand::ListDurable`].
    DurableIndexes(Vec<(LaneId, LogIndex)>),
    AdmissionLookup(AdmissionLookupReply),
    ClientLookup(ClientLookup),
    /// The result of [`IdCommand::RecordGap`]: all gaps of `lane`.
    GapRecorded {
        lane: LaneId,
        gaps: Vec<IdGap>,
    },
    Exported {
        lane: LaneId,
        peer: NodeId,
        chunk: Option<Box<IdChunk>>,
    },
    Imported {
        gap: IdGap,
        state: ImportState,
    },
    Inserted {
        lane: LaneId,
        index: LogIndex,
        byte_count: usize,
    },
}
