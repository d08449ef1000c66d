//! Elections whose syncs or messages take longer than the election delay.

use std::time::Duration;

use lanecast_protocol::{Channel, ConsensusMessage, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{Cluster, Delivery, LinkState, Load, Topology};

use crate::support::*;

fn start_cluster(member_count: usize, seed: u64) -> Cluster {
    let topology = Topology { member_count, lane_node_count: member_count, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), seed);
    cluster.start_load(Load { rate: 50.0, ..Load::default() });
    cluster
}

/// Crashes `node`. Every lane must then commit a later round within `timeout`, three times in a row.
#[track_caller]
fn assert_progress_after_crash(cluster: &mut Cluster, node: NodeId, timeout: Duration) {
    cluster.crash_node(node);
    for _ in 0..3 {
        let round_us = cluster.get_config().get_round_duration().as_micros();
        let round = (cluster.get_time().as_micros() / round_us) as u64;
        cluster.wait_until(timeout, "the current round completes", |cluster| {
            cluster.get_complete_round().0 >= round
        });
    }
}

#[test]
fn crash_beside_one_slow_disk_keeps_the_bound() {
    for (seed, slow_index) in (1..=4).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut cluster = start_cluster(3, seed);
        let members = get_members(&cluster);
        cluster.set_disk_latency(members[slow_index], Duration::from_millis(450));
        cluster.run_for(Duration::from_secs(3));
        assert_progress_after_crash(&mut cluster, members[0], DELIVERY_TIME_MAX);
        assert_recovery(&mut cluster);
    }
}

/// A failover takes two syncs in sequence, and each may wait for an earlier one.
#[test]
fn lanes_elect_leaders_with_any_number_of_slow_disks() {
    for (member_count, slow_count) in [(3, 1), (3, 2), (3, 3), (5, 2), (5, 3), (5, 5)] {
        for (seed, latency) in (1..).zip([700, 1500, 4000, 10_000].map(Duration::from_millis)) {
            println!("member_count={member_count} slow_count={slow_count} latency={latency:?}");
            let mut cluster = start_cluster(member_count, seed);
            let members = cluster.list_members(LANE);
            for &node in &members[member_count - slow_count..] {
                cluster.set_disk_latency(node, latency);
            }
            cluster.run_for(Duration::from_secs(3));
            assert_progress_after_crash(&mut cluster, members[0], DELIVERY_TIME_MAX + 6 * latency);
        }
    }
}

#[test]
fn new_leader_waits_for_a_follower_whose_syncs_exceed_the_resignation_timeout() {
    let mut cluster = start_cluster(3, 1);
    let [leader, successor, follower] = get_members(&cluster);
    cluster.set_disk_latency(follower, Duration::from_millis(1800));
    cluster.run_for(Duration::from_secs(5));
    cluster.crash_node(leader);
    cluster.wait_until(TIMEOUT, "the successor leads", |cluster| {
        cluster.find_leader(LANE) == Some(successor)
    });
    let term = get_term(&cluster, successor);
    cluster.run_for(TIMEOUT);
    assert_eq!(cluster.find_leader(LANE), Some(successor));
    assert_eq!(get_term(&cluster, successor), term);
}

/// The bulk connections have a queue of appends, as under overload, and the logs differ.
#[test]
fn election_does_not_wait_for_the_bulk_connections() {
    for seed in 1..=6 {
        let mut cluster = start_cluster(3, seed);
        cluster.start_load(Load { rate: 600.0, memo_bytes_max: 3000, ..Load::default() });
        let [leader, successor, follower] = get_members(&cluster);
        let lagging_node = [successor, follower][seed as usize % 2];
        cluster.run_for(Duration::from_secs(1));
        // Without replies, the commit index stays behind the ends of both logs.
        cluster.add_filter(move |envelope| match &envelope.message {
            NodeMessage::Lane(LaneMessage::Consensus {
                message: ConsensusMessage::Synced { .. },
                ..
            }) if envelope.destination.node == leader => Delivery::Drop,
            _ => Delivery::Deliver,
        });
        cluster.run_for(Duration::from_millis(400));
        cluster.set_link(leader, lagging_node, LinkState::Down);
        cluster.run_for(Duration::from_millis(24));
        cluster.cut_power(leader);
        cluster.add_filter(move |envelope| {
            let is_between_lanes =
                envelope.source.role == Role::Lane && envelope.destination.role == Role::Lane;
            let is_lost = envelope.source.node == leader;
            match is_between_lanes && !is_lost && envelope.message.get_channel() == Channel::Bulk {
                true => Delivery::Delay(Duration::from_secs(3)),
                false => Delivery::Deliver,
            }
        });
        cluster.wait_until(DELIVERY_TIME_MAX, "a follower is elected", |cluster| {
            let is_leader = |node| cluster.find_member(node, LANE).unwrap().is_leader();
            is_leader(successor) || is_leader(follower)
        });
        assert_recovery(&mut cluster);
    }
}

#[test]
fn lanes_elect_leaders_over_links_that_are_slower_than_the_election_delay() {
    for member_count in [3, 5] {
        for (seed, delay) in (1..).zip([300, 700, 2000].map(Duration::from_millis)) {
            println!("member_count={member_count} delay={delay:?}");
            let mut cluster = start_cluster(member_count, seed);
            let members = cluster.list_members(LANE);
            for &source in &members {
                for &destination in members.iter().filter(|&&node| node != source) {
                    cluster.set_link_delay(source, destination, delay);
                }
            }
            cluster.run_for(Duration::from_secs(3));
            assert_progress_after_crash(&mut cluster, members[0], DELIVERY_TIME_MAX + 12 * delay);
        }
    }
}

#[test]
fn successor_that_adopts_a_long_suffix_does_not_resign() {
    let mut cluster = start_cluster(3, 1);
    cluster.start_load(Load { rate: 1000.0, ..Load::default() });
    let [leader, successor, _] = get_members(&cluster);
    cluster.set_disk_latency(successor, Duration::from_millis(20));
    cluster.add_filter(move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            lane: LANE,
            message: ConsensusMessage::Append { .. },
            ..
        }) if envelope.destination.node == successor => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(3));
    cluster.cut_power(leader);
    let is_leader = |cluster: &Cluster| cluster.find_member(successor, LANE).unwrap().is_leader();
    cluster.wait_until(DELIVERY_TIME_MAX, "the successor leads", is_leader);
    assert!(!cluster.run_until(Duration::from_secs(1), |cluster| !is_leader(cluster)));
}
