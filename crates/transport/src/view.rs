//! The cluster file and credentials with which a node currently runs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_protocol::{
    ClusterConfig, ClusterVersion, Epoch, GenerationState, IdHasher, NodeConfig, NodeId, Role,
};
use rustls::pki_types::CertificateDer;
use tokio::sync::{mpsc, watch};

use crate::access::{Peer, PeerClaim};
use crate::bus::BusEvent;
use crate::dialer::Dialer;
use crate::peer_changes::ChangeExchange;
use crate::reload::ClusterFileState;
use crate::version_gate::VersionGate;
use crate::{AccessError, Certificate, ClientCertificate, Identity, NodeCredentials, SetupError};

/// Follows a node's view as it reloads its files.
pub type NodeWatch = watch::Receiver<Arc<NodeView>>;

pub struct NodeView {
    pub config: Arc<ClusterConfig>,
    /// The node's own entry in `config`.
    pub node: NodeConfig,
    pub credentials: NodeCredentials,
    pub(crate) layout_hash: u64,
    /// All views of a process share it. It changes at most once, to a known generation.
    pub(crate) generation: watch::Sender<GenerationState>,
    /// Whether the cluster file on the disk, a peer or the archive has a restore that is later than this process.
    pub(crate) is_superseded: AtomicBool,
    /// The ID of an epoch that a peer or the archive has and `config` lacks, or 0.
    unlisted_fence_id: AtomicU64,
    pub(crate) change_exchange: Arc<ChangeExchange>,
    pub(crate) version_gate: VersionGate,
}

impl NodeView {
    pub(crate) fn new(
        config: Arc<ClusterConfig>,
        node: NodeId,
        credentials: NodeCredentials,
        generation: watch::Sender<GenerationState>,
    ) -> Result<Arc<NodeView>, SetupError> {
        let version_gate = VersionGate::new(config.cluster_id.get_initial_cluster_version());
        NodeView::build(config, node, credentials, generation, Arc::default(), version_gate)
    }

    /// Returns the next view of the same process.
    pub(crate) fn build_successor(
        &self,
        config: Arc<ClusterConfig>,
        credentials: NodeCredentials,
    ) -> Result<Arc<NodeView>, SetupError> {
        let (generation, change_exchange) = (self.generation.clone(), self.change_exchange.clone());
        let version_gate = self.version_gate.clone();
        NodeView::build(
            config,
            self.node.id,
            credentials,
            generation,
            change_exchange,
            version_gate,
        )
    }

    fn build(
        config: Arc<ClusterConfig>,
        node: NodeId,
        credentials: NodeCredentials,
        generation: watch::Sender<GenerationState>,
        change_exchange: Arc<ChangeExchange>,
        version_gate: VersionGate,
    ) -> Result<Arc<NodeView>, SetupError> {
        let node = (config.find_node(node).cloned())
            .ok_or_else(|| SetupError::WrongCredentials(format!("no node has node_id={node}")))?;
        let expected = Identity::for_node(config.cluster_id, &node);
        let actual = &credentials.get_certificate().identity;
        if *actual != expected {
            let cause = format!("expected {expected}, found {actual}");
            return Err(SetupError::WrongCredentials(cause));
        }
        let layout_hash = config.compute_layout_hash();
        let is_superseded = AtomicBool::new(false);
        Ok(Arc::new(NodeView {
            config,
            node,
            credentials,
            layout_hash,
            generation,
            is_superseded,
            unlisted_fence_id: AtomicU64::new(0),
            change_exchange,
            version_gate,
        }))
    }

    /// Returns the version whose formats the node may write now. It never decreases within a process.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.version_gate.get_status().active
    }

    /// Returns the client that holds `certificate`, if it may connect now. Requires the peer's
    /// certificate from a completed handshake with [`NodeCredentials::get_server_config`].
    pub fn authenticate_client(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<ClientCertificate, AccessError> {
        let certificate = Certificate::from_der(certificate).map_err(AccessError::Rejected)?;
        let is_own_cluster = certificate.identity.cluster_id == self.config.cluster_id;
        let Some(identity) = certificate.get_client().filter(|_| is_own_cluster).cloned() else {
            let cause = format!("{} is not a client of this cluster", certificate.identity);
            return Err(AccessError::Rejected(cause));
        };
        let client = ClientCertificate {
            identity,
            serial: certificate.serial,
            presented: Some(certificate.into()),
        };
        self.check_client(&client).map(|()| client)
    }

    /// Records an epoch that a peer or the archive has. While the cluster file lacks it, the node holds
    /// a discarded order, and refuses all clients and links.
    pub fn record_fence_id(&self, fence_id: u64) {
        if self.config.find_restores_through(Some(fence_id)).is_none() {
            self.unlisted_fence_id.store(fence_id, Ordering::Relaxed);
        }
    }

    pub(crate) fn get_unlisted_fence_id(&self) -> Option<u64> {
        Some(self.unlisted_fence_id.load(Ordering::Relaxed)).filter(|&id| id != 0)
    }

    /// Checks that an authenticated client may still be served.
    pub fn check_client(&self, client: &ClientCertificate) -> Result<(), AccessError> {
        client.check_access(&self.config.access)?;
        client.presented.iter().try_for_each(|certificate| self.check_validity(certificate))?;
        self.check_own_generation()?;
        self.check_own_certificate()
    }

    pub(crate) fn authorize_peer(&self, claim: &PeerClaim) -> Result<Peer, AccessError> {
        let peer = claim.authorize_peer(&self.config)?;
        if claim.certificate.get_client().is_some() {
            self.check_validity(&claim.certificate)?;
        } else if claim.expiry.has_passed() {
            let serial = claim.certificate.serial;
            return Err(AccessError::Rejected(format!(
                "the certificate with serial={serial} has expired"
            )));
        }
        if matches!(peer, Peer::Client(_)) || self.get_unlisted_fence_id().is_some() {
            self.check_own_generation()?;
        }
        let epoch = Epoch(self.config.get_epoch());
        if claim.epoch.is_some_and(|session_epoch| session_epoch < epoch) {
            return Err(AccessError::EpochChanged(epoch));
        }
        self.check_own_certificate().map(|()| peer)
    }

    /// A superseded process holds the discarded order, which it must not serve to any client.
    fn check_own_generation(&self) -> Result<(), AccessError> {
        match self.is_superseded.load(Ordering::Relaxed) {
            true => Err(AccessError::OwnGenerationSuperseded),
            false => Ok(()),
        }
    }

    /// Repeats for a client's open connection what its handshake has checked. Links between nodes end
    /// only at their [`crate::access::LinkExpiry`], so that a wrong wall clock or `ca.pem` stops no lane.
    fn check_validity(&self, certificate: &Certificate) -> Result<(), AccessError> {
        let defect = if certificate.is_expired() {
            "has expired"
        } else if !self.credentials.files.list_authorities().contains(&certificate.issuer) {
            "has an issuer that ca.pem no longer lists"
        } else {
            return Ok(());
        };
        Err(AccessError::Rejected(format!(
            "the certificate with serial={} {defect}",
            certificate.serial
        )))
    }

    /// A node with a revoked certificate is isolated, so it sends its clients to other nodes. A peer's
    /// refusal counts too: replaced machines that return with their old files would accept each other.
    pub(crate) fn check_own_certificate(&self) -> Result<(), AccessError> {
        let serial = self.credentials.get_certificate().serial;
        match self.config.access.is_revoked(serial) || self.credentials.is_refused() {
            true => Err(AccessError::OwnCertificateRevoked),
            false => Ok(()),
        }
    }

    /// Returns the check value of the `id-hash-key` of a lane node.
    pub(crate) fn get_key_check(&self) -> Option<u64> {
        let key = self.credentials.get_id_hash_key();
        let key = key.filter(|_| self.node.roles.contains(&Role::Lane))?;
        Some(IdHasher::new(&key).compute_key_check())
    }

    pub(crate) async fn wait_for_generation_id(&self) -> u64 {
        let mut receiver = self.generation.subscribe();
        loop {
            if let GenerationState::Known(generation) = &*receiver.borrow_and_update() {
                return generation.compute_id();
            }
            receiver.changed().await.expect("the view holds a sender");
        }
    }

    /// Returns the dialer of a link, once the node knows its generation.
    pub(crate) async fn build_link_dialer(&self) -> Dialer<'_> {
        Dialer { generation_id: Some(self.wait_for_generation_id().await), ..self.build_dialer() }
    }

    pub(crate) fn build_dialer(&self) -> Dialer<'_> {
        Dialer {
            config: &self.config,
            layout_hash: self.layout_hash,
            generation_id: self.config.get_restored_generation_id(),
            tls_config: self.credentials.client_config.clone(),
            source_name: &self.node.name,
            source_region: &self.node.region,
            change_exchange: Some(&self.change_exchange),
        }
    }
}

/// Hands views and accepted connections to a node's roles.
pub(crate) struct ViewPublisher {
    pub watch: watch::Sender<Arc<NodeView>>,
    /// Connection permits and the operator's changes bound the length of these channels.
    pub buses: BTreeMap<Role, mpsc::UnboundedSender<BusEvent>>,
    pub file_state: Mutex<ClusterFileState>,
}

impl ViewPublisher {
    pub fn lock_file_state(&self) -> MutexGuard<'_, ClusterFileState> {
        self.file_state.lock().expect("the reloader panicked")
    }

    pub fn get_view(&self) -> Arc<NodeView> {
        self.watch.borrow().clone()
    }

    /// The buses are told under the watch's lock. A bus therefore gets `view` before any connection
    /// that was accepted under it, and its links never dial with an older one.
    pub fn publish_view(&self, view: Arc<NodeView>) {
        self.watch.send_modify(|current| {
            for bus in self.buses.values() {
                // A role that has stopped needs no view.
                let _ = bus.send(BusEvent::ViewChanged(view.clone()));
            }
            *current = view;
        });
    }
}
