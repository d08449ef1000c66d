//! The checks between the attempts and the applied order: P1, P3, P6 and validity.
//!
//! Each attempt is compared with the position at which its ID was applied, and is folded into a
//! summary of that position. Answers of one ID that all match the order also agree with each
//! other, so attempts are never compared in pairs.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};

use rayon::prelude::*;

use crate::applied_order::AppliedOrder;
use crate::findings::ViolationSet;
use crate::log_file::{HistoryFormat, Record};
use crate::{Attempt, Status, ViolationKind};

/// Fewer elements than this cost less than waking another thread.
pub(crate) const TASK_LENGTH_MIN: usize = 4096;

/// The time of an event that did not occur.
const NEVER_US: u64 = u64::MAX;

/// Some attempt had the applied ID and the applied payload.
const FLAG_SUBMITTED: u8 = 1;
const FLAG_ORDERED: u8 = 2;
const FLAG_ORDERED_TWICE: u8 = 4;
/// The ID is at several positions, so its attempts cannot be attributed to one of them.
const FLAG_REPEATED_ID: u8 = 8;

/// A summary of the attempts of each applied ID, indexed by position. All updates are
/// commutative, so the summary does not depend on the order in which threads make them.
pub(crate) struct Submissions {
    /// The earliest start of any attempt.
    first_start_us: Vec<AtomicU64>,
    /// The earliest start of an attempt that had the applied payload and was not refused.
    unrefused_start_us: Vec<AtomicU64>,
    /// The earliest arrival of an answer that stated this position.
    first_answer_us: Vec<AtomicU64>,
    flags: Vec<AtomicU8>,
}

impl Submissions {
    fn new(position_count: usize) -> Submissions {
        let iter_positions = || (0..position_count).into_par_iter().with_min_len(TASK_LENGTH_MIN);
        let build_times = || iter_positions().map(|_| AtomicU64::new(NEVER_US)).collect();
        Submissions {
            first_start_us: build_times(),
            unrefused_start_us: build_times(),
            first_answer_us: build_times(),
            flags: iter_positions().map(|_| AtomicU8::new(0)).collect(),
        }
    }

    /// Returns the start of the earliest attempt that can have been recorded at `position`.
    pub fn get_unrefused_start_us(&self, position: usize) -> Option<u64> {
        let start_us = self.unrefused_start_us[position].load(Relaxed);
        (start_us != NEVER_US && !self.has_flag(position, FLAG_REPEATED_ID)).then_some(start_us)
    }

    fn add_attempt(&self, attempt: &Attempt, position: usize, record: Record) {
        self.first_start_us[position].fetch_min(attempt.start_us, Relaxed);
        if attempt.payload_fingerprint == record.get_payload_fingerprint() {
            self.set_flag(position, FLAG_SUBMITTED);
            if attempt.status != Status::Refused {
                self.unrefused_start_us[position].fetch_min(attempt.start_us, Relaxed);
            }
        }
        if attempt.status.has_position() && attempt.position == Some(position as u64) {
            self.first_answer_us[position].fetch_min(attempt.end_us, Relaxed);
        }
        if attempt.status == Status::Ordered && self.set_flag(position, FLAG_ORDERED) {
            self.set_flag(position, FLAG_ORDERED_TWICE);
        }
    }

    /// Sets `flag`, and returns whether it was already set.
    fn set_flag(&self, position: usize, flag: u8) -> bool {
        self.flags[position].fetch_or(flag, Relaxed) & flag != 0
    }

    fn has_flag(&self, position: usize, flag: u8) -> bool {
        self.flags[position].load(Relaxed) & flag != 0
    }
}

pub(crate) fn check_submissions(
    format: &dyn HistoryFormat,
    attempts: &[Attempt],
    order: &AppliedOrder<'_>,
) -> (Submissions, ViolationSet) {
    let records = order.get_records();
    let mut positions_by_id: Vec<(u64, usize)> =
        (records.par_iter().enumerate().with_min_len(TASK_LENGTH_MIN))
            .map(|(position, record)| (record.id_fingerprint, position))
            .collect();
    positions_by_id.par_sort_unstable();
    let submissions = Submissions::new(records.len());
    let checker = SubmissionChecker { format, records, positions_by_id, submissions };

    // Each step reads what the steps before it added to the summary.
    let violations = checker
        .check_unique_ids()
        .merge(check_in_parallel(attempts.len(), |index, violations| {
            checker.check_attempt(index, &attempts[index], violations);
        }))
        .merge(check_in_parallel(records.len(), |position, violations| {
            checker.check_position(position, violations);
        }))
        .merge(checker.check_real_time_order());
    (checker.submissions, violations)
}

/// Calls `check` for each index below `count`. The examples are those of the lowest indexes.
fn check_in_parallel(
    count: usize,
    check: impl Fn(usize, &mut ViolationSet) + Sync,
) -> ViolationSet {
    ((0..count).into_par_iter().with_min_len(TASK_LENGTH_MIN))
        .fold(ViolationSet::default, |mut violations, index| {
            check(index, &mut violations);
            violations
        })
        .reduce(ViolationSet::default, ViolationSet::merge)
}

struct SubmissionChecker<'a> {
    format: &'a dyn HistoryFormat,
    records: &'a [Record],
    /// Sorted pairs of an ID fingerprint and its position.
    positions_by_id: Vec<(u64, usize)>,
    submissions: Submissions,
}

impl SubmissionChecker<'_> {
    fn check_unique_ids(&self) -> ViolationSet {
        let mut violations = ViolationSet::default();
        for &[(id, first), (next_id, second)] in self.positions_by_id.array_windows() {
            if id == next_id {
                self.submissions.set_flag(first, FLAG_REPEATED_ID);
                self.submissions.set_flag(second, FLAG_REPEATED_ID);
                violations.record(ViolationKind::RepeatedId, || {
                    format!("id_fingerprint={id:016x} is at position={first} and position={second}")
                });
            }
        }
        violations
    }

    /// Returns a position of the attempt's ID, preferring the one that its answer states.
    fn find_position(&self, attempt: &Attempt) -> Option<usize> {
        let id = attempt.id_fingerprint;
        if let Some(position) = attempt.position
            && self.records.get(position as usize).is_some_and(|record| record.id_fingerprint == id)
        {
            return Some(position as usize);
        }
        let index = self.positions_by_id.binary_search_by_key(&id, |&(id, _)| id).ok()?;
        Some(self.positions_by_id[index].1)
    }

    fn check_attempt(&self, index: usize, attempt: &Attempt, violations: &mut ViolationSet) {
        let Some(position) = self.find_position(attempt) else {
            if attempt.status.has_position() {
                violations.record(ViolationKind::LostTransaction, || {
                    let description = self.describe_attempt(index, attempt);
                    format!(
                        "{description}, but none of {} positions has its ID",
                        self.records.len()
                    )
                });
            }
            return;
        };
        let record = self.records[position];
        self.submissions.add_attempt(attempt, position, record);
        if let Some(kind) = classify_answer(attempt, position, record) {
            violations.record(kind, || {
                let description = self.describe_attempt(index, attempt);
                format!("{description}, but {}", self.describe_position(position))
            });
        }
    }

    fn check_position(&self, position: usize, violations: &mut ViolationSet) {
        let submissions = &self.submissions;
        if submissions.has_flag(position, FLAG_REPEATED_ID) {
            return;
        }
        let describe = || self.describe_position(position);
        if submissions.has_flag(position, FLAG_ORDERED_TWICE) {
            violations.record(ViolationKind::OrderedTwice, describe);
        }
        if !submissions.has_flag(position, FLAG_SUBMITTED) {
            violations.record(ViolationKind::NeverSubmitted, describe);
        } else if submissions.get_unrefused_start_us(position).is_none() {
            violations.record(ViolationKind::RefusedButApplied, describe);
        }
    }

    /// Checks P6 in one backward pass: no transaction may be first submitted after the earliest
    /// answer among all later positions.
    fn check_real_time_order(&self) -> ViolationSet {
        let mut violations = ViolationSet::default();
        let submissions = &self.submissions;
        let (mut answer_us, mut answered_position) = (NEVER_US, 0);
        for position in (0..self.records.len()).rev() {
            let start_us = submissions.first_start_us[position].load(Relaxed);
            if answer_us < start_us
                && start_us != NEVER_US
                && !submissions.has_flag(position, FLAG_REPEATED_ID)
            {
                violations.record(ViolationKind::RealTimeOrder, || {
                    format!(
                        "position={position} was first submitted at start_us={start_us}, but \
                         position={answered_position} was acknowledged at end_us={answer_us}"
                    )
                });
            }
            let own_answer_us = submissions.first_answer_us[position].load(Relaxed);
            if own_answer_us < answer_us {
                (answer_us, answered_position) = (own_answer_us, position);
            }
        }
        violations
    }

    fn describe_attempt(&self, index: usize, attempt: &Attempt) -> String {
        format!("{} {}", self.format.describe_attempt(index), describe_answer(self.format, attempt))
    }

    fn describe_position(&self, position: usize) -> String {
        format!("position={position} has {}", self.format.describe_record(self.records[position]))
    }
}

pub(crate) fn describe_answer(format: &dyn HistoryFormat, attempt: &Attempt) -> String {
    format!(
        "with id_fingerprint={:016x} payload_fingerprint={:012x} received status={} position={} \
         result={}",
        attempt.id_fingerprint,
        attempt.payload_fingerprint,
        format!("{:?}", attempt.status).to_lowercase(),
        attempt.position.map_or("none".to_owned(), |position| position.to_string()),
        attempt.result.map_or("none".to_owned(), |code| format.describe_result(code)),
    )
}

/// Returns how the answer to `attempt` contradicts `record`, which has its ID at `position`.
pub(crate) fn classify_answer(
    attempt: &Attempt,
    position: usize,
    record: Record,
) -> Option<ViolationKind> {
    let has_applied_payload = attempt.payload_fingerprint == record.get_payload_fingerprint();
    match attempt.status {
        Status::Refused | Status::Unknown => None,
        _ if attempt.position != Some(position as u64) => Some(ViolationKind::WrongPosition),
        Status::Conflict => has_applied_payload.then_some(ViolationKind::FalseConflict),
        _ if !has_applied_payload => Some(ViolationKind::WrongPayload),
        Status::Ordered | Status::Duplicate => (attempt.result)
            .is_some_and(|result| result != record.get_result())
            .then_some(ViolationKind::WrongResult),
    }
}
