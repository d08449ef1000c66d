//! A one-way connection to one endpoint on one channel, which is dialed on demand.
//!
//! When either node gets a new certificate, or the proxy changes, the link dials a second connection and then switches to
//! it, so that the revocation of the old certificate interrupts nothing. It does the same when
//! the receipts stop, so a peer that was only paused keeps its connection and loses no message.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lanecast_protocol::{
    CertificateSerial, Channel, ClusterVersion, Endpoint, ErrorKind, NodeMessage, Response, Role,
    decode_message,
};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::shared_connection::SharedConnection;
use crate::access::LinkExpiry;
use crate::dialer::NODE_WRITE_TIMEOUT;
use crate::hello::{HelloReply, Source};
use crate::wire::Connection;
use crate::{ConnectError, NodeView, NodeWatch};

/// A message is dropped if it finds this many bytes queued.
const CONTROL_QUEUE_BYTES_MAX: usize = 16 << 20;
const BULK_QUEUE_BYTES_MAX: usize = 128 << 20;
const REDIAL_DELAY_MIN: Duration = Duration::from_millis(10);
const REDIAL_DELAY_MAX: Duration = Duration::from_millis(100);
/// The delay after a failure that only an operator can correct.
const REDIAL_DELAY_PERMANENT: Duration = Duration::from_secs(1);

pub(super) struct Link {
    shared: Arc<SharedConnection>,
    is_eager: Arc<AtomicBool>,
    /// Whether a message was queued since the last `take_use`.
    is_used: bool,
    queue_bytes_max: usize,
    task: JoinHandle<()>,
}

impl Link {
    pub fn start(watch: NodeWatch, role: Role, destination: Endpoint, channel: Channel) -> Link {
        let (shared, is_eager) = (Arc::<SharedConnection>::default(), Arc::<AtomicBool>::default());
        let task = LinkTask {
            shared: shared.clone(),
            is_eager: is_eager.clone(),
            watch,
            role,
            destination,
            channel,
        };
        let queue_bytes_max = match channel {
            Channel::Control => CONTROL_QUEUE_BYTES_MAX,
            Channel::Bulk | Channel::Feed(_) => BULK_QUEUE_BYTES_MAX,
        };
        Link {
            shared,
            is_eager,
            is_used: true,
            queue_bytes_max,
            task: tokio::spawn(task.maintain_connection()),
        }
    }

    /// Queues `message` unless the queue is full. Returns the connection if it now needs a flush.
    pub fn queue_message(&mut self, message: NodeMessage) -> Option<Arc<SharedConnection>> {
        self.is_used = true;
        self.shared.receipts.record_data();
        let mut state = self.shared.lock_state();
        (state.get_queued_bytes() < self.queue_bytes_max && state.queue_message(message))
            .then(|| self.shared.clone())
    }

    /// Returns whether the link is eager, has queued messages, or was used since the last call.
    pub fn take_use(&mut self) -> bool {
        std::mem::take(&mut self.is_used)
            || self.is_eager.load(Ordering::Relaxed)
            || self.shared.lock_state().get_queued_bytes() > 0
    }

    pub fn is_connected(&self) -> bool {
        self.shared.lock_state().connection.is_some()
    }

    pub fn keep_connected(&self) {
        if !self.is_eager.swap(true, Ordering::Relaxed) {
            self.shared.changed.notify_one();
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct LinkTask {
    shared: Arc<SharedConnection>,
    is_eager: Arc<AtomicBool>,
    watch: NodeWatch,
    role: Role,
    destination: Endpoint,
    channel: Channel,
}

/// What a connection was established with.
struct Route {
    address: Option<String>,
    local_serial: CertificateSerial,
    remote_serial: CertificateSerial,
    remote_expiry: LinkExpiry,
    proxy_address: Option<String>,
    receipt_timeout: Duration,
    wire_version: u16,
}

impl LinkTask {
    async fn maintain_connection(self) {
        let LinkTask { role, destination, channel, .. } = self;
        let mut delay = Duration::ZERO;
        // A peer that stays down is logged once per cause, not once per dial.
        let mut logged_cause = String::new();
        loop {
            while !self.is_eager.load(Ordering::Relaxed)
                && self.shared.lock_state().queue.is_empty()
            {
                self.shared.changed.notified().await;
            }
            match self.dial_destination().await {
                Ok((connection, route)) => {
                    let cause = self.serve_connection(connection, route).await;
                    tracing::info!(%role, ?destination, ?channel, cause, "connection lost");
                    logged_cause.clear();
                    delay = REDIAL_DELAY_MIN;
                }
                Err(error) => {
                    let cause = error.to_string();
                    if cause != logged_cause {
                        tracing::warn!(%role, ?destination, ?channel, cause, "dial failed");
                        logged_cause = cause;
                    }
                    delay = match error.is_permanent() {
                        true => REDIAL_DELAY_PERMANENT,
                        false => (2 * delay).clamp(REDIAL_DELAY_MIN, REDIAL_DELAY_MAX),
                    };
                }
            }
            self.shared.lock_state().disconnect();
            tokio::time::sleep(delay).await;
        }
    }

    fn find_address<'a>(&self, view: &'a NodeView) -> Option<&'a String> {
        view.config.find_node(self.destination.node).map(|node| &node.address)
    }

    fn find_proxy_address(&self, view: &NodeView) -> Option<String> {
        let node = view.config.find_node(self.destination.node)?;
        view.build_dialer().select_proxy(node).map(str::to_owned)
    }

    async fn wait_for_view(&self, condition: impl Fn(&NodeView) -> bool) {
        let is_closed = self.watch.clone().wait_for(|view| condition(view)).await.is_err();
        if is_closed {
            std::future::pending().await
        }
    }

    /// Starts again if the address changes, because a dial to a dead machine lasts for seconds.
    async fn dial_destination(&self) -> Result<(Connection, Route), ConnectError> {
        loop {
            let view = self.watch.borrow().clone();
            let (dialer, address) = (view.build_link_dialer().await, self.find_address(&view));
            let change_hash = view.build_change_request(self.destination.node);
            let source = Source::Node(self.role, self.channel, view.get_key_check(), change_hash);
            let result = tokio::select! {
                result = dialer.dial_endpoint(self.destination, source) => result,
                () = self.wait_for_view(|view| self.find_address(view) != address) => continue,
            };
            match &result {
                Err(ConnectError::Revoked(_)) => view.credentials.record_refusal(),
                Err(ConnectError::OtherGeneration { restore, .. })
                    if restore.epoch > view.config.get_epoch() =>
                {
                    view.record_fence_id(restore.get_fence_id())
                }
                _ => {}
            }
            let dialed = result?;
            let wire_version = dialed.wire_version;
            view.version_gate.check_wire_version(wire_version).map_err(ConnectError::Rejected)?;
            if change_hash.is_some() {
                let was_outdated = match dialed.reply {
                    HelloReply::AcceptedWithChanges(changes) => {
                        view.adopt_peer_changes(changes).await
                    }
                    _ => false,
                };
                view.change_exchange.lock_state().compared_peers.insert(self.destination.node);
                if was_outdated {
                    // The failure discards what was queued for clients that have now lost their access.
                    let cause = "the peer has changes of the cluster file that this node lacked";
                    return Err(ConnectError::Io(std::io::Error::other(cause)));
                }
            }
            let node = view.config.find_node(self.destination.node).expect("the node was dialed");
            let route = Route {
                receipt_timeout: dialer.extend_timeout(NODE_WRITE_TIMEOUT, node),
                wire_version,
                address: address.cloned(),
                local_serial: view.credentials.get_certificate().serial,
                remote_serial: dialed.certificate.serial,
                remote_expiry: LinkExpiry::new(&dialed.certificate),
                proxy_address: self.find_proxy_address(&view),
            };
            return Ok((dialed.connection, route));
        }
    }

    /// Uses `connection` and its replacements. Returns why the last one has ended.
    async fn serve_connection(&self, connection: Connection, mut route: Route) -> String {
        self.shared.lock_state().connection = Some(connection);
        let gate = self.watch.borrow().version_gate.clone();
        loop {
            // Each connection has its own counts and timeout.
            self.shared.handle_receipt(0);
            let receipts = &self.shared.receipts;
            let replacement_request = Notify::new();
            let is_obsolete = |view: &NodeView| {
                view.config.access.is_revoked(route.remote_serial)
                    || route.remote_expiry.has_passed()
                    || self.find_address(view) != route.address.as_ref()
            };
            let (connection, next_route) = tokio::select! {
                biased;
                () = self.wait_for_view(is_obsolete) => {
                    return "the peer's certificate is revoked or expired, or its address changed".to_owned();
                }
                version = gate.wait_for_version_above(ClusterVersion(route.wire_version)) => {
                    return format!("cluster_version={version} exceeds wire_version={}", route.wire_version);
                }
                cause = self.wait_for_close(&replacement_request) => return cause,
                dialed = Box::pin(self.dial_replacement(&route, &replacement_request)) => dialed,
                dialed = receipts.recover_from_stall(route.receipt_timeout, || self.repeat_dials()) => {
                    let LinkTask { role, destination, channel, .. } = self;
                    tracing::warn!(%role, ?destination, ?channel, "replacing a stalled connection");
                    dialed
                }
                error = self.shared.write_backlog() => return error.to_string(),
            };
            route = next_route;
            let mut state = self.shared.lock_state();
            tokio::spawn(std::mem::take(&mut *state).close_gracefully());
            state.connection = Some(connection);
        }
    }

    /// Waits until this node has a new certificate or proxy, or `request` is notified, and then dials.
    async fn dial_replacement(&self, route: &Route, request: &Notify) -> (Connection, Route) {
        let has_new_route = |view: &NodeView| {
            view.credentials.get_certificate().serial != route.local_serial
                || self.find_proxy_address(view) != route.proxy_address
        };
        tokio::select! {
            () = self.wait_for_view(has_new_route) => {}
            () = request.notified() => {}
        }
        self.repeat_dials().await
    }

    async fn repeat_dials(&self) -> (Connection, Route) {
        let mut has_logged = false;
        loop {
            let error = match self.dial_destination().await {
                Ok(dialed) => return dialed,
                Err(error) => error,
            };
            if !std::mem::replace(&mut has_logged, true) {
                tracing::warn!(destination = ?self.destination, %error, "cannot renew a link");
            }
            let delay =
                if error.is_permanent() { REDIAL_DELAY_PERMANENT } else { REDIAL_DELAY_MAX };
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns why the peer closed the connection. It sends only receipts, cluster versions and errors,
    /// and an error of the kind `Unavailable` asks for a replacement.
    async fn wait_for_close(&self, replacement_request: &Notify) -> String {
        loop {
            let result = poll_fn(|context| {
                let mut state = self.shared.lock_state();
                state.connection.as_mut().expect("only this task disconnects").poll_frame(context)
            });
            return match result.await.map(|frame| frame.as_ref().map(decode_message)) {
                Ok(Some(Ok(Response::Receipt(received_count)))) => {
                    self.shared.handle_receipt(received_count);
                    continue;
                }
                Ok(Some(Ok(Response::ClusterVersion(version)))) => {
                    self.watch.borrow().version_gate.raise_version(version);
                    continue;
                }
                Ok(Some(Ok(Response::Error { kind: ErrorKind::Unavailable, .. }))) => {
                    replacement_request.notify_one();
                    continue;
                }
                Ok(Some(Ok(Response::Error { message, .. }))) => message,
                Ok(Some(_)) => "the peer sent a frame on a one-way connection".to_owned(),
                Ok(None) => "the peer closed the connection".to_owned(),
                Err(error) => error.to_string(),
            };
        }
    }
}

impl super::Bus {
    /// Returns the view that the role knows.
    pub fn get_view(&self) -> &Arc<NodeView> {
        self.handle.get_view()
    }
}
