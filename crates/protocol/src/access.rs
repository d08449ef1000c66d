//! The `[access]` table of the cluster file: the clients that are refused despite a valid
//! certificate.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::ClientId;

impl ClientId {
    /// This ID and all higher ones belong to auditors.
    pub const FIRST_AUDITOR: ClientId = ClientId(4_000_000_000);

    /// Returns whether this client may read the data of every other one.
    pub fn may_read_all(self) -> bool {
        self == ClientId::OPERATOR || self.is_auditor()
    }

    /// Returns whether this client is an auditor, which reads everything and submits nothing.
    pub fn is_auditor(self) -> bool {
        self >= ClientId::FIRST_AUDITOR
    }
}

/// The random serial number of a certificate. Displayed in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CertificateSerial(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for CertificateSerial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for CertificateSerial {
    type Err = String;

    fn from_str(text: &str) -> Result<CertificateSerial, String> {
        (hex::FromHex::from_hex(text).map(CertificateSerial))
            .map_err(|_| format!("serial={text:?} is not 32 hex digits"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AccessConfig {
    pub suspended_clients: BTreeSet<ClientId>,
    /// Certificates of nodes and of clients, and a record of each resumption of a client. A key of
    /// their own would make the clients of version 0.2.0 refuse the file.
    pub revoked_certificates: BTreeSet<CertificateSerial>,
    #[serde(skip)]
    pub source: AccessSource,
}

/// The cluster file in which a client finds later revocations, if the table was read from one. It is
/// not part of the table's value, so all sources are equal.
#[derive(Clone, Debug, Default, Eq)]
pub struct AccessSource(pub Option<PathBuf>);

impl PartialEq for AccessSource {
    fn eq(&self, _: &AccessSource) -> bool {
        true
    }
}

impl AccessConfig {
    pub fn is_revoked(&self, serial: CertificateSerial) -> bool {
        self.revoked_certificates.contains(&serial)
    }

    /// Suspends `client_id`. A first record precedes that, so that no table from before passes for a resumption
    /// by version 0.2.0.
    pub fn suspend_client(&mut self, client_id: ClientId) {
        if self.count_resumptions(client_id) == 0 {
            self.resume_client(client_id);
        }
        self.suspended_clients.insert(client_id);
    }

    /// Removes the suspensions that version 0.2.0 may have ended, which left no record.
    pub fn remove_unrecorded_suspensions(&mut self) {
        let mut suspended_clients = std::mem::take(&mut self.suspended_clients);
        suspended_clients.retain(|&client_id| self.count_resumptions(client_id) > 0);
        self.suspended_clients = suspended_clients;
    }

    /// Ends the suspension of `client_id`, and records that, so that no older table passes for this one.
    /// A client's first record needs no suspension, because version 0.2.0 ended them without a record.
    pub fn resume_client(&mut self, client_id: ClientId) {
        if self.suspended_clients.remove(&client_id) || self.count_resumptions(client_id) == 0 {
            let number = self.count_resumptions(client_id).saturating_add(1);
            self.revoked_certificates.insert(encode_resumption(client_id, number));
        }
    }

    fn count_resumptions(&self, client_id: ClientId) -> u32 {
        let records = encode_resumption(client_id, 0)..=encode_resumption(client_id, u32::MAX);
        let last_record = self.revoked_certificates.range(records).next_back();
        last_record.map_or(0, |record| u128::from_be_bytes(record.0) as u32)
    }

    /// Returns the clients that `self` suspends, and that `other` neither suspends nor resumes later.
    pub fn iter_missing_suspensions<'a>(
        &'a self,
        other: &'a AccessConfig,
    ) -> impl Iterator<Item = ClientId> + 'a {
        (self.suspended_clients.difference(&other.suspended_clients).copied()).filter(
            |&client_id| other.count_resumptions(client_id) <= self.count_resumptions(client_id),
        )
    }

    /// Returns the table with all revocations of both, and each client's later suspension or resumption.
    pub fn merge_with(&self, other: &AccessConfig) -> AccessConfig {
        let mut suspended_clients = &self.suspended_clients & &other.suspended_clients;
        suspended_clients.extend(self.iter_missing_suspensions(other));
        suspended_clients.extend(other.iter_missing_suspensions(self));
        let revoked_certificates = &self.revoked_certificates | &other.revoked_certificates;
        AccessConfig { suspended_clients, revoked_certificates, source: self.source.clone() }
    }

    pub fn compute_hash(&self) -> u64 {
        xxh3_64(&postcard::to_vec(self).expect("the table is serializable"))
    }
}

/// The first 8 bytes are zero, which they are in no certificate's serial number.
fn encode_resumption(client_id: ClientId, number: u32) -> CertificateSerial {
    CertificateSerial((u128::from(client_id.0) << 32 | u128::from(number)).to_be_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_of_any_two_revisions_is_the_later_one() {
        let mut revisions = vec![AccessConfig::default()];
        for (index, id) in [1, 2, 1, 1, u32::MAX, 2, 1, u32::MAX, 1].into_iter().enumerate() {
            let mut access = revisions[index].clone();
            if !access.suspended_clients.insert(ClientId(id)) {
                access.resume_client(ClientId(id));
            }
            if index == 4 {
                access.revoked_certificates.insert(CertificateSerial([0x40; 16]));
            }
            revisions.push(access);
        }
        assert_eq!(revisions[9].suspended_clients, [ClientId(1)].into());
        for (index, later) in revisions.iter().enumerate() {
            for earlier in &revisions[..index] {
                assert_eq!(
                    (&earlier.merge_with(later), &later.merge_with(earlier)),
                    (later, later)
                );
                assert_eq!(earlier.iter_missing_suspensions(later).next(), None);
            }
        }
    }
}
