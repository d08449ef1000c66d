//! A phase that keeps one fault, and requires progress before and after a further crash.
//!
//! A cut separates two sets of hosts, so it has two *components*: all working hosts but one of those
//! sets. A component must progress if it has a gateway, an aggregator and, for each lane, one member
//! of a connected majority. That member needs the wall clock of a second lane node.

use std::time::Duration;

use lanecast_protocol::{LaneId, NodeId, Role, SubmitStatus};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::liveness::CONVERGENCE_TIMEOUT;
use super::{choose_item, draw_duration};
use crate::{CallId, ClientHandle, Cluster, Host, LinkState, Load, Random};

/// P4 covers neither cuts nor slow disks. This allows a client two replacements of its gateway.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
/// Admission throttles the banks while a lane is slow, and a probe would wait behind their backlog.
const RATE_MAX: f64 = 30.0;
const MEMO_BYTES_MAX: usize = 300;

#[derive(Clone, Debug, Default)]
struct Faults {
    /// The links between these disjoint sets are down, in one direction or both.
    cut: [Vec<Host>; 2],
    /// The nodes that have crashed, or whose disks have stalled.
    failed_nodes: Vec<NodeId>,
}

impl Faults {
    /// Returns the components that must progress.
    fn list_live_components(&self, cluster: &Cluster) -> Vec<Vec<Host>> {
        let components = self.cut.each_ref().map(|excluded_hosts| {
            let mut hosts = cluster.list_hosts();
            hosts.retain(|host| !excluded_hosts.contains(host));
            hosts.retain(|&host| !self.failed_nodes.iter().any(|&node| host == node.into()));
            hosts
        });
        let list_majority_members = |lane: LaneId| {
            let members = cluster.list_members(lane);
            let groups = (components.iter())
                .filter(|hosts| {
                    select_nodes(cluster.list_nodes_with_role(Role::Lane), hosts).len() > 1
                })
                .map(|hosts| select_nodes(members.clone(), hosts));
            Vec::from_iter(groups.filter(|group| group.len() > members.len() / 2).flatten())
        };
        let required_groups = (cluster.list_lanes().into_iter().map(list_majority_members)).chain(
            [Role::Gateway, Role::Aggregator].map(|role| cluster.list_nodes_with_role(role)),
        );
        let required_groups = Vec::from_iter(required_groups);
        let is_live = |hosts: &Vec<Host>| {
            required_groups.iter().all(|group| !select_nodes(group.clone(), hosts).is_empty())
        };
        let mut components = Vec::from_iter(components.into_iter().filter(is_live));
        components.dedup();
        components
    }
}

/// Returns those of `nodes` that are among `hosts`.
fn select_nodes(mut nodes: Vec<NodeId>, hosts: &[Host]) -> Vec<NodeId> {
    nodes.retain(|&node| hosts.contains(&node.into()));
    nodes
}

/// Returns a load beside which probes get results.
pub fn limit_load(load: Load) -> Load {
    // A conflicting call could take the ID of a probe, which then has no result.
    Load {
        conflict_ratio: 0.0,
        rate: load.rate.min(RATE_MAX),
        memo_bytes_max: load.memo_bytes_max.min(MEMO_BYTES_MAX),
        ..load
    }
}

/// Requires a converged cluster without faults, and leaves one.
pub fn check_persistent_fault(cluster: &mut Cluster, load: Load, random: &mut Random) {
    cluster.start_load(limit_load(load));
    cluster.run_for(draw_duration(random, 1, 200));
    let mut faults = Faults::default();
    match random.random_range(0..8) {
        0 | 1 => slow_disks(cluster, random),
        2 => fail_node(cluster, &mut faults, random, crash_after_pause),
        3 if random.random() => {
            fail_node(cluster, &mut faults, random, |cluster, node, _| cluster.stall_disk(node))
        }
        _ => cut_links(cluster, &mut faults, random),
    }
    check_progress(cluster, &faults, random);
    let crash_node = |cluster: &mut Cluster, node, _: &mut Random| cluster.crash_node(node);
    let cut_power = |cluster: &mut Cluster, node, _: &mut Random| cluster.cut_power(node);
    let stop_node = choose_item(random, &[crash_node, cut_power, crash_after_pause]);
    fail_node(cluster, &mut faults, random, stop_node);
    check_progress(cluster, &faults, random);
    cluster.heal_all();
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
}

/// Slows the syncs of one lane node, of some or of all.
fn slow_disks(cluster: &mut Cluster, random: &mut Random) {
    let nodes = cluster.list_nodes_with_role(Role::Lane);
    let (latency, count) =
        (draw_duration(random, 40, 640), choose_item(random, &[1, 1, 2, nodes.len()]));
    nodes.sample(random, count).for_each(|&node| cluster.set_disk_latency(node, latency));
}

fn crash_after_pause(cluster: &mut Cluster, node: NodeId, random: &mut Random) {
    cluster.pause_node(node);
    cluster.run_for(draw_duration(random, 400, 1600));
    cluster.resume_node(node);
    cluster.run_for(draw_duration(random, 1, 256));
    cluster.crash_node(node);
}

/// Applies `stop_node` to a node without which some component must still progress, if there is one.
fn fail_node(
    cluster: &mut Cluster,
    faults: &mut Faults,
    random: &mut Random,
    stop_node: fn(&mut Cluster, NodeId, &mut Random),
) {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|&node| {
        let mut next_faults = faults.clone();
        next_faults.failed_nodes.push(node);
        !faults.failed_nodes.contains(&node)
            && !next_faults.list_live_components(cluster).is_empty()
    });
    let mut lane_nodes = cluster.list_nodes_with_role(Role::Lane);
    lane_nodes.retain(|node| nodes.contains(node));
    let nodes = if lane_nodes.is_empty() || random.random_bool(0.4) { nodes } else { lane_nodes };
    if let Some(&node) = nodes.choose(random) {
        faults.failed_nodes.push(node);
        stop_node(cluster, node, random);
    }
}

/// Draws a region with its clients, a node, or the nodes of a role in one region or in all.
fn draw_hosts(cluster: &Cluster, random: &mut Random) -> Vec<Host> {
    let region = cluster.get_config().regions.choose(random).expect("a region is listed");
    let region_hosts = cluster.list_hosts_in_region(region);
    let role = choose_item(random, &[Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica]);
    let nodes = cluster.list_nodes_with_role(role);
    let nodes = match random.random_range(0..4) {
        0 => return region_hosts,
        1 => vec![choose_item(random, &nodes)],
        2 => select_nodes(nodes, &region_hosts),
        _ => nodes,
    };
    nodes.into_iter().map(Host::from).collect()
}

/// Cuts two regions, or any two sets of hosts, such that some component must progress.
fn cut_links(cluster: &mut Cluster, faults: &mut Faults, random: &mut Random) {
    let regions = cluster.get_config().regions.clone();
    while faults.cut.iter().any(Vec::is_empty) || faults.list_live_components(cluster).is_empty() {
        faults.cut = match (random.random_range(0..4), regions.sample_array(random)) {
            (0, Some(pair)) => pair.map(|region| cluster.list_hosts_in_region(&region)),
            (1, _) => [draw_hosts(cluster, random), cluster.list_hosts()],
            _ => [draw_hosts(cluster, random), draw_hosts(cluster, random)],
        };
        let [first_hosts, second_hosts] = &mut faults.cut;
        second_hosts.retain(|host| !first_hosts.contains(host));
    }
    let [is_forward, is_backward] =
        choose_item(random, &[[true, true], [true, true], [true, false], [false, true]]);
    tracing::info!(cut = ?faults.cut, is_forward, is_backward, "persistent cut");
    for &first in &faults.cut[0] {
        for &second in &faults.cut[1] {
            for (is_down, source, destination) in
                [(is_forward, first, second), (is_backward, second, first)]
            {
                if is_down {
                    cluster.set_link(source, destination, LinkState::Down);
                }
            }
        }
    }
}

/// Requires progress at once, and again after a random time.
fn check_progress(cluster: &mut Cluster, faults: &Faults, random: &mut Random) {
    let components = faults.list_live_components(cluster);
    wait_for_probes(cluster, faults, &components);
    // Some stalls begin only once a leader has reached its limit of pending batches.
    let duration_ms_max = if random.random_bool(0.05) { 12_800 } else { 1600 };
    cluster.run_for(draw_duration(random, 100, duration_ms_max));
    wait_for_probes(cluster, faults, &components);
}

/// The bank of each region in `components` submits to each of its lanes. It must get positions, and
/// results if its component has two replicas, or the only one. Each replica there must apply those positions.
fn wait_for_probes(cluster: &mut Cluster, faults: &Faults, components: &[Vec<Host>]) {
    let banks = &cluster.list_clients()[1..=cluster.get_config().regions.len()];
    let mut probes = Vec::new();
    for hosts in components {
        let replicas = select_nodes(cluster.list_nodes_with_role(Role::Replica), hosts);
        for &bank in banks.iter().filter(|&&bank| hosts.contains(&bank.into())) {
            let calls = submit_probes(cluster, bank);
            probes.extend(calls.into_iter().map(|call| (call, replicas.clone())));
        }
    }
    let description = format!("each live component progresses with {faults:?}");
    let time = cluster.wait_until(PROGRESS_TIMEOUT, &description, |cluster| {
        while probes
            .pop_if(|(call, replicas)| is_probe_complete(cluster, *call, replicas))
            .is_some()
        {}
        probes.is_empty()
    });
    tracing::info!(?time, "probes complete");
}

pub fn submit_probes(cluster: &mut Cluster, bank: ClientHandle) -> Vec<CallId> {
    let mut lanes = cluster.list_lanes();
    lanes.retain(|&lane| cluster.get_bank(lane) == bank);
    if lanes.is_empty() {
        let id = cluster.generate_id();
        lanes.push(cluster.select_lane(bank, &id));
    }
    lanes.into_iter().map(|lane| cluster.submit_transfer(bank, lane)).collect()
}

fn is_probe_complete(cluster: &Cluster, call: CallId, replicas: &[NodeId]) -> bool {
    let call = cluster.get_call(call);
    call.status.and_then(SubmitStatus::get_position).is_some_and(|position| {
        (replicas.len() < cluster.list_nodes_with_role(Role::Replica).len().clamp(1, 2)
            || call.result.is_some())
            && replicas.iter().all(|&node| cluster.get_applied_position(node) > position)
    })
}
