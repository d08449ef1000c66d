//! The fields of a posting: the keys of its JSON object, and the columns of its CSV row.

use std::fmt;

use crate::InvalidPosting;

macro_rules! define_fields {
    ($($variant:ident = $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Field {
            $($variant,)*
        }

        impl Field {
            pub const ALL: &[Field] = &[$(Field::$variant,)*];
            pub const NAMES: &[&str] = &[$($name,)*];

            pub fn from_name(name: &str) -> Option<Field> {
                match name {
                    $($name => Some(Field::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

define_fields! {
    TransactionId = "transaction_id",
    Operation = "operation",
    Debit = "debit",
    Credit = "credit",
    Amount = "amount",
    Memo = "memo",
    Legs = "legs",
    First = "first",
    Count = "count",
    Owner = "owner",
    Account = "account",
    OverdraftLimit = "overdraft_limit",
    RatePpb = "rate_ppb",
    BusinessDate = "business_date",
    FundingAccount = "funding_account",
    TransactionIdEncoding = "transaction_id_encoding",
    MemoEncoding = "memo_encoding",
    Hold = "hold",
    TimeoutMs = "timeout_ms",
    CounterAccount = "counter_account",
    CounterAmount = "counter_amount",
    Currency = "currency",
    DebitRatePpb = "debit_rate_ppb",
    Frozen = "frozen",
    Reason = "reason",
    ReasonEncoding = "reason_encoding",
    TransactionIdDate = "transaction_id_date",
}

impl Field {
    pub fn get_name(self) -> &'static str {
        Field::NAMES[self as usize]
    }

    /// Returns whether rule version 2 has added it. Earlier files may have a column of that name to ignore.
    pub fn is_of_second_version(self) -> bool {
        (Field::Hold as usize..=Field::ReasonEncoding as usize).contains(&(self as usize))
    }

    pub fn build_error(self, message: String) -> InvalidPosting {
        InvalidPosting { id: None, field: Some(self.get_name()), message }
    }
}

impl fmt::Display for Field {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}
