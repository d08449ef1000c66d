//! The gateway's client connections, and the answers that are waiting to be sent on them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use hashbrown::HashMap;
use lanecast_protocol::limits::CONGESTED_SILENCE;
use lanecast_protocol::{
    AttemptTag, ClientId, ClientIdentity, ClusterConfig, LaneId, LaneRouter, LimitsConfig, Outbox,
    Position, Refusal, Response, ResultCode, SessionId, SubmitStatus, Timestamp, Transaction,
};

use super::answer_queue::AnswerQueue;
use super::credit::{CreditTerms, LaneShare, SessionCredit};
use super::quotas::{Quota, QuotaIndex, Quotas};
use super::status_hold::{StatusHold, UNHELD_SESSION_COUNT};

const OUTAGE_CREDIT_BYTES: usize = 4 << 20;
const IDLE_CREDIT_BYTES_MIN: usize = 256 << 10;

/// One attempt of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub session: SessionId,
    pub tag: AttemptTag,
    pub record_bytes: u16,
    /// The expected cost of its lookup in the ID index.
    pub index_cost: u16,
    pub quota: QuotaIndex,
}

impl Attempt {
    pub fn get_cost(self) -> usize {
        usize::from(self.record_bytes) + usize::from(self.index_cost)
    }
}

/// Covers the fields that select the recipient of an answer. The others affect only the windows.
impl Hash for Attempt {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.session, self.tag).hash(state);
    }
}

pub struct Session {
    pub client_id: ClientId,
    pub router: LaneRouter,
    pub quota: QuotaIndex,
    pub credit: SessionCredit,
    /// Whether `active_session_count` of `quota` includes it.
    is_active: bool,
    /// The value of the last [`Response::Draining`].
    is_draining_reported: bool,
    /// Whether the gateway lacks the replicas, or the leader of one of `router`'s lanes.
    has_outage: bool,
    /// The connection is not read until this time.
    paused_until: Timestamp,
    /// The attempts that still await their last status.
    pub unanswered_count: usize,
    /// The acknowledged attempts that still await their result.
    pub acknowledged_count: usize,
    pub answers: AnswerQueue,
    /// The reply to the last probe, which waits for the next frame.
    pub cutoff: Option<Timestamp>,
    /// The client's wall clock at its last submission, if that agreed with the gateway's.
    pub unix_ms: Option<u64>,
    sent_at: Timestamp,
    /// Whether its results wait for the next flush, with whose statuses they share a frame.
    is_deferring_results: bool,
}

impl Session {
    #[inline]
    pub fn check_transaction(&self, transaction: Transaction<'_>) -> Result<(), Refusal> {
        Refusal::check_sizes(transaction.id, transaction.payload)?;
        if transaction.client_id != self.client_id || self.client_id.is_auditor() {
            return Err(Refusal::Unauthorized);
        }
        Ok(())
    }

    /// Sends the credit if it has changed, and returns whether it has. An `outage` refuses attempts at once, so it
    /// leaves enough credit for each call to learn its own refusal.
    fn renew_credit(
        &mut self,
        id: SessionId,
        (quota, shares): (&Quota, &mut LaneShares),
        terms: &CreditTerms,
        outbox: &mut Outbox,
    ) -> bool {
        let (lanes, response_count) = (self.router.get_lanes(), outbox.responses.len());
        let (window_bytes, refusal) = match terms.outage {
            Some(refusal) => (OUTAGE_CREDIT_BYTES, Some(refusal)),
            None => {
                let recent_bytes =
                    self.credit.measure_recent_bytes(terms.now) * quota.active_session_count;
                let lane_bytes = shares.sum_lanes(lanes).max(recent_bytes);
                quota.compute_credit_window(terms.now, &terms.windows, lane_bytes)
            }
        };
        if self.credit.has_lane_limits() {
            let find_window = |lane: LaneId, recent_bytes: usize| {
                let share =
                    shares.shares.get(lane.to_index()).filter(|_| terms.outage.is_none())?;
                // The waiting attempts of a few lanes must leave room in the session's window.
                let byte_count = share.byte_count / quota.active_session_count.max(1);
                share
                    .is_backlogged
                    .then_some(byte_count.max(recent_bytes).min(window_bytes / lanes.len()))
            };
            let limits = self.credit.renew_lane_limits(terms.now, lanes, find_window);
            outbox.responses.extend(limits.map(|limits| (id, Response::LaneLimits(limits))));
        }
        let refusal = refusal.or(self.has_outage.then_some(Refusal::Unavailable));
        // What waits for one lane was sent under an earlier window, and must not block the lanes that have credit.
        let is_open = |lane: &LaneId| {
            shares.shares.get(lane.to_index()).is_some_and(|share| !share.is_backlogged)
        };
        let waiting_bytes = self.credit.lane_queued_bytes.min(terms.windows.client as usize / 2);
        let extra_bytes =
            if waiting_bytes > 0 && lanes.iter().any(is_open) { waiting_bytes } else { 0 };
        let credit = self.credit.renew_credit(window_bytes + extra_bytes, refusal, terms.is_slow);
        outbox.responses.extend(credit.map(|credit| (id, Response::Credit(credit))));
        outbox.responses.len() > response_count
    }

    /// Sends all queued answers, or an empty frame.
    fn send_answers(&mut self, now: Timestamp, id: SessionId, outbox: &mut Outbox) {
        outbox.responses.extend(self.cutoff.take().map(|cutoff| (id, Response::Cutoff(cutoff))));
        outbox.send_response(id, self.answers.take_frame());
        while !self.answers.is_empty() {
            outbox.send_response(id, self.answers.take_frame());
        }
        self.sent_at = now;
    }
}

#[derive(Default)]
struct LaneShares {
    /// One element per lane, from the first flush on.
    shares: Vec<LaneShare>,
    /// The results of `sum_lanes`, by the first lane and the count, which identify a home region's lanes.
    sums: BTreeMap<(LaneId, usize), usize>,
}

impl LaneShares {
    /// Returns the bytes that a client may have on their way to `lanes`.
    fn sum_lanes(&mut self, lanes: &[LaneId]) -> usize {
        *self.sums.entry((lanes[0], lanes.len())).or_insert_with(|| {
            let shares = lanes.iter().filter_map(|lane| self.shares.get(lane.to_index()));
            let byte_count: usize = shares.clone().map(|share| share.byte_count).sum();
            let is_backlogged = shares.clone().any(|share| share.is_backlogged);
            byte_count.max(if is_backlogged { 0 } else { IDLE_CREDIT_BYTES_MIN })
        })
    }
}

#[derive(Default)]
pub struct Sessions {
    lane_shares: LaneShares,
    sessions: HashMap<SessionId, Session>,
    pub quotas: Quotas,
    /// An ID below this position is old: its record is probably not in memory.
    pub old_end: Position,
    pub is_draining: bool,
    /// A session with outstanding attempts gets a frame at the first flush after this silence.
    keepalive_delay: Duration,
    /// The sessions that have had a result or a held status queued since the last flush.
    due_sessions: Vec<SessionId>,
}

impl Sessions {
    pub fn new(is_draining: bool, failure_timeout: Duration) -> Sessions {
        Sessions { is_draining, keepalive_delay: failure_timeout * 2 / 5, ..Sessions::default() }
    }

    pub fn set_lane_shares(&mut self, shares: Vec<LaneShare>) {
        self.lane_shares = LaneShares { shares, sums: BTreeMap::new() };
    }

    pub fn update_limits(&mut self, limits: &LimitsConfig) {
        self.quotas.update_limits(limits);
    }

    #[expect(clippy::disallowed_methods, reason = "the order has no effect")]
    pub fn set_outages(&mut self, has_outage: impl Fn(&LaneRouter) -> bool) {
        self.sessions
            .values_mut()
            .for_each(|session| session.has_outage = has_outage(&session.router));
    }

    pub fn open_session(
        &mut self,
        id: SessionId,
        identity: &ClientIdentity,
        config: &ClusterConfig,
    ) {
        let router = config.build_lane_router(identity);
        let session = Session {
            client_id: identity.client_id,
            credit: SessionCredit::new(router.get_lanes().len()),
            router,
            quota: self.quotas.find_or_insert(identity.client_id, &config.limits),
            is_active: false,
            is_draining_reported: false,
            has_outage: false,
            paused_until: Timestamp::default(),
            unanswered_count: 0,
            acknowledged_count: 0,
            answers: AnswerQueue::default(),
            cutoff: None,
            unix_ms: None,
            sent_at: Timestamp::default(),
            is_deferring_results: false,
        };
        self.sessions.insert(id, session);
    }

    /// Drops the session and the attempts in its client's queue. Returns their size, with those in the lanes' queues.
    pub fn close_session(&mut self, id: SessionId) -> usize {
        let Some(session) = self.sessions.remove(&id) else { return 0 };
        let quota = self.quotas.get_quota(session.quota);
        quota.queue.retain(|request| request.session != id);
        quota.active_session_count -= usize::from(session.is_active);
        session.credit.get_queued_bytes()
    }

    pub fn find_session(&mut self, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&id)
    }

    /// Requires an open session.
    pub fn get_session_and_quota(&mut self, id: SessionId) -> (&mut Session, &mut Quota) {
        let session = self.sessions.get_mut(&id).expect("the session is open");
        let quota = self.quotas.get_quota(session.quota);
        (session, quota)
    }

    /// Sends an open session its credit, if that has changed.
    pub fn grant_credit(&mut self, id: SessionId, terms: &CreditTerms, outbox: &mut Outbox) {
        let session = self.sessions.get_mut(&id).expect("the session is open");
        let quota = self.quotas.get_quota(session.quota);
        session.renew_credit(id, (quota, &mut self.lane_shares), terms, outbox);
    }

    /// Pauses the reading of an open session for `byte_count` bytes that it should not have sent.
    pub fn record_excess(
        &mut self,
        now: Timestamp,
        id: SessionId,
        byte_count: usize,
        outbox: &mut Outbox,
    ) {
        if byte_count == 0 {
            return;
        }
        let (session, quota) = self.get_session_and_quota(id);
        if let Some(duration) = quota.record_excess(now, byte_count) {
            session.paused_until = now + duration;
            outbox.read_pauses.pop_if(|last| last.0 == id);
            outbox.read_pauses.push((id, duration));
        }
    }

    pub fn get_session_count(&self) -> usize {
        self.sessions.len()
    }

    /// Queues the last status of `attempt`. If it acknowledges, `finish_result` must follow.
    pub fn finish_status(&mut self, attempt: Attempt, status: SubmitStatus) {
        let is_old = status.get_position().is_some_and(|position| position < self.old_end);
        self.quotas.get_quota(attempt.quota).remove_attempt(attempt, status, is_old);
        if let Some(session) = self.find_session(attempt.session) {
            session.unanswered_count -= 1;
            session.acknowledged_count += usize::from(status.is_acknowledged());
            session.answers.push_status(attempt.tag, status);
        }
    }

    /// Tells the client to submit `attempt` again, while the gateway keeps waiting for it.
    pub fn request_resend(&mut self, attempt: Attempt) {
        if let Some(session) = self.find_session(attempt.session) {
            session.answers.push_status(attempt.tag, SubmitStatus::Unknown);
        }
    }

    /// Queues the result of `attempt`, or stops waiting for it if `result` is `None`.
    pub fn finish_result(&mut self, attempt: Attempt, result: Option<ResultCode>) {
        if let Some(session) = self.sessions.get_mut(&attempt.session) {
            session.acknowledged_count -= 1;
            if let Some(result) = result {
                if !session.answers.has_results() {
                    self.due_sessions.push(attempt.session);
                }
                session.answers.push_result(attempt.tag, result);
            }
        }
    }

    /// Sends the results that have arrived since the last flush, and the held statuses.
    pub fn flush_results(&mut self, now: Timestamp, outbox: &mut Outbox) {
        for id in self.due_sessions.drain(..) {
            let session = self.sessions.get_mut(&id);
            if let Some(session) = session
                && !session.answers.is_empty()
                && !session.is_deferring_results
            {
                session.send_answers(now, id, outbox);
            }
        }
    }

    /// Sends the frames that are due. Returns whether any session awaits a later one.
    pub fn flush_answers(
        &mut self,
        now: Timestamp,
        terms: &CreditTerms,
        hold: &mut StatusHold,
        outbox: &mut Outbox,
    ) -> bool {
        let (mut is_any_waiting, may_hold) = (false, hold.may_hold(now));
        self.due_sessions.clear();
        // Writing to all sessions takes milliseconds, so those with the most answers go first.
        #[expect(clippy::disallowed_methods, reason = "the sessions are then sorted")]
        let mut sessions = Vec::from_iter(
            (self.sessions.iter_mut())
                .map(|(&id, session)| (Reverse(session.answers.get_status_count()), id, session)),
        );
        sessions.sort_unstable_by_key(|&(status_count, id, _)| (status_count, id));
        let has_many_sessions =
            sessions.get(UNHELD_SESSION_COUNT).is_some_and(|(count, ..)| count.0 > 0);
        for (rank, (_, id, session)) in sessions.into_iter().enumerate() {
            let quota = self.quotas.get_quota(session.quota);
            quota.active_session_count -= usize::from(session.is_active);
            session.is_active = session.unanswered_count > 0;
            quota.active_session_count += usize::from(session.is_active);
            let has_credit_frame =
                session.renew_credit(id, (quota, &mut self.lane_shares), terms, outbox);
            if session.credit.has_submitted() && session.is_draining_reported != self.is_draining {
                session.is_draining_reported = self.is_draining;
                outbox.send_response(id, Response::Draining(self.is_draining));
            }
            // Attempts may wait in a paused connection, and silence would move them to another gateway.
            let is_waiting = session.unanswered_count + session.acknowledged_count > 0
                || now < session.paused_until;
            // The client may hold calls until its lane limits end.
            is_any_waiting |= session.credit.has_lane_limits();
            let silence = now.duration_since(session.sent_at);
            let extra_delay =
                if session.credit.is_congested() { CONGESTED_SILENCE } else { Duration::ZERO };
            let is_due = session.answers.has_results()
                || (has_credit_frame && is_waiting)
                || (is_waiting && silence >= self.keepalive_delay + extra_delay);
            let has_one_frame = has_many_sessions && rank >= UNHELD_SESSION_COUNT;
            let is_held = has_one_frame && may_hold && session.acknowledged_count > 0;
            session.is_deferring_results = has_one_frame && !may_hold;
            if is_due || (session.answers.has_statuses() && !is_held) {
                session.send_answers(now, id, outbox);
            } else if session.answers.has_statuses() {
                self.due_sessions.push(id);
            }
            is_any_waiting |= is_waiting;
        }
        hold.is_holding = !self.due_sessions.is_empty();
        is_any_waiting
    }
}
