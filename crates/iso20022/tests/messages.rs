//! Reads variations of the example files, and checks the reports and statements that are written.

use std::io::{self, Read};

use lanecast_iso20022::*;
use lanecast_ledger::{AccountId, Operation, Rejection};
use lanecast_protocol::{CommitTime, Position, Refusal, ResultCode, SubmitStatus};

const PAYMENTS: &str = include_str!("../../../examples/iso20022/payments.xml");
const ACCOUNTS: &str = include_str!("../../../examples/iso20022/accounts.csv");
const OTHER_ACCOUNTS: &str =
    "AAAADEFF,11,JPY\nBBBBFRPP,22,JPY\nAAAADEFF,12,KWD\nBBBBFRPP,23,KWD\nCCCCFRPP/4711,30,EUR\n";
const SUMS: [&str; 2] =
    ["<CtrlSum>902.5</CtrlSum>", r#"<TtlIntrBkSttlmAmt Ccy="EUR">902.50</TtlIntrBkSttlmAmt>"#];

fn parse_time(text: &str) -> CommitTime {
    text.parse().unwrap()
}

fn build_header() -> MessageHeader {
    MessageHeader { id: 1, creation_time: parse_time("2026-03-31T09:00:00Z") }
}

fn build_map() -> AccountMap {
    AccountMap::read_csv(format!("{ACCOUNTS}{OTHER_ACCOUNTS}").as_bytes(), None).unwrap()
}

fn read_with_map(input: impl Read, map: &AccountMap) -> Message {
    let now = build_header().creation_time;
    Message::read_xml(input, ReadOptions { map, encoding: None, now, has_dated_ids: false })
}

/// Reads the example after replacing each text with another.
fn read_variant(replacements: &[(&str, &str)]) -> Message {
    let text = replacements.iter().fold(PAYMENTS.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "the example has no {old:?}");
        text.replace(old, new)
    });
    read_with_map(text.as_bytes(), &build_map())
}

fn format_errors(message: &Message) -> String {
    message.list_errors().map(|error| format!("{error}\n")).collect()
}

/// Returns the debit, credit and amount of each transfer.
fn list_legs(message: &Message) -> Vec<[u64; 3]> {
    assert_eq!(format_errors(message), "");
    let postings = message.transfers.iter().map(|transfer| transfer.posting.as_ref().unwrap());
    Vec::from_iter(postings.map(|posting| match Operation::decode(&posting.payload).unwrap().0 {
        Operation::Transfer { debit, credit, amount } => [debit.0, credit.0, amount],
        other => panic!("{other:?} is not a transfer"),
    }))
}

/// Returns the text of each element `name` of a well-formed document.
fn find_texts(document: &[u8], name: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(str::from_utf8(document).unwrap()).unwrap();
    let elements = document.descendants().filter(|node| node.tag_name().name() == name);
    elements.map(|node| node.text().unwrap().to_owned()).collect()
}

/// A file that was submitted by an earlier release must not conflict with itself.
#[test]
fn ids_and_payloads_are_stable() {
    let message = read_variant(&[]);
    assert_eq!(list_legs(&message), [[10, 21, 250], [10, 20, 90_000]]);
    let [first, second] = [0, 1].map(|index| message.transfers[index].posting.clone().unwrap());
    assert_eq!(first.id, b"pay-1");
    assert_eq!(second.id, b"3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30");
    assert_eq!(
        str::from_utf8(Operation::decode(&first.payload).unwrap().1).unwrap(),
        r#"{"end_to_end_id":"invoice-1","settlement_date":"2026-03-31","debtor":"Café & Bar","debtor_account":"DE89370400440532013000","creditor":"Bakery","creditor_account":"FR1420041010050500013M02606","remittance":"Bread"}"#
    );
    assert_eq!([message.transfers[0].line_number, message.transfers[1].line_number], [13, 25]);
}

#[test]
fn equivalent_documents_give_equal_transfers() {
    let expected = read_variant(&[]).transfers;
    let prefixed = [("<", "<p:"), ("<p:/", "</p:"), ("<p:?", "<?"), ("xmlns=", "xmlns:p=")];
    let envelope = [
        ("<Document", r#"<Msg xmlns="urn:x"><AppHdr><MsgId>other</MsgId></AppHdr><Document"#),
        ("</Document>", "</Document></Msg>"),
    ];
    let supplement = r#"<SplmtryData><Envlp><IntrBkSttlmAmt xmlns="urn:x" Ccy="EUR">1</IntrBkSttlmAmt></Envlp></SplmtryData></CdtTrfTxInf>"#;
    for replacements in [
        &prefixed[..],
        &envelope,
        &[("\n", "\r\n"), ("<?xml", "\u{feff}<?xml")],
        &[("001.08", "001.02"), ("BICFI", "BIC")],
        &[(">2.50<", "> +2<!-- x -->.<![CDATA[5]]> <"), ("é &amp;", "&#xe9; &#38;")],
        &[(">900<", ">900.<"), ("902.5<", "902.50000<"), ("3f2b8c1e", "3F2B8C1E")],
        &[("</CdtTrfTxInf>", supplement)],
    ] {
        let message = read_variant(replacements);
        assert_eq!((format_errors(&message).as_str(), &message.transfers), ("", &expected));
    }
    let text = format!("\u{feff}{}", PAYMENTS.replace("UTF-8", "UTF-16"));
    let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes));
    assert_eq!(read_with_map(&bytes[..], &build_map()).transfers, expected);
}

#[test]
fn amounts_follow_the_exponent_of_their_currency() {
    let mixed = [
        (SUMS[0], "<CtrlSum>901.25</CtrlSum>"),
        (SUMS[1], ""),
        ("\"EUR\">2.50", "\"KWD\">1.250"),
        ("\"EUR\">900", "\"JPY\">900"),
    ];
    assert_eq!(list_legs(&read_variant(&mixed)), [[12, 23, 1250], [11, 22, 900]]);
}

#[test]
fn a_proprietary_account_number_belongs_to_its_agent() {
    assert_eq!(list_legs(&read_variant(&[("BBBBFRPP", "CCCCFRPPXXX")]))[1], [10, 30, 90_000]);
}

#[test]
fn each_defect_is_named() {
    let uetr = "<UETR>3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30</UETR>";
    let doctype = r#"<!DOCTYPE Document [<!ENTITY a "1">]><Document"#;
    let nested = format!("{}{}<ChrgBr>", "<a>".repeat(30), "</a>".repeat(30));
    for (old, new, expected) in [
        ("<NbOfTxs>2", "<NbOfTxs>3", "line 4: NbOfTxs is \"3\", with 2"),
        ("902.5<", "902.51<", "CtrlSum is \"902.51\", but the amounts add up to 902.50"),
        ("902.5<", "902.501<", "CtrlSum is"),
        ("902.50<", "902.40<", "TtlIntrBkSttlmAmt is 902.40 EUR"),
        ("\"EUR\">902", "\"USD\">902", "add up to 902.50 EUR"),
        (">2.50<", ">2.500<", "line 13: IntrBkSttlmAmt \"2.500\" in EUR has more than 2 decimal"),
        ("\"EUR\">2.50", "\"JPY\">2.50", "more than 0 decimal places"),
        (">2.50<", ">2,50<", "is not a number"),
        (">2.50<", ">-2.50<", "is not a number"),
        (">2.50<", ">.<", "is not a number"),
        (">2.50<", ">0<", "IntrBkSttlmAmt is 0"),
        (">2.50<", ">10000000000000000<", "more than 18 digits"),
        (">2.50<", ">2<a/>.50<", "IntrBkSttlmAmt has a child element"),
        ("\"EUR\">2.50", "\"XAU\">2.50", "not an ISO 4217 currency"),
        ("\"EUR\">2.50", "\"USD\">2.50", "no USD account for Dbtr"),
        (" Ccy=\"EUR\">2.50", ">2.50", "has no Ccy"),
        (" Ccy=\"EUR\">2.50", " Ccy=\"EUR\" Ccy=\"JPY\">2.50", "duplicated attribute"),
        ("<ChrgBr>", "<IntrBkSttlmAmt>1</IntrBkSttlmAmt><ChrgBr>", "IntrBkSttlmAmt is repeated"),
        ("BBBBFRPP", "DDDDFRPP", "line 25: the account map has no EUR account for Cdtr"),
        (uetr, "", "no UETR, TxId or InstrId"),
        (uetr, "<TxId>pay-1</TxId>", "line 25: the transfer on line 13 also has the ID"),
        ("-4d09-", "-1d09-", "is not a version 4 UUID"),
        ("pay-1", &"x".repeat(36), "1 to 35 printable characters"),
        ("Dt>2026-03-31", "Dt>2026-04-01", "in the future"),
        ("Dt>2026-03-31", "Dt>31.03.2026", "is not YYYY-MM-DD"),
        ("<Document", doctype, "line 2: a DOCTYPE is refused"),
        ("Bread", "&a;", "the entity &a; is refused"),
        ("Ccy=\"EUR\">2.50", "Ccy=\"&a;\">2.50", "entity"),
        ("Bread", "&#1;", "does not allow the character"),
        ("Bread", &"x".repeat(70_000), "exceeds 65536 bytes"),
        ("Bread", &"&amp;".repeat(70_000), "exceeds 65536 bytes"),
        ("<ChrgBr>", &nested, "nested more than 32 deep"),
        ("</Document>", "", "ends before its root element"),
        ("</Document>", "</Document><Document/>", "second root element"),
        ("</Document>", "<FIToFICstmrCdtTrf/></Document>", "second message"),
        ("pacs.008", "pain.001", "not that of a pacs.008"),
        ("<CdtrAcct>", "<CdtrAcct xmlns=\"urn:x\">", "CdtrAcct has the namespace"),
        ("UTF-8", "ISO-8859-1", "--encoding"),
    ] {
        let message = read_variant(&[(old, new)]);
        let errors = format_errors(&message);
        assert!(errors.contains(expected), "expected {expected:?} in {errors:?}");
        let mut report = Vec::new();
        write_rejection_report(&mut report, build_header(), &message).unwrap();
        assert_eq!(find_texts(&report, "GrpSts"), ["RJCT"]);
        assert!(find_texts(&report, "AddtlInf").iter().all(|text| text.chars().count() <= 105));
    }
}

#[test]
fn truncated_and_endless_inputs_are_refused() {
    let map = build_map();
    for length in 0..PAYMENTS.trim_end().len() {
        let message = read_with_map(&PAYMENTS.as_bytes()[..length], &map);
        assert!(message.list_errors().next().is_some(), "length={length}");
    }
    for prefix in ["", "<a b=\"", "<!--", "<!DOCTYPE a ["] {
        let errors = format_errors(&read_with_map(prefix.as_bytes().chain(io::repeat(b' ')), &map));
        assert!(errors.contains("exceeds 65536 bytes"), "prefix={prefix:?}: {errors}");
    }
}

#[test]
fn account_maps_are_read_as_saved_or_refused() {
    let saved = "\u{feff}Members\r\n\r\nName;Currency;Account;Identifier\r\nA; eur ;10;aaaadeffxxx\r\n\
        ;;;\r\nB;EUR;20;\"BBBBFRPP\"";
    let map = AccountMap::read_csv(saved.as_bytes(), None).unwrap();
    assert_eq!(
        list_legs(&read_with_map(PAYMENTS.as_bytes(), &map)),
        [[10, 20, 250], [10, 20, 90_000]]
    );
    for (row, expected) in [
        ("AAAADEFFXXX,11,EUR", "line 6: AAAADEFF has both 10 and 11 in EUR"),
        ("X,10,USD", "line 6: account 10 has both EUR and USD"),
        ("X,1.2E+17,EUR", "not an unsigned 64-bit integer"),
        ("X,1,000,EUR", "the row has 4 cells"),
        ("X,1,\"EUR\nY,2,EUR", "line break"),
    ] {
        let error = AccountMap::read_csv(format!("{ACCOUNTS}\n{row}\n").as_bytes(), None);
        let error = error.unwrap_err().to_string();
        assert!(error.contains(expected), "expected {expected:?} in {error:?}");
    }
    assert!(AccountMap::read_csv(&b"A,1,EUR\n"[..], None).is_err());
}

#[test]
fn only_a_final_refusal_is_reported_as_rejected() {
    let message = read_variant(&[]);
    let posted = (SubmitStatus::Duplicate(Position(7)), Some(ResultCode::SUCCESS));
    let ordered = SubmitStatus::Ordered(Position(8));
    for (outcome, group_status, status, reasons) in [
        (Some(posted), "ACSC", "ACSC", &[][..]),
        (
            Some((ordered, Some(Rejection::OverdraftLimitExceeded.into()))),
            "PART",
            "RJCT",
            &["AM04"],
        ),
        (Some((SubmitStatus::Conflict(Position(1)), None)), "PART", "RJCT", &["AM05"]),
        (Some((ordered, None)), "PDNG", "PDNG", &["NARR"]),
        (Some((SubmitStatus::Refused(Refusal::Busy), None)), "PDNG", "PDNG", &["NARR"]),
        (Some((SubmitStatus::Refused(Refusal::TooOld), None)), "PDNG", "PDNG", &["NARR"]),
        (None, "PDNG", "PDNG", &["NARR"]),
    ] {
        let (mut report, outcomes) =
            (Vec::new(), Vec::from_iter([posted].into_iter().chain(outcome)));
        write_status_report(&mut report, build_header(), &message, &outcomes).unwrap();
        assert_eq!(find_texts(&report, "GrpSts"), [group_status]);
        assert_eq!(find_texts(&report, "TxSts"), ["ACSC", status]);
        assert_eq!(find_texts(&report, "Cd"), reasons);
        assert_eq!(find_texts(&report, "OrgnlEndToEndId"), ["invoice-1", "invoice-2"]);
        assert_eq!(find_texts(&report, "ClrSysRef")[0], "7");
    }
}

#[test]
fn statement_has_signed_amounts_and_keeps_ids_as_text() {
    let [since, until] = ["2026-03-30", "2026-03-31"].map(|text| Some(parse_time(text)));
    let mut output = Vec::new();
    let period = StatementPeriod { since, until };
    let mut writer = StatementWriter::new(&mut output, build_map(), build_header(), period);
    let entry = BookedEntry {
        position: Position(5),
        time: since,
        kind: "transfer",
        amount: -105,
        counterparty: Some(AccountId(21)),
        transaction_id: b"</TxId>&",
    };
    writer.start_statement(AccountId(10), 5).unwrap();
    writer.add_entry(BookedEntry { kind: "opened", amount: 0, ..entry }).unwrap();
    writer.add_entry(entry).unwrap();
    writer.add_entry(BookedEntry { amount: 1, transaction_id: b"\x1b\0", ..entry }).unwrap();
    writer.finish_statement(-99, true).unwrap();
    writer.start_statement(AccountId(11), 700).unwrap();
    writer.finish_statement(700, false).unwrap();
    assert!(writer.start_statement(AccountId(99), 0).is_err());
    writer.finish_document().unwrap();

    assert_eq!(find_texts(&output, "Amt"), ["0.05", "0.99", "1.05", "0.01", "700", "700"]);
    assert_eq!(find_texts(&output, "CdtDbtInd"), ["CRDT", "DBIT", "DBIT", "CRDT", "CRDT", "CRDT"]);
    assert_eq!(find_texts(&output, "TxId"), ["</TxId>&"]);
    assert_eq!(find_texts(&output, "AddtlTxInf"), [r#"transaction_id="\u{1b}\0""#]);
    assert_eq!(find_texts(&output, "IBAN"), ["FR1420041010050500013M02606"; 2]);
    assert_eq!(find_texts(&output, "ToDtTm"), ["2026-03-30T23:59:59.999Z"; 2]);
    let codes = find_texts(&output, "Cd").into_iter().filter(|code| code.ends_with("BD"));
    assert_eq!(Vec::from_iter(codes), ["OPBD", "CLBD", "OPBD", "ITBD"]);
}
