//! How long the requests to one leader queue before their admission, which only the gateway can measure.
//!
//! The leader adds it to the delay that sizes its credit. Reports use the connection of small messages, because behind
//! the requests they would be as old as the queue.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// A report costs a packet, so a change must reach this and a quarter of the delay.
const CHANGE_MIN: Duration = Duration::from_millis(16);
/// An unchanged delay is repeated at this interval, for a leader that has lost the report.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Without requests, a measurement is valid for this long.
const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ForwardQueue {
    /// Of the last answered request.
    delay: Duration,
    /// The longest recent time of a request without a queue. Leaders defer results by up to three rounds.
    path: Duration,
    /// When the oldest unanswered request was sent. Each report resets it.
    oldest_sent_at: Option<Timestamp>,
    /// Whether a request has been answered since the last call of `take_report`, and when that was last true.
    has_answer: bool,
    used_at: Option<Timestamp>,
    reported_delay: Duration,
    next_report: Timestamp,
}

impl ForwardQueue {
    pub fn record_answer(&mut self, delay: Duration, path: Duration) {
        (self.delay, self.has_answer) = (delay, true);
        self.path = path.max(self.path * 15 / 16);
    }

    /// Call it for each unanswered request before `take_report`, the oldest last.
    pub fn record_unanswered(&mut self, sent_at: Timestamp) {
        self.oldest_sent_at = Some(sent_at);
    }

    /// Returns the microseconds to report, if a report is due.
    pub fn take_report(&mut self, now: Timestamp) -> Option<u32> {
        let oldest_sent_at = self.oldest_sent_at.take();
        if std::mem::take(&mut self.has_answer) || oldest_sent_at.is_some() {
            self.used_at = Some(now);
        }
        let is_used = now < self.used_at? + MEASUREMENT_LIFETIME;
        if !is_used {
            (self.delay, self.used_at) = (Duration::ZERO, None);
        }
        let wait = oldest_sent_at.map(|time| now.duration_since(time + self.path));
        let delay = self.delay.max(wait.unwrap_or_default());
        let is_due = delay.abs_diff(self.reported_delay) >= CHANGE_MIN.max(delay / 4)
            || is_used && now >= self.next_report;
        is_due.then(|| {
            (self.reported_delay, self.next_report) = (delay, now + REPORT_INTERVAL);
            u32::try_from(delay.as_micros()).unwrap_or(u32::MAX)
        })
    }
}
