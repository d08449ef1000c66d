//! Takes the public key from a bank's certificate signing request.

use lanecast_transport::cluster_files::has_valid_signature;
use rcgen::SubjectPublicKeyInfo;
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{FromDer, X509CertificationRequest};
use x509_parser::public_key::PublicKey;

/// Verifies the signature of the PEM request `text`, and ignores its subject and extensions. The
/// key's algorithm is the one that the key itself names, not that of the signature.
pub(crate) fn extract_public_key(text: &str) -> Result<SubjectPublicKeyInfo, String> {
    let block = pem::parse(text).map_err(|error| format!("it is not PEM: {error}"))?;
    let (_, request) = X509CertificationRequest::from_der(block.contents())
        .map_err(|error| format!("it is not a PKCS#10 request: {error}"))?;
    let (info, signature) = (&request.certification_request_info, &request.signature_value.data);
    let key = &info.subject_pki;
    let has_supported_size = match key.parsed() {
        Ok(PublicKey::RSA(key)) => (2048..=8192).contains(&count_bits(key.modulus)),
        Ok(PublicKey::EC(point)) => matches!(point.key_size(), 256 | 384),
        _ => key.algorithm.algorithm == OID_SIG_ED25519,
    };
    // Only the first verifier knows SHA-1, and only the second ECDSA with SHA-512.
    let is_signed = request.verify_signature().is_ok()
        || has_valid_signature(&key.subject_public_key.data, info.raw, signature);
    (SubjectPublicKeyInfo::from_der(key.raw).ok())
        .filter(|_| has_supported_size && is_signed)
        .ok_or_else(|| {
            "its signature is wrong or its key is not supported; expected a P-256, P-384 or Ed25519 \
             key, or an RSA key of 2048 to 8192 bits"
                .to_owned()
        })
}

/// Returns the bit length of the positive DER integer `bytes`.
fn count_bits(bytes: &[u8]) -> usize {
    bytes.first().map_or(0, |first| 8 * bytes.len() - first.leading_zeros() as usize)
}
