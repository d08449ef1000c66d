//! The indexer's copy of all balances. Accounts are ranges of rows, so that finding a row reads
//! little memory, and the loads of many rows can overlap.

use lanecast_ledger::{AccountId, Ledger};

#[derive(Clone, Copy)]
struct AccountRange {
    first: AccountId,
    count: u32,
    first_row_index: u32,
}

impl AccountRange {
    fn find_row(&self, account: AccountId) -> Option<usize> {
        let offset =
            account.0.checked_sub(self.first.0).filter(|&offset| offset < self.count.into())?;
        Some(self.first_row_index as usize + offset as usize)
    }
}

#[derive(Default)]
pub(crate) struct Balances {
    /// In the order in which the accounts were added.
    pub rows: Vec<i64>,
    /// Ascending.
    ranges: Vec<AccountRange>,
    /// The accounts that were added since `sort_accounts`. No search finds them yet.
    new_ranges: Vec<AccountRange>,
}

impl From<&Ledger> for Balances {
    fn from(ledger: &Ledger) -> Balances {
        let mut balances = Balances::default();
        ledger.iter_balances().for_each(|row| balances.add_account(row.account, row.balance));
        balances.sort_accounts();
        balances
    }
}

impl Balances {
    pub fn add_account(&mut self, account: AccountId, balance: i64) {
        match self.new_ranges.last_mut() {
            Some(last) if last.first.0.checked_add(last.count.into()) == Some(account.0) => {
                last.count += 1
            }
            _ => self.new_ranges.push(AccountRange {
                first: account,
                count: 1,
                first_row_index: self.rows.len() as u32,
            }),
        }
        self.rows.push(balance);
    }

    pub fn sort_accounts(&mut self) {
        if !self.new_ranges.is_empty() {
            self.ranges.append(&mut self.new_ranges);
            // The stable sort is linear in the part that is already ascending.
            self.ranges.sort_by_key(|range| range.first);
        }
    }

    pub fn find_row(&self, account: AccountId) -> Option<usize> {
        self.ranges[..self.ranges.partition_point(|range| range.first <= account)]
            .last()?
            .find_row(account)
    }

    /// Returns a function that does what `find_row` does, for ascending accounts that all exist.
    pub fn start_search(&self) -> impl FnMut(AccountId) -> usize {
        let mut rest = &self.ranges[..];
        move |account| {
            rest[0].find_row(account).unwrap_or_else(|| {
                rest = &rest[rest.partition_point(|range| range.first <= account) - 1..];
                rest[0].find_row(account).expect("the ledger has posted to the account")
            })
        }
    }

    /// Iterates over each account and the index of its row, in ascending order.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (AccountId, usize)> {
        self.ranges.iter().flat_map(|&AccountRange { first, count, first_row_index }| {
            (0..count).map(move |offset| {
                (AccountId(first.0 + u64::from(offset)), (first_row_index + offset) as usize)
            })
        })
    }
}
