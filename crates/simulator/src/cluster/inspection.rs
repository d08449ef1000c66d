//! Read-only views of nodes, members, replicas and the oracle's history.

use std::fmt;

use lanecast_lane::consensus::Member;
use lanecast_node_storage::StorageError;
use lanecast_protocol::{
    ClusterConfig, Entry, LaneId, MemberStatus, NodeId, Position, Role, Round, VoterStatus,
};
use lanecast_replica_core::{Forwarder, Replica};

use super::roles::{LaneRole, Process};
use super::{Call, Cluster, NodeState, to_index};
use crate::{Coverage, OrderedTransaction};

impl Cluster {
    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.config.nodes.iter().map(|node| node.id).collect()
    }

    pub fn list_nodes_with_role(&self, role: Role) -> Vec<NodeId> {
        self.config
            .nodes
            .iter()
            .filter(|node| node.roles.contains(&role))
            .map(|node| node.id)
            .collect()
    }

    /// Lists the replicas that are not apply-only.
    pub fn list_full_replicas(&self) -> Vec<NodeId> {
        let mut replicas = self.list_nodes_with_role(Role::Replica);
        replicas.retain(|&id| self.config.find_node(id).is_some_and(|node| !node.apply_only));
        replicas
    }

    /// Returns the apply-only replicas that have a shard, with that shard.
    pub fn list_shard_replicas(&self) -> Vec<(NodeId, lanecast_protocol::TailShard)> {
        self.config.nodes.iter().filter_map(|node| Some((node.id, node.tail_shard?))).collect()
    }

    pub fn list_lanes(&self) -> Vec<LaneId> {
        self.config.iter_lanes().map(|(lane, _)| lane).collect()
    }

    /// Returns the preferred leader of `lane`, then its successors in order of preference.
    pub fn list_members(&self, lane: LaneId) -> Vec<NodeId> {
        self.config.lanes[lane.to_index()].members.clone()
    }

    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        self.nodes[to_index(node)].state
    }

    /// Returns the error that stopped the process of `node`, until the next start.
    pub fn get_last_error(&self, node: NodeId) -> Option<&StorageError> {
        self.nodes[to_index(node)].last_error.as_ref()
    }

    /// Returns whether the write-ahead log of `node` has a sync in progress.
    pub fn is_syncing(&self, node: NodeId) -> bool {
        self.find_lane_role(node).is_some_and(|lane| lane.workers.is_syncing())
    }

    /// Returns the member of `lane` on `node`, if that has a process.
    pub fn find_member(&self, node: NodeId, lane: LaneId) -> Option<&Member> {
        self.find_lane_role(node)?.host.iter_members().find(|member| member.get_lane() == lane)
    }

    /// Returns the running member that leads `lane` in the highest term.
    pub fn find_leader(&self, lane: LaneId) -> Option<NodeId> {
        let members = self.iter_running_members(lane).filter(|member| member.is_leader());
        members.max_by_key(|member| member.get_term()).map(|member| member.get_id().node)
    }

    /// Does what [`Cluster::find_leader`] does, and panics if there is no leader.
    #[track_caller]
    pub fn get_leader(&self, lane: LaneId) -> NodeId {
        self.find_leader(lane).unwrap_or_else(|| panic!("lane={lane} has no leader\n{self}"))
    }

    /// Returns whether the process of `node` has finished its disk check and synced the conclusion.
    pub fn is_disk_checked(&self, node: NodeId) -> bool {
        let lane = self.find_lane_role(node);
        lane.is_some_and(|LaneRole { workers, host, .. }| {
            let is_checked = host.get_disk_voter_status() == VoterStatus::CheckedVoter;
            workers.has_synced
                || host.iter_members().all(|member| is_checked && member.is_retired())
        })
    }

    /// Returns whether the disk of `node` is checked, and in each of its lanes it is a voter by a
    /// committed change, has synced an entry of its current term and holds all IDs.
    pub fn is_full_voter(&self, node: NodeId) -> bool {
        let Some(LaneRole { host, .. }) = self.find_lane_role(node) else { return false };
        self.is_disk_checked(node)
            && host.iter_statuses().all(|status| status.id_copy_percent.is_none())
            && self.has_all_members(node)
            && host.iter_members().filter(|member| !member.is_retired()).all(|member| {
                let (log, id) = (member.get_log(), member.get_id());
                member.is_voter()
                    && !member.has_fragments()
                    && log
                        .get_point(log.get_synced_index())
                        .is_some_and(|point| point.term == member.get_term())
                    && log.get_membership_at(log.get_commit_index()).1.contains(&id)
                    && self.oracle.get_committed_voters(member.get_lane()).contains(&id)
            })
    }

    /// Returns the status of the member of `lane` on `node`, if that has a process.
    pub fn find_member_status(&self, node: NodeId, lane: LaneId) -> Option<MemberStatus> {
        self.find_lane_role(node)?.host.iter_statuses().find(|status| status.lane == lane)
    }

    pub fn find_replica(&self, node: NodeId) -> Option<&Replica<crate::VersionedLedger>> {
        Some(&self.find_process(node)?.replica.as_ref()?.replica)
    }

    /// Returns the forwarder of the relay or replica `node`, if that has a process.
    pub fn find_forwarder(&self, node: NodeId) -> Option<&Forwarder> {
        let relay = self.find_process(node)?.relay.as_ref().map(|relay| &relay.forwarder);
        relay.or_else(|| self.find_replica(node).map(Replica::get_forwarder))
    }

    /// Returns how many transactions the state of the replica `node` covers.
    pub fn get_applied_position(&self, node: NodeId) -> Position {
        let role = self.find_process(node).and_then(|process| process.replica.as_ref());
        role.map_or(Position(0), |role| role.applied_position)
    }

    /// Returns the entries that any process has known to be committed in `lane`, from index 1.
    pub fn get_committed_entries(&self, lane: LaneId) -> &[Entry] {
        self.oracle.get_committed_entries(lane)
    }

    /// Returns the terms in the committed logs of all lanes. Each is one successful election.
    pub fn count_elections(&self) -> usize {
        let logs = self.list_lanes().into_iter().map(|lane| self.get_committed_entries(lane));
        logs.map(|entries| entries.chunk_by(|first, second| first.term == second.term).count())
            .sum()
    }

    /// Returns the transactions of the complete rounds, indexed by position.
    pub fn get_order(&self) -> &[OrderedTransaction] {
        self.oracle.get_order()
    }

    /// Returns the last round whose closing every lane has committed.
    pub fn get_complete_round(&self) -> Round {
        self.oracle.get_complete_round()
    }

    pub fn get_coverage(&self) -> &Coverage {
        &self.oracle.coverage
    }

    /// Returns a hash of the run so far.
    pub fn get_digest(&self) -> u64 {
        self.oracle.get_digest()
    }

    pub fn get_event_count(&self) -> u64 {
        self.scheduler.get_event_count()
    }

    /// Returns whether every running replica has applied the whole order, and every running member
    /// is a voter that follows its lane's running leader and has committed an entry of that term.
    pub fn is_converged(&self) -> bool {
        let is_current = |member: &Member, leader: NodeId| {
            let log = member.get_log();
            let commit_term = log.get_point(log.get_commit_index()).map(|point| point.term);
            member.get_leader() == Some(leader)
                && !member.is_leaderless()
                && commit_term == Some(member.get_term())
                && self.is_full_voter(member.get_id().node)
        };
        self.iter_applied_positions().all(|end| end.0 == self.get_order().len() as u64)
            && self.config.iter_lanes().all(|(lane, config)| {
                // A node that is not an initial member has no member until its disk check ends.
                let is_joining = |&node: &NodeId| {
                    self.get_node_state(node) == NodeState::Running
                        && self.find_member(node, lane).is_none()
                };
                self.find_leader(lane).is_some_and(|leader| {
                    self.iter_running_members(lane).all(|member| is_current(member, leader))
                        && !config.members.iter().any(is_joining)
                })
            })
    }

    /// Iterates over the applied positions of the running replicas.
    pub(super) fn iter_applied_positions(&self) -> impl Iterator<Item = Position> {
        let nodes = self.nodes.iter().filter(|node| node.state == NodeState::Running);
        let processes = nodes.filter_map(|node| node.process.as_ref());
        processes.filter_map(|process| Some(process.replica.as_ref()?.applied_position))
    }

    fn iter_running_members(&self, lane: LaneId) -> impl Iterator<Item = &Member> {
        (self.config.lanes[lane.to_index()].iter_holders())
            .filter(|&node| self.get_node_state(node) == NodeState::Running)
            .filter_map(move |node| {
                self.find_member(node, lane).filter(|member| !member.is_retired())
            })
    }

    fn find_process(&self, node: NodeId) -> Option<&Process> {
        self.nodes[to_index(node)].process.as_deref()
    }

    pub(super) fn find_lane_role(&self, node: NodeId) -> Option<&LaneRole> {
        self.find_process(node)?.lane.as_ref()
    }
}

/// Describes the state of every node, for the message of a failed test.
impl fmt::Display for Cluster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "time={:?} complete_round={} order_length={} unfinished_call_count={}",
            self.get_time(),
            self.get_complete_round(),
            self.get_order().len(),
            self.unfinished_call_count
        )?;
        for (id, call) in self.iter_calls().filter(|(_, call)| !call.is_finished).take(5) {
            let Call { client, start_time, status, .. } = call;
            let (lane, position) = (self.select_lane(*client, &call.id), self.find_position(id));
            writeln!(
                formatter,
                "{id:?} {client:?} lane={lane} start_time={start_time:?} status={status:?} position={position:?}"
            )?;
        }
        for config in &self.config.nodes {
            let node = &self.nodes[to_index(config.id)];
            write!(formatter, "node={} {} {:?}", config.id, config.name, node.state)?;
            if let Some(error) = &node.last_error {
                write!(formatter, " error={error}")?;
            }
            if self.find_replica(config.id).is_some() {
                write!(formatter, " applied_position={}", self.get_applied_position(config.id))?;
                write!(formatter, " {:?}", self.get_snapshot_status(config.id))?;
            }
            writeln!(formatter)?;
            for status in
                self.find_lane_role(config.id).iter().flat_map(|role| role.host.iter_statuses())
            {
                let MemberStatus { lane, term, leader, is_voter, last_index, commit_index, .. } =
                    status;
                writeln!(
                    formatter,
                    "  lane={lane} term={}.{} leader={:?} is_voter={is_voter} \
                     last_index={last_index} commit_index={commit_index} closed_round={} \
                     id_copy_percent={:?} degradation={:?}",
                    term.0 >> 16,
                    term.get_owner(),
                    leader.map(|node| node.0),
                    status.closed_round,
                    status.id_copy_percent,
                    status.measurements.node_health.degradation,
                )?;
            }
        }
        Ok(())
    }
}
