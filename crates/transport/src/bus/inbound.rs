//! An accepted connection: a client's session, or the receiving end of another node's link.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use lanecast_protocol::{
    CertificateSerial, ClusterVersion, ErrorKind, Input, Request, Response, SessionId,
    TrafficClass, decode_message,
};
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep};

use super::AcceptedConnection;
use super::class_poller::ClassPoller;
use super::input_budget::InputShare;
use super::ready_list::ReadyList;
use super::request_limiter::RequestLimiter;
use super::response_budget::{ResponseBudget, SessionShare};
use super::shared_connection::{SharedConnection, State};
use super::upload_receipts::UploadReceipts;
use crate::access::{Peer, PeerClaim};
use crate::admission::Permit;
use crate::version_gate::VersionGate;
use crate::wire::Connection;
use crate::{NodeView, ReadError, read_clock};

/// The most frames in one turn of a connection, which bounds the role's work on tiny frames.
const TURN_FRAME_COUNT_MAX: usize = 1024;
/// What one input counts toward the byte limit of `receive`, besides the bytes read.
const INPUT_OVERHEAD_BYTES: usize = size_of::<Input>();

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(1);

pub(super) enum ReadOutcome {
    Open { byte_count: usize },
    Closed,
}

/// Dropping it closes the connection after the queued responses.
pub(super) struct InboundConnection {
    pub id: SessionId,
    pub peer: Peer,
    pub wire_version: u16,
    pub claim: Box<PeerClaim>,
    /// The certificate that this node presented.
    pub local_serial: CertificateSerial,
    pub shared: Arc<SharedConnection>,
    /// Of a client's session.
    pub input_share: Option<InputShare>,
    /// Appends this connection to the ready list.
    waker: Waker,
    /// The socket is not read until this expires.
    read_pause: Option<Pin<Box<Sleep>>>,
    upload_receipts: UploadReceipts,
    _close_sender: oneshot::Sender<()>,
}

impl InboundConnection {
    pub fn start(
        AcceptedConnection { connection, claim, local_serial, peer, permit, wire_version }: AcceptedConnection,
        gate: &VersionGate,
        ready_list: &Arc<ReadyList>,
        class_poller: &mut ClassPoller,
        response_budget: &mut ResponseBudget,
        inputs: &mut Vec<Input>,
    ) -> io::Result<InboundConnection> {
        let class = match &peer {
            Peer::Node { channel, .. } => TrafficClass::from(*channel),
            Peer::Client(_) => TrafficClass::Session,
        };
        let mut connection = connection.attach_to_runtime()?;
        if matches!(peer, Peer::Client(_)) {
            connection.enable_checksums();
        }
        class_poller.add_socket(class, connection.get_stream())?;
        let shared = Arc::<SharedConnection>::default();
        shared.lock_state().connection = Some(connection);
        let id = SessionId(NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed));
        if let Peer::Client(identity) = &peer {
            shared.lock_state().share = Some(response_budget.create_share(identity.client_id));
            inputs.push(Input::SessionOpened { session: id, identity: identity.clone() });
        }
        let waker = ready_list.create_waker(class, id);
        waker.wake_by_ref();
        let (close_sender, close_receiver) = oneshot::channel();
        let link_versions = matches!(peer, Peer::Node { .. }).then(|| (gate.clone(), wire_version));
        tokio::spawn(write_until_closed(
            id,
            shared.clone(),
            waker.clone(),
            close_receiver,
            link_versions,
            permit,
        ));
        Ok(InboundConnection {
            id,
            peer,
            wire_version,
            claim,
            local_serial,
            shared,
            input_share: None,
            waker,
            read_pause: None,
            upload_receipts: UploadReceipts::default(),
            _close_sender: close_sender,
        })
    }

    /// Counts the session's input from now on, with what has arrived behind its hello.
    pub fn start_input_share(&mut self, share: InputShare) {
        self.input_share = Some(share);
        self.update_input_share(&self.shared.clone().lock_state());
    }

    fn update_input_share(&mut self, state: &State) {
        if let Some((share, connection)) = self.input_share.as_mut().zip(state.connection.as_ref())
        {
            share.set_buffered_bytes(connection.count_buffered_input_bytes());
        }
    }

    /// Returns whether the peer is of release 0.3.0 or earlier.
    pub fn is_legacy(&self) -> bool {
        self.wire_version <= 2
    }

    /// Returns the form of `response` that the peer understands, if any.
    pub fn convert_response(&self, mut response: Response) -> Option<Response> {
        // Release 0.2.0, the only one that enables no receipts, reports the history as gone after six such answers.
        if let Response::Error { kind: kind @ ErrorKind::TAIL_NOT_SERVED, .. } = &mut response
            && self.is_legacy()
            && !self.upload_receipts.is_enabled
        {
            *kind = ErrorKind::Unavailable;
        }
        response.convert_to_version(self.wire_version)
    }

    /// Returns whether the peer may stay connected under `view`. If not, the caller must drop the
    /// connection without another read.
    pub fn apply_view(&self, view: &NodeView, inputs: &mut Vec<Input>) -> bool {
        let is_session = matches!(self.peer, Peer::Client(_));
        let Err(error) = view.authorize_peer(&self.claim) else {
            if !is_session && self.local_serial != view.credentials.get_certificate().serial {
                // The link replaces this connection before the old certificate is revoked.
                self.send_error(ErrorKind::Unavailable, "the node has a new certificate".into());
            }
            return true;
        };
        tracing::info!(peer = ?self.peer, %error, "closing a connection that has lost its access");
        if is_session {
            // Attempts in flight may still be recorded, so this error must not be interpreted as
            // their refusal.
            self.send_error(ErrorKind::Unavailable, error.to_string());
            inputs.push(Input::SessionClosed { session: self.id });
        } else {
            self.send_error(ErrorKind::Unauthorized, error.to_string());
        }
        false
    }

    fn send_error(&self, kind: ErrorKind, message: String) {
        if self.shared.lock_state().queue_message(Response::Error { kind, message }) {
            self.shared.changed.notify_one();
        }
    }

    /// Does nothing unless the client has enabled receipts, and no other frame waits for the socket.
    pub fn send_receipt(&self, state: &mut State) {
        if self.upload_receipts.is_enabled && state.get_queued_bytes() == 0 {
            state.queue_message(Response::Receipt(state.received_message_count));
            self.shared.changed.notify_one();
        }
    }

    /// Leaves input in the socket for `duration`, so that TCP throttles the peer.
    pub fn pause_reading(&mut self, duration: Duration) {
        self.read_pause = Some(Box::pin(sleep(duration)));
    }

    /// Counts `request`, or with `None` the new session. Returns whether that is limited.
    pub fn charge_client(
        &mut self,
        limiter: &mut RequestLimiter,
        request: Option<&Request>,
    ) -> bool {
        let Peer::Client(client) = &self.peer else { return false };
        let Some(delay) = limiter.charge_client(client.client_id, request) else { return false };
        if !delay.is_zero() {
            self.pause_reading(delay);
        }
        true
    }

    /// Reads the socket at most once and appends the complete messages to `inputs`. If the
    /// connection stays open, it is in the ready list or will be woken by its socket, timer or writer.
    pub fn read_inputs(
        &mut self,
        limiter: &mut RequestLimiter,
        inputs: &mut Vec<Input>,
    ) -> ReadOutcome {
        let mut context = Context::from_waker(&self.waker);
        self.read_pause.take_if(|pause| pause.as_mut().poll(&mut context).is_ready());
        if self.read_pause.is_some() {
            return ReadOutcome::Open { byte_count: 0 };
        }
        let shared = self.shared.clone();
        let mut state = shared.lock_state();
        if state.share.as_ref().is_some_and(SessionShare::must_pause) {
            state.paused_reader = Some(self.waker.clone());
            return ReadOutcome::Open { byte_count: 0 };
        }
        let initial_count = inputs.len();
        let result = match &mut state.connection {
            Some(connection) => self.read_frames(connection, limiter, inputs),
            None => Ok(ReadOutcome::Closed),
        };
        self.update_input_share(&state);
        state.received_message_count += (inputs.len() - initial_count) as u64;
        if inputs.len() > initial_count {
            self.upload_receipts.record_complete_frame();
        } else if self.upload_receipts.is_enabled
            && matches!(result, Ok(ReadOutcome::Open { byte_count: 1.. }))
            && self.upload_receipts.record_partial_read(read_clock())
        {
            self.send_receipt(&mut state);
        }
        match result {
            Ok(turn @ ReadOutcome::Open { .. }) => return turn,
            Ok(ReadOutcome::Closed) | Err(ReadError::Io(_) | ReadError::Truncated) => {}
            Err(error) => {
                tracing::warn!(peer = ?self.peer, %error, "closing a connection after invalid input");
                if !matches!(error, ReadError::Tls(_)) {
                    let message = error.to_string();
                    state.queue_message(Response::Error { kind: ErrorKind::Malformed, message });
                }
            }
        }
        if matches!(self.peer, Peer::Client(_)) {
            inputs.push(Input::SessionClosed { session: self.id });
        }
        ReadOutcome::Closed
    }

    fn read_frames(
        &mut self,
        connection: &mut Connection,
        limiter: &mut RequestLimiter,
        inputs: &mut Vec<Input>,
    ) -> Result<ReadOutcome, ReadError> {
        let Poll::Ready(mut byte_count) =
            connection.poll_fill(&mut Context::from_waker(&self.waker))
        else {
            return Ok(ReadOutcome::Open { byte_count: 0 });
        };
        if matches!(self.peer, Peer::Node { .. }) {
            self.shared.receipts.record_data();
        }
        for _ in 0..TURN_FRAME_COUNT_MAX {
            let Poll::Ready(frame) = connection.take_frame()? else { break };
            let Some(frame) = frame else { return Ok(ReadOutcome::Closed) };
            let input = inputs.push_mut(self.decode_input(&frame)?);
            byte_count += INPUT_OVERHEAD_BYTES;
            let Input::Request { request, .. } = input else { continue };
            if self.claim.source == crate::hello::Source::Timer && !request.is_allowed_for_timers()
            {
                inputs.pop();
                return Err(ReadError::ForbiddenForTimers);
            }
            if self.claim.is_for_status_only && !is_status_request(request) {
                inputs.pop();
                return Ok(ReadOutcome::Closed);
            }
            let is_limited = self.charge_client(limiter, Some(request));
            if matches!(request, Request::EnableReceipts) {
                self.upload_receipts.is_enabled = true;
                inputs.pop();
            }
            if is_limited {
                break;
            }
        }
        if connection.poll_readable(&mut Context::from_waker(&self.waker)).is_ready() {
            self.waker.wake_by_ref();
        }
        Ok(ReadOutcome::Open { byte_count })
    }

    fn decode_input(&self, frame: &Bytes) -> Result<Input, ReadError> {
        Ok(match self.peer {
            Peer::Node { source, .. } => Input::Message { source, message: decode_message(frame)? },
            Peer::Client(_) => Input::Request { session: self.id, request: decode_message(frame)? },
        })
    }
}

/// Returns whether `request` changes nothing, and reads no transaction and no state of a client.
fn is_status_request(request: &Request) -> bool {
    use Request::{
        EnableReceipts, Frontiers, LaneBatches, ProcessStatus, RuleStatus, StageTimes, Status,
    };
    matches!(
        request,
        EnableReceipts | Status | ProcessStatus | RuleStatus | StageTimes | Frontiers | LaneBatches
    )
}

/// Reports each raised cluster version to the dialer of a link. Returns once one exceeds `wire_version`.
async fn report_versions(shared: &SharedConnection, (gate, wire_version): (VersionGate, u16)) {
    let mut version = ClusterVersion::FIRST;
    loop {
        version = gate.wait_for_version_above(version).await;
        if let Err(cause) = gate.check_wire_version(wire_version) {
            return tracing::warn!(cause, "closing a link of an earlier wire version");
        }
        if shared.lock_state().queue_message(Response::ClusterVersion(version)) {
            shared.flush_inline();
        }
    }
}

/// The background task of a connection. It holds `_permit` for as long as the socket is open.
/// `link_versions` is `None` for a session.
async fn write_until_closed(
    id: SessionId,
    shared: Arc<SharedConnection>,
    reader: Waker,
    close_receiver: oneshot::Receiver<()>,
    link_versions: Option<(VersionGate, u16)>,
    _permit: Permit,
) {
    let disconnect = || {
        shared.lock_state().disconnect();
        reader.wake_by_ref();
    };
    // Boxed, so that the task of a session stays small.
    let reports = link_versions.map(|versions| Box::pin(report_versions(&shared, versions)));
    tokio::select! {
        biased;
        _ = shared.write_backlog() => disconnect(),
        Some(()) = OptionFuture::from(reports) => disconnect(),
        () = shared.send_receipts(id) => {}
        _ = close_receiver => {
            let state = std::mem::take(&mut *shared.lock_state());
            // Boxed, so that the task of an open connection stays small.
            Box::pin(state.close_gracefully()).await;
        }
    }
}
