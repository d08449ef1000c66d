//! Reduces the queue delays of single requests to that of the cluster.
//!
//! IDs spread evenly over the leaders, so the cluster is full when most of them have a queue. A few that stop
//! or starve make all rounds late, but sending less would not help: they must give up their lanes.

use std::collections::BTreeMap;

use lanecast_protocol::NodeId;

use super::Mean;

#[derive(Default)]
pub(super) struct QueueDelay {
    /// Of the attempts that each leader has answered in the current interval.
    leader_delays_s: BTreeMap<NodeId, Mean>,
    /// The result of an interval without a sample.
    delay_s: f64,
}

impl QueueDelay {
    pub fn record_delay(&mut self, leader: NodeId, delay_s: f64, attempt_count: usize) {
        self.leader_delays_s.entry(leader).or_default().add_samples(delay_s, attempt_count);
    }

    /// Records an answer that states no delay, as a relayed one. An earlier delay must not outlast such answers.
    pub fn discard_previous_delay(&mut self) {
        self.delay_s = 0.0;
    }

    /// Ends the interval, and returns the lower median of the leaders' mean delays, or the previous one if
    /// no leader has answered.
    pub fn finish_interval(&mut self) -> f64 {
        let means = std::mem::take(&mut self.leader_delays_s).into_values();
        let mut delays_s = Vec::from_iter(means.filter_map(Mean::compute_mean));
        delays_s.sort_unstable_by(f64::total_cmp);
        if let Some(last_index) = delays_s.len().checked_sub(1) {
            self.delay_s = delays_s[last_index / 2];
        }
        self.delay_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after an interval in which leader `index` has answered with `delays_s[index]`.
    fn run_interval(queue: &mut QueueDelay, delays_s: &[&[f64]]) -> f64 {
        for (leader, delays_s) in (1..).map(NodeId).zip(delays_s) {
            delays_s.iter().for_each(|&delay_s| queue.record_delay(leader, delay_s, 1));
        }
        queue.finish_interval()
    }

    #[test]
    fn only_a_delay_at_most_leaders_is_a_queue() {
        let queue = &mut QueueDelay::default();
        assert_eq!(run_interval(queue, &[&[9.0], &[8.0], &[2.0], &[1.0]]), 2.0);
        assert_eq!(run_interval(queue, &[&[9.0], &[8.0, 6.0], &[1.0]]), 7.0);
        assert_eq!(run_interval(queue, &[]), 7.0);
        queue.discard_previous_delay();
        assert_eq!(run_interval(queue, &[]), 0.0);
    }
}
