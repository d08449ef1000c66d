//! The interface between a replica and the application that it runs.

use std::io;
use std::sync::mpsc::Receiver;

use crate::{
    Batch, ClientId, CommitTime, HistoryIndex, PayloadSplit, Position, QueryReporter, ResultCode,
    RuleVersion, Transaction,
};

/// A hash of a state machine's whole state.
pub type StateDigest = [u8; 32];

/// The first byte of each payload of [`StateMachine::list_timer_payloads`]. Gateways accept no other from a replica.
pub const TIMER_PAYLOAD_TAG: u8 = 0xfe;

/// The reason why a state machine does not answer a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("invalid query: {0}")]
    Invalid(String),
    #[error("unauthorized query: {0}")]
    Unauthorized(String),
    /// The client asks another replica.
    #[error("{0}")]
    Unavailable(String),
    /// The query needs positions below `earliest_position`, which this replica lacks.
    #[error("{message}")]
    HistoryUnavailable { earliest_position: Position, message: String },
}

/// Receives the answer to a query that another thread computes.
pub type DeferredAnswer = Receiver<Result<Vec<u8>, QueryError>>;

/// An application that consumes the global order.
///
/// State and results must depend only on the transactions and their commit times: not on clocks, random
/// numbers, hash iteration order or batch boundaries. Payloads come from untrusted clients, so no
/// payload may cause a panic.
pub trait StateMachine: Send + 'static {
    /// Names the rules that this state machine applies. Replicas compare themselves only with
    /// those of the same name, and give results to gateways only if it equals the cluster's
    /// `settings.state_machine`, which is `ledger` by default.
    fn get_name(&self) -> &str;

    /// Returns the last version of the rules that this program has. It must have all earlier ones too,
    /// because a replay applies each position under the version that was active there.
    fn get_highest_rule_version(&self) -> RuleVersion {
        RuleVersion::FIRST
    }

    /// Gives the version for the positions that follow. It is called where a control record raises it,
    /// and after each `restore_snapshot`, so a snapshot need not hold it. A new state has version 1,
    /// and gets a call with [`crate::ClusterId::get_initial_rule_version`] before position 0.
    fn set_rule_version(&mut self, _version: RuleVersion) {}

    /// Reports that `position` holds a control record, and so is in no call of `apply_batch`.
    fn skip_position(&mut self, _position: Position) {}

    /// Returns which bytes of a payload `apply_batch` reads. Its transactions then have an empty `id`, and
    /// a `payload` that ends with the operation. By default it returns `None`, and they are whole. The
    /// other methods always get whole transactions. The value must not change while the replica runs.
    fn get_payload_split(&self) -> Option<PayloadSplit> {
        None
    }

    /// Gives the commit time of the next batch, which is equal on every replica and never decreases.
    /// It is called before each batch, so a snapshot need not hold it. Positions from before the
    /// cluster had commit times get no call.
    fn set_commit_time(&mut self, _time: CommitTime) {}

    /// Applies `batch`, whose first transaction is at `first_position`, and appends one code per
    /// transaction to `results`.
    fn apply_batch(
        &mut self,
        first_position: Position,
        batch: &Batch,
        results: &mut Vec<ResultCode>,
    );

    /// Returns a limited number of the payloads that are due at `time`, such as the expiry of a hold. The replica
    /// submits them as the operator, also on an idle cluster. Each starts with [`TIMER_PAYLOAD_TAG`], and may be
    /// ordered early, late or repeatedly. `seed` differs between replicas and calls. It must not change the state.
    fn list_timer_payloads(&mut self, _time: CommitTime, _seed: u64) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// Returns the hash of the current state. It runs about four times a second and delays the next
    /// batch, so a large state should maintain it incrementally.
    fn compute_digest(&self) -> StateDigest;

    /// Returns whether `compute_digest` takes only microseconds. It then runs after every round. Otherwise
    /// the answer to a query waits up to 250 ms for a digest that another replica can confirm.
    fn has_incremental_digest(&self) -> bool {
        false
    }

    /// Checks the next part of the state for damage that an incremental digest does not show. It
    /// runs once per round, and should take about 50 µs. An error stops the replica from serving.
    fn verify_next_part(&mut self) -> Result<(), String> {
        Ok(())
    }

    /// Writes the whole state. Equal states write equal bytes.
    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()>;

    /// Freezes the current state for `write_snapshot_part`, and returns true. By default it returns
    /// false, and the replica calls `write_snapshot`, which delays the next batch until it ends.
    fn begin_snapshot(&mut self) -> bool {
        false
    }

    /// Appends about 1 MiB of what `write_snapshot` would have written at the last `begin_snapshot`,
    /// and returns whether more remains. Batches are applied between the calls. A call that appends
    /// nothing is repeated after up to one round.
    fn write_snapshot_part(&mut self, _output: &mut Vec<u8>) -> bool {
        false
    }

    /// Replaces the state with one that `write_snapshot` wrote.
    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()>;

    /// Returns a new state at position 0, with which the replica recomputes results that no replica
    /// has. By default it returns `None`, and only a replica that replays the order regains them.
    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        None
    }

    /// Returns what this state machine derives from history outside its snapshots, if anything.
    fn get_history_index(&mut self) -> Option<&mut dyn HistoryIndex> {
        None
    }

    /// Answers a read-only `request` from `client_id`.
    fn answer_query(&self, _client_id: ClientId, _request: &[u8]) -> Result<Vec<u8>, QueryError> {
        Err(QueryError::Invalid("this state machine has no queries".to_owned()))
    }

    /// Starts to answer `request` on another thread, for the present state, which has applied the
    /// positions below `position`. By default it returns `None`, and the replica calls `answer_query`.
    fn defer_query(
        &self,
        _client_id: ClientId,
        _position: Position,
        _request: &[u8],
    ) -> Option<DeferredAnswer> {
        None
    }

    /// Does what `defer_query` does, which it calls by default. The other thread reports its progress
    /// to `reporter`, and learns from it when to stop.
    fn defer_monitored_query(
        &self,
        client_id: ClientId,
        position: Position,
        request: &[u8],
        _reporter: QueryReporter,
    ) -> Option<DeferredAnswer> {
        self.defer_query(client_id, position, request)
    }

    /// Returns whether `client_id` may read an applied transaction. By default a client reads what
    /// it submitted, and the operator and auditors read everything.
    fn is_visible_to(
        &self,
        client_id: ClientId,
        transaction: Transaction<'_>,
        _result: ResultCode,
    ) -> bool {
        client_id.may_read_all() || client_id == transaction.client_id
    }

    /// Appends every bank for which `is_visible_to` may hold to `readers`, and returns true. By
    /// default it returns false, and each tail calls `is_visible_to` for the transaction.
    fn list_readers(
        &self,
        _transaction: Transaction<'_>,
        _result: ResultCode,
        _readers: &mut Vec<ClientId>,
    ) -> bool {
        false
    }

    /// Returns the payload that `client_id` reads of a visible transaction, if not the whole one.
    fn redact_payload(
        &self,
        _client_id: ClientId,
        _transaction: Transaction<'_>,
    ) -> Option<Vec<u8>> {
        None
    }

    /// Returns what the tail of a client up to release 0.3.0 gets instead of a `payload` that it cannot decode.
    fn convert_for_legacy_tail(&self, _payload: &[u8], _result: ResultCode) -> Option<Vec<u8>> {
        None
    }
}
