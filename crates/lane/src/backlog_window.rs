//! Limits the historical entries that are in flight to one follower, so that they queue only briefly on its link and
//! for its disk. Whatever is sent next waits behind them, also an offer to defer the rest.
//!
//! Each confirmation shows a rate that the follower has reached: the bytes that were in flight, divided by the latency.
//! The window is that rate times the least latency and a target for the queue, so it never overshoots the capacity.
//!
//! Other lanes' backlogs share that queue, so each window can take it for a part of the least latency and add to it. A
//! common limit on the latency ends that. It is lifted only if even the least window stays above it.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{LogIndex, Timestamp};

/// The first window, for up to `SHARING_LANE_COUNT` lanes per node. More lanes divide the same sum.
const INITIAL_WINDOW_BYTES: usize = 256 << 10;
const SHARING_LANE_COUNT: usize = 3;
/// The least window is the first one divided by this.
const WINDOW_DIVISOR_MAX: usize = 8;
/// The limit on the latency beyond the round trip, and the time after which it is lifted.
const EXCESS_MAX: Duration = Duration::from_millis(300);
const EXCESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A window that no confirmation has shown again is halved after this time and twice the least latency. The capacity may
/// have fallen while a rate limit kept the window from being used.
const HALVING_INTERVAL: Duration = Duration::from_millis(250);
/// The window is divided into about this many messages.
const MESSAGE_COUNT: usize = 4;

struct SentMessage {
    last_index: LogIndex,
    byte_count: usize,
    /// Includes `byte_count`.
    in_flight_bytes: usize,
    time: Timestamp,
}

pub struct BacklogWindow {
    in_flight: VecDeque<SentMessage>,
    in_flight_bytes: usize,
    initial_bytes: usize,
    window_bytes: usize,
    /// Since when all confirmations have exceeded the limit on the latency.
    late_since: Option<Timestamp>,
    is_limit_lifted: bool,
    base_latency: Duration,
    /// When `window_bytes` was last measured or halved.
    updated_at: Timestamp,
}

impl BacklogWindow {
    /// The follower's node has up to `lane_count` lanes.
    pub fn new(lane_count: usize) -> BacklogWindow {
        let initial_bytes =
            INITIAL_WINDOW_BYTES * SHARING_LANE_COUNT / lane_count.max(SHARING_LANE_COUNT);
        BacklogWindow {
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            initial_bytes,
            window_bytes: initial_bytes,
            late_since: None,
            is_limit_lifted: false,
            base_latency: Duration::MAX,
            updated_at: Timestamp(0),
        }
    }

    pub fn record_message(&mut self, time: Timestamp, last_index: LogIndex, byte_count: usize) {
        // An earlier message with these entries is lost.
        self.discard_after(LogIndex(last_index.0 - 1));
        self.in_flight_bytes += byte_count;
        let in_flight_bytes = self.in_flight_bytes;
        self.in_flight.push_back(SentMessage { last_index, byte_count, in_flight_bytes, time });
    }

    /// Forgets the messages with entries after `sent_index`, which are to be sent again.
    pub fn discard_after(&mut self, sent_index: LogIndex) {
        while let Some(sent) = self.in_flight.pop_back_if(|sent| sent.last_index > sent_index) {
            self.in_flight_bytes -= sent.byte_count;
        }
    }

    /// Forgets all messages, and keeps the measurements.
    pub fn discard_messages(&mut self) {
        self.discard_after(LogIndex(0));
    }

    /// Records that the follower has synced the entries through `index`.
    pub fn record_sync(
        &mut self,
        now: Timestamp,
        index: LogIndex,
        round_trip: Duration,
        queue_target: Duration,
    ) {
        let (bytes_min, latency_max) =
            (self.initial_bytes / WINDOW_DIVISOR_MAX, round_trip + EXCESS_MAX);
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.last_index <= index) {
            self.in_flight_bytes -= sent.byte_count;
            let latency = now.duration_since(sent.time).max(Duration::from_millis(1));
            // A latency that the least window does not shorten is that of a longer path, or of slower syncs.
            let is_least = self.window_bytes == bytes_min
                && sent.in_flight_bytes - sent.byte_count < bytes_min;
            if latency < self.base_latency || is_least {
                self.base_latency = latency;
            }
            self.late_since = (latency > latency_max).then(|| self.late_since.unwrap_or(now));
            self.is_limit_lifted = self.late_since.is_some_and(|time| {
                self.is_limit_lifted || is_least && now >= time + EXCESS_TIMEOUT
            });
            let target = self.base_latency * 3 / 2 + queue_target;
            let target = if self.is_limit_lifted { target } else { target.min(latency_max) };
            let ratio = target.div_duration_f64(latency);
            let window_bytes = (sent.in_flight_bytes as f64 * ratio) as usize;
            if (ratio >= 1.0) == (window_bytes >= self.window_bytes) {
                (self.window_bytes, self.updated_at) = (window_bytes.max(bytes_min), now);
            }
        }
        if self.window_bytes > self.initial_bytes
            && now >= self.updated_at + HALVING_INTERVAL + 2 * self.base_latency
        {
            self.window_bytes = (self.window_bytes / 2).max(self.initial_bytes);
            self.updated_at = now;
        }
    }

    /// Returns the size of the next message, or 0 if it must wait. The window counts as at least `window_bytes_min`.
    pub fn get_message_bytes(&self, window_bytes_min: usize) -> usize {
        let window_bytes = self.window_bytes.max(window_bytes_min);
        if self.in_flight_bytes < window_bytes { window_bytes.div_ceil(MESSAGE_COUNT) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);
    const TARGET: Duration = Duration::from_millis(100);

    /// Sends through a queue of `bytes_per_ms` and a path of `get_delay_ms(time_ms)` for 20 s. Returns the share of
    /// the capacity that the last 5 s have used, and the longest wait in the queue in milliseconds.
    fn simulate_link(bytes_per_ms: u64, get_delay_ms: impl Fn(u64) -> u64) -> (f64, u64) {
        let (mut window, mut replies) = (BacklogWindow::new(1), VecDeque::new());
        let (mut index, mut free_at_us, mut byte_count, mut wait_ms_max) = (LogIndex(0), 0, 0, 0);
        for time_ms in 0..20_000 {
            let now = Timestamp(time_ms * 1000);
            while let Some((_, index)) =
                replies.pop_front_if(|reply: &mut (u64, _)| reply.0 <= now.0)
            {
                window.record_sync(now, index, ROUND_TRIP, TARGET);
            }
            while let message_bytes @ 1.. = window.get_message_bytes(0) as u64 {
                index = index.next();
                window.record_message(now, index, message_bytes as usize);
                free_at_us = now.0.max(free_at_us) + 1000 * message_bytes / bytes_per_ms;
                wait_ms_max = wait_ms_max.max(free_at_us / 1000 - time_ms);
                byte_count += message_bytes * u64::from(time_ms >= 15_000);
                replies.push_back((free_at_us + 1000 * get_delay_ms(time_ms), index));
            }
        }
        (byte_count as f64 / (5000 * bytes_per_ms) as f64, wait_ms_max)
    }

    #[test]
    fn window_fills_slow_and_fast_links_with_a_short_queue() {
        for bytes_per_ms in [2_000, 30_000, 1_000_000] {
            let (share, wait_ms) = simulate_link(bytes_per_ms, |_| 80);
            assert!(
                share > 0.9 && wait_ms < 300,
                "{bytes_per_ms}: share={share} wait_ms={wait_ms}"
            );
        }
    }

    #[test]
    fn unused_window_returns_to_its_initial_size() {
        let mut window = BacklogWindow::new(1);
        window.record_message(Timestamp(0), LogIndex(1), 16 << 20);
        let sizes = [20, 5000].map(|end_ms| {
            (20..=end_ms).for_each(|ms| {
                window.record_sync(Timestamp(ms * 1000), LogIndex(1), ROUND_TRIP, TARGET)
            });
            window.get_message_bytes(0) * MESSAGE_COUNT
        });
        assert!(sizes[0] > 64 << 20 && sizes[1] == INITIAL_WINDOW_BYTES, "sizes={sizes:?}");
    }

    #[test]
    fn window_fills_a_link_whose_path_becomes_longer() {
        let (share, _) = simulate_link(5_000, |time_ms| if time_ms < 2000 { 30 } else { 400 });
        assert!(share > 0.9, "share={share}");
    }
}
