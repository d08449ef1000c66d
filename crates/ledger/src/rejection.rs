//! The ledger's result codes. Codes and names are stored and printed, so never change them.

use lanecast_protocol::ResultCode;

macro_rules! define_rejections {
    ($($(#[$attribute:meta])* $variant:ident = $code:literal, $name:literal;)*) => {
        /// The reason why the ledger rejected a transaction. A rejected transaction changes nothing.
        ///
        /// If several reasons apply, the result is the first in the operation's list of checks in
        /// `docs/ledger.md`. A multi-leg transfer gets the result of its first rejected leg.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u16)]
        pub enum Rejection {
            $($(#[$attribute])* $variant = $code,)*
        }

        /// Returns the name of a ledger result: `posted`, or the reason for the rejection.
        pub fn get_result_name(result: ResultCode) -> &'static str {
            match result {
                ResultCode::SUCCESS => "posted",
                ResultCode::CONTROL_RECORD => "control_record",
                $(ResultCode($code) => $name,)*
                _ => "unknown_result",
            }
        }
    };
}

define_rejections! {
    /// The payload does not start with a whole, known operation.
    MalformedOperation = 1, "malformed_operation";
    /// A bank submitted an operation that only the operator may submit.
    OperatorRequired = 2, "operator_required";
    /// The number of accounts or legs is 0 or above its limit, or the range passes `u64::MAX`.
    InvalidCount = 3, "invalid_count";
    /// An amount is 0, or an amount or overdraft limit exceeds `AMOUNT_MAX`.
    InvalidAmount = 4, "invalid_amount";
    /// The absolute interest rate exceeds `RATE_PPB_MAX`.
    InvalidRate = 5, "invalid_rate";
    /// `debit` equals `credit`.
    SameAccount = 6, "same_account";
    /// The submitter does not own the debit or funding account. A missing account and another
    /// client's account get the same result.
    AccountNotOwned = 7, "account_not_owned";
    /// The credit account, or the account whose limit is to change, does not exist.
    AccountNotFound = 8, "account_not_found";
    /// An account of the range is already open.
    AccountExists = 9, "account_exists";
    /// The ledger would hold more than `ACCOUNT_COUNT_MAX` accounts.
    TooManyAccounts = 10, "too_many_accounts";
    /// An interest run was already posted for this business date or a later one.
    BusinessDateClosed = 11, "business_date_closed";
    /// The balance of the debit account, less its reserved amount, would fall below `-overdraft_limit`.
    OverdraftLimitExceeded = 12, "overdraft_limit_exceeded";
    /// An absolute balance or a reserved amount would exceed `AMOUNT_MAX`.
    BalanceOverflow = 13, "balance_overflow";
    /// The business date is more than `BUSINESS_DATE_LEAD_DAYS_MAX` after the day of the commit time.
    BusinessDateTooFar = 14, "business_date_too_far";
    /// `timeout_ms` is 0.
    InvalidTimeout = 15, "invalid_timeout";
    /// `reason` is empty, or exceeds `REASON_BYTES_MAX`.
    InvalidReason = 16, "invalid_reason";
    /// An account that the operation would change is closed.
    AccountClosed = 17, "account_closed";
    /// The two accounts, or an interest run and its funding account, have different currencies.
    CurrencyMismatch = 18, "currency_mismatch";
    /// The debits of the debit account or of its bank are frozen.
    DebitFrozen = 19, "debit_frozen";
    /// The credits of the credit account or of its bank are frozen.
    CreditFrozen = 20, "credit_frozen";
    /// The debit account has an open hold with this ID.
    HoldExists = 21, "hold_exists";
    /// The payer has `BANK_HOLD_COUNT_MAX` open holds, or the ledger has `HOLD_COUNT_MAX`.
    TooManyHolds = 22, "too_many_holds";
    /// No open hold has these accounts and this ID, or the submitter is no party to it.
    HoldNotFound = 23, "hold_not_found";
    /// The commit time has reached the hold's expiry time.
    HoldExpired = 24, "hold_expired";
    /// The payer's void, a void of an agreed exchange, or an expiry has a commit time before the hold's expiry time.
    HoldNotExpired = 25, "hold_not_expired";
    /// The amount exceeds that of the hold.
    AmountExceedsHold = 26, "amount_exceeds_hold";
    /// A hold of an exchange is posted alone, or the legs are not two holds with each other's terms.
    ExchangeMismatch = 27, "exchange_mismatch";
    /// The debits of the account whose balance is to move are not frozen.
    AccountNotFrozen = 28, "account_not_frozen";
    /// The account to close has a balance or a reserved amount.
    AccountNotEmpty = 29, "account_not_empty";
    /// The operation is a cancellation, so no other will ever have its transaction ID.
    Cancelled = 30, "cancelled";
    /// An ended hold of the debit account had this ID.
    HoldNumberUsed = 31, "hold_number_used";
    /// The payer's post is of less than the hold's amount.
    PayeeRequired = 32, "payee_required";
    /// An ended hold of the debit account may have had this ID, and one that has ended had at least this ID.
    HoldNumberTooLow = 33, "hold_number_too_low";
}

impl From<Rejection> for ResultCode {
    fn from(rejection: Rejection) -> ResultCode {
        ResultCode(rejection as u16)
    }
}

/// Returns `Err(rejection)` unless `condition` holds.
#[inline]
pub(crate) fn require_condition(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

#[inline]
pub(crate) fn require_amount(amount: u64) -> Result<(), Rejection> {
    require_condition((1..=crate::AMOUNT_MAX).contains(&amount), Rejection::InvalidAmount)
}
