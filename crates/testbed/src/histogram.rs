//! A mergeable distribution of durations, some of which may be infinite.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::load::clock::{MILLISECOND, NEVER, RunTime};

/// The figure for something that never happened. JSON has no infinity, and a `null` would pass
/// some scripts' comparisons with a limit.
pub const INFINITELY_LATE: f64 = f64::MAX;

/// Counts durations with 3 significant digits. Quantiles are rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub struct LatencyHistogram {
    finite: Histogram<u64>,
    infinite_count: u64,
}

impl Default for LatencyHistogram {
    fn default() -> LatencyHistogram {
        let finite = Histogram::new(3).expect("3 significant digits are supported");
        LatencyHistogram { finite, infinite_count: 0 }
    }
}

/// The serialized form of a [`LatencyHistogram`].
#[derive(Serialize, Deserialize)]
struct SparseHistogram {
    /// The upper bound and the count of each bucket that is not empty.
    buckets: Vec<(RunTime, u64)>,
    infinite_count: u64,
}

impl From<LatencyHistogram> for SparseHistogram {
    fn from(LatencyHistogram { finite, infinite_count }: LatencyHistogram) -> SparseHistogram {
        let buckets = (finite.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to() as RunTime, bucket.count_at_value()));
        SparseHistogram { buckets: buckets.collect(), infinite_count }
    }
}

impl From<SparseHistogram> for LatencyHistogram {
    fn from(SparseHistogram { buckets, infinite_count }: SparseHistogram) -> LatencyHistogram {
        let mut finite = LatencyHistogram::default().finite;
        for (duration, count) in buckets {
            finite.record_n(duration.into(), count).expect("the histogram grows automatically");
        }
        LatencyHistogram { finite, infinite_count }
    }
}

impl LatencyHistogram {
    /// Rounds all durations up to 2 significant digits.
    pub fn reduce_precision(&mut self) {
        let mut finite = Histogram::new(2).expect("2 significant digits are supported");
        for bucket in self.finite.iter_recorded() {
            (finite.record_n(bucket.value_iterated_to(), bucket.count_at_value()))
                .expect("the histogram grows automatically");
        }
        self.finite = finite;
    }

    #[inline]
    pub fn record_duration(&mut self, duration: RunTime) {
        self.finite.record(duration.into()).expect("the histogram grows automatically");
    }

    /// Records the time from `start` to `end`, which is infinite if `end` is [`NEVER`].
    #[inline]
    pub fn record_interval(&mut self, start: RunTime, end: RunTime) {
        if end == NEVER {
            self.infinite_count += 1;
        } else {
            self.record_duration(end.saturating_sub(start));
        }
    }

    pub fn merge(&mut self, other: &LatencyHistogram) {
        self.finite.add(&other.finite).expect("the histogram grows automatically");
        self.infinite_count += other.infinite_count;
    }

    pub fn get_count(&self) -> u64 {
        self.finite.len() + self.infinite_count
    }

    /// Returns the least duration that `quantile` of the values do not exceed, or `None` if there
    /// are no values.
    pub fn compute_quantile_ms(&self, quantile: f64) -> Option<f64> {
        if self.get_count() == 0 {
            return None;
        }
        let rank = (quantile * self.get_count() as f64).ceil();
        let finite_count = self.finite.len() as f64;
        if rank > finite_count {
            return Some(INFINITELY_LATE);
        }
        // Half a rank lower, so that the library's own rounding up selects exactly `rank`.
        let duration_us = self.finite.value_at_quantile((rank - 0.5) / finite_count);
        Some(duration_us as f64 / f64::from(MILLISECOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_values_rank_above_all_others() {
        let (mut histogram, mut other) = (LatencyHistogram::default(), LatencyHistogram::default());
        assert_eq!(histogram.compute_quantile_ms(0.5), None);
        (1..=99).for_each(|index| histogram.record_interval(7, 7 + 10 * index));
        other.record_interval(7, NEVER);
        histogram.merge(&other);
        let quantiles =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.compute_quantile_ms(quantile));
        assert_eq!(quantiles, [0.5, 0.99, INFINITELY_LATE, INFINITELY_LATE].map(Some));
    }
}
