//! One role's connections to other roles and to its clients.
//!
//! The role's own task does nearly all I/O: [`Bus::receive`] reads the sockets and [`Bus::send`]
//! writes them. There is no input queue, so a slow role exerts backpressure through TCP. Background
//! tasks on the same runtime only dial, write what a socket did not accept, and close.

mod class_poller;
mod inbound;
mod input_budget;
mod link;
mod monitor;
mod ready_list;
mod receipts;
mod request_limiter;
mod response_budget;
mod shared_connection;
mod upload_receipts;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hashbrown::{HashMap, HashSet};
use lanecast_protocol::{
    CertificateSerial, Channel, Endpoint, ErrorKind, Input, Outbox, Response, Role, SessionId,
    TrafficClass,
};
use tokio::sync::mpsc;

use self::class_poller::ClassPoller;
use self::inbound::{InboundConnection, ReadOutcome};
use self::input_budget::InputBudget;
use self::link::Link;
pub use self::monitor::RoleProbe;
pub(crate) use self::monitor::{BusMonitor, RECEIVED_BYTES, SENT_BYTES};
use self::ready_list::ReadyList;
use self::request_limiter::RequestLimiter;
use self::response_budget::ResponseBudget;
use self::shared_connection::SharedConnection;
use crate::access::{Peer, PeerClaim};
use crate::admission::Permit;
use crate::wire::Connection;
use crate::{NodeView, NodeWatch};

/// One `receive` call starts no further read of a traffic class after this many bytes.
const RECEIVE_BYTES_MAX: usize = 8 << 20;
/// A session is closed when a response finds this many bytes queued.
const SESSION_QUEUE_BYTES_MAX: usize = 32 << 20;
/// No session with fewer bytes queued is closed for the sum of all queues.
const EVICTED_QUEUE_BYTES_MIN: usize = 64 << 10;
/// A replica closes a control link to another one after one to two such intervals without a message.
const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// An authenticated connection on its way from the listener to a role.
pub(crate) struct AcceptedConnection {
    pub connection: Connection<std::net::TcpStream>,
    pub claim: Box<PeerClaim>,
    pub local_serial: CertificateSerial,
    pub peer: Peer,
    pub permit: Permit,
    pub wire_version: u16,
}

pub(crate) enum BusEvent {
    Accepted(Box<AcceptedConnection>),
    ViewChanged(Arc<NodeView>),
}

/// What a role's thread needs to start its [`Bus`].
pub struct BusHandle {
    pub(crate) role: Role,
    pub(crate) monitor: BusMonitor,
    /// The view that the role knows. That of `watch` may be later.
    pub(crate) view: Arc<NodeView>,
    pub(crate) watch: NodeWatch,
    pub(crate) events: mpsc::UnboundedReceiver<BusEvent>,
}

impl BusHandle {
    pub fn get_view(&self) -> &Arc<NodeView> {
        &self.view
    }

    pub fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.view.node.id, role: self.role }
    }
}

/// Sends and receives the messages of one role. Dropping it closes its connections.
pub struct Bus {
    handle: BusHandle,
    links: HashMap<(Endpoint, Channel), Link>,
    next_link_check: Instant,
    /// Connections from nodes have IDs too, which the role never sees.
    inbound: HashMap<SessionId, InboundConnection>,
    ready_list: Arc<ReadyList>,
    class_poller: ClassPoller,
    request_limiter: RequestLimiter,
    input_budget: InputBudget,
    response_budget: ResponseBudget,
    /// Sessions whose `SessionClosed` has not been delivered yet.
    closed_sessions: Vec<SessionId>,
    /// Whether the last pass left input unread, so that the next one would not wait for events.
    has_unread_input: bool,
    /// The connections to write at the end of `send`, by traffic class; kept for their capacity.
    unflushed: [Vec<Arc<SharedConnection>>; TrafficClass::ALL.len()],
}

impl Bus {
    /// Creates the bus. All its methods must be called within the role's runtime.
    pub fn start(handle: BusHandle) -> Bus {
        Bus {
            request_limiter: RequestLimiter::new(handle.role),
            input_budget: InputBudget::default(),
            response_budget: ResponseBudget::default(),
            handle,
            links: HashMap::new(),
            next_link_check: Instant::now() + LINK_CHECK_INTERVAL,
            inbound: HashMap::new(),
            ready_list: Arc::default(),
            class_poller: ClassPoller::default(),
            closed_sessions: Vec::new(),
            has_unread_input: false,
            unflushed: Default::default(),
        }
    }

    /// Waits for input, and appends what is ready to `inputs`: one read per connection, in rotation,
    /// up to a byte limit per traffic class. Control connections are read first. Cancel-safe.
    pub async fn receive(&mut self, inputs: &mut Vec<Input>) {
        let initial_count = inputs.len();
        while inputs.len() == initial_count {
            if std::mem::take(&mut self.has_unread_input) {
                // Lets the runtime poll for events, so a backlog cannot hide other connections.
                tokio::task::yield_now().await;
            }
            // The byte limits replace tokio's budget, which would end a pass early.
            tokio::task::coop::unconstrained(poll_fn(|context| self.poll_pass(context, inputs)))
                .await;
            self.monitor_inputs(inputs, initial_count);
        }
    }

    /// Blocks the thread, and with it the runtime, for up to `timeout` unless input is left or arrives
    /// outside `class`. Yield to the runtime before the next [`Bus::receive`].
    pub fn defer_input(&self, class: TrafficClass, timeout: Duration) {
        if self.ready_list.is_empty() {
            self.class_poller.wait_for_input(class, timeout);
        }
    }

    /// Drains `outbox` without blocking, with one write system call per connection. A message is
    /// dropped if its queue is full or its dial fails; a response, if its session has closed. An
    /// error of the kind `Malformed` closes its session.
    pub fn send(&mut self, outbox: &mut Outbox) {
        self.monitor_outbox(outbox);
        if let Some(version) = outbox.cluster_version.take() {
            self.handle.view.version_gate.raise_version(version);
        }
        let version = self.handle.view.get_cluster_version();
        for (destination, message) in outbox.messages.drain(..) {
            let Some(message) = message.convert_to_version(version) else { continue };
            let channel = message.get_channel();
            let connection = self.get_or_start_link(destination, channel).queue_message(message);
            self.unflushed[TrafficClass::from(channel) as usize].extend(connection);
        }
        let mut is_over_limit = false;
        for (session, response) in outbox.responses.drain(..) {
            is_over_limit |= self.queue_response(session, response);
        }
        for session in outbox.receipt_sessions.drain(..) {
            if let Some(inbound) = self.inbound.get(&session) {
                inbound.send_receipt(&mut inbound.shared.lock_state());
            }
        }
        for (session, duration) in outbox.read_pauses.drain(..) {
            self.inbound
                .get_mut(&session)
                .into_iter()
                .for_each(|inbound| inbound.pause_reading(duration));
        }
        for connection in self.unflushed.iter_mut().flat_map(|list| list.drain(..)) {
            connection.flush_inline();
        }
        if is_over_limit {
            self.close_largest_sessions();
        }
        outbox.closed_sessions.drain(..).for_each(|session| self.close_session(session));
        if self.handle.role == Role::Replica && Instant::now() >= self.next_link_check {
            self.close_unused_links();
        }
    }

    pub fn count_connected_links(&self) -> usize {
        self.links.values().filter(|link| link.is_connected()).count()
    }

    /// Closes the control links to replicas that have carried nothing since the last call. A replica whose peers
    /// lag asks all others for their hashes, and would otherwise keep a connection to each.
    pub fn close_unused_links(&mut self) {
        self.next_link_check = Instant::now() + LINK_CHECK_INTERVAL;
        self.links.retain(|&(destination, channel), link| {
            destination.role != Role::Replica || channel != Channel::Control || link.take_use()
        });
    }

    /// Keeps a connection to `destination` established from now on, also while it is unused.
    pub fn connect_eagerly(&mut self, destination: Endpoint, channel: Channel) {
        self.get_or_start_link(destination, channel).keep_connected();
    }

    /// Returns the bytes of responses that the socket has not accepted; 0 for a closed session.
    pub fn get_queued_bytes(&self, session: SessionId) -> usize {
        self.inbound
            .get(&session)
            .map_or(0, |inbound| inbound.shared.lock_state().get_queued_bytes())
    }

    /// Returns whether `session` is that of a client up to release 0.3.0.
    pub fn is_legacy_session(&self, session: SessionId) -> bool {
        self.inbound.get(&session).is_some_and(InboundConnection::is_legacy)
    }

    /// Closes `session` after the responses already passed to `send`. As for any session,
    /// `receive` then delivers one `SessionClosed`.
    pub fn close_session(&mut self, session: SessionId) {
        if self.inbound.remove(&session).is_some() {
            self.closed_sessions.push(session);
        }
    }

    /// Closes the sessions with the largest queues, until no client and no role is over its limit.
    fn close_largest_sessions(&mut self) {
        let mut queues = Vec::from_iter(
            (self.inbound.keys().map(|&session| (self.get_queued_bytes(session), session)))
                .filter(|&(queued_bytes, _)| queued_bytes >= EVICTED_QUEUE_BYTES_MIN),
        );
        queues.sort_unstable();
        for (queued_bytes, session) in queues.into_iter().rev() {
            let InboundConnection { shared, peer, .. } = &self.inbound[&session];
            if shared.lock_state().is_over_limit() {
                tracing::warn!(?peer, queued_bytes, "closing one of the sessions that do not read");
                shared.lock_state().disconnect();
                self.close_session(session);
            }
        }
    }

    /// Returns whether the responses of the session's client, or of all, are over their limit.
    fn queue_response(&mut self, session: SessionId, response: Response) -> bool {
        let Some(inbound @ InboundConnection { shared, peer, .. }) = self.inbound.get(&session)
        else {
            return false;
        };
        let mut state = shared.lock_state();
        let queued_bytes = state.get_queued_bytes();
        let is_full = queued_bytes >= SESSION_QUEUE_BYTES_MAX;
        let is_last = matches!(response, Response::Error { kind: ErrorKind::Malformed, .. });
        if is_full {
            tracing::warn!(?peer, queued_bytes, "closing a session that does not read");
            state.disconnect();
        } else if inbound.convert_response(response).is_some_and(|item| state.queue_message(item)) {
            self.unflushed[TrafficClass::Session as usize].push(shared.clone());
        }
        let is_over_limit = state.is_over_limit();
        drop(state);
        if is_full || is_last {
            self.close_session(session);
        }
        is_over_limit
    }

    fn get_or_start_link(&mut self, destination: Endpoint, channel: Channel) -> &mut Link {
        let BusHandle { role, watch, .. } = &self.handle;
        (self.links.entry((destination, channel)))
            .or_insert_with(|| Link::start(watch.clone(), *role, destination, channel))
    }

    /// Gives each ready connection one turn. Returns `Ready` if input was appended or is left.
    fn poll_pass(&mut self, context: &mut Context<'_>, inputs: &mut Vec<Input>) -> Poll<()> {
        let initial_count = inputs.len();
        self.poll_events(context, inputs, initial_count);
        inputs
            .extend(self.closed_sessions.drain(..).map(|session| Input::SessionClosed { session }));
        self.poll_probe_commands(context, inputs);
        for class in TrafficClass::ALL {
            self.read_class(class, inputs);
        }
        // A revocation may have been confirmed while this thread was descheduled before a read.
        self.poll_events(context, inputs, initial_count);
        if inputs.len() > initial_count {
            self.has_unread_input = !self.ready_list.is_empty();
            return Poll::Ready(());
        }
        self.has_unread_input = self.ready_list.poll_ready(context).is_ready();
        if self.has_unread_input { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Also discards the requests from `first_index` on of the sessions that lose their access.
    fn poll_events(
        &mut self,
        context: &mut Context<'_>,
        inputs: &mut Vec<Input>,
        first_index: usize,
    ) {
        while let Poll::Ready(Some(event)) = self.handle.events.poll_recv(context) {
            match event {
                BusEvent::Accepted(accepted) => self.start_inbound(*accepted, inputs),
                BusEvent::ViewChanged(view) => {
                    let refused_ids = self.change_view(view, inputs);
                    let is_refused = |input: &mut Input| matches!(input, Input::Request { session, .. } if refused_ids.contains(session));
                    inputs.extract_if(first_index.., is_refused).for_each(drop);
                }
            }
        }
    }

    fn start_inbound(&mut self, accepted: AcceptedConnection, inputs: &mut Vec<Input>) {
        let Bus { ready_list, class_poller, response_budget, .. } = self;
        let gate = &self.handle.view.version_gate;
        match InboundConnection::start(
            accepted,
            gate,
            ready_list,
            class_poller,
            response_budget,
            inputs,
        ) {
            // The listener may have accepted it under an earlier view.
            Ok(mut connection) if connection.apply_view(&self.handle.view, inputs) => {
                if let Peer::Client(_) = connection.peer {
                    connection.start_input_share(self.input_budget.create_share());
                }
                connection.charge_client(&mut self.request_limiter, None);
                self.inbound.insert(connection.id, connection);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%error, "cannot register an incoming connection"),
        }
    }

    /// Returns the connections that it has closed.
    fn change_view(&mut self, view: Arc<NodeView>, inputs: &mut Vec<Input>) -> HashSet<SessionId> {
        let refused =
            self.inbound.extract_if(|_, connection| !connection.apply_view(&view, inputs));
        let refused_ids = refused.map(|(id, _)| id).collect();
        self.links.retain(|(Endpoint { node, role }, _), _| {
            view.config.find_node(*node).is_some_and(|node| node.roles.contains(role))
        });
        if !Arc::ptr_eq(&view.config, &self.handle.view.config) {
            inputs.push(Input::ConfigChanged(view.config.clone()));
        }
        self.handle.view = view;
        refused_ids
    }

    fn read_class(&mut self, class: TrafficClass, inputs: &mut Vec<Input>) {
        let mut received_bytes = 0;
        for _ in 0..self.ready_list.get_count(class) {
            if received_bytes >= RECEIVE_BYTES_MAX {
                return;
            }
            let id = self.ready_list.pop_connection(class).expect("only this task pops");
            let Some(connection) = self.inbound.get_mut(&id) else { continue };
            match connection.read_inputs(&mut self.request_limiter, inputs) {
                ReadOutcome::Open { byte_count } => received_bytes += byte_count,
                ReadOutcome::Closed => drop(self.inbound.remove(&id)),
            }
            if self.input_budget.is_over_limit() {
                self.close_buffering_sessions(inputs);
            }
        }
    }

    /// Closes sessions of the clients that hold the most input, until the role is below its limit.
    fn close_buffering_sessions(&mut self, inputs: &mut Vec<Input>) {
        let sessions = self.inbound.values().filter_map(|inbound| {
            let Peer::Client(client) = &inbound.peer else { return None };
            Some((client.client_id, inbound.id, inbound.input_share.as_ref()?))
        });
        let sessions = self.input_budget.select_sessions(sessions);
        tracing::warn!(
            session_count = sessions.len(),
            "closing sessions that hold the most unprocessed input"
        );
        for session in sessions {
            let inbound = self.inbound.remove(&session).expect("the session was listed");
            inbound.shared.lock_state().disconnect();
            inputs.push(Input::SessionClosed { session });
        }
    }
}
