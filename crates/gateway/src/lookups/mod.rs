//! Answers lookups by ID and requests for the head of the order, from the lanes' leaders.
//!
//! Each request gets exactly one response. An ID is `not_seen` only if every lane that could hold it
//! has confirmed its absence; a lane that has not by the deadline makes it `unavailable`. Nothing
//! here shares a queue or a limit with submissions.

mod requests;
mod results;

use std::collections::BTreeMap;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    ErrorKind, IdQueryReply, IdQueryResult, IdStatus, LaneId, Outbox, Position, Response, Round,
    SessionId, Timestamp, TokenBucket,
};

use super::results::ResultTracker;
use results::ResultSearch;

enum Answer {
    /// One status per ID, over the replies so far.
    Statuses(Vec<IdStatus>),
    /// The last round that may have been complete at the request, once a leader has confirmed one.
    Head(Option<Round>),
}

struct LookUp {
    session: SessionId,
    deadline: Timestamp,
    cost: u32,
    /// The end of the order when the request arrived. A confirmed log holds all that is below it.
    initial_end: Position,
    /// By request ID, the lane of each unanswered query and the indexes of its IDs.
    queries: BTreeMap<u64, (LaneId, Vec<usize>)>,
    missing_result_count: usize,
    /// The indexes of the IDs for which a lane has answered [`IdQueryResult::AbsentWithoutDate`].
    undated_indexes: Vec<usize>,
    answer: Answer,
}

impl LookUp {
    fn is_complete(&self, order: &OrderView) -> bool {
        self.queries.is_empty()
            && self.missing_result_count == 0
            && !matches!(self.answer, Answer::Head(Some(round)) if order.get_end().round < round)
    }

    fn into_response(self, order: &OrderView) -> Response {
        let end = order.get_end();
        let message = match self.answer {
            Answer::Statuses(mut statuses) => {
                for index in self.queries.into_values().flat_map(|(_, indexes)| indexes) {
                    statuses[index] = merge_statuses(statuses[index], IdStatus::Unavailable);
                }
                let is_absent =
                    |&index: &usize| matches!(statuses[index], IdStatus::NotSeen { .. });
                if self.undated_indexes.iter().any(is_absent) {
                    let message = "the client has the ID policy business-date, and an ID is not in \
                        the order without a date; look it up with its date";
                    return Response::Error { kind: ErrorKind::Invalid, message: message.into() };
                }
                return Response::LookUp(statuses);
            }
            Answer::Head(Some(round)) if end.round >= round => return Response::Head(end.position),
            Answer::Head(Some(round)) => format!("its end of the order is below round={round}"),
            Answer::Head(None) => "no lane leader has confirmed its closed round".to_owned(),
        };
        Response::Error { kind: ErrorKind::Unavailable, message }
    }
}

/// Combines the answers of two lanes for one ID, of which at most one can hold it.
fn merge_statuses(first: IdStatus, second: IdStatus) -> IdStatus {
    std::cmp::min_by_key(first, second, |status| match *status {
        IdStatus::Final { .. } => (0, None),
        IdStatus::Pending => (1, None),
        IdStatus::Unavailable => (2, None),
        IdStatus::Expired => (3, None),
        IdStatus::NotSeen { as_of } => (4, Some(as_of)),
    })
}

/// `as_of` is present if the leader has confirmed `query_result`.
fn convert_query_result(
    query_result: IdQueryResult,
    as_of: Option<Position>,
    lane: LaneId,
    order: &OrderView,
) -> IdStatus {
    match query_result {
        IdQueryResult::Final(position) => IdStatus::Final { position, result: None, time: None },
        IdQueryResult::Pending { term, index, offset } => {
            let slot = order.iter_slots(lane, |header| header.index < index).next();
            match slot.filter(|slot| (slot.header.index, slot.header.term) == (index, term)) {
                Some(slot) => {
                    let position = Position(slot.position.0 + u64::from(offset));
                    IdStatus::Final { position, result: None, time: None }
                }
                None => IdStatus::Pending,
            }
        }
        IdQueryResult::Absent | IdQueryResult::AbsentWithoutDate => {
            as_of.map_or(IdStatus::Unavailable, |as_of| IdStatus::NotSeen { as_of })
        }
        IdQueryResult::Expired => IdStatus::Expired,
        IdQueryResult::Unavailable => IdStatus::Unavailable,
    }
}

pub struct Lookups {
    /// A lookup's key is below the request IDs of its queries, and above those of earlier ones.
    unfinished: BTreeMap<u64, LookUp>,
    unfinished_cost: u32,
    next_request_id: u64,
    tokens: TokenBucket,
    results: ResultSearch,
}

impl Lookups {
    pub fn new(first_request_id: u64) -> Lookups {
        Lookups {
            unfinished: BTreeMap::new(),
            unfinished_cost: 0,
            next_request_id: first_request_id,
            tokens: TokenBucket::default(),
            results: ResultSearch::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn handle_reply(&mut self, reply: &IdQueryReply, order: &OrderView) {
        let &IdQueryReply { request_id, ref query_results, confirmation } = reply;
        let Some((&key, lookup)) = self.unfinished.range_mut(..request_id).next_back() else {
            return;
        };
        let Some((lane, indexes)) = lookup.queries.remove(&request_id) else { return };
        let Answer::Statuses(statuses) = &mut lookup.answer else {
            lookup.answer =
                Answer::Head(confirmation.map(|confirmation| confirmation.closed_round));
            return;
        };
        let as_of = confirmation.map(|confirmation| confirmation.end.max(lookup.initial_end));
        let query_results =
            query_results.iter().copied().chain(std::iter::repeat(IdQueryResult::Unavailable));
        for (index, query_result) in indexes.into_iter().zip(query_results) {
            if query_result == IdQueryResult::AbsentWithoutDate {
                lookup.undated_indexes.push(index);
            }
            let previous = statuses[index];
            statuses[index] =
                merge_statuses(previous, convert_query_result(query_result, as_of, lane, order));
            if let IdStatus::Final { position, .. } = statuses[index]
                && statuses[index] != previous
            {
                lookup.missing_result_count += 1;
                self.results.queue_position(position, (key, index));
            }
        }
    }

    /// Fetches results, and answers the lookups that are complete or have timed out.
    pub fn poll(
        &mut self,
        now: Timestamp,
        order: &OrderView,
        tracker: &ResultTracker,
        outbox: &mut Outbox,
    ) {
        if self.is_empty() {
            return;
        }
        self.request_results(now, tracker, outbox);
        let is_finished =
            |_: &u64, lookup: &mut LookUp| now >= lookup.deadline || lookup.is_complete(order);
        for (_, lookup) in self.unfinished.extract_if(.., is_finished) {
            self.unfinished_cost -= lookup.cost;
            outbox.send_response(lookup.session, lookup.into_response(order));
        }
        if self.is_empty() {
            self.results = ResultSearch::default();
        }
    }
}
