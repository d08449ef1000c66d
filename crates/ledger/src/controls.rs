//! The rules of freezes and of closing, and the checks that they add to a debit and a credit.
//!
//! Invariants:
//! - a closed account has the balance 0 and no reserved amount, for ever;
//! - an account's row has its flag if the account has a reserved amount or a control of its own.

use crate::account_index::AccountHandle;
use crate::control_table::{AccountStatus, Control};
use crate::rejection::{require_amount, require_condition};
use crate::state::LedgerState;
use crate::{AccountId, Frozen, Leg, REASON_BYTES_MAX, Rejection};

impl LedgerState {
    /// Returns false only if the account is neither frozen nor closed.
    #[inline(always)]
    pub fn may_be_restricted(&self, handle: AccountHandle) -> bool {
        let has_flag = self.accounts.get_account(handle).has_flag();
        self.controls.has_subjects()
            && self.controls.may_have_status(handle.id, has_flag, handle.owner)
    }

    #[inline]
    pub fn update_flag(&mut self, handle: AccountHandle) {
        let has_flag =
            self.accounts.get_reserved(handle) > 0 || self.controls.has_account_control(handle.id);
        self.accounts.set_flag(handle, has_flag);
    }

    #[inline]
    pub fn get_status(&self, handle: AccountHandle) -> AccountStatus {
        match self.may_be_restricted(handle) {
            true => self.controls.get_status(handle.id, handle.owner),
            false => AccountStatus::default(),
        }
    }

    /// Checks that both accounts are open and have one currency. Returns their freezes.
    fn check_open_pair(&self, handles: [AccountHandle; 2]) -> Result<[Frozen; 2], Rejection> {
        let [debit, credit] = handles.map(|handle| self.get_status(handle));
        require_condition(!debit.is_closed && !credit.is_closed, Rejection::AccountClosed)?;
        require_condition(handles[0].currency == handles[1].currency, Rejection::CurrencyMismatch)?;
        Ok([debit.frozen, credit.frozen])
    }

    /// Checks that an amount may pass from `debit` to `credit`.
    #[inline(always)]
    pub fn check_controls(
        &self,
        debit: AccountHandle,
        credit: AccountHandle,
    ) -> Result<(), Rejection> {
        let may_fail = debit.currency != credit.currency
            || self.controls.has_subjects()
                && self.may_be_restricted(debit) | self.may_be_restricted(credit);
        if may_fail { self.check_restricted_pair(debit, credit) } else { Ok(()) }
    }

    #[cold]
    fn check_restricted_pair(
        &self,
        debit: AccountHandle,
        credit: AccountHandle,
    ) -> Result<(), Rejection> {
        let [debit, credit] = self.check_open_pair([debit, credit])?;
        require_condition(!debit.refuses_debits(), Rejection::DebitFrozen)?;
        require_condition(!credit.refuses_credits(), Rejection::CreditFrozen)
    }

    pub fn find_open_account(&self, account: AccountId) -> Result<AccountHandle, Rejection> {
        let handle = self.accounts.find_account(account).ok_or(Rejection::AccountNotFound)?;
        require_condition(!self.get_status(handle).is_closed, Rejection::AccountClosed)?;
        Ok(handle)
    }

    pub fn freeze_account(&mut self, account: AccountId, frozen: Frozen) -> Result<(), Rejection> {
        let handle = self.find_open_account(account)?;
        self.controls.set_control(Control::FreezeAccount(account, frozen));
        self.update_flag(handle);
        Ok(())
    }

    pub fn close_account(&mut self, account: AccountId) -> Result<(), Rejection> {
        let handle = self.find_open_account(account)?;
        let is_empty = self.accounts.get_account(handle).balance == 0
            && self.accounts.get_reserved(handle) == 0;
        require_condition(is_empty, Rejection::AccountNotEmpty)?;
        self.controls.set_control(Control::CloseAccount(account));
        self.update_flag(handle);
        Ok(())
    }

    pub fn move_balance(&mut self, leg: Leg, reason: &str) -> Result<(), Rejection> {
        require_condition(
            (1..=REASON_BYTES_MAX).contains(&reason.len()),
            Rejection::InvalidReason,
        )?;
        require_amount(leg.amount)?;
        require_condition(leg.debit != leg.credit, Rejection::SameAccount)?;
        let [Some(debit), Some(credit)] = self.find_leg_accounts(leg) else {
            return Err(Rejection::AccountNotFound);
        };
        let [debit_freeze, credit_freeze] = self.check_open_pair([debit, credit])?;
        require_condition(debit_freeze.refuses_debits(), Rejection::AccountNotFrozen)?;
        require_condition(!credit_freeze.refuses_credits(), Rejection::CreditFrozen)?;
        self.check_funds(debit, leg.amount, 0)?;
        self.move_amount(debit, credit, leg.amount)
    }
}
