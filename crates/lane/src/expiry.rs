//! The expiry horizon: the time below which a lane refuses UUIDv7 IDs and drops their records.
//!
//! Only the operator raises it, and nothing lowers it. P3 holds because:
//! - A record is dropped only below a committed horizon, on this node or on the donor of a gap.
//! - A leader admits no ID below the highest horizon in its log, committed or not. Its log holds every
//!   committed horizon, unless a later term has committed one; then its new entries never commit.
//! - That check runs when a lookup has been answered, so it covers each drop that the lookup saw.

use std::collections::BTreeSet;

use lanecast_protocol::{
    ClientId, ErrorKind, IdTime, Input, LaneMessage, Outbox, Refusal, Request, Response, SessionId,
};

use crate::consensus::Log;

/// Returns the highest horizon in `log`, committed or not.
pub fn find_logged_horizon(log: &Log) -> IdTime {
    let uncommitted = log.iter_after(log.get_commit_index());
    let horizons = uncommitted.filter_map(|entry| Some(entry.progress.as_ref()?.expiry_horizon));
    horizons.fold(log.get_totals().expiry_horizon, IdTime::max)
}

/// A leader's horizons, for one term.
pub struct LeaderExpiry {
    /// The highest horizon in the log, committed or not.
    logged_horizon: IdTime,
    requested_horizon: IdTime,
}

impl LeaderExpiry {
    pub fn new(log: &Log) -> LeaderExpiry {
        LeaderExpiry { logged_horizon: find_logged_horizon(log), requested_horizon: IdTime(0) }
    }

    pub fn request_horizon(&mut self, horizon: IdTime) {
        self.requested_horizon = self.requested_horizon.max(horizon);
    }

    /// Returns the requested horizon, if it is above those in the log.
    pub fn get_unlogged_horizon(&self) -> Option<IdTime> {
        (self.requested_horizon > self.logged_horizon).then_some(self.requested_horizon)
    }

    /// Records that the entry being appended states `horizon`.
    pub fn record_logged_horizon(&mut self, horizon: IdTime) {
        self.logged_horizon = self.logged_horizon.max(horizon);
    }
}

/// Returns why a member with `log` refuses `id`, whatever its lookup found. `too_old` is final, so
/// below a horizon that may yet be overwritten the refusal is transient.
#[inline]
pub fn find_expiry_refusal(id: &[u8], log: &Log, leader: Option<&LeaderExpiry>) -> Option<Refusal> {
    let committed_horizon = log.get_totals().expiry_horizon;
    let horizon = committed_horizon.max(leader.map_or(IdTime(0), |leader| leader.logged_horizon));
    if horizon == IdTime(0) {
        return None;
    }
    let time = IdTime::from_id(id).filter(|&time| time < horizon)?;
    Some(if time < committed_horizon { Refusal::TooOld } else { Refusal::Unavailable })
}

/// The open sessions of the operator, which may raise the horizon.
#[derive(Default)]
pub struct OperatorSessions(BTreeSet<SessionId>);

impl OperatorSessions {
    pub fn contains_session(&self, session: SessionId) -> bool {
        self.0.contains(&session)
    }

    /// Returns the horizon that `input` requests, if the operator sent it. Another client's request
    /// is answered with an error.
    pub fn handle_input(
        &mut self,
        input: &Input<LaneMessage>,
        outbox: &mut Outbox,
    ) -> Option<IdTime> {
        match *input {
            Input::SessionOpened { session, ref identity }
                if identity.client_id == ClientId::OPERATOR =>
            {
                self.0.insert(session);
            }
            Input::SessionClosed { session } => _ = self.0.remove(&session),
            Input::Request { session, request: Request::ExpireIds { horizon } } => {
                if self.0.contains(&session) {
                    return Some(horizon);
                }
                let (kind, message) = (ErrorKind::Unauthorized, "only the operator may expire IDs");
                outbox.send_response(session, Response::Error { kind, message: message.into() });
            }
            _ => {}
        }
        None
    }
}
