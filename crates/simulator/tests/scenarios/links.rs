//! Partial partitions that never heal, and the loss of a region.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::ClientId;
use lanecast_simulator::{ClientSetup, Cluster, Host, LinkState, Load, Topology};

use crate::support::*;

/// Bits `2k` and `2k + 1` of a link state are the two directions between one pair of members.
const LINKS: [(usize, usize); 6] = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];

/// Holds each of the 64 states of the links between the three lane nodes of `topology`. The
/// postings that meet the change take at most `first_delivery_time_max`, and later ones 2 s.
fn hold_each_link_state(topology: Topology, first_delivery_time_max: Duration) {
    let mut progress_count = 0;
    for up_bits in 0..64 {
        println!("up_bits={up_bits:06b}");
        let mut cluster = Cluster::start(topology.clone(), 1);
        let members = get_members(&cluster);
        for (bit, (source, destination)) in LINKS.into_iter().enumerate() {
            if up_bits >> bit & 1 == 0 {
                cluster.set_link(members[source], members[destination], LinkState::Down);
            }
        }
        if (0..3).any(|pair| up_bits >> (2 * pair) & 3 == 3) {
            let lanes = cluster.list_lanes().into_iter();
            let calls: Vec<_> = lanes.map(|lane| cluster.submit_to_lane(lane)).collect();
            cluster.wait_until(first_delivery_time_max, "delivery resumes", |cluster| {
                calls.iter().all(|&call| cluster.is_delivered(call))
            });
            // This includes two attempts to return leadership to the preferred leader.
            assert_continuous_delivery(&mut cluster, Duration::from_secs(8));
            progress_count += 1;
        } else {
            cluster.submit_to_lane(LANE);
            cluster.run_for(Duration::from_secs(3));
        }
        assert_recovery(&mut cluster);
    }
    assert_eq!(progress_count, 64 - 27);
}

#[test]
fn lane_delivers_in_every_link_state_with_a_connected_majority() {
    hold_each_link_state(separate_roles(build_single_lane_topology()), DELIVERY_TIME_MAX);
}

/// The links also carry marks, summaries and forwarded postings, and each node prefers one lane.
/// After the failover, a gateway may take its request timeout to find that it cannot reach the leader.
#[test]
fn nodes_with_all_roles_deliver_in_every_link_state_with_a_connected_majority() {
    hold_each_link_state(Topology::default(), DELIVERY_TIME_MAX);
}

/// Applies `lose_region` to each region under load. Every lane must then answer a client in another
/// region within the bound, with a position and a result.
fn lose_each_region(lose_region: fn(&mut Cluster, &str)) {
    for (member_count, lane_node_count) in [(3, 3), (5, 6)] {
        for region_index in 0..3 {
            let topology = Topology { member_count, lane_node_count, ..Topology::default() };
            let mut cluster = Cluster::start(topology, 1);
            let regions = cluster.get_config().regions.clone();
            let gateway_region = Some(regions[(region_index + 1) % 3].clone());
            let options = ClientOptions { gateway_region, ..ClientOptions::default() };
            let clients = [1, 2, 3].map(ClientId).map(|client_id| {
                cluster.add_client(ClientSetup {
                    client_id,
                    gateway: None,
                    options: options.clone(),
                })
            });
            // A conflicting call of the load could take the ID of a probe, which then has no result.
            cluster.start_load(Load { conflict_ratio: 0.0, ..Load::default() });
            cluster.run_for(Duration::from_millis(500));
            let lanes = cluster.list_lanes();
            let leader = cluster.get_leader(lanes[region_index]);
            lose_region(&mut cluster, &regions[region_index]);

            let end_time = cluster.get_time() + Duration::from_secs(4);
            while cluster.get_time() < end_time {
                let calls =
                    [0, 1, 2].map(|index| cluster.submit_transfer(clients[index], lanes[index]));
                cluster.wait_until(DELIVERY_TIME_MAX, "each lane answers", |cluster| {
                    calls.iter().all(|&call| cluster.get_call(call).result.is_some())
                });
            }
            assert_ne!(cluster.get_leader(lanes[region_index]), leader);
            assert_recovery(&mut cluster);
        }
    }
}

#[test]
fn two_regions_continue_while_the_third_is_isolated() {
    lose_each_region(Cluster::isolate_region);
}

#[test]
fn two_regions_continue_after_the_third_loses_its_power_and_disks() {
    lose_each_region(|cluster, region| {
        for host in cluster.list_hosts_in_region(region) {
            if let Host::Node(node) = host {
                cluster.cut_power(node);
                cluster.wipe_disk(node);
            }
        }
    });
}
