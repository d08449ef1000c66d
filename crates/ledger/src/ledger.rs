//! The ledger as a [`StateMachine`]. The rules are in `state`, `holds` and `controls`.

use std::io;
use std::ops::Range;

use lanecast_protocol::{
    Batch, ClientId, CommitTime, PayloadSplit, Position, QueryError, ResultCode, RuleVersion,
    StateDigest, StateMachine, Transaction,
};

use crate::codec::PAYLOAD_SPLIT;
use crate::holds::Reservation;
use crate::prefetch::{
    HoldOperation, OtherTransaction, Prefetcher, prefetch_hold_operations, prefetch_index,
};
use crate::query::{answer_account_query, find_readable_account};
use crate::snapshot::SnapshotEncoder;
use crate::state::{Environment, LedgerState};
use crate::visibility::{redact_legs, visit_readers};
use crate::{AccountBalance, AccountId, Leg, Operation, Rejection, StatementQuery, snapshot};

/// The number of transactions whose accounts are loaded into the CPU cache together.
const PREFETCH_TRANSACTION_COUNT: usize = 128;
/// `verify_next_part` reads one block per this many accounts, up to the limit below. A scan of up to 10 million
/// accounts thus takes at most 611 rounds (5 s).
const ACCOUNTS_PER_VERIFIED_BLOCK: usize = 2_500_000;
const VERIFIED_BLOCK_COUNT_MAX: usize = 4;

/// A double-entry ledger. See [`Operation`] for what it does. A new one has rule version 1.
#[derive(Clone, Default)]
pub struct Ledger {
    state: LedgerState,
    environment: Environment,
    /// The snapshot in progress.
    encoder: Option<SnapshotEncoder>,
    // Reused allocations. Their contents are not part of the state.
    leg_buffer: Vec<Leg>,
    prefetcher: Prefetcher,
}

impl Ledger {
    /// Returns every account, in ascending order.
    pub fn iter_balances(&self) -> impl Iterator<Item = AccountBalance> {
        let ranges = self.state.accounts.iter_ranges_from(AccountId(0));
        ranges
            .flat_map(|stored| stored.iter_handles())
            .map(|handle| self.state.build_balance(handle))
    }

    /// Checks that `account` exists, and that `client_id` may read it.
    pub fn check_read_access(
        &self,
        client_id: ClientId,
        account: AccountId,
    ) -> Result<(), QueryError> {
        find_readable_account(&self.state.accounts, client_id, account).map(drop)
    }

    /// Applies the prefetched transfers at `indexes`.
    #[inline(never)]
    fn apply_transfers(&mut self, indexes: Range<usize>, results: &mut Vec<ResultCode>) {
        let state = &mut self.state;
        for resolved in &self.prefetcher.transfers[indexes] {
            let [debit, credit] = resolved.get_handles();
            let result = state.post_checked_leg(debit, credit, resolved.leg.amount);
            results.push(convert_result(result));
        }
    }

    fn apply_transaction(&mut self, other: &OtherTransaction<'_>) -> Result<(), Rejection> {
        let Transaction { client_id, payload, .. } = other.transaction;
        if let Some(HoldOperation { resolved, id, timeout_ms }) = other.hold_operation {
            let (leg, [debit, credit]) = (resolved.leg, resolved.get_handles());
            let (handles, environment) = ([Some(debit), Some(credit)], self.environment);
            return match timeout_ms {
                Some(timeout_ms) => {
                    let reservation = Reservation { id, leg, timeout_ms, counter: None };
                    self.state.reserve_amount(client_id, reservation, handles, environment)
                }
                None => self.state.post_hold(client_id, id, leg, handles, environment),
            };
        }
        let (operation, _memo) = Operation::decode_with_buffer(payload, &mut self.leg_buffer)
            .map_err(|_| Rejection::MalformedOperation)?;
        let result = self.state.apply_operation(client_id, &operation, self.environment);
        if let Operation::MultiTransfer { legs } = operation {
            self.leg_buffer = legs;
        }
        result
    }
}

#[inline(always)]
fn convert_result(result: Result<(), Rejection>) -> ResultCode {
    result.map_or_else(ResultCode::from, |()| ResultCode::SUCCESS)
}

impl StateMachine for Ledger {
    fn get_name(&self) -> &str {
        "ledger"
    }

    fn get_highest_rule_version(&self) -> RuleVersion {
        RuleVersion::NEW_LEDGER
    }

    fn set_rule_version(&mut self, version: RuleVersion) {
        self.environment.rule_version = version;
    }

    fn get_payload_split(&self) -> Option<PayloadSplit> {
        Some(PAYLOAD_SPLIT)
    }

    fn set_commit_time(&mut self, time: CommitTime) {
        self.environment.time = Some(time);
    }

    fn apply_batch(&mut self, _: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        let (mut transactions, mut others) = (batch.iter(), Vec::new());
        for _ in 0..(batch.get_count() as usize).div_ceil(PREFETCH_TRANSACTION_COUNT) {
            let index = self.state.accounts.get_index();
            if index.has_large_map() {
                prefetch_index(index, transactions.clone().take(PREFETCH_TRANSACTION_COUNT));
            }
            let next_transactions = transactions.by_ref().take(PREFETCH_TRANSACTION_COUNT);
            self.prefetcher.prefetch_transactions(&self.state, next_transactions, &mut others);
            if self.environment.rule_version > RuleVersion::FIRST && !others.is_empty() {
                prefetch_hold_operations(&self.state, &mut others);
            }
            let mut transfer_count = 0;
            for other in &others {
                if transfer_count < other.transfer_count {
                    self.apply_transfers(transfer_count..other.transfer_count, results);
                    transfer_count = other.transfer_count;
                }
                results.push(convert_result(self.apply_transaction(other)));
            }
            self.apply_transfers(transfer_count..self.prefetcher.transfers.len(), results);
            others.clear();
        }
    }

    fn list_timer_payloads(&mut self, time: CommitTime, seed: u64) -> Vec<Vec<u8>> {
        let accounts = &self.state.accounts;
        let find_payer = |id| accounts.find_account(id).expect("a hold's account exists").owner;
        let holds =
            self.state.holds.list_expired_holds(time.to_unix_ms(), seed, find_payer).into_iter();
        Vec::from_iter(holds.map(|hold| {
            let (Leg { debit, credit, .. }, mut payload) = (hold.leg, Vec::new());
            Operation::Expire { debit, credit, hold: hold.id }.encode(&[], &mut payload);
            payload
        }))
    }

    fn compute_digest(&self) -> StateDigest {
        self.state.compute_digest()
    }

    fn has_incremental_digest(&self) -> bool {
        true
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
        self.state.holds.records.verify_next_shard()?;
        self.state.controls.records.verify_next_shard()?;
        self.state.ended_holds.verify_next_shard()?;
        let accounts = &mut self.state.accounts;
        let block_count = accounts.get_account_count().div_ceil(ACCOUNTS_PER_VERIFIED_BLOCK);
        (0..block_count.min(VERIFIED_BLOCK_COUNT_MAX))
            .try_for_each(|_| accounts.verify_next_block())
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        snapshot::write_snapshot(&self.state, output)
    }

    fn begin_snapshot(&mut self) -> bool {
        self.state.accounts.freeze_rows();
        self.encoder = Some(SnapshotEncoder::new(&self.state));
        true
    }

    fn write_snapshot_part(&mut self, output: &mut Vec<u8>) -> bool {
        let accounts = &mut self.state.accounts;
        if self.encoder.take_if(|encoder| !encoder.write_frozen_part(accounts, output)).is_some() {
            accounts.release_frozen_rows();
        }
        self.encoder.is_some()
    }

    /// Leaves the state unchanged if it returns an error.
    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        self.state = snapshot::read_snapshot(input)?;
        (self.encoder, self.environment.time) = (None, None);
        Ok(())
    }

    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        Some(Box::new(Ledger::default()))
    }

    fn answer_query(&self, client_id: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        if StatementQuery::decode(request).is_some()
            || crate::StatementBatchQuery::decode(request).is_some()
        {
            return Err(QueryError::Unavailable("the replica keeps no statements".to_owned()));
        }
        answer_account_query(&self.state, client_id, request)
    }

    /// A bank sees what it submitted, and the posted operations on its accounts.
    fn is_visible_to(
        &self,
        client_id: ClientId,
        transaction: Transaction<'_>,
        result: ResultCode,
    ) -> bool {
        let mut is_reader = false;
        client_id.may_read_all()
            || !visit_readers(&self.state.accounts, transaction, result, |reader| {
                is_reader |= reader == client_id
            })
            || is_reader
    }

    fn list_readers(
        &self,
        transaction: Transaction<'_>,
        result: ResultCode,
        readers: &mut Vec<ClientId>,
    ) -> bool {
        visit_readers(&self.state.accounts, transaction, result, |reader| readers.push(reader))
    }

    fn redact_payload(&self, client_id: ClientId, transaction: Transaction<'_>) -> Option<Vec<u8>> {
        if client_id.may_read_all() || client_id == transaction.client_id {
            return None;
        }
        redact_legs(&self.state.accounts, client_id, transaction.payload)
    }

    fn convert_for_legacy_tail(&self, payload: &[u8], result: ResultCode) -> Option<Vec<u8>> {
        crate::legacy_payloads::convert_to_transfer(payload, result)
    }
}
