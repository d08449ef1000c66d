//! A cluster's real files, listeners and TLS, with closures in place of its roles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use lanecast_protocol::{
    ClientId, ClusterConfig, Credit, Generation, GenerationState, Input, Outbox, Position, Request,
    Response, Restore, Role,
};
use lanecast_setup::{InitOptions, initialize_cluster};
use lanecast_transport::{Bus, ClusterDirectory, NodeCredentials, NodeNetwork};
use tokio::net::TcpSocket;
use tokio::sync::oneshot;

pub struct MockCluster {
    pub config: Arc<ClusterConfig>,
    pub directory: ClusterDirectory,
    _temporary_directory: tempfile::TempDir,
    /// Bound but not listening, so that a stopped node refuses dials and keeps its port.
    _reserved_ports: Vec<TcpSocket>,
}

const UNLIMITED_CREDIT: Credit =
    Credit { limit_bytes: u64::MAX, window_bytes: u64::MAX, refusal: None, is_slow: false };

/// A running role. Dropping it closes its listener and connections.
pub struct MockNode {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for MockNode {
    fn drop(&mut self) {
        self.stop_sender.take();
        let outcome = self.thread.take().unwrap().join();
        assert!(outcome.is_ok() || std::thread::panicking(), "the mock node panicked");
    }
}

impl MockCluster {
    /// Creates one region with three gateways and two replicas, none of them running.
    #[allow(dead_code)] // Not every test binary has these counts.
    pub fn new(bank_count: u32) -> MockCluster {
        MockCluster::with_lane_nodes(bank_count, 3)
    }

    /// Does what [`MockCluster::new`] does, with `lane_node_count` lane nodes, each also a gateway.
    pub fn with_lane_nodes(bank_count: u32, lane_node_count: usize) -> MockCluster {
        MockCluster::with_node_counts(bank_count, lane_node_count, 2)
    }

    pub fn with_node_counts(
        bank_count: u32,
        lane_node_count: usize,
        replica_count: usize,
    ) -> MockCluster {
        let reserve_port = |_| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        let sockets: Vec<_> = (0..lane_node_count + replica_count).map(reserve_port).collect();
        let options = InitOptions {
            regions: vec!["east".into()],
            rtt_ms: BTreeMap::new(),
            lane_count: 1,
            lane_node_count,
            replica_count,
            force: true,
            bank_count,
            addresses: sockets
                .iter()
                .map(|socket| socket.local_addr().unwrap().to_string())
                .collect(),
            ..InitOptions::default()
        };
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        MockCluster {
            config: initialize_cluster(&directory, &options).unwrap(),
            directory,
            _temporary_directory: temporary_directory,
            _reserved_ports: sockets,
        }
    }

    /// Makes the nodes that start from now on those of a restored cluster.
    #[allow(dead_code)] // Not every test binary restores.
    pub fn add_restore(&mut self) {
        let epoch = self.config.get_epoch() + 1;
        let restore = Restore {
            epoch,
            generation_id: Some(epoch),
            first_position: Position(0),
            archive_segment: None,
        };
        Arc::make_mut(&mut self.config).restores.push(restore);
    }

    /// Does what `add_restore` does, for a forced recovery, which keeps the generation.
    #[allow(dead_code)] // Not every test binary restores.
    pub fn add_recovery(&mut self) {
        self.add_restore();
        Arc::make_mut(&mut self.config).restores.last_mut().unwrap().generation_id = None;
    }

    /// Runs `role` on the node that the operator ranks at `rank`. `answer_request` returns the
    /// frames that answer a request.
    pub fn start_node(
        &self,
        role: Role,
        rank: usize,
        mut answer_request: impl FnMut(ClientId, Request) -> Vec<Response> + Send + 'static,
    ) -> MockNode {
        let node = self.config.rank_endpoints(role, "east", 0)[rank].node;
        let name = &self.config.find_node(node).unwrap().name;
        let credentials = NodeCredentials::load(self.directory.get_node_credentials_path(name));
        let mut network = NodeNetwork::bind(
            self.config.clone(),
            node,
            &credentials.unwrap(),
            None,
            GenerationState::Known(Generation::UNRECORDED),
        )
        .unwrap();
        let replicas = self.config.rank_endpoints(Role::Replica, "east", 0);
        let statement_nodes = Vec::from_iter(replicas.iter().map(|endpoint| endpoint.node));
        let mut nodes = statement_nodes.clone();
        nodes.retain(|&id| self.config.find_node(id).unwrap().is_full_replica());
        let replica_list =
            Response::ReplicaList { revision: self.config.revision, nodes, statement_nodes };
        let (stop_sender, stop) = oneshot::channel();
        let mut serve_sessions = async move |network: &mut NodeNetwork| {
            let mut bus = Bus::start(network.take_bus_handle(role));
            let (mut inputs, mut outbox) = (Vec::new(), Outbox::default());
            let mut client_ids = BTreeMap::new();
            loop {
                bus.receive(&mut inputs).await;
                for input in inputs.drain(..) {
                    if let Input::SessionOpened { session, identity } = input {
                        client_ids.insert(session, identity.client_id);
                    } else if let Input::Request { session, request } = input {
                        // The handlers match `Submit` only.
                        let request = match request {
                            Request::CheckedSubmit { tags, batch, .. } => {
                                Request::Submit { tags, batch }
                            }
                            request => request,
                        };
                        let responses = match &request {
                            Request::Submit { tags, .. } if tags.is_empty() => {
                                vec![Response::Credit(UNLIMITED_CREDIT)]
                            }
                            Request::ReplicaList => vec![replica_list.clone()],
                            _ => answer_request(client_ids[&session], request),
                        };
                        outbox
                            .responses
                            .extend(responses.into_iter().map(|response| (session, response)));
                    }
                }
                bus.send(&mut outbox);
            }
        };
        let thread = std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                tokio::select! {
                    _ = serve_sessions(&mut network) => {}
                    _ = stop => {}
                }
            });
        });
        MockNode { stop_sender: Some(stop_sender), thread: Some(thread) }
    }
}
