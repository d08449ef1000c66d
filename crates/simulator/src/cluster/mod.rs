//! A simulated cluster and its event loop.

mod archive;
mod backups;
mod capacity;
mod clients;
mod connections;
mod control;
mod dated_ids;
mod disk_faults;
mod expiry;
mod generations;
mod id_checks;
mod inspection;
mod load;
mod memory_faults;
mod moves;
mod network_faults;
mod processes;
mod raw_sessions;
mod replica_role;
mod revisions;
mod roles;
mod tails;
mod tunnel;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanecast_lane::Effects;
use lanecast_protocol::{ClusterConfig, Endpoint, NodeId, StageTimes, Timestamp};
use rand::SeedableRng;

use crate::network::Network;
use crate::oracle::Oracle;
use crate::scheduler::{Event, Scheduler};
use crate::{Random, Topology, trace};
pub use archive::{ArchiveLink, UploadFault};
pub use backups::ClusterBackup;
pub(crate) use capacity::compute_service_time;
pub use capacity::{NodeLimits, Stutter};
pub use clients::{Call, CallId, ClientHandle, ClientSetup};
pub(crate) use connections::Direction;
pub use expiry::ExpiryLoad;
pub use load::Load;
use processes::Node;
pub use processes::{NodeState, WALL_CLOCK_ORIGIN};
pub use raw_sessions::RawSessionId;
pub use tails::{TailId, TailState};
pub use tunnel::Tunnel;

/// A healthy cluster starts within this time.
const START_TIMEOUT: Duration = Duration::from_secs(5);

/// Nodes, disks, a network and clients in virtual time. Time passes only in the `run_*` and `wait_*`
/// methods. Equal calls on clusters of equal topology and seed give equal runs.
pub struct Cluster {
    topology: Topology,
    config: Arc<ClusterConfig>,
    scheduler: Scheduler,
    random: Random,
    network: Network,
    oracle: Oracle,
    /// Indexed by [`to_index`].
    nodes: Vec<Node>,
    clients: Vec<clients::Client>,
    connections: Vec<connections::Connection>,
    calls: Vec<Call>,
    unfinished_call_count: usize,
    load: load::LoadGenerator,
    archive: archive::SimulatedArchive,
    tails: Vec<TailState>,
    raw_sessions: Vec<raw_sessions::RawSession>,
    stage_times: BTreeMap<Endpoint, StageTimes>,
    /// A buffer that is reused for each step.
    effects: Effects,
}

fn to_index(node: NodeId) -> usize {
    usize::from(node.0) - 1
}

impl Cluster {
    /// Starts all processes at time 0, and adds one bank per region and the operator. The operator
    /// submits the opening of the banks' accounts.
    pub fn new(topology: Topology, seed: u64) -> Cluster {
        if let Ok(filter) = std::env::var("LANECAST_TRACE") {
            trace::enable_trace(&filter);
        }
        let config = Arc::new(topology.build_config());
        let seed_offset = std::env::var("LANECAST_SEED_OFFSET")
            .map_or(0, |text| text.parse().expect("LANECAST_SEED_OFFSET is an unsigned integer"));
        let mut random = Random::seed_from_u64(seed.wrapping_add(seed_offset));
        let nodes =
            config.nodes.iter().map(|node| Node::new(&config, node, &topology, &mut random));
        let mut cluster = Cluster {
            nodes: nodes.collect(),
            scheduler: Scheduler::default(),
            random,
            network: Network::new(&config),
            oracle: Oracle::new(&config),
            clients: Vec::new(),
            connections: Vec::new(),
            calls: Vec::new(),
            unfinished_call_count: 0,
            load: load::LoadGenerator::default(),
            archive: archive::SimulatedArchive::default(),
            tails: Vec::new(),
            raw_sessions: Vec::new(),
            stage_times: BTreeMap::new(),
            effects: Effects::default(),
            topology,
            config,
        };
        cluster.list_nodes().into_iter().for_each(|node| cluster.start_node(node));
        // The nodes that started before the last initial member do not wait for their retry.
        cluster.list_nodes().into_iter().for_each(|node| cluster.discover_generation(node, 1));
        cluster.add_default_clients();
        cluster
    }

    /// Does what [`Cluster::new`] does, and runs until the accounts are open and all has converged.
    pub fn start(topology: Topology, seed: u64) -> Cluster {
        let mut cluster = Cluster::new(topology, seed);
        cluster.wait_until_converged(START_TIMEOUT);
        cluster
    }

    /// Returns the virtual time since the cluster was created.
    pub fn get_time(&self) -> Duration {
        self.scheduler.get_time().duration_since(Timestamp(0))
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `predicate` holds, which is tested after every event, or until `timeout` has
    /// passed. Returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut predicate: impl FnMut(&Cluster) -> bool,
    ) -> bool {
        let deadline = self.scheduler.get_time() + timeout;
        let mut is_reached = predicate(self);
        while !is_reached && let Some(event) = self.scheduler.take_event(deadline) {
            self.handle_event(event);
            is_reached = predicate(self);
        }
        trace::set_context(self.scheduler.get_time(), None);
        is_reached || predicate(self)
    }

    /// Runs until `predicate` holds and returns the time that took. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        description: &str,
        predicate: impl FnMut(&Cluster) -> bool,
    ) -> Duration {
        let start_time = self.get_time();
        let is_reached = self.run_until(timeout, predicate);
        assert!(is_reached, "timeout={timeout:?} waiting until {description}\n{self}");
        self.get_time() - start_time
    }

    /// Runs until every call has finished and [`Cluster::is_converged`]. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until_converged(&mut self, timeout: Duration) -> Duration {
        self.wait_until(timeout, "all calls finish and the cluster converges", |cluster| {
            cluster.unfinished_call_count == 0 && cluster.is_converged()
        })
    }

    /// Ends every fault except lost data, distributes the cluster file, and starts every stopped node.
    pub fn heal_all(&mut self) {
        self.heal_network();
        self.distribute_config();
        self.archive.links.clear();
        for node in self.list_nodes() {
            self.heal_disk(node);
            self.set_node_limits(node, NodeLimits::default());
            self.set_clock_rate(node, 1.0);
            self.resume_node(node);
            self.start_node(node);
        }
    }

    fn handle_event(&mut self, event: Event) {
        trace::set_context(self.scheduler.get_time(), None);
        match event {
            Event::Message { envelope, start_count } => self.receive_message(envelope, start_count),
            Event::TunnelExit { envelope, start_count } => {
                self.deliver_message(envelope, start_count);
            }
            Event::RoleTimer(endpoint) => self.handle_role_timer(endpoint),
            Event::DiskWork(node) => self.run_disk_workers(node),
            Event::Restart { node, start_count } => self.handle_restart(node, start_count),
            Event::Discovery { node, start_count } => self.discover_generation(node, start_count),
            Event::Frames { connection, direction } => self.deliver_frames(connection, direction),
            Event::DialTimeout { connection } => self.handle_dial_timeout(connection),
            Event::ClientTimer(client) => self.handle_client_timer(client),
            Event::InputTurnEnd { node, start_count } => self.finish_input_turn(node, start_count),
            Event::EgressTurnEnd(node) => self.finish_egress_turn(node),
            Event::Stutter(node) => self.handle_stutter_timer(node),
            Event::ArchiveRequest { node, start_count, request } => {
                self.execute_archive_request(node, start_count, request);
            }
            Event::ArchiveReply { node, start_count, reply } => {
                self.deliver_archive_reply(node, start_count, reply);
            }
            Event::Load => self.handle_load_timer(),
        }
    }
}
