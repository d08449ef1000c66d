//! The locations of one segment's entries. They depend on that segment alone.
//!
//! A lane's entries in a segment are a *span*: a sequence of *runs*, each of which is one stored
//! record and the entries that it implies. A run ends where the next one starts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lanecast_protocol::{LaneId, LogIndex};

use super::record::{EntryLocation, LogChange};

/// A record that holds the entry at `first_index`, and implies or holds later ones.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub first_index: LogIndex,
    pub offset: u32,
    pub stored_bytes: u32,
}

/// Consecutive runs of one lane: at least one.
#[derive(Clone, Default)]
pub(super) struct Span {
    pub runs: Vec<Run>,
    /// The last index of the last run.
    pub last_index: LogIndex,
}

impl Span {
    pub fn get_first_index(&self) -> LogIndex {
        self.runs[0].first_index
    }

    /// Returns the run that holds the start of `indexes`, which must be in this span, and the later
    /// runs until `indexes` ends or their records exceed `bytes_max`.
    pub fn select_runs(&self, indexes: RangeInclusive<LogIndex>, bytes_max: usize) -> Span {
        let (runs, (first, mut last_index)) = (&self.runs, indexes.into_inner());
        let start = runs.partition_point(|run| run.first_index <= first) - 1;
        let mut end = start + 1;
        let mut selected_bytes = runs[start].stored_bytes as usize;
        while let Some(run) = runs.get(end).filter(|run| run.first_index <= last_index) {
            if selected_bytes > bytes_max {
                last_index = LogIndex(run.first_index.0 - 1);
                break;
            }
            selected_bytes += run.stored_bytes as usize;
            end += 1;
        }
        Span { runs: runs[start..end].to_vec(), last_index }
    }
}

#[derive(Clone, Default)]
pub(super) struct SegmentIndex {
    pub spans: BTreeMap<LaneId, Span>,
    /// The total length of all batches written, including replaced ones.
    pub batch_bytes: u64,
}

impl SegmentIndex {
    pub fn apply_change(&mut self, change: &LogChange) {
        match *change {
            LogChange::Restart(ref checkpoint) => drop(self.spans.remove(&checkpoint.lane)),
            LogChange::Entry(EntryLocation { lane, index, offset, stored_bytes, batch_bytes }) => {
                self.batch_bytes += u64::from(batch_bytes);
                let span = self.spans.entry(lane).or_default();
                span.last_index = index;
                if let Some(stored_bytes) = stored_bytes {
                    while span.runs.pop_if(|run| run.first_index >= index).is_some() {}
                    span.runs.push(Run { first_index: index, offset, stored_bytes });
                }
            }
        }
    }
}
