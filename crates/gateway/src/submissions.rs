//! Queues the attempts of `Submit` requests per client, and passes them on as the client's limits allow. One whose
//! lane lacks credit then waits in that lane's queue, and delays no other.
//!
//! Credit keeps each queue about one latency long. An attempt that exceeds the windows is refused
//! only after it has waited for [`QUEUE_TIMEOUT`], or above [`QUEUED_BYTES_MAX`].

use std::time::Duration;

use lanecast_protocol::{
    AttemptTag, Batch, Checked, ConnectionBinding, ErrorKind, Outbox, RecordChecksum, Refusal,
    Response, SessionId, SubmitChecksum, SubmitStatus, Timestamp,
};

use crate::Gateway;
use crate::admission_results::ENTRY_TIMEOUT;
use crate::credit::CreditTerms;
use crate::lane_queue::WaitingAttempt;
use crate::quotas::{QueuedRequest, QuotaIndex};
use crate::sessions::Attempt;

/// After this long without a complete round, attempts wait in their queue, and are then refused as `Stalled`.
const STALL_DURATION_MIN: Duration = Duration::from_secs(1);
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_millis(500);
/// Above this size of all queues, an attempt that must wait is refused at once.
const QUEUED_BYTES_MAX: usize = 256 << 20;
/// The most attempts of all sessions that wait for a summary. Further ones are refused as `busy`.
const WAITER_COUNT_MAX: usize = 1 << 23;

/// Returns the tag and checksum of each record of a request, or why the request is malformed. The values that
/// are kept are those that `expected_checksum` has confirmed.
fn check_attempts(
    session: SessionId,
    binding: &mut ConnectionBinding,
    tags: &[AttemptTag],
    expected_checksum: Option<SubmitChecksum>,
    batch: &Batch,
) -> Result<Vec<Checked<(AttemptTag, RecordChecksum)>>, String> {
    let (tag_count, count) = (tags.len(), batch.get_count() as usize);
    if tag_count != count {
        return Err(format!("Submit has {tag_count} tags for {count} transactions"));
    }
    let (mut attempts, mut checksum) = (Vec::with_capacity(count), SubmitChecksum::default());
    for (&tag, transaction) in tags.iter().zip(batch.iter()) {
        let record_checksum = RecordChecksum::from_transaction(transaction);
        checksum.add_attempt(tag, record_checksum);
        attempts.push(Checked::with_key(session, (tag, record_checksum)));
    }
    if expected_checksum.is_some_and(|expected| expected != binding.bind_submit(checksum)) {
        return Err("CheckedSubmit does not match its checksum; check the memory of the client and the gateway".to_owned());
    }
    Ok(attempts)
}

impl Gateway {
    pub(super) fn handle_submit(
        &mut self,
        now: Timestamp,
        session_id: SessionId,
        tags: &[AttemptTag],
        checksum: Option<SubmitChecksum>,
        batch: Batch,
        outbox: &mut Outbox,
    ) {
        let binding = &mut self.sessions.get_session_and_quota(session_id).0.answers.binding;
        let attempts = match check_attempts(session_id, binding, tags, checksum, &batch) {
            Ok(attempts) => attempts,
            Err(message) => {
                let error = Response::Error { kind: ErrorKind::Malformed, message };
                return outbox.send_response(session_id, error);
            }
        };
        let count = attempts.len();
        let (session, quota) = self.sessions.get_session_and_quota(session_id);
        let (quota_index, byte_count) = (session.quota, batch.as_bytes().len());
        let excess_bytes = session.credit.record_request(byte_count);
        if count > 0 {
            session.unanswered_count += count;
            quota.record_bytes = byte_count / count;
            self.queued_bytes += byte_count;
            let request = QueuedRequest {
                session: session_id,
                batch,
                attempts,
                next_index: 0,
                received_at: now,
            };
            quota.queue.push_back(request);
        }
        self.sessions.record_excess(now, session_id, excess_bytes, outbox);
        self.drain_queue(now, quota_index, outbox);
        self.sessions.grant_credit(session_id, &self.get_credit_terms(now), outbox);
        self.next_flush = self.next_flush.min(now + self.flush_timeout);
    }

    /// Resizes the windows after answers, and forwards what now fits.
    pub(super) fn drain_queues(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let (end, quotas) = (self.order.get_end().position, &mut self.sessions.quotas);
        if self.congestion.is_update_due(now) {
            let (total, largest) = quotas.take_usage(now);
            self.congestion.update_windows(now, end, total, largest);
        }
        self.windows = self.congestion.get_windows();
        let indexes = quotas.list_nonempty_queues();
        self.drain_lane_queues(now, outbox);
        for index in indexes {
            self.drain_queue(now, index, outbox);
        }
    }

    /// Forwards or refuses the attempts of one client, in order, until one must wait.
    fn drain_queue(&mut self, now: Timestamp, quota_index: QuotaIndex, outbox: &mut Outbox) {
        let outage = self.find_outage(now);
        let is_admission_stopped = self.is_admission_stopped(now);
        let quota = self.sessions.quotas.get_quota(quota_index);
        quota.refill_tokens(now);
        quota.advance_pacing(now, &self.windows);
        while let Some(mut request) = self.sessions.quotas.get_quota(quota_index).queue.pop_front()
        {
            let may_wait = now.duration_since(request.received_at) < QUEUE_TIMEOUT
                && self.queued_bytes <= QUEUED_BYTES_MAX;
            let (session, quota) = self.sessions.get_session_and_quota(request.session);
            let (mut byte_count, mut invalid_bytes, mut dequeued_count) = (0, 0, 0);
            let attempts =
                request.attempts.iter().zip(request.batch.iter()).skip(request.next_index);
            'attempts: for (attempt, transaction) in attempts {
                let (tag, checksum) = attempt.read_with_key(request.session);
                let record_bytes = transaction.get_record_bytes();
                let lane_index = session.router.select_lane_index(transaction.id);
                // `Some(Ok)` if forwarded, `Some(Err)` if refused, `None` if the attempt must wait.
                let outcome = 'attempt: {
                    if let Err(refusal) = session.check_transaction(transaction) {
                        // This refusal is final, and no leader verifies the record.
                        let is_intact = RecordChecksum::from_transaction(transaction) == checksum;
                        assert!(
                            is_intact,
                            "the record of tag={tag} is corrupt in this process's memory"
                        );
                        invalid_bytes += record_bytes;
                        break 'attempt Some(Err(refusal));
                    }
                    let lane = session.router.get_lanes()[lane_index];
                    let has_route = self.dispatcher.has_route(now, lane);
                    if has_route {
                        if is_admission_stopped {
                            break 'attempt Some(Err(outage.unwrap_or(Refusal::Busy)));
                        }
                        // A forwarded attempt can no longer be refused, and would end as `unknown`.
                        let admission =
                            outage.map_or_else(|| quota.check_admission(now, &self.windows), Err);
                        if let Err(refusal) = admission {
                            break 'attempt (!may_wait).then_some(Err(refusal));
                        }
                    }
                    let attempt = Attempt {
                        session: request.session,
                        tag,
                        record_bytes: record_bytes as u16,
                        index_cost: quota.get_index_cost(),
                        quota: quota_index,
                    };
                    let lane_queue = &mut self.lane_queues[lane.to_index()];
                    if has_route
                        && !(lane_queue.is_empty()
                            && self.dispatcher.has_credit(now, lane, attempt))
                    {
                        if self.queued_bytes > QUEUED_BYTES_MAX {
                            break 'attempt Some(Err(Refusal::Busy));
                        }
                        let waiting = WaitingAttempt::new(
                            (attempt, checksum),
                            transaction,
                            request.received_at,
                        );
                        lane_queue.push_attempt(now, waiting);
                        quota.add_attempt(attempt);
                        session.credit.record_lane_wait(now, lane_index, record_bytes);
                        self.lane_queued_count += 1;
                        request.next_index += 1;
                        continue 'attempts;
                    }
                    let result = self.dispatcher.forward_transaction(
                        now,
                        lane,
                        (attempt, session.unix_ms),
                        transaction,
                        checksum,
                        outbox,
                    );
                    Some(result.map(|()| {
                        quota.add_attempt(attempt);
                        quota.record_forward(attempt);
                    }))
                };
                let Some(result) = outcome else { break };
                if let Err(refusal) = result {
                    session.unanswered_count -= 1;
                    session.answers.push_status(tag, SubmitStatus::Refused(refusal));
                }
                request.next_index += 1;
                dequeued_count += 1;
                byte_count += record_bytes;
                session.credit.record_dequeue(lane_index, record_bytes);
            }
            self.stage_timer.record_dequeue(request.received_at, dequeued_count);
            self.queued_bytes -= byte_count;
            let (session_id, is_waiting) =
                (request.session, request.next_index < request.attempts.len());
            if is_waiting {
                quota.queue.push_front(request);
            }
            self.sessions.record_excess(now, session_id, invalid_bytes, outbox);
            if is_waiting {
                return;
            }
        }
    }

    /// Lanes keep granting credit while another one stalls the order.
    pub(super) fn is_admission_stopped(&self, now: Timestamp) -> bool {
        now.duration_since(self.advanced_at) >= ENTRY_TIMEOUT
            || self.waiter_count >= WAITER_COUNT_MAX
    }

    pub(super) fn get_credit_terms(&self, now: Timestamp) -> CreditTerms {
        CreditTerms {
            now,
            windows: self.windows,
            outage: self.find_outage(now),
            is_slow: self.slowness.is_slow(now),
        }
    }

    /// Returns the reason for all refusals while the order does not advance.
    pub(super) fn find_outage(&self, now: Timestamp) -> Option<Refusal> {
        if now.duration_since(self.summarized_at) >= ENTRY_TIMEOUT {
            // A gateway that receives no summary is partitioned, and its clients should use another
            // one.
            Some(Refusal::Unavailable)
        } else {
            (now.duration_since(self.advanced_at) >= STALL_DURATION_MIN).then_some(Refusal::Stalled)
        }
    }
}
