//! The built-in state machine: a double-entry ledger with integer amounts. This crate does no I/O.
//!
//! ```
//! use lanecast_ledger::{AccountId, Ledger, Operation, get_result_name};
//! use lanecast_protocol::{Batch, ClientId, Position, StateMachine, Transaction};
//!
//! let bank = ClientId(1);
//! let (mut opening, mut transfer) = (Vec::new(), Vec::new());
//! Operation::OpenAccounts { first: AccountId(1), count: 2, owner: bank, overdraft_limit: 100 }
//!     .encode(b"", &mut opening);
//! Operation::Transfer { debit: AccountId(1), credit: AccountId(2), amount: 60 }
//!     .encode(b"invoice 17", &mut transfer);
//! let batch = Batch::from_iter([
//!     Transaction { client_id: ClientId::OPERATOR, id: b"a", payload: &opening },
//!     Transaction { client_id: bank, id: b"b", payload: &transfer },
//!     Transaction { client_id: bank, id: b"c", payload: &transfer },
//! ]);
//!
//! let mut results = Vec::new();
//! Ledger::default().apply_batch(Position(0), &batch, &mut results);
//! let names: Vec<_> = results.into_iter().map(get_result_name).collect();
//! assert_eq!(names, ["posted", "posted", "overdraft_limit_exceeded"]);
//! ```

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod account_index;
mod account_list;
mod account_table;
mod block_checksums;
mod claim_id;
mod codec;
mod control_table;
mod controls;
mod currency;
mod ended_holds;
mod frozen_rows;
mod hold_fingerprints;
mod hold_table;
mod holds;
mod interest;
mod interest_kernel;
mod interest_pass;
mod ledger;
mod legacy_payloads;
mod operation;
mod prefetch;
mod query;
mod record_map;
mod rejection;
mod sharded_map;
mod snapshot;
mod sorted_ids;
mod sorted_indexes;
mod state;
mod statement;
mod statement_batch;
mod visibility;

pub use account_list::AccountListQuery;
pub use claim_id::{CLAIM_PERIOD_DAY_COUNT, Marker, build_claim_id, get_claim_period_end};
pub use codec::{DecodeError, PAYLOAD_SPLIT};
pub use control_table::Frozen;
pub use currency::{Currency, ParseCurrencyError};
pub use interest::{InterestRate, InterestRun};
pub use lanecast_protocol::{BusinessDate, ParseDateError};
pub use ledger::Ledger;
pub use operation::{AccountId, HoldId, Leg, Operation};
pub use query::{AccountBalance, decode_balance_response, encode_balance_query};
pub use rejection::{Rejection, get_result_name};
pub use statement::{Change, StatementEntry, StatementPage, StatementQuery};
pub use statement_batch::StatementBatchQuery;

/// The largest `count` of one [`Operation::OpenAccounts`].
pub const OPEN_COUNT_MAX: u32 = 1 << 16;
/// The largest number of accounts in a ledger. Rule version 1 allows a quarter of it.
pub const ACCOUNT_COUNT_MAX: usize = 1 << 27;
/// The largest number of open holds in a ledger.
pub const HOLD_COUNT_MAX: usize = 1 << 24;
/// The largest number of open holds on the accounts of one payer.
pub const BANK_HOLD_COUNT_MAX: usize = 1 << 19;
/// The largest size of the `reason` of an [`Operation::MoveBalance`].
pub const REASON_BYTES_MAX: usize = 256;
/// The largest number of legs in one [`Operation::MultiTransfer`].
pub const LEG_COUNT_MAX: usize = 1024;
/// The largest amount, overdraft limit and absolute balance.
pub const AMOUNT_MAX: u64 = i64::MAX as u64;
/// The largest absolute `rate_ppb` of an [`Operation::InterestRun`]: 100%.
pub const RATE_PPB_MAX: u32 = 1_000_000_000;
/// How many days the business date of an [`Operation::InterestRun`] may be after its commit time.
pub const BUSINESS_DATE_LEAD_DAYS_MAX: u64 = 31;
/// The largest `limit` of a [`StatementQuery`] or an [`AccountListQuery`].
pub const PAGE_ROW_COUNT_MAX: u32 = 10_000;
/// The largest number of accounts in one balance query.
pub const QUERY_ACCOUNT_COUNT_MAX: usize = 1 << 14;
