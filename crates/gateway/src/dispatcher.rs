//! Sends transactions to their lanes' leaders, and remembers each request until it is answered.
//!
//! A transaction waits for the end of its round anyway, so a busy gateway sends each leader one
//! request per round, at the cutoff. Transactions without a reading of their client's clock get a request of their
//! own, because the leader holds it until a peer has confirmed the time.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::limits::RECORD_BYTES_MAX;
use lanecast_protocol::{
    BatchBuilder, Checked, Endpoint, ForwardChecksum, ForwardRoute, LaneCredit, LaneId,
    LaneMessage, NodeId, Outbox, RecordChecksum, Refusal, Role, Term, Timestamp, Transaction,
};
use lanecast_timing::RoundCutoff;

use super::forward_queue::ForwardQueue;
use super::lane_balance::LaneBalance;
use super::leader_window::{LeaderWindow, RequestCost};
use super::sessions::Attempt;

/// A request is sent as soon as it reaches this size.
const REQUEST_BYTES_MAX: usize = 256 << 10;
/// A gateway with at least this many transactions per round batches its requests. With fewer,
/// batching would save little, and the cutoff estimate would have few samples.
const BUSY_TRANSACTION_COUNT: f32 = 32.0;
/// A flush that is later than this was delayed by a stall, and counts only as this late in the cutoff estimate.
const TIMER_DELAY_US_MAX: u64 = 2000;
/// A request without an answer for this long was lost, or its leader is stopped.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that has not announced itself for this long is unreachable.
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// A client's clock that differs more from the gateway's is ignored. This is half of the lead that a leader accepts, so
/// no client can make it hold the others' transactions.
const CLIENT_CLOCK_ERROR_MS_MAX: u64 = 500;

#[derive(Clone, Copy, Default)]
struct Leadership {
    /// The highest term announced; its owner is the leader.
    term: Term,
    /// `LEADER_TIMEOUT` after the last announcement. It affects routing only, never safety.
    expires_at: Timestamp,
    /// `LEADER_TIMEOUT` after the last offer to relay requests to the leader of `term`.
    relayed_until: Timestamp,
    /// Until this time, a full disk is given as the reason for having no leader.
    full_disk_until: Timestamp,
}

/// An attempt and its lane; `None` once the gateway has abandoned it.
type SentAttempt = Option<Checked<(LaneId, Attempt)>>;

/// What is being gathered for, or is in flight to, one leader.
#[derive(Default)]
struct LeaderQueue {
    /// The transactions without a reading of their client's clock, and those with one.
    open_requests: [OpenRequest; 2],
    window: LeaderWindow,
    forward_queue: ForwardQueue,
    /// The follower that passes the requests on, and when its offer expires.
    relay: Option<(NodeId, Timestamp)>,
}

impl LeaderQueue {
    /// Returns the first node on the way to `leader`, and that hop.
    fn select_route(&self, now: Timestamp, leader: NodeId) -> (NodeId, ForwardRoute) {
        match self.relay.filter(|&(_, expires_at)| now < expires_at) {
            Some((relay, _)) => (relay, ForwardRoute::ToRelay { leader }),
            None => (leader, ForwardRoute::Direct),
        }
    }
}

#[derive(Default)]
struct OpenRequest {
    client_unix_ms: Option<u64>,
    batch: BatchBuilder,
    checksum: ForwardChecksum,
    lanes: Vec<LaneId>,
    cost: RequestCost,
    attempts: Vec<SentAttempt>,
}

struct SentRequest {
    /// The key is the request ID.
    leader: Checked<NodeId>,
    sent_at: Timestamp,
    cost: RequestCost,
    /// One element per transaction.
    attempts: Vec<SentAttempt>,
}

pub struct Dispatcher {
    /// This machine's wall clock.
    pub unix_ms: u64,
    leaderships: Vec<Leadership>,
    balances: Vec<LaneBalance>,
    queues: BTreeMap<NodeId, LeaderQueue>,
    requests: BTreeMap<u64, SentRequest>,
    /// A repeated ID would give one request the admission results of another.
    next_request_id: Checked<u64>,
    /// Set while a queue has transactions.
    flush_time: Option<Timestamp>,
    /// The rounds that have completed since `flush_time` was set.
    waited_round_count: u32,
    /// The transactions queued since the last complete round, and their recent mean per round.
    transaction_count: u32,
    mean_transaction_count: f32,
}

impl Dispatcher {
    pub fn new(lane_count: usize, first_request_id: u64) -> Dispatcher {
        Dispatcher {
            unix_ms: 0,
            leaderships: vec![Leadership::default(); lane_count],
            balances: vec![LaneBalance::default(); lane_count],
            queues: BTreeMap::new(),
            requests: BTreeMap::new(),
            next_request_id: Checked::new(first_request_id),
            flush_time: None,
            waited_round_count: 0,
            transaction_count: 0,
            mean_transaction_count: 0.0,
        }
    }

    pub fn is_clock_near(&self, client_unix_ms: u64) -> bool {
        client_unix_ms.abs_diff(self.unix_ms) <= CLIENT_CLOCK_ERROR_MS_MAX
    }

    pub fn has_leader(&self, now: Timestamp, lane: LaneId) -> bool {
        now < self.leaderships[lane.to_index()].expires_at
    }

    /// Returns whether a follower relays the transactions of `lane`.
    pub fn has_relay(&self, now: Timestamp, lane: LaneId) -> bool {
        now < self.leaderships[lane.to_index()].relayed_until
    }

    /// Returns whether transactions of `lane` reach its leader, directly or through a follower.
    pub fn has_route(&self, now: Timestamp, lane: LaneId) -> bool {
        self.has_leader(now, lane) || self.has_relay(now, lane)
    }

    /// Records that `source` relays requests to the leader of `term` in `lane`. Returns whether that term is new.
    pub fn handle_relay_offer(
        &mut self,
        now: Timestamp,
        source: NodeId,
        (lane, term): (LaneId, Term),
    ) -> bool {
        let leadership = &mut self.leaderships[lane.to_index()];
        if now < leadership.expires_at || term < leadership.term {
            return false;
        }
        let relay = &mut self.queues.entry(term.get_owner()).or_default().relay;
        // The first relay stays, because the leader ignores a request that a later one has overtaken.
        if relay.is_none_or(|(node, expires_at)| node == source || now >= expires_at) {
            *relay = Some((source, now + LEADER_TIMEOUT));
        }
        leadership.relayed_until = now + LEADER_TIMEOUT;
        std::mem::replace(&mut leadership.term, term) < term
    }

    /// Sends the next requests for `leader` directly.
    pub fn end_relay(&mut self, leader: NodeId) {
        if self.queues.get_mut(&leader).and_then(|queue| queue.relay.take()).is_some() {
            let leaderships = self.leaderships.iter_mut();
            for leadership in leaderships.filter(|other| other.term.get_owner() == leader) {
                leadership.relayed_until = Timestamp::default();
            }
        }
    }

    /// Returns the node that gets the queries for `lane`, and that hop.
    pub fn find_route(&self, now: Timestamp, lane: LaneId) -> Option<(NodeId, ForwardRoute)> {
        let leader = self.leaderships[lane.to_index()].term.get_owner();
        let route = self.queues.get(&leader).map(|queue| queue.select_route(now, leader));
        self.has_route(now, lane).then(|| route.unwrap_or((leader, ForwardRoute::Direct)))
    }

    pub fn find_leader(&self, now: Timestamp, lane: LaneId) -> Option<Endpoint> {
        let node = self.leaderships[lane.to_index()].term.get_owner();
        self.has_leader(now, lane).then_some(Endpoint { node, role: Role::Lane })
    }

    pub fn count_leaderless_lanes(&self, now: Timestamp) -> usize {
        self.leaderships.iter().filter(|leadership| now >= leadership.expires_at).count()
    }

    /// Records that `source` leads exactly `announced`. Returns the lanes that have a new term.
    pub fn handle_leaderships(
        &mut self,
        now: Timestamp,
        source: NodeId,
        announced: &[(LaneId, Term)],
    ) -> Vec<LaneId> {
        for leadership in self.leaderships.iter_mut().filter(|old| old.term.get_owner() == source) {
            leadership.expires_at = now;
        }
        let mut changed_lanes = Vec::new();
        for &(lane, term) in announced {
            let leadership = &mut self.leaderships[lane.to_index()];
            if term > leadership.term {
                changed_lanes.push(lane);
                leadership.relayed_until = Timestamp::default();
            }
            if term >= leadership.term {
                (leadership.term, leadership.expires_at) = (term, now + LEADER_TIMEOUT);
            }
        }
        changed_lanes
    }

    /// Records that the disk of a member of `lane` is full.
    pub fn record_full_disk(&mut self, now: Timestamp, lane: LaneId) {
        self.leaderships[lane.to_index()].full_disk_until = now + LEADER_TIMEOUT;
    }

    pub fn handle_credit(
        &mut self,
        now: Timestamp,
        leader: NodeId,
        credits: &[LaneCredit],
        round_duration: Duration,
    ) {
        let available_bytes = credits.iter().map(|&credit| {
            let balance = &mut self.balances[credit.lane.to_index()];
            balance.update_credit(now, credit, round_duration);
            // A lane whose window has shrunk must not block the others.
            balance.get_available_bytes().max(-(RECORD_BYTES_MAX as i64))
        });
        self.queues.entry(leader).or_default().window.available_bytes = available_bytes.sum();
    }

    /// Returns whether `attempt` may be forwarded in `lane` now. Requires a route.
    #[inline]
    pub fn has_credit(&mut self, now: Timestamp, lane: LaneId, attempt: Attempt) -> bool {
        let (term, balance) =
            (self.leaderships[lane.to_index()].term, &mut self.balances[lane.to_index()]);
        let queue = self.queues.entry(term.get_owner()).or_default();
        let is_relayed = queue.relay.is_some_and(|(_, expires_at)| now < expires_at);
        let is_credited = balance.is_valid(now, term, is_relayed);
        queue.window.has_room(now, attempt, is_credited)
            && (!is_credited || balance.has_credit(now))
    }

    /// Returns the pace of `lane`, or an estimate if its leader states none.
    pub fn get_bytes_per_s(&self, lane: LaneId) -> f64 {
        let leader = self.leaderships[lane.to_index()].term.get_owner();
        let estimate_rate = || Some(self.queues.get(&leader)?.window.estimate_uncredited_rate());
        self.balances[lane.to_index()].get_bytes_per_s().or_else(estimate_rate).unwrap_or(0.0)
    }

    /// Records that `leader` has answered a request after `queue_delay` besides its `path`.
    pub fn record_forward_queue(&mut self, leader: NodeId, queue_delay: Duration, path: Duration) {
        self.queues.entry(leader).or_default().forward_queue.record_answer(queue_delay, path);
    }

    /// Tells each leader how long the requests to it queue, if that is due.
    pub fn report_forward_queues(&mut self, now: Timestamp, outbox: &mut Outbox) {
        for request in self.requests.values().rev() {
            let queue = self.queues.get_mut(request.leader.get_unverified());
            queue
                .into_iter()
                .for_each(|queue| queue.forward_queue.record_unanswered(request.sent_at));
        }
        for (&node, queue) in &mut self.queues {
            let is_direct = queue.select_route(now, node).1 == ForwardRoute::Direct;
            if let Some(delay_us) = queue.forward_queue.take_report(now).filter(|_| is_direct) {
                let message = LaneMessage::ForwardQueue { delay_us };
                outbox.send_message(Endpoint { node, role: Role::Lane }, message);
            }
        }
    }

    /// Records that the leader of `lane` has answered `busy`.
    pub fn record_refusal(&mut self, now: Timestamp, lane: LaneId) {
        let leader = self.leaderships[lane.to_index()].term.get_owner();
        self.queues.entry(leader).or_default().window.record_refusal(now);
    }

    /// Queues `transaction` for the leader of `lane`. `client_unix_ms` was read after its submission.
    #[inline]
    pub fn forward_transaction(
        &mut self,
        now: Timestamp,
        lane: LaneId,
        (attempt, client_unix_ms): (Attempt, Option<u64>),
        transaction: Transaction<'_>,
        checksum: RecordChecksum,
        outbox: &mut Outbox,
    ) -> Result<(), Refusal> {
        let leadership = self.leaderships[lane.to_index()];
        if now >= leadership.expires_at.max(leadership.relayed_until) {
            let is_disk_full = now < leadership.full_disk_until;
            return Err(if is_disk_full { Refusal::DiskFull } else { Refusal::Unavailable });
        }
        let leader = leadership.term.get_owner();
        let queue = self.queues.entry(leader).or_default();
        self.transaction_count = self.transaction_count.saturating_add(1);
        let request_index = usize::from(client_unix_ms.is_some());
        let request = &mut queue.open_requests[request_index];
        request.client_unix_ms = request.client_unix_ms.max(client_unix_ms);
        queue.window.add_attempt(attempt, &mut request.cost);
        self.balances[lane.to_index()].add_record(attempt.record_bytes);
        request.batch.push(transaction);
        request.checksum.add_record(lane, checksum);
        request.lanes.push(lane);
        request.attempts.push(Some(Checked::new((lane, attempt))));
        if request.batch.get_byte_count() >= REQUEST_BYTES_MAX {
            self.send_request(now, (leader, request_index), outbox);
        }
        Ok(())
    }

    pub fn get_flush_time(&self) -> Option<Timestamp> {
        self.flush_time
    }

    pub fn handle_complete_round(&mut self) {
        let count = std::mem::take(&mut self.transaction_count) as f32;
        self.mean_transaction_count = (self.mean_transaction_count * 0.75 + count * 0.25).floor();
        self.waited_round_count = self.waited_round_count.saturating_add(1);
    }

    /// Sends the queued transactions at `cutoff` if the gateway is busy, and otherwise at once.
    pub fn flush_at_cutoff(&mut self, now: Timestamp, cutoff: &RoundCutoff, outbox: &mut Outbox) {
        if self.flush_time.is_none() && self.find_open_request().is_some() {
            let is_busy = self.mean_transaction_count >= BUSY_TRANSACTION_COUNT;
            self.waited_round_count = 0;
            self.flush_time =
                Some(now + cutoff.get_slack(now).filter(|_| is_busy).unwrap_or_default());
        }
        // Rounds also pass while this node's clock is stopped.
        let is_due = |time: &mut Timestamp| *time <= now || self.waited_round_count > 2;
        let Some(flush_time) = self.flush_time.take_if(is_due) else { return };
        while let Some(open_request) = self.find_open_request() {
            // The planned time, so that the cutoff also allows for a timer that fires late.
            self.send_request(
                flush_time.clamp(Timestamp(now.0.saturating_sub(TIMER_DELAY_US_MAX)), now),
                open_request,
                outbox,
            );
        }
    }

    pub fn get_send_time(&self, request_id: u64) -> Option<Timestamp> {
        self.requests.get(&request_id).map(|request| request.sent_at)
    }

    /// Removes the request, and returns the lane and attempt of each of its transactions. `answered_at` is `None` after
    /// a timeout.
    pub fn take_request(
        &mut self,
        request_id: u64,
        answered_at: Option<Timestamp>,
    ) -> Option<Vec<SentAttempt>> {
        let request = self.requests.remove(&request_id)?;
        let leader = request.leader.read_with_key(request_id);
        let window = &mut self.queues.entry(leader).or_default().window;
        match answered_at {
            Some(now) => window.record_answer(now, request_id, request.cost),
            None => window.record_timeout(request_id, request.cost),
        }
        for (lane, attempt) in request.attempts.iter().flatten().map(Checked::get_unverified) {
            if let Some(balance) = self.balances.get_mut(lane.to_index()) {
                balance.remove_record(attempt.record_bytes);
            }
        }
        Some(request.attempts)
    }

    /// Abandons the attempts that were queued or sent in `lanes`, passing each to `abandon`.
    pub fn abandon_lanes(&mut self, lanes: &[LaneId], mut abandon: impl FnMut(Attempt)) {
        let sent = self.requests.values_mut().flat_map(|request| &mut request.attempts);
        let open_requests = self.queues.values_mut().flat_map(|queue| &mut queue.open_requests);
        let queued = open_requests.flat_map(|request| &mut request.attempts);
        for attempt in sent.chain(queued) {
            if let Some(attempt) =
                attempt.take_if(|attempt| lanes.contains(&attempt.read_value().0))
            {
                let (lane, attempt) = attempt.read_value();
                self.balances[lane.to_index()].remove_record(attempt.record_bytes);
                abandon(attempt);
            }
        }
    }

    /// Abandons the requests that have timed out, passing each attempt to `abandon`.
    pub fn abandon_expired(&mut self, now: Timestamp, mut abandon: impl FnMut(Attempt)) {
        while let Some((&request_id, request)) = self.requests.first_key_value()
            && now.duration_since(request.sent_at) >= REQUEST_TIMEOUT
        {
            let attempts = self.take_request(request_id, None).into_iter().flatten();
            attempts.flatten().for_each(|attempt| abandon(attempt.read_value().1));
        }
    }

    /// Returns the leader and the index of an open request that has transactions.
    fn find_open_request(&self) -> Option<(NodeId, usize)> {
        self.queues.iter().find_map(|(&leader, queue)| {
            let index = queue.open_requests.iter().position(|request| !request.batch.is_empty())?;
            Some((leader, index))
        })
    }

    fn send_request(
        &mut self,
        now: Timestamp,
        (leader, request_index): (NodeId, usize),
        outbox: &mut Outbox,
    ) {
        let queue = self.queues.entry(leader).or_default();
        let request = &mut queue.open_requests[request_index];
        let (cost, request_id) =
            (std::mem::take(&mut request.cost), self.next_request_id.read_value());
        self.next_request_id = Checked::new(request_id + 1);
        let attempts: Vec<_> = request.attempts.drain(..).collect();
        let lanes = request.lanes.drain(..).collect();
        let checksum = std::mem::take(&mut request.checksum).bind_request(request_id);
        let batch = request.batch.take_batch();
        let client_unix_ms = request.client_unix_ms.take();
        let (node, route) = queue.select_route(now, leader);
        let message =
            LaneMessage::Forward { route, request_id, client_unix_ms, lanes, checksum, batch };
        outbox.send_message(Endpoint { node, role: Role::Lane }, message);
        let leader = Checked::with_key(request_id, leader);
        self.requests.insert(request_id, SentRequest { leader, sent_at: now, cost, attempts });
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClientId, SessionId};

    use super::*;

    /// Such an attempt goes to the old leader, and would otherwise wait for the request timeout.
    #[test]
    fn new_leader_abandons_an_attempt_that_is_still_queued() {
        let (now, lane, leader) = (Timestamp(0), LaneId(0), NodeId(1));
        let mut dispatcher = Dispatcher::new(1, 0);
        dispatcher.handle_leaderships(now, leader, &[(lane, Term(0).advance_to_owner(leader))]);
        let attempt = Attempt {
            session: SessionId(1),
            tag: 7,
            record_bytes: 16,
            index_cost: 0,
            quota: Default::default(),
        };
        let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: b"payload" };
        let outbox = &mut Outbox::default();
        let checksum = RecordChecksum::from_transaction(transaction);
        dispatcher
            .forward_transaction(now, lane, (attempt, None), transaction, checksum, outbox)
            .unwrap();

        let mut abandoned_tags = Vec::new();
        dispatcher.abandon_lanes(&[lane], |attempt| abandoned_tags.push(attempt.tag));
        assert_eq!(abandoned_tags, [attempt.tag]);
    }
}
