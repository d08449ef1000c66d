//! Control records: the operator's changes to the whole cluster, which lane 0 commits.
//!
//! Invariants:
//! - A record is the first transaction of a batch of lane 0 in plain rows, so every reader finds it in
//!   constant time. It has a position, and is stored, sent and archived like any transaction.
//! - Its ID has no date and is longer than [`TRANSACTION_ID_BYTES_MAX`], which every release has refused from clients.
//! - The revisions in a log are 1, 2, 3 and so on, so no two records in it have one ID.

use serde::{Deserialize, Serialize};

use crate::limits::TRANSACTION_ID_BYTES_MAX;
use crate::{
    Batch, BatchFormat, ClientId, ClusterVersion, Entry, LaneId, RuleVersion, Transaction,
};

/// The revision follows, with leading zeros up to `ID_BYTES`.
const ID_PREFIX: &str = "control-record-";
const ID_BYTES: usize = TRANSACTION_ID_BYTES_MAX + 1;
/// The first byte of the payload. No ledger operation starts with it.
const PAYLOAD_TAG: u8 = 0xff;
/// Each checkpoint of lane 0 repeats one record per subject.
const STATE_MACHINE_COUNT_MAX: usize = 256;
const NAME_BYTES_MAX: usize = 255;

impl LaneId {
    /// The lane that commits control records.
    pub const CONTROL: LaneId = LaneId(0);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlRecord {
    /// One above the revision of the [`ControlState`] that the record changes.
    pub revision: u64,
    pub change: ControlChange,
}

/// A new value of one subject. Variants are stored by index, so never reorder them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControlChange {
    /// `state_machine` applies the positions after the record under `version`.
    RaiseRuleVersion { state_machine: String, version: RuleVersion },
    /// Nodes may write the formats of this version, and refuse links with nodes that lack it.
    RaiseClusterVersion(ClusterVersion),
}

impl ControlChange {
    /// Returns the state machine and its version, if this raises one.
    pub fn get_rule_version(&self) -> Option<(&str, RuleVersion)> {
        match self {
            ControlChange::RaiseRuleVersion { state_machine, version } => {
                Some((state_machine, *version))
            }
            ControlChange::RaiseClusterVersion(_) => None,
        }
    }

    fn has_same_subject(&self, other: &ControlChange) -> bool {
        let [name, other_name] = [self, other].map(|change| Some(change.get_rule_version()?.0));
        std::mem::discriminant(self) == std::mem::discriminant(other) && name == other_name
    }
}

/// A control record that a later release has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a control record of a later release")]
pub struct UnknownRecord;

impl Transaction<'_> {
    #[inline]
    pub fn is_control_record(&self) -> bool {
        self.id.len() == ID_BYTES
            && self.client_id == ClientId::OPERATOR
            && self.get_id_date().is_none()
    }
}

impl Batch {
    /// Returns the first transaction, if it is a control record.
    pub fn find_control_record(&self) -> Option<Transaction<'_>> {
        (!self.is_empty())
            .then(|| self.get_transaction_at(0))
            .filter(Transaction::is_control_record)
    }
}

impl Entry {
    /// # Panics
    /// If a later release has written the record: a member that ignored it would accept its revision again.
    pub fn decode_control_record(&self) -> Option<ControlRecord> {
        if self.lane != LaneId::CONTROL || self.batch.get_format() != BatchFormat::Rows {
            return None;
        }
        ControlRecord::from_batch(&self.batch.to_batch()).unwrap_or_else(|error| {
            panic!("lane={} has {error} at index={}; upgrade this node", self.lane, self.index)
        })
    }
}

impl ControlRecord {
    /// Decodes the record with which `batch` starts, if any.
    pub fn from_batch(batch: &Batch) -> Result<Option<ControlRecord>, UnknownRecord> {
        let decode_record = |transaction: Transaction<'_>| {
            let fields = transaction.payload.strip_prefix(&[PAYLOAD_TAG]).ok_or(UnknownRecord)?;
            postcard::from_bytes(fields).map_err(|_| UnknownRecord)
        };
        batch.find_control_record().map(decode_record).transpose()
    }

    /// Returns a batch of this record alone. Requires a record that passes [`ControlState::check_change`].
    pub fn to_batch(&self) -> Batch {
        let id =
            format!("{ID_PREFIX}{:0width$}", self.revision, width = ID_BYTES - ID_PREFIX.len());
        let payload = postcard::to_vec(&(PAYLOAD_TAG, self)).expect("a record is serializable");
        let (client_id, id) = (ClientId::OPERATOR, id.as_bytes());
        Batch::from_iter([Transaction { client_id, id, payload: &payload }])
    }
}

/// What the records of a log amount to: the last record of each subject, by ascending revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlState(Vec<ControlRecord>);

impl ControlState {
    /// Returns the revision of the last record, or 0.
    pub fn get_revision(&self) -> u64 {
        self.0.last().map_or(0, |record| record.revision)
    }

    pub fn get_rule_version(&self, name: &str) -> RuleVersion {
        let versions = self.iter_rule_versions().find(|&(state_machine, _)| state_machine == name);
        versions.map_or(RuleVersion::FIRST, |(_, version)| version)
    }

    /// Iterates over the state machines whose version a record has raised.
    pub fn iter_rule_versions(&self) -> impl Iterator<Item = (&str, RuleVersion)> {
        self.0.iter().filter_map(|record| record.change.get_rule_version())
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        let version = self.0.iter().find_map(|record| match record.change {
            ControlChange::RaiseClusterVersion(version) => Some(version),
            ControlChange::RaiseRuleVersion { .. } => None,
        });
        version.unwrap_or_default()
    }

    /// Returns why this binary may not admit `change` after this state, if it may not.
    pub fn check_change(&self, change: &ControlChange) -> Result<(), String> {
        match change {
            ControlChange::RaiseRuleVersion { state_machine, version } => {
                self.check_rule_change(state_machine, *version)
            }
            ControlChange::RaiseClusterVersion(version) => {
                let active = self.get_cluster_version();
                if *version <= active {
                    return Err(format!("cluster_version={version} does not exceed {active}"));
                }
                version.check_support("this member of lane 0", ClusterVersion::HIGHEST)
            }
        }
    }

    fn check_rule_change(&self, state_machine: &str, version: RuleVersion) -> Result<(), String> {
        let is_new_name = self.iter_rule_versions().all(|(name, _)| name != state_machine);
        if is_new_name && self.iter_rule_versions().count() >= STATE_MACHINE_COUNT_MAX {
            return Err(format!(
                "control records have at most {STATE_MACHINE_COUNT_MAX} state machines"
            ));
        }
        if !(1..=NAME_BYTES_MAX).contains(&state_machine.len()) {
            return Err(format!("state_machine must have 1 to {NAME_BYTES_MAX} bytes"));
        }
        let active = self.get_rule_version(state_machine);
        if version <= active {
            return Err(format!(
                "rule_version={version} of state_machine={state_machine:?} does not exceed {active}"
            ));
        }
        Ok(())
    }

    /// Requires each committed record once, in order.
    pub fn apply_record(&mut self, record: ControlRecord) {
        assert_eq!(record.revision, self.get_revision() + 1, "gap in the control records");
        self.0.retain(|earlier| !earlier.change.has_same_subject(&record.change));
        self.0.push(record);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Refusal;

    fn build_record(revision: u64, name: &str, version: u32) -> ControlRecord {
        let (state_machine, version) = (name.to_owned(), RuleVersion(version));
        ControlRecord {
            revision,
            change: ControlChange::RaiseRuleVersion { state_machine, version },
        }
    }

    #[test]
    fn record_keeps_its_bytes_and_no_client_may_submit_them() {
        let record = build_record(300, "ledger", 2);
        let batch = record.to_batch();
        let Transaction { client_id, id, payload } = batch.get_transaction_at(0);
        assert_eq!(client_id, ClientId(0));
        assert_eq!(id, b"control-record-00000000000000000000000000000000000000000000000300");
        assert_eq!(payload, b"\xff\xac\x02\x00\x06ledger\x02");
        assert_eq!(ControlRecord::from_batch(&batch), Ok(Some(record)));
        assert_eq!(Refusal::check_sizes(id, payload), Err(Refusal::InvalidId));

        let decode_fields = |id, payload| {
            ControlRecord::from_batch(&Batch::from_iter([Transaction { client_id, id, payload }]))
        };
        assert_eq!(decode_fields(&id[..TRANSACTION_ID_BYTES_MAX], payload), Ok(None));
        assert_eq!(decode_fields(id, b"\xff\x01\x7f"), Err(UnknownRecord));
    }

    #[test]
    fn state_has_the_last_record_of_each_subject_and_refuses_a_lower_version() {
        let mut state = ControlState::default();
        let records = [build_record(1, "a", 2), build_record(2, "b", 5), build_record(3, "a", 3)];
        for record in records.clone() {
            assert_eq!(state.check_change(&record.change), Ok(()));
            state.apply_record(record);
        }
        assert_eq!((state.get_revision(), &state.0[..]), (3, &records[1..]));
        assert_eq!(["a", "b", "c"].map(|name| state.get_rule_version(name).0), [3, 5, 1]);
        for (name, version) in [("a", 3), ("b", 4), ("c", 1), ("", 2), (&"n".repeat(256), 2)] {
            let change = build_record(4, name, version).change;
            assert!(state.check_change(&change).is_err(), "{change:?}");
        }
    }

    #[test]
    fn cluster_version_is_one_subject_and_rises_only_to_a_supported_version() {
        let mut state = ControlState::default();
        let next = ClusterVersion(ClusterVersion::HIGHEST.0 + 1);
        for (version, cause) in [(ClusterVersion::FIRST, "not exceed"), (next, "not support")] {
            let error = state.check_change(&ControlChange::RaiseClusterVersion(version));
            assert!(error.unwrap_err().contains(cause));
        }
        let [first, last] = [(1, 4), (3, 5)].map(|(revision, version)| {
            let change = ControlChange::RaiseClusterVersion(ClusterVersion(version));
            ControlRecord { revision, change }
        });
        assert_eq!(first.to_batch().get_transaction_at(0).payload, b"\xff\x01\x01\x04");
        let records = [first, build_record(2, "a", 2), last];
        records.clone().into_iter().for_each(|record| state.apply_record(record));
        assert_eq!((state.get_cluster_version(), &state.0[..]), (ClusterVersion(5), &records[1..]));
    }

    #[test]
    fn full_state_accepts_only_its_own_subjects() {
        let mut state = ControlState::default();
        for revision in 1..=STATE_MACHINE_COUNT_MAX as u64 {
            state.apply_record(build_record(revision, &revision.to_string(), 2));
        }
        let check_name = |name| state.check_change(&build_record(0, name, 3).change).is_ok();
        assert_eq!(["7", "new"].map(check_name), [true, false]);
    }
}
