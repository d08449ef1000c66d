//! What the operator has set: freezes, closed accounts, and the last business date of each currency.

use std::fmt;

use lanecast_protocol::ClientId;
use serde::{Deserialize, Serialize};

use crate::record_map::{RecordKey, RecordMap, compute_shard_index};
use crate::{AccountId, BusinessDate, Currency};

/// A record is a kind, a subject and a nonzero value.
pub(crate) const CONTROL_WORD_COUNT: usize = 3;
/// The value is a [`Frozen`], or `CLOSED_VALUE`.
const ACCOUNT_KIND: u64 = 0;
/// The value is a [`Frozen`].
const BANK_KIND: u64 = 1;
/// The value is the first day that no interest run has closed.
const CURRENCY_KIND: u64 = 2;
const CLOSED_VALUE: u64 = 4;

/// What a freeze refuses. The stored statements hold it, so never reorder it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Frozen {
    #[default]
    None = 0,
    Debits = 1,
    Credits = 2,
    Both = 3,
}

impl Frozen {
    /// By their binary form.
    pub const ALL: [Frozen; 4] = [Frozen::None, Frozen::Debits, Frozen::Credits, Frozen::Both];

    pub fn get_name(self) -> &'static str {
        ["none", "debits", "credits", "both"][self as usize]
    }

    pub fn refuses_debits(self) -> bool {
        matches!(self, Frozen::Debits | Frozen::Both)
    }

    pub fn refuses_credits(self) -> bool {
        matches!(self, Frozen::Credits | Frozen::Both)
    }
}

impl fmt::Display for Frozen {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Control {
    FreezeAccount(AccountId, Frozen),
    CloseAccount(AccountId),
    FreezeBank(ClientId, Frozen),
    CloseDate(Currency, BusinessDate),
}

impl Control {
    fn to_words(self) -> [u64; CONTROL_WORD_COUNT] {
        match self {
            Control::FreezeAccount(account, frozen) => [ACCOUNT_KIND, account.0, frozen as u64],
            Control::CloseAccount(account) => [ACCOUNT_KIND, account.0, CLOSED_VALUE],
            Control::FreezeBank(owner, frozen) => [BANK_KIND, owner.0.into(), frozen as u64],
            Control::CloseDate(currency, date) => {
                [CURRENCY_KIND, currency.0.into(), u64::from(date.0) + 1]
            }
        }
    }

    /// Returns `None` unless a table can hold `words`.
    pub fn from_words([kind, subject, value]: [u64; CONTROL_WORD_COUNT]) -> Option<Control> {
        let frozen = Frozen::ALL.get(value as usize).copied();
        Some(match (kind, value) {
            (_, 0) => return None,
            (ACCOUNT_KIND, CLOSED_VALUE) => Control::CloseAccount(AccountId(subject)),
            (ACCOUNT_KIND, _) => Control::FreezeAccount(AccountId(subject), frozen?),
            (BANK_KIND, _) => Control::FreezeBank(ClientId(subject.try_into().ok()?), frozen?),
            (CURRENCY_KIND, _) => Control::CloseDate(
                Currency(subject.try_into().ok()?),
                BusinessDate((value - 1).try_into().ok()?),
            ),
            _ => return None,
        })
    }
}

/// The controls of one account, including the freeze of its bank.
#[derive(Clone, Copy, Default)]
pub(crate) struct AccountStatus {
    pub frozen: Frozen,
    pub is_closed: bool,
}

/// The length of each array of counts. A power of 2.
const BUCKET_COUNT: usize = 1 << 12;

#[derive(Clone, Default)]
pub(crate) struct ControlTable {
    pub records: RecordMap<CONTROL_WORD_COUNT>,
    /// The number of controls of accounts and banks.
    subject_count: usize,
    /// For accounts and for banks, that number by `compute_bucket_index`, so that most others need no lookup.
    /// Empty before the first control.
    bucket_counts: Vec<u32>,
}

#[inline]
fn compute_bucket_index([kind, subject]: RecordKey) -> usize {
    let hash = subject.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - BUCKET_COUNT.ilog2());
    kind as usize * BUCKET_COUNT + hash as usize
}

impl ControlTable {
    fn get_value(&self, key: RecordKey) -> u64 {
        self.records.find_record(key).map_or(0, |record| record[2])
    }

    /// Replaces the control of the same subject.
    pub fn set_control(&mut self, control: Control) {
        let record @ [kind, subject, value] = control.to_words();
        let was_present = self.records.remove_record([kind, subject]).is_some();
        if value > 0 {
            self.records.insert_record(record);
        }
        if kind != CURRENCY_KIND {
            self.bucket_counts.resize(2 * BUCKET_COUNT, 0);
            let count = &mut self.bucket_counts[compute_bucket_index([kind, subject])];
            *count = *count + u32::from(value > 0) - u32::from(was_present);
            self.subject_count =
                self.subject_count + usize::from(value > 0) - usize::from(was_present);
        }
    }

    /// Returns whether any account or bank is frozen or closed.
    #[inline]
    pub fn has_subjects(&self) -> bool {
        self.subject_count > 0
    }

    /// Returns false only if the account is neither frozen nor closed. Requires `has_subjects`.
    #[inline(always)]
    pub fn may_have_status(&self, account: AccountId, has_flag: bool, owner: ClientId) -> bool {
        let is_used = |key| self.bucket_counts[compute_bucket_index(key)] > 0;
        has_flag & is_used([ACCOUNT_KIND, account.0]) | is_used([BANK_KIND, owner.0.into()])
    }

    #[inline]
    pub fn has_account_control(&self, account: AccountId) -> bool {
        self.has_subjects() && self.get_value([ACCOUNT_KIND, account.0]) > 0
    }

    pub fn get_status(&self, account: AccountId, owner: ClientId) -> AccountStatus {
        let value =
            self.get_value([ACCOUNT_KIND, account.0]) | self.get_value([BANK_KIND, owner.0.into()]);
        let frozen = Frozen::ALL[(value % CLOSED_VALUE) as usize];
        AccountStatus { frozen, is_closed: value >= CLOSED_VALUE }
    }

    /// Returns the shards that `get_status` reads.
    pub fn list_status_shards(account: AccountId, owner: ClientId) -> [usize; 2] {
        [[ACCOUNT_KIND, account.0], [BANK_KIND, owner.0.into()]].map(compute_shard_index)
    }

    /// Returns the number of the first day that no interest run in `currency` has closed.
    pub fn get_first_open_day(&self, currency: Currency) -> u32 {
        self.get_value([CURRENCY_KIND, currency.0.into()]) as u32
    }
}
