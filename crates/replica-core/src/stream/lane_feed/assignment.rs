//! Selects the source of a lane: the most preferred one that holds the entries and delivers them on time.
//!
//! The lane probes the sources that it might use, and they answer with what they hold. Overdue
//! entries are requested from a holder. Where no other source holds them, nothing moves and nothing is
//! sent twice. A preferred holder gets the lane back after a trial beside the source in use.

use std::time::Duration;

use lanecast_protocol::{Endpoint, LogIndex, SourceChange};

use super::LaneFeed;
use crate::stream::range::{JITTER_ENTRY_COUNT, LIVE_ENTRY_COUNT, Overdue, Range};
use crate::stream::route::{Candidate, Demand, select_source};
use crate::stream::source::{DetectorTime, Sources, is_forwarder};

/// Two sources are level if neither is more than this many entries ahead.
const LEAD_ENTRY_COUNT: u64 = 4;
/// A lane that has made no progress for this long, beyond its source's timeout, may ask any source.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A trial lasts for half of its source's last penalty, and at most for this long.
const TRIAL_DURATION_MAX: Duration = Duration::from_millis(400);
/// A backlog waits this much longer than a stall for the entries in flight from a source that it leaves.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);

/// A second range. It replaces the one in use by delivering entries that are overdue there or, if its
/// source is preferred, by being on time until `end_time`.
pub(super) struct Trial {
    pub range: Range,
    end_time: DetectorTime,
}

impl LaneFeed {
    /// Evaluates the deadlines, moves the lane if that is due, and selects the sources to probe.
    pub fn assign_ranges(&mut self, time: DetectorTime, sources: &mut Sources) {
        self.poll_deadlines(time, sources);
        self.evaluate_trial(time, sources);
        let (mut probed, search_start) = (Vec::new(), self.search_start.take().unwrap_or(time));
        match self.find_fault(&self.range, self.build_demand(time, sources)) {
            // It fetches these entries in any case, and replaces its own sources.
            Some(SourceChange::Late) if self.route.is_own_forwarder(self.range.source) => {}
            Some(SourceChange::Late) => {
                self.request_overdue_entries((search_start, time), &mut probed, sources)
            }
            Some(cause) => self.replace_source(time, cause, sources),
            None => self.start_trial(time, &mut probed, sources),
        }
        // A backlog's large messages may be slow to arrive. The answers show that its source is alive.
        let is_urgent = self.has_backlog || self.range.overdue.is_some();
        if is_urgent && !self.route.is_own_forwarder(self.range.source) {
            probed.push(self.range.source);
        }
        probed.iter().for_each(|&source| sources.get_source(source).schedule_probe(is_urgent));
        self.probed_sources = probed;
    }

    fn poll_deadlines(&mut self, time: DetectorTime, sources: &mut Sources) {
        self.credit.advance_time(time, self.has_backlog);
        let (committed_index, lag_count) =
            (self.buffer.get_committed().index, self.buffer.get_lag_count());
        let is_credit_limited = self.is_credit_limited();
        let has_progress = lag_count == 0 || is_credit_limited || committed_index > self.progress.0;
        // A range that is closing has progressed only once it has closed.
        if has_progress && self.range.successor.is_none() {
            self.progress = (committed_index, time);
        }
        let had_backlog = std::mem::replace(&mut self.has_backlog, lag_count > LIVE_ENTRY_COUNT);
        if had_backlog != self.has_backlog || (is_credit_limited && !self.has_backlog) {
            self.range.clear_deadline();
        }
        let trial_range = self.trial.as_mut().map(|trial| &mut trial.range);
        for range in [&mut self.range].into_iter().chain(trial_range) {
            let timeout =
                sources.get_delivery_timeout(range.source) * if range.has_reply { 1 } else { 2 };
            range.poll_deadline(time, &self.buffer, timeout, sources.round_duration);
        }
    }

    /// Counts it as a failure of the source in use if the lane has made no progress for that source's timeout.
    pub fn record_stall(&mut self, time: DetectorTime, sources: &Sources) {
        let demand = self.build_demand(time, sources);
        if self.buffer.get_lag_count() > 0 && !self.get_delay(demand).is_zero() {
            self.route.record_failure(self.range.source, 0.0, demand);
        }
    }

    /// Returns whether the lane has a backlog, or lacks more entries than jitter or its credit explain.
    pub fn is_lagging(&self) -> bool {
        self.has_backlog
            || (self.buffer.get_lag_count() > JITTER_ENTRY_COUNT && !self.is_credit_limited())
    }

    /// Returns whether the consumer or another lane limits this lane's rate.
    fn is_credit_limited(&self) -> bool {
        self.credit.is_half_used(&self.buffer)
    }

    fn build_demand<'a>(&self, time: DetectorTime, sources: &'a Sources) -> Demand<'a> {
        let next_index = self.buffer.get_committed().index.next();
        Demand { time, next_index, has_backlog: self.has_backlog, sources }
    }

    /// Returns how much longer than its source's timeout the lane has made no progress.
    fn get_delay(&self, demand: Demand) -> Duration {
        let timeout = demand.sources.get_delivery_timeout(self.range.source);
        demand.time.duration_since(self.progress.1 + timeout)
    }

    fn find_fault(&self, range: &Range, demand: Demand) -> Option<SourceChange> {
        if demand.sources.is_silent(range.source) {
            Some(SourceChange::Silent)
        } else if self.route.is_missing_entry(range.source, demand) {
            Some(SourceChange::Missing)
        } else {
            let is_stalled =
                range.range_id == self.range.range_id && self.get_delay(demand) >= STALL_TIMEOUT;
            // A backlog's deadline allows for its transfer, which a member without it cannot start.
            let lacks_backlog =
                demand.has_backlog && self.route.is_lagging_member(range.source, demand);
            (range.overdue.is_some() || is_stalled || lacks_backlog).then_some(SourceChange::Late)
        }
    }

    /// Leaves a source that is silent or lacks the next entry, without waiting for a probe.
    fn replace_source(&mut self, time: DetectorTime, cause: SourceChange, sources: &mut Sources) {
        let demand = self.build_demand(time, sources);
        let alternatives = self.route.list_alternatives(self.range.source, demand).iter();
        let usable = alternatives.filter(|candidate| candidate.is_usable(demand));
        if let Some(source) = select_source(usable, demand) {
            if cause == SourceChange::Silent {
                self.route.record_failure(self.range.source, 0.0, demand);
                sources.backoff.record_move(time);
            }
            sources.counters.record_change(cause);
            self.move_range(time, source, sources);
        }
    }

    /// Asks a source that holds the overdue entries for them. Adds those that might to `probed`.
    fn request_overdue_entries(
        &mut self,
        (search_start, time): (DetectorTime, DetectorTime),
        probed: &mut Vec<Endpoint>,
        sources: &mut Sources,
    ) {
        let demand = self.build_demand(time, sources);
        let delay = self.get_delay(demand);
        if let Some(successor) = self.range.successor {
            if delay >= STALL_TIMEOUT + DRAIN_TIMEOUT {
                self.move_range(time, successor, sources);
            }
            return;
        }
        let (Overdue { target_index, entry_rate }, alternatives) = match self.range.overdue {
            // The source is not the cause, and a preferred one may do as well.
            Some(overdue) if self.is_credit_limited() => {
                (overdue, self.route.list_preferred(self.range.source))
            }
            Some(overdue) if delay < STALL_TIMEOUT => {
                (overdue, self.route.list_alternatives(self.range.source, demand))
            }
            _ => {
                let overdue = Overdue { target_index: demand.next_index, entry_rate: 0.0 };
                (overdue, &self.route.candidates[..])
            }
        };
        if self.trial.is_some() || self.range.get_delivered_index(&self.buffer) >= target_index {
            return;
        }
        let rank = self.route.get_rank(self.range.source);
        let is_consumer_slow = sources.backoff.is_saturated() && delay < STALL_TIMEOUT;
        let faster = alternatives.iter().enumerate().filter(move |&(other_rank, candidate)| {
            !is_consumer_slow || other_rank < rank || is_forwarder(candidate.source)
        });
        let faster = faster.map(|(_, candidate)| candidate).filter(|candidate| {
            self.route.is_faster(candidate, (self.range.source, entry_rate), demand)
        });
        probed.extend(faster.clone().map(|candidate| candidate.source));
        let index = target_index.min(LogIndex(self.range.last_index.0 + LEAD_ENTRY_COUNT + 1));
        // The nearest source answers first. A backlog waits for a better one, or it would never leave two near ones.
        let is_awaited = |candidate: &Candidate| {
            demand.has_backlog && candidate.is_answer_pending(search_start, demand)
        };
        let holders = (faster.clone())
            .filter(|candidate| candidate.is_holder(index, demand) || is_awaited(candidate));
        let holder = select_source(holders, demand);
        let is_holder = |other: &Candidate| other.is_holder(index, demand);
        if holder.is_some()
            && !faster.clone().any(|other| Some(other.source) == holder && is_holder(other))
        {
            self.search_start = Some(search_start);
            return;
        }
        let Some(holder) = holder else {
            self.search_start = Some(search_start);
            // A former member answers, but its log has ended. If the others have trimmed the next
            // entry, they must be asked for it: only `FeedTrimmed` leads to a snapshot or the archive.
            let trimmed = faster.filter(|candidate| candidate.has_trimmed_entry(demand));
            if let Some(source) = select_source(trimmed, demand).filter(|_| delay >= STALL_TIMEOUT)
            {
                self.route.record_failure(self.range.source, 0.0, demand);
                self.route.record_failure(source, 0.0, demand);
                sources.counters.record_change(SourceChange::Missing);
                self.move_range(time, source, sources);
            }
            return;
        };
        if self.has_backlog {
            // A backlog is limited by bandwidth, so the entries in flight are not requested again.
            self.route.record_failure(self.range.source, entry_rate, demand);
            sources.counters.record_change(SourceChange::Balanced);
            sources.get_source(self.range.source).schedule_request();
            (self.range.successor, self.progress.1) = (Some(holder), time);
        } else {
            sources.counters.record_change(SourceChange::Late);
            let range = Range::new(holder, &self.buffer, sources);
            self.trial = Some(Trial { range, end_time: time + TRIAL_DURATION_MAX });
        }
        sources.backoff.record_move(time);
    }

    /// Ends the range in use and any trial, and continues at `source`.
    pub(super) fn move_range(
        &mut self,
        time: DetectorTime,
        source: Endpoint,
        sources: &mut Sources,
    ) {
        let (lane, previous_source) = (self.lane, self.range.source);
        tracing::debug!(%lane, ?previous_source, ?source, "source changed");
        self.iter_sources().for_each(|source| sources.get_source(source).schedule_request());
        self.progress.1 = time;
        let trial = self.trial.take().filter(|trial| trial.range.source == source);
        self.range =
            trial.map_or_else(|| Range::new(source, &self.buffer, sources), |trial| trial.range);
    }

    /// Starts a trial of a preferred source that is level with the one in use, or has never failed.
    /// Adds those that might be level to `probed`.
    fn start_trial(
        &mut self,
        time: DetectorTime,
        probed: &mut Vec<Endpoint>,
        sources: &mut Sources,
    ) {
        if self.has_backlog || self.range.successor.is_some() {
            return;
        }
        let demand = self.build_demand(time, sources);
        let best_source = self.trial.as_ref().map_or(self.range.source, |trial| trial.range.source);
        let mut preferred = self
            .route
            .list_preferred(best_source)
            .iter()
            .filter(|candidate| candidate.estimate_rate(demand).is_infinite());
        probed.extend(preferred.clone().map(|candidate| candidate.source));
        let index = LogIndex(self.range.last_index.0.saturating_sub(LEAD_ENTRY_COUNT));
        let is_level = |candidate: &&Candidate| match candidate.has_failed() {
            true => candidate.is_holder(index, demand),
            false => candidate.is_usable(demand),
        };
        if let Some(candidate) = preferred.find(is_level).filter(|_| self.trial.is_none()) {
            sources.counters.record_change(SourceChange::Preferred);
            let end_time = time + TRIAL_DURATION_MAX.min(candidate.get_penalty() / 2);
            let range = Range::new(candidate.source, &self.buffer, sources);
            self.trial = Some(Trial { range, end_time });
        }
    }

    fn evaluate_trial(&mut self, time: DetectorTime, sources: &mut Sources) {
        let Some(Trial { range, end_time }) = &self.trial else { return };
        let (source, demand) =
            (range.source, Demand { has_backlog: false, ..self.build_demand(time, sources) });
        let [trial_index, index] =
            [range, &self.range].map(|range| range.get_delivered_index(&self.buffer).0);
        let is_late = self.find_fault(&self.range, demand).is_some();
        let is_preferred = self.route.get_rank(source) < self.route.get_rank(self.range.source);
        let is_behind = trial_index + LEAD_ENTRY_COUNT < index || sources.has_gap(source, time);
        let has_failed = (range.has_reply && is_behind) || self.find_fault(range, demand).is_some();
        if is_late && trial_index > index {
            self.route.record_failure(self.range.source, 0.0, demand);
            self.move_range(time, source, sources);
        } else if has_failed || self.has_backlog || !(is_late || is_preferred) {
            if has_failed {
                self.route.record_failed_trial(source, demand);
            }
            sources.get_source(source).schedule_request();
            self.trial = None;
        } else if is_preferred && time >= *end_time && range.has_reply {
            self.move_range(time, source, sources);
        }
    }
}
