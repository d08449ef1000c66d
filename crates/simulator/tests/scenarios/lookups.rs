//! Lookups by ID and the head of the order, from leaders that are current, deposed or behind.

use std::time::Duration;

use lanecast_client_core::ClientOptions;
use lanecast_protocol::*;
use lanecast_protocol::{GatewayMessage, NodeMessage};
use lanecast_simulator::{CallId, Cluster, Delivery, RawSessionId, Topology};

use crate::support::*;

const BANK: ClientId = ClientId(1);

#[track_caller]
fn look_up_id(
    cluster: &mut Cluster,
    session: RawSessionId,
    client_id: ClientId,
    id: &[u8],
) -> IdStatus {
    cluster.send_lookup(session, client_id, &[id.to_vec()]);
    match cluster.wait_for_response(session, TIMEOUT) {
        Response::LookUp(statuses) => statuses[0],
        response => panic!("response={response:?}"),
    }
}

/// Waits for the result of `call`, and returns its ID and the status that a lookup must give.
fn finish_call(cluster: &mut Cluster, call: CallId) -> (Vec<u8>, IdStatus) {
    let result = Some(cluster.wait_for_result(call, TIMEOUT));
    let position = cluster.find_position(call).unwrap();
    let time = cluster.get_order()[position.0 as usize].time;
    (cluster.get_call(call).id.clone(), IdStatus::Final { position, result, time })
}

#[test]
fn id_is_not_seen_then_pending_then_final() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let (bank, leader) = (cluster.get_bank(LANE), cluster.get_leader(LANE));
    let (session, id) = (cluster.open_raw_session(bank, leader), cluster.generate_id());
    let as_of = Position(cluster.get_order().len() as u64);
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), IdStatus::NotSeen { as_of });

    let call = cluster.submit_transaction(bank, &id, b"not an operation");
    cluster.wait_until(TIMEOUT, "the leader appends", |cluster| {
        find_entry(cluster, leader, call).is_some()
    });
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), IdStatus::Pending);

    let (_, expected) = finish_call(&mut cluster, call);
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), expected);

    // A new gateway process takes the position from the ID index and the result from a replica's log.
    cluster.crash_node(leader);
    cluster.run_for(Duration::from_secs(4));
    assert_recovery(&mut cluster);
    let session = cluster.open_raw_session(bank, leader);
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), expected);
}

#[test]
fn operator_finds_the_ids_of_a_bank_of_any_region() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let session = cluster.open_raw_session(cluster.get_operator(), cluster.get_leader(LANE));
    for lane in cluster.list_lanes() {
        let (call, bank) =
            (cluster.submit_to_lane(lane), cluster.get_client_id(cluster.get_bank(lane)));
        let (id, expected) = finish_call(&mut cluster, call);
        cluster.run_for(Duration::from_millis(100));
        assert_eq!(look_up_id(&mut cluster, session, bank, &id), expected);
        let status = look_up_id(&mut cluster, session, ClientId(99), &id);
        assert!(matches!(status, IdStatus::NotSeen { .. }), "status={status:?}");
    }
}

/// The old leader is isolated with a stopped clock, so it and its gateway still consider it the
/// leader.
#[test]
fn deposed_leader_confirms_neither_an_absence_nor_a_head() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(build_single_lane_topology(), seed);
        let (bank, [leader, successor, _]) = (cluster.get_bank(LANE), get_members(&cluster));
        let client = add_client_at(&mut cluster, successor, ClientOptions::default());
        let [session, head_session] = [(); 2].map(|()| cluster.open_raw_session(bank, leader));
        cluster.set_clock_rate(leader, 0.0);
        cluster.add_filter(move |envelope| {
            match (envelope.source.node == leader) == (envelope.destination.node == leader) {
                true => Delivery::Deliver,
                false => Delivery::Drop,
            }
        });
        cluster.run_for(Duration::from_secs(1));
        let call = cluster.submit_transfer(client, LANE);
        let (id, _) = finish_call(&mut cluster, call);

        let query_results = record_messages(&mut cluster, |envelope| match &envelope.message {
            NodeMessage::Gateway(GatewayMessage::IdQueryReply(reply)) => {
                reply.query_results.first().copied()
            }
            _ => None,
        });
        cluster.set_clock_rate(leader, 1.0);
        cluster.send_raw_request(head_session, Request::Head);
        assert_eq!(look_up_id(&mut cluster, session, BANK, &id), IdStatus::Unavailable);
        assert_eq!(*query_results.borrow(), [IdQueryResult::Absent], "seed={seed}");
        let response = cluster.wait_for_response(head_session, TIMEOUT);
        assert!(
            matches!(response, Response::Error { kind: ErrorKind::Unavailable, .. }),
            "{response:?}"
        );
    }
}

#[test]
fn gateway_without_summaries_gives_no_head_and_finds_an_acknowledged_id() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let (bank, [_, node, _]) = (cluster.get_bank(LANE), get_members(&cluster));
    let gateway = Endpoint { node, role: Role::Gateway };
    cluster.add_filter(move |envelope| {
        match envelope.destination == gateway && envelope.source.role == Role::Aggregator {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    let (call, session) = (cluster.submit_to_lane(LANE), cluster.open_raw_session(bank, node));
    let (id, expected) = finish_call(&mut cluster, call);
    cluster.send_raw_request(session, Request::Head);
    let response = cluster.wait_for_response(session, TIMEOUT);
    assert!(
        matches!(response, Response::Error { kind: ErrorKind::Unavailable, .. }),
        "{response:?}"
    );
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), expected);
}

#[test]
fn id_whose_record_is_dropped_is_expired() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    let client_id = cluster.get_client_id(cluster.get_bank(LANE));
    cluster.update_id_expiry(cluster.get_leader(LANE), Default::default(), &[client_id]);
    cluster.wait_for_id_flush();
    let (leader, time) = (cluster.get_leader(LANE), cluster.get_id_time());
    let call = cluster.submit_uuid_to_lane(LANE, time);
    let (id, _) = finish_call(&mut cluster, call);
    cluster.run_for(Duration::from_secs(1));
    cluster.request_expiry(leader, cluster.get_id_time());
    cluster.run_for(Duration::from_secs(1));
    let session = cluster.open_raw_session(cluster.get_bank(LANE), leader);
    assert_eq!(look_up_id(&mut cluster, session, BANK, &id), IdStatus::Expired);
}

#[test]
fn flood_of_lookups_is_limited_per_client_and_per_lane_node() {
    for (client_limit, node_limit) in [(2000, 200_000), (100_000, 6000)] {
        let mut cluster = Cluster::start(build_single_lane_topology(), 1);
        cluster.revise_config(|config| {
            (config.limits.look_ups_per_s, config.limits.node_look_ups_per_s) =
                (client_limit, node_limit);
        });
        cluster.distribute_config();
        let counts = record_messages(&mut cluster, |envelope| match &envelope.message {
            NodeMessage::Gateway(GatewayMessage::IdQueryReply(reply)) => {
                Some(reply.query_results.len())
            }
            _ => None,
        });
        let ids: Vec<_> = (0..100).map(|_| cluster.generate_id()).collect();
        for _ in 0..1000 {
            for gateway in cluster.list_nodes_with_role(Role::Gateway) {
                let session = cluster.open_raw_session(cluster.get_bank(LANE), gateway);
                cluster.send_lookup(session, BANK, &ids);
            }
            cluster.run_for(Duration::from_millis(2));
        }
        // Three gateways offer 300,000 IDs in 2 s, and either limit allows 12,000 and a burst.
        let count: usize = counts.borrow().iter().sum();
        assert!((11_000..=13_000).contains(&count), "count={count} node_limit={node_limit}");
    }
}

#[test]
fn large_lookup_delays_no_request_for_the_head() {
    let mut cluster = Cluster::start(build_single_lane_topology(), 1);
    cluster.revise_config(|config| config.limits.look_ups_per_s = 10);
    cluster.distribute_config();
    let session = cluster.open_raw_session(cluster.get_bank(LANE), cluster.get_leader(LANE));
    let is_limited = |cluster: &mut Cluster| {
        let response = cluster.wait_for_response(session, TIMEOUT);
        matches!(response, Response::Error { kind: ErrorKind::RateLimited { .. }, .. })
    };
    let ids: Vec<_> = (0..1000).map(|_| cluster.generate_id()).collect();
    for expected in [false, true] {
        cluster.send_lookup(session, BANK, &ids);
        assert_eq!(is_limited(&mut cluster), expected);
    }
    cluster.send_raw_request(session, Request::Head);
    let response = cluster.wait_for_response(session, TIMEOUT);
    assert!(matches!(response, Response::Head { .. }), "response={response:?}");

    // Requests for the head have a limit of their own.
    let mut outcomes = (0..100).map(|_| {
        cluster.send_raw_request(session, Request::Head);
        is_limited(&mut cluster)
    });
    assert!(outcomes.any(|is_limited| is_limited));
}
