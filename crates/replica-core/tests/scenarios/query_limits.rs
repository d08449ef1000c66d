//! The limits on the size and the CPU time of answers.

use lanecast_protocol::*;

use crate::cluster::{
    CPU_TIME, Cluster, DEFERRED_QUERY, DEFERRED_REPORTERS, LARGE_ANSWER_BYTES, LARGE_QUERY,
    ROUND_MS, SLOW_QUERY,
};

const MIB_ANSWER_COUNT: usize = (1 << 20) / LARGE_ANSWER_BYTES;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(10);
    cluster
}

/// Opens a session of `client`, and sends `count` queries that wait for `min_position`.
fn send_queries(
    cluster: &mut Cluster,
    (session, client): (u64, u32),
    min_position: Position,
    request: &[u8],
    count: usize,
) -> SessionId {
    let session = cluster.open_session(session, ClientId(client));
    for _ in 0..count {
        cluster.send_request(session, Request::Query { min_position, request: request.to_vec() });
    }
    session
}

/// Takes the responses of all sessions, of which none may be a refusal.
fn count_answers(cluster: &mut Cluster) -> usize {
    let responses = std::mem::take(&mut cluster.responses).into_values().flatten();
    responses
        .inspect(|response| assert!(matches!(response, Response::Query { .. }), "{response:?}"))
        .count()
}

fn count_answers_for(cluster: &mut Cluster, duration_ms: u64) -> usize {
    let run_step = |time_ms: u64| {
        if time_ms.is_multiple_of(ROUND_MS) {
            cluster.complete_round();
        }
        cluster.advance_time(1);
        count_answers(cluster)
    };
    (0..duration_ms).map(run_step).sum()
}

#[test]
fn large_answers_of_one_client_are_throttled_and_none_is_refused() {
    for is_waiting in [false, true] {
        let mut cluster = start_cluster();
        let min_position = Position(cluster.get_head().0 + u64::from(is_waiting));
        for session in 0..16 {
            send_queries(&mut cluster, (session, 1), min_position, LARGE_QUERY, 80);
        }
        cluster.run_rounds(2);
        let burst_count = count_answers(&mut cluster);
        assert!((1..=8 * MIB_ANSWER_COUNT).contains(&burst_count), "burst_count={burst_count}");
        assert!(cluster.read_pause_ends_ms[&SessionId(15)] > cluster.now_ms);
        let second_count = count_answers_for(&mut cluster, 1000);
        assert!(second_count.abs_diff(64 * MIB_ANSWER_COUNT) <= 2, "second_count={second_count}");
        assert_eq!(burst_count + second_count + count_answers_for(&mut cluster, 4500), 16 * 80);
        assert!(cluster.read_pause_ends_ms.values().all(|&end_ms| end_ms < cluster.now_ms));
    }
}

#[test]
fn clients_share_the_total_limit_and_a_small_query_is_served_in_turn() {
    let mut cluster = start_cluster();
    for session in 0..64 {
        send_queries(&mut cluster, (session, 1 + session as u32 % 8), Position(0), LARGE_QUERY, 50);
    }
    assert!(count_answers(&mut cluster) <= 13 * MIB_ANSWER_COUNT);
    let answer_count = count_answers_for(&mut cluster, 1000);
    assert!(answer_count.abs_diff(128 * MIB_ANSWER_COUNT) <= 2, "answer_count={answer_count}");
    for (session, client) in [(64, 9), (65, 1)] {
        let session = send_queries(&mut cluster, (session, client), Position(0), b"small", 1);
        cluster.advance_time(20);
        assert_eq!(cluster.take_responses(session).len(), 1, "client={client}");
    }
}

#[test]
fn slow_queries_of_one_client_get_a_quarter_of_the_cpu_time() {
    let mut cluster = start_cluster();
    cluster.replica.set_cpu_clock(|| CPU_TIME.get());
    send_queries(&mut cluster, (0, 1), Position(0), SLOW_QUERY, 1000);
    assert_eq!(count_answers(&mut cluster), 3);
    assert_eq!(count_answers_for(&mut cluster, 1000), 25);
}

#[test]
fn session_that_is_not_read_gets_no_further_answer() {
    let mut cluster = start_cluster();
    let session = send_queries(&mut cluster, (0, 1), Position(0), LARGE_QUERY, 20);
    cluster.host.queued_bytes.insert(session, 1 << 20);
    assert_eq!(count_answers_for(&mut cluster, 3000), MIB_ANSWER_COUNT);
    cluster.host.queued_bytes.clear();
    assert_eq!(count_answers_for(&mut cluster, 100), 20 - MIB_ANSWER_COUNT);
}

#[test]
fn throttled_query_causes_receipts_and_one_that_waits_for_a_position_does_not() {
    let mut cluster = start_cluster();
    let throttled = send_queries(&mut cluster, (0, 1), Position(0), LARGE_QUERY, 1000);
    send_queries(&mut cluster, (1, 2), Position(u64::MAX), b"small", 1);
    send_queries(&mut cluster, (2, 3), Position(0), b"small", 1);
    count_answers_for(&mut cluster, 550);
    assert_eq!(cluster.receipt_sessions, [throttled; 5]);
}

#[test]
fn deferred_query_waits_while_it_makes_progress_and_is_abandoned_with_its_session() {
    let mut cluster = start_cluster();
    let [stalled, closed] =
        [0, 1].map(|id| send_queries(&mut cluster, (id, 1), Position(0), DEFERRED_QUERY, 1));
    let reporters = DEFERRED_REPORTERS.take();
    for _ in 0..10 {
        reporters.iter().for_each(QueryReporter::report_progress);
        assert_eq!(count_answers_for(&mut cluster, 500), 0);
        assert_eq!(std::mem::take(&mut cluster.receipt_sessions).len(), 2);
    }
    cluster.deliver_input(Input::SessionClosed { session: closed });
    assert_eq!(Vec::from_iter(reporters.iter().map(QueryReporter::is_abandoned)), [false, true]);
    cluster.advance_time(1600);
    let responses = cluster.take_responses(stalled);
    assert!(matches!(responses[..], [Response::Error { kind: ErrorKind::Unavailable, .. }]));
    assert!(reporters[0].is_abandoned() && cluster.receipt_sessions.is_empty());
}
