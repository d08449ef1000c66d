//! The ledger gives the results and balances of the serial reference and of `hledger`.

use std::collections::BTreeSet;

use lanecast_ledger::{AMOUNT_MAX, AccountListQuery, Ledger, Operation};
use lanecast_protocol::{ClientId, ResultCode, StateMachine};
use proptest::collection::vec;
use proptest::prelude::{ProptestConfig, Strategy, any, prop_oneof, proptest};
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::reference::hledger::assert_hledger_balances;
use crate::reference::{ReferenceAccount, ReferenceLedger};
use crate::support::*;

struct ComparedRun {
    ledger: Ledger,
    reference: ReferenceLedger,
    results: Vec<&'static str>,
}

/// Applies `submissions` to both ledgers, and asserts that all results and accounts are equal.
fn compare_ledgers(submissions: &[Submission], batch_length: usize) -> ComparedRun {
    let (mut ledger, mut reference) = (Ledger::default(), ReferenceLedger::default());
    let batches = submissions.chunks(batch_length);
    let results: Vec<_> = batches.flat_map(|batch| apply_submissions(&mut ledger, batch)).collect();
    assert_eq!(results.len(), submissions.len());
    for (position, (client_id, payload)) in submissions.iter().enumerate() {
        let expected_result = reference.apply_transaction(*client_id, payload);
        assert_eq!(results[position], expected_result, "position={position}");
    }
    let accounts = query_accounts(&ledger, reference.accounts.keys().copied());
    for account in &accounts {
        let actual = ReferenceAccount {
            owner: account.owner.0,
            balance: account.balance.into(),
            overdraft_limit: account.overdraft_limit.into(),
        };
        assert_eq!(actual, reference.accounts[&account.account.0], "account={}", account.account);
    }
    assert_eq!(accounts.iter().map(|account| i128::from(account.balance)).sum::<i128>(), 0);
    ComparedRun { ledger, reference, results }
}

/// Mostly the accounts that `generate_submissions` opens; also range boundaries and the last IDs.
fn generate_id() -> impl Strategy<Value = u64> {
    prop_oneof![
        12 => 0..6u64,
        2 => (1..6u64, 0..3u64).prop_map(|(block, offset)| block * 256 + offset - 1),
        1 => select(vec![u64::MAX - 256, u64::MAX - 255, u64::MAX - 1, u64::MAX]),
        1 => any::<u64>(),
    ]
}

fn generate_amount() -> impl Strategy<Value = u64> {
    prop_oneof![
        6 => 0..200u64,
        3 => (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift),
        2 => select(vec![AMOUNT_MAX / 2, AMOUNT_MAX / 2 + 1, AMOUNT_MAX, AMOUNT_MAX + 1]),
    ]
}

/// Generates an operation with the client that is most likely to be authorized for it.
fn generate_operation() -> impl Strategy<Value = (u32, Operation)> {
    let generate_leg = || (generate_id(), generate_id(), generate_amount());
    let get_owner = |id: u64| (id / 2 % 3) as u32;
    let count = select(vec![0, 1, 2, 255, 256, 257, 600, 65_537]);
    let rate_ppb = prop_oneof![
        -1_100_000_000..1_100_000_000,
        select(vec![0, 1, 500_000_000, -500_000_000, 1_000_000_000, -1_000_000_000, i32::MIN]),
    ];
    prop_oneof![
        8 => generate_leg().prop_map(move |(debit, credit, amount)| {
            (get_owner(debit), build_transfer(debit, credit, amount))
        }),
        3 => vec((2..4u64, generate_id(), generate_amount()), 0..4)
            .prop_map(|legs| (1, build_multi_transfer(&legs))),
        2 => (generate_id(), count, 0..3u32, generate_amount()).prop_map(
            |(first, count, owner, limit)| (OPERATOR, build_opening(first, count, owner, limit))
        ),
        1 => (generate_id(), generate_amount())
            .prop_map(|(id, limit)| (OPERATOR, build_limit_change(id, limit))),
        3 => (rate_ppb, 0..20u16, 0..3u64)
            .prop_map(|(rate, day, funding)| (OPERATOR, build_interest_run(rate, day, funding))),
    ]
}

fn generate_submission() -> impl Strategy<Value = Submission> {
    let generate_valid = || {
        (generate_operation(), vec(any::<u8>(), 0..4)).prop_map(|((client_id, operation), memo)| {
            (client_id, encode_payload(&operation, &memo))
        })
    };
    prop_oneof![
        12 => generate_valid(),
        1 => (generate_valid(), 0..4u32).prop_map(|((_, payload), client_id)| (client_id, payload)),
        1 => (generate_valid(), 0..30usize).prop_map(|((client_id, payload), length)| {
            (client_id, payload.into_iter().take(length).collect())
        }),
    ]
}

/// Opens two accounts for each of three clients, then continues at random.
fn generate_submissions() -> impl Strategy<Value = Vec<Submission>> {
    (vec(generate_amount(), 3), vec(generate_submission(), 0..200)).prop_map(|(limits, rest)| {
        let openings = (0..3).zip(limits).map(|(owner, limit)| {
            (OPERATOR, encode_payload(&build_opening(2 * u64::from(owner), 2, owner, limit), b""))
        });
        openings.chain(rest).collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn random_operations_match_reference(submissions in generate_submissions()) {
        compare_ledgers(&submissions, 80);
    }

    #[test]
    fn batch_boundaries_change_nothing(
        submissions in generate_submissions(),
        batch_length in 1..150usize,
    ) {
        let whole = compare_ledgers(&submissions, submissions.len()).ledger;
        let split = compare_ledgers(&submissions, batch_length).ledger;
        assert_eq!(whole.compute_digest(), split.compute_digest());
        assert_eq!(take_snapshot(&whole), take_snapshot(&split));
    }

    /// A restore recomputes the digest from the accounts, so this also checks its incremental form.
    #[test]
    fn restored_ledger_continues_identically(
        prefix in generate_submissions(),
        suffix in vec(generate_submission(), 0..50),
    ) {
        let mut original = compare_ledgers(&prefix, 80).ledger;
        let mut restored = restore_ledger(&take_snapshot(&original)).unwrap();
        let expected_results = apply_submissions(&mut original, &suffix);
        assert_eq!(apply_submissions(&mut restored, &suffix), expected_results);
        assert_eq!(restored.compute_digest(), original.compute_digest());
        assert_eq!(take_snapshot(&restored), take_snapshot(&original));
    }

    #[test]
    fn arbitrary_bytes_match_reference_and_never_panic(
        mut submissions in generate_submissions(),
        inputs in vec((0..3u32, 0..7u8, vec(prop_oneof![0..2u8, any::<u8>()], 0..60)), 1..50),
    ) {
        for (client_id, tag, bytes) in inputs {
            submissions.push((client_id, [&[tag], &bytes[..]].concat()));
        }
        let ledger = compare_ledgers(&submissions, 80).ledger;
        for (client_id, bytes) in &submissions {
            let transaction = build_transaction(*client_id, bytes);
            let is_visible = ledger.is_visible_to(ClientId(99), transaction, ResultCode::SUCCESS);
            assert!(!is_visible || Operation::decode(bytes).is_ok());
            let response = ledger.answer_query(ClientId(*client_id), bytes);
            let is_query = match &bytes[..] {
                [1 | 6, ids @ ..] => ids.len() % 8 == 0,
                [2 | 7, fields @ ..] => {
                    matches!(postcard::take_from_bytes::<AccountListQuery>(fields), Ok((_, [])))
                }
                _ => false,
            };
            assert!(response.is_err() || is_query, "bytes={bytes:?}");
            assert!(restore_ledger(bytes).is_err());
        }
    }

    #[test]
    fn operations_round_trip((_, operation) in generate_operation(), memo in any::<Vec<u8>>()) {
        let payload = encode_payload(&operation, &memo);
        assert_eq!(Operation::decode(&payload), Ok((operation.clone(), &memo[..])));
        let json = serde_json::to_string(&operation).unwrap();
        assert_eq!(serde_json::from_str::<Operation>(&json).unwrap(), operation);
    }
}

#[test]
fn generated_submissions_reach_every_result_below_account_limit() {
    let mut runner = TestRunner::deterministic();
    let mut results = BTreeSet::new();
    for _ in 0..50 {
        let submissions = generate_submissions().new_tree(&mut runner).unwrap().current();
        results.extend(compare_ledgers(&submissions, 80).results);
    }
    assert!(!results.contains("too_many_accounts"));
    assert_eq!(results.len(), 13, "results={results:?}");
}

/// Runs skewed payments between 10 banks, with limit changes and three interest runs.
fn run_seeded_payments(payment_count: u32) -> ComparedRun {
    const BANK_ACCOUNT_COUNT: u64 = 700;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(7);
    let sample_account = |rng: &mut Xoshiro256PlusPlus, bank: u32| {
        let rank = (BANK_ACCOUNT_COUNT as f64).powf(rng.random()) as u64;
        u64::from(bank) * BANK_ACCOUNT_COUNT + rank - 1
    };
    let mut operations = Vec::new();
    for owner in 0..=10 {
        let first = u64::from(owner) * BANK_ACCOUNT_COUNT;
        operations.push((OPERATOR, build_opening(first, BANK_ACCOUNT_COUNT as u32, owner, 50_000)));
    }
    let interest_period = payment_count / 4;
    for index in 1..payment_count {
        let bank = rng.random_range(1..=10);
        let legs = [(); 3].map(|()| {
            let credit_bank = rng.random_range(1..=10);
            let credit = sample_account(&mut rng, credit_bank);
            (sample_account(&mut rng, bank), credit, rng.random_range(1..30_000))
        });
        let (debit, credit, amount) = legs[0];
        operations.push(match rng.random_range(0..100) {
            _ if index % interest_period == 0 => {
                (OPERATOR, build_interest_run(12_500_000, (index / interest_period) as u16, 0))
            }
            0 => (OPERATOR, build_limit_change(debit, 3 * amount)),
            1..10 => (bank, build_multi_transfer(&legs)),
            _ => (bank, build_transfer(debit, credit, amount)),
        });
    }
    let submissions: Vec<_> = operations
        .iter()
        .map(|(client_id, operation)| (*client_id, encode_payload(operation, b"memo")))
        .collect();
    compare_ledgers(&submissions, 80)
}

#[test]
fn seeded_payments_match_reference() {
    let run = run_seeded_payments(200_000);
    let count_results = |name| run.results.iter().filter(|&&result| result == name).count();
    assert!(count_results("posted") > 100_000);
    assert!(count_results("overdraft_limit_exceeded") > 1_000);
    let interest_runs = run.reference.journal.iter().filter(|movements| movements.len() > 1_000);
    assert_eq!(interest_runs.count(), 3);
}

/// The ledger is large enough for two threads, and its ranges end inside and between row blocks.
#[test]
fn interest_run_on_several_threads_matches_reference() {
    let (mut operations, mut first) = (Vec::new(), 0);
    for count in [4095, 1, 3, 65_536, 60_001, 1].into_iter().cycle().take(30) {
        operations.push(build_opening(first, count, OPERATOR, 1 << 40));
        let ids = (first..first + u64::from(count)).rev().step_by(97);
        operations.extend(ids.map(|id| build_transfer(id, 0, 1000 + id)));
        first += u64::from(count) + 5;
    }
    operations.extend([0, 1].map(|day_number| build_interest_run(12_500_000, day_number, 7)));
    let submissions: Vec<_> =
        operations.iter().map(|operation| (OPERATOR, encode_payload(operation, b""))).collect();
    let mut run = compare_ledgers(&submissions, 80);
    assert!(run.results.ends_with(&["posted", "posted"]));
    let restored = restore_ledger(&take_snapshot(&run.ledger)).unwrap();
    assert_eq!(restored.compute_digest(), run.ledger.compute_digest());
    assert_eq!((0..40).try_for_each(|_| run.ledger.verify_next_part()), Ok(()));
}

#[test]
#[ignore = "needs hledger"]
fn seeded_payments_match_hledger() {
    let run = run_seeded_payments(8_000);
    let accounts = query_accounts(&run.ledger, run.reference.accounts.keys().copied());
    let balances = accounts.iter().map(|account| (account.account.0, account.balance));
    assert_hledger_balances(&run.reference, balances);
}

#[test]
#[ignore = "needs hledger"]
#[should_panic(expected = "balance of account 2")]
fn hledger_comparison_detects_wrong_balance() {
    let mut reference = ReferenceLedger::default();
    for operation in [build_opening(1, 2, OPERATOR, 10), build_transfer(1, 2, 5)] {
        reference.apply_transaction(OPERATOR, &encode_payload(&operation, b""));
    }
    assert_hledger_balances(&reference, [(1, -5), (2, 6)]);
}
