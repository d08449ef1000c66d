//! Takes segment files out of one directory and puts them into another, for the archive's checkpoints.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::mpsc::channel;

use lanecast_protocol::{ClusterId, Position};
use lanecast_storage::disk::Disk;

use crate::StatementLedger;
use crate::confirmation::Confirmation;
use crate::metadata_file::MetadataFile;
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

/// Records that the segments in `directory` are of `epoch` and confirmed below `positions.end`, and that the
/// size limit excludes those below `positions.start`.
pub fn confirm_imported_segments(
    disk: &dyn Disk,
    directory: &Path,
    cluster_id: ClusterId,
    epoch: u64,
    positions: Range<Position>,
) -> io::Result<()> {
    let confirmation =
        Confirmation { epoch, confirmed_end: positions.end, trimmed_end: positions.start };
    confirmation.write_file(disk, directory, cluster_id)
}
