//! Lookups by transaction ID: the statuses that a client receives, and the queries of a gateway to
//! a lane's leader.

use serde::{Deserialize, Serialize};

use crate::{Batch, CommitTime, LaneId, LogIndex, Position, ResultCode, Round, Term};

/// The most IDs in one [`crate::Request::LookUp`].
pub const LOOKUP_ID_COUNT_MAX: usize = 8192;
/// The most IDs in one [`IdQuery`]. A transaction waits for at most this many reads of the ID index.
pub const QUERY_ID_COUNT_MAX: usize = 128;
/// The cost against rate limits, in IDs, of an [`IdQuery`] with fewer IDs than this.
pub const QUERY_COST_MIN: u32 = 8;

/// What the cluster knows about one transaction ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdStatus {
    /// The ID is at `position`. `result` is `None` if no replica gave it in time. `time` is `None`
    /// then too, and for a position from before the cluster had commit times.
    Final { position: Position, result: Option<ResultCode>, time: Option<CommitTime> },
    /// A leader has admitted the ID. It gets a position soon, unless a failover discards it.
    Pending,
    /// The ID is at no position below `as_of`, and was not acknowledged before the lookup began.
    /// An attempt that is still in flight may yet be ordered.
    NotSeen { as_of: Position },
    /// The ID is below the expiry horizon and has no record. It may have been ordered.
    Expired,
    /// The ID's lane gave no confirmed answer. This says nothing about the ID.
    Unavailable,
}

impl IdStatus {
    /// Returns the name used in command output.
    pub fn get_name(self) -> &'static str {
        match self {
            IdStatus::Final { .. } => "final",
            IdStatus::Pending => "pending",
            IdStatus::NotSeen { .. } => "not_seen",
            IdStatus::Expired => "expired",
            IdStatus::Unavailable => "unavailable",
        }
    }
}

/// Asks the leader of `lane` for the IDs of `batch`, whose payloads are empty. An empty `batch` asks
/// only for a [`ReadConfirmation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdQuery {
    pub request_id: u64,
    pub lane: LaneId,
    #[serde(skip)]
    pub batch: Batch,
}

impl IdQuery {
    /// Returns what this query counts against rate limits, in IDs.
    pub fn get_cost(&self) -> u32 {
        self.batch.get_count().max(QUERY_COST_MIN)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdQueryReply {
    pub request_id: u64,
    /// One element per ID, or none if the node refuses the query.
    pub query_results: Vec<IdQueryResult>,
    pub confirmation: Option<ReadConfirmation>,
}

/// What one lane member holds for an ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdQueryResult {
    Final(Position),
    /// The ID is transaction `offset` of the entry (`term`, `index`), which may yet be overwritten.
    Pending {
        term: Term,
        index: LogIndex,
        offset: u32,
    },
    /// The leader's log lacks the ID. That counts only with a [`ReadConfirmation`].
    Absent,
    Expired,
    Unavailable,
    /// As `Absent`, for an ID without a date whose client's IDs have dates. It may be ordered under one.
    AbsentWithoutDate,
}

/// A leader's state when it read its log. It has since committed a newer entry of the same term, so
/// that log held every entry that was committed by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadConfirmation {
    /// No later round was complete.
    pub closed_round: Round,
    /// The end of the order as the leader knew it.
    pub end: Position,
}
