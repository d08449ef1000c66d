//! Sequential reading of a segment's groups, and the decision between a torn write and damage.
//!
//! The end of a file counts as torn only if an interrupted write of one group explains all of it.

use std::ops::Range;

use super::error::WalError;
use super::group::{GROUP_BYTES_MAX, GroupAddress, GroupHeader, GroupState, is_zero};
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentDirectory};
use crate::disk::{AlignedBuffer, OpenMode, SECTOR_BYTES};

/// Reads the groups of one segment in order.
pub(super) struct GroupScanner<'a> {
    segment: Segment,
    /// The length of the file, rounded down to whole sectors.
    file_length: u64,
    /// The address of the next group.
    pub format_version: u32,
    address: GroupAddress,
    buffer: &'a mut AlignedBuffer,
    /// The range of the file that `buffer` holds.
    window: Range<u64>,
}

impl<'a> GroupScanner<'a> {
    /// Syncs a segment and checks its header. Requires a `buffer` of [`GROUP_BYTES_MAX`] bytes.
    pub fn open(
        directory: &SegmentDirectory,
        sequence: u64,
        buffer: &'a mut AlignedBuffer,
    ) -> Result<GroupScanner<'a>, WalError> {
        let segment = directory.open_segment(sequence, OpenMode::Recover)?;
        let file_length = segment.get_length()? / SECTOR_BYTES as u64 * SECTOR_BYTES as u64;
        if file_length < SEGMENT_HEADER_BYTES {
            return Err(segment.build_damage_error(0, "the file is shorter than its header"));
        }
        let address = GroupAddress { directory_id: directory.directory_id, sequence, offset: 0 };
        let mut scanner =
            GroupScanner { segment, file_length, format_version: 0, address, buffer, window: 0..0 };
        let header = scanner.load_bytes(SECTOR_BYTES)?;
        scanner.format_version =
            directory.check_header(&scanner.segment, &scanner.buffer[header])?;
        scanner.address.offset = SEGMENT_HEADER_BYTES;
        Ok(scanner)
    }

    /// Returns the next intact group, or `None` if the rest of the file is empty or torn.
    pub fn read_group(&mut self) -> Result<Option<(GroupHeader, &[u8])>, WalError> {
        let remaining_bytes = (self.file_length - self.address.offset) as usize;
        if remaining_bytes == 0 {
            return Ok(None);
        }
        let sector = self.load_bytes(SECTOR_BYTES)?;
        let Some(header) = GroupHeader::decode(&self.buffer[sector], self.address) else {
            return self.check_group_without_header(remaining_bytes).map(|()| None);
        };
        let group_bytes = header.group_bytes as usize;
        if remaining_bytes < group_bytes {
            return Ok(None);
        }
        let group = self.load_bytes(group_bytes)?;
        let group = &self.buffer[group];
        match header.check_group(group) {
            GroupState::Intact => {
                self.address.offset += group_bytes as u64;
                Ok(Some((header, group)))
            }
            GroupState::Torn if remaining_bytes == group_bytes => Ok(None),
            GroupState::Torn | GroupState::Damaged => {
                Err(self.build_damage_error("the group has a wrong checksum"))
            }
        }
    }

    /// Checks that the rest of the file can be one torn group whose first sector was lost.
    fn check_group_without_header(&mut self, remaining_bytes: usize) -> Result<(), WalError> {
        let rest = self.load_bytes(remaining_bytes.min(GROUP_BYTES_MAX))?;
        let rest = &self.buffer[rest];
        if !is_zero(&rest[..SECTOR_BYTES]) {
            return Err(self.build_damage_error("the group header has a wrong checksum"));
        }
        let offsets = (self.address.offset..).step_by(SECTOR_BYTES);
        let has_later_header = rest.chunks(SECTOR_BYTES).zip(offsets).any(|(sector, offset)| {
            GroupHeader::decode(sector, GroupAddress { offset, ..self.address }).is_some()
        });
        if has_later_header || remaining_bytes > GROUP_BYTES_MAX {
            return Err(self.build_damage_error("the group header is zero, but later groups exist"));
        }
        Ok(())
    }

    /// Returns the range of `buffer` that holds the next `byte_count` bytes of the file.
    fn load_bytes(&mut self, byte_count: usize) -> Result<Range<usize>, WalError> {
        let offset = self.address.offset;
        if offset + byte_count as u64 > self.window.end {
            self.window = offset..self.file_length.min(offset + self.buffer.len() as u64);
            let buffer = &mut self.buffer[..(self.window.end - offset) as usize];
            self.segment.read_bytes(buffer, offset)?;
        }
        let start = (offset - self.window.start) as usize;
        Ok(start..start + byte_count)
    }

    fn build_damage_error(&self, reason: &str) -> WalError {
        self.segment.build_damage_error(self.address.offset, reason)
    }
}
