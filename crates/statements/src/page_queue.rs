//! The statement queries of a replica, from their arrival to their answer.
//!
//! A query waits until the indexer has reached its position, and then for one of a few *slots*. Only
//! with a slot does it cost time, or more memory than its request. Clients get the slots in turns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lanecast_protocol::{ClientId, Position, QueryError, QueryReporter};

use crate::page_reader::PageQuery;
use crate::workers::AnswerSender;

/// The most queries, in all and for one client.
const REQUEST_COUNT_MAX: usize = 4096;
const CLIENT_REQUEST_COUNT_MAX: usize = 64;
pub(crate) const SLOT_COUNT: usize = 16;
const CLIENT_SLOT_COUNT_MAX: usize = 2;
/// For this long, the progress of other queries counts as that of a waiting one. A turn of all clients
/// is shorter unless this replica is slow, and then the query should time out and go to another.
const WAIT_DURATION_MAX: Duration = Duration::from_secs(6);

pub(crate) struct PageRequest {
    pub client_id: ClientId,
    /// The statements end before this position, although the indexer may have passed it.
    pub end_position: Position,
    pub query: PageQuery,
    pub answer: AnswerSender,
    pub reporter: QueryReporter,
}

impl PageRequest {
    fn refuse_query(self, message: &str) {
        self.answer.send(Err(QueryError::Unavailable(message.to_owned()))).ok();
    }
}

struct QueueEntry {
    client_id: ClientId,
    reporter: QueryReporter,
    arrival_time: Instant,
    /// Whether the indexer has reached the position of the request.
    is_indexed: bool,
    /// Absent once it has a slot.
    request: Option<PageRequest>,
}

#[derive(Default)]
struct QueueState {
    /// By request ID.
    entries: BTreeMap<u64, QueueEntry>,
    request_count: u64,
    /// The number of each client's last turn. There is at most one per client certificate.
    last_turns: BTreeMap<ClientId, u64>,
    turn_count: u64,
    failure: Option<String>,
}

impl QueueState {
    fn remove_abandoned_requests(&mut self) {
        self.entries.retain(|_, entry| entry.request.is_none() || !entry.reporter.is_abandoned());
    }

    /// Refuses the requests without a slot that `is_selected` accepts.
    fn refuse_requests(&mut self, message: &str, is_selected: impl Fn(&QueueEntry) -> bool) {
        let entries =
            self.entries.extract_if(.., |_, entry| entry.request.is_some() && is_selected(entry));
        entries
            .flat_map(|(_, entry)| entry.request)
            .for_each(|request| request.refuse_query(message));
    }
}

#[derive(Default)]
pub(crate) struct PageQueue(Mutex<QueueState>);

impl PageQueue {
    /// Returns the ID of `request`, unless it is refused.
    pub fn push_request(&self, now: Instant, request: PageRequest) -> Option<u64> {
        let (mut state, client_id) = (self.lock_state(), request.client_id);
        state.remove_abandoned_requests();
        let own_count = state.entries.values().filter(|entry| entry.client_id == client_id).count();
        if let Some(message) = &state.failure {
            request.refuse_query(message);
            return None;
        }
        if state.entries.len() >= REQUEST_COUNT_MAX || own_count >= CLIENT_REQUEST_COUNT_MAX {
            request.refuse_query(&format!(
                "the replica queues {REQUEST_COUNT_MAX} statement queries, and \
                 {CLIENT_REQUEST_COUNT_MAX} for one client"
            ));
            return None;
        }
        let (request_id, reporter) = (state.request_count, request.reporter.clone());
        state.request_count += 1;
        let request = Some(request);
        let entry =
            QueueEntry { client_id, reporter, arrival_time: now, is_indexed: false, request };
        state.entries.insert(request_id, entry);
        Some(request_id)
    }

    /// Records that the indexer has reached the position of a request.
    pub fn mark_indexed(&self, request_id: u64) {
        self.lock_state().entries.entry(request_id).and_modify(|entry| entry.is_indexed = true);
    }

    /// Gives a free slot to the oldest indexed request of the client whose last turn is the earliest, and
    /// returns that request with its ID. Call it once after each `mark_indexed` and each `release_slot`.
    pub fn assign_slot(&self) -> Option<(u64, PageRequest)> {
        let state = &mut *self.lock_state();
        state.remove_abandoned_requests();
        let holders = state.entries.values().filter(|entry| entry.request.is_none());
        let holders = Vec::from_iter(holders.map(|entry| entry.client_id));
        let has_free_slot = |client_id| {
            holders.len() < SLOT_COUNT
                && holders.iter().filter(|&&other| other == client_id).count()
                    < CLIENT_SLOT_COUNT_MAX
        };
        let (&request_id, entry) = (state.entries.iter_mut())
            .filter(|(_, entry)| entry.is_indexed && entry.request.is_some())
            .filter(|(_, entry)| has_free_slot(entry.client_id))
            .min_by_key(|(_, entry)| state.last_turns.get(&entry.client_id))?;
        state.turn_count += 1;
        state.last_turns.insert(entry.client_id, state.turn_count);
        Some((request_id, entry.request.take()?))
    }

    pub fn release_slot(&self, request_id: u64) {
        self.lock_state().entries.remove(&request_id);
    }

    /// Reports the progress of a reader thread to the requests that wait for the reader threads alone.
    pub fn report_progress(&self, now: Instant) {
        let state = self.lock_state();
        let is_due =
            |entry: &&QueueEntry| entry.is_indexed && now < entry.arrival_time + WAIT_DURATION_MAX;
        state.entries.values().filter(is_due).for_each(|entry| entry.reporter.report_progress());
    }

    /// Returns the number of clients that have a request.
    pub fn count_clients(&self) -> usize {
        BTreeSet::from_iter(self.lock_state().entries.values().map(|entry| entry.client_id)).len()
    }

    /// Refuses the indexed requests without a slot, because the indexer leaves the order that they were made in.
    pub fn refuse_indexed_requests(&self) {
        let message = "the replica has replaced its state";
        self.lock_state().refuse_requests(message, |entry| entry.is_indexed);
    }

    /// A `failure` is the message with which the requests without a slot, and all later ones, are refused.
    pub fn set_failure(&self, failure: Option<String>) {
        let mut state = self.lock_state();
        failure.iter().for_each(|message| state.refuse_requests(message, |_| true));
        state.failure = failure;
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use lanecast_ledger::{AccountId, StatementQuery};
    use lanecast_protocol::{DeferredAnswer, QueryMonitor};

    use super::*;

    struct TestRequest {
        request_id: Option<u64>,
        monitor: QueryMonitor,
        answer: DeferredAnswer,
    }

    fn push_request(queue: &PageQueue, now: Instant, client: usize) -> TestRequest {
        let ((answer, receiver), monitor) = (channel(), QueryMonitor::default());
        let query = StatementQuery::new(AccountId(0));
        let request = PageRequest {
            client_id: ClientId(client as u32),
            end_position: Position(0),
            query: PageQuery::Single { query, is_first_version: false },
            answer,
            reporter: monitor.create_reporter(),
        };
        TestRequest { request_id: queue.push_request(now, request), monitor, answer: receiver }
    }

    fn push_indexed_request(queue: &PageQueue, now: Instant, client: usize) -> TestRequest {
        let request = push_request(queue, now, client);
        queue.mark_indexed(request.request_id.unwrap());
        request
    }

    fn assign_slots(queue: &PageQueue) -> Vec<u64> {
        std::iter::from_fn(|| queue.assign_slot()).map(|(request_id, _)| request_id).collect()
    }

    #[test]
    fn backlog_of_one_client_is_bounded_and_delays_no_other() {
        let (queue, now) = (PageQueue::default(), Instant::now());
        let _backlog =
            [(); CLIENT_REQUEST_COUNT_MAX].map(|()| push_indexed_request(&queue, now, 1));
        let refusal = push_request(&queue, now, 1).answer.try_recv();
        assert!(matches!(refusal, Ok(Err(QueryError::Unavailable(_)))), "{refusal:?}");
        assert_eq!(assign_slots(&queue), [0, 1]);
        let other = push_indexed_request(&queue, now, 2);
        queue.release_slot(0);
        assert_eq!(assign_slots(&queue), [other.request_id.unwrap(), 2]);
    }

    #[test]
    fn clients_take_turns_and_abandoned_requests_get_none() {
        let (queue, now) = (PageQueue::default(), Instant::now());
        let clients = (0..20).flat_map(|client| [client; 2]);
        let mut requests =
            Vec::from_iter(clients.map(|client| push_indexed_request(&queue, now, client)));
        let first_turn = assign_slots(&queue);
        assert_eq!(first_turn, Vec::from_iter((0..32).step_by(2)));
        requests.drain(34..38);
        first_turn[..4].iter().for_each(|&request_id| queue.release_slot(request_id));
        assert_eq!(assign_slots(&queue), [32, 38, 1, 3]);
    }

    #[test]
    fn progress_counts_only_for_indexed_requests_within_their_wait_limit() {
        let (queue, now) = (PageQueue::default(), Instant::now());
        let requests = [push_indexed_request(&queue, now, 1), push_request(&queue, now, 2)];
        let take_progress = || requests.each_ref().map(|request| request.monitor.take_progress());
        queue.report_progress(now + WAIT_DURATION_MAX / 2);
        assert_eq!(take_progress(), [true, false]);
        queue.report_progress(now + WAIT_DURATION_MAX);
        assert_eq!(take_progress(), [false, false]);
    }

    #[test]
    fn replaced_state_refuses_only_the_requests_of_the_earlier_one() {
        let (queue, now) = (PageQueue::default(), Instant::now());
        let (earlier, later) = (push_indexed_request(&queue, now, 1), push_request(&queue, now, 2));
        queue.refuse_indexed_requests();
        assert!(matches!(earlier.answer.try_recv(), Ok(Err(QueryError::Unavailable(_)))));
        assert_eq!(assign_slots(&queue), []);
        queue.mark_indexed(later.request_id.unwrap());
        assert_eq!(assign_slots(&queue), [1]);
    }
}
