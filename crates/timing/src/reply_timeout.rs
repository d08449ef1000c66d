//! How long a transfer waits for its next reply before it repeats a request.

use std::time::Duration;

use lanecast_protocol::Timestamp;

const TIMEOUT_MIN: Duration = Duration::from_millis(500);
/// The limit on a link that has delivered replies late.
const SLOW_LINK_TIMEOUT_MAX: Duration = Duration::from_secs(60);

/// Twice the recent time between two replies, doubled after each timeout. Every reply counts, also a duplicate,
/// since a request that is repeated while the link delivers only lengthens its queue.
#[derive(Clone, Copy)]
pub struct ReplyTimeout {
    measured: Duration,
    /// The timeouts since the last reply.
    timeout_count: u32,
    /// Silence alone raises the timeout no further, so that a transfer resumes soon after an outage.
    silence_timeout_max: Duration,
    /// The time of the last reply, or of the first request after a pause.
    progress_time: Timestamp,
}

impl ReplyTimeout {
    pub fn new(now: Timestamp, silence_timeout_max: Duration) -> ReplyTimeout {
        let (measured, timeout_count) = (TIMEOUT_MIN, 0);
        ReplyTimeout { measured, timeout_count, silence_timeout_max, progress_time: now }
    }

    pub fn get_duration(&self) -> Duration {
        (self.measured * (1 << self.timeout_count.min(8))).min(self.get_limit())
    }

    pub fn get_progress_time(&self) -> Timestamp {
        self.progress_time
    }

    /// Returns whether replies arrive at their recent pace.
    pub fn is_progressing(&self, now: Timestamp) -> bool {
        now < self.progress_time + self.measured
    }

    /// Records a request that follows a time without any.
    pub fn record_start(&mut self, now: Timestamp) {
        self.progress_time = now;
    }

    pub fn record_timeout(&mut self) {
        self.timeout_count = self.timeout_count.saturating_add(1);
    }

    /// With `is_late`, the request was given up, which shows that the link is slow and has lost nothing.
    pub fn record_reply(&mut self, now: Timestamp, is_late: bool) {
        let interval = now.duration_since(std::mem::replace(&mut self.progress_time, now));
        let limit = if is_late { SLOW_LINK_TIMEOUT_MAX } else { self.get_limit() };
        self.measured = (self.measured * 7 / 8).max(2 * interval).min(limit).max(TIMEOUT_MIN);
        self.timeout_count = 0;
    }

    fn get_limit(&self) -> Duration {
        self.silence_timeout_max.max(self.measured)
    }
}
