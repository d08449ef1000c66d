//! The plain counters that roles keep for monitoring. They hold no client's data.

use std::mem::discriminant;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ElectionCause, NodeHealth, Refusal, Response, Round, SubmitStatus};

/// The inclusive upper bounds of all buckets of a [`DurationHistogram`] but the last.
pub const BUCKET_BOUNDS_US: [u64; 21] = [
    250, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 24_000, 32_000, 40_000, 50_000, 60_000, 80_000,
    100_000, 125_000, 175_000, 250_000, 500_000, 1_000_000, 2_000_000, 5_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    /// The samples in each bucket; not cumulative.
    pub bucket_counts: [u64; BUCKET_BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl DurationHistogram {
    /// Records `count` samples of `duration`.
    pub fn record_samples(&mut self, duration: Duration, count: u64) {
        let duration_us = duration.as_micros() as u64;
        self.bucket_counts[BUCKET_BOUNDS_US.partition_point(|&bound| bound < duration_us)] += count;
        self.sum_us = self.sum_us.wrapping_add(duration_us.wrapping_mul(count));
    }
}

/// The progress of one lane member, and what it has done as a leader since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberMeasurements {
    /// The last complete round that the node knows, or 0 before its first summary.
    pub head_round: Round,
    /// The round of the last entry on this member's disk.
    pub synced_round: Round,
    pub is_leader_suspected: bool,
    /// The same for all members of a node.
    pub node_health: NodeHealth,
    /// How far ahead of the clock this member closes rounds; 0 unless it leads.
    pub lookahead_us: u64,
    /// The elections won, indexed by [`ElectionCause`].
    pub election_counts: [u64; ElectionCause::ALL.len()],
    pub batch_count: u64,
    pub skip_count: u64,
    /// The size of the appended batches before and after compression.
    pub record_bytes: u64,
    pub stored_bytes: u64,
}

/// The answers that a gateway has sent since its process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerCounters {
    pub ordered_count: u64,
    pub duplicate_count: u64,
    pub conflict_count: u64,
    pub unknown_count: u64,
    /// One element per variant that has occurred. Clients of 0.3.0 decode it, so it has only their variants.
    pub refusal_counts: Vec<(Refusal, u64)>,
    /// Per attempt that waited for an entry: from when the gateway forwarded the first of that
    /// entry's attempts, until a summary gave them positions.
    pub ordering_latency: DurationHistogram,
}

impl AnswerCounters {
    pub fn count_responses<'a>(&mut self, responses: impl Iterator<Item = &'a Response>) {
        for response in responses {
            let Some((statuses, _)) = response.as_answers() else { continue };
            for (_, status) in statuses {
                match status.to_wire_version_2() {
                    SubmitStatus::Ordered(_) => self.ordered_count += 1,
                    SubmitStatus::Duplicate(_) => self.duplicate_count += 1,
                    SubmitStatus::Conflict(_) => self.conflict_count += 1,
                    SubmitStatus::Unknown => self.unknown_count += 1,
                    SubmitStatus::Refused(refusal) => self.count_refusal(refusal),
                }
            }
        }
    }

    fn count_refusal(&mut self, refusal: Refusal) {
        let mut counts = self.refusal_counts.iter_mut();
        match counts.find(|(known, _)| discriminant(known) == discriminant(&refusal)) {
            Some((_, count)) => *count += 1,
            None => self.refusal_counts.push((refusal, 1)),
        }
    }
}

/// What one role's thread has done since its process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleLoad {
    /// The time over which the counters were accumulated.
    pub uptime_us: u64,
    /// The CPU time of the event loop, without that of the role's disk threads.
    pub cpu_time_us: u64,
    /// Messages to nodes and responses to clients, including those that were then dropped.
    pub sent_message_count: u64,
    pub received_message_count: u64,
    /// Bytes of TLS records.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The connections that are open now, incoming and outgoing.
    pub socket_count: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_bounds_are_inclusive() {
        let mut histogram = DurationHistogram::default();
        for (duration_us, count) in [(250, 2), (251, 3), (5_000_001, 1)] {
            histogram.record_samples(Duration::from_micros(duration_us), count);
        }
        assert_eq!(histogram.bucket_counts[..3], [2, 3, 0]);
        assert_eq!(histogram.bucket_counts.last(), Some(&1));
        assert_eq!(histogram.sum_us, 500 + 753 + 5_000_001);
    }
}
