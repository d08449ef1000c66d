//! How far ahead of the clock a leader closes its rounds. Any value gives a correct order.
//!
//! Every round waits for the slowest lane. A lane that commits later than the others therefore closes
//! its rounds early, so that only its own transactions wait. See `journal/fleet-latency.md`.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{LogIndex, Timestamp};

/// The lag of absent voters is not lowered for this long, because a voter with repeated stalls is on time between them.
const LAG_HOLD_TIME: Duration = Duration::from_millis(100);
/// The jitter is that of this many of the last rounds.
const SAMPLE_COUNT_MAX: usize = 256;
/// The jitter is the range of the delays without this many of the highest, and the same share of the lowest.
const OUTLIER_COUNT: usize = SAMPLE_COUNT_MAX / 10;
/// The most samples of one tick or commit, so that one long stall gives only outliers.
const BURST_COUNT_MAX: usize = OUTLIER_COUNT / 2;

pub struct Lookahead {
    round_duration: Duration,
    jitter_max: Duration,
    /// What the lane's absent voters cost, and when it may be lowered.
    lag: Duration,
    lag_expiry: Timestamp,
    /// For each round whose tick has uncommitted entries: the last index after that tick, and the round's end.
    uncommitted_rounds: VecDeque<(LogIndex, Timestamp)>,
    /// The time from the end of each recent round until that commit, oldest first. No lookahead changes it, so
    /// lanes cannot advance each other.
    delays: VecDeque<Duration>,
}

impl Lookahead {
    pub fn new(round_duration: Duration, jitter_max: Duration) -> Lookahead {
        Lookahead {
            round_duration,
            jitter_max,
            lag: Duration::ZERO,
            lag_expiry: Timestamp(0),
            uncommitted_rounds: VecDeque::new(),
            delays: VecDeque::new(),
        }
    }

    pub fn compute_duration(&self) -> Duration {
        let mut delays = Vec::from(self.delays.clone());
        let Some(high_index) = delays.len().checked_sub(OUTLIER_COUNT + 1) else { return self.lag };
        let low_index = delays.len() * OUTLIER_COUNT / SAMPLE_COUNT_MAX;
        let [low, high] = [low_index, high_index].map(|index| *delays.select_nth_unstable(index).1);
        // Replies wait for a tick, so the delays of a healthy lane differ by a little more than a round.
        let jitter = high.saturating_sub(low + self.round_duration / 2).min(self.jitter_max);
        self.lag.max(self.round_duration * jitter.div_duration_f64(self.round_duration) as u32)
    }

    /// Records by how much the lane commits later than a healthy one, because voters are absent.
    pub fn record_lag(&mut self, now: Timestamp, lag: Duration) {
        if lag >= self.lag || now >= self.lag_expiry {
            (self.lag, self.lag_expiry) = (lag, now + LAG_HOLD_TIME);
        }
    }

    /// Records a tick that was due at `due_time`, after which the log ends at `last_index`.
    pub fn record_tick(&mut self, now: Timestamp, due_time: Timestamp, last_index: LogIndex) {
        let missed_count =
            now.duration_since(due_time).div_duration_f64(self.round_duration) as u32;
        let ends =
            (0..=missed_count).map(|count| (last_index, due_time + self.round_duration * count));
        let count_max = SAMPLE_COUNT_MAX - self.uncommitted_rounds.len();
        self.uncommitted_rounds.extend(ends.take(count_max.min(BURST_COUNT_MAX)));
    }

    pub fn record_commit(&mut self, now: Timestamp, commit_index: LogIndex) {
        let count = self.uncommitted_rounds.partition_point(|round| round.0 <= commit_index);
        let rounds = self.uncommitted_rounds.drain(..count).take(BURST_COUNT_MAX);
        self.delays.extend(rounds.map(|(_, end)| now.duration_since(end)));
        self.delays.drain(..self.delays.len().saturating_sub(SAMPLE_COUNT_MAX));
    }

    /// Forgets the delays, while they have another cause than jitter.
    pub fn discard_jitter(&mut self) {
        self.uncommitted_rounds.clear();
        self.delays.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 1,000 rounds of 8 ms, whose entries commit after 5 rounds. There is no step in the rounds for which
    /// `is_paused` holds. Returns the highest and the last lookahead in milliseconds.
    fn run_rounds(is_paused: impl Fn(u64) -> bool) -> [u128; 2] {
        let mut lookahead = Lookahead::new(Duration::from_millis(8), Duration::from_millis(60));
        let (mut tick_rounds, mut durations_ms) = (vec![0], Vec::new());
        for round in (1..1000).filter(|&round| !is_paused(round)) {
            let [now, due_time] = [round, tick_rounds[tick_rounds.len() - 1] + 1]
                .map(|round| Timestamp(round * 8000));
            tick_rounds.push(round);
            lookahead.record_tick(now, due_time, LogIndex(tick_rounds.len() as u64));
            let commit_index = tick_rounds.partition_point(|tick_round| tick_round + 5 <= round);
            lookahead.record_commit(now, LogIndex(commit_index as u64));
            durations_ms.push(lookahead.compute_duration().as_millis());
        }
        [*durations_ms.iter().max().unwrap(), *durations_ms.last().unwrap()]
    }

    #[test]
    fn one_pause_causes_no_lookahead() {
        for pause_count in [0, 3, 20, 400] {
            assert_eq!(run_rounds(|round| (100..100 + pause_count).contains(&round)), [0, 0]);
        }
    }

    #[test]
    fn recurring_pauses_cause_a_bounded_lookahead_until_they_end() {
        assert_eq!(run_rounds(|round| round % 10 < 4)[1], 24);
        assert_eq!(run_rounds(|round| round % 30 < 20), [56, 56]);
        assert_eq!(run_rounds(|round| round < 700 && round % 30 < 20), [56, 0]);
    }
}
