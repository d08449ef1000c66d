//! What stands in for the start of a lane's log.

use serde::{Deserialize, Serialize};

use crate::{BatchHeader, IdExpiry, LaneId, LogIndex, LogPoint, MemberId, OrderPoint, WalRecord};

/// Totals over a committed log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommittedTotals {
    pub order_point: OrderPoint,
    pub low_watermark: OrderPoint,
    pub transaction_count: u64,
    pub term_count: u64,
    /// The last entry that holds a batch, or 0.
    pub last_batch_index: LogIndex,
    /// The union of each [`crate::Progress::id_expiry`].
    pub id_expiry: IdExpiry,
}

/// The state that replay needs to continue one lane after the committed entry `point`, given an ID
/// index that holds the lane's batches through `totals.last_batch_index`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneCheckpoint {
    pub lane: LaneId,
    pub point: LogPoint,
    /// The voters in force at `point`, as in [`crate::Entry::voters`].
    pub voters: Box<[MemberId]>,
    /// The index at which `voters` took effect.
    pub voters_index: LogIndex,
    pub totals: CommittedTotals,
    /// The batches through `point` whose round is after `totals.low_watermark.round`.
    pub headers: Vec<BatchHeader>,
}

/// Replaces the first `record_count` records of a node's write-ahead log, together with their
/// entries that follow each lane's checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCheckpoint {
    pub record_count: u64,
    /// The node's identity, and the terms and one checkpoint of each of its lanes. No entries.
    pub records: Vec<WalRecord>,
}

impl NodeCheckpoint {
    pub fn iter_lane_checkpoints(&self) -> impl Iterator<Item = &LaneCheckpoint> {
        self.records.iter().filter_map(|record| match record {
            WalRecord::Checkpoint(checkpoint) => Some(&**checkpoint),
            _ => None,
        })
    }
}
