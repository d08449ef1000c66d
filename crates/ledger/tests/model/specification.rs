//! A model of the ledger that follows `docs/ledger.md`, and shares no code with the product: it decodes
//! payloads itself, and applies each to a copy of its state. It has no limit on accounts or holds.

use std::collections::{BTreeMap, BTreeSet};

pub const OPERATOR: u32 = 0;
const AMOUNT_MAX: i128 = i64::MAX as i128;
const DEBITS: u8 = 1;
const CREDITS: u8 = 2;

/// The error is the name of a result.
type Check<T = ()> = Result<T, &'static str>;

fn require(condition: bool, result: &'static str) -> Check {
    if condition { Ok(()) } else { Err(result) }
}

fn require_amount(amount: u64) -> Check {
    require((1..=AMOUNT_MAX).contains(&amount.into()), "invalid_amount")
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Account {
    pub owner: u32,
    pub balance: i128,
    pub overdraft_limit: u64,
    pub currency: [u8; 3],
    pub frozen: u8,
    pub is_closed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Leg {
    pub debit: u64,
    pub credit: u64,
    pub amount: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Hold {
    pub leg: Leg,
    pub expiry_ms: u64,
    /// `counter_account` and `counter_amount`.
    pub counter: Option<(u64, u64)>,
}

/// What a posted operation has done.
#[derive(Debug, Default)]
pub struct Effects {
    /// The account, kind and amount of each entry of a statement.
    pub entries: Vec<(u64, &'static str, i128)>,
    /// The banks that read it besides its submitter.
    pub readers: BTreeSet<u32>,
    pub is_public: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub has_version_2: bool,
    pub has_version_3: bool,
    pub time_ms: u64,
    pub accounts: BTreeMap<u64, Account>,
    /// By `debit` and `hold`.
    pub holds: BTreeMap<(u64, u64), Hold>,
    /// The keys of the holds that have ended under rule version 3.
    pub ended_holds: BTreeSet<(u64, u64)>,
    pub bank_freezes: BTreeMap<u32, u8>,
    pub business_dates: BTreeMap<[u8; 3], u16>,
}

struct Payload<'a>(&'a [u8]);

impl Payload<'_> {
    fn read_array<const N: usize>(&mut self) -> Check<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or("malformed_operation")?;
        self.0 = rest;
        Ok(*bytes)
    }

    fn read_u16(&mut self) -> Check<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    fn read_u32(&mut self) -> Check<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    fn read_u64(&mut self) -> Check<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    fn read_leg(&mut self) -> Check<Leg> {
        Ok(Leg { debit: self.read_u64()?, credit: self.read_u64()?, amount: self.read_u64()? })
    }

    fn read_currency(&mut self, may_be_none: bool) -> Check<[u8; 3]> {
        let code = self.read_array()?;
        let is_valid = code.iter().all(u8::is_ascii_uppercase) || (may_be_none && code == [0; 3]);
        require(is_valid, "malformed_operation").map(|()| code)
    }

    fn read_freeze(&mut self) -> Check<u8> {
        let [frozen] = self.read_array()?;
        require(frozen <= 3, "malformed_operation").map(|()| frozen)
    }
}

impl Model {
    pub fn apply_payload(&mut self, client: u32, payload: &[u8]) -> Check<Effects> {
        let mut step = Step { state: self.clone(), client, effects: Effects::default() };
        step.apply_operation(&mut Payload(payload))?;
        *self = step.state;
        Ok(step.effects)
    }

    pub fn sum_reserved(&self, account: u64) -> i128 {
        let holds = self.holds.range((account, 0)..=(account, u64::MAX));
        holds.map(|(_, hold)| i128::from(hold.leg.amount)).sum()
    }

    fn get_freeze(&self, account: u64) -> u8 {
        let account = self.accounts[&account];
        account.frozen | self.bank_freezes.get(&account.owner).unwrap_or(&0)
    }

    /// Returns the request of query 6 for all accounts, and its response.
    pub fn build_balance_query(&self) -> (Vec<u8>, Vec<u8>) {
        let (mut request, mut response) = (vec![6], Vec::new());
        for (&id, account) in &self.accounts {
            request.extend(id.to_le_bytes());
            response.extend(id.to_le_bytes());
            response.extend(account.owner.to_le_bytes());
            response.extend((account.balance as i64).to_le_bytes());
            response.extend(account.overdraft_limit.to_le_bytes());
            response.extend(account.currency);
            response.extend((self.sum_reserved(id) as u64).to_le_bytes());
            response.extend([self.get_freeze(id), account.is_closed.into()]);
        }
        (request, response)
    }
}

struct Step {
    state: Model,
    client: u32,
    effects: Effects,
}

impl Step {
    fn apply_operation(&mut self, payload: &mut Payload<'_>) -> Check {
        let [tag] = payload.read_array()?;
        require(self.state.has_version_2 || tag <= 5, "malformed_operation")?;
        match tag {
            1 | 11 => self.open_accounts(payload, tag == 11),
            2 => self.post_transfer(payload.read_leg()?),
            3 => {
                let legs = (0..payload.read_u16()?).map(|_| payload.read_leg());
                let legs: Vec<Leg> = legs.collect::<Check<_>>()?;
                require((1..=1024).contains(&legs.len()), "invalid_count")?;
                legs.into_iter().try_for_each(|leg| self.post_transfer(leg))
            }
            4 => {
                let (account, limit) = (payload.read_u64()?, payload.read_u64()?);
                self.require_operator()?;
                require(i128::from(limit) <= AMOUNT_MAX, "invalid_amount")?;
                self.edit_account(account, "limit_changed")?.overdraft_limit = limit;
                Ok(())
            }
            5 | 12 => self.post_interest(payload, tag == 12),
            6 | 9 => self.reserve_amount(payload, tag == 9),
            7 => self.post_hold(payload.read_leg()?, payload.read_u64()?),
            8 | 254 => self.release_hold(payload, tag == 254),
            10 => {
                self.post_exchange(payload.read_u64()?, [payload.read_leg()?, payload.read_leg()?])
            }
            13 => {
                let (account, frozen) = (payload.read_u64()?, payload.read_freeze()?);
                self.require_operator()?;
                self.edit_account(account, "freeze_changed")?.frozen = frozen;
                Ok(())
            }
            14 => {
                let (owner, frozen) = (payload.read_u32()?, payload.read_freeze()?);
                self.require_operator()?;
                self.state.bank_freezes.insert(owner, frozen);
                self.effects.readers.insert(owner);
                Ok(())
            }
            15 => self.move_balance(payload),
            16 => {
                let id = payload.read_u64()?;
                self.require_operator()?;
                let reserved = self.state.sum_reserved(id);
                let account = self.edit_account(id, "closed")?;
                (account.is_closed, account.frozen) = (true, 0);
                require(account.balance == 0 && reserved == 0, "account_not_empty")
            }
            17 => Err("cancelled"),
            _ => Err("malformed_operation"),
        }
    }

    fn require_operator(&self) -> Check {
        require(self.client == OPERATOR, "operator_required")
    }

    fn is_owner(&self, account: u64) -> bool {
        self.state.accounts.get(&account).is_some_and(|account| account.owner == self.client)
    }

    /// Adds `amount` to the balance of `id`, and an entry to its statement.
    fn add_entry(&mut self, id: u64, kind: &'static str, amount: i128) -> Check {
        let account = self.state.accounts.get_mut(&id).unwrap();
        account.balance += amount;
        self.effects.entries.push((id, kind, amount));
        self.effects.readers.insert(account.owner);
        require(account.balance.abs() <= AMOUNT_MAX, "balance_overflow")
    }

    fn add_entries(&mut self, leg: Leg, kind: &'static str, amount: u64) -> Check {
        self.add_entry(leg.debit, kind, -i128::from(amount))?;
        self.add_entry(leg.credit, kind, amount.into())
    }

    fn edit_account(&mut self, id: u64, kind: &'static str) -> Check<&mut Account> {
        let account = self.state.accounts.get(&id).ok_or("account_not_found")?;
        require(!account.is_closed, "account_closed")?;
        self.add_entry(id, kind, 0)?;
        Ok(self.state.accounts.get_mut(&id).unwrap())
    }

    fn open_accounts(&mut self, payload: &mut Payload<'_>, has_currency: bool) -> Check {
        let (first, count, owner) = (payload.read_u64()?, payload.read_u32()?, payload.read_u32()?);
        let overdraft_limit = payload.read_u64()?;
        let currency = if has_currency { payload.read_currency(false)? } else { [0; 3] };
        self.require_operator()?;
        require((1..=65_536).contains(&count), "invalid_count")?;
        let last = first.checked_add(u64::from(count) - 1).ok_or("invalid_count")?;
        require(i128::from(overdraft_limit) <= AMOUNT_MAX, "invalid_amount")?;
        (first..=last).try_for_each(|id| {
            let account = Account { owner, overdraft_limit, currency, ..Account::default() };
            require(self.state.accounts.insert(id, account).is_none(), "account_exists")?;
            self.add_entry(id, "opened", 0)
        })
    }

    /// Checks 8, 17 and 18.
    fn check_accounts(&self, leg: Leg) -> Check {
        let find_account = |id| self.state.accounts.get(&id).ok_or("account_not_found");
        let (debit, credit) = (find_account(leg.debit)?, find_account(leg.credit)?);
        require(!debit.is_closed && !credit.is_closed, "account_closed")?;
        require(debit.currency == credit.currency, "currency_mismatch")
    }

    fn check_freezes(&self, leg: Leg) -> Check {
        require(self.state.get_freeze(leg.debit) & DEBITS == 0, "debit_frozen")?;
        require(self.state.get_freeze(leg.credit) & CREDITS == 0, "credit_frozen")
    }

    fn check_payment(&self, leg: Leg) -> Check {
        require_amount(leg.amount)?;
        require(leg.debit != leg.credit, "same_account")?;
        require(self.is_owner(leg.debit), "account_not_owned")?;
        self.check_accounts(leg)?;
        self.check_freezes(leg)
    }

    fn check_available(&self, leg: Leg, uses_limit: bool) -> Check {
        let Account { balance, overdraft_limit, .. } = self.state.accounts[&leg.debit];
        let available = balance - self.state.sum_reserved(leg.debit) - i128::from(leg.amount);
        let limit = if uses_limit { overdraft_limit.into() } else { 0i128 };
        require(available >= -limit, "overdraft_limit_exceeded")
    }

    fn post_transfer(&mut self, leg: Leg) -> Check {
        self.check_payment(leg)?;
        self.check_available(leg, true)?;
        self.add_entries(leg, "transfer", leg.amount)
    }

    fn reserve_amount(&mut self, payload: &mut Payload<'_>, is_exchange: bool) -> Check {
        let (leg, number, timeout_ms) =
            (payload.read_leg()?, payload.read_u64()?, payload.read_u32()?);
        let counter =
            if is_exchange { Some((payload.read_u64()?, payload.read_u64()?)) } else { None };
        require(timeout_ms > 0, "invalid_timeout")?;
        if let Some((account, amount)) = counter {
            require_amount(amount)?;
            require(self.is_owner(account), "account_not_owned")?;
        }
        self.check_payment(leg)?;
        require(!self.state.holds.contains_key(&(leg.debit, number)), "hold_exists")?;
        require(!self.state.ended_holds.contains(&(leg.debit, number)), "hold_number_used")?;
        self.check_available(leg, true)?;
        let expiry_ms = self.state.time_ms + u64::from(timeout_ms);
        self.state.holds.insert((leg.debit, number), Hold { leg, expiry_ms, counter });
        require(self.state.sum_reserved(leg.debit) <= AMOUNT_MAX, "balance_overflow")?;
        self.add_entries(leg, "reserved", 0)
    }

    fn find_hold(&self, debit: u64, credit: u64, number: u64, is_privileged: bool) -> Check<Hold> {
        let is_allowed = is_privileged || self.is_owner(debit) || self.is_owner(credit);
        let hold = self.state.holds.get(&(debit, number)).copied();
        hold.filter(|hold| hold.leg.credit == credit && is_allowed).ok_or("hold_not_found")
    }

    /// Checks 4, 23 and 24.
    fn find_postable_hold(&self, leg: Leg, number: u64) -> Check<Hold> {
        require_amount(leg.amount)?;
        let hold = self.find_hold(leg.debit, leg.credit, number, false)?;
        require(self.state.time_ms < hold.expiry_ms, "hold_expired").map(|()| hold)
    }

    fn end_hold(&mut self, key: (u64, u64)) {
        self.state.holds.remove(&key).unwrap();
        self.state.ended_holds.extend(self.state.has_version_3.then_some(key));
    }

    fn settle_holds(&mut self, legs: &[Leg], number: u64) -> Check {
        for &leg in legs {
            self.check_accounts(leg)?;
            self.check_freezes(leg)?;
        }
        legs.iter().try_for_each(|&leg| {
            self.end_hold((leg.debit, number));
            self.add_entries(leg, "hold_posted", leg.amount)
        })
    }

    fn post_hold(&mut self, leg: Leg, number: u64) -> Check {
        let hold = self.find_postable_hold(leg, number)?;
        require(hold.counter.is_none(), "exchange_mismatch")?;
        require(leg.amount <= hold.leg.amount, "amount_exceeds_hold")?;
        let may_post_part = !self.state.has_version_3 || self.is_owner(leg.credit);
        require(leg.amount == hold.leg.amount || may_post_part, "payee_required")?;
        self.settle_holds(&[leg], number)
    }

    fn post_exchange(&mut self, number: u64, legs: [Leg; 2]) -> Check {
        let holds =
            [self.find_postable_hold(legs[0], number)?, self.find_postable_hold(legs[1], number)?];
        let is_matched = |index: usize| {
            let other = legs[1 - index];
            holds[index].leg.amount == legs[index].amount
                && holds[index].counter == Some((other.credit, other.amount))
        };
        let is_exchange = legs[0].debit != legs[1].debit && is_matched(0) && is_matched(1);
        require(is_exchange, "exchange_mismatch")?;
        self.settle_holds(&legs, number)
    }

    fn release_hold(&mut self, payload: &mut Payload<'_>, is_expiry: bool) -> Check {
        let (debit, credit, number) =
            (payload.read_u64()?, payload.read_u64()?, payload.read_u64()?);
        if is_expiry {
            self.require_operator()?;
        }
        let hold = self.find_hold(debit, credit, number, self.client == OPERATOR)?;
        let is_agreed = self.state.holds.iter().any(|(&(_, other_number), other)| {
            other_number == number
                && other.counter == Some((credit, hold.leg.amount))
                && hold.counter == Some((other.leg.credit, other.leg.amount))
        });
        let is_bound = self.state.has_version_3 && is_agreed && !self.is_owner(debit);
        let may_release_early =
            !is_expiry && (self.client == OPERATOR || self.is_owner(credit) && !is_bound);
        require(may_release_early || self.state.time_ms >= hold.expiry_ms, "hold_not_expired")?;
        self.end_hold((debit, number));
        self.add_entries(hold.leg, if is_expiry { "expired" } else { "voided" }, 0)
    }

    fn move_balance(&mut self, payload: &mut Payload<'_>) -> Check {
        let (reason_bytes, leg) = (usize::from(payload.read_u16()?), payload.read_leg()?);
        let reason = payload.0.get(..reason_bytes).and_then(|bytes| str::from_utf8(bytes).ok());
        require(reason.is_some(), "malformed_operation")?;
        self.require_operator()?;
        require((1..=256).contains(&reason_bytes), "invalid_reason")?;
        require_amount(leg.amount)?;
        require(leg.debit != leg.credit, "same_account")?;
        self.check_accounts(leg)?;
        require(self.state.get_freeze(leg.debit) & DEBITS != 0, "account_not_frozen")?;
        require(self.state.get_freeze(leg.credit) & CREDITS == 0, "credit_frozen")?;
        self.check_available(leg, false)?;
        self.add_entries(leg, "moved", leg.amount)
    }

    fn post_interest(&mut self, payload: &mut Payload<'_>, has_currency: bool) -> Check {
        let (rate, date, funding) = (payload.read_u32()?, payload.read_u16()?, payload.read_u64()?);
        let (debit_rate, currency) = match has_currency {
            true => (payload.read_u32()?, payload.read_currency(true)?),
            false => (rate, [0; 3]),
        };
        let [rate, debit_rate] = [rate, debit_rate].map(|bits| i128::from(bits as i32));
        self.require_operator()?;
        require(rate.abs().max(debit_rate.abs()) <= 1_000_000_000, "invalid_rate")?;
        require(self.is_owner(funding), "account_not_owned")?;
        require(!self.state.accounts[&funding].is_closed, "account_closed")?;
        require(self.state.accounts[&funding].currency == currency, "currency_mismatch")?;
        let last_date = self.state.business_dates.insert(currency, date);
        require(last_date < Some(date), "business_date_closed")?;
        let mut total = 0;
        for (id, account) in self.state.accounts.clone() {
            let product = account.balance * if account.balance < 0 { debit_rate } else { rate };
            let (floor, rest) =
                (product.div_euclid(1_000_000_000), product.rem_euclid(1_000_000_000));
            let amount = floor + i128::from(rest + floor.rem_euclid(2) > 500_000_000);
            if id != funding && account.currency == currency && amount != 0 {
                self.add_entry(id, "interest", amount)?;
                total += amount;
            }
        }
        if total != 0 {
            self.add_entry(funding, "interest", -total)?;
        }
        self.effects.is_public = true;
        require(u64::from(date) <= self.state.time_ms / 86_400_000 + 31, "business_date_too_far")
    }
}
