use lanecast_ledger::{BusinessDate, Frozen, HoldId, Ledger, Leg, encode_balance_query};
use lanecast_postings::{Decision, Schedule};
use lanecast_protocol::{
    Batch, ClientId, Position, ResultCode, RuleVersion, StateMachine, Transaction,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const ACCOUNT_COUNT: u64 = 6;

fn build_posting(id: u64, operation: &Operation) -> Posting {
    Posting::new(id.to_string().into(), operation, b"").unwrap()
}

fn build_payment(id: u64, debit: u64, credit: u64) -> Posting {
    let (debit, credit) = (AccountId(debit), AccountId(credit));
    build_posting(id, &Operation::Transfer { debit, credit, amount: 1 })
}

fn take_decisions(schedule: &mut Schedule) -> Vec<(u64, Decision)> {
    std::iter::from_fn(|| schedule.peek_decision().inspect(|_| schedule.consume_decision()))
        .collect()
}

type GenerateOperation = fn(&mut StdRng, u16) -> Operation;

fn is_posted(ledger: &mut Ledger, Posting { id, payload }: &Posting) -> bool {
    let batch = Batch::from_iter([Transaction { client_id: ClientId(0), id, payload }]);
    let mut results = Vec::new();
    ledger.apply_batch(Position(0), &batch, &mut results);
    results == [ResultCode::SUCCESS]
}

fn generate_operation(rng: &mut StdRng, day: u16) -> Operation {
    let generate_leg = |rng: &mut StdRng| {
        let [debit, credit] = [(); 2].map(|()| AccountId(rng.random_range(0..ACCOUNT_COUNT)));
        Leg { debit, credit, amount: rng.random_range(1..100) }
    };
    let Leg { debit, credit, amount } = generate_leg(rng);
    match rng.random_range(0..40) {
        0 => Operation::InterestRun {
            rate_ppb: 300_000_000,
            business_date: BusinessDate(day),
            funding_account: debit,
        },
        1..8 => Operation::OpenAccounts {
            first: debit,
            count: 1,
            owner: ClientId(0),
            overdraft_limit: amount,
        },
        8..12 => Operation::SetLimit { account: debit, overdraft_limit: amount },
        12..16 => Operation::MultiTransfer { legs: vec![generate_leg(rng), generate_leg(rng)] },
        _ => Operation::Transfer { debit, credit, amount },
    }
}

fn generate_clearing_operation(rng: &mut StdRng, day: u16) -> Operation {
    let (debit, hold) =
        (AccountId(rng.random_range(0..ACCOUNT_COUNT)), HoldId(rng.random_range(0..2)));
    let (credit, amount) = (AccountId((debit.0 + 1) % ACCOUNT_COUNT), rng.random_range(1..50));
    match rng.random_range(0..40) {
        0..10 => Operation::Reserve { debit, credit, amount, hold, timeout_ms: 1 },
        10..16 => Operation::Post { debit, credit, amount, hold },
        16..19 => Operation::Void { debit, credit, hold },
        19 => Operation::FreezeAccount { account: debit, frozen: Frozen::ALL[amount as usize % 2] },
        20 => Operation::MoveBalance { debit, credit, amount, reason: "order".into() },
        _ => generate_operation(rng, day),
    }
}

/// Returns whether postings that all post in input order give the same ledger when those in flight
/// are ordered at random.
fn is_random_order_equivalent(
    seed: u64,
    (version, generate): (RuleVersion, GenerateOperation),
    mut schedule: Schedule,
) -> bool {
    let (mut rng, mut expected, mut actual) =
        (StdRng::seed_from_u64(seed), Ledger::default(), Ledger::default());
    expected.set_rule_version(version);
    actual.set_rule_version(version);
    let postings: Vec<_> = (0..400)
        .map(|index| build_posting(index.into(), &generate(&mut rng, index)))
        .filter(|posting| is_posted(&mut expected, posting))
        .collect();
    let mut unadded_postings = (0..).zip(&postings);
    let (mut in_flight, mut is_all_posted) = (Vec::new(), true);
    for _ in &postings {
        let added_count =
            rng.random_range(0..2 + seed as usize % 4).max(in_flight.is_empty().into());
        for (tag, posting) in unadded_postings.by_ref().take(added_count) {
            schedule.add_posting(tag, tag, posting);
        }
        in_flight.extend(take_decisions(&mut schedule));
        let (tag, decision) = in_flight.swap_remove(rng.random_range(0..in_flight.len()));
        assert_eq!(decision, Decision::Submit);
        is_all_posted &= is_posted(&mut actual, &postings[tag as usize]);
        schedule.record_status(tag, true);
    }
    let query = encode_balance_query(&(0..ACCOUNT_COUNT).map(AccountId).collect::<Vec<_>>());
    let [actual, expected] =
        [actual, expected].map(|ledger| ledger.answer_query(ClientId(0), &query).ok());
    is_all_posted && actual == expected
}

#[test]
fn postings_that_post_in_input_order_post_in_every_scheduled_order() {
    let cases: [(_, GenerateOperation); 3] = [
        (RuleVersion::FIRST, generate_operation),
        (RuleVersion(2), generate_operation),
        (RuleVersion(2), generate_clearing_operation),
    ];
    for (index, case) in cases.into_iter().enumerate() {
        for seed in 0..1000 {
            assert!(
                is_random_order_equivalent(seed, case, Schedule::new(false)),
                "case={index} seed={seed}"
            );
        }
        assert!(!(0..10).all(|seed| is_random_order_equivalent(seed, case, Schedule::new(true))));
    }
}

#[test]
fn a_waiting_posting_delays_no_independent_one() {
    let mut schedule = Schedule::new(false);
    let accounts = [(1, 2), (2, 9), (1, 3), (3, 9), (2, 8), (1, 9)];
    for (tag, (debit, credit)) in (0..).zip(accounts) {
        schedule.add_posting(tag, tag, &build_payment(tag, debit, credit));
    }
    assert_eq!(take_decisions(&mut schedule), [0, 2, 5].map(|tag| (tag, Decision::Submit)));
    schedule.record_status(0, true);
    assert_eq!(take_decisions(&mut schedule), [1, 4].map(|tag| (tag, Decision::Submit)));
}

#[test]
fn only_overlapping_openings_wait_for_each_other() {
    let mut schedule = Schedule::new(false);
    for (tag, first) in (0..).zip([10, 20, 0, 29].map(AccountId)) {
        let opening =
            Operation::OpenAccounts { first, count: 10, owner: ClientId(1), overdraft_limit: 0 };
        schedule.add_posting(tag, tag, &build_posting(tag, &opening));
    }
    assert_eq!(take_decisions(&mut schedule), [0, 1, 2].map(|tag| (tag, Decision::Submit)));
}

/// Adds a posting that waits for no other, and records its status. Returns the label of its blocker.
fn run_posting(
    schedule: &mut Schedule,
    tag: u64,
    posting: &Posting,
    is_served: bool,
) -> Option<u64> {
    schedule.add_posting(tag, tag, posting);
    let [(decided_tag, decision)] = take_decisions(schedule)[..] else { panic!("tag={tag}") };
    assert_eq!(decided_tag, tag);
    schedule.record_status(tag, is_served && decision == Decision::Submit);
    match decision {
        Decision::Submit => None,
        Decision::Withhold { blocker_label } => Some(blocker_label),
    }
}

/// Runs each `(posting, is_served, expected blocker)` after the status of the previous one.
fn check_steps(mut schedule: Schedule, steps: &[(&Posting, bool, Option<u64>)]) {
    for (tag, &(posting, is_served, expected)) in (0..).zip(steps) {
        assert_eq!(run_posting(&mut schedule, tag, posting, is_served), expected, "tag={tag}");
    }
}

#[test]
fn a_failed_posting_withholds_only_its_direct_and_indirect_dependents() {
    let [source, funding, debit, other] = [1, 2, 3, 7].map(|id| build_payment(id, id, id + 1));
    let steps = [
        (&source, false, None),
        (&funding, true, Some(0)),
        (&debit, true, Some(1)),
        (&other, true, None),
    ];
    check_steps(Schedule::new(false), &steps);
}

#[test]
fn a_sequential_schedule_withholds_every_posting_after_a_failed_one() {
    let [first, second] = [build_payment(0, 1, 9), build_payment(1, 5, 6)];
    let steps = [(&first, false, None), (&second, true, Some(0)), (&first, true, Some(0))];
    check_steps(Schedule::new_sequential(), &steps);
}

#[test]
fn a_second_repetition_is_withheld_by_a_funding_that_was_never_repeated() {
    let (debit, funding) = (build_payment(0, 2, 3), build_payment(1, 1, 2));
    let steps = [
        (&debit, false, None),
        (&funding, false, None),
        (&debit, true, Some(1)),
        (&debit, true, Some(1)),
    ];
    check_steps(Schedule::new(false), &steps);
}

#[test]
fn beyond_the_limit_of_failed_claims_a_failure_withholds_every_later_posting() {
    const FAILURE_COUNT_MAX: u64 = 1 << 18;
    let mut schedule = Schedule::new(false);
    let mut run_payment = |tag, is_served| {
        run_posting(&mut schedule, tag, &build_payment(tag, 2 * tag, 2 * tag + 1), is_served)
    };
    assert!((0..FAILURE_COUNT_MAX).all(|tag| run_payment(tag, false).is_none()));
    assert_eq!(run_payment(FAILURE_COUNT_MAX, true), None);
    assert_eq!(run_payment(FAILURE_COUNT_MAX + 1, false), None);
    assert_eq!(run_payment(FAILURE_COUNT_MAX + 2, true), Some(FAILURE_COUNT_MAX + 1));
}

/// Each run has the postings without an acknowledgement. In the first two, submissions fail at random.
#[test]
fn a_repeated_input_posts_completely_in_every_scheduled_order() {
    for seed in 0..300 {
        let (mut rng, mut expected, mut actual) =
            (StdRng::seed_from_u64(seed), Ledger::default(), Ledger::default());
        let postings: Vec<_> = (0..200)
            .map(|index| build_posting(index.into(), &generate_operation(&mut rng, index)))
            .filter(|posting| is_posted(&mut expected, posting))
            .collect();
        let mut unposted = Vec::from_iter(&postings);
        for failure_probability in [0.02, 0.02, 0.0] {
            let mut schedule = Schedule::new(false);
            for (tag, posting) in (0..).zip(&unposted) {
                schedule.add_posting(tag, tag, posting);
            }
            let mut rows = Vec::from_iter(unposted.into_iter().map(Some));
            let mut in_flight = Vec::new();
            for _ in 0..rows.len() {
                in_flight.extend(take_decisions(&mut schedule));
                let (tag, decision) = in_flight.swap_remove(rng.random_range(0..in_flight.len()));
                let is_acknowledged =
                    decision == Decision::Submit && !rng.random_bool(failure_probability);
                schedule.record_status(tag, is_acknowledged);
                if is_acknowledged {
                    let posting = rows[tag as usize].take().unwrap();
                    assert!(is_posted(&mut actual, posting), "seed={seed} tag={tag}");
                }
            }
            unposted = rows.into_iter().flatten().collect();
        }
        assert!(unposted.is_empty(), "seed={seed}");
    }
}

fn build_schedule(operations: &[Operation]) -> Schedule {
    let mut schedule = Schedule::new(false);
    for (tag, operation) in (0..).zip(operations) {
        schedule.add_posting(tag, tag, &build_posting(tag, operation));
    }
    schedule
}

/// Acknowledges each posting before it takes the next decision, as a tight rate limit does.
fn list_submission_order(mut schedule: Schedule) -> Vec<u64> {
    let submit_next = || {
        let (tag, _) = schedule.peek_decision()?;
        schedule.consume_decision();
        schedule.record_status(tag, true);
        Some(tag)
    };
    std::iter::from_fn(submit_next).collect()
}

#[test]
fn the_post_of_a_hold_precedes_later_reservations() {
    let (credit, amount, hold) = (AccountId(9), 1, HoldId(1));
    let accounts = [1, 2, 3].map(AccountId);
    let legs = accounts.map(|credit| Leg { debit: AccountId(0), credit, amount }).into();
    let mut operations = vec![Operation::MultiTransfer { legs }];
    for debit in accounts {
        operations.push(Operation::Reserve { debit, credit, amount, hold, timeout_ms: 1 });
        operations.push(Operation::Post { debit, credit, amount, hold });
    }
    let mut schedule = build_schedule(&operations);
    assert_eq!(take_decisions(&mut schedule), [(0, Decision::Submit)]);
    schedule.record_status(0, true);
    assert_eq!(list_submission_order(schedule), Vec::from_iter(1..7));
}

#[test]
fn a_reservation_does_not_overtake_a_chain_that_can_delay_its_end() {
    let (debit, credit, amount, hold) = (AccountId(8), AccountId(9), 1, HoldId(1));
    let (timeout_ms, counter_account, counter_amount) = (1, debit, 1);
    let reservation = Operation::Reserve { debit, credit, amount, hold, timeout_ms };
    let exchange = Operation::ReserveExchange {
        debit,
        credit,
        amount,
        hold,
        timeout_ms,
        counter_account,
        counter_amount,
    };
    for (last, expects_barriers, expected) in [
        (&reservation, false, [&[0, 3][..], &[1], &[2]]),
        (&reservation, true, [&[0], &[1], &[2, 3]]),
        (&exchange, false, [&[0], &[1], &[2, 3]]),
    ] {
        let chain = [0, 1, 2].map(|account| Operation::Transfer {
            debit: AccountId(account),
            credit: AccountId(account + 1),
            amount,
        });
        let mut schedule = build_schedule(&[&chain[..], std::slice::from_ref(last)].concat());
        if expects_barriers {
            schedule.expect_barriers();
        }
        for expected_tags in expected {
            let tags = Vec::from_iter(take_decisions(&mut schedule).iter().map(|&(tag, _)| tag));
            assert_eq!(tags, expected_tags, "{last:?}");
            tags.into_iter().for_each(|tag| schedule.record_status(tag, true));
        }
    }
}
