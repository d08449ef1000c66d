//! The map from an account ID to the account's row, owner and currency.
//!
//! A long range has one entry in a sorted array, so the index of a ledger that was opened in long
//! ranges stays in the CPU cache. Each account of a short range has an entry in a hash map, so
//! sparse IDs cost constant time and space. An account's handle never changes. The hash map is
//! never iterated, so its order cannot affect a result.
//!
//! The digest does not cover the index, so each entry has a checksum. A lookup of a damaged one panics.

use std::collections::BTreeMap;

use lanecast_protocol::ClientId;

use crate::sharded_map::ShardedMap;
use crate::sorted_ids::SortedIds;
use crate::{ACCOUNT_COUNT_MAX, AccountId, Currency};

/// Bounds the sorted array at `ACCOUNT_COUNT_MAX / 256` entries, and so the cost of an insertion.
const LONG_RANGE_LENGTH_MIN: u32 = 256;

/// Consecutive account IDs with one owner and one currency. It is not empty and ends at or below `u64::MAX`.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))] // The table stores one for each account that is opened alone, beside 4 further bytes.
pub(crate) struct AccountRange {
    pub first: AccountId,
    pub count: u32,
    pub owner: ClientId,
    pub currency: Currency,
}

impl AccountRange {
    /// Returns `None` if `count` is 0 or the range passes `u64::MAX`.
    pub fn new(
        first: AccountId,
        count: u32,
        owner: ClientId,
        currency: Currency,
    ) -> Option<AccountRange> {
        first.0.checked_add(count.checked_sub(1)?.into())?;
        Some(AccountRange { first, count, owner, currency })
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
    pub currency: Currency,
    pub row_index: u32,
}

#[derive(Clone, Copy)]
struct LongRange {
    count: u32,
    owner: ClientId,
    first_row_index: u32,
    currency: Currency,
    checksum: u16,
}

impl LongRange {
    #[inline(always)]
    fn compute_checksum(self, AccountId(first): AccountId) -> u16 {
        let word = first as u32 ^ (first >> 32) as u32 ^ self.count;
        let word = word ^ self.owner.0 ^ self.first_row_index;
        word as u16 ^ (word >> 16) as u16 ^ self.currency.0
    }
}

/// The owner and the currency of accounts.
type Holder = (ClientId, Currency);

const INDEX_BITS: u32 = ACCOUNT_COUNT_MAX.ilog2();

/// Returns `row_index`, `holder_index` and a checksum of all arguments in one word. No power of 2 is a
/// multiple of 1,023, so the checksum shows each change of one bit.
#[inline(always)]
fn pack_single_account(id: AccountId, holder: Holder, holder_index: u32, row_index: u32) -> u64 {
    const { assert!(ACCOUNT_COUNT_MAX.is_power_of_two() && 2 * INDEX_BITS + 10 <= u64::BITS) };
    let indexes = u64::from(holder_index) << INDEX_BITS | u64::from(row_index);
    let holder_word = u64::from(holder.0.0) << 16 | u64::from(holder.1.0);
    ((id.0 ^ indexes ^ holder_word.rotate_left(5)) % 1023) << (2 * INDEX_BITS) | indexes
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
    /// The result of `pack_single_account` for every account outside `long_ranges`.
    single_accounts: ShardedMap<u64>,
    single_account_count: usize,
    /// The distinct holders of `single_accounts`, and the index of each.
    holders: Vec<Holder>,
    holder_indexes: BTreeMap<Holder, u32>,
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
        let ((owner, currency), row_index) = match self.find_preceding_range(id) {
            Some((first, range)) if id.0 - first.0 < range.count.into() => {
                if range.checksum != range.compute_checksum(first) {
                    panic_on_damaged_index(id);
                }
                ((range.owner, range.currency), range.first_row_index + (id.0 - first.0) as u32)
            }
            _ => {
                let &stored = self.single_accounts.find_value(id)?;
                let [holder_index, row_index] =
                    [stored >> INDEX_BITS, stored].map(|word| word as u32 % (1 << INDEX_BITS));
                match self.holders.get(holder_index as usize) {
                    Some(&holder)
                        if stored == pack_single_account(id, holder, holder_index, row_index) =>
                    {
                        (holder, row_index)
                    }
                    _ => panic_on_damaged_index(id),
                }
            }
        };
        Some(AccountHandle { id, owner, currency, row_index })
    }

    /// Returns whether the hash map outgrows the CPU cache, so that `prefetch_entry` pays.
    pub fn has_large_map(&self) -> bool {
        self.single_account_count > 1 << 17
    }

    #[inline]
    pub fn prefetch_entry(&self, id: AccountId) {
        self.single_accounts.prefetch_entry(id);
    }

    /// Returns whether any account of `range` is in the index.
    pub fn overlaps_range(&self, range: AccountRange) -> bool {
        self.find_preceding_range(range.get_last())
            .is_some_and(|(first, other)| first.0 + u64::from(other.count - 1) >= range.first.0)
            || range.iter_ids().any(|id| self.single_accounts.find_value(id).is_some())
    }

    /// Maps `range`, which must not overlap the index, to the rows from `first_row_index`.
    pub fn insert_range(&mut self, range: AccountRange, first_row_index: u32) {
        let AccountRange { first, count, owner, currency } = range;
        if count >= LONG_RANGE_LENGTH_MIN {
            let index = self.long_range_firsts.insert_id(first);
            let range = LongRange { count, owner, first_row_index, currency, checksum: 0 };
            let checksum = range.compute_checksum(first);
            self.long_ranges.insert(index, LongRange { checksum, ..range });
        } else {
            self.single_account_count += count as usize;
            let holder = (owner, currency);
            let holder_index = *self.holder_indexes.entry(holder).or_insert_with(|| {
                self.holders.push(holder);
                self.holders.len() as u32 - 1
            });
            for (id, row_index) in range.iter_ids().zip(first_row_index..) {
                let stored = pack_single_account(id, holder, holder_index, row_index);
                self.single_accounts.insert_value(id, stored);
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
        let [long, short] = [300, 1].map(|count| {
            let mut index = AccountIndex::default();
            let range = AccountRange::new(ID, count, ClientId(1), "EUR".parse().unwrap());
            index.insert_range(range.unwrap(), 5);
            index
        });
        let stored = *short.single_accounts.find_value(ID).unwrap();
        for bit_index in 0..u64::BITS {
            let (mask, short_mask) = (1 << (bit_index % 32), 1 << (bit_index % 16));
            let (mut long_ranges, mut singles) =
                ([(); 4].map(|()| long.clone()), [(); 3].map(|()| short.clone()));
            long_ranges[0].long_ranges[0].owner.0 ^= mask;
            long_ranges[1].long_ranges[0].first_row_index ^= mask;
            long_ranges[2].long_ranges[0].count ^= mask;
            long_ranges[3].long_ranges[0].currency.0 ^= short_mask;
            singles[0].holders[0].0.0 ^= mask;
            singles[1].holders[0].1.0 ^= short_mask;
            singles[2].single_accounts = ShardedMap::default();
            singles[2].single_accounts.insert_value(ID, stored ^ 1 << bit_index);
            for (case, index) in long_ranges.iter().chain(&singles).enumerate() {
                let outcome = catch_unwind(AssertUnwindSafe(|| index.find_account(ID)));
                assert!(outcome.is_err(), "case={case} mask={mask:#x} gave {outcome:?}");
            }
        }
    }
}
