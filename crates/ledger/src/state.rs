//! The ledger's state, and the rules of accounts, transfers and interest runs.
//!
//! Invariants, after every transaction:
//! - the balances of each currency sum to zero, and no absolute balance exceeds `AMOUNT_MAX`;
//! - a rejected transaction has changed nothing;
//! - checks run in the order that `docs/ledger.md` lists.

use std::iter;

use lanecast_protocol::{ClientId, CommitTime, RuleVersion, StateDigest};

use crate::account_index::{AccountHandle, AccountRange};
use crate::account_table::{Account, AccountTable};
use crate::control_table::{Control, ControlTable};
use crate::ended_holds::EndedHolds;
use crate::hold_table::HoldTable;
use crate::holds::Reservation;
use crate::interest::{InterestRun, check_overflow, post_interest};
use crate::rejection::{require_amount, require_condition};
use crate::{
    ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountBalance, AccountId, BUSINESS_DATE_LEAD_DAYS_MAX,
    BusinessDate, Currency, LEG_COUNT_MAX, Leg, OPEN_COUNT_MAX, Operation, Rejection,
};

/// The account limit of rule version 1.
const FIRST_ACCOUNT_COUNT_MAX: usize = 1 << 25;

/// Everything that the digest and a snapshot cover.
#[derive(Clone, Default)]
pub(crate) struct LedgerState {
    pub accounts: AccountTable,
    /// The business date of the last posted interest run on the accounts without a currency.
    pub last_business_date: Option<BusinessDate>,
    pub holds: HoldTable,
    pub ended_holds: EndedHolds,
    pub controls: ControlTable,
}

/// What an operation's result depends on, besides the state and its submitter.
#[derive(Clone, Copy, Default)]
pub(crate) struct Environment {
    pub rule_version: RuleVersion,
    /// The commit time of the batch that is being applied.
    pub time: Option<CommitTime>,
}

impl Environment {
    /// Returns whether the rules that version 3 adds to holds apply.
    pub fn has_binding_holds(self) -> bool {
        self.rule_version >= RuleVersion(3)
    }

    /// From rule version 2 on, every position has a time.
    pub fn get_time_ms(self) -> u64 {
        self.time.map_or(0, CommitTime::to_unix_ms)
    }
}

impl LedgerState {
    /// Returns the number of the first day that no interest run in `currency` has closed.
    pub fn get_first_open_day(&self, currency: Currency) -> u32 {
        match currency {
            Currency::NONE => self.last_business_date.map_or(0, |date| u32::from(date.0) + 1),
            _ => self.controls.get_first_open_day(currency),
        }
    }

    /// Returns the lowest rule version that can produce this state, apart from the number of accounts.
    pub fn get_data_version(&self) -> u32 {
        let has_second_version_data = self.accounts.has_currencies()
            || self.holds.records.get_record_count() > 0
            || self.controls.records.get_record_count() > 0;
        if self.ended_holds.is_empty() { 1 + u32::from(has_second_version_data) } else { 3 }
    }

    pub fn compute_digest(&self) -> StateDigest {
        let totals = self.accounts.get_totals();
        let fields = [
            self.get_first_open_day(Currency::NONE).into(),
            self.accounts.get_account_count() as i128,
            totals.gross_balance,
            totals.balance_checksum,
            totals.limit_checksum,
            totals.owner_checksum,
            self.holds.records.get_checksum().into(),
            self.controls.records.get_checksum().into(),
            self.ended_holds.recent.get_checksum().into(),
            self.ended_holds.watermarks.get_checksum().into(),
            self.ended_holds.fingerprints.get_checksum().into(),
        ];
        let field_count = [6, 8, fields.len()][self.get_data_version() as usize - 1];
        blake3::hash(fields.map(i128::to_le_bytes)[..field_count].as_flattened()).into()
    }

    #[inline]
    pub fn build_balance(&self, handle: AccountHandle) -> AccountBalance {
        let (account, status) = (self.accounts.get_account(handle), self.get_status(handle));
        AccountBalance {
            account: handle.id,
            owner: handle.owner,
            balance: account.balance,
            overdraft_limit: account.get_overdraft_limit(),
            currency: handle.currency,
            reserved: self.accounts.get_reserved(handle),
            frozen: status.frozen,
            is_closed: status.is_closed,
        }
    }

    pub fn apply_operation(
        &mut self,
        client_id: ClientId,
        operation: &Operation,
        environment: Environment,
    ) -> Result<(), Rejection> {
        let is_known = operation.get_rule_version() <= environment.rule_version;
        require_condition(is_known, Rejection::MalformedOperation)?;
        match *operation {
            Operation::Transfer { debit, credit, amount } => {
                self.post_leg(client_id, Leg { debit, credit, amount })
            }
            Operation::MultiTransfer { ref legs } => self.post_legs(client_id, legs),
            Operation::Reserve { debit, credit, amount, hold: id, timeout_ms } => {
                let (leg, counter) = (Leg { debit, credit, amount }, None);
                self.reserve_amount(
                    client_id,
                    Reservation { id, leg, timeout_ms, counter },
                    self.find_leg_accounts(leg),
                    environment,
                )
            }
            Operation::ReserveExchange {
                debit,
                credit,
                amount,
                hold: id,
                timeout_ms,
                counter_account,
                counter_amount,
            } => {
                let leg = Leg { debit, credit, amount };
                let counter = Some((counter_account, counter_amount));
                self.reserve_amount(
                    client_id,
                    Reservation { id, leg, timeout_ms, counter },
                    self.find_leg_accounts(leg),
                    environment,
                )
            }
            Operation::Post { debit, credit, amount, hold } => {
                let leg = Leg { debit, credit, amount };
                self.post_hold(client_id, hold, leg, self.find_leg_accounts(leg), environment)
            }
            Operation::PostExchange { hold, legs } => {
                self.post_exchange(client_id, hold, legs, environment)
            }
            Operation::Void { debit, credit, hold } => {
                self.void_hold(client_id, hold, [debit, credit], environment)
            }
            Operation::Cancel {} => Err(Rejection::Cancelled),
            _ if client_id != ClientId::OPERATOR => Err(Rejection::OperatorRequired),
            Operation::Expire { debit, credit, hold } => {
                self.expire_hold(hold, [debit, credit], environment)
            }
            Operation::OpenAccounts { first, count, owner, overdraft_limit } => {
                let range = AccountRange::new(first, count, owner, Currency::NONE);
                self.open_accounts(range, overdraft_limit, environment.rule_version)
            }
            Operation::OpenCurrencyAccounts { first, count, owner, overdraft_limit, currency } => {
                let range = AccountRange::new(first, count, owner, currency);
                self.open_accounts(range, overdraft_limit, environment.rule_version)
            }
            Operation::SetLimit { account, overdraft_limit } => {
                self.set_limit(account, overdraft_limit)
            }
            Operation::InterestRun { .. } | Operation::CurrencyInterestRun { .. } => {
                let run = InterestRun::from_operation(operation).ok_or(Rejection::InvalidRate)?;
                self.run_interest(run, environment.time)
            }
            Operation::FreezeAccount { account, frozen } => self.freeze_account(account, frozen),
            Operation::FreezeBank { owner, frozen } => {
                self.controls.set_control(Control::FreezeBank(owner, frozen));
                Ok(())
            }
            Operation::MoveBalance { debit, credit, amount, ref reason } => {
                self.move_balance(Leg { debit, credit, amount }, reason)
            }
            Operation::CloseAccount { account } => self.close_account(account),
        }
    }

    fn open_accounts(
        &mut self,
        range: Option<AccountRange>,
        overdraft_limit: u64,
        rule_version: RuleVersion,
    ) -> Result<(), Rejection> {
        let range = range.filter(|range| range.count <= OPEN_COUNT_MAX);
        let range = range.ok_or(Rejection::InvalidCount)?;
        require_condition(overdraft_limit <= AMOUNT_MAX, Rejection::InvalidAmount)?;
        require_condition(!self.accounts.overlaps_range(range), Rejection::AccountExists)?;
        let count = range.count as usize;
        let count_max = match rule_version {
            RuleVersion::FIRST => FIRST_ACCOUNT_COUNT_MAX,
            _ => ACCOUNT_COUNT_MAX,
        };
        let account_count = self.accounts.get_account_count() + count;
        require_condition(account_count <= count_max, Rejection::TooManyAccounts)?;
        let account = Account { balance: 0, flagged_limit: overdraft_limit };
        self.accounts.insert_range(range, iter::repeat_n(account, count));
        Ok(())
    }

    #[inline]
    pub fn find_leg_accounts(&self, leg: Leg) -> [Option<AccountHandle>; 2] {
        [self.accounts.find_account(leg.debit), self.accounts.find_account(leg.credit)]
    }

    /// Checks what never changes about `leg`, given the results of `find_leg_accounts`.
    #[inline(always)]
    pub fn check_leg(
        client_id: ClientId,
        leg: Leg,
        [debit, credit]: [Option<AccountHandle>; 2],
    ) -> Result<[AccountHandle; 2], Rejection> {
        require_amount(leg.amount)?;
        require_condition(leg.debit != leg.credit, Rejection::SameAccount)?;
        let debit =
            debit.filter(|handle| handle.owner == client_id).ok_or(Rejection::AccountNotOwned)?;
        Ok([debit, credit.ok_or(Rejection::AccountNotFound)?])
    }

    /// Checks that `debit` has `amount` besides its reserved one, with an overdraft of `overdraft_limit`.
    #[inline(always)]
    pub fn check_funds(
        &self,
        debit: AccountHandle,
        amount: u64,
        overdraft_limit: u64,
    ) -> Result<(), Rejection> {
        let required = i128::from(amount) + i128::from(self.accounts.get_reserved(debit));
        let funds = i128::from(self.accounts.get_account(debit).balance);
        let has_funds = funds + i128::from(overdraft_limit) >= required;
        require_condition(has_funds, Rejection::OverdraftLimitExceeded)
    }

    /// Requires different accounts, and `amount <= AMOUNT_MAX`.
    #[inline(always)]
    pub fn move_amount(
        &mut self,
        debit: AccountHandle,
        credit: AccountHandle,
        amount: u64,
    ) -> Result<(), Rejection> {
        let amount = amount as i64;
        let is_in_range = self.accounts.get_account(debit).balance >= amount - i64::MAX
            && self.accounts.get_account(credit).balance.checked_add(amount).is_some();
        require_condition(is_in_range, Rejection::BalanceOverflow)?;
        self.accounts.add_to_balance(debit, -amount);
        self.accounts.add_to_balance(credit, amount);
        Ok(())
    }

    fn post_leg(&mut self, client_id: ClientId, leg: Leg) -> Result<(), Rejection> {
        let [debit, credit] = Self::check_leg(client_id, leg, self.find_leg_accounts(leg))?;
        self.post_checked_leg(debit, credit, leg.amount)
    }

    /// Posts a leg that has passed `check_leg`.
    #[inline(always)]
    pub fn post_checked_leg(
        &mut self,
        debit: AccountHandle,
        credit: AccountHandle,
        amount: u64,
    ) -> Result<(), Rejection> {
        self.check_controls(debit, credit)?;
        let account = self.accounts.get_account(debit);
        if account.has_flag() {
            self.check_funds(debit, amount, account.get_overdraft_limit())?;
        } else {
            let required_balance = amount as i64 - account.flagged_limit as i64;
            require_condition(
                account.balance >= required_balance,
                Rejection::OverdraftLimitExceeded,
            )?;
        }
        self.move_amount(debit, credit, amount)
    }

    fn post_legs(&mut self, client_id: ClientId, legs: &[Leg]) -> Result<(), Rejection> {
        require_condition((1..=LEG_COUNT_MAX).contains(&legs.len()), Rejection::InvalidCount)?;
        for (posted_count, &leg) in legs.iter().enumerate() {
            if let Err(rejection) = self.post_leg(client_id, leg) {
                legs[..posted_count].iter().rev().for_each(|&leg| self.revert_leg(leg));
                return Err(rejection);
            }
        }
        Ok(())
    }

    /// Reverts `leg`, which must be the last leg that is still posted.
    pub fn revert_leg(&mut self, leg: Leg) {
        let amount = leg.amount as i64;
        for (id, change) in [(leg.debit, amount), (leg.credit, -amount)] {
            let handle = self.accounts.find_account(id).expect("a posted leg's accounts exist");
            self.accounts.add_to_balance(handle, change);
        }
    }

    fn set_limit(&mut self, account: AccountId, overdraft_limit: u64) -> Result<(), Rejection> {
        require_condition(overdraft_limit <= AMOUNT_MAX, Rejection::InvalidAmount)?;
        let handle = self.find_open_account(account)?;
        self.accounts.set_limit(handle, overdraft_limit);
        Ok(())
    }

    fn run_interest(
        &mut self,
        InterestRun { rate, currency, business_date, funding_account }: InterestRun,
        time: Option<CommitTime>,
    ) -> Result<(), Rejection> {
        let funding = self.accounts.find_owned_account(funding_account, ClientId::OPERATOR);
        let funding = funding.ok_or(Rejection::AccountNotOwned)?;
        require_condition(!self.get_status(funding).is_closed, Rejection::AccountClosed)?;
        require_condition(funding.currency == currency, Rejection::CurrencyMismatch)?;
        let is_open = u32::from(business_date.0) >= self.get_first_open_day(currency);
        require_condition(is_open, Rejection::BusinessDateClosed)?;
        check_overflow(&self.accounts, rate, funding)?;
        // A position without a time is from before this rule, and keeps the result that it had.
        let day_max =
            time.map_or(u64::MAX, |time| time.to_unix_day() + BUSINESS_DATE_LEAD_DAYS_MAX);
        require_condition(u64::from(business_date.0) <= day_max, Rejection::BusinessDateTooFar)?;
        post_interest(&mut self.accounts, rate, funding);
        match currency {
            Currency::NONE => self.last_business_date = Some(business_date),
            _ => self.controls.set_control(Control::CloseDate(currency, business_date)),
        }
        Ok(())
    }
}
