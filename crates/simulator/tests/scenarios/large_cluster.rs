//! A cluster of 1,000 nodes, with full, apply-only and shard replicas and with relays.

use std::collections::BTreeSet;
use std::time::Duration;

use lanecast_protocol::{ClientId, Position, Role};
use lanecast_simulator::{Cluster, Load, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

#[test]
#[ignore = "takes about a minute"]
fn thousand_nodes_deliver_while_one_of_each_kind_fails() {
    let topology = Topology {
        lane_count: 12,
        lane_node_count: 36,
        replica_count: 600,
        apply_only_replica_count: 480,
        shard_replica_count: 24,
        tail_shard_count: 4,
        gateway_count: 24,
        aggregator_count: 30,
        relay_count: 310,
        ..Topology::default()
    };
    let mut cluster = Cluster::start(topology, 1);
    assert_eq!(cluster.list_nodes().len(), 1000);
    cluster.start_load(Load { memo_bytes_max: 2000, ..Load::default() });
    cluster.run_for(SECOND);
    let shard_sources = cluster.list_shard_replicas();
    let (shard_replica, shard) = shard_sources[shard_sources.len() - 1];
    let tail =
        cluster.open_shard_tail((shard_replica, Some(shard)), ClientId::OPERATOR, Position(0));

    // The first and the last replica of a kind, and the first relay, are roots of trees.
    let mut replicas = cluster.list_nodes_with_role(Role::Replica);
    let [relay, gateway, aggregator] = [Role::Relay, Role::Gateway, Role::Aggregator]
        .map(|role| cluster.list_nodes_with_role(role)[0]);
    let failed_replicas = [replicas[0], shard_sources[0].0, replicas[144], replicas[599]];
    let failed_nodes = [cluster.get_leader(LANE), relay, gateway, aggregator];
    failed_nodes.into_iter().chain(failed_replicas).for_each(|node| cluster.cut_power(node));
    replicas.retain(|replica| !failed_replicas.contains(replica));
    let gap = measure_gap(&mut cluster, &replicas, SECOND);
    println!("gap={gap:?}");
    assert!(gap < SECOND / 2, "gap={gap:?}");

    assert_recovery(&mut cluster);
    cluster.run_for(SECOND / 4);
    let (tail, length) = (cluster.get_tail(tail), cluster.get_order().len() as u64);
    assert_eq!((tail.position.0, tail.error), (length, None));
    let replicas = cluster.list_nodes_with_role(Role::Replica).into_iter();
    let positions = BTreeSet::from_iter(replicas.map(|node| cluster.get_applied_position(node).0));
    assert_eq!(positions, BTreeSet::from([length]));
    println!("time={:?} length={length}", cluster.get_time());
}
