//! Limits on a node's incoming connections, under which no single peer can exclude the others.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;

use hashbrown::HashMap;
use lanecast_protocol::{ClientId, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{self, JoinSet};

use crate::access::Peer;
use crate::hello::Source;

const SESSION_COUNT_MAX: usize = 16_384;
const CLIENT_SESSION_COUNT_MAX: usize = 64;
/// A node needs up to 32; the rest is for connections whose failure is not yet detected.
const NODE_CONNECTION_COUNT_MAX: usize = 256;
const HANDSHAKE_COUNT_MAX: usize = 4096;

/// Counts one connection against its limits until it is dropped.
pub(crate) struct Permit {
    _peer: OwnedSemaphorePermit,
    _delegated_reads: Option<OwnedSemaphorePermit>,
    _total: Option<OwnedSemaphorePermit>,
}

/// A client has a separate limit for each class, because it does not control the sessions of `http` nodes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum SessionClass {
    Native,
    DelegatedRead,
    DelegatedSubmission,
    Timer,
}

/// The limits on authenticated connections. Sessions never count against those of nodes.
pub(crate) struct ConnectionLimits {
    session_count_max: usize,
    sessions: Arc<Semaphore>,
    delegated_reads: Arc<Semaphore>,
    clients: HashMap<(ClientId, SessionClass), Arc<Semaphore>>,
    nodes: HashMap<NodeId, Arc<Semaphore>>,
}

impl ConnectionLimits {
    /// Allows sessions to use half of `open_file_limit`, and the reads of `http` nodes three quarters of that.
    pub fn new(open_file_limit: usize) -> ConnectionLimits {
        let session_count_max = SESSION_COUNT_MAX.min(open_file_limit / 2);
        let sessions = Arc::new(Semaphore::new(session_count_max));
        let delegated_reads = Arc::new(Semaphore::new(session_count_max - session_count_max / 4));
        let (clients, nodes) = Default::default();
        ConnectionLimits { session_count_max, sessions, delegated_reads, clients, nodes }
    }

    /// Returns a permit, or the limit that `peer` has reached.
    pub fn acquire_permit(&mut self, peer: &Peer, source: &Source) -> Result<Permit, String> {
        match peer {
            Peer::Node { source, .. } => {
                let (id, limit) = (source.node, NODE_CONNECTION_COUNT_MAX);
                let semaphore =
                    self.nodes.entry(id).or_insert_with(|| Semaphore::new(limit).into());
                let permit = (semaphore.clone().try_acquire_owned())
                    .map_err(|_| format!("node_id={id} has the limit of {limit} connections"))?;
                Ok(Permit { _peer: permit, _delegated_reads: None, _total: None })
            }
            Peer::Client(client) => self.acquire_session_permit(client.client_id, source),
        }
    }

    fn acquire_session_permit(&mut self, id: ClientId, source: &Source) -> Result<Permit, String> {
        let delegated_limit = CLIENT_SESSION_COUNT_MAX.max(self.session_count_max / 16);
        let (class, limit, unit) = match source {
            Source::Delegate { is_for_submissions: false, .. } => {
                (SessionClass::DelegatedRead, delegated_limit, "sessions for HTTP reads")
            }
            Source::Delegate { is_for_submissions: true, .. } => (
                SessionClass::DelegatedSubmission,
                delegated_limit,
                "sessions for HTTP submissions",
            ),
            Source::Timer => (SessionClass::Timer, delegated_limit, "sessions for timers"),
            _ => (SessionClass::Native, CLIENT_SESSION_COUNT_MAX, "sessions"),
        };
        let semaphore =
            self.clients.entry((id, class)).or_insert_with(|| Semaphore::new(limit).into());
        let permit = (semaphore.clone().try_acquire_owned())
            .map_err(|_| format!("client_id={id} has the limit of {limit} {unit}"))?;
        let delegated_reads = (class == SessionClass::DelegatedRead)
            .then(|| self.delegated_reads.clone().try_acquire_owned())
            .transpose()
            .map_err(|_| {
                format!(
                    "HTTP reads use three quarters of the node's {} sessions",
                    self.session_count_max
                )
            })?;
        let total = (self.sessions.clone().try_acquire_owned()).map_err(|_| {
            format!("the node has the limit of {} sessions", self.session_count_max)
        })?;
        Ok(Permit { _peer: permit, _delegated_reads: delegated_reads, _total: Some(total) })
    }
}

/// The tasks of unauthenticated connections. At the limit, a new one replaces the oldest of the
/// address that has the most, so stalled handshakes cannot keep another peer out.
pub(crate) struct Handshakes<T> {
    count_max: usize,
    tasks: JoinSet<T>,
    addresses: HashMap<task::Id, IpAddr>,
    by_address: HashMap<IpAddr, VecDeque<task::AbortHandle>>,
}

impl<T: Send + 'static> Handshakes<T> {
    /// Allows handshakes to use a quarter of `open_file_limit`.
    pub fn new(open_file_limit: usize) -> Handshakes<T> {
        let count_max = HANDSHAKE_COUNT_MAX.min(open_file_limit / 4);
        let (tasks, addresses, by_address) = Default::default();
        Handshakes { count_max, tasks, addresses, by_address }
    }

    pub fn spawn_task(&mut self, address: IpAddr, task: impl Future<Output = T> + Send + 'static) {
        if self.addresses.len() >= self.count_max
            && let Some(tasks) = self.by_address.values().max_by_key(|tasks| tasks.len())
        {
            tasks[0].abort();
            self.forget_task(tasks[0].id());
        }
        let handle = self.tasks.spawn(task);
        self.addresses.insert(handle.id(), address);
        self.by_address.entry(address).or_default().push_back(handle);
    }

    /// Waits for a task to finish, or returns `None` if there is none. Cancel-safe.
    pub async fn join_next(&mut self) -> Option<T> {
        loop {
            match self.tasks.join_next_with_id().await? {
                Ok((id, output)) => {
                    self.forget_task(id);
                    return Some(output);
                }
                Err(error) => self.forget_task(error.id()),
            }
        }
    }

    fn forget_task(&mut self, id: task::Id) {
        let Some(address) = self.addresses.remove(&id) else { return };
        let tasks = self.by_address.get_mut(&address).expect("each task is listed by address");
        tasks.retain(|handle| handle.id() != id);
        if tasks.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{CertificateSerial, Channel, ClientIdentity, Endpoint, Role};

    use super::*;

    #[tokio::test]
    async fn evicts_the_oldest_handshake_of_the_address_with_the_most() {
        let mut handshakes = Handshakes::new(4 * 3);
        for (index, host) in [1, 2, 2, 2, 3].into_iter().enumerate() {
            handshakes.spawn_task(IpAddr::from([127, 0, 0, host]), async move { index });
        }
        let mut finished = Vec::new();
        while let Some(index) = handshakes.join_next().await {
            finished.push(index);
        }
        finished.sort_unstable();
        assert_eq!(finished, [0, 3, 4]);
        assert!(handshakes.addresses.is_empty() && handshakes.by_address.is_empty());
    }

    fn build_client(id: u32) -> Peer {
        Peer::Client(ClientIdentity { client_id: ClientId(id), home_region: "a".into() })
    }

    #[test]
    fn delegated_reads_exclude_no_submission() {
        let build_delegate = |id, is_for_submissions| Source::Delegate {
            client_id: ClientId(id),
            home_region: "a".into(),
            serial: CertificateSerial([1; 16]),
            is_for_submissions,
        };
        for (open_file_limit, client_count_max, total_count_max) in
            [(1024, 64, 384), (1 << 20, 1024, 12_288)]
        {
            let (mut limits, mut reads) = (ConnectionLimits::new(open_file_limit), Vec::new());
            for id in 1..20 {
                let (peer, read_source) = (build_client(id), build_delegate(id, false));
                reads
                    .extend(std::iter::from_fn(|| limits.acquire_permit(&peer, &read_source).ok()));
                assert_eq!(reads.len(), total_count_max.min(id as usize * client_count_max));
                for source in [Source::Client, build_delegate(id, true)] {
                    assert_eq!(limits.acquire_permit(&peer, &source).err(), None);
                }
            }
        }
    }

    #[test]
    fn admits_nodes_when_sessions_are_exhausted() {
        let mut limits = ConnectionLimits::new(2);
        let permit = limits.acquire_permit(&build_client(1), &Source::Client).unwrap();
        let cause = limits.acquire_permit(&build_client(2), &Source::Client).err().unwrap();
        assert_eq!(cause, "the node has the limit of 1 sessions");
        let source = Endpoint { node: NodeId(1), role: Role::Lane };
        let link = Source::Node(Role::Lane, Channel::Bulk, None, None);
        assert!(
            limits.acquire_permit(&Peer::Node { source, channel: Channel::Bulk }, &link).is_ok()
        );
        drop(permit);
        assert!(limits.acquire_permit(&build_client(2), &Source::Client).is_ok());
    }
}
