//! A deterministic cluster of consensus members with backups. An oracle replaces the aggregators.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanecast_lane::consensus::{Member, MemberOutput, NewEntry};
use lanecast_lane::{
    DirectoryState, LaneRecovery, LogInventory, RestorePlan, RestoreRefusal, plan_restore,
};
use lanecast_protocol::{
    Batch, ClientId, ClusterConfig, ConsensusMessage, Entry, EntryId, Incarnation, LaneConfig,
    LaneId, LogIndex, MemberId, NodeId, OrderPoint, Position, Progress, Round, Transaction,
    WalRecord,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const LEADER_TIMEOUT_TICKS: u32 = 12;

/// The synced records of a node.
pub type Directory = Vec<WalRecord>;

#[derive(Default)]
struct TestNode {
    directory: Directory,
    /// Empty while the node is stopped.
    members: Vec<Member>,
    /// Each with the tick of its arrival.
    inbox: VecDeque<(u32, LaneId, MemberId, ConsensusMessage)>,
    silent_tick_counts: BTreeMap<LaneId, u32>,
}

/// The committed logs of one generation, and their merge.
#[derive(Clone, Default)]
struct History {
    /// By lane.
    logs: Vec<Vec<Entry>>,
    /// The entry at each position.
    order: Vec<(LaneId, EntryId)>,
    /// The end of each complete round, from round 0.
    round_ends: Vec<Position>,
    positions: BTreeMap<(LaneId, LogIndex), Position>,
}

impl History {
    fn new(lane_count: usize) -> History {
        let (logs, round_ends) = (vec![Vec::new(); lane_count], vec![Position(0)]);
        History { logs, round_ends, ..History::default() }
    }

    fn get_end(&self) -> OrderPoint {
        let round = Round(self.round_ends.len() as u64 - 1);
        OrderPoint { round, position: Position(self.order.len() as u64) }
    }

    /// Adds the commits of `member`, whose log must agree with the earlier ones.
    fn record_commits(&mut self, member: &Member) {
        let (log, entries) = (member.get_log(), &mut self.logs[member.get_lane().to_index()]);
        let new_entries = log.iter_after(LogIndex(entries.len() as u64));
        entries
            .extend(new_entries.take_while(|entry| entry.index <= log.get_commit_index()).cloned());
        if let Some(offset) = log.get_commit_index().0.checked_sub(1) {
            let id = entries[offset as usize].compute_id();
            assert!(log.contains(id), "two entries are committed at one index");
        }
        let closed_rounds = self.logs.iter().map(|log| log.last().map_or(0, |entry| entry.round.0));
        for round in self.round_ends.len() as u64..=closed_rounds.min().unwrap() {
            for offset in 0..self.logs.len() {
                let log = &self.logs[(round as usize + offset) % self.logs.len()];
                let entries = log[log.partition_point(|entry| entry.round.0 < round)..].iter();
                for entry in entries.take_while(|entry| entry.round.0 == round) {
                    let position = Position(self.order.len() as u64);
                    self.positions.insert((entry.lane, entry.index), position);
                    let items = std::iter::repeat((entry.lane, entry.compute_id()));
                    self.order.extend(items.take(entry.batch.get_count() as usize));
                }
            }
            self.round_ends.push(Position(self.order.len() as u64));
        }
    }

    fn find_low_watermark(&self) -> OrderPoint {
        let find_point = |log: &Vec<Entry>| {
            log.iter().rev().find_map(|entry| Some(entry.progress.as_ref()?.order_point))
        };
        self.logs.iter().map(find_point).min().flatten().unwrap_or_default()
    }

    /// Checks the positions that the committed entries state, with which the lanes answer retries.
    fn assert_recorded_positions(&self) {
        for entry in self.logs.iter().flatten() {
            let Some(Progress { order_point, positions, .. }) = entry.progress.as_deref() else {
                continue;
            };
            let end = self.round_ends.get(order_point.round.0 as usize);
            let is_equal = end.is_none_or(|&end| end == order_point.position)
                && positions.iter().all(|(index, position)| {
                    self.positions.get(&(entry.lane, *index)).is_none_or(|own| own == position)
                });
            assert!(is_equal, "a position that lane={} states was reassigned", entry.lane);
        }
    }
}

pub struct TestCluster {
    pub rng: StdRng,
    /// If set, no other node starts an election.
    pub candidate: Option<usize>,
    config: ClusterConfig,
    tick: u32,
    nodes: Vec<TestNode>,
    history: History,
    /// The order below the first lost position of the last restore.
    kept_order: Vec<(LaneId, EntryId)>,
}

impl TestCluster {
    /// Starts all nodes of `lanes`, which lists the members of each lane.
    pub fn new(seed: u64, lanes: &[&[u16]]) -> TestCluster {
        let lane_configs = lanes.iter().map(|members| LaneConfig {
            home_region: String::new(),
            members: members.iter().copied().map(NodeId).collect(),
            moves: Vec::new(),
        });
        let node_count = BTreeSet::from_iter(lanes.concat()).len();
        let mut cluster = TestCluster {
            rng: StdRng::seed_from_u64(seed),
            candidate: None,
            config: ClusterConfig { lanes: lane_configs.collect(), ..Default::default() },
            tick: 0,
            nodes: (0..node_count).map(|_| TestNode::default()).collect(),
            history: History::new(lanes.len()),
            kept_order: Vec::new(),
        };
        cluster.start_nodes(&cluster.list_nodes());
        cluster
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    fn replay_directory(&self, node: usize, directory: &Directory) -> LaneRecovery {
        let state = DirectoryState { fingerprint: 0, is_replacement: false };
        let mut recovery =
            LaneRecovery::new(&self.config, NodeId(node as u16), state, |_| LogIndex(0));
        directory
            .iter()
            .for_each(|record| recovery.restore_record(record.clone(), &mut Vec::new()));
        recovery
    }

    pub fn start_nodes(&mut self, nodes: &[usize]) {
        for &index in nodes {
            let recovery = self.replay_directory(index, &self.nodes[index].directory);
            self.nodes[index].members = recovery.iter_members().cloned().collect();
            self.nodes[index].inbox.clear();
        }
    }

    /// The messages that `nodes` have in flight are lost.
    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.nodes[node].members.clear());
        for node in &mut self.nodes {
            node.inbox.retain(|(_, _, sender, _)| !nodes.contains(&sender.node.0.into()));
        }
    }

    /// Empties the directory of a stopped `node`, whose members become learners.
    pub fn wipe_node(&mut self, node: usize) {
        let incarnation = Incarnation(self.rng.random());
        self.nodes[node].directory =
            vec![WalRecord::Identity { incarnation, directory_fingerprint: 0 }];
    }

    /// Kills all nodes, and returns their directories.
    pub fn take_backup(&mut self) -> Vec<Directory> {
        self.kill_nodes(&self.list_nodes());
        self.nodes.iter().map(|node| node.directory.clone()).collect()
    }

    /// Plans a restore without `lost_nodes`, and applies it unless it is refused. Those then start empty.
    pub fn restore_backup(
        &mut self,
        backup: Vec<Directory>,
        lost_nodes: &[usize],
    ) -> Result<RestorePlan, RestoreRefusal> {
        self.kill_nodes(&self.list_nodes());
        let backup = backup.into_iter().enumerate().filter(|(node, _)| !lost_nodes.contains(node));
        let backup = Vec::from_iter(
            backup.map(|(node, records)| (node, self.replay_directory(node, &records), records)),
        );
        let members = backup.iter().flat_map(|(_, recovery, _)| recovery.iter_members());
        let logs = members.map(|member| LogInventory::new(member, LogIndex(0), BTreeMap::new()));
        let plan = plan_restore(&self.config, &Vec::from_iter(&Vec::from_iter(logs)), &[])?;
        self.kept_order = self.complete_history()[..plan.confirmed_end.0 as usize].to_vec();
        self.history = History::new(self.config.lanes.len());
        lost_nodes.iter().for_each(|&node| self.wipe_node(node));
        for (node, mut recovery, mut directory) in backup {
            directory.extend(
                recovery.build_restore_records(&plan.sources, Incarnation(self.rng.random())),
            );
            self.nodes[node].directory = directory;
        }
        Ok(plan)
    }

    /// Returns the order of a copy of this stopped cluster that has run on. It has every entry that an aggregator
    /// may have learned to be committed.
    fn complete_history(&mut self) -> Vec<(LaneId, EntryId)> {
        let (directories, candidate) = (self.take_backup(), self.candidate.take());
        self.start_nodes(&self.list_nodes());
        self.assert_lanes_commit();
        self.kill_nodes(&self.list_nodes());
        self.nodes.iter_mut().zip(directories).for_each(|(node, records)| node.directory = records);
        self.candidate = candidate;
        self.history.order.clone()
    }

    /// Returns the end of the order that a leader has known to be committed.
    pub fn get_end_position(&self) -> Position {
        self.history.get_end().position
    }

    pub fn get_members(&self, node: usize) -> &[Member] {
        &self.nodes[node].members
    }

    pub fn run_ticks(&mut self, tick_count: u32) {
        (0..tick_count).for_each(|_| self.run_tick());
        self.assert_order();
    }

    fn run_tick(&mut self) {
        self.tick += 1;
        self.list_nodes().into_iter().for_each(|node| self.run_step(node));
    }

    fn assert_order(&self) {
        let mut pairs = self.history.order.iter().zip(&self.kept_order);
        assert!(pairs.all(|(new, old)| new == old), "a position below the epoch's was reassigned");
        self.history.assert_recorded_positions();
    }

    pub fn run_until(&mut self, description: &str, is_done: impl Fn(&TestCluster) -> bool) {
        for _ in 0..1000 {
            if is_done(self) {
                return self.assert_order();
            }
            self.run_tick();
        }
        panic!("timeout until {description}");
    }

    /// Runs until each running member votes, and has committed 10 entries after the longest log.
    pub fn assert_lanes_commit(&mut self) {
        let members = self.nodes.iter().flat_map(|node| &node.members);
        let end = members.map(|member| member.get_log().get_last().id.index.0).max().unwrap();
        self.run_until("all running members vote and commit", |cluster| {
            let mut members = cluster.nodes.iter().flat_map(|node| &node.members);
            members.all(|member| {
                let log = member.get_log();
                member.is_voter()
                    && log.get_commit_index().0 > log.get_change_index().0.max(end) + 10
            })
        });
    }

    fn run_step(&mut self, index: usize) {
        let (node, mut inputs, mut messages) = (&mut self.nodes[index], Vec::new(), Vec::new());
        while let Some(input) = node.inbox.pop_front_if(|input| input.0 <= self.tick) {
            inputs.push(input);
        }
        for member in &mut node.members {
            let (lane, mut output) = (member.get_lane(), MemberOutput::default());
            let silent_tick_count = node.silent_tick_counts.entry(lane).or_default();
            *silent_tick_count += 1;
            for (_, _, sender, message) in inputs.iter().filter(|input| input.1 == lane) {
                member.handle_message(*sender, message.clone(), &mut output);
                if member.get_term().get_owner() == sender.node
                    && !matches!(message, ConsensusMessage::PreVoteRequest { .. })
                {
                    *silent_tick_count = 0;
                }
            }
            if member.is_leader() {
                close_round(member, &self.history, &mut self.rng, &mut output);
            } else if *silent_tick_count > LEADER_TIMEOUT_TICKS && self.rng.random_bool(0.1) {
                *silent_tick_count = 0;
                let successor = member.select_failover_successor(|_| false);
                member.suspect_leader(successor.filter(|_| self.candidate.is_none()), &mut output);
                if self.candidate.is_none_or(|candidate| candidate == index) {
                    member.start_pre_vote(&mut output);
                }
            }
            member.handle_synced(member.create_sync_token(), &mut output);
            node.directory.extend(output.records);
            self.history.record_commits(member);
            messages.extend(output.messages.into_iter().map(|item| (lane, member.get_id(), item)));
        }
        for (lane, sender, (destination, message)) in messages {
            let tick = self.tick + self.rng.random_range(1..3);
            self.nodes[usize::from(destination.0)].inbox.push_back((tick, lane, sender, message));
        }
    }
}

/// Returns what `leader` has learned from the summaries, unless those show that it is deposed.
fn build_progress(leader: &Member, history: &History) -> Option<Progress> {
    let (log, order_point) = (leader.get_log(), history.get_end());
    let committed = &history.logs[leader.get_lane().to_index()];
    let previous_round = log.find_last_order_point().round;
    if !log.contains(committed.last()?.compute_id()) || order_point.round <= previous_round {
        return None;
    }
    let batches = committed.iter().filter(|entry| {
        !entry.batch.is_empty() && entry.round > previous_round && entry.round <= order_point.round
    });
    Some(Progress {
        commit_index: log.get_commit_index(),
        order_point,
        low_watermark: history.find_low_watermark(),
        positions: batches
            .map(|entry| (entry.index, history.positions[&(entry.lane, entry.index)]))
            .collect(),
        id_expiry: Default::default(),
    })
}

/// Half of the rounds have one transaction, so the counts of different leaders are often equal.
fn close_round(
    leader: &mut Member,
    history: &History,
    rng: &mut StdRng,
    output: &mut MemberOutput,
) {
    let last = leader.get_log().get_last();
    let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: b"" };
    let has_batch = leader.has_enough_voters() && rng.random();
    let is_promotable = |follower: &&lanecast_lane::consensus::FollowerProgress| {
        follower.is_incarnation_current()
            && follower.synced_index.0 + 8 >= last.id.index.0
            && follower
                .get_member_id()
                .is_some_and(|id| !leader.get_log().get_voters().contains(&id))
    };
    let entry = NewEntry {
        round: Round(last.round.0 + 1),
        progress: build_progress(leader, history).filter(|_| rng.random_bool(0.2)),
        batch: Batch::from_iter(has_batch.then_some(transaction)).into(),
        promotable: leader.get_followers().iter().find(is_promotable).map(|follower| follower.node),
        ..NewEntry::default()
    };
    leader.append_entry(entry, output);
    leader.send_heartbeats(output);
    if last.round.0.is_multiple_of(20) {
        Vec::from_iter(leader.iter_peers())
            .into_iter()
            .for_each(|node| leader.probe_follower(node, output));
    }
    let mut reads = Vec::new();
    leader.send_appends(usize::MAX, output, |peer, first_index, _| {
        reads.push((peer.node, first_index))
    });
    for (node, first_index) in reads {
        let entries = leader.get_log().iter_after(LogIndex(first_index.0 - 1)).cloned().collect();
        leader.handle_disk_read(node, entries, output);
    }
}
