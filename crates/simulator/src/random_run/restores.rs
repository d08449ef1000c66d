//! What follows the liveness phase in some runs: old copies of a majority, the restore of a backup,
//! and the processes of an earlier generation.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_protocol::{ClientId, ClusterConfig, Epoch, ErrorKind, Position, Role};
use rand::RngExt;

use super::liveness::CONVERGENCE_TIMEOUT;
use super::{choose_item, draw_duration};
use crate::{
    ArchiveLink, Cluster, ClusterBackup, Delivery, Envelope, Load, OrderedTransaction, Random,
    RestoreMode, Topology,
};

/// It covers the longest deadline of a client whose only gateway is down.
const CALL_TIMEOUT: Duration = Duration::from_secs(40);
const STALE_MESSAGE_INTERVAL: Duration = Duration::from_millis(10);

/// Requires a converged cluster without faults.
pub fn check_restore(cluster: &mut Cluster, load: Load, random: &mut Random) {
    cluster.start_load(load);
    cluster.run_for(draw_duration(random, 10, 640));
    let (backup, backup_config) = (cluster.back_up_cluster(), cluster.get_config().clone());
    cluster.heal_all();
    for replica in cluster.list_nodes_with_role(Role::Replica) {
        cluster.set_archive_link(replica, ArchiveLink { failure_ratio: 1.0, ..Default::default() });
    }
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    move_from_stopped_node(cluster, random);
    let stale_messages = record_messages(cluster, load, random);
    cluster.wait_until(CALL_TIMEOUT, "all calls finish", |cluster| {
        cluster.get_unfinished_call_count() == 0
    });
    start_from_old_copies(cluster, &backup, &backup_config, random);

    let (lost_order, lost_epoch) = (cluster.get_order().to_vec(), cluster.get_config().get_epoch());
    let first_position = cluster.restore_cluster(backup);
    cluster.heal_all();
    run_with_stale_messages(cluster, stale_messages, load);
    check_subscriber(cluster, &lost_order, Epoch(lost_epoch), first_position, random);
}

/// Starts `topology` from its initial directories again, while the processes of `cluster` still send.
pub fn check_second_start(
    cluster: &mut Cluster,
    topology: Topology,
    load: Load,
    random: &mut Random,
) {
    let stale_messages = record_messages(cluster, load, random);
    let mut new_cluster = Cluster::new(topology, random.random());
    run_with_stale_messages(&mut new_cluster, stale_messages, load);
}

/// Moves a member that never learns of it, if lanes can move.
fn move_from_stopped_node(cluster: &mut Cluster, random: &mut Random) {
    let lane = choose_item(random, &cluster.list_lanes());
    let members = cluster.list_members(lane);
    if members.len() > 1 {
        let (from, region) =
            (choose_item(random, &members), cluster.get_config().regions[0].clone());
        cluster.cut_power(from);
        let to = cluster.add_node(&region, &[Role::Lane]);
        cluster.move_member(lane, from, to);
        cluster.distribute_config();
        cluster.start_node(to);
        cluster.wait_until(CONVERGENCE_TIMEOUT, "the move commits", Cluster::are_moves_complete);
    }
}

/// Runs `load` for a while, and returns the messages of that time.
fn record_messages(cluster: &mut Cluster, load: Load, random: &mut Random) -> Vec<Envelope> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded_messages = messages.clone();
    let filter = cluster.add_filter(move |envelope| {
        recorded_messages.borrow_mut().push(envelope.clone());
        Delivery::Deliver
    });
    cluster.start_load(load);
    cluster.run_for(draw_duration(random, 200, 800));
    cluster.stop_load();
    cluster.remove_filter(filter);
    messages.take()
}

/// Gives any number of lane nodes their old copies without a restore, and starts the nodes of the
/// backup with its cluster file. Lanes may stop, but the oracle must see no second history.
fn start_from_old_copies(
    cluster: &mut Cluster,
    backup: &ClusterBackup,
    backup_config: &ClusterConfig,
    random: &mut Random,
) {
    cluster.stop_all_nodes();
    let replica_start_ratio = choose_item(random, &[0.0, 0.5]);
    for node in &backup_config.nodes {
        if node.roles.contains(&Role::Lane) && random.random_bool(0.7) {
            cluster.restore_disk(node.id, backup.get_disk(node.id), RestoreMode::Copy);
        }
        if node.roles.contains(&Role::Replica) {
            if !random.random_bool(replica_start_ratio) {
                continue;
            }
            cluster.wipe_disk(node.id);
        }
        cluster.restart_with_config(node.id, backup_config);
    }
    cluster.run_for(Duration::from_secs(2));
}

/// Spreads `messages` over the first second of `cluster`, which must then converge under `load`.
fn run_with_stale_messages(cluster: &mut Cluster, messages: Vec<Envelope>, load: Load) {
    cluster.start_load(load);
    for chunk in messages.chunks(messages.len().div_ceil(100)) {
        chunk.iter().for_each(|envelope| cluster.send_stale_message(envelope.clone()));
        cluster.run_for(STALE_MESSAGE_INTERVAL);
    }
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
}

/// A subscriber that has read a part of `lost_order` must be told a position below which it holds.
fn check_subscriber(
    cluster: &mut Cluster,
    lost_order: &[OrderedTransaction],
    lost_epoch: Epoch,
    first_position: Position,
    random: &mut Random,
) {
    let kept_count = first_position.0 as usize;
    assert!(
        kept_count <= lost_order.len()
            && cluster.get_order().get(..kept_count) == lost_order.get(..kept_count),
        "violation of P1: the order below first_position={first_position} has changed"
    );
    let replica = choose_item(random, &cluster.list_full_replicas());
    let from = Position(random.random_range(0..=lost_order.len() as u64));
    let tail = cluster.open_tail_in_epoch(replica, ClientId::OPERATOR, from, lost_epoch);
    cluster.run_for(Duration::from_millis(100));
    let (tail, epoch) = (cluster.get_tail(tail), Epoch(cluster.get_config().get_epoch()));
    assert!(
        tail.error == Some(ErrorKind::Restored { resume_position: first_position, epoch }),
        "violation of P2: a subscriber of the lost epoch has {tail:?} from position={from}"
    );
}
