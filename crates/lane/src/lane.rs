//! One lane on one node: joins its consensus member to timers, admission and the ID index.

use std::sync::Arc;
use std::time::Duration;

use lanecast_merge::OrderView;
use lanecast_protocol::{
    Checkpoint, ClusterConfig, ConsensusMessage, DiskStamp, Endpoint, Entry, IdHasher, IdTime,
    Incarnation, LaneCheckpoint, LogIndex, MarkReport, MemberId, MemberStatus, NodeId, NodeMessage,
    Progress, Refusal, Role, Round, Term, Timestamp, WalRecord,
};
use rand::rngs::Xoshiro256PlusPlus;

use crate::IdCommand;
use crate::admission::Admission;
use crate::clock_sync::ClockSync;
use crate::consensus::{Member, MemberOutput, NewEntry};
use crate::disk_check::LaneEvidence;
use crate::effects::{Consumer, DiskRead, Effects, WalWrite, WriteToken};
use crate::expiry::{LeaderExpiry, find_expiry_refusal};
use crate::id_backfill::IdBackfill;
use crate::id_tracker::IdTracker;
use crate::limits::{LaneLimits, MESSAGE_ENTRY_BYTES};
use crate::liveness::{Liveness, TermChange};
use crate::lookahead::Lookahead;
use crate::peer_monitor::PeerMonitor;
use crate::sync_times::SyncTimes;
use crate::tick_schedule::TickSchedule;

/// A leader with no positions to state still records a checkpoint after this many rounds. That
/// bounds what aggregators and members retain, and what a cold start recomputes.
const CHECKPOINT_INTERVAL_ROUNDS: u64 = 200;
/// The lag beyond this leader's own that the preferred leader may have when it gets the lane back.
const RETURN_LAG_TOLERANCE: Duration = Duration::from_millis(30);
/// A leader hands its lane to a member that has been faster by this much for `HANDOVER_DELAY`. It
/// exceeds the usual lookahead plus `RETURN_LAG_TOLERANCE`, so the lane does not return at once.
const HANDOVER_GAIN_MIN: Duration = Duration::from_millis(100);
const HANDOVER_DELAY: Duration = Duration::from_secs(5);

/// What all lanes of a node share.
pub struct Shared {
    pub config: Arc<ClusterConfig>,
    pub clock_sync: ClockSync,
    pub ticks: TickSchedule,
    pub peers: PeerMonitor,
    pub limits: LaneLimits,
    pub hasher: IdHasher,
    pub order: OrderView,
    pub random: Xoshiro256PlusPlus,
    /// The number of look-ups issued so far.
    pub look_up_count: u64,
    /// No lane asks for a chunk of IDs before this time.
    pub next_chunk_request: Timestamp,
    /// The node's incarnation and the number of its synced records.
    pub stamp: DiskStamp,
    /// The number of records handed to the write-ahead log, synced or not.
    pub record_count: u64,
    /// The records of the next write.
    pub wal_write: WalWrite,
    /// Whether a commit or an election waits for `wal_write`. None waits for a leader's own entries
    /// until they have reached a follower, so those share the sync of later records.
    pub is_write_urgent: bool,
    /// Messages that delay no acknowledgement. They wait for the end of the round, to share a
    /// system call with the others to the same peer.
    pub deferred_messages: Vec<(Endpoint, NodeMessage)>,
}

impl Shared {
    fn get_round_trip_to(&self, node: NodeId) -> Duration {
        self.clock_sync.get_delays().get_round_trip_to(self.config.get_region_index(node))
    }

    /// Returns the time from the start of `change` until the lane commits at its usual latency.
    fn estimate_change_time(&self, change: TermChange) -> Duration {
        let network_time = match change {
            TermChange::Transfer(successor) => self.get_round_trip_to(successor) / 2,
            // The election, and the rejected append that finds the end of the follower's log.
            TermChange::Reelection { follower, .. } => 2 * self.get_round_trip_to(follower.node),
        };
        // Two ticks until the leader has synced its last entry; a round for the syncs of the term.
        network_time + 2 * self.ticks.get_interval() + self.config.get_round_duration()
    }
}

/// What a member holds while it leads one term.
struct Leadership {
    admission: Admission,
    /// The last checkpoint in the log.
    checkpoint: Checkpoint,
    expiry: LeaderExpiry,
    sync_times: SyncTimes,
    lookahead: Lookahead,
    /// The last tick at which no member was faster than this leader.
    fastest_at: Timestamp,
}

pub struct Lane {
    member: Member,
    output: MemberOutput,
    liveness: Liveness,
    id_tracker: IdTracker,
    /// The last expiry horizon passed to the ID index.
    issued_horizon: IdTime,
    pub backfill: IdBackfill,
    leadership: Option<Leadership>,
    /// The term and round of the last mark sent to the aggregators.
    reported_mark: (Term, Round),
    unsynced_bytes: usize,
}

impl Lane {
    pub fn new(
        config: &ClusterConfig,
        member: Member,
        id_tracker: IdTracker,
        now: Timestamp,
    ) -> Lane {
        let node = config.find_node(member.get_id().node).expect("the member is a configured node");
        let peers = config.rank_endpoints_for_node(Role::Lane, node).into_iter().map(|it| it.node);
        let donors = peers.filter(|peer| *peer != node.id && member.get_members().contains(peer));
        Lane {
            backfill: IdBackfill::new(member.get_lane(), donors.collect()),
            liveness: Liveness::new(config, &member, now),
            member,
            output: MemberOutput::default(),
            id_tracker,
            issued_horizon: IdTime(0),
            leadership: None,
            reported_mark: Default::default(),
            unsynced_bytes: 0,
        }
    }

    pub fn get_member(&self) -> &Member {
        &self.member
    }

    /// Returns whether every ID of the committed log is in the ID index or on its way there.
    pub fn has_all_ids(&self) -> bool {
        self.backfill.is_complete() && !self.id_tracker.is_skip_pending()
    }

    /// Lets this member admit transactions, if it leads and the last gap has just closed.
    pub fn update_admission(&mut self, look_up_count: u64) {
        if self.has_all_ids()
            && let Some(admission) = self.get_admission()
        {
            admission.start_admitting(look_up_count);
        }
    }

    /// Asks the leader for the lane, if this member follows one and could admit transactions.
    pub fn request_transfer(&mut self) {
        let leader = self.member.get_leader().filter(|_| !self.member.is_leader());
        if let Some(leader) = leader.filter(|_| !self.member.is_leaderless() && self.has_all_ids())
        {
            let request = ConsensusMessage::TransferRequest { term: self.member.get_term() };
            self.output.messages.push((leader, request));
        }
    }

    /// Copies the IDs that this member lacks and, if it leads meanwhile, looks for a successor.
    pub fn poll_backfill(&mut self, now: Timestamp, shared: &mut Shared, effects: &mut Effects) {
        self.backfill.poll(now, &mut shared.next_chunk_request, effects);
        if self.member.is_leader() && !self.has_all_ids() {
            self.backfill.request_successor(&mut effects.outbox);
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

    /// Handles `message`. Appends are dropped while the disk or the ID index is behind; the leader
    /// sends them again after its next probe.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        source: MemberId,
        message: ConsensusMessage,
        shared: &Shared,
        is_id_queue_full: bool,
    ) {
        if matches!(message, ConsensusMessage::Append { .. })
            && (is_id_queue_full || self.unsynced_bytes > shared.limits.unsynced_bytes)
        {
            return;
        }
        match message {
            ConsensusMessage::Heartbeat { term, .. }
            | ConsensusMessage::Append { term, .. }
            | ConsensusMessage::Install { term, .. } => {
                self.liveness.record_leader_contact(term, &shared.peers);
            }
            ConsensusMessage::NewerTerm { term, has_leader: false }
                if self.member.is_leader() && term > self.member.get_term() =>
            {
                let round_trips =
                    self.member.get_members().iter().map(|&it| shared.get_round_trip_to(it));
                let start_time = now + round_trips.max().unwrap_or_default();
                return self.liveness.plan_reelection(source, term, start_time);
            }
            ConsensusMessage::TransferRequest { term }
                if term == self.member.get_term() && !self.has_all_ids() =>
            {
                self.liveness.plan_handover(now, source.node, &self.member);
            }
            ConsensusMessage::TransferRequest { term }
                if term == self.member.get_term() && self.is_follower_fast(source.node, shared) =>
            {
                self.liveness.record_transfer_request(now);
            }
            _ => {}
        }
        self.member.handle_message(source, message, &mut self.output);
    }

    /// Returns whether this member leads, and `follower` lags no more than the lane does.
    fn is_follower_fast(&self, follower: NodeId, shared: &Shared) -> bool {
        self.leadership.as_ref().is_some_and(|Leadership { sync_times, lookahead, .. }| {
            let excess = sync_times.find_excess(follower, shared.clock_sync.get_delays());
            excess.is_some_and(|excess| excess <= lookahead.get_duration() + RETURN_LAG_TOLERANCE)
        })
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

    /// Applies what the disk check found, and starts the timers.
    pub fn start_voting(
        &mut self,
        config: &ClusterConfig,
        now: Timestamp,
        incarnation: Incarnation,
        evidence: LaneEvidence,
    ) {
        self.member.set_incarnation(incarnation);
        self.member.raise_vote_floor(evidence.frontier);
        self.member.confirm_copied_disk(evidence.peer_term, &mut self.output);
        self.liveness = Liveness::new(config, &self.member, now);
    }

    pub fn handle_synced(&mut self, token: WriteToken) {
        self.unsynced_bytes -= token.byte_count;
        self.member.handle_synced(token.token, &mut self.output);
    }

    pub fn handle_trimmed(&mut self, first_index: LogIndex) {
        self.member.set_first_index(first_index.max(self.member.get_log().get_first_index()));
    }

    pub fn handle_trimmed_read(&mut self, consumer: Consumer, base: &LaneCheckpoint) {
        self.handle_trimmed(base.point.id.index.next());
        if let Consumer::Follower(node) = consumer {
            self.member.handle_trimmed_read(node, base, &mut self.output);
        }
    }

    pub fn handle_follower_read(&mut self, follower: NodeId, entries: Vec<Entry>) {
        self.member.handle_disk_read(follower, entries, &mut self.output);
    }

    /// Returns the current mark with the headers that the previous report lacked.
    pub fn take_mark_report(&mut self) -> Option<MarkReport> {
        let (term, round) = self.reported_mark;
        let after_round = if term == self.member.get_term() { round } else { Round(0) };
        let report = self.member.build_mark_report(after_round)?;
        self.reported_mark = (report.mark.term, report.mark.round);
        Some(report)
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
            checkpoint: log.find_last_checkpoint(),
            expiry: LeaderExpiry::new(log),
            sync_times: SyncTimes::new(&shared.config, &self.member),
            lookahead: Lookahead::default(),
            fastest_at: now,
        });
        self.liveness.handle_elected(now, &self.member);
        // The first entry of the term commits the inherited ones and skips the missed rounds.
        self.close_round(now, ended_round.max(last.round), &shared.order);
        self.member.send_heartbeats(shared.ticks.may_be_idle(now), &mut self.output);
        true
    }

    /// Runs at the end of each round. Requires that `update_leadership` has just run.
    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        ended_round: Round,
        was_paused: bool,
        shared: &mut Shared,
    ) {
        if was_paused {
            self.liveness.restart_timeouts(now);
        }
        self.plan_handover_if_slow(now, &shared.clock_sync);
        if let Some(Leadership { lookahead, .. }) = &self.leadership {
            let round_duration = shared.config.get_round_duration();
            let change = self.liveness.start_term_change(now, &self.member);
            let change_time = change.map(|change| shared.estimate_change_time(change));
            let ahead = lookahead.get_duration().max(change_time.unwrap_or_default());
            let round_count = ahead.as_micros().div_ceil(round_duration.as_micros()) as u64;
            let round = Round(ended_round.0 + round_count);
            if round > self.member.get_log().get_last().round {
                self.close_round(now, round, &shared.order);
            }
            self.member.send_heartbeats(shared.ticks.may_be_idle(now), &mut self.output);
        }
        if self.member.get_members()[0] == self.member.get_id().node {
            self.request_transfer();
        }
        let Shared { peers, random, .. } = shared;
        self.liveness.handle_tick(now, peers, random, &mut self.member, &mut self.output);
    }

    /// Starts a takeover if the leader has timed out. Otherwise returns the time until it would.
    pub fn poll_leader(&mut self, peers: &PeerMonitor) -> Option<Duration> {
        self.liveness.poll_leader(peers, &mut self.member, &mut self.output)
    }

    /// Moves all pending work into `effects`. Returns the lowest index whose entry was replaced.
    pub fn drain_output(&mut self, shared: &mut Shared, effects: &mut Effects) -> Option<LogIndex> {
        let (limits, stamp) = (shared.limits, shared.stamp);
        let lane = self.member.get_lane();
        self.member.send_appends(limits.window_bytes, &mut self.output, |node, first, last| {
            let consumer = Consumer::Follower(node);
            effects.disk_reads.push(DiskRead {
                lane,
                first_index: first,
                last_index: last,
                bytes_max: MESSAGE_ENTRY_BYTES,
                consumer,
                queue_index: None,
            });
        });
        self.issue_id_commands(&mut effects.id_commands);
        self.member.evict_entries(limits.cache_bytes);

        for (node, message) in self.output.messages.drain(..) {
            let destination = Endpoint { node, role: Role::Lane };
            let queue = match message {
                ConsensusMessage::Synced { .. } => &mut shared.deferred_messages,
                _ => &mut effects.outbox.messages,
            };
            queue.push((destination, NodeMessage::Consensus { lane, stamp, message }));
        }
        if !self.output.records.is_empty() {
            let entry_bytes = self.output.records.iter().map(|record| match record {
                WalRecord::Entry(entry) => entry.estimate_bytes(),
                _ => 0,
            });
            let (token, byte_count) = (self.member.create_sync_token(), entry_bytes.sum());
            self.unsynced_bytes += byte_count;
            shared.record_count += self.output.records.len() as u64;
            let record_count = shared.record_count;
            shared.is_write_urgent |= self.member.get_followers().is_empty();
            shared.wal_write.records.append(&mut self.output.records);
            shared.wal_write.tokens.push(WriteToken { lane, token, byte_count, record_count });
        }
        self.output.truncated_index.take()
    }

    /// Passes what has been installed or committed since the last call to the ID index.
    fn issue_id_commands(&mut self, commands: &mut Vec<IdCommand>) {
        let first_index = commands.len();
        for record in &self.output.records {
            if let WalRecord::Checkpoint(checkpoint) = record {
                self.id_tracker.handle_checkpoint(checkpoint, commands);
            }
        }
        while let Some(entry) = self.member.take_next_committed() {
            self.id_tracker.handle_committed(entry, commands);
        }
        let (lane, log) = (self.member.get_lane(), self.member.get_log());
        let horizon = log.get_totals().expiry_horizon;
        if std::mem::replace(&mut self.issued_horizon, horizon) != horizon {
            tracing::info!(%lane, horizon_ms = horizon.0, "expiry horizon committed");
            commands.push(IdCommand::Expire { lane, horizon });
        }
        self.backfill.observe_commands(commands, first_index);
    }

    pub fn get_status(&self, is_disk_checked: bool) -> MemberStatus {
        let log = self.member.get_log();
        MemberStatus {
            lane: self.member.get_lane(),
            term: self.member.get_term(),
            leader: self.member.get_leader(),
            is_voter: is_disk_checked && self.member.is_voter(),
            is_admitting: self.member.is_leader() && self.has_all_ids(),
            id_copy_percent: (!self.has_all_ids()).then(|| self.backfill.get_percent()),
            first_index: log.get_first_index(),
            last_index: log.get_last().id.index,
            commit_index: log.get_commit_index(),
            closed_round: log.get_last().round,
            transaction_count: log.get_totals().transaction_count,
            term_count: log.get_totals().term_count,
            expiry_horizon: log.get_totals().expiry_horizon,
            false_suspicion_count: self.liveness.get_false_suspicion_count(),
        }
    }

    /// Appends the open batch, or a skip if it is empty, as the entry that closes `round`.
    fn close_round(&mut self, now: Timestamp, round: Round, order: &OrderView) {
        let leadership = self.leadership.as_mut().expect("only a leader closes rounds");
        let progress = build_progress(&self.member, leadership, order);
        if let Some(progress) = &progress {
            leadership.checkpoint = progress.checkpoint;
            leadership.expiry.record_logged_horizon(progress.expiry_horizon);
        }
        let batch =
            leadership.admission.seal_batch(self.member.get_log().get_last().id.index.next());
        leadership.sync_times.record_append(now);
        let promotable = self.liveness.find_promotable(&self.member);
        self.member.append_entry(NewEntry { round, progress, batch, promotable }, &mut self.output);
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
