use lanecast_postings::IdRow;

use super::*;

fn read_ids(input: &str, options: ReadOptions) -> Result<Vec<Row<IdRow>>, InputError> {
    let options = ReadOptions { is_for_cancellation: true, ..options };
    let mut reader = RowReader::open_ids(input.as_bytes(), options)?;
    std::iter::from_fn(|| reader.read_row().transpose()).collect()
}

#[test]
fn no_line_is_guessed_to_be_an_id_to_cancel() {
    for (input, expected) in [
        ("a\npay-12", "may be truncated"),
        ("transaction_id,transaction_id_date\na,2026-03-3", "may be truncated"),
        ("a\n b\n", "surrounding spaces"),
        ("transaction_id\nb \n", "surrounding spaces"),
        ("a\n\"b\"\n", "is quoted"),
        ("a\n0xff01\n", "binary ID"),
        ("a\nOpen payments\n", "may be a title"),
    ] {
        assert_invalid(
            read_ids(input, ReadOptions::default()).unwrap().last().unwrap(),
            2,
            expected,
        );
    }
    let options = ReadOptions { default_id_date: "2026-03-31".parse().ok(), ..Default::default() };
    let rows = read_ids("transaction_id,transaction_id_date\na,", options).unwrap();
    assert_invalid(&rows[0], 2, "may be truncated");
    let options = ReadOptions { trusts_ids: true, trusts_last_row: true, ..Default::default() };
    assert!(read_ids("0xff01\na b", options).unwrap().iter().all(|row| row.content.is_ok()));
}

#[test]
fn xml_without_a_declaration_is_no_list() {
    for input in ["<Envelope>\n<Id>a</Id>\n", "<!-- note -->\n", "<s:Body xmlns:s=\"x\">\n"] {
        let error = read_ids(input, ReadOptions::default()).unwrap_err();
        assert!(error.to_string().contains("is XML"), "{error}");
    }
    assert!(read_ids("<a1@example.com>\n", ReadOptions::default()).unwrap()[0].content.is_ok());
}

#[test]
fn reading_stops_inside_an_oversized_line() {
    for (prefix, read_bytes_max) in [("", 32 << 20), ("transaction_id\n", 1 << 20)] {
        let mut rest = std::io::Read::take(std::io::repeat(b'a'), 64 << 20);
        let input = std::io::Read::chain(prefix.as_bytes(), &mut rest);
        let outcome = RowReader::open_ids(input, ReadOptions::default())
            .and_then(|mut reader| reader.read_row());
        assert!(outcome.unwrap_err().to_string().contains("more than 262144 bytes"));
        assert!((64 << 20) - rest.limit() < read_bytes_max, "unread_bytes={}", rest.limit());
    }
}
