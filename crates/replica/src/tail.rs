//! One session's stream of the transactions that its client may read.
//!
//! Invariants:
//! - All visible transactions from the requested position and below `position` have been sent, in
//!   order and once. Only applied transactions are sent.
//! - A tail is a cursor, not a queue. It reads the replica's recent batches, or its own history
//!   stream while it is behind them, and stops reading while its connection is backed up.
//! - Rounds advance even in an idle order, so a tail that passes none is stalled, not idle.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use lanecast_protocol::{
    BatchBuilder, ClientId, Outbox, Position, Response, ResultCode, Round, SessionId, StateMachine,
    Timestamp,
};

use crate::applied_state::AppliedState;
use crate::stream::{OrderedBatch, OrderedStream};

/// A tail sends nothing while this much waits in its connection.
const QUEUED_BYTES_MAX: usize = 1 << 20;
/// The longest interval between frames. A client replaces a replica after four silent intervals.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest interval before a frame that only advances `end`.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// A tail that passes no round for this long ends, so that its client tries another replica.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A stream that reads positions that are no longer in memory from the lanes.
struct HistoryReader {
    stream: OrderedStream,
    /// Batches taken from `stream` and not yet scanned.
    batches: VecDeque<OrderedBatch>,
}

pub(crate) struct Tail {
    session: SessionId,
    client_id: ClientId,
    position: Position,
    history: Option<HistoryReader>,
    /// The time and the `end` of the last frame.
    last_frame: Option<(Timestamp, Position)>,
    /// The latest position and round that differed from those before, and the time of that change.
    last_progress: Option<((Position, Round), Timestamp)>,
    /// The next frame.
    outcomes: Vec<(Position, ResultCode)>,
    transactions: BatchBuilder,
    /// The results of the batch being scanned.
    results: Vec<ResultCode>,
}

impl Tail {
    pub fn new(session: SessionId, client_id: ClientId, from: Position) -> Tail {
        Tail {
            session,
            client_id,
            position: from,
            history: None,
            last_frame: None,
            last_progress: None,
            outcomes: Vec::new(),
            transactions: BatchBuilder::default(),
            results: Vec::new(),
        }
    }

    pub fn get_client_id(&self) -> ClientId {
        self.client_id
    }

    pub fn get_history_stream(&mut self) -> Option<&mut OrderedStream> {
        self.history.as_mut().map(|history| &mut history.stream)
    }

    /// Opens a history stream if the next position is below `recent_start`, closes it otherwise,
    /// and keeps its subscriptions alive. `open_stream` returns a stream that starts at or before
    /// its argument.
    pub fn poll_history(
        &mut self,
        now: Timestamp,
        recent_start: Position,
        open_stream: impl FnOnce(Position) -> OrderedStream,
        outbox: &mut Outbox,
    ) {
        if self.position >= recent_start {
            return self.close_history(outbox);
        }
        let history = self.history.get_or_insert_with(|| HistoryReader {
            stream: open_stream(self.position),
            batches: VecDeque::new(),
        });
        history.stream.poll_sources(now, outbox);
    }

    pub fn close_history(&mut self, outbox: &mut Outbox) {
        if let Some(history) = self.history.take() {
            history.stream.close(outbox);
        }
    }

    /// Returns whether the tail has waited `STALL_TIMEOUT` for the lanes. Waiting for its own
    /// connection, which has `queued_bytes`, does not count.
    pub fn poll_stall(
        &mut self,
        now: Timestamp,
        applied_round: Round,
        queued_bytes: usize,
    ) -> bool {
        let history_round = self.history.as_ref().map(|it| it.stream.get_checkpoint().round);
        let progress = (self.position, history_round.unwrap_or(applied_round));
        self.last_progress.take_if(|last| last.0 != progress || queued_bytes >= QUEUED_BYTES_MAX);
        let &mut (_, changed_at) = self.last_progress.get_or_insert((progress, now));
        now >= changed_at + STALL_TIMEOUT
    }

    /// Scans batches until they reach `bytes_max` and sends at most one frame, unless the
    /// connection's `queued_bytes` are too many. Returns the size scanned.
    pub fn send_transactions(
        &mut self,
        now: Timestamp,
        state: &mut AppliedState<impl StateMachine>,
        bytes_max: usize,
        queued_bytes: usize,
        outbox: &mut Outbox,
    ) -> io::Result<usize> {
        if queued_bytes >= QUEUED_BYTES_MAX {
            return Ok(0);
        }
        let mut scanned_bytes = 0;
        while scanned_bytes < bytes_max
            && let Some(ordered) = self.take_next_batch(state, bytes_max)
        {
            scanned_bytes += ordered.batch.as_bytes().len();
            if ordered.get_end_position() > self.position {
                self.scan_batch(&ordered, state)?;
            }
        }
        let is_frame_due = self.last_frame.is_none_or(|(sent_at, end)| {
            now >= sent_at
                + if self.position > end { PROGRESS_INTERVAL } else { HEARTBEAT_INTERVAL }
        });
        if is_frame_due || !self.outcomes.is_empty() {
            let (outcomes, end) = (std::mem::take(&mut self.outcomes), self.position);
            let batch = self.transactions.take_batch();
            outbox.send_response(self.session, Response::Transactions { outcomes, end, batch });
            self.last_frame = Some((now, end));
        }
        Ok(scanned_bytes)
    }

    /// Returns an applied batch that starts at or before `position`, if one is at hand.
    fn take_next_batch(
        &mut self,
        state: &AppliedState<impl StateMachine>,
        bytes_max: usize,
    ) -> Option<OrderedBatch> {
        if self.position >= state.get_recent_start() {
            return state.find_recent_batch(self.position).cloned();
        }
        let history = self.history.as_mut()?;
        if history.batches.is_empty() {
            history.stream.take_rounds(bytes_max, &mut history.batches);
        }
        history.batches.pop_front()
    }

    fn scan_batch(
        &mut self,
        ordered: &OrderedBatch,
        state: &mut AppliedState<impl StateMachine>,
    ) -> io::Result<()> {
        let OrderedBatch { first_position, ref batch, .. } = *ordered;
        let end = ordered.get_end_position();
        assert!(
            first_position <= self.position && end <= state.get_position(),
            "a tail at position={} cannot continue with positions {first_position}..{end}",
            self.position
        );
        let count = batch.get_count() as usize;
        state.result_log.read_results(first_position, count, &mut self.results)?;
        let positions = (first_position.0..).map(Position);
        for ((position, transaction), &result) in positions.zip(batch.iter()).zip(&self.results) {
            if position >= self.position
                && state.state_machine.is_visible_to(self.client_id, transaction, result)
            {
                self.outcomes.push((position, result));
                self.transactions.push(transaction);
            }
        }
        self.position = end;
        Ok(())
    }
}
