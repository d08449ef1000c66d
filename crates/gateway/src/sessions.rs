//! The gateway's client connections, and the answers that are waiting to be sent on them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    AttemptTag, ClientId, ClientIdentity, ClusterConfig, LaneRouter, LimitsConfig, Outbox,
    Response, ResultCode, SessionId, SubmitStatus, Timestamp,
};

use super::admission_window::AdmissionWindow;
use super::quotas::{Quota, QuotaIndex, Quotas};

/// Results wait this long for a status to share a frame with.
const RESULT_DELAY: Duration = Duration::from_millis(4);
/// A session with outstanding attempts gets an empty frame at the first flush after this silence.
const KEEPALIVE_DELAY: Duration = Duration::from_millis(5);
/// The most statuses, and the most results, in one frame.
const ANSWER_COUNT_MAX: usize = 1 << 16;

/// One attempt of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    pub session: SessionId,
    pub tag: AttemptTag,
    pub record_bytes: u32,
    pub quota: QuotaIndex,
}

pub struct Session {
    pub client_id: ClientId,
    pub router: LaneRouter,
    pub quota: QuotaIndex,
    pub has_submitted: bool,
    /// The value of the last [`Response::Draining`].
    is_draining_reported: bool,
    /// The connection is not read until this time.
    paused_until: Timestamp,
    /// The attempts that still await their last status.
    pub unanswered_count: usize,
    /// The acknowledged attempts that still await their result.
    acknowledged_count: usize,
    pub statuses: Vec<(AttemptTag, SubmitStatus)>,
    results: Vec<(AttemptTag, ResultCode)>,
    /// The reply to the last probe, which waits for the next frame.
    pub cutoff: Option<Timestamp>,
    sent_at: Timestamp,
}

#[derive(Default)]
pub struct Sessions {
    sessions: BTreeMap<SessionId, Session>,
    window: AdmissionWindow,
    quotas: Quotas,
    pub is_draining: bool,
}

impl Sessions {
    pub fn new(is_draining: bool) -> Sessions {
        Sessions { is_draining, ..Sessions::default() }
    }

    pub fn update_limits(&mut self, limits: &LimitsConfig) {
        self.quotas.update_limits(limits);
    }

    pub fn open_session(
        &mut self,
        id: SessionId,
        identity: &ClientIdentity,
        config: &ClusterConfig,
    ) {
        let session = Session {
            client_id: identity.client_id,
            router: config.build_lane_router(identity),
            quota: self.quotas.find_or_insert(identity.client_id, &config.limits),
            has_submitted: false,
            is_draining_reported: false,
            paused_until: Timestamp::default(),
            unanswered_count: 0,
            acknowledged_count: 0,
            statuses: Vec::new(),
            results: Vec::new(),
            cutoff: None,
            sent_at: Timestamp::default(),
        };
        self.sessions.insert(id, session);
    }

    pub fn close_session(&mut self, id: SessionId) {
        self.sessions.remove(&id);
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

    /// Returns what decides on the attempts of a session. A full window's fair share is computed
    /// once per flush.
    pub fn find_admission_state(
        &mut self,
        id: SessionId,
    ) -> Option<(&mut Session, &mut Quota, &mut AdmissionWindow)> {
        let Sessions { sessions, window, quotas, .. } = self;
        if window.is_full() && window.fair_share_bytes.is_none() {
            window.fair_share_bytes = Some(quotas.compute_fair_share(window.get_limit_bytes()));
        }
        let session = sessions.get_mut(&id)?;
        let quota = quotas.get_quota(session.quota);
        Some((session, quota, window))
    }

    /// Pauses the reading of an open session if its client ignores refusals.
    pub fn limit_reading(&mut self, now: Timestamp, id: SessionId, outbox: &mut Outbox) {
        let (session, quota) = self.get_session_and_quota(id);
        quota.refill_tokens(now);
        if let Some(duration) = quota.find_read_pause() {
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
        self.window.remove_attempt(attempt.record_bytes, status.get_position().is_some());
        self.quotas.get_quota(attempt.quota).unanswered_bytes -= attempt.record_bytes as usize;
        if let Some(session) = self.find_session(attempt.session) {
            session.unanswered_count -= 1;
            session.acknowledged_count += usize::from(status.is_acknowledged());
            session.statuses.push((attempt.tag, status));
        }
    }

    /// Tells the client to submit `attempt` again, while the gateway keeps waiting for it.
    pub fn request_resend(&mut self, attempt: Attempt) {
        if let Some(session) = self.find_session(attempt.session) {
            session.statuses.push((attempt.tag, SubmitStatus::Unknown));
        }
    }

    /// Queues the result of `attempt`, or stops waiting for it if `result` is `None`.
    pub fn finish_result(&mut self, attempt: Attempt, result: Option<ResultCode>) {
        if let Some(session) = self.find_session(attempt.session) {
            session.acknowledged_count -= 1;
            session.results.extend(result.map(|result| (attempt.tag, result)));
        }
    }

    /// Sends the frames that are due. Returns whether any session awaits a later one.
    pub fn flush_answers(&mut self, now: Timestamp, outbox: &mut Outbox) -> bool {
        self.window.apply_decay(now);
        let mut is_any_waiting = false;
        // Writing to all sessions takes milliseconds, so those with the most answers go first.
        let mut sessions: Vec<_> = self.sessions.iter_mut().collect();
        sessions.sort_by_key(|(_, session)| Reverse(session.statuses.len()));
        for (&id, session) in sessions {
            if session.has_submitted && session.is_draining_reported != self.is_draining {
                session.is_draining_reported = self.is_draining;
                outbox.send_response(id, Response::Draining(self.is_draining));
            }
            // Attempts may wait in a paused connection, and silence would move them to another gateway.
            let is_waiting = session.unanswered_count + session.acknowledged_count > 0
                || now < session.paused_until;
            let silence = now.duration_since(session.sent_at);
            let mut is_due = !session.statuses.is_empty()
                || (!session.results.is_empty() && (silence >= RESULT_DELAY || !is_waiting))
                || (is_waiting && silence >= KEEPALIVE_DELAY);
            if let Some(cutoff) = session.cutoff.take_if(|_| is_due) {
                outbox.send_response(id, Response::Cutoff(cutoff));
            }
            while is_due {
                let statuses = take_answers(&mut session.statuses);
                // A result never overtakes its status.
                let has_more_statuses = !session.statuses.is_empty();
                let results =
                    if has_more_statuses { Vec::new() } else { take_answers(&mut session.results) };
                outbox.send_response(id, Response::Answers { statuses, results });
                session.sent_at = now;
                is_due = has_more_statuses || !session.results.is_empty();
            }
            is_any_waiting |= is_waiting;
        }
        is_any_waiting
    }
}

fn take_answers<T>(answers: &mut Vec<T>) -> Vec<T> {
    answers.drain(..answers.len().min(ANSWER_COUNT_MAX)).collect()
}
