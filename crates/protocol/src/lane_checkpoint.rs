//! What stands in for the start of a lane's log.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    BatchHeader, ControlState, IdExpiry, LaneId, LogIndex, LogPoint, MemberId, OrderPoint,
    Position, Round, WalRecord,
};

/// In place of the first field of [`CommittedTotals`], this announces its `control`.
const CONTROL_MARKER: Round = Round(u64::MAX);

/// Totals over a committed log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct CommittedTotals {
    pub order_point: OrderPoint,
    pub low_watermark: OrderPoint,
    pub transaction_count: u64,
    pub term_count: u64,
    /// The last entry that holds a batch, or 0.
    pub last_batch_index: LogIndex,
    /// The union of each [`crate::Progress::id_expiry`].
    pub id_expiry: IdExpiry,
    /// Empty except in lane 0.
    pub control: ControlState,
}

/// The fields of [`CommittedTotals`] between `order_point.round` and `control`.
type MiddleFields = (Position, OrderPoint, u64, u64, LogIndex, IdExpiry);

/// Until its first control record, a log keeps the encoding of the releases that had none.
impl Serialize for CommittedTotals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let OrderPoint { round, position } = self.order_point;
        let fields: MiddleFields = (
            position,
            self.low_watermark,
            self.transaction_count,
            self.term_count,
            self.last_batch_index,
            self.id_expiry.clone(),
        );
        if self.control == ControlState::default() && round != CONTROL_MARKER {
            (round, fields).serialize(serializer)
        } else {
            (CONTROL_MARKER, (&self.control, round), fields).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for CommittedTotals {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CommittedTotals, D::Error> {
        deserializer.deserialize_tuple(3, TotalsVisitor)
    }
}

struct TotalsVisitor;

impl<'de> Visitor<'de> for TotalsVisitor {
    type Value = CommittedTotals;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the fields of CommittedTotals")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<CommittedTotals, A::Error> {
        let build_error = |count| Error::invalid_length(count, &self);
        let (control, round) = match input.next_element()?.ok_or_else(|| build_error(0))? {
            CONTROL_MARKER => input.next_element()?.ok_or_else(|| build_error(1))?,
            round => (ControlState::default(), round),
        };
        let fields: MiddleFields = input.next_element()?.ok_or_else(|| build_error(2))?;
        let (position, low_watermark, transaction_count, term_count, last_batch_index, id_expiry) =
            fields;
        Ok(CommittedTotals {
            order_point: OrderPoint { round, position },
            low_watermark,
            transaction_count,
            term_count,
            last_batch_index,
            id_expiry,
            control,
        })
    }
}

/// The state that replay needs to continue one lane after the committed entry `point`, given an ID
/// index that holds the lane's batches through `totals.last_batch_index`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneCheckpoint {
    pub lane: LaneId,
    pub point: LogPoint,
    /// The voters in force at `point`, as in [`crate::Entry::voters`].
    pub voters: Box<[MemberId]>,
    /// The index at which `voters` took effect.
    pub voters_index: LogIndex,
    pub totals: CommittedTotals,
    /// The batches through `point` whose round is after `totals.low_watermark.round`.
    pub headers: Vec<BatchHeader>,
}

/// Replaces the first `record_count` records of a node's write-ahead log, together with their
/// entries that follow each lane's checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCheckpoint {
    pub record_count: u64,
    /// The node's identity, and the terms and one checkpoint of each of its lanes. No entries.
    pub records: Vec<WalRecord>,
}

impl NodeCheckpoint {
    pub fn iter_lane_checkpoints(&self) -> impl Iterator<Item = &LaneCheckpoint> {
        self.records.iter().filter_map(|record| match record {
            WalRecord::Checkpoint(checkpoint) => Some(&**checkpoint),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ControlChange, ControlRecord, RuleVersion};

    #[test]
    fn totals_keep_their_bytes_until_the_first_control_record() {
        let mut totals = CommittedTotals {
            order_point: OrderPoint { round: Round(1), position: Position(2) },
            low_watermark: OrderPoint { round: Round(3), position: Position(4) },
            transaction_count: 5,
            term_count: 6,
            last_batch_index: LogIndex(7),
            ..CommittedTotals::default()
        };
        let without_record = totals.clone();
        let change =
            ControlChange::RaiseRuleVersion { state_machine: "a".into(), version: RuleVersion(2) };
        totals.control.apply_record(ControlRecord { revision: 1, change });
        for (totals, expected) in [
            (without_record, "0102030405060700"),
            (totals, "ffffffffffffffffff01 01 01 00 0161 02 0102030405060700"),
        ] {
            let value = (totals, 0xee_u8);
            let bytes = postcard::to_vec(&value).unwrap();
            assert_eq!(hex::encode(&bytes), expected.replace(' ', "") + "ee");
            assert_eq!(postcard::from_bytes::<(CommittedTotals, u8)>(&bytes).unwrap(), value);
        }
    }
}
