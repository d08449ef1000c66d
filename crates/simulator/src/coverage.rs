//! Counts of the rare states that runs reach, observed from outside the product.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

macro_rules! define_rare_states {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// A state that a large sample of seeds must reach.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum RareState {
            $($(#[$attribute])* $name,)*
        }

        impl RareState {
            pub const ALL: &[RareState] = &[$(RareState::$name,)*];
        }
    };
}

define_rare_states! {
    /// A skip committed at an index for which a deposed leader had appended a batch.
    SkipReplacedBatch,
    /// A batch committed only after a later term had begun.
    BatchSurvivedFailover,
    /// A compressed batch committed.
    CompressedBatch,
    /// It did so only after a later term had begun.
    InheritedCompressedBatch,
    /// A control record committed only after a later term had begun.
    InheritedControlRecord,
    /// A member installed a checkpoint that covers a control record.
    CheckpointWithControlState,
    /// A replica restored a peer's snapshot with a raised rule version.
    RuleVersionTransfer,
    /// A batch in columns committed only after a later term had begun.
    InheritedColumnBatch,
    /// A forwarder sent only the operations of a batch.
    ForwardedOperations,
    /// A tail of a shard got a frame with some of the transactions of its range.
    ShardFrame,
    /// A member replaced entries of its log.
    Truncation,
    /// A candidate wrote entries from the suffix of a vote.
    AdoptedVoteSuffix,
    /// A follower voted without a request.
    PushedVote,
    /// A leader voted for its successor.
    LeadershipTransfer,
    /// A membership change committed.
    MembershipChange,
    /// A lane changed its leader between the removal and the addition of a voter.
    InterruptedMembershipChange,
    /// A member replaced an entry that changed the membership.
    TruncatedMembershipChange,
    /// Recovery discarded a partly written group.
    TornWrite,
    /// Recovery found entries whose sync had not completed.
    UnsyncedWriteSurvived,
    /// A node became a new incarnation because a recovery peer had seen more than its disk holds.
    OldDiskDetected,
    /// Recovery replaced an empty or damaged directory.
    DirectoryReplaced,
    /// A process stopped because of an error.
    ProcessFailed,
    /// An aggregator's first summary started from a low watermark.
    AggregatorStartedFromLowWatermark,
    /// An aggregator asked for headers that it had missed.
    HeaderGap,
    /// A leader matched a retry with a pending entry of another leader.
    InheritedPendingDuplicate,
    /// A lane read evicted entries from its disk.
    DiskRead,
    /// A process crashed in the middle of a checkpoint or of trimming.
    InterruptedMaintenance,
    /// A process crashed in the middle of a step of the ID index's background work.
    InterruptedIdIndexStep,
    /// An ID index merged runs.
    IdRunsMerged,
    /// An ID index added runs to a disk filter.
    IdRunsSpilled,
    /// An ID index loaded a part of a disk filter into its cache.
    IdFilterCached,
    /// An ID index dropped the filter of a run because of its hours.
    IdRunRetired,
    /// An ID index dropped expired records.
    IdRecordsPurged,
    /// An insert into the ID index waited for a flush.
    IdInsertStalled,
    /// A lookup read a run of the ID index.
    IdRunSearched,
    /// Recovery started after a packed segment.
    RecoveryAfterPackedSegment,
    /// A member committed an entry while its log was trimmed.
    LogTrimmed,
    /// A replica asked for entries that were trimmed.
    FeedTrimmed,
    /// A relay or replica sent entries to another node.
    EntriesForwarded,
    /// A consumer asked a forwarder for entries before its cache.
    ForwarderCacheMiss,
    /// A consumer in a tree asked a member for entries.
    ForwarderBypassed,
    /// A replica's segment found its sequence number taken.
    ArchiveRaceLost,
    /// A tail read a block of the archive.
    ArchiveRead,
    /// A replica read blocks of the archive to apply them.
    ArchiveReplayed,
    /// An apply-only replica uploaded a block for another one.
    ArchiveWorkerUploaded,
    /// A replica read a segment back for another one.
    ArchiveWorkerReadBack,
    /// A tail failed with the earliest position available.
    HistoryUnavailable,
    /// The whole cluster continued from a backup.
    ClusterRestored,
    /// A member replaced its log with the leader's checkpoint.
    CheckpointInstalled,
    /// That checkpoint had batches whose positions only later entries state.
    UnpositionedCheckpoint,
    /// A voter started a fragment, to confirm entries before it had its backlog.
    BacklogDeferred,
    /// A node restarted with a hole in a log.
    RecoveryWithFragments,
    /// A member asked for a later chunk of a gap from another donor than the one before.
    DonorChanged,
    /// A donor lacked a part of the requested gap.
    DonorRefused,
    /// A leader asked for a successor, and had asked for a chunk of IDs in that lane before.
    LeaderLackedIds,
    /// A gateway looked up a result that was older than its window.
    ResultLookup,
    /// A lookup found an ID that had no position yet.
    PendingLookup,
    /// An ID got its position after a lookup had found it absent, and before that was answered.
    OrderedDuringLookup,
    /// A replica started from its own snapshot.
    RestartFromSnapshot,
    /// A process crashed in the middle of writing a snapshot.
    InterruptedSnapshot,
    /// A replica restored a peer's snapshot.
    SnapshotTransfer,
    /// A download continued a state file that was there already.
    ResumedDownload,
    /// A gateway answered `duplicate`.
    DuplicateStatus,
    /// A gateway answered `conflict`.
    ConflictStatus,
    /// A gateway answered `unknown`.
    UnknownStatus,
    /// A gateway answered `unavailable`.
    UnavailableStatus,
    /// A gateway answered `busy`.
    BusyStatus,
    /// A gateway gave a full disk as the reason for a refusal.
    DiskFullStatus,
    /// A gateway answered `too_old` for an ID that is in the order.
    ExpiredRetry,
    /// A gateway answered `too_old` for an ID that is not.
    ExpiredNewId,
    /// A dated ID was answered with the position that it has without its date.
    DatedRetryOfUndatedId,
    /// A gateway refused an ID because it has no date.
    DateRequiredStatus,
    /// An expiry horizon committed only after a later term had begun.
    HorizonSurvivedFailover,
}

/// How often each [`RareState`] was reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage(Vec<u64>);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage(vec![0; RareState::ALL.len()])
    }
}

impl Coverage {
    pub fn get_count(&self, state: RareState) -> u64 {
        self.0[state as usize]
    }

    pub fn list_unreached_states(&self) -> Vec<RareState> {
        RareState::ALL.iter().copied().filter(|&state| self.get_count(state) == 0).collect()
    }

    pub fn record_if(&mut self, state: RareState, is_reached: bool) {
        self.0[state as usize] += u64::from(is_reached);
    }
}

impl AddAssign<&Coverage> for Coverage {
    fn add_assign(&mut self, other: &Coverage) {
        self.0.iter_mut().zip(&other.0).for_each(|(count, other_count)| *count += other_count);
    }
}
