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
/// A full window refuses nothing for this long, so that a step in the load or a takeover passes.
const GRACE_PERIOD: Duration = Duration::from_millis(200);
/// The grace period is granted again once the window has not been full for this long.
const GRACE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct AdmissionWindow {
    unanswered_bytes: usize,
    /// The bytes that got a position, decaying with the time constant [`TARGET_DELAY`].
    completed_bytes: usize,
    decayed_at: Timestamp,
    /// When the window was first and last found full in the current episode.
    full_period: Option<(Timestamp, Timestamp)>,
    /// While the window is full, only clients with this many unanswered bytes are refused.
    pub fair_share_bytes: Option<usize>,
}

impl AdmissionWindow {
    pub fn get_limit_bytes(&self) -> usize {
        self.completed_bytes.max(WINDOW_BYTES_MIN)
    }

    pub fn is_full(&self) -> bool {
        self.unanswered_bytes >= self.get_limit_bytes()
    }

    /// Returns whether a client with `unanswered_bytes` has its fair share of a full window. If the
    /// window filled during the current request, the share is not computed yet, and is the whole window.
    pub fn has_fair_share(&self, unanswered_bytes: usize) -> bool {
        unanswered_bytes >= self.fair_share_bytes.unwrap_or(self.get_limit_bytes())
    }

    /// Returns whether the attempts beyond a client's fair share must be refused at `now`.
    pub fn check_overload(&mut self, now: Timestamp) -> bool {
        if !self.is_full() {
            return false;
        }
        self.full_period.take_if(|(_, last)| now.duration_since(*last) >= GRACE_INTERVAL);
        let (first, last) = self.full_period.get_or_insert((now, now));
        *last = now;
        now.duration_since(*first) >= GRACE_PERIOD
    }

    pub fn add_attempt(&mut self, record_bytes: u32) {
        self.unanswered_bytes += record_bytes as usize;
    }

    pub fn remove_attempt(&mut self, record_bytes: u32, has_position: bool) {
        self.unanswered_bytes -= record_bytes as usize;
        self.completed_bytes += if has_position { record_bytes as usize } else { 0 };
    }

    pub fn apply_decay(&mut self, now: Timestamp) {
        self.fair_share_bytes = None;
        let elapsed = now.duration_since(std::mem::replace(&mut self.decayed_at, now));
        let factor = 1.0 - elapsed.div_duration_f64(TARGET_DELAY).min(1.0);
        self.completed_bytes = (self.completed_bytes as f64 * factor) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_BYTES: u32 = WINDOW_BYTES_MIN as u32;

    #[test]
    fn full_window_refuses_after_one_grace_period_per_episode() {
        let (mut window, start) = (AdmissionWindow::default(), Timestamp(0));
        window.add_attempt(FULL_BYTES);
        assert!(!window.check_overload(start));
        assert!(window.check_overload(start + GRACE_PERIOD));

        window.remove_attempt(FULL_BYTES, false);
        assert!(!window.check_overload(start + 2 * GRACE_PERIOD));
        window.add_attempt(FULL_BYTES);
        assert!(window.check_overload(start + 3 * GRACE_PERIOD));
        assert!(!window.check_overload(start + 3 * GRACE_PERIOD + GRACE_INTERVAL));
    }

    #[test]
    fn window_follows_recent_throughput() {
        let (mut window, start) = (AdmissionWindow::default(), Timestamp(0));
        window.add_attempt(6 * FULL_BYTES);
        assert!(!window.check_overload(start));
        window.remove_attempt(4 * FULL_BYTES, true);
        assert!(!window.check_overload(start + GRACE_PERIOD));
        window.apply_decay(start + TARGET_DELAY);
        assert!(window.check_overload(start + TARGET_DELAY));
    }
}
