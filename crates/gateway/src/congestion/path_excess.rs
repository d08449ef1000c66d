//! Estimates by how much the real round trips to other regions exceed `rtt_ms`.
//!
//! The estimate is the lowest sample. It rises only over a period without a backlog, because a queue
//! that the gateway's own window causes must not raise that window's target.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const PERIOD: Duration = Duration::from_secs(4);
const EXCESS_MAX: Duration = Duration::from_millis(500);
/// A sample is reduced by this, so that scheduling delays change no target.
const JITTER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct PathExcess {
    estimate: Option<Duration>,
    /// The lowest sample of the period, and when its first one was taken.
    period: Option<(Duration, Timestamp)>,
}

impl PathExcess {
    pub fn record_sample(&mut self, now: Timestamp, excess: Duration) {
        let excess = excess.saturating_sub(JITTER).min(EXCESS_MAX);
        let (lowest, start_time) = self.period.get_or_insert((excess, now));
        *lowest = excess.min(*lowest);
        if now >= *start_time + PERIOD {
            (self.estimate, self.period) = (Some(*lowest), None);
        }
        self.estimate = Some(self.estimate.map_or(excess, |estimate| estimate.min(excess)));
    }

    pub fn record_backlog(&mut self) {
        self.period = None;
    }

    pub fn get_estimate(&self) -> Duration {
        self.estimate.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_rises_only_without_a_backlog() {
        for (is_backlogged, expected_ms) in [(true, 20), (false, 140)] {
            let mut excess = PathExcess::default();
            excess.record_sample(Timestamp(0), Duration::from_millis(30));
            for step in 1..40 {
                excess.record_sample(Timestamp(step * 250_000), Duration::from_millis(150));
                if is_backlogged {
                    excess.record_backlog();
                }
            }
            assert_eq!(excess.get_estimate(), Duration::from_millis(expected_ms));
        }
    }
}
