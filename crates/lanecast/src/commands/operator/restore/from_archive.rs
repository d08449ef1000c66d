//! The restore of empty data directories from the archive.
//!
//! The command that starts the epoch first reads the whole archive, so a defect changes neither the
//! archive nor the cluster file.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use lanecast_archive::{Archive, ScanItem, Segment, list_variables};
use lanecast_node_storage::{LaneRestore, RestoreTarget, list_batch_lanes};
use lanecast_protocol::{ClusterConfig, Restore, Role};
use lanecast_setup::ClusterEditor;

use super::voter_markers::VoterMarkers;
use super::{
    Arguments, NodePaths, QUIET_DURATION, append_first_segment, check_cluster_stopped,
    check_no_writer, commit_epoch, print_outcome, select_epoch,
};
use crate::commands::archive_progress::build_progress_bar;

const REPEAT_ADVICE: &str =
    "the restore is incomplete; remove the cause, and repeat it without --new-epoch";

/// The directories that are still to be restored.
#[derive(Default)]
struct Targets<'a> {
    lane_nodes: Vec<RestoreTarget<'a>>,
    replicas: Vec<RestoreTarget<'a>>,
}

/// Starts a new epoch if there is an `editor`.
pub async fn restore_nodes(
    config: &ClusterConfig,
    editor: Option<ClusterEditor>,
    arguments: &Arguments,
) -> Result<()> {
    let (archive, nodes, Targets { lane_nodes, replicas }) =
        open_targets(config, editor.is_some(), arguments).context("nothing was changed")?;
    if nodes.is_empty() {
        return Ok(());
    }
    let segment = match editor {
        Some(_) => plan_restore_segment(config, &archive, &nodes[0]).await,
        None => read_restore_segment(config, &archive).await,
    };
    let segment = segment.context("nothing was changed")?;
    let generation_id = segment.contents.generation_id.expect("the segment starts a generation");
    let markers = VoterMarkers { generation_id, archive: Some(&archive) };
    let mut nonces = BTreeMap::new();
    for target in &lane_nodes {
        let id = target.get_node().id;
        let paths = nodes.iter().find(|paths| paths.node.id == id).expect("the node is listed");
        let nonce = markers.select_nonce(paths, target.load_nonce()).await;
        nonces.insert(id, (paths, nonce.context("nothing was changed")?));
    }

    let is_scan_needed = editor.is_some() || !lane_nodes.is_empty();
    let fill_directories = async {
        let mut restores = Vec::new();
        for target in lane_nodes {
            restores.extend(target.begin_restore(&segment)?);
        }
        if is_scan_needed {
            insert_archived_ids(config, &archive, &segment, &mut restores).await?;
        }
        restores.iter_mut().try_for_each(LaneRestore::write_logs)?;
        anyhow::Ok(restores)
    };
    let restores = match editor {
        Some(editor) => {
            let start = async {
                let restores = fill_directories.await?;
                start_epoch(config, editor, &archive, &segment, &nodes[0]).await.map(|()| restores)
            };
            start
                .await
                .context("no epoch was started; remove the cause, and repeat this command")?
        }
        None => fill_directories.await.context(REPEAT_ADVICE)?,
    };
    for restore in restores {
        let node = restore.get_node();
        let (paths, nonce) = nonces[&node.id];
        restore.store_nonce(nonce).context(REPEAT_ADVICE)?;
        markers.create_marker(paths, nonce).await.context(REPEAT_ADVICE)?;
        restore.finish_restore().context(REPEAT_ADVICE)?;
        print_outcome(&node.name, true);
    }
    for target in replicas {
        let node = target.get_node();
        target.begin_restore(&segment).context(REPEAT_ADVICE)?;
        print_outcome(&node.name, true);
    }
    Ok(())
}

/// Returns the archive, and the nodes that are still to be restored.
fn open_targets<'a>(
    config: &'a ClusterConfig,
    is_new_epoch: bool,
    arguments: &Arguments,
) -> Result<(Archive, Vec<NodePaths<'a>>, Targets<'a>)> {
    let url = (config.retention.get_archive_url())
        .context("the cluster file does not have retention.history=\"archive\"")?;
    let restore = config.get_archive_restore().filter(|_| !is_new_epoch);
    ensure!(
        is_new_epoch || restore.is_some(),
        "the cluster file lists no restore from the archive; add --new-epoch on the first node"
    );
    let nodes = arguments.select_nodes(config, |paths: &NodePaths| paths.credentials.is_dir())?;
    ensure!(
        !nodes.is_empty(),
        "no node has credentials beside the cluster file; see --credentials"
    );
    let (mut needed_nodes, mut targets) = (Vec::new(), Targets::default());
    for paths in nodes {
        let (name, id_hash_key) = (&paths.node.name, paths.load_id_hash_key(config)?);
        let target =
            RestoreTarget::new(config, paths.node, id_hash_key, paths.data_directory.clone());
        let is_needed = (target
            .check_restore_needed(restore.and_then(|restore| restore.generation_id)))
        .with_context(|| format!("{name} must be stopped, with an empty data directory"))?;
        if !is_needed {
            print_outcome(name, false);
            continue;
        }
        match paths.node.roles.contains(&Role::Lane) {
            true => targets.lane_nodes.push(target),
            false => targets.replicas.push(target),
        }
        needed_nodes.push(paths);
    }
    Ok((Archive::open(url, list_variables())?, needed_nodes, targets))
}

async fn read_head(config: &ClusterConfig, archive: &Archive) -> Result<Arc<Segment>> {
    let head = archive.retry_request(|| archive.read_head(config.cluster_id, None)).await?;
    let head = head.context("the archive has no segment")?;
    head.check_lane_count(config)?;
    head.check_state_machine(config)?;
    Ok(head)
}

/// Returns the segment that will start a new epoch.
async fn plan_restore_segment(
    config: &ClusterConfig,
    archive: &Archive,
    paths: &NodePaths<'_>,
) -> Result<Arc<Segment>> {
    let head = read_head(config, archive).await?;
    tokio::time::sleep(QUIET_DURATION).await;
    check_no_writer(
        archive.retry_request(|| archive.read_head(config.cluster_id, Some(&head))).await?,
        &head,
    )?;
    check_cluster_stopped(config, paths).await?;
    Ok(Arc::new(head.build_restore_segment(config, draw_generation_id())))
}

/// A TOML integer has 63 bits, and the archive stores no generation as 0.
fn draw_generation_id() -> u64 {
    rand::random_range(1..1 << 63)
}

async fn start_epoch(
    config: &ClusterConfig,
    editor: ClusterEditor,
    archive: &Archive,
    segment: &Segment,
    paths: &NodePaths<'_>,
) -> Result<()> {
    let head = archive
        .retry_request(|| archive.read_segment(Some(config.cluster_id), segment.sequence - 1))
        .await?;
    let first_position =
        archive.retry_request(|| archive.find_first_lost_position(config, &head)).await?;
    let generation_id = segment.contents.generation_id.expect("the segment starts a generation");
    let restore = Restore {
        epoch: select_epoch(config)?,
        first_position,
        generation_id: Some(generation_id),
        archive_segment: Some(segment.sequence),
    };
    // The scan may have taken hours.
    check_cluster_stopped(config, paths).await?;
    append_first_segment(archive, segment).await?;
    commit_epoch(editor, restore)
}

/// Fails once the restored cluster has written to the archive.
async fn read_restore_segment(config: &ClusterConfig, archive: &Archive) -> Result<Arc<Segment>> {
    let head = read_head(config, archive).await?;
    head.check_generation(config)?;
    let restore = config.get_archive_restore().expect("the cluster file lists the restore");
    ensure!(
        restore.archive_segment == Some(head.sequence),
        "the cluster of epoch {} has already run; empty the data directory, and start the node, which \
         then copies its peers. If they are lost too, add --new-epoch",
        restore.epoch
    );
    ensure!(
        head.has_members_of(config),
        "the members of a lane have changed since epoch {} began; restore all nodes with the cluster \
         file of that time, or all with --new-epoch",
        restore.epoch
    );
    Ok(head)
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
