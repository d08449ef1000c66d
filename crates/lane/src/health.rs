//! A lane node's own health: whether it is late, and when it may lead again.
//!
//! A node is late while any of its work waits longer than the threshold, which rises with the
//! lateness of the other nodes. It becomes degraded by being late for long, or by losing a lane to a
//! failover. It is healthy again once it has not been late for a hold-off, which grows with each
//! relapse. A pause of the process counts like any other lateness.

use std::time::Duration;

use lanecast_protocol::{Degradation, DegradationCause, NodeHealth, Timestamp};

use crate::estimators::WindowedMax;
use crate::peer_monitor::PeerMonitor;

/// A node is degraded once its late time, less one part in `LATE_TIME_DECAY` of all time, reaches this.
const LATE_TIME_MAX: Duration = Duration::from_millis(200);
const LATE_TIME_DECAY: u32 = 16;
/// The hold-off by the number of recent degradations. The first also applies to a new process.
const HOLD_OFFS_S: [u64; 6] = [3, 9, 27, 81, 243, 300];
/// One degradation is forgotten for each such time without any.
const FORGETTING_INTERVAL: Duration = Duration::from_secs(120);
/// A degraded node offers its lanes for this long after it was late. Later it is as good as any.
const TRANSFER_WINDOW: Duration = Duration::from_secs(1);

/// How long one kind of work has waited.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub lateness: Duration,
    pub cause: DegradationCause,
    /// Late time is weighted with the ratio of `lateness` to the threshold, up to this.
    pub weight_max: f64,
}

pub struct Health {
    lateness: WindowedMax<(Duration, DegradationCause)>,
    late_time: Duration,
    updated_at: Timestamp,
    last_late_time: Timestamp,
    /// The cause and the start of the current degradation.
    degradation: Option<(DegradationCause, Timestamp)>,
    /// The end of the last or the current hold-off.
    healthy_since: Timestamp,
    recent_degradation_count: usize,
    degradation_count: u64,
}

impl Health {
    pub fn new(now: Timestamp) -> Health {
        Health {
            lateness: WindowedMax::default(),
            late_time: Duration::ZERO,
            updated_at: now,
            last_late_time: now,
            degradation: None,
            healthy_since: now + Duration::from_secs(HOLD_OFFS_S[0]),
            recent_degradation_count: 0,
            degradation_count: 0,
        }
    }

    /// Forgets all lateness, and starts the hold-off of a new process.
    pub fn restart_record(&mut self, now: Timestamp) {
        *self = Health { degradation_count: self.degradation_count, ..Health::new(now) };
    }

    /// Records the samples of one tick, and whether followers have left this
    /// node since the last tick. Returns whether [`Health::is_degraded`] has changed.
    pub fn record_tick(
        &mut self,
        now: Timestamp,
        samples: &[Sample],
        was_deposed: bool,
        peers: &PeerMonitor,
    ) -> bool {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let was_degraded = self.is_degraded();
        let threshold = peers.get_lateness_threshold(was_degraded);
        let lateness = samples.iter().map(|sample| sample.lateness).max().unwrap_or_default();
        // A pause or a slow sync also delays the work that follows it, so the first cause counts.
        let recent_samples = samples.iter().map(|sample| (sample.lateness, sample.cause));
        let recent_samples = recent_samples
            .chain([self.lateness.get_max()].into_iter().filter(|peak| peak.0 > threshold));
        let causes =
            recent_samples.filter(|sample| 2 * sample.0 >= lateness).map(|sample| sample.1);
        self.lateness.record_sample(now, (lateness, causes.max().unwrap_or_default()));

        let weights = (samples.iter().filter(|sample| sample.lateness > threshold))
            .map(|sample| sample.lateness.div_duration_f64(threshold).min(sample.weight_max));
        // One pause is not enough: all nodes may have had it, and their reports are under way.
        let late_time = elapsed.mul_f64(weights.fold(0.0, f64::max)).min(LATE_TIME_MAX / 4);
        self.late_time = (self.late_time.saturating_sub(elapsed / LATE_TIME_DECAY) + late_time)
            .min(LATE_TIME_MAX);
        let is_late_for_long = self.late_time == LATE_TIME_MAX;
        if is_late_for_long || was_deposed || lateness > peers.get_lateness_threshold(false) {
            self.last_late_time = now;
        }
        if !was_degraded && (was_deposed || is_late_for_long) {
            self.start_degradation(now, peers);
        }
        if let Some((_, started_at)) = self.degradation {
            let index =
                if peers.are_many_degraded() { 0 } else { self.recent_degradation_count - 1 };
            self.healthy_since =
                (self.last_late_time + Duration::from_secs(HOLD_OFFS_S[index])).max(now);
            if now >= self.healthy_since {
                tracing::info!(degraded_time = ?now.duration_since(started_at), "node healthy again");
                // A relapse while the lanes return is noticed sooner than the first degradation.
                (self.degradation, self.late_time) = (None, LATE_TIME_MAX * 3 / 4);
            }
        }
        self.is_degraded() != was_degraded
    }

    fn start_degradation(&mut self, now: Timestamp, peers: &PeerMonitor) {
        let forgotten_count =
            now.duration_since(self.healthy_since).div_duration_f64(FORGETTING_INTERVAL) as usize;
        self.recent_degradation_count =
            (self.recent_degradation_count.saturating_sub(forgotten_count) + 1)
                .min(HOLD_OFFS_S.len());
        self.degradation_count += 1;
        // Only the network can have delayed a node that its followers left while it was on time.
        let (lateness, cause) = self.lateness.get_max();
        let is_explained = lateness > peers.get_timeout() / 2;
        let cause = if is_explained { cause } else { DegradationCause::Network };
        let hold_off_s = HOLD_OFFS_S[self.recent_degradation_count - 1];
        tracing::warn!(%cause, ?lateness, hold_off_s, "node degraded");
        self.degradation = Some((cause, now));
    }

    pub fn is_degraded(&self) -> bool {
        self.degradation.is_some()
    }

    /// Returns whether this node is to transfer its lanes. Among many degraded nodes that would only
    /// move the overload.
    pub fn is_shedding_lanes(&self, peers: &PeerMonitor) -> bool {
        self.is_degraded()
            && !peers.are_many_degraded()
            && self.updated_at < self.last_late_time + TRANSFER_WINDOW
    }

    /// Returns the highest lateness of about the last second.
    pub fn get_lateness(&self) -> Duration {
        self.lateness.get_max().0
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
            degradation,
            degradation_count: self.degradation_count,
            lateness_us: self.get_lateness().as_micros() as u64,
            failure_timeout_us: peers.get_timeout().as_micros() as u64,
        }
    }
}
