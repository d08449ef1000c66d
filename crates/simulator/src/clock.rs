//! A machine's monotonic clock, as a function of virtual time.

use std::time::Duration;

use lanecast_protocol::Timestamp;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The clock read `local_origin` at the virtual time `origin`.
    origin: Timestamp,
    local_origin: Timestamp,
    rate: f64,
}

impl Clock {
    pub fn new(now: Timestamp, local_now: Timestamp) -> Clock {
        Clock { origin: now, local_origin: local_now, rate: 1.0 }
    }

    pub fn read_time(&self, now: Timestamp) -> Timestamp {
        Timestamp(self.local_origin.0 + ((now.0 - self.origin.0) as f64 * self.rate) as u64)
    }

    pub fn set_rate(&mut self, now: Timestamp, rate: f64) {
        *self = Clock { origin: now, local_origin: self.read_time(now), rate };
    }

    pub fn step_forward(&mut self, step: Duration) {
        self.local_origin = self.local_origin + step;
    }

    /// Returns the virtual time at which the clock reaches `deadline`, unless it is stopped.
    pub fn convert_deadline(&self, now: Timestamp, deadline: Timestamp) -> Option<Timestamp> {
        let remaining_us = deadline.0.saturating_sub(self.read_time(now).0);
        (self.rate > 0.0).then(|| Timestamp(now.0 + (remaining_us as f64 / self.rate) as u64 + 1))
    }
}
