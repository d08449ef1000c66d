//! Whether this replica delays its tails.
//!
//! The lag counts from when the replica learned of a position, not from that position's round. After a stall
//! of the order, every replica is many rounds behind at once, and no other one would serve a tail sooner.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{Position, Timestamp};

/// Half of the 2 s that a subscriber may lag. The rest is for the order and for the failover.
const LAG_MAX: Duration = Duration::from_secs(1);
const SAMPLE_COUNT: u32 = 20;

#[derive(Clone, Copy)]
struct Sample {
    time: Timestamp,
    head: Position,
    released: Position,
}

#[derive(Default)]
pub(super) struct LagDetector {
    /// At ascending times. Only the first may be older than `LAG_MAX`.
    samples: VecDeque<Sample>,
}

impl LagDetector {
    /// If the head of `LAG_MAX` ago is above `released`, returns the position that was released then.
    pub fn detect_lag(
        &mut self,
        now: Timestamp,
        head: Position,
        released: Position,
    ) -> Option<Position> {
        if self.samples.back().is_none_or(|last| now >= last.time + LAG_MAX / SAMPLE_COUNT) {
            self.samples.push_back(Sample { time: now, head, released });
        }
        while self.samples.get(1).is_some_and(|second| now >= second.time + LAG_MAX) {
            self.samples.pop_front();
        }
        let oldest = self.samples[0];
        (now >= oldest.time + LAG_MAX && oldest.head > released).then_some(oldest.released)
    }
}
