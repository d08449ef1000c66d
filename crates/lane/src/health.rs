//! A lane node's own health: whether it is late, and when it may lead again.
//!
//! A node is late while any of its work waits longer than the threshold, which rises with the
//! lateness of the other nodes. It becomes degraded once that has cost about as much as a change of
//! leader would, while it is late again and again, by losing a lane, or while it is disconnected. It is healthy
//! again after a hold-off, which grows with each recurrence and which lateness and input limits extend. A pause of the
//! process counts like any other lateness. No limit depends on how many peers are degraded.

use std::time::Duration;

use lanecast_protocol::{Degradation, DegradationCause, NodeHealth, Timestamp};

use crate::estimators::{RecurrenceDetector, WindowedMax};
use crate::peer_monitor::PeerMonitor;
use crate::stutter_monitor::StutterMonitor;

/// A node is degraded once the integral of its lateness less the threshold (a CUSUM) reaches the square of this, or
/// of the fleet's failure timeout if that is more. No sample counts for more, so the reports of peers that are equally late arrive first.
const EXCESS_MAX_S: f64 = 0.06;
/// The hold-off by the number of recent degradations. The first also applies to a new process.
pub const HOLD_OFFS_S: [u64; 6] = [3, 9, 27, 81, 243, 300];
/// Each late tick extends a hold-off by this, up to its full length. A node without its lanes has
/// little load, so it must be on time nearly always.
const HOLD_OFF_EXTENSION: Duration = Duration::from_millis(250);
/// One degradation is forgotten for each such time without any.
pub const FORGETTING_INTERVAL: Duration = Duration::from_secs(120);
/// A degraded node transfers its lanes at once while it is this many times as late as the fleet. Overload is
/// uneven at its onset, and a transfer would only move it.
pub const TRANSFER_LATENESS_FACTOR: u32 = 6;
/// The time constant of the mean lateness.
const AVERAGING_TIME_S: f64 = 4.0;

pub struct Health {
    mean_lateness_s: f64,
    lateness: WindowedMax<(Duration, DegradationCause)>,
    /// Also covers the lateness of its appends that their receivers may have caused.
    reported_lateness: WindowedMax<Duration>,
    /// As a share of the sum that degrades the node.
    excess_sum: f64,
    recurrence: RecurrenceDetector,
    updated_at: Timestamp,
    /// The cause and the start of the current degradation.
    degradation: Option<(DegradationCause, Timestamp)>,
    /// The end of the last or the current hold-off.
    healthy_since: Timestamp,
    /// The full length of the last hold-off.
    hold_off: Duration,
    recent_degradation_count: usize,
    degradation_count: u64,
    is_shedding_clients: bool,
    pub stutter: StutterMonitor,
}

impl Health {
    pub fn new(now: Timestamp) -> Health {
        Health {
            mean_lateness_s: 0.0,
            lateness: WindowedMax::default(),
            reported_lateness: WindowedMax::default(),
            excess_sum: 0.0,
            recurrence: RecurrenceDetector::default(),
            updated_at: now,
            degradation: None,
            healthy_since: now + Duration::from_secs(HOLD_OFFS_S[0]),
            hold_off: Duration::ZERO,
            recent_degradation_count: 0,
            degradation_count: 0,
            is_shedding_clients: false,
            stutter: StutterMonitor::default(),
        }
    }

    /// Forgets all lateness, and starts the hold-off of a new process.
    pub fn restart_record(&mut self, now: Timestamp) {
        *self = Health { degradation_count: self.degradation_count, ..Health::new(now) };
    }

    /// Records how long each kind of work has waited, and whether this node has lost a lane since
    /// the last tick. Returns whether [`Health::is_shedding_clients`] has changed.
    pub fn record_tick(
        &mut self,
        now: Timestamp,
        samples: &[(Duration, DegradationCause)],
        was_deposed: bool,
        is_impaired: bool,
        peers: &PeerMonitor,
    ) -> bool {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let threshold = peers.get_lateness_threshold(false);
        let lateness = samples.iter().map(|sample| sample.0).max().unwrap_or_default();
        // A pause or a slow sync also delays the work that follows it, so the first cause counts.
        let peak = Some(self.lateness.get_max()).filter(|peak| peak.0 > threshold);
        let large_samples = samples.iter().chain(&peak).filter(|sample| 2 * sample.0 >= lateness);
        let cause = large_samples.map(|sample| sample.1).max().unwrap_or_default();
        self.lateness.record_sample(now, (lateness, cause));
        // Slow senders and slow receivers look alike. If both report it, the fleet is late and no lane moves.
        self.reported_lateness.record_sample(now, lateness.max(peers.measure_shared_lateness()));
        // With these limits, one pause adds about a millisecond.
        let [sample_s, weight_s] =
            [lateness, elapsed].map(|time| time.as_secs_f64().min(EXCESS_MAX_S));
        self.mean_lateness_s += (sample_s - self.mean_lateness_s) * weight_s / AVERAGING_TIME_S;
        // Brief waits for the disk delay neither the gateway nor a leader's appends.
        let is_disk = |cause| matches!(cause, DegradationCause::Disk | DegradationCause::IdIndex);
        let is_event = samples.iter().any(|&(wait, cause)| wait > threshold && !is_disk(cause));
        self.recurrence.record_sample(now, is_event);

        let scale_s = peers.get_fleet_timeout().as_secs_f64().max(EXCESS_MAX_S);
        let excess = (lateness.as_secs_f64() - threshold.as_secs_f64()).min(scale_s) / scale_s;
        // One pause is not enough: all nodes may have had it.
        let increment = (excess * elapsed.as_secs_f64() / scale_s).min(0.25);
        self.excess_sum = (self.excess_sum + increment).clamp(0.0, 1.0);
        let is_late = self.excess_sum == 1.0 || self.is_often_late();
        if !self.is_degraded() && (was_deposed || is_impaired || is_late) {
            self.start_degradation(now, peers);
        }
        if let Some((_, started_at)) = self.degradation {
            if is_impaired || lateness > peers.get_lateness_threshold(true) {
                self.healthy_since = self.healthy_since + HOLD_OFF_EXTENSION;
            }
            self.healthy_since = self.healthy_since.clamp(now, now + self.hold_off);
            if now >= self.healthy_since {
                tracing::info!(degraded_time = ?now.duration_since(started_at), "node healthy again");
                self.degradation = None;
            }
        }
        let is_shedding_clients = (self.is_degraded() || peers.is_own_node_catching_up())
            && peers.has_better_gateways(self.get_mean_lateness());
        std::mem::replace(&mut self.is_shedding_clients, is_shedding_clients) != is_shedding_clients
    }

    fn start_degradation(&mut self, now: Timestamp, peers: &PeerMonitor) {
        let forgotten_count =
            now.duration_since(self.healthy_since).div_duration_f64(FORGETTING_INTERVAL) as usize;
        let previous_count = self.recent_degradation_count.saturating_sub(forgotten_count);
        // A degradation in an overloaded fleet says nothing about this node, so it is no relapse.
        let (index, count) = match peers.is_fleet_late() {
            true => (0, previous_count),
            false => (previous_count.min(HOLD_OFFS_S.len() - 1), previous_count + 1),
        };
        self.recent_degradation_count = count.min(HOLD_OFFS_S.len());
        self.degradation_count += 1;
        // Only the network can have delayed a node that its followers left while it was on time.
        let (lateness, cause) = self.lateness.get_max();
        let is_explained = lateness > peers.get_timeout_min() / 2;
        let cause = if is_explained { cause } else { DegradationCause::Network };
        let hold_off_s = HOLD_OFFS_S[index];
        tracing::warn!(%cause, ?lateness, hold_off_s, "node degraded");
        self.hold_off = Duration::from_secs(hold_off_s);
        (self.degradation, self.healthy_since) = (Some((cause, now)), now + self.hold_off);
    }

    pub fn is_degraded(&self) -> bool {
        self.degradation.is_some()
    }

    /// Returns whether the gateway of this node is to send its clients to another.
    pub fn is_shedding_clients(&self) -> bool {
        self.is_shedding_clients
    }

    /// Returns whether its lateness keeps exceeding the threshold, however briefly.
    pub fn is_often_late(&self) -> bool {
        self.recurrence.is_recurring()
    }

    /// Returns whether this node is so late that its followers may start a failover.
    pub fn is_severely_late(&self, peers: &PeerMonitor) -> bool {
        let lateness_max = (peers.get_fleet_lateness() * TRANSFER_LATENESS_FACTOR)
            .max(2 * peers.get_fleet_timeout() - peers.get_timeout_min());
        self.is_degraded() && self.get_lateness() > lateness_max
    }

    /// Returns the highest lateness of about the last second.
    pub fn get_lateness(&self) -> Duration {
        self.lateness.get_max().0
    }

    /// Returns what counts toward the fleet's lateness.
    pub fn get_reported_lateness(&self) -> Duration {
        self.reported_lateness.get_max()
    }

    pub fn get_mean_lateness(&self) -> Duration {
        Duration::from_secs_f64(self.mean_lateness_s)
    }

    /// Returns the time since the last hold-off ended, unless one is running.
    pub fn get_healthy_time(&self) -> Option<Duration> {
        (self.updated_at >= self.healthy_since)
            .then(|| self.updated_at.duration_since(self.healthy_since))
    }

    pub fn build_status(&self, peers: &PeerMonitor) -> NodeHealth {
        let degradation = self.degradation.map(|(cause, started_at)| Degradation {
            cause,
            duration_ms: self.updated_at.duration_since(started_at).as_millis() as u64,
            remaining_hold_off_ms: self.healthy_since.duration_since(self.updated_at).as_millis()
                as u64,
        });
        NodeHealth {
            degradation: degradation.or(self.stutter.get_fault()),
            degradation_count: self.degradation_count,
            lateness_us: self.get_lateness().as_micros() as u64,
            failure_timeout_us: peers.get_timeout().as_micros() as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClusterConfig, HealthReport, NodeConfig, NodeId, Role};

    use super::*;

    /// Starts a hold-off of 9 s at second 4. Returns the second in which it ends, if one of two peers is degraded
    /// and `lateness_ms` late in `slow_second`.
    fn find_hold_off_end(slow_second: Option<u64>, lateness_ms: u32) -> Option<u64> {
        let nodes = (1..=3).map(|id| NodeConfig {
            id: NodeId(id),
            roles: vec![Role::Lane],
            ..Default::default()
        });
        let config = ClusterConfig {
            nodes: nodes.collect(),
            regions: vec![String::new()],
            ..Default::default()
        };
        let mut health = Health::new(Timestamp(0));
        (0..20).find(|&second| {
            let mut peers = PeerMonitor::new(&config, Timestamp(0));
            peers.update_config(&config, &config.nodes[0]);
            let is_degraded = slow_second == Some(second);
            let lateness_us = if is_degraded { 1000 * lateness_ms } else { 0 };
            let report = HealthReport { is_degraded, lateness_us, ..Default::default() };
            peers.record_report(NodeId(2), report, Duration::ZERO);
            peers.update_limits(&Default::default());
            assert_eq!(peers.is_fleet_late(), lateness_us > 0);
            let was_deposed = [0, 4].contains(&second);
            health.record_tick(Timestamp(second * 1_000_000), &[], was_deposed, false, &peers);
            second >= 4 && !health.is_degraded()
        })
    }

    /// Returns whether 3 s of ticks degrade a node, if each `period_count`th is 35 ms late for `cause`.
    fn is_degraded_by_peaks(period_count: u64, cause: DegradationCause) -> bool {
        let peers = PeerMonitor::new(&ClusterConfig::default(), Timestamp(0));
        let mut health = Health::new(Timestamp(0));
        for tick in 1..=375 {
            let lateness = Duration::from_millis(if tick % period_count == 0 { 35 } else { 0 });
            health.record_tick(Timestamp(tick * 8000), &[(lateness, cause)], false, false, &peers);
        }
        health.is_degraded()
    }

    #[test]
    fn brief_lateness_degrades_only_if_it_recurs_often_and_is_not_the_disks() {
        assert!(is_degraded_by_peaks(30, DegradationCause::Cpu));
        assert!(!is_degraded_by_peaks(90, DegradationCause::Cpu));
        assert!(!is_degraded_by_peaks(30, DegradationCause::Disk));
    }

    #[test]
    fn second_degradation_triples_the_hold_off() {
        assert_eq!(find_hold_off_end(None, 0), Some(13));
    }

    #[test]
    fn degraded_peers_shorten_no_hold_off() {
        assert_eq!([0, 4, 5].map(|second| find_hold_off_end(Some(second), 0)), [Some(13); 3]);
    }

    #[test]
    fn degradation_in_a_slow_fleet_is_no_relapse() {
        assert_eq!(find_hold_off_end(Some(4), 100), Some(7));
        assert_eq!(find_hold_off_end(Some(0), 100), Some(7));
    }

    #[test]
    fn hold_off_outlasts_a_moment_in_which_the_fleet_is_slow() {
        let second = find_hold_off_end(Some(5), 100);
        assert_eq!(second, Some(13), "the hold-off has ended in second={second:?}");
    }
}
