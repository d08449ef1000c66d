//! An adaptive timeout for a peer that sends at a steady rate. It affects liveness only.

use std::time::Duration;

use crate::Timestamp;

/// The timeout never exceeds this, so that a failure is handled well within 2 s.
const TIMEOUT_MAX: Duration = Duration::from_millis(800);
/// The time constant with which a raised timeout decays to its minimum.
const DECAY_TIME: Duration = Duration::from_secs(8);

/// Suspects a peer after a silence of twice its recent longest one.
#[derive(Clone, Debug)]
pub struct FailureDetector {
    timeout_min: Duration,
    timeout: Duration,
    last_contact: Timestamp,
}

impl FailureDetector {
    pub fn new(timeout_min: Duration, now: Timestamp) -> FailureDetector {
        FailureDetector { timeout_min, timeout: timeout_min, last_contact: now }
    }

    /// Records a message from the peer. One silence raises the timeout by at most half, so that a
    /// single long pause does not slow the detection of the next failure much.
    pub fn record_contact(&mut self, now: Timestamp) {
        let silence = self.get_silence(now);
        let decay = (silence.as_secs_f64() / DECAY_TIME.as_secs_f64()).min(1.0);
        let raised = (2 * silence).min(self.timeout * 3 / 2).min(TIMEOUT_MAX);
        self.timeout = self.timeout.mul_f64(1.0 - decay).max(raised).max(self.timeout_min);
        self.last_contact = now;
    }

    /// Restarts the timeout without taking a sample: for a new peer, or after the caller's own
    /// pause, when messages may be waiting in its sockets.
    pub fn restart_timeout(&mut self, now: Timestamp) {
        self.last_contact = now;
    }

    pub fn get_silence(&self, now: Timestamp) -> Duration {
        now.duration_since(self.last_contact)
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub fn is_suspected(&self, now: Timestamp) -> bool {
        self.get_silence(now) >= self.timeout
    }
}
