//! The rate at which banks' requests reach the roles that order and apply transactions.

use std::time::Instant;

use lanecast_protocol::*;
use lanecast_transport::{MessageReader, MessageWriter};

use crate::cluster::*;

const REPLICA: Endpoint = Endpoint { node: NodeId(3), role: Role::Replica };
const FLOOD_REQUEST_COUNT: usize = 2000;

async fn send_flood(
    cluster: &TestCluster,
    client_name: &str,
    endpoint: Endpoint,
    request: &Request,
) -> (MessageReader<Response>, MessageWriter<Request>) {
    let connector = cluster.create_connector(client_name);
    let (reader, mut writer) = connector.connect(endpoint).await.unwrap();
    (0..FLOOD_REQUEST_COUNT).for_each(|_| writer.queue_message(request.clone()));
    writer.flush().await.unwrap();
    (reader, writer)
}

/// Receives at least `count_min` requests, and returns their number.
async fn receive_requests(role: &mut TestRole, count_min: usize) -> usize {
    let mut request_count = 0;
    while request_count < count_min {
        let inputs = role.receive_inputs(1).await;
        request_count +=
            inputs.iter().filter(|input| matches!(input, Input::Request { .. })).count();
    }
    request_count
}

#[tokio::test]
async fn a_bank_has_one_rate_for_all_of_its_sessions() {
    let cases =
        [(EAST_LANE, Request::Status), (EAST_LANE, Request::Head), (REPLICA, Request::Status)];
    for (endpoint, request) in cases {
        let (cluster, mut sessions) = (TestCluster::create(), Vec::new());
        let (mut role, start_time) = (cluster.start_role(endpoint), Instant::now());
        for _ in 0..4 {
            sessions.push(send_flood(&cluster, "bank-1", endpoint, &request).await);
        }
        let request_count = receive_requests(&mut role, 50).await;
        // 100 per second, a burst of 11, and one per session. A slow machine only raises the bound.
        let count_max = 100.0 * start_time.elapsed().as_secs_f64() + 15.0;
        assert!(
            request_count as f64 <= count_max,
            "{endpoint:?} got {request_count} of {request:?}"
        );
    }
}

#[tokio::test]
async fn the_operator_and_the_requests_that_a_role_serves_are_not_limited() {
    let query = Request::Query { min_position: Position(0), request: Vec::new() };
    let cases = [
        ("operator", EAST_LANE, Request::Status),
        ("bank-1", EAST_GATEWAY, Request::Status),
        ("bank-1", REPLICA, query),
    ];
    for (client_name, endpoint, request) in cases {
        let cluster = TestCluster::create();
        let mut role = cluster.start_role(endpoint);
        let _session = send_flood(&cluster, client_name, endpoint, &request).await;
        // A limited session yields one request per call.
        assert!(
            receive_requests(&mut role, 1).await > 1,
            "{client_name} is limited at {endpoint:?}"
        );
    }
}
