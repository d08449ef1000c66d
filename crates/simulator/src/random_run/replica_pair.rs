//! A phase in which one replica catches up while all others but one fail. The two must give results.

use std::time::Duration;

use lanecast_protocol::{HistoryPolicy, NodeId, Role};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::liveness::CONVERGENCE_TIMEOUT;
use super::persistent_fault::{limit_load, submit_probes};
use super::{choose_item, draw_duration};
use crate::{ArchiveLink, Cluster, Load, Random};

/// It covers a copy's search for an independent state, and the replay from there.
const RESULT_TIMEOUT: Duration = Duration::from_secs(15);
/// With fewer replicas, a copy serves as soon as its only peer agrees.
const REPLICA_COUNT_MIN: usize = 3;

/// Requires a cluster without faults.
pub fn check_replica_pair(cluster: &mut Cluster, load: Load, random: &mut Random) {
    while cluster.list_nodes_with_role(Role::Replica).len() < REPLICA_COUNT_MIN {
        let regions = &cluster.get_config().regions;
        let region = regions[random.random_range(0..regions.len())].clone();
        let node = cluster.add_node(&region, &[Role::Replica]);
        cluster.distribute_config();
        cluster.start_node(node);
    }
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    cluster.start_load(limit_load(load));
    let mut replicas = cluster.list_nodes_with_role(Role::Replica);
    replicas.shuffle(random);
    let (&[survivor, returning], others) = replicas.split_first_chunk().expect("three are listed");
    if is_history_discarded(cluster, survivor) {
        cluster.stop_load();
        cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
        return;
    }
    cluster.cut_power(returning);
    cluster.run_for(draw_duration(random, 400, 6400));
    if random.random_bool(0.3) {
        cluster.wipe_disk(returning);
    }
    let has_archive_fault = random.random_bool(0.2);
    if has_archive_fault {
        cluster
            .set_archive_link(returning, ArchiveLink { failure_ratio: 1.0, ..Default::default() });
    }
    let stop_node = choose_item(random, &[Cluster::crash_node, Cluster::pause_node]);
    let stop_others = |cluster: &mut Cluster| {
        others.iter().for_each(|&node| stop_node(cluster, node));
    };
    if random.random() {
        stop_others(cluster);
        cluster.run_for(draw_duration(random, 100, 3200));
        if random.random_bool(0.3) {
            cluster.restart_node(survivor);
        }
        cluster.start_node(returning);
    } else {
        cluster.start_node(returning);
        cluster.run_for(draw_duration(random, 10, 640));
        stop_others(cluster);
    }
    if has_archive_fault {
        cluster.run_for(draw_duration(random, 1000, 8000));
        cluster.set_archive_link(returning, ArchiveLink::default());
    }
    wait_for_results(cluster, [survivor, returning]);
    cluster.heal_all();
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
}

/// Returns whether nothing continues the last snapshot of `replica`. While an earlier fault has cut it off from
/// its peers, the lanes may have trimmed up to a snapshot that only two of those were asked for.
fn is_history_discarded(cluster: &Cluster, replica: NodeId) -> bool {
    let round = cluster.get_snapshot_status(replica).latest.unwrap_or_default().round;
    let is_trimmed = |node, lane| {
        let log = cluster.find_member(node, lane).expect("every lane node runs").get_log();
        let entries = cluster.get_committed_entries(lane).iter();
        entries
            .take_while(|entry| entry.index < log.get_first_index())
            .any(|entry| entry.round > round)
    };
    cluster.get_config().retention.history == HistoryPolicy::Discard
        && (cluster.list_lanes().into_iter())
            .any(|lane| cluster.list_members(lane).into_iter().all(|node| is_trimmed(node, lane)))
}

fn wait_for_results(cluster: &mut Cluster, pair: [NodeId; 2]) {
    let banks = &cluster.list_clients()[1..=cluster.get_config().regions.len()];
    let probes = Vec::from_iter(banks.iter().flat_map(|&bank| submit_probes(cluster, bank)));
    cluster.wait_until(RESULT_TIMEOUT, &format!("the replicas {pair:?} give results"), |cluster| {
        probes.iter().all(|&call| cluster.get_call(call).result.is_some())
    });
}
