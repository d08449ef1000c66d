//! The rules of holds.
//!
//! Invariants:
//! - an account's reserved amount is the sum of the open holds that debit it, and at most `AMOUNT_MAX`;
//! - a hold ends only by a posted transaction that names it, which both banks read;
//! - from its expiry time on, a hold is never posted, although it stays open until it is released;
//! - from rule version 3 on, its payer cannot end it before that time except by paying all of it, and no hold
//!   gets the number of one that has ended under that version.

use lanecast_protocol::ClientId;

use crate::account_index::AccountHandle;
use crate::hold_table::Hold;
use crate::rejection::{require_amount, require_condition};
use crate::state::{Environment, LedgerState};
use crate::{AMOUNT_MAX, AccountId, HoldId, Leg, Rejection};

#[derive(Clone, Copy)]
struct OpenHold {
    hold: Hold,
    debit: AccountHandle,
    credit: AccountHandle,
}

/// The fields of an operation that opens a hold.
pub(crate) struct Reservation {
    pub id: HoldId,
    pub leg: Leg,
    pub timeout_ms: u32,
    pub counter: Option<(AccountId, u64)>,
}

impl LedgerState {
    /// `handles` is the result of `find_leg_accounts`, here and below.
    #[inline]
    pub fn reserve_amount(
        &mut self,
        client_id: ClientId,
        Reservation { id, leg, timeout_ms, counter }: Reservation,
        handles: [Option<AccountHandle>; 2],
        environment: Environment,
    ) -> Result<(), Rejection> {
        require_condition(timeout_ms > 0, Rejection::InvalidTimeout)?;
        if let Some((account, amount)) = counter {
            require_amount(amount)?;
            let handle = self.accounts.find_owned_account(account, client_id);
            handle.ok_or(Rejection::AccountNotOwned)?;
        }
        let [debit, credit] = Self::check_leg(client_id, leg, handles)?;
        self.check_controls(debit, credit)?;
        require_condition(self.holds.find_hold(leg.debit, id).is_none(), Rejection::HoldExists)?;
        self.ended_holds.check_number(leg.debit, id)?;
        require_condition(self.holds.has_capacity(client_id), Rejection::TooManyHolds)?;
        let overdraft_limit = self.accounts.get_account(debit).get_overdraft_limit();
        self.check_funds(debit, leg.amount, overdraft_limit)?;
        let expiry_ms = environment.get_time_ms() + u64::from(timeout_ms);
        self.open_hold(debit, Hold { id, leg, expiry_ms, counter })
    }

    #[inline(always)]
    pub fn open_hold(&mut self, debit: AccountHandle, hold: Hold) -> Result<(), Rejection> {
        let reserved = self.accounts.get_reserved(debit) + hold.leg.amount;
        require_condition(reserved <= AMOUNT_MAX, Rejection::BalanceOverflow)?;
        self.accounts.set_reserved(debit, reserved);
        self.accounts.set_flag(debit, true);
        self.holds.insert_hold(debit.owner, hold);
        Ok(())
    }

    #[inline(always)]
    fn close_hold(&mut self, OpenHold { hold, debit, .. }: OpenHold, environment: Environment) {
        if environment.has_binding_holds() {
            self.ended_holds.insert_number(debit.id, hold.id, environment.get_time_ms());
        }
        self.holds.remove_hold(debit.owner, hold);
        self.accounts.set_reserved(debit, self.accounts.get_reserved(debit) - hold.leg.amount);
        self.update_flag(debit);
    }

    #[inline(always)]
    fn find_open_hold(
        &self,
        id: HoldId,
        [debit, credit]: [Option<AccountHandle>; 2],
    ) -> Option<OpenHold> {
        let (debit, credit) = (debit?, credit?);
        let hold = self.holds.find_hold(debit.id, id)?;
        (hold.leg.credit == credit.id).then_some(OpenHold { hold, debit, credit })
    }

    /// Another bank gets the same result as for a missing hold.
    #[inline(always)]
    fn find_postable_hold(
        &self,
        client_id: ClientId,
        id: HoldId,
        leg: Leg,
        handles: [Option<AccountHandle>; 2],
        environment: Environment,
    ) -> Result<OpenHold, Rejection> {
        require_amount(leg.amount)?;
        let open = (self.find_open_hold(id, handles))
            .filter(|open| [open.debit.owner, open.credit.owner].contains(&client_id))
            .ok_or(Rejection::HoldNotFound)?;
        require_condition(environment.get_time_ms() < open.hold.expiry_ms, Rejection::HoldExpired)?;
        Ok(open)
    }

    #[inline]
    pub fn post_hold(
        &mut self,
        client_id: ClientId,
        id: HoldId,
        leg: Leg,
        handles: [Option<AccountHandle>; 2],
        environment: Environment,
    ) -> Result<(), Rejection> {
        let open = self.find_postable_hold(client_id, id, leg, handles, environment)?;
        require_condition(open.hold.counter.is_none(), Rejection::ExchangeMismatch)?;
        require_condition(leg.amount <= open.hold.leg.amount, Rejection::AmountExceedsHold)?;
        let may_release_rest = client_id == open.credit.owner || !environment.has_binding_holds();
        let is_whole = leg.amount == open.hold.leg.amount;
        require_condition(is_whole || may_release_rest, Rejection::PayeeRequired)?;
        self.check_controls(open.debit, open.credit)?;
        self.move_amount(open.debit, open.credit, leg.amount)?;
        self.close_hold(open, environment);
        Ok(())
    }

    pub fn post_exchange(
        &mut self,
        client_id: ClientId,
        id: HoldId,
        legs: [Leg; 2],
        environment: Environment,
    ) -> Result<(), Rejection> {
        let find_hold = |leg| {
            self.find_postable_hold(client_id, id, leg, self.find_leg_accounts(leg), environment)
        };
        let (first, second) = (find_hold(legs[0])?, find_hold(legs[1])?);
        let has_terms = |open: OpenHold, own: Leg, other: Leg| {
            open.hold.leg == own && open.hold.counter == Some((other.credit, other.amount))
        };
        let is_match = legs[0].debit != legs[1].debit
            && has_terms(first, legs[0], legs[1])
            && has_terms(second, legs[1], legs[0]);
        require_condition(is_match, Rejection::ExchangeMismatch)?;
        self.check_controls(first.debit, first.credit)?;
        self.check_controls(second.debit, second.credit)?;
        self.move_amount(first.debit, first.credit, legs[0].amount)?;
        self.move_amount(second.debit, second.credit, legs[1].amount)
            .inspect_err(|_| self.revert_leg(legs[0]))?;
        for open in [first, second] {
            self.close_hold(open, environment);
        }
        Ok(())
    }

    pub fn void_hold(
        &mut self,
        client_id: ClientId,
        id: HoldId,
        accounts: [AccountId; 2],
        environment: Environment,
    ) -> Result<(), Rejection> {
        let handles = accounts.map(|account| self.accounts.find_account(account));
        let open = self.find_open_hold(id, handles).ok_or(Rejection::HoldNotFound)?;
        let is_payee = client_id == open.credit.owner;
        if client_id != ClientId::OPERATOR {
            require_condition(is_payee || client_id == open.debit.owner, Rejection::HoldNotFound)?;
            // The payee of one half of an exchange is the payer of the other, which could then not be posted.
            let is_binding = environment.has_binding_holds()
                && client_id != open.debit.owner
                && self.holds.has_counterpart(open.hold);
            let is_expired = environment.get_time_ms() >= open.hold.expiry_ms;
            require_condition(is_expired || is_payee && !is_binding, Rejection::HoldNotExpired)?;
        }
        self.close_hold(open, environment);
        Ok(())
    }

    pub fn expire_hold(
        &mut self,
        id: HoldId,
        accounts: [AccountId; 2],
        environment: Environment,
    ) -> Result<(), Rejection> {
        let handles = accounts.map(|account| self.accounts.find_account(account));
        let open = self.find_open_hold(id, handles).ok_or(Rejection::HoldNotFound)?;
        require_condition(
            environment.get_time_ms() >= open.hold.expiry_ms,
            Rejection::HoldNotExpired,
        )?;
        self.close_hold(open, environment);
        Ok(())
    }
}
