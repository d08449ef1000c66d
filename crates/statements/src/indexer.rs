//! Derives entries from applied batches, and stores them as segments.
//!
//! Invariants:
//! - `balances` are those before the open segment's first position.
//! - The first segment after a start, and after a failed write, is full.
//! - An interest run has a segment of its own, which is full if most accounts have its currency.
//! - A failed write loses only that segment, which becomes a gap.

use std::io;
use std::sync::Arc;

use lanecast_ledger::{AccountId, Change, Currency, InterestRun, Leg, Operation};
use lanecast_protocol::{ClusterConfig, CommitTime, Position, ResultCode, Transaction};

use crate::StatementOptions;
use crate::balances::Balances;
use crate::catalog::{BACKFILL_TEMPORARY_NAME, Catalog, INDEXER_TEMPORARY_NAME};
use crate::coverage::{FileState, SegmentName};
use crate::format::{SegmentWriter, TransactionRecord};
use crate::open_segment::{EntryBuffer, SegmentHead};
use crate::page_reader::AccountView;

/// A full segment follows this many entries per account. It adds about 5% to the size, and bounds the
/// search for an opening balance.
const FULL_SEGMENT_INTERVAL: usize = 8;

/// Toward that interval, this many deltas of interest runs count at least as one segment of the usual size.
const INTEREST_SEGMENT_DIVISOR: usize = 4;

pub(crate) struct Indexer {
    catalog: Arc<Catalog>,
    options: StatementOptions,
    /// Whether this indexer fills a gap, instead of following the replica.
    is_backfill: bool,
    is_loaded: bool,
    /// What the replica has confirmed before the directory was loaded.
    initial_confirmed_end: Position,
    balances: Balances,
    /// Absent until the position of `balances` is known.
    head: Option<SegmentHead>,
    entries: EntryBuffer,
    /// The entries of the sealed segments from the last full one on.
    delta_entry_count: usize,
    /// The end of the open segment when it was last stored.
    stored_end: Position,
}

impl Indexer {
    pub fn new(catalog: Arc<Catalog>, options: StatementOptions) -> Indexer {
        Indexer {
            catalog,
            options,
            is_backfill: false,
            is_loaded: false,
            initial_confirmed_end: Position(0),
            balances: Balances::default(),
            head: None,
            entries: EntryBuffer::default(),
            delta_entry_count: 0,
            stored_end: Position(0),
        }
    }

    /// Creates an indexer that starts with `balances` in a gap of the loaded `catalog`.
    pub fn new_backfill(
        catalog: Arc<Catalog>,
        options: StatementOptions,
        balances: Balances,
    ) -> Indexer {
        Indexer { is_backfill: true, is_loaded: true, balances, ..Indexer::new(catalog, options) }
    }

    /// Must succeed before the first batch or query, which is at `position`. Later calls do nothing.
    pub fn load_directory(
        &mut self,
        position: Position,
        config: Option<&ClusterConfig>,
    ) -> io::Result<()> {
        if !self.is_loaded {
            self.catalog.load_segments(position, self.initial_confirmed_end, config)?;
            self.is_loaded = true;
        }
        Ok(())
    }

    /// Records that the next batch is at `position`. After a failure, it must be repeated.
    pub fn open_index(&mut self, position: Position, config: &ClusterConfig) -> io::Result<()> {
        self.load_directory(position, Some(config))?;
        self.catalog.update_epoch(position, config)?;
        // The replica may have skipped positions since the last call.
        self.head.take_if(|head| head.is_empty() && head.extent.end_position < position);
        // The open segment's file may be gone.
        self.head.iter().for_each(|head| self.stored_end = head.name.first_position);
        self.head = Some(self.take_head(position));
        Ok(())
    }

    pub fn confirm_positions(&mut self, end: Position) {
        if self.is_loaded {
            self.catalog.confirm_positions(end);
        } else {
            self.initial_confirmed_end = self.initial_confirmed_end.max(end);
        }
    }

    /// Requires a call of `replace_balances` since the last batch. After a failure, it must be repeated.
    pub fn discard_unconfirmed_positions(&mut self) -> io::Result<()> {
        if self.is_loaded { self.catalog.discard_unconfirmed_positions() } else { Ok(()) }
    }

    /// Continues from a restored state, at the position of the next call.
    pub fn replace_balances(&mut self, balances: Balances) {
        self.store_open_segment();
        (self.balances, self.head, self.entries) = (balances, None, EntryBuffer::default());
    }

    pub fn index_transactions<'a>(
        &mut self,
        first_position: Position,
        time: Option<CommitTime>,
        transactions: impl Iterator<Item = (Transaction<'a>, &'a ResultCode)>,
    ) {
        let mut head = self.take_head(first_position);
        for (transaction, &result) in transactions {
            let (position, client_id, id) =
                (head.extent.end_position, transaction.client_id, transaction.id);
            let record = TransactionRecord { position, time, client_id, id };
            let operation = (result == ResultCode::SUCCESS).then(|| {
                Operation::decode(transaction.payload).expect("the ledger has posted it").0
            });
            if let Some(run) = operation.as_ref().and_then(InterestRun::from_operation) {
                let next_head = if head.is_empty() { head } else { self.seal_segment(&head) };
                head = self.index_interest(record, run, next_head.name.is_full);
                continue;
            }
            if let Some(operation) = &operation {
                head.push_transaction(record);
                push_entries(operation, position, &mut self.entries, &mut self.balances);
            }
            head.push_position(time);
            if self.entries.count_entries() >= self.options.segment_entry_count {
                head = self.seal_segment(&head);
            }
        }
        self.head = Some(head);
    }

    /// Makes all indexed positions durable. The segment stays open, and a later file replaces this one.
    pub fn store_open_segment(&mut self) {
        if let Some(head) = self.head.take() {
            let is_stored = self.store_entries(&head);
            if !self.is_backfill {
                let stored_end = self.stored_end.max(head.name.first_position);
                self.catalog.set_unstored_start((!is_stored).then_some(stored_end));
            }
            self.head = Some(head);
        }
    }

    /// Repeats `store_open_segment` if it has failed, or if its file is damaged.
    pub fn retry_failed_store(&mut self) {
        if let Some(head) = &self.head
            && (self.catalog.list_segments().iter())
                .any(|segment| segment.name == head.name && segment.state == FileState::Damaged)
        {
            self.stored_end = head.name.first_position;
            self.catalog.set_unstored_start(Some(self.stored_end));
        }
        if self.catalog.get_unstored_start().is_some() && self.catalog.check_free_space().is_ok() {
            self.store_open_segment();
        }
    }

    /// Returns what a reader needs for the entries of `accounts` below `position`, the next to be indexed.
    pub fn build_view(&mut self, accounts: &[AccountId], position: Position) -> AccountView {
        let head = self.take_head(position);
        self.head = Some(head.clone());
        let records = self.entries.build_records(accounts, &self.balances);
        AccountView::new(self.catalog.clone(), head, records)
    }

    /// Opens a full segment at `position` if none is open.
    fn take_head(&mut self, position: Position) -> SegmentHead {
        let Some(head) = self.head.take() else {
            self.stored_end = position;
            return self.open_segment(position, true);
        };
        assert_eq!(head.extent.end_position, position, "gap in the indexed order");
        head
    }

    /// Stores the segment of `head`, and returns the head of the next one.
    fn seal_segment(&mut self, head: &SegmentHead) -> SegmentHead {
        let is_stored = self.store_entries(head);
        let entry_count = self.entries.count_entries();
        self.entries.drain_into(&mut self.balances);
        self.open_next_segment(head, entry_count, is_stored)
    }

    /// Returns the head of the segment after that of `head`, which has `entry_count` entries.
    fn open_next_segment(
        &mut self,
        head: &SegmentHead,
        entry_count: usize,
        is_stored: bool,
    ) -> SegmentHead {
        let earlier_count = if head.name.is_full { 0 } else { self.delta_entry_count };
        self.delta_entry_count = earlier_count + entry_count;
        let is_full = !is_stored
            || self.delta_entry_count >= FULL_SEGMENT_INTERVAL * self.balances.get_rows().len();
        self.open_segment(head.extent.end_position, is_full)
    }

    /// Sorts the entries. Returns whether they are durable.
    fn store_entries(&mut self, head: &SegmentHead) -> bool {
        if self.stored_end == head.extent.end_position || head.is_empty() {
            return true;
        }
        self.balances.sort_accounts();
        self.entries.sort_entries(&self.balances);
        let is_stored = self.store_segment(head, |writer| {
            self.entries.write_accounts(&self.balances, head.name.is_full, writer)
        });
        if is_stored {
            self.stored_end = head.extent.end_position;
        }
        is_stored
    }

    /// Stores the segment of an interest run, and returns the head of the next one.
    fn index_interest(
        &mut self,
        record: TransactionRecord<'_>,
        InterestRun { rate, currency, funding_account, .. }: InterestRun,
        must_be_full: bool,
    ) -> SegmentHead {
        let (balances, position) = (&self.balances, record.position);
        let (selection, rows) = (balances.select_currency(currency), balances.get_rows());
        let iter_rows = || selection.iter().cloned().flatten();
        let funding_index = balances.find_row(funding_account).expect("the ledger has posted it");
        let funding_amount = (iter_rows().filter(|&index| index != funding_index))
            .fold(0, |sum: i64, index| sum.wrapping_sub(rate.compute_interest(rows[index])));
        let compute_amount = |row_index: usize, balance| match row_index == funding_index {
            true => funding_amount,
            false => rate.compute_interest(balance),
        };
        let account_count: usize = selection.iter().map(ExactSizeIterator::len).sum();
        let is_full = must_be_full || 2 * account_count > rows.len();
        let mut head = SegmentHead::new(SegmentName::new(position, is_full));
        head.push_transaction(record);
        head.push_position(record.time);
        let is_stored = self.store_segment(&head, |writer| {
            let mut selected =
                balances.iter_selected_accounts(&selection).filter_map(|(account, row_index)| {
                    let amount = compute_amount(row_index, rows[row_index]);
                    (amount != 0).then_some((
                        account,
                        row_index,
                        [(position, Change::Interest { amount })],
                    ))
                });
            if !is_full {
                return selected.try_for_each(|(account, row_index, changes)| {
                    writer.push_account(account, rows[row_index], &changes)
                });
            }
            balances.assert_intact();
            let mut selected = selected.peekable();
            balances.iter_accounts().try_for_each(|(account, row_index)| {
                let own = selected.next_if(|&(other, ..)| other == account);
                writer.push_account(
                    account,
                    rows[row_index],
                    own.as_ref().map_or(&[], |(.., changes)| changes),
                )
            })
        });
        for row_index in iter_rows() {
            let amount = compute_amount(row_index, self.balances.get_rows()[row_index]);
            self.balances.add_to_row(row_index, amount);
        }
        let count_min = self.options.segment_entry_count / INTEREST_SEGMENT_DIVISOR;
        self.open_next_segment(
            &head,
            if is_full { 0 } else { account_count.max(count_min) },
            is_stored,
        )
    }

    fn open_segment(&self, first_position: Position, is_full: bool) -> SegmentHead {
        if !self.is_backfill {
            self.catalog.set_open_position(first_position);
        }
        SegmentHead::new(SegmentName::new(first_position, is_full))
    }

    /// Stores the segment of `head`, whose accounts `write_accounts` writes. Returns whether it is durable.
    fn store_segment(
        &self,
        head: &SegmentHead,
        write_accounts: impl FnOnce(&mut SegmentWriter<'_>) -> io::Result<()>,
    ) -> bool {
        let temporary_name =
            if self.is_backfill { BACKFILL_TEMPORARY_NAME } else { INDEXER_TEMPORARY_NAME };
        let outcome = self.catalog.store_segment(
            temporary_name,
            (head.name, head.extent.end_position, FileState::Intact),
            |file| {
                let mut writer =
                    SegmentWriter::new(file, self.catalog.cluster_id, head.name.first_position);
                write_accounts(&mut writer)?;
                head.finish_file(writer)
            },
        );
        if let Err(error) = &outcome {
            tracing::error!(file = head.name.format_name(), %error, "cannot store statements");
        }
        outcome.is_ok()
    }
}

/// Pushes the entries of both accounts of `leg`. `build_change` gets the signed amount and the counterparty.
#[inline]
fn push_leg(
    entries: &mut EntryBuffer,
    position: Position,
    Leg { debit, credit, amount }: Leg,
    build_change: impl Fn(i64, AccountId) -> Change,
) {
    entries.push_entry(debit, position, build_change(-(amount as i64), credit));
    entries.push_entry(credit, position, build_change(amount as i64, debit));
}

#[inline]
fn push_entries(
    operation: &Operation,
    position: Position,
    entries: &mut EntryBuffer,
    balances: &mut Balances,
) {
    let build_transfer = |amount, counterparty| Change::Transfer { amount, counterparty };
    let build_post =
        |hold| move |amount, counterparty| Change::HoldPosted { amount, counterparty, hold };
    match *operation {
        Operation::Transfer { debit, credit, amount } => {
            push_leg(entries, position, Leg { debit, credit, amount }, build_transfer);
        }
        Operation::MultiTransfer { ref legs } => {
            legs.iter().for_each(|&leg| push_leg(entries, position, leg, build_transfer));
        }
        Operation::Reserve { debit, credit, amount, hold, .. }
        | Operation::ReserveExchange { debit, credit, amount, hold, .. } => {
            let build_change =
                |hold_amount, counterparty| Change::Reserved { hold_amount, counterparty, hold };
            push_leg(entries, position, Leg { debit, credit, amount }, build_change);
        }
        Operation::Post { debit, credit, amount, hold } => {
            push_leg(entries, position, Leg { debit, credit, amount }, build_post(hold));
        }
        Operation::PostExchange { hold, legs } => {
            legs.into_iter().for_each(|leg| push_leg(entries, position, leg, build_post(hold)));
        }
        Operation::Void { debit, credit, hold } => {
            let build_change = |_, counterparty| Change::Voided { counterparty, hold };
            push_leg(entries, position, Leg { debit, credit, amount: 0 }, build_change);
        }
        Operation::Expire { debit, credit, hold } => {
            let build_change = |_, counterparty| Change::Expired { counterparty, hold };
            push_leg(entries, position, Leg { debit, credit, amount: 0 }, build_change);
        }
        Operation::MoveBalance { debit, credit, amount, .. } => {
            let build_change = |amount, counterparty| Change::Moved { amount, counterparty };
            push_leg(entries, position, Leg { debit, credit, amount }, build_change);
        }
        Operation::OpenAccounts { first, count, overdraft_limit, .. }
        | Operation::OpenCurrencyAccounts { first, count, overdraft_limit, .. } => {
            let currency = match *operation {
                Operation::OpenCurrencyAccounts { currency, .. } => currency,
                _ => Currency::NONE,
            };
            for account in (0..count).map(|offset| AccountId(first.0 + u64::from(offset))) {
                balances.add_account(account, currency, 0);
                entries.push_entry(account, position, Change::Opened { overdraft_limit });
            }
        }
        Operation::SetLimit { account, overdraft_limit } => {
            entries.push_entry(account, position, Change::LimitChanged { overdraft_limit });
        }
        Operation::FreezeAccount { account, frozen } => {
            entries.push_entry(account, position, Change::FreezeChanged { frozen });
        }
        Operation::CloseAccount { account } => {
            entries.push_entry(account, position, Change::Closed)
        }
        Operation::FreezeBank { .. } | Operation::Cancel {} => {}
        Operation::InterestRun { .. } | Operation::CurrencyInterestRun { .. } => {
            unreachable!("an interest run has a segment of its own")
        }
    }
}
