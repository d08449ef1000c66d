//! The state that all connections of the node share, and the state that those of one certificate
//! share.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::StatusCode;
use lanecast_protocol::{CertificateSerial, ClientId, ClientIdentity, HttpStatus};
use lanecast_transport::{ClientCertificate, ClientCredentials, NodeWatch};
use tokio::sync::Semaphore;

use crate::backend::Backend;
use crate::quota::{Quota, Resource, compute_session_limit};
use crate::routes::build_router;

/// A certificate that starts no read or submission for this long loses its sessions, even if it is connected.
const BACKEND_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Server {
    pub view: NodeWatch,
    pub router: Router,
    quota: Arc<Quota>,
    /// One for each session with a gateway or replica, of all clients.
    session_permits: Arc<Semaphore>,
    session_count_max: usize,
    clients: Mutex<Clients>,
    /// 2xx, 4xx and 5xx.
    response_counts: [AtomicU64; 3],
}

#[derive(Default)]
struct Clients {
    callers: HashMap<(ClientId, CertificateSerial), Caller>,
    /// All certificates of one client share its quota.
    quotas: HashMap<ClientId, Arc<Quota>>,
}

impl Server {
    pub fn new(view: NodeWatch, open_file_limit: usize) -> Server {
        let (clients, response_counts) = Default::default();
        let session_count_max = compute_session_limit(open_file_limit);
        Server {
            view,
            router: build_router(),
            quota: Quota::for_node(open_file_limit),
            session_permits: Arc::new(Semaphore::new(session_count_max)),
            session_count_max,
            clients,
            response_counts,
        }
    }

    pub fn register_caller(&self, certificate: ClientCertificate) -> Caller {
        let Clients { callers, quotas } =
            &mut *self.clients.lock().expect("the table does not panic");
        let client_id = certificate.identity.client_id;
        let caller = callers.entry((client_id, certificate.serial)).or_insert_with(|| {
            let quota = quotas.entry(client_id);
            let quota = quota.or_insert_with(|| Quota::for_client(self.quota.clone())).clone();
            let (backend, is_idle) = Default::default();
            let (view, session_permits) = (self.view.clone(), self.session_permits.clone());
            Arc::new(CallerState { certificate, quota, view, session_permits, backend, is_idle })
        });
        caller.is_idle.store(false, Relaxed);
        caller.clone()
    }

    /// Closes the sessions of each certificate that has had no connection since the previous call.
    pub fn evict_idle_clients(&self) {
        let mut clients = self.clients.lock().expect("the table does not panic");
        clients.callers.retain(|_, caller| {
            Arc::strong_count(caller) > 1 || !caller.is_idle.swap(true, Relaxed)
        });
        clients.quotas.retain(|_, quota| Arc::strong_count(quota) > 1);
    }

    /// Closes the sessions whose idle timeout has expired. They count against the client's limit on each
    /// gateway and replica, which it shares with other `http` nodes.
    pub fn close_expired_sessions(&self, now: Instant) {
        let clients = self.clients.lock().expect("the table does not panic");
        clients
            .callers
            .values()
            .for_each(|caller| caller.lock_backend().close_expired_sessions(now));
    }

    /// If under a quarter of the permits is free, closes the sessions of the least recently used quarter
    /// of the certificates that have no request in progress, and half of the idle readers of the others.
    pub fn release_idle_sessions(&self) {
        if self.session_permits.available_permits() >= self.session_count_max / 4 {
            return;
        }
        let clients = self.clients.lock().expect("the table does not panic");
        let slots = clients.callers.values().map(|caller| caller.lock_backend());
        let is_idle = |backend: &Arc<Backend>| Arc::strong_count(backend) == 1;
        let (mut slots, busy_slots): (Vec<_>, Vec<_>) =
            slots.partition(|slot| slot.backend.as_ref().is_some_and(is_idle));
        busy_slots
            .iter()
            .flat_map(|slot| &slot.backend)
            .for_each(|backend| backend.release_idle_readers());
        slots.sort_unstable_by_key(|slot| slot.used_at);
        let release_count = slots.len().div_ceil(4);
        slots[..release_count].iter_mut().for_each(|slot| slot.backend = None);
    }

    pub fn count_response(&self, code: StatusCode) {
        let index = usize::from(code.is_client_error()) + 2 * usize::from(code.is_server_error());
        self.response_counts[index].fetch_add(1, Relaxed);
    }

    pub fn get_status(&self) -> HttpStatus {
        HttpStatus {
            connection_count: self.quota.get_used(Resource::Connections),
            request_count: self.quota.get_used(Resource::Requests),
            subscription_count: self.quota.get_used(Resource::Subscriptions),
            memory_bytes: self.quota.get_used(Resource::MemoryBytes),
            response_counts: self.response_counts.each_ref().map(|count| count.load(Relaxed)),
        }
    }
}

/// The authenticated client of a request.
pub(crate) type Caller = Arc<CallerState>;

pub(crate) struct CallerState {
    pub certificate: ClientCertificate,
    pub quota: Arc<Quota>,
    view: NodeWatch,
    session_permits: Arc<Semaphore>,
    backend: Mutex<BackendSlot>,
    is_idle: AtomicBool,
}

#[derive(Default)]
struct BackendSlot {
    backend: Option<Arc<Backend>>,
    /// That of the backend's cluster file.
    revision: u64,
    used_at: Option<Instant>,
    /// It outlasts the release of a backend, so that a connection's reads never go back.
    observed_position: Arc<AtomicU64>,
}

impl BackendSlot {
    fn close_expired_sessions(&mut self, now: Instant) {
        if self.used_at.is_some_and(|used_at| now >= used_at + BACKEND_IDLE_TIMEOUT) {
            self.backend = None;
        }
        if let Some(backend) = &self.backend {
            backend.close_expired_readers(now);
        }
    }
}

impl CallerState {
    pub fn get_identity(&self) -> &ClientIdentity {
        &self.certificate.identity
    }

    /// Returns the backend for the current cluster file. Running requests finish on the old one.
    pub fn get_backend(&self) -> Arc<Backend> {
        let view = self.view.borrow().clone();
        let BackendSlot { backend, revision, used_at, observed_position } =
            &mut *self.lock_backend();
        if *revision < view.config.revision {
            (*backend, *observed_position) = Default::default();
            *revision = view.config.revision;
        }
        *used_at = Some(Instant::now());
        let backend = backend.get_or_insert_with(|| {
            let credentials =
                ClientCredentials::delegate(self.view.clone(), self.certificate.clone())
                    .with_session_permits(self.session_permits.clone());
            let (config, region) = (view.config.clone(), &view.node.region);
            Arc::new(Backend::new(config, credentials, region, observed_position.clone()))
        });
        backend.clone()
    }

    fn lock_backend(&self) -> MutexGuard<'_, BackendSlot> {
        self.backend.lock().expect("creating a backend does not panic")
    }
}

#[cfg(test)]
mod tests {
    use lanecast_setup::{InitOptions, initialize_cluster};
    use lanecast_transport::ClusterDirectory;

    use super::*;

    #[tokio::test]
    async fn unused_backend_is_released_at_its_idle_timeout() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        let config = initialize_cluster(&directory, &InitOptions::default()).unwrap();
        let credentials = ClientCredentials::load(directory.get_client_path("operator")).unwrap();
        let (used_at, observed_position) = (Instant::now(), Arc::new(AtomicU64::new(7)));
        let backend =
            Some(Arc::new(Backend::new(config, credentials, "east", observed_position.clone())));
        let mut slot =
            BackendSlot { backend, revision: 1, used_at: Some(used_at), observed_position };

        slot.close_expired_sessions(used_at + Duration::from_secs(59));
        assert!(slot.backend.is_some());
        slot.close_expired_sessions(used_at + Duration::from_secs(60));
        assert!(slot.backend.is_none());
        assert_eq!(slot.observed_position.load(Relaxed), 7);
    }
}
