//! Decides whether a round's statuses may wait for their results, so that both share a frame.
//!
//! Sending each answer at once would double the writes of a gateway with many small clients, so those get
//! one frame per round. While the replicas are prompt, it leaves when the results arrive. Otherwise it
//! leaves with the summary, and has the results that have arrived by then. See `journal/result-delay.md`.

use std::time::Duration;

use lanecast_protocol::{Position, Timestamp};

/// The sessions with the most statuses in a round get each answer at once.
pub const UNHELD_SESSION_COUNT: usize = 4;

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
