//! Makes a stopped node the only voter of the lanes that have lost their majority permanently.
//!
//! This is the only change of voters that no majority commits. It forks nothing if the lost voters
//! never return, and if the remaining member's log holds all that any other node knows to be committed. The
//! caller ensures the first by asking every node of the cluster file; this module checks the second.

mod position_check;
mod restore_plan;

use lanecast_protocol::{
    Batch, Entry, EntryId, Incarnation, LaneBatches, LaneId, LogEnd, LogIndex, LogPoint,
    MemberStatus, NodeId, OrderPoint, Position, RoleStatus, Round, Term, VoterStatus, WalRecord,
};

use self::position_check::RemainingLogs;
pub(crate) use self::position_check::list_lane_batches;
pub use self::restore_plan::{LaneSource, LogInventory, RestorePlan, RestoreRefusal, plan_restore};
use crate::LaneRecovery;
use crate::consensus::{Log, Member};
use crate::disk_check::{DiskOrigin, is_node_majority, skip_elections};

/// Returns the records that make `member` the only voter, in a term after `known_term` and its own.
fn build_forced_records(member: &Member, known_term: Term) -> [WalRecord; 2] {
    let (lane, id) = (member.get_lane(), member.get_id());
    let last = member.get_contiguous_log().get_last();
    let term = skip_elections(known_term.max(member.get_term()), id.node);
    let entry = Entry::new(lane, term, last.id, last.round, None, Batch::default());
    [WalRecord::Term { lane, term }, WalRecord::Entry(entry.with_voters(vec![id]))]
}

/// A leader records its commit index with an order point, so at least every 200 complete rounds.
const UNCONFIRMED_ROUND_COUNT_MAX: u64 = 400;

/// Returns whether `log` holds the committed entry `id`.
fn has_entry(log: &Log, id: EntryId) -> bool {
    match log.get_point(id.index) {
        Some(point) => point.id == id,
        None => id.index <= log.get_commit_index(),
    }
}

/// The terms, voters and committed entries that the nodes of a cluster report, apart from the
/// remaining member's own log.
#[derive(Debug, Default)]
pub struct ClusterLogState {
    members: Vec<(NodeId, MemberStatus)>,
    /// Each has one committed entry per lane, or is empty.
    frontiers: Vec<(NodeId, Vec<LogEnd>)>,
    /// The committed entries that relays, gateways and lane nodes know.
    commit_ids: Vec<(NodeId, LaneId, EntryId)>,
    complete_rounds: Vec<(NodeId, Round)>,
    /// The ends of the order that the nodes know.
    order_points: Vec<(NodeId, OrderPoint)>,
    remaining_logs: RemainingLogs,
}

impl ClusterLogState {
    pub fn add_status(&mut self, node: NodeId, status: RoleStatus) {
        let (point, frontiers) = match status {
            RoleStatus::Lane(members) => {
                let point = members.iter().map(|member| member.membership.order_point).max();
                for MemberStatus { lane, membership, .. } in &members {
                    let round = membership.order_point.round;
                    self.remaining_logs.add_recorded_round(node, *lane, round);
                }
                self.members.extend(members.into_iter().map(|member| (node, member)));
                (point.unwrap_or_default(), Vec::new())
            }
            RoleStatus::Relay(relay) => {
                let commit_ids = relay.commit_ids.into_iter().map(|(lane, id)| (node, lane, id));
                return self.commit_ids.extend(commit_ids);
            }
            RoleStatus::Http(_) => return,
            RoleStatus::Gateway(gateway) => (gateway.head, Vec::new()),
            RoleStatus::Aggregator(aggregator) => (aggregator.head, aggregator.frontiers),
            RoleStatus::Replica(replica) => {
                // The command may read another archive than the replicas, such as an empty mount point.
                if let Some(end) = replica.archive.and_then(|archive| archive.end) {
                    self.complete_rounds.push((node, end.round));
                    self.order_points.push((node, end));
                }
                (replica.applied, replica.frontiers)
            }
        };
        self.complete_rounds.push((node, point.round));
        self.order_points.push((node, point));
        self.add_frontiers(node, frontiers);
    }

    pub fn add_frontiers(&mut self, node: NodeId, frontiers: Vec<LogEnd>) {
        self.frontiers.push((node, frontiers));
    }

    /// `entries` has one committed entry per lane, or is empty.
    pub fn add_commit_ids(&mut self, node: NodeId, entries: Vec<EntryId>) {
        self.commit_ids.extend((0..).map(LaneId).zip(entries).map(|(lane, id)| (node, lane, id)));
    }

    pub fn add_lane_batches(&mut self, node: NodeId, logs: Vec<LaneBatches>) {
        self.remaining_logs.add_logs(node, logs);
    }

    fn iter_peers(&self, lane: LaneId) -> impl Iterator<Item = &(NodeId, MemberStatus)> + Clone {
        self.members.iter().filter(move |(_, member)| member.lane == lane)
    }

    /// Returns whether the lane of `member` has a leader, or if any log could be elected: a majority of its
    /// voters has no later one. A member that waits for a proof of its disk does not count.
    fn has_majority(&self, member: &Member, disk_status: VoterStatus) -> bool {
        let own_status = member.build_membership_status(disk_status);
        let mut peers = self.iter_peers(member.get_lane());
        let statuses = peers.clone().map(|(node, peer)| (*node, &peer.membership));
        let statuses = statuses.chain([(member.get_id().node, &own_status)]);
        let voters = statuses.clone().filter(|(_, status)| {
            matches!(status.voter_status, VoterStatus::UncheckedVoter | VoterStatus::CheckedVoter)
        });
        peers.any(|(node, peer)| peer.leader == Some(*node))
            || statuses.clone().any(|(_, candidate)| {
                let can_vote = |node: &NodeId| {
                    (voters.clone())
                        .any(|(voter, status)| voter == *node && status.last <= candidate.last)
                };
                is_node_majority(candidate.voter_nodes.iter(), can_vote)
                    || is_node_majority(candidate.weighted_voter_nodes.iter(), can_vote)
            })
    }

    /// Returns the last round that is known to be committed in `log`.
    fn check_log(&self, lane: LaneId, log: &Log) -> Result<Round, (NodeId, Conflict)> {
        let (last, peers) = (log.get_last(), self.iter_peers(lane));
        if let Some((node, peer)) = peers.clone().max_by_key(|(_, peer)| peer.membership.last)
            && peer.membership.last > last.to_log_end()
        {
            return Err((*node, Conflict::LaterLog));
        }
        let is_held = |end: LogEnd| match log.get_point(end.index) {
            Some(point) => point.term == end.term,
            None => end.index <= log.get_commit_index(),
        };
        let frontiers = (self.frontiers.iter())
            .filter_map(|(node, frontiers)| Some((*node, *frontiers.get(lane.to_index())?)))
            // A replica states its frontiers from before a restore in term 0. The backup may lack them.
            .filter(|(_, end)| end.term > Term(0))
            .chain(peers.map(|(node, peer)| (*node, peer.membership.commit)));
        let missing_ids = self
            .commit_ids
            .iter()
            .filter(|&&(_, id_lane, id)| id_lane == lane && !has_entry(log, id));
        let missing_indexes = (frontiers.clone().filter(|(_, end)| !is_held(*end)))
            .map(|(node, end)| (node, end.index))
            .chain(missing_ids.map(|&(node, _, id)| (node, id.index)));
        if let Some((node, index)) = missing_indexes.max_by_key(|&(_, index)| index) {
            return Err((node, Conflict::CommittedEntry { index, last_index: last.id.index }));
        }
        // A deposed leader may have closed any round with entries that never commit.
        let lane_ids = self.commit_ids.iter().filter(|&&(_, id_lane, _)| id_lane == lane);
        let indexes =
            frontiers.map(|(_, end)| end.index).chain(lane_ids.map(|(_, _, id)| id.index));
        let commit_point = log.get_point(indexes.fold(log.get_commit_index(), Ord::max));
        let committed_round = commit_point.expect("the log holds each committed entry").round;
        match self.complete_rounds.iter().max_by_key(|&(_, round)| round) {
            Some(&(node, round)) if round > last.round => {
                Err((node, Conflict::CompleteRound { round, closed_round: last.round }))
            }
            Some(&(node, round)) if round.0 > committed_round.0 + UNCONFIRMED_ROUND_COUNT_MAX => {
                Err((node, Conflict::UncommittedRound { round, committed_round }))
            }
            _ => Ok(committed_round),
        }
    }

    /// Fails if a recorded position may count other batches than `lane` has after `committed_round`.
    fn check_positions(
        &self,
        lane_count: usize,
        lane: LaneId,
        committed_round: Round,
    ) -> Result<Round, (NodeId, Conflict)> {
        self.remaining_logs.check_unproven_rounds(lane, committed_round)?;
        match self.remaining_logs.find_contradiction(
            lane_count,
            &self.order_points,
            committed_round,
        ) {
            Some((node, round)) => Err((node, Conflict::ChangedPosition { round })),
            None => Ok(committed_round),
        }
    }
}

/// The reason why a lane cannot continue from the remaining member's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conflict {
    /// Its own log of the lane is more up to date.
    LaterLog,
    /// The remaining member's log, which ends at `last_index`, lacks the committed entry at `index`.
    CommittedEntry { index: LogIndex, last_index: LogIndex },
    /// Positions are fixed through `round`, and the remaining member's log ends at `closed_round`.
    CompleteRound { round: Round, closed_round: Round },
    /// Positions are fixed through `round`, and the remaining member's log is committed only through the
    /// much earlier `committed_round`. Another leader has closed the rounds in between.
    UncommittedRound { round: Round, committed_round: Round },
    /// The lane has committed an order point at or after `round`, which the remaining member's log lacks.
    MissingOrderPoint { round: Round },
    /// A recorded position in `round` differs from the one that the remaining logs give.
    ChangedPosition { round: Round },
    /// A lane has recorded a position in `round` that may count other batches, in an entry that was not read.
    UnknownPosition { round: Round },
}

#[derive(Debug, Default)]
pub struct RecoveryPlan {
    /// The lanes that continue, each with the end of the remaining member's log.
    pub lanes: Vec<(LaneId, LogPoint)>,
    /// The lanes that have lost their majority, and cannot continue from this node.
    pub conflicts: Vec<(LaneId, NodeId, Conflict)>,
    /// The order below this position has only entries of `lanes` that are known to be committed. A
    /// later position may count those of a lost leader, which has deposed the remaining member.
    pub confirmed_end: Position,
    /// Whether the data directory is a copy. The node then loses its votes in all other lanes.
    pub is_copy: bool,
    /// The incarnation under which the disk is known to be current, if any.
    pub proven_incarnation: Option<Incarnation>,
    /// Append these to the write-ahead log in one sync.
    pub records: Vec<WalRecord>,
    /// The remaining member's logs of `lanes` and of `conflicts`.
    logs: Vec<(LaneId, Log)>,
}

impl RecoveryPlan {
    /// Returns one of `entries`, which has a committed entry per lane, that a continuing log lacks. If no
    /// lane continues, it checks the logs of `conflicts`.
    pub fn find_missing_entry(&self, entries: &[EntryId]) -> Option<(LaneId, EntryId)> {
        let is_checked = |lane| self.lanes.is_empty() || self.lanes.iter().any(|own| own.0 == lane);
        self.logs.iter().filter(|(lane, _)| is_checked(*lane)).find_map(|(lane, log)| {
            let id = *entries.get(lane.to_index())?;
            (!has_entry(log, id)).then_some((*lane, id))
        })
    }
}

impl LaneRecovery {
    /// Returns whether a forced recovery has left this node as the only voter of a lane.
    pub fn has_recovered_lane(&self) -> bool {
        self.iter_members().any(|member| {
            member.get_members().len() > 1 && member.get_log().get_voters() == [member.get_id()]
        })
    }

    /// Makes the node `incarnation` in this directory, and returns the record for that.
    fn renew_incarnation(&mut self, incarnation: Incarnation) -> WalRecord {
        let directory_fingerprint = self.directory.fingerprint;
        let identity = WalRecord::Identity { incarnation, directory_fingerprint };
        self.restore_record(identity.clone(), &mut Vec::new());
        identity
    }

    /// Fails if the ID index has a batch that the log of `member` lacks. It would answer for the IDs of that
    /// batch, and skip those of the batch that takes its index. Also fails if that log has a hole.
    fn check_id_index(&self, member: &Member) -> Result<(), (NodeId, Conflict)> {
        let index = match member.has_fragments() {
            true => member.get_log().get_commit_index(),
            false => self.lanes[member.get_lane().to_index()].1.get_recovered_index(),
        };
        let last_index = member.get_contiguous_log().get_last().id.index;
        match index <= last_index && !member.has_fragments() {
            true => Ok(()),
            false => Err((member.get_id().node, Conflict::CommittedEntry { index, last_index })),
        }
    }

    /// Requires `log_state` from every other node of the cluster, taken while this one was stopped.
    /// `new_incarnation` is random.
    pub fn plan_forced_recovery(
        mut self,
        mut log_state: ClusterLogState,
        lane_count: usize,
        new_incarnation: Incarnation,
    ) -> RecoveryPlan {
        let is_copy = self.get_disk_origin() != DiskOrigin::Same;
        let mut plan = RecoveryPlan { is_copy, ..RecoveryPlan::default() };
        // A new incarnation has promised nothing.
        let is_proven = is_copy || self.is_disk_proven();
        let disk_status = if is_proven { VoterStatus::CheckedVoter } else { VoterStatus::Unproven };
        if is_copy {
            plan.records.push(self.renew_incarnation(new_incarnation));
        }
        plan.proven_incarnation = is_proven.then(|| self.get_incarnation());
        for member in self.iter_members() {
            let (node, point) = (member.get_id().node, member.get_log().find_last_order_point());
            log_state.complete_rounds.push((node, point.round));
            let points = [member.get_log().get_totals().order_point, point];
            log_state.order_points.extend(points.map(|point| (node, point)));
            log_state.remaining_logs.add_recorded_round(node, member.get_lane(), point.round);
            log_state.add_lane_batches(node, list_lane_batches([member].into_iter()));
        }
        let mut confirmed_round = Round(u64::MAX);
        for member in self
            .iter_members()
            .filter(|member| !member.is_retired() && !log_state.has_majority(member, disk_status))
        {
            let lane = member.get_lane();
            plan.logs.push((lane, member.get_log().clone()));
            let check_positions = |round| log_state.check_positions(lane_count, lane, round);
            let committed_round = self
                .check_id_index(member)
                .and_then(|()| log_state.check_log(lane, member.get_log()));
            match committed_round.and_then(check_positions) {
                Err((node, conflict)) => plan.conflicts.push((lane, node, conflict)),
                Ok(committed_round) => {
                    let last = member.get_log().get_last();
                    confirmed_round = confirmed_round.min(committed_round);
                    let terms = log_state.iter_peers(lane).map(|(_, peer)| peer.term);
                    let term = terms.max().unwrap_or_default();
                    plan.records.extend(build_forced_records(member, term));
                    plan.lanes.push((lane, last));
                }
            }
        }
        let points = log_state.order_points.iter().map(|(_, point)| point);
        let points = points.filter(|point| point.round <= confirmed_round);
        plan.confirmed_end = points.map(|point| point.position).max().unwrap_or_default();
        plan
    }
}

#[cfg(test)]
mod tests;
