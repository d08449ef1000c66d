//! The values that [messages between nodes](crate::NodeMessage) carry.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use strum::IntoStaticStr;

use crate::{
    Entry, EntryId, Incarnation, LaneCheckpoint, LaneId, LogEnd, LogIndex, MemberId,
    MemberProbeReply, OrderChecksums, OrderPoint, Position, Refusal, Round, StateDigest, Term,
    Timestamp,
};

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

/// The number of records that the sender's write-ahead log had synced when it sent a message.
/// Receivers store the highest count, so that the sender can detect a restart with an older disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncedRecords {
    pub incarnation: Incarnation,
    /// The number of records in the write-ahead log.
    pub record_count: u64,
}

/// A recovery peer's lower bounds on the data that a restarted node's disk must hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryProbeReply {
    /// The highest [`SyncedRecords::record_count`] seen from the asking incarnation, or 0.
    pub record_count: u64,
    /// An entry that each lane is known to have committed.
    pub frontiers: Vec<(LaneId, LogEnd)>,
    /// From a lane node: its term in each lane that it hosts.
    pub member_terms: Vec<MemberProbeReply>,
}

/// Whether a member votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VoterStatus {
    /// The member is not a voter according to its own log, or its disk is old or a copy.
    #[default]
    NonVoter,
    /// The member is a voter according to its own log, and its disk check has not finished.
    UncheckedVoter,
    /// The member is a voter according to its own log, and has finished its disk check.
    CheckedVoter,
    /// The member waits, because nothing proves that its disk was not rolled back.
    Unproven,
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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, IntoStaticStr)]
pub enum ConsensusMessage {
    /// From the leader, at each tick.
    Heartbeat { term: Term, commit_index: LogIndex },
    /// From the leader: consecutive entries, or none to ask for a `Rejected` reply. `rewind_count` is the
    /// number of times that the leader has gone back to an earlier index for this follower.
    Append { term: Term, rewind_count: u32, entries: Vec<Entry> },
    /// From a follower: its synced log equals the leader's through `index`.
    Synced { term: Term, index: LogIndex },
    /// From a follower: an append did not connect to its log. `rewind_count` echoes that append.
    Rejected { term: Term, rewind_count: u32, commit_index: LogIndex, last: EntryId },
    /// The reply to a leader or candidate of an older term.
    NewerTerm { term: Term, has_leader: bool },
    /// Asks whether the receiver would vote for a log that ends at `last`. Changes no state.
    PreVoteRequest { term: Term, last: LogEnd },
    /// Grants the request that carried `request_term`; `term` is the sender's own.
    PreVote { request_term: Term, term: Term },
    /// From the owner of `term`, whose log ends with `last`.
    VoteRequest { term: Term, commit_index: LogIndex, last: LogPoint },
    /// To the owner of `term`: the sender has synced `term` and its log, which ends with
    /// `suffix`. The vote counts only for a log that reaches `required`.
    Vote { term: Term, required: LogEnd, suffix: Vec<Entry> },
    /// From the leader, in place of appends that it has trimmed: its log continues after `checkpoint`.
    Install { term: Term, checkpoint: Box<LaneCheckpoint> },
    /// The reply to an append or vote whose entry at `index` did not match its content checksum.
    CorruptEntry { index: LogIndex },
    /// From the leader, since version 4: the follower may confirm the entries after the committed `checkpoint`
    /// before it has the earlier ones.
    FragmentOffer { term: Term, checkpoint: Box<LaneCheckpoint> },
    /// In place of `Synced`, from a follower that has accepted such an offer. Its log has no hole through the
    /// committed `contiguous_index`. It needs a `Backlog` through `hole_end_index`, or none if that is 0.
    FragmentSynced {
        term: Term,
        index: LogIndex,
        contiguous_index: LogIndex,
        hole_end_index: LogIndex,
        fragment_bytes: u64,
    },
    /// From the leader: consecutive committed entries of a hole.
    Backlog { term: Term, entries: Vec<Entry> },
    /// From a member without a leader: its log ends at `last`, but has a hole, so a shorter one must campaign.
    HoleNotice { last: LogEnd },
}

/// A batch without its transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchHeader {
    pub term: Term,
    pub index: LogIndex,
    pub round: Round,
    pub count: u32,
}

/// Each root decodes a mark per member and round, so lists of the usual lengths are stored inline.
pub type MarkVoters = SmallVec<[MemberId; 3]>;
pub type MarkHeaders = SmallVec<[BatchHeader; 1]>;

/// A member's mark for one lane, with the headers that an aggregator needs to interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MarkReport {
    pub lane: LaneId,
    /// The sender's incarnation in `lane`.
    pub incarnation: Incarnation,
    /// While its term was `mark.term`, the member synced its log through this entry of that term.
    pub mark: LogPoint,
    /// The last entry through `mark` that the member knows to be committed.
    pub commit: LogPoint,
    /// The voters in force at `mark`, as in [`crate::Entry::voters`].
    pub voters: MarkVoters,
    /// All batches of that log with `after_round < round <= mark.round`.
    pub after_round: Round,
    pub headers: MarkHeaders,
    /// The latest order point in the member's committed log.
    pub order_point: OrderPoint,
    /// The member keeps no header of a round at or below `low_watermark.round`.
    pub low_watermark: OrderPoint,
    pub checksums: OrderChecksums,
}

/// A batch and its location in the global order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    pub end: OrderPoint,
    /// Every lane has committed an order point at or after this one. The aggregator has discarded
    /// the slots through `low_watermark.round`.
    pub low_watermark: OrderPoint,
    /// The batches of those rounds, in global order.
    pub slots: Vec<Slot>,
    /// For each lane, a committed entry that closes it through `end.round` or further; or the
    /// default ID if the aggregator has not learned one since it started.
    pub frontiers: Vec<EntryId>,
    /// Whether the aggregator lacks the marks of some lane's majority, and waits for a member to state each commit.
    pub is_delayed: bool,
    pub checksums: OrderChecksums,
}

/// Whether a transaction is the first with its ID and, if it is not, whether its payload equals
/// that of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DuplicateStatus {
    Original,
    Duplicate,
    Conflict,
}

/// A leader's decision on one forwarded transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmissionResult {
    /// The ID is transaction `offset` of the entry (`term`, `index`), which may yet be overwritten.
    Pending {
        duplicate_status: DuplicateStatus,
        term: Term,
        index: LogIndex,
        offset: u32,
    },
    /// The ID has a position in a complete round.
    Final {
        duplicate_status: DuplicateStatus,
        position: Position,
    },
    Refused(Refusal),
}
