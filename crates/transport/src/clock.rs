//! The monotonic clock.

use lanecast_protocol::Timestamp;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_MONOTONIC`, whose values are comparable between the processes of one machine.
pub fn read_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Monotonic);
    Timestamp(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}
