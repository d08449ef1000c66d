//! The layout of the directory that `lanecast init` writes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanecast_protocol::ClusterConfig;

use super::Subject;
use super::files::read_text;
use crate::SetupError;

pub const AUTHORITY_CERTIFICATE_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "certificate.pem";
pub const PRIVATE_KEY_FILE: &str = "private-key.pem";
pub const ID_HASH_KEY_FILE: &str = "id-hash-key";
pub const NEXT_PRIVATE_KEY_FILE: &str = "next-private-key.pem";
/// In a node's data directory: the last cluster file that the node has adopted.
pub const ADOPTED_CLUSTER_FILE: &str = "adopted-cluster.toml";
pub(crate) const CREDENTIAL_FILES: [&str; 4] =
    [CERTIFICATE_FILE, PRIVATE_KEY_FILE, AUTHORITY_CERTIFICATE_FILE, ID_HASH_KEY_FILE];

pub fn parse_cluster_file(path: &Path) -> Result<ClusterConfig, SetupError> {
    ClusterConfig::from_toml(&read_text(path)?).map_err(|error| SetupError::for_file(path, error))
}

/// Reads and validates a cluster file. A relative archive directory starts at the file's own.
pub fn load_cluster_config(path: impl AsRef<Path>) -> Result<Arc<ClusterConfig>, SetupError> {
    resolve_cluster_paths(parse_cluster_file(path.as_ref())?, path.as_ref()).map(Arc::new)
}

/// Returns `config` as if it had been loaded from the file at `path`.
pub fn resolve_cluster_paths(
    mut config: ClusterConfig,
    path: &Path,
) -> Result<ClusterConfig, SetupError> {
    config.access.source.0 =
        Some(std::path::absolute(path).map_err(|error| SetupError::for_file(path, error))?);
    if let Some(url) = config.retention.archive_url.as_mut().filter(|url| !url.contains("://")) {
        config.relative_archive_url.0 = Some(url.clone());
        let directory = ClusterDirectory::from_config_path(path).get_path().join(&url);
        *url = directory.into_os_string().into_string().map_err(|directory| {
            SetupError::for_file(path, format!("the archive's path {directory:?} is not UTF-8"))
        })?;
    }
    Ok(config)
}

/// The paths within a cluster's directory.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl AsRef<Path>) -> ClusterDirectory {
        ClusterDirectory(path.as_ref().to_owned())
    }

    /// Returns the directory that contains the cluster file at `path`.
    pub fn from_config_path(path: impl AsRef<Path>) -> ClusterDirectory {
        let parent = path.as_ref().parent().filter(|parent| !parent.as_os_str().is_empty());
        ClusterDirectory::new(parent.unwrap_or(Path::new(".")))
    }

    pub fn get_path(&self) -> &Path {
        &self.0
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub fn get_node_credentials_path(&self, name: &str) -> PathBuf {
        self.get_nodes_path().join(name).join("credentials")
    }

    pub fn get_node_data_path(&self, name: &str) -> PathBuf {
        self.get_nodes_path().join(name).join("data")
    }

    /// Returns the credentials directory of the client `name`: `operator`, `bank-1`, and so on.
    pub fn get_client_path(&self, name: &str) -> PathBuf {
        self.get_clients_path().join(name)
    }

    /// Returns the credentials directory of the node or client `name`.
    pub fn get_credentials_path(&self, name: &str, subject: &Subject) -> PathBuf {
        match subject {
            Subject::Node { .. } => self.get_node_credentials_path(name),
            Subject::Client(_) => self.get_client_path(name),
        }
    }

    pub fn get_registry_path(&self) -> PathBuf {
        self.0.join("issued-certificates.pem")
    }

    pub fn get_authority_path(&self) -> PathBuf {
        self.0.join("authority")
    }

    pub fn get_nodes_path(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub fn get_clients_path(&self) -> PathBuf {
        self.0.join("clients")
    }
}
