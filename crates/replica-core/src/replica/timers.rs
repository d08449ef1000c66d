//! Decides when this replica submits the timer transactions of its state machine.
//!
//! Any number of replicas may submit the same one, since the state machine rejects the repetitions. Each
//! waits longer than the previous one in the cluster file, so that normally only the first does.

use std::time::Duration;

use lanecast_protocol::{CommitTime, Position, ResultCode, Role, Round, StateMachine, Timestamp};

use super::Replica;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Covers the submission and the apply of the previous replica's transactions.
const RANK_DELAY: Duration = Duration::from_millis(500);
/// The longest pause after rejections, which a wall clock that is ahead causes.
const BACKOFF_MAX: Duration = Duration::from_secs(8);

/// What became of the payloads of one [`Replica::poll_timers`].
#[derive(Clone, Debug, Default)]
pub struct TimerOutcome {
    /// Those of the ordered ones. The replica reads their results itself, since gateways get none from a sole survivor.
    pub positions: Vec<Position>,
}

#[derive(Default)]
pub(super) struct TimerState {
    next_poll: Timestamp,
    backoff: Duration,
    /// The number of payloads in the last submission, until its results are known.
    submitted_count: usize,
    /// Its positions, ascending. The state must include them before it is asked again.
    submitted_positions: Option<Vec<Position>>,
    /// The head at the last poll, and when a poll has last found it advanced.
    head: (Round, Timestamp),
    /// Since when the replica has been at the head of an advancing order.
    current_since: Option<Timestamp>,
}

impl<S: StateMachine> Replica<S> {
    /// Returns the payloads to submit, if any are due by the wall clock's `unix_ms`. After some, it returns
    /// none until `handle_timer_outcome`.
    pub fn poll_timers(&mut self, now: Timestamp, unix_ms: impl FnOnce() -> u64) -> Vec<Vec<u8>> {
        self.finish_submission(now);
        if self.timers.submitted_count > 0 || now < self.timers.next_poll || !self.is_primary {
            return Vec::new();
        }
        self.timers.next_poll = now + POLL_INTERVAL;
        let replicas = self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
        let delay = RANK_DELAY * replicas.take_while(|node| node.id != self.node.id).count() as u32;
        // After a stall, all replicas would find the same transactions overdue.
        let is_ready = self.update_current_since(now).is_some_and(|since| now >= since + delay);
        let time = CommitTime::from_unix_ms(unix_ms().saturating_sub(delay.as_millis() as u64));
        let seed = now.0 ^ u64::from(self.node.id.0).wrapping_mul(0x9e37_79b9);
        let payloads = (time.filter(|_| is_ready))
            .map_or_else(Vec::new, |time| self.state.state_machine.list_timer_payloads(time, seed));
        self.timers.submitted_count = payloads.len();
        payloads
    }

    pub fn handle_timer_outcome(&mut self, mut outcome: TimerOutcome) {
        outcome.positions.sort_unstable();
        self.timers.submitted_positions = Some(outcome.positions);
    }

    /// Schedules the next poll once the state has the results of the last submission.
    fn finish_submission(&mut self, now: Timestamp) {
        let Some(positions) = &self.timers.submitted_positions else { return };
        let end = self.state.get_position();
        // A restore may have discarded the positions.
        if positions.last() >= Some(&end) && self.update_current_since(now).is_some() {
            return;
        }
        let timers = &mut self.timers;
        let mut positions = timers.submitted_positions.take().unwrap_or_default();
        positions.retain(|&position| position < end);
        let mut success_count = 0;
        let count_success =
            |(_, result, _)| success_count += usize::from(result == ResultCode::SUCCESS);
        if let Err(error) = self.state.result_log.look_up_results(&positions, count_success) {
            tracing::warn!(%error, "cannot read the results of timer transactions");
        }
        timers.backoff = match 2 * success_count >= timers.submitted_count {
            true => Duration::ZERO,
            false => (timers.backoff * 2).clamp(POLL_INTERVAL, BACKOFF_MAX),
        };
        (timers.submitted_count, timers.next_poll) = (0, now + timers.backoff);
    }

    fn update_current_since(&mut self, now: Timestamp) -> Option<Timestamp> {
        let (head, applied) = (self.head.unwrap_or_default(), self.get_applied_order_point());
        let lag =
            lanecast_protocol::compute_round_lag(applied.round, head.round, self.round_duration);
        let is_serving = self.halt_reason.is_none() && self.epoch_check.is_none();
        let timers = &mut self.timers;
        if head.round != timers.head.0 {
            timers.head = (head.round, now);
        }
        let is_current = is_serving
            && self.head.is_some()
            && lag <= 2 * RANK_DELAY
            && now < timers.head.1 + 2 * RANK_DELAY;
        timers.current_since = is_current.then(|| timers.current_since.unwrap_or(now));
        timers.current_since
    }
}
