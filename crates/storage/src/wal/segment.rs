//! The names and headers of segment files.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;
use lanecast_protocol::ClusterId;

use super::error::{IoContext, WalError};
use crate::disk::{
    AlignedBuffer, DirectoryLock, Disk, DiskFile, OpenMode, SECTOR_BYTES, write_file_atomically,
};
use crate::{DataDirectory, NodeIdentity};

const MAGIC: &[u8; 8] = b"LANE-WAL";
const FORMAT_VERSION: u32 = 1;

/// The offset of a segment's first group.
pub(super) const SEGMENT_HEADER_BYTES: u64 = SECTOR_BYTES as u64;

/// An open segment file.
pub(super) struct Segment {
    pub sequence: u64,
    pub path: PathBuf,
    pub file: Box<dyn DiskFile>,
}

impl Segment {
    pub fn get_length(&self) -> Result<u64, WalError> {
        self.file.get_length().add_context("read the length of", &self.path)
    }

    pub fn build_damage_error(&self, offset: u64, reason: impl ToString) -> WalError {
        WalError::Damaged { path: self.path.clone(), offset, reason: reason.to_string() }
    }
}

/// The `wal` subdirectory of a data directory.
pub(super) struct SegmentDirectory {
    pub disk: Arc<dyn Disk>,
    pub directory_id: u64,
    identity: NodeIdentity,
    path: PathBuf,
}

impl SegmentDirectory {
    pub fn new(directory: &DataDirectory) -> SegmentDirectory {
        SegmentDirectory {
            disk: Arc::clone(&directory.disk),
            directory_id: directory.directory_id,
            identity: directory.identity,
            path: directory.get_path().join(super::DIRECTORY_NAME),
        }
    }

    /// Creates the directory and segment 0.
    pub fn initialize(&self) -> Result<(), WalError> {
        self.disk.create_directory(&self.path).add_context("create", &self.path)?;
        self.create_segment(0).map(drop)
    }

    pub fn lock(&self) -> Result<DirectoryLock, WalError> {
        match self.disk.lock_directory(&self.path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(WalError::Locked { path: self.path.clone() })
            }
            result => result.add_context("lock", &self.path),
        }
    }

    pub fn get_index_path(&self, sequence: u64) -> PathBuf {
        self.get_segment_path(sequence).with_extension("index")
    }

    /// Returns the highest sequence number among the segment files.
    pub fn find_last_sequence(&self) -> Result<Option<u64>, WalError> {
        let names = self.disk.list_directory(&self.path).add_context("list", &self.path)?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(".wal")?.parse().ok()).max())
    }

    /// Durably creates a segment without groups, and opens it for appending.
    pub fn create_segment(&self, sequence: u64) -> Result<Segment, WalError> {
        let path = self.get_segment_path(sequence);
        write_file_atomically(&*self.disk, &path, &self.encode_header(sequence))
            .add_context("create", &path)?;
        self.open_segment(sequence, OpenMode::Append)
    }

    pub fn open_segment(&self, sequence: u64, mode: OpenMode) -> Result<Segment, WalError> {
        let path = self.get_segment_path(sequence);
        let file = self.disk.open_file(&path, mode).add_context("open", &path)?;
        Ok(Segment { sequence, path, file })
    }

    pub fn allocate_buffer(&self, byte_count: usize) -> Result<AlignedBuffer, WalError> {
        AlignedBuffer::allocate(byte_count).add_context("allocate a buffer for", &self.path)
    }

    /// Checks by its `header` that `segment` was created in this directory under its present name.
    pub fn check_header(&self, segment: &Segment, header: &[u8]) -> Result<(), WalError> {
        let (fields, checksum) = header.split_last_chunk().expect("the header has a checksum");
        let is_intact = crc32_iscsi(fields) == u32::from_le_bytes(*checksum);
        let Some(mut fields) = fields.strip_prefix(MAGIC).filter(|_| is_intact) else {
            return Err(segment.build_damage_error(0, "the segment header has a wrong checksum"));
        };

        let NodeIdentity { cluster_id, node_id, .. } = self.identity;
        check_field(segment, "format_version", FORMAT_VERSION, fields.get_u32_le())?;
        check_field(segment, "cluster_id", cluster_id, ClusterId(fields.get_u128().to_be_bytes()))?;
        check_field(segment, "node_id", node_id.0, fields.get_u16_le())?;
        let [expected, actual] =
            [self.directory_id, fields.get_u64_le()].map(|id| format!("{id:016x}"));
        check_field(segment, "directory_id", expected, actual)?;
        check_field(segment, "sequence", segment.sequence, fields.get_u64_le())
    }

    fn get_segment_path(&self, sequence: u64) -> PathBuf {
        self.path.join(format!("{sequence:012}.wal"))
    }

    fn encode_header(&self, sequence: u64) -> Vec<u8> {
        let mut header = MAGIC.to_vec();
        header.put_u32_le(FORMAT_VERSION);
        header.put_slice(&self.identity.cluster_id.0);
        header.put_u16_le(self.identity.node_id.0);
        header.put_u64_le(self.directory_id);
        header.put_u64_le(sequence);
        header.resize(SECTOR_BYTES - size_of::<u32>(), 0);
        header.put_u32_le(crc32_iscsi(&header));
        header
    }
}

fn check_field<T: PartialEq + ToString>(
    segment: &Segment,
    field: &'static str,
    expected: T,
    actual: T,
) -> Result<(), WalError> {
    if actual == expected {
        return Ok(());
    }
    let (expected, actual) = (expected.to_string(), actual.to_string());
    Err(WalError::ForeignSegment { path: segment.path.clone(), field, expected, actual })
}
