//! Several replicas that apply the same order and compare their hashes.

use lanecast_protocol::ReplicaMessage;
use lanecast_protocol::*;

use crate::cluster::{Cluster, Counter, FIRST_REPLICA_ID, GATEWAY, ROUND_MS};

/// The rounds of one second.
pub const SECOND: u64 = 1000 / ROUND_MS;

/// Each replica has its own copy of the lanes, so that it can lag without the others.
pub struct Replicas {
    pub clusters: Vec<Cluster>,
    pub is_order_stalled: bool,
    pub are_hashes_lost: bool,
    round_count: u64,
    request_count: usize,
}

impl Replicas {
    pub fn new(replica_count: usize) -> Replicas {
        Replicas::from_names(&vec!["counter"; replica_count])
    }

    pub fn from_names(names: &[&'static str]) -> Replicas {
        let create_cluster =
            |(index, &name)| Cluster::with_peers(2, index, names.len(), Counter::new(name));
        let clusters = names.iter().enumerate().map(create_cluster).collect();
        Replicas {
            clusters,
            is_order_stalled: false,
            are_hashes_lost: false,
            round_count: 0,
            request_count: 0,
        }
    }

    pub fn run_rounds(&mut self, round_count: u64) {
        for _ in 0..round_count {
            self.round_count += 1;
            // Rounds arrive in bursts of different lengths, so that passes divide the order differently.
            for (burst_length, cluster) in [1, 3, 7].into_iter().cycle().zip(&mut self.clusters) {
                if !self.is_order_stalled {
                    cluster.complete_round();
                }
                if self.round_count.is_multiple_of(burst_length) {
                    cluster.advance_time(burst_length * ROUND_MS);
                }
            }
            for index in 0..self.clusters.len() {
                let node = NodeId(FIRST_REPLICA_ID + index as u16);
                let source = Endpoint { node, role: Role::Replica };
                for (peer, message) in std::mem::take(&mut self.clusters[index].peer_messages) {
                    self.request_count +=
                        usize::from(matches!(message, ReplicaMessage::SampleRequest { .. }));
                    let peer = &mut self.clusters[usize::from(peer.0 - FIRST_REPLICA_ID)];
                    let is_lost =
                        self.are_hashes_lost && matches!(message, ReplicaMessage::Hashes { .. });
                    if !peer.is_replica_paused && !is_lost {
                        peer.deliver_input(Input::Message { source, message });
                    }
                }
            }
        }
    }

    /// Returns whether the replica at `index` answers a query, and runs until it has responded.
    pub fn is_serving(&mut self, index: usize) -> bool {
        let session = self.clusters[index].open_session(8, ClientId(1));
        let query = Request::Query { min_position: Position(0), request: vec![1] };
        self.clusters[index].send_request(session, query);
        for _ in 0..3 * SECOND {
            if let [response] = &self.clusters[index].take_responses(session)[..] {
                self.clusters[index].deliver_input(Input::SessionClosed { session });
                return matches!(response, Response::Query { .. });
            }
            self.run_rounds(1);
        }
        panic!("the replica at index={index} has not responded");
    }

    pub fn alter_digest(&mut self, index: usize, offset: u8) {
        self.clusters[index].counter.faults.lock().unwrap().digest_offset = offset;
    }

    fn list_matching(&self, predicate: impl Fn(ReplicaStatus) -> bool) -> Vec<usize> {
        let indexes = 0..self.clusters.len();
        indexes.filter(|&index| predicate(self.clusters[index].replica.build_status())).collect()
    }

    pub fn list_halted(&self) -> Vec<usize> {
        self.list_matching(|status| status.halt_reason.is_some())
    }

    fn list_alarmed(&self) -> Vec<usize> {
        self.list_matching(|status| !status.differing_peers.is_empty())
    }
}

fn is_unavailable(response: &Response) -> bool {
    matches!(response, Response::Error { kind: ErrorKind::Unavailable, .. })
}

/// Returns whether a replica without peers answers a query.
pub fn is_serving(cluster: &mut Cluster) -> bool {
    let session = cluster.open_session(8, ClientId(1));
    cluster.send_request(session, Request::Query { min_position: Position(0), request: vec![1] });
    cluster.deliver_input(Input::SessionClosed { session });
    matches!(cluster.take_responses(session)[..], [Response::Query { .. }])
}

#[track_caller]
fn assert_gateway_gets_nothing(cluster: &mut Cluster) {
    cluster.gateway_messages.clear();
    for message in [ReplicaMessage::ResultsRequest, ReplicaMessage::ResultLookup(vec![Position(0)])]
    {
        cluster.deliver_input(Input::Message { source: GATEWAY, message });
    }
    cluster.run_rounds(10);
    assert_eq!(cluster.gateway_messages, []);
}

#[test]
fn equal_replicas_never_halt_and_ask_a_bounded_number_of_peers() {
    let mut replicas = Replicas::new(20);
    replicas.run_rounds(3 * SECOND);
    assert_eq!((replicas.list_halted(), replicas.list_alarmed()), (vec![], vec![]));
    let peer_request_count = replicas.request_count / (20 * 6);
    assert!((9..=12).contains(&peer_request_count), "{peer_request_count} requests in 3 s");
}

#[test]
fn reordered_feeds_neither_raise_an_alarm_nor_hide_a_divergence() {
    let mut replicas = Replicas::new(3);
    replicas.clusters.iter_mut().for_each(|cluster| cluster.jitter_ms = 20);
    replicas.run_rounds(3 * SECOND);
    assert_eq!((replicas.list_halted(), replicas.list_alarmed()), (vec![], vec![]));
    replicas.clusters[1].counter.faults.lock().unwrap().is_next_result_wrong = true;
    // Each reordering restarts a feed, so the replicas lag, and reach the next sample late.
    replicas.run_rounds(30 * SECOND);
    assert_eq!(replicas.list_halted(), [1]);
}

#[test]
fn replica_with_other_results_halts_and_serves_nothing() {
    let mut replicas = Replicas::new(3);
    replicas.run_rounds(SECOND);
    let cluster = &mut replicas.clusters[1];
    let query = Request::Query { min_position: Position(u64::MAX), request: vec![1] };
    let requests = [Request::Tail { from: Position(0), epoch: Epoch(0) }, query];
    for (session, request) in (0..).zip(requests.clone()) {
        let session = cluster.open_session(session, ClientId(1));
        cluster.send_request(session, request);
    }
    cluster.counter.faults.lock().unwrap().is_next_result_wrong = true;
    replicas.run_rounds(SECOND);
    assert_eq!(replicas.list_halted(), [1]);

    let cluster = &mut replicas.clusters[1];
    let status = cluster.replica.build_status();
    let reason = status.halt_reason.as_deref().unwrap();
    assert!(reason.contains("at position=") && reason.ends_with("of r2, r0"), "{reason}");
    for (session, request) in (0..).map(SessionId).zip(requests) {
        assert!(is_unavailable(cluster.take_responses(session).last().unwrap()));
        cluster.send_request(session, request);
        assert!(matches!(&cluster.take_responses(session)[..], [it] if is_unavailable(it)));
    }
    assert_gateway_gets_nothing(cluster);
    assert_eq!(cluster.replica.build_status().applied, status.applied);
    replicas.run_rounds(5 * SECOND);
    assert_eq!((replicas.list_halted(), replicas.list_alarmed()), (vec![1], vec![1]));
}

#[test]
fn digest_that_changes_in_an_idle_order_halts_only_its_replica() {
    for replica_count in [3, 4, 12] {
        let mut replicas = Replicas::new(replica_count);
        replicas.run_rounds(SECOND);
        replicas.clusters.iter_mut().for_each(|cluster| cluster.is_idle = true);
        replicas.run_rounds(SECOND);
        replicas.alter_digest(2, 1);
        replicas.run_rounds(SECOND);
        assert_eq!(replicas.list_halted(), [2], "replica_count={replica_count}");
    }
}

#[test]
fn one_peer_against_one_raises_an_alarm_and_halts_neither() {
    for replica_count in [2, 3] {
        let mut replicas = Replicas::new(replica_count);
        replicas.clusters[2..].iter_mut().for_each(|cluster| cluster.is_replica_paused = true);
        replicas.alter_digest(0, 1);
        replicas.run_rounds(5 * SECOND);
        assert_eq!((replicas.list_halted(), replicas.list_alarmed()), (vec![], vec![0, 1]));
    }
}

#[test]
fn majority_of_those_that_answer_suffices() {
    let mut replicas = Replicas::new(7);
    replicas.clusters[3..].iter_mut().for_each(|cluster| cluster.is_replica_paused = true);
    replicas.alter_digest(0, 1);
    replicas.run_rounds(2 * SECOND);
    assert_eq!(replicas.list_halted(), [0]);
}

#[test]
fn two_bad_peers_do_not_outvote_a_replica_whose_correct_peers_lag() {
    let mut replicas = Replicas::new(6);
    for source in replicas.clusters[3..].iter_mut().flat_map(|cluster| &mut cluster.sources) {
        source.lag_entry_count = 3 * SECOND as usize;
    }
    replicas.run_rounds(5 * SECOND);
    [1, 2].into_iter().for_each(|index| replicas.alter_digest(index, 1));
    replicas.run_rounds(5 * SECOND);
    assert_eq!(replicas.list_halted(), [1, 2]);
}

#[test]
fn restarted_replica_is_compared_during_its_replay() {
    let mut replicas = Replicas::new(3);
    replicas.run_rounds(30 * SECOND);
    replicas.alter_digest(0, 1);
    let cluster = &mut replicas.clusters[0];
    cluster.restart_replica();
    cluster.sources.iter_mut().for_each(|source| source.entry_rate = 1);
    replicas.run_rounds(SECOND);
    assert_eq!(replicas.list_halted(), [0]);
    assert!(replicas.clusters[0].get_applied().0 < replicas.clusters[0].get_head().0 / 2);
}

#[test]
fn damaged_state_halts_a_replica_without_peers() {
    let mut replicas = Replicas::new(1);
    replicas.run_rounds(10);
    replicas.clusters[0].counter.faults.lock().unwrap().is_damaged = true;
    replicas.run_rounds(2);
    let reason = replicas.clusters[0].replica.build_status().halt_reason.unwrap();
    assert!(reason.ends_with("is damaged: injected fault"), "{reason}");
}

#[test]
fn other_state_machine_is_not_compared_and_serves_only_clients_that_select_it() {
    let mut replicas = Replicas::from_names(&["counter", "counter", "other"]);
    replicas.alter_digest(2, 1);
    replicas.run_rounds(3 * SECOND);
    assert_eq!((replicas.list_halted(), replicas.list_alarmed()), (vec![], vec![]));
    assert_gateway_gets_nothing(&mut replicas.clusters[2]);

    let cases = [(2, None, false), (2, Some("other"), true), (0, Some("other"), false)];
    for (session, (index, name, is_served)) in (0..).zip(cases) {
        let cluster = &mut replicas.clusters[index];
        let session = cluster.open_session(session, ClientId(1));
        if let Some(name) = name {
            cluster.send_request(session, Request::SelectStateMachine { name: name.to_owned() });
        }
        cluster
            .send_request(session, Request::Query { min_position: Position(0), request: vec![] });
        cluster.send_request(session, Request::Tail { from: Position(0), epoch: Epoch(0) });
        cluster.advance_time(1);
        let responses = cluster.take_responses(session);
        assert_eq!(responses.iter().map(is_unavailable).collect::<Vec<_>>(), [!is_served; 2]);
    }
}

fn request_offer(cluster: &mut Cluster) -> Option<SnapshotOffer> {
    let (state_machine, node) = ("counter".to_owned(), NodeId(FIRST_REPLICA_ID));
    let request = SnapshotMessage::OfferRequest {
        state_machine,
        selected: None,
        requested_round: None,
        applied_position: Position(0),
    };
    let (source, message) =
        (Endpoint { node, role: Role::Replica }, ReplicaMessage::Snapshot(request));
    cluster.deliver_input(Input::Message { source, message });
    cluster.peer_messages.drain(..).find_map(|(_, message)| match message {
        ReplicaMessage::Snapshot(SnapshotMessage::Offer(offer)) => Some(offer),
        _ => None,
    })
}

#[test]
fn disputed_or_halted_replica_is_no_donor_and_restarts_without_its_snapshots() {
    for replica_count in [2, 3] {
        let mut replicas = Replicas::new(replica_count);
        replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(20));
        replicas.run_rounds(SECOND);
        assert!(
            request_offer(&mut replicas.clusters[1])
                .is_some_and(|offer| offer.manifests.len() >= 2)
        );
        replicas.clusters[1].counter.faults.lock().unwrap().is_next_result_wrong = true;
        replicas.run_rounds(2 * SECOND);
        let is_halted = replica_count == 3;
        let expected = (!is_halted).then(SnapshotOffer::default);
        assert_eq!(request_offer(&mut replicas.clusters[1]), expected);
        replicas.clusters[1].restart_replica();
        assert_eq!(replicas.clusters[1].get_applied() == Position(0), is_halted);
    }
}

#[test]
fn replicas_serve_nothing_until_their_difference_is_resolved() {
    let count_refusals = |cluster: &mut Cluster| {
        let query = Request::Query { min_position: Position(0), request: vec![1] };
        let requests = [Request::Tail { from: Position(0), epoch: Epoch(0) }, query];
        let is_refused = |request: &Request| {
            let session = cluster.open_session(9, ClientId(1));
            cluster.send_request(session, request.clone());
            cluster.deliver_input(Input::SessionClosed { session });
            cluster.take_responses(session).iter().any(is_unavailable)
        };
        requests.iter().map(is_refused).map(usize::from).sum::<usize>()
    };
    let mut replicas = Replicas::new(3);
    replicas.clusters[2].is_replica_paused = true;
    let tail = crate::sessions::start_tail(&mut replicas.clusters[0], 1, ClientId(1), 0);
    replicas.alter_digest(0, 1);
    replicas.run_rounds(3 * SECOND);
    assert!(is_unavailable(replicas.clusters[0].take_responses(tail).last().unwrap()));
    assert_eq!(Vec::from_iter(replicas.clusters[..2].iter_mut().map(count_refusals)), [2, 2]);

    replicas.clusters[1].is_replica_paused = true;
    replicas.run_rounds(3 * SECOND);
    assert_eq!(count_refusals(&mut replicas.clusters[0]), 2);
    assert_eq!(request_offer(&mut replicas.clusters[0]), Some(SnapshotOffer::default()));

    replicas.clusters.iter_mut().for_each(|cluster| cluster.is_replica_paused = false);
    replicas.run_rounds(5 * SECOND);
    assert_eq!(Vec::from_iter(replicas.clusters.iter_mut().map(count_refusals)), [2, 0, 0]);
}

#[test]
fn disputed_replica_is_no_donor_after_its_restart() {
    let mut replicas = Replicas::new(2);
    replicas.clusters.iter_mut().for_each(|cluster| cluster.set_snapshot_interval(20));
    replicas.clusters[1].counter.faults.lock().unwrap().is_next_result_wrong = true;
    replicas.run_rounds(2 * SECOND);
    assert_eq!(replicas.list_alarmed(), [0, 1]);
    replicas.clusters[0].is_replica_paused = true;
    replicas.clusters[1].restart_replica();
    replicas.run_rounds(2 * SECOND);
    let offer = request_offer(&mut replicas.clusters[1]).unwrap();
    assert!(offer.manifests.is_empty(), "the restart has ended the tie");
    assert!(!replicas.is_serving(1));
    assert_eq!(replicas.list_alarmed(), [0, 1]);
}

#[test]
fn gateway_gets_no_results_from_a_replica_with_an_unresolved_difference() {
    let mut replicas = Replicas::new(2);
    replicas.alter_digest(0, 1);
    for _ in 0..10 {
        let message = ReplicaMessage::ResultsRequest;
        replicas.clusters[0].deliver_input(Input::Message { source: GATEWAY, message });
        replicas.run_rounds(SECOND / 10);
    }
    assert_gateway_gets_nothing(&mut replicas.clusters[0]);
}

#[test]
fn snapshot_is_not_restored_while_another_replica_contradicts_its_hashes() {
    assert!(offer_snapshot(Some(false)).get_applied() > Position(0));
    assert_eq!(offer_snapshot(Some(true)).get_applied(), Position(0));
}

#[test]
fn unconfirmed_snapshot_is_not_served_from() {
    let mut cluster = offer_snapshot(None);
    cluster.sources.iter_mut().for_each(|source| source.is_paused = false);
    cluster.wait_until_applied(5000);
    let session = cluster.open_session(1, ClientId(1));
    cluster.send_request(session, Request::Query { min_position: Position(0), request: vec![1] });
    assert!(
        is_unavailable(&cluster.take_responses(session)[0]),
        "served from an unconfirmed snapshot"
    );
}

/// Returns a replica that needed a snapshot. A third one has contradicted or confirmed the donor's, or
/// has had no opinion.
fn offer_snapshot(is_contradicted: Option<bool>) -> Cluster {
    let mut donor = Cluster::with_peers(2, 1, 3, Counter::new("counter"));
    let mut lagging_replica = Cluster::with_peers(2, 0, 3, Counter::new("counter"));
    donor.set_snapshot_interval(150);
    donor.run_rounds(SECOND);
    lagging_replica.sources.iter_mut().for_each(|source| source.is_paused = true);
    lagging_replica.run_rounds(SECOND);
    let mut sample = request_offer(&mut donor).unwrap().manifests[0].to_sample();
    sample.chain_hash[0] ^= u8::from(is_contradicted == Some(true));
    let offer =
        SnapshotOffer { sample: is_contradicted.map(|_| sample), ..SnapshotOffer::default() };
    let build_input = |index, message| {
        let source = Endpoint { node: NodeId(FIRST_REPLICA_ID + index), role: Role::Replica };
        Input::Message { source, message }
    };
    lagging_replica.report_trimmed_log();
    for _ in 0..300 {
        lagging_replica.deliver_input(build_input(
            2,
            ReplicaMessage::Snapshot(SnapshotMessage::Offer(offer.clone())),
        ));
        lagging_replica.advance_time(10);
        lagging_replica
            .peer_messages
            .drain(..)
            .for_each(|(_, message)| donor.deliver_input(build_input(0, message)));
        donor.advance_time(10);
        for (_, message) in donor.peer_messages.drain(..) {
            lagging_replica.deliver_input(build_input(1, message));
        }
    }
    let expected = if is_contradicted == Some(true) { Position(0) } else { sample.position };
    assert_eq!(lagging_replica.replica.build_status().applied.position, expected);
    lagging_replica
}

#[test]
fn only_the_operator_gets_a_snapshot_and_only_within_reach() {
    let mut cluster = Cluster::new(2, 0);
    cluster.run_rounds(10);
    let sessions = [(1, 1, 50), (2, 0, 50), (3, 0, 5000)].map(|(session, client_id, round)| {
        let session = cluster.open_session(session, ClientId(client_id));
        cluster.send_request(session, Request::Snapshot { round: Round(round) });
        session
    });
    cluster.run_rounds(3 * SECOND);
    let responses = sessions.map(|session| cluster.take_responses(session).remove(0));
    assert!(matches!(responses[0], Response::Error { kind: ErrorKind::Unauthorized, .. }));
    assert!(
        matches!(&responses[1], Response::Snapshot(manifest) if manifest.get_round() == Round(50))
    );
    assert!(is_unavailable(&responses[2]), "{:?}", responses[2]);
}
