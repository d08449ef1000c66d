//! Starts the threads of a node's roles, and stops the node when any of them fails.

mod adopted_file;
mod epoch_recorder;
mod ignored_signals;
mod lane_start;
mod shutdown;
mod state_machine_binding;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use lanecast_gateway::Gateway;
use lanecast_lane::LaneHost;
use lanecast_merge::Aggregator;
use lanecast_metrics::Monitor;
use lanecast_protocol::{ClusterConfig, Outbox, PayloadSplit, Role};
use lanecast_storage::GenerationFile;
use lanecast_storage::disk::{SystemDisk, sync_tree};
use lanecast_transport::cluster_files::ADOPTED_CLUSTER_FILE;
use lanecast_transport::{
    BusHandle, ClusterDirectory, NodeCredentials, NodeNetwork, Reloader, SetupError, bind_listener,
    confirm_id_hash_key, discover_generation, read_clock,
};

pub use self::shutdown::is_terminating;
use crate::driver::GatewayExecutor;
use crate::lane_workers::LaneWorkers;
use crate::{NodeError, RoleRunner, drive_role, open_replica_directory};
use lanecast_node_storage::{NodeData, NodeGeneration, StorageError, StorageOptions};

pub struct NodeOptions {
    /// The node's name in the cluster file.
    pub name: String,
    /// The file that `config` was loaded from. The node polls it, and its credentials.
    pub cluster_path: PathBuf,
    pub credentials_directory: PathBuf,
    pub data_directory: PathBuf,
    /// Defaults to the node's address in the cluster file.
    pub listen_address: Option<String>,
    /// Defaults to the node's `http_address`.
    pub http_listen_address: Option<String>,
}

impl NodeOptions {
    /// Returns the paths that `lanecast init` chooses for the node `name` beside `cluster_path`.
    pub fn new(cluster_path: PathBuf, name: &str) -> NodeOptions {
        let directory = ClusterDirectory::from_config_path(&cluster_path);
        NodeOptions {
            name: name.to_owned(),
            cluster_path,
            credentials_directory: directory.get_node_credentials_path(name),
            data_directory: directory.get_node_data_path(name),
            listen_address: None,
            http_listen_address: None,
        }
    }
}

/// Spawns threads whose failure ends [`run_roles`].
pub(crate) struct Threads {
    outcomes: mpsc::Sender<Result<(), NodeError>>,
}

impl Threads {
    pub fn spawn_thread(
        &self,
        name: &'static str,
        run: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let outcomes = self.outcomes.clone();
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(run));
            if let Err(error) = result.unwrap_or(Err(NodeError::ThreadPanicked(name))) {
                // The receiver is gone only if another thread has already failed.
                let _ = outcomes.send(Err(error));
            }
        })?;
        Ok(())
    }
}

/// Runs all roles of a node until one of them fails, the cluster file no longer has the node, or
/// the node has transferred its leaderships after SIGTERM. The process must then exit.
///
/// `run_replica` and `run_relay` are called only if the node has their roles. Its leaders store batches as
/// the columns of `payload_split`.
pub fn run_roles(
    config: Arc<ClusterConfig>,
    options: NodeOptions,
    payload_split: Option<PayloadSplit>,
    run_replica: RoleRunner,
    run_relay: RoleRunner,
) -> Result<(), NodeError> {
    thread::Builder::new().name("signals".to_owned()).spawn(ignored_signals::ignore_signals()?)?;
    let (outcomes, first_outcome) = mpsc::channel();
    let threads = Threads { outcomes: outcomes.clone() };
    let (started_roles, shutdown_outcomes) = (shutdown::StartedRoles::default(), outcomes.clone());
    let wait_for_termination = shutdown::handle_termination(started_roles.clone())?;
    threads.spawn_thread("shutdown", move || {
        wait_for_termination();
        let _ = shutdown_outcomes.send(Ok(()));
        Ok(())
    })?;
    let config = options.select_config(config)?;
    let node = config.find_node_by_name(&options.name).cloned();
    // Unlike a misspelled name, or a new node that lacks its file, a removed node has run before.
    let has_data = ["identity.toml", ADOPTED_CLUSTER_FILE]
        .iter()
        .any(|name| options.data_directory.join(name).exists());
    if node.is_none() && has_data && NodeCredentials::load(&options.credentials_directory).is_ok() {
        tracing::info!("stopping, because the cluster file no longer has this node");
        return Ok(());
    }
    let node = node.ok_or_else(|| NodeError::UnknownNode(options.name.clone()))?;
    let credentials = NodeCredentials::load(&options.credentials_directory)?;
    // An installation or a restore may have left these files only in the page cache.
    sync_tree(&options.credentials_directory).map_err(StorageError::Sync)?;
    sync_tree(&options.data_directory).map_err(StorageError::Sync)?;
    let monitor = Monitor::start(&config, &node, &options.data_directory)?;

    // Recovery comes first, so that peers never queue messages for a node that is not reading.
    let mut lane_state = None;
    if node.roles.contains(&Role::Lane) {
        let id_hash_key = credentials.verify_id_hash_key(config.cluster_id)?;
        let storage = StorageOptions::for_system_disk(&options.data_directory, id_hash_key)?;
        let start_time = Instant::now();
        let lanes = lane_start::recover_under_key(&config, node.id, &credentials, &storage)?;
        lane_state = Some((lanes, storage.hasher));
        tracing::info!(duration = ?start_time.elapsed(), "lanes recovered");
    }
    let is_replica_only = node.roles.contains(&Role::Replica) && lane_state.is_none();
    let _locked_directory = (is_replica_only)
        .then(|| open_replica_directory(&config, &node, &options.data_directory))
        .transpose()?;
    if lane_state.is_some() || is_replica_only {
        options
            .bind_state_machine(&config, lane_state.as_ref().map(|((_, recovery), _)| recovery))?;
    }
    let listen_address = options.listen_address.as_deref();
    let data = (lane_state.is_some() || is_replica_only).then(|| NodeData {
        generation_file: GenerationFile::new(Arc::new(SystemDisk), &options.data_directory),
        lane_recovery: lane_state.as_ref().map(|((_, recovery), _)| recovery),
        has_replica_files: options.data_directory.join("replica").exists(),
        new_nonce: rand::random(),
    });
    let mut generation = NodeGeneration::open(&config, data)?;
    let state = generation.get_state().clone();
    let mut network =
        NodeNetwork::bind(config.clone(), node.id, &credentials, listen_address, state)?;
    let mut reloader = Reloader::new(
        &network,
        options.cluster_path.clone(),
        options.credentials_directory.clone(),
    );
    if !has_data {
        reloader.record_empty_directory();
    }
    let (writer, data_directory) = (reloader.create_writer(), options.data_directory.clone());
    let view = network.watch_view();
    threads.spawn_thread("discovery", move || {
        Ok(run_future(discover_generation(view, |found| generation.adopt_generation(found)))??)
    })?;
    threads.spawn_thread("adopted-file", move || {
        writer.store_files(|config| adopted_file::store_file(&data_directory, config));
        Ok(())
    })?;
    threads.spawn_thread("reload", move || {
        reloader.poll_until_removed();
        tracing::info!("stopping, because the cluster file no longer has this node");
        let _ = outcomes.send(Ok(()));
        Ok(())
    })?;
    monitor.attach_roles(&network);
    started_roles.get_or_init(|| (node.id, network.create_probes()));

    if let Some(((storage, recovery), hasher)) = lane_state {
        let confirmation = confirm_id_hash_key(config.clone(), node.id, credentials.clone());
        threads.spawn_thread("key-check", move || Ok(run_future(confirmation)?.map(drop)?))?;
        let file = GenerationFile::new(Arc::new(SystemDisk), &options.data_directory);
        let recorder =
            epoch_recorder::record_epochs(network.watch_view(), network.create_probes(), file);
        threads.spawn_thread("epochs", move || Ok(run_future(recorder)?))?;
        let (config, node, bus) =
            (config.clone(), node.clone(), network.take_bus_handle(Role::Lane));
        let workers = LaneWorkers::spawn(storage, hasher, &threads, monitor.clone())?;
        threads.spawn_thread("lane", move || {
            let host = LaneHost::new(
                config,
                &node,
                recovery,
                hasher,
                payload_split,
                rand::random(),
                read_clock(),
            );
            drive_role(bus, host, workers, Duration::ZERO)
        })?;
    }
    if let Some(address) = &node.http_address {
        let address = options.http_listen_address.as_ref().unwrap_or(address).clone();
        let listener =
            bind_listener(&address).map_err(|cause| SetupError::Listen { address, cause })?;
        let (view, bus) = (network.watch_view(), network.take_bus_handle(Role::Http));
        threads.spawn_thread("http", move || Ok(lanecast_http::run_http(listener, view, bus)?))?;
    }
    let runners: [(Role, &str, RoleRunner); 4] = [
        (Role::Aggregator, "aggregator", Box::new(run_aggregator)),
        (Role::Gateway, "gateway", Box::new(run_gateway)),
        (Role::Relay, "relay", run_relay),
        (Role::Replica, "replica", run_replica),
    ];
    for (role, name, run_role) in runners {
        if node.roles.contains(&role) {
            let bus = network.take_bus_handle(role);
            threads.spawn_thread(name, move || run_role(bus))?;
        }
    }
    tracing::info!(name = node.name, address = node.address, roles = ?node.roles, "node started");
    drop(threads);
    first_outcome.recv().unwrap_or(Ok(()))
}

fn run_future<F: Future>(future: F) -> std::io::Result<F::Output> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}

fn run_aggregator(bus: BusHandle) -> Result<(), NodeError> {
    let aggregator = Aggregator::new(&bus.get_view().config, &bus.get_view().node, read_clock());
    drive_role(bus, aggregator, Outbox::default(), Duration::ZERO)
}

fn run_gateway(bus: BusHandle) -> Result<(), NodeError> {
    let (view, first_request_id) = (bus.get_view(), rand::random::<u64>() >> 1);
    let gateway = Gateway::new(view.config.clone(), &view.node, first_request_id, read_clock());
    drive_role(bus, gateway, GatewayExecutor::default(), Duration::ZERO)
}
