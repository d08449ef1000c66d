//! A blocking TLS connection that can send arbitrary bytes and read at any rate.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{NodeConfig, Response, Role, decode_message};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::{TestCluster, WAIT_TIMEOUT};

pub struct RawConnection(pub StreamOwned<ClientConnection, TcpStream>);

impl RawConnection {
    /// Opens a session with `role` of `node`, presenting the certificate in `credentials`.
    pub fn open(
        cluster: &TestCluster,
        credentials: &Path,
        node: &NodeConfig,
        role: Role,
    ) -> io::Result<RawConnection> {
        let authority = cluster.get_directory().get_client_path("bank-1").join("ca.pem");
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(authority).unwrap()).unwrap();
        let certificate = CertificateDer::from_pem_file(credentials.join("certificate.pem"));
        let key = PrivateKeyDer::from_pem_file(credentials.join("private-key.pem"));
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.unwrap()], key.unwrap())
            .unwrap();
        let server_name = format!("node-{}.lanecast.internal", node.id).try_into().unwrap();
        let tls = ClientConnection::new(Arc::new(config), server_name).unwrap();
        let stream = TcpStream::connect(&node.address)?;
        stream.set_read_timeout(Some(WAIT_TIMEOUT))?;

        let mut connection = RawConnection(StreamOwned::new(tls, stream));
        // A client's hello of version 2 has no layout hash, source or generation.
        let hello =
            (2_u16, cluster.get_config().cluster_id, None::<()>, role, None::<()>, None::<()>);
        connection.0.write_all(&encode_frame(&postcard::to_vec(&hello).unwrap()))?;
        assert_eq!(connection.read_frame()?, [0], "the hello was rejected");
        Ok(connection)
    }

    pub fn read_response(&mut self) -> io::Result<Response> {
        Ok(decode_message(&self.read_frame()?.into()).unwrap())
    }

    fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut body)?;
        Ok(body)
    }
}

/// Prefixes `body` with its length.
pub fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}
