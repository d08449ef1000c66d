//! A blocking client written from `docs/wire-protocol.md`, which can send arbitrary bytes.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{Response, decode_message};
use rustls::crypto::aws_lc_rs;
use rustls::crypto::cipher::OutboundPlainMessage;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{
    ClientConfig, ClientConnection, ConnectionTrafficSecrets, ContentType, ProtocolVersion,
    RootCertStore, StreamOwned,
};

use crate::cluster::{TEST_TIMEOUT, TestCluster};

/// A range of versions, from 3 to 3.
pub const WIRE_VERSION_BYTES: &[u8] = &[3, 4, 4];
/// The fields after `cluster_id`: no layout hash, the gateway role, no source, and no generation.
pub const CLIENT_HELLO_SUFFIX: &[u8] = &[0, 1, 0, 0];

pub struct RawClient(pub StreamOwned<ClientConnection, TcpStream>);

impl RawClient {
    /// Dials node 1 with the certificate in `credentials`.
    pub fn connect(cluster: &TestCluster, credentials: &Path) -> RawClient {
        let load_certificate =
            |name| CertificateDer::from_pem_file(credentials.join(name)).unwrap();
        let key = PrivateKeyDer::from_pem_file(credentials.join("private-key.pem")).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(load_certificate("ca.pem")).unwrap();
        let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![load_certificate("certificate.pem")], key)
            .unwrap();
        config.enable_secret_extraction = true;
        let server_name = "node-1.lanecast.internal".try_into().unwrap();
        let connection = ClientConnection::new(Arc::new(config), server_name).unwrap();
        let stream = TcpStream::connect(&cluster.config.nodes[0].address).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        RawClient(StreamOwned::new(connection, stream))
    }

    /// Opens a session of `bank-1` with the gateway of node 1.
    pub fn open_session(cluster: &TestCluster) -> RawClient {
        let mut client = RawClient::connect(cluster, &cluster.directory.get_client_path("bank-1"));
        assert_eq!(client.exchange_hello(cluster, WIRE_VERSION_BYTES, CLIENT_HELLO_SUFFIX), [0]);
        client
    }

    /// Returns the reply that follows the selection of version 3, or the refusal in its place.
    pub fn exchange_hello(
        &mut self,
        cluster: &TestCluster,
        version: &[u8],
        suffix: &[u8],
    ) -> Vec<u8> {
        match self.send_hello(cluster, version, suffix) {
            frame if frame == [10, 4] => self.read_frame(),
            frame => frame,
        }
    }

    /// Returns the first frame of the answer.
    pub fn send_hello(&mut self, cluster: &TestCluster, version: &[u8], suffix: &[u8]) -> Vec<u8> {
        let cluster_id = cluster.config.cluster_id.to_string();
        self.write_frame(&[version, &[32], cluster_id.as_bytes(), suffix].concat());
        self.read_frame()
    }

    pub fn write_frame(&mut self, body: &[u8]) {
        self.0.write_all(&[&(body.len() as u32).to_le_bytes(), body].concat()).unwrap();
    }

    /// Writes a frame and then the first two bytes of a TLS handshake message, in one segment.
    pub fn write_frame_and_handshake_fragment(self, frame: &[u8]) -> TcpStream {
        let (connection, mut stream) = self.0.into_parts();
        let suite = connection.negotiated_cipher_suite().unwrap().tls13().unwrap();
        let (sequence, secrets) = connection.dangerous_extract_secrets().unwrap().tx;
        let ConnectionTrafficSecrets::Aes256Gcm { key, iv } = secrets else {
            panic!("expected the provider's default cipher suite");
        };
        let mut encrypter = suite.aead_alg.encrypter(key, iv);
        let records = [(ContentType::ApplicationData, frame), (ContentType::Handshake, &[24, 0])];
        let mut bytes = Vec::new();
        for ((typ, payload), sequence) in records.into_iter().zip(sequence..) {
            let version = ProtocolVersion::TLSv1_2;
            let message = OutboundPlainMessage { typ, version, payload: payload.into() };
            bytes.extend(encrypter.encrypt(message, sequence).unwrap().encode());
        }
        stream.write_all(&bytes).unwrap();
        stream
    }

    pub fn read_frame(&mut self) -> Vec<u8> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut body).unwrap();
        body
    }

    pub fn read_response(&mut self) -> Response {
        decode_message(&self.read_frame().into()).unwrap()
    }
}
