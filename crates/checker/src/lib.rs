//! Checks a recorded history against the promises P1, P2, P3 and P6, for every transaction.
#![allow(dead_code)]

mod attempt;
mod error;
mod findings;

use std::path::Path;

pub use attempt::{Attempt, Status, compute_id_fingerprint, compute_payload_fingerprint};
pub use error::CheckError;
pub use findings::{
    EXAMPLE_COUNT_MAX, Findings, Timeline, TimelinePoint, Violation, ViolationKind,
};

/// Checks `attempts`, in any order, against all `trace-NAME-N.bin` files in `trace_directory`.
///
/// Each of `expected_replicas` must have applied every acknowledged position in its last
/// incarnation. Traces of other replicas must agree, but may end early.
pub fn check_traces(
    _attempts: &[Attempt],
    _trace_directory: &Path,
    _expected_replicas: &[impl AsRef<str>],
) -> Result<Findings, CheckError> {
    todo!()
}

/// Checks `attempts.csv` against all `applied-NAME-N.csv` files in `history_directory`.
pub fn check_history(_history_directory: &Path) -> Result<Findings, CheckError> {
    todo!()
}
