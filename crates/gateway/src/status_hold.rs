//! Decides whether a round's statuses may wait for their results, so that both share a frame.
//!
//! A result is always sent at once, which would double the writes of a gateway with many small clients.
//! Their statuses therefore wait, but only while the replicas are prompt; see `journal/result-delay.md`.

use std::time::Duration;

use lanecast_protocol::{Position, Timestamp};

/// The sessions with the most statuses in a round get them without a wait.
pub const UNHELD_SESSION_COUNT: usize = 8;

pub struct StatusHold {
    duration_max: Duration,
    /// The end of the order in the last summary, and that summary's arrival, until its results arrive.
    awaited: Option<(Position, Timestamp)>,
    /// Whether the results of the previous summary arrived within `duration_max`.
    is_prompt: bool,
    /// Whether a status is waiting for the results of `awaited`.
    pub is_holding: bool,
}

impl StatusHold {
    pub fn new(round_duration: Duration) -> StatusHold {
        let duration_max = round_duration / 2;
        StatusHold { duration_max, awaited: None, is_prompt: false, is_holding: false }
    }

    pub fn record_summary(&mut self, now: Timestamp, order_end: Position, applied_end: Position) {
        self.is_prompt &= self.awaited.is_none();
        self.awaited = Some((order_end, now));
        self.record_results(now, applied_end);
    }

    pub fn record_results(&mut self, now: Timestamp, applied_end: Position) {
        if let Some((_, start)) = self.awaited.take_if(|(end, _)| *end <= applied_end) {
            (self.is_prompt, self.is_holding) = (now < start + self.duration_max, false);
        }
    }

    pub fn may_hold(&self, now: Timestamp) -> bool {
        self.is_prompt && self.awaited.is_some_and(|(_, start)| now < start + self.duration_max)
    }

    /// Returns when the held statuses must be sent without their results.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.awaited.filter(|_| self.is_holding).map(|(_, start)| start + self.duration_max)
    }
}
