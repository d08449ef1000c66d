//! Control records and rule versions. The oracle checks the version of every result and snapshot.

use std::path::Path;
use std::time::Duration;

use lanecast_protocol::{
    ClientId, HistoryPolicy, LaneId, LaneMessage, NodeId, NodeMessage, Position, Role, RuleVersion,
};
use lanecast_simulator::{Cluster, Delivery, Load, RareState, Topology};

use crate::support::*;

const RESULTS_PATH: &str = "/data/replica/results";
const RESULT_BLOCK_BYTES: usize = 4008;

fn get_revision(cluster: &Cluster, node: NodeId) -> Option<u64> {
    Some(cluster.find_member(node, LANE)?.get_log().get_totals().control.get_revision())
}

fn get_rule_version(cluster: &Cluster, replica: NodeId) -> RuleVersion {
    cluster.find_replica(replica).unwrap().get_state_machine().get_rule_version()
}

/// Repeats a proposal to all members, as `lanecast upgrade finalize` does, until `revision` has committed.
fn commit_version(cluster: &mut Cluster, revision: u64, version: u32) {
    for _ in 0..100 {
        for node in get_members(cluster) {
            cluster.propose_rule_version(node, revision, "ledger", version);
        }
        cluster.run_for(Duration::from_millis(100));
        if get_members(cluster).iter().any(|&node| get_revision(cluster, node) == Some(revision)) {
            return;
        }
    }
    panic!("revision={revision} does not commit: {cluster}");
}

fn find_record_position(cluster: &Cluster) -> Position {
    let index = cluster.get_order().iter().position(|item| item.id.starts_with(b"control-record"));
    Position(index.expect("the order has a record") as u64)
}

fn stop_load_and_converge(cluster: &mut Cluster, expected_version: u32) {
    cluster.run_for(Duration::from_secs(1));
    cluster.stop_load();
    cluster.wait_until_converged(TIMEOUT);
    for replica in cluster.list_nodes_with_role(Role::Replica) {
        assert_eq!(get_rule_version(cluster, replica), RuleVersion(expected_version));
    }
    // The ledger's own codes are below 100.
    let is_changed = |code: u16| u32::from(code / 100) == expected_version - 1;
    assert!(cluster.get_order().iter().any(|item| is_changed(item.result.0)));
}

#[test]
fn only_the_first_proposal_of_the_next_revision_commits() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    cluster.start_load(Load { rate: 2000.0, ..Load::default() });
    cluster.run_for(Duration::from_millis(500));
    let leader = cluster.get_leader(LANE);
    for (revision, version) in [(0, 5), (2, 6), (1, 1), (1, 3), (1, 4)] {
        cluster.propose_rule_version(leader, revision, "ledger", version);
    }
    cluster.run_for(Duration::from_millis(500));
    for (revision, version) in [(1, 3), (1, 7), (2, 3), (2, 2)] {
        cluster.propose_rule_version(leader, revision, "ledger", version);
    }
    stop_load_and_converge(&mut cluster, 3);
    assert_eq!(cluster.get_control_records().len(), 1);
}

#[test]
fn proposals_during_a_failover_commit_one_record_at_any_crash_time() {
    let mut versions = Vec::new();
    for crash_delay_ms in (0..100).step_by(5) {
        let mut cluster = Cluster::start(build_single_lane_topology(), crash_delay_ms);
        cluster.start_load(Load::default());
        let leader = cluster.get_leader(LANE);
        cluster.propose_rule_version(leader, 1, "ledger", 2);
        cluster.run_for(Duration::from_millis(crash_delay_ms));
        cluster.crash_node(leader);
        // One of these reaches the new leader before it has committed its inherited entries.
        for _ in 0..300 {
            for node in get_members(&cluster) {
                cluster.propose_rule_version(node, 1, "ledger", 3);
            }
            cluster.run_for(Duration::from_millis(2));
        }
        commit_version(&mut cluster, 1, 3);
        cluster.start_node(leader);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.get_control_records().len(), 1);
        versions.push(get_rule_version(&cluster, cluster.list_nodes_with_role(Role::Replica)[0]).0);
    }
    assert!(versions.contains(&2) && versions.contains(&3), "{versions:?}");
}

#[test]
fn record_commits_while_the_merge_is_stalled() {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    cluster.start_load(Load::default());
    let aggregators = cluster.list_nodes_with_role(Role::Aggregator);
    aggregators.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(5));
    commit_version(&mut cluster, 1, 2);
    aggregators.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(Duration::from_secs(2));
    stop_load_and_converge(&mut cluster, 2);
}

#[test]
fn record_commits_while_another_lane_has_no_leader() {
    let mut cluster = Cluster::start(Topology { lane_count: 3, ..Topology::default() }, 1);
    cluster.start_load(Load::default());
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus { lane: LaneId(1), .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(5));
    let stalled_round = cluster.get_complete_round();
    commit_version(&mut cluster, 1, 2);
    commit_version(&mut cluster, 2, 3);
    assert_eq!(cluster.get_complete_round(), stalled_round);
    cluster.remove_filter(filter);
    cluster.run_for(Duration::from_secs(3));
    stop_load_and_converge(&mut cluster, 3);
}

#[test]
fn replica_without_the_version_halts_at_the_record_until_its_binary_is_replaced() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let outdated = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.install_binary(outdated, 1);
    cluster.restart_node(outdated);
    cluster.start_load(Load { rate: 1000.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(1));
    commit_version(&mut cluster, 1, 2);
    cluster.run_for(Duration::from_secs(1));

    let status = cluster.find_replica(outdated).unwrap().build_status();
    assert!(status.halt_reason.unwrap().contains("does not support rule_version=2"));
    let expected = find_record_position(&cluster);
    assert_eq!(
        (status.applied.position, cluster.get_applied_position(outdated)),
        (expected, expected)
    );
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_result(call, TIMEOUT);

    cluster.install_binary(outdated, 2);
    cluster.restart_node(outdated);
    stop_load_and_converge(&mut cluster, 2);
}

/// Returns a cluster under load in which every member has trimmed a record of version 2.
fn start_with_trimmed_record(history: HistoryPolicy) -> Cluster {
    let mut topology = build_trimming_topology(history, 1);
    topology.retention.archive_url = (history == HistoryPolicy::Archive).then(|| "memory".into());
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load::default());
    commit_version(&mut cluster, 1, 2);
    let record_index = cluster.get_committed_entries(LANE).len() as u64;
    cluster.wait_until(6 * TIMEOUT, "the record is trimmed", |cluster| {
        let mut statuses =
            get_members(cluster).map(|node| cluster.find_member_status(node, LANE)).into_iter();
        statuses.all(|status| status.unwrap().first_index.0 > record_index)
    });
    cluster
}

#[test]
fn state_and_version_outlast_trimming_restarts_and_empty_disks() {
    let mut cluster = start_with_trimmed_record(HistoryPolicy::Discard);
    cluster.list_nodes().into_iter().for_each(|node| cluster.restart_node(node));
    cluster.run_for(Duration::from_secs(3));
    for node in [get_members(&cluster)[1], cluster.list_nodes_with_role(Role::Replica)[1]] {
        cluster.crash_node(node);
        cluster.wipe_disk(node);
        cluster.start_node(node);
    }
    cluster.wait_until(3 * TIMEOUT, "both have copied their state", |cluster| {
        let states = [RareState::CheckpointWithControlState, RareState::RuleVersionTransfer];
        states.into_iter().all(|state| cluster.get_coverage().get_count(state) > 0)
    });
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(get_members(&cluster).map(|node| get_revision(&cluster, node)), [Some(1); 3]);
    commit_version(&mut cluster, 2, 3);
    stop_load_and_converge(&mut cluster, 3);
}

#[test]
fn outdated_binary_keeps_its_own_snapshots_and_halts_at_a_peers() {
    let mut cluster = start_with_trimmed_record(HistoryPolicy::Discard);
    let outdated = cluster.list_nodes_with_role(Role::Replica)[0];
    cluster.crash_node(outdated);
    let files = cluster.list_snapshot_files(outdated);
    cluster.install_binary(outdated, 1);
    cluster.start_node(outdated);
    let error = format!("{:?}", cluster.get_last_error(outdated));
    assert!(error.contains("does not support rule_version=2"), "{error}");
    assert_eq!(cluster.list_snapshot_files(outdated), files);

    cluster.wipe_disk(outdated);
    cluster.start_node(outdated);
    cluster.wait_until(TIMEOUT, "the replica halts", |cluster| {
        let reason = cluster.find_replica(outdated).unwrap().build_status().halt_reason;
        reason.is_some_and(|reason| reason.contains("does not support rule_version=2"))
    });
    cluster.install_binary(outdated, 2);
    cluster.restart_node(outdated);
    stop_load_and_converge(&mut cluster, 2);
}

#[test]
fn replay_of_the_archive_changes_the_version_at_the_record_or_halts_there() {
    let mut cluster = start_with_trimmed_record(HistoryPolicy::Archive);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    for highest_version in [1, 2] {
        for &replica in &replicas {
            cluster.crash_node(replica);
            cluster.wipe_disk(replica);
            cluster.install_binary(replica, highest_version);
        }
        replicas.iter().for_each(|&replica| cluster.start_node(replica));
        cluster.run_for(TIMEOUT);
        for &replica in &replicas {
            let status = cluster.find_replica(replica).unwrap().build_status();
            let halt_position = status.halt_reason.map(|_| status.applied.position);
            assert_eq!(
                halt_position,
                (highest_version == 1).then(|| find_record_position(&cluster))
            );
        }
    }
    stop_load_and_converge(&mut cluster, 2);
}

#[test]
fn results_that_all_replicas_lose_are_recomputed_under_the_version_of_each_position() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    cluster.start_load(Load { rate: 2000.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(1));
    commit_version(&mut cluster, 1, 2);
    stop_load_and_converge(&mut cluster, 2);
    // Longer than a replica keeps batches in memory.
    cluster.run_for(Duration::from_secs(12));
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    for &replica in &replicas {
        cluster.damage_file(replica, Path::new(RESULTS_PATH), |bytes| {
            bytes.chunks_exact_mut(RESULT_BLOCK_BYTES).for_each(|block| block[9] ^= 1);
        });
    }
    // The oracle checks each result of a tail. One that meets a damaged block ends with an error.
    let end = Position(cluster.get_order().len() as u64);
    let attempt_count = (1..=30).find(|_| {
        let tail = cluster.open_tail(replicas[0], ClientId::OPERATOR, Position(0));
        cluster.run_for(Duration::from_secs(3));
        cluster.get_tail(tail).position == end
    });
    assert!(attempt_count.is_some_and(|count| count > 1), "attempt_count={attempt_count:?}");
}
