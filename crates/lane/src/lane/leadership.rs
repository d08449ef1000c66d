//! What a member does while it leads: it admits transactions and closes rounds.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    CommitTime, IdExpiry, MemberMeasurements, NodeHealth, NodeId, OrderPoint, Progress, Refusal,
    Round, Timestamp, Transaction,
};

use super::Lane;
use super::backlog::BacklogSender;
use super::succession::Succession;
use crate::admission::Admission;
use crate::compression::BatchCompressor;
use crate::consensus::{Member, NewEntry};
use crate::expiry::{LeaderExpiry, find_date_refusal, find_expiry_refusal};
use crate::host_context::HostContext;
use crate::lookahead::{Lookahead, Tick};
use crate::replication_monitor::{ReplicationMonitor, find_replaced_voter};

/// A leader with no new batch positions still records an order point after this many rounds. That
/// bounds what aggregators and members retain, and what a cold start recomputes.
const ORDER_POINT_INTERVAL_ROUNDS: u64 = 200;
/// In this time after an election, a leader can lose to a competing one without being slow.
const COMPETING_ELECTION_TIME: Duration = Duration::from_millis(500);

/// What a member holds while it leads one term.
pub(super) struct Leadership {
    admission: Admission,
    compressor: BatchCompressor,
    /// The last order point in the log.
    order_point: OrderPoint,
    expiry: LeaderExpiry,
    pub replication: ReplicationMonitor,
    pub backlogs: BTreeMap<NodeId, BacklogSender>,
    lookahead: Lookahead,
    pub elected_at: Timestamp,
    pub succession: Succession,
    /// Whether this member has ended the term itself.
    pub has_stepped_down: bool,
}

impl Lane {
    /// Lets this member admit transactions, if it leads, has all IDs and has had a commit time.
    pub fn update_admission(&mut self, context: &HostContext) {
        if self.has_all_ids()
            && context.wall_clock.get_last_time().is_some()
            && let Some(admission) = self.get_admission()
        {
            admission.start_admitting(context.lookup_count);
        }
    }

    pub(super) fn is_admitting(&self) -> bool {
        self.member.is_leader()
            && self.has_all_ids()
            && (self.leadership.as_ref())
                .is_some_and(|leadership| leadership.admission.has_started())
    }

    /// Logs `changes` with one of the next entries, if this member leads the lane. Returns false if
    /// they have too many policies.
    pub fn request_expiry(&mut self, changes: &IdExpiry) -> bool {
        self.leadership.as_mut().is_none_or(|leadership| leadership.expiry.request_changes(changes))
    }

    /// Returns the refusal of `transaction` if its ID has expired.
    #[inline]
    pub fn find_expiry_refusal(&self, transaction: Transaction<'_>) -> Option<Refusal> {
        let leader = self.leadership.as_ref().map(|leadership| &leadership.expiry);
        find_expiry_refusal(transaction, self.member.get_log(), leader)
    }

    /// Returns the refusal of `transaction` for its date, if this member leads and finds that its ID is new.
    #[inline]
    pub fn find_date_refusal(
        &self,
        transaction: Transaction<'_>,
        time: Option<CommitTime>,
    ) -> Option<Refusal> {
        let leader = &self.leadership.as_ref()?.expiry;
        find_date_refusal(transaction, time, self.member.get_log(), leader)
    }

    /// Returns the admission state if this member leads the lane.
    #[inline]
    pub fn get_admission(&mut self) -> Option<&mut Admission> {
        let admission = &mut self.leadership.as_mut()?.admission;
        (self.member.is_leader() && admission.get_term() == self.member.get_term())
            .then_some(admission)
    }

    /// Starts or ends the leadership to match the member's state. Returns whether it changed.
    pub fn update_leadership(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        context: &HostContext,
    ) -> bool {
        if self.get_admission().is_some() {
            return false;
        }
        if !self.member.is_leader() {
            let Some(leadership) = self.leadership.take() else { return false };
            if !leadership.has_stepped_down {
                let (lane, term) = (self.member.get_lane(), self.member.get_term());
                tracing::info!(%lane, %term, "leader deposed");
                self.was_deposed |= now >= leadership.elected_at + COMPETING_ELECTION_TIME
                    || self.member.get_preferred_leader() == Some(self.member.get_id().node);
            }
            return true;
        }
        let (log, term) = (self.member.get_log(), self.member.get_term());
        let cause = self.liveness.election_cause;
        tracing::info!(lane = %self.member.get_lane(), %term, %cause, "leader elected");
        self.measurements.election_counts[cause as usize] += 1;
        let last = log.get_last();
        let bytes_max = context.limits.pending_bytes;
        let mut admission = Admission::new(term, last.id.index.next(), u64::MAX, bytes_max);
        for entry in self.id_tracker.iter_unpositioned().chain(log.iter_unapplied()) {
            // After a restart, the ID index can be ahead of the commit index. No insert would release those.
            if !entry.batch.is_empty() && entry.index > self.id_tracker.get_recovered_index() {
                admission.inherit_batch(entry, &context.hasher);
            }
        }
        self.leadership = Some(Leadership {
            admission,
            compressor: BatchCompressor::default(),
            order_point: log.find_last_order_point(),
            expiry: LeaderExpiry::new(log),
            replication: ReplicationMonitor::new(
                context.config.get_round_duration(),
                last.id.index,
            ),
            backlogs: BTreeMap::new(),
            lookahead: Lookahead::new(context.config.get_round_duration()),
            elected_at: now,
            succession: Succession::None,
            has_stepped_down: false,
        });
        self.update_admission(context);
        // The first entry of the term commits the inherited ones and skips the missed rounds.
        self.close_round(ended_round.max(last.round), context);
        self.member.send_heartbeats(&mut self.output);
        true
    }

    /// Closes the rounds through `ended_round` and its lookahead, if this member leads.
    pub(super) fn close_due_rounds(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        context: &HostContext,
    ) {
        let Some(Leadership { lookahead, admission, .. }) = &mut self.leadership else { return };
        let lag = estimate_commit_lag(&self.member, lookahead, context);
        lookahead.update_duration(lag, context.ticks.get_interval());
        let (lookahead, round_us) =
            (lookahead.get_duration(), context.config.get_round_duration().as_micros());
        let find_round = |ahead: Duration| {
            Round(ended_round.0 + ((ahead.as_micros() + round_us / 2) / round_us) as u64)
        };
        // A batch that has waited for a late tick must not wait for the lookahead too, so a skip closes the rest.
        // A rising lookahead adds a round per tick, for which a second entry is not worth its cost.
        let batch_round = ended_round.max(Round(self.member.get_log().get_last().round.0 + 1));
        if batch_round.0 + 1 < find_round(lookahead).0 && admission.has_open_batch() {
            self.close_round(batch_round, context);
        }
        let round =
            find_round(lookahead + self.start_term_change(now, context).unwrap_or_default());
        if round > self.member.get_log().get_last().round {
            self.close_round(round, context);
        }
        self.member.send_heartbeats(&mut self.output);
        let leadership = self.leadership.as_mut().expect("this member leads");
        leadership.lookahead.record_tick(Tick {
            last_index: self.member.get_log().get_last().id.index,
            due_time: context.ticks.get_next_tick(),
            time: now,
            reply_time: context.peers.get_time() + context.ticks.get_interval(),
        });
        if context.ticks.is_idle() {
            leadership.lookahead.discard_waits();
        }
        leadership.replication.update_records(context, &mut self.member, &mut self.output);
    }

    /// Passes the voters' progress to the lookahead, if this member leads.
    pub(super) fn record_syncs(&mut self, now: Timestamp, context: &HostContext) {
        let Some(Leadership { lookahead, .. }) = &mut self.leadership else { return };
        for &voter in self.member.get_log().get_voters() {
            // A follower's mark leaves at once, but its reply waits for its tick.
            let is_follower = voter != self.member.get_id();
            let deferral = context.config.get_round_duration() * u32::from(is_follower);
            lookahead.record_sync(
                now,
                voter.node,
                self.member.get_synced_index_of(voter),
                deferral,
            );
        }
    }

    pub(super) fn build_measurements(
        &self,
        head_round: Round,
        node_health: NodeHealth,
    ) -> MemberMeasurements {
        let lookahead =
            self.leadership.as_ref().map(|leadership| leadership.lookahead.get_duration());
        MemberMeasurements {
            head_round,
            synced_round: self.get_synced_round(),
            is_leader_suspected: self.member.is_leaderless(),
            node_health,
            lookahead_us: lookahead.unwrap_or_default().as_micros() as u64,
            ..self.measurements
        }
    }

    /// Appends the open batch, or a skip if it is empty, as the entry that closes `round`.
    fn close_round(&mut self, round: Round, context: &HostContext) {
        let leadership = self.leadership.as_mut().expect("only a leader closes rounds");
        let progress = build_progress(&self.member, leadership, &context.order);
        if let Some(progress) = &progress {
            leadership.order_point = progress.order_point;
            leadership.expiry.record_logged_changes();
        }
        let batch =
            leadership.admission.seal_batch(self.member.get_log().get_last().id.index.next());
        let batch = leadership.compressor.encode_batch(
            batch,
            context.payload_split,
            context.config.nodes.iter().any(|node| node.apply_only),
            &context.compression_budget,
        );
        self.measurements.record_bytes += batch.get_record_bytes() as u64;
        self.measurements.stored_bytes += batch.as_bytes().len() as u64;
        self.measurements.skip_count += u64::from(batch.is_empty());
        self.measurements.batch_count += u64::from(!batch.is_empty());
        let promotable = leadership.replication.find_promotable(&self.member, &self.member_ranks);
        let replaced =
            promotable.and_then(|node| find_replaced_voter(&self.member, node, &self.member_ranks));
        let removable = leadership
            .replication
            .find_removable(&self.member, &self.member_ranks)
            .filter(|_| self.has_all_ids());
        let time = context.wall_clock.get_last_time();
        let entry = NewEntry { round, progress, batch, time, promotable, replaced, removable };
        self.member.append_entry(entry, &mut self.output);
    }
}

/// Returns by how much the lane that `member` leads commits later than a healthy one.
fn estimate_commit_lag(member: &Member, lookahead: &Lookahead, context: &HostContext) -> Duration {
    let voters = member.get_log().get_weighted_voters().iter().map(|voter| {
        let round_trip = context.get_round_trip_to(voter.node);
        let delay = lookahead.estimate_delay(context.peers.get_time(), voter.node, round_trip);
        (context.get_region_index(voter.node), delay)
    });
    context.clock_sync.get_delays().compute_lag(&Vec::from_iter(voters))
}

/// Returns the positions and the order point for the next entry, if a batch has a new position, the
/// operator has expired IDs, or `ORDER_POINT_INTERVAL_ROUNDS` have passed since the last order point.
fn build_progress(member: &Member, leadership: &Leadership, order: &OrderView) -> Option<Progress> {
    let (order_point, id_expiry) =
        (leadership.order_point, leadership.expiry.get_unlogged_changes());
    let (low_watermark, end) = (order.get_low_watermark(), order.get_end());
    // A low watermark past this log's order point means that a later leader exists.
    if low_watermark.round > order_point.round || end.round <= order_point.round {
        return None;
    }
    let new_slots = order.iter_slots(member.get_lane(), |header| header.round <= order_point.round);
    let positions: Vec<_> = new_slots.map(|slot| (slot.header.index, slot.position)).collect();
    let is_due = end.round.0 - order_point.round.0 >= ORDER_POINT_INTERVAL_ROUNDS;
    let commit_index = member.get_log().get_commit_index();
    (is_due || !id_expiry.is_empty() || !positions.is_empty()).then_some(Progress {
        commit_index,
        order_point: end,
        low_watermark,
        positions,
        id_expiry: id_expiry.clone(),
    })
}
