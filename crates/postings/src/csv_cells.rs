//! Splits a CSV row into cells, by RFC 4180, with spaces allowed around a quoted cell.
//!
//! The `csv` crate accepts any quoting, so one missing quote would make the following payments
//! part of a memo. Here it is an error.

use std::io;

use crate::InputError;
use crate::line_reader::{LINE_BYTES_MAX, Line, LineError};
use crate::row_reader::build_error;

pub(crate) struct RowEnd {
    /// The first error of the row's lines.
    pub line_error: Option<LineError>,
    pub has_line_break: bool,
}

/// A quoted cell is followed by something other than a separator or the end of the line.
#[derive(Debug, thiserror::Error)]
#[error("text follows a closing quote; write a quote inside a quoted cell as two quotes")]
pub(crate) struct QuotingError;

#[derive(Default)]
pub(crate) struct Cells {
    text: String,
    /// The end of each finished cell in `text`.
    ends: Vec<usize>,
    is_quote_open: bool,
    /// The indexes of the finished cells that were quoted, in ascending order.
    quoted_indexes: Vec<usize>,
}

impl Cells {
    /// Reads the row that starts with `line`, and calls `read_line` while a quoted cell is open. After the outer
    /// error, the row's end is unknown.
    pub fn read_row(
        &mut self,
        line: &Line,
        separator: char,
        mut read_line: impl FnMut() -> io::Result<Option<Line>>,
    ) -> Result<Result<RowEnd, QuotingError>, InputError> {
        // The discarded part of the line may open a quoted cell.
        if line.error == Some(LineError::TooLong) {
            return Err(build_error(line, LineError::TooLong));
        }
        if let Err(error) = self.start_row(&line.text, separator) {
            return Ok(Err(error));
        }
        let (mut line_error, mut has_line_break) = (line.error, line.has_line_break);
        while self.is_quote_open {
            let next_line = read_line()?.filter(|next_line| {
                next_line.error != Some(LineError::TooLong)
                    && self.continue_row(&next_line.text, separator).is_ok()
                    && self.text.len() + self.get_count() <= LINE_BYTES_MAX
            });
            let message = "a quoted cell has no valid closing quote, so the row's end is unknown";
            let next_line = next_line.ok_or_else(|| build_error(line, message))?;
            (line_error, has_line_break) =
                (line_error.or(next_line.error), next_line.has_line_break);
        }
        Ok(Ok(RowEnd { line_error, has_line_break }))
    }

    /// Starts a new row with `line`.
    pub fn start_row(&mut self, line: &str, separator: char) -> Result<(), QuotingError> {
        self.text.clear();
        self.ends.clear();
        self.quoted_indexes.clear();
        self.is_quote_open = false;
        self.split_line(line, separator)
    }

    /// Continues the open quoted cell with a line feed and `line`.
    fn continue_row(&mut self, line: &str, separator: char) -> Result<(), QuotingError> {
        self.text.push('\n');
        self.split_line(line, separator)
    }

    fn split_line(&mut self, mut line: &str, separator: char) -> Result<(), QuotingError> {
        loop {
            if !self.is_quote_open
                && let Some(rest) = line.trim_start_matches(' ').strip_prefix('"')
            {
                (line, self.is_quote_open) = (rest, true);
            }
            // Each separator is ASCII.
            let terminator = if self.is_quote_open { b'"' } else { separator as u8 };
            let length = memchr::memchr(terminator, line.as_bytes()).unwrap_or(line.len());
            let (text, mut rest) = line.split_at(length);
            self.text.push_str(text);
            if self.is_quote_open {
                if let Some(rest) = rest.strip_prefix("\"\"") {
                    self.text.push('"');
                    line = rest;
                    continue;
                }
                let Some(after_quote) = rest.strip_prefix('"') else { return Ok(()) };
                (rest, self.is_quote_open) = (after_quote.trim_start_matches(' '), false);
                self.quoted_indexes.push(self.ends.len());
            }
            self.ends.push(self.text.len());
            match rest.bytes().next() {
                None => return Ok(()),
                Some(byte) if byte == separator as u8 => line = &rest[1..],
                Some(_) => return Err(QuotingError),
            }
        }
    }

    pub fn is_quote_open(&self) -> bool {
        self.is_quote_open
    }

    pub fn is_cell_quoted(&self, index: usize) -> bool {
        self.quoted_indexes.binary_search(&index).is_ok()
    }

    /// Returns the concatenation of all cells.
    pub fn get_text(&self) -> &str {
        &self.text
    }

    pub fn get_count(&self) -> usize {
        self.ends.len()
    }

    pub fn get_cell(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.text[start..self.ends[index]]
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.get_count()).map(|index| self.get_cell(index))
    }
}
