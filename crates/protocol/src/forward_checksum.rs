//! The checksum that covers a transaction from its arrival at a gateway to its admission by the leader.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{LaneId, Transaction};

/// An odd multiplier, so that each step of a [`ForwardChecksum`] is a bijection.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordChecksum(u32);

impl RecordChecksum {
    #[inline]
    pub fn from_transaction(transaction: Transaction<'_>) -> RecordChecksum {
        let seed = XxHash3_64::oneshot_with_seed(transaction.client_id.0.into(), transaction.id);
        RecordChecksum(XxHash3_64::oneshot_with_seed(seed, transaction.payload) as u32)
    }
}

/// Covers the records of one `Forward` request, their order and their lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardChecksum(u64);

impl ForwardChecksum {
    pub fn from_records(
        lanes: &[LaneId],
        records: impl IntoIterator<Item = RecordChecksum>,
    ) -> ForwardChecksum {
        let mut checksum = ForwardChecksum::default();
        for (&lane, record) in lanes.iter().zip(records) {
            checksum.add_record(lane, record);
        }
        checksum
    }

    #[inline]
    pub fn add_record(&mut self, lane: LaneId, record: RecordChecksum) {
        let value = u64::from(lane.0) << 32 | u64::from(record.0);
        self.0 = (self.0.rotate_left(5) ^ value).wrapping_mul(MULTIPLIER);
    }
}
