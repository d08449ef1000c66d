//! The pacs.008 and the account map of `lanecast submit`.

use std::collections::BTreeSet;

use lanecast_iso20022::{
    AccountMap, Message, MessageHeader, ReadOptions, TransferOutcome, write_rejection_report,
    write_status_report,
};
use lanecast_ledger::Operation;
use lanecast_protocol::{Refusal, SubmitStatus};

const PAYMENTS: &[u8] = include_bytes!("../../../examples/iso20022/payments.xml");
const ACCOUNTS: &[u8] = include_bytes!("../../../examples/iso20022/accounts.csv");

/// An input with `<` is a message, and any other an account map. A valid message has distinct IDs and valid
/// transfers. A second XML parser accepts each report.
pub fn check_file(input: &[u8]) -> bool {
    let (accounts, document) =
        if input.contains(&b'<') { (ACCOUNTS, input) } else { (input, PAYMENTS) };
    let Ok(map) = AccountMap::read_csv(accounts, &Default::default()) else { return false };
    let header = MessageHeader { id: 0, creation_time: "2026-04-01".parse().unwrap() };
    let options = ReadOptions {
        map: &map,
        encoding: None,
        file_bytes: None,
        today: "2026-04-01".parse().unwrap(),
        has_dated_ids: input.len().is_multiple_of(2),
    };
    let Ok(message) = Message::read_xml(document, options) else { return false };
    let (is_valid, mut report) = (message.list_errors().next().is_none(), Vec::new());
    if is_valid {
        let (mut ids, mut outcomes) = (BTreeSet::new(), Vec::new());
        for transfer in &message.transfers {
            let id = transfer.build_id(options.has_dated_ids).unwrap();
            let posting = transfer.build_posting(id.clone()).unwrap();
            assert!(ids.insert(id.clone()), "{posting:?} is repeated");
            outcomes.push(TransferOutcome {
                id,
                status: SubmitStatus::Unknown,
                result: None,
                cause: None,
            });
            assert_eq!(Refusal::check_sizes(&posting.id, &posting.payload), Ok(()));
            let operation = Operation::decode(&posting.payload).unwrap().0;
            assert!(matches!(operation, Operation::Transfer { amount: 1.., .. }), "{operation:?}");
        }
        write_status_report(&mut report, header, &message, &outcomes).unwrap();
    } else {
        write_rejection_report(&mut report, header, &message, None).unwrap();
    }
    roxmltree::Document::parse(str::from_utf8(&report).unwrap()).unwrap();
    is_valid
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    vec![PAYMENTS.into(), ACCOUNTS.into()]
}
