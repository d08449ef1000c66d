//! A connection and its send queue, shared by the role's task and one background task.
//!
//! The role writes inline. If the socket does not accept everything, the background task takes over
//! until the queue is empty. Both run on one thread, so the lock is never contended.

use std::future::poll_fn;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};

use lanecast_protocol::Message;
use tokio::sync::Notify;

use super::receipts::ReceiptState;
use super::response_budget::SessionShare;
use crate::wire::{Connection, FrameQueue};

#[derive(Default)]
pub(super) struct SharedConnection {
    state: Mutex<State>,
    /// Notified when the background task may have work.
    pub changed: Notify,
    pub receipts: ReceiptState,
}

#[derive(Default)]
pub(super) struct State {
    pub connection: Option<Connection>,
    pub queue: FrameQueue,
    /// Both count from the last disconnect. A message counts as sent once it is queued.
    pub sent_message_count: u64,
    pub received_message_count: u64,
    /// Whether a write has failed inline. The stream then has a gap, so no write may follow.
    has_failed: bool,
    /// Of a client's session.
    pub share: Option<SessionShare>,
    /// Woken once the queue is written.
    pub paused_reader: Option<Waker>,
}

impl State {
    /// Returns whether the queue was empty, in which case the caller must flush. Otherwise a
    /// flush is already due, inline or in the background task.
    pub fn queue_message(&mut self, message: impl Message) -> bool {
        let was_empty = self.queue.is_empty();
        self.queue.push_message(message);
        self.sent_message_count += 1;
        self.update_share();
        was_empty
    }

    pub fn is_over_limit(&self) -> bool {
        self.share.as_ref().is_some_and(SessionShare::is_over_limit)
    }

    fn update_share(&mut self) {
        let queued_bytes = self.get_queued_bytes();
        if let Some(share) = &mut self.share {
            share.set_queued_bytes(queued_bytes);
        }
        if let Some(reader) = self.paused_reader.take_if(|_| queued_bytes == 0) {
            reader.wake();
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_byte_count()
            + self.connection.as_ref().map_or(0, Connection::get_unsent_bytes)
    }

    /// Closes the socket and discards the queue, which may start within a frame.
    pub fn disconnect(&mut self) {
        *self = State::default();
    }

    /// Closes the socket after the queue.
    pub async fn close_gracefully(self) {
        if let Some(connection) = self.connection.filter(|_| !self.has_failed) {
            connection.close_gracefully(self.queue).await;
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let connection = self.connection.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        ready!(connection.poll_writable(context))?;
        let result = connection.write_once(&mut self.queue);
        self.update_share();
        Poll::Ready(result)
    }
}

impl SharedConnection {
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the connection's other task panicked")
    }

    /// Writes once if connected, and leaves the remainder to the background task.
    pub fn flush_inline(&self) {
        let state = &mut *self.lock_state();
        if let Some(connection) = &mut state.connection
            && !state.has_failed
        {
            state.has_failed = connection.write_once(&mut state.queue).is_err();
            state.update_share();
        }
        if state.has_failed || state.get_queued_bytes() > 0 {
            self.changed.notify_one();
        }
    }

    /// Writes whatever is left queued, until a write fails. Cancel-safe.
    pub async fn write_backlog(&self) -> io::Error {
        loop {
            let (has_failed, queued_bytes) = {
                let state = self.lock_state();
                (state.has_failed, state.get_queued_bytes())
            };
            if has_failed {
                return io::ErrorKind::BrokenPipe.into();
            }
            if queued_bytes == 0 {
                self.changed.notified().await;
                continue;
            }
            if let Err(error) = poll_fn(|context| self.lock_state().poll_write(context)).await {
                return error;
            }
            // The role runs between writes, however fast the peer reads.
            tokio::task::yield_now().await;
        }
    }
}
