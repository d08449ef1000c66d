//! Finds the epochs that a data directory knows and the cluster file lacks, as when that file is from a backup.
//! Clients may have answers of such an epoch from its first position on.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use lanecast_node_storage::StoredEpochs;
use lanecast_protocol::{ClusterConfig, Position, Restore};
use lanecast_storage::GenerationFile;
use lanecast_storage::disk::SystemDisk;
use lanecast_transport::cluster_files::ADOPTED_CLUSTER_FILE;
use lanecast_transport::read_text_file;

/// Returns the lowest first position of those epochs. It is 0 for a generation that no file describes.
pub fn find_unlisted_position(config: &ClusterConfig, data_directory: &Path) -> Option<Position> {
    let adopted = read_text_file(&data_directory.join(ADOPTED_CLUSTER_FILE)).ok();
    let adopted = (adopted.and_then(|text| ClusterConfig::from_checksummed_toml(&text).ok()))
        .filter(|adopted| adopted.cluster_id == config.cluster_id);
    let file = GenerationFile::new(Arc::new(SystemDisk), data_directory);
    let mut restores = file.load_epochs().unwrap_or_default();
    restores.extend(adopted.into_iter().flat_map(|adopted| adopted.restores));
    let generation_id =
        StoredEpochs::load(&file).ok().and_then(|epochs| epochs.get_restored_generation_id());
    let mut known_ids =
        restores.iter().chain(&config.restores).map(|restore| restore.generation_id);
    if generation_id.is_some() && !known_ids.any(|id| id == generation_id) {
        return Some(Position(0));
    }
    let unlisted = restores.iter().filter(|restore| !config.restores.contains(restore));
    unlisted.map(|restore| restore.first_position).min()
}

/// Fails if `restore` was planned without an epoch of `data_directory` that lowers its first position.
pub fn check_planned_position(
    config: &ClusterConfig,
    restore: &Restore,
    data_directory: &Path,
) -> Result<()> {
    match find_unlisted_position(config, data_directory) {
        Some(position) if position < restore.first_position => bail!(
            "{data_directory:?} is of an epoch that the cluster file lacks, so answers may be lost \
             from position={position} on, and not only from {}. Restore again, with its \
             {ADOPTED_CLUSTER_FILE} as the cluster file; or give the banks that lower position, and \
             empty this directory",
            restore.first_position
        ),
        _ => Ok(()),
    }
}
