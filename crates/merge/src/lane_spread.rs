//! Measures how far apart the lanes commit each round, and names the lane for which a round has waited.

use std::time::Duration;

use lanecast_protocol::{LaneId, Outbox, Round, Stage, Timestamp};

use crate::RoundClock;

#[derive(Default)]
pub struct LaneSpread {
    /// The lanes with their committed closed rounds, ascending by round.
    ranking: Vec<(Round, LaneId)>,
    /// The highest rounds that half and nine tenths of the lanes have committed.
    quantile_rounds: [Round; 2],
    /// The slowest lane with its round, and since when nine tenths of the lanes have been ahead of it.
    last_lane: Option<((Round, LaneId), Timestamp)>,
}

impl LaneSpread {
    /// Records the stages of the rounds that `closed_rounds` adds. If the slowest lane has advanced, returns it with
    /// the time for which it was behind nine tenths of the lanes.
    pub fn record_rounds(
        &mut self,
        now: Timestamp,
        closed_rounds: &[Round],
        clock: &RoundClock,
        outbox: &mut Outbox,
    ) -> Option<(LaneId, Duration)> {
        self.ranking.clear();
        self.ranking.extend(closed_rounds.iter().copied().zip((0..).map(LaneId)));
        self.ranking.sort_unstable();
        let slowest = *self.ranking.first()?;
        let quantiles = [(2, Stage::HalfCommitAge), (10, Stage::MostCommitAge)];
        for ((divisor, stage), timed_round) in quantiles.into_iter().zip(&mut self.quantile_rounds)
        {
            let (round, _) = self.ranking[self.ranking.len() / divisor];
            clock.record_ages(now, stage, *timed_round..round, outbox);
            *timed_round = round.max(*timed_round);
        }
        let ended = self.last_lane.take_if(|(lane, _)| *lane != slowest);
        if slowest.0 < self.quantile_rounds[1] {
            self.last_lane.get_or_insert((slowest, now));
        }
        ended.map(|((_, lane), start)| (lane, now.duration_since(start)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_is_timed_at_half_and_nine_tenths_of_the_lanes_and_then_waits_for_the_last_one() {
        let clock = RoundClock::new(Duration::from_millis(8), Round(0), Timestamp(0));
        let (mut spread, mut outbox) = (LaneSpread::default(), Outbox::default());
        let mut closed_rounds = [Round(0); 10];
        // Lane 9 commits round 1 at 10 ms, lane 8 at 20 ms, and so on.
        let waits = Vec::from_iter((1..=10).filter_map(|count| {
            closed_rounds[10 - count] = Round(1);
            let now = Timestamp(0) + Duration::from_millis(10 * count as u64);
            spread.record_rounds(now, &closed_rounds, &clock, &mut outbox)
        }));
        let samples = outbox.stage_samples.iter();
        let ages_ms = Vec::from_iter(samples.map(|item| (item.stage, item.duration.as_millis())));
        assert_eq!(ages_ms, [(Stage::HalfCommitAge, 42), (Stage::MostCommitAge, 82)]);
        assert_eq!(waits, [(LaneId(0), Duration::from_millis(10))]);
    }
}
