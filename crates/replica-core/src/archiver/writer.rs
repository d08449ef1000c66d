//! Turns the applied order into blocks and segments that continue the archive's head.
//!
//! Invariants:
//! - A writer is a cursor, not a queue. It reads the replica's recent batches, or the lanes' logs
//!   while it is behind them, and stops reading while `uploads` has no room.
//! - `unconfirmed`, `uploads` and then `open_batches` hold every position from the head's end and below `position`.
//! - Blocks are uploaded at once, but a segment lists them only after an independent replica has
//!   confirmed their results, and the digest of the segment's sample.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use lanecast_archive::{
    ArchivedBatch, SEGMENT_BLOCK_COUNT_MAX, Segment, SegmentContents, SegmentEnd,
};
use lanecast_protocol::{
    ClientId, IdExpiry, IdPolicy, OrderPoint, Outbox, Position, StateMachine, Timestamp,
};

use super::uploads::{BLOCK_BYTES, Uploads};
use super::{ArchiverContext, Schedule};
use crate::history::{HistoryReader, HistorySource};
use crate::result_log::BatchResults;
use crate::stream::{OrderedBatch, StreamCursor};

/// A boundary is due after this many blocks, even before the segment interval has passed.
const BOUNDARY_BLOCK_COUNT: usize = 64;
/// The most boundaries that wait for their blocks, their confirmation or an earlier segment.
const BOUNDARY_COUNT_MAX: usize = 8;
/// What one pass reads, plus at most one batch. It exceeds what a pass applies.
const READ_BYTES_MAX: usize = 4 << 20;

pub(super) struct Writer {
    position: Position,
    pub history: Option<HistoryReader>,
    open_batches: Vec<ArchivedBatch>,
    open_bytes: usize,
    /// The clients of the dated IDs that were read. A lane's report of their policy may come after the segment,
    /// and a cluster that is restored without it would order those IDs again without their dates.
    dated_clients: BTreeSet<ClientId>,
    pub uploads: Uploads,
    /// The segment that was last taken, until it is the head. Its append is repeated.
    pub unconfirmed: Option<Arc<Segment>>,
    pub started_at: Timestamp,
    pub next_heartbeat: Timestamp,
    /// Whether the store has failed the last request.
    pub is_failing: bool,
    /// The round boundaries through `position` at which a segment can end, ascending.
    boundaries: VecDeque<StreamCursor>,
    /// The latest of them, or the end of the head. A history stream starts there.
    last_boundary: StreamCursor,
    /// A boundary that `position` has not reached yet.
    next_boundary: Option<StreamCursor>,
    next_boundary_at: Timestamp,
    /// Why the next batch cannot be archived, so that the writer must be discarded.
    pub failure: Option<String>,
}

impl Writer {
    pub fn new(now: Timestamp, start: StreamCursor) -> Writer {
        Writer {
            position: start.order_point.position,
            history: None,
            open_batches: Vec::new(),
            open_bytes: 0,
            dated_clients: BTreeSet::new(),
            uploads: Uploads::new(),
            unconfirmed: None,
            started_at: now,
            next_heartbeat: now,
            is_failing: false,
            boundaries: VecDeque::new(),
            last_boundary: start,
            next_boundary: None,
            next_boundary_at: now,
            failure: None,
        }
    }

    /// Opens a history stream while the next position is no longer in memory, and keeps it alive.
    pub fn poll_history(
        &mut self,
        now: Timestamp,
        recent_start: Position,
        source: &mut HistorySource,
        outbox: &mut Outbox,
    ) {
        if self.position >= recent_start {
            return self.close_history(outbox);
        }
        let open_reader = || source.open_reader(now, &self.last_boundary);
        self.history.get_or_insert_with(open_reader).stream.poll_sources(now, outbox);
    }

    pub fn close_history(&mut self, outbox: &mut Outbox) {
        if let Some(history) = self.history.take() {
            history.close(outbox);
        }
    }

    /// Reads batches and adds their blocks to `uploads`. Returns whether it ended at its limit
    /// of work.
    pub fn read_batches(
        &mut self,
        now: Timestamp,
        schedule: &Schedule,
        context: &mut ArchiverContext<'_, impl StateMachine>,
    ) -> io::Result<bool> {
        let mut read_bytes = 0;
        while self.uploads.has_room()
            && self.failure.is_none()
            && self.boundaries.len() < BOUNDARY_COUNT_MAX
            && self.uploads.count_blocks_after(Position(0)) < SEGMENT_BLOCK_COUNT_MAX
        {
            if self.next_boundary.is_none() {
                self.select_boundary(now, schedule, context);
            }
            let position = self.position;
            if let Some(boundary) =
                self.next_boundary.take_if(|boundary| boundary.order_point.position == position)
            {
                self.write_block();
                self.boundaries.push_back(boundary.clone());
                self.last_boundary = boundary;
                continue;
            }
            if read_bytes >= READ_BYTES_MAX {
                return Ok(true);
            }
            let Some(ordered) = self.take_next_batch(context) else { break };
            read_bytes += ordered.batch.as_bytes().len();
            if ordered.get_end_position() > position {
                self.push_batch(ordered, context)?;
            }
            if self.open_bytes >= BLOCK_BYTES {
                self.write_block();
            }
        }
        Ok(false)
    }

    /// Removes and returns the longest segment whose blocks are durable and confirmed, without the
    /// fields that it takes over from the head.
    pub fn take_segment(
        &mut self,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) -> Option<SegmentContents> {
        let is_ready = |boundary: &mut StreamCursor| {
            let position = boundary.order_point.position;
            let sample = context.comparator.samples.find_last_sample(position);
            position <= context.confirmer.get_released_position()
                && sample.is_none_or(|sample| context.confirmer.is_state_confirmed(sample.position))
                && !context.comparator.is_suspended()
                && self.uploads.is_durable_through(position)
        };
        let StreamCursor { order_point, entries } =
            std::iter::from_fn(|| self.boundaries.pop_front_if(is_ready)).last()?;
        let blocks = self.uploads.take_blocks(order_point.position);
        let sample =
            (context.comparator.samples.find_last_sample(order_point.position)).filter(|sample| {
                blocks.first().is_some_and(|block| sample.position > block.first_position)
            });
        let state_machine = context.state.state_machine.get_name().to_owned();
        let end = SegmentEnd { order_point, entries };
        let policies = self.dated_clients.iter().map(|&client| (client, IdPolicy::BusinessDate));
        let id_expiry = IdExpiry { policies: policies.collect(), ..IdExpiry::default() };
        Some(SegmentContents {
            state_machine,
            blocks,
            end,
            sample,
            id_expiry,
            ..Default::default()
        })
    }

    /// Sets `next_boundary` to the end of the stream that is being read, if one is due.
    fn select_boundary(
        &mut self,
        now: Timestamp,
        schedule: &Schedule,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) {
        let stream = match &self.history {
            _ if self.position >= context.state.get_recent_start() => context.stream,
            Some(history) => &history.stream,
            None => return,
        };
        let (last, end): (OrderPoint, _) =
            (self.last_boundary.order_point, stream.get_order_point());
        let is_due = now >= self.next_boundary_at
            || self.uploads.count_blocks_after(last.position) >= BOUNDARY_BLOCK_COUNT;
        if is_due && end.position >= self.position && schedule.is_segment_needed(last, end) {
            self.next_boundary = Some(stream.build_cursor());
            self.next_boundary_at = now + schedule.segment_interval;
        }
    }

    /// Returns an applied batch that starts at or before `position`, if one is in memory.
    fn take_next_batch(
        &mut self,
        context: &ArchiverContext<'_, impl StateMachine>,
    ) -> Option<OrderedBatch> {
        if self.position >= context.state.get_recent_start() {
            return context.state.recent.read_batch(self.position);
        }
        self.history.as_mut()?.take_batch(READ_BYTES_MAX)
    }

    fn push_batch(
        &mut self,
        ordered: OrderedBatch,
        context: &mut ArchiverContext<'_, impl StateMachine>,
    ) -> io::Result<()> {
        let OrderedBatch { round, first_position, entry_hash, lane, batch, .. } = ordered;
        if first_position != self.position {
            let position = self.position;
            self.failure = Some(format!("the archive ends at position={position}, inside a batch"));
            return Ok(());
        }
        let (count, mut results) = (batch.get_count() as usize, BatchResults::default());
        if !context.state.result_log.read_results(first_position, count, &mut results)? {
            self.failure = Some("the replica has not backfilled its results yet".to_owned());
            return Ok(());
        }
        let dated = batch.iter().filter(|transaction| transaction.get_id_date().is_some());
        self.dated_clients.extend(dated.map(|transaction| transaction.client_id));
        let BatchResults { codes: results, time } = results;
        let archived =
            ArchivedBatch { round, first_position, entry_hash, time, lane, batch, results };
        self.position = archived.get_end_position();
        self.open_bytes += archived.get_encoded_bytes();
        self.open_batches.push(archived);
        Ok(())
    }

    fn write_block(&mut self) {
        if std::mem::take(&mut self.open_bytes) > 0 {
            self.uploads.push_block(self.position, std::mem::take(&mut self.open_batches));
        }
    }
}
