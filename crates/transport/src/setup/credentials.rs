//! Loads a credentials directory into TLS configurations.
//!
//! Only TLS 1.3 is enabled, the cluster's CA is the only trust anchor, and sessions are never
//! resumed, so each connection proves possession of both keys.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use lanecast_protocol::{ClientIdentity, ClusterId};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};

use super::directory::{
    AUTHORITY_CERTIFICATE_FILE, CERTIFICATE_FILE, ID_HASH_KEY_FILE, PRIVATE_KEY_FILE,
};
use super::{Identity, Subject};
use crate::SetupError;

/// What a node needs to accept and dial connections.
#[derive(Clone)]
pub struct NodeCredentials {
    pub(crate) identity: Identity,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
    id_hash_key: Option<[u8; 16]>,
}

impl NodeCredentials {
    pub fn load(directory: impl AsRef<Path>) -> Result<NodeCredentials, SetupError> {
        let directory = directory.as_ref();
        let files = CredentialFiles::load(directory)?;
        if !matches!(files.identity.subject, Subject::Node { .. }) {
            let cause = format!("expected a node certificate, found {}", files.identity);
            return Err(SetupError::for_file(directory, cause));
        }
        let to_setup_error = |error| SetupError::for_file(directory, error);
        Ok(NodeCredentials {
            client_config: files.build_client_config().map_err(to_setup_error)?,
            server_config: files.build_server_config().map_err(to_setup_error)?,
            id_hash_key: load_id_hash_key(&directory.join(ID_HASH_KEY_FILE))?,
            identity: files.identity,
        })
    }

    /// Returns the secret key of the ID index, which only lane nodes have.
    pub fn get_id_hash_key(&self) -> Option<[u8; 16]> {
        self.id_hash_key
    }
}

/// What a client needs to dial nodes. Clones share the key.
#[derive(Clone)]
pub struct ClientCredentials {
    identity: ClientIdentity,
    pub(crate) cluster_id: ClusterId,
    pub(crate) client_config: Arc<ClientConfig>,
}

impl ClientCredentials {
    pub fn load(directory: impl AsRef<Path>) -> Result<ClientCredentials, SetupError> {
        let directory = directory.as_ref();
        let files = CredentialFiles::load(directory)?;
        let Subject::Client(identity) = files.identity.subject.clone() else {
            let cause = format!("expected a client certificate, found {}", files.identity);
            return Err(SetupError::for_file(directory, cause));
        };
        let client_config =
            files.build_client_config().map_err(|error| SetupError::for_file(directory, error))?;
        Ok(ClientCredentials { identity, cluster_id: files.identity.cluster_id, client_config })
    }

    pub fn get_identity(&self) -> &ClientIdentity {
        &self.identity
    }
}

struct CredentialFiles {
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    private_key: PrivateKeyDer<'static>,
    identity: Identity,
}

impl CredentialFiles {
    fn load(directory: &Path) -> Result<CredentialFiles, SetupError> {
        let path = directory.join(CERTIFICATE_FILE);
        let certificate = load_pem(&path)?;
        let identity = Identity::from_certificate(&certificate)
            .map_err(|error| SetupError::for_file(&path, error))?;
        let path = directory.join(AUTHORITY_CERTIFICATE_FILE);
        let mut roots = RootCertStore::empty();
        roots.add(load_pem(&path)?).map_err(|error| SetupError::for_file(&path, error))?;
        let private_key = load_pem(&directory.join(PRIVATE_KEY_FILE))?;
        Ok(CredentialFiles { roots: Arc::new(roots), certificate, private_key, identity })
    }

    fn build_client_config(&self) -> Result<Arc<ClientConfig>, Box<dyn Error>> {
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(self.roots.clone())
            .with_client_auth_cert(vec![self.certificate.clone()], self.private_key.clone_key())?;
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn build_server_config(&self) -> Result<Arc<ServerConfig>, Box<dyn Error>> {
        let provider = build_provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.roots.clone(), provider.clone());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(vec![self.certificate.clone()], self.private_key.clone_key())?;
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }
}

/// Returns aws-lc-rs with AES-128-GCM as the preferred cipher suite.
fn build_provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    (provider.cipher_suites)
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn load_pem<T: PemObject>(path: &Path) -> Result<T, SetupError> {
    T::from_pem_file(path).map_err(|error| SetupError::for_file(path, error))
}

fn load_id_hash_key(path: &Path) -> Result<Option<[u8; 16]>, SetupError> {
    match fs::read(path) {
        Ok(bytes) => bytes.try_into().map(Some).map_err(|bytes: Vec<u8>| {
            SetupError::for_file(path, format!("the key has {} bytes; expected 16", bytes.len()))
        }),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(SetupError::for_file(path, error)),
    }
}
