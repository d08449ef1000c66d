//! The limit of each client, which makes the cluster's largest one yield first, at whichever gateway it is.
//!
//! It keeps the queue delay at one round: a node then just finishes a round's batch before the next arrives.

use super::throughput::{Throughput, update_rate};
use super::{Interval, Usage, WINDOW_MIN};

/// The least window of a client that no queue limits: 80 ms of 300,000 postings of 250 bytes per second.
const IDLE_WINDOW: f64 = (6 << 20) as f64;
/// A client that tolerates a longer queue delay is left to the leaders' credit, which keeps the queue shorter.
const TOLERATED_DELAY_MAX_S: f64 = 0.08;
/// A client may have this multiple of a latency's worth in flight, so that its pace limits it, without bursts.
const HEADROOM: f64 = 1.5;
/// Slow the changes of the rate. At 1 it oscillates by more than the delay that it tolerates.
const INCREASE_GAIN: f64 = 0.5;
const DECREASE_GAIN: f64 = 0.3;
/// The share of its peak rate that a client keeps at any queue delay.
const PEAK_SHARE_MIN: f64 = 0.92;
/// A backlog may raise the queue delay to this multiple of the ambient one.
const AMBIENT_DELAY_FACTOR: f64 = 1.5;
/// The ambient delay is an average over about this many intervals.
const AMBIENT_INTERVAL_COUNT: f64 = 32.0;

/// Positions per second.
#[derive(Default)]
struct Shares {
    /// Of this gateway's largest client, and of its other ones.
    largest_rate: f64,
    local_other_rate: f64,
    /// Of the largest client's new IDs.
    largest_ordered_rate: f64,
    /// Of all new IDs in the cluster, less those that the largest client sends through this gateway.
    other_rate: f64,
}

impl Shares {
    fn record_interval(&mut self, interval: &Interval, total: Usage, largest: Usage) {
        for (rate, count) in [
            (&mut self.largest_rate, largest.position_count),
            (&mut self.largest_ordered_rate, largest.ordered_count),
            (&mut self.local_other_rate, total.position_count - largest.position_count),
            (&mut self.other_rate, interval.position_count.saturating_sub(largest.ordered_count)),
        ] {
            update_rate(rate, count as f64, interval.elapsed_s);
        }
    }

    /// Returns the multiple of the least queue delay that the largest client tolerates. It rises steeply below
    /// half of the cluster's positions. It is infinite for this gateway's only client, since the rest of the
    /// order may be that client's too.
    fn compute_delay_factor(&self) -> f64 {
        if self.local_other_rate < 1.0 {
            return f64::INFINITY;
        }
        let share = self.largest_rate / (self.largest_rate + self.other_rate);
        (0.5 / share).powi(2).max(1.0)
    }
}

/// Lasts from the first queue delay above the tolerated one until the end of the backlog.
#[derive(Clone, Copy)]
struct RateLimit {
    /// The pace at the tolerated queue delay.
    rate: f64,
    highest_peak_rate: f64,
}

pub(super) struct ClientLimit {
    /// The cost that a client may have in flight.
    pub window: f64,
    /// The pace of a backlogged client.
    pub cost_per_s: f64,
    limit: Option<RateLimit>,
    round_s: f64,
    /// The queue delay while no backlog can be its cause. On a starved host it exceeds a round.
    ambient_delay_s: f64,
    /// Of the largest client.
    throughput: Throughput,
    shares: Shares,
    /// The cost per second of the whole order, estimated from this gateway's record size.
    cluster_rate: f64,
}

impl ClientLimit {
    pub fn new(round_s: f64, path_s: f64) -> ClientLimit {
        ClientLimit {
            window: IDLE_WINDOW,
            cost_per_s: IDLE_WINDOW / HEADROOM / path_s,
            limit: None,
            round_s,
            ambient_delay_s: 0.0,
            throughput: Throughput::default(),
            shares: Shares::default(),
            cluster_rate: 0.0,
        }
    }

    /// Retries get half of a round: a link serves its connections in turn, but all requests wait for the ID index.
    fn get_least_delay_s(&self) -> f64 {
        let new_share = self.shares.largest_ordered_rate / self.shares.largest_rate.max(1.0);
        (self.round_s * (1.0 + new_share) / 2.0).max(AMBIENT_DELAY_FACTOR * self.ambient_delay_s)
    }

    pub fn get_tolerated_delay_s(&self) -> f64 {
        self.get_least_delay_s() * self.shares.compute_delay_factor()
    }

    /// `total` covers all clients, and `largest` the one that has completed the most.
    pub fn update_limit(&mut self, interval: &Interval, [total, largest]: [Usage; 2]) {
        let &Interval { elapsed_s, path_s, queue_s, position_count, .. } = interval;
        let record_bytes = total.ordered_bytes as f64 / total.ordered_count.max(1) as f64;
        update_rate(&mut self.cluster_rate, position_count as f64 * record_bytes, elapsed_s);
        self.throughput.record_completions(largest.completed_cost, elapsed_s);
        self.shares.record_interval(interval, total, largest);
        let is_halved = self.limit.is_some_and(|limit| limit.rate < limit.highest_peak_rate / 2.0);
        if !total.is_backlogged || is_halved {
            // The start of a flood precedes its backlog.
            let delay_s = queue_s.min(2.0 * self.get_least_delay_s());
            self.ambient_delay_s += (delay_s - self.ambient_delay_s) / AMBIENT_INTERVAL_COUNT;
        }

        let tolerated_s = self.get_tolerated_delay_s();
        let is_limited = total.is_backlogged
            && tolerated_s < TOLERATED_DELAY_MAX_S
            && (self.limit.is_some() || queue_s > tolerated_s);
        if is_limited {
            self.adjust_rate(interval, tolerated_s);
        } else {
            // Any client can add 1.5 times the cluster's load at once, or double its own.
            let rate = (1.5 * self.cluster_rate).max(2.0 * self.throughput.peak_rate);
            self.window = IDLE_WINDOW.max(HEADROOM * rate * path_s);
            (self.cost_per_s, self.limit) = (self.window / HEADROOM / path_s, None);
        }
    }

    /// Moves the rate by the ratio of the tolerated latency to the actual one, within the range that the peak
    /// rate has proven.
    fn adjust_rate(&mut self, interval: &Interval, tolerated_s: f64) {
        let &Interval { elapsed_s, path_s, queue_s, .. } = interval;
        let (peak_rate, target_s) = (self.throughput.peak_rate, path_s + tolerated_s);
        let (ratio, step) = (target_s / (path_s + queue_s), elapsed_s / target_s);
        let old = self.limit.unwrap_or(RateLimit { rate: f64::MAX, highest_peak_rate: 0.0 });
        let (factor, rate_max) = if queue_s > tolerated_s {
            (ratio.powf(DECREASE_GAIN * step), old.rate.min(1.1 * peak_rate))
        } else {
            // The delay is proportional to the rate until a queue stands, so a short one allows a large step.
            let ratio = ratio + (1.0 - queue_s / tolerated_s) / 2.0;
            (ratio.powf(INCREASE_GAIN * step), old.rate.max(1.3 * peak_rate))
        };
        let rate = (old.rate * factor).max(PEAK_SHARE_MIN * peak_rate).min(rate_max);
        let rate = rate.max(WINDOW_MIN / target_s);
        let highest_peak_rate = old.highest_peak_rate.max(peak_rate);
        self.limit = Some(RateLimit { rate, highest_peak_rate });
        self.window = HEADROOM * rate * target_s;
        // The pace answers a queue in full, and its absence by half.
        self.cost_per_s = rate * ratio.min(ratio.sqrt());
    }
}
