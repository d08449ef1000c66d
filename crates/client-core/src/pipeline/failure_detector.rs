//! Detects the failure of a gateway that has attempts outstanding and sends no frame.

use std::time::Duration;

use lanecast_protocol::Timestamp;
use lanecast_timing::AdaptiveTimeout;

/// The limit on the adaptive timeout. The round trip is added to it.
const TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// The slowest link on which the start of an upload is not taken for a failure: 0.5 Mbit/s.
const LINK_BYTES_PER_S_MIN: f64 = 62_500.0;
/// An upload of this size fits one packet, and one of the larger size has had a receipt.
const UPLOAD_BYTES_MIN: u64 = 1400;
const UPLOAD_BYTES_MAX: u64 = 32 << 10;
/// For this long after a receipt, the link counts as slow and the timeout is `TIMEOUT_MAX`.
const SLOW_LINK_DURATION: Duration = Duration::from_secs(5);
const CONFIRMATION_DELAY_MIN: Duration = Duration::from_millis(1);
/// Two of the gateway's frame intervals, for a stall that stopped both processes.
const CONFIRMATION_DELAY_MAX: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct FailureDetector {
    timeout: AdaptiveTimeout,
    round_trip: Duration,
    /// The silence that the gateway has announced.
    pub extra_delay: Duration,
    /// The least timeout while the gateway may not have read any outstanding attempt.
    upload_timeout: Duration,
    slow_link_end: Timestamp,
    /// The start of the current gap, while a frame is owed.
    gap_start: Option<Timestamp>,
    /// Set by the first expiry of the timeout; only the second one reports a failure.
    confirmation_time: Option<Timestamp>,
}

impl FailureDetector {
    pub fn new(timeout_min: Duration, round_trip: Duration) -> FailureDetector {
        FailureDetector {
            timeout: AdaptiveTimeout::new(timeout_min, TIMEOUT_MAX),
            round_trip,
            extra_delay: Duration::ZERO,
            upload_timeout: Duration::ZERO,
            slow_link_end: Timestamp(0),
            gap_start: None,
            confirmation_time: None,
        }
    }

    /// Records that `byte_count` bytes were sent while no attempt was outstanding. The gateway owes no
    /// frame before some of them have arrived.
    pub fn start_upload(&mut self, byte_count: u64) {
        let byte_count = byte_count.min(UPLOAD_BYTES_MAX).saturating_sub(UPLOAD_BYTES_MIN);
        self.upload_timeout = Duration::from_secs_f64(byte_count as f64 / LINK_BYTES_PER_S_MIN);
    }

    /// Records that the gateway has answered an attempt.
    pub fn finish_upload(&mut self) {
        self.upload_timeout = Duration::ZERO;
    }

    /// Records that a frame has taken long to reach a gateway. Receipts are then as irregular as the
    /// packets, and a resend would only add to the link's queue.
    pub fn record_slow_link(&mut self, now: Timestamp) {
        self.slow_link_end = now + SLOW_LINK_DURATION;
    }

    /// Starts timing a gap at `now`, unless one is being timed.
    pub fn start_timer(&mut self, now: Timestamp) {
        self.gap_start.get_or_insert(now);
    }

    pub fn stop_timer(&mut self) {
        (self.gap_start, self.confirmation_time) = (None, None);
    }

    /// Ends the current gap.
    pub fn record_frame(&mut self, now: Timestamp) {
        if let Some(gap_start) = self.gap_start {
            self.timeout.record_delay(
                now,
                now.duration_since(gap_start + self.round_trip + self.extra_delay),
            );
        }
        self.stop_timer();
    }

    pub fn get_next_timeout(&self) -> Option<Timestamp> {
        let gap_start = self.gap_start?;
        let timeout_min =
            if gap_start < self.slow_link_end { TIMEOUT_MAX } else { self.upload_timeout };
        let timeout = self.timeout.get_duration().max(timeout_min);
        let expiry = gap_start + self.round_trip + self.extra_delay + timeout;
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
