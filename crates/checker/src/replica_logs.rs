//! The checks on the replicas' logs: coverage, and P2 (no gap, no divergence).

use std::ops::Range;

use rayon::prelude::*;

use crate::applied_order::AppliedOrder;
use crate::findings::ViolationSet;
use crate::log_file::{HashedRecords, HistoryFormat, LogFile};
use crate::submissions::{Submissions, TASK_LENGTH_MIN};
use crate::{Attempt, CheckError, Timeline, TimelinePoint, ViolationKind};

/// A log whose extent is known.
pub(crate) struct ScannedLog<'a> {
    pub file: &'a LogFile,
    /// The positions from the log's first record to its first gap or its end. Empty if it has
    /// a block without fingerprints.
    pub consecutive_range: Range<u64>,
    pub timeline: Timeline,
}

impl ScannedLog<'_> {
    fn get_end_position(&self) -> u64 {
        self.timeline.points.last().map_or(0, |point| point.end_position)
    }
}

/// Reads all `files`, and reports their gaps.
pub(crate) fn scan_logs<'a>(
    format: &dyn HistoryFormat,
    files: &'a [LogFile],
) -> Result<(Vec<ScannedLog<'a>>, ViolationSet), CheckError> {
    let results: Vec<_> = files.par_iter().map(|file| scan_log(format, file)).collect();
    let (logs, violations): (_, Vec<_>) = results.into_iter().collect::<Result<_, _>>()?;
    Ok((logs, violations.into_iter().fold(ViolationSet::default(), ViolationSet::merge)))
}

fn scan_log<'a>(
    format: &dyn HistoryFormat,
    file: &'a LogFile,
) -> Result<(ScannedLog<'a>, ViolationSet), CheckError> {
    let mut violations = ViolationSet::default();
    let mut points = Vec::from_iter(file.read_start());
    let start = points.first().map_or(0, |point| point.end_position);
    let (mut consecutive_range, mut has_gap) = (start..start, false);
    let mut lacks_fingerprints = false;
    format.read_blocks(&file.path, &mut |block| {
        let position = block.first_position;
        let end_position = block.get_end_position();
        lacks_fingerprints |= block.hashed_records.is_some() || block.has_only_results;
        match points.last().map(|point| point.end_position) {
            None => consecutive_range = position..end_position,
            Some(expected) if position != expected => {
                has_gap = true;
                violations.record(ViolationKind::Gap, || {
                    format!("{file} applied position={position}; expected position={expected}")
                });
            }
            Some(_) if !has_gap => consecutive_range.end = end_position,
            Some(_) => {}
        }
        points.push(TimelinePoint { end_position, applied_us: block.applied_us });
    })?;
    let first_position = consecutive_range.start;
    if lacks_fingerprints {
        consecutive_range.end = first_position;
    }
    // A later incarnation may start from a snapshot.
    if file.incarnation == 0 && first_position != 0 {
        violations.record(ViolationKind::Gap, || {
            format!("{file} starts at position={first_position}; expected position=0")
        });
    }
    let (replica, incarnation) = (file.replica.clone(), file.incarnation);
    let timeline = Timeline { replica, incarnation, first_position, points };
    Ok((ScannedLog { file, consecutive_range, timeline }, violations))
}

/// Checks that the history holds enough records for the other checks to be meaningful.
pub(crate) fn check_coverage(
    attempts: &[Attempt],
    logs: &[ScannedLog<'_>],
    order: &AppliedOrder<'_>,
    expected_replicas: &[&str],
) -> ViolationSet {
    let mut violations = ViolationSet::default();
    let applied_count = order.get_records().len() as u64;
    let highest_position = (attempts.par_iter().with_min_len(TASK_LENGTH_MIN))
        .filter_map(|attempt| attempt.position.filter(|_| attempt.status.has_position()))
        .max();
    if highest_position.is_none() {
        violations.record(ViolationKind::EmptyHistory, || {
            format!("none of attempt_count={} attempts was acknowledged", attempts.len())
        });
    }
    if let Some(log) = logs.iter().find(|log| log.get_end_position() > applied_count) {
        violations.record(ViolationKind::Gap, || {
            format!(
                "no log reaches position={applied_count} without a gap, but {} continues to \
                 end_position={}",
                log.file,
                log.get_end_position()
            )
        });
    }
    if logs.is_empty() && expected_replicas.is_empty() {
        violations.record(ViolationKind::MissingReplica, || "there is no applied log".to_owned());
    }
    for &replica in expected_replicas {
        let Some(log) = logs.iter().rfind(|log| log.file.replica == replica) else {
            violations.record(ViolationKind::MissingReplica, || format!("{replica} has no log"));
            continue;
        };
        let end_position = log.get_end_position();
        if let Some(position) = highest_position.filter(|&position| position >= end_position) {
            violations.record(ViolationKind::IncompleteReplica, || {
                format!(
                    "{} ends before position={end_position}, but position={position} was \
                     acknowledged",
                    log.file
                )
            });
        }
    }
    violations
}

/// Compares every record of every log with `order`, and its time with that of its submission.
pub(crate) fn compare_logs(
    format: &dyn HistoryFormat,
    logs: &[ScannedLog<'_>],
    order: &AppliedOrder<'_>,
    submissions: &Submissions,
) -> Result<ViolationSet, CheckError> {
    (logs.par_iter())
        .map(|log| compare_log(format, log.file, order, submissions))
        .try_reduce(ViolationSet::default, |earlier, later| Ok(earlier.merge(later)))
}

fn compare_log(
    format: &dyn HistoryFormat,
    file: &LogFile,
    order: &AppliedOrder<'_>,
    submissions: &Submissions,
) -> Result<ViolationSet, CheckError> {
    let mut violations = ViolationSet::default();
    let expected_records = order.get_records();
    format.read_blocks(&file.path, &mut |block| {
        // Records beyond the order follow a gap, which is already reported.
        let positions = block.first_position as usize..expected_records.len();
        let mut records = block.records;
        let range = positions.start..block.get_end_position() as usize;
        if let Some((hashed, expected)) =
            block.hashed_records.zip(expected_records.get(range.clone()))
        {
            if hashed == HashedRecords::from_records(expected) {
                records = expected;
            } else {
                violations.record(ViolationKind::Divergence, || {
                    let source = order.get_source(range.start);
                    format!("within positions={range:?}, {file} differs from {source}")
                });
            }
        }
        for (position, &record) in positions.zip(records) {
            let expected = match block.has_only_results {
                true => expected_records[position].remove_fingerprints(),
                false => expected_records[position],
            };
            if record != expected {
                violations.record(ViolationKind::Divergence, || {
                    format!(
                        "at position={position}, {file} applied {} and {} applied {}",
                        format.describe_record(record),
                        order.get_source(position),
                        format.describe_record(expected),
                    )
                });
            } else if let Some(start_us) = submissions.get_unrefused_start_us(position)
                && block.applied_us < start_us
            {
                violations.record(ViolationKind::AppliedBeforeSubmission, || {
                    format!(
                        "{file} applied position={position} at applied_us={}, but its first \
                         attempt that was not refused has start_us={start_us}",
                        block.applied_us
                    )
                });
            }
        }
    })?;
    Ok(violations)
}
