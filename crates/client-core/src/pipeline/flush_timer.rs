//! Decides when new calls leave the client.
//!
//! A call is sent at once if the pipeline is empty or was idle, or if its frame is large. Other
//! calls share a frame that is sent at the cutoff of the cluster's round, which the gateway reports
//! on request. Each such flush plans the next one, so that the next call need not wake the driver.

use std::time::Duration;

use lanecast_protocol::Timestamp;
use lanecast_timing::RoundCutoff;

/// A call is unlikely to share a frame if there was no flush for this many linger times.
const QUIET_LINGER_COUNT: u32 = 2;
/// The target number of frames that reach the gateway before its cutoff, per frame that misses it.
const ON_TIME_FRAME_COUNT: u64 = 8;

#[derive(Debug)]
pub(super) struct FlushTimer {
    linger: Duration,
    round_duration: Duration,
    cutoff: RoundCutoff,
    /// Set while calls wait for a flush, or are expected to.
    flush_time: Option<Timestamp>,
    /// The planned time of the last flush, until a `CutoffProbe` has carried it.
    probe_time: Option<Timestamp>,
    last_flush: Timestamp,
}

impl FlushTimer {
    pub fn new(linger: Duration, round_duration: Duration) -> FlushTimer {
        let cutoff = RoundCutoff::new(round_duration, ON_TIME_FRAME_COUNT);
        FlushTimer {
            linger,
            round_duration,
            cutoff,
            flush_time: None,
            probe_time: None,
            last_flush: Timestamp(0),
        }
    }

    pub fn get_flush_time(&self) -> Option<Timestamp> {
        self.flush_time
    }

    /// Returns whether the calls that are waiting must be flushed now.
    pub fn poll_flush(&mut self, now: Timestamp, may_wait: bool) -> bool {
        let is_quiet =
            self.flush_time.is_none() && now >= self.last_flush + self.linger * QUIET_LINGER_COUNT;
        if !may_wait || is_quiet {
            (self.flush_time, self.last_flush) = (None, now);
            return true;
        }
        let delay = self.cutoff.get_slack(now).unwrap_or(self.linger).min(self.linger);
        self.flush_time.get_or_insert(now + delay);
        self.probe_time = self.flush_time.take_if(|flush_time| *flush_time <= now);
        if self.probe_time.is_some() {
            self.last_flush = now;
            let earliest_time = now + self.round_duration / 2;
            self.flush_time = (self.cutoff.get_slack(earliest_time))
                .map(|slack| earliest_time + slack)
                .filter(|&flush_time| flush_time <= now + self.linger);
        }
        self.probe_time.is_some()
    }

    /// Drops the planned flush if it is due, or the next call may not wait for it. Requires that no call waits.
    pub fn cancel_unused_flush(&mut self, now: Timestamp, may_wait: bool) {
        self.flush_time.take_if(|flush_time| *flush_time <= now || !may_wait);
    }

    /// Returns the time of the last flush, if it was planned. A probe that states this time makes the
    /// cutoff allow for a timer that fires late.
    pub fn take_probe_time(&mut self) -> Option<Timestamp> {
        self.probe_time.take()
    }

    pub fn record_cutoff(&mut self, cutoff: Timestamp) {
        self.cutoff.record_sample(cutoff);
    }
}
