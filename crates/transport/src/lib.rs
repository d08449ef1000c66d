//! Credentials, mutual TLS connections, framing and the message bus.
#![allow(unused, clippy::all)]

mod clock;

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use clock::read_clock;
use lanecast_protocol::*;

/// The reason why a cluster's files or listener cannot be created or used.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {}

/// The reason why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {}

impl ConnectError {
    /// Returns whether the same dial will fail again until credentials or configuration change.
    pub fn is_permanent(&self) -> bool {
        todo!()
    }
}

/// The reason why an established connection yields no more messages.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {}

pub fn load_cluster_config(path: impl AsRef<Path>) -> Result<Arc<ClusterConfig>, SetupError> {
    todo!()
}

/// The options of `lanecast init`. The default is 3 regions, 64 lanes, 9 lane nodes, 6 replicas.
#[derive(Clone, Debug, Default)]
pub struct InitOptions {
    pub regions: Vec<String>,
    pub rtt_ms: BTreeMap<String, f64>,
    pub lane_count: usize,
    pub lane_node_count: usize,
    pub replica_count: usize,
    pub member_count: usize,
    pub bank_count: u32,
    /// One `HOST:PORT` per node: lane nodes, then replicas. If empty, 127.0.0.1 from `base_port`.
    pub addresses: Vec<String>,
    pub base_port: u16,
    pub proxy: Option<ProxyConfig>,
    pub settings: Settings,
}

/// Writes the cluster file and all credentials. It does not initialize data directories.
pub fn initialize_cluster(
    directory: &ClusterDirectory,
    options: &InitOptions,
) -> Result<Arc<ClusterConfig>, SetupError> {
    todo!()
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);
impl ClusterDirectory {
    pub fn new(path: impl AsRef<Path>) -> ClusterDirectory {
        todo!()
    }
    pub fn from_config_path(path: impl AsRef<Path>) -> ClusterDirectory {
        todo!()
    }
    pub fn get_path(&self) -> &Path {
        todo!()
    }
    pub fn get_config_path(&self) -> PathBuf {
        todo!()
    }
    pub fn get_node_credentials_path(&self, name: &str) -> PathBuf {
        todo!()
    }
    pub fn get_node_data_path(&self, name: &str) -> PathBuf {
        todo!()
    }
    pub fn get_client_path(&self, name: &str) -> PathBuf {
        todo!()
    }
}

pub struct NodeCredentials(());
impl NodeCredentials {
    pub fn load(directory: impl AsRef<Path>) -> Result<NodeCredentials, SetupError> {
        todo!()
    }
    pub fn get_id_hash_key(&self) -> Option<[u8; 16]> {
        todo!()
    }
}

#[derive(Clone)]
pub struct ClientCredentials(());
impl ClientCredentials {
    pub fn load(directory: impl AsRef<Path>) -> Result<ClientCredentials, SetupError> {
        todo!()
    }
    pub fn get_identity(&self) -> &ClientIdentity {
        todo!()
    }
}

/// Raises the soft limit on open files to the hard limit. `bind` and `Connector::new` call it.
pub fn raise_open_file_limit() {
    todo!()
}

/// Dropping it closes the listener, so keep it for as long as the node runs.
pub struct NodeNetwork(());
impl NodeNetwork {
    pub fn bind(
        config: Arc<ClusterConfig>,
        node: NodeId,
        credentials: &NodeCredentials,
        listen_address: Option<&str>,
    ) -> Result<NodeNetwork, SetupError> {
        todo!()
    }
    /// Panics if the node does not have `role`, or if its handle was already taken.
    pub fn take_bus_handle(&mut self, role: Role) -> BusHandle {
        todo!()
    }
}

pub struct BusHandle(());

/// Not `Send`: it stays on the thread of the role's current_thread runtime.
pub struct Bus(PhantomData<*const ()>);
impl Bus {
    pub fn start(handle: BusHandle) -> Bus {
        todo!()
    }
    /// Waits for one input, then appends all that are ready. Cancel-safe.
    pub async fn receive(&mut self, inputs: &mut Vec<Input>) {
        todo!()
    }
    pub fn send(&mut self, outbox: &mut Outbox) {
        todo!()
    }
    pub fn connect_eagerly(&mut self, destination: Endpoint, channel: Channel) {
        todo!()
    }
    pub fn get_queued_bytes(&self, session: SessionId) -> usize {
        todo!()
    }
    pub fn close_session(&mut self, session: SessionId) {
        todo!()
    }
}

#[derive(Clone)]
pub struct Connector(());
impl Connector {
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
    ) -> Result<Connector, SetupError> {
        todo!()
    }
    /// Has its own timeout of a few seconds.
    pub async fn connect(
        &self,
        endpoint: Endpoint,
    ) -> Result<(MessageReader<Response>, MessageWriter<Request>), ConnectError> {
        todo!()
    }
}

pub struct MessageReader<M>(PhantomData<M>);
impl<M: Message> MessageReader<M> {
    /// Returns `None` once the peer has closed the connection. Cancel-safe.
    pub async fn read_message(&mut self) -> Result<Option<M>, ReadError> {
        todo!()
    }
}

pub struct MessageWriter<M>(PhantomData<M>);
impl<M: Message> MessageWriter<M> {
    pub fn queue_message(&mut self, message: M) {
        todo!()
    }
    /// Cancel-safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        todo!()
    }
    pub fn get_queued_bytes(&self) -> usize {
        todo!()
    }
}
