//! One lane on one node: connects its consensus member to timers, admission and the ID index.

mod backlog;
mod leadership;
mod membership;
mod output;
mod starvation;
mod succession;
mod successor;

use lanecast_protocol::{
    ClusterConfig, ConsensusMessage, ElectionCause, Entry, Incarnation, LaneCheckpoint, LogEnd,
    LogIndex, MarkReport, MemberId, MemberMeasurements, MemberStatus, NodeHealth, NodeId,
    Readiness, Round, Term, Timestamp, VoterStatus,
};

use self::leadership::Leadership;
pub use self::membership::configure_member;
use self::successor::classify_transfer;
use crate::append_pacer::AppendPacer;
use crate::consensus::{Member, MemberOutput};
use crate::disk_check::{DiskCheck, PeerBound};
use crate::effects::{Consumer, Effects, LaneWrite};
use crate::host_context::HostContext;
use crate::id_backfill::IdBackfill;
use crate::id_tracker::IdTracker;
use crate::limits::MESSAGE_ENTRY_BYTES;
use crate::liveness::Liveness;

pub struct Lane {
    member: Member,
    output: MemberOutput,
    liveness: Liveness,
    id_tracker: IdTracker,
    pub backfill: IdBackfill,
    leadership: Option<Leadership>,
    pub pacer: AppendPacer,
    /// The last entry that feeds may send, while this member is starved.
    feed_end_index: Option<LogIndex>,
    /// Whether this member has lost the lane by its own fault since the last tick.
    was_deposed: bool,
    /// The term and round of the last mark sent to the aggregators.
    reported_mark: (Term, Round),
    unsynced_bytes: usize,
    /// What the fragments have gained since their last merge.
    fragment_growth_bytes: usize,
    /// What the last heartbeat has stated.
    leader_commit_index: LogIndex,
    /// The fields that no other state implies.
    measurements: MemberMeasurements,
    next_voters_request: Timestamp,
    /// Whether a peer has shown that the lane runs without this member, which has had no leader since.
    is_replaced: bool,
    /// From [`lanecast_protocol::LaneConfig::compute_member_ranks`].
    member_ranks: std::collections::BTreeMap<lanecast_protocol::NodeId, usize>,
    /// What a member without a disk proof has adopted, until its disk holds as much.
    peer_bound: Option<PeerBound>,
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
            next_voters_request: now + membership::get_first_request_delay(&member),
            is_replaced: false,
            member_ranks: Default::default(),
            peer_bound: None,
            liveness: Liveness::new(&member, now),
            member,
            output: MemberOutput::default(),
            id_tracker,
            leadership: None,
            pacer: AppendPacer::default(),
            feed_end_index: None,
            was_deposed: false,
            reported_mark: Default::default(),
            unsynced_bytes: 0,
            fragment_growth_bytes: 0,
            leader_commit_index: LogIndex(0),
            measurements: MemberMeasurements::default(),
        };
        lane.update_config(config);
        lane
    }

    pub fn get_member(&self) -> &Member {
        &self.member
    }

    /// Returns whether every ID of the committed and synced log is in the ID index or queued for insertion.
    pub fn has_all_ids(&self) -> bool {
        self.backfill.is_complete() && !self.id_tracker.is_gap_pending()
    }

    /// Returns whether the last leader had more backlog for this member than a vote should carry.
    /// An election does not change that.
    pub fn is_catching_up(&self) -> bool {
        let backlog_bytes = self.member.get_log().estimate_backlog_bytes(self.leader_commit_index);
        !self.is_dormant() && (backlog_bytes > MESSAGE_ENTRY_BYTES || self.member.has_fragments())
    }

    /// Copies the IDs that this member lacks.
    pub fn poll_backfill(&mut self, now: Timestamp, context: &HostContext, effects: &mut Effects) {
        if self.is_dormant() {
            return;
        }
        self.backfill.poll(now, context.copying_lane_count, effects);
    }

    /// Handles `message`. Appends are dropped while the disk or the ID index is behind; the leader
    /// sends them again after its next probe.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        (source, readiness): (MemberId, Readiness),
        message: ConsensusMessage,
        context: &HostContext,
        is_id_queue_full: bool,
    ) {
        // Updates the timers and monitors. `Member::handle_message` below handles every variant.
        match message {
            ConsensusMessage::Heartbeat { term, commit_index } => {
                self.liveness.record_leader_contact(term, &context.peers);
                if term >= self.member.get_term() {
                    self.leader_commit_index = commit_index;
                }
            }
            ConsensusMessage::Append { term, .. }
            | ConsensusMessage::Install { term, .. }
            | ConsensusMessage::FragmentOffer { term, .. }
            | ConsensusMessage::Backlog { term, .. } => {
                self.liveness.record_leader_contact(term, &context.peers);
            }
            ConsensusMessage::Synced { term, index }
            | ConsensusMessage::FragmentSynced { term, index, .. }
                if term == self.member.get_term() =>
            {
                if let Some(Leadership { replication, .. }) = &mut self.leadership {
                    replication.record_readiness(source, index, readiness, &self.member);
                }
            }
            ConsensusMessage::Rejected { term, last, .. } if term == self.member.get_term() => {
                if let Some(Leadership { replication, .. }) = &mut self.leadership
                    && !replication.record_rejection(source.node, last, &self.member)
                {
                    return;
                }
            }
            ConsensusMessage::NewerTerm { term, has_leader: false }
                if self.member.is_leader() && term > self.member.get_term() =>
            {
                return self.plan_reelection(now, source, term, context);
            }
            ConsensusMessage::PreVote { .. } => {
                self.liveness.election_cause = ElectionCause::NoLeader
            }
            ConsensusMessage::Vote { term, .. }
                if term > self.member.get_term()
                    && self.member.get_leader() == Some(source.node) =>
            {
                // The vote may overtake the report, but no lane returns to another region.
                let [home, own] = [self.member.get_members()[0], self.member.get_id().node]
                    .map(|node| context.get_region_index(node));
                let is_degraded = context.peers.is_degraded(source.node) || own != home;
                self.liveness.election_cause = classify_transfer(readiness, is_degraded);
            }
            _ => {}
        }
        let limits = context.limits;
        let is_behind = is_id_queue_full || self.unsynced_bytes > limits.unsynced_bytes;
        let is_dropped = match &message {
            // The leader stops at `fragment_bytes`, unless it has yet to get a reply.
            ConsensusMessage::Append { entries, .. } => {
                let bytes_max = limits.fragment_bytes + limits.unsynced_bytes;
                is_behind || !entries.is_empty() && self.member.count_fragment_bytes() > bytes_max
            }
            ConsensusMessage::Backlog { .. } => is_behind,
            _ => false,
        };
        if !is_dropped {
            self.member.handle_message(source, message, &mut self.output);
        }
    }

    /// Applies what the disk check found, and starts the timers.
    pub fn start_voting(&mut self, now: Timestamp, incarnation: Incarnation, check: &DiskCheck) {
        self.peer_bound = check.find_peer_bound(&self.member);
        self.member.set_incarnation(incarnation);
        self.member.raise_required_log_end(check.get_frontier(self.member.get_lane()));
        if let Some(PeerBound { term, log_end, candidate_end }) = self.peer_bound {
            self.member.raise_term(term, &mut self.output);
            self.member.set_peer_log_ends(log_end, candidate_end);
        }
        self.liveness = Liveness::new(&self.member, now);
    }

    /// Returns whether the member's votes no longer depend on a bound that only this process knows.
    pub fn has_reached_peer_bound(&self) -> bool {
        self.peer_bound.is_none_or(|PeerBound { term, log_end, .. }| {
            self.member.has_synced(term, log_end) || self.is_dormant()
        })
    }

    /// Stops requiring the peers' longest log, whose holder may have been lost since it answered.
    pub fn confirm_disk(&mut self) {
        if let Some(bound) = &mut self.peer_bound {
            (bound.log_end, bound.candidate_end) = (LogEnd::default(), LogEnd::default());
            self.member.set_peer_log_ends(bound.log_end, bound.candidate_end);
        }
    }

    pub(crate) fn handle_synced(&mut self, write: LaneWrite) {
        self.unsynced_bytes -= write.byte_count;
        self.member.handle_synced(write.token, &mut self.output);
        self.peer_bound.take_if(|bound| self.member.has_synced(bound.term, bound.log_end));
    }

    pub fn handle_trimmed(&mut self, first_index: LogIndex) {
        let known_index = self.member.get_contiguous_log().get_first_index();
        self.member.set_first_index(first_index.max(known_index));
    }

    pub fn handle_trimmed_read(&mut self, consumer: Consumer, base: &LaneCheckpoint) {
        self.handle_trimmed(base.point.id.index.next());
        let (member, output) = (&mut self.member, &mut self.output);
        match consumer {
            Consumer::Follower(node) => member.handle_trimmed_read(node, base, output),
            Consumer::Backlog(node) => member.handle_trimmed_backlog_read(node, base, output),
            Consumer::Feed(_) => {}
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
    pub fn handle_tick(&mut self, now: Timestamp, ended_round: Round, context: &mut HostContext) {
        self.update_admission(context);
        self.close_due_rounds(now, ended_round, context);
        self.poll_succession(context);
        self.liveness.poll_election(now, context, &mut self.member, &mut self.output);
    }

    /// Starts a failover if the leader is suspected.
    pub fn poll_leader(&mut self, context: &HostContext) {
        self.liveness.poll_leader(context, &mut self.member, &mut self.output);
    }

    /// Returns whether this member has lost the lane by its own fault since the last call.
    pub fn take_deposition(&mut self) -> bool {
        std::mem::take(&mut self.was_deposed)
    }

    /// A fragment does not count, so a member with a hole is not ready.
    fn get_synced_round(&self) -> Round {
        let log = self.member.get_contiguous_log();
        log.get_point(log.get_synced_index()).map_or(Round(0), |point| point.round)
    }

    pub fn get_status(
        &self,
        head_round: Round,
        node_health: NodeHealth,
        disk_voter_status: VoterStatus,
    ) -> MemberStatus {
        let log = self.member.get_contiguous_log();
        let lacks_peer_log = self.member.is_leaderless()
            && !self.is_dormant()
            && self.peer_bound.is_some_and(|bound| bound.log_end > log.get_last().to_log_end());
        let disk_voter_status =
            if lacks_peer_log { VoterStatus::Unproven } else { disk_voter_status };
        MemberStatus {
            lane: self.member.get_lane(),
            term: self.member.get_term(),
            leader: self.member.get_leader(),
            membership: self.member.build_membership_status(disk_voter_status),
            is_voter: disk_voter_status == VoterStatus::CheckedVoter && self.member.is_voter(),
            is_admitting: self.is_admitting(),
            id_copy_percent: (!self.has_all_ids()).then(|| self.backfill.get_percent()),
            first_index: log.get_first_index(),
            last_index: log.get_last().id.index,
            commit_index: log.get_commit_index(),
            closed_round: log.get_last().round,
            transaction_count: log.get_totals().transaction_count,
            term_count: log.get_totals().term_count,
            expiry_horizon: log.get_totals().id_expiry.get_highest_horizon(),
            false_suspicion_count: self.liveness.false_suspicion_count,
            measurements: self.build_measurements(head_round, node_health),
        }
    }
}
