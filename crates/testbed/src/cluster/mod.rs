//! A cluster of real processes on loopback: the link emulator and one `lanecast node` per node.
//!
//! A node runs from [`LocalCluster::start`] or [`LocalCluster::restart_node`] until it is killed,
//! and nothing restarts it implicitly. No process outlives the [`LocalCluster`] or its process.

mod cpu_starvation;
mod directory;
mod disk_faults;
mod emulator;
mod files;
mod ports;
mod process;
mod rolling_restart;
mod status;
mod volume;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanecast_protocol::{ClusterConfig, LimitOverride, NodeId, ProxyScope, RetentionConfig, Role};
use lanecast_transport::{ClientCredentials, ClusterDirectory, raise_open_file_limit};
use rustix::process::Signal;
use serde_json::json;

use crate::link_emulator::{Command, Reply};
use crate::workload::Topology;
pub use cpu_starvation::CpuStarvation;
use directory::OpenDirectory;
pub use disk_faults::RestoreMode;
use emulator::EmulatorProcess;
pub use emulator::LINK_EMULATOR_NAME;
pub use ports::PortReservation;
pub use process::{
    ManagedProcess, PARENT_PID_VARIABLE, ResourceUsage, UnexpectedExit, bind_to_parent_process,
};
pub use status::{ClusterStatus, StatusReader};
pub use volume::{Volume, VolumeKind};

/// The name of the client that holds the operator role.
pub const OPERATOR_NAME: &str = "operator";
/// After this time, a lane with a leader other than its preferred one counts as ready.
const PREFERRED_LEADER_TIMEOUT: Duration = Duration::from_secs(15);
/// Further replicas hash their traces, which would otherwise outweigh the logs on the shared disk.
pub(crate) const FULL_TRACE_COUNT: usize = 9;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Each poll costs every node a handshake, so a large cluster is polled less often.
const READY_POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);

/// The settings of a [`LocalCluster`]. `bank_count`, `proxy_scope` and `retention` apply to a new
/// cluster only.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `lanecast` executable.
    pub binary: PathBuf,
    /// A directory that already holds a cluster keeps its data.
    pub directory: PathBuf,
    /// `None` accepts any existing cluster, and creates one with [`Topology::build_small`].
    pub topology: Option<Topology>,
    pub bank_count: u32,
    /// The most replicas of a new cluster that also serve the HTTP API.
    pub http_node_count: usize,
    pub proxy_scope: ProxyScope,
    pub retention: RetentionConfig,
    /// The primary state machine, if not the ledger.
    pub state_machine: Option<String>,
    /// The limits of one client of a new cluster.
    pub limit_override: Option<LimitOverride>,
    /// The seed of the link emulator's jitter.
    pub seed: u64,
    /// Receives one `NAME.log` per process. The default is `logs` in `directory`.
    pub log_directory: Option<PathBuf>,
    /// Receives the replicas' trace files.
    pub trace_directory: Option<PathBuf>,
    /// Receives the replicas' `applied-NAME-N.csv` files.
    pub history_directory: Option<PathBuf>,
    /// Gives each node a file system of its own, whose data ends with the [`LocalCluster`].
    pub volume_kind: Option<VolumeKind>,
}

impl ClusterOptions {
    /// Returns the options of a small cluster with 6 banks.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> ClusterOptions {
        ClusterOptions {
            binary: binary.into(),
            directory: directory.into(),
            topology: None,
            bank_count: 6,
            http_node_count: 0,
            proxy_scope: ProxyScope::CrossRegion,
            retention: RetentionConfig::default(),
            state_machine: None,
            limit_override: None,
            seed: 0,
            log_directory: None,
            trace_directory: None,
            history_directory: None,
            volume_kind: None,
        }
    }
}

/// The running processes of one cluster. Dropping it kills them and keeps the directory.
pub struct LocalCluster {
    /// One element per node of the configuration, in its order.
    nodes: Vec<ManagedProcess>,
    /// Empty, or in the order of `nodes`. Declared later, so that it is dropped once they are dead.
    volumes: Vec<Volume>,
    emulator: Option<EmulatorProcess>,
    status_reader: StatusReader,
    directory: OpenDirectory,
}

impl LocalCluster {
    /// Creates the cluster if it does not exist, and starts all of its processes.
    pub fn start(options: &ClusterOptions) -> Result<LocalCluster> {
        raise_open_file_limit();
        let directory = OpenDirectory::open(options)?;
        let (layout, config) = (&directory.layout, &directory.config);
        let default_log_directory = layout.get_path().join("logs");
        let log_directory =
            create_directory(options.log_directory.as_ref().unwrap_or(&default_log_directory))?;
        let binary = format_path(&options.binary)?;
        let config_path = format_path(&layout.get_config_path())?;
        let build_process = |name: &str, subcommand: &str, arguments: &[String]| {
            let prefix = [&binary, subcommand, "--cluster", &config_path].map(String::from);
            ManagedProcess::new(name, [&prefix[..], arguments].concat(), &log_directory)
        };

        let jitter_ms = options.topology.as_ref().map_or(0.0, |topology| topology.jitter_ms);
        let arguments = [format!("--jitter-ms={jitter_ms}"), format!("--seed={}", options.seed)];
        let emulator = build_process(LINK_EMULATOR_NAME, "link-emulator", &arguments);
        let emulator = config.proxy.is_some().then(|| EmulatorProcess::start(emulator));
        let emulator = emulator.transpose()?;

        let replica_arguments = prepare_replica_arguments(options)?;
        let volumes = disk_faults::create_volumes(options.volume_kind, &directory)?;
        let (mut nodes, mut replica_count) = (Vec::new(), 0);
        for node in &config.nodes {
            let mut arguments = vec!["--name".to_owned(), node.name.clone()];
            if node.roles.contains(&Role::Replica) {
                arguments.extend_from_slice(&replica_arguments);
                replica_count += usize::from(!node.apply_only);
                if replica_count > FULL_TRACE_COUNT && options.trace_directory.is_some() {
                    arguments.push("--hash-trace".to_owned());
                }
            }
            nodes.push(build_process(&node.name, "node", &arguments));
        }
        // A replica that finds no relay running connects to all members of its region.
        let mut start_order = Vec::from_iter(config.nodes.iter().zip(&mut nodes));
        start_order.sort_by_key(|(node, _)| !node.roles.contains(&Role::Relay));
        for (_, process) in start_order {
            process.start(Stdio::null(), Stdio::null())?;
        }
        let operator = ClientCredentials::load(layout.get_client_path(OPERATOR_NAME))?;
        let status_reader = StatusReader::new(config, &operator)?;
        let cluster = LocalCluster { nodes, volumes, emulator, status_reader, directory };
        cluster.remove_process_list();
        Ok(cluster)
    }

    pub fn get_config(&self) -> &Arc<ClusterConfig> {
        &self.directory.config
    }

    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory.layout
    }

    pub fn get_status_reader(&self) -> &StatusReader {
        &self.status_reader
    }

    /// Loads the credentials of `operator` or of `bank-N`.
    pub fn load_client_credentials(&self, client_name: &str) -> Result<ClientCredentials> {
        Ok(ClientCredentials::load(self.get_directory().get_client_path(client_name))?)
    }

    /// Waits until every role of every running node answers, every lane has an admitting leader,
    /// and every gateway knows all leaders. For 15 s it also waits for the preferred leaders,
    /// unless a node is down. Then it writes `processes.json`. Fails if a process
    /// exits unexpectedly.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let start = Instant::now();
        let config = self.get_config().clone();
        let killed_nodes = self.list_down_nodes();
        let interval = READY_POLL_INTERVAL_PER_NODE * config.nodes.len() as u32;
        loop {
            tokio::time::sleep(interval.max(READY_POLL_INTERVAL)).await;
            let roles = [Role::Lane, Role::Gateway, Role::Replica];
            let status = self.status_reader.fetch_cluster_status(&roles, &killed_nodes).await;
            if let Some(exit) = self.poll_unexpected_exit() {
                return Err(exit.into());
            }
            let is_early = killed_nodes.is_empty() && start.elapsed() < PREFERRED_LEADER_TIMEOUT;
            let Some(blocker) = status.find_blocker(&config, is_early) else {
                return self.write_process_list();
            };
            ensure!(
                start.elapsed() < READY_TIMEOUT,
                "the cluster is not ready after {READY_TIMEOUT:?}: {blocker}"
            );
        }
    }

    /// Returns the nodes that were killed, or whose unexpected exit was reported.
    pub fn list_down_nodes(&self) -> Vec<NodeId> {
        let nodes = self.get_config().nodes.iter().zip(&self.nodes);
        nodes.filter(|(_, process)| process.get_pid().is_none()).map(|(node, _)| node.id).collect()
    }

    /// Reports one process that has ended without being killed through this type. Each exit is
    /// reported once.
    pub fn poll_unexpected_exit(&mut self) -> Option<UnexpectedExit> {
        self.iter_processes().find_map(ManagedProcess::poll_exit)
    }

    /// Sends SIGSTOP to a node.
    pub fn pause_node(&self, name: &str) -> Result<()> {
        self.nodes[self.find_node_index(name)?].send_signal(Signal::STOP)
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, name: &str) -> Result<()> {
        self.nodes[self.find_node_index(name)?].send_signal(Signal::CONT)
    }

    /// Sends SIGKILL to a node and waits for its exit.
    pub fn kill_node(&mut self, name: &str) -> Result<()> {
        self.kill_nodes(&[name])
    }

    /// Sends SIGKILL to all of the nodes before it waits for any exit.
    pub fn kill_nodes(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        let indexes = names.iter().map(|name| self.find_node_index(name.as_ref()));
        let indexes: Vec<usize> = indexes.collect::<Result<_>>()?;
        indexes.iter().for_each(|&index| self.nodes[index].begin_kill());
        indexes.iter().for_each(|&index| self.nodes[index].kill());
        self.write_process_list()
    }

    /// Starts a node on its existing data, after killing it if it is running.
    pub fn restart_node(&mut self, name: &str) -> Result<()> {
        let index = self.find_node_index(name)?;
        self.nodes[index].start(Stdio::null(), Stdio::null())?;
        self.write_process_list()
    }

    /// Adds a variable to the environment of a node's later starts.
    pub fn set_node_variable(&mut self, name: &str, key: &str, value: &str) -> Result<()> {
        let index = self.find_node_index(name)?;
        self.nodes[index].set_variable(key, value);
        Ok(())
    }

    pub fn get_node_pid(&self, name: &str) -> Result<u32> {
        let pid = self.nodes[self.find_node_index(name)?].get_pid();
        pid.with_context(|| format!("{name} is not running"))
    }

    /// Sends `command` to the link emulator, and returns once it is in effect.
    pub fn control_links(&mut self, command: &Command) -> Result<Reply> {
        self.emulator.as_mut().context("the cluster file has no proxy")?.send_command(command)
    }

    /// Returns the bytes that the link emulator has carried between regions.
    pub fn fetch_cross_region_bytes(&mut self) -> Result<u64> {
        match self.control_links(&Command::GetCounters)? {
            Reply::Counters { cross_region_bytes } => Ok(cross_region_bytes),
            reply => bail!("the link emulator answered get_counters with {reply:?}"),
        }
    }

    /// Returns the usage of each node, in the configuration's order, killed processes included.
    pub fn read_node_usage(&self) -> Vec<ResourceUsage> {
        self.nodes.iter().map(ManagedProcess::read_usage).collect()
    }

    pub fn read_emulator_usage(&self) -> ResourceUsage {
        self.emulator.as_ref().map(|emulator| emulator.process.read_usage()).unwrap_or_default()
    }

    /// Kills all processes at the same time and waits for their exits, as dropping does.
    pub fn stop(self) {}

    fn iter_processes(&mut self) -> impl Iterator<Item = &mut ManagedProcess> {
        self.nodes.iter_mut().chain(self.emulator.as_mut().map(|emulator| &mut emulator.process))
    }

    fn find_node_index(&self, name: &str) -> Result<usize> {
        (self.get_config().nodes.iter().position(|node| node.name == name))
            .with_context(|| format!("the cluster has no node with name={name:?}"))
    }

    /// Replaces `processes.json` atomically.
    fn write_process_list(&self) -> Result<()> {
        let entries = self.get_config().nodes.iter().zip(&self.nodes).map(|(node, process)| {
            json!({
                "name": node.name,
                "roles": node.roles,
                "region": node.region,
                "pid": process.get_pid(),
                "data_directory": self.get_directory().get_node_data_path(&node.name),
                "command": process.get_command_line(),
            })
        });
        let text = serde_json::to_string_pretty(&entries.collect::<Vec<_>>())? + "\n";
        let path = self.get_process_list_path();
        let temporary_path = path.with_extension("json.tmp");
        (fs::write(&temporary_path, text).and_then(|()| fs::rename(&temporary_path, &path)))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Removes `processes.json`, so that no script signals a process ID that the kernel has reused.
    fn remove_process_list(&self) {
        fs::remove_file(self.get_process_list_path()).ok();
    }

    /// Returns the path of `processes.json`, which exists from when the cluster is first ready.
    pub fn get_process_list_path(&self) -> PathBuf {
        self.get_directory().get_path().join("processes.json")
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.remove_process_list();
        self.iter_processes().for_each(ManagedProcess::begin_kill);
        // A node that writes to a frozen volume cannot exit. The call fails for all other volumes.
        self.volumes.iter().for_each(|volume| drop(volume.set_frozen(false)));
    }
}

fn prepare_replica_arguments(options: &ClusterOptions) -> Result<Vec<String>> {
    let mut arguments = Vec::new();
    for (flag, path) in
        [("--trace-dir", &options.trace_directory), ("--history-dir", &options.history_directory)]
    {
        if let Some(path) = path {
            arguments.extend([flag.to_owned(), format_path(&create_directory(path)?)?]);
        }
    }
    Ok(arguments)
}

fn create_directory(path: &Path) -> Result<PathBuf> {
    (fs::create_dir_all(path).and_then(|()| path.canonicalize()))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Returns `path` as the text that `processes.json` requires.
fn format_path(path: &Path) -> Result<String> {
    Ok(path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.to_owned())
}
