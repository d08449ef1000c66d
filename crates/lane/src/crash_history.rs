//! How often a peer has crashed while it led. Its new process cannot know that, so the nodes that would
//! return its lanes extend its hold-off.

use std::time::Duration;

use lanecast_protocol::HealthReport;

use crate::health::{FORGETTING_INTERVAL, HOLD_OFFS_S};

/// So many recent crashes cost only the hold-off of any new process.
const TOLERATED_CRASH_COUNT: usize = 3;

#[derive(Default)]
pub struct CrashHistory {
    crash_count: usize,
}

impl CrashHistory {
    /// Records that the peer has sent `report` after `previous`.
    pub fn record_report(&mut self, previous: &HealthReport, report: &HealthReport) {
        let is_new_process =
            report.healthy_ms.is_none() && !report.is_degraded && report.led_lanes.is_empty();
        let leading_ms =
            previous.healthy_ms.unwrap_or(0).saturating_sub(self.get_return_delay_ms());
        if Duration::from_millis(leading_ms.into()) >= FORGETTING_INTERVAL {
            self.crash_count = 0;
        }
        if is_new_process && !previous.led_lanes.is_empty() {
            self.crash_count =
                (self.crash_count + 1).min(TOLERATED_CRASH_COUNT + HOLD_OFFS_S.len() - 1);
        }
    }

    /// Returns how long the peer must have been healthy before a lane returns to it.
    pub fn get_return_delay_ms(&self) -> u32 {
        let hold_off_s = HOLD_OFFS_S[self.crash_count.saturating_sub(TOLERATED_CRASH_COUNT)];
        1000 * (hold_off_s - HOLD_OFFS_S[0]) as u32
    }
}
