//! `lanecast node`: runs one node of a cluster, with the ledger as its state machine.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lanecast_ledger::{Ledger, get_result_name};
use lanecast_protocol::{ClusterConfig, Role};
use lanecast_replica::{NodeOptions, ReplicaOptions, run_node};
use lanecast_statements::{StatementLedger, StatementOptions};
use lanecast_storage::disk::SystemDisk;
use lanecast_transport::load_cluster_config;

use super::operator;
use crate::memory::prefault_memory;

/// The lane count approximates the load that a cluster is sized for: the peak load has this many
/// lanes.
const PEAK_LANE_COUNT: usize = 64;
/// About what a node takes at that load, apart from a lane node's log cache.
const PEAK_BUFFER_BYTES: usize = 192 << 20;
/// The nodes whose addresses have one host share this much.
const MACHINE_PREFAULT_BYTES_MAX: usize = 16 << 30;
/// Limits the rate of restarts while their cause lasts.
const RESTART_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<operator::node::Command>,
    /// The cluster file.
    #[arg(long, env = "LANECAST_CLUSTER", value_name = "FILE", required = true)]
    cluster: Option<PathBuf>,
    /// The node's name in the cluster file.
    #[arg(long, required = true)]
    name: Option<String>,
    /// The node's credentials [default: nodes/NAME/credentials beside the cluster file].
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// The node's data [default: nodes/NAME/data beside the cluster file].
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The address to listen on [default: the node's address in the cluster file].
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The address that the role http listens on [default: the node's http_address].
    #[arg(long, value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// On a replica, write a fingerprint of each applied transaction to this directory.
    #[arg(long, value_name = "DIR")]
    trace_dir: Option<PathBuf>,
    /// Write one hash per block of the trace. Checking it requires another replica's full trace.
    #[arg(long, requires = "trace_dir")]
    hash_trace: bool,
    /// On a replica, write each applied transaction as CSV to this directory.
    #[arg(long, value_name = "DIR")]
    history_dir: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(command) = arguments.command {
        return operator::node::run_command(command);
    }
    let (cluster_path, name) = arguments.cluster.zip(arguments.name).expect("both are required");
    let config = load_cluster_config(&cluster_path)?;
    prefault_memory(compute_prefault_bytes(&config, &name));
    let defaults = NodeOptions::new(cluster_path, &name);
    let options = NodeOptions {
        credentials_directory: arguments.credentials.unwrap_or(defaults.credentials_directory),
        data_directory: arguments.data_directory.unwrap_or(defaults.data_directory),
        listen_address: arguments.listen,
        http_listen_address: arguments.http_listen,
        ..defaults
    };
    let config = options.select_config(config)?;
    let replica_options = ReplicaOptions {
        data_directory: options.data_directory.clone(),
        trace_directory: arguments.trace_dir,
        is_trace_hashed: arguments.hash_trace,
        history_directory: arguments.history_dir,
        get_result_name,
    };
    // Once an upgrade has replaced the file, this call returns a path that does not exist.
    let binary = std::env::current_exe();
    let statement_node = config.find_node_by_name(&name).filter(|node| node.statements);
    let outcome = if let Some(limit_mib) = statement_node.map(|node| node.statement_limit_mib) {
        let bytes_max = limit_mib.unwrap_or(u64::MAX).saturating_mul(1 << 20);
        let statement_options = StatementOptions { bytes_max, ..StatementOptions::default() };
        let directory = options.data_directory.join("replica/statements");
        let ledger = StatementLedger::open(
            Arc::new(SystemDisk),
            directory,
            config.cluster_id,
            statement_options,
        );
        run_node(config, options, replica_options, ledger.context("cannot start a thread")?)
    } else {
        run_node(config, options, replica_options, Ledger::default())
    };
    match outcome {
        Err(error) if error.is_recoverable() => {
            let error = format!("{:#}", anyhow::Error::new(error));
            // The new process would know nothing of a SIGTERM. The handler exits for a later one.
            let is_enabled = Arc::new(true.into());
            signal_hook::flag::register_conditional_shutdown(
                signal_hook::consts::SIGTERM,
                0,
                is_enabled,
            )?;
            tracing::error!(%error, "restarting this process");
            std::thread::sleep(RESTART_DELAY);
            if lanecast_node::is_terminating() {
                return Ok(ExitCode::SUCCESS);
            }
            let mut command = Command::new(binary?);
            Err(command.args(std::env::args_os().skip(1)).exec()).context("cannot restart the node")
        }
        result => Ok(result.map(|()| ExitCode::SUCCESS)?),
    }
}

fn compute_prefault_bytes(config: &ClusterConfig, name: &str) -> usize {
    let Some(node) = config.find_node_by_name(name) else { return 0 };
    // Only these roles accumulate batches. The others reuse a few megabytes.
    if !node.roles.iter().any(|role| matches!(role, Role::Lane | Role::Replica)) {
        return 0;
    }
    let share_bytes = MACHINE_PREFAULT_BYTES_MAX / config.count_nodes_on_machine(node);
    let cache_mib =
        if node.roles.contains(&Role::Lane) { config.settings.log_cache_mib } else { 0 };
    let window_bytes = lanecast_replica::compute_shard_window_bytes(config, node).unwrap_or(0);
    let peak_bytes = PEAK_BUFFER_BYTES + ((cache_mib as usize) << 20) + window_bytes;
    (peak_bytes / PEAK_LANE_COUNT * config.lanes.len()).min(peak_bytes).min(share_bytes)
}
