//! The ledger's operations and their JSON form.
//!
//! The JSON form is internally tagged by `operation` and works inside `#[serde(flatten)]`. Every
//! field is required, unknown fields are errors, and an amount is a JSON integer: no fraction,
//! exponent or string is converted. Users' files and requests are read by `lanecast-postings`, in which
//! the two variants with a currency are `open_accounts` and `interest_run` with optional fields.

use std::fmt;

use lanecast_protocol::{ClientId, RuleVersion};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{BusinessDate, Currency, Frozen};

/// An account number, chosen by the operator. Every value is valid.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct AccountId(pub u64);

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Names a hold among the open ones of its debit account. The payer chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HoldId(pub u64);

/// One transfer: subtracts `amount` from the balance of `debit` and adds it to that of `credit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub debit: AccountId,
    pub credit: AccountId,
    #[serde(deserialize_with = "deserialize_amount")]
    pub amount: u64,
}

/// What a transaction asks the ledger to do. It takes effect completely or not at all.
///
/// Amounts and limits are in minor units, and at most [`AMOUNT_MAX`](crate::AMOUNT_MAX).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// Opens `count` consecutive accounts from `first`, with balance 0. Operator only. `count` is
    /// 1 to [`OPEN_COUNT_MAX`](crate::OPEN_COUNT_MAX).
    OpenAccounts {
        first: AccountId,
        count: u32,
        owner: ClientId,
        #[serde(deserialize_with = "deserialize_amount")]
        overdraft_limit: u64,
    },
    /// Moves a nonzero `amount` between two different accounts. The submitter, even if it is the
    /// operator, must own `debit`, whose balance less its reserved amount must stay at or above
    /// `-overdraft_limit`. Both accounts must have one currency.
    Transfer {
        debit: AccountId,
        credit: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        amount: u64,
    },
    /// Posts 1 to [`LEG_COUNT_MAX`](crate::LEG_COUNT_MAX) transfers in order, each checked against
    /// the balances that the earlier legs left. If one is rejected, none takes effect.
    MultiTransfer { legs: Vec<Leg> },
    /// Replaces the overdraft limit of `account`, whatever its balance. Operator only.
    SetLimit {
        account: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        overdraft_limit: u64,
    },
    /// Adds `balance * rate_ppb / 10^9`, rounded half to even, to every other account without a currency, and
    /// subtracts the total from `funding_account`, which the operator must own. Operator only.
    /// Overdraft limits do not apply. `business_date` must be later than that of the last posted
    /// run, and at most [`BUSINESS_DATE_LEAD_DAYS_MAX`](crate::BUSINESS_DATE_LEAD_DAYS_MAX) days
    /// after the commit time.
    InterestRun { rate_ppb: i32, business_date: BusinessDate, funding_account: AccountId },
    /// Opens a hold, under the conditions of a transfer. It reserves `amount` of `debit` for `credit`,
    /// and expires `timeout_ms` after its commit time.
    Reserve {
        debit: AccountId,
        credit: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        amount: u64,
        hold: HoldId,
        timeout_ms: u32,
    },
    /// Transfers `amount`, up to that of the hold, and releases the rest. The owner of either account
    /// may submit it before the hold expires.
    Post {
        debit: AccountId,
        credit: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        amount: u64,
        hold: HoldId,
    },
    /// Releases a hold. The owner of `credit` and the operator may submit it at any time, and the owner
    /// of `debit` once the hold has expired.
    Void { debit: AccountId, credit: AccountId, hold: HoldId },
    /// Releases a hold that has expired. Replicas submit it as the operator.
    Expire { debit: AccountId, credit: AccountId, hold: HoldId },
    /// Opens a hold that only [`Operation::PostExchange`] can post, together with one that pays
    /// `counter_amount` to the submitter's `counter_account`.
    ReserveExchange {
        debit: AccountId,
        credit: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        amount: u64,
        hold: HoldId,
        timeout_ms: u32,
        counter_account: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        counter_amount: u64,
    },
    /// Posts two holds of [`Operation::ReserveExchange`] in full, or neither. Both have the ID `hold`.
    PostExchange { hold: HoldId, legs: [Leg; 2] },
    /// [`Operation::OpenAccounts`] in `currency`, which never changes.
    OpenCurrencyAccounts {
        first: AccountId,
        count: u32,
        owner: ClientId,
        overdraft_limit: u64,
        currency: Currency,
    },
    /// [`Operation::InterestRun`] on the accounts in `currency`, which has its own business dates.
    /// Negative balances get `debit_rate_ppb`.
    CurrencyInterestRun {
        rate_ppb: i32,
        business_date: BusinessDate,
        funding_account: AccountId,
        debit_rate_ppb: i32,
        currency: Currency,
    },
    /// Replaces the freeze of `account`. Operator only.
    FreezeAccount { account: AccountId, frozen: Frozen },
    /// Replaces the freeze of all present and future accounts of `owner`, which adds to their own. Operator only.
    FreezeBank { owner: ClientId, frozen: Frozen },
    /// Transfers from an account whose debits are frozen, without an overdraft. Operator only. `reason`
    /// has 1 to [`REASON_BYTES_MAX`](crate::REASON_BYTES_MAX) bytes.
    MoveBalance {
        debit: AccountId,
        credit: AccountId,
        #[serde(deserialize_with = "deserialize_amount")]
        amount: u64,
        reason: String,
    },
    /// Closes an account without a balance or a reserved amount, for good. Operator only.
    CloseAccount { account: AccountId },
    /// Uses up its transaction ID, and gets the result [`Rejection::Cancelled`](crate::Rejection::Cancelled).
    Cancel {},
}

impl Operation {
    /// Returns the first rule version that has this operation. An earlier one rejects it as malformed.
    pub fn get_rule_version(&self) -> RuleVersion {
        match self {
            Operation::OpenAccounts { .. }
            | Operation::Transfer { .. }
            | Operation::MultiTransfer { .. }
            | Operation::SetLimit { .. }
            | Operation::InterestRun { .. } => RuleVersion::FIRST,
            _ => RuleVersion(2),
        }
    }
}

/// Reads a `u64`, with an error message that states the unit.
fn deserialize_amount<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    struct AmountVisitor;

    impl de::Visitor<'_> for AmountVisitor {
        type Value = u64;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an amount in minor units, as an unsigned 64-bit integer")
        }

        fn visit_u64<E: de::Error>(self, amount: u64) -> Result<u64, E> {
            Ok(amount)
        }
    }

    deserializer.deserialize_u64(AmountVisitor)
}
