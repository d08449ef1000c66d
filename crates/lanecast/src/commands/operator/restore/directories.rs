//! Selects and inspects the data directories on this machine.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use lanecast_node_storage::{
    BackupDirectory, Inventory, RestoreManifest, RestoreNonce, RestoreTarget, StorageOptions,
    StoredEpochs,
};
use lanecast_protocol::{ClusterConfig, NodeConfig, Role};
use lanecast_storage::disk::{SystemDisk, sync_tree};
use lanecast_storage::{DataDirectory, GenerationFile, NodeIdentity};
use lanecast_transport::NodeCredentials;

use super::epoch::is_local_and_unused;
use crate::commands::operator::OperatorFlags;

#[derive(clap::Args)]
pub struct NodeFlags {
    /// The stopped nodes [default: all that have nodes/NAME/data beside the cluster file, or for a
    /// restore from the archive nodes/NAME/credentials].
    names: Vec<String>,
    /// The credentials of one node [default: nodes/NAME/credentials beside the cluster file].
    #[arg(long, value_name = "DIR", requires = "names")]
    credentials: Option<PathBuf>,
    /// The data of one node [default: nodes/NAME/data beside the cluster file].
    #[arg(long, value_name = "DIR", requires = "names")]
    data_directory: Option<PathBuf>,
}

pub struct NodePaths<'a> {
    pub node: &'a NodeConfig,
    pub data_directory: PathBuf,
    /// Only a lane node has the key.
    id_hash_key: Option<[u8; 16]>,
}

impl NodeFlags {
    /// Returns the named nodes, or without names the lane nodes and replicas beside the cluster file.
    pub fn select_nodes<'a>(
        &self,
        config: &'a ClusterConfig,
        flags: &OperatorFlags,
        from_archive: bool,
    ) -> Result<Vec<NodePaths<'a>>> {
        let NodeFlags { names, credentials, data_directory } = self;
        ensure!(
            names.len() <= 1 || (credentials.is_none() && data_directory.is_none()),
            "--credentials and --data-directory apply to one node"
        );
        let nodes = config.nodes.iter().filter(|node| {
            node.roles.iter().any(|role| matches!(role, Role::Lane | Role::Replica))
        });
        if let Some(name) = names.iter().find(|&name| nodes.clone().all(|node| node.name != *name))
        {
            bail!("the cluster file has no lane node or replica named {name:?}");
        }
        let (directory, mut selected) = (flags.get_directory(), Vec::new());
        for node in nodes {
            let credentials = (credentials.clone())
                .unwrap_or_else(|| directory.get_node_credentials_path(&node.name));
            let data_directory = (data_directory.clone())
                .unwrap_or_else(|| directory.get_node_data_path(&node.name));
            let is_default = if from_archive { &credentials } else { &data_directory }.is_dir();
            let is_selected =
                if names.is_empty() { is_default } else { names.contains(&node.name) };
            if !is_selected {
                continue;
            }
            let id_hash_key = match node.roles.contains(&Role::Lane) {
                true => {
                    NodeCredentials::load(&credentials)?.verify_id_hash_key(config.cluster_id)?
                }
                false => None,
            };
            selected.push(NodePaths { node, data_directory, id_hash_key });
        }
        ensure!(
            !selected.is_empty(),
            "no node has {} beside the cluster file; name it, with --credentials and --data-directory",
            if from_archive { "credentials" } else { "data" }
        );
        Ok(selected)
    }
}

impl<'a> NodePaths<'a> {
    pub fn is_lane_node(&self) -> bool {
        self.node.roles.contains(&Role::Lane)
    }

    pub fn is_empty(&self) -> Result<bool> {
        let path = &self.data_directory;
        Ok(!path.try_exists()? || DataDirectory::list_stored_paths(path)?.is_empty())
    }

    pub fn open_nonce(&self) -> RestoreNonce {
        RestoreNonce::new(Arc::new(SystemDisk), &self.data_directory)
    }

    pub fn open_generation_file(&self) -> GenerationFile {
        GenerationFile::new(Arc::new(SystemDisk), &self.data_directory)
    }

    pub fn build_target(&self, config: &'a ClusterConfig) -> RestoreTarget<'a> {
        RestoreTarget::new(config, self.node, self.id_hash_key, self.data_directory.clone())
    }

    pub fn check_unused(&self, config: &ClusterConfig) -> Result<()> {
        let name = &self.node.name;
        (self.build_target(config).check_unused())
            .with_context(|| format!("{name} must be stopped, with an empty data directory"))
    }

    /// Calls `use_backup` with the locked directory of a lane node.
    pub fn open_backup<T>(
        &self,
        config: &ClusterConfig,
        use_backup: impl FnOnce(BackupDirectory) -> Result<T>,
    ) -> Result<T> {
        sync_tree(&self.data_directory)?;
        let options = StorageOptions::for_system_disk(&self.data_directory, self.id_hash_key)?;
        let backup = BackupDirectory::open(config, self.node.id, &options);
        use_backup(backup.with_context(|| self.describe_requirement())?)
    }

    /// Locks the directory of a replica without lanes.
    pub fn open_replica_directory(&self, config: &ClusterConfig) -> Result<DataDirectory> {
        sync_tree(&self.data_directory)?;
        DataDirectory::open(&self.data_directory, NodeIdentity::new(config, self.node.id))
            .with_context(|| self.describe_requirement())
    }

    fn describe_requirement(&self) -> String {
        format!("{} must be stopped, with an intact data directory", self.node.name)
    }

    /// Fences the directory of a lane node, and returns its inventory. A replica's is only checked.
    pub async fn inspect_directory(
        &self,
        config: &ClusterConfig,
        from_archive: bool,
    ) -> Result<Option<Inventory>> {
        let has_backup = !from_archive && !self.is_empty()?;
        if !has_backup {
            self.check_unused(config)?;
        } else if !self.is_lane_node() {
            self.open_replica_directory(config)?;
        }
        if !self.is_lane_node() {
            return Ok(None);
        }
        let store_nonce = || self.open_nonce().store_nonce(rand::random());
        let (backup, token) = match has_backup {
            true => self.open_backup(config, |backup| {
                Ok((Some(backup.build_inventory()?), store_nonce()?))
            })?,
            false => (None, store_nonce()?),
        };
        let NodeConfig { id: node, address, .. } = self.node;
        let fenced_address = is_local_and_unused(address).await.then(|| address.clone());
        let (cluster_id, epoch) = (config.cluster_id, config.get_epoch());
        Ok(Some(Inventory { cluster_id, epoch, node: *node, token, fenced_address, backup }))
    }

    /// Returns the state of a directory that needs no change. Fails if `manifest` excludes it.
    pub fn find_final_state(&self, manifest: &RestoreManifest) -> Result<Option<&'static str>> {
        let token = self.open_nonce().load_token()?;
        if token.is_some() && token == manifest.tokens.get(&self.node.id).copied() {
            return Ok(None);
        }
        let generation_id =
            StoredEpochs::load(&self.open_generation_file())?.get_restored_generation_id();
        if token.is_none() && generation_id == manifest.restore.generation_id {
            return Ok(Some("was already restored"));
        } else if !self.is_lane_node() {
            return Ok(None);
        }
        ensure!(
            token.is_none() && self.is_empty()?,
            "the manifest was not planned with this directory of {}, so it may lack votes and \
             entries. If the restored cluster orders, empty it and start the node, which then copies \
             its peers; otherwise inspect every node and plan again",
            self.node.name
        );
        ensure!(
            manifest.sources.iter().all(|source| source.node != self.node.id),
            "the directory of {} is empty, but lanes of the manifest continue from its log. If the \
             restored cluster orders, start the node; otherwise restore the backup again",
            self.node.name
        );
        Ok(Some("is not in the manifest, and starts empty"))
    }
}
