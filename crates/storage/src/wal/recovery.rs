//! Replay at start-up, and the decision between a torn write and damage.
//!
//! A segment is synced before it is read, so every replayed record is durable. Recovery removes
//! bytes only if an interrupted write of one final group explains all of them.

use std::io::{self, BufReader, Read};

use lanecast_protocol::WalRecord;

use super::error::{IoContext, WalError};
use super::group::{
    GROUP_BYTES_MAX, GROUP_HEADER_BYTES, GroupAddress, GroupHeader, GroupState, is_zero,
};
use super::locations::{LocationIndex, check_continuity};
use super::record::{EntryLocation, RecordCodec};
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentDirectory};
use crate::disk::{DiskFile, OpenMode, SECTOR_BYTES};

const READ_BUFFER_BYTES: usize = 64 << 10;

/// The segment in which the log continues.
pub(super) struct OpenSegment {
    pub segment: Segment,
    /// The offset of the next group.
    pub end_offset: u64,
    /// The number of stored entries, each of which has a run in memory.
    pub run_count: usize,
    pub codec: RecordCodec,
}

impl OpenSegment {
    /// Positions the writer before the first group of `segment`.
    pub fn new(segment: Segment) -> OpenSegment {
        let codec = RecordCodec::default();
        OpenSegment { segment, end_offset: SEGMENT_HEADER_BYTES, run_count: 0, codec }
    }
}

/// Passes every record to `on_record`, fills `locations`, and durably removes a torn last group.
pub(super) fn recover_log(
    directory: &SegmentDirectory,
    locations: &LocationIndex,
    on_record: &mut dyn FnMut(WalRecord),
) -> Result<OpenSegment, WalError> {
    let mut sequence = 0;
    loop {
        let segment = directory.open_segment(sequence, OpenMode::Recover)?;
        directory.check_header(&segment)?;
        let mut scanner = GroupScanner::new(&segment, directory.directory_id)?;
        let mut log = OpenSegment::new(directory.open_segment(sequence, OpenMode::Append)?);
        let mut is_sealed = false;
        while !is_sealed && let Some(header) = scanner.read_group()? {
            replay_group(&mut log, header, &scanner.group, locations, on_record)?;
            is_sealed = header.seals_segment;
        }
        if !is_sealed {
            check_no_later_segment(directory, &log)?;
            truncate_torn_group(&log)?;
            return Ok(log);
        }
        locations.evict_runs(directory, sequence)?;
        sequence += 1;
    }
}

fn replay_group(
    log: &mut OpenSegment,
    header: GroupHeader,
    group: &[u8],
    locations: &LocationIndex,
    on_record: &mut dyn FnMut(WalRecord),
) -> Result<(), WalError> {
    let mut rest = &group[GROUP_HEADER_BYTES..][..header.record_bytes as usize];
    let mut offset = log.end_offset + GROUP_HEADER_BYTES as u64;
    while !rest.is_empty() {
        let (record, record_bytes) = (log.codec.decode_record(rest))
            .map_err(|error| log.segment.build_damage_error(offset, error))?;
        if let Some(location) = EntryLocation::new(&record, offset, record_bytes) {
            check_continuity(
                location.lane,
                location.index,
                locations.get_last_index(location.lane),
            )
            .map_err(|error| log.segment.build_damage_error(offset, error))?;
            locations.insert_entries(log.segment.sequence, &[location]);
            log.run_count += usize::from(location.stored_bytes.is_some());
        }
        on_record(record);
        rest = &rest[record_bytes..];
        offset += record_bytes as u64;
    }
    log.end_offset += u64::from(header.group_bytes);
    Ok(())
}

/// After an unsealed segment there is at most one more, created in advance and without groups.
fn check_no_later_segment(directory: &SegmentDirectory, log: &OpenSegment) -> Result<(), WalError> {
    let sequence = log.segment.sequence;
    let Some(last) = directory.find_last_sequence()?.filter(|&last| last > sequence) else {
        return Ok(());
    };
    let last_segment = directory.open_segment(last, OpenMode::Read)?;
    if last == sequence + 1 && last_segment.get_length()? <= SEGMENT_HEADER_BYTES {
        return Ok(());
    }
    let path = last_segment.path.display();
    let reason = format!("the group is incomplete, but the log continues in {path}");
    Err(log.segment.build_damage_error(log.end_offset, reason))
}

/// The sync precedes any new write, so no sector of the torn group can join a later group.
fn truncate_torn_group(log: &OpenSegment) -> Result<(), WalError> {
    let OpenSegment { segment, end_offset, .. } = log;
    let torn_bytes = segment.get_length()? - end_offset;
    if torn_bytes > 0 {
        let path = &segment.path;
        tracing::info!(path = %path.display(), end_offset, torn_bytes, "discarding a torn group");
        segment.file.set_length(*end_offset).add_context("truncate", path)?;
        segment.file.sync().add_context("sync", path)?;
    }
    Ok(())
}

/// Reads the groups of one segment in order.
struct GroupScanner<'a> {
    segment: &'a Segment,
    reader: BufReader<FileCursor<'a>>,
    file_length: u64,
    /// The address of the next group.
    address: GroupAddress,
    /// The bytes of the last group read.
    group: Vec<u8>,
}

impl<'a> GroupScanner<'a> {
    fn new(segment: &'a Segment, directory_id: u64) -> Result<GroupScanner<'a>, WalError> {
        let (offset, file_length) = (SEGMENT_HEADER_BYTES, segment.get_length()?);
        let cursor = FileCursor { file: &*segment.file, offset, file_length };
        Ok(GroupScanner {
            segment,
            reader: BufReader::with_capacity(READ_BUFFER_BYTES, cursor),
            file_length,
            address: GroupAddress { directory_id, sequence: segment.sequence, offset },
            group: Vec::new(),
        })
    }

    /// Returns the next intact group's header, or `None` if the rest of the file is empty or torn.
    fn read_group(&mut self) -> Result<Option<GroupHeader>, WalError> {
        let remaining_bytes = (self.file_length - self.address.offset) as usize;
        if remaining_bytes < SECTOR_BYTES {
            return Ok(None);
        }
        self.read_group_bytes(0, SECTOR_BYTES)?;
        let Some(header) = GroupHeader::decode(&self.group, self.address) else {
            return self.check_group_without_header(remaining_bytes).map(|()| None);
        };
        let group_bytes = header.group_bytes as usize;
        if remaining_bytes < group_bytes {
            return Ok(None);
        }
        self.read_group_bytes(SECTOR_BYTES, group_bytes)?;
        match header.check_group(&self.group[..group_bytes]) {
            GroupState::Intact => {
                self.address.offset += group_bytes as u64;
                Ok(Some(header))
            }
            GroupState::Torn if remaining_bytes == group_bytes => Ok(None),
            GroupState::Torn | GroupState::Damaged => {
                Err(self.build_damage_error("the group has a wrong checksum"))
            }
        }
    }

    /// Checks that the rest of the file can be one torn group whose first sector was lost.
    fn check_group_without_header(&mut self, remaining_bytes: usize) -> Result<(), WalError> {
        if !is_zero(&self.group[..SECTOR_BYTES]) {
            return Err(self.build_damage_error("the group header has a wrong checksum"));
        }
        let has_later_group = remaining_bytes > GROUP_BYTES_MAX || {
            self.read_group_bytes(SECTOR_BYTES, remaining_bytes)?;
            let offsets = (self.address.offset..).step_by(SECTOR_BYTES);
            let mut sectors = self.group[..remaining_bytes].chunks(SECTOR_BYTES).zip(offsets);
            sectors.any(|(sector, offset)| {
                GroupHeader::decode(sector, GroupAddress { offset, ..self.address }).is_some()
            })
        };
        if has_later_group {
            return Err(self.build_damage_error("the group header is zero, but later groups exist"));
        }
        Ok(())
    }

    /// Reads the next bytes of the file into `group[start..end]`.
    fn read_group_bytes(&mut self, start: usize, end: usize) -> Result<(), WalError> {
        self.group.resize(self.group.len().max(end), 0);
        self.reader.read_exact(&mut self.group[start..end]).add_context("read", &self.segment.path)
    }

    fn build_damage_error(&self, reason: &str) -> WalError {
        self.segment.build_damage_error(self.address.offset, reason)
    }
}

struct FileCursor<'a> {
    file: &'a dyn DiskFile,
    offset: u64,
    file_length: u64,
}

impl Read for FileCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = buffer.len().min((self.file_length - self.offset) as usize);
        self.file.read_at(&mut buffer[..byte_count], self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}
