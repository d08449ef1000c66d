//! The errors of this crate. Each message includes its cause, so none has a `source`.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanecast_protocol::{ConfigError, DecodeError};
use rustls::AlertDescription;

use crate::AccessError;

/// The reason why a cluster's files or a node's listener cannot be created or used.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{} already exists; a cluster is never overwritten", .0.display())]
    ClusterExists(PathBuf),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot generate a certificate: {0}")]
    Certificate(rcgen::Error),
    #[error("the signing request is not usable: {0}")]
    SigningRequest(String),
    #[error("the credentials do not match the cluster file: {0}")]
    WrongCredentials(String),
    #[error("the credentials are not usable: {0}")]
    UnusableCredentials(String),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
}

impl From<rcgen::Error> for SetupError {
    fn from(error: rcgen::Error) -> SetupError {
        SetupError::Certificate(error)
    }
}

impl SetupError {
    pub fn for_file(path: &Path, cause: impl ToString) -> SetupError {
        SetupError::File { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// The reason why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("the cluster file has no {role} role on node_id={node}", role = .0.role, node = .0.node)]
    UnknownEndpoint(lanecast_protocol::Endpoint),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection was not established within {0:?}")]
    Timeout(Duration),
    #[error("the proxy at {address} failed: {cause}")]
    Proxy { address: String, cause: io::Error },
    #[error("the peer's certificate is not valid for this cluster: {0}")]
    InvalidPeerCertificate(String),
    /// The node's certificate has expired or is not valid yet, which says nothing about the local one.
    #[error("the peer's certificate is outside its validity period: {0}")]
    PeerCertificateExpired(String),
    #[error("the peer rejected the local certificate with the TLS alert {0:?}")]
    CertificateRejected(AlertDescription),
    #[error("the handshake failed: {0}")]
    Handshake(ReadError),
    /// The node does not accept the hello.
    #[error("the hello was rejected: {0}")]
    Rejected(String),
    /// The node is of another generation than the local one, which `restore` has started.
    #[error("the hello was rejected: {cause}")]
    OtherGeneration { cause: String, restore: lanecast_protocol::Restore },
    /// The node's cluster file revokes the local certificate.
    #[error("the hello was rejected: {0}")]
    Revoked(String),
    /// The node has reached a connection limit, or its own certificate is revoked.
    #[error("the node is busy: {0}")]
    Busy(String),
    /// The dialing `http` node and its peer do not accept each other, for whichever client it acts.
    #[error("this http node and its peer do not accept each other: {0}")]
    DelegateRefused(String),
    /// The same dial succeeds once the operator has resumed the client.
    #[error("{0}")]
    Suspended(String),
}

impl ConnectError {
    /// Returns whether the same dial will fail again until credentials or configuration change.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            ConnectError::UnknownEndpoint(_)
                | ConnectError::InvalidPeerCertificate(_)
                | ConnectError::PeerCertificateExpired(_)
                | ConnectError::CertificateRejected(_)
                | ConnectError::Rejected(_)
                | ConnectError::OtherGeneration { .. }
                | ConnectError::Revoked(_)
        )
    }
}

impl From<AccessError> for ConnectError {
    fn from(error: AccessError) -> ConnectError {
        let cause = error.to_string();
        match error {
            AccessError::Rejected(_) => ConnectError::Rejected(cause),
            AccessError::Revoked(_) => ConnectError::Revoked(cause),
            AccessError::Suspended(_) => ConnectError::Suspended(cause),
            AccessError::OwnCertificateRevoked
            | AccessError::OwnGenerationSuperseded
            | AccessError::EpochChanged(_) => ConnectError::Busy(cause),
        }
    }
}

impl From<ReadError> for ConnectError {
    fn from(error: ReadError) -> ConnectError {
        use AlertDescription::*;
        use rustls::CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
        match error {
            ReadError::Tls(rustls::Error::InvalidCertificate(
                cause @ (Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. }),
            )) => ConnectError::PeerCertificateExpired(cause.to_string()),
            ReadError::Tls(rustls::Error::InvalidCertificate(cause)) => {
                ConnectError::InvalidPeerCertificate(cause.to_string())
            }
            ReadError::Tls(rustls::Error::AlertReceived(
                alert @ (BadCertificate
                | UnsupportedCertificate
                | CertificateRevoked
                | CertificateExpired
                | CertificateUnknown
                | UnknownCA
                | DecryptError
                | CertificateRequired),
            )) => ConnectError::CertificateRejected(alert),
            error => ConnectError::Handshake(error),
        }
    }
}

/// The reason why a connection yields no more messages.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the peer closed the connection before the end of a message")]
    Truncated,
    #[error("frame_bytes={frame_bytes} exceeds the limit of {frame_bytes_max}")]
    FrameTooLarge { frame_bytes: usize, frame_bytes_max: usize },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("a replica's session may submit only timer transactions")]
    ForbiddenForTimers,
}
