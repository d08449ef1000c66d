//! The time base of one run.

use std::time::Duration;

use lanecast_transport::read_clock;

/// Microseconds since the origin of a [`RunClock`].
pub type RunTime = u32;

/// The time of something that has not happened. It is later than every other time.
pub const NEVER: RunTime = RunTime::MAX;
pub const MILLISECOND: RunTime = 1000;
pub const SECOND: RunTime = 1_000_000;

/// The machine's monotonic clock, relative to the start of a run so that a time fits in 32 bits.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    origin_us: u64,
}

impl RunClock {
    pub fn start() -> RunClock {
        RunClock { origin_us: read_clock().0 }
    }

    pub fn read_time(self) -> RunTime {
        self.to_run_time(read_clock().0)
    }

    /// Converts microseconds on the monotonic clock, as in trace and history files.
    pub fn to_run_time(self, monotonic_us: u64) -> RunTime {
        monotonic_us.saturating_sub(self.origin_us).min(u64::from(NEVER - 1)) as RunTime
    }

    pub fn to_monotonic_us(self, time: RunTime) -> u64 {
        self.origin_us + u64::from(time)
    }

    pub async fn sleep_until(self, time: RunTime) {
        let remaining_us = time.saturating_sub(self.read_time());
        tokio::time::sleep(Duration::from_micros(remaining_us.into())).await;
    }
}

pub fn convert_from_seconds(seconds: f64) -> RunTime {
    (seconds * f64::from(SECOND)) as RunTime
}

pub fn convert_to_milliseconds(time: RunTime) -> f64 {
    f64::from(time) / f64::from(MILLISECOND)
}

pub fn convert_to_seconds(time: RunTime) -> f64 {
    f64::from(time) / f64::from(SECOND)
}
