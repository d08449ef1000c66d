//! Estimates by how much the real round trips to other regions exceed `rtt_ms`.
//!
//! The estimate is the lowest sample, and rises once all samples of a period are higher. During a
//! backlog, a sample may include a queue that the gateway's own window causes on a full link. Each rise
//! would lengthen that queue and cause the next one. A full link has a constant throughput, so a further
//! rise requires that the throughput has changed since the last one.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const PERIOD: Duration = Duration::from_secs(2);
const EXCESS_MAX: Duration = Duration::from_millis(500);
/// A sample is reduced by this, so that scheduling delays change no target.
const JITTER: Duration = Duration::from_millis(10);
/// A backlog has ended once no client has waited for this long.
const BACKLOG_DURATION: Duration = Duration::from_secs(4);
/// The throughput of a full link stays within this share.
const RATE_TOLERANCE: f64 = 0.15;

/// Consecutive samples above the estimate. The first one may span the change, and only starts it.
struct Period {
    start_time: Timestamp,
    lowest_sample: Duration,
    completed_cost: usize,
}

#[derive(Default)]
pub(super) struct PathExcess {
    estimate: Option<Duration>,
    period: Option<Period>,
    backlog_end: Timestamp,
    /// The cost per second in the period of the last rise during this backlog.
    rate_at_rise: Option<f64>,
}

impl PathExcess {
    pub fn record_sample(&mut self, now: Timestamp, excess: Duration) {
        let excess = excess.saturating_sub(JITTER).min(EXCESS_MAX);
        let estimate = self.estimate.get_or_insert(excess);
        self.rate_at_rise.take_if(|_| now >= self.backlog_end);
        if excess <= *estimate + JITTER {
            (*estimate, self.period) = (excess.min(*estimate), None);
            return;
        }
        let Some(period) = &mut self.period else {
            self.period =
                Some(Period { start_time: now, lowest_sample: EXCESS_MAX, completed_cost: 0 });
            return;
        };
        period.lowest_sample = excess.min(period.lowest_sample);
        let elapsed = now.duration_since(period.start_time);
        if elapsed >= PERIOD {
            let rate = period.completed_cost as f64 / elapsed.as_secs_f64();
            if self.rate_at_rise.is_none_or(|old| (rate - old).abs() > RATE_TOLERANCE * old) {
                (*estimate, self.rate_at_rise) = (period.lowest_sample, Some(rate));
            }
            self.period = None;
        }
    }

    pub fn record_interval(&mut self, now: Timestamp, completed_cost: usize, is_backlogged: bool) {
        if let Some(period) = &mut self.period {
            period.completed_cost += completed_cost;
        }
        if is_backlogged {
            self.backlog_end = now + BACKLOG_DURATION;
        }
    }

    pub fn get_estimate(&self) -> Duration {
        self.estimate.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate after 75 s in which each sample is 80 ms above it, as behind the
    /// queue of a full link. The throughput becomes `later_cost` per step after 25 periods.
    fn compute_estimate_ms(is_backlogged: bool, later_cost: usize) -> u128 {
        let mut excess = PathExcess::default();
        excess.record_sample(Timestamp(0), Duration::ZERO);
        for step in 1..300 {
            let now = Timestamp(step * 250_000);
            excess.record_interval(now, if step <= 225 { 1000 } else { later_cost }, is_backlogged);
            excess.record_sample(now, excess.get_estimate() + Duration::from_millis(80));
        }
        excess.get_estimate().as_millis()
    }

    #[test]
    fn estimate_rises_again_during_a_backlog_only_if_the_throughput_has_changed() {
        let estimates_ms = [1100, 500, 1500].map(|cost| compute_estimate_ms(true, cost));
        assert_eq!(estimates_ms, [70, 140, 140]);
        assert_eq!(compute_estimate_ms(false, 1000), 490);
    }
}
