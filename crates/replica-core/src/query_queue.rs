//! The queries of one session that wait for the replica to reach their `min_position`, or are
//! *throttled*: they wait for a rate limit, or for their client to read earlier answers. An answer is
//! then *held* until a peer has confirmed the state that it was read from.
//!
//! Every query gets exactly one response, in the order of the requests. While it is throttled, or another
//! thread reports progress, its session gets receipts, so that the client does not repeat it elsewhere.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::limits::QUERY_RESPONSE_BYTES_MAX;
use lanecast_protocol::{
    ClientId, DeferredAnswer, ErrorKind, Position, QueryError, QueryMonitor, Response,
    StateMachine, Timestamp,
};

use crate::confirmer::Confirmer;
use crate::query_limiter::{QueryLimiter, count_answer_bytes};

/// Each report of progress restarts it.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A third of the shortest silence timeout of a client.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(100);
/// A held answer becomes a refusal after this long, so that its client asks another replica.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_COUNT_MAX: usize = 1024;
const QUERY_BYTES_MAX: usize = 2 << 20;
/// These hold what arrives before a read pause takes effect.
const THROTTLED_QUERY_COUNT_MAX: usize = 8 * QUERY_COUNT_MAX;
const THROTTLED_QUERY_BYTES_MAX: usize = 2 * QUERY_BYTES_MAX;

struct WaitingQuery {
    min_position: Position,
    request: Vec<u8>,
    deadline: Timestamp,
    deferred: Option<DeferredQuery>,
}

/// A query that another thread answers. Dropping it stops that thread's work.
struct DeferredQuery {
    /// The position of the state that it is answered from.
    position: Position,
    answer: DeferredAnswer,
    monitor: QueryMonitor,
}

struct HeldAnswer {
    /// The position of the state that it was read from.
    position: Position,
    response: Response,
    deadline: Timestamp,
}

/// The state from which queries are answered.
pub(crate) struct QueryContext<'a, S> {
    pub state_machine: &'a S,
    pub position: Position,
    pub confirmer: &'a Confirmer,
    /// Whether the replica has applied all that was ordered before it started.
    pub is_caught_up: bool,
    /// The reason why this session gets no answers, if there is one.
    pub refusal: Option<&'a str>,
    /// The size of the further answers after which the client must read earlier ones.
    pub free_bytes: usize,
}

pub(crate) struct QueryQueue {
    client_id: ClientId,
    queries: VecDeque<WaitingQuery>,
    request_bytes: usize,
    is_throttled: bool,
    /// Whether a query has been throttled or made progress since the last receipt.
    has_progress: bool,
    /// The earliest time of the next receipt.
    receipt_time: Option<Timestamp>,
    /// The answers to the queries before `queries`.
    held_answers: VecDeque<HeldAnswer>,
    held_bytes: usize,
}

impl QueryQueue {
    pub fn new(client_id: ClientId) -> QueryQueue {
        QueryQueue {
            client_id,
            queries: VecDeque::new(),
            request_bytes: 0,
            is_throttled: false,
            has_progress: false,
            receipt_time: None,
            held_answers: VecDeque::new(),
            held_bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queries.is_empty() && self.held_answers.is_empty()
    }

    /// Refuses the held answers and repeats the deferred ones, since their state has been replaced.
    pub fn discard_answers(&mut self) {
        self.queries.iter_mut().for_each(|query| query.deferred = None);
        self.held_bytes = 0;
        for HeldAnswer { position, response, .. } in &mut self.held_answers {
            *response = build_refusal(*position, "the replica has replaced its state".to_owned());
            self.held_bytes += count_answer_bytes(response);
        }
    }

    /// Returns whether the session should not be read, because many queries wait for a rate limit or
    /// for their client to read.
    pub fn has_throttled_backlog(&self) -> bool {
        self.is_throttled
            && (self.queries.len() > QUERY_COUNT_MAX / 16
                || self.request_bytes > QUERY_BYTES_MAX / 16)
    }

    /// Requires a call of `pop_response` until it returns `None` before the next push.
    pub fn push_query(&mut self, now: Timestamp, min_position: Position, request: Vec<u8>) {
        self.request_bytes += request.len();
        let deadline = now + QUERY_TIMEOUT;
        self.queries.push_back(WaitingQuery { min_position, request, deadline, deferred: None });
    }

    /// Returns whether the session should get a receipt. A query that is answered promptly causes none.
    pub fn poll_receipt(&mut self, now: Timestamp) -> bool {
        let is_due = now >= *self.receipt_time.get_or_insert(now + RECEIPT_INTERVAL)
            && !self.is_empty()
            && std::mem::take(&mut self.has_progress);
        if is_due {
            self.receipt_time = Some(now + RECEIPT_INTERVAL);
        }
        is_due
    }

    /// Returns the next response of the session, if it is due.
    pub fn pop_response(
        &mut self,
        now: Timestamp,
        context: &QueryContext<'_, impl StateMachine>,
        limiter: &mut QueryLimiter,
    ) -> Option<Response> {
        loop {
            if let Some(response) = self.pop_held_answer(now, context) {
                return Some(response);
            }
            let response = self.answer_next_query(now, context, limiter)?;
            self.held_bytes += count_answer_bytes(&response);
            let (position, deadline) = (context.position, now + CONFIRMATION_TIMEOUT);
            self.held_answers.push_back(HeldAnswer { position, response, deadline });
        }
    }

    /// Other errors than `Unavailable` depend on the state, as an unknown account does, and are held too.
    fn pop_held_answer<S>(
        &mut self,
        now: Timestamp,
        context: &QueryContext<'_, S>,
    ) -> Option<Response> {
        let &HeldAnswer { position, ref response, deadline } = self.held_answers.front()?;
        let refusal = if matches!(response, Response::Error { kind: ErrorKind::Unavailable, .. }) {
            None
        } else if let Some(refusal) = context.refusal {
            Some(refusal.to_owned())
        } else if context.confirmer.is_state_confirmed(position) {
            None
        } else if now >= deadline || self.held_answers.len() > THROTTLED_QUERY_COUNT_MAX {
            Some(format!("no other replica has confirmed the state at position={position}"))
        } else {
            return None;
        };
        let response = self.held_answers.pop_front()?.response;
        self.held_bytes -= count_answer_bytes(&response);
        Some(refusal.map_or(response, |message| build_refusal(position, message)))
    }

    /// Returns the response to the oldest query if it can be answered, has timed out, or must be
    /// removed because the queue is over its limits. A throttled query has no timeout.
    fn answer_next_query(
        &mut self,
        now: Timestamp,
        context: &QueryContext<'_, impl StateMachine>,
        limiter: &mut QueryLimiter,
    ) -> Option<Response> {
        let (query_count, client_id) = (self.queries.len(), self.client_id);
        let query = self.queries.front_mut()?;
        let is_ready = context.is_caught_up && context.position >= query.min_position;
        let is_session_full =
            self.held_bytes >= context.free_bytes || self.held_answers.len() >= QUERY_COUNT_MAX;
        self.is_throttled = is_ready
            && context.refusal.is_none()
            && (is_session_full || !limiter.has_answer_budget(now, client_id));
        self.has_progress |= self.is_throttled;
        if query.deferred.as_ref().is_some_and(|deferred| deferred.monitor.take_progress()) {
            (self.has_progress, query.deadline) = (true, now + QUERY_TIMEOUT);
        }
        let (count_max, bytes_max) = match self.is_throttled {
            true => (THROTTLED_QUERY_COUNT_MAX, THROTTLED_QUERY_BYTES_MAX),
            false => (QUERY_COUNT_MAX, QUERY_BYTES_MAX),
        };
        let refuse_query = |message| build_refusal(context.position, message);
        let response = if let Some(refusal) = context.refusal {
            refuse_query(refusal.to_owned())
        } else if is_ready
            && !self.is_throttled
            && let Some(response) =
                limiter.charge_answer(client_id, || query.poll_response(now, client_id, context))
        {
            response
        } else if query_count > count_max || self.request_bytes > bytes_max {
            refuse_query(format!(
                "the session's waiting queries exceed {count_max} or {bytes_max} bytes"
            ))
        } else if self.is_throttled || now < query.deadline {
            return None;
        } else {
            refuse_query(query.describe_timeout(context))
        };
        self.request_bytes -= self.queries.pop_front()?.request.len();
        Some(response)
    }
}

impl WaitingQuery {
    fn poll_response(
        &mut self,
        now: Timestamp,
        client_id: ClientId,
        context: &QueryContext<'_, impl StateMachine>,
    ) -> Option<Response> {
        let QueryContext { state_machine, position, .. } = *context;
        if self.deferred.is_none() {
            let monitor = QueryMonitor::default();
            let reporter = monitor.create_reporter();
            let Some(answer) =
                state_machine.defer_monitored_query(client_id, position, &self.request, reporter)
            else {
                let answer = state_machine.answer_query(client_id, &self.request);
                return Some(build_response(position, answer));
            };
            // The query may have been throttled until after its deadline.
            self.deadline = self.deadline.max(now + QUERY_TIMEOUT / 2);
            self.deferred = Some(DeferredQuery { position, answer, monitor });
        }
        let DeferredQuery { position, answer, .. } = self.deferred.as_ref()?;
        Some(build_response(*position, answer.try_recv().ok()?))
    }

    fn describe_timeout<S>(&self, context: &QueryContext<'_, S>) -> String {
        let (position, min_position) = (context.position, self.min_position);
        if self.deferred.is_some() {
            format!(
                "the state machine has neither answered nor made progress within {QUERY_TIMEOUT:?}"
            )
        } else if context.is_caught_up {
            format!("the replica is at position={position}, below min_position={min_position}")
        } else {
            format!("the replica is catching up after its start, at position={position}")
        }
    }
}

fn build_refusal(position: Position, message: String) -> Response {
    build_response(position, Err(QueryError::Unavailable(message)))
}

fn build_response(position: Position, answer: Result<Vec<u8>, QueryError>) -> Response {
    let (kind, message) = match answer {
        Ok(response) if response.len() <= QUERY_RESPONSE_BYTES_MAX => {
            return Response::Query { position, response };
        }
        Ok(response) => (
            ErrorKind::Invalid,
            format!("response_bytes={} exceeds {QUERY_RESPONSE_BYTES_MAX}", response.len()),
        ),
        Err(QueryError::Invalid(message)) => (ErrorKind::Invalid, message),
        Err(QueryError::Unauthorized(message)) => (ErrorKind::Unauthorized, message),
        Err(QueryError::Unavailable(message)) => (ErrorKind::Unavailable, message),
        Err(QueryError::HistoryUnavailable { earliest_position, message }) => {
            (ErrorKind::HistoryUnavailable { earliest_position }, message)
        }
    };
    Response::Error { kind, message }
}
