//! Group commit and the roll-over to a new segment.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use lanecast_protocol::{LaneId, LogIndex, WalRecord};

use super::error::{IoContext, WalError};
use super::group::{GROUP_BYTES_MAX, GROUP_HEADER_BYTES, GroupAddress, GroupBuffer};
use super::locations::{LocationIndex, check_continuity};
use super::reader::WalReader;
use super::record::EntryLocation;
use super::recovery::{OpenSegment, recover_log};
use super::segment::{Segment, SegmentDirectory};
use crate::DataDirectory;
use crate::disk::DirectoryLock;

/// Keeps offsets within a segment in 32 bits.
const SEGMENT_BYTES_MAX: u64 = 1 << 30;

/// Settings that do not affect the format: a log can be reopened with other values.
#[derive(Clone, Copy, Debug)]
pub struct WalOptions {
    /// A segment is sealed by the group that reaches this size. At most 1 GiB.
    pub segment_bytes: u64,
    /// A segment is also sealed at this many stored entries, each of which takes 16 bytes of memory.
    pub segment_entry_count: usize,
    /// Prepares the next segment on another thread. Turn it off for deterministic simulation.
    pub use_background_thread: bool,
}

impl Default for WalOptions {
    fn default() -> WalOptions {
        WalOptions {
            segment_bytes: 256 << 20,
            segment_entry_count: 128 << 10,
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
    next_segment: Option<NextSegment>,
    pending_records: VecDeque<WalRecord>,
    /// The last index of each lane written since opening, including the group under construction.
    last_indexes: BTreeMap<LaneId, LogIndex>,
    group: GroupBuffer,
    group_locations: Vec<EntryLocation>,
    /// The first error. After a failed write or sync, the state of the file is unknown.
    failure: Option<String>,
    _lock: DirectoryLock,
}

impl Wal {
    /// Passes every record of the log to `on_record`, in order. Each is durable when it is passed.
    /// After an error, the caller must discard the records that it received.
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
        let locations = Arc::new(LocationIndex::default());
        let open = recover_log(&directory, &locations, on_record)?;
        let group = GroupBuffer::new(directory.allocate_buffer(GROUP_BYTES_MAX)?);
        let wal = Wal {
            options,
            directory: Arc::clone(&directory),
            locations: Arc::clone(&locations),
            open,
            next_segment: None,
            pending_records: VecDeque::new(),
            last_indexes: BTreeMap::new(),
            group,
            group_locations: Vec::new(),
            failure: None,
            _lock: lock,
        };
        Ok((wal, WalReader { directory, locations }))
    }

    /// Queues `record` for the next [`Wal::sync`], without copying its batch. The caller limits
    /// how much it queues.
    pub fn append(&mut self, record: WalRecord) {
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
        self.fill_group()?;
        if self.next_segment.is_none() && self.has_reached_fraction(2) {
            self.next_segment = Some(self.prepare_segment()?);
        }
        let is_full = self.has_reached_fraction(1);
        let successor = self.next_segment.take_if(|_| is_full);
        let successor = successor.map(NextSegment::wait_until_ready).transpose()?;

        let Segment { sequence, ref path, ref file } = self.open.segment;
        let offset = self.open.end_offset;
        let address = GroupAddress { directory_id: self.directory.directory_id, sequence, offset };
        let group = self.group.finish_group(address, successor.is_some());
        file.write_at(group, offset).add_context("write", path)?;
        file.sync().add_context("sync", path)?;
        self.open.end_offset += group.len() as u64;
        self.locations.insert_entries(sequence, &self.group_locations);

        if let Some(segment) = successor {
            self.open = OpenSegment::new(segment);
        }
        Ok(())
    }

    /// Moves as many pending records as fit into the group buffer.
    fn fill_group(&mut self) -> Result<(), WalError> {
        self.group_locations.clear();
        while let Some(record) = self.pending_records.front() {
            let offset = self.open.end_offset + self.group.get_length() as u64;
            let Some(record_bytes) = self.open.codec.encode_record(record, &mut self.group) else {
                assert!(self.group.get_length() > GROUP_HEADER_BYTES, "{record:?} exceeds a group");
                break;
            };
            if let Some(location) = EntryLocation::new(record, offset, record_bytes) {
                let EntryLocation { lane, index, .. } = location;
                let last_index = (self.last_indexes.insert(lane, index))
                    .unwrap_or_else(|| self.locations.get_last_index(lane));
                check_continuity(lane, index, last_index)?;
                self.open.run_count += usize::from(location.stored_bytes.is_some());
                self.group_locations.push(location);
            }
            self.pending_records.pop_front();
        }
        Ok(())
    }

    /// Returns whether the open segment, with the buffered group, is at `1 / divisor` of a limit.
    fn has_reached_fraction(&self, divisor: u8) -> bool {
        let segment_bytes = self.open.end_offset + self.group.get_length() as u64;
        segment_bytes >= self.options.segment_bytes / u64::from(divisor)
            || self.open.run_count >= self.options.segment_entry_count / usize::from(divisor)
    }

    /// Starts to write the previous segment's index file and to create the next segment.
    fn prepare_segment(&self) -> Result<NextSegment, WalError> {
        let (directory, locations) = (Arc::clone(&self.directory), Arc::clone(&self.locations));
        let sequence = self.open.segment.sequence;
        let prepare = move || {
            if let Some(previous) = sequence.checked_sub(1) {
                locations.evict_runs(&directory, previous)?;
            }
            directory.create_segment(sequence + 1)
        };
        if !self.options.use_background_thread {
            return prepare().map(NextSegment::Ready);
        }
        (thread::Builder::new().name("wal-segment".to_owned()).spawn(prepare))
            .map(NextSegment::Preparing)
            .add_context("start a thread for", &self.open.segment.path)
    }
}

impl Drop for Wal {
    fn drop(&mut self) {
        // The thread must end before the lock is released. Its segment is unused, so its error is too.
        if let Some(next_segment) = self.next_segment.take() {
            let _ = next_segment.wait_until_ready();
        }
    }
}
