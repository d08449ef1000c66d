//! The values that the rows had when a snapshot began, while transactions keep changing them.
//!
//! Copying a block at its first write would be too expensive: at peak load, one round writes to
//! nearly every block. A write therefore only logs the old value, and a block is copied when it is
//! read for the snapshot or when its log would outgrow the copy. Memory stays below that of the
//! rows, and a block takes none once all of its rows have been read.

use std::ops::Range;

use crate::account_table::Account;
use crate::block_checksums::BLOCK_ROW_COUNT;

const UNDO_RECORD_COUNT_MAX: usize = BLOCK_ROW_COUNT / 2;

/// A row before one write. It is smaller than an offset with an aligned [`Account`].
#[derive(Clone)]
struct UndoRecord {
    offset: usize,
    balance: i64,
    flagged_limit: u64,
}

#[derive(Clone)]
struct Block {
    unread_count: usize,
    /// Oldest first. It is unused once `copy` exists.
    undo_log: Vec<UndoRecord>,
    copy: Option<Box<[Account]>>,
}

/// The default value holds no rows, and ignores all writes.
#[derive(Clone, Default)]
pub(crate) struct FrozenRows {
    blocks: Vec<Block>,
}

impl FrozenRows {
    pub fn new(rows: &[Account]) -> FrozenRows {
        let build_block =
            |rows: &[Account]| Block { unread_count: rows.len(), undo_log: Vec::new(), copy: None };
        FrozenRows { blocks: rows.chunks(BLOCK_ROW_COUNT).map(build_block).collect() }
    }

    /// Must precede each write to `rows[row_index]`.
    #[inline]
    pub fn preserve_row(&mut self, rows: &[Account], row_index: usize) {
        if let Some(block) = self.blocks.get_mut(row_index / BLOCK_ROW_COUNT) {
            block.preserve_row(rows, row_index);
        }
    }

    /// Must precede a write to all rows.
    pub fn preserve_all_rows(&mut self, rows: &[Account]) {
        for (block, rows) in self.blocks.iter_mut().zip(rows.chunks(BLOCK_ROW_COUNT)) {
            if block.unread_count > 0 {
                block.copy_rows(rows);
            }
        }
    }

    /// Passes the frozen values of the rows in `range` to `visit`. Each row may be read only once.
    pub fn read_rows(
        &mut self,
        rows: &[Account],
        mut range: Range<usize>,
        mut visit: impl FnMut(&[Account]),
    ) {
        while !range.is_empty() {
            let block = &mut self.blocks[range.start / BLOCK_ROW_COUNT];
            let block_rows = get_block_rows(rows, range.start);
            if !block.undo_log.is_empty() {
                block.copy_rows(block_rows);
            }
            let offset = range.start % BLOCK_ROW_COUNT;
            let count = range.len().min(BLOCK_ROW_COUNT - offset);
            visit(&block.copy.as_deref().unwrap_or(block_rows)[offset..][..count]);
            range.start += count;
            block.unread_count -= count;
            block.copy.take_if(|_| block.unread_count == 0);
        }
    }
}

impl Block {
    #[inline(never)] // Keeps the transfer loop small; no snapshot is in progress most of the time.
    fn preserve_row(&mut self, rows: &[Account], row_index: usize) {
        if self.unread_count == 0 || self.copy.is_some() {
            return;
        }
        if self.undo_log.len() == UNDO_RECORD_COUNT_MAX {
            return self.copy_rows(get_block_rows(rows, row_index));
        }
        let Account { balance, flagged_limit } = rows[row_index];
        let offset = row_index % BLOCK_ROW_COUNT;
        self.undo_log.push(UndoRecord { offset, balance, flagged_limit });
    }

    fn copy_rows(&mut self, block_rows: &[Account]) {
        let copy = self.copy.get_or_insert_with(|| block_rows.into());
        for record in std::mem::take(&mut self.undo_log).into_iter().rev() {
            let UndoRecord { offset, balance, flagged_limit } = record;
            copy[offset] = Account { balance, flagged_limit };
        }
    }
}

fn get_block_rows(rows: &[Account], row_index: usize) -> &[Account] {
    let start = row_index - row_index % BLOCK_ROW_COUNT;
    &rows[start..rows.len().min(start + BLOCK_ROW_COUNT)]
}
