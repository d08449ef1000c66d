//! The received records of a gap, and the job that turns them into a run.
//!
//! Records arrive in key order, so a part of them covers a narrow range of keys and would make a run
//! whose records all have one home page. They are therefore appended to a staging file of pages, and
//! become one run when all are there. The file is never synced: its pages have checksums, and any
//! intact prefix of them holds all of the gap's records through its last key.

use std::sync::Arc;

use lanecast_protocol::{IdGap, IdKey};

use super::catalog::Catalog;
use super::directory::Directory;
use super::error::{IdIndexError, Result};
use super::job::{Job, STEP_RECORD_COUNT};
use super::page::{PageFile, PageReader, PageWriter};
use super::record::{KeyedRecord, compute_digest, decode_record, encode_record};
use super::run::RunWriter;

pub(super) struct Staging {
    gap: IdGap,
    file: Arc<PageFile>,
    page_count: u64,
    record_count: u64,
    /// The calls of `append_records` since the file was opened.
    pub chunk_count: usize,
    digest: u64,
    /// The file holds exactly the gap's records below this key, or all of them if it is `None`.
    pub next_key: Option<IdKey>,
}

impl Staging {
    /// Opens the staging file of `gap`, and resumes after its intact prefix.
    pub fn open(directory: &Directory, gap: IdGap) -> Result<Staging> {
        let file = directory.open_staging_file(&gap)?;
        let mut pages =
            PageReader::new(file.clone(), gap.compute_digest(), 0..file.read_page_count()?);
        let next_key = Some(IdKey(0));
        let mut staging = Staging {
            gap,
            file,
            page_count: 0,
            record_count: 0,
            chunk_count: 0,
            digest: 0,
            next_key,
        };
        loop {
            match read_records(&mut pages) {
                Ok(Some(records)) => staging.count_records(&records),
                Ok(None) | Err(IdIndexError::Corrupt { .. }) => break,
                Err(error) => return Err(error),
            }
            staging.page_count += 1;
        }
        // An intact page after a damaged one must not follow the pages that replace the latter.
        staging.file.truncate_pages(staging.page_count)?;
        Ok(staging)
    }

    /// Requires that `records` are the gap's records from `self.next_key` and below `next_key`.
    pub fn append_records(
        &mut self,
        records: &[KeyedRecord],
        next_key: Option<IdKey>,
    ) -> Result<()> {
        if !records.is_empty() {
            let mut pages =
                PageWriter::new(self.file.clone(), self.gap.compute_digest(), self.page_count);
            records.iter().try_for_each(|&record| pages.append_item(0, &encode_record(record)))?;
            self.page_count = pages.finish_pages(0)?;
            self.count_records(records);
        }
        self.chunk_count += 1;
        self.next_key = next_key;
        Ok(())
    }

    fn count_records(&mut self, records: &[KeyedRecord]) {
        self.record_count += records.len() as u64;
        self.digest ^= compute_digest(records);
        if let Some((last_key, _)) = records.last() {
            self.next_key = last_key.0.checked_add(1).map(IdKey);
        }
    }
}

fn read_records(pages: &mut PageReader) -> Result<Option<Vec<KeyedRecord>>> {
    let payload = pages.read_payload()?;
    Ok(payload.map(|payload| payload.as_chunks().0.iter().map(decode_record).collect()))
}

/// Writes a complete staging file as one run, and closes its gap.
pub(super) struct ImportJob {
    gap: IdGap,
    pages: PageReader,
    file: Arc<PageFile>,
    /// `None` if the gap has no records.
    writer: Option<RunWriter>,
}

impl ImportJob {
    pub fn new(
        staging: Staging,
        file: Arc<PageFile>,
        compute_level: impl Fn(u64) -> u32,
    ) -> ImportJob {
        let Staging { gap, page_count, record_count, digest, .. } = staging;
        let pages = PageReader::new(staging.file, gap.compute_digest(), 0..page_count);
        let writer = (record_count > 0).then(|| {
            RunWriter::new(file.clone(), 0, record_count, digest, compute_level(record_count))
        });
        ImportJob { gap, pages, file, writer }
    }
}

impl Job for ImportJob {
    fn run_step(&mut self) -> Result<usize> {
        let mut record_count = 0;
        while record_count < STEP_RECORD_COUNT
            && let Some(writer) = &mut self.writer
            && let Some(records) = read_records(&mut self.pages)?
        {
            record_count += records.len();
            records.into_iter().try_for_each(|record| writer.append_record(record))?;
        }
        Ok(record_count)
    }

    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()> {
        let lane = catalog.get_lane_mut(self.gap.lane);
        lane.runs.extend(self.writer.map(RunWriter::finish_run).transpose()?);
        lane.gaps.retain(|gap| *gap != self.gap);
        self.file.sync_contents()
    }
}
