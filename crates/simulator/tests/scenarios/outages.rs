//! Failures that last for minutes.

use std::ops::Range;
use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{ClientId, LaneId, NodeId, Refusal, Role, SubmitStatus};
use lanecast_simulator::{ClientHandle, ClientSetup, Cluster, Topology};

use crate::support::*;

const MINUTE: Duration = Duration::from_secs(60);
/// Gateways admit for the first 1 s of a stall, which is about 100 transactions at one per 10 ms.
const PENDING_COUNT_RANGE: Range<usize> = 90..120;

/// Cuts the power of a node in the client's or the nearest region for two minutes. After the first
/// seconds, delivery may take at most `added_latency` and two rounds longer than before.
fn cut_power_for_minutes(select_node: fn(&Cluster) -> NodeId, added_latency: Duration) {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let healthy_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(2));
    cluster.cut_power(select_node(&cluster));
    assert_continuous_delivery(&mut cluster, Duration::from_secs(3));
    let settled_time = assert_continuous_delivery(&mut cluster, 2 * MINUTE);
    assert!(
        settled_time
            <= healthy_time + added_latency + 2 * cluster.get_config().get_round_duration(),
        "healthy_time={healthy_time:?} settled_time={settled_time:?}"
    );
    assert_recovery(&mut cluster);
}

/// The round trip to the remaining follower is 80 ms instead of 30 ms.
#[test]
fn latency_settles_while_the_near_follower_is_down() {
    cut_power_for_minutes(|cluster| get_members(cluster)[2], Duration::from_millis(50));
}

/// A posting travels to the next region and back, which takes 30 ms.
#[test]
fn latency_settles_while_the_home_gateway_is_down() {
    cut_power_for_minutes(
        |cluster| cluster.list_nodes_with_role(Role::Gateway)[0],
        Duration::from_millis(30),
    );
}

/// Summaries come from the next region, 15 ms away.
#[test]
fn latency_settles_while_the_home_aggregator_is_down() {
    let added_latency = Duration::from_millis(15);
    cut_power_for_minutes(
        |cluster| cluster.list_nodes_with_role(Role::Aggregator)[0],
        added_latency,
    );
}

/// Returns how many committed transactions of `lane` have no position.
fn count_pending_transactions(cluster: &Cluster, lane: LaneId) -> usize {
    let entries = cluster.get_committed_entries(lane).iter();
    let pending = entries.filter(|entry| entry.round > cluster.get_complete_round());
    pending.map(|entry| entry.batch.get_count() as usize).sum()
}

/// Takes the majority of [`LANE`] away for `duration`, while every lane gets a posting every 10 ms
/// for 3 s, and every 200 ms after that. `clients` has one client per region.
fn run_without_majority(cluster: &mut Cluster, clients: [ClientHandle; 3], duration: Duration) {
    let [_, successor, follower] = get_members(cluster);
    let lanes = cluster.list_lanes();
    let (lost_lanes, live_lanes): (Vec<_>, Vec<_>) = lanes.iter().partition(|&&lane| {
        [successor, follower].iter().all(|node| cluster.list_members(lane).contains(node))
    });
    assert!(!live_lanes.is_empty());
    cluster.cut_power(successor);
    cluster.cut_power(follower);
    let start_time = cluster.get_time();
    let submit_to_lanes = |cluster: &mut Cluster| -> Vec<_> {
        lanes
            .iter()
            .map(|&lane| (cluster.submit_transfer(clients[lane.to_index() % 3], lane), lane))
            .collect()
    };
    let count_transactions = |cluster: &Cluster| -> Vec<_> {
        live_lanes.iter().map(|&lane| count_pending_transactions(cluster, lane)).collect()
    };
    while cluster.get_time() < start_time + Duration::from_secs(3) {
        submit_to_lanes(cluster);
        cluster.run_for(Duration::from_millis(10));
    }
    let (order_length, transaction_counts) =
        (cluster.get_order().len(), count_transactions(cluster));
    let mut calls = Vec::new();
    while cluster.get_time() < start_time + duration {
        calls.extend(submit_to_lanes(cluster));
        cluster.run_for(Duration::from_millis(200));
    }

    assert_eq!(cluster.get_order().len(), order_length);
    for (call, lane) in calls {
        let refusal =
            if lost_lanes.contains(&lane) { Refusal::Unavailable } else { Refusal::Stalled };
        let call = cluster.get_call(call);
        assert_eq!(call.status, Some(SubmitStatus::Refused(refusal)), "{call:?}");
        let latency = call.status_time.unwrap() - call.start_time;
        assert!(latency <= Duration::from_millis(100), "{call:?}");
    }
    assert_eq!(count_transactions(cluster), transaction_counts);
    assert!(
        transaction_counts.iter().all(|count| PENDING_COUNT_RANGE.contains(count)),
        "{transaction_counts:?}"
    );
    assert_recovery(cluster);
    assert!(count_transactions(cluster).iter().all(|&count| count == 0));
}

/// The second outage admits as much as the first. Both end at the gateways' stall limit, below the
/// limits of `Admission`, whose unit tests check that its quota is released.
fn lose_majority_twice(lane_count: usize) {
    let topology =
        Topology { lane_count, lane_node_count: 6, replica_count: 1, ..Topology::default() };
    let mut cluster = Cluster::start(Topology { gateway_count: 3, ..topology }, 1);
    let deadline = Duration::from_secs(1);
    let options = ClientOptions { deadline, retry_refusals: false, ..ClientOptions::default() };
    let clients = [1, 2, 3].map(ClientId).map(|client_id| {
        cluster.add_client(ClientSetup { client_id, gateway: None, options: options.clone() })
    });
    run_without_majority(&mut cluster, clients, 2 * MINUTE);
    run_without_majority(&mut cluster, clients, Duration::from_secs(5));
}

#[test]
fn minutes_without_a_majority_give_prompt_refusals_and_bounded_buffers() {
    lose_majority_twice(4);
}

#[test]
#[ignore = "slow"]
fn minutes_without_a_majority_give_bounded_buffers_in_64_lanes() {
    lose_majority_twice(64);
}

/// Both followers of a lane die, after syncs of `sync_latency`. A call 2 s later must get `Unavailable`.
fn check_refusal_after_majority_loss(sync_latency: Duration) {
    let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
    let [_, followers @ ..] = get_members(&cluster);
    let options = ClientOptions { retry_refusals: false, ..ClientOptions::default() };
    let client = cluster.add_client(ClientSetup { options, ..ClientSetup::default() });
    followers.iter().for_each(|&node| cluster.set_disk_latency(node, sync_latency));
    cluster.run_for(Duration::from_secs(5));
    followers.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(Duration::from_secs(2));
    let call = cluster.submit_transfer(client, LANE);
    cluster.run_for(Duration::from_secs(2));
    let expected = Some(SubmitStatus::Refused(Refusal::Unavailable));
    let status = cluster.get_call(call).status;
    assert_eq!(status, expected, "status={status:?}");
}

#[test]
fn lane_is_unavailable_2_s_after_its_majority_dies() {
    check_refusal_after_majority_loss(Duration::from_millis(1));
}

#[test]
fn lane_is_unavailable_2_s_after_its_slow_majority_dies() {
    check_refusal_after_majority_loss(Duration::from_millis(600));
}

/// Three replicas are the fewest that `init` accepts. Most random runs have two, so they need no results after a loss.
#[test]
fn loss_of_one_replica_or_region_delays_no_result_by_two_seconds() {
    let faults: [fn(&mut Cluster, NodeId); 4] =
        [Cluster::crash_node, Cluster::cut_power, Cluster::pause_node, |cluster, node| {
            cluster.isolate_host(node)
        }];
    // The fault after the last of `faults` is the loss of the region.
    for (replica_count, fault_index) in
        [3, 4, 6].into_iter().flat_map(|count| (0..=faults.len()).map(move |index| (count, index)))
    {
        for region_index in 0..3 {
            let topology = Topology { lane_count: 3, replica_count, ..Topology::default() };
            let mut cluster = Cluster::start(topology, 1);
            let mut banks = cluster.list_clients()[1..=3].to_vec();
            if let Some(inject_fault) = faults.get(fault_index) {
                let replica = cluster.list_nodes_with_role(Role::Replica)[region_index];
                inject_fault(&mut cluster, replica);
            } else {
                cluster.isolate_region(&cluster.get_config().regions[region_index].clone());
                banks.remove(region_index);
            }
            let mut lanes = cluster.list_lanes();
            lanes.retain(|&lane| banks.contains(&cluster.get_bank(lane)));
            let mut calls = Vec::new();
            for &lane in lanes.iter().cycle().take(100) {
                calls.push(cluster.submit_transfer(cluster.get_bank(lane), lane));
                cluster.run_for(Duration::from_millis(30));
            }
            cluster.run_for(Duration::from_secs(2));
            for call in calls.into_iter().map(|call| cluster.get_call(call)) {
                assert!(
                    call.result_time
                        .is_some_and(|time| time - call.start_time < Duration::from_secs(2)),
                    "replica_count={replica_count} fault_index={fault_index} region_index={region_index} {call:?}"
                );
            }
        }
    }
}
