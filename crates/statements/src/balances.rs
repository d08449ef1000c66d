//! The indexer's copy of all balances. Accounts are ranges of rows, so that finding a row reads
//! little memory, and the loads of many rows can overlap.
//!
//! No peer confirms this copy, so each block of rows has a sum. A read of a damaged block panics.

use std::ops::Range;

use lanecast_ledger::{AccountId, Currency, Ledger};

const BLOCK_ROW_COUNT: usize = 512;

/// The weights are odd, so a change of one row always shows, and differ, so opposite changes of two rarely cancel.
fn weigh_amount(row_index: usize, amount: i64) -> i64 {
    amount.wrapping_mul(2 * row_index as i64 + 3)
}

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
    rows: Vec<i64>,
    /// The wrapping sum of `weigh_amount` over each block of `rows`.
    block_sums: Vec<i64>,
    /// Ascending.
    ranges: Vec<AccountRange>,
    /// The accounts that were added since `sort_accounts`. No search finds them yet.
    new_ranges: Vec<AccountRange>,
    /// The first row of each run of rows with one currency, that currency, and a copy of both that reveals damage.
    currency_runs: Vec<[(u32, Currency); 2]>,
}

impl From<&Ledger> for Balances {
    fn from(ledger: &Ledger) -> Balances {
        let mut balances = Balances::default();
        ledger
            .iter_balances()
            .for_each(|row| balances.add_account(row.account, row.currency, row.balance));
        balances.sort_accounts();
        balances
    }
}

impl Balances {
    pub fn add_account(&mut self, account: AccountId, currency: Currency, balance: i64) {
        if self.currency_runs.last().is_none_or(|[(_, last), _]| *last != currency) {
            self.currency_runs.push([(self.rows.len() as u32, currency); 2]);
        }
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
        self.rows.push(0);
        self.block_sums.resize(self.rows.len().div_ceil(BLOCK_ROW_COUNT), 0);
        self.add_to_row(self.rows.len() - 1, balance);
    }

    pub fn add_to_row(&mut self, row_index: usize, amount: i64) {
        self.rows[row_index] = self.rows[row_index].wrapping_add(amount);
        let sum = &mut self.block_sums[row_index / BLOCK_ROW_COUNT];
        *sum = sum.wrapping_add(weigh_amount(row_index, amount));
    }

    /// Returns the ascending ranges of the rows whose accounts have `currency`, and verifies those rows.
    pub fn select_currency(&self, currency: Currency) -> Vec<Range<usize>> {
        let (mut selection, mut verified_count) = (Vec::new(), 0);
        for (index, &[run @ (first_row_index, other), copy]) in
            self.currency_runs.iter().enumerate()
        {
            assert!(run == copy, "the statements' currencies are corrupt in this process's memory");
            if other == currency {
                let next_run = self.currency_runs.get(index + 1);
                let end = next_run.map_or(self.rows.len(), |[(first, _), _]| *first as usize);
                let first_block = verified_count.max(first_row_index as usize / BLOCK_ROW_COUNT);
                verified_count = end.div_ceil(BLOCK_ROW_COUNT);
                (first_block..verified_count).for_each(|index| self.assert_block_intact(index));
                selection.push(first_row_index as usize..end);
            }
        }
        selection
    }

    /// Returns the rows without verifying them.
    pub fn get_rows(&self) -> &[i64] {
        &self.rows
    }

    /// Returns the verified balance of `account`, or 0 if it is not open.
    pub fn read_balance(&self, account: AccountId) -> i64 {
        self.find_row(account).map_or(0, |row_index| {
            self.assert_block_intact(row_index / BLOCK_ROW_COUNT);
            self.rows[row_index]
        })
    }

    pub fn assert_intact(&self) {
        (0..self.block_sums.len()).for_each(|index| self.assert_block_intact(index));
    }

    fn assert_block_intact(&self, index: usize) {
        let rows = self.rows.chunks(BLOCK_ROW_COUNT).nth(index).expect("each sum has a block");
        let terms = (index * BLOCK_ROW_COUNT..)
            .zip(rows)
            .map(|(row_index, &row)| weigh_amount(row_index, row));
        assert!(
            terms.fold(0, i64::wrapping_add) == self.block_sums[index],
            "the statements' balances of block={index} are corrupt in this process's memory"
        );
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

    /// Does what `iter_accounts` does, for the ascending ranges of rows in `selection`.
    pub fn iter_selected_accounts(
        &self,
        selection: &[Range<usize>],
    ) -> impl Iterator<Item = (AccountId, usize)> {
        self.ranges.iter().flat_map(move |&AccountRange { first, count, first_row_index }| {
            let (start, end) = (first_row_index as usize, (first_row_index + count) as usize);
            let later = &selection[selection.partition_point(|rows| rows.end <= start)..];
            (later.iter().take_while(move |rows| rows.start < end))
                .flat_map(move |rows| rows.start.max(start)..rows.end.min(end))
                .map(move |row_index| (AccountId(first.0 + (row_index - start) as u64), row_index))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "block=1 are corrupt")]
    fn read_of_a_balance_with_a_flipped_bit_panics() {
        let mut balances = Balances::default();
        (0..600).for_each(|id| balances.add_account(AccountId(id), Currency::NONE, 7));
        balances.sort_accounts();
        balances.rows[599] ^= 1;
        balances.add_to_row(599, 5);
        assert_eq!(balances.read_balance(AccountId(0)), 7);
        balances.read_balance(AccountId(599));
    }
}
