//! The window of all clients: it keeps the cluster busy, and its queues short of the timeouts.

use super::throughput::Throughput;
use super::{Interval, Usage, WINDOW_MIN};

/// The least size of an unused window: 80 ms of 800,000 postings of 250 bytes per second.
const IDLE_SIZE: f64 = (16 << 20) as f64;
/// The queue delay that a window of the idle size tolerates. It doubles as the window shrinks 64-fold,
/// so gateways that share a queue settle at equal windows.
const QUEUE_DELAY_S: f64 = 0.08;
/// Slows the growth of a window that is in use. A queue is reported only after it has been passed, and at 1
/// saturated links oscillate by several times the tolerated delay.
const INCREASE_GAIN: f64 = 0.4;

pub(super) struct TotalWindow {
    pub size: f64,
    /// The time over which pacing spreads `size`.
    pub period_s: f64,
    configured_path_s: f64,
    throughput: Throughput,
}

impl TotalWindow {
    pub fn new(configured_path_s: f64) -> TotalWindow {
        let (period_s, throughput) = (configured_path_s, Throughput::default());
        TotalWindow { size: IDLE_SIZE, period_s, configured_path_s, throughput }
    }

    pub fn get_tolerated_delay_s(&self) -> f64 {
        QUEUE_DELAY_S * (IDLE_SIZE / self.size.min(IDLE_SIZE)).powf(1.0 / 6.0)
    }

    /// Moves the size by the ratio of the tolerated latency to the actual one, once per latency. A window that
    /// is in use stays in the range that the peak rate has proven. An unused one covers that rate for the
    /// longest path, so that late rounds delay nobody.
    pub fn update_size(&mut self, interval: &Interval, usage: Usage) {
        let &Interval { elapsed_s, path_s, path_max_s, .. } = interval;
        self.throughput.record_completions(usage.completed_cost, elapsed_s);
        let (peak_rate, tolerated_s) = (self.throughput.peak_rate, self.get_tolerated_delay_s());
        let (latency_s, target_s) =
            (path_s + interval.path_excess_s + interval.queue_s, path_s + tolerated_s);
        let proven_size = peak_rate * target_s;
        let (size_max, gain) = match (latency_s > target_s, usage.is_backlogged) {
            (true, _) => (self.size.min(1.1 * proven_size), 1.0),
            (false, true) => (self.size.max(1.3 * proven_size), INCREASE_GAIN),
            (false, false) => (IDLE_SIZE.max(peak_rate * (path_max_s + tolerated_s)), 1.0),
        };
        // The measured path includes the queues of other regions' lanes, so it gives no lower bound.
        let size_min = peak_rate * (self.configured_path_s + tolerated_s);
        let size = self.size * (target_s / latency_s).powf(gain * elapsed_s / target_s);
        self.size = size.max(size_min).min(size_max).max(WINDOW_MIN);
        self.period_s = latency_s.min(target_s);
    }
}
