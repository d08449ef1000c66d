//! Reads one page of a statement.
//!
//! Segments are numbered as in the catalog, and the open one is the last. A page never spans a gap,
//! and no balance is derived across one.

use std::cell::Cell;
use std::io;
use std::sync::Arc;

use lanecast_ledger::{AccountId, Change, StatementEntry, StatementPage, StatementQuery};
use lanecast_protocol::{CommitTime, Position, QueryError};

use crate::catalog::{Catalog, is_damage};
use crate::coverage::{SegmentName, StoredSegment, list_nested_file_ids};
use crate::format::{
    AccountRecord, Extent, SegmentFile, TransactionKey, TransactionRecord, build_error,
    decode_transactions,
};
use crate::open_segment::SegmentHead;

/// A page ends after this many segments, even without entries.
const PAGE_SEGMENT_COUNT_MAX: usize = 256;

/// The stored segments, and what the open one has of one account.
pub(crate) struct AccountView {
    catalog: Arc<Catalog>,
    segments: Arc<Vec<StoredSegment>>,
    head: SegmentHead,
    record: AccountRecord,
    /// The `file_id` of the segment that the last read has found damaged or removed.
    unreadable_file_id: Cell<Option<u64>>,
}

struct Segment<'a> {
    view: &'a AccountView,
    index: usize,
    name: SegmentName,
    /// It ends at the start of the next segment if that is lower than its own end.
    extent: Extent,
    block_keys: Vec<TransactionKey>,
    /// Absent for the open segment.
    file: Option<SegmentFile>,
}

impl Segment<'_> {
    fn read_account(&self, account: AccountId) -> Result<Option<AccountRecord>, QueryError> {
        let Some(file) = &self.file else { return Ok(Some(self.view.record.clone())) };
        let record = file
            .read_account(account)
            .map_err(|error| self.view.handle_read_error(self.index, &error))?;
        // An account that a full segment lacks is opened later.
        Ok(record.or_else(|| self.name.is_full.then(AccountRecord::default)))
    }

    fn read_transactions<T>(
        &self,
        block_index: usize,
        last_position: Position,
        visit: impl FnOnce(&[TransactionRecord<'_>]) -> io::Result<T>,
    ) -> Result<T, QueryError> {
        let block = match &self.file {
            Some(file) => file.read_transaction_block(block_index),
            None => Ok(self
                .view
                .head
                .iter_blocks()
                .nth(block_index)
                .expect("it has a key")
                .read_bytes()
                .to_vec()),
        };
        block
            .and_then(|block| {
                visit(&decode_transactions(self.block_keys[block_index], last_position, &block)?)
            })
            .map_err(|error| self.view.handle_read_error(self.index, &error))
    }

    /// Appends the entries of `changes`, which follow the last one of `page`.
    fn append_entries(
        &self,
        changes: &[(Position, Change)],
        page: &mut StatementPage,
    ) -> Result<(), QueryError> {
        let find_block =
            |position| self.block_keys.partition_point(|key| key.0 <= position).saturating_sub(1);
        let groups =
            || changes.chunk_by(|first, second| find_block(first.0) == find_block(second.0));
        if let Some(file) = &self.file {
            groups().for_each(|changes| file.prefetch_transaction_block(find_block(changes[0].0)));
        }
        for changes in groups() {
            self.read_transactions(
                find_block(changes[0].0),
                changes[changes.len() - 1].0,
                |records| {
                    for &(position, change) in changes {
                        let index =
                            records.binary_search_by_key(&position, |record| record.position);
                        let index =
                            index.map_err(|_| build_error("an entry has no transaction"))?;
                        let TransactionRecord { time, client_id, id, .. } = records[index];
                        let balance = page.get_closing_balance().wrapping_add(change.get_amount());
                        let transaction_id = id.to_vec();
                        page.entries.push(StatementEntry {
                            position,
                            time,
                            client_id,
                            transaction_id,
                            change,
                            balance,
                        });
                    }
                    Ok(())
                },
            )?;
        }
        Ok(())
    }

    /// Returns the position after the last posted transaction before `time`, or else the first one.
    fn find_end_before(&self, time: CommitTime) -> Result<Position, QueryError> {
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

impl AccountView {
    pub fn new(catalog: Arc<Catalog>, head: SegmentHead, record: AccountRecord) -> AccountView {
        AccountView {
            catalog,
            segments: Arc::default(),
            head,
            record,
            unreadable_file_id: Cell::new(None),
        }
    }

    pub fn read_page(&mut self, query: &StatementQuery) -> Result<StatementPage, QueryError> {
        self.read_page_excluding(query, Vec::new()).or_else(|error| {
            let nested_file_ids = list_nested_file_ids(&self.segments);
            if nested_file_ids.is_empty() {
                return Err(error);
            }
            self.read_page_excluding(query, nested_file_ids).or(Err(error))
        })
    }

    /// A segment of which `query` needs a damaged part is excluded too.
    fn read_page_excluding(
        &mut self,
        query: &StatementQuery,
        mut excluded_file_ids: Vec<u64>,
    ) -> Result<StatementPage, QueryError> {
        loop {
            self.segments = self.catalog.list_segments();
            if !excluded_file_ids.is_empty() {
                Arc::make_mut(&mut self.segments)
                    .retain(|segment| !excluded_file_ids.contains(&segment.file_id));
            }
            let outcome = self.read_listed_segments(query);
            match (outcome, self.unreadable_file_id.take()) {
                (_, Some(file_id)) => excluded_file_ids.push(file_id),
                (Err(QueryError::HistoryUnavailable { earliest_position, .. }), None)
                    if self.catalog.is_backfill_pending(earliest_position, &self.segments) =>
                {
                    return Err(QueryError::Unavailable(format!(
                        "the replica is rebuilding its statements before position={earliest_position}"
                    )));
                }
                (outcome, None) => return outcome,
            }
        }
    }

    fn handle_read_error(&self, index: usize, error: &io::Error) -> QueryError {
        if let Some(segment) = self.segments[..self.get_open_index()].get(index) {
            self.catalog.record_read_error(segment, error);
            self.unreadable_file_id.set(is_damage(error).then_some(segment.file_id));
        }
        let name = self.get_name(index).format_name();
        QueryError::Unavailable(format!("cannot read the statements in {name}: {error}"))
    }

    fn read_listed_segments(&self, query: &StatementQuery) -> Result<StatementPage, QueryError> {
        let find_position = |time: Option<_>| time.map(|time| self.find_position(time)).transpose();
        let start = match find_position(query.since) {
            Err(QueryError::HistoryUnavailable { earliest_position, .. })
                if query.from >= Some(earliest_position) =>
            {
                None
            }
            position => position?,
        };
        let start = query.from.max(start).unwrap_or_default();
        let ends = [query.to.map(|to| Position(to.0 + 1)), find_position(query.until)?];
        let statement_end =
            ends.into_iter().flatten().fold(self.head.extent.end_position, Position::min);
        let start = start.min(statement_end);
        let (first_index, opening_balance) = self.find_opening_balance(query.account, start)?;
        let mut page = StatementPage {
            epoch: Default::default(),
            start,
            end: start,
            statement_end,
            opening_balance,
            entries: Vec::new(),
        };
        for index in (first_index..=self.get_open_index()).take(PAGE_SEGMENT_COUNT_MAX) {
            let free_count = (query.limit as usize).saturating_sub(page.entries.len());
            if page.end == statement_end
                || free_count == 0
                || self.get_name(index).first_position > page.end
            {
                break;
            }
            let segment = self.open_segment(index)?;
            let changes = segment.read_account(query.account)?.unwrap_or_default().changes;
            let count_below = |end| changes.partition_point(|&(position, _)| position < end);
            let first_change = count_below(page.end);
            let limit_end =
                changes.get(first_change + free_count - 1).map(|(last, _)| Position(last.0 + 1));
            page.end = limit_end
                .into_iter()
                .fold(segment.extent.end_position.min(statement_end), Position::min);
            segment.append_entries(&changes[first_change..count_below(page.end)], &mut page)?;
        }
        Ok(page)
    }

    /// A stored copy of the open segment does not count.
    /// Refuses a `page` that a restart would lose, so that `node remove` does not count it as a copy.
    pub fn check_durability(&self, page: StatementPage) -> Result<StatementPage, QueryError> {
        match self.catalog.get_unstored_start().filter(|&start| start < page.end) {
            Some(start) => Err(QueryError::Unavailable(format!(
                "the replica cannot store the statements from position={start}"
            ))),
            None => Ok(page),
        }
    }

    fn get_open_index(&self) -> usize {
        let first_position = self.head.name.first_position;
        self.segments.partition_point(|segment| segment.name.first_position < first_position)
    }

    fn get_name(&self, index: usize) -> SegmentName {
        if index < self.get_open_index() { self.segments[index].name } else { self.head.name }
    }

    fn open_segment(&self, index: usize) -> Result<Segment<'_>, QueryError> {
        let (view, name) = (self, self.get_name(index));
        if index == self.get_open_index() {
            let block_keys = self.head.iter_blocks().map(|block| block.key).collect();
            return Ok(Segment {
                view,
                index,
                name,
                extent: self.head.extent,
                block_keys,
                file: None,
            });
        }
        let file = self
            .catalog
            .open_segment(name)
            .map_err(|error| self.handle_read_error(index, &error))?;
        let mut extent = file.footer.extent;
        extent.end_position = extent.end_position.min(self.get_name(index + 1).first_position);
        let block_keys = file.footer.transaction_blocks.iter().map(|block| block.key).collect();
        Ok(Segment { view, index, name, extent, block_keys, file: Some(file) })
    }

    /// Describes that this replica can serve statements only from the first full segment at or after `index`.
    fn describe_gap(&self, index: usize, subject: String) -> QueryError {
        let mut names = (index..self.get_open_index()).map(|index| self.get_name(index));
        let earliest_position =
            names.find(|name| name.is_full).unwrap_or(self.head.name).first_position;
        let message = format!(
            "the replica has no statements {subject}: they were removed, skipped or damaged, and cannot be rebuilt"
        );
        QueryError::HistoryUnavailable { earliest_position, message }
    }

    /// Returns the segment that holds `position`, and the balance of `account` before that position.
    fn find_opening_balance(
        &self,
        account: AccountId,
        position: Position,
    ) -> Result<(usize, i64), QueryError> {
        let stored = &self.segments[..self.get_open_index()];
        let count = stored.partition_point(|segment| segment.name.first_position <= position)
            + usize::from(self.head.name.first_position <= position);
        let mut required_end = Position(position.0 + 1).min(self.head.extent.end_position);
        for index in (0..count).rev() {
            let segment = self.open_segment(index)?;
            if segment.extent.end_position < required_end {
                break;
            }
            if let Some(record) = segment.read_account(account)? {
                let end = position.min(segment.extent.end_position);
                return Ok((count - 1, record.compute_balance_before(end)));
            }
            required_end = segment.name.first_position;
        }
        Err(self.describe_gap(count, format!("for position={position}")))
    }

    /// Returns a position that divides the posted transactions before `time` from the others.
    fn find_position(&self, time: CommitTime) -> Result<Position, QueryError> {
        // Counts the segments that start before `time`.
        let (mut count, mut count_max) =
            (0, self.get_open_index() + usize::from(!self.head.is_empty()));
        while count < count_max {
            let middle = count.midpoint(count_max);
            match self.open_segment(middle)?.extent.first_time < Some(time) {
                true => count = middle + 1,
                false => count_max = middle,
            }
        }
        let segment = count.checked_sub(1).map(|index| self.open_segment(index)).transpose()?;
        let extent = segment.as_ref().map_or(Extent::default(), |segment| segment.extent);
        let has_gap = count <= self.get_open_index()
            && extent.end_position < self.get_name(count).first_position;
        if has_gap && extent.last_time < Some(time) {
            return Err(self.describe_gap(count, format!("for the time {time}")));
        }
        segment.map_or(Ok(Position(0)), |segment| segment.find_end_before(time))
    }
}
