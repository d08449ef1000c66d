//! The ledger with statements: every account's entries, indexed on disk. See `docs/ledger.md`.
//!
//! ```text
//! apply thread --batches, queries--> indexer thread --> segment files
//!                                          `--queries--> reader threads
//! ```
//!
//! The apply thread only passes on each batch and its results. The indexer derives the entries, keeps
//! its own balances, and sorts them by account into *segments*, each for a range of positions. A
//! read-back thread verifies the new ones and a scrub thread all, a backfill thread rebuilds those that are
//! missing or damaged, and a donor thread serves other replicas.

mod backfill;
mod balances;
mod catalog;
mod confirmation;
mod coverage;
mod export;
mod format;
mod import;
mod indexer;
mod metadata_file;
mod missing_ranges;
mod open_segment;
mod page_builder;
mod page_queue;
mod page_reader;
mod page_workers;
mod quarantine;
mod read_back;
mod replay;
mod retry;
mod scrubber;
mod segment_reader;
mod state_machine;
mod transfer;
mod verification;
mod version_check;
mod workers;

pub use state_machine::{StatementLedger, StatementOptions};
pub use verification::{VerificationQuery, VerificationStatus};
pub use version_check::check_statement_versions;
