//! Which results a gateway repeats from its cache, and which it asks a replica for.

use std::sync::Arc;

use lanecast_gateway::Gateway;
use lanecast_protocol::*;

const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east"]
nodes = [
  { id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator"] },
  { id = 2, name = "b", region = "east", address = "b:1", roles = ["replica"] },
  { id = 3, name = "c", region = "east", address = "c:1", roles = ["replica"] },
]
lanes = [{ home_region = "east", members = [1] }]
"#;
const SESSION: SessionId = SessionId(1);
const POSITION: Position = Position(5);
const REJECTED: ResultCode = ResultCode(7);

struct Harness {
    config: Arc<ClusterConfig>,
    gateway: Gateway,
    now: Timestamp,
}

impl Harness {
    /// Returns a gateway to which replica 2 has reported `POSITION` as rejected.
    fn new() -> Harness {
        let config = Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap());
        let gateway = Gateway::new(config.clone(), &config.nodes[0], 0, Timestamp(0));
        let mut harness = Harness { config, gateway, now: Timestamp(0) };
        let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".to_owned() };
        harness.run_step(Input::SessionOpened { session: SESSION, identity });
        harness.send_results(2, 0..10, &[(POSITION, REJECTED)]);
        harness
    }

    fn run_step(&mut self, input: Input<GatewayMessage>) -> Outbox {
        let mut outbox = Outbox::default();
        self.gateway.handle_input(self.now, input, &mut outbox);
        self.now.0 += 20_000;
        self.gateway.poll(self.now, &mut outbox);
        outbox
    }

    fn send_message(&mut self, node: u16, role: Role, message: GatewayMessage) -> Outbox {
        let source = Endpoint { node: NodeId(node), role };
        self.run_step(Input::Message { source, message })
    }

    fn send_results(
        &mut self,
        replica: u16,
        range: std::ops::Range<u64>,
        rejections: &[(Position, ResultCode)],
    ) -> Outbox {
        let (start, end) = (Position(range.start), Position(range.end));
        let checksum = lanecast_protocol::ResultChecksum::from_rejections(start..end, rejections);
        let message =
            GatewayMessage::Results { start, end, rejections: rejections.to_vec(), checksum };
        self.send_message(replica, Role::Replica, message)
    }

    /// Submits the transaction at `POSITION` again, and returns the result that the gateway gives
    /// without a further message from a replica.
    fn retry_transaction(&mut self) -> Option<ResultCode> {
        let leaderships = vec![(LaneId(0), Term(0).advance_to_owner(NodeId(1)))];
        let message =
            GatewayMessage::Leaderships { leaderships, is_disk_full: false, is_degraded: false };
        self.send_message(1, Role::Lane, message);
        let batch =
            Batch::from_iter([Transaction { client_id: ClientId(1), id: b"a", payload: b"b" }]);
        let request = Request::Submit { tags: vec![1], batch };
        let outbox = self.run_step(Input::Request { session: SESSION, request });
        let request_id = outbox.messages.iter().find_map(|(_, message)| match message {
            NodeMessage::Lane(LaneMessage::Forward { request_id, .. }) => Some(*request_id),
            _ => None,
        });
        let duplicate_status = DuplicateStatus::Duplicate;
        let request_id = request_id.expect("the gateway forwards the transaction");
        let admission_results =
            vec![AdmissionResult::Final { duplicate_status, position: POSITION }];
        let message = GatewayMessage::AdmissionResults {
            request_id,
            checksum: AdmissionChecksum::from_results(request_id, &admission_results),
            admission_results,
            slack_us: None,
            held_us: 0,
            round_trip_us: 0,
            append_queue_us: 0,
        };
        let mut responses = self.send_message(1, Role::Lane, message).responses.into_iter();
        let answers = responses.find_map(|(_, response)| match response {
            Response::Answers { statuses, results, .. } => Some((statuses, results)),
            _ => None,
        });
        let (statuses, results) = answers.expect("the gateway answers");
        assert_eq!(statuses, [(1, SubmitStatus::Duplicate(POSITION))]);
        results.first().map(|&(_, result)| result)
    }
}

#[test]
fn result_is_cached_only_while_its_replica_answers() {
    for (answering_replica, expected) in [(2, Some(REJECTED)), (3, None)] {
        let mut harness = Harness::new();
        // 500 ms: above the cache's timeout, and below the 1 s without a round that ends admission.
        (0..25).for_each(|_| _ = harness.send_results(answering_replica, 10..10, &[]));
        assert_eq!(harness.retry_transaction(), expected, "answering_replica={answering_replica}");
    }
}

#[test]
fn result_is_not_cached_if_two_replicas_differ() {
    for (rejections, expected) in [(&[(POSITION, REJECTED)][..], Some(REJECTED)), (&[], None)] {
        let mut harness = Harness::new();
        harness.send_results(3, 3..8, rejections);
        assert_eq!(harness.retry_transaction(), expected);
    }
}

#[test]
fn results_of_a_lost_order_are_replaced() {
    let mut harness = Harness::new();
    harness.send_results(2, 2..2, &[]);
    assert_eq!(harness.retry_transaction(), None);
    harness.send_results(2, 2..6, &[]);
    assert_eq!(harness.retry_transaction(), Some(ResultCode::SUCCESS));
}

#[test]
fn new_epoch_empties_the_cache() {
    let mut harness = Harness::new();
    let restore = Restore {
        epoch: 1,
        first_position: Position(2),
        generation_id: None,
        archive_segment: None,
    };
    let config = ClusterConfig { restores: vec![restore], ..(*harness.config).clone() };
    harness.run_step(Input::ConfigChanged(Arc::new(config)));
    assert_eq!(harness.retry_transaction(), None);
}

#[test]
fn lookup_is_not_repeated_at_a_busy_replica_and_ends_with_its_session() {
    let mut harness = Harness::new();
    harness.send_results(2, 20..20, &[]);
    assert_eq!(harness.retry_transaction(), None);
    // Each step takes 20 ms, and the replicas answer only their subscriptions.
    let list_asked_replicas = |harness: &mut Harness, step_count| {
        let outboxes = (0..step_count).map(|step| harness.send_results(2 + step % 2, 20..20, &[]));
        let lookups = outboxes.flat_map(|outbox| outbox.messages).filter(|(_, message)| {
            matches!(message, NodeMessage::Replica(ReplicaMessage::ResultLookup(_)))
        });
        Vec::from_iter(lookups.map(|(replica, _)| replica.node.0))
    };
    assert_eq!(list_asked_replicas(&mut harness, 45), [3]);
    assert_eq!(list_asked_replicas(&mut harness, 45), [2, 3]);
    harness.run_step(Input::SessionClosed { session: SESSION });
    assert_eq!(list_asked_replicas(&mut harness, 150), [0; 0]);
}
