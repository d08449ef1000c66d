//! Reads the union of several runs in key order.
//!
//! It advances by *windows*: all records up to the largest key through which every run is buffered.
//! Sorting a window in linear time is cheaper than a heap operation per record.

use lanecast_protocol::{IdKey, IdRecord};

use super::error::Result;
use super::page::PageReader;
use super::record::{KeyedRecord, decode_record};
use super::run::Run;
use super::sort::RecordSorter;

/// The records buffered per run. A window of 16 runs fits in the L2 cache.
const BUFFERED_RECORD_COUNT_MIN: usize = 256;

/// An iterator over records in key order, which ends after its first error. It keeps its files
/// open, so later flushes and merges do not affect it.
pub struct IdScan {
    /// The runs that have records after the window.
    cursors: Vec<Cursor>,
    window: RecordSorter,
    /// The index in `window` of the next record.
    next_index: usize,
}

struct Cursor {
    pages: PageReader,
    /// The next records of the run.
    records: Vec<KeyedRecord>,
    /// The number of `records` that are in the window.
    window_count: usize,
}

impl Cursor {
    /// Drops the records of the window, and buffers more.
    fn refill_records(&mut self) -> Result<()> {
        self.records.drain(..std::mem::take(&mut self.window_count));
        while self.records.len() < BUFFERED_RECORD_COUNT_MIN
            && let Some(payload) = self.pages.read_payload()?
        {
            self.records.extend(payload.as_chunks().0.iter().map(decode_record));
        }
        if !self.records.is_sorted_by_key(|&(key, _)| key) {
            return Err(self.pages.build_corruption_error("keys do not ascend".to_owned()));
        }
        Ok(())
    }
}

impl IdScan {
    pub(super) fn new(runs: &[Run]) -> Result<IdScan> {
        IdScan::start_near(runs, IdKey(0))
    }

    /// Returns a scan of all records from `first_key` on, and about a page per run before it.
    pub(super) fn start_near(runs: &[Run], first_key: IdKey) -> Result<IdScan> {
        let open_cursor = |run: &Run| Cursor {
            pages: run.scan_record_pages(first_key),
            records: Vec::new(),
            window_count: 0,
        };
        let cursors = runs.iter().map(open_cursor).collect();
        let mut scan = IdScan { cursors, window: RecordSorter::default(), next_index: 0 };
        scan.advance_window()?;
        Ok(scan)
    }

    /// Sorts the next window, if any run has records left.
    fn advance_window(&mut self) -> Result<()> {
        self.cursors.iter_mut().try_for_each(Cursor::refill_records)?;
        self.cursors.retain(|cursor| !cursor.records.is_empty());
        let first_keys = self.cursors.iter().filter_map(|cursor| Some(cursor.records.first()?.0));
        let last_keys = self.cursors.iter().filter_map(|cursor| Some(cursor.records.last()?.0));
        let Some((first_key, last_key)) = first_keys.min().zip(last_keys.min()) else {
            return Ok(());
        };
        let mut record_count = 0;
        for cursor in &mut self.cursors {
            cursor.window_count = cursor.records.partition_point(|&(key, _)| key <= last_key);
            record_count += cursor.window_count;
        }
        let records = self.cursors.iter().flat_map(|cursor| &cursor.records[..cursor.window_count]);
        self.window.sort_records(records.copied(), record_count, first_key..=last_key);
        self.next_index = 0;
        Ok(())
    }
}

impl Iterator for IdScan {
    type Item = Result<(IdKey, IdRecord)>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.next_index == self.window.get_records().len()
            && let Err(error) = self.advance_window()
        {
            self.cursors.clear();
            return Some(Err(error));
        }
        let record = *self.window.get_records().get(self.next_index)?;
        self.next_index += 1;
        Some(Ok(record))
    }
}
