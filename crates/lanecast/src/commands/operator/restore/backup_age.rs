//! Compares the age of a lane node's directory with that of the backup that starts the epoch.
//!
//! A later directory holds entries and positions that the other lanes have lost, and its terms would let
//! it overwrite what the restored cluster commits. An earlier one has forgotten votes and entries.
//! The nodes find smaller differences themselves, when they compare their logs at their first start.

use std::time::Duration;

use anyhow::{Result, ensure};
use lanecast_node_storage::BackupDirectory;
use lanecast_protocol::{ClusterConfig, NodeId, Restore};

use super::NodePaths;

/// The order stops with the first lane that loses its majority, so a majority of each lane has known its
/// last round. A leader records that at least every 200 rounds; the other 16 are a margin.
const RECORDING_ROUND_COUNT: u64 = 216;
/// After simultaneous signals, some nodes order for 3 s longer while they try to hand over their lanes.
const STOP_DIFFERENCE_MAX: Duration = Duration::from_secs(5);

/// Returns by how many rounds the directories of one backup may differ.
fn compute_round_count_max(round_duration: Duration) -> u64 {
    RECORDING_ROUND_COUNT + STOP_DIFFERENCE_MAX.div_duration_f64(round_duration) as u64
}

/// Returns `config` with only the epochs through the end of the generation `generation_id`. Later
/// generations have not changed a backup that was taken in it.
fn exclude_later_generations(config: &ClusterConfig, generation_id: Option<u64>) -> ClusterConfig {
    let mut config = config.clone();
    let start = config.find_restores_through(generation_id).map_or(0, <[_]>::len);
    let recoveries =
        config.restores[start..].iter().take_while(|next| next.generation_id.is_none());
    config.restores.truncate(start + recoveries.count());
    config
}

/// Returns the nodes of `backups` whose order ends too early to vote in the epoch of `restore`. Fails if
/// one ends after that epoch's backup or is of another generation, or if no majority of a lane could vote.
pub fn list_outdated_nodes(
    config: &ClusterConfig,
    restore: &Restore,
    backups: &[(NodePaths, BackupDirectory)],
) -> Result<Vec<NodeId>> {
    let round_duration = config.get_round_duration();
    let round_count_max = compute_round_count_max(round_duration);
    let mut nodes = Vec::new();
    for (NodePaths { node, .. }, backup) in backups {
        let is_restored = restore.generation_id.is_some_and(|id| backup.is_in_generation(id));
        let Some(point) = backup.find_order_point().filter(|_| !is_restored) else { continue };
        let own_id = backup.find_source_generation_id(config);
        let listed_ids = config.restores.iter().map(|restore| restore.generation_id);
        let (source_id, lead) = ([own_id, None].into_iter().chain(listed_ids))
            .find_map(|id| Some((id, restore.compute_backup_lead(id, point.round)?)))
            .unwrap_or((own_id, 0));
        if lead.unsigned_abs() <= round_count_max {
            ensure!(
                source_id == own_id,
                "the directory of {} is of another epoch than that of the node that started epoch \
                 {}; extract the same backup here, or start the node empty",
                node.name,
                restore.epoch
            );
            continue;
        }
        let (name, seconds) = (&node.name, round_duration.as_secs_f64() * lead.abs() as f64);
        ensure!(
            lead < 0,
            "the order in the directory of {name} ends {seconds:.0} s after that of the node that \
             started epoch {}; extract the same backup here. If this is that backup, and {name} was \
             stopped later for it, begin again here with --new-epoch",
            restore.epoch
        );
        let source_config = exclude_later_generations(config, source_id);
        ensure!(
            backup.find_first_lost_position(&source_config, point.position) == point.position,
            "the order in the directory of {name} ends {seconds:.0} s before that of the backup, and \
             is of an earlier epoch; extract the same backup here, or start the node empty"
        );
        nodes.push(node.id);
    }
    for (lane, lane_config) in config.iter_lanes() {
        let members = lane_config.members.iter().filter(|member| nodes.contains(member));
        let names = Vec::from_iter(members.filter_map(|&id| Some(&config.find_node(id)?.name)));
        ensure!(
            2 * names.len() < lane_config.members.len(),
            "the directories of {names:?} end before that of another node, so lane {lane} would have \
             no majority; extract the same backup on every node, and begin again with --new-epoch"
        );
    }
    Ok(nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 400 rounds were measured after a SIGTERM to all nodes at once.
    #[test]
    fn tolerance_covers_a_graceful_stop() {
        assert!(compute_round_count_max(Duration::from_millis(8)) >= 400 + RECORDING_ROUND_COUNT);
    }
}
