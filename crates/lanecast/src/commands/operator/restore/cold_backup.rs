//! The restore of data directories that were copied while all nodes were stopped.

use std::num::NonZeroU64;

use anyhow::{Context, Result, anyhow, ensure};
use lanecast_archive::{Archive, Segment, list_variables};
use lanecast_lane::{LaneSource, RestoreRefusal};
use lanecast_node_storage::{BackupRefusal, RestoreManifest, join_generation, plan_backup_restore};
use lanecast_protocol::{ClusterConfig, Incarnation, Restore, Role};
use lanecast_replica::clear_frontier_terms;

use super::directories::NodePaths;
use super::epoch::{NewEpoch, append_first_segment};
use super::{PlanFlags, REPEAT_ADVICE, get_node_name, print_outcome};
use crate::commands::operator::lost_majority::describe_conflict;

pub async fn plan_restore(epoch: NewEpoch<'_>, flags: &PlanFlags) -> Result<RestoreManifest> {
    let (restore, sources) =
        fence_old_cluster(&epoch, flags).await.context("nothing was changed")?;
    for node in epoch.config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane)) {
        let inventory = epoch.inventories.iter().find(|inventory| inventory.node == node.id);
        let lane_count = sources.iter().filter(|source| source.node == node.id).count();
        let state = match inventory.map(|inventory| &inventory.backup) {
            Some(Some(_)) if lane_count == 0 => "has the latest log of 0 of the lanes".to_owned(),
            Some(Some(_)) => {
                format!("has the latest log of {lane_count} of the lanes, and must start")
            }
            Some(None) => "is empty, and copies its lanes".to_owned(),
            None => "has no inventory, and must start empty".to_owned(),
        };
        print_outcome(&node.name, &state);
    }
    epoch.commit_manifest(restore, sources)
}

/// Checks the backup and the old majority, and then fences the archive.
async fn fence_old_cluster(
    epoch: &NewEpoch<'_>,
    flags: &PlanFlags,
) -> Result<(Restore, Vec<LaneSource>)> {
    let config = epoch.config;
    epoch.check_old_majority().await?;
    let (mut archive, mut head) = (None, None);
    if let Some(url) = flags.archive.as_deref().or(config.retention.get_archive_url()) {
        let opened = Archive::open(url, list_variables())
            .context("cannot read the archive; see --archive")?;
        head = opened.retry_request(|| opened.read_head(config.cluster_id, None)).await?;
        head.iter().try_for_each(|head| head.check_lane_count(config))?;
        archive = Some(opened);
    }
    let archived_entries = head.as_ref().map_or(&[][..], |head| &head.contents.end.entries);
    let (plan, first_position) = plan_backup_restore(config, epoch.inventories, archived_entries)
        .map_err(|refusal| anyhow!(describe_refusal(config, refusal)))?;
    let restore @ Restore { first_position, .. } = epoch.build_restore(first_position)?;
    ensure!(
        plan.minority_lanes.is_empty() || flags.allow_minority,
        "most members of lane {} have no inventory of a backup, so it may lack transactions from \
         before the backup; inspect them, or add --allow-minority if their backups are lost. That \
         keeps the order below position {first_position}",
        plan.minority_lanes[0]
    );
    if let Some(archive) = archive {
        let next_config = ClusterConfig { restores: vec![restore], ..config.clone() };
        let fence = Segment::build_fence(&next_config, head.as_deref()).expect("the epoch is new");
        append_first_segment(&archive, &fence).await?;
    }
    Ok((restore, plan.sources))
}

fn describe_refusal(config: &ClusterConfig, refusal: BackupRefusal) -> String {
    let get_name = |node| get_node_name(config, node);
    let cause = match refusal {
        BackupRefusal::Logs(RestoreRefusal::MissingLane(lane)) => {
            return format!("no inventory has a log of lane {lane}; inspect its members");
        }
        BackupRefusal::Logs(RestoreRefusal::LaterArchive { lane, source, index }) => {
            return format!(
                "the archive is from after the backup: the latest log of lane {lane}, on {}, lacks \
                 its entry at index {index}; stop every node, and only then restore the archive's \
                 backup",
                get_name(source)
            );
        }
        BackupRefusal::OtherEpoch(first, second) => {
            format!(
                "{} is of another epoch than {} (if the last restore was interrupted, run `lanecast \
                 restore apply` instead)",
                get_name(second),
                get_name(first)
            )
        }
        BackupRefusal::Logs(RestoreRefusal::Conflict { lane, source, reporter, conflict }) => {
            format!(
                "lane {lane} cannot continue from {}: {} {}",
                get_name(source),
                get_name(reporter),
                describe_conflict(conflict)
            )
        }
    };
    format!(
        "the directories are not of one backup: {cause}; extract the same backup on every node, or \
         empty the directories of another one, and inspect them again"
    )
}

/// Requires that `manifest` lists the directory of each lane node among `nodes`.
pub fn apply_manifest(
    config: &ClusterConfig,
    manifest: &RestoreManifest,
    nodes: &[NodePaths<'_>],
) -> Result<()> {
    for paths in nodes {
        let state = apply_to_directory(config, manifest, paths).context(REPEAT_ADVICE)?;
        print_outcome(&paths.node.name, state);
    }
    Ok(())
}

fn apply_to_directory(
    config: &ClusterConfig,
    manifest: &RestoreManifest,
    paths: &NodePaths<'_>,
) -> Result<&'static str> {
    let clear_frontiers = || match paths.node.roles.contains(&Role::Replica) {
        true => clear_frontier_terms(config, &paths.data_directory),
        false => Ok(()),
    };
    if paths.is_empty()? {
        manifest.check_contents(paths.node.id, None)?;
        paths.open_nonce().remove_nonce()?;
        return Ok("starts empty");
    } else if paths.is_lane_node() {
        paths.open_backup(config, |backup| {
            clear_frontiers()?;
            backup.apply_manifest(manifest, Incarnation(rand::random::<NonZeroU64>().get()))?;
            Ok(())
        })?;
    } else {
        let _lock = paths.open_replica_directory(config)?;
        clear_frontiers()?;
        join_generation(&paths.open_generation_file(), manifest)?;
    }
    Ok("is restored")
}
