//! Splits a stream into lines of limited length. LF, CRLF and CR each end a line.

use std::io::{self, BufRead, BufReader};

/// Enough for the largest memo with every byte escaped.
pub(crate) const LINE_BYTES_MAX: usize = 256 << 10;
/// Reading stops instead of skipping more than about this much of an oversized line.
const SKIPPED_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum LineError {
    #[error("the line has more than {LINE_BYTES_MAX} bytes")]
    TooLong,
    #[error(
        "the line is not UTF-8 or other decodable text; save the file as UTF-8, or name its \
         encoding with --encoding"
    )]
    NotUtf8,
}

pub(crate) struct Line {
    /// From 1.
    pub number: u64,
    /// Without the line break. After an `error`, it is truncated or has replacement characters.
    pub text: String,
    pub error: Option<LineError>,
    pub has_line_break: bool,
}

pub(crate) struct LineReader<R> {
    input: R,
    line_count: u64,
    is_after_carriage_return: bool,
    /// Whether the rest of an oversized line is unread.
    is_inside_line: bool,
}

impl<R> LineReader<BufReader<R>> {
    /// Returns whether `read_line` needs no further input.
    pub fn has_buffered_line(&self) -> bool {
        let buffer = self.input.buffer();
        let start = usize::from(self.is_after_carriage_return && buffer.starts_with(b"\n"));
        memchr::memchr2(b'\n', b'\r', &buffer[start..]).is_some()
    }
}

impl<R: BufRead> LineReader<R> {
    pub fn new(input: R) -> LineReader<R> {
        LineReader { input, line_count: 0, is_after_carriage_return: false, is_inside_line: false }
    }

    /// Returns the next line as soon as it is complete or oversized, or `None` at the end of the input.
    pub fn read_line(&mut self) -> io::Result<Option<Line>> {
        let mut skipped_bytes = 0;
        while self.is_inside_line {
            skipped_bytes += self.read_line_bytes()?.0.len();
            if skipped_bytes > SKIPPED_BYTES_MAX {
                let message = format!("line {}: {}", self.line_count, LineError::TooLong);
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let (bytes, has_line_break) = self.read_line_bytes()?;
        if bytes.is_empty() && !has_line_break {
            return Ok(None);
        }
        let length_error = (bytes.len() > LINE_BYTES_MAX).then_some(LineError::TooLong);
        let (mut text, encoding_error) = match String::from_utf8(bytes) {
            Ok(text) => (text, None),
            Err(error) => {
                (String::from_utf8_lossy(error.as_bytes()).into(), Some(LineError::NotUtf8))
            }
        };
        // Concatenated files have a byte-order mark on a later line too.
        if text.starts_with('\u{feff}') {
            text.remove(0);
        }
        self.line_count += 1;
        let error = length_error.or(encoding_error);
        Ok(Some(Line { number: self.line_count, text, error, has_line_break }))
    }

    /// Consumes a line, or its start if that has over `LINE_BYTES_MAX` bytes. Returns at most one more than
    /// that, and whether a line break followed.
    fn read_line_bytes(&mut self) -> io::Result<(Vec<u8>, bool)> {
        let mut bytes = Vec::new();
        self.is_inside_line = false;
        loop {
            let buffer = match self.input.fill_buf() {
                Ok([]) => return Ok((bytes, false)),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                buffer => buffer?,
            };
            if std::mem::take(&mut self.is_after_carriage_return) && buffer[0] == b'\n' {
                self.input.consume(1);
                continue;
            }
            let break_index = memchr::memchr2(b'\n', b'\r', buffer);
            let length = break_index.unwrap_or(buffer.len());
            bytes.extend_from_slice(&buffer[..length.min(LINE_BYTES_MAX + 1 - bytes.len())]);
            if break_index.is_some() {
                self.is_after_carriage_return = buffer[length] == b'\r';
                self.input.consume(length + 1);
                return Ok((bytes, true));
            }
            self.input.consume(length);
            if bytes.len() > LINE_BYTES_MAX {
                self.is_inside_line = true;
                return Ok((bytes, false));
            }
        }
    }
}
