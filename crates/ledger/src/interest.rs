//! The interest run: one sequential pass over all accounts, at one position.

use crate::account_index::AccountHandle;
use crate::account_table::AccountTable;
use crate::rejection::require_condition;
use crate::{AMOUNT_MAX, RATE_PPB_MAX, Rejection};

const BILLION: u64 = 1_000_000_000;

/// A rate from -100% to 100%, so that no interest exceeds its absolute balance.
#[derive(Clone, Copy)]
pub(crate) struct InterestRate {
    rate_ppb: i32,
}

impl InterestRate {
    pub fn new(rate_ppb: i32) -> Option<InterestRate> {
        (rate_ppb.unsigned_abs() <= RATE_PPB_MAX).then_some(InterestRate { rate_ppb })
    }

    /// Returns `balance * rate_ppb / 10^9`, rounded half to even.
    #[inline]
    fn compute_interest(self, balance: i64) -> i64 {
        let (magnitude, rate) = (balance.unsigned_abs(), u64::from(self.rate_ppb.unsigned_abs()));
        // The exact result is `whole + scaled / 10^9`. The split avoids a 128-bit division.
        let (whole, scaled) = match magnitude.checked_mul(rate) {
            Some(scaled) => (0, scaled),
            None => (magnitude / BILLION * rate, magnitude % BILLION * rate),
        };
        let truncated = whole + scaled / BILLION;
        let rounds_up = scaled % BILLION + truncated % 2 > BILLION / 2;
        let interest = (truncated + u64::from(rounds_up)) as i64;
        if (balance < 0) == (self.rate_ppb < 0) { interest } else { -interest }
    }
}

/// Posts interest between `funding` and every other account, or changes nothing.
pub(crate) fn post_interest(
    accounts: &mut AccountTable,
    rate: InterestRate,
    funding: AccountHandle,
) -> Result<(), Rejection> {
    // A run at most doubles each other balance, and moves the funding balance by at most their
    // absolute sum. Only a ledger near the limit needs the extra pass.
    if accounts.get_totals().gross_balance > i128::from(AMOUNT_MAX / 2) {
        check_overflow(accounts, rate, funding)?;
    }
    // With a zero balance the funding account earns nothing, so the pass needs no special case.
    let funding_balance = accounts.get_account(funding).balance;
    accounts.add_to_balance(funding, -funding_balance);
    // Partial sums may wrap; the final value is in range.
    let mut new_funding_balance = funding_balance;
    accounts.add_to_all_balances(|balance| {
        let interest = rate.compute_interest(balance);
        new_funding_balance = new_funding_balance.wrapping_sub(interest);
        interest
    });
    accounts.add_to_balance(funding, new_funding_balance);
    Ok(())
}

/// Checks that the run leaves every absolute balance at or below `AMOUNT_MAX`.
fn check_overflow(
    accounts: &AccountTable,
    rate: InterestRate,
    funding: AccountHandle,
) -> Result<(), Rejection> {
    let check_balance = |balance: i128| {
        require_condition(balance.abs() <= AMOUNT_MAX.into(), Rejection::BalanceOverflow)
    };
    let mut other_balance_sum = 0;
    for (row_index, account) in accounts.iter_ranges().flat_map(|(_, rows)| rows).enumerate() {
        if row_index != funding.row_index as usize {
            let interest = rate.compute_interest(account.balance);
            let new_balance = i128::from(account.balance) + i128::from(interest);
            check_balance(new_balance)?;
            other_balance_sum += new_balance;
        }
    }
    check_balance(-other_balance_sum)
}
