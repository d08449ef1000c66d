//! The lag of replicas on other machines than the banks: from a posting's due time until a replica applied it.
//!
//! Each load generator samples its postings, each replica's machine lists when it reached each position, and
//! the merge joins both by position. All times count from the start of the phases, on that machine's wall clock.

use lanecast_checker::Timeline;
use serde::{Deserialize, Serialize};

use super::Percentiles;
use super::window::Window;
use crate::histogram::LatencyHistogram;
use crate::load::BankLog;
use crate::load::clock::{MILLISECOND, NEVER, RunTime, SECOND};

/// The postings that all load generators together sample, on average.
const SAMPLE_COUNT_PER_S: usize = 1000;

/// The position and the due time, in milliseconds, of evenly selected acknowledged postings.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DueTimeSamples(Vec<(u64, u32)>);

impl DueTimeSamples {
    /// Samples the `banks` of one of `part_count` load generators.
    pub fn sample_banks(banks: &[BankLog], phases: &Window, part_count: u16) -> DueTimeSamples {
        let second_count = (phases.end - phases.start).div_ceil(SECOND) as usize;
        let sample_count = (second_count * SAMPLE_COUNT_PER_S).div_ceil(part_count.into());
        let record_count: usize = banks.iter().map(|bank| bank.records.len()).sum();
        let banks = banks.iter().filter(|bank| !bank.generator.is_flooding());
        let outcomes = banks.flat_map(BankLog::iter_outcomes);
        let samples =
            outcomes.step_by((record_count / sample_count).max(1)).filter_map(|outcome| {
                Some((outcome.position?.0, (outcome.due_at - phases.start) / MILLISECOND))
            });
        DueTimeSamples(samples.collect())
    }

    /// Returns the samples of all `parts`, ascending by position.
    pub fn merge_parts<'a>(parts: impl Iterator<Item = &'a DueTimeSamples>) -> DueTimeSamples {
        let mut samples = Vec::from_iter(parts.flat_map(|part| &part.0).copied());
        samples.sort_unstable();
        DueTimeSamples(samples)
    }
}

/// When a replica first reached each position: the milliseconds and the positions since the previous element.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ApplyTimes(Vec<(u32, u64)>);

impl ApplyTimes {
    /// `timelines` are the incarnations of one replica, on whose clock the phases start at `start_us`.
    pub fn new(timelines: &[Timeline], start_us: f64) -> ApplyTimes {
        let (mut steps, mut previous_ms, mut previous_end) = (Vec::new(), 0, 0);
        for point in timelines.iter().flat_map(|timeline| &timeline.points) {
            if point.end_position > previous_end {
                let time_ms = ((point.applied_us as f64 - start_us) / 1e3).ceil() as u32;
                let time_ms = time_ms.max(previous_ms);
                steps.push((time_ms - previous_ms, point.end_position - previous_end));
                (previous_ms, previous_end) = (time_ms, point.end_position);
            }
        }
        ApplyTimes(steps)
    }

    /// Returns the lag of all `samples`, which ascend by position, and the replica's figures. A position that
    /// a snapshot skips counts as applied with the first one after that snapshot.
    pub fn measure_lag(&self, samples: &DueTimeSamples) -> (LatencyHistogram, ReplicaLag) {
        let (mut steps, mut time_ms, mut end) = (self.0.iter(), 0u32, 0u64);
        let (mut total, mut seconds) = (LatencyHistogram::default(), Vec::new());
        for &(position, due_ms) in &samples.0 {
            while end <= position
                && let Some(&(step_ms, position_count)) = steps.next()
            {
                (time_ms, end) =
                    (time_ms.saturating_add(step_ms), end.saturating_add(position_count));
            }
            let due_at: RunTime = due_ms.saturating_mul(MILLISECOND);
            let applied_at =
                if end > position { time_ms.saturating_mul(MILLISECOND) } else { NEVER };
            let second = (due_at / SECOND) as usize;
            seconds.resize_with(seconds.len().max(second + 1), LatencyHistogram::default);
            seconds[second].record_interval(due_at, applied_at);
            total.record_interval(due_at, applied_at);
        }
        let lag = ReplicaLag {
            lag_ms: Percentiles::from(&total),
            lag_ms_by_second: seconds.iter().map(Percentiles::from).collect(),
        };
        (total, lag)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaLag {
    pub lag_ms: Percentiles,
    /// By the second of the phases in which the postings were due.
    pub lag_ms_by_second: Vec<Percentiles>,
}

#[cfg(test)]
mod tests {
    use lanecast_checker::TimelinePoint;

    use super::*;
    use crate::histogram::INFINITELY_LATE;

    #[test]
    fn lag_counts_the_first_application_of_each_position() {
        // The second incarnation replays, and the third continues a snapshot.
        let incarnations = [&[(-50, 2), (110, 10), (1030, 20)][..], &[(1900, 15)], &[(2500, 40)]];
        let timelines = incarnations.map(|points| {
            let points = points.iter().map(|&(time_ms, end_position): &(i64, u64)| TimelinePoint {
                applied_us: (5_000_000 + time_ms * 1000) as u64,
                end_position,
            });
            let replica = "r".to_owned();
            Timeline { replica, incarnation: 0, first_position: 0, points: points.collect() }
        });
        let parts = [vec![(10, 1000), (40, 3000)], vec![(9, 100), (20, 2000)]].map(DueTimeSamples);
        let samples = DueTimeSamples::merge_parts(parts.iter());
        let (_, lag) = ApplyTimes::new(&timelines, 5e6).measure_lag(&samples);
        let lags_ms = lag.lag_ms_by_second.iter().map(|second| second.max.unwrap().floor());
        assert_eq!(Vec::from_iter(lags_ms), [10.0, 30.0, 500.0, INFINITELY_LATE]);
        assert_eq!(lag.lag_ms.max, Some(INFINITELY_LATE));
    }
}
