//! The layout that a replica's cursor, frontier and standing files share.
//!
//! ```text
//! file = magic: 8 bytes, version: u32, cluster_id: 16 bytes, field: u64..., checksum: u64
//! ```
//!
//! Integers are little-endian, and the checksum is the XXH3-64 of all bytes before it. The file is
//! replaced atomically.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use lanecast_protocol::ClusterId;
use lanecast_storage::disk::{
    Disk, check_format_version, read_file, refuse_later_format, write_file_atomically,
};
use xxhash_rust::xxh3::xxh3_64;

const FIELD_BYTES: usize = 8;
/// The longest file whose version is checked. A later release may add fields.
const VERSIONED_FIELD_COUNT_MAX: usize = 8 << 20;

pub struct FieldFile {
    disk: Arc<dyn Disk>,
    pub path: PathBuf,
    magic: [u8; 8],
    version: u32,
    header: Vec<u8>,
}

impl FieldFile {
    pub fn new(
        disk: Arc<dyn Disk>,
        path: PathBuf,
        magic: [u8; 8],
        version: u32,
        cluster_id: ClusterId,
    ) -> FieldFile {
        let header = [&magic[..], &version.to_le_bytes(), &cluster_id.0].concat();
        FieldFile { disk, path, magic, version, header }
    }

    /// Fails if a later release has written the file. A start calls it before it changes any file.
    pub fn check_version(&self) -> io::Result<()> {
        refuse_later_format(&self.path, self.read_fields(VERSIONED_FIELD_COUNT_MAX))
    }

    /// Fails if the file is missing, damaged, foreign, or longer than `field_count_max` allows.
    pub fn read_fields(&self, field_count_max: usize) -> io::Result<Vec<u64>> {
        let bytes_max = self.header.len() + (field_count_max + 1) * FIELD_BYTES;
        let bytes = read_file(&*self.disk, &self.path, bytes_max)?;
        let (content, _) = (bytes.split_last_chunk())
            .filter(|&(content, checksum)| xxh3_64(content).to_le_bytes() == *checksum)
            .ok_or_else(|| io::Error::other("the checksum does not match"))?;
        if let Some(&version) = content.strip_prefix(&self.magic).and_then(<[u8]>::first_chunk) {
            check_format_version(u32::from_le_bytes(version), self.version)?;
        }
        let body = content.strip_prefix(&self.header[..]);
        let Some((fields, [])) = body.map(<[u8]>::as_chunks::<FIELD_BYTES>) else {
            return Err(io::Error::other("expected this format version and this cluster's ID"));
        };
        Ok(fields.iter().copied().map(u64::from_le_bytes).collect())
    }

    pub fn write_fields(&self, fields: impl Iterator<Item = u64>) -> io::Result<()> {
        let mut bytes = self.header.clone();
        bytes.extend(fields.flat_map(u64::to_le_bytes));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        write_file_atomically(&*self.disk, &self.path, &bytes)
    }

    /// Logs why the file is ignored, unless it is missing.
    pub fn log_read_error(&self, error: &io::Error) {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = %self.path.display(), %error, "ignored a file of the replica");
        }
    }
}
