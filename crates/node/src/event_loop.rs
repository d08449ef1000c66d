//! The loop of each role: wait for inputs or a deadline, run the logic, send what it returned.

use std::sync::Arc;
use std::time::Duration;

use lanecast_gateway::Gateway;
use lanecast_lane::{Effects, LaneHost, LaneRecovery};
use lanecast_merge::Aggregator;
use lanecast_protocol::{
    Channel, ClusterConfig, Endpoint, IdHasher, Input, NodeConfig, Outbox, Role,
};
use lanecast_replica::{connect_new_standby_peers, connect_standby_peers};
use lanecast_transport::{Bus, BusHandle, read_clock};

use crate::NodeError;
use crate::lane_workers::StorageWorkers;
use crate::timer::Timer;

/// The shortest interval between two passes of a gateway over its sockets. The thread sleeps, so that
/// a frame from one of its hundreds of clients does not cost a wake-up; see `journal/peak-load.md`.
const GATEWAY_PASS_INTERVAL: Duration = Duration::from_micros(400);
/// A gateway stays connected to all lane nodes up to this count, and else only to its likely leaders.
const CONNECTED_LANE_NODE_COUNT_MAX: usize = 16;

fn run_on_this_thread(role: impl Future<Output = Result<(), NodeError>>) -> Result<(), NodeError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(role)
}

/// A takeover must not wait for a handshake.
fn connect_lane_peers(bus: &mut Bus, config: &ClusterConfig, node: &NodeConfig) {
    let lanes = config.lanes.iter().filter(|lane| lane.members.contains(&node.id));
    for &peer in lanes.flat_map(|lane| &lane.members).filter(|&&peer| peer != node.id) {
        for channel in [Channel::Control, Channel::Bulk] {
            bus.connect_eagerly(Endpoint { node: peer, role: Role::Lane }, channel);
        }
    }
}

/// Connects to the preferred leaders of the region's lanes, and to their first successors.
fn connect_likely_leaders(bus: &mut Bus, config: &ClusterConfig, node: &NodeConfig) {
    let mut endpoints = config.rank_endpoints_for_node(Role::Lane, node);
    if endpoints.len() > CONNECTED_LANE_NODE_COUNT_MAX {
        let lanes = config.lanes.iter().filter(|lane| lane.home_region == node.region);
        let leaders: Vec<_> = lanes.flat_map(|lane| lane.members.iter().take(2)).collect();
        endpoints.retain(|endpoint| leaders.contains(&&endpoint.node));
    }
    endpoints.into_iter().for_each(|endpoint| bus.connect_eagerly(endpoint, Channel::Bulk));
}

fn iter_new_configs(inputs: &[Input]) -> impl Iterator<Item = &ClusterConfig> {
    inputs.iter().filter_map(|input| match input {
        Input::ConfigChanged(config) => Some(&**config),
        _ => None,
    })
}

pub fn run_lanes(
    config: Arc<ClusterConfig>,
    node: &NodeConfig,
    recovery: LaneRecovery,
    hasher: IdHasher,
    mut workers: StorageWorkers,
    bus: BusHandle,
) -> Result<(), NodeError> {
    run_on_this_thread(async {
        let (mut bus, mut timer) = (Bus::start(bus), Timer::new()?);
        let endpoint = Endpoint { node: node.id, role: Role::Lane };
        connect_standby_peers(&mut bus, &config, endpoint);
        connect_lane_peers(&mut bus, &config, node);
        let mut host = LaneHost::new(config, node, recovery, hasher, rand::random(), read_clock());
        let (mut inputs, mut completions, mut effects) =
            (Vec::new(), Vec::new(), Effects::default());
        loop {
            tokio::select! {
                () = bus.receive(&mut inputs) => {}
                1.. = workers.completions.recv_many(&mut completions, usize::MAX) => {}
                result = timer.wait_until(host.get_next_tick()) => result?,
            }
            connect_new_standby_peers(&mut bus, &inputs, endpoint);
            iter_new_configs(&inputs).for_each(|it| connect_lane_peers(&mut bus, it, node));
            let now = read_clock();
            inputs.drain(..).for_each(|input| host.handle_input(now, input, &mut effects));
            for completion in completions.drain(..).flatten() {
                host.handle_completion(now, completion, &mut effects);
            }
            host.poll(now, &mut effects);
            workers.submit_work(&mut effects);
            bus.send(&mut effects.outbox);
        }
    })
}

pub fn run_gateway(
    config: Arc<ClusterConfig>,
    node: &NodeConfig,
    bus: BusHandle,
) -> Result<(), NodeError> {
    run_on_this_thread(async {
        let (mut bus, mut timer) = (Bus::start(bus), Timer::new()?);
        connect_likely_leaders(&mut bus, &config, node);
        let mut gateway = Gateway::new(config, node, rand::random::<u64>() >> 1, read_clock());
        let (mut inputs, mut outbox) = (Vec::new(), Outbox::default());
        loop {
            tokio::select! {
                () = bus.receive(&mut inputs) => {}
                result = timer.wait_until(gateway.get_next_poll()) => result?,
            }
            iter_new_configs(&inputs).for_each(|it| connect_likely_leaders(&mut bus, it, node));
            let now = read_clock();
            inputs.drain(..).for_each(|input| gateway.handle_input(now, input, &mut outbox));
            gateway.poll(now, &mut outbox);
            bus.send(&mut outbox);
            std::thread::sleep((now + GATEWAY_PASS_INTERVAL).duration_since(read_clock()));
        }
    })
}

pub fn run_aggregator(
    config: &ClusterConfig,
    node: &NodeConfig,
    bus: BusHandle,
) -> Result<(), NodeError> {
    run_on_this_thread(async {
        let mut bus = Bus::start(bus);
        let mut aggregator = Aggregator::new(config, node, read_clock());
        let (mut inputs, mut outbox) = (Vec::new(), Outbox::default());
        loop {
            bus.receive(&mut inputs).await;
            let now = read_clock();
            inputs.drain(..).for_each(|input| aggregator.handle_input(now, input, &mut outbox));
            aggregator.poll(now, &mut outbox);
            bus.send(&mut outbox);
        }
    })
}
