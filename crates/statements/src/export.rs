//! Takes segment files out of one directory, for the archive's checkpoints.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::mpsc::channel;

use lanecast_protocol::Position;

use crate::StatementLedger;
use crate::workers::Task;

impl StatementLedger {
    /// Leaves the positions before the first batch as a gap. Call it before that batch.
    pub fn disable_backfill(&mut self) {
        self.catalog.is_backfill_disabled.store(true, Ordering::Relaxed);
    }

    /// Stores all applied batches, and returns the names of the segment files. Fails unless they hold `positions`.
    pub fn store_segments(&mut self, positions: Range<Position>) -> io::Result<Vec<String>> {
        let (sender, receiver) = channel();
        self.workers.get_mut().submit_task(Task::StoreOpenSegment(sender));
        _ = receiver.recv();
        let segments = self.catalog.list_segments();
        let mut gaps = self.catalog.list_uncovered_ranges().into_iter();
        if gaps.any(|gap| gap.end > positions.start)
            || segments.iter().all(|segment| segment.end_position < positions.end)
        {
            let Range { start, end } = positions;
            return Err(io::Error::other(format!(
                "cannot store the statements of positions {start}..{end}"
            )));
        }
        Ok(segments.iter().map(|segment| segment.name.format_name()).collect())
    }
}
