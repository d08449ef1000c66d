//! Changes the cluster file under a lock.

use std::fs::File;
use std::path::{Path, PathBuf};

use lanecast_protocol::{ClusterConfig, Restore};

use crate::files::{NewFile, write_files};
use lanecast_transport::cluster_files::parse_cluster_file;
use lanecast_transport::{ClusterDirectory, SetupError};

/// An edit of a cluster's directory. Other editors of that directory wait until it is dropped.
pub struct ClusterEditor {
    /// The next contents of the cluster file. [`ClusterEditor::commit_change`] sets its revision.
    pub config: ClusterConfig,
    committed: ClusterConfig,
    directory: ClusterDirectory,
    /// The cluster file, with symbolic links resolved.
    path: PathBuf,
    _lock: File,
}

impl ClusterEditor {
    /// Takes the lock file beside the cluster file at `path`, and reads the cluster file.
    pub fn open(path: impl AsRef<Path>) -> Result<ClusterEditor, SetupError> {
        let directory = ClusterDirectory::from_config_path(&path);
        let to_setup_error = |error| SetupError::for_file(path.as_ref(), error);
        let path = path.as_ref().canonicalize().map_err(to_setup_error)?;
        let lock = File::create(path.with_added_extension("lock"))
            .and_then(|file| file.lock().map(|()| file))
            .map_err(to_setup_error)?;
        let config = parse_cluster_file(&path)?;
        Ok(ClusterEditor { committed: config.clone(), config, directory, path, _lock: lock })
    }

    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Ends the edit, and returns `config`.
    pub fn into_config(self) -> ClusterConfig {
        self.config
    }

    /// Returns the next revision, or the reason why running nodes would refuse it.
    pub fn validate_change(&self) -> Result<ClusterConfig, SetupError> {
        let revision = self.committed.revision.saturating_add(1);
        let next = ClusterConfig { revision, ..self.config.clone() };
        next.validate()?;
        self.committed.validate_transition(&next)?;
        Ok(next)
    }

    /// Replaces the cluster file with the next revision. Returns `false`, and writes nothing, if
    /// `config` is unchanged.
    pub fn commit_change(&mut self) -> Result<bool, SetupError> {
        if self.config == self.committed {
            return Ok(false);
        }
        self.write_revision(self.validate_change()?).map(|()| true)
    }

    /// Writes the next revision with `restore` as its only change. No running node adopts it.
    pub fn commit_restore(&mut self, restore: Restore) -> Result<(), SetupError> {
        let revision = self.committed.revision.saturating_add(1);
        let mut next = ClusterConfig { revision, ..self.committed.clone() };
        next.restores.push(restore);
        next.validate()?;
        self.write_revision(next)
    }

    fn write_revision(&mut self, next: ClusterConfig) -> Result<(), SetupError> {
        let file = NewFile::new_public(self.path.clone(), next.to_toml());
        write_files(&ClusterDirectory::from_config_path(&self.path), &[file])?;
        (self.config, self.committed) = (next.clone(), next);
        Ok(())
    }
}
