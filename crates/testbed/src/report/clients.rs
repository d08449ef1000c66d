//! What the clients of one load generator measured, and the report that follows from it alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::answer_gap::{AnswerGap, AnswerTimes};
use super::latency::{BankLatencies, LatencyWindows, PostingLog, RegionLatencies};
use super::time_series::TimeSeries;
use super::window::Window;
use super::{GENERATOR_LAG_MS_MAX, Percentiles, Report};
use crate::histogram::LatencyHistogram;
use crate::load::LoadOutcome;
use crate::load::clock::{RunTime, SECOND, convert_to_seconds};

/// The measurements of a set of banks. Its size does not depend on the number of postings.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientMeasurements {
    regions: Vec<String>,
    duration_s: f64,
    pub(super) latencies: BankLatencies,
    /// Per region, the longest gap in acknowledgements and in results.
    gaps: Vec<[AnswerGap; 2]>,
    generator_lag: LatencyHistogram,
    schedule_kept: bool,
}

impl ClientMeasurements {
    /// Measures a run without known events, whose clients stopped at `drained_at`. The series by
    /// second has 2 significant digits, which keeps a serialized copy small.
    pub fn measure_part(
        load: &LoadOutcome,
        regions: &[String],
        phases: Window,
        drained_at: RunTime,
    ) -> ClientMeasurements {
        let windows = LatencyWindows { region_count: regions.len(), phases, events: Vec::new() };
        let mut measurements =
            Self::measure_load(&load.banks, &load.generator_lag, regions, &windows, drained_at);
        measurements.latencies.seconds.iter_mut().for_each(LatencyHistogram::reduce_precision);
        measurements
    }

    pub(super) fn measure_load(
        banks: &[impl PostingLog],
        generator_lag: &LatencyHistogram,
        regions: &[String],
        windows: &LatencyWindows,
        drained_at: RunTime,
    ) -> ClientMeasurements {
        let measure_gaps = |region_index| {
            let mut times = [(); 2].map(|()| AnswerTimes::new(&(windows.phases.start..drained_at)));
            let banks = banks.iter().filter(|bank| bank.get_region_index() == region_index);
            for outcome in banks.flat_map(|bank| bank.iter_outcomes()) {
                times[0].record_answer(outcome.due_at, outcome.acknowledged_at);
                times[1].record_answer(outcome.due_at, outcome.result_at);
            }
            times.map(|times| times.find_longest_gap())
        };
        let lag_ms = generator_lag.compute_quantile_ms(0.99);
        ClientMeasurements {
            regions: regions.to_vec(),
            duration_s: convert_to_seconds(windows.phases.end - windows.phases.start),
            latencies: BankLatencies::measure_banks(banks, windows),
            gaps: (0..regions.len()).map(measure_gaps).collect(),
            generator_lag: generator_lag.clone(),
            schedule_kept: lag_ms.is_none_or(|lag_ms| lag_ms <= GENERATOR_LAG_MS_MAX),
        }
    }

    /// Adds the measurements of another load generator of the same run. A region's gap is the
    /// longest that any of its generators saw, and every generator must have kept its schedule.
    pub fn merge(mut self, other: ClientMeasurements) -> ClientMeasurements {
        self.latencies = self.latencies.merge(other.latencies);
        for (gap, &other) in self.gaps.as_flattened_mut().iter_mut().zip(other.gaps.as_flattened())
        {
            *gap = gap.select_longer(other);
        }
        self.generator_lag.merge(&other.generator_lag);
        self.schedule_kept &= other.schedule_kept;
        self
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.latencies.acknowledged_count
    }

    /// Returns a violation if a posting was never acknowledged.
    pub fn describe_unanswered_postings(&self) -> Option<String> {
        let BankLatencies { submitted_count, acknowledged_count, .. } = self.latencies;
        let count = submitted_count.saturating_sub(acknowledged_count);
        (count > 0).then(|| {
            format!("liveness: {count} of {submitted_count} postings were never acknowledged")
        })
    }

    /// Returns a report with the clients' figures. The caller adds what it knows of the cluster,
    /// and then calls [`Report::withhold_invalid_latencies`].
    pub fn build_report(&self) -> Report {
        let latencies = &self.latencies;
        let tabulate_latencies = |select: fn(&RegionLatencies) -> &LatencyHistogram| {
            self.tabulate_regions(latencies.regions.iter().map(|region| select(region).into()))
        };
        Report {
            schedule_kept: self.schedule_kept,
            submitted_count: latencies.submitted_count,
            acknowledged_count: latencies.acknowledged_count,
            unanswered_count: latencies
                .submitted_count
                .saturating_sub(latencies.acknowledged_count),
            acknowledged_per_s: latencies.acknowledged_in_phases_count as f64 / self.duration_s,
            ack_latency_ms: tabulate_latencies(|region| &region.healthy_acknowledgements),
            result_latency_ms: tabulate_latencies(|region| &region.healthy_results),
            missing_result_count: latencies.missing_result_count,
            generator_lag_ms: Percentiles::from(&self.generator_lag),
            ack_gap: self.tabulate_regions(self.gaps.iter().map(|gaps| gaps[0])),
            result_gap: self.tabulate_regions(self.gaps.iter().map(|gaps| gaps[1])),
            ack_latency_ms_by_second: latencies.seconds.iter().map(Percentiles::from).collect(),
            acknowledged_count_by_second: latencies.acknowledged_counts.clone(),
            timeline: TimeSeries::new(SECOND, &latencies.seconds, &latencies.acknowledged_counts),
            ..Report::default()
        }
    }

    fn tabulate_regions<T>(&self, values: impl Iterator<Item = T>) -> BTreeMap<String, T> {
        self.regions.iter().cloned().zip(values).collect()
    }
}
