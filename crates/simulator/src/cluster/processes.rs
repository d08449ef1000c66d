//! The life of each node's process, and the faults of processes, power and clocks.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lanecast_gateway::Gateway;
use lanecast_lane::LaneHost;
use lanecast_merge::Aggregator;
use lanecast_node_storage::{NodeGeneration, StorageError, StorageOptions, recover_lanes};
use lanecast_protocol::{
    ClusterConfig, Endpoint, IdHasher, NodeConfig, NodeId, OperationLayout, PayloadSplit, Role,
    Timestamp,
};
use lanecast_replica_core::{Forwarder, Relay};
use lanecast_storage::{DataDirectory, NodeIdentity, WalOptions};
use rand::RngExt;

use super::capacity::NodeCapacity;
use super::id_checks::ID_HASH_KEY;
use super::replica_role::ReplicaRole;
use super::roles::{LaneRole, Process};
use super::{Cluster, to_index};
use crate::clock::Clock;
use crate::disk::{DATA_PATH, DiskWorkers, NodeDisk};
use crate::oracle::get_log_ends;
use crate::scheduler::Event;
use crate::{Random, RareState, Topology, trace};

/// The delay with which `lanecast node` restarts itself after an error from which a restart recovers.
const RESTART_DELAY: Duration = Duration::from_millis(500);
/// A node that writes every round begins a sync within this time.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// What a correct wall clock reads at virtual time 0, since the Unix epoch: 2027-01-01.
pub const WALL_CLOCK_ORIGIN: Duration = Duration::from_secs(1_798_761_600);
/// A machine's monotonic clock starts below this value.
const CLOCK_ORIGIN_US_MAX: u64 = 100_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    Running,
    Paused,
    /// The process was killed, or stopped by an error. The machine refuses connections.
    Stopped,
    /// The process met an error, and is about to start again by itself.
    Restarting,
    /// The machine answers nothing.
    PoweredOff,
}

pub(super) struct Node {
    /// The machine's copy of the cluster file.
    pub config: Arc<ClusterConfig>,
    pub roles: Vec<Role>,
    pub state: NodeState,
    /// Present in the states `Running` and `Paused`.
    pub process: Option<Box<Process>>,
    pub start_count: u32,
    pub clock: Clock,
    /// What the wall clock reads at virtual time 0, since the Unix epoch.
    pub wall_clock_origin: Duration,
    pub disk: NodeDisk,
    pub capacity: NodeCapacity,
    pub last_error: Option<StorageError>,
}

fn draw_clock(now: Timestamp, random: &mut Random) -> Clock {
    Clock::new(now, Timestamp(random.random_range(0..CLOCK_ORIGIN_US_MAX)))
}

impl Node {
    pub fn new(
        config: &Arc<ClusterConfig>,
        node: &NodeConfig,
        topology: &Topology,
        random: &mut Random,
    ) -> Node {
        let latency = topology.disk_latency;
        let disk = NodeDisk { latency, id_latency: latency, ..NodeDisk::default() };
        if node.roles.contains(&Role::Lane) {
            let (files, identity) =
                (Arc::new(disk.files.clone()), NodeIdentity::new(config, node.id));
            DataDirectory::initialize_on_disk(
                files,
                Path::new(DATA_PATH),
                identity,
                random.random(),
            )
            .expect("a new disk can be initialized");
        }
        let clock = draw_clock(Timestamp(0), random);
        Node {
            config: config.clone(),
            roles: node.roles.clone(),
            state: NodeState::Stopped,
            process: None,
            start_count: 0,
            clock,
            wall_clock_origin: WALL_CLOCK_ORIGIN,
            disk,
            capacity: NodeCapacity::default(),
            last_error: None,
        }
    }
}

impl Cluster {
    /// Starts a process on `node`, unless it has one. If recovery fails, the node stays down with
    /// [`Cluster::get_last_error`].
    pub fn start_node(&mut self, node: NodeId) {
        let (now, machine) = (self.scheduler.get_time(), &mut self.nodes[to_index(node)]);
        if machine.process.is_some() || machine.config.find_node(node).is_none() {
            return;
        }
        trace::set_context(now, None);
        tracing::info!(%node, "start");
        if machine.state == NodeState::PoweredOff {
            machine.clock = draw_clock(now, &mut self.random);
        }
        (machine.state, machine.last_error) = (NodeState::Running, None);
        machine.start_count += 1;
        match self.create_process(node) {
            Ok(process) => self.nodes[to_index(node)].process = Some(Box::new(process)),
            Err(error) => return self.fail_process(node, error),
        }
        self.discover_generation(node, self.nodes[to_index(node)].start_count);
        self.wake_roles(node);
    }

    /// Kills the process of `node` and starts a new one.
    pub fn restart_node(&mut self, node: NodeId) {
        self.crash_node(node);
        self.start_node(node);
    }

    /// Kills the process, at a random point of any sync in progress. Unsynced writes stay.
    pub fn crash_node(&mut self, node: NodeId) {
        tracing::info!(%node, "crash");
        let operation_count = self.draw_operation_count();
        self.stop_process(node, NodeState::Stopped, operation_count);
    }

    /// Runs until `node` syncs, and kills its process between the write and the sync.
    pub fn crash_node_during_sync(&mut self, node: NodeId) {
        self.wait_until(SYNC_TIMEOUT, "the node syncs", |cluster| cluster.is_syncing(node));
        tracing::info!(%node, "crash between a write and its sync");
        self.stop_process(node, NodeState::Stopped, Some(1));
    }

    /// Stops the machine, at a random point of any sync in progress. A random subset of the
    /// unsynced sectors, creates and renames is lost, also those of an earlier process.
    pub fn cut_power(&mut self, node: NodeId) {
        tracing::info!(%node, "power loss");
        let operation_count = self.draw_operation_count();
        self.stop_process(node, NodeState::PoweredOff, operation_count);
        self.nodes[to_index(node)].disk.files.lose_power(&mut self.random);
    }

    /// Stops all threads of the process. Its inputs accumulate.
    pub fn pause_node(&mut self, node: NodeId) {
        let state = &mut self.nodes[to_index(node)].state;
        if *state == NodeState::Running {
            tracing::info!(%node, "pause");
            *state = NodeState::Paused;
        }
    }

    /// Ends a pause. Each role sees either its timer or its inputs first.
    pub fn resume_node(&mut self, node: NodeId) {
        let state = &mut self.nodes[to_index(node)].state;
        if *state != NodeState::Paused {
            return;
        }
        tracing::info!(%node, "resume");
        *state = NodeState::Running;
        for role in self.nodes[to_index(node)].roles.clone() {
            if self.random.random() && self.nodes[to_index(node)].process.is_some() {
                self.run_role(Endpoint { node, role }, false);
            }
        }
        self.wake_roles(node);
    }

    /// Makes the monotonic clock of `node` advance at `rate`: 1 is correct, and 0 stops it.
    pub fn set_clock_rate(&mut self, node: NodeId, rate: f64) {
        tracing::info!(%node, rate, "clock rate");
        self.nodes[to_index(node)].clock.set_rate(self.scheduler.get_time(), rate);
        self.wake_roles(node);
    }

    /// Sets what the wall clock of `node` would have read at virtual time 0.
    pub fn set_wall_clock_origin(&mut self, node: NodeId, origin: Duration) {
        tracing::info!(%node, ?origin, "wall clock step");
        self.nodes[to_index(node)].wall_clock_origin = origin;
        let lane_nodes = self.list_nodes_with_role(Role::Lane);
        if origin != WALL_CLOCK_ORIGIN && lane_nodes.contains(&node) {
            self.oracle.wrong_clocks.record_node(node, lane_nodes.len());
        }
    }

    /// Makes the monotonic clock of `node` jump forward.
    pub fn step_clock(&mut self, node: NodeId, step: Duration) {
        tracing::info!(%node, ?step, "clock step");
        self.nodes[to_index(node)].clock.step_forward(step);
        self.wake_roles(node);
    }

    pub(super) fn handle_restart(&mut self, node: NodeId, start_count: u32) {
        let machine = &self.nodes[to_index(node)];
        if (machine.state, machine.start_count) == (NodeState::Restarting, start_count) {
            self.start_node(node);
        }
    }

    pub(super) fn fail_process(&mut self, node: NodeId, error: StorageError) {
        tracing::info!(%node, %error, "the process failed");
        self.oracle.coverage.record_if(RareState::ProcessFailed, true);
        let is_recoverable = error.is_recoverable();
        let state = if is_recoverable { NodeState::Restarting } else { NodeState::Stopped };
        self.stop_process(node, state, None);
        let machine = &mut self.nodes[to_index(node)];
        machine.last_error = Some(error);
        let event = Event::Restart { node, start_count: machine.start_count };
        self.scheduler.schedule_event(self.scheduler.get_time() + RESTART_DELAY, event);
    }

    /// Draws how many disk operations of an interrupted sync succeed, if it has begun any. A sync
    /// has two, and up to a dozen when it creates a segment.
    fn draw_operation_count(&mut self) -> Option<usize> {
        let late_count = self.random.random_range(2..12);
        [None, Some(0), Some(1), Some(1), Some(late_count)][self.random.random_range(0..5)]
    }

    fn stop_process(&mut self, node: NodeId, state: NodeState, operation_count: Option<usize>) {
        let machine = &mut self.nodes[to_index(node)];
        if machine.state != NodeState::PoweredOff {
            machine.state = state;
        }
        if let Some(replica) = machine.process.as_mut().and_then(|process| process.replica.take()) {
            replica.interrupt_tasks(&machine.disk, &mut self.random, &mut self.oracle);
        }
        if let Some(mut lane) = machine.process.take().and_then(|process| process.lane) {
            lane.workers.interrupt_maintenance(&machine.disk, &mut self.random, &mut self.oracle);
            machine.disk.reset_failure();
            if let Some(operation_count) = operation_count {
                lane.workers.interrupt_sync(operation_count, &machine.disk, &mut self.oracle);
            }
            lane.workers.interrupt_id_index(&machine.disk, &mut self.random, &mut self.oracle);
        }
        machine.disk.reset_failure();
        if machine.state != NodeState::PoweredOff {
            self.reset_connections(node);
        }
    }

    fn create_process(&mut self, node: NodeId) -> Result<Process, StorageError> {
        let config = self.nodes[to_index(node)].config.clone();
        let node_config = config.find_node(node).expect("the node is in its cluster file");
        let now = self.nodes[to_index(node)].clock.read_time(self.scheduler.get_time());
        let mut process = Process::default();
        if !node_config.roles.contains(&Role::Lane) {
            process.generation = Some(self.nodes[to_index(node)].open_generation(None, 0)?);
        }
        for role in &node_config.roles {
            let seed: u64 = self.random.random();
            match role {
                Role::Relay => {
                    let forwarder = Forwarder::new(now, &config, node_config, Role::Relay, seed);
                    process.relay =
                        Some(Relay { forwarder, round_duration: config.get_round_duration() });
                }
                Role::Http => unreachable!("no simulated node has the role {role}"),
                Role::Lane => {
                    let (lane, generation) = self.recover_lane_role(node_config, seed, now)?;
                    (process.lane, process.generation) = (Some(lane), Some(generation));
                }
                Role::Gateway => {
                    process.gateway =
                        Some(Gateway::new(config.clone(), node_config, seed >> 1, now));
                }
                Role::Aggregator => {
                    process.aggregator = Some(Aggregator::new(&config, node_config, now))
                }
                Role::Replica => {
                    let (disk, setup) =
                        (&self.nodes[to_index(node)].disk, (seed, self.topology.snapshots));
                    process.replica = Some(ReplicaRole::open(
                        now,
                        &config,
                        node_config,
                        setup,
                        disk,
                        &mut self.oracle,
                    )?);
                }
            }
        }
        Ok(process)
    }

    pub(super) fn build_storage_options(&mut self, node: NodeId) -> StorageOptions<'static> {
        let segment_bytes = self.topology.wal_segment_bytes;
        StorageOptions {
            disk: Arc::new(self.nodes[to_index(node)].disk.files.clone()),
            path: Path::new(DATA_PATH),
            wal: WalOptions {
                segment_bytes,
                sparse_segment_bytes: (segment_bytes / 2)
                    .min(WalOptions::default().sparse_segment_bytes),
                use_background_thread: false,
                ..Default::default()
            },
            id_index: self.topology.id_index,
            hasher: IdHasher::new(&ID_HASH_KEY),
            new_directory_id: self.random.random(),
        }
    }

    fn recover_lane_role(
        &mut self,
        node: &NodeConfig,
        seed: u64,
        now: Timestamp,
    ) -> Result<(LaneRole, NodeGeneration), StorageError> {
        let config = self.nodes[to_index(node.id)].config.clone();
        let options = self.build_storage_options(node.id);
        let (disk, hasher) = (&mut self.nodes[to_index(node.id)].disk, options.hasher);
        let old_files = disk.list_wal_files();
        let (storage, recovery) = recover_lanes(&config, node.id, &options, || {
            assert!(disk.is_damaged, "violation of P1: node={} drops intact data", node.id);
            disk.is_damaged = false;
            self.oracle.replace_disk(node.id, None);
            self.oracle.coverage.record_if(RareState::DirectoryReplaced, true);
        })?;
        let machine = &self.nodes[to_index(node.id)];
        let (disk, generation) = (&machine.disk, machine.open_generation(Some(&recovery), seed)?);
        // The binaries of lane nodes may know different state machines, so a log mixes their formats.
        let payload_split = match seed % 8 {
            _ if !self.topology.has_mixed_splits => Some(lanecast_ledger::PAYLOAD_SPLIT),
            0 | 1 => None,
            2 => Some(PayloadSplit(&[OperationLayout { tag: 2, fixed_bytes: 9, item_bytes: 0 }])),
            _ => Some(lanecast_ledger::PAYLOAD_SPLIT),
        };
        let host = LaneHost::new(config, node, recovery, hasher, payload_split, seed, now);
        let log_ends = Vec::from_iter(host.iter_members().map(get_log_ends));
        self.oracle.check_recovery(node.id, &log_ends);

        let is_packed = old_files.iter().any(|file| file.0.extension() == Some("pack".as_ref()));
        self.oracle.coverage.record_if(RareState::RecoveryAfterPackedSegment, is_packed);
        let mut files = old_files.iter().zip(disk.list_wal_files());
        let is_torn = log_ends.iter().any(|(_, (end, _))| end.index.0 > 0)
            && files.any(|(old, new)| old.0 == new.0 && old.1 > new.1);
        self.oracle.coverage.record_if(RareState::TornWrite, is_torn);
        Ok((LaneRole::new(host, DiskWorkers::new(node.id, hasher, storage)), generation))
    }
}
