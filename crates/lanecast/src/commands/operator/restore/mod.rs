//! `lanecast restore`: starts a new epoch from the archive, or from the data directories of a backup.

mod backup_age;
mod cold_backup;
mod from_archive;
mod voter_markers;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use lanecast_archive::{Archive, Segment};
use lanecast_protocol::{ClusterConfig, NodeConfig, Restore, Role};
use lanecast_setup::ClusterEditor;
use lanecast_transport::{
    NodeCredentials, list_running_lane_nodes, load_cluster_config, raise_open_file_limit,
};

use super::OperatorFlags;
use crate::commands::archive_progress::build_reader_runtime;

/// A cluster that orders transactions adds a segment every second.
const QUIET_DURATION: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(
    after_help = "Stop every node first. Empty their data directories for --from-archive, or else \
    extract one backup on all of them. Run this once with --new-epoch, on a lane node. Then copy the \
    cluster file to the other machines, and run it there without that flag. Everything that was \
    ordered after the end of the archive or the backup is lost."
)]
pub struct Arguments {
    /// The stopped nodes [default: all that have nodes/NAME/data beside the cluster file, or with
    /// --from-archive nodes/NAME/credentials].
    names: Vec<String>,
    /// Build the data directories from the cluster file's archive_url. Without --new-epoch, the last
    /// restore in the cluster file implies this.
    #[arg(long)]
    from_archive: bool,
    /// Add the restore to the cluster file. Nodes then refuse all earlier processes and data.
    #[arg(long)]
    new_epoch: bool,
    /// The credentials of one node [default: nodes/NAME/credentials beside the cluster file].
    #[arg(long, value_name = "DIR", requires = "names")]
    credentials: Option<PathBuf>,
    /// The data of one node [default: nodes/NAME/data beside the cluster file].
    #[arg(long, value_name = "DIR", requires = "names")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    flags: OperatorFlags,
}

struct NodePaths<'a> {
    node: &'a NodeConfig,
    cluster_file: PathBuf,
    credentials: PathBuf,
    data_directory: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    // An ID index keeps each of its run files open.
    raise_open_file_limit();
    let editor = arguments.new_epoch.then(|| arguments.flags.open_editor()).transpose()?;
    let config = load_cluster_config(&arguments.flags.cluster)?;
    let runtime = build_reader_runtime()?;
    // A disk that has survived must not join a generation that the archive has started.
    if arguments.from_archive || (editor.is_none() && config.get_archive_restore().is_some()) {
        runtime.block_on(from_archive::restore_nodes(&config, editor, &arguments))?;
    } else {
        runtime.block_on(cold_backup::restore_nodes(&config, editor, &arguments))?;
    }
    Ok(ExitCode::SUCCESS)
}

impl Arguments {
    /// Returns the named nodes, or without names the lane nodes and replicas that are `is_default`.
    fn select_nodes<'a>(
        &self,
        config: &'a ClusterConfig,
        is_default: impl Fn(&NodePaths) -> bool,
    ) -> Result<Vec<NodePaths<'a>>> {
        let Arguments { names, credentials, data_directory, flags, .. } = self;
        ensure!(
            names.len() <= 1 || (credentials.is_none() && data_directory.is_none()),
            "--credentials and --data-directory apply to one node"
        );
        let nodes = config.nodes.iter().filter(|node| {
            node.roles.iter().any(|role| matches!(role, Role::Lane | Role::Replica))
        });
        if let Some(name) = names.iter().find(|&name| nodes.clone().all(|node| node.name != *name))
        {
            bail!("the cluster file has no lane node or replica named {name:?}");
        }
        let directory = flags.get_directory();
        let paths = nodes.map(|node| NodePaths {
            node,
            cluster_file: flags.cluster.clone(),
            credentials: (credentials.clone())
                .unwrap_or_else(|| directory.get_node_credentials_path(&node.name)),
            data_directory: (data_directory.clone())
                .unwrap_or_else(|| directory.get_node_data_path(&node.name)),
        });
        let is_selected = |paths: &NodePaths| match names.is_empty() {
            true => is_default(paths),
            false => names.contains(&paths.node.name),
        };
        let selected = Vec::from_iter(paths.filter(is_selected));
        for paths in selected.iter().filter(|paths| paths.node.roles.contains(&Role::Lane)) {
            NodeCredentials::load(&paths.credentials)?.verify_id_hash_key(config.cluster_id)?;
        }
        Ok(selected)
    }
}

impl NodePaths<'_> {
    /// Only a lane node has the key.
    fn load_id_hash_key(&self, config: &ClusterConfig) -> Result<Option<[u8; 16]>> {
        Ok(match self.node.roles.contains(&Role::Lane) {
            true => {
                NodeCredentials::load(&self.credentials)?.verify_id_hash_key(config.cluster_id)?
            }
            false => None,
        })
    }
}

fn select_epoch(config: &ClusterConfig) -> Result<u64> {
    // The cluster file may itself be from a backup, and lack the last epochs.
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs().max(config.get_epoch() + 1))
}

/// Fails if a majority of every lane answers the node of `paths`. Such a cluster still orders, and a
/// segment of a new epoch would end its archiving.
async fn check_cluster_stopped(config: &ClusterConfig, paths: &NodePaths<'_>) -> Result<()> {
    let credentials = NodeCredentials::load(&paths.credentials)?;
    let nodes =
        list_running_lane_nodes(Arc::new(config.clone()), paths.node.id, credentials).await?;
    let has_majority = |members: &[_]| {
        members.iter().filter(|node| nodes.contains(node)).count() > members.len() / 2
    };
    ensure!(
        !config.lanes.iter().all(|lane| has_majority(&lane.members)),
        "the cluster still runs: a majority of each lane answers; stop every node, and repeat this"
    );
    Ok(())
}

/// Fails unless `head` is `expected`.
fn check_no_writer(head: Option<Arc<Segment>>, expected: &Segment) -> Result<()> {
    ensure!(
        head.as_deref() == Some(expected),
        "the archive has grown beyond position={}, so a replica still writes it; stop every node, and \
         repeat this",
        expected.get_end_position()
    );
    Ok(())
}

/// Appends the first segment of an epoch, after which no earlier process appends one.
async fn append_first_segment(archive: &Archive, segment: &Segment) -> Result<()> {
    check_no_writer(
        archive.retry_request(|| archive.append_segment(Arc::new(segment.clone()))).await?,
        segment,
    )
}

fn commit_epoch(mut editor: ClusterEditor, restore: Restore) -> Result<()> {
    let Restore { epoch, first_position, .. } = restore;
    editor.commit_restore(restore)?;
    print_line(&format!(
        "Epoch {epoch} keeps the order below position {first_position}. Wrote revision {} of the \
         cluster file. Copy it to every node and bank.",
        editor.config.revision
    ));
    Ok(())
}

fn print_outcome(name: &str, is_changed: bool) {
    print_line(&format!("{name} {} restored.", if is_changed { "is" } else { "was already" }));
}

/// A closed standard output must not interrupt the restore.
fn print_line(line: &str) {
    _ = writeln!(io::stdout(), "{line}");
}
