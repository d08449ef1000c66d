//! Limits the calls of a batch to what the client has recently had answered.
//!
//! Credit counts bytes at the gateway. It knows neither the rate of the client's link nor the size
//! of rows that it has not seen, so by itself it can start more deadlines than can be met.

use std::time::{Duration, Instant};

use lanecast_client_core::Event;

/// The calls that may be unanswered before any has a position: 5 s at 200 transactions per second.
const INITIAL_CALL_COUNT: usize = 1024;
const PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    unanswered_count: usize,
    period_start: Instant,
    /// The statuses with a position in the previous and in the current period.
    position_counts: [usize; 2],
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        Pacer { unanswered_count: 0, period_start: now, position_counts: [0; 2] }
    }

    /// Returns whether the unanswered calls take about two periods or less at the recent rate.
    pub fn has_capacity(&self) -> bool {
        self.unanswered_count < INITIAL_CALL_COUNT + self.position_counts.iter().sum::<usize>()
    }

    pub fn record_call(&mut self) {
        self.unanswered_count += 1;
    }

    pub fn record_events(&mut self, now: Instant, events: &[Event]) {
        let elapsed = now - self.period_start;
        if elapsed >= PERIOD {
            let previous_count = if elapsed < 2 * PERIOD { self.position_counts[1] } else { 0 };
            (self.period_start, self.position_counts) = (now, [previous_count, 0]);
        }
        for event in events {
            if let Event::Status { status, .. } = event {
                self.unanswered_count -= 1;
                self.position_counts[1] += usize::from(status.get_position().is_some());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Position, SubmitStatus};

    use super::*;

    fn start_calls(pacer: &mut Pacer) -> usize {
        std::iter::from_fn(|| pacer.has_capacity().then(|| pacer.record_call())).count()
    }

    #[test]
    fn unanswered_calls_follow_the_recent_rate_of_positions() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let ordered = Event::Status { tag: 0, status: SubmitStatus::Ordered(Position(0)) };
        for expected in [1024, 2048, 4096] {
            assert_eq!(start_calls(&mut pacer), expected);
            pacer.record_events(start, &vec![ordered; expected]);
        }
        assert_eq!(start_calls(&mut pacer), 8192);
        let unknown = Event::Status { tag: 0, status: SubmitStatus::Unknown };
        pacer.record_events(start + 2 * PERIOD, &vec![unknown; 8192]);
        assert_eq!(start_calls(&mut pacer), 1024);
    }
}
