//! Confirms the `id-hash-key` of checkpoints, for a cluster whose ID has no check value of it. No lane node can
//! restore the IDs of a checkpoint under another key, and a prune removes the only other copy of them.

use anyhow::{Context, Result, anyhow, ensure};
use lanecast_archive::{Archive, FixedSetting};
use lanecast_protocol::{ClusterConfig, ClusterId, IdHasher, Position};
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
    let mismatch =
        describe_key_mismatch(archive, config.cluster_id, Position(u64::MAX), expected).await?;
    mismatch.map_or(Ok(()), |message| Err(anyhow!(message)))
}

/// Returns why no lane node can restore the checkpoints of `archive` up to `end`, if its record or else the copies of
/// the key in the operator's directory show that. It writes nothing, and contacts no node.
pub async fn find_checkpoint_key_mismatch(
    archive: &Archive,
    cluster_id: ClusterId,
    end: Position,
    operator_files: Option<(&ClusterConfig, ClusterDirectory)>,
) -> Result<Option<String>> {
    if cluster_id.get_key_check().is_some() {
        return Ok(None);
    }
    let expected = (read_key_check(archive, cluster_id).await?).or_else(|| {
        operator_files.and_then(|(config, directory)| find_local_key_check(config, &directory))
    });
    let Some(expected) = expected else { return Ok(None) };
    describe_key_mismatch(archive, cluster_id, end, expected).await
}

async fn describe_key_mismatch(
    archive: &Archive,
    cluster_id: ClusterId,
    end: Position,
    expected: u64,
) -> Result<Option<String>> {
    // Each checkpoint has the key of its predecessor.
    let newest = archive.find_checkpoint(cluster_id, |found| found.position <= end).await?;
    Ok(newest.filter(|(checkpoint, _)| checkpoint.key_check != expected).map(|(checkpoint, _)| {
        format!(
            "checkpoint={} has another id-hash-key than the lane nodes, so they cannot restore it. \
             Move all manifests out of checkpoints/manifests/, and write a new checkpoint. If the \
             archive is pruned, keep that other key: a restore needs it on every lane node",
            checkpoint.number
        )
    }))
}

async fn read_key_check(archive: &Archive, cluster_id: ClusterId) -> Result<Option<u64>> {
    let text = archive.read_setting(cluster_id, SETTING).await?;
    Ok(text.map(|text| u64::from_str_radix(&text, 16)).transpose()?)
}

/// Returns the check value of most copies of the key in `directory`.
fn find_local_key_check(config: &ClusterConfig, directory: &ClusterDirectory) -> Option<u64> {
    let paths = config.nodes.iter().map(|node| directory.get_node_credentials_path(&node.name));
    let keys = (paths.chain([directory.get_authority_path()])).filter_map(|path| {
        load_id_hash_key(&path.join(ID_HASH_KEY_FILE), config.cluster_id).ok()?
    });
    let copies = Vec::from_iter(keys.map(|key| IdHasher::new(&key).compute_key_check()));
    // A single copy is the one that needs a confirmation.
    find_majority(&copies).filter(|_| copies.len() > 1)
}

/// Returns the check value that `archive` records. Without one, it records that of most copies in `directory`, or
/// else of most lane nodes that answer `credentials`.
async fn establish_key_check(
    config: &ClusterConfig,
    archive: &Archive,
    directory: &ClusterDirectory,
    credentials: Option<&NodeCredentials>,
) -> Result<u64> {
    if let Some(key_check) = read_key_check(archive, config.cluster_id).await? {
        return Ok(key_check);
    }
    let mut key_check = find_local_key_check(config, directory);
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
