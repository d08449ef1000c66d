//! The time that each stage of a transaction's path takes. `docs/monitoring.md` shows how the stages add up.
//!
//! A role takes one sample per request, entry or round, never per transaction.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bounds of all buckets of a [`StageHistogram`] but the last.
pub const STAGE_BOUNDS_US: [u64; 31] = [
    100, 250, 500, 1_000, 1_500, 2_000, 3_000, 4_000, 6_000, 8_000, 11_000, 15_000, 20_000, 25_000,
    30_000, 35_000, 40_000, 45_000, 50_000, 55_000, 60_000, 70_000, 80_000, 90_000, 100_000,
    125_000, 150_000, 200_000, 300_000, 500_000, 1_000_000,
];

/// Through `Step`, in the order of the path. Variants are encoded by index, so append new ones. An *age* counts from the end of a round on the round clock, without a region's offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Gateway: from a client's frame until its transactions are forwarded.
    GatewayWait,
    /// Gateway: from a forward until its admission results, less the leader's planned wait for the round's end.
    ForwardRoundTrip,
    /// Lane: from a forward's arrival until its IDs are looked up.
    IdLookup,
    /// Lane: from the admission until the planned end of the round.
    SealWait,
    /// Lane: how late a tick runs.
    TickDelay,
    /// Lane: by how much a peer's appends or replies exceed the one-way delay.
    PeerTransit,
    /// Lane: from the arrival of a follower's entries until their write starts.
    GroupCommitWait,
    /// Lane: from the start of a write until the role has its completion.
    WalSync,
    /// Root aggregator: by how much a mark exceeds the one-way delay.
    MarkTransit,
    /// Root aggregator: the age of a round when one lane has committed it.
    LaneCommitAge,
    /// Root aggregator: the age of a round when the slowest lane has.
    RoundAge,
    /// Lane: the age of a round when its first summary arrives.
    SummaryAge,
    /// Gateway: from a forward until the summary that acknowledges it.
    Ordering,
    /// Gateway: from a summary until the results of its positions.
    ResultWait,
    /// Any role: one step with its writes, such as those of summaries or answers.
    Step,
    /// Root aggregator: the age of a round when half of the lanes have committed it.
    HalfCommitAge,
    /// Root aggregator: the age of a round when nine tenths of the lanes have.
    MostCommitAge,
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// `weight` transactions or events that took `duration` in `stage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StageSample {
    pub stage: Stage,
    pub duration: Duration,
    pub weight: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageHistogram {
    /// The samples in each bucket; not cumulative.
    pub bucket_counts: [u64; STAGE_BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl StageHistogram {
    pub fn count_samples(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }

    /// Returns `None` without samples.
    pub fn compute_mean_ms(&self) -> Option<f64> {
        let count = self.count_samples();
        (count > 0).then(|| self.sum_us as f64 / count as f64 / 1000.0)
    }

    /// Interpolates within a bucket, and returns the highest bound for the last one. Returns `None` without samples.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut rank = self.count_samples() as f64 * quantile;
        for (index, &count) in self.bucket_counts.iter().enumerate() {
            if count > 0 && rank <= count as f64 {
                let start_us = index.checked_sub(1).map_or(0, |index| STAGE_BOUNDS_US[index]);
                let width_us = STAGE_BOUNDS_US.get(index).map_or(0, |end_us| end_us - start_us);
                return Some((start_us as f64 + width_us as f64 * rank / count as f64) / 1000.0);
            }
            rank -= count as f64;
        }
        None
    }

    pub fn add_histogram(&mut self, other: &StageHistogram) {
        let counts = self.bucket_counts.iter_mut().zip(other.bucket_counts);
        counts.for_each(|(count, other_count)| *count += other_count);
        self.sum_us = self.sum_us.wrapping_add(other.sum_us);
    }

    /// Returns the samples since `earlier`, or `None` if that has one that this histogram lacks.
    pub fn subtract_histogram(&self, earlier: &StageHistogram) -> Option<StageHistogram> {
        let mut bucket_counts = self.bucket_counts;
        for (count, earlier_count) in bucket_counts.iter_mut().zip(earlier.bucket_counts) {
            *count = count.checked_sub(earlier_count)?;
        }
        Some(StageHistogram { bucket_counts, sum_us: self.sum_us.wrapping_sub(earlier.sum_us) })
    }
}

/// The samples of one role since its process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTimes(pub BTreeMap<Stage, StageHistogram>);

impl StageTimes {
    pub fn record_sample(&mut self, StageSample { stage, duration, weight }: StageSample) {
        let (histogram, duration_us) =
            (self.0.entry(stage).or_default(), duration.as_micros() as u64);
        histogram.bucket_counts[STAGE_BOUNDS_US.partition_point(|&bound| bound < duration_us)] +=
            weight;
        histogram.sum_us = histogram.sum_us.wrapping_add(duration_us.wrapping_mul(weight));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_histogram(samples: &[(u64, u64)]) -> StageHistogram {
        let mut times = StageTimes::default();
        for &(duration_us, weight) in samples {
            let duration = Duration::from_micros(duration_us);
            times.record_sample(StageSample { stage: Stage::Step, duration, weight });
        }
        times.0.remove(&Stage::Step).unwrap_or_default()
    }

    #[test]
    fn quantiles_are_interpolated_within_their_bucket() {
        let histogram = build_histogram(&[(1000, 2), (5000, 6), (9_000_000, 2)]);
        let quantiles_ms = [0.1, 0.5, 1.0].map(|quantile| histogram.estimate_quantile_ms(quantile));
        assert_eq!(quantiles_ms, [0.75, 5.0, 1000.0].map(Some));
        assert_eq!(histogram.compute_mean_ms(), Some(1803.2));
        assert_eq!(build_histogram(&[]).estimate_quantile_ms(0.5), None);
    }

    #[test]
    fn difference_has_the_later_samples_and_is_absent_after_a_restart() {
        let [earlier, later] = [&[(300, 2)][..], &[(300, 3), (7000, 1)]].map(build_histogram);
        let expected = build_histogram(&[(300, 1), (7000, 1)]);
        assert_eq!(later.subtract_histogram(&earlier), Some(expected));
        assert_eq!(earlier.subtract_histogram(&later), None);
    }
}
