//! Signing requests as `keytool` and `openssl` write them.

use std::fs;

use lanecast_protocol::{ClientId, ClientIdentity};
use lanecast_setup::{Authority, Holder};
use lanecast_transport::{SetupError, compute_expiry};
use x509_parser::prelude::{FromDer, X509Certificate, X509CertificationRequest};

use crate::cluster::TestCluster;

fn read_request(name: &str) -> pem::Pem {
    let path = format!("{}/tests/signing-requests/{name}.pem", env!("CARGO_MANIFEST_DIR"));
    pem::parse(fs::read(path).unwrap()).unwrap()
}

fn issue_certificate(cluster: &TestCluster, request: &pem::Pem) -> Result<pem::Pem, SetupError> {
    let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".into() };
    let signing_request = Some(pem::encode(request));
    let holder = Holder::Client { name: "bank-1".into(), identity, signing_request };
    let authority = Authority::load(&cluster.directory, cluster.config.cluster_id)?;
    authority.issue_credentials(&[holder], compute_expiry(1))?;
    let path = cluster.directory.get_client_path("bank-1").join("certificate.pem");
    Ok(pem::parse(fs::read(path).unwrap()).unwrap())
}

fn assert_certified_unchanged(names: &[&str]) {
    let cluster = TestCluster::create();
    for request in names.iter().map(|name| read_request(name)) {
        let certificate = issue_certificate(&cluster, &request).unwrap();
        let (_, certificate) = X509Certificate::from_der(certificate.contents()).unwrap();
        let (_, request) = X509CertificationRequest::from_der(request.contents()).unwrap();
        assert_eq!(
            certificate.public_key().raw,
            request.certification_request_info.subject_pki.raw
        );
    }
}

#[test]
fn extensions_of_a_request_are_ignored() {
    assert_certified_unchanged(&["keytool-ec", "keytool-rsa"]);
}

#[test]
fn a_key_keeps_its_algorithm_whatever_hash_signs_the_request() {
    assert_certified_unchanged(&["openssl-p384-sha256", "openssl-p256-sha384", "openssl-ed25519"]);
    assert_certified_unchanged(&["openssl-p384-sha512", "openssl-rsa2048-pss"]);
}

#[test]
fn a_weak_or_unsupported_key_and_a_wrong_signature_are_refused() {
    let cluster = TestCluster::create();
    let mut altered_bytes = read_request("keytool-ec").into_contents();
    *altered_bytes.last_mut().unwrap() ^= 1;
    let altered_request = pem::Pem::new("CERTIFICATE REQUEST", altered_bytes);
    for request in
        [read_request("openssl-rsa1024"), read_request("openssl-secp256k1"), altered_request]
    {
        let error = issue_certificate(&cluster, &request).unwrap_err().to_string();
        assert!(error.contains("expected a P-256, P-384"), "{error}");
    }
}

#[test]
fn a_key_of_another_size_is_refused_whatever_hash_signs_the_request() {
    let cluster = TestCluster::create();
    for name in ["openssl-rsa1024-sha1", "openssl-p521-sha512"] {
        let error = issue_certificate(&cluster, &read_request(name)).unwrap_err().to_string();
        assert!(error.contains("expected a P-256, P-384"), "{error}");
    }
}
