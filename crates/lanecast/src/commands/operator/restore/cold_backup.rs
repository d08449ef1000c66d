//! The restore of data directories that were copied while all nodes were stopped.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanecast_archive::{Archive, ArchiveError, Segment, list_variables};
use lanecast_node_storage::BackupDirectory;
use lanecast_protocol::{ClusterConfig, Restore, Role, Round};
use lanecast_setup::ClusterEditor;

use super::voter_markers::VoterMarkers;
use super::{
    Arguments, NodePaths, QUIET_DURATION, append_first_segment, build_restore,
    check_cluster_stopped, commit_epoch, draw_generation_id, print_line, print_outcome,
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
    let generation_id = match editor {
        Some(editor) => {
            let positions = backups.iter().map(|(_, backup)| backup.find_first_lost_position(config));
            let (first_position, lane_paths) = (positions.max().flatten().zip(lane_paths))
                .context("nothing was changed: --new-epoch needs the directory of a lane member")?;
            let generation_id = draw_generation_id();
            let restore = build_restore(config, first_position, generation_id, None)?;
            if let Some(archive) = &archive {
                let rounds = backups.iter().filter_map(|(_, backup)| backup.find_last_round());
                let last_round = rounds.max().unwrap_or_default();
                let fence = fence_archive(config, restore, last_round, archive, lane_paths);
                fence.await.context("nothing was changed")?;
            }
            commit_epoch(editor, restore)?;
            generation_id
        }
        None => config.get_restored_generation_id().context(
            "nothing was changed: the cluster file lists no restore; add --new-epoch on the first node",
        )?,
    };
    let markers = VoterMarkers { generation_id, archive: archive.as_ref() };
    for (paths, _) in backups.iter().filter(|(_, backup)| !backup.is_in_generation(generation_id)) {
        markers.check_no_marker(paths).await.context("nothing was changed")?;
    }
    for (paths, backup) in backups {
        let name = &paths.node.name;
        if !backup.is_in_generation(generation_id) {
            (markers.create_marker(&paths).await).with_context(|| {
                format!("cannot restore {name}; repeat this without --new-epoch")
            })?;
        }
        let has_joined = (backup.join_generation(generation_id)).with_context(|| {
            format!(
                "cannot restore {name}; start it empty, and restore the others without --new-epoch"
            )
        })?;
        print_outcome(name, has_joined);
    }
    Ok(())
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
    last_round: Round,
    archive: &Archive,
    paths: &NodePaths<'_>,
) -> Result<()> {
    check_cluster_stopped(config, paths).await?;
    let head = archive.read_head(config.cluster_id, None).await?;
    head.iter().try_for_each(|head| head.check_lane_count(config))?;
    head.iter().try_for_each(|head| check_archive_end(config, head, last_round))?;
    // The append fails if a replica adds a segment meanwhile.
    tokio::time::sleep(QUIET_DURATION).await;
    let next_config = ClusterConfig { restores: vec![restore], ..config.clone() };
    let fence = Segment::build_fence(&next_config, head.as_deref()).expect("the epoch is new");
    append_first_segment(archive, &fence).await
}

/// Fails if `head` is from after the backup, whose logs end at `last_round`. The restored cluster could
/// neither read nor continue such an archive.
fn check_archive_end(config: &ClusterConfig, head: &Segment, last_round: Round) -> Result<()> {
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
