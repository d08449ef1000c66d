use std::io::{self, Read};

use lanecast_postings::Encoding;

use super::*;

/// Each format's text, with the line number of its first row. `?` stands for a malformed sequence.
fn build_templates(last_id: &str) -> [(String, u64); 2] {
    let ids = ["a?", "a?", last_id];
    let json_rows = ids.map(|id| {
        let fields = r#""operation":"transfer","debit":1,"credit":2,"amount":5"#;
        format!("{{{fields},\"transaction_id\":\"{id}\"}}\n")
    });
    let csv_rows = ids.map(|id| format!("1,2,5,{id}\n")).concat();
    [(json_rows.concat(), 1), (format!("debit,credit,amount,transaction_id\n{csv_rows}"), 2)]
}

struct ChunkReader<'a>(std::slice::Chunks<'a, u8>);

impl Read for ChunkReader<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.0.next().unwrap_or_default().read(output)
    }
}

#[track_caller]
fn assert_only_last_row_valid(input: &[u8], label: &str, first_line_number: u64, last_id: &str) {
    for chunk_bytes in [1, 2, 3, 5, input.len()] {
        let encoding = Encoding::for_label(label.as_bytes());
        let options = ReadOptions { encoding, trusts_ids: true, ..Default::default() };
        let mut reader =
            RowReader::open_postings(ChunkReader(input.chunks(chunk_bytes)), options).unwrap();
        let rows = Vec::from_iter(std::iter::from_fn(|| reader.read_row().unwrap()));
        assert_eq!(rows.len(), 3, "chunk_bytes={chunk_bytes}");
        assert_invalid(&rows[0], first_line_number, "--encoding");
        assert_invalid(&rows[1], first_line_number + 1, "--encoding");
        assert_eq!(rows[2].content, Ok(build_transfer(last_id, 5, "")));
    }
}

#[test]
fn an_unpaired_utf16_surrogate_invalidates_only_its_row() {
    let last_id = "a\u{fffd}\u{1f600}";
    for (template, line_number) in build_templates(last_id) {
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            let mut surrogates = [0xd800, 0xdc01].into_iter();
            let units = (std::iter::once(0xfeff).chain(template.encode_utf16())).map(|unit| {
                if unit == u16::from(b'?') { surrogates.next().unwrap() } else { unit }
            });
            let input = Vec::from_iter(units.flat_map(encode_unit));
            assert_only_last_row_valid(&input, "", line_number, last_id);
        }
    }
}

#[test]
fn a_byte_outside_the_named_encoding_invalidates_only_its_row() {
    // A byte-order mark overrides the label.
    for (label, prefix) in [("shift_jis", ""), ("windows-1253", ""), ("windows-1252", "\u{feff}")] {
        for (template, line_number) in build_templates("b") {
            let bytes = prefix.bytes().chain(template.bytes());
            let input = Vec::from_iter(bytes.map(|byte| if byte == b'?' { 0xff } else { byte }));
            assert_only_last_row_valid(&input, label, line_number, "b");
        }
    }
}

#[test]
fn an_id_that_ends_inside_a_character_is_invalid() {
    for input in [&b"\xff\xfea\0b"[..], b"\xff\xfea\0\x00\xd8", b"a\xc3", b"\xef\xbb"] {
        let mut reader = RowReader::open_ids(input, ReadOptions::default()).unwrap();
        assert_invalid(&reader.read_row().unwrap().unwrap(), 1, "--encoding");
        assert_eq!(reader.read_row().unwrap(), None);
    }
}
