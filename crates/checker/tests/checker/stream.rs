//! Plants defects in the calls or the order of a streaming check.

use lanecast_checker::ViolationKind::{self, *};
use lanecast_checker::{
    Attempt, ClientCalls, RealTimeSummary, Status, StreamChecker, StreamFindings,
    compute_id_fingerprint, compute_payload_fingerprint, sum_answers,
};

const CLIENT_ID: u32 = 7;
const OTHER_CLIENT_ID: u32 = 9;

#[derive(Clone, Copy)]
struct Applied {
    position: u64,
    client_id: u32,
    id: u8,
    payload: u8,
    result: u16,
}

/// The checked client's transaction `i` is at position `2 * i`, and is answered before the next.
struct Run {
    calls: Vec<Vec<Attempt>>,
    order: Vec<Applied>,
}

impl Run {
    fn new() -> Run {
        let build_attempt = |id: u8| Attempt {
            id_fingerprint: compute_id_fingerprint(CLIENT_ID, &[id]),
            payload_fingerprint: compute_payload_fingerprint(&[id]),
            start_us: 100 * u64::from(id),
            end_us: 100 * u64::from(id) + 50,
            status: Status::Ordered,
            position: Some(2 * u64::from(id)),
            result: Some(0),
        };
        let order = (0..20).map(|position| Applied {
            position: position.into(),
            client_id: if position % 2 == 0 { CLIENT_ID } else { OTHER_CLIENT_ID },
            id: position / 2,
            payload: position / 2,
            result: 0,
        });
        Run { calls: (0..10).map(|id| vec![build_attempt(id)]).collect(), order: order.collect() }
    }

    fn remove_answer(&mut self, id: usize, status: Status) {
        self.calls[id][0] = Attempt { status, position: None, result: None, ..self.calls[id][0] };
    }

    fn repeat_call(&mut self, id: usize, status: Status) -> &mut Attempt {
        let repeat = Attempt { status, start_us: 5000, end_us: 6000, ..self.calls[id][0] };
        self.calls[id].push(repeat);
        self.calls[id].last_mut().unwrap()
    }

    fn check_order(&self) -> StreamFindings {
        let mut checker = StreamChecker::new(&[self]);
        for &Applied { position, client_id, id, payload, result } in &self.order {
            checker.check_transaction(position, client_id, &[id], &[payload], result);
        }
        checker.finish_check()
    }
}

impl ClientCalls for Run {
    fn get_client_id(&self) -> u32 {
        CLIENT_ID
    }

    fn list_keys(&self) -> Vec<u32> {
        (0..self.calls.len() as u32).rev().collect()
    }

    fn find_stated_position(&self, key: u32) -> Option<u64> {
        self.calls[key as usize].iter().find_map(|attempt| attempt.position)
    }

    fn read_attempts(&self, key: u32, attempts: &mut Vec<Attempt>) {
        attempts.clone_from(&self.calls[key as usize]);
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], plant_defect: impl FnOnce(&mut Run)) {
    let mut run = Run::new();
    plant_defect(&mut run);
    let violations = run.check_order().violations;
    let kinds: Vec<_> = violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected, "{violations:#?}");
}

/// Returns the violations of sums whose replica applied the calls of a run without defects.
fn list_sum_violations(plant_defect: impl FnOnce(&mut Run)) -> Vec<ViolationKind> {
    let mut run = Run::new();
    let applied = sum_answers(&[&run]).sums;
    plant_defect(&mut run);
    let findings = sum_answers(&[&run]);
    let difference = findings.sums.compare_with_replica("replica", &applied);
    findings.violations.into_iter().chain(difference).map(|violation| violation.kind).collect()
}

#[test]
fn sums_accept_retries_and_conflicts() {
    let violations = list_sum_violations(|run| {
        run.repeat_call(1, Status::Duplicate);
        let conflict = run.repeat_call(2, Status::Conflict);
        (conflict.payload_fingerprint, conflict.result) = (1, None);
    });
    assert_eq!(violations, []);
}

#[test]
fn sums_detect_each_falsified_field() {
    let defects: [fn(&mut Run); 6] = [
        |run| run.calls[3][0].position = Some(7),
        |run| run.calls[9][0].position = Some(u64::MAX),
        |run| run.calls[3][0].result = Some(1),
        |run| run.calls[3][0].payload_fingerprint ^= 1,
        |run| run.calls[3][0].id_fingerprint ^= 1,
        |run| _ = run.calls.pop(),
    ];
    for plant_defect in defects {
        assert_eq!(list_sum_violations(plant_defect), [DifferentSums]);
    }
    let repeat_elsewhere = |run: &mut Run| run.repeat_call(1, Status::Duplicate).position = Some(3);
    assert_eq!(list_sum_violations(repeat_elsewhere), [WrongPosition]);
    let remove_answer = |run: &mut Run| run.remove_answer(3, Status::Unknown);
    assert_eq!(list_sum_violations(remove_answer), [IncompleteAnswer, DifferentSums]);
    assert_eq!(list_sum_violations(|run| run.calls[3][0].start_us = 9000), [RealTimeOrder]);
}

#[test]
fn retries_conflicts_and_unknown_calls_are_accepted() {
    assert_violations(&[], |run| {
        run.repeat_call(1, Status::Duplicate);
        run.repeat_call(2, Status::Conflict).payload_fingerprint += 1;
        run.remove_answer(3, Status::Unknown);
        run.remove_answer(9, Status::Unknown);
        run.order.truncate(18);
    });
}

#[test]
fn falsified_answers_are_violations() {
    for position in [0, 7, 8, 99] {
        assert_violations(&[WrongPosition], |run| run.calls[3][0].position = Some(position));
    }
    assert_violations(&[WrongPosition], |run| {
        run.repeat_call(3, Status::Duplicate).position = Some(8);
    });
    assert_violations(&[WrongResult], |run| run.calls[3][0].result = Some(1));
    assert_violations(&[FalseConflict], |run| _ = run.repeat_call(3, Status::Conflict));
    assert_violations(&[OrderedTwice], |run| _ = run.repeat_call(3, Status::Ordered));
    assert_violations(&[RefusedButApplied], |run| run.remove_answer(3, Status::Refused));
    assert_violations(&[RealTimeOrder], |run| run.calls[3][0].start_us = 451);
    assert_violations(&[], |run| run.calls[3][0].start_us = 450);
}

#[test]
fn falsified_orders_are_violations() {
    assert_violations(&[LostTransaction], |run| run.order.truncate(18));
    assert_violations(&[LostTransaction], |run| run.order[6].client_id = OTHER_CLIENT_ID);
    assert_violations(&[WrongPayload, NeverSubmitted], |run| run.order[6].payload = 99);
    assert_violations(&[Gap], |run| _ = run.order.remove(7));
    assert_violations(&[EmptyHistory, LostTransaction], |run| run.order.clear());
    assert_violations(&[NeverSubmitted], |run| _ = run.calls.remove(3));
    for position in [1, 7, 19] {
        assert_violations(&[RepeatedId], |run| {
            run.order[position] = Applied { position: position as u64, ..run.order[6] };
        });
    }
    assert_violations(&[RepeatedId], |run| {
        run.remove_answer(3, Status::Unknown);
        run.order[7].client_id = CLIENT_ID;
    });
}

#[test]
fn digest_and_counts_cover_the_transactions_of_other_clients() {
    let mut run = Run::new();
    let findings = run.check_order();
    assert_eq!((findings.end_position, findings.applied_counts), (20, [(CLIENT_ID, 10)].into()));
    run.order[7].result = 1;
    assert_ne!(run.check_order().order_digest, findings.order_digest);
}

#[test]
fn inversion_between_machines_counts_only_beyond_the_clock_skew() {
    for (position, start_us, expected) in
        [(4, 119_999, false), (4, 120_000, true), (6, 900_000, false)]
    {
        let (mut first, mut second) = (RealTimeSummary::default(), RealTimeSummary::default());
        first.add_transaction(5, 0, Some(19_999));
        second.add_transaction(position, start_us, None);
        first.merge(&second);
        assert_eq!(first.check_order(100_000).is_some(), expected, "start_us={start_us}");
    }
}
