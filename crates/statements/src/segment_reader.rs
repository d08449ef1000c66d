//! Reads the accounts and transactions of one segment, stored or open, for the pages of one query.

use std::cell::RefCell;
use std::io;

use lanecast_ledger::{AccountId, StatementEntry};
use lanecast_protocol::{CommitTime, Position, QueryError};

use crate::coverage::SegmentName;
use crate::format::{
    AccountCursor, AccountRecord, BLOCK_BYTES, Extent, SegmentFile, Selection, TransactionKey,
    TransactionRecord, build_error, decode_transactions,
};
use crate::page_reader::AccountView;
use crate::page_workers::ReadMeter;

pub(crate) struct SegmentReader<'a> {
    pub view: &'a AccountView,
    pub index: usize,
    pub name: SegmentName,
    /// It ends at the start of the next segment if that is lower than its own end.
    pub extent: Extent,
    pub block_keys: Vec<TransactionKey>,
    /// Absent for the open segment.
    pub file: Option<SegmentFile>,
    pub account_cursor: RefCell<AccountCursor>,
}

impl SegmentReader<'_> {
    /// Adds what it reads and decodes to `cost_bytes`.
    pub fn read_account(
        &self,
        account: AccountId,
        selection: &Selection,
        cost_bytes: &mut usize,
    ) -> Result<Option<AccountRecord>, QueryError> {
        let record = match &self.file {
            Some(file) => file.read_account(
                account,
                selection,
                &mut self.account_cursor.borrow_mut(),
                cost_bytes,
            ),
            None => {
                let AccountRecord { opening_balance, changes } = &self.view.open_records[&account];
                selection
                    .select_changes(*opening_balance, changes.iter().copied().map(Ok), cost_bytes)
                    .map(Some)
            }
        };
        let record = record.map_err(|error| self.view.handle_read_error(self.index, &error))?;
        // An account that a full segment lacks is opened later.
        Ok(record.or_else(|| self.name.is_full.then(AccountRecord::default)))
    }

    pub fn find_transaction_block(&self, position: Position) -> usize {
        self.block_keys.partition_point(|key| key.0 <= position).saturating_sub(1)
    }

    fn read_transactions<T>(
        &self,
        block_index: usize,
        last_position: Position,
        visit: impl FnOnce(&[TransactionRecord<'_>]) -> io::Result<T>,
    ) -> Result<T, QueryError> {
        let block = match &self.file {
            Some(file) => file.read_transaction_block(block_index),
            None => {
                let block = self.view.head.iter_blocks().nth(block_index).expect("it has a key");
                Ok(block.read_bytes().to_vec())
            }
        };
        block
            .and_then(|block| {
                visit(&decode_transactions(self.block_keys[block_index], last_position, &block)?)
            })
            .map_err(|error| self.view.handle_read_error(self.index, &error))
    }

    /// Gives `entries` their transactions.
    pub fn complete_entries(
        &self,
        entries: &mut [&mut StatementEntry],
        meter: &ReadMeter<'_>,
    ) -> Result<(), QueryError> {
        entries.sort_by_cached_key(|entry| entry.position);
        if entries.last().is_some_and(|last| last.position >= self.extent.end_position) {
            let name = self.name.format_name();
            return Err(QueryError::Unavailable(format!("a shorter file has replaced {name}")));
        }
        let find_block = |entry: &StatementEntry| self.find_transaction_block(entry.position);
        let blocks =
            Vec::from_iter(entries.chunk_by_mut(|one, other| find_block(one) == find_block(other)));
        if let Some(file) = &self.file {
            blocks
                .iter()
                .for_each(|entries| file.prefetch_transaction_block(find_block(entries[0])));
        }
        for entries in blocks {
            meter.record_work(BLOCK_BYTES)?;
            let last_position = entries[entries.len() - 1].position;
            self.read_transactions(find_block(entries[0]), last_position, |records| {
                for entry in entries {
                    let index =
                        records.binary_search_by_key(&entry.position, |record| record.position);
                    let index = index.map_err(|_| build_error("an entry has no transaction"))?;
                    let TransactionRecord { time, client_id, id, .. } = records[index];
                    (entry.time, entry.client_id, entry.transaction_id) =
                        (time, client_id, id.to_vec());
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns the position after the last posted transaction before `time` and `end`, or else the first one.
    pub fn find_end_before(&self, time: CommitTime, end: Position) -> Result<Position, QueryError> {
        let end = end.min(self.extent.end_position);
        let is_before = |position, other| position < end && other < Some(time);
        let count =
            self.block_keys.partition_point(|&(position, other)| is_before(position, other));
        let Some(block_index) = count.checked_sub(1) else { return Ok(self.name.first_position) };
        self.read_transactions(block_index, end, |records| {
            let last = records.iter().rfind(|record| is_before(record.position, record.time));
            Ok(Position(
                last.ok_or_else(|| build_error("a block differs from its key"))?.position.0 + 1,
            ))
        })
    }
}
