use lanecast_ledger::{BusinessDate, Ledger, Leg, encode_balance_query};
use lanecast_postings::{Decision, Schedule};
use lanecast_protocol::{Batch, ClientId, Position, ResultCode, StateMachine, Transaction};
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

/// Returns whether postings that all post in input order give the same ledger when those in flight
/// are ordered at random.
fn is_random_order_equivalent(seed: u64, mut schedule: Schedule) -> bool {
    let (mut rng, mut expected, mut actual) =
        (StdRng::seed_from_u64(seed), Ledger::default(), Ledger::default());
    let postings: Vec<_> = (0..400)
        .map(|index| build_posting(index.into(), &generate_operation(&mut rng, index)))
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
        schedule.record_status(tag, &postings[tag as usize].id, true);
    }
    let query = encode_balance_query(&(0..ACCOUNT_COUNT).map(AccountId).collect::<Vec<_>>());
    let [actual, expected] =
        [actual, expected].map(|ledger| ledger.answer_query(ClientId(0), &query).ok());
    is_all_posted && actual == expected
}

#[test]
fn postings_that_post_in_input_order_post_in_every_scheduled_order() {
    for seed in 0..1000 {
        assert!(is_random_order_equivalent(seed, Schedule::new(false)), "seed={seed}");
    }
    assert!(!(0..10).all(|seed| is_random_order_equivalent(seed, Schedule::new(true))));
}

#[test]
fn a_waiting_posting_delays_no_independent_one() {
    let mut schedule = Schedule::new(false);
    let accounts = [(1, 2), (2, 9), (1, 3), (3, 9), (2, 8), (1, 9)];
    for (tag, (debit, credit)) in (0..).zip(accounts) {
        schedule.add_posting(tag, tag, &build_payment(tag, debit, credit));
    }
    assert_eq!(take_decisions(&mut schedule), [0, 2, 5].map(|tag| (tag, Decision::Submit)));
    schedule.record_status(0, b"0", true);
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

#[test]
fn the_dependents_of_a_failed_posting_are_withheld_until_it_is_repeated() {
    let mut schedule = Schedule::new(false);
    let (funding, refund) = (build_payment(0, 1, 2), build_payment(1, 2, 1));
    schedule.add_posting(0, 100, &funding);
    assert_eq!(take_decisions(&mut schedule), [(0, Decision::Submit)]);
    schedule.record_status(0, &funding.id, false);
    schedule.add_posting(1, 101, &refund);
    assert_eq!(take_decisions(&mut schedule), [(1, Decision::Withhold { blocker_label: 100 })]);
    schedule.record_status(1, &refund.id, false);

    schedule.add_posting(2, 102, &funding);
    schedule.add_posting(3, 103, &refund);
    assert_eq!(take_decisions(&mut schedule), [(2, Decision::Submit)]);
    schedule.record_status(2, &funding.id, true);
    assert_eq!(take_decisions(&mut schedule), [(3, Decision::Submit)]);
}

/// Adds a posting that waits for no other, and records its status. Returns its decision.
fn run_posting(schedule: &mut Schedule, tag: u64, posting: &Posting, is_served: bool) -> Decision {
    schedule.add_posting(tag, tag, posting);
    let [(decided_tag, decision)] = take_decisions(schedule)[..] else { panic!("tag={tag}") };
    assert_eq!(decided_tag, tag);
    schedule.record_status(tag, &posting.id, is_served && decision == Decision::Submit);
    decision
}

#[test]
fn after_too_many_failures_only_the_dependent_postings_are_withheld() {
    const RETAINED_COUNT: u64 = 1 << 18;
    let mut schedule = Schedule::new(false);
    for tag in 0..RETAINED_COUNT {
        assert_eq!(
            run_posting(&mut schedule, tag, &build_payment(tag, 1, 2), false),
            Decision::Submit
        );
    }
    let mut tags = RETAINED_COUNT..;
    let mut run_payment = |schedule: &mut Schedule, id, debit, credit, is_served| {
        run_posting(schedule, tags.next().unwrap(), &build_payment(id, debit, credit), is_served)
    };
    assert_eq!(run_payment(&mut schedule, RETAINED_COUNT, 3, 4, false), Decision::Submit);
    assert_eq!(run_payment(&mut schedule, 0, 1, 2, true), Decision::Submit);
    assert_eq!(run_payment(&mut schedule, 1 << 20, 5, 6, true), Decision::Submit);
    assert_eq!(schedule.get_permanent_blocker_label(), None);

    let expected = Decision::Withhold { blocker_label: RETAINED_COUNT };
    assert_eq!(run_payment(&mut schedule, 1 << 21, 4, 5, true), expected);
    assert_eq!(schedule.get_permanent_blocker_label(), Some(RETAINED_COUNT));
}

#[test]
fn one_acknowledgement_releases_the_dependents_of_all_copies_of_a_posting() {
    for is_second_copy_acknowledged in [false, true] {
        let (mut schedule, funding) = (Schedule::new(false), build_payment(0, 1, 2));
        (0..2).for_each(|tag| schedule.add_posting(tag, tag, &funding));
        assert_eq!(take_decisions(&mut schedule).len(), 2);
        schedule.record_status(0, &funding.id, false);
        schedule.record_status(1, &funding.id, is_second_copy_acknowledged);
        if !is_second_copy_acknowledged {
            let decision = run_posting(&mut schedule, 2, &build_payment(1, 2, 3), true);
            assert_eq!(decision, Decision::Withhold { blocker_label: 0 });
            assert_eq!(run_posting(&mut schedule, 3, &funding, true), Decision::Submit);
        }
        assert_eq!(run_posting(&mut schedule, 4, &build_payment(1, 2, 3), true), Decision::Submit);
    }
}

#[test]
fn a_sequential_schedule_withholds_every_posting_after_a_failed_one_until_it_is_repeated() {
    let mut schedule = Schedule::new_sequential();
    let [first, second, third] =
        [(0, 1), (1, 1), (2, 5)].map(|(id, debit)| build_payment(id, debit, 9));
    let steps = [
        (&first, false, None),
        (&second, true, Some(0)),
        (&first, true, None),
        (&third, true, Some(1)),
        (&second, true, None),
        (&third, true, None),
    ];
    for (tag, (posting, is_served, blocker)) in (0..).zip(steps) {
        let expected =
            blocker.map_or(Decision::Submit, |blocker_label| Decision::Withhold { blocker_label });
        assert_eq!(run_posting(&mut schedule, tag, posting, is_served), expected, "tag={tag}");
    }
}

#[test]
fn a_repetition_waits_for_a_pending_posting_that_was_added_after_its_failed_copy() {
    let opening = Operation::OpenAccounts {
        first: AccountId(2),
        count: 1,
        owner: ClientId(1),
        overdraft_limit: 1,
    };
    for blocker in [build_payment(1, 1, 2), build_posting(1, &opening)] {
        for (is_acknowledged, expected) in
            [(true, Decision::Submit), (false, Decision::Withhold { blocker_label: 1 })]
        {
            let (mut schedule, debit) = (Schedule::new(false), build_payment(0, 2, 3));
            assert_eq!(run_posting(&mut schedule, 0, &debit, false), Decision::Submit);
            schedule.add_posting(1, 1, &blocker);
            schedule.add_posting(2, 2, &debit);
            assert_eq!(take_decisions(&mut schedule), [(1, Decision::Submit)]);
            schedule.record_status(1, &blocker.id, is_acknowledged);
            assert_eq!(take_decisions(&mut schedule), [(2, expected)]);
        }
    }
}

#[test]
fn a_repetition_is_withheld_by_a_posting_that_fails_while_it_waits_for_another() {
    let (mut schedule, debit) = (Schedule::new(false), build_payment(0, 2, 3));
    let fundings = [1, 2].map(|id| build_payment(id, 1, 2));
    assert_eq!(run_posting(&mut schedule, 0, &debit, false), Decision::Submit);
    for (tag, posting) in (1..).zip(fundings.iter().chain([&debit])) {
        schedule.add_posting(tag, tag, posting);
    }
    assert_eq!(take_decisions(&mut schedule), [1, 2].map(|tag| (tag, Decision::Submit)));
    schedule.record_status(1, &fundings[0].id, false);
    schedule.record_status(2, &fundings[1].id, true);
    assert_eq!(take_decisions(&mut schedule), [(3, Decision::Withhold { blocker_label: 1 })]);
    schedule.record_status(3, &debit.id, false);
    assert_eq!(run_posting(&mut schedule, 4, &debit, true), Decision::Submit);
}

#[test]
fn a_sequential_repetition_is_withheld_by_a_posting_that_fails_while_it_waits() {
    let mut schedule = Schedule::new_sequential();
    let [first, second] = [build_payment(0, 1, 2), build_payment(1, 3, 4)];
    assert_eq!(run_posting(&mut schedule, 0, &first, false), Decision::Submit);
    let rows = [(1, &first), (2, &second), (3, &first)];
    rows.iter().for_each(|&(tag, posting)| schedule.add_posting(tag, tag, posting));
    for &(tag, posting) in &rows[..2] {
        assert_eq!(take_decisions(&mut schedule), [(tag, Decision::Submit)]);
        schedule.record_status(tag, &posting.id, tag == 1);
    }
    assert_eq!(take_decisions(&mut schedule), [(3, Decision::Withhold { blocker_label: 2 })]);
}

#[test]
fn a_repetition_is_not_withheld_by_the_postings_that_its_failed_copy_withholds() {
    let (mut schedule, repeated) = (Schedule::new(false), build_payment(0, 1, 2));
    assert_eq!(run_posting(&mut schedule, 0, &repeated, false), Decision::Submit);
    let chain = [build_payment(1, 3, 2), build_payment(2, 2, 4), build_payment(3, 4, 1), repeated];
    (1..).zip(&chain).for_each(|(tag, posting)| schedule.add_posting(tag, tag, posting));
    for ((tag, posting), blocker) in (1..).zip(&chain).zip([None, Some(0), Some(2), None]) {
        let expected =
            blocker.map_or(Decision::Submit, |blocker_label| Decision::Withhold { blocker_label });
        assert_eq!(take_decisions(&mut schedule), [(tag, expected)]);
        schedule.record_status(tag, &posting.id, blocker.is_none());
    }
}

#[test]
fn a_repetition_is_withheld_by_a_later_failure_that_withholds_its_funding() {
    let (mut schedule, debit) = (Schedule::new(false), build_payment(0, 3, 4));
    assert_eq!(run_posting(&mut schedule, 0, &debit, false), Decision::Submit);
    let chain = [build_payment(1, 1, 2), build_payment(2, 2, 3), debit];
    (1..).zip(&chain).for_each(|(tag, posting)| schedule.add_posting(tag, tag, posting));
    assert_eq!(take_decisions(&mut schedule), [(1, Decision::Submit)]);
    for (tag, posting) in (1..3).zip(&chain) {
        schedule.record_status(tag, &posting.id, false);
        let expected = Decision::Withhold { blocker_label: tag };
        assert_eq!(take_decisions(&mut schedule), [(tag + 1, expected)]);
    }
}

#[test]
fn a_repetition_is_withheld_by_a_posting_that_failed_after_its_first_copy() {
    let (mut schedule, debit) = (Schedule::new(false), build_payment(0, 2, 3));
    assert_eq!(run_posting(&mut schedule, 0, &debit, false), Decision::Submit);
    assert_eq!(run_posting(&mut schedule, 1, &build_payment(1, 1, 2), false), Decision::Submit);
    let decision = run_posting(&mut schedule, 2, &debit, true);
    assert_ne!(decision, Decision::Submit, "the debit is sent without its funding");
}

/// Runs each `(posting, is_served, expected blocker)` after the status of the previous one.
fn check_steps(steps: &[(&Posting, bool, Option<u64>)]) {
    let mut schedule = Schedule::new(false);
    for (tag, &(posting, is_served, blocker)) in (0..).zip(steps) {
        let expected =
            blocker.map_or(Decision::Submit, |blocker_label| Decision::Withhold { blocker_label });
        assert_eq!(run_posting(&mut schedule, tag, posting, is_served), expected, "tag={tag}");
    }
}

#[test]
fn each_new_failure_of_its_direct_or_indirect_funding_withholds_a_repetition() {
    let [source, funding, debit] = [1, 2, 3].map(|id| build_payment(id, id, id + 1));
    check_steps(&[
        (&debit, false, None),
        (&source, false, None),
        (&funding, true, Some(1)),
        (&debit, true, Some(2)),
        (&source, true, None),
        (&funding, false, None),
        (&debit, true, Some(5)),
        (&funding, true, None),
        (&debit, true, None),
    ]);
}

/// An open bug: `journal/bug-repeated-debit-overtakes-funding.md` shows that it excludes the next test.
#[test]
#[should_panic(expected = "tag=3")]
fn a_second_repetition_is_withheld_by_a_funding_that_was_never_repeated() {
    let (debit, funding) = (build_payment(0, 2, 3), build_payment(1, 1, 2));
    check_steps(&[
        (&debit, false, None),
        (&funding, false, None),
        (&debit, true, Some(1)),
        (&debit, true, Some(1)),
    ]);
}

#[test]
fn postings_from_an_outage_post_in_their_order_with_at_most_two_repetitions() {
    for seed in 0..200 {
        let (mut rng, mut expected, mut actual) =
            (StdRng::seed_from_u64(seed), Ledger::default(), Ledger::default());
        let mut unposted: Vec<_> = (0..200)
            .map(|index| build_posting(index.into(), &generate_operation(&mut rng, index)))
            .filter(|posting| is_posted(&mut expected, posting))
            .collect();
        let (mut schedule, mut tags) = (Schedule::new(false), 0..);
        let mut try_posting = |posting: &Posting, is_served: bool| {
            let decision = run_posting(&mut schedule, tags.next().unwrap(), posting, is_served);
            let is_acknowledged = is_served && decision == Decision::Submit;
            assert!(!is_acknowledged || is_posted(&mut actual, posting), "seed={seed}");
            is_acknowledged
        };
        let mut served_rows = 0..rng.random_range(0..unposted.len());
        unposted.retain(|posting| !try_posting(posting, served_rows.next().is_some()));
        // The client repeats either all failed postings, or the oldest one until it is acknowledged.
        let (pass_count, attempt_count) = if seed % 2 == 0 { (2, 1) } else { (1, 2) };
        for _ in 0..pass_count {
            unposted.retain(|posting| !(0..attempt_count).any(|_| try_posting(posting, true)));
        }
        assert!(unposted.is_empty(), "seed={seed}");
    }
}

#[test]
fn a_failed_copy_of_an_acknowledged_posting_withholds_nothing() {
    let (funding, debit) = (build_payment(0, 1, 2), build_payment(1, 2, 3));
    check_steps(&[(&funding, true, None), (&funding, false, None), (&debit, true, None)]);
    for other in [build_payment(0, 4, 2), build_payment(2, 1, 2)] {
        check_steps(&[(&funding, true, None), (&other, false, None), (&debit, true, Some(1))]);
    }

    let mut schedule = Schedule::new(false);
    (0..2).for_each(|tag| schedule.add_posting(tag, tag, &funding));
    assert_eq!(take_decisions(&mut schedule).len(), 2);
    schedule.record_status(1, &funding.id, true);
    schedule.record_status(0, &funding.id, false);
    assert_eq!(run_posting(&mut schedule, 2, &debit, true), Decision::Submit);
}

/// Runs the input three times. In the first two runs, submissions fail at random.
#[test]
fn a_repeated_input_posts_completely_in_every_scheduled_order() {
    for seed in 0..300 {
        let (mut rng, mut expected, mut actual) =
            (StdRng::seed_from_u64(seed), Ledger::default(), Ledger::default());
        let postings: Vec<_> = (0..200)
            .map(|index| build_posting(index.into(), &generate_operation(&mut rng, index)))
            .filter(|posting| is_posted(&mut expected, posting))
            .collect();
        let (mut schedule, mut tag_count) = (Schedule::new(false), 0);
        let mut unposted = Vec::from_iter(&postings);
        for failure_probability in [0.02, 0.02, 0.0] {
            let first_tag = tag_count;
            let mut rows = Vec::from_iter(unposted.into_iter().map(Some));
            for posting in rows.iter().flatten() {
                schedule.add_posting(tag_count, tag_count, posting);
                tag_count += 1;
            }
            let mut in_flight = Vec::new();
            for _ in first_tag..tag_count {
                in_flight.extend(take_decisions(&mut schedule));
                let (tag, decision) = in_flight.swap_remove(rng.random_range(0..in_flight.len()));
                let row = &mut rows[(tag - first_tag) as usize];
                let is_acknowledged =
                    decision == Decision::Submit && !rng.random_bool(failure_probability);
                schedule.record_status(tag, &row.unwrap().id, is_acknowledged);
                if is_acknowledged {
                    assert!(is_posted(&mut actual, row.take().unwrap()), "seed={seed} tag={tag}");
                }
            }
            unposted = rows.into_iter().flatten().collect();
        }
        assert!(unposted.is_empty(), "seed={seed}");
    }
}

#[test]
fn a_failure_after_the_status_of_a_posting_withholds_its_repetition_without_a_row_in_between() {
    let (mut schedule, rows) =
        (Schedule::new(false), [build_payment(0, 2, 3), build_payment(1, 1, 2)]);
    (0..).zip(&rows).for_each(|(tag, posting)| schedule.add_posting(tag, tag, posting));
    assert_eq!(take_decisions(&mut schedule).len(), 2);
    (0..).zip(&rows).for_each(|(tag, posting)| schedule.record_status(tag, &posting.id, false));
    assert_eq!(
        run_posting(&mut schedule, 2, &rows[0], true),
        Decision::Withhold { blocker_label: 1 }
    );
}

#[test]
fn the_last_failure_among_concurrent_copies_of_a_funding_withholds_a_repetition() {
    let (debit, funding) = (build_payment(0, 2, 3), build_payment(1, 1, 2));
    for [first_tag, last_tag] in [[1, 2], [2, 1]] {
        let mut schedule = Schedule::new(false);
        for (tag, posting) in (0..).zip([&debit, &funding, &funding]) {
            schedule.add_posting(tag, tag, posting);
        }
        assert_eq!(take_decisions(&mut schedule).len(), 3);
        schedule.record_status(first_tag, &funding.id, false);
        schedule.record_status(0, &debit.id, false);
        schedule.add_posting(3, 3, &debit);
        assert_eq!(take_decisions(&mut schedule), []);
        schedule.record_status(last_tag, &funding.id, false);
        assert_eq!(take_decisions(&mut schedule), [(3, Decision::Withhold { blocker_label: 1 })]);
    }
}
