//! Holds, currencies and controls.

use std::collections::BTreeSet;

use lanecast_ledger::*;
use lanecast_protocol::{ClientId, CommitTime, ResultCode, RuleVersion, StateMachine};
use serde_json::{Value, json};

use crate::support::*;

const START_MS: u64 = 1_800_000_000_000;

/// Parses `name key=value ...`. A value is JSON, or else a string.
fn parse_operation(text: &str) -> Operation {
    let mut words = text.split_whitespace();
    let mut object = json!({"operation": words.next()});
    for (key, value) in words.map(|word| word.split_once('=').unwrap()) {
        object[key] = serde_json::from_str(value).unwrap_or(Value::from(value));
    }
    serde_json::from_value(object).unwrap_or_else(|error| panic!("{text}: {error}"))
}

#[track_caller]
fn run_script(ledger: &mut Ledger, script: &str) {
    run_script_under_version(ledger, RuleVersion(2), script);
}

/// Each line is `CLIENT OPERATION -> RESULT`, or `at MILLISECONDS`. The state passes through a snapshot after each.
#[track_caller]
pub fn run_script_under_version(ledger: &mut Ledger, version: RuleVersion, script: &str) {
    ledger.set_rule_version(version);
    let mut time_ms = START_MS;
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (client, rest) = line.split_once(' ').unwrap();
        if client == "at" {
            time_ms = START_MS + rest.parse::<u64>().unwrap();
            continue;
        }
        let (text, expected) = rest.split_once(" -> ").unwrap_or((rest, "posted"));
        let mut restored = restore_ledger(&take_snapshot(ledger)).unwrap();
        restored.set_rule_version(version);
        for ledger in [&mut *ledger, &mut restored] {
            ledger.set_commit_time(CommitTime::from_unix_ms(time_ms).unwrap());
            let result = apply_operation(ledger, client.parse().unwrap(), parse_operation(text));
            assert_eq!(result, expected, "{line}");
            assert_eq!(ledger.verify_next_part(), Ok(()), "{line}");
        }
        assert!(take_snapshot(ledger) == take_snapshot(&restored), "{line}");
        assert!(ledger.iter_balances().eq(restored.iter_balances()), "{line}");
    }
}

/// Client `c` owns the accounts `10c` and `10c + 1` in EUR, and `10c + 5` in USD, with the limit 100.
pub fn build_banks() -> Ledger {
    let mut ledger = Ledger::default();
    ledger.set_rule_version(RuleVersion(2));
    for owner in 0..4 {
        for (first, count, currency) in [(owner * 10, 2, "EUR"), (owner * 10 + 5, 1, "USD")] {
            let fields = format!("first={first} count={count} owner={owner} currency={currency}");
            run_script(
                &mut ledger,
                &format!("0 open_currency_accounts {fields} overdraft_limit=100"),
            );
        }
    }
    ledger
}

fn read_amounts<const N: usize>(ledger: &Ledger, ids: [u64; N]) -> Vec<(i64, u64)> {
    query_accounts(ledger, ids).iter().map(|row| (row.balance, row.reserved)).collect()
}

/// Each with its submitter and its readers. All are posted in this order on `build_banks`, at `START_MS`
/// plus their index.
const EXAMPLES: [(u32, &str, &[u32]); 15] = [
    (1, "reserve debit=10 credit=20 amount=9 hold=1 timeout_ms=99", &[1, 2]),
    (2, "post debit=10 credit=20 amount=8 hold=1", &[1, 2]),
    (1, "reserve debit=10 credit=20 amount=9 hold=2 timeout_ms=99", &[1, 2]),
    (0, "void debit=10 credit=20 hold=2", &[1, 2]),
    (1, "reserve debit=10 credit=30 amount=9 hold=3 timeout_ms=1", &[1, 3]),
    (0, "expire debit=10 credit=30 hold=3", &[1, 3]),
    (
        1,
        "reserve_exchange debit=10 credit=20 amount=1 hold=4 timeout_ms=99 counter_account=15 counter_amount=2",
        &[1, 2],
    ),
    (
        2,
        "reserve_exchange debit=25 credit=15 amount=2 hold=4 timeout_ms=99 counter_account=20 counter_amount=1",
        &[1, 2],
    ),
    (
        2,
        r#"post_exchange hold=4 legs=[{"debit":10,"credit":20,"amount":1},{"debit":25,"credit":15,"amount":2}]"#,
        &[1, 2],
    ),
    (0, "open_currency_accounts first=40 count=1 owner=3 overdraft_limit=0 currency=JPY", &[3]),
    (
        0,
        "currency_interest_run rate_ppb=1 business_date=2026-03-31 funding_account=0 debit_rate_ppb=2 currency=EUR",
        &[1, 2, 3],
    ),
    (0, "freeze_account account=20 frozen=debits", &[2]),
    (0, "freeze_bank owner=1 frozen=credits", &[1]),
    (0, "move_balance debit=20 credit=30 amount=1 reason=order", &[2, 3]),
    (0, "close_account account=11", &[1]),
];

#[test]
fn each_operation_is_visible_to_exactly_its_banks_and_changes_the_digest() {
    let (mut ledger, mut digests) = (build_banks(), BTreeSet::new());
    for (index, (client, text, expected)) in EXAMPLES.into_iter().enumerate() {
        let previous_digest = ledger.compute_digest();
        run_script(&mut ledger, &format!("at {index}\n{client} {text}"));
        digests.insert([previous_digest, ledger.compute_digest()]);
        assert_ne!(ledger.compute_digest(), previous_digest, "{text}");
        let payload = encode_payload(&parse_operation(text), b"memo");
        let list_readers = |result| {
            let transaction = build_transaction(client, &payload);
            Vec::from_iter(
                (1..4).filter(|&id| ledger.is_visible_to(ClientId(id), transaction, result)),
            )
        };
        assert_eq!(list_readers(ResultCode::SUCCESS), expected, "{text}");
        assert_eq!(list_readers(ResultCode(12)), Vec::from_iter((client > 0).then_some(client)));
    }
    assert_eq!(digests.len(), EXAMPLES.len());
}

#[test]
fn first_version_rejects_each_new_operation_as_malformed() {
    let mut ledger = build_ledger([(OPERATOR, build_opening(10, 20, 1, 100))]);
    for text in EXAMPLES.map(|(_, text, _)| text).into_iter().chain(["cancel"]) {
        for client in [0, 1] {
            let result = apply_operation(&mut ledger, client, parse_operation(text));
            assert_eq!(result, "malformed_operation", "{text}");
        }
    }
    let snapshot = take_snapshot(&ledger);
    ledger.set_rule_version(RuleVersion(2));
    assert_eq!(take_snapshot(&ledger), snapshot);
    run_script(&mut ledger, "1 cancel -> cancelled");
}

#[test]
fn new_operations_match_fixtures() {
    let mut hasher = blake3::Hasher::new();
    let sizes = EXAMPLES.map(|(_, text, _)| {
        let operation = parse_operation(text);
        let (bytes, payload) =
            (encode_payload(&operation, b""), encode_payload(&operation, b"memo"));
        assert_eq!(Operation::decode(&payload), Ok((operation, &b"memo"[..])));
        assert_eq!(PAYLOAD_SPLIT.split_payload(&payload), (&bytes[..], &b"memo"[..]));
        assert!((0..bytes.len()).all(|length| Operation::decode(&bytes[..length]).is_err()));
        hasher.update(&bytes);
        (bytes[0], bytes.len())
    });
    let expected_sizes = [
        (6, 37),
        (7, 33),
        (8, 25),
        (9, 53),
        (10, 57),
        (11, 28),
        (12, 22),
        (13, 10),
        (14, 6),
        (15, 32),
        (16, 9),
        (254, 25),
    ];
    assert_eq!(BTreeSet::from(sizes), BTreeSet::from(expected_sizes));
    assert_eq!(&hasher.finalize().to_hex()[..16], "a5ba109f8e04be87");
    let snapshot = take_snapshot(&build_restricted_ledger());
    assert_eq!(&blake3::hash(&snapshot).to_hex()[..16], "dff26df97fd7634c");
}

#[test]
fn hold_reserves_its_amount_and_ends_once() {
    let mut ledger = build_banks();
    let script = "
        1 reserve debit=10 credit=20 amount=70 hold=1 timeout_ms=0 -> invalid_timeout
        2 reserve debit=10 credit=20 amount=70 hold=1 timeout_ms=10 -> account_not_owned
        1 reserve debit=10 credit=25 amount=70 hold=1 timeout_ms=10 -> currency_mismatch
        1 reserve debit=10 credit=20 amount=70 hold=1 timeout_ms=10
        1 reserve debit=10 credit=30 amount=1 hold=1 timeout_ms=10 -> hold_exists
        1 reserve debit=10 credit=20 amount=31 hold=2 timeout_ms=10 -> overdraft_limit_exceeded
        1 transfer debit=10 credit=20 amount=31 -> overdraft_limit_exceeded
        1 transfer debit=10 credit=30 amount=30
        0 close_account account=10 -> account_not_empty
        0 set_limit account=10 overdraft_limit=0
        at 9
        3 post debit=10 credit=20 amount=70 hold=1 -> hold_not_found
        0 post debit=10 credit=20 amount=70 hold=1 -> hold_not_found
        3 post debit=10 credit=30 amount=70 hold=1 -> hold_not_found
        3 void debit=10 credit=20 hold=1 -> hold_not_found
        1 void debit=10 credit=20 hold=1 -> hold_not_expired
        0 expire debit=10 credit=20 hold=1 -> hold_not_expired
        2 post debit=10 credit=20 amount=0 hold=1 -> invalid_amount
        2 post debit=10 credit=20 amount=71 hold=1 -> amount_exceeds_hold";
    run_script(&mut ledger, script);
    assert_eq!(read_amounts(&ledger, [10, 20]), [(-30, 70), (0, 0)]);
    let endings = [
        ("at 9\n2 post debit=10 credit=20 amount=50 hold=1", 50),
        ("at 9\n1 post debit=10 credit=20 amount=70 hold=1", 70),
        ("2 void debit=10 credit=20 hold=1", 0),
        ("0 void debit=10 credit=20 hold=1", 0),
        ("at 10\n1 void debit=10 credit=20 hold=1", 0),
        (
            "at 10\n2 post debit=10 credit=20 amount=1 hold=1 -> hold_expired
          1 expire debit=10 credit=20 hold=1 -> operator_required
          0 expire debit=10 credit=20 hold=1",
            0,
        ),
    ];
    for (ending, amount) in endings {
        let mut ledger = ledger.clone();
        run_script(&mut ledger, ending);
        let repetitions = "
            2 post debit=10 credit=20 amount=1 hold=1 -> hold_not_found
            2 void debit=10 credit=20 hold=1 -> hold_not_found
            at 10
            0 expire debit=10 credit=20 hold=1 -> hold_not_found";
        run_script(&mut ledger, repetitions);
        assert_eq!(read_amounts(&ledger, [10, 20]), [(-30 - amount, 0), (amount, 0)], "{ending}");
    }
}

#[test]
fn exchange_posts_both_holds_on_their_terms_or_neither() {
    let mut ledger = build_banks();
    let (euros, dollars) =
        (r#"{"debit":10,"credit":20,"amount":90}"#, r#"{"debit":25,"credit":15,"amount":100}"#);
    let reserve_dollars =
        "2 reserve_exchange debit=25 credit=15 amount=100 hold=7 timeout_ms=5 counter_account=20";
    let script = format!(
        "1 reserve_exchange debit=10 credit=20 amount=90 hold=7 timeout_ms=9 counter_account=25 counter_amount=100 -> account_not_owned
        1 reserve_exchange debit=10 credit=20 amount=90 hold=7 timeout_ms=9 counter_account=15 counter_amount=100
        2 post debit=10 credit=20 amount=90 hold=7 -> exchange_mismatch
        2 post_exchange hold=7 legs=[{euros},{dollars}] -> hold_not_found
        2 post_exchange hold=7 legs=[{euros},{euros}] -> exchange_mismatch
        2 reserve debit=25 credit=15 amount=100 hold=7 timeout_ms=5
        2 post_exchange hold=7 legs=[{euros},{dollars}] -> exchange_mismatch
        1 void debit=25 credit=15 hold=7
        {reserve_dollars} counter_amount=91
        1 post_exchange hold=7 legs=[{euros},{dollars}] -> exchange_mismatch
        1 void debit=25 credit=15 hold=7
        {reserve_dollars} counter_amount=90
        3 post_exchange hold=7 legs=[{euros},{dollars}] -> hold_not_found
        0 freeze_account account=25 frozen=debits
        2 post_exchange hold=7 legs=[{euros},{dollars}] -> debit_frozen
        0 freeze_account account=25 frozen=none
        0 set_limit account=35 overdraft_limit={AMOUNT_MAX}
        3 transfer debit=35 credit=15 amount={AMOUNT_MAX}
        2 post_exchange hold=7 legs=[{euros},{dollars}] -> balance_overflow
        1 transfer debit=15 credit=35 amount={AMOUNT_MAX}
        at 5
        2 post_exchange hold=7 legs=[{euros},{dollars}] -> hold_expired
        at 4
        2 post_exchange hold=7 legs=[{dollars},{euros}]
        1 post_exchange hold=7 legs=[{euros},{dollars}] -> hold_not_found"
    );
    run_script(&mut ledger, &script);
    assert_eq!(read_amounts(&ledger, [10, 20, 15, 25]), [(-90, 0), (90, 0), (100, 0), (-100, 0)]);

    // One hold whose terms name itself is not posted twice.
    let leg = r#"{"debit":30,"credit":31,"amount":5}"#;
    run_script(&mut ledger, &format!(
        "3 reserve_exchange debit=30 credit=31 amount=5 hold=1 timeout_ms=9 counter_account=31 counter_amount=5
        3 post_exchange hold=1 legs=[{leg},{leg}] -> exchange_mismatch"
    ));
}

#[test]
fn interest_covers_one_currency_with_two_rates_and_its_own_dates() {
    let mut ledger = build_banks();
    let run = "0 currency_interest_run rate_ppb=100000000 debit_rate_ppb=250000000 business_date=2026-03-31";
    run_script(
        &mut ledger,
        &format!(
            "1 transfer debit=10 credit=25 amount=1 -> currency_mismatch
        1 transfer debit=10 credit=20 amount=100
        1 transfer debit=15 credit=25 amount=40
        0 interest_run rate_ppb=1 business_date=2026-03-31 funding_account=0 -> currency_mismatch
        {run} funding_account=5 currency=EUR -> currency_mismatch
        {run} funding_account=0 currency=EUR
        {run} funding_account=1 currency=EUR -> business_date_closed"
        ),
    );
    assert_eq!(query_balances(&ledger, [0, 10, 20, 5, 15, 25]), [15, -125, 110, 0, -40, 40]);
    run_script(&mut ledger, &format!("{run} funding_account=5 currency=USD"));
    assert_eq!(query_balances(&ledger, [0, 10, 20, 5, 15, 25]), [15, -125, 110, 6, -50, 44]);
}

#[test]
fn frozen_member_is_emptied_and_closed() {
    let mut ledger = build_banks();
    let script = "
        1 transfer debit=10 credit=20 amount=60
        2 reserve debit=20 credit=30 amount=10 hold=1 timeout_ms=9
        1 reserve debit=10 credit=20 amount=10 hold=1 timeout_ms=9
        0 move_balance debit=20 credit=0 amount=50 reason=order -> account_not_frozen
        2 freeze_bank owner=2 frozen=debits -> operator_required
        0 freeze_bank owner=2 frozen=debits
        0 freeze_bank owner=1026 frozen=both
        0 freeze_bank owner=1026 frozen=none
        2 transfer debit=21 credit=10 amount=1 -> debit_frozen
        2 reserve debit=21 credit=10 amount=1 hold=1 timeout_ms=9 -> debit_frozen
        3 post debit=20 credit=30 amount=10 hold=1 -> debit_frozen
        0 freeze_account account=20 frozen=credits
        1 transfer debit=10 credit=20 amount=1 -> credit_frozen
        1 transfer debit=10 credit=21 amount=1
        2 post debit=10 credit=20 amount=10 hold=1 -> credit_frozen";
    run_script(&mut ledger, script);
    let frozen = query_accounts(&ledger, [20, 21, 10]).into_iter().map(|row| row.frozen);
    assert!(frozen.eq([Frozen::Both, Frozen::Debits, Frozen::None]));
    let script = r#"
        0 move_balance debit=20 credit=0 amount=50 reason="" -> invalid_reason
        0 move_balance debit=20 credit=5 amount=50 reason=order -> currency_mismatch
        0 move_balance debit=20 credit=0 amount=51 reason=order -> overdraft_limit_exceeded
        0 void debit=20 credit=30 hold=1
        0 close_account account=20 -> account_not_empty
        0 move_balance debit=20 credit=0 amount=60 reason=order
        0 close_account account=20
        0 freeze_bank owner=2 frozen=none
        2 transfer debit=21 credit=10 amount=1
        2 transfer debit=20 credit=10 amount=1 -> account_closed
        1 transfer debit=10 credit=20 amount=1 -> account_closed
        2 post debit=10 credit=20 amount=10 hold=1 -> account_closed
        2 void debit=10 credit=20 hold=1
        0 set_limit account=20 overdraft_limit=1 -> account_closed
        0 freeze_account account=20 frozen=none -> account_closed
        0 open_accounts first=20 count=1 owner=2 overdraft_limit=0 -> account_exists"#;
    run_script(&mut ledger, script);
    assert_eq!(read_amounts(&ledger, [0, 10, 20]), [(60, 0), (-60, 0), (0, 0)]);
    assert!(query_accounts(&ledger, [20])[0].is_closed);
}

fn build_reservation(debit: u64, hold: u64, timeout_ms: u32) -> Submission {
    let (debit, credit, hold) = (AccountId(debit), AccountId(1), HoldId(hold));
    let operation = Operation::Reserve { debit, credit, amount: 1, hold, timeout_ms };
    (debit.0 as u32 / 10, encode_payload(&operation, b""))
}

#[test]
fn holds_are_limited_per_payer_and_all_expire_while_a_snapshot_is_written() {
    let mut ledger = build_banks();
    run_script(&mut ledger, "0 set_limit account=10 overdraft_limit=9000000");
    let holds = 0..BANK_HOLD_COUNT_MAX as u64;
    let reservations =
        Vec::from_iter(holds.map(|id| build_reservation(10, id, 10 + id as u32 % 2)));
    for chunk in reservations.chunks(1000) {
        assert!(apply_submissions(&mut ledger, chunk).iter().all(|&name| name == "posted"));
    }
    let excess = [build_reservation(11, 0, 99), build_reservation(20, 0, 99)];
    assert_eq!(apply_submissions(&mut ledger, &excess), ["too_many_holds", "posted"]);

    let (expected, mut actual) = (take_snapshot(&ledger), Vec::new());
    let mut has_more = ledger.begin_snapshot();
    for (offset_ms, reserved) in [(9, BANK_HOLD_COUNT_MAX), (10, BANK_HOLD_COUNT_MAX / 2), (11, 0)]
    {
        let time = CommitTime::from_unix_ms(START_MS + offset_ms).unwrap();
        ledger.set_commit_time(time);
        for seed in 0.. {
            has_more = has_more && ledger.write_snapshot_part(&mut actual);
            let payloads = ledger.list_timer_payloads(time, seed * 1000);
            if payloads.is_empty() {
                break;
            }
            let expiries = Vec::from_iter(payloads.into_iter().map(|payload| (OPERATOR, payload)));
            assert!(apply_submissions(&mut ledger, &expiries).iter().all(|&name| name == "posted"));
        }
        assert_eq!(read_amounts(&ledger, [10, 20]), [(0, reserved as u64), (0, 1)]);
    }
    assert!(has_more);
    while ledger.write_snapshot_part(&mut actual) {}
    assert!(actual == expected, "the snapshots differ");
    assert_eq!(apply_submissions(&mut ledger, &excess[..1]), ["posted"]);
}

/// Has every kind of record.
fn build_restricted_ledger() -> Ledger {
    let mut ledger = build_banks();
    for index in [0, 6, 10, 11, 12, 14] {
        run_script(&mut ledger, &format!("{} {}", EXAMPLES[index].0, EXAMPLES[index].1));
    }
    ledger
}

#[test]
fn damaged_snapshot_of_the_second_version_is_refused() {
    let snapshot = take_snapshot(&build_restricted_ledger());
    for bit_index in 0..8 * snapshot.len() {
        let mut damaged = snapshot.clone();
        assert!(restore_ledger(&damaged[..bit_index / 8]).is_err(), "bit_index={bit_index}");
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(restore_ledger(&damaged).is_err(), "bit_index={bit_index}");
    }
}

#[test]
#[ignore = "takes 2 GiB of memory"]
fn account_limit_rises_with_the_rule_version() {
    let mut ledger = Ledger::default();
    let mut first = 0;
    for (version, expected_count) in [(1, 33_554_432), (2, 134_217_728)] {
        ledger.set_rule_version(RuleVersion(version));
        while apply_operation(&mut ledger, OPERATOR, build_opening(first, 1 << 16, 1, 9))
            == "posted"
        {
            first += 1 << 16;
        }
        let result = apply_operation(&mut ledger, OPERATOR, build_opening(first, 1, 1, 9));
        assert_eq!((first, result), (expected_count, "too_many_accounts"));
    }
    assert_eq!(apply_operation(&mut ledger, 1, build_transfer(first - 1, 0, 9)), "posted");
    assert_eq!(query_balances(&ledger, [0, first - 1]), [9, -9]);
}
