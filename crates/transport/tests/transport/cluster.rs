//! A cluster of two lane nodes and a replica, and functions that drive its buses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::*;
use lanecast_setup::{InitOptions, initialize_cluster};
use lanecast_transport::*;
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

/// Bounds only how long a failing test hangs.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const EAST_LANE: Endpoint = Endpoint { node: NodeId(1), role: Role::Lane };
pub const EAST_GATEWAY: Endpoint = Endpoint { node: NodeId(1), role: Role::Gateway };
pub const WEST_LANE: Endpoint = Endpoint { node: NodeId(2), role: Role::Lane };
pub const WEST_GATEWAY: Endpoint = Endpoint { node: NodeId(2), role: Role::Gateway };

pub struct TestCluster {
    pub directory: ClusterDirectory,
    pub config: Arc<ClusterConfig>,
    _temporary_directory: TempDir,
    _port_reservations: Vec<Socket>,
}

/// A started role, and the listener of its node.
pub struct TestRole {
    pub bus: Bus,
    pub network: NodeNetwork,
}

impl TestCluster {
    pub fn create() -> TestCluster {
        TestCluster::create_with_banks(2)
    }

    pub fn create_with_banks(bank_count: u32) -> TestCluster {
        let (reservations, addresses): (_, Vec<_>) = (0..3).map(|_| reserve_port()).unzip();
        let options = InitOptions {
            regions: vec!["east".to_owned(), "west".to_owned()],
            lane_count: 2,
            lane_node_count: 2,
            replica_count: 1,
            member_count: 1,
            bank_count,
            addresses,
            ..InitOptions::default()
        };
        let temporary_directory = TempDir::new().unwrap();
        let directory = ClusterDirectory::new(&temporary_directory);
        TestCluster {
            config: initialize_cluster(&directory, &options).unwrap(),
            directory,
            _temporary_directory: temporary_directory,
            _port_reservations: reservations,
        }
    }

    /// Changes the configuration of the roles and connectors that are started afterwards.
    pub fn edit_config(&mut self) -> &mut ClusterConfig {
        Arc::make_mut(&mut self.config)
    }

    pub fn start_role(&self, Endpoint { node, role }: Endpoint) -> TestRole {
        let name = &self.config.find_node(node).unwrap().name;
        let credentials =
            NodeCredentials::load(self.directory.get_node_credentials_path(name)).unwrap();
        let mut network = NodeNetwork::bind(
            self.config.clone(),
            node,
            &credentials,
            None,
            GenerationState::Known(Generation::UNRECORDED),
        )
        .unwrap();
        TestRole { bus: Bus::start(network.take_bus_handle(role)), network }
    }

    pub fn create_connector(&self, client_name: &str) -> Connector {
        let credentials = ClientCredentials::load(self.directory.get_client_path(client_name));
        Connector::new(self.config.clone(), &credentials.unwrap()).unwrap()
    }
}

impl TestRole {
    pub fn send_messages(
        &mut self,
        destination: Endpoint,
        messages: impl IntoIterator<Item = NodeMessage>,
    ) {
        let messages = messages.into_iter().map(|message| (destination, message)).collect();
        self.bus.send(&mut Outbox { messages, ..Outbox::default() });
    }

    pub fn send_response(&mut self, session: SessionId, response: Response) {
        self.bus.send(&mut Outbox { responses: vec![(session, response)], ..Outbox::default() });
    }

    /// Returns at least `count` inputs.
    pub async fn receive_inputs(&mut self, count: usize) -> Vec<Input> {
        let mut inputs = Vec::new();
        while inputs.len() < count {
            tokio::time::timeout(TEST_TIMEOUT, self.bus.receive(&mut inputs)).await.unwrap();
        }
        inputs
    }

    /// Returns at least `count` messages. Requires that there is no other input.
    pub async fn receive_messages(&mut self, count: usize) -> Vec<(Endpoint, NodeMessage)> {
        let unwrap_message = |input| match input {
            Input::Message { source, message } => (source, message),
            input => panic!("expected a message, found {input:?}"),
        };
        self.receive_inputs(count).await.into_iter().map(unwrap_message).collect()
    }

    pub async fn accept_session(&mut self) -> (SessionId, ClientIdentity) {
        match &self.receive_inputs(1).await[..] {
            [Input::SessionOpened { session, identity }] => (*session, identity.clone()),
            inputs => panic!("expected one opened session, found {inputs:?}"),
        }
    }
}

/// Binds a socket that does not listen. A node can bind the same port, but the kernel assigns it to
/// no other socket, and connections to it are refused while the node is down.
fn reserve_port() -> (Socket, String) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.set_reuse_address(true).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap().to_string();
    (socket, address)
}

/// Returns a batch of about `byte_count` bytes whose contents depend on `seed`.
pub fn build_batch(seed: u64, byte_count: usize) -> Batch {
    let bytes: Vec<u8> = (seed..).take(byte_count).map(|value| (value % 251) as u8).collect();
    let id = seed.to_le_bytes();
    (bytes.chunks(30_000))
        .map(|payload| Transaction { client_id: ClientId(1), id: &id, payload })
        .collect()
}
