//! The open runs of every lane: the manifest in memory, with files and filters.
//!
//! A lane's runs hold exactly its batches through `indexed_through`, except those of `gaps`, each
//! record once. The records of expired IDs may be missing.

use std::collections::BTreeMap;

use lanecast_protocol::{IdGap, LaneId, LogIndex, Position};

use super::directory::Directory;
use super::error::{IdIndexError, Result};
use super::filter::{FilterShape, fit_shapes};
use super::manifest::{LaneManifest, Manifest};
use super::run::Run;

#[derive(Clone, Default)]
pub(super) struct Catalog {
    /// Indexed by lane.
    lanes: Vec<LaneRuns>,
}

#[derive(Clone, Default)]
pub(super) struct LaneRuns {
    pub indexed_through: LogIndex,
    pub runs: Vec<Run>,
    /// Separates the positions of the batches through `indexed_through` from those of later ones.
    pub end_position: Position,
    /// Oldest first.
    pub gaps: Vec<IdGap>,
}

impl Catalog {
    /// Opens the runs of `manifest`, without their filters.
    pub fn open(directory: &Directory, manifest: Manifest) -> Result<Catalog> {
        let mut files = BTreeMap::new();
        for number in manifest.list_file_numbers() {
            let file = directory.open_run_file(number)?;
            files.insert(number, (file.read_page_count()?, file));
        }
        for run in manifest.lanes.iter().flat_map(|lane| &lane.runs) {
            let (page_count, file) = &files[&run.file_number];
            if !run.is_valid(*page_count) {
                let reason = format!("{run:?} is invalid for a file of {page_count} pages");
                return Err(IdIndexError::from_corruption(&file.path, reason));
            }
        }
        let open_lane = |LaneManifest { indexed_through, runs, end_position, gaps }| {
            let runs = runs.iter().map(|&run| Run::new(run, files[&run.file_number].1.clone()));
            LaneRuns { indexed_through, runs: runs.collect(), end_position, gaps }
        };
        Ok(Catalog { lanes: manifest.lanes.into_iter().map(open_lane).collect() })
    }

    pub fn build_manifest(&self) -> Manifest {
        let describe_lane = |lane: &LaneRuns| LaneManifest {
            indexed_through: lane.indexed_through,
            runs: lane.runs.iter().map(|run| run.descriptor).collect(),
            end_position: lane.end_position,
            gaps: lane.gaps.clone(),
        };
        Manifest { lanes: self.lanes.iter().map(describe_lane).collect() }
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

    /// Loads the filters of the runs for which `is_new` holds, and folds filters until all fit in
    /// `bytes_max`. Other filters never grow, so none is reloaded repeatedly at the limit.
    pub fn load_filters(&mut self, bytes_max: u64, is_new: impl Fn(&Run) -> bool) -> Result<()> {
        let runs: Vec<_> = self.lanes.iter_mut().flat_map(|lane| &mut lane.runs).collect();
        let get_largest_shape = |run: &Run| match is_new(run) {
            true => FilterShape::new(run.descriptor.record_count),
            false => run.filter.get_shape(),
        };
        let mut shapes: Vec<_> = runs.iter().map(|run| get_largest_shape(run)).collect();
        fit_shapes(&mut shapes, bytes_max);
        for (run, shape) in runs.into_iter().zip(shapes) {
            if run.filter.get_shape() != shape {
                run.load_filter(shape)?;
            }
        }
        Ok(())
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
