//! The ledger's formats, and the ledger itself under arbitrary payloads.

use std::collections::BTreeSet;

use lanecast_ledger::*;
use lanecast_protocol::{
    Batch, ClientId, Position, ResultCode, RuleVersion, StateMachine, Transaction,
    apply_declared_columns,
};

use crate::input::{build_tagged_chunk, join_chunks, split_tagged_chunks};

/// Larger valid openings would only make a check slow.
const CHECKED_OPEN_COUNT_MAX: u32 = 300;
const TRANSACTION_COUNT_MAX: usize = 100;

/// Returns operations of rule version 2 with their submitters. All are posted, after `build_operations`.
fn build_clearing_operations() -> Vec<(ClientId, Operation)> {
    let (operator, payer, currency) = (ClientId::OPERATOR, ClientId(2), "EUR".parse().unwrap());
    let (debit, credit, amount, timeout_ms) = (AccountId(4), AccountId(3), 9, 1000);
    let reserve = |id| Operation::Reserve { debit, credit, amount, hold: HoldId(id), timeout_ms };
    let reserve_exchange = |debit, credit| Operation::ReserveExchange {
        debit,
        credit,
        amount,
        hold: HoldId(4),
        timeout_ms,
        counter_account: debit,
        counter_amount: amount,
    };
    let legs = [Leg { debit, credit, amount }, Leg { debit: credit, credit: debit, amount }];
    let (first, business_date) = (AccountId(6), BusinessDate(20_000));
    vec![
        (payer, reserve(1)),
        (payer, reserve(2)),
        (payer, reserve(3)),
        (payer, Operation::Post { debit, credit, amount, hold: HoldId(1) }),
        (operator, Operation::Void { debit, credit, hold: HoldId(2) }),
        (payer, reserve_exchange(debit, credit)),
        (ClientId(1), reserve_exchange(credit, debit)),
        (payer, Operation::PostExchange { hold: HoldId(4), legs }),
        (
            operator,
            Operation::OpenCurrencyAccounts {
                first,
                count: 2,
                owner: operator,
                overdraft_limit: 9,
                currency,
            },
        ),
        (
            operator,
            Operation::CurrencyInterestRun {
                rate_ppb: 1,
                business_date,
                funding_account: first,
                debit_rate_ppb: 2,
                currency,
            },
        ),
        (operator, Operation::FreezeAccount { account: debit, frozen: Frozen::Debits }),
        (operator, Operation::FreezeBank { owner: payer, frozen: Frozen::Credits }),
        (operator, Operation::MoveBalance { debit, credit, amount, reason: "order".into() }),
        (operator, Operation::CloseAccount { account: first }),
    ]
}

fn list_all_operations() -> Vec<(ClientId, Operation)> {
    [build_operations(), build_clearing_operations()].concat()
}

fn create_ledger(version: RuleVersion) -> Ledger {
    let mut ledger = Ledger::default();
    ledger.set_rule_version(version);
    ledger
}

/// Returns one operation of each kind of rule version 1 with its submitter. All are posted, in this order.
pub fn build_operations() -> Vec<(ClientId, Operation)> {
    let (operator, bank) = (ClientId::OPERATOR, ClientId(1));
    let open_accounts = |first, owner| Operation::OpenAccounts {
        first: AccountId(first),
        count: 2,
        owner,
        overdraft_limit: AMOUNT_MAX,
    };
    let (debit, credit, amount) = (AccountId(2), AccountId(4), 1 << 61);
    let (business_date, funding_account) = (BusinessDate(20_000), AccountId(0));
    vec![
        (operator, open_accounts(0, operator)),
        (operator, open_accounts(2, bank)),
        (operator, open_accounts(4, ClientId(2))),
        (bank, Operation::Transfer { debit, credit, amount }),
        (bank, Operation::MultiTransfer { legs: vec![Leg { debit, credit, amount }; 2] }),
        (operator, Operation::SetLimit { account: debit, overdraft_limit: 5 }),
        (operator, Operation::InterestRun { rate_ppb: -500, business_date, funding_account }),
    ]
}

pub fn encode_payload(operation: &Operation, memo: &[u8]) -> Vec<u8> {
    let mut payload = Vec::new();
    operation.encode(memo, &mut payload);
    payload
}

/// Returns the transaction of a chunk of `client_id`, unless it opens too many accounts.
pub fn build_transaction(client_id: ClientId, payload: &[u8]) -> Option<Transaction<'_>> {
    let is_slow = matches!(Operation::decode(payload), Ok((Operation::OpenAccounts { count, .. } | Operation::OpenCurrencyAccounts { count, .. }, _))
        if (CHECKED_OPEN_COUNT_MAX..=OPEN_COUNT_MAX).contains(&count));
    let is_usable = !is_slow && u16::try_from(payload.len()).is_ok();
    is_usable.then_some(Transaction { client_id, id: b"id", payload })
}

pub fn apply_transaction(ledger: &mut Ledger, transaction: Transaction<'_>) -> ResultCode {
    let mut results = Vec::new();
    ledger.apply_batch(Position(0), &Batch::from_iter([transaction]), &mut results);
    results[0]
}

/// Each chunk is a client ID and a payload. Balances sum to zero, a refusal changes nothing, batch
/// boundaries, IDs and memos do not matter, and the final state survives a snapshot. That holds under each rule version.
pub fn check_payloads(input: &[u8]) -> bool {
    check_payloads_under_version(input, RuleVersion::FIRST);
    check_payloads_under_version(input, RuleVersion(2));
    check_payloads_under_version(input, RuleVersion::NEW_LEDGER)
}

fn check_payloads_under_version(input: &[u8], version: RuleVersion) -> bool {
    let batch: Batch = (split_tagged_chunks(input).take(TRANSACTION_COUNT_MAX))
        .filter_map(|(tag, payload)| build_transaction(ClientId(u32::from(tag % 3)), payload))
        .collect();
    let (mut ledger, mut results, mut accounts) =
        (create_ledger(version), Vec::new(), BTreeSet::new());
    for transaction in batch.iter() {
        let digest = ledger.compute_digest();
        let result = apply_transaction(&mut ledger, transaction);
        results.push(result);
        if Operation::decode(transaction.payload)
            .is_ok_and(|(operation, _)| operation.get_rule_version() > version)
        {
            assert_eq!(result, Rejection::MalformedOperation.into());
        }
        if result != ResultCode::SUCCESS {
            assert_eq!(ledger.compute_digest(), digest);
        } else if let (
            Operation::OpenAccounts { first, count, .. }
            | Operation::OpenCurrencyAccounts { first, count, .. },
            _,
        ) = Operation::decode(transaction.payload).unwrap()
        {
            assert!((0..count).all(|offset| accounts.insert(first.0 + u64::from(offset))));
        }
    }
    let read_balance = |&account: &u64| {
        let request = encode_balance_query(&[AccountId(account)]);
        let response = ledger.answer_query(ClientId::OPERATOR, &request).unwrap();
        i128::from(decode_balance_response(&response).unwrap()[0].balance)
    };
    assert_eq!(accounts.iter().map(read_balance).sum::<i128>(), 0);

    let (mut other, mut batch_results) = (create_ledger(version), Vec::new());
    apply_declared_columns(&mut other, Position(0), &batch, None, &mut batch_results);
    assert_eq!((&batch_results, other.compute_digest()), (&results, ledger.compute_digest()));
    other.restore_snapshot(&mut &write_snapshot(&ledger)[..]).unwrap();
    assert_eq!(other.compute_digest(), ledger.compute_digest());
    results.iter().all(|&result| result == ResultCode::SUCCESS)
}

pub fn build_payload_seeds() -> Vec<Vec<u8>> {
    let build_chunk = |(client_id, operation): (ClientId, Operation)| {
        build_tagged_chunk(client_id.0 as u8, &encode_payload(&operation, b""))
    };
    vec![join_chunks(&list_all_operations().into_iter().map(build_chunk).collect::<Vec<_>>())]
}

/// Decodes `input` as an operation, a business date, a balance response and a bank's query.
pub fn check_formats(input: &[u8]) -> bool {
    let operation = Operation::decode(input).inspect(|(operation, memo)| {
        assert_eq!(encode_payload(operation, memo), input);
        assert_eq!(lanecast_ledger::PAYLOAD_SPLIT.split_payload(input).1, *memo);
        let text = serde_json::to_string(operation).unwrap();
        assert_eq!(&serde_json::from_str::<Operation>(&text).unwrap(), operation);
    });
    let date = (String::from_utf8_lossy(input).parse::<BusinessDate>())
        .inspect(|date| assert_eq!(date.to_string().parse(), Ok(*date)));
    let _ = decode_balance_response(input);
    if let Some(Ok(query)) = lanecast_ledger::StatementBatchQuery::decode(input) {
        let _ = (query.check_bounds(Position(1 << 20)), query.decode_pages(&input[1..]));
    }
    // The requests of released clients get the first 28 bytes of each 41-byte record.
    let mut request = input.to_vec();
    if let Some(tag @ (1 | 2)) = request.first_mut() {
        *tag += 5;
        let [short, whole] =
            [input, &request].map(|bytes| build_ledger().answer_query(ClientId(1), bytes).ok());
        let truncate_records =
            |bytes: Vec<u8>| bytes.chunks(41).flat_map(|record| &record[..28]).copied().collect();
        assert_eq!(short, whole.map(truncate_records));
    }
    let input = &request[..];
    let response = build_ledger().answer_query(ClientId(1), input).inspect(|response| {
        let balances = decode_balance_response(response).unwrap();
        assert!(balances.iter().all(|balance| balance.owner == ClientId(1)));
        let accounts: Vec<_> = balances.iter().map(|balance| balance.account).collect();
        if input[0] == AccountListQuery::default().encode()[0] {
            assert!(accounts.is_sorted_by(|lower, higher| lower < higher), "accounts={accounts:?}");
            let query: AccountListQuery = postcard::from_bytes(&input[1..]).unwrap();
            let whole_list =
                build_ledger().answer_query(ClientId(1), &AccountListQuery::default().encode());
            let mut expected = decode_balance_response(&whole_list.unwrap()).unwrap();
            assert!(!expected.is_empty());
            expected.retain(|balance| balance.account >= query.from);
            expected.truncate(query.limit as usize + 1);
            assert_eq!(balances, expected);
        } else {
            assert_eq!(encode_balance_query(&accounts), input);
        }
    });
    operation.is_ok() || date.is_ok() || response.is_ok()
}

pub fn build_format_seeds() -> Vec<Vec<u8>> {
    (list_all_operations().iter().map(|(_, operation)| encode_payload(operation, b"memo")))
        .chain([encode_balance_query(&[AccountId(2), AccountId(3)]), b"2024-02-29".into()])
        .chain([AccountListQuery::default().encode()])
        .collect()
}

/// A failed restore changes nothing, and a restored state round-trips. The digest is verified
/// last, so it hides no decoding from the fuzzer.
pub fn check_snapshot(mut input: &[u8]) -> bool {
    let mut ledger = Ledger::default();
    let is_accepted = ledger.restore_snapshot(&mut input).is_ok();
    let mut expected = Ledger::default();
    if is_accepted {
        expected.restore_snapshot(&mut &write_snapshot(&ledger)[..]).unwrap();
    }
    assert_eq!(ledger.compute_digest(), expected.compute_digest());
    is_accepted
}

pub fn build_snapshot_seeds() -> Vec<Vec<u8>> {
    let mut first_ledger = create_ledger(RuleVersion::FIRST);
    apply_operations(&mut first_ledger, build_operations());
    vec![write_snapshot(&build_ledger()), write_snapshot(&first_ledger)]
}

fn build_ledger() -> Ledger {
    let mut ledger = create_ledger(RuleVersion::NEW_LEDGER);
    apply_operations(&mut ledger, list_all_operations());
    ledger
}

fn apply_operations(ledger: &mut Ledger, operations: Vec<(ClientId, Operation)>) {
    for (client_id, operation) in operations {
        let payload = &encode_payload(&operation, b"");
        apply_transaction(ledger, Transaction { client_id, id: b"id", payload });
    }
}

fn write_snapshot(ledger: &Ledger) -> Vec<u8> {
    let mut snapshot = Vec::new();
    ledger.write_snapshot(&mut snapshot).unwrap();
    snapshot
}
