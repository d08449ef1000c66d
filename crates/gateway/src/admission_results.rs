//! Turns each forwarded attempt into a status: first its leader's admission result names an entry,
//! and then a summary gives that entry's position.

use std::time::Duration;

use lanecast_protocol::{
    AdmissionResult, Checked, DuplicateStatus, Endpoint, LaneId, LogIndex, NodeId, Position,
    Refusal, Stage, SubmitStatus, Summary, Term, Timestamp,
};

use super::Gateway;
use super::sessions::Attempt;

/// An entry that no summary names for this long may have been replaced by a skip.
pub(super) const ENTRY_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout of an entry whose slot may be below the low watermark, where no summary will name it.
const DISCARDED_ENTRY_TIMEOUT: Duration = Duration::from_millis(100);
/// The timeout of an entry in a lane without a leader, which another gateway may be able to reach.
const LEADERLESS_ENTRY_TIMEOUT: Duration = Duration::from_millis(500);

/// What a leader states about the time that a request took.
#[derive(Clone, Copy)]
pub(super) struct LeaderTiming {
    /// The planned waits: for a peer to confirm the time, and for the end of the round.
    pub wait: Duration,
    pub round_trip: Duration,
    pub append_queue: Duration,
}

/// A request that its leader has answered.
#[derive(Clone, Copy)]
struct Forward {
    sent_at: Timestamp,
    queue_delay: Duration,
}

impl Forward {
    /// Returns the time until `now` that was not spent in a measured queue.
    fn measure_path(self, now: Timestamp) -> Duration {
        now.duration_since(self.sent_at + self.queue_delay)
    }
}

/// The attempts whose IDs are in one entry.
pub(super) struct EntryWaiters {
    created_at: Timestamp,
    /// The request of the first attempt.
    forward: Forward,
    /// The key is the lane, and the entry's index and term.
    attempts: Vec<Checked<WaitingAttempt>>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct WaitingAttempt {
    attempt: Attempt,
    duplicate_status: DuplicateStatus,
    /// The offset of the attempt's ID in the entry's batch.
    offset: u32,
}

impl Gateway {
    pub(super) fn handle_admission_results(
        &mut self,
        now: Timestamp,
        leader: NodeId,
        request_id: u64,
        admission_results: &[AdmissionResult],
        timing: Option<LeaderTiming>,
    ) {
        self.results.expire_results(now);
        let sent_at = self.dispatcher.get_send_time(request_id);
        let mut forward = Forward { sent_at: sent_at.unwrap_or(now), queue_delay: Duration::ZERO };
        if let Some((sent_at, timing)) = sent_at.zip(timing)
            && let Some(leader) = self.config.find_node(leader)
        {
            let cutoff = sent_at + timing.wait;
            let (excess, count) = (now.duration_since(cutoff), admission_results.len());
            self.stage_timer.record_stage(Stage::ForwardRoundTrip, excess, count);
            if leader.region == self.region {
                self.cutoff.record_sample(cutoff);
            }
            // Below cluster version 4, a leader states no round trip.
            let round_trip = match timing.round_trip.is_zero() {
                true => self.config.get_round_trip(&self.region, &leader.region),
                false => timing.round_trip,
            };
            let forward_queue = excess.saturating_sub(round_trip);
            self.dispatcher.record_forward_queue(
                leader.id,
                forward_queue,
                timing.wait + round_trip,
            );
            forward.queue_delay = forward_queue + timing.append_queue;
            let longest_queue = forward_queue.max(timing.append_queue);
            self.congestion.record_queue_delay(leader.id, longest_queue, count);
            let is_known = |result| matches!(result, &AdmissionResult::Final { .. });
            if admission_results.iter().any(is_known) {
                self.congestion.record_known_ids(now);
            }
        } else if timing.is_none()
            && admission_results
                .iter()
                .any(|result| matches!(result, AdmissionResult::Pending { .. }))
        {
            self.congestion.record_untimed_admission();
        }
        let attempts = self.dispatcher.take_request(request_id, Some(now)).into_iter().flatten();
        let mut admission_results = admission_results.iter().copied();
        for attempt in attempts {
            match (attempt.map(|attempt| attempt.read_value()), admission_results.next()) {
                (Some((lane, attempt)), Some(admission_result)) => {
                    self.handle_admission_result(now, forward, lane, attempt, admission_result)
                }
                (Some((_, attempt)), None) => {
                    self.sessions.finish_status(attempt, SubmitStatus::Unknown)
                }
                (None, _) => {}
            }
        }
    }

    fn handle_admission_result(
        &mut self,
        now: Timestamp,
        forward: Forward,
        lane: LaneId,
        attempt: Attempt,
        admission_result: AdmissionResult,
    ) {
        let (duplicate_status, term, index, offset) = match admission_result {
            AdmissionResult::Pending { duplicate_status, term, index, offset } => {
                (duplicate_status, term, index, offset)
            }
            AdmissionResult::Final { duplicate_status, position } => {
                return self.answer_attempt(attempt, duplicate_status, Some(position));
            }
            // A lane that is full because the order has stalled does not indicate congestion.
            AdmissionResult::Refused(Refusal::Busy) => {
                self.dispatcher.record_refusal(now, lane);
                let status = SubmitStatus::Refused(self.find_outage(now).unwrap_or(Refusal::Busy));
                return self.sessions.finish_status(attempt, status);
            }
            AdmissionResult::Refused(refusal) => {
                return self.sessions.finish_status(attempt, SubmitStatus::Refused(refusal));
            }
        };
        let waiter = WaitingAttempt { attempt, duplicate_status, offset };
        let waiter = Checked::with_key((lane, (index, term)), waiter);
        // Most attempts join the lane's newest entry.
        if let Some(mut entry) = self.entries[lane.to_index()].last_entry()
            && *entry.key() == (index, term)
        {
            self.waiter_count += 1;
            return entry.get_mut().attempts.push(waiter);
        }
        // The summary can arrive before the admission result.
        let next_slot = self.order.iter_slots(lane, |header| header.index < index).next();
        if let Some(slot) = next_slot {
            let is_same_entry = (slot.header.index, slot.header.term) == (index, term);
            if is_same_entry && duplicate_status == DuplicateStatus::Original {
                self.congestion.record_new_ids(now, forward.measure_path(now), 1);
            }
            let position = is_same_entry.then(|| Position(slot.position.0 + u64::from(offset)));
            return self.answer_attempt(attempt, duplicate_status, position);
        }
        let waiters = (self.entries[lane.to_index()].entry((index, term))).or_insert_with(|| {
            EntryWaiters { created_at: now, forward, attempts: Vec::with_capacity(32) }
        });
        waiters.attempts.push(waiter);
        self.waiter_count += 1;
    }

    /// Acknowledges the attempts in the entries of `summary`. Those that wait for another entry at the
    /// same or a lower index get `unknown`.
    pub(super) fn handle_summary(&mut self, now: Timestamp, source: Endpoint, summary: &Summary) {
        self.summarized_at = now;
        let Some(slots) = self.order.handle_summary(now, source, summary) else {
            return;
        };
        self.advanced_at = now;
        self.stage_timer.record_summary(now, summary.end.position);
        self.results.set_order_end(summary.end.position);
        self.results.expire_results(now);
        self.status_hold.record_summary(now, summary.end.position, self.results.get_applied_end());
        self.dispatcher.handle_complete_round();
        for slot in slots {
            let ordered_entry = (slot.header.index, slot.header.term);
            while let Some(entry) = self.entries[slot.lane.to_index()].first_entry()
                && entry.key().0 <= slot.header.index
            {
                let (key, waiters) = entry.remove_entry();
                if key == ordered_entry {
                    let latency = now.duration_since(waiters.forward.sent_at);
                    let count = waiters.attempts.len() as u64;
                    self.answers.ordering_latency.record_samples(latency, count);
                    self.stage_timer.record_stage(Stage::Ordering, latency, count as usize);
                    // A retry can join an entry that is about to commit.
                    if waiters.attempts[0].get_unverified().duplicate_status
                        == DuplicateStatus::Original
                    {
                        let path = waiters.forward.measure_path(now);
                        self.congestion.record_new_ids(now, path, waiters.attempts.len());
                        self.slowness.record_entry(now, latency);
                    }
                }
                self.answer_waiters(
                    (slot.lane, key),
                    waiters,
                    (key == ordered_entry).then_some(slot.position),
                );
            }
        }
        self.next_flush = now;
    }

    /// Answers `unknown` to the attempts that the previous leaders of `lanes` may have lost, so
    /// that clients resend them. The entries that those leaders named may still commit, so their
    /// waiters remain.
    pub(super) fn handle_new_leaders(&mut self, now: Timestamp, lanes: &[LaneId]) {
        self.dispatcher.abandon_lanes(lanes, |attempt| {
            self.sessions.finish_status(attempt, SubmitStatus::Unknown);
        });
        for &lane in lanes {
            for (key, waiters) in &self.entries[lane.to_index()] {
                for waiter in &waiters.attempts {
                    self.sessions.request_resend(waiter.read_with_key((lane, key)).attempt);
                }
            }
        }
        self.next_flush = now;
    }

    pub(super) fn abandon_expired(&mut self, now: Timestamp) {
        self.dispatcher.abandon_expired(now, |attempt| {
            self.sessions.finish_status(attempt, SubmitStatus::Unknown);
        });
        let mut expired = Vec::new();
        for (lane, entries) in (0..).map(LaneId).zip(&mut self.entries) {
            let expired_entries = entries.extract_if(.., |&(index, _), waiters| {
                let timeout = if self.order.may_have_discarded(lane, index) {
                    DISCARDED_ENTRY_TIMEOUT
                } else if self.dispatcher.has_route(now, lane) {
                    ENTRY_TIMEOUT
                } else {
                    LEADERLESS_ENTRY_TIMEOUT
                };
                now.duration_since(waiters.created_at) >= timeout
            });
            expired.extend(expired_entries.map(|(key, waiters)| ((lane, key), waiters)));
        }
        expired.into_iter().for_each(|(entry, waiters)| self.answer_waiters(entry, waiters, None));
    }

    /// Answers the waiters of an entry whose batch starts at `first_position`, if that is known.
    fn answer_waiters(
        &mut self,
        entry: (LaneId, (LogIndex, Term)),
        waiters: EntryWaiters,
        first_position: Option<Position>,
    ) {
        self.waiter_count -= waiters.attempts.len();
        for waiter in waiters.attempts {
            let WaitingAttempt { attempt, duplicate_status, offset } = waiter.read_with_key(entry);
            let position = first_position.map(|first| Position(first.0 + u64::from(offset)));
            self.answer_attempt(attempt, duplicate_status, position);
        }
    }

    fn answer_attempt(
        &mut self,
        attempt: Attempt,
        duplicate_status: DuplicateStatus,
        position: Option<Position>,
    ) {
        let Some(position) = position else {
            return self.sessions.finish_status(attempt, SubmitStatus::Unknown);
        };
        let status = match duplicate_status {
            DuplicateStatus::Original => SubmitStatus::Ordered(position),
            DuplicateStatus::Duplicate => SubmitStatus::Duplicate(position),
            DuplicateStatus::Conflict => SubmitStatus::Conflict(position),
        };
        self.sessions.finish_status(attempt, status);
        if status.is_acknowledged() {
            self.results.request_result(position, attempt, &mut self.sessions);
        }
    }
}
