//! Replicas and relays that join, drain and leave, while the revisions reach only some nodes.

use lanecast_protocol::Role;
use rand::RngExt;

use super::choose_item;
use super::injector::FaultInjector;

/// The first replicas stay, so that each region keeps a full one.
const PERMANENT_REPLICA_COUNT: usize = 3;
/// Limits the cost of a run.
const REVISION_COUNT_MAX: u64 = 8;

/// Sometimes changes the forwarders of a cluster that has fan-out trees.
pub fn inject_fleet_faults(injector: &mut FaultInjector<'_>) {
    let FaultInjector { cluster, random, .. } = injector;
    let [replicas, relays] =
        [Role::Replica, Role::Relay].map(|role| cluster.list_nodes_with_role(role));
    let nodes = Vec::from_iter(replicas.iter().skip(PERMANENT_REPLICA_COUNT).chain(&relays));
    if nodes.is_empty() || random.random_bool(0.7) {
        return;
    }
    let &node = choose_item(random, &nodes);
    let config = cluster.get_config().find_node(node).expect("the node is listed").clone();
    match random.random_range(0..3) {
        _ if cluster.get_config().revision >= REVISION_COUNT_MAX => {}
        0 => {
            let role = choose_item(random, &[Role::Replica, Role::Relay]);
            let added_node = cluster.add_node(&config.region, &[role]);
            injector.schedule_repair(move |injector| injector.cluster.start_node(added_node));
        }
        1 => cluster.set_draining(node, !config.draining),
        _ => cluster.remove_node(node),
    }
    for node in injector.cluster.list_nodes().into_iter().chain([node]) {
        if injector.random.random() {
            injector.cluster.deliver_config(node);
        }
    }
    if injector.random.random() {
        injector.schedule_repair(|injector| injector.cluster.distribute_config());
    }
}
