//! The file that records the generation of a data directory: the format version and the record
//! in the postcard format, and then their CRC-32C.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use lanecast_protocol::Generation;
use serde::{Deserialize, Serialize};

use crate::DataDirectoryError;
use crate::disk::{Disk, is_media_error, read_file, write_file_atomically};

pub(crate) const FILE_NAME: &str = "generation";
const FORMAT_VERSION: u32 = 1;
const FILE_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationRecord {
    /// Random, drawn at the node's first start. Block-level copies of an unused directory differ by it.
    pub nonce: u64,
    /// `None` until the node knows it.
    pub generation: Option<Generation>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredGeneration {
    Intact(GenerationRecord),
    Damaged,
    Missing,
}

#[derive(Clone, Debug)]
pub struct GenerationFile {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl GenerationFile {
    pub fn new(disk: Arc<dyn Disk>, data_directory: &Path) -> GenerationFile {
        GenerationFile { disk, path: data_directory.join(FILE_NAME) }
    }

    pub fn load_generation(&self) -> Result<StoredGeneration, DataDirectoryError> {
        let path = self.path.clone();
        let bytes = match read_file(&*self.disk, &path, FILE_BYTES_MAX) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(StoredGeneration::Missing);
            }
            Err(error) if is_media_error(&error) => return Ok(StoredGeneration::Damaged),
            Err(error) => return Err(DataDirectoryError::Io { path, error }),
        };
        let body = (bytes.split_last_chunk())
            .filter(|(body, checksum)| crc32_iscsi(body).to_le_bytes() == **checksum);
        match body.and_then(|(body, _)| postcard::take_from_bytes::<u32>(body).ok()) {
            Some((FORMAT_VERSION, fields)) => Ok(postcard::from_bytes(fields)
                .map_or(StoredGeneration::Damaged, StoredGeneration::Intact)),
            Some((actual, _)) => Err(DataDirectoryError::UnsupportedVersion { path, actual }),
            None => Ok(StoredGeneration::Damaged),
        }
    }

    pub fn store_generation(&self, record: &GenerationRecord) -> Result<(), DataDirectoryError> {
        let mut bytes =
            postcard::to_vec(&(FORMAT_VERSION, record)).expect("a record is serializable");
        bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
        write_file_atomically(&*self.disk, &self.path, &bytes)
            .map_err(|error| DataDirectoryError::Io { path: self.path.clone(), error })
    }
}
