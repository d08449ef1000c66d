//! Sizes the limit of each client, which makes a queue slow the largest one first. The leaders' credit bounds the sum.
//!
//! The limit is in **cost**: record bytes, plus an index read per old ID. It follows the **queue delay**, which is
//! measured at the queues: a forward's wait for its leader, and that of the leader's appends for a majority. The
//! rest of a latency is the **path**: round trips, syncs and the wait for the slowest lane. Sending less does not
//! shorten it, so a longer path only enlarges the window.
//!
//! It changes only when answers arrive, and follows the peak rate, which outlasts a stall, so a backlog drains at
//! once. `journal/measured-queues.md` has the reasons and the measurements.

mod client_limit;
mod queue_delay;
mod throughput;

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, NodeId, Position, Timestamp};

use client_limit::ClientLimit;
use queue_delay::QueueDelay;

/// The time between updates, while answers arrive.
const INTERVAL: Duration = Duration::from_millis(32);
/// A longer interval is a stall, which must not count as a long time at a low rate.
const INTERVAL_MAX_S: f64 = 0.25;
const WINDOW_MIN: f64 = (32 << 10) as f64;
/// A window below this size is sent in one burst. With pacing, it would cost three frames in every
/// round.
pub const BURST_MIN: f64 = (16 << 10) as f64;
/// The most by which a path above the configured one enlarges the window.
const PATH_EXCESS_MAX_S: f64 = 0.5;
/// The path is an average over about this many intervals.
const PATH_INTERVAL_COUNT: f64 = 4.0;

/// What some clients have in flight, and have completed since the previous update.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub unanswered_cost: usize,
    pub completed_cost: usize,
    pub ordered_count: u64,
    pub ordered_bytes: usize,
    pub position_count: u64,
    pub is_backlogged: bool,
}

/// The limits of each client.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    /// The cost of its attempts that are forwarded and have no status.
    pub client: f64,
    /// The pace of a backlogged client. Unpaced, a window moves through the cluster as one burst,
    /// and leaves each stage idle in turn.
    pub cost_per_s: f64,
    pub burst: f64,
}

impl Windows {
    /// Returns the cost that a client may have sent besides what is forwarded. Reading a large
    /// backlog at once would take the CPU from the attempts in flight.
    pub fn get_credit(&self, is_backlogged: bool) -> f64 {
        if is_backlogged {
            (self.client / 2.0).max(self.client.min(BURST_MIN))
        } else {
            self.client
        }
    }
}

/// The measurements between two updates.
struct Interval {
    elapsed_s: f64,
    /// The growth of the order.
    position_count: u64,
    queue_s: f64,
    /// The recent mean path.
    path_s: f64,
}

#[derive(Default)]
struct Mean {
    sum: f64,
    count: usize,
}

impl Mean {
    fn add_samples(&mut self, value: f64, count: usize) {
        self.sum += value * count as f64;
        self.count += count;
    }

    fn compute_mean(self) -> Option<f64> {
        (self.count > 0).then(|| self.sum / self.count as f64)
    }
}

pub struct CongestionControl {
    round_s: f64,
    path_s: f64,
    path_max_s: f64,
    /// Of the new IDs of this interval.
    paths_s: Mean,
    queue: QueueDelay,
    /// When the first attempt of this interval got its position.
    first_sample_at: Option<Timestamp>,
    updated_at: Timestamp,
    updated_end: Position,
    client: ClientLimit,
}

impl CongestionControl {
    pub fn new(config: &ClusterConfig, region: &str) -> CongestionControl {
        let others = config.regions.iter().filter(|&other| other != region);
        let round_trip = others.map(|other| config.get_round_trip(region, other)).min();
        let round_s = config.get_round_duration().as_secs_f64();
        let path_s = round_trip.unwrap_or_default().as_secs_f64() + round_s;
        CongestionControl {
            round_s,
            path_s,
            path_max_s: path_s + PATH_EXCESS_MAX_S,
            paths_s: Mean::default(),
            queue: QueueDelay::default(),
            first_sample_at: None,
            updated_at: Timestamp(0),
            updated_end: Position(0),
            client: ClientLimit::new(round_s, path_s),
        }
    }

    /// Records the longest `delay` of one queue on the way of `count` attempts through `leader`.
    pub fn record_queue_delay(&mut self, leader: NodeId, delay: Duration, count: usize) {
        self.queue.record_delay(leader, delay.as_secs_f64(), count);
    }

    /// Records that a leader has admitted attempts, and has stated no timing.
    pub fn record_untimed_admission(&mut self) {
        self.queue.discard_previous_delay();
    }

    /// Records that `count` new IDs have got their positions, after `path` besides their queue delay.
    pub fn record_new_ids(&mut self, now: Timestamp, path: Duration, count: usize) {
        self.paths_s.add_samples(path.as_secs_f64(), count);
        self.first_sample_at.get_or_insert(now);
    }

    /// Records that a leader has answered IDs from its index.
    pub fn record_known_ids(&mut self, now: Timestamp) {
        self.first_sample_at.get_or_insert(now);
    }

    /// Returns whether `update_windows` must be called.
    pub fn is_update_due(&self, now: Timestamp) -> bool {
        // The first sample follows the previous update by about a round.
        let next_round = now + Duration::from_secs_f64(self.round_s);
        self.first_sample_at.is_some_and(|time| next_round > time + INTERVAL)
    }

    /// Ends the interval. `end` is the end of the order, `total` covers all clients, and `largest`
    /// the one that has completed the most.
    pub fn update_windows(&mut self, now: Timestamp, end: Position, total: Usage, largest: Usage) {
        let interval = self.finish_interval(now, end);
        self.client.update_limit(&interval, [total, largest]);
        tracing::debug!(
            queue_us = (1e6 * interval.queue_s) as u32,
            path_ms = (1e3 * interval.path_s) as u32,
            client_delay_ms = (1e3 * self.client.get_tolerated_delay_s()) as u32,
            kb_per_s = (total.completed_cost as f64 / interval.elapsed_s / 1e3) as u32,
            client_window_kb = (self.client.window / 1e3) as u32,
            is_backlogged = total.is_backlogged,
            "interval"
        );
    }

    fn finish_interval(&mut self, now: Timestamp, end: Position) -> Interval {
        let elapsed_s =
            now.duration_since(self.updated_at).as_secs_f64().clamp(self.round_s, INTERVAL_MAX_S);
        let position_count = end.0.saturating_sub(self.updated_end.0);
        (self.updated_at, self.updated_end, self.first_sample_at) = (now, end, None);
        let mean_path_s = std::mem::take(&mut self.paths_s).compute_mean().unwrap_or(self.path_s);
        let path_s = mean_path_s.clamp(self.round_s, self.path_max_s);
        self.path_s += (path_s - self.path_s) / PATH_INTERVAL_COUNT;
        Interval {
            elapsed_s,
            position_count,
            queue_s: self.queue.finish_interval(),
            path_s: self.path_s,
        }
    }

    pub fn get_windows(&self) -> Windows {
        let (client, cost_per_s) = (self.client.window, self.client.cost_per_s);
        let burst = (2.0 * self.round_s * cost_per_s).max(client.min(BURST_MIN));
        Windows { client, cost_per_s, burst }
    }
}
