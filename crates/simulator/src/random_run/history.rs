//! The faults of the archive, tails during faults, and the final check of both.

use std::time::Duration;

use lanecast_protocol::{ClientId, ErrorKind, HistoryPolicy, NodeId, Position, Role, TailShard};
use rand::RngExt;

use super::injector::FaultInjector;
use super::liveness::CONVERGENCE_TIMEOUT;
use super::{choose_item, draw_duration};
use crate::{ArchiveLink, Cluster, Load, Random};

/// It covers the last replica's failover after the longest backoff.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(130);
const TAIL_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica waits this long for a peer that lacks the results too, and then asks the next.
const BACKFILL_TIMEOUT_PER_PEER: Duration = Duration::from_millis(500);

fn choose_full_replica(cluster: &Cluster, random: &mut Random) -> NodeId {
    choose_item(random, &cluster.list_full_replicas())
}

/// Returns each replica with each shard of the cluster that it serves, and the full ones with `None`.
fn list_tail_sources(cluster: &Cluster) -> Vec<(NodeId, Option<TailShard>)> {
    let mut sources = Vec::from_iter(cluster.list_full_replicas().into_iter().map(|id| (id, None)));
    let full_replica = sources[0].0;
    for (replica, shard) in cluster.list_shard_replicas() {
        sources.extend([replica, replica, full_replica].map(|id| (id, Some(shard))));
    }
    sources
}

/// Sometimes opens a tail or injects an archive fault, on top of the run's other faults.
pub fn inject_history_fault(injector: &mut FaultInjector<'_>) {
    let has_archive = injector.cluster.get_config().retention.get_archive_url().is_some();
    match injector.random.random_range(0..16) {
        0 => open_tail(injector),
        5..9 if !injector.cluster.list_shard_replicas().is_empty() => open_tail(injector),
        1..5 if has_archive => inject_archive_fault(injector),
        _ => {}
    }
}

/// Makes one replica's requests to the archive slow, or fail.
fn inject_archive_fault(injector: &mut FaultInjector<'_>) {
    let node = choose_full_replica(injector.cluster, injector.random);
    let link = ArchiveLink {
        delay_max: draw_duration(injector.random, 10, 8000),
        failure_ratio: choose_item(injector.random, &[0.0, 0.0, 0.3, 1.0]),
    };
    injector.cluster.set_archive_link(node, link);
    injector.schedule_repair(move |injector| {
        injector.cluster.set_archive_link(node, ArchiveLink::default())
    });
}

fn open_tail(FaultInjector { cluster, random, .. }: &mut FaultInjector<'_>) {
    let from = Position(random.random_range(0..=cluster.get_order().len() as u64));
    cluster.open_shard_tail(
        choose_item(random, &list_tail_sources(cluster)),
        ClientId(random.random_range(1..4)),
        from,
    );
}

/// Requires a converged cluster without faults. The archive must reach the end of the order, and a
/// tail, and one of a replica with a shard, must read all of it, or with `discard` all from the position that it is told.
pub fn check_history(cluster: &mut Cluster, random: &mut Random) {
    let (end, policy) =
        (Position(cluster.get_order().len() as u64), cluster.get_config().retention.history);
    if policy == HistoryPolicy::Archive {
        cluster.wait_until(ARCHIVE_TIMEOUT, "the archive holds the order", |cluster| {
            cluster.get_archived_position() >= end
        });
    }
    check_tail(cluster, (choose_full_replica(cluster, random), None), end);
    let shard_replicas = cluster.list_shard_replicas();
    if !shard_replicas.is_empty() {
        let (replica, shard) = choose_item(random, &shard_replicas);
        check_tail(cluster, (replica, Some(shard)), end);
    }
}

fn check_tail(cluster: &mut Cluster, (replica, shard): (NodeId, Option<TailShard>), end: Position) {
    let (policy, mut from) = (cluster.get_config().retention.history, Position(0));
    // Until then the replica refuses the tail as `Unavailable`, and a client would use another one.
    let replica_count = cluster.list_nodes_with_role(Role::Replica).len() as u32;
    let backfill_timeout = BACKFILL_TIMEOUT_PER_PEER * (replica_count + 2);
    let backfill_time =
        cluster.wait_until(backfill_timeout, "the replica can serve all results", |cluster| {
            let replica = cluster.find_replica(replica).expect("every node runs");
            replica.build_status().snapshots.missing_result_block_count == 0
                && !replica.is_suspended()
        });
    loop {
        let tail = cluster.open_shard_tail((replica, shard), ClientId::OPERATOR, from);
        cluster.wait_until(
            TAIL_TIMEOUT.saturating_sub(backfill_time),
            "the tail ends",
            |cluster| {
                cluster.get_tail(tail).position >= end || cluster.get_tail(tail).error.is_some()
            },
        );
        match cluster.get_tail(tail).error {
            None => return,
            Some(ErrorKind::HistoryUnavailable { earliest_position })
                if policy == HistoryPolicy::Discard && earliest_position > from =>
            {
                from = earliest_position;
            }
            Some(kind) => panic!("the tail of node={replica} from={from} fails with {kind:?}"),
        }
    }
}

/// If there is an archive, empties all replicas under `load`, and injects faults into their replay.
/// Requires a converged cluster without faults.
pub fn check_emptied_replicas(cluster: &mut Cluster, load: Load, random: &mut Random) {
    if cluster.get_config().retention.history != HistoryPolicy::Archive {
        return;
    }
    cluster.start_load(load);
    for replica in cluster.list_nodes_with_role(Role::Replica) {
        cluster.cut_power(replica);
        cluster.wipe_disk(replica);
        let (delay_max, failure_ratio) =
            (draw_duration(random, 10, 1280), choose_item(random, &[0.0, 0.3]));
        cluster.set_archive_link(replica, ArchiveLink { delay_max, failure_ratio });
        cluster.start_node(replica);
    }
    for _ in 0..3 {
        cluster.run_for(draw_duration(random, 200, 3200));
        let replica = choose_item(random, &cluster.list_nodes_with_role(Role::Replica));
        cluster.restart_node(replica);
    }
    cluster.heal_all();
    cluster.stop_load();
    cluster.wait_until_converged(CONVERGENCE_TIMEOUT);
    check_history(cluster, random);
}
