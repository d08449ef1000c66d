//! Messages between a client and a node. Variants are encoded by index, so never reorder them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{PAYLOAD_BYTES_MAX, TRANSACTION_ID_BYTES_MAX};
use crate::{
    AnswerChecksum, Batch, BusinessDate, CommitTime, EntryId, Epoch, IdStatus, IdTime, Message,
    Position, ProcessStatus, ResultCode, RoleStatus, Round, SnapshotManifest, SubmitChecksum,
    Timestamp,
};

/// A client's own label for one attempt to submit one transaction, echoed in the answers.
pub type AttemptTag = u64;

/// The retry hints for a full queue, and for a cluster that cannot order transactions.
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(100);
const OUTAGE_RETRY_DELAY: Duration = Duration::from_millis(200);

/// A frame from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To a gateway: `tags` has one element per transaction of `batch`, which must fit the session's
    /// [`Credit`]. An empty one asks for credit.
    Submit {
        tags: Vec<AttemptTag>,
        #[serde(skip)]
        batch: Batch,
    },
    /// To any role.
    Status,
    /// To a replica: answer `request` from a state that has applied all positions below
    /// `min_position`. Queries of one session are answered in order.
    Query { min_position: Position, request: Vec<u8> },
    /// To a replica: stream the visible transactions from position `from` until the session closes.
    /// `epoch` must be the current one; an earlier one gets [`ErrorKind::Restored`].
    Tail { from: Position, epoch: Epoch },
    /// To a replica, without a response: this session's later queries and tails are for the state
    /// machine `name`, not the cluster's `settings.state_machine`.
    SelectStateMachine { name: String },
    /// To a gateway, behind a `Submit`: `sent_at` is any time on the client's clock. A
    /// [`Response::Cutoff`] may accompany the next answers.
    CutoffProbe { sent_at: Timestamp },
    /// From the operator to a lane node, without a response: raise the expiry horizon of the lanes
    /// that it leads. [`crate::MemberStatus::expiry_horizon`] shows when that has committed.
    ExpireIds { horizon: IdTime },
    /// To a replica, from the operator: take a snapshot at `round`, or as soon as possible after it.
    Snapshot { round: Round },
    /// To a gateway: the records of `batch` have one `client_id` and empty payloads. Send the next
    /// `LookUp` or `Head` of a session only after the response, since responses are not in order.
    LookUp {
        #[serde(skip)]
        batch: Batch,
    },
    /// To a gateway: asks for an end of the order above every position acknowledged so far.
    Head,
    /// To any role. The transport answers it, before any other pending request.
    ProcessStatus,
    /// To a replica, without a response: the client has consumed a tail through its
    /// [`Response::TailPing`].
    TailPong,
    /// To a replica: a `Query` that is answered only while `epoch` is the current one. An earlier one
    /// gets [`ErrorKind::Restored`]. Send it only while the session has no unanswered query.
    EpochQuery { min_position: Position, request: Vec<u8>, epoch: Epoch },
    /// To a gateway or a lane node: asks for the committed entries that its summaries have named.
    Frontiers,
    /// To any role, without a response: from now on the transport sends a [`Response::Receipt`] while a
    /// frame of this session arrives slowly, or a replica works toward the answer to its query.
    EnableReceipts,
    /// To a replica: asks which full replicas its cluster file lists.
    ReplicaList,
    /// From the operator to a lane node: asks for the recent batches of its logs.
    LaneBatches,
    /// From the operator to a lane node, without a response: its disk was not rolled back before this
    /// start. See [`crate::VoterStatus::Unproven`].
    ConfirmDisk,
    /// From the operator to a lane node: add these to the [`crate::IdExpiry`] of the lanes that it
    /// leads. [`Response::IdExpiries`] shows what has committed so far.
    UpdateIdExpiry { horizon: IdTime, policies: crate::IdPolicies },
    /// From the operator to a replica: a new `request_id` makes it read all its results, and repair the damaged
    /// ones. [`Response::ResultScrub`] has the progress.
    ScrubResults { request_id: u64 },
    /// A `Submit` that the gateway refuses as [`ErrorKind::Malformed`] unless it matches `checksum`. From then on
    /// the session gets [`Response::CheckedAnswers`].
    CheckedSubmit {
        tags: Vec<AttemptTag>,
        checksum: SubmitChecksum,
        /// The wall clock of the machine on which the transactions originate, read after their submission. It is never
        /// used as a commit time. Unless it agrees with the cluster's, their leader first has a peer confirm its time.
        unix_ms: Option<u64>,
        #[serde(skip)]
        batch: Batch,
    },
    /// From the operator to a member of lane 0: asks for its committed state. A leader also admits
    /// `proposal` if that has the next revision. Repeat the request until a state has that revision.
    Control { proposal: Option<crate::ControlRecord> },
    /// To a replica: asks for the rule versions of its state machine.
    RuleStatus,
    /// To any role. The transport answers it like a `ProcessStatus`.
    StageTimes,
    /// A `Tail` of the lanes of `shard`. A transaction whose lane the archive does not state is in every shard.
    ShardTail { from: Position, epoch: Epoch, shard: crate::TailShard },
}

/// A frame from a node to a client.
impl Request {
    /// Returns whether a session for a replica's timer transactions may send this.
    pub fn is_allowed_for_timers(&self) -> bool {
        match self {
            Request::Submit { batch, .. } | Request::CheckedSubmit { batch, .. } => {
                batch.iter().all(|item| item.payload.first() == Some(&crate::TIMER_PAYLOAD_TAG))
            }
            Request::Status | Request::CutoffProbe { .. } | Request::EnableReceipts => true,
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// A gateway sends this at least once per failure timeout, empty if need be, while a session has attempts
    /// outstanding. A result follows its attempt's `Ordered` or `Duplicate` status.
    Answers {
        statuses: Vec<(AttemptTag, SubmitStatus)>,
        results: Vec<(AttemptTag, ResultCode)>,
    },
    Status(RoleStatus),
    /// `position` is the number of transactions that the answering state had applied.
    Query {
        position: Position,
        response: Vec<u8>,
    },
    /// `outcomes` has one element per transaction of `batch`. All visible transactions below `end`
    /// have now been sent. Each of `times` holds for the transactions from its position on.
    Transactions {
        outcomes: Vec<(Position, ResultCode)>,
        times: Vec<(Position, CommitTime)>,
        end: Position,
        #[serde(skip)]
        batch: Batch,
    },
    /// A request failed. After [`ErrorKind::Malformed`] the node closes the connection.
    Error {
        kind: ErrorKind,
        message: String,
    },
    /// The latest `sent_at` with which the last probe would have joined the same round.
    Cutoff(Timestamp),
    /// The requested snapshot is durable.
    Snapshot(Box<SnapshotManifest>),
    /// One status per record of the request.
    LookUp(Vec<IdStatus>),
    Head(Position),
    /// From a gateway, to a session that has submitted: whether new attempts should use another
    /// gateway. It answers them either way.
    Draining(bool),
    ProcessStatus(Box<ProcessStatus>),
    /// Replaces an empty `Transactions` while the order extends beyond a tail's position, and the
    /// replica has not read that position yet, and while the replica may be cut off.
    TailWaiting {
        /// Whether the replica has come closer to the position since the last frame.
        has_progress: bool,
    },
    /// Asks for a [`Request::TailPong`]. Without it, the replica stops reading history for the tail,
    /// and after 10 s closes the session.
    TailPing,
    /// The reply to `ProcessStatus` for any client but the operator: the revision of the node's
    /// cluster file.
    Revision(u64),
    /// From a gateway, to a session that has submitted. It replaces the previous credit.
    Credit(Credit),
    /// To a node on its link, or after [`Request::EnableReceipts`]: the number of messages that the
    /// receiving role has read from the connection.
    Receipt(u64),
    /// One entry per lane; the default ID if none is known.
    Frontiers(Vec<EntryId>),
    /// The full replicas in the node's cluster file, and the revision of that file.
    ReplicaList {
        revision: u64,
        nodes: Vec<crate::NodeId>,
        /// The replicas with `statements = true`.
        statement_nodes: Vec<crate::NodeId>,
    },
    /// One element per lane of the node.
    LaneBatches(Vec<crate::LaneBatches>),
    /// The committed state of each lane of the node.
    IdExpiries(Vec<(crate::LaneId, crate::IdExpiry)>),
    ResultScrub {
        /// The blocks that are still to be read or repaired. Those that no replica has do not count.
        pending_block_count: u64,
    },
    /// Replaces `Answers` after a [`Request::CheckedSubmit`]. If `checksum` does not match, treat the connection as lost.
    CheckedAnswers {
        statuses: Vec<(AttemptTag, SubmitStatus)>,
        results: Vec<(AttemptTag, ResultCode)>,
        checksum: AnswerChecksum,
    },
    /// The committed state of a member of lane 0.
    Control(crate::ControlState),
    RuleStatus(crate::RuleStatus),
    /// Only on a link between nodes: the active version, once a control record has raised it.
    ClusterVersion(crate::ClusterVersion),
    StageTimes(crate::StageTimes),
    /// From a gateway, besides its `Credit`: the lanes whose leaders lack credit for the session's attempts. An attempt
    /// may start while the session's earlier ones in its lane have fewer record bytes than that lane's limit. It
    /// replaces the previous list.
    LaneLimits(Vec<(crate::LaneId, u64)>),
}

/// How much a session may submit. Sizes are those of the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// An attempt may start while all earlier attempts of the session have fewer bytes than this.
    pub limit_bytes: u64,
    /// How far `limit_bytes` is ahead of the attempts that the gateway has forwarded or refused.
    pub window_bytes: u64,
    /// Why the credit is limited, if it is.
    pub refusal: Option<Refusal>,
    /// Whether new attempts should use another gateway at the same distance, unless that one is
    /// slow too.
    pub is_slow: bool,
}

/// The class of a failed request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The frame violates the wire protocol.
    Malformed,
    /// The request is well-formed, but wrong for this role or state machine.
    Invalid,
    Unauthorized,
    /// This node cannot answer now; another node may.
    Unavailable,
    /// A tail's next position is discarded, or the archive that holds it is damaged. This
    /// replica can serve a tail from `earliest_position`; another may have more.
    HistoryUnavailable {
        earliest_position: Position,
    },
    /// A rate limit is reached. Repeat the request after this delay.
    RateLimited {
        retry_after_ms: u16,
    },
    /// The epoch of a tail or query has ended. The order of the current `epoch` equals it below `resume_position`.
    Restored {
        resume_position: Position,
        epoch: Epoch,
    },
}

impl ErrorKind {
    /// The replica's kind excludes the tail. It says nothing about the history that other replicas have.
    pub const TAIL_NOT_SERVED: ErrorKind =
        ErrorKind::HistoryUnavailable { earliest_position: Position(u64::MAX) };
}

/// The answer to a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SubmitStatus {
    /// Acknowledged at this position.
    Ordered(Position),
    /// Acknowledged earlier or by a concurrent attempt, at this position.
    Duplicate(Position),
    /// The ID is at this position with a different payload.
    Conflict(Position),
    /// The attempt was certainly not recorded.
    Refused(Refusal),
    /// The attempt may have been recorded; submit the same ID again. A gateway may follow it with
    /// a definite status for the same attempt.
    Unknown,
}

/// The reason why an attempt was not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the transaction ID must have 1 to {TRANSACTION_ID_BYTES_MAX} bytes")]
    InvalidId,
    #[error("the payload must have at most {PAYLOAD_BYTES_MAX} bytes")]
    PayloadTooLarge,
    #[error(
        "the client is an auditor, or its certificate does not have the transaction's client_id"
    )]
    Unauthorized,
    #[error("the transaction ID is older than the expiry horizon")]
    TooOld,
    #[error("a queue on the path to the transaction's lane is full")]
    Busy,
    #[error("the transaction's lane has no reachable leader")]
    Unavailable,
    #[error("the transaction's lane has no leader, and the disk of one of its members is full")]
    DiskFull,
    #[error("the order is stalled, and the transactions that wait for it have reached their limit")]
    Stalled,
    #[error("the client's rate or in-flight limit is reached; retry after {retry_after_ms} ms")]
    RateLimited { retry_after_ms: u16 },
    #[error("the client has the ID policy business-date, so a new transaction ID needs a date")]
    DateRequired,
    #[error("the transaction ID has a date, but the client lacks the ID policy business-date")]
    DateNotAllowed,
    #[error(
        "the date of the transaction ID is more than {} days in the future",
        BusinessDate::FUTURE_DAY_COUNT_MAX
    )]
    DateTooFar,
}

impl Refusal {
    /// Checks the size limits of a transaction.
    pub fn check_sizes(id: &[u8], payload: &[u8]) -> Result<(), Refusal> {
        let (date, id) = BusinessDate::split_id(id);
        let has_two_dates = date.is_some() && BusinessDate::split_id(id).0.is_some();
        if id.is_empty() || id.len() > TRANSACTION_ID_BYTES_MAX || has_two_dates {
            return Err(Refusal::InvalidId);
        }
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(Refusal::PayloadTooLarge);
        }
        Ok(())
    }

    /// Returns whether a later attempt with the same bytes can succeed.
    pub fn is_transient(self) -> bool {
        self.get_retry_after().is_some()
    }

    /// Returns how long to wait before submitting again, unless no later attempt can succeed.
    pub fn get_retry_after(self) -> Option<Duration> {
        match self {
            Refusal::RateLimited { retry_after_ms } => {
                Some(Duration::from_millis(retry_after_ms.into()))
            }
            Refusal::Busy => Some(BUSY_RETRY_DELAY),
            Refusal::Stalled | Refusal::Unavailable | Refusal::DiskFull => Some(OUTAGE_RETRY_DELAY),
            Refusal::InvalidId
            | Refusal::PayloadTooLarge
            | Refusal::Unauthorized
            | Refusal::TooOld
            | Refusal::DateRequired
            | Refusal::DateNotAllowed
            | Refusal::DateTooFar => None,
        }
    }

    /// Returns whether the ID's date, or its absence, is the cause.
    pub fn is_about_date(self) -> bool {
        matches!(self, Refusal::DateRequired | Refusal::DateNotAllowed | Refusal::DateTooFar)
    }
}

impl SubmitStatus {
    /// Returns whether submitting the transaction again cannot change this status.
    pub fn is_final(self) -> bool {
        match self {
            SubmitStatus::Refused(refusal) => !refusal.is_transient(),
            _ => self != SubmitStatus::Unknown,
        }
    }

    /// Returns the status for a client that sends a plain `Submit`, whose release may lack later refusals.
    pub fn to_wire_version_2(self) -> SubmitStatus {
        match self {
            SubmitStatus::Refused(refusal) if refusal.is_about_date() => {
                SubmitStatus::Refused(Refusal::InvalidId)
            }
            status => status,
        }
    }

    /// Returns the name used in command output and history files.
    pub fn get_name(self) -> &'static str {
        match self {
            SubmitStatus::Ordered(_) => "ordered",
            SubmitStatus::Duplicate(_) => "duplicate",
            SubmitStatus::Conflict(_) => "conflict",
            SubmitStatus::Refused(
                Refusal::InvalidId
                | Refusal::PayloadTooLarge
                | Refusal::DateRequired
                | Refusal::DateNotAllowed
                | Refusal::DateTooFar,
            ) => "invalid",
            SubmitStatus::Refused(Refusal::Unauthorized) => "unauthorized",
            SubmitStatus::Refused(Refusal::TooOld) => "too_old",
            SubmitStatus::Refused(
                Refusal::Busy | Refusal::Stalled | Refusal::RateLimited { .. },
            ) => "busy",
            SubmitStatus::Refused(Refusal::Unavailable | Refusal::DiskFull) => "unavailable",
            SubmitStatus::Unknown => "unknown",
        }
    }

    /// Returns the position of the ID in the global order, if this status carries it.
    pub fn get_position(self) -> Option<Position> {
        match self {
            SubmitStatus::Ordered(position)
            | SubmitStatus::Duplicate(position)
            | SubmitStatus::Conflict(position) => Some(position),
            SubmitStatus::Refused(_) | SubmitStatus::Unknown => None,
        }
    }

    /// Returns whether the submitted payload is in the order, so that a result follows.
    pub fn is_acknowledged(self) -> bool {
        matches!(self, SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_))
    }
}

impl Request {
    /// Sets `unix_ms` of a `CheckedSubmit`.
    pub fn set_wall_clock(&mut self, time_since_epoch: Duration) {
        if let Request::CheckedSubmit { unix_ms, .. } = self {
            *unix_ms = Some(time_since_epoch.as_millis() as u64);
        }
    }

    /// Returns a `ShardTail`, or without `shard` a `Tail`.
    pub fn build_tail(from: Position, epoch: Epoch, shard: Option<crate::TailShard>) -> Request {
        shard.map_or(Request::Tail { from, epoch }, |shard| Request::ShardTail {
            from,
            epoch,
            shard,
        })
    }

    /// Returns the first position of a `Tail` or a `ShardTail`.
    pub fn get_tail_start(&self) -> Option<Position> {
        match *self {
            Request::Tail { from, .. } | Request::ShardTail { from, .. } => Some(from),
            _ => None,
        }
    }

    /// Returns the tags and the batch of a `Submit` or a `CheckedSubmit`.
    pub fn as_submit(&self) -> Option<(&[AttemptTag], &Batch)> {
        match self {
            Request::Submit { tags, batch } | Request::CheckedSubmit { tags, batch, .. } => {
                Some((tags, batch))
            }
            _ => None,
        }
    }
}

/// The statuses and the results of one frame.
pub type FrameAnswers<'a> = (&'a [(AttemptTag, SubmitStatus)], &'a [(AttemptTag, ResultCode)]);

impl Response {
    /// Returns the content of `Answers` or `CheckedAnswers`, without verifying it.
    pub fn as_answers(&self) -> Option<FrameAnswers<'_>> {
        match self {
            Response::Answers { statuses, results }
            | Response::CheckedAnswers { statuses, results, .. } => Some((statuses, results)),
            _ => None,
        }
    }
}

impl Message for Request {
    fn visit_batches(&mut self, visit: &mut dyn FnMut(&mut Batch)) {
        if let Request::Submit { batch, .. }
        | Request::CheckedSubmit { batch, .. }
        | Request::LookUp { batch } = self
        {
            visit(batch);
        }
    }
}

impl Message for Response {
    fn visit_batches(&mut self, visit: &mut dyn FnMut(&mut Batch)) {
        if let Response::Transactions { batch, .. } = self {
            visit(batch);
        }
    }
}
