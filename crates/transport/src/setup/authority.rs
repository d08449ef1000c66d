//! The cluster's certificate authority. Its certificates do not expire.

use lanecast_protocol::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SanType,
};

use super::{Identity, Subject, format_server_name};

/// A certificate and its ECDSA P-256 key, in PEM form.
pub(super) struct KeyMaterial {
    pub certificate: String,
    pub private_key: String,
}

pub(super) struct Authority {
    cluster_id: ClusterId,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate(cluster_id: ClusterId) -> Result<Authority, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Lanecast CA {cluster_id}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let issuer = CertifiedIssuer::self_signed(params, generate_key()?)?;
        Ok(Authority { cluster_id, issuer })
    }

    pub fn export_key_material(&self) -> KeyMaterial {
        KeyMaterial {
            certificate: self.issuer.pem(),
            private_key: self.issuer.key().serialize_pem(),
        }
    }

    /// Issues a certificate for a new key. Only a node's certificate is valid for a TLS server.
    pub fn issue_certificate(
        &self,
        common_name: &str,
        subject: Subject,
    ) -> Result<KeyMaterial, rcgen::Error> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Subject::Node { id, .. } = subject {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names.push(SanType::DnsName(format_server_name(id).try_into()?));
        }
        let identity = Identity { cluster_id: self.cluster_id, subject };
        params.subject_alt_names.push(SanType::URI(identity.to_string().try_into()?));
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(KeyMaterial { certificate, private_key: key.serialize_pem() })
    }
}

/// rcgen's default curve is P-384, with which a handshake costs several times as much.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_on_the_documented_curve() {
        // An uncompressed P-256 point: one tag byte and two coordinates.
        assert_eq!(generate_key().unwrap().public_key_raw().len(), 1 + 2 * 32);
    }
}
