//! Assigns a lane's ranges to its sources.
//!
//! At the head, latency counts: a second range overlaps the first until one source has proved to be
//! on time. Failover and the return to a preferred source are both such a race, so neither
//! interrupts the lane. In a backlog, bandwidth counts: a range's credit is revoked, and the next one
//! starts when it has arrived, so nothing is sent twice.

use std::time::Duration;

use lanecast_protocol::{Endpoint, SourceChange};

use super::LaneFeed;
use crate::stream::range::{LIVE_ENTRY_COUNT, Range, Timeliness};
use crate::stream::route::Demand;
use crate::stream::source::{DetectorTime, Sources, is_forwarder};

/// The limits of `LaneFeed::hold_off`, which is at its minimum after `FAILURE_MEMORY` without a failure.
const HOLD_OFF_MIN: Duration = Duration::from_millis(100);
const HOLD_OFF_MAX: Duration = Duration::from_millis(800);
const FAILURE_MEMORY: Duration = Duration::from_secs(8);
/// A preferred source wins a race once it has been on time for the hold-off, or for this long.
const RACE_DURATION_MAX: Duration = Duration::from_millis(400);
/// A source loses a race if the other is more than this many entries ahead.
const LEAD_ENTRY_COUNT: u64 = 4;
/// If a second source is late too, the consumer is probably the cause. No other is tried for this
/// long: at the head, and in a backlog.
const RACE_RETRY_DELAY: Duration = Duration::from_millis(400);
const BACKLOG_RETRY_DELAY: Duration = Duration::from_secs(16);
/// A lane that has waited this much longer than its source's tolerance may ask any source.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// In a backlog, whose entries may be queued on a slow link, it discards its range only after this time.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(4);
/// The wait of a lane that has just made progress.
const RANGE_WAIT_MIN: Duration = Duration::from_millis(1);

impl LaneFeed {
    /// Updates the timeliness of the ranges, and adds this lane to the backlog of its source.
    pub fn measure_ranges(&mut self, time: DetectorTime, sources: &mut Sources) {
        self.credit.advance_time(time);
        let committed_index = self.buffer.get_committed().index;
        let lag_count = self.buffer.get_lag_count();
        let is_waiting = lag_count > 0 && !self.is_credit_limited();
        // A range that is closing has progressed only once it has closed.
        if self.ranges[0].successor.is_none() && (!is_waiting || committed_index > self.progress.0)
        {
            self.progress = (committed_index, time);
        }
        if self.has_backlog != (lag_count > LIVE_ENTRY_COUNT) {
            (self.has_backlog, self.retry_at) = (!self.has_backlog, time);
            self.ranges.iter_mut().for_each(Range::reset_timeliness);
        }
        for range in &mut self.ranges {
            range.update_timeliness(time, &self.buffer, sources);
        }
        if self.has_backlog {
            let source = sources.get_source(self.ranges[0].source);
            source.has_backlog = true;
            if is_waiting {
                source.backlog_wait += self.get_wait(time);
            }
        }
    }

    /// Starts and ends ranges. Requires that `measure_ranges` has just run for all lanes.
    pub fn assign_ranges(&mut self, time: DetectorTime, sources: &mut Sources) {
        self.evaluate_race(time, sources);
        let [range] = &self.ranges[..] else { return };
        let source = range.source;
        let delay = time.duration_since(self.progress.1 + sources.get_source(source).tolerance);
        let demand = self.build_demand(time, sources);
        // Sources that answer but lack the entries are tried in turn, so that they cannot hide a further one.
        let is_exhausted = range.has_reply && range.is_source_exhausted;
        let is_searching = is_exhausted || (self.substitute.is_some() && !range.has_reply);
        let extension = if is_searching { BACKLOG_RETRY_DELAY } else { Duration::ZERO };
        let may_have_queued = self.has_backlog && (is_forwarder(source) || !is_exhausted);
        match self.find_fault(range, demand) {
            Some(cause @ (SourceChange::Silent | SourceChange::Missing)) => {
                let extension = self.substitute.map_or(Duration::ZERO, |_| extension);
                if let Some(replacement) = self.route.find_replacement(source, demand, extension) {
                    self.add_range(time, replacement, cause, sources);
                }
            }
            // It fetches these entries in any case, and replaces its own sources.
            _ if self.route.is_own_forwarder(source) => {}
            _ if delay >= if may_have_queued { DISCARD_TIMEOUT } else { STALL_TIMEOUT } => {
                self.substitute =
                    range.successor.or(self.route.find_replacement(source, demand, extension));
                self.progress.1 = time;
                self.route.hold_off(source, time + HOLD_OFF_MAX);
                match self.substitute {
                    Some(substitute) => {
                        self.add_range(time, substitute, SourceChange::Late, sources)
                    }
                    None => self.ranges[0].continue_at(source, &self.buffer, sources),
                }
            }
            _ if range.successor.is_some() => {}
            fault if self.has_backlog => {
                let is_stalled = delay >= STALL_TIMEOUT && self.substitute.is_none();
                self.assign_backlog(time, fault.is_some() || is_stalled, sources)
            }
            Some(_) if self.is_credit_limited() => self.ranges[0].reset_timeliness(),
            fault => {
                if let Some((competing_source, cause)) = self.find_competing_source(fault, demand) {
                    self.add_range(time, competing_source, cause, sources);
                }
            }
        }
    }

    /// Returns what this lane adds to the `backlog_wait` of its source.
    fn get_wait(&self, time: DetectorTime) -> Duration {
        time.duration_since(self.progress.1) + RANGE_WAIT_MIN
    }

    /// Returns whether the consumer or another lane limits this lane's rate.
    fn is_credit_limited(&self) -> bool {
        self.credit.is_half_used(&self.buffer)
    }

    fn build_demand<'a>(&self, time: DetectorTime, sources: &'a Sources) -> Demand<'a> {
        Demand { time, next_index: self.buffer.get_committed().index.next(), sources }
    }

    fn find_fault(&self, range: &Range, demand: Demand) -> Option<SourceChange> {
        if demand.sources.is_silent(range.source) {
            Some(SourceChange::Silent)
        } else if self.route.is_missing_entry(range.source, demand) {
            Some(SourceChange::Missing)
        } else {
            (range.timeliness == Timeliness::Late).then_some(SourceChange::Late)
        }
    }

    /// Returns the source that is to race the only range at the head, which has `fault`.
    fn find_competing_source(
        &self,
        fault: Option<SourceChange>,
        demand: Demand,
    ) -> Option<(Endpoint, SourceChange)> {
        let (source, cause) = (self.ranges[0].source, fault.unwrap_or(SourceChange::Preferred));
        let competing_source = match self.route.find_preferred_source(source, demand) {
            None if fault.is_some() && demand.time >= self.retry_at => {
                self.route.find_second_source(source, demand)
            }
            preferred => preferred,
        };
        Some((
            competing_source.filter(|_| demand.sources.duplicate_budget.allows_race(cause))?,
            cause,
        ))
    }

    /// Ends one of two ranges, once the outcome is known.
    fn evaluate_race(&mut self, time: DetectorTime, sources: &mut Sources) {
        let [first, second] = &self.ranges[..] else { return };
        let demand = self.build_demand(time, sources);
        let mut faults = [first, second].map(|range| self.find_fault(range, demand));
        let race_duration = match is_forwarder(first.source) && !is_forwarder(second.source) {
            true => HOLD_OFF_MIN,
            false => self.hold_off.clamp(HOLD_OFF_MIN, RACE_DURATION_MAX),
        };
        let indexes = [first, second].map(|range| range.get_delivered_index(&self.buffer).0);
        let is_ahead = |index: usize| indexes[index] > indexes[1 - index] + LEAD_ENTRY_COUNT;
        if is_ahead(1) && first.timeliness != Timeliness::Unknown {
            faults[0] = faults[0].or(Some(SourceChange::Late));
        }
        let loser_index = match (faults, first.timeliness, second.timeliness) {
            ([None, _], Timeliness::OnTime { since }, _) if time >= since + race_duration => 1,
            ([None, Some(_)], Timeliness::OnTime { .. }, _) => 1,
            ([Some(_), None], _, Timeliness::OnTime { .. }) => 0,
            ([None, _] | [_, None], ..) if !self.has_backlog => return,
            _ => {
                // The range that was there first stays, unless the other has proved to be better.
                let (old, new) = if first.range_id < second.range_id { (0, 1) } else { (1, 0) };
                let has_failed = |index: usize| {
                    !self.ranges[index].has_reply
                        || faults[index].is_some_and(|cause| cause != SourceChange::Late)
                };
                if !has_failed(new) && (has_failed(old) || is_ahead(new)) { old } else { new }
            }
        };
        let loser = self.ranges.remove(loser_index).source;
        tracing::debug!(lane = %self.lane, source = ?loser, ?faults, "source removed");
        sources.get_source(loser).schedule_request();
        self.substitute.take_if(|substitute| *substitute == loser);
        // A member cannot serve all consumers of a tree, so those return as soon as they can.
        let has_left_tree = is_forwarder(loser) && !is_forwarder(self.ranges[0].source);
        let fault = faults[loser_index];
        if fault == Some(SourceChange::Late)
            || (fault == Some(SourceChange::Silent) && !has_left_tree)
        {
            self.record_failure(time);
            self.route.hold_off(loser, time + self.hold_off);
        }
        if faults == [Some(SourceChange::Late); 2] {
            self.retry_at = time + RACE_RETRY_DELAY;
        }
    }

    /// Returns whether another failure was recent.
    fn record_failure(&mut self, time: DetectorTime) -> bool {
        let is_recurrence =
            self.failed_at.replace(time).is_some_and(|previous| time < previous + FAILURE_MEMORY);
        let hold_off = if is_recurrence { 2 * self.hold_off } else { Duration::ZERO };
        self.hold_off = hold_off.clamp(HOLD_OFF_MIN, HOLD_OFF_MAX);
        is_recurrence
    }

    /// Closes the range if another source is better for the next one.
    /// A backlog that `is_growing` tries a second source, and keeps it for as long as it shrinks.
    fn assign_backlog(&mut self, time: DetectorTime, is_growing: bool, sources: &mut Sources) {
        let (source, demand) = (self.ranges[0].source, self.build_demand(time, sources));
        if is_growing {
            self.ranges[0].reset_timeliness();
            if self.substitute.take().is_some() {
                self.retry_at = time + BACKLOG_RETRY_DELAY;
            } else if time >= self.retry_at && !self.is_credit_limited() {
                // Forwarders that have the entries have shared the work already.
                self.substitute = match self.ranges[0].is_source_exhausted {
                    true => self.route.find_second_source(source, demand),
                    false => self.route.find_next_member(source, demand),
                };
            }
        }
        // Only a forwarder that has the entries, and keeps this lane waiting for them, is the cause.
        let Range { received_bytes, is_source_exhausted, .. } = self.ranges[0];
        let is_cause = received_bytes > 0 && !is_source_exhausted && !self.is_credit_limited();
        if is_forwarder(source) && self.substitute.is_none() && !is_growing && !is_cause {
            return;
        }
        let best = self.substitute.or_else(|| self.route.select_backlog_source(demand));
        if let Some(best) = best.filter(|&best| best != source && self.ranges[0].has_reply) {
            self.ranges[0].successor = Some(best);
            let cause = self.substitute.map_or(SourceChange::Balanced, |_| SourceChange::Late);
            sources.counters.record_change(cause);
            // The other lanes then see the work that this one moves.
            sources.get_source(best).backlog_wait += self.get_wait(time);
            sources.get_source(source).schedule_request();
        }
    }

    /// Adds a range beside the only one or, in a backlog, in its place.
    fn add_range(
        &mut self,
        time: DetectorTime,
        source: Endpoint,
        cause: SourceChange,
        sources: &mut Sources,
    ) {
        let previous_source = self.ranges[0].source;
        tracing::debug!(lane = %self.lane, ?previous_source, ?source, ?cause, "source added");
        sources.counters.record_change(cause);
        // A relay learns from this request how far it is behind.
        sources.get_source(previous_source).schedule_request();
        if self.has_backlog || cause == SourceChange::Missing || self.ranges[0].successor.is_some()
        {
            self.ranges.clear();
            self.substitute = self.substitute.map(|_| source);
        } else if cause != SourceChange::Preferred && self.record_failure(time) {
            // After a single failure, the race ends as soon as the source is back.
            self.ranges[0].reset_timeliness();
        }
        self.ranges.push(Range::new(source, &self.buffer, sources));
        self.ranges.sort_by_key(|range| self.route.get_rank(range.source));
    }
}
