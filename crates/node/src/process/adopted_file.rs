//! The copy of its last cluster file in a node's data directory, so that a start with an older file
//! undoes no revocation, suspension or move.

use std::io;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{AccessConfig, ClusterConfig};
use lanecast_storage::disk::{Disk, SystemDisk, write_file_atomically};
use lanecast_transport::cluster_files::{ADOPTED_CLUSTER_FILE, resolve_cluster_paths};
use lanecast_transport::{SetupError, read_text_file};

use super::NodeOptions;

impl NodeOptions {
    /// Returns `config`, or the file that the node has adopted last if `config` is older.
    pub fn select_config(
        &self,
        config: Arc<ClusterConfig>,
    ) -> Result<Arc<ClusterConfig>, SetupError> {
        let Some(adopted) = self.load_adopted_file() else { return Ok(config) };
        let adopted = resolve_cluster_paths(adopted, &self.cluster_path)?;
        let selected = ClusterConfig::clone(&config).select_startup_file(adopted);
        if selected != *config {
            let path = self.data_directory.join(ADOPTED_CLUSTER_FILE);
            tracing::warn!(?path, "the cluster file is outdated; using the stored one");
        }
        Ok(Arc::new(selected))
    }

    /// Returns `None` if the file is missing or damaged, or lacks this node.
    pub(super) fn load_adopted_file(&self) -> Option<ClusterConfig> {
        let path = self.data_directory.join(ADOPTED_CLUSTER_FILE);
        let adopted = match read_text_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            text => (text.map_err(|error| error.to_string())).and_then(|text| {
                ClusterConfig::from_checksummed_toml(&text).map_err(|error| error.to_string())
            }),
        };
        let adopted = adopted
            .inspect_err(|cause| tracing::error!(?path, cause, "ignoring the stored cluster file"));
        adopted.ok().filter(|adopted| adopted.find_node_by_name(&self.name).is_some())
    }
}

pub(super) fn store_file(data_directory: &Path, config: &ClusterConfig) -> io::Result<()> {
    // No file is older than the first revision.
    if config.revision == 0 && config.access == AccessConfig::default() {
        return Ok(());
    }
    let (path, text) = (data_directory.join(ADOPTED_CLUSTER_FILE), config.to_checksummed_toml());
    (SystemDisk.create_directory(data_directory))
        .and_then(|()| write_file_atomically(&SystemDisk, &path, text.as_bytes()))
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}
