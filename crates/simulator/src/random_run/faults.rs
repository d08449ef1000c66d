//! The kinds of faults. Each starts one at a node and schedules its repair.

use std::time::Duration;

use lanecast_protocol::{HistoryPolicy, NodeId, Role, TransferStatus};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::injector::FaultInjector;
use super::{choose_item, draw_duration};
use crate::{
    Delivery, Host, LinkState, NetworkFaults, NodeLimits, NodeState, Random, RestoreMode, Stutter,
    WALL_CLOCK_ORIGIN,
};

/// No fault delays a message by more than this, on top of its link's delay.
const MESSAGE_DELAY_MS_MAX: u64 = 400;

const BURST_MEMO_BYTES: usize = 32_000;

pub const FAULT_KINDS: &[fn(&mut FaultInjector<'_>, NodeId)] = &[
    pause_node,
    pause_node,
    crash_node,
    crash_node,
    interrupt_sync,
    cut_power,
    cut_all_power,
    isolate_node,
    isolate_region,
    break_links,
    break_links,
    delay_links,
    inject_message_fault,
    filter_messages,
    damage_aggregator,
    inject_clock_fault,
    step_wall_clock,
    inject_disk_fault,
    limit_capacity,
    limit_capacity,
    fill_disks,
    fail_sync,
    wipe_disk,
    wipe_disk,
    flip_bit,
    discard_id_index,
    outlast_retention,
    restore_copy,
    roll_back_disk,
    send_burst,
    interrupt_catch_up,
    super::moves::move_member,
    super::moves::move_member,
    super::moves::drain_node,
];

fn schedule_start(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.schedule_repair(move |injector| injector.cluster.start_node(node));
}

fn pause_node(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.cluster.pause_node(node);
    injector.schedule_repair(move |injector| injector.cluster.resume_node(node));
}

fn crash_node(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.cluster.crash_node(node);
    schedule_start(injector, node);
}

fn interrupt_sync(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.cluster.run_until(Duration::from_millis(30), |cluster| cluster.is_syncing(node));
    choose_item(injector.random, &[crash_node, cut_power])(injector, node);
}

fn cut_power(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.cluster.cut_power(node);
    let is_confirmed = injector.random.random_bool(0.2);
    injector.schedule_repair(move |injector| {
        injector.cluster.start_node(node);
        if is_confirmed {
            injector.confirm_intact_disk(node);
        }
    });
}

fn cut_all_power(injector: &mut FaultInjector<'_>, node: NodeId) {
    injector.cluster.run_until(Duration::from_millis(30), |cluster| cluster.is_syncing(node));
    injector.cluster.list_nodes().into_iter().for_each(|node| cut_power(injector, node));
}

fn partition_hosts(injector: &mut FaultInjector<'_>, group: Vec<Host>) {
    let state = choose_item(injector.random, &[LinkState::Down, LinkState::Stalled]);
    injector.cluster.set_partition(&group, state);
    injector.schedule_repair(move |injector| injector.cluster.set_partition(&group, LinkState::Up));
}

fn isolate_node(injector: &mut FaultInjector<'_>, node: NodeId) {
    partition_hosts(injector, vec![node.into()]);
}

fn isolate_region(injector: &mut FaultInjector<'_>, node: NodeId) {
    let region = &injector.cluster.get_config().find_node(node).expect("the node exists").region;
    partition_hosts(injector, injector.cluster.list_hosts_in_region(region));
}

/// Draws all links from `node`, all links to it, some of both, or some links of any host.
fn draw_links(injector: &mut FaultInjector<'_>, node: NodeId) -> Vec<(Host, Host)> {
    let (hosts, host, shape) =
        (injector.cluster.list_hosts(), node.into(), injector.random.random_range(0..4));
    let links = hosts
        .iter()
        .flat_map(|&source| hosts.iter().map(move |&destination| (source, destination)));
    let links = links.filter(|&(source, destination)| {
        source != destination
            && match shape {
                0 => source == host,
                1 => destination == host,
                2 => (source == host || destination == host) && injector.random.random(),
                _ => injector.random.random_bool(0.3),
            }
    });
    links.collect()
}

fn break_links(injector: &mut FaultInjector<'_>, node: NodeId) {
    let state = choose_item(injector.random, &[LinkState::Down, LinkState::Stalled]);
    let links = draw_links(injector, node);
    tracing::info!(?links, ?state, "links");
    links.iter().for_each(|link| injector.cluster.set_link(link.0, link.1, state));
    injector.schedule_repair(move |injector| {
        tracing::info!(?links, "links up");
        links.iter().for_each(|link| injector.cluster.set_link(link.0, link.1, LinkState::Up));
    });
}

fn delay_links(injector: &mut FaultInjector<'_>, node: NodeId) {
    let delay = draw_duration(injector.random, 10, MESSAGE_DELAY_MS_MAX);
    let links = draw_links(injector, node);
    tracing::info!(?links, ?delay, "links delayed");
    links.iter().for_each(|link| injector.cluster.set_link_delay(link.0, link.1, delay));
    injector.schedule_repair(move |injector| {
        links.iter().for_each(|&(source, destination)| {
            injector.cluster.set_link_delay(source, destination, Duration::ZERO)
        });
    });
}

fn inject_message_fault(injector: &mut FaultInjector<'_>, _: NodeId) {
    let mut draw_ratio = || choose_item(injector.random, &[0.0, 0.01, 0.1, 0.3]);
    let faults = NetworkFaults {
        loss_ratio: draw_ratio(),
        duplication_ratio: draw_ratio(),
        reordering_ratio: draw_ratio(),
        reordering_delay_max: draw_duration(injector.random, 10, MESSAGE_DELAY_MS_MAX),
        jitter_max: draw_duration(injector.random, 1, 64),
    };
    injector.cluster.set_network_faults(faults);
    injector
        .schedule_repair(|injector| injector.cluster.set_network_faults(NetworkFaults::default()));
}

/// Drops, delays or holds some kinds of messages, from all nodes or only from `node`.
fn filter_messages(injector: &mut FaultInjector<'_>, node: NodeId) {
    let delay = Delivery::Delay(draw_duration(injector.random, 10, MESSAGE_DELAY_MS_MAX));
    let delivery = choose_item(injector.random, &[Delivery::Drop, Delivery::Hold, delay]);
    let source = injector.random.random_bool(0.5).then_some(node);
    tracing::info!(?source, ?delivery, "message filter");
    let (mut random, mut decisions) = (Random::from_rng(injector.random), Vec::new());
    let filter = injector.cluster.add_filter(move |envelope| {
        let kind = envelope.message.get_name();
        let known = decisions.iter().find(|(known_kind, _)| *known_kind == kind).copied();
        let (_, is_selected) =
            known.unwrap_or_else(|| *decisions.push_mut((kind, random.random_bool(0.2))));
        let is_affected = is_selected && source.is_none_or(|source| source == envelope.source.node);
        if is_affected { delivery } else { Delivery::Deliver }
    });
    injector.schedule_repair(move |injector| {
        tracing::info!("message filter removed");
        injector.cluster.remove_filter(filter);
        injector.cluster.release_held_messages();
    });
}

/// Changes marks and summaries in the memory of one aggregator.
fn damage_aggregator(injector: &mut FaultInjector<'_>, _: NodeId) {
    let aggregators = injector.cluster.list_nodes_with_role(Role::Aggregator);
    let node = choose_item(injector.random, &aggregators);
    let duration = draw_duration(injector.random, 25, 800);
    let damage_ratio = choose_item(injector.random, &[0.03, 0.3, 1.0]);
    injector.cluster.run_with_damaged_aggregator(node, duration, damage_ratio);
}

fn inject_clock_fault(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.random.random_bool(0.3) {
        return injector.cluster.step_clock(node, draw_duration(injector.random, 10, 3_600_000));
    }
    injector.cluster.set_clock_rate(node, choose_item(injector.random, &[0.0, 0.3, 0.9, 1.1, 2.0]));
    injector.schedule_repair(move |injector| injector.cluster.set_clock_rate(node, 1.0));
}

/// Steps the wall clock of `node`, or that of the run's one lane node whose clock may be wrong. The step may
/// fall into a pause or a suspension, and equal its length. Half of the clients may stop sending their clocks.
fn step_wall_clock(injector: &mut FaultInjector<'_>, mut node: NodeId) {
    if injector.cluster.list_nodes_with_role(Role::Lane).contains(&node) {
        node = *injector.wrong_clock_node.get_or_insert(node);
    }
    if injector.random.random_bool(0.3) {
        for client in injector.cluster.list_clients().into_iter().step_by(2) {
            injector.cluster.set_client_clock_origin(client, None);
        }
    }
    let error_ms_max = choose_item(injector.random, &[6400, 6400, 86_400_000]);
    let error = draw_duration(injector.random, 400, error_ms_max);
    let origin =
        choose_item(injector.random, &[WALL_CLOCK_ORIGIN - error, WALL_CLOCK_ORIGIN + error]);
    injector.cluster.set_wall_clock_origin(node, origin);
    if error_ms_max == 6400 && injector.random.random() {
        injector.cluster.pause_node(node);
        injector.cluster.set_clock_rate(node, 0.0);
        injector.run_until(error, |_| false);
        injector.cluster.set_clock_rate(node, 1.0);
        injector.cluster.resume_node(node);
    }
    injector.schedule_repair(move |injector| {
        injector.cluster.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN);
    });
}

fn inject_disk_fault(injector: &mut FaultInjector<'_>, node: NodeId) {
    let latency = draw_duration(injector.random, 20, 640);
    match injector.random.random_range(0..3) {
        0 => injector.cluster.stall_disk(node),
        1 => injector.cluster.set_disk_latency(node, latency),
        _ => injector.cluster.set_id_latency(node, latency),
    }
    injector.schedule_repair(move |injector| injector.cluster.heal_disk(node));
}

/// Limits the CPU, the disk or the egress of `node` or of all nodes, or makes them stutter.
fn limit_capacity(injector: &mut FaultInjector<'_>, node: NodeId) {
    let bytes_per_s = Some(choose_item(injector.random, &[10_000, 40_000, 160_000]));
    let stop_ms = choose_item(injector.random, &[[1, 20], [20, 120], [100, 400]]);
    let stutter = Some(Stutter { stop_ms, run_ms: [4, choose_item(injector.random, &[40, 400])] });
    let none = NodeLimits::default();
    let limits = [
        NodeLimits { cpu_bytes_per_s: bytes_per_s, ..none },
        NodeLimits { disk_bytes_per_s: bytes_per_s, ..none },
        NodeLimits { egress_bytes_per_s: bytes_per_s, ..none },
        NodeLimits { stutter, ..none },
    ];
    let limits = choose_item(injector.random, &limits);
    let is_fleet_wide = injector.random.random_bool(0.2);
    for node in if is_fleet_wide { injector.cluster.list_nodes() } else { vec![node] } {
        injector.cluster.set_node_limits(node, limits);
        injector.schedule_repair(move |injector| injector.cluster.set_node_limits(node, none));
    }
}

fn fill_disks(injector: &mut FaultInjector<'_>, node: NodeId) {
    for other in injector.cluster.list_nodes() {
        match injector.random.random_range(0..if other == node { 2 } else { 4 }) {
            0 => injector.cluster.fill_disk(other),
            1 => injector.cluster.exhaust_disk(other),
            _ => continue,
        }
        injector.schedule_repair(move |injector| injector.cluster.heal_disk(other));
    }
}

fn fail_sync(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.cluster.get_node_state(node) == NodeState::Running {
        injector.cluster.fail_next_sync(node);
        injector.schedule_repair(move |injector| {
            injector.cluster.heal_disk(node);
            injector.cluster.start_node(node);
        });
    }
}

fn wipe_disk(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.try_lose_data(node) {
        injector.cluster.wipe_disk(node);
        schedule_start(injector, node);
    }
}

/// The node detects the damage in a read, or else at the restart or in the scrub that follows it.
fn flip_bit(injector: &mut FaultInjector<'_>, node: NodeId) {
    if !injector.damaged_nodes.contains(&node) && injector.try_lose_data(node) {
        injector.cluster.flip_random_bit(node);
        injector.damaged_nodes.insert(node);
        injector.schedule_repair(move |injector| {
            injector.cluster.restart_node(node);
            injector.damaged_nodes.remove(&node);
        });
    }
}

/// The node rebuilds the index from its log, and copies the IDs of trimmed entries from a peer.
fn discard_id_index(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.try_lose_ids(node) {
        injector.cluster.discard_id_index(node);
        schedule_start(injector, node);
    }
}

/// Keeps `node` down until a leader has trimmed what follows its log, if the run trims.
fn outlast_retention(injector: &mut FaultInjector<'_>, node: NodeId) {
    let lane = choose_item(injector.random, &injector.cluster.list_lanes());
    let Some(status) = injector.cluster.find_member_status(node, lane) else { return };
    injector.cluster.cut_power(node);
    if injector.cluster.get_config().retention.history != HistoryPolicy::Keep {
        injector.run_until(Duration::from_secs(2), |cluster| {
            let leader = cluster
                .find_leader(lane)
                .and_then(|leader| cluster.find_member_status(leader, lane));
            leader.is_some_and(|leader| leader.first_index > status.last_index.next())
        });
    }
    schedule_start(injector, node);
}

fn restore_copy(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.snapshots.contains_key(&node) && injector.try_lose_data(node) {
        injector.cluster.restore_disk(node, &injector.snapshots[&node], RestoreMode::Copy);
        schedule_start(injector, node);
    }
}

/// Rolls the disk back during any other faults. With a reboot only the peers can tell, and a power loss
/// of all nodes also makes them forget the node's record count.
fn roll_back_disk(injector: &mut FaultInjector<'_>, node: NodeId) {
    if injector.random.random() {
        return roll_back_acknowledged_entry(injector);
    }
    if !injector.snapshots.contains_key(&node) || !injector.try_lose_data(node) {
        return;
    }
    choose_item(injector.random, &[crash_node, cut_power, cut_all_power])(injector, node);
    injector.cluster.restore_disk(node, &injector.snapshots[&node], RestoreMode::InPlace);
}

/// Commits an entry on a bare majority, cuts all power before a replica has stored that, and rolls one
/// holder back. The other holders return last, so only the wait for a proof protects the entry.
fn roll_back_acknowledged_entry(injector: &mut FaultInjector<'_>) {
    let lane = choose_item(injector.random, &injector.cluster.list_lanes());
    let Some(leader) = injector.cluster.find_leader(lane) else { return };
    let mut holders = injector.cluster.list_members(lane);
    holders.shuffle(injector.random);
    holders.sort_by_key(|&node| node == leader);
    let lagging_nodes = Vec::from_iter(holders.drain(..holders.len() / 2));
    let node = holders.remove(0);
    if !injector.try_lose_data(node) {
        return;
    }
    let cluster = &mut *injector.cluster;
    let mut stopped_nodes = cluster.list_nodes_with_role(Role::Replica);
    stopped_nodes.retain(|replica| *replica != node && !holders.contains(replica));
    stopped_nodes.into_iter().chain(lagging_nodes).for_each(|node| cluster.cut_power(node));
    let (snapshot, entry_count) =
        (cluster.take_disk_snapshot(node), cluster.get_committed_entries(lane).len());
    let extra_count = choose_item(injector.random, &[0, 2, 8]);
    cluster.run_until(Duration::from_millis(600), |cluster| {
        cluster.get_committed_entries(lane).len() > entry_count + extra_count
    });
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.restore_disk(node, &snapshot, RestoreMode::InPlace);
    // A message in flight would tell its receiver the record count of `node`.
    cluster.run_for(Duration::from_millis(MESSAGE_DELAY_MS_MAX));
    for other in injector.cluster.list_nodes().into_iter().filter(|node| !holders.contains(node)) {
        injector.cluster.start_node(other);
        if injector.random.random() {
            injector.confirm_intact_disk(other);
        }
    }
    let duration = draw_duration(injector.random, 800, 3200);
    injector.run_until(duration, |_| false);
    holders.into_iter().for_each(|node| schedule_start(injector, node));
}

/// Submits more than a pushed vote, a message or a batch can hold, and stops `node` soon after.
/// Bursts are expensive, so a run has at most one.
fn send_burst(injector: &mut FaultInjector<'_>, node: NodeId) {
    if std::mem::replace(&mut injector.has_sent_burst, true) {
        return;
    }
    let cluster = &mut *injector.cluster;
    let lane = choose_item(injector.random, &cluster.list_lanes());
    let client = cluster.get_bank(lane);
    for _ in 0..choose_item(injector.random, &[10, 10, 10, 10, 10, 40, 40, 150]) {
        let id = cluster.generate_id_for_lane(client, lane);
        let payload = cluster.generate_transfer(client, BURST_MEMO_BYTES);
        cluster.submit_transaction(client, &id, &payload);
    }
    cluster.run_for(draw_duration(injector.random, 8, 64));
    choose_item(injector.random, &[pause_node, crash_node, break_links])(injector, node);
}

/// Keeps the first replica down until it may prefer a snapshot, and stops it or `node` during the
/// download. The replica loses its disk only if the lanes or the archive keep the history.
fn interrupt_catch_up(injector: &mut FaultInjector<'_>, node: NodeId) {
    let replica = injector.cluster.list_nodes_with_role(Role::Replica)[0];
    if injector.cluster.get_config().retention.history != HistoryPolicy::Discard
        && injector.random.random()
    {
        injector.cluster.wipe_disk(replica);
    }
    injector.cluster.crash_node(replica);
    let duration = draw_duration(injector.random, 1500, 3000);
    injector.run_until(duration, |_| false);
    injector.cluster.start_node(replica);
    injector.run_until(Duration::from_millis(700), |cluster| {
        let status = cluster
            .find_replica(replica)
            .and_then(|replica| replica.build_status().snapshots.transfer);
        matches!(status, Some(TransferStatus::Downloading { received_bytes: 1.., .. }))
    });
    injector.cluster.run_for(draw_duration(injector.random, 1, 32));
    let target = choose_item(injector.random, &[replica, node]);
    choose_item(injector.random, &[crash_node, cut_power, pause_node])(injector, target);
}
