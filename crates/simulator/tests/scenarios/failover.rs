//! A leader fails with entries in flight.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{
    ConsensusMessage, Entry, LaneId, LaneMessage, NodeId, NodeMessage, Role, Settings, SubmitStatus,
};
use lanecast_simulator::{Cluster, Delivery, LinkState, Load, NodeLimits, RareState, Topology};

use crate::support::*;

#[test]
fn isolated_leader_acknowledges_none_of_its_overwritten_entries() {
    // A leader without followers admits nothing from the gateway in its own process.
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let (leader, gateways) =
        (cluster.get_leader(LANE), cluster.list_nodes_with_role(Role::Gateway));
    let options = ClientOptions { deadline: Duration::from_secs(1), ..ClientOptions::default() };
    let isolated_client = add_client_at(&mut cluster, gateways[0], options);
    let other_client = add_client_at(&mut cluster, gateways[1], ClientOptions::default());
    let isolated_hosts = [leader.into(), gateways[0].into(), isolated_client.into()];
    cluster.set_partition(&isolated_hosts, LinkState::Down);
    let mut calls = Vec::new();
    for _ in 0..100 {
        calls.push(cluster.submit_transfer(isolated_client, LANE));
        cluster.submit_transfer(other_client, LANE);
        cluster.run_for(Duration::from_millis(5));
    }
    cluster.run_for(Duration::from_secs(2));
    let entries = calls.iter().map(|&call| find_entry(&cluster, leader, call).unwrap().clone());
    let entries: Vec<_> = entries.collect();
    assert_recovery(&mut cluster);

    let replacements = entries.iter().map(|entry| get_committed_entry(&cluster, entry));
    assert!(replacements.clone().all(|replacement| replacement.term > entries[0].term));
    let pairs = replacements.zip(&entries);
    assert!(pairs.filter(|(new, old)| new.batch.get_count() == old.batch.get_count()).count() > 10);
    for call in calls {
        assert_eq!(cluster.get_call(call).status, Some(SubmitStatus::Unknown));
        assert_eq!(cluster.find_position(call), None);
    }
}

/// Until it notices the partition, a leader also appends the requests of the gateway in its own process.
#[test]
fn isolated_leader_acknowledges_no_overwritten_entry_to_its_own_gateway() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    let [leader, follower, _] = get_members(&cluster);
    let options = ClientOptions { deadline: Duration::from_secs(1), ..ClientOptions::default() };
    let isolated_client = add_client_at(&mut cluster, leader, options);
    let other_client = add_client_at(&mut cluster, follower, ClientOptions::default());
    cluster.set_partition(&[leader.into(), isolated_client.into()], LinkState::Down);
    let mut calls = Vec::new();
    for _ in 0..100 {
        calls.push(cluster.submit_transfer(isolated_client, LANE));
        cluster.submit_transfer(other_client, LANE);
        cluster.run_for(Duration::from_millis(5));
    }
    cluster.run_for(Duration::from_secs(2));
    let appended = Vec::from_iter(
        calls.iter().filter_map(|&call| Some((call, find_entry(&cluster, leader, call)?.clone()))),
    );
    assert!(!appended.is_empty(), "the leader has appended nothing");
    assert_recovery(&mut cluster);

    for (call, entry) in appended {
        assert!(get_committed_entry(&cluster, &entry).term > entry.term);
        assert_eq!(cluster.get_call(call).status, Some(SubmitStatus::Unknown));
    }
    assert!(calls.iter().all(|&call| cluster.find_position(call).is_none()));
}

#[test]
fn synced_entry_survives_a_follower_restart_and_three_failovers() {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    let [leader, _, follower] = get_members(&cluster);
    let (call, entry) = replicate_batch(&mut cluster, &[leader, follower]);
    assert!(find_entry(&cluster, follower, call).is_some(), "the follower knows of the commit");
    cluster.restart_node(follower);
    let mut term = entry.term;
    for _ in 0..4 {
        cluster.restart_node(cluster.get_leader(LANE));
        // A delayed vote can first elect a member in an earlier term, in which it commits nothing.
        cluster.wait_until(TIMEOUT, "a member is elected in no earlier term", |cluster| {
            cluster.find_leader(LANE).is_some_and(|leader| get_term(cluster, leader) >= term)
        });
        let new_term = get_term(&cluster, cluster.get_leader(LANE));
        assert!(new_term > term, "term={term} has elected a leader twice");
        assert!(has_synced(&cluster, follower, &entry));
        term = new_term;
    }
    assert_recovery(&mut cluster);
    assert_eq!(get_committed_entry(&cluster, &entry), &entry);
    assert!(cluster.is_delivered(call));
}

/// The batch is synced on each subset of the members in turn.
#[test]
fn frozen_leaders_batch_commits_if_a_follower_has_it_and_is_skipped_otherwise() {
    for subset in 0..8 {
        let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
        let members = get_members(&cluster);
        let holders: Vec<_> = (0..3).filter(|i| subset >> i & 1 == 1).map(|i| members[i]).collect();
        let (call, entry) = replicate_batch(&mut cluster, &holders);
        cluster.pause_node(members[0]);
        cluster.wait_until_delivered(call, DELIVERY_TIME_MAX);
        assert_recovery(&mut cluster);

        let committed = get_committed_entry(&cluster, &entry);
        if holders.iter().any(|&node| node != members[0]) {
            assert_eq!(committed, &entry, "holders={holders:?}");
        } else {
            assert!(committed.batch.is_empty(), "holders={holders:?}");
            assert!(committed.term > entry.term, "holders={holders:?}");
        }
    }
}

/// From the first vote on, drops the first message of the `kind_index`th combination of source,
/// destination and message type. Returns whether it has been dropped.
fn drop_failover_message(cluster: &mut Cluster, kind_index: usize) -> Rc<Cell<bool>> {
    let (is_dropped, mut kinds) = (Rc::new(Cell::new(false)), Vec::new());
    let writer = is_dropped.clone();
    cluster.add_filter(move |envelope| {
        let message_type = envelope.message.get_name();
        let kind = (envelope.source, envelope.destination, message_type);
        let is_vote = message_type == "Vote";
        if (is_vote || !kinds.is_empty()) && !kinds.contains(&kind) {
            kinds.push(kind);
            if kinds.len() == kind_index + 1 {
                writer.set(true);
                return Delivery::Drop;
            }
        }
        Delivery::Deliver
    });
    is_dropped
}

#[test]
fn failover_completes_when_any_one_message_is_lost() {
    for holder_count in [1, 2] {
        let mut drop_count = 0;
        loop {
            let mut cluster = Cluster::start(build_single_lane_topology(), 1);
            let [leader, _, follower] = get_members(&cluster);
            let (call, entry) = replicate_batch(&mut cluster, &[leader, follower][..holder_count]);
            let is_dropped = drop_failover_message(&mut cluster, drop_count);
            cluster.pause_node(leader);
            let delivery_time = measure_delivery(&mut cluster);
            cluster.wait_until_delivered(call, DELIVERY_TIME_MAX - delivery_time);
            assert_ne!(cluster.get_leader(LANE), leader);
            let has_survived = get_committed_entry(&cluster, &entry) == &entry;
            assert_eq!(has_survived, holder_count == 2, "drop_count={drop_count}");
            if !is_dropped.get() {
                break;
            }
            assert_recovery(&mut cluster);
            drop_count += 1;
        }
        assert!(drop_count >= 20, "drop_count={drop_count}");
    }
}

#[test]
fn pause_of_any_length_around_the_failure_timeout_keeps_one_history() {
    let (mut failover_count, mut skip_count) = (0, 0);
    let pauses = (20..=160).step_by(2).map(Duration::from_millis);
    for pause in pauses.clone() {
        let mut cluster = Cluster::start(Topology::default(), 1);
        cluster.start_load(Load { rate: 1000.0, ..Load::default() });
        cluster.run_for(Duration::from_millis(50));
        let leader = cluster.get_leader(LANE);
        let term = get_term(&cluster, leader);
        cluster.pause_node(leader);
        cluster.run_for(pause);
        cluster.resume_node(leader);
        assert!(pause + measure_delivery(&mut cluster) <= DELIVERY_TIME_MAX, "pause={pause:?}");
        assert_recovery(&mut cluster);
        failover_count += usize::from(get_term(&cluster, leader) > term);
        skip_count += cluster.get_coverage().get_count(RareState::SkipReplacedBatch);
    }
    assert!((1..pauses.count()).contains(&failover_count), "failover_count={failover_count}");
    assert!(skip_count > 0);
}

/// Runs for `duration`, and returns the longest time in which no round was completed.
fn measure_longest_stall(cluster: &mut Cluster, duration: Duration) -> Duration {
    let (mut round, mut completed_at) = (cluster.get_complete_round(), cluster.get_time());
    let mut longest_stall = Duration::ZERO;
    cluster.run_until(duration, |cluster| {
        longest_stall = longest_stall.max(cluster.get_time() - completed_at);
        if std::mem::replace(&mut round, cluster.get_complete_round()) != round {
            completed_at = cluster.get_time();
        }
        false
    });
    longest_stall
}

#[test]
fn pause_stalls_the_order_for_one_failover_and_the_return_does_not() {
    for lane in (0..3).map(LaneId) {
        let topology = Topology { lane_count: 9, lane_node_count: 9, ..Topology::default() };
        let mut cluster = Cluster::start(topology, 1);
        let leader = cluster.get_leader(lane);
        cluster.pause_node(leader);
        let stall = measure_longest_stall(&mut cluster, Duration::from_millis(300));
        assert!(stall <= Duration::from_millis(100), "lane={lane} stall={stall:?}");
        cluster.resume_node(leader);
        let stall = measure_longest_stall(&mut cluster, Duration::from_secs(4));
        let config = cluster.get_config();
        let tick_interval = config.get_round_duration() * config.get_idle_round_count() as u32;
        assert!(stall <= tick_interval + Duration::from_millis(17), "lane={lane} stall={stall:?}");
        assert_eq!(cluster.get_leader(lane), leader);
    }
}

#[test]
fn catch_up_of_a_returning_node_is_spread_over_rounds() {
    let mut cluster = Cluster::start(Topology { lane_count: 12, ..Topology::default() }, 1);
    let node = cluster.list_nodes_with_role(Role::Lane)[0];
    cluster.crash_node(node);
    cluster.start_load(Load { rate: 1000.0, memo_bytes_max: 16_000, ..Load::default() });
    cluster.run_for(Duration::from_secs(2));
    cluster.stop_load();
    cluster.run_for(Duration::from_secs(1));
    let sizes = record_messages(&mut cluster, move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Append { entries, .. },
            ..
        }) if envelope.destination.node == node => {
            Some(entries.iter().map(Entry::estimate_bytes).sum::<usize>())
        }
        _ => None,
    });
    cluster.start_node(node);
    let round_sizes = (0..200).map(|_| {
        cluster.run_for(cluster.get_config().get_round_duration());
        sizes.take().iter().sum()
    });
    let round_sizes: Vec<usize> = round_sizes.collect();
    assert!(round_sizes.iter().sum::<usize>() > 12 << 20, "{round_sizes:?}");
    // One message from each of the two leaders.
    assert!(round_sizes.iter().all(|&size| size < 3 << 20), "{round_sizes:?}");
    assert_recovery(&mut cluster);
}

/// Returns a cluster whose leader has just crashed, and a stopped voter that lacks over 12 MiB.
fn crash_leader_beside_backlog() -> (Cluster, NodeId) {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let [leader, _, lagging] = get_members(&cluster);
    cluster.crash_node(lagging);
    cluster.start_load(Load { rate: 1000.0, memo_bytes_max: 16_000, ..Load::default() });
    cluster.run_for(Duration::from_secs(3));
    cluster.stop_load();
    cluster.run_for(Duration::from_secs(1));
    assert!(count_entry_bytes(cluster.get_committed_entries(LANE)) > 12 << 20);
    cluster.crash_node(leader);
    (cluster, lagging)
}

#[test]
fn voter_that_the_order_waits_for_gets_its_backlog_without_pacing() {
    let (mut cluster, lagging) = crash_leader_beside_backlog();
    use_consensus_of_version_3(&mut cluster);
    // The lane stalls for long enough before the voter states where its log ends.
    let filter = cluster.add_filter(|envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Rejected { .. },
            ..
        }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.start_node(lagging);
    cluster.wait_until(TIMEOUT, "the commits stall", |cluster| {
        let leader = cluster.find_leader(LANE).and_then(|node| cluster.find_member(node, LANE));
        leader.is_some_and(|member| member.get_log().is_commit_stalled())
    });
    cluster.remove_filter(filter);
    let sizes = record_messages(&mut cluster, move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Append { entries, .. },
            ..
        }) if envelope.destination.node == lagging => Some(count_entry_bytes(entries)),
        _ => None,
    });
    let round_sizes = Vec::from_iter((0..100).map(|_| {
        cluster.run_for(cluster.get_config().get_round_duration());
        sizes.take().iter().sum::<usize>()
    }));
    // A rate of 256 MiB/s would allow three messages in a round.
    assert!(round_sizes.iter().any(|&size| size > 8 << 20), "{round_sizes:?}");
    measure_delivery(&mut cluster);
}

#[test]
fn crash_beside_a_voter_whose_disk_needs_seconds_for_its_backlog_delays_no_delivery() {
    let (mut cluster, lagging) = crash_leader_beside_backlog();
    let limits = NodeLimits { disk_bytes_per_s: Some(4 << 20), ..NodeLimits::default() };
    cluster.set_node_limits(lagging, limits);
    cluster.start_node(lagging);
    cluster.wait_until(TIMEOUT, "a member leads", |cluster| cluster.find_leader(LANE).is_some());
    measure_delivery(&mut cluster);
}

/// See `journal/bugs/pauses-raise-failure-timeout.md`.
#[test]
fn earlier_pauses_prolong_no_failover_with_a_long_failure_timeout() {
    for failure_timeout_ms in [600, 1000] {
        let settings = Settings { failure_timeout_ms, ..Settings::default() };
        let mut cluster = Cluster::start(Topology { settings, ..Topology::default() }, 1);
        let [leader, successor, _] = get_members(&cluster);
        for node in [leader, successor] {
            cluster.pause_node(node);
            cluster.run_for(Duration::from_millis(failure_timeout_ms * 7 / 2));
            cluster.resume_node(node);
            cluster.run_for(TIMEOUT);
        }
        cluster.crash_node(cluster.get_leader(LANE));
        measure_delivery(&mut cluster);
    }
}
