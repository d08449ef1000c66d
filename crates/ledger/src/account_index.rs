//! The map from an account ID to the account's row and owner.
//!
//! A long range has one entry in a sorted array, so the index of a ledger that was opened in long
//! ranges stays in the CPU cache. Each account of a short range has an entry in a hash map, so
//! sparse IDs cost constant time and space. An account's handle never changes. The hash map is
//! never iterated, so its order cannot affect a result.
//!
//! The digest does not cover the index, so each entry has a checksum. A lookup of a damaged one panics.

use lanecast_protocol::ClientId;

use crate::sharded_map::ShardedMap;
use crate::sorted_ids::SortedIds;
use crate::{ACCOUNT_COUNT_MAX, AccountId};

/// Bounds the sorted array at `ACCOUNT_COUNT_MAX / 256` entries, and so the cost of an insertion.
const LONG_RANGE_LENGTH_MIN: u32 = 256;

/// Consecutive account IDs with one owner. It is not empty and ends at or below `u64::MAX`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountRange {
    pub first: AccountId,
    pub count: u32,
    pub owner: ClientId,
}

impl AccountRange {
    /// Returns `None` if `count` is 0 or the range passes `u64::MAX`.
    pub fn new(first: AccountId, count: u32, owner: ClientId) -> Option<AccountRange> {
        first.0.checked_add(count.checked_sub(1)?.into())?;
        Some(AccountRange { first, count, owner })
    }

    pub fn get_last(self) -> AccountId {
        AccountId(self.first.0 + u64::from(self.count - 1))
    }

    #[inline]
    pub fn iter_ids(self) -> impl Iterator<Item = AccountId> {
        (0..self.count).map(move |offset| AccountId(self.first.0 + u64::from(offset)))
    }
}

/// The immutable properties of an open account.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AccountHandle {
    pub id: AccountId,
    pub owner: ClientId,
    pub row_index: u32,
}

#[derive(Clone, Copy)]
struct LongRange {
    count: u32,
    owner: ClientId,
    first_row_index: u32,
    checksum: u32,
}

impl LongRange {
    #[inline(always)]
    fn compute_checksum(self, AccountId(first): AccountId) -> u32 {
        first as u32 ^ (first >> 32) as u32 ^ self.count ^ self.owner.0 ^ self.first_row_index
    }
}

/// Returns `row_index` with a checksum of all three arguments in its unused high bits. No power of 2 is a
/// multiple of 127, so the checksum shows each change of one bit.
#[inline(always)]
fn add_row_checksum(id: AccountId, owner: ClientId, row_index: u32) -> u32 {
    let checksum = (id.0 ^ u64::from(owner.0) ^ u64::from(row_index)) % 127;
    const { assert!(ACCOUNT_COUNT_MAX.is_power_of_two() && ACCOUNT_COUNT_MAX <= 1 << 25) };
    checksum as u32 * ACCOUNT_COUNT_MAX as u32 + row_index
}

#[cold]
pub(crate) fn panic_on_damaged_index(id: AccountId) -> ! {
    panic!("the index entry of account={id} is corrupt in this process's memory")
}

#[derive(Clone, Default)]
pub(crate) struct AccountIndex {
    /// The first ID of each of `long_ranges`, ascending. A separate array keeps the search dense.
    long_range_firsts: SortedIds,
    long_ranges: Vec<LongRange>,
    /// The owner and the result of `add_row_checksum` of every account outside `long_ranges`.
    single_accounts: ShardedMap<(ClientId, u32)>,
}

impl AccountIndex {
    /// Returns the last long range that starts at or below `id`, with its first ID.
    #[inline(always)]
    fn find_preceding_range(&self, id: AccountId) -> Option<(AccountId, LongRange)> {
        let index = self.long_range_firsts.count_through(id).checked_sub(1)?;
        Some((self.long_range_firsts.get_id(index), self.long_ranges[index]))
    }

    #[inline(always)] // Lets the CPU overlap the searches of consecutive calls.
    pub fn find_account(&self, id: AccountId) -> Option<AccountHandle> {
        let (owner, row_index) = match self.find_preceding_range(id) {
            Some((first, range)) if id.0 - first.0 < range.count.into() => {
                if range.checksum != range.compute_checksum(first) {
                    panic_on_damaged_index(id);
                }
                (range.owner, range.first_row_index + (id.0 - first.0) as u32)
            }
            _ => {
                let &(owner, stored) = self.single_accounts.find_value(id)?;
                let row_index = stored % ACCOUNT_COUNT_MAX as u32;
                if stored != add_row_checksum(id, owner, row_index) {
                    panic_on_damaged_index(id);
                }
                (owner, row_index)
            }
        };
        Some(AccountHandle { id, owner, row_index })
    }

    /// Returns whether any account of `range` is in the index.
    pub fn overlaps_range(&self, range: AccountRange) -> bool {
        self.find_preceding_range(range.get_last())
            .is_some_and(|(first, other)| first.0 + u64::from(other.count - 1) >= range.first.0)
            || range.iter_ids().any(|id| self.single_accounts.find_value(id).is_some())
    }

    /// Maps `range`, which must not overlap the index, to the rows from `first_row_index`.
    pub fn insert_range(&mut self, range: AccountRange, first_row_index: u32) {
        let AccountRange { first, count, owner } = range;
        if count >= LONG_RANGE_LENGTH_MIN {
            let index = self.long_range_firsts.insert_id(first);
            let range = LongRange { count, owner, first_row_index, checksum: 0 };
            let checksum = range.compute_checksum(first);
            self.long_ranges.insert(index, LongRange { checksum, ..range });
        } else {
            for (id, row_index) in range.iter_ids().zip(first_row_index..) {
                self.single_accounts
                    .insert_value(id, (owner, add_row_checksum(id, owner, row_index)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    const ID: AccountId = AccountId(1000);

    #[test]
    fn lookup_of_an_entry_with_a_flipped_bit_panics() {
        let mut intact = AccountIndex::default();
        intact.insert_range(AccountRange::new(ID, 300, ClientId(1)).unwrap(), 5);
        let stored = add_row_checksum(ID, ClientId(1), 5);
        for mask in (0..u32::BITS).map(|bit_index| 1 << bit_index) {
            let (mut long_ranges, mut singles) =
                ([(); 3].map(|()| intact.clone()), [(); 2].map(|()| AccountIndex::default()));
            long_ranges[0].long_ranges[0].owner.0 ^= mask;
            long_ranges[1].long_ranges[0].first_row_index ^= mask;
            long_ranges[2].long_ranges[0].count ^= mask;
            singles[0].single_accounts.insert_value(ID, (ClientId(1 ^ mask), stored));
            singles[1].single_accounts.insert_value(ID, (ClientId(1), stored ^ mask));
            for (case, index) in long_ranges.iter().chain(&singles).enumerate() {
                let outcome = catch_unwind(AssertUnwindSafe(|| index.find_account(ID)));
                assert!(outcome.is_err(), "case={case} mask={mask:#x} gave {outcome:?}");
            }
        }
    }
}
