//! Limits a gateway's unanswered bytes to what the cluster has recently completed.
//!
//! By Little's law, that bounds queueing delay to about [`TARGET_DELAY`] on hardware of any speed.
//! Fixed byte limits do not: on a slow cluster, attempts time out before such a limit is reached,
//! and their resends displace all useful work.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// Below the timeouts after which leaders resign and gateways give up on attempts.
const TARGET_DELAY: Duration = Duration::from_millis(400);
/// The window of an idle or stalled gateway. It doubles with each latency of a saturating load.
const WINDOW_BYTES_MIN: usize = 2 << 20;

#[derive(Default)]
pub struct AdmissionWindow {
    unanswered_bytes: usize,
    /// The bytes that got a position, decaying with the time constant [`TARGET_DELAY`].
    completed_bytes: usize,
    decayed_at: Timestamp,
}

impl AdmissionWindow {
    pub fn is_full(&self) -> bool {
        self.unanswered_bytes >= self.completed_bytes.max(WINDOW_BYTES_MIN)
    }

    pub fn add_attempt(&mut self, record_bytes: u32) {
        self.unanswered_bytes += record_bytes as usize;
    }

    pub fn remove_attempt(&mut self, record_bytes: u32, has_position: bool) {
        self.unanswered_bytes -= record_bytes as usize;
        self.completed_bytes += if has_position { record_bytes as usize } else { 0 };
    }

    pub fn apply_decay(&mut self, now: Timestamp) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.decayed_at, now));
        let factor = 1.0 - elapsed.div_duration_f64(TARGET_DELAY).min(1.0);
        self.completed_bytes = (self.completed_bytes as f64 * factor) as usize;
    }
}
