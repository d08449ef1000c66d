//! The fields of a certificate, and its validity period.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lanecast_protocol::{CertificateSerial, ClientIdentity};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::time_provider::TimeProvider;
use x509_parser::certificate::X509Certificate;
use x509_parser::x509::X509Name;

use super::{Identity, Subject};

/// The default validity period of the certificate of a node or client.
pub const VALIDITY_DAYS_DEFAULT: u32 = 365;
/// Warnings start this long before a certificate expires.
pub const EXPIRY_WARNING_DAYS: u32 = 30;
/// A certificate is accepted for this long after its expiry, so that a wall clock that is a day
/// ahead refuses no valid one.
const CLOCK_TOLERANCE: Duration = Duration::from_hours(25);
/// A certificate is valid from this long before it is issued. That covers `CLOCK_TOLERANCE`, an
/// issuer's clock that is a day ahead, and a verifier's that is a day behind.
pub const BACKDATING: Duration = Duration::from_hours(4 * 24);

/// Returns the time `day_count` days from now.
pub fn compute_expiry(day_count: u32) -> SystemTime {
    SystemTime::now() + day_count * Duration::from_hours(24)
}

/// The clock against which TLS checks validity periods.
#[derive(Debug)]
pub(super) struct ValidityClock;

impl TimeProvider for ValidityClock {
    fn current_time(&self) -> Option<UnixTime> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH + CLOCK_TOLERANCE).ok()?;
        Some(UnixTime::since_unix_epoch(time))
    }
}

/// The certificate of a node or client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub identity: Identity,
    /// The name of the node or client.
    pub name: String,
    pub serial: CertificateSerial,
    pub expiry: SystemTime,
    /// The name of the authority that signed it.
    pub issuer: String,
}

impl Certificate {
    /// Reads the fields without verifying the signature.
    pub fn from_der(der: &CertificateDer<'_>) -> Result<Certificate, String> {
        let (identity, fields) = (Identity::from_certificate(der)?, parse_fields(der)?);
        let serial = (fields.raw_serial().try_into())
            .map_err(|_| "the certificate's serial number does not have 16 bytes")?;
        Ok(Certificate {
            identity,
            name: get_common_name(fields.subject())?,
            serial: CertificateSerial(serial),
            expiry: fields.validity().not_after.to_datetime().into(),
            issuer: get_common_name(fields.issuer())?,
        })
    }

    /// Returns whether a handshake would refuse it as expired.
    pub(crate) fn is_expired(&self) -> bool {
        self.compute_acceptance_end() < SystemTime::now()
    }

    pub(crate) fn compute_acceptance_end(&self) -> SystemTime {
        self.expiry + CLOCK_TOLERANCE
    }

    pub fn get_client(&self) -> Option<&ClientIdentity> {
        match &self.identity.subject {
            Subject::Client(client) => Some(client),
            Subject::Node { .. } => None,
        }
    }
}

/// One certificate of a trust bundle.
#[derive(Clone, PartialEq)]
pub struct RootCertificate {
    pub der: CertificateDer<'static>,
    pub name: String,
    pub expiry: SystemTime,
    pub public_key: Vec<u8>,
}

impl RootCertificate {
    pub fn from_der(der: CertificateDer<'static>) -> Result<RootCertificate, String> {
        let fields = parse_fields(&der)?;
        let name = get_common_name(fields.subject())?;
        let expiry = fields.validity().not_after.to_datetime().into();
        let public_key = fields.public_key().subject_public_key.data.to_vec();
        Ok(RootCertificate { der, name, expiry, public_key })
    }
}

/// Returns whether `public_key` has signed `message`, with any algorithm that TLS accepts in a certificate.
pub fn has_valid_signature(public_key: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let algorithms =
        rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
    (algorithms.all.iter())
        .any(|algorithm| algorithm.verify_signature(public_key, message, signature).is_ok())
}

fn parse_fields(der: &[u8]) -> Result<X509Certificate<'_>, String> {
    (x509_parser::parse_x509_certificate(der).map(|(_, fields)| fields))
        .map_err(|error| format!("the certificate is malformed: {error}"))
}

fn get_common_name(name: &X509Name<'_>) -> Result<String, String> {
    let common_name = name.iter_common_name().find_map(|attribute| attribute.as_str().ok());
    Ok(common_name.ok_or("the certificate has no common name")?.to_owned())
}
