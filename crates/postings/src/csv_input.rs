//! Maps the cells of a CSV row to the fields of a posting, by the file's header.

use std::borrow::Cow;

use crate::csv_cells::Cells;
use crate::field::Field;
use crate::posting::{Fields, OPERATION_NAMES};
use crate::row_reader::CONTROL_RECORD_RESULT;
use crate::spreadsheet::{APOSTROPHE_ENCODING, describe_altered_id, get_excess_digits};
use crate::text::{quote_excerpt, truncate_text};
use crate::{InvalidPosting, ReadOptions, TRANSACTION_COLUMNS};

/// In ascending order of preference.
pub(crate) const SEPARATORS: [char; 4] = ['|', '\t', ';', ','];
const UNKNOWN_COLUMN_ADVICE: &str =
    "remove what is not part of the postings, or pass --ignore-unknown-fields";
const ALTERED_VALUE_ADVICE: &str = "restore it from its source with the column formatted as text, or pass --trust-ids if it is right";

/// Compares names without regard to letter case, spaces and punctuation. A currency symbol counts.
pub(crate) fn is_same_name(cell: &str, name: &str) -> bool {
    fn normalize_name(name: &str) -> impl Iterator<Item = char> {
        name.chars()
            .filter(|character| {
                let is_punctuation = (character.is_ascii() && !character.is_alphanumeric())
                    || matches!(
                        character,
                        '\u{a0}' | '\u{ad}' | '\u{2000}'..='\u{206f}' | '\u{feff}'
                    );
                !is_punctuation || *character == '$'
            })
            .map(|character| character.to_ascii_lowercase())
    }
    normalize_name(cell).eq(normalize_name(name))
}

fn find_column(cells: &Cells, name: &str) -> Option<usize> {
    cells.iter().position(|cell| is_same_name(cell, name))
}

/// Returns whether `cells` name the ID column. A row with a number is data.
pub(crate) fn is_header(cells: &Cells) -> bool {
    !cells.iter().any(|cell| cell.trim().parse::<u64>().is_ok())
        && find_column(cells, Field::TransactionId.get_name()).is_some()
}

/// Returns whether `line` may be the start of a posting with any columns and separator, valid or not:
/// it has two integer cells, as two accounts are, or the name of an operation.
pub(crate) fn resembles_posting(line: &str) -> bool {
    let is_integer = |cell: &&str| cell.trim().trim_matches('"').parse::<u64>().is_ok();
    let is_operation = |cell| OPERATION_NAMES.iter().any(|name| is_same_name(cell, name));
    line.split(SEPARATORS).filter(is_integer).count() >= 2
        || line.contains("[{")
        || (line.contains(SEPARATORS) && line.split(SEPARATORS).any(is_operation))
}

#[derive(Clone)]
struct Column {
    field: Field,
    index: usize,
    /// Whether a value had more precision than a spreadsheet's numbers, so none was rounded.
    is_exact: bool,
}

#[derive(Clone)]
pub(crate) struct Header {
    pub separator: char,
    cell_count: usize,
    columns: Vec<Column>,
    /// The index of `client_id`, if the file is an export.
    client_id_index: Option<usize>,
    /// The indexes of `result` and `payload_hex`, if the file is an export.
    export_indexes: Option<(usize, usize)>,
    /// The columns that describe the payment of an ID. Their cells are not validated.
    payment_columns: Vec<Column>,
    /// Whether the input has one ID per line, and no header.
    pub is_id_list: bool,
    /// The quoted names of the columns that are neither fields nor written by an export.
    pub unknown_names: Vec<String>,
    unnamed_indexes: Vec<usize>,
}

impl Header {
    /// The implied header of a list with one ID per line.
    pub fn for_id_list() -> Header {
        Header {
            separator: ',',
            cell_count: 1,
            columns: vec![Column { field: Field::TransactionId, index: 0, is_exact: false }],
            client_id_index: None,
            export_indexes: None,
            payment_columns: Vec::new(),
            is_id_list: true,
            unknown_names: Vec::new(),
            unnamed_indexes: Vec::new(),
        }
    }

    pub fn parse(cells: &Cells, separator: char) -> Result<Header, String> {
        let mut header = Header {
            separator,
            cell_count: cells.get_count(),
            columns: Vec::new(),
            client_id_index: find_column(cells, "position").and(find_column(cells, "client_id")),
            export_indexes: find_column(cells, "result").zip(find_column(cells, "payload_hex")),
            payment_columns: Vec::new(),
            is_id_list: false,
            unknown_names: Vec::new(),
            unnamed_indexes: Vec::new(),
        };
        let export_names = if header.client_id_index.is_some() { TRANSACTION_COLUMNS } else { &[] };
        // A file without this column has only transfers, which cannot state a currency.
        let has_operations = find_column(cells, Field::Operation.get_name()).is_some();
        let known =
            Field::ALL.iter().filter(|field| has_operations || !field.is_of_second_version());
        for (index, cell) in cells.iter().enumerate() {
            match known.clone().find(|field| is_same_name(cell, field.get_name())) {
                Some(&field) if header.find_index(field).is_some() => {
                    return Err(format!("the header has the column {field} twice"));
                }
                Some(&field) => header.columns.push(Column { field, index, is_exact: false }),
                None if cell.trim().is_empty() => header.unnamed_indexes.push(index),
                None if export_names.iter().any(|name| is_same_name(cell, name)) => {}
                None => header.unknown_names.push(quote_excerpt(cell.trim())),
            }
        }
        Ok(header)
    }

    /// Checks that the columns suffice for postings, and that none is unknown: it could state a
    /// currency, a value date or a cancellation.
    pub fn check_posting_columns(&self, options: &ReadOptions) -> Result<(), String> {
        let is_missing = |field| self.find_index(field).is_none();
        let mut transfer_fields = [Field::Debit, Field::Credit, Field::Amount].into_iter();
        if is_missing(Field::Operation)
            && let Some(field) = transfer_fields.find(|&field| is_missing(field))
        {
            return Err(format!("the header has no column {field}"));
        }
        if self.unknown_names.is_empty() || options.ignores_unknown_fields {
            return Ok(());
        }
        let names = truncate_text(&self.unknown_names.join(", "), 512).into_owned();
        let memo_advice = if is_missing(Field::Memo) { "name the memo column memo, " } else { "" };
        Err(format!("unknown columns {names}; {memo_advice}{UNKNOWN_COLUMN_ADVICE}"))
    }

    /// Moves all columns but those of the ID to `payment_columns`.
    pub fn retain_id_columns(&mut self) {
        (self.columns, self.payment_columns) = self.columns.drain(..).partition(|column| {
            matches!(
                column.field,
                Field::TransactionId | Field::TransactionIdEncoding | Field::TransactionIdDate
            )
        });
        self.unknown_names.clear();
    }

    fn find_index(&self, field: Field) -> Option<usize> {
        self.columns.iter().find(|column| column.field == field).map(|column| column.index)
    }

    /// Sets the `fields` of a row. `may_be_truncated` means that no line break ends it.
    /// After an error, `fields` has those that were readable.
    pub fn read_fields<'a>(
        &mut self,
        cells: &'a Cells,
        may_be_truncated: bool,
        options: &ReadOptions,
        fields: &mut Fields<'a>,
    ) -> Result<(), InvalidPosting> {
        fields.ignores_unknown_fields = options.ignores_unknown_fields;
        // Even an empty extra cell is an error: `1,250,` may be the amount 1250 without a memo.
        if cells.get_count() != self.cell_count {
            let (actual, expected, separator) =
                (cells.get_count(), self.cell_count, self.separator);
            return Err(InvalidPosting::from(format!(
                "the row has cell_count={actual}, but the header has {expected}; keep empty cells, \
                 and quote a cell that contains {separator:?}"
            )));
        }
        if let Some((result_index, payload_index)) = self.export_indexes {
            fields.is_control_record = cells.get_cell(result_index).trim() == CONTROL_RECORD_RESULT;
            // An empty cell is an empty payload only if the ledger has rejected the row as one.
            let digits = cells.get_cell(payload_index).trim().trim_start_matches('\'');
            let is_malformed = cells.get_cell(result_index).trim() == "malformed_operation";
            fields.payload_digits = (is_malformed || !digits.is_empty()).then_some(digits);
        }
        if may_be_truncated {
            self.check_last_cell(cells, options)?;
        }
        if self.find_index(Field::Operation).is_none() && self.payment_columns.is_empty() {
            fields.set_text(Field::Operation, "transfer".into());
        }
        for column in self.columns.iter().chain(&self.payment_columns) {
            let (cell, text) = (cells.get_cell(column.index), self.read_cell(cells, column));
            if column.field == Field::TransactionId && text != cell && text == cell.trim() {
                fields.padded_id = Some(cell);
            }
            if !text.is_empty() {
                fields.set_text(column.field, text);
            }
        }
        self.check_client_id(cells, options)?;
        self.check_unnamed_cells(cells, options)?;
        let has_apostrophe = self.has_apostrophe(cells, Field::TransactionId);
        // An export quotes only its long numbers. A program that saves it quotes all numbers or none.
        let has_export_quoting =
            self.client_id_index.is_some_and(|index| !cells.is_cell_quoted(index));
        let mut outcome = Ok(());
        for column in self.columns.iter_mut().filter(|_| !options.trusts_ids) {
            let text = cells.get_cell(column.index).trim();
            let is_exported_account = has_export_quoting
                && column.field != Field::TransactionId
                && cells.is_cell_quoted(column.index);
            if !(is_exported_account || (has_apostrophe && text.starts_with('\''))) {
                outcome = outcome.and(column.check_unaltered(text));
            }
        }
        outcome
    }

    /// Returns whether the encoding column of `field` says that its cell starts with an apostrophe.
    fn has_apostrophe(&self, cells: &Cells, field: Field) -> bool {
        let encoding_index = match field {
            Field::TransactionId => self.find_index(Field::TransactionIdEncoding),
            Field::Memo => self.find_index(Field::MemoEncoding),
            Field::Reason => self.find_index(Field::ReasonEncoding),
            _ => None,
        };
        encoding_index.is_some_and(|index| cells.get_cell(index).trim() == APOSTROPHE_ENCODING)
    }

    fn read_cell<'a>(&self, cells: &'a Cells, column: &Column) -> Cow<'a, str> {
        let cell = cells.get_cell(column.index);
        if let Some(text) = cell.trim_start().strip_prefix('\'')
            && self.has_apostrophe(cells, column.field)
        {
            return text.into();
        }
        match (column.field, cell.trim()) {
            (
                Field::TransactionIdEncoding | Field::MemoEncoding | Field::ReasonEncoding,
                APOSTROPHE_ENCODING,
            ) => "".into(),
            (Field::Operation, name) if name != "transfer" => {
                name.to_ascii_lowercase().replace([' ', '-'], "_").into()
            }
            // Release 0.4.0 exports `'NAN`.
            (Field::Currency, text) => text.trim_start_matches('\'').into(),
            (_, text) => text.into(),
        }
    }

    /// Refuses a last cell that may be the prefix of another value of its column.
    fn check_last_cell(&self, cells: &Cells, options: &ReadOptions) -> Result<(), InvalidPosting> {
        let Some(column) = self.columns.last().filter(|column| column.index + 1 == self.cell_count)
        else {
            return Ok(());
        };
        let (field, text) = (column.field, cells.get_cell(column.index).trim());
        let is_quoted = cells.is_cell_quoted(column.index);
        let may_be_encoded = |field| {
            let text = self.find_index(field).map_or("", |index| cells.get_cell(index).trim());
            let digits = text.strip_prefix("0x").unwrap_or(text);
            text.starts_with('\'') || (!text.is_empty() && hex::decode(digits).is_ok())
        };
        let is_complete = match field {
            // A closing quote may be the first half of a doubled quote.
            Field::Memo | Field::TransactionId => false,
            Field::Reason => text.is_empty(),
            Field::Operation if is_same_name(text, "reserve") || is_same_name(text, "post") => {
                is_quoted
            }
            // Only these two operations are valid both with and without the field.
            Field::Currency | Field::DebitRatePpb if text.is_empty() && !is_quoted => {
                let name =
                    self.find_index(Field::Operation).map_or("", |index| cells.get_cell(index));
                !is_same_name(name, "open_accounts") && !is_same_name(name, "interest_run")
            }
            // No valid value is the prefix of another.
            Field::Operation | Field::Legs | Field::Currency | Field::Frozen => true,
            Field::BusinessDate | Field::TransactionIdDate
                if text.rsplit('-').next().is_some_and(|day| day.len() == 2) =>
            {
                true
            }
            Field::TransactionIdDate if options.default_id_date.is_some() => is_quoted,
            Field::TransactionIdEncoding | Field::MemoEncoding | Field::ReasonEncoding
                if !text.is_empty() =>
            {
                true
            }
            Field::TransactionIdEncoding => is_quoted || !may_be_encoded(Field::TransactionId),
            Field::MemoEncoding => is_quoted || !may_be_encoded(Field::Memo),
            Field::ReasonEncoding => is_quoted || !may_be_encoded(Field::Reason),
            // A row whose operation requires this number is invalid without it.
            _ => is_quoted || text.is_empty(),
        };
        if is_complete {
            return Ok(());
        }
        Err(field.build_error(describe_truncated_cell(field.get_name(), text)))
    }

    fn check_unnamed_cells(&self, cells: &Cells, options: &ReadOptions) -> Result<(), String> {
        for &index in self.unnamed_indexes.iter().filter(|_| !options.ignores_unknown_fields) {
            let text = cells.get_cell(index).trim();
            if !text.is_empty() {
                let (column_number, text) = (index + 1, quote_excerpt(text));
                return Err(format!(
                    "column {column_number} has no name, but the value {text}; {UNKNOWN_COLUMN_ADVICE}"
                ));
            }
        }
        Ok(())
    }

    fn check_client_id(&self, cells: &Cells, options: &ReadOptions) -> Result<(), String> {
        let cell = self.client_id_index.map(|index| cells.get_cell(index).trim());
        cell.map_or(Ok(()), |cell| options.check_client_id(cell))
    }
}

impl Column {
    /// Refuses an ID or account number that a spreadsheet has probably altered.
    fn check_unaltered(&mut self, text: &str) -> Result<(), InvalidPosting> {
        use Field::{
            Account, CounterAccount, Credit, Debit, First, FundingAccount, Hold, TransactionId,
        };
        let field = self.field;
        if !matches!(
            field,
            TransactionId
                | Debit
                | Credit
                | First
                | Account
                | FundingAccount
                | CounterAccount
                | Hold
        ) {
            return Ok(());
        }
        check_unaltered_value(field.get_name(), text, field == TransactionId, &mut self.is_exact)
            .map_err(|message| field.build_error(message))
    }
}

/// Checks the `text` of the column `name`, which has numbers unless `is_id`. Updates that column's `is_exact`.
pub(crate) fn check_unaltered_value(
    name: &str,
    text: &str,
    is_id: bool,
    is_exact: &mut bool,
) -> Result<(), String> {
    let description = match get_excess_digits(text) {
        Some(digits) => {
            *is_exact |= digits.bytes().any(|digit| digit != b'0');
            (!*is_exact).then_some("a number rounded to 15 digits")
        }
        None if is_id => describe_altered_id(text),
        None => None,
    };
    let Some(description) = description else { return Ok(()) };
    Err(format!(
        "{name} {} looks like {description}, so a spreadsheet may have changed it; \
         {ALTERED_VALUE_ADVICE}",
        quote_excerpt(text)
    ))
}

pub(crate) fn describe_truncated_cell(name: &str, text: &str) -> String {
    format!(
        "the input ends without a line break, so {name} {} may be truncated; if the row is \
         complete, add a line break or pass --trust-last-row",
        quote_excerpt(text)
    )
}
