//! The client side of a session.

use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::net::Shutdown;
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_protocol::{
    AccessConfig, ClientIdentity, ClusterConfig, ClusterVersionStatus, Endpoint, Epoch, Message,
    NodeConfig, Request, Response, decode_message,
};
use socket2::SockRef;
use tokio::sync::OwnedSemaphorePermit;

use crate::access_update::AccessUpdate;
use crate::cluster_files::ClientKey;
use crate::dialer::{DialedConnection, Dialer, HANDSHAKE_TIMEOUT, read_reply};
use crate::hello::{HelloReply, Source};
use crate::revocations::{CertificateWatch, Revocations};
use crate::wire::{Connection, FrameQueue, raise_open_file_limit};
use crate::{
    Certificate, ClientCredentials, ClusterFileState, ConnectError, ReadError, SetupError,
};

/// Opens sessions as one client. If its configuration comes from [`crate::load_cluster_config`], it
/// exchanges nothing more with a node once that file revokes the node's certificate.
#[derive(Clone)]
pub struct Connector(Arc<ConnectorState>);

type SessionHalves = (MessageReader<Response>, MessageWriter<Request>);

struct ConnectorState {
    config: Arc<ClusterConfig>,
    layout_hash: u64,
    credentials: ClientCredentials,
    revocations: Revocations,
}

/// The files with which a node runs.
#[derive(Clone, Debug)]
pub struct NodeReport {
    pub cluster_file: ClusterFileState,
    pub certificate: Certificate,
    /// The names of the authorities in its trust bundle.
    pub authorities: Vec<String>,
    pub cluster_version: ClusterVersionStatus,
}

impl Connector {
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
    ) -> Result<Connector, SetupError> {
        if credentials.cluster_id != config.cluster_id {
            return Err(SetupError::WrongCredentials(format!(
                "the certificate has cluster_id={}; expected {}",
                credentials.cluster_id, config.cluster_id
            )));
        }
        raise_open_file_limit();
        let (layout_hash, credentials) = (config.compute_layout_hash(), credentials.clone());
        let revocations = Revocations::follow_source(&config.access)?;
        Ok(Connector(Arc::new(ConnectorState { config, layout_hash, credentials, revocations })))
    }

    /// Opens a session, with a timeout of about 5 s. It closes when both halves are dropped.
    pub async fn connect(
        &self,
        endpoint: Endpoint,
    ) -> Result<(MessageReader<Response>, MessageWriter<Request>), ConnectError> {
        Ok(self.open_session(endpoint, Source::Client).await?.0)
    }

    /// Does what `connect` does, and also returns the node's epoch, with which the session ends.
    pub async fn connect_pipeline(
        &self,
        endpoint: Endpoint,
    ) -> Result<(SessionHalves, Epoch), ConnectError> {
        let (halves, reply) = self.open_session(endpoint, Source::Pipeline).await?;
        Ok((halves, if let HelloReply::AcceptedInEpoch(epoch) = reply { epoch } else { Epoch(0) }))
    }

    async fn open_session(
        &self,
        endpoint: Endpoint,
        source: Source,
    ) -> Result<(SessionHalves, HelloReply), ConnectError> {
        let permit = self.acquire_session_permit().await?.map(Arc::new);
        let dialed = self.dial_endpoint(endpoint, source).await?;
        let mut peer = self.0.revocations.watch_certificate(dialed.certificate.serial);
        (peer.check_revocation())
            .map_err(|error| ConnectError::InvalidPeerCertificate(error.to_string()))?;
        let connection = Arc::new(SessionConnection {
            connection: Mutex::new(dialed.connection),
            process_id: std::process::id(),
        });
        let reader = MessageReader {
            connection: connection.clone(),
            peer: peer.clone(),
            _permit: permit.clone(),
            message_type: PhantomData,
        };
        let queue = FrameQueue::default();
        let writer =
            MessageWriter { connection, peer, _permit: permit, queue, message_type: PhantomData };
        Ok(((reader, writer), dialed.reply))
    }

    async fn acquire_session_permit(&self) -> Result<Option<OwnedSemaphorePermit>, ConnectError> {
        let Some(permits) = self.0.credentials.session_permits.clone() else { return Ok(None) };
        match tokio::time::timeout(HANDSHAKE_TIMEOUT, permits.acquire_owned()).await {
            Ok(Ok(permit)) => Ok(Some(permit)),
            _ => {
                Err(ConnectError::Busy("this process is at its limit of outgoing sessions".into()))
            }
        }
    }

    /// Asks `node` which files it runs with. Requires the operator's own credentials.
    pub async fn probe_node(&self, node: &NodeConfig) -> Result<NodeReport, ConnectError> {
        let endpoint = Endpoint { node: node.id, role: node.roles[0] };
        let DialedConnection { certificate, reply, cluster_version, .. } =
            self.dial_endpoint(endpoint, Source::Probe).await?;
        match (cluster_version, reply) {
            (Some(cluster_version), HelloReply::Report { cluster_file, authorities }) => {
                Ok(NodeReport { cluster_file, certificate, authorities, cluster_version })
            }
            reply => Err(ConnectError::Rejected(format!("expected a report, found {reply:?}"))),
        }
    }

    /// Adds `access` to the table of `node`, and returns the node's state afterwards. Requires the operator's own
    /// credentials, and a node that supports cluster version 4.
    pub async fn update_access(
        &self,
        node: &NodeConfig,
        access: &AccessConfig,
    ) -> Result<ClusterFileState, ConnectError> {
        let endpoint = Endpoint { node: node.id, role: node.roles[0] };
        let mut connection = self.dial_endpoint(endpoint, Source::AccessUpdate).await?.connection;
        let exchange_frames = async {
            let mut queue = FrameQueue::default();
            queue.push_message(AccessUpdate(access.clone()));
            connection.flush_queue(&mut queue).await?;
            match read_reply(&mut connection).await? {
                HelloReply::Report { cluster_file, .. } => Ok(cluster_file),
                HelloReply::Rejected(cause) => Err(ConnectError::Rejected(cause)),
                reply => Err(ConnectError::Rejected(format!("expected a report, found {reply:?}"))),
            }
        };
        (tokio::time::timeout(HANDSHAKE_TIMEOUT, exchange_frames).await)
            .map_err(|_| ConnectError::Timeout(HANDSHAKE_TIMEOUT))?
    }

    async fn dial_endpoint(
        &self,
        endpoint: Endpoint,
        source: Source,
    ) -> Result<DialedConnection, ConnectError> {
        let ConnectorState { config, layout_hash, credentials, .. } = &*self.0;
        let ClientIdentity { client_id, home_region } = credentials.get_identity().clone();
        let directory = match &credentials.key {
            ClientKey::Own(directory) => directory,
            ClientKey::Timer(view) => {
                return view.build_dialer().dial_endpoint(endpoint, Source::Timer).await;
            }
            &ClientKey::Delegated { ref node, serial, is_for_submissions } => {
                let view = node.borrow().clone();
                let source =
                    Source::Delegate { client_id, home_region, serial, is_for_submissions };
                return match view.build_dialer().dial_endpoint(endpoint, source).await {
                    // Only `Revoked` and `Suspended` concern the client; another node may serve it.
                    Err(error)
                        if error.is_permanent() && !matches!(error, ConnectError::Revoked(_)) =>
                    {
                        Err(ConnectError::DelegateRefused(error.to_string()))
                    }
                    result => result,
                };
            }
        };
        let (files, tls_config) = directory.get_loaded();
        let dialer = Dialer {
            config,
            layout_hash: *layout_hash,
            generation_id: config.get_restored_generation_id(),
            tls_config,
            source_name: &format!("client-{client_id}"),
            source_region: &home_region,
            change_exchange: None,
        };
        match dialer.dial_endpoint(endpoint, source.clone()).await {
            Err(error) if error.is_permanent() => {
                let tls_config = directory.reload_files(&files).ok_or(error)?;
                Dialer { tls_config, ..dialer }.dial_endpoint(endpoint, source).await
            }
            result => result,
        }
    }
}

/// The receiving half of a session.
pub struct MessageReader<M> {
    connection: Arc<SessionConnection>,
    peer: CertificateWatch,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
    message_type: PhantomData<fn() -> M>,
}

impl<M: Message> MessageReader<M> {
    /// Returns the next message, or `None` once the peer has closed the connection. Cancel-safe.
    pub async fn read_message(&mut self) -> Result<Option<M>, ReadError> {
        let frame =
            poll_fn(|context| lock_connection(&self.connection).poll_frame(context)).await?;
        self.peer.check_revocation().map_err(io::Error::other)?;
        Ok(frame.as_ref().map(decode_message).transpose()?)
    }

    /// Returns the bytes read from the socket so far, including those of an incomplete message.
    pub fn get_received_bytes(&self) -> u64 {
        lock_connection(&self.connection).get_received_bytes()
    }

    /// Returns when the last of those bytes were read.
    pub fn get_receive_time(&self) -> tokio::time::Instant {
        lock_connection(&self.connection).get_receive_time()
    }

    /// Returns a counter of the TCP segments that have arrived out of order.
    pub fn count_out_of_order_segments(&self) -> Option<u32> {
        lock_connection(&self.connection).count_out_of_order_segments()
    }
}

/// The sending half of a session. The caller bounds its queue with `get_queued_bytes`.
pub struct MessageWriter<M> {
    connection: Arc<SessionConnection>,
    peer: CertificateWatch,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
    queue: FrameQueue,
    message_type: PhantomData<fn(M)>,
}

impl<M: Message> MessageWriter<M> {
    pub fn queue_message(&mut self, message: M) {
        self.queue.push_message(message);
    }

    /// Writes all queued messages to the socket. Cancel-safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.peer.check_revocation().map_err(io::Error::other)?;
        poll_fn(|context| lock_connection(&self.connection).poll_flush(context, &mut self.queue))
            .await
    }

    /// Returns the bytes that the socket has not accepted yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.get_byte_count() + lock_connection(&self.connection).get_unsent_bytes()
    }
}

struct SessionConnection {
    connection: Mutex<Connection>,
    /// The process that has opened the session.
    process_id: u32,
}

impl Drop for SessionConnection {
    /// Closing the descriptor ends no session while a forked child has a copy of it.
    fn drop(&mut self) {
        if self.process_id == std::process::id()
            && let Ok(connection) = self.connection.get_mut()
        {
            // It fails only if the connection has already ended.
            let _ = SockRef::from(connection.get_stream()).shutdown(Shutdown::Both);
        }
    }
}

fn lock_connection(session: &SessionConnection) -> MutexGuard<'_, Connection> {
    session.connection.lock().expect("the other half of the session panicked")
}
