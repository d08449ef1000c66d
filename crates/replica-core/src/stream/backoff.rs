//! The time that a stream gives its sources, which grows while moving lanes does not help.
//!
//! A consumer whose own link is the limit finds every source late, and each move costs that link the
//! entries in flight. One slow source causes few moves, and leaves the timeout short.

use std::time::Duration;

use lanecast_protocol::Timestamp;

use super::source::DetectorTime;

const TIMEOUT_MAX: Duration = Duration::from_millis(900);
/// The timeout is halved after this long at one value: at the head, and in a backlog.
const DECAY_INTERVAL: Duration = Duration::from_secs(1);
const BACKLOG_DECAY_INTERVAL: Duration = Duration::from_secs(16);

pub(super) struct Backoff {
    pub timeout: Duration,
    timeout_min: Duration,
    changed_at: DetectorTime,
    /// Whether most lanes of the process lagged at the last poll.
    pub is_lag_shared: bool,
}

impl Backoff {
    pub fn new(timeout_min: Duration) -> Backoff {
        Backoff {
            timeout: timeout_min,
            timeout_min,
            changed_at: Timestamp(0),
            is_lag_shared: false,
        }
    }

    /// Returns whether so many moves have not helped that the consumer is probably the cause.
    pub fn is_saturated(&self) -> bool {
        self.timeout == TIMEOUT_MAX
    }

    /// Doubles the timeout, but only once unless most lanes lag.
    /// Moves within one timeout count once, since they have one cause.
    pub fn record_move(&mut self, time: DetectorTime) {
        let may_increase = self.is_lag_shared || self.timeout == self.timeout_min;
        if may_increase && time >= self.changed_at + self.timeout && !self.is_saturated() {
            self.timeout = (2 * self.timeout).min(TIMEOUT_MAX).max(self.timeout_min);
            self.changed_at = time;
        }
    }

    pub fn poll_decay(&mut self, time: DetectorTime, has_backlog: bool, is_lag_shared: bool) {
        self.is_lag_shared = is_lag_shared;
        let interval = if has_backlog { BACKLOG_DECAY_INTERVAL } else { DECAY_INTERVAL };
        if time >= self.changed_at + interval && self.timeout > self.timeout_min {
            self.timeout = (self.timeout / 2).max(self.timeout_min);
            self.changed_at = time;
        }
    }
}
