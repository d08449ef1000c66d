//! Reads the CSV history files, and reduces their rows to the fingerprints and codes of a trace.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::str::FromStr;
use std::sync::Mutex;

use crate::log_file::{Block, HistoryFormat, POSITION_LIMIT, READ_BUFFER_BYTES, Record};
use crate::{Attempt, CheckError, Status, compute_id_fingerprint, compute_payload_fingerprint};

const ATTEMPT_COLUMNS: [&str; 8] = [
    "client_id",
    "transaction_id",
    "payload_hash",
    "start_us",
    "end_us",
    "status",
    "position",
    "result",
];
const APPLIED_COLUMNS: [&str; 6] =
    ["position", "client_id", "transaction_id", "payload_hash", "result", "applied_us"];
const PAYLOAD_HASH_BYTES: usize = 16;
const RESULT_NAME_COUNT_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct CsvFormat {
    /// The result names of all files. A name's index is its code.
    result_names: Mutex<Vec<String>>,
}

impl CsvFormat {
    pub fn read_attempts(&self, path: &Path) -> Result<Vec<Attempt>, CheckError> {
        let file = File::open(path).map_err(|cause| CheckError::from_io(path, cause))?;
        let mut parser = FieldParser::new(self);
        let mut attempts = Vec::new();
        read_rows(path, file, ATTEMPT_COLUMNS, |fields| {
            let [client_id, id, payload_hash, start_us, end_us, status, position, result] = fields;
            let status = Status::from_name(status.text)
                .ok_or_else(|| status.describe_error("the name of a status"))?;
            let has_position = status.has_position();
            attempts.push(Attempt {
                id_fingerprint: parser.parse_id(client_id, id)?,
                payload_fingerprint: parse_payload_hash(payload_hash)?,
                start_us: start_us.parse_integer()?,
                end_us: if has_position { end_us.parse_integer()? } else { 0 },
                status,
                position: has_position.then(|| parse_position(position)).transpose()?,
                result: (!result.text.is_empty())
                    .then(|| parser.parse_result(result))
                    .transpose()?,
            });
            Ok(())
        })?;
        Ok(attempts)
    }
}

impl HistoryFormat for CsvFormat {
    fn read_blocks(&self, path: &Path, visit: &mut dyn FnMut(Block<'_>)) -> Result<(), CheckError> {
        let lines = open_complete_lines(path).map_err(|cause| CheckError::from_io(path, cause))?;
        if lines.limit() == 0 {
            return Ok(());
        }
        let mut parser = FieldParser::new(self);
        let (mut first_position, mut applied_us, mut records) = (0, 0, Vec::new());
        read_rows(path, lines, APPLIED_COLUMNS, |fields| {
            let [position, client_id, id, payload_hash, result, row_us] = fields;
            let (position, row_us) = (parse_position(position)?, row_us.parse_integer()?);
            if position != first_position + records.len() as u64 || row_us != applied_us {
                if !records.is_empty() {
                    visit(Block {
                        has_only_results: false,
                        hashed_records: None,
                        first_position,
                        applied_us,
                        records: &records,
                    });
                    records.clear();
                }
                (first_position, applied_us) = (position, row_us);
            }
            records.push(Record::new(
                parser.parse_id(client_id, id)?,
                parse_payload_hash(payload_hash)?,
                parser.parse_result(result)?,
            ));
            Ok(())
        })?;
        if !records.is_empty() {
            visit(Block {
                hashed_records: None,
                has_only_results: false,
                first_position,
                applied_us,
                records: &records,
            });
        }
        Ok(())
    }

    fn describe_attempt(&self, attempt_index: usize) -> String {
        format!("attempts.csv line {}", attempt_index + 2)
    }

    fn describe_result(&self, result: u16) -> String {
        let names = self.result_names.lock().expect("no reader panics");
        format!("{:?}", names[usize::from(result)])
    }
}

/// Opens `path` without the text after its last line feed, which a killed writer can leave.
fn open_complete_lines(path: &Path) -> io::Result<io::Take<File>> {
    let file = File::open(path)?;
    let mut buffer = [0; 4096];
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(buffer.len() as u64);
        let bytes = &mut buffer[..(end - start) as usize];
        file.read_exact_at(bytes, start)?;
        if let Some(index) = bytes.iter().rposition(|&byte| byte == b'\n') {
            return Ok(file.take(start + index as u64 + 1));
        }
        end = start;
    }
    Ok(file.take(0))
}

/// Passes the fields of `columns`, found by name, of each row of `input` to `visit`.
fn read_rows<const N: usize>(
    path: &Path,
    input: impl Read,
    columns: [&'static str; N],
    mut visit: impl FnMut([Field<'_>; N]) -> Result<(), String>,
) -> Result<(), CheckError> {
    let build_error =
        |line, reason| CheckError::MalformedLine { path: path.to_owned(), line, reason };
    let convert_error = |error: csv::Error| match error.position() {
        Some(position) => build_error(position.line(), error.to_string()),
        None => CheckError::from_io(path, error.into()),
    };
    let mut reader =
        csv::ReaderBuilder::new().buffer_capacity(READ_BUFFER_BYTES).from_reader(input);
    let header = reader.headers().map_err(convert_error)?;
    let mut field_indexes = [0; N];
    for (field_index, column) in field_indexes.iter_mut().zip(columns) {
        *field_index = (header.iter().position(|name| name == column))
            .ok_or_else(|| build_error(1, format!("the header has no column {column}")))?;
    }
    let mut row = csv::StringRecord::new();
    while reader.read_record(&mut row).map_err(convert_error)? {
        let get_field = |index| Field { column: columns[index], text: &row[field_indexes[index]] };
        visit(std::array::from_fn(get_field))
            .map_err(|reason| build_error(row.position().map_or(0, csv::Position::line), reason))?;
    }
    Ok(())
}

#[derive(Clone, Copy)]
struct Field<'a> {
    column: &'static str,
    text: &'a str,
}

impl Field<'_> {
    fn parse_integer<T: FromStr>(self) -> Result<T, String> {
        let bit_count = 8 * size_of::<T>();
        (self.text.parse())
            .map_err(|_| self.describe_error(&format!("an unsigned {bit_count}-bit integer")))
    }

    fn describe_error(self, expected: &str) -> String {
        let prefix: String = self.text.chars().take(140).collect();
        format!("{}={prefix:?}; expected {expected}", self.column)
    }
}

fn parse_position(field: Field<'_>) -> Result<u64, String> {
    match field.parse_integer()? {
        position @ ..POSITION_LIMIT => Ok(position),
        _ => Err(field.describe_error(&format!("a position below {POSITION_LIMIT}"))),
    }
}

fn parse_payload_hash(field: Field<'_>) -> Result<u64, String> {
    let mut hash = [0; PAYLOAD_HASH_BYTES];
    hex::decode_to_slice(field.text, &mut hash)
        .map_err(|_| field.describe_error("32 hexadecimal digits"))?;
    Ok(compute_payload_fingerprint(&hash))
}

/// The state with which one reader parses fields without allocating or locking per row.
struct FieldParser<'a> {
    format: &'a CsvFormat,
    result_codes: HashMap<String, u16>,
    id_buffer: Vec<u8>,
}

impl FieldParser<'_> {
    fn new(format: &CsvFormat) -> FieldParser<'_> {
        FieldParser { format, result_codes: HashMap::new(), id_buffer: Vec::new() }
    }

    fn parse_id(&mut self, client_id: Field<'_>, id: Field<'_>) -> Result<u64, String> {
        self.id_buffer.resize(id.text.len() / 2, 0);
        hex::decode_to_slice(id.text, &mut self.id_buffer)
            .map_err(|_| id.describe_error("pairs of hexadecimal digits"))?;
        Ok(compute_id_fingerprint(client_id.parse_integer()?, &self.id_buffer))
    }

    fn parse_result(&mut self, field: Field<'_>) -> Result<u16, String> {
        if let Some(&code) = self.result_codes.get(field.text) {
            return Ok(code);
        }
        if field.text.is_empty() {
            return Err(field.describe_error("the name of a result"));
        }
        let mut names = self.format.result_names.lock().expect("no reader panics");
        let index = names.iter().position(|name| name == field.text).unwrap_or(names.len());
        if index == RESULT_NAME_COUNT_MAX {
            let expected = format!("at most {RESULT_NAME_COUNT_MAX} distinct result names");
            return Err(field.describe_error(&expected));
        }
        if index == names.len() {
            names.push(field.text.to_owned());
        }
        self.result_codes.insert(field.text.to_owned(), index as u16);
        Ok(index as u16)
    }
}
