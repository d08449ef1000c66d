//! Scenarios for the core in virtual time, with the test in the role of driver and gateways.

mod connections;
mod credit;
mod statuses;

use std::collections::{BTreeMap, BTreeSet};

use lanecast_protocol::{
    AttemptTag, ClusterId, Credit, NodeConfig, NodeId, Position, RecordChecksum, Role, Settings,
    SubmitChecksum,
};

use super::*;

const FIRST: GatewayIndex = GatewayIndex(0);
const SECOND: GatewayIndex = GatewayIndex(1);
const THIRD: GatewayIndex = GatewayIndex(2);
const ORDERED: SubmitStatus = SubmitStatus::Ordered(Position(7));
const DUPLICATE: SubmitStatus = SubmitStatus::Duplicate(Position(7));
const BUSY: SubmitStatus = SubmitStatus::Refused(Refusal::Busy);
const UNKNOWN: SubmitStatus = SubmitStatus::Unknown;
const POSTED: Option<ResultCode> = Some(ResultCode::SUCCESS);
const EAST_GATEWAYS: &[&str] = &["east"; 3];

/// How a gateway reacts to a dial.
#[derive(Clone, Copy, PartialEq)]
enum DialBehavior {
    Accept,
    Refuse,
    Reject,
    Hang,
}

#[derive(Clone, Debug, PartialEq)]
struct Attempt {
    time_ms: u64,
    gateway: GatewayIndex,
    tag: AttemptTag,
    id: Vec<u8>,
    payload: Vec<u8>,
}

struct Harness {
    core: PipelineCore,
    now: Timestamp,
    /// The default is `Accept`.
    dial_behaviors: BTreeMap<GatewayIndex, DialBehavior>,
    dials: Vec<GatewayIndex>,
    connections: BTreeSet<GatewayIndex>,
    /// The gateway's side of each connection.
    bindings: BTreeMap<GatewayIndex, ConnectionBinding>,
    attempts: Vec<Attempt>,
    frame_sizes: Vec<usize>,
    probes: Vec<GatewayIndex>,
    /// The answer to a request for credit.
    initial_credit: Credit,
}

fn build_options() -> ClientOptions {
    ClientOptions { linger: Duration::ZERO, ..ClientOptions::default() }
}

fn build_status(tag: u64, status: SubmitStatus) -> Event {
    Event::Status { tag, status }
}

fn build_result(tag: u64, result: Option<ResultCode>) -> Event {
    Event::Result { tag, result }
}

impl Harness {
    /// Creates an unconnected client in east, with one gateway per element of `regions`.
    fn new(regions: &[&str], options: ClientOptions) -> Harness {
        let build_node = |(id, region): (u16, &&str)| NodeConfig {
            id: NodeId(id),
            name: format!("gateway-{id}"),
            region: region.to_string(),
            address: String::new(),
            roles: vec![Role::Gateway],
            ..Default::default()
        };
        let config = ClusterConfig {
            format_version: 1,
            cluster_id: ClusterId([0; 16]),
            regions: vec!["east".into(), "west".into()],
            rtt_ms: [("east-west".to_owned(), 80.0)].into(),
            settings: Settings { failure_timeout_ms: 40, ..Settings::default() },
            retention: Default::default(),
            proxy: None,
            nodes: (0..).zip(regions).map(build_node).collect(),
            lanes: Vec::new(),
            ..Default::default()
        };
        let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".into() };
        Harness {
            core: PipelineCore::new(&config, &identity, options, 1),
            now: Timestamp(0),
            dial_behaviors: BTreeMap::new(),
            dials: Vec::new(),
            connections: BTreeSet::new(),
            attempts: Vec::new(),
            bindings: BTreeMap::new(),
            frame_sizes: Vec::new(),
            probes: Vec::new(),
            initial_credit: Credit {
                limit_bytes: u64::MAX,
                window_bytes: u64::MAX,
                refusal: None,
                is_slow: false,
            },
        }
    }

    fn connect(regions: &[&str], options: ClientOptions) -> Harness {
        let mut harness = Harness::new(regions, options);
        harness.execute_actions();
        harness
    }

    fn connect_default() -> Harness {
        Harness::connect(EAST_GATEWAYS, build_options())
    }

    fn execute_actions(&mut self) {
        loop {
            let mut actions = Vec::new();
            self.core.poll_actions(self.now, &mut actions);
            if actions.is_empty() {
                return;
            }
            for action in actions {
                match action {
                    Action::Dial { gateway, .. } => self.execute_dial(gateway),
                    Action::Send { gateway, request } => self.record_request(gateway, request),
                    Action::Close { gateway } => assert!(self.connections.remove(&gateway)),
                }
            }
        }
    }

    fn execute_dial(&mut self, gateway: GatewayIndex) {
        self.dials.push(gateway);
        match self.dial_behaviors.get(&gateway).unwrap_or(&DialBehavior::Accept) {
            DialBehavior::Accept => {
                assert!(self.connections.insert(gateway));
                self.bindings.remove(&gateway);
                self.core.handle_connected(self.now, gateway);
            }
            DialBehavior::Refuse => self.core.handle_disconnected(self.now, gateway, false),
            DialBehavior::Reject => self.core.handle_disconnected(self.now, gateway, true),
            DialBehavior::Hang => {}
        }
    }

    fn record_request(&mut self, gateway: GatewayIndex, request: Request) {
        assert!(self.connections.contains(&gateway), "{gateway:?} is not connected");
        let Some((tags, batch)) = request.as_submit() else {
            return self.probes.push(gateway);
        };
        assert_eq!(tags.len(), batch.get_count() as usize);
        if tags.is_empty() {
            let credit = Response::Credit(self.initial_credit);
            return self.core.handle_response(self.now, gateway, credit);
        }
        let Request::CheckedSubmit { checksum, .. } = request else {
            panic!("{request:?} has no checksum")
        };
        let attempts = tags.iter().copied().zip(batch.iter().map(RecordChecksum::from_transaction));
        let binding = self.bindings.entry(gateway).or_default();
        assert_eq!(checksum, binding.bind_submit(SubmitChecksum::from_attempts(attempts)));
        let time_ms = self.now.0 / 1000;
        for (&tag, Transaction { id, payload, .. }) in tags.iter().zip(batch.iter()) {
            let (id, payload) = (id.to_vec(), payload.to_vec());
            self.attempts.push(Attempt { time_ms, gateway, tag, id, payload });
        }
        self.frame_sizes.push(lanecast_protocol::encode_to_vec(request).len());
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while let Some(timeout) = self.core.get_next_timeout().filter(|&timeout| timeout <= end) {
            assert!(timeout > self.now, "{timeout:?} is not after {:?}", self.now);
            self.now = timeout;
            self.core.handle_timeout(self.now);
            self.execute_actions();
        }
        self.now = end;
    }

    /// Advances the time while every connected gateway sends an empty frame every 10 ms.
    fn advance_time_with_frames(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.advance_time(10);
            for gateway in self.connections.clone() {
                self.deliver_answers(gateway, Vec::new(), Vec::new());
            }
        }
    }

    fn submit_call(&mut self, tag: u64) {
        let (id, payload) = (format!("id-{tag}"), format!("payload-{tag}"));
        self.core.try_submit(tag, id.as_bytes(), payload.as_bytes()).unwrap();
        self.execute_actions();
    }

    fn deliver_answers(
        &mut self,
        gateway: GatewayIndex,
        statuses: Vec<(AttemptTag, SubmitStatus)>,
        results: Vec<(AttemptTag, ResultCode)>,
    ) {
        self.core.handle_response(self.now, gateway, Response::Answers { statuses, results });
        self.execute_actions();
    }

    fn deliver_status(&mut self, attempt_index: usize, status: SubmitStatus) {
        let Attempt { gateway, tag, .. } = self.attempts[attempt_index];
        self.deliver_answers(gateway, vec![(tag, status)], Vec::new());
    }

    fn deliver_result(&mut self, attempt_index: usize) {
        let Attempt { gateway, tag, .. } = self.attempts[attempt_index];
        self.deliver_answers(gateway, Vec::new(), vec![(tag, ResultCode::SUCCESS)]);
    }

    fn finish_attempt(&mut self, attempt_index: usize) {
        self.deliver_status(attempt_index, ORDERED);
        self.deliver_result(attempt_index);
    }

    fn disconnect_gateway(&mut self, gateway: GatewayIndex) {
        assert!(self.connections.remove(&gateway));
        self.core.handle_disconnected(self.now, gateway, false);
        self.execute_actions();
    }

    fn take_events(&mut self) -> Vec<Event> {
        let mut events = Vec::new();
        self.core.take_events(&mut events);
        events
    }

    /// Returns the time in milliseconds and the gateway of each attempt.
    fn get_routes(&self) -> Vec<(u64, GatewayIndex)> {
        self.attempts.iter().map(|attempt| (attempt.time_ms, attempt.gateway)).collect()
    }

    fn get_latest_gateway(&self) -> GatewayIndex {
        self.attempts.last().unwrap().gateway
    }
}
