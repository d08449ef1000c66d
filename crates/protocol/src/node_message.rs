//! Messages between nodes. Variants are encoded by index, so never reorder them.
//!
//! Any message may be lost, duplicated or reordered. A subscription is soft state: the consumer
//! repeats its request every [`SUBSCRIPTION_RENEWAL`], and the producer forgets it after
//! [`SUBSCRIPTION_LEASE`].

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Batch, Checkpoint, Entry, EntryId, FeedCursor, FeedEntries, HealthReport, IdChunk, IdGap,
    IdKey, IdQuery, IdQueryReply, Incarnation, LaneCheckpoint, LaneId, LogEnd, LogIndex,
    MemberEvidence, MemberId, Message, NodeId, Position, Readiness, Refusal, ResultCode, Round,
    SnapshotMessage, StateDigest, StoredBatch, Term, Timestamp,
};

pub const SUBSCRIPTION_RENEWAL: Duration = Duration::from_millis(100);
pub const SUBSCRIPTION_LEASE: Duration = Duration::from_secs(1);

/// The largest vote, in entry bytes, that travels on the control channel.
pub const CONTROL_VOTE_BYTES_MAX: usize = 256 << 10;

/// Two endpoints have one connection per channel, so control traffic never waits behind batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    Control,
    Bulk,
    /// One of a forwarder's further connections to a consumer, from 1.
    Feed(u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMessage {
    /// Lane to lane. `incarnation` is the sender's in `lane`, and `stamp` has that of its node.
    Consensus {
        lane: LaneId,
        stamp: DiskStamp,
        incarnation: Incarnation,
        readiness: Readiness,
        message: ConsensusMessage,
    },

    /// Lane to aggregator: the sender's round clock, and its shortest round trip to the receiver.
    ClockRequest { clock_us: u64, sent_at: Timestamp, round_trip_us: Option<u64> },
    /// Aggregator to lane.
    ClockReply(ClockReply),
    /// Lane to aggregator, after each sync of `node`; and from a leaf aggregator to the roots.
    Marks { node: NodeId, stamp: DiskStamp, reports: Arc<[MarkReport]> },
    /// Aggregator to lane: repeat the mark with all batch headers after `after_round`.
    MarkRequest { lane: LaneId, after_round: Round },
    /// Any role to aggregator: subscribes to summaries. Each request is answered at once with the
    /// summary of the complete rounds after `after_round`, if the aggregator has started.
    SummaryRequest { after_round: Round },
    /// Aggregator to subscriber.
    Summary(Summary),

    /// Lane to gateway, periodically and on change: all lanes that the sender leads. If it
    /// `is_degraded`, a gateway on the same node sends its clients to another.
    Leaderships { leaderships: Vec<(LaneId, Term)>, is_disk_full: bool, is_degraded: bool },
    /// Gateway to lane: `lanes` has one element per transaction of `batch`. `request_id` rises within
    /// a gateway process, and a lane process ignores a request that does not follow the last one.
    Forward {
        request_id: u64,
        lanes: Vec<LaneId>,
        #[serde(skip)]
        batch: Batch,
    },
    /// Lane to gateway: one verdict per transaction of the request. `slack_us` is the time that
    /// remained of the round when they were decided.
    Verdicts { request_id: u64, verdicts: Vec<Verdict>, slack_us: Option<u32> },

    /// Consumer to source: the complete set of cursors of `stream_id` on the receiver. A lane that is
    /// left out is unsubscribed. A new or idle cursor is answered at once, with no entries if need
    /// be, and an empty set with a heartbeat.
    FeedRequest { stream_id: u64, cursors: Vec<FeedCursor> },
    /// From a member or a forwarder to a replica or a forwarder.
    Feed(FeedEntries),

    /// Gateway to replica: subscribes to the results of what is applied from now on. Each request
    /// is answered at once, with an empty range if need be.
    ResultsRequest,
    /// Replica to gateway: the positions in `start..end` succeeded, except `refusals` (ascending).
    Results { start: Position, end: Position, refusals: Vec<(Position, ResultCode)> },
    /// Gateway to replica: asks for older results.
    ResultLookup(Vec<Position>),
    /// Replica to gateway: the results of those requested positions that it has applied.
    ResultLookupReply(Vec<(Position, ResultCode)>),

    /// From a restarted lane node to lanes, aggregators and replicas, before it votes.
    EvidenceRequest { nonce: u64, incarnation: Incarnation },
    /// The reply, with the request's `nonce`.
    Evidence { nonce: u64, evidence: Evidence },

    /// Replica to replica: asks for the receiver's sample at `position`.
    SampleRequest { state_machine: String, position: Position },
    /// The reply. `latest_position` is that of the sender's latest sample. It is `None` if the
    /// sender has none, runs another state machine or has stopped serving.
    SampleReply { sample: Option<StateSample>, latest_position: Option<Position> },

    /// Lane to the lanes of its region, while the cluster is idle: a transaction waits for `round`.
    TickRequest { round: Round },

    /// Replica to every lane node, about once a second. Per lane: the last index that the replica's
    /// newest durable snapshot covers, and that the archive durably holds. Each is empty if unknown.
    RetentionReport { snapshot_indexes: Vec<LogIndex>, archived_indexes: Vec<LogIndex> },
    /// Source to consumer: the cursor of `stream_id` is below `first_index`, where the sender's retained
    /// log or cache starts.
    FeedTrimmed { stream_id: u64, lane: LaneId, first_index: LogIndex },

    /// Lane to lane: asks for the chunk of the sender's `gap` that starts at `first_key`.
    IdChunkRequest { gap: IdGap, first_key: IdKey },
    /// The reply, without a chunk if the sender's ID index lacks a part of the gap.
    IdChunkReply { lane: LaneId, chunk: Option<Box<IdChunk>> },
    /// Lane to lane: at each tick from and to a leader, and otherwise rarely or on a change.
    Health(HealthReport),
    /// Lane to lane, periodically unless history is kept: for each lane that both hold, the index
    /// through which the sender durably has all IDs, or 0.
    IdIndexReport(Vec<(LaneId, LogIndex)>),

    /// Any role to lane: asks for its machine's monotonic clock. `sent_at` is on the sender's.
    RateProbe { sent_at: Timestamp },
    /// Lane to any role. `sent_at` echoes the probe.
    RateReply { sent_at: Timestamp, time: Timestamp },

    /// Replica to replica.
    Snapshot(SnapshotMessage),
    /// Replica to every lane node, repeatedly while it catches up from a snapshot: trim each lane no
    /// further than through this index. An empty list ends the hold.
    RetentionHold { last_indexes: Vec<LogIndex> },

    /// Gateway to lane, for a client's look-up.
    IdQuery(IdQuery),
    /// Lane to gateway.
    IdQueryReply(IdQueryReply),
    /// Source to consumer: the source is alive, and has nothing to send.
    FeedHeartbeat { stream_id: u64 },

    /// Lane to lane, from a voter that its cluster file no longer lists as a member.
    VotersRequest { lane: LaneId },
    /// The reply: the voters in force at the sender's `commit_index`.
    Voters { lane: LaneId, commit_index: LogIndex, voters: Vec<MemberId> },
}

/// An aggregator's round clock, and its distance from the lane nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReply {
    pub clock_us: u64,
    /// Echoes the request.
    pub sent_at: Timestamp,
    /// For each region of the cluster file, the typical round trip that its lane nodes report.
    pub round_trips_us: Vec<Option<u64>>,
}

/// A replica's hashes after it has applied the positions below `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSample {
    pub position: Position,
    pub chain_hash: [u8; 32],
    pub state_digest: StateDigest,
}

/// How far the sender's disk was synced when it sent a message. Receivers remember the highest
/// one, so that they can tell the sender when it restarts with an older disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStamp {
    pub incarnation: Incarnation,
    /// The number of records in the write-ahead log.
    pub record_count: u64,
}

/// What a witness knows that a restarted node must not have forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The highest [`DiskStamp::record_count`] seen from the asking incarnation, or 0.
    pub record_count: u64,
    /// An entry that each lane is known to have committed.
    pub frontiers: Vec<(LaneId, LogEnd)>,
    /// From a lane node: its term in each lane that it hosts.
    pub member_terms: Vec<MemberEvidence>,
}

/// Whether a member votes, in ascending order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Standing {
    /// The member is not a voter according to its own log, or its disk is old or a copy.
    #[default]
    NonVoter,
    /// The member is a voter according to its own log, and its disk check has not finished.
    UncheckedVoter,
    /// The member is a voter according to its own log, and has finished its disk check.
    CheckedVoter,
}

/// An entry without its content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPoint {
    pub term: Term,
    pub id: EntryId,
    pub round: Round,
}

impl LogPoint {
    /// Returns the end of a log whose last entry is this one.
    pub fn to_log_end(self) -> LogEnd {
        LogEnd { term: self.term, index: self.id.index }
    }
}

impl From<&Entry> for LogPoint {
    fn from(entry: &Entry) -> LogPoint {
        LogPoint { term: entry.term, id: entry.compute_id(), round: entry.round }
    }
}

/// A message between two members of one lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ConsensusMessage {
    /// From the leader, at each tick.
    Heartbeat { term: Term, commit_index: LogIndex },
    /// From the leader: consecutive entries, or none to ask for a `Rejected` reply. `epoch` changes
    /// whenever the leader rewinds.
    Append { term: Term, epoch: u32, entries: Vec<Entry> },
    /// From a follower: its synced log equals the leader's through `index`.
    Synced { term: Term, index: LogIndex },
    /// From a follower: an append of `epoch` did not connect to its log.
    Rejected { term: Term, epoch: u32, commit_index: LogIndex, last: EntryId },
    /// The reply to a leader or candidate of an older term.
    NewerTerm { term: Term, has_leader: bool },
    /// Asks whether the receiver would vote for a log that ends at `last`. Changes no state.
    PreVoteRequest { term: Term, last: LogEnd },
    /// Grants the request that carried `request_term`; `term` is the sender's own.
    PreVote { request_term: Term, term: Term },
    /// From the owner of `term`.
    VoteRequest { term: Term, commit_index: LogIndex, last: EntryId },
    /// To the owner of `term`: the sender has synced `term` and its log, of which `tail` is a
    /// suffix. The vote counts only for a log that reaches `required`.
    Vote { term: Term, required: LogEnd, tail: Vec<Entry> },
    /// From the leader, in place of appends that it has trimmed: its log continues after `checkpoint`.
    Install { term: Term, checkpoint: Box<LaneCheckpoint> },
    /// The reply to an append or vote whose entry at `index` did not match its content checksum.
    CorruptEntry { index: LogIndex },
}

/// A batch without its transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchHeader {
    pub term: Term,
    pub index: LogIndex,
    pub round: Round,
    pub count: u32,
}

/// A member's mark for one lane, with the headers that an aggregator needs to interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MarkReport {
    pub lane: LaneId,
    /// The sender's incarnation in `lane`.
    pub incarnation: Incarnation,
    /// While its term was `mark.term`, the member synced its log through this entry of that term.
    pub mark: LogPoint,
    /// The voters in force at `mark`.
    pub voters: Vec<MemberId>,
    /// All batches of that log with `after_round < round <= mark.round`.
    pub after_round: Round,
    pub headers: Vec<BatchHeader>,
    /// The latest checkpoint in the member's committed log.
    pub checkpoint: Checkpoint,
    /// The member keeps no header of a round at or below `floor.round`.
    pub floor: Checkpoint,
}

/// A batch and its location in the global order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub lane: LaneId,
    pub header: BatchHeader,
    /// The position of the batch's first transaction.
    pub position: Position,
}

/// The global order of the complete rounds in `after_round + 1 ..= end.round`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub after_round: Round,
    pub end: Checkpoint,
    /// Every lane has committed a checkpoint at or after this one. The aggregator has discarded
    /// the slots through `floor.round`.
    pub floor: Checkpoint,
    /// The batches of those rounds, in global order.
    pub slots: Vec<Slot>,
    /// For each lane, a committed entry that closes it through `end.round` or further; or the
    /// default ID if the aggregator has not learned one since it started.
    pub frontiers: Vec<EntryId>,
}

/// How a transaction relates to the one that has, or will have, its ID in the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Relation {
    Original,
    Duplicate,
    Conflict,
}

/// A leader's decision on one forwarded transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The ID is transaction `offset` of the entry (`term`, `index`), which may yet be overwritten.
    Pending {
        relation: Relation,
        term: Term,
        index: LogIndex,
        offset: u32,
    },
    /// The ID has a position in a complete round.
    Final {
        relation: Relation,
        position: Position,
    },
    Refused(Refusal),
}

impl NodeMessage {
    pub fn get_channel(&self) -> Channel {
        match self {
            NodeMessage::Consensus { message: ConsensusMessage::Vote { tail, .. }, .. }
                if tail.iter().map(Entry::estimate_bytes).sum::<usize>()
                    > CONTROL_VOTE_BYTES_MAX =>
            {
                Channel::Bulk
            }
            NodeMessage::Feed(feed) if feed.connection_index > 0 => {
                Channel::Feed(feed.connection_index)
            }
            // Replies share the write of the round's appends and health report. Heartbeats do not: behind
            // the appends of an overloaded leader they halve its throughput; see `journal/round-cost.md`.
            NodeMessage::Consensus {
                message:
                    ConsensusMessage::Append { .. }
                    | ConsensusMessage::Synced { .. }
                    | ConsensusMessage::Install { .. },
                ..
            }
            | NodeMessage::Health(_)
            | NodeMessage::IdChunkReply { .. }
            | NodeMessage::Forward { .. }
            | NodeMessage::IdQuery(_)
            | NodeMessage::Marks { .. }
            | NodeMessage::Snapshot(
                SnapshotMessage::Chunk { .. } | SnapshotMessage::ResultBlocks { .. },
            )
            | NodeMessage::FeedHeartbeat { .. }
            | NodeMessage::Feed(_) => Channel::Bulk,
            _ => Channel::Control,
        }
    }
}

impl Message for NodeMessage {
    fn visit_batches(&mut self, visit: &mut dyn FnMut(&mut Batch)) {
        if let NodeMessage::Forward { batch, .. } | NodeMessage::IdQuery(IdQuery { batch, .. }) =
            self
        {
            visit(batch);
        }
    }

    fn visit_stored_batches(&mut self, visit: &mut dyn FnMut(&mut StoredBatch)) {
        match self {
            NodeMessage::Feed(FeedEntries { entries, .. })
            | NodeMessage::Consensus {
                message:
                    ConsensusMessage::Append { entries, .. }
                    | ConsensusMessage::Vote { tail: entries, .. },
                ..
            } => entries.iter_mut().for_each(|entry| visit(&mut entry.batch)),
            _ => {}
        }
    }
}
