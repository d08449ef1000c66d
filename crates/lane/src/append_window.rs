//! Limits the uncommitted bytes of all lanes that a node leads, once its links have been saturated.
//!
//! A round completes only after each of its entries has crossed the leader's link. Gateways adapt their windows
//! to that link, but one that has just started has measured nothing, and could fill one round with many seconds
//! of it. See `journal/egress-budget.md`.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// The window holds what the node commits in this time, plus the time that a commit takes without a queue.
const QUEUE_DURATION_MAX: Duration = Duration::from_millis(500);
/// More than the largest transaction, so that a window always grows.
const WINDOW_BYTES_MIN: usize = 128 << 10;
/// The rate and the saturation are remembered for this many periods, which outlasts a gateway's restart.
const PERIOD_COUNT: usize = 16;
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Period {
    committed_bytes: usize,
    tick_count: u32,
    /// The ticks at which appends queued, and the link still moved them.
    saturated_tick_count: u32,
}

/// The lanes that a node leads, at one tick.
#[derive(Default)]
pub struct LedLanes {
    pub count: usize,
    /// Record bytes.
    pub uncommitted_bytes: usize,
    /// The longest that a commit takes without a queue.
    pub commit_duration: Duration,
    /// Whether some entry has been uncommitted for a failure timeout longer than that.
    pub has_queue: bool,
}

#[derive(Default)]
pub struct AppendWindow {
    /// The current one first.
    periods: [Period; PERIOD_COUNT],
    period_end: Timestamp,
    committed_at: Timestamp,
    lane_count: usize,
    /// The record bytes that were uncommitted at the last tick, or have been admitted since.
    used_bytes: usize,
    /// Whether the links were saturated for most of a recent period.
    is_saturated: bool,
    bytes_max: Option<usize>,
}

impl AppendWindow {
    pub fn is_full(&self) -> bool {
        self.bytes_max.is_some_and(|bytes_max| self.used_bytes >= bytes_max)
    }

    pub fn record_admission(&mut self, byte_count: usize) {
        self.used_bytes += byte_count;
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// A new process has measured nothing, so it assumes that its links are saturated if its peers' are.
    pub fn record_tick(
        &mut self,
        now: Timestamp,
        lanes: LedLanes,
        are_peers_saturated: impl Fn() -> bool,
    ) {
        if now >= self.period_end {
            self.period_end = now + PERIOD;
            self.periods.rotate_right(1);
            self.periods[0] = Period::default();
        }
        let period = &mut self.periods[0];
        // The bytes of a lane that this node has lost are not committed.
        if lanes.count >= self.lane_count && self.used_bytes > lanes.uncommitted_bytes {
            period.committed_bytes += self.used_bytes - lanes.uncommitted_bytes;
            self.committed_at = now;
        }
        (self.lane_count, self.used_bytes) = (lanes.count, lanes.uncommitted_bytes);
        // A stall proves nothing about the link.
        let is_moving = now < self.committed_at + lanes.commit_duration;
        period.tick_count += 1;
        period.saturated_tick_count += u32::from(lanes.has_queue && is_moving);

        let is_saturated = |period: &Period| 2 * period.saturated_tick_count > period.tick_count;
        let saturated_index = self.periods[1..].iter().position(is_saturated);
        let proving_periods = self.periods[..saturated_index.unwrap_or(0) + 2].iter();
        let peak_bytes = proving_periods.map(|period| period.committed_bytes).max().unwrap_or(0);
        let period_count = (QUEUE_DURATION_MAX + lanes.commit_duration).div_duration_f64(PERIOD);
        let proven_bytes = ((peak_bytes as f64 * period_count) as usize).max(WINDOW_BYTES_MIN);
        self.is_saturated = saturated_index.is_some();
        let is_new_process = self.periods[PERIOD_COUNT - 1].tick_count == 0;
        self.bytes_max =
            (self.is_saturated || is_new_process && are_peers_saturated()).then_some(proven_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK_COUNT: u64 = 125;

    /// Runs the period `index`, in each tick of which `tick_bytes` are admitted and commit.
    fn run_period(window: &mut AppendWindow, index: u64, tick_bytes: usize, has_queue: bool) {
        for tick in index * TICK_COUNT..(index + 1) * TICK_COUNT {
            window.record_admission(tick_bytes);
            let commit_duration = Duration::from_millis(100);
            let lanes = LedLanes { count: 1, uncommitted_bytes: 0, commit_duration, has_queue };
            window.record_tick(Timestamp(8000 * tick), lanes, || false);
        }
    }

    #[test]
    fn window_follows_the_rate_since_the_last_saturation_until_that_is_forgotten() {
        let mut window = AppendWindow::default();
        let periods = [(80_000, false), (8000, true), (0, false), (16_000, false)];
        let periods = periods.into_iter().chain([(0, false); PERIOD_COUNT - 2]);
        let limits = Vec::from_iter((0..).zip(periods).map(|(index, (tick_bytes, has_queue))| {
            run_period(&mut window, index, tick_bytes, has_queue);
            window.bytes_max
        }));
        assert_eq!(limits[..4], [None, None, Some(600_000), Some(1_200_000)]);
        assert_eq!(limits[PERIOD_COUNT..], [Some(1_200_000), None]);
    }

    #[test]
    fn stall_is_no_saturation() {
        let mut window = AppendWindow::default();
        run_period(&mut window, 0, 8000, false);
        (1..4).for_each(|index| run_period(&mut window, index, 0, true));
        assert_eq!(window.bytes_max, None);
    }
}
