//! One lane on one node: joins its consensus member to timers, admission and the ID index.

mod leadership;
mod membership;
mod output;

use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, ConsensusMessage, Entry, IdTime, Incarnation, LaneCheckpoint, LogEnd, LogIndex,
    MarkReport, MemberId, MemberMeasurements, MemberStatus, NodeId, Readiness, Round, Standing,
    Term, Timestamp,
};

use self::leadership::Leadership;
pub use self::membership::configure_member;
use crate::consensus::{Member, MemberOutput};
use crate::effects::{Consumer, Effects, WriteToken};
use crate::id_backfill::IdBackfill;
use crate::id_tracker::IdTracker;
use crate::liveness::Liveness;
use crate::peer_monitor::PeerMonitor;
use crate::shared::Shared;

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
    /// The fields that no other state implies.
    measurements: MemberMeasurements,
    next_voters_request: Timestamp,
}

impl Lane {
    pub fn new(
        config: &ClusterConfig,
        member: Member,
        id_tracker: IdTracker,
        now: Timestamp,
    ) -> Lane {
        let mut lane = Lane {
            backfill: IdBackfill::new(member.get_lane()),
            next_voters_request: now,
            liveness: Liveness::new(config, &member, now),
            member,
            output: MemberOutput::default(),
            id_tracker,
            issued_horizon: IdTime(0),
            leadership: None,
            reported_mark: Default::default(),
            unsynced_bytes: 0,
            measurements: MemberMeasurements::default(),
        };
        lane.update_config(config);
        lane
    }

    pub fn get_member(&self) -> &Member {
        &self.member
    }

    /// Returns whether every ID of the committed log is in the ID index or on its way there.
    pub fn has_all_ids(&self) -> bool {
        self.backfill.is_complete() && !self.id_tracker.is_skip_pending()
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
        if self.member.is_retired() {
            return;
        }
        self.backfill.poll(now, &mut shared.next_chunk_request, effects);
        if self.member.is_leader() && !self.has_all_ids() {
            self.backfill.request_successor(&mut effects.outbox);
        }
    }

    /// Handles `message`. Appends are dropped while the disk or the ID index is behind; the leader
    /// sends them again after its next probe.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        (source, readiness): (MemberId, Readiness),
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
            ConsensusMessage::Synced { term, index } if term == self.member.get_term() => {
                self.liveness.record_readiness(source, index, readiness, &self.member);
            }
            ConsensusMessage::NewerTerm { term, has_leader: false }
                if self.member.is_leader() && term > self.member.get_term() =>
            {
                let round_trips = self.member.iter_peers().map(|it| shared.get_round_trip_to(it));
                let start_time = now + round_trips.max().unwrap_or_default();
                return self.liveness.plan_reelection(source, term, start_time);
            }
            ConsensusMessage::TransferRequest { term }
                if term == self.member.get_term() && !self.has_all_ids() =>
            {
                let other = self.find_successor(shared).filter(|_| readiness != Readiness::Ready);
                self.liveness.plan_handover(now, other.unwrap_or(source.node), &self.member);
            }
            ConsensusMessage::TransferRequest { term }
                if term == self.member.get_term()
                    && self.member.get_preferred_leader() == Some(source.node)
                    && self.is_follower_fast(source.node, shared) =>
            {
                self.liveness.record_transfer_request(now);
            }
            _ => {}
        }
        self.member.handle_message(source, message, &mut self.output);
    }

    /// Applies what the disk check found, and starts the timers.
    pub fn start_voting(
        &mut self,
        config: &ClusterConfig,
        now: Timestamp,
        incarnation: Incarnation,
        frontier: LogEnd,
    ) {
        self.member.set_incarnation(incarnation);
        self.member.raise_vote_floor(frontier);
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
        self.close_due_rounds(now, ended_round, shared);
        if self.member.get_preferred_leader() == Some(self.member.get_id().node) {
            self.request_transfer();
        }
        let Shared { peers, random, .. } = shared;
        self.liveness.handle_tick(now, peers, random, &mut self.member, &mut self.output);
    }

    /// Starts a takeover if the leader has timed out. Otherwise returns the time until it would.
    pub fn poll_leader(&mut self, peers: &PeerMonitor) -> Option<Duration> {
        self.liveness.poll_leader(peers, &mut self.member, &mut self.output)
    }

    pub fn get_status(&self, head_round: Round, disk_standing: Standing) -> MemberStatus {
        let log = self.member.get_log();
        MemberStatus {
            lane: self.member.get_lane(),
            term: self.member.get_term(),
            leader: self.member.get_leader(),
            membership: self.member.build_membership_status(disk_standing),
            is_voter: disk_standing == Standing::CheckedVoter && self.member.is_voter(),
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
            measurements: self.build_measurements(head_round),
        }
    }
}
