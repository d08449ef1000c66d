//! Reads postings or IDs from CSV or JSON Lines, each as soon as its last line has arrived.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::LazyLock;

use encoding_rs::{Encoding, UTF_8};
use lanecast_protocol::{BusinessDate, ClientId, CommitTime};
use regex::Regex;

use crate::csv_cells::{Cells, RowEnd};
use crate::csv_input::{Header, SEPARATORS, is_header, resembles_posting};
use crate::field::Field;
use crate::id_row::check_list_line;
use crate::json_input::read_json_fields;
use crate::line_reader::{Line, LineError, LineReader};
use crate::posting::Fields;
use crate::text::quote_excerpt;
use crate::text_decoder::TextDecoder;
use crate::{IdRow, InvalidPosting, MajorUnits, Posting};

/// The most lines, blank ones aside, that are searched for a CSV header or a JSON object.
pub(crate) const PREAMBLE_LINE_COUNT_MAX: usize = 32;
/// The `result` of an export's row that holds no client's transaction.
pub(crate) const CONTROL_RECORD_RESULT: &str = "control_record";

#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    /// The encoding of input without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    pub ignores_unknown_fields: bool,
    /// `None` if amounts are in minor units.
    pub major_units: Option<MajorUnits>,
    /// Accept CSV IDs and account numbers that look altered by a spreadsheet.
    pub trusts_ids: bool,
    /// Accept a last CSV row without a line break, although its last cell may be truncated.
    pub trusts_last_row: bool,
    /// The client whose rows of an export are valid.
    pub client_id: Option<ClientId>,
    /// The date of the IDs whose rows have no `transaction_id_date`.
    pub default_id_date: Option<BusinessDate>,
    /// Whether the IDs are used up for good, so that no line is guessed to be one.
    pub is_for_cancellation: bool,
    /// A posting is invalid if the date of its ID is too far after this time.
    pub now: Option<CommitTime>,
}

impl ReadOptions {
    /// Refuses another client's row of an export: IDs are unique only per client.
    pub(crate) fn check_client_id(&self, text: &str) -> Result<(), String> {
        match self.client_id {
            Some(expected) if text.parse() != Ok(expected.0) => {
                Err(format!("the row has client_id {}, not {expected}", quote_excerpt(text)))
            }
            _ => Ok(()),
        }
    }
}

/// The reason why no further row can be read.
#[derive(Debug, thiserror::Error)]
pub enum InputError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line_number}: {message}")]
    Format { line_number: u64, message: String },
}

pub(crate) fn build_error(line: &Line, message: impl Display) -> InputError {
    InputError::Format { line_number: line.number, message: message.to_string() }
}

/// One row that is not blank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<T> {
    /// The number of the row's first line, from 1.
    pub line_number: u64,
    pub content: Result<T, InvalidPosting>,
}

type ConvertFields<T> = fn(Fields<'_>) -> Result<T, InvalidPosting>;
/// Waits briefly, and returns whether a read of the input would still block.
type PauseDetector = Box<dyn Fn() -> bool + Send + Sync>;

pub struct RowReader<R, T> {
    lines: LineReader<BufReader<TextDecoder<R>>>,
    /// Lines that were read before the format was known.
    unread_lines: VecDeque<Line>,
    /// The lines that `detect_format` has searched, blank ones aside.
    preamble_line_count: usize,
    pause_detector: Option<PauseDetector>,
    /// Whether a pause has interrupted `detect_format`, which resumes after `unread_lines`.
    is_format_provisional: bool,
    options: ReadOptions,
    convert_fields: ConvertFields<T>,
    is_id_only: bool,
    /// `None` for JSON Lines.
    header: Option<Header>,
    has_second_header: bool,
    has_control_record: bool,
    cells: Cells,
    notices: Vec<String>,
}

impl<R: Read> RowReader<R, Posting> {
    /// Reads `input` up to its CSV header or first JSON object.
    pub fn open_postings(input: R, options: ReadOptions) -> Result<Self, InputError> {
        RowReader::open(input, options, false, None, |fields| fields.into_posting())
    }
}

impl<R: Read> RowReader<R, IdRow> {
    /// Like `open_postings`, but reads only IDs, and also accepts a list with one ID per line.
    pub fn open_ids(input: R, options: ReadOptions) -> Result<Self, InputError> {
        RowReader::open_id_stream(input, options, || false)
    }

    /// Like `open_ids`, for a writer that may wait for answers. If `is_paused` returns true, the lines
    /// so far are IDs, although a later header could have made them titles.
    pub fn open_id_stream(
        input: R,
        options: ReadOptions,
        is_paused: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Self, InputError> {
        let trusts_last_row = options.trusts_last_row || !options.is_for_cancellation;
        let options = ReadOptions { ignores_unknown_fields: true, trusts_last_row, ..options };
        RowReader::open(input, options, true, Some(Box::new(is_paused)), IdRow::from_fields)
    }
}

impl<R: Read, T> RowReader<R, T> {
    fn open(
        input: R,
        options: ReadOptions,
        is_id_only: bool,
        pause_detector: Option<PauseDetector>,
        convert_fields: ConvertFields<T>,
    ) -> Result<Self, InputError> {
        // A byte-order mark overrides the encoding.
        let decoder = options.encoding.unwrap_or(UTF_8).new_decoder();
        let mut reader = RowReader {
            lines: LineReader::new(TextDecoder::open_buffered(input, decoder)),
            unread_lines: VecDeque::new(),
            preamble_line_count: 0,
            pause_detector,
            is_format_provisional: false,
            options,
            convert_fields,
            is_id_only,
            header: None,
            has_second_header: false,
            has_control_record: false,
            cells: Cells::default(),
            notices: Vec::new(),
        };
        reader.detect_format()?;
        Ok(reader)
    }

    /// Describes the lines above the header and the columns that are ignored.
    pub fn take_notices(&mut self) -> Vec<String> {
        std::mem::take(&mut self.notices)
    }

    pub fn is_csv(&self) -> bool {
        self.header.is_some()
    }

    pub fn has_second_header(&self) -> bool {
        self.has_second_header
    }

    /// Returns a reader with this one's format for `input`, which is a later part of the same UTF-8
    /// file and starts with a row. Its line numbers start at 1.
    pub fn open_part(&self, input: R) -> RowReader<R, T> {
        let decoder = UTF_8.new_decoder_without_bom_handling();
        RowReader {
            lines: LineReader::new(TextDecoder::open_buffered(input, decoder)),
            unread_lines: VecDeque::new(),
            pause_detector: None,
            options: self.options.clone(),
            header: self.header.clone(),
            cells: Cells::default(),
            notices: Vec::new(),
            ..*self
        }
    }

    fn detect_format(&mut self) -> Result<(), InputError> {
        (self.header, self.is_format_provisional) = (None, false);
        while self.preamble_line_count < PREAMBLE_LINE_COUNT_MAX
            && let Some(line) = self.lines.read_line()?
        {
            let text = line.text.trim();
            if let Some(message) = describe_other_format(text) {
                return Err(build_error(&line, message));
            }
            // An ID in braces has no colon.
            if text == "{" || (text.starts_with('{') && text.contains(':')) {
                self.unread_lines.push_back(line);
                return Ok(());
            }
            if let Some(separator) = self.find_header_separator(&line) {
                return self.start_table(&line, separator);
            }
            if !text.is_empty() {
                self.unread_lines.push_back(line);
                self.preamble_line_count += 1;
            }
            self.is_format_provisional = self.is_id_list()
                && self.preamble_line_count < PREAMBLE_LINE_COUNT_MAX
                && !self.lines.has_buffered_line()
                && self.pause_detector.as_ref().is_some_and(|is_paused| is_paused());
            if self.is_format_provisional {
                break;
            }
        }
        let Some(first_line) = self.unread_lines.front() else { return Ok(()) };
        if self.is_id_list() {
            self.header = Some(Header::for_id_list());
            return Ok(());
        }
        let text = quote_excerpt(&first_line.text);
        let message = format!(
            "expected a JSON object, or a CSV header with the column transaction_id, but found {text}"
        );
        Err(build_error(first_line, message))
    }

    /// Returns whether `unread_lines` has lines, and each may be an ID.
    fn is_id_list(&self) -> bool {
        self.is_id_only
            && !self.unread_lines.is_empty()
            && !self.unread_lines.iter().any(|line| line.text.contains(SEPARATORS))
    }

    /// Returns the separator that splits `line` into the header with the most columns.
    fn find_header_separator(&mut self, line: &Line) -> Option<char> {
        let candidates = SEPARATORS.into_iter().filter_map(|separator| {
            self.cells.start_row(&line.text, separator).ok()?;
            let is_complete = !self.cells.is_quote_open() && line.error != Some(LineError::TooLong);
            (is_complete && is_header(&self.cells)).then_some((separator, self.cells.get_count()))
        });
        candidates.max_by_key(|&(_, cell_count)| cell_count).map(|(separator, _)| separator)
    }

    /// Adopts the header in `line`, and discards the lines above it unless one may be a row.
    fn start_table(&mut self, line: &Line, separator: char) -> Result<(), InputError> {
        self.cells.start_row(&line.text, separator).expect("this separator has split the line");
        let mut header = self.parse_header(line, separator)?;
        for title in std::mem::take(&mut self.unread_lines) {
            let mut fields = Fields::with_options(&self.options);
            let is_posting = self.cells.start_row(&title.text, separator).is_ok()
                && header.read_fields(&self.cells, false, &self.options, &mut fields).is_ok()
                && fields.into_posting().is_ok();
            let count_values = |line: &Line| {
                line.text.split(separator).filter(|cell| !cell.trim().is_empty()).count()
            };
            let is_id = self.is_id_only
                && match count_values(line) {
                    1 => !title.text.trim().contains(char::is_whitespace),
                    _ => count_values(&title) > 1,
                };
            if is_posting || is_id || resembles_posting(&title.text) {
                let kind = if is_id { "an ID" } else { "a posting" };
                let message = format!(
                    "{kind} is above the header on line {}; if it is a title, remove it",
                    line.number
                );
                return Err(build_error(&title, message));
            }
            let text = quote_excerpt(&title.text);
            self.notices.push(format!("ignoring line {} above the header: {text}", title.number));
        }
        if !header.unknown_names.is_empty() {
            self.notices.push(format!("ignoring the columns {}", header.unknown_names.join(", ")));
        }
        self.header = Some(header);
        Ok(())
    }

    fn parse_header(&self, line: &Line, separator: char) -> Result<Header, InputError> {
        let convert_error = |message| build_error(line, message);
        let mut header = Header::parse(&self.cells, separator).map_err(convert_error)?;
        if self.is_id_only {
            header.retain_id_columns();
        } else {
            header.check_posting_columns(&self.options).map_err(convert_error)?;
        }
        Ok(header)
    }

    /// Returns the next row, or `None` at the end of the input. Do not call it after an error.
    pub fn read_row(&mut self) -> Result<Option<Row<T>>, InputError> {
        loop {
            if self.is_format_provisional && self.unread_lines.is_empty() {
                self.detect_format()?;
            }
            let Some(line) = take_line(&mut self.unread_lines, &mut self.lines)? else {
                return Ok(None);
            };
            let content = match self.header.as_ref().map(|header| header.separator) {
                _ if line.error.is_none() && line.text.trim().is_empty() => None,
                Some(separator) => self.read_csv_row(&line, separator)?,
                None => self.parse_json_line(&line),
            };
            if let Some(content) = content {
                return Ok(Some(Row { line_number: line.number, content }));
            }
        }
    }

    /// Returns `None` for a control record.
    fn parse_json_line(&mut self, line: &Line) -> Option<Result<T, InvalidPosting>> {
        if let Some(error) = line.error {
            return Some(Err(error.to_string().into()));
        }
        let mut fields = Fields::with_options(&self.options);
        let outcome = read_json_fields(&line.text, &self.options, &mut fields);
        convert_row(fields, outcome, self.convert_fields).or_else(|| self.skip_control_record())
    }

    fn skip_control_record(&mut self) -> Option<Result<T, InvalidPosting>> {
        if !std::mem::replace(&mut self.has_control_record, true) {
            self.notices.push("ignoring the export's control records".to_owned());
        }
        None
    }

    /// Reads the row that starts with `line`. Returns `None` for empty cells and for a header.
    fn read_csv_row(
        &mut self,
        line: &Line,
        separator: char,
    ) -> Result<Option<Result<T, InvalidPosting>>, InputError> {
        if self.header.as_ref().is_some_and(|header| header.is_id_list)
            && line.error.is_none()
            && let Err(error) = check_list_line(&line.text, &self.options)
            && !self.cells.start_row(&line.text, separator).is_ok_and(|()| is_header(&self.cells))
        {
            return Ok(Some(Err(error)));
        }
        let read_line = || take_line(&mut self.unread_lines, &mut self.lines);
        let RowEnd { line_error, has_line_break } =
            match self.cells.read_row(line, separator, read_line)? {
                Ok(end) => end,
                Err(error) => return Ok(Some(Err(error.to_string().into()))),
            };
        if self.cells.get_text().trim().is_empty() {
            return Ok(None);
        }
        // The next of several concatenated files may order its columns differently.
        if is_header(&self.cells) {
            self.header = Some(self.parse_header(line, separator)?);
            self.has_second_header = true;
            return Ok(None);
        }
        Ok(match line_error {
            Some(error) => Some(Err(error.to_string().into())),
            None => self.convert_cells(has_line_break),
        })
    }

    /// Returns `None` for a control record.
    fn convert_cells(&mut self, has_line_break: bool) -> Option<Result<T, InvalidPosting>> {
        let header = self.header.as_mut().expect("the input is CSV");
        let may_be_truncated = !(has_line_break || self.options.trusts_last_row);
        let mut fields = Fields::with_options(&self.options);
        let outcome = header.read_fields(&self.cells, may_be_truncated, &self.options, &mut fields);
        convert_row(fields, outcome, self.convert_fields).or_else(|| self.skip_control_record())
    }
}

fn take_line(
    unread_lines: &mut VecDeque<Line>,
    lines: &mut LineReader<impl BufRead>,
) -> io::Result<Option<Line>> {
    unread_lines.pop_front().map_or_else(|| lines.read_line(), |line| Ok(Some(line)))
}

/// `outcome` is that of reading `fields`. Returns `None` for a control record.
fn convert_row<T>(
    fields: Fields<'_>,
    outcome: Result<(), InvalidPosting>,
    convert_fields: ConvertFields<T>,
) -> Option<Result<T, InvalidPosting>> {
    match outcome {
        _ if fields.is_control_record && fields.get_text(Field::Operation).is_none() => None,
        Ok(()) => Some(convert_fields(fields)),
        Err(error) => Some(Err(fields.attach_id(error))),
    }
}

/// Matches a declaration, a comment or a start tag, but not an ID such as `<a1@example.com>`.
static XML_START: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^<(\?xml|!--|[A-Za-z_][\w:.-]*(\s|/?>|$))").expect("the pattern is valid")
});

fn describe_other_format(line: &str) -> Option<&'static str> {
    let after_bracket = line.strip_prefix('[').map(str::trim_start);
    if line.starts_with("PK\u{3}\u{4}") {
        Some("the input is a ZIP archive or a workbook; save it as CSV")
    } else if XML_START.is_match(line) {
        Some("the input is XML; a pacs.008 needs --account-map")
    } else if after_bracket.is_some_and(|rest| rest.is_empty() || rest.starts_with('{')) {
        Some("the input is a JSON array; write one object per line, as jq -c '.[]' does")
    } else {
        None
    }
}
