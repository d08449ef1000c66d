//! The expiry of IDs: a lane refuses the IDs that its [`IdExpiry`] covers, and drops their records.
//!
//! Only the operator adds to that state, and nothing takes from it. P3 holds because:
//! - A record is dropped only below a committed horizon, and only if its client had a committed policy,
//!   on this node or on the donor of a gap. This node's log has synced both by then, so a forced recovery
//!   or a restore that continues from its disk keeps them.
//! - A leader admits no ID that has expired by the horizons and policies in its log, committed or not. Its
//!   log holds all committed ones, unless a later term has committed one; then its new entries never commit.
//! - That check runs when a lookup has been answered, so it covers each drop that the lookup saw.
//!
//! A client's IDs have dates from the entry that states its policy `business-date`, and none before it. A
//! retry across that entry is not ordered again:
//! - A dated ID is also looked up without its date, which selects the same lane.
//! - A new ID without a date is refused, because it may be in the order under any date.

use std::collections::BTreeSet;

use lanecast_protocol::{
    ClientId, CommitTime, ErrorKind, IdExpiry, IdPolicies, IdPolicy, Input, LaneMessage, Outbox,
    Refusal, Request, Response, SessionId, Transaction,
};

use crate::consensus::Log;
use crate::lane::Lane;

/// Returns the horizons and policies in `log`, committed or not.
pub fn find_logged_expiry(log: &Log) -> IdExpiry {
    let mut expiry = log.get_totals().id_expiry.clone();
    let uncommitted = log.iter_after(log.get_commit_index());
    for progress in uncommitted.filter_map(|entry| entry.progress.as_ref()) {
        expiry.merge_changes(&progress.id_expiry);
    }
    expiry
}

/// A leader's horizons and policies, for one term.
pub struct LeaderExpiry {
    /// Those in the log, committed or not.
    logged: IdExpiry,
    /// What the operator has requested beyond `logged`.
    unlogged: IdExpiry,
}

impl LeaderExpiry {
    pub fn new(log: &Log) -> LeaderExpiry {
        LeaderExpiry { logged: find_logged_expiry(log), unlogged: IdExpiry::default() }
    }

    /// Returns false and changes nothing if the lane would have more than [`IdPolicies::COUNT_MAX`].
    pub fn request_changes(&mut self, changes: &IdExpiry) -> bool {
        let mut unlogged = changes.compute_changes(&self.logged);
        unlogged.merge_changes(&self.unlogged);
        let new_count = unlogged.policies.as_slice().len();
        let is_accepted = new_count
            <= IdPolicies::COUNT_MAX.saturating_sub(self.logged.policies.as_slice().len());
        if is_accepted {
            self.unlogged = unlogged;
        }
        is_accepted
    }

    pub fn get_unlogged_changes(&self) -> &IdExpiry {
        &self.unlogged
    }

    /// Records that the entry being appended states the unlogged changes.
    pub fn record_logged_changes(&mut self) {
        self.logged.merge_changes(&std::mem::take(&mut self.unlogged));
    }
}

/// Returns why a member with `log` refuses the ID of `transaction`, whatever its lookup found. `too_old`
/// is final, so the refusal is transient while it rests on an entry that may yet be overwritten.
#[inline]
pub fn find_expiry_refusal(
    transaction: Transaction<'_>,
    log: &Log,
    leader: Option<&LeaderExpiry>,
) -> Option<Refusal> {
    if log.get_totals().id_expiry.is_expired(transaction) {
        return Some(Refusal::TooOld);
    }
    leader?.logged.is_expired(transaction).then_some(Refusal::Unavailable)
}

/// Returns why a leader with `log` refuses `transaction` at the commit time `time`, if its ID is new. As for
/// expiry, the refusal is transient while the policy's entry may yet be overwritten.
#[inline]
pub fn find_date_refusal(
    transaction: Transaction<'_>,
    time: Option<CommitTime>,
    log: &Log,
    leader: &LeaderExpiry,
) -> Option<Refusal> {
    let has_policy = |expiry: &IdExpiry| {
        expiry.policies.has_policy(transaction.client_id, IdPolicy::BusinessDate)
    };
    let date = transaction.get_id_date();
    if !has_policy(&leader.logged) {
        return date.map(|_| Refusal::DateNotAllowed);
    }
    if !has_policy(&log.get_totals().id_expiry) {
        return Some(Refusal::Unavailable);
    }
    let Some(date) = date else { return Some(Refusal::DateRequired) };
    date.is_too_far_after(time?).then_some(Refusal::DateTooFar)
}

/// The union of what a node's members have committed. Each report of a replica is answered with it.
#[derive(Default)]
pub struct CommittedExpiries {
    union: IdExpiry,
    /// The number of policies of each lane that `union` covers. A lane never loses one.
    policy_counts: Vec<usize>,
}

impl CommittedExpiries {
    /// Returns the union of `expiries`, in which each lane keeps its index. It reads only the policies of the
    /// lanes that have new ones.
    pub fn merge_expiries<'a>(
        &mut self,
        expiries: impl ExactSizeIterator<Item = &'a IdExpiry>,
    ) -> IdExpiry {
        self.policy_counts.resize(expiries.len(), 0);
        for (expiry, merged_count) in expiries.zip(&mut self.policy_counts) {
            let count = expiry.policies.as_slice().len();
            let is_merged = std::mem::replace(merged_count, count) == count;
            let policies = if is_merged { IdPolicies::default() } else { expiry.policies.clone() };
            self.union.merge_changes(&IdExpiry { policies, ..*expiry });
        }
        self.union.clone()
    }
}

pub fn get_committed_expiry(lane: &Lane) -> &IdExpiry {
    &lane.get_member().get_log().get_totals().id_expiry
}

/// The open sessions of the operator, which may expire IDs.
#[derive(Default)]
pub struct OperatorSessions(BTreeSet<SessionId>);

impl OperatorSessions {
    pub fn contains_session(&self, session: SessionId) -> bool {
        self.0.contains(&session)
    }

    /// Tracks the sessions, and passes the operator's requests to expire IDs to `lanes`. Another
    /// client's request is answered with an error.
    pub fn handle_input(
        &mut self,
        input: &Input<LaneMessage>,
        lanes: &mut [Lane],
        outbox: &mut Outbox,
    ) {
        match *input {
            Input::SessionOpened { session, ref identity }
                if identity.client_id == ClientId::OPERATOR =>
            {
                self.0.insert(session);
            }
            Input::SessionClosed { session } => _ = self.0.remove(&session),
            Input::Request {
                session,
                request: Request::ExpireIds { .. } | Request::UpdateIdExpiry { .. },
            } if !self.0.contains(&session) => {
                let (kind, message) = (ErrorKind::Unauthorized, "only the operator may expire IDs");
                outbox.send_response(session, Response::Error { kind, message: message.into() });
            }
            Input::Request { request: Request::ExpireIds { horizon }, .. } => {
                update_lanes(lanes, &IdExpiry { horizon, ..IdExpiry::default() });
            }
            Input::Request {
                session,
                request: Request::UpdateIdExpiry { horizon, ref policies },
            } => {
                let changes =
                    IdExpiry { horizon, policies: policies.clone(), ..IdExpiry::default() };
                outbox.send_response(session, update_lanes(lanes, &changes));
            }
            _ => {}
        }
    }
}

/// Returns the response to [`Request::UpdateIdExpiry`].
fn update_lanes(lanes: &mut [Lane], changes: &IdExpiry) -> Response {
    if changes.policies.has_policy(ClientId::OPERATOR, IdPolicy::BusinessDate) {
        let message = "the operator's own IDs cannot have the policy business-date".to_owned();
        return Response::Error { kind: ErrorKind::Invalid, message };
    }
    if !lanes.iter_mut().all(|lane| lane.request_expiry(changes)) {
        let message = format!(
            "at most {} clients may have an ID policy; one with two counts twice",
            IdPolicies::COUNT_MAX
        );
        return Response::Error { kind: ErrorKind::Invalid, message };
    }
    let list_state =
        |lane: &Lane| (lane.get_member().get_lane(), get_committed_expiry(lane).clone());
    Response::IdExpiries(lanes.iter().map(list_state).collect())
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::IdTime;

    use super::*;

    fn build_expiry(horizon: u64, client_ids: &[u32]) -> IdExpiry {
        let policies = client_ids.iter().map(|&id| (ClientId(id), IdPolicy::UuidV7)).collect();
        IdExpiry { horizon: IdTime(horizon), policies, ..IdExpiry::default() }
    }

    #[test]
    fn union_reads_only_the_policies_of_lanes_that_have_new_ones() {
        let mut expiries = CommittedExpiries::default();
        let lanes = [build_expiry(5, &[1]), build_expiry(0, &[2])];
        assert_eq!(expiries.merge_expiries(lanes.iter()), build_expiry(5, &[1, 2]));
        // No lane replaces a policy. Client 9 shows whether its list is read.
        let lanes = [build_expiry(7, &[9]), build_expiry(0, &[2, 3]), build_expiry(0, &[4])];
        assert_eq!(expiries.merge_expiries(lanes.iter()), build_expiry(7, &[1, 2, 3, 4]));
    }
}
