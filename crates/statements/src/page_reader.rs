//! Answers a statement query from the segments that are intact.
//!
//! Segments are numbered as in the catalog, and the open one is the last. A page never spans a gap,
//! and no balance is derived across one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use lanecast_ledger::{
    AccountId, PAGE_ROW_COUNT_MAX, StatementBatchQuery, StatementPage, StatementQuery,
};
use lanecast_protocol::limits::QUERY_RESPONSE_BYTES_MAX;
use lanecast_protocol::{CommitTime, Position, QueryError};

use crate::catalog::{Catalog, is_damage};
use crate::coverage::{SegmentName, StoredSegment, list_nested_file_ids};
use crate::format::{AccountRecord, Extent};
use crate::open_segment::SegmentHead;
use crate::page_builder::{PageBuilder, PageLimits};
use crate::page_workers::ReadMeter;
use crate::segment_reader::SegmentReader;

const SINGLE_SEGMENT_COUNT_MAX: usize = 256;
/// An incomplete page ends the answer, so the accounts of a batch share their reads only within this many segments.
const BATCH_SEGMENT_COUNT_MAX: usize = 4096;

type ReadPages<'a> = dyn Fn(&AccountView) -> Result<Vec<StatementPage>, QueryError> + 'a;

/// The stored segments, and what the open one has of the accounts of one query.
pub(crate) struct AccountView {
    catalog: Arc<Catalog>,
    segments: Arc<Vec<StoredSegment>>,
    pub head: SegmentHead,
    pub open_records: BTreeMap<AccountId, AccountRecord>,
    /// The `file_id` of the segment that the last read has found damaged or removed.
    unreadable_file_id: Cell<Option<u64>>,
}

/// Either kind of statement query.
pub(crate) enum PageQuery {
    Single {
        query: StatementQuery,
        /// Whether the client knows only the entries of rule version 1.
        is_first_version: bool,
    },
    Batch(StatementBatchQuery),
}

impl PageQuery {
    /// Returns `None` if `request` is no statement query.
    pub fn decode(request: &[u8]) -> Option<Result<PageQuery, QueryError>> {
        let is_first_version = StatementQuery::is_first_version(request);
        Some(match StatementQuery::decode(request) {
            Some(query) => query.map(|query| PageQuery::Single { query, is_first_version }),
            None => StatementBatchQuery::decode(request)?.map(PageQuery::Batch),
        })
    }

    pub fn get_accounts(&self) -> &[AccountId] {
        match self {
            PageQuery::Single { query, .. } => std::slice::from_ref(&query.account),
            PageQuery::Batch(query) => &query.accounts,
        }
    }
}

impl AccountView {
    pub fn new(
        catalog: Arc<Catalog>,
        head: SegmentHead,
        open_records: BTreeMap<AccountId, AccountRecord>,
    ) -> AccountView {
        AccountView {
            catalog,
            segments: Arc::default(),
            head,
            open_records,
            unreadable_file_id: Cell::new(None),
        }
    }

    /// Returns the encoded answer, which has only positions below `end_position`.
    pub fn answer_query(
        &mut self,
        query: &PageQuery,
        end_position: Position,
        meter: &ReadMeter<'_>,
    ) -> Result<Vec<u8>, QueryError> {
        meter.record_work(0)?;
        match query {
            PageQuery::Single { query, is_first_version } => {
                let read_page =
                    |view: &AccountView| view.read_single_page(query, end_position, meter);
                let mut page = self.read_pages(&read_page)?.remove(0);
                if *is_first_version {
                    page.convert_to_first_version();
                }
                Ok(page.encode())
            }
            PageQuery::Batch(query) => {
                // The first account may need none of the blocks or positions that have failed.
                let mut read_accounts =
                    |count| self.read_pages(&|view| view.read_batch(query, count, meter));
                let pages = read_accounts(query.accounts.len()).or_else(|_| read_accounts(1))?;
                Ok(StatementBatchQuery::encode_first_pages(&pages, QUERY_RESPONSE_BYTES_MAX))
            }
        }
    }

    fn read_pages(&mut self, read: &ReadPages<'_>) -> Result<Vec<StatementPage>, QueryError> {
        let pages = self.read_pages_excluding(read, Vec::new()).or_else(|error| {
            let nested_file_ids = list_nested_file_ids(&self.segments);
            if nested_file_ids.is_empty() {
                return Err(error);
            }
            self.read_pages_excluding(read, nested_file_ids).or(Err(error))
        })?;
        pages.iter().try_for_each(|page| self.check_durability(page))?;
        Ok(pages)
    }

    /// A segment of which `read` needs a damaged part is excluded too.
    fn read_pages_excluding(
        &mut self,
        read: &ReadPages<'_>,
        mut excluded_file_ids: Vec<u64>,
    ) -> Result<Vec<StatementPage>, QueryError> {
        loop {
            self.segments = self.catalog.list_segments();
            if !excluded_file_ids.is_empty() {
                Arc::make_mut(&mut self.segments)
                    .retain(|segment| !excluded_file_ids.contains(&segment.file_id));
            }
            let outcome = read(self);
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

    pub fn handle_read_error(&self, index: usize, error: &io::Error) -> QueryError {
        if let Some(segment) = self.segments[..self.get_open_index()].get(index) {
            self.catalog.record_read_error(segment, error);
            self.unreadable_file_id.set(is_damage(error).then_some(segment.file_id));
        }
        let name = self.get_name(index).format_name();
        QueryError::Unavailable(format!("cannot read the statements in {name}: {error}"))
    }

    fn read_single_page(
        &self,
        query: &StatementQuery,
        end_position: Position,
        meter: &ReadMeter<'_>,
    ) -> Result<Vec<StatementPage>, QueryError> {
        let find_position =
            |time: Option<_>| time.map(|time| self.find_position(time, end_position)).transpose();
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
        let statement_end = ends.into_iter().flatten().fold(end_position, Position::min);
        let start = start.min(statement_end);
        let limits = PageLimits {
            entry_count: query.limit as usize,
            segment_count: SINGLE_SEGMENT_COUNT_MAX,
        };
        let mut builder = PageBuilder::new(self, meter, limits);
        builder.append_pages(&[query.account], start..statement_end)?;
        builder.finish_pages()
    }

    /// Reads the pages of at most the first `account_count` accounts.
    fn read_batch(
        &self,
        query: &StatementBatchQuery,
        account_count: usize,
        meter: &ReadMeter<'_>,
    ) -> Result<Vec<StatementPage>, QueryError> {
        let limits = PageLimits {
            entry_count: PAGE_ROW_COUNT_MAX as usize,
            segment_count: BATCH_SEGMENT_COUNT_MAX,
        };
        let mut builder = PageBuilder::new(self, meter, limits);
        let continued_count = usize::from(query.first_start > query.positions.start);
        let (continued, others) = query.accounts[..account_count].split_at(continued_count);
        builder.append_pages(continued, query.get_positions(0))?;
        builder.append_pages(others, query.positions.clone())?;
        builder.finish_pages()
    }

    /// A stored copy of the open segment does not count.
    /// Refuses a `page` that a restart would lose, so that `node remove` does not count it as a copy.
    fn check_durability(&self, page: &StatementPage) -> Result<(), QueryError> {
        match self.catalog.get_unstored_start().filter(|&start| start < page.end) {
            Some(start) => Err(QueryError::Unavailable(format!(
                "the replica cannot store the statements from position={start}"
            ))),
            None => Ok(()),
        }
    }

    pub fn get_open_index(&self) -> usize {
        let first_position = self.head.name.first_position;
        self.segments.partition_point(|segment| segment.name.first_position < first_position)
    }

    pub fn get_name(&self, index: usize) -> SegmentName {
        if index < self.get_open_index() { self.segments[index].name } else { self.head.name }
    }

    pub fn open_segment(&self, index: usize) -> Result<SegmentReader<'_>, QueryError> {
        let name = self.get_name(index);
        let build_reader = |extent, block_keys, file| SegmentReader {
            view: self,
            index,
            name,
            extent,
            block_keys,
            file,
            account_cursor: Default::default(),
        };
        if index == self.get_open_index() {
            let block_keys = self.head.iter_blocks().map(|block| block.key).collect();
            return Ok(build_reader(self.head.extent, block_keys, None));
        }
        let file = self
            .catalog
            .open_segment(name)
            .map_err(|error| self.handle_read_error(index, &error))?;
        let mut extent = file.footer.extent;
        extent.end_position = extent.end_position.min(self.get_name(index + 1).first_position);
        let block_keys = file.footer.transaction_blocks.iter().map(|block| block.key).collect();
        Ok(build_reader(extent, block_keys, Some(file)))
    }

    /// Describes that this replica can serve statements only from the first full segment at or after `index`.
    pub fn describe_gap(&self, index: usize, subject: String) -> QueryError {
        let mut names = (index..self.get_open_index()).map(|index| self.get_name(index));
        let earliest_position =
            names.find(|name| name.is_full).unwrap_or(self.head.name).first_position;
        let message = format!(
            "the replica has no statements {subject}: they were removed, skipped or damaged, and cannot be rebuilt"
        );
        QueryError::HistoryUnavailable { earliest_position, message }
    }

    /// Returns the number of segments that start at or before `position`.
    pub fn count_segments_through(&self, position: Position) -> usize {
        let stored = &self.segments[..self.get_open_index()];
        stored.partition_point(|segment| segment.name.first_position <= position)
            + usize::from(self.head.name.first_position <= position)
    }

    /// Returns a position that divides the posted transactions before `time` from the others. The positions from
    /// `end` on do not affect it.
    fn find_position(&self, time: CommitTime, end: Position) -> Result<Position, QueryError> {
        // Counts the segments that start before `time`.
        let last_position = end.0.checked_sub(1).map(Position);
        let (mut count, mut count_max) =
            (0, last_position.map_or(0, |last| self.count_segments_through(last)));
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
            && extent.end_position < self.get_name(count).first_position.min(end);
        if has_gap && extent.last_time < Some(time) {
            return Err(self.describe_gap(count, format!("for the time {time}")));
        }
        segment.map_or(Ok(Position(0)), |segment| segment.find_end_before(time, end))
    }
}
