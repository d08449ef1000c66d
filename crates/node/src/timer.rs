//! A timer with microsecond resolution. Tokio's rounds up to the next millisecond, which would add
//! a fifth of a round to every acknowledgement.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use lanecast_protocol::Timestamp;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A deadline that is postponed by at most this much stays armed, which saves a system call.
const EARLY_EXPIRY_MAX: Duration = Duration::from_millis(2);

pub struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    armed_for: Option<Timestamp>,
}

impl Timer {
    /// Requires a tokio runtime.
    pub fn new() -> io::Result<Timer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        #[allow(unsafe_code)]
        // SAFETY: the `AsyncFd` owns the `OwnedFd`, which is never replaced or closed before it.
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Timer { descriptor, armed_for: None })
    }

    /// Waits until `deadline` on [`lanecast_transport::read_clock`], or up to `EARLY_EXPIRY_MAX`
    /// less, and without limit if it is `None`. Cancel-safe.
    pub async fn wait_until(&mut self, deadline: Option<Timestamp>) -> io::Result<()> {
        let Some(deadline) = deadline else { return std::future::pending().await };
        let is_armed = |time| (time..=time + EARLY_EXPIRY_MAX).contains(&deadline);
        if !self.armed_for.is_some_and(is_armed) {
            let it_value = Timespec {
                tv_sec: (deadline.0 / 1_000_000) as i64,
                tv_nsec: (deadline.0 % 1_000_000 * 1000).max(1) as i64,
            };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
            self.armed_for = Some(deadline);
        }
        // Setting the timer resets its expiration count, so the descriptor needs no read.
        self.descriptor.readable().await?.clear_ready();
        self.armed_for = None;
        Ok(())
    }
}
