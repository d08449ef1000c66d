//! Group commit and the roll-over to a new segment.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use lanecast_protocol::{LaneId, LogIndex, WalRecord};

use super::error::{IoContext, WalError};
use super::group::{GROUP_BYTES_MAX, GROUP_HEADER_BYTES, GroupAddress, GroupBuffer};
use super::locations::LocationIndex;
use super::maintainer::{WalMaintainer, is_sparse};
use super::manifest::Manifest;
use super::reader::WalReader;
use super::record::LogChange;
use super::recovery::{OpenSegment, recover_log};
use super::segment::{FORMAT_VERSION, FRAGMENT_FORMAT_VERSION, Segment, SegmentDirectory};
use crate::DataDirectory;
use crate::disk::DirectoryLock;

/// Keeps offsets within a segment in 32 bits.
const SEGMENT_BYTES_MAX: u64 = 1 << 30;
/// The size at which a mostly empty segment is sealed rises by `sparse_segment_bytes` after each
/// such number of segments, up to `SPARSE_FACTOR_MAX` times that.
const SPARSE_GROWTH_SEGMENT_COUNT: u64 = 32;
const SPARSE_FACTOR_MAX: u64 = 16;

/// Settings that do not affect the format: a log can be reopened with other values.
#[derive(Clone, Copy, Debug)]
pub struct WalOptions {
    /// A segment is sealed by the group that reaches this size. At most 1 GiB.
    pub segment_bytes: u64,
    /// A segment is also sealed at this many stored entries, each of which takes 16 bytes of memory.
    pub segment_entry_count: usize,
    /// A mostly empty segment is sealed at this size, so that it can be packed. The size rises with
    /// the length of the history, up to 16 times, which keeps the number of files down.
    pub sparse_segment_bytes: u64,
    /// Prepares the next segment on another thread. Turn it off for deterministic simulation.
    pub use_background_thread: bool,
}

impl Default for WalOptions {
    fn default() -> WalOptions {
        WalOptions {
            segment_bytes: 256 << 20,
            segment_entry_count: 128 << 10,
            sparse_segment_bytes: 1 << 20,
            use_background_thread: true,
        }
    }
}

/// The successor of the open segment. It is prepared once that one is half full, so that the
/// roll-over adds no I/O to a sync.
enum NextSegment {
    Preparing(JoinHandle<Result<Segment, WalError>>),
    Ready(Segment),
}

impl NextSegment {
    fn is_ready(&self) -> bool {
        !matches!(self, NextSegment::Preparing(thread) if !thread.is_finished())
    }

    fn wait_until_ready(self) -> Result<Segment, WalError> {
        match self {
            NextSegment::Preparing(thread) => thread.join().expect("preparing does not panic"),
            NextSegment::Ready(segment) => Ok(segment),
        }
    }
}

/// The writer of the write-ahead log. Dropping it discards the records that were not synced.
pub struct Wal {
    options: WalOptions,
    directory: Arc<SegmentDirectory>,
    locations: Arc<LocationIndex>,
    open: OpenSegment,
    /// The version of new segments, which the pending records need.
    format_version: u32,
    next_segment: Option<NextSegment>,
    pending_records: VecDeque<WalRecord>,
    /// The last index of each lane written since opening, including the group under construction.
    last_indexes: BTreeMap<LaneId, LogIndex>,
    group: GroupBuffer,
    group_changes: Vec<LogChange>,
    maintainer: Option<WalMaintainer>,
    /// The first error. After a failed write or sync, the state of the file is unknown.
    failure: Option<String>,
    _lock: DirectoryLock,
}

impl Wal {
    /// Passes the records of the log to `on_record`, in order, with the stored checkpoint in place of
    /// those that it covers. Each is durable when it is passed. After an error, the caller must
    /// discard the records that it received.
    pub fn open(
        directory: &DataDirectory,
        on_record: &mut dyn FnMut(WalRecord),
    ) -> Result<(Wal, WalReader), WalError> {
        Wal::open_with_options(directory, WalOptions::default(), on_record)
    }

    /// Does what [`Wal::open`] does, with `options`.
    pub fn open_with_options(
        directory: &DataDirectory,
        options: WalOptions,
        on_record: &mut dyn FnMut(WalRecord),
    ) -> Result<(Wal, WalReader), WalError> {
        let segment_bytes = options.segment_bytes;
        assert!(segment_bytes <= SEGMENT_BYTES_MAX, "segment_bytes={segment_bytes} exceeds 1 GiB");
        let directory = Arc::new(SegmentDirectory::new(directory));
        let lock = directory.lock()?;
        let manifest = Manifest::read(&directory)?;
        let locations = Arc::new(LocationIndex::new(&manifest));
        let reader = WalReader { directory: directory.clone(), locations: locations.clone() };
        let files = directory.list_files()?;
        let open = recover_log(&reader, &manifest, &files, on_record)?;
        let maintainer = WalMaintainer::new(directory.clone(), locations.clone(), manifest, &files);
        let group = GroupBuffer::new(directory.allocate_buffer(GROUP_BYTES_MAX)?);
        let wal = Wal {
            options,
            directory,
            locations,
            format_version: open.format_version.max(FORMAT_VERSION),
            open,
            next_segment: None,
            pending_records: VecDeque::new(),
            last_indexes: BTreeMap::new(),
            group,
            group_changes: Vec::new(),
            maintainer: Some(maintainer),
            failure: None,
            _lock: lock,
        };
        Ok((wal, reader))
    }

    /// Returns the log's maintainer, once. It must not be used after the [`Wal`] is dropped.
    pub fn take_maintainer(&mut self) -> WalMaintainer {
        self.maintainer.take().expect("the maintainer is taken only once")
    }

    /// Returns the number of records ever synced, including those that are trimmed.
    pub fn get_record_count(&self) -> u64 {
        self.locations.get_record_count()
    }

    /// Queues `record` for the next [`Wal::sync`], without copying its batch. The caller limits
    /// how much it queues.
    pub fn append(&mut self, record: WalRecord) {
        if matches!(record, WalRecord::FragmentStart(_))
            && self.format_version < FRAGMENT_FORMAT_VERSION
        {
            self.format_version = FRAGMENT_FORMAT_VERSION;
            self.discard_next_segment();
        }
        self.pending_records.push_back(record);
    }

    /// Blocks until all appended records are durable. After one error, every later call fails.
    ///
    /// A crash during the call keeps a prefix of the records: none or all, if they fit in 15 MiB.
    pub fn sync(&mut self) -> Result<(), WalError> {
        if let Some(cause) = &self.failure {
            self.pending_records.clear();
            return Err(WalError::Poisoned { cause: cause.clone() });
        }
        while !self.pending_records.is_empty() {
            self.commit_group().inspect_err(|error| self.failure = Some(error.to_string()))?;
        }
        Ok(())
    }

    fn commit_group(&mut self) -> Result<(), WalError> {
        // A segment of an earlier format is sealed by a group without records.
        let is_outdated = self.open.format_version < self.format_version;
        self.group_changes.clear();
        let record_count = if is_outdated { 0 } else { self.fill_group()? };
        let is_sparse = self.has_reached_sparse_limit();
        if self.next_segment.is_none() && (is_outdated || is_sparse || self.has_reached_fraction(2))
        {
            self.next_segment = Some(self.prepare_segment()?);
        }
        let is_full = is_outdated || self.has_reached_fraction(1);
        let successor = self.next_segment.take_if(|next| is_full || (is_sparse && next.is_ready()));
        let successor = successor.map(NextSegment::wait_until_ready).transpose()?;

        let Segment { sequence, ref path, ref file } = self.open.segment;
        let offset = self.open.end_offset;
        let address = GroupAddress { directory_id: self.directory.directory_id, sequence, offset };
        let group = self.group.finish_group(address, successor.is_some());
        file.write_at(group, offset).add_context("write", path)?;
        file.sync().add_context("sync", path)?;
        self.open.end_offset += group.len() as u64;
        self.locations.add_records(record_count, &self.group_changes);

        if let Some(segment) = successor {
            self.locations.start_segment(segment.sequence);
            self.open =
                OpenSegment { format_version: self.format_version, ..OpenSegment::new(segment) };
        }
        Ok(())
    }

    /// Moves as many pending records as fit into the group buffer, and returns their number.
    fn fill_group(&mut self) -> Result<u64, WalError> {
        let pending_count = self.pending_records.len();
        while let Some(record) = self.pending_records.front() {
            let offset = self.open.end_offset + self.group.get_length() as u64;
            let Some(record_bytes) = self.open.codec.encode_record(record, &mut self.group) else {
                assert!(self.group.get_length() > GROUP_HEADER_BYTES, "{record:?} exceeds a group");
                break;
            };
            // After the copy into the group, so that the stored checksum covers verified bytes.
            if let Some(entry) = record.as_entry()
                && !entry.has_valid_content()
            {
                return Err(WalError::CorruptEntry { lane: entry.lane, index: entry.index });
            }
            if let Some(change) = LogChange::new(record, offset, record_bytes) {
                let lane = change.get_lane();
                let last_index = (self.last_indexes.entry(lane))
                    .or_insert_with(|| self.locations.get_last_index(lane));
                *last_index = change.check_continuity(*last_index)?;
                self.open.count_change(&change);
                self.group_changes.push(change);
            } else if let WalRecord::FragmentEntry(entry) = record {
                self.open.batch_bytes += entry.batch.as_bytes().len() as u64;
            }
            self.pending_records.pop_front();
        }
        Ok((pending_count - self.pending_records.len()) as u64)
    }

    fn has_reached_sparse_limit(&self) -> bool {
        let factor =
            (1 + self.open.segment.sequence / SPARSE_GROWTH_SEGMENT_COUNT).min(SPARSE_FACTOR_MAX);
        let OpenSegment { end_offset, batch_bytes, .. } = self.open;
        end_offset / factor >= self.options.sparse_segment_bytes
            && is_sparse(end_offset, batch_bytes)
    }

    /// Returns whether the open segment, with the buffered group, is at `1 / divisor` of a limit.
    fn has_reached_fraction(&self, divisor: u8) -> bool {
        let segment_bytes = self.open.end_offset + self.group.get_length() as u64;
        segment_bytes >= self.options.segment_bytes / u64::from(divisor)
            || self.open.run_count >= self.options.segment_entry_count / usize::from(divisor)
    }

    /// Starts to create the next segment.
    fn prepare_segment(&self) -> Result<NextSegment, WalError> {
        let (directory, sequence) = (Arc::clone(&self.directory), self.open.segment.sequence);
        let format_version = self.format_version;
        let prepare = move || directory.create_segment(sequence + 1, format_version);
        if !self.options.use_background_thread {
            return prepare().map(NextSegment::Ready);
        }
        (thread::Builder::new().name("wal-segment".to_owned()).spawn(prepare))
            .map(NextSegment::Preparing)
            .add_context("start a thread for", &self.open.segment.path)
    }

    /// Waits for the thread that prepares the next segment. That segment is unused, so its error is too.
    fn discard_next_segment(&mut self) {
        if let Some(next_segment) = self.next_segment.take() {
            let _ = next_segment.wait_until_ready();
        }
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        // The thread must end before the lock is released.
        self.discard_next_segment();
    }
}
