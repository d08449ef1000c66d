//! Cuts that leave the order running, but keep one bank from using it.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::{ClientId, IdStatus, Response, Role};
use lanecast_simulator::{
    ClientHandle, ClientSetup, Cluster, Delivery, Host, LinkState, Load, Topology,
};

use crate::support::*;

/// The time to find the cut, and for the client to give up its attempts in flight.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(4);

fn start_cluster(topology: Topology) -> Cluster {
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load { conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(4));
    cluster
}

fn cut_links(cluster: &mut Cluster, sources: &[Host], destinations: &[Host]) {
    for &source in sources {
        for &destination in destinations.iter().filter(|&&destination| destination != source) {
            cluster.set_link(source, destination, LinkState::Down);
        }
    }
}

fn cut_regions(cluster: &mut Cluster, regions: [&str; 2]) {
    let [first, second] = regions.map(|region| cluster.list_hosts_in_region(region));
    cut_links(cluster, &first, &second);
    cut_links(cluster, &second, &first);
}

/// `client` must get the result of a new call, and those of later ones without a further delay.
#[track_caller]
fn assert_results_resume(cluster: &mut Cluster, client: ClientHandle) {
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_for_result(call, RECOVERY_TIME_MAX);
    cluster.run_for(RECOVERY_TIME_MAX);
    let election_count = cluster.count_elections();
    for _ in 0..50 {
        let call = cluster.submit_transfer(client, LANE);
        cluster.wait_for_result(call, Duration::from_millis(400));
    }
    assert_eq!(cluster.count_elections(), election_count);
}

/// West has no gateway, so central's bank can use only its own.
#[test]
fn lane_moves_to_the_member_that_reaches_the_gateways_of_all_its_banks() {
    let mut cluster = start_cluster(Topology { gateway_count: 2, ..build_single_lane_topology() });
    let leader = cluster.get_leader(LANE);
    cut_regions(&mut cluster, ["east", "central"]);
    for bank in cluster.list_clients()[1..3].iter().rev() {
        assert_results_resume(&mut cluster, *bank);
    }
    assert_recovery(&mut cluster);
    cluster.wait_until(TIMEOUT, "the lane returns", |cluster| {
        cluster.find_leader(LANE) == Some(leader)
    });
}

#[test]
fn client_leaves_a_region_whose_gateways_cannot_reach_its_leader() {
    let mut cluster = start_cluster(Topology { gateway_count: 9, ..Topology::default() });
    let options = ClientOptions { gateway_region: Some("west".into()), ..ClientOptions::default() };
    let client = cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: None, options });
    let election_count = cluster.count_elections();
    cut_regions(&mut cluster, ["east", "west"]);
    assert_results_resume(&mut cluster, client);
    // No lane has a bank whose home is beyond the cut.
    assert_eq!(cluster.count_elections(), election_count);
}

#[test]
fn client_leaves_a_gateway_that_reaches_no_replica() {
    let mut cluster = start_cluster(Topology::default());
    let gateway = cluster.list_nodes_with_role(Role::Gateway)[0];
    let replicas =
        Vec::from_iter(cluster.list_nodes_with_role(Role::Replica).into_iter().map(Host::from));
    cut_links(&mut cluster, &replicas, &[gateway.into()]);
    let bank = cluster.get_bank(LANE);
    assert_results_resume(&mut cluster, bank);
}

/// The gateway still sends frames, because it owes results.
#[test]
fn client_resends_what_a_gateway_that_receives_nothing_holds() {
    let mut cluster = start_cluster(Topology { gateway_count: 3, ..Topology::default() });
    let (gateway, hosts) = (cluster.list_nodes_with_role(Role::Gateway)[0], cluster.list_hosts());
    let call = cluster.submit_to_lane(LANE);
    cluster.wait_for_status(call, TIMEOUT);
    cut_links(&mut cluster, &hosts, &[gateway.into()]);
    let bank = cluster.get_bank(LANE);
    assert_results_resume(&mut cluster, bank);
}

/// West has neither a gateway nor a lane, so its bank needs one gateway that reaches both leaders.
#[test]
fn lanes_move_to_the_member_that_reaches_all_gateways_if_a_banks_region_has_none() {
    let mut cluster =
        start_cluster(Topology { lane_count: 2, gateway_count: 2, ..Topology::default() });
    let west_bank = cluster.list_clients()[3];
    cut_regions(&mut cluster, ["east", "central"]);
    for lane in cluster.list_lanes() {
        let call = cluster.submit_transfer(west_bank, lane);
        cluster.wait_for_result(call, RECOVERY_TIME_MAX);
    }
    assert_results_resume(&mut cluster, west_bank);
    assert_recovery(&mut cluster);
}

/// The gateway's only replica answers it, but gets no entries.
#[test]
fn client_leaves_a_gateway_whose_replicas_have_stalled() {
    let mut cluster = start_cluster(Topology { gateway_count: 3, ..Topology::default() });
    let [lane_nodes, gateways, replicas] = [Role::Lane, Role::Gateway, Role::Replica]
        .map(|role| Vec::from_iter(cluster.list_nodes_with_role(role).into_iter().map(Host::from)));
    cut_links(&mut cluster, &lane_nodes, &replicas[..1]);
    cut_links(&mut cluster, &replicas[1..], &gateways[..1]);
    let bank = cluster.get_bank(LANE);
    assert_results_resume(&mut cluster, bank);
}

/// East's bank runs in central and reaches no other region. Central's gateway reaches two members of each
/// lane during the cut, so the bank must be served.
fn check_bank_outside_home_region(topology: Topology, cut: fn(&mut Cluster)) {
    let mut cluster = start_cluster(topology);
    let options =
        ClientOptions { gateway_region: Some("central".into()), ..ClientOptions::default() };
    let client = cluster.add_client(ClientSetup { client_id: ClientId(1), gateway: None, options });
    let remote_hosts = ["east", "west"].map(|region| cluster.list_hosts_in_region(region)).concat();
    cut_links(&mut cluster, &[client.into()], &remote_hosts);
    cut_links(&mut cluster, &remote_hosts, &[client.into()]);
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_for_result(call, RECOVERY_TIME_MAX);

    cut(&mut cluster);
    let central_bank = cluster.list_clients()[2];
    let call = cluster.submit_transfer(central_bank, cluster.list_lanes()[1]);
    cluster.wait_for_result(call, RECOVERY_TIME_MAX);
    cluster.run_for(RECOVERY_TIME_MAX);
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_until(TIMEOUT, "the bank outside its home region gets a result", |cluster| {
        cluster.get_call(call).result.is_some()
    });
    assert_results_resume(&mut cluster, client);

    let mut gateways = cluster.list_nodes_with_role(Role::Gateway);
    gateways.retain(|&node| cluster.list_hosts_in_region("central").contains(&node.into()));
    let session = cluster.open_raw_session(client, gateways[0]);
    let ids = [cluster.get_call(call).id.clone(), cluster.generate_id()];
    cluster.send_lookup(session, ClientId(1), &ids);
    let response = cluster.wait_for_response(session, TIMEOUT);
    assert!(
        matches!(&response, Response::LookUp(statuses)
            if matches!(statuses[..], [IdStatus::Final { .. }, IdStatus::NotSeen { .. }])),
        "response={response:?}"
    );
    assert_recovery(&mut cluster);
}

#[test]
fn bank_outside_its_home_region_is_served_with_gateways_in_two_regions() {
    check_bank_outside_home_region(
        Topology { gateway_count: 2, ..Topology::default() },
        |cluster| cut_regions(cluster, ["east", "central"]),
    );
}

#[test]
fn bank_outside_its_home_region_is_served_with_gateways_in_all_regions() {
    check_bank_outside_home_region(Topology::default(), |cluster| {
        cut_regions(cluster, ["east", "central"])
    });
}

/// Open bug: a relay has one hop, and this path needs two.
#[test]
#[should_panic(expected = "the bank behind three cuts gets a result")]
fn bank_is_served_through_a_follower_that_is_cut_from_its_leader() {
    let mut cluster = start_cluster(Topology { gateway_count: 3, ..Topology::default() });
    let [leader, follower, third] = get_members(&cluster);
    let region = cluster.get_config().find_node(follower).unwrap().region.clone();
    let mut gateways = cluster.list_nodes_with_role(Role::Gateway).into_iter();
    let gateway =
        gateways.find(|&node| cluster.list_hosts_in_region(&region).contains(&node.into()));
    let gateway = gateway.unwrap();
    let client = add_client_at(&mut cluster, gateway, ClientOptions::default());
    for [first, second] in [[leader, follower], [leader, gateway], [third, gateway]] {
        cut_links(&mut cluster, &[first.into()], &[second.into()]);
        cut_links(&mut cluster, &[second.into()], &[first.into()]);
    }
    cluster.run_for(RECOVERY_TIME_MAX);
    let call = cluster.submit_transfer(client, LANE);
    cluster.wait_until(TIMEOUT, "the bank behind three cuts gets a result", |cluster| {
        cluster.get_call(call).result.is_some()
    });
}

/// The gateway's own node still hears the leader, and no submission times out through it.
#[test]
fn lookups_alone_find_a_relay_that_reaches_the_leader() {
    for (lane_index, gateway_index) in [(0, 1), (2, 0)] {
        let mut cluster = Cluster::start(Topology::default(), 1);
        let lane = cluster.list_lanes()[lane_index];
        let client_id = cluster.get_client_id(cluster.get_bank(lane));
        let (leader, gateway) =
            (cluster.get_leader(lane), cluster.list_nodes_with_role(Role::Gateway)[gateway_index]);
        let options = ClientOptions::default();
        let client = cluster.add_client(ClientSetup { client_id, gateway: Some(gateway), options });
        cut_links(&mut cluster, &[gateway.into()], &[leader.into()]);
        // The own node's offers arrive first.
        let filter = cluster.add_filter(move |envelope| {
            let is_offer = envelope.message.get_name() == "RelayOffer";
            if is_offer && envelope.source.node != gateway {
                Delivery::Drop
            } else {
                Delivery::Deliver
            }
        });
        cluster.run_for(RECOVERY_TIME_MAX);
        cluster.remove_filter(filter);
        cluster.run_for(RECOVERY_TIME_MAX);
        let session = cluster.open_raw_session(client, gateway);
        for _ in 0..10 {
            let id = cluster.generate_id();
            cluster.send_lookup(session, client_id, &[id]);
            let response = cluster.wait_for_response(session, TIMEOUT);
            assert!(
                matches!(&response, Response::LookUp(statuses) if matches!(statuses[..], [IdStatus::NotSeen { .. }])),
                "response={response:?}"
            );
        }
    }
}

/// The gateway still receives the leader's announcements.
#[test]
fn bank_outside_its_home_region_is_served_while_its_gateway_cannot_send_to_the_leader() {
    check_bank_outside_home_region(Topology::default(), |cluster| {
        let [east, central] =
            ["east", "central"].map(|region| cluster.list_hosts_in_region(region));
        cut_links(cluster, &central, &east);
    });
}
