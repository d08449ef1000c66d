//! The threads that read the pages of the queries with a slot.

use std::cell::Cell;
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use lanecast_protocol::{QueryError, QueryReporter};

use crate::page_queue::{PageQueue, PageRequest, SLOT_COUNT};
use crate::page_reader::AccountView;

/// The readers get half of the CPUs, within these bounds.
const THREAD_COUNT_MIN: usize = 2;
const THREAD_COUNT_MAX: usize = 4;
/// A query reports progress after this much work. On a disk that reads less within the replica's timeout, it
/// times out, and its client asks another replica.
const PROGRESS_BYTES: usize = 8 << 20;

/// A request with its ID, and the state that it is answered from.
pub(crate) type PageRead = (u64, PageRequest, AccountView);

/// Counts the work of one query, to report its progress and to stop it once it is abandoned.
pub(crate) struct ReadMeter<'a> {
    queue: &'a PageQueue,
    reporter: &'a QueryReporter,
    unreported_bytes: Cell<usize>,
    /// The query's limits are divided by this, so that a turn of many clients is no longer than that of a few.
    pub limit_divisor: usize,
}

impl ReadMeter<'_> {
    /// Fails if nobody waits for the answer.
    pub fn record_work(&self, byte_count: usize) -> Result<(), QueryError> {
        self.unreported_bytes.update(|bytes| bytes + byte_count);
        if self.unreported_bytes.get() >= PROGRESS_BYTES {
            self.unreported_bytes.set(0);
            self.reporter.report_progress();
            self.queue.report_progress(Instant::now());
        }
        match self.reporter.is_abandoned() {
            true => Err(QueryError::Unavailable("the query is abandoned".to_owned())),
            false => Ok(()),
        }
    }
}

/// Starts the threads, which call `handle_free_slot` after each query, and end once the sender is dropped.
pub(crate) fn spawn_readers(
    queue: &Arc<PageQueue>,
    handle_free_slot: impl Fn() + Clone + Send + 'static,
) -> io::Result<(Sender<PageRead>, Vec<JoinHandle<()>>)> {
    let (sender, receiver) = channel();
    let receiver = Arc::new(Mutex::new(receiver));
    let cpu_count = thread::available_parallelism().map_or(1, usize::from);
    let threads = (0..(cpu_count / 2).clamp(THREAD_COUNT_MIN, THREAD_COUNT_MAX)).map(|_| {
        let (queue, receiver, handle_free_slot) =
            (queue.clone(), receiver.clone(), handle_free_slot.clone());
        thread::Builder::new().name("statement-read".to_owned()).spawn(move || {
            while let Some(read) = receive_read(&receiver) {
                answer_request(&queue, read);
                handle_free_slot();
            }
        })
    });
    Ok((sender, threads.collect::<io::Result<_>>()?))
}

fn receive_read(receiver: &Mutex<Receiver<PageRead>>) -> Option<PageRead> {
    receiver.lock().expect("no holder of the lock panics").recv().ok()
}

fn answer_request(queue: &PageQueue, (request_id, request, mut view): PageRead) {
    let meter = ReadMeter {
        queue,
        reporter: &request.reporter,
        unreported_bytes: Cell::new(0),
        limit_divisor: queue.count_clients().div_ceil(SLOT_COUNT),
    };
    let answer = view.answer_query(&request.query, request.end_position, &meter);
    queue.release_slot(request_id);
    if !request.reporter.is_abandoned() {
        queue.report_progress(Instant::now());
    }
    // The query may have timed out.
    request.answer.send(answer).ok();
}
