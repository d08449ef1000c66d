//! How a control record changes the rules of a state machine. Every replay of the order uses this.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    Batch, ControlChange, ControlRecord, OperationColumn, Position, ResultCode, StateMachine,
    apply_declared_columns,
};

/// The start of each [`OutdatedBinary`] message, by which a status tells it from a divergence.
const MESSAGE_PREFIX: &str = "its binary does not support ";

/// A version of the rules of one state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RuleVersion(pub u32);

impl RuleVersion {
    pub const FIRST: RuleVersion = RuleVersion(1);
    /// The ledger's version at position 0 of a cluster that this release creates.
    pub const NEW_LEDGER: RuleVersion = RuleVersion(3);
}

impl Default for RuleVersion {
    fn default() -> RuleVersion {
        RuleVersion::FIRST
    }
}

impl fmt::Display for RuleVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The answer to [`crate::Request::RuleStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleStatus {
    pub state_machine: String,
    /// The version under which the replica applies its next position.
    pub applied_version: RuleVersion,
    /// The result of [`StateMachine::get_highest_rule_version`].
    pub highest_version: RuleVersion,
    pub is_halted: bool,
    /// That of the replica's cluster file.
    pub revision: u64,
}

/// Why this program cannot apply a part of the order.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{MESSAGE_PREFIX}{0}; replace it with a later one")]
pub struct OutdatedBinary(String);

impl OutdatedBinary {
    /// Returns whether `halt_reason` is the message of such an error.
    pub fn is_cause_of(halt_reason: &str) -> bool {
        halt_reason.starts_with(MESSAGE_PREFIX)
    }
}

/// Checks that `state_machine` has the rules of `version`.
pub fn check_rule_version(
    state_machine: &(impl StateMachine + ?Sized),
    version: RuleVersion,
) -> Result<(), OutdatedBinary> {
    let (name, highest) = (state_machine.get_name(), state_machine.get_highest_rule_version());
    if version <= highest {
        return Ok(());
    }
    Err(OutdatedBinary(format!(
        "rule_version={version} of state_machine={name:?}, only those up to {highest}"
    )))
}

/// Returns the version to which `batch` raises `state_machine`, if any.
pub fn find_activation(
    state_machine: &(impl StateMachine + ?Sized),
    batch: &Batch,
) -> Result<Option<RuleVersion>, OutdatedBinary> {
    let record =
        ControlRecord::from_batch(batch).map_err(|error| OutdatedBinary(error.to_string()))?;
    match record.map(|record| record.change) {
        Some(ControlChange::RaiseRuleVersion { state_machine: name, version })
            if name == state_machine.get_name() =>
        {
            check_rule_version(state_machine, version).map(|()| Some(version))
        }
        Some(ControlChange::RaiseRuleVersion { .. } | ControlChange::RaiseClusterVersion(_))
        | None => Ok(None),
    }
}

/// Applies a batch of the global order, and appends one code per position to `results`. A control record
/// does not reach [`StateMachine::apply_batch`]. Returns the version that the batch activates, if any. An
/// error changes nothing.
pub fn apply_ordered_batch(
    state_machine: &mut (impl StateMachine + ?Sized),
    first_position: Position,
    batch: &Batch,
    results: &mut Vec<ResultCode>,
) -> Result<Option<RuleVersion>, OutdatedBinary> {
    apply_ordered_columns(state_machine, first_position, batch, None, results)
}

/// Like [`apply_ordered_batch`], with the `stored_operations` of [`apply_declared_columns`].
pub fn apply_ordered_columns(
    state_machine: &mut (impl StateMachine + ?Sized),
    first_position: Position,
    batch: &Batch,
    stored_operations: Option<&OperationColumn>,
    results: &mut Vec<ResultCode>,
) -> Result<Option<RuleVersion>, OutdatedBinary> {
    if batch.find_control_record().is_none() {
        apply_declared_columns(state_machine, first_position, batch, stored_operations, results);
        return Ok(None);
    }
    let activation = find_activation(state_machine, batch)?;
    state_machine.skip_position(first_position);
    results.push(ResultCode::CONTROL_RECORD);
    activation.into_iter().for_each(|version| state_machine.set_rule_version(version));
    let transactions = Batch::from_iter(batch.iter().skip(1));
    if !transactions.is_empty() {
        // A state machine may rely on an empty `results`, which every other batch gives it.
        let mut later_results = Vec::new();
        apply_declared_columns(
            state_machine,
            Position(first_position.0 + 1),
            &transactions,
            None,
            &mut later_results,
        );
        results.append(&mut later_results);
    }
    Ok(activation)
}
