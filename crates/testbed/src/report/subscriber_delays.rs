//! The time from a posting's acknowledgement until a subscription delivered its row. Unlike the lag, it
//! contains no backlog of the submitter.

use serde::{Deserialize, Serialize};

use super::Percentiles;
use crate::histogram::{INFINITELY_LATE, LatencyHistogram};
use crate::load::clock::{NEVER, RunTime, SECOND, convert_to_milliseconds};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SubscriberDelays {
    histogram: LatencyHistogram,
    /// The longest delay by the second of the acknowledgement. It is [`NEVER`] if a row is missing.
    max_by_second: Vec<RunTime>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SubscriberDelayReport {
    #[serde(flatten)]
    pub percentiles: Percentiles,
    pub max_by_second: Vec<f64>,
}

impl SubscriberDelays {
    pub fn record_row(
        &mut self,
        load_start: RunTime,
        acknowledged_at: RunTime,
        arrived_at: RunTime,
    ) {
        self.histogram.record_interval(acknowledged_at, arrived_at);
        let delay =
            if arrived_at == NEVER { NEVER } else { arrived_at.saturating_sub(acknowledged_at) };
        self.raise_max((acknowledged_at.saturating_sub(load_start) / SECOND) as usize, delay);
    }

    pub fn merge(&mut self, other: &SubscriberDelays) {
        self.histogram.merge(&other.histogram);
        for (second, &delay) in other.max_by_second.iter().enumerate() {
            self.raise_max(second, delay);
        }
    }

    fn raise_max(&mut self, second: usize, delay: RunTime) {
        self.max_by_second.resize(self.max_by_second.len().max(second + 1), 0);
        self.max_by_second[second] = self.max_by_second[second].max(delay);
    }

    pub fn build_report(&self) -> SubscriberDelayReport {
        let convert_delay =
            |&delay| if delay == NEVER { INFINITELY_LATE } else { convert_to_milliseconds(delay) };
        SubscriberDelayReport {
            percentiles: Percentiles::from(&self.histogram),
            max_by_second: self.max_by_second.iter().map(convert_delay).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_second_has_the_longest_delay_of_its_acknowledgements() {
        let [mut delays, mut other] = <[SubscriberDelays; 2]>::default();
        delays.record_row(SECOND, SECOND, SECOND + 2000);
        delays.record_row(SECOND, 3 * SECOND, 2 * SECOND);
        other.record_row(SECOND, SECOND + 500, SECOND + 1500);
        other.record_row(SECOND, 4 * SECOND, NEVER);
        delays.merge(&other);
        let report = delays.build_report();
        assert_eq!(report.max_by_second, [2.0, 0.0, 0.0, INFINITELY_LATE]);
        assert_eq!(report.percentiles.p50, Some(1.0));
    }
}
