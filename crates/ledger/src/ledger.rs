//! The ledger as a [`StateMachine`]. The rules are in `state`, `holds` and `controls`.

use std::io;

use lanecast_protocol::{
    Batch, ClientId, CommitTime, PayloadSplit, Position, QueryError, ResultCode, RuleVersion,
    StateDigest, StateMachine, Transaction,
};

use crate::account_index::AccountHandle;
use crate::codec::{PAYLOAD_SPLIT, decode_hold_key, decode_transfer};
use crate::query::{answer_account_query, find_readable_account};
use crate::snapshot::SnapshotEncoder;
use crate::state::{Environment, LedgerState};
use crate::visibility::{redact_legs, visit_readers};
use crate::{AccountBalance, AccountId, Leg, Operation, Rejection, StatementQuery, snapshot};

/// The number of transactions whose accounts are loaded into the CPU cache together.
const PREFETCH_TRANSACTION_COUNT: usize = 128;
/// The blocks that one call of `verify_next_part` reads: 16,384 accounts.
const VERIFIED_BLOCK_COUNT: usize = 4;

/// A double-entry ledger. See [`Operation`] for what it does. A new one has rule version 1.
#[derive(Clone, Default)]
pub struct Ledger {
    state: LedgerState,
    environment: Environment,
    /// The snapshot in progress.
    encoder: Option<SnapshotEncoder>,
    // Reused allocations. Their contents are not part of the state.
    leg_buffer: Vec<Leg>,
    prefetched_transfers: Vec<Option<PrefetchedTransfer>>,
}

/// A single transfer between two accounts that were open when it was prefetched. Handles never
/// change, so it stays valid whatever is applied before it.
#[derive(Clone, Copy)]
struct PrefetchedTransfer {
    leg: Leg,
    handles: [AccountHandle; 2],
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

    /// Fills `prefetched_transfers` with one element per transaction, and loads their accounts into
    /// the CPU cache. The loads have a loop of their own, so that their cache misses overlap.
    fn prefetch_transfers<'a>(&mut self, transactions: impl Iterator<Item = Transaction<'a>>) {
        let accounts = &self.state.accounts;
        self.prefetched_transfers.clear();
        self.prefetched_transfers.extend(transactions.map(|transaction| {
            let leg = decode_transfer(transaction.payload)?;
            let handles = [accounts.find_account(leg.debit)?, accounts.find_account(leg.credit)?];
            Some(PrefetchedTransfer { leg, handles })
        }));
        for transfer in self.prefetched_transfers.iter().flatten() {
            transfer.handles.into_iter().for_each(|handle| accounts.prefetch_account(handle));
        }
    }

    /// Loads the accounts and the holds that `transactions` name into the CPU cache.
    #[inline(never)]
    fn prefetch_holds<'a>(&self, transactions: impl Iterator<Item = Transaction<'a>> + Clone) {
        let LedgerState { accounts, holds, .. } = &self.state;
        let keys = transactions.filter_map(|transaction| decode_hold_key(transaction.payload));
        for (ids, _) in keys.clone() {
            let handles = ids.map(|id| accounts.find_account(id));
            handles.into_iter().flatten().for_each(|handle| accounts.prefetch_account(handle));
            handles[0].into_iter().for_each(|debit| accounts.prefetch_reserved(debit));
        }
        for ([debit, _], id) in keys {
            std::hint::black_box(holds.records.find_record([debit.0, id.0]));
        }
    }

    #[inline(never)] // Keeps the transfer loop small.
    fn apply_transaction(&mut self, transaction: Transaction<'_>) -> Result<(), Rejection> {
        let Transaction { client_id, payload, .. } = transaction;
        let (operation, _memo) = Operation::decode_with_buffer(payload, &mut self.leg_buffer)
            .map_err(|_| Rejection::MalformedOperation)?;
        let result = self.state.apply_operation(client_id, &operation, self.environment);
        if let Operation::MultiTransfer { legs } = operation {
            self.leg_buffer = legs;
        }
        result
    }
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
        let mut transactions = batch.iter();
        for _ in 0..(batch.get_count() as usize).div_ceil(PREFETCH_TRANSACTION_COUNT) {
            self.prefetch_transfers(transactions.clone().take(PREFETCH_TRANSACTION_COUNT));
            if self.prefetched_transfers.iter().any(Option::is_none) {
                self.prefetch_holds(transactions.clone().take(PREFETCH_TRANSACTION_COUNT));
            }
            for (index, transaction) in
                transactions.by_ref().take(PREFETCH_TRANSACTION_COUNT).enumerate()
            {
                let result = match self.prefetched_transfers[index] {
                    Some(PrefetchedTransfer { leg, handles: [debit, credit] }) => {
                        let handles = [Some(debit), Some(credit)];
                        self.state.post_resolved_leg(transaction.client_id, leg, handles)
                    }
                    None => self.apply_transaction(transaction),
                };
                results.push(result.map_or_else(ResultCode::from, |()| ResultCode::SUCCESS));
            }
        }
    }

    fn list_timer_payloads(&mut self, time: CommitTime, seed: u64) -> Vec<Vec<u8>> {
        let holds = self.state.holds.list_expired_holds(time.to_unix_ms(), seed).into_iter();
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
        (0..VERIFIED_BLOCK_COUNT).try_for_each(|_| self.state.accounts.verify_next_block())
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
}
