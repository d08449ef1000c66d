//! Decides when and where faults happen, and keeps them within the fault model.
//!
//! Faults that only stop or delay are unlimited. Faults that destroy data hit a minority of each
//! lane at a time, and a node counts until it is a voter again.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::time::Duration;

use lanecast_node_storage::{ReplicaError, StorageError};
use lanecast_protocol::{NodeId, Role};
use lanecast_storage::{DataDirectoryError, IdIndexError, WalError};
use rand::RngExt;

use super::faults::FAULT_KINDS;
use super::fleet::inject_fleet_faults;
use super::history::inject_history_fault;
use super::holes::open_hole;
use super::{choose_item, draw_duration};
use crate::{Cluster, DiskSnapshot, Random};

/// The longest wait for a moment at which a fault is most harmful.
const TRIGGER_TIMEOUT: Duration = Duration::from_millis(600);

type Repair = Box<dyn FnOnce(&mut FaultInjector<'_>)>;

pub struct FaultInjector<'a> {
    pub cluster: &'a mut Cluster,
    pub random: &'a mut Random,
    /// What ends each current fault, by its time and a sequence number.
    repairs: BTreeMap<(Duration, usize), Repair>,
    repair_count: usize,
    /// The nodes that have lost data or have never voted, and are not voters yet.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Those of `lost_nodes` that have lost data.
    lossy_nodes: BTreeSet<NodeId>,
    /// Those of `lossy_nodes` whose write-ahead log may have changed. The others have lost only their ID index.
    log_loss_nodes: BTreeSet<NodeId>,
    /// The nodes with damage that no recovery has seen yet.
    pub damaged_nodes: BTreeSet<NodeId>,
    pub has_sent_burst: bool,
    /// The only lane node whose wall clock is ever wrong.
    pub wrong_clock_node: Option<NodeId>,
    pub snapshots: BTreeMap<NodeId, DiskSnapshot>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a mut Cluster, random: &'a mut Random) -> FaultInjector<'a> {
        FaultInjector {
            lost_nodes: cluster.list_nodes_with_role(Role::Lane).into_iter().collect(),
            cluster,
            random,
            repairs: BTreeMap::new(),
            repair_count: 0,
            lossy_nodes: BTreeSet::new(),
            log_loss_nodes: BTreeSet::new(),
            damaged_nodes: BTreeSet::new(),
            has_sent_burst: false,
            wrong_clock_node: None,
            snapshots: BTreeMap::new(),
        }
    }

    /// Injects faults for a few seconds, then ends them all. Each run uses a random subset of the
    /// kinds, so that some runs combine a few kinds many times.
    pub fn inject_faults(mut self, opens_holes: bool) {
        let kind_count = choose_item(self.random, &[2, 4, 8, 32]);
        let kinds: Vec<_> =
            (0..kind_count).map(|_| choose_item(self.random, FAULT_KINDS)).collect();
        let start_ms = choose_item(self.random, &[0, 500, 500, 500, 500]);
        self.run_until(Duration::from_millis(start_ms), |_| false);
        let duration = draw_duration(self.random, 1500, 12_000) * if opens_holes { 2 } else { 1 };
        let end_time = self.cluster.get_time() + duration;
        let gap_ms_max = choose_item(self.random, &[100, 400, 400, 1600]);
        while self.cluster.get_time() < end_time {
            self.take_snapshot();
            if opens_holes && self.random.random_bool(0.4) {
                open_hole(&mut self);
            }
            let node = self.wait_for_target(gap_ms_max);
            choose_item(self.random, &kinds)(&mut self, node);
            inject_history_fault(&mut self);
            inject_fleet_faults(&mut self);
        }
        let duration = draw_duration(self.random, 50, 800);
        self.run_until(duration, |_| false);
        self.end_faults();
    }

    /// Runs `repair` after a random time.
    pub fn schedule_repair(&mut self, repair: impl FnOnce(&mut FaultInjector<'_>) + 'static) {
        let duration_ms_max = choose_item(self.random, &[200, 3200]);
        let time = self.cluster.get_time() + draw_duration(self.random, 25, duration_ms_max);
        self.repair_count += 1;
        self.repairs.insert((time, self.repair_count), Box::new(repair));
    }

    pub fn end_faults(&mut self) {
        self.check_errors();
        while let Some((_, repair)) = self.repairs.pop_first() {
            repair(self);
        }
        self.cluster.heal_all();
        // In all other lanes, the return of every member must end the wait.
        self.update_lost_nodes();
        let lossy_nodes = &self.lossy_nodes | &self.list_nodes_with_lost_votes();
        for lane in self.cluster.get_config().lanes.clone() {
            if lane.members.len() == 1
                || lane.iter_holders().any(|node| lossy_nodes.contains(&node))
            {
                lane.iter_holders().for_each(|node| self.confirm_intact_disk(node));
            }
        }
    }

    /// Does what a truthful operator does about a node that waits for a proof of its disk.
    pub fn confirm_intact_disk(&mut self, node: NodeId) {
        if !self.log_loss_nodes.contains(&node) && self.cluster.is_disk_unproven(node) {
            self.cluster.confirm_disk(node);
        }
    }

    /// Counts `node` as lost and returns true, if all of its lanes keep an intact majority.
    pub fn try_lose_data(&mut self, node: NodeId) -> bool {
        let is_allowed = self.try_lose_ids(node);
        self.log_loss_nodes.extend(is_allowed.then_some(node));
        is_allowed
    }

    /// Does what [`FaultInjector::try_lose_data`] does, for a fault that leaves the write-ahead log intact.
    pub fn try_lose_ids(&mut self, node: NodeId) -> bool {
        self.update_lost_nodes();
        let mut lanes = self.cluster.get_config().lanes.iter();
        let is_allowed = lanes.all(|lane| {
            let holders: BTreeSet<NodeId> = lane.iter_holders().collect();
            let others = holders.iter().filter(|&&member| member != node);
            let lost_count = 1 + others.filter(|member| self.lost_nodes.contains(member)).count();
            !holders.contains(&node) || lost_count <= lane.members.len() / 2
        }) && self.cluster.list_nodes_with_role(Role::Lane).contains(&node);
        self.lost_nodes.extend(is_allowed.then_some(node));
        self.lossy_nodes.extend(is_allowed.then_some(node));
        is_allowed
    }

    /// Returns the nodes that some log counts as voters, and that have left its lane or have another
    /// identity there. A member that reboots before it has the entry that adds it loses its vote so, if the
    /// move was cancelled.
    fn list_nodes_with_lost_votes(&self) -> BTreeSet<NodeId> {
        let (cluster, mut nodes) = (&*self.cluster, BTreeSet::new());
        for (lane, config) in cluster.get_config().iter_lanes() {
            let members = config.iter_holders().filter_map(|node| cluster.find_member(node, lane));
            let logs = members.filter(|member| !member.is_retired()).map(|member| member.get_log());
            let lost_voters = logs.flat_map(|log| log.get_voters()).filter(|voter| {
                (cluster.find_member(voter.node, lane))
                    .is_some_and(|member| member.get_id() != **voter || member.is_retired())
            });
            nodes.extend(lost_voters.map(|voter| voter.node));
        }
        nodes
    }

    pub fn update_lost_nodes(&mut self) {
        (self.lost_nodes).retain(|&node| {
            self.damaged_nodes.contains(&node)
                || self.cluster.has_unverified_damage(node)
                || !self.cluster.is_full_voter(node)
        });
        self.lossy_nodes.retain(|node| self.lost_nodes.contains(node));
        self.log_loss_nodes.retain(|node| self.lost_nodes.contains(node));
        self.lost_nodes.extend(self.list_nodes_with_lost_votes());
    }

    fn take_snapshot(&mut self) {
        let node = choose_item(self.random, &self.cluster.list_nodes_with_role(Role::Lane));
        if !self.snapshots.contains_key(&node) || self.random.random_bool(0.2) {
            self.snapshots.insert(node, self.cluster.take_disk_snapshot(node));
        }
    }

    /// Waits for a random time, a change of leader or a membership change, and chooses a node.
    fn wait_for_target(&mut self, gap_ms_max: u64) -> NodeId {
        self.update_lost_nodes();
        let lane = choose_item(self.random, &self.cluster.list_lanes());
        let (leader, members) = (self.cluster.find_leader(lane), self.cluster.list_members(lane));
        let is_learning = members.iter().any(|node| self.lost_nodes.contains(node))
            || !self.cluster.are_moves_complete();
        let is_triggered = match self.random.random_range(0..4) {
            0 | 1 if is_learning => self.run_until(TRIGGER_TIMEOUT, |cluster| {
                let leader =
                    cluster.find_leader(lane).and_then(|leader| cluster.find_member(leader, lane));
                leader.is_some_and(|leader| {
                    let log = leader.get_log();
                    log.get_membership_at(log.get_last().id.index).0 > log.get_commit_index()
                })
            }),
            0 if !self.repairs.is_empty() => self.run_until(TRIGGER_TIMEOUT, |cluster| {
                cluster.find_leader(lane).is_some_and(|new_leader| Some(new_leader) != leader)
            }),
            _ => false,
        };
        let gap = draw_duration(self.random, 1, if is_triggered { 64 } else { 4 });
        let gap = if is_triggered { gap } else { gap + draw_duration(self.random, 50, gap_ms_max) };
        self.run_until(gap, |_| false);
        match (self.random.random_range(0..4), self.cluster.find_leader(lane)) {
            (choice, Some(leader)) if choice == 0 || is_triggered && choice < 3 => leader,
            (1 | 2, _) => choose_item(self.random, &members),
            _ => choose_item(self.random, &self.cluster.list_nodes()),
        }
    }

    /// Does what [`Cluster::run_until`] does, and executes the repairs that become due.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut predicate: impl FnMut(&Cluster) -> bool,
    ) -> bool {
        let deadline = self.cluster.get_time() + timeout;
        loop {
            let repair_time =
                self.repairs.keys().next().map(|key| key.0).filter(|&time| time < deadline);
            let timeout = repair_time.unwrap_or(deadline).saturating_sub(self.cluster.get_time());
            let is_reached = self.cluster.run_until(timeout, &mut predicate);
            self.check_errors();
            if is_reached || repair_time.is_none() {
                return is_reached;
            }
            let (_, repair) = self.repairs.pop_first().expect("a repair is due");
            repair(self);
        }
    }

    /// Only an injected sync failure may stop a node until its operator starts it.
    fn check_errors(&self) {
        for node in self.cluster.list_nodes() {
            match self.cluster.get_last_error(node) {
                Some(
                    StorageError::Wal(WalError::Io { error, .. })
                    | StorageError::DataDirectory(
                        DataDirectoryError::Io { error, .. }
                        | DataDirectoryError::Wal(WalError::Io { error, .. }),
                    ),
                ) if error.kind() == ErrorKind::Other => {}
                Some(StorageError::Replica(ReplicaError::File { source, .. }))
                    if source.kind() == ErrorKind::Other => {}
                Some(StorageError::IdIndex(IdIndexError::Io { cause, .. }))
                    if cause.kind() == ErrorKind::Other => {}
                Some(error) => assert!(error.is_recoverable(), "node={node} stopped: {error}"),
                None => {}
            }
        }
    }
}
