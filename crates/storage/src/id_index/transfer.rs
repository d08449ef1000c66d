//! Exports a lane's records to a peer, and fills gaps with the records of a peer.
//!
//! An export holds no state between chunks: each one seeks in the runs that are durable at the time.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use lanecast_protocol::{IdChunk, IdGap, IdKey, ImportState, LaneId};

use super::error::Result;
use super::record::KeyedRecord;
use super::scan::IdScan;
use super::staging::Staging;
use super::state::SharedIndex;

/// One export reads at most this many times the records of a full chunk, however few are in the gap.
const SCAN_FACTOR: usize = 4;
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
    /// index durably holds all of the gap.
    pub fn export_chunk(&self, gap: IdGap, first_key: IdKey) -> Result<Option<IdChunk>> {
        self.shared.lock_state().check_failure()?;
        self.scan_chunk(gap, first_key).inspect_err(|error| self.shared.record_failure(error))
    }

    /// Stores `chunk`, which belongs to `gap`, and returns the state of `gap`. A chunk that is invalid
    /// or does not continue the received records is ignored.
    pub fn import_chunk(&mut self, gap: IdGap, chunk: Option<&IdChunk>) -> Result<ImportState> {
        self.shared.lock_state().check_failure()?;
        self.stage_chunk(gap, chunk).inspect_err(|error| self.shared.record_failure(error))
    }

    fn scan_chunk(&self, gap: IdGap, first_key: IdKey) -> Result<Option<IdChunk>> {
        let catalog = self.shared.lock_state().catalog.clone();
        if !gap.is_held_by(catalog.get_indexed_through(gap.lane), catalog.get_gaps(gap.lane)) {
            return Ok(None);
        }
        let mut runs = catalog.get_runs(gap.lane).to_vec();
        runs.retain(|run| run.descriptor.end_position > gap.start);
        let (mut records, mut scanned_count) = (Vec::<KeyedRecord>::new(), 0);
        let count_max = self.shared.options.chunk_record_count_max;
        for result in IdScan::start_near(&runs, first_key)? {
            let (key, record) = result?;
            if key < first_key {
                continue;
            }
            // A leader with a wrong key has ordered this ID twice. A chunk has only the first position.
            if let Some((_, first)) = records.last_mut().filter(|last| last.0 == key) {
                if gap.contains(record) && record.position < first.position {
                    *first = record;
                }
                continue;
            }
            if records.len() == count_max || scanned_count == SCAN_FACTOR * count_max {
                return Ok(Some(IdChunk::new(gap, first_key, Some(key), &records)));
            }
            scanned_count += 1;
            records.extend(gap.contains(record).then_some((key, record)));
        }
        Ok(Some(IdChunk::new(gap, first_key, None, &records)))
    }

    fn stage_chunk(&mut self, gap: IdGap, chunk: Option<&IdChunk>) -> Result<ImportState> {
        if !self.shared.lock_state().list_gaps(gap.lane).contains(&gap) {
            self.imports.remove(&gap);
            return Ok(ImportState::Complete);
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
        if let Some(staging) = import
            && let Some(chunk) = chunk
            && (chunk.gap, Some(chunk.first_key)) == (gap, staging.next_key)
            && let Some(mut records) = chunk.decode_records()
        {
            if gap.is_comparison() {
                let is_cursor_due = (staging.chunk_count + 1) % CURSOR_INTERVAL_CHUNK_COUNT == 0;
                let cursor = records.last().copied().filter(|_| is_cursor_due);
                records = select_missing_records(&self.shared, gap.lane, records)?;
                records.extend(cursor.filter(|cursor| records.last() != Some(cursor)));
            }
            staging.append_records(&records, chunk.next_key)?;
        }
        if let Some(staging) = import.take_if(|staging| staging.next_key.is_none()) {
            self.shared.lock_state().received_gaps.push_back(staging);
            self.shared.notify_change();
        }
        let next_key = import.as_ref().and_then(|staging| staging.next_key);
        Ok(next_key.map_or(ImportState::Indexing, |next_key| ImportState::Receiving { next_key }))
    }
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
        let is_expired = first_hour.is_some_and(|hour| record.payload_hash.is_expired(hour));
        if !is_expired && own_record.is_none_or(|(own_key, _)| own_key != key) {
            missing_records.push((key, record));
        }
    }
    Ok(missing_records)
}
