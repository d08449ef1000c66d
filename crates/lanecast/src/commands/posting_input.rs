//! Reads the postings of `lanecast submit` from JSON Lines.

use std::io::{self, BufRead, Read};

use lanecast_ledger::Operation;
use lanecast_protocol::Refusal;
use serde::Deserialize;

use super::output::Encoding;

/// Enough for the largest memo with every byte escaped.
const LINE_BYTES_MAX: usize = 256 << 10;

#[derive(Deserialize)]
#[serde(expecting = "a JSON object")]
struct PostingObject {
    transaction_id: String,
    transaction_id_encoding: Option<Encoding>,
    memo: Option<String>,
    memo_encoding: Option<Encoding>,
    #[serde(flatten)]
    operation: Operation,
}

/// The one field that is still reported for an invalid posting.
#[derive(Deserialize)]
struct IdObject {
    transaction_id: String,
}

/// One line that is not blank.
#[derive(Debug, PartialEq, Eq)]
pub struct InputLine {
    /// From 1.
    pub number: u64,
    /// The number of input bytes through this line.
    pub end_offset: u64,
    /// `None` if the line is invalid and has no readable ID.
    pub id: Option<Vec<u8>>,
    /// The payload, or the reason why the line is invalid.
    pub payload: Result<Vec<u8>, String>,
}

pub struct PostingReader<R> {
    input: R,
    line: Vec<u8>,
    line_count: u64,
    offset: u64,
}

impl<R: BufRead> PostingReader<R> {
    pub fn new(input: R) -> PostingReader<R> {
        PostingReader { input, line: Vec::new(), line_count: 0, offset: 0 }
    }

    /// Returns the next line as soon as it is complete, or `None` at the end of the input.
    pub fn read_line(&mut self) -> io::Result<Option<InputLine>> {
        loop {
            self.line.clear();
            let mut limited_input = self.input.by_ref().take(LINE_BYTES_MAX as u64 + 1);
            if limited_input.read_until(b'\n', &mut self.line)? == 0 {
                return Ok(None);
            }
            self.line_count += 1;
            self.offset += self.line.len() as u64;
            let line = self.line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.line);
            let posting = if self.line.len() > LINE_BYTES_MAX && !line.ends_with(b"\n") {
                self.offset += self.input.skip_until(b'\n')? as u64;
                Err(format!("the line has more than {LINE_BYTES_MAX} bytes"))
            } else if line.trim_ascii().is_empty() {
                continue;
            } else {
                parse_posting(line.trim_ascii_end())
            };
            let (id, payload) = match posting {
                Ok((id, payload)) => (Some(id), Ok(payload)),
                Err(error) => {
                    let object = serde_json::from_slice::<IdObject>(line).ok();
                    (object.map(|object| object.transaction_id.into_bytes()), Err(error))
                }
            };
            let (number, end_offset) = (self.line_count, self.offset);
            return Ok(Some(InputLine { number, end_offset, id, payload }));
        }
    }
}

/// Returns the ID and payload of `line`.
fn parse_posting(line: &[u8]) -> Result<(Vec<u8>, Vec<u8>), String> {
    let text = str::from_utf8(line).map_err(|error| format!("the line is not UTF-8: {error}"))?;
    let object: PostingObject = serde_json::from_str(text)
        .map_err(|error| error.to_string().replace(" at line 1 column ", " at column "))?;
    let id = decode_field("transaction_id", object.transaction_id, object.transaction_id_encoding)?;
    let memo = decode_field("memo", object.memo.unwrap_or_default(), object.memo_encoding)?;
    let mut payload = Vec::with_capacity(Operation::TRANSFER_BYTES + memo.len());
    object.operation.encode(&memo, &mut payload);
    Refusal::check_sizes(&id, &payload).map_err(|refusal| {
        format!("{refusal} (id_bytes={}, payload_bytes={})", id.len(), payload.len())
    })?;
    Ok((id, payload))
}

fn decode_field(name: &str, text: String, encoding: Option<Encoding>) -> Result<Vec<u8>, String> {
    match encoding {
        None => Ok(text.into_bytes()),
        Some(Encoding::Hex) => {
            hex::decode(text).map_err(|error| format!("{name} is not hexadecimal: {error}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_ledger::AccountId;

    use super::*;

    const TRANSFER_FIELDS: &str = r#""operation":"transfer","debit":1,"credit":2"#;

    fn format_line(fields: &str) -> String {
        format!("{{{TRANSFER_FIELDS},{fields}}}")
    }

    fn read_lines(input: &[u8]) -> Vec<InputLine> {
        let mut reader = PostingReader::new(input);
        std::iter::from_fn(|| reader.read_line().unwrap()).collect()
    }

    fn encode_transfer(memo: &[u8]) -> Vec<u8> {
        let mut payload = Vec::new();
        Operation::Transfer { debit: AccountId(1), credit: AccountId(2), amount: 5 }
            .encode(memo, &mut payload);
        payload
    }

    #[test]
    fn accepts_bom_crlf_blank_lines_and_a_missing_final_newline() {
        let line = format_line(r#""transaction_id":"a","amount":5,"memo":"é""#);
        let input = format!("\u{feff}{line}\r\n\r\n \t\n{line}");
        let lines = read_lines(input.as_bytes());
        assert_eq!(lines.iter().map(|line| line.number).collect::<Vec<_>>(), [1, 4]);
        assert_eq!(lines[1].end_offset, input.len() as u64);
        for line in lines {
            assert_eq!(line.id.unwrap(), b"a");
            assert_eq!(line.payload.unwrap(), encode_transfer("é".as_bytes()));
        }
    }

    #[test]
    fn decodes_hexadecimal_fields() {
        let line = format_line(
            r#""transaction_id":"ff","transaction_id_encoding":"hex","amount":5,"memo":"00fe","memo_encoding":"hex""#,
        );
        let expected = (vec![0xff], encode_transfer(&[0, 0xfe]));
        assert_eq!(parse_posting(line.as_bytes()), Ok(expected));
    }

    #[test]
    fn an_invalid_line_names_its_cause_and_the_next_line_is_read() {
        let long_memo =
            format!(r#""transaction_id":"a","amount":5,"memo":"{}""#, "x".repeat(40_000));
        let cases = [
            (format_line(r#""transaction_id":"a","amount":5.0"#).into_bytes(), "minor units"),
            (
                format_line(r#""transaction_id":"a","amount":5,"amount":6"#).into(),
                "duplicate field",
            ),
            (format_line(r#""transaction_id":"a","amount":5,"mem":"""#).into(), "unknown field"),
            (format_line(r#""amount":5"#).into(), "missing field `transaction_id`"),
            (format_line(r#""transaction_id":"","amount":5"#).into(), "id_bytes=0"),
            (format_line(&long_memo).into(), "payload_bytes=40025"),
            (b"[1]".into(), "a JSON object"),
            (b"\xff\xfe{".into(), "not UTF-8"),
            (vec![b'x'; 3 * LINE_BYTES_MAX], "more than 262144 bytes"),
        ];
        let valid_line = format_line(r#""transaction_id":"b","amount":5"#);
        for (invalid_line, expected) in cases {
            let lines = read_lines(&[&invalid_line, valid_line.as_bytes()].join(&b'\n'));
            let error = lines[0].payload.as_ref().unwrap_err();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
            assert_eq!((lines[1].number, &lines[1].payload), (2, &Ok(encode_transfer(b""))));
        }
    }
}
