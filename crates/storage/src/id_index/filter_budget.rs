//! Decides which runs have a filter in memory, and of which size. Answers never depend on it.
//!
//! 1. A run is *retired*, and has no filter, once its IDs' hours are not among those being inserted.
//! 2. When the other filters approach the limit, the lanes are spilled to their disk filters, and again
//!    whenever they have grown by a fixed share. [`super::cache_loader`] gets the memory that this frees.
//! 3. While spills lag, the runs' filters are folded as far as the limit requires.

use lanecast_protocol::LaneId;

use super::catalog::{Catalog, LaneRuns};
use super::error::Result;
use super::filter::{FilterShape, fit_shapes};
use super::hours::HourSet;
use super::run::Run;

/// Spills start when all runs' filters would take this share of the limit. The rest is for the records
/// that arrive meanwhile, and for the cache of the first disk filter.
const SPILL_RATIO: f64 = 0.75;
/// A lane is spilled when it has one uncovered record for this many covered ones. A spill therefore
/// rewrites at most 96 bytes per new record, until the uncovered records alone fill the memory.
const COVERED_RECORD_RATIO: u64 = 32;

/// Returns the memory of the unfolded filters of `runs`, except retired ones.
fn compute_demand_bytes<'a>(runs: impl Iterator<Item = &'a Run>) -> u64 {
    let runs = runs.filter(|run| !run.is_retired);
    runs.map(|run| FilterShape::new(run.descriptor.record_count).get_memory_bytes()).sum()
}

impl LaneRuns {
    /// Returns whether a new ID reads several runs until they are spilled, as after a restore.
    pub fn is_spill_urgent(&self) -> bool {
        let is_read = |run: &&Run| run.can_spill() && !run.filter.get_shape().is_accurate();
        self.runs.iter().filter(is_read).count() > 1
    }

    /// Returns whether `run` is not covered, or is due for a merge with a run that is not.
    fn needs_memory(&self, run: &Run, fan_in: usize) -> bool {
        let mut peers =
            self.runs.iter().filter(|peer| peer.descriptor.level == run.descriptor.level);
        !run.is_covered || peers.clone().count() >= fan_in && peers.any(Run::can_spill)
    }
}

impl Catalog {
    /// Loads, folds and drops filters so that they fit in `bytes_max`. The filter of a run for which
    /// `is_new` does not hold grows only to become accurate, so none is reloaded repeatedly.
    pub fn update_filters(&mut self, bytes_max: u64, is_new: impl Fn(&Run) -> bool) -> Result<()> {
        self.retire_runs();
        for lane in &mut self.lanes {
            // The next disk filter then has no bits for IDs that are not looked up.
            lane.runs.iter_mut().for_each(|run| run.is_covered &= !run.is_retired);
            lane.disk_filter.take_if(|_| !lane.runs.iter().any(|run| run.is_covered));
        }

        let runs: Vec<_> = self.lanes.iter_mut().flat_map(|lane| &mut lane.runs).collect();
        let get_largest_shape = |run: &Run| match run.is_covered || run.is_retired {
            true => FilterShape::new_unloaded(run.descriptor.record_count),
            false => FilterShape::new(run.descriptor.record_count),
        };
        let mut shapes: Vec<_> = runs.iter().map(|run| get_largest_shape(run)).collect();
        fit_shapes(&mut shapes, bytes_max);
        for (run, shape) in runs.into_iter().zip(shapes) {
            let old_shape = run.filter.get_shape();
            let may_grow = is_new(run) || shape.is_accurate() && !old_shape.is_accurate();
            if shape != old_shape
                && (may_grow || shape.get_memory_bytes() < old_shape.get_memory_bytes())
            {
                run.load_filter(shape)?;
            }
        }
        Ok(())
    }

    /// Level 0 has the IDs of the last flushes, so no clock is needed to tell which hours are
    /// current. Retirement ends permanently once lookups have read as many pages without a match as
    /// the filter has.
    fn retire_runs(&mut self) {
        let mut current_hours = HourSet::EMPTY;
        for (_, run) in self.iterate_runs().filter(|(_, run)| run.descriptor.level == 0) {
            current_hours.insert_with_previous_hours(&run.hours);
        }
        for run in self.lanes.iter_mut().flat_map(|lane| &mut lane.runs) {
            // An ID with a date is also looked up without it.
            let is_old = current_hours != HourSet::EMPTY
                && !run.hours.intersects(&current_hours)
                && !run.hours.contains_hour(None);
            let page_count = FilterShape::new(run.descriptor.record_count).get_page_count();
            run.is_retired = (run.is_retired || is_old) && run.get_miss_count() < page_count;
        }
    }

    /// Returns the memory of the runs' filters.
    pub fn count_filter_bytes(&self) -> u64 {
        self.iterate_runs().map(|(_, run)| run.filter.get_shape().get_memory_bytes()).sum()
    }

    /// Returns the lane that is due for a spill and frees the most memory by it.
    pub fn find_due_spill(&self, bytes_max: u64, fan_in: usize) -> Option<LaneId> {
        let is_near_limit = |bytes: u64| bytes as f64 > SPILL_RATIO * bytes_max as f64;
        if !is_near_limit(compute_demand_bytes(self.iterate_runs().map(|(_, run)| run))) {
            return None;
        }
        let demands = self.lanes.iter().map(|lane| {
            compute_demand_bytes(lane.runs.iter().filter(|run| lane.needs_memory(run, fan_in)))
        });
        // The filters stay accurate if they are folded once.
        let is_memory_short = is_near_limit(demands.clone().sum::<u64>() / 2);
        let is_due = |&(demand_bytes, lane): &(u64, LaneId)| {
            let runs = self.get_runs(lane);
            let covered_bytes = compute_demand_bytes(runs.iter().filter(|run| run.is_covered));
            runs.iter().any(Run::can_spill)
                && (is_memory_short || demand_bytes * COVERED_RECORD_RATIO >= covered_bytes)
        };
        demands.zip((0..=u16::MAX).map(LaneId)).filter(is_due).max().map(|(_, lane)| lane)
    }
}
