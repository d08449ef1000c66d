//! What each role reports about itself.

use serde::{Deserialize, Serialize};

use crate::{
    AnswerCounters, ForwarderStatus, IdTime, LaneId, LogIndex, MemberMeasurements, NodeId,
    OrderPoint, Position, RoleLoad, Round, SnapshotStatus, StateDigest, Term,
};

/// The answer to [`crate::Request::Status`]. It holds no client's data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoleStatus {
    Lane(Vec<MemberStatus>),
    Gateway(GatewayStatus),
    Aggregator(AggregatorStatus),
    Replica(ReplicaStatus),
    Relay(ForwarderStatus),
    Http(HttpStatus),
}

/// One node's member of one lane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub lane: LaneId,
    pub term: Term,
    /// The leader of `term`, once this member has heard from it or is it.
    pub leader: Option<NodeId>,
    /// False while the node checks its disk after a restart, and while it is a learner.
    pub is_voter: bool,
    /// Whether this member leads the lane and has loaded its IDs.
    pub is_admitting: bool,
    /// The lowest index that is not trimmed.
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub commit_index: LogIndex,
    pub closed_round: Round,
    /// The transactions in this member's committed log.
    pub transaction_count: u64,
    /// The terms in this member's committed log; each is one successful election.
    pub term_count: u64,
    /// The highest expiry horizon of this member's committed log, or 0.
    pub expiry_horizon: IdTime,
    /// How often this process suspected the lane's leader and then heard from it within 100 ms.
    pub false_suspicion_count: u64,
    /// Present while this member lacks IDs of trimmed entries: how much of them it has copied.
    pub id_copy_percent: Option<u8>,
    pub membership: crate::MembershipStatus,
    pub measurements: MemberMeasurements,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The end of the order as this gateway knows it.
    pub head: OrderPoint,
    pub session_count: u32,
    /// The lanes whose leader this gateway does not know.
    pub leaderless_lane_count: u32,
    pub answers: Box<AnswerCounters>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AggregatorStatus {
    /// The end of the order as this aggregator knows it.
    pub head: OrderPoint,
    /// The committed closed round of each lane. The lowest one limits `head`.
    pub closed_rounds: Vec<Round>,
    /// The last entry of each lane that is known to be committed; empty where `closed_rounds` is.
    pub frontiers: Vec<crate::LogEnd>,
    /// The last round that has ended on the round clock.
    pub clock_round: Round,
}

/// The archive as one replica sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The end of the last segment, if the replica knows of one.
    pub end: Option<OrderPoint>,
    pub is_writing: bool,
    /// The replica's latest failure since the archive last worked.
    pub failure: Option<String>,
    /// The names of the replicas whose last segment is not in this replica's archive.
    pub differing_peers: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The end of what this replica has applied.
    pub applied: OrderPoint,
    /// The end of the order as this replica knows it.
    pub head_position: Position,
    /// The last committed entry of each lane that this replica has received.
    pub frontiers: Vec<crate::LogEnd>,
    /// The round of that end, or 0 before the first summary.
    pub head_round: Round,
    /// The hash chain over the applied transactions and their results.
    pub chain_hash: [u8; 32],
    pub state_digest: StateDigest,
    /// The result of [`crate::StateMachine::get_name`].
    pub state_machine: String,
    /// Present if the cluster has an archive.
    pub archive: Option<Box<ArchiveStatus>>,
    /// The peers whose latest compared hashes differed from this replica's.
    pub differing_peers: Vec<NodeId>,
    /// Why this replica has stopped applying and serving, if it has.
    pub halt_reason: Option<String>,
    pub snapshots: Box<SnapshotStatus>,
    pub feeds: Box<crate::FeedCounters>,
    pub tails: Box<TailStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailStatus {
    /// The tails that read from memory, that read history, and whose clients do not read.
    pub live_count: u64,
    pub history_count: u64,
    pub blocked_count: u64,
    /// The scans of history that were started since the process's start.
    pub started_scan_count: u64,
    /// The size of the applied batches in memory.
    pub recent_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpStatus {
    pub connection_count: u64,
    /// The requests in progress.
    pub request_count: u64,
    pub subscription_count: u64,
    pub memory_bytes: u64,
    /// The responses of the classes 2xx, 4xx and 5xx since the start.
    pub response_counts: [u64; 3],
}

/// The answer to [`crate::Request::ProcessStatus`]: the status that all roles of a process share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The version of the program.
    pub version: String,
    /// The revision of the cluster file that the role has adopted.
    pub revision: u64,
    pub is_draining: bool,
    /// Whether the process has been asked to exit.
    pub is_stopping: bool,
    /// The time since the last summary with a new round. One that repeats an old head does not count.
    /// For a gateway, the time since a replica's results last kept up with the order, if that is longer.
    pub silence_us: u64,
    /// The file system of the data directory.
    pub disk: Option<DiskSpace>,
    /// When the certificate in use expires, in seconds since the Unix epoch.
    pub certificate_expiry_s: u64,
    pub load: RoleLoad,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub capacity_bytes: u64,
}
