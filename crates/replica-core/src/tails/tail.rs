//! One session's stream of the transactions that its client may read.
//!
//! Invariants:
//! - All visible transactions from the requested position and below `position` are sent or in the
//!   next frame, in order and once. Only released transactions are sent.
//! - A tail is a position, not a queue. It is *blocked*, and reads nothing, while its client does not
//!   read, so it holds at most one frame.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    BatchBuilder, ClientId, CommitTime, ErrorKind, Position, Response, ResultCode, StateMachine,
    TailShard, Timestamp, Transaction, push_time,
};

use super::chunk::Chunk;
use super::flow_control::FlowControl;
use crate::stream::StreamCursor;

/// Why the tails at `positions` must end.
#[derive(Clone)]
pub(super) struct TailFailure {
    pub positions: Range<Position>,
    pub kind: ErrorKind,
    pub message: String,
}

impl TailFailure {
    pub fn from_missing_results(positions: Range<Position>) -> TailFailure {
        let message = format!(
            "the replica has not backfilled the result of position={} yet",
            positions.start
        );
        TailFailure { positions, kind: ErrorKind::Unavailable, message }
    }
}

pub(super) struct Tail {
    pub client_id: ClientId,
    /// The lanes that it reads, unless it reads all.
    pub shard: Option<TailShard>,
    /// Whether its client is of release 0.3.0 or earlier. Its first pass sets this.
    pub is_legacy: Option<bool>,
    pub opened_at: Timestamp,
    position: Position,
    /// The latest known point in the lanes' logs at or before `position`. A new scan starts there,
    /// so a tail that loses its scan loses no work.
    cursor: Option<Arc<StreamCursor>>,
    /// When the tail or its source last advanced, or the tail was opened or blocked.
    progress_at: Timestamp,
    has_progress_since_frame: bool,
    pub flow_control: FlowControl,
    last_frame_at: Option<Timestamp>,
    /// The position at the last frame.
    sent_end: Position,
    /// The next frame.
    outcomes: Vec<(Position, ResultCode)>,
    times: Vec<(Position, CommitTime)>,
    transactions: BatchBuilder,
    /// The reason why the tail must end.
    pub failure: Option<(ErrorKind, String)>,
}

impl Tail {
    pub fn new(
        now: Timestamp,
        client_id: ClientId,
        shard: Option<TailShard>,
        from: Position,
    ) -> Tail {
        Tail {
            client_id,
            shard,
            is_legacy: None,
            opened_at: now,
            position: from,
            cursor: None,
            progress_at: now,
            has_progress_since_frame: false,
            flow_control: FlowControl::default(),
            last_frame_at: None,
            sent_end: from,
            outcomes: Vec::new(),
            times: Vec::new(),
            transactions: BatchBuilder::default(),
            failure: None,
        }
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_cursor(&self) -> Option<Arc<StreamCursor>> {
        self.cursor.clone()
    }

    pub fn get_progress_time(&self) -> Timestamp {
        self.progress_at
    }

    pub fn get_frame_bytes(&self) -> usize {
        self.transactions.get_byte_count()
    }

    pub fn is_blocked(&self) -> bool {
        self.flow_control.is_blocked()
    }

    /// Starts a pass. The time for which the tail was blocked does not count as a stall.
    pub fn update_flow_control(
        &mut self,
        now: Timestamp,
        queued_bytes: usize,
        is_in_history: bool,
    ) {
        if self.is_blocked() {
            self.progress_at = now;
        }
        // A client that merges shards answers no ping while it waits for another one. If that blocked its tails,
        // each would lose its scan, and no two shards would serve the client at the same time.
        let is_merged = self.shard.is_some() && self.flow_control.has_answered_ping();
        self.flow_control.update_state(now, queued_bytes, is_in_history && !is_merged);
    }

    /// Records that the tail or its source has advanced, to `cursor` if that is given.
    pub fn record_progress(&mut self, now: Timestamp, cursor: Option<&Arc<StreamCursor>>) {
        (self.progress_at, self.has_progress_since_frame) = (now, true);
        if let Some(cursor) = cursor.filter(|cursor| cursor.order_point.position <= self.position)
            && self.cursor.as_ref().is_none_or(|own| own.order_point < cursor.order_point)
        {
            self.cursor = Some(cursor.clone());
        }
    }

    /// Adds the visible transactions of `chunk`, which holds `position`, to the next frame until that
    /// reaches `frame_bytes_max`. Returns the size scanned.
    pub fn read_chunk(
        &mut self,
        now: Timestamp,
        chunk: &Chunk,
        frame_bytes_max: usize,
        state_machine: &impl StateMachine,
    ) -> usize {
        let is_legacy = self.is_legacy == Some(true);
        let Tail { client_id, outcomes, times, transactions, .. } = self;
        let push_if_visible = |position, transaction: Transaction<'_>, result| {
            let is_record = transaction.is_control_record();
            let is_visible = match is_record {
                true => client_id.may_read_all(),
                false => state_machine.is_visible_to(*client_id, transaction, result),
            };
            if is_visible {
                let redact_payload = || state_machine.redact_payload(*client_id, transaction);
                let redacted = if is_record { None } else { redact_payload() };
                let payload = redacted.as_deref().unwrap_or(transaction.payload);
                let convert_payload = || state_machine.convert_for_legacy_tail(payload, result);
                let converted = if is_legacy && !is_record { convert_payload() } else { None };
                let payload = converted.as_deref().unwrap_or(payload);
                outcomes.push((position, result));
                push_time(times, position, chunk.find_time(position));
                transactions.push(Transaction { payload, ..transaction });
            }
            match transactions.get_byte_count() < frame_bytes_max {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        let (end, scanned_bytes) =
            chunk.visit_candidates((*client_id, self.shard), self.position, push_if_visible);
        self.position = end;
        self.record_progress(now, chunk.cursor.as_ref());
        scanned_bytes
    }

    /// Returns the time since the last frame, which is infinite before the first.
    pub fn measure_frame_age(&self, now: Timestamp) -> Duration {
        self.last_frame_at.map_or(Duration::MAX, |sent_at| now.duration_since(sent_at))
    }

    /// Returns whether `position` has advanced since the last frame.
    pub fn has_unsent_positions(&self) -> bool {
        self.position > self.sent_end
    }

    /// Returns the next frame. `head` is the end of the order, or `None` if the replica may be cut off: an empty frame
    /// at the end would then present it as an idle order.
    pub fn take_frame(&mut self, now: Timestamp, head: Option<Position>) -> Response {
        self.last_frame_at = Some(now);
        let has_progress = std::mem::take(&mut self.has_progress_since_frame);
        if !self.has_unsent_positions() && head.is_none_or(|head| self.position < head) {
            return Response::TailWaiting { has_progress };
        }
        self.sent_end = self.position;
        let (outcomes, batch) =
            (std::mem::take(&mut self.outcomes), self.transactions.take_batch());
        let times = std::mem::take(&mut self.times);
        Response::Transactions { outcomes, times, end: self.position, batch }
    }
}
