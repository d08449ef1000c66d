//! Flushes and merges, each of which writes one new file in bounded steps.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lanecast_protocol::{IdKey, LaneId};

use super::catalog::Catalog;
use super::disk_filter::DiskFilter;
use super::error::Result;
use super::memtable::Memtable;
use super::page::PageFile;
use super::record::compute_digest;
use super::run::{Run, RunDescriptor, RunWriter};
use super::scan::IdScan;
use super::sort::RecordSorter;

/// The records per step: about one 256 KiB write.
pub(super) const STEP_RECORD_COUNT: usize = 8192;

pub(super) trait Job: Send {
    /// Writes the next records and returns their number, which is 0 once all are written.
    fn run_step(&mut self) -> Result<usize>;

    /// Returns the output, if it is a disk filter. It is readable once `run_step` has returned 0.
    fn get_disk_filter(&self) -> Option<(LaneId, DiskFilter)> {
        None
    }

    /// Syncs the output and enters it in `catalog`. Requires that `run_step` has returned 0.
    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()>;
}

/// Writes a memtable as one level 0 run per lane.
pub(super) struct FlushJob {
    memtable: Arc<Memtable>,
    file: Arc<PageFile>,
    remaining_lanes: BTreeMap<LaneId, Vec<Range<usize>>>,
    current_run: Option<(LaneId, RunWriter)>,
    /// The records of `current_run` in key order, of which `written_count` are written.
    sorter: RecordSorter,
    written_count: usize,
    finished_runs: Vec<(LaneId, Run)>,
}

impl FlushJob {
    pub fn new(memtable: Arc<Memtable>, file: Arc<PageFile>) -> FlushJob {
        FlushJob {
            remaining_lanes: memtable.group_by_lane(),
            memtable,
            file,
            current_run: None,
            sorter: RecordSorter::default(),
            written_count: 0,
            finished_runs: Vec::new(),
        }
    }

    fn start_next_run(&mut self) -> Option<(LaneId, RunWriter)> {
        let (lane, ranges) = self.remaining_lanes.pop_first()?;
        let input = ranges.iter().flat_map(|range| self.memtable.iterate_records(range.clone()));
        let input_count = ranges.iter().map(Range::len).sum();
        self.sorter.sort_records(input, input_count, IdKey(0)..=IdKey(u128::MAX));
        let records = self.sorter.get_records();
        self.written_count = 0;
        let page_index =
            self.finished_runs.last().map_or(0, |(_, run)| run.descriptor.end_page_index);
        let (record_count, digest) = (records.len() as u64, compute_digest(records));
        Some((lane, RunWriter::new(self.file.clone(), page_index, record_count, digest, 0)))
    }
}

impl Job for FlushJob {
    fn run_step(&mut self) -> Result<usize> {
        let Some((lane, mut writer)) = self.current_run.take().or_else(|| self.start_next_run())
        else {
            return Ok(0);
        };
        let records = self.sorter.get_records();
        let record_count = STEP_RECORD_COUNT.min(records.len() - self.written_count);
        for &record in &records[self.written_count..][..record_count] {
            writer.append_record(record)?;
        }
        self.written_count += record_count;
        if self.written_count == records.len() {
            self.finished_runs.push((lane, writer.finish_run()?));
        } else {
            self.current_run = Some((lane, writer));
        }
        Ok(record_count)
    }

    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()> {
        self.file.sync_contents()?;
        for (lane, run) in self.finished_runs {
            catalog.get_lane_mut(lane).runs.push(run);
        }
        for (&lane, &log_index) in &self.memtable.indexed_through {
            catalog.get_lane_mut(lane).indexed_through = log_index;
        }
        for (&lane, &position) in &self.memtable.end_positions {
            catalog.get_lane_mut(lane).end_position = position;
        }
        for &gap in &self.memtable.gaps {
            catalog.get_lane_mut(gap.lane).gaps.push(gap);
        }
        Ok(())
    }
}

/// Replaces several runs of one lane with their union.
pub(super) struct MergeJob {
    lane: LaneId,
    inputs: Vec<RunDescriptor>,
    scan: IdScan,
    file: Arc<PageFile>,
    writer: RunWriter,
}

impl MergeJob {
    /// `compute_level` maps the output's record count to its level.
    pub fn new(
        lane: LaneId,
        runs: &[Run],
        file: Arc<PageFile>,
        compute_level: impl Fn(u64) -> u32,
    ) -> Result<MergeJob> {
        let inputs: Vec<_> = runs.iter().map(|run| run.descriptor).collect();
        let record_count = inputs.iter().map(|input| input.record_count).sum();
        let digest = inputs.iter().fold(0, |digest, input| digest ^ input.digest);
        let level = compute_level(record_count);
        let writer = RunWriter::new(file.clone(), 0, record_count, digest, level);
        Ok(MergeJob { lane, inputs, scan: IdScan::new(runs)?, file, writer })
    }
}

impl Job for MergeJob {
    fn run_step(&mut self) -> Result<usize> {
        let mut record_count = 0;
        for record in self.scan.by_ref().take(STEP_RECORD_COUNT) {
            self.writer.append_record(record?)?;
            record_count += 1;
        }
        Ok(record_count)
    }

    fn finish_output(self: Box<Self>, catalog: &mut Catalog) -> Result<()> {
        let output = self.writer.finish_run()?;
        self.file.sync_contents()?;
        catalog.get_lane_mut(self.lane).replace_runs(&self.inputs, Some(output));
        Ok(())
    }
}
