//! Who may hold a connection. One rule decides at the hello and again at each change of the view.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use lanecast_protocol::{
    AccessConfig, CertificateSerial, Channel, ClientId, ClientIdentity, ClusterConfig, Endpoint,
    Epoch, Role,
};

use crate::hello::Source;
use crate::{Certificate, Subject};

/// The reason why an authenticated peer is not served.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    /// The certificate does not support what the peer claims.
    #[error("{0}")]
    Rejected(String),
    #[error("the certificate with serial={0} is revoked")]
    Revoked(CertificateSerial),
    #[error("client_id={0} is suspended")]
    Suspended(ClientId),
    /// Another node may serve the peer.
    #[error("this node's own certificate is revoked")]
    OwnCertificateRevoked,
    /// Another node may serve the peer.
    #[error("this node is a process from before the last restore in its cluster file")]
    OwnGenerationSuperseded,
    /// The pipeline learns the new epoch from its next hello.
    #[error("a recovery has started epoch={0}")]
    EpochChanged(Epoch),
}

/// A client that has proved possession of the key of one certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientCertificate {
    pub identity: ClientIdentity,
    pub serial: CertificateSerial,
    /// `None` if an `http` node has verified it.
    pub(crate) presented: Option<Arc<Certificate>>,
}

impl ClientCertificate {
    pub(crate) fn check_access(&self, access: &AccessConfig) -> Result<(), AccessError> {
        check_revocation(access, self.serial)?;
        match access.suspended_clients.contains(&self.identity.client_id) {
            true => Err(AccessError::Suspended(self.identity.client_id)),
            false => Ok(()),
        }
    }
}

pub(crate) fn check_revocation(
    access: &AccessConfig,
    serial: CertificateSerial,
) -> Result<(), AccessError> {
    if access.is_revoked(serial) { Err(AccessError::Revoked(serial)) } else { Ok(()) }
}

/// Returns the identity in the operator's certificate.
pub(crate) fn build_operator_identity(config: &ClusterConfig) -> ClientIdentity {
    ClientIdentity { client_id: ClientId::OPERATOR, home_region: config.regions[0].clone() }
}

/// The authorized dialer of an accepted connection.
#[derive(Clone, Debug)]
pub(crate) enum Peer {
    Node { source: Endpoint, channel: Channel },
    Client(ClientIdentity),
}

/// When a node's certificate stops being accepted on an open connection. The wall clock and the monotonic
/// clock must both have reached it, so that a step of either closes no link.
#[derive(Clone, Copy)]
pub(crate) struct LinkExpiry(SystemTime, Instant);

impl LinkExpiry {
    /// Requires that a handshake has just accepted `certificate`.
    pub fn new(certificate: &Certificate) -> LinkExpiry {
        let end_time = certificate.compute_acceptance_end();
        let remaining = end_time.duration_since(SystemTime::now()).unwrap_or_default();
        LinkExpiry(end_time, Instant::now() + remaining)
    }

    pub fn has_passed(self) -> bool {
        self.0 < SystemTime::now() && self.1 < Instant::now()
    }
}

/// What a dialer has proved in the TLS handshake, and what it has stated in its hello.
pub(crate) struct PeerClaim {
    pub certificate: Certificate,
    pub source: Source,
    pub expiry: LinkExpiry,
    /// The epoch in the reply to a pipeline's hello. The session ends with that epoch.
    pub epoch: Option<Epoch>,
    /// Whether an emptied node has accepted the operator before it could know the revocations.
    pub is_for_status_only: bool,
}

impl PeerClaim {
    pub fn new(certificate: Certificate, source: Source) -> PeerClaim {
        PeerClaim {
            expiry: LinkExpiry::new(&certificate),
            certificate,
            source,
            epoch: None,
            is_for_status_only: false,
        }
    }

    pub fn authorize_peer(&self, config: &ClusterConfig) -> Result<Peer, AccessError> {
        let Certificate { identity, serial, .. } = &self.certificate;
        check_revocation(&config.access, *serial).map_err(|error| match self.source {
            // A delegate passes `Revoked` on to its client.
            Source::Delegate { .. } => AccessError::Rejected(error.to_string()),
            _ => error,
        })?;
        let client = match (self.source.clone(), self.certificate.get_client()) {
            (Source::Node(role, channel, ..), _) => {
                return Ok(Peer::Node { source: self.authorize_role(role, config)?, channel });
            }
            (Source::Discovery(role), _) => {
                let source = self.authorize_role(role, config)?;
                return Ok(Peer::Node { source, channel: Channel::Control });
            }
            (Source::Timer, _) => {
                self.authorize_role(Role::Replica, config)?;
                return Ok(Peer::Client(build_operator_identity(config)));
            }
            (Source::Delegate { client_id, home_region, serial, .. }, _) => {
                self.authorize_role(Role::Http, config)?;
                ClientCertificate {
                    identity: ClientIdentity { client_id, home_region },
                    serial,
                    presented: None,
                }
            }
            (Source::Client | Source::Pipeline | Source::Probe | Source::AccessUpdate, None) => {
                let cause = format!("the node certificate {identity} cannot open a client session");
                return Err(AccessError::Rejected(cause));
            }
            (Source::Probe | Source::AccessUpdate, Some(client))
                if client.client_id != ClientId::OPERATOR =>
            {
                return Err(AccessError::Rejected(
                    "only the operator may probe a node or update its access".to_owned(),
                ));
            }
            (
                Source::Client | Source::Pipeline | Source::Probe | Source::AccessUpdate,
                Some(client),
            ) => ClientCertificate { identity: client.clone(), serial: *serial, presented: None },
        };
        client.check_access(&config.access)?;
        Ok(Peer::Client(client.identity))
    }

    fn authorize_role(&self, role: Role, config: &ClusterConfig) -> Result<Endpoint, AccessError> {
        let identity = &self.certificate.identity;
        Err(AccessError::Rejected(match &identity.subject {
            Subject::Client(_) => {
                format!("the client certificate {identity} cannot have source_role={role}")
            }
            Subject::Node { id, name } => {
                match config.find_node(*id).filter(|node| node.name == *name) {
                    Some(node) if node.roles.contains(&role) => {
                        return Ok(Endpoint { node: *id, role });
                    }
                    Some(_) => format!("{name} does not have source_role={role}"),
                    None => format!("{identity} is not in the cluster file"),
                }
            }
        }))
    }
}
