//! What the model observes: logs, safety violations and the events that show coverage.

use lanecast_protocol::{BatchHeader, Entry, LogPoint};

/// An entry without its transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EntrySummary {
    pub point: LogPoint,
    pub count: u32,
    pub voter_count: Option<usize>,
}

impl EntrySummary {
    pub fn new(entry: &Entry) -> EntrySummary {
        let voter_count = entry.voters.as_ref().map(|voters| voters.len());
        EntrySummary { point: LogPoint::from(entry), count: entry.batch.get_count(), voter_count }
    }

    pub fn to_batch_header(self) -> Option<BatchHeader> {
        let LogPoint { term, id, round } = self.point;
        (self.count > 0).then_some(BatchHeader { term, index: id.index, round, count: self.count })
    }
}

/// Returns whether one log is a prefix of the other. Chain hashes make one comparison enough.
pub fn is_consistent(first: &[EntrySummary], second: &[EntrySummary]) -> bool {
    first.iter().zip(second).next_back().is_none_or(|(first, second)| first == second)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// Two logs that members or learners consider committed conflict.
    Divergence,
    /// A leader lacks an entry that was committed in its term or an earlier one.
    LostEntry,
    /// A learner's headers or closed round differ from those of the log through its frontier.
    WrongLearnerOutput,
    /// A term was won twice.
    RepeatedTerm,
    /// An assertion in `Member` failed, or its synced index is ahead of its disk.
    Panic,
    /// No majority of the disks stores a committed entry.
    MissingCopy,
    /// A majority in which a log has a hole elects no leader.
    UnelectableMajority,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A skip commits for a round for which some log holds a batch.
    SkipBeatsBatch,
    /// A batch commits for a round for which some log holds a skip.
    BatchBeatsSkip,
    /// A later term commits a batch that its own term did not.
    InheritedBatchCommitted,
    /// A learner knows of a commit that no member knows of.
    LearnerAheadOfLeader,
    HeaderGap,
    SuffixAdopted,
    EntryOverwritten,
    UnsyncedRecordLost,
    EvictedEntrySent,
    /// The addition of a new incarnation commits.
    PromotionCompleted,
    /// A leader is elected while some log holds an uncommitted membership change.
    PromotionInterrupted,
    /// An incarnation restarts after its removal has committed.
    RemovedIncarnationReturned,
    /// An entry commits after a node has restarted from an old copy.
    CommitAfterOldDisk,
    /// A checkpoint replaces a member's log.
    CheckpointInstalled,
    /// That log conflicted with the checkpoint.
    CheckpointOverwroteEntry,
    /// A member that has installed a checkpoint is elected.
    InstalledMemberElected,
    /// The removal of a surplus voter commits.
    MoveCompleted,
    /// That happens for the second time.
    SecondMoveCompleted,
    /// An entry commits that lists each voter of a joint configuration once.
    JointConfigurationUnweighted,
    /// An entry of a joint configuration commits while only common voters hold it.
    CommonVotersCommitted,
    /// A node that is not an initial member is elected.
    NewNodeElected,
    /// An entry commits that no majority has in a contiguous log.
    CommittedByFragment,
    SecondFragmentStarted,
    FragmentEntryOverwritten,
    /// A candidate adopts entries from a voter's fragment.
    FragmentAdopted,
    FragmentsMerged,
}

/// The events of the transition that led to a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct EventSet(u32);

impl EventSet {
    pub fn insert_if(&mut self, event: Event, condition: bool) {
        self.0 |= u32::from(condition) << event as u32;
    }

    pub fn insert_all(&mut self, other: EventSet) {
        self.0 |= other.0;
    }

    pub fn contains(self, event: Event) -> bool {
        self.0 & (1 << event as u32) != 0
    }
}
