//! The limits of one gateway for all lanes of one leader, besides the credit of each lane.

use std::time::Duration;

use lanecast_protocol::Timestamp;

use crate::sessions::Attempt;

/// A leader's credit does not arrive below cluster version 4, or if a relay is needed both ways. The bytes that may be unanswered are
/// then this and a part of what it has answered in about [`UNCREDITED_PERIOD_S`] since its last `busy`.
const UNCREDITED_BYTES_MIN: f64 = (64 << 10) as f64;
const UNCREDITED_PERIOD_S: f64 = 1.0;
const UNCREDITED_DIVISOR: usize = 4;
/// Such a leader answers `busy` while its lane is full, and then gets nothing for this long.
const REFUSAL_PAUSE: Duration = Duration::from_millis(100);
/// The most unanswered bytes after a timeout, until a later request is answered. The bytes that have timed out may
/// still be queued, and their resends would follow them.
const TIMEOUT_WINDOW_BYTES: usize = 32 << 10;
/// The index cost that may be unanswered is this, or what the leader has answered in about [`INDEX_PERIOD_S`].
/// Old IDs commit nothing, so credit does not limit them.
const INDEX_COST_MIN: f64 = (4 << 20) as f64;
const INDEX_PERIOD_S: f64 = 0.12;

#[derive(Default)]
pub struct LeaderWindow {
    /// The sum of the lanes' credit. Without it, each of many lanes could exceed its own by a large record.
    pub available_bytes: i64,
    unanswered_bytes: usize,
    unanswered_index_cost: usize,
    /// Decaying sums, as of `answered_at`.
    answered_bytes: f64,
    answered_index_cost: f64,
    answered_at: Timestamp,
    /// The highest ID of a request that was answered in time.
    answered_request_id: u64,
    has_timed_out: bool,
    paused_until: Timestamp,
}

/// What the attempts of one request take of a [`LeaderWindow`].
#[derive(Clone, Copy, Default)]
pub struct RequestCost {
    byte_count: usize,
    index_cost: usize,
}

impl LeaderWindow {
    /// `has_credit` states whether the leader's credit applies.
    #[inline]
    pub fn has_room(&self, now: Timestamp, attempt: Attempt, has_credit: bool) -> bool {
        let has_bytes = match has_credit {
            true => self.available_bytes > 0,
            false => {
                (self.unanswered_bytes as f64) < self.answered_bytes + UNCREDITED_BYTES_MIN
                    && now >= self.paused_until
            }
        };
        has_bytes
            && (!self.has_timed_out || self.unanswered_bytes < TIMEOUT_WINDOW_BYTES)
            && (attempt.index_cost == 0
                || (self.unanswered_index_cost as f64)
                    < self.answered_index_cost.max(INDEX_COST_MIN))
    }

    /// Returns the bytes per second that may be forwarded without credit.
    pub fn estimate_uncredited_rate(&self) -> f64 {
        2.0 * (self.answered_bytes + UNCREDITED_BYTES_MIN) * UNCREDITED_DIVISOR as f64
            / UNCREDITED_PERIOD_S
    }

    #[inline]
    pub fn add_attempt(&mut self, attempt: Attempt, cost: &mut RequestCost) {
        let (byte_count, index_cost) =
            (usize::from(attempt.record_bytes), usize::from(attempt.index_cost));
        self.available_bytes -= byte_count as i64;
        self.unanswered_bytes += byte_count;
        self.unanswered_index_cost += index_cost;
        cost.byte_count += byte_count;
        cost.index_cost += index_cost;
    }

    pub fn record_answer(&mut self, now: Timestamp, request_id: u64, cost: RequestCost) {
        self.remove_request(cost);
        let elapsed = now.duration_since(std::mem::replace(&mut self.answered_at, now));
        for (sum, amount, period_s) in [
            (&mut self.answered_bytes, cost.byte_count / UNCREDITED_DIVISOR, UNCREDITED_PERIOD_S),
            (&mut self.answered_index_cost, cost.index_cost, INDEX_PERIOD_S),
        ] {
            *sum = (*sum * (-elapsed.as_secs_f64() / period_s).exp()).floor() + amount as f64;
        }
        self.answered_request_id = self.answered_request_id.max(request_id);
        self.has_timed_out = false;
    }

    /// A request that a later one has overtaken was lost, and is in no queue.
    pub fn record_timeout(&mut self, request_id: u64, cost: RequestCost) {
        self.remove_request(cost);
        self.has_timed_out |= request_id >= self.answered_request_id;
    }

    pub fn record_refusal(&mut self, now: Timestamp) {
        (self.paused_until, self.answered_bytes) = (now + REFUSAL_PAUSE, 0.0);
    }

    fn remove_request(&mut self, cost: RequestCost) {
        self.unanswered_bytes -= cost.byte_count;
        self.unanswered_index_cost -= cost.index_cost;
    }
}
