//! The estimators from which lateness is computed.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const WINDOW: Duration = Duration::from_millis(500);

/// The greatest sample of the last one to two [`WINDOW`]s.
#[derive(Default)]
pub struct WindowedMax<T> {
    /// The current window first.
    maxima: [Option<T>; 2],
    window_end: Timestamp,
}

impl<T: Copy + Default + Ord> WindowedMax<T> {
    pub fn record_sample(&mut self, now: Timestamp, sample: T) {
        if now >= self.window_end {
            self.maxima = [None, self.maxima[0].filter(|_| now < self.window_end + WINDOW)];
            self.window_end = now + WINDOW;
        }
        self.maxima[0] = self.maxima[0].max(Some(sample));
    }

    pub fn get_max(&self) -> T {
        self.maxima[0].max(self.maxima[1]).unwrap_or_default()
    }
}

const RECURRENCE_PERIOD: Duration = Duration::from_millis(250);
/// An event recurs if it has occurred in this many of the last 8 periods. A pause of any length counts once.
const RECURRENCE_COUNT: u32 = 5;

#[derive(Default)]
pub struct RecurrenceDetector {
    /// One bit for each period that had a sample, the current one lowest.
    event_mask: u8,
    period_end: Timestamp,
}

impl RecurrenceDetector {
    pub fn record_sample(&mut self, now: Timestamp, is_event: bool) {
        if now >= self.period_end {
            (self.event_mask, self.period_end) = (self.event_mask << 1, now + RECURRENCE_PERIOD);
        }
        self.event_mask |= u8::from(is_event);
    }

    pub fn is_recurring(&self) -> bool {
        self.event_mask.count_ones() >= RECURRENCE_COUNT
    }
}

/// Times a queue that completes its work in order, one item at a time, as TCP times its segments.
#[derive(Default)]
pub struct QueueTimer {
    /// The sequence number of the timed item, and when it was issued.
    timed_item: (u64, Timestamp),
    /// How long the timed item and its predecessor were seen to wait.
    waits: [Duration; 2],
}

impl QueueTimer {
    /// `issued` and `completed` are the sequence numbers of the last such items.
    pub fn record_progress(&mut self, now: Timestamp, issued: u64, completed: u64) {
        if completed >= self.timed_item.0 {
            (self.timed_item, self.waits) = ((issued, now), [Duration::ZERO, self.waits[0]]);
        } else {
            self.waits[0] = now.duration_since(self.timed_item.1);
        }
    }

    /// Returns the wait of the last timed item that has completed.
    pub fn get_completed_wait(&self) -> Duration {
        self.waits[1]
    }

    /// Returns a lower bound on the time that a recent item took.
    pub fn get_wait(&self) -> Duration {
        self.waits[0].max(self.waits[1])
    }
}

/// Returns the greatest value that `count` of `values` reach, or zero if there are fewer.
pub fn select_common_value(values: impl Iterator<Item = Duration>, count: usize) -> Duration {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(count - 1).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maximum_is_forgotten_after_two_windows() {
        let mut window = WindowedMax::default();
        let maxima = [(0, 9), (400, 1), (600, 2), (1200, 1), (9000, 0)].map(|(time_ms, sample)| {
            window.record_sample(Timestamp(time_ms * 1000), sample);
            window.get_max()
        });
        assert_eq!(maxima, [9, 9, 9, 2, 0]);
    }

    #[test]
    fn wait_rises_while_an_item_is_outstanding_and_falls_after_a_fast_one() {
        let mut timer = QueueTimer::default();
        let waits_ms = [(0, 1, 0), (10, 2, 0), (20, 3, 0), (30, 4, 3), (40, 5, 4)].map(|step| {
            let (time_ms, issued, completed) = step;
            timer.record_progress(Timestamp(time_ms * 1000), issued, completed);
            timer.get_wait().as_millis()
        });
        assert_eq!(waits_ms, [0, 10, 20, 20, 0]);
    }
}
