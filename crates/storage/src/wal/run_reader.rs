//! Turns the runs of a span into entries.

use bytes::Bytes;
use lanecast_protocol::{Entry, LaneId, LogIndex, WalRecord};

use super::error::{IoContext, WalError};
use super::packed_block::PackedBlock;
use super::record::{build_next_skip, decode_stored_record};
use super::segment::{Segment, SegmentDirectory};
use super::segment_index::{Run, Span};
use crate::disk::OpenMode;

/// Records that are at most this far apart are fetched from the device in one request.
const PREFETCH_GAP_BYTES_MAX: u64 = 16 << 10;

/// The file into which runs point.
pub(super) enum RunReader {
    /// A run is a stored record and its implied skips.
    Groups(Segment),
    /// A run is a [`PackedBlock`], and its offset counts from `body_offset`.
    Blocks { file: Segment, body_offset: u64 },
}

impl RunReader {
    pub fn open_groups(directory: &SegmentDirectory, sequence: u64) -> Result<RunReader, WalError> {
        directory.open_segment(sequence, OpenMode::Read).map(RunReader::Groups)
    }

    /// Returns the file, and the offset from which those of its runs count.
    fn locate_runs(&self) -> (&Segment, u64) {
        match self {
            RunReader::Groups(file) => (file, 0),
            RunReader::Blocks { file, body_offset } => (file, *body_offset),
        }
    }

    /// Makes the next read of `span` reach the device.
    pub fn evict_span(&self, span: &Span) -> Result<(), WalError> {
        let (Segment { file, path, .. }, base_offset) = self.locate_runs();
        let start = span.runs.iter().map(|run| u64::from(run.offset)).min().unwrap_or(0);
        let end = span.runs.iter().map(compute_run_end).max().unwrap_or(0);
        file.evict_range(base_offset + start, end - start).add_context("evict", path)
    }

    /// Passes the entries of `span` to `visit` while it returns true, and returns its last result.
    pub fn visit_entries(
        &self,
        lane: LaneId,
        span: &Span,
        mut visit: impl FnMut(Entry) -> bool,
    ) -> Result<bool, WalError> {
        let (file, base_offset) = self.locate_runs();
        prefetch_runs(file, base_offset, &span.runs);
        let last_indexes = span.runs[1..].iter().map(|run| LogIndex(run.first_index.0 - 1));
        for (run, last_index) in span.runs.iter().zip(last_indexes.chain([span.last_index])) {
            let offset = base_offset + u64::from(run.offset);
            let bytes = file.read_range(offset, run.stored_bytes)?.into();
            let outcome = self.visit_run(bytes, (lane, run.first_index), last_index, &mut visit);
            if !outcome.map_err(|reason| file.build_damage_error(offset, reason))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn visit_run(
        &self,
        bytes: Bytes,
        (lane, first_index): (LaneId, LogIndex),
        last_index: LogIndex,
        visit: &mut impl FnMut(Entry) -> bool,
    ) -> Result<bool, String> {
        let mut visit_all = |entries: &mut dyn Iterator<Item = Entry>| {
            for index in (first_index.0..=last_index.0).map(LogIndex) {
                match entries.next().filter(|entry| (entry.lane, entry.index) == (lane, index)) {
                    None => return Err(format!("the record lacks index={index} of lane={lane}")),
                    Some(entry) => {
                        if !visit(entry) {
                            return Ok(false);
                        }
                    }
                }
            }
            Ok(true)
        };
        match self {
            RunReader::Groups(_) => {
                let (record, step) =
                    decode_stored_record(bytes).map_err(|error| error.to_string())?;
                let first = if let WalRecord::Entry(entry) = record { Some(entry) } else { None };
                visit_all(&mut std::iter::successors(first, |entry| {
                    (entry.index < last_index).then(|| build_next_skip(entry, step))
                }))
            }
            RunReader::Blocks { .. } => {
                let block = PackedBlock::decode(bytes).map_err(|error| error.to_string())?;
                visit_all(&mut block.iter_entries())
            }
        }
    }
}

fn compute_run_end(run: &Run) -> u64 {
    u64::from(run.offset) + u64::from(run.stored_bytes)
}

/// A lane's records are scattered between those of other lanes. Requesting them all at once keeps
/// the device's queue full without reading the other lanes.
fn prefetch_runs(file: &Segment, base_offset: u64, runs: &[Run]) {
    let is_near = |run: &Run, next: &Run| {
        let gap_bytes = u64::from(next.offset).checked_sub(compute_run_end(run));
        gap_bytes.is_some_and(|gap_bytes| gap_bytes <= PREFETCH_GAP_BYTES_MAX)
    };
    for range in runs.chunk_by(is_near) {
        let (start, end) = (u64::from(range[0].offset), compute_run_end(&range[range.len() - 1]));
        file.file.prefetch_range(base_offset + start, end - start);
    }
}
