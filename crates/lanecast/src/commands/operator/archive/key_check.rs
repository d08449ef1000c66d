//! Confirms the `id-hash-key` of checkpoints, for a cluster whose ID has no check value of it. No lane node can
//! restore the IDs of a checkpoint under another key, and a prune removes the only other copy of them.

use anyhow::{Context, Result, ensure};
use lanecast_archive::{Archive, FixedSetting};
use lanecast_protocol::{ClusterConfig, IdHasher};
use lanecast_transport::cluster_files::{ID_HASH_KEY_FILE, load_id_hash_key};
use lanecast_transport::{ClusterDirectory, NodeCredentials, fetch_key_checks};

const SETTING: FixedSetting = FixedSetting::KeyCheck;

/// Fails unless `credentials` and the checkpoints of `archive` have the cluster's key.
pub async fn check_keys(
    config: &ClusterConfig,
    archive: &Archive,
    directory: &ClusterDirectory,
    credentials: Option<&NodeCredentials>,
) -> Result<()> {
    if config.cluster_id.get_key_check().is_some() {
        return Ok(());
    }
    let expected = establish_key_check(config, archive, directory, credentials).await?;
    let key = credentials.and_then(NodeCredentials::get_id_hash_key);
    ensure!(
        key.is_none_or(|key| IdHasher::new(&key).compute_key_check() == expected),
        "the id-hash-key of these credentials differs from that of the lane nodes, which the archive \
         records in {}; copy the file from a running lane node",
        SETTING.get_name()
    );
    // Each checkpoint has the key of its predecessor.
    if let Some((checkpoint, _)) = archive.find_checkpoint(config.cluster_id, |_| true).await? {
        ensure!(
            checkpoint.key_check == expected,
            "checkpoint={} has another id-hash-key than the lane nodes, so they cannot restore it. \
             Move all manifests out of checkpoints/manifests/, and write a new checkpoint. If the \
             archive is pruned, keep that other key: a restore needs it on every lane node",
            checkpoint.number
        );
    }
    Ok(())
}

/// Returns the check value that `archive` records. Without one, it records that of most copies in `directory`, or
/// else of most lane nodes that answer `credentials`.
async fn establish_key_check(
    config: &ClusterConfig,
    archive: &Archive,
    directory: &ClusterDirectory,
    credentials: Option<&NodeCredentials>,
) -> Result<u64> {
    if let Some(text) = archive.read_setting(config.cluster_id, SETTING).await? {
        return Ok(u64::from_str_radix(&text, 16)?);
    }
    let paths = config.nodes.iter().map(|node| directory.get_node_credentials_path(&node.name));
    let keys = (paths.chain([directory.get_authority_path()])).filter_map(|path| {
        load_id_hash_key(&path.join(ID_HASH_KEY_FILE), config.cluster_id).ok()?
    });
    let copies = Vec::from_iter(keys.map(|key| IdHasher::new(&key).compute_key_check()));
    // A single copy is the one that needs a confirmation.
    let mut key_check = find_majority(&copies).filter(|_| copies.len() > 1);
    if let Some(credentials) = credentials.filter(|_| key_check.is_none()) {
        key_check = find_majority(&fetch_key_checks(config, credentials).await?);
    }
    let key_check = key_check.context(
        "the id-hash-key is unconfirmed, since this cluster_id has no check value of it; run `archive \
         checkpoint` once in the operator's directory, or on a machine that reaches running lane nodes",
    )?;
    archive.record_setting(config.cluster_id, SETTING, &format!("{key_check:016x}")).await?;
    Ok(key_check)
}

fn find_majority(values: &[u64]) -> Option<u64> {
    let count_equal = |value| values.iter().filter(|&&other| other == value).count();
    values.iter().copied().find(|&value| count_equal(value) > values.len() / 2)
}
