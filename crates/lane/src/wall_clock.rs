//! The wall-clock time that a leader writes into its batches: the median of the lane nodes' clocks,
//! which their health reports carry.
//!
//! Commit times never decrease, so one time that is far ahead would freeze them. No time is therefore
//! taken from one clock alone, unless one node holds all lanes. A node that hears no peer compares its
//! wall clock with the last median, continued on its monotonic clock.
//!
//! Without a time, a batch would have the commit time of the batch before it. A leader therefore admits
//! nothing before its first median, and closes no round just after a pause. See `journal/commit-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{ClockReply, ClusterConfig, CommitTime, NodeId, Role, Timestamp};

use crate::gap_detector::{GAP_MIN, GapCause, GapDetector};

/// This also bounds the error that a wrong monotonic clock adds to a reading.
const READING_AGE_MAX: Duration = Duration::from_secs(2);

/// A delayed report makes the median early, so a local clock that is at most this far ahead of it is used.
const LOCAL_LEAD_MAX_MS: u64 = 2000;
/// A further lead is accepted as far as the reports are late on the round clock, up to this.
const REPORT_DELAY_MAX: Duration = Duration::from_secs(60);
/// After a gap this long on the round clock, the delay of a report proves nothing for as long: the process
/// may have been paused, or its clocks may have jumped.
const SETTLING_TIME: Duration = GAP_MIN;
/// After a forward jump, a wall clock that is this near to the continued median counts as corrected.
const CORRECTION_ERROR_MAX_MS: u64 = 100;
/// Exceeds the jitter of two clocks that are equally far from their midpoint.
const MIDPOINT_MARGIN_MS: u64 = 20;
/// With so few peers, the loss of one leaves two clocks, and their monotonic clocks must break a tie.
const PROBED_PEER_COUNT_MAX: usize = 2;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A wall clock showed `unix_ms` at `time`.
#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    unix_ms: u64,
}

impl Reading {
    fn extrapolate_unix_ms(self, now: Timestamp) -> Option<u64> {
        (now.duration_since(self.time) <= READING_AGE_MAX).then(|| self.add_age(now))
    }

    fn add_age(self, now: Timestamp) -> u64 {
        self.unix_ms.saturating_add(now.duration_since(self.time).as_millis() as u64)
    }
}

/// The wall clock has jumped ahead of the monotonic clock. It was stepped, or the machine was suspended.
#[derive(Clone, Copy)]
struct ForwardJump {
    /// When the wait for reports started: at the jump, and again at the sync of the round clock.
    time: Timestamp,
    /// Whether the round clock has since followed that of another machine, and so includes a suspension.
    is_round_clock_synced: bool,
    /// The least distance since then of an aggregator's wall clock from the last median, continued on the
    /// round clock. It includes a suspension that the round clock lacks.
    aggregator_error_ms: u64,
}

#[derive(Default)]
pub struct WallClock {
    pub gaps: GapDetector,
    /// The last jump, until there is a time again.
    forward_jump: Option<ForwardJump>,
    /// `local_unix_ms` at the last `update_estimate`.
    previous_local_unix_ms: u64,
    /// The part of the monotonic clock's gaps since the last median that the wall clock has not confirmed.
    monotonic_step_ms: u64,
    next_probe: Timestamp,
    /// This machine's clock, which the driver sets before each step.
    pub local_unix_ms: u64,
    /// Each reading, and the delay of its report that it does not include.
    peer_readings: BTreeMap<NodeId, (Reading, Duration)>,
    /// The round clock at the last `update_estimate`, and at the end of its last gap.
    clock_us: u64,
    gap_end_us: u64,
    estimate: Option<Reading>,
    /// The last estimate from current readings, and the round clock at that time.
    last_median: Option<(Reading, u64)>,
    /// How far the estimate was ahead of the last median.
    estimate_lead_ms: u64,
    /// The time halfway between the median and the only peer's later clock. It continues on the monotonic
    /// clock while it lies between them, and so shows which of the two has moved away.
    midpoint: Option<Reading>,
    /// How far each clock was ahead of the last median for which it had a reading.
    local_error_ms: i128,
    peer_errors_ms: BTreeMap<NodeId, i128>,
}

impl WallClock {
    /// Returns the time at the last `update_estimate`.
    pub fn get_time(&self) -> Option<CommitTime> {
        CommitTime::from_unix_ms(self.estimate?.unix_ms)
    }

    /// Returns the time at the last `update_estimate`, or this machine's if there was none.
    pub fn get_unix_ms(&self) -> u64 {
        self.estimate.map_or(self.local_unix_ms, |estimate| estimate.unix_ms)
    }

    /// Returns whether this process has had a time. From then on, it lacks one only while it `is_waiting`.
    pub fn is_initialized(&self) -> bool {
        self.last_median.is_some()
    }

    /// Returns whether there is no time until other nodes' clocks explain a pause or a clock jump.
    pub fn is_waiting(&self) -> bool {
        self.estimate.is_none() && (self.is_initialized() || self.is_settling())
    }

    /// Returns whether reports that were sent after the last pause or clock jump may still be under way.
    fn is_settling(&self) -> bool {
        Duration::from_micros(self.clock_us - self.gap_end_us) < SETTLING_TIME
    }

    /// Records that the clock of `peer` showed `unix_ms` about `one_way_delay` ago, or `extra_delay` earlier
    /// still according to the round clock.
    pub fn record_reading(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        unix_ms: u64,
        one_way_delay: Duration,
        extra_delay: Duration,
    ) {
        let unix_ms = unix_ms.saturating_add(one_way_delay.as_millis() as u64);
        self.peer_readings.insert(peer, (Reading { time: now, unix_ms }, extra_delay));
    }

    /// Records that the round clock has followed `reply`, which is from another node.
    pub fn record_round_clock_sync(&mut self, reply: &ClockReply) {
        let Some(jump) = self.forward_jump.as_mut().filter(|jump| reply.sent_at >= jump.time)
        else {
            return;
        };
        if !jump.is_round_clock_synced {
            // The machine may have started after the suspension, so its report gets time to arrive too.
            (jump.time, jump.is_round_clock_synced) = (reply.sent_at, true);
            self.peer_readings.clear();
        }
        if let Some((median, clock_us)) = self.last_median {
            let elapsed_ms = reply.clock_us.saturating_sub(clock_us) / 1000;
            let expected_ms =
                median.unix_ms.saturating_add(elapsed_ms).saturating_sub(self.monotonic_step_ms);
            jump.aggregator_error_ms =
                jump.aggregator_error_ms.min(reply.unix_ms.abs_diff(expected_ms));
        }
    }

    /// Returns the peers whose monotonic clocks are due to be read.
    pub fn poll_probes(&mut self, now: Timestamp) -> Vec<NodeId> {
        if now < self.next_probe || self.is_settling() && !self.gaps.has_gap() {
            return Vec::new();
        }
        self.next_probe = now + PROBE_INTERVAL;
        let peers = Vec::from_iter(self.iter_current_peers(now));
        if peers.len() <= PROBED_PEER_COUNT_MAX { peers } else { Vec::new() }
    }

    fn iter_current_peers(&self, now: Timestamp) -> impl Iterator<Item = NodeId> {
        let readings = self.peer_readings.iter();
        readings.filter_map(move |(&peer, (reading, _))| {
            reading.extrapolate_unix_ms(now).and(Some(peer))
        })
    }

    /// `clock_us` is the time on the round clock, which never decreases.
    pub fn update_estimate(&mut self, now: Timestamp, clock_us: u64, config: &ClusterConfig) {
        let elapsed_us = clock_us - std::mem::replace(&mut self.clock_us, clock_us);
        if Duration::from_micros(elapsed_us) >= SETTLING_TIME {
            self.gap_end_us = clock_us;
        }
        self.detect_jumps(now);
        if self.has_gap_since_median() && self.may_have_paused(now) {
            self.discard_late_readings();
        }
        let mut unix_ms = self.compute_estimate(now, config);
        if unix_ms.is_none() && !self.is_initialized() && !self.is_settling() {
            unix_ms = has_single_holder(config).then_some(self.local_unix_ms);
        }
        match unix_ms {
            Some(median_ms) => {
                let (median_ms, estimate_ms) = self.compare_only_peer(now, median_ms);
                self.record_median(Reading { time: now, unix_ms: median_ms });
                self.estimate_lead_ms = estimate_ms - median_ms;
                unix_ms = Some(estimate_ms);
            }
            None if self.can_extrapolate(now) => unix_ms = self.extrapolate_median(now),
            None => {}
        }
        self.forward_jump.take_if(|_| unix_ms.is_some());
        self.estimate = unix_ms.map(|unix_ms| Reading { time: now, unix_ms });
    }

    /// Returns the median to record and the time to write. The latter is the clock of the only peer that is
    /// heard, if that is up to `LOCAL_LEAD_MAX_MS` ahead of `median_ms`. Beyond that lead, the peer's clock
    /// is taken only if the median has fallen behind, so repeated small steps of the peer do not accumulate.
    fn compare_only_peer(&mut self, now: Timestamp, median_ms: u64) -> (u64, u64) {
        let midpoint = self.midpoint.take();
        let Some((reading, delay)) = self.find_only_peer_reading(now) else {
            return (median_ms, median_ms);
        };
        let (later_ms, peer_ms) =
            (median_ms.max(reading.add_age(now)), reading.add_age(now + delay));
        self.midpoint = midpoint.filter(|midpoint| {
            median_ms < midpoint.add_age(now) && midpoint.add_age(now) < peer_ms
        });
        if peer_ms <= median_ms.saturating_add(LOCAL_LEAD_MAX_MS) {
            self.midpoint
                .get_or_insert(Reading { time: now, unix_ms: median_ms.midpoint(peer_ms) });
            return (median_ms, later_ms);
        }
        let is_median_behind = self.midpoint.is_some_and(|midpoint| {
            let midpoint_ms = midpoint.add_age(now);
            peer_ms - midpoint_ms <= LOCAL_LEAD_MAX_MS
                && peer_ms - midpoint_ms + MIDPOINT_MARGIN_MS < midpoint_ms - median_ms
        });
        if is_median_behind { (later_ms, later_ms) } else { (median_ms, median_ms) }
    }

    fn find_only_peer_reading(&self, now: Timestamp) -> Option<(Reading, Duration)> {
        let mut peers = self.iter_current_peers(now);
        peers.next().filter(|_| peers.next().is_none()).map(|peer| self.peer_readings[&peer])
    }

    /// After a suspension, neither the age of a reading nor its delay includes the suspended time. Readings
    /// are therefore discarded until the round clock is correct, or the queued reports have been read.
    fn detect_jumps(&mut self, now: Timestamp) {
        let elapsed_ms = self.gaps.record_tick(now).as_millis() as u64;
        let previous_ms = std::mem::replace(&mut self.previous_local_unix_ms, self.local_unix_ms);
        // A wall clock that has decreased is wrong itself, and so shows no step of the monotonic clock.
        if Duration::from_millis(elapsed_ms) >= GAP_MIN
            && let Some(wall_elapsed_ms) = self.local_unix_ms.checked_sub(previous_ms)
        {
            self.monotonic_step_ms += elapsed_ms.saturating_sub(wall_elapsed_ms);
        }
        if self.is_initialized()
            && self.local_unix_ms.saturating_sub(previous_ms) > elapsed_ms + LOCAL_LEAD_MAX_MS
        {
            self.forward_jump = Some(ForwardJump {
                time: now,
                is_round_clock_synced: false,
                aggregator_error_ms: u64::MAX,
            });
        }
        if (self.forward_jump)
            .is_some_and(|jump| !jump.is_round_clock_synced && now < jump.time + SETTLING_TIME)
        {
            self.peer_readings.clear();
        }
    }

    /// Returns whether no peer is heard, and none is expected to be.
    fn can_extrapolate(&self, now: Timestamp) -> bool {
        !self.is_settling()
            && self.iter_current_peers(now).next().is_none()
            && self.forward_jump.is_none_or(|jump| now >= jump.time + SETTLING_TIME)
    }

    fn has_gap_since_median(&self) -> bool {
        self.last_median.is_some_and(|(_, clock_us)| self.gap_end_us > clock_us)
    }

    /// Returns false after a step of only the round clock, or a proven step of only the monotonic clock.
    fn may_have_paused(&self, now: Timestamp) -> bool {
        self.last_median.is_some_and(|(median, _)| {
            let previous_ms = i128::from(median.unix_ms) + self.local_error_ms;
            previous_ms.abs_diff(self.local_unix_ms.into()) > LOCAL_LEAD_MAX_MS.into()
                || median.extrapolate_unix_ms(now).is_none()
                    && self.gaps.find_cause() != Some(GapCause::ClockStep)
        })
    }

    /// The first median after a gap selects the clock to follow, and a report that was queued during a pause
    /// can confirm a wrong one.
    fn discard_late_readings(&mut self) {
        let delay_max = if self.is_settling() { Duration::MAX } else { REPORT_DELAY_MAX };
        let late_delays = Duration::from_millis(LOCAL_LEAD_MAX_MS)..=delay_max;
        self.peer_readings.retain(|_, (_, delay)| !late_delays.contains(delay));
    }

    fn record_median(&mut self, median: Reading) {
        self.last_median = Some((median, self.clock_us));
        self.gaps.reset_baselines(median.time);
        self.monotonic_step_ms = 0;
        let compute_error_ms = |unix_ms| i128::from(unix_ms) - i128::from(median.unix_ms);
        self.local_error_ms = compute_error_ms(self.local_unix_ms);
        for (&peer, (reading, _)) in &self.peer_readings {
            if let Some(unix_ms) = reading.extrapolate_unix_ms(median.time) {
                self.peer_errors_ms.insert(peer, compute_error_ms(unix_ms));
            }
        }
    }

    /// Returns the local clock less its error at the last median, if one clock was wrong then and the
    /// differences between the clocks are unchanged, given report delays of up to `delay_max`. A step of
    /// the local clock would have changed them, and a pause would not.
    fn find_corrected_unix_ms(&self, now: Timestamp, delay_max: Duration) -> Option<u64> {
        let tolerance_ms = i128::from(LOCAL_LEAD_MAX_MS);
        let corrected_ms = i128::from(self.local_unix_ms) - self.local_error_ms;
        let mut has_wrong_clock = self.local_error_ms.abs() > tolerance_ms;
        for (peer, &(reading, delay)) in &self.peer_readings {
            let Some(unix_ms) = reading.extrapolate_unix_ms(now) else { continue };
            let error_ms = *self.peer_errors_ms.get(peer)?;
            let lead_ms = corrected_ms - (i128::from(unix_ms) - error_ms);
            let lead_max_ms = tolerance_ms + delay.min(delay_max).as_millis() as i128;
            if !(-tolerance_ms..=lead_max_ms).contains(&lead_ms) {
                return None;
            }
            has_wrong_clock |= error_ms.abs() > tolerance_ms;
        }
        u64::try_from(corrected_ms).ok().filter(|_| has_wrong_clock)
    }

    /// Continues the last estimate on the monotonic clock, less its steps. The wall clock raises the result as
    /// far as the round clock confirms. Returns `None` while a forward jump may have been a suspension.
    fn extrapolate_median(&mut self, now: Timestamp) -> Option<u64> {
        let (median, clock_us) = self.last_median?;
        let round_unix_ms = median.unix_ms.saturating_add((self.clock_us - clock_us) / 1000);
        if self.gaps.find_cause() == Some(GapCause::Pause) || self.is_local_time(round_unix_ms) {
            self.monotonic_step_ms = 0;
        }
        let [unix_ms, round_unix_ms] = [median.add_age(now), round_unix_ms]
            .map(|time| time.saturating_sub(self.monotonic_step_ms));
        if self.forward_jump.is_some_and(|jump| !jump.is_round_clock_synced)
            && !self.is_local_time(unix_ms)
        {
            return None;
        }
        let local_unix_ms = self.select_local_unix_ms(round_unix_ms);
        let is_confirmed = local_unix_ms <= round_unix_ms.saturating_add(LOCAL_LEAD_MAX_MS);
        // Aggregators whose wall clocks have jumped too may have been suspended, or have started since.
        let lead_ms = local_unix_ms.saturating_sub(round_unix_ms);
        if !is_confirmed
            && self.forward_jump.is_some_and(|jump| jump.aggregator_error_ms > lead_ms / 2)
        {
            return None;
        }
        let unix_ms = unix_ms.saturating_add(self.estimate_lead_ms);
        Some(if is_confirmed { unix_ms.max(local_unix_ms) } else { unix_ms })
    }

    /// Returns the local clock less its error at the last median.
    fn subtract_local_error(&self) -> u64 {
        u64::try_from(i128::from(self.local_unix_ms) - self.local_error_ms).unwrap_or(0)
    }

    /// The wall clock either has its error at the last median, or has been corrected since. Returns the
    /// resulting time that is nearer to `expected_ms`.
    fn select_local_unix_ms(&self, expected_ms: u64) -> u64 {
        let compute_distance = |time: &u64| time.abs_diff(expected_ms);
        std::cmp::min_by_key(self.local_unix_ms, self.subtract_local_error(), compute_distance)
    }

    fn is_local_time(&self, unix_ms: u64) -> bool {
        self.select_local_unix_ms(unix_ms).abs_diff(unix_ms) <= CORRECTION_ERROR_MAX_MS
    }

    /// Returns the current readings. A report's delay of up to `LOCAL_LEAD_MAX_MS` is added, as far as
    /// both local clocks have advanced since the last median.
    fn iter_peer_times(&self, now: Timestamp) -> impl Iterator<Item = u64> {
        let continued_ms = self.last_median.map_or(0, |(median, _)| median.add_age(now));
        let expected_ms = continued_ms.min(self.subtract_local_error());
        self.peer_readings.values().filter_map(move |(reading, delay)| {
            let unix_ms = reading.extrapolate_unix_ms(now)?;
            let delay_ms = Some(delay.as_millis() as u64).filter(|&ms| ms <= LOCAL_LEAD_MAX_MS);
            Some(expected_ms.clamp(unix_ms, unix_ms.saturating_add(delay_ms.unwrap_or(0))))
        })
    }

    /// Of two middle clocks, it takes the one nearer to the last estimate, or else the earlier one.
    fn compute_estimate(&self, now: Timestamp, config: &ClusterConfig) -> Option<u64> {
        let mut times: Vec<u64> = self.iter_peer_times(now).chain([self.local_unix_ms]).collect();
        let mut lane_nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
        if times.len() == 1 && lane_nodes.nth(1).is_some() {
            return None;
        }
        times.sort_unstable();
        let (lower, upper) = (times[(times.len() - 1) / 2], times[times.len() / 2]);
        // A gap may have been a step of the monotonic clock, so the time is then only known to be later.
        let has_gap = self.has_gap_since_median();
        let mut previous = self.last_median.map(|(median, _)| {
            let old_unix_ms = if has_gap { median.unix_ms } else { median.add_age(now) };
            median.extrapolate_unix_ms(now).unwrap_or(old_unix_ms)
        });
        if has_gap && times.len().is_multiple_of(2) {
            if let Some(unix_ms) = self.find_corrected_unix_ms(now, Duration::ZERO) {
                previous = Some(unix_ms);
            } else if self.is_settling()
                && self.find_corrected_unix_ms(now, Duration::MAX).is_some()
            {
                return None;
            } else if upper - lower <= LOCAL_LEAD_MAX_MS {
                previous = self.last_median.map(|(median, _)| median.add_age(now));
            } else if self.is_gap_a_pause(now, lower, upper)? {
                previous = Some(upper);
            }
        }
        let is_upper_nearer =
            previous.is_some_and(|time| time.abs_diff(upper) < time.abs_diff(lower));
        let median = if is_upper_nearer { upper } else { lower };
        if self.local_unix_ms <= median.saturating_add(LOCAL_LEAD_MAX_MS) {
            Some(median.max(self.local_unix_ms))
        } else if self.is_settling() {
            (!self.is_lead_explained(now, Duration::MAX)).then_some(median)
        } else if self.is_lead_explained(now, REPORT_DELAY_MAX) {
            Some(self.local_unix_ms)
        } else {
            Some(median)
        }
    }

    /// Returns whether the monotonic clock confirms `upper_unix_ms`, and both local clocks have not stepped
    /// together. Returns `None` while a peer's monotonic clock is still to decide that.
    fn is_gap_a_pause(
        &self,
        now: Timestamp,
        lower_unix_ms: u64,
        upper_unix_ms: u64,
    ) -> Option<bool> {
        let (median, _) = self.last_median?;
        let is_near = |first_ms: u64, second_ms| first_ms.abs_diff(second_ms) <= LOCAL_LEAD_MAX_MS;
        if !is_near(upper_unix_ms, median.add_age(now)) {
            return Some(false);
        }
        // A correct clock stands still across a step of the local clocks.
        let unix_ms_without_gap =
            median.unix_ms.saturating_add((self.clock_us - self.gap_end_us) / 1000);
        if !is_near(lower_unix_ms, unix_ms_without_gap) {
            return Some(true);
        }
        match self.gaps.find_cause() {
            _ if !self.gaps.has_gap() => Some(false),
            _ if self.local_unix_ms <= lower_unix_ms => Some(true),
            None if self.iter_current_peers(now).any(|peer| self.gaps.has_baseline(peer)) => None,
            cause => Some(cause == Some(GapCause::Pause)),
        }
    }

    /// Returns whether the local clock agrees with every reading, given report delays of up to `delay_max`.
    fn is_lead_explained(&self, now: Timestamp, delay_max: Duration) -> bool {
        self.peer_readings.values().all(|&(reading, delay)| {
            let lead_max_ms = LOCAL_LEAD_MAX_MS + delay.min(delay_max).as_millis() as u64;
            let unix_ms = reading.extrapolate_unix_ms(now);
            unix_ms.is_none_or(|unix_ms| self.local_unix_ms <= unix_ms.saturating_add(lead_max_ms))
        })
    }
}

/// Returns whether one node is the only member of all lanes, so that the order needs no other lane node.
fn has_single_holder(config: &ClusterConfig) -> bool {
    let mut members = config.lanes.iter().flat_map(|lane| &lane.members);
    members.next().is_some_and(|first| members.all(|member| member == first))
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::NodeConfig;

    use super::*;

    /// The node is paused from second 2 to second 14, and then reads the queued reports one at a time.
    #[test]
    fn queued_reports_confirm_no_clock_that_stepped_back_during_a_pause() {
        const ORIGIN_MS: u64 = 1_800_000_000_000;
        let node = NodeConfig { roles: vec![Role::Lane], ..Default::default() };
        let config = ClusterConfig { nodes: vec![node; 3], ..Default::default() };
        for (local_step_ms, peer_step_ms) in [(5000, 0), (9000, 0), (0, 5000), (0, 7000)] {
            let mut clock = WallClock::default();
            for report_ms in (0..=14_000).step_by(100) {
                let is_queued = report_ms > 2000;
                let now_ms = if is_queued { 14_000 } else { report_ms };
                let now = Timestamp::default() + Duration::from_millis(now_ms);
                clock.local_unix_ms = ORIGIN_MS + now_ms - u64::from(is_queued) * local_step_ms;
                let peer_ms = ORIGIN_MS + report_ms - u64::from(is_queued) * peer_step_ms;
                let delay = Duration::from_millis(now_ms - report_ms);
                clock.record_reading(now, NodeId(1), peer_ms, Duration::ZERO, delay);
                clock.update_estimate(now, now_ms * 1000, &config);
            }
            let expected = CommitTime::from_unix_ms(ORIGIN_MS + 14_000);
            assert_eq!(
                clock.get_time(),
                expected,
                "local_step_ms={local_step_ms} peer_step_ms={peer_step_ms}"
            );
        }
    }

    /// One of two clocks steps back by less than `LOCAL_LEAD_MAX_MS` at `step_time_ms`. The node is paused from
    /// second 2 to `end_ms`, and then ticks after every tenth queued report.
    #[test]
    fn queued_reports_select_no_slightly_slow_clock() {
        const ORIGIN_MS: u64 = 1_800_000_000_000;
        let node = NodeConfig { roles: vec![Role::Lane], ..Default::default() };
        let config = ClusterConfig { nodes: vec![node; 3], ..Default::default() };
        let schedules = [2900, 3300, 5000, 14_000].map(|end_ms| [(1000, end_ms), (2100, end_ms)]);
        for (local_step_ms, peer_step_ms) in [(500, 0), (1500, 0), (0, 500), (0, 1500)] {
            for &(step_time_ms, end_ms) in schedules.as_flattened() {
                println!("local_step_ms={local_step_ms} peer_step_ms={peer_step_ms}");
                println!("step_time_ms={step_time_ms} end_ms={end_ms}");
                let mut clock = WallClock::default();
                for report_ms in (0..=end_ms).step_by(100) {
                    let now_ms = if report_ms > 2000 { end_ms } else { report_ms };
                    let now = Timestamp::default() + Duration::from_millis(now_ms);
                    let step_count = u64::from(report_ms >= step_time_ms);
                    clock.local_unix_ms = ORIGIN_MS + now_ms - step_count * local_step_ms;
                    let peer_ms = ORIGIN_MS + report_ms - step_count * peer_step_ms;
                    let delay = Duration::from_millis(now_ms - report_ms);
                    clock.record_reading(now, NodeId(1), peer_ms, Duration::ZERO, delay);
                    if !delay.is_zero() && report_ms % 1000 != 200 {
                        continue;
                    }
                    clock.update_estimate(now, now_ms * 1000, &config);
                    if delay.is_zero() || step_time_ms < 2000 && !clock.is_waiting() {
                        assert_eq!(clock.get_time(), CommitTime::from_unix_ms(ORIGIN_MS + now_ms));
                    }
                }
            }
        }
    }

    /// The node starts with one of two clocks wrong by `initial_error_ms`. From second 3, that error grows by
    /// `step_ms` per report, to 5 s. Either the local clock is behind, or the peer's is ahead.
    #[test]
    fn diverging_clock_is_not_followed_after_a_start() {
        const ORIGIN_MS: u64 = 1_800_000_000_000;
        let node = NodeConfig { roles: vec![Role::Lane], ..Default::default() };
        let config = ClusterConfig { nodes: vec![node; 3], ..Default::default() };
        let schedules = [0, 300, 1500, 1950].map(|ms| [1, 70, 600, 5000].map(|step| (ms, step)));
        for (is_local_wrong, delay_ms) in [(true, 0), (false, 0), (true, 300), (false, 300)] {
            for &(initial_error_ms, step_ms) in schedules.as_flattened() {
                println!("is_local_wrong={is_local_wrong} delay_ms={delay_ms}");
                println!("initial_error_ms={initial_error_ms} step_ms={step_ms}");
                let mut clock = WallClock::default();
                for report_index in 0..5100_u64 {
                    let now_ms = 100 * report_index;
                    let now = Timestamp::default() + Duration::from_millis(now_ms);
                    let growth_ms = step_ms * report_index.saturating_sub(30);
                    let error_ms = (initial_error_ms + growth_ms).min(5000);
                    let (lag_ms, lead_ms) =
                        if is_local_wrong { (error_ms, 0) } else { (0, error_ms) };
                    let true_ms = ORIGIN_MS + now_ms;
                    clock.local_unix_ms = true_ms - lag_ms;
                    let (peer_ms, delay) =
                        (true_ms + lead_ms - delay_ms, Duration::from_millis(delay_ms));
                    clock.record_reading(now, NodeId(1), peer_ms, Duration::ZERO, delay);
                    clock.update_estimate(now, now_ms * 1000, &config);
                    let lead_max_ms = if lead_ms <= LOCAL_LEAD_MAX_MS { lead_ms } else { 0 };
                    let (unix_ms, expected) =
                        (clock.get_unix_ms(), true_ms - delay_ms..=true_ms + lead_max_ms);
                    assert!(expected.contains(&unix_ms), "unix_ms={unix_ms} expected={expected:?}");
                }
            }
        }
    }
}
