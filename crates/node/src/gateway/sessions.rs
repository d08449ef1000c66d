//! The gateway's client connections, and the answers that are waiting to be sent on them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    AttemptTag, ClientId, LaneRouter, Outbox, Response, ResultCode, SessionId, SubmitStatus,
    Timestamp,
};

use super::admission_window::AdmissionWindow;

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
}

pub struct Session {
    pub client_id: ClientId,
    pub router: LaneRouter,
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
}

impl Sessions {
    pub fn open_session(&mut self, id: SessionId, client_id: ClientId, router: LaneRouter) {
        let session = Session {
            client_id,
            router,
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

    pub fn find_session_and_window(
        &mut self,
        id: SessionId,
    ) -> Option<(&mut Session, &mut AdmissionWindow)> {
        Some((self.sessions.get_mut(&id)?, &mut self.window))
    }

    pub fn get_session_count(&self) -> usize {
        self.sessions.len()
    }

    /// Queues the last status of `attempt`. If it acknowledges, `finish_result` must follow.
    pub fn finish_status(&mut self, attempt: Attempt, status: SubmitStatus) {
        self.window.remove_attempt(attempt.record_bytes, status.get_position().is_some());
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
            let is_waiting = session.unanswered_count + session.acknowledged_count > 0;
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
