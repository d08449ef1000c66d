//! Decides when a gateway that owes frames has been silent for too long.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// The limit on the adaptive timeout. The round trip is added to it.
const TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The time constant with which the longest observed gap is forgotten.
const GAP_DECAY_TIME: Duration = Duration::from_secs(5);
const CONFIRMATION_DELAY_MIN: Duration = Duration::from_millis(1);
/// Two of the gateway's frame intervals, for a stall that stopped both processes.
const CONFIRMATION_DELAY_MAX: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct FailureDetector {
    timeout_min: Duration,
    round_trip: Duration,
    /// A decaying maximum of the gaps between frames.
    peak_gap: Duration,
    /// The start of the current gap, while a frame is owed.
    gap_start: Option<Timestamp>,
    /// Set by the first expiry of the timeout; only the second one reports a failure.
    confirmation_time: Option<Timestamp>,
}

impl FailureDetector {
    pub fn new(timeout_min: Duration, round_trip: Duration) -> FailureDetector {
        FailureDetector {
            timeout_min,
            round_trip,
            peak_gap: Duration::ZERO,
            gap_start: None,
            confirmation_time: None,
        }
    }

    fn compute_timeout(&self) -> Duration {
        (2 * self.peak_gap).max(self.timeout_min).min(TIMEOUT_MAX)
    }

    /// Starts timing a gap at `now`, unless one is being timed.
    pub fn start_timer(&mut self, now: Timestamp) {
        self.gap_start.get_or_insert(now);
    }

    pub fn stop_timer(&mut self) {
        (self.gap_start, self.confirmation_time) = (None, None);
    }

    /// Ends the current gap. One gap at most doubles the timeout, so that a real pause does not
    /// delay the detection of the next one by much.
    pub fn record_frame(&mut self, now: Timestamp) {
        if let Some(gap_start) = self.gap_start {
            let elapsed = now.duration_since(gap_start);
            let gap = elapsed.saturating_sub(self.round_trip).min(self.compute_timeout());
            let decay = self.peak_gap.mul_f32(elapsed.div_duration_f32(GAP_DECAY_TIME).min(1.0));
            self.peak_gap = self.peak_gap.saturating_sub(decay).max(gap);
        }
        self.stop_timer();
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let expiry = self.gap_start? + self.round_trip + self.compute_timeout();
        Some(self.confirmation_time.unwrap_or(expiry))
    }

    /// Returns whether the gateway has failed. The first expiry only sets a second timer: the
    /// client itself may have been stalled, and must poll its sockets before it decides.
    pub fn detect_failure(&mut self, now: Timestamp) -> bool {
        let Some(expiry) = self.get_next_timeout().filter(|&expiry| expiry <= now) else {
            return false;
        };
        let is_confirmed = self.confirmation_time.is_some();
        let delay =
            now.duration_since(expiry).clamp(CONFIRMATION_DELAY_MIN, CONFIRMATION_DELAY_MAX);
        self.confirmation_time.get_or_insert(now + delay);
        is_confirmed
    }
}
