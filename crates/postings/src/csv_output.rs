//! Writes records as CSV in which a client's text stays text in a spreadsheet, and from which the
//! reader recovers the same bytes.

use std::io::{self, Write};

use crate::field::Field;
use crate::record::convert_legs_to_json;
use crate::spreadsheet::{
    APOSTROPHE_ENCODING, get_excess_digits, has_inner_formula, requires_apostrophe,
};
use crate::text::requires_escape;
use crate::{IntegerStyle, Record, Value, escape_message};

/// The columns for [`Record::from_transaction`].
pub const TRANSACTION_COLUMNS: &[&str] = &[
    "position",
    "client_id",
    "transaction_id",
    "result",
    "operation",
    "debit",
    "credit",
    "amount",
    "memo",
    "legs",
    "first",
    "count",
    "owner",
    "account",
    "overdraft_limit",
    "rate_ppb",
    "business_date",
    "funding_account",
    "payload_hex",
    "transaction_id_encoding",
    "memo_encoding",
    "time",
    "hold",
    "timeout_ms",
    "counter_account",
    "counter_amount",
    "currency",
    "debit_rate_ppb",
    "frozen",
    "reason",
    "reason_encoding",
    "transaction_id_date",
];

pub struct CsvWriter<W: Write> {
    /// It cannot quote one cell on request, so `quote_cell` does all quoting.
    writer: csv::Writer<W>,
    columns: &'static [&'static str],
    /// One buffer per column.
    cells: Vec<Vec<u8>>,
}

impl<W: Write> CsvWriter<W> {
    /// Writes the header. `columns` must name every value of the records, and `NAME_encoding` for
    /// each [`Value::Bytes`].
    pub fn new(output: W, columns: &'static [&'static str]) -> io::Result<CsvWriter<W>> {
        let mut writer = csv::WriterBuilder::new()
            .quote_style(csv::QuoteStyle::Never)
            .buffer_capacity(64 << 10)
            .from_writer(output);
        writer.write_record(columns).map_err(convert_error)?;
        Ok(CsvWriter { writer, columns, cells: vec![Vec::new(); columns.len()] })
    }

    pub fn write_record(&mut self, record: &Record<'_>) -> io::Result<()> {
        self.cells.iter_mut().for_each(Vec::clear);
        for (name, value) in &record.0 {
            let cell = self.get_cell(name, "");
            let encoding = write_value(cell, name, value)?;
            quote_cell(cell, value);
            if let Some(encoding) = encoding {
                self.get_cell(name, "_encoding").extend(encoding.as_bytes());
            }
        }
        self.writer.write_record(&self.cells).map_err(convert_error)
    }

    fn get_cell(&mut self, name: &str, suffix: &str) -> &mut Vec<u8> {
        let index = self.columns.iter().position(|column| {
            column.len() == name.len() + suffix.len() && column.strip_prefix(name) == Some(suffix)
        });
        &mut self.cells[index.unwrap_or_else(|| panic!("no column is named {name}{suffix}"))]
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Keeps the kind of an I/O error, which the conversion of the `csv` crate drops.
fn convert_error(error: csv::Error) -> io::Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        kind => io::Error::other(format!("{kind:?}")),
    }
}

/// Quotes `cell` if RFC 4180 requires it, or if `value` is a number that the reader would otherwise
/// take for a rounded one.
fn quote_cell(cell: &mut Vec<u8>, value: &Value<'_>) {
    let requires_quotes = match value {
        Value::Integer64(_) => (str::from_utf8(cell).ok().and_then(get_excess_digits))
            .is_some_and(|digits| digits.bytes().all(|digit| digit == b'0')),
        _ => cell.iter().any(|byte| matches!(byte, b',' | b'"' | b'\n' | b'\r')),
    };
    if requires_quotes {
        let parts: Vec<_> = cell.split(|&byte| byte == b'"').collect();
        *cell = [b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat();
    }
}

/// Returns the cell's encoding, if `value` is bytes and the cell differs from them.
fn write_value(
    cell: &mut Vec<u8>,
    name: &str,
    value: &Value<'_>,
) -> io::Result<Option<&'static str>> {
    match value {
        Value::Null => {}
        Value::Name(name) => cell.extend(name.as_bytes()),
        // It has three letters, and no column for an encoding.
        Value::Text(code) if name == Field::Currency.get_name() => cell.extend(code.as_bytes()),
        Value::Text(text) => {
            let text = escape_message(text);
            write_text(
                cell,
                name,
                &if has_inner_formula(&text) { text.replace(';', ",") } else { text },
            );
        }
        Value::Bytes(bytes) => {
            // An empty cell is an absent field.
            let is_empty_reason = bytes.is_empty() && name == Field::Reason.get_name();
            let text = str::from_utf8(bytes).ok().filter(|_| !is_empty_reason);
            if let Some(text) = text.filter(|text| !requires_hex(text)) {
                return Ok(write_text(cell, name, text));
            }
            write!(cell, "0x{}", hex::encode(bytes))?;
            return Ok(Some("hex"));
        }
        Value::Integer32(integer) => serde_json::to_writer(cell, integer)?,
        Value::Integer64(integer) => serde_json::to_writer(cell, integer)?,
        Value::Date(date) => write!(cell, "{date}")?,
        Value::Time(time) => write!(cell, "{time}")?,
        Value::Legs(legs) => {
            serde_json::to_writer(cell, &convert_legs_to_json(legs, IntegerStyle::Number))?;
        }
    }
    Ok(None)
}

fn requires_hex(text: &str) -> bool {
    text.contains(|character| requires_escape(character) && !matches!(character, '\n' | '\t'))
        || has_inner_formula(text)
        // The reader removes a byte-order mark from the start of any line.
        || text.contains("\n\u{feff}")
}

fn write_text(cell: &mut Vec<u8>, name: &str, text: &str) -> Option<&'static str> {
    let is_id = name == Field::TransactionId.get_name();
    let encoding = requires_apostrophe(text, is_id).then_some(APOSTROPHE_ENCODING);
    cell.extend(encoding.map(|_| b'\''));
    cell.extend(text.as_bytes());
    encoding
}
