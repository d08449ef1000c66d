//! The OpenAPI schemas of the JSON that `lanecast-postings` reads and writes. The end-to-end tests
//! validate every answer and every accepted request against them.
#![expect(dead_code, reason = "these types only derive schemas")]

use utoipa::ToSchema;

use crate::error::ErrorBody;

/// A 64-bit integer as a string of decimal digits.
#[derive(ToSchema)]
#[schema(pattern = "^-?[0-9]{1,20}$")]
pub(crate) struct Integer64(String);

/// A commit time: RFC 3339 in UTC, with milliseconds. It never decreases along the order.
#[derive(ToSchema)]
#[schema(format = DateTime)]
pub(crate) struct Time(String);

/// The business date that scopes a transaction ID: the same ID with another date is another transaction.
/// Only a client with the ID policy `business-date` sends it, with each ID. Keep it across retries.
#[derive(ToSchema)]
#[schema(format = Date)]
pub(crate) struct Date(String);

/// An unsigned 64-bit integer: a string of decimal digits, or a JSON integer of at most 2^53 - 1.
/// Answers always have the string.
#[derive(ToSchema)]
#[serde(untagged)]
enum Unsigned64 {
    Digits(Integer64),
    Number(u64),
}

/// The field of the same name without `_encoding` has hexadecimal digits instead of UTF-8 text.
#[derive(Clone, Copy, serde::Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Encoding {
    Hex,
}

/// Three letters, as in ISO 4217. Answers have capitals.
#[derive(ToSchema)]
#[schema(pattern = "^[A-Za-z]{3}$")]
struct Currency(String);

/// What a freeze refuses.
#[derive(ToSchema)]
#[serde(rename_all = "snake_case")]
enum Frozen {
    None,
    Debits,
    Credits,
    Both,
}

#[derive(ToSchema)]
#[serde(rename_all = "snake_case")]
enum AccountStatus {
    Open,
    Closed,
}

/// Moves `amount`, in minor units, from the account `debit` to the account `credit`.
#[derive(ToSchema)]
struct Leg {
    debit: Unsigned64,
    credit: Unsigned64,
    amount: Unsigned64,
}

#[derive(ToSchema)]
#[serde(tag = "operation", rename_all = "snake_case")]
enum Operation {
    /// The submitter must own `debit`. `amount` is in minor units.
    Transfer { debit: Unsigned64, credit: Unsigned64, amount: Unsigned64 },
    /// Posts all legs or none.
    MultiTransfer { legs: Vec<Leg> },
    /// Opens the hold `hold` on `debit`, which the submitter must own. It expires `timeout_ms` after its commit time.
    Reserve {
        debit: Unsigned64,
        credit: Unsigned64,
        amount: Unsigned64,
        hold: Unsigned64,
        timeout_ms: u32,
    },
    /// Transfers `amount`, up to that of the hold, and releases the rest. Either bank may submit it.
    Post { debit: Unsigned64, credit: Unsigned64, amount: Unsigned64, hold: Unsigned64 },
    /// Releases a hold: the payee and the operator at any time, the payer once it has expired.
    Void { debit: Unsigned64, credit: Unsigned64, hold: Unsigned64 },
    /// Releases a hold that has expired. The cluster submits it as the operator.
    Expire { debit: Unsigned64, credit: Unsigned64, hold: Unsigned64 },
    /// Opens a hold that is posted only against `counter_amount` for the submitter's `counter_account`.
    ReserveExchange {
        debit: Unsigned64,
        credit: Unsigned64,
        amount: Unsigned64,
        hold: Unsigned64,
        timeout_ms: u32,
        counter_account: Unsigned64,
        counter_amount: Unsigned64,
    },
    /// Posts both holds of an exchange in full, or neither.
    PostExchange {
        hold: Unsigned64,
        #[schema(min_items = 2, max_items = 2)]
        legs: Vec<Leg>,
    },
    /// Uses up `transaction_id`, with the result `cancelled`. The status `conflict` gives the original's position.
    Cancel,
    /// Operator only.
    OpenAccounts {
        first: Unsigned64,
        count: u32,
        owner: u32,
        overdraft_limit: Unsigned64,
        currency: Option<Currency>,
    },
    /// Operator only.
    SetLimit { account: Unsigned64, overdraft_limit: Unsigned64 },
    /// Operator only.
    InterestRun {
        rate_ppb: i32,
        #[schema(format = Date)]
        business_date: String,
        funding_account: Unsigned64,
        /// The rate of negative balances. The default is `rate_ppb`.
        debit_rate_ppb: Option<i32>,
        currency: Option<Currency>,
    },
    /// Operator only.
    FreezeAccount { account: Unsigned64, frozen: Frozen },
    /// Operator only. It covers all present and future accounts of `owner`.
    FreezeBank { owner: u32, frozen: Frozen },
    /// Operator only. The debits of `debit` must be frozen. `reason` has 1 to 256 bytes.
    MoveBalance { debit: Unsigned64, credit: Unsigned64, amount: Unsigned64, reason: String },
    /// Operator only.
    CloseAccount { account: Unsigned64 },
}

#[derive(ToSchema)]
pub(crate) struct Posting {
    /// 1 to 64 bytes, unique among the submitter's transactions. Store it before submitting.
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    transaction_id_date: Option<Date>,
    #[serde(flatten)]
    operation: Operation,
    memo: Option<String>,
    memo_encoding: Option<Encoding>,
}

/// `ordered` and `duplicate` are acknowledged. `unknown` may be recorded, now or later: submit the
/// same ID again. With any other status, this request did not record the transaction.
#[derive(ToSchema)]
#[serde(rename_all = "snake_case")]
enum SubmitStatus {
    Ordered,
    Duplicate,
    Conflict,
    Invalid,
    Unauthorized,
    TooOld,
    Busy,
    Unavailable,
    Unknown,
}

#[derive(ToSchema)]
pub(crate) struct Outcome {
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    transaction_id_date: Option<Date>,
    status: SubmitStatus,
    position: Option<Integer64>,
    /// `posted`, or the reason why the ledger refused the transaction. Null if it is not yet known.
    result: Option<String>,
    /// Present unless the transaction is acknowledged.
    error: Option<String>,
    /// Present with `busy` and `unavailable`.
    retry_after_ms: Option<u32>,
}

#[derive(ToSchema)]
pub(crate) struct BatchOutcomes {
    /// In the order of the request.
    outcomes: Vec<Outcome>,
}

/// The position of `final` is permanent, and so is `expired`, which an old dated ID or UUIDv7 can become. With
/// `not_seen`, the ID is at no position below `as_of`, but an attempt in transit may still be ordered.
#[derive(ToSchema)]
#[serde(rename_all = "snake_case")]
enum LookUpStatus {
    Final,
    Pending,
    NotSeen,
    Expired,
    Unavailable,
}

#[derive(ToSchema)]
pub(crate) struct LookUpAnswer {
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    transaction_id_date: Option<Date>,
    status: LookUpStatus,
    position: Option<Integer64>,
    result: Option<String>,
    as_of: Option<Integer64>,
    time: Option<Time>,
}

#[derive(ToSchema)]
pub(crate) struct LookUpAnswers {
    /// In the order of the request.
    answers: Vec<LookUpAnswer>,
}

#[derive(ToSchema)]
struct Balance {
    account: Integer64,
    owner: u32,
    balance: Integer64,
    overdraft_limit: Integer64,
    currency: Option<Currency>,
    /// The sum of the open holds that debit the account.
    reserved: Integer64,
    /// `balance` less `reserved`.
    available: Integer64,
    /// The freezes of the account and of its bank, combined.
    frozen: Frozen,
    status: AccountStatus,
}

#[derive(ToSchema)]
pub(crate) struct Balances {
    /// The balances include exactly the transactions below this position.
    position: Integer64,
    balances: Vec<Balance>,
}

#[derive(ToSchema)]
pub(crate) struct Accounts {
    /// The balances include exactly the transactions below this position.
    position: Integer64,
    accounts: Vec<Balance>,
    /// The query string of the next page. Null on the last one.
    next: Option<String>,
}

#[derive(ToSchema)]
#[serde(rename_all = "snake_case")]
enum EntryKind {
    Transfer,
    Interest,
    Opened,
    LimitChanged,
    Reserved,
    HoldPosted,
    Voided,
    Expired,
    Moved,
    FreezeChanged,
    Closed,
}

#[derive(ToSchema)]
struct StatementEntry {
    position: Integer64,
    time: Option<Time>,
    kind: EntryKind,
    /// Negative for a debit.
    amount: Integer64,
    /// The balance after this entry.
    balance: Integer64,
    /// The other account of a `transfer`.
    counterparty: Option<Integer64>,
    /// The new limit, with `opened` and `limit_changed`.
    overdraft_limit: Option<Integer64>,
    /// The submitter.
    client_id: u32,
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    hold: Option<Integer64>,
    /// With `reserved`: the amount of the hold, which is negative for the payer.
    hold_amount: Option<Integer64>,
    /// With `freeze_changed`.
    frozen: Option<Frozen>,
    transaction_id_date: Option<Date>,
}

/// All entries from `start_position` and below `end_position`.
#[derive(ToSchema)]
pub(crate) struct Statement {
    start_position: Integer64,
    end_position: Integer64,
    opening_balance: Integer64,
    closing_balance: Integer64,
    /// Whether later transactions may yet be before `until`, and change the statement's last balance.
    is_interim: bool,
    /// It may be empty although another page follows.
    entries: Vec<StatementEntry>,
    /// The query string of the next page. Null on the last one.
    next: Option<String>,
}

#[derive(ToSchema)]
#[serde(untagged)]
enum Payload {
    Decoded(Operation),
    /// The payload is not a ledger operation, and `operation` is null.
    Undecoded {
        payload_hex: String,
    },
}

#[derive(ToSchema)]
pub(crate) struct OrderedTransaction {
    position: Integer64,
    client_id: u32,
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    transaction_id_date: Option<Date>,
    result: String,
    #[serde(flatten)]
    payload: Payload,
    memo: Option<String>,
    memo_encoding: Option<Encoding>,
    /// Null at a position from before the cluster had commit times.
    time: Option<Time>,
}

/// One line of a subscription. To resume after any line, pass its `next_position` as `from`, and its
/// `epoch`.
#[derive(ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum StreamLine {
    Transaction {
        next_position: Integer64,
        epoch: Integer64,
        #[serde(flatten)]
        transaction: OrderedTransaction,
    },
    /// Sent about once per second while no transaction is.
    Progress { next_position: Integer64, epoch: Integer64 },
    /// The last line of a complete range.
    End { next_position: Integer64, epoch: Integer64 },
    /// The last line of a subscription that cannot continue.
    Error {
        next_position: Integer64,
        epoch: Integer64,
        #[serde(flatten)]
        error: ErrorBody,
    },
}
