//! Loads the authority's `id-hash-key` for new credentials.

use lanecast_protocol::ClusterId;
use lanecast_transport::cluster_files::{ID_HASH_KEY_FILE, load_id_hash_key};
use lanecast_transport::{ClusterDirectory, SetupError};

/// Fails if the key is not that of `cluster_id`. If that ID has no check value, the key must equal at
/// least half of the copies that were issued earlier and are still in `directory`.
pub(crate) fn load_authority_key(
    directory: &ClusterDirectory,
    cluster_id: ClusterId,
) -> Result<[u8; 16], SetupError> {
    let path = directory.get_authority_path().join(ID_HASH_KEY_FILE);
    let key = load_id_hash_key(&path, cluster_id)?
        .ok_or_else(|| SetupError::for_file(&path, "the file does not exist"))?;
    if cluster_id.get_key_check().is_some() {
        return Ok(key);
    }
    let nodes = directory.get_nodes_path().read_dir().into_iter().flatten().flatten();
    let copies = Vec::from_iter(nodes.filter_map(|node| {
        let credentials = directory.get_node_credentials_path(node.file_name().to_str()?);
        load_id_hash_key(&credentials.join(ID_HASH_KEY_FILE), cluster_id).ok()?
    }));
    let other_count = copies.iter().filter(|&&copy| copy != key).count();
    if other_count > copies.len() / 2 {
        let cause = format!(
            "the key differs from {other_count} of {} copies in nodes/*/credentials; replace the \
             damaged files with that of a running lane node",
            copies.len()
        );
        return Err(SetupError::for_file(&path, cause));
    }
    Ok(key)
}
