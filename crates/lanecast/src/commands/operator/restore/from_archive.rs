//! The restore of empty data directories from the archive.
//!
//! The command that starts the epoch first reads all that follows the newest checkpoint, so a defect there changes
//! neither the archive nor the cluster file.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use lanecast_archive::{Archive, ArchivedBatch, Checkpoint, ScanItem, Segment};
use lanecast_node_storage::{Inventory, LaneRestore, RestoreManifest, list_batch_lanes};
use lanecast_protocol::{ClusterConfig, LaneId, Position, Restore, Role};
use lanecast_replica::checkpoint::request_checkpoint;

use super::PlanFlags;
use super::checkpoint_ids::load_ids;
use super::directories::NodePaths;
use super::epoch::{NewEpoch, append_first_segment, check_no_writer, draw_generation_id};
use super::{REPEAT_ADVICE, get_node_name, print_line, print_outcome};
use crate::commands::archive_progress::build_progress_bar;
use crate::commands::operator::archive::lane_routes::RouteCheck;

/// A cluster that orders transactions adds a segment every second.
const QUIET_DURATION: Duration = Duration::from_secs(3);

/// Starts `epoch` after `plan.to_position`, or else after the end of `archive`. It fills the directories of `nodes` in the same pass.
pub async fn plan_restore(
    epoch: NewEpoch<'_>,
    archive: &Archive,
    plan: &PlanFlags,
    nodes: &[NodePaths<'_>],
) -> Result<()> {
    let (config, last_position) = (epoch.config, plan.to_position);
    let head = read_quiet_head(&epoch, archive).await.context("nothing was changed")?;
    let mut routes = RouteCheck::new(config, epoch.files.flags.load_registry().ok());
    routes.check_archive(archive, &head).await.context("nothing was changed")?;
    routes.confirm_home_regions(plan.home_regions.as_deref()).context("nothing was changed")?;
    let (head_end, generation_id) = (head.get_end_position(), draw_generation_id());
    let end = last_position.map_or(head_end, |position| Position(position.saturating_add(1)));
    ensure!(
        end <= head_end,
        "nothing was changed: the archive holds only the positions below {head_end}"
    );
    let (last_segment, segment) = match end < head_end {
        true => (archive.plan_rollback(config, &head, end, generation_id).await)
            .context("nothing was changed")?,
        false => {
            let mut contents = head.build_restore_segment(config, generation_id).contents;
            if last_position.is_some() {
                // The segments without transactions after that position may have later policies.
                let last =
                    archive.find_last_segment(&head, end).await.context("nothing was changed")?;
                contents.id_expiry = last.contents.id_expiry.clone();
            }
            (head.clone(), Segment::new(config.cluster_id, Some(&head), contents))
        }
    };
    let start_epoch = async {
        let restores = fill_directories(config, archive, &segment, &mut routes, nodes).await?;
        let first_position = archive
            .retry_request(|| archive.find_first_lost_position(config, &last_segment))
            .await?;
        let restore = Restore {
            archive_segment: Some(segment.sequence),
            generation_id: segment.contents.generation_id,
            ..epoch.build_restore(first_position.min(end))?
        };
        // The scan may have taken hours.
        epoch.check_old_majority().await?;
        routes.record_home_regions(archive).await?;
        if end < head_end {
            let read_head = || archive.read_head(config.cluster_id, Some(&head));
            check_no_writer(archive.retry_request(read_head).await?, &head)?;
            check_no_writer(archive.commit_rollback(&head, &segment).await?, &segment)?;
        } else {
            append_first_segment(archive, &segment).await?;
        }
        archive.fence_discarded_writers(&segment).await?;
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
    let mut routes = RouteCheck::new(config, None);
    let check_nodes = async {
        nodes.iter().try_for_each(|paths| paths.check_unused(config))?;
        let segment = Arc::new(read_restore_segment(config, manifest, archive).await?);
        routes.check_archive(archive, &segment).await.map(|()| segment)
    };
    let segment = check_nodes.await.context("nothing was changed")?;
    let restores = match nodes.iter().any(NodePaths::is_lane_node) {
        true => fill_directories(config, archive, &segment, &mut routes, nodes)
            .await
            .context(REPEAT_ADVICE)?,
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
    routes: &mut RouteCheck<'_>,
    nodes: &[NodePaths<'a>],
) -> Result<Vec<LaneRestore<'a>>> {
    let found =
        archive.find_checkpoint(config.cluster_id, |found| found.sequence < segment.sequence);
    let (checkpoint, previous) = found.await?.unzip();
    let mut chain = None;
    if let Some(checkpoint @ Checkpoint { number, position, .. }) = checkpoint {
        print_line(&format!("Using checkpoint {number}, at position {position}."));
        chain = Some(archive.read_checkpoint_chain(config.cluster_id, checkpoint).await?);
    }
    if let Some(start) = archive.read_archive_start().await?.filter(|_| chain.is_none()) {
        anyhow::bail!(
            "the archive is pruned below position={}, and has no checkpoint before segment={}",
            start.position,
            segment.sequence
        );
    }
    // Without its state, no replica gives a result.
    archive.check_parts(chain.iter().flat_map(|chain| chain.get_last().iter_state_parts())).await?;
    let iter_parts =
        || chain.iter().flat_map(|chain| chain.iter_parts(&segment.contents.id_expiry));
    archive.check_part_presence(iter_parts()).await?;
    let mut restores = Vec::new();
    for paths in nodes.iter().filter(|paths| paths.is_lane_node()) {
        let is_member = |lane: LaneId| {
            config
                .lanes
                .get(lane.to_index())
                .is_some_and(|lane| lane.members.contains(&paths.node.id))
        };
        let checkpoint = chain.as_ref().map(|chain| chain.get_last());
        restores.push(paths.build_target(config).begin_restore(segment, checkpoint, |loader| {
            load_ids(archive, iter_parts(), is_member, loader)
        })?);
    }
    insert_archived_ids(config, archive, previous, segment, routes, &mut restores).await?;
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
        paths.build_target(config).restore_replica(segment).context(REPEAT_ADVICE)?;
        print_outcome(&paths.node.name, "is restored");
    }
    // Without its request, a replica finds the checkpoint after its start, and restarts.
    for paths in nodes.iter().filter(|paths| paths.node.roles.contains(&Role::Replica)) {
        request_checkpoint(config, &paths.data_directory, segment)?;
    }
    Ok(())
}

/// Reads and checks the segments after `previous`, through `restore_segment`.
async fn insert_archived_ids(
    config: &ClusterConfig,
    archive: &Archive,
    previous: Option<Arc<Segment>>,
    restore_segment: &Segment,
    routes: &mut RouteCheck<'_>,
    restores: &mut [LaneRestore<'_>],
) -> Result<()> {
    let Segment { cluster_id, sequence, .. } = *restore_segment;
    let bar = build_progress_bar();
    bar.set_length(restore_segment.get_end_position().0);
    let mut insert_batch = |archived: &ArchivedBatch| {
        routes.check_batch(archived)?;
        let lanes = list_batch_lanes(config, archived)?;
        restores.iter_mut().try_for_each(|restore| restore.insert_ids(&lanes, archived))?;
        bar.set_position(archived.get_end_position().0);
        anyhow::Ok(())
    };
    let mut items = pin!(archive.scan_segments(cluster_id, previous, sequence));
    while let Some(item) = items.try_next().await? {
        let ScanItem::Block(block) = item else { continue };
        block.batches.iter().try_for_each(&mut insert_batch)?;
    }
    for block in &restore_segment.contents.blocks {
        let batches = archive.retry_request(|| archive.read_block(restore_segment, block)).await?;
        batches.iter().try_for_each(&mut insert_batch)?;
    }
    Ok(())
}
