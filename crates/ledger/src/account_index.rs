//! The map from an account ID to the account's row and owner.
//!
//! A long range has one entry in a sorted array, so the index of a ledger that was opened in long
//! ranges stays in the CPU cache. Each account of a short range has an entry in a hash map, so
//! sparse IDs cost constant time and space. An account's handle never changes. The hash map is
//! never iterated, so its order cannot affect a result.

use lanecast_protocol::ClientId;

use crate::AccountId;
use crate::sharded_map::ShardedMap;
use crate::sorted_ids::SortedIds;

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
}

#[derive(Clone, Default)]
pub(crate) struct AccountIndex {
    /// The first ID of each of `long_ranges`, ascending. A separate array keeps the search dense.
    long_range_firsts: SortedIds,
    long_ranges: Vec<LongRange>,
    /// The owner and row index of every account outside `long_ranges`.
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
                (range.owner, range.first_row_index + (id.0 - first.0) as u32)
            }
            _ => *self.single_accounts.find_value(id)?,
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
            self.long_ranges.insert(index, LongRange { count, owner, first_row_index });
        } else {
            for (id, row_index) in range.iter_ids().zip(first_row_index..) {
                self.single_accounts.insert_value(id, (owner, row_index));
            }
        }
    }
}
