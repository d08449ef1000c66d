//! A deterministic cluster of consensus members behind their backup checks. An oracle replaces the aggregators.

use std::collections::VecDeque;

use lanecast_lane::consensus::{MemberOutput, NewEntry};
use lanecast_node_storage::find_replicated_order_point;
use lanecast_protocol::{
    EntryId, Incarnation, LaneConfig, LogIndex, MemberId, Position, Progress, Readiness, Restore,
    WalRecord,
};
use lanecast_storage::StartRecord;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;

const TICK_DURATION: Duration = Duration::from_millis(10);
const LEADER_TIMEOUT_TICKS: u32 = 12;

/// The synced records of a node.
#[derive(Clone, Default)]
pub struct Directory {
    records: BTreeMap<LaneId, Vec<WalRecord>>,
    /// The cluster's order when the directory was copied.
    order: Vec<EntryId>,
    start_round: Option<Round>,
}

impl HostedMembers for Vec<Member> {
    fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.iter()
    }

    fn get_disk_voter_status(&self) -> VoterStatus {
        VoterStatus::CheckedVoter
    }
}

#[derive(Default)]
struct TestNode {
    directory: Directory,
    /// Holds `wal/restored`.
    check_directory: Option<TempDir>,
    /// Empty while the node is stopped.
    members: Vec<Member>,
    check: Option<BackupCheck>,
    /// The part of the order that the restored logs or the epoch state.
    stated_order: Vec<EntryId>,
    inbox: VecDeque<(Timestamp, Input)>,
    silent_tick_counts: BTreeMap<LaneId, u32>,
}

pub struct TestCluster {
    pub rng: StdRng,
    /// If set, no other node starts an election.
    pub candidate: Option<usize>,
    config: Arc<ClusterConfig>,
    now: Timestamp,
    nodes: Vec<TestNode>,
    /// By lane, in the present generation.
    committed_points: Vec<Vec<LogPoint>>,
}

impl TestCluster {
    /// Starts all nodes of `lanes`, which lists the members of each lane.
    pub fn new(seed: u64, lanes: &[&[u16]]) -> TestCluster {
        let lane_configs = lanes.iter().map(|members| LaneConfig {
            home_region: String::new(),
            members: members.iter().copied().map(NodeId).collect(),
            moves: Vec::new(),
        });
        let mut cluster = TestCluster {
            rng: StdRng::seed_from_u64(seed),
            candidate: None,
            config: Arc::new(ClusterConfig { lanes: lane_configs.collect(), ..Default::default() }),
            now: Timestamp::default(),
            nodes: BTreeSet::from_iter(lanes.concat())
                .iter()
                .map(|_| TestNode::default())
                .collect(),
            committed_points: vec![Vec::new(); lanes.len()],
        };
        cluster.start_nodes(&cluster.list_nodes());
        cluster
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    fn replay_directory(&self, node: usize, directory: &Directory) -> Vec<Member> {
        let id = NodeId(node as u16);
        let lanes = self.config.iter_lanes().filter(|(_, config)| config.members.contains(&id));
        Vec::from_iter(lanes.map(|(lane, config)| {
            let mut member = Member::new(lane, id, config.members.clone());
            let records = directory.records.get(&lane).into_iter().flatten();
            records.for_each(|record| member.restore_record(record.clone()));
            member
        }))
    }

    pub fn start_nodes(&mut self, nodes: &[usize]) {
        for &index in nodes {
            self.nodes[index].members = self.replay_directory(index, &self.nodes[index].directory);
            let node = &mut self.nodes[index];
            node.inbox.clear();
            node.directory.start_round = Some(StartRecord::UNKNOWN_ROUND);
            node.check = node.check_directory.as_ref().and_then(|directory| {
                BackupCheck::open(&self.config, NodeId(index as u16), directory.path()).unwrap()
            });
        }
    }

    /// The messages that `nodes` have in flight are lost.
    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.nodes[node].members.clear());
        for node in &mut self.nodes {
            node.inbox.retain(|(_, input)| {
                !matches!(input, Input::Message { source, .. } if nodes.contains(&source.node.0.into()))
            });
        }
    }

    /// Empties the directory of a stopped `node`, whose members become learners.
    pub fn wipe_node(&mut self, node: usize) {
        let identity =
            WalRecord::Identity { incarnation: Incarnation(9), directory_fingerprint: 0 };
        let node = &mut self.nodes[node];
        node.directory.records.values_mut().for_each(|records| *records = vec![identity.clone()]);
        node.stated_order.clear();
        node.check_directory = Some(TempDir::new().unwrap());
    }

    pub fn resign_first_lane(&mut self, node: usize) {
        self.nodes[node].members[0].resign_leadership();
    }

    /// Kills all nodes, and returns their directories.
    pub fn take_backup(&mut self) -> Vec<Directory> {
        self.kill_nodes(&self.list_nodes());
        let order = self.list_order();
        let directories = self.nodes.iter().map(|node| node.directory.clone());
        directories.map(|directory| Directory { order: order.clone(), ..directory }).collect()
    }

    /// Returns what an epoch states that `node` starts from `backup`.
    pub fn plan_epoch(&self, backup: &[Directory], node: usize) -> (OrderPoint, BackupTerm) {
        let members = self.replay_directory(node, &backup[node]);
        members
            .iter()
            .map(|member| find_replicated_order_point(member, |_, _| false))
            .max()
            .unwrap()
    }

    /// Restores all nodes, with an epoch that `first_node` starts.
    pub fn restore_backup(&mut self, backup: Vec<Directory>, first_node: usize) {
        let (epoch_point, backup_term) = self.plan_epoch(&backup, first_node);
        let (OrderPoint { round, position: first_position }, lane_count) =
            (epoch_point, self.config.lanes.len());
        let id = Restore::build_backup_generation_id(1, None, round, backup_term, lane_count, 0);
        let restore =
            Restore { epoch: 1, first_position, generation_id: Some(id), archive_segment: None };
        Arc::make_mut(&mut self.config).restores = vec![restore];
        self.committed_points.fill(Vec::new());
        let orders = backup.iter().map(|directory| directory.order.clone());
        let order = orders.max_by_key(Vec::len).unwrap();
        for (index, directory) in backup.into_iter().enumerate() {
            let members = self.replay_directory(index, &directory);
            let point = find_order_point(&members);
            let logs = RestoredLogs::new(
                &self.config,
                &restore,
                None,
                &Vec::from_iter(&members),
                directory.start_round,
            )
            .unwrap();
            // Each change of the file is synced, which costs nothing in memory.
            let check_directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
            std::fs::create_dir(check_directory.path().join("wal")).unwrap();
            logs.write_file(check_directory.path()).unwrap();
            self.nodes[index] = TestNode {
                stated_order: order[..point.position.max(first_position).0 as usize].to_vec(),
                directory,
                check_directory: Some(check_directory),
                ..TestNode::default()
            };
        }
    }

    /// Makes the running nodes report no start round, as after a backup of 0.2.0.
    pub fn remove_start_rounds(&mut self) {
        let checks = self.nodes.iter_mut().filter_map(|node| node.check.as_mut());
        checks.for_each(|check| check.logs.run.start = None);
    }

    fn find_complete_round(&self) -> Round {
        let rounds = self.committed_points.iter().map(|points| Some(points.last()?.round));
        rounds.min().flatten().unwrap_or_default()
    }

    /// Each entry of a complete round counts as one transaction.
    pub fn list_order(&self) -> Vec<EntryId> {
        let (mut points, round) = (self.committed_points.concat(), self.find_complete_round());
        points.sort_by_key(|point| point.round);
        points.iter().filter(|point| point.round <= round).map(|point| point.id).collect()
    }

    pub fn get_members(&self, node: usize) -> &[Member] {
        &self.nodes[node].members
    }

    /// Returns the restored log that `node` knows its first lane to have committed.
    pub fn find_committed_end(&self, node: usize) -> Option<LogEnd> {
        Some(self.nodes[node].check.as_ref()?.logs.lanes.values().next()?.committed_bound?.end)
    }

    pub fn is_pending(&self, node: usize) -> bool {
        self.nodes[node].check.as_ref().is_some_and(BackupCheck::is_pending)
    }

    pub fn run_ticks(&mut self, tick_count: u32) {
        for _ in 0..tick_count {
            self.now = self.now + TICK_DURATION;
            for node in self.list_nodes() {
                if !self.nodes[node].members.is_empty() {
                    self.run_step(node);
                }
            }
        }
        let order = self.list_order();
        for (index, node) in self.nodes.iter().enumerate() {
            let is_equal = order.iter().zip(&node.stated_order).all(|(new, old)| new == old);
            let has_passed = node.check.is_some() && !self.is_pending(index);
            assert!(
                is_equal || !has_passed,
                "a position that node={index} states was reassigned: {}",
                self.describe_logs()
            );
        }
    }

    pub fn run_until(&mut self, description: &str, is_done: impl Fn(&TestCluster) -> bool) {
        for _ in 0..1000 {
            if is_done(self) {
                return;
            }
            self.run_ticks(1);
        }
        panic!("timeout until {description}: {}", self.describe_logs());
    }

    fn describe_logs(&self) -> String {
        let logs = self
            .nodes
            .iter()
            .map(|node| Some((!node.members.is_empty(), &node.check.as_ref()?.logs)));
        format!("{:?}", Vec::from_iter(logs))
    }

    /// Runs until each running member has committed 10 entries after its lane's longest log.
    pub fn assert_lanes_commit(&mut self) {
        let members = self.nodes.iter().flat_map(|node| &node.members);
        let end = members.map(|member| member.get_log().get_last().id.index.0).max().unwrap();
        self.run_until("all running members commit", |cluster| {
            let mut members = cluster.nodes.iter().flat_map(|node| &node.members);
            members.all(|member| member.get_log().get_commit_index().0 > end + 10)
        });
    }

    fn run_step(&mut self, index: usize) {
        let round = self.find_complete_round();
        let counts = (self.committed_points.iter())
            .map(|points| points.partition_point(|point| point.round <= round) as u64);
        let order_point = OrderPoint { round, position: Position(counts.sum()) };
        let (node, mut outbox) = (&mut self.nodes[index], Outbox::default());
        let mut inputs = Vec::new();
        while let Some((_, input)) = node.inbox.pop_front_if(|(time, _)| *time <= self.now) {
            inputs.push(input);
        }
        if let Some(check) = &mut node.check {
            check.filter_inputs(self.now, &node.members, &mut inputs, &mut outbox).unwrap();
        }
        let first_index = outbox.messages.len();
        let is_pending = node.check.as_ref().is_some_and(BackupCheck::is_pending);
        for member in node.members.iter_mut().filter(|_| !is_pending) {
            let (lane, mut output) = (member.get_lane(), MemberOutput::default());
            let silent_tick_count = node.silent_tick_counts.entry(lane).or_default();
            *silent_tick_count += 1;
            for input in &inputs {
                if let Input::Message { source, message: NodeMessage::Lane(message) } = input
                    && let LaneMessage::Consensus {
                        lane: message_lane, incarnation, message, ..
                    } = message
                    && *message_lane == lane
                {
                    let sender = MemberId { node: source.node, incarnation: *incarnation };
                    member.handle_message(sender, message.clone(), &mut output);
                    if member.get_term().get_owner() == source.node
                        && !matches!(
                            message,
                            lanecast_protocol::ConsensusMessage::PreVoteRequest { .. }
                        )
                    {
                        *silent_tick_count = 0;
                    }
                }
            }
            if member.is_leader() {
                close_round(member, order_point, &mut output);
            } else if *silent_tick_count > LEADER_TIMEOUT_TICKS && self.rng.random_bool(0.1) {
                *silent_tick_count = 0;
                let successor = member.select_failover_successor(|_| false);
                member.suspect_leader(successor.filter(|_| self.candidate.is_none()), &mut output);
                if self.candidate.is_none_or(|candidate| candidate == index) {
                    member.start_pre_vote(&mut output);
                }
            }
            member.handle_synced(member.create_sync_token(), &mut output);
            node.directory.records.entry(lane).or_default().extend(output.records);
            let last = member.get_log().get_last();
            if member.get_leader().is_some() && last.term == member.get_term() {
                node.directory.start_round = node.directory.start_round.min(Some(last.round));
            }
            record_commits(member, &mut self.committed_points[lane.to_index()]);
            for (node, message) in output.messages {
                let message = LaneMessage::Consensus {
                    lane,
                    synced_records: Default::default(),
                    incarnation: member.get_id().incarnation,
                    readiness: Readiness::Ready,
                    message,
                };
                outbox.send_message(Endpoint { node, role: Role::Lane }, message);
            }
        }
        if let Some(check) = &mut node.check {
            check.filter_outputs(&mut outbox.messages, first_index).unwrap();
        }
        let source = Endpoint { node: NodeId(index as u16), role: Role::Lane };
        for (destination, message) in outbox.messages {
            let time = self.now + TICK_DURATION * self.rng.random_range(1..3);
            let inbox = &mut self.nodes[usize::from(destination.node.0)].inbox;
            inbox.push_back((time, Input::Message { source, message }));
        }
    }
}

fn close_round(leader: &mut Member, order_point: OrderPoint, output: &mut MemberOutput) {
    let log = leader.get_log();
    let progress = Progress {
        commit_index: log.get_commit_index(),
        order_point: order_point.max(log.find_last_order_point()),
        low_watermark: OrderPoint::default(),
        positions: Vec::new(),
        id_expiry: Default::default(),
    };
    let round = Round(log.get_last().round.0 + 1);
    leader
        .append_entry(NewEntry { round, progress: Some(progress), ..NewEntry::default() }, output);
    leader.send_heartbeats(output);
    if round.0.is_multiple_of(20) {
        Vec::from_iter(leader.iter_peers())
            .into_iter()
            .for_each(|node| leader.probe_follower(node, output));
    }
    let mut reads = Vec::new();
    leader.send_appends(usize::MAX, output, |node, first_index, _| reads.push((node, first_index)));
    for (node, first_index) in reads {
        let entries = leader.get_log().iter_after(LogIndex(first_index.0 - 1)).cloned().collect();
        leader.handle_disk_read(node, entries, output);
    }
}

/// Extends `points` to the commit index of `member`, whose log must agree with them.
fn record_commits(member: &Member, points: &mut Vec<LogPoint>) {
    let (log, commit_index) = (member.get_log(), member.get_log().get_commit_index());
    let new_indexes = points.len() as u64 + 1..=commit_index.0;
    points.extend(new_indexes.map(|index| log.get_point(LogIndex(index)).unwrap()));
    if let Some(offset) = commit_index.0.checked_sub(1) {
        let expected = Some(points[offset as usize]);
        assert_eq!(log.get_point(commit_index), expected, "two entries are committed at one index");
    }
}
