//! Loads a credentials directory into TLS configurations.
//!
//! Only TLS 1.3 is enabled, `ca.pem` has the only trust anchors, and sessions are never resumed, so
//! each connection proves possession of both keys.

use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use lanecast_protocol::{CertificateSerial, ClientIdentity, ClusterId, IdHasher};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::Semaphore;

use super::certificate::{RootCertificate, ValidityClock};
use super::directory::{
    AUTHORITY_CERTIFICATE_FILE, CERTIFICATE_FILE, ID_HASH_KEY_FILE, PRIVATE_KEY_FILE,
};
use super::files::{load_certificates, read_small_file, read_text};
use super::{Certificate, EXPIRY_WARNING_DAYS, compute_expiry};
use crate::{ClientCertificate, NodeWatch, SetupError};

/// What a node needs to accept and dial connections.
#[derive(Clone)]
pub struct NodeCredentials {
    pub(crate) files: Arc<CredentialFiles>,
    pub(crate) client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    id_hash_key: Option<[u8; 16]>,
    is_refused: Arc<AtomicBool>,
}

impl NodeCredentials {
    pub fn load(directory: impl AsRef<Path>) -> Result<NodeCredentials, SetupError> {
        let directory = directory.as_ref();
        let files = CredentialFiles::load(directory)?;
        if files.certificate.get_client().is_some() {
            let cause =
                format!("expected a node certificate, found {}", files.certificate.identity);
            return Err(SetupError::for_file(directory, cause));
        }
        let to_setup_error = |error| SetupError::for_file(directory, error);
        let cluster_id = files.certificate.identity.cluster_id;
        Ok(NodeCredentials {
            client_config: files.build_client_config().map_err(to_setup_error)?,
            server_config: files.build_server_config().map_err(to_setup_error)?,
            id_hash_key: load_id_hash_key(&directory.join(ID_HASH_KEY_FILE), cluster_id)?,
            is_refused: Arc::default(),
            files,
        })
    }

    /// Records that a peer has refused the certificate as revoked.
    pub(crate) fn record_refusal(&self) {
        self.is_refused.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_refused(&self) -> bool {
        self.is_refused.load(Ordering::Relaxed)
    }

    /// Returns the secret key of the ID index, which only lane nodes have.
    pub fn get_id_hash_key(&self) -> Option<[u8; 16]> {
        self.id_hash_key
    }

    /// Does what [`Self::get_id_hash_key`] does, but fails for the credentials of another cluster.
    pub fn verify_id_hash_key(
        &self,
        cluster_id: ClusterId,
    ) -> Result<Option<[u8; 16]>, SetupError> {
        let identity = &self.files.certificate.identity;
        if identity.cluster_id != cluster_id {
            let cause = format!("expected cluster_id={cluster_id}, found {identity}");
            return Err(SetupError::WrongCredentials(cause));
        }
        Ok(self.id_hash_key)
    }

    /// Returns the configuration of a TLS server that requires a certificate of this cluster. It
    /// does not check revocation: see [`crate::NodeView::authenticate_client`].
    pub fn get_server_config(&self) -> Arc<ServerConfig> {
        self.server_config.clone()
    }

    pub fn get_certificate(&self) -> &Certificate {
        &self.files.certificate
    }

    pub fn get_expiry(&self) -> SystemTime {
        self.files.certificate.expiry
    }
}

/// What a client needs to dial nodes. Clones share the key.
#[derive(Clone)]
pub struct ClientCredentials {
    identity: ClientIdentity,
    pub(crate) cluster_id: ClusterId,
    pub(crate) key: ClientKey,
    pub(crate) session_permits: Option<Arc<Semaphore>>,
}

#[derive(Clone)]
pub(crate) enum ClientKey {
    Own(Arc<ClientDirectory>),
    /// A node has verified the client's certificate, and dials with its own.
    Delegated {
        node: NodeWatch,
        serial: CertificateSerial,
        is_for_submissions: bool,
    },
    Timer(Arc<crate::NodeView>),
}

impl ClientCredentials {
    /// Loads `directory`. It is read again whenever a dial is rejected, so a running client
    /// follows a rotation of its certificate or of the authority.
    pub fn load(directory: impl AsRef<Path>) -> Result<ClientCredentials, SetupError> {
        let directory = directory.as_ref();
        let files = CredentialFiles::load(directory)?;
        let cluster_id = files.certificate.identity.cluster_id;
        let Some(identity) = files.certificate.get_client().cloned() else {
            let identity = &files.certificate.identity;
            let cause = format!("expected a client certificate, found {identity}");
            return Err(SetupError::for_file(directory, cause));
        };
        let tls_config =
            files.build_client_config().map_err(|error| SetupError::for_file(directory, error))?;
        let loaded = Mutex::new((files, tls_config));
        // The files are read again later, possibly from another working directory.
        let path = std::path::absolute(directory)
            .map_err(|error| SetupError::for_file(directory, error))?;
        let key = ClientKey::Own(Arc::new(ClientDirectory { path, loaded }));
        Ok(ClientCredentials { identity, cluster_id, key, session_permits: None })
    }

    /// Returns credentials with which `node` acts for `client`. Other nodes accept them only from a
    /// node with the role `http`, and only while they would accept `client` itself.
    pub fn delegate(node: NodeWatch, client: ClientCertificate) -> ClientCredentials {
        let cluster_id = node.borrow().config.cluster_id;
        let key = ClientKey::Delegated { node, serial: client.serial, is_for_submissions: false };
        ClientCredentials { identity: client.identity, cluster_id, key, session_permits: None }
    }

    /// Returns credentials with which a replica's `node` submits timer transactions as the operator.
    pub fn for_timers(node: Arc<crate::NodeView>) -> ClientCredentials {
        let identity = crate::access::build_operator_identity(&node.config);
        let (cluster_id, key) = (node.config.cluster_id, ClientKey::Timer(node));
        ClientCredentials { identity, cluster_id, key, session_permits: None }
    }

    /// Returns credentials with which an `http` node reads the head for its readiness: those of a delegate of the
    /// operator, with the serial number of the node's own certificate.
    pub fn for_http_probes(node: NodeWatch) -> ClientCredentials {
        let view = node.borrow().clone();
        let identity = crate::access::build_operator_identity(&view.config);
        let serial = view.credentials.get_certificate().serial;
        ClientCredentials::delegate(node, ClientCertificate { identity, serial, presented: None })
    }

    /// Counts the sessions of delegated credentials against the limit for submissions, which reads cannot exhaust.
    pub fn with_submission_limit(mut self) -> ClientCredentials {
        if let ClientKey::Delegated { is_for_submissions, .. } = &mut self.key {
            *is_for_submissions = true;
        }
        self
    }

    /// Makes each session and dial with these credentials hold one of `permits`, and wait for it.
    pub fn with_session_permits(self, permits: Arc<Semaphore>) -> ClientCredentials {
        ClientCredentials { session_permits: Some(permits), ..self }
    }

    /// Returns whether a node acts for the client.
    pub fn is_delegated(&self) -> bool {
        !matches!(self.key, ClientKey::Own(_))
    }

    pub fn get_identity(&self) -> &ClientIdentity {
        &self.identity
    }

    /// Returns a warning if the client's own certificate has expired or expires soon.
    pub fn format_expiry_warning(&self) -> Option<String> {
        match &self.key {
            ClientKey::Own(directory) => directory.get_loaded().0.format_expiry_warning(),
            ClientKey::Delegated { .. } | ClientKey::Timer(_) => None,
        }
    }
}

/// A client's credentials directory, and its latest usable contents.
pub(crate) struct ClientDirectory {
    path: PathBuf,
    loaded: Mutex<(Arc<CredentialFiles>, Arc<ClientConfig>)>,
}

impl ClientDirectory {
    pub fn get_loaded(&self) -> (Arc<CredentialFiles>, Arc<ClientConfig>) {
        self.loaded.lock().expect("no holder of the lock panics").clone()
    }

    /// Adopts the files if they differ from `rejected`, are usable and have the same identity.
    pub fn reload_files(&self, rejected: &CredentialFiles) -> Option<Arc<ClientConfig>> {
        let files = CredentialFiles::load(&self.path).ok().filter(|files| {
            **files != *rejected && files.certificate.identity == rejected.certificate.identity
        })?;
        let tls_config = files.build_client_config().ok()?;
        *self.loaded.lock().expect("no holder of the lock panics") = (files, tls_config.clone());
        Some(tls_config)
    }
}

#[derive(PartialEq)]
pub(crate) struct CredentialFiles {
    pub certificate: Certificate,
    roots: Vec<RootCertificate>,
    der: CertificateDer<'static>,
    private_key: PrivateKeyDer<'static>,
}

impl CredentialFiles {
    fn load(directory: &Path) -> Result<Arc<CredentialFiles>, SetupError> {
        let path = directory.join(CERTIFICATE_FILE);
        let der = load_pem(&path)?;
        let certificate =
            Certificate::from_der(&der).map_err(|error| SetupError::for_file(&path, error))?;
        let path = directory.join(AUTHORITY_CERTIFICATE_FILE);
        let roots = load_certificates(&path, RootCertificate::from_der)?;
        let private_key = load_pem(&directory.join(PRIVATE_KEY_FILE))?;
        Ok(Arc::new(CredentialFiles { certificate, roots, der, private_key }))
    }

    pub fn list_authorities(&self) -> Vec<String> {
        self.roots.iter().map(|root| root.name.clone()).collect()
    }

    pub fn format_expiry_warning(&self) -> Option<String> {
        let Certificate { name, expiry, .. } = &self.certificate;
        (*expiry < compute_expiry(EXPIRY_WARNING_DAYS)).then(|| {
            let time = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH.max(*expiry));
            format!("the certificate of {name} is valid only until {time}; rotate it")
        })
    }

    /// Checks that a peer with the same trust bundle would accept the certificate now.
    pub fn verify_certificate(&self) -> Result<(), Box<dyn Error>> {
        let now = ValidityClock.current_time().ok_or(rustls::Error::FailedToGetCurrentTime)?;
        self.build_verifier()?.verify_client_cert(&self.der, &[], now)?;
        Ok(())
    }

    fn build_root_store(&self) -> Result<Arc<RootCertStore>, rustls::Error> {
        let mut store = RootCertStore::empty();
        self.roots.iter().try_for_each(|root| store.add(root.der.clone()))?;
        Ok(Arc::new(store))
    }

    fn build_verifier(&self) -> Result<Arc<dyn ClientCertVerifier>, Box<dyn Error>> {
        let roots = self.build_root_store()?;
        Ok(WebPkiClientVerifier::builder_with_provider(roots, build_provider()).build()?)
    }

    fn build_client_config(&self) -> Result<Arc<ClientConfig>, Box<dyn Error>> {
        let mut config =
            ClientConfig::builder_with_details(build_provider(), Arc::new(ValidityClock))
                .with_protocol_versions(&[&TLS13])?
                .with_root_certificates(self.build_root_store()?)
                .with_client_auth_cert(vec![self.der.clone()], self.private_key.clone_key())?;
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    fn build_server_config(&self) -> Result<Arc<ServerConfig>, Box<dyn Error>> {
        let mut config =
            ServerConfig::builder_with_details(build_provider(), Arc::new(ValidityClock))
                .with_protocol_versions(&[&TLS13])?
                .with_client_cert_verifier(self.build_verifier()?)
                .with_single_cert(vec![self.der.clone()], self.private_key.clone_key())?;
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }
}

/// Returns aws-lc-rs with AES-128-GCM as the preferred cipher suite.
fn build_provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    (provider.cipher_suites)
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    // aws-lc uses VAES only together with AVX-512.
    #[cfg(all(feature = "ring", target_arch = "x86_64"))]
    if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
        provider.cipher_suites[0] = rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    }
    Arc::new(provider)
}

fn load_pem<T: PemObject>(path: &Path) -> Result<T, SetupError> {
    T::from_pem_slice(read_text(path)?.as_bytes())
        .map_err(|error| SetupError::for_file(path, error))
}

/// Fails if `cluster_id` has the check value of another key.
pub fn load_id_hash_key(
    path: &Path,
    cluster_id: ClusterId,
) -> Result<Option<[u8; 16]>, SetupError> {
    let key = match read_small_file(path) {
        Ok(bytes) => bytes.try_into().map_err(|bytes: Vec<u8>| {
            SetupError::for_file(path, format!("the key has {} bytes; expected 16", bytes.len()))
        })?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(SetupError::for_file(path, error)),
    };
    let key_check = IdHasher::new(&key).compute_key_check();
    if cluster_id.get_key_check().is_some_and(|expected| expected != key_check) {
        let cause = format!(
            "the key is damaged, or not that of cluster_id={cluster_id}; copy the file from a lane \
             node that runs"
        );
        return Err(SetupError::for_file(path, cause));
    }
    Ok(Some(key))
}
