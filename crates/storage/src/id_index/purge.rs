//! Rewrites a run without the records of expired IDs.
//!
//! A run's layout follows from its record count, so a purge reads its input twice: to count what
//! remains, and to write it. A run is due when about a quarter of its records have expired, which
//! bounds both the space that they keep and the records rewritten per record dropped.

use std::sync::Arc;

use lanecast_protocol::{IdHour, IdRecord, LaneId};

use super::catalog::Catalog;
use super::error::Result;
use super::job::{Job, STEP_RECORD_COUNT};
use super::page::PageFile;
use super::record::compute_digest;
use super::run::{Run, RunWriter};
use super::scan::IdScan;

const EXPIRED_SHARE_DIVISOR: usize = 4;
/// Gives the expired share with a standard error of 1.4 percentage points.
const SAMPLE_RECORD_COUNT: u64 = 1024;

/// The hours of a run's first records. Keys are hashes, so these are a uniform sample of the run.
#[derive(Default)]
pub(super) struct HourSample(Vec<IdHour>);

impl HourSample {
    /// `record_index` counts from 0 in key order.
    #[inline]
    pub fn add_record(&mut self, record_index: u64, record: IdRecord) {
        if record_index < SAMPLE_RECORD_COUNT {
            self.0.extend(record.get_expiry_hour());
        }
    }

    /// Returns the hour whose expiry makes the run due, or `None` if too few of its IDs can expire.
    pub fn compute_purge_hour(mut self, record_count: u64) -> Option<IdHour> {
        self.0.sort_unstable();
        let sample_count = record_count.min(SAMPLE_RECORD_COUNT) as usize;
        self.0.get(sample_count / EXPIRED_SHARE_DIVISOR).copied()
    }
}

pub(super) struct PurgeJob<F> {
    lane: LaneId,
    input: Run,
    /// The records of earlier hours are dropped.
    first_hour: IdHour,
    file: Arc<PageFile>,
    compute_level: F,
    scan: IdScan,
    /// The count and digest of the remaining records that the first pass has read.
    kept_count: u64,
    kept_digest: u64,
    /// Present in the second pass, which is skipped if no record remains.
    writer: Option<RunWriter>,
}

impl<F: Fn(u64) -> u32> PurgeJob<F> {
    /// `compute_level` maps the output's record count to its level.
    pub fn new(
        lane: LaneId,
        input: Run,
        first_hour: IdHour,
        file: Arc<PageFile>,
        compute_level: F,
    ) -> Result<PurgeJob<F>> {
        Ok(PurgeJob {
            lane,
            scan: IdScan::new(std::slice::from_ref(&input))?,
            input,
            first_hour,
            file,
            compute_level,
            kept_count: 0,
            kept_digest: 0,
            writer: None,
        })
    }

    /// Counts or writes the next records, and returns how many it read.
    fn scan_records(&mut self) -> Result<usize> {
        let mut read_count = 0;
        for record in self.scan.by_ref().take(STEP_RECORD_COUNT) {
            let record = record?;
            read_count += 1;
            match &mut self.writer {
                _ if record.1.is_expired(self.first_hour) => {}
                Some(writer) => writer.append_record(record)?,
                None => {
                    self.kept_count += 1;
                    self.kept_digest ^= compute_digest(&[record]);
                }
            }
        }
        Ok(read_count)
    }
}

impl<F: Fn(u64) -> u32 + Send> Job for PurgeJob<F> {
    fn run_step(&mut self) -> Result<usize> {
        let read_count = self.scan_records()?;
        if read_count > 0 || self.writer.is_some() || self.kept_count == 0 {
            return Ok(read_count);
        }
        let (file, level) = (self.file.clone(), (self.compute_level)(self.kept_count));
        self.writer = Some(RunWriter::new(file, 0, self.kept_count, self.kept_digest, level));
        self.scan = IdScan::new(std::slice::from_ref(&self.input))?;
        self.scan_records()
    }

    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()> {
        let output = self.writer.map(RunWriter::finish_run).transpose()?;
        catalog.get_lane_mut(self.lane).replace_runs(&[self.input.descriptor], output);
        self.file.sync_contents()
    }
}
