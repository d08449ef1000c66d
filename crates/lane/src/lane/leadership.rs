//! What a member does while it leads: it admits transactions, closes rounds and measures its lag.

use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    Checkpoint, IdTime, MemberMeasurements, NodeId, Progress, Refusal, Round, Timestamp,
};

use super::Lane;
use crate::admission::Admission;
use crate::clock_sync::ClockSync;
use crate::compression::BatchCompressor;
use crate::consensus::{Member, NewEntry};
use crate::expiry::{LeaderExpiry, find_expiry_refusal};
use crate::lookahead::Lookahead;
use crate::shared::Shared;
use crate::sync_times::SyncTimes;

/// A leader with no positions to state still records a checkpoint after this many rounds. That
/// bounds what aggregators and members retain, and what a cold start recomputes.
const CHECKPOINT_INTERVAL_ROUNDS: u64 = 200;
/// The lag beyond this leader's own that the preferred leader may have when it gets the lane back.
const RETURN_LAG_TOLERANCE: Duration = Duration::from_millis(30);
/// A leader hands its lane to a member that has been faster by this much for `HANDOVER_DELAY`. It
/// exceeds the usual lookahead plus `RETURN_LAG_TOLERANCE`, so the lane does not return at once.
const HANDOVER_GAIN_MIN: Duration = Duration::from_millis(100);
const HANDOVER_DELAY: Duration = Duration::from_secs(5);

/// What a member holds while it leads one term.
pub(super) struct Leadership {
    admission: Admission,
    compressor: BatchCompressor,
    /// The last checkpoint in the log.
    checkpoint: Checkpoint,
    expiry: LeaderExpiry,
    sync_times: SyncTimes,
    lookahead: Lookahead,
    /// The last tick at which no member was faster than this leader.
    fastest_at: Timestamp,
}

impl Lane {
    /// Lets this member admit transactions, if it leads and the last gap has just closed.
    pub fn update_admission(&mut self, look_up_count: u64) {
        if self.has_all_ids()
            && let Some(admission) = self.get_admission()
        {
            admission.start_admitting(look_up_count);
        }
    }

    /// Raises the expiry horizon with one of the next entries, if this member leads the lane.
    pub fn request_expiry(&mut self, horizon: IdTime) {
        self.leadership.iter_mut().for_each(|it| it.expiry.request_horizon(horizon));
    }

    /// Returns the refusal of `id` if it is below an expiry horizon.
    #[inline]
    pub fn find_expiry_refusal(&self, id: &[u8]) -> Option<Refusal> {
        let leader = self.leadership.as_ref().map(|leadership| &leadership.expiry);
        find_expiry_refusal(id, self.member.get_log(), leader)
    }

    /// Returns the admission state if this member leads the lane.
    #[inline]
    pub fn get_admission(&mut self) -> Option<&mut Admission> {
        let admission = &mut self.leadership.as_mut()?.admission;
        (self.member.is_leader() && admission.get_term() == self.member.get_term())
            .then_some(admission)
    }

    /// Returns whether this member leads, and `follower` lags no more than the lane does.
    pub(super) fn is_follower_fast(&self, follower: NodeId, shared: &Shared) -> bool {
        self.leadership.as_ref().is_some_and(|Leadership { sync_times, lookahead, .. }| {
            let excess = sync_times.find_excess(follower, shared.clock_sync.get_delays());
            excess.is_some_and(|excess| excess <= lookahead.get_duration() + RETURN_LAG_TOLERANCE)
        })
    }

    /// Returns the preferred leader if it is ready to take over, or else the nearest member that is.
    pub(super) fn find_successor(&self, shared: &Shared) -> Option<NodeId> {
        let member = &self.member;
        let nodes = member.iter_peers().filter(|&it| self.liveness.is_ready_successor(member, it));
        nodes.min_by_key(|&it| {
            (Some(it) != member.get_preferred_leader(), shared.get_round_trip_to(it))
        })
    }

    /// Plans a transfer if this leader is draining, or if the voter that replaces it is committed.
    fn plan_handover_if_leaving(&mut self, now: Timestamp, shared: &Shared) {
        let (member, log) = (&self.member, self.member.get_log());
        let is_replaced = !member.is_listed()
            && member.has_surplus_voter()
            && log.get_change_index() <= log.get_commit_index();
        if (is_replaced || member.is_draining(member.get_id().node))
            && let Some(successor) = self.find_successor(shared)
        {
            self.liveness.plan_handover(now, successor, member);
        }
    }

    /// Plans a transfer if this member leads, and its own disk or link has been slow for long.
    fn plan_handover_if_slow(&mut self, now: Timestamp, clock: &ClockSync) {
        let Some(Leadership { sync_times, fastest_at, .. }) = &mut self.leadership else { return };
        let (node, link_excess) = (self.member.get_id().node, clock.get_link_excess(now));
        match sync_times.find_faster_member(
            node,
            link_excess,
            HANDOVER_GAIN_MIN,
            clock.get_delays(),
            |follower| self.liveness.is_ready_successor(&self.member, follower),
        ) {
            None => *fastest_at = now,
            Some(successor) if now >= *fastest_at + HANDOVER_DELAY => {
                self.liveness.plan_handover(now, successor, &self.member);
            }
            Some(_) => {}
        }
    }

    /// Measures the commits since the last call. Requires that `update_leadership` has just run.
    pub fn update_lookahead(&mut self, now: Timestamp, was_paused: bool, shared: &Shared) {
        let Some(Leadership { sync_times, lookahead, .. }) = &mut self.leadership else { return };
        if was_paused {
            sync_times.restart_measurements(now);
        }
        let (delays, reply_delay) = (shared.clock_sync.get_delays(), shared.ticks.get_interval());
        if let Some(lag) = sync_times.measure_lag(now, &self.member, delays, reply_delay) {
            lookahead.record_lag(now, lag);
        }
    }

    /// Starts or ends the leadership to match the member's state. Returns whether it changed.
    pub fn update_leadership(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        shared: &Shared,
    ) -> bool {
        if self.get_admission().is_some() {
            return false;
        }
        if !self.member.is_leader() {
            return self.leadership.take().is_some();
        }
        let (log, term) = (self.member.get_log(), self.member.get_term());
        tracing::info!(lane = %self.member.get_lane(), %term, "leader elected");
        self.measurements.election_count += 1;
        let last = log.get_last();
        let sequence = if self.has_all_ids() { shared.look_up_count } else { u64::MAX };
        let bytes_max = shared.limits.pending_bytes;
        let mut admission = Admission::new(term, last.id.index.next(), sequence, bytes_max);
        for entry in self.id_tracker.iter_unpositioned().chain(log.iter_unapplied()) {
            if !entry.batch.is_empty() {
                admission.inherit_batch(entry, &shared.hasher);
            }
        }
        self.leadership = Some(Leadership {
            admission,
            compressor: BatchCompressor::default(),
            checkpoint: log.find_last_checkpoint(),
            expiry: LeaderExpiry::new(log),
            sync_times: SyncTimes::new(&shared.config, &self.member),
            lookahead: Lookahead::default(),
            fastest_at: now,
        });
        self.liveness.handle_elected(now, &self.member);
        // The first entry of the term commits the inherited ones and skips the missed rounds.
        self.close_round(now, ended_round.max(last.round), shared);
        self.member.send_heartbeats(shared.ticks.may_be_idle(now), &mut self.output);
        true
    }

    /// Closes the rounds through `ended_round` and its lookahead, if this member leads.
    pub(super) fn close_due_rounds(&mut self, now: Timestamp, ended_round: Round, shared: &Shared) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.sync_times.update_members(&shared.config, &self.member);
        self.plan_handover_if_leaving(now, shared);
        self.plan_handover_if_slow(now, &shared.clock_sync);
        if let Some(Leadership { lookahead, .. }) = &self.leadership {
            let round_duration = shared.config.get_round_duration();
            let change = self.liveness.start_term_change(now, &self.member);
            let change_time = change.map(|change| shared.estimate_change_time(change));
            let ahead = lookahead.get_duration().max(change_time.unwrap_or_default());
            let round_count = ahead.as_micros().div_ceil(round_duration.as_micros()) as u64;
            let round = Round(ended_round.0 + round_count);
            if round > self.member.get_log().get_last().round {
                self.close_round(now, round, shared);
            }
            self.member.send_heartbeats(shared.ticks.may_be_idle(now), &mut self.output);
        }
    }

    pub(super) fn build_measurements(&self, head_round: Round) -> MemberMeasurements {
        let log = self.member.get_log();
        let lookahead = self.leadership.as_ref().map(|it| it.lookahead.get_duration());
        MemberMeasurements {
            head_round,
            synced_round: log.get_point(log.get_synced_index()).map_or(Round(0), |it| it.round),
            is_leader_suspected: self.member.is_leaderless(),
            lookahead_us: lookahead.unwrap_or_default().as_micros() as u64,
            ..self.measurements
        }
    }

    /// Appends the open batch, or a skip if it is empty, as the entry that closes `round`.
    fn close_round(&mut self, now: Timestamp, round: Round, shared: &Shared) {
        let leadership = self.leadership.as_mut().expect("only a leader closes rounds");
        let progress = build_progress(&self.member, leadership, &shared.order);
        if let Some(progress) = &progress {
            leadership.checkpoint = progress.checkpoint;
            leadership.expiry.record_logged_horizon(progress.expiry_horizon);
        }
        let batch =
            leadership.admission.seal_batch(self.member.get_log().get_last().id.index.next());
        let batch = leadership.compressor.encode_batch(batch, &shared.compression_budget);
        self.measurements.record_bytes += batch.get_record_bytes() as u64;
        self.measurements.stored_bytes += batch.as_bytes().len() as u64;
        self.measurements.skip_count += u64::from(batch.is_empty());
        self.measurements.batch_count += u64::from(!batch.is_empty());
        leadership.sync_times.record_append(now);
        let promotable = self.liveness.find_promotable(&self.member);
        let removable = self.liveness.find_removable(&self.member).filter(|_| self.has_all_ids());
        let entry = NewEntry { round, progress, batch, promotable, removable };
        self.member.append_entry(entry, &mut self.output);
    }
}

/// Returns what the summaries have established since the last checkpoint, if it is worth recording.
fn build_progress(member: &Member, leadership: &Leadership, order: &OrderView) -> Option<Progress> {
    let (checkpoint, new_horizon) =
        (leadership.checkpoint, leadership.expiry.get_unlogged_horizon());
    let (floor, end) = (order.get_floor(), order.get_end());
    // A floor past this log's checkpoint means that a later leader exists.
    if floor.round > checkpoint.round || end.round <= checkpoint.round {
        return None;
    }
    let slots = order.get_slots(member.get_lane());
    let new_slots =
        slots.range(slots.partition_point(|slot| slot.header.round <= checkpoint.round)..);
    let positions: Vec<_> = new_slots.map(|slot| (slot.header.index, slot.position)).collect();
    let is_due = end.round.0 - checkpoint.round.0 >= CHECKPOINT_INTERVAL_ROUNDS;
    let commit_index = member.get_log().get_commit_index();
    (is_due || new_horizon.is_some() || !positions.is_empty()).then_some(Progress {
        commit_index,
        checkpoint: end,
        floor,
        positions,
        expiry_horizon: new_horizon.unwrap_or_default(),
    })
}
