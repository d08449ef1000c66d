//! What a gateway may still forward to one lane, under the credit of its leader.

use std::time::Duration;

use lanecast_protocol::{LaneCredit, Term, Timestamp};

/// The pace allows a burst of this many rounds.
const BURST_ROUND_COUNT: f64 = 2.0;
/// Twice the longest interval at which a leader renews its credit.
const RELAYED_LIFETIME: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default)]
pub struct LaneBalance {
    /// `None` below cluster version 4, where leaders state none.
    credit: Option<LaneCredit>,
    updated_at: Timestamp,
    /// The credit less what has been forwarded beyond it. Only new credit raises it.
    available_bytes: i64,
    /// The record bytes that await their admission results.
    unanswered_bytes: usize,
    /// The bytes that the pace has yet to allow for, as of `paced_at`.
    pacing_debt: f64,
    burst_bytes: f64,
    paced_at: Timestamp,
}

impl LaneBalance {
    /// Returns whether the credit governs the leader of `term`. No relay passes credit on, so with one it must be recent.
    #[inline]
    pub fn is_valid(&self, now: Timestamp, term: Term, is_relayed: bool) -> bool {
        self.credit.is_some_and(|credit| credit.term == term)
            && (!is_relayed || now < self.updated_at + RELAYED_LIFETIME)
    }

    pub fn get_available_bytes(&self) -> i64 {
        self.available_bytes
    }

    pub fn get_bytes_per_s(&self) -> Option<f64> {
        self.credit.map(|credit| credit.bytes_per_s.into())
    }

    /// Adopts `credit`, unless a later term has granted any.
    pub fn update_credit(&mut self, now: Timestamp, credit: LaneCredit, round_duration: Duration) {
        if self.credit.is_none_or(|old| old.term <= credit.term) {
            self.advance_pacing(now);
            self.available_bytes = i64::from(credit.available_bytes) - self.unanswered_bytes as i64;
            self.burst_bytes =
                BURST_ROUND_COUNT * round_duration.as_secs_f64() * f64::from(credit.bytes_per_s);
            (self.credit, self.updated_at) = (Some(credit), now);
        }
    }

    /// A record may exceed what remains, so that no size starves.
    #[inline]
    pub fn has_credit(&mut self, now: Timestamp) -> bool {
        if self.pacing_debt > self.burst_bytes {
            self.advance_pacing(now);
        }
        self.available_bytes > 0 && self.pacing_debt <= self.burst_bytes
    }

    #[inline]
    pub fn add_record(&mut self, record_bytes: u16) {
        self.available_bytes -= i64::from(record_bytes);
        self.unanswered_bytes += usize::from(record_bytes);
        self.pacing_debt += f64::from(record_bytes);
    }

    /// Call it when a record is answered or abandoned. It returns no credit.
    #[inline]
    pub fn remove_record(&mut self, record_bytes: u16) {
        self.unanswered_bytes = self.unanswered_bytes.saturating_sub(record_bytes.into());
    }

    fn advance_pacing(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.paced_at, now));
        let paid_bytes = self.get_bytes_per_s().unwrap_or(f64::MAX) * elapsed.as_secs_f64();
        // What a relay has carried without credit is no debt.
        let debt = self.pacing_debt.min(2.0 * self.burst_bytes + f64::from(u16::MAX));
        self.pacing_debt = (debt - paid_bytes).max(0.0);
    }
}
