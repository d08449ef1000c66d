//! Serves all tails that are behind the recent batches from at most [`SCAN_COUNT_MAX`] scans.
//!
//! No tail owns a scan. In each pass, a tail uses the furthest scan whose range holds its position:
//! - A scan runs at the rate of its fastest tail. A tail that falls behind it waits for another.
//! - If there are too few scans, they are time-sliced, and banks are served round-robin.
//! - While the lanes are the limit, the scan that is nearest to the next one, or to the recent
//!   batches, gets most of the bandwidth. So scans merge and end, instead of all falling behind.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use lanecast_protocol::{ClientId, ErrorKind, Outbox, Position, Round, StateMachine, Timestamp};

use super::chunk::{CHUNK_BYTES, Chunk};
use super::scan::Scan;
use super::scan_source::{HistoryContext, ScanSource};
use super::tail::Tail;
use super::{STALL_TIMEOUT, describe_stall};
use crate::applied_state::AppliedState;

const SCAN_COUNT_MAX: usize = 4;
/// A tail that is at most this far ahead of an active scan waits for it.
const JOIN_DISTANCE_BYTES: u64 = 64 << 20;
/// A scan is *active* for this long after it had an unblocked tail. Any other may be preempted.
const ACTIVE_DURATION: Duration = Duration::from_millis(100);
/// A scan that has only blocked tails for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// An active scan may be preempted this long after its first progress, or after its start if it has
/// made none.
const TIME_SLICE: Duration = Duration::from_millis(500);
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// A throttled scan reads one byte per this many of the prioritized one, and at least one chunk per
/// [`ACTIVE_DURATION`].
const PRIORITY_RATIO: isize = 4;

struct ScheduledScan {
    scan: Scan,
    preemptible_at: Timestamp,
    /// When it last had an unblocked tail, last advanced, and last found its source empty.
    demanded_at: Timestamp,
    advanced_at: Option<Timestamp>,
    starved_at: Option<Timestamp>,
    /// What it may read while it is throttled.
    balance_bytes: isize,
}

/// What the tails of one scan need in this pass.
#[derive(Clone, Copy, Default)]
struct Demand {
    has_tails: bool,
    /// The lowest and the highest position of the unblocked tails.
    unblocked_positions: Option<(Position, Position)>,
}

#[derive(Default)]
pub(super) struct ScanScheduler {
    scans: Vec<ScheduledScan>,
    /// [`JOIN_DISTANCE_BYTES`] in positions.
    join_distance: u64,
    started_count: u64,
}

impl ScheduledScan {
    fn is_active(&self, now: Timestamp) -> bool {
        now < self.demanded_at + ACTIVE_DURATION
    }

    fn is_reading_lanes(&self, now: Timestamp) -> bool {
        self.is_active(now) && matches!(self.scan.source, ScanSource::Lanes(_))
    }

    /// Returns how well this scan serves `position`, if it does. Higher is better.
    fn rank_position(
        &self,
        now: Timestamp,
        position: Position,
        join_distance: u64,
    ) -> Option<(bool, Position)> {
        let next_position = self.scan.get_next_position();
        if (self.scan.get_start()..next_position).contains(&position) {
            return Some((true, next_position));
        }
        if let Some(failure) = self.scan.get_failure() {
            return failure.positions.contains(&position).then_some((false, next_position));
        }
        let can_join = self.is_active(now) && self.scan.source.is_readable();
        let distance = position.0.checked_sub(next_position.0)?;
        (distance <= join_distance * u64::from(can_join)).then_some((true, next_position))
    }
}

impl ScanScheduler {
    pub fn iter_scans(&mut self) -> impl Iterator<Item = &mut Scan> {
        self.scans.iter_mut().map(|scheduled| &mut scheduled.scan)
    }

    pub fn get_started_count(&self) -> u64 {
        self.started_count
    }

    pub fn find_chunk(&mut self, position: Position) -> Option<&mut Chunk> {
        self.iter_scans().find_map(|scan| scan.find_chunk(position))
    }

    pub fn close_scans(&mut self, outbox: &mut Outbox) {
        self.scans.drain(..).for_each(|mut scheduled| scheduled.scan.source.close_source(outbox));
    }

    /// Opens, advances and closes scans for `tails`, which are behind the recent batches, and marks
    /// the tails that have failed. Returns whether a scan has advanced.
    pub fn poll_scans(
        &mut self,
        now: Timestamp,
        tails: &mut [&mut Tail],
        (state, applied_round): (&mut AppliedState<impl StateMachine>, Round),
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        if tails.is_empty() {
            self.close_scans(outbox);
            return Ok(false);
        }
        self.join_distance = JOIN_DISTANCE_BYTES / state.recent.estimate_transaction_bytes().max(1);
        self.close_unused_scans(now, tails, outbox);
        while self.open_scan(now, tails, context, outbox) {}
        let advanced_scans = self.advance_scans(now, tails, state, applied_round, context)?;
        self.iter_scans().for_each(|scan| scan.poll_source(now, context, outbox));
        for tail in tails.iter_mut().filter(|tail| !tail.is_blocked()) {
            if let Some(index) = self.find_scan(now, tail.get_position()) {
                update_tail(now, tail, &self.scans[index].scan, advanced_scans[index]);
            }
        }
        Ok(advanced_scans.contains(&true))
    }

    /// Returns the index of the scan that serves `position`.
    fn find_scan(&self, now: Timestamp, position: Position) -> Option<usize> {
        let ranks = self.scans.iter().enumerate().filter_map(|(index, scheduled)| {
            Some((scheduled.rank_position(now, position, self.join_distance)?, index))
        });
        ranks.max().map(|(_, index)| index)
    }

    fn compute_demands(&self, now: Timestamp, tails: &[&mut Tail]) -> [Demand; SCAN_COUNT_MAX] {
        let mut demands = [Demand::default(); SCAN_COUNT_MAX];
        for tail in tails {
            let position = tail.get_position();
            let Some(index) = self.find_scan(now, position) else { continue };
            let Demand { has_tails, unblocked_positions } = &mut demands[index];
            *has_tails = true;
            if !tail.is_blocked() {
                let (lowest, highest) = unblocked_positions.unwrap_or((position, position));
                *unblocked_positions = Some((lowest.min(position), highest.max(position)));
            }
        }
        demands
    }

    fn close_unused_scans(&mut self, now: Timestamp, tails: &[&mut Tail], outbox: &mut Outbox) {
        let mut demands = self.compute_demands(now, tails).into_iter();
        self.scans.retain_mut(|scheduled| {
            let demand = demands.next().expect("there is one demand per scan");
            if demand.unblocked_positions.is_some() {
                scheduled.demanded_at = now;
            }
            let is_used = demand.has_tails && now < scheduled.demanded_at + IDLE_TIMEOUT;
            if !is_used {
                scheduled.scan.source.close_source(outbox);
            }
            is_used
        });
    }

    /// Opens a scan for the waiting tail whose turn it is, if a slot is free or can be preempted.
    fn open_scan(
        &mut self,
        now: Timestamp,
        tails: &[&mut Tail],
        context: &mut HistoryContext<'_>,
        outbox: &mut Outbox,
    ) -> bool {
        let preempted_index = (self.scans.iter().enumerate())
            .filter(|(_, scheduled)| !scheduled.is_active(now) || now >= scheduled.preemptible_at)
            .min_by_key(|(_, scheduled)| (scheduled.is_active(now), scheduled.preemptible_at))
            .map(|(index, _)| index);
        let is_full = self.scans.len() == SCAN_COUNT_MAX;
        if is_full && preempted_index.is_none() {
            return false;
        }
        let Some(tail) = self.select_waiting_tail(now, tails) else { return false };
        if let Some(index) = preempted_index.filter(|_| is_full) {
            self.scans.swap_remove(index).scan.source.close_source(outbox);
        }
        self.started_count += 1;
        let (position, recent_start) = (tail.get_position(), context.recent_start);
        tracing::debug!(client_id = %tail.client_id, %position, %recent_start, "starting a scan");
        let mut scan = Scan::new(now, position, tail.get_cursor());
        scan.poll_source(now, context, outbox);
        self.scans.push(ScheduledScan {
            scan,
            preemptible_at: now + START_TIMEOUT,
            demanded_at: now,
            advanced_at: None,
            starved_at: None,
            balance_bytes: 0,
        });
        true
    }

    /// Takes the waiting tail of the bank that has made no progress for the longest time, and returns
    /// the lowest waiting tail whose scan that one would join.
    fn select_waiting_tail<'a>(&self, now: Timestamp, tails: &'a [&mut Tail]) -> Option<&'a Tail> {
        let unblocked = tails.iter().map(|tail| &**tail).filter(|tail| !tail.is_blocked());
        let is_waiting = |tail: &&Tail| self.find_scan(now, tail.get_position()).is_none();
        let waiting = Vec::from_iter(unblocked.clone().filter(is_waiting));
        if waiting.is_empty() {
            return None;
        }
        let mut progress_times = BTreeMap::<ClientId, Timestamp>::new();
        for tail in unblocked {
            let latest = progress_times.entry(tail.client_id).or_default();
            *latest = tail.get_progress_time().max(*latest);
        }
        let next = (waiting.iter())
            .min_by_key(|tail| (progress_times[&tail.client_id], tail.get_progress_time()))?;
        let lowest_position = next.get_position().0.saturating_sub(self.join_distance);
        (waiting.iter().copied().filter(|tail| tail.get_position().0 >= lowest_position))
            .min_by_key(|tail| tail.get_position())
    }

    /// Returns the index of the scan that is nearest to its end, if the lanes are its limit.
    fn find_prioritized_scan(&self, now: Timestamp, recent_start: Position) -> Option<usize> {
        let scans = self.scans.iter().enumerate().filter(|(_, scan)| scan.is_reading_lanes(now));
        let positions = scans.clone().map(|(_, scheduled)| scheduled.scan.get_next_position());
        let (index, nearest) = scans.min_by_key(|(_, scheduled)| {
            let position = scheduled.scan.get_next_position();
            let end = positions.clone().filter(|&other| other > position).min();
            end.unwrap_or(recent_start).0.saturating_sub(position.0)
        })?;
        nearest.starved_at.is_some_and(|time| now < time + ACTIVE_DURATION).then_some(index)
    }

    /// Reads at most one chunk per scan, and returns which scans have advanced.
    fn advance_scans(
        &mut self,
        now: Timestamp,
        tails: &[&mut Tail],
        state: &mut AppliedState<impl StateMachine>,
        applied_round: Round,
        context: &HistoryContext<'_>,
    ) -> io::Result<[bool; SCAN_COUNT_MAX]> {
        let demands = self.compute_demands(now, tails);
        let prioritized_index = self.find_prioritized_scan(now, context.recent_start);
        let (mut advanced_scans, mut granted_bytes) = ([false; SCAN_COUNT_MAX], 0);
        for (index, scheduled) in self.scans.iter_mut().enumerate() {
            let Some((lowest, highest)) = demands[index].unblocked_positions else { continue };
            let is_throttled = prioritized_index.is_some_and(|prioritized| prioritized != index)
                && scheduled.is_reading_lanes(now)
                && scheduled.balance_bytes < 0
                && scheduled.advanced_at.is_some_and(|time| now < time + ACTIVE_DURATION);
            let scan = &mut scheduled.scan;
            if highest < scan.get_next_position()
                || is_throttled
                || !scan.evict_chunks(lowest, state)
            {
                continue;
            }
            let Some(read_bytes) = scan.read_chunk(state, applied_round)? else {
                scheduled.starved_at = Some(now);
                continue;
            };
            advanced_scans[index] = true;
            if scheduled.advanced_at.replace(now).is_none() {
                scheduled.preemptible_at = now + TIME_SLICE;
            }
            scheduled.balance_bytes = scheduled.balance_bytes.max(0) - read_bytes as isize;
            if prioritized_index == Some(index) {
                granted_bytes = read_bytes as isize / PRIORITY_RATIO;
            }
        }
        for ScheduledScan { balance_bytes, .. } in &mut self.scans {
            *balance_bytes = (*balance_bytes + granted_bytes).min(CHUNK_BYTES as isize);
        }
        Ok(advanced_scans)
    }
}

/// Passes the progress or the failure of `scan` to `tail`, if that waits for its next chunk.
fn update_tail(now: Timestamp, tail: &mut Tail, scan: &Scan, has_advanced: bool) {
    if tail.get_position() < scan.get_next_position() {
        return;
    }
    if let Some(failure) = scan.get_failure() {
        tail.failure = Some((failure.kind, failure.message.clone()));
    } else if has_advanced {
        tail.record_progress(now, scan.get_cursor());
    } else if matches!(scan.source, ScanSource::Lanes(_) | ScanSource::Probe(..))
        && now >= tail.get_progress_time().max(scan.source_opened_at) + STALL_TIMEOUT
    {
        tail.failure = Some((ErrorKind::Unavailable, describe_stall(tail, STALL_TIMEOUT)));
    }
}
