//! Sizes the two windows that bound what a gateway has in the cluster.
//!
//! Windows are in **cost**: record bytes, plus an index read per old ID. Both follow Little's law: a
//! window in use is its peak rate times a target latency. They change only when answers arrive, and
//! the peak outlasts a stall, so a backlog drains at once.
//!
//! A target is the measured base latency plus a tolerated queue delay:
//!
//! | Window | Tolerated queue delay | Effect |
//! |---|---|---|
//! | All clients | [`QUEUE_DELAY_S`] or more | Jitter and failovers stay below it, and an overload keeps the cluster busy |
//! | One client | Depends on the largest client's share of the cluster: [`Shares::compute_delay_factor`] | A queue slows the largest client first, at whichever gateway it is |
//!
//! So that a standing queue does not become part of the base, backlogged clients **drain** it
//! periodically, in the same rounds at all gateways. `journal/queue-delay-admission.md` has the reasons
//! and the measurements.

mod queue_delay;
mod usual_rate;
mod window;

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, OrderPoint, Position, Timestamp};

use queue_delay::QueueDelay;
pub use usual_rate::UsualRate;
use window::{Window, update_rate};

/// Each update uses the lowest latency of this long, which ignores the late answers after a stall.
const INTERVAL: Duration = Duration::from_millis(32);
/// The least sizes of unused windows: 80 ms of 800,000 and of 200,000 postings of 250 bytes per second.
const TOTAL_WINDOW_IDLE: f64 = (16 << 20) as f64;
const CLIENT_WINDOW_IDLE: f64 = (4 << 20) as f64;
/// A window below this size is sent in one burst. With pacing, it would cost three frames in every
/// round.
const BURST_MIN: f64 = (16 << 10) as f64;
/// The delay that a total window of the idle size tolerates. It doubles as the window shrinks 64-fold,
/// so gateways, which all see the same delay, settle at equal windows.
const QUEUE_DELAY_S: f64 = 0.08;
/// The least delay that a client tolerates, as a share of the base latency or of [`CLIENT_BASE_MIN_S`].
const CLIENT_DELAY_SHARE: f64 = 0.09;
/// Rounds quantize each latency, so a lower base latency gives no lower tolerance.
const CLIENT_BASE_MIN_S: f64 = 0.04;
/// Slow the changes of a client's window. At 1 it oscillates by more than the delay that it tolerates.
const CLIENT_INCREASE_GAIN: f64 = 0.5;
const CLIENT_DECREASE_GAIN: f64 = 0.3;
/// A client may have this multiple of its window in flight, so that its pace limits it, without bursts.
const CLIENT_HEADROOM: f64 = 1.5;
/// Reads of the ID index arrive in bursts, and an interval's lowest delay is that of the first ones.
const INDEX_DELAY_FACTOR: f64 = 8.0;
/// A drain lasts one latency, and at most this long.
const DRAIN_DURATION_MAX_S: f64 = 0.25;
const DRAIN_PERIOD_S: f64 = 1.0;
/// A longer interval is a stall, which must not count as a long time at a low rate.
const INTERVAL_MAX_S: f64 = 0.25;
/// The most that the base latency may exceed the configured one. Attempts time out after 1 s.
const BASE_EXCESS_MAX_S: f64 = 0.5;

/// What some clients have in flight, and have completed since the previous update.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub unanswered_cost: usize,
    pub completed_cost: usize,
    pub ordered_count: u64,
    pub ordered_bytes: usize,
    pub position_count: u64,
    pub is_backlogged: bool,
    /// Of one client: whether it is behind its [`UsualRate`].
    pub has_deficit: bool,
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
    /// Whether the clients together have more than the total window.
    pub is_full: bool,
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

/// Positions per second.
#[derive(Default)]
struct Shares {
    /// Of this gateway's largest client: all of them, and those of new IDs.
    largest_rate: f64,
    largest_ordered_rate: f64,
    /// Of the new IDs of all other clients in the cluster.
    other_rate: f64,
}

impl Shares {
    /// `position_count` is the growth of the order in `elapsed_s`.
    fn record_interval(&mut self, position_count: u64, largest: Usage, elapsed_s: f64) {
        let other_count = position_count.saturating_sub(largest.ordered_count);
        update_rate(&mut self.largest_rate, largest.position_count as f64, elapsed_s);
        update_rate(&mut self.largest_ordered_rate, largest.ordered_count as f64, elapsed_s);
        update_rate(&mut self.other_rate, other_count as f64, elapsed_s);
    }

    /// Returns the multiple of the least delay that the largest client tolerates: 1 at half of the
    /// cluster's positions. Below that it rises steeply, so that a larger client yields first. Above
    /// that it rises to a bound, because the rest of the capacity then serves more calls than its
    /// latency delays. A client that has the cluster to itself delays nobody.
    fn compute_delay_factor(&self) -> f64 {
        if self.other_rate < 1.0 {
            return f64::INFINITY;
        }
        let share = self.largest_rate / (self.largest_rate + self.other_rate);
        let other_share = self.other_rate / (self.largest_ordered_rate + self.other_rate);
        (0.5 / share).powi(2).max((0.5 / other_share).powi(6).clamp(1.0, 3.5))
    }
}

pub struct CongestionControl {
    round_s: f64,
    /// The configured round trip to the nearest other region, plus a round.
    path_latency_s: f64,
    /// The one-way delay to the leaders and their holds, averaged over the recent attempts.
    leader_delay_s: f64,
    leader_delay_sum_s: f64,
    leader_attempt_count: usize,
    /// The sum and count of the latencies since the last `is_update_due`, whose mean is one sample.
    latency_sum_s: f64,
    latency_count: usize,
    /// When the first sample of this interval was taken.
    first_sample_at: Option<Timestamp>,
    /// Of new IDs.
    order_queue: QueueDelay,
    /// Of the leaders' answers to old IDs.
    index_queue: QueueDelay,
    /// The sum of the intervals, which excludes most of a stall.
    time_s: f64,
    updated_at: Timestamp,
    updated_end: Position,
    /// The cost per second of the whole order, estimated from this gateway's record size.
    cluster_rate: f64,
    shares: Shares,
    total: Window,
    client: Window,
}

impl CongestionControl {
    pub fn new(config: &ClusterConfig, region: &str) -> CongestionControl {
        let others = config.regions.iter().filter(|&other| other != region);
        let round_trip = others.map(|other| config.get_round_trip(region, other)).min();
        let round_s = config.get_round_duration().as_secs_f64();
        let path_latency_s = round_trip.unwrap_or_default().as_secs_f64() + round_s;
        CongestionControl {
            round_s,
            path_latency_s,
            leader_delay_s: 0.0,
            leader_delay_sum_s: 0.0,
            leader_attempt_count: 0,
            latency_sum_s: 0.0,
            latency_count: 0,
            first_sample_at: None,
            order_queue: QueueDelay::default(),
            index_queue: QueueDelay::default(),
            time_s: 0.0,
            updated_at: Timestamp(0),
            updated_end: Position(0),
            cluster_rate: 0.0,
            shares: Shares::default(),
            total: Window::new(TOTAL_WINDOW_IDLE, 1.0, path_latency_s),
            client: Window::new(CLIENT_WINDOW_IDLE, 0.92, path_latency_s),
        }
    }

    /// Records that `count` new IDs got their positions `latency` after they were forwarded.
    pub fn record_latency(&mut self, latency: Duration, count: usize) {
        self.latency_sum_s += latency.as_secs_f64() * count as f64;
        self.latency_count += count;
    }

    /// Records that a leader has answered IDs from its index. `old_id_delay` is how long the request
    /// waited for the index, if it had old IDs.
    pub fn record_known_ids(&mut self, now: Timestamp, old_id_delay: Option<Duration>) {
        self.first_sample_at.get_or_insert(now);
        if let Some(delay) = old_id_delay {
            self.index_queue.record_latency(delay.as_secs_f64());
        }
    }

    /// Records that a leader has answered `count` attempts, which it held for `hold_duration`. `round_trip` is
    /// the configured one, or `None` if the leader is in this region.
    pub fn record_leader(
        &mut self,
        round_trip: Option<Duration>,
        hold_duration: Duration,
        count: usize,
    ) {
        let delay = round_trip.unwrap_or_default() / 2 + hold_duration;
        self.leader_delay_sum_s += delay.as_secs_f64() * count as f64;
        self.leader_attempt_count += count;
    }

    /// Takes a sample from the recorded latencies. Returns whether `update_windows` must be called.
    pub fn is_update_due(&mut self, now: Timestamp) -> bool {
        if self.latency_count > 0 {
            let count = std::mem::take(&mut self.latency_count) as f64;
            let latency_s = std::mem::take(&mut self.latency_sum_s) / count;
            if let count @ 1.. = std::mem::take(&mut self.leader_attempt_count) {
                let delay_s = std::mem::take(&mut self.leader_delay_sum_s) / count as f64;
                self.leader_delay_s += (delay_s - self.leader_delay_s) / 4.0;
            }
            self.order_queue.record_latency(latency_s);
            self.first_sample_at.get_or_insert(now);
        }
        // The first sample follows the previous update by about a round.
        let next_round = now + Duration::from_secs_f64(self.round_s);
        self.first_sample_at.is_some_and(|time| next_round > time + INTERVAL)
    }

    /// Ends the interval. `end` is the end of the order, `total` covers all clients, and `largest`
    /// the one that has completed the most.
    pub fn update_windows(
        &mut self,
        now: Timestamp,
        end: OrderPoint,
        total: Usage,
        largest: Usage,
    ) {
        let elapsed_s =
            now.duration_since(self.updated_at).as_secs_f64().clamp(self.round_s, INTERVAL_MAX_S);
        let position_count = end.position.0.saturating_sub(self.updated_end.0);
        (self.updated_at, self.updated_end, self.first_sample_at) = (now, end.position, None);
        self.time_s += elapsed_s;

        let record_bytes = total.ordered_bytes as f64 / total.ordered_count.max(1) as f64;
        update_rate(&mut self.cluster_rate, position_count as f64 * record_bytes, elapsed_s);
        self.shares.record_interval(position_count, largest, elapsed_s);
        self.total.record_completions(total, elapsed_s);
        self.client.record_completions(largest, elapsed_s);

        let (base_s, latency_s) = self.finish_samples();
        let jitter_s = self.order_queue.compute_jitter_s();
        let phase_s = end.round.0 as f64 * self.round_s % DRAIN_PERIOD_S;
        let is_drain = phase_s < latency_s.min(DRAIN_DURATION_MAX_S);

        let total_delay_s = QUEUE_DELAY_S * (TOTAL_WINDOW_IDLE / self.total.size).powf(1.0 / 6.0);
        self.total.adjust_size(latency_s, base_s + total_delay_s.max(jitter_s), total, elapsed_s);
        if is_drain && total.is_backlogged {
            self.total.start_drain(base_s);
            // The window alone drains the queue. A lower pace would leave the cluster idle afterwards.
            self.total.period_s = base_s;
        }

        // Any client can add 1.5 times the cluster's load at once.
        self.client.idle_size = CLIENT_WINDOW_IDLE.max(1.5 * self.cluster_rate * base_s);
        let delay_min_s = CLIENT_DELAY_SHARE * base_s.max(CLIENT_BASE_MIN_S);
        let client_delay_s = (delay_min_s * self.shares.compute_delay_factor()).max(jitter_s);
        let is_catching_up = largest.is_backlogged && largest.has_deficit;
        if !total.is_backlogged || is_catching_up || client_delay_s > total_delay_s {
            // Only the total window limits the largest client.
            self.client.adjust_size(latency_s, 1.5 * latency_s, largest, elapsed_s);
        } else {
            let target_s = base_s + client_delay_s;
            let gain =
                if latency_s < target_s { CLIENT_INCREASE_GAIN } else { CLIENT_DECREASE_GAIN };
            self.client.adjust_size(latency_s, target_s, largest, gain * elapsed_s);
            // The pace answers a queue in full, and its absence by half.
            self.client.period_s = latency_s.max((latency_s * target_s).sqrt());
            if is_drain && largest.is_backlogged {
                self.client.start_drain(base_s);
            }
        }
        tracing::debug!(
            latency_ms = (1e3 * latency_s) as u32,
            base_ms = (1e3 * base_s) as u32,
            jitter_ms = (1e3 * jitter_s) as u32,
            client_delay_ms = (1e3 * client_delay_s.min(total_delay_s)) as u32,
            kb_per_s = (total.completed_cost as f64 / elapsed_s / 1e3) as u32,
            total_window_kb = (self.total.usable_size / 1e3) as u32,
            client_window_kb = (self.client.usable_size / 1e3) as u32,
            is_backlogged = total.is_backlogged,
            is_catching_up,
            "interval"
        );
    }

    /// Returns the base latency, and the latency of the interval behind the longer of the two queues.
    fn finish_samples(&mut self) -> (f64, f64) {
        let order_latency_s = self.order_queue.finish_interval(self.time_s, self.leader_delay_s);
        let index_sample_s = self.index_queue.finish_interval(self.time_s, 0.0);
        let configured_s = self.path_latency_s + self.leader_delay_s;
        let base_s = self.order_queue.find_base_s().unwrap_or(configured_s);
        let base_s = base_s.clamp(self.round_s, configured_s + BASE_EXCESS_MAX_S);
        let index_latency_s =
            index_sample_s.zip(self.index_queue.find_base_s()).map(|(sample_s, index_base_s)| {
                base_s + INDEX_DELAY_FACTOR * (sample_s - index_base_s)
            });
        (base_s, order_latency_s.into_iter().chain(index_latency_s).fold(base_s, f64::max))
    }

    /// Returns the limits of each client. `divide` returns the fair share of a window, and whether that
    /// window is full.
    pub fn get_windows(&self, divide: impl Fn(f64) -> (f64, bool)) -> Windows {
        let (share, is_full) = divide(self.total.usable_size);
        let client = share.min(CLIENT_HEADROOM * self.client.usable_size);
        let cost_per_s =
            (share / self.total.period_s).min(self.client.usable_size / self.client.period_s);
        let burst = (2.0 * self.round_s * cost_per_s).max(client.min(BURST_MIN));
        Windows { client, cost_per_s, burst, is_full }
    }
}
