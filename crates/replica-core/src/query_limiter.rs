//! Limits queries, which run on the thread that applies transactions: each client's requests, and the
//! cost of the answers of each client and of all.
//!
//! A query above a limit waits, and its session is not read meanwhile. A refusal would cost as much
//! as a small query.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClientId, Response, Timestamp, TokenBucket};

const QUERY_BYTES_PER_S: u32 = 8 << 20;
/// What a query counts besides the bytes of its request.
const QUERY_OVERHEAD_BYTES: usize = 512;
/// Shorter pauses are deferred, so that each one saves more than it costs.
const READ_PAUSE_MIN: Duration = Duration::from_millis(10);
/// The *cost* of an answer is its size, or this many bytes per second of CPU time if that is more.
const CPU_COST_PER_S: u32 = 256 << 20;
const CLIENT_COST_PER_S: u32 = CPU_COST_PER_S / 4;
const TOTAL_COST_PER_S: u32 = CPU_COST_PER_S / 2;

#[derive(Default)]
struct ClientBudget {
    requests: TokenBucket,
    answers: TokenBucket,
    /// The sequence number of the client's last answer.
    last_sequence: u64,
}

#[derive(Default)]
pub(crate) struct QueryLimiter {
    /// A budget outlives its client's sessions. There is at most one per client certificate.
    clients: BTreeMap<ClientId, ClientBudget>,
    total_answers: TokenBucket,
    answer_count: u64,
    pub read_cpu_time: Option<fn() -> Duration>,
}

pub(crate) fn count_answer_bytes(response: &Response) -> usize {
    match response {
        Response::Query { response, .. } => response.len(),
        Response::Error { message, .. } => message.len(),
        _ => 0,
    }
}

impl QueryLimiter {
    /// Counts a query. Returns for how long not to read its session, if the client is above its rate.
    pub fn record_query(
        &mut self,
        now: Timestamp,
        client_id: ClientId,
        request_bytes: usize,
    ) -> Option<Duration> {
        let bucket = &mut self.clients.entry(client_id).or_default().requests;
        bucket.refill_tokens(now, QUERY_BYTES_PER_S);
        bucket.take_tokens((request_bytes + QUERY_OVERHEAD_BYTES) as u32);
        Some(bucket.get_delay()).filter(|&delay| delay >= READ_PAUSE_MIN)
    }

    /// Returns whether the limits allow another answer for `client_id`.
    pub fn has_answer_budget(&mut self, now: Timestamp, client_id: ClientId) -> bool {
        let bucket = &mut self.clients.entry(client_id).or_default().answers;
        bucket.refill_tokens(now, CLIENT_COST_PER_S);
        self.total_answers.refill_tokens(now, TOTAL_COST_PER_S);
        bucket.has_token() && self.total_answers.has_token()
    }

    /// Charges `client_id` for the answer that `compute_answer` returns, if any.
    pub fn charge_answer(
        &mut self,
        client_id: ClientId,
        compute_answer: impl FnOnce() -> Option<Response>,
    ) -> Option<Response> {
        let read_cpu_time = self.read_cpu_time.unwrap_or(Duration::default);
        let start = read_cpu_time();
        let response = compute_answer()?;
        let cpu_cost =
            read_cpu_time().saturating_sub(start).as_secs_f64() * f64::from(CPU_COST_PER_S);
        let cost = cpu_cost.max(count_answer_bytes(&response) as f64) as u32;
        self.answer_count += 1;
        let budget = self.clients.entry(client_id).or_default();
        budget.last_sequence = self.answer_count;
        budget.answers.take_tokens(cost);
        self.total_answers.take_tokens(cost);
        Some(response)
    }

    /// Returns a number that increases with each answer of any client, as of `client_id`'s last one.
    pub fn get_last_sequence(&self, client_id: ClientId) -> u64 {
        self.clients.get(&client_id).map_or(0, |budget| budget.last_sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_paused_to_the_rate_and_other_clients_are_not() {
        let (mut limiter, mut now, mut query_count) = (QueryLimiter::default(), Timestamp(0), 0);
        while now < Timestamp(1_000_000) && query_count < 100_000 {
            query_count += 1;
            if let Some(pause) = limiter.record_query(now, ClientId(1), 512) {
                assert_eq!(limiter.record_query(now, ClientId(2), 512), None);
                now = now + pause;
            }
        }
        // 8,192 per second, and a burst of a tenth of that.
        assert!((8900..=9200).contains(&query_count), "query_count={query_count}");
    }
}
