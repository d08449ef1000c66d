//! How far ahead of the clock a leader closes its rounds. Any value gives a correct order.
//!
//! Every round waits for the slowest lane. A lane that commits later than a healthy one therefore closes its rounds
//! early by that delay, so that only its own transactions wait. See `journal/lookahead-by-whole-delay.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{LogIndex, NodeId, Timestamp};

/// The most of a voter's delay that is covered. A successor inherits the closed rounds.
const DELAY_MAX: Duration = Duration::from_millis(250);
/// Each voter's waits of this many rounds are kept.
const SAMPLE_COUNT_MAX: usize = 128;
/// The lookahead covers all of them but this many.
const OUTLIER_COUNT: usize = SAMPLE_COUNT_MAX / 10;
/// A wait that has not recurred in this many rounds has ended.
const RECENT_COUNT: usize = SAMPLE_COUNT_MAX / 4;
/// The most samples of one reply, so that one stall gives only outliers.
const BURST_COUNT_MAX: usize = OUTLIER_COUNT / 3;
/// A voter that lacks the entries of this many ticks has the highest delay.
const TICK_COUNT_MAX: usize = 256;

pub struct Tick {
    /// The last index of the log after the tick.
    pub last_index: LogIndex,
    pub due_time: Timestamp,
    pub time: Timestamp,
    /// When the next tick is due, on a clock that stands still while this node is paused. A follower's reply waits
    /// for that long, and so does the leader's own write.
    pub reply_time: Timestamp,
}

#[derive(Default)]
struct VoterWaits {
    synced_index: LogIndex,
    /// The time from the end of each recent round until the leader knew that the voter had synced its entry, oldest
    /// first. No lookahead changes it, so lanes cannot advance each other.
    waits: VecDeque<Duration>,
}

pub struct Lookahead {
    round_duration: Duration,
    ticks: VecDeque<Tick>,
    voters: BTreeMap<NodeId, VoterWaits>,
    duration: Duration,
}

impl Lookahead {
    pub fn new(round_duration: Duration) -> Lookahead {
        Lookahead {
            round_duration,
            ticks: VecDeque::new(),
            voters: BTreeMap::new(),
            duration: Duration::ZERO,
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    /// Follows `lag`, by which the lane commits later than a healthy one. Call it once per tick. A lane appends nothing
    /// while its lookahead falls by a round, so that takes two ticks, which at most doubles its batches.
    pub fn update_duration(&mut self, lag: Duration, tick_interval: Duration) {
        self.duration = lag.max(self.duration.saturating_sub(tick_interval / 2));
    }

    /// Returns by how much `node` syncs entries later than a healthy voter at `round_trip`, at present or in many
    /// recent rounds. `running_time` is on the clock of [`Tick::reply_time`].
    pub fn estimate_delay(
        &self,
        running_time: Timestamp,
        node: NodeId,
        round_trip: Duration,
    ) -> Duration {
        let Some(voter) = self.voters.get(&node) else { return Duration::ZERO };
        let mut waits = Vec::from(voter.waits.clone());
        let recurring_wait = (waits.len().checked_sub(OUTLIER_COUNT + 1))
            .map_or(Duration::ZERO, |index| *waits.select_nth_unstable(index).1)
            .min(voter.waits.iter().rev().take(RECENT_COUNT).copied().max().unwrap_or_default());
        // After a pause of the leader, the replies are still unread.
        let present_wait = (self.ticks.get(self.count_ticks_through(voter.synced_index)))
            .map_or(Duration::ZERO, |tick| running_time.duration_since(tick.reply_time));
        let wait = recurring_wait.max(present_wait);
        wait.saturating_sub(round_trip).min(DELAY_MAX)
    }

    fn count_ticks_through(&self, index: LogIndex) -> usize {
        self.ticks.partition_point(|tick| tick.last_index <= index)
    }

    pub fn record_tick(&mut self, tick: Tick) {
        self.ticks.push_back(tick);
        self.ticks.drain(..self.ticks.len().saturating_sub(TICK_COUNT_MAX));
    }

    /// Forgets the waits, while they include the long ticks of an idle cluster.
    pub fn discard_waits(&mut self) {
        self.voters.values_mut().for_each(|voter| voter.waits.clear());
    }

    /// Records that `node` has synced the log through `index`, and has waited for up to `deferral` before saying so.
    pub fn record_sync(
        &mut self,
        now: Timestamp,
        node: NodeId,
        index: LogIndex,
        deferral: Duration,
    ) {
        let previous_index = self.voters.entry(node).or_default().synced_index;
        if index == previous_index {
            return;
        }
        let range =
            self.count_ticks_through(previous_index.min(index))..self.count_ticks_through(index);
        let round_ends = self.ticks.range(range).flat_map(|tick| {
            let ends = (0..).map(|count| tick.due_time + self.round_duration * count);
            ends.take_while(|&end| end <= tick.time)
        });
        let VoterWaits { synced_index, waits } = self.voters.entry(node).or_default();
        *synced_index = index;
        waits
            .extend(round_ends.take(BURST_COUNT_MAX).map(|end| now.duration_since(end + deferral)));
        waits.drain(..waits.len().saturating_sub(SAMPLE_COUNT_MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: Duration = Duration::from_millis(8);
    const NODE: NodeId = NodeId(1);

    /// Returns the lookahead in milliseconds after each of 1,000 rounds, for one voter whose healthy replies take 5 rounds.
    /// Its reply for a round takes `count_reply_rounds`. The leader has no step in the rounds that are `is_paused`.
    fn run_rounds(
        count_reply_rounds: impl Fn(u64) -> u64,
        is_paused: impl Fn(u64) -> bool,
    ) -> Vec<u128> {
        let mut lookahead = Lookahead::new(ROUND);
        let (mut tick_rounds, mut synced_count) = (vec![0], 0);
        let run_round = |round| {
            if !is_paused(round) {
                let [now, due_time] = [round, tick_rounds[tick_rounds.len() - 1] + 1]
                    .map(|round| Timestamp(round * 8000));
                let running_time = Timestamp(tick_rounds.len() as u64 * 8000);
                let delay = lookahead.estimate_delay(running_time, NODE, 4 * ROUND);
                lookahead.update_duration(delay, ROUND);
                tick_rounds.push(round);
                let last_index = LogIndex(tick_rounds.len() as u64);
                lookahead.record_tick(Tick {
                    last_index,
                    due_time,
                    time: now,
                    reply_time: running_time + ROUND,
                });
                synced_count += (tick_rounds[synced_count..].iter())
                    .take_while(|&&tick| tick + count_reply_rounds(tick) <= round)
                    .count();
                lookahead.record_sync(now, NODE, LogIndex(synced_count as u64), ROUND);
            }
            lookahead.get_duration().as_millis()
        };
        (1..=1000).map(run_round).collect()
    }

    #[test]
    fn one_pause_of_the_leader_causes_no_lookahead() {
        for pause_count in [0, 3, 20, 400] {
            let is_paused = |round| (100..100 + pause_count).contains(&round);
            assert_eq!(run_rounds(|_| 5, is_paused).into_iter().max(), Some(0));
        }
    }

    #[test]
    fn recurring_pauses_cause_a_lookahead_until_they_end() {
        let durations_ms = run_rounds(|_| 5, |round| round < 700 && round % 10 < 4);
        assert_eq!([durations_ms[690], durations_ms[999]], [32, 0]);
        let durations_ms = run_rounds(|_| 5, |round| round < 700 && round % 30 < 20);
        assert_eq!([durations_ms.iter().max(), durations_ms.last()], [Some(&160), Some(&0)]);
    }

    #[test]
    fn constant_delay_is_covered_by_its_first_reply_and_ends_at_half_speed() {
        let count_rounds = |round| if (100..500).contains(&round) { 25 } else { 5 };
        let durations_ms = run_rounds(count_rounds, |_| false);
        assert_eq!(durations_ms[98], 0);
        assert!(durations_ms[124..500].iter().all(|&duration_ms| duration_ms == 160));
        assert!(durations_ms.windows(2).all(|pair| pair[0] <= pair[1] + 4));
        assert_eq!(durations_ms[600], 0);
    }

    #[test]
    fn silent_voter_has_the_highest_delay() {
        assert_eq!(run_rounds(|_| 2000, |_| false)[999], DELAY_MAX.as_millis());
    }
}
