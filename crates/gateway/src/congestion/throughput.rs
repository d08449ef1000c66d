//! The recent rate at which attempts complete, and its peak.

/// The time constants of a mean rate, and of the decay of its peak.
const RATE_PERIOD_S: f64 = 0.17;
const PEAK_PERIOD_S: f64 = 2.0;

/// Adds `amount`, which completed in `elapsed_s`, to the mean `rate`.
pub(super) fn update_rate(rate: &mut f64, amount: f64, elapsed_s: f64) {
    *rate += (1.0 - (-elapsed_s / RATE_PERIOD_S).exp()) * (amount / elapsed_s - *rate);
}

/// In cost per second.
#[derive(Default)]
pub(super) struct Throughput {
    rate: f64,
    pub peak_rate: f64,
}

impl Throughput {
    pub fn record_completions(&mut self, completed_cost: usize, elapsed_s: f64) {
        update_rate(&mut self.rate, completed_cost as f64, elapsed_s);
        self.peak_rate = self.rate.max(self.peak_rate * (-elapsed_s / PEAK_PERIOD_S).exp());
    }
}
