//! Reads the intact pages of damaged indexes, and deletes their files once they are replaced.
//!
//! The members of a lane may all have a damaged page, so each one's intact records may be the last copy.
//! A damaged page lacks only keys between those of its neighbors, and only positions of its run. A chunk
//! ends where such a range of keys starts or ends, and states those positions.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use lanecast_protocol::{IdGap, IdKey, LaneId, Position};

use super::catalog::Catalog;
use super::chunk::{ChunkRecords, has_pending_comparison, intersect_positions};
use super::directory::Directory;
use super::error::{IdIndexError, Result};
use super::manifest::{LaneManifest, Manifest};
use super::page::{PAGE_BYTES, PageFile, get_payload};
use super::record::{KeyedRecord, decode_record};
use super::run::{PAGE_RECORD_COUNT_MAX, RunDescriptor};
use super::state::SharedIndex;

/// One chunk reads at most this many consecutive damaged pages of a run.
const DAMAGED_PAGE_COUNT_MAX: u64 = 256;
/// Bounds the arithmetic on a descriptor, whose file may be truncated or missing.
const FILE_PAGE_COUNT_MAX: u64 = 1 << 40;

pub(super) struct DamagedIndex {
    /// Above the numbers of its run files.
    number: u64,
    /// `None` if it is damaged too. No page can then be verified.
    manifest: Option<Manifest>,
}

pub(super) fn load_damaged_indexes(directory: &Directory) -> Result<Vec<Arc<DamagedIndex>>> {
    let is_valid = |manifest: &Manifest| {
        let mut runs = manifest.lanes.iter().flat_map(|lane| &lane.runs);
        runs.all(|run| run.descriptor.is_valid(FILE_PAGE_COUNT_MAX))
    };
    let load_index = |number| {
        let manifest = directory.read_damaged_manifest(number)?.filter(is_valid);
        Ok(Arc::new(DamagedIndex { number, manifest }))
    };
    directory.list_damaged_manifests()?.into_iter().map(load_index).collect()
}

/// Returns what the damaged indexes have of `gap` from `first_key` on, if any of them held all of `gap`.
pub(super) fn salvage_records(
    shared: &SharedIndex,
    gap: IdGap,
    first_key: IdKey,
) -> Result<Option<ChunkRecords>> {
    let state = shared.lock_state();
    let (indexes, key_check) = (state.damaged_indexes.clone(), state.key_check);
    drop(state);
    let mut parts = Vec::new();
    for manifest in indexes.iter().filter_map(|index| index.manifest.as_ref()) {
        if let Some(lane) = manifest.lanes.get(gap.lane.to_index())
            && gap.is_held_by(lane.indexed_through, &lane.gaps)
            && (manifest.key_check == key_check || manifest.key_check.is_none())
        {
            let needs_comparison =
                manifest.key_check != key_check || has_pending_comparison(&lane.gaps, gap);
            parts.push(ChunkRecords {
                needs_comparison,
                ..read_lane(shared, lane, gap, first_key)?
            });
        }
    }
    Ok(parts.into_iter().reduce(ChunkRecords::merge_records))
}

fn read_lane(
    shared: &SharedIndex,
    lane: &LaneManifest,
    gap: IdGap,
    first_key: IdKey,
) -> Result<ChunkRecords> {
    let runs =
        lane.runs.iter().map(|run| (run.descriptor, compute_positions(lane, run.descriptor)));
    let runs =
        runs.map(|(run, positions)| (run, intersect_positions(positions, gap.start..gap.end)));
    let runs = Vec::from_iter(runs.filter(|(_, positions)| !positions.is_empty()));
    let total_count: u64 = runs.iter().map(|(run, _)| run.record_count).sum();
    let count_max = shared.options.chunk_record_count_max;
    let (mut records, mut next_keys, mut damaged_ranges) = (Vec::new(), Vec::new(), Vec::new());
    for (run, positions) in runs {
        let record_count_min = (run.record_count * count_max as u64).div_ceil(total_count) as usize;
        let part = read_run(&shared.directory, run, first_key, record_count_min)?;
        records.extend(part.records);
        next_keys.extend(part.next_key);
        damaged_ranges.extend(part.is_damaged.then_some(positions));
    }
    records.sort_by_key(|record| record.0);
    let (end_key, scan) = (next_keys.into_iter().min(), records.into_iter().map(Ok));
    let missing_positions = (damaged_ranges.into_iter())
        .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
        .unwrap_or_default();
    let chunk = ChunkRecords::collect_records(gap, first_key, end_key, count_max, scan)?;
    Ok(ChunkRecords { missing_positions, ..chunk })
}

/// Returns a range that has all positions of `run`. The records of a flush follow those of all
/// files that were created before it.
fn compute_positions(lane: &LaneManifest, run: RunDescriptor) -> Range<Position> {
    let runs = lane.runs.iter().map(|other| other.descriptor);
    let earlier_runs = runs.filter(|other| run.level == 0 && other.file_number < run.file_number);
    earlier_runs.map(|other| other.end_position).max().unwrap_or_default()..run.end_position
}

/// The records of one run from a first key and below `next_key`, or some of them if `is_damaged`.
struct RunPart {
    records: Vec<KeyedRecord>,
    next_key: Option<IdKey>,
    is_damaged: bool,
}

/// Reads until it has `record_count_min` records, at least 1, or a damaged range of keys starts or ends.
fn read_run(
    directory: &Directory,
    run: RunDescriptor,
    first_key: IdKey,
    record_count_min: usize,
) -> Result<RunPart> {
    let build_damaged_part = |next_key| RunPart { records: Vec::new(), next_key, is_damaged: true };
    let file = match directory.open_run_file(run.file_number) {
        Err(IdIndexError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {
            return Ok(build_damaged_part(None));
        }
        result => result?,
    };
    let first_index = run.compute_home_page_index(first_key);
    let page_count = run.get_home_page_count() * record_count_min as u64 / run.record_count;
    file.prefetch_pages(first_index, page_count + 2);
    let (mut records, mut damaged_page_count) = (Vec::<KeyedRecord>::new(), 0);
    // Whether the current page may have keys from `first_key` on whose home is an earlier page.
    let mut may_have_overflow = true;
    for page_index in first_index..run.end_page_index {
        let page = read_intact_page(&file, run, page_index)?;
        let home_key = run.compute_first_home_key(page_index);
        if page.is_none() && !may_have_overflow {
            return Ok(RunPart { records, next_key: home_key, is_damaged: false });
        }
        if let Some(&(last_key, _)) = records.last()
            && (page.is_none() || records.len() >= record_count_min)
        {
            let next_key = last_key.0.checked_add(1).map(IdKey);
            return Ok(RunPart { records, next_key, is_damaged: false });
        }
        let Some(page) = page else {
            if damaged_page_count == DAMAGED_PAGE_COUNT_MAX {
                return Ok(build_damaged_part(home_key));
            }
            damaged_page_count += 1;
            continue;
        };
        let page_key = page.first().map(|record| record.0);
        if damaged_page_count > 0 && page_key.is_none_or(|key| key > first_key) {
            return Ok(build_damaged_part(page_key.into_iter().chain(home_key).min()));
        }
        (damaged_page_count, may_have_overflow) = (0, page.len() == PAGE_RECORD_COUNT_MAX);
        records.extend(page.into_iter().filter(|&(key, _)| key >= first_key));
    }
    Ok(RunPart { records, next_key: None, is_damaged: damaged_page_count > 0 })
}

fn read_intact_page(
    file: &PageFile,
    run: RunDescriptor,
    page_index: u64,
) -> Result<Option<Vec<KeyedRecord>>> {
    let mut pages = [[0; PAGE_BYTES]];
    match file.read_pages(page_index, run.digest, &mut pages) {
        Err(IdIndexError::Corrupt { .. }) => return Ok(None),
        result => result?,
    }
    let records = Vec::from_iter(get_payload(&pages[0]).as_chunks().0.iter().map(decode_record));
    Ok(records.is_sorted_by_key(|record| record.0).then_some(records))
}

impl DamagedIndex {
    /// Returns those of `file_numbers` that may have records which the durable `catalog` lacks.
    fn list_needed_files(&self, catalog: &Catalog, file_numbers: &BTreeSet<u64>) -> Vec<u64> {
        let lacks_batches = |gaps: &[IdGap]| gaps.iter().any(|gap| !gap.is_comparison());
        let Some(manifest) = &self.manifest else {
            let is_needed = catalog.lanes.iter().any(|lane| lacks_batches(&lane.gaps));
            return file_numbers.range(..self.number).copied().filter(|_| is_needed).collect();
        };
        let lanes = manifest.lanes.iter().zip((0..=u16::MAX).map(LaneId)).filter(|&(lane, id)| {
            catalog.get_indexed_through(id) < lane.indexed_through
                || lacks_batches(catalog.get_gaps(id))
        });
        lanes.flat_map(|(lane, _)| &lane.runs).map(|run| run.descriptor.file_number).collect()
    }
}

/// Deletes the files of damaged indexes whose batches are all in the durable `catalog`.
pub(super) fn remove_replaced_files(shared: &SharedIndex, catalog: &Catalog) -> Result<()> {
    let state = shared.lock_state();
    // A gap of the replay may still be in a memtable.
    let has_unflushed_gap = state.iterate_unflushed().any(|memtable| !memtable.gaps.is_empty());
    if state.damaged_indexes.is_empty() || !state.is_replayed || has_unflushed_gap {
        return Ok(());
    }
    let (mut indexes, directory) = (state.damaged_indexes.clone(), &shared.directory);
    drop(state);
    let (file_numbers, mut needed_numbers) = (directory.list_run_files()?, BTreeSet::new());
    let replaced_indexes = Vec::from_iter(indexes.extract_if(.., |index| {
        let numbers = index.list_needed_files(catalog, &file_numbers);
        needed_numbers.extend(numbers.iter().copied());
        numbers.is_empty()
    }));
    shared.lock_state().damaged_indexes = indexes;
    for number in file_numbers.range(..directory.first_file_number) {
        if !needed_numbers.contains(number) {
            directory.remove_run_file(*number)?;
        }
    }
    for index in replaced_indexes {
        directory.remove_damaged_manifest(index.number)?;
        tracing::info!(index.number, "the damaged ID index is replaced");
    }
    Ok(())
}
