//! Executes requests on threads of their own, so that their sender never waits for the store.

use std::io;
use std::sync::{Arc, Mutex, mpsc};

use lanecast_protocol::ClusterId;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;

use crate::{Archive, ArchiveReply, ArchiveRequest};

/// The threads that encode, hash and encrypt. Files are written by further, blocking threads.
const THREAD_COUNT: usize = 2;
const BLOCKING_THREAD_COUNT_MAX: usize = 16;

struct Target {
    url: String,
    cluster_id: ClusterId,
    /// Each request tries to open the archive until one succeeds.
    archive: OnceCell<Archive>,
    /// The argument of [`Archive::record_statement_revision`], while no call of it is running or has succeeded.
    unrecorded_revision: Mutex<Option<u64>>,
}

impl Target {
    async fn record_statement_revision(&self, archive: &Archive) {
        let lock_revision =
            || self.unrecorded_revision.lock().expect("no holder of the lock panics");
        let Some(revision) = lock_revision().take() else { return };
        if archive.record_statement_revision(revision).await.is_err() {
            *lock_revision() = Some(revision);
        }
    }
}

/// The sender limits the number of its unanswered requests, and with it the queues here.
pub struct ArchiveWorker {
    /// `None` only during `drop`.
    runtime: Option<Runtime>,
    target: Arc<Target>,
    reply_sender: mpsc::Sender<ArchiveReply>,
    replies: mpsc::Receiver<ArchiveReply>,
}

impl ArchiveWorker {
    /// Starts the threads. An archive that cannot be opened fails requests, not this call. A replica that keeps
    /// statements gives the revision of its cluster file.
    pub fn spawn(
        url: &str,
        cluster_id: ClusterId,
        statement_revision: Option<u64>,
    ) -> io::Result<ArchiveWorker> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .max_blocking_threads(BLOCKING_THREAD_COUNT_MAX)
            .thread_name("archive")
            .enable_all()
            .build()?;
        let target = Arc::new(Target {
            url: url.to_owned(),
            cluster_id,
            archive: OnceCell::new(),
            unrecorded_revision: Mutex::new(statement_revision),
        });
        let (reply_sender, replies) = mpsc::channel();
        Ok(ArchiveWorker { runtime: Some(runtime), target, reply_sender, replies })
    }

    pub fn submit_request(&self, request: ArchiveRequest) {
        let (target, reply_sender) = (self.target.clone(), self.reply_sender.clone());
        self.runtime.as_ref().expect("the worker is not dropped").spawn(async move {
            let open_archive = || Archive::open_for_writing(&target.url, list_variables());
            let reply = match target.archive.get_or_try_init(open_archive).await {
                Ok(archive) => {
                    target.record_statement_revision(archive).await;
                    archive.execute_request(target.cluster_id, request).await
                }
                Err(error) => request.build_failure(error),
            };
            // The receiver is gone only while the runtime shuts down.
            _ = reply_sender.send(reply);
        });
    }

    /// Returns the replies that have arrived, without waiting.
    pub fn take_replies(&self) -> impl Iterator<Item = ArchiveReply> {
        self.replies.try_iter()
    }
}

impl Drop for ArchiveWorker {
    /// Does not wait for a store that hangs.
    fn drop(&mut self) {
        self.runtime.take().expect("the worker is dropped once").shutdown_background();
    }
}

/// Returns the variables of the environment that are valid UTF-8.
pub fn list_variables() -> Vec<(String, String)> {
    std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
        .collect()
}
