//! Verifies, a little at a time, the segments that recovery has skipped. Damage that stayed unknown
//! until a peer needed the entries would make a second member of the lane unavailable.

use std::ops::Range;

use lanecast_protocol::{LaneId, LogIndex};

use super::cold_segment::{open_span, read_summary};
use super::error::WalError;
use super::segment::SegmentDirectory;

/// The cost of opening a span, in bytes, so that a step over tiny spans is bounded too.
const SPAN_COST_BYTES: usize = 16 << 10;

pub(super) struct Scrubber {
    /// The cold segments that remain.
    pub sequences: Range<u64>,
    /// The first entry that remains of the first segment, in the order of lanes.
    next_entry: (LaneId, LogIndex),
}

impl Scrubber {
    pub fn new(sequences: Range<u64>) -> Scrubber {
        Scrubber { sequences, next_entry: (LaneId(0), LogIndex(0)) }
    }

    pub fn skip_segments_before(&mut self, sequence: u64) {
        if sequence > self.sequences.start {
            *self = Scrubber::new(sequence..self.sequences.end);
        }
    }

    /// Verifies about `bytes_max` of records. An error is in the first of `sequences`.
    pub fn verify_entries(
        &mut self,
        directory: &SegmentDirectory,
        mut bytes_max: usize,
    ) -> Result<(), WalError> {
        while bytes_max > 0 && !self.sequences.is_empty() {
            let sequence = self.sequences.start;
            let mut spans = read_summary(directory, sequence)?.into_iter();
            let Some((lane, span)) =
                spans.find(|(lane, span)| (*lane, span.last_index) >= self.next_entry)
            else {
                self.skip_segments_before(sequence + 1);
                continue;
            };
            let indexes = self.next_entry.max((lane, span.first_index)).1..=span.last_index;
            let (span, reader) = open_span(directory, sequence, lane, &indexes)?;
            let span = span.select_runs(indexes, bytes_max);
            reader.evict_span(&span)?;
            reader.visit_entries(lane, &span, |_| true)?;
            let byte_count: usize = span.runs.iter().map(|run| run.stored_bytes as usize).sum();
            bytes_max = bytes_max.saturating_sub(byte_count + SPAN_COST_BYTES);
            self.next_entry = (lane, span.last_index.next());
        }
        Ok(())
    }
}
