//! Sessions without the client library, each on a perfect connection to one gateway. They carry
//! lookups, and the submissions of clients that ignore refusals. The oracle checks every response.

use std::time::Duration;

use lanecast_protocol::{
    ClientId, Endpoint, Input, NodeId, Position, Request, Response, Role, SessionId, Timestamp,
    Transaction,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{ClientHandle, Cluster, to_index};

/// Above the connections of the client library, and below the tails.
const FIRST_SESSION: u64 = 1 << 32;
/// A lookup of the load covers this many latest calls, and one of any age.
const RECENT_CALL_COUNT: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawSessionId(usize);

pub(super) struct RawSession {
    gateway: NodeId,
    /// The process that has the session, until it is closed.
    start_count: Option<u32>,
    paused_until: Timestamp,
    /// The unanswered `LookUp` or `Head`, and the end of the complete rounds when it was sent.
    read: Option<(Request, Position)>,
    response: Option<Response>,
}

impl Cluster {
    /// Opens a session with the identity of `client`.
    pub fn open_raw_session(&mut self, client: ClientHandle, gateway: NodeId) -> RawSessionId {
        let id = RawSessionId(self.raw_sessions.len());
        let start_count = Some(self.nodes[to_index(gateway)].start_count);
        let (paused_until, read, response) = Default::default();
        self.raw_sessions.push(RawSession { gateway, start_count, paused_until, read, response });
        let identity = self.clients[client.0].identity.clone();
        self.deliver_raw_input(id, |session| Input::SessionOpened { session, identity });
        id
    }

    /// Returns whether the gateway reads `session`. If not, a real sender would block.
    pub fn is_raw_session_read(&self, session: RawSessionId) -> bool {
        self.scheduler.get_time() >= self.raw_sessions[session.0].paused_until
    }

    pub fn send_raw_request(&mut self, id: RawSessionId, request: Request) {
        if let Request::Submit { batch, .. } = &request {
            batch.iter().for_each(|transaction| _ = self.oracle.observe_call(transaction));
            self.oracle.observe_request(SessionId(FIRST_SESSION + id.0 as u64), &request);
        } else {
            let end = Position(self.get_order().len() as u64);
            let session = &mut self.raw_sessions[id.0];
            (session.read, session.response) = (Some((request.clone(), end)), None);
        }
        self.deliver_raw_input(id, |session| Input::Request { session, request });
    }

    /// Sends a lookup of the `ids` of `client_id`.
    pub fn send_lookup(&mut self, session: RawSessionId, client_id: ClientId, ids: &[Vec<u8>]) {
        let batch = ids.iter().map(|id| Transaction { client_id, id, payload: &[] }).collect();
        self.send_raw_request(session, Request::LookUp { batch });
    }

    /// Runs until the last `LookUp` or `Head` of `session` is answered. Panics after `timeout`.
    #[track_caller]
    pub fn wait_for_response(&mut self, session: RawSessionId, timeout: Duration) -> Response {
        self.wait_until(timeout, "the session has a response", |cluster| {
            cluster.raw_sessions[session.0].response.is_some()
        });
        self.raw_sessions[session.0].response.take().expect("the session has a response")
    }

    /// Asks a random gateway for the head, or for the IDs of some calls as their bank or the operator.
    pub(super) fn start_random_lookup(&mut self) {
        if let Some(index) = self.raw_sessions.len().checked_sub(RECENT_CALL_COUNT) {
            self.deliver_raw_input(RawSessionId(index), |session| Input::SessionClosed { session });
            self.raw_sessions[index].start_count = None;
        }
        let call = &self.calls[self.random.random_range(0..self.calls.len())];
        let client_id = self.get_client_id(call.client);
        let calls = self.calls.iter().rev().take(RECENT_CALL_COUNT).chain([call]);
        let ids: Vec<_> = calls.map(|call| call.id.clone()).collect();
        let choice = self.random.random_range(0..4);
        let caller = if choice == 0 { self.get_operator() } else { call.client };
        let gateways = self.list_nodes_with_role(Role::Gateway);
        let gateway = *gateways.choose(&mut self.random).expect("a node has the role gateway");
        let session = self.open_raw_session(caller, gateway);
        match choice {
            1 => self.send_raw_request(session, Request::Head),
            _ => self.send_lookup(session, client_id, &ids),
        }
    }

    /// Takes `response` if `session` is a raw one, and returns whether it is.
    pub(super) fn receive_at_raw_session(
        &mut self,
        session: SessionId,
        response: &Response,
    ) -> bool {
        let Some(raw) = self.find_raw_session(session) else { return false };
        if !matches!(
            response,
            Response::Answers { .. }
                | Response::Draining(_)
                | Response::Credit(_)
                | Response::LaneLimits(_)
        ) {
            let (request, initial_end) = raw.read.take().expect("each request has one response");
            raw.response = Some(response.clone());
            self.oracle.check_read(&request, initial_end, response);
        }
        true
    }

    /// Models [`lanecast_protocol::Outbox::read_pauses`]. The client library must never cause one.
    pub(super) fn pause_reading(&mut self, session: SessionId, duration: Duration) {
        let end = self.scheduler.get_time() + duration;
        let raw = self.find_raw_session(session);
        raw.expect("a gateway does not pause a client that throttles itself").paused_until = end;
    }

    fn find_raw_session(&mut self, session: SessionId) -> Option<&mut RawSession> {
        self.raw_sessions.get_mut(session.0.checked_sub(FIRST_SESSION)? as usize)
    }

    fn deliver_raw_input(
        &mut self,
        id: RawSessionId,
        build_input: impl FnOnce(SessionId) -> Input,
    ) {
        let RawSession { gateway: node, start_count, .. } = self.raw_sessions[id.0];
        if start_count == Some(self.nodes[to_index(node)].start_count) {
            let input = build_input(SessionId(FIRST_SESSION + id.0 as u64));
            self.deliver_input(Endpoint { node, role: Role::Gateway }, input);
        }
    }
}
