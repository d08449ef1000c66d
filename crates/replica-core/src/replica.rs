//! The replica role without I/O: time and inputs in, an [`Outbox`] out.
//!
//! The caller alternates between [`Replica::handle_input`] for all that has arrived and one
//! [`Replica::run_pass`]. A pass does a bounded amount of work, so a replay never blocks the
//! caller's network I/O. In a node, `RoleCore::poll` runs one pass. Equal calls give equal outputs.
//!
//! A replica that finds that it has diverged, or lacks a rule version, *halts* until its next start: its state stays as it is,
//! and it answers only status and recovery probes. It still forwards the lanes to other replicas.

mod apply;
mod archive_replay;
mod base_snapshot;
mod checkpoint_feed;
mod confirmation;
mod copy_replacement;
mod cursor_copy;
mod epoch_check;
mod fan_out;
mod history_service;
mod index_service;
mod messages;
mod result_lookups;
mod result_repair;
pub(crate) mod retention_reports;
mod sessions;
mod snapshot_service;
mod standing_service;
pub(crate) mod timers;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::{SummarySubscription, rank_summary_sources};
use lanecast_protocol::{
    ClusterConfig, ColumnSelection, Input, LogEnd, NodeConfig, OrderPoint, Outbox, Position,
    ReplicaMessage, ReplicaStatus, Role, Round, SessionId, StateMachine, StateSample, Term,
    Timestamp,
};

use crate::applied_state::{AppliedBatch, AppliedState};
use crate::archiver::Archiver;
use crate::comparator::Comparator;
use crate::confirmer::Confirmer;
use crate::forwarder::Forwarder;
use crate::query_limiter::QueryLimiter;
use crate::query_queue::QueryQueue;
use crate::snapshot::SnapshotStore;
use crate::snapshot::catalog::{Catalog, Fallback};
use crate::standing::Standing;
use crate::stream::{
    LaneColumns, OrderedBatch, OrderedStream, StreamCursor, StreamKind, StreamOptions,
};
use crate::tails::TailSet;
use base_snapshot::BaseSnapshot;
use confirmation::ResultPublisher;
use copy_replacement::CopyReplacement;
use cursor_copy::CursorCopy;
use epoch_check::EpochCheck;
use index_service::IndexService;
use result_lookups::ResultLookups;
use result_repair::ResultRepair;
use sessions::Session;
use snapshot_service::Snapshots;
use standing_service::StandingService;

/// Separates the forwarder's stream ID from the replica's others.
const FORWARDER_STREAM_ID_OFFSET: u64 = 1 << 61;

/// What [`Replica::run_pass`] needs from its caller besides the time. The driver implements it, unlike
/// `LaneHost`, which is the lane role's own logic.
pub trait ReplicaHost {
    /// Returns the size of the responses that `session`'s connection has not yet written.
    fn get_queued_bytes(&self, session: SessionId) -> usize;

    /// Returns whether `session` is that of a client up to release 0.3.0.
    fn is_legacy_session(&self, _session: SessionId) -> bool {
        false
    }

    /// Observes each batch right after it is applied.
    fn record_batch(&mut self, applied: AppliedBatch<'_>);

    /// Returns whether `record_batch` needs IDs or memos in `batch`, which costs a copy of each batch.
    fn needs_whole_transactions(&self) -> bool {
        true
    }

    /// Observes that a snapshot has replaced the state. The next batch is at `position`, and
    /// in a later pass. A replica that has served nothing of its state may return to an earlier one.
    fn record_restore(&mut self, _position: Position) {}

    /// May send `outbox` in the middle of a pass, so that forwarded entries do not wait for apply.
    fn flush_outbox(&mut self, _outbox: &mut Outbox) {}
}

/// The protocol logic of one replica. After any `Err`, which comes from the result log, the
/// replica must be discarded.
pub struct Replica<S> {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    stream: OrderedStream,
    forwarder: Forwarder,
    state: AppliedState<S>,
    aggregators: SummarySubscription,
    /// The end of the latest summary.
    head: Option<OrderPoint>,
    /// When `head` last reached a later round.
    head_time: Timestamp,
    /// The end of the order when this replica started. It answers no query from an earlier state.
    catch_up_position: Option<Position>,
    /// Each lane's committed frontier before this start.
    restored_frontiers: Vec<LogEnd>,
    publisher: ResultPublisher,
    /// Whether the state machine is the cluster's `settings.state_machine`.
    is_primary: bool,
    comparator: Comparator,
    confirmer: Confirmer,
    standing_service: StandingService,
    /// While it is present, the replica applies nothing.
    epoch_check: Option<EpochCheck>,
    /// For a later check, while the state is that of the local snapshot at this round.
    fallback: Option<(Round, Fallback)>,
    pub(crate) round_duration: Duration,
    next_verification: Timestamp,
    halt_reason: Option<String>,
    /// The control record at which the replica has halted, and the last round that it has applied whole.
    /// The stream may be past it.
    unsupported_point: Option<OrderPoint>,
    sessions: BTreeMap<SessionId, Session>,
    /// The sessions that have waiting queries.
    query_queues: BTreeMap<SessionId, QueryQueue>,
    query_limiter: QueryLimiter,
    tails: TailSet,
    /// Present if the cluster has an archive.
    archiver: Option<Archiver>,
    snapshots: Snapshots,
    result_lookups: ResultLookups,
    result_repair: ResultRepair,
    index_service: IndexService,
    base_snapshot: BaseSnapshot,
    copy_replacement: CopyReplacement,
    cursor_copy: CursorCopy,
    timers: timers::TimerState,
    /// Whether the last entries that were applied together were small.
    is_lightly_loaded: bool,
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
        mut state_machine: S,
        store: &SnapshotStore,
    ) -> io::Result<Replica<S>> {
        let columns = match node.apply_only {
            true => {
                let other_lanes = select_applied_columns(&mut state_machine);
                LaneColumns { shard: node.tail_shard, other_lanes }
            }
            false => LaneColumns::ALL,
        };
        let mut state = AppliedState::new(
            state_machine,
            store.result_file.clone(),
            store.sample_file.load_samples(),
            &config,
            columns,
        )?;
        let (catalog, fallback) = Catalog::load(store, &mut state)?;
        let start = catalog.get_latest().map_or(StreamCursor::new(config.lanes.len()), Into::into);
        state.record_snapshot_sample(start.order_point.round);
        let ranked_aggregators = rank_summary_sources(&config, node);
        let (name, primary_name) = (state.state_machine.get_name(), &config.settings.state_machine);
        let is_primary = name == primary_name;
        let mut tails = TailSet::new(config.clone(), node.clone(), first_stream_id);
        catalog
            .iter_manifests()
            .for_each(|manifest| tails.cursor_table.push_cursor(manifest.into()));
        if !is_primary {
            tracing::warn!(
                state_machine = name,
                settings.state_machine = primary_name,
                "this replica gives no results to gateways, and serves only clients that select \
                 its state machine"
            );
        }
        let stored = store.standing_file.load_standing();
        let standing = Standing::resume_at(stored.clone(), start.order_point.position, &config);
        let released = stored.as_ref().map_or(Position(0), |_| standing.confirmed_position);
        let confirmer = Confirmer::new(now, (&config, node), name, released);
        let mut comparator = Comparator::new(now, &config, node.id, standing);
        comparator.restart_at(start.order_point.round);
        let forwarder_id = first_stream_id.wrapping_add(FORWARDER_STREAM_ID_OFFSET);
        let mut replica = Replica {
            result_lookups: ResultLookups::default(),
            result_repair: ResultRepair::default(),
            copy_replacement: CopyReplacement::new(first_stream_id),
            cursor_copy: CursorCopy::default(),
            timers: Default::default(),
            index_service: IndexService::new(first_stream_id),
            base_snapshot: BaseSnapshot::new(config.get_epoch()),
            forwarder: Forwarder::with_columns(
                now,
                &config,
                node,
                Role::Replica,
                forwarder_id,
                columns,
            ),
            stream: open_applied_stream(now, &config, node, &start, first_stream_id, columns),
            snapshots: Snapshots::new(&config, node, name, catalog, store),
            state,
            aggregators: SummarySubscription::new(&config, ranked_aggregators, now),
            head: None,
            head_time: now,
            catch_up_position: None,
            restored_frontiers: vec![LogEnd::default(); config.lanes.len()],
            publisher: ResultPublisher::default(),
            is_primary,
            comparator,
            confirmer,
            epoch_check: None,
            fallback: None,
            standing_service: StandingService { stored, pending_install: None },
            round_duration: config.get_round_duration(),
            next_verification: now,
            halt_reason: None,
            unsupported_point: None,
            sessions: BTreeMap::new(),
            query_queues: BTreeMap::new(),
            query_limiter: QueryLimiter::default(),
            archiver: config
                .retention
                .get_archive_url()
                .map(|_| Archiver::new(now, config.clone(), node, first_stream_id, is_primary)),
            tails,
            is_lightly_loaded: false,
            batches: VecDeque::new(),
            node: node.clone(),
            config,
        };
        replica.start_epoch_check(now, fallback);
        Ok(replica)
    }

    /// Makes the CPU time of queries count against their limits. `read_cpu_time` returns that of the
    /// calling thread.
    pub fn set_cpu_clock(&mut self, read_cpu_time: fn() -> Duration) {
        self.query_limiter.read_cpu_time = Some(read_cpu_time);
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
    pub fn restore_frontiers(&mut self, mut frontiers: Vec<LogEnd>) {
        assert_eq!(
            frontiers.len(),
            self.restored_frontiers.len(),
            "expected one frontier per lane"
        );
        let is_restored = self.standing_service.stored.as_ref().is_some_and(|stored| {
            let mut restores = self.config.restores.iter();
            restores.any(|restore| restore.generation_id.is_some() && restore.epoch > stored.epoch)
        });
        if is_restored {
            // The backup may lack these entries. In term 0 they bar no log from an election.
            frontiers.iter_mut().for_each(|frontier| frontier.term = Term(0));
        }
        self.restored_frontiers = frontiers;
    }

    pub fn build_status(&self) -> ReplicaStatus {
        let applied = self.get_applied_order_point();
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
            tails: Box::new(self.tails.build_status(&self.state)),
            snapshots: Box::new(self.build_snapshot_status()),
            feeds: Box::new(
                self.stream.feeds.get_counters().add_counters(self.forwarder.get_counters()),
            ),
        }
    }

    /// Returns the duration of the rounds that are complete and not applied.
    pub fn measure_backlog(&self) -> Duration {
        let (head, applied) = (self.head.unwrap_or_default(), self.get_applied_order_point());
        let round_count = head.round.0.saturating_sub(applied.round.0);
        self.round_duration * u32::try_from(round_count).unwrap_or(u32::MAX)
    }

    /// Returns whether the replica refuses clients until its state is confirmed.
    pub fn is_suspended(&self) -> bool {
        self.comparator.is_suspended()
    }

    pub fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input<ReplicaMessage>,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        match input {
            Input::Message { source, message } => {
                self.handle_message(now, source, message, outbox)?;
            }
            Input::SessionOpened { session, identity } => {
                self.sessions.insert(session, Session::new(identity.client_id, self.is_primary));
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
        if self.epoch_check.is_some() {
            self.poll_epoch_check(now, host, outbox)?;
            self.aggregators.poll(now, Round(u64::MAX), outbox);
            self.poll_queries(now, host, outbox);
            return Ok(self.epoch_check.is_none());
        }
        self.drop_outdated_fallback();
        let outcome = match self.check_divergence(now, outbox) {
            Ok(()) => self.poll_snapshots(now, host, outbox)?,
            divergence => divergence,
        };
        if let Err(reason) = outcome {
            self.halt_service(now, reason, outbox);
            return Ok(false);
        }
        if let Some(reason) = self.comparator.describe_suspension() {
            self.publisher.gateways = Default::default();
            self.tails.end_all_tails(reason, outbox);
        }
        let has_apply_work = if self.snapshots.fetcher.is_replay_suspended(now) {
            false
        } else if self.poll_replay_start(now) {
            self.replay_archive(now, host, outbox)?
        } else {
            self.apply_rounds(now, host, outbox)?;
            self.stream.poll_sources(now, outbox);
            self.stream.has_ready_batches()
        };
        if self.halt_reason.is_some() {
            return Ok(false);
        }
        self.poll_confirmation(now, outbox);
        let has_new_entries =
            self.deliver_own_messages(now, outbox)? && self.forward_entries(now, outbox)?;
        // Peers wait for the hashes, which must not wait for queries and tails.
        host.flush_outbox(outbox);
        // Only the frontiers and the end of a summary are used, never its slots.
        self.aggregators.poll(now, Round(u64::MAX), outbox);
        let has_lookups = self.poll_result_lookups(outbox)?;
        self.poll_queries(now, host, outbox);
        self.poll_cursor_copy(now, outbox);
        let has_history_work = self.poll_history(now, host, outbox)?;
        let has_repair_work = self.poll_repairs(now, outbox)?;
        Ok(has_new_entries || has_lookups || has_repair_work || has_history_work || has_apply_work)
    }
}

/// Returns the columns that `state_machine` and its history index read.
fn select_applied_columns(state_machine: &mut impl StateMachine) -> ColumnSelection {
    let Some(split) = state_machine.get_payload_split() else { return ColumnSelection::All };
    match state_machine.get_history_index() {
        None => split.select_operations(),
        Some(index) if index.needs_memos() => ColumnSelection::All,
        Some(_) => split.select_operations().add_ids(),
    }
}

/// Opens the stream that the replica applies.
fn open_applied_stream(
    now: Timestamp,
    config: &ClusterConfig,
    node: &NodeConfig,
    start: &StreamCursor,
    stream_id: u64,
    columns: LaneColumns,
) -> OrderedStream {
    let options = StreamOptions::new_live(config, stream_id, StreamKind::Applied);
    OrderedStream::new(now, config, node, start, StreamOptions { columns, ..options })
}
