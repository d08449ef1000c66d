//! The outcome of a check.

use std::collections::BTreeMap;
use std::fmt;

/// The number of occurrences of one kind of violation that are described. The rest are counted.
pub const EXAMPLE_COUNT_MAX: usize = 5;

/// The outcome of a check.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// One element per kind of violation that occurred.
    pub violations: Vec<Violation>,
    /// The number of transactions in the applied order.
    pub applied_count: u64,
    /// One element per log file, ordered by replica name and then by incarnation.
    pub timelines: Vec<Timeline>,
}

/// When one incarnation of one replica applied which positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timeline {
    pub replica: String,
    pub incarnation: u32,
    /// The first position that this incarnation applied, or 0 if it applied none.
    pub first_position: u64,
    /// One element per block of the log, in the order of the file.
    pub points: Vec<TimelinePoint>,
}

/// At `applied_us` the replica had applied all positions below `end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimelinePoint {
    pub end_position: u64,
    pub applied_us: u64,
}

/// A rule that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    EmptyHistory,
    MissingReplica,
    IncompleteReplica,
    LostTransaction,
    WrongPosition,
    WrongPayload,
    WrongResult,
    FalseConflict,
    OrderedTwice,
    Gap,
    Divergence,
    RepeatedId,
    RealTimeOrder,
    NeverSubmitted,
    RefusedButApplied,
    AppliedBeforeSubmission,
    UnexpectedTransaction,
    IncompleteAnswer,
    DifferentSums,
}

impl ViolationKind {
    /// Returns the promise and a one-line summary of how it is broken.
    pub fn get_summary(self) -> &'static str {
        match self {
            Self::EmptyHistory => "coverage: the history is empty",
            Self::MissingReplica => "coverage: a replica did not report",
            Self::IncompleteReplica => "coverage: a replica lacks acknowledged positions",
            Self::LostTransaction => "P1: an acknowledged ID is not in the applied order",
            Self::WrongPosition => "P1: an answer has a position other than the applied one",
            Self::WrongPayload => "P1: an acknowledged payload differs from the applied one",
            Self::WrongResult => "P1: a result differs from the applied one",
            Self::FalseConflict => "P1: the applied payload was answered with conflict",
            Self::OrderedTwice => "P1: an ID was answered with ordered more than once",
            Self::Gap => "P2: the applied positions are not consecutive",
            Self::Divergence => "P2: two logs differ at one position",
            Self::RepeatedId => "P3: an ID was applied more than once",
            Self::RealTimeOrder => {
                "P6: a transaction precedes one that was acknowledged before its submission"
            }
            Self::NeverSubmitted => "validity: no client submitted an applied transaction",
            Self::RefusedButApplied => "validity: a refused transaction was applied",
            Self::AppliedBeforeSubmission => {
                "validity: a transaction was applied before its submission"
            }
            Self::UnexpectedTransaction => {
                "validity: an applied transaction is repeated, misplaced or was never submitted"
            }
            Self::IncompleteAnswer => "coverage: a transaction has no position and result to sum",
            Self::DifferentSums => "P1: the answered transactions differ from the applied ones",
        }
    }
}

/// All occurrences of one kind of violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub kind: ViolationKind,
    pub count: u64,
    /// Descriptions of up to [`EXAMPLE_COUNT_MAX`] occurrences.
    pub examples: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Violation { kind, count, examples } = self;
        write!(formatter, "{} (count={count}): {}", kind.get_summary(), examples.join("; "))?;
        match count.saturating_sub(examples.len() as u64) {
            0 => Ok(()),
            omitted_count => write!(formatter, "; and {omitted_count} more"),
        }
    }
}

/// Collects violations in bounded memory.
#[derive(Default)]
pub(crate) struct ViolationSet(BTreeMap<ViolationKind, Violation>);

impl ViolationSet {
    /// Counts one occurrence, and calls `describe` only if its description is kept.
    #[cold]
    pub fn record(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        let violation = self.get_or_insert(kind);
        violation.count += 1;
        if violation.examples.len() < EXAMPLE_COUNT_MAX {
            violation.examples.push(describe());
        }
    }

    /// Adds the occurrences of `later`, whose examples rank after those of `self`.
    pub fn merge(mut self, later: ViolationSet) -> ViolationSet {
        for Violation { kind, count, examples } in later.0.into_values() {
            let violation = self.get_or_insert(kind);
            violation.count += count;
            violation.examples.extend(examples);
            violation.examples.truncate(EXAMPLE_COUNT_MAX);
        }
        self
    }

    pub fn into_violations(self) -> Vec<Violation> {
        self.0.into_values().collect()
    }

    fn get_or_insert(&mut self, kind: ViolationKind) -> &mut Violation {
        self.0.entry(kind).or_insert(Violation { kind, count: 0, examples: Vec::new() })
    }
}
