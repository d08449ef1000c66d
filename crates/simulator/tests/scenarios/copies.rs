//! Two of three replicas give results, since the one that catches up stays independent of its donor.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_protocol::{
    HistoryPolicy, LaneId, NodeId, NodeMessage, Position, ReplicaMessage, Role, RoleStatus,
    SnapshotMessage, TransferStatus, check_readiness,
};
use lanecast_simulator::{ArchiveLink, Cluster, Delivery, Load, Topology};

use crate::support::*;

const RESULT_TIMEOUT: Duration = Duration::from_secs(10);
const UNREACHABLE: ArchiveLink = ArchiveLink { delay_max: Duration::ZERO, failure_ratio: 1.0 };

fn build_topology(history: HistoryPolicy) -> Topology {
    let mut topology = build_trimming_topology(history, 1);
    topology.retention.archive_url = Some("memory".to_owned());
    topology.snapshots.replay_bytes_min = 0;
    topology
}

/// Returns a loaded cluster and its replicas, of which the second has been down for 6 s, and until the
/// lanes have trimmed its log if they do.
fn start_with_lagging_replica(topology: Topology) -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::start(topology, 1);
    let replicas: [NodeId; 3] = cluster.list_nodes_with_role(Role::Replica).try_into().unwrap();
    cluster.start_load(Load { conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(replicas[1]);
    let last_index = cluster.get_committed_entries(LaneId(0)).last().unwrap().index;
    cluster.run_for(Duration::from_secs(6));
    if cluster.get_config().retention.history != HistoryPolicy::Keep {
        cluster.wait_until(Duration::from_secs(30), "the members trim", |cluster| {
            get_members(cluster).into_iter().all(|node| {
                let log = cluster.find_member(node, LaneId(0)).unwrap().get_log();
                log.get_first_index() > last_index.next()
            })
        });
    }
    (cluster, replicas)
}

fn is_copy(cluster: &Cluster, replica: NodeId) -> bool {
    cluster.find_replica(replica).unwrap().is_unconfirmed_copy()
}

#[track_caller]
fn wait_for_new_result(cluster: &mut Cluster) {
    let call = cluster.submit_to_lane(LaneId(0));
    cluster.wait_for_result(call, RESULT_TIMEOUT);
}

#[track_caller]
fn assert_result_without_copy(cluster: &mut Cluster, replica: NodeId) {
    let call = cluster.submit_to_lane(LaneId(0));
    cluster.wait_until(RESULT_TIMEOUT, "the result arrives", |cluster| {
        assert!(!is_copy(cluster, replica), "the replica has become a copy");
        cluster.get_call(call).result.is_some()
    });
}

/// Starts `replica`, and makes it a copy by hiding from it that snapshots are confirmed.
fn start_as_copy(cluster: &mut Cluster, replica: NodeId) {
    let offers = Rc::new(RefCell::new(Vec::new()));
    let changed_offers = offers.clone();
    let filter = cluster.add_filter(move |envelope| {
        let mut envelope = envelope.clone();
        let NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::Offer(offer))) =
            &mut envelope.message
        else {
            return Delivery::Deliver;
        };
        offer.confirmed_position = Position(0);
        changed_offers.borrow_mut().push(envelope);
        Delivery::Drop
    });
    cluster.start_node(replica);
    while !is_copy(cluster, replica) {
        assert!(cluster.get_time() < Duration::from_secs(30), "the replica is no copy");
        cluster.run_for(Duration::from_millis(10));
        offers.take().into_iter().for_each(|offer| cluster.inject_message(offer));
    }
    cluster.remove_filter(filter);
}

#[test]
fn replica_replays_if_the_peer_that_would_confirm_a_fresh_snapshot_crashes() {
    let mut topology = build_topology(HistoryPolicy::Keep);
    topology.retention.snapshot_interval_s = 60.0;
    let (mut cluster, [donor, lagging, crashing]) = start_with_lagging_replica(topology);
    let filter = cluster.add_filter(move |envelope| {
        let is_from_crashing = envelope.source.node == crashing;
        match envelope.destination.node == lagging {
            true if is_from_crashing || envelope.message.as_feed().is_some() => Delivery::Drop,
            _ => Delivery::Deliver,
        }
    });
    cluster.start_node(lagging);
    cluster.wait_until(TIMEOUT, "a fresh snapshot is requested", |cluster| {
        cluster.get_snapshot_status(lagging).transfer == Some(TransferStatus::WaitingForOffer)
    });
    cluster.crash_node(crashing);
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.get_snapshot_status(donor).latest.is_some());
    cluster.remove_filter(filter);
    assert_result_without_copy(&mut cluster, lagging);
    assert_eq!(cluster.get_snapshot_status(lagging).transfer_count, 0);
    assert_recovery(&mut cluster);
}

#[test]
fn replica_with_a_trimmed_log_restores_the_last_confirmed_snapshot() {
    for history in [HistoryPolicy::Discard, HistoryPolicy::Archive] {
        for is_emptied in [false, true] {
            let (mut cluster, [donor, lagging, crashing]) =
                start_with_lagging_replica(build_topology(history));
            cluster.crash_node(crashing);
            cluster.run_for(Duration::from_secs(3));
            if is_emptied {
                cluster.wipe_disk(lagging);
                cluster.restart_node(donor);
                cluster.run_for(Duration::from_secs(1));
            }
            cluster.start_node(lagging);
            assert_result_without_copy(&mut cluster, lagging);
            assert_eq!(cluster.get_snapshot_status(lagging).transfer_count, 1);
            assert_recovery(&mut cluster);
        }
    }
}

#[test]
fn added_replica_confirms_the_only_survivor() {
    let (mut cluster, [_, _, crashing]) =
        start_with_lagging_replica(build_topology(HistoryPolicy::Discard));
    cluster.crash_node(crashing);
    cluster.run_for(Duration::from_secs(3));
    let added = cluster.add_node("west", &[Role::Replica]);
    cluster.distribute_config();
    cluster.start_node(added);
    assert_result_without_copy(&mut cluster, added);
}

/// Returns the replicas, of which the first has replayed the archive alone. The others are empty and down.
fn start_with_unconfirmed_donor() -> (Cluster, [NodeId; 3]) {
    let (mut cluster, replicas) =
        start_with_lagging_replica(build_topology(HistoryPolicy::Archive));
    for replica in replicas {
        cluster.cut_power(replica);
        cluster.wipe_disk(replica);
    }
    // Hashes that are still in flight would confirm a snapshot.
    cluster.run_for(Duration::from_secs(1));
    cluster.start_node(replicas[0]);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_snapshot_status(replicas[0]).latest.is_some());
    (cluster, replicas)
}

#[test]
fn replica_replays_the_archive_instead_of_an_unconfirmed_snapshot() {
    let (mut cluster, [_, lagging, _]) = start_with_unconfirmed_donor();
    cluster.start_node(lagging);
    assert_result_without_copy(&mut cluster, lagging);
    assert_recovery(&mut cluster);
}

#[test]
fn copy_names_its_wait_and_replays_the_archive_once_that_is_readable() {
    for is_restarted in [false, true] {
        let (mut cluster, [_, copy, _]) = start_with_unconfirmed_donor();
        cluster.set_archive_link(copy, UNREACHABLE);
        cluster.start_node(copy);
        cluster
            .wait_until(RESULT_TIMEOUT, "the replica is a copy", |cluster| is_copy(cluster, copy));
        cluster.run_for(Duration::from_secs(1));
        if is_restarted {
            cluster.restart_node(copy);
        }
        let has_changed = cluster.run_until(RESULT_TIMEOUT, |cluster| !is_copy(cluster, copy));
        assert!(!has_changed, "the replica has dropped its state without a way to the head");
        let status = RoleStatus::Replica(cluster.find_replica(copy).unwrap().build_status());
        let round_duration = cluster.get_config().get_round_duration();
        let reason = check_readiness(&status, &Default::default(), round_duration).unwrap_err();
        assert!(reason.contains("unconfirmed copy"), "{reason}");
        cluster.set_archive_link(copy, ArchiveLink::default());
        wait_for_new_result(&mut cluster);
        assert_recovery(&mut cluster);
    }
}

#[test]
fn copy_downloads_a_confirmed_snapshot_that_precedes_its_state() {
    let (mut cluster, [_, copy, crashing]) =
        start_with_lagging_replica(build_topology(HistoryPolicy::Discard));
    cluster.crash_node(crashing);
    cluster.run_for(Duration::from_secs(3));
    start_as_copy(&mut cluster, copy);
    wait_for_new_result(&mut cluster);
    assert_eq!(cluster.get_snapshot_status(copy).transfer_count, 2);
    assert_recovery(&mut cluster);
}

#[test]
fn copy_keeps_the_last_state_while_the_archive_cannot_be_replayed() {
    for is_pruned in [false, true] {
        let (mut cluster, [donor, copy, _]) = start_with_unconfirmed_donor();
        let intact_block = if is_pruned {
            cluster.prune_archive();
            cluster.allow_archive_failures();
            None
        } else {
            Some(cluster.damage_archived_block(Position(0), None))
        };
        cluster.start_node(copy);
        cluster
            .wait_until(RESULT_TIMEOUT, "the replica is a copy", |cluster| is_copy(cluster, copy));
        cluster.run_for(Duration::from_secs(1));
        cluster.cut_power(donor);
        cluster.wipe_disk(donor);
        let has_changed = cluster.run_until(2 * RESULT_TIMEOUT, |cluster| !is_copy(cluster, copy));
        assert!(!has_changed, "is_pruned={is_pruned}: the replica has dropped the last state");
        // A pruned archive needs a checkpoint, which the simulator cannot load.
        if let Some((name, bytes)) = intact_block {
            cluster.replace_archive_object(&name, Some(bytes));
            cluster.wait_until(RESULT_TIMEOUT, "the copy is dropped", |cluster| {
                !is_copy(cluster, copy)
            });
            assert_recovery(&mut cluster);
        }
    }
}

#[test]
fn lanes_keep_the_log_after_the_periodic_snapshot_of_a_replica_that_lacks_a_fresh_one() {
    check_survivor_without_fresh_snapshot(false);
}

/// A known issue: its peers take that replica for stopped.
#[test]
#[should_panic(expected = "waiting until the result arrives")]
fn lanes_keep_the_log_of_a_replica_whose_reports_reach_no_peer() {
    check_survivor_without_fresh_snapshot(true);
}

fn check_survivor_without_fresh_snapshot(are_reports_lost: bool) {
    let mut topology = build_topology(HistoryPolicy::Discard);
    topology.retention.snapshot_interval_s = 12.0;
    let mut cluster = Cluster::start(topology, 1);
    let [donor, lagging, survivor] = cluster.list_nodes_with_role(Role::Replica)[..] else {
        panic!()
    };
    cluster.crash_node(lagging);
    cluster.start_load(Load { conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(13));
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::Verification(_)))
            if are_reports_lost && envelope.source.node == survivor =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(2));
    cluster.start_node(lagging);
    cluster.run_for(Duration::from_secs(6));
    let [fresh, periodic] = [donor, survivor].map(|node| cluster.get_snapshot_status(node).latest);
    assert!(fresh > periodic && fresh == cluster.get_snapshot_status(lagging).latest);
    [donor, lagging].into_iter().for_each(|node| cluster.wipe_disk(node));
    cluster.restart_node(survivor);
    cluster.start_node(lagging);
    assert_result_without_copy(&mut cluster, lagging);
    assert_recovery(&mut cluster);
}

#[test]
fn replica_that_lacks_results_offers_its_snapshots_while_the_archive_is_unusable() {
    let (mut cluster, [source, donor, emptied]) =
        start_with_lagging_replica(build_topology(HistoryPolicy::Archive));
    let client = cluster.get_bank(LaneId(0));
    for _ in 0..1000 {
        let id = cluster.generate_id();
        cluster.submit_transaction(client, &id, b"malformed");
    }
    cluster.run_for(Duration::from_secs(3));
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::ResultBlocks {
            ..
        })) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    [source, donor, emptied]
        .into_iter()
        .for_each(|node| cluster.set_archive_link(node, UNREACHABLE));
    cluster.start_node(donor);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_snapshot_status(donor).missing_result_block_count > 0);
    [source, emptied].into_iter().for_each(|node| cluster.wipe_disk(node));
    cluster.start_node(emptied);
    assert_result_without_copy(&mut cluster, emptied);
}
