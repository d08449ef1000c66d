//! Power loss, and disks that are lost, old, failing or full.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{NodeId, Refusal, Role, SubmitStatus};
use lanecast_simulator::{Cluster, Load, NodeState, RareState, RestoreMode, Topology};

use crate::support::*;

/// Segments are small, so that creates and renames are lost as well as sectors. About one cut of a
/// node in nine tears a write, so the test has 90 of them, and more until both outcomes have occurred.
#[test]
fn power_loss_of_all_nodes_under_load_loses_nothing_acknowledged() {
    let disk_latency = Duration::from_millis(5);
    let topology = Topology { wal_segment_bytes: 64 << 10, disk_latency, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    let states = [RareState::TornWrite, RareState::UnsyncedWriteSurvived];
    for outage_index in 0..300 {
        let coverage = cluster.get_coverage();
        if outage_index >= 30 && states.iter().all(|&state| coverage.get_count(state) > 0) {
            break;
        }
        cluster.start_load(Load { rate: 500.0, memo_bytes_max: 2000, ..Load::default() });
        cluster.run_for(Duration::from_millis(300));
        assert!(cluster.get_unfinished_call_count() > 0);
        cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
        assert_recovery(&mut cluster);
    }
    assert!(cluster.list_wal_files(NodeId(1)).len() > 30);
    let coverage = cluster.get_coverage();
    assert!(coverage.get_count(RareState::TornWrite) > 0);
    assert!(coverage.get_count(RareState::UnsyncedWriteSurvived) > 0);
    assert_eq!(coverage.get_count(RareState::DirectoryReplaced), 0);
    assert_eq!(coverage.get_count(RareState::OldDiskDetected), 0);
}

/// Commits a posting on the leader and one follower, gives that follower an empty disk or its older
/// one, and isolates the leader. The other two members must elect nobody.
fn lose_one_copy_and_isolate_the_other(mode: Option<RestoreMode>, has_recovery_peer: bool) {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [leader, lagging, holder] = get_members(&cluster);
    cluster.isolate_host(lagging);
    cluster.run_for(Duration::from_millis(200));
    let snapshot = cluster.take_disk_snapshot(holder);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);

    match mode {
        Some(mode) => cluster.restore_disk(holder, &snapshot, mode),
        None => cluster.wipe_disk(holder),
    }
    cluster.reconnect_host(lagging);
    cluster.isolate_host(leader);
    if !has_recovery_peer {
        let recovery_peers =
            [Role::Aggregator, Role::Replica].map(|role| cluster.list_nodes_with_role(role));
        recovery_peers.concat().into_iter().for_each(|node| cluster.crash_node(node));
    }
    cluster.start_node(holder);
    assert_no_election(&mut cluster, &[lagging, holder]);
    assert_recovery(&mut cluster);
}

#[test]
fn wiped_member_elects_nobody_without_the_other_holder() {
    lose_one_copy_and_isolate_the_other(None, false);
}

#[test]
fn copy_of_an_old_disk_elects_nobody_without_the_other_holder() {
    lose_one_copy_and_isolate_the_other(Some(RestoreMode::Copy), false);
}

#[test]
fn disk_rolled_back_in_place_elects_nobody_while_a_recovery_peer_is_reachable() {
    lose_one_copy_and_isolate_the_other(Some(RestoreMode::InPlace), true);
}

/// Only the stored frontiers of the replicas and the log of the leader know of the posting.
#[test]
fn disk_rolled_back_in_place_elects_nobody_while_the_replicas_start_late() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [_, lagging, holder] = get_members(&cluster);
    cluster.isolate_host(lagging);
    cluster.run_for(Duration::from_millis(200));
    let snapshot = cluster.take_disk_snapshot(holder);
    measure_delivery(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);
    cluster.run_for(Duration::from_secs(1));
    cluster.reconnect_host(lagging);

    for nodes in [
        [cluster.list_nodes_with_role(Role::Aggregator), vec![lagging, holder]].concat(),
        cluster.list_nodes_with_role(Role::Replica),
    ] {
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        assert_no_election(&mut cluster, &[lagging, holder]);
    }
    assert_recovery(&mut cluster);
}

/// A false confirmation stands for a proof that has returned together with the disk.
#[test]
fn rolled_back_disk_that_counts_as_proven_elects_nobody_beside_one_outdated_replica() {
    check_rollback_beside_outdated_replicas(3, &[2]);
    check_rollback_beside_outdated_replicas(6, &[2, 5]);
}

/// The replicas 0 and 3 of one region and 4 of another confirm the result.
#[test]
#[should_panic(expected = "was elected")]
fn rolled_back_disk_that_counts_as_proven_elects_nobody_beside_two_outdated_regions() {
    check_rollback_beside_outdated_replicas(6, &[1, 2, 5]);
}

fn check_rollback_beside_outdated_replicas(replica_count: usize, outdated_indexes: &[usize]) {
    let topology = Topology { replica_count, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let ([_, lagging, holder], replicas) =
        (get_members(&cluster), cluster.list_nodes_with_role(Role::Replica));
    cluster.crash_node(lagging);
    let outdated_replicas = Vec::from_iter(outdated_indexes.iter().map(|&index| replicas[index]));
    outdated_replicas.iter().for_each(|&replica| cluster.crash_node(replica));
    cluster.run_for(Duration::from_millis(200));
    let snapshot = cluster.take_disk_snapshot(holder);
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);
    cluster.run_for(Duration::from_secs(1));
    cluster.stop_all_nodes();
    cluster.cut_power(holder);
    cluster.restore_disk(holder, &snapshot, RestoreMode::InPlace);

    for nodes in [
        [cluster.list_nodes_with_role(Role::Aggregator), vec![lagging, holder], outdated_replicas]
            .concat(),
        vec![replicas[0]],
    ] {
        nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_millis(200));
        cluster.confirm_disk(holder);
        assert_no_election(&mut cluster, &[lagging, holder]);
    }
    assert_recovery(&mut cluster);
}

#[test]
fn restarted_member_needs_no_particular_replicas() {
    // With an absent member any two replicas suffice, and otherwise any one.
    for (absent_count, replica_indexes) in [(1, 0..2), (1, 3..5), (1, 6..8), (0, 0..1), (0, 7..8)] {
        let topology =
            Topology { region_count: 1, replica_count: 8, ..build_single_lane_topology() };
        let mut cluster = Cluster::start(separate_roles(topology), 1);
        let (members, replicas) =
            (get_members(&cluster), cluster.list_nodes_with_role(Role::Replica));
        cluster.stop_all_nodes();
        let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
        for &node in
            [&members[absent_count..], &aggregators, &replicas[replica_indexes]].concat().iter()
        {
            cluster.start_node(node);
        }
        cluster
            .wait_until(TIMEOUT, "a member leads", |cluster| cluster.find_leader(LANE).is_some());
    }
}

/// Commits a posting on the leader and one follower, and restores that follower from an older copy.
/// `delay` after its start, the member at `damaged_index` gets an empty disk or its own older copy.
/// The lane may stop, but the posting never moves. Returns `false`, without the second fault, if the
/// follower has caught up by then.
fn lose_data_during_catch_up(damaged_index: usize, is_wiped: bool, delay: Duration) -> bool {
    println!("damaged_index={damaged_index} is_wiped={is_wiped} delay={delay:?}");
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let members @ [_, lagging, holder] = get_members(&cluster);
    cluster.isolate_host(lagging);
    cluster.run_for(Duration::from_millis(200));
    let snapshots = members.map(|node| cluster.take_disk_snapshot(node));
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);
    let position = cluster.find_position(call);

    cluster.restore_disk(holder, &snapshots[2], RestoreMode::Copy);
    cluster.reconnect_host(lagging);
    cluster.start_node(holder);
    if cluster.run_until(delay, |cluster| cluster.is_full_voter(holder)) {
        return false;
    }
    if is_wiped {
        cluster.wipe_disk(members[damaged_index]);
    } else {
        cluster.restore_disk(members[damaged_index], &snapshots[damaged_index], RestoreMode::Copy);
    }
    cluster.heal_all();

    // A lane that had lost the posting would order the new one first.
    cluster.submit_to_lane(LANE);
    cluster.run_for(Duration::from_secs(3));
    let retry = cluster.resubmit_call(call, cluster.get_bank(LANE));
    cluster.run_for(Duration::from_secs(2));
    let status = cluster.get_call(retry).status.filter(|status| status.get_position().is_some());
    println!("status={status:?}");
    assert!(status.is_none() || status == position.map(SubmitStatus::Duplicate), "{status:?}");
    true
}

/// Two faults exceed what three members tolerate, so only safety is required. The simulator checks
/// it after every event.
#[test]
fn second_data_fault_during_the_catch_up_of_a_copy_moves_nothing_acknowledged() {
    const DELAY_STEP: Duration = Duration::from_millis(20);
    for damaged_index in 0..3 {
        for is_wiped in [true, false] {
            let run_count = (0..100)
                .take_while(|&step| {
                    lose_data_during_catch_up(damaged_index, is_wiped, step * DELAY_STEP)
                })
                .count();
            assert!((3..100).contains(&run_count), "run_count={run_count}");
        }
    }
}

/// Each copy takes a new incarnation, although no recovery peer knows that it is old.
#[test]
fn two_of_five_members_rejoin_from_copies_in_which_they_are_learners() {
    let topology = Topology { member_count: 5, lane_node_count: 5, ..build_single_lane_topology() };
    let mut cluster = Cluster::start(topology, 1);
    let nodes = cluster.list_members(LANE).split_off(3);
    let mut snapshots = Vec::new();
    for &node in &nodes {
        cluster.wipe_disk(node);
        cluster.start_node(node);
        cluster.wait_until(TIMEOUT, "the disk is checked", |cluster| cluster.is_disk_checked(node));
        assert!(!cluster.find_member(node, LANE).unwrap().is_voter());
        snapshots.push(cluster.take_disk_snapshot(node));
        cluster.wait_until_converged(TIMEOUT);
    }
    for (&node, snapshot) in nodes.iter().zip(&snapshots) {
        cluster.restore_disk(node, snapshot, RestoreMode::Copy);
    }
    // The recovery peers forget the record counts that would show the copies to be old.
    cluster.list_nodes().into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(1));
    assert_recovery(&mut cluster);
    assert_eq!(cluster.get_coverage().get_count(RareState::OldDiskDetected), 2);
}

#[test]
fn failed_sync_stops_the_node_and_the_others_deliver() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let leader = cluster.get_leader(LANE);
    cluster.fail_next_sync(leader);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(2));
    assert_eq!(cluster.get_node_state(leader), NodeState::Stopped);
    assert!(cluster.get_last_error(leader).is_some());
    assert_recovery(&mut cluster);
}

#[test]
fn write_that_recovery_replayed_survives_a_power_loss() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(Topology::default(), seed);
        let [_, _, follower] = get_members(&cluster);
        cluster.start_load(Load::default());
        cluster.crash_node_during_sync(follower);
        cluster.start_node(follower);
        assert_eq!(cluster.get_coverage().get_count(RareState::UnsyncedWriteSurvived), 1);
        let get_log_ends = |cluster: &Cluster| -> Vec<_> {
            let lanes = cluster.list_lanes().into_iter();
            lanes
                .map(|lane| cluster.find_member(follower, lane).unwrap().get_log().get_last())
                .collect()
        };
        let replayed_ends = get_log_ends(&cluster);
        cluster.cut_power(follower);
        cluster.start_node(follower);
        assert_eq!(get_log_ends(&cluster), replayed_ends, "seed={seed}");
        assert_recovery(&mut cluster);
    }
}

#[test]
fn one_full_disk_is_tolerated_and_two_are_refused_until_space_is_freed() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let [leader, successor, follower] = get_members(&cluster);
    let options = ClientOptions { retry_refusals: false, ..ClientOptions::default() };
    let client = add_client_at(&mut cluster, follower, options);
    cluster.fill_disk(leader);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(3));
    assert_ne!(cluster.get_leader(LANE), leader);

    cluster.fill_disk(successor);
    cluster.run_for(DELIVERY_TIME_MAX);
    for _ in 0..20 {
        let call = cluster.submit_transfer(client, LANE);
        let status = cluster.wait_for_status(call, Duration::from_millis(100));
        assert_eq!(status, SubmitStatus::Refused(Refusal::DiskFull));
        cluster.run_for(Duration::from_millis(250));
    }
    assert_recovery(&mut cluster);
    assert_eq!(cluster.get_coverage().get_count(RareState::ProcessFailed), 0);
}

/// Each has then run in a directory without a generation, as has one from before generations existed.
#[test]
fn wiped_majority_that_restarts_during_an_outage_starts_no_generation() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [remaining_member, wiped_nodes @ ..] = get_members(&cluster);
    let expected = cluster.find_generation_id(remaining_member);
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    wiped_nodes.into_iter().for_each(|node| cluster.wipe_disk(node));
    for _ in 0..2 {
        wiped_nodes.into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(Duration::from_secs(1));
        wiped_nodes.into_iter().for_each(|node| cluster.crash_node(node));
    }
    cluster.list_nodes().into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(1));
    for node in cluster.list_nodes() {
        assert_eq!(cluster.find_generation_id(node), expected, "node={node}");
    }
}
