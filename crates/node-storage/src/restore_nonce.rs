//! Ties a restore manifest to the data directories that were inspected for it.
//!
//! The inspection stores a random nonce, and the node refuses to start while that exists. The directory is
//! therefore fenced until the manifest is applied. That removes the nonce, so
//! a manifest gives each node its vote once: a second extraction or a copy has another token.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_storage::disk::{Disk, read_file, write_file_atomically};
use lanecast_storage::{
    APPLY_MARKER_NAME, DataDirectoryError, GenerationFile, RESTORE_MARKER_NAME, RESTORE_NONCE_NAME,
};

use crate::{StorageError, UncheckedRestore};

pub struct RestoreNonce {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
}

impl RestoreNonce {
    pub fn new(disk: Arc<dyn Disk>, data_directory: &Path) -> RestoreNonce {
        RestoreNonce { disk, directory: data_directory.to_owned() }
    }

    /// Returns the directory's token. An earlier nonce is kept, because a manifest may already have its token.
    pub fn store_nonce(&self, nonce: u64) -> Result<u64, StorageError> {
        if let Some(token) = self.load_token()? {
            self.disk.sync_directory(&self.directory).map_err(|error| self.add_path(error))?;
            return Ok(token);
        }
        let path = self.directory.join(RESTORE_NONCE_NAME);
        (self.disk.create_directory(&self.directory))
            .and_then(|()| write_file_atomically(&*self.disk, &path, &nonce.to_le_bytes()))
            .and_then(|()| Ok(nonce ^ self.disk.get_fingerprint(&path)?))
            .map_err(|error| self.add_path(error))
    }

    /// Returns `None` if the directory has no nonce.
    pub fn load_token(&self) -> Result<Option<u64>, StorageError> {
        let path = self.directory.join(RESTORE_NONCE_NAME);
        let bytes = match read_file(&*self.disk, &path, size_of::<u64>()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.map_err(|error| self.add_path(error))?,
        };
        let fingerprint = self.disk.get_fingerprint(&path).map_err(|error| self.add_path(error))?;
        Ok(Some(u64::from_le_bytes(bytes.try_into().unwrap_or_default()) ^ fingerprint))
    }

    /// Lets the node start again, unless a manifest is partly applied.
    pub fn remove_nonce(&self) -> Result<(), StorageError> {
        self.remove_file(RESTORE_NONCE_NAME)
    }

    pub(crate) fn is_partly_applied(&self) -> Result<bool, StorageError> {
        let names = self.disk.list_directory(&self.directory);
        Ok(names
            .map_err(|error| self.add_path(error))?
            .iter()
            .any(|name| name == APPLY_MARKER_NAME))
    }

    /// Runs `apply`. If that is interrupted, the node refuses to start even without the nonce.
    pub(crate) fn apply_manifest(
        &self,
        apply: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        write_file_atomically(&*self.disk, &self.directory.join(APPLY_MARKER_NAME), &[])
            .map_err(|error| self.add_path(error))?;
        apply()?;
        self.finish_restore()
    }

    pub(crate) fn finish_restore(&self) -> Result<(), StorageError> {
        self.remove_file(APPLY_MARKER_NAME).and_then(|()| self.remove_nonce())
    }

    fn remove_file(&self, name: &str) -> Result<(), StorageError> {
        match self.disk.remove_file(&self.directory.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => (result.and_then(|()| self.disk.sync_directory(&self.directory)))
                .map_err(|error| self.add_path(error)),
        }
    }

    fn add_path(&self, error: io::Error) -> StorageError {
        DataDirectoryError::Io { path: self.directory.clone(), error }.into()
    }
}

/// Fails if a restore has inspected or partly changed the directory `path`, and has not finished.
pub(crate) fn check_no_restore(disk: &Arc<dyn Disk>, path: &Path) -> Result<(), StorageError> {
    let names = match disk.list_directory(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.map_err(|error| DataDirectoryError::Io { path: path.into(), error })?,
    };
    let has_file = |expected| names.iter().any(|name| name == expected);
    if has_file(RESTORE_MARKER_NAME) || has_file(APPLY_MARKER_NAME) {
        Err(StorageError::IncompleteRestore(path.to_owned()))
    } else if has_file(RESTORE_NONCE_NAME) {
        Err(StorageError::InspectedDirectory(path.to_owned()))
    } else if UncheckedRestore::find(&**disk, path, &GenerationFile::new(disk.clone(), path))?
        .is_some()
    {
        Err(StorageError::UncheckedRestore(path.to_owned()))
    } else {
        Ok(())
    }
}
