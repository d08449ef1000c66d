//! Builds the pages of one query, so that they share each footer and block that they read.
//!
//! The accounts' entries are collected first. Their transactions follow, block by block.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use lanecast_ledger::{AccountId, Change, StatementEntry, StatementPage};
use lanecast_protocol::{ClientId, Position, QueryError};

use crate::page_reader::AccountView;
use crate::segment_reader::{PendingEntry, SegmentReader};

/// A page ends after this many segments, even without entries.
const PAGE_SEGMENT_COUNT_MAX: usize = 256;
/// A query gets no further page once it has this many entries, or needs this many blocks (64 MiB).
const ENTRY_COUNT_MAX: usize = 1 << 16;
const BLOCK_COUNT_MAX: usize = 4096;

pub(crate) struct PageBuilder<'a> {
    view: &'a AccountView,
    /// The segments that stay open, by index: those of the pages, and the first ones that were searched.
    segments: BTreeMap<usize, Rc<SegmentReader<'a>>>,
    pages: Vec<StatementPage>,
    /// By the indexes of the segment and of the transaction block.
    pending_entries: BTreeMap<(usize, usize), Vec<PendingEntry>>,
    entry_count: usize,
    /// The footers and account blocks that have been read.
    read_count: usize,
}

impl<'a> PageBuilder<'a> {
    pub fn new(view: &'a AccountView) -> PageBuilder<'a> {
        PageBuilder {
            view,
            segments: BTreeMap::new(),
            pages: Vec::new(),
            pending_entries: BTreeMap::new(),
            entry_count: 0,
            read_count: 0,
        }
    }

    /// Returns whether the last page is incomplete, or the query has reached a limit.
    pub fn is_full(&self) -> bool {
        self.pages.last().is_some_and(|page| page.end < page.statement_end)
            || self.entry_count >= ENTRY_COUNT_MAX
            || self.read_count + self.pending_entries.len() >= BLOCK_COUNT_MAX
    }

    /// Adds the page of `account` from `positions.start`, which ends with the transaction that brings it to `limit` entries.
    pub fn append_page(
        &mut self,
        account: AccountId,
        positions: Range<Position>,
        limit: u32,
    ) -> Result<(), QueryError> {
        let (view, Range { start, end: statement_end }) = (self.view, positions);
        let (first_index, opening_balance) = self.find_opening_balance(account, start)?;
        let mut page = StatementPage {
            epoch: Default::default(),
            is_interim: false,
            start,
            end: start,
            statement_end,
            opening_balance,
            entries: Vec::new(),
        };
        for index in (first_index..=view.get_open_index()).take(PAGE_SEGMENT_COUNT_MAX) {
            let free_count = (limit as usize).saturating_sub(page.entries.len());
            if page.end == statement_end
                || free_count == 0
                || view.get_name(index).first_position > page.end
            {
                break;
            }
            let segment = self.open_segment(index)?;
            self.segments.insert(index, segment.clone());
            let record = segment.read_account(account, &mut self.read_count)?;
            let changes = record.unwrap_or_default().changes;
            let count_below = |end| changes.partition_point(|&(position, _)| position < end);
            let first_change = count_below(page.end);
            let limit_end =
                changes.get(first_change + free_count - 1).map(|(last, _)| Position(last.0 + 1));
            page.end = limit_end
                .into_iter()
                .fold(segment.extent.end_position.min(statement_end), Position::min);
            for &(position, change) in &changes[first_change..count_below(page.end)] {
                for change in split_wrapped_change(change, page.get_closing_balance()) {
                    let (page_index, entry_index) = (self.pages.len(), page.entries.len());
                    let block = (index, segment.find_transaction_block(position));
                    let entry = PendingEntry { position, page_index, entry_index };
                    self.pending_entries.entry(block).or_default().push(entry);
                    page.entries.push(StatementEntry {
                        position,
                        time: None,
                        client_id: ClientId::OPERATOR,
                        transaction_id: Vec::new(),
                        change,
                        balance: page.get_closing_balance().wrapping_add(change.get_amount()),
                    });
                }
            }
        }
        self.entry_count += page.entries.len();
        self.pages.push(page);
        Ok(())
    }

    /// Reads the transactions of all entries. Requires that no `append_page` has failed.
    pub fn finish_pages(mut self) -> Result<Vec<StatementPage>, QueryError> {
        for (&index, segment) in &self.segments {
            let blocks = self.pending_entries.range((index, 0)..(index + 1, 0));
            let entries = Vec::from_iter(blocks.map(|(block, entries)| (block.1, &entries[..])));
            segment.complete_entries(&entries, &mut self.pages)?;
        }
        Ok(self.pages)
    }

    fn open_segment(&mut self, index: usize) -> Result<Rc<SegmentReader<'a>>, QueryError> {
        if let Some(segment) = self.segments.get(&index) {
            return Ok(segment.clone());
        }
        let segment = Rc::new(self.view.open_segment(index)?);
        self.read_count += 1;
        if self.segments.len() < PAGE_SEGMENT_COUNT_MAX {
            self.segments.insert(index, segment.clone());
        }
        Ok(segment)
    }

    /// Returns the segment that holds `position`, and the balance of `account` before that position.
    fn find_opening_balance(
        &mut self,
        account: AccountId,
        position: Position,
    ) -> Result<(usize, i64), QueryError> {
        let count = self.view.count_segments_through(position);
        let mut required_end = Position(position.0 + 1).min(self.view.head.extent.end_position);
        for index in (0..count).rev() {
            let segment = self.open_segment(index)?;
            if segment.extent.end_position < required_end {
                break;
            }
            if let Some(record) = segment.read_account(account, &mut self.read_count)? {
                let end = position.min(segment.extent.end_position);
                return Ok((count - 1, record.compute_balance_before(end)));
            }
            required_end = segment.name.first_position;
        }
        Err(self.view.describe_gap(count, format!("for position={position}")))
    }
}

/// Returns the entries that `change` gives after `balance`. The interest of a funding account can exceed the range of
/// an amount, and is stored modulo 2^64. It then becomes two entries, with the balance 0 between them.
fn split_wrapped_change(change: Change, balance: i64) -> impl Iterator<Item = Change> {
    let (first, second) = match change {
        Change::Interest { amount } if balance.checked_add(amount).is_none() => (
            Change::Interest { amount: -balance },
            Some(Change::Interest { amount: balance.wrapping_add(amount) }),
        ),
        _ => (change, None),
    };
    std::iter::once(first).chain(second)
}
