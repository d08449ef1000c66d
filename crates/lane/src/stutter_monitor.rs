//! Detects a node that often stops for less than the failure timeout, as under CPU steal or throttling.
//!
//! Such stops cost less than a transfer of its lanes or clients would, so the node is only reported.
//! See `journal/stutter-status.md`.

use std::time::Duration;

use lanecast_protocol::{Degradation, DegradationCause, Timestamp};

use crate::peer_monitor::PeerMonitor;

/// A timer of an idle machine can be this late.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// The time constant of the moving average.
const AVERAGING_TIME_S: f64 = 1.0;
/// A node stutters while its share exceeds this, and three times the share of the median peer.
const OVERDUE_PERCENT_MAX: u8 = 15;

#[derive(Default)]
pub struct StutterMonitor {
    /// The recent share of the time for which a tick was overdue.
    overdue_share: f64,
    updated_at: Timestamp,
    stuttering_since: Option<Timestamp>,
}

impl StutterMonitor {
    /// Records a tick that was `lateness` late. No tick counts for more than the failure timeout, so one pause is
    /// no stutter.
    pub fn record_tick(&mut self, now: Timestamp, lateness: Duration, peers: &PeerMonitor) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        let overdue_time = lateness.saturating_sub(TIMER_SLACK).min(peers.get_timeout_min());
        self.overdue_share *= AVERAGING_TIME_S / (AVERAGING_TIME_S + elapsed.as_secs_f64());
        self.overdue_share += overdue_time.as_secs_f64() / AVERAGING_TIME_S;

        let reports = peers.iter_live_reports();
        let mut percents = Vec::from_iter(reports.map(|(_, report)| report.overdue_percent));
        percents.sort_unstable();
        let median_percent = percents.get(percents.len() / 2).copied().unwrap_or(0);
        let is_stuttering =
            self.get_overdue_percent() > OVERDUE_PERCENT_MAX.max(median_percent.saturating_mul(3));
        self.stuttering_since = is_stuttering.then(|| self.stuttering_since.unwrap_or(now));
    }

    pub fn get_overdue_percent(&self) -> u8 {
        (self.overdue_share * 100.0) as u8
    }

    /// Returns what the status shows while this node stutters.
    pub fn get_fault(&self) -> Option<Degradation> {
        let duration_ms = self.updated_at.duration_since(self.stuttering_since?).as_millis() as u64;
        Some(Degradation { cause: DegradationCause::Cpu, duration_ms, remaining_hold_off_ms: 0 })
    }
}
