//! `lanecast restore`: starts a new epoch from the archive, or from the data directories of a backup.
//!
//! Each lane node's directory is inspected, one manifest is planned from all inventories, and that is applied
//! to each directory. `--new-epoch` does all three for the directories on this machine.

mod checkpoint_ids;
mod cold_backup;
mod directories;
mod epoch;
mod from_archive;
mod unlisted_epochs;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use lanecast_node_storage::{Inventory, RestoreManifest, decode_restore_file, encode_restore_file};
use lanecast_protocol::{ClusterConfig, NodeId, Role};
use lanecast_storage::disk::{Disk, SystemDisk, write_file_atomically};
use lanecast_transport::{load_cluster_config, raise_open_file_limit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::directories::NodeFlags;
use self::epoch::NewEpoch;
use self::unlisted_epochs::check_planned_position;
use super::OperatorFlags;
use super::archive::open_archive;
use crate::commands::archive_progress::build_reader_runtime;

const MANIFEST_NAME: &str = "manifest";
const REPEAT_ADVICE: &str =
    "the restore is incomplete; remove the cause, and run `lanecast restore apply`";

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "Stop every node first. Empty their data directories for --from-archive, or else \
    extract one backup on all of them. If all are on this machine, use --new-epoch. Otherwise run \
    `inspect` on each lane node, `plan` once with their inventories, and `apply` on each lane node \
    and replica. Everything that was ordered after the end of the archive or the backup is lost."
)]
pub struct Arguments {
    #[command(subcommand)]
    step: Option<Step>,
    /// Inspect, plan and apply at once, for the directories on this machine.
    #[arg(long)]
    new_epoch: bool,
    #[command(flatten)]
    nodes: NodeFlags,
    #[command(flatten)]
    plan: PlanFlags,
    /// The cluster file.
    #[arg(long, global = true, env = "LANECAST_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Holds the inventories and the manifest [default: restore/ beside the cluster file].
    #[arg(long, global = true, value_name = "DIR")]
    restore_directory: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write the inventory of stopped lane nodes. They cannot start until the manifest is applied.
    Inspect {
        #[command(flatten)]
        nodes: NodeFlags,
        /// Require directories without data, which `apply` builds from the archive.
        #[arg(long)]
        from_archive: bool,
    },
    /// Compare all inventories, write the manifest, and add the new epoch to the cluster file.
    Plan(PlanFlags),
    /// Apply the manifest to the directories of lane nodes and replicas.
    Apply(NodeFlags),
}

#[derive(clap::Args)]
struct PlanFlags {
    /// Continue after the end of the cluster file's archive_url, instead of a backup.
    #[arg(long)]
    from_archive: bool,
    /// Keep the archive only through this position, and move its later segments to discarded/.
    #[arg(long, value_name = "POSITION", requires = "from_archive")]
    to_position: Option<u64>,
    /// The home_region of each lane before the loss, if the archive cannot show them.
    #[arg(long, value_name = "REGION,...", requires = "from_archive")]
    home_regions: Option<String>,
    /// Accept a backup that lacks most members of a lane, and so perhaps some of its last transactions.
    #[arg(long, conflicts_with = "from_archive")]
    allow_minority: bool,
    /// Where this machine finds the archive of a backup [default: the cluster file's archive_url].
    #[arg(long, value_name = "URL", conflicts_with = "from_archive")]
    archive: Option<String>,
}

/// The files that all steps use.
struct RestoreFiles {
    flags: OperatorFlags,
    directory: PathBuf,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    // An ID index keeps each of its run files open.
    raise_open_file_limit();
    let Arguments { step, new_epoch, nodes, plan, cluster, restore_directory } = arguments;
    let flags = OperatorFlags { cluster: cluster.context("--cluster is required")? };
    let directory =
        restore_directory.unwrap_or_else(|| flags.get_directory().get_path().join("restore"));
    let files = RestoreFiles { flags, directory };
    build_reader_runtime()?.block_on(async {
        match step {
            Some(Step::Inspect { nodes, from_archive }) => {
                inspect_nodes(&files, &nodes, from_archive).await
            }
            Some(Step::Plan(plan)) => plan_restore(&files, &plan).await,
            Some(Step::Apply(nodes)) => apply_manifest(&files, &nodes).await,
            None if new_epoch => run_all_steps(&files, &nodes, &plan).await,
            None => bail!(
                "add --new-epoch if all directories are on this machine; otherwise use the steps \
                 `inspect`, `plan` and `apply`"
            ),
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn inspect_nodes(files: &RestoreFiles, nodes: &NodeFlags, from_archive: bool) -> Result<()> {
    let config = load_cluster_config(&files.flags.cluster)?;
    for paths in nodes.select_nodes(&config, &files.flags, from_archive)? {
        let name = &paths.node.name;
        match paths.inspect_directory(&config, from_archive).await? {
            Some(inventory) => {
                let path = files.get_inventory_path(name);
                write_restore_file(&path, &inventory)?;
                print_line(&format!("Wrote the inventory of {name}: {}", path.display()));
            }
            None => print_outcome(name, "has no lanes, and needs no inventory"),
        }
    }
    Ok(())
}

async fn plan_restore(files: &RestoreFiles, plan: &PlanFlags) -> Result<()> {
    let editor = files.flags.open_editor()?;
    let config = load_cluster_config(&files.flags.cluster)?;
    let inventories = files.load_inventories(&config).context("nothing was changed")?;
    let epoch = NewEpoch { config: &config, inventories: &inventories, nodes: &[], files, editor };
    match plan.from_archive {
        true => from_archive::plan_restore(epoch, &open_archive(&config)?, plan, &[]).await,
        false => cold_backup::plan_restore(epoch, plan).await.map(drop),
    }
}

async fn apply_manifest(files: &RestoreFiles, nodes: &NodeFlags) -> Result<()> {
    let config = load_cluster_config(&files.flags.cluster)?;
    let select_nodes = || {
        let manifest = files.load_manifest(&config)?;
        let from_archive = manifest.restore.archive_segment.is_some();
        let mut pending_nodes = Vec::new();
        for paths in nodes.select_nodes(&config, &files.flags, from_archive)? {
            match paths.find_final_state(&manifest)? {
                Some(state) => print_outcome(&paths.node.name, state),
                None => {
                    check_planned_position(&config, &manifest.restore, &paths.data_directory)?;
                    pending_nodes.push(paths);
                }
            }
        }
        anyhow::Ok((manifest, pending_nodes))
    };
    let (manifest, nodes) = select_nodes().context("nothing was changed")?;
    match manifest.restore.archive_segment {
        Some(_) => {
            from_archive::apply_manifest(&config, &manifest, &open_archive(&config)?, &nodes).await
        }
        None => cold_backup::apply_manifest(&config, &manifest, &nodes),
    }
}

async fn run_all_steps(files: &RestoreFiles, nodes: &NodeFlags, plan: &PlanFlags) -> Result<()> {
    let editor = files.flags.open_editor()?;
    let config = load_cluster_config(&files.flags.cluster)?;
    let nodes = nodes.select_nodes(&config, &files.flags, plan.from_archive)?;
    let unfenced_nodes = Vec::from_iter(
        nodes.iter().filter(|paths| matches!(paths.open_nonce().load_token(), Ok(None))),
    );
    let run_steps = async {
        let mut inventories = Vec::new();
        for paths in &nodes {
            let inventory = paths.inspect_directory(&config, plan.from_archive).await;
            inventories.extend(inventory.context("nothing was changed")?);
        }
        let epoch =
            NewEpoch { config: &config, inventories: &inventories, nodes: &nodes, files, editor };
        match plan.from_archive {
            true => from_archive::plan_restore(epoch, &open_archive(&config)?, plan, &nodes).await,
            false => {
                let manifest = cold_backup::plan_restore(epoch, plan).await?;
                cold_backup::apply_manifest(&config, &manifest, &nodes)
            }
        }
    };
    let result = run_steps.await;
    // Without a new epoch, the nodes may start again, unless an earlier inventory states their fence.
    if result.is_err() && load_cluster_config(&files.flags.cluster)?.restores == config.restores {
        unfenced_nodes.iter().try_for_each(|paths| paths.open_nonce().remove_nonce())?;
    }
    result
}

impl RestoreFiles {
    fn get_inventory_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{name}.inventory"))
    }

    fn load_inventories(&self, config: &ClusterConfig) -> Result<Vec<Inventory>> {
        let mut inventories = Vec::new();
        for node in config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane)) {
            let path = self.get_inventory_path(&node.name);
            if path.try_exists()? {
                let inventory: Inventory = read_restore_file(&path)?;
                ensure!(
                    (inventory.cluster_id, inventory.node) == (config.cluster_id, node.id),
                    "{path:?} is the inventory of another node or cluster"
                );
                ensure!(
                    inventory.epoch == config.get_epoch(),
                    "{path:?} was written in epoch {}, and the cluster file has epoch {}; inspect \
                     the node again with this cluster file, or remove its inventory",
                    inventory.epoch,
                    config.get_epoch()
                );
                inventories.push(inventory);
            }
        }
        ensure!(
            !inventories.is_empty(),
            "{:?} has no inventory; copy those of `lanecast restore inspect` there",
            self.directory
        );
        Ok(inventories)
    }

    fn load_manifest(&self, config: &ClusterConfig) -> Result<RestoreManifest> {
        let restore = config.restores.iter().rfind(|restore| restore.generation_id.is_some());
        let restore = restore
            .context("the cluster file lists no restore; use the one of `lanecast restore plan`")?;
        let path = self.directory.join(MANIFEST_NAME);
        let manifest: RestoreManifest = read_restore_file(&path)?;
        ensure!(
            manifest.restore == *restore,
            "{path:?} is of epoch {}, and the cluster file's last restore of epoch {}; copy both \
             files from the last `lanecast restore plan`",
            manifest.restore.epoch,
            restore.epoch
        );
        Ok(manifest)
    }
}

fn read_restore_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    decode_restore_file(&bytes)
        .with_context(|| format!("{path:?} is damaged, or of another version of lanecast"))
}

fn write_restore_file(path: &Path, record: &impl Serialize) -> Result<()> {
    let path = std::path::absolute(path)?;
    (SystemDisk.create_directory(path.parent().expect("the file is in a directory")))
        .and_then(|()| write_file_atomically(&SystemDisk, &path, &encode_restore_file(record)))
        .with_context(|| format!("cannot write {path:?}; see --restore-directory"))
}

fn get_node_name(config: &ClusterConfig, node: NodeId) -> &str {
    &config.find_node(node).expect("the node is listed").name
}

fn print_outcome(name: &str, state: &str) {
    print_line(&format!("{name} {state}."));
}

/// A closed standard output must not interrupt the restore.
fn print_line(line: &str) {
    _ = writeln!(io::stdout(), "{line}");
}
