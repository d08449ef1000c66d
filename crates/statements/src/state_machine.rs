//! The ledger as a [`StateMachine`] that also feeds the indexer.
//!
//! A snapshot completes only once the entries below its position are durable. The replay after a
//! restart therefore leaves no gap.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use lanecast_ledger::Ledger;
use lanecast_protocol::{
    BackfillRequest, Batch, ClientId, ClusterConfig, ClusterId, CommitTime, DeferredAnswer,
    HistoryBatch, HistoryIndex, PayloadSplit, Position, QueryError, QueryReporter, ResultCode,
    RuleVersion, StateDigest, StateMachine, Transaction,
};
use lanecast_storage::disk::Disk;

use crate::balances::Balances;
use crate::catalog::Catalog;
use crate::page_queue::PageRequest;
use crate::page_reader::PageQuery;
use crate::verification::VerificationQuery;
use crate::workers::{PeerRequest, Task, Workers};

#[derive(Clone, Copy, Debug)]
pub struct StatementOptions {
    /// A segment ends with the transaction that brings it to this many entries.
    pub segment_entry_count: usize,
    /// The oldest segments are removed beyond this size.
    pub bytes_max: u64,
}

impl Default for StatementOptions {
    fn default() -> StatementOptions {
        StatementOptions { segment_entry_count: 1 << 20, bytes_max: u64::MAX }
    }
}

/// Has the name, results, digests and snapshots of [`Ledger`], and answers statement queries too.
pub struct StatementLedger {
    ledger: Ledger,
    time: Option<CommitTime>,
    pub(crate) catalog: Arc<Catalog>,
    /// Whether the indexer has completed the last `open_index`.
    is_open: Arc<AtomicBool>,
    pub(crate) workers: RefCell<Workers>,
    /// Disconnects once the entries below the snapshot in progress are durable.
    pending_store: Option<Receiver<()>>,
}

impl StatementLedger {
    /// Creates an empty ledger whose statements are in `directory`. No file is used before
    /// `open_index`, the first batch or a statement query, by when the caller must hold the lock on the data directory.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: PathBuf,
        cluster_id: ClusterId,
        options: StatementOptions,
    ) -> io::Result<StatementLedger> {
        let catalog = Arc::new(Catalog::new(disk, directory, cluster_id, options.bytes_max));
        Ok(StatementLedger {
            ledger: Ledger::default(),
            time: None,
            catalog: catalog.clone(),
            is_open: Arc::default(),
            workers: RefCell::new(Workers::spawn(catalog, options)?),
            pending_store: None,
        })
    }

    fn submit_statement_query(
        &self,
        client_id: ClientId,
        position: Position,
        mut query: PageQuery,
        reporter: QueryReporter,
    ) -> Result<DeferredAnswer, QueryError> {
        let check_access = |account| self.ledger.check_read_access(client_id, account);
        query.get_accounts().first().copied().map_or(Ok(()), check_access)?;
        match &mut query {
            PageQuery::Single { query, .. } => query.check_bounds(position)?,
            PageQuery::Batch(query) => {
                query.check_bounds(position)?;
                let readable =
                    query.accounts.iter().take_while(|&&account| check_access(account).is_ok());
                query.accounts.truncate(readable.count());
            }
        }
        let (answer, receiver) = channel();
        let request = PageRequest { client_id, end_position: position, query, answer, reporter };
        self.workers.borrow_mut().submit_page_request(request);
        Ok(receiver)
    }

    fn submit_verification_query(
        &self,
        client_id: ClientId,
        query: VerificationQuery,
    ) -> Result<DeferredAnswer, QueryError> {
        if client_id != ClientId::OPERATOR {
            let message = format!("client_id={client_id} may not verify the statements");
            return Err(QueryError::Unauthorized(message));
        }
        let answer = self.workers.borrow().submit_peer_request(PeerRequest::Verification(query));
        answer.ok_or_else(|| QueryError::Unavailable("too many requests of peers wait".to_owned()))
    }
}

impl HistoryIndex for StatementLedger {
    fn open_index(&mut self, position: Position, config: Arc<ClusterConfig>) {
        self.is_open = Arc::default();
        self.workers.get_mut().read_back.cancel_request();
        self.workers.get_mut().submit_task(Task::OpenIndex(position, config, self.is_open.clone()));
    }

    fn needs_memos(&self) -> bool {
        false
    }

    fn index_batch(&mut self, first_position: Position, batch: &Batch, results: &[ResultCode]) {
        let (time, batch, results) = (self.time, batch.clone(), results.to_vec());
        let batch = HistoryBatch { first_position, time, batch, results };
        self.workers.get_mut().submit_task(Task::IndexBatch(batch));
    }

    fn confirm_positions(&mut self, end: Position) {
        self.workers.get_mut().submit_task(Task::ConfirmPositions(end));
    }

    fn discard_unconfirmed_positions(&mut self) {
        // If the process stops before this task, the replica's next `open_index` has the same effect.
        self.workers.get_mut().submit_task(Task::DiscardUnconfirmedPositions);
    }

    fn is_backfill_pending(&self) -> bool {
        !self.is_open.load(Ordering::Acquire) || self.catalog.has_pending_gap()
    }

    fn verify_positions(&mut self, positions: Range<Position>) -> bool {
        self.is_open.load(Ordering::Acquire)
            && (self.workers.get_mut().read_back.verify_positions(positions.clone())
                || positions.is_empty())
    }

    fn take_backfill_request(&mut self) -> Option<BackfillRequest> {
        self.workers.get_mut().backfill_requests.try_recv().ok()
    }

    fn answer_peer(&mut self, request: Vec<u8>) -> Option<DeferredAnswer> {
        self.workers.get_mut().submit_peer_request(PeerRequest::Chunk(request))
    }
}

impl StateMachine for StatementLedger {
    fn get_name(&self) -> &str {
        self.ledger.get_name()
    }

    fn get_highest_rule_version(&self) -> RuleVersion {
        self.ledger.get_highest_rule_version()
    }

    fn set_rule_version(&mut self, version: RuleVersion) {
        self.ledger.set_rule_version(version);
    }

    /// The index needs every position, and reads nothing of a transaction that was not posted.
    fn skip_position(&mut self, position: Position) {
        let placeholder = Transaction { client_id: ClientId::OPERATOR, id: b"", payload: b"" };
        self.workers.get_mut().submit_task(Task::IndexBatch(HistoryBatch {
            first_position: position,
            time: self.time,
            batch: Batch::from_iter([placeholder]),
            results: vec![ResultCode::CONTROL_RECORD],
        }));
    }

    fn get_payload_split(&self) -> Option<PayloadSplit> {
        self.ledger.get_payload_split()
    }

    fn set_commit_time(&mut self, time: CommitTime) {
        self.time = Some(time);
        self.ledger.set_commit_time(time);
    }

    fn apply_batch(
        &mut self,
        first_position: Position,
        batch: &Batch,
        results: &mut Vec<ResultCode>,
    ) {
        self.ledger.apply_batch(first_position, batch, results);
    }

    fn list_timer_payloads(&mut self, time: CommitTime, seed: u64) -> Vec<Vec<u8>> {
        self.ledger.list_timer_payloads(time, seed)
    }

    fn has_incremental_digest(&self) -> bool {
        self.ledger.has_incremental_digest()
    }

    fn compute_digest(&self) -> StateDigest {
        self.ledger.compute_digest()
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
        self.ledger.verify_next_part()
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        self.ledger.write_snapshot(output)
    }

    fn begin_snapshot(&mut self) -> bool {
        let (sender, receiver) = channel();
        self.workers.get_mut().submit_task(Task::StoreOpenSegment(sender));
        self.pending_store = Some(receiver);
        self.ledger.begin_snapshot()
    }

    fn write_snapshot_part(&mut self, output: &mut Vec<u8>) -> bool {
        self.pending_store.take_if(|store| store.try_recv() == Err(TryRecvError::Disconnected));
        self.pending_store.is_some() || self.ledger.write_snapshot_part(output)
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        self.ledger.restore_snapshot(input)?;
        self.time = None;
        self.workers.get_mut().submit_task(Task::ReplaceBalances(Balances::from(&self.ledger)));
        Ok(())
    }

    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        self.ledger.create_initial_state()
    }

    fn get_history_index(&mut self) -> Option<&mut dyn HistoryIndex> {
        Some(self)
    }

    fn answer_query(&self, client_id: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        self.ledger.answer_query(client_id, request)
    }

    fn defer_query(
        &self,
        client_id: ClientId,
        position: Position,
        request: &[u8],
    ) -> Option<DeferredAnswer> {
        self.defer_monitored_query(client_id, position, request, QueryReporter::default())
    }

    fn defer_monitored_query(
        &self,
        client_id: ClientId,
        position: Position,
        request: &[u8],
        reporter: QueryReporter,
    ) -> Option<DeferredAnswer> {
        let outcome = match VerificationQuery::decode(request) {
            Some(query) => query.and_then(|query| self.submit_verification_query(client_id, query)),
            None => PageQuery::decode(request)?.and_then(|query| {
                self.submit_statement_query(client_id, position, query, reporter)
            }),
        };
        Some(outcome.unwrap_or_else(|error| {
            let (answer, receiver) = channel();
            answer.send(Err(error)).expect("the receiver exists");
            receiver
        }))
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

    fn convert_for_legacy_tail(&self, payload: &[u8], result: ResultCode) -> Option<Vec<u8>> {
        self.ledger.convert_for_legacy_tail(payload, result)
    }
}
