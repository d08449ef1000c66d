//! Reads of one lane's synced entries, concurrent with the writer.

use std::sync::Arc;

use lanecast_protocol::{Entry, LaneId, LogIndex, WalRecord};

use super::error::{IoContext, WalError};
use super::locations::{LocationIndex, Run, RunSelection};
use super::record::{build_next_skip, decode_stored_record};
use super::segment::{Segment, SegmentDirectory};
use crate::disk::OpenMode;

/// Records that are at most this far apart are fetched from the device in one request.
const PREFETCH_GAP_BYTES_MAX: u32 = 16 << 10;

/// A handle for reading entries back from the log, from any thread.
#[derive(Clone)]
pub struct WalReader {
    pub(super) directory: Arc<SegmentDirectory>,
    pub(super) locations: Arc<LocationIndex>,
}

impl WalReader {
    /// Returns the latest version of the entries of `lane` from `first` on. It stops at `last`, at
    /// the last synced entry, or before their [`Entry::estimate_bytes`] would exceed `bytes_max`.
    ///
    /// It returns at least one entry, or [`WalError::OutOfRange`] if `first` is not synced. Request
    /// only committed entries: others may be replaced while they are read.
    pub fn read_entries(
        &self,
        lane: LaneId,
        first: LogIndex,
        last: LogIndex,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, WalError> {
        let mut output = EntryOutput { entries: Vec::new(), free_bytes: bytes_max };
        let mut next = first;
        loop {
            let selection = self.locations.select_runs(
                &self.directory,
                lane,
                next..=last,
                output.free_bytes,
            )?;
            let is_complete = self.read_runs(lane, next, &selection, &mut output)?;
            next = selection.last_index.next();
            if !is_complete || next > last.min(self.locations.get_last_index(lane)) {
                return Ok(output.entries);
            }
        }
    }

    /// Adds the selected entries from `first` on to `output`, and returns whether all of them fit.
    fn read_runs(
        &self,
        lane: LaneId,
        first: LogIndex,
        selection: &RunSelection,
        output: &mut EntryOutput,
    ) -> Result<bool, WalError> {
        let segment = self.directory.open_segment(selection.sequence, OpenMode::Read)?;
        prefetch_runs(&segment, &selection.runs);
        let end_indexes = selection.runs[1..].iter().map(|run| run.first_index);
        let end_indexes = end_indexes.chain([selection.last_index.next()]);
        for (run, end_index) in selection.runs.iter().zip(end_indexes) {
            let (stored_entry, round_step) = read_stored_entry(&segment, lane, run)?;
            let entries = std::iter::successors(Some(stored_entry), |entry| {
                (entry.index.next() < end_index).then(|| build_next_skip(entry, round_step))
            });
            if !entries.filter(|entry| entry.index >= first).all(|entry| output.try_push(entry)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

struct EntryOutput {
    entries: Vec<Entry>,
    free_bytes: usize,
}

impl EntryOutput {
    /// Adds `entry` if it fits or is the first, and returns whether it did.
    fn try_push(&mut self, entry: Entry) -> bool {
        let entry_bytes = entry.estimate_bytes();
        if entry_bytes > self.free_bytes && !self.entries.is_empty() {
            return false;
        }
        self.free_bytes = self.free_bytes.saturating_sub(entry_bytes);
        self.entries.push(entry);
        true
    }
}

/// A lane's records are scattered between those of other lanes. Requesting them all at once keeps
/// the device's queue full without reading the other lanes.
fn prefetch_runs(segment: &Segment, runs: &[Run]) {
    let get_end = |run: &Run| run.offset + run.stored_bytes;
    for range in runs.chunk_by(|run, next| next.offset - get_end(run) <= PREFETCH_GAP_BYTES_MAX) {
        let (start, end) = (range[0].offset, get_end(&range[range.len() - 1]));
        segment.file.prefetch_range(start.into(), (end - start).into());
    }
}

/// Returns the first entry of `run` and the round step of its implied skips.
fn read_stored_entry(segment: &Segment, lane: LaneId, run: &Run) -> Result<(Entry, u64), WalError> {
    let (offset, index) = (u64::from(run.offset), run.first_index);
    let mut bytes = vec![0; run.stored_bytes as usize];
    segment.file.read_at(&mut bytes, offset).add_context("read", &segment.path)?;
    match decode_stored_record(bytes.into()) {
        Ok((WalRecord::Entry(entry), round_step)) if (entry.lane, entry.index) == (lane, index) => {
            Ok((entry, round_step))
        }
        Ok(_) => {
            let reason = format!("the record is not entry index={index} of lane={lane}");
            Err(segment.build_damage_error(offset, reason))
        }
        Err(error) => Err(segment.build_damage_error(offset, error)),
    }
}
