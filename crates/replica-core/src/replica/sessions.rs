//! What a replica does with the requests of clients.

use std::ops::RangeBounds;
use std::time::Duration;

use lanecast_protocol::{
    ClientId, Epoch, ErrorKind, NodeConfig, Outbox, Position, Request, Response, RoleStatus,
    RuleStatus, SessionId, StateMachine, TailShard, Timestamp,
};

use super::{Replica, ReplicaHost};
use crate::query_limiter::count_answer_bytes;
use crate::query_queue::{QueryContext, QueryQueue};

/// A session gets no further answer while this much waits for its socket.
const UNWRITTEN_BYTES_MAX: usize = 1 << 20;
/// Each pass renews the pause.
const THROTTLED_READ_PAUSE: Duration = Duration::from_millis(100);

/// A restore requires that the earlier order has stopped, and a replica may not learn of it. After this time
/// without a new round, it answers only the queries of the operator, who knows whether there was one.
const ORDER_STALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Session {
    pub client_id: ClientId,
    /// Whether the state machine that the client reads is the one that this replica runs.
    pub has_selected_state_machine: bool,
    /// An upper bound of the answers that wait for the socket.
    unwritten_bytes: usize,
    /// The sequence number of the last answer.
    last_sequence: u64,
    /// The end of the pause that the client's rate of requests has caused.
    read_pause_end: Timestamp,
    /// The epoch that the last query has named.
    query_epoch: Option<Epoch>,
}

impl Session {
    pub fn new(client_id: ClientId, has_selected_state_machine: bool) -> Session {
        Session {
            client_id,
            has_selected_state_machine,
            unwritten_bytes: 0,
            last_sequence: 0,
            read_pause_end: Timestamp(0),
            query_epoch: None,
        }
    }

    /// Returns why this session's queries and tails are refused, if they are.
    fn describe_refusal(
        &self,
        state_machine: &str,
        halt_reason: Option<&str>,
        suspension: Option<&str>,
    ) -> Option<String> {
        match halt_reason {
            Some(reason) => Some(format!("the replica has halted: {reason}")),
            None if suspension.is_some() => suspension.map(str::to_owned),
            None if self.has_selected_state_machine => None,
            None => Some(format!(
                "the replica runs state_machine={state_machine:?}, which the client has not selected"
            )),
        }
    }
}

/// An apply-only replica has no history outside its shard. A client that does not know the replicas' kinds then asks
/// the others without a delay.
fn check_tail_shard(
    node: &NodeConfig,
    shard: Option<TailShard>,
) -> Result<(), (ErrorKind, String)> {
    if let Some(Err(error)) = shard.map(TailShard::validate) {
        return Err((ErrorKind::Invalid, error.to_string()));
    }
    if node.serves_tail(shard) {
        return Ok(());
    }
    let served = node.tail_shard.map_or("no tails".to_owned(), |own| format!("only shard={own}"));
    let message = format!("the replica has apply_only = true, and serves {served}");
    Err((ErrorKind::TAIL_NOT_SERVED, message))
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn handle_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        request: Request,
        outbox: &mut Outbox,
    ) {
        if let Request::EpochQuery { epoch, .. } = request
            && let Err((kind, message)) = self.check_tail_epoch(epoch)
        {
            return outbox.send_response(session, Response::Error { kind, message });
        }
        let client = self.sessions.get_mut(&session).expect("a request follows SessionOpened");
        match request {
            Request::EpochQuery { epoch, .. } => client.query_epoch = Some(epoch),
            Request::Query { .. } => client.query_epoch = None,
            _ => {}
        }
        let client_id = client.client_id;
        match request {
            Request::Submit { .. }
            | Request::CheckedSubmit { .. }
            | Request::CutoffProbe { .. } => {
                let message = "the role replica does not accept Submit; use a gateway".to_owned();
                outbox
                    .send_response(session, Response::Error { kind: ErrorKind::Invalid, message });
            }
            Request::SelectStateMachine { name } => {
                client.has_selected_state_machine = name == self.state.state_machine.get_name();
            }
            Request::ReplicaList => {
                let replicas = self.config.nodes.iter().filter(|node| node.is_full_replica());
                let statement_replicas = self.config.nodes.iter().filter(|node| node.statements);
                let response = Response::ReplicaList {
                    revision: self.config.revision,
                    nodes: replicas.map(|node| node.id).collect(),
                    statement_nodes: statement_replicas.map(|node| node.id).collect(),
                };
                outbox.send_response(session, response);
            }
            Request::RuleStatus if self.epoch_check.is_some() && self.halt_reason.is_none() => {
                let message = "the replica is still checking its state after a restore".to_owned();
                outbox.send_response(
                    session,
                    Response::Error { kind: ErrorKind::Unavailable, message },
                );
            }
            Request::RuleStatus => {
                let status = RuleStatus {
                    state_machine: self.state.state_machine.get_name().to_owned(),
                    applied_version: self.state.get_rule_version(),
                    highest_version: self.state.state_machine.get_highest_rule_version(),
                    is_halted: self.halt_reason.is_some(),
                    revision: self.config.revision,
                };
                outbox.send_response(session, Response::RuleStatus(status));
            }
            Request::TailPong => {
                self.tails.handle_pong(now, session, self.state.get_recent_start())
            }
            Request::ScrubResults { request_id } => {
                outbox.send_response(session, self.answer_scrub_request(client_id, request_id));
            }
            Request::Snapshot { round } => {
                self.handle_snapshot_request(now, session, round, outbox)
            }
            Request::Status
            | Request::ExpireIds { .. }
            | Request::UpdateIdExpiry { .. }
            | Request::LookUp { .. }
            | Request::ProcessStatus
            | Request::StageTimes
            | Request::Frontiers
            | Request::LaneBatches
            | Request::ConfirmDisk
            | Request::Control { .. }
            | Request::EnableReceipts
            | Request::Head => {
                let get_status = || RoleStatus::Replica(self.build_status());
                outbox.answer_status_request(session, &request, get_status);
            }
            Request::Query { min_position, request }
            | Request::EpochQuery { min_position, request, .. } => {
                if let Some(pause) = self.query_limiter.record_query(now, client_id, request.len())
                {
                    client.read_pause_end = now + pause;
                    outbox.read_pauses.pop_if(|last| last.0 == session);
                    outbox.read_pauses.push((session, pause));
                }
                let queue = self.query_queues.entry(session).or_insert(QueryQueue::new(client_id));
                queue.push_query(now, min_position, request);
                self.answer_queries(now, session..=session, outbox);
            }
            Request::Tail { from, epoch } => {
                self.open_tail(now, session, (from, epoch), None, outbox)
            }
            Request::ShardTail { from, epoch, shard } => {
                self.open_tail(now, session, (from, epoch), Some(shard), outbox)
            }
        }
    }

    fn open_tail(
        &mut self,
        now: Timestamp,
        session: SessionId,
        (from, epoch): (Position, Epoch),
        shard: Option<TailShard>,
        outbox: &mut Outbox,
    ) {
        let client_id = self.sessions[&session].client_id;
        let refusal = (self.check_tail_epoch(epoch).err())
            .or_else(|| check_tail_shard(&self.node, shard).err())
            .or_else(|| Some((ErrorKind::Unavailable, self.describe_tail_refusal(session, from)?)));
        match refusal {
            None => self.tails.open_tail(now, session, (client_id, shard), from, outbox),
            Some((kind, message)) => {
                outbox.send_response(session, Response::Error { kind, message })
            }
        }
    }

    /// A tail runs only in the current epoch, so its client knows the epoch of every frame.
    fn check_tail_epoch(&self, Epoch(requested): Epoch) -> Result<(), (ErrorKind, String)> {
        let epoch = self.config.get_epoch();
        let is_known =
            requested == 0 || self.config.restores.iter().any(|restore| restore.epoch == requested);
        let kind = match self.config.find_first_reassigned_position(requested) {
            None if is_known => return Ok(()),
            // This replica may be the one that is outdated.
            None => ErrorKind::Unavailable,
            Some(resume_position) if is_known => {
                ErrorKind::Restored { resume_position, epoch: Epoch(epoch) }
            }
            Some(_) => {
                let message = format!("epoch={requested} is not an epoch of this cluster");
                return Err((ErrorKind::Invalid, message));
            }
        };
        Err((kind, format!("epoch={requested} differs from the replica's epoch={epoch}")))
    }

    fn describe_tail_refusal(&self, session: SessionId, from: Position) -> Option<String> {
        let (name, position) = (self.state.state_machine.get_name(), self.state.get_position());
        let is_replaying = self.catch_up_position.is_some_and(|end| position < end);
        self.sessions[&session]
            .describe_refusal(
                name,
                self.halt_reason.as_deref(),
                self.comparator.describe_suspension(),
            )
            .or_else(|| {
                (is_replaying && from > position).then(|| {
                    format!(
                        "the replica is catching up after its start, at position={position}, below \
                     from={from}"
                    )
                })
            })
    }

    /// Answers the queries that need not wait any longer, and pauses the sessions of throttled ones.
    pub(super) fn poll_queries(
        &mut self,
        now: Timestamp,
        host: &impl ReplicaHost,
        outbox: &mut Outbox,
    ) {
        for session in self.query_queues.keys() {
            let client = self.sessions.get_mut(session).expect("a queue ends with its session");
            client.unwritten_bytes = host.get_queued_bytes(*session);
        }
        self.answer_queries(now, .., outbox);
        for (&session, queue) in &self.query_queues {
            if queue.has_throttled_backlog() {
                let end = self.sessions[&session].read_pause_end;
                outbox
                    .read_pauses
                    .push((session, THROTTLED_READ_PAUSE.max(end.duration_since(now))));
            }
        }
    }

    /// Starts with the client, and its session, that has had no answer for the longest time.
    pub(super) fn answer_queries(
        &mut self,
        now: Timestamp,
        sessions: impl RangeBounds<SessionId>,
        outbox: &mut Outbox,
    ) {
        let position = self.state.get_position();
        let is_stalled = self.head.is_some() && now >= self.head_time + ORDER_STALL_TIMEOUT;
        let is_caught_up = self.catch_up_position.is_some_and(|end| position >= end);
        let (state_machine, limiter) = (&self.state.state_machine, &mut self.query_limiter);
        let mut sessions =
            Vec::from_iter(self.query_queues.range(sessions).map(|(&session, _)| {
                let Session { client_id, last_sequence, .. } = self.sessions[&session];
                (limiter.get_last_sequence(client_id), last_sequence, session)
            }));
        sessions.sort_unstable();
        for (_, _, session) in sessions {
            let client = self.sessions.get_mut(&session).expect("a queue ends with its session");
            let queue = self.query_queues.get_mut(&session).expect("the session has a queue");
            let ended_epoch = client.query_epoch.filter(|epoch| epoch.0 != self.config.get_epoch());
            let (name, suspension) =
                (state_machine.get_name(), self.comparator.describe_suspension());
            let refusal = (client.describe_refusal(name, self.halt_reason.as_deref(), suspension))
                .or_else(|| Some(format!("epoch={} has ended", ended_epoch?)))
                .or_else(|| {
                    (is_stalled && client.client_id != ClientId::OPERATOR).then(|| {
                        "the replica sees no new rounds, so a restore may have replaced its order"
                            .to_owned()
                    })
                });
            loop {
                let context = QueryContext {
                    state_machine,
                    position,
                    confirmer: &self.confirmer,
                    is_caught_up,
                    refusal: refusal.as_deref(),
                    free_bytes: UNWRITTEN_BYTES_MAX.saturating_sub(client.unwritten_bytes),
                };
                let Some(response) = queue.pop_response(now, &context, limiter) else { break };
                client.unwritten_bytes += count_answer_bytes(&response);
                client.last_sequence = limiter.get_last_sequence(client.client_id);
                outbox.send_response(session, response);
            }
            outbox.receipt_sessions.extend(queue.poll_receipt(now).then_some(session));
            if queue.is_empty() {
                self.query_queues.remove(&session);
            }
        }
    }
}
