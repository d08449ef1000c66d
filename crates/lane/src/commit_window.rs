//! How many record bytes may be between the gateways and the commit in one lane.
//!
//! The window is the lane's commit rate times a duration. Only committed bytes count, so no timeout or resend can
//! enlarge it. Its only other input is the **delay**, from a forward to the commit of its entry, which neither
//! another lane nor a lookahead changes. See `journal/leader-credit.md`.
//!
//! | State | Condition | Duration |
//! |---|---|---|
//! | Open | The delay has recently been near the base | [`OPEN_QUEUE_S`] more than a saturated lane's, so that jitter delays nobody |
//! | Saturated | It has stayed [`QUEUE_MIN_S`] above the base | The base and that queue |
//! | Probing | Saturated, once per [`PROBE_PERIOD`] | Less than the base; the least delay meanwhile becomes the base |

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::Timestamp;

use crate::path_jitter::{JitterSample, PARTIAL_RATE_SHARE_MAX, PATH_DELAY_MAX_S, PathJitter};

/// The queue that keeps a saturated lane busy is this time, or this share of a long base, whose delays vary more.
const QUEUE_MIN_S: f64 = 0.09;
const QUEUE_SHARE: f64 = 0.75;
/// It is shorter by this share of the queue before the leader, which delays all of its input and can degrade it.
const FORWARD_SHARE: f64 = 0.6;
/// What a fully open window adds to it.
const OPEN_QUEUE_S: f64 = 0.42;
/// The openness of a new leader, and the highest after a stall.
const OPENNESS_INITIAL: f64 = 0.5;
/// A probe's window lasts for this share of the base, so that a base that includes a queue falls. Below the least
/// duration, the way of the credit to the gateways would leave the lane idle.
const PROBE_SHARE: f64 = 0.6;
const PROBE_MIN_S: f64 = 0.1;
const PROBE_BYTES_MIN: f64 = (16 << 10) as f64;
/// A probe takes about three times the base, so the next one waits for this multiple of it.
const PROBE_PAUSE_FACTOR: f64 = 8.0;
/// After a probe, the queue is short for this long although the lane is saturated.
const REFILL_TIME: Duration = Duration::from_millis(100);
/// The most of the forwards' queue that can count as base. The gateways measure it without the path.
const FORWARD_BASE_MAX_S: f64 = 0.04;
/// The most that the replies' queue adds to a window. A saturated follower keeps [`QUEUE_MIN_S`] on its link, and this
/// much then remains for the lane's own queue.
const REPLY_QUEUE_MAX_S: f64 = 0.05;
/// No queue delivers the entries of this long at once, without a gap before them. A path whose delay falls does.
const BURST_MIN_S: f64 = 0.07;
const BURST_FACTOR: f64 = 10.0;
const BURST_LIFETIME: Duration = Duration::from_secs(4);
/// A queue that ends within this time is jitter.
const JITTER_TIME_S: f64 = 0.07;
/// A queue that exceeds the tolerated one by this much, and lasts for this long, saturates an open lane.
const STANDING_EXCESS_S: f64 = 0.1;
const STANDING_TIME_S: f64 = 0.2;
/// A machine that is often stopped commits in bursts, and its window must last from one to the next. It covers this
/// share of the longest recent gap. A whole gap would grow without end on a saturated disk, whose syncs are gaps too.
const GAP_SHARE: f64 = 0.5;
const GAP_MAX_S: f64 = 0.4;
const GAP_PERIOD_S: f64 = 1.0;
/// A backlog follows this long without a commit, so the window is then at most half open.
const STALL_S: f64 = 0.8;
/// The time without a queue in which a saturated window opens fully.
const OPENING_TIME_S: f64 = 0.5;
/// It replaces that time until the queue has been gone for [`RECOVERY_TIME_S`]. A faster adjustment oscillates.
const ADJUSTMENT_TIME_S: f64 = 2.0;
const RECOVERY_TIME_S: f64 = 0.2;
/// Above this base, as with slow syncs, commits are so rare that the adjustment would take tens of seconds.
const LONG_BASE_S: f64 = 0.35;
/// The base until a sample is lower, or a probe has measured it.
const BASE_INITIAL_S: f64 = 0.1;
/// The least bytes double in this time without a queue, so that only a quiet lane takes a large burst unproven. They
/// do so more slowly once the lane has been saturated.
const INITIAL_DOUBLING_TIME_S: f64 = 0.2;
const DOUBLING_TIME_S: f64 = 0.8;
const INITIAL_BYTES_MIN: f64 = (64 << 10) as f64;
const OPEN_BYTES_MIN: f64 = (1 << 20) as f64;
/// However many lanes share the least bytes, an open one gets this many.
const OPEN_LANE_BYTES_MIN: f64 = (16 << 10) as f64;
const SATURATED_BYTES_MIN: f64 = (48 << 10) as f64;
const UNCREDITED_BURST_FACTOR: f64 = 2.0;
/// A rate sample spans at least this time, and at least the delay of its entry, so a burst of commits is no rate.
const RATE_INTERVAL_MIN: Duration = Duration::from_millis(64);
/// The time constants of the decay of an open lane's peak rate, and of a saturated one's mean rate.
const PEAK_PERIOD_S: f64 = 2.0;
const MEAN_PERIOD_S: f64 = 0.3;
/// A longer time between two commits is a stall, which proves neither a low rate nor an empty queue.
const STEP_MAX_S: f64 = 0.04;
/// A window shrinks by at most this share of the committed bytes, so that small clients keep their turns.
const SHRINK_SHARE_MAX: f64 = 0.75;
/// The pace of a saturated lane relative to its peak rate.
const PACE_GAIN: f64 = 1.25;
/// All lanes probe at multiples of this time on the round clock, because they may share a queue.
pub const PROBE_PERIOD: Duration = Duration::from_secs(2);

/// The entries that have committed since the previous tick.
#[derive(Clone, Copy)]
pub struct Commit {
    pub byte_count: usize,
    /// When the last one was appended.
    pub appended_at: Timestamp,
    /// The time from then until the commit.
    pub duration: Duration,
    /// How long requests queue before their admission.
    pub forward_queue: Duration,
    /// How much longer the followers' replies queue than the appends. They wait behind the appends of other lanes.
    pub reply_queue: Duration,
    /// The lateness of the connections to and from the least late follower, together.
    pub connection_lateness: Duration,
    pub is_fleet_late: bool,
    pub uncommitted_bytes: usize,
    /// Whether the node has just begun to lead a further lane, or sends a backlog. Either takes a part of its link.
    pub has_other_traffic: bool,
    /// The sum of [`CommitWindow::get_saturated_rates`] over its lanes with the same followers, which share queues.
    pub shared_rates: [f64; 2],
    /// The round clock divided by [`PROBE_PERIOD`].
    pub probe_index: u64,
}

impl Commit {
    fn get_delay_s(self) -> f64 {
        (self.duration + self.forward_queue).as_secs_f64()
    }
}

#[derive(Clone, Copy)]
struct Probe {
    /// The probe ends with the first entry appended from then on. `None` until the window has shrunk.
    last_append: Option<Timestamp>,
    least_delay_s: f64,
}

pub struct CommitWindow {
    /// Excludes the least bytes.
    proven_bytes: f64,
    /// What all lanes of a leader get together, besides the bytes that their rates prove.
    least_bytes: f64,
    doubling_time_s: f64,
    rate: f64,
    base_s: f64,
    measured_rates: [f64; 2],
    jitter: PathJitter,
    last_duration_s: f64,
    /// Until then, a burst shows that the delay is no queue.
    burst_expires_at: Timestamp,
    /// Set by a standing queue, until the window is fully open again.
    is_saturated: bool,
    /// The share of [`OPEN_QUEUE_S`] that the window covers is the square of this, from 0 to 1.
    openness: f64,
    /// For how long the delay has exceeded the base and the tolerated queue, without stalls.
    standing_s: f64,
    /// The same for half of the tolerated queue.
    queued_s: f64,
    /// For how long it has been below that.
    unqueued_s: f64,
    /// The longest recent time without a commit.
    gap_s: f64,
    /// The recent means of [`Commit::forward_queue`] and [`Commit::reply_queue`].
    forward_queue_s: f64,
    reply_queue_s: f64,
    probe: Option<Probe>,
    probe_index: u64,
    /// The entries that were appended before this time have met the short queue of a probe.
    probed_until: Timestamp,
    /// The time of each recent commit, and the bytes that had committed by then. Never empty.
    commits: VecDeque<(Timestamp, u64)>,
}

impl CommitWindow {
    /// `inherited_rate` is the bytes per second that the previous leader committed. This one may be slower, so it
    /// starts half open.
    pub fn new(now: Timestamp, inherited_rate: f64) -> CommitWindow {
        let mut window = CommitWindow {
            proven_bytes: 0.0,
            least_bytes: INITIAL_BYTES_MIN,
            doubling_time_s: INITIAL_DOUBLING_TIME_S,
            rate: inherited_rate,
            base_s: BASE_INITIAL_S,
            measured_rates: [0.0; 2],
            jitter: PathJitter::default(),
            last_duration_s: 0.0,
            burst_expires_at: now,
            is_saturated: false,
            openness: OPENNESS_INITIAL,
            standing_s: 0.0,
            queued_s: 0.0,
            unqueued_s: 0.0,
            gap_s: 0.0,
            forward_queue_s: 0.0,
            reply_queue_s: 0.0,
            probe: None,
            probe_index: 0,
            probed_until: now,
            commits: VecDeque::from([(now, 0)]),
        };
        window.proven_bytes = window.compute_target_bytes();
        window
    }

    /// Returns the window of one of `lane_count` lanes of a leader.
    pub fn get_bytes(&self, lane_count: usize) -> f64 {
        self.proven_bytes + self.divide_least_bytes(lane_count)
    }

    /// Returns the committed bytes per second while the lane is saturated: the recent mean, and the latest measurement.
    pub fn get_saturated_rates(&self) -> [f64; 2] {
        if self.is_saturated { self.measured_rates } else { [0.0; 2] }
    }

    /// Returns the uncommitted bytes from which a gateway without credit is refused. It cannot wait for a window to
    /// grow, so this is larger.
    pub fn get_refusal_bytes(&self, lane_count: usize) -> f64 {
        let least_bytes = UNCREDITED_BURST_FACTOR * self.divide_least_bytes(lane_count);
        self.rate * (self.base_s + self.get_queue_s() + OPEN_QUEUE_S) + least_bytes
    }

    /// Returns the bytes per second at which gateways spend the window. Unpaced, it would become one entry, which
    /// leaves each link and disk idle in turn.
    pub fn get_pace(&self, lane_count: usize, round_duration: Duration) -> f64 {
        let paced_bytes = self.compute_target_bytes() + SATURATED_BYTES_MIN / lane_count as f64;
        let unpaced_bytes = (self.divide_least_bytes(lane_count)
            - SATURATED_BYTES_MIN / lane_count as f64)
            .max(0.0);
        PACE_GAIN * paced_bytes / (self.base_s + self.get_queue_s())
            + unpaced_bytes / (4.0 * round_duration.as_secs_f64())
    }

    fn divide_least_bytes(&self, lane_count: usize) -> f64 {
        let least_bytes = if self.probe.is_some() { PROBE_BYTES_MIN } else { self.least_bytes };
        (least_bytes / lane_count as f64).max(if self.is_saturated {
            0.0
        } else {
            OPEN_LANE_BYTES_MIN
        })
    }

    pub fn record_commit(&mut self, now: Timestamp, commit: Commit) {
        let (committed_at, _) = *self.commits.back().expect("commits is never empty");
        let gap_s = now.duration_since(committed_at).as_secs_f64();
        let step_s = gap_s.min(STEP_MAX_S);
        self.gap_s = gap_s.min(GAP_MAX_S).max(self.gap_s * (-gap_s / GAP_PERIOD_S).exp());
        if gap_s > STALL_S {
            self.openness = self.openness.min(OPENNESS_INITIAL);
            self.least_bytes = self.least_bytes.min(INITIAL_BYTES_MIN);
        }
        // Both lower the rate and raise the delay, as jitter would.
        if gap_s > STALL_S || commit.has_other_traffic {
            self.jitter.end_episode();
        }
        let weight = 1.0 - (-step_s / MEAN_PERIOD_S).exp();
        self.forward_queue_s +=
            (commit.forward_queue.as_secs_f64() - self.forward_queue_s) * weight;
        let reply_queue_s = commit.reply_queue.as_secs_f64().min(REPLY_QUEUE_MAX_S);
        self.reply_queue_s += (reply_queue_s - self.reply_queue_s) * weight;
        let (rate, delay_s) = (self.measure_rate(now, commit), commit.get_delay_s());
        self.base_s = self.base_s.min(delay_s);
        let [mean_rate, _] = self.measured_rates;
        self.measured_rates = [mean_rate + (rate - mean_rate) * weight, rate];
        self.update_jitter(now, commit, step_s);
        self.update_state(commit, step_s);
        if !self.is_saturated {
            self.rate = rate.max(self.rate * (-step_s / PEAK_PERIOD_S).exp());
        } else if self.probe.is_none_or(|probe| probe.last_append.is_none()) {
            // Without a queue, a low rate proves no low capacity.
            let lowest_rate =
                if self.queued_s > 0.0 { 0.0 } else { self.rate * (-step_s / PEAK_PERIOD_S).exp() };
            self.rate = (self.rate + (rate - self.rate) * weight).max(lowest_rate);
        }
        let target_bytes = match self.probe {
            Some(_) => {
                self.rate
                    * ((PROBE_SHARE * self.get_path_s()).max(PROBE_MIN_S)
                        + self.reply_queue_s
                        + GAP_SHARE * self.gap_s / 2.0)
            }
            None => self.compute_target_bytes(),
        };
        let used_bytes = (rate * delay_s).max(commit.uncommitted_bytes as f64);
        let lowest_bytes =
            self.proven_bytes.min(used_bytes) - SHRINK_SHARE_MAX * commit.byte_count as f64;
        self.proven_bytes = target_bytes.max(lowest_bytes);
        self.advance_probe(now, commit, lowest_bytes <= target_bytes);
    }

    fn get_queue_s(&self) -> f64 {
        (QUEUE_MIN_S - FORWARD_SHARE * self.forward_queue_s.min(QUEUE_MIN_S))
            .max(QUEUE_SHARE * self.base_s)
    }

    /// Undoes the fall of the rate if the delay turns out to be no queue.
    fn update_jitter(&mut self, now: Timestamp, commit: Commit, step_s: f64) {
        let (delay_s, duration_s) = (commit.get_delay_s(), commit.duration.as_secs_f64());
        let fall_s = std::mem::replace(&mut self.last_duration_s, duration_s) - duration_s;
        let burst_bytes =
            BURST_MIN_S.max(BURST_FACTOR * step_s) * self.measured_rates[0].max(self.rate);
        if step_s < STEP_MAX_S && fall_s > BURST_MIN_S && commit.byte_count as f64 > burst_bytes {
            self.burst_expires_at = now + BURST_LIFETIME;
        }
        // A disk or a queue of requests is no path. Nor is the delay of a late fleet, unless a burst shows it.
        let may_be_path = 3.0 * commit.connection_lateness.as_secs_f64() > delay_s - self.base_s
            && (!commit.is_fleet_late || now < self.burst_expires_at);
        let excess_s = delay_s - self.get_path_s() - self.get_queue_s();
        let sample = JitterSample {
            step_s,
            delay_s,
            is_excess: excess_s > 0.0,
            rates: if self.is_saturated { commit.shared_rates } else { self.measured_rates },
            is_partial: true,
            may_be_path,
        };
        if self.jitter.record_sample(sample).is_some() {
            (self.rate, self.probe) = (self.rate / PARTIAL_RATE_SHARE_MAX, None);
        }
    }

    /// Returns the longest delay that is no queue.
    fn get_path_s(&self) -> f64 {
        self.base_s.max(self.jitter.get_tolerated_delay_s())
    }

    /// Opens or closes the window, and starts a probe.
    fn update_state(&mut self, commit: Commit, step_s: f64) {
        let queue_s = commit.get_delay_s() - self.get_path_s();
        let standing_min_s =
            self.get_queue_s() + if self.is_saturated { 0.0 } else { STANDING_EXCESS_S };
        self.standing_s = if queue_s < standing_min_s { 0.0 } else { self.standing_s + step_s };
        self.queued_s =
            if queue_s < self.get_queue_s() / 2.0 { 0.0 } else { self.queued_s + step_s };
        self.unqueued_s = if self.queued_s > 0.0 { 0.0 } else { self.unqueued_s + step_s };
        let has_new_period =
            std::mem::replace(&mut self.probe_index, commit.probe_index) != commit.probe_index;
        if self.probe.is_some() || commit.appended_at < self.probed_until {
            return;
        }
        let mut is_probe_due = false;
        if self.queued_s < JITTER_TIME_S {
            let is_recovered = !self.is_saturated
                || self.unqueued_s > RECOVERY_TIME_S
                || self.base_s > LONG_BASE_S;
            let time_s = if is_recovered { OPENING_TIME_S } else { ADJUSTMENT_TIME_S };
            self.openness = (self.openness + step_s / time_s).min(1.0);
            self.is_saturated &= self.openness < 1.0;
            if !self.is_saturated {
                let factor = (step_s / self.doubling_time_s).exp2();
                self.least_bytes = (self.least_bytes * factor).min(OPEN_BYTES_MIN);
            }
        } else if self.is_saturated {
            if self.standing_s > 2.0 * STEP_MAX_S {
                let factor = (queue_s / self.get_queue_s()).powi(2);
                self.openness = (self.openness - factor * step_s / ADJUSTMENT_TIME_S).max(0.0);
            }
            let pause = Duration::from_secs_f64(PROBE_PAUSE_FACTOR * self.base_s);
            is_probe_due = has_new_period && commit.appended_at >= self.probed_until + pause;
        } else if self.standing_s > STANDING_TIME_S {
            (self.is_saturated, self.openness, is_probe_due) = (true, 0.0, true);
            (self.least_bytes, self.doubling_time_s) = (SATURATED_BYTES_MIN, DOUBLING_TIME_S);
        }
        self.probe =
            is_probe_due.then_some(Probe { last_append: None, least_delay_s: PATH_DELAY_MAX_S });
    }

    fn advance_probe(&mut self, now: Timestamp, commit: Commit, has_shrunk: bool) {
        let Some(probe) = &mut self.probe else { return };
        let forward_s = commit.forward_queue.as_secs_f64().min(FORWARD_BASE_MAX_S);
        probe.least_delay_s = probe.least_delay_s.min(commit.duration.as_secs_f64() + forward_s);
        if has_shrunk {
            probe.last_append.get_or_insert(now + REFILL_TIME / 2);
        }
        if probe.last_append.is_some_and(|time| time <= commit.appended_at) {
            (self.base_s, self.probed_until) = (probe.least_delay_s, now + REFILL_TIME);
            self.probe = None;
            tracing::debug!(
                base_ms = (1e3 * self.base_s) as u32,
                kb_per_s = (self.rate / 1e3) as u32,
                "probed a saturated lane"
            );
        }
    }

    fn compute_target_bytes(&self) -> f64 {
        let spare_s =
            (self.openness.powi(2) * OPEN_QUEUE_S).max(GAP_SHARE * self.gap_s + self.reply_queue_s);
        self.rate * (self.get_path_s().max(self.base_s + spare_s) + self.get_queue_s())
    }

    /// Returns the bytes per second that have committed since the last commit before the entry of `commit`.
    fn measure_rate(&mut self, now: Timestamp, commit: Commit) -> f64 {
        let is_before = |&(time, _): &(Timestamp, u64)| {
            time <= commit.appended_at && time + RATE_INTERVAL_MIN <= now
        };
        while self.commits.get(1).is_some_and(is_before) {
            self.commits.pop_front();
        }
        let (start, start_bytes) = self.commits[0];
        let end_bytes = self.commits[self.commits.len() - 1].1 + commit.byte_count as u64;
        self.commits.push_back((now, end_bytes));
        (end_bytes - start_bytes) as f64
            / now.duration_since(start).max(RATE_INTERVAL_MIN).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_US: u64 = 8000;

    /// Keeps a window full for 20 s, in front of a queue that serves `bytes_per_s` and then takes `path_ms`. Returns
    /// the share of that rate and the longest delay in milliseconds, of the second half.
    fn run_saturated_lane(bytes_per_s: f64, path_ms: u64) -> (f64, u64) {
        let mut window = CommitWindow::new(Timestamp(0), 0.0);
        let mut entries = VecDeque::<(Timestamp, u64, usize)>::new();
        let (mut served_us, mut total_bytes, mut delay_max_us) = (0, 0, 0);
        for now_us in (0..20_000_000).step_by(ROUND_US as usize) {
            let (now, count) =
                (Timestamp(now_us), entries.partition_point(|entry| entry.1 <= now_us));
            let committed = Vec::from_iter(entries.drain(..count));
            let uncommitted_bytes: usize = entries.iter().map(|entry| entry.2).sum();
            if let Some(&(appended_at, ..)) = committed.last() {
                let byte_count = committed.iter().map(|entry| entry.2).sum();
                let commit = Commit {
                    byte_count,
                    appended_at,
                    duration: now.duration_since(appended_at),
                    forward_queue: Duration::ZERO,
                    reply_queue: Duration::ZERO,
                    connection_lateness: Duration::from_micros(now_us - appended_at.0),
                    uncommitted_bytes,
                    has_other_traffic: false,
                    is_fleet_late: false,
                    shared_rates: window.get_saturated_rates(),
                    probe_index: now_us / PROBE_PERIOD.as_micros() as u64,
                };
                window.record_commit(now, commit);
                if now_us >= 10_000_000 {
                    total_bytes += byte_count;
                    delay_max_us = delay_max_us.max(now_us - appended_at.0);
                }
            }
            let round = Duration::from_micros(ROUND_US);
            let paced_bytes = window.get_pace(1, round) * round.as_secs_f64();
            let byte_count =
                (window.get_bytes(1) - uncommitted_bytes as f64).clamp(0.0, paced_bytes);
            served_us = served_us.max(now_us) + (1e6 * byte_count / bytes_per_s) as u64;
            entries.push_back((now, served_us + 1000 * path_ms, byte_count as usize));
        }
        (total_bytes as f64 / 10.0 / bytes_per_s, delay_max_us / 1000)
    }

    #[test]
    fn saturated_lane_is_busy_with_a_bounded_queue_at_any_rate_and_path() {
        for bytes_per_s in [1e6, 10e6, 100e6] {
            for path_ms in [2, 30, 80, 300] {
                let (share, delay_ms) = run_saturated_lane(bytes_per_s, path_ms);
                let case = format!(
                    "bytes_per_s={bytes_per_s} path_ms={path_ms} share={share:.2} delay_ms={delay_ms}"
                );
                println!("{case}");
                assert!(share >= 0.9 && delay_ms <= 3 * path_ms + 300, "{case}");
            }
        }
    }
}
