//! The restore of data directories that were copied while all nodes were stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanecast_archive::{Archive, ArchiveError, Segment, list_variables};
use lanecast_node_storage::BackupDirectory;
use lanecast_protocol::{ClusterConfig, LaneId, Restore, Role};
use lanecast_replica::clear_frontier_terms;
use lanecast_setup::ClusterEditor;

use super::backup_age::list_outdated_nodes;
use super::voter_markers::VoterMarkers;
use super::{
    Arguments, NodePaths, QUIET_DURATION, append_first_segment, check_cluster_stopped,
    commit_epoch, print_line, print_outcome, select_epoch,
};

/// How far the archive of a backup may be ahead of one lane node, which may have lagged or stopped first.
const ARCHIVE_LEAD_MAX: Duration = Duration::from_secs(2);

/// Starts a new epoch if there is an `editor`.
pub async fn restore_nodes(
    config: &ClusterConfig,
    editor: Option<ClusterEditor>,
    arguments: &Arguments,
) -> Result<()> {
    let backups = open_backups(config, arguments).context("nothing was changed")?;
    let lane_paths =
        backups.iter().map(|(paths, _)| paths).find(|paths| paths.node.roles.contains(&Role::Lane));
    let archive = lane_paths.map(|_| open_archive(config)).transpose()?.flatten();
    let restore = match editor {
        Some(_) => plan_restore(config, &backups),
        None => (config.restores.iter().copied().rfind(|restore| restore.generation_id.is_some()))
            .context("the cluster file lists no restore; add --new-epoch on the first node"),
    };
    let restore = restore.context("nothing was changed")?;
    let outdated_nodes =
        list_outdated_nodes(config, &restore, &backups).context("nothing was changed")?;
    if let Some(editor) = editor {
        if let Some((archive, lane_paths)) = archive.as_ref().zip(lane_paths) {
            let fence = fence_archive(config, restore, &backups, archive, lane_paths);
            fence.await.context("nothing was changed")?;
        }
        commit_epoch(editor, restore)?;
    }
    let generation_id = restore.generation_id.expect("the restore starts a generation");
    let markers = VoterMarkers { generation_id, archive: archive.as_ref() };
    let mut nonces = BTreeMap::new();
    for (paths, backup) in &backups {
        if paths.node.roles.contains(&Role::Lane) && !backup.is_in_generation(generation_id) {
            let nonce = markers.select_nonce(paths, backup.load_nonce()?).await;
            nonces.insert(paths.node.id, nonce.context("nothing was changed")?);
        }
    }
    for (paths, mut backup) in backups {
        let name = &paths.node.name;
        let describe_failure = || format!("cannot restore {name}; repeat this without --new-epoch");
        if let Some(&nonce) = nonces.get(&paths.node.id) {
            backup.store_nonce(nonce).with_context(describe_failure)?;
            markers.create_marker(&paths, nonce).await.with_context(describe_failure)?;
            if let Some(logs) = backup.describe_logs(config, &restore) {
                logs.write_file(&paths.data_directory).with_context(describe_failure)?;
            }
        }
        if paths.node.roles.contains(&Role::Replica) && !backup.is_in_generation(generation_id) {
            clear_frontier_terms(config, &paths.data_directory).with_context(describe_failure)?;
        }
        if outdated_nodes.contains(&paths.node.id) {
            backup.withhold_votes();
            print_line(&format!(
                "{name} stopped before the node that started the epoch, and votes only once it has \
                 caught up. If that holds for most members of a lane, the directory of that node is \
                 from after the backup: extract the backup there, and begin again with --new-epoch. \
                 If a lane has no majority because another member's backup is lost, start all nodes, \
                 and then use `lanecast lane recover` on the member that stopped last."
            ));
        }
        print_outcome(name, backup.join_generation(generation_id).with_context(describe_failure)?);
    }
    Ok(())
}

/// Returns the restore that continues the longest order among `backups`.
fn plan_restore(
    config: &ClusterConfig,
    backups: &[(NodePaths, BackupDirectory)],
) -> Result<Restore> {
    let has_majority = |lane: LaneId, term| {
        let members = &config.lanes[lane.to_index()].members;
        let holders = backups.iter().filter(|(paths, backup)| {
            members.contains(&paths.node.id) && backup.has_reached_term(lane, term)
        });
        holders.count() > members.len() / 2
    };
    let ends = backups.iter().filter_map(|(_, backup)| {
        let (replicated_point, term) = backup.find_replicated_order_point(has_majority)?;
        let first_position = backup.find_first_lost_position(config, replicated_point.position);
        let source_id = backup.find_source_generation_id(config);
        Some((backup.find_order_point()?, first_position, source_id, term))
    });
    let (point, first_position, source_id, term) =
        ends.max().context("--new-epoch needs the directory of a lane member")?;
    let (epoch, lane_count) = (select_epoch(config)?, config.lanes.len());
    let generation_id = Restore::build_backup_generation_id(
        epoch,
        source_id,
        point.round,
        term,
        lane_count,
        rand::random(),
    );
    Ok(Restore { epoch, first_position, generation_id: Some(generation_id), archive_segment: None })
}

/// Returns the cluster's archive, unless this machine lacks its directory or the credentials for it.
fn open_archive(config: &ClusterConfig) -> Result<Option<Archive>> {
    let Some(url) = config.retention.get_archive_url() else { return Ok(None) };
    match Archive::open(url, list_variables()) {
        Err(ArchiveError::Setup(cause)) => {
            print_line(&format!(
                "This machine has no access to the archive: {cause}. The first restored replica will \
                 exclude earlier writers from it."
            ));
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

async fn fence_archive(
    config: &ClusterConfig,
    restore: Restore,
    backups: &[(NodePaths<'_>, BackupDirectory)],
    archive: &Archive,
    paths: &NodePaths<'_>,
) -> Result<()> {
    check_cluster_stopped(config, paths).await?;
    let head = archive.retry_request(|| archive.read_head(config.cluster_id, None)).await?;
    head.iter().try_for_each(|head| head.check_lane_count(config))?;
    head.iter().try_for_each(|head| check_archive_end(config, head, backups))?;
    // The append fails if a replica adds a segment meanwhile.
    tokio::time::sleep(QUIET_DURATION).await;
    let next_config = ClusterConfig { restores: vec![restore], ..config.clone() };
    let fence = Segment::build_fence(&next_config, head.as_deref()).expect("the epoch is new");
    append_first_segment(archive, &fence).await
}

/// Fails if `head` is from after `backups`. The restored cluster could neither read nor continue such an
/// archive.
fn check_archive_end(
    config: &ClusterConfig,
    head: &Segment,
    backups: &[(NodePaths, BackupDirectory)],
) -> Result<()> {
    // Each majority of a lane has a member that holds every committed entry.
    for (lane, lane_config) in config.iter_lanes() {
        let members = backups.iter().filter(|(paths, backup)| {
            lane_config.members.contains(&paths.node.id)
                && backup.lacks_entry(lane, &head.contents.end.entries)
        });
        ensure!(
            members.count() <= lane_config.members.len() / 2,
            "most members of lane={lane} lack the last entry of the archive's segment={}; stop every \
             node, and only then restore the archive's backup",
            head.sequence
        );
    }
    let rounds = backups.iter().filter_map(|(_, backup)| backup.find_last_round());
    let last_round = rounds.max().unwrap_or_default();
    let round = head.contents.end.order_point.round;
    let lead_round_count = ARCHIVE_LEAD_MAX.div_duration_f64(config.get_round_duration()) as u64;
    ensure!(
        round.0 <= last_round.0.saturating_add(lead_round_count),
        "the archive ends at round={round}, after the backup's last_round={last_round}; stop every \
         node, and only then restore the archive's backup. If another lane node was stopped later \
         for the backup, run this command there"
    );
    Ok(())
}

fn open_backups<'a>(
    config: &'a ClusterConfig,
    arguments: &Arguments,
) -> Result<Vec<(NodePaths<'a>, BackupDirectory)>> {
    let has_data = |paths: &NodePaths| {
        paths.data_directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
    };
    let nodes = arguments.select_nodes(config, has_data)?;
    ensure!(
        !nodes.is_empty(),
        "no node has data beside the cluster file; see --data-directory and --from-archive"
    );
    let backups = nodes.into_iter().map(|paths| {
        let (name, id_hash_key) = (paths.node.name.as_str(), paths.load_id_hash_key(config)?);
        let backup = BackupDirectory::open(config, paths.node, id_hash_key, &paths.data_directory)
            .with_context(|| format!("{name} must be stopped, with an intact data directory"))?;
        Ok((paths, backup))
    });
    backups.collect()
}
