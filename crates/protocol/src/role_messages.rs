//! The messages that each role receives from other nodes. Variants are encoded by index, so never
//! reorder them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{
    AdmissionResult, AppliedHashes, Batch, ClockReply, ClockStamp, CommitTime, ConsensusMessage,
    FeedCursor, FeedEntries, FeedHolding, HealthReport, IdChunk, IdExpiry, IdGap, IdKey, IdQuery,
    IdQueryReply, IdTime, Incarnation, LaneId, LogIndex, MarkReport, MemberId, NodeId, Position,
    Readiness, RecoveryProbeReply, ResultChecksum, ResultCode, Round, SnapshotMessage, StateSample,
    Summary, SyncedRecords, Term, Timestamp,
};

/// A message to a lane node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum LaneMessage {
    /// From a lane node. `incarnation` is the sender's in `lane`, and `synced_records` has that of its node.
    Consensus {
        lane: LaneId,
        synced_records: SyncedRecords,
        incarnation: Incarnation,
        readiness: Readiness,
        message: ConsensusMessage,
    },
    /// From a lane node: at each tick from and to a leader, and otherwise rarely or on a change.
    Health(HealthReport),
    /// From a lane node of the region, while the cluster is idle: a transaction waits for `round`.
    TickRequest { round: Round },
    /// From a voter that its cluster file no longer lists as a member.
    VotersRequest { lane: LaneId },
    /// The reply: the voters in force at the sender's `commit_index`.
    Voters { lane: LaneId, commit_index: LogIndex, voters: Vec<MemberId> },
    /// From a lane node: asks for the chunk of the sender's `gap` that starts at `first_key`.
    IdChunkRequest { gap: IdGap, first_key: IdKey },
    /// The reply, without a chunk if the sender's ID index lacks a part of the gap. `horizon` is the
    /// highest in the sender's log; the chunk may lack the records that have expired by it.
    IdChunkReply { lane: LaneId, chunk: Option<Box<IdChunk>>, horizon: IdTime },
    /// From a lane node, periodically unless history is kept: for each lane that both hold, the index
    /// through which the sender durably has all IDs, or 0.
    IdIndexReport(Vec<(LaneId, LogIndex)>),
    /// From a restarted lane node, before it votes.
    RecoveryProbe { nonce: u64, incarnation: Incarnation },
    /// The reply of a lane node, an aggregator or a replica, with the request's `nonce`.
    RecoveryProbeReply { nonce: u64, probe_reply: RecoveryProbeReply },

    /// From a gateway: `lanes` has one element per transaction of `batch`. `request_id` rises within
    /// a gateway process, and a lane process ignores a request that does not follow the last one.
    /// `client_unix_ms` is the latest reading of the clients' wall clocks, if each transaction has one.
    Forward {
        #[serde(skip)]
        route: ForwardRoute,
        request_id: u64,
        client_unix_ms: Option<u64>,
        lanes: Vec<LaneId>,
        checksum: crate::ForwardChecksum,
        #[serde(skip)]
        batch: Batch,
    },
    /// From a gateway, for a client's lookup.
    IdQuery(IdQuery),

    /// The reply to [`AggregatorMessage::ClockRequest`].
    ClockReply(ClockReply),
    /// From an aggregator: repeat the mark with all batch headers after `after_round`.
    MarkRequest { lane: LaneId, after_round: Round },
    /// From an aggregator to its subscribers.
    Summary(Summary),

    /// From a replica or a relay; see [`RelayMessage::FeedRequest`].
    FeedRequest { stream_id: u64, cursors: Vec<FeedCursor> },
    /// From each replica, about once a second. Per lane: the last index that the replica's newest
    /// durable snapshot covers, and that the archive durably holds. Each is empty if unknown.
    RetentionReport { snapshot_indexes: Vec<LogIndex>, archived_indexes: Vec<LogIndex> },
    /// From a replica, repeatedly while it catches up from a snapshot: trim each lane no further than
    /// through this index. An empty list ends the hold.
    RetentionHold { last_indexes: Vec<LogIndex> },

    /// Asks for the monotonic clock of the receiver's machine. `sent_at` is on the sender's.
    RateProbe { sent_at: Timestamp },
    /// The reply. `sent_at` echoes the probe.
    RateReply { sent_at: Timestamp, time: Timestamp },
    /// The reply to [`GatewayMessage::LinkProbe`].
    LinkReply,

    /// From a lane node whose health reports have brought no recent sample of the receiver's wall clock.
    WallClockProbe(ClockStamp),
    /// The reply to that or to a [`crate::WitnessProbe`]: the sender's wall clock, and the stamp of the probe.
    WallClockReply { echoed_stamp: ClockStamp, unix_ms: u64 },

    /// From a gateway that has long had no leader for a lane that advances: asks for a
    /// [`GatewayMessage::RelayOffer`].
    RelayRequest,
    /// From a leader, for a request that the receiver has relayed: the fields of the
    /// [`GatewayMessage::AdmissionResults`] for `gateway`.
    RelayedResults {
        gateway: NodeId,
        request_id: u64,
        admission_results: Vec<AdmissionResult>,
        checksum: crate::AdmissionChecksum,
    },
    /// A [`LaneMessage::IdQuery`] that passes through a follower.
    RelayedQuery { route: ForwardRoute, query: IdQuery },
    /// From a leader, for a query that the receiver has relayed.
    RelayedQueryReply { gateway: NodeId, reply: IdQueryReply },

    /// From a leader, repeatedly: its lanes whose voters are no majority without the receiver or another late one.
    AppendDemands(Vec<(LaneId, AppendDemand)>),
    /// From a follower, repeatedly while it cannot receive all its lanes: the entry bytes per second that it asks
    /// for in each lane that it shares with the receiver. A lane that is not listed has no limit.
    AppendLimits(Vec<(LaneId, u64)>),
    /// From a gateway that forwards to the receiver, periodically and on change: how long its requests queue before their admission.
    ForwardQueue { delay_us: u32 },
}

/// How much a lane depends on a follower that is late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AppendDemand {
    /// The commits wait for another late follower, which this one may overtake.
    Standby,
    /// The commits wait for this follower, so the leader ignores its limit.
    Required,
}

/// The hop of a gateway's request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardRoute {
    /// From a gateway to the leader.
    #[default]
    Direct,
    /// From a gateway to a follower, which passes the request on to `leader`.
    ToRelay { leader: NodeId },
    /// From that follower to the leader.
    FromRelay { gateway: NodeId },
}

/// A message to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum GatewayMessage {
    /// From a lane node, periodically and on change: all lanes that the sender leads. If it
    /// `is_degraded`, a gateway on the same node sends its clients to another.
    Leaderships { leaderships: Vec<(LaneId, Term)>, is_disk_full: bool, is_degraded: bool },
    /// The reply to [`LaneMessage::Forward`]: one admission result per transaction. `slack_us` is the time that
    /// remained of the round when they were decided, plus the whole rounds for which they were deferred.
    /// `held_us` is how long the request had waited for a peer to
    /// confirm the time, which is part of its path and no queue. So is `round_trip_us`, that of small messages
    /// to the gateway's region, or 0 if it is not stated. `append_queue_us` is how long the sender's appends queue on their way to a majority.
    AdmissionResults {
        request_id: u64,
        admission_results: Vec<AdmissionResult>,
        slack_us: Option<u32>,
        held_us: u32,
        #[serde(skip)]
        round_trip_us: u32,
        #[serde(skip)]
        append_queue_us: u32,
        checksum: crate::AdmissionChecksum,
    },
    /// The reply to [`LaneMessage::IdQuery`].
    IdQueryReply(IdQueryReply),
    /// From an aggregator to its subscribers.
    Summary(Summary),
    /// From a replica: the positions in `start..end` succeeded, except `rejections` (ascending).
    Results {
        start: Position,
        end: Position,
        rejections: Vec<(Position, ResultCode)>,
        checksum: ResultChecksum,
    },
    /// The reply to [`ReplicaMessage::ResultLookup`], for the positions that the replica has released.
    ResultLookupReply {
        results: Vec<(Position, ResultCode, Option<CommitTime>)>,
        checksum: ResultChecksum,
    },
    /// The reply to [`LaneMessage::RateProbe`].
    RateReply { sent_at: Timestamp, time: Timestamp },
    /// From each lane node, periodically: tests both directions of the link between them. `is_answered`
    /// states whether a reply has arrived since the previous probe.
    LinkProbe { is_answered: bool },
    /// The reply to [`LaneMessage::RelayRequest`]: the lanes in which the sender follows a live leader.
    RelayOffer { leaderships: Vec<(LaneId, Term)> },
    /// From a lane node, after its admission results and before its `Leaderships`: one element per lane that it leads.
    Credit { lanes: Vec<LaneCredit> },
}

/// What one gateway may forward to one lane. It replaces the previous credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneCredit {
    pub lane: LaneId,
    pub term: Term,
    /// A transaction may be forwarded while those without admission results have fewer record bytes than this.
    pub available_bytes: i32,
    /// The pace at which the gateway may do so.
    pub bytes_per_s: u32,
}

/// A message to an aggregator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum AggregatorMessage {
    /// From a lane node, after each sync of `node`; and from a leaf aggregator to the roots. `clock_us` is the time
    /// of sending on the round clock, for the metrics only.
    Marks { node: NodeId, clock_us: u64, synced_records: SyncedRecords, reports: Arc<[MarkReport]> },
    /// From a lane node: its round clock, and its shortest round trip to the receiver.
    ClockRequest { clock_us: u64, sent_at: Timestamp, round_trip_us: Option<u64> },
    /// Subscribes to summaries. Each request is answered at once with the summary of the complete
    /// rounds after `after_round`, if the aggregator has started.
    SummaryRequest { after_round: Round },
    /// From a root aggregator to a leaf.
    Summary(Summary),
    /// See [`LaneMessage::RecoveryProbe`].
    RecoveryProbe { nonce: u64, incarnation: Incarnation },
    /// The reply to [`LaneMessage::RateProbe`].
    RateReply { sent_at: Timestamp, time: Timestamp },
}

/// A message to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum ReplicaMessage {
    /// A replica receives and passes on entries as a relay does.
    Relay(RelayMessage),
    /// From an aggregator to its subscribers.
    Summary(Summary),
    /// From a gateway: subscribes to the results that are released from now on. Each request is
    /// answered at once, with an empty range if need be.
    ResultsRequest,
    /// From a gateway: asks for older results.
    ResultLookup(Vec<Position>),
    /// From a replica: asks for the receiver's sample at `position`.
    SampleRequest { state_machine: String, position: Position },
    /// The reply. `latest_position` is that of the sender's latest sample. It is `None` if the
    /// sender has none, runs another state machine or has stopped serving.
    SampleReply {
        sample: Option<StateSample>,
        latest_position: Option<Position>,
        /// The node of the [`crate::StateOrigin`], if the sender's state is an unconfirmed copy.
        origin: Option<NodeId>,
        /// Whether the sender has halted, or has no state of the requested state machine and cannot compute one.
        has_withdrawn: bool,
    },
    /// From a replica.
    Snapshot(SnapshotMessage),
    /// See [`LaneMessage::RecoveryProbe`].
    RecoveryProbe { nonce: u64 },
    /// From a replica.
    Archive(ArchiveMessage),
    /// The reply to [`LaneMessage::RetentionReport`] of a node that has committed a horizon or a policy.
    IdExpiry(IdExpiry),
    /// From a replica: asks for the latest hashes. Unless `is_poll`, those of each later round follow.
    HashesRequest {
        state_machine: String,
        #[serde(skip)]
        is_poll: bool,
    },
    /// From a replica: its hashes after the last rounds, ascending. `origin` is as in `SampleReply`.
    Hashes { state_machine: String, origin: Option<NodeId>, hashes: Vec<AppliedHashes> },
    /// From a replica, since version 4.
    ArchiveJob(crate::ArchiveJobMessage),
}

/// What replicas tell each other about the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveMessage {
    /// About once a second: the last segment of the sender's archive.
    Head { sequence: u64, hash: [u8; 32] },
    /// From a writer to all replicas, once a second unless the store fails its requests.
    Writing { applied_round: Round },
    /// The sender has read the blocks of the segments through `sequence`, which has `hash`.
    Checked { sequence: u64, hash: [u8; 32] },
    /// The sender has found this segment, or one of its blocks, missing or damaged.
    Damaged { sequence: u64 },
}

/// A message to a relay. A *source* is a lane node, a relay or a replica that sends entries, and a
/// *consumer* is a relay or a replica that receives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
pub enum RelayMessage {
    /// From a consumer: the complete set of cursors of `stream_id` on the receiver. A lane that is
    /// left out is unsubscribed. A new or idle cursor is answered at once, with no entries if need
    /// be, and an empty set with a heartbeat. Probes are answered with `FeedHoldings`.
    FeedRequest { stream_id: u64, cursors: Vec<FeedCursor> },
    /// From a source.
    Feed(FeedEntries),
    /// From a source that is alive and has nothing to send.
    FeedHeartbeat { stream_id: u64 },
    /// From a source: the cursor of `stream_id` is below `first_index`, where the sender's retained
    /// log or cache starts.
    FeedTrimmed { stream_id: u64, lane: LaneId, first_index: LogIndex },
    /// From a source: the answers to the probes of one request.
    FeedHoldings { stream_id: u64, holdings: Vec<FeedHolding> },
}
