//! Tracks a connection's credit, and whether the client's send rate justifies using two gateways.

use std::time::Duration;

use lanecast_protocol::limits::INITIAL_CREDIT_BYTES;
use lanecast_protocol::{Credit, Refusal, Timestamp};

/// A client is large once it has sent this much within [`METER_PERIOD`]: 64,000 postings of 250 bytes.
const LARGE_CLIENT_BYTES: u64 = 16_000_000;
const METER_PERIOD: Duration = Duration::from_secs(1);

/// The gateway's latest credit, and the record bytes sent on the connection.
#[derive(Clone, Debug)]
pub(super) struct CreditBalance {
    credit: Credit,
    sent_bytes: u64,
    has_requested: bool,
    /// The sent bytes and the limit of each of the client's lanes.
    lanes: Vec<[u64; 2]>,
    has_lane_limits: bool,
}

impl CreditBalance {
    pub fn new(lane_count: usize) -> CreditBalance {
        let bytes = INITIAL_CREDIT_BYTES;
        let credit =
            Credit { limit_bytes: bytes, window_bytes: bytes, refusal: None, is_slow: false };
        let lanes = vec![[0, u64::MAX]; lane_count.max(1)];
        CreditBalance { credit, sent_bytes: 0, has_requested: false, lanes, has_lane_limits: false }
    }

    /// Replaces the limits of all lanes. `limits` has the index of each limited one.
    pub fn update_lane_limits(&mut self, limits: impl Iterator<Item = (usize, u64)>) {
        self.lanes.iter_mut().for_each(|[_, limit_bytes]| *limit_bytes = u64::MAX);
        self.has_lane_limits = false;
        for (lane_index, limit_bytes) in limits {
            (self.lanes[lane_index][1], self.has_lane_limits) = (limit_bytes, true);
        }
    }

    pub fn has_lane_limits(&self) -> bool {
        self.has_lane_limits
    }

    #[inline]
    pub fn has_lane_credit(&self, lane_index: u16) -> bool {
        let [sent_bytes, limit_bytes] = self.lanes[usize::from(lane_index)];
        sent_bytes < limit_bytes
    }

    /// Returns true once per connection.
    pub fn take_first_request(&mut self) -> bool {
        !std::mem::replace(&mut self.has_requested, true)
    }

    pub fn update_credit(&mut self, credit: Credit) {
        self.credit = credit;
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.credit.limit_bytes.saturating_sub(self.sent_bytes)
    }

    pub fn get_window_bytes(&self) -> u64 {
        self.credit.window_bytes.max(1)
    }

    pub fn get_refusal(&self) -> Option<Refusal> {
        self.credit.refusal
    }

    /// Counts a record of `record_bytes` if any credit remains for it, and returns whether it does.
    #[inline]
    pub fn try_spend(&mut self, lane_index: u16, record_bytes: u64) -> bool {
        let has_credit =
            self.sent_bytes < self.credit.limit_bytes && self.has_lane_credit(lane_index);
        if has_credit {
            self.sent_bytes += record_bytes;
            self.lanes[usize::from(lane_index)][0] += record_bytes;
        }
        has_credit
    }
}

/// Measures the bytes of first attempts per [`METER_PERIOD`].
#[derive(Debug, Default)]
pub(super) struct RateMeter {
    period_start: Timestamp,
    byte_count: u64,
    is_large: bool,
}

impl RateMeter {
    /// Returns whether the client sent at least [`LARGE_CLIENT_BYTES`] in the previous period.
    pub fn is_large(&self) -> bool {
        self.is_large
    }

    pub fn record_bytes(&mut self, now: Timestamp, byte_count: u64) {
        if now >= self.period_start + METER_PERIOD {
            let is_large = self.byte_count >= LARGE_CLIENT_BYTES;
            *self = RateMeter { period_start: now, byte_count: 0, is_large };
        }
        self.byte_count += byte_count;
    }

    /// Restricts the client to one gateway for at least a [`METER_PERIOD`]. A second gateway would
    /// double a rate limit or a fair share, and one that cannot reach a leader would receive more
    /// calls because it refuses them at once.
    pub fn reset_rate(&mut self, now: Timestamp) {
        *self = RateMeter { period_start: now, ..RateMeter::default() };
    }
}
