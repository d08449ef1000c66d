//! Storage for the accounts, with running sums over them.
//!
//! Accounts are rows of one array, in opening order; they never move, and a closed one keeps its row. All writes go
//! through this module, which keeps [`Totals`] equal to the sums over the current rows. The totals
//! therefore depend on the set of accounts only, not on the history or the row order.

use std::collections::BTreeSet;
use std::ops::Range;

use lanecast_protocol::{ClientId, prefetch_value};

use crate::account_index::{AccountHandle, AccountIndex, AccountRange, panic_on_damaged_index};
use crate::block_checksums::{BLOCK_ROW_COUNT, BlockChecksums};
use crate::frozen_rows::FrozenRows;
use crate::interest::InterestRate;
use crate::interest_kernel::PassSums;
use crate::interest_pass::add_interest_to_rows;
use crate::sorted_indexes::SortedIndexes;
use crate::{ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountId, Currency};

/// From this many rows on, the array has address space for all possible rows, because copying it to
/// grow would stall apply. Unused rows take no physical memory.
const FULL_RESERVATION_ROW_COUNT: usize = 1 << 18;

const FLAG_MASK: u64 = !AMOUNT_MAX;

/// The mutable properties of an account. The absolute balance is at most `AMOUNT_MAX`.
#[derive(Clone, Copy, Debug)]
#[repr(align(16))] // No row straddles two cache lines.
pub(crate) struct Account {
    pub balance: i64,
    /// The overdraft limit, and in the top bit a flag that the account has a reserved amount or a control.
    /// A transfer between accounts without it reads nothing but their rows.
    pub flagged_limit: u64,
}

impl Account {
    #[inline]
    pub fn get_overdraft_limit(self) -> u64 {
        self.flagged_limit & !FLAG_MASK
    }

    #[inline]
    pub fn has_flag(self) -> bool {
        self.flagged_limit & FLAG_MASK != 0
    }
}

/// Sums over all accounts, modulo 2^128.
///
/// Each checksum adds up one field, multiplied by a pseudorandom nonzero 64-bit weight of the
/// account's ID. It is linear, so an update costs one multiplication. A difference in one account
/// always changes it; accidental differences in several cancel with a probability of about 2^-63.
/// It detects divergent replicas, and does not resist a deliberate collision.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    /// The sum of all absolute balances, which is below 2^90.
    pub gross_balance: i128,
    pub balance_checksum: i128,
    pub limit_checksum: i128,
    /// Weighs `owner + 1`, so that it also covers the existence of the operator's accounts, and the currency.
    pub owner_checksum: i128,
}

pub(crate) const WEIGHT_MASK: u64 = 0x8bb8_4b93_962e_acc9;

/// The weight of `id` is the output of the wyrand generator at step `id + 1`. This is its state.
#[inline]
pub(crate) fn compute_weight_seed(id: AccountId) -> u64 {
    id.0.wrapping_add(1).wrapping_mul(0x2d35_8dcc_aa6c_78a5)
}

/// Adds `value` times the weight of `id` to `checksum`.
#[inline]
pub(crate) fn add_to_checksum(checksum: &mut i128, id: AccountId, value: i64) {
    let seed = compute_weight_seed(id);
    let product = u128::from(seed) * u128::from(seed ^ WEIGHT_MASK);
    let weight = ((product >> 64) as u64 ^ product as u64) | 1;
    *checksum = checksum.wrapping_add(i128::from(weight as i64) * i128::from(value));
}

/// A range of accounts, and the row of its first one.
#[derive(Clone, Copy)]
pub(crate) struct StoredRange {
    pub range: AccountRange,
    pub first_row_index: u32,
}

/// Returns the owner and the last ID of the range at `index`.
fn get_owned_key(ranges: &[StoredRange], index: u32) -> (ClientId, AccountId) {
    let range = ranges[index as usize].range;
    (range.owner, range.get_last())
}

impl StoredRange {
    /// Requires that the last ID is at least `start`.
    fn skip_ids_below(mut self, start: AccountId) -> StoredRange {
        let offset = start.0.saturating_sub(self.range.first.0);
        self.range.first.0 += offset;
        self.range.count -= offset as u32;
        self.first_row_index += offset as u32;
        self
    }

    pub fn iter_handles(self) -> impl Iterator<Item = AccountHandle> {
        let AccountRange { owner, currency, .. } = self.range;
        (self.range.iter_ids().zip(self.first_row_index..))
            .map(move |(id, row_index)| AccountHandle { id, owner, currency, row_index })
    }
}

#[derive(Clone, Default)]
pub(crate) struct AccountTable {
    rows: Vec<Account>,
    /// The reserved amounts of each block of `rows`, or none until one of them is set. The totals and
    /// snapshots omit them, because the holds determine them.
    reserved_blocks: Vec<Box<[u64]>>,
    has_currencies: bool,
    /// In row order: each range holds the `count` rows after those of the previous one.
    ranges: Vec<StoredRange>,
    /// The index in `ranges` of each range, by its last ID.
    range_indexes: SortedIndexes<AccountId>,
    /// The same, by its owner and its last ID.
    owned_ranges: SortedIndexes<(ClientId, AccountId)>,
    index: AccountIndex,
    totals: Totals,
    block_checksums: BlockChecksums,
    frozen_rows: FrozenRows,
}

impl AccountTable {
    pub fn get_account_count(&self) -> usize {
        self.rows.len()
    }

    pub fn has_currencies(&self) -> bool {
        self.has_currencies
    }

    pub fn get_index(&self) -> &AccountIndex {
        &self.index
    }

    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    #[inline(always)]
    pub fn find_account(&self, id: AccountId) -> Option<AccountHandle> {
        let handle = self.index.find_account(id);
        if handle.is_none() {
            self.assert_absent(id);
        }
        handle
    }

    /// A damaged key of the index hides its account, and no checksum is read then.
    #[cold]
    fn assert_absent(&self, id: AccountId) {
        if self.iter_ranges_from(id).next().is_some_and(|stored| { stored.range.first } == id) {
            panic_on_damaged_index(id);
        }
    }

    #[inline]
    pub fn find_owned_account(&self, id: AccountId, owner: ClientId) -> Option<AccountHandle> {
        self.find_account(id).filter(|handle| handle.owner == owner)
    }

    #[inline]
    pub fn get_account(&self, handle: AccountHandle) -> Account {
        self.rows[handle.row_index as usize]
    }

    #[inline]
    pub fn prefetch_account(&self, handle: AccountHandle) {
        prefetch_value(&self.rows[handle.row_index as usize]);
    }

    #[inline]
    fn find_reserved(&self, handle: AccountHandle) -> Option<&u64> {
        let row_index = handle.row_index as usize;
        self.reserved_blocks[row_index / BLOCK_ROW_COUNT].get(row_index % BLOCK_ROW_COUNT)
    }

    #[inline]
    pub fn get_reserved(&self, handle: AccountHandle) -> u64 {
        self.find_reserved(handle).copied().unwrap_or_default()
    }

    #[inline]
    pub fn prefetch_reserved(&self, handle: AccountHandle) {
        self.find_reserved(handle).into_iter().for_each(prefetch_value);
    }

    /// Requires `reserved <= AMOUNT_MAX`.
    #[inline]
    pub fn set_reserved(&mut self, handle: AccountHandle, reserved: u64) {
        let row_index = handle.row_index as usize;
        let block = &mut self.reserved_blocks[row_index / BLOCK_ROW_COUNT];
        if block.is_empty() {
            *block = vec![0; BLOCK_ROW_COUNT].into();
        }
        let previous = std::mem::replace(&mut block[row_index % BLOCK_ROW_COUNT], reserved);
        self.block_checksums.record_reserved_change(row_index, reserved as i64 - previous as i64);
    }

    /// Snapshots omit the flag, so the frozen rows need not preserve it.
    #[inline]
    pub fn set_flag(&mut self, handle: AccountHandle, has_flag: bool) {
        let account = &mut self.rows[handle.row_index as usize];
        let change = if account.has_flag() == has_flag { 0 } else { FLAG_MASK };
        account.flagged_limit ^= change;
        self.block_checksums.record_change(handle.row_index as usize, 0, change as i64);
    }

    /// Returns whether any account of `range` is open.
    pub fn overlaps_range(&self, range: AccountRange) -> bool {
        self.index.overlaps_range(range)
    }

    /// Returns all accounts, in opening order.
    pub fn get_rows(&self) -> &[Account] {
        &self.rows
    }

    /// Returns the accounts from the ID `start` on, in ascending ranges.
    pub fn iter_ranges_from(&self, start: AccountId) -> impl Iterator<Item = StoredRange> {
        let get_key = |index| get_owned_key(&self.ranges, index).1;
        let indexes = self.range_indexes.iter_from(start, get_key);
        indexes.map(move |index| self.ranges[index as usize].skip_ids_below(start))
    }

    /// Returns the ranges of `owner` from the ID `start` on, in ascending order.
    pub fn iter_owned_ranges_from(
        &self,
        owner: ClientId,
        start: AccountId,
    ) -> impl Iterator<Item = StoredRange> {
        let get_key = |index| get_owned_key(&self.ranges, index);
        let indexes = self.owned_ranges.iter_from((owner, start), get_key);
        let ranges = indexes.map(|index| self.ranges[index as usize]);
        (ranges.take_while(move |stored| stored.range.owner == owner))
            .map(move |stored| stored.skip_ids_below(start))
    }

    /// Keeps the current value of each row until `read_frozen_rows` has read it.
    pub fn freeze_rows(&mut self) {
        self.frozen_rows = FrozenRows::new(&self.rows);
    }

    /// Ends the cost that `freeze_rows` adds to each write.
    pub fn release_frozen_rows(&mut self) {
        self.frozen_rows = FrozenRows::default();
    }

    /// Visits the rows in `range` as they were at `freeze_rows`. Each may be read only once.
    pub fn read_frozen_rows(&mut self, range: Range<usize>, visit: impl FnMut(&[Account])) {
        self.frozen_rows.read_rows(&self.rows, range, visit);
    }

    /// Adds `range`, which must not overlap the table, with one of `accounts` per ID. None has the flag.
    pub fn insert_range(&mut self, range: AccountRange, accounts: impl Iterator<Item = Account>) {
        let first_row_index = self.rows.len();
        if first_row_index >= FULL_RESERVATION_ROW_COUNT {
            self.rows.reserve_exact(ACCOUNT_COUNT_MAX - first_row_index);
        }
        self.rows.extend(accounts);
        assert_eq!(self.rows.len() - first_row_index, range.count as usize, "range={range:?}");
        self.index.insert_range(range, first_row_index as u32);
        let (range_index, ranges) = (self.ranges.len() as u32, &mut self.ranges);
        if ranges.len() >= FULL_RESERVATION_ROW_COUNT {
            ranges.reserve_exact(ACCOUNT_COUNT_MAX - ranges.len());
        }
        ranges.push(StoredRange { range, first_row_index: first_row_index as u32 });
        self.range_indexes.insert_index(range_index, |index| get_owned_key(ranges, index).1);
        self.owned_ranges.insert_index(range_index, |index| get_owned_key(ranges, index));
        self.block_checksums.extend_to(self.rows.len());
        self.reserved_blocks.resize(self.rows.len().div_ceil(BLOCK_ROW_COUNT), Box::default());
        self.has_currencies |= range.currency != Currency::NONE;
        let holder = i64::from(range.owner.0) + 1 + (i64::from(range.currency.0) << 33);
        for (row_index, row) in (first_row_index..).zip(&self.rows[first_row_index..]) {
            self.block_checksums.record_change(row_index, row.balance, row.flagged_limit as i64);
        }
        let totals = &mut self.totals;
        for (id, account) in range.iter_ids().zip(&self.rows[first_row_index..]) {
            totals.gross_balance += i128::from(account.balance.abs());
            add_to_checksum(&mut totals.balance_checksum, id, account.balance);
            add_to_checksum(&mut totals.limit_checksum, id, account.flagged_limit as i64);
            add_to_checksum(&mut totals.owner_checksum, id, holder);
        }
    }

    /// Requires `overdraft_limit <= AMOUNT_MAX`.
    pub fn set_limit(&mut self, handle: AccountHandle, overdraft_limit: u64) {
        self.frozen_rows.preserve_row(&self.rows, handle.row_index as usize);
        let account = &mut self.rows[handle.row_index as usize];
        let change = overdraft_limit as i64 - account.get_overdraft_limit() as i64;
        add_to_checksum(&mut self.totals.limit_checksum, handle.id, change);
        self.block_checksums.record_change(handle.row_index as usize, 0, change);
        account.flagged_limit = account.flagged_limit & FLAG_MASK | overdraft_limit;
    }

    /// Requires that the new absolute balance is at most `AMOUNT_MAX`.
    #[inline(always)]
    pub fn add_to_balance(&mut self, handle: AccountHandle, change: i64) {
        self.frozen_rows.preserve_row(&self.rows, handle.row_index as usize);
        let balance = &mut self.rows[handle.row_index as usize].balance;
        self.totals.gross_balance += i128::from((*balance + change).abs() - balance.abs());
        add_to_checksum(&mut self.totals.balance_checksum, handle.id, change);
        self.block_checksums.record_change(handle.row_index as usize, change, 0);
        *balance += change;
    }

    /// Adds interest to every balance in `currency`, and returns its wrapping sum. Requires that no new absolute
    /// balance exceeds `AMOUNT_MAX`.
    pub fn add_interest_to_all(&mut self, rate: InterestRate, currency: Currency) -> i64 {
        self.frozen_rows.preserve_all_rows(&self.rows);
        let AccountTable { rows, ranges, block_checksums, .. } = self;
        let PassSums { interest_sum, gross_balance, balance_checksum } =
            add_interest_to_rows(rows, ranges, block_checksums, rate, currency);
        self.totals = Totals { gross_balance, balance_checksum, ..self.totals };
        interest_sum
    }

    /// Checks that the next block of rows holds what was written to it.
    pub fn verify_next_block(&mut self) -> Result<(), String> {
        self.block_checksums.select_next_block().map_or(Ok(()), |index| self.verify_block(index))
    }

    /// Checks that the blocks of the rows of `handles` hold what was written to them.
    pub fn verify_accounts(&self, handles: &[AccountHandle]) -> Result<(), String> {
        let indexes = handles.iter().map(|handle| handle.row_index as usize / BLOCK_ROW_COUNT);
        BTreeSet::from_iter(indexes).into_iter().try_for_each(|index| self.verify_block(index))
    }

    fn verify_block(&self, index: usize) -> Result<(), String> {
        let reserved = &self.reserved_blocks[index];
        self.block_checksums.verify_block(index, &self.rows, reserved).map_err(|rows| {
            format!("the accounts at rows={rows:?}, in opening order, do not match their checksum")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT_COUNT: u32 = 10_000;

    /// Makes every kind of write, then verifies all three blocks.
    fn write_and_verify(table: &mut AccountTable) -> Result<(), String> {
        for id in (0..u64::from(ACCOUNT_COUNT)).step_by(7) {
            let handle = table.find_account(AccountId(id)).unwrap();
            table.add_to_balance(handle, 5000 - id as i64);
            table.set_flag(handle, id % 3 == 0);
            table.set_limit(handle, id);
            table.set_reserved(handle, id);
        }
        table.add_interest_to_all(InterestRate::new(100_000_000).unwrap(), Currency::NONE);
        (0..3).try_for_each(|_| table.verify_next_block())
    }

    #[test]
    #[should_panic(expected = "the index entry of account=8 is corrupt")]
    fn lookup_of_an_account_that_the_index_has_lost_panics() {
        let mut table = AccountTable::default();
        let range = AccountRange::new(AccountId(7), 2, ClientId(1), Currency::NONE).unwrap();
        table.insert_range(range, [Account { balance: 0, flagged_limit: 0 }; 2].into_iter());
        table.index = AccountIndex::default();
        assert!([6, 9, 8].into_iter().all(|id| table.find_account(AccountId(id)).is_none()));
    }

    #[test]
    fn an_account_altered_in_memory_is_found_although_the_totals_are_unchanged() {
        let mut table = AccountTable::default();
        assert_eq!(table.verify_next_block(), Ok(()));
        for (first, count) in [(0, 5000), (5000, ACCOUNT_COUNT - 5000)] {
            let range =
                AccountRange::new(AccountId(first), count, ClientId(1), Currency::NONE).unwrap();
            let account = Account { balance: -3, flagged_limit: 9 };
            table.insert_range(range, std::iter::repeat_n(account, count as usize));
        }
        assert_eq!(write_and_verify(&mut table), Ok(()));

        let alterations: [fn(&mut AccountTable); 6] = [
            |table| table.rows[0].balance += 1,
            |table| table.rows[9999].balance ^= 1 << 40,
            |table| table.rows[7].flagged_limit += 1,
            |table| table.rows[7].flagged_limit ^= FLAG_MASK,
            |table| table.reserved_blocks[0][7] += 1,
            |AccountTable { rows, .. }| {
                (rows[1].balance, rows[2].balance) = (rows[1].balance - 5, rows[2].balance + 5)
            },
        ];
        for (index, alter_table) in alterations.into_iter().enumerate() {
            let mut altered = table.clone();
            alter_table(&mut altered);
            let query = crate::encode_balance_query(&[AccountId(0), AccountId(9999)]);
            let answer = |table: &AccountTable| {
                let state =
                    crate::state::LedgerState { accounts: table.clone(), ..Default::default() };
                crate::query::answer_account_query(&state, ClientId(1), &query)
            };
            assert!(answer(&table).is_ok() && answer(&altered).is_err(), "alteration {index}");
            assert!(write_and_verify(&mut altered).is_err(), "alteration {index}");
        }
    }
}
