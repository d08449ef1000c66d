//! The statement queries that wait for the indexer. Their permits bound their number.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use lanecast_protocol::QueryError;

use crate::workers::PageRequest;

#[derive(Default)]
struct QueueState {
    requests: BTreeMap<u64, PageRequest>,
    request_count: u64,
    failure: Option<String>,
}

#[derive(Default)]
pub(crate) struct PageQueue(Mutex<QueueState>);

impl PageQueue {
    /// Returns the ID of `request`, unless it is refused.
    pub fn push_request(&self, request: PageRequest) -> Option<u64> {
        let mut state = self.lock_state();
        if let Some(message) = &state.failure {
            request.send_answer(Err(QueryError::Unavailable(message.clone())));
            return None;
        }
        let request_id = state.request_count;
        state.request_count += 1;
        state.requests.insert(request_id, request);
        Some(request_id)
    }

    /// Returns `None` if the request has been refused.
    pub fn take_request(&self, request_id: u64) -> Option<PageRequest> {
        self.lock_state().requests.remove(&request_id)
    }

    /// A `failure` is the message with which the waiting requests, and all later ones, are refused.
    pub fn set_failure(&self, failure: Option<String>) {
        let mut state = self.lock_state();
        while let Some(message) = &failure
            && let Some((_, request)) = state.requests.pop_first()
        {
            request.send_answer(Err(QueryError::Unavailable(message.clone())));
        }
        state.failure = failure;
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
