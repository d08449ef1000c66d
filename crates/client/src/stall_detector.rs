//! Decides when a bulk submission abandons its remaining postings.

use std::time::{Duration, Instant};

use lanecast_protocol::SubmitStatus;

/// Detects that a call has timed out after a whole deadline without any position. The rest of a
/// batch should then be refused, or each further part of it would take another deadline.
#[derive(Debug)]
pub struct StallDetector {
    deadline: Duration,
    latest_position_at: Instant,
    has_position: bool,
    is_stalled: bool,
}

impl StallDetector {
    /// `deadline` is that of each call.
    pub fn new(now: Instant, deadline: Duration) -> StallDetector {
        StallDetector { deadline, latest_position_at: now, has_position: false, is_stalled: false }
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns whether a call got a position in the last half of a deadline.
    pub fn has_recent_position(&self, now: Instant) -> bool {
        self.has_position && now - self.latest_position_at < self.deadline / 2
    }

    pub fn record_status(&mut self, now: Instant, status: SubmitStatus) {
        match status {
            SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) | SubmitStatus::Conflict(_) => {
                (self.latest_position_at, self.is_stalled) = (now, false);
                self.has_position = true;
            }
            SubmitStatus::Refused(refusal) if !refusal.is_transient() => {}
            SubmitStatus::Refused(_) | SubmitStatus::Unknown => {
                self.is_stalled = now - self.latest_position_at >= self.deadline;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::Position;

    use super::*;

    const DEADLINE: Duration = Duration::from_secs(30);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_timeout_is_a_stall_only_after_a_deadline_without_positions() {
        let start = Instant::now();
        let mut detector = StallDetector::new(start, DEADLINE);
        detector.record_status(start + SECOND, SubmitStatus::Ordered(Position(0)));
        detector.record_status(start + DEADLINE, SubmitStatus::Unknown);
        assert!(!detector.is_stalled());
        detector.record_status(start + SECOND + DEADLINE, SubmitStatus::Unknown);
        assert!(detector.is_stalled());
    }
}
