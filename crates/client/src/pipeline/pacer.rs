//! Limits the calls of a batch to what the client has recently had answered.
//!
//! Credit counts bytes at the gateway. It knows neither the rate of the client's link nor the size
//! of rows that it has not seen, so by itself it can start more deadlines than can be met.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lanecast_client_core::Event;

/// The calls that may be unanswered before any has a position: 5 s at 200 transactions per second.
const INITIAL_CALL_COUNT: usize = 1024;
/// The same in bytes: 2 s at 0.5 Mbit/s.
const INITIAL_BYTES: usize = 128 << 10;
const PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    /// The sizes of the unanswered calls. Statuses arrive roughly in order, so each removes the oldest.
    unanswered_sizes: VecDeque<usize>,
    unanswered_bytes: usize,
    period_start: Instant,
    /// The statuses with a position in the previous and in the current period.
    position_counts: [usize; 2],
    position_bytes: [usize; 2],
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        Pacer {
            unanswered_sizes: VecDeque::new(),
            unanswered_bytes: 0,
            period_start: now,
            position_counts: [0; 2],
            position_bytes: [0; 2],
        }
    }

    /// Returns whether the unanswered calls take about two periods or less at the recent rate.
    pub fn has_capacity(&self) -> bool {
        self.unanswered_sizes.len()
            < INITIAL_CALL_COUNT + self.position_counts.iter().sum::<usize>()
            && self.unanswered_bytes < INITIAL_BYTES + self.position_bytes.iter().sum::<usize>()
    }

    pub fn record_call(&mut self, byte_count: usize) {
        self.unanswered_sizes.push_back(byte_count);
        self.unanswered_bytes += byte_count;
    }

    pub fn record_events(&mut self, now: Instant, events: &[Event]) {
        let elapsed = now - self.period_start;
        if elapsed >= PERIOD {
            self.period_start = now;
            for sums in [&mut self.position_counts, &mut self.position_bytes] {
                *sums = [if elapsed < 2 * PERIOD { sums[1] } else { 0 }, 0];
            }
        }
        for event in events {
            if let Event::Status { status, .. } = event {
                let byte_count = self.unanswered_sizes.pop_front().expect("a call has one status");
                self.unanswered_bytes -= byte_count;
                if status.get_position().is_some() {
                    self.position_counts[1] += 1;
                    self.position_bytes[1] += byte_count;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{Position, SubmitStatus};

    use super::*;

    fn start_calls(pacer: &mut Pacer, byte_count: usize) -> usize {
        std::iter::from_fn(|| pacer.has_capacity().then(|| pacer.record_call(byte_count))).count()
    }

    #[test]
    fn unanswered_bytes_follow_the_recent_rate_of_positions() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let ordered = Event::Status { tag: 0, status: SubmitStatus::Ordered(Position(0)) };
        for expected in [4, 8, 16] {
            assert_eq!(start_calls(&mut pacer, 32 << 10), expected);
            pacer.record_events(start, &vec![ordered; expected]);
        }
    }

    #[test]
    fn unanswered_calls_follow_the_recent_rate_of_positions() {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        let ordered = Event::Status { tag: 0, status: SubmitStatus::Ordered(Position(0)) };
        for expected in [1024, 2048, 4096] {
            assert_eq!(start_calls(&mut pacer, 16), expected);
            pacer.record_events(start, &vec![ordered; expected]);
        }
        assert_eq!(start_calls(&mut pacer, 16), 8192);
        let unknown = Event::Status { tag: 0, status: SubmitStatus::Unknown };
        pacer.record_events(start + 2 * PERIOD, &vec![unknown; 8192]);
        assert_eq!(start_calls(&mut pacer, 16), 1024);
    }
}
