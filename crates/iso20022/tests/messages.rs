//! Reads variations of the example files, and checks the reports and statements that are written.

use std::io::{self, Read};

use lanecast_iso20022::*;
use lanecast_ledger::{AccountId, Operation, Rejection};
use lanecast_postings::{Encoding, Posting};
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
    read_map(format!("{ACCOUNTS}{OTHER_ACCOUNTS}")).unwrap()
}

fn read_map(bytes: impl AsRef<[u8]>) -> Result<AccountMap, String> {
    AccountMap::read_csv(bytes.as_ref(), &Default::default()).map_err(|error| error.to_string())
}

fn build_options(map: &AccountMap) -> ReadOptions<'_> {
    let today = "2026-03-31".parse().unwrap();
    ReadOptions { map, encoding: None, file_bytes: None, today, has_dated_ids: false }
}

fn list_postings(message: &Message) -> Vec<Posting> {
    assert_eq!(format_errors(message), "");
    let build_posting = |transfer: &Transfer| transfer.build_posting(transfer.build_id(false)?);
    message.transfers.iter().map(|transfer| build_posting(transfer).unwrap()).collect()
}

fn read_with_map(input: impl Read, map: &AccountMap) -> Message {
    Message::read_xml(input, build_options(map)).unwrap()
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
    let postings = list_postings(message).into_iter();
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
    let [first, second] = list_postings(&message).try_into().unwrap();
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
        &[(">900<", ">900.00000<"), (">2.50<", ">2.5000<"), ("CLRG", "INDA")],
        &[("001.08", "001.01"), ("FIToFICstmrCdtTrf", "pacs.008.001.01"), ("BICFI", "BIC")],
        &[
            ("<Document xmlns=", "<f:Bulk xmlns:f=\"urn:x\" xmlns="),
            ("</Document", "</f:Bulk"),
            ("FIToFI", "f:FIToFI"),
        ],
        &[(
            "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08",
            "https://example.org/pi/pacs.008/1.13",
        )],
        &[("<FIToFI", "<AppHdr><CpyDplct>DUPL</CpyDplct></AppHdr><FIToFI")],
        &[("UTF-8", "US-ASCII")],
    ] {
        let message = read_variant(replacements);
        assert_eq!((format_errors(&message).as_str(), &message.transfers), ("", &expected));
    }
    let supplemented = read_variant(&[("</CdtTrfTxInf>", supplement)]);
    assert_eq!(list_postings(&supplemented), list_postings(&read_variant(&[])));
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
        (
            "M02606",
            "M02660",
            "line 13: CdtrAcct/Id/IBAN \"FR1420041010050500013M02660\" has a wrong",
        ),
        ("DE8937", "DE8973", "DbtrAcct/Id/IBAN"),
        ("Dt>2026-03-31", "Dt>2026-03-311", "is not YYYY-MM-DD"),
        ("Dt>2026-03-31", &format!("Dt>2026-03-31{}", "1".repeat(16_000)), "is not YYYY-MM-DD"),
        (uetr, &format!("<TxId>pay-1</TxId>{uetr}"), "also has the ID \"pay-1\""),
        ("CLRG", "COVE", "line 4: SttlmMtd is \"COVE\""),
        ("CLRG", "INGA", "SttlmMtd is \"INGA\""),
        (
            "CLRG</SttlmMtd>",
            "INDA</SttlmMtd><SttlmAcct><Id/></SttlmAcct>",
            "SttlmAcct is not supported",
        ),
        (
            "<ChrgBr>",
            "<SttlmTmReq><FrTm>23:00:00</FrTm></SttlmTmReq><ChrgBr>",
            "FrTm is not supported",
        ),
        ("<FIToFI", "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><FIToFI", "CpyDplct is \"COPY\""),
        (
            "</Document>",
            "<PmtRtr><GrpHdr/></PmtRtr></Document>",
            "GrpHdr belongs to another message",
        ),
        (
            "</Document>",
            "<a xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.056.001.08\"/></Document>",
            "another message",
        ),
    ] {
        let message = read_variant(&[(old, new)]);
        let errors = format_errors(&message);
        assert!(errors.contains(expected), "expected {expected:?} in {errors:?}");
        let mut report = Vec::new();
        write_rejection_report(&mut report, build_header(), &message, Some(&[None, None])).unwrap();
        // Nothing shows whether an intact copy of a message without a readable transfer is settled.
        let is_in_doubt = message.id.is_some() && message.transfers.is_empty();
        assert_eq!(find_texts(&report, "GrpSts"), [if is_in_doubt { "PDNG" } else { "RJCT" }]);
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
    let map = read_map(saved).unwrap();
    assert_eq!(
        list_legs(&read_with_map(PAYMENTS.as_bytes(), &map)),
        [[10, 20, 250], [10, 20, 90_000]]
    );
    for (row, expected) in [
        ("AAAADEFFXXX,11,EUR", "line 6: AAAADEFF has both 10 and 11 in EUR"),
        ("X,10,USD", "line 6: account 10 has both EUR and USD"),
        ("X,1.2E+17,EUR", "not an unsigned 64-bit integer"),
        ("X,1,000,EUR", "the row has 4 cells"),
        ("X,1,\"EUR\nY,2,EUR", "no valid closing quote"),
        ("X,1,\"EUR\nY,2,EUR\"", "line break"),
        ("X,4000123412341230,EUR", "rounded to 15 digits"),
        ("'FR1420041010050500013M02606,1,EUR", "a formula or quoted text"),
        ("=\"021000021\",1,EUR", "a formula or quoted text"),
        ("FR1420041010050500013M02660,1,EUR", "wrong check digits"),
        (&",".repeat(300_000), "more than 262144 bytes"),
    ] {
        let error = read_map(format!("{ACCOUNTS}\n{row}\n")).unwrap_err();
        assert!(error.contains(expected), "expected {expected:?} in {error:?}");
    }
    assert!(read_map("A,1,EUR\n").is_err());
    assert!(
        read_map("identifier,currency,account\nA,EUR,21").unwrap_err().contains("may be truncated")
    );
    let map = read_map(
        b"account,identifier,currency,name\n10,AAAADEFF,EUR,M\xfcnchen\n20,BBBBFRPP,EUR,\"a\nb\"\n\
          21, \"FR1420041010050500013M02606\", EUR,\n",
    );
    assert_eq!(list_legs(&read_with_map(PAYMENTS.as_bytes(), &map.unwrap()))[0], [10, 21, 250]);
}

#[test]
fn a_party_matches_only_its_complete_identifier() {
    let format_member = |system: &str, member_id: &str| {
        format!(
            "<ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>{member_id}</MmbId></ClrSysMmbId>"
        )
    };
    let (bic, branch) = ("<BICFI>BBBBFRPP</BICFI>", "<BICFI>BBBBFRPPLYO</BICFI>");
    let bare_member = "<ClrSysMmbId><MmbId>017</MmbId></ClrSysMmbId>";
    for (agent, scheme, row, expected) in [
        (branch, "", "X", Ok(20)),
        (branch, "", "BBBBFRPPLYO", Ok(30)),
        (branch, "", "BBBBFRPP/4711", Ok(30)),
        (bic, "", "BBBBFRPPLYO", Ok(20)),
        (branch, "", "BBBBFRPP/4711,22,EUR\nBBBBFRPPLYO", Ok(30)),
        (&format_member("IENCC", "17"), "", "IENCC:17", Ok(30)),
        (&format_member("IENCC", "17"), "", "IENCC:17/4711", Ok(30)),
        (&format_member("GBDSC", "17"), "", "IENCC:17", Err("no EUR account")),
        (&format_member("GBDSC", "17"), "", "17", Err("add a row for \"GBDSC:17\"")),
        (&(format_member("GBDSC", "17") + bic), "", "17/4711", Err("\"GBDSC:17/4711\"")),
        (bare_member, "", "017", Ok(30)),
        (bare_member, "", "17", Err("add a row for \"017\"")),
        (bic, "BBAN", "BBBBFRPP/4711", Ok(30)),
        (bic, "CUID", "BBBBFRPP/CUID:4711", Ok(30)),
        (bic, "CUID", "BBBBFRPP/4711", Err("\"BBBBFRPP/CUID:4711\"")),
    ] {
        let scheme = format!("4711</Id><SchmeNm><Cd>{scheme}</Cd></SchmeNm>");
        let text = PAYMENTS.replace(bic, agent).replace("4711</Id>", &scheme);
        let message =
            read_with_map(text.as_bytes(), &read_map(format!("{ACCOUNTS}{row},30,EUR\n")).unwrap());
        match expected {
            Ok(account) => assert_eq!(list_legs(&message)[1][1], account, "{agent} {row}"),
            Err(text) => {
                assert!(format_errors(&message).contains(text), "{agent} {row}: {message:?}")
            }
        }
    }
}

#[test]
fn a_placeholder_beside_a_uetr_is_no_reference() {
    let placeholder = "<TxId>NOTPROVIDED</TxId><UETR>";
    let first = format!("{placeholder}4f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30</UETR>");
    assert_eq!(
        format_errors(&read_variant(&[("<UETR>", placeholder), ("<TxId>pay-1</TxId>", &first)])),
        ""
    );
}

#[test]
fn the_declared_encoding_decides() {
    let (map, expected) = (build_map(), read_variant(&[]).transfers);
    let [utf_8, windows_1252] = [b"utf-8".as_slice(), b"windows-1252"].map(Encoding::for_label);
    for (declaration, actual, named, is_readable) in [
        (" encoding=\"UTF-8\"", utf_8, windows_1252, true),
        (" encoding=\"ISO-8859-1\"", windows_1252, None, true),
        ("", windows_1252, windows_1252, true),
        (" encoding=\"UTF-8\"", windows_1252, windows_1252, false),
        (" encoding=\"ISO-8859-1\"", utf_8, utf_8, false),
    ] {
        let text = PAYMENTS.replace(" encoding=\"UTF-8\"", declaration);
        let options = ReadOptions { encoding: named, ..build_options(&map) };
        let message = Message::read_xml(&*actual.unwrap().encode(&text).0, options);
        assert_eq!(
            message.ok().map(|message| message.transfers),
            is_readable.then(|| expected.clone())
        );
    }
}

#[test]
fn a_read_error_is_not_a_defect_of_the_message() {
    struct FailingInput;
    impl Read for FailingInput {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("stale file handle"))
        }
    }
    let map = build_map();
    for length in [0, 1500, PAYMENTS.len()] {
        let outcome = Message::read_xml(
            PAYMENTS.as_bytes()[..length].chain(FailingInput),
            build_options(&map),
        );
        assert_eq!(outcome.unwrap_err().to_string(), "stale file handle");
    }
    let options = ReadOptions { file_bytes: Some(3 << 30), ..build_options(&map) };
    assert!(format_errors(&Message::read_xml(FailingInput, options).unwrap()).contains("exceeds"));
}

fn build_outcome((status, result): (SubmitStatus, Option<ResultCode>)) -> TransferOutcome {
    TransferOutcome { id: Vec::new(), status, result, cause: None }
}

#[test]
fn an_invalid_message_keeps_the_statuses_of_its_earlier_submissions() {
    let posted =
        Some(build_outcome((SubmitStatus::Duplicate(Position(7)), Some(ResultCode::SUCCESS))));
    let (unmapped, truncated) =
        (read_variant(&[("BBBBFRPP", "DDDDFRPP")]), read_variant(&[("</Document>", "")]));
    for (message, outcomes, group_status, statuses) in [
        (&unmapped, Some([None, None]), "RJCT", &["RJCT"][..]),
        (&unmapped, Some([None, posted.clone()]), "PART", &["RJCT", "ACSC"]),
        (&unmapped, None, "RJCT", &[]),
        (&truncated, Some([posted.clone(), None]), "PDNG", &["ACSC", "RJCT"]),
    ] {
        let mut report = Vec::new();
        write_rejection_report(
            &mut report,
            build_header(),
            message,
            outcomes.as_ref().map(|list| &list[..]),
        )
        .unwrap();
        assert_eq!(find_texts(&report, "GrpSts"), [group_status]);
        assert_eq!(find_texts(&report, "TxSts"), statuses);
    }
    let mut outcomes = [posted.clone(), posted].map(Option::unwrap);
    reject_repeated_payments(&mut outcomes);
    assert_eq!(outcomes.map(|outcome| outcome.get_status_code()), ["ACSC", "RJCT"]);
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
        let outcomes =
            [posted, outcome.unwrap_or((SubmitStatus::Unknown, None))].map(build_outcome);
        let mut report = Vec::new();
        write_status_report(&mut report, build_header(), &message, &outcomes).unwrap();
        assert_eq!(find_texts(&report, "GrpSts"), [group_status]);
        assert_eq!(find_texts(&report, "TxSts"), ["ACSC", status]);
        assert_eq!(find_texts(&report, "Cd"), reasons);
        assert_eq!(find_texts(&report, "OrgnlEndToEndId"), ["invoice-1", "invoice-2"]);
        assert_eq!(find_texts(&report, "ClrSysRef")[0], "7");
        assert_eq!(find_texts(&report, "IntrBkSttlmDt"), ["2026-03-31"; 2]);
    }
}

#[test]
fn statement_has_signed_amounts_and_keeps_ids_as_text() {
    let [since, until] = ["2026-03-30", "2026-03-31"].map(|text| Some(parse_time(text)));
    let mut output = Vec::new();
    let period = StatementPeriod { since, until: until.unwrap(), is_interim: false };
    let mut writer = StatementWriter::new(&mut output, build_map(), build_header());
    let entry = BookedEntry {
        position: Position(5),
        time: since,
        kind: "transfer",
        amount: -105,
        counterparty: Some(AccountId(21)),
        transaction_id: b"</TxId>&",
        transaction_id_date: "2026-03-29".parse().ok(),
    };
    writer.start_statement(AccountId(10), 5).unwrap();
    writer.add_entry(BookedEntry { kind: "opened", amount: 0, ..entry }).unwrap();
    writer.add_entry(entry).unwrap();
    writer.add_entry(BookedEntry { amount: 1, transaction_id: b"\x1b\0", ..entry }).unwrap();
    writer.finish_statement(-99, period).unwrap();
    writer.start_statement(AccountId(11), 700).unwrap();
    writer.finish_statement(700, StatementPeriod { is_interim: true, ..period }).unwrap();
    assert!(writer.start_statement(AccountId(99), 0).is_err());
    writer.finish_document().unwrap();

    assert_eq!(find_texts(&output, "Amt"), ["0.05", "0.99", "1.05", "0.01", "700", "700"]);
    assert_eq!(find_texts(&output, "CdtDbtInd"), ["CRDT", "DBIT", "DBIT", "CRDT", "CRDT", "CRDT"]);
    assert_eq!(find_texts(&output, "AcctSvcrRef"), ["5", "5-2"]);
    assert_eq!(find_texts(&output, "IntrBkSttlmDt"), ["2026-03-29"; 2]);
    assert_eq!(find_texts(&output, "TxId"), ["</TxId>&"]);
    assert_eq!(find_texts(&output, "AddtlTxInf"), [r#"transaction_id="\u{1b}\0""#]);
    assert_eq!(find_texts(&output, "IBAN"), ["FR1420041010050500013M02606"; 2]);
    assert_eq!(find_texts(&output, "ToDtTm"), ["2026-03-30T23:59:59.999Z"; 2]);
    let codes = find_texts(&output, "Cd").into_iter().filter(|code| code.ends_with("BD"));
    assert_eq!(Vec::from_iter(codes), ["OPBD", "CLBD", "OPBD", "ITBD"]);
}
