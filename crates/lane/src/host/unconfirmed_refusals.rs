//! Holds admission results with a final refusal that a later leader could contradict.
//!
//! A deposed leader may lack a client's ID policy, or an ID that is ordered. Such results therefore wait until
//! an entry that was appended after the decision has committed in the same term, as the absence in a lookup does.

use std::time::Duration;

use lanecast_protocol::{
    AdmissionChecksum, AdmissionResult, GatewayMessage, LaneId, LogIndex, Refusal, Term, Timestamp,
};

use super::LaneHost;
use super::forward_relay::ReplyPath;
use crate::peer_monitor::convert_to_us;

/// The longest wait for a commit. The gateway waits no longer.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The most replies that wait. The refusals of further ones become `Unavailable`.
const REPLY_COUNT_MAX: usize = 4096;

pub(super) struct UnconfirmedReply {
    path: ReplyPath,
    message: GatewayMessage,
    decided_at: Timestamp,
    /// The lanes of the refusals, each with its term and its last index at the decision.
    log_ends: Vec<(LaneId, Term, LogIndex)>,
}

fn needs_confirmation(result: &AdmissionResult) -> bool {
    matches!(result, AdmissionResult::Refused(Refusal::DateNotAllowed | Refusal::DateTooFar))
}

impl LaneHost {
    /// Queues `message`, the admission results of transactions of `lanes`, now or once its refusals are confirmed.
    pub(super) fn queue_confirmed_reply(
        &mut self,
        now: Timestamp,
        path: ReplyPath,
        lanes: &[LaneId],
        message: GatewayMessage,
    ) {
        let mut log_ends = Vec::new();
        if let GatewayMessage::AdmissionResults { admission_results, .. } = &message {
            let results = lanes.iter().zip(admission_results);
            for (&lane, _) in results.filter(|(_, result)| needs_confirmation(result)) {
                let member = self.find_lane(lane).expect("its leader has refused").get_member();
                let log_end = (lane, member.get_term(), member.get_log().get_last().id.index);
                if !log_ends.contains(&log_end) {
                    log_ends.push(log_end);
                }
            }
        }
        if log_ends.is_empty() {
            return self.queue_reply(path, message);
        }
        let reply = UnconfirmedReply { path, message, decided_at: now, log_ends };
        match self.unconfirmed_replies.len() < REPLY_COUNT_MAX {
            true => self.unconfirmed_replies.push_back(reply),
            false => self.release_reply(now, reply, false),
        }
    }

    /// Queues the oldest replies whose refusals are confirmed, or no longer can be.
    pub(super) fn release_unconfirmed_replies(&mut self, now: Timestamp) {
        while let Some(reply) = self.unconfirmed_replies.front() {
            let (mut is_leading, mut is_committed) = (true, true);
            for &(lane, term, last_index) in &reply.log_ends {
                let member = self.lanes[self.find_lane_index(lane).expect("no lane is removed")]
                    .get_member();
                is_leading &= member.is_leader() && member.get_term() == term;
                is_committed &= member.get_log().get_commit_index() > last_index;
            }
            if is_leading && !is_committed && now < reply.decided_at + WAIT_TIMEOUT {
                return;
            }
            let reply = self.unconfirmed_replies.pop_front().expect("the queue has a front");
            self.release_reply(now, reply, is_leading && is_committed);
        }
    }

    fn release_reply(&mut self, now: Timestamp, mut reply: UnconfirmedReply, is_confirmed: bool) {
        if let GatewayMessage::AdmissionResults {
            request_id,
            admission_results,
            held_us,
            checksum,
            ..
        } = &mut reply.message
        {
            *held_us = held_us.saturating_add(convert_to_us(now.duration_since(reply.decided_at)));
            // Results that were damaged while they waited keep their mismatch, which the gateway detects.
            if !is_confirmed
                && *checksum == AdmissionChecksum::from_results(*request_id, admission_results)
            {
                for result in
                    admission_results.iter_mut().filter(|result| needs_confirmation(result))
                {
                    *result = AdmissionResult::Refused(Refusal::Unavailable);
                }
                *checksum = AdmissionChecksum::from_results(*request_id, admission_results);
            }
        }
        self.queue_reply(reply.path, reply.message);
    }
}
