//! Faults of a node's disk. A node that one of them kills stays down until it is restarted.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use lanecast_storage::disk::remove_volatile_words;

use super::directory::OpenDirectory;
use super::files::{copy_entries, remove_entries};
use super::{LocalCluster, Volume, VolumeKind};

/// The files and the directory by whose inodes a node recognizes a copy of its data directory.
const IDENTITY_FILE_NAME: &str = "identity.toml";
const OVERWRITE_MARKER_NAME: &str = "overwrite-marker";
const WAL_DIRECTORY_NAME: &str = "wal";

/// How a backup returns to a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreMode {
    /// All files are new, as after `cp`.
    Copy,
    /// The identity file, the overwrite marker and the directory of the log keep their inodes, as after the rollback of a block-level snapshot.
    InPlace,
}

pub(super) fn create_volumes(
    kind: Option<VolumeKind>,
    directory: &OpenDirectory,
) -> Result<Vec<Volume>> {
    let Some(kind) = kind else { return Ok(Vec::new()) };
    let volumes = directory.config.nodes.iter().map(|node| {
        let path = directory.layout.get_node_data_path(&node.name);
        Volume::create(kind, &path)
            .with_context(|| format!("cannot mount {kind:?} on {}", path.display()))
    });
    volumes.collect()
}

impl LocalCluster {
    /// Kills a node and empties its data directory.
    pub fn wipe_node(&mut self, name: &str) -> Result<()> {
        self.kill_node(name)?;
        let path = self.get_directory().get_node_data_path(name);
        remove_entries(&path, &[]).with_context(|| format!("cannot empty {}", path.display()))
    }

    /// Copies a running node's data directory, once per node. The node is paused meanwhile, so the
    /// copy is what a crash would leave.
    pub fn back_up_node(&self, name: &str) -> Result<()> {
        let (source, backup) = self.get_backup_paths(name);
        self.pause_node(name)?;
        self.nodes[self.find_node_index(name)?].wait_until_stopped()?;
        let outcome = fs::create_dir(&backup).and_then(|()| copy_entries(&source, &backup, &[]));
        self.resume_node(name)?;
        outcome.with_context(|| format!("cannot copy {} to {}", source.display(), backup.display()))
    }

    /// Kills a node and replaces its data with the copy that [`LocalCluster::back_up_node`] took.
    pub fn restore_node(&mut self, name: &str, mode: RestoreMode) -> Result<()> {
        self.kill_node(name)?;
        let (path, backup) = self.get_backup_paths(name);
        let replace_entries = |name: &str, kept_names: &[&str]| {
            remove_entries(&path.join(name), kept_names)?;
            copy_entries(&backup.join(name), &path.join(name), kept_names)
        };
        let outcome = match mode {
            RestoreMode::Copy => replace_entries("", &[]),
            RestoreMode::InPlace => replace_entries(
                "",
                &[IDENTITY_FILE_NAME, OVERWRITE_MARKER_NAME, WAL_DIRECTORY_NAME],
            )
            .and_then(|()| replace_entries(WAL_DIRECTORY_NAME, &[])),
        };
        outcome
            .with_context(|| format!("cannot restore {} from {}", path.display(), backup.display()))
    }

    /// Kills the nodes at the same time, and discards their disk proofs and all that they have not
    /// synced. A node may already be dead. Requires [`VolumeKind::Ext4Image`].
    pub fn cut_power(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        // A node that kept running would react to its file system's errors, which it never observes
        // in a real power loss.
        for name in names.iter().map(AsRef::as_ref) {
            if self.get_node_pid(name).is_ok() {
                self.pause_node(name)?;
            }
        }
        let shutdown = names
            .iter()
            .try_for_each(|name| self.get_volume(name.as_ref())?.shut_down_file_system());
        self.kill_nodes(names)?;
        shutdown?;
        names.iter().try_for_each(|name| {
            let index = self.find_node_index(name.as_ref())?;
            self.volumes[index].remount_file_system()
        })?;
        self.reboot_machines(names)
    }

    /// Kills the nodes, and removes the disk proofs that a reboot loses. Their unsynced writes stay.
    pub fn reboot_machines(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        self.kill_nodes(names)?;
        let paths = names.iter().map(|name| self.get_directory().get_node_data_path(name.as_ref()));
        paths.filter(|path| path.exists()).try_for_each(|path| {
            remove_volatile_words(&path)
                .with_context(|| format!("cannot remove the disk proof of {}", path.display()))
        })
    }

    pub fn get_volume(&self, name: &str) -> Result<&Volume> {
        self.volumes.get(self.find_node_index(name)?).context("the cluster has no volume_kind")
    }

    /// Returns a node's data directory and the directory of its backup.
    fn get_backup_paths(&self, name: &str) -> (PathBuf, PathBuf) {
        let path = self.get_directory().get_node_data_path(name);
        let backup = path.with_extension("backup");
        (path, backup)
    }
}
