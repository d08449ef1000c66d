//! Forwards the attempts that have waited for the credit of their lanes, and derives the sessions' credit from it.

use std::time::Duration;

use lanecast_protocol::{LaneId, Outbox, Refusal, SessionId, SubmitStatus, Timestamp};

use crate::Gateway;
use crate::credit::{BACKLOG_TIME_S, LaneShare};
use crate::lane_queue::{LaneQueue, WaitingAttempt};
use crate::submissions::QUEUE_TIMEOUT;

/// Below the 2 s after which a client without progress changes its gateway.
const TURN_TIMEOUT: Duration = Duration::from_millis(1500);
/// A shorter wait for a lane is that for the next credit, and no backlog of the client.
const BACKLOG_WAIT_MIN: Duration = Duration::from_millis(40);
/// Without a backlog, each client may send this part of a lane's share at once. Reading a burst takes the CPU from the lanes of its node.
const BURST_CLIENT_COUNT: usize = 4;

impl Gateway {
    /// Forwards what the credit allows, and refuses what has waited too long.
    pub(super) fn drain_lane_queues(&mut self, now: Timestamp, outbox: &mut Outbox) {
        if self.lane_queued_count == 0 {
            return;
        }
        let (outage, is_stopped) = (self.find_outage(now), self.is_admission_stopped(now));
        let (lane_count, mut expired) = (self.lane_queues.len(), Vec::new());
        // The lanes of one leader share a limit, so the first to be served rotates.
        let first_index = self.next_lane_index;
        for index in (first_index..lane_count).chain(0..first_index) {
            let lane = LaneId(index as u16);
            if self.lane_queues[index].is_empty() {
                continue;
            }
            let has_route = self.dispatcher.has_route(now, lane);
            while (!has_route || outage.is_none() && !is_stopped)
                && let Some(waiting) = self.lane_queues[index].pop_attempt(|attempt| {
                    !has_route || self.dispatcher.has_credit(now, lane, attempt)
                })
            {
                self.next_lane_index = (index + 1) % lane_count;
                self.finish_wait(now, lane, &waiting, None, outbox);
            }
            let timeouts = match outage {
                _ if is_stopped => [Duration::ZERO; 2],
                Some(_) => [QUEUE_TIMEOUT; 2],
                None => [QUEUE_TIMEOUT, TURN_TIMEOUT],
            };
            self.lane_queues[index].take_expired(now, timeouts, &mut expired);
            for waiting in expired.drain(..) {
                self.finish_wait(now, lane, &waiting, outage.or(Some(Refusal::Busy)), outbox);
            }
        }
    }

    /// Forwards an attempt that has left the queue of `lane`, unless it has a `refusal`.
    fn finish_wait(
        &mut self,
        now: Timestamp,
        lane: LaneId,
        waiting: &WaitingAttempt,
        refusal: Option<Refusal>,
        outbox: &mut Outbox,
    ) {
        let (attempt, checksum) = waiting.attempt.read_value();
        let (session, quota) = self.sessions.get_session_and_quota(attempt.session);
        let (record_bytes, transaction) = (attempt.record_bytes.into(), waiting.get_transaction());
        let result = refusal.map_or(Ok(()), Err).and_then(|()| {
            let attempt = (attempt, session.unix_ms);
            self.dispatcher.forward_transaction(now, lane, attempt, transaction, checksum, outbox)
        });
        if now >= waiting.received_at + BACKLOG_WAIT_MIN {
            quota.record_lane_wait(now);
        }
        match result {
            Ok(()) => quota.record_forward(attempt),
            Err(refusal) => {
                quota.discard_attempt(attempt);
                session.unanswered_count -= 1;
                session.answers.push_status(attempt.tag, SubmitStatus::Refused(refusal));
            }
        }
        let lane_index = session.router.select_lane_index(transaction.id);
        session.credit.record_dequeue(lane_index, record_bytes);
        session.credit.lane_queued_bytes -= record_bytes;
        self.stage_timer.record_dequeue(waiting.received_at, 1);
        self.queued_bytes -= record_bytes;
        self.lane_queued_count -= 1;
    }

    /// Drops the session and its queued attempts.
    pub(super) fn close_session(&mut self, session: SessionId) {
        let queued_bytes = self.sessions.close_session(session);
        self.queued_bytes -= queued_bytes;
        for queue in self.lane_queues.iter_mut().filter(|_| queued_bytes > 0) {
            queue.discard_session(session, |attempt| {
                self.sessions.quotas.get_quota(attempt.quota).discard_attempt(attempt);
                self.lane_queued_count -= 1;
            });
        }
    }

    /// Divides the pace of each lane among the clients that wait for it.
    pub(super) fn update_lane_shares(&mut self, now: Timestamp) {
        let compute_share = |(lane, queue): (LaneId, &LaneQueue)| {
            let client_count = queue.count_backlogged_clients(now);
            let byte_count = BACKLOG_TIME_S * self.dispatcher.get_bytes_per_s(lane);
            LaneShare {
                byte_count: byte_count as usize / client_count.unwrap_or(BURST_CLIENT_COUNT),
                is_backlogged: client_count.is_some(),
            }
        };
        let queues = (0..).map(LaneId).zip(&self.lane_queues);
        self.sessions.set_lane_shares(queues.map(compute_share).collect());
    }
}
