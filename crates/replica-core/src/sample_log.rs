//! The hashes of a replica's recent states, at points of the order that all replicas share.
//!
//! The rounds are divided into intervals of equal length, and a sample is taken between two
//! intervals. The sampled positions therefore depend only on the order, not on how a replica's
//! passes divide it. While the order is idle, each sample replaces the one at the same position.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{Position, Round, StateSample};

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const SAMPLE_COUNT_MAX: usize = 1024;

pub(crate) struct SampleLog {
    interval_round_count: u64,
    sample_count_max: usize,
    /// The interval of the next round to be applied.
    interval_index: u64,
    /// Ascending by position.
    samples: VecDeque<StateSample>,
}

impl SampleLog {
    pub fn new(round_duration: Duration) -> SampleLog {
        SampleLog::with_limits(count_interval_rounds(round_duration), SAMPLE_COUNT_MAX)
    }

    pub fn with_limits(interval_round_count: u64, sample_count_max: usize) -> SampleLog {
        SampleLog {
            interval_round_count,
            sample_count_max,
            interval_index: 0,
            samples: VecDeque::new(),
        }
    }

    /// Records that all rounds below `next_round` are applied, and takes a sample if one is due.
    /// A replay takes none so far behind `head_round` that its peers may have discarded theirs.
    pub fn advance_to(
        &mut self,
        next_round: Round,
        head_round: Round,
        build_sample: impl FnOnce() -> StateSample,
    ) {
        if !self.is_sample_due(next_round) {
            return;
        }
        let index = next_round.0 / self.interval_round_count;
        self.interval_index = index;
        if index + (self.sample_count_max as u64) <= head_round.0 / self.interval_round_count {
            return;
        }
        self.push_sample(build_sample());
    }

    /// Returns whether `round` is in a later interval than the last recorded one.
    pub fn is_sample_due(&self, round: Round) -> bool {
        round.0 / self.interval_round_count > self.interval_index
    }

    /// Makes `sample` the latest one, in place of those at or after its position.
    pub fn push_sample(&mut self, sample: StateSample) {
        self.remove_samples_after(sample.position);
        self.samples.pop_back_if(|latest| latest.position == sample.position);
        if self.samples.len() == self.sample_count_max {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
    }

    /// Forgets all samples, since the replica continues after `round` from a snapshot.
    pub fn restart_at(&mut self, round: Round) {
        self.samples.clear();
        self.set_applied_round(round);
    }

    pub fn set_applied_round(&mut self, round: Round) {
        self.interval_index = round.0 / self.interval_round_count;
    }

    pub fn remove_samples_after(&mut self, position: Position) {
        self.samples.truncate(self.count_samples_through(position));
    }

    pub fn list_samples(&self) -> Vec<StateSample> {
        self.samples.iter().copied().collect()
    }

    pub fn get_latest_sample(&self) -> Option<StateSample> {
        self.samples.back().copied()
    }

    /// Returns the last sample at or before `position`.
    pub fn find_last_sample(&self, position: Position) -> Option<StateSample> {
        self.iter_last_samples(position).next()
    }

    /// Returns the samples at or before `position`, the latest first.
    pub fn iter_last_samples(&self, position: Position) -> impl Iterator<Item = StateSample> {
        self.samples.range(..self.count_samples_through(position)).rev().copied()
    }

    fn count_samples_through(&self, position: Position) -> usize {
        self.samples.partition_point(|sample| sample.position <= position)
    }

    pub fn find_sample(&self, position: Position) -> Option<StateSample> {
        let index = self.samples.binary_search_by_key(&position, |sample| sample.position);
        index.ok().map(|index| self.samples[index])
    }
}

/// Returns the first round from `round` on after which replicas take a sample.
pub(crate) fn find_sample_round(round: Round, round_duration: Duration) -> Round {
    Round((round.0 + 1).next_multiple_of(count_interval_rounds(round_duration)) - 1)
}

fn count_interval_rounds(round_duration: Duration) -> u64 {
    SAMPLE_INTERVAL.as_micros().div_ceil(round_duration.as_micros()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(position: u64) -> StateSample {
        StateSample { position: Position(position), chain_hash: [0; 32], state_digest: [0; 32] }
    }

    #[test]
    fn history_is_bounded_and_a_replay_samples_only_what_it_would_retain() {
        let head = 5000;
        let [mut live, mut replay] = [(); 2].map(|()| SampleLog::new(SAMPLE_INTERVAL));
        let mut replay_sample_count = 0;
        for round in 1..=head {
            live.advance_to(Round(round), Round(round), || build_sample(round));
            replay.advance_to(Round(round), Round(head), || {
                replay_sample_count += 1;
                build_sample(round)
            });
        }
        assert_eq!(live.samples, replay.samples);
        assert_eq!([live.samples.len(), replay_sample_count], [SAMPLE_COUNT_MAX; 2]);
    }
}
