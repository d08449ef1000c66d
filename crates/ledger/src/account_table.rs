//! Storage for the accounts, with running sums over them.
//!
//! Accounts are rows of one array, in opening order; they never move or close. All writes go
//! through this module, which keeps [`Totals`] equal to the sums over the current rows. The totals
//! therefore depend on the set of accounts only, not on the history or the row order.

use lanecast_protocol::ClientId;

use crate::AccountId;
use crate::account_index::{AccountHandle, AccountIndex, AccountRange};

/// The mutable properties of an account. Neither absolute value exceeds `AMOUNT_MAX`.
#[derive(Clone, Copy, Debug)]
#[repr(align(16))] // No row straddles two cache lines.
pub(crate) struct Account {
    pub balance: i64,
    pub overdraft_limit: u64,
}

/// Sums over all accounts, modulo 2^128.
///
/// Each checksum adds up one field, multiplied by a pseudorandom nonzero 64-bit weight of the
/// account's ID. It is linear, so an update costs one multiplication. A difference in one account
/// always changes it; accidental differences in several cancel with a probability of about 2^-63.
/// It detects divergent replicas, and does not resist a deliberate collision.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    /// The sum of all absolute balances, which is below 2^88.
    pub gross_balance: i128,
    pub balance_checksum: i128,
    pub limit_checksum: i128,
    /// Weighs `owner + 1`, so that it also covers the existence of the operator's accounts.
    pub owner_checksum: i128,
}

/// Adds `value` times the weight of `id` to `checksum`.
#[inline]
fn add_to_checksum(checksum: &mut i128, id: AccountId, value: i64) {
    // SplitMix64's output function.
    let mut weight = id.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
    weight = (weight ^ (weight >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    weight = (weight ^ (weight >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    weight = (weight ^ (weight >> 31)) | 1;
    *checksum = checksum.wrapping_add(i128::from(weight as i64) * i128::from(value));
}

impl Totals {
    #[inline]
    fn add_to_balance(&mut self, id: AccountId, account: &mut Account, change: i64) {
        let balance = account.balance + change;
        self.gross_balance += i128::from(balance.abs() - account.balance.abs());
        add_to_checksum(&mut self.balance_checksum, id, change);
        account.balance = balance;
    }
}

#[derive(Clone, Default)]
pub(crate) struct AccountTable {
    rows: Vec<Account>,
    /// In row order: each range holds the `count` rows after those of the previous one.
    ranges: Vec<AccountRange>,
    index: AccountIndex,
    totals: Totals,
}

impl AccountTable {
    pub fn get_account_count(&self) -> usize {
        self.rows.len()
    }

    pub fn get_totals(&self) -> Totals {
        self.totals
    }

    #[inline]
    pub fn find_account(&self, id: AccountId) -> Option<AccountHandle> {
        self.index.find_account(id)
    }

    #[inline]
    pub fn find_owned_account(&self, id: AccountId, owner: ClientId) -> Option<AccountHandle> {
        self.find_account(id).filter(|handle| handle.owner == owner)
    }

    #[inline]
    pub fn get_account(&self, handle: AccountHandle) -> Account {
        self.rows[handle.row_index as usize]
    }

    /// Returns whether any account of `range` is open.
    pub fn overlaps_range(&self, range: AccountRange) -> bool {
        self.index.overlaps_range(range)
    }

    /// Returns every range with its accounts, in opening order.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (AccountRange, &[Account])> {
        let mut rows = &self.rows[..];
        self.ranges.iter().map(move |&range| {
            let accounts;
            (accounts, rows) = rows.split_at(range.count as usize);
            (range, accounts)
        })
    }

    /// Adds `range`, which must not overlap the table, with one of `accounts` per ID.
    pub fn insert_range(&mut self, range: AccountRange, accounts: impl Iterator<Item = Account>) {
        let first_row_index = self.rows.len();
        self.rows.extend(accounts);
        assert_eq!(self.rows.len() - first_row_index, range.count as usize, "range={range:?}");
        self.index.insert_range(range, first_row_index as u32);
        self.ranges.push(range);
        let totals = &mut self.totals;
        for (offset, account) in self.rows[first_row_index..].iter().enumerate() {
            let id = AccountId(range.first.0 + offset as u64);
            totals.gross_balance += i128::from(account.balance.abs());
            add_to_checksum(&mut totals.balance_checksum, id, account.balance);
            add_to_checksum(&mut totals.limit_checksum, id, account.overdraft_limit as i64);
            add_to_checksum(&mut totals.owner_checksum, id, i64::from(range.owner.0) + 1);
        }
    }

    /// Requires `overdraft_limit <= AMOUNT_MAX`.
    pub fn set_limit(&mut self, handle: AccountHandle, overdraft_limit: u64) {
        let account = &mut self.rows[handle.row_index as usize];
        let change = overdraft_limit as i64 - account.overdraft_limit as i64;
        add_to_checksum(&mut self.totals.limit_checksum, handle.id, change);
        account.overdraft_limit = overdraft_limit;
    }

    /// Requires that the new absolute balance is at most `AMOUNT_MAX`.
    #[inline]
    pub fn add_to_balance(&mut self, handle: AccountHandle, change: i64) {
        self.totals.add_to_balance(handle.id, &mut self.rows[handle.row_index as usize], change);
    }

    /// Adds `compute_change(balance)` to every balance in one sequential pass. Requires that no
    /// new absolute balance exceeds `AMOUNT_MAX`.
    pub fn add_to_all_balances(&mut self, mut compute_change: impl FnMut(i64) -> i64) {
        // A local copy stays in registers.
        let mut totals = self.totals;
        let mut rows = &mut self.rows[..];
        for range in &self.ranges {
            let accounts;
            (accounts, rows) = rows.split_at_mut(range.count as usize);
            for (offset, account) in accounts.iter_mut().enumerate() {
                let id = AccountId(range.first.0 + offset as u64);
                totals.add_to_balance(id, account, compute_change(account.balance));
            }
        }
        self.totals = totals;
    }
}
