//! The ledger's rules.
//!
//! Invariants, after every transaction:
//! - balances sum to zero, and no absolute balance exceeds `AMOUNT_MAX`;
//! - a rejected transaction has changed nothing;
//! - checks run in ascending order of their [`Rejection`] code.

use std::{io, iter};

use lanecast_protocol::{
    Batch, ClientId, CommitTime, PayloadSplit, Position, QueryError, ResultCode, StateDigest,
    StateMachine, Transaction,
};

use crate::account_index::{AccountHandle, AccountRange};
use crate::account_list::{ACCOUNT_LIST_TAG, answer_account_list_query};
use crate::account_table::{Account, AccountTable};
use crate::codec::{PAYLOAD_SPLIT, decode_transfer};
use crate::interest::{InterestRate, check_overflow, post_interest};
use crate::query::{answer_balance_query, find_readable_account};
use crate::rejection::require_condition;
use crate::snapshot::SnapshotEncoder;
use crate::visibility::{redact_legs, visit_readers};
use crate::{
    ACCOUNT_COUNT_MAX, AMOUNT_MAX, AccountBalance, AccountId, BUSINESS_DATE_LEAD_DAYS_MAX,
    BusinessDate, LEG_COUNT_MAX, Leg, OPEN_COUNT_MAX, Operation, Rejection, StatementQuery,
    snapshot,
};

/// The number of transactions whose accounts are loaded into the CPU cache together.
const PREFETCH_TRANSACTION_COUNT: usize = 128;
/// The blocks that one call of `verify_next_part` reads: 16,384 accounts.
const VERIFIED_BLOCK_COUNT: usize = 4;

/// A double-entry ledger. See [`Operation`] for what it does.
#[derive(Clone, Default)]
pub struct Ledger {
    state: LedgerState,
    /// The commit time of the batch that is being applied.
    time: Option<CommitTime>,
    /// The snapshot in progress.
    encoder: Option<SnapshotEncoder>,
    // Reused allocations. Their contents are not part of the state.
    leg_buffer: Vec<Leg>,
    prefetched_transfers: Vec<Option<PrefetchedTransfer>>,
}

/// Everything that the digest and a snapshot cover.
#[derive(Clone, Default)]
pub(crate) struct LedgerState {
    pub accounts: AccountTable,
    /// The business date of the last posted interest run.
    pub last_business_date: Option<BusinessDate>,
}

/// A single transfer between two accounts that were open when it was prefetched. Handles never
/// change, so it stays valid whatever is applied before it.
#[derive(Clone, Copy)]
struct PrefetchedTransfer {
    leg: Leg,
    handles: [AccountHandle; 2],
}

impl LedgerState {
    /// Returns the number of the first day that has not been closed by an interest run.
    pub fn get_first_open_day(&self) -> u32 {
        self.last_business_date.map_or(0, |date| u32::from(date.0) + 1)
    }

    pub fn compute_digest(&self) -> StateDigest {
        let totals = self.accounts.get_totals();
        let fields = [
            self.get_first_open_day().into(),
            self.accounts.get_account_count() as i128,
            totals.gross_balance,
            totals.balance_checksum,
            totals.limit_checksum,
            totals.owner_checksum,
        ];
        blake3::hash(fields.map(i128::to_le_bytes).as_flattened()).into()
    }

    fn apply_operation(
        &mut self,
        client_id: ClientId,
        operation: &Operation,
        time: Option<CommitTime>,
    ) -> Result<(), Rejection> {
        match *operation {
            Operation::Transfer { debit, credit, amount } => {
                self.post_leg(client_id, Leg { debit, credit, amount })
            }
            Operation::MultiTransfer { ref legs } => self.post_legs(client_id, legs),
            _ if client_id != ClientId::OPERATOR => Err(Rejection::OperatorRequired),
            Operation::OpenAccounts { first, count, owner, overdraft_limit } => {
                let range = AccountRange::new(first, count, owner);
                self.open_accounts(range.ok_or(Rejection::InvalidCount)?, overdraft_limit)
            }
            Operation::SetLimit { account, overdraft_limit } => {
                self.set_limit(account, overdraft_limit)
            }
            Operation::InterestRun { rate_ppb, business_date, funding_account } => {
                self.run_interest(rate_ppb, business_date, funding_account, time)
            }
        }
    }

    fn open_accounts(
        &mut self,
        range: AccountRange,
        overdraft_limit: u64,
    ) -> Result<(), Rejection> {
        require_condition(range.count <= OPEN_COUNT_MAX, Rejection::InvalidCount)?;
        require_condition(overdraft_limit <= AMOUNT_MAX, Rejection::InvalidAmount)?;
        require_condition(!self.accounts.overlaps_range(range), Rejection::AccountExists)?;
        let count = range.count as usize;
        let account_count = self.accounts.get_account_count() + count;
        require_condition(account_count <= ACCOUNT_COUNT_MAX, Rejection::TooManyAccounts)?;
        let account = Account { balance: 0, overdraft_limit };
        self.accounts.insert_range(range, iter::repeat_n(account, count));
        Ok(())
    }

    fn post_leg(&mut self, client_id: ClientId, leg: Leg) -> Result<(), Rejection> {
        let handles = [leg.debit, leg.credit].map(|id| self.accounts.find_account(id));
        self.post_resolved_leg(client_id, leg, handles)
    }

    /// Posts `leg`, given the results of looking up its `debit` and `credit` accounts.
    #[inline]
    fn post_resolved_leg(
        &mut self,
        client_id: ClientId,
        leg: Leg,
        [debit, credit]: [Option<AccountHandle>; 2],
    ) -> Result<(), Rejection> {
        require_condition((1..=AMOUNT_MAX).contains(&leg.amount), Rejection::InvalidAmount)?;
        require_condition(leg.debit != leg.credit, Rejection::SameAccount)?;
        let debit =
            debit.filter(|handle| handle.owner == client_id).ok_or(Rejection::AccountNotOwned)?;
        let credit = credit.ok_or(Rejection::AccountNotFound)?;
        let amount = leg.amount as i64;
        let Account { balance, overdraft_limit } = self.accounts.get_account(debit);
        let required_balance = amount - overdraft_limit as i64;
        require_condition(balance >= required_balance, Rejection::OverdraftLimitExceeded)?;
        let credit_balance = self.accounts.get_account(credit).balance.checked_add(amount);
        require_condition(credit_balance.is_some(), Rejection::BalanceOverflow)?;
        self.accounts.add_to_balance(debit, -amount);
        self.accounts.add_to_balance(credit, amount);
        Ok(())
    }

    fn post_legs(&mut self, client_id: ClientId, legs: &[Leg]) -> Result<(), Rejection> {
        require_condition((1..=LEG_COUNT_MAX).contains(&legs.len()), Rejection::InvalidCount)?;
        for (posted_count, &leg) in legs.iter().enumerate() {
            if let Err(rejection) = self.post_leg(client_id, leg) {
                legs[..posted_count].iter().rev().for_each(|&leg| self.revert_leg(leg));
                return Err(rejection);
            }
        }
        Ok(())
    }

    /// Reverts `leg`, which must be the last leg that is still posted.
    fn revert_leg(&mut self, leg: Leg) {
        let amount = leg.amount as i64;
        for (id, change) in [(leg.debit, amount), (leg.credit, -amount)] {
            let handle = self.accounts.find_account(id).expect("a posted leg's accounts exist");
            self.accounts.add_to_balance(handle, change);
        }
    }

    fn set_limit(&mut self, account: AccountId, overdraft_limit: u64) -> Result<(), Rejection> {
        require_condition(overdraft_limit <= AMOUNT_MAX, Rejection::InvalidAmount)?;
        let handle = self.accounts.find_account(account).ok_or(Rejection::AccountNotFound)?;
        self.accounts.set_limit(handle, overdraft_limit);
        Ok(())
    }

    fn run_interest(
        &mut self,
        rate_ppb: i32,
        business_date: BusinessDate,
        funding_account: AccountId,
        time: Option<CommitTime>,
    ) -> Result<(), Rejection> {
        let rate = InterestRate::new(rate_ppb).ok_or(Rejection::InvalidRate)?;
        let funding = self.accounts.find_owned_account(funding_account, ClientId::OPERATOR);
        let funding = funding.ok_or(Rejection::AccountNotOwned)?;
        let is_open = Some(business_date) > self.last_business_date;
        require_condition(is_open, Rejection::BusinessDateClosed)?;
        check_overflow(&self.accounts, rate, funding)?;
        // A position without a time is from before this rule, and keeps the result that it had.
        let day_max =
            time.map_or(u64::MAX, |time| time.to_unix_day() + BUSINESS_DATE_LEAD_DAYS_MAX);
        require_condition(u64::from(business_date.0) <= day_max, Rejection::BusinessDateTooFar)?;
        post_interest(&mut self.accounts, rate, funding);
        self.last_business_date = Some(business_date);
        Ok(())
    }
}

impl Ledger {
    /// Returns every account, in ascending order.
    pub fn iter_balances(&self) -> impl Iterator<Item = AccountBalance> {
        let table = &self.state.accounts;
        table.iter_ranges_from(AccountId(0)).flat_map(|stored| {
            let (range, rows) =
                (stored.range, &table.get_rows()[stored.first_row_index as usize..]);
            (range.first.0..=range.get_last().0).zip(rows).map(move |(id, account)| {
                AccountBalance {
                    account: AccountId(id),
                    owner: range.owner,
                    balance: account.balance,
                    overdraft_limit: account.overdraft_limit,
                }
            })
        })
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

    fn apply_transaction(&mut self, transaction: Transaction<'_>) -> Result<(), Rejection> {
        let Transaction { client_id, payload, .. } = transaction;
        let (operation, _memo) = Operation::decode_with_buffer(payload, &mut self.leg_buffer)
            .map_err(|_| Rejection::MalformedOperation)?;
        let result = self.state.apply_operation(client_id, &operation, self.time);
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

    fn get_payload_split(&self) -> Option<PayloadSplit> {
        Some(PAYLOAD_SPLIT)
    }

    fn set_commit_time(&mut self, time: CommitTime) {
        self.time = Some(time);
    }

    fn apply_batch(&mut self, _: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        let mut transactions = batch.iter();
        for _ in 0..(batch.get_count() as usize).div_ceil(PREFETCH_TRANSACTION_COUNT) {
            self.prefetch_transfers(transactions.clone().take(PREFETCH_TRANSACTION_COUNT));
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

    fn compute_digest(&self) -> StateDigest {
        self.state.compute_digest()
    }

    fn has_incremental_digest(&self) -> bool {
        true
    }

    fn verify_next_part(&mut self) -> Result<(), String> {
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
        (self.encoder, self.time) = (None, None);
        Ok(())
    }

    fn create_initial_state(&self) -> Option<Box<dyn StateMachine>> {
        Some(Box::new(Ledger::default()))
    }

    fn answer_query(&self, client_id: ClientId, request: &[u8]) -> Result<Vec<u8>, QueryError> {
        match request.split_first() {
            Some((&ACCOUNT_LIST_TAG, fields)) => {
                answer_account_list_query(&self.state.accounts, client_id, fields)
            }
            _ if StatementQuery::decode(request).is_some() => {
                Err(QueryError::Unavailable("the replica keeps no statements".to_owned()))
            }
            _ => answer_balance_query(&self.state.accounts, client_id, request),
        }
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
