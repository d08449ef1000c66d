use porcupine_rs::CheckResult;

use crate::linearizability::Answer::{self, Conflict, Duplicate, Ordered, Refused, Unknown};
use crate::linearizability::{Call, WINDOW_POSITION_COUNT, check_calls};

const POSITION_COUNT: usize = 3 * WINDOW_POSITION_COUNT;
const LATE_US: i64 = 1_000_000;

/// Returns one `ordered` call per position, with that position as its ID. Each overlaps 40 others.
fn build_history() -> Vec<Call> {
    let build_call = |id| {
        let start_us = 10 * id as i64;
        Call { id, payload_hash: 1, start_us, end_us: start_us + 200, answer: Ordered(id) }
    };
    (0..POSITION_COUNT).map(build_call).collect()
}

/// Returns a call that starts after all those of [`build_history`] have ended.
fn build_late_call(id: usize, payload_hash: u128, answer: Answer) -> Call {
    Call { id, payload_hash, start_us: LATE_US, end_us: LATE_US + 1, answer }
}

#[track_caller]
fn assert_illegal(falsify: impl FnOnce(&mut Vec<Call>)) {
    let mut calls = build_history();
    falsify(&mut calls);
    assert_eq!(check_calls(&calls).unwrap_err().result, CheckResult::Illegal);
}

#[test]
fn retries_refusals_and_unknown_calls_are_accepted() {
    let mut calls = build_history();
    calls[5].answer = Duplicate(5);
    calls[6].answer = Unknown;
    calls[7].answer = Unknown;
    calls.extend([
        Call { payload_hash: 2, start_us: 0, ..calls[7] },
        build_late_call(7, 2, Conflict(7)),
        build_late_call(8, 1, Duplicate(8)),
        build_late_call(9, 2, Refused),
        build_late_call(POSITION_COUNT, 1, Unknown),
    ]);
    assert_eq!(check_calls(&calls), Ok(POSITION_COUNT));
}

#[test]
fn wrong_answers_to_retries_are_rejected() {
    for (payload_hash, answer) in [
        (1, Ordered(5)),
        (1, Ordered(POSITION_COUNT)),
        (1, Duplicate(6)),
        (2, Duplicate(5)),
        (1, Conflict(5)),
        (2, Conflict(6)),
    ] {
        assert_illegal(|calls| calls.push(build_late_call(5, payload_hash, answer)));
    }
}

#[test]
fn reused_and_unexplained_positions_are_rejected() {
    for position in [5, POSITION_COUNT + 1, usize::MAX] {
        assert_illegal(|calls| calls.push(build_late_call(POSITION_COUNT, 1, Ordered(position))));
    }
    assert_illegal(|calls| calls[5].answer = Refused);
    assert_illegal(|calls| calls[5] = build_late_call(5, 1, Unknown));
    assert_illegal(|calls| drop(calls.drain(WINDOW_POSITION_COUNT..2 * WINDOW_POSITION_COUNT)));
}

#[test]
fn answer_before_the_submission_of_a_predecessor_is_rejected() {
    // The second position starts a window, so only the previous window's deadline rejects it.
    for position in [5, WINDOW_POSITION_COUNT] {
        assert_illegal(|calls| (calls[position].start_us, calls[position].end_us) = (0, 1));
    }
}
