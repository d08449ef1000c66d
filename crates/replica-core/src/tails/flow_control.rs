//! Whether a tail's client is reading.
//!
//! A full socket shows that it is not. But a socket buffers megabytes, which for a small bank are the
//! rows of gigabytes of history. So a client must also answer pings, which it does when it has
//! consumed the frames before them. Only a tail in history is blocked by a late pong.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const HISTORY_PING_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const LIVE_PING_INTERVAL: Duration = Duration::from_secs(1);
/// A pong may take this long, plus the delay of the previous one up to `PONG_DELAY_MAX`.
const PONG_TIMEOUT: Duration = Duration::from_millis(200);
const PONG_DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FlowControl {
    /// The bytes that the socket had not accepted in the last pass.
    queued_bytes: usize,
    /// Since when the tail is blocked without any sign of reading.
    blocked_since: Option<Timestamp>,
    last_ping_at: Option<Timestamp>,
    is_ping_unanswered: bool,
    /// The delay of the last pong, unless there was none.
    pong_delay: Option<Duration>,
}

impl FlowControl {
    pub fn is_blocked(&self) -> bool {
        self.blocked_since.is_some()
    }

    pub fn has_answered_ping(&self) -> bool {
        self.pong_delay.is_some()
    }

    /// Returns for how long the client has shown no sign of reading what it was sent.
    pub fn measure_unread_duration(&self, now: Timestamp) -> Duration {
        let since = self.blocked_since.or(self.get_unanswered_ping_time());
        since.map_or(Duration::ZERO, |since| now.duration_since(since))
    }

    /// Decides whether the tail is blocked in this pass. A late pong counts only if it `needs_pongs`.
    pub fn update_state(&mut self, now: Timestamp, queued_bytes: usize, needs_pongs: bool) {
        let is_draining = queued_bytes < std::mem::replace(&mut self.queued_bytes, queued_bytes);
        let is_overdue =
            |sent_at| now >= sent_at + PONG_TIMEOUT + self.pong_delay.unwrap_or_default();
        let is_blocked = queued_bytes > 0
            || (needs_pongs && self.get_unanswered_ping_time().is_some_and(is_overdue));
        let since = self.blocked_since.filter(|_| !is_draining).unwrap_or(now);
        self.blocked_since = is_blocked.then_some(since);
    }

    /// Returns whether a ping must follow the frame that the tail sends now.
    pub fn poll_ping(&mut self, now: Timestamp, is_in_history: bool) -> bool {
        let interval = if is_in_history { HISTORY_PING_INTERVAL } else { LIVE_PING_INTERVAL };
        let is_due = !self.is_ping_unanswered
            && self.last_ping_at.is_none_or(|sent_at| now >= sent_at + interval);
        if is_due {
            (self.last_ping_at, self.is_ping_unanswered) = (Some(now), true);
        }
        is_due
    }

    pub fn handle_pong(&mut self, now: Timestamp) {
        if let Some(sent_at) = self.get_unanswered_ping_time() {
            self.pong_delay = Some(now.duration_since(sent_at).min(PONG_DELAY_MAX));
            self.is_ping_unanswered = false;
        }
    }

    fn get_unanswered_ping_time(&self) -> Option<Timestamp> {
        self.last_ping_at.filter(|_| self.is_ping_unanswered)
    }
}
