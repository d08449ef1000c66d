//! The threads of the statements, and the bounded queues to them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use lanecast_protocol::{
    BackfillRequest, ClusterConfig, DeferredAnswer, HistoryBatch, Position, QueryError,
};

use crate::StatementOptions;
use crate::backfill::Backfill;
use crate::balances::Balances;
use crate::catalog::Catalog;
use crate::indexer::Indexer;
use crate::page_queue::{PageQueue, PageRequest};
use crate::page_workers::{PageRead, spawn_readers};
use crate::read_back::ReadBack;
use crate::retry::{RETRY_INTERVAL_MAX, RetryLoop, Stopped};
use crate::scrubber::Scrubber;
use crate::transfer::build_reply;
use crate::verification::VerificationQuery;

/// Apply waits for the indexer beyond this. It holds a second of the peak rate, for which the segment
/// of an interest run can occupy the indexer.
const QUEUED_BYTES_MAX: usize = 384 << 20;
/// What a batch counts besides its records.
const BATCH_OVERHEAD_BYTES: usize = 256;
/// Batches are passed on in groups of this size, since each wake-up of the indexer costs a system call.
const GROUP_BYTES: usize = 1 << 20;
/// A small batch keeps the receive buffer that it arrived in, so groups are limited by count too.
const GROUP_TASK_COUNT: usize = 256;

/// The interval at which a thread looks for work, and for the request to stop.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Further requests of peers are dropped.
const PEER_REQUEST_COUNT_MAX: usize = 8;

pub(crate) type AnswerSender = Sender<Result<Vec<u8>, QueryError>>;

/// A request that needs only the catalog.
pub(crate) enum PeerRequest {
    Chunk(Vec<u8>),
    Verification(VerificationQuery),
}

pub(crate) enum Task {
    /// Sets the flag once the catalog lists the gaps below the position.
    OpenIndex(Position, Arc<ClusterConfig>, Arc<AtomicBool>),
    IndexBatch(HistoryBatch),
    ConfirmPositions(Position),
    DiscardUnconfirmedPositions,
    ReplaceBalances(Balances),
    /// Drops the sender once all earlier batches are durable, or their write has failed.
    StoreOpenSegment(Sender<()>),
    /// Has the ID of a request in the [`PageQueue`].
    ReadPage(Position, u64),
    /// Follows the release of a slot of the [`PageQueue`].
    AssignSlot,
}

/// Tasks, and their size.
type TaskGroup = (Vec<Task>, usize);

pub(crate) struct Workers {
    groups: Option<Arc<Sender<TaskGroup>>>,
    finished_sizes: Receiver<usize>,
    queued_bytes: usize,
    group: Vec<Task>,
    group_bytes: usize,
    peer_requests: Option<SyncSender<(PeerRequest, AnswerSender)>>,
    pub backfill_requests: Receiver<BackfillRequest>,
    pub read_back: Arc<ReadBack>,
    page_queue: Arc<PageQueue>,
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    readers: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn spawn(catalog: Arc<Catalog>, options: StatementOptions) -> io::Result<Workers> {
        let mut indexer = Indexer::new(catalog.clone(), options);
        let ((requests, backfill_requests), is_stopped) = (channel(), Arc::<AtomicBool>::default());
        let backfill = Backfill {
            catalog: catalog.clone(),
            options,
            requests,
            is_stopped: is_stopped.clone(),
            chunk_timeout: Default::default(),
        };
        let (peer_requests, peer_receiver) =
            sync_channel::<(PeerRequest, AnswerSender)>(PEER_REQUEST_COUNT_MAX);
        let scrubber = Arc::new(Scrubber::new(catalog.clone(), is_stopped.clone()));
        let run_scrubber = {
            let scrubber = scrubber.clone();
            move || scrubber.run_until_stopped()
        };
        let read_back = Arc::<ReadBack>::default();
        let run_read_back = {
            let (read_back, catalog) = (read_back.clone(), catalog.clone());
            let is_stopped = is_stopped.clone();
            move || read_back.run_until_stopped(&catalog, &is_stopped)
        };
        let donor_read_back = read_back.clone();
        let run_donor = move || {
            for (request, answer) in peer_receiver {
                let reply = match request {
                    PeerRequest::Chunk(request) => {
                        Ok(build_reply(&catalog, &request, donor_read_back.has_request()))
                    }
                    PeerRequest::Verification(query) => {
                        scrubber.answer_query(query).map(|status| status.encode())
                    }
                };
                answer.send(reply).ok();
            }
        };
        let (groups, group_receiver) = channel::<TaskGroup>();
        let groups = Arc::new(groups);
        let (size_sender, finished_sizes) = channel();
        let page_queue = Arc::<PageQueue>::default();
        let weak_groups = Arc::downgrade(&groups);
        let (reads, readers) = spawn_readers(&page_queue, move || {
            weak_groups.upgrade().and_then(|groups| groups.send((vec![Task::AssignSlot], 0)).ok());
        })?;
        let retry_loop =
            RetryLoop { is_stopped: is_stopped.clone(), page_queue: page_queue.clone() };
        let run_indexer = move || {
            let (mut next_retry, mut next_position) = (Instant::now(), Position(0));
            loop {
                match group_receiver.recv_timeout(RETRY_INTERVAL_MAX) {
                    Ok((tasks, group_bytes)) => {
                        for task in tasks {
                            let Ok(()) = run_task(
                                task,
                                &mut indexer,
                                &mut next_position,
                                &retry_loop,
                                &reads,
                            ) else {
                                return;
                            };
                        }
                        size_sender.send(group_bytes).ok();
                    }
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return indexer.retry_failed_store(),
                }
                if Instant::now() >= next_retry {
                    indexer.retry_failed_store();
                    next_retry = Instant::now() + RETRY_INTERVAL_MAX;
                }
            }
        };
        let threads = vec![
            thread::Builder::new().name("statement-index".to_owned()).spawn(run_indexer)?,
            thread::Builder::new().name("statement-donor".to_owned()).spawn(run_donor)?,
            thread::Builder::new().name("statement-scrub".to_owned()).spawn(run_scrubber)?,
            thread::Builder::new().name("statement-check".to_owned()).spawn(run_read_back)?,
            thread::Builder::new()
                .name("statement-fill".to_owned())
                .spawn(|| backfill.run_until_stopped())?,
        ];
        Ok(Workers {
            groups: Some(groups),
            finished_sizes,
            queued_bytes: 0,
            group: Vec::new(),
            group_bytes: 0,
            peer_requests: Some(peer_requests),
            backfill_requests,
            read_back,
            page_queue,
            is_stopped,
            threads,
            readers,
        })
    }

    /// Returns `None` if too many requests wait.
    pub fn submit_peer_request(&self, request: PeerRequest) -> Option<DeferredAnswer> {
        let (answer, receiver) = channel();
        self.peer_requests.as_ref()?.try_send((request, answer)).ok().map(|()| receiver)
    }

    /// The `end_position` of `request` must be that of the next batch.
    pub fn submit_page_request(&mut self, request: PageRequest) {
        assert!(!self.readers.iter().any(JoinHandle::is_finished), "a reader has panicked");
        let position = request.end_position;
        if let Some(request_id) = self.page_queue.push_request(Instant::now(), request) {
            self.submit_task(Task::ReadPage(position, request_id));
        }
    }

    /// Tasks run in order. Only a batch may wait for later tasks.
    pub fn submit_task(&mut self, task: Task) {
        self.group_bytes += match &task {
            Task::IndexBatch(HistoryBatch { batch, .. }) => {
                batch.as_bytes().len() + BATCH_OVERHEAD_BYTES
            }
            _ => 0,
        };
        let is_batch = matches!(task, Task::IndexBatch(_));
        self.group.push(task);
        if is_batch && self.group_bytes < GROUP_BYTES && self.group.len() < GROUP_TASK_COUNT {
            return;
        }
        self.queued_bytes += self.group_bytes;
        let group = (std::mem::take(&mut self.group), std::mem::take(&mut self.group_bytes));
        self.groups
            .as_ref()
            .expect("only drop takes it")
            .send(group)
            .expect("the indexer has panicked");
        self.queued_bytes -= self.finished_sizes.try_iter().sum::<usize>();
        while self.queued_bytes > QUEUED_BYTES_MAX {
            self.queued_bytes -= self.finished_sizes.recv().expect("the indexer has panicked");
        }
    }
}

impl Drop for Workers {
    /// Waits for the threads, so that the directory can be opened again.
    fn drop(&mut self) {
        (self.groups, self.peer_requests) = (None, None);
        self.is_stopped.store(true, Ordering::Relaxed);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).chain(self.readers.drain(..)).for_each(|thread| _ = thread.join());
    }
}

/// `next_position` is that of the next batch, as long as a request in the [`PageQueue`] is indexed.
fn run_task(
    task: Task,
    indexer: &mut Indexer,
    next_position: &mut Position,
    retry_loop: &RetryLoop,
    reads: &Sender<PageRead>,
) -> Result<(), Stopped> {
    let page_queue = &retry_loop.page_queue;
    let assign_slot = |indexer: &mut Indexer, position| {
        if let Some((request_id, request)) = page_queue.assign_slot() {
            let view = indexer.build_view(request.query.get_accounts(), position);
            reads.send((request_id, request, view)).expect("the readers have panicked");
        }
    };
    match task {
        Task::OpenIndex(position, config, is_open) => {
            page_queue.refuse_indexed_requests();
            retry_loop.run_operation(|| indexer.open_index(position, &config))?;
            is_open.store(true, Ordering::Release);
        }
        Task::IndexBatch(HistoryBatch { first_position, time, batch, results }) => {
            retry_loop.run_operation(|| indexer.load_directory(first_position, None))?;
            batch.assert_intact();
            indexer.index_transactions(first_position, time, batch.iter().zip(&results));
            *next_position = Position(first_position.0 + results.len() as u64);
        }
        Task::ConfirmPositions(end) => indexer.confirm_positions(end),
        Task::DiscardUnconfirmedPositions => {
            retry_loop.run_operation(|| indexer.discard_unconfirmed_positions())?;
        }
        Task::ReplaceBalances(balances) => {
            page_queue.refuse_indexed_requests();
            indexer.replace_balances(balances);
        }
        Task::StoreOpenSegment(_completion) => indexer.store_open_segment(),
        Task::ReadPage(position, request_id) => {
            retry_loop.run_operation(|| indexer.load_directory(position, None))?;
            *next_position = position;
            page_queue.mark_indexed(request_id);
            assign_slot(indexer, position);
        }
        Task::AssignSlot => assign_slot(indexer, *next_position),
    }
    Ok(())
}
