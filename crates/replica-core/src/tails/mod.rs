//! All tails of a replica: their limits, their share of each pass, and their end.
//!
//! Tails read shared chunks: those of the batches in memory, and behind them those of a few scans of
//! history. What the replica fetches, indexes and holds does not grow with the number of tails.

mod chunk;
mod chunk_reader;
mod end_poll;
mod flow_control;
mod frame_pacer;
mod lag_detector;
mod live_chunks;
mod reader_index;
mod repair_scan;
mod scan;
mod scan_scheduler;
mod scan_source;
mod tail;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::{ArchiveError, BlockContents};
use lanecast_protocol::{
    ClientId, ClusterConfig, ErrorKind, NodeConfig, NodeId, Outbox, Position, Response, Round,
    SessionId, StateMachine, TailShard, TailStatus, Timestamp,
};

use crate::applied_state::AppliedState;
use crate::archiver::ArchiveLink;
use crate::cursor_table::CursorTable;
use crate::history::{HistoryReader, HistorySource};
use crate::stream::{LaneColumns, StreamCursor};
use chunk_reader::{ChunkReader, TURN_BYTES};
use end_poll::EndPoll;
use flow_control::LIVE_PING_INTERVAL;
use frame_pacer::{FrameDecision, FramePacer, HEARTBEAT_INTERVAL, LARGE_FRAME_BYTES};
use lag_detector::LagDetector;
use live_chunks::LiveChunks;
pub(crate) use repair_scan::RepairScan;
use scan_scheduler::ScanScheduler;
use scan_source::{HistoryContext, ScanSource};
use tail::Tail;

const TAIL_COUNT_MAX: usize = 1024;
const CLIENT_TAIL_COUNT_MAX: usize = 8;
/// What all tails together scan between two apply passes, plus at most one turn.
const SCAN_BYTES_MAX: usize = 4 << 20;
/// The same on a shard's replica that has rounds to apply. Tails that catch up would otherwise make it lag, which
/// ends all of its tails.
const BACKLOG_SCAN_BYTES_MAX: usize = 3 << 19;
/// A frame may have this size divided by the number of blocked tails, each of which holds one.
const TOTAL_FRAME_BYTES: usize = 16 << 20;
const FRAME_BYTES_MAX: usize = 512 << 10;
/// The credit of one scan over all lanes.
const HISTORY_CREDIT_BYTES: usize = 16 << 20;
/// A tail whose source passes no round for this long ends, so that its client tries another replica.
/// Rounds advance even in an idle order.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a tail that waits for a block of the archive, or for its turn to have a scan.
const HISTORY_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A lagging replica ends a tail that has kept up with it once that is this old. Each move costs a handshake.
const LAGGING_TAIL_TIMEOUT: Duration = STALL_TIMEOUT.saturating_mul(2);
/// A session whose client reads nothing for this long is closed. Its client resumes on a new one.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// What a pass over the tails needs from the replica.
pub(crate) struct TailContext<'a, S> {
    pub config: &'a ClusterConfig,
    pub node: &'a NodeConfig,
    pub state: &'a mut AppliedState<S>,
    pub applied_round: Round,
    /// Tails pass no position from this one on.
    pub released: Position,
    /// The end of the order, as far as the replica knows.
    pub head: Position,
    pub has_apply_backlog: bool,
    pub archive: Option<&'a mut ArchiveLink>,
    pub get_queued_bytes: &'a dyn Fn(SessionId) -> usize,
    pub is_legacy_session: &'a dyn Fn(SessionId) -> bool,
}

pub(crate) struct TailSet {
    pub history_source: HistorySource,
    pub cursor_table: CursorTable,
    /// The scans with which the replica rebuilds its results and its history index.
    pub result_scan: Option<RepairScan>,
    pub index_scan: Option<RepairScan>,
    lane_count: usize,
    /// The shards that have replicas of their own, unless this is one.
    foreign_shards: BTreeSet<TailShard>,
    tails: BTreeMap<SessionId, Tail>,
    live_chunks: LiveChunks,
    scans: ScanScheduler,
    frame_pacer: FramePacer,
    lag_detector: LagDetector,
    /// The sessions with which the next pass starts to read and to send, so that all get a share.
    next_reader: SessionId,
    next_sender: SessionId,
    /// The applied round of the last pass.
    applied_round: Round,
    /// From then on, the replica counts as stalled unless it applies another round. The first pass sets it.
    stall_time: Option<Timestamp>,
    /// Present from the first tail of a stall to its end.
    end_poll: Option<EndPoll>,
    /// Until then, the replica counts as having a subscriber: a live tail whose client reads.
    subscribed_until: Timestamp,
}

impl TailSet {
    /// Creates a set whose stream IDs follow `last_stream_id`.
    pub fn new(config: Arc<ClusterConfig>, node: NodeConfig, last_stream_id: u64) -> TailSet {
        let lane_count = config.lanes.len();
        let shards = config.nodes.iter().filter_map(|peer| peer.tail_shard);
        TailSet {
            foreign_shards: shards.filter(|&shard| Some(shard) != node.tail_shard).collect(),
            history_source: HistorySource::new(config, node, last_stream_id, HISTORY_CREDIT_BYTES),
            cursor_table: CursorTable::new(StreamCursor::new(lane_count)),
            result_scan: None,
            index_scan: None,
            lane_count,
            tails: BTreeMap::new(),
            live_chunks: LiveChunks::default(),
            scans: ScanScheduler::default(),
            frame_pacer: FramePacer::default(),
            lag_detector: LagDetector::default(),
            next_reader: SessionId(0),
            next_sender: SessionId(0),
            applied_round: Round(0),
            stall_time: None,
            end_poll: None,
            subscribed_until: Timestamp(0),
        }
    }

    /// Starts a tail, or sends the reason why it is refused.
    pub fn open_tail(
        &mut self,
        now: Timestamp,
        session: SessionId,
        (client_id, shard): (ClientId, Option<TailShard>),
        from: Position,
        outbox: &mut Outbox,
    ) {
        // A full replica that stands in for several shards gets a tail of each per subscription. With one limit for
        // all, every subscription could hold some of its shards and wait for the others.
        let find_group = |shard: Option<TailShard>| self.foreign_shards.get(&shard?);
        let client_tails = (self.tails.values()).filter(|tail| {
            tail.client_id == client_id && find_group(tail.shard) == find_group(shard)
        });
        let (kind, message) = if self.tails.contains_key(&session) {
            (ErrorKind::Invalid, "the session already has a tail".to_owned())
        } else if client_tails.count() >= CLIENT_TAIL_COUNT_MAX {
            let message =
                format!("client_id={client_id} is at its limit of {CLIENT_TAIL_COUNT_MAX} tails");
            (ErrorKind::Unavailable, message)
        } else if self.tails.len() >= TAIL_COUNT_MAX {
            (
                ErrorKind::Unavailable,
                format!("the replica is at its limit of {TAIL_COUNT_MAX} tails"),
            )
        } else {
            self.tails.insert(session, Tail::new(now, client_id, shard, from));
            return;
        };
        outbox.send_response(session, Response::Error { kind, message });
    }

    pub fn handle_pong(&mut self, now: Timestamp, session: SessionId, recent_start: Position) {
        if let Some(tail) = self.tails.get_mut(&session) {
            tail.flow_control.handle_pong(now);
            if tail.get_position() >= recent_start {
                self.subscribed_until = now + 2 * LIVE_PING_INTERVAL;
            }
        }
    }

    pub fn update_config(&mut self, config: Arc<ClusterConfig>) {
        self.history_source.update_config(config);
        self.end_poll = None;
    }

    /// Records that the replica `peer` has applied the order below `position`.
    pub fn record_peer_position(&mut self, now: Timestamp, peer: NodeId, position: Position) {
        self.end_poll.iter_mut().for_each(|poll| poll.record_position(now, peer, position));
    }

    pub fn is_empty(&self) -> bool {
        self.tails.is_empty()
    }

    pub fn close_tail(&mut self, session: SessionId) {
        self.tails.remove(&session);
    }

    /// Ends every tail with `Unavailable` and `message`, without its unsent frame.
    pub fn end_all_tails(&mut self, message: &str, outbox: &mut Outbox) {
        self.scans.close_scans(outbox);
        self.iter_sources().for_each(|source| source.close_source(outbox));
        for session in std::mem::take(&mut self.tails).into_keys() {
            let (kind, message) = (ErrorKind::Unavailable, message.to_owned());
            outbox.send_response(session, Response::Error { kind, message });
        }
    }

    /// Drops the chunks, whose results are those of a state that has been replaced.
    pub fn discard_chunks(&mut self, outbox: &mut Outbox) {
        self.scans.close_scans(outbox);
        self.live_chunks = LiveChunks::default();
    }

    pub fn build_status(&self, state: &AppliedState<impl StateMachine>) -> TailStatus {
        let mut status = TailStatus {
            started_scan_count: self.scans.get_started_count(),
            recent_bytes: state.recent.get_byte_count() as u64,
            ..TailStatus::default()
        };
        for tail in self.tails.values() {
            *match (tail.is_blocked(), tail.get_position() < state.get_recent_start()) {
                (true, _) => &mut status.blocked_count,
                (false, true) => &mut status.history_count,
                (false, false) => &mut status.live_count,
            } += 1;
        }
        status
    }

    pub fn iter_history_readers(&mut self) -> impl Iterator<Item = &mut HistoryReader> {
        self.iter_sources().filter_map(ScanSource::get_lane_reader)
    }

    fn iter_sources(&mut self) -> impl Iterator<Item = &mut ScanSource> {
        let repair_scans = self.result_scan.iter_mut().chain(&mut self.index_scan);
        let sources = self.scans.iter_scans().map(|scan| &mut scan.source);
        sources.chain(repair_scans.map(|scan| &mut scan.source))
    }

    /// Advances `result_scan` and `index_scan`. Returns whether one has advanced.
    pub fn poll_repair_scans(
        &mut self,
        now: Timestamp,
        (state, applied_round): (&AppliedState<impl StateMachine>, Round),
        archive: Option<&mut ArchiveLink>,
        outbox: &mut Outbox,
    ) -> bool {
        let mut context = HistoryContext {
            source: &mut self.history_source,
            cursor_table: &mut self.cursor_table,
            archive,
            recent_start: state.get_position(),
            lane_count: self.lane_count,
            columns: LaneColumns::ALL,
        };
        let mut has_advanced = false;
        for scan in self.result_scan.iter_mut().chain(&mut self.index_scan) {
            has_advanced |= scan.poll_batches(
                now,
                (state.state_machine.get_name(), applied_round),
                &mut context,
                outbox,
            );
        }
        has_advanced
    }

    pub fn handle_block(&mut self, request_id: u64, result: Result<BlockContents, ArchiveError>) {
        if let Some(reader) =
            self.iter_sources().find_map(|source| source.find_archive_reader(request_id))
        {
            reader.handle_block(result);
        }
    }

    /// Serves the tails, and ends those that have failed. Returns whether work remains.
    pub fn poll_tails(
        &mut self,
        now: Timestamp,
        context: TailContext<'_, impl StateMachine>,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let TailContext { state, applied_round, released, head, archive, get_queued_bytes, .. } =
            context;
        self.frame_pacer.has_apply_backlog = context.has_apply_backlog;
        if let Some(earlier_released) = self.lag_detector.detect_lag(now, head, released) {
            self.end_delayed_tails(now, earlier_released, released, head);
        }
        let reading_tails =
            self.tails.values().filter(|tail| tail.flow_control.has_answered_ping());
        state.recent.pin_positions(reading_tails.map(Tail::get_position));
        state.recent.resize_window(now, applied_round, now < self.subscribed_until);
        let (recent_start, applied) = (state.get_recent_start(), state.get_position());
        self.live_chunks.evict_chunks(recent_start);
        let has_new_round =
            std::mem::replace(&mut self.applied_round, applied_round) != applied_round;
        if has_new_round || self.stall_time.is_none() {
            (self.stall_time, self.end_poll) = (Some(now + STALL_TIMEOUT), None);
        }
        let (mut history_tails, mut counts) = (Vec::new(), TailCounts::default());
        for (&session, tail) in &mut self.tails {
            let position = tail.get_position();
            tail.is_legacy.get_or_insert_with(|| (context.is_legacy_session)(session));
            tail.update_flow_control(now, get_queued_bytes(session), position < recent_start);
            let is_reading_bank = usize::from(!tail.is_blocked() && !tail.client_id.may_read_all());
            counts.blocked += usize::from(tail.is_blocked());
            if position < recent_start {
                counts.history_banks += is_reading_bank;
                history_tails.push(tail);
            } else {
                counts.live_banks += is_reading_bank;
                // A tail between `applied` and `head` would be served sooner by another replica.
                // One below `released` only waits for its turn.
                if position < released
                    || (has_new_round && (position == applied || position >= head))
                {
                    tail.record_progress(now, None);
                }
            }
        }
        let mut history = HistoryContext {
            source: &mut self.history_source,
            cursor_table: &mut self.cursor_table,
            archive,
            recent_start,
            lane_count: self.lane_count,
            columns: state.columns,
        };
        let applied_state = (&mut *state, applied_round);
        let has_new_chunks =
            self.scans.poll_scans(now, &mut history_tails, applied_state, &mut history, outbox)?;
        let has_unread_chunks = self.read_chunks(now, state, released, counts)?;
        let mut current_head = Some(head.max(applied));
        if Some(now) >= self.stall_time && !self.tails.is_empty() {
            let poll = self
                .end_poll
                .get_or_insert_with(|| EndPoll::new(now, context.config, context.node));
            poll.send_requests(now, state.state_machine.get_name(), outbox);
            current_head = poll.find_end(now).map(|end| end.max(head).max(applied));
        }
        self.send_frames(now, recent_start, current_head, outbox);
        self.end_failed_tails(now, recent_start.min(released), outbox);
        Ok(has_new_chunks || has_unread_chunks)
    }

    /// Ends the tails that this replica's lag delays. If all replicas lag, a tail still advances between its
    /// moves, on those that are not behind it.
    fn end_delayed_tails(
        &mut self,
        now: Timestamp,
        earlier_released: Position,
        released: Position,
        head: Position,
    ) {
        for tail in self.tails.values_mut() {
            let is_foreign = tail.shard.is_some_and(|shard| self.foreign_shards.contains(&shard));
            let position = tail.get_position();
            let age_max = if (earlier_released..=released).contains(&position) {
                LAGGING_TAIL_TIMEOUT
            } else if position > released || is_foreign {
                HEARTBEAT_INTERVAL
            } else {
                // A tail that catches up would gain nothing on a peer, whose window may lack its position.
                continue;
            };
            if now >= tail.opened_at + age_max {
                let message = format!("the replica lags at position={released}, below head={head}");
                tail.failure.get_or_insert((ErrorKind::Unavailable, message));
            }
        }
    }

    /// Fills the tails' frames in turn. Returns whether a limit has left a chunk unread.
    fn read_chunks(
        &mut self,
        now: Timestamp,
        state: &mut AppliedState<impl StateMachine>,
        released: Position,
        counts: TailCounts,
    ) -> io::Result<bool> {
        let frame_bytes_max =
            (TOTAL_FRAME_BYTES / counts.blocked.max(1)).clamp(LARGE_FRAME_BYTES, FRAME_BYTES_MAX);
        let has_backlog = self.frame_pacer.has_apply_backlog && state.columns.shard.is_some();
        let mut budget_bytes = if has_backlog { BACKLOG_SCAN_BYTES_MAX } else { SCAN_BYTES_MAX };
        let (live_chunks, scans) = (&mut self.live_chunks, &mut self.scans);
        let mut reader =
            ChunkReader { now, state, live_chunks, scans, released, counts, frame_bytes_max };
        loop {
            let (mut has_long_turn, mut has_full_frame) = (false, false);
            for sessions in list_rotation(self.next_reader) {
                for (&session, tail) in self.tails.range_mut(sessions) {
                    let scanned_bytes = reader.run_turn(tail)?;
                    has_long_turn |= scanned_bytes >= TURN_BYTES;
                    has_full_frame |=
                        !tail.is_blocked() && tail.get_frame_bytes() >= frame_bytes_max;
                    budget_bytes = budget_bytes.saturating_sub(scanned_bytes);
                    if budget_bytes == 0 {
                        self.next_reader = SessionId(session.0 + 1);
                        return Ok(true);
                    }
                }
            }
            if !has_long_turn {
                return Ok(has_full_frame);
            }
        }
    }

    fn send_frames(
        &mut self,
        now: Timestamp,
        recent_start: Position,
        head: Option<Position>,
        outbox: &mut Outbox,
    ) {
        let tail_count = self.tails.len();
        for sessions in list_rotation(self.next_sender) {
            let tails = self.tails.range_mut(sessions);
            for (&session, tail) in tails.filter(|(_, tail)| !tail.is_blocked()) {
                let decision = self.frame_pacer.decide_frame(now, tail, tail_count);
                if decision == FrameDecision::SendInTurn {
                    self.next_sender = SessionId(session.0 + 1);
                }
                if decision != FrameDecision::Wait {
                    outbox.send_response(session, tail.take_frame(now, head));
                    if tail.flow_control.poll_ping(now, tail.get_position() < recent_start) {
                        outbox.send_response(session, Response::TailPing);
                    }
                }
            }
        }
    }

    fn end_failed_tails(&mut self, now: Timestamp, history_end: Position, outbox: &mut Outbox) {
        self.tails.retain(|&session, tail| {
            if tail.flow_control.measure_unread_duration(now) >= UNREAD_TIMEOUT {
                tracing::info!(client_id = %tail.client_id, "closing a tail that is not read");
                outbox.closed_sessions.push(session);
                return false;
            }
            let is_in_history = tail.get_position() < history_end;
            let timeout = if is_in_history { HISTORY_STALL_TIMEOUT } else { STALL_TIMEOUT };
            if !tail.is_blocked() && now >= tail.get_progress_time() + timeout {
                let message = describe_stall(tail, timeout);
                tail.failure.get_or_insert((ErrorKind::Unavailable, message));
            }
            let Some((kind, message)) = tail.failure.take() else { return true };
            tracing::debug!(client_id = %tail.client_id, message, "ending a tail");
            if tail.has_unsent_positions() {
                outbox.send_response(session, tail.take_frame(now, None));
            }
            outbox.send_response(session, Response::Error { kind, message });
            false
        });
    }
}

#[derive(Clone, Copy, Default)]
struct TailCounts {
    blocked: usize,
    /// The unblocked tails that would use an index.
    live_banks: usize,
    history_banks: usize,
}

/// Returns the ranges that visit all sessions, starting at `first`.
fn list_rotation(first: SessionId) -> [(Bound<SessionId>, Bound<SessionId>); 2] {
    [(Included(first), Unbounded), (Unbounded, Excluded(first))]
}

fn describe_stall(tail: &Tail, timeout: Duration) -> String {
    let position = tail.get_position();
    format!(
        "the replica has no new confirmed round for the tail at position={position} for {timeout:?}"
    )
}
