//! ISO 20022 files: reads pacs.008, and writes pacs.002 and camt.053. See `docs/iso20022.md`.

mod account_map;
mod camt053;
mod claim;
mod currency;
mod fields;
mod pacs002;
mod pacs008;
mod party;
mod resolution;
mod transfer;
mod xml_encoding;
mod xml_input;
mod xml_output;

pub use account_map::AccountMap;
pub use camt053::{BookedEntry, StatementPeriod, StatementWriter};
pub use currency::Currency;
pub use pacs002::{
    TransferOutcome, reject_repeated_payments, write_rejection_report, write_status_report,
};
pub use pacs008::{Message, ReadOptions, TRANSFER_COUNT_MAX};
pub use resolution::{
    LegKey, Order, PostedTransfer, Resolution, ResolutionMode, release_ids, resolve_transfers,
};
pub use transfer::{References, Transfer};
pub use xml_output::MessageHeader;

/// A defect of an input file. Its message may quote the file, so escape it before printing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line_number}: {message}")]
pub struct FileError {
    pub line_number: u64,
    pub message: String,
}

impl FileError {
    fn new(line_number: u64, message: impl ToString) -> FileError {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(400));
        FileError { line_number, message }
    }
}
