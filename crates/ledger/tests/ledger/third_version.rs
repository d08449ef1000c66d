//! The rules by which a payee can rely on a hold.

use lanecast_ledger::*;
use lanecast_protocol::{RuleVersion, StateMachine};

use crate::second_version::{build_banks, run_script_under_version};
use crate::support::*;

const RESERVE: &str = "1 reserve debit=10 credit=20 amount=9 hold=1 timeout_ms=99";
const FIRST_HALF: &str = "1 reserve_exchange debit=10 credit=20 amount=9 hold=1 timeout_ms=99 \
                          counter_account=15 counter_amount=7";
const SECOND_HALF: &str = "2 reserve_exchange debit=25 credit=15 amount=7 hold=1 timeout_ms=99 \
                           counter_account=20 counter_amount=9";
const POST_EXCHANGE: &str = r#"1 post_exchange hold=1 legs=[{"debit":10,"credit":20,"amount":9},{"debit":25,"credit":15,"amount":7}]"#;

fn run_lines(version: u32, lines: &[&str]) -> Ledger {
    let mut ledger = build_banks();
    run_script_under_version(&mut ledger, RuleVersion(version), &lines.join("\n"));
    ledger
}

#[test]
fn only_the_payee_posts_a_part_of_a_hold() {
    let partial_post = "1 post debit=10 credit=20 amount=8 hold=1";
    let refused_post = format!("{partial_post} -> payee_required");
    run_lines(2, &[RESERVE, partial_post]);
    run_lines(3, &[RESERVE, &refused_post, "1 post debit=10 credit=20 amount=9 hold=1"]);
    run_lines(3, &[RESERVE, &refused_post, "2 post debit=10 credit=20 amount=8 hold=1"]);
}

#[test]
fn number_of_an_ended_hold_is_refused_however_it_has_ended() {
    let exchange = [FIRST_HALF, SECOND_HALF, POST_EXCHANGE].join("\n");
    let ends = [
        "1 post debit=10 credit=20 amount=9 hold=1",
        "2 post debit=10 credit=20 amount=1 hold=1",
        "2 void debit=10 credit=20 hold=1",
        "0 void debit=10 credit=20 hold=1",
        "at 99\n1 void debit=10 credit=20 hold=1",
        "at 99\n0 expire debit=10 credit=20 hold=1",
    ];
    for history in ends.map(|end| format!("{RESERVE}\n{end}")).into_iter().chain([exchange]) {
        run_lines(2, &[&history, RESERVE]);
        run_lines(
            3,
            &[
                &history,
                &format!("{RESERVE} -> hold_number_used"),
                &format!("{FIRST_HALF} -> hold_number_used"),
                "2 post debit=10 credit=20 amount=1 hold=1 -> hold_not_found",
                "1 reserve debit=11 credit=20 amount=9 hold=1 timeout_ms=99",
            ],
        );
    }
}

/// Open bug: under version 2, the state after the void equals that without the hold.
#[test]
#[should_panic(expected = "hold_number_used")]
fn number_that_ended_under_version_2_is_refused() {
    let mut ledger = run_lines(2, &[RESERVE, "2 void debit=10 credit=20 hold=1"]);
    run_script_under_version(
        &mut ledger,
        RuleVersion(3),
        &format!("{RESERVE} -> hold_number_used"),
    );
}

#[test]
fn no_bank_withdraws_from_an_exchange_that_both_have_reserved() {
    let voids = ["2 void debit=10 credit=20 hold=1", "1 void debit=25 credit=15 hold=1"];
    run_lines(2, &[FIRST_HALF, SECOND_HALF, voids[0], voids[1]]);
    let refused_voids = voids.map(|line| format!("{line} -> hold_not_expired")).join("\n");
    run_lines(3, &[FIRST_HALF, SECOND_HALF, &refused_voids, POST_EXCHANGE]);
    run_lines(3, &[FIRST_HALF, SECOND_HALF, "at 99", voids[0], voids[1]]);
    run_lines(3, &[FIRST_HALF, SECOND_HALF, "0 void debit=10 credit=20 hold=1", voids[1]]);
    // A bank can decline an offer, also if its own has other terms.
    run_lines(3, &[FIRST_HALF, voids[0]]);
    run_lines(3, &[FIRST_HALF, &SECOND_HALF.replace("amount=7", "amount=6"), voids[0], voids[1]]);
}

#[test]
fn snapshot_with_ended_holds_matches_its_fixture_and_detects_damage() {
    let second_hold = RESERVE.replace("hold=1", "hold=2");
    let ends = "2 void debit=10 credit=20 hold=1\n0 void debit=10 credit=20 hold=2";
    let ledger = run_lines(3, &[RESERVE, &second_hold, ends]);
    assert_ne!(ledger.compute_digest(), build_banks().compute_digest());
    let snapshot = take_snapshot(&ledger);
    assert_eq!(snapshot[8..12], 3u32.to_le_bytes());
    assert_eq!(&blake3::hash(&snapshot).to_hex()[..16], "bd8e9130e10c23c2");
    for index in 0..snapshot.len() {
        let mut damaged = snapshot.clone();
        damaged[index] ^= 1;
        assert!(restore_ledger(&damaged).is_err(), "index={index}");
    }
}
