//! Recognizes a directory that version 0.3.0 has restored, and whose node has not yet compared its logs with
//! those of its peers. Nodes no longer do that, so it needs a restore manifest before it may vote.

use std::io::ErrorKind;
use std::path::Path;

use lanecast_storage::disk::{Disk, is_media_error, read_file};
use lanecast_storage::{DataDirectoryError, GenerationFile};

use crate::{StorageError, StoredEpochs, decode_restore_file};

const RELATIVE_PATH: &str = "wal/restored";
const FILE_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq)]
pub struct UncheckedRestore {
    /// The restored generation whose order the logs have.
    pub source_generation_id: Option<u64>,
}

impl UncheckedRestore {
    /// Returns `None` unless the directory at `path` is unchecked in the restored generation `generation_id`.
    pub fn load(
        disk: &dyn Disk,
        path: &Path,
        generation_id: u64,
    ) -> Result<Option<UncheckedRestore>, StorageError> {
        let path = path.join(RELATIVE_PATH);
        let bytes = match read_file(disk, &path, FILE_BYTES_MAX) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if is_media_error(&error) => Vec::new(),
            Err(error) => return Err(DataDirectoryError::Io { path, error }.into()),
        };
        let (id, source_generation_id, is_unchecked) =
            decode_restore_file::<(u64, _, bool)>(&bytes)
                .ok_or(StorageError::DamagedRestoreRecord(path))?;
        Ok((is_unchecked && id == generation_id).then_some(Self { source_generation_id }))
    }

    /// Does what [`UncheckedRestore::load`] does, for the generation of the directory.
    pub(crate) fn find(
        disk: &dyn Disk,
        path: &Path,
        file: &GenerationFile,
    ) -> Result<Option<UncheckedRestore>, StorageError> {
        // A node that has followed a leader of its generation has passed its check.
        let generation_id = StoredEpochs::load(file)?.find_unrecorded_generation_id();
        generation_id.map_or(Ok(None), |id| UncheckedRestore::load(disk, path, id))
    }

    /// Removes the file of any earlier restore.
    pub(crate) fn remove_file(disk: &dyn Disk, path: &Path) -> Result<(), StorageError> {
        let path = path.join(RELATIVE_PATH);
        match disk.remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => (result
                .and_then(|()| disk.sync_directory(path.parent().expect("it is in wal/"))))
            .map_err(|error| DataDirectoryError::Io { path, error }.into()),
        }
    }
}
