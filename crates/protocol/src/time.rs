//! Monotonic time as a plain value, so that protocol logic can run in virtual time.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one process's monotonic clock, from an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the time elapsed since `earlier`, or zero if `earlier` is later than `self`.
    pub fn duration_since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// Returns the first later time that is `index / count` of `interval` past a multiple of `interval`, so
    /// that `count` periodic timers expire evenly apart. Requires `index < count`.
    pub fn find_next_phase(self, interval: Duration, index: u64, count: u64) -> Timestamp {
        let interval_us = interval.as_micros() as u64;
        let offset_us = interval_us - interval_us * index / count;
        Timestamp(self.0 + interval_us - (self.0 + offset_us) % interval_us)
    }
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0 + duration.as_micros() as u64)
    }
}
