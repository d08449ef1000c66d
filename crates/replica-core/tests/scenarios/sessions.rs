//! What gateways and clients get: results, queries and tails.

use lanecast_protocol::*;
use lanecast_protocol::{GatewayMessage, NodeMessage, ReplicaMessage};

use crate::cluster::{CRASH, Cluster, GATEWAY, NEAR, ROUND_MS, compute_expected_result};

/// More rounds than a replica keeps in memory.
pub const HISTORY_ROUND_COUNT: u64 = 1500;

/// Checks that the frames of `session` hold exactly what `client_id` may read from `from` to the head.
#[track_caller]
pub fn assert_complete_tail(
    cluster: &mut Cluster,
    session: SessionId,
    client_id: ClientId,
    from: u64,
) {
    let (mut actual, mut last_end) = (Vec::new(), Position(from));
    for response in cluster.take_responses(session) {
        let (outcomes, end, batch) = match response {
            Response::Transactions { outcomes, end, batch, .. } => (outcomes, end, batch),
            Response::TailWaiting { .. } => continue,
            _ => panic!("unexpected response {response:?}"),
        };
        assert!(outcomes.iter().all(|(position, _)| (last_end..end).contains(position)));
        actual.extend(outcomes.into_iter().zip(batch.iter().map(|item| item.id.to_vec())));
        last_end = end;
    }
    let expected: Vec<_> = ((0..).map(Position).zip(&cluster.host.expected_order))
        .skip(from as usize)
        .filter(|(_, (owner, _))| client_id == ClientId::OPERATOR || client_id == *owner)
        .map(|(position, (_, id))| ((position, compute_expected_result(position)), id.clone()))
        .collect();
    assert!(actual == expected, "got {} of {} transactions", actual.len(), expected.len());
    assert_eq!(last_end, cluster.get_head());
}

pub fn start_tail(
    cluster: &mut Cluster,
    session: u64,
    client_id: ClientId,
    from: u64,
) -> SessionId {
    let session = cluster.open_session(session, client_id);
    cluster.send_request(session, Request::Tail { from: Position(from), epoch: Epoch(0) });
    session
}

fn send_query(cluster: &mut Cluster, session: SessionId, min_position: u64, label: u8) {
    let request = Request::Query { min_position: Position(min_position), request: vec![label] };
    cluster.send_request(session, request);
}

/// Returns the label of each answered query, or the kind of its error.
fn take_answers(cluster: &mut Cluster, session: SessionId) -> Vec<Result<u8, ErrorKind>> {
    let parse_response = |response| match response {
        Response::Query { response, .. } => Ok(response[0]),
        Response::Error { kind, .. } => Err(kind),
        _ => panic!("unexpected response {response:?}"),
    };
    cluster.take_responses(session).into_iter().map(parse_response).collect()
}

#[test]
fn gateway_gets_gap_free_results_while_its_lease_lasts() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(10);
    let mut position = cluster.get_applied();
    cluster
        .deliver_input(Input::Message { source: GATEWAY, message: ReplicaMessage::ResultsRequest });
    cluster.run_rounds(100);
    for message in cluster.gateway_messages.drain(..) {
        let NodeMessage::Gateway(GatewayMessage::Results { start, end, rejections, .. }) = message
        else {
            panic!("{message:?}")
        };
        let mut expected: Vec<_> = (start.0..end.0)
            .map(|position| (Position(position), compute_expected_result(Position(position))))
            .collect();
        expected.retain(|&(_, result)| result != ResultCode::SUCCESS);
        assert_eq!((start, rejections), (position, expected));
        position = end;
    }
    assert_eq!(position, cluster.get_head());

    cluster.advance_time(1000);
    cluster.run_rounds(10);
    assert_eq!(cluster.gateway_messages, []);
}

#[test]
fn lookup_answers_only_applied_positions() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(1000);
    let head = cluster.get_head().0;
    let message = ReplicaMessage::ResultLookup((0..head + 5).rev().map(Position).collect());
    cluster.deliver_input(Input::Message { source: GATEWAY, message });
    let expected =
        (0..head).rev().map(Position).map(|item| (item, compute_expected_result(item), None));
    let checksum =
        expected.clone().fold(ResultChecksum::default(), ResultChecksum::add_lookup_result);
    assert_eq!(
        cluster.gateway_messages,
        [NodeMessage::Gateway(GatewayMessage::ResultLookupReply {
            results: expected.collect(),
            checksum
        })]
    );
}

#[test]
fn repeated_lookups_take_a_bounded_part_of_a_pass_and_only_the_last_ones_are_answered() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(1100);
    for first in 0..100 {
        let message = ReplicaMessage::ResultLookup((first..first + 4096).map(Position).collect());
        cluster.deliver_input(Input::Message { source: GATEWAY, message });
    }
    for expected in [&[0][..], &[], &[98], &[99], &[]] {
        let first_positions = cluster.gateway_messages.drain(..).map(|message| match message {
            NodeMessage::Gateway(GatewayMessage::ResultLookupReply { results, .. }) => {
                results[0].0.0
            }
            message => panic!("{message:?}"),
        });
        assert_eq!(Vec::from_iter(first_positions), expected);
        cluster.advance_time(1);
    }
}

#[test]
fn only_the_operator_gets_answers_while_the_order_stands_still() {
    let mut cluster = Cluster::new(3, 0);
    let sessions =
        [cluster.open_session(1, ClientId(1)), cluster.open_session(2, ClientId::OPERATOR)];
    for (stall_ms, expected) in [(1900, [true, true]), (2100, [false, true]), (0, [true, true])] {
        cluster.run_rounds(10);
        cluster.advance_time(stall_ms);
        let are_answered = sessions.map(|session| {
            cluster.send_request(
                session,
                Request::Query { min_position: Position(0), request: vec![1] },
            );
            matches!(cluster.take_responses(session)[..], [Response::Query { .. }])
        });
        assert_eq!(are_answered, expected, "stall_ms={stall_ms}");
    }
}

/// Open bug: to this replica, a restore behind a partition and a lost majority are the same stall.
#[test]
#[should_panic(expected = "serves a tail")]
fn replica_that_may_have_missed_a_restore_serves_no_tail() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(10);
    cluster.advance_time(10_000);
    let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 0);
    cluster.advance_time(200);
    let responses = cluster.take_responses(session);
    let has_rows =
        responses.iter().any(|response| matches!(response, Response::Transactions { .. }));
    assert!(!has_rows, "the stalled replica serves a tail");
}

#[test]
fn queries_wait_for_their_position_and_are_answered_in_order() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(10);
    let (session, head) = (cluster.open_session(1, ClientId(1)), cluster.get_head().0);
    for (label, min_position) in [(1, head), (2, head + 1), (3, u64::MAX), (4, 0)] {
        send_query(&mut cluster, session, min_position, label);
    }
    assert_eq!(take_answers(&mut cluster, session), [Ok(1)]);
    cluster.run_rounds(1);
    assert_eq!(take_answers(&mut cluster, session), [Ok(2)]);
    cluster.advance_time(2000);
    assert_eq!(take_answers(&mut cluster, session), [Err(ErrorKind::Unavailable), Ok(4)]);
}

#[test]
fn waiting_queries_are_limited() {
    let mut cluster = Cluster::new(1, 0);
    let session = cluster.open_session(1, ClientId(1));
    (0..1030).for_each(|_| send_query(&mut cluster, session, u64::MAX, 0));
    assert_eq!(take_answers(&mut cluster, session), [Err(ErrorKind::Unavailable); 6]);
}

#[test]
fn restarted_replica_answers_no_query_before_it_has_caught_up() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(500);
    cluster.restart_replica();
    let session = cluster.open_session(1, ClientId(1));
    send_query(&mut cluster, session, 0, 1);
    cluster.advance_time(5);
    let head = cluster.get_head();
    let tail_session = start_tail(&mut cluster, 2, ClientId(1), head.0);
    assert_eq!(take_answers(&mut cluster, tail_session), [Err(ErrorKind::Unavailable)]);

    cluster.wait_until_applied(100);
    let expected = Response::Query { position: head, response: vec![1] };
    assert_eq!(cluster.take_responses(session), [expected]);
}

#[test]
fn submission_is_refused() {
    let mut cluster = Cluster::new(1, 0);
    let session = cluster.open_session(1, ClientId(1));
    cluster.send_request(session, Request::Submit { tags: Vec::new(), batch: Batch::default() });
    assert_eq!(take_answers(&mut cluster, session), [Err(ErrorKind::Invalid)]);
}

#[test]
fn live_tail_never_sees_entries_that_are_overwritten() {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(10);
    let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 0);
    cluster.write_stale_tail(5);
    cluster.advance_time(1000);
    assert_eq!(cluster.sources[NEAR].uncommitted_stream_ids.len(), 1);
    cluster.run_rounds(10);
    cluster.advance_time(100);
    assert_complete_tail(&mut cluster, session, ClientId::OPERATOR, 0);
}

/// The near source keeps its stale entries at indexes that the others have long since committed.
#[test]
fn history_tail_never_sees_entries_that_are_overwritten() {
    let mut cluster = Cluster::new(1, 0);
    cluster.run_rounds(10);
    cluster.sources[NEAR].lag_entry_count = usize::MAX;
    cluster.write_stale_tail(5);
    cluster.run_rounds(HISTORY_ROUND_COUNT);
    let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 0);
    cluster.run_rounds(400);
    cluster.advance_time(100);
    assert_complete_tail(&mut cluster, session, ClientId::OPERATOR, 0);
    let stream_count = cluster.sources[NEAR].uncommitted_stream_ids.len();
    assert_eq!(stream_count, 2, "the live and the history stream must get the stale entries");
}

/// Without snapshots the only writes are those of the result log.
#[test]
fn power_loss_at_any_write_changes_no_state_position_or_result() {
    let run_cluster = |interval_round_count, success_count, seed| {
        let mut cluster = Cluster::new(5, seed);
        cluster.set_snapshot_interval(interval_round_count);
        cluster.disk.inject_failure(success_count, CRASH);
        cluster.run_rounds(700);
        cluster.wait_until_applied(1000);
        let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 0);
        cluster.advance_time(200);
        assert_complete_tail(&mut cluster, session, ClientId::OPERATOR, 0);
        // Snapshot progress is local to a replica, and is not a function of the order.
        let status = ReplicaStatus {
            snapshots: Box::default(),
            feeds: Box::default(),
            tails: Box::default(),
            ..cluster.replica.build_status()
        };
        (status, cluster.crash_count)
    };
    for (interval_round_count, write_count_min) in [(1000, 4), (200, 40)] {
        let (expected, _) = run_cluster(interval_round_count, usize::MAX, 0);
        let has_crashed = |&success_count: &usize| {
            (0..3).all(|seed| {
                let (actual, crash_count) = run_cluster(interval_round_count, success_count, seed);
                assert_eq!(actual, expected, "success_count={success_count} seed={seed}");
                crash_count > 0
            })
        };
        let write_count = (0..).take_while(has_crashed).count();
        assert!(write_count >= write_count_min, "write_count={write_count}");
    }
}

#[test]
fn tails_cross_from_history_to_live_without_a_gap() {
    let mut cluster = Cluster::new(3, 0);
    cluster.payload_bytes = 6000;
    cluster.run_rounds(HISTORY_ROUND_COUNT);
    let head = cluster.get_head().0;
    let tails =
        [(0, 0), (2, 1), (0, head / 5), (3, head / 4), (1, head - 3), (0, head + 100), (9, 7)];
    for (session, (client_id, from)) in (0..).zip(tails) {
        start_tail(&mut cluster, session, ClientId(client_id), from);
    }
    cluster.run_rounds(200);
    cluster.advance_time(20);
    for (session, (client_id, from)) in (0..).zip(tails) {
        assert_complete_tail(&mut cluster, SessionId(session), ClientId(client_id), from);
    }
    assert_eq!(cluster.count_feeds(), [3, 0, 0], "history streams must be closed");
}

#[test]
fn history_starts_near_the_requested_position() {
    let mut cluster = Cluster::new(3, 0);
    cluster.payload_bytes = 10_000;
    cluster.run_rounds(2000);
    let (stream_bytes, head) = (cluster.sources[NEAR].sent_bytes, cluster.get_head().0);
    let session = start_tail(&mut cluster, 1, ClientId(3), head / 2);
    cluster.advance_time(200);
    assert_complete_tail(&mut cluster, session, ClientId(3), head / 2);
    assert!(cluster.sources[NEAR].sent_bytes - stream_bytes < stream_bytes / 2);
}

#[test]
fn slow_reader_holds_bounded_memory_and_does_not_delay_apply() {
    let mut cluster = Cluster::new(3, 0);
    cluster.payload_bytes = 10_000;
    let session = start_tail(&mut cluster, 1, ClientId(3), 0);
    cluster.run_rounds(20);
    cluster.host.queued_bytes.insert(session, 1 << 20);
    let frame_count = cluster.responses[&session].len();
    cluster.run_rounds(HISTORY_ROUND_COUNT);
    cluster.wait_until_applied(1);
    assert_eq!(cluster.responses[&session].len(), frame_count);
    let stream_bytes: usize = cluster.logs.iter().flatten().map(Entry::estimate_bytes).sum();
    assert!(cluster.sources[NEAR].sent_bytes - stream_bytes < 17 << 20);

    cluster.host.queued_bytes.clear();
    cluster.advance_time(200);
    assert_complete_tail(&mut cluster, session, ClientId(3), 0);
}

#[test]
fn tail_survives_loss_and_a_paused_source() {
    for seed in 0..5 {
        let mut cluster = Cluster::new(3, seed);
        cluster.run_rounds(HISTORY_ROUND_COUNT);
        let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 10);
        (cluster.loss_ratio, cluster.sources[NEAR].is_paused) = (0.02, true);
        cluster.run_rounds(200);
        // No later entry reveals a lost message. Without rounds, the tail ends once it is complete.
        cluster.advance_time(5000);
        let error = cluster.responses.get_mut(&session).unwrap().pop();
        assert!(matches!(error, Some(Response::Error { kind: ErrorKind::Unavailable, .. })));
        assert_complete_tail(&mut cluster, session, ClientId::OPERATOR, 10);
    }
}

#[test]
fn idle_tail_gets_a_frame_every_200_ms() {
    let mut cluster = Cluster::new(1, 0);
    let session = start_tail(&mut cluster, 1, ClientId(1), 0);
    cluster.is_idle = true;
    for _ in 0..5 {
        cluster.run_rounds(1000 / ROUND_MS);
        let responses = cluster.take_responses(session);
        assert!((4..=6).contains(&responses.len()));
        assert!(responses.iter().all(|frame| matches!(frame, Response::Transactions { .. })));
    }
}

#[test]
fn tail_gets_frames_while_no_round_completes() {
    let mut cluster = Cluster::new(1, 0);
    let session = start_tail(&mut cluster, 1, ClientId(1), 0);
    for _ in 0..2 {
        cluster.advance_time(950);
        let responses = cluster.take_responses(session);
        assert!((4..=6).contains(&responses.len()));
        assert!(responses.iter().all(|frame| matches!(frame, Response::Transactions { .. })));
    }
}

#[test]
fn tail_ends_when_the_replica_is_cut_off_from_the_lanes() {
    let mut cluster = Cluster::new(3, 0);
    cluster.run_rounds(HISTORY_ROUND_COUNT);
    cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
    let starts = [0, cluster.get_head().0];
    cluster.run_rounds(2);
    let sessions = starts.map(|from| start_tail(&mut cluster, from, ClientId(1), from));
    cluster.run_rounds(2100 / ROUND_MS);
    for session in sessions {
        // The order is beyond both positions, so the frames must not renew the client's deadline.
        let mut responses = cluster.take_responses(session);
        let error = responses.pop();
        assert!(matches!(error, Some(Response::Error { kind: ErrorKind::Unavailable, .. })));
        assert!(responses.len() >= 10, "{responses:?}");
        responses.dedup();
        assert_eq!(responses, [Response::TailWaiting { has_progress: false }]);
    }
}

#[test]
fn subscriber_that_reads_one_byte_a_second_holds_bounded_memory() {
    let mut cluster = Cluster::new(3, 0);
    cluster.payload_bytes = 4000;
    let session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 0);
    let (mut queued_bytes, mut history_bytes) = (0, Vec::new());
    for round in 0..30_000 / ROUND_MS {
        cluster.run_rounds(1);
        for response in cluster.take_responses(session) {
            assert!(matches!(response, Response::Transactions { .. }), "{response:?}");
            queued_bytes += encode_to_vec(response).len();
        }
        cluster.host.queued_bytes.insert(session, queued_bytes);
        assert!(queued_bytes < 2 << 20, "queued_bytes={queued_bytes}");
        if (round + 1).is_multiple_of(1000 / ROUND_MS) {
            queued_bytes -= 1;
            assert_eq!(cluster.get_applied(), cluster.get_head());
            let live_bytes: usize = cluster.logs.iter().flatten().map(Entry::estimate_bytes).sum();
            history_bytes.push(cluster.sources[NEAR].sent_bytes - live_bytes);
        }
    }
    // All that the tail has fetched for itself is at most its credit, and stops growing.
    assert!(
        history_bytes[29] < 17 << 20 && history_bytes[29] == history_bytes[15],
        "{history_bytes:?}"
    );
}

#[test]
fn tails_are_limited_per_session_client_and_replica() {
    let mut cluster = Cluster::new(1, 0);
    for session in 0..1024 {
        start_tail(&mut cluster, session, ClientId(session as u32 / 8), 0);
    }
    assert!(cluster.responses.is_empty());
    cluster.send_request(SessionId(0), Request::Tail { from: Position(0), epoch: Epoch(0) });
    assert_eq!(take_answers(&mut cluster, SessionId(0)), [Err(ErrorKind::Invalid)]);
    let session = start_tail(&mut cluster, 1024, ClientId(999), 0);
    assert_eq!(take_answers(&mut cluster, session), [Err(ErrorKind::Unavailable)]);

    cluster.deliver_input(Input::SessionClosed { session: SessionId(0) });
    let session = start_tail(&mut cluster, 1025, ClientId(1), 0);
    assert_eq!(take_answers(&mut cluster, session), [Err(ErrorKind::Unavailable)]);
    let session = start_tail(&mut cluster, 1026, ClientId(999), 0);
    assert_eq!(take_answers(&mut cluster, session), []);
}

#[test]
fn tail_of_an_earlier_epoch_gets_the_lowest_position_of_all_later_restores() {
    let mut cluster = Cluster::new(3, 0);
    let restores = [(10, 70), (20, 50), (30, 90)].map(|(epoch, position)| Restore {
        epoch,
        first_position: Position(position),
        generation_id: None,
        archive_segment: None,
    });
    let open_session = start_tail(&mut cluster, 1, ClientId::OPERATOR, 100);
    cluster.announce_restores(restores.into());
    assert_eq!(take_answers(&mut cluster, open_session), [Err(ErrorKind::Unavailable)]);
    let mut request_tail = |epoch| {
        let session = cluster.open_session(epoch, ClientId::OPERATOR);
        cluster.send_request(session, Request::Tail { from: Position(0), epoch: Epoch(epoch) });
        take_answers(&mut cluster, session).pop().map(Result::unwrap_err)
    };
    for (epoch, expected) in [(0, 50), (10, 50), (20, 90)] {
        let restored =
            ErrorKind::Restored { resume_position: Position(expected), epoch: Epoch(30) };
        assert_eq!(request_tail(epoch), Some(restored));
    }
    assert_eq!(request_tail(25), Some(ErrorKind::Invalid));
    assert_eq!(request_tail(30), None);
    assert_eq!(request_tail(40), Some(ErrorKind::Unavailable));
}
