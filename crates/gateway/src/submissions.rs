//! Decides which attempts of a `Submit` request are forwarded, and why the others are refused.

use std::time::Duration;

use lanecast_protocol::{
    AttemptTag, Batch, ErrorKind, Outbox, Refusal, Response, SessionId, SubmitStatus, Timestamp,
};

use super::Gateway;
use super::sessions::Attempt;
use super::verdicts::ENTRY_TIMEOUT;

/// After this long without a complete round, a refusal names the stall and not the load.
const STALL_DURATION_MIN: Duration = Duration::from_secs(1);
/// The most unanswered attempts of one session. Further ones are refused as `busy`.
const SESSION_ATTEMPT_COUNT_MAX: usize = 1 << 20;
/// The most attempts of all sessions that wait for a summary. Further ones are refused as `busy`.
const WAITER_COUNT_MAX: usize = 1 << 23;

impl Gateway {
    pub(super) fn handle_submit(
        &mut self,
        now: Timestamp,
        session_id: SessionId,
        tags: &[AttemptTag],
        batch: &Batch,
        outbox: &mut Outbox,
    ) {
        let refusal = self.select_refusal(now);
        let Some((session, quota, window)) = self.sessions.find_admission_state(session_id) else {
            return;
        };
        let (tag_count, count) = (tags.len(), batch.get_count());
        if tag_count != count as usize {
            let message = format!("Submit has {tag_count} tags for {count} transactions");
            outbox
                .send_response(session_id, Response::Error { kind: ErrorKind::Malformed, message });
            return;
        }
        session.has_submitted = true;
        quota.refill_tokens(now);
        // Attempts that time out free the window, so it alone would not end a stall's intake.
        let is_stalled = now.duration_since(self.advanced_at) >= ENTRY_TIMEOUT;
        for (&tag, transaction) in tags.iter().zip(batch.iter()) {
            let result = Refusal::check_sizes(transaction.id, transaction.payload).and_then(|()| {
                if transaction.client_id != session.client_id || session.client_id.is_auditor() {
                    return Err(Refusal::Unauthorized);
                }
                if session.unanswered_count >= SESSION_ATTEMPT_COUNT_MAX
                    || self.waiter_count >= WAITER_COUNT_MAX
                {
                    return Err(Refusal::Busy);
                }
                let lane = session.router.select_lane(transaction.id);
                if self.forwarder.has_leader(now, lane) {
                    if is_stalled
                        || (window.check_overload(now)
                            && window.has_fair_share(quota.unanswered_bytes))
                    {
                        return Err(refusal);
                    }
                    // A stall fills the quota too, and is then the reason to give.
                    quota
                        .check_limits()
                        .map_err(|own| if refusal == Refusal::Busy { own } else { refusal })?;
                }
                let record_bytes = transaction.get_record_bytes() as u32;
                let attempt =
                    Attempt { session: session_id, tag, record_bytes, quota: session.quota };
                self.forwarder.forward_transaction(now, lane, attempt, transaction, outbox)?;
                window.add_attempt(record_bytes);
                quota.add_attempt(record_bytes);
                Ok(())
            });
            match result {
                Ok(()) => session.unanswered_count += 1,
                Err(refusal) => {
                    session.statuses.push((tag, SubmitStatus::Refused(refusal)));
                    if !matches!(
                        refusal,
                        Refusal::Stalled | Refusal::Unavailable | Refusal::DiskFull
                    ) {
                        quota.record_refusal(transaction.get_record_bytes());
                    }
                }
            }
        }
        self.next_flush = self.next_flush.min(now + self.flush_timeout);
    }

    /// Returns the reason to give for an attempt that the gateway does not admit.
    pub(super) fn select_refusal(&self, now: Timestamp) -> Refusal {
        if now.duration_since(self.summarized_at) >= ENTRY_TIMEOUT {
            // A gateway that hears no aggregator is cut off, and its clients should use another one.
            Refusal::Unavailable
        } else if now.duration_since(self.advanced_at) >= STALL_DURATION_MIN {
            Refusal::Stalled
        } else {
            Refusal::Busy
        }
    }
}
