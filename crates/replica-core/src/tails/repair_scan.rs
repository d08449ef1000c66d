//! A read of history for the replica itself, which rebuilds results or an index from it.

use std::collections::VecDeque;

use lanecast_protocol::{Outbox, Position, Round, Timestamp};

use super::chunk::CHUNK_BYTES;
use super::scan_source::{HistoryContext, ScanSource, SourceBatch};
use crate::stream::StreamCursor;

pub(crate) struct RepairScan {
    pub(super) source: ScanSource,
    /// Consecutive applied batches, of which the first holds the scan's first unread position. The scan
    /// advances only while there is none.
    pub batches: VecDeque<SourceBatch>,
    /// The position after the last batch that the scan has read.
    next_position: Position,
    /// The latest point in the lanes' logs that this scan has passed.
    cursor: Option<StreamCursor>,
    /// Why the scan cannot pass `batches`.
    pub failure: Option<String>,
}

impl RepairScan {
    pub fn new(next_position: Position) -> RepairScan {
        let (source, batches) = Default::default();
        RepairScan { source, batches, next_position, cursor: None, failure: None }
    }

    /// Starts at `cursor`, which the cursor table need not have.
    pub fn from_cursor(cursor: StreamCursor) -> RepairScan {
        let scan = RepairScan::new(cursor.order_point.position);
        RepairScan { cursor: Some(cursor), ..scan }
    }

    pub fn close(mut self, outbox: &mut Outbox) {
        self.source.close_source(outbox);
    }

    /// Reads about one chunk through `applied_round` if `batches` is empty. `context.recent_start` is the
    /// applied position. Returns whether the source has advanced.
    pub(super) fn poll_batches(
        &mut self,
        now: Timestamp,
        (state_machine, applied_round): (&str, Round),
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) -> bool {
        if self.failure.is_some() {
            return false;
        }
        let read = (self.batches.is_empty())
            .then(|| self.source.take_batches(CHUNK_BYTES, applied_round, state_machine))
            .flatten();
        let has_advanced = read.is_some();
        if let Some(read) = read {
            self.cursor = read.end_cursor.or(self.cursor.take());
            for next in read.batches {
                let end = Position(next.first_position.0 + u64::from(next.batch.get_count()));
                if (next.first_position..end).contains(&self.next_position)
                    && end <= context.recent_start
                {
                    self.next_position = end;
                    self.batches.push_back(next);
                }
            }
        }
        let outcome =
            self.source.poll_source(now, self.next_position, self.cursor.as_ref(), context, outbox);
        self.failure = outcome.err().map(|failure| failure.message);
        has_advanced
    }
}
