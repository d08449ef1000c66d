//! The text forms of postings, outcomes and ordered transactions, for every interface.
//!
//! ```
//! use lanecast_postings::{IntegerStyle, Record, parse_json_posting};
//! use lanecast_protocol::{Position, ResultCode, SubmitStatus};
//!
//! let posting = parse_json_posting(
//!     r#"{"transaction_id":"a","operation":"transfer","debit":1,"credit":2,"amount":"250"}"#,
//! )?;
//! let status = SubmitStatus::Ordered(Position(7));
//! let outcome = Record::from_outcome(&posting.id, status, Some(ResultCode::SUCCESS));
//! assert_eq!(
//!     serde_json::to_string(&outcome.into_json(IntegerStyle::String))?,
//!     r#"{"transaction_id":"a","status":"ordered","position":"7","result":"posted"}"#
//! );
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod amount;
mod csv_cells;
mod csv_input;
mod csv_output;
mod field;
mod id_conflicts;
mod id_row;
mod json_input;
mod line_reader;
mod posting;
mod record;
mod row_reader;
mod schedule;
mod spreadsheet;
mod table_reader;
mod text;
mod text_decoder;

pub use amount::MajorUnits;
pub use csv_output::{CsvWriter, TRANSACTION_COLUMNS};
pub use encoding_rs::Encoding;
pub use id_conflicts::{IdConflictFinder, SortedRun};
pub use id_row::IdRow;
pub use json_input::{parse_json_posting, parse_portable_json_posting};
pub use posting::{InvalidPosting, Posting, parse_id};
pub use record::{IntegerStyle, JsonRecord, Record, Value};
pub use row_reader::{InputError, ReadOptions, Row, RowReader};
pub use schedule::{Decision, Schedule};
pub use table_reader::{CellKind, read_table};
pub use text::{QuotedBytes, QuotedId, escape_message, write_json_line};
pub use text_decoder::TextDecoder;
