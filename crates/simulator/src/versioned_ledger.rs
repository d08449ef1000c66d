//! The ledger with any number of rule versions, each of which gives other results.

use std::io;

use lanecast_ledger::Ledger;
use lanecast_protocol::{
    Batch, ClientId, CommitTime, PayloadSplit, Position, QueryError, ResultCode, RuleVersion,
    StateDigest, StateMachine, Transaction,
};

/// Above every code of the ledger.
const CODE_STEP: u32 = 100;
/// The codes repeat after this many versions, so that they fit a `ResultCode`.
const DISTINCT_VERSION_COUNT: u32 = 600;

/// Has the rules of the ledger up to its highest version. Each version after the first also adds `CODE_STEP` to the codes of rejections. The digest omits the
/// version, so only the replica can restore it.
#[derive(Clone, Default)]
pub struct VersionedLedger {
    ledger: Ledger,
    version: RuleVersion,
    /// `None` supports every version.
    highest_version: Option<RuleVersion>,
}

impl VersionedLedger {
    pub fn new(highest_version: Option<RuleVersion>) -> VersionedLedger {
        VersionedLedger { highest_version, ..VersionedLedger::default() }
    }

    pub fn get_rule_version(&self) -> RuleVersion {
        self.version
    }
}

impl StateMachine for VersionedLedger {
    fn get_name(&self) -> &str {
        self.ledger.get_name()
    }

    fn get_highest_rule_version(&self) -> RuleVersion {
        self.highest_version.unwrap_or(RuleVersion(u32::MAX))
    }

    fn set_rule_version(&mut self, version: RuleVersion) {
        assert!(version <= self.get_highest_rule_version(), "unsupported rule_version={version}");
        self.version = version;
        self.ledger.set_rule_version(version.min(self.ledger.get_highest_rule_version()));
    }

    fn get_payload_split(&self) -> Option<PayloadSplit> {
        self.ledger.get_payload_split()
    }

    fn set_commit_time(&mut self, time: CommitTime) {
        self.ledger.set_commit_time(time);
    }

    fn apply_batch(&mut self, position: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        // The split has removed the IDs, so a control record is known by the tag of its payload.
        let is_record = |item: Transaction<'_>| {
            item.client_id == ClientId::OPERATOR && item.payload.starts_with(&[0xff])
        };
        assert!(!batch.iter().any(is_record), "a record at {position}");
        let start = results.len();
        self.ledger.apply_batch(position, batch, results);
        let offset = ((self.version.0 - 1) % DISTINCT_VERSION_COUNT * CODE_STEP) as u16;
        let rejections = results[start..].iter_mut().filter(|code| **code != ResultCode::SUCCESS);
        rejections.for_each(|code| code.0 += offset);
    }

    fn compute_digest(&self) -> StateDigest {
        self.ledger.compute_digest()
    }

    fn has_incremental_digest(&self) -> bool {
        self.ledger.has_incremental_digest()
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
        self.ledger.verify_next_part()
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        self.ledger.write_snapshot(output)
    }

    fn begin_snapshot(&mut self) -> bool {
        self.ledger.begin_snapshot()
    }

    fn write_snapshot_part(&mut self, output: &mut Vec<u8>) -> bool {
        self.ledger.write_snapshot_part(output)
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        self.ledger.restore_snapshot(input)
    }

    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        Some(Box::new(VersionedLedger::new(self.highest_version)))
    }

    fn answer_query(&self, client_id: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        self.ledger.answer_query(client_id, request)
    }

    fn is_visible_to(
        &self,
        client_id: ClientId,
        transaction: Transaction<'_>,
        result: ResultCode,
    ) -> bool {
        self.ledger.is_visible_to(client_id, transaction, result)
    }

    fn list_readers(
        &self,
        transaction: Transaction<'_>,
        result: ResultCode,
        readers: &mut Vec<ClientId>,
    ) -> bool {
        self.ledger.list_readers(transaction, result, readers)
    }

    fn redact_payload(&self, client_id: ClientId, transaction: Transaction<'_>) -> Option<Vec<u8>> {
        self.ledger.redact_payload(client_id, transaction)
    }
}
