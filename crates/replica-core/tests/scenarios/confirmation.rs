//! What a replica releases to gateways and clients, with and without a peer that confirms it.

use lanecast_protocol::*;

use crate::cluster::{Cluster, GATEWAY, compute_expected_result};
use crate::divergence::{Replicas, SECOND};
use crate::sessions::start_tail;
use crate::unconfirmed_state::{
    copy_state, inject_wrong_result, pause_all_except, restart_after_trim, start_replicas,
};

/// Runs with a gateway that subscribes to the first replica and looks up all its positions. Checks every
/// result, and returns the end of the positions that have one.
fn run_with_gateway(replicas: &mut Replicas, round_count: u64) -> Position {
    let mut result_end = Position(0);
    for _ in 0..round_count / 10 {
        let cluster = &mut replicas.clusters[0];
        let positions = (0..cluster.get_head().0).map(Position).collect();
        for message in [ReplicaMessage::ResultsRequest, ReplicaMessage::ResultLookup(positions)] {
            cluster.deliver_input(Input::Message { source: GATEWAY, message });
        }
        replicas.run_rounds(10);
        result_end = result_end.max(check_gateway_messages(&mut replicas.clusters[0]));
    }
    result_end
}

fn check_gateway_messages(cluster: &mut Cluster) -> Position {
    let mut results = Vec::new();
    for message in cluster.gateway_messages.drain(..) {
        match message {
            NodeMessage::Gateway(GatewayMessage::Results { start, end, rejections, .. }) => {
                results.extend((start.0..end.0).map(Position).map(|position| {
                    let rejection = rejections.iter().find(|rejection| rejection.0 == position);
                    (position, rejection.map_or(ResultCode::SUCCESS, |rejection| rejection.1))
                }));
            }
            NodeMessage::Gateway(GatewayMessage::ResultLookupReply { results: found, .. }) => {
                results.extend(found.iter().map(|&(position, result, _)| (position, result)));
            }
            message => panic!("{message:?}"),
        }
    }
    check_results(results)
}

fn check_tail(cluster: &mut Cluster, session: SessionId) -> Position {
    check_results(cluster.take_responses(session).into_iter().flat_map(|response| match response {
        Response::Transactions { outcomes, .. } => outcomes,
        _ => Vec::new(),
    }))
}

/// Returns the end of the positions of `results`.
fn check_results(results: impl IntoIterator<Item = (Position, ResultCode)>) -> Position {
    let ends = results.into_iter().map(|(position, result)| {
        assert_eq!(
            result,
            compute_expected_result(position),
            "wrong result at position={position}"
        );
        Position(position.0 + 1)
    });
    ends.max().unwrap_or_default()
}

#[test]
fn isolated_diverged_replica_gives_no_wrong_result_lookup_tail_or_answer() {
    let mut replicas = Replicas::new(3);
    let tail = start_tail(&mut replicas.clusters[0], 1, ClientId::OPERATOR, 0);
    let confirmed_end = run_with_gateway(&mut replicas, SECOND);
    assert!(confirmed_end > Position(0) && replicas.is_serving(0));
    pause_all_except(&mut replicas, &[0]);
    inject_wrong_result(&replicas.clusters[0]);
    assert!(run_with_gateway(&mut replicas, 3 * SECOND) >= confirmed_end);
    assert!(!replicas.is_serving(0));
    let cluster = &mut replicas.clusters[0];
    let last_response = cluster.responses[&tail].last().unwrap();
    assert!(matches!(last_response, Response::Error { kind: ErrorKind::Unavailable, .. }));
    assert!(check_tail(cluster, tail) >= confirmed_end);
    // The first positions are no longer in memory, so this tail uses a scan.
    replicas.run_rounds(5 * SECOND);
    let tail = start_tail(&mut replicas.clusters[0], 2, ClientId::OPERATOR, 0);
    replicas.run_rounds(3 * SECOND);
    check_tail(&mut replicas.clusters[0], tail);
}

#[test]
fn diverged_replica_gives_no_wrong_result_before_its_peers_outvote_it() {
    let mut replicas = Replicas::new(3);
    let tail = start_tail(&mut replicas.clusters[0], 1, ClientId::OPERATOR, 0);
    run_with_gateway(&mut replicas, SECOND);
    inject_wrong_result(&replicas.clusters[0]);
    run_with_gateway(&mut replicas, 2 * SECOND);
    assert_eq!(replicas.list_halted(), [0]);
    assert!(check_tail(&mut replicas.clusters[0], tail) > Position(0));
}

#[test]
fn state_with_equal_results_and_another_digest_answers_no_query() {
    for (is_idle, has_slow_digest) in [(false, false), (true, false), (false, true)] {
        let mut replicas = Replicas::new(3);
        for cluster in &mut replicas.clusters {
            cluster.counter.faults.lock().unwrap().has_slow_digest = has_slow_digest;
        }
        replicas.run_rounds(SECOND);
        replicas.clusters.iter_mut().for_each(|cluster| cluster.is_idle = is_idle);
        replicas.run_rounds(SECOND / 2);
        assert!(replicas.is_serving(0));
        replicas.alter_digest(0, 1);
        replicas.run_rounds(2);
        assert!(!replicas.is_serving(0), "is_idle={is_idle} has_slow_digest={has_slow_digest}");
    }
}

#[test]
fn slow_digest_is_confirmed_in_a_stalled_order() {
    let mut replicas = Replicas::new(2);
    for cluster in &mut replicas.clusters {
        cluster.counter.faults.lock().unwrap().has_slow_digest = true;
    }
    replicas.run_rounds(SECOND + 10);
    replicas.is_order_stalled = true;
    replicas.run_rounds(10);
    assert!(replicas.is_serving(0));
}

#[test]
fn diverged_replica_and_its_copy_release_nothing() {
    let mut replicas = copy_state(true);
    assert_eq!(run_with_gateway(&mut replicas, 3 * SECOND), Position(0));
    assert_eq!([0, 1].map(|index| replicas.is_serving(index)), [false; 2]);
}

#[test]
fn copy_of_a_confirmed_snapshot_confirms_its_donor() {
    let mut replicas = start_replicas(3);
    pause_all_except(&mut replicas, &[0, 2]);
    replicas.run_rounds(2 * SECOND + 10);
    pause_all_except(&mut replicas, &[0, 1]);
    restart_after_trim(&mut replicas, 1);
    let expected = replicas.clusters[0].get_head();
    assert!(run_with_gateway(&mut replicas, 2 * SECOND) > expected);
}

#[test]
fn peers_snapshot_releases_nothing_of_the_replaced_state() {
    let mut replicas = start_replicas(3);
    replicas.run_rounds(SECOND);
    pause_all_except(&mut replicas, &[0]);
    inject_wrong_result(&replicas.clusters[0]);
    replicas.run_rounds(10);
    replicas.clusters[0].sources.iter_mut().for_each(|source| source.is_paused = true);
    pause_all_except(&mut replicas, &[1, 2]);
    replicas.run_rounds(2 * SECOND);
    // After their restart, the peers have no sample with which they could outvote the first replica.
    replicas.clusters[1..].iter_mut().for_each(Cluster::restart_replica);
    pause_all_except(&mut replicas, &[0, 1, 2]);
    replicas.clusters[0].report_trimmed_log();
    run_with_gateway(&mut replicas, 2 * SECOND);
    assert_eq!(replicas.clusters[0].replica.build_status().snapshots.transfer_count, 1);
    replicas.clusters[0].sources.iter_mut().for_each(|source| source.is_paused = false);
    let expected = replicas.clusters[0].get_head();
    assert!(run_with_gateway(&mut replicas, 2 * SECOND) > expected);
}

#[test]
fn results_continue_within_a_second_while_any_one_peer_runs() {
    for running_index in [1, 7, 19] {
        let mut replicas = Replicas::new(20);
        replicas.run_rounds(SECOND);
        pause_all_except(&mut replicas, &[0, running_index]);
        replicas.run_rounds(10);
        let expected = replicas.clusters[0].get_head();
        assert!(run_with_gateway(&mut replicas, SECOND) > expected, "index={running_index}");
    }
}

#[test]
fn sole_replica_of_a_state_machine_is_trusted_only_once_all_others_have_named_theirs() {
    let mut replicas = Replicas::from_names(&["counter", "other", "other"]);
    pause_all_except(&mut replicas, &[0, 1]);
    assert_eq!(run_with_gateway(&mut replicas, 2 * SECOND), Position(0));
    pause_all_except(&mut replicas, &[0, 2]);
    assert!(run_with_gateway(&mut replicas, SECOND) > Position(0));
    pause_all_except(&mut replicas, &[0]);
    replicas.clusters[0].restart_replica();
    let expected = replicas.clusters[0].get_head();
    assert!(run_with_gateway(&mut replicas, SECOND) > expected);
}

#[test]
fn waiting_queries_are_confirmed_together_and_answered_in_order() {
    let mut replicas = Replicas::new(3);
    replicas.run_rounds(SECOND);
    let session = replicas.clusters[0].open_session(1, ClientId::OPERATOR);
    for index in 0..100 {
        let query = Request::Query { min_position: Position(0), request: vec![index] };
        replicas.clusters[0].send_request(session, query);
    }
    replicas.run_rounds(8);
    let answers = replicas.clusters[0].take_responses(session).into_iter().map(|response| {
        let Response::Query { response, .. } = response else { panic!("{response:?}") };
        response[0]
    });
    assert!(answers.eq(0..100));
}

#[test]
fn status_shows_results_that_have_waited_for_two_seconds() {
    let mut replicas = Replicas::new(3);
    let steps: [(&[usize], u64, bool); 4] =
        [(&[0, 1], 3, false), (&[0], 1, false), (&[0], 2, true), (&[0, 2], 2, false)];
    for (index, (running, second_count, expected)) in steps.into_iter().enumerate() {
        pause_all_except(&mut replicas, running);
        replicas.run_rounds(second_count * SECOND);
        let status = replicas.clusters[0].replica.build_status();
        assert_eq!(status.snapshots.is_withholding_results, expected, "step={index}");
    }
}
