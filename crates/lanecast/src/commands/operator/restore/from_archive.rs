//! The restore of empty data directories from the archive.
//!
//! The command that starts the epoch first reads the whole archive, so a defect changes neither the
//! archive nor the cluster file.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use lanecast_archive::{Archive, ScanItem, Segment};
use lanecast_node_storage::{Inventory, LaneRestore, RestoreManifest, list_batch_lanes};
use lanecast_protocol::{ClusterConfig, Restore};

use super::directories::NodePaths;
use super::epoch::{NewEpoch, append_first_segment, check_no_writer, draw_generation_id};
use super::{REPEAT_ADVICE, get_node_name, print_outcome};
use crate::commands::archive_progress::build_progress_bar;

/// A cluster that orders transactions adds a segment every second.
const QUIET_DURATION: Duration = Duration::from_secs(3);

/// Starts `epoch` after the end of `archive`. It fills the directories of `nodes` in the same pass.
pub async fn plan_restore(
    epoch: NewEpoch<'_>,
    archive: &Archive,
    nodes: &[NodePaths<'_>],
) -> Result<()> {
    let config = epoch.config;
    let head = read_quiet_head(&epoch, archive).await.context("nothing was changed")?;
    let segment = head.build_restore_segment(config, draw_generation_id());
    let start_epoch = async {
        let restores = fill_directories(config, archive, &segment, nodes).await?;
        let first_position =
            archive.retry_request(|| archive.find_first_lost_position(config, &head)).await?;
        let restore = Restore {
            archive_segment: Some(segment.sequence),
            generation_id: segment.contents.generation_id,
            ..epoch.build_restore(first_position)?
        };
        // The scan may have taken hours.
        epoch.check_old_majority().await?;
        append_first_segment(archive, &segment).await?;
        epoch.commit_manifest(restore, Vec::new())?;
        anyhow::Ok(restores)
    };
    let restores = start_epoch
        .await
        .context("no epoch was started; remove the cause, and repeat this command")?;
    finish_directories(config, &segment, restores, nodes)
}

/// Requires that `manifest` lists the directory of each lane node among `nodes`.
pub async fn apply_manifest(
    config: &ClusterConfig,
    manifest: &RestoreManifest,
    archive: &Archive,
    nodes: &[NodePaths<'_>],
) -> Result<()> {
    let check_nodes = async {
        nodes.iter().try_for_each(|paths| paths.check_unused(config))?;
        read_restore_segment(config, manifest, archive).await
    };
    let segment = check_nodes.await.context("nothing was changed")?;
    let restores = match nodes.iter().any(NodePaths::is_lane_node) {
        true => fill_directories(config, archive, &segment, nodes).await.context(REPEAT_ADVICE)?,
        false => Vec::new(),
    };
    finish_directories(config, &segment, restores, nodes)
}

/// Returns the head, unless a cluster may still append to it or the restored lanes would have no majority.
async fn read_quiet_head(epoch: &NewEpoch<'_>, archive: &Archive) -> Result<Arc<Segment>> {
    let NewEpoch { config, inventories, .. } = *epoch;
    if let Some(Inventory { node, .. }) = inventories.iter().find(|item| item.backup.is_some()) {
        anyhow::bail!(
            "the directory of {} holds a log; move it aside, and inspect it with --from-archive",
            get_node_name(config, *node)
        );
    }
    let head = archive.retry_request(|| archive.read_head(config.cluster_id, None)).await?;
    let head = head.context("the archive has no segment")?;
    head.check_lane_count(config)?;
    head.check_state_machine(config)?;
    tokio::time::sleep(QUIET_DURATION).await;
    let next = archive.retry_request(|| archive.read_head(config.cluster_id, Some(&head))).await?;
    check_no_writer(next, &head)?;
    epoch.check_old_majority().await?;
    for (lane, lane_config) in config.iter_lanes() {
        let members = inventories.iter().filter(|item| lane_config.members.contains(&item.node));
        ensure!(
            members.count() > lane_config.members.len() / 2,
            "most members of lane {lane} have no inventory; run `lanecast restore inspect \
             --from-archive` on their machines"
        );
    }
    Ok(head)
}

async fn read_restore_segment(
    config: &ClusterConfig,
    manifest: &RestoreManifest,
    archive: &Archive,
) -> Result<Segment> {
    let Restore { epoch, generation_id, archive_segment, .. } = manifest.restore;
    let sequence = archive_segment.expect("the restore is from the archive");
    let segment =
        archive.retry_request(|| archive.read_segment(Some(config.cluster_id), sequence)).await?;
    ensure!(
        segment.contents.generation_id == generation_id,
        "segment={sequence} does not start epoch {epoch}; use the archive with which it was planned"
    );
    segment.check_state_machine(config)?;
    ensure!(
        segment.has_members_of(config),
        "the members of a lane have changed since epoch {epoch} began; apply the manifest with the \
         cluster file of that time, or start the node empty"
    );
    Ok(segment)
}

/// Checks the archive before `segment`, and writes the IDs and the logs of the lane nodes among `nodes`.
async fn fill_directories<'a>(
    config: &'a ClusterConfig,
    archive: &Archive,
    segment: &'a Segment,
    nodes: &[NodePaths<'a>],
) -> Result<Vec<LaneRestore<'a>>> {
    let mut restores = Vec::new();
    for paths in nodes.iter().filter(|paths| paths.is_lane_node()) {
        restores.extend(paths.build_target(config).begin_restore(segment)?);
    }
    insert_archived_ids(config, archive, segment, &mut restores).await?;
    restores.iter_mut().try_for_each(LaneRestore::write_logs)?;
    Ok(restores)
}

fn finish_directories(
    config: &ClusterConfig,
    segment: &Segment,
    restores: Vec<LaneRestore<'_>>,
    nodes: &[NodePaths<'_>],
) -> Result<()> {
    for restore in restores {
        let node = restore.get_node();
        restore.finish_restore().context(REPEAT_ADVICE)?;
        print_outcome(&node.name, "is restored");
    }
    for paths in nodes.iter().filter(|paths| !paths.is_lane_node()) {
        paths.build_target(config).begin_restore(segment).context(REPEAT_ADVICE)?;
        print_outcome(&paths.node.name, "is restored");
    }
    Ok(())
}

/// Reads and checks all that precedes `restore_segment`.
async fn insert_archived_ids(
    config: &ClusterConfig,
    archive: &Archive,
    restore_segment: &Segment,
    restores: &mut [LaneRestore<'_>],
) -> Result<()> {
    let bar = build_progress_bar();
    bar.set_length(restore_segment.get_end_position().0);
    let mut items = pin!(archive.scan_segments(config.cluster_id, restore_segment.sequence));
    while let Some(item) = items.try_next().await? {
        let ScanItem::Block(block) = item else { continue };
        for archived in &block.batches {
            let lanes = list_batch_lanes(config, archived);
            ensure!(
                !lanes.is_empty(),
                "no lane of the cluster file can have ordered the batch at position={}",
                archived.first_position
            );
            restores.iter_mut().try_for_each(|restore| restore.insert_ids(&lanes, archived))?;
            bar.set_position(archived.get_end_position().0);
        }
    }
    Ok(())
}
