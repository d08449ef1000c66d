//! A gateway under arbitrary requests, with a scripted lane leader.
//!
//! Only valid transactions of the submitting client are forwarded, and every attempt of a session
//! that stays open gets exactly one status.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use lanecast_gateway::Gateway;
use lanecast_protocol::*;
use lanecast_protocol::{GatewayMessage, LaneMessage, NodeMessage};

use crate::input::{CONFIG, build_batch, build_tagged_chunk, join_chunks, split_tagged_chunks};

const LEADER: Endpoint = Endpoint { node: NodeId(0), role: Role::Lane };
const TERM: Term = Term(1 << 16);
const CLIENT_COUNT: u8 = 3;

struct Harness {
    gateway: Gateway,
    now: Timestamp,
    /// The open session of each client.
    sessions: BTreeMap<ClientId, SessionId>,
    session_count: u64,
    bindings: BTreeMap<SessionId, ConnectionBinding>,
    unanswered_tags: BTreeMap<SessionId, Vec<AttemptTag>>,
    /// The valid transactions that were submitted and not forwarded, one per batch.
    forwardable: Vec<Batch>,
    /// The ID and transaction count of each request to the leader that has no admission results yet.
    forwards: VecDeque<(u64, usize)>,
    is_any_acknowledged: bool,
}

/// A chunk's tag is `action * CLIENT_COUNT + client_id`.
pub fn check_requests(input: &[u8]) -> bool {
    let mut harness = Harness {
        gateway: Gateway::new(CONFIG.clone(), &CONFIG.nodes[0], 0, Timestamp(0)),
        now: Timestamp(0),
        sessions: BTreeMap::new(),
        session_count: 0,
        bindings: BTreeMap::new(),
        unanswered_tags: BTreeMap::new(),
        forwardable: Vec::new(),
        forwards: VecDeque::new(),
        is_any_acknowledged: false,
    };
    for (tag, body) in split_tagged_chunks(input) {
        let client_id = ClientId(u32::from(tag % CLIENT_COUNT));
        match tag / CLIENT_COUNT % 5 {
            0 => harness.send_request(client_id, body),
            1 => harness.send_message(GatewayMessage::Leaderships {
                is_degraded: false,
                leaderships: vec![(LaneId(0), TERM)],
                is_disk_full: !body.is_empty(),
            }),
            2 => harness.send_admission_results(body),
            3 => {
                harness.advance_time(body.first().map_or(0, |&value| u64::from(value).pow(2) / 20))
            }
            _ => harness.close_session(client_id),
        }
    }
    (0..4).for_each(|_| harness.advance_time(1000));
    assert!(harness.unanswered_tags.values().all(Vec::is_empty), "{:?}", harness.unanswered_tags);
    harness.is_any_acknowledged
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let submit = Request::Submit { tags: vec![1, 2], batch: build_batch(ClientId(1)) };
    let [submit, status] =
        [submit, Request::Status].map(|request| build_tagged_chunk(1, &encode_to_vec(request)));
    let (announce, answer, wait, close) = (vec![3], vec![6, 0, 1], vec![9, 20], vec![12]);
    vec![join_chunks(&[announce, submit.clone(), wait, answer, status, submit, close])]
}

fn compute_checksum(tags: &[u64], batch: &Batch) -> SubmitChecksum {
    let checksums = batch.iter().map(RecordChecksum::from_transaction);
    SubmitChecksum::from_attempts(tags.iter().copied().zip(checksums))
}

impl Harness {
    fn send_request(&mut self, client_id: ClientId, frame: &[u8]) {
        let Ok(request) = decode_message::<Request>(&Bytes::copy_from_slice(frame)) else { return };
        if !self.sessions.contains_key(&client_id) {
            self.session_count += 1;
            let session = SessionId(self.session_count);
            self.sessions.insert(client_id, session);
            let identity = ClientIdentity { client_id, home_region: "east".to_owned() };
            self.deliver_input(Input::SessionOpened { session, identity });
        }
        let session = self.sessions[&client_id];
        if let Some((tags, batch)) = request.as_submit()
            && tags.len() == batch.get_count() as usize
            && !matches!(request, Request::CheckedSubmit { checksum, .. } if checksum != self.bindings.entry(session).or_default().bind_submit(compute_checksum(tags, batch)))
        {
            self.unanswered_tags.entry(session).or_default().extend(tags);
            let valid_transactions = batch.iter().filter(|item| {
                item.client_id == client_id && Refusal::check_sizes(item.id, item.payload).is_ok()
            });
            self.forwardable.extend(valid_transactions.map(|item| Batch::from_iter([item])));
        }
        self.deliver_input(Input::Request { session, request });
    }

    fn close_session(&mut self, client_id: ClientId) {
        if let Some(session) = self.sessions.remove(&client_id) {
            self.unanswered_tags.remove(&session);
            self.deliver_input(Input::SessionClosed { session });
        }
    }

    fn send_admission_results(&mut self, choices: &[u8]) {
        let Some((request_id, count)) = self.forwards.pop_front() else { return };
        let build_admission_result = |&choice: &u8| {
            let duplicate_statuses =
                [DuplicateStatus::Original, DuplicateStatus::Duplicate, DuplicateStatus::Conflict];
            let (duplicate_status, number) =
                (duplicate_statuses[usize::from(choice / 3 % 3)], u64::from(choice / 9));
            match choice % 3 {
                0 => AdmissionResult::Final { duplicate_status, position: Position(number) },
                1 => AdmissionResult::Pending {
                    duplicate_status,
                    term: TERM,
                    index: LogIndex(number + 1),
                    offset: 0,
                },
                _ => AdmissionResult::Refused(Refusal::Busy),
            }
        };
        let admission_results: Vec<_> =
            choices.iter().chain(&[0]).cycle().take(count).map(build_admission_result).collect();
        self.send_message(GatewayMessage::AdmissionResults {
            request_id,
            checksum: AdmissionChecksum::from_results(request_id, &admission_results),
            admission_results,
            slack_us: Some(0),
            held_us: 0,
            round_trip_us: 0,
            append_queue_us: 0,
        });
    }

    fn send_message(&mut self, message: GatewayMessage) {
        self.deliver_input(Input::Message { source: LEADER, message });
    }

    fn deliver_input(&mut self, input: Input<GatewayMessage>) {
        let mut outbox = Outbox::default();
        self.gateway.handle_input(self.now, input, &mut outbox);
        self.check_outbox(outbox);
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now = self.now + Duration::from_millis(duration_ms);
        let mut outbox = Outbox::default();
        self.gateway.poll(self.now, &mut outbox);
        self.check_outbox(outbox);
    }

    fn check_outbox(&mut self, outbox: Outbox) {
        for (_, message) in outbox.messages {
            let NodeMessage::Lane(LaneMessage::Forward { request_id, lanes, batch, .. }) = message
            else {
                continue;
            };
            self.forwards.push_back((request_id, lanes.len()));
            for transaction in batch.iter() {
                remove_item(&mut self.forwardable, &Batch::from_iter([transaction]));
            }
        }
        for (session, response) in outbox.responses {
            let Some((statuses, _)) = response.as_answers() else { continue };
            for &(tag, status) in statuses {
                remove_item(self.unanswered_tags.entry(session).or_default(), &tag);
                self.is_any_acknowledged |= status.is_acknowledged();
            }
        }
    }
}

#[track_caller]
fn remove_item<T: PartialEq + std::fmt::Debug>(items: &mut Vec<T>, item: &T) {
    let index = items.iter().position(|other| other == item);
    items.swap_remove(index.unwrap_or_else(|| panic!("{item:?} is unexpected or repeated")));
}
