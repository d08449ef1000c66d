//! Which replicas of a new cluster are full, keep statements or serve a shard of the tails.

use lanecast_protocol::{
    ClusterConfig, ConfigError, NodeConfig, Role, Settings, TAIL_SHARD_COUNT_MAX, TailShard,
};

use super::InitOptions;

/// By default, a region with more replicas than this has apply-only ones.
const SMALL_REGION_REPLICA_COUNT: usize = 8;
/// By default, a region with this many replicas has shards. Half of them then remain as forwarders.
const SHARDED_REGION_REPLICA_COUNT: usize = 20;
/// A replica of a shard then receives about 100 MB/s at 1.5 million transactions of 250 bytes per second.
const DEFAULT_SHARD_COUNT: u8 = 4;
/// Tails stay in a region while one of this many replicas, full or of one shard, is down.
const TAIL_REPLICA_COUNT: usize = 2;

/// Returns the full replicas that a region with apply-only ones has by default. Beside shards they serve
/// only the archive and earlier clients, and each costs the members a copy of the stream.
pub fn count_default_full_replicas(config: &ClusterConfig, has_shards: bool) -> usize {
    let replicas = config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    let has_replica = |region: &&String| replicas.clone().any(|node| node.region == **region);
    let has_three_regions = config.regions.iter().filter(has_replica).count() >= 3;
    if has_shards && has_three_regions { 1 } else { TAIL_REPLICA_COUNT }
}

/// See [`InitOptions::full_replica_count`], [`InitOptions::tail_shard_count`] and [`InitOptions::statements`].
pub(super) fn assign_replica_kinds(
    config: &mut ClusterConfig,
    options: &InitOptions,
) -> Result<(), ConfigError> {
    // Another state machine than the ledger may read all bytes.
    let is_ledger = options.settings.state_machine == Settings::default().state_machine;
    let has_default_kinds = is_ledger && config.nodes.iter().all(|node| !node.apply_only);
    let has_default_shards = is_ledger && config.nodes.iter().all(|node| node.tail_shard.is_none());
    if let Some(count) = options.tail_shard_count.filter(|&count| count > TAIL_SHARD_COUNT_MAX) {
        let message = format!("tail_shard_count={count} is outside 0..={TAIL_SHARD_COUNT_MAX}");
        return Err(ConfigError::Invalid(message));
    }
    let statement_count = match config.regions.len() {
        _ if !(options.statements && is_ledger) => 0,
        1 => 2,
        _ => 1,
    };
    let full_counts =
        [false, true].map(|has_shards| count_default_full_replicas(config, has_shards));
    for region in &config.regions {
        let nodes = config.nodes.iter_mut().filter(|node| node.region == *region);
        let mut replicas = Vec::from_iter(nodes.filter(|node| node.roles.contains(&Role::Replica)));
        let is_sharded = has_default_shards && replicas.len() >= SHARDED_REGION_REPLICA_COUNT;
        let default_count = usize::from(DEFAULT_SHARD_COUNT).min(options.lane_count) as u8;
        let shard_count = options.tail_shard_count.or(is_sharded.then_some(default_count));
        let shard_count = shard_count.unwrap_or(0);
        let is_large = has_default_kinds && replicas.len() > SMALL_REGION_REPLICA_COUNT;
        let default_full_count = is_large.then_some(full_counts[usize::from(shard_count > 0)]);
        let full_count = options.full_replica_count.or(default_full_count).unwrap_or(usize::MAX);
        let others = replicas.iter_mut().filter(|node| !node.apply_only).skip(full_count);
        others
            .filter(|node| !node.roles.contains(&Role::Relay))
            .for_each(|node| node.apply_only = true);
        assign_shards(&mut replicas, shard_count);
        // The statements go to the replicas that receive the fewest bytes.
        replicas.sort_by_key(|node| (!node.apply_only, node.tail_shard.is_some()));
        replicas.iter_mut().take(statement_count).for_each(|node| node.statements = true);
    }
    match options.tail_shard_count {
        Some(count @ 1..) if config.nodes.iter().all(|node| node.tail_shard.is_none()) => {
            Err(ConfigError::Invalid(format!(
                "tail_shard_count={count} needs a region with that many apply-only replicas"
            )))
        }
        _ => Ok(()),
    }
}

/// Gives the shards to the first apply-only replicas of a region, if there are enough for one of each.
fn assign_shards(replicas: &mut [&mut NodeConfig], shard_count: u8) {
    let is_free = |node: &NodeConfig| node.apply_only && node.tail_shard.is_none();
    if replicas.iter().filter(|node| is_free(node)).count() >= shard_count.into() {
        let shards = (0..TAIL_REPLICA_COUNT).flat_map(|_| TailShard::iter_all(shard_count));
        for (node, shard) in replicas.iter_mut().filter(|node| is_free(node)).zip(shards) {
            node.tail_shard = Some(shard);
        }
    }
}
