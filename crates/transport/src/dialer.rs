//! Establishes outgoing connections: TCP, the proxy tunnel if any, TLS, and the hello.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::limits::{FRAME_BYTES_MAX, WIRE_VERSION};
use lanecast_protocol::{
    Channel, ClientIdentity, ClusterConfig, Endpoint, NodeConfig, ProxyScope, Role, decode_message,
};
use rustls::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::hello::{Hello, HelloReply};
use crate::setup::{Identity, format_server_name};
use crate::wire::{Connection, FrameQueue, TlsSession, configure_stream, set_user_timeout};
use crate::{ConnectError, ReadError};

/// Both timeouts are extended by `TIMEOUT_ROUND_TRIP_COUNT` configured round trips.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const NODE_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;
const PROXY_REPLY_BYTES_MAX: usize = 4096;

/// Dials on behalf of one node or client.
pub(crate) struct Dialer {
    config: Arc<ClusterConfig>,
    layout_hash: u64,
    tls_config: Arc<ClientConfig>,
    source_name: String,
    source_region: String,
}

impl Dialer {
    pub fn for_node(
        config: Arc<ClusterConfig>,
        tls_config: Arc<ClientConfig>,
        node: &NodeConfig,
    ) -> Dialer {
        let (source_name, source_region) = (node.name.clone(), node.region.clone());
        let layout_hash = config.compute_layout_hash();
        Dialer { config, layout_hash, tls_config, source_name, source_region }
    }

    pub fn for_client(
        config: Arc<ClusterConfig>,
        tls_config: Arc<ClientConfig>,
        client: &ClientIdentity,
    ) -> Dialer {
        let source_name = format!("client-{}", client.client_id);
        let source_region = client.home_region.clone();
        let layout_hash = config.compute_layout_hash();
        Dialer { config, layout_hash, tls_config, source_name, source_region }
    }

    /// Connects to `target`. `source` is a node's sending role and channel, or `None` for a client.
    pub async fn dial_endpoint(
        &self,
        target: Endpoint,
        source: Option<(Role, Channel)>,
    ) -> Result<Connection, ConnectError> {
        let node = (self.config.find_node(target.node))
            .filter(|node| node.roles.contains(&target.role))
            .ok_or(ConnectError::UnknownEndpoint(target))?;
        let hello = Hello {
            wire_version: WIRE_VERSION,
            cluster_id: self.config.cluster_id,
            layout_hash: Some(self.layout_hash),
            target_role: target.role,
            source,
        };
        let round_trip = self.config.get_round_trip(&self.source_region, &node.region);
        let extension = TIMEOUT_ROUND_TRIP_COUNT * round_trip;
        let timeout = HANDSHAKE_TIMEOUT + extension;
        let connection = tokio::time::timeout(timeout, self.establish_connection(node, hello))
            .await
            .map_err(|_| ConnectError::Timeout(timeout))??;
        if source.is_some() {
            set_user_timeout(connection.get_stream(), NODE_WRITE_TIMEOUT + extension)?;
        }
        Ok(connection)
    }

    async fn establish_connection(
        &self,
        node: &NodeConfig,
        hello: Hello,
    ) -> Result<Connection, ConnectError> {
        let stream = match self.select_proxy(node) {
            Some(address) => (self.open_tunnel(address, &node.address).await)
                .map_err(|cause| ConnectError::Proxy { address: address.to_owned(), cause })?,
            None => connect_stream(&node.address).await?,
        };
        let tls = TlsSession::start_client(self.tls_config.clone(), format_server_name(node.id))?;
        let mut connection = Connection::new(stream, tls, FRAME_BYTES_MAX);
        let mut queue = FrameQueue::default();
        let identity = match connection.complete_handshake().await {
            Ok(identity) => identity,
            Err(error) => {
                // The pending TLS alert tells the node the cause; the dial fails regardless.
                let _ = connection.write_once(&mut queue);
                return Err(error);
            }
        };
        let expected = Identity::for_node(self.config.cluster_id, node);
        if identity != expected {
            let cause = format!("expected {expected}, found {identity}");
            return Err(ConnectError::InvalidPeerCertificate(cause));
        }
        queue.push_message(hello);
        connection.flush_queue(&mut queue).await?;
        let frame = poll_fn(|context| connection.poll_frame(context)).await?;
        match decode_message(&frame.ok_or(ReadError::Truncated)?).map_err(ReadError::from)? {
            HelloReply::Accepted => Ok(connection),
            HelloReply::Rejected(cause) => Err(ConnectError::Rejected(cause)),
            HelloReply::Busy(cause) => Err(ConnectError::Busy(cause)),
        }
    }

    fn select_proxy(&self, node: &NodeConfig) -> Option<&str> {
        let proxy = self.config.proxy.as_ref()?;
        let is_in_scope = match proxy.scope {
            ProxyScope::CrossRegion => node.region != self.source_region,
            ProxyScope::All => node.name != self.source_name,
        };
        is_in_scope.then_some(&proxy.address)
    }

    async fn open_tunnel(&self, proxy_address: &str, address: &str) -> io::Result<TcpStream> {
        let mut stream = connect_stream(proxy_address).await?;
        let Dialer { source_name, source_region, .. } = self;
        let request = format!(
            "CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nLanecast-Source: {source_name}\r\n\
             Lanecast-Source-Region: {source_region}\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await?;
        // A TLS server waits for the ClientHello, so no tunnel bytes can follow the reply yet.
        let mut reader = (&mut stream).take(PROXY_REPLY_BYTES_MAX as u64);
        let mut reply = Vec::with_capacity(256);
        while !reply.ends_with(b"\r\n\r\n") && reader.read_buf(&mut reply).await? > 0 {}
        let reply = String::from_utf8_lossy(&reply);
        let status_line = reply.lines().next().unwrap_or_default();
        if !reply.ends_with("\r\n\r\n") || status_line.split(' ').nth(1) != Some("200") {
            return Err(io::Error::other(format!("CONNECT {address} returned {status_line:?}")));
        }
        Ok(stream)
    }
}

async fn connect_stream(address: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot connect to {address}: {error}"))
    })?;
    configure_stream(&stream)?;
    Ok(stream)
}
