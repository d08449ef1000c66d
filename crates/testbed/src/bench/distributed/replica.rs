//! The report of a replica's machine: the sums of its trace, and when it applied the order.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use lanecast_checker::{OrderSums, Timeline, sum_traces};
use lanecast_transport::read_clock;
use serde::{Deserialize, Serialize};

use crate::report::{AnswerGap, ApplyTimes, ReplicaLag, ReplicaSummary};
use crate::workload::Workload;

#[derive(Serialize, Deserialize)]
pub struct ReplicaReport {
    pub(super) start_at: u64,
    pub(super) summary: ReplicaSummary,
    pub(super) apply_times: ApplyTimes,
    pub(super) sums: OrderSums,
    pub(super) shard_sums: Option<OrderSums>,
    pub(super) violations: Vec<String>,
}

/// Reads the traces in `trace_directory`. The machine must not have rebooted since it wrote them,
/// because their times are on its monotonic clock.
pub fn summarize_traces(
    trace_directory: &Path,
    workload: &Workload,
    start_at: u64,
) -> Result<Vec<ReplicaReport>> {
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64();
    let start_us = read_clock().0 as f64 - (now_s - start_at as f64) * 1e6;
    let traces = sum_traces(trace_directory)?;
    ensure!(!traces.is_empty(), "{} has no trace-NAME-N.bin", trace_directory.display());
    let reports = traces.into_iter().map(|trace| ReplicaReport {
        start_at,
        summary: ReplicaSummary {
            is_apply_only: trace.sums.has_only_results(),
            ..measure_timelines(&trace.timelines, start_us, workload.compute_duration_s())
        },
        apply_times: ApplyTimes::new(&trace.timelines, start_us),
        sums: trace.sums,
        shard_sums: trace.shard_sums,
        violations: trace.violations.iter().map(ToString::to_string).collect(),
    });
    Ok(reports.collect())
}

/// Measures the non-empty `timelines` of one replica over phases that start at `start_us` on their clock
/// and last `duration_s`. Positions that a snapshot skips do not count as applied.
fn measure_timelines(timelines: &[Timeline], start_us: f64, duration_s: f64) -> ReplicaSummary {
    let (mut delivery_gap, mut applied_count, mut previous_s) = (AnswerGap::default(), 0, 0.0);
    for timeline in timelines {
        let mut previous_end = timeline.first_position;
        for point in &timeline.points {
            let time_s = ((point.applied_us as f64 - start_us) / 1e6).max(0.0);
            if time_s > 0.0 && previous_s < duration_s {
                let duration_ms = (time_s.min(duration_s) - previous_s) * 1e3;
                delivery_gap =
                    delivery_gap.select_longer(AnswerGap { duration_ms, at_s: previous_s });
            }
            if time_s > 0.0 && time_s <= duration_s {
                applied_count += point.end_position.saturating_sub(previous_end);
            }
            (previous_s, previous_end) = (time_s, point.end_position);
        }
    }
    ReplicaSummary {
        name: timelines[0].replica.clone(),
        applied_per_s: applied_count as f64 / duration_s,
        delivery_gap,
        is_apply_only: false,
        lag: ReplicaLag::default(),
    }
}

#[cfg(test)]
mod tests {
    use lanecast_checker::TimelinePoint;

    use super::*;

    /// `points` holds pairs of a time in seconds and an end position.
    fn build_timeline(first_position: u64, points: &[(f64, u64)]) -> Timeline {
        let points = points.iter().map(|&(time_s, end_position)| TimelinePoint {
            applied_us: (time_s * 1e6) as u64,
            end_position,
        });
        Timeline {
            replica: "r".to_owned(),
            incarnation: 0,
            first_position,
            points: points.collect(),
        }
    }

    #[test]
    fn only_the_phases_count_toward_the_rate_and_the_gap() {
        let points = [(1.0, 10), (10.25, 20), (10.5, 30), (11.5, 50), (19.0, 90)];
        let summary = measure_timelines(&[build_timeline(0, &points)], 10e6, 2.0);
        assert_eq!(summary.applied_per_s, 20.0);
        assert_eq!(summary.delivery_gap, AnswerGap { duration_ms: 1000.0, at_s: 0.5 });
    }

    #[test]
    fn restore_counts_as_its_own_gap_and_applies_nothing() {
        let timelines = [
            build_timeline(0, &[(10.25, 10), (10.5, 20), (10.75, 30)]),
            build_timeline(1000, &[(11.5, 1010), (12.0, 1020)]),
        ];
        let summary = measure_timelines(&timelines, 10e6, 2.0);
        assert_eq!(summary.applied_per_s, 25.0);
        assert_eq!(summary.delivery_gap, AnswerGap { duration_ms: 750.0, at_s: 0.75 });
    }
}
