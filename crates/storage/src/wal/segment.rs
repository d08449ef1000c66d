//! The names and headers of segment files.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;
use lanecast_protocol::ClusterId;

use super::error::{IoContext, WalError};
use crate::disk::{
    AlignedBuffer, DirectoryLock, Disk, DiskFile, OpenMode, SECTOR_BYTES, is_media_error,
    write_file_atomically,
};
use crate::{DataDirectory, NodeIdentity};

const MAGIC: &[u8; 8] = b"LANE-WAL";
/// Version 3 is the same, but has no ID policy; version 2 also no time, and version 1 no compressed batch.
pub(super) const FORMAT_VERSION: u32 = 4;
/// The version of the segments from the first record of a fragment on. Release 0.4.0 reads a log until then.
pub(super) const FRAGMENT_FORMAT_VERSION: u32 = 5;
const UNCHECKED_READ_BYTES_MAX: u32 = 256 << 10;

/// The offset of a segment's first group.
pub(super) const SEGMENT_HEADER_BYTES: u64 = SECTOR_BYTES as u64;

/// The files that a segment can have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FileKind {
    Groups,
    Index,
    Packed,
    /// A checkpoint that ends in the segment, to which the log can be trimmed.
    TrimPoint,
    DamageMarker,
}

impl FileKind {
    const ALL: [FileKind; 5] = [
        FileKind::Groups,
        FileKind::Index,
        FileKind::Packed,
        FileKind::TrimPoint,
        FileKind::DamageMarker,
    ];

    fn get_extension(self) -> &'static str {
        ["wal", "index", "pack", "checkpoint", "damaged"][self as usize]
    }
}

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

    /// Reads a range, which is damage if it extends past the end of the file.
    pub fn read_range(&self, offset: u64, byte_count: u32) -> Result<Vec<u8>, WalError> {
        // A length from a damaged file must not cause a large allocation.
        if byte_count > UNCHECKED_READ_BYTES_MAX && u64::from(byte_count) > self.get_length()? {
            let reason = format!("the file lacks byte_count={byte_count} here");
            return Err(self.build_damage_error(offset, reason));
        }
        let mut bytes = vec![0; byte_count as usize];
        self.read_bytes(&mut bytes, offset).map(|()| bytes)
    }

    /// Fills `buffer`. It is damage if the file ends earlier, or if the device has lost the data.
    pub fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> Result<(), WalError> {
        match self.file.read_at(buffer, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof || is_media_error(&error) => {
                let reason = format!("cannot read byte_count={}: {error}", buffer.len());
                Err(self.build_damage_error(offset, reason))
            }
            result => result.add_context("read", &self.path),
        }
    }

    /// Reads a range whose CRC-32C must be `checksum`.
    pub fn read_checked_range(
        &self,
        offset: u64,
        byte_count: u32,
        checksum: u32,
    ) -> Result<Vec<u8>, WalError> {
        let bytes = self.read_range(offset, byte_count)?;
        if crc32_iscsi(&bytes) != checksum {
            return Err(self.build_damage_error(offset, "the block has a wrong checksum"));
        }
        Ok(bytes)
    }

    pub fn build_damage_error(&self, offset: u64, reason: impl ToString) -> WalError {
        WalError::Damaged { path: self.path.clone(), offset, reason: reason.to_string() }
    }
}

/// The `wal` subdirectory of a data directory.
pub(super) struct SegmentDirectory {
    pub disk: Arc<dyn Disk>,
    pub directory_id: u64,
    pub path: PathBuf,
    identity: NodeIdentity,
    /// Each read of entries holds it for reading.
    removal_lock: RwLock<()>,
    repair_lock: Mutex<()>,
}

impl SegmentDirectory {
    pub fn new(directory: &DataDirectory) -> SegmentDirectory {
        SegmentDirectory {
            disk: Arc::clone(&directory.disk),
            directory_id: directory.directory_id,
            identity: directory.identity,
            path: directory.get_path().join(super::DIRECTORY_NAME),
            removal_lock: RwLock::default(),
            repair_lock: Mutex::default(),
        }
    }

    /// Creates the directory and segment 0.
    pub fn initialize(&self) -> Result<(), WalError> {
        self.disk.create_directory(&self.path).add_context("create", &self.path)?;
        self.create_segment(0, FORMAT_VERSION).map(drop)
    }

    pub fn lock(&self) -> Result<DirectoryLock, WalError> {
        match self.disk.lock_directory(&self.path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(WalError::Locked { path: self.path.clone() })
            }
            result => result.add_context("lock", &self.path),
        }
    }

    pub fn get_file_path(&self, sequence: u64, kind: FileKind) -> PathBuf {
        self.path.join(format!("{sequence:012}.{}", kind.get_extension()))
    }

    pub fn list_files(&self) -> Result<BTreeSet<(u64, FileKind)>, WalError> {
        let names = self.disk.list_directory(&self.path).add_context("list", &self.path)?;
        let parse_name = |name: &String| {
            let (sequence, extension) = name.split_once('.')?;
            let kind = FileKind::ALL.into_iter().find(|kind| kind.get_extension() == extension)?;
            Some((sequence.parse().ok()?, kind))
        };
        Ok(names.iter().filter_map(parse_name).collect())
    }

    /// Makes the creates, renames and removals in the directory durable.
    pub fn sync_names(&self) -> Result<(), WalError> {
        self.disk.sync_directory(&self.path).add_context("sync", &self.path)
    }

    /// Removes a file if it exists.
    pub fn remove_file(&self, sequence: u64, kind: FileKind) -> Result<(), WalError> {
        let path = self.get_file_path(sequence, kind);
        match self.disk.remove_file_gradually(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", &path),
        }
    }

    /// Keeps [`SegmentDirectory::wait_for_readers`] from returning while the guard exists.
    pub fn defer_removals(&self) -> RwLockReadGuard<'_, ()> {
        self.removal_lock.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for the reads that may still use outdated locations.
    pub fn wait_for_readers(&self) {
        drop(self.removal_lock.write());
    }

    /// Keeps two threads from rebuilding the same file.
    pub fn lock_repair(&self) -> MutexGuard<'_, ()> {
        self.repair_lock.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Durably creates a segment without groups, and opens it for appending.
    pub fn create_segment(&self, sequence: u64, format_version: u32) -> Result<Segment, WalError> {
        let path = self.get_file_path(sequence, FileKind::Groups);
        write_file_atomically(
            &*self.disk,
            &path,
            &self.encode_versioned_header(sequence, format_version),
        )
        .add_context("create", &path)?;
        self.open_segment(sequence, OpenMode::Append)
    }

    pub fn open_segment(&self, sequence: u64, mode: OpenMode) -> Result<Segment, WalError> {
        let path = self.get_file_path(sequence, FileKind::Groups);
        let file = self.disk.open_file(&path, mode).add_context("open", &path)?;
        Ok(Segment { sequence, path, file })
    }

    pub fn allocate_buffer(&self, byte_count: usize) -> Result<AlignedBuffer, WalError> {
        AlignedBuffer::allocate(byte_count).add_context("allocate a buffer for", &self.path)
    }

    /// Checks by its `header` that `segment` was created in this directory under its present name.
    /// Returns its format version.
    pub fn check_header(&self, segment: &Segment, header: &[u8]) -> Result<u32, WalError> {
        let (fields, checksum) = header.split_last_chunk().expect("the header has a checksum");
        let is_intact = crc32_iscsi(fields) == u32::from_le_bytes(*checksum);
        let Some(mut fields) = fields.strip_prefix(MAGIC).filter(|_| is_intact) else {
            return Err(segment.build_damage_error(0, "the segment header has a wrong checksum"));
        };

        let NodeIdentity { cluster_id, node_id, .. } = self.identity;
        let version = fields.get_u32_le();
        if !(1..FRAGMENT_FORMAT_VERSION).contains(&version) {
            check_field(segment, "format_version", FRAGMENT_FORMAT_VERSION, version)?;
        }
        check_field(segment, "cluster_id", cluster_id, ClusterId(fields.get_u128().to_be_bytes()))?;
        check_field(segment, "node_id", node_id.0, fields.get_u16_le())?;
        let [expected, actual] =
            [self.directory_id, fields.get_u64_le()].map(|id| format!("{id:016x}"));
        check_field(segment, "directory_id", expected, actual)?;
        check_field(segment, "sequence", segment.sequence, fields.get_u64_le()).map(|()| version)
    }

    pub fn encode_header(&self, sequence: u64) -> Vec<u8> {
        self.encode_versioned_header(sequence, FORMAT_VERSION)
    }

    fn encode_versioned_header(&self, sequence: u64, format_version: u32) -> Vec<u8> {
        let mut header = MAGIC.to_vec();
        header.put_u32_le(format_version);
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
