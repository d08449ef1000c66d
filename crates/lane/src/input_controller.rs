//! Divides the input of a follower that cannot receive all of its lanes, whether its link or its CPU is the cause.
//!
//! While its appends queue, the node sets a budget that keeps the queue short, and gives it first to the lanes
//! that depend on it. Each leader gets the limits of its lanes, and ignores one while its commits need this node; see
//! [`crate::append_pacer`] and `journal/append-limits.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{AppendDemand, LaneId, NodeId, Timestamp};

use crate::path_jitter::{JitterSample, PathJitter};

/// The time between two updates of the demands and the limits.
const UPDATE_INTERVAL: Duration = Duration::from_millis(30);
/// A demand expires after this time without a renewal, and the end of the limits is repeated for as long.
const LEASE: Duration = Duration::from_millis(500);
/// A connection's delay is the least of this many intervals, so a pause of either node is no queue.
const DELAY_INTERVAL_COUNT: usize = 3;
/// The queue that starts the limits. Admission keeps that of an overloaded lane shorter, so only a lane that
/// commits without this node reaches it.
const QUEUE_MAX: Duration = Duration::from_millis(200);
/// The same for a degraded node, which is known to stand out.
const DEGRADED_QUEUE_MAX: Duration = Duration::from_millis(30);
/// A new process starts no limits for this long. Its first messages have waited for it, not for its input.
const START_TIME: Duration = Duration::from_secs(2);
/// The queues that the limits maintain: for a lane with a demand, and for any other.
const DEMAND_QUEUE_TARGET: Duration = Duration::from_millis(10);
const QUEUE_TARGET: Duration = Duration::from_millis(40);
/// The time constant with which a longer queue is drained. It is above twice the delay of the feedback.
const DRAIN_TIME: Duration = Duration::from_millis(400);
/// The time constant of the received rates.
const RATE_AVERAGING_TIME: Duration = Duration::from_millis(150);
/// Without a queue the budget doubles in this time, and then faster: its exponent is the square of the time.
const DOUBLING_TIME: Duration = Duration::from_millis(1200);
/// It starts from the rate at the last queue, or from a quarter of the peak rate, which decays with this time
/// constant. A queue of other traffic can have stopped all lanes.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(4);
const CAPACITY_BYTES_PER_S_MIN: f64 = 16_384.0;
/// A node that can receive two lanes copies this many entries of one in under 1.5 s, with the default rounds.
const SHORT_BACKLOG_COUNT: u64 = 350;
/// A queue that outlasts itself twice and this time is a longer path; the second applies if a required lane shares it.
const PATH_CHANGE_TIME: Duration = Duration::from_secs(1);
const REQUIRED_PATH_CHANGE_TIME: Duration = Duration::from_secs(10);

/// A lane in which this node is a follower.
pub struct FollowedLane {
    pub lane: LaneId,
    pub leader: Option<Leader>,
    /// The committed entries that this node lacks, or zero if they are only live traffic.
    pub backlog_count: u64,
}

#[derive(Clone, Copy)]
pub struct Leader {
    pub node: NodeId,
    pub is_silent: bool,
    /// Whether it reports that it is degraded or catching up, so that its own egress may delay its appends.
    pub is_starved: bool,
    /// What it reports as its own lateness.
    pub lateness: Duration,
    /// By how much small messages to its region take longer than they did.
    pub path_rise: Duration,
}

/// A lane's leader, and the queue of its appends beyond the ambient delay.
struct LaneQueue {
    leader: Leader,
    demand: Option<AppendDemand>,
    duration: Duration,
}

/// The delay of the appends from one node, which is that of the health reports behind them.
#[derive(Default)]
struct Connection {
    /// When the last report would have arrived without a delay.
    undelayed_arrival: Timestamp,
    report_interval: Duration,
    /// The delay of that report.
    last_delay: Duration,
    /// The least delay of the current interval, and those of the last ones.
    current_delay: Option<Duration>,
    delays: [Duration; DELAY_INTERVAL_COUNT],
    /// The part of the delay that no limit has shortened.
    path_delay: Duration,
    jitter: PathJitter,
    /// The number of successive intervals in which a report has arrived.
    active_count: usize,
    /// Since when the queue has been above its target under limits.
    queued_since: Option<Timestamp>,
}

impl Connection {
    fn finish_interval(&mut self, now: Timestamp) {
        let overdue_time = now.duration_since(self.undelayed_arrival + self.report_interval);
        self.active_count = if self.current_delay.is_some() { self.active_count + 1 } else { 0 };
        self.delays.rotate_right(1);
        self.delays[0] = self.current_delay.take().unwrap_or(overdue_time);
        self.path_delay = self.path_delay.min(self.get_delay());
    }

    fn get_delay(&self) -> Duration {
        self.delays.into_iter().min().unwrap_or_default()
    }

    fn get_queue(&self) -> Duration {
        let jitter = Duration::from_secs_f64(self.jitter.get_tolerated_delay_s());
        self.get_delay().saturating_sub(self.path_delay.max(jitter))
    }
}

#[derive(Default)]
struct LaneInput {
    interval_bytes: usize,
    bytes_per_s: f64,
    /// The last demand and the end of its lease.
    demand: Option<(AppendDemand, Timestamp)>,
}

/// What the last queue has shown.
struct Saturation {
    capacity_bytes_per_s: f64,
    time: Timestamp,
}

#[derive(Default)]
pub struct InputController {
    connections: BTreeMap<NodeId, Connection>,
    lanes: BTreeMap<LaneId, LaneInput>,
    /// Present while the input is limited.
    saturation: Option<Saturation>,
    /// The leader whose appends had the longest queue, when one last exceeded its target.
    slowest_leader: Option<NodeId>,
    peak_bytes_per_s: f64,
    /// Of the current interval.
    forward_bytes: usize,
    /// The rate of appends and forwards: in each of the last intervals, and the mean.
    interval_rates: [f64; DELAY_INTERVAL_COUNT],
    total_bytes_per_s: f64,
    release_end: Timestamp,
    first_update: Option<Timestamp>,
    updated_at: Timestamp,
}

/// Returns whether some lane's appends queue, and its leader is not the cause: it is on time, or the appends of
/// most leaders queue.
fn is_starved(queues: &[LaneQueue], is_degraded: bool) -> bool {
    let queue_max = if is_degraded { DEGRADED_QUEUE_MAX } else { QUEUE_MAX };
    queues.iter().any(|&LaneQueue { leader, duration, .. }| {
        let count_leaders = |duration_min: Duration| {
            let queues = queues.iter().filter(|other| other.duration >= duration_min);
            BTreeSet::from_iter(queues.map(|other| other.leader.node)).len()
        };
        duration > queue_max
            && (2 * leader.lateness < duration
                || 2 * count_leaders(duration / 4) > count_leaders(Duration::ZERO))
    })
}

impl InputController {
    /// Records a health report that followed the appends of `source`, and took `delay` longer than its path.
    pub fn record_report(
        &mut self,
        now: Timestamp,
        source: NodeId,
        delay: Duration,
        report_interval: Duration,
    ) {
        let connection = self.connections.entry(source).or_default();
        connection.undelayed_arrival = Timestamp(now.0.saturating_sub(delay.as_micros() as u64));
        (connection.report_interval, connection.last_delay) = (report_interval, delay);
        connection.current_delay = Some(connection.current_delay.unwrap_or(delay).min(delay));
    }

    pub fn record_append(&mut self, lane: LaneId, byte_count: usize) {
        self.lanes.entry(lane).or_default().interval_bytes += byte_count;
    }

    /// Records input that no limit covers.
    pub fn record_forward(&mut self, byte_count: usize) {
        self.forward_bytes += byte_count;
    }

    pub fn record_demand(&mut self, now: Timestamp, lane: LaneId, demand: AppendDemand) {
        self.lanes.entry(lane).or_default().demand = Some((demand, now + LEASE));
    }

    pub fn is_limiting(&self) -> bool {
        self.saturation.is_some()
    }

    pub fn is_update_due(&self, now: Timestamp) -> bool {
        now >= self.updated_at + UPDATE_INTERVAL
    }

    /// Returns the limits of `followed` while the input is limited, and then for a while an empty map.
    ///
    /// Queues of up to `ambient_delay` are not this node's: most nodes have them, and each must then keep up with
    /// all of its lanes.
    pub fn update_limits(
        &mut self,
        now: Timestamp,
        followed: Vec<FollowedLane>,
        ambient_delay: Duration,
        is_degraded: bool,
    ) -> Option<BTreeMap<LaneId, u64>> {
        let step = now.duration_since(self.updated_at);
        let received_bytes_per_s = self.finish_interval(now);
        self.update_jitter(now, step, ambient_delay);
        let connections =
            followed.iter().filter_map(|lane| self.connections.get(&lane.leader?.node));
        let least_queue = connections.map(Connection::get_queue).min().unwrap_or_default();
        let mut queues = Vec::from_iter(followed.iter().filter_map(|lane| {
            let leader = lane.leader?;
            let connection = self.connections.get(&leader.node)?;
            // One overdue leader may have stopped, and is not yet silent if the failure timeout is long.
            let duration = match self.is_limiting() || 4 * least_queue >= connection.get_queue() {
                true => connection.get_queue(),
                false => connection.get_queue().min(connection.last_delay),
            };
            let (demand, duration) =
                (self.find_demand(lane.lane), duration.saturating_sub(ambient_delay));
            Some(LaneQueue { leader, demand, duration })
        }));
        // One large message in a queue that the connections share makes all leaders silent.
        if !self.is_limiting() || queues.iter().any(|queue| !queue.leader.is_silent) {
            queues.retain(|queue| !queue.leader.is_silent);
        }
        if queues.iter().any(|queue| !queue.leader.is_starved) {
            // Limits for that leader's queue would keep it from passing its lanes to this node.
            let is_cause = |queue: &LaneQueue| Some(queue.leader.node) == self.slowest_leader;
            if !is_degraded
                && queues.iter().any(|queue| queue.leader.is_starved && is_cause(queue))
                && self.saturation.take().is_some()
            {
                tracing::info!("input no longer limited");
            }
            queues.retain(|queue| !queue.leader.is_starved);
        }
        let is_starting = now < *self.first_update.get_or_insert(now) + START_TIME;
        if !self.is_limiting()
            && (is_starting || followed.len() < 2 || !is_starved(&queues, is_degraded))
        {
            return (now < self.release_end).then(BTreeMap::new);
        }
        let excess = self.measure_excess(now, &queues);
        if !excess.is_zero() {
            let slowest = queues.iter().max_by_key(|queue| queue.duration);
            self.slowest_leader = slowest.map(|queue| queue.leader.node);
        }
        self.release_end = now + LEASE;
        let budget = self.update_budget(now, excess, received_bytes_per_s);
        Some(budget.map(|budget| self.divide_budget(budget, followed)).unwrap_or_default())
    }

    /// Gives each lane what those before it leave, the lanes with a demand first.
    ///
    /// The others get equal shares while every backlog is short, so that no failure of another member stops the
    /// order for long. Beyond that the least backlog comes first, so that some lanes keep their redundancy.
    fn divide_budget(&self, budget: f64, mut followed: Vec<FollowedLane>) -> BTreeMap<LaneId, u64> {
        followed.sort_by_key(|lane| {
            (Reverse(self.find_demand(lane.lane)), lane.backlog_count, lane.lane)
        });
        let mut free_bytes_per_s = budget;
        let are_shares_equal =
            followed.iter().all(|lane| lane.backlog_count <= SHORT_BACKLOG_COUNT);
        let remaining_counts = (1..=followed.len()).rev();
        let limits =
            followed.into_iter().zip(remaining_counts).map(|(followed, remaining_count)| {
                let FollowedLane { lane, leader, backlog_count } = followed;
                let demand = self.find_demand(lane);
                let share_count =
                    if are_shares_equal && demand.is_none() { remaining_count } else { 1 };
                let limit = free_bytes_per_s / share_count as f64;
                let uses_whole_limit =
                    backlog_count > 0 && leader.is_some() && demand != Some(AppendDemand::Required);
                let used_bytes_per_s = match uses_whole_limit {
                    true => limit,
                    false => self.lanes.get(&lane).map_or(0.0, |input| input.bytes_per_s),
                };
                free_bytes_per_s = (free_bytes_per_s - used_bytes_per_s).max(0.0);
                (lane, limit as u64)
            });
        limits.collect()
    }

    /// Returns the received rate of all lanes.
    fn finish_interval(&mut self, now: Timestamp) -> f64 {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.connections.values_mut().for_each(|connection| connection.finish_interval(now));
        let weight = elapsed.div_duration_f64(RATE_AVERAGING_TIME).min(1.0);
        self.interval_rates.rotate_right(1);
        self.interval_rates[0] =
            std::mem::take(&mut self.forward_bytes) as f64 / elapsed.as_secs_f64();
        for input in self.lanes.values_mut() {
            let sample = std::mem::take(&mut input.interval_bytes) as f64 / elapsed.as_secs_f64();
            self.interval_rates[0] += sample;
            input.bytes_per_s += weight * (sample - input.bytes_per_s);
            input.demand.take_if(|&mut (_, lease_end)| now >= lease_end);
        }
        self.total_bytes_per_s += weight * (self.interval_rates[0] - self.total_bytes_per_s);
        let bytes_per_s = self.lanes.values().map(|input| input.bytes_per_s).sum();
        let decay = 1.0 - elapsed.div_duration_f64(PEAK_DECAY_TIME).min(1.0);
        self.peak_bytes_per_s = f64::max(bytes_per_s, decay * self.peak_bytes_per_s);
        bytes_per_s
    }

    /// Restores the budget if a delay turns out to be no queue.
    fn update_jitter(&mut self, now: Timestamp, step: Duration, ambient_delay: Duration) {
        let rate = self.interval_rates.iter().sum::<f64>() / DELAY_INTERVAL_COUNT as f64;
        // A stall proves no low rate.
        let connections = self
            .connections
            .values_mut()
            .filter(|connection| connection.active_count >= DELAY_INTERVAL_COUNT);
        for connection in connections {
            let sample = JitterSample {
                step_s: step.as_secs_f64(),
                delay_s: connection.delays.into_iter().max().unwrap_or_default().as_secs_f64(),
                is_excess: self.saturation.is_some()
                    && connection.get_queue() > ambient_delay + DEMAND_QUEUE_TARGET,
                rates: [self.total_bytes_per_s, rate],
                is_partial: false,
                may_be_path: true,
            };
            if let Some(capacity_bytes_per_s) = connection.jitter.record_sample(sample) {
                self.saturation = Some(Saturation { capacity_bytes_per_s, time: now });
            }
        }
    }

    fn find_demand(&self, lane: LaneId) -> Option<AppendDemand> {
        self.lanes.get(&lane)?.demand.map(|(demand, _)| demand)
    }

    /// Returns by how much the worst queue exceeds its target.
    fn measure_excess(&mut self, now: Timestamp, queues: &[LaneQueue]) -> Duration {
        let required_queue = (queues.iter())
            .filter(|queue| queue.demand == Some(AppendDemand::Required))
            .filter_map(|queue| Some(self.connections.get(&queue.leader.node)?.get_queue()))
            .max()
            .unwrap_or_default();
        let mut excesses = BTreeMap::<NodeId, (Duration, Duration)>::new();
        for LaneQueue { leader, demand, duration } in queues {
            let target = if demand.is_some() { DEMAND_QUEUE_TARGET } else { QUEUE_TARGET };
            let worst = excesses.entry(leader.node).or_default();
            *worst = (worst.0.max(duration.saturating_sub(target)), leader.path_rise);
        }
        for (node, connection) in &mut self.connections {
            let (excess, path_rise) = excesses.get(node).copied().unwrap_or_default();
            connection.queued_since =
                (!excess.is_zero()).then(|| connection.queued_since.unwrap_or(now));
            // A required lane has no limit, so its own queue may last. Only small messages tell the difference.
            let (change_time, path_delay_max) = match 2 * required_queue > connection.get_queue() {
                true => (REQUIRED_PATH_CHANGE_TIME, path_rise),
                false => (PATH_CHANGE_TIME, Duration::MAX),
            };
            let delay = connection.get_delay();
            if connection.queued_since.is_some_and(|time| now >= time + change_time + 2 * delay) {
                connection.path_delay = delay.min(path_delay_max);
            }
        }
        excesses.into_values().map(|(excess, _)| excess).max().unwrap_or_default()
    }

    /// Returns the rate for all lanes together, or ends the limits once the lanes leave half of it unused.
    fn update_budget(
        &mut self,
        now: Timestamp,
        excess: Duration,
        received_bytes_per_s: f64,
    ) -> Option<f64> {
        if !excess.is_zero() {
            let capacity_bytes_per_s = received_bytes_per_s.max(CAPACITY_BYTES_PER_S_MIN);
            if self.saturation.replace(Saturation { capacity_bytes_per_s, time: now }).is_none() {
                tracing::warn!(?excess, "input limited");
            }
            return Some(
                capacity_bytes_per_s * (1.0 - excess.div_duration_f64(DRAIN_TIME)).max(0.0),
            );
        }
        let Saturation { capacity_bytes_per_s, time } = *self.saturation.as_ref()?;
        let age = now.duration_since(time).div_duration_f64(DOUBLING_TIME);
        let start_bytes_per_s = capacity_bytes_per_s.max(self.peak_bytes_per_s / 4.0);
        let budget = start_bytes_per_s * (age * age).exp2();
        if age > 1.0 && budget > 4.0 * received_bytes_per_s {
            tracing::info!("input no longer limited");
            self.saturation = None;
        }
        self.is_limiting().then_some(budget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_started_controller() -> InputController {
        InputController { first_update: Some(Timestamp(0)), ..InputController::default() }
    }

    /// Runs five intervals from `first_index`, in which only the appends of node 1 are late. Returns whether the
    /// input is then limited.
    fn run_intervals(controller: &mut InputController, first_index: u32, is_starved: bool) -> bool {
        for index in first_index..first_index + 5 {
            let now = Timestamp(0) + START_TIME + index * UPDATE_INTERVAL;
            let followed = [(1, 300), (2, 0)].map(|(id, delay_ms)| {
                let (node, zero) = (NodeId(id), Duration::ZERO);
                controller.record_report(now, node, Duration::from_millis(delay_ms), zero);
                let is_starved = is_starved && id == 1;
                let leader =
                    Leader { node, is_silent: false, is_starved, lateness: zero, path_rise: zero };
                FollowedLane { lane: LaneId(id), leader: Some(leader), backlog_count: 0 }
            });
            controller.update_limits(now, followed.into(), Duration::ZERO, false);
        }
        controller.is_limiting()
    }

    #[test]
    fn new_process_starts_no_limit() {
        let mut controller = InputController::default();
        assert!(!run_intervals(&mut controller, 0, false));
        assert!(run_intervals(&mut controller, 70, false));
    }

    #[test]
    fn leader_that_stops_starts_no_limit() {
        let (mut controller, zero) = (create_started_controller(), Duration::ZERO);
        for index in 0..20 {
            let now = Timestamp(0) + START_TIME + index * UPDATE_INTERVAL;
            let followed = [1, 2].map(|id| {
                let node = NodeId(id);
                if id == 2 || index < 5 {
                    controller.record_report(now, node, zero, zero);
                }
                let leader = Leader {
                    node,
                    is_silent: false,
                    is_starved: false,
                    lateness: zero,
                    path_rise: zero,
                };
                FollowedLane { lane: LaneId(id), leader: Some(leader), backlog_count: 0 }
            });
            assert_eq!(controller.update_limits(now, followed.into(), zero, false), None);
        }
    }

    #[test]
    fn limits_end_once_the_only_late_leader_reports_that_it_is_starved() {
        let mut controller = create_started_controller();
        assert!(run_intervals(&mut controller, 0, false));
        assert!(!run_intervals(&mut controller, 5, true));
    }
}
