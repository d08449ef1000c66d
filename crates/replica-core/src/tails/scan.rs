//! One read of history, whose last few chunks all tails in its range share.
//!
//! Invariants:
//! - `chunks` has no gap, holds only applied positions, and ends at `next_position`.
//! - A scan advances only for an unblocked tail, and keeps no chunk for a blocked one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use lanecast_protocol::{Outbox, Position, Round, StateMachine, Timestamp};

use super::chunk::{CHUNK_BYTES, Chunk};
use super::scan_source::{HistoryContext, ScanSource, SourceBatch};
use super::tail::TailFailure;
use crate::applied_state::AppliedState;
use crate::result_log::BatchResults;
use crate::stream::StreamCursor;

/// The chunks that a scan keeps for tails that are slightly behind the first.
const WINDOW_BYTES: usize = 8 << 20;
/// On a shard's replica, it is this fraction of the recent batches' limit: a large bank that waits for another
/// shard fills its socket, and would otherwise lose its scan each time.
const SHARD_WINDOW_DIVISOR: usize = 32;

pub(super) struct Scan {
    pub source: ScanSource,
    pub source_opened_at: Timestamp,
    /// The first position that a tail needs and that is not in `chunks`. A source in the lanes' logs
    /// may start before it.
    next_position: Position,
    /// The latest point in the lanes' logs that this scan has passed.
    cursor: Option<Arc<StreamCursor>>,
    chunks: VecDeque<Chunk>,
    window_bytes: usize,
    /// Why the scan cannot pass `next_position`.
    failure: Option<TailFailure>,
}

impl Scan {
    /// Creates a scan from `position`. `cursor` is at or before it.
    pub fn new(now: Timestamp, position: Position, cursor: Option<Arc<StreamCursor>>) -> Scan {
        Scan {
            source: ScanSource::Closed,
            source_opened_at: now,
            next_position: position,
            cursor,
            chunks: VecDeque::new(),
            window_bytes: 0,
            failure: None,
        }
    }

    pub fn get_start(&self) -> Position {
        self.chunks.front().map_or(self.next_position, |first| first.get_positions().start)
    }

    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    pub fn get_cursor(&self) -> Option<&Arc<StreamCursor>> {
        self.cursor.as_ref()
    }

    pub fn get_failure(&self) -> Option<&TailFailure> {
        self.failure.as_ref()
    }

    pub fn find_chunk(&mut self, position: Position) -> Option<&mut Chunk> {
        let index = self.chunks.partition_point(|chunk| chunk.get_positions().end <= position);
        self.chunks.get_mut(index).filter(|chunk| chunk.get_positions().start <= position)
    }

    /// Evicts the chunks beyond the window's size that end at or before `needed_position`. Returns
    /// whether there is space for another.
    pub fn evict_chunks<S>(&mut self, needed_position: Position, state: &AppliedState<S>) -> bool {
        let shard_bytes =
            state.columns.shard.map(|_| state.recent.bytes_max / SHARD_WINDOW_DIVISOR);
        let bytes_max = shard_bytes.unwrap_or(0).max(WINDOW_BYTES);
        while let Some(evicted) = self.chunks.pop_front_if(|first| {
            self.window_bytes > bytes_max && first.get_positions().end <= needed_position
        }) {
            self.window_bytes -= evicted.get_byte_count();
        }
        self.window_bytes <= bytes_max
    }

    /// Opens or replaces the source, and sends its requests.
    pub fn poll_source(
        &mut self,
        now: Timestamp,
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) {
        if self.failure.is_some() {
            return self.source.close_source(outbox);
        }
        let cursor = self.cursor.as_deref();
        match self.source.poll_source(now, self.next_position, cursor, context, outbox) {
            Ok(true) => self.source_opened_at = now,
            Ok(false) => {}
            Err(failure) => self.failure = Some(failure),
        }
    }

    /// Takes what the source has, through `applied_round`. Returns its size, unless the source has
    /// not advanced.
    pub fn read_chunk(
        &mut self,
        state: &mut AppliedState<impl StateMachine>,
        applied_round: Round,
    ) -> io::Result<Option<usize>> {
        let name = state.state_machine.get_name();
        let Some(read) = self.source.take_batches(CHUNK_BYTES, applied_round, name) else {
            return Ok(None);
        };
        let (mut chunk, mut read_bytes, mut results) =
            (Chunk::new(self.next_position, self.cursor.clone()), 0, BatchResults::default());
        for SourceBatch { first_position, lane, batch, results: archived_results, .. } in
            read.batches
        {
            let count = batch.get_count();
            let end = Position(first_position.0 + u64::from(count));
            read_bytes += batch.as_bytes().len();
            if end <= self.next_position || end > state.get_position() {
                continue;
            }
            assert!(
                first_position <= self.next_position,
                "a scan at position={} cannot continue with positions {first_position}..{end}",
                self.next_position
            );
            if !state.columns.is_whole(lane) {
                chunk.skip_positions(end);
                self.next_position = end;
                continue;
            }
            if let Some(archived_results) = archived_results {
                results = archived_results;
            } else if !state.result_log.read_results(
                first_position,
                count as usize,
                &mut results,
            )? {
                self.failure = Some(TailFailure::from_missing_results(self.next_position..end));
                break;
            }
            chunk.push_batch((first_position, lane), batch, &results);
            self.next_position = end;
        }
        if self.failure.is_none() && read.end_cursor.is_some() {
            self.cursor = read.end_cursor.map(Arc::new);
        }
        if !chunk.is_empty() {
            self.window_bytes += chunk.get_byte_count();
            self.chunks.push_back(chunk);
        }
        Ok(Some(read_bytes))
    }
}
