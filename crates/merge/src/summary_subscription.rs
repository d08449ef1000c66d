//! A subscription to summaries, which expects rounds to complete as time passes.

use std::time::Duration;

use lanecast_protocol::{
    AggregatorMessage, ClusterConfig, Endpoint, Outbox, Round, Summary, Timestamp,
};

use crate::Subscription;

/// The share of the elapsed time by which the order is expected to advance. The rest allows for clock rates.
const EXPECTED_RATE_PERCENT: u64 = 95;
/// The most that the order is expected to make up, because a restart of all nodes loses rounds.
const EXPECTED_LEAD_MAX: Duration = Duration::from_millis(500);

pub struct SummarySubscription {
    subscription: Subscription,
    round_us: u64,
    /// The rounds that one entry of an idle cluster closes.
    idle_round_count: u64,
    /// The logical time that the order should have reached at `polled_at`.
    expected_us: u64,
    polled_at: Timestamp,
}

impl SummarySubscription {
    pub fn new(
        config: &ClusterConfig,
        ranked_aggregators: Vec<Endpoint>,
        now: Timestamp,
    ) -> SummarySubscription {
        SummarySubscription {
            subscription: Subscription::new(ranked_aggregators, now),
            round_us: config.get_round_duration().as_micros() as u64,
            idle_round_count: config.get_idle_round_count(),
            expected_us: 0,
            polled_at: now,
        }
    }

    pub fn record_summary(&mut self, now: Timestamp, source: Endpoint, summary: &Summary) {
        // A root that cannot learn one lane's commits follows the low watermark, and has no slots.
        let has_slots =
            summary.end.round > summary.low_watermark.round || summary.end.round == Round(0);
        // A delayed root stays subscribed to, but another may be faster.
        if has_slots && !summary.is_delayed {
            self.subscription.record_message(now, source, summary.end.round.0);
        }
    }

    /// Sends the requests that are due, for the rounds after `after_round`.
    pub fn poll(&mut self, now: Timestamp, after_round: Round, outbox: &mut Outbox) {
        let aggregators = self.subscription.poll_renewals(now);
        if aggregators.is_empty() {
            return;
        }
        let elapsed = now.duration_since(std::mem::replace(&mut self.polled_at, now));
        let advance_us = elapsed.as_micros() as u64 * EXPECTED_RATE_PERCENT / 100;
        let end_us = self.subscription.get_stream_end().saturating_mul(self.round_us);
        let lead_us = EXPECTED_LEAD_MAX.as_micros() as u64 + self.idle_round_count * self.round_us;
        self.expected_us = (self.expected_us.saturating_add(advance_us))
            .clamp(end_us, end_us.saturating_add(lead_us));
        let expected_round = self.expected_us.div_ceil(self.round_us);
        self.subscription.set_expected_end(expected_round.saturating_sub(self.idle_round_count));
        for aggregator in aggregators {
            outbox.send_message(aggregator, AggregatorMessage::SummaryRequest { after_round });
        }
    }

    /// Returns the aggregators that are current, in order of rank.
    pub fn iter_current(&self, now: Timestamp) -> impl Iterator<Item = Endpoint> {
        self.subscription.iter_current(now)
    }
}
