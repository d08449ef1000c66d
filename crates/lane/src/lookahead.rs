//! How far ahead of the clock a leader closes rounds, so that its slow commits delay no other lane.
//!
//! The input is the lane's lag, measured from its appends. That does not depend on any lane's
//! lookahead, so there is no feedback loop. Any lookahead gives a correct order.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// Bounds the wait of the lane's own transactions after its commits have become fast again.
pub const LOOKAHEAD_MAX: Duration = Duration::from_millis(500);
/// The longest lag is taken over each window of this duration.
const WINDOW: Duration = Duration::from_millis(100);
/// Lookahead rises only to a lag that this many consecutive windows had, so not after one stall.
const WINDOW_COUNT: usize = 3;
/// Lookahead falls by at most this per window. The leader appends nothing for that long.
const DECAY_PER_WINDOW: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Lookahead {
    window_end: Timestamp,
    /// The longest lag of each window, the current one first.
    window_lags: [Duration; WINDOW_COUNT],
    duration: Duration,
}

impl Lookahead {
    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    /// Records the `lag` of a commit. A lane that commits nothing keeps its lookahead.
    pub fn record_lag(&mut self, now: Timestamp, lag: Duration) {
        self.window_lags[0] = self.window_lags[0].max(lag.min(LOOKAHEAD_MAX));
        if now >= self.window_end {
            let lasting_lag = self.window_lags.into_iter().min().expect("WINDOW_COUNT is positive");
            self.duration = lasting_lag.max(self.duration.saturating_sub(DECAY_PER_WINDOW));
            self.window_lags.rotate_right(1);
            (self.window_lags[0], self.window_end) = (Duration::ZERO, now + WINDOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records each of `lags_ms` in a window of its own and returns the lookahead after each.
    fn measure_lookaheads(lags_ms: &[u64]) -> Vec<u128> {
        let (mut now, mut lookahead) = (Timestamp(0), Lookahead::default());
        let record_lag = |&lag_ms: &u64| {
            now = now + WINDOW;
            lookahead.record_lag(now, Duration::from_millis(lag_ms));
            lookahead.get_duration().as_millis()
        };
        lags_ms.iter().map(record_lag).collect()
    }

    #[test]
    fn short_stalls_have_no_effect() {
        assert_eq!(measure_lookaheads(&[0, 300, 300, 0, 300]), [0; 5]);
    }

    #[test]
    fn lasting_lag_is_followed_and_decays() {
        assert_eq!(measure_lookaheads(&[120, 130, 125, 0, 0, 0]), [0, 0, 120, 70, 20, 0]);
    }

    #[test]
    fn lookahead_is_bounded() {
        assert_eq!(measure_lookaheads(&[9000; 4]), [0, 0, 500, 500]);
    }
}
