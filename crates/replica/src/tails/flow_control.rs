//! Whether a tail's client is reading.
//!
//! A full socket shows that it is not. But a socket buffers megabytes, which for a small bank are the
//! rows of gigabytes of history. So a tail in history must also answer pings, which its client does
//! when it has consumed the frames before them.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A pong may take this long, plus the delay of the previous one up to `PONG_DELAY_MAX`.
const PONG_TIMEOUT: Duration = Duration::from_millis(200);
const PONG_DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FlowControl {
    /// The bytes that the socket had not accepted in the last pass.
    queued_bytes: usize,
    /// Since when the tail is blocked without any sign of reading.
    blocked_since: Option<Timestamp>,
    unanswered_ping_at: Option<Timestamp>,
    next_ping_at: Timestamp,
    pong_delay: Duration,
}

impl FlowControl {
    pub fn is_blocked(&self) -> bool {
        self.blocked_since.is_some()
    }

    pub fn measure_blocked_duration(&self, now: Timestamp) -> Duration {
        self.blocked_since.map_or(Duration::ZERO, |since| now.duration_since(since))
    }

    /// Decides whether the tail is blocked in this pass.
    pub fn update_state(&mut self, now: Timestamp, queued_bytes: usize, is_in_history: bool) {
        let is_draining = queued_bytes < std::mem::replace(&mut self.queued_bytes, queued_bytes);
        let is_overdue = |sent_at| now >= sent_at + PONG_TIMEOUT + self.pong_delay;
        let is_blocked =
            queued_bytes > 0 || (is_in_history && self.unanswered_ping_at.is_some_and(is_overdue));
        let since = self.blocked_since.filter(|_| !is_draining).unwrap_or(now);
        self.blocked_since = is_blocked.then_some(since);
    }

    /// Returns whether a ping must follow the frame that a tail in history sends now.
    pub fn poll_ping(&mut self, now: Timestamp) -> bool {
        let is_due = self.unanswered_ping_at.is_none() && now >= self.next_ping_at;
        if is_due {
            (self.unanswered_ping_at, self.next_ping_at) = (Some(now), now + PING_INTERVAL);
        }
        is_due
    }

    pub fn handle_pong(&mut self, now: Timestamp) {
        if let Some(sent_at) = self.unanswered_ping_at.take() {
            self.pong_delay = now.duration_since(sent_at).min(PONG_DELAY_MAX);
        }
    }
}
