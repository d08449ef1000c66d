//! Escaping. Clients choose IDs and memos, so these never reach a terminal with raw control
//! characters.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Write};

use lanecast_protocol::BusinessDate;
use serde::Serialize;

/// Displays UTF-8 as a quoted and escaped string, and other bytes as `0x` and hex digits.
pub struct QuotedBytes<'a>(pub &'a [u8]);

impl fmt::Display for QuotedBytes<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match str::from_utf8(self.0) {
            Ok(text) => write!(formatter, "{text:?}"),
            Err(_) => write!(formatter, "0x{}", hex::encode(self.0)),
        }
    }
}

/// Displays a transaction ID as [`QuotedBytes`], and then its date if it has one.
pub struct QuotedId<'a>(pub &'a [u8]);

impl fmt::Display for QuotedId<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (date, id) = BusinessDate::split_id(self.0);
        QuotedBytes(id).fmt(formatter)?;
        date.map_or(Ok(()), |date| write!(formatter, " of {date}"))
    }
}

/// Replaces all but the first `character_count` characters of `text` with an ellipsis.
pub(crate) fn truncate_text(text: &str, character_count: usize) -> Cow<'_, str> {
    match text.char_indices().nth(character_count) {
        Some((index, _)) => format!("{}...", &text[..index]).into(),
        None => text.into(),
    }
}

/// Quotes the start of `text` for an error message.
pub(crate) fn quote_excerpt(text: &str) -> String {
    format!("{:?}", truncate_text(text, 64))
}

/// Returns whether `character` is a control character, a line separator or a bidirectional
/// override.
pub(crate) fn requires_escape(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Escapes the control characters in a message that may quote user input.
pub fn escape_message(message: &str) -> String {
    let mut escaped = String::with_capacity(message.len());
    for character in message.chars() {
        if requires_escape(character) {
            escaped.extend(character.escape_debug());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Compact JSON that also escapes the control characters that JSON allows to be raw.
struct EscapingFormatter;

impl serde_json::ser::Formatter for EscapingFormatter {
    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        output: &mut W,
        mut fragment: &str,
    ) -> io::Result<()> {
        while let Some((index, character)) =
            fragment.char_indices().find(|&(_, character)| requires_escape(character))
        {
            write!(output, "{}\\u{:04x}", &fragment[..index], u32::from(character))?;
            fragment = &fragment[index + character.len_utf8()..];
        }
        output.write_all(fragment.as_bytes())
    }
}

pub fn write_json_line(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    value
        .serialize(&mut serde_json::Serializer::with_formatter(&mut *output, EscapingFormatter))?;
    output.write_all(b"\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTROL_TEXT: &str = "é\u{1b}[2J\u{7f}\u{9b}\u{202e}\n";

    #[test]
    fn json_escapes_all_control_characters_and_round_trips() {
        let mut line = Vec::new();
        write_json_line(&mut line, &CONTROL_TEXT).unwrap();
        assert_eq!(line, "\"é\\u001b[2J\\u007f\\u009b\\u202e\\n\"\n".as_bytes());
        assert_eq!(serde_json::from_slice::<String>(&line).unwrap(), CONTROL_TEXT);
    }

    #[test]
    fn text_escapes_all_control_characters() {
        let expected = r"é\u{1b}[2J\u{7f}\u{9b}\u{202e}\n";
        assert_eq!(escape_message(CONTROL_TEXT), expected);
        assert_eq!(QuotedBytes(CONTROL_TEXT.as_bytes()).to_string(), format!("\"{expected}\""));
    }

    #[test]
    fn binary_bytes_differ_from_the_text_of_their_digits() {
        assert_eq!(QuotedBytes(b"\xff").to_string(), "0xff");
        assert_eq!(QuotedBytes(b"0xff").to_string(), "\"0xff\"");
    }
}
