//! Splits a latency into a base and the time spent in queues.
//!
//! The base is the lowest recent sample, so it includes whatever no window can shorten: round trips,
//! rounds and syncs. It is valid only if the queues were drained during [`HISTORY_S`].

use std::collections::VecDeque;

/// Covers two drains at any time.
const HISTORY_S: f64 = 2.0 * super::DRAIN_PERIOD_S + super::DRAIN_DURATION_MAX_S;
/// The jitter is this many median changes. A queue causes changes too, so a higher factor lets it grow.
const JITTER_FACTOR: f64 = 1.5;

struct Sample {
    time_s: f64,
    latency_s: f64,
    /// The part of `latency_s` that is known to be no queue.
    path_s: f64,
}

#[derive(Default)]
pub(super) struct QueueDelay {
    /// The lowest latency of the current interval.
    next_sample_s: Option<f64>,
    /// Oldest first.
    samples: VecDeque<Sample>,
}

impl QueueDelay {
    pub fn record_latency(&mut self, latency_s: f64) {
        self.next_sample_s = Some(self.next_sample_s.map_or(latency_s, |s| s.min(latency_s)));
    }

    /// Ends the interval at `time_s`, and returns its lowest latency, which includes `path_s`.
    pub fn finish_interval(&mut self, time_s: f64, path_s: f64) -> Option<f64> {
        let latency_s = self.next_sample_s.take()?;
        self.samples.retain(|sample| time_s - sample.time_s < HISTORY_S);
        self.samples.push_back(Sample { time_s, latency_s, path_s });
        Some(latency_s)
    }

    /// A longer path raises the base at once. A shorter one lowers it only by its samples, since an
    /// overestimated path would otherwise give a base that no window can reach.
    pub fn find_base_s(&self) -> Option<f64> {
        let path_s = self.samples.back()?.path_s;
        let adjust_latency = |sample: &Sample| sample.latency_s + (path_s - sample.path_s).max(0.0);
        self.samples.iter().map(adjust_latency).reduce(f64::min)
    }

    /// Returns by how much a sample exceeds the base without any queue. Neither a stall nor a
    /// standing queue moves the median change between samples.
    pub fn compute_jitter_s(&self) -> f64 {
        let pairs = self.samples.iter().zip(self.samples.iter().skip(1));
        let mut changes =
            Vec::from_iter(pairs.map(|(first, second)| (first.latency_s - second.latency_s).abs()));
        changes.sort_unstable_by(f64::total_cmp);
        changes.get(changes.len() / 2).map_or(0.0, |change_s| JITTER_FACTOR * change_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the base and the jitter after `samples_s`, which are 0.25 s apart.
    fn estimate_latency(samples_s: &[f64]) -> (Option<f64>, f64) {
        let mut queue = QueueDelay::default();
        for (index, &sample_s) in samples_s.iter().enumerate() {
            queue.record_latency(sample_s + 1.0);
            queue.record_latency(sample_s);
            assert_eq!(queue.finish_interval(index as f64 / 4.0, 0.0), Some(sample_s));
        }
        (queue.find_base_s(), queue.compute_jitter_s())
    }

    #[test]
    fn queue_changes_neither_base_nor_jitter_while_a_drain_is_in_the_history() {
        let samples_s = [1.0, 9.0, 9.0, 9.0, 9.0, 9.0, 9.0, 9.0, 9.0, 9.0];
        assert_eq!(estimate_latency(&samples_s[..9]), (Some(1.0), 0.0));
        assert_eq!(estimate_latency(&samples_s), (Some(9.0), 0.0));
        assert_eq!(estimate_latency(&[1.0, 2.0, 1.0, 50.0, 2.0, 1.0]), (Some(1.0), 1.5));
    }
}
