//! `lanecast lane recover`: continues the lanes that have lost their majority from one stopped node.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanecast_archive::{Archive, Segment, list_variables};
use lanecast_lane::{ClusterLogState, Conflict, RecoveryPlan};
use lanecast_node::StoppedNode;
use lanecast_node_storage::StoredEpochs;
use lanecast_protocol::{ClusterConfig, NodeConfig, Restore, Role};
use lanecast_replica::load_stored_frontiers;
use lanecast_storage::GenerationFile;
use lanecast_storage::disk::SystemDisk;
use lanecast_transport::NodeCredentials;

use super::OperatorFlags;
use super::probe::{Prober, find_outdated_revision, wait_until_unblocked};
use crate::commands::client_flags::{build_runtime, parse_timeout};

#[derive(clap::Args)]
#[command(
    after_help = "Every other node of the cluster file must run with this revision, so first \
    replace or remove the lost ones. Without --accept-loss-after-round, it only prints what may be \
    lost. Exits with 1 if it recovers some of the node's lost lanes, but not all."
)]
pub struct Arguments {
    /// The surviving node, which must be stopped.
    name: String,
    /// Give up what only the lost members held after this round, which the command prints.
    #[arg(long, value_name = "ROUND")]
    accept_loss_after_round: Option<u64>,
    /// The node's credentials [default: nodes/NAME/credentials beside the cluster file].
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// The node's data [default: nodes/NAME/data beside the cluster file].
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Where this machine finds the archive [default: the cluster file's archive_url].
    #[arg(long, value_name = "URL")]
    archive: Option<String>,
    /// How long to wait until all other nodes have the cluster file with the new epoch.
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn recover_lanes(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        name,
        accept_loss_after_round,
        credentials,
        data_directory,
        archive,
        timeout,
        flags,
    } = arguments;
    let (prober, directory) = (Prober::open(&flags)?, flags.get_directory());
    let config = &*prober.config;
    let node = (config.find_node_by_name(&name))
        .with_context(|| format!("the cluster file has no node named {name:?}"))?;
    let credentials = credentials.unwrap_or_else(|| directory.get_node_credentials_path(&name));
    let path = data_directory.unwrap_or_else(|| directory.get_node_data_path(&name));
    let mut stopped_node =
        StoppedNode::open(config, node.id, &NodeCredentials::load(&credentials)?, &path)
            .with_context(|| format!("{name} must be stopped, with an intact data directory"))?;
    stopped_node.log_state.add_frontiers(node.id, load_stored_frontiers(config, &path));
    let mut other_nodes = config.nodes.clone();
    other_nodes.retain(|other_node| other_node.id != node.id);
    collect_log_state(&prober, &other_nodes, &mut stopped_node.log_state)?;
    let epochs = StoredEpochs::load(&GenerationFile::new(Arc::new(SystemDisk), &path))?;
    let archive = (archive.as_deref().or(config.retention.get_archive_url()))
        .map(|url| open_archive(config, url))
        .transpose()
        .context("nothing was changed: cannot read the archive; see --archive")?;

    let plan = stopped_node.force_recovery(|plan| {
        print_plan(config, &name, plan);
        ensure!(
            !plan.lanes.is_empty() || !plan.conflicts.is_empty(),
            "nothing was changed: every lane of {name} has a majority of its voters"
        );
        if let Some((_, head)) = &archive {
            check_archive_end(head.as_deref(), &name, plan).context("nothing was changed")?;
        }
        let round = (plan.lanes.iter().map(|(_, last)| last.round.0).min())
            .with_context(|| format!("nothing was changed: no lane can continue from {name}"))?;
        ensure!(
            accept_loss_after_round == Some(round),
            "nothing was changed: to accept this, add --accept-loss-after-round {round}"
        );
        let restore = Restore {
            epoch: epochs.find_unused_epoch(config),
            first_position: epochs.find_first_lost_position(config, plan.confirmed_end),
            generation_id: None,
            archive_segment: None,
        };
        let config = start_epoch(&prober, &flags, &other_nodes, restore, timeout)?;
        let Some((archive, _)) = &archive else { return Ok(()) };
        // A lost replica may have appended a segment since the first check.
        fence_archive(&config, archive, timeout)
            .and_then(|head| check_archive_end(head.as_deref(), &name, plan))
            .context("no lane was recovered")
    })?;
    println!(
        "{name} is now the only voter of {} lanes. Start it and run `lanecast lane wait`. The order \
         continues once enough other members vote again.",
        plan.lanes.len()
    );
    Ok(if plan.conflicts.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Positions from `restore.first_position` on may be assigned again. A replica must know that before it
/// applies one, so that it refuses the subscribers who have read them from a lost replica.
fn start_epoch(
    prober: &Prober,
    flags: &OperatorFlags,
    other_nodes: &[NodeConfig],
    restore: Restore,
    timeout: Duration,
) -> Result<ClusterConfig> {
    let mut editor = flags.open_editor()?;
    let Restore { epoch, first_position, .. } = restore;
    ensure!(
        editor.config.revision == prober.config.revision,
        "nothing was changed: the cluster file has changed meanwhile; run this command again"
    );
    editor.config.restores.push(restore);
    editor.commit_change()?;
    let config = editor.config.clone();
    drop(editor);
    println!(
        "Wrote revision {} of the cluster file, which starts epoch {epoch} at position \
         {first_position}. Copy it to the operator's directory and to every node now; waiting for them.",
        config.revision
    );
    let list_blockers =
        || prober.list_blockers(other_nodes, |report| find_outdated_revision(report, &config));
    ensure!(
        wait_until_unblocked(timeout, list_blockers) == ExitCode::SUCCESS,
        "no lane was recovered: copy the cluster file to every node, and run this command again"
    );
    Ok(config)
}

/// Returns the archive, which outlives the replicas that wrote it, and its head.
fn open_archive(config: &ClusterConfig, url: &str) -> Result<(Archive, Option<Arc<Segment>>)> {
    let archive = Archive::open(url, list_variables())?;
    let head = build_runtime()?.block_on(archive.read_head(config.cluster_id, None))?;
    if let Some(head) = &head {
        head.check_lane_count(config).and_then(|()| head.check_generation(config))?;
    }
    Ok((archive, head))
}

/// Fails if a log of the node `name` that `plan` continues lacks an entry of the archive through `head`.
fn check_archive_end(head: Option<&Segment>, name: &str, plan: &RecoveryPlan) -> Result<()> {
    let Some(end) = head.map(|head| &head.contents.end) else { return Ok(()) };
    if let Some((lane, id)) = plan.find_missing_entry(&end.entries) {
        bail!(
            "the archive holds the order through round {}, and the log of lane {lane} on {name} lacks \
             its entry at index {}",
            end.order_point.round,
            id.index
        );
    }
    Ok(())
}

/// Returns the head once it is of the last epoch of `config`, so that no lost replica appends to it.
/// If this machine may not write, a running replica appends the fence.
fn fence_archive(
    config: &ClusterConfig,
    archive: &Archive,
    timeout: Duration,
) -> Result<Option<Arc<Segment>>> {
    let (runtime, head) = (build_runtime()?, Cell::new(None));
    let append_fence = async || {
        let last = archive.read_head(config.cluster_id, None).await?;
        archive.append_fence(config, last).await.map(|fence| head.set(fence))
    };
    let list_blockers =
        || Vec::from_iter(runtime.block_on(append_fence()).err().map(|error| error.to_string()));
    ensure!(
        wait_until_unblocked(timeout, list_blockers) == ExitCode::SUCCESS,
        "cannot append the new epoch to the archive; remove the cause, and run this command again"
    );
    Ok(head.take())
}

/// A silent node may be a voter that returns, or know of later entries. One with another revision may
/// still accept a lost voter.
fn collect_log_state(
    prober: &Prober,
    nodes: &[NodeConfig],
    log_state: &mut ClusterLogState,
) -> Result<()> {
    let expected = prober.config.revision;
    let mut blockers = prober.list_blockers(nodes, |report| {
        (report.cluster_file.revision != expected)
            .then(|| format!("runs with revision {}, not {expected}", report.cluster_file.revision))
    });
    if blockers.is_empty() {
        let roles = [Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica, Role::Relay];
        for answer in prober.fetch_statuses(nodes, &roles) {
            match answer {
                Ok((node, status)) => log_state.add_status(node, status),
                Err(blocker) => blockers.push(blocker),
            }
        }
        // The statuses of these roles state only the rounds of their summaries.
        for answer in prober.fetch_frontiers(nodes, &[Role::Lane, Role::Gateway]) {
            match answer {
                Ok((node, entries)) => log_state.add_commit_ids(node, entries),
                Err(blocker) => blockers.push(blocker),
            }
        }
        for answer in prober.fetch_lane_batches(nodes) {
            match answer {
                Ok((node, logs)) => log_state.add_lane_batches(node, logs),
                Err(blocker) => blockers.push(blocker),
            }
        }
    }
    ensure!(
        blockers.is_empty(),
        "nothing was changed: start, update, replace or remove these nodes first:\n  {}",
        blockers.join("\n  ")
    );
    Ok(())
}

fn print_plan(config: &ClusterConfig, name: &str, plan: &RecoveryPlan) {
    for &(lane, reporter, conflict) in &plan.conflicts {
        let reporter = &config.find_node(reporter).expect("the reporter is listed").name;
        let cause = describe_conflict(conflict);
        println!("Lane {lane} cannot continue from {name}: {reporter} {cause}.");
    }
    for (lane, last) in &plan.lanes {
        println!("Lane {lane} can continue after index {}, round {}.", last.id.index, last.round);
    }
    if !plan.lanes.is_empty() {
        println!(
            "May be lost: later entries of these lanes that only the lost members held. No node of the \
             cluster file knows that one committed, but a gateway that has stopped since may have \
             acknowledged it, and a lost replica may have applied it."
        );
        if plan.is_copy {
            println!(
                "The data directory is a copy, so {name} rejoins its other lanes as a learner."
            );
        }
    }
}

/// Returns what the reporter of `conflict` has, as the predicate of a sentence.
pub fn describe_conflict(conflict: Conflict) -> String {
    match conflict {
        Conflict::LaterLog => "has a later log; recover the lane there".to_owned(),
        Conflict::CommittedEntry { index, last_index } => format!(
            "knows a committed entry at index {index} that is not in this log, which ends at \
             index {last_index}"
        ),
        Conflict::CompleteRound { round, closed_round } => format!(
            "knows the order through round {round}, and this log ends at round {closed_round}"
        ),
        Conflict::UncommittedRound { round, committed_round } => format!(
            "knows the order through round {round}, and this log is committed only through \
             round {committed_round}"
        ),
        Conflict::MissingOrderPoint { round } => format!(
            "knows that the lane has recorded the order through round {round}, and this log has not"
        ),
        Conflict::ChangedPosition { round } => format!(
            "has recorded a position in round {round} that counts other batches than the \
             remaining logs hold"
        ),
        Conflict::UnknownPosition { round } => format!(
            "has recorded a position in round {round} that it cannot state, and that may count \
             other batches than this log holds"
        ),
    }
}
