//! Checks the permissions and limits of a lookup, and sends its queries.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{
    Batch, ClientId, ClientIdentity, Endpoint, ErrorKind, ForwardRoute, IdQuery, IdStatus,
    LOOKUP_ID_COUNT_MAX, LaneId, LaneMessage, LaneRouter, Outbox, Position, QUERY_COST_MIN,
    QUERY_ID_COUNT_MAX, Refusal, Response, Role, SessionId, Timestamp, Transaction,
};

use super::{Answer, LookUp};
use crate::Gateway;
use crate::quotas::compute_retry_after_ms;

/// A lookup is answered after this timeout, with the statuses that are known by then.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// The limits on the unfinished lookups of all clients, and on their IDs.
const UNFINISHED_COUNT_MAX: usize = 1 << 14;
const UNFINISHED_COST_MAX: u32 = 1 << 18;
/// The gateway's own rate limit refuses only requests of more IDs, so that bulk lookups do not
/// starve single ones.
const SMALL_ID_COUNT_MAX: u32 = QUERY_COST_MIN;

type Failure = (ErrorKind, String);
/// One query: its lane, its IDs, and their indexes in the request.
type QueryPart = (LaneId, Batch, Vec<usize>);

/// Returns the client whose IDs `batch` lists, if `caller` may look them up.
fn check_ids(caller: ClientId, batch: &Batch) -> Result<ClientId, Failure> {
    let count = batch.get_count() as usize;
    if count > LOOKUP_ID_COUNT_MAX {
        let message = format!("LookUp has {count} IDs; the limit is {LOOKUP_ID_COUNT_MAX}");
        return Err((ErrorKind::Invalid, message));
    }
    let owner = batch.iter().next().map_or(caller, |first| first.client_id);
    for (index, Transaction { client_id, id, payload }) in batch.iter().enumerate() {
        if client_id != caller && !caller.may_read_all() {
            let message =
                format!("client_id={caller} may not look up the IDs of client_id={client_id}");
            return Err((ErrorKind::Unauthorized, message));
        }
        let cause = match Refusal::check_sizes(id, payload) {
            _ if client_id != owner => format!("its client_id differs from {owner} in record 0"),
            _ if !payload.is_empty() => "its payload must be empty".to_owned(),
            Err(refusal) => refusal.to_string(),
            Ok(()) => continue,
        };
        return Err((ErrorKind::Invalid, format!("record {index} of LookUp: {cause}")));
    }
    Ok(owner)
}

/// Assigns each ID of `batch` to its lane under each of `routers`.
fn split_ids(batch: &Batch, routers: &[LaneRouter]) -> Vec<QueryPart> {
    let mut lanes = BTreeMap::<LaneId, Vec<(usize, Transaction<'_>)>>::new();
    for (index, transaction) in batch.iter().enumerate() {
        for router in routers {
            lanes.entry(router.select_lane(transaction.id)).or_default().push((index, transaction));
        }
    }
    let parts = lanes.iter().flat_map(|(&lane, ids)| {
        ids.chunks(QUERY_ID_COUNT_MAX).map(move |chunk| {
            (
                lane,
                chunk.iter().map(|&(_, transaction)| transaction).collect(),
                chunk.iter().map(|&(index, _)| index).collect(),
            )
        })
    });
    parts.collect()
}

impl Gateway {
    pub(crate) fn handle_lookup(
        &mut self,
        now: Timestamp,
        session: SessionId,
        batch: &Batch,
        outbox: &mut Outbox,
    ) {
        let admission = self.check_lookup_limits(now, session, Some(batch.get_count()));
        match admission.and_then(|()| self.select_routers(session, batch)) {
            Ok(routers) => {
                // Each ID has a query, whose answer or timeout replaces this status.
                let status = IdStatus::NotSeen { as_of: Position(u64::MAX) };
                let answer = Answer::Statuses(vec![status; batch.get_count() as usize]);
                self.start_lookup(now, session, answer, split_ids(batch, &routers), outbox);
            }
            Err(failure) => {
                self.refuse_lookup(now, session, batch.as_bytes().len(), failure, outbox)
            }
        }
    }

    /// A round is complete only once every lane has closed it, so any one lane bounds the head.
    pub(crate) fn handle_head_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        outbox: &mut Outbox,
    ) {
        if let Err(failure) = self.check_lookup_limits(now, session, None) {
            return self.refuse_lookup(now, session, 0, failure, outbox);
        }
        let lanes = self.config.iter_lanes().filter_map(|(lane, _)| {
            let (node, route) = self.dispatcher.find_route(now, lane)?;
            let is_remote =
                self.config.find_node(node).is_none_or(|node| node.region != self.region);
            Some(((route != ForwardRoute::Direct, is_remote), lane))
        });
        let parts = lanes.min().map(|(_, lane)| (lane, Batch::default(), Vec::new()));
        self.start_lookup(now, session, Answer::Head(None), parts.into_iter().collect(), outbox);
    }

    /// `id_count` is `None` for a request for the head.
    fn check_lookup_limits(
        &mut self,
        now: Timestamp,
        session: SessionId,
        id_count: Option<u32>,
    ) -> Result<(), Failure> {
        let (lookups, (_, quota)) =
            (&mut self.lookups, self.sessions.get_session_and_quota(session));
        quota.refill_tokens(now);
        lookups.tokens.refill_tokens(now, self.config.limits.node_look_ups_per_s);
        let client_tokens = *quota.get_lookup_tokens(id_count.is_none());
        let (tokens, key) = if !client_tokens.has_token() {
            (client_tokens, "look_ups_per_s")
        } else if id_count > Some(SMALL_ID_COUNT_MAX) && !lookups.tokens.has_token() {
            (lookups.tokens, "node_look_ups_per_s")
        } else if lookups.unfinished.len() >= UNFINISHED_COUNT_MAX
            || lookups.unfinished_cost >= UNFINISHED_COST_MAX
        {
            let message = format!(
                "unfinished lookups exceed {UNFINISHED_COUNT_MAX} or {UNFINISHED_COST_MAX} IDs"
            );
            return Err((ErrorKind::Unavailable, message));
        } else {
            return Ok(());
        };
        let retry_after_ms = compute_retry_after_ms(tokens.get_delay());
        let message = format!("limits.{key} is reached; retry after {retry_after_ms} ms");
        Err((ErrorKind::RateLimited { retry_after_ms }, message))
    }

    /// Only a client's certificate states its home region, so another client's IDs are searched in
    /// the lanes of every region.
    fn select_routers(
        &mut self,
        session: SessionId,
        batch: &Batch,
    ) -> Result<Vec<LaneRouter>, Failure> {
        let (session, _) = self.sessions.get_session_and_quota(session);
        let client_id = check_ids(session.client_id, batch)?;
        if client_id == session.client_id {
            return Ok(vec![session.router.clone()]);
        }
        let build_router =
            |home_region| self.config.build_lane_router(&ClientIdentity { client_id, home_region });
        Ok(self.config.regions.iter().cloned().map(build_router).collect())
    }

    fn refuse_lookup(
        &mut self,
        now: Timestamp,
        session: SessionId,
        request_bytes: usize,
        (kind, message): Failure,
        outbox: &mut Outbox,
    ) {
        self.sessions.record_excess(now, session, request_bytes + message.len(), outbox);
        outbox.send_response(session, Response::Error { kind, message });
    }

    fn start_lookup(
        &mut self,
        now: Timestamp,
        session: SessionId,
        mut answer: Answer,
        parts: Vec<QueryPart>,
        outbox: &mut Outbox,
    ) {
        let (key, mut queries, mut cost) = (self.lookups.next_request_id, BTreeMap::new(), 0);
        self.lookups.next_request_id += 1 + parts.len() as u64;
        for (request_id, (lane, batch, indexes)) in (key + 1..).zip(parts) {
            let query = IdQuery { request_id, lane, batch };
            cost += query.get_cost();
            if let Some((node, route)) = self.dispatcher.find_route(now, lane) {
                let message = match route {
                    ForwardRoute::Direct => LaneMessage::IdQuery(query),
                    route => LaneMessage::RelayedQuery { route, query },
                };
                outbox.send_message(Endpoint { node, role: Role::Lane }, message);
                queries.insert(request_id, (lane, indexes));
            } else if let Answer::Statuses(statuses) = &mut answer {
                indexes.into_iter().for_each(|index| statuses[index] = IdStatus::Unavailable);
            }
        }
        let cost = cost.max(QUERY_COST_MIN);
        let (_, quota) = self.sessions.get_session_and_quota(session);
        quota.get_lookup_tokens(matches!(answer, Answer::Head(_))).take_tokens(cost);
        self.lookups.tokens.take_tokens(cost);
        self.lookups.unfinished_cost += cost;
        let (deadline, initial_end) = (now + LOOKUP_TIMEOUT, self.order.get_end().position);
        let lookup = LookUp {
            session,
            deadline,
            cost,
            initial_end,
            queries,
            missing_result_count: 0,
            undated_indexes: Vec::new(),
            answer,
        };
        self.lookups.unfinished.insert(key, lookup);
        self.next_flush = self.next_flush.min(now + self.flush_timeout);
    }
}
