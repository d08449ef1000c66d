//! Every certificate that the cluster has issued. It only grows, so no ID is assigned twice.

use lanecast_protocol::{AccessConfig, ClientId, NodeId};

use lanecast_transport::cluster_files::load_certificates;
use lanecast_transport::{Certificate, ClusterDirectory, SetupError, Subject};

pub struct Registry {
    /// In order of issuance.
    pub certificates: Vec<Certificate>,
}

impl Registry {
    pub fn load(directory: &ClusterDirectory) -> Result<Registry, SetupError> {
        let path = directory.get_registry_path();
        Ok(Registry { certificates: load_certificates(&path, |der| Certificate::from_der(&der))? })
    }

    /// Returns the latest certificate of each node and client, in order of their first issuance.
    pub fn list_latest_certificates(&self) -> Vec<&Certificate> {
        self.list_active_certificates(&AccessConfig::default())
    }

    /// Returns the latest certificate that `access` does not revoke, of each holder that has one.
    pub fn list_active_certificates(&self, access: &AccessConfig) -> Vec<&Certificate> {
        let (mut latest, mut indexes) = (Vec::new(), hashbrown::HashMap::new());
        for certificate in
            self.certificates.iter().filter(|certificate| !access.is_revoked(certificate.serial))
        {
            let index = *indexes.entry(certificate.identity.to_string()).or_insert(latest.len());
            match latest.get_mut(index) {
                Some(entry) => *entry = certificate,
                None => latest.push(certificate),
            }
        }
        latest
    }

    pub fn find_latest_certificate(&self, subject: &Subject) -> Option<&Certificate> {
        self.find_active_certificate(subject, &AccessConfig::default())
    }

    /// Returns the latest certificate of `subject` that `access` does not revoke.
    pub fn find_active_certificate(
        &self,
        subject: &Subject,
        access: &AccessConfig,
    ) -> Option<&Certificate> {
        self.certificates.iter().rfind(|certificate| {
            certificate.identity.subject == *subject && !access.is_revoked(certificate.serial)
        })
    }

    /// Returns the latest certificate of the client `name`.
    pub fn find_client(&self, name: &str) -> Option<&Certificate> {
        self.certificates
            .iter()
            .rfind(|certificate| certificate.name == name && certificate.get_client().is_some())
    }

    pub fn has_client_id(&self, client_id: ClientId) -> bool {
        self.certificates
            .iter()
            .filter_map(Certificate::get_client)
            .any(|client| client.client_id == client_id)
    }

    /// Returns an unused ID of an auditor or a bank. It is random, because a registry that was
    /// restored from a backup lacks the latest clients, and an ID owns their accounts.
    pub fn draw_client_id(&self, is_auditor: bool) -> ClientId {
        let first_auditor = ClientId::FIRST_AUDITOR.0;
        let range = if is_auditor { first_auditor..u32::MAX } else { 1..first_auditor };
        loop {
            let client_id = ClientId(rand::random_range(range.clone()));
            if !self.has_client_id(client_id) {
                return client_id;
            }
        }
    }

    /// Returns an ID above those of all nodes, removed ones included, unless none is left.
    pub fn select_node_id(&self) -> Option<NodeId> {
        let ids =
            self.certificates.iter().filter_map(|certificate| match certificate.identity.subject {
                Subject::Node { id, .. } => Some(id.0),
                Subject::Client(_) => None,
            });
        ids.max().unwrap_or(0).checked_add(1).map(NodeId)
    }
}
