//! One future per transaction, on top of a pipeline.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_protocol::{ClusterConfig, ResultCode, SubmitStatus};
use lanecast_transport::ClientCredentials;
use tokio::sync::watch;

use crate::{ClientError, ClientOptions, Event, EventReceiver, Submitter, open_pipeline};

/// What is known about a transaction when its call ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub status: SubmitStatus,
    /// `None` if the transaction was not acknowledged, or if the deadline passed before its result.
    pub result: Option<ResultCode>,
}

#[derive(Clone, Copy, Debug)]
enum Progress {
    Started,
    Acknowledged(SubmitStatus),
    Finished(Outcome),
}

/// The submissions that someone may still wait for.
#[derive(Default)]
struct Registry {
    next_tag: u64,
    senders: HashMap<u64, watch::Sender<Progress>>,
}

#[derive(Clone, Default)]
struct SharedRegistry(Arc<Mutex<Registry>>);

impl SharedRegistry {
    fn lock_registry(&self) -> MutexGuard<'_, Registry> {
        self.0.lock().expect("no code panics while it holds the registry")
    }
}

/// Submits transactions and gives each a future. It allocates per transaction, unlike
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
        submitter.wait_until_connected().await?;
        let registry = SharedRegistry::default();
        tokio::spawn(dispatch_events(receiver, DispatchGuard(registry.clone())));
        Ok(Client { submitter, registry })
    }

    /// Starts a call, after waiting for memory. Store `id` first: only a retry under the same ID
    /// is deduplicated. Dropping the returned value does not cancel the call.
    pub async fn submit(&self, id: &[u8], payload: &[u8]) -> Result<Submission, ClientError> {
        let (sender, progress) = watch::channel(Progress::Started);
        let tag = {
            let mut registry = self.registry.lock_registry();
            registry.next_tag += 1;
            let tag = registry.next_tag;
            registry.senders.insert(tag, sender);
            tag
        };
        let submission = Submission { tag, progress, registry: self.registry.clone() };
        self.submitter.submit(tag, id, payload).await?;
        Ok(submission)
    }
}

/// Releases the waiting submissions if the dispatch task is dropped with its runtime.
struct DispatchGuard(SharedRegistry);

impl Drop for DispatchGuard {
    fn drop(&mut self) {
        self.0.lock_registry().senders.clear();
    }
}

async fn dispatch_events(mut receiver: EventReceiver, guard: DispatchGuard) {
    let mut events = Vec::new();
    // A pipeline that fails ends every call first, and returns its error to the next `submit`.
    while let Ok(1..) = receiver.receive(&mut events).await {
        let registry = guard.0.lock_registry();
        for event in events.drain(..) {
            let (Event::Status { tag, .. } | Event::Result { tag, .. }) = event;
            if let Some(sender) = registry.senders.get(&tag) {
                sender.send_modify(|progress| apply_event(progress, event));
            }
        }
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
    tag: u64,
    progress: watch::Receiver<Progress>,
    registry: SharedRegistry,
}

impl Submission {
    /// Waits for the acknowledgement, or for the status that ends the call without one.
    pub async fn wait_for_status(&mut self) -> SubmitStatus {
        loop {
            match *self.progress.borrow_and_update() {
                Progress::Acknowledged(status) => return status,
                Progress::Finished(outcome) => return outcome.status,
                Progress::Started => {}
            }
            if self.progress.changed().await.is_err() {
                return SubmitStatus::Unknown;
            }
        }
    }

    /// Waits for the status and, after an acknowledgement, for the state machine's result.
    pub async fn wait_for_outcome(mut self) -> Outcome {
        let status = self.wait_for_status().await;
        let progress = self.progress.wait_for(|it| matches!(it, Progress::Finished(_))).await;
        match progress.as_deref() {
            Ok(&Progress::Finished(outcome)) => outcome,
            Ok(_) | Err(_) => Outcome { status, result: None },
        }
    }
}

impl Drop for Submission {
    fn drop(&mut self) {
        self.registry.lock_registry().senders.remove(&self.tag);
    }
}
