//! A one-way connection to one endpoint on one channel, which is dialed on demand.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lanecast_protocol::{Channel, Endpoint, NodeMessage, Response, Role, decode_message};
use tokio::task::JoinHandle;

use super::shared_connection::SharedConnection;
use crate::dialer::Dialer;

/// A message is dropped if it finds this many bytes queued.
const CONTROL_QUEUE_BYTES_MAX: usize = 16 << 20;
const BULK_QUEUE_BYTES_MAX: usize = 128 << 20;
const REDIAL_DELAY_MIN: Duration = Duration::from_millis(10);
const REDIAL_DELAY_MAX: Duration = Duration::from_millis(100);
/// The delay after a failure that only an operator can correct.
const REDIAL_DELAY_PERMANENT: Duration = Duration::from_secs(1);

pub(super) struct Link {
    shared: Arc<SharedConnection>,
    is_eager: Arc<AtomicBool>,
    queue_bytes_max: usize,
    task: JoinHandle<()>,
}

impl Link {
    pub fn start(dialer: Arc<Dialer>, role: Role, destination: Endpoint, channel: Channel) -> Link {
        let (shared, is_eager) = (Arc::<SharedConnection>::default(), Arc::<AtomicBool>::default());
        let task = LinkTask {
            shared: shared.clone(),
            is_eager: is_eager.clone(),
            dialer,
            role,
            destination,
            channel,
        };
        let queue_bytes_max = match channel {
            Channel::Control => CONTROL_QUEUE_BYTES_MAX,
            Channel::Bulk => BULK_QUEUE_BYTES_MAX,
        };
        Link { shared, is_eager, queue_bytes_max, task: tokio::spawn(task.maintain_connection()) }
    }

    /// Queues `message` unless the queue is full. Returns the connection if it now needs a flush.
    pub fn queue_message(&self, message: NodeMessage) -> Option<Arc<SharedConnection>> {
        let mut state = self.shared.lock_state();
        (state.get_queued_bytes() < self.queue_bytes_max && state.queue_message(message))
            .then(|| self.shared.clone())
    }

    pub fn keep_connected(&self) {
        if !self.is_eager.swap(true, Ordering::Relaxed) {
            self.shared.changed.notify_one();
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct LinkTask {
    shared: Arc<SharedConnection>,
    is_eager: Arc<AtomicBool>,
    dialer: Arc<Dialer>,
    role: Role,
    destination: Endpoint,
    channel: Channel,
}

impl LinkTask {
    async fn maintain_connection(self) {
        let LinkTask { role, destination, channel, .. } = self;
        let mut delay = Duration::ZERO;
        // A peer that stays down is logged once per cause, not once per dial.
        let mut logged_cause = String::new();
        loop {
            while !self.is_eager.load(Ordering::Relaxed)
                && self.shared.lock_state().queue.is_empty()
            {
                self.shared.changed.notified().await;
            }
            match self.dialer.dial_endpoint(destination, Some((role, channel))).await {
                Ok(connection) => {
                    self.shared.lock_state().connection = Some(connection);
                    let cause = tokio::select! {
                        error = self.shared.write_backlog() => error.to_string(),
                        cause = self.wait_for_close() => cause,
                    };
                    tracing::info!(%role, ?destination, ?channel, cause, "connection lost");
                    logged_cause.clear();
                    delay = REDIAL_DELAY_MIN;
                }
                Err(error) => {
                    let cause = error.to_string();
                    if cause != logged_cause {
                        tracing::warn!(%role, ?destination, ?channel, cause, "dial failed");
                        logged_cause = cause;
                    }
                    delay = match error.is_permanent() {
                        true => REDIAL_DELAY_PERMANENT,
                        false => (2 * delay).clamp(REDIAL_DELAY_MIN, REDIAL_DELAY_MAX),
                    };
                }
            }
            self.shared.lock_state().disconnect();
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns why the peer closed the connection. The only frame that it can send is an error.
    async fn wait_for_close(&self) -> String {
        let result = poll_fn(|context| {
            let mut state = self.shared.lock_state();
            state.connection.as_mut().expect("only this task disconnects").poll_frame(context)
        });
        match result.await.map(|frame| frame.as_ref().map(decode_message)) {
            Ok(Some(Ok(Response::Error { message, .. }))) => message,
            Ok(Some(_)) => "the peer sent a frame on a one-way connection".to_owned(),
            Ok(None) => "the peer closed the connection".to_owned(),
            Err(error) => error.to_string(),
        }
    }
}
