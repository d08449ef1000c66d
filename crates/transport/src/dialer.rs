//! Establishes outgoing connections: TCP, the proxy tunnel if any, TLS, and the hello.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use lanecast_protocol::limits::FRAME_BYTES_MAX;
use lanecast_protocol::{
    ClusterConfig, ClusterVersionStatus, Endpoint, NodeConfig, ProxyScope, decode_message,
};
use rustls::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::access::check_revocation;
use crate::cluster_files::{Identity, format_server_name};
use crate::hello::{Hello, HelloReply, Source};
use crate::listener::build_refusal;
use crate::peer_changes::ChangeExchange;
use crate::wire::{
    Connection, FrameQueue, TlsSession, connect_socket, resolve_address, set_user_timeout,
};
use crate::wire_version::VersionOffer;
use crate::{Certificate, ConnectError, ReadError};

/// Both timeouts are extended by `TIMEOUT_ROUND_TRIP_COUNT` configured round trips.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const NODE_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;
const FIRST_ADDRESS_REDIAL_DELAY: Duration = Duration::from_millis(100);
const HINT_DIAL_DELAY: Duration = Duration::from_millis(250);
const PROXY_REPLY_BYTES_MAX: usize = 4096;

/// Dials on behalf of one node or client.
pub(crate) struct Dialer<'a> {
    pub config: &'a ClusterConfig,
    pub layout_hash: u64,
    pub generation_id: Option<u64>,
    pub tls_config: Arc<ClientConfig>,
    pub source_name: &'a str,
    pub source_region: &'a str,
    /// `None` for a client.
    pub change_exchange: Option<&'a ChangeExchange>,
}

/// A connection whose hello was not refused.
pub(crate) struct DialedConnection {
    pub connection: Connection,
    /// The node's certificate.
    pub certificate: Certificate,
    pub reply: HelloReply,
    pub wire_version: u16,
    /// Only a probe gets it.
    pub cluster_version: Option<ClusterVersionStatus>,
}

impl Dialer<'_> {
    pub async fn dial_endpoint(
        &self,
        target: Endpoint,
        source: Source,
    ) -> Result<DialedConnection, ConnectError> {
        let is_link = matches!(source, Source::Node(..));
        let node = (self.config.find_node(target.node))
            .filter(|node| node.roles.contains(&target.role))
            .ok_or(ConnectError::UnknownEndpoint(target))?;
        let hello = Hello {
            versions: match source {
                Source::Client | Source::Pipeline | Source::Probe | Source::AccessUpdate => {
                    VersionOffer::CLIENT
                }
                Source::Node(..)
                | Source::Delegate { .. }
                | Source::Discovery(_)
                | Source::Timer => VersionOffer::NODE,
            },
            cluster_id: self.config.cluster_id,
            layout_hash: Some(match source {
                Source::Node(..) | Source::Discovery(_) => self.config.compute_link_hash(),
                _ => self.layout_hash,
            }),
            target_role: target.role,
            source,
            generation_id: self.generation_id,
        };
        let dialed = match self.change_exchange {
            Some(exchange) if !exchange.lock_state().has_reloaded => {
                let (dialed, address) =
                    Box::pin(self.dial_any_address(node, exchange, &hello)).await?;
                exchange.lock_state().address_hints.record_success(node.id, &address);
                dialed
            }
            _ => self.dial_address(node, &node.address, &hello).await?,
        };
        if is_link {
            let timeout = self.extend_timeout(NODE_WRITE_TIMEOUT, node);
            set_user_timeout(dialed.connection.get_stream(), timeout)?;
        }
        Ok(dialed)
    }

    pub fn extend_timeout(&self, timeout: Duration, node: &NodeConfig) -> Duration {
        let round_trip = self.config.get_round_trip(self.source_region, &node.region);
        timeout + TIMEOUT_ROUND_TRIP_COUNT * round_trip
    }

    /// Dials the node's other addresses if the first fails or is silent. Returns the first's error.
    async fn dial_any_address(
        &self,
        node: &NodeConfig,
        exchange: &ChangeExchange,
        hello: &Hello,
    ) -> Result<(DialedConnection, String), ConnectError> {
        // Hints can arrive during the dial.
        let list_addresses = || exchange.lock_state().address_hints.list_addresses(node);
        let first_address = &list_addresses().swap_remove(0);
        let dial = |address: String| async move {
            Ok::<_, ConnectError>((self.dial_address(node, &address, hello).await?, address))
        };
        let dial_first = || async { dial(first_address.clone()).await.ok() };
        let dial_others = || async {
            let addresses = list_addresses().into_iter().filter(|other| other != first_address);
            let dials = Vec::from_iter(addresses.map(|address| Box::pin(dial(address))));
            if dials.is_empty() {
                return None;
            }
            select_ok(dials).await.ok().map(|(dialed, _)| dialed)
        };
        let error = tokio::select! {
            result = dial(first_address.clone()) => match result {
                Err(error) if build_refusal(&error).is_none() => error,
                result => return result,
            },
            dialed = repeat_dial(self.extend_timeout(HINT_DIAL_DELAY, node), dial_others) => {
                return Ok(dialed);
            }
        };
        tokio::select! {
            dialed = dial_others() => dialed.ok_or(error),
            dialed = repeat_dial(FIRST_ADDRESS_REDIAL_DELAY, dial_first) => Ok(dialed),
        }
    }

    async fn dial_address(
        &self,
        node: &NodeConfig,
        address: &str,
        hello: &Hello,
    ) -> Result<DialedConnection, ConnectError> {
        let timeout = self.extend_timeout(HANDSHAKE_TIMEOUT, node);
        tokio::time::timeout(timeout, self.establish_connection(node, address, hello))
            .await
            .map_err(|_| ConnectError::Timeout(timeout))?
    }

    async fn establish_connection(
        &self,
        node: &NodeConfig,
        node_address: &str,
        hello: &Hello,
    ) -> Result<DialedConnection, ConnectError> {
        let stream = match self.select_proxy(node) {
            Some(address) => (self.open_tunnel(address, node_address).await)
                .map_err(|cause| ConnectError::Proxy { address: address.to_owned(), cause })?,
            None => connect_stream(node_address).await?,
        };
        let tls = TlsSession::start_client(self.tls_config.clone(), format_server_name(node.id))?;
        let mut connection = Connection::new(stream, tls, FRAME_BYTES_MAX);
        let mut queue = FrameQueue::default();
        let certificate = match connection.complete_handshake().await {
            Ok(certificate) => certificate,
            Err(error) => {
                // The pending TLS alert tells the node the cause; the dial fails regardless.
                let _ = connection.write_once(&mut queue);
                return Err(error);
            }
        };
        let expected = Identity::for_node(self.config.cluster_id, node);
        if certificate.identity != expected {
            let cause = format!("expected {expected}, found {}", certificate.identity);
            return Err(ConnectError::InvalidPeerCertificate(cause));
        }
        // A probe must also find a node that still runs with a revoked certificate.
        if hello.source != Source::Probe {
            check_revocation(&self.config.access, certificate.serial)
                .map_err(|error| ConnectError::InvalidPeerCertificate(error.to_string()))?;
        }
        queue.push_message(hello.clone());
        connection.flush_queue(&mut queue).await?;
        let mut reply = read_reply(&mut connection).await?;
        let (mut wire_version, mut cluster_version) = (*hello.versions.to_range().start(), None);
        if let HelloReply::Version(version) = reply
            && hello.versions.to_range().contains(&version)
        {
            (wire_version, reply) = (version, read_reply(&mut connection).await?);
        }
        if let HelloReply::ClusterVersion(status) = reply {
            (cluster_version, reply) = (Some(status), read_reply(&mut connection).await?);
        }
        match reply {
            HelloReply::ClusterVersion(_) => Err(ConnectError::Rejected(
                "the node reported its cluster version twice".to_owned(),
            )),
            HelloReply::Version(version) => Err(ConnectError::Rejected(format!(
                "the node selected wire_version={version}, which was not offered"
            ))),
            reply @ (HelloReply::Accepted
            | HelloReply::AcceptedWithChanges(_)
            | HelloReply::AcceptedInEpoch(_)
            | HelloReply::Report { .. }
            | HelloReply::Generation(..)) => Ok(DialedConnection {
                connection,
                certificate,
                reply,
                wire_version,
                cluster_version,
            }),
            HelloReply::Suspended(cause) => Err(ConnectError::Suspended(cause)),
            HelloReply::Rejected(cause) => Err(ConnectError::Rejected(cause)),
            HelloReply::Revoked(cause) => Err(ConnectError::Revoked(cause)),
            HelloReply::OtherGeneration { cause, restore } => {
                Err(ConnectError::OtherGeneration { cause, restore })
            }
            HelloReply::Busy(cause) => Err(ConnectError::Busy(cause)),
        }
    }

    pub fn select_proxy(&self, node: &NodeConfig) -> Option<&str> {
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

pub(crate) async fn read_reply(connection: &mut Connection) -> Result<HelloReply, ReadError> {
    let frame = poll_fn(|context| connection.poll_frame(context)).await?;
    Ok(decode_message(&frame.ok_or(ReadError::Truncated)?)?)
}

/// Calls `dial` until it succeeds, each time after `delay`.
async fn repeat_dial<T, F: Future<Output = Option<T>>>(delay: Duration, dial: impl Fn() -> F) -> T {
    loop {
        tokio::time::sleep(delay).await;
        if let Some(dialed) = dial().await {
            return dialed;
        }
    }
}

async fn connect_stream(address: &str) -> io::Result<TcpStream> {
    let connection = async { connect_socket(&resolve_address(address).await?).await };
    connection.await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot connect to {address}: {error}"))
    })
}
