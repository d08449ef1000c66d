//! Exports a lane's records to a peer, and fills gaps with the records of a peer.
//!
//! An export holds no state between chunks: each one seeks in the runs that are durable at the time.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use lanecast_protocol::{IdChunk, IdGap, IdKey, ImportState, LaneId};

use super::chunk::{ChunkRecords, has_pending_comparison};
use super::error::Result;
use super::record::KeyedRecord;
use super::salvage::salvage_records;
use super::scan::IdScan;
use super::staging::Staging;
use super::state::SharedIndex;

/// A comparison resumes after its last staged record. It therefore stages one record in this many
/// chunks even if the index has it, where the duplicate changes no answer.
const CURSOR_INTERVAL_CHUNK_COUNT: usize = 256;

/// The calls of an [`IdIndex`](super::IdIndex) that wait for the disk, for use on another thread.
pub struct IdTransfer {
    shared: Arc<SharedIndex>,
    /// `None` once the worker has the gap's staging file.
    imports: HashMap<IdGap, Option<Staging>>,
}

impl IdTransfer {
    pub(super) fn new(shared: Arc<SharedIndex>) -> IdTransfer {
        IdTransfer { shared, imports: HashMap::new() }
    }

    /// Returns the chunk of another index's `gap` that starts at `first_key`, or `None` unless this
    /// index durably holds all of the gap, or a damaged predecessor held it.
    pub fn export_chunk(&self, gap: IdGap, first_key: IdKey) -> Result<Option<IdChunk>> {
        self.shared.lock_state().check_failure()?;
        self.scan_chunk(gap, first_key).inspect_err(|error| self.shared.record_failure(error))
    }

    /// Does what [`IdTransfer::export_chunk`] does, with whatever this index holds of `gap`.
    pub fn export_partial_chunk(&self, gap: IdGap, first_key: IdKey) -> Result<IdChunk> {
        self.shared.lock_state().check_failure()?;
        self.scan_runs(gap, first_key).inspect_err(|error| self.shared.record_failure(error))
    }

    /// Stores the union of `chunks`, which different members have sent for one key of `gap`, and of the
    /// node's damaged indexes, if that is complete. Returns the state of `gap`. A chunk that is invalid
    /// or does not continue the received records is ignored; in a comparison, all others are too.
    pub fn import_chunks(&mut self, gap: IdGap, chunks: &[IdChunk]) -> Result<ImportState> {
        self.shared.lock_state().check_failure()?;
        self.stage_chunks(gap, chunks).inspect_err(|error| self.shared.record_failure(error))
    }

    fn scan_chunk(&self, gap: IdGap, first_key: IdKey) -> Result<Option<IdChunk>> {
        let catalog = self.shared.lock_state().catalog.clone();
        if !gap.is_held_by(catalog.get_indexed_through(gap.lane), catalog.get_gaps(gap.lane)) {
            let chunk = salvage_records(&self.shared, gap, first_key)?;
            return Ok(chunk.map(|chunk| chunk.encode_chunk(gap, first_key)));
        }
        self.scan_runs(gap, first_key).map(Some)
    }

    fn scan_runs(&self, gap: IdGap, first_key: IdKey) -> Result<IdChunk> {
        let catalog = self.shared.lock_state().catalog.clone();
        let mut runs = catalog.get_runs(gap.lane).to_vec();
        runs.retain(|run| run.descriptor.end_position > gap.start);
        let scan = IdScan::start_near(&runs, first_key)?;
        let count_max = self.shared.options.chunk_record_count_max;
        let mut chunk = ChunkRecords::collect_records(gap, first_key, None, count_max, scan)?;
        chunk.needs_comparison = has_pending_comparison(catalog.get_gaps(gap.lane), gap);
        Ok(chunk.encode_chunk(gap, first_key))
    }

    fn stage_chunks(&mut self, gap: IdGap, chunks: &[IdChunk]) -> Result<ImportState> {
        let gaps = self.shared.lock_state().list_gaps(gap.lane);
        if !gaps.contains(&gap) {
            self.imports.remove(&gap);
            return Ok(match !gap.is_comparison() && gaps.contains(&gap.to_comparison()) {
                true => ImportState::ComparisonRecorded,
                false => ImportState::Complete,
            });
        }
        let import = match self.imports.entry(gap) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                // Only a gap in the manifest keeps its staging file, and can be closed.
                if !self.shared.lock_state().catalog.get_gaps(gap.lane).contains(&gap) {
                    self.shared.flush_memtables()?;
                }
                entry.insert(Some(Staging::open(&self.shared.directory, gap)?))
            }
        };
        let mut may_salvage = false;
        if let Some(staging) = import
            && let Some(first_key) = staging.next_key
        {
            let decode_chunk = |chunk| ChunkRecords::decode_chunk(chunk, gap, first_key);
            let mut parts = Vec::from_iter(chunks.iter().filter_map(decode_chunk));
            if !gap.is_comparison() {
                let own_part = salvage_records(&self.shared, gap, first_key)?;
                may_salvage = own_part.is_some();
                parts.extend(own_part);
            } else if parts.len() < chunks.len() {
                parts.clear();
            }
            match parts.into_iter().reduce(ChunkRecords::merge_records) {
                Some(union) if union.is_complete() => {
                    stage_records(&self.shared, staging, gap, union)?;
                }
                _ => may_salvage = false,
            }
        }
        if let Some(staging) = import.take_if(|staging| staging.next_key.is_none()) {
            self.shared.lock_state().received_gaps.push_back(staging);
            self.shared.notify_change();
        }
        Ok(match import.as_ref().and_then(|staging| staging.next_key) {
            Some(next_key) if may_salvage => ImportState::Salvaging { next_key },
            Some(next_key) => ImportState::Receiving { next_key },
            None => ImportState::Indexing,
        })
    }
}

/// Requires that `chunk` is complete, and continues `staging`.
fn stage_records(
    shared: &SharedIndex,
    staging: &mut Staging,
    gap: IdGap,
    chunk: ChunkRecords,
) -> Result<()> {
    let mut records = chunk.records;
    if gap.is_comparison() {
        let is_cursor_due = (staging.chunk_count + 1).is_multiple_of(CURSOR_INTERVAL_CHUNK_COUNT);
        let cursor = records.last().copied().filter(|_| is_cursor_due);
        records = select_missing_records(shared, gap.lane, records)?;
        records.extend(cursor.filter(|cursor| records.last() != Some(cursor)));
    } else if chunk.needs_comparison && shared.lock_state().record_comparison(gap) {
        shared.flush_memtables()?;
    }
    staging.append_records(&records, chunk.next_key)
}

/// Returns the unexpired ones of `records`, which are in key order, whose keys no run of `lane` has.
fn select_missing_records(
    shared: &SharedIndex,
    lane: LaneId,
    records: Vec<KeyedRecord>,
) -> Result<Vec<KeyedRecord>> {
    let Some(&(first_key, _)) = records.first() else { return Ok(records) };
    let state = shared.lock_state();
    let (catalog, first_hour) = (state.catalog.clone(), state.first_hours.get(&lane).copied());
    drop(state);
    let mut scan = IdScan::start_near(catalog.get_runs(lane), first_key)?;
    let (mut own_record, mut missing_records) = (scan.next().transpose()?, Vec::new());
    for (key, record) in records {
        while own_record.is_some_and(|(own_key, _)| own_key < key) {
            own_record = scan.next().transpose()?;
        }
        let is_expired = first_hour.is_some_and(|hour| record.is_expired(hour));
        if !is_expired && own_record.is_none_or(|(own_key, _)| own_key != key) {
            missing_records.push((key, record));
        }
    }
    Ok(missing_records)
}
