//! The two handles of a pipeline, and the state that they share with its driver task.

mod pacer;

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::{Duration, Instant};

use lanecast_protocol::{ClusterConfig, Refusal, Role};
use lanecast_transport::{ClientCredentials, read_clock};
use tokio::sync::Notify;

use self::pacer::Pacer;
use crate::connection::build_connector;
use crate::driver::Driver;
use crate::{ClientError, ClientOptions, Event, TrySubmitError};
use lanecast_client_core::{DURATION_MAX, MemoryFull, PipelineCore};

/// What a pipeline does when it connects to a restored cluster, which may have discarded its positions.
pub(crate) enum RestorePolicy {
    /// Acknowledged calls end without a result, since that of the new order is of another position.
    EndCalls,
    /// Acknowledged calls continue as unacknowledged ones, and yield a second status.
    RepeatCalls,
    Stop(ClientError),
}

pub(crate) struct State {
    pub core: PipelineCore,
    pacer: Pacer,
    pub driver_waker: Waker,
    /// Whether a task waits on `SharedPipeline::change` for memory or for a connection.
    pub has_waiters: bool,
    pub has_submitters: bool,
    /// Why the driver has stopped or must stop.
    pub stop_reason: Option<ClientError>,
    /// The latest failure of a dial or connection.
    pub latest_failure: Option<String>,
    pub restore_policy: RestorePolicy,
    /// Whether a gateway has reported the position of any call.
    pub has_position: bool,
    /// How often the epoch has increased since the first connection.
    pub restore_count: u64,
    /// The `restore_count` at the oldest event that the receiver has not taken.
    event_restore_count: u64,
}

impl State {
    pub fn handle_restore(&mut self) {
        self.restore_count += 1;
        if !self.core.has_events() {
            self.event_restore_count = self.restore_count;
        }
        match &self.restore_policy {
            RestorePolicy::EndCalls => self.core.cancel_acknowledged_calls(),
            RestorePolicy::RepeatCalls => {
                (0..self.core.discard_acknowledgements()).for_each(|_| self.pacer.record_call(0));
            }
            RestorePolicy::Stop(_) if !self.has_position => {}
            RestorePolicy::Stop(reason) => self.stop_pipeline(reason.clone()),
        }
    }

    /// Ends all calls and refuses new ones with `reason`, unless the pipeline has already stopped.
    pub fn stop_pipeline(&mut self, reason: ClientError) {
        let is_rejected = matches!(reason, ClientError::Rejected(_));
        let refusal = if is_rejected { Refusal::Unauthorized } else { Refusal::Unavailable };
        self.core.abandon_calls(refusal);
        self.stop_reason.get_or_insert(reason);
    }
}

/// The lock is never held across a system call.
pub(crate) struct SharedPipeline {
    state: Mutex<State>,
    events_ready: Notify,
    change: Notify,
}

impl SharedPipeline {
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the pipeline's core does not panic")
    }

    /// Releases the lock, then wakes the tasks that may be able to continue.
    pub fn notify_handles(&self, mut state: MutexGuard<'_, State>) {
        let is_readable = state.core.has_events() || state.stop_reason.is_some();
        let has_waiters = std::mem::take(&mut state.has_waiters);
        drop(state);
        if is_readable {
            self.events_ready.notify_one();
        }
        if has_waiters {
            self.change.notify_waiters();
        }
    }

    /// See [`PipelineCore::cancel_call`].
    pub fn cancel_call(&self, sequence: u64) {
        let mut state = self.lock_state();
        state.core.cancel_call(sequence);
        // The driver delivers the event, and stops after the last call.
        wake_driver(state);
    }

    /// See [`PipelineCore::release_connections`].
    pub fn release_connections(&self) {
        let mut state = self.lock_state();
        state.core.release_connections();
        wake_driver(state);
    }

    /// Waits until `check` returns a value.
    async fn wait_until<T>(&self, mut check: impl FnMut(MutexGuard<'_, State>) -> Option<T>) -> T {
        loop {
            let changed = self.change.notified();
            {
                let mut state = self.lock_state();
                state.has_waiters = true;
                if let Some(value) = check(state) {
                    return value;
                }
            }
            changed.await;
        }
    }
}

fn wake_driver(state: MutexGuard<'_, State>) {
    let waker = state.driver_waker.clone();
    drop(state);
    waker.wake();
}

/// Opens a pipeline, and spawns its one driver task on the current tokio runtime. The task stops
/// when the receiver is dropped, or when all submitters are dropped and all calls have finished.
pub fn open_pipeline(
    config: Arc<ClusterConfig>,
    credentials: &ClientCredentials,
    options: ClientOptions,
) -> Result<(Submitter, EventReceiver), ClientError> {
    options.validate(&config).map_err(ClientError::Setup)?;
    let connector = build_connector(&config, credentials)?;
    let deadline = options.get_deadline();
    let state = State {
        core: PipelineCore::new(&config, credentials.get_identity(), options, rand::random()),
        pacer: Pacer::new(Instant::now()),
        driver_waker: Waker::noop().clone(),
        has_waiters: false,
        has_submitters: true,
        stop_reason: None,
        latest_failure: None,
        restore_policy: RestorePolicy::EndCalls,
        has_position: false,
        restore_count: 0,
        event_restore_count: 0,
    };
    let shared = Arc::new(SharedPipeline {
        state: Mutex::new(state),
        events_ready: Notify::new(),
        change: Notify::new(),
    });
    tokio::spawn(Driver::new(shared.clone(), config, connector, !credentials.is_delegated()));
    let submitter = Submitter { guard: Arc::new(SubmitterGuard(shared.clone())), deadline };
    Ok((submitter, EventReceiver { shared, restore_count: 0 }))
}

/// Tells the driver when the last submitter is dropped.
struct SubmitterGuard(Arc<SharedPipeline>);

impl Drop for SubmitterGuard {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        state.has_submitters = false;
        wake_driver(state);
    }
}

/// The sending half of a pipeline. Calls in flight together may be ordered either way.
#[derive(Clone)]
pub struct Submitter {
    guard: Arc<SubmitterGuard>,
    deadline: Duration,
}

impl Submitter {
    /// Starts a call whose events carry `tag`, after waiting for memory. The [`EventReceiver`] must
    /// be read meanwhile. If the future is dropped before it completes, no call has started.
    pub async fn submit(&self, tag: u64, id: &[u8], payload: &[u8]) -> Result<(), ClientError> {
        self.submit_call(tag, id, payload).await.map(drop)
    }

    /// Returns why the pipeline has stopped, if it has.
    pub fn get_stop_reason(&self) -> Option<ClientError> {
        self.guard.0.lock_state().stop_reason.clone()
    }

    /// Makes the pipeline stop with `reason` instead of sending to a cluster that was restored after
    /// its first position. Use it if calls depend on earlier ones, which the restore may have lost.
    pub fn stop_at_restore(&self, reason: ClientError) {
        self.guard.0.lock_state().restore_policy = RestorePolicy::Stop(reason);
    }

    pub(crate) fn get_pipeline(&self) -> Arc<SharedPipeline> {
        self.guard.0.clone()
    }

    /// Does what `submit` does, and returns the call's sequence number unless it was refused at once.
    pub(crate) async fn submit_call(
        &self,
        tag: u64,
        id: &[u8],
        payload: &[u8],
    ) -> Result<Option<u64>, ClientError> {
        let convert_outcome = |outcome| match outcome {
            Ok(sequence) => Some(Ok(sequence)),
            Err(TrySubmitError::Failed(error)) => Some(Err(error)),
            Err(TrySubmitError::Full) => None,
        };
        if let Some(outcome) =
            convert_outcome(start_call(self.guard.0.lock_state(), tag, id, payload))
        {
            return outcome;
        }
        self.guard.0.wait_until(|state| convert_outcome(start_call(state, tag, id, payload))).await
    }

    /// Starts a call whose events carry `tag`, if the memory limit allows it.
    pub fn try_submit(&self, tag: u64, id: &[u8], payload: &[u8]) -> Result<(), TrySubmitError> {
        start_call(self.guard.0.lock_state(), tag, id, payload).map(drop)
    }

    /// Returns whether a new call would be sent within about one acknowledgement latency, and the
    /// unanswered calls take about 2 s or less at the recent rate. A call's
    /// deadline runs while it waits for credit, so start the calls of a large batch only while this
    /// holds. If it does not, an event follows.
    pub fn has_credit(&self) -> bool {
        let state = self.guard.0.lock_state();
        state.core.has_credit() && state.pacer.has_capacity()
    }

    /// Waits until a gateway is connected, for at most the deadline of a call. Submitting does not
    /// require it.
    pub async fn wait_until_connected(&self) -> Result<(), ClientError> {
        self.connect_within(self.deadline).await
    }

    /// Waits until a gateway is connected, for at most `timeout`.
    pub async fn connect_within(&self, timeout: Duration) -> Result<(), ClientError> {
        let shared = &self.guard.0;
        {
            let mut state = shared.lock_state();
            state.core.request_connection(read_clock() + timeout.min(DURATION_MAX));
            wake_driver(state);
        }
        let connected = shared.wait_until(|state| match &state.stop_reason {
            Some(error) => Some(Err(error.clone())),
            None => state.core.is_connected().then_some(Ok(())),
        });
        tokio::time::timeout(timeout, connected).await.unwrap_or_else(|_| {
            let cause = shared.lock_state().latest_failure.clone();
            let cause = cause.unwrap_or_else(|| "no dial has completed".to_owned());
            Err(ClientError::DeadlineExceeded { role: Role::Gateway, timeout, cause })
        })
    }
}

fn start_call(
    mut state: MutexGuard<'_, State>,
    tag: u64,
    id: &[u8],
    payload: &[u8],
) -> Result<Option<u64>, TrySubmitError> {
    if let Some(error) = &state.stop_reason {
        return Err(error.clone().into());
    }
    let sequence = state.core.get_next_sequence();
    let is_poll_due =
        state.core.try_submit(tag, id, payload).map_err(|MemoryFull| TrySubmitError::Full)?;
    state.pacer.record_call(id.len() + payload.len());
    let is_stored = state.core.get_next_sequence() > sequence;
    if is_poll_due {
        wake_driver(state);
    }
    Ok(is_stored.then_some(sequence))
}

/// The receiving half of a pipeline. Dropping it closes the pipeline.
pub struct EventReceiver {
    shared: Arc<SharedPipeline>,
    /// How many restores precede all events of the latest `receive`.
    pub(crate) restore_count: u64,
}

impl EventReceiver {
    /// Waits for an event, appends all that are ready and returns their number. Cancel-safe.
    ///
    /// Returns 0 once all submitters are dropped and all calls have finished. An error is returned
    /// only after every call has yielded its events.
    pub async fn receive(&mut self, events: &mut Vec<Event>) -> Result<usize, ClientError> {
        loop {
            {
                let mut state = self.shared.lock_state();
                match &state.stop_reason {
                    _ if state.core.has_events() => {
                        let restore_count = state.restore_count;
                        self.restore_count =
                            std::mem::replace(&mut state.event_restore_count, restore_count);
                        return Ok(self.take_events(state, events));
                    }
                    Some(ClientError::Closed) if !state.has_submitters => return Ok(0),
                    Some(error) => return Err(error.clone()),
                    None => {}
                }
            }
            self.shared.events_ready.notified().await;
        }
    }

    fn take_events(&self, mut state: MutexGuard<'_, State>, events: &mut Vec<Event>) -> usize {
        let previous_count = events.len();
        state.core.take_events(events);
        state.pacer.record_events(Instant::now(), &events[previous_count..]);
        self.shared.notify_handles(state);
        events.len() - previous_count
    }
}

impl Drop for EventReceiver {
    fn drop(&mut self) {
        let mut state = self.shared.lock_state();
        state.stop_pipeline(ClientError::Closed);
        wake_driver(state);
    }
}
