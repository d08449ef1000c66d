//! One window: its size follows the ratio of a target latency to the measured one.

use super::Usage;

pub(super) const WINDOW_MIN: f64 = (32 << 10) as f64;
/// The time constants of a mean rate, and of the decay of its peak.
const RATE_PERIOD_S: f64 = 0.17;
const PEAK_PERIOD_S: f64 = 2.0;
/// A drain leaves this share of what the mean rate has in flight at the base latency.
const DRAIN_SHARE: f64 = 0.85;

/// Adds `amount`, which completed in `elapsed_s`, to the mean `rate`.
pub(super) fn update_rate(rate: &mut f64, amount: f64, elapsed_s: f64) {
    *rate += (1.0 - (-elapsed_s / RATE_PERIOD_S).exp()) * (amount / elapsed_s - *rate);
}

pub(super) struct Window {
    pub size: f64,
    /// The size to which an unused window grows.
    pub idle_size: f64,
    /// The share of the peak rate that the window keeps at any latency.
    peak_share_min: f64,
    /// The completed cost per second.
    rate: f64,
    peak_rate: f64,
    /// `size`, or less during a drain.
    pub usable_size: f64,
    /// The time over which pacing spreads `usable_size`.
    pub period_s: f64,
}

impl Window {
    pub fn new(size: f64, peak_share_min: f64, period_s: f64) -> Window {
        let (rate, peak_rate) = (0.0, 0.0);
        Window {
            size,
            idle_size: size,
            peak_share_min,
            rate,
            peak_rate,
            usable_size: size,
            period_s,
        }
    }

    pub fn record_completions(&mut self, usage: Usage, elapsed_s: f64) {
        update_rate(&mut self.rate, usage.completed_cost as f64, elapsed_s);
        self.peak_rate = self.rate.max(self.peak_rate * (-elapsed_s / PEAK_PERIOD_S).exp());
    }

    /// Moves the size by the ratio of `target_s` to `latency_s`, once per `target_s` of `step_s`, and
    /// ends a drain. A latency is as old as it is long, so the size would overshoot if it could leave
    /// the range that the peak rate has proven.
    pub fn adjust_size(&mut self, latency_s: f64, target_s: f64, usage: Usage, step_s: f64) {
        let proven_size = self.peak_rate * target_s;
        let size_max = match (latency_s > target_s, usage.is_backlogged) {
            (true, _) => self.size.min(1.1 * proven_size),
            (false, true) => self.size.max(1.3 * proven_size),
            (false, false) => self.idle_size.max(1.3 * proven_size),
        };
        let size = self.size * (target_s / latency_s).powf(step_s / target_s);
        self.size = size.max(self.peak_share_min * proven_size).min(size_max).max(WINDOW_MIN);
        (self.usable_size, self.period_s) = (self.size, latency_s.min(target_s));
    }

    /// Until the next `adjust_size`, allows too little in flight to keep a queue at `base_s`.
    pub fn start_drain(&mut self, base_s: f64) {
        self.usable_size = (DRAIN_SHARE * self.rate * base_s).clamp(WINDOW_MIN, self.size);
    }
}
