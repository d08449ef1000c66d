//! A run: an immutable set of one lane's records, sorted by key.
//!
//! A run is a range of pages in a file: its filter, then its records. Keys are uniform, so a key's
//! *home page* is computed from the key and needs no index in memory. A record is stored in its
//! home page or, if that is full, in the next page with space. Keys that are not uniform only make
//! lookups slower.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lanecast_protocol::{IdHour, IdKey, IdRecord, Position};
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::filter::{Filter, FilterShape, FilterWriter};
use super::hours::HourSet;
use super::page::{PAGE_BYTES, PAYLOAD_BYTES_MAX, PageFile, PageReader, PageWriter, get_payload};
use super::purge::HourSample;
use super::record::{KeyedRecord, RECORD_BYTES, compute_bucket, decode_record, encode_record};

pub(super) const PAGE_RECORD_COUNT_MAX: usize = PAYLOAD_BYTES_MAX / RECORD_BYTES;
/// Leaves enough slack below `PAGE_RECORD_COUNT_MAX` that few records miss their home page.
const PAGE_RECORD_COUNT_MEAN: u64 = 120;

/// What the manifest stores about a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RunDescriptor {
    pub file_number: u64,
    pub first_page_index: u64,
    pub end_page_index: u64,
    /// At least 1.
    pub record_count: u64,
    /// Seeds the page checksums.
    pub digest: u64,
    /// 0 for the output of a flush, whose file holds runs of several lanes. Merge outputs have
    /// their own file, and a level that rises with their size.
    pub level: u32,
    /// Above the position of each record.
    pub end_position: Position,
    /// The run is due for a purge once this hour has expired.
    pub purge_hour: Option<IdHour>,
}

impl RunDescriptor {
    /// Returns whether the run's filter and home pages fit in its range, and that range in a file
    /// of `file_page_count` pages. This bounds all that is computed or allocated from the fields.
    pub fn is_valid(&self, file_page_count: u64) -> bool {
        self.first_page_index < self.end_page_index
            && self.end_page_index <= file_page_count
            && (1..=file_page_count).contains(&self.get_home_page_count())
            && self.get_first_record_page_index() + self.get_home_page_count()
                <= self.end_page_index
    }

    fn get_first_record_page_index(&self) -> u64 {
        self.first_page_index + FilterShape::new(self.record_count).get_page_count()
    }

    pub fn get_home_page_count(&self) -> u64 {
        self.record_count.div_ceil(PAGE_RECORD_COUNT_MEAN)
    }

    pub fn compute_home_page_index(&self, key: IdKey) -> u64 {
        self.get_first_record_page_index() + compute_bucket(key, self.get_home_page_count())
    }

    /// Returns the lowest key whose home page is not before the record page `page_index`, if there is one.
    pub fn compute_first_home_key(&self, page_index: u64) -> Option<IdKey> {
        let bucket = u128::from(page_index - self.get_first_record_page_index());
        let high_bits = (bucket << 64).div_ceil(self.get_home_page_count().into());
        high_bits.checked_mul(1 << 64).map(IdKey)
    }
}

/// An open run. Cloning shares its file and filter.
#[derive(Clone)]
pub(super) struct Run {
    pub descriptor: RunDescriptor,
    pub filter: Filter,
    pub hours: HourSet,
    /// Whether the lane's disk filter has all keys of the run.
    pub is_covered: bool,
    /// Whether the run needs no filter, because new IDs have other hours.
    pub is_retired: bool,
    /// The searches that found nothing while the run was retired.
    miss_count: Arc<AtomicU64>,
    file: Arc<PageFile>,
}

impl Run {
    /// Returns the run without loading its filter.
    pub fn new(descriptor: RunDescriptor, hours: HourSet, file: Arc<PageFile>) -> Run {
        let (filter, miss_count) = (Filter::new_unloaded(descriptor.record_count), Arc::default());
        Run { descriptor, filter, hours, is_covered: false, is_retired: false, miss_count, file }
    }

    pub fn get_miss_count(&self) -> u64 {
        self.miss_count.load(Relaxed)
    }

    /// Runs of level 0 are merged so soon that covering them would be wasted.
    pub fn can_spill(&self) -> bool {
        self.descriptor.level > 0 && !self.is_covered && !self.is_retired
    }

    pub fn load_filter(&mut self, shape: FilterShape) -> Result<()> {
        let indexes =
            self.descriptor.first_page_index..self.descriptor.get_first_record_page_index();
        let reader = PageReader::new(self.file.clone(), self.descriptor.digest, indexes);
        self.filter = Filter::load(reader, shape)?;
        Ok(())
    }

    pub fn prefetch_record(&self, key: IdKey) {
        self.file.prefetch_pages(self.descriptor.compute_home_page_index(key), 1);
    }

    /// Searches the run's pages for `key`, without consulting the filter.
    pub fn read_record(&self, key: IdKey) -> Result<Option<IdRecord>> {
        let mut pages = [[0; PAGE_BYTES]];
        for index in self.descriptor.compute_home_page_index(key)..self.descriptor.end_page_index {
            self.file.read_pages(index, self.descriptor.digest, &mut pages)?;
            let (records, _) = get_payload(&pages[0]).as_chunks();
            match records.binary_search_by_key(&key, |bytes| decode_record(bytes).0) {
                Ok(record_index) => return Ok(Some(decode_record(&records[record_index]).1)),
                Err(PAGE_RECORD_COUNT_MAX) => continue,
                Err(_) => break,
            }
        }
        self.miss_count.fetch_add(u64::from(self.is_retired), Relaxed);
        Ok(None)
    }

    /// Checks the checksums of the run's pages with these `indexes`.
    pub fn verify_pages(&self, indexes: Range<u64>) -> Result<()> {
        self.file.evict_pages(&indexes)?;
        let mut pages = PageReader::new(self.file.clone(), self.descriptor.digest, indexes);
        while pages.read_payload()?.is_some() {}
        Ok(())
    }

    /// Returns a reader of the record pages, in key order, from the home page of `first_key` on.
    pub fn scan_record_pages(&self, first_key: IdKey) -> PageReader {
        let indexes =
            self.descriptor.compute_home_page_index(first_key)..self.descriptor.end_page_index;
        PageReader::new(self.file.clone(), self.descriptor.digest, indexes)
    }
}

/// Writes a run from records in key order, in constant memory.
pub(super) struct RunWriter {
    descriptor: RunDescriptor,
    file: Arc<PageFile>,
    filter: FilterWriter,
    record_pages: PageWriter,
    first_record_page_index: u64,
    home_page_count: u64,
    appended_count: u64,
    previous_key: IdKey,
    hour_sample: HourSample,
    hours: HourSet,
}

impl RunWriter {
    pub fn new(
        file: Arc<PageFile>,
        first_page_index: u64,
        record_count: u64,
        digest: u64,
        level: u32,
    ) -> RunWriter {
        let descriptor = RunDescriptor {
            file_number: file.number,
            first_page_index,
            end_page_index: first_page_index,
            record_count,
            digest,
            level,
            end_position: Position(0),
            purge_hour: None,
        };
        let first_record_page_index = descriptor.get_first_record_page_index();
        let filter_pages = PageWriter::new(file.clone(), digest, first_page_index);
        RunWriter {
            descriptor,
            filter: FilterWriter::new(filter_pages, FilterShape::new(record_count)),
            record_pages: PageWriter::new(file.clone(), digest, first_record_page_index),
            file,
            first_record_page_index,
            home_page_count: descriptor.get_home_page_count(),
            appended_count: 0,
            previous_key: IdKey(0),
            hour_sample: HourSample::default(),
            hours: HourSet::EMPTY,
        }
    }

    #[inline(always)]
    pub fn append_record(&mut self, record: KeyedRecord) -> Result<()> {
        let (key, previous_key) = (record.0, self.previous_key);
        assert!(previous_key <= key, "{key:?} follows {previous_key:?}");
        self.previous_key = key;
        self.hour_sample.add_record(self.appended_count, record.1);
        self.hours.insert_hour(record.1.payload_hash.get_id_hour());
        self.appended_count += 1;
        let end_position = Position(record.1.get_position().0.saturating_add(1));
        self.descriptor.end_position = self.descriptor.end_position.max(end_position);
        self.filter.append_key(key)?;
        let home_index = self.first_record_page_index + compute_bucket(key, self.home_page_count);
        self.record_pages.append_item(home_index, &encode_record(record))
    }

    /// Writes the remaining pages. The caller syncs the file.
    pub fn finish_run(mut self) -> Result<Run> {
        assert_eq!(self.appended_count, self.descriptor.record_count, "{:?}", self.descriptor);
        self.descriptor.purge_hour = self.hour_sample.compute_purge_hour(self.appended_count);
        self.filter.finish_filter()?;
        let home_end_index = self.first_record_page_index + self.home_page_count;
        self.descriptor.end_page_index = self.record_pages.finish_pages(home_end_index)?;
        Ok(Run::new(self.descriptor, self.hours, self.file))
    }
}
