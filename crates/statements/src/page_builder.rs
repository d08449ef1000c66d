//! Builds the pages of one query, so that they share each footer and block that they read.
//!
//! Each segment is searched once for all accounts. The transactions of the entries follow, block by block.
//! Whenever the first pages reach a limit of the query, the later ones are dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use lanecast_ledger::{AccountId, Change, StatementEntry, StatementPage};
use lanecast_protocol::{ClientId, Position, QueryError};

use crate::format::{AccountRecord, BLOCK_BYTES, Selection};
use crate::page_reader::AccountView;
use crate::page_workers::ReadMeter;
use crate::segment_reader::SegmentReader;

/// A query gets no further page once it has this many entries, or has cost this much. While many clients
/// wait, both are lower.
const ENTRY_COUNT_MAX: usize = 1 << 16;
const COST_BYTES_MAX: usize = 64 << 20;
/// What the search for one account in one segment costs besides the bytes that it reads and decodes.
const SEARCH_COST_BYTES: usize = 32;
/// This many segments of a query stay open. Later ones are opened again for each use.
const OPEN_SEGMENT_COUNT_MAX: usize = 128;

/// When a page ends although its statement continues.
#[derive(Clone, Copy)]
pub(crate) struct PageLimits {
    /// It ends with the transaction that brings it to this many entries.
    pub entry_count: usize,
    /// It ends after this many segments, even without entries.
    pub segment_count: usize,
}

struct PendingPage {
    account: AccountId,
    /// Its entries lack their transactions.
    page: StatementPage,
    /// The account blocks that were read and decoded for this page.
    search_bytes: usize,
    /// The transaction blocks that this page needs, and no earlier one.
    transaction_bytes: usize,
}

/// The sums of the first pages.
#[derive(Default)]
struct PageTotals {
    entry_count: usize,
    cost_bytes: usize,
}

pub(crate) struct PageBuilder<'a> {
    view: &'a AccountView,
    meter: &'a ReadMeter<'a>,
    limits: PageLimits,
    /// By index.
    open_segments: BTreeMap<usize, Rc<SegmentReader<'a>>>,
    pages: Vec<PendingPage>,
    /// For each segment's index, the indexes of each page that has entries there, and of those entries.
    entry_ranges: BTreeMap<usize, Vec<(usize, Range<usize>)>>,
    footer_bytes: usize,
}

impl<'a> PageBuilder<'a> {
    pub fn new(view: &'a AccountView, meter: &'a ReadMeter<'a>, limits: PageLimits) -> Self {
        PageBuilder {
            view,
            meter,
            limits,
            open_segments: BTreeMap::new(),
            pages: Vec::new(),
            entry_ranges: BTreeMap::new(),
            footer_bytes: 0,
        }
    }

    /// Adds a page from `positions.start` for each of the first `accounts`. It adds none if an earlier page is
    /// incomplete or the query has reached a limit, and otherwise at least one.
    pub fn append_pages(
        &mut self,
        accounts: &[AccountId],
        positions: Range<Position>,
    ) -> Result<(), QueryError> {
        let (view, first_page) = (self.view, self.pages.len());
        let Range { start, end: statement_end } = positions;
        if accounts.is_empty()
            || self.pages.last().is_some_and(|last| last.page.end < last.page.statement_end)
        {
            return Ok(());
        }
        self.pages.extend(accounts.iter().map(|&account| PendingPage {
            account,
            page: StatementPage {
                epoch: Default::default(),
                is_interim: false,
                start,
                end: start,
                statement_end,
                opening_balance: 0,
                entries: Vec::new(),
            },
            search_bytes: 0,
            transaction_bytes: 0,
        }));
        let first_index = self.find_opening_balances(first_page, start)?;
        let mut end = start;
        for index in (first_index..=view.get_open_index()).take(self.limits.segment_count) {
            if end == statement_end
                || self.pages.get(first_page).is_none_or(|first| first.page.end < end)
                || view.get_name(index).first_position > end
            {
                break;
            }
            let segment = self.open_segment(index)?;
            let segment_end = segment.extent.end_position.min(statement_end);
            let mut blocks = BTreeSet::new();
            self.visit_pages(first_page, |builder, page_index| {
                // Only the last page may be incomplete.
                Ok(builder.pages[page_index].page.end == end
                    && builder.extend_page(page_index, &segment, segment_end, &mut blocks)?)
            })?;
            end = segment_end;
        }
        let complete = self.pages.iter().take_while(|other| other.page.end == statement_end);
        self.pages.truncate(complete.count() + 1);
        Ok(())
    }

    /// Reads the transactions of all entries. Requires that no `append_pages` has failed.
    pub fn finish_pages(mut self) -> Result<Vec<StatementPage>, QueryError> {
        let mut pages = Vec::from_iter(self.pages.drain(..).map(|pending| pending.page));
        for (index, ranges) in std::mem::take(&mut self.entry_ranges) {
            let (mut entries, mut rest) = (Vec::new(), pages.iter_mut().enumerate());
            for (page_index, range) in ranges {
                if let Some((_, page)) = rest.find(|&(other, _)| other == page_index) {
                    entries.extend(&mut page.entries[range]);
                }
            }
            if !entries.is_empty() {
                self.open_segment(index)?.complete_entries(&mut entries, self.meter)?;
            }
        }
        Ok(pages)
    }

    /// Calls `visit_page` with the index of each page from `first_page` on. Drops the pages after the first one for
    /// which it returns `false`, or with which the query reaches a limit.
    fn visit_pages(
        &mut self,
        first_page: usize,
        mut visit_page: impl FnMut(&mut Self, usize) -> Result<bool, QueryError>,
    ) -> Result<(), QueryError> {
        let mut totals = PageTotals::default();
        for page_index in 0..self.pages.len() {
            let may_continue = page_index < first_page || visit_page(self, page_index)?;
            let PendingPage { page, search_bytes, transaction_bytes, .. } = &self.pages[page_index];
            totals.entry_count += page.entries.len();
            totals.cost_bytes += transaction_bytes + if page_index > 0 { *search_bytes } else { 0 };
            if !may_continue
                || totals.entry_count >= ENTRY_COUNT_MAX / self.meter.limit_divisor
                || totals.cost_bytes >= self.compute_cost_limit()
            {
                self.pages.truncate(page_index + 1);
                break;
            }
        }
        Ok(())
    }

    /// Every query of this range pays for the footers and for the search of its first account. The limit is
    /// at least that cost, so that a lower limit never spends most of the time on repeating it.
    fn compute_cost_limit(&self) -> usize {
        let fixed_bytes = self.footer_bytes + self.pages[0].search_bytes;
        fixed_bytes.max(COST_BYTES_MAX / self.meter.limit_divisor)
    }

    /// Adds the entries of `segment` below `end` to a page, within its limits. Returns whether the page has
    /// reached `end`, and may continue. `blocks` are the transaction blocks that earlier pages need.
    fn extend_page(
        &mut self,
        page_index: usize,
        segment: &SegmentReader<'_>,
        end: Position,
        blocks: &mut BTreeSet<usize>,
    ) -> Result<bool, QueryError> {
        let (cost_limit, entry_limit) = (self.compute_cost_limit(), self.limits.entry_count);
        let is_full = |pending: &PendingPage| {
            pending.page.entries.len() >= entry_limit || pending.transaction_bytes >= cost_limit
        };
        let pending = &self.pages[page_index];
        if is_full(pending) {
            return Ok(false);
        }
        let first_entry = pending.page.entries.len();
        let selection =
            Selection { positions: pending.page.end..end, entry_count: entry_limit - first_entry };
        let record = self.read_account(page_index, segment, &selection)?;
        let pending = &mut self.pages[page_index];
        pending.page.end = end;
        for changes in record.unwrap_or_default().changes.chunk_by(|one, other| one.0 == other.0) {
            let (position, page) = (changes[0].0, &mut pending.page);
            if blocks.insert(segment.find_transaction_block(position)) {
                pending.transaction_bytes += BLOCK_BYTES;
            }
            for &(_, change) in changes {
                for change in split_wrapped_change(change, page.get_closing_balance()) {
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
            if is_full(pending) {
                pending.page.end = Position(position.0 + 1);
                break;
            }
        }
        let entry_range = first_entry..pending.page.entries.len();
        if !entry_range.is_empty() {
            self.entry_ranges.entry(segment.index).or_default().push((page_index, entry_range));
        }
        Ok(pending.page.end == end)
    }

    fn read_account(
        &mut self,
        page_index: usize,
        segment: &SegmentReader<'_>,
        selection: &Selection,
    ) -> Result<Option<AccountRecord>, QueryError> {
        let (pending, mut cost_bytes) = (&mut self.pages[page_index], SEARCH_COST_BYTES);
        let record = segment.read_account(pending.account, selection, &mut cost_bytes)?;
        pending.search_bytes += cost_bytes;
        self.meter.record_work(cost_bytes).map(|()| record)
    }

    fn open_segment(&mut self, index: usize) -> Result<Rc<SegmentReader<'a>>, QueryError> {
        if let Some(segment) = self.open_segments.get(&index) {
            return Ok(segment.clone());
        }
        let segment = Rc::new(self.view.open_segment(index)?);
        let footer_bytes = segment.file.as_ref().map_or(0, |file| file.footer_bytes);
        self.footer_bytes += footer_bytes.max(BLOCK_BYTES);
        self.meter.record_work(footer_bytes.max(BLOCK_BYTES))?;
        if self.open_segments.len() < OPEN_SEGMENT_COUNT_MAX {
            self.open_segments.insert(index, segment.clone());
        }
        Ok(segment)
    }

    /// Gives each page from `first_page` on its balance before `position`. Returns the index of the segment that
    /// holds that position.
    fn find_opening_balances(
        &mut self,
        first_page: usize,
        position: Position,
    ) -> Result<usize, QueryError> {
        let count = self.view.count_segments_through(position);
        let mut required_end = Position(position.0 + 1).min(self.view.head.extent.end_position);
        let mut has_balance = Vec::from_iter((0..self.pages.len()).map(|index| index < first_page));
        for index in (0..count).rev() {
            let segment = self.open_segment(index)?;
            if segment.extent.end_position < required_end {
                break;
            }
            let end = position.min(segment.extent.end_position);
            let selection = Selection { positions: end..end, entry_count: 0 };
            self.visit_pages(first_page, |builder, page_index| {
                if !has_balance[page_index]
                    && let Some(record) = builder.read_account(page_index, &segment, &selection)?
                {
                    builder.pages[page_index].page.opening_balance = record.opening_balance;
                    has_balance[page_index] = true;
                }
                Ok(true)
            })?;
            if !has_balance[..self.pages.len()].contains(&false) {
                return Ok(count - 1);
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
