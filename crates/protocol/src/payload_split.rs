//! The division of a payload into the operation, which a state machine applies, and the memo.
//!
//! Invariant: a state machine that declares a [`PayloadSplit`] gets the same bytes from every source of
//! a transaction, whether its leader has stored it as rows, or as columns of this split or of another.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Batch, ClientId, Position, ResultCode, StateMachine, Transaction};

/// The size of the operation in payloads whose first byte is `tag`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OperationLayout {
    pub tag: u8,
    /// Includes the tag and any item count.
    pub fixed_bytes: u16,
    /// The size of each item that the little-endian `u16` after the tag counts, or 0 without items.
    pub item_bytes: u16,
}

/// Says where the memo of a payload starts. A payload has none if no layout has its tag, or if it is
/// shorter than its operation.
///
/// It is a table instead of code, so that it is pure, and its fingerprint changes whenever it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadSplit(pub &'static [OperationLayout]);

/// The columns that a consumer of a feed needs. A whole batch satisfies every selection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnSelection {
    All,
    /// The operations of one [`PayloadSplit`].
    Operations {
        #[serde(with = "postcard::fixint::le")]
        split_fingerprint: u64,
    },
    /// Those and the IDs.
    OperationsAndIds {
        #[serde(with = "postcard::fixint::le")]
        split_fingerprint: u64,
    },
}

impl ColumnSelection {
    /// Returns whether a node that receives this selection can serve a consumer of `other`.
    pub fn includes_selection(self, other: ColumnSelection) -> bool {
        self == ColumnSelection::All || self == other || self == other.add_ids()
    }

    /// Returns the least selection that includes this one and the IDs.
    pub fn add_ids(self) -> ColumnSelection {
        match self {
            ColumnSelection::Operations { split_fingerprint } => {
                ColumnSelection::OperationsAndIds { split_fingerprint }
            }
            ColumnSelection::All | ColumnSelection::OperationsAndIds { .. } => self,
        }
    }
}

/// A batch's transactions without IDs and memos, as its leader has split them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OperationColumn {
    pub(crate) split_fingerprint: u64,
    pub(crate) records: Batch,
}

impl OperationColumn {
    pub fn as_records(&self) -> &Batch {
        &self.records
    }

    /// Returns the input of a state machine that declares `split`, unless the leader had another split.
    pub fn get_records(&self, split: PayloadSplit) -> Option<&Batch> {
        (self.split_fingerprint == split.compute_fingerprint()).then_some(&self.records)
    }
}

impl PayloadSplit {
    /// Returns the operation and the memo.
    #[inline]
    pub fn split_payload(self, payload: &[u8]) -> (&[u8], &[u8]) {
        let layout = self.0.iter().find(|layout| payload.first() == Some(&layout.tag));
        let operation_bytes = layout.map_or(usize::MAX, |layout| {
            let item_count = match *payload {
                [_, low, high, ..] => u16::from_le_bytes([low, high]),
                _ => 0,
            };
            usize::from(layout.fixed_bytes)
                + usize::from(item_count) * usize::from(layout.item_bytes)
        });
        payload.split_at(operation_bytes.min(payload.len()))
    }

    /// Copies `batch` without IDs and memos.
    pub fn extract_operations(self, batch: &Batch) -> Batch {
        Batch::from_iter(batch.iter().map(|Transaction { client_id, payload, .. }| {
            build_operation_record(client_id, self.split_payload(payload).0)
        }))
    }

    pub fn select_operations(self) -> ColumnSelection {
        ColumnSelection::Operations { split_fingerprint: self.compute_fingerprint() }
    }

    pub(crate) fn compute_fingerprint(self) -> u64 {
        self.0.iter().fold(0, |fingerprint, layout| {
            let OperationLayout { tag, fixed_bytes, item_bytes } = *layout;
            let fields = [fingerprint, tag.into(), fixed_bytes.into(), item_bytes.into()];
            xxh3_64(fields.map(u64::to_le_bytes).as_flattened())
        })
    }
}

#[inline]
pub(crate) fn build_operation_record(client_id: ClientId, operation: &[u8]) -> Transaction<'_> {
    Transaction { client_id, id: &[], payload: operation }
}

/// Calls [`StateMachine::apply_batch`] with the part of `batch` that `state_machine` has declared, and passes
/// all of it to any history index. `stored_operations`, which must be those of `batch`, save a copy
/// if they have its split. `batch` may then lack the columns that no history index reads.
pub fn apply_declared_columns(
    state_machine: &mut (impl StateMachine + ?Sized),
    first_position: Position,
    batch: &Batch,
    stored_operations: Option<&OperationColumn>,
    results: &mut Vec<ResultCode>,
) {
    let (start_index, extracted) = (results.len(), &mut None);
    let input = state_machine.get_payload_split().map_or(batch, |split| {
        (stored_operations.and_then(|column| column.get_records(split)))
            .unwrap_or_else(|| extracted.insert(split.extract_operations(batch)))
    });
    state_machine.apply_batch(first_position, input, results);
    if let Some(index) = state_machine.get_history_index() {
        index.index_batch(first_position, batch, &results[start_index..]);
    }
}
