//! A node's listener. One thread performs all incoming handshakes, so that they never delay a role,
//! and passes each authenticated connection to the bus of the role that it dialed.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use lanecast_protocol::limits::{FRAME_BYTES_MAX, REQUEST_FRAME_BYTES_MAX};
use lanecast_protocol::{
    Channel, ClientId, ClusterConfig, Epoch, GenerationState, NodeConfig, NodeId, Role,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};

use crate::access::{Peer, PeerClaim};
use crate::access_update::receive_access_update;
use crate::admission::{ConnectionLimits, Handshakes, Permit};
use crate::bus::{AcceptedConnection, BusEvent, BusMonitor, RoleProbe};
use crate::dialer::HANDSHAKE_TIMEOUT;
use crate::hello::{HelloReply, Source, build_generation_error, verify_generation, verify_hello};
use crate::peer_changes::PeerChanges;
use crate::view::ViewPublisher;
use crate::wire::{
    Connection, FrameQueue, ListenerGuard, TlsSession, bind_listener, enlarge_receive_buffer,
    get_open_file_limit, raise_open_file_limit, set_user_timeout,
};
use crate::wire_version::VersionOffer;
use crate::{BusHandle, ConnectError, NodeCredentials, NodeView, NodeWatch, ReadError, SetupError};

/// The delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Keepalive does not probe while data is unsent or unacknowledged. This is as long as it takes.
const SEND_TIMEOUT: Duration = Duration::from_secs(25);
/// It bounds the memory of the concurrent handshakes. A hello has under 200 bytes.
const HELLO_BYTES_MAX: usize = 4 << 10;
/// Unauthenticated peers can cause failures at any rate, so the log has at most one per interval.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_millis(100);

/// The listener of one node. Dropping it closes the listener, but no established connection.
pub struct NodeNetwork {
    pub(crate) publisher: Arc<ViewPublisher>,
    bus_handles: BTreeMap<Role, BusHandle>,
    /// Dropping the sender stops the thread.
    thread: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl NodeNetwork {
    /// Listens on `listen_address`, or by default on the node's address in `config`. Unless
    /// `generation` is known, the node has no links until [`crate::discover_generation`] ends.
    pub fn bind(
        config: Arc<ClusterConfig>,
        node: NodeId,
        credentials: &NodeCredentials,
        listen_address: Option<&str>,
        generation: GenerationState,
    ) -> Result<NodeNetwork, SetupError> {
        let view =
            NodeView::new(config, node, credentials.clone(), watch::Sender::new(generation))?;
        (view.check_own_certificate())
            .map_err(|error| SetupError::UnusableCredentials(error.to_string()))?;
        raise_open_file_limit();

        let watch = watch::Sender::new(view.clone());
        let (mut buses, mut bus_handles) = (BTreeMap::new(), BTreeMap::new());
        for &role in &view.node.roles {
            let (sender, events) = mpsc::unbounded_channel();
            buses.insert(role, sender);
            let (view, watch) = (view.clone(), watch.subscribe());
            let monitor = BusMonitor::new();
            bus_handles.insert(role, BusHandle { role, monitor, view, watch, events });
        }
        let address = listen_address.unwrap_or(&view.node.address).to_owned();
        let file_state = Mutex::new(crate::ClusterFileState::new(&watch.borrow().config));
        let publisher = Arc::new(ViewPublisher { watch, buses, file_state });
        let limits = Mutex::new(ConnectionLimits::new(get_open_file_limit()));
        let acceptor = Acceptor { publisher: publisher.clone(), limits };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = spawn_accept_thread(&address, acceptor, stop_receiver)
            .map_err(|cause| SetupError::Listen { address, cause })?;
        Ok(NodeNetwork { publisher, bus_handles, thread: Some((stop_sender, thread)) })
    }

    /// Returns a watch of the view, which a [`crate::Reloader`] changes.
    pub fn watch_view(&self) -> NodeWatch {
        self.publisher.watch.subscribe()
    }

    /// Returns a probe of each role whose bus handle has not been taken.
    pub fn create_probes(&self) -> Vec<(Role, RoleProbe)> {
        self.bus_handles
            .values()
            .map(|handle| (handle.role, handle.monitor.create_probe()))
            .collect()
    }

    /// Requires that the node has `role`, and that its handle has not been taken.
    pub fn take_bus_handle(&mut self, role: Role) -> BusHandle {
        (self.bus_handles.remove(&role))
            .unwrap_or_else(|| panic!("the node has no unused bus handle for role={role}"))
    }
}

impl Drop for NodeNetwork {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            // The address is free once the thread has ended. A panic has already been printed.
            let _ = thread.join();
        }
    }
}

fn spawn_accept_thread(
    address: &str,
    acceptor: Acceptor,
    stop_receiver: oneshot::Receiver<()>,
) -> io::Result<thread::JoinHandle<()>> {
    let listener = bind_listener(address)?;
    let guard = ListenerGuard(listener.try_clone()?);
    thread::Builder::new().name("accept".to_owned()).spawn(move || {
        let _guard = guard;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("cannot create the runtime of the listener").block_on(async {
            let listener = TcpListener::from_std(listener).expect("cannot register the listener");
            let acceptor = Arc::new(acceptor);
            let serve_handshake = |stream| acceptor.clone().serve_handshake(stream);
            tokio::select! {
                () = accept_connections(listener, get_open_file_limit(), serve_handshake) => {}
                _ = stop_receiver => {}
            }
        });
    })
}

/// Spawns `serve_handshake` for each connection, within a quarter of `open_file_limit`, and logs its
/// failures at a limited rate.
pub async fn accept_connections<E, F>(
    listener: TcpListener,
    open_file_limit: usize,
    serve_handshake: impl Fn(TcpStream) -> F,
) where
    E: Display + Send + 'static,
    F: Future<Output = Result<(), E>> + Send + 'static,
{
    let mut handshakes = Handshakes::<(SocketAddr, _)>::new(open_file_limit);
    let mut failure_log = FailureLog { next_line: Instant::now(), omitted_count: 0 };
    loop {
        tokio::select! {
            result = listener.accept() => match result {
                Ok((stream, address)) => {
                    let handshake = serve_handshake(stream);
                    handshakes.spawn_task(address.ip(), async move { (address, handshake.await) });
                }
                Err(error) => {
                    failure_log.record_failure(None, &error);
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
            Some((address, result)) = handshakes.join_next() => {
                if let Err(error) = result {
                    failure_log.record_failure(Some(address), &error);
                }
            }
        }
    }
}

struct FailureLog {
    next_line: Instant,
    omitted_count: u64,
}

impl FailureLog {
    fn record_failure(&mut self, address: Option<SocketAddr>, error: &impl Display) {
        let now = Instant::now();
        if now < self.next_line {
            self.omitted_count += 1;
            return;
        }
        let (address, omitted_count) = (address.map(tracing::field::display), self.omitted_count);
        tracing::warn!(address, %error, omitted_count, "incoming connection failed");
        *self = FailureLog { next_line: now + FAILURE_LOG_INTERVAL, omitted_count: 0 };
    }
}

struct Acceptor {
    publisher: Arc<ViewPublisher>,
    limits: Mutex<ConnectionLimits>,
}

/// The outcome of a hello that is not refused.
enum Admission {
    Connection { role: Role, claim: Box<PeerClaim>, peer: Peer, permit: Permit, wire_version: u16 },
    Probe(HelloReply),
}

impl Acceptor {
    async fn serve_handshake(self: Arc<Self>, stream: TcpStream) -> Result<(), ConnectError> {
        set_user_timeout(&stream, SEND_TIMEOUT)?;
        let credentials = self.publisher.get_view().credentials.clone();
        let tls = TlsSession::start_server(credentials.get_server_config())?;
        let mut connection = Connection::new(stream, tls, REQUEST_FRAME_BYTES_MAX);
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.admit_peer(&mut connection))
            .await
            .map_err(|_| ConnectError::Timeout(HANDSHAKE_TIMEOUT))?;
        let (reply, result) = match result {
            Ok(Admission::Connection { role, claim, peer, permit, wire_version }) => {
                if matches!(peer, Peer::Node { channel: Channel::Bulk | Channel::Feed(_), .. }) {
                    enlarge_receive_buffer(connection.get_stream())?;
                }
                let connection = connection.detach_from_runtime()?;
                let local_serial = credentials.get_certificate().serial;
                let accepted = AcceptedConnection {
                    connection,
                    claim,
                    local_serial,
                    peer,
                    permit,
                    wire_version,
                };
                // If the role has stopped, this closes the connection.
                let _ = self.publisher.buses[&role].send(BusEvent::Accepted(Box::new(accepted)));
                return Ok(());
            }
            Ok(Admission::Probe(reply)) => (Some(reply), Ok(())),
            Err(error) => (build_refusal(&error), Err(error)),
        };
        let mut queue = FrameQueue::default();
        if let Some(reply) = reply {
            queue.push_message(reply);
        }
        connection.close_gracefully(queue).await;
        result
    }

    async fn admit_peer(&self, connection: &mut Connection) -> Result<Admission, ConnectError> {
        let certificate = connection.complete_handshake().await?;
        let frame = match connection.read_small_frame(HELLO_BYTES_MAX).await {
            Err(error @ ReadError::FrameTooLarge { .. }) => {
                return Err(ConnectError::Rejected(error.to_string()));
            }
            result => result?.ok_or(ReadError::Truncated)?,
        };
        let view = self.publisher.get_view();
        let NodeView { config, node, credentials, layout_hash, generation, .. } = &*view;
        let (hello, wire_version) =
            verify_hello(&frame, &certificate.identity, config, *layout_hash, node)
                .map_err(ConnectError::Rejected)?;
        if certificate.get_client().is_none() {
            view.version_gate.check_wire_version(wire_version).map_err(ConnectError::Rejected)?;
        }
        if let VersionOffer::Range { .. } = hello.versions {
            let mut queue = FrameQueue::default();
            queue.push_message(HelloReply::Version(wire_version));
            if hello.source == Source::Probe {
                queue.push_message(HelloReply::ClusterVersion(view.version_gate.get_status()));
            }
            connection.flush_queue(&mut queue).await?;
        }
        let mut claim = Box::new(PeerClaim::new(certificate, hello.source));
        if claim.source.is_for_process() {
            claim.authorize_peer(config)?;
            if claim.source == Source::AccessUpdate {
                // Until then the node may not know that this certificate is revoked.
                if !matches!(*generation.borrow(), GenerationState::Known(_)) {
                    return Err(build_unjoined_error(node));
                }
                receive_access_update(connection, &self.publisher).await?;
            }
            let cluster_file = self.publisher.lock_file_state().clone();
            let authorities = credentials.files.list_authorities();
            return Ok(Admission::Probe(HelloReply::Report { cluster_file, authorities }));
        }
        let peer = view.authorize_peer(&claim)?;
        if let Source::Discovery(_) = claim.source {
            let state = generation.borrow().clone();
            // A view that is read after the generation has what the node has learned with it.
            let view = self.publisher.get_view();
            let reply =
                HelloReply::Generation(state, view.get_key_check(), PeerChanges::new(&view.config));
            return Ok(Admission::Probe(reply));
        }
        if let Peer::Client(client) = &peer {
            // The peer that tells the generation also tells the revocations that the cluster file lacks.
            // The operator's commands must also reach a cluster that has no generation.
            let is_operator = client.client_id == ClientId::OPERATOR;
            let has_access_table = match *generation.borrow() {
                GenerationState::Known(_) => true,
                GenerationState::Unknown => {
                    is_operator && view.change_exchange.lock_state().has_peer_answer
                }
                _ => is_operator,
            };
            // `lane recover` must learn that an emptied node holds nothing, even if no node with data runs.
            claim.is_for_status_only = !has_access_table;
            if claim.is_for_status_only && (!is_operator || claim.source != Source::Client) {
                return Err(build_unjoined_error(node));
            }
            // A view that is read afterwards has what the node has learned from that peer.
            self.publisher.get_view().authorize_peer(&claim)?;
        }
        // Lane nodes copy hashed IDs from each other, and count on each other's indexes when they trim.
        if let Source::Node(_, _, Some(key_check), _) = claim.source
            && view.get_key_check().is_some_and(|own_check| own_check != key_check)
        {
            let cause = format!("the dialer and {} have different id-hash-key files", node.name);
            return Err(ConnectError::Rejected(cause));
        }
        // Such a node would combine this order's head with the state of its own, discarded order.
        if matches!(claim.source, Source::Delegate { .. } | Source::Timer)
            && hello.generation_id != config.get_restored_generation_id()
        {
            let cause = "the dialing node is a process from before the last restore";
            return Err(ConnectError::Busy(cause.to_owned()));
        }
        if let Peer::Node { .. } = peer {
            verify_generation(hello.generation_id, view.wait_for_generation_id().await, node)
                .map_err(|cause| build_generation_error(cause, config))?;
        }
        let permit = (self.limits.lock().expect("a handshake task panicked"))
            .acquire_permit(&peer, &claim.source)
            .map_err(ConnectError::Busy)?;
        if matches!(peer, Peer::Node { .. }) {
            connection.set_frame_bytes_max(FRAME_BYTES_MAX);
        }
        let mut queue = FrameQueue::default();
        // The view may have changed during the wait for the generation.
        let view = self.publisher.get_view();
        queue.push_message(match claim.source {
            Source::Node(.., Some(hash)) if hash != PeerChanges::compute_hash(&view.config) => {
                HelloReply::AcceptedWithChanges(PeerChanges::new(&view.config))
            }
            Source::Pipeline | Source::Delegate { .. } | Source::Timer => {
                HelloReply::AcceptedInEpoch(*claim.epoch.insert(Epoch(view.config.get_epoch())))
            }
            _ => HelloReply::Accepted,
        });
        connection.flush_queue(&mut queue).await?;
        Ok(Admission::Connection { role: hello.target_role, claim, peer, permit, wire_version })
    }
}

fn build_unjoined_error(node: &NodeConfig) -> ConnectError {
    ConnectError::Busy(format!("{} has not joined its cluster yet", node.name))
}

pub(crate) fn build_refusal(error: &ConnectError) -> Option<HelloReply> {
    match error {
        ConnectError::Rejected(cause) => Some(HelloReply::Rejected(cause.clone())),
        ConnectError::Revoked(cause) => Some(HelloReply::Revoked(cause.clone())),
        ConnectError::OtherGeneration { cause, restore } => {
            Some(HelloReply::OtherGeneration { cause: cause.clone(), restore: *restore })
        }
        ConnectError::Busy(cause) => Some(HelloReply::Busy(cause.clone())),
        ConnectError::Suspended(cause) => Some(HelloReply::Suspended(cause.clone())),
        _ => None,
    }
}
