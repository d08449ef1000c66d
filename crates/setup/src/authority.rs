//! The cluster's certificate authority: a trust bundle, and the key of one of its certificates.
//!
//! A rotation adds a certificate to the bundle, then switches the key, then drops the other
//! certificates. Each step takes effect with one rename, and may be repeated after a crash.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use lanecast_protocol::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, SerialNumber,
};

use crate::Registry;
use crate::files::{NewFile, sync_paths, write_files};
use lanecast_transport::cluster_files::{
    AUTHORITY_CERTIFICATE_FILE, BACKDATING, NEXT_PRIVATE_KEY_FILE, PRIVATE_KEY_FILE,
    RootCertificate, load_certificates, read_text,
};
use lanecast_transport::{ClusterDirectory, SetupError, compute_expiry};

const AUTHORITY_VALIDITY_DAYS: u32 = 3650;

/// Methods that write require a [`super::ClusterEditor`] of the directory, for its lock.
pub struct Authority {
    pub(crate) directory: ClusterDirectory,
    pub(crate) cluster_id: ClusterId,
    pub(crate) issuer: Issuer<'static, KeyPair>,
    /// The certificate of `issuer`.
    pub(crate) root: RootCertificate,
    bundle: Vec<RootCertificate>,
}

impl Authority {
    /// Generates an authority and writes its files.
    pub(crate) fn create(
        directory: &ClusterDirectory,
        cluster_id: ClusterId,
    ) -> Result<Authority, SetupError> {
        let (path, (root, key)) = (directory.get_authority_path(), generate_root(cluster_id)?);
        // Of two concurrent initializations, only one creates the authority's directory.
        (fs::create_dir_all(directory.get_path()).and_then(|()| fs::create_dir(&path)))
            .map_err(|error| SetupError::for_file(&path, error))?;
        let files = [
            NewFile::new_secret(path.join(PRIVATE_KEY_FILE), key.serialize_pem()),
            NewFile::new_public(path.join(AUTHORITY_CERTIFICATE_FILE), encode_bundle(&[root])),
        ];
        write_files(directory, &files)?;
        Authority::load(directory, cluster_id)
    }

    pub fn load(
        directory: &ClusterDirectory,
        cluster_id: ClusterId,
    ) -> Result<Authority, SetupError> {
        let path = directory.get_authority_path();
        let (key_path, bundle_path) =
            (path.join(PRIVATE_KEY_FILE), path.join(AUTHORITY_CERTIFICATE_FILE));
        let key = load_key(&key_path)?;
        let bundle = load_certificates(&bundle_path, RootCertificate::from_der)?;
        let root = find_root(&bundle, &key).cloned().ok_or_else(|| {
            SetupError::for_file(&bundle_path, format!("no certificate has the key {key_path:?}"))
        })?;
        let issuer = Issuer::from_ca_cert_der(&root.der, key)?;
        Ok(Authority { directory: directory.clone(), cluster_id, issuer, root, bundle })
    }

    /// Returns the issuer's name in the certificates that are signed now.
    pub fn get_name(&self) -> &str {
        &self.root.name
    }

    /// Returns the name of the successor that is prepared and not yet active, if there is one.
    pub fn find_successor(&self) -> Result<Option<&str>, SetupError> {
        let path = self.directory.get_authority_path().join(NEXT_PRIVATE_KEY_FILE);
        let key = path.exists().then(|| load_key(&path)).transpose()?;
        Ok(key.and_then(|key| find_root(&self.bundle, &key)).map(|root| &*root.name))
    }

    /// Generates a successor unless there is one, and adds it to every bundle in the directory.
    pub fn prepare_successor(&mut self) -> Result<(), SetupError> {
        if self.find_successor()?.is_none() {
            let (root, key) = generate_root(self.cluster_id)?;
            let path = self.directory.get_authority_path().join(NEXT_PRIVATE_KEY_FILE);
            write_files(&self.directory, &[NewFile::new_secret(path, key.serialize_pem())])?;
            self.bundle.push(root);
        }
        self.write_bundles()
    }

    /// Replaces the signing key with the successor's. Requires a successor.
    pub fn activate_successor(self) -> Result<(), SetupError> {
        let path = self.directory.get_authority_path();
        fs::rename(path.join(NEXT_PRIVATE_KEY_FILE), path.join(PRIVATE_KEY_FILE))
            .map_err(|error| SetupError::for_file(&path, error))?;
        sync_paths(&[path])
    }

    /// Reduces every bundle in the directory to the signing certificate.
    pub fn retire_predecessors(&mut self) -> Result<(), SetupError> {
        self.bundle = vec![self.root.clone()];
        self.write_bundles()
    }

    pub(crate) fn build_bundle_file(&self, credentials_path: &Path) -> NewFile {
        let path = credentials_path.join(AUTHORITY_CERTIFICATE_FILE);
        NewFile::new_public(path, encode_bundle(&self.bundle))
    }

    fn write_bundles(&self) -> Result<(), SetupError> {
        let directory = &self.directory;
        let registry = Registry::load(directory)?;
        write_files(directory, &[self.build_bundle_file(&directory.get_authority_path())])?;
        let files: Vec<_> = (registry.list_latest_certificates().iter())
            .map(|certificate| {
                directory.get_credentials_path(&certificate.name, &certificate.identity.subject)
            })
            .filter(|path| path.exists())
            .map(|path| self.build_bundle_file(&path))
            .collect();
        write_files(directory, &files)
    }
}

fn find_root<'a>(bundle: &'a [RootCertificate], key: &KeyPair) -> Option<&'a RootCertificate> {
    bundle.iter().find(|root| root.public_key == key.public_key_raw())
}

fn encode_bundle(bundle: &[RootCertificate]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let blocks = bundle.iter().map(|root| pem::Pem::new("CERTIFICATE", root.der.to_vec()));
    blocks.map(|block| pem::encode_config(&block, config)).collect()
}

pub(crate) fn load_key(path: &Path) -> Result<KeyPair, SetupError> {
    KeyPair::from_pem(&read_text(path)?).map_err(|error| SetupError::for_file(path, error))
}

fn generate_root(cluster_id: ClusterId) -> Result<(RootCertificate, KeyPair), rcgen::Error> {
    // The suffix distinguishes the authorities of one cluster.
    let name = format!("Lanecast CA {cluster_id} {:016x}", rand::random::<u64>());
    let mut params = build_params(&name, compute_expiry(AUTHORITY_VALIDITY_DAYS));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key = generate_key()?;
    let root = RootCertificate::from_der(params.self_signed(&key)?.der().clone());
    Ok((root.expect("a generated certificate is well-formed"), key))
}

pub(crate) fn build_params(common_name: &str, expiry: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = (SystemTime::now() - BACKDATING).into();
    params.not_after = expiry.into();
    // With the high bits 01, the DER integer has exactly 16 bytes.
    let serial = (rand::random::<u128>() >> 2) | (1 << 126);
    params.serial_number = Some(SerialNumber::from_slice(&serial.to_be_bytes()));
    params
}

/// rcgen's default curve is P-384, with which a handshake costs several times as much.
pub(crate) fn generate_key() -> Result<KeyPair, rcgen::Error> {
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
