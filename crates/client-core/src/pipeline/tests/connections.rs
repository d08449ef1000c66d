//! Dialing, failure detection, failover and the return to a preferred gateway.

use super::*;

#[test]
fn two_gateways_are_connected_and_only_the_first_is_used() {
    let mut harness = Harness::connect_default();
    assert_eq!(harness.core.get_next_timeout(), None);
    harness.submit_call(0);
    harness.advance_time_with_frames(1000);
    assert_eq!(harness.dials, [FIRST, SECOND]);
    assert_eq!(harness.get_routes(), [(0, FIRST)]);
}

#[test]
fn a_disconnect_resends_only_unfinished_calls_on_the_standby() {
    let mut harness = Harness::connect_default();
    (0..3).for_each(|tag| harness.submit_call(tag));
    harness.finish_attempt(1);
    harness.disconnect_gateway(FIRST);
    let resends: Vec<_> =
        harness.attempts[3..].iter().map(|attempt| (attempt.gateway, &attempt.id[..])).collect();
    assert_eq!(resends, [(SECOND, &b"id-0"[..]), (SECOND, b"id-2")]);
}

#[test]
fn silence_for_the_failure_timeout_fails_over() {
    let mut harness = Harness::connect_default();
    harness.advance_time(1000);
    harness.submit_call(0);
    harness.advance_time_with_frames(100);
    harness.advance_time(60);
    assert_eq!(harness.get_routes(), [(1000, FIRST), (1141, SECOND)]);
    assert_eq!(harness.probes, [FIRST]);
}

#[test]
fn a_suspected_gateway_may_still_answer_first() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.advance_time(50);
    harness.finish_attempt(0);
    harness.deliver_status(1, DUPLICATE);
    assert_eq!(harness.take_events(), [build_status(0, ORDERED), build_result(0, POSTED)]);
}

#[test]
fn after_its_own_stall_the_client_reads_before_it_suspects() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.now = Timestamp(500_000);
    harness.core.handle_timeout(harness.now);
    harness.execute_actions();
    harness.advance_time_with_frames(100);
    assert_eq!(harness.get_routes(), [(0, FIRST)]);
}

#[test]
fn the_timeout_includes_the_round_trip_to_a_remote_gateway() {
    let mut harness = Harness::connect(&["west"; 2], build_options());
    harness.submit_call(0);
    harness.advance_time(200);
    assert_eq!(harness.get_routes(), [(0, FIRST), (121, SECOND)]);
}

/// Returns the time that the only gateway may now be silent before it is suspected.
fn measure_timeout_ms(harness: &mut Harness) -> u64 {
    let (start, probe_count) = (harness.now, harness.probes.len());
    while harness.probes.len() == probe_count {
        harness.advance_time(1);
    }
    harness.now.duration_since(start).as_millis() as u64
}

#[test]
fn the_timeout_rises_with_recurring_gaps_to_a_limit_and_decays() {
    let options = ClientOptions { deadline: Duration::MAX, ..build_options() };
    let mut harness = Harness::connect(&["east"], options);
    harness.submit_call(0);
    let mut timeouts_ms = Vec::new();
    for _ in 0..30 {
        timeouts_ms.push(measure_timeout_ms(&mut harness));
        harness.deliver_answers(FIRST, Vec::new(), Vec::new());
    }
    assert_eq!(timeouts_ms[..6], [41, 41, 63, 63, 95, 95]);
    assert_eq!(timeouts_ms[28..], [1001, 1001]);
    harness.advance_time_with_frames(30_000);
    assert_eq!(measure_timeout_ms(&mut harness), 41);
    assert_eq!(harness.attempts.len(), 1, "there was no other gateway to resend to");
}

#[test]
fn a_silent_connection_is_replaced_after_a_delay_and_then_closed() {
    let mut harness = Harness::connect_default();
    harness.dial_behaviors.insert(FIRST, DialBehavior::Hang);
    harness.submit_call(0);
    harness.advance_time(50);
    for elapsed_ms in (10..=3100).step_by(10) {
        harness.advance_time(10);
        harness.deliver_status(1, ORDERED);
        if elapsed_ms == 400 {
            assert_eq!(harness.dials, [FIRST, SECOND]);
        }
    }
    assert_eq!(harness.connections, [SECOND, THIRD].into());
}

#[test]
fn with_both_connections_silent_a_third_gateway_is_dialed_at_once() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.advance_time(100);
    assert_eq!(harness.get_routes(), [(0, FIRST), (41, SECOND), (82, THIRD)]);
}

#[test]
fn refused_and_hung_dials_move_down_the_ranking() {
    for (behavior, expected_time_ms) in [(DialBehavior::Refuse, 0), (DialBehavior::Hang, 250)] {
        let mut harness = Harness::new(&["east", "east", "west"], build_options());
        harness.dial_behaviors = [(FIRST, behavior), (SECOND, behavior)].into();
        harness.submit_call(0);
        harness.advance_time(300);
        assert_eq!(harness.get_routes(), [(expected_time_ms, THIRD)]);
    }
}

#[test]
fn new_calls_return_to_the_home_region_without_a_resend() {
    let mut harness = Harness::new(&["east", "west", "west"], build_options());
    harness.dial_behaviors.insert(FIRST, DialBehavior::Refuse);
    harness.submit_call(0);
    harness.dial_behaviors.clear();
    harness.advance_time_with_frames(100);
    harness.submit_call(1);
    assert_eq!(harness.get_routes(), [(0, SECOND), (100, FIRST)]);
    assert_eq!(harness.connections, [FIRST, SECOND].into());
}

#[test]
fn a_recovered_gateway_is_preferred_again_after_its_hold_off() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.advance_time(50);
    harness.finish_attempt(0);
    harness.advance_time(4900);
    harness.submit_call(1);
    assert_eq!(harness.get_latest_gateway(), SECOND);
    harness.advance_time_with_frames(100);
    harness.submit_call(2);
    assert_eq!((harness.get_latest_gateway(), harness.attempts.len()), (FIRST, 4));
}

#[test]
fn a_gateway_that_sends_frames_but_no_positions_is_replaced() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.advance_time_with_frames(5900);
    assert_eq!(harness.get_routes(), [(0, FIRST), (2000, SECOND)]);
}

#[test]
fn an_unexpected_frame_closes_the_connection() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    let response = Response::Query { position: Position(0), response: Vec::new() };
    harness.core.handle_response(harness.now, FIRST, response);
    harness.execute_actions();
    assert_eq!(harness.connections, [SECOND].into());
    assert_eq!(harness.get_latest_gateway(), SECOND);
}

#[test]
fn failed_gateways_are_redialed_only_while_a_call_or_caller_waits() {
    let mut harness = Harness::new(&["east"], build_options());
    harness.dial_behaviors.insert(FIRST, DialBehavior::Refuse);
    harness.execute_actions();
    assert_eq!((harness.dials.len(), harness.core.get_next_timeout()), (1, None));

    harness.core.request_connection(Timestamp(10_000_000));
    harness.execute_actions();
    harness.advance_time(11_000);
    assert!((12..30).contains(&harness.dials.len()), "{} dials", harness.dials.len());
    assert_eq!(harness.core.get_next_timeout(), None);

    harness.dial_behaviors.clear();
    harness.submit_call(0);
    assert_eq!(harness.get_routes(), [(11_000, FIRST)]);
}

#[test]
fn a_rejection_is_final_only_if_no_other_gateway_can_accept() {
    use DialBehavior::{Accept, Hang, Refuse, Reject};
    for (behaviors, expected) in [
        ([Reject, Reject, Hang], true),
        ([Reject, Refuse, Refuse], true),
        ([Reject, Refuse, Hang], false),
        ([Reject, Accept, Accept], false),
        ([Refuse, Refuse, Refuse], false),
    ] {
        let mut harness = Harness::new(EAST_GATEWAYS, build_options());
        harness.dial_behaviors = [FIRST, SECOND, THIRD].into_iter().zip(behaviors).collect();
        harness.execute_actions();
        assert_eq!(harness.core.is_rejected(), expected);
    }
}

#[test]
fn an_overdue_call_alternates_between_the_gateways_and_new_calls_stay() {
    let mut harness = Harness::connect_default();
    harness.submit_call(0);
    harness.deliver_status(0, UNKNOWN);
    harness.advance_time_with_frames(300);
    harness.deliver_status(1, UNKNOWN);
    harness.deliver_status(2, UNKNOWN);
    harness.submit_call(1);
    let expected = [(0, FIRST), (0, FIRST), (300, SECOND), (300, FIRST), (300, FIRST)];
    assert_eq!(harness.get_routes(), expected);
}

#[test]
fn an_overdue_call_returns_from_a_degraded_standby() {
    let mut harness = Harness::connect_default();
    let credit = Credit { is_slow: true, ..harness.initial_credit };
    for response in [Response::Draining(true), Response::Credit(credit)] {
        harness.core.handle_response(harness.now, SECOND, response);
    }
    harness.submit_call(0);
    harness.advance_time_with_frames(300);
    harness.deliver_status(0, UNKNOWN);
    harness.advance_time_with_frames(100);
    assert_eq!(harness.get_routes(), [(0, FIRST), (300, SECOND), (300, FIRST)]);
}

/// 64 gateways in the client's region, followed by two in another.
fn list_large_region() -> Vec<&'static str> {
    [vec!["east"; 64], vec!["west"; 2]].concat()
}

#[test]
fn hung_dials_of_a_large_region_do_not_delay_another_region() {
    let mut harness = Harness::new(&list_large_region(), build_options());
    harness.dial_behaviors =
        (0..64).map(|index| (GatewayIndex(index), DialBehavior::Hang)).collect();
    harness.submit_call(0);
    harness.advance_time(300);
    assert_eq!(harness.get_routes(), [(250, GatewayIndex(64))]);
}

#[test]
fn a_region_whose_gateways_report_an_outage_is_left_until_it_ends() {
    let mut harness = Harness::connect(&list_large_region(), build_options());
    let report_refusal = |harness: &mut Harness, refusal| {
        for gateway in [FIRST, SECOND] {
            let credit = Response::Credit(Credit { refusal, ..harness.initial_credit });
            harness.core.handle_response(harness.now, gateway, credit);
            harness.execute_actions();
        }
    };
    report_refusal(&mut harness, Some(Refusal::Stalled));
    harness.connections.iter().for_each(|gateway| assert!(gateway.0 < 3 || gateway.0 >= 64));
    assert!(harness.connections.contains(&GatewayIndex(64)));

    report_refusal(&mut harness, None);
    assert_eq!(harness.connections, [FIRST, SECOND].into());
}

#[test]
fn an_outage_of_all_gateways_opens_a_bounded_number_of_connections() {
    let mut harness = Harness::new(&list_large_region(), build_options());
    harness.initial_credit.refusal = Some(Refusal::Stalled);
    harness.submit_call(0);
    harness.advance_time_with_frames(20_000);
    assert!(harness.connections.len() <= 7 && harness.dials.len() <= 12, "{:?}", harness.dials);
}

#[test]
fn gateways_that_give_positions_but_no_results_are_left_for_another_region() {
    let mut harness = Harness::connect(&list_large_region(), build_options());
    for tag in 0..250 {
        harness.submit_call(tag);
        harness.deliver_status(harness.attempts.len() - 1, ORDERED);
        harness.advance_time_with_frames(100);
    }
    assert!(harness.attempts.iter().any(|attempt| attempt.gateway.0 >= 64), "{:?}", harness.dials);
}

/// Submits calls of 2,000 bytes in one flush.
fn submit_large_calls(harness: &mut Harness, call_count: u64) {
    for tag in 0..call_count {
        harness.core.try_submit(tag, &tag.to_le_bytes(), &[0; 2000]).unwrap();
    }
    harness.execute_actions();
}

#[test]
fn slow_upload_is_not_resent_until_its_receipts_stop() {
    let mut harness = Harness::connect_default();
    submit_large_calls(&mut harness, 64);
    assert!(harness.frame_sizes.iter().all(|&size| size < 33 << 10), "{:?}", harness.frame_sizes);
    for (index, gap_ms) in [300, 130, 700].into_iter().enumerate() {
        harness.advance_time(gap_ms);
        harness.core.handle_response(harness.now, FIRST, Response::Receipt(0));
        harness.finish_attempt(index);
    }
    assert_eq!(harness.attempts.len(), 64);
    harness.advance_time(1100);
    assert_eq!((harness.attempts.len(), harness.get_latest_gateway()), (64 + 61, SECOND));
}

#[test]
fn silent_gateway_is_left_within_600_ms_of_a_large_upload_and_50_ms_of_a_status() {
    for (has_status, silence_ms) in [(false, 600), (true, 50)] {
        let mut harness = Harness::connect_default();
        submit_large_calls(&mut harness, 1000);
        if has_status {
            harness.deliver_status(0, ORDERED);
        }
        harness.advance_time(silence_ms);
        assert_eq!(harness.get_latest_gateway(), SECOND, "has_status={has_status}");
    }
}

#[test]
fn only_an_idle_pipeline_releases_its_connections_and_the_next_call_redials() {
    let mut harness = Harness::connect_default();
    for tag in 0..2 {
        harness.submit_call(tag);
        harness.core.release_connections();
        harness.finish_attempt(tag as usize);
        assert_eq!(harness.connections, [FIRST, SECOND].into());
        harness.core.release_connections();
        harness.execute_actions();
        assert_eq!((harness.connections.len(), harness.core.get_next_timeout()), (0, None));
    }
    assert_eq!(harness.get_routes(), [(0, FIRST); 2]);
}

/// The request is lost in a one-way cut, and the gateway's frames keep it from being suspected.
#[test]
fn overdue_attempt_moves_to_a_gateway_that_reports_an_outage_but_gives_positions() {
    let mut harness = Harness::connect(&["east", "west"], build_options());
    let report_outage = |harness: &mut Harness, gateway| {
        let credit = Credit { refusal: Some(Refusal::Unavailable), ..harness.initial_credit };
        harness.core.handle_response(harness.now, gateway, Response::Credit(credit));
        harness.execute_actions();
    };
    report_outage(&mut harness, FIRST);
    harness.submit_call(0);
    report_outage(&mut harness, SECOND);
    for tag in 1..10 {
        harness.advance_time_with_frames(300);
        harness.submit_call(tag);
        harness.finish_attempt(harness.attempts.len() - 1);
    }
    let attempts = harness.attempts.iter().filter(|attempt| attempt.id == b"id-0");
    let routes = Vec::from_iter(attempts.map(|attempt| (attempt.time_ms, attempt.gateway)));
    assert_eq!(routes, [(0, SECOND), (2100, FIRST)]);
}
