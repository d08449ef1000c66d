//! The files that record the generation and the epochs of a data directory. Each has the
//! format version and its record in the postcard format, and then their CRC-32C.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use lanecast_protocol::{Generation, Restore};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::DataDirectoryError;
use crate::disk::{Disk, is_media_error, read_file, write_file_atomically};

pub(crate) const FILE_NAME: &str = "generation";
pub(crate) const EPOCHS_FILE_NAME: &str = "epochs";
pub(crate) const STATE_MACHINE_FILE_NAME: &str = "state-machine";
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
        Ok(self.load_record(&self.path)?.map_or_else(|state| state, StoredGeneration::Intact))
    }

    pub fn store_generation(&self, record: &GenerationRecord) -> Result<(), DataDirectoryError> {
        self.store_record(&self.path, record)
    }

    /// Returns the name of the state machine that gives the results of this directory's order, or `None` if
    /// its file is missing or damaged.
    pub fn load_state_machine(&self) -> Result<Option<String>, DataDirectoryError> {
        Ok(self.load_record(&self.path.with_file_name(STATE_MACHINE_FILE_NAME))?.ok())
    }

    /// Returns whether the file of [`GenerationFile::load_state_machine`] exists, even if it is damaged.
    pub fn has_state_machine_file(&self) -> bool {
        let path = self.path.with_file_name(STATE_MACHINE_FILE_NAME);
        let record = self.load_record::<String>(&path);
        !matches!(record, Ok(Err(StoredGeneration::Missing)))
    }

    pub fn store_state_machine(&self, name: &str) -> Result<(), DataDirectoryError> {
        self.store_record(&self.path.with_file_name(STATE_MACHINE_FILE_NAME), name)
    }

    /// Returns the restores that the lanes' order is known to have passed through: none if their file
    /// is missing or damaged.
    pub fn load_epochs(&self) -> Result<Vec<Restore>, DataDirectoryError> {
        Ok(self.load_record(&self.path.with_file_name(EPOCHS_FILE_NAME))?.unwrap_or_default())
    }

    pub fn store_epochs(&self, restores: &[Restore]) -> Result<(), DataDirectoryError> {
        self.store_record(&self.path.with_file_name(EPOCHS_FILE_NAME), restores)
    }

    /// The inner error is `Missing` or `Damaged`.
    fn load_record<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<Result<T, StoredGeneration>, DataDirectoryError> {
        let path = path.to_owned();
        let bytes = match read_file(&*self.disk, &path, FILE_BYTES_MAX) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Ok(Err(StoredGeneration::Missing));
            }
            Err(error) if is_media_error(&error) => return Ok(Err(StoredGeneration::Damaged)),
            Err(error) => return Err(DataDirectoryError::Io { path, error }),
        };
        let body = (bytes.split_last_chunk())
            .filter(|(body, checksum)| crc32_iscsi(body).to_le_bytes() == **checksum);
        match body.and_then(|(body, _)| postcard::take_from_bytes::<u32>(body).ok()) {
            Some((FORMAT_VERSION, fields)) => {
                Ok(postcard::from_bytes(fields).map_err(|_| StoredGeneration::Damaged))
            }
            Some((actual, _)) => Err(DataDirectoryError::UnsupportedVersion { path, actual }),
            None => Ok(Err(StoredGeneration::Damaged)),
        }
    }

    fn store_record(&self, path: &Path, record: impl Serialize) -> Result<(), DataDirectoryError> {
        let mut bytes =
            postcard::to_vec(&(FORMAT_VERSION, record)).expect("a record is serializable");
        bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
        write_file_atomically(&*self.disk, path, &bytes)
            .map_err(|error| DataDirectoryError::Io { path: path.to_owned(), error })
    }
}
