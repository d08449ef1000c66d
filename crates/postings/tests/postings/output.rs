use lanecast_postings::{
    CsvWriter, IntegerStyle, Record, TRANSACTION_COLUMNS, parse_json_posting, write_json_line,
};
use lanecast_protocol::{ClientId, Position, ResultCode, Transaction};
use serde_json::{Value, json};

use super::*;

fn build_record(posting: &Posting) -> Record<'_> {
    let Posting { id, payload } = posting;
    let transaction = Transaction { client_id: ClientId(1), id, payload };
    let time = lanecast_protocol::CommitTime::from_unix_ms(1_774_976_400_250);
    Record::from_transaction(Position(3), transaction, ResultCode::SUCCESS, time)
}

fn write_csv(posting: &Posting) -> Vec<u8> {
    let mut output = Vec::new();
    let mut writer = CsvWriter::new(&mut output, TRANSACTION_COLUMNS).unwrap();
    writer.write_record(&build_record(posting)).unwrap();
    drop(writer);
    output
}

#[test]
fn user_text_stays_text_in_csv_and_is_read_back_unchanged() {
    let prefixed = [
        "=1+1",
        "+1",
        "-x",
        "@SUM(A1)",
        " a",
        "a ",
        "'a",
        "007",
        "123456789012",
        "1e5",
        "1/2",
        "2-Mar",
        "March 2026",
        "12:30",
        "5%",
        "$5",
        "true",
        "#N/A",
    ];
    let unchanged = ["pay-1", "1001", "may", "123e4567-e89b-12d3", "a,\"b\"; d", "0xff", "é"];
    let binary: [&[u8]; 6] =
        ["a\n\u{feff}".as_bytes(), b"\xff", b"\x1b[2J", b"\r=1", b"a;=1", b"\t=1"];
    let cases = (prefixed.map(|text| (text.as_bytes(), format!("'{text}"))).into_iter())
        .chain(unchanged.map(|text| (text.as_bytes(), text.to_owned())))
        .chain(binary.map(|bytes| (bytes, format!("0x{}", hex::encode(bytes)))));
    for (bytes, expected) in cases {
        let posting = build_transfer(bytes, 5, bytes);
        let output = write_csv(&posting);
        let cells = csv::Reader::from_reader(&output[..]).records().next().unwrap().unwrap();
        assert_eq!([&cells[2], &cells[8]], [&expected; 2]);
        assert_eq!(read_postings(output, ReadOptions::default()), [posting]);
    }
}

#[test]
fn a_line_break_requires_an_apostrophe_only_in_an_id() {
    let posting = build_transfer("a\nb", 5, "a\nb");
    let output = write_csv(&posting);
    let cells = csv::Reader::from_reader(&output[..]).records().next().unwrap().unwrap();
    assert_eq!([&cells[2], &cells[8]], ["'a\nb", "a\nb"]);
    assert_eq!(read_postings(output, ReadOptions::default()), [posting]);
}

#[test]
fn another_clients_row_of_an_export_is_invalid() {
    let options = ReadOptions { client_id: Some(ClientId(2)), ..ReadOptions::default() };
    let rows = try_read_rows(&write_csv(&build_transfer("a", 5, "")), options).unwrap();
    assert_invalid(&rows[0], 2, "client_id \"1\", not 2");
}

#[test]
fn every_operation_agrees_with_the_ledger_and_round_trips_in_every_form() {
    let leg = json!({"debit": 1, "credit": u64::MAX, "amount": 3});
    let operations = [
        json!({"operation": "open_accounts", "first": 1, "count": 2, "owner": 3, "overdraft_limit": 4}),
        json!({"operation": "transfer", "debit": 1, "credit": u64::MAX, "amount": 3}),
        json!({"operation": "multi_transfer", "legs": [leg, leg]}),
        json!({"operation": "set_limit", "account": 1, "overdraft_limit": 2}),
        json!({"operation": "interest_run", "rate_ppb": -1, "business_date": "2026-03-31", "funding_account": 2}),
    ];
    for mut object in operations {
        let operation = serde_json::from_value(object.clone()).unwrap();
        let expected = [Posting::new(b"a".into(), &operation, b"").unwrap()];
        object["transaction_id"] = "a".into();
        assert_eq!(parse_json_posting(&object.to_string()).unwrap(), expected[0]);
        assert_eq!(read_postings(write_csv(&expected[0]), ReadOptions::default()), expected);
        for style in [IntegerStyle::Number, IntegerStyle::String] {
            let line = serde_json::to_vec(&build_record(&expected[0]).into_json(style)).unwrap();
            let options = ReadOptions { ignores_unknown_fields: true, ..ReadOptions::default() };
            assert_eq!(read_postings(line, options), expected);
        }
    }
}

#[test]
fn every_documented_operation_round_trips_in_every_form() {
    let documentation = include_str!("../../../../docs/ledger.md");
    let lines = documentation.lines().filter(|line| line.starts_with("{\"operation\""));
    let formulas = ["=1+1", "a;=1"].map(|reason| {
        json!({"operation": "move_balance", "debit": 1, "credit": 2, "amount": 3, "reason": reason})
    });
    let objects =
        Vec::from_iter(lines.map(|line| serde_json::from_str(line).unwrap()).chain(formulas));
    assert_eq!(objects.len(), 18);
    for mut object in objects {
        (object["transaction_id"], object["memo"]) = ("a".into(), "rent".into());
        let expected = [parse_json_posting(&object.to_string()).unwrap()];
        let mut row = json!(build_record(&expected[0]).into_json(IntegerStyle::Number));
        let added_keys = ["position", "client_id", "result", "time"];
        row.as_object_mut().unwrap().retain(|key, _| !added_keys.contains(&key.as_str()));
        assert_eq!(row, object);
        let csv = String::from_utf8(write_csv(&expected[0])).unwrap();
        assert!(!csv.contains(",=1") && !csv.contains(";=1"), "{csv}");
        assert_eq!(read_postings(csv, ReadOptions::default()), expected);
    }
}

#[test]
fn a_column_of_a_later_operation_is_refused_or_ignored_in_a_transfer() {
    let input = "transaction_id,operation,debit,credit,amount,currency\na,transfer,1,2,5,EUR\n";
    assert_invalid(&read_rows(input)[0], 2, "unknown field `currency` in transfer");
    let options = ReadOptions { ignores_unknown_fields: true, ..ReadOptions::default() };
    assert_eq!(read_postings(input, options), [build_transfer("a", 5, "")]);
}

#[test]
fn a_last_row_that_may_have_lost_its_currency_is_invalid() {
    let input = "transaction_id,operation,first,count,owner,overdraft_limit,currency\na,open_accounts,1,1,1,0,";
    assert_invalid(&read_rows(input)[0], 2, "may be truncated");
    assert_invalid(&read_rows(format!("{input}EU"))[0], 2, "not three letters");
    assert!(read_rows(format!("{input}eur"))[0].content.is_ok());
}

#[test]
fn the_string_style_quotes_only_64_bit_integers() {
    let posting = build_transfer([0xff], u64::MAX, "ff");
    let actual: Value = json!(build_record(&posting).into_json(IntegerStyle::String));
    let expected = json!({"position": "3", "client_id": 1, "transaction_id": "ff",
        "transaction_id_encoding": "hex", "result": "posted", "operation": "transfer",
        "debit": "1", "credit": "2", "amount": "18446744073709551615", "memo": "ff",
        "time": "2026-03-31T17:00:00.250Z"});
    assert_eq!(actual, expected);
}

#[test]
fn an_exported_account_that_looks_rounded_is_valid_until_another_program_saves_it() {
    let (debit, credit) = (AccountId(4_000_000_000_000_010), AccountId(10_u64.pow(19)));
    let operation = Operation::Transfer { debit, credit, amount: 5 };
    let posting = Posting::new(b"a".into(), &operation, b"").unwrap();
    let output = write_csv(&posting);
    assert_eq!(read_postings(&output, ReadOptions::default()), [posting]);
    for style in [csv::QuoteStyle::Necessary, csv::QuoteStyle::NonNumeric, csv::QuoteStyle::Always]
    {
        let mut writer = csv::WriterBuilder::new().quote_style(style).from_writer(Vec::new());
        for cells in csv::ReaderBuilder::new().has_headers(false).from_reader(&output[..]).records()
        {
            writer.write_record(&cells.unwrap()).unwrap();
        }
        let rows = read_rows(writer.into_inner().unwrap());
        assert_invalid(&rows[0], 2, "\"4000000000000010\" looks like a number rounded");
    }
}

#[test]
fn date_of_an_id_has_its_own_field_and_is_read_back() {
    let date: lanecast_protocol::BusinessDate = "2026-03-31".parse().unwrap();
    let undated = build_transfer("007", 5, "");
    let posting = Posting { id: date.scope_id(&undated.id), ..undated };
    let json = json!(build_record(&posting).into_json(IntegerStyle::String));
    assert_eq!([&json["transaction_id"], &json["transaction_id_date"]], ["007", "2026-03-31"]);
    let csv = String::from_utf8(write_csv(&posting)).unwrap();
    assert_eq!(read_postings(&csv, ReadOptions::default()), [posting]);

    let parse_date = |date: &str| {
        let fields =
            r#""transaction_id":"a","operation":"transfer","debit":1,"credit":2,"amount":5"#;
        let posting = parse_json_posting(&format!(r#"{{{fields},"transaction_id_date":{date}}}"#));
        posting.map(|posting| posting.id).map_err(|invalid| invalid.field)
    };
    assert_eq!(parse_date("null"), Ok(b"a".to_vec()));
    for date in [r#""2026-02-29""#, r#""31/03/2026""#, r#""26-03-31""#, r#""""#, "20260331"] {
        assert_eq!(parse_date(date), Err(Some("transaction_id_date")), "date={date}");
    }
}

#[test]
fn a_formula_after_a_line_feed_or_tab_is_encoded() {
    for text in ["rent\n=1+1\nmarch", "rent\t=1+1", "a\n \"@b"] {
        let posting = build_transfer(text, 5, text);
        let csv = String::from_utf8(write_csv(&posting)).unwrap();
        assert!(!csv.contains(['=', '@']), "{csv}");
        assert_eq!(read_postings(csv, ReadOptions::default()), [posting]);
    }
}

#[test]
fn every_row_of_an_export_is_read_back_but_a_control_record() {
    let objects = [
        json!({"operation": "move_balance", "debit": 1, "credit": 2, "amount": 3, "reason": ""}),
        json!({"operation": "open_accounts", "first": 1, "count": 1, "owner": 1, "overdraft_limit": 0, "currency": "NAN"}),
    ];
    let mut expected = Vec::from(objects.map(|mut object| {
        object["transaction_id"] = "a".into();
        parse_json_posting(&object.to_string()).unwrap()
    }));
    let payloads = [&b""[..], b"\x00\x07", b"\xf0abc"];
    expected.extend(payloads.map(|payload| Posting { id: b"a".into(), payload: payload.into() }));
    let control_record = Posting { id: vec![0xff; 65], payload: b"\xf1".into() };
    let (mut csv, mut json) = (Vec::new(), Vec::new());
    let mut writer = CsvWriter::new(&mut csv, TRANSACTION_COLUMNS).unwrap();
    let rows = expected.iter().map(|posting| (posting, ResultCode(1)));
    for (Posting { id, payload }, result) in rows.chain([(&control_record, ResultCode(u16::MAX))]) {
        let transaction = Transaction { client_id: ClientId(0), id, payload };
        let record = Record::from_transaction(Position(0), transaction, result, None);
        writer.write_record(&record).unwrap();
        write_json_line(&mut json, &record.into_json(IntegerStyle::Number)).unwrap();
    }
    drop(writer);
    assert_eq!(read_postings(&csv, ReadOptions::default()), expected);
    let options = ReadOptions { ignores_unknown_fields: true, ..ReadOptions::default() };
    assert_eq!(read_postings(json, options), expected);
    let mut reader = RowReader::open_ids(&csv[..], ReadOptions::default()).unwrap();
    let rows = std::iter::from_fn(|| reader.read_row().unwrap());
    assert_eq!(Vec::from_iter(rows.map(|row| row.content.unwrap().id)), [b"a"; 5]);
}

#[test]
fn an_ignored_currency_column_is_ignored_in_a_reservation_too() {
    let input = "transaction_id,operation,debit,credit,amount,hold,timeout_ms,currency\na,reserve,1,2,5,1,9,EUR\n";
    assert_invalid(&read_rows(input)[0], 2, "unknown field `currency` in reserve");
    let options = ReadOptions { ignores_unknown_fields: true, ..ReadOptions::default() };
    assert_eq!(read_postings(input, options).len(), 1);
}
