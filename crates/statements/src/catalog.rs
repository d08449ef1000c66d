//! The segment files of one directory, which the indexer, the reader and the backfill share.
//!
//! Invariants:
//! - Once the directory is loaded, only quarantined files hold a position of a discarded order or of a
//!   diverged state.
//! - An intact file is removed only by the size limit, or once other segments, verified at that time, cover it.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_protocol::{ClusterConfig, ClusterId, Position};
use lanecast_storage::disk::{Disk, DiskFile, OpenMode, is_media_error};

use crate::confirmation::Confirmation;
use crate::coverage::{Coverage, FileState, NameVariant, SegmentName, StoredSegment};
use crate::format::SegmentFile;
use crate::metadata_file::MetadataFile;
use crate::missing_ranges::{MISSING_RANGE_COUNT_MAX, MissingRanges};
use crate::quarantine::QuarantinedSegment;

/// Each thread that writes segments has a temporary file.
pub(crate) const INDEXER_TEMPORARY_NAME: &str = "segment.tmp";
pub(crate) const BACKFILL_TEMPORARY_NAME: &str = "backfill.tmp";
/// Statements leave this much to the results and snapshots, without which the replica stops.
const FREE_BYTES_MIN: u64 = 1 << 30;

/// Returns whether `error` shows that a file's content is lost.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    is_media_error(error)
        || matches!(
            error.kind(),
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound
        )
}

#[derive(Default)]
struct CatalogState {
    /// Sorted by name.
    segments: Arc<Vec<StoredSegment>>,
    coverage: Coverage,
    quarantined: Vec<QuarantinedSegment>,
    file_count: u64,
    /// The files from before the start have the IDs below this.
    loaded_file_count: u64,
    /// The first position of the indexer's open segment.
    open_position: Position,
    /// The end of the open segment's file, while the last attempt to extend it has failed.
    unstored_start: Option<Position>,
    /// From the position of the replica's start, or of its return to an earlier state, to the end of the segments that it has kept then.
    loaded_range: Range<Position>,
    confirmation: Confirmation,
    stored_confirmation: Option<Confirmation>,
    /// The gaps for which the backfill has found no source. Absent without a backfill.
    failed_gaps: Option<HashSet<Range<Position>>>,
    /// The gaps that no snapshot of this replica can rebuild.
    unreplayable_gaps: HashSet<Range<Position>>,
    /// The content of the file `missing`.
    missing_ranges: MissingRanges,
}

impl CatalogState {
    fn is_stored_as_missing(&self, gap: &Range<Position>) -> bool {
        self.missing_ranges.epoch == self.confirmation.epoch
            && self.missing_ranges.gaps.contains(gap)
    }

    fn has_unchecked_segment(&self) -> bool {
        self.segments.iter().any(|segment| segment.state == FileState::Unchecked)
    }

    fn get_stored_end(&self) -> Position {
        self.segments.iter().map(|segment| segment.end_position).max().unwrap_or_default()
    }

    fn find_segment(&mut self, file_id: u64) -> Option<&mut StoredSegment> {
        Arc::make_mut(&mut self.segments).iter_mut().find(|segment| segment.file_id == file_id)
    }
}

pub(crate) struct Catalog {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    pub cluster_id: ClusterId,
    bytes_max: u64,
    state: Mutex<CatalogState>,
    /// The result of `has_pending_gap`. Derived from `state`, whose lock is held during I/O.
    has_pending_gap: AtomicBool,
    /// Set if the directory is meant to lack all earlier positions.
    pub is_backfill_disabled: AtomicBool,
}

impl Catalog {
    /// Creates an empty catalog, and does no I/O.
    pub fn new(
        disk: Arc<dyn Disk>,
        directory: PathBuf,
        cluster_id: ClusterId,
        bytes_max: u64,
    ) -> Catalog {
        Catalog {
            disk,
            directory,
            cluster_id,
            bytes_max,
            state: Mutex::default(),
            has_pending_gap: AtomicBool::new(false),
            is_backfill_disabled: AtomicBool::new(false),
        }
    }

    /// Lists the directory for a replica that starts at `position`. Later positions remain only if
    /// they are confirmed, and no restore in `config` has assigned them again. Without a stored
    /// confirmation, those below `confirmed_end` are confirmed. A `confirmed_end` of at least `position`
    /// states that the replica's snapshot is from before the last restore.
    pub fn load_segments(
        &self,
        position: Position,
        confirmed_end: Position,
        config: Option<&ClusterConfig>,
    ) -> io::Result<()> {
        let Catalog { disk, directory, .. } = self;
        disk.create_directory(directory)?;
        let stored_confirmation = match Confirmation::read_file(&**disk, directory, self.cluster_id)
        {
            Err(error) if !is_damage(&error) && error.kind() != ErrorKind::FileTooLarge => {
                return Err(error);
            }
            outcome => outcome.ok(),
        };
        // Without the file, as in the data of version 0.2.0, the replica's snapshots are all there is to go by.
        // The replica has accepted their history for the present epoch.
        let epoch = config.map_or(0, ClusterConfig::get_epoch);
        let confirmation = stored_confirmation.unwrap_or(Confirmation {
            epoch,
            confirmed_end: position.max(confirmed_end),
            trimmed_end: Position(0),
        });
        let shared_end = config
            .and_then(|config| {
                confirmation.find_first_differing_position(config, confirmed_end >= position)
            })
            .map_or(position, |end| end.min(position));
        let confirmation =
            config.map_or(confirmation, |config| confirmation.convert_to_epoch(config));
        let file_names = disk.list_directory(directory)?;
        let mut names =
            Vec::from_iter(file_names.iter().filter_map(|text| SegmentName::parse(text)));
        names.sort_by_key(|name| name.get_sort_key());
        let mut segments = Vec::new();
        for (index, &name) in names.iter().enumerate() {
            segments.push(StoredSegment {
                name,
                end_position: names
                    .get(index + 1)
                    .map_or(Position(u64::MAX), |next| next.first_position),
                file_bytes: self.open_file(name)?.get_length()?,
                file_id: index as u64,
                state: FileState::Unchecked,
            });
        }
        if stored_confirmation.is_none() {
            // Version 0.2.0 wrote no confirmation, and left discarded positions in overlapping files.
            for segment in &mut segments {
                self.truncate_segment(segment, segment.end_position)?;
            }
        } else if stored_confirmation.is_some_and(|stored| stored.epoch != confirmation.epoch) {
            // A damaged segment may extend beyond many later ones, into the discarded positions.
            for segment in &mut segments {
                self.check_segment(segment)?;
            }
        }
        let mut state = self.lock_state();
        *state = CatalogState {
            segments: Arc::new(segments),
            file_count: names.len() as u64,
            loaded_file_count: names.len() as u64,
            open_position: position,
            unstored_start: None,
            loaded_range: position..position,
            confirmation,
            stored_confirmation,
            failed_gaps: config.map(|_| HashSet::new()),
            unreplayable_gaps: HashSet::new(),
            missing_ranges: MissingRanges::read_file(&**disk, directory, self.cluster_id)
                .unwrap_or_default(),
            coverage: Coverage::default(),
            quarantined: file_names
                .iter()
                .filter_map(|text| QuarantinedSegment::parse_name(text))
                .collect(),
        };
        let outcome = self.discard_positions(
            &mut state,
            position,
            shared_end.max(confirmation.confirmed_end),
        );
        state.loaded_range.end = state.get_stored_end();
        outcome.inspect_err(|_| *state = CatalogState::default())
    }

    /// Quarantines all positions that are not confirmed.
    pub fn discard_unconfirmed_positions(&self) -> io::Result<()> {
        let mut state = self.lock_state();
        let end = state.confirmation.confirmed_end;
        self.discard_positions(&mut state, end, end)
    }

    pub fn confirm_positions(&self, end: Position) {
        let mut state = self.lock_state();
        state.confirmation.confirmed_end = state.confirmation.confirmed_end.max(end);
        self.store_confirmation(&mut state);
    }

    /// Follows a forced recovery, for a replica at `position`. The peers confirm the later positions again,
    /// and those that only the files from before the start vouch for are removed.
    pub fn update_epoch(&self, position: Position, config: &ClusterConfig) -> io::Result<()> {
        let mut state = self.lock_state();
        let Confirmation { epoch, trimmed_end, .. } = state.confirmation;
        let Some(lost_position) = config.find_first_reassigned_position(epoch) else {
            return Ok(());
        };
        let previous = state.confirmation;
        state.confirmation = Confirmation { trimmed_end, ..previous.convert_to_epoch(config) };
        let end = lost_position.max(position.min(state.loaded_range.start));
        if end < state.loaded_range.end {
            self.discard_positions(&mut state, end, end)
                .inspect_err(|_| state.confirmation = previous)?;
            state.loaded_range = end.min(state.loaded_range.start)..end;
        }
        self.store_confirmation(&mut state);
        Ok(())
    }

    pub fn get_confirmed_end(&self) -> Position {
        self.lock_state().confirmation.confirmed_end
    }

    pub fn get_open_position(&self) -> Position {
        self.lock_state().open_position
    }

    pub fn set_open_position(&self, position: Position) {
        let mut state = self.lock_state();
        if position < state.open_position {
            state.loaded_range = position..state.get_stored_end().max(position);
        }
        (state.open_position, state.unstored_start) = (position, None);
        self.publish_gap_status(&state);
    }

    /// Returns the first position of the open segment that a failed write has left only in memory.
    pub fn get_unstored_start(&self) -> Option<Position> {
        self.lock_state().unstored_start
    }

    pub fn set_unstored_start(&self, position: Option<Position>) {
        let mut state = self.lock_state();
        state.unstored_start = position;
        self.publish_gap_status(&state);
    }

    /// Returns the segments of this moment, sorted by name.
    pub fn list_segments(&self) -> Arc<Vec<StoredSegment>> {
        self.lock_state().segments.clone()
    }

    /// Returns the gaps before the open segment, except the one that the size limit has caused.
    pub fn list_gaps(&self) -> Vec<Range<Position>> {
        self.compute_gaps(&self.lock_state())
    }

    /// Returns all gaps, also that of the size limit and that of a damaged or unwritable file of the open segment.
    pub fn list_uncovered_ranges(&self) -> Vec<Range<Position>> {
        let state = self.lock_state();
        let mut gaps =
            state.coverage.list_gaps(Position(0)..state.open_position.max(state.get_stored_end()));
        gaps.extend(state.unstored_start.map(|start| start..Position(u64::MAX)));
        gaps
    }

    /// Returns `None` until the replica has opened the index, and the backfill has read all footers.
    pub fn get_loaded_file_count(&self) -> Option<u64> {
        let state = self.lock_state();
        (state.failed_gaps.is_some() && !state.has_unchecked_segment())
            .then_some(state.loaded_file_count)
    }

    fn get_retained_start(&self, state: &CatalogState) -> Position {
        if self.bytes_max == u64::MAX { Position(0) } else { state.confirmation.trimmed_end }
    }

    fn compute_gaps(&self, state: &CatalogState) -> Vec<Range<Position>> {
        state.coverage.list_gaps(self.get_retained_start(state)..state.open_position)
    }

    pub fn record_failed_gaps(&self, gaps: &HashSet<Range<Position>>) {
        let mut state = self.lock_state();
        if let Some(old) = state.failed_gaps.as_mut().filter(|old| *old != gaps) {
            old.clone_from(gaps);
            self.store_missing_ranges(&mut state);
            self.publish_gap_status(&state);
        }
    }

    pub fn record_unreplayable_gaps(&self, gaps: &HashSet<Range<Position>>) {
        self.lock_state().unreplayable_gaps.clone_from(gaps);
    }

    /// Returns the start of the first gap that ends after `position`, and that a replay may yet fill.
    pub fn find_replayable_gap(&self, position: Position) -> Option<Position> {
        let state = self.lock_state();
        let mut gaps = self.compute_gaps(&state).into_iter();
        let gap = gaps.find(|gap| position < gap.end && !state.unreplayable_gaps.contains(gap));
        gap.map(|gap| gap.start)
    }

    /// Returns the intact segments that hold `positions`, unless one of those is unconfirmed, only in memory, or in a
    /// gap that a source may yet fill.
    pub fn list_durable_segments(&self, positions: &Range<Position>) -> Option<Vec<StoredSegment>> {
        let state = self.lock_state();
        let failed_gaps = state.failed_gaps.as_ref().filter(|_| !state.has_unchecked_segment())?;
        let start = positions.start.max(self.get_retained_start(&state));
        let is_complete = state.coverage.list_gaps(start..positions.end).iter().all(|gap| {
            failed_gaps.iter().any(|failed| failed.start <= gap.start && gap.end <= failed.end)
        });
        let is_confirmed = state.stored_confirmation.is_some_and(|stored| {
            stored.confirmed_end >= positions.end.min(state.get_stored_end())
        });
        let segments = state.segments.iter().copied().filter(|segment| {
            segment.state == FileState::Intact && segment.overlaps_positions(positions)
        });
        (is_complete && is_confirmed).then(|| segments.collect())
    }

    /// Returns whether every source has lacked `gap` in this epoch, possibly before a restart.
    pub fn is_stored_as_missing(&self, gap: &Range<Position>) -> bool {
        self.lock_state().is_stored_as_missing(gap)
    }

    /// Adds the failed gaps to the file `missing`, and removes the ranges that are no longer gaps.
    fn store_missing_ranges(&self, state: &mut CatalogState) {
        // An unchecked segment hides the gap that follows it.
        let Some(failed_gaps) =
            state.failed_gaps.as_ref().filter(|_| !state.has_unchecked_segment())
        else {
            return;
        };
        let mut gaps = self.compute_gaps(state);
        gaps.retain(|gap| failed_gaps.contains(gap) || state.is_stored_as_missing(gap));
        gaps.truncate(MISSING_RANGE_COUNT_MAX);
        let epoch = if gaps.is_empty() { 0 } else { state.confirmation.epoch };
        let ranges = MissingRanges { epoch, gaps };
        if ranges != state.missing_ranges {
            match ranges.write_file(&*self.disk, &self.directory, self.cluster_id) {
                Ok(()) => state.missing_ranges = ranges,
                Err(error) => {
                    tracing::error!(%error, "cannot store the missing ranges of the statements")
                }
            }
        }
    }

    /// Returns whether the backfill may yet find or fill a gap, or a restart would cause one. Never waits for I/O.
    pub fn has_pending_gap(&self) -> bool {
        self.has_pending_gap.load(Ordering::Relaxed)
    }

    fn publish_gap_status(&self, state: &CatalogState) {
        let has_pending_gap = state.failed_gaps.as_ref().is_some_and(|failed_gaps| {
            state.has_unchecked_segment()
                || state.unstored_start.is_some()
                || self.compute_gaps(state).iter().any(|gap| !failed_gaps.contains(gap))
        });
        self.has_pending_gap.store(has_pending_gap, Ordering::Relaxed);
    }

    /// Returns whether the backfill may yet fill the last gap before `position`, or has stored a
    /// segment there since a reader listed `known_segments`.
    pub fn is_backfill_pending(
        &self,
        position: Position,
        known_segments: &[StoredSegment],
    ) -> bool {
        let gap = self.list_gaps().into_iter().rfind(|gap| gap.start < position);
        let last_known_id = known_segments.iter().map(|segment| segment.file_id).max();
        let is_pending = |segment: &StoredSegment| match segment.state {
            FileState::Unchecked => true,
            FileState::Intact => {
                segment.name.first_position < position && Some(segment.file_id) > last_known_id
            }
            FileState::Damaged => false,
        };
        let state = self.lock_state();
        state.failed_gaps.as_ref().is_some_and(|failed_gaps| {
            gap.is_some_and(|gap| !failed_gaps.contains(&gap))
                || state.segments.iter().any(is_pending)
        })
    }

    pub fn open_file(&self, name: SegmentName) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&self.build_path(name), OpenMode::Read)
    }

    pub fn open_temporary_file(&self, temporary_name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&self.directory.join(temporary_name), OpenMode::Read)
    }

    pub fn open_segment(&self, name: SegmentName) -> io::Result<SegmentFile> {
        SegmentFile::open(self.open_file(name)?, self.cluster_id, name.first_position)
    }

    pub fn open_segment_for_repair(&self, name: SegmentName) -> io::Result<SegmentFile> {
        let file = self.disk.open_file(&self.build_path(name), OpenMode::Update)?;
        SegmentFile::open(file, self.cluster_id, name.first_position)
    }

    /// Reads the footers of the unchecked segments until `is_cancelled`, so that all gaps are known.
    pub fn check_segments(&self, is_cancelled: impl Fn() -> bool) {
        let segments = self.list_segments();
        let unchecked = segments.iter().filter(|segment| segment.state == FileState::Unchecked);
        let mut checked = Vec::from_iter(unchecked.copied());
        checked.retain_mut(|segment| !is_cancelled() && self.check_segment(segment).is_ok());
        if checked.is_empty() {
            return;
        }
        let mut state = self.lock_state();
        for segment in Arc::make_mut(&mut state.segments)
            .iter_mut()
            .filter(|segment| segment.state == FileState::Unchecked)
        {
            if let Ok(index) = checked.binary_search_by_key(&segment.file_id, |other| other.file_id)
            {
                *segment = checked[index];
            }
        }
        self.update_coverage(&mut state);
    }

    /// Records that a read of `segment` has failed with `error`, so that the backfill replaces it.
    pub fn record_read_error(&self, segment: &StoredSegment, error: &io::Error) {
        let mut state = self.lock_state();
        let Some(segment) = state.find_segment(segment.file_id) else { return };
        if segment.state != FileState::Damaged {
            tracing::error!(file = segment.name.format_name(), %error, "cannot read statements");
            if is_damage(error) {
                segment.state = FileState::Damaged;
                self.update_coverage(&mut state);
            }
        }
    }

    /// Marks the damaged segments in `gap` as intact if all their blocks can be read, as after a transient error.
    pub fn verify_damaged_segments(&self, gap: &Range<Position>) {
        for segment in self.list_segments().iter() {
            if segment.state == FileState::Damaged
                && segment.overlaps_positions(gap)
                && let Ok(file) = self.verify_segment(segment.name)
                && let mut state = self.lock_state()
                && let Some(segment) = state.find_segment(segment.file_id)
            {
                (segment.state, segment.end_position) =
                    (FileState::Intact, file.footer.extent.end_position);
                self.update_coverage(&mut state);
            }
        }
    }

    /// Adds the valid positions of each rejected file in `gap` that can be read now.
    pub fn restore_rejected_segments(&self, gap: &Range<Position>) {
        let mut rejected = self.lock_state().quarantined.clone();
        rejected.retain(|segment| {
            segment.is_rejected
                && segment.name.first_position.max(gap.start) < segment.end_position.min(gap.end)
        });
        for segment in rejected {
            if let Err(error) = self.restore_rejected_segment(segment) {
                tracing::debug!(file = segment.format_name(), %error, "cannot restore statements");
            }
        }
    }

    fn restore_rejected_segment(&self, rejected: QuarantinedSegment) -> io::Result<()> {
        self.check_free_space()?;
        let (name, path) = (rejected.name, self.directory.join(rejected.format_name()));
        let file = self.disk.open_file(&path, OpenMode::Read)?;
        let file = SegmentFile::open(file, self.cluster_id, name.first_position)?;
        let end_position = rejected.end_position.min(file.footer.extent.end_position);
        let temporary_path = self.directory.join(BACKFILL_TEMPORARY_NAME);
        let copy = self.disk.open_file(&temporary_path, OpenMode::Create)?;
        file.write_truncated_copy(&*copy, end_position)?;
        let file_state =
            match SegmentFile::open(copy, self.cluster_id, name.first_position)?.verify_blocks() {
                Ok(()) => FileState::Intact,
                Err(_) => FileState::Damaged,
            };
        let mut state = self.lock_state();
        // The end may have been lowered during the copy.
        if state.quarantined.contains(&rejected) {
            self.insert_segment(&mut state, &temporary_path, (name, end_position, file_state))?;
            state.quarantined.retain(|other| *other != rejected);
            self.disk.remove_file(&path).or_else(ignore_missing_file)?;
        }
        Ok(())
    }

    pub fn check_free_space(&self) -> io::Result<()> {
        let free_bytes = self.disk.get_free_bytes(&self.directory)?;
        if free_bytes < FREE_BYTES_MIN {
            let message = format!("the disk has free_bytes={free_bytes}, below {FREE_BYTES_MIN}");
            return Err(io::Error::new(ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    /// Adds the segment that `write` writes and syncs, unless the others cover it.
    pub fn store_segment(
        &self,
        temporary_name: &str,
        segment: (SegmentName, Position, FileState),
        write: impl FnOnce(&dyn DiskFile) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.select_name(&self.lock_state(), segment).is_none() {
            return Ok(());
        }
        self.check_free_space()?;
        let temporary_path = self.directory.join(temporary_name);
        let file = self.disk.open_file(&temporary_path, OpenMode::Create)?;
        if let Err(error) = write(&*file) {
            self.disk.remove_file(&temporary_path).ok();
            return Err(error);
        }
        self.insert_segment(&mut self.lock_state(), &temporary_path, segment)
    }

    /// Adds the intact segment that consists of `parts`, unless the others cover it.
    pub fn import_segment(&self, name: SegmentName, parts: &[impl AsRef<[u8]>]) -> io::Result<()> {
        self.check_free_space()?;
        let temporary_path = self.directory.join(BACKFILL_TEMPORARY_NAME);
        let (file, mut offset) = (self.disk.open_file(&temporary_path, OpenMode::Create)?, 0);
        for part in parts.iter().map(AsRef::as_ref) {
            file.write_at(part, offset)?;
            file.start_writeback(offset, part.len() as u64)?;
            offset += part.len() as u64;
        }
        file.sync()?;
        let footer = SegmentFile::open(file, self.cluster_id, name.first_position)?.footer;
        let segment = (name, footer.extent.end_position, FileState::Intact);
        self.insert_segment(&mut self.lock_state(), &temporary_path, segment)
    }

    /// Renames the synced file at `temporary_path`, or removes it if the other segments cover it.
    fn insert_segment(
        &self,
        state: &mut CatalogState,
        temporary_path: &Path,
        segment @ (_, end_position, file_state): (SegmentName, Position, FileState),
    ) -> io::Result<()> {
        let Some(name) = self.select_name(state, segment) else {
            return self.disk.remove_file(temporary_path);
        };
        let file_bytes = self.disk.open_file(temporary_path, OpenMode::Read)?.get_length()?;
        self.disk.rename_file(temporary_path, &self.build_path(name))?;
        // The new file must be durable before those that it covers are removed.
        self.disk.sync_directory(&self.directory)?;
        let file_id = state.file_count;
        state.file_count += 1;
        let segment = StoredSegment { name, end_position, file_bytes, file_id, state: file_state };
        let segments = Arc::make_mut(&mut state.segments);
        match segments.binary_search_by_key(&name.get_sort_key(), |other| other.name.get_sort_key())
        {
            Ok(index) => segments[index] = segment,
            Err(index) => segments.insert(index, segment),
        }
        self.update_coverage(state);
        self.trim_segments(state);
        self.store_confirmation(state);
        Ok(())
    }

    /// Returns the variant of `name` for a new segment, unless it adds nothing. Only an intact segment replaces
    /// a file, and only if that loses no readable position.
    fn select_name(
        &self,
        state: &CatalogState,
        (name, end_position, file_state): (SegmentName, Position, FileState),
    ) -> Option<SegmentName> {
        let is_damaged = file_state == FileState::Damaged;
        let is_superset = |other: &StoredSegment| {
            SegmentName { variant: name.variant, ..other.name } == name
                && other.end_position >= end_position
                && (other.state == FileState::Intact
                    || (is_damaged && self.open_segment(other.name).is_ok()))
        };
        if state.coverage.covers_segment(name, end_position)
            || state.segments.iter().any(is_superset)
        {
            return None;
        }
        let variant = if is_damaged { NameVariant::Longer } else { NameVariant::Shorter };
        [name, SegmentName { variant, ..name }].into_iter().find(|&name| {
            (state.segments.iter().find(|other| other.name == name))
                .is_none_or(|other| !is_damaged && !self.has_only_copy(state, other, end_position))
        })
    }

    /// Returns whether `segment` has a footer, and positions from `start` on that no intact segment has.
    fn has_only_copy(
        &self,
        state: &CatalogState,
        segment: &StoredSegment,
        start: Position,
    ) -> bool {
        segment.state != FileState::Intact
            && match self.open_segment(segment.name) {
                Ok(file) => {
                    let end = file.footer.extent.end_position;
                    // An unchecked segment is part of the coverage.
                    (segment.state == FileState::Unchecked && start < end)
                        || !state.coverage.list_gaps(start..end).is_empty()
                }
                Err(error) => !is_damage(&error) && start < segment.end_position,
            }
    }

    fn lock_state(&self) -> MutexGuard<'_, CatalogState> {
        self.state.lock().expect("a thread of the statements has panicked")
    }

    fn build_path(&self, name: SegmentName) -> PathBuf {
        self.directory.join(name.format_name())
    }

    /// Reads the footer of `segment`. Returns the file, unless it is damaged.
    fn check_segment(&self, segment: &mut StoredSegment) -> io::Result<Option<SegmentFile>> {
        match self.open_segment(segment.name) {
            Ok(file) => {
                segment.end_position = file.footer.extent.end_position;
                if segment.state == FileState::Unchecked {
                    segment.state = FileState::Intact;
                }
                Ok(Some(file))
            }
            Err(error) if is_damage(&error) => {
                tracing::error!(file = segment.name.format_name(), %error, "cannot read statements");
                segment.state = FileState::Damaged;
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Checks `segment`, and replaces its file by one that ends at `end_position` if it ends later.
    fn truncate_segment(
        &self,
        segment: &mut StoredSegment,
        end_position: Position,
    ) -> io::Result<()> {
        let file = self.check_segment(segment)?;
        let Some(file) = file.filter(|_| segment.end_position > end_position) else {
            return Ok(());
        };
        let temporary_path = self.directory.join(INDEXER_TEMPORARY_NAME);
        let copy = self.disk.open_file(&temporary_path, OpenMode::Create)?;
        match file.write_truncated_copy(&*copy, end_position) {
            Err(error) if is_damage(&error) => segment.state = FileState::Damaged,
            outcome => {
                outcome?;
                self.disk.rename_file(&temporary_path, &self.build_path(segment.name))?;
                (segment.end_position, segment.file_bytes) = (end_position, copy.get_length()?);
            }
        }
        Ok(())
    }

    /// Checks `segment`, and adds a quarantined file for it if it is intact and ends after `end`. That is the file
    /// itself if it starts at or after `end`, and otherwise a copy.
    fn quarantine_segment(
        &self,
        segment: &mut StoredSegment,
        end: Position,
        quarantined: &mut Vec<QuarantinedSegment>,
    ) -> io::Result<()> {
        let file = self.check_segment(segment)?;
        let Some(file) = file.filter(|_| segment.end_position > end) else { return Ok(()) };
        let StoredSegment { name, end_position, .. } = *segment;
        let mut path = self.build_path(name);
        if name.first_position < end {
            path = self.directory.join(INDEXER_TEMPORARY_NAME);
            let copy = self.disk.open_file(&path, OpenMode::Create)?;
            match file.write_truncated_copy(&*copy, end_position) {
                Err(error) if is_damage(&error) => return Ok(()),
                outcome => outcome?,
            }
        }
        let segment = QuarantinedSegment { name, end_position, is_rejected: false };
        tracing::info!(
            file = segment.format_name(),
            "quarantining statements that no peer has confirmed"
        );
        self.disk.rename_file(&path, &self.directory.join(segment.format_name()))?;
        quarantined.retain(|other| *other != segment);
        quarantined.push(segment);
        // The copy must be durable before the original is truncated.
        if name.first_position < end { self.disk.sync_directory(&self.directory) } else { Ok(()) }
    }

    /// Quarantines the positions from `end` on, and checks the segments that `position` and later ones need.
    fn discard_positions(
        &self,
        state: &mut CatalogState,
        position: Position,
        end: Position,
    ) -> io::Result<()> {
        let segments = Arc::make_mut(&mut state.segments);
        // A segment stays listed until its file is gone, so that a repetition after a failure finds it.
        while let Some(last) = segments.last_mut().filter(|last| last.name.first_position >= end) {
            self.quarantine_segment(last, end, &mut state.quarantined)?;
            // A damaged file is still there.
            self.remove_segment(last.name)?;
            segments.pop();
        }
        let is_base = |segment: &StoredSegment| {
            segment.name.is_full && segment.name.first_position < position
        };
        let base_index = segments.iter().rposition(is_base).unwrap_or(0);
        let mut is_before_base = false;
        for (index, segment) in segments.iter_mut().enumerate().rev() {
            if is_before_base && segment.end_position <= end {
                continue;
            }
            self.quarantine_segment(segment, end, &mut state.quarantined)?;
            if segment.end_position > end {
                self.truncate_segment(segment, end)?;
            }
            is_before_base |= index < base_index && segment.end_position < end;
        }
        for rejected in &mut state.quarantined {
            if rejected.is_rejected && rejected.end_position > end {
                let path = self.directory.join(rejected.format_name());
                *rejected = self.reject_file(&path, rejected.name, end)?;
            }
        }
        // These could not be read, and so not be truncated.
        for &StoredSegment { name, .. } in
            segments.iter().filter(|segment| segment.end_position > end)
        {
            let rejected = self.reject_file(&self.build_path(name), name, end)?;
            state.quarantined.retain(|other| *other != rejected);
            state.quarantined.push(rejected);
        }
        segments.retain(|segment| segment.end_position <= end);
        self.disk.sync_directory(&self.directory)?;
        self.update_coverage(state);
        // The replica computes the later positions again, and may diverge in them.
        state.confirmation.confirmed_end =
            state.confirmation.confirmed_end.min(state.get_stored_end());
        self.store_confirmation(state);
        Ok(())
    }

    /// Renames the file at `path`, whose positions from `end_position` on are not valid.
    fn reject_file(
        &self,
        path: &Path,
        name: SegmentName,
        end_position: Position,
    ) -> io::Result<QuarantinedSegment> {
        let rejected = QuarantinedSegment { name, end_position, is_rejected: true };
        let outcome = self.disk.rename_file(path, &self.directory.join(rejected.format_name()));
        outcome.or_else(ignore_missing_file).map(|()| rejected)
    }

    fn remove_segment(&self, name: SegmentName) -> io::Result<()> {
        self.disk.remove_file(&self.build_path(name)).or_else(ignore_missing_file)
    }

    fn remove_unused_segments(&self, segments: Vec<StoredSegment>) {
        for StoredSegment { name, .. } in segments {
            if let Err(error) = self.remove_segment(name) {
                tracing::error!(file = name.format_name(), %error, "cannot remove statements");
            }
        }
    }

    /// Returns the file if the device has its footer and all its blocks intact.
    pub fn verify_segment(&self, name: SegmentName) -> io::Result<SegmentFile> {
        let file = self.open_file(name)?;
        file.evict_range(0, file.get_length()?)?;
        let file = SegmentFile::open(file, self.cluster_id, name.first_position)?;
        file.verify_blocks().map(|()| file)
    }

    /// Returns the `file_id` of one of `segments` that counts as an intact replacement for one of `redundant` or
    /// for a part of `missing_gaps`, but cannot be read. A start forgets which segments are damaged.
    fn find_unreadable_replacement(
        &self,
        segments: &[StoredSegment],
        redundant: &[StoredSegment],
        missing_gaps: &[Range<Position>],
    ) -> Option<u64> {
        let mut ranges = missing_gaps.to_vec();
        ranges.extend(redundant.iter().map(|other| other.name.first_position..other.end_position));
        let mut replacements = segments.iter().filter(|segment| {
            segment.state == FileState::Intact
                && ranges.iter().any(|range| segment.overlaps_positions(range))
        });
        replacements.find_map(|segment| {
            let error = self.verify_segment(segment.name).err()?;
            tracing::error!(file = segment.name.format_name(), %error, "cannot read statements");
            Some(segment.file_id)
        })
    }

    fn update_coverage(&self, state: &mut CatalogState) {
        let redundant = loop {
            let mut segments = Vec::clone(&state.segments);
            let (coverage, redundant) = Coverage::extract_redundant_segments(&mut segments);
            let Some(file_id) =
                self.find_unreadable_replacement(&segments, &redundant, &state.missing_ranges.gaps)
            else {
                (state.segments, state.coverage) = (Arc::new(segments), coverage);
                break redundant;
            };
            state.find_segment(file_id).expect("the segment is listed").state = FileState::Damaged;
        };
        self.store_missing_ranges(state);
        self.publish_gap_status(state);
        self.remove_unused_segments(redundant);
        self.remove_replaced_quarantined_files(state);
    }

    fn remove_replaced_quarantined_files(&self, state: &mut CatalogState) {
        // The coverage of an unchecked segment is an upper bound.
        if state.has_unchecked_segment() {
            return;
        }
        for segment in state.quarantined.extract_if(.., |segment| {
            segment.end_position <= state.confirmation.trimmed_end
                || state.coverage.covers_segment(segment.name, segment.end_position)
        }) {
            let file = segment.format_name();
            if let Err(error) =
                self.disk.remove_file(&self.directory.join(&file)).or_else(ignore_missing_file)
            {
                tracing::error!(file, %error, "cannot remove statements");
            }
        }
    }

    /// Removes the oldest full segment and its deltas, unless it is the last, while all segments take
    /// more than `bytes_max`.
    fn trim_segments(&self, state: &mut CatalogState) {
        while state.segments.iter().map(|segment| segment.file_bytes).sum::<u64>() > self.bytes_max
            && let Some(index) =
                state.segments.iter().skip(1).position(|segment| segment.name.is_full)
        {
            let removed = Arc::make_mut(&mut state.segments).drain(..=index).collect();
            let earliest_position = state.segments[0].name.first_position;
            tracing::info!(%earliest_position, "removing the oldest statements");
            state.confirmation.trimmed_end = state.confirmation.trimmed_end.max(earliest_position);
            self.remove_unused_segments(removed);
            self.update_coverage(state);
        }
    }

    /// Writes the confirmation, unless it differs from the file only in positions that no segment has.
    fn store_confirmation(&self, state: &mut CatalogState) {
        let current = state.confirmation;
        let is_stored = state.stored_confirmation.is_some_and(|stored| {
            stored == Confirmation { confirmed_end: stored.confirmed_end, ..current }
                && (current.confirmed_end.min(state.get_stored_end())..=current.confirmed_end)
                    .contains(&stored.confirmed_end)
        });
        if !is_stored {
            match current.write_file(&*self.disk, &self.directory, self.cluster_id) {
                Ok(()) => state.stored_confirmation = Some(current),
                Err(error) => {
                    tracing::error!(%error, "cannot store the confirmed position of the statements")
                }
            }
        }
    }
}

fn ignore_missing_file(error: io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
