//! The map from a lane and an index to the latest synced version of that entry.
//!
//! A lane's log is a sequence of spans, one per segment. A span is a sequence of runs: one stored
//! entry and the implied skips after it. Each span and run ends where the next one starts.
//!
//! The runs of a sealed segment move to an index file, so memory grows with the number of segments
//! and not of entries. Index files are a cache: they are never synced, their checksums stay in
//! memory, and recovery rewrites them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;
use lanecast_protocol::{LaneId, LogIndex};

use super::error::{IoContext, WalError};
use super::record::EntryLocation;
use super::segment::SegmentDirectory;
use crate::disk::OpenMode;

const ENCODED_RUN_BYTES: usize = 16;

/// A stored entry at `first_index`, and the implied skips after it.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub first_index: LogIndex,
    pub offset: u32,
    pub stored_bytes: u32,
}

/// Consecutive runs of one segment.
pub(super) struct RunSelection {
    pub sequence: u64,
    pub runs: Vec<Run>,
    /// The last selected index of the last run.
    pub last_index: LogIndex,
}

/// The runs of one lane in an index file.
#[derive(Clone, Copy)]
struct IndexBlock {
    offset: u32,
    byte_count: u32,
    checksum: u32,
}

enum Runs {
    Resident(Vec<Run>),
    Evicted(IndexBlock),
}

struct Span {
    first_index: LogIndex,
    sequence: u64,
    runs: Runs,
}

#[derive(Default)]
struct LaneLocations {
    last_index: LogIndex,
    spans: Vec<Span>,
}

impl LaneLocations {
    fn insert_entry(&mut self, sequence: u64, location: EntryLocation) {
        let EntryLocation { index: first_index, offset, stored_bytes, .. } = location;
        self.last_index = first_index;
        let Some(stored_bytes) = stored_bytes else { return };
        let run = Run { first_index, offset, stored_bytes };
        while self.spans.pop_if(|span| span.first_index >= first_index).is_some() {}
        match self.spans.last_mut() {
            Some(Span { sequence: last_sequence, runs: Runs::Resident(runs), .. })
                if *last_sequence == sequence =>
            {
                while runs.pop_if(|run| run.first_index >= first_index).is_some() {}
                runs.push(run);
            }
            _ => self.spans.push(Span { first_index, sequence, runs: Runs::Resident(vec![run]) }),
        }
    }

    fn find_span(&mut self, sequence: u64) -> Option<&mut Span> {
        let position = self.spans.binary_search_by_key(&sequence, |span| span.sequence).ok()?;
        Some(&mut self.spans[position])
    }
}

/// Shared by the writer and the readers. Its lock is never held during I/O.
#[derive(Default)]
pub(super) struct LocationIndex {
    lanes: Mutex<BTreeMap<LaneId, LaneLocations>>,
}

impl LocationIndex {
    pub fn get_last_index(&self, lane: LaneId) -> LogIndex {
        self.lock_lanes().get(&lane).map_or(LogIndex(0), |lane| lane.last_index)
    }

    /// Adds the entries of a synced group. Requires that none of them leaves a gap.
    pub fn insert_entries(&self, sequence: u64, locations: &[EntryLocation]) {
        let mut lanes = self.lock_lanes();
        for &location in locations {
            lanes.entry(location.lane).or_default().insert_entry(sequence, location);
        }
    }

    /// Returns the run that holds the start of `indexes`, which must be a synced entry, and the
    /// later runs of its segment, until `indexes` ends or their records exceed `bytes_max`.
    pub fn select_runs(
        &self,
        directory: &SegmentDirectory,
        lane: LaneId,
        indexes: RangeInclusive<LogIndex>,
        bytes_max: usize,
    ) -> Result<RunSelection, WalError> {
        let (first, last) = indexes.into_inner();
        let lanes = self.lock_lanes();
        let (last_index, spans) = match lanes.get(&lane) {
            Some(locations) => (locations.last_index, &locations.spans[..]),
            None => (LogIndex(0), &[][..]),
        };
        if !(LogIndex(1)..=last.min(last_index)).contains(&first) {
            return Err(WalError::OutOfRange { lane, first, last, last_index });
        }
        let position = spans.partition_point(|span| span.first_index <= first) - 1;
        let span_last_index =
            spans.get(position + 1).map_or(last_index, |next| LogIndex(next.first_index.0 - 1));
        let indexes = first..=last.min(span_last_index);
        let sequence = spans[position].sequence;
        match spans[position].runs {
            Runs::Resident(ref runs) => Ok(select_from_span(sequence, runs, indexes, bytes_max)),
            Runs::Evicted(block) => {
                drop(lanes);
                let runs = read_index_block(directory, sequence, block)?;
                Ok(select_from_span(sequence, &runs, indexes, bytes_max))
            }
        }
    }

    /// Moves the runs of the sealed segment `sequence` to its index file, unless they are there.
    pub fn evict_runs(&self, directory: &SegmentDirectory, sequence: u64) -> Result<(), WalError> {
        let (mut bytes, mut blocks) = (Vec::new(), Vec::new());
        for (&lane, locations) in self.lock_lanes().iter_mut() {
            if let Some(Span { runs: Runs::Resident(runs), .. }) = locations.find_span(sequence) {
                blocks.push((lane, encode_index_block(runs, &mut bytes)));
            }
        }
        if blocks.is_empty() {
            return Ok(());
        }
        let path = directory.get_index_path(sequence);
        (directory.disk.open_file(&path, OpenMode::Create))
            .and_then(|file| file.write_at(&bytes, 0))
            .add_context("write", &path)?;

        let mut lanes = self.lock_lanes();
        for (lane, block) in blocks {
            // The writer may have replaced the whole span in the meantime.
            if let Some(span) = lanes.get_mut(&lane).and_then(|lane| lane.find_span(sequence)) {
                span.runs = Runs::Evicted(block);
            }
        }
        Ok(())
    }

    fn lock_lanes(&self) -> MutexGuard<'_, BTreeMap<LaneId, LaneLocations>> {
        self.lanes.lock().expect("no thread panics while it holds the location index")
    }
}

/// Checks that an entry at `index` may follow a log that ends at `last_index`.
pub(super) fn check_continuity(
    lane: LaneId,
    index: LogIndex,
    last_index: LogIndex,
) -> Result<(), WalError> {
    if (1..=last_index.next().0).contains(&index.0) {
        return Ok(());
    }
    Err(WalError::IndexGap { lane, index, last_index })
}

fn select_from_span(
    sequence: u64,
    runs: &[Run],
    indexes: RangeInclusive<LogIndex>,
    bytes_max: usize,
) -> RunSelection {
    let (first, mut last_index) = indexes.into_inner();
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
    RunSelection { sequence, runs: runs[start..end].to_vec(), last_index }
}

fn encode_index_block(runs: &[Run], output: &mut Vec<u8>) -> IndexBlock {
    let offset = output.len();
    for run in runs {
        output.put_u64_le(run.first_index.0);
        output.put_u32_le(run.offset);
        output.put_u32_le(run.stored_bytes);
    }
    let block = &output[offset..];
    let checksum = crc32_iscsi(block);
    IndexBlock { offset: offset as u32, byte_count: block.len() as u32, checksum }
}

fn read_index_block(
    directory: &SegmentDirectory,
    sequence: u64,
    block: IndexBlock,
) -> Result<Vec<Run>, WalError> {
    let (path, offset) = (directory.get_index_path(sequence), u64::from(block.offset));
    let mut bytes = vec![0; block.byte_count as usize];
    (directory.disk.open_file(&path, OpenMode::Read))
        .and_then(|file| file.read_at(&mut bytes, offset))
        .add_context("read", &path)?;
    if crc32_iscsi(&bytes) != block.checksum {
        let reason = "the index block has a wrong checksum; a restart rebuilds it".to_owned();
        return Err(WalError::Damaged { path, offset, reason });
    }
    let runs = bytes.chunks(ENCODED_RUN_BYTES).map(|mut fields| Run {
        first_index: LogIndex(fields.get_u64_le()),
        offset: fields.get_u32_le(),
        stored_bytes: fields.get_u32_le(),
    });
    Ok(runs.collect())
}
