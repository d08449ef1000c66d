//! One future per transaction, on top of a pipeline.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use lanecast_protocol::{ClusterConfig, ResultCode, SubmitStatus};
use lanecast_transport::ClientCredentials;

use crate::pipeline::{RestorePolicy, SharedPipeline};
use crate::{ClientError, ClientOptions, Event, EventReceiver, Submitter, open_pipeline};

/// What is known about a transaction when its call ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub status: SubmitStatus,
    /// `None` if the transaction was not acknowledged, or if the deadline passed before its result.
    pub result: Option<ResultCode>,
}

/// An outcome that is reported later, through [`Client::revalidate_outcome`].
#[derive(Clone, Copy, Debug)]
pub struct VersionedOutcome {
    pub outcome: Outcome,
    restore_count: u64,
}

#[derive(Clone, Copy, Debug)]
enum Progress {
    Started,
    Acknowledged(SubmitStatus),
    Finished(Outcome),
}

struct CallState {
    progress: Progress,
    /// How many restores precede the latest status.
    restore_count: u64,
    waker: Option<Waker>,
    /// Whether the [`Submission`] was dropped before its call finished.
    is_detached: bool,
}

/// One element per call, indexed by its tag. An element is reused once its call has finished and its
/// [`Submission`] is dropped.
#[derive(Default)]
struct Registry {
    calls: Vec<CallState>,
    free_indexes: Vec<usize>,
    /// Whether no further event will arrive.
    is_closed: bool,
}

impl Registry {
    fn insert_call(&mut self) -> usize {
        let call = CallState {
            progress: Progress::Started,
            restore_count: 0,
            waker: None,
            is_detached: false,
        };
        let Some(index) = self.free_indexes.pop() else {
            self.calls.push(call);
            return self.calls.len() - 1;
        };
        self.calls[index] = call;
        index
    }

    /// Applies `event`, and returns the waker of the task that waits for its call.
    fn record_event(&mut self, event: Event, restore_count: u64) -> Option<Waker> {
        let (Event::Status { tag, .. } | Event::Result { tag, .. }) = event;
        let call = &mut self.calls[tag as usize];
        apply_event(&mut call.progress, event);
        if matches!(event, Event::Status { .. }) {
            call.restore_count = restore_count;
        }
        if call.is_detached && matches!(call.progress, Progress::Finished(_)) {
            self.free_indexes.push(tag as usize);
        }
        call.waker.take()
    }
}

#[derive(Clone, Default)]
struct SharedRegistry(Arc<Mutex<Registry>>);

impl SharedRegistry {
    fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.0.lock().expect("no code panics while it holds the registry")
    }
}

/// Submits transactions and gives each a future. It takes more locks per transaction than
/// [`open_pipeline`]. Clones share one pipeline.
#[derive(Clone)]
pub struct Client {
    submitter: Submitter,
    registry: SharedRegistry,
}

impl Client {
    /// Spawns the client's tasks on the current tokio runtime, and waits for a gateway connection.
    pub async fn connect(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
        options: ClientOptions,
    ) -> Result<Client, ClientError> {
        let (submitter, receiver) = open_pipeline(config, credentials, options)?;
        submitter.get_pipeline().lock_state().restore_policy = RestorePolicy::RepeatCalls;
        submitter.wait_until_connected().await?;
        let registry = SharedRegistry::default();
        tokio::spawn(dispatch_events(receiver, DispatchGuard(registry.clone())));
        Ok(Client { submitter, registry })
    }

    /// Starts a call, after waiting for memory. Store `id` first: only a retry under the same ID
    /// is deduplicated. Dropping the returned value does not cancel the call; dropping the future
    /// of [`Submission::wait_for_outcome`] does.
    pub async fn submit(&self, id: &[u8], payload: &[u8]) -> Result<Submission, ClientError> {
        let index = self.registry.lock_registry().insert_call();
        let mut submission = Submission {
            index,
            has_call: false,
            sequence: None,
            cancels_on_drop: false,
            registry: self.registry.clone(),
            pipeline: self.submitter.get_pipeline(),
        };
        submission.sequence = self.submitter.submit_call(index as u64, id, payload).await?;
        submission.has_call = true;
        Ok(submission)
    }

    /// Returns the outcome of a call of this client, or `Unknown` if the client has since learned of
    /// a restore, which may have discarded its position.
    pub fn revalidate_outcome(&self, versioned: VersionedOutcome) -> Outcome {
        let VersionedOutcome { outcome, restore_count } = versioned;
        let is_stale = outcome.status.get_position().is_some()
            && restore_count < self.submitter.get_pipeline().lock_state().restore_count;
        if is_stale { Outcome { status: SubmitStatus::Unknown, result: None } } else { outcome }
    }

    /// Returns whether the pipeline has stopped, as after a rejection. Only a new client can submit.
    pub fn is_stopped(&self) -> bool {
        self.submitter.get_stop_reason().is_some()
    }

    /// Closes the sessions with gateways, unless a call is unfinished. The next call reconnects.
    pub fn release_connections(&self) {
        self.submitter.get_pipeline().release_connections();
    }

    /// See [`Submitter::has_credit`].
    pub fn has_credit(&self) -> bool {
        self.submitter.has_credit()
    }
}

/// Releases the waiting submissions if the dispatch task is dropped with its runtime.
struct DispatchGuard(SharedRegistry);

impl Drop for DispatchGuard {
    fn drop(&mut self) {
        let mut registry = self.0.lock_registry();
        registry.is_closed = true;
        let wakers: Vec<_> =
            registry.calls.iter_mut().filter_map(|call| call.waker.take()).collect();
        drop(registry);
        wakers.into_iter().for_each(Waker::wake);
    }
}

async fn dispatch_events(mut receiver: EventReceiver, guard: DispatchGuard) {
    let (mut events, mut wakers) = (Vec::new(), Vec::new());
    // A pipeline that fails ends every call first, and returns its error to the next `submit`.
    while let Ok(1..) = receiver.receive(&mut events).await {
        let mut registry = guard.0.lock_registry();
        wakers.extend(
            events
                .drain(..)
                .filter_map(|event| registry.record_event(event, receiver.restore_count)),
        );
        drop(registry);
        wakers.drain(..).for_each(Waker::wake);
    }
}

fn apply_event(progress: &mut Progress, event: Event) {
    *progress = match (event, &*progress) {
        (Event::Status { status, .. }, _) if status.is_acknowledged() => {
            Progress::Acknowledged(status)
        }
        (Event::Status { status, .. }, _) => Progress::Finished(Outcome { status, result: None }),
        (Event::Result { result, .. }, &Progress::Acknowledged(status)) => {
            Progress::Finished(Outcome { status, result })
        }
        (Event::Result { .. }, _) => unreachable!("{event:?} follows {progress:?}"),
    };
}

/// One call of a [`Client`].
pub struct Submission {
    index: usize,
    /// False until the pipeline has accepted the call.
    has_call: bool,
    sequence: Option<u64>,
    cancels_on_drop: bool,
    registry: SharedRegistry,
    pipeline: Arc<SharedPipeline>,
}

impl Submission {
    /// Waits for the acknowledgement, or for the status that ends the call without one.
    pub async fn wait_for_status(&mut self) -> SubmitStatus {
        self.wait_for_progress(false).await.outcome.status
    }

    /// Waits for the status and, after an acknowledgement, for the state machine's result.
    ///
    /// Dropping the future cancels the call: an attempt in flight may still be recorded, and no
    /// further one is sent.
    pub fn wait_for_outcome(self) -> impl Future<Output = Outcome> + Send {
        let future = self.wait_for_versioned_outcome();
        async move { future.await.outcome }
    }

    /// Does what `wait_for_outcome` does, for a caller that reports the outcomes of a batch together.
    pub fn wait_for_versioned_outcome(mut self) -> impl Future<Output = VersionedOutcome> + Send {
        self.cancels_on_drop = true;
        async move { self.wait_for_progress(true).await }
    }

    async fn wait_for_progress(&mut self, needs_result: bool) -> VersionedOutcome {
        poll_fn(|context| {
            let Registry { calls, is_closed, .. } = &mut *self.registry.lock_registry();
            let call = &mut calls[self.index];
            let (status, result) = match call.progress {
                Progress::Finished(Outcome { status, result }) => (status, result),
                Progress::Acknowledged(status) if *is_closed || !needs_result => (status, None),
                Progress::Started if *is_closed => (SubmitStatus::Unknown, None),
                Progress::Started | Progress::Acknowledged(_) => {
                    call.waker = Some(context.waker().clone());
                    return Poll::Pending;
                }
            };
            let outcome = Outcome { status, result };
            Poll::Ready(VersionedOutcome { outcome, restore_count: call.restore_count })
        })
        .await
    }
}

impl Drop for Submission {
    fn drop(&mut self) {
        let mut registry = self.registry.lock_registry();
        let Registry { calls, free_indexes, .. } = &mut *registry;
        let call = &mut calls[self.index];
        call.is_detached = self.has_call && !matches!(call.progress, Progress::Finished(_));
        if !call.is_detached {
            return free_indexes.push(self.index);
        }
        drop(registry);
        if let Some(sequence) = self.sequence.filter(|_| self.cancels_on_drop) {
            self.pipeline.cancel_call(sequence);
        }
    }
}
