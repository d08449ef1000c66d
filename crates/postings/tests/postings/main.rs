mod csv_input;
mod encodings;
mod id_input;
mod json_input;
mod output;
mod schedule;

use lanecast_ledger::{AccountId, Operation};
use lanecast_postings::{InputError, Posting, ReadOptions, Row, RowReader};

fn build_transfer(id: impl AsRef<[u8]>, amount: u64, memo: impl AsRef<[u8]>) -> Posting {
    let operation = Operation::Transfer { debit: AccountId(1), credit: AccountId(2), amount };
    Posting::new(id.as_ref().into(), &operation, memo.as_ref()).unwrap()
}

fn try_read_rows(input: &[u8], options: ReadOptions) -> Result<Vec<Row<Posting>>, InputError> {
    let mut reader = RowReader::open_postings(input, options)?;
    std::iter::from_fn(|| reader.read_row().transpose()).collect()
}

fn read_rows(input: impl AsRef<[u8]>) -> Vec<Row<Posting>> {
    try_read_rows(input.as_ref(), ReadOptions::default()).unwrap()
}

fn read_postings(input: impl AsRef<[u8]>, options: ReadOptions) -> Vec<Posting> {
    let rows = try_read_rows(input.as_ref(), options).unwrap();
    rows.into_iter().map(|row| row.content.unwrap()).collect()
}

#[track_caller]
fn assert_invalid(row: &Row<impl std::fmt::Debug>, line_number: u64, expected: &str) {
    let is_expected = row.content.as_ref().is_err_and(|error| error.message.contains(expected));
    assert!(is_expected && row.line_number == line_number, "{row:?} lacks {expected:?}");
}
