//! Checksums that reveal an account whose memory has changed without a write.
//!
//! The digest is updated by each write's difference, so it does not show such a change. Each block
//! of rows therefore has a linear checksum that is updated in the same way, and that can be
//! recomputed from the block alone. Weights are odd, so a change of one field always shows.

use std::ops::Range;

use crate::account_table::Account;

/// At 10 million accounts the checksums take 20 KB, and stay in the CPU cache.
pub(crate) const BLOCK_ROW_COUNT: usize = 4096;
const RESERVED_WEIGHT: i64 = 0x2d35_8dcc_aa6c_78a5;

#[derive(Clone, Default)]
pub(crate) struct BlockChecksums {
    checksums: Vec<BlockChecksum>,
    next_block_index: usize,
}

/// The checksum of one block. That of rows that are all zero is the default.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct BlockChecksum(u64);

impl BlockChecksum {
    #[inline]
    pub fn record_change(&mut self, row_index: usize, balance_change: i64, limit_change: i64) {
        const LIMIT_WEIGHT: u64 = 0x9e37_79b9_7f4a_7c15;
        let change =
            (limit_change as u64).wrapping_mul(LIMIT_WEIGHT).wrapping_add(balance_change as u64);
        self.0 = self.0.wrapping_add(change.wrapping_mul(2 * row_index as u64 + 1));
    }
}

impl BlockChecksums {
    /// Allocates checksums for `row_count` rows. New ones count as zero until their values are
    /// recorded.
    pub fn extend_to(&mut self, row_count: usize) {
        self.checksums.resize(row_count.div_ceil(BLOCK_ROW_COUNT), BlockChecksum::default());
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut BlockChecksum> {
        self.checksums.iter_mut()
    }

    #[inline]
    pub fn record_change(&mut self, row_index: usize, balance_change: i64, limit_change: i64) {
        let checksum = &mut self.checksums[row_index / BLOCK_ROW_COUNT];
        checksum.record_change(row_index, balance_change, limit_change);
    }

    pub fn record_reserved_change(&mut self, row_index: usize, change: i64) {
        self.record_change(row_index, change.wrapping_mul(RESERVED_WEIGHT), 0);
    }

    /// Returns the index of the next block to verify, cyclically, if there is a block.
    pub fn select_next_block(&mut self) -> Option<usize> {
        let index = self.next_block_index;
        self.next_block_index = (index + 1).checked_rem(self.checksums.len())?;
        Some(index)
    }

    /// Recomputes the checksum of the block at `index`. The error holds the block's rows.
    /// `reserved` has the reserved amounts of that block, unless they are all 0.
    pub fn verify_block(
        &self,
        index: usize,
        rows: &[Account],
        reserved: &[u64],
    ) -> Result<(), Range<usize>> {
        let (expected, start) = (self.checksums[index], index * BLOCK_ROW_COUNT);
        let range = start..rows.len().min(start + BLOCK_ROW_COUNT);
        let mut actual = BlockChecksum::default();
        for (row_index, row) in range.clone().zip(&rows[range.clone()]) {
            actual.record_change(row_index, row.balance, row.flagged_limit as i64);
        }
        for (row_index, &amount) in (start..).zip(reserved) {
            actual.record_change(row_index, (amount as i64).wrapping_mul(RESERVED_WEIGHT), 0);
        }
        if actual == expected { Ok(()) } else { Err(range) }
    }
}
