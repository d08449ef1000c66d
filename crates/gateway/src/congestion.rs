//! Sizes the two windows that bound what a gateway has in the cluster.
//!
//! Windows are in **cost**: record bytes, plus an index read per old ID. Both follow Little's law: a
//! window in use is its peak rate times a target latency. They change only when answers arrive, and
//! the peak outlasts a stall, so a backlog drains at once.
//!
//! | Window | Target latency | Effect |
//! |---|---|---|
//! | All clients | The round trip plus [`QUEUE_DELAY_S`] or more | Jitter and failovers stay below it, and an overload keeps the cluster busy |
//! | One client | A little above the usual latency, while a **flood** fills it | A flood leaves the others their latency, and no other client is limited |
//!
//! `journal/credit.md` has the reasons and the measurements.

mod path_excess;
mod usual_rate;

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, Position, Timestamp};

use path_excess::PathExcess;
pub use usual_rate::UsualRate;

/// Each update uses the lowest latency of this long, which ignores the late answers after a stall.
const INTERVAL: Duration = Duration::from_millis(32);
/// The least sizes of unused windows: 80 ms of 800,000 and of 200,000 postings of 250 bytes per second.
const TOTAL_WINDOW_IDLE: f64 = (16 << 20) as f64;
const CLIENT_WINDOW_IDLE: f64 = (4 << 20) as f64;
const WINDOW_MIN: f64 = (32 << 10) as f64;
/// A window below this size is sent in one burst. With pacing, it would cost three frames in every
/// round.
const BURST_MIN: f64 = (16 << 10) as f64;
/// The delay that a total window of the idle size tolerates. It doubles as the window shrinks 64-fold,
/// so gateways, which all see the same delay, settle at equal windows.
const QUEUE_DELAY_S: f64 = 0.08;
/// The time constants of a mean rate, and of the decay of its peak.
const RATE_PERIOD_S: f64 = 0.25;
const PEAK_PERIOD_S: f64 = 2.0;
/// The shares of the cluster's throughput above which a client can start a flood, and is slowed in one.
const FLOOD_START_SHARE: f64 = 0.4;
const FLOOD_SHARE: f64 = 0.2;
/// The target of a flood, as a multiple of the usual latency.
const FLOOD_LATENCY_FACTOR: f64 = 1.05;
/// A latency that exceeds the usual one by this much is late.
const LATENESS_MIN_S: f64 = 0.034;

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

/// Adds `cost`, which completed in `elapsed_s`, to the mean `rate`.
fn update_rate(rate: &mut f64, cost: f64, elapsed_s: f64) {
    *rate += (1.0 - (-elapsed_s / RATE_PERIOD_S).exp()) * (cost / elapsed_s - *rate);
}

struct Window {
    size: f64,
    idle_size: f64,
    /// The share of the peak rate that the window keeps at any latency.
    peak_share_min: f64,
    /// The completed cost per second.
    rate: f64,
    peak_rate: f64,
    /// The lower of the latest latency and its target.
    period_s: f64,
}

impl Window {
    fn record_completions(&mut self, usage: Usage, elapsed_s: f64) {
        update_rate(&mut self.rate, usage.completed_cost as f64, elapsed_s);
        self.peak_rate = self.rate.max(self.peak_rate * (-elapsed_s / PEAK_PERIOD_S).exp());
    }

    /// Moves the size by the ratio of `target_s` to `latency_s`. A latency is as old as it is long, so
    /// the size would overshoot if it could leave the range that the peak rate has proven.
    fn adjust_size(&mut self, latency_s: f64, target_s: f64, usage: Usage, elapsed_s: f64) {
        let proven_size = self.peak_rate * target_s;
        let size_max = match (latency_s > target_s, usage.is_backlogged) {
            (true, _) => self.size.min(1.1 * proven_size),
            (false, true) => self.size.max(1.3 * proven_size),
            (false, false) => self.idle_size.max(1.3 * proven_size),
        };
        let size = self.size * (target_s / latency_s).powf(elapsed_s / target_s);
        self.size = size.max(self.peak_share_min * proven_size).min(size_max).max(WINDOW_MIN);
        self.period_s = latency_s.min(target_s);
    }
}

pub struct CongestionControl {
    round_s: f64,
    /// The configured round trip to the nearest other region, plus a round.
    path_latency_s: f64,
    path_excess: PathExcess,
    /// The one-way delay to the leaders and their holds, averaged over the attempts of the last interval that had any.
    leader_delay_s: f64,
    leader_delay_sum_s: f64,
    leader_attempt_count: usize,
    /// The upper quartile of the recent latencies, without those that a flood has raised.
    usual_latency_s: f64,
    /// The sum and count of the latencies since the last `is_update_due`, whose mean is one sample.
    latency_sum_s: f64,
    latency_count: usize,
    /// When the first sample of this interval was taken, and the lowest of each kind.
    first_sample_at: Option<Timestamp>,
    order_latency_s: Option<f64>,
    index_delay_s: Option<f64>,
    updated_at: Timestamp,
    updated_end: Position,
    /// The cost per second of the whole order, estimated from this gateway's record size.
    cluster_rate: f64,
    /// Lasts from the first queue that a dominant client causes until no client is backlogged.
    is_flood: bool,
    total: Window,
    client: Window,
}

impl CongestionControl {
    pub fn new(config: &ClusterConfig, region: &str) -> CongestionControl {
        let others = config.regions.iter().filter(|&other| other != region);
        let round_trip = others.map(|other| config.get_round_trip(region, other)).min();
        let round_s = config.get_round_duration().as_secs_f64();
        let path_latency_s = round_trip.unwrap_or_default().as_secs_f64() + round_s;
        let build_window = |size, peak_share_min| Window {
            size,
            idle_size: size,
            peak_share_min,
            rate: 0.0,
            peak_rate: 0.0,
            period_s: path_latency_s,
        };
        CongestionControl {
            round_s,
            path_latency_s,
            path_excess: PathExcess::default(),
            leader_delay_s: 0.0,
            leader_delay_sum_s: 0.0,
            leader_attempt_count: 0,
            usual_latency_s: path_latency_s,
            latency_sum_s: 0.0,
            latency_count: 0,
            first_sample_at: None,
            order_latency_s: None,
            index_delay_s: None,
            updated_at: Timestamp(0),
            updated_end: Position(0),
            cluster_rate: 0.0,
            is_flood: false,
            total: build_window(TOTAL_WINDOW_IDLE, 1.0),
            client: build_window(CLIENT_WINDOW_IDLE, 0.6),
        }
    }

    /// Records that `count` new IDs got their positions `latency` after they were forwarded.
    pub fn record_latency(&mut self, latency: Duration, count: usize) {
        self.latency_sum_s += latency.as_secs_f64() * count as f64;
        self.latency_count += count;
    }

    /// Records that a request with old IDs has waited `delay` for its leader's ID index.
    pub fn record_index_delay(&mut self, now: Timestamp, delay: Duration) {
        self.first_sample_at.get_or_insert(now);
        lower_minimum(&mut self.index_delay_s, delay.as_secs_f64());
    }

    /// Records that a leader has answered `count` attempts, which it held for `hold_duration`. `round_trip` is
    /// the configured one, or `None` if the leader is in this region.
    pub fn record_leader(
        &mut self,
        round_trip: Option<Duration>,
        hold_duration: Duration,
        count: usize,
    ) {
        let delay = round_trip.map(|round_trip| (round_trip + self.path_excess.get_estimate()) / 2);
        self.leader_delay_sum_s +=
            (delay.unwrap_or_default() + hold_duration).as_secs_f64() * count as f64;
        self.leader_attempt_count += count;
    }

    /// Records that a round trip to another region took `excess` longer than `rtt_ms`.
    pub fn record_round_trip(&mut self, now: Timestamp, excess: Duration) {
        self.path_excess.record_sample(now, excess);
    }

    pub fn is_late(&self, latency: Duration) -> bool {
        latency.as_secs_f64() > self.usual_latency_s + LATENESS_MIN_S
    }

    /// Takes a sample from the recorded latencies. Returns whether `update_windows` must be called.
    pub fn is_update_due(&mut self, now: Timestamp) -> bool {
        if self.latency_count > 0 {
            let count = std::mem::take(&mut self.latency_count) as f64;
            let latency_s = std::mem::take(&mut self.latency_sum_s) / count;
            lower_minimum(&mut self.order_latency_s, latency_s);
            self.first_sample_at.get_or_insert(now);
        }
        // The first sample follows the previous update by about a round.
        let next_round = now + Duration::from_secs_f64(self.round_s);
        self.first_sample_at.is_some_and(|time| next_round > time + INTERVAL)
    }

    /// Ends the interval. `end` is the end of the order, `total` covers all clients, and `largest`
    /// the one that has completed the most.
    pub fn update_windows(&mut self, now: Timestamp, end: Position, total: Usage, largest: Usage) {
        // A stall must not count as a long time at a low rate.
        let elapsed_s =
            now.duration_since(self.updated_at).as_secs_f64().clamp(self.round_s, RATE_PERIOD_S);
        let position_count = end.0.saturating_sub(self.updated_end.0);
        (self.updated_at, self.updated_end, self.first_sample_at) = (now, end, None);
        let order_latency_s = self.order_latency_s.take();
        // Reads arrive in bursts, and the lowest delay is that of the first ones.
        let index_delay_s = self.index_delay_s.take().map(|delay_s| 2.0 * delay_s);
        let index_latency_s = index_delay_s.map(|delay| self.usual_latency_s + delay);
        let latency_s =
            order_latency_s.into_iter().chain(index_latency_s).fold(self.round_s, f64::max);

        let record_bytes = total.ordered_bytes as f64 / total.ordered_count.max(1) as f64;
        update_rate(&mut self.cluster_rate, position_count as f64 * record_bytes, elapsed_s);
        self.total.record_completions(total, elapsed_s);
        self.client.record_completions(largest, elapsed_s);

        let queue_delay_s = QUEUE_DELAY_S * (TOTAL_WINDOW_IDLE / self.total.size).powf(1.0 / 6.0);
        self.path_excess.record_interval(now, total.completed_cost, total.is_backlogged);
        if let count @ 1.. = std::mem::take(&mut self.leader_attempt_count) {
            self.leader_delay_s = std::mem::take(&mut self.leader_delay_sum_s) / count as f64;
        }
        let excess_s = self.path_excess.get_estimate().as_secs_f64();
        let path_latency_s = self.path_latency_s + excess_s + self.leader_delay_s;
        self.total.adjust_size(latency_s, path_latency_s + queue_delay_s, total, elapsed_s);

        // A short queue gains nothing for a client that has the cluster to itself.
        let is_dominant = |share: f64| {
            largest.is_backlogged
                && self.client.rate > share * self.cluster_rate
                && position_count > largest.ordered_count
        };
        // An old ID is answered before a latency has passed, so `unanswered_cost` understates its use.
        let used_size = (largest.unanswered_cost as f64).max(self.client.rate * latency_s);
        // Below the capacity, a client that fills its window builds no queue, and the window grows.
        let is_flood_start = is_dominant(FLOOD_START_SHARE)
            && used_size >= self.client.size / 3.0
            && (latency_s > self.usual_latency_s + LATENESS_MIN_S
                || index_delay_s > Some(self.round_s));
        let is_dominant = is_dominant(FLOOD_SHARE);
        self.is_flood = is_flood_start || (self.is_flood && total.is_backlogged);
        let client_target_s = if self.is_flood && is_dominant && !largest.has_deficit {
            FLOOD_LATENCY_FACTOR * self.usual_latency_s
        } else {
            1.5 * latency_s
        };
        // Any client can add 1.5 times the cluster's load at once.
        self.client.idle_size =
            CLIENT_WINDOW_IDLE.max(1.5 * self.cluster_rate * self.usual_latency_s);
        self.client.adjust_size(latency_s, client_target_s, largest, elapsed_s);

        if let Some(latency_s) = order_latency_s {
            // A flood holds the latency near its target, so only a much lower sample measures the
            // usual latency.
            let change_per_s = match latency_s / self.usual_latency_s {
                ..0.75 => -1.0,
                _ if is_dominant => 0.0,
                ..1.0 => -0.1,
                _ => 0.3,
            };
            // A latency counts as at least a round, so no window could meet a lower target.
            self.usual_latency_s =
                (self.usual_latency_s * (change_per_s * elapsed_s).exp()).max(self.round_s);
        }
        tracing::debug!(
            latency_ms = (1e3 * latency_s) as u32,
            usual_latency_ms = (1e3 * self.usual_latency_s) as u32,
            kb_per_s = (total.completed_cost as f64 / elapsed_s / 1e3) as u32,
            total_window_kb = (self.total.size / 1e3) as u32,
            client_window_kb = (self.client.size / 1e3) as u32,
            is_flood = self.is_flood,
            has_deficit = largest.has_deficit,
            "interval"
        );
    }

    /// Returns the limits of each client. `divide` returns the fair share of a window, and whether that
    /// window is full.
    pub fn get_windows(&self, divide: impl Fn(f64) -> (f64, bool)) -> Windows {
        let (share, is_full) = divide(self.total.size);
        let client = share.min(self.client.size);
        let cost_per_s = (share / self.total.period_s).min(self.client.size / self.client.period_s);
        let burst = (2.0 * self.round_s * cost_per_s).max(client.min(BURST_MIN));
        Windows { client, cost_per_s, burst, is_full }
    }
}

fn lower_minimum(minimum: &mut Option<f64>, value: f64) {
    *minimum = Some(minimum.map_or(value, |minimum| minimum.min(value)));
}
