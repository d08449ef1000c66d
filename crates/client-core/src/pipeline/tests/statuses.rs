//! What a call reports for each sequence of answers, and its batching and memory limits.

use lanecast_protocol::limits::{PAYLOAD_BYTES_MAX, REQUEST_FRAME_BYTES_MAX};

use super::*;

fn connect_with_deadline(deadline_ms: u64) -> Harness {
    let deadline = Duration::from_millis(deadline_ms);
    Harness::connect(EAST_GATEWAYS, ClientOptions { deadline, ..build_options() })
}

fn connect_without_retries() -> Harness {
    Harness::connect(EAST_GATEWAYS, ClientOptions { retry_refusals: false, ..build_options() })
}

#[test]
fn an_acknowledgement_is_followed_by_its_result_and_then_nothing_runs() {
    for status in [ORDERED, DUPLICATE] {
        let mut harness = Harness::connect_default();
        harness.submit_call(5);
        harness.deliver_status(0, status);
        assert_eq!(harness.take_events(), [build_status(5, status)]);
        harness.deliver_result(0);
        assert_eq!(harness.take_events(), [build_result(5, POSTED)]);
        assert_eq!(harness.core.get_next_timeout(), None);
    }
}

#[test]
fn an_acknowledgement_ends_a_call_that_waits_for_no_result() {
    let options = ClientOptions { wait_for_results: false, ..build_options() };
    let mut harness = Harness::connect(EAST_GATEWAYS, options);
    harness.submit_call(5);
    harness.deliver_status(0, ORDERED);
    harness.deliver_result(0);
    let expected = [build_status(5, ORDERED), Event::Result { tag: 5, result: None }];
    assert_eq!(harness.take_events(), expected);
    assert!(!harness.core.has_unfinished_calls());
}

#[test]
fn a_conflict_or_permanent_refusal_ends_the_call() {
    let refusals = [Refusal::InvalidId, Refusal::Unauthorized, Refusal::TooOld];
    let conflict = SubmitStatus::Conflict(Position(3));
    for status in refusals.map(SubmitStatus::Refused).into_iter().chain([conflict]) {
        let mut harness = Harness::connect_default();
        harness.submit_call(5);
        harness.deliver_status(0, status);
        assert_eq!(harness.take_events(), [build_status(5, status)]);
        assert!(!harness.core.has_unfinished_calls());
    }
}

#[test]
fn invalid_sizes_are_refused_without_an_attempt() {
    let mut harness = Harness::connect_default();
    harness.core.try_submit(1, b"", b"").unwrap();
    harness.core.try_submit(2, &[0; 300], b"").unwrap();
    harness.core.try_submit(3, b"id", &vec![0; 64 << 20]).unwrap();
    harness.execute_actions();
    let expected =
        [(1, Refusal::InvalidId), (2, Refusal::InvalidId), (3, Refusal::PayloadTooLarge)]
            .map(|(tag, refusal)| build_status(tag, SubmitStatus::Refused(refusal)));
    assert_eq!(harness.take_events(), expected);
    assert_eq!(harness.attempts, []);
}

#[test]
fn unknown_resends_the_same_bytes_at_once_under_a_new_tag() {
    let mut harness = Harness::connect_default();
    harness.core.try_submit(4, b"other", b"bytes").unwrap();
    harness.submit_call(5);
    harness.deliver_status(1, UNKNOWN);
    let [_, first, second] = &harness.attempts[..] else { panic!("{:?}", harness.attempts) };
    assert_ne!(first.tag, second.tag);
    assert_eq!(Attempt { tag: first.tag, ..second.clone() }, *first);
    assert_eq!(harness.take_events(), []);
}

#[test]
fn the_first_position_wins_and_the_result_may_come_from_another_attempt() {
    let mut harness = Harness::connect_default();
    harness.submit_call(5);
    harness.deliver_status(0, UNKNOWN);
    harness.deliver_status(0, ORDERED);
    harness.deliver_status(1, DUPLICATE);
    harness.deliver_result(1);
    harness.deliver_result(0);
    assert_eq!(harness.take_events(), [build_status(5, ORDERED), build_result(5, POSTED)]);
}

#[test]
fn answers_to_a_replaced_attempt_neither_resend_nor_refuse() {
    let mut harness = connect_without_retries();
    harness.submit_call(5);
    harness.deliver_status(0, UNKNOWN);
    harness.deliver_status(0, UNKNOWN);
    harness.deliver_status(0, BUSY);
    assert_eq!((harness.attempts.len(), harness.take_events()), (2, vec![]));
}

#[test]
fn tags_that_were_never_sent_are_ignored() {
    let mut harness = Harness::connect_default();
    harness.core.handle_write_state(FIRST, true);
    harness.submit_call(5);
    let tags = [0, 1, u64::MAX];
    let results = tags.map(|tag| (tag, ResultCode::SUCCESS)).into();
    harness.deliver_answers(FIRST, tags.map(|tag| (tag, ORDERED)).into(), results);
    assert_eq!(harness.take_events(), []);
}

#[test]
fn transient_refusals_are_retried_with_a_backoff_of_5_to_200_ms() {
    let mut harness = Harness::connect_default();
    harness.submit_call(5);
    for (index, delay_max_ms) in [10, 20, 40, 80, 160, 200, 200].into_iter().enumerate() {
        let refusal = [Refusal::Busy, Refusal::Unavailable][index % 2];
        harness.deliver_status(index, SubmitStatus::Refused(refusal));
        let delay = harness.core.get_next_timeout().unwrap().duration_since(harness.now);
        assert!((delay_max_ms / 2..=delay_max_ms).contains(&delay.as_millis()), "{delay:?}");
        harness.advance_time(delay.as_millis() as u64 + 1);
        assert_eq!(harness.attempts.len(), index + 2);
    }
    harness.deliver_status(7, ORDERED);
    assert_eq!(harness.take_events(), [build_status(5, ORDERED)]);
}

#[test]
fn the_deadline_reports_a_refusal_only_if_every_attempt_was_refused() {
    for (answers, expected) in [(&[BUSY][..], BUSY), (&[UNKNOWN, BUSY], UNKNOWN), (&[], UNKNOWN)] {
        let mut harness = connect_with_deadline(4);
        harness.submit_call(5);
        for (index, &status) in answers.iter().enumerate() {
            harness.deliver_status(index, status);
        }
        harness.advance_time(3);
        assert_eq!(harness.take_events(), []);
        harness.advance_time(1);
        assert_eq!(harness.take_events(), [build_status(5, expected)]);
        assert_eq!(harness.core.get_next_timeout(), None);
    }
}

#[test]
fn a_refused_attempt_followed_by_an_unanswered_one_is_unknown() {
    let mut harness = connect_with_deadline(20);
    harness.submit_call(5);
    harness.deliver_status(0, BUSY);
    harness.advance_time(20);
    assert_eq!(harness.take_events(), [build_status(5, UNKNOWN)]);
}

#[test]
fn a_call_that_was_never_sent_is_unavailable_and_stays_unsent() {
    let mut harness = connect_with_deadline(20);
    harness.core.handle_write_state(FIRST, true);
    harness.submit_call(5);
    harness.advance_time(20);
    let expected = build_status(5, SubmitStatus::Refused(Refusal::Unavailable));
    assert_eq!(harness.take_events(), [expected]);
    harness.core.handle_write_state(FIRST, false);
    harness.submit_call(6);
    assert_eq!(
        harness.attempts.iter().map(|attempt| &attempt.id[..]).collect::<Vec<_>>(),
        [b"id-6"]
    );
}

#[test]
fn the_deadline_after_an_acknowledgement_yields_an_empty_result() {
    let mut harness = connect_with_deadline(20);
    harness.submit_call(5);
    harness.deliver_status(0, ORDERED);
    harness.advance_time(20);
    harness.deliver_result(0);
    assert_eq!(harness.take_events(), [build_status(5, ORDERED), build_result(5, None)]);
}

#[test]
fn without_retries_a_refusal_is_final_unless_an_attempt_may_be_recorded() {
    let mut harness = connect_without_retries();
    harness.submit_call(5);
    harness.deliver_status(0, BUSY);
    harness.submit_call(6);
    harness.disconnect_gateway(FIRST);
    harness.deliver_status(2, BUSY);
    assert_eq!(harness.take_events(), [build_status(5, BUSY), build_status(6, UNKNOWN)]);
}

#[test]
fn a_lost_result_is_fetched_by_a_resend_without_a_second_status() {
    let mut harness = connect_without_retries();
    harness.submit_call(5);
    harness.deliver_status(0, ORDERED);
    harness.disconnect_gateway(FIRST);
    harness.deliver_status(1, BUSY);
    harness.advance_time(10);
    harness.deliver_status(2, DUPLICATE);
    harness.deliver_result(2);
    assert_eq!(harness.take_events(), [build_status(5, ORDERED), build_result(5, POSTED)]);
}

#[test]
fn calls_share_a_frame_for_the_linger_time_unless_the_pipeline_is_empty() {
    let options = ClientOptions { linger: Duration::from_millis(5), ..build_options() };
    let mut harness = Harness::connect(EAST_GATEWAYS, options);
    for (tag, delay_ms) in [(0, 1), (1, 1), (2, 18)] {
        harness.submit_call(tag);
        harness.advance_time(delay_ms);
    }
    (0..3).for_each(|index| harness.deliver_status(index, SubmitStatus::Conflict(Position(0))));
    harness.submit_call(3);
    assert_eq!(harness.get_routes(), [0, 6, 6, 20].map(|time_ms| (time_ms, FIRST)));
    assert_eq!(harness.frame_sizes.len(), 3);
}

#[test]
fn calls_leave_at_the_cutoff_of_each_round() {
    let mut harness = Harness::connect(EAST_GATEWAYS, ClientOptions::default());
    let round_ms = Settings::default().round_ms;
    harness.core.handle_response(harness.now, FIRST, Response::Cutoff(Timestamp(3000)));
    for (tag, delay_ms) in [(0, 1), (1, 1), (2, 2), (3, 1), (4, round_ms)] {
        harness.submit_call(tag);
        harness.advance_time(delay_ms);
    }
    let expected_ms = [0, 3, 3, 3 + round_ms, 3 + round_ms];
    assert_eq!(harness.get_routes(), expected_ms.map(|time_ms| (time_ms, FIRST)));
    assert_eq!((harness.frame_sizes.len(), harness.probes.len()), (3, 2));
}

#[test]
fn call_after_a_planned_flush_needs_no_poll_while_the_next_flush_is_planned() {
    // The next flush is at 11 ms. It is dropped once it has passed, or all calls have finished.
    for (delay_ms, finished_count, expected_due, expected_ms) in
        [(4, 0, false, 11), (4, 2, true, 5), (11, 0, true, 19)]
    {
        let mut harness = Harness::connect(EAST_GATEWAYS, ClientOptions::default());
        harness.core.handle_response(harness.now, FIRST, Response::Cutoff(Timestamp(3000)));
        for (tag, delay_ms) in [(0, 1), (1, delay_ms)] {
            harness.submit_call(tag);
            harness.advance_time(delay_ms);
        }
        (0..finished_count).for_each(|attempt_index| harness.finish_attempt(attempt_index));
        assert_eq!(harness.core.try_submit(2, b"id", b""), Ok(expected_due));
        if expected_due {
            harness.execute_actions();
        }
        harness.advance_time(8);
        assert_eq!(harness.get_routes(), [0, 3, expected_ms].map(|time_ms| (time_ms, FIRST)));
    }
}

#[test]
fn large_frame_does_not_wait_for_the_cutoff() {
    let mut harness = Harness::connect(EAST_GATEWAYS, ClientOptions::default());
    harness.submit_call(0);
    for (tag, expected_due, expected_count) in [(1, true, 1), (2, false, 1), (3, true, 4)] {
        assert_eq!(harness.core.try_submit(tag, b"i", &[0; 6000]), Ok(expected_due));
        harness.execute_actions();
        assert_eq!(harness.attempts.len(), expected_count);
    }
}

#[test]
fn first_sends_and_resends_stay_below_the_frame_limit() {
    for (call_count, payload_bytes) in [(200_000, 0), (100, PAYLOAD_BYTES_MAX)] {
        let mut harness = Harness::connect_default();
        for tag in 0..call_count {
            harness.core.try_submit(tag, b"i", &vec![0; payload_bytes]).unwrap();
        }
        harness.execute_actions();
        harness.disconnect_gateway(FIRST);
        let tags: BTreeSet<_> = harness.attempts.iter().map(|attempt| attempt.tag).collect();
        assert_eq!(tags.len() as u64, 2 * call_count);
        assert!(harness.frame_sizes.iter().all(|&bytes| bytes < REQUEST_FRAME_BYTES_MAX));
    }
}

#[test]
fn memory_is_held_until_the_call_has_finished_and_its_events_are_read() {
    let options = ClientOptions { memory_bytes_max: 1, ..build_options() };
    let mut harness = Harness::connect(EAST_GATEWAYS, options);
    harness.submit_call(5);
    assert_eq!(harness.core.try_submit(6, b"id", b""), Err(MemoryFull));
    harness.finish_attempt(0);
    assert_eq!(harness.core.try_submit(6, b"id", b""), Err(MemoryFull));
    harness.take_events();
    assert_eq!(harness.core.try_submit(6, b"id", b""), Ok(true));
}

#[test]
fn an_unanswered_call_does_not_hold_the_memory_of_later_flushes() {
    let options = ClientOptions { memory_bytes_max: 1000, ..build_options() };
    let mut harness = Harness::connect(EAST_GATEWAYS, options);
    harness.submit_call(0);
    for index in 1..100 {
        harness.submit_call(index as u64);
        harness.finish_attempt(index);
        assert_eq!(harness.take_events().len(), 2);
    }
}

/// Answers random attempts with random statuses, with random disconnects and delays.
#[test]
fn every_call_gets_exactly_its_events_under_random_answers() {
    for seed in 0..200 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut harness = connect_with_deadline(300);
        let (mut call_count, mut refused_indexes) = (0, BTreeSet::new());
        for _ in 0..400 {
            let index = harness.attempts.len().saturating_sub(random.random_range(1..12));
            let gateway = harness.attempts.get(index).map(|attempt| attempt.gateway);
            let gateway = gateway.filter(|gateway| harness.connections.contains(gateway));
            match (random.random_range(0..20), gateway) {
                (0, Some(gateway)) => harness.disconnect_gateway(gateway),
                (1..=2, Some(_)) => harness.deliver_status(index, ORDERED),
                (3..=5, Some(_)) => harness.deliver_result(index),
                (6, Some(_)) => harness.deliver_status(index, UNKNOWN),
                (7..=13, Some(_)) => {
                    refused_indexes.insert(index);
                    harness.deliver_status(index, BUSY);
                }
                (14..=16, _) => harness.advance_time(random.random_range(0..60)),
                _ => {
                    harness.submit_call(call_count);
                    call_count += 1;
                }
            }
        }
        harness.advance_time(300);
        let mut events = harness.take_events();
        events.sort_by_key(|&(Event::Status { tag, .. } | Event::Result { tag, .. })| tag);
        let mut events = events.into_iter();
        for call in 0..call_count {
            let Some(Event::Status { tag, status }) = events.next() else { panic!("seed={seed}") };
            assert_eq!(tag, call, "seed={seed}");
            if status.is_acknowledged() {
                let result = events.next();
                assert!(matches!(result, Some(Event::Result { tag, .. }) if tag == call));
            } else if let SubmitStatus::Refused(_) = status {
                let id = format!("id-{call}").into_bytes();
                let mut attempts =
                    harness.attempts.iter().enumerate().filter(|(_, attempt)| attempt.id == id);
                assert!(attempts.all(|(index, _)| refused_indexes.contains(&index)), "seed={seed}");
            }
        }
        assert_eq!((events.next(), harness.core.get_next_timeout()), (None, None), "seed={seed}");
    }
}

#[test]
fn a_cancelled_call_is_neither_sent_nor_resent() {
    let mut harness = Harness::connect(&["east"], build_options());
    harness.submit_call(0);
    harness.dial_behaviors.insert(FIRST, DialBehavior::Refuse);
    harness.disconnect_gateway(FIRST);
    // Calls 1 to 3 share a segment, call 4 has its own, and calls 5 and 6 are open.
    for tag in 1..7u8 {
        assert_eq!(harness.core.get_next_sequence(), tag.into());
        harness.core.try_submit(tag.into(), &[tag], b"").unwrap();
        if matches!(tag, 3 | 4) {
            harness.execute_actions();
        }
    }
    [0, 1, 3, 4, 5, 5, 3].into_iter().for_each(|sequence| harness.core.cancel_call(sequence));
    let unsent = SubmitStatus::Refused(Refusal::Unavailable);
    let expected = [(0, UNKNOWN), (1, unsent), (3, unsent), (4, unsent), (5, unsent)];
    assert_eq!(harness.take_events(), expected.map(|(tag, status)| build_status(tag, status)));

    harness.dial_behaviors.clear();
    harness.execute_actions();
    harness.advance_time_with_frames(1000);
    let ids: Vec<_> = harness.attempts[1..].iter().map(|attempt| &attempt.id[..]).collect();
    assert_eq!(ids, [[2], [6]]);
    (1..3).for_each(|attempt_index| harness.finish_attempt(attempt_index));
    assert!(!harness.core.has_unfinished_calls());
}

#[test]
fn a_call_whose_abandoned_attempt_is_refused_late_ends_as_refused() {
    let refused = SubmitStatus::Refused(Refusal::Unavailable);
    for (refused_indexes, expected) in [([0, 1], refused), ([1, 1], UNKNOWN), ([0, 0], UNKNOWN)] {
        let mut harness = connect_with_deadline(60);
        harness.submit_call(5);
        harness.advance_time(50);
        assert_eq!(harness.get_routes(), [(0, FIRST), (41, SECOND)]);
        refused_indexes.into_iter().for_each(|index| harness.deliver_status(index, refused));
        harness.advance_time(10);
        assert_eq!(harness.take_events(), [build_status(5, expected)], "{refused_indexes:?}");
    }
}

/// Each refusal takes 200 ms, as from a distant gateway.
#[test]
fn a_refused_call_has_no_attempt_in_flight_at_its_deadline() {
    let refused = SubmitStatus::Refused(Refusal::Unavailable);
    for deadline_ms in (1000..2000).step_by(100) {
        let mut harness = connect_with_deadline(deadline_ms);
        harness.submit_call(5);
        let mut refused_count = 0;
        while harness.core.has_unfinished_calls() {
            harness.advance_time_with_frames(10);
            let now_ms = harness.now.0 / 1000;
            let attempt = harness.attempts.get(refused_count);
            if attempt.is_some_and(|attempt| attempt.time_ms + 200 <= now_ms) {
                harness.deliver_status(refused_count, refused);
                refused_count += 1;
            }
        }
        assert!(refused_count >= 3, "refused_count={refused_count}");
        assert_eq!(harness.take_events(), [build_status(5, refused)], "deadline_ms={deadline_ms}");
    }
}

/// Submits a call while every gateway's credit has `refusal`.
fn submit_during_outage(refusal: Refusal) -> Harness {
    let mut harness = Harness::new(EAST_GATEWAYS, build_options());
    harness.initial_credit.refusal = Some(refusal);
    harness.execute_actions();
    harness.submit_call(5);
    harness
}

#[test]
fn a_refused_call_is_resent_only_after_the_stall_of_all_gateways() {
    let mut harness = submit_during_outage(Refusal::Stalled);
    harness.deliver_status(0, SubmitStatus::Refused(Refusal::Unavailable));
    harness.advance_time_with_frames(1000);
    assert_eq!(harness.attempts.len(), 1);
    harness.initial_credit.refusal = None;
    harness.core.handle_response(harness.now, SECOND, Response::Credit(harness.initial_credit));
    harness.execute_actions();
    assert_eq!((harness.attempts.len(), harness.get_latest_gateway()), (2, SECOND));
}

/// Gateways report `Unavailable` also if they lack only the replicas, or one leader each.
#[test]
fn a_refused_call_is_resent_to_both_gateways_that_report_unavailable() {
    let mut harness = submit_during_outage(Refusal::Unavailable);
    for (attempt_index, expected) in [FIRST, FIRST, SECOND].into_iter().enumerate() {
        harness.deliver_status(attempt_index, SubmitStatus::Refused(Refusal::Unavailable));
        harness.advance_time_with_frames(150);
        assert_eq!(harness.attempts.len(), attempt_index + 2);
        assert_eq!(harness.get_latest_gateway(), expected);
    }
}

#[test]
fn damaged_answers_are_discarded_and_their_calls_resent() {
    let (damaged_status, damaged_result) =
        (SubmitStatus::Ordered(Position(u64::MAX)), ResultCode(1));
    let cases = [
        (ORDERED, ResultCode::SUCCESS),
        (damaged_status, ResultCode::SUCCESS),
        (ORDERED, damaged_result),
    ];
    for (index, (status, result)) in cases.into_iter().enumerate() {
        let mut harness = Harness::connect_default();
        harness.submit_call(5);
        let Attempt { gateway, tag, .. } = harness.attempts[0];
        let mut checksum = harness.bindings[&gateway].start_answers().unwrap();
        checksum.add_status((tag, ORDERED));
        checksum.add_result((tag, ResultCode::SUCCESS));
        let (statuses, results) = (vec![(tag, status)], vec![(tag, result)]);
        harness.core.handle_response(
            harness.now,
            gateway,
            Response::CheckedAnswers { statuses, results, checksum },
        );
        harness.execute_actions();
        let expected = match index {
            0 => (vec![build_status(5, ORDERED), build_result(5, POSTED)], 1),
            _ => (Vec::new(), 2),
        };
        assert_eq!((harness.take_events(), harness.attempts.len()), expected, "index={index}");
    }
}
