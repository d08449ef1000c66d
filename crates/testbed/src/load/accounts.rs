//! Which bank owns which accounts, and the operator's operations on them.

use std::ops::Range;

use lanecast_ledger::{AccountId, BusinessDate, OPEN_COUNT_MAX, Operation};
use lanecast_protocol::ClientId;

use crate::workload::Traffic;

/// The largest amount of an ordinary posting.
pub const ORDINARY_AMOUNT_MAX: u64 = 100_000;
/// Ten times the sum of all ordinary postings of the largest workload, so that each is posted.
const OVERDRAFT_LIMIT: u64 = 1_000_000_000_000_000;
/// An amount that exceeds the limit plus any balance.
pub const OVERDRAFT_AMOUNT: u64 = 10 * OVERDRAFT_LIMIT;
/// The operator's account, which funds interest.
const FUNDING_ACCOUNT: AccountId = AccountId(0);
const INTEREST_RATE_PPB: i32 = 100_000;
const FIRST_BUSINESS_DATE: u16 = 20_000;

/// Divides the accounts from 1 into one consecutive range per bank, as evenly as possible.
#[derive(Clone, Copy, Debug)]
pub struct AccountLayout {
    bank_count: u32,
    /// The first `larger_bank_count` banks own one account more than this.
    accounts_per_bank: u32,
    larger_bank_count: u32,
}

impl AccountLayout {
    pub fn new(traffic: &Traffic) -> AccountLayout {
        let (account_count, bank_count) = (traffic.account_count as u32, traffic.bank_count);
        AccountLayout {
            bank_count,
            accounts_per_bank: account_count / bank_count,
            larger_bank_count: account_count % bank_count,
        }
    }

    fn get_first_account(&self, bank_index: u32) -> u64 {
        u64::from(1 + bank_index * self.accounts_per_bank + bank_index.min(self.larger_bank_count))
    }

    pub fn get_bank_accounts(&self, bank_index: u32) -> Range<u64> {
        self.get_first_account(bank_index)..self.get_first_account(bank_index + 1)
    }

    /// Returns the index of the bank that owns `account`, which must not be the operator's.
    pub fn find_owner_index(&self, account: u64) -> u32 {
        let offset = account as u32 - 1;
        if account < self.get_first_account(self.larger_bank_count) {
            offset / (self.accounts_per_bank + 1)
        } else {
            (offset - self.larger_bank_count) / self.accounts_per_bank
        }
    }

    /// Returns the account with popularity `rank`. Ranks rotate over the banks.
    #[inline]
    pub fn get_ranked_account(&self, rank: u32) -> u64 {
        self.get_first_account(rank % self.bank_count) + u64::from(rank / self.bank_count)
    }

    /// Returns the operations that open all accounts.
    pub fn build_openings(&self) -> Vec<Operation> {
        let build_opening = |first, count, owner| Operation::OpenAccounts {
            first,
            count,
            owner,
            overdraft_limit: OVERDRAFT_LIMIT,
        };
        let mut openings = vec![build_opening(FUNDING_ACCOUNT, 1, ClientId::OPERATOR)];
        for bank_index in 0..self.bank_count {
            let accounts = self.get_bank_accounts(bank_index);
            openings.extend(accounts.clone().step_by(OPEN_COUNT_MAX as usize).map(|first| {
                let count = OPEN_COUNT_MAX.min((accounts.end - first) as u32);
                build_opening(AccountId(first), count, ClientId(bank_index + 1))
            }));
        }
        openings
    }
}

/// Returns an operation that is posted and changes nothing, to mark a position in the order.
pub fn build_marker() -> Operation {
    Operation::SetLimit { account: FUNDING_ACCOUNT, overdraft_limit: OVERDRAFT_LIMIT }
}

/// Returns an interest run whose business date rises with `run_index`.
pub fn build_interest_run(run_index: u16) -> Operation {
    Operation::InterestRun {
        rate_ppb: INTEREST_RATE_PPB,
        business_date: BusinessDate(FIRST_BUSINESS_DATE.saturating_add(run_index)),
        funding_account: FUNDING_ACCOUNT,
    }
}
