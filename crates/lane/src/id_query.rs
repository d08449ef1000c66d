//! Answers clients' lookups by ID, at a lower priority than admission.
//!
//! A leader's ID index and pending IDs together cover its log; see [`crate::admission`]. A deposed
//! leader's log may lack committed entries, so an absence is confirmed only once an entry that was
//! appended after the read has committed in the same term. No clock is involved.
//!
//! At most one query is on the ID index's thread. It starts only while no batch waits for that
//! thread, or at a tick, so that a saturated node still answers some.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{
    GatewayMessage, IdHasher, IdQuery, IdQueryReply, IdQueryResult, LOOKUP_ID_COUNT_MAX, LaneId,
    LogIndex, Outbox, ReadConfirmation, Refusal, Term, Timestamp, TokenBucket,
};

use crate::consensus::Member;
use crate::host::ReplyPath;
use crate::host_context::HostContext;
use crate::lane::Lane;
use crate::searched_ids::SearchedIds;
use crate::{Effects, IdCommand, IdStore};

/// The most IDs that wait for the ID index. Further queries are refused.
const QUEUED_COST_MAX: u32 = 4 * LOOKUP_ID_COUNT_MAX as u32;
/// The most replies of one lane that wait for a commit. Further ones are sent without a
/// confirmation.
const UNCONFIRMED_COUNT_MAX: usize = 4096;
/// The longest wait for the ID index, and for a commit. The gateway waits no longer.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// A query on its way through the ID index.
#[derive(Debug)]
pub struct ClientLookup {
    path: ReplyPath,
    query: IdQuery,
    /// The number of lookups that the host had issued before this one.
    sequence: u64,
    /// Empty until it is executed.
    ids: SearchedIds,
}

impl ClientLookup {
    pub(crate) fn new(path: ReplyPath, query: IdQuery) -> ClientLookup {
        ClientLookup { path, query, sequence: 0, ids: SearchedIds::default() }
    }

    pub(crate) fn get_lane(&self) -> LaneId {
        self.query.lane
    }

    pub(crate) fn read_records<S: IdStore>(
        mut self,
        hasher: &IdHasher,
        store: &mut S,
    ) -> Result<ClientLookup, S::Error> {
        let IdQuery { lane, batch, .. } = &self.query;
        let (mut keys, mut records) = (Vec::new(), Vec::new());
        self.ids = SearchedIds::new(batch, std::iter::repeat(*lane), hasher, &mut keys);
        store.look_up(&keys, &mut records)?;
        self.ids.take_records(&mut records.into_iter());
        Ok(self)
    }

    fn list_query_results(&self, lane: &mut Lane) -> Vec<IdQueryResult> {
        let ids = self.query.batch.iter().zip(&self.ids.records).enumerate();
        ids.map(|(index, (transaction, record))| {
            if !lane.get_member().has_enough_voters() {
                return IdQueryResult::Unavailable;
            }
            let needs_date =
                lane.find_date_refusal(transaction, None) == Some(Refusal::DateRequired);
            match (record, lane.find_expiry_refusal(transaction), lane.get_admission()) {
                (Some(record), ..) => IdQueryResult::Final(record.get_position()),
                (None, Some(Refusal::TooOld), _) => IdQueryResult::Expired,
                (None, None, Some(admission)) => {
                    let (key, _) = self.ids.select_hashes(index, admission);
                    match admission.find_id(self.sequence, key) {
                        IdQueryResult::Absent if needs_date => IdQueryResult::AbsentWithoutDate,
                        query_result => query_result,
                    }
                }
                (None, Some(_), _) | (None, None, None) => IdQueryResult::Unavailable,
            }
        })
        .collect()
    }

    fn build_reply(&self, query_results: Vec<IdQueryResult>) -> IdQueryReply {
        IdQueryReply { request_id: self.query.request_id, query_results, confirmation: None }
    }

    fn send_unconfirmed(&self, query_results: Vec<IdQueryResult>, outbox: &mut Outbox) {
        let reply = GatewayMessage::IdQueryReply(self.build_reply(query_results));
        outbox.messages.push(self.path.route_reply(reply));
    }
}

/// A reply that gets `confirmation` once the leader of `term` has committed past `last_index`.
struct UnconfirmedReply {
    path: ReplyPath,
    reply: IdQueryReply,
    confirmation: ReadConfirmation,
    term: Term,
    last_index: LogIndex,
    deadline: Timestamp,
}

#[derive(Default)]
pub struct IdQueries {
    /// Each lookup with its deadline.
    queue: VecDeque<(ClientLookup, Timestamp)>,
    queued_cost: u32,
    tokens: TokenBucket,
    is_lookup_running: bool,
    unconfirmed: BTreeMap<LaneId, VecDeque<UnconfirmedReply>>,
}

impl IdQueries {
    /// `lane` is the lane of `lookup`, if this node hosts it.
    pub fn handle_query(
        &mut self,
        now: Timestamp,
        lookup: ClientLookup,
        lane: Option<&mut Lane>,
        context: &HostContext,
        outbox: &mut Outbox,
    ) {
        if lookup.query.batch.is_empty() || lane.is_none() {
            self.answer_lookup(now, &lookup, lane, context, outbox);
        } else if self.queued_cost >= QUEUED_COST_MAX {
            lookup.send_unconfirmed(Vec::new(), outbox);
        } else {
            self.queued_cost += lookup.query.get_cost();
            self.queue.push_back((lookup, now + WAIT_TIMEOUT));
        }
    }

    /// Submits the oldest query to the ID index, unless one is in progress or the rate limit is
    /// reached.
    pub fn start_lookup(
        &mut self,
        now: Timestamp,
        context: &mut HostContext,
        effects: &mut Effects,
    ) {
        self.tokens.refill_tokens(now, context.config.limits.node_look_ups_per_s);
        while !self.is_lookup_running
            && self.tokens.has_token()
            && let Some((mut lookup, deadline)) = self.queue.pop_front()
        {
            self.queued_cost -= lookup.query.get_cost();
            if now < deadline {
                self.tokens.take_tokens(lookup.query.get_cost());
                lookup.sequence = context.lookup_count;
                context.lookup_count += 1;
                self.is_lookup_running = true;
                effects.id_commands.push(IdCommand::ClientLookup(lookup));
            }
        }
    }

    /// Takes the completion of [`IdCommand::ClientLookup`]. `lane` is as for [`IdQueries::handle_query`].
    pub fn finish_lookup(
        &mut self,
        now: Timestamp,
        lookup: &ClientLookup,
        lane: Option<&mut Lane>,
        context: &HostContext,
        outbox: &mut Outbox,
    ) {
        self.is_lookup_running = false;
        self.answer_lookup(now, lookup, lane, context, outbox);
    }

    fn answer_lookup(
        &mut self,
        now: Timestamp,
        lookup: &ClientLookup,
        lane: Option<&mut Lane>,
        context: &HostContext,
        outbox: &mut Outbox,
    ) {
        let Some(lane) = lane else { return lookup.send_unconfirmed(Vec::new(), outbox) };
        let (query_results, member) = (lookup.list_query_results(lane), lane.get_member());
        let replies = self.unconfirmed.entry(lookup.get_lane()).or_default();
        let needs_confirmation = query_results.is_empty()
            || query_results.iter().any(|query_result| {
                matches!(query_result, IdQueryResult::Absent | IdQueryResult::AbsentWithoutDate)
            });
        if !needs_confirmation || !member.is_leader() || replies.len() >= UNCONFIRMED_COUNT_MAX {
            return lookup.send_unconfirmed(query_results, outbox);
        }
        let (last, end) = (member.get_log().get_last(), context.order.get_end().position);
        replies.push_back(UnconfirmedReply {
            path: lookup.path,
            reply: lookup.build_reply(query_results),
            confirmation: ReadConfirmation { closed_round: last.round, end },
            term: member.get_term(),
            last_index: last.id.index,
            deadline: now + WAIT_TIMEOUT,
        });
    }

    /// Sends the replies that `member` has confirmed, or no longer can.
    pub fn send_replies(&mut self, now: Timestamp, member: &Member, outbox: &mut Outbox) {
        let Some(replies) = self.unconfirmed.get_mut(&member.get_lane()) else { return };
        let is_leading =
            |reply: &UnconfirmedReply| member.is_leader() && member.get_term() == reply.term;
        let is_committed =
            |reply: &UnconfirmedReply| member.get_log().get_commit_index() > reply.last_index;
        while let Some(waiting) = replies.pop_front_if(|reply| {
            is_committed(reply) || !is_leading(reply) || now >= reply.deadline
        }) {
            let is_confirmed = is_leading(&waiting) && is_committed(&waiting);
            let confirmation = is_confirmed.then_some(waiting.confirmation);
            let reply = IdQueryReply { confirmation, ..waiting.reply };
            outbox.messages.push(waiting.path.route_reply(GatewayMessage::IdQueryReply(reply)));
        }
    }
}
