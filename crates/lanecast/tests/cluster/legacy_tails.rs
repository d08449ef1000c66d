//! What the tails of clients up to release 0.3.0 get from replicas of this release.

use std::io::Write;

use lanecast_ledger::{AccountId, HoldId, Operation};
use lanecast_protocol::{Epoch, ErrorKind, Position, Request, Response, ResultCode, Role};
use lanecast_testbed::workload::Topology;

use crate::support::*;

/// Sends `requests` and a tail from `from` over wire version 2. Returns the first frame with a row, or the error.
fn read_tail(cluster: &TestCluster, name: &str, requests: &[Request], from: Position) -> Response {
    let node = cluster.get_config().find_node(cluster.get_node_id(name)).unwrap();
    let credentials = cluster.get_directory().get_client_path("bank-2");
    let mut connection = RawConnection::open(cluster, &credentials, node, Role::Replica).unwrap();
    for request in requests.iter().chain([&Request::Tail { from, epoch: Epoch(0) }]) {
        connection.0.write_all(&encode_frame(&postcard::to_vec(request).unwrap())).unwrap();
    }
    loop {
        match connection.read_response().unwrap() {
            Response::Transactions { outcomes, .. } if outcomes.is_empty() => {}
            response @ (Response::Transactions { .. } | Response::Error { .. }) => return response,
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_client_gets_every_credit_and_no_final_refusal_of_a_kind() {
    let cluster = TestCluster::start_with_topology(Topology {
        regions: vec!["east".to_owned()],
        lane_count: 2,
        replica_count: 3,
        full_replica_count: Some(2),
        ..Topology::build_small()
    })
    .await;
    let (debit, credit, amount, hold) = (AccountId(10), AccountId(20), 5, HoldId(1));
    let reserve = Operation::Reserve { debit, credit, amount, hold, timeout_ms: 600_000 };
    let mut calls = cluster.submit_postings([Posting::new(1, "reserve", &reserve)]).await;
    let post = Posting::new(2, "post", &Operation::Post { debit, credit, amount, hold });
    calls.extend(cluster.submit_postings([post]).await);
    assert_eq!(calls[1].result, Some(ResultCode::SUCCESS));
    let position = calls[1].status.get_position().unwrap();
    // A present client gets the original payload.
    let rows = cluster.read_transactions(Position(position.0 + 1)).await;
    assert_eq!(rows[position.0 as usize].0, calls[1].posting);

    let mut payload = Vec::new();
    wait_until("the replica serves the tail", async || {
        let response = read_tail(&cluster, "replica-east-1", &[], position);
        let Response::Transactions { batch, .. } = response else { return false };
        payload = batch.iter().next().unwrap().payload.to_vec();
        true
    })
    .await;
    assert_eq!(
        Operation::decode(&payload).unwrap().0,
        Operation::Transfer { debit, credit, amount }
    );

    // Release 0.3.0 enables receipts, and counts the refusals by replica.
    for (requests, expected) in [
        (&[][..], ErrorKind::Unavailable),
        (&[Request::EnableReceipts], ErrorKind::TAIL_NOT_SERVED),
    ] {
        let response = read_tail(&cluster, "replica-east-3", requests, position);
        assert!(
            matches!(response, Response::Error { kind, .. } if kind == expected),
            "{response:?}"
        );
    }
}
