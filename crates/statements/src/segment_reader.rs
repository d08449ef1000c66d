//! Reads the accounts and transactions of one segment, stored or open, for the pages of one query.

use std::cell::RefCell;
use std::io;

use lanecast_ledger::{AccountId, StatementPage};
use lanecast_protocol::{CommitTime, Position, QueryError};

use crate::coverage::SegmentName;
use crate::format::{
    AccountCursor, AccountRecord, Extent, SegmentFile, TransactionKey, TransactionRecord,
    build_error, decode_transactions,
};
use crate::page_reader::AccountView;

/// An entry of a page whose transaction has not been read yet.
#[derive(Clone, Copy)]
pub(crate) struct PendingEntry {
    pub position: Position,
    pub page_index: usize,
    pub entry_index: usize,
}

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
    /// Adds the blocks that it reads to `block_count`.
    pub fn read_account(
        &self,
        account: AccountId,
        block_count: &mut usize,
    ) -> Result<Option<AccountRecord>, QueryError> {
        let Some(file) = &self.file else {
            return Ok(Some(self.view.open_records[&account].clone()));
        };
        let record = file
            .read_account(account, &mut self.account_cursor.borrow_mut(), block_count)
            .map_err(|error| self.view.handle_read_error(self.index, &error))?;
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

    /// Gives the `entries` of `pages` their transactions. `entries` has those of each block, by its index.
    pub fn complete_entries(
        &self,
        entries: &[(usize, &[PendingEntry])],
        pages: &mut [StatementPage],
    ) -> Result<(), QueryError> {
        if let Some(file) = &self.file {
            entries
                .iter()
                .for_each(|&(block_index, _)| file.prefetch_transaction_block(block_index));
        }
        for &(block_index, entries) in entries {
            let last_position =
                entries.iter().map(|entry| entry.position).max().unwrap_or_default();
            self.read_transactions(block_index, last_position, |records| {
                for &PendingEntry { position, page_index, entry_index } in entries {
                    let index = records.binary_search_by_key(&position, |record| record.position);
                    let index = index.map_err(|_| build_error("an entry has no transaction"))?;
                    let TransactionRecord { time, client_id, id, .. } = records[index];
                    let entry = &mut pages[page_index].entries[entry_index];
                    (entry.time, entry.client_id, entry.transaction_id) =
                        (time, client_id, id.to_vec());
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns the position after the last posted transaction before `time`, or else the first one.
    pub fn find_end_before(&self, time: CommitTime) -> Result<Position, QueryError> {
        let is_before = |position, other| position < self.extent.end_position && other < Some(time);
        let count =
            self.block_keys.partition_point(|&(position, other)| is_before(position, other));
        let Some(block_index) = count.checked_sub(1) else { return Ok(self.name.first_position) };
        self.read_transactions(block_index, self.extent.end_position, |records| {
            let last = records.iter().rfind(|record| is_before(record.position, record.time));
            Ok(Position(
                last.ok_or_else(|| build_error("a block differs from its key"))?.position.0 + 1,
            ))
        })
    }
}
