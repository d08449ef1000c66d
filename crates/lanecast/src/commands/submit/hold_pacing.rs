//! Keeps the queue of unanswered calls short while a hold of the input may be open.
//!
//! A gateway's credit can cover minutes of a rate limit, and the `post` of a hold would wait behind all of it.
//! With at most as many calls in flight as were acknowledged in the last interval, a call waits about that
//! interval. Below a limit, the window doubles with each round trip.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A gateway refuses an attempt that has waited 500 ms, and its retry may be overtaken.
const UNREFUSED_INTERVAL: Duration = Duration::from_millis(400);
const INTERVAL_MAX: Duration = Duration::from_secs(2);

/// The reservations whose `timeout_ms` has one binary logarithm.
#[derive(Clone, Copy, Default)]
struct TimeoutClass {
    unfinished_count: usize,
    /// No finished one is open after this time.
    latest_expiry: Option<Instant>,
}

#[derive(Default)]
pub struct HoldPacing {
    /// By logarithm. Empty until the first reservation.
    classes: Vec<TimeoutClass>,
    /// The calls without a status.
    call_count: usize,
    acknowledgement_times: VecDeque<Instant>,
}

impl HoldPacing {
    fn get_class(&mut self, timeout_ms: u32) -> &mut TimeoutClass {
        self.classes.resize(u32::BITS as usize, TimeoutClass::default());
        &mut self.classes[timeout_ms.max(1).ilog2() as usize]
    }

    pub fn add_reservation(&mut self, timeout_ms: u32) {
        self.get_class(timeout_ms).unfinished_count += 1;
    }

    pub fn finish_reservation(&mut self, now: Instant, timeout_ms: u32) {
        let (class, timeout) =
            (self.get_class(timeout_ms), Duration::from_millis(timeout_ms.into()));
        class.unfinished_count -= 1;
        class.latest_expiry = class.latest_expiry.max(Some(now + timeout));
    }

    pub fn record_call(&mut self) {
        self.call_count += 1;
    }

    pub fn record_status(&mut self, now: Instant, is_acknowledged: bool) {
        self.call_count = self.call_count.saturating_sub(1);
        if is_acknowledged && !self.classes.is_empty() {
            self.discard_times(now, INTERVAL_MAX);
            self.acknowledgement_times.push_back(now);
        }
    }

    fn discard_times(&mut self, now: Instant, interval: Duration) {
        while self.acknowledgement_times.pop_front_if(|time| now - *time > interval).is_some() {}
    }

    /// Returns true at least while no call is in flight. It reads `clock` only after a reservation.
    pub fn allows_call(&mut self, clock: impl FnOnce() -> Instant) -> bool {
        if self.classes.is_empty() {
            return true;
        }
        let now = clock();
        let is_open =
            |class: &TimeoutClass| class.unfinished_count > 0 || class.latest_expiry > Some(now);
        let Some(logarithm) = self.classes.iter().position(is_open) else { return true };
        let timeout = Duration::from_millis(1 << logarithm);
        self.discard_times(
            now,
            (timeout / 8).clamp(UNREFUSED_INTERVAL, INTERVAL_MAX).min(timeout / 2),
        );
        self.call_count <= self.acknowledgement_times.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_calls(pacing: &mut HoldPacing, now: Instant) -> usize {
        while pacing.call_count < 10_000 && pacing.allows_call(|| now) {
            pacing.record_call();
        }
        pacing.call_count
    }

    #[test]
    fn a_rate_limit_queues_calls_for_under_half_of_the_shortest_timeout() {
        let (mut pacing, mut now) = (HoldPacing::default(), Instant::now());
        pacing.add_reservation(60_000);
        pacing.add_reservation(500);
        for _ in 0..1000 {
            assert!((1..=12).contains(&start_calls(&mut pacing, now)));
            now += Duration::from_millis(20);
            pacing.record_status(now, true);
        }
    }

    #[test]
    fn the_window_doubles_without_a_limit_and_ends_with_the_hold() {
        let (mut pacing, mut now) = (HoldPacing::default(), Instant::now());
        pacing.add_reservation(5000);
        for expected in [1, 2, 4, 8, 16] {
            assert_eq!(start_calls(&mut pacing, now), expected);
            now += Duration::from_millis(10);
            (0..expected).for_each(|_| pacing.record_status(now, true));
        }
        pacing.finish_reservation(now, 5000);
        assert_eq!(start_calls(&mut pacing, now + Duration::from_secs(4)), 1);
        assert_eq!(start_calls(&mut pacing, now + Duration::from_secs(5)), 10_000);
    }
}
