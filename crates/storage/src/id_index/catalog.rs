//! The open runs of every lane: the manifest in memory, with files and filters.
//!
//! A lane's runs hold exactly its batches through `indexed_through`, except those of `gaps`, each
//! record once. The records of expired IDs may be missing.

use std::collections::BTreeMap;
use std::fmt::Debug;

use lanecast_protocol::{IdGap, LaneId, LogIndex, Position};

use super::directory::Directory;
use super::disk_filter::DiskFilter;
use super::error::{IdIndexError, Result};
use super::manifest::{LaneManifest, Manifest, RunManifest};
use super::run::{Run, RunDescriptor};

#[derive(Clone, Default)]
pub(super) struct Catalog {
    /// Indexed by lane.
    pub lanes: Vec<LaneRuns>,
    pub key_check: Option<u64>,
}

#[derive(Clone, Default)]
pub(super) struct LaneRuns {
    pub indexed_through: LogIndex,
    pub runs: Vec<Run>,
    /// Separates the positions of the batches through `indexed_through` from those of later ones.
    pub end_position: Position,
    /// Oldest first.
    pub gaps: Vec<IdGap>,
    /// Present if any run is covered.
    pub disk_filter: Option<DiskFilter>,
}

impl LaneRuns {
    /// Requires that the keys of `output` are among those of `inputs`.
    pub fn replace_runs(&mut self, inputs: &[RunDescriptor], output: Option<Run>) {
        let removed_runs = self.runs.extract_if(.., |run| inputs.contains(&run.descriptor));
        let is_covered = removed_runs.filter(|run| run.is_covered).count() == inputs.len();
        if let Some(mut run) = output {
            run.is_covered = is_covered;
            self.runs.push(run);
        }
    }
}

impl Catalog {
    /// Opens the runs of `manifest`, without their filters.
    pub fn open(directory: &Directory, manifest: Manifest) -> Result<Catalog> {
        let mut files = BTreeMap::new();
        for number in manifest.list_file_numbers() {
            let file = directory.open_run_file(number)?;
            files.insert(number, (file.read_page_count()?, file));
        }
        let get_file = |number, is_valid: &dyn Fn(u64) -> bool, descriptor: &dyn Debug| {
            let (page_count, file) = &files[&number];
            is_valid(*page_count).then(|| file.clone()).ok_or_else(|| {
                let reason = format!("{descriptor:?} is invalid for a file of {page_count} pages");
                IdIndexError::from_corruption(&file.path, reason)
            })
        };
        let mut catalog = Catalog { lanes: Vec::new(), key_check: manifest.key_check };
        for LaneManifest { indexed_through, runs, end_position, gaps, disk_filter } in
            manifest.lanes
        {
            let mut lane = LaneRuns { indexed_through, end_position, gaps, ..LaneRuns::default() };
            if let Some(descriptor) = disk_filter {
                let file = get_file(
                    descriptor.file_number,
                    &|count| descriptor.is_valid(count),
                    &descriptor,
                )?;
                lane.disk_filter = Some(DiskFilter { descriptor, file });
            }
            for RunManifest { descriptor, hours, is_covered } in runs {
                let file = get_file(
                    descriptor.file_number,
                    &|count| descriptor.is_valid(count),
                    &descriptor,
                )?;
                let mut run = Run::new(descriptor, hours, file);
                run.is_covered = is_covered && disk_filter.is_some();
                lane.runs.push(run);
            }
            catalog.lanes.push(lane);
        }
        Ok(catalog)
    }

    pub fn build_manifest(&self) -> Manifest {
        let describe_run = |&Run { descriptor, hours, is_covered, .. }: &Run| RunManifest {
            descriptor,
            hours,
            is_covered,
        };
        let describe_lane = |lane: &LaneRuns| LaneManifest {
            indexed_through: lane.indexed_through,
            runs: lane.runs.iter().map(describe_run).collect(),
            end_position: lane.end_position,
            gaps: lane.gaps.clone(),
            disk_filter: lane.disk_filter.as_ref().map(|filter| filter.descriptor),
        };
        Manifest {
            lanes: self.lanes.iter().map(describe_lane).collect(),
            key_check: self.key_check,
            is_outdated: false,
        }
    }

    pub fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        self.lanes.get(lane.to_index()).map_or(LogIndex(0), |lane| lane.indexed_through)
    }

    pub fn get_end_position(&self, lane: LaneId) -> Position {
        self.lanes.get(lane.to_index()).map_or(Position(0), |lane| lane.end_position)
    }

    pub fn get_gaps(&self, lane: LaneId) -> &[IdGap] {
        self.lanes.get(lane.to_index()).map_or(&[], |lane| &lane.gaps)
    }

    #[inline]
    pub fn get_runs(&self, lane: LaneId) -> &[Run] {
        self.lanes.get(lane.to_index()).map_or(&[], |lane| &lane.runs)
    }

    /// Requires that a run of `lane` is covered.
    pub fn get_disk_filter(&self, lane: LaneId) -> &DiskFilter {
        self.lanes[lane.to_index()].disk_filter.as_ref().expect("a covered run has a disk filter")
    }

    pub fn get_lane_mut(&mut self, lane: LaneId) -> &mut LaneRuns {
        if self.lanes.len() <= lane.to_index() {
            self.lanes.resize_with(lane.to_index() + 1, LaneRuns::default);
        }
        &mut self.lanes[lane.to_index()]
    }

    pub fn iterate_runs(&self) -> impl Iterator<Item = (LaneId, &Run)> {
        let lanes = self.lanes.iter().zip(0..=u16::MAX);
        lanes.flat_map(|(lane, id)| lane.runs.iter().map(move |run| (LaneId(id), run)))
    }

    /// Returns a level for which `is_available` holds and a lane whose runs of that level are due
    /// for a merge.
    ///
    /// A level 0 file can be deleted only when every lane has merged its run in it. Level 0 is
    /// therefore due by the number of files, starting with the lanes in the oldest one, so that an
    /// idle lane cannot retain the merged runs of busy lanes.
    pub fn find_due_merge(
        &self,
        fan_in: usize,
        is_available: impl Fn(u32) -> bool,
    ) -> Option<(u32, LaneId)> {
        let mut flush_files = BTreeMap::new();
        let mut run_counts = BTreeMap::<_, usize>::new();
        for (lane, Run { descriptor, .. }) in self.iterate_runs() {
            match descriptor.level {
                0 => _ = flush_files.entry(descriptor.file_number).or_insert(lane),
                level => *run_counts.entry((level, lane)).or_default() += 1,
            }
        }
        if is_available(0) && flush_files.len() >= fan_in {
            return flush_files.first_key_value().map(|(_, &lane)| (0, lane));
        }
        run_counts
            .into_iter()
            .filter(|&((level, _), run_count)| run_count >= fan_in && is_available(level))
            .max_by_key(|&(_, run_count)| run_count)
            .map(|(level_and_lane, _)| level_and_lane)
    }
}
