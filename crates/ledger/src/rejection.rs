//! The ledger's result codes. Codes and names are stored and printed, so never change them.

use lanecast_protocol::ResultCode;

macro_rules! define_rejections {
    ($($(#[$attribute:meta])* $variant:ident = $code:literal, $name:literal;)*) => {
        /// The reason why the ledger rejected a transaction. A rejected transaction changes nothing.
        ///
        /// If several reasons apply, the result is the one with the lowest code. A multi-leg
        /// transfer gets the result of its first rejected leg.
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
    /// The balance of the debit account would fall below `-overdraft_limit`.
    OverdraftLimitExceeded = 12, "overdraft_limit_exceeded";
    /// An absolute balance would exceed `AMOUNT_MAX`.
    BalanceOverflow = 13, "balance_overflow";
    /// The business date is more than `BUSINESS_DATE_LEAD_DAYS_MAX` after the day of the commit time.
    BusinessDateTooFar = 14, "business_date_too_far";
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
