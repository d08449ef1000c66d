//! Tells a client that catches up with its usual load from one that floods.
//!
//! Both are backlogged and cause a queue. But a client that is slowed below its usual load stays
//! backlogged, and so would count as a flood for good. Rates are in attempts, whatever their cost.

use std::time::Duration;

/// The time constant of the usual rate, and of the decay of a deficit that no backlog confirms.
const PERIOD_S: f64 = 1.0;
/// A longer interval is a stall, and has only this weight in the averages.
const INTERVAL_MAX_S: f64 = 0.064;
/// A backlogged client is due this multiple of its usual rate. The rest is for retries and the backlog.
const DUE_RATE_FACTOR: f64 = 1.5;
/// The deficit is at most the load of the default deadline.
const DEFICIT_MAX_S: f64 = 30.0;

#[derive(Default)]
pub struct UsualRate {
    /// The positions per second while the client is not backlogged.
    positions_per_s: f64,
    /// How many more positions were due than the client has got.
    deficit: f64,
}

impl UsualRate {
    /// Records that the client has got `position_count` positions in `elapsed`.
    pub fn record_interval(&mut self, elapsed: Duration, position_count: u64, is_backlogged: bool) {
        let (elapsed_s, count) = (elapsed.as_secs_f64(), position_count as f64);
        let factor = if is_backlogged { DUE_RATE_FACTOR } else { 1.0 };
        let deficit = self.deficit + factor * self.positions_per_s * elapsed_s - count;
        self.deficit = deficit.min(DEFICIT_MAX_S * self.positions_per_s).max(0.0);
        if !is_backlogged && elapsed_s > 0.0 {
            let weight = elapsed_s.min(INTERVAL_MAX_S) / PERIOD_S;
            // The truncation to 0 avoids subnormal numbers.
            let step = weight * (count / elapsed_s - self.positions_per_s);
            self.positions_per_s = (self.positions_per_s + step - 1e-6).max(0.0);
            self.deficit *= 1.0 - weight;
        }
    }

    pub fn has_deficit(&self) -> bool {
        self.deficit >= 1.0
    }
}
