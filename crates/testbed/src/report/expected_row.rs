//! What subscriptions must deliver for one transaction.
//!
//! A bank must receive each transaction that it submitted, each posted transfer that credits one of
//! its accounts, and each interest run, and nothing else.

use std::ops::Range;

use lanecast_ledger::Operation;
use lanecast_protocol::{Position, ResultCode, Transaction};

use crate::load::clock::RunTime;
use crate::load::{
    AccountLayout, AttemptKind, AttemptLog, AttemptRecord, TransactionBuffer, compute_row_hash,
};

pub(super) struct ExpectedRow {
    pub position: Position,
    pub hash: u64,
    pub acknowledged_at: RunTime,
    /// `None` for the operator.
    submitter_index: Option<usize>,
    /// The indexes of the banks that the operation affects.
    affected_indexes: Range<usize>,
}

impl ExpectedRow {
    /// Returns `None` if none of the `calls` of one transaction was acknowledged.
    pub fn new(
        log: &dyn AttemptLog,
        calls: &[AttemptRecord],
        layout: AccountLayout,
        buffer: &mut TransactionBuffer,
    ) -> Option<ExpectedRow> {
        let call = (calls.iter())
            .filter(|call| call.kind != AttemptKind::Conflict && call.status.is_acknowledged())
            .min_by_key(|call| call.answered_at)?;
        let position = call.status.get_position().expect("an acknowledgement has a position");
        let (client_id, result) = (log.get_client_id(), log.predict_result(call));
        log.write_transaction(call, buffer);
        let row = Transaction { client_id, id: &buffer.id, payload: &buffer.payload };
        let affected_indexes = match Operation::decode(row.payload).map(|(operation, _)| operation)
        {
            Ok(Operation::Transfer { credit, .. }) if result == ResultCode::SUCCESS => {
                let creditor_index = layout.find_owner_index(credit.0) as usize;
                creditor_index..creditor_index + 1
            }
            Ok(Operation::InterestRun { .. }) => 0..usize::MAX,
            _ => 0..0,
        };
        Some(ExpectedRow {
            position,
            hash: compute_row_hash(position, row, result),
            acknowledged_at: call.answered_at,
            submitter_index: (client_id.0 as usize).checked_sub(1),
            affected_indexes,
        })
    }

    /// Returns the indexes below `bank_count` of the banks that must receive the row, each once.
    pub fn iter_readers(&self, bank_count: usize) -> impl Iterator<Item = usize> {
        let others = self.affected_indexes.clone().take_while(move |&index| index < bank_count);
        let submitter = self.submitter_index.filter(|&index| index < bank_count);
        submitter.into_iter().chain(others.filter(move |&index| Some(index) != submitter))
    }
}
