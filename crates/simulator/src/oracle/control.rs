//! Checks that control records commit by compare-and-swap, and knows the rule version of each position.

use lanecast_protocol::{
    Batch, ControlRecord, Entry, LaneCheckpoint, LaneId, Position, RuleVersion, Transaction,
};

use super::Oracle;
use crate::RareState;

fn decode_record(transaction: Transaction<'_>) -> Option<ControlRecord> {
    ControlRecord::from_batch(&Batch::from_iter([transaction])).expect("the record is known")
}

/// Returns the version to which `transaction` raises the ledger, if any.
pub(super) fn find_ledger_version(transaction: Transaction<'_>) -> Option<RuleVersion> {
    let change = decode_record(transaction)?.change;
    let (state_machine, version) = change.get_rule_version()?;
    (state_machine == "ledger").then_some(version)
}

impl Oracle {
    pub fn get_control_records(&self) -> &[ControlRecord] {
        &self.control_records
    }

    /// Only a record that passes here may commit.
    pub fn observe_proposal(&mut self, record: &ControlRecord) {
        self.observe_direct_submission(record.to_batch().get_transaction_at(0));
    }

    /// Returns the version of the state that covers the positions below `position`.
    pub fn find_rule_version(&self, position: Position) -> RuleVersion {
        let mut activations = self.order.activations.iter();
        activations.rfind(|item| item.0 < position).map_or(RuleVersion::FIRST, |item| item.1)
    }

    /// Checks the next committed entry of its lane, which has committed in a later term if `is_inherited`.
    pub(super) fn check_control_records(&mut self, entry: &Entry, is_inherited: bool) {
        let (Entry { lane, index, .. }, batch) = (entry, entry.batch.to_batch());
        for (offset, transaction) in batch.iter().enumerate() {
            let Some(record) =
                transaction.is_control_record().then(|| decode_record(transaction)).flatten()
            else {
                continue;
            };
            let (name, version) =
                record.change.get_rule_version().expect("only those are proposed");
            let is_raised = (self.control_records.iter())
                .filter_map(|earlier| earlier.change.get_rule_version())
                .all(|(state_machine, lower)| state_machine != name || lower < version);
            require!(
                (*lane, offset, entry.batch.is_compressed()) == (LaneId::CONTROL, 0, false)
                    && record.revision == self.control_records.len() as u64 + 1
                    && is_raised,
                "compare-and-swap",
                "lane={lane} index={index} offset={offset} commits {record:?} after {:?}",
                self.control_records.last()
            );
            self.control_records.push(record);
            self.coverage.record_if(RareState::InheritedControlRecord, is_inherited);
        }
    }

    /// Checks the control state of `checkpoint`, which covers the committed `entries`.
    pub(super) fn check_control_state(&self, checkpoint: &LaneCheckpoint, entries: &[Entry]) {
        let count = entries.iter().filter_map(Entry::decode_control_record).count();
        let revision = checkpoint.totals.control.get_revision();
        require!(
            revision == count as u64,
            "compare-and-swap",
            "a checkpoint after {count} control records has revision={revision}"
        );
    }
}
