//! Decides when a gateway asks its clients to prefer another one at the same distance.
//!
//! A gateway on a lane node follows that role. A dedicated one has only its ordering latency, so a
//! cluster-wide slowdown makes all gateways slow, so that no client moves.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// A gateway is slow if a third of its entries are late in each of [`LATE_PERIOD_COUNT`] consecutive
/// periods. One stall, or the start of a flood, is shorter.
const PERIOD: Duration = Duration::from_millis(300);
const LATE_PERIOD_COUNT: u32 = 3;
/// An entry is late if its latency exceeds the reference latency by this much.
const LATENESS_MIN_S: f64 = 0.034;
/// The most that the reference latency rises in a period.
const REFERENCE_GROWTH_MAX: f64 = 1.1;
/// How long a gateway stays slow. Without clients it cannot measure its recovery, so this doubles
/// each time it becomes slow again, and is reset once the gateway has been healthy for
/// [`HOLD_OFF_DURATION_MAX`].
const HOLD_OFF_DURATION_MIN: Duration = Duration::from_secs(5);
const HOLD_OFF_DURATION_MAX: Duration = Duration::from_secs(160);

#[derive(Default)]
pub struct SlownessDetector {
    period_end: Timestamp,
    entry_count: u32,
    late_entry_count: u32,
    latency_sum_s: f64,
    /// Follows the mean latency of each period, and rises slowly.
    reference_latency_s: Option<f64>,
    late_period_count: u32,
    hold_off_duration: Duration,
    slow_until: Timestamp,
    /// Whether a lane role on this node reports its state.
    has_node_state: bool,
}

impl SlownessDetector {
    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow_until
    }

    /// Records whether the lane role of this node sends its clients away. That role compares the machine with its
    /// peers, so from then on no latency counts: one late lane raises it at all gateways.
    pub fn record_node_state(&mut self, now: Timestamp, is_degraded: bool) {
        self.has_node_state = true;
        if is_degraded {
            self.record_slowness(now);
        }
    }

    /// Records that the attempts of one entry got their positions `latency` after they were forwarded.
    pub fn record_entry(&mut self, now: Timestamp, latency: Duration) {
        if self.has_node_state {
            return;
        }
        if now >= self.period_end {
            let was_late =
                now < self.period_end + PERIOD && 3 * self.late_entry_count > self.entry_count;
            self.late_period_count = if was_late { self.late_period_count + 1 } else { 0 };
            if self.late_period_count >= LATE_PERIOD_COUNT {
                self.record_slowness(now);
            }
            if self.entry_count > 0 {
                let mean_s = std::mem::take(&mut self.latency_sum_s) / f64::from(self.entry_count);
                let reference_s = self.reference_latency_s.unwrap_or(mean_s);
                self.reference_latency_s = Some(mean_s.min(REFERENCE_GROWTH_MAX * reference_s));
            }
            (self.period_end, self.entry_count, self.late_entry_count) = (now + PERIOD, 0, 0);
        }
        let latency_s = latency.as_secs_f64();
        let is_late = self.reference_latency_s.is_some_and(|s| latency_s > s + LATENESS_MIN_S);
        self.latency_sum_s += latency_s;
        self.entry_count += 1;
        self.late_entry_count += u32::from(is_late);
    }

    /// Makes the gateway slow for the hold-off duration from `now`.
    fn record_slowness(&mut self, now: Timestamp) {
        if !self.is_slow(now) {
            let is_recurrence = now < self.slow_until + HOLD_OFF_DURATION_MAX;
            let duration = if is_recurrence { 2 * self.hold_off_duration } else { Duration::ZERO };
            self.hold_off_duration = duration.clamp(HOLD_OFF_DURATION_MIN, HOLD_OFF_DURATION_MAX);
            tracing::info!(duration = ?self.hold_off_duration, "asking clients to prefer another gateway");
        }
        self.slow_until = now + self.hold_off_duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_makes_only_a_gateway_without_a_lane_role_slow() {
        let verdicts = [false, true].map(|has_lane_role| {
            let mut detector = SlownessDetector::default();
            if has_lane_role {
                detector.record_node_state(Timestamp(0), false);
            }
            for step in 0..300 {
                let latency = Duration::from_millis(if step < 100 { 40 } else { 400 });
                detector.record_entry(Timestamp(step * 10_000), latency);
            }
            detector.is_slow(Timestamp(3_000_000))
        });
        assert_eq!(verdicts, [true, false]);
    }

    #[test]
    fn hold_off_doubles_with_each_recurrence_until_a_long_recovery() {
        let mut detector = SlownessDetector::default();
        let durations_s = [0, 1, 7, 20, 300].map(|time_s| {
            let now = Timestamp(time_s * 1_000_000);
            detector.record_slowness(now);
            detector.slow_until.duration_since(now).as_secs()
        });
        assert_eq!(durations_s, [5, 5, 10, 20, 5]);
    }
}
