//! The logical clock from which lane leaders take the round to close.
//!
//! It runs at the rate of the monotonic clock and jumps forward to follow its peers. It affects
//! latency only: the order is correct for any clock values.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{Outbox, Round, Stage, Timestamp};

/// Subtracted from each estimate of a one-way delay. With an overestimate, two clocks would advance
/// each other without bound.
const DELAY_MARGIN_US: u64 = 100;
/// Of more rounds that pass a stage at once, as after a start, only this many of the last are timed.
const TIMED_ROUND_COUNT_MAX: usize = 64;

#[derive(Clone, Debug)]
pub struct RoundClock {
    round_us: u64,
    /// The logical time was `origin_us` at `origin`.
    origin: Timestamp,
    origin_us: u64,
}

impl RoundClock {
    /// Creates a clock at which `round` has just ended.
    pub fn new(round_duration: Duration, round: Round, now: Timestamp) -> RoundClock {
        let round_us = round_duration.as_micros() as u64;
        RoundClock { round_us, origin: now, origin_us: round.0 * round_us }
    }

    /// Returns the logical time.
    pub fn read_us(&self, now: Timestamp) -> u64 {
        self.origin_us + now.duration_since(self.origin).as_micros() as u64
    }

    /// Returns the last round that has ended.
    pub fn get_ended_round(&self, now: Timestamp) -> Round {
        Round(self.read_us(now) / self.round_us)
    }

    /// Returns the time until `round` ends, or zero if it has.
    pub fn get_time_to_round_end(&self, now: Timestamp, round: Round) -> Duration {
        Duration::from_micros((round.0 * self.round_us).saturating_sub(self.read_us(now)))
    }

    /// Records the time since the end of each round after `rounds.start` and through `rounds.end`.
    pub fn record_ages(
        &self,
        now: Timestamp,
        stage: Stage,
        rounds: Range<Round>,
        outbox: &mut Outbox,
    ) {
        for round in (rounds.start.0..rounds.end.0).rev().take(TIMED_ROUND_COUNT_MAX) {
            let age_us =
                self.read_us(now).saturating_sub((round + 1).saturating_mul(self.round_us));
            outbox.record_stage(stage, Duration::from_micros(age_us), 1);
        }
    }

    /// Jumps to the end of `round` if that is ahead.
    pub fn advance_to_round(&mut self, now: Timestamp, round: Round) {
        self.follow_peer(now, round.0 * self.round_us, 0);
    }

    /// Jumps to a peer's time if that is ahead. `round_trip_us` is the shortest one ever measured.
    pub fn follow_peer(&mut self, now: Timestamp, peer_clock_us: u64, round_trip_us: u64) {
        let peer_now_us = peer_clock_us + (round_trip_us / 2).saturating_sub(DELAY_MARGIN_US);
        if peer_now_us > self.read_us(now) {
            (self.origin, self.origin_us) = (now, peer_now_us);
        }
    }
}
