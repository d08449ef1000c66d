//! When a gateway sends statuses and results, and which of them share a frame.

use std::sync::Arc;

use lanecast_gateway::Gateway;
use lanecast_protocol::*;

const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east"]
nodes = [
  { id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator", "replica"] },
]
lanes = [{ home_region = "east", members = [1] }]

[settings]
round_ms = 8
"#;
const TERM: Term = Term(1 << 16 | 1);

/// The sessions that a step sends statuses only, results only, and both.
type FrameCounts = [usize; 3];

struct Harness {
    gateway: Gateway,
    now: Timestamp,
    session_count: u32,
    round: u64,
    end: Position,
}

impl Harness {
    /// Returns a gateway whose two rounds had their results after `result_delay_us`.
    fn new(session_count: u32, result_delay_us: u64) -> Harness {
        let config = Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap());
        let gateway = Gateway::new(config.clone(), &config.nodes[0], 0, Timestamp(0));
        let mut harness =
            Harness { gateway, now: Timestamp(0), session_count, round: 0, end: Position(0) };
        for index in 1..=session_count {
            let identity =
                ClientIdentity { client_id: ClientId(index), home_region: "east".into() };
            harness.run_step([Input::SessionOpened { session: SessionId(index.into()), identity }]);
        }
        let leaderships = vec![(LaneId(0), TERM)];
        let message =
            GatewayMessage::Leaderships { leaderships, is_disk_full: false, is_degraded: false };
        harness.send_message(Role::Lane, message);
        harness.order_round();
        harness.send_results(result_delay_us);
        harness.order_round();
        harness.send_results(result_delay_us);
        harness
    }

    fn run_step(&mut self, inputs: impl IntoIterator<Item = Input<GatewayMessage>>) -> Outbox {
        let mut outbox = Outbox::default();
        for input in inputs {
            self.gateway.handle_input(self.now, input, &mut outbox);
        }
        self.gateway.poll(self.now, &mut outbox);
        outbox
    }

    fn send_message(&mut self, role: Role, message: GatewayMessage) -> FrameCounts {
        let source = Endpoint { node: NodeId(1), role };
        count_frames(self.run_step([Input::Message { source, message }]))
    }

    /// Submits and admits one transaction per session. Returns the frames that follow their summary.
    fn order_round(&mut self) -> FrameCounts {
        self.round += 1;
        self.now = Timestamp(self.round * 8000);
        let (round, id) = (Round(self.round), self.round.to_le_bytes());
        let requests = (1..=self.session_count).map(|index| {
            let transaction = Transaction { client_id: ClientId(index), id: &id, payload: b"" };
            let request =
                Request::Submit { tags: vec![round.0], batch: Batch::from_iter([transaction]) };
            Input::Request { session: SessionId(index.into()), request }
        });
        let mut messages = self.run_step(requests).messages.into_iter();
        let request_id = messages.find_map(|(_, message)| match message {
            NodeMessage::Lane(LaneMessage::Forward { request_id, .. }) => Some(request_id),
            _ => None,
        });
        let request_id = request_id.expect("the gateway forwards the transactions");
        let (duplicate_status, index) = (DuplicateStatus::Original, LogIndex(round.0));
        let admission_results = Vec::from_iter((0..self.session_count).map(|offset| {
            AdmissionResult::Pending { duplicate_status, term: TERM, index, offset }
        }));
        let message = GatewayMessage::AdmissionResults {
            request_id,
            checksum: AdmissionChecksum::from_results(request_id, &admission_results),
            admission_results,
            slack_us: None,
            held_us: 0,
            round_trip_us: 0,
            append_queue_us: 0,
        };
        self.send_message(Role::Lane, message);

        let header = BatchHeader { term: TERM, index, round, count: self.session_count };
        let slots = vec![Slot { lane: LaneId(0), header, position: self.end }];
        self.end.0 += u64::from(self.session_count);
        let mut summary = Summary {
            is_delayed: false,
            after_round: Round(round.0 - 1),
            end: OrderPoint { round, position: self.end },
            low_watermark: OrderPoint::default(),
            slots,
            frontiers: vec![EntryId::default()],
            checksums: Default::default(),
        };
        summary.checksums = summary.compute_checksums();
        self.send_message(Role::Aggregator, GatewayMessage::Summary(summary))
    }

    /// Sends the results of the last round, `delay_us` after its summary.
    fn send_results(&mut self, delay_us: u64) -> FrameCounts {
        self.now = Timestamp(self.round * 8000 + delay_us);
        let (start, end) = (Position(self.end.0 - u64::from(self.session_count)), self.end);
        let checksum = ResultChecksum::from_rejections(start..end, &[]);
        let message = GatewayMessage::Results { start, end, rejections: Vec::new(), checksum };
        self.send_message(Role::Replica, message)
    }
}

fn count_frames(outbox: Outbox) -> FrameCounts {
    let answers = outbox.responses.iter().filter_map(|(_, response)| response.as_answers());
    let lengths =
        Vec::from_iter(answers.map(|(statuses, results)| (statuses.len(), results.len())));
    [(1, 0), (0, 1), (1, 1)].map(|kind| lengths.iter().filter(|&&other| other == kind).count())
}

#[test]
fn few_sessions_get_each_answer_at_once() {
    let mut harness = Harness::new(4, 1000);
    assert_eq!(harness.order_round(), [4, 0, 0]);
    assert_eq!(harness.send_results(1000), [0, 4, 0]);
}

#[test]
fn further_sessions_get_status_and_result_in_one_frame() {
    let mut harness = Harness::new(20, 1000);
    assert_eq!(harness.order_round(), [4, 0, 0]);
    assert_eq!(harness.send_results(1000), [0, 4, 16]);
}

#[test]
fn status_waits_for_half_a_round_at_most() {
    let mut harness = Harness::new(20, 1000);
    assert_eq!(harness.order_round(), [4, 0, 0]);
    let deadline = harness.gateway.get_next_poll();
    assert_eq!(deadline.0 - harness.now.0, 4000);
    harness.now = deadline;
    assert_eq!(count_frames(harness.run_step([])), [16, 0, 0]);
    assert_eq!(harness.send_results(5000), [0, 20, 0]);
}

#[test]
fn results_stop_waiting_once_the_replicas_are_prompt_again() {
    let mut harness = Harness::new(20, 5000);
    harness.order_round();
    assert_eq!(harness.send_results(1000), [0, 4, 0]);
    assert_eq!(harness.order_round(), [4, 0, 16]);
    assert_eq!(harness.send_results(1000), [0, 20, 0]);
    assert_eq!(harness.order_round(), [4, 0, 0]);
    assert_eq!(harness.send_results(1000), [0, 4, 16]);
}

#[test]
fn late_result_waits_only_for_the_next_flush() {
    let mut harness = Harness::new(20, 5000);
    assert_eq!(harness.order_round(), [4, 0, 16]);
    assert_eq!(harness.send_results(5000), [0, 4, 0]);
    harness.now = harness.gateway.get_next_poll();
    assert_eq!(harness.now.0, harness.round * 8000 + 10_000);
    assert_eq!(count_frames(harness.run_step([])), [0, 16, 0]);
}
