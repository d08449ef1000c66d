//! Fixtures of the binary and JSON forms. A change to one of them breaks stored histories.

use lanecast_ledger::{
    AccountId, BusinessDate, Operation, PAYLOAD_SPLIT, decode_balance_response,
    encode_balance_query, get_result_name,
};
use lanecast_protocol::{ClientId, ResultCode, StateMachine};
use serde::{Deserialize, Serialize};

use crate::support::*;

#[derive(Debug, Serialize, Deserialize)]
struct InputLine {
    transaction_id: String,
    #[serde(flatten)]
    operation: Operation,
}

fn build_line(fields: &str) -> String {
    format!(r#"{{"transaction_id":"t",{fields}}}"#)
}

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

#[test]
fn operations_match_fixtures() {
    for (operation, expected_hex, expected_fields) in [
        (
            build_opening(1, 2, 3, 4),
            "01 0100000000000000 02000000 03000000 0400000000000000",
            r#""operation":"open_accounts","first":1,"count":2,"owner":3,"overdraft_limit":4"#,
        ),
        (
            build_transfer(1, 2, 258),
            "02 0100000000000000 0200000000000000 0201000000000000",
            r#""operation":"transfer","debit":1,"credit":2,"amount":258"#,
        ),
        (
            build_multi_transfer(&[(1, 2, 3)]),
            "03 0100 0100000000000000 0200000000000000 0300000000000000",
            r#""operation":"multi_transfer","legs":[{"debit":1,"credit":2,"amount":3}]"#,
        ),
        (
            build_limit_change(u64::MAX, 2),
            "04 ffffffffffffffff 0200000000000000",
            r#""operation":"set_limit","account":18446744073709551615,"overdraft_limit":2"#,
        ),
        (
            build_interest_run(-2, 20_543, 3),
            "05 feffffff 3f50 0300000000000000",
            concat!(
                r#""operation":"interest_run","rate_ppb":-2,"#,
                r#""business_date":"2026-03-31","funding_account":3"#
            ),
        ),
    ] {
        let bytes = decode_hex(expected_hex);
        assert_eq!(encode_payload(&operation, b"memo"), [&bytes[..], b"memo"].concat());
        assert_eq!(Operation::decode(&bytes), Ok((operation.clone(), &[][..])));
        assert!((0..bytes.len()).all(|length| Operation::decode(&bytes[..length]).is_err()));
        let payload = encode_payload(&operation, b"memo");
        assert_eq!(PAYLOAD_SPLIT.split_payload(&payload), (&bytes[..], &b"memo"[..]));

        let line: InputLine = serde_json::from_str(&build_line(expected_fields)).unwrap();
        assert_eq!(line.operation, operation);
        assert_eq!(serde_json::to_string(&line).unwrap(), build_line(expected_fields));
    }
    assert_eq!(encode_payload(&build_transfer(1, 2, 3), b"").len(), Operation::TRANSFER_BYTES);
}

#[test]
fn json_errors_name_their_cause() {
    let build_fields = |rest| format!(r#""operation":"transfer","debit":1,"credit":2{rest}"#);
    for (fields, expected_message) in [
        (build_fields(""), "missing field `amount`"),
        (build_fields(r#","ammount":3"#), "unknown field `ammount`"),
        (build_fields(r#","amount":3,"currency":"EUR""#), "unknown field `currency`"),
        (build_fields(r#","amount":3,"amount":4"#), "duplicate field `amount`"),
        (build_fields(r#","amount":3.5"#), "`3.5`, expected an amount in minor units"),
        (build_fields(r#","amount":3.00"#), "expected an amount in minor units"),
        (build_fields(r#","amount":3e2"#), "expected an amount in minor units"),
        (build_fields(r#","amount":-3"#), "expected an amount in minor units"),
        (build_fields(r#","amount":"3""#), "expected an amount in minor units"),
        (build_fields(r#","amount":18446744073709551616"#), "expected an amount in minor units"),
        (r#""debit":1,"credit":2,"amount":3"#.to_owned(), "missing field `operation`"),
        (r#""operation":"transfr""#.to_owned(), "unknown variant `transfr`"),
        (r#""operation":"multi_transfer","legs":[{"debet":1}]"#.to_owned(), "field `debet`"),
    ] {
        let error = serde_json::from_str::<InputLine>(&build_line(&fields)).unwrap_err();
        assert!(error.to_string().contains(expected_message), "fields={fields} error={error}");
    }
}

#[test]
fn business_date_is_valid_and_unambiguous() {
    for (text, day_number) in [("1970-01-01", 0), ("2024-02-29", 19_782), ("2149-06-06", u16::MAX)]
    {
        assert_eq!(text.parse(), Ok(BusinessDate(day_number)));
        assert_eq!(BusinessDate(day_number).to_string(), text);
    }
    for text in ["", "1969-12-31", "2149-06-07", "2026-02-29", "26-03-31", "03/04/2026"] {
        assert!(text.parse::<BusinessDate>().is_err(), "text={text:?}");
    }
}

#[test]
fn result_codes_match_documentation() {
    let documentation = include_str!("../../../../docs/ledger.md");
    for code in 0..=33 {
        let row = format!("| {code} | `{}` |", get_result_name(ResultCode(code)));
        assert!(documentation.contains(&row), "docs/ledger.md lacks the row {row}");
    }
    assert_eq!(get_result_name(ResultCode(34)), "unknown_result");
}

#[test]
fn balance_query_matches_fixture() {
    let ledger =
        build_ledger([(OPERATOR, build_opening(7, 2, 3, 9)), (3, build_transfer(7, 8, 2))]);
    let request = encode_balance_query(&[AccountId(7)]);
    assert_eq!(request, decode_hex("06 0700000000000000"));
    let released_fields = decode_hex("0700000000000000 03000000 feffffffffffffff 0900000000000000");
    for released_request in ["01 0700000000000000", "02 00 07 01"].map(decode_hex) {
        let response = ledger.answer_query(ClientId(3), &released_request).unwrap();
        let record_count = usize::from(released_request[0]);
        assert_eq!((&response[..28], response.len()), (&released_fields[..], 28 * record_count));
    }
    let response = ledger.answer_query(ClientId(3), &request).unwrap();
    assert_eq!(response, [released_fields, decode_hex("000000 0000000000000000 00 00")].concat());
    assert!(decode_balance_response(&response[1..]).is_err());
}
