//! A replica of the ledger under arbitrary requests and payloads, with a scripted lane.
//!
//! Every request gets one response, except a selection and an accepted tail. Every tail gets
//! exactly the transactions that its client may read, in order.

#[path = "../../replica-core/tests/scenarios/source.rs"]
#[allow(dead_code, reason = "the faults of the source are for the replica's scenarios")]
mod source;

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanecast_ledger::{AccountId, Ledger, encode_balance_query};
use lanecast_protocol::ReplicaMessage;
use lanecast_protocol::*;
use lanecast_replica_core::{AppliedBatch, Replica, ReplicaHost, SnapshotStore};
use lanecast_storage::disk::MemoryDisk;
use source::ScriptedSource;

use crate::input::{CONFIG, build_tagged_chunk, join_chunks, split_tagged_chunks};
use crate::ledger::{apply_transaction, build_operations, build_transaction, encode_payload};
use crate::protocol::{compress_batch, split_batch};

const CLIENT_COUNT: u8 = 3;
const ACTION_COUNT_MAX: usize = 100;
/// A lane commits at least a skip this often. Without new rounds a replica ends its tails.
const STEP_MS_MAX: u64 = 250;

struct Host;

impl ReplicaHost for Host {
    fn get_queued_bytes(&self, _: SessionId) -> usize {
        0
    }

    fn record_batch(&mut self, _: AppliedBatch<'_>) {}
}

struct Session {
    id: SessionId,
    request_count: usize,
    tail_start: Option<Position>,
    responses: Vec<Response>,
}

struct Harness {
    replica: Replica<Ledger>,
    store: SnapshotStore,
    now: Timestamp,
    source: ScriptedSource,
    /// One entry per round.
    log: Vec<Entry>,
    transaction_count: u64,
    sessions: BTreeMap<ClientId, Session>,
    session_count: u64,
}

/// A chunk's tag is `action * CLIENT_COUNT + client_id`.
pub fn check_requests(input: &[u8]) -> bool {
    let (now, disk) = (Timestamp(0), Arc::new(MemoryDisk::default()));
    let store =
        SnapshotStore::open(disk, Path::new("/replica"), &CONFIG, Default::default()).unwrap();
    let mut harness = Harness {
        replica: Replica::open(now, CONFIG.clone(), &CONFIG.nodes[1], 1, Ledger::default(), &store)
            .unwrap(),
        store,
        now,
        source: ScriptedSource::new(1),
        log: Vec::new(),
        transaction_count: 0,
        sessions: BTreeMap::new(),
        session_count: 0,
    };
    for (tag, body) in split_tagged_chunks(input).take(ACTION_COUNT_MAX) {
        let client_id = ClientId(u32::from(tag % CLIENT_COUNT));
        match tag / CLIENT_COUNT % 4 {
            0 => harness.commit_transaction(client_id, body),
            1 => harness.send_request(client_id, body),
            2 => {
                harness.advance_time(body.first().map_or(0, |&value| u64::from(value).pow(2) / 20))
            }
            _ => harness.close_session(client_id),
        }
    }
    harness.advance_time(3000);
    harness.check_sessions();
    harness.transaction_count > 0 && !harness.sessions.is_empty()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let build_chunk = |(client_id, operation): (ClientId, _)| {
        build_tagged_chunk(client_id.0 as u8, &encode_payload(&operation, b""))
    };
    let mut chunks: Vec<_> = build_operations().into_iter().map(build_chunk).collect();
    let request = encode_balance_query(&[AccountId(4)]);
    let requests = [
        Request::Tail { from: Position(1), epoch: Epoch(0) },
        Request::Query { min_position: Position(5), request },
        Request::Status,
    ];
    chunks.splice(4..4, requests.map(|request| build_tagged_chunk(5, &encode_to_vec(request))));
    chunks.push(build_tagged_chunk(3, &encode_to_vec(Request::Snapshot { round: Round(2) })));
    chunks.insert(3, vec![6, 10]);
    vec![join_chunks(&chunks)]
}

impl Harness {
    fn commit_transaction(&mut self, client_id: ClientId, payload: &[u8]) {
        let Some(transaction) = build_transaction(client_id, payload) else { return };
        self.commit_batch(Batch::from_iter([transaction]));
    }

    fn commit_batch(&mut self, batch: Batch) {
        self.transaction_count += u64::from(batch.get_count());
        let previous = self.log.last().map_or(EntryId::default(), Entry::compute_id);
        let round = Round(previous.index.0 + 1);
        let batch = match round.0 % 3 {
            1 if !batch.is_empty() => split_batch(&batch),
            2 if !batch.is_empty() => compress_batch(&batch),
            _ => batch.into(),
        };
        self.log.push(Entry::new(LaneId(0), Term(1), previous, round, None, batch));
        self.source.replicate_log(LaneId(0), &self.log);
    }

    fn send_request(&mut self, client_id: ClientId, frame: &[u8]) {
        let Ok(request) = decode_message(&Bytes::copy_from_slice(frame)) else { return };
        if !self.sessions.contains_key(&client_id) {
            self.session_count += 1;
            let id = SessionId(self.session_count);
            let session = Session { id, request_count: 0, tail_start: None, responses: Vec::new() };
            self.sessions.insert(client_id, session);
            let identity = ClientIdentity { client_id, home_region: "east".to_owned() };
            self.deliver_input(Input::SessionOpened { session: id, identity });
        }
        let tail_start = match request {
            // The only lane is in the first shard.
            Request::ShardTail { shard, .. } if shard.index > 0 => Some(Position(u64::MAX)),
            ref request => Request::get_tail_start(request),
        };
        let has_response =
            !matches!(request, Request::SelectStateMachine { .. } | Request::TailPong);
        let Session { id, responses, .. } = &self.sessions[&client_id];
        let response_count = responses.len();
        self.deliver_input(Input::Request { session: *id, request });
        let session = self.sessions.get_mut(&client_id).unwrap();
        // A replica refuses a tail at once.
        if tail_start.is_some() && session.responses.len() == response_count {
            assert_eq!(std::mem::replace(&mut session.tail_start, tail_start), None);
        } else {
            session.request_count += usize::from(has_response);
        }
    }

    fn close_session(&mut self, client_id: ClientId) {
        if let Some(session) = self.sessions.remove(&client_id) {
            self.deliver_input(Input::SessionClosed { session: session.id });
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS_MAX).for_each(|_| self.run_step(STEP_MS_MAX));
        self.run_step(duration_ms % STEP_MS_MAX);
    }

    fn run_step(&mut self, duration_ms: u64) {
        self.commit_batch(Batch::default());
        self.now = self.now + Duration::from_millis(duration_ms);
        let frontier = self.log.last().map_or(EntryId::default(), Entry::compute_id);
        let end = OrderPoint {
            round: Round(frontier.index.0),
            position: Position(self.transaction_count),
        };
        let mut messages = VecDeque::from([(
            Role::Aggregator,
            ReplicaMessage::Summary(Summary {
                is_delayed: false,
                checksums: Default::default(),
                after_round: end.round,
                end,
                low_watermark: OrderPoint::default(),
                slots: Vec::new(),
                frontiers: vec![frontier],
            }),
        )]);
        while let Some((role, message)) = messages.pop_front() {
            let source = Endpoint { node: NodeId(0), role };
            self.deliver_input(Input::Message { source, message });
            let mut outbox = Outbox::default();
            self.replica.run_pass(self.now, &mut Host, &mut outbox).unwrap();
            for task in Vec::from_iter(self.replica.take_disk_tasks()) {
                if let Some(completion) = self.store.execute_task(task) {
                    self.replica.handle_completion(self.now, completion, &mut outbox).unwrap();
                }
            }
            self.route_outbox(outbox);
            let feeds = self.source.poll_messages(self.now.0 / 1000).into_iter();
            messages.extend(feeds.map(|feed| (Role::Lane, feed)));
        }
    }

    fn deliver_input(&mut self, input: Input<ReplicaMessage>) {
        let mut outbox = Outbox::default();
        self.replica.handle_input(self.now, input, &mut outbox).unwrap();
        self.route_outbox(outbox);
    }

    fn route_outbox(&mut self, outbox: Outbox) {
        for (_, message) in outbox.messages {
            if let Some((stream_id, cursors)) = message.as_feed_request() {
                self.source.handle_request(stream_id, cursors);
            }
        }
        for (id, response) in outbox.responses {
            if response == Response::TailPing {
                self.deliver_input(Input::Request { session: id, request: Request::TailPong });
                continue;
            }
            let session = self.sessions.values_mut().find(|session| session.id == id);
            session.expect("only an open session gets a response").responses.push(response);
        }
    }

    fn check_sessions(&self) {
        let mut ledger = Ledger::default();
        let batches = Vec::from_iter(self.log.iter().map(|entry| entry.batch.to_batch()));
        let order: Vec<_> = (batches.iter().flat_map(Batch::iter).zip(0..))
            .map(|(item, index)| (item, (Position(index), apply_transaction(&mut ledger, item))))
            .collect();
        assert_eq!(self.replica.get_state_machine().compute_digest(), ledger.compute_digest());
        for (&client_id, session) in &self.sessions {
            let (mut actual, mut response_count) = (Vec::new(), 0);
            for response in &session.responses {
                match response {
                    Response::Transactions { outcomes, batch, .. } => {
                        actual.extend(batch.iter().zip(outcomes.iter().copied()));
                    }
                    Response::TailWaiting { .. } => {}
                    _ => response_count += 1,
                }
            }
            assert_eq!(response_count, session.request_count);
            let expected = order.iter().copied().filter(|&(transaction, (position, result))| {
                session.tail_start.is_some_and(|start| position >= start)
                    && ledger.is_visible_to(client_id, transaction, result)
            });
            let redactions: Vec<_> = expected
                .clone()
                .map(|(transaction, _)| ledger.redact_payload(client_id, transaction))
                .collect();
            let expected = expected.zip(&redactions).map(|((transaction, outcome), redacted)| {
                let payload = redacted.as_deref().unwrap_or(transaction.payload);
                (Transaction { payload, ..transaction }, outcome)
            });
            assert_eq!(actual, expected.collect::<Vec<_>>());
        }
    }
}
