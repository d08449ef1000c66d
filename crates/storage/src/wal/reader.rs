//! Reads of one lane's synced entries, concurrent with the writer and the maintainer.

use std::sync::Arc;

use lanecast_protocol::{Entry, LaneCheckpoint, LaneId, LogIndex};

use super::cold_segment::{open_span, read_summary};
use super::damage_marker::mark_if_damaged;
use super::error::WalError;
use super::locations::{Location, LocationIndex};
use super::run_reader::RunReader;
use super::segment::SegmentDirectory;
use super::segment_index::Span;

/// A handle for reading entries back from the log, from any thread.
#[derive(Clone)]
pub struct WalReader {
    pub(super) directory: Arc<SegmentDirectory>,
    pub(super) locations: Arc<LocationIndex>,
}

impl WalReader {
    /// Returns the checkpoint after which the log of `lane` starts, unless it starts at index 1.
    pub fn get_base(&self, lane: LaneId) -> Option<Box<LaneCheckpoint>> {
        self.locations.get_base(lane)
    }

    /// Returns the latest version of the entries of `lane` from `first` on. It stops at `last`, at
    /// the last synced entry, or before their [`Entry::estimate_bytes`] would exceed `bytes_max`.
    ///
    /// It returns at least one entry, or [`WalError::OutOfRange`] if `first` is not synced, or
    /// [`WalError::Trimmed`]. Request only committed entries: others may be replaced while they are
    /// read. Damage that a read finds also fails the next recovery.
    pub fn read_entries(
        &self,
        lane: LaneId,
        first: LogIndex,
        last: LogIndex,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, WalError> {
        let directory = &*self.directory;
        let _guard = directory.defer_removals();
        let mut output = EntryOutput { entries: Vec::new(), next: first, free_bytes: bytes_max };
        loop {
            let free_bytes = output.free_bytes;
            let location = self.locations.locate_entries(lane, output.next..=last, free_bytes)?;
            let (sequence, result) = match location {
                Location::Unloaded { sequence } => {
                    let summary = read_summary(directory, sequence);
                    let summary = mark_if_damaged(directory, sequence, summary)?;
                    self.locations.add_cold_segment(sequence, &summary);
                    continue;
                }
                Location::Resident { sequence, span } => {
                    let reader = RunReader::open_groups(directory, sequence);
                    (sequence, reader.and_then(|reader| output.add_span(&reader, lane, &span)))
                }
                Location::Cold { sequence, indexes } => {
                    let result = open_span(directory, sequence, lane, &indexes).and_then(
                        |(span, reader)| {
                            output.add_span(&reader, lane, &span.select_runs(indexes, free_bytes))
                        },
                    );
                    (sequence, result)
                }
            };
            let is_complete = mark_if_damaged(directory, sequence, result)?;
            if !is_complete || output.next > last.min(self.locations.get_last_index(lane)) {
                return Ok(output.entries);
            }
        }
    }
}

struct EntryOutput {
    entries: Vec<Entry>,
    next: LogIndex,
    free_bytes: usize,
}

impl EntryOutput {
    /// Adds the entries of `span` from `next` on, and returns whether all of them fit.
    fn add_span(
        &mut self,
        reader: &RunReader,
        lane: LaneId,
        span: &Span,
    ) -> Result<bool, WalError> {
        reader.visit_entries(lane, span, |entry| entry.index < self.next || self.try_push(entry))
    }

    /// Adds `entry` if it fits or is the first, and returns whether it did.
    fn try_push(&mut self, entry: Entry) -> bool {
        let entry_bytes = entry.estimate_bytes();
        if entry_bytes > self.free_bytes && !self.entries.is_empty() {
            return false;
        }
        self.free_bytes = self.free_bytes.saturating_sub(entry_bytes);
        self.next = entry.index.next();
        self.entries.push(entry);
        true
    }
}
