//! The interest run: one pass over all accounts, at one position.

use crate::account_index::AccountHandle;
use crate::account_table::AccountTable;
use crate::rejection::require_condition;
use crate::{AMOUNT_MAX, AccountId, BusinessDate, Currency, Operation, RATE_PPB_MAX, Rejection};

const BILLION: i64 = 1_000_000_000;
/// The largest absolute dividend of `divide_half_to_even`. A multiple of 2 * 10^9.
const DIVIDEND_MAX: i64 = 4 * BILLION * BILLION;

/// The terms of either kind of interest run.
#[derive(Clone, Copy)]
pub struct InterestRun {
    pub rate: InterestRate,
    pub currency: Currency,
    pub business_date: BusinessDate,
    pub funding_account: AccountId,
}

impl InterestRun {
    /// Returns `None` unless `operation` is an interest run with valid rates.
    #[inline]
    pub fn from_operation(operation: &Operation) -> Option<InterestRun> {
        let (rate, currency, business_date, funding_account) = match *operation {
            Operation::InterestRun { rate_ppb, business_date, funding_account } => {
                (InterestRate::new(rate_ppb), Currency::NONE, business_date, funding_account)
            }
            Operation::CurrencyInterestRun {
                rate_ppb,
                business_date,
                funding_account,
                debit_rate_ppb,
                currency,
            } => {
                let rate = InterestRate::with_debit_rate(rate_ppb, debit_rate_ppb);
                (rate, currency, business_date, funding_account)
            }
            _ => return None,
        };
        Some(InterestRun { rate: rate?, currency, business_date, funding_account })
    }
}

/// Rates from -100% to 100%, so that no interest exceeds its absolute balance.
#[derive(Clone, Copy)]
pub struct InterestRate {
    credit_rate_ppb: i64,
    /// The rate of negative balances.
    debit_rate_ppb: i64,
    /// The largest balance whose product with either rate is within `DIVIDEND_MAX`.
    small_balance_max: i64,
}

impl InterestRate {
    pub(crate) const ZERO: InterestRate =
        InterestRate { credit_rate_ppb: 0, debit_rate_ppb: 0, small_balance_max: DIVIDEND_MAX };

    /// Returns `None` if `rate_ppb` is outside that range.
    pub fn new(rate_ppb: i32) -> Option<InterestRate> {
        InterestRate::with_debit_rate(rate_ppb, rate_ppb)
    }

    /// Like `new`, with another rate for negative balances.
    pub fn with_debit_rate(credit_rate_ppb: i32, debit_rate_ppb: i32) -> Option<InterestRate> {
        let magnitude = credit_rate_ppb.unsigned_abs().max(debit_rate_ppb.unsigned_abs());
        (magnitude <= RATE_PPB_MAX).then_some(InterestRate {
            credit_rate_ppb: credit_rate_ppb.into(),
            debit_rate_ppb: debit_rate_ppb.into(),
            small_balance_max: DIVIDEND_MAX / i64::from(magnitude).max(1),
        })
    }

    #[inline(always)]
    fn select_rate_ppb(self, balance: i64) -> i64 {
        std::hint::select_unpredictable(balance < 0, self.debit_rate_ppb, self.credit_rate_ppb)
    }

    #[inline]
    pub(crate) fn is_small_balance(self, balance: i64) -> bool {
        (-self.small_balance_max..=self.small_balance_max).contains(&balance)
    }

    /// Equals `compute_interest` for a small `balance`, and needs no high half of a product. The
    /// floating-point quotient is only an estimate, which the exact remainder corrects.
    #[inline(always)]
    pub(crate) fn compute_small_interest(self, balance: i64) -> i64 {
        /// Adding it rounds to an integer, which is then in the low bits.
        const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
        let dividend = balance * self.select_rate_ppb(balance);
        let biased_estimate = dividend as f64 * 1e-9 + ROUNDING_BIAS;
        let estimate = biased_estimate.to_bits() as i64 - ROUNDING_BIAS.to_bits() as i64;
        let (remainder, parity) = (dividend - estimate * BILLION, estimate & 1);
        estimate + i64::from(remainder + parity > BILLION / 2)
            - i64::from(remainder - parity < -BILLION / 2)
    }

    /// Returns `balance * rate_ppb / 10^9`, rounded half to even, without a 128-bit division.
    #[inline]
    pub fn compute_interest(self, balance: i64) -> i64 {
        let rate_ppb = self.select_rate_ppb(balance);
        if self.is_small_balance(balance) {
            return divide_half_to_even(balance * rate_ppb);
        }
        std::hint::cold_path();
        // Interest on a multiple of 2 * 10^9 is an even integer, so it does not affect rounding.
        let (quotient, remainder) = (balance / (2 * BILLION), balance % (2 * BILLION));
        quotient * 2 * rate_ppb + divide_half_to_even(remainder * rate_ppb)
    }
}

/// Returns `dividend / 10^9`, rounded half to even. Requires `|dividend| <= DIVIDEND_MAX`.
#[inline]
fn divide_half_to_even(dividend: i64) -> i64 {
    // The bias keeps the quotient's parity, and avoids an unpredictable branch on the sign.
    let biased = (dividend + DIVIDEND_MAX + BILLION / 2) as u64;
    let rounded_half_up = biased / BILLION as u64;
    let is_tie = biased.is_multiple_of(BILLION as u64);
    (rounded_half_up & !u64::from(is_tie)) as i64 - DIVIDEND_MAX / BILLION
}

/// Posts interest between `funding` and every other account in its currency. Requires that `check_overflow` passes.
pub(crate) fn post_interest(
    accounts: &mut AccountTable,
    rate: InterestRate,
    funding: AccountHandle,
) {
    // With a zero balance the funding account earns nothing, so the pass needs no special case.
    let funding_balance = accounts.get_account(funding).balance;
    accounts.add_to_balance(funding, -funding_balance);
    // Partial sums may wrap; the final value is in range.
    let interest_sum = accounts.add_interest_to_all(rate, funding.currency);
    accounts.add_to_balance(funding, funding_balance.wrapping_sub(interest_sum));
}

/// Checks that the run leaves every absolute balance at or below `AMOUNT_MAX`.
pub(crate) fn check_overflow(
    accounts: &AccountTable,
    rate: InterestRate,
    funding: AccountHandle,
) -> Result<(), Rejection> {
    // A run at most doubles each other balance, and moves the funding balance by at most their
    // absolute sum. Only a ledger near the limit needs the pass.
    if accounts.get_totals().gross_balance <= i128::from(AMOUNT_MAX / 2) {
        return Ok(());
    }
    let check_balance = |balance: i128| {
        require_condition(balance.abs() <= AMOUNT_MAX.into(), Rejection::BalanceOverflow)
    };
    let mut other_balance_sum = 0;
    for handle in accounts.iter_ranges_from(AccountId(0)).flat_map(|stored| stored.iter_handles()) {
        if handle.id != funding.id && handle.currency == funding.currency {
            let account = accounts.get_account(handle);
            let interest = rate.compute_interest(account.balance);
            let new_balance = i128::from(account.balance) + i128::from(interest);
            check_balance(new_balance)?;
            other_balance_sum += new_balance;
        }
    }
    check_balance(-other_balance_sum)
}
