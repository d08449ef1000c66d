//! An accepted connection: a client's session, or the receiving end of another node's link.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use lanecast_protocol::{ErrorKind, Input, Response, SessionId, decode_message};
use tokio::sync::oneshot;

use super::AcceptedConnection;
use super::ready_list::{ReadyList, TrafficClass};
use super::shared_connection::SharedConnection;
use crate::ReadError;
use crate::admission::Permit;
use crate::hello::Peer;
use crate::wire::Connection;

/// The most frames in one turn of a connection, which bounds the role's work on tiny frames.
const TURN_FRAME_COUNT_MAX: usize = 1024;
/// What one input counts toward the byte limit of `receive`, besides the bytes read.
const INPUT_OVERHEAD_BYTES: usize = size_of::<Input>();

static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(1);

pub(super) enum Turn {
    Open { byte_count: usize },
    Closed,
}

/// Dropping it closes the connection after the queued responses.
pub(super) struct InboundConnection {
    pub id: SessionId,
    pub peer: Peer,
    pub shared: Arc<SharedConnection>,
    /// Appends this connection to the ready list.
    waker: Waker,
    _close_sender: oneshot::Sender<()>,
}

impl InboundConnection {
    pub fn start(
        AcceptedConnection { connection, peer, permit }: AcceptedConnection,
        ready_list: &Arc<ReadyList>,
        inputs: &mut Vec<Input>,
    ) -> io::Result<InboundConnection> {
        let shared = Arc::<SharedConnection>::default();
        shared.lock_state().connection = Some(connection.attach_to_runtime()?);
        let id = SessionId(NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed));
        let class = match &peer {
            Peer::Node { channel, .. } => TrafficClass::from(*channel),
            Peer::Client(identity) => {
                inputs.push(Input::SessionOpened { session: id, identity: identity.clone() });
                TrafficClass::Session
            }
        };
        let waker = ready_list.create_waker(class, id);
        waker.wake_by_ref();
        let (close_sender, close_receiver) = oneshot::channel();
        tokio::spawn(write_until_closed(shared.clone(), waker.clone(), close_receiver, permit));
        Ok(InboundConnection { id, peer, shared, waker, _close_sender: close_sender })
    }

    /// Reads the socket at most once and appends the complete messages to `inputs`. If the
    /// connection stays open, it is in the ready list or will be woken by its socket.
    pub fn read_inputs(&self, inputs: &mut Vec<Input>) -> Turn {
        let mut state = self.shared.lock_state();
        let result = match &mut state.connection {
            Some(connection) => self.read_frames(connection, inputs),
            None => Ok(Turn::Closed),
        };
        match result {
            Ok(turn @ Turn::Open { .. }) => return turn,
            Ok(Turn::Closed) | Err(ReadError::Io(_) | ReadError::Truncated) => {}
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
        Turn::Closed
    }

    fn read_frames(
        &self,
        connection: &mut Connection,
        inputs: &mut Vec<Input>,
    ) -> Result<Turn, ReadError> {
        let mut context = Context::from_waker(&self.waker);
        let Poll::Ready(mut byte_count) = connection.poll_fill(&mut context) else {
            return Ok(Turn::Open { byte_count: 0 });
        };
        for _ in 0..TURN_FRAME_COUNT_MAX {
            let Poll::Ready(frame) = connection.take_frame()? else { break };
            let Some(frame) = frame else { return Ok(Turn::Closed) };
            inputs.push(self.decode_input(&frame)?);
            byte_count += INPUT_OVERHEAD_BYTES;
        }
        if connection.poll_readable(&mut context).is_ready() {
            self.waker.wake_by_ref();
        }
        Ok(Turn::Open { byte_count })
    }

    fn decode_input(&self, frame: &Bytes) -> Result<Input, ReadError> {
        Ok(match self.peer {
            Peer::Node { source, .. } => Input::Message { source, message: decode_message(frame)? },
            Peer::Client(_) => Input::Request { session: self.id, request: decode_message(frame)? },
        })
    }
}

/// The background task of a connection. It holds `_permit` for as long as the socket is open.
async fn write_until_closed(
    shared: Arc<SharedConnection>,
    reader: Waker,
    close_receiver: oneshot::Receiver<()>,
    _permit: Permit,
) {
    tokio::select! {
        biased;
        _ = shared.write_backlog() => {
            shared.lock_state().disconnect();
            reader.wake();
        }
        _ = close_receiver => {
            let state = std::mem::take(&mut *shared.lock_state());
            if let Some(connection) = state.connection {
                // Boxed, so that the task of an open connection stays small.
                Box::pin(connection.close_gracefully(state.queue)).await;
            }
        }
    }
}
