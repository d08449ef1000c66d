//! The replica role without I/O: time and inputs in, an [`Outbox`] out.
//!
//! The caller alternates between [`Replica::handle_input`] for all that has arrived and one
//! [`Replica::run_pass`]. A pass does a bounded amount of work, so a replay never keeps the caller
//! from its sockets. Equal calls give equal outputs.
//!
//! A replica that finds that it has diverged *halts* until its next start: its state stays as it is,
//! and it answers only status and evidence requests. It still forwards the lanes to other replicas.

mod fan_out;
mod history_service;
mod snapshot_service;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::{Subscribers, Subscription, rank_summary_sources};
use lanecast_protocol::{
    Checkpoint, ClientId, ClusterConfig, Endpoint, EntryId, Epoch, ErrorKind, Evidence, Input,
    LaneId, LogEnd, NodeConfig, NodeMessage, Outbox, Position, ReplicaStatus, Request, Response,
    ResultCode, Role, RoleStatus, Round, SessionId, StateMachine, StateSample, Summary, Timestamp,
};

use crate::applied_state::{AppliedBatch, AppliedState};
use crate::archiver::Archiver;
use crate::comparator::Comparator;
use crate::forwarder::Forwarder;
use crate::query_limiter::QueryLimiter;
use crate::query_queue::{QueryContext, QueryQueue};
use crate::snapshot::catalog::Catalog;
use crate::snapshot::{DiskTask, SnapshotStore};
use crate::stream::{OrderedBatch, OrderedStream, StreamCursor, StreamKind, StreamOptions};
use crate::tails::TailSet;
use snapshot_service::Snapshots;

/// A pass applies whole rounds until their batches reach this size.
const APPLY_BYTES_MAX: usize = 1 << 20;
/// Separates the forwarder's stream ID from the replica's others.
const FORWARDER_STREAM_ID_OFFSET: u64 = 1 << 61;
/// A `Results` message ends with the batch that brings its refusals to this count.
const PUBLISHED_REFUSAL_COUNT_MAX: usize = 1 << 16;
/// The most positions of one `ResultLookup` that are answered.
const LOOKUP_POSITION_COUNT_MAX: usize = 1 << 14;

/// What [`Replica::run_pass`] needs from its caller besides the time.
pub trait ReplicaHost {
    /// Returns the size of the responses that `session`'s connection has not yet written.
    fn get_queued_bytes(&self, session: SessionId) -> usize;

    /// Observes each batch right after it is applied.
    fn record_batch(&mut self, applied: AppliedBatch<'_>);

    /// Observes that a peer's snapshot has replaced the state. The next batch is at `position`, and
    /// in a later pass.
    fn record_restore(&mut self, _position: Position) {}

    /// May send `outbox` in the middle of a pass, so that forwarded entries do not wait for apply.
    fn flush_outbox(&mut self, _outbox: &mut Outbox) {}
}

struct Session {
    client_id: ClientId,
    /// Whether the state machine that the client reads is the one that this replica runs.
    has_selected_state_machine: bool,
}

impl Session {
    /// Returns why this session's queries and tails are refused, if they are.
    fn describe_refusal(&self, state_machine: &str, halt_reason: Option<&str>) -> Option<String> {
        match halt_reason {
            Some(reason) => Some(format!("the replica has halted: {reason}")),
            None if self.has_selected_state_machine => None,
            None => Some(format!(
                "the replica runs state_machine={state_machine:?}, which the client has not selected"
            )),
        }
    }
}

/// The protocol logic of one replica. After any `Err`, which comes from the result log, the
/// replica must be discarded.
pub struct Replica<S> {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    stream: OrderedStream,
    forwarder: Forwarder,
    state: AppliedState<S>,
    aggregators: Subscription,
    /// The end of the latest summary.
    head: Option<Checkpoint>,
    /// The end of the order when this replica started. It answers no query from an earlier state.
    catch_up_position: Option<Position>,
    /// Each lane's committed frontier before this start.
    restored_frontiers: Vec<LogEnd>,
    gateways: Subscribers,
    /// Whether the state machine is the cluster's `settings.state_machine`.
    is_primary: bool,
    comparator: Comparator,
    pub(crate) round_duration: Duration,
    next_verification: Timestamp,
    halt_reason: Option<String>,
    sessions: BTreeMap<SessionId, Session>,
    /// The sessions that have waiting queries.
    query_queues: BTreeMap<SessionId, QueryQueue>,
    query_limiter: QueryLimiter,
    tails: TailSet,
    /// Present if the cluster has an archive.
    archiver: Option<Archiver>,
    snapshots: Snapshots,
    /// A buffer that is reused for each pass.
    batches: VecDeque<OrderedBatch>,
}

impl<S: StateMachine> Replica<S> {
    /// Creates a replica that continues from the newest usable snapshot in `store`, or else from
    /// position 0 and the initial `state_machine`.
    ///
    /// Its streams take IDs around `first_stream_id`. They must differ from those that
    /// `node` used before a restart, which a lane may still remember.
    pub fn open(
        now: Timestamp,
        config: Arc<ClusterConfig>,
        node: &NodeConfig,
        first_stream_id: u64,
        state_machine: S,
        store: &SnapshotStore,
    ) -> io::Result<Replica<S>> {
        let mut state = AppliedState::new(
            state_machine,
            store.result_file.clone(),
            config.get_round_duration(),
        );
        let catalog = Catalog::load(store, &mut state)?;
        let start = catalog.get_latest().map_or(StreamCursor::new(config.lanes.len()), Into::into);
        let ranked_aggregators = rank_summary_sources(&config, node);
        let (name, primary_name) = (state.state_machine.get_name(), &config.settings.state_machine);
        let is_primary = name == primary_name;
        let mut tails = TailSet::new(config.clone(), node.clone(), first_stream_id, is_primary);
        catalog.iter_manifests().for_each(|it| tails.cursor_table.push_cursor(it.into()));
        if !is_primary {
            tracing::warn!(
                state_machine = name,
                settings.state_machine = primary_name,
                "this replica gives no results to gateways, and serves only clients that select \
                 its state machine"
            );
        }
        let mut comparator = Comparator::new(now, &config, node.id);
        comparator.restart_at(start.checkpoint.round);
        let forwarder_id = first_stream_id.wrapping_add(FORWARDER_STREAM_ID_OFFSET);
        Ok(Replica {
            forwarder: Forwarder::new(now, &config, node, Role::Replica, forwarder_id),
            stream: open_applied_stream(now, &config, node, &start, first_stream_id),
            snapshots: Snapshots::new(&config, node, name, catalog, store.options),
            state,
            aggregators: Subscription::new(ranked_aggregators, now),
            head: None,
            catch_up_position: None,
            restored_frontiers: vec![LogEnd::default(); config.lanes.len()],
            gateways: Subscribers::default(),
            is_primary,
            comparator,
            round_duration: config.get_round_duration(),
            next_verification: now,
            halt_reason: None,
            sessions: BTreeMap::new(),
            query_queues: BTreeMap::new(),
            query_limiter: QueryLimiter::default(),
            archiver: config
                .retention
                .get_archive_url()
                .map(|_| Archiver::new(now, config.clone(), node, first_stream_id, is_primary)),
            tails,
            batches: VecDeque::new(),
            node: node.clone(),
            config,
        })
    }

    pub fn get_state_machine(&self) -> &S {
        &self.state.state_machine
    }

    /// Returns the highest entry of each lane that this replica knows to be committed. The caller
    /// stores them a few times a second. They never decrease, not even during a replay.
    pub fn build_frontiers(&self) -> Vec<LogEnd> {
        let pairs = self.stream.iter_committed_ends().zip(&self.restored_frontiers);
        pairs.map(|(committed, &restored)| committed.max(restored)).collect()
    }

    /// Takes what `build_frontiers` returned before a restart. Call it before the first input.
    pub fn restore_frontiers(&mut self, frontiers: Vec<LogEnd>) {
        assert_eq!(
            frontiers.len(),
            self.restored_frontiers.len(),
            "expected one frontier per lane"
        );
        self.restored_frontiers = frontiers;
    }

    pub fn build_status(&self) -> ReplicaStatus {
        let applied = self.stream.get_checkpoint();
        let StateSample { chain_hash, state_digest, .. } = self.state.build_sample();
        ReplicaStatus {
            applied,
            frontiers: self.build_frontiers(),
            head_position: self.head.unwrap_or_default().position.max(applied.position),
            head_round: self.head.unwrap_or_default().round,
            chain_hash,
            state_digest,
            state_machine: self.state.state_machine.get_name().to_owned(),
            archive: self.build_archive_status().map(Box::new),
            differing_peers: self.comparator.list_differing_peers(),
            halt_reason: self.halt_reason.clone(),
            snapshots: Box::new(self.build_snapshot_status()),
            feeds: Box::new(
                self.stream.feeds.get_counters().add_counters(self.forwarder.get_counters()),
            ),
        }
    }

    pub fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        match input {
            Input::Message { source, message } => {
                self.handle_message(now, source, message, outbox)?;
            }
            Input::SessionOpened { session, identity } => {
                let (client_id, has_selected_state_machine) = (identity.client_id, self.is_primary);
                self.sessions.insert(session, Session { client_id, has_selected_state_machine });
            }
            Input::Request { session, request } => {
                self.handle_request(now, session, request, outbox);
            }
            Input::ConfigChanged(config) => self.update_config(now, config, outbox),
            Input::SessionClosed { session } => {
                self.sessions.remove(&session);
                self.query_queues.remove(&session);
                self.snapshots.producer.close_session(session);
                self.tails.close_tail(session);
            }
        }
        Ok(())
    }

    /// Applies complete rounds, serves sessions and runs timers. Returns whether work remains, in
    /// which case the next pass should not wait for an input. Otherwise it is due after the next
    /// input or after one round, whichever is first.
    pub fn run_pass(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        self.forward_entries(now, outbox)?;
        host.flush_outbox(outbox);
        if self.halt_reason.is_some() {
            return Ok(false);
        }
        let checks = self.check_divergence(now, outbox);
        if let Err(reason) = checks.and_then(|()| self.poll_snapshots(now, host, outbox)) {
            self.halt_service(now, reason, outbox);
            return Ok(false);
        }
        let is_applying = !self.snapshots.fetcher.is_replay_suspended(now);
        if is_applying {
            self.apply_rounds(now, host, outbox)?;
            self.stream.poll_sources(now, outbox);
        }
        let has_new_entries =
            self.deliver_own_messages(now, outbox)? && self.forward_entries(now, outbox)?;
        for aggregator in self.aggregators.poll_renewals(now) {
            // Only the frontiers and the end of a summary are used, never its slots.
            let after_round = self.head.map_or(Round(u64::MAX), |head| head.round);
            outbox.send_message(aggregator, NodeMessage::SummaryRequest { after_round });
        }
        self.answer_queries(now, .., outbox);
        let has_history_work = self.poll_history(now, host, outbox)?;
        Ok(has_new_entries || has_history_work || (is_applying && self.stream.has_ready_batches()))
    }

    /// Returns the reason to halt if the state is damaged or the peers have outvoted this replica.
    fn check_divergence(&mut self, now: Timestamp, outbox: &mut Outbox) -> Result<(), String> {
        if now >= self.next_verification {
            self.next_verification = now.max(self.next_verification + self.round_duration);
            let position = self.state.get_position();
            (self.state.state_machine.verify_next_part())
                .map_err(|cause| format!("its state at position={position} is damaged: {cause}"))?;
        }
        let name = self.state.state_machine.get_name();
        // A restart must not bring the diverged state back.
        (self.comparator.poll_comparison(now, name, outbox))
            .inspect_err(|_| self.snapshots.tasks.push(DiskTask::RejectAll))
    }

    fn halt_service(&mut self, now: Timestamp, reason: String, outbox: &mut Outbox) {
        tracing::error!(reason, "this replica has diverged, and serves nothing until it restarts");
        self.tails.end_all_tails(&format!("the replica has halted: {reason}"), outbox);
        self.archiver.iter_mut().for_each(|archiver| archiver.stop_writer(outbox));
        self.withdraw_snapshots(&format!("the replica has halted: {reason}"), outbox);
        self.halt_reason = Some(reason);
        self.answer_queries(now, .., outbox);
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        message: NodeMessage,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let Some(message) = self.forwarder.handle_message(now, source, message, outbox) else {
            return Ok(());
        };
        let is_serving = self.halt_reason.is_none();
        match (source.role, message) {
            (_, NodeMessage::Feed(feed)) => {
                if let Some(stream) = self.find_stream(feed.stream_id) {
                    stream.handle_feed(source, feed);
                }
            }
            (_, NodeMessage::FeedHeartbeat { stream_id }) => {
                if let Some(stream) = self.find_stream(stream_id) {
                    stream.feeds.handle_heartbeat(source);
                }
            }
            (_, NodeMessage::FeedTrimmed { stream_id, lane, first_index }) => {
                if let Some(stream) = self.find_stream(stream_id) {
                    stream.handle_trim(now, source, lane, first_index);
                }
            }
            (Role::Lane, NodeMessage::EvidenceRequest { nonce, .. }) => {
                let frontiers = (0..).map(LaneId).zip(self.build_frontiers()).collect();
                let evidence = Evidence { frontiers, ..Evidence::default() };
                outbox.send_message(source, NodeMessage::Evidence { nonce, evidence });
            }
            (Role::Aggregator, NodeMessage::Summary(summary)) => {
                self.handle_summary(now, source, &summary);
            }
            (Role::Gateway, NodeMessage::ResultsRequest) if is_serving && self.is_primary => {
                self.gateways.renew_lease(now, source);
                let end = self.state.get_position();
                let refusals = Vec::new();
                outbox.send_message(source, NodeMessage::Results { start: end, end, refusals });
            }
            (Role::Gateway, NodeMessage::ResultLookup(positions))
                if is_serving && self.is_primary =>
            {
                let results = self.look_up_results(&positions)?;
                outbox.send_message(source, NodeMessage::ResultLookupReply(results));
            }
            (Role::Replica, NodeMessage::SampleRequest { state_machine, position }) => {
                let has_vote = is_serving
                    && !self.snapshots.fetcher.is_replay_suspended(now)
                    && state_machine == self.state.state_machine.get_name();
                let history = has_vote.then_some(&self.comparator.history);
                let sample = history.and_then(|history| history.find_sample(position));
                let latest = history.and_then(|history| history.get_latest_sample());
                let latest_position = latest.map(|latest| latest.position);
                outbox.send_message(source, NodeMessage::SampleReply { sample, latest_position });
            }
            (Role::Replica, NodeMessage::SampleReply { sample, latest_position }) if is_serving => {
                self.comparator.handle_reply(source.node, sample, latest_position);
            }
            (Role::Replica, NodeMessage::Snapshot(message)) if is_serving => {
                self.handle_snapshot_message(now, source.node, message, outbox);
            }
            _ => tracing::debug!(?source, "ignored a message that this replica does not serve"),
        }
        Ok(())
    }

    fn handle_summary(&mut self, now: Timestamp, source: Endpoint, summary: &Summary) {
        self.aggregators.record_message(now, source, summary.end.round.0);
        self.head = self.head.max(Some(summary.end));
        // An aggregator that has not heard from every lane since its start reports an old end.
        if !summary.frontiers.contains(&EntryId::default()) {
            self.catch_up_position.get_or_insert(summary.end.position);
        }
        self.stream.handle_summary(summary);
        self.forwarder.handle_summary(summary);
        self.iter_history_readers().for_each(|reader| reader.stream.handle_summary(summary));
    }

    fn look_up_results(
        &mut self,
        positions: &[Position],
    ) -> io::Result<Vec<(Position, ResultCode)>> {
        let end = self.state.get_position();
        let (mut answers, mut results) = (Vec::new(), Vec::new());
        for &position in positions.iter().filter(|&&it| it < end).take(LOOKUP_POSITION_COUNT_MAX) {
            if self.state.result_log.read_results(position, 1, &mut results)? {
                answers.push((position, results[0]));
            }
        }
        Ok(answers)
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        session: SessionId,
        request: Request,
        outbox: &mut Outbox,
    ) {
        let client = self.sessions.get_mut(&session).expect("a request follows SessionOpened");
        let client_id = client.client_id;
        match request {
            Request::Submit { .. } | Request::CutoffProbe { .. } => {
                let message = "the role replica does not accept Submit; use a gateway".to_owned();
                outbox
                    .send_response(session, Response::Error { kind: ErrorKind::Invalid, message });
            }
            Request::SelectStateMachine { name } => {
                client.has_selected_state_machine = name == self.state.state_machine.get_name();
            }
            Request::TailPong => {
                self.tails.handle_pong(now, session, self.state.get_recent_start())
            }
            Request::Snapshot { round } => {
                self.handle_snapshot_request(now, session, round, outbox)
            }
            Request::Status
            | Request::ExpireIds { .. }
            | Request::LookUp { .. }
            | Request::ProcessStatus
            | Request::Head => {
                let get_status = || RoleStatus::Replica(self.build_status());
                outbox.answer_status_request(session, &request, get_status);
            }
            Request::Query { min_position, request } => {
                if let Some(pause) = self.query_limiter.record_query(now, client_id, request.len())
                {
                    outbox.read_pauses.pop_if(|last| last.0 == session);
                    outbox.read_pauses.push((session, pause));
                }
                let queue = self.query_queues.entry(session).or_insert(QueryQueue::new(client_id));
                queue.push_query(now, min_position, request);
                self.answer_queries(now, session..=session, outbox);
            }
            Request::Tail { from, epoch } => {
                let refusal = self.check_tail_epoch(epoch).err().or_else(|| {
                    Some((ErrorKind::Unavailable, self.describe_tail_refusal(session, from)?))
                });
                match refusal {
                    None => self.tails.open_tail(now, session, client_id, from, outbox),
                    Some((kind, message)) => {
                        outbox.send_response(session, Response::Error { kind, message });
                    }
                }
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
        self.sessions[&session].describe_refusal(name, self.halt_reason.as_deref()).or_else(|| {
            (is_replaying && from > position).then(|| {
                format!(
                    "the replica is catching up after its start, at position={position}, below \
                     from={from}"
                )
            })
        })
    }

    fn answer_queries(
        &mut self,
        now: Timestamp,
        sessions: impl RangeBounds<SessionId>,
        outbox: &mut Outbox,
    ) {
        let position = self.state.get_position();
        let is_caught_up = self.catch_up_position.is_some_and(|end| position >= end);
        let state_machine = &self.state.state_machine;
        let (name, halt_reason) = (state_machine.get_name(), self.halt_reason.as_deref());
        let emptied_queues = self.query_queues.extract_if(sessions, |&session, queue| {
            let refusal = self.sessions[&session].describe_refusal(name, halt_reason);
            let context = QueryContext { state_machine, position, is_caught_up, refusal };
            while let Some(response) = queue.pop_response(now, &context) {
                outbox.send_response(session, response);
            }
            queue.is_empty()
        });
        emptied_queues.for_each(drop);
    }

    fn apply_rounds(
        &mut self,
        now: Timestamp,
        host: &mut impl ReplicaHost,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let snapshot_round = self.get_snapshot_round();
        let entry_bytes =
            self.stream.take_rounds(APPLY_BYTES_MAX, snapshot_round, &mut self.batches);
        let round = self.stream.get_checkpoint().round;
        self.tails.cursor_table.record_progress(entry_bytes, round, || self.stream.build_cursor());
        let mut start = self.state.get_position();
        let mut refusals = Vec::new();
        while let Some(ordered) = self.batches.pop_front() {
            self.advance_samples(ordered.round);
            host.record_batch(self.state.apply_batch(ordered, &mut refusals)?);
            if self.batches.is_empty() || refusals.len() >= PUBLISHED_REFUSAL_COUNT_MAX {
                let end = self.state.get_position();
                let results = NodeMessage::Results { start, end, refusals };
                for gateway in self.gateways.iter_live(now) {
                    outbox.send_message(gateway, results.clone());
                }
                (start, refusals) = (end, Vec::new());
            }
        }
        self.advance_samples(Round(round.0 + 1));
        self.snapshots.fetcher.handle_applied_round(round);
        if snapshot_round == Some(round) {
            self.begin_snapshot(now, outbox);
        }
        Ok(())
    }

    fn advance_samples(&mut self, next_round: Round) {
        let head_round = self.head.unwrap_or_default().round;
        self.comparator.history.advance_to(next_round, head_round, || self.state.build_sample());
    }
}

/// Opens the stream that the replica applies.
fn open_applied_stream(
    now: Timestamp,
    config: &ClusterConfig,
    node: &NodeConfig,
    start: &StreamCursor,
    stream_id: u64,
) -> OrderedStream {
    let options = StreamOptions::new_live(config, stream_id, StreamKind::Applied);
    OrderedStream::new(now, config, node, start, options)
}
