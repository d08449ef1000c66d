//! Issues certificates and writes credentials directories.
//!
//! A certificate is durable in the registry before it is written anywhere else, so every
//! certificate in use can be revoked, and its ID is never assigned again.

use std::fs;
use std::time::SystemTime;

use lanecast_protocol::{
    CertificateSerial, ClientId, ClientIdentity, ClusterConfig, NodeConfig, Role,
};
use rcgen::{
    ExtendedKeyUsagePurpose, KeyUsagePurpose, PublicKeyData, SanType, SubjectPublicKeyInfo,
};

use crate::Authority;
use crate::authority::{build_params, generate_key, load_key};
use crate::files::{NewFile, write_files};
use crate::id_hash_key::load_authority_key;
use crate::signing_request::extract_public_key;
use lanecast_transport::cluster_files::{
    CERTIFICATE_FILE, ID_HASH_KEY_FILE, PRIVATE_KEY_FILE, format_server_name, load_certificates,
    read_certificates,
};
use lanecast_transport::{
    Certificate, ClusterDirectory, Identity, SetupError, Subject, VALIDITY_DAYS_DEFAULT,
    compute_expiry,
};

/// Whom a certificate is issued to.
pub enum Holder {
    Node(NodeConfig),
    Client {
        name: String,
        identity: ClientIdentity,
        /// A PEM certificate signing request. Only its public key is used. Without one, a key is
        /// generated, unless [`Authority::find_external_key`] finds one.
        signing_request: Option<String>,
    },
}

impl Holder {
    fn get_name_and_subject(&self) -> (&str, Subject) {
        match self {
            Holder::Node(node) => (&node.name, Subject::for_node(node)),
            Holder::Client { name, identity, .. } => (name, Subject::Client(identity.clone())),
        }
    }
}

/// Writes the authority, and the credentials of all nodes, the operator and `bank_count` banks.
pub(crate) fn create_credentials(
    directory: &ClusterDirectory,
    config: &ClusterConfig,
    id_hash_key: [u8; 16],
    bank_count: u32,
) -> Result<(), SetupError> {
    let authority = Authority::create(directory, config.cluster_id)?;
    let key_path = directory.get_authority_path().join(ID_HASH_KEY_FILE);
    let key_file = NewFile::new_secret(key_path, id_hash_key);
    write_files(directory, &[key_file, NewFile::new_public(directory.get_registry_path(), "")])?;
    let clients = (0..=bank_count).map(ClientId).map(|client_id| {
        let (name, region_index) = match client_id {
            ClientId::OPERATOR => ("operator".to_owned(), 0),
            ClientId(id) => (format!("bank-{id}"), (id as usize - 1) % config.regions.len()),
        };
        let identity =
            ClientIdentity { client_id, home_region: config.regions[region_index].clone() };
        Holder::Client { name, identity, signing_request: None }
    });
    let holders: Vec<_> = config.nodes.iter().cloned().map(Holder::Node).chain(clients).collect();
    authority.issue_credentials(&holders, compute_expiry(VALIDITY_DAYS_DEFAULT)).map(drop)
}

impl Authority {
    /// Creates or replaces the credentials directory of each of `holders`. The certificates expire
    /// at `expiry`, or with the authority if that is earlier. An expired authority issues none.
    pub fn issue_credentials(
        &self,
        holders: &[Holder],
        expiry: SystemTime,
    ) -> Result<Vec<Certificate>, SetupError> {
        if self.root.expiry < SystemTime::now() {
            let cause = "the authority has expired; replace it with `lanecast authority prepare` and \
                         `lanecast authority activate --force`";
            return Err(SetupError::for_file(&self.directory.get_authority_path(), cause));
        }
        let registry_path = self.directory.get_registry_path();
        let mut registry = read_certificates(&registry_path)?;
        let (mut certificates, mut files) = (Vec::new(), Vec::new());
        for holder in holders {
            let certificate = self.build_credentials(holder, expiry, &mut files)?;
            registry.extend(certificate.pem().into_bytes());
            let certificate = Certificate::from_der(certificate.der());
            certificates.push(certificate.expect("a generated certificate is well-formed"));
        }
        write_files(&self.directory, &[NewFile::new_public(registry_path, registry)])?;
        write_files(&self.directory, &files)?;
        for holder in holders.iter().filter(|holder| self.find_external_key(holder).is_some()) {
            // A copy of the directory must not replace the client's key with an earlier one.
            let (name, subject) = holder.get_name_and_subject();
            let path = self.directory.get_credentials_path(name, &subject).join(PRIVATE_KEY_FILE);
            if path.exists() {
                fs::remove_file(&path).map_err(|error| SetupError::for_file(&path, error))?;
            }
        }
        Ok(certificates)
    }

    /// Returns the serial number and public key of the certificate in the directory of a bank or
    /// auditor, if that directory lacks the private key.
    pub fn find_external_key(
        &self,
        holder: &Holder,
    ) -> Option<(CertificateSerial, SubjectPublicKeyInfo)> {
        let (name, subject) = holder.get_name_and_subject();
        if !matches!(&subject, Subject::Client(client) if client.client_id != ClientId::OPERATOR) {
            return None;
        }
        let path = self.directory.get_credentials_path(name, &subject);
        let der = load_certificates(&path.join(CERTIFICATE_FILE), Ok).ok()?.swap_remove(0);
        let certificate = Certificate::from_der(&der).ok()?;
        let public_key = parse_public_key(&der)?;
        let key_path = path.join(PRIVATE_KEY_FILE);
        let is_external = !key_path.exists()
            || load_key(&key_path).is_ok_and(|key| {
                key.der_bytes() != public_key.der_bytes() && !self.is_certified_after(&key, &der)
            });
        (is_external && certificate.identity == Identity { cluster_id: self.cluster_id, subject })
            .then_some((certificate.serial, public_key))
    }

    /// Returns whether the registry has a certificate of `key` after the certificate `der`. A rotation
    /// was then interrupted between replacing the key and replacing the certificate.
    fn is_certified_after(&self, key: &impl PublicKeyData, der: &[u8]) -> bool {
        let registry =
            load_certificates(&self.directory.get_registry_path(), Ok).unwrap_or_default();
        (registry.iter().skip_while(|entry| entry.as_ref() != der))
            .filter_map(|entry| parse_public_key(entry))
            .any(|public_key| public_key.der_bytes() == key.der_bytes())
    }

    /// Appends the credentials of `holder` to `files`.
    fn build_credentials(
        &self,
        holder: &Holder,
        expiry: SystemTime,
        files: &mut Vec<NewFile>,
    ) -> Result<rcgen::Certificate, SetupError> {
        let (name, subject) = holder.get_name_and_subject();
        let path = self.directory.get_credentials_path(name, &subject);
        files.push(self.build_bundle_file(&path));
        if matches!(holder, Holder::Node(node) if node.roles.contains(&Role::Lane)) {
            let key = load_authority_key(&self.directory, self.cluster_id)?;
            files.push(NewFile::new_secret(path.join(ID_HASH_KEY_FILE), key));
        }
        let certificate = if let Holder::Client { signing_request: Some(text), .. } = holder {
            let public_key = extract_public_key(text).map_err(SetupError::SigningRequest)?;
            self.sign_certificate(holder, &public_key, expiry)?
        } else if let Some((_, public_key)) = self.find_external_key(holder) {
            self.sign_certificate(holder, &public_key, expiry)?
        } else {
            let key = generate_key()?;
            files.push(NewFile::new_secret(path.join(PRIVATE_KEY_FILE), key.serialize_pem()));
            self.sign_certificate(holder, &key, expiry)?
        };
        files.push(NewFile::new_public(path.join(CERTIFICATE_FILE), certificate.pem()));
        Ok(certificate)
    }

    /// Only a node's certificate is valid for a TLS server.
    fn sign_certificate(
        &self,
        holder: &Holder,
        public_key: &impl PublicKeyData,
        expiry: SystemTime,
    ) -> Result<rcgen::Certificate, rcgen::Error> {
        let (name, subject) = holder.get_name_and_subject();
        let mut params = build_params(name, expiry.min(self.root.expiry));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        let names = &mut params.subject_alt_names;
        if let Holder::Node(node) = holder {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            names.push(SanType::DnsName(format_server_name(node.id).try_into()?));
            if let Some((host, _)) =
                node.http_address.as_ref().and_then(|address| address.rsplit_once(':'))
            {
                names.push(match host.trim_matches(['[', ']']).parse() {
                    Ok(address) => SanType::IpAddress(address),
                    Err(_) => SanType::DnsName(host.try_into()?),
                });
            }
        }
        let identity = Identity { cluster_id: self.cluster_id, subject };
        names.push(SanType::URI(identity.to_string().try_into()?));
        params.signed_by(public_key, &self.issuer)
    }
}

fn parse_public_key(certificate_der: &[u8]) -> Option<SubjectPublicKeyInfo> {
    let (_, fields) = x509_parser::parse_x509_certificate(certificate_der).ok()?;
    SubjectPublicKeyInfo::from_der(fields.public_key().raw).ok()
}
