use lanecast_postings::{Encoding, MajorUnits};

use super::*;

const HEADER: &str = "transaction_id,debit,credit,amount,memo\n";
const CLEAN: &str =
    "transaction_id,debit,credit,amount,memo\na,1,2,1250,\"x, \"\"é\"\"\ny\"\nb,1,2,7,\n";

#[test]
fn a_file_as_people_save_it_gives_the_same_postings() {
    let expected = [build_transfer("a", 1250, "x, \"é\"\ny"), build_transfer("b", 7, "")];
    let replace_separator =
        |separator: &str| CLEAN.replace(',', separator).replace(&format!("x{separator} "), "x, ");
    let variants = [
        CLEAN.to_owned(),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace(HEADER, "Transaction ID ,DEBIT,Credit,\"amount\",Memo\n"),
        format!("\u{feff}Payments, \"March\n\nsep=,\n{CLEAN},,,,\n \n"),
        replace_separator(";"),
        replace_separator("\t"),
        replace_separator("|"),
        replace_separator(" , "),
        ",memo,amount,credit,debit,,operation,transaction_id,\n\
         ,\"x, \"\"é\"\"\ny\",1250,2,1,,Transfer,a,\n,,7,2,1,,transfer,b,\n"
            .to_owned(),
        CLEAN.replace("b,1,2,7,", "\u{feff}transaction_id,credit,debit,amount\nb,2,1,7"),
    ];
    for variant in variants {
        assert_eq!(read_postings(&variant, ReadOptions::default()), expected, "{variant:?}");
    }
    let with_bom = format!("\u{feff}{CLEAN}");
    let utf16: Vec<u8> = with_bom.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_postings(&utf16, ReadOptions::default()), expected);

    let encoding = Encoding::for_label(b"windows-1252");
    let legacy = encoding.unwrap().encode(CLEAN).0;
    assert_invalid(&read_rows(&legacy)[0], 2, "--encoding");
    for input in [&legacy, with_bom.as_bytes(), &utf16] {
        assert_eq!(read_postings(input, ReadOptions { encoding, ..Default::default() }), expected);
    }
}

#[test]
fn an_invalid_row_names_its_line_and_cause_and_the_next_row_is_read() {
    let amounts = ["12.50", "1250.00", "1.250", "\"1,250\"", "1 250", "1.25E+03", "-5", "+5", "$5"];
    let amount_cases = amounts.map(|amount| (format!("c,1,2,{amount},"), "minor units"));
    let other_cases = [
        ("c,1,2,18446744073709551616,", "minor units"),
        ("c,1,2,,", "missing field `amount`"),
        ("c,1,2,1,250,", "cell_count=6"),
        ("c,1,250,1001", "cell_count=4"),
        ("c,1,2,\"1\"250,", "closing quote"),
        ("c,1,1234567890123450,5,", "rounded to 15 digits"),
    ];
    for (row, expected) in
        amount_cases.into_iter().chain(other_cases.map(|(text, expected)| (text.into(), expected)))
    {
        let rows = read_rows(format!("{CLEAN}{row}\nd,1,2,3,\n"));
        assert_invalid(&rows[2], 5, expected);
        assert_eq!(rows[3], Row { line_number: 6, content: Ok(build_transfer("d", 3, "")) });
    }
}

#[test]
fn an_id_that_a_spreadsheet_has_altered_is_refused_unless_trusted() {
    let altered_ids = [
        "1.23457E+17",
        "1,23457E+17",
        "1E+15",
        "1001.0",
        "1,234,567",
        "123456789012345000",
        "2-Mar",
        "Mar-26",
        "3/2/2026",
        "#NAME?",
        "########",
        "'00123",
        "=A1",
        "TRUE",
        "Total",
        "a\u{200b}",
    ];
    for id in altered_ids {
        let input = format!("{HEADER}\"{id}\",1,2,5,\n");
        assert_invalid(&read_rows(&input)[0], 2, "--trust-ids");
        let options = ReadOptions { trusts_ids: true, ..ReadOptions::default() };
        assert_eq!(read_postings(&input, options), [build_transfer(id, 5, "")]);
    }
    // The first ID has 16 significant digits, so the second was not rounded.
    let ids =
        ["2026033100000009", "2026033100000010", "00123", "1e10", "2026-03-31-7", "mar-2026-1"];
    let input = HEADER.to_owned() + &ids.map(|id| format!("{id},1,2,5,\n")).concat();
    assert_eq!(
        read_postings(input, ReadOptions::default()),
        ids.map(|id| build_transfer(id, 5, ""))
    );
}

#[test]
fn no_prefix_of_a_file_yields_another_payment() {
    let inputs = [
        "transaction_id,debit,credit,amount\npay-10,1,2,1250\n",
        "amount,debit,credit,transaction_id\n1250,1,2,pay-10\n",
        "transaction_id,debit,credit,amount\npay-10,1,2,\"1250\"\n",
    ];
    let expected = [build_transfer("pay-10", 1250, "")];
    for input in inputs {
        for length in 0..=input.len() {
            let rows = try_read_rows(&input.as_bytes()[..length], ReadOptions::default());
            for posting in rows.into_iter().flatten().flat_map(|row| row.content) {
                assert_eq!(posting, expected[0], "length={length}");
            }
        }
        let options = ReadOptions { trusts_last_row: true, ..ReadOptions::default() };
        assert_eq!(read_postings(input.trim_end(), options), expected);
    }
    assert_invalid(&read_rows(inputs[0].trim_end())[0], 2, "may be truncated");
    assert_eq!(read_postings(inputs[2].trim_end(), ReadOptions::default()), expected);
}

#[test]
fn a_row_that_is_cut_within_its_memo_is_invalid() {
    let input = format!("{HEADER}a,1,2,1250,invoice 1234\n");
    let rows = read_rows(&input[..input.len() - 3]);
    assert_invalid(&rows[0], 2, "without a line break, so memo \"invoice 12\" may be truncated");
    assert_invalid(&rows[0], 2, "add a line break or pass --trust-last-row");
    let options = ReadOptions { trusts_last_row: true, ..ReadOptions::default() };
    let expected = read_postings(CLEAN, ReadOptions::default());
    assert_eq!(read_postings(CLEAN.trim_end(), options), expected);
}

/// Each row has whether it is accepted without its line break.
#[test]
fn a_row_without_a_line_break_is_accepted_only_if_its_last_cell_cannot_be_cut() {
    let transfers = [
        ("memo", "a,1,2,5,invoice 1234", false),
        ("memo", "a,1,2,5,", false),
        ("memo", r#"a,1,2,5,"""x"" and ""y""""#, false),
        ("operation", "a,1,2,5,transfer", true),
        ("legs", "a,1,2,5,", true),
        ("count", "a,1,2,5,", true),
        ("memo,", "a,1,2,5,rent,", true),
        ("memo,memo_encoding", "a,1,2,5,0xff,hex", true),
        ("memo,memo_encoding", "a,1,2,5,'=1,apostrophe", true),
        ("memo,memo_encoding", "a,1,2,5,rent,", true),
        ("memo,memo_encoding", "a,1,2,5,cafe,", false),
        ("transaction_id_encoding", "ff,1,2,5,hex", true),
        ("transaction_id_encoding", "pay-1,1,2,5,", true),
    ];
    let transfers = transfers.map(|(columns, row, is_accepted)| {
        (format!("transaction_id,debit,credit,amount,{columns}"), row, is_accepted)
    });
    let legs = r#"a,multi_transfer,"[{""debit"":1,""credit"":2,""amount"":5}]""#;
    let interest_header = "transaction_id,operation,rate_ppb,funding_account,business_date";
    let others = [
        ("debit,credit,amount,transaction_id".into(), r#"1,2,5,"a""b""#, false),
        ("transaction_id,operation,legs".into(), legs, true),
        (interest_header.into(), "a,interest_run,5,1,2026-03-31", true),
    ];
    for (header, row, is_accepted) in transfers.into_iter().chain(others) {
        let expected = read_postings(format!("{header}\n{row}\n"), ReadOptions::default());
        for length in 0..=row.len() {
            let input = format!("{header}\n{}", &row[..length]);
            let rows = try_read_rows(input.as_bytes(), ReadOptions::default());
            let postings = Vec::from_iter(rows.into_iter().flatten().flat_map(|row| row.content));
            assert!(postings.is_empty() || postings == expected, "{input}");
            assert!(length < row.len() || postings.is_empty() != is_accepted, "{input}");
        }
    }
}

#[test]
fn an_ambiguous_file_stops_the_reader() {
    let cases = [
        ("a,1,2,5\n".to_owned(), "line 1: expected a JSON object, or a CSV header"),
        ("[{\"transaction_id\":\"a\"}]".into(), "JSON array"),
        ("transaction_id,debit,credit,Amount (EUR)\n".into(), "no column amount"),
        ("transaction_id,debit,credit,amount,Amount\n".into(), "amount twice"),
        ("transaction_id,debit,credit,amount,mem\n".into(), "name the memo column"),
        (
            "transaction_id,debit,credit,amount,memo,Currency\n".into(),
            "unknown columns \"Currency\"",
        ),
        (format!("a,1,2,5,\n{HEADER}"), "line 1: a posting is above the header"),
        (format!("{HEADER}a,1,2,5,\"x\nb,1,2,5,y\n"), "line 2: a quoted cell"),
        (format!("{HEADER}a,1,2,5,\"x\nb,1,2,5,\"y\"\n"), "line 2: a quoted cell"),
        (format!("{HEADER}a,1,2,5,\"{}\"\n", "x\n".repeat(1 << 18)), "line 2: a quoted cell"),
    ];
    for (input, expected) in cases {
        let error =
            try_read_rows(input.as_bytes(), ReadOptions::default()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn ids_are_read_from_a_list_or_from_any_file_with_their_field() {
    let json = "{\"transaction_id\":\"a\",\"status\":\"unknown\"}\n{\"transaction_id\":\"b\"}";
    for input in ["a\r\n\r\n b", "Transaction ID\na\nb\n", CLEAN, json] {
        let mut reader = RowReader::open_ids(input.as_bytes(), ReadOptions::default()).unwrap();
        let ids =
            std::iter::from_fn(|| reader.read_row().unwrap()).map(|row| row.content.unwrap().id);
        assert_eq!(ids.collect::<Vec<_>>(), [b"a", b"b"], "{input:?}");
    }
    assert!(RowReader::open_ids(&b"id;amount\na;5\n"[..], ReadOptions::default()).is_err());
}

#[test]
fn unknown_and_unnamed_columns_are_ignored_only_on_request() {
    let named = "transaction_id,debit,credit,amount,memo,Status\na,1,2,5,,CANCELLED\n";
    let unnamed = named.replace("Status", "");
    assert!(try_read_rows(named.as_bytes(), ReadOptions::default()).is_err());
    assert_invalid(&read_rows(&unnamed)[0], 2, "column 6 has no name");
    for input in [named, &unnamed] {
        let options = ReadOptions { ignores_unknown_fields: true, ..ReadOptions::default() };
        assert_eq!(read_postings(input, options), [build_transfer("a", 5, "")]);
    }
}

#[test]
fn major_units_are_converted_exactly_or_refused() {
    let cases = [
        ("100", 2, None, Ok(10_000)),
        ("12.5", 2, None, Ok(1250)),
        ("12,50", 2, None, Ok(1250)),
        ("184467440737095516.15", 2, None, Ok(u64::MAX)),
        ("0.250", 3, None, Ok(250)),
        ("1.250", 3, Some('.'), Ok(1250)),
        ("1.250", 3, None, Err("--decimal-separator")),
        ("1.250", 3, Some(','), Err("not a number")),
        ("1.000", 2, None, Err("more than 2 decimal places")),
        ("1.0", 0, None, Err("more than 0 decimal places")),
        ("1,250.00", 2, None, Err("not a number")),
        ("12.", 2, None, Err("not a number")),
        ("-1", 2, None, Err("not a number")),
        ("184467440737095516.16", 2, None, Err("exceeds")),
    ];
    for (text, decimal_places, decimal_separator, expected) in cases {
        let major_units = Some(MajorUnits { decimal_places, decimal_separator });
        let options = ReadOptions { major_units, ..ReadOptions::default() };
        let rows =
            try_read_rows(format!("{HEADER}a,1,2,\"{text}\",\n").as_bytes(), options).unwrap();
        match expected {
            Ok(amount) => assert_eq!(rows[0].content, Ok(build_transfer("a", amount, ""))),
            Err(message) => assert_invalid(&rows[0], 2, message),
        }
    }
}

#[test]
fn major_units_apply_to_legs_and_limits() {
    let template = r#"{"transaction_id":"a","operation":"set_limit","account":1,"overdraft_limit":N}
{"transaction_id":"b","operation":"multi_transfer","legs":[{"debit":1,"credit":2,"amount":N}]}
{"transaction_id":"c","operation":"open_accounts","first":1,"count":2,"owner":3,"overdraft_limit":N}"#;
    let major_units = Some(MajorUnits { decimal_places: 2, decimal_separator: None });
    assert_eq!(
        read_postings(
            template.replace('N', "12.5"),
            ReadOptions { major_units, ..Default::default() }
        ),
        read_postings(template.replace('N', "1250"), ReadOptions::default())
    );
}

#[test]
fn a_row_above_the_header_is_never_taken_for_a_title() {
    for row in ["a,1,2,5,\"x\ny\"", "a,1,2,5", "a;1;2;5;x", "a,1,2,12.50,x", "a,set_limit,1,9.50"] {
        let input = format!("{row}\n{HEADER}b,1,2,7,\n");
        let error = RowReader::open_postings(input.as_bytes(), ReadOptions::default()).err();
        let message = error.expect(row).to_string();
        assert!(message.starts_with("line 1: a posting is above the header"), "{message}");
    }
    for input in ["a\ntransaction_id\nb\n", "a,x y\ntransaction_id,note\nb,z\n"] {
        let error = RowReader::open_ids(input.as_bytes(), ReadOptions::default()).err();
        assert!(error.unwrap().to_string().starts_with("line 1: an ID is above the header"));
    }
}

#[test]
fn a_currency_symbol_is_part_of_a_column_name() {
    for name in ["Amount (€)", "Amount ($)", "£ amount", "Amount (฿)"] {
        let input = CLEAN.replace("amount", name);
        let error = RowReader::open_postings(input.as_bytes(), ReadOptions::default()).err();
        assert!(error.expect(name).to_string().contains("no column amount"), "name={name}");
    }
}

#[test]
fn a_header_after_a_pause_still_sets_the_format() {
    for rest in ["b\n", "memo;transaction_id\nx;b\n", "{\"transaction_id\":\"b\"}\n"] {
        let input = std::io::Read::chain(&b"first\r\n"[..], rest.as_bytes());
        let mut reader = RowReader::open_id_stream(input, ReadOptions::default(), || true).unwrap();
        let ids =
            std::iter::from_fn(|| reader.read_row().unwrap()).map(|row| row.content.unwrap().id);
        assert_eq!(ids.collect::<Vec<_>>(), [&b"first"[..], b"b"], "rest={rest:?}");
    }
}

#[test]
fn a_pause_after_every_id_keeps_the_list_format() {
    let ids = Vec::from_iter((0..40).map(|index| format!("id-{index}").into_bytes()));
    let input =
        ids.iter().fold(Box::new(std::io::empty()) as Box<dyn std::io::Read>, |input, id| {
            Box::new(std::io::Read::chain(input, std::io::Cursor::new([id, &b"\n"[..]].concat())))
        });
    let mut reader = RowReader::open_id_stream(input, ReadOptions::default(), || true).unwrap();
    let rows = std::iter::from_fn(|| reader.read_row().unwrap());
    assert_eq!(Vec::from_iter(rows.map(|row| row.content.unwrap().id)), ids);
}
