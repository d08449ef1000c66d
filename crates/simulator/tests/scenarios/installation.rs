//! Members whose log ends below the leader's retained log.

use std::time::Duration;

use lanecast_protocol::{HistoryPolicy, LaneMessage, LogIndex, NodeId, NodeMessage};
use lanecast_simulator::{Cluster, Delivery, FilterId, Load, RareState};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// Starts one lane under load, with several chunks of IDs.
pub fn start_cluster(history: HistoryPolicy) -> Cluster {
    start_lanes(history, 1)
}

pub fn start_lanes(history: HistoryPolicy, lane_count: usize) -> Cluster {
    let mut cluster = Cluster::start(build_trimming_topology(history, lane_count), 1);
    cluster.start_load(Load { rate: 200.0, ..Load::default() });
    cluster.run_for(2 * SECOND);
    cluster
}

fn get_first_index(cluster: &Cluster, node: NodeId) -> LogIndex {
    cluster.find_member_status(node, LANE).map_or(LogIndex(0), |status| status.first_index)
}

/// Returns the progress of the ID copy of `node`, if it is a voter that lacks IDs.
fn find_voter_percent(cluster: &Cluster, node: NodeId) -> Option<u8> {
    cluster.find_member_status(node, LANE).filter(|status| status.is_voter)?.id_copy_percent
}

/// Runs until `nodes` have trimmed all that is committed now.
pub fn wait_until_trimmed(cluster: &mut Cluster, nodes: &[NodeId]) {
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    cluster.wait_until(TIMEOUT, "the members trim", |cluster| {
        nodes.iter().all(|&node| get_first_index(cluster, node) > index)
    });
}

pub fn block_chunks(cluster: &mut Cluster) -> FilterId {
    cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::IdChunkReply { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    })
}

/// Wipes `node` of a trimmed lane, and runs until it votes and has at least `percent` of the IDs.
fn replace_member(cluster: &mut Cluster, node: NodeId, percent: u8) {
    let members = get_members(cluster);
    wait_until_trimmed(cluster, &members);
    let filter = block_chunks(cluster);
    cluster.wipe_disk(node);
    cluster.start_node(node);
    cluster.wait_until(TIMEOUT, "it votes", |cluster| find_voter_percent(cluster, node).is_some());
    cluster.remove_filter(filter);
    cluster.wait_until(TIMEOUT, "it copies", |cluster| {
        find_voter_percent(cluster, node) >= Some(percent)
    });
}

/// Ends all faults. The oldest IDs must then get their original answers, which the oracle checks.
pub fn assert_ids_survive(cluster: &mut Cluster) {
    assert_recovery(cluster);
    cluster.check_id_stores();
    let calls = cluster.iter_calls().filter(|(_, call)| call.result.is_some()).take(100);
    let calls: Vec<_> = calls.map(|(id, call)| (id, call.client)).collect();
    let retries: Vec<_> =
        calls.iter().map(|&(id, client)| cluster.resubmit_call(id, client)).collect();
    cluster.wait_until_converged(TIMEOUT);
    assert!(retries.into_iter().all(|retry| cluster.get_call(retry).result.is_some()));
}

#[test]
fn ids_outlive_trimming_the_replacement_of_every_member_and_a_power_loss() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    for node in get_members(&cluster) {
        replace_member(&mut cluster, node, 0);
        cluster.wait_until(TIMEOUT, "it has all IDs", |cluster| cluster.is_full_voter(node));
    }
    cluster.list_nodes().into_iter().for_each(|node| cluster.cut_power(node));
    assert_ids_survive(&mut cluster);
}

#[test]
fn new_incarnation_copies_the_whole_log_if_history_is_kept() {
    let mut cluster = start_cluster(HistoryPolicy::Keep);
    let [_, _, node] = get_members(&cluster);
    cluster.wipe_disk(node);
    assert_ids_survive(&mut cluster);
    assert_eq!(get_first_index(&cluster, node), LogIndex(1));
}

#[test]
fn successor_without_ids_commits_at_once_and_hands_the_lane_to_a_member_with_them() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let [leader, successor, follower] = get_members(&cluster);
    cluster.crash_node(successor);
    wait_until_trimmed(&mut cluster, &[leader, follower]);
    block_chunks(&mut cluster);
    cluster.start_node(successor);
    cluster.run_for(2 * SECOND);
    // A failover skips a member that is degraded, as this one is after its catch-up.
    cluster.wait_until(TIMEOUT, "the successor is healthy", |cluster| {
        let status = cluster.find_member_status(successor, LANE).unwrap();
        status.measurements.node_health.degradation.is_none()
    });
    cluster.run_for(SECOND / 10);

    cluster.crash_node(leader);
    measure_delivery(&mut cluster);
    assert!(cluster.get_coverage().get_count(RareState::LeaderLackedIds) > 0);
    assert_eq!(cluster.get_leader(LANE), follower);
    assert_eq!(find_voter_percent(&cluster, successor), Some(0));
    assert_ids_survive(&mut cluster);
}

#[test]
fn leader_without_ids_closes_rounds_and_admits_nothing_until_it_has_them() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let [leader, successor, follower] = get_members(&cluster);
    // A leader transfers its lane to no follower that has never reported its health.
    cluster.add_filter(move |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Health(_))
            if (envelope.source.node, envelope.destination.node) == (follower, successor) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    replace_member(&mut cluster, successor, 0);
    let filter = block_chunks(&mut cluster);
    cluster.run_for(SECOND);
    cluster.crash_node(leader);
    cluster.run_for(SECOND);
    let (round, transaction_count) = (cluster.get_complete_round(), cluster.get_order().len());
    cluster.run_for(SECOND);
    assert!(cluster.get_complete_round() > round);
    assert_eq!(cluster.get_order().len(), transaction_count);

    cluster.remove_filter(filter);
    cluster
        .wait_until(TIMEOUT, "it admits", |cluster| cluster.get_order().len() > transaction_count);
    assert_eq!(cluster.get_leader(LANE), successor);
    assert_ids_survive(&mut cluster);
}

#[test]
fn copy_outlasts_retention_a_power_loss_and_its_donor() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let members @ [leader, _, node] = get_members(&cluster);
    replace_member(&mut cluster, node, 30);
    let filter = block_chunks(&mut cluster);
    wait_until_trimmed(&mut cluster, &members);
    cluster.cut_power(node);
    cluster.start_node(node);
    // Otherwise the copy may end before the node votes again.
    cluster.wait_until(TIMEOUT, "it votes", |cluster| find_voter_percent(cluster, node).is_some());
    cluster.remove_filter(filter);
    cluster
        .wait_until(TIMEOUT, "it resumes", |cluster| find_voter_percent(cluster, node) >= Some(50));
    cluster.crash_node(leader);
    cluster.wait_until(TIMEOUT, "it has all IDs", |cluster| cluster.is_full_voter(node));
    assert_ids_survive(&mut cluster);
}

#[test]
fn nothing_is_trimmed_while_only_a_minority_holds_the_ids() {
    let mut cluster = start_cluster(HistoryPolicy::Discard);
    let [leader, follower, node] = get_members(&cluster);
    replace_member(&mut cluster, node, 0);
    block_chunks(&mut cluster);
    cluster.crash_node(follower);
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    assert_continuous_delivery(&mut cluster, TIMEOUT);
    assert!(
        [leader, node].iter().all(|&member| get_first_index(&cluster, member) <= index),
        "{cluster}"
    );
    assert_ids_survive(&mut cluster);
}

/// Two faults exceed what three members tolerate, so only safety is required.
#[test]
fn second_data_fault_during_an_id_copy_moves_nothing_acknowledged() {
    for damaged_index in 0..3 {
        println!("damaged_index={damaged_index}");
        let mut cluster = start_cluster(HistoryPolicy::Discard);
        let members @ [_, _, node] = get_members(&cluster);
        replace_member(&mut cluster, node, 30);
        assert!(find_voter_percent(&cluster, node).is_some_and(|percent| percent < 100));
        cluster.wipe_disk(members[damaged_index]);
        assert_positions_are_stable(&mut cluster);
    }
}
